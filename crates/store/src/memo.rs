//! The boot memo: a mapped file that outlives the process but not the machine.
//!
//! It's an array of 64-bit words in the machine's own byte order: a header, then a ring of notes.
//! Each store to it is visible to the next process at once, however this one dies.

use std::collections::HashMap;
use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use memmap2::MmapRaw;
use parking_lot::Mutex;
use qgate_cell::{CellId, Progress};
use qgate_chain::{Answer, DropReason, Hash, Outcome, WriteRef};
use rustix::fs::{FallocateFlags, OFlags};

use crate::error::{Context, Error};
use crate::format::{LogPosition, Owner};

/// The newest note on each write, by cell.
pub(crate) type MemoNotes = HashMap<CellId, Vec<(WriteRef, Progress)>>;

pub(crate) struct Memo {
    map: MmapRaw,
    /// Held while a note is written, so that the ring loses its notes strictly oldest first.
    ring: Mutex<()>,
    /// Keeps a second process of the same node out.
    _lock: File,
}

/// What the memo says of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MemoCheck {
    /// It holds all that was reported as flushed under this boot number.
    Vouched(u64),
    /// It's an older state of the node's log, or another log.
    Behind,
    /// The machine has restarted, or a flush has failed.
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
/// How many notes were ever finished. It has a cache line away from the flush thread's words.
const NOTES: usize = 8;
const HEADER_WORDS: usize = 16;

/// The cell, index, tag and progress, then the answer's bytes.
const NOTE_WORDS: usize = 8;
const ANSWER_BYTES_MAX: usize = 32;
/// At three notes a write, 100 ms of a leader that takes 100,000 writes a second.
const RING_NOTES: u64 = 1 << 15;
const WORDS: usize = HEADER_WORDS + RING_NOTES as usize * NOTE_WORDS;

impl Memo {
    /// Opens the one memo of `owner` in `dir`. It's named for the node and not for the data
    /// folder, so that running on another folder ends its word for this one.
    pub(crate) fn open(dir: &Path, owner: &Owner) -> Result<Self, Error> {
        let user = rustix::process::geteuid().as_raw();
        let name = Hash::ZERO.link(format!("{owner} {user}").as_bytes()).tag();
        let path = dir.join(format!("qgate-{name:016x}.memo"));
        fs::create_dir_all(dir).context("create", dir)?;
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .mode(0o600)
            .custom_flags(OFlags::NOFOLLOW.bits().cast_signed())
            .open(&path);
        let is_private = |found: fs::Metadata| {
            found.is_file()
                && found.uid() == user
                && found.mode() & 0o077 == 0
                && found.nlink() == 1
        };
        let found = file.as_ref().map_or_else(|_| fs::symlink_metadata(&path), File::metadata);
        if found.is_ok_and(|found| !is_private(found)) {
            return Err(Error::MemoExposed(path));
        }
        let file = file.context("open", &path)?;
        // A lock on `file` would last as long as the mapping, which outlives a killed process for
        // as long as anything, such as `ps`, is reading about it in /proc.
        let lock = File::open(&path).context("open", &path)?;
        if !crate::folder::try_lock(&lock, &path)? {
            return Err(Error::AlreadyRunning(owner.clone()));
        }
        // Claims the pages now: a store to a page that the system can't provide is a SIGBUS.
        let bytes = (WORDS * size_of::<u64>()) as u64;
        let was_whole = file.metadata().context("read", &path)?.len() == bytes;
        file.set_len(bytes).context("size", &path)?;
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, bytes).context("size", &path)?;
        let map = MmapRaw::map_raw(&file).context("map", &path)?;
        let memo = Self { map, ring: Mutex::new(()), _lock: lock };

