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

use crate::line::pace::{AFTER_CONNECTION, AFTER_REFUSAL, Need, Pace};
use crate::line::sockets::{Dial, DialError, Parting, SocketId, SocketPath, Sockets};
use crate::line::timing::{
    ACK_DELAY_USUAL, HANDSHAKE_WAIT_MAX, PORT_RELEASE, REACTION_MAX, REDIAL_GAP_MIN,
};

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
    pace: Option<Pace>,
    pub(crate) need: Need,
    /// Until then the shared port may still be waiting for the device to take its last close.
    closing_until: Instant,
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

/// A connection that we ended.
#[derive(Clone, Copy)]
struct HalfOpen {
    source: SocketAddr,
    /// Whether the reset was probably lost, so that clearing it is worth a ping of its own.
    is_likely: bool,
    /// After an ordinary close the port is left alone, unless the device turns others away.
    was_reset: bool,
    misses: u8,
}

impl Dialer {
    pub(crate) fn new(socket: SocketId) -> Self {
        let (attempt, due_at, tries, failing_since, half_open, pace, need, closing_until) =
            Default::default();
        Self { socket, attempt, due_at, tries, failing_since, half_open, pace, need, closing_until }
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
        if matches!(result, Err(DialError::SourceUnavailable(..))) && now < self.closing_until {
            (self.tries, self.due_at) = (0, now + REDIAL_GAP_MIN);
            return Ok(None);
        }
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

    /// Notes that a connection has failed before it had served anything.
    pub(crate) fn note_turned_away(&mut self, now: Instant) {
        self.pace = Some(Pace::after(self.pace, now, AFTER_CONNECTION));
    }

    /// Notes that the device has served a connection, or that the next comes from another address.
    pub(crate) fn forget_pace(&mut self) {
        self.pace = None;
    }

    /// Notes an ordinary close of the connection from the shared port.
    pub(crate) fn await_port(&mut self, now: Instant) {
        self.closing_until = now + ACK_DELAY_USUAL;
    }

    /// Forgets past failures, and any attempt under way.
    pub(crate) fn reset(&mut self, sockets: &mut dyn Sockets) {
        self.restart(sockets);
        (self.tries, self.failing_since, self.pace) = (0, None, None);
    }

    /// Has a later attempt come from `source`, whose connection `is_likely` or not to be half open.
    pub(crate) fn reuse(&mut self, source: SocketAddr, was_reset: bool, is_likely: bool) {
        if is_likely || !self.suspects_half_open() {
            self.half_open = Some(HalfOpen { source, is_likely, was_reset, misses: 0 });
        }
    }

    pub(crate) fn suspects_half_open(&self) -> bool {
        self.half_open.is_some_and(|it| it.is_likely)
    }

    pub(crate) fn due_at(&self) -> Instant {
        let pace = self.pace.filter(|_| self.attempt.is_none());
        self.due_at.max(pace.map(|it| it.due_at(self.need)).unwrap_or_default())
    }

    fn restart(&mut self, sockets: &mut dyn Sockets) {
        match self.attempt.take().map(|it| it.dial) {
            // The device may just have accepted it.
            Some(Dial { source: None, is_ping: false, .. } | Dial { is_shared: true, .. }) => {
                sockets.finish(self.socket, Parting::Patient)
            }
            Some(_) => sockets.close(self.socket),
            None => {}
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
        if self.attempt.is_none() && now >= self.due_at() {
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
                (self.tries, self.pace) = (0, Some(Pace::after(self.pace, now, AFTER_REFUSAL)));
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
        let mut dial = self.plan(goal);
        let mut dialled = sockets.dial(self.socket, dial);
        // The kernel keeps the port for as long as it sees to that close itself.
        if dialled.is_err()
            && self.half_open.is_some_and(|it| !it.was_reset && dial.source == Some(it.source))
        {
            dial.source = None;
            dialled = sockets.dial(self.socket, dial);
        }
        let path = dialled?;
        self.attempt = Some(Attempt { goal, dial, began_at: now, path });
        // Most waits are short, so a mended path is found soon. Every second one is twice as long,
        // every fourth four times, and so on, which gives a distant device its time too.
        self.due_at =
            now + (wait * (1 << self.tries.trailing_zeros().min(6))).min(HANDSHAKE_WAIT_MAX);
        Ok(())
    }

    fn plan(&self, goal: Goal) -> Dial {
        let is_suspect = |it: &HalfOpen| it.was_reset || self.failing_since.is_some();
        let old = self.half_open.filter(is_suspect).map(|it| it.source);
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
