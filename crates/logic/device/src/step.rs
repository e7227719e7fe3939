//! What every part of a line works with while the line is being driven.

use qgate_cell::{Backlog, Instant, Now};
use qgate_config::Controller;

use crate::device::Device;
use crate::health::Trouble;
use crate::sockets::Sockets;
use crate::source::RequestSource;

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

    /// Records trouble for the operator.
    pub(crate) fn note(&mut self, trouble: Trouble) {
        self.device.health.note(self.now.instant, &self.device.settings, trouble);
    }
}
