//! Leaves out the writes that tell a draft of station rules nothing new, which is nearly all.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Mutex, MutexGuard, PoisonError};

use qgate_chain::{DropReason, Outcome, Record, Write};
use qgate_modbus::function;

use super::item::Entry;

/// A cell's further shapes aren't remembered, so all of their writes are yielded.
const SHAPES_MAX: usize = 16_384;

/// The shapes that a search has yielded. A write's shape is all that a station rule goes by.
#[derive(Default)]
pub(super) struct Shapes {
    hasher: RandomState,
    yielded: Mutex<HashSet<u64>>,
}

impl Shapes {
    pub(super) fn is_new(&self, write: &Write<'_>) -> bool {
        !self.yielded().contains(&self.digest(write))
    }

    /// Whether to yield a write. One that was denied, or may yet be, doesn't stand for its shape.
    pub(super) fn admit(&self, entry: &Entry) -> bool {
        let Record::Write(write) = entry.record() else { return true };
        if matches!(entry.resolution.outcome, None | Some(Outcome::Dropped(DropReason::Denied))) {
            return false;
        }
        let (digest, mut yielded) = (self.digest(&write), self.yielded());
        if yielded.len() < SHAPES_MAX { yielded.insert(digest) } else { !yielded.contains(&digest) }
    }

    fn yielded(&self) -> MutexGuard<'_, HashSet<u64>> {
        self.yielded.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn digest(&self, &Write { station, controller, unit, pdu, .. }: &Write<'_>) -> u64 {
        // The bytes before the values give the function, the addresses and their counts.
        let head_len = match pdu.first().copied() {
            Some(
                function::WRITE_COIL | function::WRITE_REGISTER | function::MASK_WRITE_REGISTER,
            ) => 3,
            Some(function::WRITE_READ_REGISTERS) => 9,
            _ => 5,
        };
        let head = &pdu[..pdu.len().min(head_len)];
        self.hasher.hash_one((station.ip(), controller, unit, head, pdu.len()))
    }
}
