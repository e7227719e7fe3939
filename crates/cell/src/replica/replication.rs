//! Copying the log, and the commit rule.
//!
//! The receiver drives the copy: it asks its upstream for everything after its own committed
//! records, which every correct log begins with. So a leader never has to search for the point
//! where two logs agree. Followers and recovering nodes copy in the same way.

use std::time::Duration;

use qgate_chain::{Answer, Origin, Outcome, Record};

use super::gate::REPEATED;
use super::{Replica, Role, SEATS};
use crate::disk::Haste;
use crate::entries::Entry;
use crate::host::Host;
use crate::journal::Vote;
use crate::request::Event;
use crate::status::Stance;
use crate::time::{Instant, drift, micros};
use crate::wire::{self, Append, Carried, Message, PacketError};

/// While history is being fetched, the log is asked for again this often.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// The peer that this node copies from.
pub(super) struct Upstream {
    seat: usize,
    term: u64,
    /// When to send `Want`; never, once it has been sent.
    ask_at: Instant,
    /// How much of this log is known to equal the upstream's.
    matched: Option<u64>,
    /// It has said that the next records are only in its history.
    was_sealed: bool,
    acked: u64,
}

/// A peer that copies from this node.
pub(super) struct Downstream {
    next: u64,
    /// Whether it has had the hash that its copy must continue from.
    started: bool,
    /// The commit that it has been told.
    committed: u64,
}

impl Downstream {
    pub(super) fn rewind(&mut self, len: u64) {
        self.next = self.next.min(len);
    }
}

impl Replica {
    pub(super) fn choose_upstream(&mut self, host: &Host) {
        let choice = match &self.role {
            // The records would only pile up in memory.
            _ if host.disk.is_full() => None,
            Role::Recovering(recovery) => recovery.source(),
            Role::Follower { .. } => {
                // Asking the candidate along with the vote saves its first round trip as leader.
                let follows = |&seat: &usize| {
                    self.member(seat).is_some_and(|status| {
                        let is_choice = matches!(status.stance, Stance::Standing(_))
                            && self.ballot.vote == Vote::For(seat);
                        status.term == self.ballot.term && (status.stance.is_leading() || is_choice)
                    })
                };
                let leads =
                    |&seat: &usize| self.member(seat).is_some_and(|s| s.stance.is_leading());
                let seat = SEATS.into_iter().filter(follows).max_by_key(leads);
                seat.map(|seat| (seat, self.ballot.term))
            }
            Role::Candidate { .. } | Role::Leader(_) | Role::Halted => None,
        };
        if self.upstream.as_ref().map(|upstream| (upstream.seat, upstream.term)) != choice {
            let ask_at = host.instant();
            self.upstream = choice.map(|(seat, term)| Upstream {
                seat,
                term,
                ask_at,
                matched: None,
                was_sealed: false,
                acked: 0,
            });
        }
    }

    /// Whether this node must fetch history before it can acknowledge anything new.
    pub(super) fn lacks_history(&self) -> bool {
        self.upstream.as_ref().is_some_and(|upstream| upstream.was_sealed)
    }

    pub(super) fn forget_upstream(&mut self, seat: usize) {
        self.upstream.take_if(|upstream| upstream.seat == seat);
    }

    pub(super) fn handle_want(&mut self, seat: usize, term: u64, from: u64) {
        if term == self.ballot.term {
            let next = from.min(self.log.len());
            self.seats[seat].downstream = Some(Downstream { next, started: false, committed: 0 });
        }
    }

