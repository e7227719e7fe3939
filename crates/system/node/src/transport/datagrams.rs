//! The UDP socket beside a link's connection.
//!
//! It has the connection's own addresses and ports. So nothing has to be negotiated, a firewall needs
//! only the peer port, and the kernel hands each datagram straight to the loop that owns its link.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::TcpStream;
use std::os::fd::AsRawFd;

use aws_lc_rs::{constant_time, hmac};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, recvmsg, sendmsg, setsockopt, sockopt,
};
use qgate_conduit::DATAGRAM_BYTES_MAX;
use socket2::{Domain, Socket, Type};

const TAG_LEN: usize = 16;
const FULL_LEN: usize = DATAGRAM_BYTES_MAX + TAG_LEN;
/// Datagrams in one call. The kernel takes up to 64 KiB.
const BATCH_MAX: usize = 48;
/// With it, the connection's TLS session yields a key for each direction, as RFC 8446 says in 7.5.
const KEY_LABEL: &[u8] = b"EXPERIMENTAL qgate datagrams";

/// Sends and receives datagrams that only the two ends of one TLS session can have made.
pub(super) struct Datagrams {
    socket: UdpSocket,
    own_key: hmac::Key,
    peers_key: hmac::Key,
    /// Full datagrams that are about to be sent.
    batch: Vec<u8>,
    control: Vec<u8>,
    pub(super) readable: bool,
}

impl Datagrams {
    pub(super) fn beside(connection: &TcpStream, tls: &rustls::Connection) -> io::Result<Self> {
        let (own, peer) = (connection.local_addr()?, connection.peer_addr()?);
        let socket = Socket::new(Domain::for_address(own), Type::DGRAM.nonblocking(), None)?;
        socket.set_reuse_port(true)?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        socket.bind(&own.into())?;
        socket.connect(&peer.into())?;
        let key = |is_dialers: bool| {
            let secret = tls.export_keying_material([0; 32], KEY_LABEL, Some(&[is_dialers.into()]));
            secret.map(|it| hmac::Key::new(hmac::HMAC_SHA256, &it)).map_err(io::Error::other)
        };
        let has_dialed = matches!(tls, rustls::Connection::Client(_));
        let (own_key, peers_key) = (key(has_dialed)?, key(!has_dialed)?);
        let (socket, control) = (UdpSocket::from_std(socket.into()), nix::cmsg_space!(i32));
        Ok(Self { socket, own_key, peers_key, batch: Vec::new(), control, readable: true })
    }

    pub(super) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE)
    }

    /// Sends each datagram that `write` appends, until it has no more.
    pub(super) fn send_all(&mut self, mut write: impl FnMut(&mut Vec<u8>) -> bool) {
        loop {
            let start = self.batch.len();
            if !write(&mut self.batch) {
                return self.send_batch();
            }
            let tag = hmac::sign(&self.own_key, &self.batch[start..]);
            self.batch.extend_from_slice(&tag.as_ref()[..TAG_LEN]);
            if self.batch.len() - start < FULL_LEN || self.batch.len() == BATCH_MAX * FULL_LEN {
                self.send_batch();
            }
        }
    }

    /// Reads once, and gives those datagrams that the peer made. Errors come from ICMP, which anyone
    /// can forge, so they end nothing.
    pub(super) fn receive<'a>(&mut self, scratch: &'a mut [u8]) -> impl Iterator<Item = &'a [u8]> {
        let result = self.receive_batch(scratch);
        self.readable = result != Err(Errno::EAGAIN);
        let (len, each) = result.unwrap_or_default();
        scratch[..len].chunks(each.max(1)).filter_map(|bytes| {
            let (datagram, tag) = bytes.split_last_chunk::<TAG_LEN>()?;
            let right = hmac::sign(&self.peers_key, datagram);
            constant_time::verify_slices_are_equal(&right.as_ref()[..TAG_LEN], tag).ok()?;
            Some(datagram)
        })
    }

    /// Has the kernel cut the batch up, so that it crosses the stack as one packet. A datagram that
    /// the kernel refuses is lost like any other.
    fn send_batch(&mut self) {
        let (whole, each) =
            ([IoSlice::new(&self.batch)], [ControlMessage::UdpGsoSegments(&(FULL_LEN as u16))]);
        let send_whole =
            || sendmsg::<()>(self.socket.as_raw_fd(), &whole, &each, MsgFlags::empty(), None);
        // It won't for IPsec, for a small MTU, or on some interfaces that can't make checksums.
        if self.batch.len() <= FULL_LEN || send_whole().is_err() {
            self.batch.chunks(FULL_LEN).for_each(|datagram| _ = self.socket.send(datagram));
        }
        self.batch.clear();
    }

    /// The length of all that the kernel has joined, and that of each datagram but the last.
    fn receive_batch(&mut self, scratch: &mut [u8]) -> nix::Result<(usize, usize)> {
        let (socket, mut whole) = (self.socket.as_raw_fd(), [IoSliceMut::new(scratch)]);
        let read = recvmsg::<()>(socket, &mut whole, Some(&mut self.control), MsgFlags::empty())?;
        match read.cmsgs()?.next() {
            Some(ControlMessageOwned::UdpGroSegments(each)) => Ok((read.bytes, each as usize)),
            _ => Ok((read.bytes, read.bytes)),
        }
    }
}
