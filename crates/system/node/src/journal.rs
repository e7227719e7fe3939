//! The event loop's end of the write-ahead log.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

use qgate_admin::Histogram;
use qgate_cell::{Ballot, CellId, CellKey, Journal, KeptKey, Progress, Timing, Urgency};
use qgate_chain::{Hash, Outcome, WriteRef};
use qgate_priority::channel::Sender;
use qgate_store::{Demand, LogWriter, Notice};

/// The store's [`LogWriter`], which also measures how long flushes take and forwarded writes wait.
pub(crate) struct MeteredLog {
    log: LogWriter,
    wait_queued: Duration,
    flushes: VecDeque<Flush>,
    /// The sum of the loop's stalls.
    stalled: Duration,
    /// The times of the flushes that have ended in this turn, which may yet turn out to have stalled.
    ended: Vec<Duration>,
    flush_times: Histogram,
    /// By the cell's number.
    waits: Vec<Histogram>,
}

/// A flush that is under way.
struct Flush {
    /// When a snapshot first saw it.
    seen: OnceCell<Instant>,
    /// Who awaits it. `None` is the engine.
    done: Option<Sender<()>>,
    /// The sum of the loop's stalls as it began.
    stalled: Duration,
}

impl MeteredLog {
    pub(crate) fn new(log: LogWriter, timing: &Timing) -> Self {
        let (flushes, stalled, ended, flush_times, waits) = Default::default();
        Self {
            log,
            wait_queued: timing.queued_flush_wait(),
            flushes,
            stalled,
            ended,
            flush_times,
            waits,
        }
    }

    /// Hands over the batch that the engine has closed. Writes may wait for others to join their flush.
    pub(crate) fn flush(&mut self, urgency: Urgency, wait_max: Duration) {
        self.flushes.push_back(Flush { seen: OnceCell::new(), done: None, stalled: self.stalled });
        self.log.flush(match urgency {
            Urgency::Writes(writes) => Demand { writes, wait_max, wait_queued: self.wait_queued },
            Urgency::Cell => Demand::AT_ONCE,
        });
    }

    pub(crate) fn set_crowded(&self, is_crowded: bool) {
        self.log.set_crowded(is_crowded);
    }

    /// Starts a flush that the engine hears nothing of.
    pub(crate) fn flush_for(&mut self, done: Sender<()>) {
        self.flushes.push_back(Flush {
            seen: OnceCell::new(),
            done: Some(done),
            stalled: self.stalled,
        });
        self.log.flush(Demand::AT_ONCE);
    }

    /// The next notice for the engine.
    pub(crate) fn poll_notice(&mut self) -> Option<Notice> {
        loop {
            let notice = self.log.poll_notice()?;
            let Notice::Flushed(took) = notice else { return Some(notice) };
            let flush = self.flushes.pop_front().expect("a flush was started");
            self.ended.extend(took.map(|took| took.saturating_sub(self.stalled - flush.stalled)));
            match flush.done {
                Some(done) => done.send(()).unwrap_or_default(),
                None => return Some(notice),
            }
        }
    }

    /// Takes the length of the turn's stall, or zero. That time is the node's, and not its disk's.
    pub(crate) fn end_turn(&mut self, stall: Duration) {
        self.stalled += stall;
        for took in self.ended.drain(..) {
            self.flush_times.record(took.saturating_sub(stall));
        }
    }

    /// How long the oldest flush has at least been under way. One that never ends is in no histogram.
    /// Snapshots are seconds apart at most, and timing by them spares each flush a look at the clock.
    pub(crate) fn flushing_for(&self) -> Duration {
        self.flushes
            .front()
            .map(|flush| flush.seen.get_or_init(Instant::now).elapsed())
            .unwrap_or_default()
    }

    pub(crate) fn flush_times(&self) -> Histogram {
        self.flush_times
    }

    pub(crate) fn waits(&self, cell: CellKey) -> Histogram {
        self.waits.get(cell.number.0 as usize).copied().unwrap_or_default()
    }
}

impl Journal for MeteredLog {
    fn append(&mut self, cell: CellId, index: u64, hash: Hash, body: &[u8]) {
        self.log.append(cell, index, hash, body);
    }

    fn truncate(&mut self, cell: CellId, len: u64) {
        self.log.truncate(cell, len);
    }

    fn commit(&mut self, cell: CellId, len: u64) {
        self.log.commit(cell, len);
    }

    fn restart_at(&mut self, cell: CellId, len: u64) {
        self.log.restart_at(cell, len);
    }

    fn ballot(&mut self, cell: CellId, ballot: &Ballot) {
        self.log.ballot(cell, ballot);
    }

    fn keep(&mut self, cell: CellId, key: KeptKey, value: Option<&[u8]>) {
        self.log.keep(cell, key, value);
    }

    fn note(&mut self, cell: CellKey, write: WriteRef, progress: Progress<&[u8]>) {
        if let Progress::Settled(outcome) | Progress::Marked(outcome, _) = progress
            && let Outcome::Forwarded { waited_us, .. } = outcome
        {
            let number = cell.number.0 as usize;
            self.waits.resize(self.waits.len().max(number + 1), Histogram::default());
            self.waits[number].record(Duration::from_micros(waited_us.into()));
        }
        self.log.note(cell, write, progress);
    }
}
