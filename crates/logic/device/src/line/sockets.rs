//! What a line needs from the kernel.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use qgate_config::Controller;
use qgate_types::{Instant, SocketState};

use crate::line::stream::Void;

/// The TCP sockets from this node to one controller. No method blocks.
///
/// When a socket has news, whether its handshake, bytes or its end, their owner tells the device
/// with [`Device::handle_ready`](crate::Device::handle_ready).
pub trait Sockets {
    /// The time at this very moment. The caller's reading may be from before a pause.
    fn now(&self) -> Instant;

    /// Applies to all later calls of [`Self::dial`]. No socket is open at this point.
    fn configure(&mut self, settings: &Controller);

    /// Takes the controller's new `timeout_ms`, though sockets are open.
    fn set_timeout(&mut self, _: Duration) {}

    /// What the controller's host name was last found to stand for.
    fn look_up(&self) -> Lookup {
        Lookup::Needless
    }

    /// Has that name stand for this address, until the next [`Self::configure`].
    fn set_destination(&mut self, _: IpAddr) {}

    /// Starts a handshake on a socket that is closed.
    fn dial(&mut self, socket: SocketId, dial: Dial) -> Result<SocketPath, DialError>;

    /// Whether the handshake is over, or why it failed.
    fn is_established(&mut self, socket: SocketId) -> io::Result<bool>;

    /// Whether the socket's [`SocketPath`] is still the way to the controller.
    fn is_current(&self, socket: SocketId) -> bool;

    /// The shortest round trip that TCP has seen of late, starting with its handshake.
    fn least_round_trip(&self, socket: SocketId) -> Duration;

    /// Lets no payload leave from `limit` on, not even a retransmission. [`Instant::NEVER`] lifts
    /// that. Returns the time, no later than `limit`, until which payload is sure to pass.
    fn fence(&mut self, socket: SocketId, limit: Instant) -> io::Result<Instant>;

    /// Takes some of `bytes` for sending, and says how many. The caller has just read `now`.
    fn send(&mut self, now: Instant, socket: SocketId, bytes: &[u8]) -> io::Result<usize>;

    /// When the kernel got the last bytes that were taken for sending, once it has.
    fn sent_at(&self, socket: SocketId) -> Option<Instant>;

    /// Says that the next send has a write. The kernel times it, for [`Self::time_to_acknowledge`].
    fn time_next_send(&mut self, _: SocketId) {}

    /// For how long bytes have awaited an acknowledgement since the last send that was timed, at
    /// least and at most. The kernel knows that even if this process was paused.
    fn time_to_acknowledge(&self, _: SocketId) -> Option<Range<Duration>> {
        None
    }

    /// Reads into the spare capacity of `input`. Zero bytes are the end of the stream.
    fn receive(&mut self, now: Instant, socket: SocketId, input: &mut Vec<u8>)
    -> io::Result<usize>;

    /// Sends the acknowledgement that the kernel is delaying.
    fn acknowledge(&mut self, socket: SocketId) -> io::Result<()>;

    /// Has the controller's TCP say again what it has received, and says whether it could be asked.
    fn ask_for_acknowledgement(&mut self, _: SocketId) -> bool {
        false
    }

    /// Keeps the kernel from taking an idle controller for lost. Says how soon to do so again, if ever.
    fn tend(&mut self, _: SocketId) -> Option<Duration> {
        None
    }

    /// Whether the socket's way can lose packets, and [`Self::interject`] may work on it.
    fn can_interject(&self, _: SocketId) -> bool {
        false
    }

    /// Sends a segment beside the kernel's. From then on, each of the device's segments is news of
    /// the socket, for [`Self::overhear`]. After [`io::ErrorKind::Unsupported`], no try will work.
    fn interject(&mut self, _: SocketId, _: Segment<'_>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// The next of those segments.
    fn overhear(&mut self, _: SocketId) -> Option<Overheard> {
        None
    }

    /// Takes no more note of them.
    fn stop_overhearing(&mut self, _: SocketId) {}

    /// How many of the bytes taken for sending the controller has not acknowledged.
    fn unacknowledged_bytes(&self, socket: SocketId) -> u64;

    /// How many of the bytes taken for sending have never left the socket.
    fn unsent_bytes(&self, socket: SocketId) -> u64;

    /// Tells the device that no more requests will come. The socket can still be read.
    fn half_close(&mut self, socket: SocketId) -> io::Result<()>;

    /// Closes it as a station would, since some servers die of a reset. TCP may still repeat what is
    /// unacknowledged, and the port may stay taken until the controller has answered.
    fn finish(&mut self, socket: SocketId, _: Parting) {
        self.close(socket);
    }

    /// Resets the connections that the controller has left half open after a [patient](Parting::Patient)
    /// close. Says when the next is due.
    fn sweep(&mut self) -> Instant {
        Instant::NEVER
    }

    /// Resets the connection. What it has not sent is never sent.
    fn close(&mut self, socket: SocketId);

    /// Has the socket's [`Self::close`] tell the device nothing.
    fn silence(&mut self, socket: SocketId);

    /// Describes a connection from the cell's shared address to another node, and [silences](Self::silence)
    /// it. This fails if the kernel has bytes or an end that haven't been read.
    fn park(&mut self, _: SocketId) -> io::Result<SocketState> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Opens a closed socket on the connection from `source` that another node has parked, and sends
    /// nothing. Both its streams count from here.
    fn adopt(
        &mut self,
        _: SocketId,
        _source: SocketAddr,
        _: &SocketState,
        _round_trip: Duration,
    ) -> Result<SocketPath, DialError> {
        Err(DialError::Failed(io::ErrorKind::Unsupported.into()))
    }

    /// Resets a parked connection that nobody adopts.
    fn reset_parked(&mut self, _source: SocketAddr, _: &SocketState) {}
}

/// How an ordinary close goes on, once the controller's TCP has taken the end of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parting {
    /// Its program gets a second to close the other half. Some never do, and only a reset frees their socket.
    Patient,
    /// A reset follows, which frees the slot of a program that hangs, and this machine's port.
    Brisk,
}

