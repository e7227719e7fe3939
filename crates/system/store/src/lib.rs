//! A node's data folder: one write-ahead log for all its cells, the boot memo that vouches for
//! it, and the sealer that moves committed records on into each cell's history.
//!
//! ```text
//! event loop ── LogWriter ──► flush thread ──► log files
//!     ▲                          │    └──────► sealer ──► histories
//!     └───────── Notice ─────────┴───────────────┘
//! ```
//!
//! Start at [`Store`]. [`mod@format`] holds all that doesn't need a disk, and [`read_tail`] is the
//! way in for other processes that read the folder.

pub mod format;

mod disk_core;
mod error;
mod file_pool;
mod flush_queue;
mod flushed_log;
mod flusher;
mod folder;
mod level;
mod lineage;
mod live_tail;
mod log_file;
mod memo;
mod notice;
mod old_losses;
mod parallel;
mod reserve;
mod schedule;
mod sealer;
mod services;
mod shared;
mod stamp;
mod startup;
mod stats;
mod store;
mod stored_cell;
mod tail;
mod turns;
mod vouching;
mod writer;

pub use error::Error;
pub use folder::{format_of, history_of, lock};
pub use format::{LogDamage, Owner};
pub use level::{confirm_level, confirmed_level};
pub use live_tail::LiveTail;
pub use notice::Notice;
pub use schedule::Demand;
pub use services::{Network, Services, Stream};
pub use stats::{CellStats, Scrubs, Stats};
pub use store::{MEMO_DIR_VARIABLE, Options, Store};
pub use tail::{Tail, read_tail};
pub use writer::LogWriter;
