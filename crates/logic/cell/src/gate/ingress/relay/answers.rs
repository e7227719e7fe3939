//! Hands a controller's answer to its station, in such a way that the peers can later tell whether
//! a repeat of the write is owed that answer.
//!
//! A client that reuses its ids sends new commands that look just like resends. So a follower asks
//! the leader to *clear* each answer first, and a leader that has lost that follower knows which
//! answers never left it. A connection that has long counted its ids on is spared the round trip.

use std::ops::Range;
use std::time::Duration;

use qgate_chain::{IdStyle, Origin, Receipt};
use qgate_consensus::{Instant, Log, RESEND_WINDOW};
use qgate_types::{DELAY_MAX, Pdu, Reply, Ticket};

use super::Relay;
use super::waking::Entrance;
use crate::gate::route::Route;
use crate::host::Host;
use crate::request::{Event, LateAt, Leaving, Offer, Offered, TIMEOUT_MIN};
use crate::slab::{Pending, has_opening_id};
use crate::wire::{Condition, Handing};

/// How many writes are remembered as owed, for peers that were away when they were told.
const OWED_MAX: usize = 1024;

/// A write whose station is about to get its reply.
#[derive(Clone, Copy)]
pub(super) struct Ending {
    pub(super) sequence: u64,
    pub(super) ticket: Ticket,
    pub(super) style: IdStyle,
    is_broadcast: bool,
    pub(super) arrival: Instant,
    pub(super) reply_by: Instant,
    waited: Option<Duration>,
    /// Where it is in the chain, if its outcome has come.
    pub(super) index: Option<u64>,
    pub(super) entrance: Option<Entrance>,
    late_at: LateAt,
    /// By then the gate has held it up for as long as its station is likely to wait.
    overdue_at: Instant,
    timed_out_from: Instant,
}

impl Ending {
    /// That of a write whose station still waits.
    pub(super) fn of(sequence: u64, write: &Pending, waited: Option<Duration>) -> Option<Self> {
        let (Pending { style, reply_by, .. }, arrival) = (write, write.record.deadline.arrival);
        Some(Self {
            sequence,
            ticket: write.ticket?,
            style: *style,
            is_broadcast: write.is_broadcast,
            arrival,
            reply_by: *reply_by,
            waited,
            index: None,
            late_at: write.late_at,
            overdue_at: arrival + Duration::from_micros(write.worked_us.into()) + DELAY_MAX,
            timed_out_from: write.timed_out_from,
            entrance: match write.record.condition {
                Condition::Floating { epoch } => {
                    Some(Entrance { slot: write.record.slot, epoch, held_at: arrival })
                }
                _ => None,
            },
        })
    }
}

/// An answer that waits to be cleared.
pub(super) struct HeldAnswer {
    pub(super) ending: Ending,
    /// Where its write is in the chain.
    index: u64,
    answer: Pdu,
    /// Whether the current leader has been asked.
    pub(super) is_asked: bool,
    /// It first waits to hear whether its floating address [has moved](super::waking).
    pub(super) is_doubted: bool,
}

impl Relay {
    /// Gives the write at `index` its answer, at once if that needs no clearance.
    pub(super) fn answer(&mut self, host: &mut Host, (ending, index): (Ending, u64), answer: Pdu) {
        // Nobody vouches for the writes of a node that led all along.
        let is_own = matches!(self.route, Route::Leader { peer: None, .. })
            && ending.arrival > self.rerouted_at;
        let is_behind = |it: &HeldAnswer| it.ending.ticket.connection == ending.ticket.connection;
        let is_doubted = ending.is_doubted(host, self.out_of_touch_at(host));
        let is_unproved = matches!(ending.style, IdStyle::Reused | IdStyle::Changing);
        if is_doubted || is_unproved && !is_own || self.held.iter().any(is_behind) {
            self.held.push(HeldAnswer { ending, index, answer, is_asked: false, is_doubted });
        } else {
            self.hand_over(host, ending, answer);
        }
    }

