//! A cell's unsealed records.

use std::ops::Range;

use qgate_chain::Hash;
use serde::{Deserialize, Serialize};

const HASH_BYTES: usize = size_of::<Hash>();
/// Pieces of one size are reused by any cell. One growing buffer for each cell would double when a
/// round of sealing is late, and leave the allocator with holes that nothing fits.
const PIECE_BYTES: usize = 16 << 10;

/// Consecutive records of a chain with their hashes. They are stored as one piece.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "Piece", into = "Piece")]
pub struct RecordBuffer {
    full: Vec<Piece>,
    last: Piece,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Piece {
    first: u64,
    /// Each record's hash, then its body.
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// Where each record ends in `bytes`.
    ends: Vec<usize>,
}

impl RecordBuffer {
    /// The index of the first record.
    pub fn first(&self) -> u64 {
        self.full.first().unwrap_or(&self.last).first
    }

    /// The index after the last record.
    pub fn end(&self) -> u64 {
        self.last.end()
    }

    /// Whether there are no records.
    pub fn is_empty(&self) -> bool {
        self.first() == self.end()
    }

    /// The size of all the hashes and bodies.
    pub fn size(&self) -> usize {
        self.pieces().map(|piece| piece.bytes.len()).sum()
    }

    /// The hash and body of the record at `index`.
    pub fn get(&self, index: u64) -> Option<(Hash, &[u8])> {
        let piece = self.full.get(self.full.partition_point(|piece| piece.end() <= index));
        piece.unwrap_or(&self.last).get(index)
    }

    /// The hash and body of each record.
    pub fn iter(&self) -> impl Iterator<Item = (Hash, &[u8])> + Clone {
        self.range(0..u64::MAX)
    }

    /// The same, for those that it has of `indexes`.
    pub(crate) fn range(&self, indexes: Range<u64>) -> impl Iterator<Item = (Hash, &[u8])> + Clone {
        self.pieces().flat_map(move |piece| {
            (indexes.start.max(piece.first)..indexes.end).map_while(|index| piece.get(index))
        })
    }

    pub(super) fn starting_at(first: u64) -> Self {
        Self { full: Vec::new(), last: Piece { first, ..Piece::default() } }
    }

    pub(super) fn push(&mut self, hash: Hash, body: &[u8]) {
        if self.last.bytes.len() + HASH_BYTES + body.len() > PIECE_BYTES {
            let ends = Vec::with_capacity(self.last.ends.capacity().min(PIECE_BYTES / HASH_BYTES));
            let next = Piece { first: self.end(), bytes: Vec::with_capacity(PIECE_BYTES), ends };
            self.full.push(std::mem::replace(&mut self.last, next));
        }
        self.last.push(hash, body);
    }

    /// Makes `len` the index of the next record. If that leaves a gap, all the records go.
    #[inline]
    pub(super) fn cut(&mut self, len: u64) {
        if len == self.end() {
            return;
        }
        if !(self.first()..self.end()).contains(&len) {
            *self = Self::starting_at(len);
        }
        while len < self.last.first {
            self.last = self.full.pop().expect("it is no earlier than the first");
        }
        self.last.ends.truncate((len - self.last.first) as usize);
        self.last.bytes.truncate(self.last.ends.last().copied().unwrap_or(0));
    }

    /// Takes out the records before `index`. Only the others are copied.
    pub(super) fn take_before(&mut self, index: u64) -> Self {
        let mut taken = std::mem::replace(self, self.copy(index..u64::MAX));
        taken.cut(self.first());
        taken
    }

    /// A copy of those that it has of `indexes`.
    pub(super) fn copy(&self, indexes: Range<u64>) -> Self {
        let mut copy = Self::starting_at(indexes.start.clamp(self.first(), self.end()));
        self.range(indexes).for_each(|(hash, body)| copy.push(hash, body));
        copy
    }

    fn pieces(&self) -> impl Iterator<Item = &Piece> + Clone {
        self.full.iter().chain([&self.last])
    }
}

impl Piece {
    fn end(&self) -> u64 {
        self.first.saturating_add(self.ends.len() as u64)
    }

    fn get(&self, index: u64) -> Option<(Hash, &[u8])> {
        let slot = usize::try_from(index.checked_sub(self.first)?).ok()?;
        let end = *self.ends.get(slot)?;
        let start = slot.checked_sub(1).map_or(0, |before| self.ends[before]);
        self.bytes[start..end].split_first_chunk().map(|(hash, body)| (Hash(*hash), body))
    }

    fn push(&mut self, hash: Hash, body: &[u8]) {
        self.bytes.extend_from_slice(&hash.0);
        self.bytes.extend_from_slice(body);
        self.ends.push(self.bytes.len());
    }
}

impl PartialEq for RecordBuffer {
    fn eq(&self, other: &Self) -> bool {
        self.first() == other.first() && self.iter().eq(other.iter())
    }
}

impl Eq for RecordBuffer {}

impl From<RecordBuffer> for Piece {
    fn from(records: RecordBuffer) -> Self {
        let mut whole = Self { first: records.first(), ..Self::default() };
        records.iter().for_each(|(hash, body)| whole.push(hash, body));
        whole
    }
}

impl TryFrom<Piece> for RecordBuffer {
    type Error = &'static str;

    fn try_from(whole: Piece) -> Result<Self, Self::Error> {
        let last = whole.ends.iter().try_fold(0, |start: usize, &end| {
            (end.checked_sub(start)? >= HASH_BYTES).then_some(end)
        });
        if last != Some(whole.bytes.len()) {
            return Err("the records' bounds don't fit their bytes");
        }
        Ok(Self { full: Vec::new(), last: whole })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: u64 = 7;

    /// Records that name their index, over several pieces.
    fn buffer(indexes: Range<u64>) -> RecordBuffer {
        let mut records = RecordBuffer::starting_at(indexes.start);
        indexes.for_each(|index| records.push(Hash([index as u8; 32]), &[index as u8; 1000]));
        records
    }

    #[test]
    fn records_part_at_any_index_whichever_piece_it_is_in() {
        for index in FIRST..=60 {
            let mut rest = buffer(FIRST..60);
            assert_eq!(rest.get(index).map(|it| it.1[0]), (index < 60).then_some(index as u8));
            assert_eq!(rest.take_before(index), buffer(FIRST..index));
            assert_eq!(rest, buffer(index..60));
        }
    }

    #[test]
    fn a_late_round_leaves_no_room_behind() {
        let mut records = buffer(FIRST..2000);
        assert!(records.pieces().all(|piece| piece.bytes.capacity() <= 2 * PIECE_BYTES));
        records.take_before(1999);
        assert!(records.pieces().map(|piece| piece.bytes.capacity()).sum::<usize>() < PIECE_BYTES);
    }
}
