//! The follower's rules.

use std::mem;

use super::state::{Fate, Message, Records, Role, State, Upstream};
use super::{Flaw, Stream};
use crate::{NodeIndex, others};

impl State {
    pub(super) fn follow(&mut self, index: NodeIndex, leader: NodeIndex) {
        let term = self.nodes[leader].memory.term;
        self.enter_term(index, term);
        let upstream = Upstream { leader, term, matched: None, acked: None };
        self.nodes[index].role = Role::Follower(upstream);
        self.send(index, leader, Message::Fetch { term });
    }

    pub(super) fn enter_term(&mut self, index: NodeIndex, term: u8) {
        if mem::replace(&mut self.nodes[index].memory.term, term) != term {
            self.settle_entries(index, |_| Fate::Refused);
        }
    }

    pub(super) fn flush(&mut self, index: NodeIndex) {
        self.nodes[index].disk = self.nodes[index].memory;
        self.settle_entries(index, Fate::Flushed);
    }

    pub(super) fn handle_append(&mut self, index: NodeIndex, leader: NodeIndex, sent: Records) {
        let node = &mut self.nodes[index];
        if !node.follows(leader, sent.term) {
            return;
        }
        let (common, len) = (node.memory.log.matched(&sent.log), node.memory.log.len());
        if common < sent.from {
            if self.set_matched(index, None).is_some() {
                self.send(index, leader, Message::Fetch { term: sent.term });
            }
            return;
        }
        if common < sent.log.len() {
            node.memory.log = sent.log;
            if common < len {
                self.settle_entries(index, |_| Fate::Refused);
            }
        }
        self.set_matched(index, Some(sent.log.len()));
    }

    pub(super) fn handle_entry(
        &mut self,
        index: NodeIndex,
        leader: NodeIndex,
        position: u8,
        record: Option<Records>,
        rules: &Stream,
    ) {
        let fate = record.map_or(Fate::Neighbours, |it| self.take_entry(index, leader, it, rules));
        if record.is_none() && rules.has(Flaw::SharedCommit) {
            let upstream = self.nodes[index].upstream().filter(|it| it.leader == leader);
            self.commit(index, upstream.and_then(|it| it.matched).unwrap_or(0));
        }
        self.links[leader][index].unanswered.push_back((position, fate));
    }

    /// Acknowledges the entries at the head of the queue that are flushed.
    pub(super) fn answer(&mut self, index: NodeIndex, leader: NodeIndex, rules: &Stream) {
        while let Some(&(position, fate)) = self.links[leader][index].unanswered.front() {
            let is_covered = match fate {
                Fate::Unflushed(_) if !rules.has(Flaw::AcknowledgesUnflushed) => return,
                Fate::Refused => rules.has(Flaw::AcknowledgesRefused),
                _ => true,
            };
            self.links[leader][index].unanswered.pop_front();
            if let (Fate::Flushed(len), Role::Follower(upstream)) =
                (fate, &mut self.nodes[index].role)
            {
                upstream.acked = upstream.acked.map(|acked| acked.max(len));
            }
            if is_covered {
                self.cover(index, leader, position);
            }
        }
    }

    /// Sends the cell's own `Ack`, if one is due.
    pub(super) fn ack(&mut self, index: NodeIndex) {
        let node = &mut self.nodes[index];
        let Role::Follower(upstream) = &mut node.role else { return };
        let Upstream { leader, term, matched: Some(matched), acked } = *upstream else { return };
        let len = matched.min(node.disk.log.matched(&node.memory.log));
        if term <= node.disk.term && Some(len) > acked {
            upstream.acked = Some(len);
            self.send(index, leader, Message::Ack { term, len });
        }
    }

    /// Appends an entry's record, or refuses it. An entry has no hash to check.
    fn take_entry(
        &mut self,
        index: NodeIndex,
        leader: NodeIndex,
        sent: Records,
        rules: &Stream,
    ) -> Fate {
        let node = &mut self.nodes[index];
        let follows = node.follows(leader, sent.term);
        let Some(upstream) = node.upstream() else { return Fate::Refused };
        let is_next = node.memory.log.len() == sent.from
            && (upstream.matched == Some(sent.from) || rules.has(Flaw::NextByLength));
        let is_taken = is_next && (follows || rules.has(Flaw::TakesOldTerm));
        if is_taken {
            node.memory.log.push(sent.log.ids()[usize::from(sent.from)]);
            self.set_matched(index, Some(sent.log.len()));
        } else if follows {
            self.send(index, leader, Message::Fetch { term: sent.term });
        }
        if is_taken || rules.has(Flaw::CommitsRefused) {
            self.commit(index, sent.committed);
        }
        if is_taken { Fate::Unflushed(sent.log.len()) } else { Fate::Refused }
    }

    /// Adds a position to the last range if that is still on its way, or else starts one.
    fn cover(&mut self, index: NodeIndex, leader: NodeIndex, position: u8) {
        match self.links[index][leader].messages.back_mut() {
            Some(Message::Acknowledge { until, .. }) if *until == position => *until += 1,
            _ => {
                let range = Message::Acknowledge { from: position, until: position + 1 };
                self.send(index, leader, range);
            }
        }
    }

    /// Settles the fate of this cell's unflushed entries, in the streams of both peers.
    fn settle_entries(&mut self, index: NodeIndex, settled: fn(u8) -> Fate) {
        for peer in others(index) {
            for (_, fate) in &mut self.links[peer][index].unanswered {
                if let Fate::Unflushed(len) = *fate {
                    *fate = settled(len);
                }
            }
        }
    }

    /// Returns the length that was matched before.
    fn set_matched(&mut self, index: NodeIndex, matched: Option<u8>) -> Option<u8> {
        let Role::Follower(upstream) = &mut self.nodes[index].role else { return None };
        mem::replace(&mut upstream.matched, matched)
    }
}
