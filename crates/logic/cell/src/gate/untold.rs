//! Tells the peers about the writes that went wrong lately. A peer may have been away, and may be
//! the next to lead or to get a resend.
//!
//! After an overload that can be a thousand writes in each of many cells, so they go out a piece at
//! a time.

use qgate_consensus::{CellKey, PeerIndex, wire};

use crate::wire::Message;

/// Small, so that during a failover no cell's status waits long behind other cells' lists.
const PIECE_BYTES: usize = 4 << 10;
const NOTHING: u64 = u64::MAX;

/// For each peer, the log index from which on it has yet to be told of one list of writes.
pub(super) struct Untold([u64; 2]);

impl Untold {
    pub(super) fn new() -> Self {
        Self([NOTHING; 2])
    }

    /// Has `peers` told the whole list again.
    pub(super) fn restart(&mut self, peers: impl IntoIterator<Item = PeerIndex>) {
        peers.into_iter().for_each(|peer| self.0[peer] = 0);
    }

    /// Has both peers told the list again from `index` on.
    pub(super) fn rewind(&mut self, index: u64) {
        self.0 = self.0.map(|from| from.min(index));
    }

    /// The index from which on `peer` has yet to be told.
    pub(super) fn first(&self, peer: PeerIndex) -> u64 {
        self.0[peer]
    }

    pub(super) fn has_any(&self, peer: PeerIndex) -> bool {
        self.0[peer] != NOTHING
    }

    /// Writes the next piece. `list_from` gives the list from an index on, in the order of the log.
    pub(super) fn write<'a, L: Iterator<Item = (u64, Message<'a>)>>(
        &mut self,
        cell: CellKey,
        peer: PeerIndex,
        out: &mut Vec<u8>,
        list_from: impl FnOnce(u64) -> L,
    ) {
        if !self.has_any(peer) {
            return;
        }
        let limit = out.len() + PIECE_BYTES;
        for (index, message) in list_from(std::mem::replace(&mut self.0[peer], NOTHING)) {
            if out.len() >= limit {
                self.0[peer] = index;
                return;
            }
            wire::put_message(out, cell, &message);
        }
    }
}
