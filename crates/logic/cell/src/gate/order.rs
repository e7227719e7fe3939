//! Keeps each station connection's requests in order, on the node where they arrive.
//!
//! - A poll waits until its connection's earlier writes have ended. Once such a write is past its
//!   deadline with no answer, only polls of its registers go on waiting, until it has timed out.
//! - A write waits briefly for its connection's earlier polls of its registers. It then gives them
//!   up, since their answers might show its effect. One that can't be forwarded gives up none.
//! - Writes never pass each other, and neither do polls.
//!
//! A request that is *released* can then go to any leader, which needs to know nothing of this.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use foldhash::fast::FixedState;
use qgate_consensus::{Fifo, Instant};
use qgate_modbus::Span;

use super::stations::Access;
use crate::config::ControllerConfig;
use crate::request::{OwnedRequest, Pdu, Request, Ticket};

/// Requests of one cell that are kept here at a time.
const REQUESTS_MAX: usize = 1 << 13;

pub(super) struct ConnectionOrder {
    connections: HashMap<u64, Connection, FixedState>,
    /// The connections that may have a request to release, each at most once.
    ready: Fifo<u64>,
    /// How many polls and waiting writes there are.
    len: usize,
    /// Time alone releases or ends nothing before this.
    due_at: Instant,
}

/// What may now happen to a request.
pub(super) enum Release {
    /// It goes to the relay, and its end must be reported under the sequence that was offered.
    Write(WaitingWrite),
    Poll(OpenPoll),
    /// A poll gets no answer.
    GivenUp(Ticket),
}

/// Numbers a process's requests in the order of their coming.
pub(super) type Turn = u64;

#[derive(Default)]
struct Connection {
    polls: Fifo<OpenPoll>,
    /// How many of `polls` have gone down the current route.
    polls_released: usize,
    waiting: Fifo<WaitingWrite>,
    released: Fifo<ReleasedWrite>,
    is_ready: bool,
    /// No poll times out before this. One that waits in a pipeline which moves isn't abandoned.
    patient_until: Instant,
}

#[derive(Clone)]
pub(super) struct OpenPoll {
    pub(super) turn: Turn,
    pub(super) ticket: Ticket,
    pub(super) slot: usize,
    pub(super) host: IpAddr,
    pub(super) pdu: Pdu,
    span: Option<Span>,
    reply_by: Instant,
    timeout: Duration,
}

pub(super) struct WaitingWrite {
    pub(super) access: Access,
    pub(super) request: OwnedRequest,
    /// When the gate took it.
    pub(super) since: Instant,
    patient_until: Instant,
    cutoff: Instant,
    effect: Effect,
}

struct ReleasedWrite {
    sequence: u64,
    effect: Effect,
}

/// What a write may change, and until when.
#[derive(Clone, Copy)]
struct Effect {
    turn: Turn,
    unit: u8,
    /// None if its function's effect is unknown.
    span: Option<Span>,
    /// After this it can't leave any node, but it may still lie in a stalled link.
    deadline: Instant,
    times_out_at: Instant,
}

impl ConnectionOrder {
    pub(super) fn new() -> Self {
        let (connections, ready) = Default::default();
        Self { connections, ready, len: 0, due_at: Instant::NEVER }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.len == 0
    }

    /// When [`Self::sweep`] next has work.
    pub(super) fn due_at(&self) -> Instant {
        self.due_at
    }

    /// Takes a poll, and says whether there was room.
    pub(super) fn push_poll(
        &mut self,
        turn: Turn,
        request: &Request<'_>,
        controller: &ControllerConfig,
    ) -> bool {
        if self.len >= REQUESTS_MAX {
            return false;
        }
        let (Request { ticket, station, pdu, .. }, reply_by) =
            (*request, request.reply_by(controller));
        let (slot, host, span) = (request.controller.slot, station.ip(), Span::read_by(pdu));
        let poll = OpenPoll {
            turn,
            ticket,
            slot,
            host,
            pdu: Pdu::from_slice(pdu),
            span,
            reply_by,
            timeout: controller.timeout,
        };
        self.due_at = self.due_at.min(reply_by);
        self.add_to(ticket.connection).polls.push_back(poll);
        true
    }

    /// Takes a write. It stays for so short a time that it needs no limit.
    pub(super) fn push_write(
        &mut self,
        turn: Turn,
        access: Access,
        request: &Request<'_>,
        since: Instant,
        controller: &ControllerConfig,
    ) {
        let (arrival, ticket) = (request.arrival.instant, request.ticket);
        let effect = Effect {
            turn,
            unit: ticket.unit,
            span: Span::changed_by(request.pdu),
            deadline: arrival + controller.deadline,
            times_out_at: request.reply_by(controller),
        };
        let patient_until = arrival + controller.timing().wait_for_polls();
        let (request, cutoff) = (request.into(), arrival + controller.timing().cutoff());
        let write = WaitingWrite { access, request, since, patient_until, cutoff, effect };
        self.add_to(ticket.connection).waiting.push_back(write);
    }

