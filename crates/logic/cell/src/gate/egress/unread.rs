//! Keeps the demand for reads after an unanswered write alive, when a line or a process is lost.

use qgate_consensus::{Consensus, Instant};

use super::{Controller, Egress};
use crate::dispatch::Dispatch;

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
        self.new_lines.insert(slot);
    }

    /// What a controller's line must do before it takes another write.
    pub(super) fn next_demand(
        &mut self,
        now: Instant,
        consensus: &Consensus,
        slot: usize,
    ) -> Option<Dispatch> {
        let chain = consensus.tip().unwrap_or(consensus.log().applied());
        let Controller { config, queue, holds, .. } = &mut self.controllers[slot];
        if !chain.is_empty() && self.new_lines.remove(&slot) && chain.has_unknown_past(&config.name)
        {
            return Some(Dispatch::ProbeAny);
        }
        let demand = holds.next_dispatch(now)?;
        let queued_from = queue.first_write().map_or(u64::MAX, |it| it.write.index);
        let sent = chain.unread().filter(|it| it.write.index < queued_from);
        match (demand, sent.filter(|it| it.is_for(&config.name)).max_by_key(|it| it.write)) {
            (Dispatch::Probe { unit }, Some(newest)) if newest.silences => {
                Some(Dispatch::ProbeListener { unit })
            }
            (demand, _) => Some(demand),
        }
    }
}
