//! Fills a plant's data folders with signed, synthetic chains, for benchmarks.
//!
//! ```text
//! cargo run --release -p qgate-audit --example synthesize -- PLANT DIR --writes 39500 --seconds 600
//! ```
//!
//! Each node's folder is `DIR/NODE`, and the key folder must hold every node's secret key. Nodes
//! that are started on these folders wait for `qgate accept-loss --all`, since they have no votes.
//! One write in 200 comes from the batch server 10.0.0.7. Each cell's last write is the only one to
//! register 65280, so a search for its old value reads the whole chain. Each hour's first write
//! puts a new lot, from `L-0000` on, into the oven's registers 1000 to 1002.

use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};

use clap::Parser;
use qgate_audit::{Outliner, Signers};
use qgate_chain::{Record, WallTime, Write, WriteVersion};
use qgate_config::{Cell, NodeSecret, Plant, PlantId, PublicKeys};
use qgate_history::synthetic::{START, Traffic};
use qgate_history::{BLOCK_RECORDS, FileName, History, SignedHead, Snapshot, segment_of};
use qgate_store::{Options, Store};
use rayon::prelude::*;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

#[derive(Parser)]
struct Args {
    plant: PathBuf,
    dir: PathBuf,
    /// The writes in each cell
    #[arg(long)]
    writes: u64,
    /// The time over which they are spread, from 2027-01-01T00:00:00Z on
    #[arg(long)]
    seconds: u32,
    /// Another seed gives other values and outcomes
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let plant = Plant::load(&args.plant)?;
    let (id, memo) = (PlantId::load(&plant)?, tempfile::tempdir()?);
    for node in plant.nodes.iter().map(|node| node.name.clone()) {
        let (dir, memo_dir) = (args.dir.join(&node), Some(memo.path().to_owned()));
        Store::open(Options { dir, plant: id.to_string(), node, memo_dir, writers: 1 })?.close()?;
    }
    plant.cells.par_iter().try_for_each(|cell| {
        let folder = |node: &str| args.dir.join(node).join("history").join(&cell.name);
        let [first, others @ ..] = &cell.nodes;
        fill(&args, &plant, id, cell, first)?;
        others.iter().try_for_each(|node| share(&folder(first), &folder(node)))
    })
}

/// Sealed segments never change, so a cell's nodes can share their room.
fn share(from: &Path, to: &Path) -> Result<()> {
    let growing = FileName::Segment(segment_of(Snapshot::open(from)?.blocks_end())).to_string();
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        match name.to_string_lossy().ends_with(".seg") && name != *growing {
            true => fs::hard_link(from.join(&name), to.join(&name))?,
            false => _ = fs::copy(from.join(&name), to.join(&name))?,
        }
    }
    Ok(())
}

fn fill(args: &Args, plant: &Plant, id: PlantId, cell: &Cell, node: &str) -> Result<()> {
    let secrets = cell.nodes.iter().map(|node| Ok((node, NodeSecret::load(plant, node)?)));
    let secrets = secrets.collect::<Result<Vec<_>>>()?;
    let (mut history, _) = History::open(&args.dir.join(node).join("history").join(&cell.name))?;
    if !history.summary().is_empty() {
        return Err("the folder already has a chain".into());
    }
    let mut bodies = bodies(args, &cell.name).peekable();
    while bodies.peek().is_some() {
        history.append(bodies.by_ref().take(BLOCK_RECORDS as usize))?;
        let (len, hash) = (history.summary().len(), history.summary().head());
        let heads = secrets.iter().map(|(node, secret)| {
            SignedHead::sign(secret.signing_key(), &id.0, &cell.name, node, len, hash)
        });
        history.add_heads(&Vec::from_iter(heads))?;
    }
    history.sync()?;
    let signers = Signers::of(plant, &PublicKeys::load(plant)?, &cell.name);
    let key = secrets[0].1.signing_key();
    let sign = |subject: &str, len, hash| SignedHead::sign(key, &id.0, subject, node, len, hash);
    let mut outliner = Outliner::new(&args.dir.join(node));
    while outliner.step(&signers, &sign)? {}
    Ok(())
}

fn bodies(args: &Args, cell: &str) -> impl Iterator<Item = Vec<u8>> {
    let (gap_us, mut writes) = (1e6 * f64::from(args.seconds) / args.writes as f64, 0u32);
    Traffic::new(cell, args.writes, args.seed).map(move |body| {
        let Ok(Record::Write(write)) = Record::decode(&body) else { return body };
        let time = WallTime(START.0 + (f64::from(writes) * gap_us) as i64);
        let (station, station_name) = match writes % 200 {
            0 => (([10, 0, 0, 7], 50_122).into(), "batch"),
            _ => (write.station, "line"),
        };
        let hour = |writes: u32| (f64::from(writes) * gap_us / 3.6e9) as u32;
        let lot = (writes == 0 || hour(writes) > hour(writes - 1)).then(|| {
            [&[16, 3, 232, 0, 3, 6], format!("L-{:04}", hour(writes)).as_bytes()].concat()
        });
        writes += 1;
        // A real station writes a few blocks over and over.
        let usual = [&[16, 0, write.pdu[2] & 0x30], &write.pdu[3..]].concat();
        let pdu = if u64::from(writes) == args.writes { &[6, 0xff, 0, 0, 1] } else { &usual[..] };
        let (controller, pdu) = lot.as_deref().map_or((write.controller, pdu), |it| ("oven", it));
        let version = WriteVersion::V2 { resendable: true, early_ms: 0, denied: false };
        Record::Write(Write { time, station, station_name, controller, version, pdu, ..write })
            .to_body()
    })
}
