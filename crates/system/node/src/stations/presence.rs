//! The evidence that a station's machine is in reach, which [`qgate_backlog`] acts on.
//!
//! An idle connection gets keepalive probes. uIP ignores those, so a station with a small TCP stack
//! that has missed one is pinged. Other stations aren't, since a ping may pass where their TCP is cut off.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use mio::net::TcpStream;
use qgate_backlog::{KEEPALIVE_INTERVAL, STATION_SILENCE_MAX};
use qgate_cell::Instant;
use qgate_device_io::tcp_info;
use socket2::{SockRef, Socket};

use crate::{echo, pings};

/// Before the kernel's first probe, so that its answer can be told from what came earlier.
const COUNT_AFTER: Duration = KEEPALIVE_INTERVAL.checked_div(2).unwrap();
/// Leaves the station a tenth of the interval to answer the kernel's probe.
const PING_AFTER: Duration = KEEPALIVE_INTERVAL.saturating_mul(11).checked_div(10).unwrap();
/// The longest `TCP_USER_TIMEOUT`.
const PATIENCE_MAX: Duration = Duration::from_millis(i32::MAX as u64);

pub(super) struct Presence {
    /// The station was in reach no earlier than this.
    heard_at: Instant,
    hearing: Hearing,
    ping: Option<Ping>,
}

/// Whether the station has shown that it hears this node, since its last new bytes. Until then a
/// segment may be a repeat, which shows the opposite.
#[derive(Clone, Copy, PartialEq)]
enum Hearing {
    Unknown,
    /// So many segments without data had come when it was first in doubt.
    Awaited(u32),
    Shown,
}

/// A firewall may refuse a handshake in the station's name, or pass echoes and no TCP. So both count.
struct Ping {
    echo: Socket,
    handshake: Socket,
    sent_at: Instant,
}

impl Presence {
    pub(super) fn new(heard_at: Instant) -> Self {
        Self { heard_at, hearing: Hearing::Unknown, ping: None }
    }

    /// For a connection that another node last heard at that time. Its new socket has heard nothing.
    pub(super) fn resumed(heard_at: Instant) -> Self {
        Self { hearing: Hearing::Awaited(0), ..Self::new(heard_at) }
    }

    /// Notes new bytes from the station.
    pub(super) fn handle_heard(&mut self, at: Instant) {
        (self.heard_at, self.hearing) = (self.heard_at.max(at), Hearing::Unknown);
    }

    /// Whether it has been quiet for long enough that [`Self::is_lost`] has something to do.
    pub(super) fn is_in_doubt(&self, now: Instant) -> bool {
        let patience = if self.hearing == Hearing::Unknown { COUNT_AFTER } else { PING_AFTER };
        self.ping.is_some() || now.since(self.heard_at) >= patience
    }

    /// For how long the station at the other end of `socket` has not been shown to be in reach.
    pub(super) fn silence(&mut self, now: Instant, socket: &TcpStream) -> Duration {
        let info = tcp_info(socket);
        let bare_segments = info.tcpi_segs_in.wrapping_sub(info.tcpi_data_segs_in);
        let has_its_answer =
            info.tcpi_last_data_sent <= info.tcpi_last_data_recv && info.tcpi_unacked == 0;
        self.hearing = match self.hearing {
            Hearing::Unknown if has_its_answer && info.tcpi_bytes_acked > 0 => Hearing::Shown,
            // After a pause of this process, the answers to probes can't be told from repeats.
            Hearing::Unknown if now.since(self.heard_at) >= PING_AFTER => Hearing::Shown,
            Hearing::Unknown => Hearing::Awaited(bare_segments),
            Hearing::Awaited(before) if before != bare_segments => Hearing::Shown,
            unchanged => unchanged,
        };
        let ago = |ms: u32| now - Duration::from_millis(ms.into());
        if self.hearing == Hearing::Shown {
            self.heard_at = self.heard_at.max(ago(info.tcpi_last_ack_recv));
        }
        // A node that is behind, or was paused, has yet to read these.
        if info.tcpi_data_segs_in > 0 {
            self.heard_at = self.heard_at.max(ago(info.tcpi_last_data_recv));
        }
        now.since(self.heard_at)
    }

    /// Whether the `station` at the other end of `socket` has been silent for too long.
    pub(super) fn is_lost(
        &mut self,
        now: Instant,
        socket: &TcpStream,
        station: SocketAddr,
    ) -> bool {
        if let Some(ping) = self.ping.take().filter(Ping::is_answered) {
            self.heard_at = self.heard_at.max(ping.sent_at);
            // Otherwise the kernel would end the connection for the probes that go unanswered.
            _ = SockRef::from(socket).set_tcp_user_timeout(Some(PATIENCE_MAX));
        }
        let silence = self.silence(now, socket);
        // Timestamps, selective acknowledgements and window scaling are all beyond a small stack.
        if silence >= PING_AFTER && tcp_info(socket).tcpi_options == 0 {
            self.ping = Ping::send(now, station);
        }
        silence >= STATION_SILENCE_MAX
    }
}

impl Ping {
    fn send(now: Instant, station: SocketAddr) -> Option<Self> {
        let own = Ipv4Addr::UNSPECIFIED.into();
        let echo = echo::request(own, station.ip(), now.0).ok()?;
        Some(Self { echo, handshake: pings::connect(own, station).ok()?, sent_at: now })
    }

    fn is_answered(&self) -> bool {
        pings::answer_to(&self.handshake).is_some() && echo::has_reply(&self.echo, self.sent_at.0)
    }
}
