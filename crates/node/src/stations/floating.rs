//! Ports on floating addresses, which serve stations only while this node holds the address.

use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use qgate_cell::ControllerId;
use socket2::SockRef;

use super::Stations;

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
        port.epoch = epoch;
        // Connections that are waiting to be accepted were made in the former epoch too.
        while let Ok((socket, _)) = port.plan.listener.socket.accept() {
            refuse(socket);
        }
        let stranded = self.connections.iter().filter(|(_, each)| each.port == slot);
        for stranded in Vec::from_iter(stranded.map(|(slot, _)| slot)) {
            self.connections[stranded].reset_on_close();
            self.close(stranded);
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

/// Resets a new connection, so that its station tries again at once and finds the holder.
pub(super) fn refuse(socket: TcpStream) {
    // If this fails, the station sees an ordinary close.
    _ = SockRef::from(&socket).set_linger(Some(Duration::ZERO));
}
