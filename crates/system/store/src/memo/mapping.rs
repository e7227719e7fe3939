//! A private file of 64-bit words, mapped into memory and locked against other processes.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::AtomicU64;

use memmap2::{MmapOptions, MmapRaw};
use qgate_chain::Hash;
use rustix::fs::{FallocateFlags, OFlags};

use crate::error::{Context, Error};
use crate::format::Owner;

/// Each store to it is visible to the next process at once, however this one dies.
pub(super) struct Mapping {
    map: MmapRaw,
    /// Keeps a second process of the same node out.
    lock: File,
}

impl Mapping {
    /// Opens the one file of `owner` with this `suffix` in `dir`. It's named for the node and not for the data
    /// folder, so that running on another folder ends its word for this one.
    ///
    /// A file of fewer than `words` words grows by zeros.
    pub(super) fn open(
        dir: &Path,
        owner: &Owner,
        suffix: &str,
        words: usize,
    ) -> Result<Self, Error> {
        let user = rustix::process::geteuid().as_raw();
        let name = Hash::ZERO.link(format!("{owner} {user}").as_bytes()).tag();
        let path = dir.join(format!("qgate-{name:016x}.{suffix}"));
        fs::create_dir_all(dir).context("create", dir)?;
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .mode(0o600)
            .custom_flags(OFlags::NOFOLLOW.bits().cast_signed())
            .open(&path);
        let is_private = |found: fs::Metadata| {
            found.is_file()
                && found.uid() == user
                && found.mode() & 0o077 == 0
                && found.nlink() == 1
        };
        let found = file.as_ref().map_or_else(|_| fs::symlink_metadata(&path), File::metadata);
        if found.is_ok_and(|found| !is_private(found)) {
            return Err(Error::MemoExposed(path));
        }
        let file = file.context("open", &path)?;
        // A lock on `file` would last as long as the mapping, which outlives a killed process for
        // as long as anything, such as `ps`, is reading about it in /proc.
        let lock = File::open(&path).context("open", &path)?;
        if !crate::folder::try_lock(&lock, &path)? {
            return Err(Error::AlreadyRunning(owner.clone()));
        }
        // Claims the pages now: a store to a page that the system can't provide is a SIGBUS.
        let bytes = (words * size_of::<u64>()) as u64;
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, bytes).context("size", &path)?;
        // Otherwise a flood's first notes would each wait for a page fault.
        let map = MmapOptions::new().populate().map_raw(&file).context("map", &path)?;
        Ok(Self { map, lock })
    }

    /// Whether the file has been deleted, so that no other process will find it.
    pub(super) fn is_deleted(&self) -> bool {
        self.lock.metadata().is_ok_and(|found| found.nlink() == 0)
    }

    #[expect(unsafe_code, reason = "shared memory has no safe form")]
    pub(super) fn words(&self) -> &[AtomicU64] {
        let len = self.map.len() / size_of::<u64>();
        // SAFETY: the mapping is page-aligned, writable, this long, and lives as long as `self`.
        // Any bits are a valid word, and all access is atomic. Only this user can open the file.
        unsafe { std::slice::from_raw_parts(self.map.as_mut_ptr().cast(), len) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mapping_that_outlives_its_process_keeps_no_successor_out() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Mapping::open(dir.path(), &Owner::default(), "memo", 1);
        let Mapping { map: _mapping, lock } = open().unwrap();
        assert!(matches!(open(), Err(Error::AlreadyRunning(_))));
        drop(lock);
        assert!(open().is_ok());
    }
}
