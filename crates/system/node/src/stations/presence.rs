//! The evidence that a station's machine is in reach, which [`qgate_backlog`] acts on.
//!
//! Any packet will do, and an idle connection gets keepalive probes. uIP ignores those, so a station
//! with a small TCP stack that has missed one is pinged. Other stations aren't, since a ping may
//! pass where their TCP is cut off.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use mio::net::TcpStream;
use qgate_backlog::{KEEPALIVE_INTERVAL, STATION_SILENCE_MAX};
use qgate_cell::Instant;
use qgate_device_io::tcp_info;
use socket2::{SockRef, Socket};

use crate::echo;

/// Leaves the station a tenth of the interval to answer the kernel's probe.
const PING_AFTER: Duration = KEEPALIVE_INTERVAL.saturating_mul(11).checked_div(10).unwrap();
/// The longest `TCP_USER_TIMEOUT`.
const PATIENCE_MAX: Duration = Duration::from_millis(i32::MAX as u64);

pub(super) struct Presence {
    /// Some packet came no earlier than this.
    heard_at: Instant,
    /// The socket of the last ping, and when that was sent.
    ping: Option<(Socket, Instant)>,
}

impl Presence {
    pub(super) fn new(heard_at: Instant) -> Self {
        Self { heard_at, ping: None }
    }

    pub(super) fn handle_heard(&mut self, at: Instant) {
        self.heard_at = self.heard_at.max(at);
    }

    /// Whether it has been quiet for long enough that [`Self::is_lost`] has something to do.
    pub(super) fn is_in_doubt(&self, now: Instant) -> bool {
        self.ping.is_some() || now.since(self.heard_at) >= PING_AFTER
    }

    /// Whether the `station` at the other end of `socket` has been silent for too long.
    pub(super) fn is_lost(&mut self, now: Instant, socket: &TcpStream, station: IpAddr) -> bool {
        let info = tcp_info(socket);
        let silence_ms = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
        self.handle_heard(now - Duration::from_millis(silence_ms.into()));
        if let Some((ping, sent_at)) = self.ping.take()
            && echo::has_reply(&ping, sent_at.0)
        {
            self.handle_heard(sent_at);
            // Otherwise the kernel would end the connection for the probes that go unanswered.
            _ = SockRef::from(socket).set_tcp_user_timeout(Some(PATIENCE_MAX));
        }
        // Timestamps, selective acknowledgements and window scaling are all beyond a small stack.
        if info.tcpi_options == 0 && self.is_in_doubt(now) {
            let ping = echo::request(Ipv4Addr::UNSPECIFIED.into(), station, now.0);
            self.ping = ping.ok().map(|ping| (ping, now));
        }
        now.since(self.heard_at) >= STATION_SILENCE_MAX
    }
}
