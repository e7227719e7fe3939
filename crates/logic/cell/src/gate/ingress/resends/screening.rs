//! Tells whether a frame is a resend, and keeps it back while that can't be known.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use qgate_chain::{Outcome, WallTime, WriteRef};
use qgate_consensus::{Instant, Log, RESEND_WINDOW};
use qgate_types::Ticket;

use super::{Key, Resends, digest};
use crate::config::ControllerConfig;
use crate::host::Host;
use crate::request::{Access, OwnedRequest, Request};
use crate::slab::Doubt;

/// How many of a connection's frames are remembered for their next tries.
const TRIES_MAX: usize = 64;
/// For how many connections. The engine never hears that one has closed, so the oldest make room.
const CONNECTIONS_MAX: usize = 2048;

/// Which of a connection's frames after its first may be resends.
pub(super) struct Tries {
    /// The one that follows this many requests, none of which is known to be new.
    next: u32,
    /// Those before it that may have followed a new request, since a later try took `next` past them.
    skipped: Option<Range<u32>>,
    /// The frames that may be resends and got no answer, and which the station may try again.
    unanswered: Vec<Try>,
    pub(super) until: Instant,
}

struct Try {
    transaction: u16,
    unit: u8,
    /// That of its PDU. An outage in a flood leaves thousands of tries.
    digest: u64,
    /// When it came, if its time ran out before it could be screened.
    unjudged_at: Option<WallTime>,
    /// It is the original, so only a frame that follows this many requests can be its retry.
    only_after: Option<u32>,
}

/// A request that is kept back until it's known whether it, or one before it, is a resend.
pub(in crate::gate) struct Waiting {
    pub(in crate::gate) access: Access,
    pub(in crate::gate) since: Instant,
    request: OwnedRequest,
    /// The lost write that it waits to hear of. Finding it again in each turn would be too slow.
    original: Option<WriteRef>,
}

/// What a node knows of the writes that may be resent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::gate) enum Knowledge {
    /// Its leader has told it of them.
    Informed,
    /// It had a leader until it saw a peer's process end, so nothing can have run without it.
    Unchanged,
    /// The other two may have gone on without it.
    Lacking,
}

pub(in crate::gate) enum Screening {
    /// It goes on to the leader.
    New(Doubt),
    Wait,
    Resend {
        of: u64,
        answer: Box<[u8]>,
    },
    /// It may be a resend, and there is no answer that is sure to be its own.
    Duplicate,
}

impl Resends {
    /// Whether a request must [`wait`](Self::wait) to be screened.
    pub(in crate::gate) fn must_screen(&self, access: Access, request: &Request<'_>) -> bool {
        self.may_be_resend(access, request) || self.waiting.contains_key(&request.ticket.connection)
    }

    pub(in crate::gate) fn wait(&mut self, now: Instant, access: Access, request: &Request<'_>) {
        let waiting = Waiting { access, since: now, request: request.into(), original: None };
        self.waiting.entry(request.ticket.connection).or_default().push_back(waiting);
    }

    pub(in crate::gate) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(in crate::gate) fn has_waiting_for(&self, slot: usize) -> bool {
        let mut firsts = self.waiting.values().filter_map(VecDeque::front);
        firsts.any(|it| it.request().controller.slot == slot)
    }

    /// Exchanges the requests that wait for these.
    pub(in crate::gate) fn swap_waiting(&mut self, waiting: &mut BTreeMap<u64, VecDeque<Waiting>>) {
        std::mem::swap(&mut self.waiting, waiting);
    }

