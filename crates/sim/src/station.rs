//! Stations: open-loop clients that pipeline, time out, reconnect and resend.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use fastrand::Rng;
use qgate_cell::Ticket;

use crate::env::{Action, trace};
use crate::history::Request;
use crate::process::Input;
use crate::settings::{NODE_NAMES, Settings};
use crate::world::World;
use crate::{NODES, NodeIndex};

const READ_REGISTERS: u8 = 3;
const WRITE_REGISTER: u8 = 6;
const WRITE_REGISTERS: u8 = 16;
const VENDOR_FUNCTION: u8 = 0x41;

/// A client of one controller.
pub(crate) struct Station {
    home: NodeIndex,
    controller: usize,
    fixed_id: bool,
    connection: Option<Connection>,
    transaction: u16,
    port: u16,
    last_write: Option<Arc<[u8]>>,
}

#[derive(Clone, Copy)]
struct Connection {
    id: u64,
    process: usize,
    last_transaction: Option<u16>,
}

impl Station {
    /// One for each controller on each node. Station `3 * controller + node` is at home on `node`.
    pub(crate) fn all(settings: &Settings, rng: &mut Rng) -> Vec<Self> {
        let places = (0..settings.controllers()).flat_map(|plc| NODES.map(|node| (plc, node)));
        places
            .map(|(controller, home)| Self {
                home,
                controller,
                fixed_id: rng.f64() < settings.load.fixed_ids,
                connection: None,
                transaction: 0,
                port: 0,
                last_write: None,
            })
            .collect()
    }

    pub(crate) fn is_on(&self, connection: u64) -> bool {
        self.connection.is_some_and(|open| open.id == connection)
    }
}

/// The station that a request came from.
pub(crate) fn station_of(request: &Request) -> usize {
    let SocketAddr::V4(source) = request.source else { unreachable!("stations use IPv4") };
    source.ip().to_bits() as usize & 0xffff
}

impl World {
    /// Sends one write to `controller` from its station on `node`, and returns the request's
    /// number, unless no node is running.
    pub fn write(&mut self, node: NodeIndex, controller: usize) -> Option<usize> {
        let pdu = [&[WRITE_REGISTERS, 0, 0, 0, 2, 4], &self.serial()[..]].concat();
        self.send_at_home(node, controller, pdu.into())
    }

    /// Like [`Self::write`], with a poll.
    pub fn poll(&mut self, node: NodeIndex, controller: usize) -> Option<usize> {
        self.send_at_home(node, controller, self.poll_pdu())
    }

    /// Closes the connection on which a request was sent, so that its answer can't be delivered.
    pub fn abandon(&mut self, request: usize) {
        self.env.stations[station_of(&self.env.history.requests[request])].connection = None;
    }

    /// Sends a write again, with the same transaction id and bytes.
    pub fn resend(&mut self, request: usize) -> Option<usize> {
        let first = &self.env.history.requests[request];
        self.send(station_of(first), first.ticket.transaction, first.pdu.clone())
    }

    /// The same, over a new connection to the node on `node`.
    pub fn resend_through(&mut self, node: NodeIndex, request: usize) -> Option<usize> {
        let station = station_of(&self.env.history.requests[request]);
        let id = self.env.history.requests.len() as u64;
        self.env.stations[station].connection = Some(self.connect(node, id)?);
        self.resend(request)
    }

    pub(crate) fn schedule_burst(&mut self, station: usize) {
        let wait = self.env.settings.load.gap.mul_f64(-(1.0 - self.env.rng.f64()).ln());
        self.env.after(wait, Action::Burst { station });
    }

    pub(crate) fn burst(&mut self, station: usize) {
        self.schedule_burst(station);
        if !self.loaded {
            return;
        }
        let fixed_id = self.env.stations[station].fixed_id;
        for _ in 0..if fixed_id { 1 } else { self.env.rng.usize(1..=self.env.settings.load.burst) }
        {
            let pdu = self.draw_pdu(station);
            self.send_new(station, pdu);
        }
    }

