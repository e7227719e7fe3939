//! The TCP sockets that no process has any more, and whose bytes the kernel still tries to deliver.

use std::io;

use netlink_packet_core::NLM_F_DUMP;
use netlink_sys::Socket;

use crate::raw::{exchange, message};

/// These are from `linux/sock_diag.h`, `linux/inet_diag.h` and `net/tcp_states.h`.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_MARK: u16 = 15;
/// `FIN_WAIT1`, `LAST_ACK` and `CLOSING`, in which a socket's FIN is yet to be acknowledged.
const CLOSING_STATES: u32 = 1 << 4 | 1 << 9 | 1 << 11;
const SOCKET_ID_BYTES: usize = 48;
/// Places in an `inet_diag_msg`.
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
