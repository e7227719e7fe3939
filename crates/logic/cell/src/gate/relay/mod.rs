//! The writes of this node's own stations, from their release to their reply.
//!
//! A write is kept until it's known to be in the committed chain, and is proposed again, in order
//! and under the same id, to each new leader. That holds after its deadline too, which is how
//! writes refused for lack of a quorum come to be logged as dropped.

mod admission;
mod endings;
mod forbidden;
mod pending;

use qgate_chain::{DropReason, Origin, Record, WallTime, Write, WriteVersion};
use qgate_consensus::{CellKey, Fifo, Instant, PeerIndex};

use self::admission::{LoadShedder, Refusals};
use self::forbidden::ForbiddenBudget;
pub(super) use self::pending::Outgoing;
use self::pending::{Awaits, Body, Deadline, Pending};
use crate::config::ControllerConfig;
use crate::host::Host;
use crate::report::Counters;
use crate::request::{Event, Reply, Request, Ticket};
use crate::wire::Condition;

/// Writes of one cell that a node keeps at a time.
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
    cell: CellKey,
    route: Route,
    /// In the order of their sequences.
    pending: Fifo<Pending>,
    next_sequence: u64,
    /// Everything below this sequence has gone down the current route.
    cursor: u64,
    /// The connection and sequence of each write that has been answered or dropped.
    ended: Vec<(u64, u64)>,
    /// The index and sequence of each committed write that is still pending.
    committed: Fifo<(u64, u64)>,
    /// How many pending writes were past their deadline and uncommitted at the last sweep.
    expired: usize,
    sweep_at: Instant,
    /// By controller slot.
    shedders: Vec<LoadShedder>,
    forbidden: ForbiddenBudget,
    refusals: Option<Refusals>,
    /// The stations have been handed the replies to all writes below this sequence.
    reported: u64,
    counters: Counters,
    /// Kept to save an allocation for each record.
    buffer: Vec<u8>,
}

impl Route {
    pub(crate) fn has_leader(self) -> bool {
        matches!(self, Self::Leader { .. })
    }

    /// The term in which polls are served, which is 0 without a leader.
    pub(super) fn term(self) -> Option<u64> {
        match self {
            Self::Leader { term, .. } => Some(term),
            Self::Waiting { .. } => None,
            Self::Direct => Some(0),
        }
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
    pub(super) fn new(cell: CellKey, now: Instant, first_sequence: u64) -> Self {
        Self {
            cell,
            route: Route::Waiting { since: now },
            pending: Fifo::default(),
            next_sequence: first_sequence,
            cursor: 0,
            ended: Vec::new(),
            committed: Fifo::default(),
            expired: 0,
            sweep_at: now,
            shedders: Vec::new(),
            forbidden: ForbiddenBudget::new(),
            refusals: None,
            reported: first_sequence,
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
            && self.pending.iter().all(is_over)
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
            self.count_refused(request.arrival.wall, 1);
            self.ended.push((ticket.connection, self.next_sequence));
            let reason = if has_leader { DropReason::Overload } else { DropReason::NoQuorum };
            let reply = Reply::Dropped(reason);
            return host.events.push_back(Event::Reply { ticket, reply });
        }

        self.counters.writes += 1;
        let body = self.encode(&write_record(host.origin(self.next_sequence), request, controller));
        // A write that may be a resend waits for a leader after the gate has taken it.
        let came_late = cutoff <= if has_leader { now } else { taken_at };
        let reason = if came_late { DropReason::Late } else { DropReason::NoQuorum };
        let awaits = Awaits::Outcome { slot };
        let condition =
            request.epoch.map_or(Condition::None, |epoch| Condition::Floating { epoch });
        let arrival = request.came_at;
        let record = Outgoing { deadline: Deadline { cutoff, arrival, reason }, body, condition };
        self.push(Some((request, controller)), awaits, record);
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
        self.ended.push((request.ticket.connection, self.next_sequence));
        let body = self.encode(&write_record(host.origin(self.next_sequence), request, controller));
        if !self.has_room_for_write() || !self.forbidden.admit(host.instant(), body.len()) {
            return self.forbidden.count(request.arrival.wall);
        }
        let deadline = Deadline { reason, ..Deadline::NONE };
        let record = Outgoing { deadline, body, condition: Condition::None };
        self.push(None, Awaits::Commit, record);
    }

    pub(super) fn share_disk_among(&mut self, cells: u32) {
        self.forbidden.share_among(cells);
    }

    /// Counts writes that there was no room for.
    pub(super) fn count_refused(&mut self, time: WallTime, writes: u64) {
        self.counters.writes += writes;
        self.counters.refused += writes;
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
        let record = Outgoing { deadline, body, condition: Condition::Resend { of } };
        self.counters.writes += 1;
        self.push(
            Some((request, controller)),
            Awaits::Resend { connection: request.ticket.connection, answer },
            record,
        );
    }

    /// Keeps a record of the node's own, which `make` builds around its id.
    pub(super) fn push_record<'a>(&mut self, host: &Host, make: impl FnOnce(Origin) -> Record<'a>) {
        if self.pending.len() < 2 * PENDING_MAX {
            let body = self.encode(&make(host.origin(self.next_sequence)));
            self.push(None, Awaits::Commit, Outgoing::note(body));
        }
    }

