//! An event loop's end of the log. All loops share its flushes.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use parking_lot::Mutex;
use qgate_cell::{Ballot, CellId, Journal, Progress};
use qgate_chain::{Hash, Summary, Topic, WriteRef};

use crate::error::Error;
use crate::flusher::KEPT_BYTES;
use crate::format::LogEntry;
use crate::memo::Memo;
use crate::schedule::Demand;
use crate::shared::Shared;

/// The [`Journal`] of a node's engine. None of its methods waits for the disk.
pub struct LogWriter {
    shared: Arc<Shared>,
    /// The entries that the next flush will take.
    payload: Vec<u8>,
    memo: Arc<Memo>,
    /// Only this writer adds notes to this ring of the memo, so they need no lock.
    ring: usize,
    inbox: Arc<Inbox>,
    notices: Receiver<Notice>,
}

/// Where the store's threads leave [`Notice`]s for one [`LogWriter`].
pub(crate) struct Inbox {
    notices: Sender<Notice>,
    wake: Box<dyn Fn() + Send + Sync>,
}

/// Gives a notice to every writer. An engine ignores those about cells that it lacks.
#[derive(Default)]
pub(crate) struct Notifier(Mutex<Writers>);

#[derive(Default)]
struct Writers {
    inboxes: Vec<Arc<Inbox>>,
    /// What happened before there was a writer.
    early: Vec<Notice>,
}

/// Something that the event loop must pass on to its engine.
#[derive(Clone, Debug)]
pub enum Notice {
    /// What [`LogWriter::flush`] was given is on disk, and the boot memo says so. One of the
    /// batches that shared a flush also tells how long the disk took.
    Flushed(Option<Duration>),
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
    pub(crate) fn new(shared: Arc<Shared>, wake: impl Fn() + Send + Sync + 'static) -> Self {
        let (sender, notices) = channel();
        let inbox = Arc::new(Inbox { notices: sender, wake: Box::new(wake) });
        let (ring, memo) = (shared.notifier.add(inbox.clone()), shared.memo.current());
        assert!(ring < memo.rings(), "a store has no more writers than it was opened for");
        Self { shared, payload: Vec::new(), memo, ring, inbox, notices }
    }

    /// Has all the entries so far flushed. One [`Notice::Flushed`] follows each call, in order.
    pub fn flush(&mut self, demand: Demand) {
        self.shared.queue.push(&self.payload, demand, &self.inbox);
        self.payload.clear();
        self.payload.shrink_to(KEPT_BYTES);
    }

    /// The next notice, if there is one.
    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.notices.try_recv().ok()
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
        self.memo.note(self.ring, cell, write, progress);
    }
}

impl Inbox {
    fn post(&self, notice: Notice) {
        self.leave(notice);
        self.wake();
    }

    pub(crate) fn leave(&self, notice: Notice) {
        // A writer that is gone needs no notice.
        let _ = self.notices.send(notice);
    }

    pub(crate) fn wake(&self) {
        (self.wake)();
    }
}

impl Notifier {
    pub(crate) fn post(&self, notice: Notice) {
        let mut writers = self.0.lock();
        writers.inboxes.iter().for_each(|inbox| inbox.post(notice.clone()));
        if writers.inboxes.is_empty() {
            writers.early.push(notice);
        }
    }

    /// Adds a writer, and returns how many came before it.
    fn add(&self, inbox: Arc<Inbox>) -> usize {
        let mut writers = self.0.lock();
        writers.early.drain(..).for_each(|notice| inbox.post(notice));
        writers.inboxes.push(inbox);
        writers.inboxes.len() - 1
    }
}
