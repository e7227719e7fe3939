//! TCP between the stations and the nodes. A segment takes no time, unless it is lost or a
//! stalled cable keeps it. Everything here goes on while a process is paused.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use qgate_station::TcpState;
use qgate_station::backlog::{KEEPALIVE_INTERVAL, STATION_SILENCE_MAX};

use crate::NodeIndex;
use crate::clock::{Time, ms};
use crate::env::{Action, Env, trace};
use crate::history::{self, Stop};
use crate::kept::{Copied, Kept, Packet};
use crate::process::{End, Input, SharedEnd};
use crate::station::Ids;
use crate::world::World;

/// Linux's least retransmission timeout. It doubles with each try.
pub(crate) const RETRANSMIT_AFTER: Duration = ms(200);
/// Far below Linux's limit of two minutes, to keep runs short.
pub(crate) const RETRANSMIT_AFTER_MAX: Duration = ms(3_200);
/// How many connections may wait to be accepted on one port.
const WAITING_MAX: usize = 1024;

/// A station's connection to one process.
pub(crate) struct Connection {
    pub(crate) station: usize,
    pub(crate) address: SocketAddr,
    pub(crate) process: usize,
    pub(crate) node: NodeIndex,
    pub(crate) end: SharedEnd,
    /// The process that has handed it over, and its end there.
    former: Option<(usize, SharedEnd)>,
    /// Every request that was sent on it, with the number of bytes up to its end.
    pub(crate) requests: Vec<(usize, u64)>,
    /// How many of them the process has read.
    pub(crate) read: usize,
    /// Those whose replies the station awaits, oldest first.
    pub(crate) awaited: VecDeque<usize>,
    /// Whether the station still reads from it.
    pub(crate) is_read: bool,
    /// What the station's TCP has yet to deliver. Closing the connection doesn't discard it.
    pub(crate) backlog: VecDeque<Segment>,
    /// How many segments the backlog's next flight carries.
    window: usize,
    /// Until then, a script has the station's segments lost.
    pub(crate) lost_until: Time,
    /// Whether the node's TCP waits to send its replies again.
    repeats_replies: bool,
    /// If it may outlive its node, its TCP is this, and not the simpler one of this file.
    pub(crate) kept: Option<Kept>,
}

/// What a station hands to its TCP.
pub(crate) enum Segment {
    /// Bytes, and the request that they complete.
    Data(Vec<u8>, Option<usize>),
    /// It writes nothing more until then.
    Gap(Time),
    Fin,
}

/// Something that the TCP at either end of a connection will do.
#[derive(Debug)]
pub(crate) enum StationTcp {
    /// The station sends from its backlog, and would wait this long to try again.
    Transmit(Duration),
    /// The same for the node's replies.
    RepeatReplies(Duration),
    /// A probe comes out of a stalled cable.
    Probe,
    KeepAlive,
    /// A kept connection's segment reaches a node,
    AtNode(NodeIndex, Packet),
    /// or comes from one,
    AtStation(NodeIndex, Packet),
    /// or reaches one as a copy.
    Copy(NodeIndex, Copied),
    /// One of its timers may be due.
    Wake,
}

impl Connection {
    /// Its end in a process, which may be a parked one.
    pub(crate) fn end_in(&self, process: usize) -> Option<&SharedEnd> {
        if let Some(kept) = &self.kept {
            return kept.end_in(process);
        }
        let former = self.former.as_ref().filter(|it| it.0 == process).map(|it| &it.1);
        if process == self.process { Some(&self.end) } else { former }
    }

    /// How many bytes its station has sent that haven't come, as each of its segments shows.
    fn in_flight(&self, now: Time) -> u64 {
        let sent = self.backlog.iter().map_while(|segment| match segment {
            Segment::Data(bytes, _) => Some(bytes.len() as u64),
            Segment::Gap(until) => (*until <= now).then_some(0),
            Segment::Fin => None,
        });
        sent.sum()
    }

    /// Whether the node's kernel is done with it or, if it's kept, the station's.
    pub(crate) fn is_over(&self) -> bool {
        let end = self.end.borrow();
        self.kept
            .as_ref()
            .map_or(end.is_closed || end.is_broken, |it| it.is_over() || !self.is_read)
    }

    /// Whether a request that the process has not read yet never will be.
    pub(crate) fn has_lost(&self, request: &history::Request) -> bool {
        let is_drained = self.kept.as_ref().map_or(self.backlog.is_empty(), Kept::is_over);
        self.end.borrow().is_closed || request.arrived == Time::MAX && is_drained
    }
}

