//! Tells a file from a copy of it.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

/// What no tool that copies files can keep. A file that states its own is the original.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    /// Its number in its file system.
    pub inode: u64,
    /// Zero on a file system that doesn't keep it.
    pub born_ns: u128,
}

impl Identity {
    /// That of a `file` as it is now.
    pub fn of(file: &Metadata) -> Self {
        let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        // What a crash has left of that time must not stop a cell.
        let born = born.filter(|it| it.as_secs() <= file.ctime().unsigned_abs());
        Self { inode: file.ino(), born_ns: born.unwrap_or_default().as_nanos() }
    }

    /// Whether this is the file that had the `stated` one. A copy may get the number of its deleted
    /// original, but is younger.
    pub fn is_still(self, stated: Self) -> bool {
        self.inode == stated.inode && self.born_ns <= stated.born_ns
    }
}
