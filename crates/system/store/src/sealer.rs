//! The thread that empties the log into the histories, so that its files can be reused.
//!
//! A round has three steps, each durable before the next begins: committed records go into the
//! histories, a checkpoint takes all that is left, and the files before it are renamed for reuse.
//! After a crash between two steps some records are in both places, and none is in neither.
//!
//! Unless the sealer is behind, it seals one cell at a time, in this node's [turn](crate::turns).

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use qgate_cell::CellId;
use qgate_history::UNSIGNED_SECONDS_MAX;

use crate::error::Error;
use crate::file_pool::FilePool;
use crate::format::{CellLog, Checkpoint, LogDamage, LogPosition};
use crate::parallel::{self, THREADS_MAX};
use crate::shared::Shared;
use crate::stamp;
use crate::stats::DiskUsage;
use crate::stored_cell::StoredCell;
use crate::turns::{self, CYCLE, SealStep};

pub(crate) const GO_ON: u8 = 0;
pub(crate) const FINISH: u8 = 1;
pub(crate) const ABANDON: u8 = 2;

/// A round begins once this much log follows the checkpoint, which bounds the work of a restart,
const ROUND_LOG_BYTES: u64 = 16 << 20;
/// or once the cells have about a block of records each, but at least this many bytes in all,
const ROUND_BYTES_MIN: usize = 2 << 20;
/// or after this long. Such a round leaves no committed record behind, and no signature unflushed.
const ROUND_INTERVAL: Duration = Duration::from_secs(18);
// A power cut takes the signatures since the last round, but not their records. Those must still
// pass as not signed yet, even if signatures were lagging and the round was slow.
const _: () =
    assert!(ROUND_INTERVAL.as_secs() + 4 * CYCLE.as_secs() <= UNSIGNED_SECONDS_MAX as u64);
/// About what a whole block's records take. A shorter piece is packed again when its block fills.
const BLOCK_BYTES: usize = 384 << 10;
/// The engine may free its copy of the committed records each time that this many bytes have come.
/// What it keeps spares a peer that lags a little from fetching history.
const ENGINE_BYTES: usize = 2 << 20;
/// In the other rounds, fewer bytes than this are cheaper to copy than to give a flush.
const CELL_BYTES_MIN: usize = 4 << 10;
/// One thread disturbs the log's flushes least, so another joins only for each this many bytes
/// that are waiting.
const THREAD_BYTES: usize = 12 << 20;
/// With this much log after the checkpoint, waiting for a turn could end in flushes that wait.
const BEHIND_LOG_BYTES: u64 = 32 << 20;
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// Behind the event loop, but with enough of a busy core to keep up with them.
pub(crate) const NICENESS: i32 = 5;

pub(crate) struct Sealer {
    shared: Arc<Shared>,
    spares: FilePool,
    order: Arc<AtomicU8>,
    checkpointed: LogPosition,
    /// When the stamp was last made anew between checkpoints, and how many batches it counted.
    stamped: (Instant, u64),
    /// The boot's number, until the node has taken part in a cell and this run has been noted.
    unnoted_boot: Option<u64>,
    /// What the last round could not seal. It doesn't count towards the next.
    bytes_left: usize,
    /// How many bytes of records there were when the engine was last told to free its own.
    bytes_announced: usize,
}

/// A round that has begun.
struct Round {
    began: Instant,
    /// What the log must keep once the cells are sealed. It's taken first, so that what arrives
    /// meanwhile doesn't swell it.
    checkpoint: Checkpoint,
    /// How much of the backlog lies before the checkpoint.
    covered: u64,
    /// The cells that are still to be sealed.
    due: Vec<Arc<StoredCell>>,
}

impl Sealer {
    pub(crate) fn new(
        shared: Arc<Shared>,
        spares: FilePool,
        (start, boot): (LogPosition, u64),
        order: Arc<AtomicU8>,
    ) -> Self {
        let stamped = (Instant::now(), start.batches);
        Self {
            shared,
            spares,
            order,
            checkpointed: start,
            unnoted_boot: Some(boot),
            stamped,
            bytes_left: 0,
            bytes_announced: 0,
        }
    }

    pub(crate) fn run(mut self) -> Result<(), Error> {
        qgate_priority::lower(NICENESS);
        let mut thorough_at = Instant::now() + ROUND_INTERVAL;
        let (mut round, mut pause) = (None, LOOK_INTERVAL);
        loop {
            thread::park_timeout(pause.min(LOOK_INTERVAL));
            self.note_run();
            match self.order.load(Ordering::Acquire) {
                _ if self.shared.failure().is_some() => return Ok(()),
                ABANDON => return Ok(()),
                FINISH => return self.finish(),
                _ => {}
            }
            DiskUsage::sample(&self.shared)?;
            let (end, bytes) = self.look();
            self.spares.top_up(end.file)?;
            if end.batches > self.stamped.1 && self.stamped.0.elapsed() >= stamp::RENEWAL_GAP {
                stamp::renew(&self.shared.folder, end)?;
                self.stamped = (Instant::now(), end.batches);
            }
            if round.is_none() && Instant::now() >= thorough_at {
                thorough_at = Instant::now() + ROUND_INTERVAL;
                self.check_checkpoint()?;
                round = Some(self.begin(0)?);
            } else if round.is_none()
                && (self.backlog() >= ROUND_LOG_BYTES
                    || bytes >= self.bytes_left + self.round_bytes())
            {
                round = Some(self.begin(CELL_BYTES_MIN)?);
            }
            pause = round.as_mut().map_or(Ok(LOOK_INTERVAL), |round| self.step(round, bytes))?;
            if let Some(round) = round.take_if(|round| round.due.is_empty()) {
                self.end(&round)?;
            }
            self.announce(self.look().1);
        }
    }

