//! Gathers what [`placement`] goes by, and makes the moves that it decides on.

use std::time::Duration;

use qgate_chain::Transport;
use qgate_consensus::{Cable, Fitness, Health, Instant, PEERS, PeerIndex};

use super::Replica;
use crate::host::Host;
use crate::placement::{
    self, Conduct, FULL_FOR, MOVE_GAP, NODES, Node, NodeIndex, OWN, Seat, Situation, TRIAL_GAP,
    Trust, name_of,
};
use crate::wire::Message;

impl Replica {
    pub(super) fn place(&mut self, host: &mut Host) {
        let (now, is_leaving) = (host.instant(), self.consensus.is_yielding(host));
        self.leaving_since = is_leaving.then(|| self.leaving_since.unwrap_or(now));
        // The handover or the exit would cut off a write that ended later.
        if let Some(since) = self.leaving_since
            && (host.is_leaving || self.consensus.is_leader())
        {
            self.gate.egress.finish_by(host, &self.consensus, since + placement::LEAVING_WAIT_MAX);
        }
        self.watch_conduct(host);
        if !self.consensus.is_leader() {
            return;
        }
        let situation = self.situation(host);
        self.gate.controllers_mut().are_winding_down = situation.must_wind_down();
        let must_yield = self.gate.lacks_revision(&self.consensus);
        let any = || PEERS.into_iter().find(|&it| must_yield && situation.followers[it].is_some());
        if let Some(successor) = situation.needed_leader().or_else(any) {
            self.hand_over(host, successor);
        } else if is_leaving && situation.has_slow_request {
            // The end of a request is mere traffic, and wouldn't bring the cell back here.
            let again_at = now + host.timing.beat();
            host.advance_at(again_at);
        } else if !self.has_stations() || situation.has_slow_node() {
            // A slow node costs more than moves in a crowd do.
            self.move_by_choice(host, &situation);
        } else if situation.better_leader().is_some_and(|it| situation.holds_addresses(it)) {
            // The cell has had its turn, when its addresses moved.
            self.move_by_choice(host, &situation);
        } else if now >= host.may_move_at
            && let Some(gap) = self.move_by_choice(host, &situation)
        {
            host.may_move_at = now + gap;
        }
    }

    /// Whether any node is known to have had a request. Until then, nobody can notice a move.
    fn has_stations(&self) -> bool {
        self.load.was_reported || self.requests() > 0
    }

    /// Starts one move if any is due, and returns how long the next must wait.
    fn move_by_choice(&mut self, host: &mut Host, situation: &Situation) -> Option<Duration> {
        let is_open = self.consensus.is_open_in(self.consensus.term());
        if !is_open || self.gate.addresses.are_moving(host.instant()) {
            return None;
        }
        if let Some(successor) = situation.better_leader() {
            self.hand_over(host, successor);
            return Some(MOVE_GAP);
        }
        // A passed connection can't go along, and may be loading firmware. Only lost writes outweigh that.
        let is_pinned = NODES.map(|node| {
            let mut open = self.consensus.tip().into_iter().flat_map(|tip| tip.passages());
            let name = name_of(host, &self.consensus, node);
            open.any(|it| it.transport == Transport::Tcp && it.is_carried_by(name))
                && situation.node(node).is_some_and(|it| it.health.cable != Cable::Bad)
        });
        let choose = |seat: Seat| situation.better_holder(seat).filter(|_| !is_pinned[seat.holder]);
        // A cell's addresses go together, but a node's first goes alone.
        let mut gap = None;
        for next in self.gate.addresses.recall(host, &self.consensus, choose) {
            if situation.all_addresses_held[next] == 0 {
                return Some(TRIAL_GAP);
            }
            gap = Some(MOVE_GAP);
        }
        gap
    }

    fn hand_over(&mut self, host: &mut Host, successor: PeerIndex) {
        // The successor would otherwise hold the controllers for writes that are over.
        self.gate.egress.drop_unreachable_writes(host, &self.consensus);
        self.gate.log_outcomes(host, &mut self.consensus);
        self.consensus.hand_over(host, successor);
        self.handed_over_at = host.instant();
        self.handovers += 1;
    }

    fn situation(&self, host: &Host) -> Situation {
        let (now, Self { consensus, gate, .. }) = (host.instant(), self);
        let is_full = |at: Option<Instant>| at.is_some_and(|at| now < at + FULL_FOR);
        let node = |index: NodeIndex, health: Health, full_at: Option<Instant>| Node {
            health,
            trust: match health.rank {
                0 => self.probations[index].trust_at_home(now, is_full(host.full_at)),
                _ => self.probations[index].trust(now),
            },
            is_full: is_full(full_at),
        };
        let follower = |peer| {
            let link = host.link(consensus.peer_id(peer));
            let node = node(peer, consensus.possible_successor(host, peer)?, link.full_at);
            let trust = if self.has_steady_link(host, peer) { node.trust } else { Trust::Nothing };
            gate.revisions.has_rules(consensus, peer).then_some(Node { trust, ..node })
        };
        let ((addresses_held, moved_at), mut can_gather) = (self.addresses_held, [true; 3]);
        for seat in gate.addresses.seats(host, consensus) {
            can_gather = NODES.map(|node| can_gather[node] && seat.reach[node]);
        }
        Situation {
            leader: node(OWN, self.health_for(host, 0), host.full_at),
            followers: PEERS.map(follower),
            are_alive: PEERS.map(|peer| consensus.is_alive(host, peer)),
            load: self.load,
            addresses_held,
            all_addresses_held: self.all_addresses_held(host),
            can_gather,
            leaving_for: self.leaving_since.map(|since| now.since(since)),
            has_just_failed: gate.controllers().has_just_failed(now),
            cut_off: gate.controllers().cut_off(),
            has_slow_request: gate.addresses.carries_slow_request(
                now,
                self.leaving_since,
                &gate.ingress,
                gate.controllers(),
            ) || gate.egress.has_asking_start(consensus),
            has_long_write: gate.controllers().have_long_write(now),
            is_move_costly: gate.has_exclusive_controller()
                && !gate.addresses.frees_exclusive_devices(consensus, gate.controllers())
                && self.has_stations(),
            since_handover: match self.handovers {
                0 => Duration::MAX,
                _ => now.since(self.handed_over_at),
            },
            since_address_moved: now.since(moved_at),
        }
    }

