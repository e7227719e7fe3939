//! Finds where a lot lies in a chain, by the notes on it and by the tags that hold its id.
//!
//! A note or a poll may be logged long after what it tells of. A report that is too short hides
//! changes, so a lot begins at the earliest time that it may have, and ends only at a record.

mod by_notes;
mod by_tag;

use std::collections::BTreeSet;
use std::ops::Range;

use qgate_chain::{Outcome, Record, WallTime};
use qgate_history::BLOCK_RECORDS;

use super::Period;
use super::line::EventRow;
use crate::error::{Error, unknown_name};
use crate::inquiry::Inquiry;
use crate::state::Calendar;

/// A record's index, and the time that it tells of.
type Mark = (u64, WallTime);

/// The record that begins a lot, and the one after its last unless it hasn't ended.
#[derive(Clone, Copy)]
struct Extent(Mark, Option<Mark>);

struct Search<'a> {
    calendar: &'a Calendar,
    lot: &'a str,
    /// The ids that it has met.
    known: BTreeSet<String>,
    notes: Vec<EventRow>,
}

/// The period of `lot` within `window`, and the notes on it that lie outside that period.
pub(super) fn find(
    inquiry: &Inquiry<'_>,
    calendar: &Calendar,
    lot: &str,
    window: &Period,
) -> Result<(Period, Vec<EventRow>), Error> {
    let (chain, records) = (&inquiry.chain, &window.records);
    // The oldest note or write that a copy has of a lot need not be the lot's first.
    let first = chain.range().start;
    let is_offloaded =
        first > 0 && inquiry.source.is_node_folder() && chain.snapshot().pruned().is_none();
    if is_offloaded && window.times.start == WallTime(i64::MIN) {
        return Err(chain.archived());
    }
    let mut search = Search { calendar, lot, known: BTreeSet::new(), notes: Vec::new() };
    let mut extents = search.by_tags(inquiry, records)?;
    // Where a tag holds the lot, its notes count only if one ends it.
    let noted = search.by_notes(window)?.filter(|it| it.end.is_some() || extents.is_empty());
    // Only the whole chain shows that a note is a lot's first.
    if first > 0 && extents.is_empty() && noted.is_some_and(|it| !it.is_begun) {
        return Err(chain.archived());
    }
    extents.extend(noted.map(|it| Extent(it.start, it.end.or(it.successor))));

    let starts = extents.iter().map(|it| it.0);
    let start = starts.reduce(|one, other| (one.0.min(other.0), one.1.min(other.1)));
    let is_older = |(index, time): Mark| {
        index == first || calendar.scopes.iter().all(|(_, scope)| time < scope.earliest)
    };
    if first > 0 && records.start == first && start.is_none_or(is_older) {
        return Err(chain.archived());
    }
    let owner =
        format!("{}{}", chain.cell(), if *records == chain.range() { "" } else { " in that time" });
    search.known.retain(|it| !it.eq_ignore_ascii_case(lot));
    let (start, from) =
        start.ok_or_else(|| Error::Refused(unknown_name(owner, "lot", lot, &search.known)))?;
    let from = from.max(window.times.start);
    let start = first_after(calendar, from, records.start..start)?;

    let ends = extents.iter().map(|it| it.1).collect::<Option<Vec<_>>>();
    let last = ends.and_then(|it| it.into_iter().max());
    let (end, until) = match last {
        Some((end, time)) => (end, last_sent(calendar, time, start..end)?.min(window.times.end)),
        None => (records.end, window.times.end),
    };
    let (mut notes, is_open) = (search.notes, last.is_none());
    notes.retain(|note| !(start..end).contains(&note.index));
    Ok((Period { records: start..end, times: from..until.max(from), is_open }, notes))
}

/// The first of the writes at the end of `records` that all came after `time`, or else that end.
fn first_after(calendar: &Calendar, time: WallTime, records: Range<u64>) -> Result<u64, Error> {
    let mut start = records.end;
    // A longer lot is refused.
    let reach = records.start.max(records.end.saturating_sub(2 * super::RECORDS_MAX))..records.end;
    for writes in writes_backwards(calendar, &reach) {
        for (index, at) in writes? {
            if at <= time {
                return Ok(start);
            }
            start = index;
        }
    }
    Ok(start)
}

/// The time of the last write in `records`, if that is after `time`.
fn last_sent(calendar: &Calendar, time: WallTime, records: Range<u64>) -> Result<WallTime, Error> {
    for writes in writes_backwards(calendar, &records) {
        if let Some(&(_, at)) = writes?.first() {
            return Ok(at.max(time));
        }
    }
    Ok(time)
}

/// The writes in `records`, newest first and a run at a time. Dropped ones may be logged late too,
/// so they are left out.
fn writes_backwards(
    calendar: &Calendar,
    records: &Range<u64>,
) -> impl Iterator<Item = Result<Vec<Mark>, Error>> {
    let runs = calendar.scopes.iter().rev().map(|&(run, _)| run);
    runs.filter(|run| *run < records.end && run + BLOCK_RECORDS > records.start).map(|run| {
        calendar.forget_runs();
        let (run, resolved) = calendar.resolved(run)?;
        let is_dropped = |index| matches!(resolved.of(index).outcome, Some(Outcome::Dropped(_)));
        let indexes = run.range().rev().filter(|&it| records.contains(&it) && !is_dropped(it));
        let mark = |index| match run.get(index)?.record() {
            Record::Write(write) => Some((index, write.time)),
            _ => None,
        };
        Ok(indexes.filter_map(mark).collect())
    })
}
