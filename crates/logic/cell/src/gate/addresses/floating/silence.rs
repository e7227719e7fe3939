//! A holder whose stations have all fallen silent finds out whether the fault is on its own side.
//!
//! It asks its peers to probe one of the silent hosts. If a peer is answered, the holder probes that
//! host too, since a cut may just have healed or a router may answer in the host's place. It gives
//! the address up if it gets no answer, and its stations are silent still. Such an address serves
//! nobody, so what one host shows is enough for all.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use qgate_consensus::{Consensus, Instant, PATIENCE};
use qgate_types::{Demand, Readiness};

use super::Floating;
use super::recall::is_unreached;
use crate::gate::addresses::CellPeers;
use crate::host::Host;
use crate::request::Event;
use crate::wire::Message;

/// By then the holder has had an answer to its own probe, or has seen a station wake up.
const ANSWER_TIME: Duration = PATIENCE.saturating_mul(4).checked_div(5).expect("not by zero");

/// The hosts whose connections at floating addresses have all stopped answering probes.
pub(in crate::gate::addresses) struct SilentHosts<'a> {
    /// When each was last seen.
    pub(crate) seen_at: &'a BTreeMap<IpAddr, Instant>,
    /// The one to look for.
    pub(crate) witness: IpAddr,
}

#[derive(Clone, Copy)]
pub(super) struct Silence {
    /// When a station of the address was last seen.
    since: Instant,
    step: Step,
}

#[derive(Clone, Copy)]
enum Step {
    PeersProbe { witness: IpAddr },
    HolderProbes { at: Instant },
    HolderIsAnswered,
}

impl Floating {
    /// Takes the report of a sweep.
    pub(in crate::gate::addresses) fn handle_silent_hosts(
        &mut self,
        peers: &mut CellPeers,
        silent: &SilentHosts<'_>,
    ) {
        let former = self.recalls.silence.take();
        let may_leave = self.is_claimed() && self.standing.readiness == Readiness::Ready;
        // Stations that it still hears may have given up meanwhile, and can't connect again.
        let ended = former.filter(|_| self.own.stations.is_empty()).map(|it| it.since);
        let Some(since) = self.silent_since(silent).or(ended).filter(|_| may_leave) else { return };
        if is_unreached(peers.host) {
            self.recalls.is_abandoned = true;
            return;
        }
        // If it couldn't spare a probe of its own, it begins again.
        let goes_on = self.is_sought_at_a_peer(peers.host, peers.consensus)
            && self.standing.demand != Demand::Asked;
        let step = match former.filter(|it| it.since == since && goes_on) {
            Some(former) => former.step,
            None => {
                peers.post(&Message::Seek { address: self.address, host: silent.witness });
                Step::PeersProbe { witness: silent.witness }
            }
        };
        self.recalls.silence = Some(Silence { since, step });
        if let Step::HolderProbes { at } = step
            && peers.host.instant() >= at + ANSWER_TIME
            && self.standing.demand == Demand::None
        {
            self.abandon(peers.host);
        }
    }

    /// Goes on once a probe has been answered.
    pub(super) fn follow_probes(&mut self, host: &mut Host, consensus: &Consensus) {
        let Some(Silence { since, step }) = self.recalls.silence else { return };
        let step = match step {
            Step::PeersProbe { witness } if self.is_sought_at_a_peer(host, consensus) => {
                host.events.push_back(Event::Seek { address: self.address, host: witness });
                Step::HolderProbes { at: host.instant() }
            }
            Step::HolderProbes { .. } if self.standing.demand == Demand::Insistent => {
                Step::HolderIsAnswered
            }
            _ => step,
        };
        self.recalls.silence = Some(Silence { since, step });
    }

    /// When a station was last seen, if the address has some and all are silent.
    fn silent_since(&self, silent: &SilentHosts<'_>) -> Option<Instant> {
        let mut seen = self.own.stations.iter().map(|it| silent.seen_at.get(&it.ip()).copied());
        seen.try_fold(None, |latest, at| Some(latest.max(Some(at?))))?
    }
}
