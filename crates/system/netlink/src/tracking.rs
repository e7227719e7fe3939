//! The connections that a stateful firewall on this machine tracks.

use std::io;
use std::net::SocketAddrV4;

use netlink_sys::Socket;

use crate::netfilter::{message, nested, numbered};

/// These are from `linux/netfilter/nfnetlink_conntrack.h`.
const IPCTNL_MSG_CT_DELETE: i32 = 2;
const CTA_TUPLE_ORIG: u16 = 1;
const CTA_TUPLE_IP: u16 = 1;
const CTA_TUPLE_PROTO: u16 = 2;

/// Has the firewall forget a TCP connection, if it knows one. This needs `CAP_NET_ADMIN`.
pub fn forget_connection(from: SocketAddrV4, to: SocketAddrV4) -> io::Result<()> {
    let addresses = numbered(&[&from.ip().octets(), &to.ip().octets()]);
    let ports = numbered(&[
        &[libc::IPPROTO_TCP as u8],
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
    ]);
    let tuple = [nested(CTA_TUPLE_IP, &addresses), nested(CTA_TUPLE_PROTO, &ports)].concat();
    let kind = (libc::NFNL_SUBSYS_CTNETLINK, IPCTNL_MSG_CT_DELETE);
    let order = message(kind, 0, (libc::AF_INET, 0), &nested(CTA_TUPLE_ORIG, &tuple));
    Socket::new(libc::NETLINK_NETFILTER)?.send(&order, 0).map(drop)
}
