//! The rules, routes and addresses that make a kernel carry an address without answering ARP for it.
//!
//! The kernel answers ARP for whatever it would deliver locally. But it looks ARP up with no IP
//! protocol, so a local route that only a rule for TCP, UDP or ICMP leads to is hidden from ARP. It is hidden
//! from this machine's own sockets too, which can therefore reach a controller with that address.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr};

use qgate_config::{FLOATING_PORT, Node, Port, Transport};
use qgate_netlink::address::{AddressAttribute, AddressMessage, AddressScope};
use qgate_netlink::route::{
    RouteAddress, RouteAttribute, RouteMessage, RouteProtocol, RouteScope, RouteType,
};
use qgate_netlink::rule::{RuleAction, RuleAttribute, RuleMessage, RulePortRange};
use qgate_netlink::{
    AddressFamily, LOOPBACK_INDEX, Message, NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, NLM_F_REPLACE,
    Netlink,
};
use qgate_types::{CellId, SOURCE_PORTS};

use crate::openings::Path;
use crate::trial::TRIAL_PORT;

/// The number of our first routing table, the usual priority of its rules, and the owner of our routes.
const NUMBER: u8 = 183;
const OUR_PROTOCOL: RouteProtocol = RouteProtocol::Other(NUMBER);
/// The table with which releases up to 0.6.0 blocked forwarding. Its rules outlast an upgrade.
const RETIRED: u8 = NUMBER + 1;
/// The table for this machine's own packets to retrofitted controllers. Were those routes in the
/// main table, other hosts' packets would take them whenever a rule was missing.
const OWN_PACKETS: u8 = Traffic::Icmp as u8 + 1;
const LOCAL_TABLE: u8 = 255;

/// A kind of packet that the kernel takes for an address. Each has a routing table, so that the
/// machine's other services stay out of reach there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub(crate) enum Traffic {
    /// What stations send to a floating address.
    Requests = NUMBER,
    /// TCP to the ports that writes come from.
    Replies = NUMBER + 2,
    Icmp,
    /// What a controller sends to a server that it may reach.
    Outbound = NUMBER + 5,
}

/// One thing that a node adds to its kernel.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Setting {
    /// Packets of a kind that arrive by an interface look in their table. Replies and ICMP need no port.
    Rule { interface: String, traffic: Traffic, port: Option<Port> },
    /// The same for one controller's requests to one neighbour.
    Neighbour { interface: String, path: Path },
    /// The fragments of long datagrams to an address look in a table too. Routing sees no port in
    /// them, so one rule discards all UDP that has a port, and a second takes the rest. Both must
    /// follow the rules for ports.
    Fragments { interface: String, traffic: Traffic, address: Ipv4Addr },
    /// This machine's own packets look in theirs.
    OwnPacketsRule,
    /// The table for this kind of packet delivers the address locally.
    Deliver(Ipv4Addr, Traffic),
    /// Hides the local route that the kernel adds for an address on loopback, each time that
    /// comes up. It would answer ARP for the address.
    Screen(Ipv4Addr),
    /// The kernel may send from the address without a socket. It can then refuse a station while
    /// the node is dead, where silence would cost the station a second.
    Own(Ipv4Addr),
    /// A controller that shares its address with the gate is behind this interface,
    Device { address: Ipv4Addr, interface: u32 },
    /// and nowhere else. On the stations' network a write would go round through the gate for ever.
    NowhereElse(Ipv4Addr),
}

/// One node's part of the kernel's routing.
pub(crate) struct Kernel {
    pub(crate) netlink: Netlink,
    /// The metric of this node's routes, which tells them from those of other nodes on the machine.
    pub(crate) metric: u32,
    /// The priority of our rules.
    priority: u32,
}

/// Each routing rule's priority and table.
pub(crate) type Rules = Vec<(u32, u32)>;

impl Kernel {
    pub(crate) fn open() -> io::Result<Self> {
        Ok(Self { netlink: Netlink::open()?, metric: 0, priority: NUMBER.into() })
    }

