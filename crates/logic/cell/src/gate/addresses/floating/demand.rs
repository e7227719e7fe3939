//! A holder gives its address up if a host asks for it in vain, and a peer would serve that host.
//!
//! The move must not cost the stations that the holder serves. So it first has its peers probe the
//! host of each, and then takes their connections along.

use std::net::IpAddr;
use std::time::Duration;

use qgate_consensus::{Consensus, Instant, PATIENCE, PEERS, PeerIndex};
use qgate_types::{Demand, Readiness};

use super::Floating;
use super::recall::AWAITED_FOR;
use crate::gate::addresses::CellPeers;
use crate::host::Host;
use crate::wire::Message;

/// How long a holder may be out of touch with a host that its peers hear. The nodes don't forget a
/// question in the same instant, and one may have lost the last.
const DEAF_FOR: Duration = Duration::from_secs(2);

/// The holder's peers hear a host ask for the address, and the holder isn't in touch with that host.
#[derive(Clone, Copy)]
pub(super) struct Deafness {
    step: Step,
    until: Instant,
}

#[derive(Clone, Copy)]
enum Step {
    Waiting,
    /// The hosts go in order. A peer that gets no answer stops saying that the address is sought.
    PeersProbe {
        host: IpAddr,
        sought_at: [bool; 2],
    },
    Yielding,
}

impl Floating {
    pub(super) fn heed_demand(&mut self, peers: &mut CellPeers) {
        let former = self.recalls.deafness.take();
        let sought_at = PEERS.map(|it| self.is_sought_at(peers.host, peers.consensus, it));
        if !self.is_claimed()
            || self.recalls.is_abandoned
            || self.standing.demand != Demand::None
            || self.standing.readiness != Readiness::Ready
        {
            return;
        }
        // While its probe is under way, a peer says that the address isn't sought.
        let is_probing = former.is_some_and(|it| {
            matches!(it.step, Step::PeersProbe { .. }) && !peers.host.has_come(it.until)
        });
        if is_probing || !sought_at.contains(&true) {
            self.recalls.deafness = former.filter(|_| is_probing);
            return;
        }
        let now = peers.host.instant();
        // The address may go to either of them.
        let has_failed = |it: &Deafness| matches!(it.step, Step::PeersProbe { sought_at: before, .. } if before != sought_at);
        let mut deafness = (former.filter(|it| !has_failed(it)))
            .unwrap_or(Deafness { step: Step::Waiting, until: now + DEAF_FOR });
        // A peer remembers the questions from before this node's return.
        let is_current = |&peer: &PeerIndex| {
            let link = peers.host.link(peers.consensus.peer_id(peer));
            sought_at[peer] && link.liveness.alive_for(now) >= Demand::MEMORY + PATIENCE
        };
        if now >= deafness.until && PEERS.iter().any(is_current) {
            deafness = self.step_after(peers, deafness.step, sought_at);
        }
        peers.host.has_come(deafness.until);
        self.recalls.deafness = Some(deafness);
    }

    fn step_after(&mut self, peers: &mut CellPeers, step: Step, sought_at: [bool; 2]) -> Deafness {
        let (now, mut hosts) = (peers.host.instant(), self.own.stations.iter().map(|it| it.ip()));
        let next = match step {
            Step::Waiting => hosts.next(),
            Step::PeersProbe { host, .. } => hosts.find(|&it| it > host),
            Step::Yielding => None,
        };
        if let Some(host) = next {
            peers.post(&Message::Seek { address: self.address, host });
            return Deafness { step: Step::PeersProbe { host, sought_at }, until: now + PATIENCE };
        }
        match step {
            Step::PeersProbe { .. } => {
                peers.host.unreached_at = Some(now);
                self.handle_recall(now, self.epoch);
                peers.host.advance_soon();
            }
            // It has no connections, or they can't go along.
            Step::Waiting | Step::Yielding => self.abandon(peers.host),
        }
        Deafness { step: Step::Yielding, until: now + AWAITED_FOR }
    }

    pub(super) fn is_sought_at_a_peer(&self, host: &Host, consensus: &Consensus) -> bool {
        PEERS.into_iter().any(|peer| self.is_sought_at(host, consensus, peer))
    }

    fn is_sought_at(&self, host: &Host, consensus: &Consensus, peer: PeerIndex) -> bool {
        self.peers[peer].candidacy.is_some_and(|it| it.is_sought && it.is_fit())
            && consensus.present(host).any(|(it, _)| it == peer)
    }
}
