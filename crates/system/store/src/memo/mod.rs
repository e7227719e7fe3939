//! The boot memo: a mapped file that outlives the process but not the machine.
//!
//! It's an array of 64-bit words in the machine's own byte order: a header, then a ring of notes
//! for each writer. A second file has its [promises].

mod mapping;
mod notes;
mod promises;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

pub(crate) use notes::MemoNotes;
use qgate_cell::{CellId, Progress};
use qgate_chain::{Hash, WriteRef};
use qgate_priority::Mutex;

use self::mapping::Mapping;
use self::notes::{RING_WORDS, Ring};
use self::promises::Promises;
use crate::error::{Context, Error};
use crate::format::{LogPosition, Owner};
use crate::lineage::Lineage;

/// Where a node's memo is, and the file that is there now.
pub(crate) struct MemoPlace {
    dir: PathBuf,
    owner: Owner,
    current: Mutex<Arc<Memo>>,
    promises: Mutex<Promises>,
    /// Where this process's run of the log began, once it has.
    start: LogPosition,
}

pub(crate) struct Memo {
    mapping: Mapping,
    is_replaced: AtomicBool,
}

/// What the memo says of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MemoCheck {
    /// It holds all that was reported as flushed under this boot number.
    Vouched(u64),
    /// It is of the last run, and lacks something that was reported as flushed.
    Behind,
    /// The machine has restarted, a flush has failed, or the memo last saw another run.
    Unknown,
}

/// Changes with the layout. A memo of another layout is started afresh.
const LAYOUT: &str = "qgate memo 1";
const KERNEL_BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// A digest of [`LAYOUT`] and the kernel's boot id, in case the file has outlived a reboot.
const STAMP: usize = 0;
/// Zero while the memo vouches for nothing.
const BOOT: usize = 1;
const RUN: usize = 2;
/// How many batches of that run were reported as flushed.
const BATCHES: usize = 3;
const NEXT_RUN: usize = 4;
/// The last run of a program that signs its log. Earlier releases leave this word alone.
const SIGNED_RUN: usize = 5;
const HEADER_WORDS: usize = 8;
/// A ring follows the count of its notes, which has a cache line of its own.
const COUNT_WORDS: usize = 8;
const WRITER_WORDS: usize = COUNT_WORDS + RING_WORDS;

impl MemoPlace {
    pub(crate) fn open(dir: PathBuf, owner: Owner, writers: usize) -> Result<Self, Error> {
        let memo = Memo::open(&dir, &owner, writers)?;
        let promises = Promises::open(&dir, &owner)?;
        match memo.load(RUN) {
            0 => promises.clear(),
            run => promises.settle(run, memo.load(BATCHES)),
        }
        let (current, promises) = (Mutex::new(Arc::new(memo)), Mutex::new(promises));
        Ok(Self { dir, owner, current, promises, start: LogPosition::default() })
    }

    pub(crate) fn current(&self) -> Arc<Memo> {
        Arc::clone(&self.current.lock())
    }

    /// Vouches for this process's run, which begins at `start`.
    pub(crate) fn begin(&mut self, boot: u64, start: LogPosition, is_signed: bool) {
        self.start = start;
        self.current().store(SIGNED_RUN, if is_signed { start.run } else { 0 });
        self.current().vouch(boot, start);
    }

    /// Notes that the node takes part in `cell` in this run, so that any other log is behind.
    pub(crate) fn promise(&self, cell: CellId) {
        self.promises.lock().note(cell, self.start.run);
    }

    /// Whether the log that ends at `end` doesn't continue the last one that took part in `cell`.
    pub(crate) fn is_behind_in(&self, cell: CellId, end: LogPosition, lineage: &Lineage) -> bool {
        self.promises.lock().is_broken(cell, end, lineage)
    }

    /// Makes the memo anew if it has been deleted, as logind does when its user logs out. Only the
    /// flush thread may call this, since the log must end at `end` throughout.
    pub(crate) fn renew(&self, end: LogPosition) -> Result<Arc<Memo>, Error> {
        if self.current().mapping.is_deleted() {
            let new = Arc::new(Memo::open(&self.dir, &self.owner, self.current().rings())?);
            // Another process may have left this file, and its notes would pass for the newest.
            new.forget_notes();
            let mut current = self.current.lock();
            new.store(SIGNED_RUN, current.load(SIGNED_RUN));
            new.vouch(current.load(BOOT), end);
            std::mem::replace(&mut *current, new).is_replaced.store(true, Release);
        }
        self.promises.lock().renew(&self.dir, &self.owner)?;
        Ok(self.current())
    }

