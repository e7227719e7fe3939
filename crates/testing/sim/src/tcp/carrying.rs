//! A controller's connection that goes from one node's kernel to another's.
//!
//! It keeps its number, since the controller sees no change. Whatever was unacknowledged goes along
//! without its fence, so only the line's rules keep a write from running late.

use std::net::{Ipv4Addr, SocketAddr};

use qgate_cell::SocketState;
use qgate_device::SocketId;

use super::{Packet, State};
use crate::clock::Time;
use crate::env::{Env, trace};
use crate::field::{Caller, Field};
use crate::world::World;

impl Env {
    /// Describes a connection, whose close is then silent.
    pub(crate) fn park_line(&mut self, socket: usize) -> Option<SocketState> {
        let it = &mut self.field.sockets[socket];
        if it.state != State::Established || !it.inbox.is_empty() {
            return None;
        }
        (it.is_silenced, it.is_parked) = (true, true);
        trace!(self, "{} parks connection {socket}", self.field.sockets[socket].caller.name);
        let nobody = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        Some(SocketState {
            is_udp: false,
            sequences: [socket as u32; 2],
            ..SocketState::of_udp(nobody)
        })
    }

    /// The number of the connection to `controller` that `state` describes, unless that is garbled.
    pub(crate) fn parked_line(&self, controller: usize, state: &SocketState) -> Option<usize> {
        let [socket, copy] = state.sequences.map(|it| it as usize);
        let it = self.field.sockets.get(socket).filter(|_| socket == copy)?;
        (it.controller == controller).then_some(socket)
    }

    /// Gives a parked connection to `caller`.
    pub(crate) fn adopt_line(&mut self, caller: Caller, id: SocketId, socket: usize) {
        let it = &mut self.field.sockets[socket];
        assert!(std::mem::take(&mut it.is_parked), "two nodes adopt one connection");
        assert_eq!(it.state, State::Closed, "the old leader still has the socket");
        (it.caller, it.id, it.state, it.is_silenced) = (caller, id, State::Established, false);
        (it.fenced_from, it.sent_at, it.overheard) = (Time::MAX, None, None);
        (it.acknowledged_bytes, it.heard_before) = (0, it.heard);
        trace!(self, "{} adopts connection {socket}", caller.name);
        self.transmit(socket, 0);
    }

    /// The controller takes the reset even if the connection has gone on since, as uIP does.
    pub(crate) fn reset_parked_line(&mut self, socket: usize) {
        self.cross_wire(socket, Packet::Reset);
    }
}

impl World {
    /// The number of the connection that a controller holds from its cell's source address.
    pub fn shared_connection(&self, controller: usize) -> Option<usize> {
        let Field { controllers, sockets, .. } = &self.env.field;
        controllers[controller].connections.iter().copied().find(|&it| sockets[it].is_shared)
    }
}
