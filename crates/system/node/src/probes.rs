//! Asks whether another machine can be reached, by starting a TCP handshake with it.
//!
//! Its kernel answers with a SYN-ACK or a reset even if the process there is paused or dead.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry};
use qgate_cell::{Instant, PeerId};
use slab::Slab;
use socket2::Socket;

use crate::source::Source;
use crate::transport::handshake;

/// The probes that await an answer.
pub(crate) struct Probes {
    registry: Registry,
    pending: Slab<(Socket, Probe)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Probe {
    /// Set if the machine is a peer's.
    pub(crate) peer: Option<PeerId>,
    /// No later than the moment when it left.
    pub(crate) sent_at: Instant,
}

impl Probes {
    pub(crate) fn new(registry: Registry) -> Self {
        Self { registry, pending: Slab::new() }
    }

    /// Sends a probe from the node's `own` address. One that can't be sent is never answered.
    pub(crate) fn send(&mut self, own: IpAddr, to: SocketAddr, probe: Probe) {
        if let Ok(socket) = self.connect(own, to) {
            self.pending.insert((socket, probe));
        }
    }

    /// Ends the probe whose socket has had an event, and returns it if it was answered.
    pub(crate) fn handle_event(&mut self, slot: usize) -> Option<Probe> {
        let (socket, probe) = self.pending.try_remove(slot)?;
        let is_answered = match socket.take_error().ok()? {
            Some(error) => error.kind() == io::ErrorKind::ConnectionRefused,
            None => socket.peer_addr().is_ok(),
        };
        is_answered.then_some(probe)
    }

    /// Gives up on the probes that left before `moment`.
    pub(crate) fn forget_before(&mut self, moment: Instant) {
        self.pending.retain(|_, (_, probe)| probe.sent_at >= moment);
    }

    fn connect(&self, own: IpAddr, to: SocketAddr) -> io::Result<Socket> {
        let socket = handshake::socket(own, to)?;
        socket.set_nonblocking(true)?;
        // A reset takes the place of the last ACK, so probes can't fill a paused peer's accept queue.
        socket.set_tcp_quickack(false)?;
        socket.set_linger(Some(Duration::ZERO))?;
        match socket.connect(&to.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        let token = Source::Probe(self.pending.vacant_key()).into();
        self.registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::WRITABLE)?;
        Ok(socket)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, TcpListener};

    use mio::{Events, Poll};

    use super::*;

    #[test]
    fn a_kernel_answers_for_a_process_that_is_stuck_or_gone() {
        let stuck = TcpListener::bind("127.0.0.1:0").unwrap();
        let gone = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let mut probes = Probes::new(poll.registry().try_clone().unwrap());
        let probe = Probe { peer: Some(PeerId(1)), sent_at: Instant(7) };
        for to in [stuck.local_addr().unwrap(), gone] {
            probes.send(Ipv4Addr::UNSPECIFIED.into(), to, probe);
            poll.poll(&mut events, None).unwrap();
            assert_eq!(probes.handle_event(0), Some(probe));
        }
    }
}
