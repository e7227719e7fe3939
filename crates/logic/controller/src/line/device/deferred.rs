//! The requests that a device without ids has acknowledged with exception 5.
//!
//! A busy unit answers out of turn, so unlike a [debt](super::Debts), such a request stays owed
//! whatever else the unit answers. No length of time ends that, although many devices never say
//! more. [`SEQUEL_WAIT`] only limits how long other requests may lose their answers for its sake.

use std::time::Duration;

use qgate_modbus::reply_length;
use qgate_types::{Instant, Pdu};

use super::Fit;
use crate::RequestId;
use crate::acknowledged::{REQUESTS_MAX, SEQUEL_WAIT};
use crate::line::codec::may_bear_id;
use crate::line::flight::{Flight, Job};

/// A read that always gets exception 5 must not crowd the other requests out.
pub(crate) const COPIES_MAX: usize = 8;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Deferred(Vec<Request>);

pub(crate) struct Request {
    pub(crate) unit: u8,
    pub(crate) pdu: Pdu,
    transaction: u16,
    /// Who gets its sequel. Nobody does once another request's reply could pass for that.
    id: Option<RequestId>,
    /// Until when its sequel is likely.
    due_by: Instant,
    /// Until when like polls aren't sent, since its sequel would be lost among their replies.
    shadows_until: Instant,
    /// A reply has come that may have been its sequel.
    may_be_answered: bool,
    /// One has that a like poll's repeat may yet show to be its own.
    is_unchecked: bool,
    /// Its unit has served another request since, and so isn't deaf for being busy.
    pub(crate) is_unit_heard: bool,
}

impl Deferred {
    /// Notes exception 5 as the answer to `flight`, whose sequel is for `id`.
    pub(crate) fn enter(
        &mut self,
        now: Instant,
        flight: &Flight,
        id: Option<RequestId>,
        shadow: Duration,
    ) {
        let &Flight { ref job, transaction, .. } = flight;
        let mut request =
            Request { transaction, id, ..Request::new(now, job.unit(), job.pdu().into()) };
        let copies = || self.0.iter().enumerate().filter(|(_, it)| it.is(job));
        // A read that has once been waited for in vain must not cost others their answers for good.
        if !job.is_write() && copies().any(|(_, it)| !it.is_due(now)) {
            request.due_by = now;
        }
        match copies().count() {
            0 => request.shadows_until = now + shadow,
            // The first stays, since it has waited longest.
            COPIES_MAX => _ = copies().nth(1).map(|it| it.0).map(|place| self.0.remove(place)),
            _ => {}
        }
        self.push(request);
    }

    /// Notes a write that another leader had acknowledged so long `ago`.
    pub(crate) fn inherit(&mut self, now: Instant, ago: Duration, unit: u8, pdu: Pdu) {
        let due_by = now + SEQUEL_WAIT.saturating_sub(ago);
        self.push(Request { due_by, ..Request::new(now, unit, pdu) });
    }

    fn push(&mut self, request: Request) {
        self.0.drain(..(self.0.len() + 1).saturating_sub(REQUESTS_MAX));
        self.0.push(request);
    }

    /// Notes any other answer to `job`. If that read was owed, the unit is now done with it, and
    /// this says that the reply may have been its sequel.
    pub(crate) fn note_answer(&mut self, job: &Job) -> bool {
        self.0.iter_mut().for_each(|it| it.is_unit_heard |= it.unit == job.unit());
        !job.is_write() && self.forget(|it| it.is(job))
    }

    /// Says whether there were any such requests.
    pub(crate) fn forget(&mut self, is_over: impl Fn(&Request) -> bool) -> bool {
        self.0.extract_if(.., |it| is_over(it)).count() > 0
    }