    pub(super) fn handle_append(
        &mut self,
        host: &mut Host,
        seat: usize,
        append: &Append<'_>,
    ) -> Result<(), PacketError> {
        let Some(upstream) = upstream_for(&mut self.upstream, seat, append.term) else {
            return Ok(());
        };
        let known = self.log.hash_at(append.from);
        if append.from > self.log.len() || known.is_some_and(|known| known != append.prev) {
            if append.from <= self.log.committed().len() {
                self.halt(host, seat, append.from.saturating_sub(1));
            } else if upstream.matched.take().is_some() {
                // Left over from an earlier request. Otherwise, a new one is on its way.
                upstream.ask_at = host.instant();
            }
            return Ok(());
        }

        // Check the whole message before any of it enters the log.
        let mut hash = append.prev;
        let mut records = Vec::with_capacity(append.records.len());
        for carried in &append.records {
            hash = hash.link(carried.body);
            records.push((Record::decode(carried.body)?, hash, carried));
        }
        if hash.tag() != append.last {
            return Err(PacketError::Misbehaved("the records don't hash to what the peer has"));
        }

        let end = append.from + records.len() as u64;
        upstream.matched = (end >= self.log.base()).then_some(end);
        upstream.was_sealed = false;
        for (index, (record, hash, carried)) in (append.from..).zip(records) {
            if index < self.log.len() {
                if self.log.hash_at(index + 1).is_none_or(|known| known == hash) {
                    continue;
                }
                if index < self.log.committed().len() {
                    self.halt(host, seat, index);
                    return Ok(());
                }
                self.truncate(host, index);
            }
            // Time spent on the way only makes this later than the truth, which is the safe side.
            let remaining = Duration::from_micros(carried.remaining_us.into());
            let expires = host.instant() + remaining.min(host.timing.deadline) + drift(remaining);
            self.append(host, &record, Entry { hash, expires, body: carried.body });
        }
        Ok(())
    }

    pub(super) fn handle_commit(&mut self, host: &mut Host, seat: usize, term: u64, len: u64) {
        if let Some(matched) = upstream_for(&mut self.upstream, seat, term).and_then(|u| u.matched)
        {
            self.commit(host, len.min(matched));
        }
    }

    pub(super) fn handle_wanted_is_sealed(&mut self, host: &mut Host, seat: usize) {
        if let Some(upstream) = self.upstream.as_mut().filter(|upstream| upstream.seat == seat) {
            upstream.ask_at = host.instant() + ASK_AGAIN_AFTER;
            upstream.was_sealed = true;
            let from = self.seats[seat].peer;
            host.events.push_back(Event::FetchHistory { cell: self.id, from });
        }
    }

    pub(super) fn handle_ack(&mut self, host: &mut Host, seat: usize, term: u64, len: u64) {
        if term == self.ballot.term && self.member(seat).is_some() {
            self.seats[seat].acked = self.seats[seat].acked.max(len.min(self.log.len()));
            self.count_copies(host);
        }
    }

    /// The commit rule: any two flushed copies, once they include a record of this term.
    pub(super) fn count_copies(&mut self, host: &mut Host) {
        let Role::Leader(lead) = &self.role else { return };
        let mut copies = [self.storage.flushed_len(), self.seats[0].acked, self.seats[1].acked];
        copies.sort_unstable();
        if copies[1] > lead.first {
            self.commit(host, copies[1]);
        }
    }

    pub(super) fn commit(&mut self, host: &mut Host, len: u64) {
        if len <= self.log.committed().len() {
            return;
        }
        self.commit_and_settle(host, len);
        self.controllers.iter_mut().for_each(|controller| controller.queue.stir());
        self.release_deferred(host);
        self.wrote(host, 0, Haste::Lazy);
    }

    /// Commits records, and ends the claims, holds and stations' waits that their outcomes settle.
    fn commit_and_settle(&mut self, host: &mut Host, len: u64) {
        let Self { log, claims, controllers, relay, resends, .. } = self;
        // The leader's word may have been lost with its link, and the station is still waiting.
        let mut reply = |origin: Origin, outcome: Outcome<&[u8]>| {
            if origin.incarnation == host.identity.incarnation {
                relay.settle_write(host, origin.sequence, outcome);
            }
        };
        log.commit(len, |record| {
            let outcomes = match *record {
                Record::Outcomes(outcomes) => outcomes,
                Record::Resend { origin, .. } => return reply(origin, REPEATED),
                _ => return,
            };
            for (index, outcome) in outcomes.filter(|(_, outcome)| outcome.is_final()) {
                claims.committed(index);
                if let Some(origin) = resends.origin_of(index) {
                    reply(origin, outcome);
                }
                if ends_hold(&outcome) {
                    controllers
                        .iter_mut()
                        .for_each(|c| c.queue.release(|held| held.index == index));
                }
            }
        });
    }

    /// How soon this node has something to tell the peer that it copies from.
    pub(super) fn upstream_haste(&self, now: Instant, seat: usize) -> Option<Haste> {
        let upstream = self.upstream.as_ref().filter(|upstream| upstream.seat == seat)?;
        if upstream.ask_at <= now {
            return Some(Haste::Urgent);
        }
        let awaited = upstream.acked < self.log.urgent_len();
        self.new_ack(upstream).map(|_| if awaited { Haste::Urgent } else { Haste::Lazy })
    }

