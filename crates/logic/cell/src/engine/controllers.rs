//! Requests to the controllers, and what became of them.

use std::time::Duration;

use qgate_chain::{PutOff, PutOffNews, Summary, Topic, Unread, WriteRef};
use qgate_consensus::{
    CONNECT_TIME, CellId, Instant, Journal, Lateness, Now, PEERS, Timing, drift, micros,
};
use qgate_device::{
    Accepts, Authority, Backlog, Controller, Destination, Dispatch, Permit, Poll, RequestId,
    RequestSource, Resolution, Succession, Supersedes, Traffic, WriteResult,
};
use qgate_types::WriteSource;

use super::Engine;
use crate::config::ControllerId;
use crate::host::{Host, Sequel};
use crate::replica::Replica;

/// A cell as one controller's line sees it while that is being driven.
pub struct Visit<'a> {
    replica: &'a mut Replica,
    host: &'a mut Host,
    slot: usize,
    /// More has happened than that requests have left and polls have ended.
    is_eventful: bool,
}

impl<J: Journal> Engine<J> {
    /// Lets a controller's line take requests and give them back. What follows from that for the
    /// rest of the cell is worked out once, at the end.
    pub fn attend<T>(
        &mut self,
        now: Now,
        ControllerId { cell, slot }: ControllerId,
        drive: impl FnOnce(&mut Visit<'_>) -> T,
    ) -> Option<T> {
        self.set_time(now);
        let replica = self.cells.get_mut(cell.number)?;
        let mut visit = Visit { replica, host: &mut self.host, slot, is_eventful: false };
        let result = drive(&mut visit);
        if visit.has_sequel() {
            self.cells.follow(&mut self.host, cell.number, Sequel::Traffic);
        }
        Some(result)
    }

    /// Whether a poll that came at `arrival` should be served however busy the node is, since its
    /// cell is only logging the writes of an outage.
    pub fn spares_poll(&self, controller: ControllerId, arrival: Instant) -> bool {
        let cell = self.cells.get(controller.cell.number);
        cell.is_some_and(|it| {
            it.gate.ingress.was_delayed_by_outage(arrival, self.host.aftermath_until)
        })
    }

    /// Looks up a controller.
    pub fn controller(&self, cell: CellId, name: &str) -> Option<ControllerId> {
        let slot = self.cells.find(cell)?.gate.controllers().slot_of(name)?;
        Some(ControllerId { cell: self.cell_key(cell)?, slot })
    }

    /// Reports that a controller has a new line, which knows nothing of what an earlier one was told.
    pub fn handle_new_line(&mut self, ControllerId { cell, slot }: ControllerId) {
        if let Some(Replica { consensus, gate, .. }) = self.cells.get_mut(cell.number) {
            gate.egress.handle_new_line(consensus.log(), slot);
        }
    }

    /// The times that follow from a controller's own deadline.
    pub fn timing_of(&self, ControllerId { cell, slot }: ControllerId) -> Timing {
        self.cells
            .get(cell.number)
            .map_or(self.host.base.timing, |it| it.gate.controllers().timing(slot))
    }

    /// What became of a controller's requests while this node led.
    pub fn traffic_of(&self, ControllerId { cell, slot }: ControllerId) -> Traffic {
        self.cells
            .get(cell.number)
            .map(|it| it.gate.controllers()[slot].traffic)
            .unwrap_or_default()
    }

    /// How urgent a controller is: the deadline of its next write, or else of one that came now.
    pub fn serve_by(&self, now: Now, ControllerId { cell, slot }: ControllerId) -> Instant {
        let next =
            self.cells.get(cell.number).and_then(|it| it.gate.controllers().next_deadline(slot));
        next.unwrap_or(now.instant + self.host.base.timing.cutoff())
    }

    /// Reports a change in whether this node's network path to a controller is cut, as found
    /// without connecting to it. At first it's taken to be whole.
    pub fn handle_path(
        &mut self,
        now: Now,
        ControllerId { cell, slot }: ControllerId,
        is_cut: bool,
    ) {
        self.control(now, cell.id, |it, _| it.gate.controllers_mut().handle_path(slot, is_cut));
    }

    /// Reports in a line's place whether its controller is in reach.
    pub fn handle_reach(&mut self, now: Now, controller: ControllerId, reached: bool) {
        self.attend(now, controller, |visit| visit.handle_reach(reached));
    }
}

impl Visit<'_> {
    /// Where the controller's writes must come from. Any commit can change that.
    pub fn write_source(&self) -> WriteSource {
        let Replica { consensus, gate, .. } = &*self.replica;
        gate.addresses.write_source(consensus, gate.controllers(), self.slot)
    }

