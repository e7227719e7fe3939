//! Stations: open-loop clients that pipeline, time out, close, reconnect and resend.

use std::net::Ipv4Addr;
use std::sync::Arc;

use fastrand::Rng;
use qgate_cell::Ticket;

use crate::clock::{Time, between, ms, us};
use crate::env::{Action, Env, trace};
use crate::history::Request;
use crate::settings::{Settings, pick};
use crate::world::World;
use crate::{NODES, NodeIndex};

const READ_REGISTERS: u8 = 3;
const WRITE_REGISTER: u8 = 6;
const WRITE_REGISTERS: u8 = 16;
const VENDOR_FUNCTION: u8 = 0x41;
/// Each request has a source port of its own, and the end of a run needs some too.
const OWN_REQUESTS_MAX: u16 = 65_000;

/// How many ids a station with [`Ids::Wrapping`] has.
const WRAP: u16 = 4;

/// How a station numbers its requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ids {
    /// It counts on from one connection to the next.
    Continuing,
    /// It counts from 1 on each connection.
    Afresh,
    /// It uses one transaction id for everything.
    Constant,
    /// Each kind of message has an id of its own: 1 for its polls, and 2 for its writes. For a
    /// while that looks like counting. Its writes are all the same command.
    ByMessage,
    /// It counts on from one connection to the next, and comes round after a few requests.
    Wrapping,
}

/// What a station does with its connection once it has sent a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parting {
    /// It keeps the connection for the next.
    Stays,
    /// It closes, without waiting for the answer.
    Closes,
    /// It shuts down its sending side, and reads on.
    HalfCloses,
}

/// A client of one controller.
pub(crate) struct Station {
    home: NodeIndex,
    /// It knows only its controller's floating address.
    is_floating: bool,
    controller: usize,
    ids: Ids,
    parting: Parting,
    connection: Option<usize>,
    transaction: u16,
    port: u16,
    last_write: Option<Arc<[u8]>>,
}

impl Station {
    /// One for each controller on each node. Station `3 * controller + node` is at home on `node`.
    /// Those of the floating addresses follow.
    pub(crate) fn all(settings: &Settings, rng: &mut Rng) -> Vec<Self> {
        let places = (0..settings.controllers()).flat_map(|plc| NODES.map(|node| (plc, node)));
        let floating = (0..settings.controllers()).filter(|_| settings.floating_addresses);
        let places = places.map(|(plc, node)| (plc, Some(node)));
        places
            .chain(floating.map(|plc| (plc, None)))
            .map(|(controller, home)| Self {
                home: home.unwrap_or_default(),
                is_floating: home.is_none(),
                controller,
                ids: pick(rng, settings.load.ids),
                parting: pick(rng, settings.load.partings),
                connection: None,
                transaction: 0,
                port: 0,
                last_write: None,
            })
            .collect()
    }

    /// Its controller, if it knows only the floating address of that.
    pub(crate) fn floating_address(&self) -> Option<usize> {
        self.is_floating.then_some(self.controller)
    }

    pub(crate) fn leave(&mut self, connection: usize) {
        self.connection.take_if(|current| *current == connection);
    }
}

