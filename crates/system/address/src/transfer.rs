//! Carries a TCP connection from one kernel to another, with Linux's `TCP_REPAIR`.
//!
//! The old socket stays open, since the station sends there until it has heard of the move. Its
//! kernel acknowledges those bytes, so they must be [injected](inject) into the new socket.

use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpStream};
use std::num::NonZeroU32;
use std::os::fd::AsFd;

use libc::{TCP_QUEUE_SEQ, TCP_REPAIR_QUEUE, TCP_REPAIR_WINDOW, TCP_TIMESTAMP};
use qgate_netlink::Netlink;
use qgate_types::{SocketState, Stragglers};
use socket2::{Domain, SockRef, Socket, Type};

use crate::repair::{QUEUES, end_repair, ends, get, queued, sequences, set, silence};
use crate::{Header, Tap};

/// The numbers of TCP's options, and their bits in `tcpi_options`.
const MSS: u32 = 2;
const SCALES: (u32, u8) = (3, 4);
const SACK: (u32, u8) = (4, 2);
const TIMESTAMPS: (u32, u8) = (8, 1);
const TCP_ESTABLISHED: u8 = 1;
const TCP_CLOSE_WAIT: u8 = 8;
/// Linux takes no `TCP_MAXSEG` outside these.
const TCP_MIN_MSS: u32 = 88;
const MAX_TCP_WINDOW: u32 = 32_767;

/// Describes a connection that the kernel knows as `info`. From now on its close is silent, and it
/// can be read only [`while_unparked`].
pub fn park(socket: impl AsFd, info: &libc::tcp_info) -> io::Result<SocketState> {
    let socket = TcpStream::from(socket.as_fd().try_clone_to_owned()?);
    // The answers would go to the new node, and this kernel would then reset the station.
    SockRef::from(&socket).set_keepalive(false)?;
    silence(&socket)?;
    describe(&socket, info).or_else(|error| end_repair(&socket).and(Err(error)))
}

/// Makes a parked socket an ordinary one.
pub fn unpark(socket: impl AsFd) -> io::Result<()> {
    end_repair(socket)
}

/// Does so for the time of one `read`.
pub fn while_unparked<T>(socket: impl AsFd, read: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    end_repair(&socket)?;
    let result = read();
    silence(&socket).and(result)
}

/// Has the kernel load the module that [`adopt`] needs, which an event loop mustn't wait for.
pub(crate) fn prepare() {
    let nobody = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
    _ = qgate_netlink::forget_connection(nobody, nobody);
}

/// Makes the socket of a connection to `address` that another node has parked.
pub fn adopt(address: SocketAddr, state: &SocketState) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    adopt_on(socket, address, state)
}

/// The same with a new `socket` that has been given options.
pub fn adopt_on(
    mut socket: Socket,
    address: SocketAddr,
    state: &SocketState,
) -> io::Result<Socket> {
    let SocketState { station, segment_max, scales, timestamp, has_sack, .. } = *state;
    if let (SocketAddr::V4(from), SocketAddr::V4(to)) = (station, address) {
        _ = qgate_netlink::resume_connection(from, to);
    }
    silence(&socket)?;
    for (queue, sequence) in QUEUES.into_iter().zip(state.sequences) {
        set(&socket, TCP_REPAIR_QUEUE, &[queue])?;
        set(&socket, TCP_QUEUE_SEQ, &[sequence])?;
    }
    // Otherwise the kernel would scale its window all the same, and so offer only a few bytes.
    if scales.is_none() {
        set(&socket, libc::TCP_WINDOW_CLAMP, &[u16::MAX.into()])?;
    }
    // The options below come too late for the size that the kernel works out as it connects.
    set(&socket, libc::TCP_MAXSEG, &[segment_max.clamp(TCP_MIN_MSS, MAX_TCP_WINDOW)])?;
    socket.set_freebind_v4(true)?;
    socket.bind(&address.into())?;
    socket.connect(&station.into())?;
    let options = [
        Some([MSS, segment_max]),
        scales.map(|[theirs, ours]| [SCALES.0, u32::from(theirs) | u32::from(ours) << 16]),
        has_sack.then_some([SACK.0, 0]),
        timestamp.map(|_| [TIMESTAMPS.0, 0]),
    ];
    let options = Vec::from_iter(options.into_iter().flatten().flatten());
    set(&socket, libc::TCP_REPAIR_OPTIONS, &options)?;
    if let Some(timestamp) = timestamp {
        set(&socket, TCP_TIMESTAMP, &[timestamp])?;
    }
    set(&socket, TCP_REPAIR_WINDOW, &state.windows)?;
    // The send queue is still chosen, so these count as sent.
    socket.write_all(&state.unacknowledged)?;
    end_repair(&socket)?;
    Ok(socket)
}

