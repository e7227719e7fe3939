//! The rules, routes and addresses that make a kernel carry an address without answering ARP for it.
//!
//! The kernel answers ARP for whatever it would deliver locally. But it looks ARP up with no IP
//! protocol, so a local route that only a rule for TCP or ICMP leads to is hidden from ARP. It is hidden
//! from this machine's own sockets too, which can therefore reach a controller with that address.

use std::io;
use std::net::Ipv4Addr;

use qgate_cell::SOURCE_PORTS;
use qgate_config::FLOATING_PORT;
use qgate_netlink::address::{AddressAttribute, AddressMessage, AddressScope};
use qgate_netlink::route::{
    RouteAttribute, RouteHeader, RouteMessage, RouteProtocol, RouteScope, RouteType,
};
use qgate_netlink::rule::{RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange};
use qgate_netlink::{
    AddressFamily, LOOPBACK_INDEX, Message, NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, Netlink,
};

use crate::trial::TRIAL_PORT;

/// The number of our first routing table, the priority of its rules, and the owner of our routes.
const NUMBER: u8 = 183;
/// The table and the rule's priority for what this machine would otherwise forward.
const FORWARDING: u8 = NUMBER + 1;
const LOCAL_TABLE: u8 = 255;
/// Behind any route that an operator would add.
const LAST_RESORT: u32 = 1 << 16;

/// A kind of packet that the kernel takes for an address. Each has a routing table, so that the
/// machine's other services stay out of reach there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub(crate) enum Traffic {
    /// TCP from stations.
    Requests = NUMBER,
    /// TCP to the ports that writes come from.
    Replies = FORWARDING + 1,
    Icmp,
}

/// One thing that a node adds to its kernel.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Setting {
    /// Packets of a kind that arrive by an interface look in their table.
    Rule { interface: String, traffic: Traffic },
    /// Every packet from outside that is not delivered looks in a last table.
    ForwardingRule,
    /// That table discards what is for a controller, since it would get there unlogged.
    NoForwarding(Ipv4Addr),
    /// The table for this kind of packet delivers the address locally.
    Deliver(Ipv4Addr, Traffic),
    /// The kernel may send from the address without a socket. It can then refuse a station while
    /// the node is dead, where silence would cost the station a second.
    Own(Ipv4Addr),
    /// A controller that shares its address with the gate is behind this interface,
    Device { address: Ipv4Addr, interface: u32 },
    /// and nowhere else. On the stations' network a write would go round through the gate for ever.
    NowhereElse(Ipv4Addr),
}

impl Setting {
    /// Adds the setting unless it's there. It `is_new` if this process hasn't added it before.
    pub(crate) fn ensure(&self, netlink: &Netlink, is_new: bool) -> io::Result<()> {
        let add =
            |message| tolerate(libc::EEXIST, netlink.request(message, NLM_F_CREATE | NLM_F_EXCL));
        let delete = |route| tolerate(libc::ESRCH, netlink.request(Message::DelRoute(route), 0));
        let [addition, _] = self.messages();
        let &Self::Own(address) = self else { return add(addition) };

        // The kernel adds a local route along with the address, and answers ARP until that has been
        // deleted. A route that stands before it hides it meanwhile.
        let screen = route(address, LOCAL_TABLE, RouteType::Throw, None);
        let mut local = route(address, LOCAL_TABLE, RouteType::Local, Some(LOOPBACK_INDEX));
        local.header.protocol = RouteProtocol::Kernel;
        if is_new {
            add(Message::NewRoute(screen.clone()))?;
        }
        let added = add(addition).and_then(|()| delete(local));
        added.and(delete(screen))
    }

    /// Takes the setting away if it's there.
    pub(crate) fn remove(&self, netlink: &Netlink) {
        // Another node on this machine may still need the rules.
        let is_needed = match self {
            &Self::Rule { traffic, .. } => !is_empty(netlink, traffic as u8),
            Self::ForwardingRule => !is_empty(netlink, FORWARDING),
            _ => false,
        };
        if !is_needed {
            let [_, delete] = self.messages();
            _ = netlink.request(delete, 0);
        }
    }

    /// The messages that add it and delete it.
    fn messages(&self) -> [Message; 2] {
        const MAIN: u8 = RouteHeader::RT_TABLE_MAIN;
        let both = |it: RouteMessage| [Message::NewRoute(it.clone()), Message::DelRoute(it)];
        match *self {
            Self::Rule { ref interface, traffic } => {
                let (protocol, ports) = match traffic {
                    Traffic::Requests => (libc::IPPROTO_TCP, Some((FLOATING_PORT, FLOATING_PORT))),
                    Traffic::Replies => {
                        (libc::IPPROTO_TCP, Some((TRIAL_PORT, SOURCE_PORTS.end - 1)))
                    }
                    Traffic::Icmp => (libc::IPPROTO_ICMP, None),
                };
                let mut rule = rule(interface, traffic as u8, NUMBER);
                rule.attributes.push(RuleAttribute::IpProtocol((protocol as u8).into()));
                rule.attributes.extend(ports.map(|(start, end)| {
                    RuleAttribute::DestinationPortRange(RulePortRange::new(start, end))
                }));
                [Message::NewRule(rule.clone()), Message::DelRule(rule)]
            }
            Self::ForwardingRule => {
                let mut rule = rule("lo", FORWARDING, FORWARDING);
                rule.header.flags = RuleFlags::Invert;
                [Message::NewRule(rule.clone()), Message::DelRule(rule)]
            }
            Self::NoForwarding(address) => {
                both(route(address, FORWARDING, RouteType::BlackHole, None))
            }
            Self::Own(address) => {
                let assignment = on_loopback(address);
                [Message::NewAddress(assignment.clone()), Message::DelAddress(assignment)]
            }
            Self::Deliver(address, traffic) => {
                both(route(address, traffic as u8, RouteType::Local, Some(LOOPBACK_INDEX)))
            }
            Self::Device { address, interface } => {
                both(route(address, MAIN, RouteType::Unicast, Some(interface)))
            }
            Self::NowhereElse(address) => {
                let mut route = route(address, MAIN, RouteType::Unreachable, None);
                route.attributes.push(RouteAttribute::Priority(LAST_RESORT));
                both(route)
            }
        }
    }
}

fn rule(interface: &str, table: u8, priority: u8) -> RuleMessage {
    let mut rule = RuleMessage::default();
    rule.header.family = AddressFamily::Inet;
    rule.header.table = table;
    rule.header.action = RuleAction::ToTable;
    rule.attributes = vec![
        RuleAttribute::Priority(priority.into()),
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
    route.header.protocol = RouteProtocol::Other(NUMBER);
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

fn is_empty(netlink: &Netlink, table: u8) -> bool {
    let mut query = RouteMessage::default();
    query.header.address_family = AddressFamily::Inet;
    let is_ours = |it: &Message| matches!(it, Message::NewRoute(it) if it.header.table == table);
    netlink.request(Message::GetRoute(query), NLM_F_DUMP).is_ok_and(|all| !all.iter().any(is_ours))
}

fn tolerate<T>(code: i32, result: io::Result<T>) -> io::Result<()> {
    match result {
        Err(error) if error.raw_os_error() != Some(code) => Err(error),
        _ => Ok(()),
    }
}
