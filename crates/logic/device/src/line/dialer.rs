//! Makes handshakes, quickly at first and then more patiently, and chooses where they come from.
//!
//! A reset can be lost. The device then keeps a half-open connection, which takes one of its few
//! slots and would still accept a write that lies in the network. A device can hold only one
//! connection for one source address and port, so a handshake from the same port ends the old one
//! (RFC 9293, section 3.5.1), and its success proves that.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use qgate_types::Instant;

use crate::line::sockets::{Dial, DialError, SocketId, SocketPath, Sockets};
use crate::line::timing::{HANDSHAKE_WAIT_MAX, PORT_RELEASE, REACTION_MAX, REDIAL_GAP_MIN};

/// An old port is given up once this many pings from other ports have fared better.
const MISSES_MAX: u8 = 2;

/// Makes one attempt at a time.
pub(crate) struct Dialer {
    pub(crate) socket: SocketId,
    attempt: Option<Attempt>,
    /// When the attempt is given up, or else when the next one starts.
    due_at: Instant,
    /// Attempts since the last that reached its goal or was refused.
    tries: u32,
    /// The start of the present run of failures.
    pub(crate) failing_since: Option<Instant>,
    half_open: Option<HalfOpen>,
}

/// What a handshake is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Goal {
    /// A connection, from the cell's shared address and port if that is given.
    Connect(Option<SocketAddr>),
    /// Only the device's answer.
    Ping,
}

/// How an attempt ended well.
pub(crate) struct Handshake {
    pub(crate) began_at: Instant,
    pub(crate) path: SocketPath,
    pub(crate) end: End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum End {
    /// The socket is open.
    Connected,
    /// The device accepted a ping, and the socket is closed again.
    Accepted,
    /// The device refused a ping, which shows no less that the path works.
    Refused,
}

struct Attempt {
    goal: Goal,
    dial: Dial,
    began_at: Instant,
    path: SocketPath,
}

/// A connection that we reset.
#[derive(Clone, Copy)]
struct HalfOpen {
    source: SocketAddr,
    /// Whether the reset was probably lost, so that clearing it is worth a ping of its own.
    is_likely: bool,
    misses: u8,
}

impl Dialer {
    pub(crate) fn new(socket: SocketId) -> Self {
        let due_at = Instant::default();
        Self { socket, attempt: None, due_at, tries: 0, failing_since: None, half_open: None }
    }

    /// Takes the next step towards `goal`. Most attempts are given up after `wait`.
    pub(crate) fn advance(
        &mut self,
        now: Instant,
        sockets: &mut dyn Sockets,
        goal: Goal,
        wait: Duration,
    ) -> Result<Option<Handshake>, DialError> {
        if self.attempt.as_ref().is_some_and(|attempt| attempt.goal != goal) {
            self.restart(sockets);
        }
        let result = self.try_advance(now, sockets, goal, wait);
        if result.is_err() {
            self.restart(sockets);
            self.back_off(now);
        }
        if matches!(result, Err(DialError::SourceUnavailable(..))) {
            self.due_at = self.due_at.max(now + PORT_RELEASE);
        }
        result
    }

    /// Sets the time of the next attempt after a failure.
    ///
    /// The pause is a sixteenth of the outage so far, which is then all that it adds to it.
    pub(crate) fn back_off(&mut self, now: Instant) {
        let outage = now.since(*self.failing_since.get_or_insert(now));
        self.due_at = now + (outage / 16).clamp(REDIAL_GAP_MIN, REACTION_MAX);
    }

    /// Forgets past failures, and any attempt under way.
    pub(crate) fn reset(&mut self, sockets: &mut dyn Sockets) {
        self.restart(sockets);
        (self.tries, self.failing_since) = (0, None);
    }

    /// Has the next attempt come from `source`, whose connection has just been closed.
    pub(crate) fn reuse(&mut self, source: SocketAddr, is_likely_half_open: bool) {
        if is_likely_half_open || !self.suspects_half_open() {
            self.half_open = Some(HalfOpen { source, is_likely: is_likely_half_open, misses: 0 });
        }
    }

    pub(crate) fn suspects_half_open(&self) -> bool {
        self.half_open.is_some_and(|it| it.is_likely)
    }

    pub(crate) fn due_at(&self) -> Instant {
        self.due_at
    }

    fn restart(&mut self, sockets: &mut dyn Sockets) {
        if self.attempt.take().is_some() {
            sockets.close(self.socket);
        }
        self.due_at = Instant::default();
    }

    fn try_advance(
        &mut self,
        now: Instant,
        sockets: &mut dyn Sockets,
        goal: Goal,
        wait: Duration,
    ) -> Result<Option<Handshake>, DialError> {
        if self.attempt.is_none() && now >= self.due_at {
            self.start(now, sockets, goal, wait)?;
        }
        let Some(Attempt { dial, began_at, path, .. }) = self.attempt else { return Ok(None) };
        let end = match sockets.is_established(self.socket) {
            Ok(true) if dial.is_ping => End::Accepted,
            Ok(true) => End::Connected,
            Ok(false) if now < self.due_at => return Ok(None),
            Ok(false) => return Err(DialError::Failed(ErrorKind::TimedOut.into())),
            Err(error) if error.kind() != ErrorKind::ConnectionRefused => return Err(error.into()),
            Err(_) if dial.is_ping => End::Refused,
            Err(error) => {
                self.tries = 0;
                return Err(error.into());
            }
        };
        if end == End::Connected {
            self.attempt = None;
        }
        self.restart(sockets);
        self.half_open.take_if(|old| {
            old.misses += u8::from(dial.source.is_none());
            old.source == path.source || old.misses >= MISSES_MAX
        });
        if self.half_open.is_none() || end == End::Connected {
            self.tries = 0;
        }
        Ok(Some(Handshake { began_at, path, end }))
    }

    fn start(
        &mut self,
        now: Instant,
        sockets: &mut dyn Sockets,
        goal: Goal,
        wait: Duration,
    ) -> Result<(), DialError> {
        self.tries = self.tries.wrapping_add(1);
        let dial = self.plan(goal);
        let path = sockets.dial(self.socket, dial)?;
        self.attempt = Some(Attempt { goal, dial, began_at: now, path });
        // Most waits are short, so a mended path is found soon. Every second one is twice as long,
        // every fourth four times, and so on, which gives a distant device its time too.
        self.due_at =
            now + (wait * (1 << self.tries.trailing_zeros().min(6))).min(HANDSHAKE_WAIT_MAX);
        Ok(())
    }

    fn plan(&self, goal: Goal) -> Dial {
        let old = self.half_open.map(|it| it.source);
        let (source, is_ping) = match goal {
            Goal::Connect(shared @ Some(_)) if !self.suspects_half_open() => (shared, false),
            // A device or a firewall may ignore the old port, which only another port can show.
            _ if old.is_some() && self.tries % 4 == 3 => (None, true),
            Goal::Connect(None) => (old, false),
            Goal::Connect(Some(_)) | Goal::Ping => (old, true),
        };
        Dial { source, is_shared: source.is_some() && goal == Goal::Connect(source), is_ping }
    }
}
