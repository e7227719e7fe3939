//! Packet sockets that hear ARP and stations' SYNs on every interface, and send on any.

#![allow(unsafe_code)]

use std::io;
use std::mem::MaybeUninit;
use std::net::Ipv4Addr;
use std::os::fd::{AsRawFd, RawFd};

use qgate_config::FLOATING_PORT;
use socket2::{Domain, SockAddr, SockAddrStorage, SockFilter, Socket, Type};

use crate::arp::{Arp, Frame};

/// Room for a hall's announcements, which all come at once.
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;

/// The part of a packet that is read. It holds any ARP packet, and the addresses in an IP header.
const HEAD_BYTES: usize = 64;

/// Passes an IPv4 packet that opens a TCP connection to a floating address's port.
const SYN_FILTER: [SockFilter; 12] = {
    use libc::{BPF_ABS, BPF_B, BPF_H, BPF_IND, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET};
    const fn op(code: u32, if_true: u8, if_false: u8, value: u32) -> SockFilter {
        SockFilter::new(code as u16, if_true, if_false, value)
    }
    [
        op(BPF_LD | BPF_B | BPF_ABS, 0, 0, 9),
        op(BPF_JMP | BPF_JEQ, 0, 9, libc::IPPROTO_TCP as u32),
        // A later fragment has no TCP header.
        op(BPF_LD | BPF_H | BPF_ABS, 0, 0, 6),
        op(BPF_JMP | BPF_JSET, 7, 0, 0x1fff),
        op(libc::BPF_LDX | BPF_B | libc::BPF_MSH, 0, 0, 0),
        op(BPF_LD | BPF_H | BPF_IND, 0, 0, 2),
        op(BPF_JMP | BPF_JEQ, 0, 4, FLOATING_PORT as u32),
        // Of the flags SYN and ACK, only the first is set.
        op(BPF_LD | BPF_B | BPF_IND, 0, 0, 13),
        op(libc::BPF_ALU | libc::BPF_AND, 0, 0, 0x12),
        op(BPF_JMP | BPF_JEQ, 0, 1, 0x02),
        op(BPF_RET, 0, 0, HEAD_BYTES as u32),
        op(BPF_RET, 0, 0, 0),
    ]
};

/// Its descriptor is that of the socket for ARP, since no SYN is worth waking for.
pub(crate) struct PacketSocket {
    arp: Socket,
    syn: Socket,
}

impl PacketSocket {
    pub(crate) fn open() -> io::Result<Self> {
        let open = |protocol: libc::c_int| {
            let protocol = i32::from((protocol as u16).to_be());
            Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), Some(protocol.into()))
        };
        let (arp, syn) = (open(libc::ETH_P_ARP)?, open(libc::ETH_P_IP)?);
        arp.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        syn.attach_filter(&SYN_FILTER)?;
        Ok(Self { arp, syn })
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
        self.arp.send_to(&bytes, &address).map(drop)
    }

    /// The next ARP packet that was meant for this machine, and the interface that it came by.
    pub(crate) fn receive(&self) -> Option<(u32, Arp)> {
        receive(&self.arp, Arp::parse)
    }

    /// The source and the destination of the next SYN.
    pub(crate) fn receive_syn(&self) -> Option<[Ipv4Addr; 2]> {
        let address = |bytes: &[u8], at| bytes.get(at..)?.first_chunk::<4>().map(|&it| it.into());
        let (_, ends) = receive(&self.syn, |it| Some([address(it, 12)?, address(it, 16)?]))?;
        Some(ends)
    }
}

impl AsRawFd for PacketSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.arp.as_raw_fd()
    }
}

fn receive<T>(socket: &Socket, parse: impl Fn(&[u8]) -> Option<T>) -> Option<(u32, T)> {
    let mut buffer = [MaybeUninit::uninit(); HEAD_BYTES];
    loop {
        let (len, from) = socket.recv_from(&mut buffer).ok()?;
        // SAFETY: the kernel has filled this many bytes.
        let bytes = unsafe { buffer[..len].assume_init_ref() };
        let mut storage = from.as_storage();
        // SAFETY: a packet socket's addresses are of this type.
        let from = unsafe { storage.view_as::<libc::sockaddr_ll>() };
        if let Some(packet) = parse(bytes)
            && from.sll_pkttype != libc::PACKET_OTHERHOST
        {
            return Some((from.sll_ifindex as u32, packet));
        }
    }
}
