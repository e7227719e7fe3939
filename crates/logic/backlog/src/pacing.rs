//! How often a machine and its connections are probed, so that the probes leave a slow link free.
//!
//! A probe and its answer can't take longer to put on a link than the shortest round trip over it.
//! So one probe in each such round trip takes at most half of the two directions together.

use std::time::Duration;

use crate::watch::UNSEEN_MAX;

/// An answer is seen at the next probe, so with this many rounds to a doubt one may be lost.
pub(crate) const ROUNDS_TO_DOUBT: u32 = 4;

/// The pace of the probes to one machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pacing {
    /// The shortest that has been measured.
    pub(crate) round_trip: Duration,
    /// The rounds that each connection sits out between two of its probes.
    rests: u32,
}

impl Pacing {
    /// For a machine on which so many `connections` are probed. Every round has at least one probe.
    pub fn new(round_trip: Duration, connections: usize) -> Self {
        let each_round = Self { round_trip, rests: 0 };
        let room = (each_round.round().as_micros() / round_trip.as_micros().max(1)).max(1);
        Self { round_trip, rests: (connections.saturating_sub(1) as u128 / room) as u32 }
    }

    /// The same turns, for one of the machine's connections that has a longer `round_trip`.
    pub fn at(self, round_trip: Duration) -> Self {
        Self { round_trip, ..self }
    }

    /// How long a round lasts.
    pub fn round(&self) -> Duration {
        (UNSEEN_MAX + self.round_trip) / ROUNDS_TO_DOUBT
    }

    /// In how many rounds each connection is probed once.
    pub fn stride(&self) -> u32 {
        self.rests + 1
    }

    /// From one probe of a connection to its next.
    pub(crate) fn gap(&self) -> Duration {
        self.round() * self.stride()
    }

    /// How long a connection may go unseen. However seldom it is probed, one probe may be lost.
    pub(crate) fn unseen_max(&self) -> Duration {
        UNSEEN_MAX + self.round_trip + self.round() * 2 * self.rests
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A probe and its answer, with TCP's usual options.
    const BITS: u64 = 8 * (53 + 64);

    #[test]
    fn a_near_machine_has_each_connection_probed_in_each_round() {
        assert_eq!(Pacing::new(Duration::from_millis(9), 8).stride(), 1);
        assert_eq!(Pacing::new(Duration::ZERO, 168).stride(), 1);
    }

    #[test]
    fn probes_leave_half_of_a_slow_link_free() {
        for rate in [9_600, 19_200, 64_000, 256_000] {
            for (delay_ms, connections) in
                [0, 40, 600].into_iter().flat_map(|it| [(it, 3), (it, 99)])
            {
                let on_link = Duration::from_micros(BITS * 1_000_000 / rate);
                let pacing = Pacing::new(on_link + Duration::from_millis(delay_ms), connections);
                assert!(on_link * connections as u32 <= pacing.gap(), "{rate} {pacing:?}");
                assert!(pacing.stride() as usize <= connections, "a round would have no probe");
            }
        }
    }
}
