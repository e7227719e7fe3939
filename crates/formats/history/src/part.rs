//! Parts: an archive's copies of a segment that is still growing.
//!
//! Nothing in an archive is ever changed, so each part starts at the block in which the one before
//! it ends. The sealed segment supersedes them all.

use std::ops::Range;
use std::sync::Arc;

use qgate_chain::Summary;

use crate::block::Block;
use crate::error::{Damage, Error, Flaw};
use crate::frame::{self, Fields, Kind};
use crate::head::SignedHead;
use crate::heads_file::HeadsFile;
use crate::segment::Index;
use crate::storage::{FileName, Storage};
use crate::{BLOCK_RECORDS, SEGMENT_RECORDS, block_of};

const MAGIC: &[u8] = b"qgatePT1";

/// The contents of a part's file.
#[derive(Clone, Debug)]
pub struct Part {
    /// The summary of the chain before the segment.
    pub start: Summary,
    /// At least one. All but the last are whole.
    pub blocks: Vec<Block>,
    /// The heads that end in those blocks.
    pub heads: Vec<SignedHead>,
}

/// The fewest parts that hold as much of one segment as a storage has without a gap.
pub struct Parts {
    storage: Arc<dyn Storage>,
    first: u64,
    ranges: Vec<Range<u64>>,
    has_gap: bool,
    has_late_heads: bool,
}

impl Part {
    /// Writes it to an archive.
    pub fn put(&self, storage: &dyn Storage) -> Result<(), Error> {
        let mut file = MAGIC.to_vec();
        frame::put(&mut file, Kind::Start, |out| {
            out.push(self.start.version() as u8);
            self.start.encode(out);
        });
        self.heads.iter().for_each(|head| head.put(&mut file));
        self.blocks.iter().for_each(|block| file.extend(block.as_bytes()));
        let Range { start, end } = self.range().expect("a part has a block");
        storage.add(FileName::Part(start, end), &file)
    }

    fn parse(file: &[u8]) -> Option<Self> {
        let mut frames = Fields(file.strip_prefix(MAGIC)?);
        let mut fields = frames.frame(Kind::Start)?;
        let start = Summary::decode(fields.u8()?.into(), &mut fields.0)?;
        let heads = std::iter::from_fn(|| SignedHead::take(&mut frames)).collect();
        let mut blocks = Vec::new();
        while !frames.0.is_empty() {
            blocks.push(Block::from_bytes(frames.bytes(frame::claimed_len(frames.0)?)?.to_vec())?);
        }
        Some(Self { start, blocks, heads })
    }

    /// The records that its blocks claim, if they are cut as they should be.
    fn range(&self) -> Option<Range<u64>> {
        let (start, end) = (self.blocks.first()?.range().start, self.blocks.last()?.range().end);
        let cuts = (start..end).step_by(BLOCK_RECORDS as usize);
        let cuts = cuts.map(|first| first..end.min(first.saturating_add(BLOCK_RECORDS)));
        self.blocks.iter().map(Block::range).eq(cuts).then_some(start..end)
    }
}

impl Parts {
    /// Picks among the files `names` of `storage`, for the segment that starts at `first`.
    pub fn among(names: &[FileName], storage: Arc<dyn Storage>, first: u64) -> Self {
        let all = names.iter().filter_map(|name| match *name {
            FileName::Part(start, end) => Some(start..end),
            _ => None,
        });
        let mut parts =
            Self { storage, first, ranges: Vec::new(), has_gap: false, has_late_heads: false };
        loop {
            let len = parts.end();
            let later = all.clone().filter(|range| range.end > len);
            let joining = later.clone().filter(|range| (first..=len).contains(&range.start));
            let joining = joining.filter(|range| range.end - first < SEGMENT_RECORDS);
            let Some(next) = joining.max_by_key(|range| range.end) else {
                parts.has_gap = later.count() > 0;
                parts.has_late_heads = names.contains(&FileName::LateHeads(len));
                return parts;
            };
            parts.ranges.push(next);
        }
    }

    /// The same, leaving out those that can't be parsed, which are taken out of `names`.
    pub(crate) fn readable_among(
        names: &mut Vec<FileName>,
        storage: Arc<dyn Storage>,
        first: u64,
    ) -> Result<Self, Error> {
        'pick: loop {
            let parts = Self::among(names, Arc::clone(&storage), first);
            for range in &parts.ranges {
                match parts.read(range) {
                    Err(Error::Damaged(_)) => {
                        names.retain(|&name| name != FileName::Part(range.start, range.end));
                        continue 'pick;
                    }
                    other => other.map(drop)?,
                }
            }
            return Ok(parts);
        }
    }

    /// The index after their last record.
    pub fn end(&self) -> u64 {
        self.ranges.last().map_or(self.first, |range| range.end)
    }

    /// The indexes of their records.
    pub(crate) fn range(&self) -> Range<u64> {
        self.first..self.end()
    }

    /// The damage, if some part lies beyond one that is missing.
    pub(crate) fn gap(&self) -> Option<Damage> {
        self.has_gap.then(|| Flaw::Missing.at(self.end()))
    }

    /// Fails if the heads that came after the last part have lost one of their two.
    pub(crate) fn check_late_heads(&self) -> Result<(), Error> {
        match self.late_heads()? {
            Some(heads) if heads.len() < 2 => {
                Err(Flaw::Corrupt("file .late").at(self.end()).into())
            }
            _ => Ok(()),
        }
    }

    fn late_heads(&self) -> Result<Option<Vec<SignedHead>>, Error> {
        let file = self.has_late_heads.then(|| self.storage.read(FileName::LateHeads(self.end())));
        Ok(file.transpose()?.flatten().map(|file| HeadsFile::parse(&file).heads))
    }

    /// Reads the newest.
    pub fn last(&self) -> Result<Option<Part>, Error> {
        self.ranges.last().map(|range| self.read(range)).transpose()
    }

    /// Reads them all, as one part.
    pub(crate) fn joined(&self) -> Result<Part, Error> {
        let mut all = Part { start: Summary::default(), blocks: Vec::new(), heads: Vec::new() };
        for range in &self.ranges {
            let Part { start, blocks, heads } = self.read(range)?;
            all.blocks.retain(|block| block.range().start < range.start);
            all.blocks.extend(blocks);
            all.heads.extend(heads);
            all.start = start;
        }
        all.heads.extend(self.late_heads()?.unwrap_or_default());
        Ok(all)
    }

    /// The file of a segment with their whole blocks, and its index.
    pub(crate) fn segment(&self) -> Result<(Vec<u8>, Index), Error> {
        let (Part { start, blocks, .. }, mut file, mut index) =
            (self.joined()?, Vec::new(), Index::default());
        let whole = blocks.iter().filter(|block| block.range().end <= block_of(self.end()));
        whole.for_each(|block| index.add(&start, block, &mut file));
        Ok((file, index))
    }

    fn read(&self, range: &Range<u64>) -> Result<Part, Error> {
        let file = self.storage.read(FileName::Part(range.start, range.end))?.unwrap_or_default();
        let fits =
            |part: &Part| part.start.len() == self.first && part.range().as_ref() == Some(range);
        Ok(Part::parse(&file).filter(fits).ok_or(Flaw::Corrupt("part").within(range.clone()))?)
    }
}
