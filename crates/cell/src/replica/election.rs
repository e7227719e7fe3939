//! Terms, votes, and the start of a term.
//!
//! The rules for voting are Raft's. Who stands is decided without random waits: nodes that lack a
//! leader tell each other where their logs end, and each works out the same winner from that.

use std::cmp::Reverse;

use qgate_chain::Record;

use super::{Lead, Replica, Role, SEATS};
use crate::host::Host;
use crate::journal::Vote;
use crate::report::Phase;
use crate::status::{Company, Fitness, Position, Stance, Status};
use crate::time::Instant;

/// Each election that runs out of time doubles the time for the next, this many times at most.
const DOUBLINGS_MAX: u32 = 6;

/// A node that has no leader.
#[derive(Clone, Copy)]
struct Seeker<'a> {
    name: &'a str,
    fitness: Fitness,
    position: Position,
    rank: u8,
}

enum Prospects {
    /// No peer would vote for this node.
    None,
    /// It could win, but another would make a better leader.
    SecondBest,
    Best,
}

impl Replica {
    pub(super) fn advance_election(&mut self, host: &mut Host) {
        if let Role::Candidate { until } = self.role {
            self.count_votes(host, until);
        }
        if let Role::Follower { seeking_since } = self.role {
            self.vote(host);
            let since = self.is_adrift(host).then(|| seeking_since.unwrap_or(host.instant()));
            self.role = Role::Follower { seeking_since: since };
            if self.is_successor() || since.is_some_and(|since| self.should_stand(host, since)) {
                self.stand(host);
            }
        }
        let accompanied = self.present(host).next().is_some();
        if let Role::Leader(lead) = &mut self.role {
            if accompanied {
                lead.accompanied_at = host.instant();
            } else if host.instant().since(lead.accompanied_at) > host.timing.deadline {
                // Safety doesn't need this. It lets the node say that it can't take writes.
                self.step_down();
            }
        }
    }

    pub(super) fn observe_term(&mut self, host: &mut Host, term: u64) {
        if term > self.ballot.term && self.phase() == Phase::Active {
            self.step_down();
            self.enter_term(host, term, Vote::Free);
        }
    }

    pub(super) fn step_down(&mut self) {
        self.role = Role::Follower { seeking_since: None };
    }

    pub(super) fn enter_term(&mut self, host: &mut Host, term: u64, vote: Vote) {
        if term > self.ballot.term {
            for seat in &mut self.seats {
                seat.downstream = None;
                seat.acked = 0;
            }
        }
        self.upstream = None;
        self.ballot.term = term;
        self.ballot.vote = vote;
        self.save_ballot(host);
    }

    /// The peer that leads and can be reached. A full member follows only its own term's leader.
    pub(super) fn leading_peer(&self, host: &Host) -> Option<(usize, u64)> {
        let is_current = |term| self.phase() != Phase::Active || term == self.ballot.term;
        self.present(host)
            .filter(|(_, status)| status.stance.is_leading() && is_current(status.term))
            .map(|(seat, status)| (seat, status.term))
            .max_by_key(|&(_, term)| term)
    }

    /// Whether `vote` is this node's flushed vote in its current term.
    pub(super) fn has_cast(&self, vote: Vote) -> bool {
        let flushed = self.storage.flushed_ballot();
        (flushed.term, flushed.vote) == (self.ballot.term, vote)
    }

    fn vote(&mut self, host: &mut Host) {
        if self.ballot.vote == Vote::Free
            && let Some(seat) = SEATS.into_iter().find(|&seat| self.deserves_vote(seat))
        {
            self.ballot.vote = Vote::For(seat);
            self.save_ballot(host);
        }
    }

    fn is_adrift(&mut self, host: &Host) -> bool {
        if self.leading_peer(host).is_some() {
            self.timeouts = 0;
            return false;
        }
        let Vote::For(seat) = self.ballot.vote else { return true };
        // A candidate that crashed before its flush can stand in the same term with a shorter log.
        !(self.is_alive(host, seat) && self.deserves_vote(seat))
    }

    fn deserves_vote(&self, seat: usize) -> bool {
        matches!(self.stance_in_term(seat), Some(Stance::Standing(theirs))
            if theirs >= self.log.position())
    }

    fn is_successor(&self) -> bool {
        SEATS.into_iter().any(|seat| {
            matches!(self.stance_in_term(seat), Some(Stance::Leading { succeed_at: Some(end) })
                if self.log.position() >= end)
        })
    }

