//! One request between the queue and its end.

use std::ops::Range;

use qgate_consensus::{Lateness, micros};
use qgate_modbus::Frame;
use qgate_types::{Instant, drift};

use crate::border::RequestEvent;
use crate::line::connection::{Arrival, Doubt, Trail};
use crate::line::health::Circumstance;
use crate::line::step::Step;
use crate::request::{Permit, WriteResult};
use crate::{Poll, RequestId};

/// Whose request it is.
pub(crate) enum Job {
    /// A write, and the time by which it must leave to reach this controller by its deadline.
    Write(Permit, Instant),
    Poll(Poll),
    /// A read of the line's own: its unit and PDU.
    Probe(u8, [u8; 5]),
}

/// A request that has been given to a socket.
pub(crate) struct Flight {
    pub(crate) job: Job,
    pub(crate) transaction: u16,
    /// Its place in the socket's stream.
    pub(crate) bytes: Range<u64>,
    pub(crate) sent_at: Instant,
    /// No byte of it may leave from this time on.
    pub(crate) leaves_by: Instant,
    /// When to stop waiting for its answer.
    pub(crate) timeout_at: Instant,
    /// The probe's turn when it was sent.
    pub(crate) turn: u64,
    /// Whether no answer is expected.
    pub(crate) is_broadcast: bool,
    pub(crate) circumstance: Circumstance,
    pub(crate) arrival: Arrival,
    pub(crate) doubt: Doubt,
    pub(crate) trail: Trail,
}

impl Job {
    /// Its name in the queue, unless it's the line's own.
    pub(crate) fn id(&self) -> Option<RequestId> {
        match self {
            Self::Write(permit, _) => Some(RequestId::Write(permit.write)),
            Self::Poll(poll) => Some(RequestId::Poll(poll.number)),
            Self::Probe(..) => None,
        }
    }

    pub(crate) fn unit(&self) -> u8 {
        match self {
            Self::Write(permit, _) => permit.unit,
            Self::Poll(poll) => poll.unit,
            Self::Probe(unit, _) => *unit,
        }
    }

    pub(crate) fn pdu(&self) -> &[u8] {
        match self {
            Self::Write(permit, _) => &permit.pdu,
            Self::Poll(poll) => &poll.pdu,
            Self::Probe(_, pdu) => pdu,
        }
    }

    /// No byte may leave from this time on. A read has [`Instant::NEVER`].
    pub(crate) fn send_by(&self) -> Instant {
        match self {
            Self::Write(_, send_by) => *send_by,
            Self::Poll(_) | Self::Probe(..) => Instant::NEVER,
        }
    }

    pub(crate) fn is_write(&self) -> bool {
        matches!(self, Self::Write(..))
    }

    pub(crate) fn is_probe(&self) -> bool {
        matches!(self, Self::Probe(..))
    }

    /// Gives the request back to the queue. Of a poll, the queue hears only the answer.
    pub(crate) fn finish(self, step: &mut Step<'_>, result: WriteResult<'_>) {
        match (self, result) {
            (Self::Write(permit, _), _) => {
                step.device.end_write(step.cell, step.output, permit, result)
            }
            (Self::Poll(poll), WriteResult::Answered { pdu, .. }) => {
                step.device.end_poll(step.cell, step.output, poll, Some(pdu));
            }
            (Self::Poll(poll), _) => step.device.end_poll(step.cell, step.output, poll, None),
            (Self::Probe(..), _) => {}
        }
    }
}

impl Flight {
    pub(crate) fn request(&self) -> Frame<'_> {
        Frame { transaction: self.transaction, unit: self.job.unit(), pdu: self.job.pdu() }
    }

    /// Gives back a request that reached the device, with its answer if one came.
    pub(crate) fn finish_arrived(self, step: &mut Step<'_>, answer: Option<&[u8]>) {
        if let Job::Write(permit, _) = &self.job {
            let timing = step.timing();
            let due_at = permit.deadline + timing.wire_margin();
            // This node's clock may be slow.
            let sure_by = due_at - drift(timing.deadline);
            let missing_at = self.arrival.missing_at.max(self.sent_at);
            let arrived_by = self.arrival.arrived_by.min(step.sockets.now());
            if missing_at > due_at {
                // Readers take this for the latest time at which it can have arrived.
                let late_us = micros(arrived_by.max(missing_at).since(due_at));
                step.tell(RequestEvent::Late(permit.write, Lateness::Late { late_us }));
            } else if arrived_by > sure_by {
                let within_us = micros(arrived_by.since(sure_by));
                step.tell(RequestEvent::Late(permit.write, Lateness::MaybeLate { within_us }));
            }
        }
        let sent_at = self.sent_at;
        if self.job.is_probe() && answer.is_none() {
            step.device.discount(step.cell.clock, Some(step.now.since(sent_at)));
        }
        let answered = |pdu| WriteResult::Answered { sent_at, pdu };
        self.job.finish(step, answer.map_or(WriteResult::Delivered { sent_at }, answered));
    }
}
