//! When a reply is too late for a station that may not tell it from the next request's.
//!
//! Such a reply leaves within four fifths of its station's timeout or never, whoever took the time. The
//! rest is for the way there and back. That holds for refusals as much as for answers.
//!
//! TCP would repeat a lost reply for as long as it takes. So one that stays unacknowledged is asked
//! after, and unless the station has it, its connection is reset before a repeat could come too late.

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

/// The replies without ids that have left, and that aren't known to have arrived.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct UnconfirmedReplies {
    /// The oldest and the newest, each with its end among the connection's bytes and when to ask after it.
    replies: Option<[(u64, Instant); 2]>,
    /// The station has been asked after the oldest, and must have acknowledged it by then.
    asked_until: Option<Instant>,
}

/// What to do about those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Remedy {
    Wait,
    Ask,
    Reset,
}

impl UnconfirmedReplies {
    pub(crate) fn handle_reply(&mut self, end: u64, asks_at: Instant) {
        self.replies = Some([self.replies.map_or((end, asks_at), |it| it[0]), (end, asks_at)]);
    }

    /// When to [look](Self::look) next.
    pub(crate) fn due_at(&self) -> Instant {
        self.asked_until.or(self.replies.map(|it| it[0].1)).unwrap_or(Instant::NEVER)
    }

    /// Takes how many bytes are `acknowledged`. The station has so much `grace` to answer a question.
    pub(crate) fn look(&mut self, now: Instant, acknowledged: u64, grace: Duration) -> Remedy {
        if let Some([_, newest]) = self.replies.filter(|it| it[0].0 <= acknowledged) {
            (self.replies, self.asked_until) =
                ((acknowledged < newest.0).then_some([newest; 2]), None);
        }
        if now < self.due_at() {
            Remedy::Wait
        } else if self.asked_until.replace(now + grace).is_none() {
            Remedy::Ask
        } else {
            Remedy::Reset
        }
    }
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
