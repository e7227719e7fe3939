//! One event loop's end of the shared log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use qgate_cell::{Ballot, CellId, Journal, Progress};
use qgate_chain::{Hash, Summary, Topic, WriteRef};

use crate::error::Error;
use crate::flusher::Order;
use crate::format::Entry;
use crate::shared::Shared;

/// The [`Journal`] of one event loop. None of its methods waits for the disk.
pub struct Log {
    shared: Arc<Shared>,
    /// The entries that the next flush will take.
    payload: Vec<u8>,
    mailbox: Mailbox,
    notices: Receiver<Notice>,
}

/// Where the store's threads leave [`Notice`]s for one [`Log`].
#[derive(Clone)]
pub struct Mailbox {
    notices: Sender<Notice>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

/// Something that the event loop must pass on to its engine.
#[derive(Debug)]
pub enum Notice {
    /// What [`Log::flush`] was given is on disk, and the boot memo says so.
    Flushed,
    /// The start of a cell's chain is durable in its history.
    Sealed {
        /// The cell.
        cell: CellId,
        /// How many records the history holds.
        len: u64,
    },
    /// History fetched from a peer is durable.
    Installed {
        /// The cell.
        cell: CellId,
        /// The fold of all its history.
        summary: Summary,
        /// See [`Restored::last_sealed`](qgate_cell::Restored::last_sealed).
        last_sealed: Vec<Box<[u8]>>,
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

impl Log {
    pub(crate) fn new(shared: Arc<Shared>, wake: Arc<dyn Fn() + Send + Sync>) -> Self {
        let (sender, notices) = channel();
        let mailbox = Mailbox { notices: sender, wake };
        shared.subscribe(mailbox.clone());
        Self { shared, payload: Vec::new(), mailbox, notices }
    }

    /// Starts flushing all the entries so far. One [`Notice::Flushed`] follows each call.
    pub fn flush(&mut self) {
        let next = Vec::with_capacity(self.payload.len());
        let payload = std::mem::replace(&mut self.payload, next);
        self.shared.order(Order::Flush(payload, self.mailbox.clone()));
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
    pub fn mailbox(&self) -> Mailbox {
        self.mailbox.clone()
    }
}

impl Journal for Log {
    fn append(&mut self, cell: CellId, index: u64, hash: Hash, body: &[u8]) {
        Entry::Append { index, hash, body }.encode(cell, &mut self.payload);
    }

    fn truncate(&mut self, cell: CellId, len: u64) {
        Entry::Truncate { len }.encode(cell, &mut self.payload);
    }

    fn commit(&mut self, cell: CellId, len: u64) {
        Entry::Commit { len }.encode(cell, &mut self.payload);
    }

    fn restart_at(&mut self, cell: CellId, len: u64) {
        Entry::RestartAt { len }.encode(cell, &mut self.payload);
    }

    fn ballot(&mut self, cell: CellId, ballot: &Ballot) {
        Entry::Ballot(*ballot).encode(cell, &mut self.payload);
    }

    fn note(&mut self, cell: CellId, write: WriteRef, progress: Progress<&[u8]>) {
        self.shared.memo.note(cell, write, progress);
    }
}

impl Mailbox {
    pub(crate) fn post(&self, notice: Notice) {
        if self.notices.send(notice).is_ok() {
            (self.wake)();
        }
    }
}
