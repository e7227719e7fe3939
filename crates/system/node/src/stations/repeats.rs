//! Tells which requests a station has given up, if it uses one transaction id again and again.
//!
//! Modbus TCP allows an id only once among a connection's open requests. So a station that repeats
//! one has stopped waiting, and would take the old answer for the new one.

use std::ops::RangeInclusive;
use std::time::Duration;

use qgate_cell::Instant;

/// No timeout is shorter. A repeat that comes sooner is from a pipeline that goes by order alone.
const TIMEOUT_MIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Repeats {
    /// The id of the newest request, and the earliest time at which that can have come.
    newest: Option<(u16, Instant)>,
    /// The id that was last repeated after a wait, and how many requests have come from then on.
    repeated: Option<(u16, u32)>,
}

impl Repeats {
    pub(super) fn handle_request(&mut self, transaction: u16, came: RangeInclusive<Instant>) {
        if self.would_give_up(transaction, *came.end()) {
            self.repeated = Some((transaction, 0));
        }
        self.newest = Some((transaction, *came.start()));
        self.repeated.iter_mut().for_each(|(_, since)| *since = since.saturating_add(1));
    }

    /// Whether a request with this id that came `at` that time would give up the earlier ones.
    pub(super) fn would_give_up(&self, transaction: u16, at: Instant) -> bool {
        self.newest.is_some_and(|(id, then)| id == transaction && at.since(then) >= TIMEOUT_MIN)
    }

    /// Whether a request with this id, which so many `later` ones have followed, was given up.
    pub(super) fn was_given_up(&self, transaction: u16, later: u16) -> bool {
        self.repeated.is_some_and(|(id, since)| id == transaction && u32::from(later) >= since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_repeat_after_a_wait_gives_up_the_requests_before_it() {
        let given_up = |requests: &[(u16, u64)]| {
            let mut repeats = Repeats::default();
            for &(id, ms) in requests {
                let at = Instant::default() + Duration::from_millis(ms);
                repeats.handle_request(id, at..=at);
            }
            let newest_first = (0..).zip(requests.iter().rev());
            Vec::from_iter(newest_first.map(|(later, it)| repeats.was_given_up(it.0, later)))
        };
        assert_eq!(given_up(&[(0, 0), (0, 500)]), [false, true]);
        assert_eq!(given_up(&[(0, 0), (0, 1), (0, 500), (0, 501)]), [false, false, true, true]);
        assert_eq!(given_up(&[(0, 0), (0, 1), (0, 2)]), [false; 3]);
        assert_eq!(given_up(&[(1, 0), (2, 500), (2, 1000)]), [false, true, false]);
    }
}
