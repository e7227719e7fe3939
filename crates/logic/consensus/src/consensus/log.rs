//! The newest part of a cell's chain, in memory.

use std::collections::VecDeque;

use qgate_chain::{Hash, Outcome, Record, Summary, Write, WriteRef};
use qgate_types::Instant;

use super::entries::{CHUNK_LEN, Entries, Entry};
use crate::priority::Priority;
use crate::status::LogEnd;

/// The records that aren't sealed yet.
///
/// As in Raft, records are first *committed* and later *applied*, which folds them into a summary.
/// Only a commit is on a write's path, and applying several at once takes far less than one by one.
pub struct Log {
    /// The index of the first entry. All before it is committed and sealed.
    base: u64,
    base_hash: Hash,
    /// No write before `base` can be sent after this.
    base_expires: Instant,
    entries: Entries,
    /// The last entry's hash, which would otherwise be three steps away in memory.
    head: Hash,
    commit_len: u64,
    /// The length of `applied`, beside the other lengths.
    applied_len: u64,
    applied: Summary,
    /// The terms that have records in memory, each with the index from which on it's known to hold.
    terms: Vec<(u64, u64)>,
    /// The end of the last record that something waits for. Nothing waits for outcomes.
    urgent_len: u64,
    /// The end of the last record that is neither a write nor outcomes. Followers act on its commit.
    event_len: u64,
    sealed_len: u64,
    /// Lengths that have been sealed, each with the time from which it may be freed.
    sealed: VecDeque<(Instant, u64)>,
}

impl Log {
    /// An empty log on top of sealed history, whose writes can't be sent after `expires`.
    pub fn new(base: Summary, expires: Instant) -> Self {
        Self {
            base: base.len(),
            base_hash: base.head(),
            base_expires: expires,
            entries: Entries::default(),
            head: base.head(),
            terms: vec![(base.len(), base.term())],
            sealed_len: base.len(),
            urgent_len: base.len(),
            event_len: base.len(),
            commit_len: base.len(),
            applied_len: base.len(),
            applied: base,
            sealed: VecDeque::new(),
        }
    }

    /// The index of the first record in memory.
    pub fn base(&self) -> u64 {
        self.base
    }

    /// How many records are in the cell's history.
    pub fn sealed_len(&self) -> u64 {
        self.sealed_len
    }

    /// The index of the next record.
    #[expect(clippy::len_without_is_empty, reason = "it's an index, and counts sealed records too")]
    pub fn len(&self) -> u64 {
        self.base + self.entries.len() as u64
    }

    /// The end of the last record that something waits for.
    pub fn urgent_len(&self) -> u64 {
        self.urgent_len
    }

    pub(crate) fn event_len(&self) -> u64 {
        self.event_len
    }

    /// How soon the last record must be copied.
    pub(crate) fn last_priority(&self) -> Priority {
        if self.urgent_len == self.len() { Priority::Urgent } else { Priority::Lazy }
    }

    pub(crate) fn end(&self) -> LogEnd {
        LogEnd { term: self.terms.last().map_or(0, |&(_, term)| term), len: self.len() }
    }

    /// How many records are known to be committed.
    pub fn commit_len(&self) -> u64 {
        self.commit_len
    }

    /// The newest committed record, if there is one.
    pub fn last_committed(&self) -> Option<WriteRef> {
        let tag = self.hash_at(self.commit_len)?.tag();
        Some(WriteRef { index: self.commit_len.checked_sub(1)?, tag })
    }

    /// The fold of the records that have been applied. It may lag behind the commit.
    pub fn applied(&self) -> &Summary {
        &self.applied
    }

    /// Whether a record that is neither a write nor outcomes has yet to be applied.
    pub fn has_unapplied_event(&self) -> bool {
        self.applied_len < self.event_len
    }

    /// The last record's hash.
    pub fn head(&self) -> Hash {
        self.head
    }

