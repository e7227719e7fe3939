//! One event loop's end of the shared log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use qgate_cell::{Ballot, CellId, Journal, Progress};
use qgate_chain::{Hash, Summary, Topic, WriteRef};

use crate::error::Error;
use crate::flusher::FlushRequest;
use crate::format::LogEntry;
use crate::shared::Shared;

/// The [`Journal`] of one event loop. None of its methods waits for the disk.
pub struct LogWriter {
    shared: Arc<Shared>,
    /// The entries that the next flush will take.
    payload: Vec<u8>,
    notifier: NoticeSender,
    notices: Receiver<Notice>,
}

/// Where the store's threads leave [`Notice`]s for one [`LogWriter`].
#[derive(Clone)]
pub struct NoticeSender {
    notices: Sender<Notice>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

/// Something that the event loop must pass on to its engine.
#[derive(Debug)]
pub enum Notice {
    /// What [`LogWriter::flush`] was given is on disk, and the boot memo says so.
    Flushed,
    /// Peers can fetch the start of a cell's chain from the store, so the engine may free it.
    Sealed {
        /// The cell.
        cell: CellId,
        /// How many records.
        len: u64,
    },
    /// History fetched from a peer is durable.
    Installed {
        /// The cell.
        cell: CellId,
        /// The fold of all its history.
        summary: Summary,
    },
    /// Something belongs in a cell's chain.
    Note {
        /// The cell.
        cell: CellId,
        /// What kind of thing happened.
        topic: Topic,
        /// The details.
        text: String,
    },
    /// The disk has failed, and no flush will finish from now on. The node must stop.
    Failed(Arc<Error>),
}

impl LogWriter {
    pub(crate) fn new(shared: Arc<Shared>, wake: Arc<dyn Fn() + Send + Sync>) -> Self {
        let (sender, notices) = channel();
        let notifier = NoticeSender { notices: sender, wake };
        shared.subscribe(notifier.clone());
        Self { shared, payload: Vec::new(), notifier, notices }
    }

    /// Starts flushing all the entries so far. One [`Notice::Flushed`] follows each call.
    pub fn flush(&mut self) {
        let next = Vec::with_capacity(self.payload.len());
        let payload = std::mem::replace(&mut self.payload, next);
        self.shared.order(FlushRequest::Flush(payload, self.notifier.clone()));
    }

    /// The next notice, if there is one.
    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.notices.try_recv().ok()
    }

    /// How long the disk took over the newest flush.
    pub fn last_flush(&self) -> Duration {
        Duration::from_micros(self.shared.last_flush_us.load(Relaxed))
    }

    /// For [`Store::restore`](crate::Store::restore).
    pub fn notifier(&self) -> NoticeSender {
        self.notifier.clone()
    }
}

impl Journal for LogWriter {
    fn append(&mut self, cell: CellId, index: u64, hash: Hash, body: &[u8]) {
        LogEntry::Append { index, hash, body }.encode(cell, &mut self.payload);
    }

    fn truncate(&mut self, cell: CellId, len: u64) {
        LogEntry::Truncate { len }.encode(cell, &mut self.payload);
    }

    fn commit(&mut self, cell: CellId, len: u64) {
        LogEntry::Commit { len }.encode(cell, &mut self.payload);
    }

    fn restart_at(&mut self, cell: CellId, len: u64) {
        LogEntry::RestartAt { len }.encode(cell, &mut self.payload);
    }

    fn ballot(&mut self, cell: CellId, ballot: &Ballot) {
        LogEntry::Ballot(*ballot).encode(cell, &mut self.payload);
    }

    fn note(&mut self, cell: CellId, write: WriteRef, progress: Progress<&[u8]>) {
        self.shared.memo.note(cell, write, progress);
    }
}

impl NoticeSender {
    pub(crate) fn post(&self, notice: Notice) {
        if self.notices.send(notice).is_ok() {
            (self.wake)();
        }
    }
}
