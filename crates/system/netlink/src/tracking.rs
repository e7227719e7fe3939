//! The connections that a stateful firewall on this machine tracks.

use std::cell::RefCell;
use std::io;
use std::net::SocketAddrV4;

use netlink_sys::Socket;

use crate::netfilter::{message, nested, numbered};

/// These are from `linux/netfilter/nfnetlink_conntrack.h`.
const IPCTNL_MSG_CT_DELETE: i32 = 2;
const CTA_TUPLE_ORIG: u16 = 1;
const CTA_TUPLE_IP: u16 = 1;
const CTA_TUPLE_PROTO: u16 = 2;

thread_local! {
    /// Closing one can wait tens of milliseconds for nftables, which an event loop can't afford.
    /// Nothing reads the kernel's replies, and it drops those that don't fit.
    static SOCKET: RefCell<Option<Socket>> = const { RefCell::new(None) };
}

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
