//! Works out which interface each address belongs on, and keeps the kernel set up for it.

mod reaches;
mod vetting;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;

use qgate_config::Plant;
use qgate_netlink::address::{AddressAttribute, AddressMessage};
use qgate_netlink::link::{LinkAttribute, LinkFlags, LinkLayerType, LinkMessage};
use qgate_netlink::{Changes, LOOPBACK_INDEX, Message, NLM_F_DUMP, Netlink, NextHop};
use qgate_types::CellId;

use crate::Trouble;
use crate::arp::{Link, Mac};
use crate::blocks::Keeper;
use crate::kernel::{Kernel, Rules, Setting, Traffic};
use crate::plan::{Plan, Purpose};

/// Where an address is on this machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Site {
    pub(crate) port: Result<Port, Trouble>,
    /// It is a cell's source address.
    pub(crate) is_source: bool,
    /// Other software has assigned it to an interface, so the kernel answers ARP for it.
    pub(crate) is_assigned: bool,
    /// In a retrofit, where the controller should be.
    pub(crate) isolated: Option<IsolatedPort>,
}

/// The interface on a retrofit's isolated network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct IsolatedPort {
    pub(crate) link: Link,
    /// As in [`Port`].
    pub(crate) own: Option<Ipv4Addr>,
    pub(crate) name: String,
    pub(crate) has_carrier: bool,
}

/// An interface that can carry an address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Port {
    pub(crate) link: Link,
    /// The interface's own address in the same subnet.
    pub(crate) own: Option<Ipv4Addr>,
    /// The controllers, or their routers, that must hear of each move.
    pub(crate) neighbours: Vec<Ipv4Addr>,
    /// The other nodes, or their routers, as far as they are on this network.
    pub(crate) peers: Vec<Ipv4Addr>,
    /// What is wrong, if some of the controllers are behind another interface.
    pub(crate) stray: Option<Trouble>,
}

pub(crate) type Sites = BTreeMap<IpAddr, Site>;

pub(crate) struct Surveyor {
    kernel: Kernel,
    /// The plant file and this node's name, from which the plan follows.
    node: Option<(Plant, String)>,
    /// The source address that each cell's chain has, which may no longer be in the plant file.
    pub(crate) sources_in_use: BTreeMap<CellId, IpAddr>,
    pub(crate) plan: Plan,
    /// What this process has put in the kernel.
    settings: BTreeSet<Setting>,
    /// The interfaces as the last survey found them.
    interfaces: Vec<Interface>,
    /// The routing rules as it left them.
    rules: Rules,
    /// The retrofitted controllers whose isolated interface is on the stations' network.
    joined: BTreeMap<IpAddr, Trouble>,
    /// The floating addresses whose controllers don't answer, and which therefore answer no ping.
    pub(crate) silent: BTreeSet<IpAddr>,
    keeper: Option<Keeper>,
    changes: Changes,
    /// Another survey may come out differently. A hall's takes a tenth of a second, so none is made without cause.
    pub(crate) is_stale: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Interface {
    pub(crate) index: u32,
    pub(crate) name: String,
    /// None unless it is Ethernet with ARP.
    mac: Option<Mac>,
    is_up: bool,
    has_carrier: bool,
    /// Its addresses, each with the length of its prefix.
    addresses: Vec<(IpAddr, u8)>,
}

impl Surveyor {
    pub(crate) fn new() -> io::Result<Self> {
        let (plan, settings, interfaces, rules, joined, silent) = Default::default();
        Ok(Self {
            kernel: Kernel::open()?,
            rules,
            node: None,
            sources_in_use: BTreeMap::new(),
            plan,
            settings,
            interfaces,
            joined,
            silent,
            keeper: None,
            changes: Changes::watch(),
            is_stale: true,
        })
    }

    pub(crate) fn set_node(&mut self, node: Option<(Plant, String)>) {
        let own = node.iter().filter_map(|(plant, name)| plant.node(name));
        own.for_each(|it| self.kernel.set_node(it));
        self.node = node;
        self.follow_names();
    }

    /// Counts what earlier processes of this node have put in the kernel as this one's.
    pub(crate) fn adopt_leftovers(&mut self) {
        let addresses = self.plan.addresses.iter().map(|&(address, _)| address);
        let controllers = self.plan.controllers.iter().copied();
        self.settings.extend(self.kernel.adopt(&addresses.chain(controllers).collect()));
    }

