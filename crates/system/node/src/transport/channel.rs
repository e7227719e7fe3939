//! An authenticated connection to a peer, once it belongs to an event loop.

use std::io::{self, BufRead, Read, Write};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use qgate_config::Tls;

use super::wire::{self, PeerMessage};

/// How often one turn reads one connection.
const READS_MAX: usize = 4;

/// A connection whose handshake and greetings are over.
pub(crate) struct PeerChannel {
    socket: TcpStream,
    tls: rustls::Connection,
    /// Decrypted bytes that don't yet make a whole message.
    incoming: Vec<u8>,
    readable: bool,
    writable: bool,
    hung_up: bool,
}

impl PeerChannel {
    pub(crate) fn new(
        mut tls: rustls::Connection,
        socket: std::net::TcpStream,
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        super::timers::shorten(&socket);
        // The caller offers more only when all has been sent.
        tls.set_buffer_limit(None);
        let socket = TcpStream::from_std(socket);
        let incoming = Vec::new();
        Ok(Self { socket, tls, incoming, readable: true, writable: true, hung_up: false })
    }

    pub(crate) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// The address of the far end.
    pub(crate) fn remote(&self) -> io::Result<std::net::SocketAddr> {
        self.socket.peer_addr()
    }

    /// Whether the key that the far end proved is still `peer`'s.
    pub(crate) fn is_trusted(&self, tls: &Tls, peer: &str) -> bool {
        tls.peer_name(&self.tls) == Some(peer)
    }

    pub(crate) fn handle_event(&mut self, event: &mio::event::Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable();
    }

    pub(crate) fn has_input(&self) -> bool {
        self.readable
    }

    /// Reads what has come, and hands each whole message to `take`. Any error ends the connection.
    pub(crate) fn read(
        &mut self,
        scratch: &mut [u8],
        mut take: impl FnMut(PeerMessage<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        for _ in 0..READS_MAX {
            if !self.readable {
                break;
            }
            // rustls would read the socket in pieces of 4 KiB, and once more to find it empty.
            let len = match self.socket.read(scratch) {
                Ok(0) => return Err(closed()),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
                result => result?,
            };
            self.readable = len == scratch.len() || (self.hung_up && len > 0);
            self.decrypt(&scratch[..len])?;
            let mut rest = &self.incoming[..];
            while let Some(message) = wire::take(&mut rest).map_err(io::Error::other)? {
                take(message)?;
            }
            self.incoming.drain(..self.incoming.len() - rest.len());
        }
        Ok(())
    }

    /// Whether all that it was given has gone to the kernel.
    pub(crate) fn has_room(&self) -> bool {
        !self.tls.wants_write()
    }

    /// Takes whole messages, and sends as much as the socket takes.
    pub(crate) fn send(&mut self, messages: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(messages)?;
        self.flush()
    }

    /// Sends more of what the socket didn't take.
    pub(crate) fn flush(&mut self) -> io::Result<()> {
        while self.writable && self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.writable = false,
                result => drop(result?),
            }
        }
        Ok(())
    }

    fn decrypt(&mut self, mut ciphertext: &[u8]) -> io::Result<()> {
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

fn closed() -> io::Error {
    io::Error::other("the peer closed the connection")
}
