//! Keeps hosts that may not write from filling the disks.
//!
//! A node's disk takes the records of all three nodes of each of its cells. So its budget is split
//! evenly between those, and a flood at one cell hides no attempt at another. Half of each share
//! pays for notes and for writes that are logged whole, and half for the records that count the rest.

use std::time::Duration;

use qgate_chain::{Origin, Record, WallTime};
use qgate_consensus::Instant;

use super::Relay;
use super::refusals::Refusals;
use crate::host::Host;

/// What forbidden writes may add to one node's disk.
const NODE_BYTES_PER_DAY: u64 = 500_000_000;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// What a share can save up. For the most cells that a node can have, that is 400 MB in all.
const BURST_BYTES: u32 = 64 << 10;
/// What a lone record brings with it: its block, its outcome and three signed heads.
const OVERHEAD_BYTES: u32 = 512;

/// Why a record is made, which says whether the budget must pay for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::gate) enum Cause {
    /// The node has made it by itself, or for a request that the rules allow.
    Allowed,
    /// They forbid this write, which has come at that time.
    ForbiddenWrite(Instant),
    /// It is a note on anything else that they forbid, or on a host that may not write.
    Stranger(Instant),
}

/// One node's share of the budget for one cell.
pub(super) struct ForbiddenBudget {
    /// How long either half of the share takes to earn a byte.
    byte_time: Duration,
    /// When the whole burst is available again.
    full_at: Instant,
    /// The writes that have been neither logged nor put in a count's record.
    uncounted: Option<Refusals>,
    /// The sequence of that record, once it has been asked for.
    sequence: Option<u64>,
    /// When the next such record is paid for.
    count_at: Instant,
}

impl Relay {
    /// Counts a forbidden write that was never taken.
    pub(in crate::gate::ingress) fn count_forbidden(&mut self, time: WallTime) {
        self.counters.writes += 1;
        self.counters.refused += 1;
        self.forbidden.count(time);
    }

    /// The record that counts the forbidden writes so far, and whether it's now final and to be logged.
    /// It has its id while later records pass it, so that id lies outside the process's sequence.
    pub(in crate::gate::ingress) fn forbidden_count(
        &mut self,
        host: &Host,
        is_last_chance: bool,
    ) -> Option<(Record<'static>, bool)> {
        let count = self.forbidden.uncounted?;
        let incarnation = Origin::twin_of(host.identity.incarnation);
        let sequence = *self.forbidden.sequence.get_or_insert(self.next_sequence);
        let is_final = self.logs_counts()
            && self.forbidden.take_count(host.instant(), is_last_chance).is_some();
        Some((count.record(Origin { incarnation, sequence }), is_final))
    }
}

impl ForbiddenBudget {
    pub(super) fn new() -> Self {
        let (full_at, count_at) = Default::default();
        Self { byte_time: byte_time(1), full_at, uncounted: None, sequence: None, count_at }
    }

    /// Sets the share to what a disk that holds this many cells can give each.
    pub(super) fn share_among(&mut self, cells: u32) {
        self.byte_time = byte_time(cells);
    }

    /// Says whether a record of `len` bytes may be logged, and if so pays for it.
    pub(super) fn admit(&mut self, cause: Cause, len: usize) -> bool {
        let (now, burst) = match cause {
            Cause::Allowed => return true,
            Cause::ForbiddenWrite(now) => (now, BURST_BYTES),
            // A screen whose polls are denied all day must hide no write.
            Cause::Stranger(now) => (now, BURST_BYTES / 2),
        };
        let full_at = self.full_at.max(now) + self.byte_time * (len as u32 + OVERHEAD_BYTES);
        let has_room = full_at.since(now) <= self.byte_time * burst;
        if has_room {
            self.full_at = full_at;
        }
        has_room
    }

    /// Counts a write that isn't logged.
    pub(super) fn count(&mut self, time: WallTime) {
        self.uncounted = Some(Refusals::and(self.uncounted, time, 1));
    }

    pub(super) fn has_count(&self) -> bool {
        self.uncounted.is_some()
    }

    /// The count so far, if its record is paid for or this is the last chance to log it.
    fn take_count(&mut self, now: Instant, is_last_chance: bool) -> Option<Refusals> {
        let count = self.uncounted.take_if(|_| is_last_chance || now >= self.count_at)?;
        (self.sequence, self.count_at) = (None, now + self.byte_time * OVERHEAD_BYTES);
        Some(count)
    }
}

fn byte_time(cells: u32) -> Duration {
    const HALF_SHARES_PER_CELL: u32 = 2 * 3;
    (DAY * HALF_SHARES_PER_CELL * cells.max(1)).div_f64(NODE_BYTES_PER_DAY as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_leave_room_for_writes() {
        let (mut budget, now) = (ForbiddenBudget::new(), Instant(0));
        let mut admitted = |cause| (0..1000).filter(|_| budget.admit(cause, 100)).count();
        assert_eq!([Cause::Stranger(now), Cause::ForbiddenWrite(now)].map(&mut admitted), [53, 54]);
    }

    #[test]
    fn a_days_flood_at_every_node_of_every_cell_stays_under_a_gigabyte() {
        for (cells, len) in [(1, 60), (1, 2_100), (42, 60), (42, 2_100), (2_048, 60)] {
            let (mut budget, mut bytes) = (ForbiddenBudget::new(), 0);
            budget.share_among(cells);
            for now in (0..DAY.as_nanos() as u64).step_by(100_000_000).map(Instant) {
                match budget.admit(Cause::ForbiddenWrite(now), len) {
                    true => bytes += len as u64 + u64::from(OVERHEAD_BYTES),
                    false => budget.count(WallTime(0)),
                }
                bytes += budget.take_count(now, false).map_or(0, |_| u64::from(OVERHEAD_BYTES));
            }
            let on_a_disk = bytes * 3 * u64::from(cells);
            assert!((400_000_000..1_000_000_000).contains(&on_a_disk), "{cells}: {on_a_disk}");
        }
    }
}
