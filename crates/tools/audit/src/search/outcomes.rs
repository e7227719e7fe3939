//! Finds what became of writes. An outcome is a later record, and may be amended days afterwards.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use qgate_chain::{Answer, Category, Outcome, Record};
use qgate_history::{BLOCK_RECORDS, Records, Scope, block_of};

use super::item::{Entry, Late, Resolution};
use super::retries::{Attempts, RUNS_BEFORE_MAX};
use super::unanswered::Unanswered;
use crate::cache::RunCache;
use crate::chain::Chain;
use crate::error::Error;
use crate::state::{Overlap, Wiring};

/// A minute of a flooded cell has fewer runs.
const UNANSWERED_RUNS: usize = 256;
/// In an overload, a run's outcomes lie in several later ones, which the next run needs again.
const AMENDING_RUNS: usize = 16;

/// Reads a chain, and what its records say about earlier writes.
pub(crate) struct Resolver {
    pub(crate) chain: Chain,
    statements: RunCache<Statements>,
    attempts: RunCache<Attempts>,
    unanswered: RunCache<Unanswered>,
    /// The few runs that speak of writes further back than the run before, and how far back.
    amending: Vec<(u64, u64)>,
}

/// What the records of one run say about earlier writes, in their order.
#[derive(Default)]
pub(super) struct Statements {
    /// Each with the index of the record that holds it, and that of its write.
    outcomes: Vec<(u64, u64, Outcome)>,
    late: Vec<(u64, u64, Late)>,
    /// The writes that may have been late, and by how much.
    maybe_late: Vec<(u64, u32)>,
    /// The writes that were dropped, put in doubt, or forwarded without an answer.
    pub(super) unanswered: Vec<u64>,
    /// Where a new leader's records begin.
    terms: Vec<u64>,
    /// Each series of writes with no other record between.
    writes: Vec<Range<u64>>,
}

/// A run, and the [`Resolution`] of each of its records.
pub(crate) struct Resolved {
    pub(super) run: Arc<Records>,
    resolutions: Vec<Resolution>,
    /// From each write that was overtaken to the record that says so.
    disorder: Vec<Range<u64>>,
}

impl Resolver {
    /// Keeps what it has read of the last `runs` runs.
    pub(crate) fn new(chain: Chain, runs: usize) -> Self {
        Self {
            chain: chain.keeping_runs(runs),
            statements: RunCache::new(runs + AMENDING_RUNS),
            attempts: RunCache::new(runs + RUNS_BEFORE_MAX),
            unanswered: RunCache::new(UNANSWERED_RUNS),
            amending: Vec::new(),
        }
    }

    /// Takes in the scope of a run. A run can be resolved once all later ones have been noted.
    pub(crate) fn note(&mut self, run: u64, scope: &Scope) {
        let amending = (run, scope.settles_from);
        if scope.settles_from < run.saturating_sub(BLOCK_RECORDS)
            && let Err(place) = self.amending.binary_search(&amending)
        {
            self.amending.insert(place, amending);
        }
    }

    /// Takes in the scopes of the segment that starts at `first`.
    pub(super) fn note_segment(&mut self, first: u64) -> Result<(), Error> {
        self.chain.scopes(first)?.iter().for_each(|(run, scope)| self.note(*run, scope));
        Ok(())
    }

    /// Makes room for a reader that has gone back to earlier runs.
    pub(crate) fn forget_runs(&self) {
        self.chain.forget_runs();
        self.statements.clear();
        self.attempts.clear();
    }

    /// The statements of the run that holds record `index`.
    pub(super) fn statements(&self, index: u64) -> Result<Arc<Statements>, Error> {
        self.statements.get(block_of(index), || Ok(Statements::of(&*self.chain.run(index)?)))
    }

    /// The attempts in the run that holds record `index`.
    pub(super) fn attempts(&self, index: u64) -> Result<Arc<Attempts>, Error> {
        self.attempts.get(block_of(index), || Ok(Attempts::of(&*self.chain.run(index)?)))
    }

