//! Loads a store as the event loop would, with no network, and reports what that costs.
//!
//! ```text
//! cargo run --release -p qgate-store --example load -- DIR WRITES_A_SECOND SECONDS CELLS GAP_US
//! ```
//!
//! Each flush starts at least GAP_US after the one before.

use std::error::Error;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use hdrhistogram::Histogram;
use qgate_cell::{CellId, Journal};
use qgate_chain::Hash;
use qgate_history::synthetic::Traffic;
use qgate_store::{Demand, LogWriter, Notice, Options, Store};
use rustix::time::{ClockId, clock_gettime};

const BATCH_WRITES_MAX: usize = 25_000;

struct Cell {
    id: CellId,
    traffic: Traffic,
    head: Hash,
    len: u64,
    sealed: u64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, dir, rate, seconds, count, gap] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: load DIR WRITES_A_SECOND SECONDS CELLS GAP_US".into());
    };
    let (rate, seconds): (f64, f64) = (rate.parse()?, seconds.parse()?);
    let (count, gap): (usize, _) = (count.parse()?, Duration::from_micros(gap.parse()?));
    let (dir, memo) = (tempfile::tempdir_in(dir)?, tempfile::tempdir_in("/dev/shm")?);
    let (plant, node, memo_dir) = ("load".into(), "a".into(), Some(memo.path().into()));
    let options = Options { dir: dir.path().into(), plant, node, memo_dir, writers: 1 };
    let (store, mut log) = open(&options, count)?;
    let mut cells: Vec<_> = (0..count).map(Cell::new).collect();

    let (mut flushes, began) = (Histogram::<u64>::new(2)?, Instant::now());
    let (bytes_before, cpu_before) = (bytes_written()?, store_cpu_seconds());
    let (mut writes, mut logged, mut unsealed_max) = (0, 0, 0);
    while began.elapsed().as_secs_f64() < seconds {
        let due = (began.elapsed().as_secs_f64() * rate) as usize;
        if due == writes {
            thread::sleep(Duration::from_micros(20));
            continue;
        }
        // Past what the store takes, a node drops writes and doesn't pile them up.
        let taken = writes.max(due.saturating_sub(BATCH_WRITES_MAX))..due;
        logged += taken.len();
        taken.for_each(|write| cells[write % count].write(&mut log));
        writes = due;
        let started = Instant::now();
        flush(&mut log, &mut cells)?;
        flushes.record(started.elapsed().as_micros() as u64)?;
        thread::sleep(gap.saturating_sub(started.elapsed()));
        unsealed_max = unsealed_max.max(cells.iter().map(|cell| cell.len - cell.sealed).sum());
    }

    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|at| flushes.value_at_quantile(at));
    println!("{} flushes: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} us", flushes.len());
    println!("{logged} of {writes} writes logged; at most {unsealed_max} records unsealed");
    let share = 100.0 * (store_cpu_seconds() - cpu_before) / seconds;
    let megabytes = (bytes_written()? - bytes_before) as f64 / 1e6 / seconds;
    println!(
        "the store's threads took {share:.1}% of a core, and wrote {megabytes:.2} MB a second"
    );
    let status = fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    drop((store, log));
    let (store, _log) = timed("opened after a kill", || open(&options, count))?;
    timed("closed", || store.close())?;
    drop((store, _log));
    timed("opened again", || open(&options, count))?;
    Ok(())
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    println!("{what} in {} ms", began.elapsed().as_millis());
    result
}

fn bytes_written() -> Result<u64, Box<dyn Error>> {
    let counts = fs::read_to_string("/proc/self/io")?;
    let bytes = counts.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    Ok(bytes.ok_or("the kernel doesn't count writes")?.parse()?)
}

/// The CPU time of all threads but this one.
fn store_cpu_seconds() -> f64 {
    let seconds =
        |clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default().as_secs_f64();
    seconds(ClockId::ProcessCPUTime) - seconds(ClockId::ThreadCPUTime)
}

fn open(options: &Options, count: usize) -> Result<(Store, LogWriter), Box<dyn Error>> {
    let (store, this) = (Store::open(options.clone())?, thread::current());
    let log = store.log(move || this.unpark());
    let names: Vec<_> = (0..count).map(|cell| format!("c{cell}")).collect();
    store.prepare(names.iter().map(String::as_str))?;
    names.iter().try_for_each(|name| store.restore(name).map(drop))?;
    Ok((store, log))
}

fn flush(log: &mut LogWriter, cells: &mut [Cell]) -> Result<(), Box<dyn Error>> {
    log.flush(Demand::AT_ONCE);
    loop {
        match log.poll_notice() {
            Some(Notice::Flushed(_)) => return Ok(()),
            Some(Notice::Failed(error)) => return Err(error.into()),
            Some(Notice::Sealed { cell, len }) => {
                cells.iter_mut().filter(|each| each.id == cell).for_each(|cell| cell.sealed = len);
            }
            Some(Notice::Installed { .. } | Notice::Contradicted { .. } | Notice::Note { .. }) => {}
            None => thread::park(),
        }
    }
}

impl Cell {
    fn new(number: usize) -> Self {
        let name = format!("c{number}");
        let traffic = Traffic::new(&name, u64::MAX, number as u64);
        Self { id: CellId::of(&name), traffic, head: Hash::ZERO, len: 0, sealed: 0 }
    }

    /// Logs two records, which is about one write and its outcome.
    fn write(&mut self, log: &mut LogWriter) {
        log.commit(self.id, self.len);
        for body in self.traffic.by_ref().take(2) {
            self.head = self.head.link(&body);
            log.append(self.id, self.len, self.head, &body);
            self.len += 1;
        }
    }
}
