//! How old the unsettled writes are, for whichever node leads next.
//!
//! A record's own time won't do, since wall clocks differ between nodes and can be stepped.

use qgate_chain::Unsettled;
use qgate_types::Instant;

/// Lengths that the committed chain is known to have had, each with a time by which it did.
#[derive(Debug, Default)]
pub struct Ages {
    /// Both the lengths and the times rise.
    marks: Vec<(u64, Instant)>,
}

impl Ages {
    /// Notes that the chain had `len` records by that time.
    pub fn mark(&mut self, len: u64, by: Instant) {
        if len.checked_sub(1).is_some_and(|last| self.came_by(last).is_none_or(|it| by < it)) {
            self.marks.retain(|&(other, at)| other > len || at < by);
            self.marks.insert(self.marks.partition_point(|it| it.0 < len), (len, by));
        }
    }

    /// A time by which the write at `index` had come.
    pub fn came_by(&self, index: u64) -> Option<Instant> {
        self.marks.get(self.marks.partition_point(|it| it.0 <= index)).map(|it| it.1)
    }

    /// All that it knows, for a peer.
    pub fn marks(&self) -> &[(u64, Instant)] {
        &self.marks
    }

    /// Forgets the marks that date none of the `unsettled` writes among the first `len` records.
    pub fn tidy(&mut self, unsettled: &Unsettled, len: u64) {
        let (attempts, mut from) = (unsettled.attempts(), 0);
        self.marks.retain(|&(until, _)| {
            let end = attempts.partition_point(|it| it.0.index < until);
            let dated = &attempts[std::mem::replace(&mut from, end)..end];
            until > len || dated.iter().any(|it| !it.0.is_over())
        });
    }
}
