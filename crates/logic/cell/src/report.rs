//! What the engine tells operators.

use qgate_chain::DropReason;
use qgate_consensus::{Phase, RestartWait};
use serde::{Deserialize, Serialize};

use crate::RevisionRef;

/// One node's view of one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellStatus {
    /// This node's part in the cell.
    pub phase: Phase,
    /// The leader, if this node is it or hears it.
    pub leader: Option<String>,
    /// Whether a write that arrived at this node now could commit.
    pub writable: bool,
    /// The highest term seen.
    pub term: u64,
    /// How many records this node knows to be committed.
    pub committed: u64,
    /// The start of the last one's hash, which tells the cell's chain from one that it has abandoned.
    #[serde(default)]
    pub committed_tag: Option<u64>,
    /// How many records it holds.
    pub len: u64,
    /// On the leader, how many records each peer has yet to acknowledge.
    pub lag: Vec<(String, u64)>,
    /// On the leader, the peers that couldn't take over from it at once.
    #[serde(default)]
    pub behind: Vec<String>,
    /// The level of the records that this node knows to be committed.
    #[serde(default)]
    pub level: u16,
    /// The peers that this node can't exchange packets with.
    pub silent: Vec<String>,
    /// The peer that an operator declared lost, until it comes back.
    pub lost: Option<String>,
    /// The nodes whose disks are empty or damaged, if they are two or more, or else all, if none
    /// has a whole original. The cell then waits until an operator accepts a loss.
    #[serde(default)]
    pub incomplete_disks: Vec<String>,
    /// Some of those are only copies, which may have lost nothing.
    #[serde(default)]
    pub waits_on_copies: bool,
    /// What keeps this node and one peer from going on by themselves, if the plant allows that.
    #[serde(default)]
    pub restart_wait: Option<RestartWait>,
    /// Whether this node stalls so much more than its peers that it gives them the cell's work.
    #[serde(default)]
    pub keeps_stalling: bool,
    /// Whether it does so because both of its links are slow, and theirs isn't.
    #[serde(default)]
    pub is_distant: bool,
    /// The peers to which its round trips take too long for a commit.
    #[serde(default)]
    pub slow_links: Vec<String>,
    /// The controllers that this node failed to reach in the last minute.
    pub unreached: Vec<String>,
    /// The last revision of the plant that this node knows the chain to have.
    #[serde(default)]
    pub revision: Option<RevisionRef>,
    /// One whose rules this node lacks, and would need in order to lead.
    #[serde(default)]
    pub wanted_revision: Option<RevisionRef>,
    /// Whether a revision that changes its ports waits for the last of its nodes.
    #[serde(default)]
    pub awaits_third_node: bool,
    /// What has happened here since the process started.
    pub counters: Counters,
}

/// Counts of what one node did for one cell. Summed over the three nodes, they count each
/// event once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Writes that arrived from this node's stations.
    pub writes: u64,
    /// Polls that arrived from this node's stations.
    pub polls: u64,
    /// Of those polls, how many got no answer.
    pub polls_unanswered: u64,
    /// Answers that were kept back from stations without ids, since those may have given up.
    #[serde(default)]
    pub withheld: u64,
    /// Of those writes, how many there was no room to log, so that the chain only counts them.
    pub refused: u64,
    /// Writes that this node forwarded.
    pub forwarded: u64,
    /// Of this node's stations' writes, how many were dropped, in the order of [`DropReason::ALL`].
    /// The chain has a record of each, except that it only counts a flood of denied ones.
    #[serde(with = "drop_counts")]
    pub dropped: [u64; DropReason::ALL.len()],
    /// Writes that this node marked as in doubt.
    pub in_doubt: u64,
    /// Writes that this node sent in time, and that their controllers acknowledged too late.
    #[serde(default)]
    pub late: u64,
    /// Late writes that, as this node found while it led, a later write may have overtaken.
    #[serde(default)]
    pub overtaken: u64,
    /// Resends that this node answered from the log.
    pub resends: u64,
    /// Terms that this node has led.
    pub terms_led: u64,
    /// Times that it handed the lead over by plan.
    pub handovers: u64,
}

/// Counts by [`DropReason`], as a list that releases with other reasons can read too.
pub mod drop_counts {
    use qgate_chain::DropReason;
    use serde::{Deserialize, Deserializer, Serializer};

    type DropCounts = [u64; DropReason::ALL.len()];

    /// Writes the counts as a list.
    pub fn serialize<S: Serializer>(counts: &DropCounts, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(counts)
    }

    /// Takes a missing count for zero, and ignores one for an unknown reason.
    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<DropCounts, D::Error> {
        let counts = Vec::deserialize(input)?;
        Ok(std::array::from_fn(|reason| counts.get(reason).copied().unwrap_or(0)))
    }
}
