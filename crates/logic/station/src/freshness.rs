//! Whether the writes on one connection are proved young, by the rule of [`crate::backlog`].

use std::io;
use std::time::Duration;

use crate::backlog::{Age, STATION_TIMEOUT, Stream, Window};
use qgate_types::Instant;

use crate::{Position, Socket, TcpState};

/// TCP waits one second for the answer to its first SYN-ACK, and two for that to its second.
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(3);

/// What dates a connection's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dating {
    /// Their arrival, since no TCP on another machine can have kept them.
    Arrival,
    /// Its own proof, without which they are dropped.
    Own,
    /// Its own proof while that lasts. Then they are undated, and run if its host has one.
    Host,
    /// Nothing. They are undated, and run as over a cable.
    Never,
}

/// Whether a connection may hold commands that its station gave up during a cut.
pub struct Freshness {
    /// Its owner says which applies.
    pub dating: Dating,
    pub(crate) age: Age,
    /// How many segments had come out of order when all was last proved to have been read.
    reordered: u32,
}

impl Freshness {
    /// For a connection whose station has had to wait for the last thing that it was sent, such as
    /// the SYN-ACK. The kernel dates that no earlier than `sent_from`.
    pub fn new(sent_from: Instant, state: &TcpState) -> Self {
        // After a repeat, the kernel can time a handshake only by TCP's timestamps.
        let is_untimed = state.repeats > 0 && state.round_trip.is_zero();
        let handshake = if is_untimed { HANDSHAKE_TIME_MAX } else { state.round_trip };
        let clear_at = sent_from - handshake;
        let age = Age::new(clear_at, state.round_trip_min, STATION_TIMEOUT);
        Self { dating: Dating::Arrival, age, reordered: 0 }
    }

    /// Its own proof.
    pub fn proof(&self) -> &Age {
        &self.age
    }

    /// How long its station waits for an answer.
    pub fn patience(&self) -> Duration {
        self.age.patience()
    }

    /// Takes the `station_timeout_ms` of its station or its controller, and that one's deadline.
    pub fn set_patience(&mut self, stated: Option<Duration>, deadline: Duration) {
        self.age.set_patience(stated.unwrap_or(STATION_TIMEOUT), deadline);
    }

    /// A time before which a write that came then can't have been sent, unless it is undated.
    pub fn earliest_sending(&self, came: Instant) -> Option<Instant> {
        match self.dating {
            Dating::Arrival => Some(came),
            Dating::Never => None,
            Dating::Host if came >= self.age.doubt_at() => None,
            Dating::Own | Dating::Host => Some(self.age.earliest_sending(came)),
        }
    }

    /// Takes over a proof that was made elsewhere.
    pub fn begin_at(&mut self, clear_at: Instant) {
        self.age.restart(clear_at, self.round_trip());
    }

    /// The shortest round trip to its station that is known.
    pub fn round_trip(&self) -> Duration {
        self.age.round_trip()
    }

    /// Takes what another node knew of its station.
    pub(crate) fn resume(&mut self, round_trip: Duration, has_answered: bool) {
        self.age.restart(self.age.clear_at(), round_trip);
        if has_answered {
            self.age.note_answer();
        }
    }

    /// Notes that its station may hold requests back since then, for want of an acknowledgement. They
    /// count as that old until it is shown to hold none.
    pub fn doubt_since(&mut self, now: Instant, since: Instant) {
        self.age.doubt_since(now, since);
    }

    /// Notes that no former holder can draw its segments any longer.
    pub fn end_contest(&mut self) {
        self.age.contest = None;
    }

    /// Whether a segment has been lost since the last proof.
    pub(crate) fn has_lost_segment(&self, state: &TcpState) -> bool {
        state.reordered != self.reordered
    }

    /// Whether it may hold a backlog.
    pub fn is_in_doubt(&self) -> bool {
        self.dating == Dating::Own && self.age.is_draining()
            || self.age.held_since().is_some()
            || self.may_send_elsewhere()
    }

    /// Whether it has just come here by plan, and a probe will soon show that its station knows that.
    pub fn may_send_elsewhere(&self) -> bool {
        self.dating == Dating::Own && self.age.may_send_elsewhere()
    }

    /// Sends a probe out of turn, whose answer acknowledges as much as the station has of the
    /// bytes that were `sent`.
    pub(crate) fn nudge(&mut self, socket: &mut impl Socket, sent: u64) -> io::Result<()> {
        if !self.age.has_room_for_extra_probe() {
            return Ok(());
        }
        let (_, probe) = socket.locate()?;
        self.age.handle_extra_probe(socket.instant(), sent);
        socket.probe(probe, self.age.take_acknowledgement())
    }

    /// Works on the proof, now that so many bytes were `sent`, and says when to go on.
    pub fn prove(
        &mut self,
        now: Instant,
        (socket, state): (&mut impl Socket, &TcpState),
        (sent, window): (u64, Window),
        is_read: impl FnOnce() -> bool,
    ) -> io::Result<Instant> {
        self.age.note_round_trip(state.round_trip_min);
        let (Position { expected, announced }, probe) = socket.locate()?;
        let stream = Stream {
            bare_segments: state.bare_segments,
            expected,
            announced,
            sent,
            acknowledged: state.bytes_acknowledged,
            segments_sent: state.segments_sent,
            heard_at: now - state.since_acknowledged,
            hides_backlog: state.is_small_stack,
            received: state.bytes_received as u32,
            segment_size: window.full_segment(state.segment_size, state.seen_segment_size),
            window,
        };
        let clear_at = self.age.clear_at();
        let step = self.age.look(now, stream, is_read);
        if clear_at < self.age.clear_at() && window.unread_since.is_none() {
            self.reordered = state.reordered;
        }
        if step.probes {
            socket.probe(probe, self.age.take_acknowledgement())?;
        }
        Ok(step.look_at)
    }
}
