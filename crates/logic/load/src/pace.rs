//! The one rule by which a node batches its work.
//!
//! Three things cost about the same however much work they carry: waking up, a packet to a peer,
//! and a flush. The node times each of them, and spaces it so that it takes up a fixed share of the
//! time. Batches therefore grow just where the machine is short of CPU, packets or flushes.
//!
//! The store has its own schedule, so the flush gap only lengthens the turns on a slow disk.
//! A write waits for at most three packets and two more wake-ups. Their gaps are capped,
//! so that batching takes under a quarter of the deadline. A gap pays only if something may join
//! the batch, so there are none until requests overlap.

use std::time::Duration;

use qgate_cell::Instant;

/// The flush gap spans at most this many turns. More would only wait for the same flush.
const TURNS_PER_FLUSH: u32 = 3;
/// The packet gap spans at most this many turns.
const TURNS_PER_PACKET: u32 = 2;
/// The packet gap spans at least this many round trips. What a packet costs a tunnel or a hypervisor
/// doesn't show in `send`, but it does in the round trip.
const ROUND_TRIPS_PER_PACKET: u32 = 2;
/// A turn's gap is at most this fraction of the deadline.
const TURNS_PER_DEADLINE: u32 = 50;

/// Something whose cost a batch shares.
#[derive(Clone, Copy, Debug)]
pub enum Overhead {
    /// Its cost is how late a sleep ends, which includes any wait for a core.
    WakeUp,
    /// A packet to a peer.
    Packet,
    /// A flush of the log.
    Flush,
}

impl Overhead {
    /// The gap between two, as a multiple of the cost of one. Wake-ups get a quarter of the loop's
    /// time, and so do the packets to two peers. The disk may be busy for a quarter of the time.
    fn spacing(self) -> u32 {
        match self {
            Self::WakeUp => 4,
            Self::Packet => 8,
            Self::Flush => 4,
        }
    }
}

/// What each overhead costs on this machine, and the gaps that follow.
#[derive(Debug)]
pub struct Pace {
    deadline: Duration,
    /// A moving average for each [`Overhead`].
    costs: [Duration; 3],
    round_trip: Duration,
    batches_until: Instant,
}

impl Pace {
    /// The pace for a plant with this deadline.
    pub fn new(deadline: Duration) -> Self {
        // Waking is timed only after a gap, so the first guess mustn't be zero.
        let costs = [Duration::from_micros(50); 3];
        Self { deadline, costs, round_trip: Duration::ZERO, batches_until: Instant::default() }
    }

    /// Notes that several requests are under way at once.
    pub fn handle_overlap(&mut self, now: Instant) {
        self.batches_until = now + self.deadline;
    }

    /// Whether anything might join a batch that waits.
    pub fn is_batching(&self, now: Instant) -> bool {
        now < self.batches_until
    }

    /// Notes how long one wake-up, packet or flush took.
    pub fn handle_cost(&mut self, overhead: Overhead, took: Duration) {
        // One stall says little about the next call.
        let took = took.min(self.gap_max(overhead));
        let cost = &mut self.costs[overhead as usize];
        *cost = (*cost * 15 + took) / 16;
    }

    /// Notes the shortest round trip to a peer.
    pub fn handle_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    /// The least time from one wake-up, packet or flush to the next.
    pub fn gap(&self, now: Instant, overhead: Overhead) -> Duration {
        if !self.is_batching(now) {
            return Duration::ZERO;
        }
        let own = self.costs[overhead as usize] * overhead.spacing();
        let least = match overhead {
            Overhead::WakeUp => self.gap(now, Overhead::Flush) / TURNS_PER_FLUSH,
            Overhead::Packet => self.round_trip.saturating_mul(ROUND_TRIPS_PER_PACKET),
            Overhead::Flush => Duration::ZERO,
        };
        own.max(least).min(self.gap_max(overhead))
    }

    fn gap_max(&self, overhead: Overhead) -> Duration {
        let turn = self.deadline / TURNS_PER_DEADLINE;
        match overhead {
            Overhead::WakeUp => turn,
            Overhead::Packet => turn * TURNS_PER_PACKET,
            Overhead::Flush => turn * TURNS_PER_FLUSH,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Overhead::*;
    use super::*;

    const NOW: Instant = Instant(1_000_000_000);

    /// The gaps in tenths of a millisecond, where the three take this many microseconds.
    fn gaps(costs_us: [u64; 3], overlap_ms_ago: u64) -> [u128; 3] {
        let mut pace = Pace::new(Duration::from_millis(50));
        pace.handle_overlap(NOW - Duration::from_millis(overlap_ms_ago));
        for (overhead, us) in [WakeUp, Packet, Flush].into_iter().zip(costs_us) {
            (0..500).for_each(|_| pace.handle_cost(overhead, Duration::from_micros(us)));
        }
        [WakeUp, Packet, Flush].map(|overhead| (pace.gap(NOW, overhead).as_micros() + 50) / 100)
    }

    #[test]
    fn a_lone_request_waits_for_nothing() {
        assert_eq!(gaps([50, 20, 200], 60), [0, 0, 0]);
    }

    #[test]
    fn gaps_grow_with_what_the_machine_is_short_of() {
        assert_eq!(gaps([50, 20, 200], 0), [3, 2, 8]);
        assert_eq!(gaps([200, 20, 200], 0), [8, 2, 8]);
        assert_eq!(gaps([50, 100, 200], 0), [3, 8, 8]);
        assert_eq!(gaps([50, 20, 600], 0), [8, 2, 24]);
    }

    #[test]
    fn packets_are_further_apart_on_a_slower_network() {
        let mut pace = Pace::new(Duration::from_millis(50));
        pace.handle_overlap(NOW);
        let round_trips = [100, 700, 3000, u64::MAX].map(Duration::from_micros);
        let gaps = round_trips.map(|round_trip| {
            pace.handle_round_trip(round_trip);
            pace.gap(NOW, Packet).as_micros()
        });
        assert_eq!(gaps, [400, 1400, 2000, 2000]);
    }

    #[test]
    fn no_machine_is_so_slow_that_the_gaps_pass_their_caps() {
        assert_eq!(gaps([90_000; 3], 0), [10, 20, 30]);
    }
}
