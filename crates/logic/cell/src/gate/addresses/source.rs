//! A cell's source address, which goes with the lead.
//!
//! A handshake from the source address ends only connections that came from it too. So the chain
//! says when leaders use it: every write after a record that gives it to [`LEADER`] is sent from
//! there or not at all, until a record that takes it away has been committed. Only a change
//! to the plant file takes it away, since no run of failures shows that the path isn't merely stalled.

use std::net::{IpAddr, SocketAddr};

use qgate_chain::{Holder, Summary};
use qgate_consensus::{CellId, Consensus, Instant, PATIENCE, PEERS, RIVAL_PATIENCE};
use qgate_device::Device;
use qgate_types::{AddressConfig, AddressStatus, Claim, Readiness, Standing, Tenure, WriteSource};

use super::change::{Change, Stage};
use super::exemptions::{self, Exemptions};
use super::{Assignment, claim};
use crate::gate::Controllers;
use crate::gate::route::{Route, has_lost_both_peers};
use crate::host::Host;
use crate::request::Event;

/// No node can have such a name.
const LEADER: &str = "(leader)";
const NOBODY: &str = "(nobody)";

#[derive(Default)]
pub(in crate::gate) struct Source {
    /// The plant file's address, and the one that it replaces, each with its standing.
    wanted: Option<(IpAddr, Standing)>,
    former: Option<(IpAddr, Standing)>,
    /// The one of those that this node goes by.
    address: Option<IpAddr>,
    /// The chain's, as the node was last told.
    in_chain: Option<IpAddr>,
    /// Only this node's old files have the address. Its peers and the chain have given it up.
    pub(super) is_given_up: bool,
    change: Change,
    pub(super) exemptions: Exemptions,
    standing: Standing,
    claim: Claim,
    /// Until then, a leader that is about to hold the address makes no connection without it.
    taking_until: Option<Instant>,
    leads_since: Option<Instant>,
    /// The same for its latest lead, even if that is over.
    led_from: Instant,
    /// What the lines were last told to go by.
    told: (Option<u64>, Standing, Claim, bool, bool),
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

    pub(super) fn configure(&mut self, host: &mut Host, config: &AddressConfig) {
        let known = [self.wanted, self.former];
        [self.wanted, self.former] = [config.source, config.former_source].map(|address| {
            let known = known.into_iter().flatten().find(|it| Some(it.0) == address);
            known.or(Some((address?, Standing::default())))
        });
        self.choose_address(host);
    }

    pub(super) fn handle_standing(&mut self, host: &mut Host, address: IpAddr, standing: Standing) {
        let both = [&mut self.wanted, &mut self.former].into_iter().flatten();
        both.filter(|it| it.0 == address).for_each(|it| it.1 = standing);
        self.choose_address(host);
    }

    /// Goes by the former address for as long as there is one that this node could hold.
    fn choose_address(&mut self, host: &mut Host) {
        let former = self.former.filter(|it| it.1.readiness != Readiness::Unable);
        let (address, standing) = former.or(self.wanted).unzip();
        if address != self.address {
            // The node itself withdraws the claim to one that is no longer listed.
            let mut listed = [self.wanted, self.former].into_iter().flatten();
            if let Some((old, _)) = listed.find(|it| Some(it.0) == self.address) {
                claim(host, old, Claim::None, Vec::new());
            }
            let Self { wanted, former, in_chain, .. } = *self;
            let exemptions = std::mem::take(&mut self.exemptions);
            *self = Self { wanted, former, address, in_chain, exemptions, ..Self::default() };
        }
        self.standing = standing.unwrap_or_default();
    }

    /// Notes that a controller has taken a connection from the address.
    pub(super) fn handle_handshake(&mut self, controllers: &Controllers, slot: usize) {
        self.change.handle_handshake(controllers, slot);
    }