    /// Stops vouching for the disk. The notes stay, since they are true whatever the disk holds.
    pub(crate) fn erase(&self) {
        self.current.lock().store(BOOT, 0);
    }
}

impl Memo {
    fn open(dir: &Path, owner: &Owner, writers: usize) -> Result<Self, Error> {
        let mapping = Mapping::open(dir, owner, "memo", HEADER_WORDS + writers * WRITER_WORDS)?;
        let memo = Self { mapping, is_replaced: AtomicBool::new(false) };
        let kernel = fs::read(KERNEL_BOOT_ID).context("read", Path::new(KERNEL_BOOT_ID))?;
        let stamp = Hash::ZERO.link(LAYOUT.as_bytes()).link(&kernel).tag();
        if memo.load(STAMP) != stamp {
            [BOOT, RUN].into_iter().for_each(|word| memo.store(word, 0));
            memo.forget_notes();
            memo.store(STAMP, stamp);
        }
        Ok(memo)
    }

    /// Checks a log that ends at `end`.
    pub(crate) fn check(&self, end: LogPosition) -> MemoCheck {
        let holds_all = (end.run == self.load(RUN) && end.batches >= self.load(BATCHES))
            || (end.run == self.load(NEXT_RUN) && end.run != 0);
        match self.load(BOOT) {
            0 => MemoCheck::Unknown,
            boot if holds_all => MemoCheck::Vouched(boot),
            _ if end.run == self.load(RUN) => MemoCheck::Behind,
            _ => MemoCheck::Unknown,
        }
    }

    /// Whether the log that ends at `end` is known to have been written with signatures.
    pub(crate) fn was_signed(&self, end: LogPosition) -> bool {
        end.run != 0 && end.run == self.load(SIGNED_RUN)
    }

    /// Extends the memo's word to a run that is about to take over from a vouched one, so that a
    /// crash during start-up costs no recovery.
    pub(crate) fn expect(&self, next: LogPosition) {
        self.store(NEXT_RUN, next.run);
    }

    /// Vouches for the log that ends at `end`, and for no other.
    pub(crate) fn vouch(&self, boot: u64, end: LogPosition) {
        if self.load(BOOT) != boot {
            self.store(BOOT, 0);
        }
        self.store(RUN, end.run);
        self.store(BATCHES, end.batches);
        self.store(NEXT_RUN, 0);
        self.store(BOOT, boot);
    }

    pub(crate) fn flushed(&self, end: LogPosition) {
        self.store(BATCHES, end.batches);
    }

    /// Whether [`MemoPlace::renew`] has made a newer memo. That one starts without notes, which is
    /// safe: a write's notes may be forgotten, as long as the older ones go first.
    pub(crate) fn is_replaced(&self) -> bool {
        self.is_replaced.load(Acquire)
    }

    /// An earlier process may have had more writers than this one.
    pub(crate) fn rings(&self) -> usize {
        (self.mapping.words().len() - HEADER_WORDS) / WRITER_WORDS
    }

    pub(crate) fn note(
        &self,
        ring: usize,
        cell: CellId,
        write: WriteRef,
        progress: Progress<&[u8]>,
        era: Option<u64>,
    ) {
        self.ring(ring).push(cell, write, progress, era);
    }

    /// Only the writer that appended a write makes notes on it, so no two rings disagree.
    pub(crate) fn notes(&self) -> MemoNotes {
        let mut notes = MemoNotes::new();
        (0..self.rings()).for_each(|ring| self.ring(ring).add_newest(&mut notes));
        notes.values_mut().for_each(|cell| cell.writes.sort_unstable_by_key(|note| note.0));
        notes
    }

    fn forget_notes(&self) {
        (0..self.rings()).for_each(|ring| self.ring(ring).count.store(0, Release));
    }

    fn ring(&self, ring: usize) -> Ring<'_> {
        let words = &self.mapping.words()[HEADER_WORDS + ring * WRITER_WORDS..][..WRITER_WORDS];
        Ring { count: &words[0], words: &words[COUNT_WORDS..] }
    }

    fn load(&self, word: usize) -> u64 {
        self.mapping.words()[word].load(Acquire)
    }

    fn store(&self, word: usize, value: u64) {
        self.mapping.words()[word].store(value, Release);
    }
}
