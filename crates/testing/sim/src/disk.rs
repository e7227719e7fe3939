//! A node's disk and boot memo, under the store's real encoding and replay.

use std::collections::BTreeMap;

use fastrand::Rng;
use qgate_cell::{Ballot, CellId, CellKey, KeptKey, Progress, Restored};
use qgate_chain::{Hash, Outcome, Record, Summary, WriteRef};
use qgate_store::format::{self, Checkpoint, LogPosition};

use crate::history::Entry;

/// What the disk writes at once. The store must allow for it, so it isn't the store's constant.
const SECTOR_BYTES: usize = 4096;

/// All that survives a power cut.
#[derive(Clone, Default)]
pub(crate) struct Disk {
    checkpoint: Checkpoint,
    /// The one log file. Each start reuses it, so old batches lie beyond the end of the log.
    file: Vec<u8>,
    /// The checkpoint with every flushed batch applied, as the sealer sees it.
    flushed: Checkpoint,
    sealed: BTreeMap<CellId, Sealed>,
}

#[derive(Clone, Default)]
struct Sealed {
    entries: Vec<Entry>,
    summary: Summary,
}

/// The boot memo's notes.
pub(crate) type Notes = BTreeMap<(CellId, WriteRef), Progress>;

/// What an engine writes to.
#[derive(Default)]
pub(crate) struct Journal {
    /// The entries that the next flush will take.
    pub(crate) batch: Vec<u8>,
    pub(crate) notes: Notes,
    /// The era of each cell's last ballot.
    pub(crate) eras: BTreeMap<CellId, u64>,
    /// The era of each cell's last note that a write wasn't sent. It's kept with the notes.
    pub(crate) noted_eras: BTreeMap<CellId, u64>,
    /// The writes that a line has taken from the engine and not yet handed on or back.
    pub(crate) sending: Vec<WriteRef>,
}

impl Disk {
    /// Reads the disk as start-up does, and begins a new log.
    pub(crate) fn open(&mut self, cells: &[CellId], rng: &mut Rng) -> Vec<Restored> {
        let mut state = self.checkpoint.clone();
        let damaged = state.replay(&BTreeMap::from([(state.position.file, &self.file)])).is_err();
        let restore = |cell: &CellId| {
            let log = state.cells.entry(*cell).or_default();
            log.damaged |= damaged;
            log.restore(self.sealed.entry(*cell).or_default().summary.clone())
        };
        let restored = cells.iter().map(restore).collect();
        state.position = LogPosition { run: rng.u64(..), batches: 0, ..state.position.next_file() };
        (self.checkpoint, self.flushed) = (state.clone(), state);
        restored
    }

    /// Makes a batch durable.
    pub(crate) fn flush(&mut self, batch: &[u8]) {
        if !batch.is_empty() {
            let (start, framed) = self.frame(batch);
            self.file[start..][..framed.len()].copy_from_slice(&framed);
            self.flushed.advance(&framed).expect("the store reads what it wrote");
        }
    }

    /// Writes each sector that a batch touches, or doesn't, or destroys it. All may get there.
    pub(crate) fn tear(&mut self, batch: &[u8], rng: &mut Rng) {
        if batch.is_empty() {
            return;
        }
        let (start, framed) = self.frame(batch);
        let mut written = self.file.clone();
        written[start..][..framed.len()].copy_from_slice(&framed);
        let sectors = self.file.chunks_mut(SECTOR_BYTES).zip(written.chunks(SECTOR_BYTES));
        let end = (start + framed.len()).div_ceil(SECTOR_BYTES);
        for (sector, new) in sectors.take(end).skip(start / SECTOR_BYTES) {
            match rng.u8(..4) {
                0 => {}
                1 => sector.fill(0xa5),
                _ => sector.copy_from_slice(new),
            }
        }
    }

    pub(crate) fn lose_log(&mut self) {
        *self = Self { sealed: std::mem::take(&mut self.sealed), ..Self::default() };
    }

    /// Flips one bit of the log.
    pub(crate) fn corrupt(&mut self, rng: &mut Rng) {
        if let Some(at) = rng.choice(0..self.flushed.position.offset as usize) {
            // Half of the time, in the first bytes of a sector, which are never padding.
            let at = if rng.bool() { at } else { at - at % SECTOR_BYTES + rng.usize(..24) };
            self.file[at] ^= 1 << rng.u8(..8);
        }
    }

