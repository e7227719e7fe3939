//! The requests that a device without ids has acknowledged with exception 5.
//!
//! A busy unit answers out of turn, so unlike a [debt](super::Debts), such a request stays owed
//! whatever else the unit answers. Many devices never say more, so it does so for [`SEQUEL_WAIT`].

use qgate_modbus::reply_length;
use qgate_types::{Instant, Pdu};

use super::Fit;
use crate::RequestId;
use crate::acknowledged::{REQUESTS_MAX, SEQUEL_WAIT};
use crate::line::codec::may_bear_id;
use crate::line::flight::{Flight, Job};

/// Oldest first.
#[derive(Default)]
pub(crate) struct Deferred(Vec<Request>);

pub(crate) struct Request {
    pub(crate) unit: u8,
    pub(crate) pdu: Pdu,
    transaction: u16,
    /// Who gets its sequel. Nobody does once another request's reply could pass for that.
    id: Option<RequestId>,
    owed_until: Instant,
    /// A reply has come that may have been its sequel.
    may_be_answered: bool,
}

impl Deferred {
    /// Notes exception 5 as the answer to `flight`, whose sequel is for `id`.
    pub(crate) fn enter(&mut self, now: Instant, flight: &Flight, id: Option<RequestId>) {
        let &Flight { ref job, transaction, .. } = flight;
        let has_shown = |it: &Request| it.is(job) && now >= it.owed_until && !it.may_be_answered;
        let mut owed_until = now + SEQUEL_WAIT;
        // A read that has once been waited for in vain must not shut out all others of its size for good.
        if !job.is_write() && self.0.iter().any(has_shown) {
            self.0.retain(|it| !it.is(job));
            owed_until = now;
        }
        let (unit, pdu) = (job.unit(), job.pdu().into());
        self.push(Request { unit, pdu, transaction, id, owed_until, may_be_answered: false });
    }

    /// Notes a write that another leader had acknowledged `at` that time.
    pub(crate) fn inherit(&mut self, at: Instant, unit: u8, pdu: Pdu) {
        let owed_until = at + SEQUEL_WAIT;
        self.push(Request {
            unit,
            pdu,
            transaction: 0,
            id: None,
            owed_until,
            may_be_answered: false,
        });
    }

    fn push(&mut self, request: Request) {
        self.0.drain(..(self.0.len() + 1).saturating_sub(REQUESTS_MAX));
        self.0.push(request);
    }

    /// Notes any other answer to `job`. If that read was owed, the unit is now done with it, and
    /// this says that the reply may have been its sequel.
    pub(crate) fn note_answer(&mut self, now: Instant, job: &Job) -> bool {
        let mut was_owed = false;
        for same in self.0.iter_mut().filter(|it| it.is(job) && !job.is_write()) {
            was_owed |= now < same.owed_until;
            (same.owed_until, same.may_be_answered, same.id) = (now, true, None);
        }
        was_owed
    }

    /// Notes that `job` is sent. Only if replies `are_signed` does its unit set it apart.
    pub(crate) fn note_request(&mut self, now: Instant, job: &Job, are_signed: bool) {
        let lapsed = self.0.iter_mut().filter(|it| now >= it.owed_until);
        lapsed.filter(|it| it.is_akin(job, are_signed)).for_each(|it| it.id = None);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a sequel in Modbus TCP may begin with these bytes.
    pub(crate) fn may_begin(&self, bytes: &[u8]) -> bool {
        self.0.iter().any(|it| may_bear_id(bytes, it.transaction))
    }

    pub(crate) fn owed(&self, now: Instant) -> impl Iterator<Item = &Request> {
        self.0.iter().filter(move |it| now < it.owed_until)
    }

    /// The owed requests whose sequels would be wrong answers to `job`.
    pub(crate) fn rivals(&self, now: Instant, job: &Job) -> impl Iterator<Item = &Request> {
        self.owed(now).filter(move |it| job.is_write() || !it.is(job))
    }

    /// Whether `job` is a poll whose answer would go to nobody, and cost the line a silence.
    pub(crate) fn shadows(&self, now: Instant, job: &Job, are_signed: bool) -> bool {
        matches!(job, Job::Poll(_))
            && self.rivals(now, job).any(|it| {
                it.is_akin(job, are_signed) && reply_length(&it.pdu) == reply_length(job.pdu())
            })
    }

    /// Notes a reply that goes to nobody, since it `fits` both these and the request in flight.
    pub(crate) fn note_withheld(&mut self, fit: impl Fn(&Request) -> Fit) {
        for request in self.0.iter_mut().filter(|it| fit(it) > Fit::Odd) {
            (request.id, request.may_be_answered) = (None, true);
        }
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
        let rank = |it: &Request| (fit(it), now < it.owed_until);
        let best = self.0.iter().map(rank).max().filter(|it| it.0 > Fit::Odd)?;
        let first = self.0.iter().position(|it| rank(it) == best)?;
        let is_sure = !may_be_late && !self.0[first + 1..].iter().any(|it| rank(it) == best);
        for request in self.0.iter_mut().filter(|it| rank(it) == best) {
            if !is_last {
                request.owed_until = now + SEQUEL_WAIT;
            }
            request.id.take_if(|_| is_last && !is_sure);
        }
        let request = &mut self.0[first];
        let id = request.id.filter(|_| is_sure);
        if is_last && (!may_be_late || std::mem::replace(&mut request.may_be_answered, true)) {
            self.0.remove(first);
        }
        id
    }
}

impl Request {
    fn is(&self, job: &Job) -> bool {
        self.unit == job.unit() && self.pdu[..] == *job.pdu()
    }

    fn is_akin(&self, job: &Job, are_signed: bool) -> bool {
        self.pdu[0] == job.pdu()[0] && (self.unit == job.unit() || !are_signed)
    }
}