impl Env {
    /// The connection that comes from an address. A garbled packet may name one that has none.
    pub(crate) fn connection_from(&self, address: SocketAddr) -> Option<usize> {
        self.connections.iter().rposition(|it| it.address == address)
    }

    /// Has the node's TCP send what the process has written, and its FIN or reset.
    pub(crate) fn send_to_station(&mut self, connection: usize) {
        if self.connections[connection].kept.is_some() {
            self.flush(connection);
        } else if !self.connections[connection].repeats_replies {
            self.repeat_replies(connection, RETRANSMIT_AFTER);
        }
    }

    /// Sends a keepalive with one old byte, which a station in reach reports as a duplicate.
    pub(crate) fn probe_station(&mut self, connection: usize) {
        // A station that has reset its connection acknowledges nothing more on it.
        if self.loses_station_packet(self.connections[connection].node)
            || self.history.connections[connection].was_reset
        {
            return;
        }
        let state = &self.connections[connection];
        if self.network.stations_reach(state.node, self.now) {
            let mut end = state.end.borrow_mut();
            (end.heard_at, end.announced) = (self.now, end.received + state.in_flight(self.now));
            end.counts.bare_segments += 1;
        } else {
            let action = Action::StationTcp(connection, StationTcp::Probe);
            self.at(self.network.cable_stalled_until[state.node], action);
        }
    }

    /// Leads a station's segments to the end that a process has adopted.
    pub(crate) fn move_connection(&mut self, process: usize, shared: SharedEnd) {
        let connection = shared.borrow().connection;
        trace!(self, "{} adopts connection {connection}", self.history.processes[process].name);
        let state = &mut self.connections[connection];
        self.history.connections[connection].adoptions.push((self.now, state.node));
        let former = std::mem::replace(&mut state.end, shared.clone());
        state.former = Some((std::mem::replace(&mut state.process, process), former.clone()));
        state.node = self.history.processes[process].node;
        let (mut old, mut new) = (former.borrow_mut(), shared.borrow_mut());
        (new.missing, new.received) = (old.received - new.received, old.received);
        (new.outbox, new.refused) = (std::mem::take(&mut old.outbox), old.refused.clone());
        new.counts.bytes_acknowledged -= new.outbox.iter().map(|it| it.1.len() as u64).sum::<u64>();
    }

    /// Has a station reset a connection. What its TCP has not delivered is lost.
    pub(crate) fn abort(&mut self, connection: usize) {
        let state = &mut self.connections[connection];
        state.backlog.clear();
        if state.kept.is_some() {
            self.abort_kept(connection);
        } else if self.network.stations_reach(state.node, self.now) {
            self.history.connections[connection].close_came_at.get_or_insert(self.now);
            self.break_end(connection);
        }
    }

    /// Ends the connections of a process that has stopped. Only a kernel with power says so.
    pub(crate) fn end_connections(&mut self, process: usize, how: Stop) {
        for connection in 0..self.connections.len() {
            if self.connections[connection].kept.is_some() {
                self.close_ends(connection, process, Some(how));
                continue;
            }
            if self.connections[connection].process != process {
                continue;
            }
            let mut end = self.connections[connection].end.borrow_mut();
            end.is_closed = true;
            end.resets_on_close |= !end.inbox.is_empty();
            end.is_broken |= how == Stop::PowerCut || end.is_parked;
            drop(end);
            self.send_to_station(connection);
        }
    }

    /// Has a station's TCP get a reset.
    pub(crate) fn reset_station(&mut self, connection: usize) {
        self.connections[connection].backlog.clear();
        self.handle_end(connection);
    }

    fn break_end(&mut self, connection: usize) {
        let Connection { process, ref end, .. } = self.connections[connection];
        end.borrow_mut().is_broken = true;
        self.after(Duration::ZERO, Action::Input { process, input: Input::Station(connection) });
    }

