//! What every part of a line works with while the line is being driven.

use std::time::Duration;

use qgate_chain::WriteRef;
use qgate_config::Controller;
use qgate_types::{Instant, Timing};

use crate::border::{CellState, DeviceOutput, LineEvent, RequestEvent};
use crate::line::health::Trouble;
use crate::line::profile::Profile;
use crate::line::timing::{HANDSHAKE_WAIT, HANDSHAKE_WAIT_MAX, ROUND_TRIP_GUESS_MAX};
use crate::request::{Accepts, Dispatch};
use crate::{Device, Drive, Queue, Sockets};

pub(crate) struct Step<'a> {
    pub(crate) now: Instant,
    pub(crate) cell: &'a CellState<'a>,
    pub(crate) sockets: &'a mut dyn Sockets,
    pub(crate) output: &'a mut DeviceOutput,
    before_sending: &'a mut dyn FnMut(WriteRef),
    /// All of it but its line.
    pub(crate) device: &'a mut Device,
    pub(crate) profile: &'a mut Profile,
}

impl<'a> Step<'a> {
    pub(crate) fn new<'b: 'a>(
        drive: Drive<'b>,
        device: &'a mut Device,
        profile: &'a mut Profile,
    ) -> Self {
        let Drive { cell, sockets, before_sending, output } = drive;
        Self { now: cell.clock.now, cell, sockets, output, before_sending, device, profile }
    }

    /// Takes the next thing to do. Ask only when a request can be sent at once.
    pub(crate) fn next_request(&mut self, accepts: Accepts) -> Option<Dispatch> {
        let dispatch = self.device.next(self.cell, self.output, accepts);
        if let Some(Dispatch::Write(permit)) = &dispatch {
            (self.before_sending)(permit.write);
        }
        dispatch
    }

    pub(crate) fn tell(&mut self, event: RequestEvent) {
        self.output.requests.push(event);
    }

    pub(crate) fn tell_of_line(&mut self, event: LineEvent) {
        self.output.line.push(event);
    }

    /// The times that follow from the controller's own deadline.
    pub(crate) fn timing(&self) -> Timing {
        self.device.config.timing()
    }

    pub(crate) fn settings(&self) -> &Controller {
        &self.profile.settings
    }

    pub(crate) fn queue(&self) -> &Queue {
        &self.device.queue
    }

    /// How long a handshake may take. One that ends an older connection takes two round trips.
    pub(crate) fn handshake_wait(&self) -> Duration {
        // Until one has been timed, only a long deadline can tell of a distant controller.
        let guess = || (self.timing().wire_margin() / 2).min(ROUND_TRIP_GUESS_MAX);
        let round_trip = self.profile.round_trips.least().unwrap_or_else(guess);
        let least = HANDSHAKE_WAIT / if self.profile.link.is_lossy() { 5 } else { 1 };
        round_trip.saturating_mul(3).clamp(least, HANDSHAKE_WAIT_MAX)
    }

    /// Records trouble for the operator.
    pub(crate) fn note(&mut self, trouble: Trouble) {
        self.profile.health.note(self.now, &self.profile.settings, trouble);
    }
}
