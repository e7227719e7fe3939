//! Requests from the stations.

use qgate_chain::DropReason;

use super::Engine;
use crate::config::{CellId, ControllerId};
use crate::gate::Access;
use crate::journal::Journal;
use crate::replica::Replica;
use crate::request::{Event, LoggedResend, Request};
use crate::time::Now;

/// Stands for the replies that had been taken at some moment.
#[derive(Debug)]
pub struct ReplyMark(Vec<(CellId, u64)>);

impl<J: Journal> Engine<J> {
    /// Takes a request that must be logged.
    pub fn handle_write(&mut self, now: Now, request: Request<'_>) {
        self.handle_request(now, Access::Write, &request);
    }

    /// Takes a write that the plant's rules forbid. It's logged as dropped, or only counted once
    /// such writes have used up the cell's share of the disk.
    pub fn handle_denied(&mut self, now: Now, request: Request<'_>) {
        self.handle_request(now, Access::Forbidden(DropReason::Denied), &request);
    }

    /// Says how many cells the busiest of a cell's nodes guards, which sets that share.
    pub fn share_disk_among(&mut self, cell: CellId, cells: u32) {
        self.cells.get_mut(cell).into_iter().for_each(|it| it.gate.share_disk_among(cells));
    }

    /// Takes a read.
    pub fn handle_poll(&mut self, now: Now, request: Request<'_>) {
        self.handle_request(now, Access::Poll, &request);
    }

    /// Counts requests for a controller that an overloaded node refused as it read them.
    pub fn handle_overload(&mut self, now: Now, controller: ControllerId, writes: u64, polls: u64) {
        self.traffic(now, controller.cell, |it, _| it.gate.count_refused(now.wall, writes, polls));
    }

    /// Reports that the connection of an [`Event::Resent`] is no longer open.
    pub fn handle_unheard(&mut self, now: Now, resend: LoggedResend) {
        self.control(now, resend.cell, |it, host| {
            it.gate.handle_unheard(host, &it.consensus, resend)
        });
    }

    /// Reports that every [`Event::Reply`] taken so far has been written to its station's socket.
    /// If this node is lost, its peers look out for resends of the writes that it hadn't got to.
    pub fn handle_replies_sent(&mut self) {
        let mark = self.mark_replies();
        self.handle_marked_replies_sent(mark);
    }

    /// Marks the replies taken so far, for a caller that has another thread write them.
    pub fn mark_replies(&mut self) -> ReplyMark {
        if self.host.events.iter().any(|event| matches!(event, Event::Reply { .. })) {
            return ReplyMark(Vec::new());
        }
        let mark = |cell| Some((cell, self.cells.get_mut(cell)?.gate.mark_replies()));
        ReplyMark(self.host.replied.drain(..).filter_map(mark).collect())
    }

    /// Like [`Self::handle_replies_sent`], for the replies up to `mark`.
    pub fn handle_marked_replies_sent(&mut self, ReplyMark(marks): ReplyMark) {
        for (cell, mark) in marks {
            if let Some(replica) = self.cells.get_mut(cell) {
                replica.gate.handle_replies_sent(mark);
                replica.schedule_output(&mut self.host);
            }
        }
    }

    fn handle_request(&mut self, now: Now, access: Access, request: &Request<'_>) {
        self.traffic(now, request.controller.cell, |Replica { consensus, gate, .. }, host| {
            // A node that is leaving would otherwise never be rid of its requests.
            if !consensus.is_leaving() {
                gate.handle_request(host, access, request);
            }
        });
    }
}
