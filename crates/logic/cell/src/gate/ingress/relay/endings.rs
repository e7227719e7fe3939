//! How a pending write ends: by its leader's reply, by the chain, or by running out of time.
//!
//! Each ends exactly once, so this is also where its end is counted.

use std::time::Duration;

use qgate_chain::{DropReason, Origin, Outcome, Summary};
use qgate_consensus::MEMORY;

use super::{EXPIRED_MAX, Listed, Relay};
use crate::host::Host;
use crate::request::{Event, LoggedResend, Reply, Ticket};
use crate::slab::{Awaits, Pending};

/// A long backlog is swept less often, so that sweeping takes little of a core.
const SWEEP_GAP_PER_REQUEST: Duration = Duration::from_micros(10);

impl Relay {
    /// Notes that the record at `index` is committed, in case it's one of this node's. If it's a
    /// resend, `repeats` is the index of its original.
    pub(in crate::gate) fn handle_committed(
        &mut self,
        host: &mut Host,
        index: u64,
        Origin { incarnation, sequence }: Origin,
        repeats: Option<u64>,
    ) {
        if incarnation != host.identity.incarnation {
            return;
        }
        let Some(place) = self.place_of(sequence) else { return };
        if host.records[self.pending[place].handle].awaits_outcome() {
            return self.committed.push_back((index, sequence));
        }
        let Pending { ticket, awaits, .. } = host.records.remove(self.pending.remove(place).handle);
        let Awaits::Resend { answer } = awaits else { return };
        let reply = if let Some(of) = repeats {
            let connection = ticket.map(|it| it.connection);
            let resend = LoggedResend { connection, cell: self.cell, index, of };
            host.events.push_back(Event::Resent(resend));
            self.counters.resends += 1;
            Reply::Answer(answer[..].into())
        } else {
            self.counters.dropped[DropReason::Duplicate as usize] += 1;
            Reply::Dropped(DropReason::Duplicate)
        };
        if let Some(ticket) = ticket {
            self.reply_to_write(host, sequence, ticket, reply, None);
        }
    }

    /// Takes a write's outcome from the chain, if it's final. The leader's reply may have been lost.
    pub(in crate::gate) fn handle_committed_outcome(
        &mut self,
        host: &mut Host,
        index: u64,
        outcome: Outcome<&[u8]>,
    ) {
        if outcome.is_final()
            && let Ok(place) = self.committed.binary_search_by_key(&index, |&(index, _)| index)
        {
            let (_, sequence) = self.committed.remove(place).expect("it was just found");
            self.end_write(host, sequence, outcome);
        }
    }

    /// Ends a write whose record is committed. Does nothing if it has ended already.
    pub(in crate::gate) fn end_write(
        &mut self,
        host: &mut Host,
        sequence: u64,
        outcome: Outcome<&[u8]>,
    ) {
        let awaits_it = |&place: &usize| host.records[self.pending[place].handle].awaits_outcome();
        let Some(place) = self.place_of(sequence).filter(awaits_it) else {
            return self.end_abandoned(sequence, outcome);
        };
        let write = host.records.remove(self.pending.remove(place).handle);
        let (reply, waited) = match outcome {
            Outcome::Forwarded { answer, waited_us } => {
                let answer = answer.pdu(write.pdu()).map(|pdu| Reply::Answer(pdu.into()));
                (answer.unwrap_or(Reply::Silence), Some(Duration::from_micros(waited_us.into())))
            }
            Outcome::Dropped(reason) => {
                self.counters.dropped[reason as usize] += 1;
                (Reply::Dropped(reason), None)
            }
            Outcome::InDoubt => (Reply::Silence, None),
        };
        if let Some(ticket) = write.ticket {
            self.reply_to_write(host, sequence, ticket, reply, waited);
        }
    }

    /// Notes that a leader has dropped a write whose record isn't committed. If no other leader has
    /// it by its deadline, its station and the polls behind it needn't wait for a quorum.
    pub(in crate::gate) fn withdraw(&mut self, sequence: u64) {
        if let Some(place) = self.place_of(sequence) {
            let pending = &mut self.pending[place];
            pending.proposals = pending.proposals.saturating_sub(1);
        }
    }

