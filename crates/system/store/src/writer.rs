//! The event loop's end of the log.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use qgate_cell::{Ballot, CellId, Journal, Progress};
use qgate_chain::{Hash, Summary, Topic, WriteRef};

use crate::error::Error;
use crate::flusher::FlushRequest;
use crate::format::LogEntry;
use crate::memo::Memo;
use crate::shared::Shared;

/// The [`Journal`] of a node's engine. None of its methods waits for the disk.
pub struct LogWriter {
    shared: Arc<Shared>,
    /// The entries that the next flush will take.
    payload: Vec<u8>,
    /// Only this writer adds notes, so they need no lock.
    memo: Arc<Memo>,
    notices: Receiver<Notice>,
}

/// Where the store's threads leave [`Notice`]s for the [`LogWriter`].
pub(crate) struct Notifier {
    notices: Sender<Notice>,
    wake: OnceLock<Box<dyn Fn() + Send + Sync>>,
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
    pub(crate) fn new(
        shared: Arc<Shared>,
        notices: Receiver<Notice>,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        // Some notices may be waiting already.
        shared.notifier.wake.get_or_init(|| Box::new(wake))();
        Self { memo: shared.memo.current(), shared, payload: Vec::new(), notices }
    }

    /// Starts flushing all the entries so far. One [`Notice::Flushed`] follows each call.
    pub fn flush(&mut self) {
        let next = Vec::with_capacity(self.payload.len());
        let payload = std::mem::replace(&mut self.payload, next);
        self.shared.order(FlushRequest::Flush(payload));
    }

    /// The next notice, if there is one.
    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.notices.try_recv().ok()
    }

    /// How long the disk took over the newest flush.
    pub fn last_flush(&self) -> Duration {
        Duration::from_micros(self.shared.last_flush_us.load(Relaxed))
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
        if self.memo.is_replaced() {
            self.memo = self.shared.memo.current();
        }
        self.memo.note(cell, write, progress);
    }
}

impl Notifier {
    pub(crate) fn new() -> (Self, Receiver<Notice>) {
        let (sender, notices) = channel();
        (Self { notices: sender, wake: OnceLock::new() }, notices)
    }

    pub(crate) fn post(&self, notice: Notice) {
        if self.notices.send(notice).is_ok() {
            self.wake.get().inspect(|wake| wake());
        }
    }
}