    pub(super) fn watch_addresses(&mut self, host: &mut Host) {
        let mut held = [0; 3];
        self.gate.addresses.seats(host, &self.consensus).for_each(|seat| held[seat.holder] += 1);
        let (now, before) = (host.instant(), self.addresses_held.0);
        if held == before {
            return;
        }
        self.addresses_held = (held, now);
        // An address takes its requests along, so the loads from before its move would mislead.
        self.measured = (now, self.requests());
        self.load.forget();
        // Another leader may have begun a node's trial.
        let all = self.all_addresses_held(host);
        if NODES.into_iter().any(|it| (before[it], held[it], all[it]) == (0, 1, 1)) {
            host.may_move_at = host.may_move_at.max(now + TRIAL_GAP);
        }
    }

    fn all_addresses_held(&self, host: &Host) -> [usize; 3] {
        let held = |node| host.addresses_held.get(name_of(host, &self.consensus, node));
        NODES.map(|node| held(node).copied().unwrap_or(0))
    }

    fn requests(&self) -> u64 {
        let counters = self.gate.counters();
        counters.writes + counters.polls
    }

    /// Every node watches all three, since any may lead next.
    fn watch_conduct(&mut self, host: &mut Host) {
        let now = host.instant();
        // An address outlasts a shorter absence.
        let grace = host.timing.cutoff();
        let absences =
            PEERS.map(|it| host.link(self.consensus.peer_id(it)).liveness.absent_since());
        let are_lost = absences.map(|it| it.is_some_and(|since| host.has_come(since + grace)));
        let pause = host.slept - std::mem::replace(&mut self.slept, host.slept);
        let was_away = pause >= grace || are_lost == [true; 2];
        let own = match was_away || self.is_slow(host) {
            true => Conduct::Failed,
            false => conduct(self.consensus.fitness(host)),
        };
        self.probations[OWN].observe(now, own);
        for peer in PEERS {
            let theirs = match absences[peer] {
                None => self.conduct_of(host, peer),
                Some(_) => are_lost[peer].then_some(Conduct::Failed),
            };
            theirs.inspect(|&it| self.probations[peer].observe(now, it));
            // What it saw may have been its own failure. If not, it's no better than they are.
            if was_away {
                self.probations[peer].forgive();
            }
        }
    }

    /// How a peer that is there is doing, if it has said.
    fn conduct_of(&self, host: &Host, peer: PeerIndex) -> Option<Conduct> {
        let health = self.consensus.known(peer)?.health;
        let is_at_fault = (health.cable, self.consensus.cable(host)) == (Cable::Bad, Cable::Sound)
            || health.is_slow
            || health.unreached.intersects(self.gate.controllers().reached());
        Some(match self.consensus.member(peer) {
            None => Conduct::Unready,
            Some(_) if is_at_fault => Conduct::Failed,
            Some(_) => conduct(health.fitness),
        })
    }

    pub(super) fn is_slow(&self, host: &Host) -> bool {
        self.consensus.slowness(host).is_some()
    }

    /// Whether it has been so for long enough to give up every address.
    pub(super) fn has_long_been_slow(&mut self, host: &mut Host) -> bool {
        let now = host.instant();
        self.slow_since = self.is_slow(host).then(|| self.slow_since.unwrap_or(now));
        self.slow_since.is_some_and(|since| host.has_come(since + placement::SLOW_HOLDER_WAIT))
    }

    /// Whether the link to `peer` is likely to stay up. A slow node may break both of
    /// its own, which must not keep the other two from taking its work.
    pub(super) fn has_steady_link(&self, host: &Host, peer: PeerIndex) -> bool {
        host.link(self.consensus.peer_id(peer)).liveness.is_steady(host.instant())
            || self.is_slow(host)
            || self.consensus.known(peer).is_some_and(|it| it.health.is_slow)
    }

    pub(super) fn measure_load(&mut self, host: &mut Host) {
        let (now, requests) = (host.instant(), self.requests());
        let (then, earlier) = std::mem::replace(&mut self.measured, (now, requests));
        let rate = ((requests - earlier) as f64 / now.since(then).as_secs_f64()) as u32;
        // The rarest of stations must still show.
        let load = rate.midpoint(self.load.own).max((requests > 0).into());
        if self.load.handle_measured(load) != load {
            for peer in PEERS {
                host.link_mut(self.consensus.peer_id(peer)).post(self.key, &Message::Load(load));
            }
        }
    }
}

fn conduct(fitness: Fitness) -> Conduct {
    match fitness {
        Fitness::Fit => Conduct::Sound,
        Fitness::Leaving | Fitness::Sluggish => Conduct::Unready,
        Fitness::SlowDisk => Conduct::Failed,
    }
}
