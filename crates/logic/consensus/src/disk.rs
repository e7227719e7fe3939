//! Cuts the journal into batches, and watches whether the disk is keeping up.

use std::time::Duration;

use qgate_types::{CellNumber, Fifo, Instant, LAZY_FLUSH_WAIT, MEMORY, RETRY_GAP, Timing};

/// A node whose disk has fallen this far behind stops taking records until it has caught up.
const BACKLOG_BYTES_MAX: usize = 8 << 20;
/// With this many batches unflushed, the disk has stalled and the open one just grows.
const FLUSHING_MAX: usize = 256;
/// How long flushes that are too slow for an election count against a disk.
const SLUGGISH_FOR: Duration = RETRY_GAP.saturating_mul(2);

/// What waits for a batch. The store's schedule decides from this when to flush.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// This many writes, which may be none.
    Writes(u32),
    /// Something rare that holds up a whole cell, such as a vote.
    Cell,
}

/// The batch being filled, and those that await their flush.
#[derive(Default)]
pub struct Disk {
    open: Option<Batch>,
    flushing: Fifo<Batch>,
    /// The cells to tell of each batch's flush, with its number.
    cells: Fifo<(u64, CellNumber)>,
    /// How many batches have been flushed.
    flushed: u64,
    /// In all the other batches.
    bytes: usize,
    /// Since when the disk has had work and finished none.
    busy_since: Instant,
    slow_until: Instant,
    /// A batch that was closed before this has taken longer than a candidate has for its vote.
    overdue_before: Instant,
    /// When the latest such batch was flushed.
    overdue_at: Option<Instant>,
    sluggish_until: Instant,
    /// When it last cost an election, and how long that was held against it.
    lost_election: (Instant, Duration),
}

struct Batch {
    /// When to close it, and then when it was closed.
    due_at: Instant,
    bytes: usize,
    urgency: Urgency,
}

impl Urgency {
    /// Nothing waits for it, so it goes along with whatever is next.
    pub(crate) const LAZY: Self = Self::Writes(0);

    fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Writes(some), Self::Writes(more)) => Self::Writes(some + more),
            _ => Self::Cell,
        }
    }
}

impl Disk {
    /// The number of the batch being filled.
    pub(crate) fn next_flush(&self) -> u64 {
        self.flushed + self.flushing.len() as u64 + 1
    }

    /// Adds a cell that must hear when the batch being filled is flushed.
    pub(crate) fn add_cell(&mut self, cell: CellNumber) {
        self.cells.push_back((self.next_flush(), cell));
    }

    pub(crate) fn wrote(&mut self, now: Instant, bytes: usize, urgency: Urgency) {
        let due_at = if urgency == Urgency::LAZY { now + LAZY_FLUSH_WAIT } else { now };
        let open = self.open.get_or_insert(Batch { due_at, bytes: 0, urgency: Urgency::LAZY });
        open.due_at = open.due_at.min(due_at);
        open.urgency = open.urgency.and(urgency);
        open.bytes += bytes;
        self.bytes += bytes;
    }

    /// When to close the batch being filled.
    pub fn due_at(&self) -> Instant {
        let open = self.open.as_ref().filter(|_| self.flushing.len() < FLUSHING_MAX);
        open.map_or(Instant::NEVER, |open| open.due_at)
    }

    /// Closes the batch if it's due, and says what waits for it.
    pub fn poll_batch(&mut self, now: Instant) -> Option<Urgency> {
        let is_due = self.due_at() <= now;
        let batch = self.open.take_if(|_| is_due)?;
        if self.flushing.is_empty() {
            self.busy_since = now;
        }
        let urgency = batch.urgency;
        self.flushing.push_back(Batch { due_at: now, ..batch });
        Some(urgency)
    }

    /// Notes that the oldest closed batch is flushed, and returns its number.
    pub fn finish(&mut self, now: Instant) -> u64 {
        let batch = self.flushing.pop_front().expect("a batch was closed");
        self.bytes -= batch.bytes;
        if batch.due_at < self.overdue_before {
            self.note_overdue(batch.due_at, now);
        }
        (self.flushed, self.busy_since) = (self.flushed + 1, now);
        self.flushed
    }

