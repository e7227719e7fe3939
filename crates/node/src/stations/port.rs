//! A socket on which stations reach one controller.

use std::fmt::Display;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use nix::sys::socket::{setsockopt, sockopt};
use qgate_backlog::{KEEPALIVE_INTERVAL, STATION_SILENCE_MAX};
use qgate_cell::{ControllerId, Instant, Now};
use qgate_config::Controller;
use socket2::{Domain, Socket, TcpKeepalive, Type};

use crate::throttle::Throttle;

const BACKLOG: i32 = 1024;

/// Opens a socket for stations. Their connections inherit its options.
///
/// A `floating` address may be on another machine at present.
pub(crate) fn listen(address: SocketAddr, floating: bool) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.set_freebind_v4(floating)?; // This also covers IPv6 sockets.
    if address.is_ipv6() {
        // IPv4 stations get in too, whatever `net.ipv6.bindv6only` says.
        socket.set_only_v6(false)?;
    }
    socket.set_tcp_nodelay(true)?;
    let probes =
        TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    socket.set_tcp_keepalive(&probes)?;
    // With this the kernel resets a silent connection even while the node is paused.
    socket.set_tcp_user_timeout(Some(STATION_SILENCE_MAX))?;
    setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// A listening socket, and what its requests are for.
#[derive(Clone, Debug)]
pub(crate) struct PortPlan {
    pub(crate) listener: Arc<Listener>,
    pub(crate) cell: String,
    pub(crate) controller: ControllerId,
    pub(crate) settings: Controller,
}

/// A listening socket. It outlives a reload, even one that gives it to another controller.
#[derive(Debug)]
pub(crate) struct Listener {
    pub(crate) socket: TcpListener,
    /// Nothing that it accepts can have arrived before this.
    pub(crate) opened_at: Now,
}

pub(super) struct Port {
    pub(super) plan: PortPlan,
    /// Set while connections may be waiting, to a moment when none was.
    pub(super) waiting_since: Option<Now>,
    pub(super) connections: usize,
    pub(super) malformed: u64,
    malformed_log: Throttle,
}

impl Port {
    pub(super) fn new(plan: PortPlan) -> Self {
        let waiting_since = Some(plan.listener.opened_at);
        let malformed_log = Throttle::default();
        Self { plan, waiting_since, connections: 0, malformed: 0, malformed_log }
    }

    pub(super) fn count_malformed(&mut self, now: Instant, station: SocketAddr, why: impl Display) {
        self.malformed += 1;
        if let Some(count) = self.malformed_log.admit(now) {
            let (cell, controller) = (&self.plan.cell, &self.plan.settings.name);
            tracing::warn!(%cell, %controller, %station, count, "refused a malformed frame: {why}");
        }
    }
}
