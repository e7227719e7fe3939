//! One socket's bytes: how far they have got, the fence's deadline for them, and which are void.

use std::io;
use std::ops::Range;
use std::time::Duration;

use qgate_types::{Instant, Timing};

use crate::line::sockets::{Guard, SocketId, SocketPath, Sockets};
use crate::line::timing::ACK_POLL;

/// A fence that lets bytes pass for this much longer isn't moved. A sender is seldom stalled for
/// so long between its clock check and its `send`.
const FENCE_SLACK: Duration = ACK_POLL.saturating_mul(10);

/// A part of the stream from the device that the line will throw away as it reads it. Only that
/// decision makes one, and there is no filler without one, so no invented byte is ever passed on.
#[derive(Debug)]
pub struct Void(Range<u64>);

impl Void {
    /// Its place in the stream.
    pub fn bytes(&self) -> Range<u64> {
        self.0.clone()
    }
}

/// Positions count the bytes given to the socket since it opened.
pub(crate) struct SocketStream {
    pub(crate) socket: SocketId,
    pub(crate) path: SocketPath,
    /// The end of what the socket has taken.
    pub(crate) written: u64,
    /// The end of what the device is known to have received.
    pub(crate) acknowledged: u64,
    /// The end of what has been read from the socket, and of the last [`Void`].
    read: u64,
    void_until: u64,
    /// The shortest round trip so far. A later one may include the device's time to answer.
    round_trip: Duration,
    /// Payload passes the fence surely until the first, and never from the second.
    passes_until: Instant,
    fenced_from: Instant,
}

impl SocketStream {
    pub(crate) fn new(socket: SocketId, path: SocketPath) -> Self {
        Self {
            socket,
            path,
            written: 0,
            acknowledged: 0,
            read: 0,
            void_until: 0,
            round_trip: Duration::MAX,
            passes_until: Instant::NEVER,
            fenced_from: Instant::NEVER,
        }
    }

    /// How much sooner than its deadline a write must leave to arrive in time. Once the device is
    /// known to be near, the kernel isn't asked again.
    pub(crate) fn head_start(&mut self, sockets: &dyn Sockets, timing: &Timing) -> Duration {
        if !timing.head_start(self.round_trip).is_zero() {
            self.round_trip = self.round_trip.min(sockets.least_round_trip(self.socket));
        }
        timing.head_start(self.round_trip)
    }

    /// Sends all of `bytes` in one call. After an error the socket must be closed.
    pub(crate) fn send(
        &mut self,
        now: Instant,
        sockets: &mut dyn Sockets,
        bytes: &[u8],
    ) -> io::Result<()> {
        let taken = sockets.send(now, self.socket, bytes)?;
        self.written += taken as u64;
        if taken == bytes.len() { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }

    /// Reads into the spare capacity of `input`, and leaves out what is void. Returns how many
    /// bytes the socket gave.
    pub(crate) fn receive(
        &mut self,
        now: Instant,
        sockets: &mut dyn Sockets,
        input: &mut Vec<u8>,
    ) -> io::Result<usize> {
        let start = input.len();
        let len = sockets.receive(now, self.socket, input)?;
        // They may be the device's own bytes, or filler, or some of each.
        if self.awaits_filler() {
            input.drain(start..start + len.min((self.void_until - self.read) as usize));
        }
        self.read += len as u64;
        Ok(len)
    }

    /// The end of what has been read or made void, in the stream from the device.
    pub(crate) fn received(&self) -> u64 {
        self.read.max(self.void_until)
    }

    /// Gives up all that has yet to be read before `end`.
    pub(crate) fn make_void(&mut self, end: u64) -> Void {
        assert!(end > self.received(), "only what is missing is given up");
        self.void_until = end;
        Void(self.read..end)
    }

    pub(crate) fn awaits_filler(&self) -> bool {
        self.read < self.void_until
    }

    /// Asks the kernel how much the device has acknowledged, unless that is everything.
    pub(crate) fn refresh_acknowledged(&mut self, sockets: &dyn Sockets) {
        if self.acknowledged < self.written {
            let missing = sockets.unacknowledged_bytes(self.socket);
            self.acknowledged = self.acknowledged.max(self.written.saturating_sub(missing));
        }
    }

    /// The end of what has left the socket so far.
    pub(crate) fn departed(&self, sockets: &dyn Sockets) -> u64 {
        self.written.saturating_sub(sockets.unsent_bytes(self.socket))
    }

    /// Has the fence stop all payload by `limit`, the earliest deadline of an unacknowledged write.
    ///
    /// The fence covers every byte in the socket, so it must never be later than `limit`. It may be
    /// earlier, and one with time to spare is left alone: on a busy line that saves most calls.
    pub(crate) fn fence_by(
        &mut self,
        sockets: &mut dyn Sockets,
        limit: Instant,
        now: Instant,
    ) -> io::Result<()> {
        let has_time = now + FENCE_SLACK < self.passes_until;
        // A mark expires early by a share of the time that was left when it was made.
        let is_exact = self.fenced_from == limit
            && self.fence_due_at(limit) == Instant::NEVER
            && (limit <= now || limit - limit.since(now) / 2 <= self.passes_until);
        let serves = self.fenced_from <= limit && (has_time || is_exact);
        if self.path.guard == Guard::Fence && !serves {
            self.passes_until = sockets.fence(self.socket, limit)?;
            self.fenced_from = limit;
        }
        Ok(())
    }

    /// Whether the fence, as it stands, may stop payload at this time.
    pub(crate) fn may_stop(&self, at: Instant) -> bool {
        at >= self.passes_until
    }

    /// When to call [`Self::fence_by`] again, so that the fence stops nothing long before `limit`.
    pub(crate) fn fence_due_at(&self, limit: Instant) -> Instant {
        let is_early = self.fenced_from < limit || self.passes_until + FENCE_SLACK / 2 < limit;
        if is_early { self.passes_until - FENCE_SLACK / 2 } else { Instant::NEVER }
    }

    /// Lets no more payload leave, and says whether that is certain.
    pub(crate) fn shut(&mut self, sockets: &mut dyn Sockets, now: Instant) -> bool {
        self.path.guard == Guard::Fence && sockets.fence(self.socket, now).is_ok()
    }
}
