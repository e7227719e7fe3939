//! The stations' TCP connections to the nodes, with the backlogs that a cut leaves in them.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use qgate_backlog::{KEEPALIVE_INTERVAL, STATION_SILENCE_MAX};
use qgate_cell::Instant;

use crate::NodeIndex;
use crate::clock::{Time, between, ms};
use crate::env::{Action, Env, trace};
use crate::process::Input;
use crate::world::World;

/// Linux's least retransmission timeout. It doubles with each try.
const RETRANSMIT_AFTER: Duration = ms(200);
/// Far below Linux's limit of two minutes, to keep runs short.
const RETRANSMIT_AFTER_MAX: Duration = ms(3_200);

/// A station's connection to one process.
pub(crate) struct Connection {
    pub(crate) station: usize,
    pub(crate) process: usize,
    /// If it is to a floating address, the epoch in which it was accepted.
    pub(crate) epoch: Option<u64>,
    /// When it was accepted, on the node's clock.
    pub(crate) opened_at: Instant,
    /// Every request that was sent on it.
    pub(crate) requests: Vec<usize>,
    /// Whether the station still reads from it.
    pub(crate) is_read: bool,
    /// Whether the station has sent its FIN.
    pub(crate) has_hung_up: bool,
    /// Whether the node has reset it.
    pub(crate) is_reset: bool,
    /// What the station's TCP has yet to deliver. Closing the connection doesn't discard it.
    backlog: VecDeque<usize>,
    /// How many requests the backlog's next flight carries.
    window: usize,
}

impl Connection {
    /// Whether its node takes it for open.
    pub(crate) fn is_open(&self) -> bool {
        !self.has_hung_up && !self.is_reset
    }
}

impl Env {
    /// Where a connection comes from, as its node tells its peers.
    pub(crate) fn address_of(&self, connection: usize) -> SocketAddr {
        (Ipv4Addr::from_bits(connection as u32), 1).into()
    }

    /// The reverse. An address that a garbled packet gave may be that of no connection.
    pub(crate) fn connection_from(&self, address: SocketAddr) -> Option<usize> {
        let SocketAddr::V4(address) = address else { return None };
        Some(address.ip().to_bits() as usize).filter(|&number| number < self.connections.len())
    }

    /// Has a process reset its connections to a controller's floating address.
    pub(crate) fn reset_floating(&mut self, process: usize, controller: usize) {
        let station = self.settings.floating_station(controller);
        for open in &mut self.connections {
            open.is_reset |= (open.process, open.station) == (process, station);
        }
    }
}

impl World {
    /// Connects a station to `node`, or else to the next node that answers. One that knows only a
    /// floating address gets the node that it last heard claim that.
    pub(crate) fn connect(&mut self, station: usize, node: NodeIndex) -> Option<usize> {
        let now = self.env.now;
        let floating = self.env.stations[station].floating_address();
        let nodes = match floating {
            Some(controller) => vec![self.floating_holder(controller)?],
            None => (0..3).map(|step| (node + step) % 3).collect(),
        };
        let mut running = nodes
            .into_iter()
            .filter(|&node| self.env.network.stations_reach(node, now))
            .filter_map(|node| self.machines[node].process.as_ref());
        let process = running.find(|process| !process.host.leaving)?;
        let (caller, connection) = (process.caller, self.env.connections.len());
        let mut epoch = None;
        if let Some(controller) = floating {
            epoch = Some(process.host.epochs[controller]?);
            self.give(caller.process, Input::Accepted { connection, controller });
        }
        self.env.connections.push(Connection {
            station,
            process: caller.process,
            epoch,
            opened_at: caller.clock.read(now).instant,
            requests: Vec::new(),
            is_read: true,
            has_hung_up: false,
            is_reset: false,
            backlog: VecDeque::new(),
            window: 1,
        });
        Some(connection)
    }

    /// Has a station's TCP get a reset that the node at the other end knows nothing of.
    pub(crate) fn abandon(&mut self, connection: usize) {
        let state = &mut self.env.connections[connection];
        state.is_read = false;
        let station = state.station;
        self.env.stations[station].leave(connection);
    }

    /// Hands a request to the station's TCP.
    pub(crate) fn enqueue(&mut self, connection: usize, request: usize) {
        let state = &mut self.env.connections[connection];
        state.requests.push(request);
        state.backlog.push_back(request);
        if state.backlog.len() == 1 {
            self.transmit(connection, RETRANSMIT_AFTER);
        }
    }

    /// Delivers the next flight of a connection's backlog, or tries again after `timeout`.
    pub(crate) fn transmit(&mut self, connection: usize, timeout: Duration) {
        let (now, process) = (self.env.now, self.env.connections[connection].process);
        let node = self.env.history.processes[process].node;
        let again = |timeout| Action::Transmit { connection, timeout };
        if self.env.network.are_stations_cut(node, now) {
            self.env.connections[connection].window = 1;
            return self.env.after(timeout, again(RETRANSMIT_AFTER_MAX.min(timeout * 2)));
        }
        if !self.env.network.stations_reach(node, now) {
            return self.env.at(self.env.network.cable_stalled_until[node], again(timeout));
        }
        let clock = self.process(process).map(|running| running.caller.clock);
        let state = &mut self.env.connections[connection];
        let Some(clock) = clock.filter(|_| !state.is_reset) else { return state.backlog.clear() };
        let flight = Vec::from_iter(state.backlog.drain(..state.window.min(state.backlog.len())));
        // After a loss, TCP sends one segment, and then twice as many for each acknowledged flight.
        if state.backlog.is_empty() {
            state.window = 1;
        } else {
            state.window *= 2;
            self.env.after(self.env.settings.links.latency, again(RETRANSMIT_AFTER));
        }
        for number in flight {
            let request = &mut self.env.history.requests[number];
            request.arrived = now;
            let (name, source, pdu) = (self.machines[node].name, request.source, &request.pdu);
            trace!(self.env, "request {number} from {source} reaches {name}: {pdu:02x?}");
            self.give(process, Input::Request { number, arrival: clock.read(now) });
        }
    }

    /// Has the node's keepalive notice a cut from its stations that starts now, if it lasts.
    pub(crate) fn start_keepalive_timer(&mut self, node: NodeIndex, until: Time) {
        let silent_for = between(&mut self.env.rng, Duration::ZERO, KEEPALIVE_INTERVAL);
        let expires = self.env.now + STATION_SILENCE_MAX - silent_for;
        if expires < until {
            self.env.at(expires, Action::KeepaliveExpires(node));
        }
    }

    /// Resets the connections of a node whose stations are still out of reach.
    pub(crate) fn expire_keepalive(&mut self, node: NodeIndex) {
        if !self.env.network.stations_reach(node, self.env.now) {
            trace!(
                self.env,
                "{} resets its silent stations' connections", self.machines[node].name
            );
            for connection in &mut self.env.connections {
                connection.is_reset |= self.env.history.processes[connection.process].node == node;
            }
        }
    }
}
