//! What a block costs in bytes and in time on one core, beside zstd over the plain bodies.

use std::hint::black_box;
use std::time::{Duration, Instant};

use qgate_chain::{Hash, Record};
use qgate_history::synthetic::Traffic;
use qgate_history::{BLOCK_RECORDS, Block, Records};

const WRITES: u64 = 500_000;

fn main() {
    let bodies: Vec<_> = Traffic::new("cell", WRITES, 1).collect();
    let pdu_bytes = bodies.iter().map(|body| match Record::decode(body) {
        Ok(Record::Write(write)) => write.pdu.len(),
        _ => 0,
    });
    let pdu_bytes: usize = pdu_bytes.sum();
    let size = |name: &str, bytes: usize| {
        let beyond = (bytes as f64 - pdu_bytes as f64) / WRITES as f64;
        println!("{name:28} {beyond:6.1} bytes a write beyond its PDU");
    };

    let runs = link(&bodies, BLOCK_RECORDS as usize);
    let plain = || bodies.chunks(BLOCK_RECORDS as usize).map(<[_]>::concat);
    size("bodies", plain().map(|run| run.len()).sum());
    for level in [1, 9] {
        let packed = plain().map(|run| zstd::bulk::compress(&run, level).unwrap().len());
        size(&format!("bodies, zstd level {level}"), packed.sum());
    }
    for records in [2, 64, 512, BLOCK_RECORDS as usize] {
        let blocks = link(&bodies, records).into_iter().map(|run| Block::encode(&run));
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
