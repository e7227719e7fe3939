//! The one writer of a cell's history.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;
use std::{fmt, io};

use qgate_chain::{Hash, Record, Summary};

use crate::block::{Block, BlockBuilder, Checked};
use crate::error::{Damage, Error, Flaw, at};
use crate::frame::{self, Kind};
use crate::head::SignedHead;
use crate::heads_file::HeadsFile;
use crate::records::Records;
use crate::snapshot::segments_on;
use crate::storage::{FileName, Folder, Storage};
use crate::tail::{Tail, synced_mark};
use crate::{BLOCK_RECORDS, block_of, segment_of};

/// The tail file is replaced once this much of it is superseded, since every reader reads it whole.
const SUPERSEDED_BYTES_MAX: u64 = 512 << 10;
/// A heads file is replaced whole, so older heads wait in the tail until there are this many.
const OLDER_HEADS_MAX: usize = 48;

/// A cell's history, open for adding to. The caller sees to it that a folder has only one.
///
/// Nothing is durable, or sure to be seen by a [`Snapshot`](crate::Snapshot), before
/// [`sync`](Self::sync). After an [`Error::Io`], drop it and open the folder again.
#[derive(Debug)]
pub struct History {
    pub(crate) folder: Folder,
    pub(crate) tail: Tail,
    summary: Summary,
    /// The length of the tail file, or `None` if the next sync must replace it.
    pub(crate) tail_bytes: Option<u64>,
    /// The next sync must add a checkpoint, once the blocks that it names are durable.
    pub(crate) needs_checkpoint: bool,
    unsynced: BTreeMap<FileName, File>,
    folder_unsynced: bool,
    has_failed: bool,
    signer: Option<Signer>,
}

/// Signs a length and a hash with the node's key.
struct Signer(Box<dyn Fn(u64, Hash) -> SignedHead + Send>);

impl fmt::Debug for Signer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Signer")
    }
}

impl History {
    /// Opens or creates the history in `path`, reading only its tail.
    ///
    /// A write cut short by a crash is dropped quietly. Damage to the tail is returned: the file is
    /// kept as evidence, and the history is now **shorter than it was when last synced**.
    pub fn open(path: &Path) -> Result<(Self, Option<Damage>), Error> {
        let folder = Folder(path.to_owned());
        folder.remove_drafts(Duration::ZERO)?;
        let salvaged = folder.salvage(FileName::Tail)?.unwrap_or_default();
        let Some(parsed) = Tail::parse_salvaged(&salvaged) else { return Self::salvage(folder) };
        let file = salvaged.bytes;
        // A node that started before an archive was copied here has left a tail without records.
        if parsed.records.range().end == 0 && folder.has_archived_files()? {
            folder.remove(FileName::Tail)?;
            return Self::salvage(folder);
        }
        // Damage hides the checkpoints behind it, and the next append would cut off their blocks.
        if parsed.damage.is_some() && segments_reach_beyond(&folder, &parsed.tail)? {
            return Self::salvage(folder);
        }
        let mut history = Self::new(folder, parsed.tail);
        history.fold(&parsed.records);
        if parsed.damage.is_some() {
            history.folder.keep_as_evidence(FileName::Tail)?;
        }
        // A file that might be torn by writing to it is replaced.
        if parsed.sound == file.len()
            && parsed.damage.is_none()
            && Tail::is_current_version(&file)
            && !parsed.has_unmarked_flush
        {
            history.tail_bytes = Some(file.len() as u64);
            // What follows the last mark may be in the page cache alone. Flushing it is not enough:
            // if a flush has failed, Linux takes those pages for clean. So it's written again.
            if parsed.synced < file.len() {
                let (offset, rest) = (parsed.synced as u64, &file[parsed.synced..]);
                history.write(FileName::Tail, offset, rest)?;
            }
        }
        history.folder_unsynced = true;
        history.sync()?;
        Ok((history, parsed.damage))
    }

    /// The fold of every record added so far.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// Each node's newest head.
    pub fn newest_heads(&self) -> &[SignedHead] {
        &self.tail.heads
    }

    /// From now on, has `sign` vouch for all that is added. So only records that the cell has
    /// committed may be, and they vouch for all before them. Stored vouchers count if `is_genuine`.
    pub fn vouch_with(
        &mut self,
        sign: impl Fn(u64, Hash) -> SignedHead + Send + 'static,
        is_genuine: impl Fn(&SignedHead) -> bool,
    ) {
        self.signer = Some(Signer(Box::new(sign)));
        if self.voucher().is_some_and(|voucher| !is_genuine(voucher)) {
            self.tail.vouchers.remove(&self.summary.len());
        }
    }

    /// Whether a node's key shows that a node put all these records here.
    pub fn is_vouched(&self) -> bool {
        self.summary.is_empty() || self.voucher().is_some()
    }

