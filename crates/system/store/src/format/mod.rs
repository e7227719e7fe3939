//! The log's encoding and replay, as pure functions over bytes.
//!
//! A log is a [`Checkpoint`] and the batches that follow it in numbered files. A batch holds the
//! [`LogEntry`]s of one flush. The node, the audit tools and the simulator all read a log through
//! [`Checkpoint::replay`].

mod batch;
mod checkpoint;
mod entry;
mod records;
mod signatures;
mod state;

pub use batch::{Alignment, LogPosition};
pub use checkpoint::{Checkpoint, CheckpointError, FORMAT_VERSION, LogDamage, Owner};
pub use entry::{LogEntries, LogEntry};
pub use qgate_durable::SECTOR_BYTES;
pub use records::RecordBuffer;
pub use signatures::{BatchSigner, LOG_NAME, Signatures};
pub use state::CellLog;