    /// Blocks forwarding from now on, and saves the blocks in the `data` folder.
    pub(crate) fn keep_blocks_in(&mut self, data: &Path) -> io::Result<()> {
        let isolated = self.isolated_interfaces();
        self.keeper = Some(Keeper::start(data, self.kernel.metric, &self.plan, isolated)?);
        self.kernel.remove_retired_rules();
        Ok(())
    }

    /// Works the plan out again, and says whether it has changed.
    pub(crate) fn follow_names(&mut self) -> bool {
        let plan =
            self.node.as_ref().map(|(plant, node)| Plan::of(plant, node, &self.sources_in_use));
        std::mem::replace(&mut self.plan, plan.unwrap_or_default()) != self.plan
    }

    pub(crate) fn has_addresses(&self) -> bool {
        !self.plan.addresses.is_empty()
    }

    /// Says whether this is news, which the next survey will act on.
    pub(crate) fn set_joined(&mut self, joined: BTreeMap<IpAddr, Trouble>) -> bool {
        std::mem::replace(&mut self.joined, joined) != self.joined
    }

    pub(crate) fn has_controllers(&self) -> bool {
        !self.plan.controllers.is_empty() || self.plan.lacks_a_controller
    }

    /// Whether an interface, a rule or a block has changed since the last survey. This is much cheaper than a survey.
    pub(crate) fn is_outdated(&mut self) -> bool {
        let has_changes = self.changes.take();
        self.is_stale |= has_changes;
        let has_new_interfaces = || match has_changes {
            true => interfaces(&self.kernel.netlink).is_ok_and(|it| it != self.interfaces),
            // The list of addresses has all the floating ones, and is long.
            false => links(&self.kernel.netlink).is_ok_and(|links| {
                let bare = |it: &Interface| Interface { addresses: Vec::new(), ..it.clone() };
                !self.interfaces.iter().map(bare).eq(links)
            }),
        };
        self.keeper.as_ref().is_some_and(Keeper::is_outdated)
            || self.has_addresses() && (self.kernel.rules() != self.rules || has_new_interfaces())
    }

    /// Finds each address's site, puts back any setting that is missing, and removes the unwanted.
    pub(crate) fn survey(&mut self) -> Sites {
        self.changes.take();
        self.is_stale = interfaces(&self.kernel.netlink).map(|it| self.interfaces = it).is_err();
        let (mut sites, mut wanted) = (Sites::new(), BTreeSet::new());
        self.kernel.go_first();
        let peers = Vec::from_iter(self.plan.peers.iter().filter_map(|&it| self.neighbour(it)));
        for (address, purpose) in &self.plan.addresses {
            let is_assigned = self.is_assigned(*address);
            let is_source = matches!(purpose, Purpose::Source { .. });
            let port = match address {
                IpAddr::V4(address) => self.prepare(*address, purpose, &peers, &mut wanted),
                IpAddr::V6(_) => Err(Trouble::Ipv6),
            };
            let isolated = match (address, purpose) {
                (&IpAddr::V4(address), Purpose::Retrofit) => self.isolated_port(address).ok(),
                _ => None,
            };
            sites.insert(*address, Site { port, is_source, is_assigned, isolated });
        }
        self.let_controllers_out(&sites, &mut wanted);
        self.let_fragments_in(&sites, &mut wanted);
        self.forbid_forwarding(&sites);
        // A site that is lost for a moment keeps its settings, since its connections may outlast that.
        let is_source = |address: Ipv4Addr| Some(sites.get(&address.into())?.is_source);
        let has_other_route = |setting: &Setting, device| {
            let is_route =
                |it: &&_| matches!(it, Setting::Device { address, .. } if *address == device);
            wanted.iter().filter(is_route).any(|route| route != setting)
        };
        let is_unwanted = |setting: &Setting| match setting {
            Setting::Rule { port: Some(_), .. }
            | Setting::Fragments { .. }
            | Setting::Deliver(_, Traffic::Outbound) => !self.plan.openings.needs(setting),
            &Setting::Neighbour { path, .. } => !self.plan.openings.neighbours.contains(&path),
            Setting::Rule { .. } => sites.is_empty(),
            Setting::OwnPacketsRule => !wanted.contains(setting),
            &Setting::Deliver(address, Traffic::Icmp) if self.silent.contains(&address.into()) => {
                true
            }
            &Setting::Screen(address) if self.is_assigned(address.into()) => true,
            &Setting::Deliver(address, Traffic::Icmp) => is_source(address).is_none(),
            &Setting::Deliver(address, Traffic::Replies) => is_source(address) != Some(true),
            &(Setting::Deliver(address, _) | Setting::Screen(address) | Setting::Own(address)) => {
                is_source(address) != Some(false)
            }
            &Setting::Device { address, .. } if has_other_route(setting, address) => true,
            Setting::Device { .. } if wanted.contains(setting) => false,
            Setting::Device { address, .. } | Setting::NowhereElse(address) => {
                !self.plan.addresses.contains(&((*address).into(), Purpose::Retrofit))
            }
        };
        // Rules sort first, and can go only after the routes.
        let unwanted = Vec::from_iter(self.settings.iter().filter(|it| is_unwanted(it)).cloned());
        for setting in unwanted.iter().rev() {
            self.kernel.remove(setting);
            self.settings.remove(setting);
        }
        self.settings.append(&mut wanted);
        if self.has_addresses() {
            self.kernel.remove_misplaced_rules();
        }
        self.rules = self.kernel.rules();
        self.is_stale |=
            sites.iter().any(|(address, site)| address.is_ipv4() && site.port.is_err())
                || self.keeper.as_ref().is_some_and(Keeper::has_failed);
        sites
    }

