//! Reads a chain backwards for the values that addresses had before some record.
//!
//! It goes only as far as its caller needs, and a step at a time, so that a node can show that it is
//! at work. A run that writes only addresses whose values are already known is passed over by
//! its outline, or else just skimmed.

use std::collections::BTreeMap;
use std::ops::Range;

use qgate_chain::{Record, Write};
use qgate_history::{BLOCK_RECORDS, block_of, segment_of};
use qgate_modbus::{Span, Table};

use super::outcomes::{Resolved, Resolver};
use super::pages::map;
use super::request::Filter;
use super::room::Budget;
use super::twins;
use super::unanswered::Unanswered;
use super::values::{Value, Values, outdates_writes};
use crate::chain::Chain;
use crate::error::Error;
use crate::outline::{Contents, Writer, chapter_of};
use crate::revisions::StoredRevisions;
use crate::state::Wiring;

/// Each step reads twice as many runs as the one before, up to this many.
const STEP_RUNS_MAX: u64 = 128;
/// A shorter step is read sooner than its segment's outline.
const OUTLINED_STEP_RUNS_MIN: u64 = 4;

/// The values before a record, as far as they have been looked for.
#[derive(Default)]
pub(super) struct Earlier {
    values: Values,
    unread: Range<u64>,
    step_runs: u64,
    /// Where reading had to stop, at damage or at the start of a partial copy.
    stopped_at: Option<u64>,
    /// It has come to a record, such as a release, that ends all old values.
    has_met_end: bool,
    /// A segment's first index, and the contents of its chapters.
    outline: Option<(u64, Vec<(u64, Contents)>)>,
}

impl Earlier {
    /// The values that `records` leave.
    pub(super) fn after(
        records: Range<u64>,
        chain: &Chain,
        (budget, wiring): (Budget, &Wiring),
    ) -> Self {
        let unread = records.start.max(chain.range().start)..records.end;
        let mut earlier = Self {
            values: Values::within(budget, wiring),
            unread,
            step_runs: 1,
            ..Self::default()
        };
        earlier.notice_start_of(chain);
        earlier
    }

    /// The value of an address, unless no write to it has been found.
    pub(super) fn get(&self, write: &Write<'_>, table: Table, address: u16) -> Option<Value> {
        self.values.get(write, table, address)
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.unread.is_empty()
    }

    /// Whether it had no room for all that it met, so that its values can't be used.
    pub(super) fn has_overflowed(&self) -> bool {
        self.values.has_overflowed()
    }

    /// The index before which records exist that it couldn't read.
    pub(super) fn stopped_at(&self) -> Option<u64> {
        self.stopped_at
    }

    /// Goes on from where it stopped, in a `chain` that now begins earlier.
    pub(super) fn resume(&mut self, chain: &Chain) {
        if let Some(end) = self.stopped_at.take() {
            self.unread = chain.range().start..end;
            self.notice_start_of(chain);
        }
    }

    /// Reads some more runs, `batch_len` at once, for the devices that `filter` admits.
    pub(super) fn step(
        &mut self,
        resolver: &mut Resolver,
        wanted: (&Filter, &StoredRevisions),
        batch_len: usize,
    ) {
        match self.read_runs(resolver, wanted, batch_len) {
            Ok(()) => self.notice_start_of(&resolver.chain),
            Err(_) => (self.stopped_at, self.unread) = (Some(self.unread.end), 0..0),
        }
        resolver.forget_runs();
    }

    fn notice_start_of(&mut self, chain: &Chain) {
        let start = chain.range().start;
        if start > 0 && self.unread.end <= start && !self.has_met_end {
            self.stopped_at = Some(start);
        }
    }

