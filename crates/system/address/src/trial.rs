//! Tries what a takeover needs of a controller whose cell isn't running.
//!
//! A successor has the controller reveal the lost leader's connection, resets that, and connects
//! from the same port. Some servers die of a reset, so the trial closes in the ordinary way instead.

use std::mem::offset_of;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;
use std::{io, thread};

use qgate_types::SOURCE_PORTS;
use socket2::{Domain, Socket, Type};

use crate::close_leaving_port;
use crate::repair::{bind_beside_listeners, get};
use crate::tickle::tickle;

/// No leader uses this port, so a trial can't end a leader's connection.
pub(crate) const TRIAL_PORT: u16 = SOURCE_PORTS.start - 1;
const ATTEMPT_TIME: Duration = Duration::from_millis(250);
const ATTEMPTS: usize = 8;

/// Why a controller can't be served from a source address, worded to follow its name.
#[derive(Debug, thiserror::Error)]
pub enum TrialError {
    /// Not even the first connection could be made.
    #[error("takes no connection from the source address ({0})")]
    Refused(io::Error),
    /// It didn't reveal that one, or took no second.
    #[error("doesn't let a new leader take over a lost leader's connection ({0})")]
    Stuck(io::Error),
}

/// Tries a takeover from `source`, which this process must hold.
pub fn try_takeover(source: Ipv4Addr, to: SocketAddrV4) -> Result<(), TrialError> {
    let from = SocketAddrV4::new(source, TRIAL_PORT);
    let first = connect(from, to).map_err(TrialError::Refused)?;
    // Whatever stops a tickle may stop a FIN, so that failure ends with a reset.
    reveal(&first, from, to).map_err(TrialError::Stuck)?;
    close(first);
    connect(from, to).map(close).map_err(TrialError::Stuck)
}

/// Connects as a leader does, with a tickle in each attempt but the first.
fn connect(from: SocketAddrV4, to: SocketAddrV4) -> io::Result<Socket> {
    let attempt = |number| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_ip_transparent_v4(true)?;
        socket.set_reuse_address(true)?;
        socket.set_linger(Some(Duration::ZERO))?;
        bind_beside_listeners(&socket, from.into())?;
        thread::scope(|scope| {
            // The kernel resets what the tickle reveals only while the socket is connecting.
            scope.spawn(|| {
                thread::sleep(ATTEMPT_TIME / 10);
                (number > 0 && socket.peer_addr().is_err()).then(|| tickle(from, to))
            });
            socket.connect_timeout(&to.into(), ATTEMPT_TIME)
        })?;
        io::Result::Ok(socket)
    };
    let mut failure = io::ErrorKind::TimedOut.into();
    for number in 0..ATTEMPTS {
        match attempt(number) {
            Ok(socket) => return Ok(socket),
            Err(error) => failure = error,
        }
        if failure.kind() != io::ErrorKind::TimedOut {
            thread::sleep(ATTEMPT_TIME);
        }
    }
    Err(failure)
}

/// Tickles an idle connection until a segment comes on it.
fn reveal(socket: &Socket, from: SocketAddrV4, to: SocketAddrV4) -> io::Result<()> {
    const WORDS: usize = offset_of!(libc::tcp_info, tcpi_segs_in) / size_of::<u32>() + 1;
    let segments = || get::<WORDS>(socket, libc::TCP_INFO).map(|info| info[WORDS - 1]);
    let before = segments()?;
    for _ in 0..ATTEMPTS {
        tickle(from, to)?;
        thread::sleep(ATTEMPT_TIME);
        if segments()? > before {
            return Ok(());
        }
    }
    Err(io::Error::other("it ignores segments outside a connection's window"))
}

/// Gives the device the time to close its own half.
fn close(socket: Socket) {
    // Otherwise the close is a reset.
    _ = close_leaving_port(&socket);
    drop(socket);
    thread::sleep(ATTEMPT_TIME);
}
