//! The controllers' connections, which go along with the source address when the lead moves by plan.
//!
//! Each is sent once, to the one successor that the old leader has named, and only for the next term.
//! So no two nodes can adopt it. The old leader keeps the address until it has parked them all, and the
//! successor waits for that as it does for the old leader's writes.

use qgate_consensus::{CellKey, Consensus, Instant, PATIENCE, PeerId};
use qgate_device::{CarryNews, Device};

use crate::config::{ControllerId, DeviceId};
use crate::gate::Controllers;
use crate::host::Host;
use crate::request::Event;
use crate::wire::Message;

pub(crate) struct Carrying {
    cell: CellKey,
    /// The last term at whose end this node has made promises.
    promised_in: u64,
    successor: Option<Move>,
    predecessor: Option<Move>,
}

/// The other node of a move.
#[derive(Clone, Copy)]
struct Move {
    peer: PeerId,
    /// The old leader's.
    term: u64,
    /// By then that has finished its writes.
    until: Instant,
}

impl Carrying {
    pub(super) fn new(cell: CellKey) -> Self {
        Self { cell, promised_in: 0, successor: None, predecessor: None }
    }

    /// Whether no connection is on its way.
    pub(crate) fn is_at_rest(&self) -> bool {
        self.successor.is_none() && self.predecessor.is_none()
    }

    /// Makes the promises of a leader that is handing over, and gives up those that can't be kept.
    /// They are posted ahead of the status that names the successor.
    pub(super) fn advance(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        controllers: &mut Controllers,
        has_lost_source: bool,
    ) {
        let term = consensus.term();
        if let Some(peer) = consensus.successor().filter(|_| self.promised_in < term) {
            self.promised_in = term;
            self.successor = Some(Move::new(host, controllers, consensus.peer_id(peer), term));
            for slot in controllers.slots() {
                if let Some(promise) = controllers[slot].promise_connection() {
                    self.tell(host, controllers[slot].config.id, promise);
                }
            }
        }
        if let Some(it) = self.successor {
            let is_over = it.is_over(host, term);
            for slot in controllers.slots() {
                let device = &controllers[slot];
                // Without the address, no answer comes here.
                if device.is_giving() && (is_over || has_lost_source && device.owes_connection()) {
                    controllers[slot].stop_giving();
                    host.events.push_back(Event::Attend(ControllerId { cell: self.cell, slot }));
                }
            }
            self.successor.take_if(|_| !controllers.any(Device::is_giving));
        }
        if let Some(it) = self.predecessor {
            // One that has stopped since has left its connections all the same.
            let is_over = it.is_outdated_in(term) || host.has_come(it.until);
            let is_gone = !host.link(it.peer).liveness.is_alive();
            for slot in controllers.slots() {
                if is_over || is_gone && controllers[slot].awaits_connection() {
                    controllers[slot].stop_taking();
                }
            }
            self.predecessor.take_if(|_| !controllers.any(Device::is_taking));
        }
    }

    /// Passes on what a device's line says.
    pub(crate) fn tell(&self, host: &mut Host, device: DeviceId, news: CarryNews) {
        let to = if matches!(news, CarryNews::Taken) { self.predecessor } else { self.successor };
        if let Some(Move { peer, term, .. }) = to {
            let at = host.link(peer).clock().convert(host.instant());
            host.link_mut(peer).post(self.cell, &Message::Carry { device, term, at, news });
        }
    }

    /// Takes what `peer` has said of the connection that a device had in `term`.
    pub(in crate::gate) fn hear(
        &mut self,
        host: &mut Host,
        controllers: &mut Controllers,
        (peer, term): (PeerId, u64),
        device: DeviceId,
        (at, news): (Instant, CarryNews),
    ) {
        let Some(slot) = controllers.slot_of_device(device) else { return };
        if matches!(news, CarryNews::Promised(_))
            && self.predecessor.is_none_or(|it| it.term < term)
        {
            controllers.slots().for_each(|it| controllers[it].stop_taking());
            self.predecessor = Some(Move::new(host, controllers, peer, term));
        }
        let from = if matches!(news, CarryNews::Taken) { self.successor } else { self.predecessor };
        if from.is_some_and(|it| (it.peer, it.term) == (peer, term)) {
            controllers[slot].handle_carry_news(at, news);
            host.advance_soon();
        }
    }
}

impl Move {
    fn new(host: &Host, controllers: &Controllers, peer: PeerId, term: u64) -> Self {
        Self { peer, term, until: host.instant() + controllers.deadline_max(host) + PATIENCE }
    }

    /// Only the leader of the very next term may adopt.
    fn is_outdated_in(&self, term: u64) -> bool {
        term.saturating_sub(self.term) > 1
    }

    /// Whether the successor will adopt nothing more.
    fn is_over(&self, host: &mut Host, term: u64) -> bool {
        self.is_outdated_in(term)
            || !host.link(self.peer).liveness.is_alive()
            || host.has_come(self.until)
    }
}