    /// How many polls and committed writes wait.
    pub fn ready_requests(&self) -> usize {
        self.controller().queue.ready_requests(self.replica.consensus.log().commit_len())
    }

    fn has_sequel(&self) -> bool {
        self.is_eventful
            || !self.replica.is_steady()
            || !self.host.own_replies.is_empty()
            || self.controller().queue.has_news()
    }

    /// The summary of all that this node's log has, if it leads.
    fn chain(&self) -> &Summary {
        let consensus = &self.replica.consensus;
        consensus.tip().unwrap_or(consensus.log().applied())
    }

    /// The open and unanswered writes to `unit`. The controller may have had another name.
    fn owed_writes(&self, unit: u8) -> impl Iterator<Item = WriteRef> {
        let is_own = |write: &Unread| {
            write.is_for(&self.controller().config.name)
                || self.replica.gate.controllers().listed().all(|it| !write.is_for(&it.name))
        };
        self.chain()
            .owed_writes()
            .filter(move |it| it.unit == unit && is_own(it))
            .map(|it| it.write)
    }

    fn is_inherited(&self, write: WriteRef) -> bool {
        self.replica.consensus.term_start().is_none_or(|first| write.index < first)
    }

    fn controller(&self) -> &Controller {
        &self.replica.gate.controllers()[self.slot]
    }

    fn controller_mut(&mut self) -> &mut Controller {
        &mut self.replica.gate.controllers_mut()[self.slot]
    }

    /// Gives the cell an input that can change neither a role nor a status.
    fn traffic<T>(&mut self, act: impl FnOnce(&mut Replica, &mut Host, usize) -> T) -> T {
        self.is_eventful = true;
        act(self.replica, self.host, self.slot)
    }

    /// Gives it any other input.
    fn control(&mut self, act: impl FnOnce(&mut Replica, &mut Host, usize)) {
        self.replica.gate.take_own_replies(self.host);
        self.replica.disturb(self.host);
        self.traffic(act);
        self.replica.follow_consensus(self.host);
    }
}

