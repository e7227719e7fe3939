//! Shortens TCP's timers on a link, where the kernel allows it.

use std::net::TcpStream;

use nix::sys::socket::setsockopt;
use nix::{setsockopt_impl, sockopt_impl};

const TCP_RTO_MIN_US: libc::c_int = 45;
const TCP_DELACK_MAX_US: libc::c_int = 46;
/// The kernel refuses less than two of its ticks, of which it has 100 to 1,000 a second.
const TIMERS_US: [usize; 2] = [5_000, 20_000];

sockopt_impl!(RepeatAfter, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize);
sockopt_impl!(AcknowledgeWithin, SetOnly, libc::IPPROTO_TCP, TCP_DELACK_MAX_US, usize);

/// Has a lost segment repeated sooner than after the usual 200 ms. Kernels before 6.15 refuse.
pub(super) fn shorten(socket: &TcpStream) {
    let set = |us: &usize| {
        setsockopt(socket, RepeatAfter, us).and_then(|()| setsockopt(socket, AcknowledgeWithin, us))
    };
    _ = TIMERS_US.iter().find(|us| set(us).is_ok());
}
