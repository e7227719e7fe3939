//! Every change to the log and the ballot goes through here, to the journal. What has been
//! flushed is tracked apart from what has been written, and only the first is ever promised.

use std::time::Duration;

use qgate_chain::{Hash, Record, Summary, WriteRef};

use super::{Replica, Role};
use crate::disk::Haste;
use crate::entries::Entry;
use crate::host::Host;
use crate::journal::{Ballot, Restored};
use crate::log::Log;
use crate::resends::{RESEND_WINDOW, Resends};
use crate::time::Instant;

/// Sealed records stay in memory this long, so that a peer that has just fetched the history
/// finds the records that follow it.
const KEEP_SEALED: Duration = Duration::from_millis(500);

pub(super) struct Storage {
    flushed: Snapshot,
    flushing: Option<Snapshot>,
    /// Whether the cell is in the batch being filled.
    enlisted: bool,
    /// The commit mark in the journal.
    marked: u64,
}

#[derive(Clone, Copy)]
struct Snapshot {
    len: u64,
    ballot: Ballot,
}

impl Storage {
    pub(super) fn new(log: &Log, ballot: Ballot) -> Self {
        let flushed = Snapshot { len: log.len(), ballot };
        Self { flushed, flushing: None, enlisted: false, marked: log.committed().len() }
    }

    pub(super) fn flushed_len(&self) -> u64 {
        self.flushed.len
    }

    pub(super) fn flushed_ballot(&self) -> &Ballot {
        &self.flushed.ballot
    }

    /// A flush that is under way must not vouch for the records that replace these.
    fn forget_from(&mut self, len: u64) {
        for snapshot in self.flushing.iter_mut().chain([&mut self.flushed]) {
            snapshot.len = snapshot.len.min(len);
        }
    }
}

/// Rebuilds a log from the disk, and says whether nothing is known to be missing.
pub(super) fn restore_log(host: &mut Host, restored: &Restored) -> (Log, bool) {
    // The disk doesn't say how long its writes had left, so they get the longest possible.
    let expires = host.instant() + host.timing.deadline;
    let mut log = Log::new(restored.base.clone(), expires);
    for body in &restored.records {
        let Ok(record) = Record::decode(body) else { break };
        log.push(&record, Entry { hash: log.head().link(body), expires, body });
    }
    let expected = restored.committed.max(log.base() + restored.records.len() as u64);
    log.commit(restored.committed.min(log.len()), |_| {});
    let is_intact = !restored.damaged && log.len() == expected;
    (log, is_intact)
}

impl Replica {
    /// Takes in the writes from the disk that a station may still resend. Only the wall clock can
    /// say how old they are. If it's wrong, a resend is logged as a new command.
    pub(super) fn recall_recent_writes(&mut self, host: &Host, last_sealed: &[Box<[u8]>]) {
        self.resends = Resends::new(&host.timing);
        let sealed = last_sealed.iter().map(|body| Record::decode(body).expect("history is sound"));
        let unsealed = self.log.since(self.log.base()).map(|entry| entry.record());
        let first = self.log.base() - last_sealed.len() as u64;
        // Age never rises along the log. A write that was left out could hide an overlap.
        let mut age = Duration::MAX;
        for (index, record) in (first..).zip(sealed.chain(unsealed)) {
            if let Record::Write(write) = record {
                age = age.min(host.now.wall.since(write.time));
            }
            if age <= RESEND_WINDOW {
                self.resends.appended(host.instant() - age, index, &record);
            }
        }
    }

    pub(crate) fn flush_started(&mut self, host: &mut Host) {
        let committed = self.log.committed().len();
        if std::mem::replace(&mut self.storage.marked, committed) < committed {
            host.journal.commit(self.id, committed);
        }
        self.storage.enlisted = false;
        self.storage.flushing = Some(Snapshot { len: self.log.len(), ballot: self.ballot });
    }

    pub(crate) fn flush_finished(&mut self, host: &mut Host) {
        if let Some(snapshot) = self.storage.flushing.take() {
            self.storage.flushed = snapshot;
            self.count_copies(host);
        }
    }

    pub(crate) fn handle_sealed(&mut self, host: &Host, len: u64) {
        self.log.sealed(len, host.instant() + KEEP_SEALED.max(2 * host.timing.deadline));
    }

    /// Moves the log onto history fetched from a peer, all of which is committed.
    pub(crate) fn handle_installed(
        &mut self,
        host: &mut Host,
        history: Summary,
        last_sealed: &[Box<[u8]>],
    ) {
        self.is_calm = false;
        let (len, committed) = (history.len(), self.log.committed().len());
        if len <= committed {
            return;
        }
        if self.log.hash_at(len) == Some(history.head()) {
            self.commit(host, len);
        } else {
            if matches!(self.role, Role::Candidate { .. } | Role::Leader(_)) {
                self.step_down();
            }
            self.observe_term(host, history.term());
            self.truncate(host, committed);
            self.log = Log::new(history, host.instant() + host.timing.deadline);
            self.recall_recent_writes(host, last_sealed);
            self.storage.marked = len;
            host.journal.restart_at(self.id, len);
            self.wrote(host, 0, Haste::Urgent);
        }
        self.upstream = None;
    }

    pub(super) fn save_ballot(&mut self, host: &mut Host) {
        self.is_calm = false;
        host.journal.ballot(self.id, &self.ballot);
        self.wrote(host, 0, Haste::Urgent);
    }

    /// Appends a record whose body and link are already made.
    pub(super) fn append(&mut self, host: &mut Host, record: &Record<'_>, entry: Entry<'_>) {
        let index = self.log.len();
        let haste = if matches!(record, Record::Outcomes(_)) { Haste::Lazy } else { Haste::Urgent };
        self.resends.appended(host.instant(), index, record);
        if let Role::Leader(lead) = &mut self.role {
            lead.tip.apply(record, entry.hash);
        }
        host.journal.append(self.id, index, entry.hash, entry.body);
        self.wrote(host, entry.body.len() + size_of::<Hash>(), haste);
        self.log.push(record, entry);
    }

    /// Appends a new record, as the leader.
    pub(super) fn lead_with(
        &mut self,
        host: &mut Host,
        record: &Record<'_>,
        expires: Instant,
    ) -> WriteRef {
        let body = &record.to_body();
        let (index, hash) = (self.log.len(), self.log.head().link(body));
        self.append(host, record, Entry { hash, expires, body });
        WriteRef { index, tag: hash.tag() }
    }

    pub(super) fn truncate(&mut self, host: &mut Host, len: u64) {
        self.log.truncate(len);
        self.storage.forget_from(len);
        self.resends.truncate(len);
        self.abandon_writes_from(host, len);
        for downstream in self.seats.iter_mut().filter_map(|seat| seat.downstream.as_mut()) {
            downstream.rewind(len);
        }
        host.journal.truncate(self.id, len);
        self.wrote(host, 0, Haste::Lazy);
    }

    pub(super) fn wrote(&mut self, host: &mut Host, bytes: usize, haste: Haste) {
        if !std::mem::replace(&mut self.storage.enlisted, true) {
            host.disk.enlist(self.id);
        }
        host.disk.wrote(host.now.instant, &host.timing, bytes, haste);
    }
}