    /// The unanswered writes of the run that begins at `run`.
    pub(super) fn unanswered(&self, run: u64) -> Result<Arc<Unanswered>, Error> {
        self.unanswered.get(run, || {
            Ok(Unanswered::of(&self.resolve(self.chain.run(run)?)?, &Wiring::default()))
        })
    }

    /// Reads every run that may speak of the writes in `run`.
    pub(crate) fn resolve(&self, run: Arc<Records>) -> Result<Resolved, Error> {
        let (first, next) = (run.range().start, block_of(run.range().start) + BLOCK_RECORDS);
        let later = &self.amending[self.amending.partition_point(|&(run, _)| run <= next)..];
        let later = later.iter().filter(|&&(_, from)| from < next).map(|&(run, _)| run);
        let resolutions = run.range().map(|_| Resolution::default()).collect();
        let mut resolved = Resolved { run, resolutions, disorder: Vec::new() };
        let (mut read, mut unread) = (Vec::new(), first);
        for index in self.chain.runs(first..next + 1).chain(later) {
            // A term may begin in any run before a write's first outcome.
            let skips = unread >= index || resolved.writes().all(|it| it.2.outcome.is_some());
            for run in self.chain.runs(unread..index).filter(|_| !skips).chain([index]) {
                read.push(self.statements(run)?);
                resolved.apply(&read);
            }
            unread = block_of(index) + BLOCK_RECORDS;
        }
        Ok(resolved)
    }

    /// The first index of a write that a record from `run` on may give its outcome.
    pub(super) fn settled_from(&self, run: u64) -> u64 {
        let later = self.amending.iter().filter(|it| it.0 >= run);
        later.map(|it| it.1).fold(run.saturating_sub(BLOCK_RECORDS), u64::min)
    }

    /// An entry for each record in `run` that settles a write which had been in doubt.
    /// Unless it is given those `doubts`, it reads earlier runs for them.
    pub(super) fn amendments(
        &self,
        cell: &Arc<str>,
        run: &Records,
        doubts: Option<BTreeSet<u64>>,
    ) -> Result<Vec<Entry>, Error> {
        let first = run.range().start;
        let statements = self.statements(first)?;
        let (mut doubted, read_from) = doubts.map(|it| (it, 0)).unwrap_or_else(|| {
            let settled = statements.outcomes.iter().filter(|(.., outcome)| outcome.is_final());
            self.doubts(&settled.map(|&(_, write, _)| block_of(write)).collect(), block_of(first))
        });
        // A write that still lacked an outcome at the copy's start was in no doubt before it.
        let start = self.chain.range().start;
        let reaches_back = statements.outcomes.iter().any(|(_, write, _)| *write < start);
        let summary = reaches_back.then(|| self.chain.snapshot().summary_at(start).ok()).flatten();
        let open = BTreeSet::from_iter(summary.iter().flat_map(|it| it.open()).map(|it| it.index));
        let mut entries = Vec::<Entry>::new();
        for (at, write, outcome) in &statements.outcomes {
            if !outcome.is_final() {
                doubted.insert(*write);
            } else if (doubted.remove(write) || *write < read_from && !open.contains(write))
                && let Some(linked) = run.get(*at)
            {
                if entries.last().is_none_or(|entry| entry.index != *at) {
                    entries.push(Entry::new(cell, linked));
                }
                entries.last_mut().expect("there is one by now").amended.push(*write);
            }
        }
        Ok(entries)
    }

