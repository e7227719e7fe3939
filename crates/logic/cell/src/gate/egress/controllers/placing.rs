//! Which controllers this node should connect to, and what a move of the lead must know of them.

use std::time::Duration;

use qgate_consensus::{Consensus, ControllerSet, Instant, PEERS, Phase};
use qgate_device::Device;
use qgate_types::DELAY_MAX;

use super::Controllers;
use crate::config::ControllerId;
use crate::gate::route::Route;
use crate::host::Host;
use crate::request::Event;

impl Controllers {
    /// Decides which controllers this node should be connected to, which is none if it `is_barred`.
    pub(crate) fn choose_lines(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        route: Route,
        is_barred: bool,
    ) {
        let now = host.instant();
        // A controller that fell silent along with the peers may have been cut off from them too.
        let is_in_touch = consensus.present(host).any(|(peer, _)| {
            host.link(consensus.peer_id(peer)).liveness.is_unbroken(now, &host.timing)
        });
        let all_are_alive = PEERS.into_iter().all(|peer| consensus.is_alive(host, peer));
        let leader_lacks = leader_lacks(host, consensus);
        for (slot, it) in self.slots.iter_mut().enumerate() {
            let is_lacked = it.place.is_some_and(|place| leader_lacks.contains(place));
            let is_untried = |peer| {
                let failed = consensus.member(peer).map(|status| status.health.unreached);
                failed.zip(it.place).is_some_and(|(failed, place)| !failed.contains(place))
            };
            let is_other_untried = is_lacked && all_are_alive && PEERS.into_iter().any(is_untried);
            let is_on_trial = it.reach.advance_trial(now, is_lacked, is_other_untried);
            // A device may evict the old leader's connection for a new one, so one that is still
            // there gets to finish its writes first.
            let may_connect = it.is_wanted || !it.holds.awaits_peer(now, &it.config);
            let is_needed = if consensus.is_leader() {
                it.note_lead(consensus.term());
                if is_in_touch {
                    it.reach.lead(now);
                }
                may_connect || !all_are_alive
            } else {
                let fails_over = consensus.is_candidate() && !all_are_alive;
                let finishes = it.queue.has_writes() && may_connect;
                let polls = route == Route::Direct
                    && it.config.polls_without_leader
                    && (it.is_wanted || it.queue.has_polls());
                fails_over || finishes || polls || is_on_trial
            };
            let is_listed = || it.place.is_some() && !self.listings.is_outvoted(it.config.id);
            let is_wanted = is_needed && !is_barred && is_listed();
            if !is_wanted {
                it.reach.disconnect();
            }
            if std::mem::replace(&mut it.is_wanted, is_wanted) != is_wanted {
                host.events.push_back(Event::Attend(ControllerId { cell: self.cell, slot }));
            }
        }
    }

    /// Whether this node might reach every controller that its leader does.
    pub(crate) fn could_bridge(&self, host: &Host, consensus: &Consensus) -> bool {
        let excused = leader_lacks(host, consensus);
        let failed = self.slots.iter().filter(|it| it.reach.has_just_failed(host.instant()));
        failed.filter_map(|it| it.place).all(|place| excused.contains(place))
    }

    pub(crate) fn has_just_failed(&self, now: Instant) -> bool {
        self.slots.iter().any(|it| it.reach.has_just_failed(now))
    }

    pub(crate) fn unreached(&self, now: Instant) -> ControllerSet {
        self.slots.iter().filter(|it| it.reach.has_failed(now)).filter_map(|it| it.place).collect()
    }

    /// Those to which this node's path is cut.
    pub(crate) fn cut_off(&self) -> ControllerSet {
        let cut = self.slots.iter().filter(|it| it.reach.fails_check() && it.reach.is_down());
        cut.filter_map(|it| it.place).collect()
    }

    pub(crate) fn unreached_names(&self, now: Instant) -> Vec<String> {
        let unreached = self.slots.iter().filter(|it| it.reach.has_failed(now));
        unreached.map(|controller| controller.config.name.to_string()).collect()
    }

    /// A controller that this node connects to as a follower, though it couldn't as the leader.
    pub(in crate::gate) fn refusing_leaders(&self) -> Option<&str> {
        self.slots.iter().find(|it| it.reach.refuses_leaders()).map(|it| it.config.name.as_str())
    }

