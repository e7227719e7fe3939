//! Reading a history, which its node may be adding to meanwhile.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use qgate_chain::{Hash, Summary};

use crate::block::Block;
use crate::error::{Damage, Error, Flaw};
use crate::head::SignedHead;
use crate::heads_file::HeadsFile;
use crate::outline::Outline;
use crate::part::Parts;
use crate::records::Records;
use crate::segment::{Segment, read_start};
use crate::storage::{Blob, FileName, Folder, Storage};
use crate::tail::Tail;
use crate::{SEGMENT_RECORDS, block_of, segment_of};

/// A cell's history as it was at one moment. Opening one reads the tail and changes nothing.
#[derive(Default)]
pub struct Snapshot {
    /// The node's own folder, which may release segments at any time.
    folder: Option<Folder>,
    /// Where to look for a file, in order.
    storages: Vec<Arc<dyn Storage>>,
    first: u64,
    /// The records that only the archive speaks for. What the folder has left of them may be of a
    /// chain that the cell has abandoned.
    archived_len: u64,
    /// The index that its archive's starting point names, if that was pruned.
    pruned_len: Option<u64>,
    /// Where the whole blocks end.
    blocks_end: u64,
    tail: Option<Tail>,
    /// What an archive has in place of a tail and a growing segment.
    parts: Option<Parts>,
    recent: Records,
    damage: Option<Damage>,
}

