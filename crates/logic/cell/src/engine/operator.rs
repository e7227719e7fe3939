//! What an operator sees, and the orders that one can give.

use std::time::Duration;

use qgate_chain::{Summary, WallTime, WriteRef};
use qgate_consensus::{CellId, CellKey, DeclareError, Journal, Now};

use super::Engine;
use crate::replica::Replica;
use crate::report::CellStatus;

impl<J: Journal> Engine<J> {
    /// This node's view of a cell.
    pub fn cell_status(&self, cell: CellId) -> Option<CellStatus> {
        Some(self.cells.find(cell)?.status(&self.host))
    }

    /// The fold of the records of a cell that this node has applied. They are committed, but a few more may be.
    pub fn applied(&self, cell: CellId) -> Option<&Summary> {
        Some(self.cells.find(cell)?.consensus.log().applied())
    }

    /// Whether a cell serves no poll here, because this node may have missed a revision.
    pub fn may_have_missed_revision(&self, cell: CellId) -> bool {
        self.cells
            .find(cell)
            .is_some_and(|it| it.gate.revisions.awaits_peers(&self.host, &it.consensus))
    }

    /// Takes an administrator's word that the revision which this node runs is the newest.
    pub fn confirm_revision(&mut self, now: Now, cell: CellId) {
        self.control(now, cell, |replica, _| replica.gate.revisions.confirm());
    }

    /// Leaves to the peers each floating address at which this node could serve nothing. Call it
    /// whenever the cell has been given a revision.
    pub fn review_addresses(&mut self, now: Now, cell: CellId) {
        self.control(now, cell, |Replica { gate, .. }, _| {
            let (revisions, controllers) = (&gate.revisions, &gate.egress.controllers);
            gate.addresses
                .shun(|slot| revisions.is_astray(&controllers[slot].config, controllers.listed()));
        });
    }

    /// Both names of a cell.
    pub fn cell_key(&self, id: CellId) -> Option<CellKey> {
        Some(CellKey { id, number: self.cells.number_of(id)? })
    }

    /// The newest record of a cell that this node knows to be committed.
    pub fn last_committed(&self, cell: CellId) -> Option<WriteRef> {
        self.cells.find(cell)?.consensus.log().last_committed()
    }

    /// Refuses a cell's further writes until [`Self::set_released`]. Says whether releasing it
    /// now would cost no answer.
    pub fn close_cell(&mut self, now: Now, cell: CellId) -> bool {
        self.control(now, cell, |replica, host| replica.close(host)).unwrap_or(true)
    }

    /// Says since when this node has released a cell, if it has. A peer that recovers must hear that.
    pub fn set_released(&mut self, now: Now, cell: CellId, since: Option<WallTime>) {
        self.control(now, cell, |replica, host| replica.set_released(host, since));
    }

    /// The cells whose peers said, while this node recovered, since when they are released. They
    /// connect to no controller, and the caller should release them too.
    pub fn releases_heard(&self) -> Vec<(CellId, WallTime)> {
        self.cells.iter().filter_map(Replica::release_heard).collect()
    }

    /// Whether it guards any cell.
    pub fn has_cells(&self) -> bool {
        self.cells.iter().next().is_some()
    }

    /// Lets two nodes declare the third lost by themselves once they have waited this long for it,
    /// if their disks give the evidence. Call it before any cell is added, or that evidence is erased.
    pub fn set_restart_with_two_after(&mut self, after: Option<Duration>) {
        self.host.base.restart_with_two_after = after;
    }

    /// Says whether [`Self::declare_lost`] would succeed, and changes nothing.
    pub fn check_lost(
        &self,
        cell: CellId,
        node: &str,
        accept_loss: bool,
    ) -> Result<(), DeclareError> {
        let replica =
            self.cells.find(cell).ok_or_else(|| DeclareError::NotAPeer(node.to_owned()))?;
        replica.consensus.check_lost(&self.host.base, node, accept_loss).map(drop)
    }

    /// Accepts an operator's word that a peer is gone for good. Both survivors must be told.
    pub fn declare_lost(
        &mut self,
        now: Now,
        cell: CellId,
        node: &str,
        accept_loss: bool,
    ) -> Result<(), DeclareError> {
        self.control(now, cell, |it, host| it.consensus.declare_lost(host, node, accept_loss))
            .unwrap_or_else(|| Err(DeclareError::NotAPeer(node.to_owned())))
    }

    /// Accepts an operator's word that a cell is to go on without what its two
    /// [incomplete disks](CellStatus::incomplete_disks) held. One of those two nodes must be told.
    /// Each node that is told puts a note in the chain, so tell all three.
    pub fn accept_loss(&mut self, now: Now, cell: CellId) -> Result<(), DeclareError> {
        self.control(now, cell, |replica, host| replica.consensus.accept_loss(host))
            .unwrap_or(Err(DeclareError::NothingLost))
    }
}
