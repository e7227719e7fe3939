//! Keeps the demand for reads after an unanswered write alive, when a line or a process is lost.

use qgate_consensus::Consensus;

use super::{Controller, Egress};

impl Controller {
    /// Whether a write to it may still be in transit.
    pub(in crate::gate) fn is_held(&self) -> bool {
        !self.holds.is_empty()
    }

    /// Whether one is held, or has ended without an answer.
    pub(in crate::gate) fn has_unanswered_write(&self) -> bool {
        self.holds.has_trouble()
    }

    /// Whether its line has a write of this process.
    pub(in crate::gate) fn is_sending(&self) -> bool {
        self.permits_out > 0
    }
}

impl Egress {
    /// Asks a controller's new line for the reads that an earlier one may not have seen answered.
    ///
    /// After a restart of all three nodes, only the chain's summary knows of a write that is sealed.
    /// It has only the controller's name, which under another list may have meant any of them.
    pub(crate) fn handle_new_line(&mut self, consensus: &Consensus, slot: usize) {
        let (log, name) = (consensus.log(), self.controllers[slot].config.name.clone());
        for unread in log.applied().unread().filter(|it| log.write_at(it.write.index).is_none()) {
            let layout = log.applied().layout_at(unread.write.index);
            let sure_slot = layout.and_then(|it| self.controllers.slot_under(it, &name));
            if sure_slot.is_none() || unread.is_for(&name) {
                self.controllers[slot].holds.note_unanswered(unread.write, unread.unit);
            }
        }
        self.controllers[slot].holds.handle_elected();
    }
}
