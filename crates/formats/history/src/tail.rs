//! The `tail` file: how far the segments reach, then the newer records and heads as they came.
//!
//! Each checkpoint frame supersedes the blocks before it. So the file is nearly always appended to,
//! which takes one flush, where replacing it takes two and frees space on the disk. Each flush
//! ends in padding, and the mark that it succeeded starts the next sector.

use std::collections::BTreeMap;

use qgate_chain::{FORMAT_VERSION, Hash, Summary};
use qgate_durable::Salvaged;

use crate::block::{self, Block};
use crate::error::{Damage, Flaw};
use crate::frame::{self, Fields, Kind};
use crate::head::{SignedHead, Slot};
use crate::records::Records;
use crate::segment::Index;
use crate::{BLOCK_RECORDS, SEGMENT_RECORDS};

const MAGIC: &[u8] = b"qgateTL3";
/// Version 2 has no padding.
const UNPADDED_MAGIC: &[u8] = b"qgateTL2";
/// Version 1 has one checkpoint, in two frames.
const OLD_MAGIC: &[u8] = b"qgateTL1";

/// The contents of a tail file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tail {
    /// The summary of all whole blocks.
    pub(crate) start: Summary,
    /// The blocks of the segment that is still growing.
    pub(crate) index: Index,
    /// Fewer records than make a whole block, in the runs that they came in.
    pub(crate) pieces: Vec<Block>,
    /// Each node's newest head.
    pub(crate) heads: Vec<SignedHead>,
    /// Each node's last head in earlier blocks, until there are enough to move to the heads files.
    pub(crate) older_heads: BTreeMap<Slot, SignedHead>,
    /// By length: the node's own heads at the end of the whole blocks and of each piece. Each is
    /// written before its records, so that no torn write leaves records without one.
    pub(crate) vouchers: BTreeMap<u64, SignedHead>,
}

/// A tail file, as far as it could be read.
pub(crate) struct Parsed {
    pub(crate) tail: Tail,
    pub(crate) records: Records,
    /// How many bytes of the file are sound.
    pub(crate) sound: usize,
    /// How many of those are known to have reached the disk.
    pub(crate) synced: usize,
    /// Whether a flush was begun after those. It may have succeeded, and lost only its mark.
    pub(crate) has_unmarked_flush: bool,
    /// What is wrong with the rest, unless it's only a write that was cut short.
    pub(crate) damage: Option<Damage>,
}

impl Tail {
    /// Reads a file, or returns `None` if not even its header is sound.
    pub(crate) fn parse(file: &[u8]) -> Option<Parsed> {
        let (tail, mut frames) = Self::take_checkpoint(file)?;
        let records = Records::new(tail.start.len(), tail.start.head());
        let mut parsed =
            Parsed { tail, records, sound: 0, synced: 0, has_unmarked_flush: false, damage: None };
        loop {
            parsed.sound = file.len() - frames.0.len();
            if let Some(head) = SignedHead::take(&mut frames) {
                parsed.tail.note_head(&head);
            } else if let Some(voucher) = SignedHead::take_as(Kind::Voucher, &mut frames) {
                parsed.tail.vouchers.insert(voucher.len, voucher);
            } else if frames.frame(Kind::Synced).is_some() {
                (parsed.synced, parsed.has_unmarked_flush) = (file.len() - frames.0.len(), false);
            } else if frames.frame(Kind::Padding).is_some() {
                parsed.has_unmarked_flush = true;
            } else {
                let len = frame::claimed_len(frames.0).unwrap_or(0);
                if let Err(damage) = parsed.add_piece(frames.bytes(len).unwrap_or_default()) {
                    parsed.damage = was_synced(file, parsed.sound).then_some(damage);
                    return Some(parsed);
                }
            }
        }
    }

    /// The same, for a file in which a sector that can't be read is damage wherever it is.
    pub(crate) fn parse_salvaged(file: &Salvaged) -> Option<Parsed> {
        let mut parsed = Self::parse(&file.bytes)?;
        if file.has_holes {
            parsed.damage.get_or_insert(Flaw::Corrupt("tail").at(parsed.records.range().end));
        }
        Some(parsed)
    }

    /// Whether checkpoints may be appended to `file`.
    pub(crate) fn is_current_version(file: &[u8]) -> bool {
        file.starts_with(MAGIC)
    }

