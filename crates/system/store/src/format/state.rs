//! What a cell's entries add up to.

use qgate_cell::{Ballot, Restored};
use qgate_chain::{Hash, Summary};
use serde::{Deserialize, Serialize};

use super::entry::LogEntry;

/// One cell's ballot, and its records that are not sealed yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellLog {
    /// The records. Those before them are in the cell's history.
    pub records: RecordBuffer,
    /// How many records of the chain are committed.
    pub committed: u64,
    /// The last ballot.
    pub ballot: Ballot,
    /// Something flushed was lost, and the engine has yet to record that in a ballot.
    pub damaged: bool,
}

/// Consecutive records of a chain with their hashes, in one allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedBuffer")]
pub struct RecordBuffer {
    first: u64,
    /// Each record's hash, then its body.
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// Where each record ends in `bytes`.
    ends: Vec<usize>,
}

#[derive(Deserialize)]
struct UncheckedBuffer {
    first: u64,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

const HASH_BYTES: usize = size_of::<Hash>();

impl CellLog {
    /// Makes one change.
    ///
    /// An append needn't follow the last record: after [`Self::restore`] has found the history
    /// ahead of the log or behind it, the engine goes on from the history's end.
    pub fn apply(&mut self, entry: LogEntry<'_>) {
        match entry {
            LogEntry::Append { index, hash, body } => {
                self.cut(index);
                self.records.push(hash, body);
            }
            LogEntry::Truncate { len } => self.cut(len),
            LogEntry::Commit { len } => {
                self.committed = self.committed.max(len.min(self.records.end()))
            }
            LogEntry::RestartAt { len } => {
                (self.records, self.committed) = (RecordBuffer::starting_at(len), len)
            }
            LogEntry::Ballot(ballot) => (self.ballot, self.damaged) = (ballot, false),
        }
    }

    /// Joins the log to the history that `base` sums up, and gives the engine the result.
    pub fn restore(&mut self, base: Summary) -> Restored {
        self.damaged |= base.len() < self.records.first;
        if (self.records.first..=self.records.end()).contains(&base.len()) {
            self.records.forget_before(base.len());
        } else {
            self.records = RecordBuffer::starting_at(base.len());
        }
        // Installed history may have overtaken uncommitted records that contradict it.
        let mut head = base.head();
        let linked = self
            .records
            .iter()
            .take_while(|&(hash, body)| std::mem::replace(&mut head, hash).link(body) == hash);
        let records: Vec<Box<[u8]>> = linked.map(|(_, body)| body.into()).collect();
        let end = base.len() + records.len() as u64;
        self.damaged |= end < self.committed;
        self.cut(end);
        self.committed = self.committed.max(base.len());
        let Self { committed, ballot, damaged, .. } = *self;
        Restored { base, records, committed, ballot, damaged, ..Restored::default() }
    }

    /// The hash and body of each committed record from index `from` on, if that one is held.
    pub fn committed_from(&self, from: u64) -> impl Iterator<Item = (Hash, &[u8])> {
        (from..self.committed).map_while(|index| self.records.get(index))
    }

    /// Lets go of the committed records that a history of `len` records has made durable.
    pub fn forget_sealed(&mut self, len: u64) {
        self.records.forget_before(len.min(self.committed));
    }

    /// Takes the committed records out, to be sealed.
    pub fn take_committed(&mut self) -> RecordBuffer {
        let taken = self.copy_committed();
        self.records.forget_before(self.committed);
        taken
    }

    /// A copy of the committed records.
    pub fn copy_committed(&self) -> RecordBuffer {
        let RecordBuffer { first, bytes, ends } = &self.records;
        let count = self.records.count_before(self.committed);
        let (bytes, ends) = (bytes[..self.records.start(count)].to_vec(), ends[..count].to_vec());
        RecordBuffer { first: *first, bytes, ends }
    }

    /// A copy that lacks the committed records.
    #[must_use]
    pub fn without_committed(&self) -> Self {
        Self { records: self.records.copy_from(self.committed), ..*self }
    }

    /// Makes `len` the index of the next record.
    fn cut(&mut self, len: u64) {
        self.committed = self.committed.min(len);
        match self.records.slot(len).filter(|&slot| slot <= self.records.ends.len()) {
            Some(kept) => self.records.truncate(kept),
            None => self.records = RecordBuffer::starting_at(len),
        }
    }
}

impl RecordBuffer {
    /// The index of the first record.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// The index after the last record.
    pub fn end(&self) -> u64 {
        self.first.saturating_add(self.ends.len() as u64)
    }

    /// Whether there are no records.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// The size of all the hashes and bodies.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// The hash and body of the record at `index`.
    pub fn get(&self, index: u64) -> Option<(Hash, &[u8])> {
        let slot = self.slot(index).filter(|&slot| slot < self.ends.len())?;
        let (hash, body) = self.bytes[self.start(slot)..self.ends[slot]].split_first_chunk()?;
        Some((Hash(*hash), body))
    }

    /// The hash and body of each record.
    pub fn iter(&self) -> impl Iterator<Item = (Hash, &[u8])> + Clone {
        (self.first..self.end()).map_while(|index| self.get(index))
    }

    /// Keeps the room that was in use, since the next round is likely to need as much. New buffers
    /// of ever different sizes would leave the allocator holding several times their memory.
    fn forget_before(&mut self, index: u64) {
        let count = self.count_before(index);
        let start = self.start(count);
        self.bytes.shrink_to(4 * self.bytes.len());
        self.ends.shrink_to(4 * self.ends.len());
        self.bytes.drain(..start);
        self.ends.drain(..count);
        self.ends.iter_mut().for_each(|end| *end -= start);
        self.first += count as u64;
    }

    fn copy_from(&self, index: u64) -> Self {
        let skipped = self.count_before(index);
        let start = self.start(skipped);
        let ends = self.ends[skipped..].iter().map(|end| end - start).collect();
        Self { first: self.first + skipped as u64, bytes: self.bytes[start..].to_vec(), ends }
    }

    /// How many of the records come before `index`.
    fn count_before(&self, index: u64) -> usize {
        self.slot(index).unwrap_or(0).min(self.ends.len())
    }

    fn truncate(&mut self, count: usize) {
        self.bytes.truncate(self.start(count));
        self.ends.truncate(count);
    }

    fn starting_at(first: u64) -> Self {
        Self { first, ..Self::default() }
    }

    fn push(&mut self, hash: Hash, body: &[u8]) {
        self.bytes.extend_from_slice(&hash.0);
        self.bytes.extend_from_slice(body);
        self.ends.push(self.bytes.len());
    }

    fn slot(&self, index: u64) -> Option<usize> {
        usize::try_from(index.checked_sub(self.first)?).ok()
    }

    fn start(&self, slot: usize) -> usize {
        slot.checked_sub(1).map_or(0, |before| self.ends[before])
    }
}

impl TryFrom<UncheckedBuffer> for RecordBuffer {
    type Error = &'static str;

    fn try_from(
        UncheckedBuffer { first, bytes, ends }: UncheckedBuffer,
    ) -> Result<Self, Self::Error> {
        let last = ends.iter().try_fold(0, |start: usize, &end| {
            (end.checked_sub(start)? >= HASH_BYTES).then_some(end)
        });
        if last != Some(bytes.len()) {
            return Err("the records' bounds don't fit their bytes");
        }
        Ok(Self { first, bytes, ends })
    }
}
