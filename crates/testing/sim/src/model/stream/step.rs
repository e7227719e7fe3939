//! The steps of the stream's model, and when each is possible.

use std::mem;

use super::state::{Downstream, Message, Records, Role, State};
use super::{Flaw, Stream};
use crate::{NODES, NodeIndex, others};

/// Something that a node does or suffers. With two nodes, the first is the one that acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Appends a record, and sends it to each follower that has asked.
    Append(NodeIndex),
    /// Puts another cell's record in its stream to the peer.
    AppendForNeighbour(NodeIndex, NodeIndex),
    /// Handles the peer's next message.
    Receive(NodeIndex, NodeIndex),
    /// Flushes its term and its log.
    Flush(NodeIndex),
    /// Wins a new term with the peer's vote.
    Win(NodeIndex, NodeIndex),
    /// Hears that the peer leads, and asks it for the log.
    Follow(NodeIndex, NodeIndex),
    /// Stops following, as when its disk is full or it begins a recovery.
    Leave(NodeIndex),
    /// Loses what is on its way to and from the peer, and starts a new session with it.
    Reconnect(NodeIndex, NodeIndex),
    /// Loses all that it hadn't flushed, and its sessions.
    Crash(NodeIndex),
}

impl Step {
    pub(super) fn all() -> impl Iterator<Item = Self> {
        use Step::{Append, AppendForNeighbour, Crash, Flush, Follow, Leave};
        use Step::{Receive, Reconnect, Win};
        NODES.into_iter().flat_map(|index| {
            let alone = [Append, Flush, Leave, Crash].map(|step| step(index));
            let paired = [AppendForNeighbour, Receive, Win, Follow, Reconnect];
            let paired = others(index).map(|peer| paired.map(|step| step(index, peer)));
            alone.into_iter().chain(paired.into_iter().flatten())
        })
    }
}

impl State {
    pub(super) fn allows(&self, step: Step, rules: &Stream) -> bool {
        let (nodes, may_fail) = (&self.nodes, self.faults < rules.faults);
        let position = |index: NodeIndex| self.position(nodes[index].memory.log);
        match step {
            Step::Append(index) => nodes[index].leads() && self.terms.len() < rules.records.into(),
            Step::AppendForNeighbour(index, _) => {
                self.neighbours < rules.neighbours && nodes[index].leads()
            }
            Step::Receive(index, peer) => !self.links[peer][index].messages.is_empty(),
            Step::Flush(index) => nodes[index].disk != nodes[index].memory,
            Step::Win(index, peer) => {
                // Nodes 1 and 2 start alike, so half of the first elections mirror the others.
                let is_mirror = self.elections == 0 && (index == 2 || (index, peer) == (0, 2));
                self.elections < rules.elections && !is_mirror && position(index) >= position(peer)
            }
            Step::Follow(index, peer) => {
                let term = nodes[peer].memory.term;
                nodes[peer].leads()
                    && term >= nodes[index].memory.term
                    && !nodes[index].follows(peer, term)
            }
            Step::Leave(index) => may_fail && nodes[index].upstream().is_some(),
            Step::Reconnect(index, peer) => may_fail && index < peer,
            Step::Crash(_) => may_fail,
        }
    }

    /// Takes a step that [`Self::allows`].
    pub(super) fn take(&mut self, step: Step, rules: &Stream) {
        match step {
            Step::Append(index) => self.append(index),
            Step::AppendForNeighbour(index, peer) => {
                self.neighbours += 1;
                self.put_entry(index, peer, None);
            }
            Step::Receive(index, peer) => self.receive(index, peer, rules),
            Step::Flush(index) => self.flush(index),
            Step::Win(index, peer) => self.win(index, peer, rules),
            Step::Follow(index, peer) => self.follow(index, peer),
            Step::Leave(index) => self.nodes[index].role = Role::Idle,
            Step::Reconnect(index, peer) => self.reconnect(index, peer, rules),
            Step::Crash(index) => self.crash(index, rules),
        }
        self.faults +=
            u8::from(matches!(step, Step::Leave(_) | Step::Reconnect(..) | Step::Crash(_)));
        NODES.into_iter().for_each(|index| self.react(index, rules));
    }

    /// Does what a node could also put off. The delay of its messages stands for that.
    fn react(&mut self, index: NodeIndex, rules: &Stream) {
        self.count_copies(index, rules);
        others(index).into_iter().for_each(|peer| self.answer(index, peer, rules));
        self.ack(index);
        // States that differ only in messages that will be ignored, or in numbering, are one.
        let own_term = self.nodes[index].memory.term;
        for peer in others(index) {
            let link = &mut self.links[peer][index];
            link.messages.retain(|message| match *message {
                Message::Fetch { term }
                | Message::Ack { term, .. }
                | Message::Append(Records { term, .. }) => term >= own_term,
                Message::Entry { .. } | Message::Acknowledge { .. } => true,
            });
            if link.awaited.is_empty() {
                link.next_position = 0;
            }
        }
    }

    fn receive(&mut self, index: NodeIndex, peer: NodeIndex, rules: &Stream) {
        match self.links[peer][index].messages.pop_front().expect("a message is on its way") {
            Message::Fetch { term } => self.handle_fetch(index, peer, term),
            Message::Append(records) => self.handle_append(index, peer, records),
            Message::Ack { term, len } => self.handle_ack(index, peer, term, len),
            Message::Entry { position, record } => {
                self.handle_entry(index, peer, position, record, rules);
            }
            Message::Acknowledge { from, until } => {
                self.handle_acknowledge(index, peer, (from, until), rules);
            }
        }
    }

    fn win(&mut self, index: NodeIndex, voter: NodeIndex, rules: &Stream) {
        self.elections += 1;
        for node in [index, voter] {
            self.enter_term(node, 1 + self.elections);
            self.flush(node);
        }
        self.nodes[index].role = Role::Leader(Default::default(), 0);
        if !(rules.has(Flaw::AttachedAcrossVote) && self.nodes[voter].upstream().is_some()) {
            self.follow(voter, index);
        }
    }

    fn reconnect(&mut self, one: NodeIndex, other: NodeIndex, rules: &Stream) {
        for (index, peer) in [(one, other), (other, one)] {
            let old = mem::take(&mut self.links[index][peer]);
            if rules.has(Flaw::QueueOutlivesSession) {
                self.links[index][peer].awaited = old.awaited;
            }
            match &mut self.nodes[index].role {
                Role::Leader(followers, _) => {
                    followers[peer] =
                        Downstream { acked: followers[peer].acked, ..Default::default() };
                }
                Role::Follower(upstream) if upstream.leader == peer => {
                    self.nodes[index].role = Role::Idle;
                }
                _ => {}
            }
        }
    }

    fn crash(&mut self, index: NodeIndex, rules: &Stream) {
        let node = &mut self.nodes[index];
        (node.role, node.memory) = (Role::Idle, node.disk);
        others(index).into_iter().for_each(|peer| self.reconnect(index, peer, rules));
    }
}