impl RequestSource for Visit<'_> {
    fn authority(&self) -> Authority {
        let Replica { consensus, gate, .. } = &*self.replica;
        Authority {
            is_wanted: gate.addresses.wants_line(gate.controllers(), self.slot),
            leads: consensus.is_leader(),
            timing: self.controller().config.timing(),
        }
    }

    fn succession(&self) -> Succession {
        let (consensus, config) = (&self.replica.consensus, &self.controller().config);
        // A longer deadline may be there for distant peers, whose leases end before they arrive.
        let usual = self.host.timing.lease();
        let lease = usual.max(config.timing().lease().min(CONNECT_TIME));
        Succession {
            has_predecessor: consensus.term() > 1,
            lease_ends_at: (PEERS.into_iter().filter(|_| consensus.is_leader()))
                .map(|peer| self.host.link(consensus.peer_id(peer)).lease.held_until())
                .max()
                .map(|at| at + (lease - usual)),
            overlap: lease + drift(lease),
            transit_max: config.transit_max,
            is_deposed: self.replica.is_deposed(self.host),
        }
    }

    fn destination(&self) -> Destination {
        let Replica { consensus, gate, .. } = &*self.replica;
        gate.addresses.destinations.of(consensus, self.slot, &self.controller().config.device)
    }

    fn handle_resolution(&mut self, resolution: Resolution) {
        let Replica { consensus, gate, .. } = &mut *self.replica;
        let device = (self.slot, gate.egress.controllers[self.slot].config.device.as_str());
        let present = (self.host.instant(), consensus.log().applied());
        if gate.addresses.destinations.handle_resolution(present, device, resolution) {
            self.control(|_, _, _| {});
        }
    }

    fn may_owe_write(&self, unit: u8) -> bool {
        self.owed_writes(unit).any(|it| self.is_inherited(it) || !self.chain().is_open(it))
    }

    fn inherits_write(&self, unit: u8) -> bool {
        self.owed_writes(unit).any(|it| self.is_inherited(it))
    }

    fn put_off(&self) -> Vec<PutOff> {
        let all = self.chain().put_off().iter();
        all.filter(|it| it.device == self.controller().config.device).cloned().collect()
    }

    fn handle_put_off(&mut self, news: PutOffNews, unit: u8, function: u8) {
        let text = news.text(&self.controller().config.device, unit, function);
        self.control(|it, host, _| it.gate.ingress.note(host, Topic::Exception5, &text));
    }

    fn backlog(&self) -> Backlog {
        self.controller().queue.backlog()
    }

    fn is_idle(&self) -> bool {
        self.controller().is_idle()
    }

    fn next_request(&mut self, accepts: Accepts) -> Option<Dispatch> {
        if self.is_idle() || self.replica.is_closed() {
            return None;
        }
        let clock = self.host.clock();
        self.controller_mut().discount_withholding(clock);
        if self.replica.gate.egress.needs_review(self.host.instant(), self.slot) {
            let demand = self.traffic(|it, host, slot| {
                // An answer of this visit may settle whether a waiting write is a repeat.
                it.gate.take_own_replies(host);
                if it.is_steady() {
                    it.gate.serve_stations(host, &mut it.consensus);
                }
                it.gate.egress.review(host, &it.consensus, slot, accepts)
            });
            if let Some(demand) = demand {
                return Some(Dispatch::Demand(demand));
            }
        }
        let Replica { consensus, gate, .. } = self.replica;
        let committed = consensus.log().commit_len();
        let dispatch = gate.egress.next_request(self.host, consensus.log(), self.slot, accepts);
        let has_writes = self.controller_mut().queue.has_writes();
        let lacks_source = has_writes && self.write_source() == WriteSource::Pending;
        self.controller_mut().note_withholding(clock, committed, lacks_source);
        dispatch
    }

    fn handle_write_result(&mut self, permit: Permit, result: WriteResult<'_>) {
        self.traffic(|it, host, slot| {
            it.gate.egress.handle_write_result(host, &it.consensus, slot, permit, result)
        });
    }

    fn handle_poll_result(&mut self, poll: Poll, answer: Option<&[u8]>) {
        let Replica { consensus, gate, .. } = self.replica;
        if let Some(answer) = answer.filter(|_| !gate.config_of(self.slot).watch.is_empty()) {
            self.is_eventful |= gate.watch_poll(self.host, consensus, self.slot, (&poll, answer));
        }
        gate.egress.handle_poll_result(self.host, self.slot, &poll, answer);
    }

    fn handle_reach(&mut self, reached: bool) {
        self.control(|Replica { consensus, gate, .. }, host, slot| {
            let controllers = &mut gate.egress.controllers;
            gate.addresses.handle_reach(host, consensus, controllers, slot, reached);
            if !consensus.is_open_in(consensus.term()) {
                gate.egress.drop_unreachable_writes(host, consensus);
            }
        });
    }

    fn handle_unacknowledged(&mut self, permit: &Permit) {
        self.traffic(|it, host, slot| it.gate.egress.handle_unacknowledged(host, slot, permit));
    }

    fn handle_late(&mut self, permit: &Permit, late_by: Duration) {
        let lateness = Lateness::Late { late_us: micros(late_by) };
        self.traffic(|it, _, _| it.gate.egress.handle_lateness(permit.write(), lateness));
    }

    fn handle_maybe_late(&mut self, permit: &Permit, within: Duration) {
        let lateness = Lateness::MaybeLate { within_us: micros(within) };
        self.traffic(|it, _, _| it.gate.egress.handle_lateness(permit.write(), lateness));
    }

    fn handle_ignored(&mut self, write: WriteRef) {
        self.traffic(|it, host, _| it.gate.handle_ignored(host, &it.consensus, write));
    }

    fn handle_sequel(&mut self, of: RequestId, pdu: &[u8]) {
        self.traffic(|it, host, slot| it.gate.egress.handle_sequel(host, slot, of, pdu));
    }

    fn handle_handshake(&mut self, began_at: Instant, proof: Supersedes) {
        self.control(|Replica { consensus, gate, .. }, host, slot| {
            gate.egress.handle_handshake(host, consensus, slot, began_at, proof);
            if proof == Supersedes::AllConnections {
                gate.addresses.handle_handshake(&gate.egress.controllers, slot);
            }
        });
    }

    fn handle_refusal(&mut self) {
        let gate = &mut self.replica.gate;
        gate.addresses
            .destinations
            .handle_handshake(self.slot, &gate.egress.controllers[self.slot]);
    }

    fn handle_silence(&mut self, from: Instant) {
        self.controller_mut().handle_silence(from);
    }

    fn handle_working(&mut self, is_working: bool) {
        let clock = self.host.clock();
        self.controller_mut().handle_working(clock, is_working);
    }

    fn handle_vain_probe(&mut self, wait: Duration) {
        let clock = self.host.clock();
        self.controller_mut().discount(clock, Some(wait));
    }

    fn handle_answer_time(&mut self, time: Duration) {
        self.controller_mut().handle_answer_time(time);
    }
}
