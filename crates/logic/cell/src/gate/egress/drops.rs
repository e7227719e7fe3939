//! Ends the queued requests that will never be sent.

use std::time::Duration;

use qgate_chain::{DropReason, Outcome, WriteRef};
use qgate_consensus::{Consensus, Instant, Log, Progress};
use qgate_device::{ControllerConfig, Device, PollEnd, QueuedWrite, Quorum, Requester};

use super::Egress;
use crate::host::Host;

impl Egress {
    /// Ends what has run out of time in one controller's queue and holds.
    pub(crate) fn expire(&mut self, host: &mut Host, consensus: &Consensus, slot: usize) {
        let (clock, log) = (host.clock(), consensus.log());
        self.controllers[slot].note_blame(clock);
        let (committed, timing) = (log.commit_len(), host.timing);
        while let Some(it) = self.controllers[slot]
            .pop_expired_write(clock, Quorum { committed, links: &host.links, timing })
        {
            self.end_write(host, consensus, slot, it);
        }
        while let Some(asker) = self.controllers[slot].queue.pop_expired_poll(clock.now) {
            self.reply_to_poll(host, asker, PollEnd::Lost, &[]);
        }
        let Device { config, holds, .. } = &mut self.controllers[slot];
        if !holds.is_empty() {
            let ended = holds.advance(host, config);
            self.doubt_ended_holds(host, log, slot, ended);
        }
    }

    /// Drops the queued writes whose records were truncated. Their stations hear nothing, since
    /// the writes are proposed to the new leader. The outcome is kept in case a still later leader
    /// brings the records back.
    pub(in crate::gate) fn handle_truncated(&mut self, host: &mut Host, log: &Log, len: u64) {
        let outcome = Outcome::Dropped(DropReason::LeaderLost);
        for Device { queue, holds, .. } in self.controllers.iter_mut() {
            holds.handle_truncated(len);
            while let Some(QueuedWrite { write, .. }) = queue.pop_truncated(len) {
                host.journal.note(self.cell, write, Progress::Settled(outcome));
                self.outcomes.learn(log, write, outcome, true);
            }
        }
        self.controllers.handle_truncated(len);
        self.repeats.handle_truncated(len);
        self.deferred.retain(|deferred| deferred.write.index < len);
    }

    /// Gives up the writes for controllers that are out of reach, since a successor would have to
    /// wait until they had expired.
    pub(crate) fn drop_unreachable_writes(&mut self, host: &mut Host, consensus: &Consensus) {
        for slot in self.controllers.slots() {
            if self.controllers[slot].reach.is_down() {
                self.drop_queued_writes(host, consensus, slot, DropReason::ControllerDown);
            }
        }
    }

    /// Takes a new list of controllers. What is queued for one device never goes to another.
    pub(crate) fn configure(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        configs: Vec<ControllerConfig>,
    ) {
        let strangers = self.controllers.configure(configs, consensus.log().len());
        self.watches.configure(&self.controllers);
        self.repeats.reader.configure(&self.controllers, &mut self.repeats.commands);
        for &slot in &strangers {
            self.drop_queued_writes(host, consensus, slot, DropReason::ControllerDown);
            while let Some(asker) = self.controllers[slot].queue.pop_expired_poll(Instant::NEVER) {
                self.reply_to_poll(host, asker, PollEnd::Lost, &[]);
            }
        }
        if !strangers.is_empty() {
            self.inherit(host, consensus, |slot| strangers.contains(&slot));
        }
    }

    pub(in crate::gate) fn drop_queued_writes(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        slot: usize,
        reason: DropReason,
    ) {
        while let Some(it) = self.controllers[slot].queue.pop_write() {
            self.settle(
                host,
                consensus,
                (it.write, Some(slot)),
                it.requester,
                Outcome::Dropped(reason),
            );
        }
    }

    /// Drops every queued write, since this node won't stay to send them.
    pub(crate) fn give_up(&mut self, host: &mut Host, consensus: &Consensus) {
        for slot in self.controllers.slots() {
            self.drop_queued_writes(host, consensus, slot, DropReason::LeaderLost);
        }
    }

    /// Drops a slow controller's queue once its next write might not be answered by `end`.
    pub(crate) fn finish_by(&mut self, host: &mut Host, consensus: &Consensus, end: Instant) {
        for slot in self.controllers.slots() {
            let Device { queue, lag, .. } = &self.controllers[slot];
            let start_by = lag.start_by(end, host.timing.bearable_hold());
            if queue.has_writes() && start_by.is_some_and(|at| host.has_come(at)) {
                self.drop_queued_writes(host, consensus, slot, DropReason::LeaderLost);
            }
        }
    }

    /// Takes a repeat out of its controller's queue.
    pub(super) fn drop_repeat(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        index: u64,
        slot: usize,
    ) {
        let it = self.controllers[slot].queue.remove_write(index).expect("a suspect is queued");
        self.settle(
            host,
            consensus,
            (it.write, Some(slot)),
            it.requester,
            Outcome::Dropped(DropReason::Duplicate),
        );
    }

    /// Gives a write that this process appended, and never sent, its final outcome.
    pub(super) fn settle(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        (write, slot): (WriteRef, Option<usize>),
        requester: Requester,
        outcome: Outcome<&[u8]>,
    ) {
        use DropReason::{AddressMoved, ControllerBusy, Held, LeaderLost, Overload};
        // Its time isn't up, so an earlier try on another connection may yet reach the log and run.
        if let Outcome::Dropped(AddressMoved | ControllerBusy | Held | LeaderLost | Overload) =
            outcome
        {
            self.repeats.commands.end_try(host.instant(), write.index, &outcome);
        }
        self.settle_after(host, consensus, (write, slot), requester, outcome, Duration::ZERO);
    }
}
