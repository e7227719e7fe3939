//! The requests of this node's own stations, from their arrival to their reply.
//!
//! A write is kept until it's known to be in the committed chain, and is offered again, in order
//! and under the same id, to each new leader. That holds after its deadline too, which is how
//! writes refused for lack of a quorum come to be logged as dropped.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use foldhash::fast::FixedState;
use qgate_chain::{DropReason, Outcome, Record, Summary, Write, WriteVersion};

use crate::config::CellId;
use crate::host::Host;
use crate::intake::Intake;
use crate::report::Counters;
use crate::request::{Event, Reply, Request, RequestId, Ticket};
use crate::resends::{FOLLOWS_UNANSWERED, Key};
use crate::time::Instant;
use crate::wire::Neighbour;

/// Requests of one cell that a node keeps at a time.
const PENDING_MAX: usize = 1 << 14;
/// Expired writes of one cell that a node keeps for a quorum to return. It only counts the rest.
const LAPSED_MAX: usize = 1024;

/// Where requests go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// To the leader of `term`: the peer in `seat`, or this node.
    Leader { seat: Option<usize>, term: u64 },
    /// Nowhere for now, since an election should end soon.
    Waiting { since: Instant },
    /// Polls go straight to the controllers, and writes nowhere.
    Direct,
}

pub(crate) struct Relay {
    cell: CellId,
    route: Route,
    pending: BTreeMap<u64, Pending>,
    next_sequence: u64,
    /// Everything below this sequence has been offered on the current route.
    cursor: u64,
    /// For each connection with a recent write, the last one offered.
    last_writes: BTreeMap<u64, LastWrite>,
    /// The sequence of the newest write with each key, while it's pending and until the next sweep.
    newest: HashMap<Key, u64, FixedState>,
    /// How many pending writes were past their deadline and uncommitted at the last sweep.
    lapsed: usize,
    /// By controller slot.
    intakes: Vec<Intake>,
    /// Writes that there was no room for, as a `Refused` record that has yet to get its origin.
    uncounted: Option<Record<'static>>,
}

struct Pending {
    /// Taken when the station gets its reply. The node's own records have none.
    ticket: Option<Ticket>,
    connection: u64,
    /// The controller that a station's request is for.
    slot: usize,
    reply_by: Instant,
    /// The term in which it was last offered. A poll takes an answer from that term only.
    offered_in: Option<u64>,
    /// Whether it was ever offered to another node.
    has_left: bool,
    payload: Payload,
}

#[derive(Clone)]
pub(crate) enum Payload {
    Record {
        deadline: Instant,
        /// Why it is dropped, should its time run out on this node.
        lapse: DropReason,
        body: Box<[u8]>,
    },
    Poll {
        slot: usize,
        unit: u8,
        pdu: Box<[u8]>,
    },
}

#[derive(Clone, Copy)]
struct LastWrite {
    sequence: u64,
    /// By then it has reached its controller, or never will.
    over_at: Instant,
    /// The highest term in which any write of the connection was offered.
    term: u64,
}

/// A request to pass on.
pub(crate) struct Outgoing<'a> {
    pub(crate) sequence: u64,
    pub(crate) connection: u64,
    pub(crate) neighbour: Neighbour,
    /// When the neighbouring write is over.
    pub(crate) neighbour_over_at: Instant,
    pub(crate) payload: &'a Payload,
}

impl Relay {
    pub(crate) fn new(cell: CellId, now: Instant, first_sequence: u64) -> Self {
        Self {
            cell,
            route: Route::Waiting { since: now },
            pending: BTreeMap::new(),
            next_sequence: first_sequence,
            cursor: 0,
            last_writes: BTreeMap::new(),
            newest: HashMap::default(),
            lapsed: 0,
            intakes: Vec::new(),
            uncounted: None,
        }
    }

    pub(crate) fn route(&self) -> Route {
        self.route
    }

    pub(crate) fn reroute(&mut self, route: Route) {
        self.route = route;
        self.cursor = 0;
    }

