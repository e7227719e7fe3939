//! What can go wrong, and where in the chain.

use std::ops::Range;
use std::{fmt, io};

use qgate_chain::DecodeError;

use crate::segment_of;

/// Why history could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk or the archive failed.
    #[error("{place}: {cause}")]
    Io {
        /// The file or folder.
        place: String,
        /// What the system said.
        cause: io::Error,
    },
    /// Stored or received bytes are not what was written.
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// The records below this index have been moved to an archive.
    #[error("the records before {0} are in an archive")]
    Archived(u64),
}

/// A flaw, and the place of the first record that it spoils.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Damage {
    /// The first bad record is one of these.
    pub records: Range<u64>,
    /// What is wrong.
    pub flaw: Flaw,
}

/// The ways in which history can be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// The file that should hold the records is gone or too short.
    #[error("the records are missing")]
    Missing,
    /// The named part fails its checksum or can't be parsed.
    #[error("the {0} is corrupt")]
    Corrupt(&'static str),
    /// A body is not a record.
    #[error(transparent)]
    Body(DecodeError),
    /// The records don't have the hashes that were stored with them.
    #[error("the stored hash doesn't match: a record was changed, removed or moved")]
    Changed,
    /// A record doesn't follow from the one before it.
    #[error("the link to the record before is broken")]
    Unlinked,
    /// These are other records than belong here.
    #[error("records from another place in the chain are stored here")]
    Misplaced,
    /// An export goes on beyond its heads.
    #[error("the record was added after the last signature")]
    Added,
    /// An index would hide the records from a search.
    #[error("the search index doesn't describe the records")]
    Misindexed,
}

impl Damage {
    /// The first index of the segment that [`History::repair`](crate::History::repair) must mend.
    pub fn segment(&self) -> u64 {
        segment_of(self.records.start)
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Range { start, end } = self.records;
        write!(f, "record {start}")?;
        if end.saturating_sub(start) > 1 {
            write!(f, " (or one up to {})", end - 1)?;
        }
        write!(f, ": {}", self.flaw)
    }
}

impl Flaw {
    /// This flaw, in the record at `index`.
    pub fn at(self, index: u64) -> Damage {
        self.within(index..index.saturating_add(1))
    }

    /// This flaw, somewhere in `records`.
    pub fn within(self, records: Range<u64>) -> Damage {
        Damage { records, flaw: self }
    }
}

/// For `map_err`: says which file or folder an I/O error is about.
pub(crate) fn at(place: impl fmt::Display) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Io { place: place.to_string(), cause }
}