/// Gives an adopted socket, which the kernel knows as `info`, what its station sent to the parked one.
pub fn inject(socket: impl AsFd, info: &libc::tcp_info, late: &Stragglers) -> io::Result<()> {
    let [own, station] = ends(&socket)?;
    silence(&socket)?;
    let (windows, next) = (get::<5>(&socket, TCP_REPAIR_WINDOW), sequences(&socket));
    end_repair(&socket)?;
    let scale = scales(info).map_or(0, |[theirs, _]| theirs);
    let header = Header {
        from: station,
        to: own,
        sequence: late.origin.wrapping_add(late.offset),
        acknowledgement: next?[1].wrapping_sub(queued(&socket, libc::TIOCOUTQ)?),
        window: (windows?[1] >> scale).try_into().unwrap_or(u16::MAX),
    };
    let hop = Netlink::open()?.next_hop(station.ip(), 0).ok_or(io::ErrorKind::HostUnreachable)?;
    let tap = Tap::open(own, station, NonZeroU32::new(hop.interface))?;
    tap.send(header, &late.bytes)?;
    let last = Header { sequence: header.sequence.wrapping_add(late.bytes.len() as u32), ..header };
    late.end.map_or(Ok(()), |end| tap.send_packet(own, &last.segment(&[], Some(end))?))
}

fn describe(socket: &TcpStream, info: &libc::tcp_info) -> io::Result<SocketState> {
    let ([received, sent], unread, mut windows) = loop {
        let before = sequences(socket)?;
        // A FIN takes a number too, and follows with the stragglers.
        let fins = match get(socket, libc::TCP_INFO).map(|[head]| head.to_ne_bytes()[0])? {
            TCP_ESTABLISHED => 0,
            TCP_CLOSE_WAIT => 1,
            _ => return Err(io::ErrorKind::NotConnected.into()),
        };
        let (unread, windows) =
            (queued(socket, libc::FIONREAD)?, get::<5>(socket, TCP_REPAIR_WINDOW)?);
        if sequences(socket)? == before {
            break (before, unread + fins, windows);
        }
    };
    // The new socket begins at the first unread byte, and its window ends where this one's does.
    let (read, [.., offered, offered_at]) = (received.wrapping_sub(unread), &mut windows);
    (*offered, *offered_at) = (offered_at.wrapping_add(*offered).wrapping_sub(read), read);

    // The kernel gives whole segments, of which the first may be partly acknowledged.
    let mut unacknowledged = Vec::new();
    if let len @ 1.. = queued(socket, libc::TIOCOUTQ)? as usize {
        unacknowledged.resize(len + usize::from(u16::MAX), 0);
        let end = socket.peek(&mut unacknowledged)?;
        unacknowledged = unacknowledged[end.saturating_sub(len)..end].to_vec();
    }
    let has = |(_, bit): (u32, u8)| info.tcpi_options & bit != 0;
    let ([segment_max], [timestamp]) =
        (get(socket, libc::TCP_MAXSEG)?, get(socket, TCP_TIMESTAMP)?);
    Ok(SocketState {
        is_udp: false,
        station: socket.peer_addr()?,
        sequences: [read, sent.wrapping_sub(unacknowledged.len() as u32)],
        unacknowledged,
        segment_max,
        windows,
        scales: scales(info),
        timestamp: has(TIMESTAMPS).then_some(timestamp),
        has_sack: has(SACK),
    })
}

/// The other end's window scale and this one's, if they use any.
pub(crate) fn scales(info: &libc::tcp_info) -> Option<[u8; 2]> {
    let both = info.tcpi_snd_rcv_wscale;
    (info.tcpi_options & SCALES.1 != 0).then_some([both & 0xf, both >> 4])
}
