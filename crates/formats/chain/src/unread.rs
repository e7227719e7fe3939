//! The writes that may lie unread in a stalled controller, which can outlast every node's memory.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::gap::Gap;
use crate::link::WriteRef;
use crate::outcome::{Answer, Outcome};
use crate::write::Write;

/// More controllers than a cell can have. Beyond this, the oldest is forgotten.
const UNANSWERED_MAX: usize = 4096;
/// Function 8, sub-function 4.
const LISTEN_ONLY: [u8; 3] = [8, 0, 4];

/// A write that its controller is not known to have answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unread {
    /// Which write it is.
    pub write: WriteRef,
    /// Its unit id.
    pub unit: u8,
    /// Whether it tells its unit to only listen, and so to answer nothing until it's restarted.
    pub silences: bool,
    /// A digest of its controller's name.
    controller: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct UnreadWrites {
    /// Those without an outcome, in chain order.
    open: VecDeque<Unread>,
    /// Each controller's newest that has ended without an answer, unless a later one has had one.
    unanswered: Vec<Unread>,
    /// If the chain began in a format that kept no such list, the controllers that have been sent
    /// a write since, in the order of their digests.
    known: Option<Vec<u64>>,
}

impl Unread {
    /// Whether it went to the controller that had this name.
    pub fn is_for(&self, controller: &str) -> bool {
        self.controller == digest(controller)
    }

    pub(crate) fn shares_unit(&self, other: &Self) -> bool {
        (self.controller, self.unit) == (other.controller, other.unit)
    }
}

impl UnreadWrites {
    pub(crate) fn iter(&self) -> impl Iterator<Item = Unread> {
        self.unanswered.iter().chain(&self.open).copied()
    }

    pub(crate) fn push(&mut self, write: WriteRef, record: &Write<'_>) {
        let (unit, controller) = (record.unit, digest(record.controller));
        let silences = record.pdu.starts_with(&LISTEN_ONLY);
        self.open.push_back(Unread { write, unit, silences, controller });
    }

    pub(crate) fn close(&mut self, mut gap: Gap) {
        gap.close(&mut self.open);
    }

    /// Returns the write, if it was open.
    pub(crate) fn settle(
        &mut self,
        gap: &mut Gap,
        index: u64,
        outcome: &Outcome<&[u8]>,
    ) -> Option<Unread> {
        let ended = gap.take(&mut self.open, index, |it| it.write.index)?;
        let is_rival = |it: &Unread| it.controller == ended.controller;
        if !matches!(outcome, Outcome::Dropped(_)) {
            self.unanswered.retain(|it| !is_rival(it) || it.write.index > index);
            if let Some(known) = self.known.as_mut().filter(|it| it.len() < UNANSWERED_MAX)
                && let Err(place) = known.binary_search(&ended.controller)
            {
                known.insert(place, ended.controller);
            }
        }
        if matches!(outcome, Outcome::Forwarded { answer: Answer::Unknown, .. } | Outcome::InDoubt)
            && !self.unanswered.iter().any(is_rival)
        {
            self.unanswered.drain(..(self.unanswered.len() + 1).saturating_sub(UNANSWERED_MAX));
            self.unanswered.push(ended);
        }
        Some(ended)
    }

    /// Notes that any controller may have an unread write from before this list.
    pub(crate) fn note_unknown_past(&mut self) {
        self.known = Some(Vec::new());
    }

    pub(crate) fn follows_unknown_past(&self) -> bool {
        self.known.is_some()
    }

    pub(crate) fn has_unknown_past(&self, controller: &str) -> bool {
        self.known.as_ref().is_some_and(|it| it.binary_search(&digest(controller)).is_err())
    }

    pub(crate) fn shrink_to(&mut self, room: usize) {
        self.open.shrink_to(room);
    }
}

pub(crate) fn digest(name: &str) -> u64 {
    digest_bytes(name.as_bytes())
}

/// FNV-1a, which is part of the stored format.
pub(crate) fn digest_bytes(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, |it, &byte| {
        (it ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
    })
}
