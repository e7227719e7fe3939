//! A cell's source address, which goes with the lead.
//!
//! A handshake from the source address ends only connections that came from it too. So the chain
//! says when leaders use it: every write after a record that gives it to [`LEADER`] is sent from
//! there or not at all, until a record that gives it to [`NOBODY`] has been committed.

use std::net::{IpAddr, SocketAddr};

use qgate_chain::{Hash, Holder, Summary};

use super::{Assignment, claim};
use crate::address::{AddressStatus, Claim, Readiness, Standing, Tenure, WriteSource};
use crate::config::PEERS;
use crate::consensus::Consensus;
use crate::gate::Controllers;
use crate::host::Host;
use crate::time::Instant;
use crate::timing::{PATIENCE, RETRY_GAP};

/// No node can have either name.
const LEADER: &str = "(leader)";
const NOBODY: &str = "(nobody)";
/// The ports that writes come from. Linux chooses none of them by itself.
const PORTS: std::ops::Range<u16> = 16_384..32_768;

#[derive(Default)]
pub(in crate::gate) struct Source {
    address: Option<IpAddr>,
    standing: Standing,
    claim: Claim,
    /// Until then, a leader that is about to hold the address makes no connection without it.
    taking_until: Option<Instant>,
    /// What the lines were last told to go by.
    told: (Option<u64>, Standing, Claim, bool),
    /// Since when this leader has been able to hold the address, and yet hasn't held it.
    blocked_since: Option<Instant>,
    trial: Option<Trial>,
    /// The slot after the last one on trial.
    next_slot: usize,
    /// Why this node leads without the address, until the plant file is read again.
    given_up: Option<String>,
}

/// A test of whether a controller that can't be reached refuses the source address alone.
#[derive(Clone, Copy)]
struct Trial {
    slot: usize,
    step: Step,
    until: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// Waits to see that the failure lasts.
    Failing,
    /// Connects from the node's own address, for polls only.
    TryingOwn,
    /// That worked, so the source address is tried again.
    TryingAgain,
    /// Waits to see that this failure lasts too.
    FailingAgain,
}

impl Source {
    /// The index after which every write in `chain` comes from a source address.
    pub(in crate::gate) fn in_use_since(chain: &Summary) -> Option<u64> {
        in_use(chain).map(|holder| holder.since)
    }

    pub(super) fn configure(&mut self, host: &mut Host, address: Option<IpAddr>) {
        self.given_up = None;
        if address != self.address {
            self.address
                .into_iter()
                .for_each(|former| claim(host, former, Claim::None, Vec::new()));
            *self = Self { address, ..Self::default() };
        }
    }

    pub(super) fn handle_standing(&mut self, address: IpAddr, standing: Standing) {
        if self.address == Some(address) {
            self.standing = standing;
        }
    }

