//! Keeps the demand for reads after an unanswered write alive, when a line or a process is lost.

use qgate_consensus::Consensus;

use super::{Controller, Egress};

impl Egress {
    /// Asks a controller's new line for the reads that an earlier one may not have seen answered.
    ///
    /// After a restart of all three nodes, only the chain's summary knows of a write that is sealed.
    pub(crate) fn handle_new_line(&mut self, consensus: &Consensus, slot: usize) {
        let (log, Controller { config, holds, .. }) =
            (consensus.log(), &mut self.controllers[slot]);
        for unread in log.applied().unread().filter(|it| it.is_for(&config.name)) {
            if log.write_at(unread.write.index).is_none() {
                holds.note_unanswered(unread.write, unread.unit);
            }
        }
        holds.handle_elected();
    }
}
