//! The records that a node makes outside the gate, such as those of passed connections.

use qgate_chain::{Origin, Passage, Record};
use qgate_consensus::{CellId, Consensus};

use super::Gate;
use crate::host::Host;

impl Gate {
    pub(crate) fn cell_id(&self) -> CellId {
        self.cell.id
    }

    /// Keeps a record for the chain, and gives its id, unless there is no room.
    pub(crate) fn keep_record<'a>(
        &mut self,
        host: &mut Host,
        make: impl FnOnce(Origin) -> Record<'a>,
    ) -> Option<Origin> {
        self.ingress.keep_record(host, make)
    }

    /// As the leader, ends a passage that its log still has unchanged. The record is never offered
    /// to another leader, whose log may have a renewal.
    pub(crate) fn close_lost(&mut self, host: &mut Host, consensus: &mut Consensus, lost: Passage) {
        if consensus.is_open_in(consensus.term())
            && consensus.tip().is_some_and(|tip| tip.passages().contains(&lost))
            && !self.ingress.relay.has_outgoing()
        {
            let origin = host.origin(self.ingress.relay.take_sequence());
            consensus.propose_record(host, &Record::Closed(lost.lost(origin)));
        }
    }
}
