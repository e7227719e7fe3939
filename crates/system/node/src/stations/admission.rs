//! Which ports are open, and which stations get a connection on them.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::Interest;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use qgate_cell::{Instant, Now};

use super::port::StationIdentity;
use super::{Connection, Port, PortPlan, SLOT_BITS, Stations};
use crate::source::EventSource;
use crate::{clock, eviction};

/// Connections on one port. One more displaces another: see [`eviction::most_expendable`].
const PORT_CONNECTIONS_MAX: usize = 1024;
/// What one port may accept before the next socket has its turn.
pub(super) const ACCEPTS_MAX: usize = 4;
/// What one sweep closes for other loops' sake, since each choice looks at every connection.
const RETURNS_MAX: usize = 16;

impl Stations {
    /// Serves exactly these ports from now on. Connections stay open unless their port is gone, or
    /// now leads to another controller.
    pub(crate) fn set_ports(&mut self, mut plans: Vec<PortPlan>) -> io::Result<()> {
        let mut gone = Vec::new();
        for (slot, port) in &mut self.ports {
            let same = |plan: &PortPlan| {
                Arc::ptr_eq(&plan.listener, &port.plan.listener)
                    && plan.controller == port.plan.controller
            };
            match plans.iter().position(same) {
                Some(index) => {
                    let former = std::mem::replace(&mut port.plan, plans.swap_remove(index));
                    if former.is_released != port.plan.is_released {
                        port.serve(port.epoch);
                    }
                }
                None => gone.push(slot),
            }
        }
        for (_, connection) in &mut self.connections {
            connection.identity = None;
            connection.session.adapt_to(self.ports[connection.port].session_settings());
        }
        let is_closed = |port| gone.contains(&port) || self.ports[port].plan.is_released;
        let stranded = self.connections.iter().filter(|(_, each)| is_closed(each.port));
        for slot in Vec::from_iter(stranded.map(|(slot, _)| slot)) {
            self.close(slot);
        }
        for slot in gone {
            let listener = self.ports.remove(slot).plan.listener;
            self.registry.deregister(&mut SourceFd(&listener.socket.as_raw_fd()))?;
        }
        for plan in plans {
            let socket = plan.listener.socket.as_raw_fd();
            let slot = self.ports.insert(Port::new(plan));
            // The socket's former port may have shut it.
            let socket_listens =
                socket2::SockRef::from(&self.ports[slot].plan.listener.socket).is_listener()?;
            if !(self.ports[slot].is_listening() && socket_listens) {
                self.ports[slot].serve(None);
            }
            let token = EventSource::Port(slot).into();
            self.registry.register(&mut SourceFd(&socket), token, Interest::READABLE)?;
            self.to_accept.push_back(slot);
        }
        Ok(())
    }

    /// Notes that a station has connected since `quiet_at`, when `epoll` had nothing to report.
    pub(crate) fn handle_port_event(&mut self, slot: usize, quiet_at: Now) {
        if let Some(port) = self.ports.get_mut(slot)
            && port.waiting_since.is_none()
        {
            port.waiting_since = Some(quiet_at);
            self.to_accept.push_back(slot);
        }
    }

    pub(super) fn accept(&mut self, slot: usize, now: Now) {
        for _ in 0..ACCEPTS_MAX {
            let Some(port) = self.ports.get_mut(slot) else { return };
            let Some(empty_at) = port.waiting_since else { return };
            if !port.is_listening() {
                return port.waiting_since = None;
            }
            let accepted = port.plan.listener.socket.accept();
            match accepted.and_then(|accepted| self.admit(slot, accepted, empty_at)) {
                Ok(_) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.ports[slot].waiting_since = None;
                    return;
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                    if let Some(count) = self.reset_log.admit(now.instant) {
                        tracing::warn!(count, "reset a connection whose handshake took too long");
                    }
                }
                Err(error) => {
                    if let Some(count) = self.crowding_log.admit(now.instant) {
                        tracing::warn!(count, "can't accept a station: {error}");
                    }
                    return;
                }
            }
        }
        self.to_accept.push_back(slot);
    }

    /// Returns the slot of the connection, unless it is refused.
    pub(super) fn admit(
        &mut self,
        port: usize,
        (socket, station): (std::net::TcpStream, SocketAddr),
        empty_at: Now,
    ) -> io::Result<Option<usize>> {
        // A wrong cable or address has led a leader back to the gate, which would then answer for
        // a controller that has received nothing.
        if self.ports[port].plan.plant.is_source_address(station.ip()) {
            socket2::SockRef::from(&socket).set_linger(Some(std::time::Duration::ZERO))?;
            if let Some(count) = self.crowding_log.admit(empty_at.instant) {
                tracing::error!(%station, count, "refused a connection from a cell's source_address");
            }
            return Ok(None);
        }
        self.make_room(port, empty_at.instant);
        socket.set_nonblocking(true)?;
        let mut socket = TcpStream::from_std(socket);
        let slot = self.connections.vacant_key();
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut socket, EventSource::Station(slot).into(), interest)?;
        self.accepted += 1;
        let id = self.accepted << SLOT_BITS | slot as u64;
        let mut connection = Connection::new(
            id,
            (port, self.ports[port].session_settings()),
            (socket, station),
            empty_at,
        )?;
        connection.opened_at = connection.opened_at.max(self.ports[port].listening_since);
        connection.identity = Some(self.ports[port].identify(station));
        if !connection.is_local {
            self.reach.handle_heard(clock::instant());
        }
        self.connections.insert(connection);
        self.watch_path(clock::instant(), slot);
        self.room.take();
        self.ports[port].connections += 1;
        self.note_change(port, station, true);
        self.schedule_read(slot);
        Ok(Some(slot))
    }

    /// Closes a connection if one more on `port` would be too many.
    fn make_room(&mut self, port: usize, now: Instant) {
        if self.ports[port].connections >= PORT_CONNECTIONS_MAX {
            self.evict(Some(port), now);
        } else if self.room.is_full_for(self.connections.len()) {
            self.evict(None, now);
        }
    }

    /// Closes some of the connections whose room other loops, or a reload, have taken.
    pub(super) fn return_room(&mut self, now: Instant) {
        for _ in 0..RETURNS_MAX {
            if self.room.is_overdrawn_by(self.connections.len()) {
                self.evict(None, now);
            }
        }
    }

    /// Closes one connection, of `port` if that is given. Hosts that get nothing through go first.
    fn evict(&mut self, port: Option<usize>, now: Instant) {
        let rivals = self.connections.iter().filter(|(_, c)| port.is_none_or(|it| c.port == it));
        let is_shut_out = StationIdentity::is_shut_out;
        let unknown = rivals.clone().find(|(_, c)| c.identity.as_ref().is_some_and(is_shut_out));
        let rivals = rivals.map(|(slot, c)| (slot, c.station.ip(), c.session.active_at()));
        let slot = unknown.map(|(slot, _)| slot).or_else(|| eviction::most_expendable(rivals));
        let Some(slot) = slot else { return };
        if let Some(count) = self.crowding_log.admit(now) {
            let station = self.connections[slot].station;
            tracing::warn!(%station, count, "too many station connections; closed the idlest");
        }
        self.close(slot);
    }
}
