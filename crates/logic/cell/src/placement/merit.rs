//! The one rule for moves by choice: the lead and each address go to the node of the greatest
//! [`Merit`], among their present node and those that are ready for more work.
//!
//! A move never adds to the merit of the node that it leaves, so nothing can swing. A node that
//! isn't ready gets nothing, but loses nothing either.
//!
//! A cell whose lead and addresses are apart relays all its requests. So the addresses, which may
//! find no moment to move, go first, and the lead follows them as soon as it can.

use std::cmp::Reverse;
use std::time::Duration;

use qgate_consensus::{Cable, Connectivity, Fitness, PEERS, PeerIndex, RETRY_GAP};
use qgate_types::TIMEOUT_MIN;

use super::{NODES, Node, NodeIndex, OWN, Seat, Situation, Trust};

/// Nodes measure at different moments, and need two measurements to agree on the load. So a node
/// that is given the lead straight back keeps it for that long.
const HANDOVER_GAP: Duration = RETRY_GAP.saturating_mul(2);

/// A write that has waited for its address to move has no time for an election too.
const FOLLOWING_GAP: Duration = TIMEOUT_MIN.checked_div(2).expect("not by zero");

/// What speaks for a node, weightiest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Merit {
    commits_in_time: bool,
    has_good_cable: bool,
    /// Nearly all requests arrive there. That says nothing of an address, which takes its own along.
    has_the_stations: bool,
    /// It's first in succession, which spreads the cells over the nodes.
    is_home: bool,
    /// The rest keeps a cell in one place, where nothing must be relayed.
    addresses_held: usize,
    leads: bool,
    rank: Reverse<u8>,
}

impl Merit {
    fn soundness(self) -> (bool, bool) {
        (self.commits_in_time, self.has_good_cable)
    }
}

impl Situation {
    pub(crate) fn has_slow_node(&self) -> bool {
        self.nodes().any(|it| it.health.is_slow)
    }

    /// Whether the cell has floating addresses, and `node` has them all.
    pub(crate) fn holds_addresses(&self, node: NodeIndex) -> bool {
        self.addresses_held[node] == self.addresses_held.iter().sum::<usize>().max(1)
    }

    /// The follower that should lead, if no station would notice the change now.
    pub(crate) fn better_leader(&self) -> Option<PeerIndex> {
        // Relayed polls can keep a leader full for good, and all its requests then seem slow.
        let is_swamped =
            self.leader.is_full && PEERS.into_iter().any(|it| self.holds_addresses(it));
        if (self.has_long_write || self.has_slow_request) && !is_swamped
            || self.since_handover < HANDOVER_GAP
            || self.since_address_moved < FOLLOWING_GAP
        {
            return None;
        }
        let merit = |node| {
            let merit = self.merit(node, node == OWN)?;
            let is_home =
                merit.is_home && (self.addresses_held == [0; 3] || self.holds_addresses(node));
            Some(Merit { has_the_stations: self.load.has_the_stations(node), is_home, ..merit })
        };
        let own = merit(OWN)?;
        let is_ready = |&(it, node): &(Merit, NodeIndex)| {
            // A node that takes a cell's requests has most of its work, and its stations' trust, already.
            let has_requests = it.has_the_stations || it.addresses_held > 0;
            let draws_addresses = !has_requests && self.addresses_held != [0; 3];
            let trust = match is_swamped && self.holds_addresses(node) {
                true => Trust::Nothing,
                false if draws_addresses => Trust::Addresses,
                false => Trust::Lead,
            };
            self.is_trusted(node, trust)
                && (has_requests || self.has_room(node))
                // Stalls and lost packets cost such a controller more than the move does.
                && (!self.is_move_costly || it.soundness() > own.soundness())
        };
        let others = NODES.into_iter().filter_map(|node| Some((merit(node)?, node)));
        others.filter(|it| it.0 > own).filter(is_ready).max().map(|(_, node)| node)
    }

    /// The node that should hold an address in place of its present one.
    pub(crate) fn better_holder(&self, Seat { holder, reach }: Seat) -> Option<NodeIndex> {
        let present = self.merit(holder, true)?;
        let is_ready = |&node: &NodeIndex| {
            reach[node] && self.is_trusted(node, Trust::Addresses) && self.has_room(node)
        };
        let ready = NODES.into_iter().filter(is_ready);
        let others = ready.filter_map(|node| Some((self.merit(node, node == holder)?, node)));
        others.filter(|it| it.0 > present).max().map(|(_, node)| node)
    }

    fn merit(&self, node: NodeIndex, has_it: bool) -> Option<Merit> {
        let health = self.node(node)?.health;
        // A cable is bad only beside a better one, and it takes more evidence to leave than to stay away.
        let better = if has_it { Cable::Sound } else { Cable::Doubtful };
        let is_bad = health.cable == Cable::Bad && self.nodes().any(|it| it.health.cable >= better);
        Some(Merit {
            commits_in_time: !health.is_slow,
            has_good_cable: !is_bad,
            has_the_stations: false,
            is_home: health.rank == 0 && self.can_gather[node],
            addresses_held: self.addresses_held[node],
            leads: node == OWN,
            rank: Reverse(health.rank),
        })
    }

    /// Whether no need would take back what `node` is given. The cell must also have all its nodes,
    /// unless the move gathers it. That saves work just when two nodes have too much.
    fn is_trusted(&self, node: NodeIndex, with: Trust) -> bool {
        let ours = &self.leader.health;
        let connectivity = match self.addresses_held[node] > 0 {
            true => ours.connectivity.min(Connectivity::Both),
            false => Connectivity::Steady,
        };
        self.nodes().all(|it| it.health.fitness != Fitness::Leaving)
            && self.node(node).is_some_and(|Node { health, trust, .. }| {
                *trust >= with
                    && health.fitness == Fitness::Fit
                    && !health.is_slow
                    && health.connectivity >= connectivity
                    && health.unreached.count() <= ours.unreached.count()
                    && (ours.lacks_source || !health.lacks_source)
            })
    }

    fn has_room(&self, node: NodeIndex) -> bool {
        self.node(node).is_some_and(|it| !it.is_full) && !self.stands_in(node)
    }

    /// Whether `node` already has the larger part of the work of one that is still on probation.
    /// Its own cells on top of that would leave it with two thirds of the hall.
    fn stands_in(&self, node: NodeIndex) -> bool {
        let (held, all) = (self.addresses_held, self.all_addresses_held);
        let is_waiting = |it| self.node(it).is_none_or(|it| it.trust < Trust::Addresses);
        let [one, other] = [1, 2].map(|step| (node + step) % 3);
        [(one, other), (other, one)].into_iter().any(|(giver, third)| {
            held[giver] > 0
                && held[node] + held[third] == 0
                && is_waiting(third)
                && all[node] >= all[giver]
        })
    }

    fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.followers.iter().flatten().chain([&self.leader])
    }
}
