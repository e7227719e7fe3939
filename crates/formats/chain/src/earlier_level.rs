//! Lets a test build act as the program of the level before, to prove the rules for upgrades.
//!
//! A second build would take the checks minutes. Acting so, this one speaks only that level, and
//! refuses the newer records, summaries and messages. No installed program has this feature.

use std::cell::Cell;
use std::sync::LazyLock;

use crate::level::OLDEST;
use crate::record::FORMAT_VERSION;

/// A process that has this in its environment acts as the earlier program.
pub const VARIABLE: &str = "QGATE_EARLIER_LEVEL";

static OF_PROCESS: LazyLock<u16> =
    LazyLock::new(|| if std::env::var_os(VARIABLE).is_some() { OLDEST } else { FORMAT_VERSION });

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