    /// Vouches for the records that it holds, which the caller has other evidence for.
    pub fn vouch(&mut self) -> Result<(), Error> {
        if self.is_vouched() { Ok(()) } else { self.change(Self::add_voucher) }
    }

    fn voucher(&self) -> Option<&SignedHead> {
        self.tail.voucher(self.summary.len(), self.summary.head())
    }

    fn add_voucher(&mut self) -> Result<(), Error> {
        let (len, hash) = (self.summary.len(), self.summary.head());
        let Some(voucher) = self.signer.as_ref().map(|sign| sign.0(len, hash)) else {
            return Ok(());
        };
        let mut frame = Vec::new();
        voucher.put_as(Kind::Voucher, &mut frame);
        self.tail.vouchers.insert(len, voucher);
        self.append_to_tail(&frame)
    }

    /// Adds the committed records that come next, however many.
    pub fn append<B: AsRef<[u8]>>(
        &mut self,
        bodies: impl IntoIterator<Item = B>,
    ) -> Result<(), Error> {
        let mut bodies = bodies.into_iter().peekable();
        while bodies.peek().is_some() {
            let mut run = Records::new(self.summary.len(), self.summary.head());
            bodies.by_ref().take(self.room()).try_for_each(|body| run.push(body.as_ref()))?;
            self.append_linked(run.iter().map(|linked| (linked.hash, linked.body)))?;
        }
        Ok(())
    }

    /// The same, for records whose hashes this process has already computed.
    pub fn append_linked<'a>(
        &mut self,
        records: impl IntoIterator<Item = (Hash, &'a [u8])>,
    ) -> Result<(), Error> {
        self.change(|history| {
            let mut records = records.into_iter();
            loop {
                let run: Vec<_> = records.by_ref().take(history.room()).collect();
                if run.is_empty() {
                    return Ok(());
                }
                history.add_run(&run)?;
            }
        })
    }

    /// Checks a peer's block and adds those of its records that are new. It may overlap the end of
    /// this history. [`Error::Damaged`] means that the block is at fault and nothing has changed.
    pub fn install(&mut self, block: &Block) -> Result<(), Error> {
        self.install_checked(&block.clone().check()?).map(drop)
    }

    /// The same, for a block that another thread has checked. Says whether its records are known to
    /// be this chain's, which they aren't if it lies wholly before the end.
    pub fn install_checked(&mut self, checked: &Checked) -> Result<bool, Error> {
        let (block, records, len) = (checked.block(), checked.records(), self.summary.len());
        if block.range().end < len {
            return Ok(false);
        }
        if records.head_at(len) != Some(self.summary.head()) {
            return Err(Flaw::Unlinked.at(len).into());
        }
        if len == block_of(len) && block.range() == (len..len + BLOCK_RECORDS) {
            self.fold(records);
            self.change(|history| history.add_whole(block))?;
        } else {
            let new = records.iter().filter(|linked| linked.index >= len);
            self.append_linked(new.map(|linked| (linked.hash, linked.body)))?;
        }
        Ok(true)
    }

    /// Jumps ahead to a peer's [`Snapshot::summary_at`](crate::Snapshot::summary_at), because the
    /// records before it have been archived.
    ///
    /// Nothing here shows that `start` follows from this history. So its sealed segments are left for
    /// the archiver to compare, and the rest is moved into the folder `evidence`, unless it's empty.
    pub fn skip_to(&mut self, start: Summary, evidence: &Path) -> Result<(), Error> {
        if start.len() != segment_of(start.len()) || start.len() < self.summary.len() {
            return Err(Flaw::Misplaced.at(start.len()).into());
        }
        let unsealed = segment_of(self.summary.len());
        if !self.summary.is_empty() {
            self.sync()?;
            self.move_older_heads()?;
            let names = [FileName::Tail, FileName::Segment(unsealed), FileName::Heads(unsealed)];
            self.folder.link_into(evidence, &names)?;
        }
        self.folder.mark_released(start.len())?;
        self.summary = start.clone();
        (self.tail, self.tail_bytes) = (Tail { start, ..Tail::default() }, None);
        self.vouch()?;
        self.sync()?;
        self.folder.remove_segment(unsealed)
    }

    /// The stored heads that cover more than `len` records.
    pub fn heads_beyond(&self, len: u64) -> Result<Vec<SignedHead>, Error> {
        let mut heads = Vec::from_iter(self.tail.all_heads().cloned());
        for name in self.folder.list()? {
            if matches!(name, FileName::Heads(first) if first >= segment_of(len)) {
                heads.extend(self.heads_in(name)?);
            }
        }
        heads.retain(|head| head.len > len);
        Ok(heads)
    }

