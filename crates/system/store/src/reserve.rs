//! A *reserve* is a few blocks that a file has beyond its end.
//!
//! No backup has them, and a tool that replaces the file or writes it anew frees them. A change of
//! its owner, rights or label leaves them, which the file's times could not tell from a restore.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::fs::FallocateFlags;
use rustix::io::Errno;

/// More than a file system takes for a log file's extents and attributes.
const RESERVE_BYTES: u64 = 64 << 10;
/// The unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

/// Gives `file` one, durably, if its file system keeps such blocks. Btrfs forgets those of a
/// file that has been renamed, if the power fails before that file's next sync.
pub(crate) fn add(file: &File) -> io::Result<()> {
    if is_in(&file.metadata()?) || try_on(file)? { file.sync_all() } else { Ok(()) }
}

/// Gives `file` one, and says whether that shows.
pub(crate) fn try_on(file: &File) -> io::Result<bool> {
    // From the start, since the holes of a restored file would hide it.
    let len = file.metadata()?.len() + RESERVE_BYTES;
    match rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, 0, len) {
        Ok(()) => Ok(is_in(&file.metadata()?)),
        Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

pub(crate) fn is_in(file: &Metadata) -> bool {
    file.blocks() * BLOCK_BYTES >= file.len() + RESERVE_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2600.
    #[test]
    fn a_file_with_holes_shows_its_reserve_like_any_other() {
        let (empty, sparse) = (tempfile::tempfile().unwrap(), tempfile::tempfile().unwrap());
        sparse.set_len(4 * RESERVE_BYTES).unwrap();
        assert_eq!(try_on(&sparse).unwrap(), try_on(&empty).unwrap());
    }
}
