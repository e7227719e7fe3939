//! The memo's ring of notes on how far the node got with each write.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use qgate_cell::{CellId, Lateness, Progress};
use qgate_chain::{Answer, DropReason, Outcome, WriteRef};

pub(crate) type MemoNotes = HashMap<CellId, CellNotes>;

#[derive(Default)]
pub(crate) struct CellNotes {
    /// The newest note on each write.
    pub(crate) writes: Vec<(WriteRef, Progress)>,
    /// The latest era among those that say that a write wasn't sent.
    pub(crate) era: u64,
}

/// The cell, index, tag and progress, then the era or a mark, and the answer's bytes.
const NOTE_WORDS: usize = 8;
const ANSWER_BYTES_MAX: usize = 32;
/// At three notes a write, 100 ms of a leader that takes 100,000 writes a second.
const RING_NOTES: u64 = 1 << 15;
pub(super) const RING_WORDS: usize = RING_NOTES as usize * NOTE_WORDS;

/// It has one writer at a time, so it loses its notes strictly oldest first.
pub(super) struct Ring<'a> {
    /// How many notes were ever finished.
    pub(super) count: &'a AtomicU64,
    pub(super) words: &'a [AtomicU64],
}

impl Ring<'_> {
    pub(super) fn push(
        &self,
        cell: CellId,
        write: WriteRef,
        progress: Progress<&[u8]>,
        era: Option<u64>,
    ) {
        let (code, answer) = pack(progress);
        let (code, mark) = match progress {
            Progress::Marked(_, Lateness::Late { late_us }) => (code | IS_LATE, Some(late_us)),
            Progress::Marked(_, Lateness::MaybeLate { within_us }) => {
                (code | IS_MAYBE_LATE, Some(within_us))
            }
            _ => (code, None),
        };
        let extra = era.filter(|_| matches!(code as u8, QUEUED | DROPPED));
        let code = if extra.is_some() { code | HAS_ERA } else { code };
        let extra = extra.or(mark.map(u64::from));
        let answer = answer
            .chunks(size_of::<u64>())
            .map(|chunk| chunk.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)));
        let values = [cell.0, write.index, write.tag, code].into_iter().chain(extra).chain(answer);
        let count = self.count.load(Acquire);
        values.zip(self.slot(count)).for_each(|(value, word)| word.store(value, Release));
        self.count.store(count + 1, Release);
    }

    /// Adds the newest note on each write to `notes`. The writer may go on meanwhile.
    pub(super) fn add_newest(&self, notes: &mut MemoNotes) {
        // The very oldest slot is the one being overwritten, perhaps by a process that has died.
        let oldest = || self.count.load(Acquire).saturating_sub(RING_NOTES - 1);
        let numbers = oldest()..self.count.load(Acquire);
        let read = |number| std::array::from_fn(|word| self.slot(number)[word].load(Acquire));
        let copies: Vec<[u64; NOTE_WORDS]> = numbers.clone().map(read).collect();
        let overwritten = (oldest() - numbers.start) as usize;

        let mut newest = HashMap::new();
        for [cell, index, tag, code, answer @ ..] in copies.into_iter().skip(overwritten) {
            newest.insert((CellId(cell), WriteRef { index, tag }), (code, answer));
        }
        for ((cell, write), (code, answer)) in newest {
            let progress = unpack(code, answer);
            let notes = notes.entry(cell).or_default();
            notes.writes.extend(progress.map(|progress| (write, progress)));
            if code & HAS_ERA != 0 {
                notes.era = notes.era.max(answer[0]);
            }
        }
    }

    fn slot(&self, number: u64) -> &[AtomicU64] {
        &self.words[(number % RING_NOTES) as usize * NOTE_WORDS..][..NOTE_WORDS]
    }
}

const QUEUED: u8 = 1;
const SENDING: u8 = 2;
const IN_DOUBT: u8 = 3;
const DROPPED: u8 = 4;
const ECHOED: u8 = 5;
const ANSWERED: u8 = 6;
const ANSWER_UNKNOWN: u8 = 7;
const HAS_ERA: u64 = 1 << 16;
const IS_LATE: u64 = 1 << 17;
const IS_MAYBE_LATE: u64 = 1 << 18;

/// A word with the kind, the reason or the answer's length, and the wait; and the answer's bytes.
fn pack(progress: Progress<&[u8]>) -> (u64, &[u8]) {
    let (progress, room) = match progress {
        Progress::Marked(outcome, _) => {
            (Progress::Settled(outcome), ANSWER_BYTES_MAX - size_of::<u64>())
        }
        _ => (progress, ANSWER_BYTES_MAX),
    };
    let (kind, detail, waited_us, pdu): (u8, u8, u32, &[u8]) = match progress {
        Progress::Marked(..) => unreachable!("its mark has been taken off"),
        Progress::Queued => (QUEUED, 0, 0, &[]),
        Progress::Sending => (SENDING, 0, 0, &[]),
        Progress::Settled(Outcome::InDoubt) => (IN_DOUBT, 0, 0, &[]),
        Progress::Settled(Outcome::Dropped(reason)) => (DROPPED, reason as u8, 0, &[]),
        Progress::Settled(Outcome::Forwarded { waited_us, answer }) => match answer {
            Answer::Echo => (ECHOED, 0, waited_us, &[]),
            Answer::Pdu(pdu) if pdu.len() <= room => (ANSWERED, pdu.len() as u8, waited_us, pdu),
            Answer::Pdu(_) | Answer::Unknown => (ANSWER_UNKNOWN, 0, waited_us, &[]),
        },
    };
    (u64::from(kind) | u64::from(detail) << 8 | u64::from(waited_us) << 32, pdu)
}

fn unpack(code: u64, words: [u64; 4]) -> Option<Progress> {
    let lateness = match code & (IS_LATE | IS_MAYBE_LATE) {
        0 => None,
        IS_LATE => Some(Lateness::Late { late_us: words[0] as u32 }),
        _ => Some(Lateness::MaybeLate { within_us: words[0] as u32 }),
    };
    let bytes = words.map(u64::to_le_bytes);
    let pdu = bytes[usize::from(lateness.is_some())..].as_flattened();
    let (detail, waited_us) = (usize::from((code >> 8) as u8), (code >> 32) as u32);
    let forwarded = |answer| Progress::ended(Outcome::Forwarded { waited_us, answer }, lateness);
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
