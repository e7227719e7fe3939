//! What an auditor does with the chains. `docs/internals/audit.md` has the exact rules.
//!
//! A [`Source`] is a node's folder, an archive or an export, and gives each cell's [`Chain`].
//! A [`search`] finds records in one source or in a whole plant, for [`log`] to print with the
//! names of tags, or for a [`feed`] to pass on. [`verify`] and [`export`] also only read.
//! [`archive`] moves old segments away, [`prune`] deletes the oldest, and a
//! [`witness`] keeps signed heads outside the cell.

#![forbid(unsafe_code)]

pub mod archive;
mod cache;
mod chain;
mod clock;
mod error;
pub mod export;
pub mod feed;
mod guard;
mod http;
mod inquiry;
mod jsonl;
mod location;
pub mod log;
mod mounts;
mod outline;
pub mod proof;
pub mod prune;
mod release_file;
mod remark;
pub mod report;
mod revisions;
mod s3;
pub mod search;
mod serve;
mod signers;
mod source;
pub mod state;
mod tag_cache;
pub mod verify;
pub mod witness;

pub use chain::Chain;
pub use clock::use_clock;
pub use error::Error;
pub use guard::ABSENT;
pub use inquiry::Chains;
pub use location::Location;
pub use outline::Outliner;
pub use release_file::ReleaseFile;
pub use remark::NewRemark;
pub use revisions::StoredRevisions;
pub use serve::{answer, cells_read_by, serve};
pub use signers::Signers;
pub use source::Source;
pub use tag_cache::TagCache;
