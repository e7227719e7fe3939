//! Where one cell's chain is and has been, and the orders that move it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The nodes that hold a cell's chain. Each node's copy only ever moves forward, so any two merge.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    /// Their names. A move puts the new node in the old one's position.
    pub nodes: [String; 3],
    /// Rises with each move, from 0. It's the index of the record that named these nodes, unless a
    /// restore had set the chain back behind an earlier one.
    pub since: u64,
    /// The nodes that have left, each with the index of the record that replaced it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub former: BTreeMap<String, u64>,
}

/// What `qgate move` asks of one node. It's safe to repeat, except for [`MoveStep::Inherit`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveOrder {
    /// The cell.
    pub cell: String,
    /// Where the cell is, as far as any node has told the command. The node checks this with others.
    pub placement: Placement,
    /// What the node is to do besides.
    pub step: MoveStep,
}

/// A node's part in one step of a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MoveStep {
    /// Guard the cell if it's a member, even after [`Self::Leave`].
    Stay,
    /// Check that it could take the cell on.
    Prepare,
    /// Show that it can flush and connect, and then do as for [`Self::Stay`].
    Prove {
        /// The nodes to connect to.
        peers: Vec<String>,
    },
    /// Check that the new node's old copy of the chain begins its own, and do as for [`Self::Stay`].
    Compare {
        /// How many records that copy has.
        len: u64,
        /// The start of their hash.
        tag: u64,
    },
    /// Hand the cell over and stop guarding it, until a reload or a restart.
    Leave,
    /// As the leader, put one node in the place of another that has left.
    Replace {
        /// The member.
        old: String,
        /// Its replacement.
        new: String,
    },
    /// Having left, take the order's placement for final, and answer with a last word. A full
    /// member must have that placement's record, committed or not.
    Retire {
        /// The term in which that member's log ends.
        logged_term: u64,
    },
    /// As the new node, take that word. Two processes that both had it could each join one peer.
    Inherit {
        /// The old node's last term.
        term: u64,
        /// Its recovery id.
        recovery_id: u64,
    },
}

impl Placement {
    /// These nodes from record `since` on, with nothing known of earlier ones.
    pub fn new(nodes: [String; 3], since: u64) -> Self {
        Self { nodes, since, former: BTreeMap::new() }
    }

    /// Whether `node` holds the chain.
    pub fn has(&self, node: &str) -> bool {
        self.nodes.iter().any(|member| member == node)
    }

    /// Takes in all that `other` knows.
    pub fn merge(&mut self, mut other: Self) {
        if other.since > self.since {
            std::mem::swap(self, &mut other);
        }
        for (node, until) in other.former {
            let known = self.former.entry(node).or_default();
            *known = until.max(*known);
        }
        // A node that the newer one doesn't know of left with the newest record at the latest.
        for node in other.nodes.into_iter().filter(|_| other.since < self.since) {
            let known = self.former.entry(node).or_default();
            *known = if *known > other.since { *known } else { self.since };
        }
        self.former.retain(|node, _| !self.nodes.contains(node));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on(nodes: [&str; 3], since: u64) -> Placement {
        Placement::new(nodes.map(String::from), since)
    }

    #[test]
    fn merging_keeps_the_newest_nodes_and_when_each_other_left() {
        let mut known = on(["a", "b", "c"], 0);
        for step in [on(["d", "b", "c"], 10), on(["d", "a", "c"], 20), on(["d", "e", "c"], 30)] {
            known.merge(step);
        }
        let mut stale = on(["a", "b", "c"], 0);
        stale.merge(known.clone());
        known.merge(on(["a", "b", "c"], 0));
        assert_eq!(known, stale);
        assert_eq!(known.nodes, ["d", "e", "c"]);
        assert_eq!(known.former, [("a".into(), 30), ("b".into(), 20)].into());
    }
}
