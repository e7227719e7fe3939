//! Which waiting requests can no longer be sent, whose fault that is, and what the line must do
//! before it takes another write. A steady device needs none of this.

use std::time::Duration;

use qgate_chain::{DropReason, Outcome, Summary};
use qgate_types::Instant;

use super::Device;
use crate::border::{CellState, DeviceOutput, EndedWrite, PollEnd, Quorum, RequestEvent};
use crate::queue::{QueuedWrite, WriteEntry};
use crate::request::{Accepts, Demand};
use crate::work::Clock;

impl Device {
    /// Notes whether a hold is to blame for what is dropped next.
    pub fn note_blame(&mut self, clock: Clock) {
        self.discount_withholding(clock);
        let cutoff = self.config.timing().cutoff();
        if self.holds.is_to_blame(clock.now, cutoff, |write| self.queue.is_in_flight(write)) {
            (self.work.held_at, self.work.read_when_held) = (clock.now, self.work.read(clock));
        }
    }

    /// Removes the next write if its time has run out.
    pub fn pop_expired_write(&mut self, clock: Clock, quorum: Quorum<'_>) -> Option<EndedWrite> {
        let (now, timing) = (clock.now, self.config.timing());
        let entry = self.queue.pop_write_if(|it| it.write.deadline <= now + timing.send_time())?;
        let queued = &entry.write;
        // The controller is to blame only if the write had half of its time left for it.
        let was_held_long = queued.deadline.since(self.work.held_at) < timing.fair_chance();
        let mut worked = Duration::ZERO;
        let reason = if queued.write.index >= quorum.committed {
            DropReason::NoQuorum
        } else if was_held_long {
            DropReason::Held
        } else if self.reach.is_down() {
            DropReason::ControllerDown
        } else if queued.came_late || now.since(queued.deadline) > quorum.timing.suspicion() {
            // A node that had been running would have swept it up sooner.
            DropReason::Late
        } else if queued.leased_until(quorum) < queued.deadline {
            DropReason::NoQuorum
        } else if clock.awake.since(entry.awake_at_commit) + timing.send_time()
            < timing.fair_chance()
        {
            // The disks or a pause have taken the rest.
            DropReason::Late
        } else {
            worked = self.work.read(clock) - entry.worked;
            self.queue.count_expired_write(now, queued.unit);
            match self.queue.silent_from.is_some_and(|from| from <= now) {
                true => DropReason::ControllerSilent,
                false => DropReason::ControllerBusy,
            }
        };
        Some(dropped(queued, reason, worked))
    }

    /// Whether there may be a request to drop or a demand to make.
    pub(super) fn needs_review(&self, now: Instant) -> bool {
        let may_drop = |it: &WriteEntry| {
            it.is_suspect()
                || it.start.is_some()
                || it.write.delay_max.is_some()
                || it.write.deadline <= now + self.config.timing().send_time()
        };
        self.has_new_line
            || self.holds.need_review()
            || self.queue.has_expired_poll(now)
            || self.queue.first_entry().is_some_and(may_drop)
    }

    /// Ends all that can no longer be sent, and says what the line must do next.
    #[cold]
    pub(super) fn review(
        &mut self,
        cell: &CellState<'_>,
        output: &mut DeviceOutput,
        accepts: Accepts,
    ) -> Option<Demand> {
        let (&CellState { clock, quorum, chain, .. }, events) = (cell, &mut output.requests);
        self.note_blame(clock);
        while let Some(asker) = self.queue.pop_expired_poll(clock.now) {
            events.push(RequestEvent::PollEnded(asker, PollEnd::Lost));
        }
        // The answer that a suspect waits for may have come in this drive.
        let may_judge = !events.iter().any(|it| matches!(it, RequestEvent::WriteEnded(_)));
        while let Some(ended) = (self.pop_expired_write(clock, quorum))
            .or_else(|| self.pop_unanswerable_write(clock, quorum.committed))
            .or_else(|| accepts.writes().then(|| self.pop_suspect(clock.now, quorum, may_judge))?)
            .or_else(|| {
                let start = accepts.writes().then(|| self.pop_unsafe_start(cell, events))??;
                Some(dropped(&start.write, DropReason::Interlock, Duration::ZERO))
            })
        {
            events.push(RequestEvent::WriteEnded(ended));
        }
        self.next_demand(clock.now, chain)
    }

    /// Removes the next write if its answer is sure to be kept back. Its station would take it for
    /// lost, and give the command again.
    fn pop_unanswerable_write(&mut self, clock: Clock, committed: u64) -> Option<EndedWrite> {
        /// For the answer's way back.
        const MARGIN: Duration = Duration::from_millis(10);
        let entry = self.queue.pop_write_if(|WriteEntry { write: it, worked, .. }| {
            it.delay_max.is_some_and(|delay_max| {
                let worked =
                    self.work.read(clock).saturating_sub(self.work.read_when_held.max(*worked));
                it.write.index < committed && it.arrival + worked + delay_max <= clock.now + MARGIN
            })
        })?;
        let was_held = self.work.held_at > entry.write.arrival;
        let reason = if was_held { DropReason::Held } else { DropReason::Late };
        Some(dropped(&entry.write, reason, Duration::ZERO))
    }

    /// Removes the next write if its wait for a verdict would cost the writes behind it their
    /// deadlines. Unless the cell knows all that it needs and so `may_judge`, the queue asks again.
    fn pop_suspect(
        &mut self,
        now: Instant,
        quorum: Quorum<'_>,
        may_judge: bool,
    ) -> Option<EndedWrite> {
        let write = self.queue.first_write()?.write;
        if write.index >= quorum.committed || self.holds.holds_back(write) {
            return None;
        }
        let due_at = self.queue.note_blocking(now)? + self.config.timing().bearable_hold();
        if self.queue.waiting_writes() == 1 || !self.queue.has_come(now, due_at) {
            return None;
        }
        self.queue.wake();
        let entry = self.queue.pop_write_if(|_| may_judge)?;
        Some(dropped(&entry.write, DropReason::Duplicate, Duration::ZERO))
    }

    /// The demands for reads outlast the loss of a line or a process, since they come from the chain.
    fn next_demand(&mut self, now: Instant, chain: &Summary) -> Option<Demand> {
        let name = &self.config.name;
        if !chain.is_empty()
            && std::mem::take(&mut self.has_new_line)
            && chain.has_unknown_past(name)
        {
            return Some(Demand::ProbeAny);
        }
        let demand = self.holds.next_demand(now)?;
        let queued_from = self.queue.first_write().map_or(u64::MAX, |it| it.write.index);
        let sent = chain.unread().filter(|it| it.write.index < queued_from);
        match (demand, sent.filter(|it| it.is_for(name)).max_by_key(|it| it.write)) {
            (Demand::Probe { unit }, Some(newest)) if newest.silences => {
                Some(Demand::ProbeListener { unit })
            }
            (demand, _) => Some(demand),
        }
    }
}

fn dropped(queued: &QueuedWrite, reason: DropReason, worked: Duration) -> EndedWrite {
    let QueuedWrite { write, requester, .. } = *queued;
    EndedWrite { write, requester, outcome: Outcome::Dropped(reason), worked }
}
