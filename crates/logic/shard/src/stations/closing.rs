//! The one exit for a station's input.
//!
//! The chain must log or count every write that this node's TCP has acknowledged. So a socket leaves
//! the table only by [`Stations::close`], and a listener's queue only by [`Stations::turn_away_waiting`].
//! Each first has the kernel take no more, and then counts all that it has taken. That includes what a
//! move has passed on, unless the next holder has said that it has those bytes.

use std::io::ErrorKind;

use qgate_cell::{Engine, Journal, Milestone, UnreadWrites};
use qgate_station::Socket;
use qgate_station::Unread;

use super::endpoint::{Endpoint, Flow};
use super::port::{RequestKind, attempt};
use super::{Network, Stations};

/// More stations than can wait at a port, and an end if another port's keep coming to its socket.
const WAITING_MAX: usize = 4096;

/// How much of a connection's unread input is counted.
#[derive(Clone, Copy)]
enum Extent {
    /// What has come so far. It may still bear on the answers to earlier requests.
    SoFar,
    /// All that is left in a socket that takes no more.
    Rest,
}

impl<N: Network> Stations<N> {
    /// Takes no more of a connection's requests. It is closed once its last reply is out.
    pub(super) fn end_input(&mut self, engine: &mut Engine<impl Journal>, slot: usize) {
        self.count_unread(engine, slot, Extent::SoFar);
        let id = self.endpoints[slot].id;
        engine.sessions()[id].end_input();
        self.report_verdicts(engine, id);
        self.schedule(engine.sessions(), slot);
    }

    /// Closes a connection, and has the chain count the writes that it has yet to take.
    pub(super) fn close(&mut self, engine: &mut Engine<impl Journal>, slot: usize) {
        self.stop_keeping(engine, slot);
        let Endpoint { id, flow, station, port, .. } = self.endpoints[slot];
        let lives_on = matches!(flow, Flow::Parked { .. } | Flow::Abandoned);
        let is_in_order = self.is_closed_in_order(engine, slot);
        if flow == Flow::Unproved {
            engine.sessions()[id].disown();
        }
        if !lives_on {
            self.count_unread(engine, slot, Extent::SoFar);
        }

        // All that depends on how it has ended comes before the node's own shutdown, whose FIN would
        // pass for a byte of an answer, and whose end of file for the station's.
        engine.sessions()[id].close(&mut self.endpoints[slot].socket);
        self.report_verdicts(engine, id);
        let has_written = engine.sessions()[id].has_written();
        let writer = (has_written && !lives_on).then(|| self.writer_of(&self.endpoints[slot]));

        match flow {
            Flow::Unproved => N::reset_on_close(&mut self.endpoints[slot].socket),
            Flow::Parked { offset, adopted, .. } => {
                // A peer of level 7 never says so.
                let is_assumed = !self.handovers.is_parked(port)
                    && !engine.hears_of_adoptions(self.ports[port].plan.controller);
                let adopted = adopted.or(is_assumed.then_some(offset));
                let lost = adopted.map_or(usize::MAX, |it| offset.saturating_sub(it) as usize);
                engine.sessions()[id].take_back(self.network.now(), lost);
            }
            _ => {}
        }
        // An heir has all that an abandoned one has acknowledged.
        if flow != Flow::Abandoned {
            N::shut_down(&mut self.endpoints[slot].socket);
            self.count_unread(engine, slot, Extent::Rest);
        }

        if !lives_on {
            self.report_closed(engine, slot, is_in_order);
        }
        let endpoint = self.endpoints.remove(slot);
        if engine.sessions()[id].is_broken()
            && let Some(count) = self.order_log.admit(self.now)
        {
            let cure = "give each request a new id, or connect again after each timeout";
            tracing::warn!(%station, count, "closed a connection that reused an unanswered id; {cure}");
        }
        if endpoint.socket.carrier().is_udp()
            && let Some(count) = engine.sessions()[id].id_count()
        {
            self.ports[port].id_counts.note(self.now, station, count);
        }
        let lingers = engine.sessions().remove(id);
        if let Some(writer) = writer {
            self.writers.handle_closed(id, writer, lingers);
        }
        self.paths.handle_closed(station.ip(), id);
        self.keeping.contested.remove(&id);
        self.room.give_back();
        self.ports[port].connections -= 1;
        self.note_change(port, station, false);
        self.unsent_bytes -= endpoint.unsent_bytes;
        if flow == Flow::Unproved {
            self.network.disown(endpoint.socket, station);
        }
    }

