//! Tells whether a frame is a resend, and keeps it back while that can't be known.

use qgate_chain::{Origin, Write, WriteRef};
use qgate_consensus::{Instant, Log};

use super::{Resends, is_idempotent};
use crate::config::ControllerConfig;
use crate::host::Host;
use crate::request::{Access, OwnedRequest, Request};

/// Past this many waiting requests, a frame that may be a resend is a new attempt.
const WAITING_MAX: usize = 1024;

/// A request that is kept back until it's known whether it, or one before it, is a resend.
pub(in crate::gate) struct Waiting {
    pub(in crate::gate) access: Access,
    pub(in crate::gate) since: Instant,
    request: OwnedRequest,
    /// The write that it waits to hear of. Finding it again in each turn would be too slow.
    original: Option<(WriteRef, Origin)>,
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
        self.waiting.push(Waiting { access, since: now, request: request.into(), original: None });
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

    /// Says what a request is, once those before it on its connection have been screened. A node
    /// `is_informed` once its leader has told it of the unreported writes.
    pub(in crate::gate) fn screen(
        &mut self,
        host: &Host,
        log: &Log,
        is_informed: bool,
        controller: &ControllerConfig,
        waiting: &mut Waiting,
    ) -> Screening {
        let (now, request) = (host.instant(), &waiting.request.get());
        let arrival = request.arrival.instant;
        if !self.may_be_resend(waiting.access, request) {
            return Screening::New;
        }
        if !is_informed && now < arrival + controller.timing().cutoff() {
            return Screening::Wait;
        }
        self.peers.iter_mut().for_each(|peer| peer.search(log));
        let judge = |original @ (write, origin): (WriteRef, Origin)| {
            let known = self.unreported.get(&write);
            let screening = match known.map(|it| it.answer.as_ref()) {
                _ if known
                    .is_some_and(|it| it.until <= now || !it.is_owed(log, write, arrival)) =>
                {
                    return None;
                }
                Some(Some(answer)) => Screening::Resend { of: write.index, answer: answer.clone() },
                Some(None) if now < request.reply_by(controller) => Screening::Wait,
                // The station may have noticed the loss of the original's node before this one has.
                None if now < arrival + host.timing.suspicion_max()
                    && self.peers.iter().any(|peer| peer.may_report(origin)) =>
                {
                    Screening::Wait
                }
                _ => return None,
            };
            Some((original, screening))
        };
        let found = waiting.original.and_then(judge);
        let found = found.or_else(|| self.originals(log, controller, request).find_map(judge));
        let Some((original, screening)) = found else { return Screening::New };
        waiting.original = Some(original);
        if let Screening::Resend { .. } = screening {
            *self.resent_on.entry(request.ticket.connection).or_default() += 1;
        }
        screening
    }

    /// Whether it's a write on a connection that has carried nothing but resends.
    fn may_be_resend(&self, access: Access, request: &Request<'_>) -> bool {
        access == Access::Write
            && is_idempotent(request.pdu)
            && (request.earlier == 0
                || self.resent_on.get(&request.ticket.connection) == Some(&request.earlier))
    }

    /// The writes that it repeats, of lost nodes and then of peers that have yet to report them.
    fn originals<'a>(
        &'a self,
        log: &'a Log,
        controller: &'a ControllerConfig,
        request: &'a Request<'_>,
    ) -> impl Iterator<Item = (WriteRef, Origin)> {
        let transaction = request.ticket.transaction;
        let of_lost = self.unreported.iter().map(|(&write, it)| (write, it.record()));
        let of_peers = self.peers.iter().flat_map(move |it| it.with_transaction(log, transaction));
        let all = of_lost.chain(of_peers).filter(|(_, it)| repeats(request, &controller.name, it));
        all.map(|(at, write)| (at, write.origin))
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
