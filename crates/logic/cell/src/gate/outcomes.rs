//! The outcomes that this node knows, and that the committed chain doesn't hold yet.
//!
//! A node keeps each until it sees it committed, and tells it to every new leader. That is how a
//! write in doubt is amended when the old leader wakes, or by the node that relayed its answer.

use std::collections::BTreeMap;

use qgate_chain::{BODY_BYTES_MAX, Outcome, Summary, WriteRef};

use crate::config::CellId;
use crate::consensus::Log;
use crate::time::Instant;
use crate::wire::{self, Message};

/// More than a cell's queues hold. Only a node far behind with its log gets here, and the oldest
/// outcomes, which it then forgets, were committed long ago.
const KNOWN_MAX: usize = 1 << 15;
/// Outcomes told to the leader in one packet.
const TOLD_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct KnownOutcomes {
    known: BTreeMap<WriteRef, Outcome>,
    /// Those that the current leader hasn't been told, or, on the leader, hasn't logged.
    untold: Vec<WriteRef>,
    /// Writes that are in doubt from the given time on, unless their outcome turns up first.
    doubts: Vec<(Instant, WriteRef)>,
}

impl KnownOutcomes {
    /// Remembers an outcome, unless as good a one is known or the chain has no use for it. `tell`
    /// says whether the leader may not know it.
    pub(super) fn learn(
        &mut self,
        log: &Log,
        write: WriteRef,
        outcome: Outcome<&[u8]>,
        tell: bool,
    ) {
        let is_known = |known: &Outcome| known.is_final() || !outcome.is_final();
        if !log.lacks(write, &outcome) || self.known.get(&write).is_some_and(is_known) {
            return;
        }
        self.known.insert(write, outcome.owned());
        if self.known.len() > KNOWN_MAX {
            self.known.pop_first();
        }
        if tell {
            self.untold.push(write);
        }
    }

    pub(super) fn get(&self, write: WriteRef) -> Option<Outcome<&[u8]>> {
        self.known.get(&write).map(Outcome::borrowed)
    }

    pub(super) fn tell_all(&mut self) {
        self.untold = self.known.keys().copied().collect();
    }

    pub(super) fn has_untold(&self) -> bool {
        !self.untold.is_empty()
    }

    /// Tells the leader some of the outcomes that it may lack.
    pub(super) fn write_untold(&mut self, cell: CellId, out: &mut Vec<u8>) {
        self.untold.sort_unstable();
        for write in self.untold.drain(..TOLD_AT_ONCE.min(self.untold.len())) {
            if let Some(outcome) = self.known.get(&write) {
                let outcome = outcome.borrowed();
                wire::put_message(out, cell, &Message::Outcome { write, outcome });
            }
        }
    }

    /// Fills `list` with one record's worth of the outcomes that a leader's log lacks.
    pub(super) fn list_untold(&mut self, tip: &Summary, list: &mut Vec<u8>) {
        self.untold.sort_unstable();
        self.untold.dedup();
        let mut listed = 0;
        for write in &self.untold {
            let is_lacking =
                |it: &&Outcome| tip.is_open(*write) || it.is_final() && tip.is_in_doubt(*write);
            if let Some(outcome) = self.known.get(write).filter(is_lacking) {
                let len = list.len();
                outcome.borrowed().encode(write.index, list);
                if list.len() >= BODY_BYTES_MAX {
                    list.truncate(len);
                    break;
                }
            }
            listed += 1;
        }
        self.untold.drain(..listed);
    }

    pub(super) fn doubt_from(&mut self, when: Instant, write: WriteRef) {
        self.doubts.push((when, write));
    }

    /// Takes back what was known of the writes from `index` on having been dropped.
    pub(super) fn doubt_drops_from(&mut self, index: u64) {
        let known = self.known.range_mut(WriteRef { index, tag: 0 }..).map(|(_, outcome)| outcome);
        known.filter(|it| matches!(it, Outcome::Dropped(_))).for_each(|it| *it = Outcome::InDoubt);
    }

    pub(super) fn take_due_doubts(&mut self, now: Instant) -> Vec<WriteRef> {
        self.doubts.extract_if(.., |(when, _)| *when <= now).map(|(_, write)| write).collect()
    }

    /// Forgets the outcome of the write at `index`, now that a final one is committed.
    pub(super) fn handle_committed(&mut self, index: u64) {
        let first = self.known.range(WriteRef { index, tag: 0 }..).next();
        if let Some((&write, _)) = first.filter(|(write, _)| write.index == index) {
            self.known.remove(&write);
        }
    }

    /// Forgets what the chain has no use for, and gives back the room that a flood took.
    pub(super) fn tidy(&mut self, log: &Log) {
        self.known.retain(|&write, outcome| log.lacks(write, outcome));
        self.doubts.retain(|&(_, write)| log.lacks(write, &Outcome::<&[u8]>::InDoubt));
        self.untold.retain(|write| self.known.contains_key(write));
        self.untold.shrink_to_fit();
        self.doubts.shrink_to_fit();
    }
}
