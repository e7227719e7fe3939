//! What a session needs of its machine.

use std::io;
use std::time::Duration;

use crate::backlog::Echoes;
use qgate_types::{Carrier, Instant, Now};

/// The node's end of a station's connection. No call blocks.
///
/// Under TLS, all counts of bytes are of the plain text. Over UDP, what was sent counts as
/// acknowledged, and the station as in reach.
pub trait Socket {
    /// All that is needed to send a probe from one [`Position`].
    type Probe;

    /// What it speaks.
    fn carrier(&self) -> &Carrier {
        &Carrier::Tcp
    }

    /// Reads the clock. The process can be paused at any moment, so the turn's time won't always do.
    fn instant(&mut self) -> Instant;

    /// Reads from the socket, which was empty at `empty_at`. A read that leaves room has emptied it.
    fn receive(&mut self, buffer: &mut [u8], empty_at: Now, now: Now) -> io::Result<Received>;

    /// Copies bytes that lie unread, and says how many.
    fn peek(&mut self, buffer: &mut [u8]) -> usize;

    /// Sends as many bytes as the socket takes, and says how many.
    fn send(&mut self, bytes: &[u8]) -> io::Result<usize>;

    /// Has the kernel send the acknowledgement that it's delaying.
    fn acknowledge(&mut self);

    /// The kernel's account of the connection.
    fn state(&mut self) -> TcpState;

    /// How many of the bytes that were sent the station has not acknowledged.
    fn unacknowledged(&mut self) -> u64;

    /// Finds where the stream stands. It fails on a node without privileges.
    fn locate(&mut self) -> io::Result<(Position, Self::Probe)>;

    /// Sends a keepalive that repeats one byte. If it `acknowledges`, a bare ACK goes first.
    fn probe(&mut self, probe: Self::Probe, acknowledges: bool) -> io::Result<()>;
}

/// What one read brought.
#[derive(Clone, Copy, Debug)]
pub struct Received {
    /// How many bytes were read; none means that the station has closed its side.
    pub len: usize,
    /// The last of those bytes arrived no earlier than this.
    pub last_byte: Instant,
    /// When they did, for the record: all of them had come by then.
    pub time: Now,
}

/// Two sequence numbers of the station's stream.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position {
    /// That of the next byte to receive.
    pub expected: u32,
    /// The highest that a segment has had.
    pub announced: u32,
}

/// The parts of Linux's `TCP_INFO` that a session goes by.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpState {
    /// Neither end has begun to close.
    pub is_established: bool,
    /// The station has no timestamps, selective acknowledgements or window scaling.
    pub is_small_stack: bool,
    /// The smoothed round trip, which includes delayed acknowledgements.
    pub round_trip: Duration,
    /// The shortest one that was measured, or zero.
    pub round_trip_min: Duration,
    /// How long ago data was last sent.
    pub since_sent: Duration,
    /// How long ago data last came.
    pub since_received: Duration,
    /// How long ago an acknowledgement last came.
    pub since_acknowledged: Duration,
    /// For how long in all it has had bytes that weren't acknowledged.
    pub busy: Duration,
    /// Whether any data has come.
    pub has_received: bool,
    /// How many bytes have.
    pub bytes_received: u64,
    /// How many fill one of the node's own segments, or zero.
    pub segment_size: u32,
    /// How many the station's larger segments have held of late.
    pub seen_segment_size: u32,
    /// How many segments have come ahead of an earlier one.
    pub reordered: u32,
    /// Whether a segment that was sent awaits its acknowledgement.
    pub has_in_flight: bool,
    /// How many segments without data have come.
    pub bare_segments: u32,
    /// How many segments with data have left, repeats included.
    pub segments_sent: u32,
    /// How many bytes the station has acknowledged.
    pub bytes_acknowledged: u64,
    /// How many segments the kernel has sent again.
    pub repeats: u32,
}

impl TcpState {
    pub(crate) fn echoes(&self) -> Echoes {
        Echoes { bare_segments: self.bare_segments, bytes_acked: self.bytes_acknowledged }
    }
}
