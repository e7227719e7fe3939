//! Finds where a lot lies in a chain, by the notes on it and by the tags that hold its id.
//!
//! A report that is too short hides changes, so a lot is the widest span that the evidence allows.
//! It begins at the earliest time that it may have, and ends only at a record.

mod beginning;
mod by_notes;
mod by_tag;
mod holder;

use std::collections::BTreeSet;

use qgate_chain::WallTime;

use super::Period;
use super::line::EventRow;
use crate::error::{Error, unknown_name};
use crate::inquiry::Inquiry;
use crate::state::Calendar;

/// A refusal names the ids that are most like the one asked for, among so many.
const KNOWN_MAX: usize = 1 << 16;

const BEGUN_BEFORE: &str = "The lot had begun before then.";
const BEGUN_UNSEEN: &str =
    "The lot may have begun that early without a record, though the log shows its id only later.";

/// A record's index, and the time that it tells of.
type Mark = (u64, WallTime);

/// Where one tag, or the notes, put a lot.
#[derive(Clone, Copy)]
struct Extent {
    start: Mark,
    /// Why it may have begun elsewhere.
    caveat: Option<&'static str>,
    /// The last record that gave its id. That may begin a rework, so no earlier note ends the lot.
    repeated: Mark,
    /// The record after its last, unless it hasn't ended.
    end: Option<Mark>,
}

struct Search<'a> {
    inquiry: &'a Inquiry<'a>,
    calendar: &'a Calendar,
    /// In lower case.
    lot: String,
    /// The ids that it has met.
    known: BTreeSet<String>,
    notes: Vec<EventRow>,
    /// A controller that held the lot has left the plant file, or has a new name and address.
    has_lost_holder: bool,
}

impl Search<'_> {
    fn is_lot(&self, id: &str) -> bool {
        id.to_lowercase() == self.lot
    }

    fn meet(&mut self, id: &str) {
        if !id.is_empty() && self.known.len() < KNOWN_MAX && !self.is_lot(id) {
            self.known.insert(id.to_owned());
        }
    }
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
    let (known, notes, has_lost_holder) = Default::default();
    let mut search =
        Search { inquiry, calendar, lot: lot.to_lowercase(), known, notes, has_lost_holder };
    let mut extents = search.by_tags(records)?;
    // Where a tag holds the lot, its notes count only if one ends it.
    let noted = search.by_notes(window)?.filter(|it| it.end.is_some() || extents.is_empty());
    // Only the whole chain shows that a note is a lot's first.
    if first > 0 && extents.is_empty() && noted.is_some_and(|it| !it.is_begun) {
        return Err(chain.archived());
    }
    if let Some(end) = noted.and_then(|it| it.end) {
        let is_before = |it: &&mut Extent| it.repeated.0 < end.0 && it.repeated.1 <= end.1;
        extents.iter_mut().filter(is_before).for_each(|it| it.end = Some(end));
    }
    if let Some(noted) = noted {
        let lost = if noted.is_begun { None } else { search.loss_just_before(noted.start.0)? };
        let (start, caveat) = (lost.unwrap_or(noted.start), lost.map(|_| BEGUN_UNSEEN));
        extents.push(Extent { start, caveat, repeated: start, end: noted.end.or(noted.successor) });
    }

    let starts = extents.iter().map(|it| it.start);
    let start = starts.reduce(|one, other| (one.0.min(other.0), one.1.min(other.1)));
    let is_older = |(index, time): Mark| {
        index <= first || calendar.scopes.iter().all(|(_, scope)| time < scope.earliest)
    };
    if first > 0 && records.start == first && start.is_none_or(is_older) {
        return Err(chain.archived());
    }
    let owner =
        format!("{}{}", chain.cell(), if *records == chain.range() { "" } else { " in that time" });

    let (start, from) =
        start.ok_or_else(|| Error::Refused(unknown_name(owner, "lot", lot, &search.known)))?;
    let is_cut = from < window.times.start;
    let beginning = is_cut.then_some(BEGUN_BEFORE).or(extents.iter().find_map(|it| it.caveat));
    let from = from.max(window.times.start);
    // A note or a poll may be logged long after the time that it tells of.
    let start = start.min(calendar.place_of(from)?.start).max(records.start);

    let ends = extents.iter().map(|it| it.end).collect::<Option<Vec<_>>>();
    let last = ends.and_then(|it| it.into_iter().max());
    let (end, until) = match last {
        Some((end, time)) => {
            let sent = calendar.last_sent_before(end)?.filter(|it| it.0 >= start);
            (end, sent.map_or(time, |it| it.1.max(time)).min(window.times.end))
        }
        None => (records.end, window.times.end),
    };
    let (mut notes, is_open) = (search.notes, last.is_none());
    notes.retain(|note| !(start..end).contains(&note.index));
    let period = Period {
        records: start..end.max(start),
        times: from..until.max(from),
        is_open,
        is_end_hidden: is_open && search.has_lost_holder,
        beginning,
        has_late_note: noted.is_some_and(|it| it.has_late_note),
        starts_at_time: is_cut,
        unsure_from: window.unsure_from.filter(|_| is_open),
    };
    Ok((period, notes))
}
