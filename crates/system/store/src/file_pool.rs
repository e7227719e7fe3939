//! The supply of log files.
//!
//! A flush into blocks that a file already has needs no commit of the file system's own journal.
//! So log files are filled with zeros ahead of time, and renamed for reuse in place of deletion.

use std::fs;
use std::os::unix::fs::MetadataExt;

use qgate_priority::channel::{Receiver, Sender, channel};

use crate::error::{Context, Error};
use crate::folder::{self, DataFolder};
use crate::log_file::LogFile;

/// The size of a log file. One grows past it only when no spare is ready.
pub(crate) const FILE_BYTES: u64 = 4 << 20;

/// All but the last are ready for the flush thread.
const SPARES_MIN: u64 = 3;
/// More than a round of the sealer frees, since filling a new file wears the disk as much as using it.
const SPARES_MAX: u64 = 24;
/// Zeros are flushed in pieces this small, so that no flush of the log queues behind many.
const FILL_BYTES: usize = 256 << 10;

/// Prepares files in the order of their numbers, for the flush thread to take.
///
/// It gets each only once the next exists, so the file after the last batch is never missing
/// unless it has been lost.
pub(crate) struct FilePool {
    folder: DataFolder,
    next: u64,
    newest: Option<LogFile>,
    ready: Sender<LogFile>,
}

impl FilePool {
    pub(crate) fn new(folder: DataFolder, first: u64) -> (Self, Receiver<LogFile>) {
        let (ready, files) = channel();
        (Self { folder, next: first, newest: None, ready }, files)
    }

    /// Reuses or removes the files before `first_needed`, while `current` is being written.
    pub(crate) fn recycle(&mut self, first_needed: u64, current: u64) -> Result<(), Error> {
        let mut renamed = self.next..self.next;
        for number in self.folder.file_numbers()?.into_iter().filter(|&old| old < first_needed) {
            let old = self.folder.file(number);
            let found = fs::metadata(&old).context("read", &old)?;
            // A file with a second name is evidence, or part of someone's snapshot.
            if found.len() == FILE_BYTES
                && found.nlink() == 1
                && renamed.end <= current + SPARES_MAX
            {
                fs::rename(&old, self.folder.file(renamed.end)).context("move", &old)?;
                renamed.end += 1;
            } else {
                fs::remove_file(&old).context("remove", &old)?;
            }
        }
        if !renamed.is_empty() {
            folder::sync(&self.folder.log())?;
        }
        renamed.try_for_each(|_| self.add_next())
    }

    /// Makes new files until enough follow `current`.
    pub(crate) fn top_up(&mut self, current: u64) -> Result<(), Error> {
        self.fill_up_to(current + SPARES_MIN)
    }

    /// Makes new files until the one numbered `last` exists.
    pub(crate) fn fill_up_to(&mut self, last: u64) -> Result<(), Error> {
        while self.next <= last {
            let path = self.folder.file(self.next);
            let mut file = LogFile::open(&path).context("create", &path)?;
            let mut scratch = Vec::new();
            let zeros = |out: &mut Vec<u8>| out.resize(out.len() + FILL_BYTES, 0);
            for _ in 0..FILE_BYTES / FILL_BYTES as u64 {
                file.append(FILL_BYTES, &mut scratch, zeros).context("fill", &path)?;
            }
            folder::sync_parent(&path)?;
            self.add_next()?;
        }
        Ok(())
    }

    pub(crate) fn remove_all(self) -> Result<(), Error> {
        // From the end, since a gap in the numbers would pass for a lost file.
        self.folder.file_numbers()?.into_iter().rev().try_for_each(|number| {
            let path = self.folder.file(number);
            fs::remove_file(&path).context("remove", &path)
        })
    }

    fn add_next(&mut self) -> Result<(), Error> {
        let path = self.folder.file(self.next);
        let file = LogFile::open(&path).context("open", &path)?;
        file.add_reserve().context("fill", &path)?;
        self.next += 1;
        // With the flush thread gone, the file is just one that was never needed.
        let _ = self.newest.replace(file).map(|previous| self.ready.send(previous));
        Ok(())
    }
}
