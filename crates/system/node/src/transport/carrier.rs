//! The sockets that carry a link's [`Conduit`], beneath TLS.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry};
use qgate_admin::Packets;
use qgate_cell::{Instant, PeerId};
use qgate_conduit::Conduit;

use super::datagrams::Datagrams;
use super::timers;
use crate::clock;
use crate::source::EventSource;

/// A link has a slot for the events of its connection, and the next for those of its datagrams.
pub(crate) const SLOTS_PER_LINK: usize = 2;
/// How often one turn reads the connection, and the socket for datagrams.
const READS_MAX: usize = 4;
const DATAGRAM_READS_MAX: usize = 128;

pub(super) struct Carrier {
    conduit: Conduit,
    connection: TcpStream,
    /// Without them, as when another program has their port, the link works as TCP does.
    datagrams: io::Result<Datagrams>,
    /// What the connection has yet to take of the last frame.
    frame: Vec<u8>,
    readable: bool,
    writable: bool,
    hung_up: bool,
}

impl Carrier {
    pub(super) fn new(
        connection: std::net::TcpStream,
        tls: &rustls::Connection,
        beat: Duration,
    ) -> io::Result<Self> {
        let datagrams = Datagrams::beside(&connection, tls);
        if let rustls::Connection::Server(_) = tls {
            // Until the dialer has read the greeting, it would take a frame for more of the handshake.
            connection.peek(&mut [0])?;
        }
        connection.set_nonblocking(true)?;
        timers::shorten(&connection);
        Ok(Self {
            conduit: Conduit::new(clock::instant(), beat),
            connection: TcpStream::from_std(connection),
            datagrams,
            frame: Vec::new(),
            readable: true,
            writable: true,
            hung_up: false,
        })
    }

    pub(super) fn register(&mut self, registry: &Registry, link: PeerId) -> io::Result<()> {
        let slot = link.0 * SLOTS_PER_LINK;
        if let Ok(datagrams) = &mut self.datagrams {
            datagrams.register(registry, EventSource::Peer(slot + 1).into())?;
        }
        let interest = Interest::READABLE | Interest::WRITABLE;
        registry.register(&mut self.connection, EventSource::Peer(slot).into(), interest)
    }

    pub(super) fn remote(&self) -> io::Result<SocketAddr> {
        self.connection.peer_addr()
    }

    pub(super) fn handle_event(&mut self, slot: usize, event: &Event) {
        if !slot.is_multiple_of(SLOTS_PER_LINK) {
            self.datagrams.iter_mut().for_each(|datagrams| datagrams.readable = true);
        } else {
            self.hung_up |= event.is_read_closed() || event.is_error();
            self.readable |= event.is_readable() || self.hung_up;
            self.writable |= event.is_writable();
        }
    }

    /// Appends what has come to `stream`, even if the connection has then ended.
    pub(super) fn read(&mut self, scratch: &mut [u8], stream: &mut Vec<u8>) -> io::Result<()> {
        let now = clock::instant();
        let result = self.read_connection(now, scratch, stream);
        if let Ok(datagrams) = &mut self.datagrams
            && (!self.readable || result.is_err())
        {
            for _ in 0..DATAGRAM_READS_MAX {
                if !datagrams.readable {
                    break;
                }
                for datagram in datagrams.receive(scratch) {
                    self.conduit
                        .handle_datagram(now, datagram, stream)
                        .map_err(io::Error::other)?;
                }
            }
        }
        result
    }

    pub(super) fn has_input(&self) -> bool {
        self.readable || self.datagrams.as_ref().is_ok_and(|datagrams| datagrams.readable)
    }

    /// Whether all that it was given has gone to the kernel.
    pub(super) fn has_room(&self) -> bool {
        self.conduit.has_room() && (self.frame.is_empty() || self.conduit.is_on_detour())
    }

    /// Sends all that is due, as far as the sockets take it.
    pub(super) fn send(&mut self, now: Instant) -> io::Result<()> {
        match &mut self.datagrams {
            // On a sound link that is one probe a second.
            _ if now < self.conduit.wake_at(false) => {}
            Ok(datagrams) => datagrams.send_all(|out| self.conduit.poll_datagram(now, out)),
            Err(_) => while self.conduit.poll_datagram(now, &mut Vec::new()) {},
        }
        while self.writable {
            if self.frame.is_empty() {
                self.conduit.poll_frame(now, &mut self.frame);
            }
            if self.frame.is_empty() {
                break;
            }
            match self.connection.write(&self.frame) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.writable = false,
                result => drop(self.frame.drain(..result?)),
            }
        }
        Ok(())
    }

    pub(super) fn wake_at(&self) -> Instant {
        if self.has_input() { Instant::default() } else { self.conduit.wake_at(self.writable) }
    }

    /// What this end has sent and lost. A segment that the peer got twice was only late.
    pub(super) fn packets(&self) -> Packets {
        let (tcp, counts) = (qgate_device_io::tcp_info(&self.connection), self.conduit.counts());
        Packets {
            sent: u64::from(tcp.tcpi_data_segs_out) + counts.pieces,
            lost: u64::from(tcp.tcpi_total_retrans.saturating_sub(tcp.tcpi_dsack_dups))
                + counts.repairs,
        }
    }

    /// Why lost packets can't be repaired by datagrams, if they can't.
    pub(super) fn datagram_error(&self, now: Instant) -> Option<String> {
        match &self.datagrams {
            Ok(_) => self.conduit.is_blocked(now).then(|| "UDP doesn't get through".into()),
            Err(error) => Some(format!("can't open a UDP socket: {error}")),
        }
    }

    fn read_connection(
        &mut self,
        now: Instant,
        scratch: &mut [u8],
        stream: &mut Vec<u8>,
    ) -> io::Result<()> {
        for _ in 0..READS_MAX {
            if !self.readable {
                break;
            }
            let len = match self.connection.read(scratch) {
                Ok(0) => return Err(closed()),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
                result => result?,
            };
            self.readable = len == scratch.len() || (self.hung_up && len > 0);
            self.conduit.handle_frames(now, &scratch[..len], stream).map_err(io::Error::other)?;
        }
        Ok(())
    }
}

/// Adds to the stream. Only [`Carrier::send`] sends it.
impl Write for Carrier {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.conduit.write(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Carrier {
    /// A node's last words must arrive before the end of its connection, and it can't repeat them.
    fn drop(&mut self) {
        self.conduit.end_detour();
        _ = self.send(clock::instant());
    }
}

pub(super) fn closed() -> io::Error {
    io::Error::other("the peer closed the connection")
}
