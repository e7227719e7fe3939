//! The change from one source address to another.
//!
//! A handshake from the new address ends no connection from the old one. So every node keeps the
//! old one until the chain has given it up, and a leader gives it up only once no write from there
//! can still arrive.

use std::collections::BTreeSet;

use qgate_chain::Summary;

use super::exemptions;
use crate::gate::Controllers;

#[derive(Default)]
pub(super) struct Change {
    /// The slots whose earlier connections this leader has ended with a handshake.
    superseded: BTreeSet<usize>,
    pub(super) stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Stage {
    #[default]
    None,
    /// Writes go on from the old address, since one to the controller in this slot is unresolved.
    AwaitsProof(usize),
    /// No more do, and some are in flight.
    Closing,
    Closed,
}

impl Change {
    pub(super) fn handle_handshake(&mut self, controllers: &Controllers, slot: usize) {
        if !controllers[slot].is_held() {
            self.superseded.insert(slot);
        }
    }

    /// Notes that this node doesn't lead. A successor may have heard of no write that it has yet to
    /// send, so a closed address stays closed.
    pub(super) fn follow(&mut self) {
        self.superseded.clear();
        if matches!(self.stage, Stage::AwaitsProof(_)) {
            self.stage = Stage::None;
        }
    }

    /// Moves on, on a leader whose chain has an address that its plant file has replaced.
    pub(super) fn advance(&mut self, chain: &Summary, controllers: &Controllers) {
        let is_exempt = |slot: usize| {
            exemptions::latest(chain, &controllers[slot].config.device)
                .is_some_and(|it| it.is_exempt)
        };
        let users = || controllers.slots().filter(|&slot| !is_exempt(slot));
        // A hold also ends when its time is up, which proves nothing.
        let lacks_proof = |&slot: &usize| {
            let it = &controllers[slot];
            let is_proved = self.superseded.contains(&slot) && it.reach.is_up();
            let is_open = it.holds.has_trouble() && controllers.wants_line(slot) && !is_proved;
            !it.is_sending() && (it.is_held() || is_open)
        };
        self.stage = match users().find(lacks_proof) {
            Some(slot) => Stage::AwaitsProof(slot),
            None if users().any(|slot| controllers[slot].is_sending()) => Stage::Closing,
            None => Stage::Closed,
        };
    }

    pub(super) fn stops_writes(&self) -> bool {
        matches!(self.stage, Stage::Closing | Stage::Closed)
    }
}
