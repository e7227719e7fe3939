//! By when a write has surely reached its device.
//!
//! Only an acknowledgement or an answer shows that. This process sees them within 2 ms of their
//! coming once a write's deadline is near, unless it's paused or busy. The kernel then knows better.

use qgate_types::Instant;

use super::DeviceConnection;
use crate::line::flight::Flight;
use crate::line::sockets::Sockets;
use crate::line::timing::ACK_DELAY_MAX;

/// What has been seen of one request's acknowledgement.
pub(crate) struct Arrival {
    /// Whether the kernel got it so late that the fence may have stopped it.
    pub(super) has_missed_fence: bool,
    /// Whether it was seen unacknowledged for longer than devices usually take.
    pub(super) was_ack_delayed: bool,
    /// The last time that it was seen unacknowledged on a path that passed nothing.
    pub(super) stalled_at: Option<Instant>,
    /// Whether it's a quick device's write that is unacknowledged near its deadline.
    pub(super) is_watched: bool,
    /// The last time that it was seen unacknowledged while a ping went unanswered too.
    pub(crate) missing_at: Instant,
    /// The first time by which a write is known to have arrived, if that was before its end.
    pub(crate) arrived_by: Instant,
}

impl Arrival {
    pub(super) const UNSEEN: Self = Self {
        has_missed_fence: false,
        was_ack_delayed: false,
        stalled_at: None,
        is_watched: false,
        missing_at: Instant(0),
        arrived_by: Instant::NEVER,
    };
}

impl DeviceConnection {
    /// Dates the writes that have been acknowledged, if an answer might be too late to vouch for one.
    pub(super) fn date_arrivals_if_due(&mut self, sockets: &dyn Sockets) {
        let send_by = self.flights.iter().filter(|it| is_undated(it)).map(|it| it.job.send_by());
        if send_by.min().is_some_and(|at| sockets.now() >= at) {
            self.stream.refresh_acknowledged(sockets);
            self.date_arrivals(sockets);
        }
    }

    /// Dates the writes that are known to be acknowledged.
    pub(super) fn date_arrivals(&mut self, sockets: &dyn Sockets) {
        let stream = &self.stream;
        let is_new = |it: &&mut Flight| is_undated(it) && it.bytes.end <= stream.acknowledged;
        let timed = self.flights.iter().find(|it| it.bytes.start == self.timed_from);
        let timed_at = timed.map(|it| it.sent_at);
        for flight in self.flights.iter_mut().filter(is_new) {
            flight.arrival.arrived_by = sockets.now();
            if flight.arrival.arrived_by >= flight.job.send_by()
                && let Some(timed_at) = timed_at
                && let Some(took) = sockets.time_to_acknowledge(stream.socket)
            {
                flight.arrival.arrived_by = flight.arrival.arrived_by.min(timed_at + took.end);
                // No device may keep an acknowledgement back for longer.
                if flight.bytes.end == stream.written {
                    let missing_for = took.start.saturating_sub(ACK_DELAY_MAX);
                    flight.arrival.missing_at =
                        flight.arrival.missing_at.max(timed_at + missing_for);
                }
            }
        }
    }
}

fn is_undated(flight: &Flight) -> bool {
    flight.job.is_write() && flight.arrival.arrived_by == Instant::NEVER
}