    /// Notes that `job` is sent. Only if replies `are_signed` does its unit set it apart.
    pub(crate) fn note_request(&mut self, now: Instant, job: &Job, are_signed: bool) {
        let lapsed = self.0.iter_mut().filter(|it| !it.is_due(now));
        lapsed.filter(|it| it.is_akin(job, are_signed)).for_each(|it| it.id = None);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a sequel in Modbus TCP may begin with these bytes.
    pub(crate) fn may_begin(&self, bytes: &[u8]) -> bool {
        self.0.iter().any(|it| may_bear_id(bytes, it.transaction))
    }

    pub(crate) fn is_any_due(&self, now: Instant) -> bool {
        self.0.iter().any(|it| it.is_due(now))
    }

    /// The requests whose sequels would be wrong answers to `job`.
    pub(crate) fn rivals(&self, job: &Job) -> impl Iterator<Item = &Request> {
        self.0.iter().filter(move |it| job.is_write() || !it.is(job))
    }

    /// Whether `job` is a poll that isn't to be sent. Unless it `can_repeat`, its answer would go to
    /// nobody for as long as a like sequel is due, and cost the line a silence.
    pub(crate) fn shadows(
        &self,
        now: Instant,
        job: &Job,
        are_signed: bool,
        can_repeat: bool,
    ) -> bool {
        matches!(job, Job::Poll(_))
            && self.rivals(job).any(|it| {
                now < if can_repeat { it.shadows_until } else { it.due_by }
                    && it.is_akin(job, are_signed)
                    && reply_length(&it.pdu) == reply_length(job.pdu())
            })
    }

    /// Keeps like polls from being sent for as long as the sequels that `fit` are due.
    pub(crate) fn shadow(&mut self, fit: impl Fn(&Request) -> Fit) {
        self.0
            .iter_mut()
            .filter(|it| fit(it) > Fit::Odd)
            .for_each(|it| it.shadows_until = it.due_by);
    }

    /// Notes a reply that goes to nobody, since it `fits` both these and the request in flight.
    pub(crate) fn note_withheld(&mut self, fit: impl Fn(&Request) -> Fit) {
        for request in self.0.iter_mut().filter(|it| fit(it) > Fit::Odd) {
            (request.id, request.may_be_answered) = (None, true);
        }
    }

    /// Notes a poll's first reply that `fits` these, or else that its repeats have borne that out.
    pub(crate) fn note_check(&mut self, fit: impl Fn(&Request) -> Fit, is_first: bool) {
        for request in self.0.iter_mut().filter(|it| fit(it) > Fit::Odd) {
            if std::mem::replace(&mut request.is_unchecked, is_first) && is_first {
                (request.id, request.may_be_answered) = (None, true);
            }
        }
    }

    /// Whether `job` repeats a read whose sequel may have come in place of another's reply, so that
    /// this is left over. It says so once.
    pub(crate) fn take_leftover(&mut self, job: &Job) -> bool {
        let is_suspect = |it: &&mut Request| it.is(job) && (it.may_be_answered || it.is_unchecked);
        let suspects = self.0.iter_mut().filter(|_| matches!(job, Job::Poll(_))).filter(is_suspect);
        suspects.fold(false, |_, it| {
            (it.id, it.may_be_answered, it.is_unchecked) = Default::default();
            true
        })
    }

    /// Takes a reply that no request in flight has had, and returns whose it surely is.
    /// Any but another exception 5 `is_last`. One that `may_be_late` fits a debt too.
    pub(crate) fn take(
        &mut self,
        now: Instant,
        fit: impl Fn(&Request) -> Fit,
        is_last: bool,
        may_be_late: bool,
    ) -> Option<RequestId> {
        let rank = |it: &Request| (fit(it), it.is_due(now));
        let best = self.0.iter().map(rank).max().filter(|it| it.0 > Fit::Odd)?;
        let first = self.0.iter().position(|it| rank(it) == best)?;
        let is_sure = !may_be_late && !self.0[first + 1..].iter().any(|it| rank(it) == best);
        for request in self.0.iter_mut().filter(|it| rank(it) == best) {
            if !is_last {
                request.due_by = now + SEQUEL_WAIT;
            }
            request.id.take_if(|_| is_last && !is_sure);
        }
        let request = &mut self.0[first];
        let id = request.id.filter(|_| is_sure && !request.is_unchecked);
        if is_last && (!may_be_late || std::mem::replace(&mut request.may_be_answered, true)) {
            self.0.remove(first);
        }
        id
    }
}

impl Request {
    fn new(now: Instant, unit: u8, pdu: Pdu) -> Self {
        Self {
            unit,
            pdu,
            transaction: 0,
            id: None,
            due_by: now + SEQUEL_WAIT,
            shadows_until: now,
            may_be_answered: false,
            is_unchecked: false,
            is_unit_heard: false,
        }
    }

    pub(crate) fn is_due(&self, now: Instant) -> bool {
        now < self.due_by
    }

    fn is(&self, job: &Job) -> bool {
        self.unit == job.unit() && self.pdu[..] == *job.pdu()
    }

    fn is_akin(&self, job: &Job, are_signed: bool) -> bool {
        self.pdu[0] == job.pdu()[0] && (self.unit == job.unit() || !are_signed)
    }
}
