//! A run of records in memory, kept in chunks: an allocation for each would cost more than
//! hashing it does.

use std::collections::VecDeque;

use qgate_chain::{Hash, Record};

use crate::time::Instant;

/// Every chunk but the last holds exactly this many records.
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
    chunks: VecDeque<Chunk>,
    len: usize,
}

struct Chunk {
    slots: Vec<Slot>,
    bodies: Vec<u8>,
}

struct Slot {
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
        self.len
    }

    pub(crate) fn get(&self, place: usize) -> Option<Entry<'_>> {
        let chunk = self.chunks.get(place / CHUNK_LEN)?;
        let &Slot { hash, expires, start, end } = chunk.slots.get(place % CHUNK_LEN)?;
        Some(Entry { hash, expires, body: &chunk.bodies[start as usize..end as usize] })
    }

    pub(crate) fn push(&mut self, Entry { hash, expires, body }: Entry<'_>) {
        if self.len.is_multiple_of(CHUNK_LEN) {
            if let Some(full) = self.chunks.back_mut() {
                full.bodies.shrink_to_fit();
            }
            let (slots, bodies) = (Vec::with_capacity(CHUNK_LEN), Vec::with_capacity(CHUNK_BYTES));
            self.chunks.push_back(Chunk { slots, bodies });
        }
        let chunk = self.chunks.back_mut().expect("the last chunk has room");
        let start = chunk.bodies.len() as u32;
        chunk.bodies.extend_from_slice(body);
        chunk.slots.push(Slot { hash, expires, start, end: chunk.bodies.len() as u32 });
        self.len += 1;
    }

    pub(crate) fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
        self.chunks.truncate(self.len.div_ceil(CHUNK_LEN));
        if let Some(chunk) = self.chunks.get_mut(self.len / CHUNK_LEN) {
            chunk.slots.truncate(self.len % CHUNK_LEN);
            chunk.bodies.truncate(chunk.slots.last().map_or(0, |slot| slot.end as usize));
        }
    }

    /// Frees the first [`CHUNK_LEN`] records, which must be there, and returns the last one's hash.
    pub(crate) fn pop_chunk(&mut self) -> Hash {
        self.len -= CHUNK_LEN;
        self.chunks.pop_front().expect("a full chunk").slots[CHUNK_LEN - 1].hash
    }
}
