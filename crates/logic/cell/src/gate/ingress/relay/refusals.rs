//! Counts the writes that a node refuses.

use qgate_chain::{Origin, Record, WallTime};

/// Writes that there was no room for, until they become a `Refused` record.
#[derive(Clone, Copy)]
pub(super) struct Refusals {
    first: WallTime,
    last: WallTime,
    count: u64,
}

impl Refusals {
    pub(super) fn and(earlier: Option<Self>, time: WallTime, more: u64) -> Self {
        let Self { first, last, count } =
            earlier.unwrap_or(Self { first: time, last: time, count: 0 });
        Self { first: first.min(time), last: last.max(time), count: count + more }
    }

    pub(super) fn record(self, origin: Origin) -> Record<'static> {
        Record::Refused { origin, time: self.first, until: self.last, count: self.count }
    }
}
