//! What a node asks of an address, and what it is told about it.

use crate::Trouble;

/// What this node wants of an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Claim {
    /// Nothing.
    #[default]
    None,
    /// To hold it if no other node does.
    StandIn {
        /// The node's place among the cell's three. Of two stand-ins, the first stays.
        rank: u8,
    },
    /// To hold it at once.
    Holder {
        /// Grows from each holder to the next.
        epoch: u64,
    },
}

/// Whether this node could hold an address.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Readiness {
    /// It is finding out whether another host has the address.
    #[default]
    Probing,
    /// It could.
    Ready,
    /// Other software has assigned the address to this machine.
    Assigned,
    /// It can't.
    Unable(Trouble),
}

/// How one address stands on this node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    /// Whether this node could hold it.
    pub readiness: Readiness,
    /// Whether this node answers for it.
    pub is_held: bool,
    /// Whether it's held, and the controllers have heard so or have had their chance.
    pub is_introduced: bool,
    /// What the operator should know, even if the node holds the address all the same.
    pub trouble: Option<Trouble>,
}
