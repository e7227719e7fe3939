//! Tells records whose signatures may not have come yet from those that have lost them.

use std::collections::{BTreeMap, BTreeSet};

use qgate_chain::{Outcome, Record};

use crate::records::Linked;

/// Nodes sign about once a second, and no write is forwarded unless two of them are up. So unsigned
/// writes that were forwarded in more seconds than this are not just the newest: someone has
/// removed signatures that they couldn't forge. Idle time and clock steps don't add to the count.
pub const UNSIGNED_SECONDS_MAX: usize = 30;

/// A cell has no more clocks than nodes.
const CLOCKS_MAX: usize = 3;
const SECOND_US: i64 = 1_000_000;

/// The different seconds in which a stretch of a chain shows writes as forwarded.
///
/// Where the nodes' clocks differ, one second has several names. So it also counts how often a whole
/// second has passed on any one clock, and goes by the lower count.
#[derive(Debug, Default)]
pub struct BusySeconds {
    /// The incarnation and the time of each write that has no final outcome yet, by its index.
    open: BTreeMap<u64, (u64, i64)>,
    seconds: BTreeSet<i64>,
    passed: usize,
    /// The first time of each incarnation since a second last passed.
    clocks: BTreeMap<u64, i64>,
}

impl BusySeconds {
    /// Takes the stretch's next record.
    pub fn add(&mut self, linked: Linked<'_>) {
        match linked.record() {
            Record::Write(write) => {
                self.open.insert(linked.index, (write.origin.incarnation, write.time.0));
            }
            // Writes refused during an outage are logged together after it, with their times.
            Record::Outcomes(outcomes) => {
                // A write in doubt stays open, since `log` shows what it's amended to.
                for (index, outcome) in outcomes.filter(|(_, outcome)| outcome.is_final()) {
                    if let (Some((clock, time)), Outcome::Forwarded { .. }) =
                        (self.open.remove(&index), outcome)
                    {
                        self.note_forwarded(clock, time);
                    }
                }
            }
            _ => {}
        }
    }

    /// How many there are so far.
    pub fn count(&self) -> usize {
        self.seconds.len().min(self.passed + 1)
    }

    fn note_forwarded(&mut self, clock: u64, time: i64) {
        self.seconds.insert(time.div_euclid(SECOND_US));
        let has_passed = match self.clocks.get(&clock) {
            Some(first) => first.abs_diff(time) >= SECOND_US.unsigned_abs(),
            None => self.clocks.len() == CLOCKS_MAX,
        };
        if has_passed {
            self.passed += 1;
            self.clocks.clear();
        }
        self.clocks.entry(clock).or_insert(time);
    }
}
