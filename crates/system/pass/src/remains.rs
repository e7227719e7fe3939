//! What the kernel still has of a connection that is over.
//!
//! Closing a socket doesn't recall a packet that waits for ARP, or in an interface's queue.

#![allow(unsafe_code)]

use std::os::fd::AsRawFd;
use std::sync::Arc;

use qgate_cell::Instant;
use socket2::Socket;

pub(crate) struct Remains {
    /// The socket that faced the controller.
    pub(crate) socket: Arc<Socket>,
    /// The end of its last lease, after which the fence stops its packets.
    pub(crate) expires: Instant,
}

impl Remains {
    pub(crate) fn may_leave(&self, now: Instant) -> bool {
        now < self.expires && queued_bytes(&self.socket) != Some(0)
    }
}

/// A socket is charged for each packet until that has left the machine.
fn queued_bytes(socket: &Socket) -> Option<u32> {
    const PLACE: usize = libc::SK_MEMINFO_WMEM_ALLOC as usize;
    let mut words = [0; PLACE + 1];
    let (mut len, start) = (size_of_val(&words) as libc::socklen_t, words.as_mut_ptr().cast());
    let socket = socket.as_raw_fd();
    // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes of `words`.
    let result = unsafe {
        libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_MEMINFO, start, &raw mut len)
    };
    (result == 0).then_some(words[PLACE])
}