    pub(crate) fn set_node(&mut self, node: &Node) {
        let identity = format!("{} {}", node.name, node.listen_address(node.peer_port));
        self.metric = CellId::of(&identity).0 as u32 & !1;
    }

    /// Adds a setting unless it's there.
    pub(crate) fn ensure(&self, setting: &Setting) -> io::Result<()> {
        let [addition, deletion] = self.messages(setting);
        if let Some(sieve) = self.sieve_of(setting)
            && self.add(Message::NewRule(sieve), NLM_F_EXCL)?
        {
            // Rules of one priority stand in the order in which they were added.
            tolerate(libc::ENOENT, self.netlink.request(deletion, 0))?;
        }
        // A controller's route may have led by another interface.
        let replaces = matches!(setting, Setting::Device { .. });
        let mode = if replaces { NLM_F_REPLACE } else { NLM_F_EXCL };
        if self.add(addition, mode)?
            && let Setting::Rule { port: Some(Port { transport: Transport::Udp, .. }), .. } =
                setting
        {
            // The survey puts these back behind the new rule.
            let is_sieved = |it: &Setting| matches!(it, Setting::Fragments { .. });
            self.port_rules().filter(is_sieved).for_each(|it| self.remove(&it));
        }
        let &Setting::Own(address) = setting else { return Ok(()) };
        let mut local = route(address, LOCAL_TABLE, RouteType::Local, Some(LOOPBACK_INDEX));
        local.header.protocol = RouteProtocol::Kernel;
        tolerate(libc::ESRCH, self.netlink.request(Message::DelRoute(local), 0))
    }

    /// Says whether it is new.
    fn add(&self, addition: Message, mode: u16) -> io::Result<bool> {
        let result = self.netlink.request(addition, NLM_F_CREATE | mode);
        let is_new = result.is_ok();
        tolerate(libc::EEXIST, result).map(|()| is_new)
    }

    /// Takes a setting away if it's there.
    pub(crate) fn remove(&self, setting: &Setting) {
        // Another node on this machine may still need the rules.
        let is_used = |table| self.routes().iter().any(|route| route.header.table == table);
        let is_needed = match setting {
            // A port that is no longer passed could lead to one of the machine's own services.
            Setting::Rule { port: Some(port), .. } if *port != Port::tcp(FLOATING_PORT) => false,
            &Setting::Rule { traffic, .. } => is_used(traffic as u8),
            Setting::OwnPacketsRule => is_used(OWN_PACKETS),
            _ => false,
        };
        if !is_needed {
            let [_, delete] = self.messages(setting);
            _ = self.netlink.request(delete, 0);
        }
        if let Some(sieve) = self.sieve_of(setting) {
            _ = self.netlink.request(Message::DelRule(sieve), 0);
        }
    }

    pub(crate) fn rules(&self) -> Rules {
        self.rule_messages().iter().map(|it| (priority_of(it), it.header.table.into())).collect()
    }

    /// Has the rules that are added from now on go ahead of all others. A rule that is added
    /// without a priority goes first, and could lead past ours.
    pub(crate) fn go_first(&mut self) {
        let others = self.rule_messages().into_iter().filter(|it| !is_ours(it));
        let first = others.map(|it| priority_of(&it)).filter(|&priority| priority > 0).min();
        self.priority = first.unwrap_or(u32::MAX).saturating_sub(1).clamp(1, NUMBER.into());
    }

    /// Removes our rules of other priorities, once those that replace them are in place.
    pub(crate) fn remove_misplaced_rules(&self) {
        for rule in self.rule_messages().into_iter().filter(is_ours).rev() {
            if priority_of(&rule) != self.priority {
                _ = self.netlink.request(Message::DelRule(rule), 0);
            }
        }
    }

    /// Removes an earlier release's blocks on forwarding, which could come to stand ahead of our rules.
    pub(crate) fn remove_retired_rules(&self) {
        let rules = self.rule_messages().into_iter();
        for rule in rules.filter(|it| it.header.table == RETIRED && is_marked(it)) {
            _ = self.netlink.request(Message::DelRule(rule), 0);
        }
    }

