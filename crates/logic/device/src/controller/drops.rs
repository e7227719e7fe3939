//! Which waiting writes can no longer be sent, and whose fault that is.

use std::time::Duration;

use qgate_chain::DropReason;
use qgate_consensus::Host;

use super::Controller;
use crate::queue::QueuedWrite;
use crate::work::Clock;

/// A write that has been taken out of its queue for good.
pub struct Dropped {
    /// The write.
    pub queued: QueuedWrite,
    /// What the chain is to say of it.
    pub reason: DropReason,
    /// How much of its wait was its controller's work.
    pub worked: Duration,
}

impl Controller {
    /// Notes whether a hold is to blame for what is dropped next.
    pub fn note_blame(&mut self, clock: Clock) {
        self.discount_withholding(clock);
        let cutoff = self.config.timing().cutoff();
        if self.holds.is_to_blame(clock.now, cutoff, |write| self.queue.is_in_flight(write)) {
            (self.held_at, self.queue.worked_until_held) = (clock.now, self.worked(clock));
        }
    }

    /// Removes the next write if its time has run out.
    pub fn pop_expired_write(
        &mut self,
        host: &Host,
        clock: Clock,
        committed: u64,
    ) -> Option<Dropped> {
        let (now, timing) = (clock.now, self.config.timing());
        let queued = self.queue.pop_expired_write(self.leaves_at(now))?;
        // The controller is to blame only if the write had half of its time left for it.
        let was_held_long = queued.deadline.since(self.held_at) < timing.fair_chance();
        let mut worked = Duration::ZERO;
        let reason = if queued.write.index >= committed {
            DropReason::NoQuorum
        } else if was_held_long {
            DropReason::Held
        } else if self.reach.is_down() {
            DropReason::ControllerDown
        } else if queued.came_late || now.since(queued.deadline) > host.timing.suspicion() {
            // A node that had been running would have swept it up sooner.
            DropReason::Late
        } else if queued.leased_until(host) < queued.deadline {
            DropReason::NoQuorum
        } else {
            worked = self.worked(clock) - queued.worked;
            self.queue.count_expired_write(now, queued.unit);
            match self.queue.silent_from.is_some_and(|from| from <= now) {
                true => DropReason::ControllerSilent,
                false => DropReason::ControllerBusy,
            }
        };
        Some(Dropped { queued, reason, worked })
    }

    /// Removes the next write if its answer is sure to be kept back. Its station would take it for
    /// lost, and give the command again.
    pub fn pop_unanswerable_write(&mut self, clock: Clock, committed: u64) -> Option<Dropped> {
        /// For the answer's way back.
        const MARGIN: Duration = Duration::from_millis(10);
        let worked_until_held = self.queue.worked_until_held;
        let queued = self.queue.pop_write_if(|it| {
            it.delay_max.is_some_and(|delay_max| {
                let worked = self.work.read(clock).saturating_sub(it.worked.max(worked_until_held));
                it.write.index < committed && it.arrival + worked + delay_max <= clock.now + MARGIN
            })
        })?;
        let reason =
            if self.held_at > queued.arrival { DropReason::Held } else { DropReason::Late };
        Some(Dropped { queued, reason, worked: Duration::ZERO })
    }
}
