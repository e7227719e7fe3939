//! The times through which no two nodes ran, and for which the chain therefore can't vouch.
//!
//! From format 7 on, the term that follows such a *break* says so. Earlier records only hint at one.

use std::collections::BTreeSet;

use qgate_chain::{Record, SKEW_US, Topic, WallTime};
use qgate_history::BLOCK_RECORDS;

use super::{FOR_EVER, Guard, Period};
use crate::chain::Chain;
use crate::error::Error;
use crate::state::{Calendar, Doubt, Ledger};

const BREAK: &str = "no two nodes ran through this time";
const RESTARTED: &str = "two nodes were started in this time";
const RELOADED: &str = "a node took up another plant file, which may have lacked a controller";

pub(crate) fn is_break(record: &Record<'_>) -> bool {
    matches!(record, Record::Term { after_break: true, .. })
}

impl Chain {
    /// Whether the record at `index`, or the time just before it, is from before breaks had records.
    pub(crate) fn predates_breaks(&self, index: u64) -> Result<bool, Error> {
        if self.states_breaks {
            return Ok(false);
        }
        let summary = self.last_summary()?;
        let mut from = summary.records_breaks_from();
        if from.is_none() {
            self.skim_events(summary.len()..index.max(1), |index, record| {
                let is_new = matches!(record, Record::Genesis { version: 7.., .. });
                from = from.or((is_new || is_break(record)).then_some(index));
            })?;
        }
        Ok(from.is_none_or(|from| from > 0 && index <= from))
    }
}

impl Guard {
    /// Adds those that end among the period's records, and the one in which the period ends.
    pub(super) fn add_breaks(&mut self, calendar: &Calendar) -> Result<(), Error> {
        let Period { records, times } = self.period.clone();
        let mut terms = Vec::new();
        calendar.chain().skim_events(records.start..records.end + 1, |index, record| {
            terms.extend(record.time().filter(|_| is_break(record)).map(|time| (index, time)));
        })?;
        for (index, time) in terms {
            let since = calendar.time_reached(index)?;
            if index < records.end {
                self.add_placed(Doubt::Unvouched, since..time, index..index + 1, BREAK);
            } else if since < times.end {
                self.add_timed(Doubt::Unvouched, WallTime(since.0 + 1)..FOR_EVER, BREAK);
            }
        }
        Ok(())
    }

    /// Adds what the records of earlier formats show of breaks, back to the oldest value.
    pub(super) fn add_older_breaks(
        &mut self,
        calendar: &Calendar,
        ledger: &Ledger,
    ) -> Result<(), Error> {
        let Period { records, times } = self.period.clone();
        let (mut terms, mut starts, mut reloads) = (Vec::new(), Vec::new(), Vec::new());
        let (first, mut is_older) = (ledger.oldest_basis().unwrap_or(records.start), true);
        // The nodes' notes follow the term, and its first writes may come between.
        calendar.chain().skim_events(first..records.end + BLOCK_RECORDS, |index, record| {
            is_older &= !is_break(record);
            let counts = is_older && index < records.end;
            match *record {
                Record::Term { time, .. } if counts && index > 1 => terms.push((index, time)),
                Record::Note { topic: Topic::PlantChanged, time, .. } if counts => {
                    reloads.push((index, time));
                }
                Record::Note { topic: Topic::Started, node, time, .. } => {
                    starts.push((index, time, node.to_owned()));
                }
                _ => {}
            }
        })?;
        for (index, time) in terms {
            let later = &starts[starts.partition_point(|it| it.0 < index)..];
            let are_two_after = |since| {
                let within = later.iter().filter(|it| since < it.1 && it.1.0 <= time.0 + SKEW_US);
                BTreeSet::from_iter(within.map(|it| &it.2)).len() > 1
            };
            if are_two_after(WallTime(i64::MIN))
                && let since = calendar.time_reached(index)?
                && are_two_after(since)
                && since < times.end
            {
                self.add_placed(Doubt::Unvouched, since..time, index..index + 1, RESTARTED);
            }
        }
        for (index, time) in reloads.into_iter().filter(|it| it.1 <= times.end) {
            self.add_placed(Doubt::Unvouched, time..time, index..index + 1, RELOADED);
        }
        Ok(())
    }
}
