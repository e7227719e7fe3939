//! The requests of this node's own stations, from their arrival to their reply.
//!
//! A write is kept until it's known to be in the committed chain, and is proposed again, in order
//! and under the same id, to each new leader. That holds after its deadline too, which is how
//! writes refused for lack of a quorum come to be logged as dropped.

mod admission;
mod endings;
mod forbidden;
mod neighbours;
mod pending;
mod reported;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qgate_chain::{DropReason, Origin, Record, WallTime, Write, WriteVersion};
use qgate_modbus::Span;

use self::admission::{LoadShedder, Refusals};
use self::forbidden::ForbiddenBudget;
use self::neighbours::LastWrites;
use self::pending::{Awaits, Deadline, Pending};
pub(super) use self::pending::{Condition, Payload};
use self::reported::Reported;
use crate::config::{CellId, ControllerConfig, PeerIndex};
use crate::dispatch::may_show;
use crate::host::Host;
use crate::report::Counters;
use crate::request::{Event, Reply, Request, Ticket};
use crate::time::Instant;
use crate::wire::Neighbour;

/// Requests of one cell that a node keeps at a time. Half the room is for writes alone.
const PENDING_MAX: usize = 1 << 14;
/// Expired writes of one cell that a node keeps for a quorum to return. It only counts the rest.
const EXPIRED_MAX: usize = 1024;

/// Where requests go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// To the leader of `term`, which is `peer` or this node.
    Leader { peer: Option<PeerIndex>, term: u64 },
    /// Nowhere for now, since an election should end soon.
    Waiting { since: Instant },
    /// Polls go straight to the controllers, and writes nowhere.
    Direct,
}

pub(super) struct Relay {
    cell: CellId,
    route: Route,
    pending: BTreeMap<u64, Pending>,
    next_sequence: u64,
    /// Everything below this sequence has gone down the current route.
    cursor: u64,
    last_writes: LastWrites,
    /// The index and sequence of each committed write that is still pending.
    committed: VecDeque<(u64, u64)>,
    /// How many pending writes were past their deadline and uncommitted at the last sweep.
    expired: usize,
    sweep_at: Instant,
    /// By controller slot.
    shedders: Vec<LoadShedder>,
    forbidden: ForbiddenBudget,
    refusals: Option<Refusals>,
    pub(super) reported: Reported,
    counters: Counters,
    /// Kept to save an allocation for each record.
    buffer: Vec<u8>,
}

/// A request to pass on.
pub(super) struct Outgoing {
    pub(super) sequence: u64,
    pub(super) connection: u64,
    pub(super) neighbour: Neighbour,
    /// When the neighbouring write is over.
    pub(super) neighbour_over_at: Instant,
    /// It's a poll that reads what an earlier, unresolved write of its connection changes.
    pub(super) is_behind_write: bool,
    pub(super) payload: Payload,
}

impl Route {
    pub(crate) fn has_leader(self) -> bool {
        matches!(self, Self::Leader { .. })
    }

    /// The term in which requests go to `peer`, if they do.
    pub(crate) fn term_at(self, peer: PeerIndex) -> Option<u64> {
        match self {
            Self::Leader { peer: leader, term } if leader == Some(peer) => Some(term),
            _ => None,
        }
    }
}

impl Relay {
    pub(super) fn new(cell: CellId, now: Instant, first_sequence: u64) -> Self {
        Self {
            cell,
            route: Route::Waiting { since: now },
            pending: BTreeMap::new(),
            next_sequence: first_sequence,
            cursor: 0,
            last_writes: LastWrites::default(),
            committed: VecDeque::new(),
            expired: 0,
            sweep_at: now,
            shedders: Vec::new(),
            forbidden: ForbiddenBudget::new(),
            refusals: None,
            reported: Reported::new(cell, first_sequence),
            counters: Counters::default(),
            buffer: Vec::new(),
        }
    }

    pub(super) fn route(&self) -> Route {
        self.route
    }

    pub(super) fn reroute(&mut self, route: Route) {
        self.route = route;
        self.cursor = 0;
    }

    pub(super) fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// The sequence for a record that this node appends itself, after all that it has proposed.
    pub(super) fn take_sequence(&mut self) -> u64 {
        assert!(!self.has_outgoing(), "a process's records are logged in the order of their ids");
        self.next_sequence += 1;
        self.next_sequence - 1
    }

    pub(super) fn counters(&self) -> Counters {
        self.counters
    }

