//! What a block costs in bytes and in time on one core, beside zstd over the plain bodies.

use std::hint::black_box;
use std::time::{Duration, Instant};

use qgate_chain::{
    Hash, IdStyle, Outcomes, Receipt, Receipts, Record, Session, Statement, Write, WriteVersion,
};
use qgate_history::synthetic::Traffic;
use qgate_history::{BLOCK_RECORDS, Block, Records};

const WRITES: u64 = 500_000;

fn main() {
    for version in [4, 5] {
        println!("Record format {version}");
        measure(&in_format(version));
    }
}

/// The synthetic traffic as a node logs it, with outcomes every 20 ms and receipts every 250.
fn in_format(version: u16) -> Vec<Vec<u8>> {
    let (mut bodies, mut indexes) = (Vec::new(), Vec::new());
    let (mut list, mut delivered, mut writes) = (Vec::new(), Vec::new(), 0);
    for body in Traffic::new("cell", WRITES, 1) {
        indexes.push(bodies.len() as u64);
        match Record::decode(&body).unwrap() {
            Record::Write(write) => {
                let (port, ordinal) = (write.station.port(), write.transaction.into());
                let session =
                    (version > 4).then(|| Session::new(port.into(), ordinal, IdStyle::Counting));
                delivered.extend(session.map(|_| (port % 3, bodies.len() as u64)));
                let version = WriteVersion::V2 { resendable: true, early_ms: 0, denied: false };
                bodies.push(Record::Write(Write { version, session, ..write }).to_body());
                writes += 1;
                // The three nodes take turns.
                let due = delivered.extract_if(.., |it| writes % 99 == 33 * u64::from(it.0));
                let groups = Receipts::group(due.map(|it| (it.1, Receipt::Delivered)));
                groups.for_each(|it| Statement::Receipts(it).encode(&mut list));
                if writes % 8 == 0 {
                    bodies.push(Record::Outcomes(Outcomes::parse(&list).unwrap()).to_body());
                    list.clear();
                }
            }
            Record::Outcomes(all) => {
                all.for_each(|(of, it)| it.encode(indexes[of as usize], &mut list))
            }
            _ => bodies.push(body),
        }
    }
    bodies
}

fn measure(bodies: &[Vec<u8>]) {
    let pdu_bytes = bodies.iter().map(|body| match Record::decode(body) {
        Ok(Record::Write(write)) => write.pdu.len(),
        _ => 0,
    });
    let pdu_bytes: usize = pdu_bytes.sum();
    let size = |name: &str, bytes: usize| {
        let beyond = (bytes as f64 - pdu_bytes as f64) / WRITES as f64;
        println!("{name:28} {beyond:6.1} bytes a write beyond its PDU");
    };

    let runs = link(bodies, BLOCK_RECORDS as usize);
    let plain = || bodies.chunks(BLOCK_RECORDS as usize).map(<[_]>::concat);
    size("bodies", plain().map(|run| run.len()).sum());
    for level in [1, 9] {
        let packed = plain().map(|run| zstd::bulk::compress(&run, level).unwrap().len());
        size(&format!("bodies, zstd level {level}"), packed.sum());
    }
    for records in [2, 64, 512, BLOCK_RECORDS as usize] {
        let blocks = link(bodies, records).into_iter().map(|run| Block::encode(&run));
        size(&format!("blocks of {records}"), blocks.map(|block| block.as_bytes().len()).sum());
    }

    let blocks: Vec<_> = runs.iter().map(Block::encode).collect();
    time("links alone", || _ = black_box(bodies.iter().fold(Hash::ZERO, |h, body| h.link(body))));
    time("encode", || runs.iter().for_each(|run| _ = black_box(Block::encode(run))));
    time("decode and check", || blocks.iter().for_each(|b| _ = black_box(b.decode().unwrap())));
}

fn link(bodies: &[Vec<u8>], records: usize) -> Vec<Records> {
    let mut end = (0, Hash::ZERO);
    let runs = bodies.chunks(records).map(|bodies| {
        let mut run = Records::new(end.0, end.1);
        bodies.iter().for_each(|body| run.push(body).unwrap());
        end = (run.range().end, run.head());
        run
    });
    runs.collect()
}

fn time(name: &str, job: impl Fn()) {
    let rounds = (0..15).map(|_| {
        let start = Instant::now();
        job();
        start.elapsed()
    });
    let mut rounds: Vec<Duration> = rounds.collect();
    rounds.sort_unstable();
    let nanos = rounds[rounds.len() / 2].as_nanos() as f64 / WRITES as f64;
    println!("{name:28} {nanos:6.0} ns a write");
}
