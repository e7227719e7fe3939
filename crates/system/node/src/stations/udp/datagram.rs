//! Opens UDP sockets, and reads a datagram with its addresses and its time.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;

use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};
use qgate_cell::Now;
use qgate_chain::WallTime;
use qgate_modbus::{FRAME_LEN_MAX, Frame};
use socket2::{Domain, Socket, Type};

use crate::clock;

/// A datagram that fills this may have been cut short.
pub(super) const BUFFER_LEN: usize = FRAME_LEN_MAX + 1;

/// What the kernel says of a datagram.
#[derive(Clone, Copy, Debug)]
pub(super) struct Envelope {
    pub(super) len: usize,
    pub(super) from: SocketAddr,
    /// Absent for a broadcast or a multicast, which would run once for each node that heard it.
    pub(super) to: Option<IpAddr>,
    pub(super) stamp: Option<WallTime>,
    /// If it came to another station's socket, when that was opened. The port's own events don't date it.
    pub(super) strayed_since: Option<Now>,
}

/// What tells one session from another. A station's socket may talk to several of a node's addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Ends {
    pub(super) station: SocketAddr,
    pub(super) own: IpAddr,
}

impl Envelope {
    pub(super) fn ends(&self) -> Option<Ends> {
        self.to.map(|to| Ends { station: self.from, own: to.to_canonical() })
    }
}

/// Room for a time and both kinds of address.
#[repr(align(8))]
struct Controls([u8; 128]);

/// Opens a socket at an address that this process may already use, and this machine may not hold.
pub(super) fn bind(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    // Unlike `SO_REUSEADDR`, this lets no other user take the port.
    socket.set_reuse_port(true)?;
    socket.set_freebind_v4(true)?; // This also covers IPv6 sockets.
    setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
    setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
        setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?;
    }
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Takes the next datagram, if there is one.
pub(super) fn read(socket: &Socket, buffer: &mut [u8; BUFFER_LEN]) -> io::Result<Option<Envelope>> {
    let (mut bytes, mut controls) = ([IoSliceMut::new(buffer)], Controls([0; _]));
    let (socket, controls) = (socket.as_raw_fd(), Some(&mut controls.0[..]));
    let message = match recvmsg::<SockaddrStorage>(socket, &mut bytes, controls, MsgFlags::empty())
    {
        Err(nix::Error::EAGAIN) => return Ok(None),
        result => result?,
    };
    let from = message.address.and_then(|it| {
        let v4 = it.as_sockaddr_in().map(|&it| SocketAddr::from(it));
        v4.or(it.as_sockaddr_in6().map(|&it| it.into()))
    });
    let (mut to, mut stamp, mut is_for_many) = (None, None, false);
    for control in message.cmsgs()? {
        match control {
            ControlMessageOwned::ScmTimestampns(time) => {
                stamp = Some(clock::wall_time(time.tv_sec(), time.tv_nsec()));
            }
            ControlMessageOwned::Ipv4PacketInfo(info) => {
                // The second is where an answer would come from.
                is_for_many |= info.ipi_addr.s_addr != info.ipi_spec_dst.s_addr;
                to = Some(Ipv4Addr::from(u32::from_be(info.ipi_addr.s_addr)).into());
            }
            ControlMessageOwned::Ipv6PacketInfo(info) => {
                to = Some(Ipv6Addr::from(info.ipi6_addr.s6_addr).into());
            }
            _ => {}
        }
    }
    let to = to.filter(|it: &IpAddr| !is_for_many && !it.is_multicast());
    Ok(Some(Envelope {
        len: message.bytes,
        from: from.ok_or(io::ErrorKind::InvalidData)?,
        to,
        stamp,
        strayed_since: None,
    }))
}

/// The whole frames at the start of `bytes`.
pub(super) fn frames(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || bytes.split_off(..Frame::parse_long(bytes).ok()??.wire_len()))
}

/// Whether a datagram has only whole frames. Part of one would join up with the next datagram, into
/// a command that nobody sent.
pub(super) fn is_whole(datagram: &[u8]) -> bool {
    (1..BUFFER_LEN).contains(&datagram.len())
        && frames(datagram).map(<[u8]>::len).sum::<usize>() == datagram.len()
}
