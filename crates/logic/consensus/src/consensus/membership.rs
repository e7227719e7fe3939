//! Moving a cell to other nodes, one at a time.
//!
//! A move is the replacement of a machine, under a new name. It therefore needs no joint quorums:
//!
//! 1. The old node stops guarding the cell.
//! 2. The leader appends a record that puts the new node in the old one's position. From there on,
//!    a commit needs both nodes that stay, so each of them holds the whole log.
//! 3. Each node that learns of the commit revokes the old node's id, and turns to the new node.
//! 4. The new node [recovers](super::recovery) from both, like any node with an empty disk.
//!    If one of them fails just then, the old node [speaks in its place](super::succession).
//!
//! Names only say where messages go. Votes and acknowledgements count by recovery id, so a node that
//! hasn't heard of a move is no more dangerous than a replaced machine that wakes.

use qgate_chain::{Members, Origin, Record, Summary};
use qgate_types::{PEERS, PeerId, PeerIndex, third};

use super::{Change, Consensus};
use crate::host::Host;
use crate::journal::PeerRecoveryId;
use crate::report::{MoveError, Phase};
use crate::status::{Connectivity, Fitness};

impl Consensus {
    /// The cell's nodes, as far as this node knows them to be committed. It may not be among them.
    pub fn members(&self) -> &Members {
        &self.members
    }

    /// Sets this node's place in the order of succession.
    pub fn set_rank(&mut self, rank: u8) {
        self.rank = rank;
    }

    /// Has the lead move elsewhere, since this node is about to stop guarding the cell.
    pub fn begin_leaving(&mut self) {
        (self.is_leaving, self.is_yielding) = (true, true);
    }

    /// The same, since this node is stopping. It goes on taking the cell's requests.
    pub fn begin_yielding(&mut self) {
        self.is_yielding = true;
    }

    /// Whether this node is giving away its work in this cell, for either reason.
    pub fn is_yielding(&self, host: &Host) -> bool {
        self.is_yielding || host.is_leaving
    }

    /// Whether [`Self::begin_leaving`] has been called.
    pub fn is_leaving(&self) -> bool {
        self.is_leaving
    }

    /// How fit this node is to lead this cell.
    pub fn fitness(&self, host: &Host) -> Fitness {
        host.fitness().min(if self.is_yielding { Fitness::Leaving } else { Fitness::Fit })
    }

    /// Appends the record that puts `new` in the position of `old`, as the leader.
    pub fn replace_member(
        &mut self,
        host: &mut Host,
        old: &str,
        new: &str,
    ) -> Result<(), MoveError> {
        let is_member = |name: &str| self.members.nodes.iter().any(|node| node == name);
        if !is_member(old) || is_member(new) {
            return Err(MoveError::OtherMembers(self.members.nodes.join(", ")));
        }
        if !self.is_open_in(self.term()) {
            return Err(MoveError::NotLeader);
        }
        let logged = self.tip().and_then(Summary::members);
        if logged.is_some_and(|it| it.since > self.members.since) {
            return Err(MoveError::UnderWay);
        }
        let has_left = |&peer: &PeerIndex| {
            self.peer_name(host, peer) == old
                && (self.peers[peer].status.is_none() || !self.is_alive(host, peer))
        };
        let leaver = PEERS.into_iter().find(has_left);
        let stayer = third(leaver.ok_or_else(|| MoveError::HasNotLeft(old.to_owned()))?);
        // Only these two disks can commit the record, and nothing takes it back.
        let committed = self.log().commit_len();
        if self.possible_successor(host, stayer).is_none() || self.peers[stayer].acked < committed {
            return Err(MoveError::Behind(self.peer_name(host, stayer).to_owned()));
        } else if self.storage.flushed_len() < committed {
            return Err(MoveError::Behind(host.identity.name.clone()));
        }
        let members = self.members.nodes.clone();
        let nodes = members.each_ref().map(|node| if node == old { new } else { node });
        self.propose_members(host, nodes, self.members.since.saturating_add(1));
        Ok(())
    }

    /// Has a new leader log the last move again, if a restore has lost its record. Each node would
    /// otherwise take it, at every start, for a move that it has missed.
    pub(super) fn restate_members(&mut self, host: &mut Host) {
        let Members { nodes, since } = self.members.clone();
        if since > self.tip().and_then(Summary::members).map_or(0, |it| it.since) {
            self.propose_members(host, nodes.each_ref().map(String::as_str), since);
        }
    }

    /// The record is never proposed again, so it stands outside this process's sequence. Its own
    /// `sequence` gives its place among the moves.
    fn propose_members(&mut self, host: &mut Host, nodes: [&str; 3], sequence: u64) {
        let (origin, time) = (Origin { incarnation: host.draw(), sequence }, host.now.wall);
        self.propose_record(host, &Record::Members { origin, time, nodes });
    }