    /// The sequence and index of a write whose answer the current leader must be asked to clear.
    pub(in crate::gate) fn next_to_clear(&mut self) -> Option<(u64, u64)> {
        let next = self.held.iter_mut().take_while(|it| !it.is_doubted).find(|it| !it.is_asked)?;
        next.is_asked = true;
        Some((next.ending.sequence, next.index))
    }

    /// Takes the leader's word. It refuses if a resend has had the answer.
    pub(in crate::gate) fn handle_cleared(&mut self, host: &mut Host, sequence: u64, may_go: bool) {
        let Some(place) = self.held.iter().position(|it| it.ending.sequence == sequence) else {
            return;
        };
        // This node may have been paused or cut off since it asked.
        self.held[place].is_doubted =
            self.held[place].ending.is_doubted(host, self.out_of_touch_at(host));
        if may_go && self.held[..=place].iter().any(|it| it.is_doubted) {
            self.held[place].is_asked = false;
            return;
        }
        let HeldAnswer { ending, answer, .. } = self.held.remove(place);
        if may_go {
            self.hand_over(host, ending, answer);
        } else {
            self.keep_back(host, ending);
        }
    }

    /// Ends a write whose answer must not leave. Its station will try again, even if no node was missed.
    pub(super) fn keep_back(&mut self, host: &mut Host, ending: Ending) {
        let Ending { sequence, ticket, waited, .. } = ending;
        self.ended.push(((ticket.connection, sequence), true));
        self.owe_answer(host.instant(), sequence, ending.index.expect("its outcome has come"));
        self.emit(host, sequence, Event::Reply { ticket, reply: Reply::Silence, waited });
    }

    /// Ends a write that may have been carried out.
    pub(super) fn give_silence(&mut self, host: &mut Host, ending: Ending) {
        // A broadcast never gets an answer, so it is over once it has been forwarded.
        let is_over = ending.is_broadcast && ending.waited.is_some();
        // Its station misses nothing then, and one that reuses its ids means each repeat as new.
        if self.was_disturbed(host, ending.arrival) && !(is_over && has_opening_id(ending.style)) {
            match ending.index.or_else(|| self.index_of(ending.sequence)).filter(|_| !is_over) {
                Some(index) => self.owe_answer(host.instant(), ending.sequence, index),
                None => self.owe(host.instant(), ending.sequence),
            }
        }
        if is_over {
            self.ended.push(((ending.ticket.connection, ending.sequence), true));
        }
        if let Some(index) = ending.index.or_else(|| self.index_of(ending.sequence)) {
            let timed_out = self.has_timed_out(host, &ending).then_some(Receipt::TimedOut);
            let earned = if is_over { Some(Receipt::Broadcast) } else { timed_out };
            self.receipts.handle_silence(host.instant(), ending.ticket, index, earned);
        }
        let event =
            Event::Reply { ticket: ending.ticket, reply: Reply::Silence, waited: ending.waited };
        self.emit(host, ending.sequence, event);
    }

    /// Whether a write's controller had it for its whole timeout, with no fault that could hide an answer.
    fn has_timed_out(&self, host: &Host, ending: &Ending) -> bool {
        ending.waited.is_some()
            && ending.timed_out_from <= host.instant()
            && !self.was_disturbed(host, ending.arrival)
            && self.told_handing(ending.sequence).is_none()
    }

    /// Gives up on the answers that no leader has cleared in time.
    pub(super) fn sweep_answers(&mut self, host: &mut Host) {
        let now = host.instant();
        for it in Vec::from_iter(self.held.extract_if(.., |it| it.ending.reply_by <= now)) {
            self.give_silence(host, it.ending);
        }
        self.owed.retain(|&(.., until)| now < until);
    }

