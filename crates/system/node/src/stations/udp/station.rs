//! One station's datagrams, as the stream of bytes that a session reads and writes.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};

use nix::sys::socket::setsockopt;
use nix::{setsockopt_impl, sockopt_impl};
use qgate_cell::{Instant, Now, SocketState, Stragglers};
use qgate_chain::WallTime;
use qgate_station::{Position, Received, Socket, TcpState};
use qgate_types::Carrier;
use rustix::net::RecvFlags;

use super::UdpPort;
use super::datagram::{self, BUFFER_LEN, Ends, Envelope};
use super::port::Unread;
use crate::clock;
use crate::stations::arrival;
use crate::stations::stamped::Stamped;

sockopt_impl!(PeekOffset, SetOnly, libc::SOL_SOCKET, libc::SO_PEEK_OFF, libc::c_int);

/// A session ends if one read meets this many datagrams or errors that are of no use to it.
const USELESS_MAX: usize = 64;
/// Nothing sends from there, so a socket that is connected to it gets nothing.
const DISCARD_PORT: u16 = 9;

pub(crate) struct UdpStation {
    pub(in crate::stations) socket: socket2::Socket,
    ends: Ends,
    /// Gone once the plant file takes no more UDP there.
    port: Weak<UdpPort>,
    /// What has left the kernel and not reached the session. It ends with a whole frame.
    unread: Vec<u8>,
    /// When the last of that came.
    stamp: Option<WallTime>,
    has_received: bool,
    opened_at: Now,
    /// A time before its first datagram came, if that had strayed to another's socket.
    pub(in crate::stations) strayed_since: Option<Now>,
    /// Its station's datagrams go to the port again.
    is_detached: bool,
    sent: u64,
}

impl UdpStation {
    pub(super) fn new(
        port: &Arc<UdpPort>,
        socket: socket2::Socket,
        (ends, opened_at): (Ends, Now),
        Unread { bytes: unread, stamp, strayed_since }: Unread,
    ) -> Self {
        let (port, has_received) = (Arc::downgrade(port), !unread.is_empty());
        Self {
            socket,
            ends,
            port,
            unread,
            stamp,
            has_received,
            opened_at,
            strayed_since,
            is_detached: false,
            sent: 0,
        }
    }

    pub(crate) fn is_at(&self, port: &Arc<UdpPort>) -> bool {
        self.port.as_ptr() == Arc::as_ptr(port)
    }

    pub(crate) fn park(&self) -> io::Result<SocketState> {
        // The session may have the start of a frame, which the next holder could never finish.
        let state = (self.unread.is_empty() && !self.is_detached)
            .then(|| SocketState::of_udp(self.ends.station));
        state.ok_or(ErrorKind::ResourceBusy.into())
    }

    /// Takes what the station sent to the address's former holder, unless later requests have passed it.
    pub(crate) fn inject(&mut self, Stragglers { bytes, end, .. }: &Stragglers) -> io::Result<()> {
        if self.has_received || end.is_some() {
            return Err(io::Error::other("its datagrams can't keep their order"));
        }
        self.unread.extend_from_slice(bytes);
        Ok(())
    }

    /// Has the station's datagrams go to the port again, unless one has come here. Only a later call says
    /// that the socket can be closed, since the kernel may already have chosen it for one more.
    pub(crate) fn detach(&mut self) -> bool {
        let is_empty = self.peek(&mut [0]) == 0;
        if !is_empty || self.is_detached {
            return is_empty;
        }
        if let Some(mut nobody) = self.socket.local_addr().ok().and_then(|it| it.as_socket()) {
            nobody.set_port(DISCARD_PORT);
            _ = self.socket.connect(&nobody.into());
        }
        self.port.upgrade().inspect(|port| port.forget(self.ends));
        self.is_detached = true;
        false
    }

