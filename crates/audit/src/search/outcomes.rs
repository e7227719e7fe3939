//! Finds what became of writes. An outcome is a later record, and may be amended days afterwards.

use std::collections::BTreeSet;
use std::sync::Arc;

use qgate_chain::{Outcome, Record};
use qgate_history::{BLOCK_RECORDS, Linked, Records, Scope, block_of};

use super::item::{Entry, Late, Resolution};
use crate::chain::Chain;
use crate::error::Error;

/// The few runs that speak of writes further back than the run before, and how far back.
#[derive(Default)]
pub(super) struct Amendments(Vec<(u64, u64)>);

/// A run, and the [`Resolution`] of each of its records.
pub(super) struct Resolved {
    pub(super) run: Arc<Records>,
    resolutions: Vec<Resolution>,
}

impl Amendments {
    /// Takes in the scope of the next run.
    pub(super) fn note(&mut self, run: u64, scope: &Scope) {
        if scope.settles_from < run.saturating_sub(BLOCK_RECORDS) {
            self.0.push((run, scope.settles_from));
        }
    }

    /// Reads every run of `chain` that may speak of the writes in `run`.
    pub(super) fn resolve(&self, chain: &Chain, run: Arc<Records>) -> Result<Resolved, Error> {
        let next = block_of(run.range().start) + BLOCK_RECORDS;
        let later = &self.0[self.0.partition_point(|&(run, _)| run <= next)..];
        let later = later.iter().filter(|&&(_, from)| from < next).map(|&(run, _)| run);
        let resolutions = run.range().map(|_| Resolution::default()).collect();
        let mut resolved = Resolved { run: Arc::clone(&run), resolutions };
        resolved.apply(&run);
        for index in chain.runs(next..next + 1).chain(later) {
            resolved.apply(&*chain.run(index)?);
        }
        Ok(resolved)
    }
}

impl Resolved {
    /// What became of the write at `index`, which lies in the run.
    pub(super) fn of(&self, index: u64) -> &Resolution {
        &self.resolutions[(index - self.run.range().start) as usize]
    }

    fn apply(&mut self, later: &Records) {
        for linked in later.iter() {
            match linked.record() {
                Record::Outcomes(outcomes) => {
                    for (index, outcome) in outcomes {
                        let Some(known) = self.before(index, linked) else { continue };
                        if !known.outcome.as_ref().is_some_and(Outcome::is_final) {
                            known.outcome = Some(outcome.owned());
                        }
                    }
                }
                Record::Late { of, late_us, overtaken, .. } => {
                    if let Some(known) = self.before(of, linked) {
                        known.late = Some(Late { late_us, overtaken });
                    }
                }
                _ => {}
            }
        }
    }

    /// The resolution of record `index`, if that is in the run and precedes `later`.
    fn before(&mut self, index: u64, later: Linked<'_>) -> Option<&mut Resolution> {
        let place = index.checked_sub(self.run.range().start).filter(|_| index < later.index)?;
        self.resolutions.get_mut(usize::try_from(place).ok()?)
    }
}

/// Every outcome in `run`, with the index of the record that holds it and that of its write.
pub(super) fn outcomes_in(run: &Records) -> impl Iterator<Item = (u64, u64, Outcome<&[u8]>)> {
    let lists = run.iter().filter_map(|linked| match linked.record() {
        Record::Outcomes(outcomes) => Some((linked.index, outcomes)),
        _ => None,
    });
    lists.flat_map(|(at, outcomes)| outcomes.map(move |(write, outcome)| (at, write, outcome)))
}

/// An entry for each record in `run` that settles a write which had been in doubt. A write that
/// waited longer than `previous` lasted is taken to have been.
pub(super) fn amendments(cell: &Arc<str>, previous: Option<&Records>, run: &Records) -> Vec<Entry> {
    let seen_from = previous.unwrap_or(run).range().start;
    let (mut doubted, mut entries) = (BTreeSet::new(), Vec::<Entry>::new());
    for (at, write, outcome) in previous.into_iter().chain([run]).flat_map(outcomes_in) {
        if !outcome.is_final() {
            doubted.insert(write);
        } else if (doubted.remove(&write) || write < seen_from)
            && let Some(linked) = run.get(at)
        {
            if entries.last().is_none_or(|entry| entry.index != at) {
                entries.push(Entry::new(cell, linked));
            }
            entries.last_mut().expect("there is one by now").amended.push(write);
        }
    }
    entries
}