    /// The same with a reset, which empties the station's side too.
    pub(super) fn turn_away(&mut self, engine: &mut Engine<impl Journal>, slot: usize) {
        N::reset_on_close(&mut self.endpoints[slot].socket);
        self.close(engine, slot);
    }

    /// Has the kernel refuse a port's stations, until the port is told to [listen](super::Port::listen).
    /// Clients take that much better than a connection that breaks under a request.
    pub(super) fn stop_listening(&mut self, engine: &mut Engine<impl Journal>, port: usize) {
        self.network.bar(&self.ports[port].plan.listener.socket);
        self.turn_away_waiting(engine, port);
        self.network.stop_listening(&self.ports[port].plan.listener.socket);
    }

    /// Resets the connections that wait to be accepted on a port.
    pub(super) fn turn_away_waiting(&mut self, engine: &mut Engine<impl Journal>, port: usize) {
        self.take_waiting(engine, port, Self::turn_away);
    }

    /// Accepts them all, and does `then` to each.
    pub(super) fn take_waiting<J: Journal>(
        &mut self,
        engine: &mut Engine<J>,
        port: usize,
        then: fn(&mut Self, &mut Engine<J>, usize),
    ) {
        let opened_at = self.ports[port].plan.listener.opened_at;
        let empty_at = self.ports[port].waiting_since.unwrap_or(opened_at);
        for _ in 0..WAITING_MAX {
            match self.network.accept(&self.ports[port].plan.listener.socket) {
                Ok(accepted) => {
                    if let Ok(Some(slot)) = self.enter(engine, port, accepted, empty_at, |_| Ok(()))
                    {
                        then(self, engine, slot);
                    }
                }
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(_) => break,
            }
        }
    }

    /// Closes all that a port has: its connections, and those that wait to be accepted.
    pub(super) fn empty_port(&mut self, engine: &mut Engine<impl Journal>, port: usize) {
        self.turn_away_waiting(engine, port);
        self.slots_on(port).into_iter().for_each(|slot| self.close(engine, slot));
    }

    /// Takes no more requests on the ports that stay with this node, or it would never be rid of them.
    pub(crate) fn begin_leaving(&mut self, engine: &mut Engine<impl Journal>) {
        self.is_leaving = true;
        let own = self.ports.iter().filter(|(_, it)| !it.plan.listener.is_floating);
        for port in Vec::from_iter(own.map(|(slot, _)| slot)) {
            self.ports[port].is_shut = true;
            self.restart_port(engine, port, None);
        }
    }

    /// Closes all, since the process ends.
    pub(crate) fn finish(&mut self, engine: &mut Engine<impl Journal>) {
        for port in Vec::from_iter(self.ports.iter().map(|(slot, _)| slot)) {
            self.ports[port].is_shut = true;
            self.restart_port(engine, port, None);
            self.empty_port(engine, port);
        }
    }

    fn count_unread(&mut self, engine: &mut Engine<impl Journal>, slot: usize, extent: Extent) {
        let Endpoint { id, station, port, flow, ref identity, ref mut socket, .. } =
            self.endpoints[slot];
        let (port, now, sessions) = (&mut self.ports[port], self.network.now(), engine.sessions());
        // A parked session lacks the numbers of the requests that it has passed on.
        let is_traced = sessions.trace.is_some() && !matches!(flow, Flow::Parked { .. });
        let (mut writes, mut numbers) = (UnreadWrites::default(), Vec::new());
        let look = |it: Unread<'_>| {
            numbers.extend(is_traced.then_some(it.number));
            match port.judge(now.instant, station, identity, attempt(it)) {
                Ok(RequestKind::Write { .. }) => writes.add(it.time, it.unit, it.pdu),
                Ok(RequestKind::DeniedWrite(_)) => {
                    writes.add_forbidden(it.time, station.ip(), it.unit, it.pdu)
                }
                Ok(RequestKind::Poll) | Err(_) => {}
            }
        };
        match extent {
            Extent::SoFar => sessions[id].drain(now, (socket, &mut self.scratch), look),
            Extent::Rest => sessions[id].drain_rest(now, (socket, &mut self.scratch), look),
        }
        for number in numbers {
            sessions.note(id, number, || Milestone::Refused { is_in_time: false });
        }
        engine.count_unread(now, port.plan.controller, &writes);
        port.pass_on_notes(engine, now, id);
    }
}