    /// Says what the first of a connection's waiting requests is.
    pub(in crate::gate) fn screen(
        &mut self,
        host: &Host,
        log: &Log,
        knowledge: Knowledge,
        controller: &ControllerConfig,
        requests: &mut VecDeque<Waiting>,
    ) -> Screening {
        let is_alone = requests.len() == 1;
        let Waiting { access, request, original, since } = &mut requests[0];
        let is_informed = knowledge == Knowledge::Informed;
        let (now, request) = (host.instant(), &request.get());
        let (arrival, frame) = (request.arrival.instant, key(request, controller));
        if !self.may_be_resend(*access, request) {
            return Screening::New(Doubt::NONE);
        }
        // A node that was paused takes a moment to notice that its leader or its peers have gone.
        let cutoff = controller.timing().cutoff();
        let is_waking =
            host.has_slept_since(arrival) && now < host.woke_at + time_to_notice_loss(host);
        if !is_informed && now < *since + cutoff || is_waking && now >= arrival + cutoff {
            return Screening::Wait;
        }
        let may_be_new =
            self.follows_a_new_command(host.identity.incarnation, request.ticket, frame);
        if is_informed && may_be_new {
            self.resending.entry(request.ticket.connection).and_modify(|it| it.next = 0);
            return Screening::New(Doubt::NONE);
        }
        let is_current = |&write: &WriteRef| !may_be_new && !self.is_over(now, log, write, arrival);
        *original = original.filter(is_current).or_else(|| {
            let is_owed = |&write: &_| self.unreported.get(write).map(|it| it.handing.is_owed());
            self.lost_twins(frame).filter(is_current).min_by_key(|it| is_owed(it) != Some(true))
        });
        // The station may have noticed the loss of the original's node before the leader has.
        // A node notices nothing while it is paused.
        let is_early = now < arrival.max(host.woke_at) + time_to_notice_loss(host);
        let screening = match original.and_then(|it| Some((it, self.unreported.get(it)?))) {
            Some((write, known)) => {
                let is_given = known.was_given(log, write.index, arrival);
                let is_open =
                    known.answer.is_none() && log.lacks(write, &Outcome::<&[u8]>::InDoubt);
                let answer = known.answer.as_ref().filter(|_| known.handing.is_owed() && !is_given);
                match answer {
                    Some(answer) => Screening::Resend { of: write.index, answer: answer.clone() },
                    None if is_early => Screening::Wait,
                    None if !known.was_under_way => {
                        Screening::New(Doubt { unseen_from: Some(write.index), is_silent: true })
                    }
                    // A node that returns may yet bring the answer, or the proof.
                    None if now < request.reply_by(controller) && (is_open || is_alone) => {
                        Screening::Wait
                    }
                    None => Screening::Duplicate,
                }
            }
            None => {
                self.peers.iter_mut().for_each(|peer| peer.search(log));
                let twin = self.open_twins(log, frame).map(|(at, _)| at.index + 1).max();
                // A peer's writes have been looked at only if it seems well, or its loss is believed.
                let has_searched = self.peers.iter().all(|peer| {
                    peer.current().is_some()
                        || self.losses.iter().any(|it| Some(it.reports.process) == peer.process())
                });
                let searched = if has_searched { log.commit_len() } else { 0 };
                let unseen_from = twin.unwrap_or(0).max(searched);
                // Only the other peer can tell of one that was lost just before this node started.
                let awaits_word = !has_searched && now < self.began_at + time_to_notice_loss(host);
                match twin {
                    Some(_) if is_early => Screening::Wait,
                    None if awaits_word => Screening::Wait,
                    _ => Screening::New(Doubt {
                        unseen_from: is_informed.then_some(unseen_from),
                        is_silent: twin.is_some() || knowledge == Knowledge::Lacking || is_waking,
                    }),
                }
            }
        };
        match screening {
            Screening::Wait => {}
            Screening::Resend { .. } => _ = self.expect_more(now, request),
            Screening::Duplicate => self.expect_again(now, request, false),
            Screening::New(_) if !is_informed => self.expect_again(now, request, true),
            Screening::New(_) => {
                if let Some(tries) = self.resending.get_mut(&request.ticket.connection) {
                    tries.handle_new(request);
                }
            }
        }
        screening
    }