impl Settings {
    pub(crate) fn floating_station(&self, controller: usize) -> usize {
        3 * self.controllers() + controller
    }
}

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

    /// Has a request's station send a new command with the same bytes.
    pub fn repeat(&mut self, request: usize) -> Option<usize> {
        self.send(self.station_of(request), None, self.env.history.requests[request].pdu.clone())
    }

    /// Has a request's station send another, with these bytes.
    pub fn follow(&mut self, request: usize, pdu: &[u8]) -> Option<usize> {
        self.send(self.station_of(request), None, pdu.into())
    }

    /// Has a request that was just sent be refused, as in an overload.
    pub fn refuse(&mut self, request: usize) {
        self.env.history.requests[request].finds_no_time = true;
    }

    /// Has a request's station leave the connection that it was sent on.
    pub fn part(&mut self, request: usize, parting: Parting) {
        let connection = self.env.history.requests[request].connection();
        let state = &mut self.env.connections[connection];
        state.is_read &= parting != Parting::Closes;
        state.has_hung_up |= parting != Parting::Stays;
        let current = &mut self.env.stations[state.station].connection;
        current.take_if(|current| *current == connection && parting != Parting::Stays);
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

    pub(crate) fn schedule_burst(&mut self, station: usize) {
        let wait = self.env.settings.load.gap.mul_f64(-(1.0 - self.env.rng.f64()).ln());
        self.env.after(wait, Action::Burst { station });
    }

    pub(crate) fn burst(&mut self, station: usize) {
        self.schedule_burst(station);
        if !self.is_sending(station) {
            return;
        }
        let Station { ids, parting, .. } = self.env.stations[station];
        let most = if matches!(ids, Ids::Constant | Ids::ByMessage) {
            1
        } else {
            self.env.settings.load.burst
        };
        let mut last = None;
        for _ in 0..self.env.rng.usize(1..=most) {
            let pdu = self.draw_pdu(station);
            last = self.send(station, None, pdu);
        }
        last.into_iter().for_each(|request| self.part(request, parting));
    }

    /// Has the stations of a process that has died see their connections reset.
    pub(crate) fn notice_resets(&mut self, process: usize) {
        let current = self.env.stations.iter().filter_map(|station| station.connection);
        for connection in current.collect::<Vec<_>>() {
            let state = &self.env.connections[connection];
            if state.process == process {
                let noticed = self.env.now + between(&mut self.env.rng, us(100), ms(10));
                let mut waiting = state.requests.clone();
                waiting.retain(|&request| self.awaits_answer(request));
                for request in waiting {
                    self.env.at(noticed, Action::GiveUp { request });
                }
            }
        }
    }

    pub(crate) fn give_up(&mut self, request: usize) {
        if !self.awaits_answer(request) || !self.is_sending(self.station_of(request)) {
            return;
        }
        self.env.history.requests[request].given_up = true;
        let parting = pick(&mut self.env.rng, &[Parting::Stays, Parting::Closes]);
        self.part(request, parting);
        if self.env.chance(self.env.settings.load.resends) {
            self.resend(request);
        }
    }

    fn is_sending(&self, station: usize) -> bool {
        self.loaded && self.env.stations[station].port < OWN_REQUESTS_MAX
    }

    fn awaits_answer(&self, request: usize) -> bool {
        let sent = &self.env.history.requests[request];
        sent.is_write && !sent.heard && !sent.given_up
    }

    fn station_of(&self, request: usize) -> usize {
        self.env.connections[self.env.history.requests[request].connection()].station
    }

    /// Writes fall on a few registers, so that some overlap and some don't, and often repeat.
    fn draw_pdu(&mut self, station: usize) -> Arc<[u8]> {
        let serial = self.serial();
        if self.env.chance(self.env.settings.load.polls) {
            return self.poll_pdu();
        }
        let (register, kind) = (self.env.rng.u8(..40), self.env.rng.u8(..10));
        let padding = self.env.settings.load.padding;
        let Station { last_write, ids, .. } = &mut self.env.stations[station];
        let pdu = match (kind, &*last_write) {
            (_, Some(last)) if matches!(ids, Ids::ByMessage | Ids::Wrapping) => last.clone(),
            (0..2, Some(last)) => last.clone(),
            (2, _) => [&[VENDOR_FUNCTION], &serial[..], &vec![0; padding]].concat().into(),
            (3..6, _) => [WRITE_REGISTER, 0, register, serial[2], serial[3]].into(),
            _ => [&[WRITE_REGISTERS, 0, register, 0, 2, 4], &serial[..]].concat().into(),
        };
        last_write.insert(pdu).clone()
    }

    fn serial(&self) -> [u8; 4] {
        u32::try_from(self.env.history.requests.len()).expect("a bounded run").to_be_bytes()
    }

    fn write_pdu(&self) -> Arc<[u8]> {
        [&[WRITE_REGISTERS, 0, 0, 0, 2, 4], &self.serial()[..]].concat().into()
    }

    fn poll_pdu(&self) -> Arc<[u8]> {
        // Few blocks, so that polls often have twins and often read what a write changes.
        let [.., low] = self.serial();
        [READ_REGISTERS, 0, low % 2 * 20, 0, 20].into()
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

    /// Sends a request under the transaction id of the one that it resends, or else the next id.
    fn send(&mut self, station: usize, resent: Option<u16>, pdu: Arc<[u8]>) -> Option<usize> {
        let state = &self.env.stations[station];
        let next = match state.ids {
            Ids::Continuing | Ids::Afresh => state.transaction + 1,
            Ids::Constant => state.transaction,
            Ids::ByMessage => 1 + u16::from(pdu[0] != READ_REGISTERS),
            Ids::Wrapping => (state.transaction + 1) % WRAP,
        };
        let unit = self.env.settings.load.unit;
        let ticket = |connection: usize, transaction| Ticket {
            connection: connection as u64,
            number: 0,
            transaction,
            unit,
            function: pdu[0],
        };
        let usable =
            state.connection.filter(|&open| self.can_carry(ticket(open, resent.unwrap_or(next))));
        let (connection, next) = match (usable, state.ids) {
            (Some(open), _) => (open, next),
            (None, Ids::Afresh) => (self.connect(station, state.home)?, 1),
            (None, _) => (self.connect(station, state.home)?, next),
        };
        let ticket = ticket(connection, resent.unwrap_or(next));
        let state = &mut self.env.stations[station];
        state.connection = Some(connection);
        state.transaction = if resent.is_some() { state.transaction } else { next };
        state.port = state.port.checked_add(1).expect("a station sends fewer than 65,536 requests");

        let (open, requests) = (&self.env.connections[connection], &self.env.history.requests);
        let first = open.requests.first().map_or(ticket, |&first| requests[first].ticket);
        let last = open.requests.last().map(|&last| &requests[last]);
        let last = last.filter(|it| it.ticket.transaction.wrapping_add(1) == ticket.transaction);
        let mut recent = open.requests.iter().rev().take(16);
        let (number, process) = (requests.len(), open.process);
        let request = Request {
            command: number,
            counted: last.map_or(0, |it| it.counted + 1),
            reuses_id: recent.any(|&it| requests[it].ticket.transaction == ticket.transaction),
            sent: self.env.now,
            arrived: Time::MAX,
            process,
            source: (Ipv4Addr::from_bits(10 << 24 | station as u32), state.port).into(),
            ticket,
            earlier: u32::try_from(open.requests.len()).expect("a bounded run"),
            first_transaction: first.transaction,
            epoch: open.epoch,
            controller: state.controller,
            is_write: pdu[0] != READ_REGISTERS,
            pdu,
            taken: false,
            finds_no_time: false,
            replies: Vec::new(),
            heard: false,
            given_up: false,
        };
        trace!(self.env, "request {number} is sent as {ticket:?}");
        if request.is_write {
            self.env.after(self.env.settings.load.patience, Action::GiveUp { request: number });
        }
        self.env.history.requests.push(request);
        self.process_mut(process)?.host.tickets.insert(ticket, number);
        self.enqueue(connection, number);
        Some(number)
    }

    /// A client can't tell apart two answers to one ticket, so it reconnects instead.
    fn can_carry(&self, ticket: Ticket) -> bool {
        let open = &self.env.connections[ticket.connection as usize];
        let process = self.process(open.process).filter(|process| !process.host.leaving);
        !open.is_reset && process.is_some_and(|process| !process.owes(ticket, &self.env.history))
    }
}