    fn repeat_replies(&mut self, connection: usize, timeout: Duration) {
        let state = &mut self.connections[connection];
        state.repeats_replies = false;
        let (node, is_read, shared) = (state.node, state.is_read, state.end.clone());
        let End { is_broken, is_closed, resets_on_close, .. } = *shared.borrow();
        if is_broken {
            return;
        }
        if is_closed && resets_on_close {
            // Nothing repeats a reset.
            if self.network.stations_reach(node, self.now) {
                self.reset_station(connection);
            }
            return;
        }
        // A station's reset goes to whichever node has last announced the address.
        let address = self.stations[self.connections[connection].station].floating_address();
        let holder = address.and_then(|it| self.addresses.floating_at.get(&it));
        let astray = (!is_read && holder.is_some_and(|&it| it != node))
            .then(|| (self.now + timeout, RETRANSMIT_AFTER_MAX.min(timeout * 2)));
        if let Some((at, timeout)) = astray.or_else(|| self.next_try(node, timeout)) {
            self.connections[connection].repeats_replies = true;
            return self.at(at, Action::StationTcp(connection, StationTcp::RepeatReplies(timeout)));
        }
        if !is_read {
            // The station's kernel answers with a reset.
            return self.break_end(connection);
        }
        let mut end = shared.borrow_mut();
        let busy_for = end.busy_for(self.now);
        end.counts.busy += busy_for;
        while let Some((written_at, bytes)) = end.outbox.pop_front() {
            let in_flight = self.connections[connection].in_flight(self.now);
            (end.heard_at, end.announced) = (self.now, end.received + in_flight);
            end.counts.bytes_acknowledged += bytes.len() as u64;
            end.counts.bare_segments += 1;
            self.handle_replies(connection, written_at, &bytes);
        }
        if is_closed {
            self.handle_end(connection);
        }
    }

    /// If a segment doesn't pass now, when TCP tries again, and how long it would wait after that.
    fn next_try(&mut self, node: NodeIndex, timeout: Duration) -> Option<(Time, Duration)> {
        if self.loses_station_packet(node) {
            return Some((self.now + timeout, RETRANSMIT_AFTER_MAX.min(timeout * 2)));
        }
        Some((self.network.cable_stalled_until[node], timeout)).filter(|it| self.now < it.0)
    }

    fn keep_alive(&mut self, connection: usize) {
        let state = &self.connections[connection];
        if state.is_over() {
            return;
        }
        let mut end = state.end.borrow_mut();
        let is_idle = end.heard_at + KEEPALIVE_INTERVAL <= self.now;
        let is_answered = is_idle && self.network.stations_reach(state.node, self.now);
        let is_forgotten = !state.is_read && !end.has_fin && state.backlog.is_empty();
        if is_answered {
            end.heard_at = self.now;
            end.counts.bare_segments += 1;
        }
        let expires = end.heard_at + STATION_SILENCE_MAX;
        let next = if is_idle { self.now } else { end.heard_at } + KEEPALIVE_INTERVAL;
        drop(end);
        if expires <= self.now || is_answered && is_forgotten {
            trace!(self, "the node's kernel gives up connection {connection}");
            return self.break_end(connection);
        }
        self.at(next.min(expires), Action::StationTcp(connection, StationTcp::KeepAlive));
    }
}

impl World {
    /// Connects a station to `node`, or else to the next node that answers. One that knows only a
    /// floating address gets the node that it last heard claim that.
    pub(crate) fn connect(&mut self, station: usize, node: NodeIndex) -> Option<usize> {
        let (now, mut port) = (self.env.now, self.env.stations[station].controller);
        let nodes = match self.env.stations[station].floating_address() {
            Some(controller) => {
                port += self.env.settings.controllers();
                vec![self.floating_holder(controller)?]
            }
            None => (0..3).map(|step| (node + step) % 3).collect(),
        };
        let mut running = nodes
            .into_iter()
            .filter(|&node| self.env.network.stations_reach(node, now))
            .filter_map(|node| self.machines[node].process.as_ref());
        let running = running.find(|it| {
            self.env.stations[station].floating_address().is_some() || !it.host.leaving
        })?;
        let (process, node, kernel) =
            (running.caller.process, running.caller.node, running.host.kernel.clone());
        let listener = &mut kernel.borrow_mut().listeners[port];
        if !listener.is_listening || listener.waiting.len() == WAITING_MAX {
            return None;
        }
        let (connection, address) = (self.env.connections.len(), self.env.next_address(station));
        let counts = TcpState { bare_segments: 2, ..TcpState::default() };
        let mut end = End::default();
        (end.connection, end.counts) = (connection, counts);
        (end.sent_at, end.received_at, end.heard_at) = (now, now, now);
        let end = Rc::new(RefCell::new(end));
        listener.waiting.push_back((end.clone(), address));
        let ids = self.env.stations[station].ids;
        trace!(self.env, "{address} ({ids:?}) opens connection {connection}");
        self.env.history.connections.push(history::Connection::new(ids));
        self.env.connections.push(Connection {
            station,
            address,
            process,
            node,
            end,
            former: None,
            requests: Vec::new(),
            read: 0,
            awaited: VecDeque::new(),
            is_read: true,
            backlog: VecDeque::new(),
            window: 1,
            lost_until: Time::ZERO,
            repeats_replies: false,
            kept: None,
        });
        let is_floating = self.env.stations[station].floating_address().is_some();
        if self.env.settings.keeps_connections && is_floating && ids != Ids::Rtu {
            self.env.keep(connection, process);
        } else {
            let keep_alive = Action::StationTcp(connection, StationTcp::KeepAlive);
            self.env.after(KEEPALIVE_INTERVAL, keep_alive);
        }
        self.give(process, Input::Port(port));
        Some(connection)
    }

