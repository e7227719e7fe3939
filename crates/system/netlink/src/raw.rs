//! Requests as bytes, for the parts of the kernel whose messages the library doesn't know.

use std::io;

use netlink_packet_core::NLM_F_REQUEST;
use netlink_sys::Socket;

const HEADER_BYTES: usize = 16;

pub(crate) fn message(kind: u16, flags: u16, body: &[u8]) -> Vec<u8> {
    let len = ((HEADER_BYTES + body.len()) as u32).to_ne_bytes();
    [&len[..], &kind.to_ne_bytes(), &(NLM_F_REQUEST | flags).to_ne_bytes(), &[0; 8], body].concat()
}

/// The bodies of all answers, or the first error. The kernel answers within the call that sends,
/// and goes on with a dump within the call that receives, so nothing is waited for.
pub(crate) fn exchange(socket: &Socket, requests: &[u8]) -> io::Result<Vec<Vec<u8>>> {
    socket.send(requests, 0)?;
    let (mut answers, mut datagram) = (Ok(Vec::new()), vec![0; 1 << 15]);
    loop {
        let len = match socket.recv(&mut datagram, libc::MSG_DONTWAIT) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return answers,
            other => other?,
        };
        let mut rest = &datagram[..len];
        while let (Some(&[l0, l1, l2, l3, k0, k1, .., c0, c1, c2, c3]), Ok(bodies)) =
            (rest.first_chunk::<{ HEADER_BYTES + 4 }>(), &mut answers)
        {
            let len = u32::from_ne_bytes([l0, l1, l2, l3]) as usize;
            match (u16::from_ne_bytes([k0, k1]).into(), i32::from_ne_bytes([c0, c1, c2, c3])) {
                (libc::NLMSG_ERROR | libc::NLMSG_DONE, 0) => {}
                (libc::NLMSG_ERROR | libc::NLMSG_DONE, code) => {
                    answers = Err(io::Error::from_raw_os_error(-code));
                }
                _ => bodies.extend(rest.get(HEADER_BYTES..len).map(<[u8]>::to_vec)),
            }
            rest = rest.get(len.next_multiple_of(4)..).unwrap_or_default();
        }
    }
}
