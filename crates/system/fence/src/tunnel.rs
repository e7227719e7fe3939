//! Follows a packet through this machine's tunnels, which can hold it after the fence has passed it.
//!
//! A tunnel wraps a packet and sends it out by another interface, where it may wait for ARP. Most
//! tunnels leave the mark on the wrapped packet, so a second fence on that interface stops it.

use qgate_netlink::link::{InfoKind, LinkAttribute, LinkFlags, LinkInfo, LinkMessage};
use qgate_netlink::{Message, NLM_F_DUMP, Netlink};

use crate::Error;

/// The other interfaces that need a fence if packets leave by `interface`.
///
/// A tunnel's own route can change at any moment, so behind one that means all of them.
pub(crate) fn underlays(netlink: &Netlink, interface: u32) -> Result<Vec<u32>, Error> {
    let query = Message::GetLink(LinkMessage::default());
    let answers = netlink.request(query, NLM_F_DUMP).map_err(Error::of("list interfaces"))?;
    let links: Vec<Interface> = answers.iter().filter_map(Interface::parse).collect();

    let mut on_the_way = stack(&links, interface);
    if on_the_way.iter().all(|link| link.holding == Queueing::Never) {
        return Ok(Vec::new());
    }
    on_the_way.extend(links.iter().filter(|link| link.is_up));
    if let Some(link) = on_the_way.iter().find(|link| link.holding == Queueing::Unmarked) {
        return Err(Error::Tunnel { interface: netlink.name_of(link.index) });
    }
    let others = links.iter().filter(|link| link.index != interface && !link.is_loopback);
    Ok(others.map(|link| link.index).collect())
}

/// How an interface can hold a packet back.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Queueing {
    /// It hands the packet straight to the network, or to an interface under it.
    Never,
    /// It sends the packet through the kernel's IP output again, with its mark.
    Marked,
    /// It queues the packet itself, replaces its mark, or sends it from another namespace.
    Unmarked,
}

struct Interface {
    index: u32,
    /// The interface that this one sends by, as a VLAN does.
    parent: Option<u32>,
    /// The bridge or bond that sends by this one.
    controller: Option<u32>,
    holding: Queueing,
    is_up: bool,
    is_loopback: bool,
}

impl Interface {
    fn parse(message: &Message) -> Option<Self> {
        let Message::NewLink(message) = message else { return None };
        let (mut kind, mut parent, mut controller, mut is_elsewhere) = (None, None, None, false);
        for attribute in &message.attributes {
            match attribute {
                LinkAttribute::Link(index) => parent = Some(*index),
                LinkAttribute::Controller(index) => controller = Some(*index),
                LinkAttribute::LinkNetNsId(_) => is_elsewhere = true,
                LinkAttribute::LinkInfo(infos) => {
                    kind = infos.iter().find_map(|info| match info {
                        LinkInfo::Kind(kind) => Some(kind),
                        _ => None,
                    });
                }
                _ => {}
            }
        }
        Some(Self {
            index: message.header.index,
            // The "parent" of a veth is the far end of its cable.
            parent: parent.filter(|_| !is_elsewhere && kind != Some(&InfoKind::Veth)),
            controller,
            holding: match kind.map_or(Queueing::Never, holding) {
                Queueing::Marked if is_elsewhere => Queueing::Unmarked,
                holding => holding,
            },
            is_up: message.header.flags.contains(LinkFlags::Up),
            is_loopback: message.header.flags.contains(LinkFlags::Loopback),
        })
    }
}

fn holding(kind: &InfoKind) -> Queueing {
    use InfoKind as K;
    match kind {
        K::Vxlan | K::Geneve | K::BareUdp | K::Gtp | K::ErSpan => Queueing::Marked,
        K::GreTap | K::GreTap6 | K::GreTun | K::GreTun6 => Queueing::Marked,
        // A VRF is no tunnel, but it too routes a packet a second time.
        K::IpIp | K::Ip6Tnl | K::SitTun | K::Vrf => Queueing::Marked,
        K::Wireguard | K::Ovpn | K::Xfrm | K::Vti | K::Vti6 | K::Ppp | K::BatAdv => {
            Queueing::Unmarked
        }
        _ => Queueing::Never,
    }
}

/// `top`, and the interfaces under it. The kernel allows no cycles among them.
fn stack(links: &[Interface], top: u32) -> Vec<&Interface> {
    let mut stack = Vec::from_iter(links.iter().find(|link| link.index == top));
    let mut next = 0;
    while let Some(&upper) = stack.get(next) {
        let is_under = |link: &&Interface| {
            link.index != upper.index
                && (upper.parent == Some(link.index) || link.controller == Some(upper.index))
        };
        stack.extend(links.iter().filter(is_under));
        next += 1;
    }
    stack
}