    /// The controllers that this node has connected to in the leader's stead.
    pub(crate) fn reached(&self) -> ControllerSet {
        self.slots
            .iter()
            .filter(|it| it.reach.has_passed_trial())
            .filter_map(|it| it.place)
            .collect()
    }

    pub(in crate::gate) fn are_drained(&self) -> bool {
        self.slots
            .iter()
            .all(|it| !it.queue.has_writes() && !it.is_sending() && !it.queue.owes_lasting_answer())
    }

    /// Whether this node has just connected to one of them that its leader couldn't reach.
    pub(in crate::gate) fn has_passed_trial(&self) -> bool {
        self.slots.iter().any(|it| it.reach.has_passed_trial())
    }

    /// Whether a write that this process sent to any of them may still lie in a stalled path.
    pub(in crate::gate) fn have_stalled_write(&self) -> bool {
        self.slots.iter().any(|it| it.holds.has_own())
    }

    /// The longest that a packet to any of them can lie in the network.
    pub(in crate::gate) fn transit_max(&self) -> Duration {
        self.slots.iter().map(|it| it.config.transit_max).max().unwrap_or_default()
    }

    pub(in crate::gate) fn any(&self, is_so: impl Fn(&Device) -> bool) -> bool {
        self.slots.iter().any(is_so)
    }

    /// Whether another node may still send a write to any of them.
    pub(in crate::gate) fn are_contested(&self, now: Instant) -> bool {
        self.slots.iter().any(|it| it.holds.is_contested(now, &it.config))
    }

    /// How long the requests can wait that no other node's write keeps back, if there are any.
    pub(in crate::gate) fn bearable_wait(&self, now: Instant) -> Option<Duration> {
        let waiting = self.busy().filter(|it| it.queue.has_requests());
        let free = waiting.filter(|it| !it.holds.is_contested(now, &it.config));
        free.map(|it| it.config.timing().bearable_hold()).min()
    }

    /// Whether it has a write to finish that may take longer than a successor would wait. Any may
    /// that has been with its controller for long, or since this node began `leaving`.
    pub(crate) fn have_slow_write(&self, now: Instant, leaving: Option<Instant>) -> bool {
        let listed = self.slots.iter().filter(|it| it.place.is_some() && !it.reach.is_down());
        let mut open = listed.filter(|it| it.queue.has_writes() || it.is_sending());
        open.any(|it| {
            let longest = now - it.config.timing().bearable_hold();
            it.is_busy_since(leaving.map_or(longest, |at| at.max(longest))) || self.is_slow(it)
        })
    }

    /// Whether a successor might hold a controller for so long that answers would be kept back, or
    /// would put a drive's stop off.
    pub(crate) fn have_long_write(&self, now: Instant) -> bool {
        self.slots.iter().filter(|it| !it.reach.is_down()).any(|it| {
            it.lag.was_long() && (it.is_sending() || it.queue.has_writes())
                || it.is_busy_since(now - DELAY_MAX / 2)
                || it.misses_commander(now)
        })
    }

    /// Whether its deadline is longer than another's, or it hasn't shown itself to be quick.
    pub(in crate::gate) fn is_slow(&self, controller: &Device) -> bool {
        let mut listed = self.slots.iter().filter(|it| it.place.is_some());
        !controller.lag.is_quick()
            || listed.any(|it| it.config.deadline < controller.config.deadline)
    }

    pub(in crate::gate) fn have_slow_poll(&self, now: Instant, sent_by: Instant) -> bool {
        self.slots.iter().any(|it| it.queue.has_slow_poll(now, sent_by) && !it.reach.is_down())
    }
}

/// The controllers that this follower's leader can't reach.
fn leader_lacks(host: &Host, consensus: &Consensus) -> ControllerSet {
    let follows = consensus.phase() == Phase::Active && !consensus.is_leader();
    let leader = consensus.leading_peer(host).filter(|_| follows);
    let status = leader.and_then(|(peer, _)| consensus.member(peer));
    status.map(|status| status.health.unreached).unwrap_or_default()
}
