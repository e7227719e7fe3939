//! The writes that have reached this node, and that it will never take.

use std::net::IpAddr;

use qgate_chain::WallTime;
use qgate_consensus::{Journal, Now};
use qgate_types::Pdu;

use super::Engine;
use crate::config::ControllerId;
use crate::request::Adoption;

/// Those of one connection.
#[derive(Default)]
pub struct UnreadWrites {
    /// Each one's time and unit, and where its PDU ends in `pdus`.
    allowed: Vec<(WallTime, u8, usize)>,
    pdus: Vec<u8>,
    forbidden: Vec<(WallTime, IpAddr, u8, Pdu)>,
}

impl UnreadWrites {
    /// Adds one that had come by this `time`.
    pub fn add(&mut self, time: WallTime, unit: u8, pdu: &[u8]) {
        self.pdus.extend_from_slice(pdu);
        self.allowed.push((time, unit, self.pdus.len()));
    }

    /// The same for one that the station rules forbid its `host`.
    pub fn add_forbidden(&mut self, time: WallTime, host: IpAddr, unit: u8, pdu: &[u8]) {
        self.forbidden.push((time, host, unit, Pdu::from_slice(pdu)));
    }
}

impl<J: Journal> Engine<J> {
    /// Has the chain count these writes to a controller.
    pub fn count_unread(&mut self, now: Now, controller: ControllerId, writes: &UnreadWrites) {
        if writes.allowed.is_empty() && writes.forbidden.is_empty() {
            return;
        }
        let mut start = 0;
        for &(_, unit, end) in &writes.allowed {
            let pdu = &writes.pdus[std::mem::replace(&mut start, end)..end];
            self.handle_unread(now, controller, (unit, pdu));
        }
        self.traffic(now, controller.cell.number, |it, _| {
            let ingress = &mut it.gate.ingress;
            writes.allowed.iter().for_each(|&(time, ..)| ingress.count_refused(time, 1, 0));
            let config = &it.gate.egress.controllers[controller.slot].config;
            let to = (it.consensus.log(), controller.slot, config);
            for &(time, host, unit, ref pdu) in &writes.forbidden {
                ingress.count_forbidden(time);
                ingress.handle_unread_forbidden(now.instant, to, (host, unit, pdu));
            }
        });
    }

    /// Tells the former holder of a controller's floating address what [has arrived](crate::Event::Adopt).
    pub fn confirm_adoption(&mut self, now: Now, controller: ControllerId, adoption: Adoption) {
        self.traffic(now, controller.cell.number, |it, host| {
            it.gate.addresses.confirm_adoption(host, &it.consensus, controller.slot, adoption)
        });
    }

    /// Whether each of the cell's nodes would do that.
    pub fn hears_of_adoptions(&self, controller: ControllerId) -> bool {
        let cell = self.cells.get(controller.cell.number);
        cell.is_some_and(|it| it.consensus.log().applied().version() >= 8)
    }

    /// Gives the journal all writes and counts that the chains lack, for the node's next process.
    /// Call it last of all, since a later record would take a count's id.
    pub fn keep_the_rest(&mut self, now: Now) {
        for cell in self.cells.numbers() {
            self.traffic(now, cell, |it, host| {
                it.gate.ingress.keep_the_rest(host, it.consensus.log())
            });
        }
    }
}
