//! Lets a watchdog trip that goes by the writer's address.
//!
//! All requests come from the gate's address, so any station's would feed it. Once the commanding
//! host has been silent for `watchdog_ms`, the device would have stopped on a plain cable. It then
//! gets no request at all for that long, unless that host comes back.

use std::time::Duration;

use qgate_device::StationKey;
use qgate_types::{Instant, PATIENCE, RETRY_GAP};

/// A new leader hears who has written within three roll calls.
const ENROLMENT: Duration = RETRY_GAP.saturating_mul(3);

/// What a leader knows of one device's watchdog.
pub(super) struct Watchdog {
    /// A connection of the host that last wrote as a commander.
    commander: Option<StationKey>,
    /// When that host was last heard, unless the watchdog has tripped since.
    heard_at: Option<Instant>,
    /// No request that was let in reaches the device later.
    sent_by: Instant,
}

/// A request that has come for the device.
#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub(super) station: StationKey,
    /// It is a write of a station in `commanded_by`.
    pub(super) commands: bool,
    /// It leaves by then, or never.
    pub(super) expires: Instant,
}

impl Watchdog {
    /// The commander may have been lost with an earlier leader, so its silence counts too.
    pub(super) fn new(now: Instant) -> Self {
        Self { commander: None, heard_at: Some(now + ENROLMENT), sent_by: now }
    }

    /// Takes a node's word of a commander that wrote under an earlier leader.
    pub(super) fn enrol(&mut self, station: StationKey) {
        self.commander.get_or_insert(station);
    }

    /// Whether the request may go to a device whose watchdog trips after `limit`.
    pub(super) fn admits(
        &mut self,
        now: Instant,
        caller: Caller,
        limit: Duration,
        has_waiting: bool,
    ) -> bool {
        if caller.commands || self.commander.is_some_and(|it| it.shares_host(caller.station)) {
            (self.commander, self.heard_at) = (Some(caller.station), Some(now));
        } else if self.heard_at.is_some_and(|at| now >= at + limit) {
            if !has_waiting {
                self.sent_by = self.sent_by.min(now);
            }
            // The device looks at its watchdog only once in a scan.
            if now < self.sent_by + limit + PATIENCE {
                return false;
            }
            self.heard_at = None;
        }
        self.sent_by = self.sent_by.max(caller.expires);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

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
            let caller = Caller { station, commands, expires: at(ms + 1000) };
            watchdog.admits(at(ms), caller, LIMIT, false)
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
        assert_eq!(refused(Watchdog::new(at(0)), lost), span(6000, 7200));
    }

    #[test]
    fn any_connection_of_the_commanding_host_feeds_it() {
        let polls_on = |ms| (ms % 900 == 0).then_some(ms == 0);
        assert_eq!(refused(Watchdog::new(at(0)), polls_on), []);
    }

    #[test]
    fn a_commander_that_comes_back_ends_the_silence() {
        let pauses = |ms| (!(5100..6500).contains(&ms)).then_some(true);
        assert_eq!(refused(Watchdog::new(at(0)), pauses), span(6000, 6400));
    }

    #[test]
    fn a_new_leader_shows_the_loss_of_a_commander_that_no_node_names() {
        assert_eq!(refused(Watchdog::new(at(0)), |_| None), span(4000, 5200));
        let mut watchdog = Watchdog::new(at(0));
        watchdog.enrol(key(COMMANDER, 7));
        assert_eq!(refused(watchdog, |_| Some(false)), []);
    }

    #[test]
    fn the_silence_counts_from_the_last_request_that_may_have_left() {
        let mut watchdog = Watchdog::new(at(0));
        let mut admits = |ms, host| {
            let commands = host == COMMANDER;
            let caller = Caller { station: key(host, 0), commands, expires: at(ms + 700) };
            watchdog.admits(at(ms), caller, LIMIT, true)
        };
        assert!(admits(0, COMMANDER) && admits(900, 2));
        assert!(!admits(1000, 2) && !admits(2800, 2) && admits(2850, 2));
    }
}
