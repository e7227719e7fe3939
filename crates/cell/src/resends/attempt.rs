//! What a node remembers of one attempt at a command.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::num::NonZeroU64;
use std::time::Duration;

use qgate_chain::{Answer, Origin, Outcome, WallTime, Write};
use qgate_modbus::Span;
use qgate_modbus::function::{WRITE_COIL, WRITE_COILS, WRITE_REGISTER, WRITE_REGISTERS};

use crate::time::Instant;

/// A digest of what a write and its resends have in common: the station's host, the controller,
/// the unit, the transaction id and the bytes. Builds by different compilers may disagree on it,
/// which costs no more than the link from a [`LooseEnd`](super::LooseEnd).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key(pub(crate) u64);

/// A `Write` record, or a `Resend` record that was answered from one.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub(super) key: Key,
    pub(super) index: u64,
    /// The index of the command's first attempt.
    pub(super) first: NonZeroU64,
    /// The `Write` record whose outcome its station was given. A write's is its own.
    pub(super) answered_from: u64,
    pub(super) origin: Origin,
    /// When it entered this node's log.
    pub(super) at: Instant,
    /// When it arrived, by the clock of its station's node.
    pub(super) time: WallTime,
    /// A digest of the controller's name.
    pub(super) controller: u32,
    /// The station's port.
    pub(super) port: u16,
    /// What it sets, if that is known and setting it twice changes nothing.
    pub(super) sets: Option<Span>,
    pub(super) ids_advance: bool,
    pub(super) fate: Fate,
    /// Its outcome took long enough that its station may have given up.
    pub(super) was_slow: bool,
    /// Its station's machine was slow to acknowledge the answer, and may never have got it.
    pub(super) was_unacknowledged: bool,
    pub(super) missed: Missed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Open,
    Confirmed,
    /// Answered with an exception, or with more than an echo.
    Answered,
    Dropped,
    Unknown,
}

/// Whether the station went without an answer that the controller gave.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Missed {
    No,
    /// Its node was lost around that moment.
    Feared,
    /// Its node has said so.
    Known,
}

impl Key {
    pub(crate) fn of(write: &Write<'_>) -> Self {
        let Write { station, controller, unit, transaction, pdu, .. } = *write;
        Self(digest((station.ip(), controller, unit, transaction, pdu)))
    }
}

impl Attempt {
    pub(super) fn new(at: Instant, index: NonZeroU64, write: &Write<'_>) -> Self {
        let idempotent =
            matches!(write.pdu[0], WRITE_COIL | WRITE_REGISTER | WRITE_COILS | WRITE_REGISTERS);
        let effect = qgate_modbus::Write::decode(write.pdu).filter(|_| idempotent);
        Self {
            key: Key::of(write),
            index: index.get(),
            first: write.version.retry_of().unwrap_or(index),
            answered_from: index.get(),
            origin: write.origin,
            at,
            time: write.time,
            controller: digest(write.controller) as u32,
            port: write.station.port(),
            sets: effect.map(|effect| effect.span),
            ids_advance: write.version.ids_advance(),
            fate: Fate::Open,
            was_slow: false,
            was_unacknowledged: false,
            missed: Missed::No,
        }
    }

    pub(super) fn is_resend(&self) -> bool {
        self.first.get() != self.index
    }

    /// Whether its transaction id sets it apart from the station's other commands.
    pub(super) fn has_own_id(&self) -> bool {
        self.ids_advance || self.is_resend()
    }

    pub(super) fn is_answered(&self) -> bool {
        matches!(self.fate, Fate::Confirmed | Fate::Answered)
    }

    /// Whether nothing suggests that its station went without the answer.
    pub(super) fn is_beyond_doubt(&self) -> bool {
        self.is_answered()
            && self.missed == Missed::No
            && !self.was_slow
            && !self.was_unacknowledged
    }

    /// How long before `write` it was made. A backlog enters the log all at once, so the times of
    /// arrival count too.
    pub(super) fn wait_until(&self, now: Instant, write: &Write<'_>) -> Duration {
        now.since(self.at).max(write.time.since(self.time))
    }

    pub(super) fn shares_connection(&self, write: &Write<'_>) -> bool {
        (self.origin.incarnation, self.port) == (write.origin.incarnation, write.station.port())
    }

    /// Whether it may have changed any of the registers `sets` in this controller. Unit ids are
    /// ignored, since many devices answer to several.
    pub(super) fn may_have_changed(&self, controller: u32, sets: &Span) -> bool {
        self.controller == controller
            && self.answered_from == self.index
            && self.fate != Fate::Dropped
            && self.sets.is_none_or(|own| own.overlaps(sets))
    }
}

impl From<Outcome<&[u8]>> for Fate {
    fn from(outcome: Outcome<&[u8]>) -> Self {
        match outcome {
            Outcome::Forwarded { answer: Answer::Echo, .. } => Self::Confirmed,
            Outcome::Forwarded { answer: Answer::Pdu(_), .. } => Self::Answered,
            Outcome::Dropped(_) => Self::Dropped,
            Outcome::Forwarded { .. } | Outcome::InDoubt => Self::Unknown,
        }
    }
}

fn digest(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
