//! When a full node serves each cell.
//!
//! A system call costs about the same however many requests it carries. So a full node reads a cell's
//! stations only once in a *period*, and the leader sends to the cell's controllers half a period
//! later, by when the writes are committed. The answers then come back together too.
//!
//! All three nodes go by the leader's clock, so their requests reach it together. Each node chooses its
//! own period, but a longer one is a multiple of a shorter one, so their readings still coincide.
//! No promise depends on that. A request's wait in its socket counts against its deadline.

use std::time::Duration;

use crate::names::CellId;
use crate::time::{Instant, nanos};

/// The default has no period, and nothing waits for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timetable {
    /// The time from one reading of a cell's stations to the next.
    pub period: Duration,
}

impl Timetable {
    /// A period takes at most this fraction of a write's deadline. The rest is for its commit, and for stalls.
    pub const PERIODS_PER_DEADLINE: u32 = 4;

    /// Whether anything waits for it.
    #[inline]
    pub fn is_in_force(self) -> bool {
        !self.period.is_zero()
    }

    /// Whether the requests of a controller with this deadline can wait for it.
    #[inline]
    pub fn suits(self, deadline: Duration) -> bool {
        self.period * Self::PERIODS_PER_DEADLINE <= deadline
    }

    /// How long until a cell's stations are read, when its leader's clock reads `now`.
    #[inline]
    pub fn wait_for_reading(self, now: Instant, cell: CellId) -> Duration {
        // The id is a hash, which spreads the cells over the period.
        let (period, time) = (nanos(self.period), now.0 + (cell.0 >> 32));
        Duration::from_nanos(time.checked_next_multiple_of(period).map_or(0, |it| it - time))
    }

    /// How long a poll that reaches its leader `now` waits for others.
    #[inline]
    pub fn wait_for_sending(self, now: Instant, cell: CellId) -> Duration {
        self.wait_for_reading(now + self.period / 2, cell)
    }

    /// The same for a write. One that has missed its sending leaves as soon as it can.
    #[inline]
    pub fn wait_of_write(self, now: Instant, cell: CellId) -> Duration {
        Some(self.wait_for_sending(now, cell))
            .filter(|&it| it <= self.period / 2)
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn every(ms: u32) -> Timetable {
        Timetable { period: MS * ms }
    }

    #[test]
    fn nothing_waits_without_a_period() {
        let (now, cell) = (Instant(123_456_789), CellId::of("oven"));
        let waits =
            [Timetable::wait_for_reading, Timetable::wait_for_sending, Timetable::wait_of_write];
        assert_eq!(waits.map(|wait| wait(Timetable::default(), now, cell)), [Duration::ZERO; 3]);
    }

    #[test]
    fn nodes_with_different_periods_read_together() {
        for cell in ["oven", "mixer", "press"].map(CellId::of) {
            let now = Instant(123_456_789);
            let reading = now + every(12).wait_for_reading(now, cell);
            assert_eq!(
                [3, 6].map(|ms| every(ms).wait_for_reading(reading, cell)),
                [Duration::ZERO; 2]
            );
        }
    }

    #[test]
    fn a_poll_that_has_missed_its_sending_waits_for_the_next_and_a_write_does_not() {
        let (cell, timetable) = (CellId::of("oven"), every(12));
        let reading = Instant(0) + timetable.wait_for_reading(Instant(0), cell);
        let waits = [1, 7]
            .map(|ms| reading + MS * ms)
            .map(|now| (timetable.wait_for_sending(now, cell), timetable.wait_of_write(now, cell)));
        assert_eq!(waits, [(MS * 5, MS * 5), (MS * 11, Duration::ZERO)]);
    }

    #[test]
    fn cells_take_turns() {
        let mut counts = [0; 4];
        for cell in (0..400).map(|number| CellId::of(&format!("c{number}"))) {
            counts[every(4).wait_for_reading(Instant(0), cell).as_millis() as usize] += 1;
        }
        assert!(counts.iter().all(|it| (70..130).contains(it)), "{counts:?}");
    }
}
