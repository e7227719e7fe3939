//! The UDP socket beside a link's connection.
//!
//! It has the connection's own addresses and ports. So nothing has to be negotiated, a firewall needs
//! only the peer port, and the kernel hands each datagram straight to the loop that owns its link.

use std::io;
use std::net::TcpStream;

use aws_lc_rs::{constant_time, hmac};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};

const TAG_LEN: usize = 16;
/// With it, the connection's TLS session yields a key for each direction, as RFC 8446 says in 7.5.
const KEY_LABEL: &[u8] = b"EXPERIMENTAL qgate datagrams";

/// Sends and receives datagrams that only the two ends of one TLS session can have made.
pub(super) struct Datagrams {
    socket: UdpSocket,
    own_key: hmac::Key,
    peers_key: hmac::Key,
    pub(super) readable: bool,
}

impl Datagrams {
    pub(super) fn beside(connection: &TcpStream, tls: &rustls::Connection) -> io::Result<Self> {
        let (own, peer) = (connection.local_addr()?, connection.peer_addr()?);
        let socket = Socket::new(Domain::for_address(own), Type::DGRAM.nonblocking(), None)?;
        socket.set_reuse_port(true)?;
        socket.bind(&own.into())?;
        socket.connect(&peer.into())?;
        let key = |is_dialers: bool| {
            let secret = tls.export_keying_material([0; 32], KEY_LABEL, Some(&[is_dialers.into()]));
            secret.map(|it| hmac::Key::new(hmac::HMAC_SHA256, &it)).map_err(io::Error::other)
        };
        let has_dialed = matches!(tls, rustls::Connection::Client(_));
        let (own_key, peers_key) = (key(has_dialed)?, key(!has_dialed)?);
        Ok(Self { socket: UdpSocket::from_std(socket.into()), own_key, peers_key, readable: true })
    }

    pub(super) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE)
    }

    /// Adds the tag, and sends it. A datagram that the kernel refuses is lost like any other.
    pub(super) fn send(&self, datagram: &mut Vec<u8>) {
        let tag = hmac::sign(&self.own_key, datagram);
        datagram.extend_from_slice(&tag.as_ref()[..TAG_LEN]);
        _ = self.socket.send(datagram);
    }

    /// Reads one datagram, and gives it if the peer made it. Errors come from ICMP, which anyone can
    /// forge, so they end nothing.
    pub(super) fn receive<'a>(&mut self, scratch: &'a mut [u8]) -> Option<&'a [u8]> {
        let result = self.socket.recv(scratch);
        self.readable = !result.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
        let (datagram, tag) = scratch[..result.ok()?].split_last_chunk::<TAG_LEN>()?;
        let right = hmac::sign(&self.peers_key, datagram);
        constant_time::verify_slices_are_equal(&right.as_ref()[..TAG_LEN], tag).ok()?;
        Some(datagram)
    }
}
