//! When three empty disks may begin a chain.
//!
//! They look the same in a new cell and in one that has lost everything, so the evidence comes from
//! outside the log. A chain begins only if some node knows the cell to be new and none knows
//! better, and only once its first leader has put on record that the cell is new no longer.

use qgate_types::PEERS;

use super::Consensus;
use crate::report::{Past, Phase};

impl Consensus {
    /// Says what is on record outside the log. A user that keeps no such record has only new cells.
    pub fn set_past(&mut self, past: Past) {
        self.past = Some(past);
    }

    /// Whether the cell has a chain or is ready to begin one, so that [`Past::HasRun`] is due.
    ///
    /// Two full members are two whole disks, so that word can't hold up the birth itself.
    pub fn has_begun(&self) -> bool {
        let has_peer = PEERS.into_iter().any(|peer| self.member(peer).is_some());
        self.log().len() > 0 || self.phase() == Phase::Active && has_peer
    }

    pub(super) fn past(&self) -> Past {
        self.past.unwrap_or(Past::New)
    }

    /// Whether empty disks have lost nothing, since nothing commits before the first election.
    pub(super) fn is_new(&self) -> bool {
        let peers = self.witnesses().filter_map(|peer| self.known(peer));
        let all = peers.map(|it| (it.term, it.past)).chain([(self.term(), self.past())]);
        self.members.since == 0 && all.max() == Some((0, Past::New))
    }

    /// Whether this node, as the leader, would begin a chain of which it has left no mark.
    pub(super) fn awaits_mark(&self) -> bool {
        self.log().len() == 0 && self.past.is_some_and(|past| past != Past::HasRun)
    }
}