    /// Notes that the leader has dropped as a duplicate the frame that followed `earlier` requests.
    ///
    /// The leader can't see where in its connection a frame stood. One that followed a new request
    /// is a new command all the same, and so is its next try.
    pub(in crate::gate) fn handle_duplicate(
        &mut self,
        now: Instant,
        ticket: Ticket,
        pdu: &[u8],
        earlier: u32,
    ) {
        let known = self.resending.get(&ticket.connection);
        let follows_only_resends = known.map_or(earlier == 0, |it| it.is_in_run(earlier));
        if follows_only_resends || known.is_some_and(|it| it.expects(ticket, pdu, earlier)) {
            let tries = self.tries(now, ticket);
            tries.add(Try::of(ticket, pdu));
            if follows_only_resends {
                let behind = earlier.saturating_add(1);
                tries.next = tries.next.max(behind);
                if let Some(skipped) = tries.skipped.as_mut().filter(|it| it.start == behind) {
                    skipped.start = behind.saturating_add(1);
                }
            }
        }
    }

    /// Looks out for a retry in the frame after this one, which followed `earlier` requests.
    pub(in crate::gate) fn expect_retry(
        &mut self,
        now: Instant,
        ticket: Ticket,
        pdu: &[u8],
        earlier: u32,
    ) {
        let only_after = Some(earlier.saturating_add(1));
        self.tries(now, ticket).add(Try { only_after, ..Try::of(ticket, pdu) });
    }

    /// Whether it has the same id and bytes as a write that its node hasn't reported.
    pub(in crate::gate) fn is_repeat(
        &mut self,
        log: &Log,
        controller: &ControllerConfig,
        request: &Request<'_>,
    ) -> bool {
        let frame = key(request, controller);
        self.peers.iter_mut().for_each(|peer| peer.search(log));
        self.lost_twins(frame).next().is_some() || self.open_twins(log, frame).next().is_some()
    }

    /// Whether it's a write on a connection that has carried nothing new, or another try of one.
    fn may_be_resend(&self, access: Access, request: &Request<'_>) -> bool {
        let is_expected = |tries: &Tries| {
            request.earlier == tries.next
                || tries.expects(request.ticket, request.pdu, request.earlier)
        };
        matches!(access, Access::Write | Access::Refused | Access::Unwanted)
            && (request.earlier == 0
                || self.resending.get(&request.ticket.connection).is_some_and(is_expected))
    }

    /// Whether a frame that came before it, and couldn't be screened then, repeats no lost write.
    fn follows_a_new_command(&self, process: u64, ticket: Ticket, frame: Key<'_>) -> bool {
        let tries = self.resending.get(&ticket.connection);
        let tries = tries.into_iter().flat_map(|it| &it.unanswered);
        let earlier = tries.take_while(|it| !it.is(ticket, frame.pdu));
        earlier.filter_map(|it| Some((it, it.unjudged_at?))).any(|(tried, came_at)| {
            let sender = (tried.transaction, tried.unit, frame.host);
            let mut alike = self.unreported.alike(sender, digest(frame.controller), tried.digest);
            // The peers list that frame itself if they lose this node, and it is no resend of itself.
            alike.all(|(_, it)| it.origin.incarnation == process && it.record().time >= came_at)
        })
    }

    /// Looks out for a resend in the frame that follows.
    fn expect_more(&mut self, now: Instant, request: &Request<'_>) -> &mut Tries {
        let tries = self.tries(now, request.ticket);
        if request.earlier > tries.next {
            let first = tries.skipped.as_ref().map_or(u32::MAX, |it| it.start);
            tries.skipped = Some(first.min(tries.next + 1)..request.earlier);
        }
        tries.next = request.earlier.saturating_add(1);
        tries
    }

    /// The same, and in any later try of this one.
    fn expect_again(&mut self, now: Instant, request: &Request<'_>, is_unjudged: bool) {
        let tries = self.expect_more(now, request);
        let unjudged_at = is_unjudged.then_some(request.arrival.wall);
        tries.add(Try { unjudged_at, ..Try::of(request.ticket, request.pdu) });
        if is_unjudged && tries.unanswered.len() == TRIES_MAX {
            tries.next = 0;
        }
    }

    fn tries(&mut self, now: Instant, ticket: Ticket) -> &mut Tries {
        if self.resending.len() == CONNECTIONS_MAX
            && !self.resending.contains_key(&ticket.connection)
        {
            self.resending.pop_first();
        }
        let anew = || Tries {
            next: 0,
            skipped: None,
            unanswered: Vec::with_capacity(1),
            until: now + RESEND_WINDOW,
        };
        self.resending.entry(ticket.connection).or_insert_with(anew)
    }
}

