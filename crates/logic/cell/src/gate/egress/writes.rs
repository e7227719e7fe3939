//! The path of a write through the node that logs it: appended, queued, sent, settled.
//!
//! Only the process that appended a write ever sends it, and only once that very record is
//! committed, whoever leads by then. [`unresolved`](super::unresolved) has the writes that leave
//! this path.

use std::time::Duration;

use qgate_chain::{Answer, DropReason, Outcome, Outcomes, Record, Write, WriteRef};
use qgate_consensus::{Consensus, Instant, Log, PEERS, Priority, Progress, micros, wire};
use qgate_device::{EndedWrite, Presence, QueuedWrite, Requester};
use qgate_types::Pdu;

use super::{DeferredReply, Egress};
use crate::gate::ingress::ReceiptBook;
use crate::host::Host;
use crate::wire::{Condition, Message, Proposal};

impl Egress {
    /// Takes a write that has left its controller's queue for good.
    pub(crate) fn end_write(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        slot: usize,
        ended: EndedWrite,
    ) {
        let EndedWrite { write, requester, outcome, worked } = ended;
        match outcome {
            // It's called in doubt only when its hold ends, since that outcome ends others' holds.
            Outcome::InDoubt => {
                return self.reply_to_write(host, requester, None, Outcome::InDoubt, worked);
            }
            Outcome::Forwarded { answer: Answer::Unknown, .. } => self.retell(PEERS),
            _ => {}
        }
        self.settle_after(
            host,
            consensus,
            (write, Some(slot)),
            requester,
            outcome.borrowed(),
            worked,
        );
    }

    pub(in crate::gate) fn handle_writer(&mut self, now: Instant, slot: usize, presence: Presence) {
        self.controllers.handle_presence(now, slot, presence);
    }

    /// Appends the outcomes and receipts that the leader knows and its log lacks.
    pub(in crate::gate) fn log_outcomes(
        &mut self,
        host: &mut Host,
        consensus: &mut Consensus,
        receipts: &mut ReceiptBook,
    ) {
        let Host { buffers: [list, body], base: host, .. } = host;
        while consensus.is_open_in(consensus.term())
            && !consensus.must_note_loss()
            && (self.outcomes.has_untold() || receipts.has_untold() || self.repeats.has_unlogged())
            && !self.outcomes.marks.has_unlogged()
            && let Some(tip) = consensus.tip()
        {
            list.clear();
            self.repeats.list_unlogged(list);
            self.outcomes.list_untold(tip, list);
            receipts.list_untold(list);
            if !list.is_empty() {
                let record = Record::Outcomes(Outcomes::parse(list).expect("just encoded"));
                body.clear();
                record.encode(body);
                consensus.propose(host, &record, body, Instant::default());
            }
        }
    }

    /// Takes an outcome that is true. `tell` says whether the leader may not know it.
    pub(in crate::gate) fn learn(
        &mut self,
        log: &Log,
        write: WriteRef,
        outcome: Outcome<&[u8]>,
        tell: bool,
    ) {
        if !outcome.is_final() && self.is_on_a_sound_line(write) {
            return;
        }
        if self.controllers.may_resolve(&outcome)
            && (log.contains(write) || log.applied().is_open(write))
        {
            self.controllers.resolve(log, write.index, &outcome);
        }
        self.repeats.learn_outcome(log, write, outcome);
        self.outcomes.learn(log, write, outcome, tell);
    }

    /// Takes the committed outcome of the write at `index`.
    pub(in crate::gate) fn apply_outcome(
        &mut self,
        now: Instant,
        log: &Log,
        index: u64,
        outcome: Outcome<&[u8]>,
    ) {
        self.repeats.commands.end_try(now, index, &outcome);
        self.controllers.resolve(log, index, &outcome);
        if outcome.is_final() {
            self.outcomes.handle_committed(index);
        }
    }

    /// Lets the writes among the first `committed` records go, and the replies that waited for them.
    pub(crate) fn handle_commit(&mut self, host: &mut Host, committed: u64) {
        self.controllers.handle_committed(host, committed);
        while let Some(it) = self.deferred.pop_front_if(|it| it.write.index < committed) {
            if it.has_earlier_try {
                self.tell_of_try(host, it.requester);
            }
            self.reply_to_write(
                host,
                it.requester,
                Some(it.write),
                it.outcome.borrowed(),
                Duration::ZERO,
            );
        }
    }