    /// The settings that earlier processes of this node have left in the kernel, and all rules for ports.
    ///
    /// A route with another metric is from an earlier release or plant file if it is for one of the
    /// node's `own` addresses. Those are removed, since this process has its own.
    pub(crate) fn adopt(&self, own: &BTreeSet<IpAddr>) -> Vec<Setting> {
        let mut found = Vec::from_iter(self.port_rules());
        for route in self.routes().into_iter().filter(|it| it.header.protocol == OUR_PROTOCOL) {
            let (Route { address, interface, metric, .. }, table) =
                (Route::parse(&route), route.header.table);
            let all = [Traffic::Requests, Traffic::Replies, Traffic::Icmp, Traffic::Outbound];
            let setting = match (all.into_iter().find(|&it| it as u8 == table), interface) {
                _ if matches!(table, LOCAL_TABLE | RETIRED) => continue,
                (Some(traffic), _) => Setting::Deliver(address, traffic),
                (_, Some(interface)) => Setting::Device { address, interface },
                (_, None) => Setting::NowhereElse(address),
            };
            if metric & !1 != self.metric {
                // Another node on this machine may guard the same controller.
                if !own.contains(&address.into()) {
                    continue;
                }
                _ = self.netlink.request(Message::DelRoute(route), 0);
            }
            if setting == Setting::Deliver(address, Traffic::Requests) {
                found.extend([Setting::Screen(address), Setting::Own(address)]);
            }
            found.push(setting);
        }
        found
    }

    /// The interface by which other software's best route leads to `address`.
    pub(crate) fn routed_by_others(&self, address: Ipv4Addr) -> Option<u32> {
        let is_others = |it: &&RouteMessage| {
            it.header.protocol != OUR_PROTOCOL && it.header.kind == RouteType::Unicast
        };
        let covers = |it: &Route| {
            (it.address.to_bits() ^ address.to_bits()).leading_zeros() >= it.prefix.into()
        };
        let routes = self.routes();
        let routes = routes.iter().filter(is_others).map(Route::parse).filter(covers);
        routes.max_by_key(|it| (it.prefix, Reverse(it.metric)))?.interface
    }

    fn routes(&self) -> Vec<RouteMessage> {
        let mut query = RouteMessage::default();
        query.header.address_family = AddressFamily::Inet;
        let answers =
            self.netlink.request(Message::GetRoute(query), NLM_F_DUMP).unwrap_or_default();
        let route = |it| if let Message::NewRoute(route) = it { Some(route) } else { None };
        answers.into_iter().filter_map(route).collect()
    }

    fn rule_messages(&self) -> Vec<RuleMessage> {
        let mut query = RuleMessage::default();
        query.header.family = AddressFamily::Inet;
        let answers = self.netlink.request(Message::GetRule(query), NLM_F_DUMP).unwrap_or_default();
        let rule = |it| if let Message::NewRule(rule) = it { Some(rule) } else { None };
        answers.into_iter().filter_map(rule).collect()
    }

    fn port_rules(&self) -> impl Iterator<Item = Setting> {
        self.rule_messages().into_iter().filter(is_ours).filter_map(|it| port_rule(&it))
    }

    fn datagram_rule(&self, interface: &str, traffic: Traffic, address: Ipv4Addr) -> RuleMessage {
        let mut rule = rule(interface, traffic as u8, self.priority);
        rule.header.dst_len = 32;
        rule.attributes.push(RuleAttribute::Destination(address.into()));
        rule.attributes.push(RuleAttribute::IpProtocol((libc::IPPROTO_UDP as u8).into()));
        rule
    }

    /// The first rule of [`Setting::Fragments`].
    fn sieve_of(&self, setting: &Setting) -> Option<RuleMessage> {
        let &Setting::Fragments { ref interface, traffic, address } = setting else { return None };
        let mut rule = self.datagram_rule(interface, traffic, address);
        rule.header.action = RuleAction::BlackHole;
        // The kernel takes no wider range.
        let ports = RulePortRange::new(1, u16::MAX - 1);
        rule.attributes.push(RuleAttribute::DestinationPortRange(ports));
        Some(rule)
    }