    /// Follows a change of address, and tells the node which one the chain has. Says whether it knew.
    pub(super) fn follow_chain(
        &mut self,
        host: &mut Host,
        (cell, consensus): (CellId, &Consensus),
        controllers: &Controllers,
    ) -> bool {
        let tip = consensus.tip();
        let address = in_use(consensus.log().applied()).or(tip.and_then(in_use));
        let address = address.map(|holder| holder.address);
        let is_told = std::mem::replace(&mut self.in_chain, address) == address;
        let is_outvoted = |it| address != Some(it) && controllers.is_address_outvoted(it);
        self.is_given_up = self.address.is_some_and(is_outvoted);
        if !is_told {
            host.events.push_back(Event::Source { cell, address });
        }
        if !is_told && tip.is_some() && address != self.address {
            host.advance_soon();
        }
        match tip {
            None => self.change.follow(),
            Some(_) if !self.is_former() => self.change.stage = Stage::None,
            Some(tip) if in_use(tip).is_none() => self.change.stage = Stage::Closed,
            Some(tip) => {
                self.change.advance(tip, controllers);
                // The end of a write is mere traffic, and wouldn't bring the cell back here.
                let is_closing = self.change.stops_writes();
                let again_at =
                    host.instant() + if is_closing { host.timing.beat() / 5 } else { PATIENCE };
                host.advance_at(again_at);
            }
        }
        is_told
    }

    fn is_former(&self) -> bool {
        self.former.is_some_and(|it| Some(it.0) == self.address)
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
            _ if self.is_given_up => return None,
            Some(used) if Some(used.address) != self.address => (used.address, NOBODY),
            Some(used) if self.change.stage == Stage::Closed => (used.address, NOBODY),
            None if !self.is_lacking() && !self.is_former() => (self.address?, LEADER),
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
        let is_in_use = self.address.is_some()
            && [tip, committed.map(|it| it.address)].contains(&self.address)
            && !controllers.are_outvoted();
        self.leads_since = consensus.is_leader().then(|| self.leads_since.unwrap_or(now));
        self.led_from = self.leads_since.unwrap_or(self.led_from);
        // An old leader that is still there gets to finish its writes, and to park its connections. If it
        // has been cut from a controller, those that don't finish at once never will. And the address serves the whole
        // cell, so one controller's long deadline must not use up another's.
        let after_cut = controllers.has_passed_trial().then(|| host.timing.wait_for_old_leader());
        let wait = after_cut.into_iter().chain(controllers.bearable_wait(now)).min();
        let is_contested = (controllers.are_contested(now)
            && is_predecessor_alive(host, consensus)
            || controllers.any(Device::awaits_connection))
            && !self.leads_since.zip(wait).is_some_and(|(since, wait)| host.has_come(since + wait));
        let new_claim = match consensus.is_leader() {
            _ if !is_in_use => Claim::None,
            true if !is_contested => Claim::Holder { epoch: consensus.term() },
            false if controllers.are_drained() && !controllers.any(Device::owes_connection) => {
                Claim::None
            }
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
        let state =
            (since, self.standing, self.claim, self.is_being_taken(), self.change.stops_writes());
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
        if self.address != Some(address) || !self.is_held() || self.change.stops_writes() {
            return WriteSource::Pending;
        }
        WriteSource::Shared(SocketAddr::new(address, controllers[slot].source_port()))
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
            None if let Stage::AwaitsProof(slot) = self.change.stage => Some(format!(
                "stays in use until {} takes a connection from it, which ends an unanswered write. \
                 If it never will, apply the plant file once without a source_address",
                controllers[slot].config.name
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
            was_held: false,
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

/// Whether the peer that appended the oldest open write is there. If no peer did, both must be.
fn is_predecessor_alive(host: &Host, consensus: &Consensus) -> bool {
    let oldest = consensus.tip().and_then(|tip| tip.open().next());
    match oldest.and_then(|write| consensus.appender_of(write.index)) {
        Some(appender) => host.link(appender).liveness.is_alive(),
        None => PEERS.into_iter().all(|peer| consensus.is_alive(host, peer)),
    }
}

fn in_use(chain: &Summary) -> Option<&Holder> {
    chain.holders().iter().find(|holder| holder.node == LEADER)
}

fn has_given_one_up(chain: &Summary) -> bool {
    chain.holders().iter().any(|holder| holder.node == NOBODY)
}
