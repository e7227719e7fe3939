//! Whether a device serves a second request on a connection.
//!
//! Some close each connection a few milliseconds after answering, and some just stop reading it.
//! A write that is sent in between ends in doubt. Once the line has seen that, it uses each
//! connection once, and now and then tries a probe as the second request.

use qgate_types::Instant;

use crate::line::timing::{RETEST_AFTER, SILENCES_MAX};

/// The pause between trials doubles this many times.
const DOUBLINGS_MAX: u32 = 6;

#[derive(Default)]
pub(crate) struct Reuse {
    /// How often in a row a connection was good for only a moment.
    failures: u32,
    trial_at: Instant,
    /// How many connections in a row have timed out on their second request.
    stopped: u32,
    has_served_two: bool,
}

impl Reuse {
    pub(super) fn is_doubted(&self) -> bool {
        self.failures > 0
    }

    /// Whether nothing has shown it either way.
    pub(crate) fn is_untried(&self) -> bool {
        !self.has_served_two && !self.is_doubted()
    }

    /// Whether it has happened often enough to tell the operator.
    pub(crate) fn is_disproved(&self) -> bool {
        self.failures > 1
    }

    pub(crate) fn is_trial_due(&self, now: Instant) -> bool {
        self.is_doubted() && now >= self.trial_at
    }

    /// One reset of the device ends all its connections at once, so only a trial can add to a doubt.
    pub(crate) fn note_failure(&mut self, now: Instant) {
        if self.is_doubted() && now < self.trial_at {
            return;
        }
        self.trial_at = now + RETEST_AFTER * (1 << self.failures.min(DOUBLINGS_MAX));
        self.failures = self.failures.saturating_add(1);
    }

    pub(crate) fn note_second_answer(&mut self) {
        (self.failures, self.stopped, self.has_served_two) = (0, 0, true);
    }

    /// Notes that a request which had timed out was read after all.
    pub(super) fn note_late_answer(&mut self) {
        self.stopped = 0;
    }

    /// Notes that a connection ends with the timeout of its second request, and says whether that
    /// has become a habit.
    pub(crate) fn note_stop(&mut self) -> bool {
        self.stopped = self.stopped.saturating_add(1);
        self.stopped >= SILENCES_MAX
    }
}
