//! The requests that a script has a station send.

use std::sync::Arc;
use std::time::Duration;

use super::{Ids, Parting, READ_REGISTERS, Sending, Station, WRITE_REGISTERS};
use crate::NodeIndex;
use crate::clock::ms;
use crate::env::Env;
use crate::history::Request;
use crate::world::World;

impl World {
    /// Sends one write to `controller` from its station on `node`, and returns the request's
    /// number, unless no node is running.
    pub fn write(&mut self, node: NodeIndex, controller: usize) -> Option<usize> {
        self.send_at_home(node, controller, self.write_pdu())
    }

    /// Like [`Self::write`], to the controller's floating address, unless that refuses the station.
    pub fn write_floating(&mut self, controller: usize) -> Option<usize> {
        self.send(self.env.settings.floating_station(controller), None, self.write_pdu())
    }

    /// The same, with a poll.
    pub fn poll_floating(&mut self, controller: usize) -> Option<usize> {
        self.send(self.env.settings.floating_station(controller), None, self.poll_pdu())
    }

    /// Like [`Self::write`], with a poll.
    pub fn poll(&mut self, node: NodeIndex, controller: usize) -> Option<usize> {
        self.send_at_home(node, controller, self.poll_pdu())
    }

    /// Has the first controller's stations that count their ids poll until they are past 256.
    pub fn count_ids(&mut self) {
        let counts = |it: &Station| it.controller == 0 && !it.ids.are_reused();
        let stations = &self.env.stations;
        for station in Vec::from_iter((0..stations.len()).filter(|&it| counts(&stations[it]))) {
            for _ in 0..5 {
                let polls =
                    (0..52).map(|_| self.send(station, None, [READ_REGISTERS, 0, 0, 0, 20].into()));
                let Some(last) = polls.flatten().max() else { break };
                self.run_until(ms(1_000), |it| !it.history().requests[last].replies.is_empty());
            }
        }
    }

    /// Has a request's station send a new command with the same bytes.
    pub fn repeat(&mut self, request: usize) -> Option<usize> {
        self.send(self.station_of(request), None, self.env.history.requests[request].pdu.clone())
    }

    /// Has it retry that very command, under its next transaction id.
    pub fn retry(&mut self, request: usize) -> Option<usize> {
        let again = self.repeat(request)?;
        self.env.history.requests[again].command = self.env.history.requests[request].command;
        Some(again)
    }

    /// Has a request's station send another, with these bytes.
    pub fn follow(&mut self, request: usize, pdu: &[u8]) -> Option<usize> {
        self.send(self.station_of(request), None, pdu.into())
    }

    /// Has a request that was just sent be refused, as in an overload.
    pub fn refuse(&mut self, request: usize) {
        let request = &self.env.history.requests[request];
        self.env.connections[request.connection()].end.borrow_mut().refused.push(request.earlier);
    }

    /// Loses the next segment on a request's connection, which TCP repeats after this long.
    pub fn lose_next_segment(&mut self, request: usize, repeated_after: Duration) {
        let connection = self.env.history.requests[request].connection();
        self.env.connections[connection].lost_until = self.env.now + repeated_after;
    }

    /// Has a request's station leave the connection that it was sent on.
    pub fn part(&mut self, request: usize, parting: Parting) {
        self.leave(self.env.history.requests[request].connection(), parting);
    }

    /// Has a request's station take a new connection for its next, and keep the old one open.
    pub fn connect_anew(&mut self, request: usize) {
        let station = self.station_of(request);
        self.env.stations[station].connection = None;
    }

    /// Has a request's station give it up, and keep its connection.
    pub fn stop_waiting(&mut self, request: usize) {
        let connection = self.env.history.requests[request].connection();
        self.env.connections[connection].awaited.retain(|&it| it != request);
    }

