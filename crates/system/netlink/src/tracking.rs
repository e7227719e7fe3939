//! The connections that a stateful firewall on this machine tracks.

use std::cell::RefCell;
use std::io;
use std::net::SocketAddrV4;

use netlink_packet_core::NLM_F_CREATE;
use netlink_sys::Socket;

use crate::netfilter::{attribute, message, nested, numbered};

/// These are from `linux/netfilter/nfnetlink_conntrack.h` and `nf_conntrack_tcp.h`.
const IPCTNL_MSG_CT_NEW: i32 = 0;
const IPCTNL_MSG_CT_DELETE: i32 = 2;
const CTA_TUPLE_ORIG: u16 = 1;
const CTA_TUPLE_REPLY: u16 = 2;
const CTA_PROTOINFO: u16 = 4;
const CTA_TIMEOUT: u16 = 7;
const CTA_TUPLE_IP: u16 = 1;
const CTA_TUPLE_PROTO: u16 = 2;
const CTA_PROTOINFO_TCP: u16 = 1;
const CTA_PROTOINFO_TCP_STATE: u16 = 1;
const CTA_PROTOINFO_TCP_FLAGS_ORIGINAL: u16 = 4;
const CTA_PROTOINFO_TCP_FLAGS_REPLY: u16 = 5;
const TCP_CONNTRACK_ESTABLISHED: u8 = 3;
const IP_CT_TCP_FLAG_BE_LIBERAL: u8 = 8;

/// How long the firewall waits for a resumed connection's next segment.
const RESUMED_SECONDS: u32 = 300;

thread_local! {
    /// Closing one can wait tens of milliseconds for nftables, which an event loop can't afford.
    /// Nothing reads the kernel's replies, and it drops those that don't fit.
    static SOCKET: RefCell<Option<Socket>> = const { RefCell::new(None) };
}

/// Has the firewall forget a TCP connection, if it knows one. This needs `CAP_NET_ADMIN`.
pub fn forget_connection(from: SocketAddrV4, to: SocketAddrV4) -> io::Result<()> {
    order(IPCTNL_MSG_CT_DELETE, 0, &nested(CTA_TUPLE_ORIG, &tuple(from, to)))
}

/// Has it follow one whose handshake or latest segments it has missed, and which it would otherwise
/// take for invalid. Until this machine has answered, its rules judge that as a new connection.
pub fn resume_connection(from: SocketAddrV4, to: SocketAddrV4) -> io::Result<()> {
    let flags = [IP_CT_TCP_FLAG_BE_LIBERAL, u8::MAX];
    let tcp = [
        attribute(CTA_PROTOINFO_TCP_STATE, &[TCP_CONNTRACK_ESTABLISHED]),
        attribute(CTA_PROTOINFO_TCP_FLAGS_ORIGINAL, &flags),
        attribute(CTA_PROTOINFO_TCP_FLAGS_REPLY, &flags),
    ];
    let attributes = [
        nested(CTA_TUPLE_ORIG, &tuple(from, to)),
        nested(CTA_TUPLE_REPLY, &tuple(to, from)),
        attribute(CTA_TIMEOUT, &RESUMED_SECONDS.to_be_bytes()),
        nested(CTA_PROTOINFO, &nested(CTA_PROTOINFO_TCP, &tcp.concat())),
    ];
    order(IPCTNL_MSG_CT_NEW, NLM_F_CREATE, &attributes.concat())
}

fn tuple(from: SocketAddrV4, to: SocketAddrV4) -> Vec<u8> {
    let addresses = numbered(&[&from.ip().octets(), &to.ip().octets()]);
    let ports = numbered(&[
        &[libc::IPPROTO_TCP as u8],
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
    ]);
    [nested(CTA_TUPLE_IP, &addresses), nested(CTA_TUPLE_PROTO, &ports)].concat()
}

fn order(kind: i32, flags: u16, attributes: &[u8]) -> io::Result<()> {
    let order = message((libc::NFNL_SUBSYS_CTNETLINK, kind), flags, (libc::AF_INET, 0), attributes);
    SOCKET.with_borrow_mut(|kept| {
        let socket = kept.take().map_or_else(|| Socket::new(libc::NETLINK_NETFILTER), Ok)?;
        kept.insert(socket).send(&order, 0).map(drop)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2062. The replies overflow the socket's buffer long before the end.
    #[test]
    fn one_socket_takes_any_number_of_orders() {
        let nobody = SocketAddrV4::new(std::net::Ipv4Addr::UNSPECIFIED, 0);
        (0..2_000).for_each(|_| forget_connection(nobody, nobody).unwrap());
        assert!(SOCKET.with_borrow(Option::is_some));
    }
}