    fn is_assigned(&self, address: IpAddr) -> bool {
        self.interfaces.iter().flat_map(|it| &it.addresses).any(|&(own, _)| own == address)
    }

    fn forbid_forwarding(&mut self, sites: &Sites) {
        let isolated = sites.values().filter_map(|site| Some(site.isolated.as_ref()?.name.clone()));
        // Stations go on sending to a stopped node's machine.
        if let (Some(keeper), Some(_)) = (&mut self.keeper, &self.node) {
            keeper.follow(&self.plan, isolated.collect());
        }
    }

    fn isolated_interfaces(&self) -> BTreeSet<String> {
        let name = |address: &(IpAddr, Purpose)| match *address {
            (IpAddr::V4(it), Purpose::Retrofit) => Some(self.isolated_port(it).ok()?.name),
            _ => None,
        };
        self.plan.addresses.iter().filter_map(name).collect()
    }

    fn prepare(
        &self,
        address: Ipv4Addr,
        purpose: &Purpose,
        peers: &[(u32, Ipv4Addr)],
        done: &mut BTreeSet<Setting>,
    ) -> Result<Port, Trouble> {
        let mut ensure = |setting: Setting| match done.insert(setting.clone()) {
            true => self.kernel.ensure(&setting),
            false => Ok(()),
        };
        let (mut neighbours, mut stray) = (Vec::new(), None);
        let interface = match purpose {
            Purpose::Floating => self.on_link(address)?,
            Purpose::Unresolved => return Err(Trouble::Unresolved),
            Purpose::Retrofit => {
                ensure(Setting::NowhereElse(address))?;
                ensure(Setting::OwnPacketsRule)?;
                let interface = self.isolated_port(address)?.link.interface;
                let route = Setting::Device { address, interface };
                // By that interface the node would reach the gate, and take it for the controller.
                match self.joined.contains_key(&address.into()) {
                    true => self.kernel.remove(&route),
                    false => ensure(route)?,
                }
                self.towards_stations()?
            }
            Purpose::Source { controllers } => {
                let interface;
                (interface, stray) =
                    self.towards_controllers(address, controllers, &mut neighbours)?;
                interface.link()?;
                self.on_link(address)?;
                interface
            }
        };
        let link = interface.link()?;
        let is_source = matches!(purpose, Purpose::Source { .. });
        let requests = self.plan.openings.ports(address).map(|it| (Traffic::Requests, Some(it)));
        let replies = is_source.then_some((Traffic::Replies, None));
        let icmp = (!self.silent.contains(&address.into())).then_some((Traffic::Icmp, None));
        for (traffic, port) in requests.chain(replies).chain(icmp) {
            ensure(Setting::Deliver(address, traffic))?;
            ensure(Setting::Rule { interface: interface.name.clone(), traffic, port })?;
        }
        // A former leader's kernel must not be able to reset its successor's connections.
        if !is_source {
            if !self.is_assigned(address.into()) {
                ensure(Setting::Screen(address))?;
            }
            ensure(Setting::Own(address))?;
        }
        let peers = peers.iter().filter(|it| it.0 == link.interface).map(|it| it.1).collect();
        match interface.has_carrier {
            true => Ok(Port {
                link,
                own: self.own_beside(interface, address),
                neighbours,
                peers,
                stray,
            }),
            false => Err(Trouble::NoCarrier(interface.name.clone())),
        }
    }

