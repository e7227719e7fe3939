//! Requests from the stations.

use qgate_chain::DropReason;

use super::Engine;
use crate::gate::Access;
use crate::journal::Journal;
use crate::replica::Replica;
use crate::request::{Event, Request};
use crate::time::Now;

impl<J: Journal> Engine<J> {
    /// Takes a request that must be logged.
    pub fn handle_write(&mut self, now: Now, request: Request<'_>) {
        self.handle_request(now, Access::Write, &request);
    }

    /// Takes a write that the plant's rules forbid. It's logged as dropped, or past a hundred a
    /// second in one cell only counted.
    pub fn handle_denied(&mut self, now: Now, request: Request<'_>) {
        self.handle_request(now, Access::Forbidden(DropReason::Denied), &request);
    }

    /// Takes a read.
    pub fn handle_poll(&mut self, now: Now, request: Request<'_>) {
        self.handle_request(now, Access::Poll, &request);
    }

    /// Reports that every [`Event::Reply`] taken so far has been written to its station's socket.
    /// If this node is lost, its peers look out for resends of the writes that it hadn't got to.
    pub fn handle_replies_sent(&mut self) {
        if self.host.events.iter().any(|event| matches!(event, Event::Reply { .. })) {
            return;
        }
        while let Some(cell) = self.host.replied.pop() {
            if let Some(replica) = self.cells.get_mut(cell) {
                replica.gate.handle_replies_sent();
                replica.schedule_output(&mut self.host);
            }
        }
    }

    fn handle_request(&mut self, now: Now, access: Access, request: &Request<'_>) {
        self.traffic(now, request.controller.cell, |Replica { consensus, gate, .. }, host| {
            // A node that is leaving would otherwise never be rid of its requests.
            if !consensus.is_leaving() {
                gate.handle_request(host, consensus, access, request);
            }
        });
    }
}
