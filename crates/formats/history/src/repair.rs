//! Putting damaged files right. Each is first copied into the subfolder `damaged`.

use std::io::ErrorKind;
use std::sync::Arc;

use qgate_chain::Summary;

use crate::block::Block;
use crate::error::{Damage, Error, Flaw};
use crate::frame::{Fields, Kind};
use crate::heads_file::HeadsFile;
use crate::part::{Part, Parts};
use crate::segment::{Index, read_frame, read_start};
use crate::snapshot::{Snapshot, follows, segments_on};
use crate::storage::{Blob, FileName, Folder, Storage, parse_released};
use crate::tail::Tail;
use crate::writer::History;
use crate::{BLOCK_RECORDS, SEGMENT_RECORDS, segment_of};

impl History {
    /// Rewrites a damaged segment from a peer's copy.
    ///
    /// `start` is the peer's [`Snapshot::summary_at`] the [`Damage::segment`], and `blocks` are
    /// peers' blocks from there on. The first sound one for each place is used, or else the local one. The result must lead to
    /// the hash that the local history goes on from, so a peer can't slip in other records:
    /// [`Error::Damaged`] means that its copy is no good, and nothing has changed.
    pub fn repair(&mut self, start: &Summary, blocks: &[Block]) -> Result<(), Error> {
        self.sync()?;
        let first = start.len();
        if first != segment_of(first) || first >= self.tail.start.len() {
            return Err(Flaw::Misplaced.at(first).into());
        }
        let end = self.tail.start.len().min(first + SEGMENT_RECORDS);
        let local = Snapshot::open(&self.folder.0)?;
        let (mut index, mut file, mut head) = (Index::default(), Vec::new(), start.head());
        for at in (first..end).step_by(BLOCK_RECORDS as usize) {
            let offered = blocks.iter().filter(|block| block.range() == (at..at + BLOCK_RECORDS));
            let mut sound = offered.filter_map(|block| block.clone().check().ok());
            let checked = match sound.find(|checked| checked.records().prev() == head) {
                Some(checked) => checked,
                None => local.segment(first)?.block(at)?.check()?,
            };
            follows(checked.records().prev(), head, at)?;
            head = checked.records().head();
            index.add(start, checked.block(), &mut file);
        }
        follows(local.summary_at(end)?.head(), head, end)?;

        self.folder.keep_as_evidence(FileName::Segment(first))?;
        self.folder.put(FileName::Segment(first), &file)?;
        if !index.is_full() && index != self.tail.index {
            // The peer's zstd may pack the same records into other lengths.
            self.tail.index = index;
            self.tail_bytes = None;
        }
        self.sync()
    }

    /// Compares the tail file with what is in memory, and rewrites it if they differ.
    pub fn mend_tail(&mut self) -> Result<Option<Damage>, Error> {
        if self.needs_checkpoint {
            self.sync()?;
        }
        let file = self.folder.salvage(FileName::Tail)?.unwrap_or_default();
        let damage = match Tail::parse_salvaged(&file) {
            Some(parsed) if parsed.damage.is_some() => parsed.damage,
            Some(parsed)
                if parsed.tail.start == self.tail.start
                    && parsed.tail.index == self.tail.index
                    && parsed.tail.pieces == self.tail.pieces
                    && Some(parsed.sound as u64) == self.tail_bytes =>
            {
                return Ok(None);
            }
            _ => Some(Flaw::Corrupt("tail").within(self.tail.start.len()..self.summary().len())),
        };
        self.folder.keep_as_evidence(FileName::Tail)?;
        self.tail_bytes = None;
        self.sync()?;
        Ok(damage)
    }

    /// Rewrites a segment's heads file with those that are still sound, if it's damaged.
    pub fn mend_heads(&mut self, first: u64) -> Result<Option<Damage>, Error> {
        let name = FileName::Heads(first);
        let salvaged = self.folder.salvage(name)?.unwrap_or_default();
        let mut stored = HeadsFile::parse(&salvaged.bytes);
        stored.is_damaged |= salvaged.has_holes;
        let Some(damage) = stored.damage(first) else { return Ok(None) };
        let mut file = Vec::new();
        stored.heads.iter().for_each(|head| head.put(&mut file));
        self.folder.keep_as_evidence(name)?;
        self.folder.put(name, &file)?;
        Ok(Some(damage))
    }

    /// Rewrites the file `released` if it's damaged or closed to this user. The history then starts
    /// at the oldest segment from which none is missing.
    pub fn mend_released(&mut self) -> Result<Option<Damage>, Error> {
        match self.folder.salvage(FileName::Released) {
            Ok(None) => return Ok(None),
            Ok(Some(file)) if parse_released(&file.bytes).is_some() => return Ok(None),
            Ok(Some(_)) => self.folder.keep_as_evidence(FileName::Released)?,
            Err(Error::Io { cause, .. }) if cause.kind() == ErrorKind::PermissionDenied => {}
            Err(error) => return Err(error),
        }
        let (held, mut first) = (segments_on(&self.folder)?, segment_of(self.tail.start.len()));
        while first > 0 && held.contains(&(first - SEGMENT_RECORDS)) {
            first -= SEGMENT_RECORDS;
        }
        self.folder.put_released(first)?;
        Ok(Some(Flaw::Corrupt("file `released`").at(first)))
    }

