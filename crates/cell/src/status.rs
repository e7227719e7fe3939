//! What a node tells each peer about itself in one cell.
//!
//! A status is a state, not a request, and is sent again whenever it changes. A peer acts on the
//! newest one when its own state allows. So no request is refused for coming a moment too early,
//! and nothing needs a retry timer.

use serde::{Deserialize, Serialize};

use crate::journal::Life;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Status {
    pub(crate) life: u64,
    pub(crate) term: u64,
    pub(crate) stance: Stance,
    /// Whether the sender holds a status of the receiver's.
    pub(crate) has_yours: bool,

    /// The receiver's life, once the sender has flushed it.
    pub(crate) your_life: Life,
    /// The life that the sender holds for the third node.
    pub(crate) thirds_life: Option<u64>,
    /// The sender has flushed that the third node is lost.
    pub(crate) third_is_lost: bool,
    /// See `Ballot::whole`.
    pub(crate) whole: bool,
    /// The answer to [`Stance::Asking`].
    pub(crate) report: Option<Report>,

    /// The sender's place in the order of succession.
    pub(crate) rank: u8,
    pub(crate) fitness: Fitness,
    pub(crate) company: Company,
    pub(crate) has_leader: bool,
    /// The sender hears the third node, which has no leader.
    pub(crate) bridges: bool,
    /// The controllers that the sender failed to reach while it led.
    pub(crate) unreached: ControllerSet,
    /// Of those that the leader can't reach, the ones that the sender can.
    pub(crate) reached: ControllerSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stance {
    /// First round of recovery: asks both peers to take on its new life.
    Joining,
    /// Second round: asks for their terms and logs.
    Asking {
        round: u64,
    },
    /// Copies the best log.
    Copying,
    /// Has a leader, or waits for the candidate that it voted for.
    Following {
        votes_for_you: bool,
    },
    /// Has neither. This is the pre-vote: a node stands only if a peer says this too.
    Seeking(Position),
    /// Asks for votes.
    Standing(Position),
    /// Leads. If it's handing over to the receiver, this is the end of its log.
    Leading {
        succeed_at: Option<Position>,
    },
    Halted,
}

/// The end of a log. The greater of two is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub(crate) term: u64,
    pub(crate) len: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) round: u64,
    pub(crate) position: Position,
}

/// How good a leader a node would make, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Fitness {
    SlowDisk,
    Leaving,
    Fit,
}

/// How well a node is connected to its two peers, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Company {
    Partial,
    Both,
    /// Both links are likely to stay up.
    Steady,
}

/// Controllers by their place in the plant file. Past 64 they share bits, which at worst moves
/// the lead less well.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ControllerSet(u64);

impl Stance {
    pub(crate) fn is_recovering(self) -> bool {
        matches!(self, Self::Joining | Self::Asking { .. } | Self::Copying)
    }

    pub(crate) fn is_active(self) -> bool {
        !self.is_recovering() && self != Self::Halted
    }

    pub(crate) fn is_leading(self) -> bool {
        matches!(self, Self::Leading { .. })
    }
}

impl ControllerSet {
    pub(crate) fn insert(&mut self, place: usize) {
        self.0 |= 1 << (place % 64);
    }

    pub(crate) fn contains(self, place: usize) -> bool {
        self.0 & (1 << (place % 64)) != 0
    }

    pub(crate) fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub(crate) fn len(self) -> u32 {
        self.0.count_ones()
    }
}
