//! The move of a floating address by choice.
//!
//! Only the holder knows when its connections can go along. So the leader *recalls* the address,
//! and appends the move once the holder says that it has left.
//!
//! A node's peers may reach it while a firewall or a switch keeps the stations out. Only a move can
//! show that, so a node whose new stations all fall silent gives their addresses back.

use std::time::Duration;

use qgate_consensus::{CellKey, Consensus, Instant, PATIENCE, RETRY_GAP};
use qgate_types::Readiness;

use super::Floating;
use super::demand::Deafness;
use super::silence::Silence;
use crate::host::Host;
use crate::placement::{NODES, NodeIndex, OWN, Seat, name_of};
use crate::wire::{Candidacy, Message};

/// How long the holder looks for a moment at which to leave.
const HEEDED_FOR: Duration = RETRY_GAP;
/// How long the leader waits for that, and makes no other move in the cell.
pub(super) const AWAITED_FOR: Duration = HEEDED_FOR.saturating_mul(2);
/// An address that couldn't move is left alone for this long.
const RETRIED_AFTER: Duration = RETRY_GAP.saturating_mul(10);
/// A node that the stations didn't reach takes no connections for this long.
const UNREACHED_FOR: Duration = Duration::from_secs(600);

/// The latest recalls in the present epoch.
#[derive(Default)]
pub(super) struct Recalls {
    /// When this node made one as the leader, and for which node.
    made: Option<(Instant, NodeIndex)>,
    /// When it got one as the holder.
    got_at: Option<Instant>,
    pub(super) deafness: Option<Deafness>,
    /// All its stations are silent.
    pub(super) silence: Option<Silence>,
    /// The holder gives the address up at once. Its stations are cut off, so a reset serves them best.
    pub(super) is_abandoned: bool,
}

impl Floating {
    /// Where the address is, unless its holder is unknown or no member.
    pub(in crate::gate) fn seat(&self, host: &Host, consensus: &Consensus) -> Option<Seat> {
        let name = self.holder()?;
        let holder = NODES.into_iter().find(|&it| name_of(host, consensus, it) == name)?;
        let can_carry = |node: NodeIndex| {
            self.peers.get(node).unwrap_or(&self.own).candidacy.is_some_and(Candidacy::can_carry)
        };
        let can_leave = can_carry(holder) && self.lodgers.is_empty();
        let reach = NODES.map(|node| node == holder || can_leave && can_carry(node));
        Some(Seat { holder, reach })
    }

    /// On the leader, asks the holder to give the address up for the node that `choose` names, if
    /// any. Returns that node if it did.
    pub(in crate::gate) fn recall(
        &mut self,
        host: &mut Host,
        (cell, consensus): (CellKey, &Consensus),
        choose: impl Fn(Seat) -> Option<NodeIndex>,
    ) -> Option<NodeIndex> {
        let (now, address, epoch) = (host.instant(), self.address, self.epoch);
        let may_ask = self.recalls.made.is_none_or(|(at, _)| now >= at + RETRIED_AFTER);
        let seat = self.seat(host, consensus).filter(|_| may_ask)?;
        let next = choose(seat)?;
        self.recalls.made = Some((now, next));
        match seat.holder {
            OWN => self.handle_recall(now, epoch),
            peer => host
                .link_mut(consensus.peer_id(peer))
                .post(cell, &Message::Recall { address, epoch }),
        }
        Some(next)
    }

    pub(in crate::gate) fn handle_recall(&mut self, now: Instant, epoch: u64) {
        if self.is_claimed() && epoch == self.epoch {
            self.recalls.got_at = Some(now);
        }
    }

    /// Gives the address back if the stations have been silent `since` about when it came.
    pub(in crate::gate) fn handle_silence(&mut self, host: &mut Host, since: Instant) {
        let coming = self.claimed_at - RETRY_GAP..self.claimed_at + PATIENCE;
        if self.has_adopted && coming.contains(&since) {
            host.unreached_at = Some(host.instant());
        }
        // Those that came before it are no better off. Stations that were silent already are just gone.
        if self.has_adopted && since >= coming.start && is_unreached(host) {
            self.recalls.is_abandoned = true;
        }
    }

    pub(super) fn abandon(&mut self, host: &mut Host) {
        (host.unreached_at, self.recalls.is_abandoned) = (Some(host.instant()), true);
    }

    pub(super) fn trouble(&self, host: &Host) -> Option<String> {
        is_unreached(host).then(|| {
            "got no packet from its stations on this node, which gave it back. Mend its link to \
             them, and let port 502 through its firewall and its ARP through the switch. It tries \
             again after ten minutes, or a restart"
                .to_owned()
        })
    }

    /// On the holder, whether to give the address up if no station would notice.
    pub(in crate::gate) fn is_recalled(&self, now: Instant) -> bool {
        self.recalls.got_at.is_some_and(|at| now < at + HEEDED_FOR)
    }

    /// On the leader, the node for which it awaits the address.
    pub(in crate::gate) fn recalled_for(&self, now: Instant) -> Option<NodeIndex> {
        self.recalls.made.filter(|&(at, _)| now < at + AWAITED_FOR).map(|(_, node)| node)
    }
}

impl Candidacy {
    /// Whether the node could give or take the address with its connections. Other software moves
    /// one that it has assigned.
    fn can_carry(self) -> bool {
        self.takes_connections
            && self.readiness == Readiness::Ready
            && !self.has_left
            && !self.is_cut_off
    }
}

pub(super) fn is_unreached(host: &Host) -> bool {
    host.unreached_at.is_some_and(|at| host.instant() < at + UNREACHED_FOR)
}
