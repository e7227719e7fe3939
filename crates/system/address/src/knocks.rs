//! Stations' attempts to connect to a floating address, as seen before this machine's firewall.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

/// A node that lets an attempt in has accepted it well within this time.
const SAMPLE_GAP: Duration = Duration::from_millis(500);
/// How long an attempt counts.
const MEMORY: Duration = Duration::from_secs(60);

/// Two of the latest attempts on one address, at least [`SAMPLE_GAP`] apart. The newer is first.
#[derive(Default)]
pub(crate) struct Knocks(VecDeque<(Instant, Ipv4Addr)>);

impl Knocks {
    pub(crate) fn note(&mut self, now: Instant, station: Ipv4Addr) {
        if self.0.front().is_none_or(|&(at, _)| now >= at + SAMPLE_GAP) {
            self.0.truncate(1);
            self.0.push_front((now, station));
        }
    }

    /// A station that has been trying in vain, given that none has had a connection for this long.
    pub(crate) fn turned_away(
        &self,
        now: Instant,
        unused_for: impl FnOnce() -> Option<Duration>,
    ) -> Option<Ipv4Addr> {
        let &(at, station) = self.0.get(1)?;
        let age = now.saturating_duration_since(at);
        (age < MEMORY && age + SAMPLE_GAP < unused_for()?).then_some(station)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_attempts_since_the_last_connection_count() {
        let (start, station, mut knocks) = (Instant::now(), Ipv4Addr::LOCALHOST, Knocks::default());
        let at = |ms| start + Duration::from_millis(ms);
        let finds = |knocks: &Knocks, ms, unused_ms| {
            knocks.turned_away(at(ms), || Some(Duration::from_millis(unused_ms))).is_some()
        };
        [0, 100].into_iter().for_each(|ms| knocks.note(at(ms), station));
        assert!(!finds(&knocks, 2_000, 9_000));
        knocks.note(at(1_000), station);
        assert!(finds(&knocks, 2_000, 9_000));
        assert!(!finds(&knocks, 2_000, 2_100) && !finds(&knocks, 61_000, 99_000));
    }
}