    /// The record at `index`, if it's in memory.
    pub fn get(&self, index: u64) -> Option<Entry<'_>> {
        self.entries.get(usize::try_from(index.checked_sub(self.base)?).ok()?)
    }

    /// The hash of the first `len` records, if that point is in memory.
    pub(crate) fn hash_at(&self, len: u64) -> Option<Hash> {
        if len == self.base {
            return Some(self.base_hash);
        }
        Some(self.get(len.checked_sub(1)?)?.hash)
    }

    /// The entries from index `from` on, which must be in memory.
    pub fn since(&self, from: u64) -> impl Iterator<Item = Entry<'_>> {
        (from..).map_while(|index| self.get(index))
    }

    /// The write at `index`, if that is one and it's in memory.
    pub fn write_at(&self, index: u64) -> Option<(WriteRef, Write<'_>)> {
        let entry = self.get(index)?;
        let Record::Write(write) = entry.record() else { return None };
        Some((WriteRef { index, tag: entry.hash.tag() }, write))
    }

    /// Whether this very record is in memory.
    pub fn contains(&self, write: WriteRef) -> bool {
        self.get(write.index).is_some_and(|entry| entry.hash.tag() == write.tag)
    }

    /// When the node that appended the write at `index` can no longer send it.
    pub fn expires_at(&self, index: u64) -> Instant {
        self.get(index).map_or(self.base_expires, |entry| entry.expires)
    }

    /// The term in which the record at `index` was appended, if it's in memory.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        self.terms.iter().rfind(|&&(from, _)| from <= index).map(|&(_, term)| term)
    }

    /// Whether the committed chain has no use for any further outcome of `write`.
    pub fn has_final_outcome(&self, write: WriteRef) -> bool {
        let chain = &self.applied;
        write.index < chain.len() && !chain.is_open(write) && !chain.is_in_doubt(write)
    }

    /// Whether the committed chain may yet need this outcome of `write`.
    pub fn lacks<B: AsRef<[u8]>>(&self, write: WriteRef, outcome: &Outcome<B>) -> bool {
        write.index >= self.applied_len
            || self.applied.is_open(write)
            || outcome.is_final() && self.applied.is_in_doubt(write)
    }

    /// The fold of the whole log, committed or not.
    pub fn tip(&self) -> Summary {
        let mut tip = self.applied.clone();
        self.since(tip.len()).for_each(|entry| tip.apply_valid(entry.body, entry.hash));
        tip
    }

    pub(super) fn push(&mut self, record: &Record<'_>, entry: Entry<'_>) {
        if let Record::Term { term, .. } = *record {
            self.terms.push((self.len(), term));
        }
        self.entries.push(entry);
        self.head = entry.hash;
        match record {
            Record::Outcomes(_) => {}
            Record::Write(_) => self.urgent_len = self.len(),
            _ => (self.urgent_len, self.event_len) = (self.len(), self.len()),
        }
    }

    pub(super) fn truncate(&mut self, len: u64) {
        assert!(len >= self.commit_len, "a committed record is never truncated");
        self.entries.truncate((len - self.base) as usize);
        self.head = self.hash_at(self.len()).expect("the end is in memory");
        self.urgent_len = self.urgent_len.min(len);
        self.event_len = self.event_len.min(len);
        // The first is the term of a committed record.
        self.terms.truncate(self.terms.partition_point(|&(from, _)| from < len).max(1));
    }

    pub(super) fn commit(&mut self, len: u64) {
        assert!(len <= self.len(), "only records in the log commit");
        self.commit_len = self.commit_len.max(len);
    }

    /// Applies all that is committed.
    pub(super) fn apply(&mut self) {
        while self.applied.len() < self.commit_len {
            let place = (self.applied.len() - self.base) as usize;
            let entry = self.entries.get(place).expect("it's freed only once it's applied");
            self.applied.apply_valid(entry.body, entry.hash);
        }
        self.applied_len = self.commit_len;
    }

    pub(super) fn note_sealed(&mut self, len: u64, free_at: Instant) {
        self.sealed_len = self.sealed_len.max(len.min(self.applied.len()));
        self.sealed.push_back((free_at, self.sealed_len));
    }

    /// Frees what has been sealed for long enough. A write stays until it has an outcome, since a
    /// new leader must know which controller it holds.
    pub(super) fn free_sealed(&mut self, now: Instant) {
        let first_open = self.applied.open().next().map_or(u64::MAX, |write| write.index);
        let may_go = |&mut (free_at, len): &mut (Instant, u64)| free_at <= now && len <= first_open;
        while let Some((_, len)) = self.sealed.pop_front_if(may_go) {
            while self.base + CHUNK_LEN as u64 <= len {
                self.base_hash = self.entries.pop_chunk();
                self.base += CHUNK_LEN as u64;
            }
            let ended = self.terms.partition_point(|&(from, _)| from < self.base);
            self.terms.drain(..ended.saturating_sub(1));
        }
    }
}

impl Log {
    /// A log of these records, none of them committed.
    pub fn of<'a>(records: impl IntoIterator<Item = Record<'a>>) -> Self {
        let mut log = Self::new(Summary::default(), Instant(0));
        for record in records {
            let body = &record.to_body();
            log.push(&record, Entry { hash: log.head().link(body), body, expires: Instant(0) });
        }
        log
    }
}
