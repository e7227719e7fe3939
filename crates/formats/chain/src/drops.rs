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

/// A checkpoint holds them, so a flood leaves only a time.
const COMMANDS_MAX: usize = 1024;
/// A command that keeps failing is listed once, if so few others come between its drops.
const LOOKED_AT: usize = 32;
/// Longer than any network keeps a try, with the clocks' error.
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
    pub(crate) fn note(&mut self, write: &Attempt) {
        let (command, time) = (start_of(write), write.earliest);
        let behind = self.commands.iter().rev().take(LOOKED_AT).position(|it| it.0 == command);
        let earlier = behind.and_then(|it| self.commands.remove(self.commands.len() - 1 - it));
        if self.commands.len() == COMMANDS_MAX {
            self.unlisted_at = self.unlisted_at.max(self.commands.pop_front().map(|it| it.1));
        }
        self.commands.push_back((command, earlier.map_or(time, |it| time.max(it.1))));
    }

    /// Forgets those that no longer matter when a write comes at this time.
    pub(crate) fn forget_old(&mut self, now: WallTime) {
        while self.commands.pop_front_if(|it| now.since(it.1) > LISTED_FOR).is_some() {
            if self.commands.is_empty() {
                self.commands.shrink_to_fit();
            }
        }
    }

    /// The time of the last listed write that has the command of this one.
    pub fn last_of(&self, write: &Attempt) -> Option<WallTime> {
        self.commands.iter().filter(|it| it.0 == start_of(write)).map(|it| it.1).max()
    }

    /// The latest time among the writes that there was no room for.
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

    fn write(command: u16, seconds: i64) -> Attempt {
        Attempt {
            index: 0,
            command: u128::from(command).to_le_bytes(),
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
        (0..2000).for_each(|it| drops.note(&write(1, it / 100)));
        assert_eq!(drops.last_of(&write(1, 0)), Some(write(1, 19).earliest));
        assert_eq!((drops.last_of(&write(2, 0)), drops.unlisted_at()), (None, None));
    }

    #[test]
    fn a_flood_leaves_only_a_time() {
        let mut drops = RecentDrops::default();
        (0..1026).for_each(|it| drops.note(&write(it, it.into())));
        assert_eq!(drops.unlisted_at(), Some(write(1, 1).earliest));
        assert_eq!(drops.commands.len(), COMMANDS_MAX);
        drops.forget_old(write(0, 1045).earliest);
        assert_eq!(drops.commands.len(), 1);
    }
}