    /// A run in which the node never takes part, as on the wrong folder, is no measure of others.
    fn note_run(&mut self) {
        let takes_part = |boot: &mut u64| {
            self.shared.flushed().state.cells.values().any(|log| log.ballot.has_recovered_in(*boot))
        };
        if let Some(network) = self.shared.network.get()
            && self.unnoted_boot.take_if(takes_part).is_some()
        {
            network.note_run(self.checkpointed.run);
        }
    }

    /// Lets the engine free its records, if enough have come for the log to hold `bytes`.
    fn announce(&mut self, bytes: usize) {
        self.bytes_announced = self.bytes_announced.min(bytes);
        if bytes >= self.bytes_announced + ENGINE_BYTES {
            self.bytes_announced = bytes;
            self.shared.cells().iter().for_each(|cell| cell.announce(cell.committed(&self.shared)));
        }
    }

    fn backlog(&self) -> u64 {
        self.shared.backlog_bytes.load(Ordering::Relaxed)
    }

    /// Where the log ends, and how many bytes of records it holds.
    fn look(&self) -> (LogPosition, usize) {
        let state = &self.shared.flushed().state;
        (state.position, state.size())
    }

    fn round_bytes(&self) -> usize {
        (self.shared.cells.lock().len() * BLOCK_BYTES).max(ROUND_BYTES_MIN)
    }

    /// Seals what it is time for, while the log holds `bytes`. Says how long to pause.
    fn step(&self, round: &mut Round, bytes: usize) -> Result<Duration, Error> {
        if self.backlog() >= BEHIND_LOG_BYTES || round.began.elapsed() > CYCLE {
            self.seal_rest(round, (bytes / THREAD_BYTES).clamp(1, THREADS_MAX))?;
            return Ok(Duration::ZERO);
        }
        let (began, now) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let places = Vec::from_iter(round.due.iter().map(|cell| *cell.place.lock()));
        let SealStep { cell, pause } = turns::next_step(now, &places);
        cell.map_or(Ok(()), |position| round.due.remove(position).seal(&self.shared))?;
        Ok(pause.saturating_sub(began.elapsed()))
    }

    fn seal_rest(&self, round: &mut Round, threads: usize) -> Result<(), Error> {
        parallel::try_for_each(std::mem::take(&mut round.due), threads, |cell| {
            cell.seal(&self.shared)
        })
    }

    fn end(&mut self, Round { checkpoint, covered, .. }: &Round) -> Result<(), Error> {
        if (checkpoint.position, checkpoint.size()) != (self.checkpointed, self.bytes_left) {
            self.save(checkpoint)?;
        }
        self.shared.backlog_bytes.fetch_sub(*covered, Ordering::Relaxed);
        Ok(())
    }

    fn save(&mut self, checkpoint: &Checkpoint) -> Result<(), Error> {
        self.shared.folder.save(checkpoint, self.shared.network.get())?;
        (self.checkpointed, self.bytes_left) = (checkpoint.position, checkpoint.size());
        self.spares.recycle(self.checkpointed.file, self.look().0.file)
    }

    /// An idle node may keep one checkpoint for years, so it's read again from time to time.
    fn check_checkpoint(&mut self) -> Result<(), Error> {
        if self.shared.folder.start()? == self.checkpointed {
            return Ok(());
        }
        let report = self.shared.folder.keep_log(LogDamage::Checkpoint)?;
        self.shared.cells().iter().for_each(|stored| stored.note(report.clone()));
        self.save(&self.seal_all(1)?)
    }

    /// Leaves a folder that holds each record once, and no batch that could pass for a torn one.
    fn finish(self) -> Result<(), Error> {
        let mut checkpoint = self.seal_all(THREADS_MAX)?;
        (checkpoint.position, checkpoint.has_files) = (checkpoint.position.next_file(), false);
        self.shared.folder.save(&checkpoint, self.shared.network.get())?;
        self.spares.remove_all()
    }

    /// Seals every cell at once, and returns what the log must keep.
    fn seal_all(&self, threads: usize) -> Result<Checkpoint, Error> {
        let mut round = self.begin(0)?;
        self.seal_rest(&mut round, threads)?;
        Ok(round.checkpoint)
    }

    /// Begins a round for the cells that have at least `cell_bytes_min`.
    fn begin(&self, cell_bytes_min: usize) -> Result<Round, Error> {
        let covered = self.backlog();
        let flushed = self.shared.flushed();
        let (mut others, mut due) = (self.shared.cells.lock().clone(), Vec::new());
        let state = &flushed.state;
        let keep = |(&cell, log): (&CellId, &CellLog)| {
            let is_due = log.records.size() >= cell_bytes_min && others.contains_key(&cell);
            due.extend(is_due.then(|| others.remove(&cell)).flatten());
            (cell, if is_due { log.without_committed() } else { log.clone() })
        };
        let cells = state.cells.iter().map(keep).collect();
        let checkpoint = Checkpoint { owner: state.owner.clone(), cells, ..*state };
        drop(flushed);

        // A service may have taken one of these cells' records, and be sealing them still.
        others.values().try_for_each(|cell| cell.history.lock().check_intact())?;
        Ok(Round { began: Instant::now(), checkpoint, covered, due })
    }
}
