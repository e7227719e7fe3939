//! An authenticated connection to a peer, once it belongs to an event loop.

use std::io::{self, BufRead, Write};
use std::net::{SocketAddr, TcpStream};

use mio::Registry;
use qgate_admin::Packets;
use qgate_cell::{Instant, PeerId, Timing};
use qgate_config::Tls;

use super::carrier::{Carrier, closed};
use super::wire::{self, PeerMessage};

/// A connection whose handshake and greetings are over.
pub(crate) struct PeerChannel {
    carrier: Carrier,
    tls: rustls::Connection,
    ciphertext: Vec<u8>,
    /// Decrypted bytes that don't yet make a whole message.
    incoming: Vec<u8>,
}

impl PeerChannel {
    /// On the side that listened, this waits until the dialer's loop has the connection.
    pub(crate) fn new(
        mut tls: rustls::Connection,
        socket: TcpStream,
        timing: Timing,
    ) -> io::Result<Self> {
        // The caller offers more only when all has been sent.
        tls.set_buffer_limit(None);
        let carrier = Carrier::new(socket, &tls, timing.beat())?;
        Ok(Self { carrier, tls, ciphertext: Vec::new(), incoming: Vec::new() })
    }

    pub(crate) fn register(&mut self, registry: &Registry, link: PeerId) -> io::Result<()> {
        self.carrier.register(registry, link)
    }

    /// The address of the far end.
    pub(crate) fn remote(&self) -> io::Result<SocketAddr> {
        self.carrier.remote()
    }

    /// Whether the key that the far end proved is still `peer`'s.
    pub(crate) fn is_trusted(&self, tls: &Tls, peer: &str) -> bool {
        tls.peer_name(&self.tls) == Some(peer)
    }

    pub(crate) fn handle_event(&mut self, slot: usize, event: &mio::event::Event) {
        self.carrier.handle_event(slot, event);
    }

    /// Reads what has come, and hands each whole message to `take`. Any error ends the connection.
    pub(crate) fn read(
        &mut self,
        scratch: &mut [u8],
        mut take: impl FnMut(PeerMessage<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        if !self.carrier.has_input() {
            return Ok(());
        }
        self.ciphertext.clear();
        let result = self.carrier.read(scratch, &mut self.ciphertext);
        self.decrypt()?;
        let mut rest = &self.incoming[..];
        while let Some(message) = wire::take(&mut rest).map_err(io::Error::other)? {
            take(message)?;
        }
        self.incoming.drain(..self.incoming.len() - rest.len());
        result
    }

    /// Whether all that it was given has gone to the kernel.
    pub(crate) fn has_room(&self) -> bool {
        self.carrier.has_room()
    }

    /// Takes whole messages, or none, and sends all that is due as far as the sockets take it.
    pub(crate) fn send(&mut self, now: Instant, messages: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(messages)?;
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.carrier)?;
        }
        self.carrier.send(now)
    }

    /// When it next has something to read, or something of its own to send.
    pub(crate) fn wake_at(&self) -> Instant {
        self.carrier.wake_at()
    }

    /// What this end has sent and lost.
    pub(crate) fn packets(&self) -> Packets {
        self.carrier.packets()
    }

    /// Why lost packets can't be repaired by datagrams, if they can't.
    pub(crate) fn datagram_error(&self, now: Instant) -> Option<String> {
        self.carrier.datagram_error(now)
    }

    fn decrypt(&mut self) -> io::Result<()> {
        let mut ciphertext = &self.ciphertext[..];
        loop {
            // This comes first, since the greeting's reader may have left plaintext behind.
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            let full_len = self.incoming.len() + state.plaintext_bytes_to_read();
            let mut reader = self.tls.reader();
            while self.incoming.len() < full_len {
                let plaintext = reader.fill_buf()?;
                let len = plaintext.len();
                self.incoming.extend_from_slice(plaintext);
                reader.consume(len);
            }
            if state.peer_has_closed() {
                return Err(closed());
            }
            if ciphertext.is_empty() {
                return Ok(());
            }
            self.tls.read_tls(&mut ciphertext)?;
        }
    }
}
