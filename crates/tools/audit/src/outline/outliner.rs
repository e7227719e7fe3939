//! Makes a node's outlines from its history, and makes them again if they are lost.
//!
//! It reads the files as any other reader does, and checks by its hash all that it keeps of a chain.
//! So records that were caught up, repaired, restored or written by an older release need no case
//! of their own, and nothing waits for it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use qgate_chain::Hash;
use qgate_history::{
    FileName, Folder, Outline, OutlineEntry, SEGMENT_RECORDS, SignedHead, Snapshot, segment_of,
};

use super::contents::ContentsBuilder;
use super::recall::{Recall, Recalled};
use super::{CHAPTER_RECORDS, chapter_of, chapters};
use crate::chain::Chain;
use crate::error::Error;
use crate::signers::Signers;
use crate::source::histories;
use crate::state::Ledger;

/// A reader replays the records since the last ledger. This many take it under 0.1 s.
const LEDGER_GAP_MIN: u64 = 2 * CHAPTER_RECORDS;
/// Within a segment, the blocks between two ledgers take at least this many times a ledger's room.
const LEDGER_SHARE: u64 = 50;

/// A ledger with room for this many takes 1 or 2 MB. A larger one is read again when it is due.
const KEPT_ADDRESSES_MAX: usize = 1 << 14;

/// Signs a head of the given subject with the node's key.
pub(super) type Sign<'a> = &'a dyn Fn(&str, u64, Hash) -> SignedHead;

/// Keeps the outlines in one node's folder.
pub struct Outliner {
    histories: PathBuf,
    cells: BTreeMap<String, Progress>,
}

#[derive(Default)]
struct Progress {
    /// The outlines of the records before this index are taken to be whole.
    len: Option<u64>,
    /// How long that record's segment was when nothing more could be done.
    segment_bytes: Option<u64>,
    /// The last segment that was looked at again.
    rechecked: u64,
    /// With the hash of its last record. It spares reading each record a second time.
    ledger: Option<(Hash, Ledger)>,
    recall: Recall,
}

impl Outliner {
    /// For the data folder `data`.
    pub fn new(data: &Path) -> Self {
        Self { histories: histories(data), cells: BTreeMap::new() }
    }

    /// Whether a cell that has `committed` records may have work for [`Self::step`]. This is cheap.
    pub fn is_due(&self, cell: &str, committed: u64) -> bool {
        let progress = self.cells.get(cell);
        let len = progress.and_then(|it| it.len).unwrap_or(0);
        committed >= len + CHAPTER_RECORDS
            && progress.and_then(|it| it.segment_bytes) != Some(self.segment_bytes(cell, len))
    }

    /// Outlines up to one segment of the cell of `signers`, and says whether more are waiting.
    pub fn step(&mut self, signers: &Signers, sign: Sign<'_>) -> Result<bool, Error> {
        let known = self.cells.get(&signers.cell).and_then(|it| it.len);
        let bytes = known.map(|len| self.segment_bytes(&signers.cell, len));
        let (chain, folder) = self.open(signers)?;
        let (start, end) = (chain.range().start, chapter_of(chain.snapshot().blocks_end()));
        let len = known.unwrap_or_else(|| first_unfinished(&chain, &folder));
        let first = segment_of(len.clamp(start, end));
        let has_more = end >= first + SEGMENT_RECORDS;
        let progress = self.cells.entry(signers.cell.clone()).or_default();
        progress.len = Some(end.min(first + SEGMENT_RECORDS));
        progress.segment_bytes = bytes.filter(|_| !has_more);
        let is_of_chain = |(head, it): &(Hash, Ledger)| {
            (start..=end).contains(&it.len)
                && chain.claimed_hash(it.len).is_ok_and(|own| own == *head)
        };
        let mut ledger = progress.ledger.take().filter(is_of_chain).map(|(_, it)| it);
        complete((&chain, &folder), first, &mut ledger, sign)?;
        let ledger = ledger.filter(|it| it.addresses() <= KEPT_ADDRESSES_MAX);
        progress.ledger = ledger.and_then(|it| Some((chain.claimed_hash(it.len).ok()?, it)));
        Ok(has_more)
    }

