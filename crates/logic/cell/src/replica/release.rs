//! A release lives in each node's folder, so a node whose disk may be old or empty asks its peers.

use qgate_consensus::{CellId, PEERS, Phase};

use super::Replica;

/// Whether an operator has taken the cell out of its stations' way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Release {
    None,
    /// The peers say so, and this node has yet to act on it.
    Heard,
    Applied,
}

impl Replica {
    /// The cell's id, if it has only heard of its release.
    pub(crate) fn release_heard(&self) -> Option<CellId> {
        (self.release == Release::Heard).then_some(self.key.id)
    }

    /// One peer isn't enough, since it may only have missed the end of a release.
    pub(super) fn hear_of_release(&mut self) {
        let consensus = &self.consensus;
        let mut witnesses = PEERS.into_iter().filter(|&peer| consensus.lost_peer() != Some(peer));
        if self.release == Release::None
            && consensus.phase() == Phase::Recovering
            && witnesses.all(|peer| consensus.known(peer).is_some_and(|it| it.health.is_released))
        {
            self.release = Release::Heard;
        }
    }
}
