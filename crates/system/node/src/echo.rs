//! An ICMP echo request, which a machine's own kernel answers and no firewall does.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use socket2::{Domain, Protocol, Socket, Type};

const HEADER_LEN: usize = 8;

/// Sends a request that carries `token`, on a socket that doesn't block.
pub(crate) fn request(own: IpAddr, to: IpAddr, token: u64) -> io::Result<Socket> {
    let (domain, protocol, kind) = match to {
        IpAddr::V4(_) => (Domain::IPV4, Protocol::ICMPV4, 8),
        IpAddr::V6(_) => (Domain::IPV6, Protocol::ICMPV6, 128),
    };
    // The first needs `net.ipv4.ping_group_range`, and the second `CAP_NET_RAW`.
    let open = |kind: Type| Socket::new(domain, kind.nonblocking(), Some(protocol));
    let socket = open(Type::DGRAM).or_else(|_| open(Type::RAW))?;
    if own.is_ipv4() == to.is_ipv4() {
        socket.bind(&SocketAddr::new(own, 0).into())?;
    }
    socket.connect(&SocketAddr::new(to, 0).into())?;
    let mut packet = [[kind, 0, 0, 0, 0, 0, 0, 0], token.to_be_bytes()].concat();
    let checksum = checksum(&packet);
    packet[2..4].copy_from_slice(&checksum.to_be_bytes());
    socket.send(&packet)?;
    Ok(socket)
}

/// Whether the reply has come. A raw socket also gets all other ICMP packets from that machine.
pub(crate) fn has_reply(mut socket: &Socket, token: u64) -> bool {
    let mut packet = [0; 128];
    while let Ok(len) = socket.read(&mut packet) {
        let headers = packet[..len].strip_suffix(&token.to_be_bytes());
        if let Some([0 | 129, ..]) = headers.and_then(<[u8]>::last_chunk::<HEADER_LEN>) {
            return true;
        }
    }
    false
}

/// The Internet checksum, which the kernel leaves to the sender on a raw IPv4 socket.
fn checksum(packet: &[u8]) -> u16 {
    let words = packet.as_chunks().0.iter().map(|&word| u16::from_be_bytes(word));
    !words.fold(0, |sum: u16, word| {
        let (sum, carry) = sum.overflowing_add(word);
        sum + u16::from(carry)
    })
}
