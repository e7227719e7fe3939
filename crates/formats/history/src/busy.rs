//! Tells records whose signatures may not have come yet from those that have lost them.

use std::collections::{BTreeMap, BTreeSet};

use qgate_chain::{Outcome, Record};

use crate::records::Linked;

/// Nodes sign about once a second, and no write is forwarded unless two of them are up. So unsigned
/// writes that were forwarded in more seconds than this are not just the newest: someone has
/// removed signatures that they couldn't forge. Idle time and clock steps don't add to the count.
pub const UNSIGNED_SECONDS_MAX: usize = 30;

/// The different seconds in which a stretch of a chain shows writes as forwarded.
#[derive(Debug, Default)]
pub struct BusySeconds {
    /// The second of each write that has no final outcome yet, by its index.
    open: BTreeMap<u64, i64>,
    seconds: BTreeSet<i64>,
}

impl BusySeconds {
    /// Takes the stretch's next record.
    pub fn add(&mut self, linked: Linked<'_>) {
        match linked.record() {
            Record::Write(write) => {
                self.open.insert(linked.index, write.time.0.div_euclid(1_000_000));
            }
            // Writes refused during an outage are logged together after it, with their times.
            Record::Outcomes(outcomes) => {
                // A write in doubt stays open, since `log` shows what it's amended to.
                for (index, outcome) in outcomes.filter(|(_, outcome)| outcome.is_final()) {
                    let forwarded = matches!(outcome, Outcome::Forwarded { .. });
                    self.seconds.extend(self.open.remove(&index).filter(|_| forwarded));
                }
            }
            _ => {}
        }
    }

    /// How many there are so far.
    pub fn count(&self) -> usize {
        self.seconds.len()
    }
}
