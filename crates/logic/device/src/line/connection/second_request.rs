//! Finds out with a read whether the device serves a second request on a connection.
//!
//! Where stations poll often, their next poll shows that. Otherwise the second request may well be a
//! write, so the line repeats the first poll. Its own probe might be ignored for what it asks.

use qgate_modbus::Exception;
use qgate_types::Instant;

use super::DeviceConnection;
use crate::line::flight::{Flight, Job};
use crate::line::step::Step;
use crate::line::timing::RETEST_AFTER;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum SecondRequest {
    #[default]
    Ordinary,
    Due {
        at: Instant,
        unit: u8,
        pdu: [u8; 5],
    },
    Sent,
}

impl DeviceConnection {
    pub(super) fn plan_second_request(&mut self, step: &Step<'_>, flight: &Flight, answer: &[u8]) {
        let (profile, job) = (&step.profile, &flight.job);
        let settings = &profile.settings;
        // A write that comes just behind the repeat must still have time.
        let is_quick = 2 * step.now.since(flight.sent_at) <= step.timing().cutoff();
        let is_in_question = profile.reuse.is_untried()
            && profile.has_ids()
            && settings.reuse_connections
            && settings.settle.is_zero()
            && !profile.speaks_udp();
        if let (Job::Poll(poll), 1, None) = (job, self.requests, Exception::of_reply(answer))
            && let Ok(pdu) = poll.pdu[..].try_into()
            && is_in_question
            && is_quick
        {
            let (at, unit) = (self.active_at + RETEST_AFTER, poll.unit);
            self.second_request = SecondRequest::Due { at, unit, pdu };
        }
    }

    pub(super) fn second_request_at(&self) -> Instant {
        match self.second_request {
            SecondRequest::Due { at, .. } if self.requests == 1 => at,
            _ => Instant::NEVER,
        }
    }

    pub(crate) fn take_second_request(&mut self, now: Instant) -> Option<Job> {
        let SecondRequest::Due { unit, pdu, .. } = self.second_request else { return None };
        (now >= self.second_request_at()).then(|| {
            self.second_request = SecondRequest::Sent;
            Job::Probe(unit, pdu)
        })
    }

    /// Whether that read has been sent, and has had no answer.
    pub(crate) fn lacks_second_answer(&self) -> bool {
        self.second_request == SecondRequest::Sent && self.answers == 1
    }
}
