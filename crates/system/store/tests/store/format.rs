//! Properties of the log's bytes, with no disk.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use qgate_cell::{Ballot, CellId};
use qgate_chain::{Hash, Record, Summary};
use qgate_store::format::{
    Alignment, CellLog, Checkpoint, CheckpointError, LogEntry, LogPosition, SECTOR_BYTES,
};

use crate::rig::{assert_holds, chain};

const FILE_BYTES: usize = 8 * SECTOR_BYTES;

/// A log in small files that an earlier run has filled.
struct Written {
    files: BTreeMap<u64, Vec<u8>>,
    /// The state before each batch, and after the last.
    states: Vec<Checkpoint>,
    /// Each batch's file, offset, payload length and what it overwrote.
    batches: Vec<(u64, usize, usize, Vec<u8>)>,
}

impl Written {
    fn new(run: u64, sizes: &[usize], files: BTreeMap<u64, Vec<u8>>) -> Self {
        let mut state = Checkpoint {
            position: LogPosition { run, ..LogPosition::default() },
            ..Checkpoint::default()
        };
        let mut written = Self { files, states: vec![state.clone()], batches: Vec::new() };
        for (index, &size) in (0..).zip(sizes) {
            let (mut payload, mut framed, body) = (Vec::new(), Vec::new(), vec![run as u8; size]);
            for entry in [
                LogEntry::Append { index, hash: Hash([9; 32]), body: &body },
                LogEntry::Commit { len: index },
            ] {
                entry.encode(CellId(1), &mut payload);
                state.cells.entry(CellId(1)).or_default().apply(entry);
            }
            if state.position.offset as usize + Alignment::Sector.framed_len(&payload) > FILE_BYTES
            {
                state.position = state.position.next_file();
            }
            let (file, offset) = (state.position.file, state.position.offset as usize);
            state.position.frame(&payload, &mut framed);
            let bytes = written.files.entry(file).or_insert_with(|| vec![0; FILE_BYTES]);
            bytes[offset..][..framed.len()].swap_with_slice(&mut framed);
            written.batches.push((file, offset, payload.len(), framed));
            written.states.push(state.clone());
        }
        written
    }

    fn over(old: &[usize], sizes: &[usize]) -> Self {
        Self::new(2, sizes, Self::new(1, old, BTreeMap::new()).files)
    }

    fn replay(&self) -> (Checkpoint, bool) {
        let mut state = Checkpoint::decode(&self.states[0].encode()).unwrap();
        let is_intact = state.replay(&self.files).is_ok();
        (state, is_intact)
    }
}

fn sizes() -> impl Strategy<Value = Vec<usize>> {
    vec(0..14_400usize, 2..20)
}

fn entry() -> impl Strategy<Value = LogEntry<'static>> {
    let len = || prop_oneof![0..8u64, u64::MAX - 2..=u64::MAX];
    prop_oneof![
        len().prop_map(|index| LogEntry::Append { index, hash: Hash::ZERO.link(b"x"), body: b"x" }),
        len().prop_map(|len| LogEntry::Truncate { len }),
        len().prop_map(|len| LogEntry::Commit { len }),
        len().prop_map(|len| LogEntry::RestartAt { len }),
        Just(LogEntry::Ballot(Ballot::default())),
        len().prop_map(|key| LogEntry::Keep { key: (0, 0, key), value: Some(b"x") }),
    ]
}

