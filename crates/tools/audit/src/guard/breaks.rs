//! The times through which no two nodes ran, and for which the chain therefore can't vouch.
//!
//! From format 7 on, the term that follows such a *break* says so. Earlier records only hint at one.

use std::collections::BTreeSet;
use std::ops::Range;

use qgate_chain::{Record, SKEW_US, Topic, WallTime, step_in};
use qgate_history::BLOCK_RECORDS;

use super::{FOR_EVER, Guard, Period};
use crate::chain::Chain;
use crate::error::Error;
use crate::state::{Calendar, Doubt, Ledger};

const BREAK: &str = "no two nodes ran through this time";
const RESTARTED: &str = "two nodes were started in this time";
const RELOADED: &str = "a node took up another plant file, which may have lacked a controller";

pub(crate) struct Break {
    /// That of the record which ends it.
    pub(crate) index: u64,
    pub(crate) times: Range<WallTime>,
    cause: &'static str,
}

impl Break {
    /// Whether the nodes were away, and didn't merely take up another plant file.
    pub(crate) fn is_outage(&self) -> bool {
        self.cause != RELOADED
    }
}

pub(crate) fn is_break(record: &Record<'_>) -> bool {
    matches!(record, Record::Term { after_break: true, .. })
}

/// Whether a record from before breaks had records hints at one.
pub(crate) fn ends_older_break(
    chain: &Chain,
    index: u64,
    record: &Record<'_>,
) -> Result<bool, Error> {
    Ok(matches!(record, Record::Term { .. } | Record::Note { topic: Topic::PlantChanged, .. })
        && chain.predates_breaks(index)?
        && !chain.breaks_in(index..index + 1, true)?.is_empty())
}

impl Chain {
    /// Whether the record at `index`, or the time just before it, is from before breaks had records.
    pub(crate) fn predates_breaks(&self, index: u64) -> Result<bool, Error> {
        if self.states_breaks {
            return Ok(false);
        }
        let summary = self.last_summary()?;
        let mut from = summary.records_breaks_from();
        // The first record usually settles it.
        for records in [summary.len()..1, summary.len()..index] {
            if from.is_none() {
                self.skim_events(records, |index, record| {
                    let is_new = matches!(record, Record::Genesis { version: 7.., .. });
                    from = from.or((is_new || is_break(record)).then_some(index));
                })?;
            }
        }
        Ok(from.is_none_or(|from| from > 0 && index <= from))
    }

    /// The breaks that end at one of `records`. If those are older, also the ones they hint at.
    pub(crate) fn breaks_in(
        &self,
        records: Range<u64>,
        mut is_older: bool,
    ) -> Result<Vec<Break>, Error> {
        let (mut all, mut starts) = (Vec::new(), Vec::new());
        // The nodes' notes follow the term, and its first writes may come between.
        let end = records.end.saturating_add(if is_older { BLOCK_RECORDS } else { 0 });
        self.skim_events(records.start..end, |index, record| {
            is_older &= !is_break(record);
            let (time, cause) = match *record {
                Record::Term { after_break: true, time, .. } => (time, BREAK),
                Record::Term { time, .. } if is_older && index > 1 => (time, RESTARTED),
                Record::Note { topic: Topic::PlantChanged, time, .. } if is_older => {
                    (time, RELOADED)
                }
                Record::Note { topic: Topic::Started, node, time, .. } => {
                    return starts.push((index, time, node.to_owned()));
                }
                _ => return,
            };
            all.extend((index < records.end).then_some(Break { index, times: time..time, cause }));
        })?;
        let is_shown = |it: &Break, since| {
            let later = &starts[starts.partition_point(|start| start.0 < it.index)..];
            let until = it.times.end.0 + SKEW_US;
            let within = later.iter().filter(|start| since < start.1 && start.1.0 <= until);
            it.cause != RESTARTED || BTreeSet::from_iter(within.map(|it| &it.2)).len() > 1
        };
        all.retain(|it| is_shown(it, WallTime(i64::MIN)));
        if all.iter().any(Break::is_outage) {
            let calendar = Calendar::of(self)?;
            for it in all.iter_mut().filter(|it| it.is_outage()) {
                it.times.start = calendar.time_reached(it.index)?;
            }
        }
        all.retain(|it| is_shown(it, it.times.start));
        for it in all.iter_mut().filter(|it| it.is_outage()) {
            it.times.end = self.latest_end(it)?;
        }
        Ok(all)
    }

    /// Two nodes can elect a leader before a third clock has decided between theirs, so the term
    /// that ends a break may be dated by a slow one.
    fn latest_end(&self, Break { index, times, .. }: &Break) -> Result<WallTime, Error> {
        let (mut first_leader, mut step) = (None, None);
        self.skim_events(*index..index + BLOCK_RECORDS, |_, record| match *record {
            Record::Term { leader, .. } => _ = first_leader.get_or_insert(leader.to_owned()),
            Record::Note { topic: Topic::ClockStep, node, text, .. }
                if first_leader.as_deref() == Some(node) =>
            {
                step = step.or(step_in(text));
            }
            _ => {}
        })?;
        match WallTime(times.end.0.saturating_add(step.unwrap_or(0).max(0))) {
            end if end >= times.start => Ok(end),
            _ => Ok(Calendar::of(self)?.first_time_after(*index, times.start)?.unwrap_or(FOR_EVER)),
        }
    }
}

impl Guard {
    /// Adds those that end among the period's records, and the one in which the period ends. No
    /// ledger holds those of older records, so they are added back to the oldest value.
    pub(super) fn add_breaks(&mut self, chain: &Chain, ledger: &Ledger) -> Result<(), Error> {
        let Period { records, times: period } = self.period.clone();
        let first = ledger.oldest_basis().filter(|_| self.is_older).unwrap_or(records.start);
        // A wrong clock can put the record that ends one just before those of its time.
        let recent = first.saturating_sub(BLOCK_RECORDS).max(chain.range().start)..first;
        let last = ledger.breaks.iter().find(|it| it.doubt == Doubt::Unvouched).map(|it| it.index);
        let first = last.filter(|it| recent.contains(it)).unwrap_or(first);
        for Break { index, times, cause } in
            chain.breaks_in(first..records.end + 1, self.is_older)?
        {
            let has_begun = times.start < period.end;
            if index < records.end && (has_begun || cause == BREAK) {
                self.add_placed(Doubt::Unvouched, times, index..index + 1, cause);
            } else if has_begun {
                self.add_timed(Doubt::Unvouched, WallTime(times.start.0 + 1)..FOR_EVER, cause);
            }
        }
        Ok(())
    }
}
