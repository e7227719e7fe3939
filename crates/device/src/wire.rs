//! One socket to a controller: the deadline in its mark, and how far its bytes have got.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use qgate_cell::{Instant, Timing};
use qgate_fence::{Mark, Route};
use rustix::buffer::spare_capacity;
use rustix::net::RecvFlags;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::sys;

/// A TCP connection that resets, and never lingers, when it is dropped or its process dies.
///
/// Positions count the bytes given to the socket since it opened.
pub(crate) struct Wire {
    pub(crate) stream: TcpStream,
    pub(crate) device: SocketAddr,
    pub(crate) route: Route,
    /// Whether TCP repeats a request within milliseconds. A live device acknowledges that at once.
    pub(crate) retransmits_early: bool,
    /// The end of what the socket has taken.
    pub(crate) written: u64,
    /// The end of what the device is known to have received.
    pub(crate) acknowledged: u64,
    /// The shortest round trip so far. A later one may include the device's time to answer.
    round_trip: Duration,
    /// The deadline in the socket's mark, or [`Instant::NEVER`].
    mark: Instant,
}

impl Wire {
    /// Starts connecting.
    pub(crate) fn dial(address: SocketAddr, route: Route, timeout: Duration) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_priority(PRIORITY_INTERACTIVE)?;
        // These notice a pulled cable on an idle line, and end the socket of a paused process
        // before its mark can wrap around.
        let keepalive = TcpKeepalive::new().with_time(IDLE_CHECK).with_interval(IDLE_CHECK / 2);
        socket.set_tcp_keepalive(&keepalive)?;
        socket.set_tcp_user_timeout(Some(timeout + 2 * IDLE_CHECK))?;
        let mut retransmits_early = false;
        if let Route::Fenced(interface) = route {
            socket.bind_device_by_index_v4(Some(interface))?; // On Linux this serves IPv6 too.
            retransmits_early = sys::retransmit_after(&socket, RETRANSMIT_AFTER);
        }
        let stream = connect(socket, address)?;
        Ok(Self {
            stream,
            device: address,
            route,
            retransmits_early,
            written: 0,
            acknowledged: 0,
            round_trip: Duration::MAX,
            mark: Instant::NEVER,
        })
    }

    pub(crate) fn is_fenced(&self) -> bool {
        matches!(self.route, Route::Fenced(_) | Route::FencedLoopback)
    }

    /// How much sooner than its deadline a write must leave to arrive in time. Once the device is
    /// known to be near, the kernel isn't asked again.
    pub(crate) fn head_start(&mut self, timing: &Timing) -> Duration {
        if !timing.head_start(self.round_trip).is_zero() {
            self.round_trip = self.round_trip.min(sys::least_round_trip(&self.stream));
        }
        timing.head_start(self.round_trip)
    }

    /// Sends all of `bytes` in one call. After an error the socket must be dropped.
    pub(crate) fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        let taken = self.stream.write(bytes)?;
        self.written += taken as u64;
        if taken == bytes.len() { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }

    /// Reads into the spare capacity of `input`.
    pub(crate) fn receive(&mut self, input: &mut Vec<u8>) -> io::Result<usize> {
        Ok(rustix::net::recv(&self.stream, spare_capacity(input), RecvFlags::empty())?.0)
    }

    /// Acknowledges at once. A device may be holding back the rest of a frame until we do.
    pub(crate) fn acknowledge_now(&self) -> io::Result<()> {
        SockRef::from(&self.stream).set_tcp_quickack(true)
    }

    /// Asks the kernel how much the device has acknowledged.
    pub(crate) fn refresh_acknowledged(&mut self) {
        let acknowledged = self.written.saturating_sub(sys::unacknowledged_bytes(&self.stream));
        self.acknowledged = self.acknowledged.max(acknowledged);
    }

    /// Whether the device has yet to acknowledge something.
    pub(crate) fn is_unacknowledged(&self) -> bool {
        sys::unacknowledged_bytes(&self.stream) > 0
    }

    /// The end of what has left the socket so far.
    pub(crate) fn departed(&self) -> u64 {
        self.written.saturating_sub(sys::unsent_bytes(&self.stream))
    }

    /// Has the fence stop all payload by `limit`, the earliest deadline of an unacknowledged write.
    ///
    /// The mark covers every byte in the socket, so it must never be later than `limit`. It may be
    /// earlier, and one with time to spare is left alone: on a busy line that saves most calls.
    pub(crate) fn fence_by(&mut self, limit: Instant, now: Instant) -> io::Result<()> {
        let serves = self.mark == limit || (now + MARK_REUSE_MIN..limit).contains(&self.mark);
        if self.is_fenced() && !serves {
            let mark = if limit == Instant::NEVER { Mark::NONE } else { Mark::until(limit.0) };
            SockRef::from(&self.stream).set_mark(mark.bits())?;
            self.mark = limit;
        }
        Ok(())
    }

    /// When to call [`Self::fence_by`] again, so that a mark before `limit` stops nothing early.
    pub(crate) fn mark_due_at(&self, limit: Instant) -> Instant {
        if self.mark < limit { self.mark - MARK_REUSE_MIN / 2 } else { Instant::NEVER }
    }
}

/// Starts a handshake without blocking. The connection resets when it is dropped.
pub(crate) fn connect(socket: Socket, address: SocketAddr) -> io::Result<TcpStream> {
    socket.set_nonblocking(true)?;
    socket.set_linger(Some(Duration::ZERO))?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

/// Whether the handshake is over, or why it failed.
pub(crate) fn is_established(stream: &TcpStream) -> io::Result<bool> {
    let peer = stream.peer_addr();
    stream.take_error()?.map_or(Ok(()), Err)?;
    let Ok(peer) = peer else { return Ok(false) };
    // Retries at a closed port of this machine can draw that very port, and connect to themselves.
    match peer == stream.local_addr()? {
        true => Err(io::ErrorKind::ConnectionRefused.into()),
        false => Ok(true),
    }
}

/// `TC_PRIO_INTERACTIVE`: the first band of `pfifo_fast`, `prio` and `fq`.
const PRIORITY_INTERACTIVE: u32 = 6;
const IDLE_CHECK: Duration = Duration::from_secs(2);
/// Gives a lost request two more chances inside the default deadline.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(8);
/// A sender that is stalled for this long between its clock check and its `send` is rare.
const MARK_REUSE_MIN: Duration = Duration::from_millis(20);
