//! The TCP sockets that no process has any more, and whose bytes the kernel still tries to deliver.

use std::io;
use std::net::SocketAddrV4;

use netlink_packet_core::{NLM_F_ACK, NLM_F_DUMP};
use netlink_sys::Socket;

use crate::raw::{exchange, message};

/// These are from `linux/sock_diag.h`, `linux/inet_diag.h` and `net/tcp_states.h`.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const SOCK_DESTROY: u16 = 21;
const INET_DIAG_NOCOOKIE: [u8; 8] = [0xff; 8];
const INET_DIAG_MARK: u16 = 15;
/// `FIN_WAIT1`, `LAST_ACK` and `CLOSING`, in which a socket's FIN is yet to be acknowledged.
const CLOSING_STATES: u32 = 1 << 4 | 1 << 9 | 1 << 11;
const SOCKET_ID_BYTES: usize = 48;
/// Places in an `inet_diag_msg`.
const SOCKET_ID: usize = 4;
const QUEUED: usize = 60;
const INODE: usize = 68;
const ATTRIBUTES: usize = 72;

/// The mark of each such socket. The kernel names none without `CAP_NET_ADMIN`.
pub fn marks_of_sending_orphans() -> io::Result<Vec<u32>> {
    let socket = Socket::new(libc::NETLINK_SOCK_DIAG)?;
    let mut marks = Vec::new();
    for family in [libc::AF_INET, libc::AF_INET6] {
        let kind = [family as u8, libc::IPPROTO_TCP as u8, 0, 0];
        let query = [&kind[..], &CLOSING_STATES.to_ne_bytes(), &[0; SOCKET_ID_BYTES]].concat();
        let answers = exchange(&socket, &message(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, &query))?;
        marks.extend(answers.iter().filter_map(|it| mark_if_sending(it)));
    }
    Ok(marks)
}

/// Ends such a socket between these addresses, or its `TIME_WAIT`, and says whether there was one. It may be
/// bound to `interface`. This needs `CAP_NET_ADMIN`, and a kernel with `CONFIG_INET_DIAG_DESTROY`.
pub fn end_orphan(from: SocketAddrV4, to: SocketAddrV4, interface: u32) -> io::Result<bool> {
    let socket = Socket::new(libc::NETLINK_SOCK_DIAG)?;
    let ask = |kind, flags, id: &[u8]| {
        let query =
            [&[libc::AF_INET as u8, libc::IPPROTO_TCP as u8, 0, 0], &[0xff; 4], id].concat();
        exchange(&socket, &message(kind, flags, &query))
    };
    let ports = [from, to].map(|it| it.port().to_be_bytes()).concat();
    let hosts = [from, to].map(|it| [it.ip().octets(), [0; 4], [0; 4], [0; 4]].concat()).concat();
    let id = [&ports[..], &hosts, &interface.to_ne_bytes(), &INET_DIAG_NOCOOKIE].concat();
    let found = match ask(SOCK_DIAG_BY_FAMILY, 0, &id) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        other => other?.concat(),
    };
    if found.get(INODE..ATTRIBUTES) != Some(&[0; 4]) {
        return Ok(false);
    }
    // The id now has that socket's cookie, so no later one can be meant.
    ask(SOCK_DESTROY, NLM_F_ACK, &found[SOCKET_ID..][..SOCKET_ID_BYTES]).map(|_| true)
}

fn mark_if_sending(answer: &[u8]) -> Option<u32> {
    let word = |at: usize| answer.get(at..)?.first_chunk().copied();
    // The FIN counts as a byte.
    if u32::from_ne_bytes(word(QUEUED)?) <= 1 || word(INODE)? != [0; 4] {
        return None;
    }
    let mut at = ATTRIBUTES;
    loop {
        let [l0, l1, k0, k1] = word(at)?;
        if u16::from_ne_bytes([k0, k1]) == INET_DIAG_MARK {
            return word(at + 4).map(u32::from_ne_bytes);
        }
        at += usize::from(u16::from_ne_bytes([l0, l1])).max(4).next_multiple_of(4);
    }
}