    /// Whether no station waits, and the chain has all that this node proposed.
    pub(super) fn is_idle(&self) -> bool {
        let is_over =
            |it: &Pending| it.ticket.is_none() && matches!(it.awaits, Awaits::Outcome { .. });
        self.refusals.is_none()
            && !self.forbidden.has_count()
            && self.expired == 0
            && self.pending.values().all(is_over)
    }

    /// Keeps a station's write, or only counts it if there is no room.
    pub(super) fn push_write(
        &mut self,
        host: &mut Host,
        request: &Request<'_>,
        taken_at: Instant,
        controller: &ControllerConfig,
    ) {
        let (now, timing, ticket) = (host.instant(), controller.timing(), request.ticket);
        let (slot, cutoff) = (request.controller.slot, request.arrival.instant + timing.cutoff());
        let has_leader = self.route.has_leader();
        let sequence = self.next_sequence;
        let is_kept = self.has_room_for_write()
            && (!has_leader || self.shedder(slot).admit(now, &timing, sequence, cutoff));
        if !is_kept {
            self.count_refused(request.arrival.wall, 1, 0);
            let reason = if has_leader { DropReason::Overload } else { DropReason::NoQuorum };
            let reply = Reply::Dropped(reason);
            return host.events.push_back(Event::Reply { ticket, reply });
        }

        self.counters.writes += 1;
        let body = self.encode(&write_record(host.origin(self.next_sequence), request, controller));
        // A write that may be a resend waits for a leader after the gate has taken it.
        let came_late = cutoff <= if has_leader { now } else { taken_at };
        let reason = if came_late { DropReason::Late } else { DropReason::NoQuorum };
        let awaits = Awaits::Outcome { slot, over_at: cutoff + timing.wire_margin() };
        let condition =
            request.epoch.map_or(Condition::None, |epoch| Condition::Floating { epoch });
        let payload = Payload::Record { deadline: Deadline { cutoff, reason }, body, condition };
        self.push(Some((request, controller)), awaits, payload);
    }

    /// Drops a station's write for `reason`. It's logged if the budget allows, and else counted.
    pub(super) fn push_forbidden(
        &mut self,
        host: &mut Host,
        request: &Request<'_>,
        controller: &ControllerConfig,
        reason: DropReason,
    ) {
        self.counters.writes += 1;
        self.counters.dropped[reason as usize] += 1;
        host.events
            .push_back(Event::Reply { ticket: request.ticket, reply: Reply::Dropped(reason) });
        let body = self.encode(&write_record(host.origin(self.next_sequence), request, controller));
        if !self.has_room_for_write() || !self.forbidden.admit(host.instant(), body.len()) {
            return self.forbidden.count(request.arrival.wall);
        }
        let deadline = Deadline { reason, ..Deadline::NONE };
        let payload = Payload::Record { deadline, body, condition: Condition::None };
        self.push(None, Awaits::Commit, payload);
    }

    pub(super) fn share_disk_among(&mut self, cells: u32) {
        self.forbidden.share_among(cells);
    }

    /// Counts requests that there was no room for.
    pub(super) fn count_refused(&mut self, time: WallTime, writes: u64, polls: u64) {
        self.counters.writes += writes;
        self.counters.refused += writes;
        self.counters.polls += polls;
        self.counters.polls_unanswered += polls;
        if writes > 0 {
            self.refusals = Some(Refusals::and(self.refusals, time, writes));
        }
    }

    /// Keeps a station's resend of the write at index `of`, until the chain shows it.
    pub(super) fn push_resend(
        &mut self,
        host: &Host,
        request: &Request<'_>,
        controller: &ControllerConfig,
        of: u64,
        answer: Box<[u8]>,
    ) {
        let body = self.encode(&write_record(host.origin(self.next_sequence), request, controller));
        let deadline = Deadline { reason: DropReason::Duplicate, ..Deadline::NONE };
        let payload = Payload::Record { deadline, body, condition: Condition::Resend { of } };
        self.counters.writes += 1;
        self.push(Some((request, controller)), Awaits::Resend(answer), payload);
    }

    /// Keeps a station's poll, or refuses it if there is no room.
    pub(super) fn push_poll(
        &mut self,
        host: &mut Host,
        request: &Request<'_>,
        controller: &ControllerConfig,
    ) {
        let (ticket, slot) = (request.ticket, request.controller.slot);
        self.counters.polls += 1;
        if self.pending.len() >= PENDING_MAX / 2 {
            self.counters.polls_unanswered += 1;
            return host.events.push_back(Event::Reply { ticket, reply: Reply::Silence });
        }
        let payload = Payload::Poll { slot, unit: ticket.unit, pdu: request.pdu.into() };
        self.push(Some((request, controller)), Awaits::PollReply, payload);
    }