    fn delivery_rule(&self, interface: &str, traffic: Traffic, port: Option<Port>) -> RuleMessage {
        let (protocol, ports) = match port {
            Some(Port { transport, number }) => (protocol_of(transport), Some((number, number))),
            None if traffic == Traffic::Icmp => (libc::IPPROTO_ICMP, None),
            None => (libc::IPPROTO_TCP, Some((TRIAL_PORT, SOURCE_PORTS.end - 1))),
        };
        let mut rule = rule(interface, traffic as u8, self.priority);
        rule.attributes.push(RuleAttribute::IpProtocol((protocol as u8).into()));
        rule.attributes.extend(ports.map(|(start, end)| {
            RuleAttribute::DestinationPortRange(RulePortRange::new(start, end))
        }));
        rule
    }

    /// The messages that add a setting and delete it.
    fn messages(&self, setting: &Setting) -> [Message; 2] {
        let both = |mut route: RouteMessage, metric| {
            route.attributes.push(RouteAttribute::Priority(metric));
            [Message::NewRoute(route.clone()), Message::DelRoute(route)]
        };
        match *setting {
            Setting::Rule { ref interface, traffic, port } => {
                let rule = self.delivery_rule(interface, traffic, port);
                [Message::NewRule(rule.clone()), Message::DelRule(rule)]
            }
            Setting::Neighbour { ref interface, path: (from, to, port) } => {
                let mut rule = self.delivery_rule(interface, Traffic::Requests, Some(port));
                (rule.header.src_len, rule.header.dst_len) = (32, 32);
                rule.attributes.push(RuleAttribute::Source(from.into()));
                rule.attributes.push(RuleAttribute::Destination(to.into()));
                [Message::NewRule(rule.clone()), Message::DelRule(rule)]
            }
            Setting::Fragments { ref interface, traffic, address } => {
                let rule = self.datagram_rule(interface, traffic, address);
                [Message::NewRule(rule.clone()), Message::DelRule(rule)]
            }
            Setting::OwnPacketsRule => {
                let rule = rule("lo", OWN_PACKETS, self.priority);
                [Message::NewRule(rule.clone()), Message::DelRule(rule)]
            }
            Setting::Screen(address) => {
                both(route(address, LOCAL_TABLE, RouteType::Throw, None), 0)
            }
            Setting::Own(address) => {
                let assignment = on_loopback(address);
                [Message::NewAddress(assignment.clone()), Message::DelAddress(assignment)]
            }
            Setting::Deliver(address, traffic) => both(
                route(address, traffic as u8, RouteType::Local, Some(LOOPBACK_INDEX)),
                self.metric,
            ),
            Setting::Device { address, interface } => {
                both(route(address, OWN_PACKETS, RouteType::Unicast, Some(interface)), self.metric)
            }
            Setting::NowhereElse(address) => {
                both(route(address, OWN_PACKETS, RouteType::Unreachable, None), self.metric + 1)
            }
        }
    }
}

/// What matters here of a route.
struct Route {
    address: Ipv4Addr,
    prefix: u8,
    interface: Option<u32>,
    metric: u32,
}

impl Route {
    fn parse(message: &RouteMessage) -> Self {
        let prefix = message.header.destination_prefix_length;
        let mut route = Self { address: Ipv4Addr::UNSPECIFIED, prefix, interface: None, metric: 0 };
        for attribute in &message.attributes {
            match *attribute {
                RouteAttribute::Destination(RouteAddress::Inet(address)) => route.address = address,
                RouteAttribute::Oif(interface) => route.interface = Some(interface),
                RouteAttribute::Priority(metric) => route.metric = metric,
                _ => {}
            }
        }
        route
    }
}

