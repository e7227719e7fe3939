//! Tries a takeover on a controller whose cell isn't running.
//!
//! It connects from the source address, lets go of the connection without a word as a lost leader
//! would, and connects again from the same port.

#![allow(unsafe_code)]

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{io, thread};

use qgate_types::SOURCE_PORTS;
use socket2::{Domain, Socket, Type};

use crate::repair::bind_beside_listeners;
use crate::tickle::{reset, tickle};

/// No leader uses this port, so a trial can't end a leader's connection.
pub(crate) const TRIAL_PORT: u16 = SOURCE_PORTS.start - 1;
const ATTEMPT_TIME: Duration = Duration::from_millis(100);
const ATTEMPTS: usize = 20;
const TCP_SEND_QUEUE: libc::c_int = 2;

/// Why a controller can't be served from a source address, worded to follow its name.
#[derive(Debug, thiserror::Error)]
pub enum TrialError {
    /// Not even the first connection could be made.
    #[error("takes no connection from the source address ({0})")]
    Refused(io::Error),
    /// The second couldn't.
    #[error("doesn't let a new leader take over a lost leader's connection ({0})")]
    Stuck(io::Error),
}

/// Tries a takeover from `source`, which this process must hold.
pub fn try_takeover(source: Ipv4Addr, to: SocketAddrV4) -> Result<(), TrialError> {
    let from = SocketAddrV4::new(source, TRIAL_PORT);
    let sequence = connect(from, to).and_then(abandon).map_err(TrialError::Refused)?;
    connect(from, to).map(drop).map_err(|error| {
        // The abandoned connection may be taking the device's only place.
        _ = reset(from, to, sequence);
        TrialError::Stuck(error)
    })
}

/// Connects as a leader does, with a tickle before each attempt but the first.
fn connect(from: SocketAddrV4, to: SocketAddrV4) -> io::Result<Socket> {
    let open = || {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_ip_transparent_v4(true)?;
        socket.set_reuse_address(true)?;
        socket.set_linger(Some(Duration::ZERO))?;
        bind_beside_listeners(&socket, from.into())?;
        io::Result::Ok(socket)
    };
    let mut failure = io::ErrorKind::TimedOut.into();
    for number in 0..ATTEMPTS {
        let socket = open()?;
        let result = thread::scope(|scope| {
            // The kernel resets what the tickle reveals only while the socket is connecting.
            scope.spawn(|| {
                thread::sleep(ATTEMPT_TIME / 10);
                (number > 0 && socket.peer_addr().is_err()).then(|| tickle(from, to))
            });
            socket.connect_timeout(&to.into(), ATTEMPT_TIME)
        });
        match result {
            Ok(()) => return Ok(socket),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// Closes `socket` without sending anything, and gives the sequence number that its peer expects.
fn abandon(socket: Socket) -> io::Result<u32> {
    let (descriptor, mut len) = (socket.as_raw_fd(), size_of::<libc::c_int>() as libc::socklen_t);
    let check = |result| if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
    for (option, value) in [(libc::TCP_REPAIR, 1), (libc::TCP_REPAIR_QUEUE, TCP_SEND_QUEUE)] {
        let value = (&raw const value).cast();
        // SAFETY: the descriptor is open, and the pointer and length describe an `int`.
        check(unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, option, value, len) })?;
    }
    let mut sequence = 0u32;
    let (option, place) = (libc::TCP_QUEUE_SEQ, (&raw mut sequence).cast());
    // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes of `sequence`.
    check(unsafe { libc::getsockopt(descriptor, libc::IPPROTO_TCP, option, place, &raw mut len) })?;
    Ok(sequence)
}
