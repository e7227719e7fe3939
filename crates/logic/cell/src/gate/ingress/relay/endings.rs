//! How a pending write ends: by its leader's reply, by the chain, or by running out of time.
//!
//! Each ends exactly once, so this is also where its end is counted.

use std::time::Duration;

use qgate_chain::{DropReason, Origin, Outcome, Summary};
use qgate_consensus::MEMORY;
use qgate_types::{DELAY_MAX, Reply, Ticket};

use super::answers::Ending;
use super::{EXPIRED_MAX, Listed, Relay};
use crate::host::Host;
use crate::request::{Event, LateAt, Offer, Offered};
use crate::slab::{Awaits, Pending};

/// A long backlog is swept less often, so that sweeping takes little of a core.
const SWEEP_GAP_PER_REQUEST: Duration = Duration::from_micros(10);

impl Relay {
    /// Notes that the record at `index` is committed, in case it's one of this node's. If it's a
    /// resend, `repeats` is the index of its original. Returns an answer that nobody waits for.
    pub(in crate::gate) fn handle_committed(
        &mut self,
        host: &mut Host,
        index: u64,
        Origin { incarnation, sequence }: Origin,
        repeats: Option<u64>,
    ) -> Option<Offered> {
        let place = self.place_of(sequence).filter(|_| incarnation == host.identity.incarnation)?;
        if host.records[self.pending[place].handle].awaits_outcome() {
            self.committed.push_back((index, sequence));
            if !self.pending[place].is_awaited {
                self.list_if_owed(host, sequence, index);
            }
            return None;
        }
        let write = host.records.remove(self.pending.remove(place).handle);
        let Awaits::Resend { answer } = &write.awaits else { return None };
        let Some(of) = repeats else {
            self.end_dropped(host, sequence, &write, DropReason::Duplicate);
            return None;
        };
        self.counters.resends += 1;
        let (answer, subject) = (answer[..].into(), Offered::Resend { index, of });
        let Some(ticket) = write.ticket else { return Some(subject) };
        if write.late_at.has_come(host.instant()) {
            self.emit(host, sequence, Event::Reply { ticket, reply: Reply::Silence, waited: None });
            return Some(subject);
        }
        let arrival = write.record.deadline.arrival;
        let is_prompt = host.instant() < arrival + DELAY_MAX;
        self.receipts.handle_answer(host.instant(), ticket, of, is_prompt);
        let offer = Offer { ticket, answer, waited: None, cell: self.cell, subject, arrival };
        self.emit(host, sequence, Event::Offer(Box::new(offer)));
        None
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
            self.end_write(host, sequence, Some(index), outcome);
        }
    }

    /// Notes that a write has waited so long for its controller. Returns its ticket, and from
    /// when its reply is now too late.
    pub(in crate::gate) fn excuse(
        &self,
        host: &mut Host,
        sequence: u64,
        worked_us: u32,
    ) -> Option<(Ticket, LateAt)> {
        let handle = self.pending[self.place_of(sequence)?].handle;
        host.records[handle].late_at.excuse(host.base.instant(), worked_us);
        host.records[handle].worked_us = worked_us;
        Some((host.records[handle].ticket?, host.records[handle].late_at))
    }

    /// Ends a write whose record is committed. Does nothing if it has ended already. A leader that
    /// leaves it in doubt gives no `index`.
    pub(in crate::gate) fn end_write(
        &mut self,
        host: &mut Host,
        sequence: u64,
        index: Option<u64>,
        outcome: Outcome<&[u8]>,
    ) {
        let awaits_it = |&place: &usize| host.records[self.pending[place].handle].awaits_outcome();
        let Some(place) = self.place_of(sequence).filter(awaits_it) else {
            return self.end_abandoned(sequence, outcome);
        };
        let write = host.records.remove(self.pending.remove(place).handle);
        let (answer, waited) = match outcome {
            Outcome::Dropped(reason) => return self.end_dropped(host, sequence, &write, reason),
            Outcome::Forwarded { answer, waited_us } => {
                (answer.pdu(write.pdu()), Some(Duration::from_micros(waited_us.into())))
            }
            Outcome::InDoubt => (None, None),
        };
        let index = index.or_else(|| self.index_of(sequence));
        let Some(mut ending) = Ending::of(sequence, &write, waited) else {
            return index.into_iter().for_each(|it| self.list_if_owed(host, sequence, it));
        };
        ending.index = index;
        match answer.zip(index) {
            Some((answer, index)) => self.answer(host, (ending, index), answer.into()),
            None => self.give_silence(host, ending),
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
        (self.expired, self.commit_wait) = (0, Duration::ZERO);
        self.pending.retain(
            |Listed { sequence, handle, in_time_at, proposals, is_awaited, .. }| {
                let (origin, pending) = (host.origin(*sequence), &mut host.records[*handle]);
                let (deadline, awaits_outcome) =
                    (pending.record.deadline, pending.awaits_outcome());
                let mut end = (pending.reply_by <= now).then_some(None);
                if let (true, 0, Err(reason)) = (awaits_outcome, proposals, deadline.at(now)) {
                    counters.dropped[reason as usize] += 1;
                    (pending.awaits, end) =
                        (Awaits::Commit, Some(Some(pending.refusal(now, reason))));
                }
                if let Some(refusal) = end {
                    replies.extend(Ending::of(*sequence, pending, None).map(|it| (it, refusal)));
                    pending.ticket = None;
                }
                *is_awaited = pending.ticket.is_some();
                let is_logged =
                    chain.has_reached(pending.inherited.as_deref().map_or(origin, |&it| it));
                self.expired += usize::from(deadline.cutoff <= now && !is_logged);
                if !is_logged {
                    self.commit_wait = self.commit_wait.max(now.since(*in_time_at));
                }
                let is_kept = *is_awaited || !is_logged;
                if !is_kept && pending.awaits_outcome() {
                    let place = self.abandoned.partition_point(|(other, _)| other < sequence);
                    self.abandoned.insert(place, (*sequence, pending.reply_by + MEMORY));
                }
                if !is_kept {
                    host.records.remove(*handle);
                }
                is_kept
            },
        );
        for (ending, refusal) in replies {
            match refusal {
                Some(reply) => self.refuse(host, ending, reply),
                None => self.give_silence(host, ending),
            }
        }
        self.sweep_answers(host);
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

    /// Where a pending or abandoned write is in the chain, if this node has seen its commit.
    pub(super) fn index_of(&self, sequence: u64) -> Option<u64> {
        let place = self.committed.binary_search_by_key(&sequence, |&(_, it)| it);
        place.ok().map(|it| self.committed[it].0)
    }

    /// Whether it keeps a write of this process's stations for the chain.
    pub(in crate::gate) fn has_write(&self, host: &Host) -> bool {
        self.pending.iter().any(|it| host.records[it.handle].pdu_len > 0)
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

    fn end_dropped(&mut self, host: &mut Host, sequence: u64, write: &Pending, reason: DropReason) {
        self.counters.dropped[reason as usize] += 1;
        let Some(ending) = Ending::of(sequence, write, None) else { return };
        if reason == DropReason::Duplicate {
            self.duplicates.push_back((ending.ticket, write.pdu().into(), write.earlier));
        }
        let reply = write.refusal(host.instant(), reason);
        self.refuse(host, ending, reply);
    }

    /// Replies to a write that will never reach its controller.
    fn refuse(&mut self, host: &mut Host, Ending { sequence, ticket, .. }: Ending, reply: Reply) {
        self.ended.push(((ticket.connection, sequence), false));
        self.emit(host, sequence, Event::Reply { ticket, reply, waited: None });
    }
}