fn is_ours(rule: &RuleMessage) -> bool {
    let table = rule.header.table;
    table != RETIRED && (NUMBER..=Traffic::Outbound as u8).contains(&table) && is_marked(rule)
}

fn is_marked(rule: &RuleMessage) -> bool {
    rule.attributes.contains(&RuleAttribute::Protocol(RouteProtocol::Kernel))
}

/// The setting that `rule` is, if it's ours and depends on the plant file's ports.
fn port_rule(rule: &RuleMessage) -> Option<Setting> {
    let (mut interface, mut transport, mut number) = (None, None, None);
    let (mut from, mut to) = (None, None);
    for attribute in &rule.attributes {
        match attribute {
            &RuleAttribute::Source(IpAddr::V4(it)) => from = Some(it),
            &RuleAttribute::Destination(IpAddr::V4(it)) => to = Some(it),
            RuleAttribute::IifName(name) => interface = Some(name.clone()),
            RuleAttribute::DestinationPortRange(range) => number = Some(range.start),
            &RuleAttribute::IpProtocol(it) => {
                transport =
                    Transport::ALL.into_iter().find(|&one| it == (protocol_of(one) as u8).into());
            }
            _ => {}
        }
    }
    let traffic = [Traffic::Requests, Traffic::Outbound]
        .into_iter()
        .find(|&it| it as u8 == rule.header.table)?;
    let (interface, transport) = (interface?, transport?);
    let port = number.map(|number| Port { transport, number });
    Some(match (from, to) {
        (Some(from), Some(to)) => Setting::Neighbour { interface, path: (from, to, port?) },
        (None, Some(address)) => Setting::Fragments { interface, traffic, address },
        (_, None) => Setting::Rule { interface, traffic, port: Some(port?) },
    })
}

fn protocol_of(transport: Transport) -> libc::c_int {
    match transport {
        Transport::Tcp => libc::IPPROTO_TCP,
        Transport::Udp => libc::IPPROTO_UDP,
    }
}

fn priority_of(rule: &RuleMessage) -> u32 {
    let priority = |it: &_| if let &RuleAttribute::Priority(it) = it { Some(it) } else { None };
    rule.attributes.iter().find_map(priority).unwrap_or(0)
}

fn rule(interface: &str, table: u8, priority: u32) -> RuleMessage {
    let mut rule = RuleMessage::default();
    rule.header.family = AddressFamily::Inet;
    rule.header.table = table;
    rule.header.action = RuleAction::ToTable;
    rule.attributes = vec![
        RuleAttribute::Priority(priority),
        RuleAttribute::IifName(interface.to_owned()),
        // systemd-networkd deletes every other kind of rule that it didn't add.
        RuleAttribute::Protocol(RouteProtocol::Kernel),
    ];
    rule
}

fn route(address: Ipv4Addr, table: u8, kind: RouteType, interface: Option<u32>) -> RouteMessage {
    let mut route = RouteMessage::default();
    route.header.address_family = AddressFamily::Inet;
    route.header.destination_prefix_length = 32;
    route.header.table = table;
    route.header.protocol = OUR_PROTOCOL;
    route.header.kind = kind;
    route.header.scope = match kind {
        RouteType::Local => RouteScope::Host,
        RouteType::Unicast => RouteScope::Link,
        _ => RouteScope::Universe,
    };
    route.attributes.push(RouteAttribute::Destination(address.into()));
    route.attributes.extend(interface.map(RouteAttribute::Oif));
    route
}

fn on_loopback(address: Ipv4Addr) -> AddressMessage {
    let mut message = AddressMessage::default();
    message.header.family = AddressFamily::Inet;
    message.header.prefix_len = 32;
    message.header.scope = AddressScope::Host;
    message.header.index = LOOPBACK_INDEX;
    message.attributes.push(AddressAttribute::Local(address.into()));
    message
}

fn tolerate<T>(code: i32, result: io::Result<T>) -> io::Result<()> {
    match result {
        Err(error) if error.raw_os_error() != Some(code) => Err(error),
        _ => Ok(()),
    }
}