impl Snapshot {
    /// Opens a cell's folder, which is empty if it doesn't exist. Without a readable tail, only the
    /// sealed segments can be read, and [`damage`](Self::damage) says so.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let folder = Folder(path.to_owned());
        let mut snapshot = Self {
            first: folder.released()?,
            storages: vec![Arc::new(folder.clone())],
            folder: Some(folder.clone()),
            ..Self::default()
        };
        // The tail is the first file that a writer makes, so list the others before reading it.
        let names = match folder.open(FileName::Tail)? {
            Some(_) => vec![FileName::Tail],
            None => folder.list()?,
        };
        let file = folder.read(FileName::Tail)?.unwrap_or_default();
        if let Some(parsed) = Tail::parse(&file) {
            snapshot.blocks_end = parsed.tail.start.len();
            snapshot.tail = Some(parsed.tail);
            (snapshot.recent, snapshot.damage) = (parsed.records, parsed.damage);
        } else if !names.is_empty() {
            let last = segments_on(&folder)?.last().copied().unwrap_or(snapshot.first);
            snapshot.blocks_end = last;
            let flaw = if file.is_empty() { Flaw::Missing } else { Flaw::Corrupt("tail") };
            snapshot.damage = Some(flaw.within(last..last + SEGMENT_RECORDS));
        }
        snapshot.first = snapshot.first.min(snapshot.blocks_end);
        Ok(snapshot)
    }

    /// Opens the sealed segments in an archive, and the parts that follow them.
    pub fn of_archive(archive: Arc<dyn Storage>) -> Result<Self, Error> {
        let names = archive.list()?;
        let sealed_len = segments_in(&names).last().map_or(0, |last| last + SEGMENT_RECORDS);
        let parts = Parts::among(&names, Arc::clone(&archive), sealed_len);
        let (first, pruned_len) = start_among(&names);
        let mut snapshot = Self {
            damage: parts.gap(),
            pruned_len,
            ..Self::of_storage(archive, first..sealed_len)
        };
        let late_heads = parts.check_late_heads();
        match snapshot.add_parts(parts).and(late_heads) {
            Err(Error::Damaged(damage)) => snapshot.damage = Some(damage),
            other => other?,
        }
        Ok(snapshot)
    }

    fn add_parts(&mut self, parts: Parts) -> Result<(), Error> {
        let Some(block) = parts.last()?.and_then(|mut part| part.blocks.pop()) else {
            return Ok(());
        };
        let (records, end) = (block.decode()?, parts.end());
        self.recent =
            if end == block_of(end) { Records::new(end, records.head()) } else { records };
        (self.blocks_end, self.parts) = (block_of(end), Some(parts));
        Ok(())
    }

    /// Whether it's a node's own history, and so has a summary where its whole blocks end.
    pub fn has_tail(&self) -> bool {
        self.tail.is_some()
    }

    /// Opens the sealed segments in an archive that should hold exactly `records`.
    pub fn of_storage(archive: Arc<dyn Storage>, records: Range<u64>) -> Self {
        let Range { start: first, end: blocks_end } = records;
        Self { storages: vec![archive], first, blocks_end, ..Self::default() }
    }

    /// Reads released segments from `archive`, so that the history starts where that does.
    pub fn with_archive(mut self, archive: Arc<dyn Storage>) -> Result<Self, Error> {
        self.archived_len = std::mem::take(&mut self.first);
        // Listing a bucket takes many requests.
        if self.archived_len > 0 && archive.open(FileName::Segment(0))?.is_none() {
            (self.first, self.pruned_len) = start_among(&archive.list()?);
            self.first = self.first.min(self.archived_len);
        }
        self.storages.push(archive);
        Ok(self)
    }

    /// How many of the chain's first records only its archive has.
    pub fn archived_len(&self) -> u64 {
        self.archived_len
    }

    /// If its archive was pruned, that archive and the index of its starting point, unchecked.
    pub fn pruned(&self) -> Option<(u64, &dyn Storage)> {
        Some((self.pruned_len?, &**self.storages.last()?))
    }

    /// The indexes of the records that it should hold. It starts at a segment.
    pub fn range(&self) -> Range<u64> {
        self.first..self.blocks_end.max(self.recent.range().end)
    }

    /// What is wrong with the tail, if anything. The history then ends before the flaw.
    pub fn damage(&self) -> Option<&Damage> {
        self.damage.as_ref()
    }

    /// The checked records that follow the segments, if there is a tail or a part.
    pub fn recent(&self) -> Option<&Records> {
        (self.tail.is_some() || self.parts.is_some()).then_some(&self.recent)
    }

    /// The first index of each segment. All but the last are sealed.
    pub fn segments(&self) -> impl DoubleEndedIterator<Item = u64> + use<> {
        let numbers = self.first / SEGMENT_RECORDS..self.blocks_end.div_ceil(SEGMENT_RECORDS);
        numbers.map(|number| number * SEGMENT_RECORDS)
    }

    /// Where the segments' whole blocks end.
    pub fn blocks_end(&self) -> u64 {
        self.blocks_end
    }

    /// Opens the segment that starts at `first`.
    pub fn segment(&self, first: u64) -> Result<Segment, Error> {
        if let Some(parts) = self.parts_of(first) {
            let (file, index) = parts.segment()?;
            return Ok(Segment::unsealed(first, Box::new(file), index));
        }
        let blob = self.blob(first)?;
        match &self.tail {
            Some(tail) if first == segment_of(self.blocks_end) => {
                Ok(Segment::unsealed(first, blob, tail.index.clone()))
            }
            _ => Segment::sealed(first, blob),
        }
    }

    /// The summary of the first `len` records, where a segment or the tail starts.
    pub fn summary_at(&self, len: u64) -> Result<Summary, Error> {
        if let Some(part) = self.parts_of(len).map(Parts::last).transpose()?.flatten() {
            return Ok(part.start);
        }
        match &self.tail {
            Some(tail) if tail.start.len() == len => Ok(tail.start.clone()),
            _ => Ok(read_start(len, &*self.blob(len)?)?.0),
        }
    }

    /// The hash of the first `len` records, unless the history is shorter.
    pub fn hash_at(&self, len: u64) -> Result<Option<Hash>, Error> {
        if len == 0 {
            return Ok(Some(Hash::ZERO));
        }
        if len > self.blocks_end || len == self.recent.range().start {
            return Ok(self.recent.head_at(len));
        }
        let index = if len == self.first { len } else { len - 1 };
        Ok(self.segment(segment_of(index))?.records(index)?.head_at(len))
    }

    /// The blocks as they are stored, unchecked, from the one that holds record `from` to the end.
    pub fn blocks(&self, from: u64) -> impl Iterator<Item = Result<Block, Error>> {
        let mut open: Option<Segment> = None;
        let whole = (block_of(from)..self.blocks_end).step_by(crate::BLOCK_RECORDS as usize);
        let whole = whole.map(move |index| match &open {
            Some(segment) if segment.range().contains(&index) => segment.block(index),
            _ => open.insert(self.segment(segment_of(index))?).block(index),
        });
        let pieces = self.tail.iter().flat_map(|tail| &tail.pieces);
        whole.chain(pieces.filter(move |piece| piece.range().end > from).cloned().map(Ok))
    }

    /// The stored heads that end in the segment that starts at `first`, signatures unchecked.
    pub fn heads(&self, first: u64) -> Result<Vec<SignedHead>, Error> {
        let mut heads = self.heads_file(first)?.heads;
        heads.extend(self.tail.iter().flat_map(Tail::all_heads).cloned());
        if let Some(parts) = self.parts_of(first) {
            heads.extend(parts.joined()?.heads);
        }
        heads.retain(|head| head.segment() == first);
        heads.sort_by(|a, b| (a.len, &a.node).cmp(&(b.len, &b.node)));
        heads.dedup();
        Ok(heads)
    }

    /// Says if the file of those heads has changed since it was written.
    pub fn check_heads(&self, first: u64) -> Result<Option<Damage>, Error> {
        Ok(self.heads_file(first)?.damage(first))
    }

    /// The readable copies of an outline, which may be of any chain.
    pub fn outlines(&self, name: FileName) -> impl Iterator<Item = Outline> {
        let files = self.storages.iter().filter_map(move |storage| storage.read(name).ok()?);
        files.map(move |file| Outline::parse(name, &file))
    }

    /// Each node's newest head, which may be ahead of the records.
    pub fn newest_heads(&self) -> &[SignedHead] {
        self.tail.as_ref().map_or(&[], |tail| &tail.heads)
    }

    /// The head that its node signed as it added the last records, with the signature unchecked.
    pub fn voucher(&self) -> Option<&SignedHead> {
        self.tail.as_ref()?.voucher(self.recent.range().end, self.recent.head())
    }

    /// The newest format of its records, as far as its tail shows.
    pub fn version(&self) -> u16 {
        self.recent.version().max(self.tail.as_ref().map_or(1, |tail| tail.start.version()))
    }

    /// Checks every byte and link of the segment that starts at `first`, calling `pause` after each
    /// block. A segment that doesn't lead to the next takes the blame, so go from new to old: only
    /// the newest hash is known to agree with the peers.
    pub fn check(&self, first: u64, mut pause: impl FnMut()) -> Result<(), Error> {
        let segment = self.segment(first)?;
        let mut head = segment.start()?.head();
        if first == 0 {
            follows(head, Hash::ZERO, 0)?;
        }
        for (index, _) in segment.scopes() {
            let records = segment.records(index)?;
            follows(records.prev(), head, index)?;
            head = records.head();
            pause();
        }
        match self.summary_at(segment.range().end) {
            Ok(next) if next.head() != head => Err(Flaw::Changed.within(segment.range()).into()),
            Ok(_) | Err(Error::Damaged(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn parts_of(&self, first: u64) -> Option<&Parts> {
        self.parts.as_ref().filter(|parts| parts.range().start == first)
    }

    fn heads_file(&self, first: u64) -> Result<HeadsFile, Error> {
        let mut files =
            self.storages_of(first).iter().map(|storage| storage.read(FileName::Heads(first)));
        let file = files.find_map(Result::transpose).transpose()?;
        Ok(HeadsFile::parse(&file.unwrap_or_default()))
    }

    fn storages_of(&self, first: u64) -> &[Arc<dyn Storage>] {
        &self.storages[usize::from(first < self.archived_len)..]
    }

    fn blob(&self, first: u64) -> Result<Box<dyn Blob>, Error> {
        for storage in self.storages_of(first) {
            if let Some(blob) = storage.open(FileName::Segment(first))? {
                return Ok(blob);
            }
        }
        if let (Some(folder), 1) = (&self.folder, self.storages.len()) {
            let released = folder.released()?;
            if first < released {
                return Err(Error::Archived(released));
            }
        }
        Err(Flaw::Missing.at(first).into())
    }
}

pub(crate) fn segments_on(storage: &dyn Storage) -> Result<BTreeSet<u64>, Error> {
    Ok(segments_in(&storage.list()?))
}

/// Where an archive's records begin, and its newest starting point. That only explains why segments
/// are missing, so a false one hides nothing.
pub fn start_among(names: &[FileName]) -> (u64, Option<u64>) {
    let segments = segments_in(names);
    let starts = names.iter().filter_map(|name| match *name {
        FileName::Start(first) if Some(&first) <= segments.last() => Some(first),
        _ => None,
    });
    let pruned_len = starts.max();
    let mut first = pruned_len.unwrap_or(0);
    while first > 0 && segments.contains(&(first - SEGMENT_RECORDS)) {
        first -= SEGMENT_RECORDS;
    }
    (first, pruned_len)
}

fn segments_in(names: &[FileName]) -> BTreeSet<u64> {
    let firsts = names.iter().filter_map(|name| match *name {
        FileName::Segment(first) if first < 1 << 62 => Some(first),
        _ => None,
    });
    firsts.collect()
}

pub(crate) fn follows(prev: Hash, head: Hash, index: u64) -> Result<(), Damage> {
    if prev == head { Ok(()) } else { Err(Flaw::Unlinked.at(index)) }
}
