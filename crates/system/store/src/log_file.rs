//! A log file that is written past the page cache, in the smallest units that its disk takes.
//!
//! Through the cache, each flush would write a whole page or more, however small its batch.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{AtFlags, OFlags, StatxFlags};

use crate::format::SECTOR_BYTES;

/// Where in memory direct writes start. No disk asks for more.
const MEMORY_ALIGNMENT: usize = 4096;

/// Written from its start, in order.
pub(crate) struct LogFile {
    file: File,
    /// Every write covers whole blocks of this size.
    block_bytes: usize,
    /// Where the first block that isn't full begins.
    offset: u64,
    /// What that block holds so far.
    partial: Vec<u8>,
}

impl LogFile {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        // Zero where the file system has no direct writes, or Linux is older than 6.1.
        let found = rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)?;
        let direct_bytes = found.stx_dio_offset_align as usize;
        if direct_bytes > 0 {
            rustix::fs::fcntl_setfl(&file, OFlags::DIRECT)?;
        }
        let block_bytes = direct_bytes.max(SECTOR_BYTES);
        Ok(Self { file, block_bytes, offset: 0, partial: Vec::new() })
    }

    /// Adds `bytes` durably. `scratch` only saves an allocation.
    ///
    /// The first error is final: the kernel may have dropped the data, so a retry could lie.
    pub(crate) fn append(&mut self, bytes: &[u8], scratch: &mut Vec<u8>) -> io::Result<()> {
        let len = self.partial.len() + bytes.len();
        let padded = len.next_multiple_of(self.block_bytes);
        scratch.clear();
        scratch.reserve(MEMORY_ALIGNMENT + padded);
        let start = scratch.as_ptr().addr().wrapping_neg() % MEMORY_ALIGNMENT;
        scratch.resize(start, 0);
        scratch.append(&mut self.partial);
        scratch.extend_from_slice(bytes);
        scratch.resize(start + padded, 0);
        self.file.write_all_at(&scratch[start..], self.offset)?;
        self.file.sync_data()?;

        let whole = len - len % self.block_bytes;
        self.partial.extend_from_slice(&scratch[start..][whole..len]);
        self.offset += whole as u64;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_share_a_block_on_a_disk_with_large_sectors() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("wal");
        let mut file = LogFile { block_bytes: 4096, ..LogFile::open(&path).unwrap() };
        let mut expected = Vec::new();
        for sectors in [1, 2, 5, 9, 3, 20, 1] {
            let batch = vec![sectors; usize::from(sectors) * SECTOR_BYTES];
            file.append(&batch, &mut Vec::new()).unwrap();
            expected.extend(batch);
            let found = std::fs::read(&path).unwrap();
            assert!(found.starts_with(&expected) && found.len().is_multiple_of(4096));
        }
    }
}
