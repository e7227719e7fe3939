//! The stations' sockets, which a process reads through the node's real intake and admission.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_cell::{Now, Reply, Request, Ticket};
use qgate_chain::DropReason;
use qgate_chain::IdStyle;
use qgate_load::{Admission, Reading};

use super::cpu::Work;
use super::{Engine, System};
use crate::env::trace;

/// About as many requests as fit one read.
const READ_MAX: usize = 128;
/// The connections that a controller's port takes. Only those with unread input are counted here.
const PORT_CONNECTIONS_MAX: usize = 1024;

/// A process's end of a station's connection.
#[derive(Default)]
pub(super) struct StationSocket {
    /// Each request's number, and its arrival.
    unread: VecDeque<(usize, Now)>,
    admission: Admission,
}

impl System<'_> {
    pub(super) fn handle_readable(&mut self, number: usize, arrival: Now) {
        self.host.reach.handle_heard(self.read_clocks().instant);
        let connection = self.env.history.requests[number].connection();
        let unread = &mut self.host.sockets.entry(connection).or_default().unread;
        unread.push_back((number, arrival));
        if unread.len() == 1 {
            self.queue_to_read(number);
            self.make_room(self.env.history.requests[number].controller, connection);
        }
    }

    /// Resets a station's oldest connection if its newest finds the port full.
    fn make_room(&mut self, controller: usize, newest: usize) {
        let (port, station) =
            (&mut self.host.ports[controller], self.env.connections[newest].station);
        port.insert((station, newest));
        if port.len() > PORT_CONNECTIONS_MAX
            && let Some(&(_, oldest)) = port.range((station, 0)..(station, newest)).next()
        {
            port.remove(&(station, oldest));
            self.env.connections[oldest].is_reset = true;
            self.host.sockets.entry(oldest).and_modify(|socket| socket.unread.clear());
        }
    }

    /// Reads one connection, and says whether the turn may read another.
    pub(super) fn read_station(&mut self, engine: &mut Engine) -> bool {
        let next = self.host.intake.next(self.read_clocks().instant);
        next.map(|reading| self.read(engine, reading, READ_MAX)).is_some()
    }

    /// The same for the connections that have been set aside, which are read until they're empty.
    pub(super) fn empty_station(&mut self, engine: &mut Engine) -> bool {
        let next = self.host.intake.next_set_aside(self.read_clocks().instant);
        next.map(|reading| self.read(engine, reading, usize::MAX)).is_some()
    }

    pub(super) fn handle_reply(
        &mut self,
        engine: &Engine,
        ticket: Ticket,
        reply: Reply,
        waited: Option<Duration>,
    ) {
        let number = *self.host.tickets.get(&ticket).expect("a reply bears some request's ticket");
        let controller = self.host.controllers[self.env.history.requests[number].controller];
        let socket =
            self.host.sockets.get_mut(&(ticket.connection as usize)).expect("it has been read");
        let timing = engine.timing_of(controller);
        socket.admission.handle_reply(&mut self.host.intake, &timing, ticket, &reply, waited);
        self.host.outstanding -= 1;
        self.host.replies.push_back((number, reply));
    }

    /// Gives one station its reply, and says whether there was one.
    pub(super) fn write_reply(&mut self) -> bool {
        let Some((number, reply)) = self.host.replies.pop_front() else { return false };
        self.work(Work::Reply);
        self.reply(number, reply);
        true
    }

    pub(super) fn reset_if_suspect(&mut self, connection: usize) {
        let open = &mut self.env.connections[connection];
        open.is_reset |=
            open.process == self.caller.process && self.host.reach.is_suspect(open.opened_at);
    }

    fn queue_to_read(&mut self, first: usize) {
        let it = &self.env.history.requests[first];
        let (place, socket) =
            ((it.source.ip(), it.controller), &self.host.sockets[&it.connection()]);
        let now = self.read_clocks().instant;
        self.host.intake.push(now, place, it.ticket.connection, &socket.admission);
    }

    fn read(&mut self, engine: &mut Engine, reading: Reading, most: usize) {
        let (now, connection) = (self.read_clocks().instant, reading.connection as usize);
        let Some(&(first, _)) = self.host.sockets[&connection].unread.front() else { return };
        let mut socket = self.host.sockets.remove(&connection).expect("it has input");
        let controller = self.env.history.requests[first].controller;
        let timing = engine.timing_of(self.host.controllers[controller]);
        let reading = socket.admission.begin_read(now, &timing, reading);
        let (mut admitted, mut age) = (0, Duration::ZERO);
        self.work(Work::Read);
        self.host.idle_turns = 0;
        for (number, arrival) in socket.unread.drain(..most.min(socket.unread.len())) {
            if self.env.history.requests[number].is_write {
                self.reset_if_suspect(connection);
            }
            // The engine ignores them, and the node will close their connections.
            self.env.connections[connection].is_reset |= self.host.is_leaving_cell;
            if self.env.connections[connection].is_reset {
                continue;
            }
            let sent = &mut self.env.history.requests[number];
            (sent.taken, age) = (true, now.since(arrival.instant));
            let (admission, at) = (&mut socket.admission, arrival.instant);
            let is_admitted = match sent.is_write {
                _ if sent.finds_no_time => false,
                true => admission.admit_write(now, reading, &timing, sent.ticket, at),
                false => admission.admit_poll(reading, &timing, at),
            };
            admitted += usize::from(self.submit(engine, number, arrival, is_admitted));
        }
        self.host.intake.handle_read(admitted, age);
        let next = socket.unread.front().map(|&(next, _)| next);
        self.host.sockets.insert(connection, socket);
        match next {
            Some(next) => self.queue_to_read(next),
            None => {
                _ = self.host.ports[controller]
                    .remove(&(self.env.connections[connection].station, connection))
            }
        }
    }

    /// Refuses a request that the engine doesn't take, and says whether it did take it.
    fn submit(
        &mut self,
        engine: &mut Engine,
        number: usize,
        arrival: Now,
        is_admitted: bool,
    ) -> bool {
        let sent = self.env.history.requests[number].clone();
        let request = Request {
            ticket: sent.ticket,
            controller: self.host.controllers[sent.controller],
            station_name: "",
            denied: false,
            station: sent.source,
            arrival,
            came_at: arrival.instant,
            early_ms: 0,
            earlier: sent.earlier,
            style: match sent.counted {
                _ if sent.ticket.transaction == sent.first_transaction => IdStyle::Opening,
                _ if sent.reuses_id => IdStyle::Reused,
                ..256 => IdStyle::Changing,
                _ => IdStyle::Counting,
            },
            epoch: sent.epoch,
            pdu: &sent.pdu,
        };
        if !(is_admitted || sent.is_write && engine.offer_refused(self.read_clocks(), request)) {
            let is_late = request.is_too_late_to_refuse(
                self.read_clocks().instant,
                &engine.timing_of(request.controller),
            );
            self.refuse(engine, number, is_late);
            return false;
        }
        self.host.outstanding += 1;
        self.work(Work::Admit);
        match (is_admitted, sent.is_write) {
            (true, true) => engine.handle_write(self.read_clocks(), request),
            (true, false) => engine.handle_poll(self.read_clocks(), request),
            (false, _) => {}
        }
        true
    }

    fn refuse(&mut self, engine: &mut Engine, number: usize, is_late: bool) {
        let sent = &self.env.history.requests[number];
        let (controller, writes) =
            (self.host.controllers[sent.controller], u64::from(sent.is_write));
        let reply = if sent.is_write && !is_late {
            Reply::Dropped(DropReason::Overload)
        } else {
            Reply::Silence
        };
        engine.handle_overload(self.read_clocks(), controller, writes, 1 - writes);
        self.work(Work::Refuse);
        self.reply(number, reply);
    }

    fn reply(&mut self, number: usize, reply: Reply) {
        trace!(self.env, "{} replies to request {number}: {reply:02x?}", self.caller.name);
        let request = &mut self.env.history.requests[number];
        if matches!(reply, Reply::Answer(_)) {
            let open = &self.env.connections[request.connection()];
            let is_cut = self.env.network.are_stations_cut(self.caller.node, self.env.now);
            request.heard = open.is_read && !open.is_reset && !is_cut;
        }
        request.replies.push((self.env.now, reply));
    }
}