    /// Has the writes that went to some leader logged as in doubt, if they are logged again.
    pub(super) fn doubt_proposed(&mut self) {
        for pending in self.pending.iter_mut() {
            if pending.proposals > 0 && matches!(pending.awaits, Awaits::Outcome { .. }) {
                pending.record.condition = Condition::InDoubt;
            }
        }
    }

    pub(super) fn has_outgoing(&self) -> bool {
        self.cursor < self.next_sequence
            && self.pending.back().is_some_and(|last| last.sequence >= self.cursor)
    }

    /// The next record that hasn't gone down the current route, which leads to a leader.
    pub(super) fn next_outgoing(&mut self) -> Option<Outgoing> {
        if self.cursor == self.next_sequence {
            return None;
        }
        let place = self.place_from(self.cursor);
        let pending = self.pending.get_mut(place)?;
        self.cursor = pending.sequence + 1;
        pending.proposals += 1;
        Some(pending.record.clone())
    }

    /// The connection and sequence of a write that can have no further effect.
    pub(super) fn poll_ended(&mut self) -> Option<(u64, u64)> {
        self.ended.pop()
    }

    /// The first cutoff after `now` among the oldest writes.
    pub(super) fn next_cutoff(&self, now: Instant) -> Option<Instant> {
        self.pending.iter().take(16).map(|it| it.record.deadline.cutoff).find(|&at| at > now)
    }

    /// Gives back the room that a flood took.
    pub(super) fn shrink(&mut self) {
        self.pending.shrink();
        self.committed.shrink();
    }

    /// The place of the first pending record that has this sequence or a later one.
    fn place_from(&self, sequence: u64) -> usize {
        self.pending.partition_point(|it| it.sequence < sequence)
    }

    fn place_of(&self, sequence: u64) -> Option<usize> {
        self.pending.binary_search_by_key(&sequence, |it| it.sequence).ok()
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
        record: Outgoing,
    ) {
        let ticket = station.map(|(request, _)| request.ticket);
        let pending = Pending {
            sequence: self.next_sequence,
            ticket,
            reply_by: station.map_or(Instant(0), |(request, config)| request.reply_by(config)),
            proposals: 0,
            awaits,
            record,
        };
        self.pending.push_back(pending);
        self.next_sequence += 1;
    }

    fn encode(&mut self, record: &Record<'_>) -> Body {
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
    let Request {
        ticket: Ticket { unit, transaction, .. },
        station,
        station_name,
        denied,
        early_ms,
        pdu,
        ..
    } = *request;
    let version =
        WriteVersion::V2 { resendable: transaction != request.first_transaction, early_ms, denied };
    let (time, controller) = (request.arrival.wall, &controller.name);
    Record::Write(Write {
        origin,
        time,
        version,
        station,
        station_name,
        controller,
        unit,
        transaction,
        pdu,
    })
}