    pub(super) fn write_upstream(&mut self, now: Instant, seat: usize, out: &mut Vec<u8>) {
        let Some(mut upstream) = self.upstream.take_if(|upstream| upstream.seat == seat) else {
            return;
        };
        let term = upstream.term;
        if upstream.ask_at <= now {
            upstream.ask_at = Instant::NEVER;
            let from = self.log.committed().len();
            wire::put_message(out, self.id, &Message::Want { term, from });
        }
        if let Some(len) = self.new_ack(&upstream) {
            upstream.acked = len;
            wire::put_message(out, self.id, &Message::Ack { term, len });
        }
        self.upstream = Some(upstream);
    }

    /// How soon this node has something for a peer that copies from it.
    pub(super) fn downstream_haste(&self, seat: usize) -> Option<Haste> {
        let downstream = self.served(seat)?;
        let committed = self.log.committed().len();
        // The previous leader waits for the first commit of a term to send its last writes.
        let opens_term = matches!(&self.role, Role::Leader(lead)
            if (downstream.committed..committed).contains(&lead.first));
        if !downstream.started || downstream.next < self.log.urgent_len() || opens_term {
            Some(Haste::Urgent)
        } else {
            (downstream.next < self.log.len() || downstream.committed < committed)
                .then_some(Haste::Lazy)
        }
    }

    /// Sends records until about `room` bytes are used.
    pub(super) fn write_downstream(
        &mut self,
        now: Instant,
        seat: usize,
        out: &mut Vec<u8>,
        mut room: usize,
    ) {
        let Some(&Downstream { next: from, started, committed: told }) = self.served(seat) else {
            return;
        };
        let Some(prev) = self.log.hash_at(from) else {
            self.seats[seat].downstream = None;
            return wire::put_message(out, self.id, &Message::Sealed);
        };
        let term = self.ballot.term;
        let mut append = Append { term, from, prev, records: Vec::new(), last: prev.tag() };
        for entry in self.log.since(from) {
            let remaining_us = micros(entry.expires.since(now));
            append.records.push(Carried { remaining_us, body: entry.body });
            append.last = entry.hash.tag();
            let Some(left) = room.checked_sub(entry.body.len() + 8) else { break };
            room = left;
        }
        let next = from + append.records.len() as u64;
        if next > from || !started {
            wire::put_message(out, self.id, &Message::Append(append));
        }
        let committed = self.log.committed().len().min(next);
        if committed > told {
            wire::put_message(out, self.id, &Message::Commit { term, len: committed });
        }
        self.seats[seat].downstream = Some(Downstream { next, started: true, committed });
    }

    /// The peer's request for the log, if this node is one to copy from.
    fn served(&self, seat: usize) -> Option<&Downstream> {
        let serves = match self.known(seat)?.stance {
            Stance::Copying => true,
            stance => stance.is_active() && matches!(self.role, Role::Leader(_)),
        };
        self.seats[seat].downstream.as_ref().filter(|_| serves)
    }

    fn new_ack(&self, upstream: &Upstream) -> Option<u64> {
        let len = upstream.matched?.min(self.storage.flushed_len());
        let may_promise = matches!(self.role, Role::Follower { .. })
            && self.storage.flushed_ballot().term == upstream.term;
        (may_promise && len > upstream.acked).then_some(len)
    }

    /// Stops for good rather than give up a committed record.
    fn halt(&mut self, host: &mut Host, seat: usize, index: u64) {
        self.role = Role::Halted;
        self.is_calm = false;
        self.upstream = None;
        host.events.push_back(Event::Halted { cell: self.id, peer: self.seats[seat].peer, index });
    }
}

/// Whether a write with this outcome can no longer be lying unread in its controller.
pub(super) fn ends_hold<B>(outcome: &Outcome<B>) -> bool {
    match outcome {
        Outcome::Forwarded { answer: Answer::Unknown, .. } | Outcome::InDoubt => false,
        Outcome::Forwarded { .. } | Outcome::Dropped(_) => true,
    }
}

fn upstream_for(upstream: &mut Option<Upstream>, seat: usize, term: u64) -> Option<&mut Upstream> {
    upstream.as_mut().filter(|upstream| (upstream.seat, upstream.term) == (seat, term))
}