    /// Acts on a move that this node's own log shows to be committed.
    pub(super) fn follow_members(&mut self, host: &mut Host) {
        let logged = self.log().applied().members();
        if let Some(logged) = logged.filter(|logged| logged.since > self.members.since) {
            self.handle_members(host, logged.clone());
        }
        if self.storage.ballot().flags.has_missed_move
            && self.log().applied().members() == Some(&self.members)
        {
            self.storage.change_ballot(host, |ballot| ballot.flags.has_missed_move = false);
        }
    }

    /// Takes the word of the log, a peer or the roster that a move is committed.
    pub fn handle_members(&mut self, host: &mut Host, members: Members) {
        if members.since <= self.members.since {
            return;
        }
        let has_record = self.phase() == Phase::Active
            && (self.log().len() > members.since || self.log().tip().members() == Some(&members));
        let peers = peers_among(host, &members.nodes);
        (self.members, self.inheritance, self.emptied) = (members, None, None);
        self.changes.push_back(Change::Moved);
        // A node that was replaced has nothing to do but wait for its cell to be removed.
        let Some(peers) = peers else { return };
        let is_new = |&peer: &PeerIndex| self.peer_name(host, peer) != host.link(peers[peer]).name;
        let replaced: Vec<_> = PEERS.into_iter().filter(is_new).collect();
        // A newcomer that joined without this node knows by its id whether it is the cell's machine.
        // But after a restart, this node can't tell whether it has admitted one already.
        let may_miss_it =
            self.phase() == Phase::Active && !self.storage.ballot().flags.has_missed_move;
        let is_current = (has_record || may_miss_it) && replaced.len() == 1;
        if is_current && !has_record {
            self.storage.change_ballot(host, |ballot| ballot.flags.has_missed_move = true);
        }
        self.emptied = is_current.then(|| self.emptied(replaced[0])).flatten();
        for &peer in &replaced {
            self.changes.push_back(Change::Relinked { peer, old: self.peer_id(peer) });
            self.set_link(peer, peers[peer]);
            self.resynchronise(peer);
            self.leaders.retain(|&(_, leader)| leader != peer);
            let recovery_id =
                if is_current { PeerRecoveryId::Vacant } else { PeerRecoveryId::Unknown };
            self.set_peer_recovery_id(host, peer, recovery_id);
        }
        if !is_current && !replaced.is_empty() && self.phase() != Phase::Halted {
            self.begin_recovery(host, true);
        }
    }

    /// The old node of an uncommitted move, if only that one reaches both nodes that must commit it.
    pub fn only_committer(&self, host: &Host) -> Option<PeerIndex> {
        let next = self.tip()?.members().filter(|it| it.since > self.members.since)?;
        let leaves =
            |&peer: &PeerIndex| next.nodes.iter().all(|it| it != self.peer_name(host, peer));
        let leaver = PEERS.into_iter().find(leaves)?;
        let reaches_both =
            self.possible_successor(host, leaver)?.connectivity >= Connectivity::Both;
        (reaches_both && !self.is_alive(host, third(leaver))).then_some(leaver)
    }

    /// How much of this leader's log each node has flushed, leaving out one that is being replaced.
    pub(super) fn copies(&self, host: &Host) -> [u64; 3] {
        let copies = [self.storage.flushed_len(), self.peers[0].acked, self.peers[1].acked];
        let logged = self.tip().and_then(Summary::members);
        let Some(next) = logged.filter(|it| it.since >= self.members.since) else { return copies };
        let names = [&*host.identity.name, self.peer_name(host, 0), self.peer_name(host, 1)];
        let stays = |node: usize| next.nodes.iter().any(|name| name == names[node]);
        std::array::from_fn(|node| if stays(node) { copies[node] } else { 0 })
    }
}

/// The members that a cell starts with: those of its log, or else `configured` in order of name.
pub(super) fn first_members(
    host: &mut Host,
    logged: Option<&Members>,
    mut configured: [String; 3],
) -> (Members, [PeerId; 2]) {
    configured.sort();
    let candidates = logged.cloned().into_iter().chain([Members { nodes: configured, since: 0 }]);
    let mut usable = candidates.filter_map(|it| Some((peers_among(host, &it.nodes)?, it)));
    let (peers, members) = usable.next().expect("a cell is this node and two others");
    (members, peers)
}

/// The two other nodes in order of position, if `nodes` are this one and two others.
fn peers_among(host: &mut Host, nodes: &[String; 3]) -> Option<[PeerId; 2]> {
    let others: Vec<_> = nodes.iter().filter(|node| **node != host.identity.name).collect();
    match others[..] {
        [first, second] if first != second => Some([host.peer(first), host.peer(second)]),
        _ => None,
    }
}
