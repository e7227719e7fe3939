//! How soon to connect again to a device that has refused a connection, or closed one unserved.
//!
//! A former leader's slot is free within milliseconds, so the first tries are quick. A device that goes
//! on failing gets them no faster than from a station, since some hang at ten connections a second.

use std::time::Duration;

use qgate_types::Instant;

use crate::line::timing::{ACK_DELAY_MAX, ACK_POLL, RETEST_AFTER};

/// The first pause after a refusal, which costs the device's program nothing, and after a connection.
pub(crate) const AFTER_REFUSAL: Duration = ACK_POLL;
pub(crate) const AFTER_CONNECTION: Duration = ACK_POLL.saturating_mul(5);
/// The longest pause while a station's request waits, and while none does.
const ASKED_GAP_MAX: Duration = ACK_DELAY_MAX;
const IDLE_GAP_MAX: Duration = RETEST_AFTER.saturating_mul(4);

/// What a connection is wanted for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Need {
    /// A station's request waits.
    #[default]
    Request,
    /// The leader wants it ready for the next.
    Readiness,
    /// A follower wants to know if it would fare better, for which one answer is enough.
    Trial,
}

/// A run of handshakes that the device has answered in vain.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    first_at: Instant,
    last_at: Instant,
    least: Duration,
}

impl Pace {
    /// The run that follows `earlier` with such a handshake `at` this time.
    pub(crate) fn after(earlier: Option<Self>, at: Instant, least: Duration) -> Self {
        let run = earlier.filter(|it| at < it.last_at + 2 * IDLE_GAP_MAX);
        Self { first_at: run.map_or(at, |it| it.first_at), last_at: at, least }
    }

    /// When the next handshake may begin.
    pub(crate) fn due_at(&self, need: Need) -> Instant {
        let grown = (2 * self.last_at.since(self.first_at)).max(self.least);
        self.last_at
            + match need {
                Need::Request => grown.min(ASKED_GAP_MAX),
                Need::Readiness => grown.min(IDLE_GAP_MAX),
                Need::Trial => RETEST_AFTER,
            }
    }
}