    /// Hands a segment to the station's TCP.
    pub(crate) fn enqueue(&mut self, connection: usize, segment: Segment) {
        let Connection { backlog, kept, .. } = &mut self.env.connections[connection];
        backlog.push_back(segment);
        if kept.is_some() {
            self.env.flush(connection);
        } else if backlog.len() == 1 {
            self.transmit(connection, RETRANSMIT_AFTER);
        }
    }

    pub(crate) fn handle_station_tcp(&mut self, connection: usize, event: StationTcp) {
        match event {
            StationTcp::Transmit(timeout) => self.transmit(connection, timeout),
            StationTcp::RepeatReplies(timeout) => {
                self.env.connections[connection].end.borrow_mut().counts.repeats += 1;
                self.env.repeat_replies(connection, timeout);
            }
            StationTcp::Probe => self.env.probe_station(connection),
            StationTcp::KeepAlive => self.env.keep_alive(connection),
            // A stall may have grown longer since the segment went into the cable.
            StationTcp::AtNode(node, _) | StationTcp::AtStation(node, _)
                if let stall_end = self.env.network.cable_stalled_until[node]
                    && self.env.now < stall_end =>
            {
                self.env.at(stall_end, Action::StationTcp(connection, event));
            }
            StationTcp::AtNode(node, packet) => self.take_at_node(connection, node, &packet),
            StationTcp::AtStation(node, packet) => {
                self.env.take_at_station(connection, node, &packet)
            }
            StationTcp::Copy(node, copy) => self.take_copy(connection, node, copy),
            StationTcp::Wake => self.wake_kept(connection),
        }
    }

    /// Delivers the next flight of a connection's backlog, or tries again after `timeout`.
    fn transmit(&mut self, connection: usize, timeout: Duration) {
        let Connection { process, node, window, lost_until, .. } = self.env.connections[connection];
        let again = |timeout| Action::StationTcp(connection, StationTcp::Transmit(timeout));
        self.env.connections[connection].window = 1;
        let lost = (self.env.now < lost_until).then_some((lost_until, timeout));
        if let Some((at, timeout)) = lost.or_else(|| self.env.next_try(node, timeout)) {
            return self.env.at(at, again(timeout));
        }
        let clock = self.process(process).map(|running| running.caller.clock);
        let Some(clock) = clock.filter(|_| !self.env.connections[connection].is_over()) else {
            self.env.connections[connection].end.borrow_mut().is_broken = true;
            return self.env.reset_station(connection);
        };
        let Env { now, connections, history, settings, .. } = &mut self.env;
        let Connection { backlog, end, .. } = &mut connections[connection];
        let (mut end, mut next_at) = (end.borrow_mut(), *now + settings.links.latency);
        for _ in 0..window {
            backlog.pop_front_if(|it| matches!(*it, Segment::Gap(until) if until <= *now));
            match backlog.pop_front() {
                Some(Segment::Data(bytes, request)) => {
                    end.received += bytes.len() as u64;
                    end.inbox.extend(bytes);
                    (end.received_at, end.heard_at, end.stamp) = (*now, *now, clock.read(*now));
                    if let Some(it) = request.map(|it| &mut history.requests[it]) {
                        // TCP acknowledges nothing behind a gap.
                        (it.arrived, it.is_acknowledged) = (*now, end.missing == 0);
                        it.was_parked = end.is_parked;
                    }
                }
                Some(Segment::Gap(until)) => {
                    backlog.push_front(Segment::Gap(until));
                    next_at = until;
                    break;
                }
                Some(Segment::Fin) => {
                    (end.has_fin, end.heard_at) = (true, *now);
                    history.connections[connection].close_came_at.get_or_insert(*now);
                }
                None => break,
            }
        }
        drop(end);
        // After a loss, TCP sends one segment, and then twice as many for each acknowledged flight.
        if !backlog.is_empty() {
            self.env.connections[connection].window = window.saturating_mul(2);
            self.env.at(next_at, again(RETRANSMIT_AFTER));
        }
        if timeout > RETRANSMIT_AFTER {
            trace!(self.env, "the backlog of connection {connection} begins to arrive");
        }
        self.give(process, Input::Station(connection));
    }
}
