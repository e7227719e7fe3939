//! Refuses requests where that is cheapest: as they are read.
//!
//! Each turn takes in only as many requests as it can finish, so a node that falls behind does so
//! in its stations' sockets, and there the age of a request is the age of the whole backlog. A burst
//! or a pause leaves a backlog too, but one that drains. If it stands for a whole deadline, the
//! node refuses the polls that have waited, and then the writes that have waited longer, until it
//! has had nothing to refuse for a while.

use std::time::Duration;

use qgate_cell::Instant;
use qgate_modbus::Access;

#[derive(Debug)]
pub(super) struct Overload {
    deadline: Duration,
    /// Since when every turn has left sockets unread.
    behind_since: Instant,
    sheds_until: Instant,
    knobs: (u32, u32),
}

impl Overload {
    pub(super) fn new(deadline: Duration) -> Self {
        let knobs = (crate::pace::knob("OP", 12), crate::pace::knob("OW", 5));
        Self { deadline, behind_since: Instant::NEVER, sheds_until: Instant::default(), knobs }
    }

    /// Notes whether a turn has left sockets unread.
    pub(super) fn handle_turn(&mut self, now: Instant, is_behind: bool) {
        self.behind_since = if is_behind { self.behind_since.min(now) } else { Instant::NEVER };
        if now.since(self.behind_since) >= self.deadline {
            self.prolong(now);
        }
    }

    /// Says whether to refuse a request that arrived at `arrival`.
    pub(super) fn refuses(&mut self, now: Instant, access: Access, arrival: Instant) -> bool {
        if now >= self.sheds_until {
            return false;
        }
        let age_max = match access {
            Access::Read => self.deadline / self.knobs.0,
            Access::Write => self.deadline / self.knobs.1,
        };
        let refuses = now.since(arrival) > age_max;
        if refuses {
            self.prolong(now);
        }
        refuses
    }

    fn prolong(&mut self, now: Instant) {
        self.sheds_until = now + self.deadline;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(ms * 1_000_000)
    }

    fn refused(overload: &mut Overload, ms: u64, age_ms: u64) -> [bool; 2] {
        [Access::Read, Access::Write].map(|it| overload.refuses(at(ms), it, at(ms - age_ms)))
    }

    #[test]
    fn a_backlog_that_drains_costs_nothing_however_old() {
        let mut overload = Overload::new(Duration::from_millis(50));
        for ms in 1000..2000 {
            overload.handle_turn(at(ms), ms % 40 != 0);
            assert_eq!(refused(&mut overload, ms, 300), [false, false]);
        }
    }

    #[test]
    fn a_standing_backlog_costs_old_polls_first_and_ends_when_nothing_is_old() {
        let mut overload = Overload::new(Duration::from_millis(50));
        (1000..=1050).for_each(|ms| overload.handle_turn(at(ms), true));
        let by_age = [1, 7, 20].map(|age_ms| refused(&mut overload, 1050, age_ms));
        assert_eq!(by_age, [[false, false], [true, false], [true, true]]);

        overload.handle_turn(at(1051), false);
        assert_eq!(refused(&mut overload, 1090, 20), [true, true], "refusing is what caught up");
        assert_eq!(refused(&mut overload, 1140, 20), [false, false]);
    }
}
