//! Changes to the plant.

use qgate_consensus::{CellId, Journal, Now};

use super::Engine;
use crate::{CellRevision, Rulebook};

impl<J: Journal> Engine<J> {
    /// Says that this node runs a plant file that is no revision.
    pub fn run_files(&mut self, now: Now, cell: CellId, files: Box<dyn Rulebook>) {
        self.control(now, cell, |replica, _| replica.gate.revisions.hold_files(files));
    }

    /// Says that this node has a revision on its disk, and runs it.
    pub fn run_revision(&mut self, now: Now, cell: CellId, revision: Box<dyn CellRevision>) {
        self.control(now, cell, |replica, host| {
            replica.gate.revisions.hold(&replica.consensus, revision, true);
            replica.post_listing(host);
        });
    }

    /// Gives a cell its [wanted](crate::CellStatus::wanted_revision) revision, to judge writes by.
    pub fn consult_revision(&mut self, now: Now, cell: CellId, revision: Box<dyn CellRevision>) {
        self.control(now, cell, |it, _| it.gate.revisions.hold(&it.consensus, revision, false));
    }
}
