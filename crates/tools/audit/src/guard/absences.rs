//! When a controller was out of the plant file. Searches, exports and reports all ask here.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use qgate_chain::{Names, Record, WallTime};
use qgate_config::Address;
use qgate_config::revision::{Revision, RevisionId};
use qgate_history::{BLOCK_RECORDS, SEGMENT_RECORDS};

use crate::chain::Chain;
use crate::error::Error;
use crate::search::{InForce, Timeline};

/// A cell's controllers. One may change its name in one revision, and its address in another.
type List = Arc<[(String, Address)]>;

pub(crate) type Fetch<'a> = &'a dyn Fn(RevisionId) -> Result<Option<Revision>, Error>;

/// By revision and cell. Equal lists share their memory.
static LISTS: Mutex<BTreeMap<RevisionId, HashMap<String, List>>> = Mutex::new(BTreeMap::new());

pub(crate) struct Absence {
    /// It has none in a plant without revisions, whose layouts show only that one may have left.
    pub(crate) controller: Option<String>,
    /// The record by which it left,
    pub(crate) first: u64,
    /// and the one by which it had returned, if it has.
    pub(crate) last: Option<u64>,
}

impl Chain {
    /// The absences that meet `records`, by the revisions that can be fetched. A controller that has
    /// left for good is no part of the cell in later records. Those that are `known` were listed before.
    pub(crate) fn absences(
        &self,
        records: &Range<u64>,
        fetch: Fetch<'_>,
        known: &[&str],
    ) -> Result<Vec<Absence>, Error> {
        let start = records.start.saturating_sub(1);
        let timeline = Timeline::of(self, start..u64::MAX);
        let (mut all, mut added) = self.absences_by(&timeline, fetch)?;
        if !added.is_empty() {
            let whole = Timeline::of(self, 0..u64::MAX);
            (all, added) = self.absences_by(&whole, fetch)?;
            // No list shows which controller left with the first revision, so any later one may be it.
            if let Some(first) = self.departure_at_first_revision(&whole)? {
                all.extend(added.drain(..).map(|it| Absence { first, ..it }));
            }
        }
        added.retain(|it| it.controller.as_ref().is_some_and(|it| known.contains(&&**it)));
        all.extend(added.into_iter().filter(|_| self.range().start > 0));
        if !matches!(timeline.at(start.max(self.range().start)), InForce::Revision(_)) {
            let revised = timeline.iter().find(|it| matches!(it.1, InForce::Revision(_)));
            let end = revised.map_or(records.end, |it| it.0.min(records.end));
            all.extend(self.absence_by_layouts(start..end)?);
        }
        all.retain(|it| it.first < records.end && records.start <= it.last.unwrap_or(it.first));
        Ok(all)
    }