    pub(crate) fn give_up(&mut self, request: usize) {
        let unanswered = !self.env.history.requests[request].heard;
        if unanswered && self.loaded && self.env.chance(self.env.settings.load.resends) {
            if self.env.rng.bool() {
                self.abandon(request);
            }
            self.resend(request);
        }
    }

    /// Writes fall on a few registers, so that some overlap and some don't, and often repeat.
    fn draw_pdu(&mut self, station: usize) -> Arc<[u8]> {
        let serial = self.serial();
        if self.env.chance(self.env.settings.load.polls) {
            return self.poll_pdu();
        }
        let (register, kind) = (self.env.rng.u8(..40), self.env.rng.u8(..10));
        let padding = self.env.settings.load.padding;
        let last_write = &mut self.env.stations[station].last_write;
        let pdu = match (kind, &*last_write) {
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

    fn poll_pdu(&self) -> Arc<[u8]> {
        let [.., high, low] = self.serial();
        [READ_REGISTERS, high, low, 0, 1].into()
    }

    fn send_at_home(
        &mut self,
        node: NodeIndex,
        controller: usize,
        pdu: Arc<[u8]>,
    ) -> Option<usize> {
        let station = 3 * controller + node;
        let at_home = |open: &Connection| self.env.history.processes[open.process].node == node;
        self.env.stations[station].connection.take_if(|open| !at_home(open));
        self.send_new(station, pdu)
    }

    fn send_new(&mut self, station: usize, pdu: Arc<[u8]>) -> Option<usize> {
        let state = &mut self.env.stations[station];
        state.transaction += u16::from(!state.fixed_id);
        let transaction = state.transaction;
        self.send(station, transaction, pdu)
    }

    fn send(&mut self, station: usize, transaction: u16, pdu: Arc<[u8]>) -> Option<usize> {
        let ticket = |connection| Ticket { connection, transaction, unit: 1, function: pdu[0] };
        let number = self.env.history.requests.len();
        // A client can't tell apart two answers to one ticket, so it reconnects instead.
        let usable = self.env.stations[station].connection.filter(|open| {
            let process = self.process(open.process).filter(|process| !process.leaving);
            process.is_some_and(|process| !process.owes(ticket(open.id), &self.env.history))
        });
        let home = self.env.stations[station].home;
        let mut connection = usable.or_else(|| self.connect(home, number as u64))?;
        let previous = connection.last_transaction.replace(transaction);
        let state = &mut self.env.stations[station];
        state.connection = Some(connection);
        state.port = state.port.checked_add(1).expect("a station sends fewer than 65,536 requests");
        let request = Request {
            arrived: self.env.now,
            process: connection.process,
            source: (Ipv4Addr::from_bits(10 << 24 | station as u32), state.port).into(),
            ticket: ticket(connection.id),
            ids_advance: previous.is_some_and(|previous| previous != transaction),
            controller: state.controller,
            is_write: pdu[0] != READ_REGISTERS,
            pdu,
            taken: false,
            replies: Vec::new(),
            heard: false,
        };
        let name = NODE_NAMES[self.env.history.processes[request.process].node];
        trace!(
            self.env,
            "request {number} from {} reaches {name}: {:02x?}", request.source, request.pdu
        );
        if request.is_write {
            self.env.after(self.env.settings.load.patience, Action::GiveUp { request: number });
        }
        let (now, ticket) = (self.env.now, request.ticket);
        self.env.history.requests.push(request);
        let process = self.process_mut(connection.process)?;
        process.tickets.insert(ticket, number);
        let arrival = process.caller.clock.read(now);
        self.give(connection.process, Input::Request { number, arrival });
        Some(number)
    }

    /// Connects to the node on `node`, or else to the next that is listening.
    fn connect(&self, node: NodeIndex, id: u64) -> Option<Connection> {
        let mut running =
            (0..3).filter_map(|step| self.machines[(node + step) % 3].process.as_ref());
        let process = running.find(|process| !process.leaving)?.caller.process;
        Some(Connection { id, process, last_transaction: None })
    }
}
