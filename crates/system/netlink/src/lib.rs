//! Questions and orders for the kernel's routing, traffic control and firewall.

mod changes;
mod firewall;
mod netfilter;
mod orphans;
mod policies;
mod raw;
mod tracking;

use std::io;
use std::net::IpAddr;

use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload,
};
pub use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, NLM_F_REPLACE};
use netlink_packet_route::neighbour::{NeighbourAddress, NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage};
pub use netlink_packet_route::{
    AddressFamily, IpProtocol, RouteNetlinkMessage as Message, address, link, route, rule, tc,
};
use netlink_sys::Socket;

pub use self::changes::Changes;
pub use self::firewall::Firewall;
pub use self::orphans::{end_orphan, marks_of_sending_orphans};
pub use self::policies::Policies;
pub use self::tracking::{forget_connection, resume_connection};

/// Linux gives loopback this index in every network namespace.
pub const LOOPBACK_INDEX: u32 = 1;

/// How a packet leaves this machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NextHop {
    /// The index of the interface.
    pub interface: u32,
    /// The router that it goes to, unless its destination is on the interface's own network.
    pub gateway: Option<IpAddr>,
}

/// A blocking connection to the kernel, in the network namespace of the thread that opened it.
pub struct Netlink(Socket);

impl Netlink {
    /// Connects. This needs no privilege, though most orders do.
    pub fn open() -> io::Result<Self> {
        Socket::new(libc::NETLINK_ROUTE).map(Self)
    }

    /// Sends one request and collects its answers.
    pub fn request(&self, message: Message, flags: u16) -> io::Result<Vec<Message>> {
        let mut header = NetlinkHeader::default();
        header.flags = NLM_F_REQUEST | NLM_F_ACK | flags;
        let mut bytes = Vec::new();
        NetlinkMessage::new(header, message.into()).emit(&mut bytes).map_err(io::Error::other)?;
        self.0.send(&bytes, 0)?;

        let mut answers = Vec::new();
        loop {
            let (datagram, _) = self.0.recv_from_full()?;
            let mut rest = datagram.as_slice();
            while let Some(length) = rest.first_chunk().map(|bytes| u32::from_ne_bytes(*bytes)) {
                // A dump also lists other software's objects, which the library may not know.
                match NetlinkMessage::deserialize(rest).map(|message| message.payload) {
                    Ok(NetlinkPayload::InnerMessage(answer)) => answers.push(answer),
                    Ok(NetlinkPayload::Error(error)) if !error.is_ack() => {
                        return Err(error.to_io());
                    }
                    Ok(NetlinkPayload::Error(_) | NetlinkPayload::Done(_)) => return Ok(answers),
                    _ => {}
                }
                rest = rest.get(length.next_multiple_of(4) as usize..).unwrap_or_default();
            }
        }
    }

    /// How a packet with `mark` would leave for `address`, if there is a route.
    pub fn next_hop(&self, address: IpAddr, mark: u32) -> Option<NextHop> {
        let mut query = RouteMessage::default();
        query.header.address_family = family(address);
        query.header.destination_prefix_length = if address.is_ipv4() { 32 } else { 128 };
        query.attributes =
            vec![RouteAttribute::Destination(address.into()), RouteAttribute::Mark(mark)];
        let Message::NewRoute(route) = self.request(Message::GetRoute(query), 0).ok()?.pop()?
        else {
            return None;
        };
        let (mut interface, mut gateway) = (None, None);
        for attribute in route.attributes {
            match attribute {
                RouteAttribute::Oif(index) => interface = Some(index),
                RouteAttribute::Gateway(RouteAddress::Inet(ip)) => gateway = Some(ip.into()),
                RouteAttribute::Gateway(RouteAddress::Inet6(ip)) => gateway = Some(ip.into()),
                _ => {}
            }
        }
        Some(NextHop { interface: interface?, gateway })
    }

    /// The Ethernet addresses of a neighbour that the kernel knows on `interface`, and of that itself.
    pub fn hardware_addresses(&self, interface: u32, neighbour: IpAddr) -> Option<[[u8; 6]; 2]> {
        let mut query = NeighbourMessage::default();
        (query.header.family, query.header.ifindex) = (family(neighbour), interface);
        query.attributes.push(NeighbourAttribute::Destination(match neighbour {
            IpAddr::V4(ip) => NeighbourAddress::Inet(ip),
            IpAddr::V6(ip) => NeighbourAddress::Inet6(ip),
        }));
        let mut link = link::LinkMessage::default();
        link.header.index = interface;
        let ask = |query| self.request(query, 0).ok()?.pop();
        let (Message::NewNeighbour(neighbour), Message::NewLink(link)) =
            (ask(Message::GetNeighbour(query))?, ask(Message::GetLink(link))?)
        else {
            return None;
        };
        let theirs = neighbour.attributes.into_iter().find_map(|it| match it {
            NeighbourAttribute::LinkLayerAddress(bytes) => bytes.try_into().ok(),
            _ => None,
        });
        let own = link.attributes.into_iter().find_map(|it| match it {
            link::LinkAttribute::Address(bytes) => bytes.try_into().ok(),
            _ => None,
        });
        Some([theirs?, own?])
    }

    /// An interface's name, or its number if it has just vanished.
    pub fn name_of(&self, interface: u32) -> String {
        rustix::net::netdevice::index_to_name(&self.0, interface)
            .unwrap_or_else(|_| format!("interface {interface}"))
    }
}

/// Whether packets to `address` stay on this machine.
pub fn is_own(address: IpAddr) -> bool {
    let hop = Netlink::open().ok().and_then(|netlink| netlink.next_hop(address.to_canonical(), 0));
    hop.is_some_and(|hop| hop.interface == LOOPBACK_INDEX)
}

/// Whether `address` is a loopback address that this machine keeps to itself. With
/// `route_localnet`, the route to one can lead out.
pub fn stays_on_loopback(address: IpAddr) -> bool {
    address.to_canonical().is_loopback() && is_own(address)
}

/// The kernel's name for the kind of `address`.
pub fn family(address: IpAddr) -> AddressFamily {
    if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 }
}