    /// Keeps a record of the node's own, which `make` builds around its id.
    pub(super) fn push_record<'a>(&mut self, host: &Host, make: impl FnOnce(Origin) -> Record<'a>) {
        if self.pending.len() < 2 * PENDING_MAX {
            let body = self.encode(&make(host.origin(self.next_sequence)));
            self.push(None, Awaits::Commit, Payload::note(body));
        }
    }

    pub(super) fn has_outgoing(&self) -> bool {
        self.pending.last_key_value().is_some_and(|(&last, _)| last >= self.cursor)
    }

    /// The next request that hasn't gone down the current route.
    pub(super) fn next_outgoing(&mut self) -> Option<Outgoing> {
        let (&sequence, pending) = self.pending.range_mut(self.cursor..).next()?;
        self.cursor = sequence + 1;
        let connection = pending.connection;
        let term = if let Route::Leader { term, .. } = self.route { term } else { 0 };
        if term > 0 || matches!(pending.awaits, Awaits::PollReply) {
            pending.sent_in = Some(term);
        }
        pending.has_left |= matches!(self.route, Route::Leader { peer: Some(_), .. });
        if let (Awaits::Outcome { over_at, .. }, Some(_)) = (&pending.awaits, pending.ticket) {
            self.last_writes.insert(connection, sequence, term, *over_at);
        }
        let (neighbour, neighbour_over_at) = match pending.awaits {
            Awaits::PollReply => self.last_writes.beside(connection, sequence, term),
            _ => (Neighbour::None, Instant::default()),
        };
        let payload = pending.payload.clone();
        let is_behind_write = matches!(&payload, Payload::Poll { unit, pdu, .. }
            if neighbour != Neighbour::None && self.is_behind_write(sequence, connection, *unit, pdu));
        Some(Outgoing {
            sequence,
            connection,
            neighbour,
            neighbour_over_at,
            is_behind_write,
            payload,
        })
    }

    fn is_behind_write(&self, sequence: u64, connection: u64, unit: u8, poll: &[u8]) -> bool {
        let earlier = self.last_writes.awaited_before(connection, sequence);
        let mut own = earlier.filter_map(|write| self.pending.get(&write));
        own.any(|it| match (&it.awaits, &it.payload, it.ticket.and(it.sent_in)) {
            (Awaits::Outcome { .. }, Payload::Record { body, .. }, Some(_)) => {
                matches!(Record::decode(body), Ok(Record::Write(write))
                    if may_show((unit, Span::read_by(poll)), (write.unit, write.pdu)))
            }
            _ => false,
        })
    }

    fn has_room_for_write(&self) -> bool {
        // The backlog of an outage must not crowd out the first writes after it.
        let expired_max = if self.route.has_leader() { 2 * EXPIRED_MAX } else { EXPIRED_MAX };
        self.pending.len() < PENDING_MAX && self.expired < expired_max
    }

    fn shedder(&mut self, slot: usize) -> &mut LoadShedder {
        if self.shedders.len() <= slot {
            self.shedders.resize_with(slot + 1, LoadShedder::default);
        }
        &mut self.shedders[slot]
    }

    fn push(
        &mut self,
        station: Option<(&Request<'_>, &ControllerConfig)>,
        awaits: Awaits,
        payload: Payload,
    ) {
        let ticket = station.map(|(request, _)| request.ticket);
        let pending = Pending {
            ticket,
            connection: ticket.map_or(0, |ticket| ticket.connection),
            reply_by: station.map_or(Instant(0), |(request, config)| request.reply_by(config)),
            sent_in: None,
            has_left: false,
            awaits,
            payload,
        };
        self.pending.insert(self.next_sequence, pending);
        self.next_sequence += 1;
    }

    fn encode(&mut self, record: &Record<'_>) -> Arc<[u8]> {
        self.buffer.clear();
        record.encode(&mut self.buffer);
        self.buffer.as_slice().into()
    }
}

fn write_record<'a>(
    origin: Origin,
    request: &Request<'a>,
    controller: &'a ControllerConfig,
) -> Record<'a> {
    let Request { ticket: Ticket { unit, transaction, .. }, station, early_ms, pdu, .. } = *request;
    let version =
        WriteVersion::V2 { resendable: transaction != request.first_transaction, early_ms };
    let (time, controller) = (request.arrival.wall, &controller.name);
    Record::Write(Write { origin, time, version, station, controller, unit, transaction, pdu })
}
