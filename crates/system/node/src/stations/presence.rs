//! The evidence that a station's machine is in reach, which [`qgate_backlog`] acts on.
//!
//! An idle connection gets keepalive probes. uIP ignores those, so a station with a small TCP stack
//! that has missed one gets a probe with data. So does one that sends again after a missed probe,
//! since the kernel then has no cause to ask. Nothing but the connection itself can tell, since a
//! firewall may cut it and pass all else.

use std::time::Duration;

use mio::net::TcpStream;
use qgate_backlog::{Echoes, KEEPALIVE_INTERVAL, STATION_SILENCE_MAX};
use qgate_cell::Instant;
use qgate_device_io::{tcp_info, unacknowledged_bytes};

use super::freshness::{echoes, is_small, probe};

/// Before the kernel's first probe, so that its answer can be told from what came earlier.
const COUNT_AFTER: Duration = KEEPALIVE_INTERVAL.checked_div(2).unwrap();
/// Leaves the station a tenth of the interval to answer the kernel's probe.
const ANSWER_DUE: Duration = KEEPALIVE_INTERVAL.saturating_mul(11).checked_div(10).unwrap();

pub(super) struct Presence {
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

impl Presence {
    pub(super) fn new(heard_at: Instant) -> Self {
        Self { heard_at, hearing: Hearing::Unknown, has_missed: false }
    }

    /// For a connection that another node last heard at that time. Its new socket has heard nothing.
    pub(super) fn resumed(heard_at: Instant) -> Self {
        let hearing = Hearing::Awaited(Echoes { bare_segments: 0, bytes_acked: 0 });
        Self { hearing, ..Self::new(heard_at) }
    }

    /// Notes new bytes from the station.
    pub(super) fn handle_heard(&mut self, at: Instant) {
        if !self.has_missed {
            (self.heard_at, self.hearing) = (self.heard_at.max(at), Hearing::Unknown);
        }
    }

    /// Whether it has been quiet for long enough that [`Self::is_lost`] has something to do.
    pub(super) fn is_in_doubt(&self, now: Instant) -> bool {
        let patience = if self.hearing == Hearing::Unknown { COUNT_AFTER } else { ANSWER_DUE };
        now.since(self.heard_at) >= patience
    }

    /// For how long the station at the other end of `socket` has not been shown to be in reach.
    pub(super) fn silence(&mut self, now: Instant, socket: &TcpStream) -> Duration {
        let info = tcp_info(socket);
        let counts = Hearing::Awaited(echoes(&info));
        let has_its_answer =
            info.tcpi_last_data_sent <= info.tcpi_last_data_recv && info.tcpi_unacked == 0;
        self.hearing = match self.hearing {
            Hearing::Unknown if has_its_answer && info.tcpi_bytes_acked > 0 => Hearing::Shown,
            // After a pause of this process, the answers to probes can't be told from repeats.
            Hearing::Unknown if now.since(self.heard_at) >= ANSWER_DUE => Hearing::Shown,
            Hearing::Unknown => counts,
            Hearing::Awaited(..) if self.hearing != counts => Hearing::Shown,
            unchanged => unchanged,
        };
        let ago = |ms: u32| now - Duration::from_millis(ms.into());
        if self.hearing == Hearing::Shown {
            self.heard_at = self.heard_at.max(ago(info.tcpi_last_ack_recv));
        }
        // A node that is behind, or was paused, has yet to read these.
        if info.tcpi_data_segs_in > 0 && !self.has_missed {
            self.heard_at = self.heard_at.max(ago(info.tcpi_last_data_recv));
        }
        self.has_missed = now.since(self.heard_at) >= ANSWER_DUE;
        if self.has_missed {
            self.hearing = counts;
        }
        now.since(self.heard_at)
    }

    /// Whether the station at the other end of `socket` has been silent for too long.
    pub(super) fn is_lost(&mut self, now: Instant, socket: &TcpStream) -> bool {
        let silence = self.silence(now, socket);
        if self.has_missed && unacknowledged_bytes(socket) == 0 {
            let info = tcp_info(socket);
            let has_sent =
                Duration::from_millis(info.tcpi_last_data_recv.into()) < KEEPALIVE_INTERVAL;
            if is_small(&info) || has_sent {
                // This fails only without privileges. An idle uIP station is then reset.
                _ = probe(socket, &info);
            }
        }
        silence >= STATION_SILENCE_MAX
    }
}
