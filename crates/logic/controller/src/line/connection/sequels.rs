//! The answer that follows exception 5, with which a device acknowledges a slow command.
//!
//! The exception ends its request and frees the line, since many devices say no more. If the real
//! answer comes after all, it goes to the same station.
//! Without ids it may come on any connection, so [`deferred`] keeps those requests, and a reply
//! that could be theirs neither confirms another request nor gives it values.

use std::time::Duration;

use qgate_modbus::{Exception, Frame};

use crate::acknowledged::is_acknowledgement;
use crate::line::codec::{Codec, may_bear_id};
use crate::line::device::{Device, Fit, Shapes, Strays, deferred};
use crate::line::flight::{Flight, Job};
use crate::line::step::Step;
use crate::line::wider::{is_inconclusive, narrow};
use crate::{Acknowledged, RequestId};

/// The requests on one connection that may yet get a sequel, each with its transaction id.
#[derive(Default)]
pub(super) struct Sequels {
    requests: Acknowledged<(u16, RequestId)>,
    strays: Strays,
}

/// Whose a reply without an id is, if it may be a sequel.
#[derive(PartialEq)]
pub(super) enum Claim {
    InFlight,
    Sequel,
    Either,
    /// An exception that is true of the request in flight, unless another reply follows.
    Unproven,
}

impl Sequels {
    pub(super) fn awaits_any(&self) -> bool {
        self.requests.iter().next().is_some()
    }

    /// Whether a sequel with an id may begin with these bytes.
    pub(super) fn may_begin(&self, bytes: &[u8]) -> bool {
        self.requests.iter().any(|it| may_bear_id(bytes, it.0))
    }

    pub(super) fn note_answer(&mut self, step: &mut Step<'_>, flight: &Flight, answer: &[u8]) {
        if step.device.codec() == Codec::Ids {
            flight.job.id().inspect(|&id| self.requests.note(answer, || (flight.transaction, id)));
        } else if is_acknowledgement(answer) {
            let request = (flight.job.unit(), flight.job.pdu());
            step.device
                .deferred
                .enter((step.now, Duration::ZERO), request, flight.job.id())
                .transaction = flight.transaction;
        } else {
            let (job, device) = (&flight.job, &mut *step.device);
            if let Job::Poll(poll, Some(wider)) = job
                && narrow(&poll.pdu, wider, answer).is_some()
            {
                device.deferred.note_served(poll.unit, *wider);
            }
            if !is_inconclusive(answer) && device.deferred.note_answer(job) {
                device.debts.enter(job.unit(), job.pdu());
                device.debts.probe_next(job.unit());
            }
        }
    }

    /// Weighs a reply that has this `fit` to `job`, which is in flight.
    pub(super) fn claim(
        &mut self,
        step: &mut Step<'_>,
        job: &Job,
        fit: Fit,
        reply: Frame<'_>,
    ) -> Claim {
        if step.device.deferred.is_empty() {
            return Claim::InFlight;
        }
        let now = step.now;
        let Device { deferred, shapes, settings, .. } = &mut *step.device;
        let as_sequel = |it: &deferred::Request| fit_of(settings, shapes, it, reply);
        // Nobody gets a probe's values, and without its answer no write would ever be sent.
        let is_rival = |it: &&deferred::Request| {
            job.is_write() || !it.is(job.unit(), job.pdu()) && (!job.is_probe() || it.is_due(now))
        };
        let best = deferred.iter().filter(is_rival).map(as_sequel).max().unwrap_or(Fit::None);
        if is_inconclusive(reply.pdu) || best <= Fit::Odd || best < fit {
            return Claim::InFlight;
        } else if best > fit {
            return Claim::Sequel;
        }
        deferred.disown(|it| as_sequel(it) > Fit::Odd);
        if Exception::of_reply(reply.pdu).is_some() {
            return if job.is_probe() { Claim::Either } else { Claim::Unproven };
        }
        // Either that was the sequel, or the unit has taken a like command and is done with the old one.
        deferred.forget(|it| {
            !it.is_due(now)
                && as_sequel(it) == fit
                && (job.is_write() || it.is(job.unit(), job.pdu()))
        });
        Claim::Either
    }

    /// Passes on a reply that no request in flight has taken if it's a sequel, and says whether it is.
    pub(super) fn take(&mut self, step: &mut Step<'_>, reply: Frame<'_>) -> bool {
        let mut owner = None;
        self.requests.follow(reply.pdu, |it| it.0 == reply.transaction, |it| owner = Some(it.1));
        let Device { deferred, debts, shapes, settings, .. } = &mut *step.device;
        if !deferred.is_empty() && (is_acknowledgement(reply.pdu) || !is_inconclusive(reply.pdu)) {
            let may_be_copy = shapes.is_repeat(reply);
            let fits =
                |(unit, pdu)| shapes.fit(settings.dialect(), unit, pdu, reply.pdu) > Fit::Odd;
            let may_be_late = debts.requests(reply.unit).any(fits);
            let fit = |it: &deferred::Request| match fit_of(settings, shapes, it, reply) {
                Fit::Loose if may_be_copy => Fit::None,
                fit => fit,
            };
            owner = deferred.take(step.now, fit, !is_acknowledgement(reply.pdu), may_be_late);
        }
        owner.inspect(|&id| step.queue.handle_sequel(id, reply.pdu)).is_some()
    }

    /// The same for RTU bytes that are not the reply to the request in flight.
    pub(super) fn take_noise(&mut self, step: &mut Step<'_>, bytes: &[u8]) {
        if !step.device.deferred.is_empty() && step.device.codec() == Codec::Rtu {
            self.strays.push(bytes);
            while let Some((unit, pdu)) = self.strays.pop(true, |_| true) {
                self.take(step, Frame { transaction: 0, unit, pdu: &pdu });
            }
        }
    }
}

/// How well `reply` would do as the sequel of `request`.
fn fit_of(
    settings: &qgate_config::Controller,
    shapes: &Shapes,
    request: &deferred::Request,
    reply: Frame<'_>,
) -> Fit {
    match request.may_sign(settings, reply.unit) {
        true => shapes.fit(settings.dialect(), request.unit, &request.pdu, reply.pdu),
        false => Fit::None,
    }
}
