//! How old records are, when any one clock may be wrong or may have been.

use std::collections::BTreeMap;

use qgate_chain::{Record, Topic, WallTime};

use crate::chain::Chain;
use crate::error::Error;
use crate::guard::is_break;
use crate::log::Utc;
use crate::signers::SIGNERS_MIN;
use crate::state::Calendar;

const DAY_US: i64 = 86_400_000_000;
/// A smaller step doesn't matter to an age in days.
const STEP_US_MIN: i64 = DAY_US / 24;

/// Whether `time` is over `days` before `now`.
pub(super) fn is_older(time: WallTime, days: u16, now: WallTime) -> bool {
    time.0 < now.0.saturating_sub(i64::from(days) * DAY_US)
}

/// Demands that two nodes' clocks put `time` over `days` ago, and that none denies it.
pub(super) fn check_clocks(
    clocks: &[(String, WallTime)],
    time: WallTime,
    days: u16,
) -> Result<(), Error> {
    match clocks.iter().find(|(_, now)| !is_older(time, days, *now)) {
        Some((node, now)) => Err(Error::Refused(format!(
            "the clock of {node} says {}, so {} is less than {days} days ago; check the clocks",
            Utc(*now),
            Utc(time)
        ))),
        None if clocks.len() < SIGNERS_MIN => Err(Error::Refused(
            "two running nodes must agree on the records' age, and fewer have answered".into(),
        )),
        None => Ok(()),
    }
}

/// Where a chain's times may have moved on further than true time did.
#[derive(Default)]
pub(super) struct Steps {
    /// The large steps that it has noted, in its order.
    noted: Vec<Step>,
    /// The index and length of each break. No node would notice a clock that is set during one.
    breaks: Vec<(u64, i64)>,
    /// The latest time before the next record.
    reached: WallTime,
}

struct Step {
    index: u64,
    node: String,
    /// What the clock would have said at the note without it.
    from: WallTime,
    size_us: i64,
}

impl Steps {
    pub(super) fn of(chain: &Chain) -> Result<Self, Error> {
        let (calendar, mut steps) = (Calendar::of(chain)?, Self::default());
        let mut terms = Vec::new();
        chain.skim_events(chain.range(), |index, record| match record.time() {
            Some(time) if is_break(record) => terms.push((index, time)),
            _ => steps.add(index, record),
        })?;
        for (index, time) in terms.into_iter().filter(|it| it.0 > chain.range().start) {
            steps.breaks.push((index, time.0.saturating_sub(calendar.time_reached(index)?.0)));
        }
        Ok(Self { reached: calendar.last_time()?, ..steps })
    }

    /// Takes in the next event.
    pub(super) fn add(&mut self, index: u64, record: &Record<'_>) {
        let time = record.time().unwrap_or(self.reached);
        self.breaks
            .extend(is_break(record).then(|| (index, time.0.saturating_sub(self.reached.0))));
        self.reached = self.reached.max(time);
        let Record::Note { topic: Topic::ClockStep, time, node, text, .. } = *record else {
            return;
        };
        let seconds = text.split(' ').find_map(|word| word.parse::<f64>().ok());
        let size_us = (seconds.unwrap_or(0.0) * 1e6) as i64;
        if size_us.saturating_abs() >= STEP_US_MIN {
            let from = WallTime(time.0.saturating_sub(size_us));
            self.noted.push(Step { index, node: node.to_owned(), from, size_us });
        }
    }

    /// The latest that `time` may really have been, for a record before index `end`.
    pub(super) fn latest(&self, time: WallTime, end: u64) -> WallTime {
        let mut by_node = BTreeMap::new();
        for step in self.noted.iter().filter(|step| step.index >= end) {
            let time = by_node.entry(&step.node).or_insert(time);
            // A clock that had yet to reach this time, as after a boot in 1970, didn't give it.
            if *time <= step.from {
                time.0 = time.0.saturating_add(step.size_us);
            }
        }
        let breaks = self.breaks.iter().filter(|it| it.0 >= end).map(|it| it.1.max(0));
        WallTime(
            breaks.fold(by_node.into_values().fold(time, WallTime::max).0, i64::saturating_add),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn day(number: i64) -> WallTime {
        WallTime(number * DAY_US)
    }

    #[test]
    fn two_clocks_must_agree_and_none_may_object() {
        let check = |days: &[i64]| {
            let clocks = Vec::from_iter(days.iter().map(|&it| (String::new(), day(it))));
            check_clocks(&clocks, day(100), 400).is_ok()
        };
        assert!(check(&[501, 501]) && check(&[501, 501, 900]));
        assert!(!check(&[900]) && !check(&[100, 100, 900]) && !check(&[900, 900, 100]));
    }

    #[test]
    fn only_a_lasting_step_of_a_clock_that_may_have_given_a_time_makes_it_later() {
        let dated = |steps: &[(u64, i64, i64)]| {
            let step = |&(index, from, days): &(u64, i64, i64)| Step {
                index,
                node: "a".into(),
                from: day(from),
                size_us: days * DAY_US,
            };
            Steps { noted: steps.iter().map(step).collect(), ..Steps::default() }
                .latest(day(100), 10)
        };
        assert_eq!(dated(&[(10, 101, 700)]), day(800));
        assert_eq!(dated(&[(9, 101, 700)]), day(100));
        assert_eq!(dated(&[(10, 0, 700)]), day(100));
        assert_eq!(dated(&[(10, 101, 700), (11, 802, -700)]), day(100));
    }
}
