//! What a node needs to know in order to be restarted or upgraded while its cells run.

use qgate_consensus::{CellId, Journal, Now, Phase};

use super::Engine;

impl<J: Journal> Engine<J> {
    /// Says that the data folder is durably marked with `level`, so that no older program runs on it.
    pub fn set_confirmed_level(&mut self, now: Now, level: u16) {
        self.set_time(now);
        self.host.confirmed_level = level;
        self.review_all();
    }

    /// The highest level among its cells.
    pub fn level_of_cells(&self) -> u16 {
        self.cells.iter().map(|it| it.consensus.log().applied().version()).max().unwrap_or(0)
    }

    /// The levels of the peers that it has heard, once for each cell.
    pub fn levels_of_peers(&self) -> Vec<qgate_chain::level::Levels> {
        self.cells.iter().flat_map(|it| it.consensus.levels_of_peers()).collect()
    }

    /// Whether this node is a full member of a cell, and its copy has reached a record of this
    /// process, such as the note of its start. It then has all that was committed while it was away.
    pub fn has_caught_up(&self, cell: CellId) -> Option<bool> {
        let consensus = &self.cells.find(cell)?.consensus;
        let has_own_record = consensus.log().applied().has_reached(self.host.origin(0));
        Some(consensus.phase() == Phase::Active && has_own_record)
    }
}

#[test]
fn messages_keep_their_bytes() {
    qgate_examples::freeze_postcard!("message", crate::wire::Message<'_>);
    qgate_examples::freeze_postcard!("proposal", crate::wire::Proposal<'_>);
}
