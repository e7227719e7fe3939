//! How much of a request's time is its controller's, and not the gate's.
//!
//! A station without ids takes a late answer for that of its next request. Its timeout allows for
//! the device, but not for the gate's faults. So each reply says for how long the controller was at
//! work meanwhile, and the station's node keeps the answer back if the rest of its age is too long.

use std::time::Duration;

use qgate_types::{Instant, TIMEOUT_MIN};

/// How soon Linux's TCP repeats a lost answer. A shorter cut delays it by no more, which the gate may.
pub const FIRST_REPEAT: Duration = Duration::from_millis(200);

/// The time, with what this node knows of its own faults.
#[derive(Clone, Copy)]
pub struct Clock {
    /// The time on the clock of deadlines.
    pub now: Instant,
    /// The same on a clock that stands still while this process is paused.
    pub awake: Instant,
    /// From when to when it last heard no peer for long, so that its own cable may have been cut.
    pub cut_off: (Instant, Instant),
}

impl Clock {
    /// That of a process which has never been paused or cut off.
    pub fn at(now: Instant) -> Self {
        Self { now, awake: now, cut_off: Default::default() }
    }

    /// For how long a cut may have held up the answer to a request that left at `sent_at`. That
    /// goes on after the cut, until the controller's TCP tries again, which doubles its waits.
    pub(crate) fn held_up_by_cut(self, sent_at: Instant) -> Option<Duration> {
        let (start, end) = self.cut_off;
        // One that left well into a cut went unacknowledged, which its line has seen.
        let was_caught = sent_at < start + TIMEOUT_MIN;
        (was_caught && self.now <= end + end.since(start) + FIRST_REPEAT)
            .then(|| self.now.since(sent_at.max(start)))
    }
}

/// A clock that runs while a device's line is in working order and this process is awake.
///
/// Each request notes what it read when its wait for the device began. Time that turns out to have
/// been the gate's is *discounted* by moving those notes forward.
#[derive(Default)]
pub(crate) struct WorkClock {
    before: Duration,
    running_since: Option<Instant>,
    /// What it read when the cell began to keep the first write from the device.
    pub(crate) withheld_since: Option<Duration>,
    /// When a hold was last seen to be to blame for the wait, and what it read then.
    pub(crate) held_at: Instant,
    pub(crate) read_when_held: Duration,
}

impl WorkClock {
    pub(crate) fn read(&self, clock: Clock) -> Duration {
        self.before + self.running_since.map_or(Duration::ZERO, |it| clock.awake.since(it))
    }

    pub(crate) fn is_running(&self) -> bool {
        self.running_since.is_some()
    }

    pub(crate) fn set_running(&mut self, clock: Clock, is_running: bool) {
        (self.before, self.running_since) = (self.read(clock), is_running.then_some(clock.awake));
    }
}
