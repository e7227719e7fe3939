//! The socket calls that no safe wrapper offers.

#![allow(unsafe_code)]

use std::os::fd::{AsFd, AsRawFd};

/// The kernel's account of a TCP connection.
pub(crate) fn tcp_info(socket: impl AsFd) -> libc::tcp_info {
    // SAFETY: the struct holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut len = size_of_val(&info) as libc::socklen_t;
    let (socket, into) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes of `info`.
    let result =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut len) };
    assert_eq!(result, 0, "every TCP socket has this option");
    info
}