    /// The writes in the runs `homes` that were in doubt before the run `end`, and the index from
    /// which that could be read. One from before is taken to be, as few others wait so long.
    fn doubts(&self, homes: &BTreeSet<u64>, end: u64) -> (BTreeSet<u64>, u64) {
        let (mut doubted, mut read_from) = (BTreeSet::new(), self.chain.range().start);
        // A write is spoken of in its own run, in the next, and in those that reach further back.
        let near = homes.iter().flat_map(|&home| self.chain.runs(home..home + BLOCK_RECORDS + 1));
        let mut runs = BTreeSet::from_iter(near);
        let far = homes.first().map_or(end, |oldest| oldest + 2 * BLOCK_RECORDS)..end;
        for (run, scope) in self.chain.segments(far).flat_map(|it| self.chain.scopes(it)).flatten()
        {
            runs.extend((scope.settles_from < run.saturating_sub(BLOCK_RECORDS)).then_some(run));
        }
        runs.retain(|&run| run < end);
        for run in runs {
            let Ok(statements) = self.statements(run) else {
                read_from = run + BLOCK_RECORDS;
                continue;
            };
            for (_, write, outcome) in &statements.outcomes {
                _ = if outcome.is_final() { doubted.remove(write) } else { doubted.insert(*write) };
            }
        }
        (doubted, read_from)
    }
}

impl Statements {
    fn of(run: &Records) -> Self {
        let mut all = Self::default();
        for linked in run.iter() {
            if Category::of(linked.body) == Category::Write {
                let series = all.writes.pop_if(|it| it.end == linked.index);
                all.writes.push(series.map_or(linked.index, |it| it.start)..linked.index + 1);
                continue;
            }
            match linked.record() {
                Record::Term { .. } => all.terms.push(linked.index),
                Record::Outcomes(outcomes) => {
                    for (write, outcome) in outcomes.filter(|&(write, _)| write < linked.index) {
                        all.unanswered.extend((!is_answered(&outcome)).then_some(write));
                        all.outcomes.push((linked.index, write, outcome.owned()));
                    }
                }
                Record::Late { of, late_us, overtaken, .. } if of < linked.index => {
                    all.late.push((linked.index, of, Late { late_us, overtaken }));
                }
                Record::MaybeLate { of, within_us, .. } if of < linked.index => {
                    all.maybe_late.push((of, within_us));
                }
                _ => {}
            }
        }
        all
    }
}

impl Resolved {
    /// What became of the write at `index`, which lies in the run.
    pub(crate) fn of(&self, index: u64) -> &Resolution {
        &self.resolutions[(index - self.run.range().start) as usize]
    }

    /// Whether an earlier write may have reached its controller just before or after the one at `index`.
    pub(super) fn is_out_of_order(&self, index: u64) -> bool {
        self.disorder.iter().any(|records| records.contains(&index))
    }

    /// Takes in the last of the statements that have been `read`.
    fn apply(&mut self, read: &[Arc<Statements>]) {
        let (records, Some(statements)) = (self.run.range(), read.last()) else { return };
        let terms = Vec::from_iter(read.iter().flat_map(|it| &it.terms));
        let write_after = |index: u64| {
            let mut all = read.iter().flat_map(|it| &it.writes);
            all.find(|it| it.end > index + 1).map(|it| it.start.max(index + 1))
        };
        let place = |write: &u64| records.contains(write).then(|| (write - records.start) as usize);
        for (at, write, outcome) in &statements.outcomes {
            let Some(known) = place(write).map(|at| &mut self.resolutions[at]) else { continue };
            if known.outcome.as_ref().is_some_and(Outcome::is_final) {
                continue;
            }
            let overtaken_from = match known.outcome.replace(outcome.clone()) {
                _ if matches!(outcome, Outcome::Dropped(_)) => None,
                Some(_) => write_after(*write),
                None => terms.iter().find(|it| **it > write).and_then(|it| write_after(**it)),
            };
            let overtaken_from = overtaken_from.filter(|from| from < at);
            known.overlap = Overlap { overtaken_from, ended_at: Some(*at) };
        }
        for (write, within_us) in &statements.maybe_late {
            if let Some(place) = place(write) {
                self.resolutions[place].maybe_late_us = Some(*within_us);
            }
        }
        for &(at, write, late) in &statements.late {
            place(&write).into_iter().for_each(|place| self.resolutions[place].late = Some(late));
            self.disorder.extend(late.overtaken.then_some(write..at));
        }
    }
}

pub(super) fn is_answered(outcome: &Outcome<&[u8]>) -> bool {
    matches!(outcome, Outcome::Forwarded { answer: Answer::Echo | Answer::Pdu(_), .. })
}