    fn should_stand(&self, host: &mut Host, seeking_since: Instant) -> bool {
        match self.prospects(host) {
            Prospects::None => false,
            Prospects::SecondBest => {
                // With a link cut, nodes can see different rivals and all defer.
                let patience = host.timing.suspicion() * (1 + u32::from(self.rank));
                host.has_come(seeking_since + patience)
            }
            Prospects::Best => {
                // When nodes start together, the first in succession is at most a moment behind.
                let is_first = |status: &Status| status.rank == 0 && status.stance.is_recovering();
                let awaits_first = SEATS.into_iter().any(|seat| {
                    self.is_alive(host, seat) && self.known(seat).is_some_and(is_first)
                });
                !awaits_first || host.has_come(self.recovered_at + host.timing.deadline)
            }
        }
    }

    /// How this node compares with the others that lack a leader.
    fn prospects(&self, host: &Host) -> Prospects {
        let (position, rank) = (self.log.position(), self.rank);
        let me = Seeker { name: &host.identity.name, fitness: host.fitness(), position, rank };
        let peers = self.present(host).filter_map(|(seat, status)| {
            let Status { stance: Stance::Seeking(position), fitness, rank, .. } = *status else {
                return None;
            };
            Some(Seeker { name: &host.link(self.seats[seat].peer).name, fitness, position, rank })
        });
        let seekers = peers.chain([me]);
        let can_win = |seeker: &Seeker<'_>| {
            let mut voters = seekers.clone().filter(|voter| voter.name != seeker.name);
            voters.any(|voter| voter.position <= seeker.position)
        };
        let best = seekers.clone().filter(can_win).max_by_key(|seeker| {
            (seeker.fitness, seeker.position, Reverse(seeker.rank), Reverse(seeker.name))
        });
        match best {
            Some(best) if best.name == me.name => Prospects::Best,
            _ if can_win(&me) => Prospects::SecondBest,
            _ => Prospects::None,
        }
    }

    fn stand(&mut self, host: &mut Host) {
        let until = host.instant() + host.timing.suspicion() * (1 << self.timeouts);
        host.advance_at(until);
        self.role = Role::Candidate { until };
        self.enter_term(host, self.ballot.term.saturating_add(1), Vote::Spent);
    }

    fn count_votes(&mut self, host: &mut Host, until: Instant) {
        let granted = Some(Stance::Following { votes_for_you: true });
        let has_vote = SEATS.into_iter().any(|seat| self.stance_in_term(seat) == granted);
        let has_refused = |(seat, _)| {
            matches!(self.stance_in_term(seat), Some(Stance::Seeking(_) | Stance::Standing(_)))
        };
        if has_vote && self.has_cast(Vote::Spent) {
            self.take_lead(host);
        } else if self.leading_peer(host).is_some() || self.present(host).all(has_refused) {
            self.step_down();
        } else if host.has_come(until) {
            if !self.has_cast(Vote::Spent) {
                // If the other two can't reach each other, any leader would wait for this disk.
                if self.present(host).any(|(_, status)| status.company == Company::Partial) {
                    return;
                }
                host.disk.blame(host.now.instant);
            }
            self.timeouts = (self.timeouts + 1).min(DOUBLINGS_MAX);
            self.step_down();
        }
    }

    fn take_lead(&mut self, host: &mut Host) {
        let (now, never) = (host.now, Instant::default());
        if self.log.len() == 0 {
            let cell = &self.name.clone();
            self.lead_with(host, &Record::Genesis { version: 1, cell }, never);
        }
        let tip = self.log.tip();
        self.hold_inherited(host, &tip);
        self.mourn_unseen(host);
        let first = tip.len();
        self.role = Role::Leader(Lead { tip, first, accompanied_at: now.instant, successor: None });
        let (term, leader) = (self.ballot.term, &host.identity.name.clone());
        self.lead_with(host, &Record::Term { term, time: now.wall, leader }, never);
        self.timeouts = 0;
        self.counters.terms_led += 1;
    }

    /// The stance of a full member that is in this node's term.
    fn stance_in_term(&self, seat: usize) -> Option<Stance> {
        self.member(seat)
            .filter(|status| status.term == self.ballot.term)
            .map(|status| status.stance)
    }
}
