//! The faults for which a leader hands over, though a station may notice.

use std::cmp::Reverse;

use qgate_consensus::{Connectivity, Fitness, Health, PEERS, PeerIndex, third};

use super::{LEAVING_WAIT_MAX, Situation};

/// Why a follower must lead, from the weakest need to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    CommitsInTime,
    ReachesMoreControllers,
    /// It alone can reach both other nodes.
    Bridges,
    CanHoldTheSourceAddress,
    LeaderIsLeaving,
}

impl Situation {
    /// The follower that the leader must hand over to, if any.
    pub(crate) fn needed_leader(&self) -> Option<PeerIndex> {
        let claim = |peer: PeerIndex| {
            let health = self.followers[peer]?.health;
            let Health { fitness, connectivity, rank, lacks_source, is_slow, .. } = health;
            let need = self.need_for(peer, &health).filter(|&it| !self.puts_off(it))?;
            let connectivity = connectivity.min(Connectivity::Both);
            // Any other would pass the lead on to the node with the addresses, in a second election.
            let held = self.addresses_held[peer];
            Some((need, !lacks_source, fitness, !is_slow, connectivity, held, Reverse(rank), peer))
        };
        PEERS.into_iter().filter_map(claim).max().map(|(.., peer)| peer)
    }

    fn need_for(&self, peer: PeerIndex, theirs: &Health) -> Option<Need> {
        let (ours, third_is_alive) = (&self.leader.health, self.are_alive[third(peer)]);
        // A bridge would claim the lead straight back, unless its failure is fresh.
        let would_return =
            third_is_alive && theirs.connectivity < Connectivity::Both && !self.has_just_failed;
        // It may be turned away again, but this node has no chance at all.
        let has_only_path = [theirs.unreached, theirs.reached] == [self.cut_off; 2];
        if theirs.fitness < Fitness::Sluggish {
            None
        } else if self.leaving_for.is_some() {
            Some(Need::LeaderIsLeaving)
        } else if theirs.lacks_source != ours.lacks_source {
            ours.lacks_source.then_some(Need::CanHoldTheSourceAddress)
        } else if theirs.bridges && !third_is_alive {
            Some(Need::Bridges)
        } else if theirs.unreached.count() > ours.unreached.count() {
            None
        } else if (theirs.unreached.count() < ours.unreached.count() || has_only_path)
            && theirs.reached.intersects(ours.unreached)
            && !would_return
        {
            Some(Need::ReachesMoreControllers)
        } else {
            let is_better = ours.is_slow && !theirs.is_slow && theirs.fitness == Fitness::Fit;
            (is_better && theirs.connectivity >= Connectivity::Both).then_some(Need::CommitsInTime)
        }
    }

    fn puts_off(&self, need: Need) -> bool {
        // Two followers can commit without the leader's disk.
        let can_wait =
            need == Need::CommitsInTime && self.leader.health.fitness == Fitness::SlowDisk;
        self.has_slow_request && self.leaving_for.map_or(can_wait, |it| it < LEAVING_WAIT_MAX)
    }
}
