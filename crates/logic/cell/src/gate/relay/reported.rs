//! How far this node's stations have been handed their replies, and what its peers know of that.
//! They need it to recognise resends if this node is lost.

use qgate_consensus::{CellKey, PeerIndex};

use crate::host::Host;

pub(in crate::gate) struct Reported {
    cell: CellKey,
    /// The stations have been handed the replies to all writes below this sequence.
    below: u64,
    /// How much of that each peer has been told.
    told: [u64; 2],
    /// Whether the cell is on the host's list of those whose mark may have moved.
    is_listed: bool,
}

impl Reported {
    pub(super) fn new(cell: CellKey, first_sequence: u64) -> Self {
        Self { cell, below: first_sequence, told: [0; 2], is_listed: false }
    }

    /// Has the mark worked out again when the node next sends its replies.
    pub(in crate::gate) fn invalidate(&mut self, host: &mut Host) {
        if !std::mem::replace(&mut self.is_listed, true) {
            host.replied.push(self.cell.number);
        }
    }

    /// The mark so far, from which the next is worked out.
    pub(super) fn begin_update(&mut self) -> u64 {
        self.is_listed = false;
        self.below
    }

    pub(in crate::gate) fn advance(&mut self, below: u64) {
        self.below = self.below.max(below);
    }

    pub(in crate::gate) fn has_news_for(&self, peer: PeerIndex) -> bool {
        self.told[peer] < self.below
    }

    pub(in crate::gate) fn take_news_for(&mut self, peer: PeerIndex) -> Option<u64> {
        (std::mem::replace(&mut self.told[peer], self.below) < self.below).then_some(self.below)
    }

    pub(in crate::gate) fn tell_again(&mut self, peer: PeerIndex) {
        self.told[peer] = 0;
    }
}
