//! The leader's rules.

use super::state::{Message, Queued, Records, Role, Service, State};
use super::{Flaw, Stream};
use crate::{NodeIndex, others};

impl State {
    /// Appends a record, and sends it in the stream or in the cell's own message.
    pub(super) fn append(&mut self, leader: NodeIndex) {
        let memory = &mut self.nodes[leader].memory;
        let (term, index) = (memory.term, memory.log.len());
        memory.log.push(self.terms.len() as u8);
        self.terms.push(term);
        let records = self.records(leader, index);
        for peer in others(leader) {
            match self.nodes[leader].downstream(peer, term).expect("it leads").service {
                Service::None => {}
                Service::Detached => self.send(leader, peer, Message::Append(records)),
                Service::Attached => {
                    let committed = self.nodes[leader].committed();
                    self.put_entry(leader, peer, Some(Records { committed, ..records }));
                }
            }
        }
    }

    pub(super) fn put_entry(&mut self, from: NodeIndex, to: NodeIndex, record: Option<Records>) {
        let link = &mut self.links[from][to];
        let position = link.next_position;
        link.next_position += 1;
        link.awaited.push_back(Queued { position, end: record.map(|it| (it.term, it.log.len())) });
        link.messages.push_back(Message::Entry { position, record });
    }

    pub(super) fn handle_fetch(&mut self, leader: NodeIndex, peer: NodeIndex, term: u8) {
        if let Some(follower) = self.nodes[leader].downstream(peer, term) {
            follower.service = Service::Detached;
            self.send(leader, peer, Message::Append(self.records(leader, 0)));
        }
    }

    pub(super) fn handle_ack(&mut self, leader: NodeIndex, peer: NodeIndex, term: u8, len: u8) {
        if let Some(follower) = self.nodes[leader].downstream(peer, term) {
            follower.acked = follower.acked.max(len);
            follower.service = Service::Attached;
        }
    }

    pub(super) fn handle_acknowledge(
        &mut self,
        leader: NodeIndex,
        peer: NodeIndex,
        (from, until): (u8, u8),
        rules: &Stream,
    ) {
        let committed = self.committed.len();
        let awaited = &mut self.links[leader][peer].awaited;
        while let Some(entry) = awaited.pop_front_if(|entry| entry.position < until) {
            let Some((term, len)) = entry.end else { continue };
            let Some(follower) = self.nodes[leader].downstream(peer, term) else { continue };
            if entry.position >= from || rules.has(Flaw::CountsGaps) {
                follower.acked = follower.acked.max(len);
            }
        }
        self.count_copies(leader, rules);
        self.failed_over |= self.committed.len() > committed && self.nodes[leader].memory.term > 1;
    }

    /// The cell's own commit rule: any two flushed copies, once they end in a record of this term.
    pub(super) fn count_copies(&mut self, leader: NodeIndex, rules: &Stream) {
        let node = self.nodes[leader];
        let Role::Leader(followers, committed) = node.role else { return };
        let mut copies = followers.map(|follower| follower.acked);
        let is_one_detached =
            others(leader).iter().any(|&peer| followers[peer].service != Service::Attached);
        let own = if is_one_detached && rules.has(Flaw::CountsUnflushed) {
            node.memory
        } else {
            node.disk
        };
        copies[leader] = own.log.len();
        copies.sort_unstable();
        if self.position(node.memory.log.prefix(copies[1])).0 == node.memory.term {
            self.nodes[leader].role = Role::Leader(followers, committed.max(copies[1]));
            self.commit(leader, copies[1]);
        }
    }

    fn records(&self, leader: NodeIndex, from: u8) -> Records {
        let node = self.nodes[leader];
        Records { term: node.memory.term, from, log: node.memory.log, committed: 0 }
    }
}
