//! Any records survive a block, and no bytes make a parser panic or yield false records.
//!
//! Checksums would stop nearly all random changes at the door, so these tests mend them, and also
//! change the columns behind the compression. Set `PROPTEST_CASES` for a longer run.

use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroU64;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use qgate_chain::{
    Answer, Certificate, DropReason, Hash, IdStyle, Origin, Outcome, Outcomes, Receipt, Receipts,
    Record, Session, Statement, WallTime, Write, WriteVersion,
};
use qgate_history::synthetic::Traffic;
use qgate_history::{Block, FileName, Flaw, Folder, History, Records, Snapshot};

/// The bytes of a block before its check bytes.
const HEADER_BYTES: usize = 109;

proptest! {
    #[test]
    fn any_records_survive(bodies in vec(body(), 1..60), first in 0..u64::MAX / 2) {
        let records = link(first, &bodies);
        prop_assert_eq!(Block::encode(&records).decode(), Ok(records));
    }

    #[test]
    fn changed_columns_never_yield_other_records(bodies in vec(body(), 1..30), edits in edits()) {
        let records = link(0, &bodies);
        let block = Block::encode(&records);
        let (header, packed) = block.as_bytes().split_at(HEADER_BYTES + bodies.len());
        let columns = edited(zstd::decode_all(packed).unwrap(), &edits);
        let mut forged = [header, &zstd::bulk::compress(&columns, 1).unwrap()].concat();
        frame(&mut forged);
        let decoded = Block::from_bytes(forged).unwrap().decode();
        prop_assert!(decoded.is_err() || decoded == Ok(records));
    }

    #[test]
    fn a_changed_block_never_yields_other_bodies(bodies in vec(body(), 1..30), edits in edits()) {
        let mut forged = edited(Block::encode(&link(0, &bodies)).as_bytes().to_vec(), &edits);
        frame(&mut forged);
        if let Some(Ok(records)) = Block::from_bytes(forged).map(|block| block.decode()) {
            prop_assert!(records.iter().map(|linked| linked.body).eq(&bodies));
        }
    }
}

#[test]
fn changed_files_never_yield_other_records() {
    let bodies: Vec<_> = Traffic::new("cell", 2_300, 1).collect();
    let folder = tempfile::tempdir().unwrap();
    let (mut history, _) = History::open(folder.path()).unwrap();
    bodies.chunks(4_090).for_each(|run| history.append(run).unwrap());
    history.sync().unwrap();
    let files = [FileName::Segment(0), FileName::Tail].map(|name| {
        let path = Folder(folder.path().to_owned()).path(name);
        (fs::read(&path).unwrap(), path)
    });
    proptest!(|(edits in edits(), near_start in 100..2_000usize, file in 0..2usize)| {
        let (sound, path) = &files[file];
        let (start, rest) = sound.split_at(near_start.min(sound.len()));
        let mut forged = [&edited(start.to_vec(), &edits), rest].concat();
        mend_checksums(forged.get_mut(8..).unwrap_or_default());
        fs::write(path, forged).unwrap();
        let snapshot = Snapshot::open(folder.path()).unwrap();
        let _ = snapshot.check(0, || ());
        for records in snapshot.blocks(0).take(9).flatten().flat_map(|block| block.decode()) {
            prop_assert!(records.iter().all(|linked| linked.body == bodies[linked.index as usize]));
        }
        fs::write(path, sound).unwrap();
    });
}

#[test]
fn a_record_changed_removed_or_moved_inside_a_block_is_located() {
    let bodies: Vec<_> = Traffic::new("cell", 500, 1).collect();
    let honest = Block::encode(&link(0, &bodies));
    let edits: [fn(&mut Vec<Vec<u8>>); 3] = [
        |bodies| *bodies[700].last_mut().unwrap() ^= 1,
        |bodies| bodies[700..].rotate_left(1),
        |bodies| bodies.swap(700, 701),
    ];
    for edit in edits {
        let mut changed = bodies.clone();
        edit(&mut changed);
        let (changed, packed_at) = (Block::encode(&link(0, &changed)), HEADER_BYTES + bodies.len());
        let mut forged =
            [&honest.as_bytes()[..packed_at], &changed.as_bytes()[packed_at..]].concat();
        frame(&mut forged);
        assert_eq!(Block::from_bytes(forged).unwrap().decode(), Err(Flaw::Changed.at(700)));
    }
}

#[test]
fn a_block_cannot_hide_its_records_from_a_search_by_time() {
    const LATEST_AT: usize = 29;
    let bodies: Vec<_> = Traffic::new("cell", 10, 1).collect();
    let mut forged = Block::encode(&link(0, &bodies)).as_bytes().to_vec();
    forged[LATEST_AT..LATEST_AT + 8].fill(0);
    frame(&mut forged);
    assert_eq!(Block::from_bytes(forged).unwrap().decode().unwrap_err().flaw, Flaw::Misindexed);
}

