//! Which passed connections were open at a place in a chain, wherever their records lie.

use std::collections::BTreeMap;
use std::ops::Range;

use qgate_chain::{Passage, Record, WallTime, may_set_values};
use qgate_history::{BLOCK_RECORDS, segment_of};

use super::FOR_EVER;
use crate::chain::Chain;
use crate::error::Error;
use crate::search::Gap;

/// The index after a connection's last record, and when it had ended.
pub(super) type End = (u64, WallTime);

const STILL_OPEN: End = (u64::MAX, FOR_EVER);

/// The connections that may set values, and are open before some record.
#[derive(Clone, Debug, Default)]
pub(crate) struct Passages {
    known: Vec<Passage>,
    /// In an export, the end of those that were opened before its first record.
    inherited: Option<End>,
}

impl Passages {
    /// Those before the record at `index`, or before the copy's first.
    pub(crate) fn before(chain: &Chain, index: u64) -> Result<Self, Error> {
        let start = chain.range().start;
        let index = index.max(start);
        let (mut open, from) = match chain.is_export() {
            true => (Self { inherited: inherited(chain)?, ..Self::default() }, start),
            false => {
                let summary = match chain.last_summary() {
                    Ok(last) if last.len() <= index => last,
                    _ => chain
                        .snapshot()
                        .summary_at(segment_of(index))
                        .map_err(|it| chain.locate(it))?,
                };
                let known = summary.passages().iter().filter(|it| it.reaches_beyond(&[]));
                (Self { known: known.copied().collect(), inherited: None }, summary.len())
            }
        };
        for records in runs_with_passages(chain, from..index) {
            chain.skim(records, |index, record| open.apply(index, record))?;
        }
        Ok(open)
    }

    /// Takes in the record at `index`.
    pub(crate) fn apply(&mut self, index: u64, record: &Record<'_>) {
        match record {
            Record::Opened(it) if may_set_values(it) => self.known.push(Passage::new(it, index)),
            Record::Closed(closed) => self.known.retain(|it| it.index != closed.of),
            _ => {}
        }
        self.inherited
            .take_if(|&mut (end, until)| end <= index + 1 && record.time() >= Some(until));
    }

    /// Whether one may reach a controller that has none of these names.
    pub(crate) fn reach_beyond(&self, controllers: &[String]) -> bool {
        self.inherited.is_some() || self.known.iter().any(|it| it.reaches_beyond(controllers))
    }

    pub(crate) fn is_empty(&self) -> bool {
        !self.reach_beyond(&[])
    }

    /// Where the last of those that were open before the record at `index` ends, if any was.
    pub(super) fn end_of_those_before(chain: &Chain, index: u64) -> Result<Option<End>, Error> {
        let Self { mut known, inherited: mut end } = Self::before(chain, index)?;
        known.retain(|it| it.index < index);
        let mut runs = runs_with_passages(chain, index..u64::MAX);
        while !known.is_empty() {
            let Some(records) = runs.next() else { return Ok(Some(STILL_OPEN)) };
            chain.skim(records, |index, record| {
                if let Record::Closed(closed) = record
                    && known.extract_if(.., |it| it.index == closed.of).count() > 0
                {
                    end = end.max(Some((index + 1, closed.time)));
                }
            })?;
        }
        Ok(end)
    }
}

/// An export has no summary, so only a renewal or an end shows a connection from before it.
fn inherited(export: &Chain) -> Result<Option<End>, Error> {
    let first = export.range().start;
    if first == 0 {
        return Ok(None);
    }
    // The process that carries each of the export's own connections.
    let mut own = BTreeMap::new();
    let is_stated = export.stated_holes().contains(&Gap::Passed);
    let (mut closed, mut leased) = (None, is_stated.then_some(STILL_OPEN));
    export.skim(export.range(), |index, record| match record {
        Record::Opened(it) => _ = own.insert(index, it.origin.incarnation),
        Record::Renewed(it) if own.values().all(|&by| by != it.origin.incarnation) => {
            leased = Some((index + 1, it.lease_end()));
        }
        Record::Closed(it) if it.of >= first => _ = own.remove(&it.of),
        Record::Closed(it) if it.may_set_values => {
            (closed, leased) = (Some((index + 1, it.time)), None);
        }
        _ => {}
    })?;
    Ok(closed.max(leased))
}

fn runs_with_passages(chain: &Chain, records: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let runs = chain.runs_with_contents(records.clone());
    let runs =
        runs.filter(|(run, contents)| contents.as_ref().is_none_or(|it| it.passages.has(*run)));
    runs.map(move |(run, _)| run.max(records.start)..records.end.min(run + BLOCK_RECORDS))
}
