//! A cell's source address, which goes with the lead.
//!
//! A handshake from the source address ends only connections that came from it too. So the chain
//! says when leaders use it: every write after a record that gives it to [`LEADER`] is sent from
//! there or not at all, until a record that takes it away has been committed. Only a change
//! to the plant file takes it away, since no run of failures shows that the path isn't merely stalled.

use std::net::{IpAddr, SocketAddr};

use qgate_chain::{Hash, Holder, Summary};
use qgate_consensus::{Consensus, Instant, PEERS, RIVAL_PATIENCE};

use super::exemptions::{self, Exemptions};
use super::{Assignment, claim};
use crate::address::{
    AddressStatus, Claim, Readiness, SOURCE_PORTS, Standing, Tenure, WriteSource,
};
use crate::gate::Controllers;
use crate::gate::route::{Route, has_lost_both_peers};
use crate::host::Host;

/// No node can have such a name.
const LEADER: &str = "(leader)";
const NOBODY: &str = "(nobody)";

#[derive(Default)]
pub(in crate::gate) struct Source {
    address: Option<IpAddr>,
    pub(super) exemptions: Exemptions,
    standing: Standing,
    claim: Claim,
    /// Until then, a leader that is about to hold the address makes no connection without it.
    taking_until: Option<Instant>,
    leads_since: Option<Instant>,
    /// The same for its latest lead, even if that is over.
    led_from: Instant,
    /// What the lines were last told to go by.
    told: (Option<u64>, Standing, Claim, bool),
    /// Since when this leader has heard another node claim the address with a later epoch.
    outranked_since: Option<Instant>,
}

impl Source {
    /// The index after which every write to `device` in `chain` comes from a source address.
    pub(in crate::gate) fn in_use_since(chain: &Summary, device: &str) -> Option<u64> {
        let since = in_use(chain)?.since;
        match exemptions::latest(chain, device) {
            Some(exemption) => (!exemption.is_exempt).then_some(since.max(exemption.since)),
            None => Some(since),
        }
    }

    pub(super) fn configure(&mut self, address: Option<IpAddr>) {
        if address != self.address {
            *self = Self { address, ..Self::default() };
        }
    }

    pub(super) fn handle_standing(&mut self, address: IpAddr, standing: Standing) {
        if self.address == Some(address) {
            self.standing = standing;
        }
    }

    pub(super) fn is_lacking(&self) -> bool {
        self.address.is_some() && self.standing.readiness < Readiness::Ready
    }

    pub(super) fn is_outranked(&self) -> bool {
        self.standing.tenure == Tenure::Outranked
    }

    /// Whether this node claims the address for a term that is over, and nobody waits for it to let
    /// go. Only a successor that it has named does, since any other took it for lost.
    pub(super) fn is_with_successor(&self, consensus: &Consensus, handed_over_at: Instant) -> bool {
        matches!(self.claim, Claim::Holder { epoch } if epoch < consensus.term())
            && !consensus.is_leader()
            && (self.is_outranked() || handed_over_at < self.led_from)
    }

    /// On the leader, the record that starts or ends the use of an address.
    pub(super) fn decide(&self, consensus: &Consensus) -> Option<Assignment> {
        let (address, holder) = match in_use(consensus.tip()?) {
            Some(used) if Some(used.address) != self.address => (used.address, NOBODY),
            None if !self.is_lacking() => (self.address?, LEADER),
            _ => return None,
        };
        Some(Assignment { address, holder: holder.to_owned() })
    }

