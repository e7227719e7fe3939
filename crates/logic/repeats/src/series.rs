//! The attempts at one command whose station may have gone without the answer.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use qgate_chain::{WallTime, Write};

/// No write is a retry of one that came longer ago.
pub const RETRY_WINDOW: Duration = Duration::from_secs(60);

/// A digest of a write's host, controller, unit and PDU. It's never stored or sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Command(u64);

/// The attempts at one command that aren't known to have been answered.
#[derive(Debug, Default)]
pub struct Series {
    /// The indexes and times of those that may have run, and then of the dropped ones.
    attempts: [Vec<(u64, WallTime)>; 2],
}

impl Command {
    /// What `write` is an attempt at.
    pub fn of(write: &Write<'_>) -> Self {
        let host = write.station.ip().to_canonical();
        Self(FixedState::default().hash_one((host, write.controller, write.unit, write.pdu)))
    }
}

impl Series {
    /// The index of the attempt of which one at `time` is a retry. That is the first within the
    /// [`RETRY_WINDOW`] since its station last had an answer, and a dropped one only if all were.
    pub fn retry_of(&self, time: WallTime) -> Option<u64> {
        // Each time is by its own node's clock, so they need not be in order.
        self.attempts
            .iter()
            .flatten()
            .find(|it| time.since(it.1) <= RETRY_WINDOW)
            .map(|first| first.0)
    }

    /// Adds the newest attempt. One whose station has had the answer ends the series.
    pub fn push(&mut self, index: u64, time: WallTime, was_answered: bool, was_dropped: bool) {
        match was_answered {
            true => self.attempts.iter_mut().for_each(Vec::clear),
            false => self.attempts[usize::from(was_dropped)].push((index, time)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1370.
    #[test]
    fn dropped_try_hides_none_that_may_have_run() {
        let mut series = Series::default();
        let marks = [(1, true), (2, false), (3, true)].map(|(index, was_dropped)| {
            series.push(index, WallTime(0), false, was_dropped);
            series.retry_of(WallTime(0))
        });
        assert_eq!(marks, [1, 2, 2].map(Some));
    }

    #[test]
    fn try_through_a_node_whose_clock_is_behind_hides_no_earlier_one() {
        let (mut series, noon) = (Series::default(), WallTime(43_200_000_000));
        for (index, time) in [(1, noon), (2, WallTime(0)), (3, WallTime(0))] {
            series.push(index, time, false, false);
        }
        assert_eq!(series.retry_of(noon), Some(1));
    }
}
