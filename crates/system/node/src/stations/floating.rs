//! Ports on floating addresses, which serve stations only while this node holds the address.

use std::net::{Shutdown, SocketAddr};

use qgate_cell::ControllerId;
use socket2::SockRef;

use super::Stations;
use super::port::{BACKLOG, Port};

/// A connection to a floating address has opened or closed.
pub(crate) struct StationChange {
    pub(crate) controller: ControllerId,
    pub(crate) station: SocketAddr,
    pub(crate) is_open: bool,
}

impl Stations {
    /// Acts on [`Event::Serve`](qgate_cell::Event::Serve).
    pub(crate) fn serve(&mut self, controller: ControllerId, epoch: Option<u64>) {
        let mut floating = self.ports.iter_mut().filter(|(_, port)| port.plan.listener.is_floating);
        let Some((slot, port)) = floating.find(|(_, port)| port.plan.controller == controller)
        else {
            return;
        };
        port.serve(epoch);
        let former = self.connections.iter().filter(|(_, each)| each.port == slot);
        for former in Vec::from_iter(former.map(|(slot, _)| slot)) {
            self.connections[former].end_input();
            self.schedule(former);
        }
    }

    /// The next change that the peers must hear of.
    pub(crate) fn poll_change(&mut self) -> Option<StationChange> {
        self.changes.pop_front()
    }

    pub(super) fn note_change(&mut self, port: usize, station: SocketAddr, is_open: bool) {
        let plan = &self.ports[port].plan;
        if plan.listener.is_floating {
            self.changes.push_back(StationChange { controller: plan.controller, station, is_open });
        }
    }
}

impl Port {
    /// Listens only in an epoch. The kernel then refuses a station at its first packet, which
    /// clients take much better than a connection that breaks under a request.
    pub(super) fn serve(&mut self, epoch: Option<u64>) {
        let socket = SockRef::from(&self.plan.listener.socket);
        // This resets the connections that wait to be accepted. On a socket that isn't listening it
        // would leave a flag that all later connections inherit.
        if socket.is_listener().unwrap_or(false) {
            _ = socket.shutdown(Shutdown::Read);
        }
        self.listening_since = crate::clock::instant();
        self.epoch = epoch;
        if self.is_listening()
            && let Err(error) = socket.listen(BACKLOG)
        {
            tracing::error!("can't listen for stations: {error}");
            self.epoch = None;
        }
    }

    pub(super) fn is_listening(&self) -> bool {
        !self.plan.is_released && (self.epoch.is_some() || !self.plan.listener.is_floating)
    }
}
