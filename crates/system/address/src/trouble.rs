//! Why a node can't hold an address.

use std::io;
use std::net::Ipv4Addr;

use crate::arp::Mac;

/// A reason, worded for the operator. It reads as a sentence after the address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Trouble {
    #[error(
        "is in use by the host with the hardware address {0}. Give the cell a free address. If \
         that host is the controller, move it to the controllers' network; if it runs keepalived, \
         stop that once all three nodes are upgraded"
    )]
    Taken(Mac),
    #[error(
        "is still in use by its controller on the stations' network. To guard it, move its cable \
         to the isolated switch"
    )]
    AwaitsCable,
    #[error("can't be held without CAP_NET_ADMIN and CAP_NET_RAW. Grant both, or run as root")]
    Unprivileged,
    #[error(
        "is an IPv6 address, and nodes move only IPv4 addresses. Use one of those, or have other \
         software assign this one to a node"
    )]
    Ipv6,
    #[error(
        "is on none of this node's networks. Choose an address in the subnet of one of its \
         interfaces"
    )]
    NotOnLink,
    #[error("is the broadcast address or the number of its subnet. Choose a host's address")]
    NoHost,
    #[error(
        "is on a network that leads to none of the cell's controllers. Choose an address on the \
         one that does"
    )]
    WrongNetwork,
    #[error(
        "belongs on {0}, which is not an Ethernet interface with ARP. Addresses can't move on \
         loopback, on a routed tunnel or on most cloud networks, so remove this one from the plant \
         file"
    )]
    NotEthernet(String),
    #[error("belongs on {0}, which has no carrier. Check its cable")]
    NoCarrier(String),
    #[error(
        "is also the controller's own address, so the node needs a second interface on the \
         controllers' network. If it has several, add a route to the controller by the right one"
    )]
    NoSecondInterface,
    #[error(
        "is also the controller's own address, and the controller has not answered on {0}. Move \
         its cable to the isolated switch, or check that it is running"
    )]
    NotIsolated(String),
    #[error(
        "can't be used, since {0} is on the stations' network. Plug it into the isolated switch, \
         and remove any link between the two networks"
    )]
    Joined(String),
    #[error(
        "can't serve controllers behind both {0} and {1}, and serves those behind {0}. Check the \
         others' addresses, or put them in another cell"
    )]
    TwoInterfaces(String, String),
    #[error(
        "gets no connection, though the attempts of {0} reach this machine. Let port 502 through \
         its firewall. ufw needs `-A ufw-before-input -p tcp --dport 502 -j ACCEPT` above the jump \
         to ufw-not-local in /etc/ufw/before.rules"
    )]
    Firewalled(Ipv4Addr),
    #[error(
        "can't be used until its controller's host name resolves. Check the name and the name server"
    )]
    Unresolved,
    #[error(
        "can't be taken, since no host on that network answers the node, which so can't tell \
         whether the address is free. Check its port on the switch"
    )]
    HearsNothing,
    #[error("can't be used, since the node has no route to the cell's controllers. Add one")]
    NoRoute,
    #[error(
        "can't be set up in the kernel: {0}. It needs policy routing (CONFIG_IP_MULTIPLE_TABLES)"
    )]
    Kernel(String),
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::PermissionDenied => Self::Unprivileged,
            _ => Self::Kernel(error.to_string()),
        }
    }
}
