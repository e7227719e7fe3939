//! Where each poll stands towards the writes of its own connection.

use std::collections::BTreeMap;

use crate::time::Instant;
use crate::wire::Neighbour;

/// For each connection with a recent write, the last one proposed.
#[derive(Default)]
pub(super) struct LastWrites(BTreeMap<u64, LastWrite>);

#[derive(Clone, Copy)]
struct LastWrite {
    sequence: u64,
    /// By then it has reached its controller, or never will.
    over_at: Instant,
    /// The highest term in which any write of the connection was proposed.
    term: u64,
}

impl LastWrites {
    pub(super) fn insert(&mut self, connection: u64, sequence: u64, term: u64, over_at: Instant) {
        let this = LastWrite { sequence, over_at, term };
        let last = self.0.entry(connection).or_insert(this);
        let newest = if last.sequence >= sequence { *last } else { this };
        *last = LastWrite { term: last.term.max(term), ..newest };
    }

    /// The neighbour of a poll that goes to the leader of `term`, and when that write is over.
    pub(super) fn beside(&self, connection: u64, sequence: u64, term: u64) -> (Neighbour, Instant) {
        match self.0.get(&connection) {
            None => (Neighbour::None, Instant::default()),
            Some(last) if last.sequence < sequence => (Neighbour::WriteBefore, last.over_at),
            Some(last) if last.term > term => (Neighbour::Overtaken, last.over_at),
            Some(last) => (Neighbour::WriteAfter, last.over_at),
        }
    }

    /// Forgets the writes that are over, unless a station still waits for them or for a request
    /// before them. `oldest` is the first that one waits for.
    pub(super) fn sweep(&mut self, now: Instant, oldest: u64) {
        self.0.retain(|_, last| last.over_at > now || last.sequence >= oldest);
    }
}