    /// Moves the segments that lie wholly beyond its end to `damaged`, and says where each began. A
    /// restore over newer files leaves such, and a later salvage would take up their chain.
    pub fn set_aside_later_segments(&self) -> Result<Vec<u64>, Error> {
        let later = segments_on(&self.folder)?.split_off(&(self.tail.start.len() + 1));
        for &first in &later {
            self.folder.remove(FileName::Contents(first))?;
            self.folder.remove(FileName::Values(first))?;
            self.folder.move_to_evidence(FileName::Segment(first))?;
        }
        Ok(Vec::from_iter(later))
    }

    /// The same for any blocks beyond its end in the growing segment. A mere crash leaves such blocks
    /// too, so this is for when records are known to be lost.
    pub(crate) fn set_aside_later_blocks(&self) -> Result<(), Error> {
        let (name, end) =
            (FileName::Segment(segment_of(self.tail.start.len())), self.tail.index.end());
        let file = self.folder.salvage(name)?.unwrap_or_default().bytes;
        match end as usize {
            end if file.len() <= end => Ok(()),
            0 => self.folder.move_to_evidence(name),
            end => self
                .folder
                .keep_as_evidence(name)
                .and_then(|()| self.folder.put(name, &file[..end])),
        }
    }

    /// Opens a folder without a usable tail: a new one, one to rebuild from its last segment, or a
    /// copy of an archive.
    pub(crate) fn salvage(folder: Folder) -> Result<(Self, Option<Damage>), Error> {
        let mut names = folder.list()?;
        names.sort_unstable();
        folder.keep_as_evidence(FileName::Tail)?;
        let mut history = Self::new(folder.clone(), Tail::default());
        for &name in names.iter().rev() {
            let FileName::Segment(first) = name else { continue };
            let Some(file) = folder.salvage(name)? else { continue };
            folder.keep_as_evidence(name)?;
            let Ok((start, offset)) = read_start(first, &file.bytes) else { continue };
            history = Self::new(folder, Tail { start, ..Tail::default() });
            history.adopt_blocks(&file.bytes, offset)?;
            break;
        }
        let was_used = !names.is_empty();
        let parts = history.find_parts(&mut names)?;
        // With an archive too large for a node, only its newest files are restored. The mark comes
        // before the tail, after which nothing would show that this was a restore.
        if !names.contains(&FileName::Tail) && !names.contains(&FileName::Released) {
            let oldest = segments_on(&history.folder)?.first().copied();
            let first = oldest.unwrap_or(u64::MAX).min(segment_of(history.summary().len()));
            if first > 0 {
                history.folder.put_released(first)?;
            }
        }
        history.adopt_parts(&parts, &names)?;
        let damage = was_used.then(|| Flaw::Corrupt("tail").at(history.summary().len()));
        Ok((history, damage))
    }

    /// Picks the readable parts that follow. A history with no segment starts where the newest do.
    fn find_parts(&mut self, names: &mut Vec<FileName>) -> Result<Parts, Error> {
        let storage = Arc::new(self.folder.clone());
        let starts = names.iter().filter_map(|name| match *name {
            FileName::Part(start, _) if start == segment_of(start) => Some(start),
            _ => None,
        });
        let newest = starts.max().filter(|_| self.summary().is_empty());
        let first = newest.unwrap_or(segment_of(self.summary().len()));
        let parts = Parts::readable_among(names, storage, first)?;
        if let Some(Part { start, .. }) = parts.last()?.filter(|_| first > self.summary().len()) {
            *self = Self::new(self.folder.clone(), Tail { start, ..Tail::default() });
        }
        Ok(parts)
    }

    /// Takes the records and heads of `parts` as far as they are sound, durably, and removes the
    /// files among `names` that have nothing more. The others stay as evidence.
    fn adopt_parts(&mut self, parts: &Parts, names: &[FileName]) -> Result<(), Error> {
        let Part { blocks, mut heads, .. } = parts.joined()?;
        match blocks.iter().try_for_each(|block| self.install(block)) {
            Err(Error::Damaged(_)) => {}
            other => other?,
        }
        let len = self.summary().len();
        heads.retain(|head| head.len <= len);
        self.add_heads(&heads)?;
        self.sync()?;
        let is_taken = |name: &&_| matches!(**name, FileName::Part(_, end) if end <= len);
        names.iter().filter(is_taken).try_for_each(|&name| self.folder.remove(name))
    }

    /// Takes the sound blocks from `offset` on, and leaves only those in their segment.
    fn adopt_blocks(&mut self, segment: &dyn Blob, mut offset: u64) -> Result<(), Error> {
        let (start, mut file) = (self.tail.start.clone(), Vec::new());
        while !self.tail.index.is_full() {
            let frame = read_frame(segment, offset)?;
            offset += frame.len() as u64;
            if Fields(&frame).frame(Kind::Padding).is_some() {
                continue;
            }
            let (len, head) = (self.summary().len(), self.summary().head());
            let Some(Ok(checked)) = Block::from_bytes(frame).map(Block::check) else { break };
            let records = checked.records();
            if records.range() != (len..len + BLOCK_RECORDS) || records.prev() != head {
                break;
            }
            self.fold(records);
            self.tail.index.add(&start, checked.block(), &mut file);
        }
        if self.tail.index.is_full() {
            self.tail.index = Index::default();
        }
        self.tail.start = self.summary().clone();
        if file.is_empty() {
            Ok(())
        } else {
            self.folder.put(FileName::Segment(start.len()), &file)
        }
    }
}