    /// A whole file, to be synced before anyone can read it.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut file = MAGIC.to_vec();
        self.put_checkpoint(&mut file);
        self.put_vouchers(&mut file);
        self.put_rest(&mut file);
        file.extend(frame::padding(file.len() as u64));
        file.extend(synced_mark(file.len() as u64));
        file
    }

    /// Appends a checkpoint, and all that follows it.
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        self.put_vouchers(out);
        self.put_checkpoint(out);
        self.put_rest(out);
    }

    /// The voucher for exactly these records, with its signature unchecked.
    pub(crate) fn voucher(&self, len: u64, hash: Hash) -> Option<&SignedHead> {
        self.vouchers.get(&len).filter(|voucher| voucher.hash == hash)
    }

    /// About how much of the file a new one would need.
    pub(crate) fn live_bytes(&self) -> usize {
        const VOUCHER_BYTES: usize = 128;
        let pieces: usize = self.pieces.iter().map(|piece| piece.as_bytes().len()).sum();
        pieces + self.vouchers.len() * VOUCHER_BYTES
    }

    fn put_vouchers(&self, out: &mut Vec<u8>) {
        self.vouchers.values().for_each(|voucher| voucher.put_as(Kind::Voucher, out));
    }

    fn put_checkpoint(&self, out: &mut Vec<u8>) {
        frame::put(out, Kind::Checkpoint, |out| {
            out.push(self.start.version() as u8);
            self.start.encode(out);
            self.index.put(out);
        });
    }

    fn put_rest(&self, out: &mut Vec<u8>) {
        self.pieces.iter().for_each(|piece| out.extend(piece.as_bytes()));
        self.all_heads().for_each(|head| head.put(out));
    }

    /// The state at the last checkpoint that only sound frames precede, and the frames after it.
    fn take_checkpoint(file: &[u8]) -> Option<(Self, Fields<'_>)> {
        let mut tail = Self::default();
        let (version, mut summary, index, rest) = if let Some(old) = file.strip_prefix(OLD_MAGIC) {
            let mut frames = Fields(old);
            (1, frames.frame(Kind::OldCheckpoint)?.0, Some(frames.frame(Kind::Index)?), frames)
        } else {
            let mut frames =
                Fields(file.strip_prefix(MAGIC).or(file.strip_prefix(UNPADDED_MAGIC))?);
            let (mut last, mut rest) = (frames.frame(Kind::Checkpoint)?, frames);
            loop {
                if let Some(head) = SignedHead::take(&mut frames) {
                    tail.note_head(&head);
                } else if let Some(voucher) = SignedHead::take_as(Kind::Voucher, &mut frames) {
                    tail.vouchers.insert(voucher.len, voucher);
                } else if let Some(checkpoint) = frames.frame(Kind::Checkpoint) {
                    (last, rest) = (checkpoint, frames);
                } else if skipped_kinds().all(|kind| frames.frame(kind).is_none()) {
                    break (last.u8()?, last.0, None, rest);
                }
            }
        };
        tail.start = Summary::decode(version.into(), &mut summary)?;
        tail.vouchers = tail.vouchers.split_off(&tail.start.len());
        tail.index = Index::take(index.unwrap_or(Fields(summary)))?;
        (tail.index.records() == tail.start.len() % SEGMENT_RECORDS).then_some((tail, rest))
    }

    pub(crate) fn all_heads(&self) -> impl Iterator<Item = &SignedHead> {
        self.older_heads.values().chain(&self.heads)
    }

    /// Keeps `head` if it's its node's last in its block, and says whether it was.
    pub(crate) fn note_head(&mut self, head: &SignedHead) -> bool {
        let Some(newest) = self.heads.iter_mut().find(|newest| newest.node == head.node) else {
            self.heads.push(head.clone());
            return true;
        };
        let is_newest = newest.len < head.len;
        let older = if is_newest { std::mem::replace(newest, head.clone()) } else { head.clone() };
        let is_kept = older.block() != newest.block()
            && self.older_heads.get(&older.slot()).is_none_or(|kept| kept.len < older.len);
        if is_kept {
            self.older_heads.insert(older.slot(), older);
        }
        is_newest || is_kept
    }
}

impl Parsed {
    fn add_piece(&mut self, bytes: &[u8]) -> Result<(), Damage> {
        let next = self.records.range().end;
        let room = self.tail.start.len() + BLOCK_RECORDS;
        let piece = Block::from_bytes(bytes.to_vec());
        let piece = piece.filter(|piece| piece.range().start == next && piece.range().end < room);
        let piece = piece.ok_or(Flaw::Corrupt("tail").at(next))?;
        self.records.extend(&piece.decode()?)?;
        self.tail.pieces.push(piece);
        Ok(())
    }
}

/// The frame that says, at `offset`, that all before it is on the disk.
pub(crate) fn synced_mark(offset: u64) -> Vec<u8> {
    let mut mark = Vec::new();
    frame::put(&mut mark, Kind::Synced, |out| out.extend(offset.to_be_bytes()));
    mark
}

/// Whether the bytes at `offset` were once safe on the disk, so that no crash explains a flaw.
fn was_synced(file: &[u8], offset: usize) -> bool {
    let len = synced_mark(0).len();
    file.windows(len).enumerate().skip(offset + 1).any(|(at, window)| {
        Fields(window).frame(Kind::Synced).and_then(|mut mark| mark.u64()) == Some(at as u64)
    })
}

/// The frames that a search for the last checkpoint only passes over.
fn skipped_kinds() -> impl Iterator<Item = Kind> {
    [Kind::Synced, Kind::Padding].into_iter().chain((1..=FORMAT_VERSION).map(block::kind_of))
}
