//! What every part of a line works with while the line is being driven.

use std::time::Duration;

use qgate_config::Controller;
use qgate_types::{Instant, Timing};

use crate::line::device::Device;
use crate::line::health::Trouble;
use crate::line::sockets::Sockets;
use crate::line::timing::{HANDSHAKE_WAIT, HANDSHAKE_WAIT_MAX, ROUND_TRIP_GUESS_MAX};
use crate::{Authority, Backlog, RequestSource};

pub(crate) struct Step<'a> {
    pub(crate) now: Instant,
    pub(crate) authority: Authority,
    pub(crate) queue: &'a mut dyn RequestSource,
    pub(crate) sockets: &'a mut dyn Sockets,
    pub(crate) device: &'a mut Device,
}

impl<'a> Step<'a> {
    pub(crate) fn new(
        now: Instant,
        queue: &'a mut impl RequestSource,
        sockets: &'a mut impl Sockets,
        device: &'a mut Device,
    ) -> Self {
        Self { now, authority: queue.authority(), queue, sockets, device }
    }

    pub(crate) fn timing(&self) -> Timing {
        self.authority.timing
    }

    pub(crate) fn settings(&self) -> &Controller {
        &self.device.settings
    }

    pub(crate) fn backlog(&self) -> Backlog {
        self.queue.backlog()
    }

    /// How long a handshake may take. One that ends an older connection takes two round trips.
    pub(crate) fn handshake_wait(&self) -> Duration {
        // Until one has been timed, only a long deadline can tell of a distant controller.
        let guess = || (self.timing().wire_margin() / 2).min(ROUND_TRIP_GUESS_MAX);
        let round_trip = self.device.round_trips.least().unwrap_or_else(guess);
        let least = HANDSHAKE_WAIT / if self.device.link.is_lossy() { 5 } else { 1 };
        round_trip.saturating_mul(3).clamp(least, HANDSHAKE_WAIT_MAX)
    }

    /// Records trouble for the operator.
    pub(crate) fn note(&mut self, trouble: Trouble) {
        self.device.health.note(self.now, &self.device.settings, trouble);
    }
}