    /// Moves a cell's committed records to its history, and returns the history's new length.
    pub(crate) fn seal(&mut self, cell: CellId) -> Option<u64> {
        let (log, sealed) = (self.flushed.cells.get_mut(&cell)?, self.sealed.get_mut(&cell)?);
        let before = sealed.summary.len();
        log.committed_from(before)
            .for_each(|(hash, body)| sealed.push(Entry { hash, body: body.into() }));
        log.forget_sealed(sealed.summary.len());
        Some(sealed.summary.len()).filter(|&len| len > before)
    }

    /// Folds the log into a new checkpoint, and starts over in the same file.
    pub(crate) fn recycle(&mut self) {
        self.flushed.position = self.flushed.position.next_file();
        self.checkpoint = self.flushed.clone();
    }

    pub(crate) fn history(&self, cell: CellId) -> &[Entry] {
        self.sealed.get(&cell).map_or(&[], |sealed| &sealed.entries)
    }

    /// Adds what a peer's history has beyond this one, unless the two disagree.
    pub(crate) fn install(&mut self, cell: CellId, theirs: &[Entry]) -> Option<Summary> {
        let sealed = self.sealed.entry(cell).or_default();
        let missing = theirs.strip_prefix(&sealed.entries[..])?;
        missing.iter().for_each(|entry| sealed.push(entry.clone()));
        Some(sealed.summary.clone())
    }

    /// All the records of a cell that a restart would find.
    pub(crate) fn copy(&self, cell: CellId) -> Vec<Entry> {
        let mut disk = self.clone();
        let restored = disk.open(&[cell], &mut Rng::with_seed(0)).remove(0);
        let mut entries = self.history(cell).to_vec();
        for body in restored.records {
            let hash = entries.last().map_or(Hash::ZERO, |last| last.hash).link(&body);
            entries.push(Entry { hash, body: body.into() });
        }
        entries
    }

    /// Frames the next batch, makes room for it, and says where it goes.
    fn frame(&mut self, batch: &[u8]) -> (usize, Vec<u8>) {
        let (mut position, mut framed) = (self.flushed.position, Vec::new());
        let start = position.offset as usize;
        position.frame(batch, &mut framed);
        self.file.resize(self.file.len().max(start + framed.len()), 0);
        (start, framed)
    }
}

/// The records that a batch appends.
pub(crate) fn appended(batch: &[u8]) -> impl Iterator<Item = (CellId, WriteRef, &[u8])> {
    format::LogEntries(batch).filter_map(|entry| match entry.expect("the journal encoded it") {
        (cell, format::LogEntry::Append { index, hash, body }) => {
            Some((cell, WriteRef { index, tag: hash.tag() }, body))
        }
        _ => None,
    })
}

impl Sealed {
    fn push(&mut self, entry: Entry) {
        let record = Record::decode(&entry.body).expect("engines log only valid records");
        self.summary.apply(&record, entry.hash);
        self.entries.push(entry);
    }
}

impl qgate_cell::Journal for Journal {
    fn append(&mut self, cell: CellId, index: u64, hash: Hash, body: &[u8]) {
        format::LogEntry::Append { index, hash, body }.encode(cell, &mut self.batch);
    }

    fn truncate(&mut self, cell: CellId, len: u64) {
        format::LogEntry::Truncate { len }.encode(cell, &mut self.batch);
    }

    fn commit(&mut self, cell: CellId, len: u64) {
        format::LogEntry::Commit { len }.encode(cell, &mut self.batch);
    }

    fn restart_at(&mut self, cell: CellId, len: u64) {
        format::LogEntry::RestartAt { len }.encode(cell, &mut self.batch);
    }

    fn ballot(&mut self, cell: CellId, ballot: &Ballot) {
        self.eras.insert(cell, ballot.era());
        format::LogEntry::Ballot(*ballot).encode(cell, &mut self.batch);
    }

    fn keep(&mut self, cell: CellId, key: KeptKey, value: Option<&[u8]>) {
        format::LogEntry::Keep { key, value }.encode(cell, &mut self.batch);
    }

    fn note(
        &mut self,
        CellKey { id: cell, .. }: CellKey,
        write: WriteRef,
        progress: Progress<&[u8]>,
    ) {
        let owned = match progress {
            Progress::Queued => Progress::Queued,
            Progress::Sending => Progress::Sending,
            Progress::Settled(outcome) => Progress::Settled(outcome.owned()),
            Progress::Marked(outcome, lateness) => Progress::Marked(outcome.owned(), lateness),
        };
        match owned {
            Progress::Sending => self.sending.push(write),
            _ => self.sending.retain(|&other| other != write),
        }
        if matches!(owned, Progress::Queued | Progress::Settled(Outcome::Dropped(_))) {
            self.noted_eras.extend(self.eras.get(&cell).map(|&era| (cell, era)));
        }
        self.notes.insert((cell, write), owned);
    }
}
