//! Ends a connection from a port that the next one needs too, so that the device's program sees an
//! ordinary close.
//!
//! The end that closes first keeps the port in `TIME_WAIT`, for a minute on Linux and two on lwIP.
//! Linux lets this machine use it again at once if the connection had timestamps. Nothing frees the
//! device's, so it must never get there.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::time::Duration;

use libc::{BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_RET, BPF_W};
use socket2::{SockFilter, SockRef};

use crate::repair::{end_repair, get, is_allowed, sequences, set, silence};

const TCP_ESTABLISHED: u8 = 1;
const TCPI_OPT_TIMESTAMPS: u8 = 1;
/// Places in a TCP header, and one of its flags.
const ACKNOWLEDGEMENT: u32 = 8;
const FLAGS: u32 = 13;
const RESET: u32 = 4;
/// How long an unacknowledged FIN may keep the port. The next handshake ends what it leaves open.
const FIN_WAIT: Duration = Duration::from_millis(20);

/// Whether the kernel would keep this connection's port from the next, after an ordinary close.
fn close_would_keep_port(socket: impl AsFd) -> bool {
    !state_and_options(socket).is_ok_and(|(_, options)| options & TCPI_OPT_TIMESTAMPS != 0)
}

/// Has the socket's close send a FIN, and reset the connection once the other end has taken that.
/// Its program reads the end of the stream first, and both ends are free at once.
pub fn close_briskly(socket: impl AsFd) -> io::Result<()> {
    set(&socket, libc::TCP_LINGER2, &[u32::MAX])?;
    SockRef::from(&socket).set_linger(None)
}

/// Has the socket's close send a FIN, and leave its port free. If this fails, reset the connection.
/// It needs `CAP_NET_ADMIN`.
pub fn close_leaving_port(socket: impl AsFd) -> io::Result<()> {
    silence(&socket)?;
    let next = sequences(&socket);
    end_repair(&socket)?;
    let step = |code: u32, if_true, if_false, value| {
        SockFilter::new(code as u16, if_true, if_false, value)
    };
    // The device's own FIN may cross ours, and acknowledging that would put it in `TIME_WAIT`.
    let own = SockRef::from(&socket);
    own.attach_filter(&[
        step(BPF_LD | BPF_W | BPF_ABS, 0, 0, ACKNOWLEDGEMENT),
        step(BPF_JMP | BPF_JEQ | BPF_K, 2, 0, next?[1].wrapping_add(1)),
        step(BPF_LD | BPF_B | BPF_ABS, 0, 0, FLAGS),
        step(BPF_JMP | BPF_JSET | BPF_K, 0, 1, RESET),
        step(BPF_RET | BPF_K, 0, 0, u32::MAX),
        step(BPF_RET | BPF_K, 0, 0, 0),
    ])?;
    if state_and_options(&socket)?.0 != TCP_ESTABLISHED {
        return Err(io::ErrorKind::NotConnected.into());
    }
    own.set_tcp_user_timeout(Some(FIN_WAIT))?;
    if close_would_keep_port(&socket) { close_briskly(&socket) } else { own.set_linger(None) }
}

/// Whether this process can take a port back from a connection that a killed process has left closing.
///
/// That is tried once, on loopback. Some kernels lack the call, and some take it and keep the socket.
pub fn can_free_ports() -> bool {
    static CAN: LazyLock<bool> = LazyLock::new(|| {
        is_allowed() && [false, true].into_iter().all(|it| frees_port(it).unwrap_or(false))
    });
    *CAN
}

fn frees_port(is_fin_lost: bool) -> io::Result<bool> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let own = TcpStream::connect_timeout(&listener.local_addr()?, FIN_WAIT)?;
    let (other, _) = listener.accept()?;
    SockRef::from(&other).set_linger(Some(Duration::ZERO))?;
    if is_fin_lost {
        SockRef::from(&other).attach_filter(&[SockFilter::new(
            (BPF_RET | BPF_K) as u16,
            0,
            0,
            0,
        )])?;
    } else {
        SockRef::from(&other).set_tcp_quickack(true)?;
    }
    let (SocketAddr::V4(from), SocketAddr::V4(to)) = (own.local_addr()?, own.peer_addr()?) else {
        return Ok(false);
    };
    drop(own);
    Ok(qgate_netlink::end_orphan(from, to, 0)? && !qgate_netlink::end_orphan(from, to, 0)?)
}

fn state_and_options(socket: impl AsFd) -> io::Result<(u8, u8)> {
    let [first, second] = get(socket, libc::TCP_INFO)?.map(u32::to_ne_bytes);
    Ok((first[0], second[1]))
}
