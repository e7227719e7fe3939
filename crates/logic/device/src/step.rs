//! What every part of a line works with while the line is being driven.

use std::time::Duration;

use qgate_cell::{Backlog, Instant, Now};
use qgate_config::Controller;

use crate::device::Device;
use crate::health::Trouble;
use crate::sockets::Sockets;
use crate::source::RequestSource;
use crate::timing::{HANDSHAKE_WAIT, HANDSHAKE_WAIT_MAX, ROUND_TRIP_GUESS_MAX};

pub(crate) struct Step<'a, Q: RequestSource> {
    pub(crate) now: Now,
    pub(crate) key: Q::Key,
    pub(crate) queue: &'a mut Q,
    pub(crate) sockets: &'a mut dyn Sockets,
    pub(crate) device: &'a mut Device,
}

impl<Q: RequestSource> Step<'_, Q> {
    pub(crate) fn instant(&self) -> Instant {
        self.now.instant
    }

    pub(crate) fn settings(&self) -> &Controller {
        &self.device.settings
    }

    pub(crate) fn backlog(&self) -> Backlog {
        self.queue.backlog(self.key)
    }

    /// How long a handshake may take. One that ends an older connection takes two round trips.
    pub(crate) fn handshake_wait(&self) -> Duration {
        // Until one has been timed, only a long deadline can tell of a distant controller.
        let guess = || (self.queue.timing_of(self.key).wire_margin() / 2).min(ROUND_TRIP_GUESS_MAX);
        let round_trip = self.device.round_trip.unwrap_or_else(guess);
        let least = HANDSHAKE_WAIT / if self.device.link.is_lossy() { 5 } else { 1 };
        round_trip.saturating_mul(3).clamp(least, HANDSHAKE_WAIT_MAX)
    }

    /// Records trouble for the operator.
    pub(crate) fn note(&mut self, trouble: Trouble) {
        self.device.health.note(self.now.instant, &self.device.settings, trouble);
    }
}
