//! Where each poll stands towards the writes of its own connection.

use std::collections::{BTreeMap, BTreeSet};

use crate::time::Instant;
use crate::wire::Neighbour;

#[derive(Default)]
pub(super) struct LastWrites {
    /// For each connection with a recent write, the last one proposed.
    last: BTreeMap<u64, LastWrite>,
    /// The connection and sequence of each proposed write whose station may still be waiting.
    awaited: BTreeSet<(u64, u64)>,
}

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
        let last = self.last.entry(connection).or_insert(this);
        let newest = if last.sequence >= sequence { *last } else { this };
        *last = LastWrite { term: last.term.max(term), ..newest };
        self.awaited.insert((connection, sequence));
    }

    pub(super) fn handle_ended(&mut self, connection: u64, sequence: u64) {
        self.awaited.remove(&(connection, sequence));
    }

    /// The sequences of a connection's writes before `sequence` that may not have ended.
    pub(super) fn awaited_before(
        &self,
        connection: u64,
        sequence: u64,
    ) -> impl Iterator<Item = u64> {
        self.awaited.range((connection, 0)..(connection, sequence)).map(|&(_, write)| write)
    }

    /// The neighbour of a poll that goes to the leader of `term`, and when that write is over.
    pub(super) fn beside(&self, connection: u64, sequence: u64, term: u64) -> (Neighbour, Instant) {
        match self.last.get(&connection) {
            None => (Neighbour::None, Instant::default()),
            Some(last) if last.sequence < sequence => (Neighbour::WriteBefore, last.over_at),
            Some(last) if last.term > term => (Neighbour::Overtaken, last.over_at),
            Some(last) => (Neighbour::WriteAfter, last.over_at),
        }
    }

    /// Forgets the writes that are over, unless a station still waits for them or for a request
    /// before them. `oldest` is the first that one waits for.
    pub(super) fn sweep(&mut self, now: Instant, oldest: u64) {
        self.last.retain(|_, last| last.over_at > now || last.sequence >= oldest);
        self.awaited.retain(|&(_, sequence)| sequence >= oldest);
    }
}
