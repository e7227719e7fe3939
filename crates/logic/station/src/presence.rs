//! The evidence that a station's machine is in reach, which [`crate::backlog`] acts on.
//!
//! An idle connection gets keepalive probes. uIP ignores those, so a station with a small TCP stack
//! that has missed one gets a probe with data. So does one that sends again after a missed probe,
//! since the kernel then has no cause to ask. Nothing but the connection itself can tell, since a
//! firewall may cut it and pass all else.

use std::time::Duration;

use crate::backlog::{Echoes, KEEPALIVE_INTERVAL, STATION_SILENCE_MAX};
use qgate_types::Instant;

use crate::Socket;

/// Before the kernel's first probe, so that its answer can be told from what came earlier.
const COUNT_AFTER: Duration = KEEPALIVE_INTERVAL.checked_div(2).unwrap();
/// Leaves the station a tenth of the interval to answer the kernel's probe.
const ANSWER_DUE: Duration = KEEPALIVE_INTERVAL.saturating_mul(11).checked_div(10).unwrap();

pub(crate) struct Reachability {
    /// The station was in reach no earlier than this.
    heard_at: Instant,
    hearing: Hearing,
    /// It has missed a probe, so new bytes alone don't show that it hears this node.
    has_missed: bool,
}

/// Whether the station has shown that it hears this node, since its last new bytes. Until then a
/// segment may be a repeat, which shows the opposite.
#[derive(Clone, Copy, PartialEq)]
enum Hearing {
    Unknown,
    /// With the counts of when it was first in doubt.
    Awaited(Echoes),
    Shown,
}

impl Reachability {
    pub(crate) fn new(heard_at: Instant) -> Self {
        Self { heard_at, hearing: Hearing::Unknown, has_missed: false }
    }

    /// For a connection that another node last heard at that time. Its new socket has heard nothing.
    pub(crate) fn resumed(heard_at: Instant) -> Self {
        let hearing = Hearing::Awaited(Echoes { bare_segments: 0, bytes_acked: 0 });
        Self { hearing, ..Self::new(heard_at) }
    }

    /// Notes new bytes from the station.
    pub(crate) fn handle_heard(&mut self, at: Instant) {
        if !self.has_missed {
            (self.heard_at, self.hearing) = (self.heard_at.max(at), Hearing::Unknown);
        }
    }

    /// Whether it has been quiet for long enough that [`Self::is_lost`] has something to do.
    pub(crate) fn is_in_doubt(&self, now: Instant) -> bool {
        let patience = if self.hearing == Hearing::Unknown { COUNT_AFTER } else { ANSWER_DUE };
        now.since(self.heard_at) >= patience
    }

    /// For how long the station at the other end of `socket` has not been shown to be in reach.
    pub(crate) fn silence(&mut self, now: Instant, socket: &mut impl Socket) -> Duration {
        let state = socket.state();
        let counts = Hearing::Awaited(state.echoes());
        let has_its_answer = state.since_sent <= state.since_received && !state.has_in_flight;
        self.hearing = match self.hearing {
            Hearing::Unknown if has_its_answer && state.bytes_acknowledged > 0 => Hearing::Shown,
            // After a pause of this process, the answers to probes can't be told from repeats.
            Hearing::Unknown if now.since(self.heard_at) >= ANSWER_DUE => Hearing::Shown,
            Hearing::Unknown => counts,
            Hearing::Awaited(..) if self.hearing != counts => Hearing::Shown,
            unchanged => unchanged,
        };
        if self.hearing == Hearing::Shown {
            self.heard_at = self.heard_at.max(now - state.since_acknowledged);
        }
        // A node that is behind, or was paused, has yet to read these.
        if state.has_received && !self.has_missed {
            self.heard_at = self.heard_at.max(now - state.since_received);
        }
        self.has_missed = now.since(self.heard_at) >= ANSWER_DUE;
        if self.has_missed {
            self.hearing = counts;
        }
        now.since(self.heard_at)
    }

    /// Whether the station at the other end of `socket` has been silent for too long.
    pub(crate) fn is_lost(&mut self, now: Instant, socket: &mut impl Socket) -> bool {
        let silence = self.silence(now, socket);
        if self.has_missed && socket.unacknowledged() == 0 {
            let state = socket.state();
            if state.is_small_stack || state.since_received < KEEPALIVE_INTERVAL {
                // This fails only without privileges. An idle uIP station is then reset.
                _ = socket.locate().and_then(|(_, probe)| socket.probe(probe, false));
            }
        }
        silence >= STATION_SILENCE_MAX
    }
}
