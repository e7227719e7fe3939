//! Reads a chain backwards for the values that addresses had before some record.
//!
//! It goes only as far as its caller needs, and a step at a time, so that a node can show that it is
//! at work. A run that writes only addresses whose values are already known is just skimmed.

use std::ops::Range;
use std::sync::Arc;

use qgate_chain::{Record, Write};
use qgate_history::{BLOCK_RECORDS, block_of, segment_of};
use qgate_modbus::Table;

use super::outcomes::{Resolved, Resolver};
use super::pages::map;
use super::request::Filter;
use super::room::Budget;
use super::values::{Value, Values, ends_old_values, span_of};
use crate::chain::Chain;
use crate::error::Error;

/// Each step reads twice as many runs as the one before, up to this many.
const STEP_RUNS_MAX: u64 = 128;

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
    /// What an export says about the time before it, once all of its records have been read.
    stated: Option<Arc<Values>>,
}

impl Earlier {
    /// The values that `records` leave.
    pub(super) fn after(records: Range<u64>, chain: &Chain, budget: Budget) -> Self {
        let unread = records.start.max(chain.range().start)..records.end;
        let mut earlier =
            Self { values: Values::within(budget), unread, step_runs: 1, ..Self::default() };
        earlier.notice_start_of(chain);
        earlier
    }

    /// The value of an address, unless no write to it has been found.
    pub(super) fn get(&self, write: &Write<'_>, table: Table, address: u16) -> Option<Value> {
        self.values.get(write, table, address)
    }

    /// What an export says of an address that none of its earlier records has a write to.
    pub(super) fn stated(&self, write: &Write<'_>, table: Table, address: u16) -> Option<Value> {
        self.stated.as_ref()?.get(write, table, address)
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

    /// Reads some more runs, `batch_len` at once, for the devices that `filter` admits.
    pub(super) fn step(&mut self, resolver: &mut Resolver, filter: &Filter, batch_len: usize) {
        match self.read_runs(resolver, filter, batch_len) {
            Ok(()) => self.notice_start_of(&resolver.chain),
            Err(_) => (self.stopped_at, self.unread) = (Some(self.unread.end), 0..0),
        }
        resolver.forget_runs();
    }

    fn notice_start_of(&mut self, chain: &Chain) {
        let start = chain.range().start;
        if start > 0 && self.unread.end <= start && !self.has_met_end {
            self.stated = chain.stated_values();
            self.stopped_at = self.stated.is_none().then_some(start);
        }
    }

    fn read_runs(
        &mut self,
        resolver: &mut Resolver,
        filter: &Filter,
        batch_len: usize,
    ) -> Result<(), Error> {
        let Some(last) = self.unread.clone().next_back() else { return Ok(()) };
        resolver.note_segment(segment_of(last))?;
        let from = block_of(last).saturating_sub((self.step_runs - 1) * BLOCK_RECORDS);
        let from = from.max(segment_of(last)).max(self.unread.start);
        self.step_runs = STEP_RUNS_MAX.min(2 * self.step_runs);
        for batch in Vec::from_iter(resolver.chain.runs(from..last + 1)).rchunks(batch_len) {
            resolver.forget_runs();
            let read = map(batch, |run| self.read_if_needed(resolver, filter, run));
            for (&run, resolved) in batch.iter().zip(read).rev() {
                resolved?.into_iter().for_each(|resolved| self.take_in(filter, &resolved));
                if self.has_met_end || self.has_overflowed() {
                    self.unread = 0..0;
                    return Ok(());
                }
                self.unread.end = run;
            }
        }
        self.unread.end = from;
        Ok(())
    }

    fn read_if_needed(
        &self,
        resolver: &Resolver,
        filter: &Filter,
        run: u64,
    ) -> Result<Option<Resolved>, Error> {
        let is_needed = |record: &Record<'_>| match record {
            Record::Write(write) => filter.needs_values_of(write) && !self.values.outdates(write),
            _ => ends_old_values(record),
        };
        if !resolver.chain.may_have(run, is_needed)? {
            return Ok(None);
        }
        resolver.resolve(resolver.chain.run(run)?).map(Some)
    }

    fn take_in(&mut self, filter: &Filter, resolved: &Resolved) {
        let indexes = resolved.run.range().rev().filter(|index| self.unread.contains(index));
        for linked in indexes.filter_map(|index| resolved.run.get(index)) {
            let record = linked.record();
            if ends_old_values(&record) {
                return self.has_met_end = true;
            }
            if let Record::Write(write) = record
                && filter.needs_values_of(&write)
            {
                self.values.add_earlier(&write, resolved.of(linked.index));
            }
        }
    }
}

/// Looks up the values that a chain's addresses had before one record, once for each address.
pub(crate) struct ValuesBefore {
    resolver: Resolver,
    earlier: Earlier,
    /// The addresses that have been looked up.
    given: Values,
}

impl ValuesBefore {
    pub(crate) fn new(chain: &Chain, index: u64, budget: Budget) -> Result<Self, Error> {
        // The outcomes of a run's writes are in that run and the next.
        let mut resolver = Resolver::new(chain.clone(), 2);
        chain.segments(index..u64::MAX).try_for_each(|first| resolver.note_segment(first))?;
        let (earlier, given) = (Earlier::after(0..index, chain, budget), Values::within(budget));
        Ok(Self { resolver, earlier, given })
    }

    /// The value of each of a write's addresses, unless all have been given before or none is known.
    /// None is once there is no room to look further. It calls `on_step` after each step back.
    pub(crate) fn of(
        &mut self,
        write: &Write<'_>,
        mut on_step: impl FnMut() -> Result<(), Error>,
    ) -> Result<Option<Vec<Value>>, Error> {
        let Some(span) = span_of(write).filter(|&span| !self.given.covers(write, span)) else {
            return Ok(None);
        };
        while !self.earlier.is_exhausted() && !self.earlier.values.covers(write, span) {
            self.earlier.step(&mut self.resolver, &Filter::default(), 1);
            on_step()?;
        }
        if self.earlier.has_overflowed() {
            (self.earlier, self.given) = Default::default();
        }
        let value = |address| {
            let found = self.earlier.get(write, span.table, address);
            found.or_else(|| self.earlier.stated(write, span.table, address)).flatten()
        };
        let values = Vec::from_iter((span.start..=span.last).map(value));
        if values.iter().all(Option::is_none) {
            return Ok(None);
        }
        self.given.fill(write, span, |_| None);
        Ok(Some(values))
    }
}
