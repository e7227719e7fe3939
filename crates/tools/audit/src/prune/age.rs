//! How old records are, when any one clock may be wrong or may have been.

use std::collections::BTreeMap;

use qgate_chain::{Record, Topic, WallTime};
use qgate_history::BLOCK_RECORDS;

use crate::chain::Chain;
use crate::error::Error;
use crate::log::Utc;
use crate::signers::SIGNERS_MIN;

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

/// The large steps of the nodes' clocks that a chain has noted, in its order.
#[derive(Default)]
pub(super) struct Steps(Vec<Step>);

struct Step {
    index: u64,
    node: String,
    /// What the clock would have said at the note without it.
    from: WallTime,
    size_us: i64,
}

impl Steps {
    pub(super) fn of(chain: &Chain) -> Result<Self, Error> {
        let mut steps = Self::default();
        for (run, contents) in chain.runs_with_contents(chain.range()) {
            if contents.is_none_or(|it| it.events.has(run)) {
                chain.skim(run..run + BLOCK_RECORDS, |index, record| steps.add(index, record))?;
            }
        }
        Ok(steps)
    }

    pub(super) fn add(&mut self, index: u64, record: &Record<'_>) {
        let Record::Note { topic: Topic::ClockStep, time, node, text, .. } = *record else {
            return;
        };
        let seconds = text.split(' ').find_map(|word| word.parse::<f64>().ok());
        let size_us = (seconds.unwrap_or(0.0) * 1e6) as i64;
        if size_us.saturating_abs() >= STEP_US_MIN {
            let from = WallTime(time.0.saturating_sub(size_us));
            self.0.push(Step { index, node: node.to_owned(), from, size_us });
        }
    }

    /// The latest that `time` may really have been, for a record before index `end`.
    pub(super) fn latest(&self, time: WallTime, end: u64) -> WallTime {
        let mut by_node = BTreeMap::new();
        for step in self.0.iter().filter(|step| step.index >= end) {
            let time = by_node.entry(&step.node).or_insert(time);
            // A clock that had yet to reach this time, as after a boot in 1970, didn't give it.
            if *time <= step.from {
                time.0 = time.0.saturating_add(step.size_us);
            }
        }
        by_node.into_values().fold(time, WallTime::max)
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
            Steps(steps.iter().map(step).collect()).latest(day(100), 10)
        };
        assert_eq!(dated(&[(10, 101, 700)]), day(800));
        assert_eq!(dated(&[(9, 101, 700)]), day(100));
        assert_eq!(dated(&[(10, 0, 700)]), day(100));
        assert_eq!(dated(&[(10, 101, 700), (11, 802, -700)]), day(100));
    }
}
