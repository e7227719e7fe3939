//! One ping to each of many hosts.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};

/// The discard service: closed on nearly every device, and harmless where it is open.
pub const PING_PORT: u16 = 9;
/// Bounds the open files, and the burst of packets.
pub(crate) const PINGS_AT_ONCE: usize = 128;

/// What came of a ping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PingResult {
    /// The host's TCP answered.
    Answered,
    /// This machine has no route to it, or its link is down.
    NoRoute,
    /// Nothing came in time, or only an error from some machine on the way.
    Nothing,
}

/// Pings each host once. It fails only if this machine is short of something.
pub fn ping(hosts: &[IpAddr], timeout: Duration) -> io::Result<Vec<PingResult>> {
    let mut replies = vec![PingResult::Nothing; hosts.len()];
    for (hosts, replies) in hosts.chunks(PINGS_AT_ONCE).zip(replies.chunks_mut(PINGS_AT_ONCE)) {
        ping_together(hosts, replies, timeout)?;
    }
    Ok(replies)
}

fn ping_together(
    hosts: &[IpAddr],
    replies: &mut [PingResult],
    timeout: Duration,
) -> io::Result<()> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(hosts.len()));
    let mut pending = Vec::new();
    for (position, &host) in hosts.iter().enumerate() {
        let mut socket = match TcpStream::connect((host, PING_PORT).into()) {
            Ok(socket) => Some(socket),
            Err(error) => {
                replies[position] = reply_of_call(error)?;
                None
            }
        };
        if let Some(socket) = &mut socket {
            poll.registry().register(socket, Token(position), Interest::WRITABLE)?;
        }
        pending.push(socket);
    }
    let give_up_at = Instant::now() + timeout;
    while pending.iter().any(Option::is_some) {
        // The last look comes after the timeout, so a pause of this thread loses no answer.
        let left = give_up_at.saturating_duration_since(Instant::now());
        match poll.poll(&mut events, Some(left)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            result => result?,
        }
        for Token(position) in events.iter().map(|event| event.token()) {
            let Some(socket) = pending[position].take() else { continue };
            if socket.take_error()?.is_none_or(|it| it.kind() == ErrorKind::ConnectionRefused) {
                replies[position] = PingResult::Answered;
            }
        }
        if left.is_zero() {
            break;
        }
    }
    Ok(())
}

/// What it means that `connect` failed at once.
fn reply_of_call(error: io::Error) -> io::Result<PingResult> {
    match error.kind() {
        ErrorKind::ConnectionRefused => Ok(PingResult::Answered),
        ErrorKind::NetworkUnreachable
        | ErrorKind::HostUnreachable
        | ErrorKind::NetworkDown
        | ErrorKind::PermissionDenied
        | ErrorKind::InvalidInput
        | ErrorKind::AddrNotAvailable => Ok(PingResult::NoRoute),
        _ => Err(error),
    }
}
