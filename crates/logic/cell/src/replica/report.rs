//! The operator's view of one cell.

use qgate_consensus::{Fitness, Instant, PEERS, Phase, Slowness, third};

use super::Replica;
use crate::gate::Route;
use crate::gate::revisions;
use crate::host::Host;
use crate::report::{CellStatus, Counters};

impl Replica {
    pub(crate) fn status(&self, host: &Host) -> CellStatus {
        let (consensus, log) = (&self.consensus, self.consensus.log());
        let name = |peer| consensus.peer_name(host, peer).to_owned();
        let (leader, has_quorum) = match (consensus.term_start(), self.gate.route()) {
            (Some(first), _) => {
                let has_peer = consensus.present(host).next().is_some();
                (Some(host.identity.name.clone()), has_peer && log.commit_len() > first)
            }
            (None, Route::Leader { peer: Some(leader), .. }) => {
                let has_quorum = consensus.phase() == Phase::Active
                    || consensus.present(host).any(|(peer, _)| peer == third(leader));
                (Some(name(leader)), has_quorum)
            }
            _ => (None, false),
        };
        let followers = PEERS.into_iter().filter(|_| consensus.is_leader());
        let is_behind = |&peer: &_| consensus.possible_successor(host, peer).is_none();
        let silent = PEERS.into_iter().filter(|&peer| !consensus.is_alive(host, peer));
        let (terms_led, handovers) = (self.terms_led, self.handovers);
        CellStatus {
            phase: if consensus.lacks_history() { Phase::Recovering } else { consensus.phase() },
            leader,
            writable: has_quorum && !self.is_stuck(host),
            term: consensus.term(),
            committed: log.commit_len(),
            committed_tag: log.last_committed().map(|last| last.tag),
            len: log.len(),
            behind: followers.clone().filter(is_behind).map(name).collect(),
            level: log.applied().version(),
            lag: followers.map(|peer| (name(peer), consensus.lag(peer))).collect(),
            silent: silent.map(name).collect(),
            lost: consensus.lost_peer().map(name),
            incomplete_disks: consensus
                .incomplete_disks(host)
                .into_iter()
                .map(Into::into)
                .collect(),
            waits_on_copies: consensus.waits_on_copies(host),
            restart_wait: consensus.restart_wait(host),
            revision: revisions::last_in(self.consensus.log().applied()),
            wanted_revision: self.gate.revisions.wanted(&self.consensus),
            awaits_third_node: self.gate.revisions.awaits_third(&self.consensus),
            keeps_stalling: consensus.slowness(host) == Some(Slowness::Stalls),
            is_distant: consensus.slowness(host) == Some(Slowness::Links),
            slow_links: consensus.slow_links(host).map(name).collect(),
            unreached: self.gate.controllers().unreached_names(host.instant()),
            counters: Counters { terms_led, handovers, ..self.gate.counters() },
        }
    }

    /// Whether stopping now would cost no write, outcome or answer.
    pub(crate) fn is_drained(&self, host: &Host) -> bool {
        // No quorum will ever take the notes of a cell that was removed before it began.
        if self.consensus.log().len() == 0 && !self.gate.controllers().has_listed() {
            return self.gate.ingress.has_only_notes(host);
        }
        let is_needed = match self.gate.route() {
            Route::Leader { peer: Some(_), .. } => {
                self.gate.has_untold_statements() || self.gate.awaits_receipt(host)
            }
            // A wait ends within a deadline, and the next leader may lack an outcome.
            Route::Leader { peer: None, .. } | Route::Waiting { .. } => {
                self.has_successor(host)
                    || self.gate.has_untold_statements()
                    || self.gate.awaits_receipt(host)
            }
            Route::Direct => false,
        };
        !is_needed
            && self.gate.is_drained(host, &self.consensus)
            && !self.gate.addresses.has_address_to_hand_over(host, &self.consensus)
    }

    /// Whether it has the lead or an address, and a peer could take that.
    pub(crate) fn has_work_to_give(&self, host: &Host) -> bool {
        self.consensus.is_leader() && self.has_successor(host)
            || self.gate.addresses.has_address_to_hand_over(host, &self.consensus)
    }

    /// Without both peers the cell stops with this node, so there is no one to hand over to.
    fn has_successor(&self, host: &Host) -> bool {
        let mut peers =
            self.consensus.lately_present(host).map(|(_, status)| status.health.fitness);
        peers.clone().count() == 2 && peers.any(|it| it != Fitness::Leaving)
    }

    /// Whether a write has waited far too long to commit, as when two disks have stalled.
    pub(super) fn is_stuck(&self, host: &Host) -> bool {
        if !self.consensus.follows_log(host) {
            return self.gate.commit_wait() > host.timing.stall();
        }
        let log = self.consensus.log();
        let mut expiries = (log.commit_len()..log.urgent_len()).map(|it| log.expires_at(it));
        let first = expiries.find(|&expires| expires != Instant::default());
        first.is_some_and(|at| host.instant() + host.timing.deadline > at + host.timing.stall())
    }
}
