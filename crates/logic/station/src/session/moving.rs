//! A session's move to another node.
//!
//! The old node calls [`Session::hold`] in place of reading, until no request is open, and then takes
//! a [`Snapshot`]. The new node resumes from that, and reads the requests that were held.

use std::io;
use std::ops::Range;
use std::time::Duration;

use qgate_types::{CARRIED_BYTES_MAX, Instant, Now, Snapshot};
use serde::{Deserialize, Serialize};

use super::Session;
use crate::Socket;
use crate::input::SavedInput;
use crate::presence::Presence;
use crate::ring::Ring;

/// Nodes share no clock, so each snapshot is taken at this time. Nothing older than a second matters.
const SAVED_AT: Instant = Instant(1_000_000_000);

/// The contents of a [`Snapshot`], on a clock that reads [`SAVED_AT`].
#[derive(Serialize, Deserialize)]
struct Saved {
    input: SavedInput,
    ring: Ring,
    has_written: bool,
    lacks_reply: bool,
    /// For how long the station has not been shown to be in reach.
    silence: Duration,
    round_trip: Duration,
    answers_probes: bool,
    age: Duration,
}

impl Session {
    /// Takes what has come, and notes its time, but hands on no request.
    pub fn hold(&mut self, now: Now, socket: &mut impl Socket) -> io::Result<()> {
        self.input.hold(now, socket)
    }

    /// When the first request came that it holds.
    pub fn held_since(&self) -> Option<Instant> {
        self.input.held_since()
    }

    /// The same for the first that may be a write. `is_poll` judges a PDU.
    pub fn holds_write_since(&self, is_poll: impl Fn(&[u8]) -> bool) -> Option<Instant> {
        self.input.urgent_since(self.settings.layouts(), is_poll)
    }

    /// Has the next reads hand on what it holds.
    pub fn release(&mut self) {
        if self.held_since().is_some() {
            self.input.look_again();
        }
    }

    /// Whether every request that it has handed on has ended, and its reply has left.
    pub fn is_quiet(&self) -> bool {
        self.outstanding == 0 && self.replies.is_empty()
    }

    /// Whether a close would cost it no write's answer.
    pub fn awaits_only_polls(&self) -> bool {
        self.replies.is_empty() && !self.replies.deliveries.has_awaited()
    }

    /// Whether another node could carry it on, once it's [quiet](Self::is_quiet).
    pub fn can_move(&self, socket: &mut impl Socket) -> bool {
        !self.is_broken()
            && !self.freshness.is_in_doubt()
            && !self.has_ended()
            && socket.unacknowledged() <= CARRIED_BYTES_MAX as u64
    }

    /// Gives up all that a quiet session knows, and the requests that it holds.
    pub fn snapshot(&mut self, now: Instant, socket: &mut impl Socket) -> Snapshot {
        assert!(self.is_quiet());
        let saved = Saved {
            input: self.input.save(now, SAVED_AT),
            ring: self.replies.ring.moved(now, SAVED_AT),
            age: now.since(self.opened_at),
            has_written: self.has_written,
            lacks_reply: self.replies.deliveries.lacks_reply(),
            silence: self.presence.silence(now, socket),
            round_trip: self.freshness.round_trip(),
            answers_probes: self.freshness.proof().has_answered(),
        };
        Snapshot(postcard::to_stdvec(&saved).expect("it holds only numbers and lists").into())
    }

    /// Whether its station has [reset](Self::handle_reset) it.
    pub fn is_reset(&self) -> bool {
        self.replies.deliveries.reset.is_some()
    }

    /// Gives up what it has held since its snapshot, with a time before the first of it came.
    pub fn take_stragglers(&mut self) -> (Instant, Vec<u8>) {
        self.input.take_held()
    }

    /// Carries on, before the first read, from a snapshot that was taken no earlier than `at`. The
    /// socket has begun with so many `unacknowledged` bytes.
    pub fn resume(
        &mut self,
        now: Now,
        (at, snapshot): (Instant, &Snapshot),
        unacknowledged: usize,
    ) -> io::Result<()> {
        let saved = postcard::from_bytes(&snapshot.0).ok().filter(|it: &Saved| it.input.is_sound());
        let saved = saved.ok_or(io::ErrorKind::InvalidData)?;
        self.input.restore(now, saved.input, SAVED_AT, at);
        (self.has_written, self.replies.sent) = (saved.has_written, unacknowledged as u64);
        self.replies.ring = saved.ring.moved(SAVED_AT, at);
        self.replies.deliveries.resume(saved.lacks_reply);
        self.freshness.resume(saved.round_trip, saved.answers_probes);
        self.opened_at = at - saved.age;
        self.presence = Presence::resumed(at - saved.silence);
        Ok(())
    }

    /// Notes that its station now sends here. The acknowledgement of its last replies may have gone to
    /// the former node, and a late one would pass for a long round trip.
    pub fn handle_arrived(&mut self, socket: &mut impl Socket) {
        if socket.unacknowledged() > 0 {
            _ = self.freshness.nudge(socket, self.replies.sent);
        }
    }

    /// Notes that these `bytes` of its socket reached the former node, no earlier than `at`. Says whether
    /// it has just been resumed, without which they aren't its own. It fails if earlier ones are missing.
    pub fn expect_stragglers(&mut self, bytes: Range<u64>, at: Now) -> io::Result<bool> {
        self.input.expect_stragglers(bytes, at)
    }
}
