//! A connection that may outlive its node, segment by segment.
//!
//! The heir's proof rests on what each kernel has sent and acknowledged, so such a connection has
//! sequence numbers, and an end in every kernel that has had it. A station's segments go to whichever
//! node it last heard claim the address. As elsewhere, they take no time unless a fault keeps them.

mod node;
mod station;

use qgate_cell::{Now, Reply, Stragglers, StreamEnd};
use qgate_modbus::Frame;

pub(crate) use self::node::{Beat, Stream};
use self::station::StationEnd;
use crate::clock::{Time, ms};
use crate::connection::{Connection, Segment, StationTcp};
use crate::env::{Action, Env, trace};
use crate::history::Stop;
use crate::process::{End, Input, SharedEnd};
use crate::settings::pick;
use crate::world::World;
use crate::{NodeIndex, others};

/// The number of each stream's first byte, so that the numbers soon wrap around.
const ORIGIN: u32 = u32::MAX - 100;

/// A byte's place in its stream. A probe repeats the one before the first.
pub(crate) type Place = i64;

pub(crate) fn number_of(place: Place) -> u32 {
    ORIGIN.wrapping_add(place as u32)
}

pub(crate) fn place_of(number: u32) -> Place {
    number.wrapping_sub(ORIGIN).cast_signed().into()
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Packet {
    pub(crate) start: Place,
    pub(crate) acknowledged: Place,
    pub(crate) bytes: Vec<u8>,
    pub(crate) end: Option<StreamEnd>,
    pub(crate) timestamp: Option<u32>,
    /// It acknowledges later bytes selectively.
    pub(crate) tells_of_gap: bool,
    /// When a process gave its bytes to the kernel.
    pub(crate) written_at: Time,
}

impl Packet {
    /// The place after it. A FIN takes one too.
    fn limit(&self) -> Place {
        self.start + self.bytes.len() as Place + Place::from(self.end == Some(StreamEnd::Fin))
    }

    fn is_reset(&self) -> bool {
        self.end == Some(StreamEnd::Reset)
    }

    /// What a kernel without such a connection answers.
    fn refusal(&self) -> Option<Self> {
        let reset =
            Self { start: self.acknowledged, end: Some(StreamEnd::Reset), ..Self::default() };
        (!self.is_reset()).then_some(reset)
    }
}

/// All the ends of one connection.
pub(crate) struct Kept {
    station: StationEnd,
    /// The nodes' ends, oldest first.
    pub(crate) ends: Vec<SharedEnd>,
    /// The start of a reply whose rest has yet to come.
    begun: Vec<u8>,
    /// Since when a filter has kept back the acknowledgement of all that the station has sent.
    withheld_at: Option<Time>,
    /// How many of its requests have reached some node's socket.
    arrived: usize,
    /// What was replied to each request, and when, before an heir took it.
    pub(crate) former_replies: Vec<(usize, Time, Reply)>,
    wake_at: Time,
}

impl Kept {
    pub(crate) fn end_in(&self, process: usize) -> Option<&SharedEnd> {
        self.ends.iter().rfind(|it| it.borrow().stream().process == process)
    }

    /// Whether the station's TCP has been reset, or has sent a reset.
    pub(crate) fn is_over(&self) -> bool {
        self.station.is_over
    }
}

impl Env {
    /// Has a connection that was just opened go by segments.
    pub(crate) fn keep(&mut self, connection: usize, process: usize) {
        let (has_timestamps, has_sack) =
            pick(&mut self.rng, &[(true, true), (true, true), (false, true), (false, false)]);
        let (node, record) =
            (self.history.processes[process].node, &mut self.history.connections[connection]);
        record.has_timestamps = has_timestamps;
        // The checkers take a station that reuses its ids to send each request at once.
        let has_nagle = !record.ids.are_reused() && self.rng.u8(..3) == 0;
        let ack_delay = pick(&mut self.rng, &[ms(0), ms(40), ms(40)]);
        let (state, lead) = (&mut self.connections[connection], has_timestamps.then_some(0));
        state.end.borrow_mut().stream =
            Some(Stream::new((process, node), lead, has_sack, ack_delay));
        trace!(self, "it has timestamps: {has_timestamps}, SACK: {has_sack}, Nagle: {has_nagle}");
        state.kept = Some(Kept {
            station: StationEnd::new(has_sack, has_nagle, self.settings.links.latency),
            ends: vec![state.end.clone()],
            begun: Vec::new(),
            withheld_at: None,
            arrived: 0,
            former_replies: Vec::new(),
            wake_at: Time::MAX,
        });
        self.flush(connection);
    }

    /// Adds the end that a process has rebuilt. It changes nothing for the station.
    pub(crate) fn add_end(&mut self, process: usize, end: SharedEnd, is_inherited: bool) {
        let (connection, node) = (end.borrow().connection, self.history.processes[process].node);
        let verb = if is_inherited { "inherits" } else { "adopts" };
        trace!(self, "{} {verb} connection {connection}", self.history.processes[process].name);
        let (state, record) =
            (&mut self.connections[connection], &mut self.history.connections[connection]);
        record.adoptions.push((self.now, state.node));
        record.inheritances.extend(is_inherited.then_some(self.now));
        let former = std::mem::replace(&mut state.end, end.clone());
        (state.process, state.node) = (process, node);
        let (former, mut new) = (former.borrow(), end.borrow_mut());
        new.refused = former.refused.clone();
        let stream = new.stream_mut();
        (stream.process, stream.node, stream.ack_delay) =
            (process, node, former.stream().ack_delay);
        state.kept.as_mut().expect("it goes by segments").ends.push(end.clone());
    }

    /// Has the kernel finish the ends that a process has closed, or left behind as it stopped.
    pub(crate) fn close_ends(&mut self, connection: usize, process: usize, stop: Option<Stop>) {
        for end in &self.kept(connection).ends.clone() {
            let mut end = end.borrow_mut();
            if end.stream().process == process && (end.is_closed || stop.is_some()) {
                end.finish(self.now, stop != Some(Stop::PowerCut));
            }
        }
        self.flush(connection);
    }

    /// Has the station answer a segment that fits no window, as from the address's new holder.
    pub(crate) fn tickle(&mut self, node: NodeIndex, connection: usize) {
        let packet =
            Packet { start: i32::MIN.into(), end: Some(StreamEnd::Fin), ..Packet::default() };
        self.send_from_node(connection, node, packet);
    }

    pub(crate) fn abort_kept(&mut self, connection: usize) {
        self.kept(connection).station.abort();
        self.flush(connection);
    }

    /// Hands the station's TCP what is due of its backlog, puts all ends' segments on their way, and
    /// sets the next timer.
    pub(crate) fn flush(&mut self, connection: usize) {
        let now = self.now;
        let mut due_at = Time::MAX;
        while let Some(segment) = self.connections[connection].backlog.pop_front() {
            let station = &mut self.kept(connection).station;
            match segment {
                Segment::Data(bytes, _) => station.write(now, &bytes),
                Segment::Fin => station.close(now),
                Segment::Gap(until) if until <= now => {}
                Segment::Gap(until) => {
                    due_at = until;
                    self.connections[connection].backlog.push_front(segment);
                    break;
                }
            }
        }
        self.send_from_station(connection);
        for end in self.kept(connection).ends.clone() {
            let mut end = end.borrow_mut();
            due_at = due_at.min(end.due_at());
            let (stream, kept) = (end.stream_mut(), self.kept(connection));
            if stream.withheld.take().is_some_and(|it| it >= kept.station.sent) {
                kept.withheld_at.get_or_insert(now);
            }
            for packet in std::mem::take(&mut stream.departed) {
                self.send_from_node(connection, stream.node, packet);
            }
        }
        let kept = self.kept(connection);
        due_at = due_at.min(kept.station.repeat_at);
        if due_at < kept.wake_at {
            kept.wake_at = due_at;
            self.at(due_at, Action::StationTcp(connection, StationTcp::Wake));
        }
    }

    /// Gives an end the bytes that its process has from another node.
    pub(crate) fn inject(&mut self, shared: &SharedEnd, stamp: Now, late: Stragglers) {
        let mut end = shared.borrow_mut();
        end.take_stragglers(self.now, stamp, late);
        let (connection, received) = (end.connection, end.received);
        drop(end);
        // These requests have moved only now.
        let adoptions = &mut self.history.connections[connection].adoptions;
        adoptions.extend(adoptions.last().map(|&(_, former)| (self.now, former)));
        self.note_arrivals(connection, received, false);
        self.flush(connection);
    }

    /// Records that a node's machine has the requests up to `end`, unless one has had them before.
    fn note_arrivals(&mut self, connection: usize, end: u64, is_parked: bool) {
        let Connection { kept, requests, .. } = &mut self.connections[connection];
        let arrived = &mut kept.as_mut().expect("it goes by segments").arrived;
        while let Some(&(request, _)) = requests.get(*arrived).filter(|it| it.1 <= end) {
            let request = &mut self.history.requests[request];
            (request.arrived, request.was_parked, *arrived) = (self.now, is_parked, *arrived + 1);
        }
    }

    fn kept(&mut self, connection: usize) -> &mut Kept {
        self.connections[connection].kept.as_mut().expect("it goes by segments")
    }

    fn send_from_station(&mut self, connection: usize) {
        let state = &mut self.connections[connection];
        let (kept, left) = (
            state.kept.as_mut().expect("it goes by segments"),
            &mut self.history.connections[connection].departures,
        );
        let has_left = |it: &&(usize, u64)| it.1 as Place <= kept.station.sent;
        let before = left.len();
        while let Some(&(request, _)) = state.requests.get(left.len()).filter(has_left) {
            let free_at = kept.withheld_at.unwrap_or(self.now);
            left.push(free_at.max(self.history.requests[request].sent));
        }
        kept.withheld_at.take_if(|_| left.len() > before || kept.station.is_idle());
        let (packets, lost_until) = (std::mem::take(&mut kept.station.departed), state.lost_until);
        let node = self.addresses.floating_at[&self.stations[state.station].controller];
        for packet in packets {
            if lost_until <= self.now && !self.loses_station_packet(node) {
                let arrival = StationTcp::AtNode(node, packet);
                self.at(
                    self.network.cable_stalled_until[node],
                    Action::StationTcp(connection, arrival),
                );
            }
        }
    }

    fn send_from_node(&mut self, connection: usize, node: NodeIndex, packet: Packet) {
        if !self.loses_station_packet(node) {
            let arrival = StationTcp::AtStation(node, packet);
            self.at(
                self.network.cable_stalled_until[node],
                Action::StationTcp(connection, arrival),
            );
        }
    }

    pub(crate) fn take_at_station(&mut self, connection: usize, node: NodeIndex, packet: &Packet) {
        self.show(connection, format_args!("from node {node}"), packet);
        let (now, is_read) = (self.now, self.connections[connection].is_read);
        let kept = self.kept(connection);
        let (bytes, end) = kept.station.take(now, packet, is_read);
        kept.begun.extend_from_slice(bytes);
        let mut whole = 0;
        // The station reads on at bytes that are no frame, and then finds fault with them.
        while let Ok(Some(len)) | Err(len) = Frame::parse(&kept.begun[whole..])
            .map(|it| it.map(|it| it.wire_len()))
            .map_err(|_| kept.begun.len() - whole)
        {
            whole += len;
        }
        let replies = Vec::from_iter(kept.begun.drain(..whole));
        let acknowledged = kept.station.acknowledged;
        let requests = self.connections[connection].requests.iter();
        for &(request, _) in requests.take_while(|it| it.1 as Place <= acknowledged) {
            self.history.requests[request].is_acknowledged = true;
        }
        self.handle_replies(connection, packet.written_at, &replies);
        match end {
            Some(StreamEnd::Reset) => self.reset_station(connection),
            Some(StreamEnd::Fin) => {
                self.connections[connection].backlog.push_back(Segment::Fin);
                self.handle_end(connection);
            }
            None => {}
        }
        self.flush(connection);
    }

    fn show(&self, connection: usize, way: std::fmt::Arguments<'_>, packet: &Packet) {
        let Packet { start, acknowledged, end, .. } = packet;
        let (limit, end) = (packet.limit(), end.map(|it| format!(" {it:?}")).unwrap_or_default());
        trace!(self, "  connection {connection} {way}: {start}..{limit} ack {acknowledged}{end}");
    }
}

impl World {
    /// Has a node's kernel take a station's segment.
    pub(crate) fn take_at_node(&mut self, connection: usize, node: NodeIndex, packet: &Packet) {
        let now = self.env.now;
        if now < self.machines[node].off_until && self.machines[node].process.is_none() {
            return;
        }
        self.env.show(connection, format_args!("to node {node}"), packet);
        let ends = self.env.kept(connection).ends.iter().rev().cloned();
        let ends = Vec::from_iter(ends.filter(|it| it.borrow().stream().node == node));
        ends.first().into_iter().for_each(|it| self.copy_to_peers(&mut it.borrow_mut(), packet));
        match ends.iter().find(|it| !it.borrow().is_broken) {
            Some(end) => self.take_at_end(end, packet),
            None if ends.iter().any(|it| now < it.borrow().stream().quiet_until) => {}
            None => packet
                .refusal()
                .into_iter()
                .for_each(|it| self.env.send_from_node(connection, node, it)),
        }
        self.env.flush(connection);
    }

    pub(crate) fn wake_kept(&mut self, connection: usize) {
        let (now, kept) = (self.env.now, self.env.kept(connection));
        if now < kept.wake_at {
            return;
        }
        kept.wake_at = Time::MAX;
        kept.station.wake(now);
        for end in kept.ends.clone() {
            if end.borrow_mut().wake(now) {
                trace!(self.env, "a kernel gives up connection {connection}");
                let process = end.borrow().stream().process;
                self.give(process, Input::Station(connection));
            }
        }
        self.env.flush(connection);
    }

    fn take_at_end(&mut self, shared: &SharedEnd, packet: &Packet) {
        let (now, mut end) = (self.env.now, shared.borrow_mut());
        let (connection, process) = (end.connection, end.stream().process);
        let stamp = self.process(process).map(|it| it.caller.clock.read(now)).unwrap_or_default();
        if !end.take(now, stamp, packet) {
            return;
        }
        self.env.note_arrivals(connection, end.received, end.is_parked);
        if end.has_fin || packet.is_reset() {
            self.env.history.connections[connection].close_came_at.get_or_insert(now);
        }
        drop(end);
        self.give(process, Input::Station(connection));
    }

    /// The filter on what comes in does this while the process isn't turning.
    fn copy_to_peers(&mut self, end: &mut End, packet: &Packet) {
        let (now, node) = (self.env.now, end.stream().node);
        let Some(copy) = end.copy(now, packet) else { return };
        let Connection { kept, requests, .. } = &self.env.connections[end.connection];
        let whole = kept.as_ref().and_then(|it| requests[..it.arrived].last()).map_or(0, |it| it.1);
        if copy.date.is_some() && copy.start as u64 <= whole {
            self.env.note_arrivals(
                end.connection,
                copy.start as u64 + copy.bytes.len() as u64,
                false,
            );
        }
        for peer in others(node) {
            let transit = self.env.settings.links.latency / 2;
            let at = self.env.network.held_until(node, peer).max(now + transit);
            if !self.env.network.is_cut(node, peer, now)
                && !self.env.chance(self.env.settings.links.loss)
            {
                self.env.at(
                    at,
                    Action::StationTcp(end.connection, StationTcp::Copy(peer, copy.clone())),
                );
            }
        }
    }

    pub(crate) fn take_copy(&mut self, connection: usize, node: NodeIndex, copy: Copied) {
        if let Some(process) = &self.machines[node].process {
            process.host.kernel.borrow_mut().copies.entry(connection).or_default().push(copy);
        }
    }
}

/// A station's bytes, as a holder's filter has sent them to a peer.
#[derive(Clone, Debug)]
pub(crate) struct Copied {
    pub(crate) start: Place,
    pub(crate) bytes: Vec<u8>,
    /// The holder's incarnation and its time of their arrival, unless they were a repeat.
    pub(crate) date: Option<(u64, qgate_cell::Instant)>,
}