    /// Whether one of them meets both `records` and `times`.
    pub(crate) fn has_absence(
        &self,
        records: &Range<u64>,
        times: &Range<WallTime>,
    ) -> Result<bool, Error> {
        let time_at = |index: u64| {
            let mut time = None;
            self.skim(index..index + 1, |_, record| time = record.time()).map(|()| time)
        };
        for Absence { first, last, .. } in
            self.absences(records, &|id| self.revisions.read(id), &[])?
        {
            if time_at(first)? < Some(times.end)
                && time_at(last.unwrap_or(first))? > Some(times.start)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The layout by which a name may have gone as the first revision came.
    fn departure_at_first_revision(&self, timeline: &Timeline) -> Result<Option<u64>, Error> {
        let mut revisions = timeline.iter().filter(|it| it.1.revision().is_some()).map(|it| it.0);
        let Some(revised) = revisions.next() else { return Ok(None) };
        let end = revisions.next().unwrap_or(u64::MAX).min(revised + BLOCK_RECORDS);
        let start = revised.saturating_sub(BLOCK_RECORDS).max(self.range().start);
        let mut first = None;
        self.skim_events(start..end, |index, record| {
            if let Record::Layout { deadline_us: 1.., names: Names::Changed, .. } = record {
                first.get_or_insert(index);
            }
        })?;
        Ok(first)
    }

    /// Those that begin in `timeline`, and the time before each other controller was added.
    fn absences_by(
        &self,
        timeline: &Timeline,
        fetch: Fetch<'_>,
    ) -> Result<(Vec<Absence>, Vec<Absence>), Error> {
        let is_one = |one: &(String, Address), other: &(String, Address)| {
            one.0 == other.0 || one.1 == other.1
        };
        let of = |name: &str, first, last| Absence { controller: Some(name.into()), first, last };
        let (mut all, mut added, mut away) = (Vec::new(), Vec::new(), Vec::new());
        let mut listed = None::<List>;
        for (index, in_force) in timeline.iter() {
            let list = in_force.revision().map(|id| list_in(id, self.cell(), fetch)).transpose()?;
            // The whole cell's removal is a lapse of its own.
            let Some(list) = list.flatten().filter(|it| !it.is_empty()) else { continue };
            let Some(before) = listed.replace(Arc::clone(&list)) else { continue };
            for new in list.iter().filter(|it| !before.iter().any(|old| is_one(old, it))) {
                let count = all.len();
                let back = away.extract_if(.., |(old, _)| is_one(old, new));
                all.extend(back.map(|(old, first)| of(&old.0, first, Some(index))));
                added.extend(
                    (all.len() == count).then(|| of(&new.0, self.range().start, Some(index))),
                );
            }
            let gone = before.iter().filter(|it| !list.iter().any(|new| is_one(it, new)));
            away.extend(gone.map(|it| (it.clone(), index)));
        }
        all.extend(away.into_iter().map(|(old, first)| of(&old.0, first, None)));
        Ok((all, added))
    }

    /// A layout doesn't say whether a controller was renamed or removed, and any later one may have
    /// brought it back.
    fn absence_by_layouts(&self, records: Range<u64>) -> Result<Option<Absence>, Error> {
        let summary = self.last_summary()?;
        let mut newest = summary.layout_at(u64::MAX).map_or(0, |it| it.since);
        self.skim_events(summary.len().max(records.start)..u64::MAX, |index, record| {
            newest = if let Record::Layout { .. } = record { index } else { newest };
        })?;
        if newest <= records.start {
            return Ok(None);
        }
        let (mut first, end) = (None, records.end.min(newest));
        for segment in Vec::from_iter(self.segments(0..end)).into_iter().rev() {
            let within = segment.max(self.range().start)..end.min(segment + SEGMENT_RECORDS);
            self.skim_events(within, |index, record| {
                if let Record::Layout { deadline_us: 1.., names: Names::Changed, .. } = record {
                    first = Some(first.unwrap_or(index).min(index));
                }
            })?;
            if first.is_some_and(|it| it <= records.start) {
                break;
            }
        }
        Ok(first.map(|first| Absence { controller: None, first, last: Some(newest) }))
    }
}

/// A cell's controllers in a revision, if that is at hand.
fn list_in(id: RevisionId, cell: &str, fetch: Fetch<'_>) -> Result<Option<List>, Error> {
    let lists = || LISTS.lock().expect("no holder panics");
    let own = |cells: &HashMap<String, List>| Some(cells.get(cell).cloned().unwrap_or_default());
    if let Some(cells) = lists().get(&id) {
        return Ok(own(cells));
    }
    let Some(plant) = fetch(id)?.and_then(|it| it.plant().ok()) else { return Ok(None) };
    let mut lists = lists();
    let earlier = lists.range(..id).next_back().map(|it| it.1);
    let cells = HashMap::from_iter(plant.cells.iter().map(|cell| {
        let all = cell.controllers.iter().map(|it| (it.name.clone(), it.address.canonical()));
        let list = List::from_iter(all);
        let same = earlier.and_then(|it| it.get(&cell.name)).filter(|it| **it == list).cloned();
        (cell.name.clone(), same.unwrap_or(list))
    }));
    Ok(own(lists.entry(id).or_insert(cells)))
}
