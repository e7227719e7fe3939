//! The outcomes that this node knows, and that the committed chain doesn't hold yet.
//!
//! A leader tells its peers each at once, and chains them in batches. A node keeps each until it sees it committed, and tells it to every new leader. That is how a
//! write in doubt is amended when the old leader wakes, or by the node that relayed its answer.

use qgate_chain::{Answer, BODY_BYTES_MAX, Outcome, Summary, WriteRef};
use qgate_consensus::wire::{self};
use qgate_consensus::{CellKey, Fifo, Instant, Log};

use super::marks::Marks;
use crate::wire::Message;

/// How many outcomes are kept of writes beyond the log's end. Only a node far behind gets here, and
/// the oldest, which it then forgets, were committed long ago. The log itself bounds the others.
const AHEAD_MAX: usize = 1 << 15;
/// Outcomes told to the leader in one packet.
const TOLD_AT_ONCE: usize = 16;
/// A committed outcome stays until the next tidying if forgetting it would move more others than this.
const MOVED_MAX: usize = 256;

#[derive(Default)]
pub(in crate::gate) struct KnownOutcomes {
    /// In the order of the writes.
    known: Fifo<(WriteRef, Outcome)>,
    /// Those that the current leader hasn't been told, or, on the leader, hasn't logged.
    untold: Vec<WriteRef>,
    /// How many of those were last sorted, newest first.
    sorted: usize,
    /// Writes that are in doubt from the given time on, unless their outcome turns up first.
    doubts: Vec<(Instant, WriteRef)>,
    pub(in crate::gate) marks: Marks,
}

impl KnownOutcomes {
    /// Remembers an outcome, unless as good a one is known or the chain has no use for it. `tell`
    /// says whether the leader may not know it.
    pub(in crate::gate) fn learn(
        &mut self,
        log: &Log,
        write: WriteRef,
        outcome: Outcome<&[u8]>,
        tell: bool,
    ) {
        match self.place_of(write) {
            _ if !log.lacks(write, &outcome) => return,
            Ok(place) if self.known[place].1.is_final() || !outcome.is_final() => return,
            Ok(place) => self.known[place].1 = outcome.owned(),
            Err(place) => self.known.insert(place, (write, outcome.owned())),
        }
        if let Some(place) = self.known.len().checked_sub(AHEAD_MAX + 1)
            && self.known[place].0.index >= log.len()
        {
            self.forget(place);
        }
        if tell {
            self.untold.push(write);
        }
    }

    pub(in crate::gate) fn get(&self, write: WriteRef) -> Option<Outcome<&[u8]>> {
        Some(self.known[self.place_of(write).ok()?].1.borrowed())
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (WriteRef, Outcome<&[u8]>)> {
        self.known.iter().map(|(write, outcome)| (*write, outcome.borrowed()))
    }

    pub(super) fn tell_all(&mut self) {
        self.untold = self.known.iter().map(|&(write, _)| write).collect();
        self.sorted = 0;
        self.marks.tell_all();
    }

    pub(super) fn has_untold(&self) -> bool {
        !self.untold.is_empty()
    }

    /// Tells the leader some of the outcomes that it may lack.
    pub(in crate::gate) fn write_untold(&mut self, cell: CellKey, out: &mut Vec<u8>) {
        if self.sorted != self.untold.len() {
            self.untold.sort_unstable_by(|a, b| b.cmp(a));
        }
        self.sorted = self.untold.len().saturating_sub(TOLD_AT_ONCE);
        for &write in self.untold[self.sorted..].iter().rev() {
            if let Some(outcome) = self.get(write) {
                let lateness = self.marks.get(write);
                wire::put_message(out, cell, &Message::Outcome { write, outcome, lateness });
            }
        }
        self.untold.truncate(self.sorted);
    }

    /// Fills `list` with one record's worth of the outcomes that a leader's log lacks.
    pub(super) fn list_untold(&mut self, tip: &Summary, list: &mut Vec<u8>) {
        self.untold.sort_unstable();
        self.untold.dedup();
        let mut listed = 0;
        for write in &self.untold {
            let is_lacking = |it: &Outcome<&[u8]>| {
                tip.is_open(*write) || it.is_final() && tip.is_in_doubt(*write)
            };
            if let Some(outcome) = self.get(*write).filter(is_lacking) {
                let len = list.len();
                outcome.encode(write.index, list);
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
        let known =
            self.known.iter_mut().filter(|it| it.0.index >= index).map(|(_, outcome)| outcome);
        known.filter(|it| matches!(it, Outcome::Dropped(_))).for_each(|it| *it = Outcome::InDoubt);
    }

    pub(super) fn take_due_doubts(&mut self, now: Instant) -> Vec<WriteRef> {
        self.doubts.extract_if(.., |(when, _)| *when <= now).map(|(_, write)| write).collect()
    }

    /// Forgets the outcome of the write at `index`, now that a final one is committed.
    pub(super) fn handle_committed(&mut self, index: u64) {
        if let Some((write, _)) = self.known.pop_front_if(|(write, _)| write.index == index) {
            self.marks.forget(write);
        } else if let Ok(place) = self.known.binary_search_by_key(&index, |(write, _)| write.index)
            && place.min(self.known.len() - place) <= MOVED_MAX
        {
            self.forget(place);
        }
    }

    /// Forgets what the chain has no use for, and gives back the room that a flood took.
    pub(super) fn tidy(&mut self, log: &Log) {
        self.known.retain(|(write, outcome)| log.lacks(*write, outcome));
        self.known.shrink();
        let forwarded = Outcome::<&[u8]>::Forwarded { waited_us: 0, answer: Answer::Unknown };
        self.marks.retain(|write| log.lacks(write, &forwarded));
        self.doubts.retain(|&(_, write)| log.lacks(write, &Outcome::<&[u8]>::InDoubt));
        self.untold.retain(|write| self.known.binary_search_by_key(write, |it| it.0).is_ok());
        self.untold.shrink_to(64);
        self.doubts.shrink_to_fit();
    }

    fn forget(&mut self, place: usize) {
        self.marks.forget(self.known[place].0);
        self.known.remove(place);
    }

    fn place_of(&self, write: WriteRef) -> Result<usize, usize> {
        match self.known.back() {
            Some(&(last, _)) if last >= write => self.known.binary_search_by_key(&write, |it| it.0),
            _ => Err(self.known.len()),
        }
    }
}

#[cfg(test)]
mod tests {
    use qgate_chain::Record;

    use super::*;

    #[test]
    fn only_outcomes_beyond_the_log_are_forgotten_for_room() {
        let (log, mut outcomes) =
            (Log::of([Record::Genesis { version: 1, cell: "oven" }]), KnownOutcomes::default());
        let at = |index| WriteRef { index, tag: 0 };
        for index in 0..AHEAD_MAX as u64 + 2 {
            outcomes.learn(&log, at(index), Outcome::InDoubt, false);
        }
        assert_eq!([0, 1, 2].map(|index| outcomes.get(at(index)).is_some()), [true, false, true]);
    }
}