    /// Brings the claim up to date, and says whether any line must look at its source again.
    pub(super) fn advance(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        controllers: &Controllers,
        route: Route,
    ) -> bool {
        let now = host.instant();
        let is_outranked = consensus.is_leader() && self.is_outranked();
        self.outranked_since = is_outranked.then(|| self.outranked_since.unwrap_or(now));
        let tip = consensus.tip().and_then(in_use).map(|holder| holder.address);
        let committed = in_use(consensus.log().applied());
        let is_in_use =
            self.address.is_some() && [tip, committed.map(|it| it.address)].contains(&self.address);
        self.leads_since = consensus.is_leader().then(|| self.leads_since.unwrap_or(now));
        self.led_from = self.leads_since.unwrap_or(self.led_from);
        // An old leader that is still there gets to finish its writes first. If it has been cut from
        // a controller, those that don't finish at once never will. And the address serves the whole
        // cell, so one controller's long deadline must not use up another's.
        let after_cut = controllers.has_passed_trial().then(|| host.timing.wait_for_old_leader());
        let wait = after_cut.into_iter().chain(controllers.bearable_wait(now)).min();
        let is_contested = controllers.are_contested(now)
            && PEERS.into_iter().all(|peer| consensus.is_alive(host, peer))
            && !self.leads_since.zip(wait).is_some_and(|(since, wait)| host.has_come(since + wait));
        let new_claim = match consensus.is_leader() {
            _ if !is_in_use => Claim::None,
            true if !is_contested => Claim::Holder { epoch: consensus.term() },
            false if controllers.are_drained() => Claim::None,
            // It may have a successor, and must not draw that one's answers when it comes back.
            false if has_lost_both_peers(host, consensus) && !controllers.have_writes() => {
                Claim::None
            }
            _ => self.claim,
        };
        if let Some(address) = self.address
            && std::mem::replace(&mut self.claim, new_claim) != new_claim
        {
            claim(host, address, new_claim, Vec::new());
            self.taking_until = Some(now + host.timing.suspicion());
        }

        let is_ready = is_in_use && self.standing.readiness >= Readiness::Ready;
        // An election that has outlasted the wait for it may never end, and polls must go on.
        let may_win = consensus.is_candidate() && route != Route::Direct;
        let is_due = new_claim == Claim::None && (consensus.is_leader() || may_win);
        self.taking_until = match self.taking_until {
            _ if is_ready && is_due => Some(Instant::NEVER),
            Some(until) if is_ready && until != Instant::NEVER && !self.is_held() => {
                (new_claim != Claim::None && !host.has_come(until)).then_some(until)
            }
            _ => None,
        };
        let since = committed.map(|holder| holder.since);
        let state = (since, self.standing, self.claim, self.is_being_taken());
        let has_exemption_changed = self.exemptions.advance(host, consensus, controllers);
        std::mem::replace(&mut self.told, state) != state || has_exemption_changed
    }

    pub(super) fn is_being_taken(&self) -> bool {
        self.taking_until.is_some()
    }

    pub(super) fn write_source(
        &self,
        consensus: &Consensus,
        controllers: &Controllers,
        slot: usize,
    ) -> WriteSource {
        let chain = consensus.log().applied();
        let is_between_two = self.address.is_some() && has_given_one_up(chain);
        if in_use(chain).is_none() && !is_between_two {
            return WriteSource::Own;
        }
        let exemption = exemptions::latest(chain, &controllers[slot].config.device);
        if let Some(exemption) = exemption.filter(|it| it.is_exempt) {
            return self.exemptions.write_source(exemption);
        }
        let Some(&Holder { address, .. }) = in_use(chain) else { return WriteSource::Pending };
        if self.address != Some(address) || !self.is_held() {
            return WriteSource::Pending;
        }
        // Every leader must choose the same port, whatever its plant file lists beside this controller.
        let hash = Hash::ZERO.link(controllers[slot].config.device.as_bytes()).tag();
        let port = SOURCE_PORTS.start + (hash % SOURCE_PORTS.len() as u64) as u16;
        WriteSource::Shared(SocketAddr::new(address, port))
    }

    pub(super) fn status(
        &self,
        host: &Host,
        consensus: &Consensus,
        controllers: &Controllers,
    ) -> Option<AddressStatus> {
        let is_in_use = in_use(consensus.log().applied()).is_some();
        let trouble = match controllers.refusing_leaders().filter(|_| is_in_use) {
            Some(name) => Some(format!(
                "gets no connection to {name}, though the nodes' own addresses do, so its requests \
                 wait. Let the address through any firewall or list of allowed hosts, or set \
                 use_source_address = false for that controller"
            )),
            None => self.is_anothers(host).then(|| {
                "is held by a node of another plant. Give this cell a free address".to_owned()
            }),
        };
        let is_held = self.is_held() && consensus.is_leader();
        Some(AddressStatus {
            address: self.address?,
            controller: None,
            is_held,
            trouble,
            awaits_cable: false,
        })
    }

    pub(super) fn is_held(&self) -> bool {
        self.claim != Claim::None && self.standing.tenure == Tenure::Held
    }

    /// A deposed leader soon learns of its successor, so a lasting rival belongs to another plant.
    fn is_anothers(&self, host: &Host) -> bool {
        self.outranked_since.is_some_and(|since| host.instant().since(since) >= RIVAL_PATIENCE)
    }
}

fn in_use(chain: &Summary) -> Option<&Holder> {
    chain.holders().iter().find(|holder| holder.node == LEADER)
}

fn has_given_one_up(chain: &Summary) -> bool {
    chain.holders().iter().any(|holder| holder.node == NOBODY)
}
