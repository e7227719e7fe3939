//! The requests that a device without ids has acknowledged with exception 5.
//!
//! A busy unit answers out of turn, so unlike a [debt](super::Debts), such a request stays owed
//! whatever else the unit answers, and however long it takes. Many devices never say more, so a
//! poll whose reply would look like a sequel is [widened](crate::line::wider) until it doesn't.

use std::collections::BTreeMap;
use std::time::Duration;

use qgate_config::Controller;
use qgate_modbus::{reply_length, reply_length_fits, rtu};
use qgate_types::{Instant, Pdu};

use super::Fit;
use crate::RequestId;
use crate::acknowledged::SEQUEL_WAIT;
use crate::line::codec::{Codec, may_bear_id};
use crate::line::flight::Job;
use crate::line::wider::wider_reads;

/// How many different requests are remembered, and how many wider reads that have failed.
const REQUESTS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Deferred {
    /// In the order of their latest exceptions.
    requests: Vec<Request>,
    /// When each wider read was sent to its unit, unless it has been served.
    unserved: BTreeMap<(u8, [u8; 5]), Instant>,
}

pub(crate) struct Request {
    pub(crate) unit: u8,
    pub(crate) pdu: Pdu,
    /// How many sequels it may yet get.
    owed: usize,
    pub(crate) transaction: u16,
    /// Who gets its sequel. Nobody does once another request's reply could pass for that.
    id: Option<RequestId>,
    /// Until when its sequel is likely.
    due_by: Instant,
    /// The same read has been answered since, so the rest are owed only while they are due.
    is_fetched: bool,
}

impl Deferred {
    /// Notes exception 5 so long `ago` as the answer to a request, whose sequel is for `id`.
    pub(crate) fn enter(
        &mut self,
        (now, ago): (Instant, Duration),
        (unit, pdu): (u8, &[u8]),
        id: Option<RequestId>,
    ) -> &mut Request {
        let earlier = self.requests.extract_if(.., |it| it.is(unit, pdu)).next();
        self.requests.drain(..(self.requests.len() + 1).saturating_sub(REQUESTS_MAX));
        self.requests.push(Request {
            unit,
            pdu: pdu.into(),
            owed: earlier.as_ref().map_or(1, |it| it.owed + 1),
            transaction: 0,
            id: id.filter(|_| earlier.is_none_or(|it| !it.is_due(now))),
            due_by: now + SEQUEL_WAIT.saturating_sub(ago),
            is_fetched: false,
        });
        self.requests.last_mut().expect("it has just been added")
    }

    /// Notes a final answer to `job`, and says whether it may have been the same read's sequel.
    pub(crate) fn note_answer(&mut self, job: &Job) -> bool {
        let is_same = |it: &&mut Request| !job.is_write() && it.is(job.unit(), job.pdu());
        let Some(read) = self.requests.iter_mut().find(is_same) else { return false };
        (read.owed, read.id, read.is_fetched) = (read.owed - 1, None, true);
        self.forget(|it| it.owed == 0);
        true
    }

    pub(crate) fn forget(&mut self, is_over: impl Fn(&Request) -> bool) {
        self.requests.retain(|it| !is_over(it));
    }

    /// Notes that `job` is sent.
    pub(crate) fn note_request(&mut self, now: Instant, job: &Job) {
        // A probe takes a sequel that isn't due for its own reply, which is then left over.
        if job.is_probe() {
            self.disown(|it| !it.is_due(now) && it.pdu[0] == job.pdu()[0]);
        }
    }

    /// Gives the sequels of some requests to nobody.
    pub(crate) fn disown(&mut self, is_chosen: impl Fn(&Request) -> bool) {
        self.requests.iter_mut().filter(|it| is_chosen(it)).for_each(|it| it.id = None);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Whether a sequel in Modbus TCP may begin with these bytes.
    pub(crate) fn may_begin(&self, bytes: &[u8]) -> bool {
        self.requests.iter().any(|it| may_bear_id(bytes, it.transaction))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter()
    }

    pub(crate) fn is_any_due(&self, now: Instant) -> bool {
        self.iter().any(|it| it.is_due(now))
    }

    /// Gives a poll a size that no other read's sequel has, and says whether there is one.
    pub(crate) fn set_apart(&mut self, now: Instant, settings: &Controller, job: &mut Job) -> bool {
        self.forget(|it| it.is_fetched && !it.is_due(now));
        let (Job::Poll(poll, wider), false) = (job, self.is_empty()) else { return true };
        let unit = poll.unit;
        let is_owed = |read: &[u8]| self.iter().any(|it| it.is(unit, read));
        let is_apart = |read: &[u8]| !self.iter().any(|it| it.is_like(settings, unit, read));
        // A unit may keep a slow read's values until the very same read comes again.
        *wider = wider_reads(settings, &poll.pdu).find(|it| is_owed(it) && !is_owed(&poll.pdu));
        if wider.is_some_and(|it| self.unserved.contains_key(&(unit, it))) {
            return true;
        }
        *wider = None;
        if is_owed(&poll.pdu) || is_apart(&poll.pdu) {
            return true;
        }
        let tried_at = |read: &[u8; 5]| self.unserved.get(&(unit, *read)).copied();
        *wider = wider_reads(settings, &poll.pdu)
            .filter(|it| is_apart(it) && tried_at(it).is_none_or(|at| now >= at + SEQUEL_WAIT))
            .min_by_key(tried_at);
        if self.unserved.len() == REQUESTS_MAX {
            self.unserved.pop_first();
        }
        wider.inspect(|&read| _ = self.unserved.insert((unit, read), now)).is_some()
    }

    /// Notes that a unit serves a wider `read`.
    pub(crate) fn note_served(&mut self, unit: u8, read: [u8; 5]) {
        self.unserved.remove(&(unit, read));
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
        let best = self.iter().map(&fit).max().filter(|&it| it > Fit::Odd)?;
        let is_sure = !may_be_late && self.iter().filter(|it| fit(it) == best).count() == 1;
        let mut owner = None;
        for request in self.requests.iter_mut().filter(|it| fit(it) == best) {
            if is_last {
                (owner, request.owed) = (request.id.take(), request.owed - usize::from(is_sure));
            } else {
                (owner, request.due_by) = (request.id, now + SEQUEL_WAIT);
            }
        }
        self.forget(|it| it.owed == 0);
        owner.filter(|_| is_sure)
    }
}

impl Request {
    pub(crate) fn is_due(&self, now: Instant) -> bool {
        now < self.due_by
    }

    pub(crate) fn is(&self, unit: u8, pdu: &[u8]) -> bool {
        self.unit == unit && self.pdu[..] == *pdu
    }

    /// Whether its sequel may bear the id of `unit`.
    pub(crate) fn may_sign(&self, settings: &Controller, unit: u8) -> bool {
        self.unit == unit || Codec::of(settings) != Codec::Rtu || self.unit > *rtu::UNITS.end()
    }

    /// Whether its sequel could pass for the answer of `unit` to `read`.
    fn is_like(&self, settings: &Controller, unit: u8, read: &[u8]) -> bool {
        let passes_for = |one: &[u8], other: &[u8]| {
            settings.dialect().may_read_records(one)
                || reply_length(one).and_then(|it| reply_length_fits(other, it)) != Some(false)
        };
        self.pdu[0] == read[0]
            && self.may_sign(settings, unit)
            && (passes_for(&self.pdu, read) || passes_for(read, &self.pdu))
    }
}