proptest! {
    #[test]
    fn replay_finds_every_batch_and_nothing_older(old in sizes(), sizes in sizes()) {
        let written = Written::over(&old, &sizes);
        prop_assert_eq!(written.replay(), (written.states[sizes.len()].clone(), true));
    }

    #[test]
    fn a_torn_batch_with_holes_is_whole_or_gone(old in sizes(), sizes in sizes(), holes: [bool; 4]) {
        let mut written = Written::over(&old, &sizes);
        let (file, offset, _, before) = written.batches.pop().unwrap();
        let sectors = written.files.get_mut(&file).unwrap()[offset..].chunks_mut(SECTOR_BYTES);
        for ((sector, before), _) in sectors.zip(before.chunks(SECTOR_BYTES)).zip(holes).filter(|pair| pair.1) {
            sector.copy_from_slice(before);
        }
        let (state, is_intact) = written.replay();
        prop_assert!(is_intact);
        prop_assert!(written.states[sizes.len() - 1..].iter().any(|known| known.cells == state.cells));
    }

    #[test]
    fn a_flip_before_the_last_batch_is_damage(old in sizes(), sizes in sizes(), batch: Index, bit: Index) {
        let mut written = Written::over(&old, &sizes);
        let batch = batch.index(sizes.len() - 1);
        let (file, offset, len, _) = written.batches[batch];
        let bit = bit.index((16 + len) * 8);
        written.files.get_mut(&file).unwrap()[offset + bit / 8] ^= 1 << (bit % 8);
        prop_assert_eq!(written.replay(), (written.states[batch].clone(), false));
    }

    #[test]
    fn a_missing_or_swapped_file_is_damage(sizes in vec(8_800..14_400usize, 7..20), swap: bool) {
        let mut written = Written::over(&[], &sizes);
        let second = written.files.remove(&1).unwrap();
        if swap {
            let first = written.files.insert(0, second).unwrap();
            written.files.insert(1, first);
        }
        prop_assert!(!written.replay().1);
    }

    #[test]
    fn no_payload_under_a_good_checksum_panics(entries in vec(entry(), 0..12), noise in vec(any::<(Index, u8)>(), 0..3)) {
        let (mut payload, mut file, mut state) = (vec![], vec![], Checkpoint::default());
        entries.iter().for_each(|entry| entry.encode(CellId(1), &mut payload));
        payload.extend((payload.is_empty()).then_some(1));
        noise.iter().for_each(|(place, byte)| *place.get_mut(&mut payload) = *byte);
        LogPosition::default().frame(&payload, &mut file);
        let _ = state.replay(&BTreeMap::from([(0, file)]));
        prop_assert_eq!(Checkpoint::decode(&state.encode()), Ok(state.clone()));
        for log in state.cells.values_mut() {
            let restored = log.restore(Summary::default());
            prop_assert!(restored.committed <= restored.records.len() as u64);
        }
    }

    #[test]
    fn no_checkpoint_panics_and_only_a_good_checksum_passes(sizes in vec(0..9usize, 2..9), place: Index, byte: u8) {
        let original = Written::over(&[], &sizes).states.pop().unwrap().encode();
        let mut bytes = original.clone();
        *place.get_mut(&mut bytes) = byte;
        prop_assert_eq!(Checkpoint::decode(&bytes).is_ok(), bytes == original);
        bytes.truncate(bytes.len() - 4);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        if let Ok(mut state) = Checkpoint::decode(&bytes) {
            let _ = state.replay(&BTreeMap::from([(0, original)]));
            state.cells.values_mut().for_each(|log| drop(log.restore(Summary::default())));
        }
    }
}

#[test]
fn a_checkpoint_has_what_is_kept_and_not_what_was_forgotten() {
    let (mut state, mut payload) = (Checkpoint::default(), Vec::new());
    for (cell, key, value) in [(1, 1, Some(&b"a"[..])), (2, 2, Some(b"b")), (1, 1, None)] {
        LogEntry::Keep { key: (0, 0, key), value }.encode(CellId(cell), &mut payload);
    }
    state.apply(&payload).unwrap();
    let cells = Checkpoint::decode(&state.encode()).unwrap().cells.into_values();
    let kept = cells.map(|log| log.without_committed().restore(Default::default()).kept);
    assert_eq!(Vec::from_iter(kept), [vec![], vec![((0, 0, 2), b"b"[..].into())]]);
}

#[test]
fn a_newer_format_is_not_taken_for_damage() {
    let mut bytes = b"qgatelog\x08\x00".to_vec();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    assert_eq!(Checkpoint::decode(&bytes), Err(CheckpointError::Version(8)));
}

#[test]
fn installed_history_replaces_the_uncommitted_records_that_it_contradicts() {
    let (truth, rival) = (chain("c", 10, 1), chain("c", 15, 2));
    let (mut log, mut base) = (CellLog::default(), Summary::default());
    for (index, (hash, body)) in (0..).zip(&rival) {
        log.apply(LogEntry::Append { index, hash: *hash, body });
    }
    log.apply(LogEntry::Commit { len: 2 });
    truth.iter().for_each(|(hash, body)| base.apply(&Record::decode(body).unwrap(), *hash));
    let restored = log.restore(base);
    assert_holds(&restored, &truth);
    assert_eq!((restored.committed, restored.damaged), (10, false));
}
