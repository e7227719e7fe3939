//! The one rule by which a loop batches its work: a gap is worth its wait only where something is short.
//!
//! Waking up and sending a packet cost about the same however much work they carry, so the loop
//! times both. With idle cores and a fast network, turns are short and packets leave in each. Turns
//! lengthen as the loop has to wait for a core, and packets thin out where they are dear.
//!
//! A gap pays only if something may join the batch, so there are none until requests overlap.

use std::time::Duration;

use qgate_cell::Instant;

/// Shorter turns would save the writes little time for their CPU.
const TURN_GAP_MIN: Duration = Duration::from_micros(200);
/// Longer ones make writes so slow that polls have to give way.
const TURN_GAP_MAX: Duration = Duration::from_millis(1);
/// A sleep ends about this late even on an idle core.
const IDLE_WAKE_UP: Duration = Duration::from_micros(50);
/// The gap between turns, as a multiple of the wait for a core.
const WAKE_UP_SPACING: u32 = 40;
/// The gap between packets, as a multiple of the time that sending one takes.
const PACKET_SPACING: u32 = 16;
/// The same as a multiple of the round trip. What a packet costs a tunnel or a hypervisor doesn't
/// show in `send`, but it does in the round trip.
const ROUND_TRIPS_PER_PACKET: u32 = 4;
/// No gap is longer than this fraction of the deadline. A write waits for about five.
const GAPS_PER_DEADLINE: u32 = 25;
/// A shorter gap between packets would delay every write, and save few packets.
const PACKET_GAP_MIN: Duration = Duration::from_millis(1);
const PACKET_GAP_MAX: Duration = Duration::from_millis(2);

/// Something whose cost a batch shares.
#[derive(Clone, Copy, Debug)]
pub enum Overhead {
    /// Its cost is how late a sleep ends, which includes any wait for a core.
    WakeUp,
    /// A packet to a peer.
    Packet,
}

/// What each overhead costs on this machine, and the gaps that follow.
#[derive(Debug)]
pub struct Pace {
    deadline: Duration,
    /// A moving average for each [`Overhead`].
    costs: [Duration; 2],
    round_trip: Duration,
    batches_until: Instant,
}

impl Pace {
    /// The pace for a plant with this deadline.
    pub fn new(deadline: Duration) -> Self {
        let (costs, round_trip, batches_until) = Default::default();
        Self { deadline, costs, round_trip, batches_until }
    }

    /// Notes that several requests are under way at once.
    pub fn handle_overlap(&mut self, now: Instant) {
        self.batches_until = now + self.deadline;
    }

    /// Whether anything might join a batch that waits.
    pub fn is_batching(&self, now: Instant) -> bool {
        now < self.batches_until
    }

    /// Notes how long one wake-up or packet took.
    pub fn handle_cost(&mut self, overhead: Overhead, took: Duration) {
        // One stall says little about the next call.
        let (took, cost) = (took.min(TURN_GAP_MAX), &mut self.costs[overhead as usize]);
        *cost = (*cost * 31 + took) / 32;
    }

    /// Notes the shortest round trip to a peer.
    pub fn handle_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    /// The least time from one wake-up or packet to the next.
    pub fn gap(&self, now: Instant, overhead: Overhead) -> Duration {
        let cost = self.costs[overhead as usize];
        let gap = match overhead {
            _ if !self.is_batching(now) => Duration::ZERO,
            Overhead::WakeUp => {
                let waited = cost.saturating_sub(IDLE_WAKE_UP);
                (waited * WAKE_UP_SPACING).clamp(TURN_GAP_MIN, TURN_GAP_MAX)
            }
            Overhead::Packet => {
                let gap = self.round_trip.saturating_mul(ROUND_TRIPS_PER_PACKET);
                let gap = gap.max(cost * PACKET_SPACING);
                if gap < PACKET_GAP_MIN { Duration::ZERO } else { gap.min(PACKET_GAP_MAX) }
            }
        };
        gap.min(self.deadline / GAPS_PER_DEADLINE)
    }
}

#[cfg(test)]
mod tests {
    use super::Overhead::*;
    use super::*;

    const NOW: Instant = Instant(1_000_000_000);

    /// The gaps between turns and between packets in tenths of a millisecond, where a wake-up, a
    /// packet and a round trip take this many microseconds.
    fn gaps([wake_up, packet, round_trip]: [u64; 3], overlap_ms_ago: u64) -> [u128; 2] {
        let mut pace = Pace::new(Duration::from_millis(50));
        pace.handle_overlap(NOW - Duration::from_millis(overlap_ms_ago));
        pace.handle_round_trip(Duration::from_micros(round_trip));
        for (overhead, us) in [(WakeUp, wake_up), (Packet, packet)] {
            (0..500).for_each(|_| pace.handle_cost(overhead, Duration::from_micros(us)));
        }
        [WakeUp, Packet].map(|overhead| (pace.gap(NOW, overhead).as_micros() + 50) / 100)
    }

    #[test]
    fn a_lone_request_waits_for_nothing() {
        assert_eq!(gaps([500, 200, 700], 60), [0, 0]);
    }

    #[test]
    fn gaps_grow_only_with_what_the_machine_is_short_of() {
        assert_eq!(gaps([55, 20, 150], 0), [2, 0]);
        assert_eq!(gaps([150, 20, 150], 0), [10, 0]);
        assert_eq!(gaps([55, 100, 150], 0), [2, 16]);
        assert_eq!(gaps([55, 20, 300], 0), [2, 12]);
    }

    #[test]
    fn no_machine_is_so_slow_that_the_gaps_pass_their_caps() {
        assert_eq!(gaps([90_000, 90_000, u64::MAX], 0), [10, 20]);
    }
}
