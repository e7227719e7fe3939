//! The stations' side of an event loop: ports, connections, and a fair share of each turn.
//!
//! Sockets with input wait in one queue. Each gets one bounded read or a few accepts and then goes
//! to the back, so a station that never stops sending delays the others by one read a round.

mod admission;
mod arrival;
mod backlogs;
mod connection;
mod floating;
mod framing;
mod port;

use std::collections::VecDeque;
use std::time::Duration;

use mio::Registry;
use mio::event::Event;
use qgate_backlog::Reach;
use qgate_cell::{ControllerId, Instant, Now, Reply, Request, Ticket};
use qgate_chain::DropReason;
use qgate_config::OnDrop;
use qgate_modbus::{Exception, FRAME_LEN_MAX, Frame};
use slab::Slab;

use self::arrival::Stamps;
use self::connection::{Arrived, Connection, ReadError};
pub(crate) use self::floating::StationChange;
use self::port::Port;
pub(crate) use self::port::{Listener, PortPlan, RequestKind, listen};
use crate::clock;
use crate::throttle::Throttle;

/// Replies that stations are slow to take, over all connections. Past it, the slow are closed.
const UNSENT_BYTES_MAX: usize = 8 << 20;
/// What one connection may hand in before the next has its turn.
const READ_BYTES_MAX: usize = 2048;
/// How long one turn may read stations, however short the turns are. Most controllers take one
/// request at a time, so a long spell of reading would starve them.
const SPELL_MIN: Duration = Duration::from_micros(100);
/// A connection's id is a serial number above this many bits of slot.
const SLOT_BITS: u32 = 24;

/// All the station connections of one event loop.
pub(crate) struct Stations {
    registry: Registry,
    ports: Slab<Port>,
    connections: Slab<Connection>,
    connections_max: usize,
    accepted: u64,
    to_read: VecDeque<Readable>,
    /// When the last spell of reading ended.
    read_at: Instant,
    to_write: Vec<u64>,
    unsent_bytes: usize,
    changes: VecDeque<StationChange>,
    reach: Reach,
    stamps: Stamps,
    scratch: Box<[u8; FRAME_LEN_MAX + READ_BYTES_MAX]>,
    crowding_log: Throttle,
    reset_log: Throttle,
}

#[derive(Clone, Copy)]
enum Readable {
    Port(usize),
    Connection(u64),
}

/// What the stations of one controller have done.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StationCounts {
    pub(crate) connections: u64,
    pub(crate) malformed: u64,
    pub(crate) polls_denied: u64,
}

impl Stations {
    pub(crate) fn new(registry: Registry, connections_max: usize) -> Self {
        assert!(connections_max < 1 << SLOT_BITS);
        Self {
            registry,
            ports: Slab::new(),
            connections: Slab::new(),
            connections_max,
            accepted: 0,
            to_read: VecDeque::new(),
            read_at: Instant::default(),
            to_write: Vec::new(),
            unsent_bytes: 0,
            changes: VecDeque::new(),
            reach: Reach::new(clock::instant()),
            stamps: Stamps::default(),
            scratch: Box::new([0; _]),
            crowding_log: Throttle::default(),
            reset_log: Throttle::default(),
        }
    }

    /// Notes what has happened to a connection since `quiet_at`.
    pub(crate) fn handle_event(&mut self, slot: usize, event: &Event, quiet_at: Now) {
        let Some(connection) = self.connections.get_mut(slot) else { return };
        let hung_up = event.is_read_closed() || event.is_error();
        if event.is_readable() || hung_up {
            connection.handle_readable(quiet_at, hung_up);
        }
        self.schedule(slot);
    }

    /// Whether input is waiting, so that the loop must not sleep.
    pub(crate) fn has_input(&self) -> bool {
        !self.to_read.is_empty()
    }