    /// Notes that a released write has been answered, or will never reach its controller.
    pub(super) fn end_write(&mut self, id: u64, sequence: u64) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let Ok(place) = connection.released.binary_search_by_key(&sequence, |it| it.sequence) {
            connection.released.remove(place);
            connection.list(id, &mut self.ready);
        }
    }

    /// Ends a released poll, unless it has been given up.
    pub(super) fn end_poll(
        &mut self,
        id: u64,
        turn: Turn,
        answered_at: Option<Instant>,
    ) -> Option<Ticket> {
        let connection = self.connections.get_mut(&id)?;
        let place = connection.polls.binary_search_by_key(&turn, |poll| poll.turn).ok();
        let place = place.filter(|&it| it < connection.polls_released)?;
        if let Some(now) = answered_at {
            connection.patient_until = now + connection.polls[place].timeout;
        }
        let ticket = connection.remove_poll(place);
        self.len -= 1;
        connection.list(id, &mut self.ready);
        Some(ticket)
    }

    /// Has every open poll released again, since it must go another way.
    pub(super) fn reroute(&mut self) {
        for (&id, connection) in &mut self.connections {
            connection.polls_released = 0;
            connection.list(id, &mut self.ready);
        }
    }

    /// The next request that waits no longer. A write will have this `sequence`.
    pub(super) fn next(
        &mut self,
        now: Instant,
        has_leader: bool,
        sequence: u64,
    ) -> Option<Release> {
        while let Some(id) = self.ready.front() {
            let connection = self.connections.get_mut(id).expect("a listed connection is kept");
            if let Some(release) = connection.next(now, has_leader, sequence, &mut self.due_at) {
                self.len -= usize::from(!matches!(release, Release::Poll(_)));
                return Some(release);
            }
            connection.is_ready = false;
            self.ready.pop_front();
        }
        None
    }

    /// Has [`Self::next`] look at all that may have run out of time.
    pub(super) fn sweep(&mut self, now: Instant) {
        if self.due_at <= now {
            self.due_at = Instant::NEVER;
            for (&id, connection) in &mut self.connections {
                while connection.released.pop_front_if(|it| it.effect.times_out_at <= now).is_some()
                {
                }
                if !connection.polls.is_empty() || !connection.waiting.is_empty() {
                    connection.force_list(id, &mut self.ready);
                }
            }
        }
    }

    /// Forgets the connections that have nothing under way.
    pub(super) fn tidy(&mut self, now: Instant) {
        self.connections.retain(|_, it| {
            it.released.retain(|write| now < write.effect.times_out_at);
            it.polls.shrink();
            it.waiting.shrink();
            it.released.shrink();
            it.is_ready || it.polls.len() + it.waiting.len() + it.released.len() > 0
        });
        self.connections.shrink_to(64);
    }

    fn add_to(&mut self, id: u64) -> &mut Connection {
        self.len += 1;
        let connection = self.connections.entry(id).or_default();
        connection.force_list(id, &mut self.ready);
        connection
    }
}

impl Connection {
    /// Lists it as ready if anything waits.
    fn list(&mut self, id: u64, ready: &mut Fifo<u64>) {
        if self.polls_released < self.polls.len() || !self.waiting.is_empty() {
            self.force_list(id, ready);
        }
    }

    fn force_list(&mut self, id: u64, ready: &mut Fifo<u64>) {
        if !std::mem::replace(&mut self.is_ready, true) {
            ready.push_back(id);
        }
    }

    /// Brings `due_at` forward to when time alone would change the answer.
    fn next(
        &mut self,
        now: Instant,
        has_leader: bool,
        sequence: u64,
        due_at: &mut Instant,
    ) -> Option<Release> {
        let mut has_come = |time: Instant| {
            *due_at = if now < time { time.min(*due_at) } else { *due_at };
            time <= now
        };
        if self.polls.front().is_some_and(|poll| has_come(poll.reply_by.max(self.patient_until))) {
            return Some(Release::GivenUp(self.remove_poll(0)));
        }
        if let Some(poll) = self.polls.get(self.polls_released)
            && self.waiting.front().is_none_or(|write| write.effect.turn > poll.turn)
            && self.released.iter().all(|it| has_come(it.effect.keeps_back_until(poll)))
        {
            self.polls_released += 1;
            return Some(Release::Poll(poll.clone()));
        }
        let write = self.waiting.front()?;
        let mut earlier = self.polls.iter().take_while(|poll| poll.turn < write.effect.turn);
        if write.access == Access::Write
            && let Some(place) = earlier.position(|poll| write.effect.shows_in(poll))
            && !has_come(write.cutoff)
        {
            return (has_leader && has_come(write.patient_until))
                .then(|| Release::GivenUp(self.remove_poll(place)));
        }
        self.released.push_back(ReleasedWrite { sequence, effect: write.effect });
        self.waiting.pop_front().map(Release::Write)
    }

    fn remove_poll(&mut self, place: usize) -> Ticket {
        self.polls_released -= usize::from(place < self.polls_released);
        self.polls.remove(place).expect("the poll is open").ticket
    }
}

impl Effect {
    fn shows_in(&self, poll: &OpenPoll) -> bool {
        let overlaps = |changed| poll.span.is_some_and(|read| read.overlaps(&changed));
        // Unit 0 may be a broadcast.
        (self.unit == poll.ticket.unit || self.unit == 0) && self.span.is_none_or(overlaps)
    }

    fn keeps_back_until(&self, poll: &OpenPoll) -> Instant {
        if self.turn > poll.turn {
            Instant::default()
        } else if self.shows_in(poll) {
            self.times_out_at
        } else {
            self.deadline
        }
    }
}
