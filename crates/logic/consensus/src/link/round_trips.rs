//! Times a link's round trips, from one event loop to the other and back. They so include the
//! wait for a core at each end, as a commit does.
//!
//! Each header shows when the last packet that its sender had heard was sent. A node answers the
//! first packet of each [`SAMPLE_GAP`] at once, so that no sample includes the wait for a beat.

use std::time::Duration;

use qgate_types::{Instant, Timing};

const SAMPLE_GAP: Duration = Duration::from_millis(40);

/// How many of the latest round trips took too long for a commit, fewest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Speed {
    #[default]
    Quick,
    /// The last one did.
    Doubtful,
    /// Half of them did.
    Slow,
    /// Three quarters did. Any other link that slowed at the same time is [`Self::Slow`] by now.
    LongSlow,
}

#[derive(Default)]
pub(super) struct RoundTrips {
    /// When the newest packet left that the peer is known to have heard.
    echo: Option<Instant>,
    /// When the peer's last packet left, on its clock.
    theirs: Instant,
    /// A bit for each sample that was slow, with the latest lowest.
    slow: u32,
    speed: Speed,
}

impl RoundTrips {
    pub(super) fn echo(&self) -> Option<Instant> {
        self.echo
    }

    pub(super) fn speed(&self) -> Speed {
        self.speed
    }

    /// Takes the time at which a packet left the peer, and says whether to answer it at once.
    pub(super) fn is_timed_by_peer(&mut self, sent_at: Instant) -> bool {
        gap_of(std::mem::replace(&mut self.theirs, sent_at)) != gap_of(sent_at)
    }

    /// Takes the peer's word that it has heard the packet which left at `echo`. Its sample `counts`
    /// unless the peer may be the one that is slow.
    pub(super) fn handle_echo(
        &mut self,
        now: Instant,
        timing: &Timing,
        echo: Instant,
        counts: bool,
    ) {
        let is_sample = self.echo.map(gap_of) < Some(gap_of(echo));
        self.echo = self.echo.max(Some(echo));
        if !is_sample || !counts {
            return;
        }
        let is_slow = now.since(echo) > timing.wait_for_commit();
        self.slow = self.slow << 1 | u32::from(is_slow);
        // A verdict stands until only a quarter are slow, so that it doesn't swing.
        self.speed = match self.slow.count_ones() {
            24.. => Speed::LongSlow,
            16.. => self.speed.max(Speed::Slow),
            9.. if self.speed >= Speed::Slow => self.speed,
            _ if is_slow => Speed::Doubtful,
            _ => Speed::Quick,
        };
    }
}

fn gap_of(time: Instant) -> u64 {
    time.0 / SAMPLE_GAP.as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_delays_make_a_link_slow_and_only_lasting_speed_clears_it() {
        let (ms, mut trips, mut sent_at) =
            (Duration::from_millis, RoundTrips::default(), Instant(0));
        let mut after = |samples: usize, delays: &[u64]| {
            for &delay in delays.iter().cycle().take(samples) {
                sent_at = sent_at + SAMPLE_GAP;
                trips.handle_echo(sent_at + ms(delay), &Timing::new(ms(50)), sent_at, true);
            }
            trips.speed()
        };
        assert_eq!(after(300, &[200, 1, 8]), Speed::Quick);
        assert_eq!(after(1, &[10]), Speed::Doubtful);
        assert_eq!(after(40, &[10, 10, 10, 1]), Speed::LongSlow);
        assert_eq!(after(300, &[200, 1, 8]), Speed::LongSlow);
        assert_eq!(after(10, &[1]), Speed::Quick);
    }
}