    pub(crate) fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.uncounted.is_none()
    }

    /// Keeps a station's write, or refuses it if there is no room. Says whether it was kept.
    pub(crate) fn push_write(
        &mut self,
        host: &mut Host,
        request: &Request<'_>,
        controller: &str,
        reply_by: Instant,
    ) -> bool {
        // The backlog of an outage must not crowd out the first writes after it.
        let has_leader = matches!(self.route, Route::Leader { .. });
        let lapsed_max = if has_leader { 2 * LAPSED_MAX } else { LAPSED_MAX };
        let (slot, deadline) =
            (request.controller.slot, request.arrival.instant + host.timing.cutoff());
        if self.intakes.len() <= slot {
            self.intakes.resize_with(slot + 1, Intake::default);
        }
        let has_room = self.pending.len() < PENDING_MAX && self.lapsed < lapsed_max;
        let (now, intake) = (host.instant(), &mut self.intakes[slot]);
        if !has_room || has_leader && !intake.admit(now, &host.timing, self.next_sequence, deadline)
        {
            let (origin, now) = (host.origin(0), request.arrival.wall);
            let (time, count) = match self.uncounted {
                Some(Record::Refused { time, count, .. }) => (time, count + 1),
                _ => (now, 1),
            };
            self.uncounted = Some(Record::Refused { origin, time, until: now, count });
            let reason = if has_leader { DropReason::Overload } else { DropReason::NoQuorum };
            let (ticket, write) = (request.ticket, Some(self.id(self.next_sequence)));
            host.events.push_back(Event::Reply { ticket, reply: Reply::Dropped(reason), write });
            self.next_sequence += 1;
            return false;
        }
        let mut write = Write {
            origin: host.origin(self.next_sequence),
            time: request.arrival.wall,
            version: WriteVersion::V1 { retry_of: None, ids_advance: request.ids_advance },
            station: request.station,
            controller,
            unit: request.ticket.unit,
            transaction: request.ticket.transaction,
            pdu: request.pdu,
        };
        let earlier = self.newest.insert(Key::of(&write), self.next_sequence);
        if earlier.is_some_and(|earlier| self.owes_reply(host, earlier)) {
            write.version = WriteVersion::V1 {
                retry_of: Some(FOLLOWS_UNANSWERED),
                ids_advance: request.ids_advance,
            };
        }
        let lapse =
            if deadline <= host.instant() { DropReason::Late } else { DropReason::NoQuorum };
        let payload =
            Payload::Record { deadline, lapse, body: Record::Write(write).to_body().into() };
        self.push(Some(request.ticket), slot, reply_by, payload);
        true
    }

    /// Keeps a station's poll, or refuses it if there is no room. Says whether it was kept.
    pub(crate) fn push_poll(
        &mut self,
        host: &mut Host,
        request: &Request<'_>,
        reply_by: Instant,
    ) -> bool {
        let ticket = request.ticket;
        // Half the room is for writes alone.
        if self.pending.len() >= PENDING_MAX / 2 {
            host.events.push_back(Event::Reply { ticket, reply: Reply::Silence, write: None });
            return false;
        }
        let slot = request.controller.slot;
        let payload = Payload::Poll { slot, unit: ticket.unit, pdu: request.pdu.into() };
        self.push(Some(ticket), slot, reply_by, payload);
        true
    }

    /// Keeps a record of the node's own, whose origin has [`Self::next_sequence`].
    pub(crate) fn push_record(&mut self, record: &Record<'_>) {
        if self.pending.len() < 2 * PENDING_MAX {
            let never = Instant::default();
            self.push(
                None,
                0,
                never,
                Payload::Record {
                    deadline: never,
                    lapse: DropReason::Late,
                    body: record.to_body().into(),
                },
            );
        }
    }

    pub(crate) fn has_outgoing(&self) -> bool {
        self.pending.last_key_value().is_some_and(|(&last, _)| last >= self.cursor)
    }

    /// The next request that hasn't gone down the current route.
    pub(crate) fn next_outgoing(&mut self, host: &Host) -> Option<Outgoing<'_>> {
        let (&sequence, pending) = self.pending.range_mut(self.cursor..).next()?;
        self.cursor = sequence + 1;
        let last = self.last_writes.get(&pending.connection).copied();
        let term = if let Route::Leader { term, .. } = self.route { term } else { 0 };
        if term > 0 || matches!(pending.payload, Payload::Poll { .. }) {
            pending.offered_in = Some(term);
        }
        pending.has_left |= matches!(self.route, Route::Leader { seat: Some(_), .. });
        if let Payload::Record { deadline, .. } = pending.payload
            && pending.ticket.is_some()
        {
            let this = LastWrite { sequence, over_at: deadline + host.timing.wire_margin(), term };
            let newest = last.filter(|last| last.sequence >= sequence).unwrap_or(this);
            let term = last.map_or(term, |last| last.term.max(term));
            self.last_writes.insert(pending.connection, LastWrite { term, ..newest });
        }
        Some(Outgoing {
            sequence,
            connection: pending.connection,
            neighbour: match last {
                None => Neighbour::None,
                Some(last) if last.sequence < sequence => Neighbour::WriteBefore,
                Some(last) if last.term > term => Neighbour::Overtaken,
                Some(_) => Neighbour::WriteAfter,
            },
            neighbour_over_at: last.map_or(Instant::default(), |last| last.over_at),
            payload: &pending.payload,
        })
    }

    /// Ends a write whose record is committed. Does nothing if it has ended already.
    pub(crate) fn settle_write(&mut self, host: &mut Host, sequence: u64, outcome: Outcome<&[u8]>) {
        let Some(Pending {
            ticket: Some(ticket), slot, payload: Payload::Record { body, .. }, ..
        }) = self.pending.remove(&sequence)
        else {
            return;
        };
        let waited = match outcome {
            Outcome::Forwarded { waited_us, .. } => Some(Duration::from_micros(waited_us.into())),
            _ => None,
        };
        self.intakes[slot].ended(host.instant(), &host.timing, sequence, waited);
        let reply = match (outcome, Record::decode(&body)) {
            (Outcome::Forwarded { answer, .. }, Ok(Record::Write(write))) => {
                answer.pdu(write.pdu).map_or(Reply::Silence, |pdu| Reply::Answer(pdu.into()))
            }
            (Outcome::Dropped(reason), _) => Reply::Dropped(reason),
            _ => Reply::Silence,
        };
        host.events.push_back(Event::Reply { ticket, reply, write: Some(self.id(sequence)) });
    }

    /// Notes that this node, as the leader, has dropped a write whose record isn't committed. If no
    /// other node has it by its deadline, its station needn't wait for a quorum to hear so.
    pub(crate) fn withdraw(&mut self, sequence: u64) {
        if let Some(pending) = self.pending.get_mut(&sequence).filter(|pending| !pending.has_left) {
            pending.offered_in = None;
        }
    }

    /// Ends a poll, unless it has been offered elsewhere since `term`. Says whether it did.
    pub(crate) fn settle_poll(
        &mut self,
        host: &mut Host,
        term: u64,
        sequence: u64,
        answer: Option<&[u8]>,
    ) -> bool {
        let Some(&Pending {
            ticket: Some(ticket), offered_in, payload: Payload::Poll { .. }, ..
        }) = self.pending.get(&sequence)
        else {
            return false;
        };
        if offered_in != Some(term) {
            return false;
        }
        self.pending.remove(&sequence);
        let reply = answer.map_or(Reply::Silence, |pdu| Reply::Answer(pdu.into()));
        host.events.push_back(Event::Reply { ticket, reply, write: None });
        true
    }

    /// Gives up on overdue requests and forgets finished ones. Returns the writes whose stations
    /// got silence though the controller may have answered.
    pub(crate) fn sweep(
        &mut self,
        host: &mut Host,
        committed: &Summary,
        counters: &mut Counters,
    ) -> Vec<u64> {
        let (now, cell) = (host.instant(), self.cell);
        let mut missed = Vec::new();
        self.lapsed = 0;
        self.pending.retain(|&sequence, pending| {
            let mut end = |pending: &mut Pending, reply, write| {
                let event =
                    pending.ticket.take().map(|ticket| Event::Reply { ticket, reply, write });
                event.map(|event| host.events.push_back(event)).is_some()
            };
            let Payload::Record { deadline, lapse, .. } = pending.payload else {
                let overdue = pending.reply_by <= now && end(pending, Reply::Silence, None);
                counters.polls_unanswered += u64::from(overdue);
                return !overdue;
            };
            let id = Some(RequestId { cell, sequence });
            if deadline <= now && pending.offered_in.is_none() {
                let refused = end(pending, Reply::Dropped(lapse), id);
                counters.refused += u64::from(refused);
            } else if pending.reply_by <= now && end(pending, Reply::Silence, id) {
                missed.push(sequence);
            }
            let logged = committed.has_reached(host.origin(sequence));
            self.lapsed += usize::from(deadline <= now && !logged);
            pending.ticket.is_some() || !logged
        });

        let oldest = self.pending.first_key_value().map_or(u64::MAX, |(&sequence, _)| sequence);
        self.last_writes.retain(|_, last| last.over_at > now || last.sequence > oldest);
        self.newest.retain(|_, sequence| self.pending.contains_key(sequence));
        self.newest.shrink_to(2 * self.newest.len() + 64);

        if self.lapsed < LAPSED_MAX
            && let Some(Record::Refused { time, until, count, .. }) = self.uncounted.take()
        {
            let origin = host.origin(self.next_sequence);
            self.push_record(&Record::Refused { origin, time, until, count });
        }
        missed
    }

    /// Whether the reply to this write has yet to leave the engine.
    fn owes_reply(&self, host: &Host, sequence: u64) -> bool {
        let id = Some(self.id(sequence));
        let is_its_reply =
            |event: &Event| matches!(event, Event::Reply { write, .. } if *write == id);
        self.pending.get(&sequence).is_some_and(|pending| pending.ticket.is_some())
            || host.events.iter().any(is_its_reply)
    }

    fn push(&mut self, ticket: Option<Ticket>, slot: usize, reply_by: Instant, payload: Payload) {
        let connection = ticket.map_or(0, |ticket| ticket.connection);
        let pending = Pending {
            ticket,
            connection,
            slot,
            reply_by,
            offered_in: None,
            has_left: false,
            payload,
        };
        self.pending.insert(self.next_sequence, pending);
        self.next_sequence += 1;
    }

    fn id(&self, sequence: u64) -> RequestId {
        RequestId { cell: self.cell, sequence }
    }
}