    /// Gives up on overdue requests, and forgets finished ones.
    pub(in crate::gate) fn sweep(&mut self, host: &mut Host, chain: &Summary, is_leaving: bool) {
        let now = host.instant();
        if now < self.sweep_at {
            return;
        }
        self.sweep_at =
            now + SWEEP_GAP_PER_REQUEST * (self.pending.len() + self.abandoned.len()) as u32;
        let (counters, mut replies) = (&mut self.counters, Vec::new());
        self.expired = 0;
        self.pending.retain(|Listed { sequence, handle, proposals, is_awaited }| {
            let (origin, pending) = (host.origin(*sequence), &mut host.records[*handle]);
            let (deadline, awaits_outcome) = (pending.record.deadline, pending.awaits_outcome());
            let mut reply = (pending.reply_by <= now).then_some(Reply::Silence);
            if let (true, 0, Err(reason)) = (awaits_outcome, proposals, deadline.at(now)) {
                counters.dropped[reason as usize] += 1;
                (pending.awaits, reply) = (Awaits::Commit, Some(Reply::Dropped(reason)));
            }
            replies.extend(reply.and_then(|it| Some((*sequence, pending.ticket.take()?, it))));
            *is_awaited = pending.ticket.is_some();
            let is_logged = chain.has_reached(origin);
            self.expired += usize::from(deadline.cutoff <= now && !is_logged);
            let is_kept = *is_awaited || !is_logged;
            if !is_kept && pending.awaits_outcome() {
                let place = self.abandoned.partition_point(|(other, _)| other < sequence);
                self.abandoned.insert(place, (*sequence, pending.reply_by + MEMORY));
            }
            if !is_kept {
                host.records.remove(*handle);
            }
            is_kept
        });
        for (sequence, ticket, reply) in replies {
            self.reply_to_write(host, sequence, ticket, reply, None);
        }
        self.abandoned.retain(|&(_, until)| now < until);
        let mut committed = std::mem::take(&mut self.committed);
        committed.retain(|&(_, it)| self.place_of(it).or(self.place_of_abandoned(it)).is_some());
        self.committed = committed;
        if self.expired < EXPIRED_MAX {
            let counts = [self.refusals.take(), self.forbidden.take_count(now, is_leaving)];
            for refusals in counts.into_iter().flatten() {
                self.push_record(host, |origin| refusals.record(origin));
            }
        }
    }

    pub(in crate::gate) fn reported(&self) -> u64 {
        self.reported
    }

    /// Notes that all replies so far have been handed over, and says whether that is news.
    pub(in crate::gate) fn advance_reported(&mut self) -> bool {
        let mut rest = self.pending[self.place_from(self.reported)..].iter();
        let first = rest.find(|it| it.is_awaited).map_or(self.next_sequence, |it| it.sequence);
        std::mem::replace(&mut self.reported, first) < first
    }

    fn end_abandoned(&mut self, sequence: u64, outcome: Outcome<&[u8]>) {
        if let Some(place) = self.place_of_abandoned(sequence) {
            self.abandoned.remove(place);
            if let Outcome::Dropped(reason) = outcome {
                self.counters.dropped[reason as usize] += 1;
            }
        }
    }

    fn place_of_abandoned(&self, sequence: u64) -> Option<usize> {
        self.abandoned.binary_search_by_key(&sequence, |&(sequence, _)| sequence).ok()
    }

    fn reply_to_write(
        &mut self,
        host: &mut Host,
        sequence: u64,
        ticket: Ticket,
        reply: Reply,
        waited: Option<Duration>,
    ) {
        // A broadcast never gets an answer, so it is over once it has been forwarded.
        if reply != Reply::Silence || ticket.unit == 0 && waited.is_some() {
            self.ended.push((ticket.connection, sequence));
        }
        host.events.push_back(Event::Reply { ticket, reply, waited });
        host.replied.push(self.cell.number);
    }
}
