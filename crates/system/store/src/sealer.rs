//! The thread that empties the log into the histories, so that its files can be reused.
//!
//! A round has three steps, each durable before the next begins: committed records go into the
//! histories, a checkpoint takes all that is left, and the files before it are renamed for reuse.
//! After a crash between two steps some records are in both places, and none is in neither.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use qgate_cell::CellId;
use qgate_history::UNSIGNED_SECONDS_MAX;

use crate::error::Error;
use crate::file_pool::FilePool;
use crate::folder;
use crate::format::{CellLog, Checkpoint, LogDamage, LogPosition};
use crate::parallel::{self, THREADS_MAX};
use crate::shared::Shared;
use crate::stats::DiskUsage;

pub(crate) const GO_ON: u8 = 0;
pub(crate) const FINISH: u8 = 1;
pub(crate) const ABANDON: u8 = 2;

/// A round begins once this much log follows the checkpoint, which bounds the work of a restart,
const ROUND_LOG_BYTES: u64 = 16 << 20;
/// or once the cells have about a block of records each, but at least this many bytes in all,
const ROUND_BYTES_MIN: usize = 2 << 20;
/// or after this long. Such a round leaves no committed record behind, and no signature unflushed.
const ROUND_INTERVAL: Duration = Duration::from_secs(20);
// A power cut takes the signatures since the last round, but not their records. Those must still
// pass as not signed yet, even if signatures were lagging and the round was slow.
const _: () = assert!(ROUND_INTERVAL.as_secs() + 10 <= UNSIGNED_SECONDS_MAX as u64);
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
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// Behind the event loop, but with enough of a busy core to keep up with them.
pub(crate) const NICENESS: i32 = 5;

pub(crate) struct Sealer {
    shared: Arc<Shared>,
    spares: FilePool,
    order: Arc<AtomicU8>,
    checkpointed: LogPosition,
    /// What the last round could not seal. It doesn't count towards the next.
    bytes_left: usize,
    /// How many bytes of records there were when the engine was last told to free its own.
    bytes_announced: usize,
}

impl Sealer {
    pub(crate) fn new(
        shared: Arc<Shared>,
        spares: FilePool,
        start: LogPosition,
        order: Arc<AtomicU8>,
    ) -> Self {
        Self { shared, spares, order, checkpointed: start, bytes_left: 0, bytes_announced: 0 }
    }

    pub(crate) fn run(mut self) -> Result<(), Error> {
        crate::lower_priority(NICENESS);
        let mut thorough_at = Instant::now() + ROUND_INTERVAL;
        loop {
            thread::park_timeout(LOOK_INTERVAL);
            match self.order.load(Ordering::Acquire) {
                _ if self.shared.failure().is_some() => return Ok(()),
                ABANDON => return Ok(()),
                FINISH => return self.finish(),
                _ => {}
            }
            DiskUsage::sample(&self.shared)?;
            let (_, bytes) = self.look();
            if Instant::now() >= thorough_at {
                thorough_at = Instant::now() + ROUND_INTERVAL;
                self.round(0)?;
                self.check_checkpoint()?;
            } else if self.shared.backlog_bytes.load(Ordering::Relaxed) >= ROUND_LOG_BYTES
                || bytes >= self.bytes_left + self.round_bytes()
            {
                self.round(CELL_BYTES_MIN)?;
            } else if bytes >= self.bytes_announced + ENGINE_BYTES {
                self.bytes_announced = bytes;
                self.shared
                    .cells()
                    .iter()
                    .for_each(|cell| cell.announce(cell.committed(&self.shared)));
            }
            self.spares.top_up(self.look().0.file)?;
        }
    }

    /// Where the log ends, and how many bytes of records it holds.
    fn look(&self) -> (LogPosition, usize) {
        let state = &self.shared.flushed().state;
        (state.position, state.size())
    }

    fn round_bytes(&self) -> usize {
        (self.shared.cells.lock().len() * BLOCK_BYTES).max(ROUND_BYTES_MIN)
    }

    fn round(&mut self, cell_bytes_min: usize) -> Result<(), Error> {
        let covered = self.shared.backlog_bytes.load(Ordering::Relaxed);
        let checkpoint = self.seal(cell_bytes_min, 1)?;
        let reached = (checkpoint.position, checkpoint.size());
        if reached != (self.checkpointed, self.bytes_left) {
            self.save(&checkpoint)?;
        }
        self.bytes_announced = self.bytes_left;
        self.shared.backlog_bytes.fetch_sub(covered, Ordering::Relaxed);
        Ok(())
    }

    fn save(&mut self, checkpoint: &Checkpoint) -> Result<(), Error> {
        folder::replace(&self.shared.folder.checkpoint(), &checkpoint.encode())?;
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
        self.save(&self.seal(0, 1)?)
    }

    /// Leaves a folder that holds each record once, and no batch that could pass for a torn one.
    fn finish(self) -> Result<(), Error> {
        let mut checkpoint = self.seal(0, THREADS_MAX)?;
        checkpoint.position = checkpoint.position.next_file();
        folder::replace(&self.shared.folder.checkpoint(), &checkpoint.encode())?;
        self.spares.remove_all()
    }

    /// Seals the cells that have at least `cell_bytes_min`, and returns what the log must keep.
    ///
    /// The checkpoint is taken first, so that what arrives meanwhile doesn't swell it.
    fn seal(&self, cell_bytes_min: usize, threads_min: usize) -> Result<Checkpoint, Error> {
        let flushed = self.shared.flushed();
        let (mut others, mut due) = (self.shared.cells.lock().clone(), Vec::new());
        let Checkpoint { owner, position, cells, alignment } = &flushed.state;
        let keep = |(&cell, log): (&CellId, &CellLog)| {
            let is_due = log.records.size() >= cell_bytes_min && others.contains_key(&cell);
            due.extend(is_due.then(|| others.remove(&cell)).flatten());
            (cell, if is_due { log.without_committed() } else { log.clone() })
        };
        let cells = cells.iter().map(keep).collect();
        let checkpoint =
            Checkpoint { owner: owner.clone(), position: *position, cells, alignment: *alignment };
        let threads = (flushed.state.size() / THREAD_BYTES).clamp(threads_min, THREADS_MAX);
        drop(flushed);

        // A service may have taken one of these cells' records, and be sealing them still.
        others.values().try_for_each(|cell| cell.history.lock().check_intact())?;
        parallel::try_for_each(due, threads, |cell| cell.seal(&self.shared))?;
        Ok(checkpoint)
    }
}
