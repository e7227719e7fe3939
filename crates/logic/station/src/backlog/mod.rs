//! Decides which station connections may hold commands that were abandoned during a cut.
//!
//! A station's TCP keeps what it couldn't deliver, and delivers it after the cut has healed, when
//! the station has long given up on it. Such commands look fresh. So a write runs only if its
//! connection's [`Age`] proves it young. That takes probes, of which a loop has only
//! [so many](share_probes).
//!
//! The node also resets, unread, each connection whose station is shown to have been out of reach.
//! These rules need no privileges, and the first sees a cut of any one connection:
//!
//! - **A long cut.** The kernel sends a keepalive probe after each [`KEEPALIVE_INTERVAL`] of
//!   silence. A connection that stays silent for [`STATION_SILENCE_MAX`] is reset.
//! - **A cut of the node's own cable.** [`NetworkContact`] sees that much sooner, because nobody at all is
//!   heard and nobody answers a ping.

mod age;
mod budget;
mod contest;
mod probes;
mod send_buffer;

use std::time::Duration;

use qgate_types::Instant;

pub use qgate_types::STATION_TIMEOUT;

pub use self::age::{Age, NextLook, REPEAT_MIN, Stream};
pub use self::budget::{HostProof, PROBES_PER_SECOND_MAX, ProbeClaim, ProbeNeed, share_probes};
pub(crate) use self::contest::Contest;
pub use self::send_buffer::Window;

/// The counts of a connection that rise only if its station hears this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Echoes {
    /// The segments without data that have come.
    pub bare_segments: u32,
    /// The bytes that the station has acknowledged.
    pub bytes_acked: u64,
}

/// The shortest keepalive interval that Linux offers.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Leaves room for two keepalive probes, so that one lost packet costs no connection.
pub const STATION_SILENCE_MAX: Duration =
    KEEPALIVE_INTERVAL.saturating_mul(5).checked_div(2).unwrap();

/// Longer than the gap between a peer's heartbeats, whatever the plant's deadline.
const PING_INTERVAL: Duration = Duration::from_millis(55);
/// With this many, a cut is known after four intervals.
const UNANSWERED_PINGS_MAX: u32 = 3;

/// Watches whether this machine can be reached at all.
///
/// Silent peers alone prove nothing, since they may be down. So when nobody is heard, the node
/// pings other machines, whose kernels answer even for a dead process. Only unanswered pings
/// count, and never elapsed time, so a node that was itself paused concludes nothing from it.
#[derive(Clone, Debug)]
pub struct NetworkContact {
    /// When the node last heard somebody or pinged.
    quiet_since: Instant,
    unanswered_pings: u32,
    first_ping_at: Instant,
    /// A moment inside the latest cut.
    cut_at: Option<Instant>,
    /// No peer has been heard since that cut.
    awaits_peer: bool,
}

impl NetworkContact {
    /// Starts from a machine that is in reach.
    pub fn new(now: Instant) -> Self {
        Self {
            quiet_since: now,
            unanswered_pings: 0,
            first_ping_at: now,
            cut_at: None,
            awaits_peer: false,
        }
    }

    /// Notes a packet from a station on another machine, or an answer to a ping.
    pub fn handle_heard(&mut self, now: Instant) {
        (self.quiet_since, self.unanswered_pings) = (self.quiet_since.max(now), 0);
    }

    /// Notes a packet from a peer. If this returns true, reset every connection that
    /// [`Self::is_suspect`].
    ///
    /// Until a peer is heard no write can commit, and the suspects' polls may go on.
    #[must_use]
    pub fn handle_peer_heard(&mut self, now: Instant) -> bool {
        self.handle_heard(now);
        std::mem::take(&mut self.awaits_peer)
    }

    /// Says whether to ping a few peers' and stations' machines now. Hand in all that has been
    /// heard first.
    #[must_use]
    pub fn poll_ping(&mut self, now: Instant) -> bool {
        if now < self.wake_at() {
            return false;
        }
        if self.unanswered_pings == 0 {
            self.first_ping_at = now;
        }
        self.quiet_since = now;
        self.unanswered_pings += 1;
        if self.is_cut_off() {
            (self.cut_at, self.awaits_peer) = (Some(self.first_ping_at), true);
        }
        !self.is_cut_off()
    }

    /// When to call [`Self::poll_ping`] next.
    pub fn wake_at(&self) -> Instant {
        if self.is_cut_off() { Instant::NEVER } else { self.quiet_since + PING_INTERVAL }
    }

    /// Whether a connection whose handshake began at `opened_at` has lived through a cut. Reset it
    /// as soon as it brings a write.
    pub fn is_suspect(&self, opened_at: Instant) -> bool {
        self.cut_at.is_some_and(|cut_at| opened_at <= cut_at)
    }

    fn is_cut_off(&self) -> bool {
        self.unanswered_pings > UNANSWERED_PINGS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(ms * 1_000_000)
    }

    /// Runs the node through these milliseconds, and returns how often it pinged.
    fn run(
        reach: &mut NetworkContact,
        times: impl Iterator<Item = u64>,
        is_answered: bool,
    ) -> usize {
        let pings = |&ms: &u64| {
            let pings = reach.poll_ping(at(ms));
            if pings && is_answered {
                reach.handle_heard(at(ms));
            }
            pings
        };
        times.filter(pings).count()
    }

    #[test]
    fn a_cut_of_300_ms_condemns_the_connections_that_lived_through_it() {
        let mut reach = NetworkContact::new(at(1000));
        assert_eq!(run(&mut reach, (1000..1300).step_by(15), false), 3);
        assert!(reach.is_suspect(at(999)) && !reach.is_suspect(at(1300)));

        reach.handle_heard(at(1300));
        assert!(reach.is_suspect(at(999)), "the backlog itself is the first thing to be heard");
        assert!(reach.handle_peer_heard(at(1310)));
        assert!(!reach.handle_peer_heard(at(1311)));
    }

    #[test]
    fn a_lost_quorum_condemns_nothing_while_any_machine_answers() {
        let mut reach = NetworkContact::new(at(0));
        assert!(run(&mut reach, 0..60_000, true) > 1000);
        assert!(!reach.handle_peer_heard(at(60_000)) && !reach.is_suspect(at(0)));
    }

    #[test]
    fn the_nodes_own_pauses_condemn_nothing() {
        let mut reach = NetworkContact::new(at(0));
        assert_eq!(run(&mut reach, [5000, 9000].into_iter(), false), 2);
        assert!(!reach.handle_peer_heard(at(9001)) && !reach.is_suspect(at(0)));
    }

    #[test]
    fn a_cut_is_seen_during_a_lost_quorum_too() {
        let mut reach = NetworkContact::new(at(0));
        run(&mut reach, 0..5000, true);
        run(&mut reach, 5000..5300, false);
        run(&mut reach, 5300..6000, true);
        assert!(reach.handle_peer_heard(at(6000)) && reach.is_suspect(at(4000)));
    }
}
