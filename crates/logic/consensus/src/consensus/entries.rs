//! A run of records in memory, kept in chunks: an allocation for each would cost more than
//! hashing it does.

use std::collections::VecDeque;

use qgate_chain::{Hash, Record};
use qgate_types::Instant;

/// A full chunk holds this many records.
pub(crate) const CHUNK_LEN: usize = 64;
/// Room for a chunk of typical writes and their outcomes.
const CHUNK_BYTES: usize = CHUNK_LEN * 48;

/// One record of a log.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    /// Its link in the chain.
    pub hash: Hash,
    /// If this is a write, the node that appended it can't send it after this.
    pub expires: Instant,
    /// Its encoding.
    pub body: &'a [u8],
}

#[derive(Default)]
pub(crate) struct Entries {
    full: VecDeque<Chunk>,
    /// Kept apart, so that an append follows no pointer before it can write.
    last: Chunk,
}

#[derive(Default)]
struct Chunk {
    slots: Vec<PackedEntry>,
    bodies: Vec<u8>,
}

struct PackedEntry {
    hash: Hash,
    expires: Instant,
    start: u32,
    end: u32,
}

impl<'a> Entry<'a> {
    /// Decodes it.
    pub fn record(self) -> Record<'a> {
        Record::decode(self.body).expect("a body is checked before it enters the log")
    }
}

impl Entries {
    pub(crate) fn len(&self) -> usize {
        self.full.len() * CHUNK_LEN + self.last.slots.len()
    }

    pub(crate) fn get(&self, place: usize) -> Option<Entry<'_>> {
        let number = place / CHUNK_LEN;
        let chunk = if number == self.full.len() { &self.last } else { self.full.get(number)? };
        let &PackedEntry { hash, expires, start, end } = chunk.slots.get(place % CHUNK_LEN)?;
        Some(Entry { hash, expires, body: &chunk.bodies[start as usize..end as usize] })
    }

    pub(crate) fn push(&mut self, Entry { hash, expires, body }: Entry<'_>) {
        let Chunk { slots, bodies } = &mut self.last;
        if slots.is_empty() {
            slots.reserve_exact(CHUNK_LEN);
            bodies.reserve_exact(CHUNK_BYTES);
        }
        let start = bodies.len() as u32;
        bodies.extend_from_slice(body);
        slots.push(PackedEntry { hash, expires, start, end: bodies.len() as u32 });
        if slots.len() == CHUNK_LEN {
            bodies.shrink_to_fit();
            self.full.push_back(std::mem::take(&mut self.last));
        }
    }

    pub(crate) fn truncate(&mut self, len: usize) {
        assert!(len <= self.len(), "a truncation only removes");
        if let Some(chunk) = self.full.drain(len / CHUNK_LEN..).next() {
            self.last = chunk;
        }
        let Chunk { slots, bodies } = &mut self.last;
        slots.truncate(len % CHUNK_LEN);
        bodies.truncate(slots.last().map_or(0, |slot| slot.end as usize));
    }

    /// Frees the first [`CHUNK_LEN`] records, which must be there, and returns the last one's hash.
    pub(crate) fn pop_chunk(&mut self) -> Hash {
        self.full.pop_front().expect("a full chunk").slots[CHUNK_LEN - 1].hash
    }
}
