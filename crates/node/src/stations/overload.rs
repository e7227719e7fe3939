//! Refuses requests where that is cheapest: before they are read, or as they are.
//!
//! Each turn takes in only as many requests as it can finish, so a node that falls behind does so
//! in its stations' sockets. The time that a connection waits to be read is then the age of the
//! node's whole backlog. A burst or a pause leaves a backlog too, but one that drains, so nothing is
//! refused until it has stood for a deadline, and then only on connections that keep waiting.
//!
//! Those lose their polls first. If that isn't enough, some of them are set aside unread, and
//! emptied in one go later. Reading every connection often enough to keep its writes fresh would
//! itself take all the time there is.

use std::time::Duration;

use qgate_cell::Instant;

/// What to do with a connection whose turn has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Everything,
    OnlyWrites,
    Nothing,
}

/// Since when a condition has held each time that it was looked at.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Streak(Option<Instant>);

/// One connection's part in an overload.
#[derive(Debug, Default)]
pub(super) struct Shedding {
    late: Streak,
    until: Instant,
}

impl Streak {
    /// Notes whether the condition holds, and says for how long it has.
    pub(super) fn update(&mut self, since: Instant, now: Instant, holds: bool) -> Duration {
        self.0 = self.0.or(Some(since)).filter(|_| holds);
        self.0.map_or(Duration::ZERO, |since| now.since(since))
    }
}

impl Shedding {
    /// Judges a connection that has `waited` to be read, on a node whose backlog may be standing.
    pub(super) fn judge(
        &mut self,
        now: Instant,
        waited: Duration,
        deadline: Duration,
        is_standing: bool,
        knobs: (u32, u32),
    ) -> Admission {
        let is_late = waited > deadline / knobs.0;
        let has_been_late = self.late.update(now - waited, now, is_late) >= deadline;
        // Refusing is what keeps the backlog short, so it goes on for as long as it's needed.
        if is_late && (now < self.until || is_standing && has_been_late) {
            self.prolong(now, deadline);
            return if waited > deadline / knobs.1 {
                Admission::Nothing
            } else {
                Admission::OnlyWrites
            };
        }
        Admission::Everything
    }

    /// Whether it has had requests refused of late.
    pub(super) fn is_on(&self, now: Instant) -> bool {
        now < self.until
    }

    /// Notes that requests have been refused.
    pub(super) fn prolong(&mut self, now: Instant, deadline: Duration) {
        self.until = now + 4 * deadline;
    }
}

#[cfg(test)]
mod tests {
    use super::Admission::*;
    use super::*;

    fn judge(shedding: &mut Shedding, at_ms: u64, waited_ms: u64, is_standing: bool) -> Admission {
        let ms = Duration::from_millis;
        shedding.judge(Instant(0) + ms(at_ms), ms(waited_ms), ms(50), is_standing, (12, 4))
    }

    #[test]
    fn a_backlog_that_drains_costs_nothing_however_old() {
        assert_eq!(judge(&mut Shedding::default(), 1000, 300, false), Everything);
    }

    #[test]
    fn a_stall_during_anothers_flood_costs_a_prompt_connection_nothing() {
        let mut shedding = Shedding::default();
        for at_ms in (1000..2000).step_by(40) {
            assert_eq!(judge(&mut shedding, at_ms, 30, true), Everything);
            assert_eq!(judge(&mut shedding, at_ms + 5, 1, true), Everything);
        }
    }

    #[test]
    fn a_standing_backlog_costs_polls_first_and_ends_once_nothing_waits() {
        let mut shedding = Shedding::default();
        assert_eq!(judge(&mut shedding, 1000, 7, true), Everything);
        assert_eq!(judge(&mut shedding, 1050, 7, true), OnlyWrites);
        let by_wait = [1, 7, 20].map(|waited_ms| judge(&mut shedding, 1100, waited_ms, false));
        assert_eq!(by_wait, [Everything, OnlyWrites, Nothing]);
        assert_eq!(judge(&mut shedding, 1300, 20, false), Everything);
    }
}