    fn heads_in(&self, name: FileName) -> Result<Vec<SignedHead>, Error> {
        Ok(HeadsFile::parse(&self.folder.salvage(name)?.unwrap_or_default().bytes).heads)
    }

    /// Takes heads whose records are lost out of their files, after copying those as evidence.
    pub fn retire_heads(&mut self, lost: &[SignedHead]) -> Result<(), Error> {
        self.sync()?;
        self.set_aside_later_blocks()?;
        for name in BTreeSet::from_iter(lost.iter().map(|head| FileName::Heads(head.segment()))) {
            let (stored, mut file) = (self.heads_in(name)?, Vec::new());
            if stored.iter().any(|head| lost.contains(head)) {
                stored.iter().filter(|it| !lost.contains(it)).for_each(|it| it.put(&mut file));
                self.folder.keep_as_evidence(name)?;
                self.folder.put(name, &file)?;
            }
        }
        self.folder.keep_as_evidence(FileName::Tail)?;
        let kept = Vec::from_iter(self.tail.all_heads().filter(|it| !lost.contains(it)).cloned());
        (self.tail.heads, self.tail.older_heads) = Default::default();
        kept.iter().for_each(|head| _ = self.tail.note_head(head));
        self.tail_bytes = None;
        self.sync()
    }

    /// Stores heads whose signatures the caller has checked, in any order. Add a head only after
    /// its records are durable in this node's folder: a head beyond them is proof of a cut.
    ///
    /// Each node's last head in each block is kept. Later heads cover earlier records, so more
    /// would only narrow down where a rewrite began.
    pub fn add_heads(&mut self, heads: &[SignedHead]) -> Result<(), Error> {
        let mut news: Vec<_> = heads.iter().filter(|head| self.tail.note_head(head)).collect();
        if self.tail.older_heads.len() >= OLDER_HEADS_MAX {
            self.move_older_heads()?;
            news.retain(|head| self.tail.heads.contains(head));
        }
        let mut frames = Vec::new();
        news.iter().for_each(|head| head.put(&mut frames));
        if frames.is_empty() { Ok(()) } else { self.append_to_tail(&frames) }
    }

    /// Makes all that was added durable. Free if nothing was.
    pub fn sync(&mut self) -> Result<(), Error> {
        self.change(Self::flush)
    }

    /// Fails if a change has failed partway. The summary may then be ahead of the disk for good.
    pub fn check_intact(&self) -> Result<(), Error> {
        let error = || at(&self.folder)(io::Error::other("an earlier write failed"));
        if self.has_failed { Err(error()) } else { Ok(()) }
    }

    fn change(&mut self, work: impl FnOnce(&mut Self) -> Result<(), Error>) -> Result<(), Error> {
        self.check_intact()?;
        work(self).inspect_err(|_| self.has_failed = true)
    }

    fn flush(&mut self) -> Result<(), Error> {
        let live = self.tail.live_bytes();
        self.tail_bytes.take_if(|len| *len > live as u64 + SUPERSEDED_BYTES_MAX);
        let mut appended = self.unsynced.remove(&FileName::Tail);
        for (name, file) in std::mem::take(&mut self.unsynced) {
            file.sync_data().map_err(at(self.folder.path(name).display()))?;
        }
        if std::mem::take(&mut self.folder_unsynced) {
            self.folder.sync()?;
        }
        if std::mem::take(&mut self.needs_checkpoint) {
            let mut frames = Vec::new();
            self.tail.put(&mut frames);
            self.append_to_tail(&frames)?;
            appended = self.unsynced.remove(&FileName::Tail);
        }
        match (self.tail_bytes, appended) {
            (None, _) => {
                let file = self.tail.to_bytes();
                self.folder.put(FileName::Tail, &file)?;
                self.tail_bytes = Some(file.len() as u64);
            }
            (Some(len), Some(file)) => {
                let padding = frame::padding(len);
                self.append_to_tail(&padding)?;
                file.sync_data().map_err(at(self.folder.path(FileName::Tail).display()))?;
                // The mark tells damage from a torn write. It needn't be durable itself.
                self.append_to_tail(&synced_mark(len + padding.len() as u64))?;
                self.unsynced.clear();
            }
            (Some(_), None) => {}
        }
        Ok(())
    }

    pub(crate) fn new(folder: Folder, tail: Tail) -> Self {
        let (summary, unsynced) = (tail.start.clone(), BTreeMap::new());
        Self {
            folder,
            tail,
            summary,
            tail_bytes: None,
            needs_checkpoint: false,
            unsynced,
            folder_unsynced: false,
            has_failed: false,
            signer: None,
        }
    }

    /// How many more records the current block takes.
    fn room(&self) -> usize {
        (BLOCK_RECORDS - self.summary.len() % BLOCK_RECORDS) as usize
    }

