//! A log file that is written past the page cache, in whole sectors that are each written once.
//!
//! The cache may write more than was changed, and keeps pages that nobody will read.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use qgate_durable::SECTOR_BYTES;
use rustix::fs::{AtFlags, OFlags, StatxFlags};

use crate::reserve;

/// Written from its start, in order.
pub(crate) struct LogFile {
    file: File,
    offset: u64,
}

impl LogFile {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        // Zero where the file system has no direct writes, or Linux is older than 6.1.
        let found = rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)?;
        if (1..=SECTOR_BYTES).contains(&(found.stx_dio_offset_align as usize)) {
            rustix::fs::fcntl_setfl(&file, OFlags::DIRECT)?;
        }
        Ok(Self { file, offset: 0 })
    }

    /// Gives it a [reserve], once it has its full size.
    pub(crate) fn add_reserve(&self) -> io::Result<()> {
        reserve::add(&self.file)
    }

    /// Adds durably the whole sectors that `fill` appends, which come to `len` bytes. `scratch` only
    /// saves an allocation.
    ///
    /// The first error is final: the kernel may have dropped the data, so a retry could lie.
    pub(crate) fn append(
        &mut self,
        len: usize,
        scratch: &mut Vec<u8>,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> io::Result<()> {
        scratch.clear();
        scratch.reserve(SECTOR_BYTES + len);
        // A direct write must be aligned in memory too.
        let start = scratch.as_ptr().addr().wrapping_neg() % SECTOR_BYTES;
        scratch.resize(start, 0);
        fill(scratch);
        assert!(scratch.len() == start + len && len.is_multiple_of(SECTOR_BYTES));
        self.file.write_all_at(&scratch[start..], self.offset)?;
        self.file.sync_data()?;
        self.offset += len as u64;
        Ok(())
    }
}