    /// The next cell that is to hear of a finished flush.
    pub fn poll_flushed_cell(&mut self) -> Option<CellNumber> {
        self.cells.pop_front_if(|(batch, _)| *batch <= self.flushed).map(|(_, cell)| cell)
    }

    /// Looks for a stall, leaving out a `pause` of the whole process.
    pub fn watch(&mut self, now: Instant, timing: &Timing, pause: Duration) {
        self.overdue_before = now - timing.suspicion();
        if !self.flushing.is_empty() {
            self.busy_since = now.min(self.busy_since + pause);
            if now.since(self.busy_since) > timing.stall() {
                self.slow_until = now + RETRY_GAP;
            }
        }
    }

    pub(crate) fn flushed(&self) -> u64 {
        self.flushed
    }

    /// Notes that a vote wasn't flushed in time. An idle disk shows nothing else of its speed, so
    /// each repeat counts for twice as long.
    pub(crate) fn note_lost_election(&mut self, now: Instant) {
        let (at, span) = self.lost_election;
        let is_repeat = now < at + span + MEMORY;
        let span = if is_repeat { (2 * span).clamp(RETRY_GAP, MEMORY) } else { RETRY_GAP };
        (self.lost_election, self.slow_until) = ((now, span), now + RETRY_GAP);
        self.sluggish_until = self.sluggish_until.max(now + span);
    }

    pub(crate) fn is_sluggish(&self, now: Instant) -> bool {
        now < self.sluggish_until
    }

    pub(crate) fn is_slow(&self, now: Instant) -> bool {
        now < self.slow_until
    }

    /// Whether so much awaits its flush that nothing more should be added.
    pub fn is_full(&self) -> bool {
        self.bytes > BACKLOG_BYTES_MAX
    }

    /// It takes two that didn't overlap, since one hiccup can't have slowed both.
    fn note_overdue(&mut self, closed_at: Instant, now: Instant) {
        let earlier = self.overdue_at.replace(now);
        let is_repeat = earlier.is_some_and(|at| (at..at + RETRY_GAP).contains(&closed_at));
        if is_repeat || self.is_sluggish(now) {
            self.sluggish_until = self.sluggish_until.max(now + SLUGGISH_FOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(0);

    #[test]
    fn a_batch_closes_while_earlier_ones_await_their_flush_and_its_cells_hear_only_of_its_own() {
        let mut disk = Disk::default();
        for cell in [0, 1].map(CellNumber) {
            disk.add_cell(cell);
            (0..2).for_each(|_| disk.wrote(NOW, 100, Urgency::Writes(1)));
            assert_eq!(disk.poll_batch(NOW), Some(Urgency::Writes(2)));
        }
        for cell in [0, 1].map(CellNumber) {
            assert_eq!(disk.poll_flushed_cell(), None);
            disk.finish(NOW);
            assert_eq!(disk.poll_flushed_cell(), Some(cell));
        }
    }

    #[test]
    fn each_further_election_that_a_disk_loses_counts_against_it_for_twice_as_long() {
        let (mut disk, mut now) = (Disk::default(), NOW);
        for seconds in [1, 2, 4, 8, 16, 32, 60, 60] {
            disk.note_lost_election(now);
            now = now + Duration::from_secs(seconds);
            assert!(disk.is_sluggish(now - RETRY_GAP / 2) && !disk.is_sluggish(now));
        }
        disk.note_lost_election(now + MEMORY);
        assert!(!disk.is_sluggish(now + MEMORY + RETRY_GAP));
    }

    #[test]
    fn what_nothing_waits_for_goes_along_with_the_next_batch() {
        let mut disk = Disk::default();
        disk.wrote(NOW, 100, Urgency::LAZY);
        assert_eq!(disk.poll_batch(NOW), None);
        disk.wrote(NOW, 0, Urgency::Cell);
        assert_eq!(disk.poll_batch(NOW), Some(Urgency::Cell));
    }
}
