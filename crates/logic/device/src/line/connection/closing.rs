//! What becomes of the requests in flight when their connection ends.

use qgate_chain::DropReason;

use super::DeviceConnection;
use crate::line::sockets::Parting;
use crate::line::step::Step;
use crate::line::stream::SocketStream;
use crate::request::WriteResult;

/// What a closed connection leaves behind.
pub(crate) struct Closed {
    /// It didn't end in the ordinary way.
    pub(crate) was_reset: bool,
    /// The device had yet to acknowledge something then, so it may have missed the reset too.
    pub(crate) was_unacknowledged: bool,
    /// A write on it ended as [`WriteResult::Unknown`].
    pub(crate) has_unknown_write: bool,
}

impl DeviceConnection {
    /// Closes the connection, and ends each request in flight with what is known of it. That takes a
    /// reset without a `parting`, or while a write is open.
    ///
    /// `peer_reset` says that the device got there first, and so may have thrown away bytes that
    /// its TCP stack had acknowledged.
    pub(crate) fn close(
        mut self,
        step: &mut Step<'_>,
        peer_reset: bool,
        parting: Option<Parting>,
    ) -> Closed {
        self.date_requests(step.sockets);
        self.close_by_order(step);
        self.drop_repeats(step);
        // Bytes that are unsent now may leave before the reset, unless something stops them.
        let is_shut = !self.is_idle() && (peer_reset || self.stream.shut(step.sockets, step.now));
        let departed =
            if is_shut { self.stream.departed(step.sockets) } else { self.stream.written };
        self.stream.refresh_acknowledged(step.sockets);
        self.date_arrivals(step.sockets);
        let SocketStream { socket, acknowledged, written, .. } = self.stream;
        let has_open_write =
            self.has_unanswered_write() || self.flights.iter().any(|it| it.job.is_write());
        // A slow device saves its acknowledgement of a read. With ids, a copy of that does no harm.
        let is_delivered = acknowledged == written
            || departed == written && step.profile.has_ids() && self.overdue().is_none();
        let parting = parting.filter(|_| is_delivered && !has_open_write);
        match parting {
            Some(parting) => step.sockets.finish(socket, parting),
            None => step.sockets.close(socket),
        }

        let mut has_unknown_write = false;
        let mut unanswered_unit = self.unanswered_write.map(|(unit, _)| unit);
        let mut reason = DropReason::ControllerDown;
        for flight in self.flights.drain(..) {
            let job = &flight.job;
            if flight.bytes.start >= departed {
                reason = if flight.arrival.has_missed_fence { DropReason::Late } else { reason };
                flight.job.finish(step, WriteResult::NotSent(reason));
                continue;
            }
            if !flight.is_broadcast {
                step.profile.note_lost(job);
            }
            unanswered_unit = job.is_write().then(|| job.unit()).or(unanswered_unit);
            if flight.bytes.end <= acknowledged && !peer_reset {
                flight.finish_arrived(step, None);
            } else {
                has_unknown_write |= job.is_write();
                flight.job.finish(step, WriteResult::Unknown);
            }
        }
        if let Some(unit) = unanswered_unit {
            step.profile.probe.demand_drain(Some(unit), step.profile.backlog_max());
        }
        let was_reset = parting.is_none();
        Closed {
            was_reset,
            was_unacknowledged: was_reset && acknowledged < written,
            has_unknown_write,
        }
    }
}
