//! A *level* is one number for the record format, the peer protocol and the data folder.
//!
//! A program speaks its own level and the one before, so that a cell can be upgraded one node at a
//! time. It writes nothing of its own level until an operator has confirmed the upgrade.

use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::topic::Topic;

/// The lowest level that this program speaks.
pub const OLDEST: u16 = 7;

/// This program's own level.
#[cfg(not(feature = "earlier-level"))]
pub fn newest() -> u16 {
    crate::FORMAT_VERSION
}

#[cfg(feature = "earlier-level")]
pub use crate::earlier_level::newest;

/// The levels that a node speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    /// Its data folder may hold bytes of this level, so it speaks no lower one.
    pub confirmed: u16,
    /// That of its program.
    pub newest: u16,
}

impl Levels {
    /// Those of a node that runs this program.
    pub fn own(confirmed: u16) -> Self {
        Self { confirmed, newest: newest() }
    }

    /// The highest level that both nodes speak, if there is one.
    pub fn shared_with(self, other: Self) -> Option<u16> {
        Some(self.newest.min(other.newest)).filter(|&it| it >= self.confirmed.max(other.confirmed))
    }
}

/// The text of the note on [`Topic::Upgraded`] that raises a chain to `level`.
pub fn note_text(level: u16) -> String {
    format!("level {level}")
}

/// The level to which `record` raises its chain, if it does.
pub(crate) fn raised_by(record: &Record<'_>) -> Option<u16> {
    let Record::Note { topic: Topic::Upgraded, text, .. } = record else { return None };
    text.strip_prefix("level ")?.parse().ok()
}
