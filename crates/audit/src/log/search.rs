//! Turns runs into pages of lines. A page needs nothing from the one before, so memory stays
//! bounded however late an outcome is amended, and pages are made on all cores.

use std::io::{self, Write};
use std::ops::{ControlFlow, Range};

use qgate_chain::{Hash, Outcome, Record};
use qgate_history::{BLOCK_RECORDS, Linked, Records, Scope};
use rayon::prelude::*;

use super::query::{Fate, Query};
use super::{Options, render};
use crate::chain::Chain;
use crate::error::Error;

/// A query on one copy of a chain.
pub(crate) struct Search<'a> {
    chain: &'a Chain,
    query: &'a Query,
    options: Options<'a>,
    records: Range<u64>,
    /// The runs that may hold a match.
    candidates: Vec<u64>,
    /// The few runs with outcomes for writes further back than the run before, and how far back.
    amending: Vec<(u64, u64)>,
}

/// The matches in one run.
pub(crate) struct Page {
    /// The chain's length and head before the run.
    pub(super) start: (u64, Hash),
    /// The same after it.
    pub(super) end: (u64, Hash),
    pub(super) text: Vec<u8>,
    pub(super) indexes: Vec<u64>,
}

/// A matching record, and its outcome so far if it's a write.
type Match<'a> = (Linked<'a>, Option<Outcome>);

impl<'a> Search<'a> {
    /// Reads the index of every segment from the start of `records` on.
    pub(crate) fn new(
        chain: &'a Chain,
        query: &'a Query,
        options: Options<'a>,
        records: Range<u64>,
    ) -> Result<Self, Error> {
        let (candidates, amending) = (Vec::new(), Vec::new());
        let mut search = Self { chain, query, options, records, candidates, amending };
        let end = if query.shows_writes() { u64::MAX } else { search.records.end };
        let segments: Vec<u64> = chain.segments(search.records.start..end).collect();
        for batch in segments.chunks(search.batch_size()) {
            for scopes in search.map(batch, |first| chain.scopes(first)) {
                scopes?.into_iter().for_each(|(run, scope)| search.note(run, &scope));
            }
        }
        Ok(search)
    }

    /// The index of the first of the last `lines` matches, and whether there are so many. It writes
    /// nothing to `out`, but flushes it after each page as a sign of life.
    pub(crate) fn start_of_last(
        &self,
        mut lines: u64,
        out: &mut dyn Write,
    ) -> Result<(u64, bool), Error> {
        let mut start = self.records.end;
        self.pages(self.records.clone(), true, |page| {
            for &index in page.indexes.iter().rev().take(lines as usize) {
                start = index;
                lines -= 1;
            }
            out.flush()?;
            Ok(if lines == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok((start, lines == 0))
    }

    /// From the first match to the last, if there is one.
    pub(crate) fn extent(&self) -> Result<Option<Range<u64>>, Error> {
        let mut first = None;
        self.pages(self.records.clone(), false, |page| {
            first = page.indexes.first().copied();
            Ok(if first.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        first.map(|first| Ok(first..self.start_of_last(1, &mut io::sink())?.0 + 1)).transpose()
    }

    /// Hands `take` the pages of `records` in order, or newest first.
    pub(super) fn pages(
        &self,
        records: Range<u64>,
        backwards: bool,
        mut take: impl FnMut(Page) -> Result<ControlFlow<()>, Error>,
    ) -> Result<(), Error> {
        let mut runs = self.candidates.clone();
        runs.retain(|run| run + BLOCK_RECORDS > records.start);
        if backwards {
            runs.reverse();
        }
        for batch in runs.chunks(self.batch_size()) {
            for page in self.map(batch, |run| self.page(run, &records)) {
                if take(page?)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn note(&mut self, run: u64, scope: &Scope) {
        let wanted = run < self.records.end && run + BLOCK_RECORDS > self.records.start;
        if wanted && self.query.window.may_overlap(scope) {
            self.candidates.push(run);
        }
        if scope.settles_from < run.saturating_sub(BLOCK_RECORDS) {
            self.amending.push((run, scope.settles_from));
        }
    }

    fn page(&self, index: u64, records: &Range<u64>) -> Result<Page, Error> {
        let run = self.chain.run(index)?;
        let times = self.query.window.times();
        let in_window = run.iter().filter(|linked| records.contains(&linked.index));
        let mut matches: Vec<Match<'_>> = in_window
            .filter(|linked| {
                let record = linked.record();
                let in_time = |times: &Range<_>| record.time().is_some_and(|t| times.contains(&t));
                times.as_ref().is_none_or(in_time) && self.shows(&record)
            })
            .map(|linked| (linked, None))
            .collect();
        if self.query.shows_writes() {
            self.settle(index, &run, &mut matches)?;
            let fate = self.query.filter.outcome;
            matches.retain(|(_, outcome)| fate.is_none_or(|f| f == Fate::of(outcome.as_ref())));
        }
        let signed_len = match (self.options.signers, matches.is_empty()) {
            (Some(signers), false) => {
                let heads = signers.prove(self.chain, run.range().end)?;
                Some(heads.first().map_or(0, |shorter| shorter.len))
            }
            _ => None,
        };
        Ok(Page {
            start: (run.range().start, run.prev()),
            end: (run.range().end, run.head()),
            text: render::lines(self.query, signed_len, &matches),
            indexes: matches.iter().map(|(linked, _)| linked.index).collect(),
        })
    }

    fn shows(&self, record: &Record<'_>) -> bool {
        match record {
            Record::Write(write) => !self.query.events && self.query.filter.admits(write),
            Record::Outcomes(_) => !self.query.events && !self.query.shows_writes(),
            _ => !self.query.shows_writes(),
        }
    }

    /// Finds the outcomes of `writes`, which lie in `run`, whose block starts at `block`.
    fn settle(&self, block: u64, run: &Records, writes: &mut [Match<'_>]) -> Result<(), Error> {
        let next = block + BLOCK_RECORDS;
        let later = &self.amending[self.amending.partition_point(|&(run, _)| run <= next)..];
        let later = later.iter().filter(|&&(_, from)| from < next).map(|&(run, _)| run);
        let mut unsettled = writes.len() - apply_outcomes(run, writes);
        for index in self.chain.runs(next..next + 1).chain(later) {
            if unsettled == 0 {
                break;
            }
            unsettled -= apply_outcomes(&*self.chain.run(index)?, writes);
        }
        Ok(())
    }

    fn batch_size(&self) -> usize {
        if self.options.one_thread { 1 } else { 2 * rayon::current_num_threads() }
    }

    fn map<T: Send>(&self, batch: &[u64], job: impl Fn(u64) -> T + Sync) -> Vec<T> {
        match *batch {
            [only] => vec![job(only)],
            _ => batch.par_iter().map(|&item| job(item)).collect(),
        }
    }
}

/// Gives `writes` the outcomes that `run` has for them, and says how many became final.
fn apply_outcomes(run: &Records, writes: &mut [Match<'_>]) -> usize {
    let mut settled = 0;
    for linked in run.iter() {
        let Record::Outcomes(outcomes) = linked.record() else { continue };
        for (index, outcome) in outcomes.filter(|&(index, _)| index < linked.index) {
            let Ok(place) = writes.binary_search_by_key(&index, |(write, _)| write.index) else {
                continue;
            };
            let known = &mut writes[place].1;
            if !known.as_ref().is_some_and(Outcome::is_final) {
                *known = Some(outcome.owned());
                settled += usize::from(outcome.is_final());
            }
        }
    }
    settled
}