    fn read_runs(
        &mut self,
        resolver: &mut Resolver,
        (filter, revisions): (&Filter, &StoredRevisions),
        batch_len: usize,
    ) -> Result<(), Error> {
        let Some(last) = self.unread.clone().next_back() else { return Ok(()) };
        resolver.note_segment(segment_of(last))?;
        let from = block_of(last).saturating_sub((self.step_runs - 1) * BLOCK_RECORDS);
        let from = from.max(segment_of(last)).max(self.unread.start);
        let is_older = resolver.chain.predates_breaks(last)?;
        let hinted =
            if is_older { resolver.chain.breaks_in(from..last + 1, true)?.pop() } else { None };
        let from = hinted.as_ref().map_or(from, |it| it.index);
        self.unread.start = hinted.as_ref().map_or(self.unread.start, |it| it.index);
        let first = segment_of(last);
        if self.step_runs >= OUTLINED_STEP_RUNS_MIN
            && self.outline.as_ref().is_none_or(|it| it.0 != first)
        {
            self.outline = Some((first, resolver.chain.contents(first)));
        }
        self.step_runs = STEP_RUNS_MAX.min(2 * self.step_runs);
        for batch in Vec::from_iter(resolver.chain.runs(from..last + 1)).rchunks(batch_len) {
            resolver.forget_runs();
            let read = map(batch, |run| self.read_if_needed(resolver, filter, run));
            for (&run, resolved) in batch.iter().zip(read).rev() {
                if let Some(resolved) = resolved? {
                    let shared = twins::shared_in(revisions, &resolver.chain, &resolved)?;
                    self.take_in(resolver, filter, &resolved, shared);
                }
                if self.has_met_end || self.has_overflowed() {
                    self.unread = 0..0;
                    return Ok(());
                }
                self.unread.end = run;
            }
        }
        (self.unread.end, self.has_met_end) = (from, hinted.is_some());
        Ok(())
    }

    fn read_if_needed(
        &self,
        resolver: &Resolver,
        filter: &Filter,
        run: u64,
    ) -> Result<Option<Resolved>, Error> {
        let is_needed = |record: &Record<'_>| match record {
            Record::Write(write) => {
                filter.needs_values_of(write, self.values.wiring()) && !self.values.outdates(write)
            }
            _ => outdates_writes(record),
        };
        if self.can_pass_over(filter, run) || !resolver.chain.may_have(run, is_needed)? {
            return Ok(None);
        }
        resolver.resolve(resolver.chain.run(run)?).map(Some)
    }

    /// Whether the outline shows that a run has nothing to add.
    fn can_pass_over(&self, filter: &Filter, run: u64) -> bool {
        let mut chapters = self.outline.iter().flat_map(|(_, chapters)| chapters);
        let Some((_, contents)) = chapters.find(|(start, _)| *start == chapter_of(run)) else {
            return false;
        };
        let is_followed = |span: &Span| filter.followed().is_none_or(|it| it.overlaps(span));
        let adds = |writer: &Writer| {
            let write = writer.sample(0);
            let spans = writer.spans_in(run).filter(is_followed).map(Some);
            let mut spans = spans.chain(writer.has_unknown_effect.then_some(None));
            filter.follows_unit_of(&write, self.values.wiring())
                && spans.any(|it| !self.values.outdates_at(&write, it))
        };
        let may_have_poll = contents.observed_since.is_some() && contents.events.has(run);
        !may_have_poll && !contents.breaks.has(run) && !contents.writers_in(run).any(adds)
    }

    /// `undone` has the addresses of its writes that something else may have changed since.
    fn take_in(
        &mut self,
        resolver: &Resolver,
        filter: &Filter,
        resolved: &Resolved,
        mut undone: BTreeMap<u64, Vec<Span>>,
    ) {
        let mut unanswered = Unanswered::before(resolver, resolved, self.values.wiring());
        for (index, write, resolution) in resolved.writes() {
            let spans = unanswered.follow((index, &write, resolution), self.values.wiring());
            if !spans.is_empty() {
                undone.entry(index).or_insert(spans);
            }
        }
        let indexes = resolved.run.range().rev().filter(|index| self.unread.contains(index));
        for linked in indexes.filter_map(|index| resolved.run.get(index)) {
            let record = linked.record();
            if outdates_writes(&record) {
                return self.has_met_end = true;
            }
            if let Record::Write(write) = record
                && filter.needs_values_of(&write, self.values.wiring())
            {
                for &span in undone.get(&linked.index).into_iter().flatten() {
                    self.values.fill(&write, span, |_| None);
                }
                self.values.add_earlier(&write, resolved.of(linked.index));
            }
        }
    }
}
