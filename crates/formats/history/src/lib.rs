//! One cell's committed records on disk. `docs/reference/formats.md` gives every byte.
//!
//! A chain is cut by index alone, so every node cuts it at the same places: a [`Block`] holds
//! [`BLOCK_RECORDS`] records and a [`Segment`] file [`SEGMENT_RECORDS`]. The records after the last
//! whole block wait in the `tail` file, which also says how far the segments reach. A checkpoint
//! in the tail is the one step that makes new blocks count, so a crash anywhere leaves a valid history.
//!
//! | to | use |
//! | --- | --- |
//! | add records or heads | [`History::append`], [`History::add_heads`], then [`History::sync`] |
//! | read, from any thread or process | [`Snapshot`] |
//! | catch up | [`Snapshot::blocks`] and [`Snapshot::heads`] into [`History::install`] |
//! | scrub | [`Snapshot::check`], [`History::repair`] and [`History::mend_tail`] |

#![forbid(unsafe_code)]

mod block;
mod busy;
mod columns;
mod error;
mod frame;
mod head;
mod heads_file;
mod joint;
mod outline;
mod part;
mod records;
mod repair;
mod segment;
mod snapshot;
mod storage;
pub mod synthetic;
mod tail;
mod writer;

pub use block::{Block, Checked};
pub use busy::{BusySeconds, UNSIGNED_SECONDS_MAX};
pub use columns::Scope;
pub use error::{Damage, Error, Flaw};
pub use frame::FRAME_BYTES_MAX;
pub use head::SignedHead;
pub use joint::sign_jointly;
pub use outline::{Outline, OutlineEntry};
pub use part::{Part, Parts};
pub use records::{Linked, Records};
pub use segment::Segment;
pub use snapshot::{Snapshot, start_among};
pub use storage::{Blob, FileName, Folder, Storage};
pub use writer::History;

/// The records in each block of a segment.
pub const BLOCK_RECORDS: u64 = 1 << 12;
/// The records in each sealed segment.
pub const SEGMENT_RECORDS: u64 = 1 << 20;

/// A node that logs records of this format signs all that it stores, so a chain that has one is
/// believed only under a signature. Earlier programs left their newest records unsigned.
pub const VOUCHED_FORMAT: u16 = 4;

/// The first index of the segment that holds record `index`.
pub const fn segment_of(index: u64) -> u64 {
    index - index % SEGMENT_RECORDS
}

/// The first index of the whole block that holds record `index`.
pub const fn block_of(index: u64) -> u64 {
    index - index % BLOCK_RECORDS
}
