//! Addresses that move: who holds each, and which node each neighbour believes has it.
//!
//! This stands in for `qgate-address`. A process that is awake speaks for its claims, and a
//! neighbour that it reaches believes it. Nothing speaks for a paused or dead process.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use qgate_cell::{AddressConfig, Claim, Demand, Readiness, Side, Standing, Tenure};

use crate::NodeIndex;
use crate::clock::{Time, ms};
use crate::env::{Action, Env, trace};
use crate::process::Input;
use crate::settings::{Settings, controller_name, pick};
use crate::world::World;

/// How often a process speaks for its claims.
const SPEAK_GAP: Duration = ms(20);
/// How long a fallback holder listens before it speaks. The real one waits longer.
const FALLBACK_WAIT: Duration = ms(250);
/// Stations that have had no word of a floating address for this long keep asking for it.
const ASKING_AFTER: Duration = ms(2_000);

/// What an address is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Shared {
    Source { cell: usize },
    Floating { controller: usize },
}

#[derive(Default)]
pub(crate) struct Addresses {
    /// By address and process.
    claims: BTreeMap<(Shared, usize), Claimant>,
    /// How ready each node is to hold a source address, unless it's simply ready.
    source_readiness: [Option<Readiness>; 3],
    is_repair_forbidden: [bool; 3],
    /// Where each node hears the controllers.
    sides: [Side; 3],
    /// The node to which each controller sends what is for its cell's source address.
    pub(crate) source_at: BTreeMap<usize, NodeIndex>,
    /// The node at which the stations find each controller's floating address.
    pub(crate) floating_at: BTreeMap<usize, NodeIndex>,
    /// Until then they miss the announcements of one, since a former holder has drawn them back.
    misled_until: BTreeMap<usize, Time>,
    /// When they last heard of each.
    announced_at: BTreeMap<Shared, Time>,
    /// When each node last heard them ask for one, while it remembers that.
    sought_at: BTreeMap<(Shared, NodeIndex), Time>,
    /// The nodes that are about to probe the stations for one.
    seeking: BTreeSet<(Shared, NodeIndex)>,
}

struct Claimant {
    claim: Claim,
    since: Time,
    tenure: Tenure,
    /// The connections that it resets once it holds the address.
    stations: Vec<SocketAddr>,
}

impl Shared {
    pub(crate) fn ip(self) -> IpAddr {
        match self {
            Self::Source { cell } => Ipv4Addr::new(192, 168, 0, cell as u8),
            Self::Floating { controller } => Ipv4Addr::new(192, 168, 1, controller as u8),
        }
        .into()
    }

    pub(crate) fn cell(self, settings: &Settings) -> usize {
        match self {
            Self::Source { cell } => cell,
            Self::Floating { controller } => settings.cell_of(controller),
        }
    }
}

impl Settings {
    pub(crate) fn addresses(&self) -> impl Iterator<Item = Shared> + use<> {
        let sources = 0..if self.source_addresses { self.cells } else { 0 };
        let floating = 0..if self.floating_addresses { self.controllers() } else { 0 };
        let floating = floating.map(|controller| Shared::Floating { controller });
        sources.map(|cell| Shared::Source { cell }).chain(floating)
    }

    pub(crate) fn address_config(&self, cell: usize) -> AddressConfig {
        let exempt = self.exempt_controllers.iter().map(|&it| controller_name(it)).collect();
        let mut config = AddressConfig { exempt, ..AddressConfig::default() };
        for address in self.addresses().filter(|address| address.cell(self) == cell) {
            match address {
                Shared::Source { .. } => config.source = Some(address.ip()),
                Shared::Floating { controller } => {
                    config.floating.push((address.ip(), controller_name(controller)));
                }
            }
        }
        config
    }
}

impl Addresses {
    pub(crate) fn standing(&self, node: NodeIndex, address: Shared, tenure: Tenure) -> Standing {
        let repairs_sockets = !self.is_repair_forbidden[node];
        let demand =
            self.sought_at.get(&(address, node)).map_or(Demand::None, |_| Demand::Insistent);
        match (address, self.source_readiness[node]) {
            (Shared::Source { .. }, Some(readiness)) => Standing {
                readiness,
                tenure: Tenure::None,
                repairs_sockets,
                demand,
                ..Standing::default()
            },
            _ => Standing {
                readiness: Readiness::Ready,
                tenure,
                repairs_sockets,
                demand,
                side: self.sides[node],
            },
        }
    }
}

impl Claimant {
    /// Of two claimants that hear each other, the lesser yields.
    fn strength(&self) -> (bool, u64) {
        match self.claim {
            Claim::None => (false, 0),
            Claim::Fallback { rank } => (false, 3 - u64::from(rank)),
            Claim::Holder { epoch } | Claim::Mute { epoch } => (true, epoch),
        }
    }
}

