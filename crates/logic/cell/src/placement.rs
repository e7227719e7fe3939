//! Which node should lead a cell.
//!
//! [`preferred_leader`] is the whole policy, and a new reason to move the lead belongs in
//! [`Reason`]. Consensus carries the move out, and is safe whatever is decided here.

use std::cmp::Reverse;
use std::time::Duration;

use qgate_consensus::{Cable, Connectivity, Fitness, Health, PEERS, PeerIndex, RETRY_GAP, third};

/// Fewer requests a second than this aren't worth moving the lead for.
const LOAD_MIN: u32 = 20;
/// Nodes measure at different moments, and need two measurements to agree on the load. So a node
/// that is given the lead straight back keeps it for that long, unless something is wrong.
const HANDOVER_GAP: Duration = RETRY_GAP.saturating_mul(2);
/// How long a leader that is leaving stays for a slow controller's requests. A stop has 3 s in all.
pub(crate) const LEAVING_WAIT_MAX: Duration = Duration::from_millis(2_500);
/// How much of that it waits for a lull, before it makes one.
pub(crate) const WIND_DOWN_AFTER: Duration = Duration::from_millis(1_250);

/// What the leader knows of its cell.
pub(crate) struct Situation {
    pub(crate) leader: Health,
    /// For how long it has been leaving, if it is.
    pub(crate) leaving_for: Option<Duration>,
    /// A successor would have to take the source address from under a slow controller's request.
    pub(crate) has_slow_request: bool,
    /// A successor would hold a controller for so long that stations without ids lost answers.
    pub(crate) has_long_write: bool,
    /// A controller takes only one node, and may serve nobody for a while after a change.
    pub(crate) is_move_costly: bool,
    /// It has failed to reach a controller within the last moments.
    pub(crate) has_just_failed: bool,
    /// How long ago this node last handed the lead over.
    pub(crate) since_handover: Duration,
    /// A floating address has left the first in succession, and so have its stations, whatever the load shows.
    pub(crate) addresses_are_away: bool,
    /// The peers that could take over at once.
    pub(crate) followers: [Option<Follower>; 2],
    pub(crate) load: Load,
}

#[derive(Clone, Copy)]
pub(crate) struct Follower {
    pub(crate) health: Health,
    /// The leader's link to it is likely to stay up. A node that has just started can't know that
    /// it keeps failing.
    pub(crate) link_is_steady: bool,
    /// The leader hears the third node.
    pub(crate) third_is_alive: bool,
}

/// The requests a second that each node's own stations make.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub(crate) own: u32,
    pub(crate) peers: [u32; 2],
    /// The peers' latest. They count from this node's next measurement, or the first node to
    /// measure new traffic would seem to have all of it.
    pub(crate) reported: [u32; 2],
}

/// Why a follower would lead better, from the weakest reason to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// It's first in succession, which spreads the cells' leaders over the nodes.
    IsFirst,
    /// Nearly all requests arrive there, and would no longer have to be relayed.
    HasTheStations,
    HasASoundCable,
    HasABetterDisk,
    ReachesMoreControllers,
    /// It alone can reach both other nodes.
    Bridges,
    CanHoldTheSourceAddress,
    LeaderIsLeaving,
}

/// The follower that the leader should hand over to, if any.
pub(crate) fn preferred_leader(cell: &Situation) -> Option<PeerIndex> {
    let merit = |peer: PeerIndex| {
        let follower = cell.followers[peer]?;
        let Health { fitness, connectivity, rank, lacks_source, .. } = follower.health;
        let reason = reason_for(cell, peer, &follower).filter(|&it| !cell.puts_off(it))?;
        let connectivity = connectivity.min(Connectivity::Both);
        Some((reason, !lacks_source, fitness, connectivity, Reverse(rank), peer))
    };
    PEERS.into_iter().filter_map(merit).max().map(|(.., peer)| peer)
}

fn reason_for(cell: &Situation, peer: PeerIndex, follower: &Follower) -> Option<Reason> {
    let (ours, theirs) = (&cell.leader, &follower.health);
    let is_steady = theirs.connectivity == Connectivity::Steady && follower.link_is_steady;
    // A bridge would claim the lead straight back, unless its failure is fresh.
    let would_return = follower.third_is_alive
        && theirs.connectivity < Connectivity::Both
        && !cell.has_just_failed;
    if theirs.fitness < Fitness::Sluggish {
        None
    } else if cell.leaving_for.is_some() {
        Some(Reason::LeaderIsLeaving)
    } else if theirs.lacks_source != ours.lacks_source {
        ours.lacks_source.then_some(Reason::CanHoldTheSourceAddress)
    } else if theirs.bridges && !follower.third_is_alive {
        Some(Reason::Bridges)
    } else if theirs.unreached.count() > ours.unreached.count() {
        None
    } else if theirs.unreached.count() < ours.unreached.count()
        && theirs.reached.intersects(ours.unreached)
        && !would_return
    {
        Some(Reason::ReachesMoreControllers)
    } else if theirs.fitness == Fitness::Sluggish {
        None
    } else if ours.fitness == Fitness::SlowDisk && theirs.connectivity >= Connectivity::Both {
        Some(Reason::HasABetterDisk)
    } else if cell.since_handover < HANDOVER_GAP
        || theirs.cable == Cable::Bad && ours.cable != Cable::Bad
    {
        None
    } else if is_steady && (ours.cable, theirs.cable) == (Cable::Bad, Cable::Sound) {
        Some(Reason::HasASoundCable)
    } else if is_steady && !cell.is_move_costly && cell.load.draws_the_lead_to(peer) {
        Some(Reason::HasTheStations)
    } else if is_steady
        && theirs.rank == 0
        && ours.rank != 0
        && !(cell.addresses_are_away || cell.load.keeps_the_lead())
    {
        Some(Reason::IsFirst)
    } else {
        None
    }
}