impl Tries {
    /// Whether the frame that followed `earlier` requests is known to have followed only resends.
    fn is_in_run(&self, earlier: u32) -> bool {
        earlier <= self.next && !self.skipped.as_ref().is_some_and(|it| it.contains(&earlier))
    }

    /// Whether the frame that follows `earlier` requests is another try of one of these.
    fn expects(&self, ticket: Ticket, pdu: &[u8], earlier: u32) -> bool {
        let is_try = |it: &Try| it.is(ticket, pdu) && it.only_after.is_none_or(|it| it == earlier);
        self.unanswered.iter().any(is_try)
    }

    /// Notes that a frame is a new command, as are those that came behind its first try.
    fn handle_new(&mut self, request: &Request<'_>) {
        let mut is_behind = false;
        self.unanswered.retain(|it| {
            let is_it = it.is(request.ticket, request.pdu);
            is_behind |= is_it;
            !(is_it || is_behind && it.unjudged_at.is_some())
        });
    }

    fn add(&mut self, new: Try) {
        let has_room = self.unanswered.len() < TRIES_MAX;
        match self.unanswered.iter_mut().find(|it| {
            (it.transaction, it.unit, it.digest) == (new.transaction, new.unit, new.digest)
        }) {
            Some(known) => known.only_after = known.only_after.and(new.only_after),
            None if has_room => self.unanswered.push(new),
            None => {}
        }
    }
}

impl Try {
    fn of(Ticket { transaction, unit, .. }: Ticket, pdu: &[u8]) -> Self {
        Self { transaction, unit, digest: digest(pdu), unjudged_at: None, only_after: None }
    }

    fn is(&self, ticket: Ticket, pdu: &[u8]) -> bool {
        (self.transaction, self.unit) == (ticket.transaction, ticket.unit)
            && self.digest == digest(pdu)
    }
}

impl Waiting {
    pub(in crate::gate) fn request(&self) -> Request<'_> {
        self.request.get()
    }
}

fn key<'a>(request: &Request<'a>, controller: &'a ControllerConfig) -> Key<'a> {
    let (Ticket { transaction, unit, .. }, host) = (request.ticket, request.station.ip());
    Key { transaction, host, controller: &controller.name, unit, pdu: request.pdu }
}

/// How long this node may take to notice that a peer is gone.
fn time_to_notice_loss(host: &Host) -> Duration {
    let patience = host.links.iter().map(|link| link.liveness.patience(&host.timing)).max();
    patience.unwrap_or_default() + host.timing.beat()
}

#[cfg(test)]
mod tests {
    use qgate_chain::Record;

    use super::super::Unreported;
    use super::*;

    #[test]
    fn a_frame_that_could_not_be_screened_is_no_resend_of_its_own_record() {
        let record = super::super::tests::write(0, 7);
        let Record::Write(listed) = record else { unreachable!() };
        let ticket =
            |transaction| Ticket { connection: 1, number: 0, transaction, unit: 1, function: 6 };
        // The listed write is of process 1, at time 0.
        for (process, came_at, is_new) in [(1, 0, true), (1, 1, false), (2, 0, false)] {
            let mut resends = Resends::default();
            let tried =
                Try { unjudged_at: Some(WallTime(came_at)), ..Try::of(ticket(7), listed.pdu) };
            resends.tries(Instant(0), ticket(7)).add(tried);
            let lost = Unreported::new(&record.to_body(), &listed, true, Instant::NEVER);
            resends.remember(WriteRef { index: 0, tag: 0 }, lost);
            let next = Key { transaction: 8, ..Key::of(&listed) };
            assert_eq!(resends.follows_a_new_command(process, ticket(8), next), is_new);
        }
    }

    #[test]
    fn a_later_try_is_the_same_frame_though_it_is_another_request() {
        let ticket =
            |number| Ticket { connection: 1, number, transaction: 7, unit: 1, function: 6 };
        let first = Try::of(ticket(0), &[6]);
        assert!(first.is(ticket(2), &[6]) && !first.is(ticket(2), &[6, 0]));
    }
}
