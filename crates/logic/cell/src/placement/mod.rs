//! Where a cell's lead and its floating addresses belong.
//!
//! They move for one of two causes. A [need](need) is a fault, which costs more than a move can.
//! Every other move is [by choice](merit): it goes to a node of greater merit, and waits until no
//! station would notice. Consensus carries a move out, and is safe whatever is decided here.

mod load;
mod merit;
mod need;
mod probation;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub(crate) use qgate_consensus::FULL_FOR;
use qgate_consensus::{Consensus, ControllerSet, Health, PeerIndex};

pub(crate) use self::load::Load;
pub(crate) use self::probation::{Conduct, Probation};
use crate::host::Host;

/// The least time between two of an engine's moves by choice. One is over before the next begins,
/// and a node that fills up can say so in time.
pub(crate) const MOVE_GAP: Duration = Duration::from_millis(50);
/// The same after a node's first address. By then it has found out if the stations don't reach it.
pub(crate) const TRIAL_GAP: Duration = Duration::from_millis(700);
/// A slow node gives up its addresses after this long, even if their stations will notice. One hiccup
/// of a disk counts against it for less.
pub(crate) const SLOW_HOLDER_WAIT: Duration = Duration::from_millis(1_500);
/// How long a leader that is leaving stays for a slow controller's requests. A stop has 3 s in all.
pub(crate) const LEAVING_WAIT_MAX: Duration = Duration::from_millis(2_500);
/// How much of that it waits for a lull, before it makes one.
pub(crate) const WIND_DOWN_AFTER: Duration = Duration::from_millis(1_250);

/// One of a cell's three nodes: a [`PeerIndex`], or [`OWN`].
pub(crate) type NodeIndex = usize;
pub(crate) const OWN: NodeIndex = 2;
pub(crate) const NODES: [NodeIndex; 3] = [0, 1, OWN];

/// What the leader knows of its cell.
pub(crate) struct Situation {
    pub(crate) leader: Node,
    /// The peers that could take over at once.
    pub(crate) followers: [Option<Node>; 2],
    /// The peers that the leader hears.
    pub(crate) are_alive: [bool; 2],
    pub(crate) load: Load,
    /// How many of the floating addresses each node holds.
    pub(crate) addresses_held: [usize; 3],
    /// The same for all of this engine's cells.
    pub(crate) all_addresses_held: [usize; 3],
    /// Whether each node holds all of this cell's, or could be given the rest with their connections.
    pub(crate) can_gather: [bool; 3],
    /// For how long the leader has been leaving, if it is.
    pub(crate) leaving_for: Option<Duration>,
    /// A successor would have to take the source address from under a slow controller's request.
    pub(crate) has_slow_request: bool,
    /// A successor would hold a controller for so long that stations without ids lost answers.
    pub(crate) has_long_write: bool,
    /// A controller may serve nobody for a while after any change of leader.
    pub(crate) is_move_costly: bool,
    /// The leader has failed to reach a controller within the last moments.
    pub(crate) has_just_failed: bool,
    /// The controllers to which its own path is cut.
    pub(crate) cut_off: ControllerSet,
    /// How long ago this node last handed the lead over.
    pub(crate) since_handover: Duration,
    /// How long ago one of the floating addresses last moved.
    pub(crate) since_address_moved: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct Node {
    pub(crate) health: Health,
    pub(crate) trust: Trust,
    pub(crate) is_full: bool,
}

/// What a node has stayed sound long enough to be given, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Trust {
    Nothing,
    /// If it fails with the lead, a successor takes over within the deadline.
    Lead,
    /// If it fails with these, their stations lose their connections.
    Addresses,
}

/// Where one floating address is.
#[derive(Clone, Copy)]
pub(crate) struct Seat {
    pub(crate) holder: NodeIndex,
    /// The nodes to which it could go with all its connections. The holder is among them.
    pub(crate) reach: [bool; 3],
}

impl Situation {
    /// Whether a leader has waited so long for a lull in the slow writes that it must make one.
    pub(crate) fn must_wind_down(&self) -> bool {
        self.has_slow_request
            && self.followers.iter().any(Option::is_some)
            && self.leaving_for.is_some_and(|it| it >= WIND_DOWN_AFTER)
    }

    pub(crate) fn node(&self, index: NodeIndex) -> Option<&Node> {
        self.followers.get::<PeerIndex>(index).map_or(Some(&self.leader), Option::as_ref)
    }
}

pub(crate) fn name_of<'a>(host: &'a Host, consensus: &Consensus, node: NodeIndex) -> &'a str {
    if node == OWN { &host.identity.name } else { consensus.peer_name(host, node) }
}
