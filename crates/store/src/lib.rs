//! A node's data folder: one write-ahead log for all its cells, the boot memo that vouches for
//! it, and the sealer that moves committed records on into each cell's history.
//!
//! ```text
//! event loops ── Log ──► flush thread ──► log files ──► sealer ──► histories
//!      ▲                      │                           │
//!      └────── Notice ────────┴───────────────────────────┘
//! ```
//!
//! Start at [`Store`]. [`mod@format`] holds all that doesn't need a disk, and [`read_tail`] is the
//! way in for readers.

pub mod format;

mod error;
mod flusher;
mod folder;
mod ledger;
mod log;
mod memo;
mod read_back;
mod sealer;
mod services;
mod shared;
mod spares;
mod startup;
mod stats;
mod store;
mod tail;

pub use error::Error;
pub use folder::history_of;
pub use format::{Damage, Owner};
pub use log::{Log, Mailbox, Notice};
pub use services::{Network, Services, Stream};
pub use stats::{CellStats, Scrubs, Stats};
pub use store::{MEMO_DIR_VARIABLE, Options, Store};
pub use tail::{CellTail, Tail, read_tail};

/// Puts the calling thread behind the event loops and the flush thread when a core is contended.
fn yield_to_loops(niceness: i32) {
    // On Linux this affects one thread. Failing only leaves the thread as eager as it was.
    let _ = rustix::process::setpriority_process(None, niceness);
}