/// What is known of a controller's host name.
#[derive(Clone, Debug)]
pub enum Lookup {
    /// It's listed by its address.
    Needless,
    /// The name has never resolved.
    Pending,
    /// It has.
    Done(Resolution),
}

/// A name server's last answer.
#[derive(Clone, Debug)]
pub struct Resolution {
    /// The address that this node would use. It moves on while connecting fails.
    pub chosen: IpAddr,
    /// All the name's addresses.
    pub listed: Vec<IpAddr>,
    /// How long ago the question was asked.
    pub age: Duration,
}

/// A segment that repairs a loss. Its numbers are places in the stream to the device.
#[derive(Debug)]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Segment<'a> {
    /// One byte from before what is `acknowledged`. No TCP takes it, and every TCP answers it.
    Question { acknowledged: u64 },
    /// Bytes that have left the socket before. The socket's fence stops them like its own.
    Copy { start: u64, bytes: &'a [u8] },
    /// A duplicate acknowledgement, behind all that has `departed`.
    Complaint { departed: u64 },
    /// Bytes for this node's own socket, in the place of some that the device has sent.
    Filler { acknowledged: u64, void: Void },
}

/// What the header of a device's segment says.
#[derive(Clone, Debug)]
pub struct Overheard {
    /// Its place in the stream from the device.
    pub bytes: Range<u64>,
    /// How much the device had received.
    pub acknowledged: u64,
}

/// One of a line's sockets. The number is below [`Self::COUNT_MAX`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SocketId(pub usize);

impl SocketId {
    /// The most sockets that a line has.
    pub const COUNT_MAX: usize = 64;
    /// The one connection that carries writes.
    pub const WRITES: Self = Self(0);
    /// Tests the path while a request goes unacknowledged.
    pub(crate) const PING: Self = Self(1);
    /// Carries the polls that must not feed a watchdog.
    pub(crate) const ONLOOKERS: Self = Self(2);
    /// The first of the connections that carry a slow controller's polls.
    pub(crate) const POLLS: Self = Self(3);
}

/// How to make a handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dial {
    /// The address and port to come from, unless the kernel may choose.
    pub source: Option<SocketAddr>,
    /// Whether that is the cell's shared address, which no interface of this machine need have.
    pub is_shared: bool,
    /// Whether to hold back the handshake's last segment. The device then answers as usual, but
    /// doesn't get a new client, for which it might evict another.
    pub is_ping: bool,
}

/// The way that a socket takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SocketPath {
    /// The socket's own address and port.
    pub source: SocketAddr,
    /// What keeps its bytes from leaving late.
    pub guard: Guard,
    /// How soon TCP repeats a lost segment, if that is within milliseconds.
    pub retransmit_after: Option<Duration>,
}

/// What keeps a socket's bytes from leaving late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// The fence does.
    Fence,
    /// Loopback loses nothing, so it repeats nothing.
    Loopback,
    /// Only a reset does.
    None,
}

/// Why there is no connection, worded to follow the controller's name.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum DialError {
    #[error("its name doesn't resolve: {0}; check address")]
    Unresolved(io::Error),
    #[error("there is no route to it; check address and this node's cable")]
    NoRoute,
    #[error("it gets no traffic while the fence is down: {0}")]
    FenceDown(String),
    #[error("this node can't connect to it from {0}: {1}")]
    SourceUnavailable(SocketAddr, io::Error),
    #[error(
        "connecting fails: {}; check its address, its cable, and that it has a connection free",
        without_number(.0)
    )]
    Failed(#[from] io::Error),
}

/// The kernel's reason, as an operator should see it.
fn without_number(error: &io::Error) -> String {
    error.to_string().split(" (os error").take(1).collect::<String>().to_lowercase()
}
