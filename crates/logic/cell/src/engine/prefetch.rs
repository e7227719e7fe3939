//! Starts loading the state that a batch of inputs will use, so that the waits for memory overlap.
//!
//! Each pass follows one more pointer than the last. None of them changes anything.

use qgate_consensus::wire::Item;
use qgate_consensus::{CellNumber, Journal, PeerId};

use super::Engine;
use crate::config::ControllerId;
use crate::host::Input;
use crate::wire::Message;

impl<J: Journal> Engine<J> {
    /// Starts loading a controller's cell. It's the first pass before any request of that controller.
    pub fn prefetch_cell(&self, controller: ControllerId) {
        self.cells.prefetch(controller.cell.number, Input::Request);
    }

    /// The second pass, for a request from a station.
    pub fn prefetch_for_station(&self, ControllerId { cell, slot }: ControllerId) {
        let Some(replica) = self.cells.get(cell.number) else { return };
        replica.gate.ingress.prefetch_buffers(&self.host);
        if replica.consensus.is_leader() {
            replica.consensus.prefetch_buffers();
            replica.gate.controllers().prefetch(slot);
        } else {
            replica.gate.controllers().prefetch_config(slot);
        }
    }

    /// The second pass, for a controller's line.
    pub fn prefetch_for_line(&self, ControllerId { cell, slot }: ControllerId) {
        let Some(replica) = self.cells.get(cell.number) else { return };
        replica.gate.controllers().prefetch(slot);
        qgate_prefetch::prefetch(&replica.gate.addresses);
    }

    /// The third pass for that line.
    pub fn prefetch_queue(&self, ControllerId { cell, slot }: ControllerId) {
        let Some(replica) = self.cells.get(cell.number) else { return };
        replica.gate.controllers().prefetch_queue(slot);
        replica.gate.egress.prefetch_buffers();
    }

    /// Both passes for the cells that are about to count a copy of a record.
    pub(super) fn prefetch_for_copies<I>(&self, cells: impl Fn() -> I)
    where
        I: Iterator<Item = CellNumber>,
    {
        cells().for_each(|cell| self.cells.prefetch(cell, Input::Record));
        let replicas = cells().filter_map(|cell| self.cells.get(cell));
        replicas.for_each(|replica| replica.consensus.prefetch_buffers());
    }

    /// The first pass for an item of `peer`'s packet.
    pub(super) fn prefetch_item(&self, peer: PeerId, item: &Item<'_, Message<'_>>) {
        let (theirs, input) = match *item {
            Item::Log(theirs, _) => (theirs, Input::Record),
            Item::User(theirs, Message::Outcome { .. }) => (theirs, Input::Outcome),
            Item::User(theirs, _) => (theirs, Input::Request),
            _ => return,
        };
        self.host.link(peer).names.ours(theirs).inspect(|&cell| self.cells.prefetch(cell, input));
    }

    /// The second.
    pub(super) fn prefetch_item_buffers(&self, peer: PeerId, item: &Item<'_, Message<'_>>) {
        let (Item::Log(theirs, _) | Item::User(theirs, _)) = *item else { return };
        let cell = self.host.link(peer).names.ours(theirs);
        let Some(replica) = cell.and_then(|cell| self.cells.get(cell)) else { return };
        let (consensus, gate) = (&replica.consensus, &replica.gate);
        match item {
            Item::Log(..) => consensus.prefetch_buffers(),
            Item::User(_, Message::Propose(proposal)) => {
                consensus.prefetch_buffers();
                gate.controllers().prefetch(proposal.slot);
            }
            Item::User(_, Message::Poll(poll) | Message::LastingPoll(poll)) => {
                gate.controllers().prefetch(poll.slot)
            }
            Item::User(_, Message::Outcome { .. }) => gate.egress.prefetch_buffers(),
            Item::User(_, Message::WriteReply { .. }) => {
                gate.egress.prefetch_buffers();
                gate.ingress.prefetch_buffers(&self.host);
            }
            _ => gate.ingress.prefetch_buffers(&self.host),
        }
    }
}
