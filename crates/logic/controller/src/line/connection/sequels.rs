//! The answer that follows exception 5, with which a device acknowledges a slow command.
//!
//! The exception ends its request and frees the line, since many devices say no more. If the real
//! answer comes after all, it goes to the same station.
//! Without ids it may come on any connection, so [`deferred`] keeps those requests.

use qgate_modbus::{Exception, Frame, rtu};

use crate::acknowledged::is_acknowledgement;
use crate::line::codec::{Codec, may_bear_id};
use crate::line::device::{Device, Fit, Shapes, Strays, deferred};
use crate::line::flight::{Flight, Job};
use crate::line::step::Step;
use crate::{Acknowledged, RequestId};

/// The requests on one connection that may yet get a sequel, each with its transaction id.
#[derive(Default)]
pub(super) struct Sequels {
    requests: Acknowledged<(u16, RequestId)>,
    strays: Strays,
    /// The poll that is being asked again, and its replies so far.
    repeated: Option<(RequestId, Vec<Vec<u8>>)>,
}

/// Whose a reply without an id is, if it may be a sequel.
#[derive(PartialEq)]
pub(super) enum Claim {
    InFlight,
    Sequel,
    Either,
    /// The poll in flight is to be asked again. A sequel comes only once, so equal replies are its own.
    Unchecked,
    /// That poll's replies keep changing, or a write can't wait for more, so it gets none.
    Uncheckable,
    /// It belongs to the write in flight, unless another reply follows.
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
            step.device.deferred.enter(step.now, flight, flight.job.id(), step.settings().timeout);
        } else if Exception::of_reply(answer).is_none()
            && step.device.deferred.note_answer(&flight.job)
        {
            step.device.debts.enter(flight.job.unit(), flight.job.pdu());
            step.device.debts.probe_next(flight.job.unit());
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
        let (now, can_repeat) =
            (step.now, matches!(job, Job::Poll(_)) && !step.device.is_single_use());
        let is_write_waiting = step.backlog().writes > 0;
        let Device { deferred, shapes, settings, debts, .. } = &mut *step.device;
        let as_sequel = |it: &deferred::Request| fit_of(settings, shapes, it, reply);
        let exception = Exception::of_reply(reply.pdu);
        // Any other read would be shut out for good.
        let rivals =
            || deferred.rivals(job).filter(|it| can_repeat || job.is_write() || it.is_due(now));
        let best = rivals().map(as_sequel).max().unwrap_or(Fit::None);
        // No slow command ends in either of these.
        let is_interim = matches!(exception, Some(Exception::ACKNOWLEDGE | Exception::BUSY));
        let earlier = self.repeated.as_ref().filter(|it| Some(it.0) == job.id());
        if earlier.is_some_and(|it| it.1[0].len() != reply.pdu.len()) {
            // One was an exception, so the reply that is left over may be unlike any sequel.
            deferred.note_withheld(|_| Fit::Exact);
            return Claim::Either;
        } else if is_interim || best <= Fit::Odd || best < fit {
            return Claim::InFlight;
        } else if best > fit {
            return Claim::Sequel;
        }
        let is_first = earlier.is_none();
        let differs = earlier.is_some_and(|it| it.1[0] != reply.pdu);
        let equals = || rivals().filter(|it| as_sequel(it) == fit);
        let due = equals().filter(|it| it.is_due(now)).count();
        let fits =
            |unit, pdu: &[u8]| shapes.fit(settings.dialect(), unit, pdu, reply.pdu) > Fit::Odd;
        // Several sequels can leave the line several replies behind, and only a silence ends that.
        let may_lag_far = due > 1 && differs || due > deferred::COPIES_MAX;
        let claim = match job.id() {
            _ if debts.debtor(job.unit(), reply.unit, fits).is_some() => Claim::Either,
            _ if can_repeat && may_lag_far => Claim::Either,
            Some(id) if can_repeat => self.compare(id, reply.pdu, due, is_write_waiting),
            _ if due == 0 && equals().all(|it| it.is_unit_heard) => Claim::Unproven,
            _ => Claim::Either,
        };
        if !matches!(claim, Claim::InFlight | Claim::Unchecked) || differs {
            deferred.note_withheld(as_sequel);
        } else if is_first || claim == Claim::InFlight {
            deferred.note_check(as_sequel, is_first);
        }
        if can_repeat && may_lag_far {
            deferred.shadow(as_sequel);
        }
        // Either that was the sequel, or the unit has taken a like command and is done with the old one.
        if job.is_write() && exception.is_none() {
            deferred.forget(|it| !it.is_due(now) && as_sequel(it) == fit);
        }
        claim
    }

    /// Weighs another `reply` to the poll `id`, while so many like sequels are `due`.
    fn compare(
        &mut self,
        id: RequestId,
        reply: &[u8],
        due: usize,
        is_write_waiting: bool,
    ) -> Claim {
        self.repeated.take_if(|it| it.0 != id);
        let (_, replies) = self.repeated.get_or_insert((id, Vec::new()));
        replies.push(reply.to_vec());
        let foreign_max = due.max(1);
        if replies.iter().filter(|it| *it == reply).count() > foreign_max {
            Claim::InFlight
        } else if replies.len() <= 2 * foreign_max && !is_write_waiting {
            Claim::Unchecked
        } else if due > 0 {
            Claim::Uncheckable
        } else {
            Claim::InFlight
        }
    }

    /// Passes on a reply that no request in flight has taken if it's a sequel, and says whether it is.
    pub(super) fn take(&mut self, step: &mut Step<'_>, reply: Frame<'_>) -> bool {
        let mut owner = None;
        self.requests.follow(reply.pdu, |it| it.0 == reply.transaction, |it| owner = Some(it.1));
        let Device { deferred, debts, shapes, settings, .. } = &mut *step.device;
        if !deferred.is_empty() && Exception::of_reply(reply.pdu) != Some(Exception::BUSY) {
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
    let is_signed = Codec::of(settings) == Codec::Rtu && request.unit <= *rtu::UNITS.end();
    match is_signed && request.unit != reply.unit {
        true => Fit::None,
        false => shapes.fit(settings.dialect(), request.unit, &request.pdu, reply.pdu),
    }
}
