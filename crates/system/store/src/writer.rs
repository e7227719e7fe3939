//! An event loop's end of the log. All loops share its flushes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use qgate_cell::{Ballot, CellId, CellKey, Journal, KeptKey, Progress};
use qgate_chain::{Hash, WriteRef};
use qgate_priority::channel::Receiver;

use crate::flusher::KEPT_BYTES;
use crate::format::LogEntry;
use crate::memo::Memo;
use crate::notice::{Inbox, Notice};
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
    /// The era of each cell that has had a loss. Its notes must tell it, in case the disk is lost.
    eras: BTreeMap<CellId, u64>,
    inbox: Arc<Inbox>,
    notices: Receiver<Notice>,
}

impl LogWriter {
    pub(crate) fn new(shared: Arc<Shared>, wake: impl Fn() + Send + Sync + 'static) -> Self {
        let (inbox, notices) = Inbox::new(wake);
        let (ring, memo) = (shared.notifier.add(inbox.clone()), shared.memo.current());
        assert!(ring < memo.rings(), "a store has no more writers than it was opened for");
        Self { shared, payload: Vec::new(), memo, ring, eras: BTreeMap::new(), inbox, notices }
    }

    /// Has all the entries so far flushed. One [`Notice::Flushed`] follows each call, in order.
    pub fn flush(&mut self, demand: Demand) {
        self.shared.queue.push(&self.payload, demand, &self.inbox);
        self.payload.clear();
        self.payload.shrink_to(KEPT_BYTES);
    }

    /// Says whether other work takes much of the machine, which decides where the flush thread runs.
    pub fn set_crowded(&self, is_crowded: bool) {
        self.shared.is_crowded.store(is_crowded, Relaxed);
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
        if ballot.has_recovered() {
            self.shared.memo.promise(cell);
        }
        if ballot.era() > 0 {
            self.eras.insert(cell, ballot.era());
        }
        LogEntry::Ballot(*ballot).encode(cell, &mut self.payload);
    }

    fn keep(&mut self, cell: CellId, key: KeptKey, value: Option<&[u8]>) {
        LogEntry::Keep { key, value }.encode(cell, &mut self.payload);
    }

    fn note(&mut self, cell: CellKey, write: WriteRef, progress: Progress<&[u8]>) {
        if self.memo.is_replaced() {
            self.memo = self.shared.memo.current();
        }
        let era = self.eras.get(&cell.id).copied();
        self.memo.note(self.ring, cell.id, write, progress, era);
    }
}
