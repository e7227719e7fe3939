//! Which period a loop's [timetable](qgate_types::Timetable) has.
//!
//! A longer one saves CPU and costs each write its time. So a loop has none until it has been behind
//! for a whole deadline, doubles it whenever it falls behind again, and halves it once it has time to spare.

use std::time::Duration;

use qgate_types::{Instant, Timetable};

/// A longer deadline lengthens no period, since stations would notice that.
const DEADLINE_MAX: Duration = Duration::from_millis(50);
/// How many periods there are to choose from.
const STEPS: u32 = 3;
/// The period doubles when the loop has been behind for this fraction of the deadline.
const LAGS_PER_DEADLINE: u32 = 10;
/// It's halved if the loop has worked for less than this share of a deadline. It will then still keep up.
const SLACK_SHARE: f32 = 0.6;

#[derive(Debug)]
pub(crate) struct Period {
    deadline: Duration,
    step: u32,
    /// Rises while the loop is behind, and falls while it isn't.
    lag: Duration,
    last_turn_ended: Instant,
    /// Since when the loop's work has been summed, and that sum.
    since: Instant,
    worked: Duration,
}

impl Period {
    pub(crate) fn new(deadline: Duration) -> Self {
        let (step, lag, last_turn_ended, since, worked) = Default::default();
        Self { deadline: deadline.min(DEADLINE_MAX), step, lag, last_turn_ended, since, worked }
    }

    pub(crate) fn timetable(&self) -> Timetable {
        // Each is a whole multiple of the shortest.
        let shortest = self.deadline / (Timetable::PERIODS_PER_DEADLINE << (STEPS - 1));
        Timetable { period: shortest * ((1 << self.step) / 2) }
    }

    /// Notes a turn, and whether it has left work for the next.
    pub(crate) fn handle_turn(&mut self, began: Instant, ended: Instant, is_behind: bool) {
        let passed = ended.since(std::mem::replace(&mut self.last_turn_ended, ended));
        let (work, lag_max) = (ended.since(began), self.deadline / LAGS_PER_DEADLINE);
        self.worked += work;
        // One stall of the machine is no sign of load.
        self.lag = if is_behind {
            self.lag + work.min(lag_max / 3)
        } else {
            self.lag.saturating_sub(passed)
        };
        let span = ended.since(self.since);
        // A backlog from a lost packet or a fault is gone sooner, and its writes have no time to give.
        if self.lag >= if self.step == 0 { self.deadline } else { lag_max } {
            (self.step, self.lag) = (STEPS.min(self.step + 1), Duration::ZERO);
        } else if span < self.deadline {
            return;
        } else if self.worked < span.mul_f32(SLACK_SHARE) {
            self.step = self.step.saturating_sub(1);
        }
        (self.since, self.worked) = (ended, Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Runs a turn each millisecond that works for this percent of it. Gives the period in microseconds.
    fn run(period: &mut Period, turns: u32, percent: u32, is_behind: bool) -> u128 {
        for _ in 0..turns {
            let began = period.last_turn_ended + MS - MS * percent / 100;
            period.handle_turn(began, began + MS * percent / 100, is_behind);
        }
        period.timetable().period.as_micros()
    }

    #[test]
    fn it_doubles_while_the_loop_is_behind_up_to_a_quarter_of_the_deadline() {
        for (deadline, periods) in
            [(50, [3_125, 6_250, 12_500, 12_500]), (5_000, [3_125, 6_250, 12_500, 12_500])]
        {
            let mut period = Period::new(MS * deadline);
            assert_eq!(run(&mut period, 45, 100, true), 0);
            assert_eq!([5; 4].map(|turns| run(&mut period, turns, 100, true)), periods);
        }
        assert_eq!(run(&mut Period::new(MS * 20), 100, 100, true), 5_000);
    }

    #[test]
    fn a_loop_that_is_busy_but_keeps_up_has_none_even_after_a_stall() {
        let mut period = Period::new(MS * 50);
        period.handle_turn(Instant(0), Instant(0) + MS * 60, true);
        assert_eq!(run(&mut period, 500, 100, false), 0);
    }

    #[test]
    fn brief_backlogs_start_none() {
        let mut period = Period::new(MS * 50);
        for _ in 0..10 {
            assert_eq!(run(&mut period, 40, 100, true), 0);
            assert_eq!(run(&mut period, 40, 90, false), 0);
        }
    }

    #[test]
    // Open bug 2920.
    #[should_panic(expected = "still has a period")]
    fn one_slow_scan_leaves_no_period_on_a_loop_that_keeps_up_with_the_next() {
        let mut period = Period::new(MS * 50);
        run(&mut period, 60, 100, true);
        for _ in 0..10 {
            run(&mut period, 60, 65, false);
            run(&mut period, 40, 100, true);
        }
        assert_eq!(run(&mut period, 60, 65, false), 0, "it still has a period");
    }

    #[test]
    fn it_lasts_while_it_is_needed_and_is_gone_within_three_deadlines_after() {
        let mut period = Period::new(MS * 50);
        run(&mut period, 60, 100, true);
        assert_eq!(run(&mut period, 500, 70, false), 12_500);
        assert_eq!([50; 3].map(|turns| run(&mut period, turns, 50, false)), [6_250, 3_125, 0]);
    }
}
