//! Lets a watchdog trip that goes by the writer's address.
//!
//! All requests come from the gate's address, so any station's would feed it. Once the commanding
//! host has been silent for `watchdog_ms`, the device would have stopped on a plain cable. It then
//! gets no request at all for that long, unless that host comes back. That silence counts from the last
//! request on the wire, whoever's it was.

use std::net::SocketAddr;
use std::time::Duration;

use qgate_types::{Instant, PATIENCE, RETRY_GAP};

use super::Device;
use crate::{Presence, StationKey};

/// A new leader hears who has written within three roll calls.
const ENROLMENT: Duration = RETRY_GAP.saturating_mul(3);

/// What a leader knows of one device's watchdog.
pub(crate) struct Watchdog {
    limit: Duration,
    /// A connection of the host that last wrote as a commander.
    commander: Option<StationKey>,
    /// When that host was last heard, unless the watchdog has tripped since.
    heard_at: Option<Instant>,
    /// When a request last left, or was answered.
    fed_at: Instant,
}

impl Device {
    /// Whether a request of `station` may be queued, or would feed a watchdog that must trip. It
    /// `commands` if it is a write of a station in `commanded_by`.
    pub fn admits(&mut self, now: Instant, station: StationKey, commands: bool) -> bool {
        self.watchdog(now).is_none_or(|it| it.admits(now, station, commands))
    }

    /// Takes a node's word of a station that has written.
    pub fn handle_presence(&mut self, now: Instant, presence: Presence) {
        self.queue.handle_presence(now, presence);
        if presence.may_command
            && let Some(watchdog) = self.watchdog(now)
        {
            watchdog.enrol(presence.station);
        }
    }

    /// Whether its commander may be lost, so that a new leader would begin its silence all over again.
    pub fn misses_commander(&self, now: Instant) -> bool {
        let is_missed = |it: &Watchdog| {
            let is_unheard = it.heard_at.is_some_and(|at| now >= at + RETRY_GAP.min(it.limit));
            is_unheard && (!it.is_due(now) || it.silent_until(now).is_some())
        };
        self.watchdog.as_ref().is_some_and(is_missed)
    }

    fn watchdog(&mut self, now: Instant) -> Option<&mut Watchdog> {
        let commanders = self.config.commanders.as_ref().filter(|it| !it.watchdog.is_zero())?;
        let watchdog = self.watchdog.get_or_insert_with(|| Watchdog::new(now, commanders.watchdog));
        // No node names a commander that has only polled since it connected again.
        if let Some(host) = commanders.sole_host() {
            watchdog.enrol(SocketAddr::new(host, 0).into());
        }
        Some(watchdog)
    }
}

impl Watchdog {
    /// The commander may have been lost with an earlier leader, so its silence counts too.
    fn new(now: Instant, limit: Duration) -> Self {
        Self { limit, commander: None, heard_at: Some(now + ENROLMENT), fed_at: now }
    }

    /// The same under new settings, if they still have one.
    pub(super) fn with_limit(self, limit: Duration) -> Option<Self> {
        (!limit.is_zero()).then_some(Self { limit, ..self })
    }

    /// When the silence ends that the device must now have, if any.
    pub(crate) fn silent_until(&self, now: Instant) -> Option<Instant> {
        let ends_at = self.trips_at();
        (self.is_due(now) && now < ends_at).then_some(ends_at)
    }

    /// Notes a request or a reply on any connection.
    pub(crate) fn note_traffic(&mut self, now: Instant) {
        if self.is_due(now) && now >= self.trips_at() {
            self.heard_at = None;
        }
        self.fed_at = now;
    }

    /// Takes a node's word of a commander that wrote under an earlier leader.
    fn enrol(&mut self, station: StationKey) {
        self.commander.get_or_insert(station);
    }

    fn admits(&mut self, now: Instant, station: StationKey, commands: bool) -> bool {
        if commands || self.commander.is_some_and(|it| it.shares_host(station)) {
            (self.commander, self.heard_at) = (Some(station), Some(now));
        }
        self.silent_until(now).is_none()
    }

    fn is_due(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| now >= at + self.limit)
    }

    /// The device looks at its watchdog only once in a scan.
    fn trips_at(&self) -> Instant {
        self.fed_at + self.limit + PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_secs(1);
    const COMMANDER: u8 = 1;

    fn at(ms: u64) -> Instant {
        Instant(ms * 1_000_000)
    }

    fn key(host: u8, port: u16) -> StationKey {
        SocketAddr::from(([10, 0, 0, host], port)).into()
    }

    /// A screen asks every 100 ms for 20 s, beside the commander's requests, which are writes or
    /// polls. Returns the times of the screen's that are refused.
    fn refused(mut watchdog: Watchdog, commander: impl Fn(u64) -> Option<bool>) -> Vec<u64> {
        let mut ask = |ms, station, commands| {
            let is_admitted = watchdog.admits(at(ms), station, commands);
            is_admitted.then(|| watchdog.note_traffic(at(ms))).is_some()
        };
        let is_refused = |&ms: &u64| {
            if let Some(writes) = commander(ms) {
                assert!(ask(ms, key(COMMANDER, writes.into()), writes), "the commander waits");
            }
            !ask(ms, key(2, 0), false)
        };
        (0..20_000).step_by(100).filter(is_refused).collect()
    }

    fn span(from: u64, to: u64) -> Vec<u64> {
        (from..=to).step_by(100).collect()
    }

    #[test]
    fn a_second_host_s_writes_do_not_feed_a_watchdog_that_goes_by_the_address() {
        let lost = |ms| (ms <= 5000).then_some(true);
        assert_eq!(refused(Watchdog::new(at(0), LIMIT), lost), span(6000, 7100));
    }

    #[test]
    fn any_connection_of_the_commanding_host_feeds_it() {
        let polls_on = |ms| (ms % 900 == 0).then_some(ms == 0);
        assert_eq!(refused(Watchdog::new(at(0), LIMIT), polls_on), []);
    }

    #[test]
    fn a_commander_that_comes_back_ends_the_silence() {
        let pauses = |ms| (!(5100..6500).contains(&ms)).then_some(true);
        assert_eq!(refused(Watchdog::new(at(0), LIMIT), pauses), span(6000, 6400));
    }

    #[test]
    fn a_new_leader_shows_the_loss_of_a_commander_that_no_node_names() {
        assert_eq!(refused(Watchdog::new(at(0), LIMIT), |_| None), span(4000, 5100));
        let mut watchdog = Watchdog::new(at(0), LIMIT);
        watchdog.enrol(key(COMMANDER, 7));
        assert_eq!(refused(watchdog, |_| Some(false)), []);
    }

    #[test]
    fn the_silence_counts_from_the_last_request_that_has_left() {
        let mut watchdog = Watchdog::new(at(0), LIMIT);
        assert!(watchdog.admits(at(0), key(COMMANDER, 0), true));
        // A poll has waited its turn, or a probe has gone ahead of it.
        [900, 1600].into_iter().for_each(|ms| watchdog.note_traffic(at(ms)));
        let admits = [1700, 2800, 2850].map(|ms| watchdog.admits(at(ms), key(2, 0), false));
        assert_eq!(admits, [false, false, true]);
    }
}
