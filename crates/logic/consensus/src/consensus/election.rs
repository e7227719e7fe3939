//! Terms, votes and handovers.
//!
//! The rules for voting are Raft's. Who stands is decided without random waits: nodes that lack a
//! leader tell each other where their logs end, and each works out the same winner from that.
//!
//! In a handover the leader stops appending and names a successor, which stands as soon as it has
//! the whole log.

use std::cmp::Reverse;

use qgate_chain::{Hash, Record};
use qgate_types::{Instant, PEERS, PeerIndex, RETRY_GAP};

use super::{Change, Consensus, Lead, State};
use crate::host::Host;
use crate::journal::Vote;
use crate::report::Phase;
use crate::status::{Connectivity, Fitness, Health, LogEnd, Role, Status};

/// Each election that runs out of time doubles the time for the next, this many times at most.
const DOUBLINGS_MAX: u32 = 6;
/// A peer that has flushed all but this many records can take over at once.
const LAG_MAX: u64 = 2048;

/// A node that has no leader.
#[derive(Clone, Copy)]
struct PreCandidate<'a> {
    name: &'a str,
    fitness: Fitness,
    is_slow: bool,
    end: LogEnd,
    rank: u8,
}

enum Prospects {
    /// No peer would vote for this node.
    None,
    /// It could win, but another would make a better leader.
    SecondBest,
    Best,
}

impl Consensus {
    /// The peer that leads and can be reached, with its term. A full member follows only the
    /// leader of its own term.
    pub fn leading_peer(&self, host: &Host) -> Option<(PeerIndex, u64)> {
        let is_current = |term| self.phase() != Phase::Active || term == self.term();
        self.present(host)
            .filter(|(_, status)| status.role.is_leader() && is_current(status.term))
            .map(|(peer, status)| (peer, status.term))
            .max_by_key(|&(_, term)| term)
    }

    /// The health of a follower that could take over from this leader at once.
    pub fn possible_successor(&self, host: &Host, peer: PeerIndex) -> Option<Health> {
        let (lead, status, acked) = (self.lead()?, self.member(peer)?, self.peers[peer].acked);
        let is_ready = lead.successor.is_none()
            && self.is_alive(host, peer)
            && matches!(status.role, Role::Follower { .. })
            && acked > lead.first
            && self.log().len() - acked <= LAG_MAX;
        is_ready.then_some(status.health)
    }

    /// Stops appending, and has `successor` stand once it has the whole log.
    pub fn hand_over(&mut self, host: &mut Host, successor: PeerIndex) {
        let State::Leader(lead) = &mut self.state else { panic!("only a leader hands over") };
        let until = host.instant() + host.timing.suspicion();
        host.advance_at(until);
        lead.successor = Some((successor, until));
    }

    /// The peer that this leader is handing over to, if it is.
    pub fn successor(&self) -> Option<PeerIndex> {
        Some(self.lead()?.successor?.0)
    }

    pub(super) fn advance_election(&mut self, host: &mut Host) {
        if let State::Candidate { until } = self.state {
            self.count_votes(host, until);
        }
        if self.state.follows() {
            self.vote(host);
            self.consider_standing(host);
        }
        let has_quorum = self.present(host).next().is_some();
        if let State::Leader(lead) = &mut self.state {
            if has_quorum {
                lead.quorum_at = host.instant();
            }
            // Safety doesn't need this. It lets the node say that it can't take writes.
            let is_alone = host.instant().since(lead.quorum_at) > host.timing.deadline;
            // Proposals were ignored during the handover, so only a new term can go on.
            let handover_failed = lead.successor.is_some_and(|(_, until)| host.has_come(until));
            // Two followers can commit without this disk, and records would pile up in memory.
            if is_alone || handover_failed || host.disk.is_full() {
                self.state = State::Follower;
            }
        }
    }

    pub(super) fn observe_term(&mut self, host: &mut Host, term: u64) {
        if term > self.term() && self.phase() == Phase::Active {
            self.state = State::Follower;
            self.enter_term(host, term, Vote::Free);
        }
    }

    pub(super) fn enter_term(&mut self, host: &mut Host, term: u64, vote: Vote) {
        assert!(term >= self.term(), "terms only rise");
        if term > self.term() {
            for peer in &mut self.peers {
                peer.downstream = None;
                peer.acked = 0;
            }
            self.allow_for_takeover(host);
        }
        self.upstream = None;
        self.storage.change_ballot(host, |ballot| (ballot.term, ballot.vote) = (term, vote));
    }

    /// Taking over a long backlog can keep a node silent until it is deposed, and its successor
    /// then has the same work. So each further term that commits nothing doubles the time for the next.
    fn allow_for_takeover(&mut self, host: &mut Host) {
        let (count, before) = self.barren_terms;
        let committed = self.log().commit_len();
        let count = if committed == before { (count + 1).min(DOUBLINGS_MAX + 1) } else { 0 };
        self.barren_terms = (count, committed);
        // One such term may only have had a split vote.
        if count > 1 {
            let end =
                host.instant() + (host.timing.suspicion() * (1 << (count - 1))).min(RETRY_GAP);
            for link in self.links {
                host.link_mut(link).liveness.trust_until(end);
            }
        }
    }

    /// Whether `vote` is this node's flushed vote in its current term.
    pub(super) fn has_cast(&self, vote: Vote) -> bool {
        let flushed = self.storage.flushed_ballot();
        (flushed.term, flushed.vote) == (self.term(), vote)
    }

    fn vote(&mut self, host: &mut Host) {
        if self.storage.ballot().vote == Vote::Free
            && let Some(peer) = PEERS.into_iter().find(|&peer| self.deserves_vote(peer))
        {
            self.storage.change_ballot(host, |ballot| ballot.vote = Vote::For(peer));
        }
    }

