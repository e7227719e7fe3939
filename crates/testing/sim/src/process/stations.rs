//! The stations' sockets, which a process reads through the node's real intake and admission.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_cell::{Now, Reply, Request, Ticket};
use qgate_chain::DropReason;
use qgate_load::{Admission, Reading};

use super::Process;
use super::cpu::Work;
use crate::env::{Env, trace};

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

impl Process {
    pub(super) fn handle_readable(&mut self, env: &mut Env, number: usize, arrival: Now) {
        self.reach.handle_heard(self.now.instant);
        let connection = env.history.requests[number].connection();
        let unread = &mut self.sockets.entry(connection).or_default().unread;
        unread.push_back((number, arrival));
        if unread.len() == 1 {
            self.queue_to_read(env, number);
            self.make_room(env, env.history.requests[number].controller, connection);
        }
    }

    /// Resets a station's oldest connection if its newest finds the port full.
    fn make_room(&mut self, env: &mut Env, controller: usize, newest: usize) {
        let (port, station) = (&mut self.ports[controller], env.connections[newest].station);
        port.insert((station, newest));
        if port.len() > PORT_CONNECTIONS_MAX
            && let Some(&(_, oldest)) = port.range((station, 0)..(station, newest)).next()
        {
            port.remove(&(station, oldest));
            env.connections[oldest].is_reset = true;
            self.sockets.entry(oldest).and_modify(|socket| socket.unread.clear());
        }
    }

    /// Reads one connection, and says whether the turn may read another.
    pub(super) fn read_station(&mut self, env: &mut Env) -> bool {
        let next = self.intake.next(self.now.instant);
        next.map(|reading| self.read(env, reading, READ_MAX)).is_some()
    }

    /// The same for the connections that have been set aside, which are read until they're empty.
    pub(super) fn empty_station(&mut self, env: &mut Env) -> bool {
        let next = self.intake.next_set_aside(self.now.instant);
        next.map(|reading| self.read(env, reading, usize::MAX)).is_some()
    }

    pub(super) fn handle_reply(
        &mut self,
        env: &mut Env,
        ticket: Ticket,
        reply: Reply,
        waited: Option<Duration>,
    ) {
        let number = *self.tickets.get(&ticket).expect("a reply bears some request's ticket");
        let controller = self.lines[env.history.requests[number].controller].id;
        let socket = self.sockets.get_mut(&(ticket.connection as usize)).expect("it has been read");
        let timing = self.engine.timing_of(controller);
        socket.admission.handle_reply(&mut self.intake, &timing, ticket, &reply, waited);
        self.outstanding -= 1;
        self.replies.push_back((number, reply));
    }

    /// Gives one station its reply, and says whether there was one.
    pub(super) fn write_reply(&mut self, env: &mut Env) -> bool {
        let Some((number, reply)) = self.replies.pop_front() else { return false };
        self.work(env, Work::Reply);
        self.reply(env, number, reply);
        true
    }

    pub(super) fn reset_if_suspect(&self, env: &mut Env, connection: usize) {
        let open = &mut env.connections[connection];
        open.is_reset |=
            open.process == self.caller.process && self.reach.is_suspect(open.opened_at);
    }

    fn queue_to_read(&mut self, env: &Env, first: usize) {
        let it = &env.history.requests[first];
        let (place, socket) = ((it.source.ip(), it.controller), &self.sockets[&it.connection()]);
        self.intake.push(self.now.instant, place, it.ticket.connection, &socket.admission);
    }

    fn read(&mut self, env: &mut Env, reading: Reading, most: usize) {
        let (now, connection) = (self.now.instant, reading.connection as usize);
        let Some(&(first, _)) = self.sockets[&connection].unread.front() else { return };
        let mut socket = self.sockets.remove(&connection).expect("it has input");
        let controller = env.history.requests[first].controller;
        let timing = self.engine.timing_of(self.lines[controller].id);
        let reading = socket.admission.begin_read(now, &timing, reading);
        let (mut admitted, mut age) = (0, Duration::ZERO);
        self.work(env, Work::Read);
        for (number, arrival) in socket.unread.drain(..most.min(socket.unread.len())) {
            if env.history.requests[number].is_write {
                self.reset_if_suspect(env, connection);
            }
            // The engine ignores them, and the node will close their connections.
            env.connections[connection].is_reset |= self.is_leaving_cell;
            if env.connections[connection].is_reset {
                continue;
            }
            let sent = &mut env.history.requests[number];
            (sent.taken, age) = (true, now.since(arrival.instant));
            let (admission, at) = (&mut socket.admission, arrival.instant);
            let is_admitted = match sent.is_write {
                _ if sent.finds_no_time => false,
                true => admission.admit_write(now, reading, &timing, sent.ticket, at),
                false => admission.admit_poll(reading, &timing, at),
            };
            admitted += usize::from(self.submit(env, number, arrival, is_admitted));
        }
        self.intake.handle_read(admitted, age);
        let next = socket.unread.front().map(|&(next, _)| next);
        self.sockets.insert(connection, socket);
        match next {
            Some(next) => self.queue_to_read(env, next),
            None => {
                _ = self.ports[controller]
                    .remove(&(env.connections[connection].station, connection))
            }
        }
    }

    /// Refuses a request that the engine doesn't take, and says whether it did take it.
    fn submit(&mut self, env: &mut Env, number: usize, arrival: Now, is_admitted: bool) -> bool {
        let sent = &env.history.requests[number];
        let request = Request {
            ticket: sent.ticket,
            controller: self.lines[sent.controller].id,
            station_name: "",
            denied: false,
            station: sent.source,
            arrival,
            came_at: arrival.instant,
            early_ms: 0,
            earlier: sent.earlier,
            first_transaction: sent.first_transaction,
            counted: sent.counted,
            reuses_ids: sent.reuses_id,
            epoch: sent.epoch,
            pdu: &sent.pdu,
        };
        if !(is_admitted || sent.is_write && self.engine.offer_refused(self.now, request)) {
            let is_late = request.is_too_late_to_refuse(
                self.now.instant,
                &self.engine.timing_of(request.controller),
            );
            self.refuse(env, number, is_late);
            return false;
        }
        self.outstanding += 1;
        self.work(env, Work::Admit);
        match (is_admitted, sent.is_write) {
            (true, true) => self.engine.handle_write(self.now, request),
            (true, false) => self.engine.handle_poll(self.now, request),
            (false, _) => {}
        }
        true
    }

    fn refuse(&mut self, env: &mut Env, number: usize, is_late: bool) {
        let sent = &env.history.requests[number];
        let (controller, writes) = (self.lines[sent.controller].id, u64::from(sent.is_write));
        let reply = if sent.is_write && !is_late {
            Reply::Dropped(DropReason::Overload)
        } else {
            Reply::Silence
        };
        self.engine.handle_overload(self.now, controller, writes, 1 - writes);
        self.work(env, Work::Refuse);
        self.reply(env, number, reply);
    }

    fn reply(&self, env: &mut Env, number: usize, reply: Reply) {
        trace!(env, "{} replies to request {number}: {reply:02x?}", self.caller.name);
        let request = &mut env.history.requests[number];
        if matches!(reply, Reply::Answer(_)) {
            let open = &env.connections[request.connection()];
            let is_cut = env.network.are_stations_cut(self.caller.node, env.now);
            request.heard = open.is_read && !open.is_reset && !is_cut;
        }
        request.replies.push((env.now, reply));
    }
}
