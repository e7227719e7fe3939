//! The log's flushed state, kept up to date by reading the log back.
//!
//! This costs the flush thread nothing, bounds no queue, and runs the code of a restart all day.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::sync::mpsc::Receiver;

use crate::error::{Context, Error};
use crate::folder::DataFolder;
use crate::format::{Checkpoint, LogPosition};

pub(crate) struct ReadBack {
    pub(crate) state: Checkpoint,
    pub(crate) flushed: Receiver<LogPosition>,
}

impl ReadBack {
    /// Applies every batch that has been reported as flushed.
    pub(crate) fn catch_up(&mut self, folder: &DataFolder) -> Result<(), Error> {
        let ends: Vec<LogPosition> = self.flushed.try_iter().collect();
        for end in ends.chunk_by(|a, b| a.file == b.file).filter_map(<[_]>::last) {
            if end.file != self.state.position.file {
                self.state.position = self.state.position.next_file();
            }
            let (path, start) = (folder.file(end.file), self.state.position.offset);
            let mut file = File::open(&path).context("open", &path)?;
            let len = end.offset.saturating_sub(start);
            let mut bytes = Vec::with_capacity(len as usize);
            file.seek(SeekFrom::Start(start))
                .and_then(|_| file.take(len).read_to_end(&mut bytes))
                .context("read", &path)?;
            if self.state.advance(&bytes).is_err() || self.state.position != *end {
                return Err(Error::Damaged { dir: folder.0.clone(), damage: self.state.damage() });
            }
        }
        Ok(())
    }
}
