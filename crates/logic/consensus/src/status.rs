//! What a node tells each peer about itself in one cell.
//!
//! A status is a state, not a request, and is sent again whenever it changes. A peer acts on the
//! newest one when its own state allows. So no request is refused for coming a moment too early,
//! and nothing needs a retry timer.

use qgate_chain::WallTime;
use qgate_chain::level::Levels;
use serde::{Deserialize, Serialize};

use crate::journal::PeerRecoveryId;
use crate::report::Past;

/// All that a node tells one peer of itself in one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub(crate) levels: Levels,
    /// The sender's recovery id.
    pub recovery_id: u64,
    pub(crate) term: u64,
    pub(crate) role: Role,
    /// Whether the sender holds a status of the receiver's.
    pub has_yours: bool,
    /// The receiver's recovery id, once the sender has flushed it.
    pub(crate) your_recovery_id: PeerRecoveryId,
    /// The recovery id that the sender holds for the third node.
    pub(crate) thirds_recovery_id: Option<u64>,
    /// The sender has flushed that the third node is lost.
    pub(crate) third_is_lost: bool,
    pub(crate) disk: DiskState,
    /// An operator has told the sender to go on without records that may be lost.
    pub accepts_loss: bool,
    /// What the sender has on record outside its log.
    pub(crate) past: Past,
    pub(crate) loss_note: Option<LossNote>,
    /// Absent between full members, so that their statuses stay short.
    pub(crate) for_recovery: Option<ForRecovery>,
    /// Absent unless the plant lets two nodes go on by themselves.
    pub(crate) evidence: Option<Evidence>,
    /// The sender's process has lately been in a quorum, so it can vouch for the time since.
    pub(crate) is_warm: bool,
    /// How well it would lead.
    pub health: Health,
}

/// What the sender's disk shows of how current it and the receiver's are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// The last that the sender has flushed.
    pub(crate) pulse: Pulse,
    /// The count up to which the sender may have taken part in commits.
    pub(crate) end: u32,
    /// The receiver's last pulse that the sender heard of while both were full members.
    pub(crate) yours: Option<Pulse>,
    /// Something else has changed the sender's files since it last recovered.
    pub(crate) is_touched: bool,
    /// The sender is ready to go on with the receiver alone.
    pub(crate) has_waited: bool,
}

/// A moment in a node's time as a full member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pulse {
    /// The lower half of its recovery id. A disk that was set back counts the same seconds again.
    pub(crate) life: u32,
    pub(crate) count: u32,
}

/// What a node tells a peer that is recovering, or that has missed its recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ForRecovery {
    /// The answer to `Role::Asking`.
    pub(crate) report: Option<RecoveryReport>,
    /// The receiver is the first to join the sender in a position that a move has emptied.
    pub(crate) vacancy: Option<Vacancy>,
    /// The move by which the sender has joined, while the receiver was away.
    pub(crate) joined_in: Option<u64>,
}

/// What a full member with a move's record knew as it let the old node go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vacancy {
    /// The old node's recovery id.
    pub(crate) former_id: u64,
    /// The term in which the member's log ended.
    pub(crate) term: u64,
}

/// What is known of a node's disk, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum DiskState {
    /// It has lost nothing, and holds the cell's chain, as far as anyone can tell.
    Whole,
    /// It seems whole, but its files are copies, which may be old.
    Copy,
    /// It is empty or damaged, or holds another chain.
    Partial,
}

/// How far the note of an accepted loss has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LossNote {
    /// The chain may lack it.
    Owed,
    /// The sender leads, and has committed one in its term.
    Committed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    /// First round of recovery: asks both peers to accept its new recovery id.
    Joining,
    /// Second round: asks for their terms and logs.
    Asking {
        round: u64,
    },
    /// Copies the best log.
    Copying,
    /// Has a leader, or waits for the candidate that it voted for.
    Follower {
        votes_for_you: bool,
    },
    /// Has neither. A node becomes a candidate only if a peer says this too.
    PreCandidate(LogEnd),
    Candidate(LogEnd),
    /// If it's handing over to the receiver, this is the end of its log.
    Leader {
        succeed_at: Option<LogEnd>,
    },
    Halted,
}

/// The end of a log. The greater of two is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    pub term: u64,
    pub len: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecoveryReport {
    pub round: u64,
    pub end: LogEnd,
    /// The sender was a full member at the time, so its log held all that it had ever promised.
    pub is_active: bool,
}

/// How good a leader a node would make. No promise depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The sender's place in the order of succession.
    pub rank: u8,
    /// The state of the node itself.
    pub fitness: Fitness,
    /// The state of its links.
    pub connectivity: Connectivity,
    /// Whether its own cable loses or delays packets.
    pub cable: Cable,
    /// A commit would take [too long](crate::Slowness) there.
    pub is_slow: bool,
    /// Whether it has a leader to send requests to.
    pub has_leader: bool,
    /// The sender hears the third node, which has no leader.
    pub bridges: bool,
    /// The sender can't hold the cell's source address at present.
    pub lacks_source: bool,
    /// When an operator took the cell out of its stations' way, if it still is on the sender.
    pub released_since: Option<WallTime>,
    /// When a release began that the sender's chain shows no end of.
    pub release_noted_since: Option<WallTime>,
    /// When the sender's chain last says that a release ended.
    pub release_ended_at: Option<WallTime>,
    /// The controllers that the sender failed to reach while it led.
    pub unreached: ControllerSet,
    /// Of those that the leader can't reach, the ones that the sender can.
    pub reached: ControllerSet,
}

/// The state of a node's own machine, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    /// Its flushes have stalled of late.
    SlowDisk,
    /// It's stopping, or giving up the cell.
    Leaving,
    /// Its flushes take longer than an election allows. It may lead on, but would hardly win.
    Sluggish,
    /// Nothing speaks against it.
    Fit,
}

/// How well a node is connected to its two peers, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Connectivity {
    /// It lacks a peer.
    Partial,
    /// It reaches both peers.
    Both,
    /// Both links are likely to stay up.
    Steady,
}

/// What a node's links say of its own cable, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cable {
    /// Both of its links keep losing packets, or both are slow.
    Bad,
    /// There is too little evidence either way.
    Doubtful,
    /// One of its links has lost nothing for a minute.
    Sound,
}

/// Controllers by their place in the plant file. Past 64 they share bits, which at worst moves
/// the lead less well.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerSet(u64);

impl Status {
    /// Whether its sender may be one of two nodes that serve the cell.
    pub(crate) fn may_be_in_a_quorum(&self) -> bool {
        matches!(self.role, Role::Follower { .. } | Role::Leader { .. })
    }
}

impl Role {
    pub(crate) fn is_recovering(self) -> bool {
        matches!(self, Self::Joining | Self::Asking { .. } | Self::Copying)
    }

    pub(crate) fn is_active(self) -> bool {
        !self.is_recovering() && self != Self::Halted
    }

    pub(crate) fn is_leader(self) -> bool {
        matches!(self, Self::Leader { .. })
    }
}

impl ControllerSet {
    /// Whether it has the controller at this place in the plant file.
    pub fn contains(self, place: usize) -> bool {
        self.intersects(Self::from_iter([place]))
    }

    /// Whether the two have any in common.
    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// How many it has.
    pub fn count(self) -> u32 {
        self.0.count_ones()
    }
}

impl FromIterator<usize> for ControllerSet {
    fn from_iter<I: IntoIterator<Item = usize>>(places: I) -> Self {
        Self(places.into_iter().fold(0, |set, place| set | 1 << (place % 64)))
    }
}