    /// Looks at one of the cell's segments again, each in its turn, and mends its outlines.
    pub fn recheck(&mut self, signers: &Signers, sign: Sign<'_>) -> Result<(), Error> {
        if !self.cells.contains_key(&signers.cell) {
            return Ok(());
        }
        let (chain, folder) = self.open(signers)?;
        let (start, end) = (chain.range().start, chapter_of(chain.snapshot().blocks_end()));
        let progress = self.cells.entry(signers.cell.clone()).or_default();
        // An accepted loss can set a chain back.
        progress.len = progress.len.min(Some(end));
        let next = progress.rechecked + SEGMENT_RECORDS;
        progress.rechecked = if (start..=end).contains(&next) { next } else { start };
        complete((&chain, &folder), progress.rechecked, &mut None, sign)
    }

    /// If the cell's values begin only where this copy does, as on a new disk, reads up to one
    /// segment from `archive` towards those before. It says whether more are waiting.
    pub fn recall(
        &mut self,
        signers: &Signers,
        archive: &str,
        sign: Sign<'_>,
    ) -> Result<bool, Error> {
        let (chain, folder) = self.open(signers)?;
        let progress = self.cells.entry(signers.cell.clone()).or_default();
        let recalled = progress.recall.step((&chain, &folder), archive, sign)?;
        if recalled == Recalled::All {
            *progress = Progress { len: Some(chain.range().start), ..Progress::default() };
        }
        Ok(recalled == Recalled::Some)
    }

    fn open(&self, signers: &Signers) -> Result<(Chain, Folder), Error> {
        let folder = Folder(self.histories.join(&signers.cell));
        let chain = Chain::new(&signers.cell, folder.to_string(), Snapshot::open(&folder.0)?);
        Ok((chain.trusting(Some(signers.clone())), folder))
    }

    fn segment_bytes(&self, cell: &str, len: u64) -> u64 {
        let path = Folder(self.histories.join(cell)).path(FileName::Segment(segment_of(len)));
        path.metadata().map_or(0, |it| it.len())
    }
}

/// The first segment that the next one's files don't show to be finished.
fn first_unfinished(chain: &Chain, folder: &Folder) -> u64 {
    let is_finished = |&first: &u64| {
        [
            FileName::Contents(first),
            FileName::Values(first),
            FileName::Values(first + SEGMENT_RECORDS),
        ]
        .iter()
        .all(|&name| folder.path(name).exists())
    };
    chain.segments(0..u64::MAX).find(|it| !is_finished(it)).unwrap_or(chain.range().end)
}

/// Adds what the outlines of the segment at `first` lack. It goes on with the `ledger` that it is
/// given, which must be of this chain, and leaves one there if it has used any.
fn complete(
    (chain, folder): (&Chain, &Folder),
    first: u64,
    ledger: &mut Option<Ledger>,
    sign: Sign<'_>,
) -> Result<(), Error> {
    let end = chapter_of(chain.snapshot().blocks_end()).min(first + SEGMENT_RECORDS);
    let subject = Outline::subject(chain.cell());
    let sign = |len, hash| sign(&subject, len, hash);
    let mut contents = chain.outline(FileName::Contents(first));
    let mut values = chain.outline(FileName::Values(first));
    let covered = first + chapters(first, &contents).count() as u64 * CHAPTER_RECORDS;
    // A segment's last values are the next one's first, so that it can do without this one.
    for start in (first..=end.min(first + SEGMENT_RECORDS - 1)).step_by(CHAPTER_RECORDS as usize) {
        if is_ledger_due(chain, values.entries().last(), start)? {
            ledger.take_if(|it| it.len > start);
            let ledger = ledger.get_or_insert_with(|| chain.ledger_within(start));
            chain.skim(ledger.len..start, |_, record| ledger.apply(record))?;
            values.append(folder, ledger.to_entry(chain.claimed_hash(start)?), sign)?;
        }
        if (covered..end).contains(&start) {
            let (len, mut builder) = (start + CHAPTER_RECORDS, ContentsBuilder::default());
            let mut ledger = ledger.as_mut().filter(|it| it.len == start);
            chain.skim(start..len, |index, record| {
                builder.add(index, record);
                ledger.iter_mut().for_each(|it| it.apply(record));
            })?;
            let entry = OutlineEntry::new(len, chain.claimed_hash(len)?, &builder.finish());
            contents.append(folder, entry, sign)?;
        }
    }
    Ok(())
}

fn is_ledger_due(chain: &Chain, last: Option<&OutlineEntry>, len: u64) -> Result<bool, Error> {
    let Some(last) = last else { return Ok(true) };
    Ok(len >= last.len + LEDGER_GAP_MIN
        && chain.segment(segment_of(len))?.bytes_of(&(last.len..len))
            >= last.bytes() * LEDGER_SHARE)
}