impl Env {
    pub(crate) fn seek(&mut self, process: usize, ip: IpAddr) {
        let address = self.settings.addresses().find(|it| it.ip() == ip).expect("it is configured");
        self.addresses.seeking.insert((address, self.history.processes[process].node));
        self.after(self.settings.wire_time, Action::Speak { process, repeats: false });
    }

    pub(crate) fn claim(
        &mut self,
        process: usize,
        ip: IpAddr,
        claim: Claim,
        stations: Vec<SocketAddr>,
    ) {
        let address = self.settings.addresses().find(|it| it.ip() == ip).expect("it is configured");
        let name = self.history.processes[process].name;
        trace!(self, "{name} claims {address:?}: {claim:?}");
        let tenure =
            self.addresses.claims.get(&(address, process)).map_or(Tenure::None, |it| it.tenure);
        let claimant = Claimant { claim, since: self.now, tenure, stations };
        self.addresses.claims.insert((address, process), claimant);
        self.after(self.settings.wire_time, Action::Speak { process, repeats: false });
    }
}

impl World {
    /// The node at which the stations would now look for a controller's floating address.
    pub fn floating_holder(&self, controller: usize) -> Option<NodeIndex> {
        self.env.addresses.floating_at.get(&controller).copied()
    }

    /// Whether any process of `node` would announce a floating address as its holder.
    pub fn announces_floating(&self, node: NodeIndex) -> bool {
        self.env.addresses.claims.iter().any(|(&(address, process), it)| {
            matches!((address, it.claim), (Shared::Floating { .. }, Claim::Holder { .. }))
                && self.host_of(process) == Some(node)
        })
    }

    /// Whether any process of `node` would speak for a cell's source address.
    pub fn claims_source(&self, node: NodeIndex) -> bool {
        self.env.addresses.claims.iter().any(|(&(address, process), it)| {
            matches!(address, Shared::Source { .. })
                && self.env.history.processes[process].node == node
                && it.claim != Claim::None
        })
    }

    /// Has each node hear the first controller on its side of a retrofit.
    pub fn hear_controller(&mut self, sides: [Side; 3]) {
        self.env.addresses.sides = sides;
        let address = Shared::Floating { controller: 0 };
        for node in 0..3 {
            let tenure =
                if self.floating_holder(0) == Some(node) { Tenure::Held } else { Tenure::None };
            let standing = self.env.addresses.standing(node, address, tenure);
            self.give_to_machine(node, Input::Standing { address, standing });
        }
    }

    /// Whether a node would end the first controller's bypass, unless it may note nothing yet.
    pub fn would_end_bypass(&self, node: NodeIndex) -> Option<bool> {
        let engine = &self.machines[node].process.as_ref()?.shard.engine;
        let isolated = engine.sightings(self.env.cell_ids[0])?.isolated;
        Some(isolated.contains(&Shared::Floating { controller: 0 }.ip()))
    }

    /// Has a node's later processes find that they may not repair sockets.
    pub fn forbid_repair(&mut self, node: NodeIndex) {
        self.env.addresses.is_repair_forbidden[node] = true;
    }

    /// Keeps a node from holding the cells' source addresses, for good or for the moment.
    pub fn withhold_source(&mut self, node: NodeIndex, readiness: Readiness) {
        self.env.addresses.source_readiness[node] =
            Some(readiness).filter(|&it| it < Readiness::Ready);
        for address in (0..self.env.settings.cells).map(|cell| Shared::Source { cell }) {
            let standing = self.env.addresses.standing(node, address, Tenure::None);
            self.give_to_machine(node, Input::Standing { address, standing });
            for (&(claimed, process), claimant) in &mut self.env.addresses.claims {
                if claimed == address && self.env.history.processes[process].node == node {
                    claimant.tenure = Tenure::None;
                }
            }
        }
    }

    /// Has the running nodes reload a plant file that exempts a controller from its cell's source
    /// address, or doesn't.
    pub fn set_exempt(&mut self, controller: usize, is_exempt: bool) {
        let exempt = &mut self.env.settings.exempt_controllers;
        exempt.retain(|&other| other != controller);
        exempt.extend(is_exempt.then_some(controller));
        (0..3).for_each(|node| self.give_to_machine(node, Input::Reload { without: None }));
    }

