//! What became of one controller's requests, for the metrics and the console.

use std::time::Duration;

use qgate_chain::Outcome;
use serde::{Deserialize, Serialize};

/// Counts of what this node did for a controller while it led.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Traffic {
    /// Writes that reached it.
    pub forwarded: u64,
    /// The sum of their waits, from arrival to sending.
    pub waited_us: u64,
    /// Those of them that waited for over half of their deadline.
    pub slow: u64,
    /// Writes that were logged and dropped.
    pub dropped: u64,
    /// Polls that were sent to it. Stations that ask the same at once share one.
    pub polls: u64,
}

impl Traffic {
    /// Counts the final outcome of a write that had this `deadline`.
    pub fn count(&mut self, outcome: Outcome<&[u8]>, deadline: Duration) {
        let Outcome::Forwarded { waited_us, .. } = outcome else { return self.dropped += 1 };
        self.forwarded += 1;
        self.waited_us += u64::from(waited_us);
        self.slow += u64::from(Duration::from_micros(waited_us.into()) > deadline / 2);
    }
}
