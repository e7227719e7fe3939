//! The way from this node to a cell's controllers.

use qgate_chain::DropReason;
use qgate_consensus::{Consensus, Instant, PEERS, PeerIndex};

use super::Gate;
use crate::host::Host;

/// Where requests go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// To the leader of `term`, which is `peer` or this node.
    Leader { peer: Option<PeerIndex>, term: u64 },
    /// Nowhere for now, since an election should end soon.
    Waiting { since: Instant },
    /// Polls go straight to the controllers, and writes nowhere.
    Direct,
}

impl Route {
    /// The route that should follow this one now. It leads to no peer unless the node `may_relay`.
    pub(super) fn next(self, host: &Host, consensus: &Consensus, may_relay: bool) -> Self {
        match (consensus.leading_peer(host).filter(|_| may_relay), self) {
            _ if consensus.is_leader() => Self::Leader { peer: None, term: consensus.term() },
            (Some((peer, term)), _) => Self::Leader { peer: Some(peer), term },
            // No election can come, and its polls would wait in vain.
            (None, _) if has_lost_both_peers(host, consensus) => Self::Direct,
            (None, Self::Leader { .. }) => Self::Waiting { since: host.instant() },
            // No sooner, since a second connection can cost a device its first.
            (None, Self::Waiting { since }) if since + host.timing.deadline > host.instant() => {
                self
            }
            (None, _) => Self::Direct,
        }
    }

    pub(crate) fn has_leader(self) -> bool {
        matches!(self, Self::Leader { .. })
    }

    /// The term in which requests go to `peer`, if they do.
    pub(crate) fn term_at(self, peer: PeerIndex) -> Option<u64> {
        match self {
            Self::Leader { peer: leader, term } if leader == Some(peer) => Some(term),
            _ => None,
        }
    }
}

pub(super) fn has_lost_both_peers(host: &Host, consensus: &Consensus) -> bool {
    let mut links = PEERS.into_iter().map(|peer| host.link(consensus.peer_id(peer)));
    links.all(|link| link.incarnation().is_some() && !link.liveness.is_alive())
}

impl Gate {
    /// Drops the writes that a serial line keeps back since the route leads to a successor. That one
    /// would wait for them to expire, and with a source address so would all its controllers.
    pub(crate) fn drop_writes_left_behind(&mut self, host: &mut Host, consensus: &Consensus) {
        let Route::Leader { peer: Some(_), .. } = self.route() else { return };
        for slot in self.controllers().slots() {
            let controller = &self.controllers()[slot];
            if controller.config.is_serial && !controller.is_working() {
                self.egress.drop_queued_writes(host, consensus, slot, DropReason::LeaderLost);
            }
        }
    }
}