    /// Has the stations that went elsewhere while their node was down connect to it again.
    pub fn send_stations_home(&mut self) {
        let Env { stations, connections, history, .. } = &mut self.env;
        for Station { connection, home, .. } in stations.iter_mut().filter(|it| !it.is_floating) {
            connection.take_if(|open| history.processes[connections[*open].process].node != *home);
        }
    }

    /// Sends a write again, with the same transaction id and bytes.
    pub fn resend(&mut self, request: usize) -> Option<usize> {
        let Request { ticket, command, ref pdu, .. } = self.env.history.requests[request];
        let again = self.send(self.station_of(request), Some(ticket.transaction), pdu.clone())?;
        self.env.history.requests[again].command = command;
        Some(again)
    }

    /// Has a request's station send other bytes under its transaction id, over a new connection.
    pub fn reuse_id(&mut self, node: NodeIndex, request: usize, pdu: &[u8]) -> Option<usize> {
        let (station, ticket) =
            (self.station_of(request), self.env.history.requests[request].ticket);
        self.env.stations[station].connection = Some(self.connect(station, node)?);
        self.send(station, Some(ticket.transaction), pdu.into())
    }

    /// Like [`Self::resend`], over a new connection to `node`.
    pub fn resend_through(&mut self, node: NodeIndex, request: usize) -> Option<usize> {
        let station = self.station_of(request);
        self.env.stations[station].connection = Some(self.connect(station, node)?);
        self.resend(request)
    }

    fn write_pdu(&self) -> Arc<[u8]> {
        [&[WRITE_REGISTERS, 0, 0, 0, 2, 4], &self.serial()[..]].concat().into()
    }

    fn send_at_home(
        &mut self,
        node: NodeIndex,
        controller: usize,
        pdu: Arc<[u8]>,
    ) -> Option<usize> {
        let (station, env) = (3 * controller + node, &mut self.env);
        let node_of = |open: usize| env.history.processes[env.connections[open].process].node;
        env.stations[station].connection.take_if(|open| node_of(*open) != node);
        self.send(station, None, pdu)
    }

    /// Like [`Self::write`], or [`Self::write_floating`] without a `node`, for a station that may
    /// have traffic of its own. One that reuses its ids takes a connection for this write alone.
    pub(crate) fn write_aside(&mut self, node: Option<NodeIndex>, plc: usize) -> Option<usize> {
        let station = node.map_or(self.env.settings.floating_station(plc), |node| 3 * plc + node);
        let state = &mut self.env.stations[station];
        let own = state.ids.are_reused().then(|| state.connection.take());
        let request = match node {
            Some(node) => self.write(node, plc),
            None => self.write_floating(plc),
        };
        own.into_iter().for_each(|own| self.env.stations[station].connection = own);
        request
    }

    /// Sends a request under this transaction id, or else the next. It takes a new connection if the
    /// node is done with the old one, or still owes a reply that the station would take for this one's.
    fn send(&mut self, station: usize, id: Option<u16>, pdu: Arc<[u8]>) -> Option<usize> {
        let state = &self.env.stations[station];
        if let Some(current) = state.connection {
            let likeness = (id.unwrap_or(state.next_id(&pdu)), pdu[0]);
            let process = self.env.connections[current].process;
            let is_running = self.takes_requests(process)
                || state.is_floating && self.process(process).is_some()
                || self.env.connections[current].kept.is_some();
            let (open, requests) = (&mut self.env.connections[current], &self.env.history.requests);
            let is_alike = |it: usize| match state.ids {
                Ids::ByOrder => false,
                Ids::Rtu => true,
                _ => (requests[it].ticket.transaction, requests[it].pdu[0]) == likeness,
            };
            let is_owed =
                open.awaited.iter().any(|&it| is_alike(it) && requests[it].replies.is_empty());
            if is_owed || open.is_over() || !is_running {
                self.env.stations[station].leave(current);
            } else {
                open.awaited.retain(|&it| !is_alike(it));
            }
        }
        self.send_as(station, Sending { id, gap: None }, pdu)
    }
}
