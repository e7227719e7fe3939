//! Carries an idle TCP connection from one kernel to another, with Linux's `TCP_REPAIR`.

#![allow(unsafe_code)]

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use libc::{TCP_QUEUE_SEQ, TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_REPAIR_WINDOW, TCP_TIMESTAMP};
use qgate_types::IdleConnection;
use socket2::{Domain, SockRef, Socket, Type};

use crate::tickle::{self, Header};

/// `TCP_RECV_QUEUE` and `TCP_SEND_QUEUE`.
const QUEUES: [u32; 2] = [1, 2];
/// `TCP_REPAIR_OFF_NO_WP`, which sends no window probe.
const REPAIR_OFF: u32 = u32::MAX;
/// The numbers of TCP's options, and their bits in `tcpi_options`.
const MSS: u32 = 2;
const SCALES: (u32, u8) = (3, 4);
const SACK: (u32, u8) = (4, 2);
const TIMESTAMPS: (u32, u8) = (8, 1);
/// A station refuses a timestamp that is older than one it has had from the former holder.
const TIMESTAMP_LEAD_MS: u32 = 2000;

/// A connection that another node is to carry on. It ends in silence when this and its socket are
/// dropped, unless the station has sent more here. That needs a reset, since it will get no answer.
pub struct Parked(OwnedFd);

/// Has a socket send nothing when it is closed. This needs `CAP_NET_ADMIN`.
pub fn silence(socket: impl AsFd) -> io::Result<()> {
    set(socket, TCP_REPAIR, &[1])
}

/// Binds a socket that will only connect, even if something listens on that port of all addresses.
/// The kernel looks for no conflict while a socket is being repaired. This needs `CAP_NET_ADMIN`.
pub fn bind_beside_listeners(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    silence(socket)?;
    socket.bind(&address.into())?;
    end_repair(socket)
}

/// Describes a connection whose queues are empty and which the kernel knows as `info`. The caller
/// adds what it has carried.
pub fn park(socket: impl AsFd, info: &libc::tcp_info) -> io::Result<(Parked, IdleConnection)> {
    let station = SockRef::from(&socket).peer_addr()?.as_socket();
    let station = station.ok_or(io::ErrorKind::Unsupported)?;
    let parked = Parked(socket.as_fd().try_clone_to_owned()?);
    silence(&socket)?;
    let describe = || -> io::Result<_> {
        let has = |(_, bit): (u32, u8)| info.tcpi_options & bit != 0;
        let ([segment_max], [timestamp]) =
            (get(&socket, libc::TCP_MAXSEG)?, get(&socket, TCP_TIMESTAMP)?);
        let scales = [info.tcpi_snd_rcv_wscale & 0xf, info.tcpi_snd_rcv_wscale >> 4];
        let connection = IdleConnection {
            station,
            sequences: sequences(&socket)?,
            segment_max,
            windows: get(&socket, TCP_REPAIR_WINDOW)?,
            scales: has(SCALES).then_some(scales),
            timestamp: has(TIMESTAMPS).then_some(timestamp),
            has_sack: has(SACK),
            session: Default::default(),
        };
        // Only now is it certain that the numbers cover no request that lies unread here.
        if has_input(&socket) { Err(io::ErrorKind::ResourceBusy.into()) } else { Ok(connection) }
    };
    let described = describe();
    if described.is_err() {
        end_repair(&socket)?;
    }
    Ok((parked, described?))
}

/// Makes the socket of a connection to `address` that another node has parked.
pub fn adopt(address: SocketAddr, connection: &IdleConnection) -> io::Result<Socket> {
    let IdleConnection {
        station,
        sequences,
        segment_max,
        windows,
        scales,
        timestamp,
        has_sack,
        ..
    } = *connection;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    silence(&socket)?;
    for (queue, sequence) in QUEUES.into_iter().zip(sequences) {
        set(&socket, TCP_REPAIR_QUEUE, &[queue])?;
        set(&socket, TCP_QUEUE_SEQ, &[sequence])?;
    }
    // Otherwise the kernel would scale its window all the same, and so offer only a few bytes.
    if scales.is_none() {
        set(&socket, libc::TCP_WINDOW_CLAMP, &[u16::MAX.into()])?;
    }
    socket.set_freebind_v4(true)?;
    socket.bind(&address.into())?;
    socket.connect(&station.into())?;
    let options = [
        Some([MSS, segment_max]),
        scales.map(|[theirs, ours]| [SCALES.0, u32::from(theirs) | u32::from(ours) << 16]),
        has_sack.then_some([SACK.0, 0]),
        timestamp.map(|_| [TIMESTAMPS.0, 0]),
    ];
    set(
        &socket,
        libc::TCP_REPAIR_OPTIONS,
        &Vec::from_iter(options.into_iter().flatten().flatten()),
    )?;
    if let Some(timestamp) = timestamp {
        set(&socket, TCP_TIMESTAMP, &[timestamp.wrapping_add(TIMESTAMP_LEAD_MS)])?;
    }
    set(&socket, TCP_REPAIR_WINDOW, &windows)?;
    end_repair(&socket)?;
    Ok(socket)
}

