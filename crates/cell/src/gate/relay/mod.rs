//! The requests of this node's own stations, from their arrival to their reply.
//!
//! A write is kept until it's known to be in the committed chain, and is proposed again, in order
//! and under the same id, to each new leader. That holds after its deadline too, which is how
//! writes refused for lack of a quorum come to be logged as dropped.
//!
//! Each request ends here exactly once, so this is also where its end is counted.

mod admission;
mod neighbours;
mod pending;
mod reported;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qgate_chain::{
    DropReason, Origin, Outcome, PDU_BYTES_MAX, Record, Summary, WallTime, Write, WriteVersion,
};
use qgate_modbus::Span;

use self::admission::{ForbiddenQuota, LoadShedder, Refusals};
use self::neighbours::LastWrites;
pub(super) use self::pending::Payload;
use self::pending::{Awaits, Deadline, Pending};
use self::reported::Reported;
use crate::config::{CellId, ControllerConfig, PeerIndex};
use crate::dispatch::may_show;
use crate::host::Host;
use crate::report::Counters;
use crate::request::{Event, Reply, Request, Ticket};
use crate::time::Instant;
use crate::timing::MEMORY;
use crate::wire::Neighbour;

/// Requests of one cell that a node keeps at a time. Half the room is for writes alone.
const PENDING_MAX: usize = 1 << 14;
/// Expired writes of one cell that a node keeps for a quorum to return. It only counts the rest.
const EXPIRED_MAX: usize = 1024;
/// A long backlog is swept less often, so that sweeping takes little of a core.
const SWEEP_GAP_PER_REQUEST: Duration = Duration::from_micros(10);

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
    forbidden: ForbiddenQuota,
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
            route: Route::Waiting { since: now },
            pending: BTreeMap::new(),
            next_sequence: first_sequence,
            cursor: 0,
            last_writes: LastWrites::default(),
            committed: VecDeque::new(),
            expired: 0,
            sweep_at: now,
            shedders: Vec::new(),
            forbidden: ForbiddenQuota::default(),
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
        self.refusals.is_none() && self.expired == 0 && self.pending.values().all(is_over)
    }

    /// Keeps a station's write, or only counts it if there is no room. A `forbidden` one is to be
    /// logged as dropped. The cell's nodes all read record format `version`.
    pub(super) fn push_write(
        &mut self,
        host: &mut Host,
        request: &Request<'_>,
        taken_at: Instant,
        controller: &ControllerConfig,
        forbidden: Option<DropReason>,
        version: u16,
    ) {
        let (now, timing, ticket) = (host.instant(), controller.timing(), request.ticket);
        let (slot, cutoff) = (request.controller.slot, request.arrival.instant + timing.cutoff());
        let is_readable = version > 1 || forbidden.is_none() && request.pdu.len() <= PDU_BYTES_MAX;
        let has_leader = self.route.has_leader();
        let is_kept = is_readable
            && self.has_room_for_write()
            && match forbidden {
                Some(_) => self.forbidden.admit(now),
                None => {
                    let sequence = self.next_sequence;
                    !has_leader || self.shedder(slot).admit(now, &timing, sequence, cutoff)
                }
            };
        if !is_kept {
            self.count_refused(request.arrival.wall, 1, 0);
            let reason = if has_leader { DropReason::Overload } else { DropReason::NoQuorum };
            let reply = Reply::Dropped(forbidden.unwrap_or(reason));
            return host.events.push_back(Event::Reply { ticket, reply });
        }

        self.counters.writes += 1;
        let body = self.encode(&write_record(host.origin(self.next_sequence), request, controller));
        if let Some(reason) = forbidden {
            self.counters.dropped[reason as usize] += 1;
            host.events.push_back(Event::Reply { ticket, reply: Reply::Dropped(reason) });
            let payload = Payload::Record {
                deadline: Deadline { reason, ..Deadline::NONE },
                body,
                epoch: None,
            };
            return self.push(None, Awaits::Commit, payload);
        }
        // A write that may be a resend waits for a leader after the gate has taken it.
        let came_late = cutoff <= if has_leader { now } else { taken_at };
        let reason = if came_late { DropReason::Late } else { DropReason::NoQuorum };
        let awaits = Awaits::Outcome { slot, over_at: cutoff + timing.wire_margin() };
        let payload =
            Payload::Record { deadline: Deadline { cutoff, reason }, body, epoch: request.epoch };
        self.push(Some((request, controller)), awaits, payload);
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
        let (origin, time) = (host.origin(self.next_sequence), request.arrival.wall);
        let body = self.encode(&Record::Resend { origin, time, station: request.station, of });
        self.counters.writes += 1;
        self.push(Some((request, controller)), Awaits::Resend(answer), Payload::note(body));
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

    /// Notes that the record at `index` is committed, in case it's one of this node's.
    pub(super) fn handle_committed(&mut self, host: &mut Host, index: u64, record: &Record<'_>) {
        let own = record.origin().filter(|it| it.incarnation == host.identity.incarnation);
        let Some(Origin { sequence, .. }) = own else { return };
        match self.pending.get(&sequence).map(|pending| &pending.awaits) {
            Some(Awaits::Outcome { .. }) => self.committed.push_back((index, sequence)),
            Some(Awaits::Resend(_) | Awaits::Commit) => {
                self.counters.resends += u64::from(matches!(record, Record::Resend { .. }));
                if let Some(Pending {
                    ticket: Some(ticket), awaits: Awaits::Resend(answer), ..
                }) = self.pending.remove(&sequence)
                {
                    self.reply_to_write(host, ticket, Reply::Answer(answer));
                }
            }
            Some(Awaits::PollReply) | None => {}
        }
    }

    /// Takes a write's final outcome from the chain. The leader's reply may have been lost.
    pub(super) fn handle_committed_outcome(
        &mut self,
        host: &mut Host,
        index: u64,
        outcome: Outcome<&[u8]>,
    ) {
        if let Ok(place) = self.committed.binary_search_by_key(&index, |&(index, _)| index) {
            let (_, sequence) = self.committed.remove(place).expect("it was just found");
            self.end_write(host, sequence, outcome);
        }
    }

    /// Ends a write whose record is committed. Does nothing if it has ended already.
    pub(super) fn end_write(&mut self, host: &mut Host, sequence: u64, outcome: Outcome<&[u8]>) {
        let Some(Pending {
            ticket,
            connection,
            awaits: Awaits::Outcome { slot, .. },
            payload: Payload::Record { body, .. },
            ..
        }) = self.take_if(sequence, |it| matches!(it.awaits, Awaits::Outcome { .. }))
        else {
            return;
        };
        self.last_writes.handle_ended(connection, sequence);
        let (reply, waited) = match (outcome, Record::decode(&body)) {
            (Outcome::Forwarded { answer, waited_us }, Ok(Record::Write(write))) => {
                let answer = answer.pdu(write.pdu).map(|pdu| Reply::Answer(pdu.into()));
                (answer.unwrap_or(Reply::Silence), Some(Duration::from_micros(waited_us.into())))
            }
            (Outcome::Dropped(reason), _) => {
                self.counters.dropped[reason as usize] += 1;
                (Reply::Dropped(reason), None)
            }
            _ => (Reply::Silence, None),
        };
        if let Some(ticket) = ticket {
            self.shedder(slot).ended(host.instant(), sequence, waited);
            self.reply_to_write(host, ticket, reply);
        }
    }

    /// Notes that this node, as the leader, has dropped a write whose record isn't committed. If no
    /// other node has it by its deadline, its station needn't wait for a quorum to hear so.
    pub(super) fn withdraw(&mut self, sequence: u64) {
        if let Some(pending) = self.pending.get_mut(&sequence).filter(|pending| !pending.has_left) {
            pending.sent_in = None;
        }
    }

    /// Ends a poll, unless it has gone to another leader since `term`.
    pub(super) fn end_poll(
        &mut self,
        host: &mut Host,
        term: u64,
        sequence: u64,
        answer: Option<&[u8]>,
    ) {
        let is_it =
            |it: &Pending| matches!(it.awaits, Awaits::PollReply) && it.sent_in == Some(term);
        if let Some(Pending { ticket: Some(ticket), .. }) = self.take_if(sequence, is_it) {
            self.counters.polls_unanswered += u64::from(answer.is_none());
            let reply = answer.map_or(Reply::Silence, |pdu| Reply::Answer(pdu.into()));
            host.events.push_back(Event::Reply { ticket, reply });
        }
    }

    /// Gives up on overdue requests, and forgets finished ones.
    pub(super) fn sweep(&mut self, host: &mut Host, chain: &Summary) {
        let now = host.instant();
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + SWEEP_GAP_PER_REQUEST * self.pending.len() as u32;
        let (counters, mut replies) = (&mut self.counters, Vec::new());
        self.expired = 0;
        self.pending.retain(|&sequence, pending| {
            let is_overdue = pending.reply_by <= now;
            let Payload::Record { deadline, .. } = pending.payload else {
                let ticket = pending.ticket.filter(|_| is_overdue);
                host.events
                    .extend(ticket.map(|it| Event::Reply { ticket: it, reply: Reply::Silence }));
                counters.polls_unanswered += u64::from(is_overdue);
                return !is_overdue;
            };
            let awaits_outcome = matches!(pending.awaits, Awaits::Outcome { .. });
            if let (true, None, Err(reason)) = (awaits_outcome, pending.sent_in, deadline.at(now)) {
                counters.dropped[reason as usize] += 1;
                pending.awaits = Awaits::Commit;
                replies.extend(pending.ticket.take().map(|it| (it, Reply::Dropped(reason))));
            } else if is_overdue {
                replies.extend(pending.ticket.take().map(|it| (it, Reply::Silence)));
            }
            let is_logged = chain.has_reached(host.origin(sequence));
            self.expired += usize::from(deadline.cutoff <= now && !is_logged);
            // A write whose station has given up is kept a while, so that its end is still counted.
            let may_end = awaits_outcome && now < pending.reply_by + MEMORY;
            pending.ticket.is_some() || !is_logged || may_end
        });
        replies.into_iter().for_each(|(ticket, reply)| self.reply_to_write(host, ticket, reply));

        let oldest = self.pending.iter().find(|(_, pending)| pending.ticket.is_some());
        let oldest = oldest.map_or(u64::MAX, |(&sequence, _)| sequence);
        self.last_writes.sweep(now, oldest);
        self.committed.retain(|(_, sequence)| self.pending.contains_key(sequence));
        if let Some(refusals) = self.refusals.take_if(|_| self.expired < EXPIRED_MAX) {
            self.push_record(host, |origin| refusals.record(origin));
        }
    }

    /// The sequence below which every write has had its reply.
    pub(super) fn mark_replies(&mut self) -> u64 {
        let from = self.reported.begin_update();
        let is_owed = |it: &Pending| it.ticket.is_some() && !matches!(it.awaits, Awaits::PollReply);
        let first = self.pending.range(from..).find(|(_, pending)| is_owed(pending));
        first.map_or(self.next_sequence, |(&sequence, _)| sequence)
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

    fn reply_to_write(&mut self, host: &mut Host, ticket: Ticket, reply: Reply) {
        host.events.push_back(Event::Reply { ticket, reply });
        self.reported.invalidate(host);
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

    fn take_if(&mut self, sequence: u64, is_it: impl FnOnce(&Pending) -> bool) -> Option<Pending> {
        match self.pending.entry(sequence) {
            Entry::Occupied(it) if is_it(it.get()) => Some(it.remove()),
            _ => None,
        }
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