fn link(first: u64, bodies: &[Vec<u8>]) -> Records {
    let mut records = Records::new(first, Hash::ZERO);
    bodies.iter().for_each(|body| records.push(body).unwrap());
    records
}

/// Makes `bytes` one frame with a true length and checksum.
fn frame(bytes: &mut [u8]) {
    if let Some((prefix, content)) = bytes.split_at_mut_checked(8) {
        prefix[..4].copy_from_slice(&(content.len() as u32).to_be_bytes());
        prefix[4..].copy_from_slice(&crc32fast::hash(content).to_be_bytes());
    }
}

fn mend_checksums(mut frames: &mut [u8]) {
    while let Some(&len) = frames.first_chunk()
        && let Some(next) = frames.split_off_mut(..8 + u32::from_be_bytes(len) as usize)
    {
        frame(next);
    }
}

/// Where to edit, how many bytes to remove, and what to put there.
type Edit = (Index, usize, Vec<u8>);

fn edits() -> impl Strategy<Value = Vec<Edit>> {
    let byte = || prop_oneof![any::<u8>(), Just(0), Just(0x80), Just(0xff)];
    let overwrite = (any::<Index>(), vec(byte(), 1..10)).prop_map(|(at, new)| (at, new.len(), new));
    vec(prop_oneof![4 => overwrite, 1 => (any::<Index>(), 0..9usize, vec(byte(), 0..9))], 1..4)
}

fn edited(mut bytes: Vec<u8>, edits: &[Edit]) -> Vec<u8> {
    for (at, removed, new) in edits {
        let at = at.index(bytes.len() + 1);
        bytes.splice(at..bytes.len().min(at + removed), new.iter().copied());
    }
    bytes
}

fn body() -> impl Strategy<Value = Vec<u8>> {
    let term = any::<(u64, i64)>().prop_map(|(term, time)| {
        Record::Term { term, time: WallTime(time), seed: None, leader: "a", after_break: false }
            .to_body()
    });
    prop_oneof![4 => write(), 3 => outcomes(), 1 => term]
}

/// Few enough connections that flows are reused, and any values in the fields that differ.
fn write() -> impl Strategy<Value = Vec<u8>> {
    let flow = (0..2u64, 0..4u64, prop_oneof![Just("10.0.0.1:5"), Just("[::1]:6")]);
    (flow, any::<(u64, i64, u16)>(), vec(any::<u8>(), 1..=253)).prop_map(
        |((incarnation, variant, station), (sequence, time, transaction), pdu)| {
            Record::Write(Write {
                origin: Origin { incarnation, sequence },
                time: WallTime(time),
                version: match variant {
                    0 | 1 => {
                        WriteVersion::V1 { retry_of: NonZeroU64::new(variant), ids_advance: true }
                    }
                    _ => WriteVersion::V2 {
                        resendable: true,
                        early_ms: variant as u32 - 2,
                        denied: variant == 3,
                    },
                },
                session: (variant > 1 && time % 4 != 0).then(|| {
                    // It may rise with the transaction id, or by any other step.
                    let ordinal = if time % 3 == 0 { sequence as u32 } else { transaction.into() };
                    let certificate =
                        (incarnation == 0).then_some(Certificate { name: "hmi", role: "" });
                    Session {
                        certificate,
                        undated: transaction % 5 == 0,
                        ..Session::new(pdu.len() as u32 % 2, ordinal, IdStyle::Changing)
                    }
                }),
                station_name: if variant > 1 && transaction % 2 == 0 { "batch" } else { "" },
                station: station.parse::<SocketAddr>().unwrap(),
                controller: "oven",
                unit: 1,
                transaction,
                pdu: &pdu,
            })
            .to_body()
        },
    )
}

fn outcomes() -> impl Strategy<Value = Vec<u8>> {
    let pdu = vec(any::<u8>(), 0..=300).prop_map(Answer::Pdu);
    let answer = prop_oneof![Just(Answer::Echo), Just(Answer::Unknown), pdu];
    let outcome = prop_oneof![
        Just(Outcome::InDoubt),
        prop::sample::select(&DropReason::ALL[..]).prop_map(Outcome::Dropped),
        (any::<u32>(), answer)
            .prop_map(|(waited_us, answer)| Outcome::Forwarded { waited_us, answer }),
    ];
    vec((any::<[u64; 2]>(), outcome), 0..5).prop_map(|statements| {
        let mut list = Vec::new();
        for ([write, number], outcome) in statements {
            let statement = match (number >> 32) as usize % 16 {
                kind @ 0..4 => {
                    let (receipt, others) = (Receipt::ALL[kind], number as u32);
                    Statement::Receipts(Receipts { receipt, first: write, others })
                }
                4 => Statement::Repeat { write, of: number },
                _ => Statement::Outcome(write, outcome.borrowed()),
            };
            statement.encode(&mut list);
        }
        Record::Outcomes(Outcomes::parse(&list).unwrap()).to_body()
    })
}