        let kernel = fs::read(KERNEL_BOOT_ID).context("read", Path::new(KERNEL_BOOT_ID))?;
        let stamp = Hash::ZERO.link(LAYOUT.as_bytes()).link(&kernel).tag();
        if !was_whole || memo.load(STAMP) != stamp {
            memo.erase();
            memo.store(NOTES, 0);
            memo.store(STAMP, stamp);
        }
        Ok(memo)
    }

    /// Judges a log that ends at `end`.
    pub(crate) fn check(&self, end: LogPosition) -> MemoCheck {
        let holds_all = (end.run == self.load(RUN) && end.batches >= self.load(BATCHES))
            || (end.run == self.load(NEXT_RUN) && end.run != 0);
        match self.load(BOOT) {
            0 => MemoCheck::Unknown,
            boot if holds_all => MemoCheck::Vouched(boot),
            _ => MemoCheck::Behind,
        }
    }

    /// Extends the memo's word to a run that is about to take over from a vouched one, so that a
    /// crash during start-up costs no recovery.
    pub(crate) fn expect(&self, next: LogPosition) {
        self.store(NEXT_RUN, next.run);
    }

    /// Vouches for the log that ends at `end`, and for no other.
    pub(crate) fn vouch(&self, boot: u64, end: LogPosition) {
        if self.load(BOOT) != boot {
            self.erase();
        }
        self.store(RUN, end.run);
        self.store(BATCHES, end.batches);
        self.store(NEXT_RUN, 0);
        self.store(BOOT, boot);
    }

    pub(crate) fn flushed(&self, end: LogPosition) {
        self.store(BATCHES, end.batches);
    }

    /// Stops vouching for the disk. The notes stay, since they are true whatever the disk holds.
    pub(crate) fn erase(&self) {
        self.store(BOOT, 0);
    }

    pub(crate) fn note(&self, cell: CellId, write: WriteRef, progress: Progress<&[u8]>) {
        let (code, answer) = pack(progress);
        let _writing = self.ring.lock();
        let count = self.load(NOTES);
        let mut slot = self.slot(count).iter();
        let answer = answer
            .chunks(size_of::<u64>())
            .map(|chunk| chunk.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)));
        for (value, word) in
            [cell.0, write.index, write.tag, code].into_iter().chain(answer).zip(&mut slot)
        {
            word.store(value, Release);
        }
        self.store(NOTES, count + 1);
    }

    pub(crate) fn notes(&self) -> MemoNotes {
        let mut newest = HashMap::new();
        for [cell, index, tag, code, answer @ ..] in self.copy_ring() {
            newest.insert((CellId(cell), WriteRef { index, tag }), (code, answer));
        }
        let mut notes = MemoNotes::new();
        for ((cell, write), (code, answer)) in newest {
            let progress = unpack(code, answer.map(u64::to_le_bytes).as_flattened());
            notes.entry(cell).or_default().extend(progress.map(|progress| (write, progress)));
        }
        notes.values_mut().for_each(|notes| notes.sort_unstable_by_key(|note| note.0));
        notes
    }

    /// Oldest first. The event loops may be waiting for the lock, so this does no more than copy.
    fn copy_ring(&self) -> Vec<[u64; NOTE_WORDS]> {
        let _writing = self.ring.lock();
        let count = self.load(NOTES);
        // The very oldest slot may have been half overwritten when the process died.
        let slots = (count.saturating_sub(RING_NOTES - 1)..count).map(|number| self.slot(number));
        slots.map(|slot| std::array::from_fn(|i| slot[i].load(Acquire))).collect()
    }

    fn slot(&self, number: u64) -> &[AtomicU64] {
        &self.words()[HEADER_WORDS + (number % RING_NOTES) as usize * NOTE_WORDS..][..NOTE_WORDS]
    }

    fn load(&self, word: usize) -> u64 {
        self.words()[word].load(Acquire)
    }

    fn store(&self, word: usize, value: u64) {
        self.words()[word].store(value, Release);
    }

    #[expect(unsafe_code, reason = "shared memory has no safe form")]
    fn words(&self) -> &[AtomicU64] {
        let len = self.map.len() / size_of::<u64>();
        // SAFETY: the mapping is page-aligned, writable, this long, and lives as long as `self`.
        // Any bits are a valid word, and all access is atomic. Only this user can open the file.
        unsafe { std::slice::from_raw_parts(self.map.as_mut_ptr().cast(), len) }
    }
}

const QUEUED: u8 = 1;
const SENDING: u8 = 2;
const IN_DOUBT: u8 = 3;
const DROPPED: u8 = 4;
const ECHOED: u8 = 5;
const ANSWERED: u8 = 6;
const ANSWER_UNKNOWN: u8 = 7;

/// A word with the kind, the reason or the answer's length, and the wait; and the answer's bytes.
fn pack(progress: Progress<&[u8]>) -> (u64, &[u8]) {
    let (kind, detail, waited_us, pdu): (u8, u8, u32, &[u8]) = match progress {
        Progress::Queued => (QUEUED, 0, 0, &[]),
        Progress::Sending => (SENDING, 0, 0, &[]),
        Progress::Settled(Outcome::InDoubt) => (IN_DOUBT, 0, 0, &[]),
        Progress::Settled(Outcome::Dropped(reason)) => (DROPPED, reason as u8, 0, &[]),
        Progress::Settled(Outcome::Forwarded { waited_us, answer }) => match answer {
            Answer::Echo => (ECHOED, 0, waited_us, &[]),
            Answer::Pdu(pdu) if pdu.len() <= ANSWER_BYTES_MAX => {
                (ANSWERED, pdu.len() as u8, waited_us, pdu)
            }
            Answer::Pdu(_) | Answer::Unknown => (ANSWER_UNKNOWN, 0, waited_us, &[]),
        },
    };
    (u64::from(kind) | u64::from(detail) << 8 | u64::from(waited_us) << 32, pdu)
}

fn unpack(code: u64, pdu: &[u8]) -> Option<Progress> {
    let (detail, waited_us) = (usize::from((code >> 8) as u8), (code >> 32) as u32);
    let forwarded = |answer| Progress::Settled(Outcome::Forwarded { waited_us, answer });
    Some(match code as u8 {
        QUEUED => Progress::Queued,
        SENDING => Progress::Sending,
        IN_DOUBT => Progress::Settled(Outcome::InDoubt),
        DROPPED => Progress::Settled(Outcome::Dropped(*DropReason::ALL.get(detail)?)),
        ECHOED => forwarded(Answer::Echo),
        ANSWERED => forwarded(Answer::Pdu(pdu.get(..detail)?.into())),
        ANSWER_UNKNOWN => forwarded(Answer::Unknown),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mapping_that_outlives_its_process_keeps_no_successor_out() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Memo::open(dir.path(), &Owner { plant: "test".into(), node: "a".into() });
        let Memo { map: _mapping, _lock: lock, .. } = open().unwrap();
        assert!(matches!(open(), Err(Error::AlreadyRunning(_))));
        drop(lock);
        assert!(open().is_ok());
    }
}
