//! The commands that a chain has lately dropped.
//!
//! Each may have got exception 10, after which no try of it must run. A node that has never read
//! those records knows of them only from here.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::fields::WallTime;
use crate::outcome::DropReason;
use crate::unsettled::Attempt;

/// Every checkpoint holds them, so a flood leaves only a time.
const COMMANDS_MAX: usize = 128;
/// Longer than any network keeps a try, and the clocks' error.
const LISTED_FOR: Duration = Duration::from_secs(20);

/// The newest writes that were left in doubt, or dropped for a reason which a station
/// [can be told](DropReason::can_be_told).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecentDrops {
    /// The start of each [command](Attempt::command), and its last drop's time, in the order of the drops.
    commands: VecDeque<([u8; 8], WallTime)>,
    unlisted_at: Option<WallTime>,
}

impl RecentDrops {
    /// Adds a write that may have got the exception.
    pub fn note(&mut self, write: &Attempt) {
        let (command, time) = (start_of(write), write.earliest);
        let place = self.commands.iter().rposition(|it| it.0 == command);
        let earlier = place.and_then(|it| self.commands.remove(it));
        while self.commands.len() == COMMANDS_MAX
            || self.commands.front().is_some_and(|it| time.since(it.1) > LISTED_FOR)
        {
            self.unlisted_at = self.unlisted_at.max(self.commands.pop_front().map(|it| it.1));
        }
        self.commands.push_back((command, earlier.map_or(time, |it| time.max(it.1))));
    }

    /// The time of the last listed write that has the command of this one.
    pub fn last_of(&self, write: &Attempt) -> Option<WallTime> {
        self.commands.iter().find(|it| it.0 == start_of(write)).map(|it| it.1)
    }

    /// The latest time among the writes that are no longer listed.
    pub fn unlisted_at(&self) -> Option<WallTime> {
        self.unlisted_at
    }
}

impl DropReason {
    /// Whether a write that is dropped for it may get exception 10.
    pub fn can_be_told(self) -> bool {
        use DropReason::{Denied, Duplicate, IdInUse, OutOfRange, Replayed};
        !matches!(self, Denied | Duplicate | IdInUse | OutOfRange | Replayed)
    }
}

fn start_of(write: &Attempt) -> [u8; 8] {
    *write.command.first_chunk().expect("it's twice as long")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AttemptState, IdStyle};

    fn write(command: u8, seconds: i64) -> Attempt {
        Attempt {
            index: 0,
            command: [command; 16],
            controller: 0,
            connection: (0, 0, 0),
            ordinal: 0,
            transaction: 0,
            ids: IdStyle::Counting,
            earliest: WallTime(seconds * 1_000_000),
            state: AttemptState::Pending,
        }
    }

    #[test]
    fn one_command_that_keeps_failing_says_nothing_of_another() {
        let mut drops = RecentDrops::default();
        (0..1000).for_each(|it| drops.note(&write(1, it / 100)));
        assert_eq!(drops.last_of(&write(1, 0)), Some(write(1, 9).earliest));
        assert_eq!((drops.last_of(&write(2, 0)), drops.unlisted_at()), (None, None));
    }

    #[test]
    fn a_command_that_is_no_longer_listed_keeps_its_time() {
        for (others, seconds) in [(200, 5), (1, 60)] {
            let mut drops = RecentDrops::default();
            drops.note(&write(0, 5));
            (1..=others).for_each(|it| drops.note(&write(it, seconds)));
            assert_eq!(drops.unlisted_at(), Some(write(0, 5).earliest));
            assert_eq!(drops.commands.len(), COMMANDS_MAX.min(others.into()));
        }
    }
}