    /// Has a process speak for its claims, unless it's paused.
    pub(crate) fn speak(&mut self, process: usize, repeats: bool) {
        if self.process(process).is_none() {
            return self.env.addresses.claims.retain(|&(_, owner), _| owner != process);
        }
        if repeats {
            self.env.after(SPEAK_GAP, Action::Speak { process, repeats });
        }
        if !self.is_speaking(process) {
            return;
        }
        for address in self.env.settings.addresses() {
            self.overhear(process, address);
            let Some(claimant) = self.env.addresses.claims.get(&(address, process)) else {
                continue;
            };
            let is_outranked = self.env.addresses.claims.iter().any(|(&(other, rival), theirs)| {
                other == address
                    && !matches!(theirs.claim, Claim::Mute { .. })
                    && theirs.strength() > claimant.strength()
                    && [process, rival].into_iter().all(|it| self.is_heard(it, address))
            });
            let tenure = match claimant.claim {
                Claim::None => Tenure::None,
                Claim::Fallback { .. } if self.env.now < claimant.since + FALLBACK_WAIT => {
                    Tenure::Outranked
                }
                _ if is_outranked => Tenure::Outranked,
                _ => Tenure::Held,
            };
            let was_held =
                claimant.tenure == Tenure::Held && matches!(claimant.claim, Claim::Holder { .. });
            let is_mute = matches!(claimant.claim, Claim::Mute { .. });
            if tenure != claimant.tenure {
                let node = self.env.history.processes[process].node;
                let standing = self.env.addresses.standing(node, address, tenure);
                self.give(process, Input::Standing { address, standing });
            }
            self.env.addresses.claims.entry((address, process)).and_modify(|it| it.tenure = tenure);
            if tenure == Tenure::Held && !is_mute {
                self.announce(process, address);
            } else if was_held && is_outranked && self.env.settings.keeps_connections {
                self.draw_back(process, address);
            }
        }
    }

    /// A former holder that returns may announce its address once more before it hears of its heir,
    /// and the stations may miss the heir's answer to that.
    fn draw_back(&mut self, process: usize, address: Shared) {
        let Shared::Floating { controller } = address else { return };
        let span = pick(&mut self.env.rng, &[0, 0, 1, 20, 200]);
        if span > 0 {
            trace!(
                self.env,
                "a former holder draws the stations of {address:?} back for {span} ms"
            );
            self.announce(process, address);
            self.env.history.drawn_back.push(self.env.now..self.env.now + ms(span));
            self.env.addresses.misled_until.insert(controller, self.env.now + ms(span));
        }
    }

    /// Tells a process if it has begun or ceased to hear the stations ask for an address.
    fn overhear(&mut self, process: usize, address: Shared) {
        let (node, now) = (self.env.history.processes[process].node, self.env.now);
        let announced_at = self.env.addresses.announced_at.get(&address);
        let is_sought = announced_at.is_some_and(|&at| now > at + ASKING_AFTER);
        let is_heard = self.is_heard(process, address);
        let Addresses { sought_at, seeking, claims, .. } = &mut self.env.addresses;
        let key = (address, node);
        let tenure = claims.get(&(address, process)).map_or(Tenure::None, |it| it.tenure);
        let probes = seeking.remove(&key);
        let is_news = match sought_at.get(&key) {
            _ if is_heard && (is_sought || probes) => sought_at.insert(key, now).is_none(),
            Some(&at) if probes || now >= at + Demand::MEMORY => sought_at.remove(&key).is_some(),
            _ => false,
        };
        if is_news {
            let standing = self.env.addresses.standing(node, address, tenure);
            self.give(process, Input::Standing { address, standing });
        }
    }

    fn announce(&mut self, process: usize, address: Shared) {
        let node = self.env.history.processes[process].node;
        match address {
            Shared::Source { cell } => {
                for controller in self.env.settings.controllers_of(cell) {
                    if self.reaches_controller(node, controller) {
                        self.env.addresses.source_at.insert(controller, node);
                    }
                }
            }
            Shared::Floating { controller }
                if self.env.addresses.misled_until.get(&controller) > Some(&self.env.now) => {}
            Shared::Floating { controller } if self.is_heard(process, address) => {
                self.env.addresses.floating_at.insert(controller, node);
                self.env.addresses.announced_at.insert(address, self.env.now);
                let claimant = self.env.addresses.claims.get_mut(&(address, process));
                for station in std::mem::take(&mut claimant.expect("it has a claim").stations) {
                    let Some(connection) = self.env.connection_from(station) else { continue };
                    if self.env.connections[connection].kept.is_some() {
                        self.env.tickle(node, connection);
                    } else if self.env.connections[connection].process != process {
                        self.env.reset_station(connection);
                    }
                }
            }
            Shared::Floating { .. } => {}
        }
    }

    fn is_speaking(&self, process: usize) -> bool {
        self.host_of(process).is_some_and(|host| self.machines[host].is_awake(self.env.now))
    }

    /// Whether a process is awake, and on the network where `address` belongs.
    fn is_heard(&self, process: usize, address: Shared) -> bool {
        let node = self.env.history.processes[process].node;
        self.is_speaking(process)
            && match address {
                Shared::Source { cell } => self
                    .env
                    .settings
                    .controllers_of(cell)
                    .any(|it| self.reaches_controller(node, it)),
                Shared::Floating { .. } => self.env.network.stations_reach(node, self.env.now),
            }
    }

    fn reaches_controller(&self, node: NodeIndex, controller: usize) -> bool {
        let device = &self.env.field.controllers[controller];
        self.env.now >= device.cut_until[node].max(device.stalled_until[node])
    }
}
