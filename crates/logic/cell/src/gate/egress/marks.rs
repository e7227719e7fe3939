//! The marks of writes that were late, or that nothing shows to have been in time.
//!
//! A mark goes wherever its write's outcome goes: to the peers, and into the boot memo. A leader logs
//! it before that outcome, so no crash can leave the write looking prompt.

use std::collections::BTreeMap;

use qgate_chain::{Record, WriteRef};
use qgate_consensus::{Consensus, Lateness, Log};

use super::Egress;
use crate::host::Host;

#[derive(Default)]
pub(in crate::gate) struct Marks {
    known: BTreeMap<WriteRef, Lateness>,
    /// Those that this node has yet to log, if it leads.
    unlogged: BTreeMap<WriteRef, Lateness>,
}

impl Marks {
    pub(in crate::gate) fn learn(&mut self, write: WriteRef, lateness: Option<Lateness>) {
        if let Some(lateness) = lateness
            && self.known.insert(write, lateness).is_none()
        {
            self.unlogged.insert(write, lateness);
        }
    }

    pub(super) fn get(&self, write: WriteRef) -> Option<Lateness> {
        self.known.get(&write).copied()
    }

    pub(super) fn has_unlogged(&self) -> bool {
        !self.unlogged.is_empty()
    }

    /// A new leader's log may lack any of them.
    pub(super) fn tell_all(&mut self) {
        self.unlogged = self.known.clone();
    }

    pub(super) fn forget(&mut self, write: WriteRef) {
        if self.known.remove(&write).is_some() {
            self.unlogged.remove(&write);
        }
    }

    pub(super) fn retain(&mut self, is_needed: impl Fn(WriteRef) -> bool) {
        self.known.retain(|&write, _| is_needed(write));
        self.unlogged.retain(|&write, _| is_needed(write));
    }
}

impl Egress {
    /// Notes that a write of this process reached its controller late, or may have.
    pub(crate) fn handle_lateness(&mut self, write: WriteRef, lateness: Lateness) {
        self.counts.late += u64::from(matches!(lateness, Lateness::Late { .. }));
        self.outcomes.marks.learn(write, Some(lateness));
    }

    /// On a leader, appends the marks that its log lacks. `next_sequence` gives their ids.
    pub(in crate::gate) fn log_marks(
        &mut self,
        host: &mut Host,
        consensus: &mut Consensus,
        mut next_sequence: impl FnMut() -> u64,
    ) {
        while self.outcomes.marks.has_unlogged()
            && consensus.is_open_in(consensus.term())
            && !consensus.must_note_loss()
            && let Some(tip) = consensus.tip()
            && let Some((write, lateness)) = self.outcomes.marks.unlogged.pop_first()
        {
            let (log, of) = (consensus.log(), write.index);
            // Only an earlier leader can have logged it already.
            let is_inherited = consensus.term_start().is_some_and(|first| of < first);
            if !(tip.is_open(write) || tip.is_in_doubt(write)) || is_inherited && has_mark(log, of)
            {
                continue;
            }
            let (origin, time) = (host.origin(next_sequence()), host.now.wall);
            let record = match lateness {
                Lateness::Late { late_us } => {
                    let overtaken = self.was_overtaken(log, of);
                    Record::Late { origin, time, of, late_us, overtaken }
                }
                Lateness::MaybeLate { within_us } => {
                    Record::MaybeLate { origin, time, of, within_us }
                }
            };
            consensus.propose_record(host, &record);
        }
    }
}

/// The index of the write that `record` marks, and how.
pub(super) fn mark_in(record: Record<'_>) -> Option<(u64, Lateness)> {
    match record {
        Record::Late { of, late_us, .. } => Some((of, Lateness::Late { late_us })),
        Record::MaybeLate { of, within_us, .. } => Some((of, Lateness::MaybeLate { within_us })),
        _ => None,
    }
}

fn has_mark(log: &Log, index: u64) -> bool {
    let mut later = log.since(index.max(log.base()));
    later.any(|entry| mark_in(entry.record()).is_some_and(|(of, _)| of == index))
}