    /// Gives one round of sockets their turn, and hands each well-formed request to `submit`.
    pub(crate) fn read(&mut self, mut submit: impl FnMut(Now, RequestKind, Request<'_>)) {
        let mut now = clock::now();
        // Stations may take a third of a busy loop's time. With less, writes would age in their
        // sockets while the loop served polls.
        let stop_at = now.instant + (now.instant.since(self.read_at) / 2).max(SPELL_MIN);
        for _ in 0..self.to_read.len() {
            match self.to_read.pop_front() {
                Some(Readable::Port(slot)) => self.accept(slot, now),
                Some(Readable::Connection(id)) => self.read_connection(id, now, &mut submit),
                None => break,
            }
            now = clock::now();
            if now.instant > stop_at {
                break;
            }
        }
        self.read_at = now.instant;
    }

    /// Takes the end of a request. What the station gets leaves with the next [`Self::write`].
    pub(crate) fn reply(&mut self, ticket: Ticket, reply: &Reply) {
        let Some(slot) = self.slot_of(ticket.connection) else { return };
        let connection = &mut self.connections[slot];
        connection.outstanding -= 1;
        let refusal = match reply {
            Reply::Dropped(DropReason::Denied) => Exception::ILLEGAL_FUNCTION,
            _ => Exception::GATEWAY_NO_PATH,
        };
        let refusal = refusal.reply_to(ticket.function);
        let pdu = match (reply, self.ports[connection.port].plan.settings.on_drop) {
            (Reply::Answer(pdu), _) => Some(&pdu[..]),
            (Reply::Dropped(_), OnDrop::Exception) => Some(&refusal[..]),
            (Reply::Dropped(_), OnDrop::Silence) | (Reply::Silence, _) => None,
        };
        if let Some(pdu) = pdu {
            // A station that has sent its FIN still gets the answer, in case it only half closed.
            let frame = Frame { transaction: ticket.transaction, unit: ticket.unit, pdu };
            self.unsent_bytes += frame.wire_len();
            connection.push_reply(frame);
        }
        self.schedule(slot);
    }

    /// Sends each connection's replies in one call, and closes the connections that are over.
    pub(crate) fn write(&mut self) {
        let mut to_write = std::mem::take(&mut self.to_write);
        for id in to_write.drain(..) {
            let Some(slot) = self.slot_of(id) else { continue };
            let connection = &mut self.connections[slot];
            connection.queued_to_write = false;
            self.unsent_bytes -= connection.unsent_bytes();
            let result = connection.write();
            self.unsent_bytes += connection.unsent_bytes();
            let hoards = connection.unsent_bytes() > 0 && self.unsent_bytes > UNSENT_BYTES_MAX;
            if result.is_err() || hoards || connection.is_finished() {
                self.close(slot);
            } else {
                self.schedule_read(slot);
            }
        }
        self.to_write = to_write;
    }

    /// Gives up on silent stations and on frames that never finish, and retries ports that failed
    /// to accept. Call it a few times a second.
    pub(crate) fn sweep(&mut self, now: Instant) {
        self.stamps.watch();
        self.reset_where(now, |connection| connection.is_out_of_reach(now));
        let mut ended = Vec::new();
        for (slot, connection) in &mut self.connections {
            if let Err(error) = connection.check_partial_frame(now) {
                self.ports[connection.port].count_malformed(now, connection.station, error);
                ended.push(slot);
            }
        }
        ended.into_iter().for_each(|slot| self.schedule(slot));
        self.to_read.retain(|readable| matches!(readable, Readable::Connection(_)));
        let waiting = self.ports.iter().filter(|(_, port)| port.waiting_since.is_some());
        self.to_read.extend(waiting.map(|(slot, _)| Readable::Port(slot)));
    }

    pub(crate) fn counts(&self, controller: ControllerId) -> StationCounts {
        let mut counts = StationCounts::default();
        for (_, port) in self.ports.iter().filter(|(_, port)| port.plan.controller == controller) {
            counts.connections += port.connections as u64;
            counts.malformed += port.malformed;
            counts.polls_denied += port.polls_denied;
        }
        counts
    }

    fn read_connection(
        &mut self,
        id: u64,
        now: Now,
        submit: &mut impl FnMut(Now, RequestKind, Request<'_>),
    ) {
        let Some(slot) = self.slot_of(id) else { return };
        let connection = &mut self.connections[slot];
        connection.queued_to_read = false;
        let (port, station) = (&mut self.ports[connection.port], connection.station);
        let grant = connection.grant.take().unwrap_or_else(|| port.grant(station));
        let mut refusals = Vec::new();
        let is_suspect = !connection.is_local && self.reach.is_suspect(connection.opened_at);
        let mut has_backlog = false;
        if !connection.is_local {
            self.reach.handle_heard(now.instant);
        }
        let take = |Arrived { frame, at, early_ms, earlier, first_transaction }: Arrived<'_>| {
            let Frame { transaction, unit, pdu } = frame;
            let ticket = Ticket { connection: id, transaction, unit, function: pdu[0] };
            let controller = port.plan.controller;
            let request = Request {
                ticket,
                controller,
                station,
                arrival: at,
                early_ms,
                earlier,
                first_transaction,
                epoch: port.epoch,
                pdu,
            };
            match port.judge(now.instant, station, &grant, frame) {
                Ok(RequestKind::Write) if is_suspect => has_backlog = true,
                // The request may have arrived after `now` was read.
                Ok(kind) => submit(clock::later(now, at), kind, request),
                Err(exception) => {
                    refusals.push((ticket, exception.reply_to(ticket.function)));
                    return false;
                }
            }
            true
        };
        let result = connection.read(now, &mut self.stamps, &mut self.scratch[..], take);
        connection.grant = Some(grant);
        match result {
            _ if has_backlog => return self.reset(now.instant, slot),
            Ok(()) => {}
            Err(ReadError::Io(_)) => return self.close(slot),
            Err(error) => port.count_malformed(now.instant, station, error),
        }
        if port.plan.settings.on_drop == OnDrop::Exception {
            for (Ticket { transaction, unit, .. }, pdu) in refusals {
                let frame = Frame { transaction, unit, pdu: &pdu };
                self.unsent_bytes += frame.wire_len();
                connection.push_reply(frame);
            }
        }
        self.schedule(slot);
    }

    /// Queues a connection for whatever it now needs.
    fn schedule(&mut self, slot: usize) {
        let connection = &mut self.connections[slot];
        let needs_write = connection.unsent_bytes() > 0 || connection.is_finished();
        if needs_write && !std::mem::replace(&mut connection.queued_to_write, true) {
            self.to_write.push(connection.id);
        }
        self.schedule_read(slot);
    }

    fn schedule_read(&mut self, slot: usize) {
        let connection = &mut self.connections[slot];
        if connection.wants_read() && !std::mem::replace(&mut connection.queued_to_read, true) {
            self.to_read.push_back(Readable::Connection(connection.id));
        }
    }

    fn close(&mut self, slot: usize) {
        let connection = self.connections.remove(slot);
        self.ports[connection.port].connections -= 1;
        self.note_change(connection.port, connection.station, false);
        self.unsent_bytes -= connection.unsent_bytes();
    }

    /// Where a connection is, unless it has been closed.
    fn slot_of(&self, id: u64) -> Option<usize> {
        let slot = (id % (1 << SLOT_BITS)) as usize;
        self.connections.get(slot).filter(|connection| connection.id == id).map(|_| slot)
    }
}