    /// Adds the next records, which don't cross the end of a block.
    fn add_run(&mut self, run: &[(Hash, &[u8])]) -> Result<(), Error> {
        let ends_block = run.len() == self.room();
        let pieces = self.tail.pieces.iter().filter(|_| ends_block);
        let earlier: Vec<Records> = pieces.map(Block::decode).collect::<Result<_, _>>()?;
        let start = if ends_block { &self.tail.start } else { &self.summary };
        let mut builder = BlockBuilder::new(start.len(), start.head());
        for linked in earlier.iter().flat_map(Records::iter) {
            builder.push(linked.record(), linked.body, linked.hash);
        }
        for &(hash, body) in run {
            let flaw = |error| Flaw::Body(error).at(self.summary.len());
            let record = Record::decode(body).map_err(flaw)?;
            self.summary.apply(&record, hash);
            builder.push(record, body, hash);
        }
        let block = builder.finish(ends_block);
        if ends_block {
            return self.add_whole(&block);
        }
        self.add_voucher()?;
        self.append_to_tail(block.as_bytes())?;
        self.tail.pieces.push(block);
        Ok(())
    }

    pub(crate) fn fold(&mut self, records: &Records) {
        records.iter().for_each(|linked| self.summary.apply(&linked.record(), linked.hash));
    }

    /// Writes the block that ends where the summary does, and starts a new tail behind it.
    fn add_whole(&mut self, block: &Block) -> Result<(), Error> {
        let name = FileName::Segment(segment_of(block.range().start));
        if self.tail.index.needs_padding() {
            self.pad_segment(name)?;
        }
        let (offset, mut bytes) = (self.tail.index.end(), Vec::new());
        self.tail.index.add(&self.tail.start, block, &mut bytes);
        self.write(name, offset, &bytes)?;
        self.tail.start.clone_from(&self.summary);
        (self.tail.pieces, self.tail.vouchers) = Default::default();
        self.needs_checkpoint = true;
        self.add_voucher()?;
        if self.tail.index.is_full() {
            self.tail.index = Default::default();
            // Bounds the open files and the dirty pages of a long catch-up.
            self.sync()?;
        }
        Ok(())
    }

    /// Replaces a segment that an older release began with a copy that is safe to add to.
    fn pad_segment(&mut self, name: FileName) -> Result<(), Error> {
        let mut file = self.folder.salvage(name)?.unwrap_or_default().bytes;
        file.resize(self.tail.index.end() as usize, 0);
        self.tail.index.pad(&mut file);
        self.folder.put(name, &file)
    }

    /// Moves the older heads from the tail into their segments' files, durably.
    fn move_older_heads(&mut self) -> Result<(), Error> {
        let released = self.folder.released()?;
        let mut older: Vec<_> = self.tail.older_heads.values().collect();
        older.retain(|head| head.segment() >= released);
        for heads in older.chunk_by(|a, b| a.segment() == b.segment()) {
            let name = FileName::Heads(heads[0].segment());
            let mut file = self.folder.salvage(name)?.unwrap_or_default().bytes;
            let stored = HeadsFile::parse(&file);
            let slots: foldhash::HashSet<_> = stored.heads.iter().map(SignedHead::slot).collect();
            file.truncate(stored.end);
            let news = heads.iter().filter(|head| !slots.contains(&head.slot()));
            news.for_each(|head| head.put(&mut file));
            if file.len() > stored.end {
                self.folder.put(name, &file)?;
            }
        }
        self.tail.older_heads.clear();
        Ok(())
    }

    fn append_to_tail(&mut self, frames: &[u8]) -> Result<(), Error> {
        let Some(len) = self.tail_bytes.filter(|_| !self.needs_checkpoint) else { return Ok(()) };
        self.tail_bytes = Some(len + frames.len() as u64);
        // Heads come three times a second, and opening the file costs more than adding one.
        match self.unsynced.get(&FileName::Tail) {
            Some(file) => (file.write_all_at(frames, len))
                .map_err(|error| at(self.folder.path(FileName::Tail).display())(error)),
            None => self.write(FileName::Tail, len, frames),
        }
    }

    fn write(&mut self, name: FileName, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        let file = self.folder.write_at(name, offset, bytes)?;
        self.unsynced.entry(name).or_insert(file);
        self.folder_unsynced |= offset == 0;
        Ok(())
    }
}

/// Whether the folder's segments hold more than `tail` accounts for.
fn segments_reach_beyond(folder: &Folder, tail: &Tail) -> Result<bool, Error> {
    let Some(&last) = segments_on(folder)?.last() else { return Ok(false) };
    let size = folder.open(FileName::Segment(last))?.map_or(0, |blob| blob.size());
    Ok((last, size) > (segment_of(tail.start.len()), tail.index.end()))
}