    /// The index of a further write whose leader was lost under it, and whose station may therefore
    /// try it again.
    pub(in crate::gate) fn next_orphan<'a>(
        &mut self,
        host: &'a Host,
        log: &Log,
    ) -> Option<(u64, &'a Pending)> {
        let from = self.committed.partition_point(|&(_, it)| it < self.orphans_until);
        for &(index, sequence) in self.committed.range(from..) {
            let Some(place) = self.place_of(sequence) else { continue };
            let write = &host.records[self.pending[place].handle];
            if !self.is_orphan(host, write) {
                return None;
            }
            self.orphans_until = sequence + 1;
            return Some((index, write));
        }
        if self.route.has_leader() { None } else { self.next_uncommitted_orphan(host, log) }
    }

    /// A leader that was lost may have committed and sent such a write without saying so.
    fn next_uncommitted_orphan<'a>(
        &mut self,
        host: &'a Host,
        log: &Log,
    ) -> Option<(u64, &'a Pending)> {
        let from = self.searched.max(log.applied().len());
        for (index, entry) in (from..).zip(log.since(from)) {
            let own = Origin::of_write(entry.body).filter(|&it| it == host.origin(it.sequence));
            let place = own.and_then(|it| self.place_of(it.sequence));
            let write = place.map(|place| &host.records[self.pending[place].handle]);
            let write = write.filter(|it| it.awaits_outcome());
            if write.is_some_and(|it| !self.is_orphan(host, it)) {
                return None;
            }
            self.searched = index + 1;
            if let Some(write) = write {
                return Some((index, write));
            }
        }
        None
    }

    fn is_orphan(&self, host: &Host, write: &Pending) -> bool {
        let arrival = write.record.deadline.arrival;
        arrival <= self.rerouted_at.min(self.peer_lost_at)
            && host.instant() > arrival + host.timing.deadline
    }

    /// Has the peers told that a repeat of one of this node's writes is owed its answer.
    pub(in crate::gate) fn owe(&mut self, now: Instant, sequence: u64) {
        self.tell_handing(now, sequence, Handing::Owed);
    }

    fn tell_handing(&mut self, now: Instant, sequence: u64, handing: Handing) {
        if self.owed.len() < OWED_MAX {
            self.owed.push((sequence, handing, now + RESEND_WINDOW));
            self.untold_owed.push((sequence, handing));
        }
    }

    /// The same for the write at `index`, whose station has been left without the answer. No peer
    /// need have taken this node for lost, so the node lists the write itself.
    pub(in crate::gate) fn owe_answer(&mut self, now: Instant, sequence: u64, index: u64) {
        self.unlisted.push((index, Handing::Owed));
        self.owe(now, sequence);
    }

    /// Overrules the report of an answer that may not have arrived, to a write of this `arrival`.
    pub(in crate::gate) fn doubt_answer(
        &mut self,
        now: Instant,
        (sequence, index): (u64, u64),
        arrival: Instant,
        was_cut: bool,
    ) {
        // Peers that lost this node have listed it if they had to, and have seen what its station
        // has sent them since. A listing that reached them only now would stop a new command.
        if was_cut && self.stranded_at < arrival {
            self.unlisted.push((index, Handing::Discarded));
        }
        self.tell_handing(now, sequence, Handing::Discarded);
    }

    pub(in crate::gate) fn has_lost_peer_since(&self, time: Instant) -> bool {
        time <= self.peer_lost_at
    }

    /// Takes the index of a write that has had its reply. A node that wakes may give up on one
    /// before it has heard of the commit.
    pub(super) fn list_if_owed(&mut self, host: &mut Host, sequence: u64, index: u64) {
        if let Some(handing) = self.told_handing(sequence) {
            self.unlisted.push((index, handing));
            host.advance_soon();
        }
    }

    pub(in crate::gate) fn next_unlisted(&mut self) -> Option<(u64, Handing)> {
        self.unlisted.pop()
    }

    /// Whether the peers should hear of the replies that have just left without waiting for a beat.
    pub(in crate::gate) fn take_report_urgency(&mut self) -> bool {
        std::mem::take(&mut self.is_report_urgent)
    }

    pub(in crate::gate) fn next_owed(&mut self) -> Option<(u64, Handing)> {
        self.untold_owed.pop()
    }

    pub(in crate::gate) fn owed(&self) -> impl Iterator<Item = (u64, Handing)> {
        self.owed.iter().map(|&(sequence, handing, _)| (sequence, handing))
    }

    fn told_handing(&self, sequence: u64) -> Option<Handing> {
        self.owed().filter(|it| it.0 == sequence).map(|it| it.1).max()
    }

    /// What has become of a write's answer, if the write is this process's.
    pub(in crate::gate) fn own_handing(&self, host: &Host, write: Origin) -> Option<Handing> {
        (write.incarnation == host.identity.incarnation).then(|| self.handing(write.sequence))
    }

    fn handing(&self, sequence: u64) -> Handing {
        if let Some(handing) = self.told_handing(sequence) {
            handing
        } else if self.replied.contains(sequence) {
            Handing::Reported
        } else if self.unsent.contains(&sequence) {
            Handing::Possible
        } else {
            Handing::Unknown
        }
    }

    /// The writes whose stations have been handed their replies.
    pub(in crate::gate) fn replied(&self) -> impl Iterator<Item = Range<u64>> {
        self.replied.ranges()
    }

    /// Notes that all replies so far have been handed over, and passes what is news to `report`.
    pub(in crate::gate) fn report_replies(&mut self, mut report: impl FnMut(Range<u64>)) {
        let known = self.replied.first_missing();
        let mut rest = self.pending[self.place_from(known)..].iter();
        let first = rest.find(|it| it.is_awaited).map_or(self.next_sequence, |it| it.sequence);
        let first = self.held.iter().map(|it| it.ending.sequence).fold(first, u64::min);
        // One slow write must not leave those behind it looking unanswered.
        let ahead = self.unsent.drain(..).filter(|&it| it > first).map(|it| it..it + 1);
        for news in (first > known).then_some(0..first).into_iter().chain(ahead) {
            self.replied.insert(news.clone());
            report(news);
        }
    }

    /// Has the node give a write its reply.
    pub(super) fn emit(&mut self, host: &mut Host, sequence: u64, event: Event) {
        host.events.push_back(event);
        host.replied.push(self.cell.number);
        self.unsent.push(sequence);
    }

    fn hand_over(&mut self, host: &mut Host, ending: Ending, answer: Pdu) {
        let (Ending { sequence, ticket, style, arrival, waited, .. }, now) =
            (ending, host.instant());
        let age = now.since(arrival);
        if ending.late_at.has_come(now) {
            return self.keep_back(host, ending);
        }
        self.ended.push(((ticket.connection, sequence), true));
        if style == IdStyle::Counting
            && age > host.timing.deadline
            && self.was_disturbed(host, ending.arrival)
        {
            self.owe(now, sequence);
        }
        // The station may have left during a fault, to resend on another connection.
        let may_have_left = age >= TIMEOUT_MIN && self.was_disturbed(host, arrival);
        // Its station's next command may have the same bytes. A leader's haste would shift its beats.
        self.is_report_urgent |=
            has_opening_id(style) && !matches!(self.route, Route::Leader { peer: None, .. });
        let (cell, index) = (self.cell, ending.index.expect("its outcome has come"));
        self.receipts.handle_answer(now, ticket, index, now < ending.overdue_at);
        let subject = Offered::Write { sequence, index, is_counting: style == IdStyle::Counting };
        let event = if may_have_left {
            Event::Offer(Box::new(Offer { ticket, answer, waited, cell, subject, arrival }))
        } else {
            host.leaving.push(Leaving { ticket, cell, subject, arrival, was_offered: false });
            Event::Reply { ticket, reply: Reply::Answer(answer), waited }
        };
        self.emit(host, sequence, event);
    }

    /// Whether a peer may have taken this node for lost since a write's arrival.
    pub(in crate::gate) fn was_disturbed(&self, host: &Host, arrival: Instant) -> bool {
        arrival <= self.rerouted_at.max(self.stranded_at).max(host.woke_at)
    }
}