    /// An address of `interface` that shares a subnet with `host`. An isolated interface has a 32-bit
    /// prefix, so any interface may show that.
    fn own_beside(&self, interface: &Interface, host: Ipv4Addr) -> Option<Ipv4Addr> {
        let is_beside =
            |own| self.interfaces.iter().any(|it| it.has_on_link(own) && it.has_on_link(host));
        interface.addresses.iter().find_map(|&(own, _)| match own {
            IpAddr::V4(own) if own != host && is_beside(own) => Some(own),
            _ => None,
        })
    }

    /// The link on which `address` would be held, by the interfaces as they are now.
    pub(crate) fn link_for(&mut self, address: Ipv4Addr) -> Result<Link, Trouble> {
        self.interfaces = interfaces(&self.kernel.netlink)?;
        self.on_link(address)?.link()
    }

    /// The interface whose own network has `address`.
    fn on_link(&self, address: Ipv4Addr) -> Result<&Interface, Trouble> {
        if qgate_netlink::stays_on_loopback(address.into()) {
            return Err(Trouble::NotEthernet("lo".to_owned()));
        }
        let routed = self.next_hop(address.into()).filter(|hop| hop.gateway.is_none());
        let routed = routed.and_then(|hop| self.interface(hop.interface));
        // An address that other software has assigned to this machine is routed to loopback.
        let by_subnet = || self.interfaces.iter().find(|it| it.has_on_link(address));
        routed.or_else(by_subnet).ok_or(Trouble::NotOnLink)
    }

    fn towards_stations(&self) -> Result<&Interface, Trouble> {
        let mut hops = self.plan.peers.iter().filter_map(|&peer| self.next_hop(peer));
        hops.find_map(|hop| self.interface(hop.interface)).ok_or(Trouble::NotOnLink)
    }

    /// The interface of a controller whose address is also in use on the stations' network.
    fn isolated_port(&self, device: Ipv4Addr) -> Result<IsolatedPort, Trouble> {
        let stations = self.towards_stations()?;
        let routed = self.kernel.routed_by_others(device);
        let is_other = |it: &&Interface| it.index != stations.index && it.is_up && it.mac.is_some();
        let others = Vec::from_iter(self.interfaces.iter().filter(is_other));
        let by_route = others.iter().find(|it| Some(it.index) == routed);
        let by_subnet = others.iter().find(|it| it.has_on_link(device));
        let chosen = self.settings.iter().find_map(|setting| match *setting {
            Setting::Device { address, interface } if address == device => {
                self.interface(interface)
            }
            _ => None,
        });
        // Another interface that comes up, or that is left while this one is down, is no evidence.
        let by_default = match chosen {
            Some(chosen) => others.iter().find(|it| it.index == chosen.index),
            None => others.first().filter(|_| others.len() == 1),
        };
        let found = by_route.or(by_subnet).or(by_default).ok_or(Trouble::NoSecondInterface)?;
        let (name, has_carrier) = (found.name.clone(), found.has_carrier);
        Ok(IsolatedPort {
            link: found.link()?,
            own: self.own_beside(found, device),
            name,
            has_carrier,
        })
    }