    /// Reads until it has `len` bytes, or the kernel has no more.
    fn fill(&mut self, len: usize) -> io::Result<()> {
        let (mut buffer, mut useless) = ([0; BUFFER_LEN], 0);
        while self.unread.len() < len {
            match datagram::read(&self.socket, &mut buffer) {
                Ok(None) => break,
                Ok(Some(it)) if it.from != self.ends.station => {
                    let stray = Envelope { strayed_since: Some(self.opened_at), ..it };
                    self.port.upgrade().inspect(|port| port.take_stray(stray, &buffer[..it.len]));
                    useless += 1;
                }
                // An error is an answer's ICMP.
                Err(_) => useless += 1,
                Ok(Some(it)) if datagram::is_whole(&buffer[..it.len]) => {
                    self.unread.extend_from_slice(&buffer[..it.len]);
                    (self.stamp, self.has_received) = (it.stamp, true);
                }
                Ok(Some(_)) => {
                    self.port.upgrade().inspect(|port| port.count_malformed(self.ends.station));
                    useless += 1;
                }
            }
            if useless == USELESS_MAX {
                return Err(ErrorKind::InvalidData.into());
            }
        }
        Ok(())
    }
}

impl Socket for UdpStation {
    type Probe = qgate_address::Position;

    fn carrier(&self) -> &Carrier {
        &Carrier::Udp
    }

    fn instant(&mut self) -> Instant {
        clock::instant()
    }

    fn receive(&mut self, buffer: &mut [u8], empty_at: Now, now: Now) -> io::Result<Received> {
        self.fill(buffer.len())?;
        let len = self.unread.len().min(buffer.len());
        if len == 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        buffer[..len].copy_from_slice(self.unread.drain(..len).as_slice());
        let read = Stamped { len, stamp: self.stamp, may_be_fin: false };
        Ok(arrival::STAMPS
            .with_borrow_mut(|it| arrival::date(it, read, buffer.len(), empty_at, now)))
    }

    /// The datagrams stay in the kernel, or it would have no news of them for the loop.
    fn peek(&mut self, buffer: &mut [u8]) -> usize {
        let (mut seen, mut datagram) = (self.unread.clone(), [0; BUFFER_LEN]);
        _ = setsockopt(&self.socket, PeekOffset, &0);
        for _ in 0..buffer.len().max(USELESS_MAX) {
            match rustix::net::recv(&self.socket, &mut datagram, RecvFlags::PEEK) {
                _ if seen.len() >= buffer.len() => break,
                Err(rustix::io::Errno::AGAIN) => break,
                Ok((len, _)) if datagram::is_whole(&datagram[..len]) => {
                    seen.extend(&datagram[..len])
                }
                _ => {}
            }
        }
        let len = seen.len().min(buffer.len());
        buffer[..len].copy_from_slice(&seen[..len]);
        len
    }

    fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for frame in datagram::frames(bytes) {
            // An earlier answer's ICMP error fails one call. No event would tell of room after a
            // full buffer, so that ends the session like any other error.
            let send = || match self.is_detached {
                true => self.socket.send_to(frame, &self.ends.station.into()),
                false => self.socket.send(frame),
            };
            send().or_else(|_| send()).map_err(io::Error::other)?;
            self.sent += frame.len() as u64;
        }
        Ok(bytes.len())
    }

    fn acknowledge(&mut self) {}

    fn state(&mut self) -> TcpState {
        let bytes_acknowledged = self.sent;
        TcpState {
            is_established: true,
            has_received: true,
            bytes_acknowledged,
            ..Default::default()
        }
    }

    fn unacknowledged(&mut self) -> u64 {
        0
    }

    fn locate(&mut self) -> io::Result<(Position, Self::Probe)> {
        Err(ErrorKind::Unsupported.into())
    }

    fn probe(&mut self, _: Self::Probe, _: bool) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl Drop for UdpStation {
    fn drop(&mut self) {
        self.port.upgrade().filter(|_| !self.is_detached).inspect(|port| port.forget(self.ends));
    }
}
