//! The state of the stream's model.

use std::collections::VecDeque;

use crate::model::node::{Log, Position};
use crate::{NODES, NodeIndex, others};

pub(super) type Node = crate::model::node::Node<Role, Stored>;

/// The three nodes, the links between them, and what an onlooker has seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) nodes: [Node; 3],
    /// By sender, and then by receiver.
    pub(super) links: [[Link; 3]; 3],
    /// The term of every record ever appended, by its id.
    pub(super) terms: Vec<u8>,
    pub(super) elections: u8,
    pub(super) neighbours: u8,
    pub(super) faults: u8,
    /// The longest log that any node has committed.
    pub(super) committed: Log,
    pub(super) forked: bool,
    pub(super) failed_over: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Stored {
    pub(super) term: u8,
    pub(super) log: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Role {
    /// It copies from no one.
    #[default]
    Idle,
    Follower(Upstream),
    /// With what it knows of each follower, by node, and the length that it has committed.
    Leader([Downstream; 3], u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Upstream {
    pub(super) leader: NodeIndex,
    pub(super) term: u8,
    /// How much of this log is known to equal the leader's.
    pub(super) matched: Option<u8>,
    /// The length in the cell's own last `Ack`.
    pub(super) acked: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Downstream {
    pub(super) service: Service,
    pub(super) acked: u8,
}

/// How a follower gets new records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Service {
    /// It has not asked, in this term and session.
    #[default]
    None,
    /// In the cell's own messages, until its next `Ack`.
    Detached,
    /// In the stream.
    Attached,
}

/// One direction of a session, with the stream that goes that way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Link {
    pub(super) messages: VecDeque<Message>,
    pub(super) next_position: u8,
    /// The sender's queue of entries that await an answer.
    pub(super) awaited: VecDeque<Queued>,
    /// The receiver's queue of entries to answer, by position.
    pub(super) unanswered: VecDeque<(u8, Fate)>,
}

/// What has become of an entry at its receiver, with the length of the log that it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Fate {
    /// It is another cell's.
    Neighbours,
    Unflushed(u8),
    Flushed(u8),
    /// It was never taken, or its cell has changed term or been truncated since.
    Refused,
}

/// An entry, as its sender remembers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Queued {
    pub(super) position: u8,
    /// The term and the length of the log that it ends, or nothing if it is another cell's.
    pub(super) end: Option<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Message {
    Fetch {
        term: u8,
    },
    Append(Records),
    Ack {
        term: u8,
        len: u8,
    },
    /// One record of this cell, or else one of another.
    Entry {
        position: u8,
        record: Option<Records>,
    },
    /// Acknowledges `from..until`, and none of the earlier positions that are still open.
    Acknowledge {
        from: u8,
        until: u8,
    },
}

/// The records of `log` from index `from`. Those before it stand for the hash that they link to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Records {
    pub(super) term: u8,
    pub(super) from: u8,
    pub(super) log: Log,
    /// The leader's commit, which only entries carry here.
    pub(super) committed: u8,
}

impl State {
    /// Node 0 leads, and both followers are attached.
    pub(super) fn initial() -> Self {
        let mut followers = [Downstream::default(); 3];
        for peer in others(0) {
            followers[peer] = Downstream { service: Service::Attached, acked: 0 };
        }
        let upstream = Upstream { leader: 0, term: 1, matched: Some(0), acked: Some(0) };
        let stored = Stored { term: 1, log: Log::default() };
        let nodes = NODES.map(|index| {
            let role =
                if index == 0 { Role::Leader(followers, 0) } else { Role::Follower(upstream) };
            Node { role, memory: stored, disk: stored }
        });
        Self { nodes, ..Self::default() }
    }

    pub(super) fn position(&self, log: Log) -> Position {
        (log.ids().last().map_or(0, |&id| self.terms[usize::from(id)]), log.len())
    }

    pub(super) fn send(&mut self, from: NodeIndex, to: NodeIndex, message: Message) {
        self.links[from][to].messages.push_back(message);
    }

    pub(super) fn commit(&mut self, index: NodeIndex, len: u8) {
        let log = self.nodes[index].memory.log.prefix(len);
        self.forked |= log.matched(&self.committed) < log.len().min(self.committed.len());
        if log.len() > self.committed.len() {
            self.committed = log;
        }
    }

    /// How many disks hold all that is committed.
    pub(super) fn copies(&self) -> usize {
        self.nodes.iter().filter(|node| self.has_committed(node.disk.log)).count()
    }

    /// Whether a leader lacks a record that was committed in an earlier term, and so will replace it.
    pub(super) fn has_forgetful_leader(&self) -> bool {
        self.nodes.iter().any(|node| {
            node.leads()
                && node.memory.term > self.position(self.committed).0
                && !self.has_committed(node.memory.log)
        })
    }

    fn has_committed(&self, log: Log) -> bool {
        log.ids().starts_with(self.committed.ids())
    }
}

impl Node {
    pub(super) fn leads(&self) -> bool {
        matches!(self.role, Role::Leader(..))
    }

    pub(super) fn committed(&self) -> u8 {
        if let Role::Leader(_, committed) = self.role { committed } else { 0 }
    }

    pub(super) fn upstream(&self) -> Option<Upstream> {
        let Role::Follower(upstream) = self.role else { return None };
        Some(upstream)
    }

    pub(super) fn follows(&self, leader: NodeIndex, term: u8) -> bool {
        self.upstream().is_some_and(|upstream| (upstream.leader, upstream.term) == (leader, term))
    }

    /// What it knows of a follower, if it leads in that term.
    pub(super) fn downstream(&mut self, peer: NodeIndex, term: u8) -> Option<&mut Downstream> {
        let Role::Leader(followers, _) = &mut self.role else { return None };
        (term == self.memory.term).then(|| &mut followers[peer])
    }
}
