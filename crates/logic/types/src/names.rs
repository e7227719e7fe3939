//! The names of cells and peers.

use qgate_chain::Hash;
use serde::{Deserialize, Serialize};

/// Names a cell to callers, to peers and on disk. It derives from the cell's name, so it
/// doesn't change when other cells come and go.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CellId(#[serde(with = "postcard::fixint::le")] pub u64);

/// A cell's place in one engine, and its short name in that engine's packets. None is reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CellNumber(pub u32);

/// Both names of a cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CellKey {
    /// For callers and the disk.
    pub id: CellId,
    /// For the engine and its packets.
    pub number: CellNumber,
}

/// Another node, as one engine numbers its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub usize);

/// One of a cell's two other nodes: 0 or 1, in the order of their names. A node that a move
/// brings in takes the index of the one that it replaces.
pub type PeerIndex = usize;

/// Both of them.
pub const PEERS: [PeerIndex; 2] = [0, 1];

impl CellId {
    /// The id of the cell with this name.
    pub fn of(name: &str) -> Self {
        Self(Hash::ZERO.link(name.as_bytes()).tag())
    }
}

/// The cell's third node, seen from the link to `peer`.
pub fn third(peer: PeerIndex) -> PeerIndex {
    1 - peer
}