impl Situation {
    /// Whether a leader has waited so long for a lull in the slow writes that it must make one.
    pub(crate) fn must_wind_down(&self) -> bool {
        self.has_slow_request
            && self.followers.iter().any(Option::is_some)
            && self.leaving_for.is_some_and(|it| it >= WIND_DOWN_AFTER)
    }

    fn puts_off(&self, reason: Reason) -> bool {
        self.has_long_write && reason <= Reason::HasASoundCable
            || self.has_slow_request
                && self
                    .leaving_for
                    .map_or(reason <= Reason::HasABetterDisk, |it| it < LEAVING_WAIT_MAX)
    }
}

/// The lead follows three quarters of the requests and stays for three fifths, so it doesn't swing.
/// Half would keep it away from a node that has just come back, and has measured no load yet.
impl Load {
    fn draws_the_lead_to(&self, peer: PeerIndex) -> bool {
        // The last leader may have handed over because of a rise that doesn't count here yet.
        let rise = self.reported[third(peer)].saturating_sub(self.peers[third(peer)]);
        let total = self.total() + u64::from(rise);
        self.peers[peer] >= LOAD_MIN && 4 * u64::from(self.peers[peer]) >= 3 * total
    }

    fn keeps_the_lead(&self) -> bool {
        self.own >= LOAD_MIN / 4 && 5 * u64::from(self.own) >= 3 * self.total()
    }

    fn total(&self) -> u64 {
        self.peers.into_iter().chain([self.own]).map(u64::from).sum()
    }
}

#[cfg(test)]
mod tests {
    use qgate_consensus::ControllerSet;

    use super::*;

    fn healthy(rank: u8) -> Health {
        Health {
            rank,
            fitness: Fitness::Fit,
            connectivity: Connectivity::Steady,
            cable: Cable::Sound,
            has_leader: true,
            bridges: false,
            lacks_source: false,
            released_since: None,
            release_noted_since: None,
            release_ended_at: None,
            unreached: ControllerSet::default(),
            reached: ControllerSet::default(),
        }
    }

    fn cell([leader, first, second]: [u8; 3], [own, peers @ ..]: [u32; 3]) -> Situation {
        let follower = |rank| {
            Some(Follower { health: healthy(rank), link_is_steady: true, third_is_alive: true })
        };
        let followers = [follower(first), follower(second)];
        Situation {
            leader: healthy(leader),
            leaving_for: None,
            has_slow_request: false,
            has_long_write: false,
            is_move_costly: false,
            has_just_failed: false,
            since_handover: Duration::MAX,
            addresses_are_away: false,
            followers,
            load: Load { own, peers, reported: peers },
        }
    }

    #[test]
    fn under_an_even_load_the_first_in_succession_leads() {
        assert_eq!(preferred_leader(&cell([0, 1, 2], [90, 100, 110])), None);
        assert_eq!(preferred_leader(&cell([1, 2, 0], [90, 100, 110])), Some(1));
        assert_eq!(preferred_leader(&cell([1, 2, 0], [110, 100, 0])), Some(1));
    }

    #[test]
    fn the_lead_follows_the_stations_and_does_not_swing() {
        assert_eq!(preferred_leader(&cell([0, 1, 2], [10, 0, 90])), Some(1));
        assert_eq!(preferred_leader(&cell([0, 1, 2], [40, 0, 60])), None);
        assert_eq!(preferred_leader(&cell([2, 0, 1], [60, 40, 0])), None);
        assert_eq!(preferred_leader(&cell([0, 1, 2], [0, 0, LOAD_MIN - 1])), None);
    }

    #[test]
    fn the_lead_is_not_given_straight_back_while_the_third_node_s_load_is_rising() {
        let mut cell = cell([0, 1, 2], [0, 25, 0]);
        cell.load.reported[1] = 25;
        assert_eq!(preferred_leader(&cell), None);
    }

    #[test]
    fn load_alone_is_no_reason_for_a_costly_move() {
        let cell = Situation { is_move_costly: true, ..cell([0, 1, 2], [10, 0, 90]) };
        assert_eq!(preferred_leader(&cell), None);
    }

    #[test]
    fn a_node_that_reaches_fewer_controllers_gets_the_lead_only_from_one_that_is_leaving() {
        let mut cell = cell([1, 0, 2], [0, 100, 0]);
        cell.followers[1] = None;
        cell.followers[0].as_mut().unwrap().health.unreached = ControllerSet::from_iter([0]);
        assert_eq!(preferred_leader(&cell), None);
        cell.leaving_for = Some(Duration::ZERO);
        assert_eq!(preferred_leader(&cell), Some(0));
    }

    #[test]
    fn a_slow_write_puts_off_only_a_handover_that_can_wait() {
        let mut cell = Situation { has_slow_request: true, ..cell([1, 0, 2], [0; 3]) };
        for (leaving_for, successor) in
            [(Some(Duration::ZERO), None), (Some(LEAVING_WAIT_MAX), Some(0)), (None, None)]
        {
            cell.leaving_for = leaving_for;
            assert_eq!(preferred_leader(&cell), successor);
        }
        cell.leader.lacks_source = true;
        assert_eq!(preferred_leader(&cell), Some(0));
    }
}
