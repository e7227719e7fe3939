//! A made-up level after the released one, by which tests prove the rules for upgrades.
//!
//! It adds a record ([`Topic::NextLevel`]), a field of the summary ([`Additions`]) and a message
//! between peers. The simulator's crate and the tests switch it on, so no installed program has it.
//!
//! A second build would take the checks minutes. So this one acts as either program, and as the
//! released one it refuses each of those additions, as that does.

use std::cell::Cell;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::record::{FORMAT_VERSION, Record};
use crate::topic::Topic;

/// Its number.
pub const LEVEL: u16 = FORMAT_VERSION + 1;
/// A process that has this in its environment acts as the next program.
pub const VARIABLE: &str = "QGATE_NEXT_LEVEL";

static OF_PROCESS: LazyLock<u16> =
    LazyLock::new(|| if std::env::var_os(VARIABLE).is_some() { LEVEL } else { FORMAT_VERSION });

thread_local! {
    static OF_THREAD: Cell<u16> = Cell::new(*OF_PROCESS);
}

/// The level of the program that this thread acts as.
pub fn newest() -> u16 {
    OF_THREAD.get()
}

/// Has this thread act as the program of `level`, and returns the level that it had.
pub fn act_as(level: u16) -> u16 {
    OF_THREAD.replace(level)
}

/// What the level adds to a [`Summary`](crate::Summary).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Additions {
    /// The last term that has the level's note.
    pub noted_term: u64,
}

impl Additions {
    pub(crate) fn apply(&mut self, record: &Record<'_>, term: u64) {
        if let Record::Note { topic: Topic::NextLevel, .. } = record {
            self.noted_term = term;
        }
    }
}
