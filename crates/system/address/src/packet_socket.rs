//! A packet socket that hears ARP on every interface, and sends on any.

#![allow(unsafe_code)]

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, RawFd};

use socket2::{Domain, SockAddr, SockAddrStorage, Socket, Type};

use crate::arp::{Arp, Frame};

/// Room for a hall's announcements, which all come at once.
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct PacketSocket(Socket);

impl PacketSocket {
    pub(crate) fn open() -> io::Result<Self> {
        let protocol = i32::from((libc::ETH_P_ARP as u16).to_be());
        let socket = Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), Some(protocol.into()))?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        Ok(Self(socket))
    }

    pub(crate) fn send(&self, Frame { interface, to, packet }: Frame) -> io::Result<()> {
        let (protocol, bytes) = packet.encode();
        let mut storage = SockAddrStorage::zeroed();
        // SAFETY: `sockaddr_ll` is one of the platform's address types, and zeros are valid in it.
        let address = unsafe { storage.view_as::<libc::sockaddr_ll>() };
        address.sll_family = libc::AF_PACKET as _;
        address.sll_protocol = protocol.0.to_be();
        address.sll_ifindex = interface as _;
        address.sll_halen = to.0.len() as _;
        address.sll_addr[..to.0.len()].copy_from_slice(&to.0);
        // SAFETY: the storage holds a `sockaddr_ll`, and this is its length.
        let address = unsafe { SockAddr::new(storage, size_of::<libc::sockaddr_ll>() as _) };
        self.0.send_to(&bytes, &address).map(drop)
    }

    /// The next ARP packet that was meant for this machine, and the interface that it came by.
    pub(crate) fn receive(&self) -> Option<(u32, Arp)> {
        let mut buffer = [MaybeUninit::uninit(); 64];
        loop {
            let (len, from) = self.0.recv_from(&mut buffer).ok()?;
            // SAFETY: the kernel has filled this many bytes.
            let bytes = unsafe { buffer[..len].assume_init_ref() };
            let mut storage = from.as_storage();
            // SAFETY: a packet socket's addresses are of this type.
            let from = unsafe { storage.view_as::<libc::sockaddr_ll>() };
            if let Some(arp) = Arp::parse(bytes)
                && from.sll_pkttype != libc::PACKET_OTHERHOST
            {
                return Some((from.sll_ifindex as u32, arp));
            }
        }
    }
}

impl AsRawFd for PacketSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}
