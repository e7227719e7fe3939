//! The rules, routes and addresses that make a kernel carry an address without answering ARP for it.
//!
//! The kernel answers ARP for whatever it would deliver locally. But it looks ARP up with no IP
//! protocol, so a local route that only TCP and ICMP can reach is hidden from ARP. It is hidden
//! from this machine's own sockets too, which can therefore reach a controller with that address.

use std::io;
use std::net::Ipv4Addr;

use qgate_netlink::address::{AddressAttribute, AddressMessage, AddressScope};
use qgate_netlink::route::{
    RouteAttribute, RouteHeader, RouteMessage, RouteProtocol, RouteScope, RouteType,
};
use qgate_netlink::rule::{RuleAction, RuleAttribute, RuleFlags, RuleMessage};
use qgate_netlink::{
    AddressFamily, LOOPBACK_INDEX, Message, NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, Netlink,
};

/// The number of our routing table, the priority of our rules, and the owner of our routes.
const NUMBER: u8 = 183;
/// The table and the rule's priority for what this machine would otherwise forward.
const FORWARDING: u8 = NUMBER + 1;
const LOCAL_TABLE: u8 = 255;
/// Behind any route that an operator would add.
const LAST_RESORT: u32 = 1 << 16;

/// One thing that a node adds to its kernel.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Setting {
    /// Packets of a protocol that arrive by an interface look in our table.
    Rule { interface: String, protocol: u8 },
    /// Every other packet from outside looks in a second table.
    ForwardingRule,
    /// That table discards what is for a controller, since it would get there unlogged.
    NoForwarding(Ipv4Addr),
    /// Our table delivers the address locally.
    Deliver(Ipv4Addr),
    /// The kernel may send from the address without a socket. It can then refuse a station while
    /// the node is dead, where silence would cost the station a second.
    Own(Ipv4Addr),
    /// A controller that shares its address with the gate is behind this interface,
    Device { address: Ipv4Addr, interface: u32 },
    /// and nowhere else. On the stations' network a write would go round through the gate for ever.
    NowhereElse(Ipv4Addr),
}

impl Setting {
    /// The rules for packets that arrive by `interface`.
    pub(crate) fn rules(interface: &str) -> [Self; 2] {
        [libc::IPPROTO_TCP, libc::IPPROTO_ICMP].map(|protocol| Self::Rule {
            interface: interface.to_owned(),
            protocol: protocol as u8,
        })
    }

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
            Self::Rule { .. } => !is_empty(netlink, NUMBER),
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
            Self::Rule { ref interface, protocol } => {
                let mut rule = rule(interface, NUMBER);
                rule.attributes.push(RuleAttribute::IpProtocol(protocol.into()));
                [Message::NewRule(rule.clone()), Message::DelRule(rule)]
            }
            Self::ForwardingRule => {
                let mut rule = rule("lo", FORWARDING);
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
            Self::Deliver(address) => {
                both(route(address, NUMBER, RouteType::Local, Some(LOOPBACK_INDEX)))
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

fn rule(interface: &str, table: u8) -> RuleMessage {
    let mut rule = RuleMessage::default();
    rule.header.family = AddressFamily::Inet;
    rule.header.table = table;
    rule.header.action = RuleAction::ToTable;
    rule.attributes = vec![
        RuleAttribute::Priority(table.into()),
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
