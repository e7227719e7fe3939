//! Requests to the controllers, and what became of them.

use super::Engine;
use crate::config::ControllerId;
use crate::dispatch::{Accepts, Dispatch, Permit, Poll, WriteResult};
use crate::journal::Journal;
use crate::time::{Instant, Now};

impl<J: Journal> Engine<J> {
    /// Whether this node should hold a connection to a controller. Once it shouldn't, finish what
    /// is in flight and close: the device may take only one.
    pub fn wants_line(&self, controller: ControllerId) -> bool {
        self.cells.get(&controller.cell).is_some_and(|replica| replica.wants_line(controller.slot))
    }

    /// How urgent a controller is: the deadline of its next write, or else of one that came now.
    pub fn serve_by(&self, now: Now, controller: ControllerId) -> Instant {
        let replica = self.cells.get(&controller.cell);
        let next = replica.and_then(|replica| replica.next_deadline(controller.slot));
        next.unwrap_or(now.instant + self.host.timing.cutoff())
    }

    /// The next thing to send to a controller. Ask only when it can be sent at once.
    pub fn next_request(
        &mut self,
        now: Now,
        controller: ControllerId,
        accepts: Accepts,
    ) -> Option<Dispatch> {
        self.with(now, controller.cell, |replica, host| {
            replica.next_request(host, controller.slot, accepts)
        })?
    }

    /// Takes back a permit, with what became of its write.
    pub fn handle_write_result(&mut self, now: Now, permit: Permit, result: WriteResult<'_>) {
        self.with(now, permit.controller.cell, |replica, host| {
            replica.handle_write_result(host, permit, result)
        });
    }

    /// Takes back a poll, with the answer's PDU if one came.
    pub fn handle_poll_result(&mut self, now: Now, poll: Poll, answer: Option<&[u8]>) {
        self.with(now, poll.controller.cell, |replica, host| {
            replica.handle_poll_result(host, poll, answer)
        });
    }

    /// Reports each new connection to a controller, and each time that it stays unreachable for
    /// longer than a reconnection takes. The lead moves to a node that reaches more controllers.
    pub fn handle_reach(&mut self, now: Now, controller: ControllerId, reached: bool) {
        self.with(now, controller.cell, |replica, _| {
            replica.handle_reach(controller.slot, reached)
        });
    }
}