    /// The interface on which `source` serves `controllers`, and what is wrong if any is behind another.
    /// The next hops on it are added to `neighbours`.
    fn towards_controllers(
        &self,
        source: Ipv4Addr,
        controllers: &[IpAddr],
        neighbours: &mut Vec<Ipv4Addr>,
    ) -> Result<(&Interface, Option<Trouble>), Trouble> {
        let mut hops = Vec::new();
        for &controller in controllers {
            if let Some(trouble) = self.joined.get(&controller) {
                return Err(trouble.clone());
            }
            hops.extend(self.next_hop(controller).map(|hop| (controller, hop)));
        }
        // The source address belongs to the controllers' network, which in a retrofit is the isolated one.
        let weight = |(_, hop): &&(IpAddr, NextHop)| {
            let beside = hops.iter().filter(|(_, it)| it.interface == hop.interface);
            let is_retrofit = |&(it, _): &_| self.plan.addresses.contains(&(it, Purpose::Retrofit));
            let has_source = self.interface(hop.interface).is_some_and(|it| it.has_on_link(source));
            (beside.clone().any(is_retrofit), has_source, beside.count())
        };
        let missing = if controllers.is_empty() { Trouble::Unresolved } else { Trouble::NoRoute };
        let chosen = hops.iter().rev().max_by_key(weight).ok_or(missing)?.1.interface;
        if chosen == LOOPBACK_INDEX {
            return Err(Trouble::NotEthernet("lo".to_owned()));
        }
        let (interface, mut stray) = (self.interface(chosen).ok_or(Trouble::NoRoute)?, None);
        for (controller, hop) in hops {
            if hop.interface != chosen {
                let other = self.kernel.netlink.name_of(hop.interface);
                stray = Some(Trouble::TwoInterfaces(interface.name.clone(), other));
            } else if let IpAddr::V4(neighbour) = hop.gateway.unwrap_or(controller) {
                neighbours.push(neighbour);
            }
        }
        Ok((interface, stray))
    }

    /// The interface that leads to `host`, and the next hop there.
    fn neighbour(&self, host: IpAddr) -> Option<(u32, Ipv4Addr)> {
        let hop = self.next_hop(host)?;
        let IpAddr::V4(neighbour) = hop.gateway.unwrap_or(host) else { return None };
        Some((hop.interface, neighbour))
    }

    fn next_hop(&self, address: IpAddr) -> Option<NextHop> {
        self.kernel.netlink.next_hop(address, 0)
    }

    fn interface(&self, index: u32) -> Option<&Interface> {
        self.interfaces.iter().find(|interface| interface.index == index)
    }
}

impl Interface {
    fn parse(link: LinkMessage) -> Self {
        let flags = link.header.flags;
        let has_arp = link.header.link_layer_type == LinkLayerType::Ether
            && !flags.contains(LinkFlags::NoArp);
        let (mut name, mut mac) = (String::new(), None);
        for attribute in link.attributes {
            match attribute {
                LinkAttribute::IfName(text) => name = text,
                LinkAttribute::Address(bytes) if has_arp => mac = bytes.try_into().ok().map(Mac),
                _ => {}
            }
        }
        let (is_up, has_carrier) =
            (flags.contains(LinkFlags::Up), flags.contains(LinkFlags::LowerUp));
        Self { index: link.header.index, name, mac, is_up, has_carrier, addresses: Vec::new() }
    }

    fn link(&self) -> Result<Link, Trouble> {
        let mac = self.mac.ok_or_else(|| Trouble::NotEthernet(self.name.clone()))?;
        Ok(Link { interface: self.index, mac })
    }

    fn has_on_link(&self, address: Ipv4Addr) -> bool {
        self.addresses.iter().any(|&(own, prefix)| match own {
            IpAddr::V4(own) => (own.to_bits() ^ address.to_bits()).leading_zeros() >= prefix.into(),
            IpAddr::V6(_) => false,
        })
    }
}

/// Every interface but loopback, without its addresses.
fn links(netlink: &Netlink) -> io::Result<Vec<Interface>> {
    let mut interfaces = Vec::new();
    for answer in netlink.request(Message::GetLink(LinkMessage::default()), NLM_F_DUMP)? {
        match answer {
            Message::NewLink(link) if link.header.index != LOOPBACK_INDEX => {
                interfaces.push(Interface::parse(link));
            }
            _ => {}
        }
    }
    Ok(interfaces)
}

/// Every interface but loopback.
pub(crate) fn interfaces(netlink: &Netlink) -> io::Result<Vec<Interface>> {
    let mut interfaces = links(netlink)?;
    for answer in netlink.request(Message::GetAddress(AddressMessage::default()), NLM_F_DUMP)? {
        let Message::NewAddress(AddressMessage { header, attributes, .. }) = answer else {
            continue;
        };
        let Some(owner) = interfaces.iter_mut().find(|it| it.index == header.index) else {
            continue;
        };
        owner.addresses.extend(attributes.iter().filter_map(|attribute| match attribute {
            AddressAttribute::Address(address) => Some((*address, header.prefix_len)),
            _ => None,
        }));
    }
    Ok(interfaces)
}
