//! When a reply is too late for a station that may not tell it from the next request's.
//!
//! Such a reply leaves within four fifths of its station's timeout or never, whoever took the time. The
//! rest is for the way there and back. That holds for refusals as much as for answers.

use std::time::Duration;

use qgate_chain::IdStyle;
use qgate_types::{DELAY_MAX, Instant, STATION_TIMEOUT};

use crate::Header;

/// From when a request's reply is kept back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LateAt {
    /// That time.
    pub at: Instant,
    /// The controller's own time doesn't count.
    pub(crate) is_excusable: bool,
}

impl LateAt {
    /// For a reply that may leave at any time.
    pub const NEVER: Self = Self { at: Instant::NEVER, is_excusable: false };

    /// For a request that came at `came_at`, if the plant file states this timeout and this deadline.
    pub(crate) fn of(
        (header, style): (Header, IdStyle),
        came_at: Instant,
        station_timeout: Option<Duration>,
        deadline: Duration,
    ) -> Self {
        match (header.number, header.transaction, station_timeout) {
            _ if style.has_ids() => Self::NEVER,
            // Only its next request will show whether it has ids. Most clients do, and a slow device
            // must serve them with no setting. So the gate limits only what it adds to a cable's delay.
            (0, 1.., None) => Self { at: came_at + DELAY_MAX.max(deadline), is_excusable: true },
            // An RTU request has the id 0.
            _ => {
                let at = came_at + station_timeout.unwrap_or(STATION_TIMEOUT) * 4 / 5;
                Self { at, is_excusable: false }
            }
        }
    }

    /// Whether its station has yet to show that each request has an id of its own.
    pub fn is_set(self) -> bool {
        self.at != Instant::NEVER
    }

    /// How long the gate may hold up a request that came at `arrival`, if there is a limit.
    pub fn delay_max(self, arrival: Instant) -> Option<Duration> {
        self.is_set().then(|| self.at.since(arrival))
    }

    /// Puts it off by a span which is the controller's.
    pub fn excuse(&mut self, now: Instant, worked_us: u32) {
        if self.is_excusable {
            let later = self.at + Duration::from_micros(worked_us.into());
            self.at = self.at.max(later.min(now + DELAY_MAX));
        }
    }

    /// Whether a reply must be kept back `now`.
    pub fn has_come(self, now: Instant) -> bool {
        self.at <= now
    }
}

#[cfg(test)]
mod tests {
    use qgate_chain::IdStyle::{Changing, Counting, Opening, Reused, Rtu};

    use super::*;

    #[test]
    fn only_a_request_with_an_id_of_its_own_may_get_a_late_reply() {
        let header = Header { number: 2, transaction: 7, unit: 1 };
        let is_spared = |style| !LateAt::of((header, style), Instant(0), None, DELAY_MAX).is_set();
        assert_eq!([Changing, Counting].map(is_spared), [true; 2]);
        assert_eq!([Opening, Reused, Rtu].map(is_spared), [false; 3]);
    }
}
