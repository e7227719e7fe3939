//! The log and the ballot. Every change to them goes to the journal from here. What has been
//! flushed is tracked apart from what has been written, and only the first is ever promised.

use qgate_chain::{Record, Summary};

use super::entries::Entry;
use super::log::Log;
use crate::config::CellId;
use crate::host::{Host, Priority};
use crate::journal::{Ballot, Restored};
use crate::time::Instant;

/// At most what the journal adds to a record's body: its cell, index, hash and length.
const FRAMING_BYTES: usize = 56;

pub(super) struct Storage {
    cell: CellId,
    log: Log,
    ballot: Ballot,
    flushed: Snapshot,
    flushing: Option<Snapshot>,
    /// Whether the cell is in the batch being filled.
    is_in_batch: bool,
    /// The commit mark in the journal.
    marked: u64,
}

#[derive(Clone, Copy)]
struct Snapshot {
    len: u64,
    ballot: Ballot,
}

impl Storage {
    /// Rebuilds the log from the disk, and says whether nothing is known to be missing. The disk
    /// doesn't say how long its writes had left, so they all expire at `expires`.
    pub(super) fn restore(cell: CellId, restored: &Restored, expires: Instant) -> (Self, bool) {
        let mut log = Log::new(restored.base.clone(), expires);
        for body in &restored.records {
            let Ok(record) = Record::decode(body) else { break };
            log.push(&record, Entry { hash: log.head().link(body), expires, body });
        }
        let expected = restored.committed.max(log.base() + restored.records.len() as u64);
        log.commit(restored.committed.min(log.len()));
        let is_intact = !restored.damaged && log.len() == expected;
        let (ballot, marked) = (restored.ballot, log.committed().len());
        let flushed = Snapshot { len: log.len(), ballot };
        (Self { cell, log, ballot, flushed, flushing: None, is_in_batch: false, marked }, is_intact)
    }

    pub(super) fn log(&self) -> &Log {
        &self.log
    }

    pub(super) fn ballot(&self) -> &Ballot {
        &self.ballot
    }

    pub(super) fn flushed_len(&self) -> u64 {
        self.flushed.len
    }

    pub(super) fn flushed_ballot(&self) -> &Ballot {
        &self.flushed.ballot
    }

    pub(super) fn change_ballot(&mut self, host: &mut Host, change: impl FnOnce(&mut Ballot)) {
        change(&mut self.ballot);
        host.journal.ballot(self.cell, &self.ballot);
        self.wrote(host, 0, Priority::Urgent);
    }

    pub(super) fn append(&mut self, host: &mut Host, record: &Record<'_>, entry: Entry<'_>) {
        host.journal.append(self.cell, self.log.len(), entry.hash, entry.body);
        self.log.push(record, entry);
        let is_awaited = self.log.urgent_len() == self.log.len();
        let priority = if is_awaited { Priority::Urgent } else { Priority::Lazy };
        self.wrote(host, entry.body.len() + FRAMING_BYTES, priority);
    }

    pub(super) fn truncate(&mut self, host: &mut Host, len: u64) {
        self.log.truncate(len);
        // A flush that is under way must not vouch for the records that replace these.
        for snapshot in self.flushing.iter_mut().chain([&mut self.flushed]) {
            snapshot.len = snapshot.len.min(len);
        }
        host.journal.truncate(self.cell, len);
        self.wrote(host, 0, Priority::Lazy);
    }

    pub(super) fn commit(&mut self, host: &mut Host, len: u64) {
        if len > self.log.committed().len() {
            self.log.commit(len);
            self.wrote(host, 0, Priority::Lazy);
        }
    }

    /// Replaces the log by an empty one on top of `history`.
    pub(super) fn restart_at(&mut self, host: &mut Host, history: Summary, expires: Instant) {
        assert!(history.len() > self.log.committed().len(), "history only moves a log forward");
        self.marked = history.len();
        host.journal.restart_at(self.cell, history.len());
        self.log = Log::new(history, expires);
        self.wrote(host, 0, Priority::Urgent);
    }

    pub(super) fn mark_sealed(&mut self, len: u64, free_at: Instant) {
        self.log.mark_sealed(len, free_at);
    }

    pub(super) fn free_sealed(&mut self, now: Instant) {
        self.log.free_sealed(now);
    }

    pub(super) fn flush_started(&mut self, host: &mut Host) {
        let committed = self.log.committed().len();
        if std::mem::replace(&mut self.marked, committed) < committed {
            host.journal.commit(self.cell, committed);
        }
        self.is_in_batch = false;
        self.flushing = Some(Snapshot { len: self.log.len(), ballot: self.ballot });
    }

    pub(super) fn flush_finished(&mut self) {
        // A cell that was removed and added again meanwhile has no flush under way.
        self.flushed = self.flushing.take().unwrap_or(self.flushed);
        assert!(self.flushed.len <= self.log.len(), "only records in the log are flushed");
    }

    fn wrote(&mut self, host: &mut Host, bytes: usize, priority: Priority) {
        if !std::mem::replace(&mut self.is_in_batch, true) {
            host.disk.add_cell(self.cell);
        }
        host.disk.wrote(host.now.instant, &host.timing, bytes, priority);
    }
}
