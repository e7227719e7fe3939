//! Tells whether a frame is a resend, and keeps it back while that can't be known.

use qgate_chain::{Origin, Write, WriteRef};
use qgate_consensus::{Instant, Log, PEERS};

use super::{Resends, State, Unreported, is_beyond, is_idempotent};
use crate::config::ControllerConfig;
use crate::gate::stations::Access;
use crate::host::Host;
use crate::request::{OwnedRequest, Request};

/// Past this many waiting requests, a frame that may be a resend is a new attempt.
const WAITING_MAX: usize = 1024;

/// A request that is kept back until it's known whether it, or one before it, is a resend.
pub(in crate::gate) struct Waiting {
    pub(in crate::gate) access: Access,
    pub(in crate::gate) since: Instant,
    request: OwnedRequest,
    /// What it was last found to wait for, and until when.
    awaits: Option<(Awaited, Instant)>,
}

#[derive(Clone, Copy)]
enum Awaited {
    /// The leader's list, since this node may not have heard of the original yet.
    Briefing,
    /// The original's outcome.
    Outcome(WriteRef),
    /// Word of whether the original's node answered it. The station may have noticed the loss of
    /// that node before this one has.
    Mark(WriteRef, Origin),
}

pub(in crate::gate) enum Screening {
    New,
    Wait,
    Resend { of: u64, answer: Box<[u8]> },
}

impl Resends {
    /// Whether a request must [`wait`](Self::wait) to be screened.
    pub(in crate::gate) fn must_screen(&self, access: Access, request: &Request<'_>) -> bool {
        let connection = request.ticket.connection;
        self.may_be_resend(access, request) && self.waiting.len() < WAITING_MAX
            || self.waiting.iter().any(|it| it.request().ticket.connection == connection)
    }

    pub(in crate::gate) fn wait(&mut self, now: Instant, access: Access, request: &Request<'_>) {
        self.waiting.push(Waiting { access, since: now, request: request.into(), awaits: None });
    }

    pub(in crate::gate) fn wait_again(&mut self, waiting: Waiting) {
        self.waiting.push(waiting);
    }

    pub(in crate::gate) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(in crate::gate) fn take_waiting(&mut self) -> Vec<Waiting> {
        std::mem::take(&mut self.waiting)
    }

    /// Says what a request is, once those before it on its connection have been screened.
    pub(in crate::gate) fn screen(
        &mut self,
        host: &Host,
        log: &Log,
        is_briefed: bool,
        controller: &ControllerConfig,
        waiting: &mut Waiting,
    ) -> Screening {
        let (now, request) = (host.instant(), &waiting.request());
        if !self.may_be_resend(waiting.access, request) {
            return Screening::New;
        }
        // The searches below are too slow to repeat for each waiting frame in each turn.
        if let Some((awaited, until)) = waiting.awaits
            && now < until
            && self.is_pending(log, is_briefed, awaited)
        {
            return Screening::Wait;
        }
        let arrival = request.arrival.instant;
        let is_original = |&(&write, ref it): &(&WriteRef, &mut Unreported)| {
            it.may_answer(log, write, arrival)
                && now < it.until
                && repeats(request, &controller.name, &it.record())
        };
        let awaits = match self.unreported.iter_mut().find(is_original) {
            Some((&write, original)) => {
                if let State::Answered(answer) | State::Resent(answer, _) = &original.state {
                    let answer = answer.clone();
                    original.mark_resent(now);
                    *self.resent_on.entry(request.ticket.connection).or_default() += 1;
                    return Screening::Resend { of: write.index, answer };
                }
                Some((Awaited::Outcome(write), request.reply_by(controller)))
            }
            None if !is_briefed => {
                Some((Awaited::Briefing, arrival + controller.timing().cutoff()))
            }
            None => (self.find_beyond_a_mark(log, &controller.name, request))
                .map(|awaited| (awaited, arrival + host.timing.suspicion_max())),
        };
        waiting.awaits = awaits.filter(|&(_, until)| now < until);
        if waiting.awaits.is_some() { Screening::Wait } else { Screening::New }
    }

    fn is_pending(&self, log: &Log, is_briefed: bool, awaited: Awaited) -> bool {
        match awaited {
            Awaited::Briefing => !is_briefed,
            Awaited::Outcome(write) => self.unreported.get(&write).is_some_and(|it| {
                it.state == State::Open && it.may_answer(log, write, Instant::NEVER)
            }),
            Awaited::Mark(write, origin) => {
                let is_before = |mark| is_beyond(origin, mark);
                !self.unreported.contains_key(&write)
                    && PEERS.into_iter().filter_map(|peer| self.running_mark(peer)).any(is_before)
            }
        }
    }

    /// Whether it's a write on a connection that has carried nothing but resends.
    fn may_be_resend(&self, access: Access, request: &Request<'_>) -> bool {
        access == Access::Write
            && is_idempotent(request.pdu)
            && (request.earlier == 0
                || self.resent_on.get(&request.ticket.connection) == Some(&request.earlier))
    }

    /// The write that it would resend, if a peer that seems well had in fact been lost.
    fn find_beyond_a_mark(
        &mut self,
        log: &Log,
        controller: &str,
        request: &Request<'_>,
    ) -> Option<Awaited> {
        let running = self.marks.iter_mut().zip(self.is_lost).filter(|&(_, is_lost)| !is_lost);
        running
            .flat_map(|(beyond, _)| beyond.with_transaction(log, request.ticket.transaction))
            .find(|(_, write)| repeats(request, controller, write))
            .map(|(at, write)| Awaited::Mark(at, write.origin))
    }
}

impl Unreported {
    /// Whether a frame that arrived at that time may be given this write's answer.
    fn may_answer(&self, log: &Log, write: WriteRef, arrival: Instant) -> bool {
        let chain = log.committed();
        match self.state {
            State::Open => !chain.is_in_doubt(write) && !chain.is_resent(write.index),
            State::Answered(_) => !chain.is_resent(write.index) || self.is_still_owed(),
            // Nobody has been given the answer until the resend's record is committed.
            State::Resent(_, at) => arrival <= at || self.last_resend >= chain.len(),
            State::Closed => false,
        }
    }
}

impl Waiting {
    pub(in crate::gate) fn request(&self) -> Request<'_> {
        self.request.get()
    }
}

fn repeats(request: &Request<'_>, controller: &str, write: &Write<'_>) -> bool {
    let (station, ticket) = (request.station, request.ticket);
    (station.ip(), controller, ticket.unit, ticket.transaction, request.pdu)
        == (write.station.ip(), write.controller, write.unit, write.transaction, write.pdu)
}