    fn deserves_vote(&self, peer: PeerIndex) -> bool {
        matches!(self.role_in_term(peer), Some(Role::Candidate(end)) if end >= self.log().end())
    }

    fn consider_standing(&mut self, host: &mut Host) {
        let has_leader = self.leading_peer(host).is_some();
        if has_leader {
            self.timeouts = 0;
        }
        // A candidate that crashed before its flush can stand in the same term with a shorter log.
        let awaits_candidate = matches!(self.storage.ballot().vote, Vote::For(peer)
            if self.is_alive(host, peer) && self.deserves_vote(peer));
        if has_leader || awaits_candidate {
            self.state = State::Follower;
        } else if matches!(self.state, State::Follower) {
            self.state = State::PreCandidate { since: host.instant() };
        }
        let is_due =
            matches!(self.state, State::PreCandidate { since } if self.should_stand(host, since));
        if (is_due || self.is_successor()) && !host.disk.is_full() && !self.awaits_mark() {
            let until = host.instant() + host.timing.suspicion() * (1 << self.timeouts);
            host.advance_at(until);
            self.state = State::Candidate { until };
            let term = self.next_term(host);
            self.enter_term(host, term, Vote::Spent);
        }
    }

    fn is_successor(&self) -> bool {
        PEERS.into_iter().any(|peer| {
            matches!(self.role_in_term(peer), Some(Role::Leader { succeed_at: Some(end) })
                if self.log().end() >= end)
        })
    }

    fn should_stand(&self, host: &mut Host, leaderless_since: Instant) -> bool {
        match self.prospects(host) {
            Prospects::None => false,
            Prospects::SecondBest => {
                // With a link cut, nodes can see different rivals and all defer.
                let patience = host.timing.suspicion() * (1 + u32::from(self.rank));
                host.has_come(leaderless_since + patience)
            }
            Prospects::Best => {
                // When nodes start together, the first in succession is at most a moment behind.
                let is_first = |it: &Status| it.health.rank == 0 && it.role.is_recovering();
                let awaits_first = PEERS.into_iter().any(|peer| {
                    self.is_alive(host, peer) && self.known(peer).is_some_and(is_first)
                });
                !awaits_first || host.has_come(self.recovered_at + host.timing.deadline)
            }
        }
    }

    /// How this node compares with the others that lack a leader.
    fn prospects(&self, host: &Host) -> Prospects {
        let (end, rank) = (self.log().end(), self.rank);
        let (fitness, is_slow) = (self.fitness(host), self.slowness(host).is_some());
        let me = PreCandidate { name: &host.identity.name, fitness, is_slow, end, rank };
        let peers = self.present(host).filter_map(|(peer, status)| {
            let Role::PreCandidate(end) = status.role else { return None };
            let Health { fitness, is_slow, rank, .. } = status.health;
            Some(PreCandidate { name: self.peer_name(host, peer), fitness, is_slow, end, rank })
        });
        let all = peers.chain([me]);
        let can_win = |node: &PreCandidate<'_>| {
            all.clone().any(|voter| voter.name != node.name && voter.end <= node.end)
        };
        let winners = all.clone().filter(can_win);
        let best = winners
            .max_by_key(|it| (it.fitness, !it.is_slow, it.end, Reverse(it.rank), Reverse(it.name)));
        match best {
            Some(best) if best.name == me.name => Prospects::Best,
            _ if can_win(&me) => Prospects::SecondBest,
            _ => Prospects::None,
        }
    }

    fn count_votes(&mut self, host: &mut Host, until: Instant) {
        let granted = Some(Role::Follower { votes_for_you: true });
        let has_vote = PEERS.into_iter().any(|peer| self.role_in_term(peer) == granted);
        let has_refused = |(peer, _)| {
            matches!(self.role_in_term(peer), Some(Role::PreCandidate(_) | Role::Candidate(_)))
        };
        if has_vote && self.has_cast(Vote::Spent) {
            self.take_lead(host);
        } else if self.leading_peer(host).is_some() || self.present(host).all(has_refused) {
            self.state = State::Follower;
        } else if host.has_come(until) {
            if !self.has_cast(Vote::Spent) {
                // If the other two can't reach each other, any leader would wait for this disk.
                let is_cut = |it: &Status| it.health.connectivity == Connectivity::Partial;
                if self.present(host).any(|(_, status)| is_cut(status)) {
                    return;
                }
                host.disk.note_lost_election(host.now.instant);
            }
            self.timeouts = (self.timeouts + 1).min(DOUBLINGS_MAX);
            self.state = State::Follower;
        }
    }

    fn take_lead(&mut self, host: &mut Host) {
        let (tip, now) = (self.log().tip().without_unsettled(), host.now);
        let (first, after_break) = (tip.len().max(1), self.follows_break(host));
        let lead = Lead { tip, first, quorum_at: now.instant, successor: None, loss_note: None };
        self.state = State::Leader(lead);
        if self.log().len() == 0 {
            let (version, cell) = (self.confirmed_by_all(host), &self.name.clone());
            self.propose_record(host, &Record::Genesis { version, cell });
        }
        let (term, leader) = (self.term(), &host.identity.name.clone());
        let seed = Hash(host.identity.secret).link(self.name.as_bytes()).link(&term.to_be_bytes());
        self.propose_record(
            host,
            &Record::Term { term, time: now.wall, seed: Some(seed.0), leader, after_break },
        );
        self.restate_members(host);
        self.timeouts = 0;
        self.changes.push_back(Change::Elected);
    }

    /// The role of a full member that is in this node's term.
    fn role_in_term(&self, peer: PeerIndex) -> Option<Role> {
        self.member(peer).filter(|status| status.term == self.term()).map(|status| status.role)
    }
}