    /// On the leader, the record that starts or ends the use of an address.
    pub(super) fn decide(
        &mut self,
        host: &Host,
        consensus: &Consensus,
        controllers: &Controllers,
    ) -> Option<Assignment> {
        let in_use = in_use(consensus.tip()?).map(|holder| holder.address);
        self.watch_for_failure(host.instant(), controllers, in_use.is_some());
        let is_usable = self.given_up.is_none() && self.standing.readiness != Readiness::Unable;
        let (address, holder) = match (in_use, self.address.filter(|_| is_usable)) {
            (Some(address), wanted) if wanted != in_use => (address, NOBODY),
            (None, Some(address)) if self.standing.readiness >= Readiness::Ready => {
                (address, LEADER)
            }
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
    ) -> bool {
        let now = host.instant();
        if !consensus.is_leader() {
            (self.trial, self.blocked_since) = (None, None);
        }
        let tip = consensus.tip().and_then(in_use).map(|holder| holder.address);
        let committed = in_use(consensus.log().committed());
        let is_in_use =
            self.address.is_some() && [tip, committed.map(|it| it.address)].contains(&self.address);
        // An old leader that is still there gets to finish its writes first.
        let is_contested = controllers.are_contested(now)
            && PEERS.into_iter().all(|peer| consensus.is_alive(host, peer));
        let new_claim = match consensus.is_leader() {
            _ if !is_in_use => Claim::None,
            true if !is_contested => Claim::Holder { epoch: consensus.term() },
            false if controllers.are_drained() => Claim::None,
            _ => self.claim,
        };
        if let Some(address) = self.address
            && std::mem::replace(&mut self.claim, new_claim) != new_claim
        {
            claim(host, address, new_claim, Vec::new());
            self.taking_until = Some(now + host.timing.suspicion());
        }

        let is_ready = is_in_use && self.standing.readiness >= Readiness::Ready;
        let is_due =
            new_claim == Claim::None && (consensus.is_leader() || consensus.is_candidate());
        self.taking_until = match self.taking_until {
            _ if is_ready && is_due => Some(Instant::NEVER),
            Some(until) if is_ready && until != Instant::NEVER && !self.is_held() => {
                (new_claim != Claim::None && !host.has_come(until)).then_some(until)
            }
            _ => None,
        };
        let tries_own = self.trial.is_some_and(|trial| trial.step == Step::TryingOwn);
        let is_unusual = tries_own || self.is_being_taken();
        let state = (committed.map(|it| it.since), self.standing, self.claim, is_unusual);
        std::mem::replace(&mut self.told, state) != state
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
        let Some(&Holder { address, .. }) = in_use(consensus.log().committed()) else {
            return WriteSource::Own;
        };
        let tries_own = self.trial.is_some_and(|it| (it.slot, it.step) == (slot, Step::TryingOwn));
        if self.address != Some(address) || !self.is_held() || tries_own {
            return WriteSource::Pending;
        }
        // Every leader must choose the same port, whatever its plant file lists beside this controller.
        let hash = Hash::ZERO.link(controllers[slot].config.name.as_bytes()).tag();
        let port = PORTS.start + (hash % PORTS.len() as u64) as u16;
        WriteSource::Shared(SocketAddr::new(address, port))
    }

    pub(super) fn status(&self, consensus: &Consensus) -> Option<AddressStatus> {
        let is_held = self.is_held() && consensus.is_leader();
        let (controller, trouble) = (None, self.given_up.clone());
        Some(AddressStatus { address: self.address?, controller, is_held, trouble })
    }

    fn is_held(&self) -> bool {
        self.claim != Claim::None && self.standing.tenure == Tenure::Held
    }

    /// Gives the address up on evidence that the node's own would do better. A path that has only
    /// stalled is no such evidence, and is where the address is needed most.
    fn watch_for_failure(&mut self, now: Instant, controllers: &Controllers, is_in_use: bool) {
        let is_outranked = is_in_use && self.standing.tenure == Tenure::Outranked;
        self.blocked_since = is_outranked.then(|| self.blocked_since.unwrap_or(now));
        if self.blocked_since.is_some_and(|since| now.since(since) >= 4 * RETRY_GAP) {
            self.given_up = Some(
                "is held by a node of another plant. Give this cell a free address".to_owned(),
            );
        }
        if !is_in_use || !self.is_held() {
            return self.trial = None;
        }
        let is_down = |slot: usize| controllers[slot].reach.is_down();
        let next = |slot, step, span| Some(Trial { slot, step, until: now + span });
        self.trial = match self.trial {
            None => {
                let turns = controllers.slots().skip(self.next_slot).chain(controllers.slots());
                let failing = turns.into_iter().find(|&slot| is_down(slot));
                failing.and_then(|slot| next(slot, Step::Failing, RETRY_GAP))
            }
            Some(Trial { slot, step, until }) => {
                self.next_slot = slot + 1;
                match (step, is_down(slot), now >= until) {
                    (Step::TryingOwn, false, _) => next(slot, Step::TryingAgain, 2 * PATIENCE),
                    (Step::Failing, true, true) => next(slot, Step::TryingOwn, 2 * PATIENCE),
                    (Step::TryingAgain, true, true) => next(slot, Step::FailingAgain, RETRY_GAP),
                    (Step::FailingAgain, true, true) => {
                        let name = &controllers[slot].config.name;
                        self.given_up = Some(format!(
                            "gets no connection to {name}, though the node's own address does. \
                             Let it through any firewall or list of allowed hosts, and reload"
                        ));
                        None
                    }
                    (Step::Failing | Step::FailingAgain, false, _) | (_, _, true) => None,
                    _ => self.trial,
                }
            }
        };
    }
}

fn in_use(chain: &Summary) -> Option<&Holder> {
    chain.holders().iter().find(|holder| holder.node == LEADER)
}
