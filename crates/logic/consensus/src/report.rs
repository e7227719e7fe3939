//! What an operator is told of a cell's state, and of an order that was refused.

use serde::{Deserialize, Serialize};

/// A node's part in a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Its disk may be old, so it relays requests but neither votes nor acknowledges.
    Recovering,
    /// A full member.
    Active,
    /// It has seen a chain that contradicts its own, and only relays.
    Halted,
}

/// Why a commit takes too long at one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slowness {
    /// It stands still again and again.
    Stalls,
    /// Even its quicker link takes too long.
    Links,
    /// Its flushes have stalled of late.
    Disk,
}

/// The last word of a full member that has left its cell, for the node that takes its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parting {
    /// It has promised nothing in a later term.
    pub term: u64,
    /// The id under which it made its promises.
    pub recovery_id: u64,
}

/// What is on record of a cell outside its log. Of several nodes' accounts, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Past {
    /// It may have had a chain.
    Unknown,
    /// It has had none.
    New,
    /// It has had one, whatever its disks hold.
    HasRun,
}

/// What two nodes wait for before they go on without the third.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestartWait {
    /// The plant's time for that. Once it is up, only a peer that still hears the third, or has
    /// been given a longer time, keeps them.
    Time {
        /// Rounded up.
        seconds_left: u64,
    },
    /// The third node or an operator, since one disk may not be current.
    Evidence {
        /// Whose disk it is.
        node: String,
        /// What speaks against it.
        doubt: Doubt,
    },
}

/// Why two nodes can't take a disk for current. The plainest reason comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// It is empty or damaged, or holds another chain.
    Incomplete,
    /// Its files were copied, restored or otherwise changed.
    Touched,
    /// The plant didn't have the setting when this node last took part.
    NoTrail,
    /// It is older than the other node remembers it.
    SetBack,
    /// Its node ran on after the two had lost touch.
    RanOn,
    /// The other node remembers it from before or after another recovery.
    Unmet,
}

/// Why a node won't accept that a peer, or a part of the chain, is lost.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeclareError {
    /// The node is not one of this node's two peers in the cell.
    #[error("{0} is not a peer of this node in the cell")]
    NotAPeer(String),
    /// The node is running.
    #[error("{0} is answering, so it isn't lost; stop it first")]
    Alive(String),
    /// The other survivor can't be asked.
    #[error("{0} isn't answering either, and a cell needs two nodes; start it first")]
    NoSurvivor(String),
    /// Records that only the lost node held may be gone.
    #[error("{0} has an empty, old or damaged disk, so committed records may be lost")]
    SurvivorBehind(String),
    /// This survivor is recovering, and its disk may be older than it seems.
    #[error(
        "{0} has restarted, and nothing shows that its data folder is the newest that it had; bring \
         back the missing node, or add --accept-loss to go on with what the folder holds"
    )]
    Unvouched(String),
    /// The cell isn't waiting for an operator to accept a loss.
    #[error("the cell isn't waiting for a loss to be accepted")]
    NothingLost,
}

/// Why a node won't replace a member of a cell, or not yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MoveError {
    /// The old node isn't a member, or the new one is.
    #[error("the cell is on {0}")]
    OtherMembers(String),
    /// Only the leader can do it.
    #[error("it doesn't lead the cell")]
    NotLeader,
    /// The last replacement isn't committed.
    #[error("a replacement is under way")]
    UnderWay,
    /// The old node still guards the cell, so it may have requests in hand.
    #[error("{0} hasn't left the cell")]
    HasNotLeft(String),
    /// The other node that stays must hold the whole log.
    #[error("{0} is silent or behind")]
    Behind(String),
}
