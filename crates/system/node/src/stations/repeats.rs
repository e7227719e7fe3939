//! Tells which requests a station has given up, if it uses one transaction id again and again.
//!
//! Modbus TCP allows an id only once among a connection's open requests. So a station that repeats
//! one has stopped waiting, and would take the old answer for the new one. A pipeline that goes by
//! order alone would take the new answer for the old one. If a pause hides which it is, neither is sent.

use std::ops::RangeInclusive;
use std::time::Duration;

use qgate_cell::Instant;

/// No timeout is shorter. A repeat that comes sooner is from a pipeline that goes by order alone.
const TIMEOUT_MIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Repeats {
    /// The id of the newest request, and when that can have come.
    newest: Option<(u16, RangeInclusive<Instant>)>,
    /// The id that was last repeated after a wait, and how many requests have come from then on.
    repeated: Option<(u16, u32)>,
    /// A request under that id that can have come before this may be in a pipeline that has lost a reply.
    pipelined_until: Instant,
}

impl Repeats {
    /// Takes a request. It `is_behind` if a request with other bytes is still open.
    pub(super) fn handle_request(
        &mut self,
        transaction: u16,
        came: RangeInclusive<Instant>,
        is_behind: bool,
    ) {
        if self.would_give_up(transaction, *came.end()) {
            self.repeated = Some((transaction, 0));
            if is_behind {
                self.handle_kept_back();
            }
        }
        if let Some((id, since)) = &mut self.repeated {
            let is_pipelined = *id == transaction && *came.start() < self.pipelined_until;
            *since = if is_pipelined { 0 } else { since.saturating_add(1) };
        }
        self.newest = Some((transaction, came));
    }

    /// Notes that the newest request gets no reply, because the next seems to give it up.
    pub(super) fn handle_kept_back(&mut self) {
        if let Some((id, came)) = &self.newest {
            (self.repeated, self.pipelined_until) = (Some((*id, 0)), *came.end() + TIMEOUT_MIN);
        }
    }

    /// Whether a request with this id that came `at` that time would give up the earlier ones.
    pub(super) fn would_give_up(&self, transaction: u16, at: Instant) -> bool {
        let newest = self.newest.as_ref();
        newest
            .is_some_and(|(id, came)| *id == transaction && at.since(*came.start()) >= TIMEOUT_MIN)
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
                repeats.handle_request(id, at..=at, true);
            }
            let newest_first = (0..).zip(requests.iter().rev());
            Vec::from_iter(newest_first.map(|(later, it)| repeats.was_given_up(it.0, later)))
        };
        assert_eq!(given_up(&[(0, 0), (0, 500)]), [false, true]);
        assert_eq!(given_up(&[(0, 0), (0, 1), (0, 500), (0, 501)]), [false, false, true, true]);
        assert_eq!(given_up(&[(0, 0), (0, 1), (0, 2)]), [false; 3]);
        assert_eq!(given_up(&[(1, 0), (2, 500), (2, 1000)]), [false, true, false]);
    }

    #[test]
    fn a_reply_that_was_kept_back_takes_the_rest_of_its_pipeline_with_it() {
        for (ms, is_given_up) in [(1, true), (500, false)] {
            let (mut repeats, start) = (Repeats::default(), Instant::default());
            repeats.handle_request(0, start..=start, false);
            repeats.handle_kept_back();
            let at = start + Duration::from_millis(ms);
            repeats.handle_request(0, at..=at, false);
            assert_eq!(repeats.was_given_up(0, 0), is_given_up);
        }
    }
}
