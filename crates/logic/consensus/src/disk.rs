//! Decides when the shared log is flushed, and whether the disk is keeping up.

use std::time::Duration;

use crate::host::Priority;
use crate::names::CellNumber;
use crate::time::Instant;
use crate::timing::{PATIENCE, RETRY_GAP, Timing};

/// A node whose disk has fallen this far behind stops taking records until it has caught up.
const BACKLOG_BYTES_MAX: usize = 8 << 20;
/// A batch with fewer bytes has only two or three writes.
const SMALL_BYTES: usize = 512;

/// The batch being filled, and the one being flushed.
#[derive(Default)]
pub struct Disk {
    /// The batch being filled.
    next: Batch,
    /// When it must be flushed, if it holds anything.
    due_at: Option<Instant>,
    flushing: Option<Batch>,
    /// How many flushes have been started.
    started: u64,
    /// An empty list, kept to save an allocation.
    spare: Vec<CellNumber>,
    started_at: Instant,
    slow_until: Instant,
}

#[derive(Default)]
struct Batch {
    cells: Vec<CellNumber>,
    bytes: usize,
}

impl Disk {
    /// The number of the flush that will take the batch being filled.
    pub(crate) fn next_flush(&self) -> u64 {
        self.started + 1
    }

    /// Adds a cell that must hear when the batch being filled is flushed. Each is added once.
    pub fn add_cell(&mut self, cell: CellNumber) {
        self.next.cells.push(cell);
    }

    pub(crate) fn wrote(
        &mut self,
        now: Instant,
        timing: &Timing,
        bytes: usize,
        priority: Priority,
    ) {
        self.next.bytes += bytes;
        let due_at = match priority {
            Priority::Lazy => now + PATIENCE / 10,
            Priority::Urgent if self.next.bytes < SMALL_BYTES => {
                self.started_at + timing.flush_gap.max(timing.small_flush_gap)
            }
            Priority::Urgent => self.started_at + timing.flush_gap,
        };
        self.due_at = Some(self.due_at.map_or(due_at, |earlier| earlier.min(due_at)));
    }

    /// When to start the next flush.
    pub fn due_at(&self) -> Instant {
        self.due_at.filter(|_| self.flushing.is_none()).unwrap_or(Instant::NEVER)
    }

    /// Closes the batch, and returns the cells in it.
    pub fn start(&mut self, now: Instant) -> &[CellNumber] {
        (self.due_at, self.started_at) = (None, now);
        self.started += 1;
        let next = Batch { cells: std::mem::take(&mut self.spare), bytes: 0 };
        &self.flushing.insert(std::mem::replace(&mut self.next, next)).cells
    }

    /// Returns the number of the flush that has finished, and its cells.
    pub fn finish(&mut self) -> (u64, Vec<CellNumber>) {
        (self.started, self.flushing.take().expect("a flush was started").cells)
    }

    /// Takes back the list that [`Self::finish`] gave out.
    pub fn recycle(&mut self, mut cells: Vec<CellNumber>) {
        cells.clear();
        self.spare = cells;
    }

    /// Looks for a stall, leaving out a `pause` of the whole process.
    pub fn watch(&mut self, now: Instant, timing: &Timing, pause: Duration) {
        if self.flushing.is_some() {
            self.started_at = now.min(self.started_at + pause);
            if now.since(self.started_at) > timing.stall() {
                self.mark_slow(now);
            }
        }
    }

    pub(crate) fn mark_slow(&mut self, now: Instant) {
        self.slow_until = now + RETRY_GAP;
    }

    pub(crate) fn is_slow(&self, now: Instant) -> bool {
        now < self.slow_until
    }

    pub(crate) fn is_full(&self) -> bool {
        self.next.bytes > BACKLOG_BYTES_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_batch_waits_longer_until_it_grows() {
        let ms = Duration::from_millis;
        let timing = Timing { flush_gap: ms(1), small_flush_gap: ms(2), ..Timing::new(ms(50)) };
        let mut disk = Disk::default();
        for due_ms in [2, 1] {
            disk.wrote(Instant(0), &timing, SMALL_BYTES / 2, Priority::Urgent);
            assert_eq!(disk.due_at(), Instant(0) + ms(due_ms));
        }
    }
}
