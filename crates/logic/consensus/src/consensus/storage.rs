//! The log and the ballot. Every change to them goes to the journal from here. What has been
//! flushed is tracked apart from what has been written, and only the first is ever promised.

use qgate_chain::{Record, Summary};

use super::entries::Entry;
use super::log::Log;
use crate::host::{Host, Priority};
use crate::journal::{Ballot, Restored};
use crate::names::CellKey;
use crate::time::Instant;

/// At most what the journal adds to a record's body: its cell, index, hash and length.
const FRAMING_BYTES: usize = 56;

pub(super) struct Storage {
    cell: CellKey,
    log: Log,
    ballot: Ballot,
    flushed: Snapshot,
    flushing: Option<Snapshot>,
    /// Whether the cell is in the batch being filled.
    is_in_batch: bool,
    /// The stream will acknowledge the log up to here, so `flushed` doesn't follow it.
    streamed_len: u64,
}

#[derive(Clone, Copy)]
struct Snapshot {
    len: u64,
    ballot: Ballot,
}

impl Storage {
    /// Rebuilds the log from the disk, and says whether nothing is known to be missing. The disk
    /// doesn't say how long its writes had left, so they all expire at `expires`.
    pub(super) fn restore(cell: CellKey, restored: &Restored, expires: Instant) -> (Self, bool) {
        let mut log = Log::new(restored.base.clone(), expires);
        for body in &restored.records {
            let Ok(record) = Record::decode(body) else { break };
            log.push(&record, Entry { hash: log.head().link(body), expires, body });
        }
        let expected = restored.committed.max(log.base() + restored.records.len() as u64);
        log.commit(restored.committed.min(log.len()));
        log.apply();
        let is_intact = !restored.damaged && log.len() == expected;
        let (ballot, streamed_len) = (restored.ballot, 0);
        let flushed = Snapshot { len: log.len(), ballot };
        (
            Self { cell, log, ballot, flushed, flushing: None, is_in_batch: false, streamed_len },
            is_intact,
        )
    }

    pub(super) fn log(&self) -> &Log {
        &self.log
    }

    pub(super) fn ballot(&self) -> &Ballot {
        &self.ballot
    }

    pub(super) fn streamed_len(&self) -> u64 {
        self.streamed_len
    }

    /// At least this much is flushed.
    pub(super) fn flushed_len(&self) -> u64 {
        self.flushed.len
    }

    pub(super) fn flushed_ballot(&self) -> &Ballot {
        &self.flushed.ballot
    }

    pub(super) fn change_ballot(&mut self, host: &mut Host, change: impl FnOnce(&mut Ballot)) {
        self.detach(host);
        change(&mut self.ballot);
        host.journal.ballot(self.cell.id, &self.ballot);
        self.wrote(host, Priority::Urgent);
    }

    pub(super) fn append(&mut self, host: &mut Host, record: &Record<'_>, entry: Entry<'_>) {
        self.push(host, record, entry);
        self.join_batch(host);
    }

    /// Appends a record that the stream will acknowledge.
    pub(super) fn append_streamed(
        &mut self,
        host: &mut Host,
        record: &Record<'_>,
        entry: Entry<'_>,
    ) {
        self.push(host, record, entry);
        self.streamed_len = self.log.len();
    }

    /// Takes back what was left to the streams, and follows the log's flushes again.
    pub(super) fn detach(&mut self, host: &mut Host) {
        if std::mem::take(&mut self.streamed_len) > 0 {
            host.links.iter_mut().for_each(|link| link.incoming.detach(self.cell.number));
            self.wrote(host, Priority::Urgent);
        }
    }

    pub(super) fn truncate(&mut self, host: &mut Host, len: u64) {
        self.detach(host);
        self.log.truncate(len);
        // A flush that is under way must not vouch for the records that replace these.
        for snapshot in self.flushing.iter_mut().chain([&mut self.flushed]) {
            snapshot.len = snapshot.len.min(len);
        }
        host.journal.truncate(self.cell.id, len);
        self.wrote(host, Priority::Lazy);
    }

    pub(super) fn commit(&mut self, len: u64) {
        self.log.commit(len);
    }

    /// Nothing rests on the journal's knowing of a commit, so it hears of it only now.
    pub(super) fn apply(&mut self, host: &mut Host) {
        if self.log.applied().len() < self.log.commit_len() {
            self.log.apply();
            host.journal.commit(self.cell.id, self.log.commit_len());
            host.disk.wrote(host.now.instant, &host.timing, 0, Priority::Lazy);
        }
    }

    /// Replaces the log by an empty one on top of `history`.
    pub(super) fn restart_at(&mut self, host: &mut Host, history: Summary, expires: Instant) {
        assert!(history.len() > self.log.commit_len(), "history only moves a log forward");
        self.detach(host);
        host.journal.restart_at(self.cell.id, history.len());
        self.log = Log::new(history, expires);
        self.wrote(host, Priority::Urgent);
    }

    pub(super) fn mark_sealed(&mut self, len: u64, free_at: Instant) {
        self.log.mark_sealed(len, free_at);
    }

    pub(super) fn free_sealed(&mut self, now: Instant) {
        self.log.free_sealed(now);
    }

    pub(super) fn flush_started(&mut self) {
        self.is_in_batch = false;
        self.flushing = Some(Snapshot { len: self.log.len(), ballot: self.ballot });
    }

    pub(super) fn flush_finished(&mut self) {
        // A cell that was removed and added again meanwhile has no flush under way.
        self.flushed = self.flushing.take().unwrap_or(self.flushed);
        assert!(self.flushed.len <= self.log.len(), "only records in the log are flushed");
    }

    fn push(&mut self, host: &mut Host, record: &Record<'_>, entry: Entry<'_>) {
        host.journal.append(self.cell.id, self.log.len(), entry.hash, entry.body);
        self.log.push(record, entry);
        let bytes = entry.body.len() + FRAMING_BYTES;
        host.disk.wrote(host.now.instant, &host.timing, bytes, self.log.last_priority());
    }

    fn wrote(&mut self, host: &mut Host, priority: Priority) {
        self.join_batch(host);
        host.disk.wrote(host.now.instant, &host.timing, 0, priority);
    }

    fn join_batch(&mut self, host: &mut Host) {
        if !std::mem::replace(&mut self.is_in_batch, true) {
            host.disk.add_cell(self.cell.number);
        }
    }
}