    /// Appends a write, and queues it unless it's to be dropped.
    pub(in crate::gate) fn log_write(
        &mut self,
        host: &mut Host,
        consensus: &mut Consensus,
        (record, slot): (Write<'_>, Option<usize>),
        requester: Requester,
        proposal: &Proposal<'_>,
    ) {
        let Proposal { condition, arrival, wait_us, delay_max, body, .. } = *proposal;
        let now = host.instant();
        let (candidate, deadline) = self.admit(host, consensus, (&record, slot), proposal);
        let is_judged = !matches!(condition, Condition::Refused)
            && !matches!(deadline, Err(DropReason::Denied | DropReason::OutOfRange));
        let not_before = now + Duration::from_micros(wait_us.into());
        let slot = slot.ok_or(DropReason::ControllerDown);
        let admitted = deadline.and_then(|deadline| {
            let controller = &self.controllers[slot?];
            if self.controllers.are_winding_down && self.controllers.is_slow(controller) {
                return Err(DropReason::LeaderLost);
            }
            let latest = now + controller.config.timing().cutoff();
            if deadline > now { Ok((slot?, deadline.min(latest))) } else { Err(DropReason::Late) }
        });
        if admitted.is_ok() {
            self.controllers.log_layout(host, consensus);
        }
        let expires = admitted.map_or(Instant::default(), |(_, deadline)| deadline);
        let links = PEERS.map(|peer| consensus.peer_id(peer));
        let is_leased = expires <= now + host.timing.cutoff()
            && slot
                .is_ok_and(|slot| self.controllers[slot].queue.is_worth_a_lease(now, &host.timing))
            && links.iter().all(|&link| host.link(link).has_fresh_lease(now, &host.timing));
        let write = consensus.propose_write(host, &Record::Write(record), body, expires, is_leased);
        host.journal.note(self.cell, write, Progress::Queued);
        let is_suspect =
            self.screen(host, consensus, (write.index, expires), (candidate, is_judged));

        let queued = admitted.and_then(|(slot, deadline)| {
            let (unit, pdu) = (record.unit, Pdu::from_slice(record.pdu));
            let came_late =
                deadline.since(now) < self.controllers[slot].config.timing().fair_chance();
            self.controllers.push_write(
                host,
                slot,
                QueuedWrite {
                    write,
                    deadline,
                    not_before,
                    arrival: arrival.min(now),
                    // Unit 0 may be a broadcast, which misses no answer.
                    delay_max: delay_max.filter(|_| unit != 0),
                    came_late,
                    unit,
                    pdu,
                    requester,
                    station: record.station.into(),
                    has_own_id: record.session.is_some_and(|it| it.ids.has_ids()),
                    may_command: self.controllers[slot].config.is_commanded_by(&record),
                    is_suspect,
                    leases: is_leased.then_some(links),
                },
            )
        });
        if let Err(reason) = queued {
            return self.settle(
                host,
                consensus,
                (write, slot.ok()),
                requester,
                Outcome::Dropped(reason),
            );
        }
        let slot = slot.expect("it has been queued");
        while let Some(it) = self.controllers[slot].queue.pop_excess_write(now) {
            let outcome = Outcome::Dropped(DropReason::ControllerBusy);
            self.settle(host, consensus, (it.write, Some(slot)), it.requester, outcome);
        }
    }

    /// Gives a write that this process appended its final outcome. Its controller has `worked` on it.
    pub(super) fn settle_after(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        (write, slot): (WriteRef, Option<usize>),
        requester: Requester,
        outcome: Outcome<&[u8]>,
        worked: Duration,
    ) {
        assert!(outcome.is_final(), "the appender knows what became of its write");
        let (mut outcome, mut has_earlier_try) = (outcome, false);
        if let Outcome::Dropped(reason) = &mut outcome {
            (*reason, has_earlier_try) = self.last_verdict(host, consensus, write.index, *reason);
        }
        self.repeats.commands.end_try(host.instant(), write.index, &outcome);
        let lateness = self.outcomes.marks.get(write);
        host.journal.note(self.cell, write, Progress::ended(outcome, lateness));
        self.counts.forwarded += u64::from(matches!(outcome, Outcome::Forwarded { .. }));
        if let Some(controller) = slot.map(|slot| &mut self.controllers[slot]) {
            controller.traffic.count(outcome, controller.config.timing().deadline);
        }
        let log = consensus.log();
        self.learn(log, write, outcome, true);
        let is_committed = write.index < log.commit_len();
        // A successor would otherwise hold the controller for a write that is over.
        for peer in PEERS.map(|peer| consensus.peer_id(peer)) {
            let (link, gets_reply) =
                (host.link_mut(peer), is_committed && requester.peer == Some(peer));
            if consensus.is_leader() && !gets_reply && link.is_flowing() {
                let message = Message::Outcome { write, outcome, lateness };
                wire::put_message(link.outbox(Priority::Lazy), self.cell, &message);
            }
        }
        if has_earlier_try {
            self.tell_of_try(host, requester);
        }
        if is_committed {
            return self.reply_to_write(host, requester, Some(write), outcome, worked);
        }
        let sequence = requester.origin.sequence;
        host.reply(self.cell, requester, &Message::Withdrawn { sequence });
        let place = self.deferred.partition_point(|deferred| deferred.write.index < write.index);
        self.deferred.insert(
            place,
            DeferredReply { write, requester, outcome: outcome.owned(), has_earlier_try },
        );
    }

    fn reply_to_write(
        &self,
        host: &mut Host,
        requester: Requester,
        write: Option<WriteRef>,
        outcome: Outcome<&[u8]>,
        worked: Duration,
    ) {
        let (sequence, worked_us) = (requester.origin.sequence, micros(worked));
        let lateness = write.and_then(|it| self.outcomes.marks.get(it));
        host.reply(
            self.cell,
            requester,
            &Message::WriteReply { sequence, write, outcome, lateness, worked_us },
        );
    }
}
