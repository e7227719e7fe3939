//! Tells whether a frame is a resend, and keeps it back while that can't be known.

use std::time::Duration;

use std::collections::{BTreeMap, VecDeque};

use qgate_chain::{Origin, Write, WriteRef};
use qgate_consensus::{Instant, Log, RESEND_WINDOW};

use super::Resends;
use crate::config::ControllerConfig;
use crate::host::Host;
use crate::request::{Access, OwnedRequest, Request};

/// Which frame may be a resend, on a connection that is not known to have carried anything new.
pub(super) enum NextResend {
    /// The one that follows this many requests.
    After(u32),
    /// The one with this id and PDU. Its first try ran out of time before it could be screened.
    Again(u16, Box<[u8]>),
}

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
        self.may_be_resend(access, request) || self.waiting.contains_key(&request.ticket.connection)
    }

    pub(in crate::gate) fn wait(&mut self, now: Instant, access: Access, request: &Request<'_>) {
        let waiting = Waiting { access, since: now, request: request.into(), original: None };
        self.waiting.entry(request.ticket.connection).or_default().push_back(waiting);
    }

    pub(in crate::gate) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Exchanges the requests that wait for these.
    pub(in crate::gate) fn swap_waiting(&mut self, waiting: &mut BTreeMap<u64, VecDeque<Waiting>>) {
        std::mem::swap(&mut self.waiting, waiting);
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
                None if now < arrival + time_to_notice_loss(host)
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
        let Some((original, screening)) = found else {
            match is_informed {
                true => _ = self.resending.remove(&request.ticket.connection),
                false => self.expect(
                    now,
                    request,
                    NextResend::Again(request.ticket.transaction, request.pdu.into()),
                ),
            }
            return Screening::New;
        };
        waiting.original = Some(original);
        if let Screening::Resend { .. } = screening {
            self.expect(now, request, NextResend::After(request.earlier + 1));
        }
        screening
    }

    /// Whether it has the same id and bytes as a write that its node hasn't reported.
    pub(in crate::gate) fn is_repeat(
        &mut self,
        log: &Log,
        controller: &ControllerConfig,
        request: &Request<'_>,
    ) -> bool {
        self.peers.iter_mut().for_each(|peer| peer.search(log));
        self.originals(log, controller, request).next().is_some()
    }

    /// Whether it's a write on a connection that has carried nothing but resends.
    fn may_be_resend(&self, access: Access, request: &Request<'_>) -> bool {
        let is_next = |(next, _): &(NextResend, Instant)| match next {
            NextResend::After(earlier) => request.earlier == *earlier,
            NextResend::Again(transaction, pdu) => {
                request.ticket.transaction == *transaction && request.pdu == &pdu[..]
            }
        };
        matches!(access, Access::Write | Access::Refused)
            && (request.earlier == 0
                || self.resending.get(&request.ticket.connection).is_some_and(is_next))
    }

    fn expect(&mut self, now: Instant, request: &Request<'_>, next: NextResend) {
        let connection = request.ticket.connection;
        let until = self.resending.get(&connection).map_or(now + RESEND_WINDOW, |it| it.1);
        self.resending.insert(connection, (next, until));
    }

    /// The writes that it repeats, of lost nodes and then of peers that have yet to report them.
    fn originals<'a>(
        &'a self,
        log: &'a Log,
        controller: &'a ControllerConfig,
        request: &'a Request<'_>,
    ) -> impl Iterator<Item = (WriteRef, Origin)> {
        let transaction = request.ticket.transaction;
        let of_lost = self.unreported.iter().filter(move |(_, it)| it.transaction == transaction);
        let of_lost = of_lost.map(|(&write, it)| (write, it.record()));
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

/// How long this node may take to notice that a peer is gone.
fn time_to_notice_loss(host: &Host) -> Duration {
    let patience = host.links.iter().map(|link| link.liveness.patience(&host.timing)).max();
    patience.unwrap_or_default() + host.timing.beat()
}
