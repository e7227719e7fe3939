//! A run of records in memory, with their links.

use std::ops::Range;

use qgate_chain::{Hash, Record};

use crate::error::{Damage, Flaw};

/// Consecutive records. Every body is a valid record, and every hash was computed here.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records {
    first: u64,
    prev: Hash,
    writes: u64,
    version: u16,
    bodies: Vec<u8>,
    /// Where each body ends, and its hash.
    links: Vec<(usize, Hash)>,
}

/// One record, in its place in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Linked<'a> {
    /// Its place.
    pub index: u64,
    /// The hash of the record before.
    pub prev: Hash,
    /// The hashed bytes.
    pub body: &'a [u8],
    /// Its hash.
    pub hash: Hash,
}

impl Records {
    /// An empty run whose first record will have the index `first` and link to `prev`.
    pub fn new(first: u64, prev: Hash) -> Self {
        Self { first, prev, ..Self::default() }
    }

    /// Links the next record.
    pub fn push(&mut self, body: &[u8]) -> Result<(), Damage> {
        let record =
            Record::decode(body).map_err(|error| Flaw::Body(error).at(self.range().end))?;
        self.push_record(&record);
        Ok(())
    }

    /// Links the next record, unless that doesn't give the `hash` that it was stored with.
    pub fn push_stored(&mut self, body: &[u8], hash: Hash) -> Result<(), Damage> {
        let index = self.range().end;
        if self.head().link(body) != hash {
            return Err(Flaw::Changed.at(index));
        }
        let record = Record::decode(body).map_err(|error| Flaw::Body(error).at(index))?;
        self.bodies.extend_from_slice(body);
        self.end_body(&record, hash);
        Ok(())
    }

    /// The indexes of the records.
    pub fn range(&self) -> Range<u64> {
        self.first..self.first + self.links.len() as u64
    }

    /// How many of the records are writes.
    pub fn writes(&self) -> u64 {
        self.writes
    }

    /// The lowest record format that has all the records.
    pub fn version(&self) -> u16 {
        self.version.max(1)
    }

    /// What the first record links to.
    pub fn prev(&self) -> Hash {
        self.prev
    }

    /// The hash of the last record, or [`prev`](Self::prev) if there is none.
    pub fn head(&self) -> Hash {
        self.links.last().map_or(self.prev, |&(_, hash)| hash)
    }

    /// The head of the chain when it had `len` records, if this run shows it.
    pub fn head_at(&self, len: u64) -> Option<Hash> {
        if len == self.first { Some(self.prev) } else { Some(self.get(len.checked_sub(1)?)?.hash) }
    }

    /// The record at `index` of the chain.
    pub fn get(&self, index: u64) -> Option<Linked<'_>> {
        let place = usize::try_from(index.checked_sub(self.first)?).ok()?;
        let &(end, hash) = self.links.get(place)?;
        let (start, prev) = place.checked_sub(1).map_or((0, self.prev), |last| self.links[last]);
        Some(Linked { index, prev, body: &self.bodies[start..end], hash })
    }

    /// The records, in order.
    pub fn iter(&self) -> impl Iterator<Item = Linked<'_>> {
        self.range().filter_map(|index| self.get(index))
    }

    /// Adds the run that follows this one.
    pub fn extend(&mut self, next: &Self) -> Result<(), Damage> {
        if (next.first, next.prev) != (self.range().end, self.head()) {
            return Err(Flaw::Unlinked.at(self.range().end));
        }
        self.writes += next.writes;
        self.version = self.version.max(next.version);
        let offset = self.bodies.len();
        self.bodies.extend_from_slice(&next.bodies);
        self.links.extend(next.links.iter().map(|&(end, hash)| (offset + end, hash)));
        Ok(())
    }

    pub(crate) fn reserve(&mut self, records: usize, bytes: usize) {
        self.links.reserve(records);
        self.bodies.reserve(bytes);
    }

    /// Links a record whose fields are within the format's limits.
    #[inline]
    pub(crate) fn push_record(&mut self, record: &Record<'_>) {
        let start = self.bodies.len();
        record.encode(&mut self.bodies);
        self.end_body(record, self.head().link(&self.bodies[start..]));
    }

    #[inline]
    fn end_body(&mut self, record: &Record<'_>, hash: Hash) {
        self.writes += u64::from(matches!(record, Record::Write(_)));
        self.version = self.version.max(record.version());
        self.links.push((self.bodies.len(), hash));
    }
}

impl<'a> Linked<'a> {
    /// The body, taken apart.
    pub fn record(&self) -> Record<'a> {
        Record::decode(self.body).expect("`Records` holds only valid bodies")
    }
}