/// Where a live connection stands, and the means to ask its other end the same.
pub struct Position {
    /// The number of the next byte to receive.
    pub expected: u32,
    /// The highest number that a segment from the other end has had. If that is beyond `expected`,
    /// it has sent bytes which have yet to come.
    pub announced: u32,
    header: Header,
}

impl Position {
    /// For a socket that the kernel knows as `info`, with at most so many `unacknowledged` bytes.
    /// This needs `CAP_NET_ADMIN`, and sending needs `CAP_NET_RAW`.
    pub fn of(socket: impl AsFd, info: &libc::tcp_info, unacknowledged: u64) -> io::Result<Self> {
        let ends = [SockRef::from(&socket).local_addr()?, SockRef::from(&socket).peer_addr()?];
        let [Some(from), Some(to)] = ends.map(|it| it.as_socket()) else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        silence(&socket)?;
        // In this order, a segment that comes in between can't look like missing bytes.
        let (windows, next) = (get(&socket, TCP_REPAIR_WINDOW), sequences(&socket));
        end_repair(&socket)?;
        let ([announced, _, _, offered, offered_at], [expected, to_send]) = (windows?, next?);
        let room = offered.saturating_sub(expected.wrapping_sub(offered_at));
        let scale =
            if info.tcpi_options & SCALES.1 == 0 { 0 } else { info.tcpi_snd_rcv_wscale >> 4 };
        let window = (room >> scale).try_into().unwrap_or(u16::MAX);
        let sequence = to_send.wrapping_sub(unacknowledged as u32);
        let header = Header { from, to, sequence, acknowledgement: expected, window };
        Ok(Self { expected, announced, header })
    }

    /// The header of a segment at the start of both streams, on a socket that has taken and given
    /// so many bytes. This fails with [`io::ErrorKind::ResourceBusy`] while more wait to be read.
    pub fn origin(
        socket: impl AsFd,
        info: &libc::tcp_info,
        taken: u64,
        given: u64,
    ) -> io::Result<Header> {
        let Self { expected, header, .. } = Self::of(&socket, info, taken)?;
        match has_input(&socket) {
            true => Err(io::ErrorKind::ResourceBusy.into()),
            false => Ok(Header { acknowledgement: expected.wrapping_sub(given as u32), ..header }),
        }
    }

    /// Sends a keepalive probe that repeats one acknowledged byte. Every TCP answers that, however
    /// often it comes, and none takes the byte.
    pub fn probe(&self) -> io::Result<()> {
        let sequence = self.header.sequence.wrapping_sub(1);
        tickle::interject(Header { sequence, ..self.header }, &[0])
    }

    /// Acknowledges all that has come. The other end may disregard that part of a probe.
    pub fn acknowledge(&self) -> io::Result<()> {
        tickle::interject(self.header, &[])
    }
}

/// The numbers of the next bytes to receive and to send, on a socket that is under repair.
fn sequences(socket: impl AsFd) -> io::Result<[u32; 2]> {
    let sequence = |queue| {
        set(&socket, TCP_REPAIR_QUEUE, &[queue])?;
        get(&socket, TCP_QUEUE_SEQ).map(|[sequence]| sequence)
    };
    Ok([sequence(QUEUES[0])?, sequence(QUEUES[1])?])
}

impl Drop for Parked {
    fn drop(&mut self) {
        if has_input(&self.0) {
            _ = end_repair(&self.0);
        }
    }
}

/// The kernel also clears `SO_REUSEADDR`. If the node were killed, the connection would then keep
/// its next process from the port for a minute.
fn end_repair(socket: impl AsFd) -> io::Result<()> {
    set(&socket, TCP_REPAIR, &[REPAIR_OFF])?;
    SockRef::from(&socket).set_reuse_address(true)
}

fn has_input(socket: impl AsFd) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open, and the request writes one `int`.
    let result = unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::FIONREAD, &raw mut bytes) };
    result != 0 || bytes > 0
}

fn set(socket: impl AsFd, option: libc::c_int, words: &[u32]) -> io::Result<()> {
    let (socket, len) = (socket.as_fd().as_raw_fd(), size_of_val(words) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the pointer and length describe `words`.
    let result =
        unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, option, words.as_ptr().cast(), len) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn get<const N: usize>(socket: impl AsFd, option: libc::c_int) -> io::Result<[u32; N]> {
    let (socket, mut words) = (socket.as_fd().as_raw_fd(), [0; N]);
    let (place, mut len) = (words.as_mut_ptr().cast(), size_of::<[u32; N]>() as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes of `words`.
    let result =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, option, place, &raw mut len) };
    if result == 0 { Ok(words) } else { Err(io::Error::last_os_error()) }
}
