//! How far away a station is.
//!
//! The kernel measures only its handshake and the data that it sends. One lost packet makes the first
//! a second too long, and a socket that was taken over from another node has had neither.

use std::time::Duration;

use qgate_types::Instant;

use crate::Counts;

/// The kernel dates a segment by its tick, which is no longer than this.
const TICK_MAX: Duration = Duration::from_millis(10);

/// What is known of one connection's round trip, beside what its kernel says.
#[derive(Clone, Copy, Debug, Default)]
pub struct Distance {
    least: Option<Duration>,
    /// The counts before its first probe, and when the latest left.
    probed: Option<(Counts, Instant)>,
}

impl Distance {
    /// The shortest round trip, given the kernel's. Zero stands for none.
    pub fn round_trip(&self, kernels: Duration) -> Duration {
        self.least
            .into_iter()
            .chain(Some(kernels).filter(|it| !it.is_zero()))
            .min()
            .unwrap_or_default()
    }

    /// Takes a measurement.
    pub fn note(&mut self, round_trip: Duration) {
        self.least = Some(self.round_trip(round_trip)).filter(|it| !it.is_zero());
    }

    /// Takes the counts just before a probe leaves.
    pub fn handle_probe(&mut self, now: Instant, counts: Counts) {
        let (first, sent_at) = self.probed.unwrap_or((counts, Instant::NEVER));
        self.probed = Some((first, now));
        // Only with just one answer to each probe is the last answer known to be the last probe's.
        if counts.idle_segments_since(&first) == counts.probes.wrapping_sub(first.probes)
            && counts.heard_at + TICK_MAX >= sent_at
        {
            self.note(counts.heard_at.since(sent_at) + TICK_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn prompt_answers_correct_a_slow_handshake_and_a_distant_station_s_do_not() {
        for (lag, expected) in [(0, 11 * MS), (1, 1000 * MS), (3, 1000 * MS)] {
            let mut distance = Distance::default();
            for probes in 0..10_u32 {
                let now = Instant::default() + 325 * MS * (probes + 1);
                let mut counts = Counts { probes, heard_at: now - 324 * MS, ..Counts::default() };
                counts.echoes.bare_segments = probes.saturating_sub(lag);
                distance.handle_probe(now, counts);
            }
            assert_eq!(distance.round_trip(1000 * MS), expected);
        }
    }
}
