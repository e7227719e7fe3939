//! Turns each run of a chain into a page of matches. A page needs nothing from the one before, so
//! memory stays bounded however late an outcome is amended, and pages are made on all cores.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use qgate_chain::{Category, Names, Record, Topic, WallTime, Write, dispute_in, dispute_notes_on};
use qgate_history::{BLOCK_RECORDS, Records, Scope};
use rayon::prelude::*;

use super::holes::{self, hole_in};
use super::item::{Entry, Gap};
use super::outcomes::{Resolved, Resolver};
use super::request::{Fate, Filter, Kinds, Request};
use super::room::Budget;
use super::shapes::Shapes;
use super::tally::Tallies;
use super::timeline::Timeline;
use super::{misdating, retries};
use crate::chain::Chain;
use crate::error::Error;
use crate::guard::{GuardNote, Passages, is_removed_at, is_unguarded_at};
use crate::revisions::StoredRevisions;
use crate::signers::Signers;
use crate::source::Source;
use crate::state::Wiring;

/// A count of refused writes is logged behind the refused writes that were kept in full, and its
/// block's scope omits when the count ended. That backlog is shorter than this many runs.
const BACKLOG_RUNS_MAX: usize = 64;

/// A request's pages in one copy of a chain.
pub(super) struct Pages {
    pub(super) cell: Arc<str>,
    pub(super) resolver: Resolver,
    pub(super) request: Arc<Request>,
    signers: Option<Signers>,
    /// The controllers that the cell has now, if those are known.
    pub(super) wiring: Wiring,
    pub(super) revisions: StoredRevisions,
    /// Where lines may begin to rest on unsigned records, if the entries won't say so themselves.
    pub(super) first_unsigned: Option<u64>,
    /// A node's folder, and the archive that may have the old values which that lacks.
    pub(super) archive: Option<(Arc<Source>, String)>,
    /// Bounds the old values that it keeps.
    pub(super) budget: Budget,
    /// How many pages are made at once.
    pub(super) batch_len: usize,
    /// The two runs that lead up to the request's times, newest first. A wrong clock can date a record
    /// before those times or after them, so it has both the first and the last such pair.
    lead_in: Vec<u64>,
    /// The first runs that end after those times.
    lead_out: Vec<u64>,
    /// The runs that may tell of a lapse that was open as those times began.
    lapse_runs: Vec<u64>,
    /// The records that may end a break which no page would tell of, and whether they are older ones.
    break_ends: (Vec<Range<u64>>, bool),
    /// The records that may note that two clocks differed in the request's times.
    dispute_notes: Vec<Range<u64>>,
    /// The runs that may hold writes of those times under other dates.
    misdating_runs: Vec<u64>,
    shapes: Option<Shapes>,
    /// Covers the runs of the plan, in a search that has a use for it.
    pub(super) timeline: Timeline,
    /// The doubts that each run may settle, where the outlines show them.
    pub(super) amendable: BTreeMap<u64, BTreeSet<u64>>,
}

/// The matches in one run.
pub(super) struct Page {
    pub(super) run: Arc<Records>,
    pub(super) entries: Vec<Entry>,
    pub(super) gaps: Vec<Gap>,
    /// Each with the index at which its records end.
    pub(super) tallies: Vec<(u64, Tallies)>,
    /// Kept for a search for changes.
    pub(super) resolved: Option<Resolved>,
}

impl Pages {
    pub(super) fn new(
        chain: Chain,
        request: Arc<Request>,
        signers: Option<Signers>,
        batch_len: usize,
    ) -> Self {
        // A page reads the run on either side of its own, and a proof of signatures one more.
        let (cell, resolver) = (chain.cell().into(), Resolver::new(chain, batch_len + 3));
        let shapes = request.filter.samples.then(Shapes::default);
        Self {
            cell,
            resolver,
            request,
            signers,
            wiring: Wiring::default(),
            revisions: StoredRevisions::of([]),
            first_unsigned: None,
            archive: None,
            budget: Budget::default(),
            batch_len,
            lead_in: Vec::new(),
            lead_out: Vec::new(),
            lapse_runs: Vec::new(),
            break_ends: Default::default(),
            dispute_notes: Vec::new(),
            misdating_runs: Vec::new(),
            shapes,
            timeline: Timeline::default(),
            amendable: BTreeMap::new(),
        }
    }

    /// Reads the segments' indexes, and returns the runs in `records` that may hold a match.
    pub(super) fn plan(&mut self, records: &Range<u64>) -> Result<Vec<u64>, Error> {
        let end = if self.request.kinds.needs_outcomes() { u64::MAX } else { records.end };
        let segments = Vec::from_iter(self.resolver.chain.segments(records.start..end));
        let mut scopes = Vec::new();
        for batch in segments.chunks(self.batch_len) {
            for segment in map(batch, |first| self.resolver.chain.scopes(first)) {
                scopes.extend(segment?);
            }
        }
        scopes.iter().for_each(|(run, scope)| self.resolver.note(*run, scope));
        if let Some(times) = &self.request.times {
            let earlier = scopes.iter().filter(|(_, scope)| scope.earliest < times.start);
            let is_recent = |it: &Scope| times.start.since(it.latest) <= holes::REMINDER_GAP_MAX;
            self.lapse_runs =
                earlier.clone().filter(|it| is_recent(&it.1)).map(|it| it.0).collect();
            let first = scopes.iter().find(|it| it.1.latest >= times.start).map(|it| it.0);
            let earlier = earlier.map(|&(run, _)| run).rev();
            let leading = earlier.clone().filter(|&run| first.is_none_or(|first| run <= first));
            let both = BTreeSet::from_iter(earlier.take(2).chain(leading.take(2)));
            self.lead_in = both.into_iter().rev().collect();
            let later = scopes.iter().skip_while(|(_, scope)| scope.latest < times.end);
            self.lead_out = later.map(|&(run, _)| run).take(BACKLOG_RUNS_MAX + 2).collect();
            self.misdating_runs = misdating::runs_of(&scopes, times);
            let (noted, all) = (dispute_notes_on(times.start, times.end), &mut self.dispute_notes);
            let meets = |it: &Scope| it.earliest <= *noted.end() && *noted.start() <= it.latest;
            for &(run, _) in scopes.iter().filter(|it| meets(&it.1)) {
                let from = all.pop_if(|it| it.end == run).map_or(run, |it| it.start);
                all.push(from.max(records.start)..run + BLOCK_RECORDS);
            }
        }
        let in_time =
            |place| self.request.times.as_ref().is_none_or(|t| may_cover(&scopes, place, t));
        let runs = (0..scopes.len()).filter(|&place| in_time(place)).map(|place| scopes[place].0);
        let runs = Vec::from_iter(
            runs.filter(|run| *run < records.end && run + BLOCK_RECORDS > records.start),
        );
        self.plan_breaks(&scopes, runs.first().map_or(records.start, |&it| it.max(records.start)));
        if let Some((&first, last)) = runs.first().zip(runs.last())
            && (self.request.kinds.has_writes() || self.request.kinds == Kinds::Revisions)
        {
            let covered = first.max(records.start)..records.end.min(last + BLOCK_RECORDS);
            self.timeline = Timeline::of(&self.resolver.chain, covered);
        }
        Ok(self.sift(runs, &scopes))
    }

    /// A page tells of the breaks that end in its times, but not of those that older records hint at.
    /// A wrong clock may have dated any record, so more than one run may pass the end of those times.
    fn plan_breaks(&mut self, scopes: &[(u64, Scope)], first: u64) {
        let is_older = self.request.kinds == Kinds::Writes
            && self.resolver.chain.predates_breaks(first).unwrap_or(true);
        let (Range { start, end }, mut all) = (self.times(), Vec::<Range<u64>>::new());
        for (place, &(run, scope)) in scopes.iter().enumerate() {
            let earliest = scope.earliest.min(scopes[place.saturating_sub(1)].1.earliest);
            let latest =
                scopes.get(place + 1).map_or(scope.latest, |it| it.1.latest.max(scope.latest));
            let passes = |time| earliest < time && latest >= time;
            if passes(start) || passes(end) || is_older && earliest < end && scope.latest >= start {
                let from = all.pop_if(|it| it.end == run).map_or(run, |it| it.start);
                all.push(from..run + BLOCK_RECORDS);
            }
        }
        self.break_ends = (all, is_older);
    }

    fn times(&self) -> Range<WallTime> {
        self.request.times.clone().unwrap_or(WallTime(i64::MIN)..WallTime(i64::MAX))
    }

    fn meets_break(&self, records: &Range<u64>) -> bool {
        let ((ends, is_older), Range { start, end }) = (&self.break_ends, self.times());
        let ends = ends.iter().map(|it| it.start.max(records.start)..it.end.min(records.end));
        // The chain remembers any damage.
        let all =
            ends.filter(|it| !it.is_empty()).map(|it| self.resolver.chain.breaks_in(it, *is_older));
        all.flatten()
            .flatten()
            .any(|it| it.is_outage() && it.times.start < end && start <= it.times.end)
    }

    /// Whether one of two clocks that differed may have dated records of a search's times outside them.
    pub(super) fn meets_dispute(&self) -> bool {
        if !matches!(self.request.kinds, Kinds::Writes | Kinds::Events) {
            return false;
        }
        let Range { start, end } = self.times();
        let mut meets =
            misdating::hides_write(&self.resolver.chain, &self.misdating_runs, &(start..end));
        for records in self.dispute_notes.iter().filter(|it| !it.is_empty()) {
            // The chain remembers any damage.
            _ = self.resolver.chain.skim_events(records.clone(), |_, record| {
                if let Record::Note { topic: Topic::ClockStep, text, time, .. } = *record
                    && let Some(apart) = dispute_in(text)
                {
                    // Only what happened this near an end can be dated beyond it.
                    let first = (start, end.min(WallTime(start.0.saturating_add(apart))));
                    let last = (start.max(WallTime(end.0.saturating_sub(apart))), end);
                    meets |=
                        [first, last].iter().any(|it| dispute_notes_on(it.0, it.1).contains(&time));
                }
            });
        }
        meets
    }

    /// The holes that a search for writes or events reaches, though their notes lie outside its times.
    pub(super) fn holes_around(&self, records: &Range<u64>) -> Vec<Gap> {
        let chain = &self.resolver.chain;
        let mut gaps = chain.stated_holes().to_vec();
        let end = self.request.times.as_ref().map(|times| times.end);
        // An export's records show any break but one in which they end.
        gaps.retain(|&it| it != Gap::Break || self.lead_out.is_empty());
        let is_concerned = matches!(self.request.kinds, Kinds::Writes | Kinds::Events);
        let reaches_now = is_concerned && records.end >= chain.range().end;
        gaps.extend((reaches_now && holes::is_still_released(chain, end)).then_some(Gap::Released));
        gaps.extend((is_concerned && self.meets_break(records)).then_some(Gap::Break));
        let (true, Some(times)) = (is_concerned, &self.request.times) else {
            return gaps;
        };
        gaps.extend(holes::noted_after(chain, &self.lead_out, records, times.end));
        let is_released = holes::is_released_in(chain, times, records.start)
            || holes::is_released_at(chain, &self.lead_in, records, times.start);
        gaps.extend(is_released.then_some(Gap::Released));
        chain.forget_runs();
        gaps
    }

    /// Whether a controller was bypassed or absent as a search's times begin, in a lapse that the
    /// records in `told` don't show whole.
    pub(super) fn begins_unguarded(&self, told: &Range<u64>) -> bool {
        let (Kinds::Writes | Kinds::Events, Some(times)) =
            (self.request.kinds, &self.request.times)
        else {
            return false;
        };
        let chain = &self.resolver.chain;
        is_unguarded_at(chain, &self.lapse_runs, times.start, told)
            || is_removed_at(chain, &self.lead_in, times.start, told)
    }

    /// Whether a search for writes meets a time that a controller spent out of the plant file.
    pub(super) fn meets_absence(&self, records: &Range<u64>) -> Result<bool, Error> {
        let start = self.lead_in.last().map_or(records.start, |&it| it.max(records.start));
        Ok(self.request.kinds == Kinds::Writes
            && self.resolver.chain.has_absence(&(start..records.end), &self.times())?)
    }

    /// Adds the archive's records to its chain, and says whether that worked. It tries only once.
    pub(super) fn reach_into_archive(&mut self) -> bool {
        let Some((source, place)) = self.archive.take() else { return false };
        let whole = source.with_archive(&place, &self.resolver.chain).unwrap_or(None);
        whole.map(|whole| self.resolver.chain = whole).is_some()
    }

    /// Whether a passed connection was open as a search for writes begins. It may have no record in
    /// the search's times.
    pub(super) fn begins_in_passage(&self, runs: &[u64], records: &Range<u64>) -> bool {
        let (Kinds::Writes, Some(times)) = (self.request.kinds, &self.request.times) else {
            return false;
        };
        let chain = &self.resolver.chain;
        let (mut start, mut first_later) = (None, None);
        for &run in self.lead_in.iter().rev() {
            // Damage out here is an error only for a search that covers it.
            _ = chain.skim(run..run + BLOCK_RECORDS, |index, record| {
                first_later =
                    first_later.or(record.time().filter(|&it| it >= times.start).map(|_| index));
                start = start.max(record.time().filter(|&it| it < times.start).map(|_| index + 1));
            });
        }
        let start = start.or(runs.first().copied()).unwrap_or(0).max(records.start);
        let is_open = |index: u64| {
            Passages::before(chain, index.min(chain.range().end)).is_ok_and(|it| !it.is_empty())
        };
        is_open(start)
            || first_later.is_some_and(|it| (records.start..start).contains(&it) && is_open(it))
    }

    /// The pages of `runs`, cut to `records`, without old values.
    pub(super) fn make(&self, runs: &[u64], records: &Range<u64>) -> Vec<Result<Page, Error>> {
        map(runs, |run| self.page(run, records))
    }

    fn page(&self, index: u64, records: &Range<u64>) -> Result<Page, Error> {
        let Request { kinds, filter, .. } = &*self.request;
        let run = self.resolver.chain.run(index)?;
        if let Kinds::Tallies { with_waits } = *kinds {
            let resolved = self.resolver.resolve(run.clone())?;
            let tallies = Tallies::of(&resolved, records, &self.request, with_waits);
            return Ok(Page {
                run,
                entries: Vec::new(),
                gaps: Vec::new(),
                tallies,
                resolved: None,
            });
        }
        let (mut entries, mut gaps) = self.select(&run, records);
        // Those that an unsigned outcome takes out of the answer count too.
        let mut last_match = entries.last().map(|entry| entry.index);
        let mut resolved = None;
        if kinds.has_writes() && (filter.changes || !entries.is_empty()) {
            let resolved = resolved.insert(self.resolver.resolve(run.clone())?);
            entries
                .iter_mut()
                .for_each(|entry| entry.resolution = resolved.of(entry.index).clone());
            entries.retain(|entry| filter.admits_outcome(entry.resolution.outcome.as_ref()));
            if let Some(shapes) = &self.shapes {
                shapes.thin(&mut entries);
            }
            entries.iter_mut().for_each(|entry| entry.in_force = self.timeline.at(entry.index));
            retries::label(&self.resolver, &run, &mut entries)?;
        }
        if kinds.has_events() {
            crate::state::judge_polls(&self.resolver.chain, &mut entries)?;
            let doubts = self.amendable.get(&index).cloned();
            let mut amendments = self.resolver.amendments(&self.cell, &run, doubts)?;
            amendments.retain(|entry| {
                let is_in_time = |times| may_be_logged_in(&run, entry.index, times);
                records.contains(&entry.index) && self.request.times.as_ref().is_none_or(is_in_time)
            });
            entries.extend(amendments);
            entries.sort_by_key(|entry| entry.index);
            last_match = last_match.max(entries.last().map(|entry| entry.index));
        }
        if let (Some(signers), false) = (&self.signers, entries.is_empty()) {
            let heads = signers.prove(&self.resolver.chain, run.range().end)?;
            let signed_len = heads.first().map_or(0, |shorter| shorter.len);
            entries.iter_mut().for_each(|entry| entry.signed = Some(entry.index < signed_len));
        }
        if let Some(from) = self.first_unsigned.filter(|&from| last_match >= Some(from)) {
            gaps.push(Gap::Unsigned { from });
        }
        if filter.changes || !filter.admits_fate(Fate::Dropped) {
            gaps.retain(|gap| !gap.is_of_drops());
        }
        Ok(Page {
            run,
            entries,
            gaps,
            tallies: Vec::new(),
            resolved: resolved.filter(|_| filter.changes),
        })
    }

    /// The records that match as far as they show by themselves, and the gaps among them.
    fn select(&self, run: &Records, records: &Range<u64>) -> (Vec<Entry>, Vec<Gap>) {
        let (kinds, places) = (&self.request.kinds, self.request.places_in(&self.cell));
        let (mut entries, mut gaps, mut undecided) = (Vec::new(), Vec::new(), Undecided::default());
        let is_wanted = |category| match category {
            _ if *kinds == Kinds::Raw => true,
            Category::Write => kinds.has_writes(),
            Category::Outcomes => false,
            Category::Renewal => *kinds == Kinds::Writes,
            Category::Event => true,
        };
        let in_range = run.iter().filter(|linked| records.contains(&linked.index));
        for linked in in_range.filter(|linked| is_wanted(Category::of(linked.body))) {
            let record = linked.record();
            let is_match = match record {
                _ if !self.request.covers_time_of(&record) => false,
                _ if *kinds == Kinds::Raw => true,
                // These would fill the list of a quiet cell's events.
                Record::Note { topic: Topic::Idle, .. } => false,
                Record::Write(write) => self.admits(
                    self.request.filter_among(places, linked.index),
                    &write,
                    &mut undecided,
                ),
                Record::Refused { time, until, count, .. } if *kinds == Kinds::Writes => {
                    gaps.push(Gap::Counted { count, from: time, until });
                    false
                }
                Record::Note { topic: Topic::TakenOver, .. } if *kinds == Kinds::Writes => {
                    gaps.extend(Some(Gap::TakenOver).filter(|gap| !gaps.contains(gap)));
                    false
                }
                Record::Layout { names, deadline_us, .. } if *kinds == Kinds::Writes => {
                    gaps.extend((deadline_us == 0).then_some(Gap::Unguarded));
                    gaps.extend(
                        (names == Names::Changed && self.request.filter.goes_by_names())
                            .then_some(Gap::Renamed),
                    );
                    false
                }
                Record::Note { .. } | Record::Term { .. } if *kinds == Kinds::Writes => {
                    gaps.extend(
                        hole_in(&record).or(GuardNote::of(&record).map(|_| Gap::Unguarded)),
                    );
                    false
                }
                Record::Opened(_) | Record::Renewed(_) | Record::Closed(_)
                    if *kinds == Kinds::Writes =>
                {
                    gaps.extend(Some(Gap::Passed).filter(|gap| !gaps.contains(gap)));
                    false
                }
                _ => kinds.has_events(),
            };
            let is_wanted = is_match && !self.request.gaps_only;
            entries.extend(is_wanted.then(|| Entry::new(&self.cell, linked)));
        }
        gaps.extend(undecided.gaps());
        (entries, gaps)
    }

    /// Whether a write is known to match. One that only might is counted.
    fn admits(
        &self,
        (filter, is_sure): (&Filter, bool),
        write: &Write<'_>,
        undecided: &mut Undecided,
    ) -> bool {
        let [controller, unit, station] = self.admits_ends(filter, write);
        let count = match [controller, unit, station, filter.admits_addresses(write)] {
            verdicts if verdicts.contains(&Some(false)) => return false,
            [None, ..] => &mut undecided.former_controller,
            [_, None, ..] => &mut undecided.broadcast,
            [.., None, _] => &mut undecided.unnamed,
            [.., None] => &mut undecided.unknown_effect,
            _ if !is_sure => &mut undecided.untagged,
            _ => return true,
        };
        *count += 1;
        false
    }

    /// Whether a write's controller, unit and station are those asked about, where that can be told.
    pub(super) fn admits_ends(&self, filter: &Filter, write: &Write<'_>) -> [Option<bool>; 3] {
        if filter.reported && !write.version.is_denied() {
            return [Some(false); 3];
        }
        let is_twin = filter.admits_twin_of(write, &self.wiring);
        let controller = Some(is_twin || filter.admits_controller(write))
            .filter(|&it| it || !self.wiring.lacks(write.controller));
        let unit = filter.admits_unit(write, &self.wiring).filter(|&it| !(it && is_twin));
        [controller, unit, filter.admits_station(write)]
    }
}

/// Counts the writes of which a record doesn't say enough to tell whether they match.
#[derive(Default)]
struct Undecided {
    former_controller: u64,
    broadcast: u64,
    unnamed: u64,
    unknown_effect: u64,
    untagged: u64,
}

impl Undecided {
    fn gaps(self) -> impl Iterator<Item = Gap> {
        let gap = |count, gap: fn(u64) -> Gap| (count > 0).then(|| gap(count));
        let gaps = [
            gap(self.former_controller, |count| Gap::FormerController { count }),
            gap(self.broadcast, |count| Gap::Broadcast { count }),
            gap(self.unnamed, |count| Gap::Unnamed { count }),
            gap(self.unknown_effect, |count| Gap::UnknownEffect { count }),
            gap(self.untagged, |count| Gap::Untagged { count }),
        ];
        gaps.into_iter().flatten()
    }
}

/// Whether a record that has no time may have been logged in `times`, by those around it.
fn may_be_logged_in(run: &Records, index: u64, times: &Range<WallTime>) -> bool {
    let timed = || run.iter().filter_map(|linked| Some((linked.index, linked.record().time()?)));
    let before = timed().take_while(|&(at, _)| at < index).map(|(_, time)| time).max();
    let after = timed().find(|&(at, time)| at > index && Some(time) >= before);
    before.is_none_or(|time| time < times.end) && after.is_none_or(|(_, time)| time >= times.start)
}

/// Whether the run at `place` may have a record that speaks of `times`.
fn may_cover(scopes: &[(u64, Scope)], place: usize, times: &Range<WallTime>) -> bool {
    let around = &scopes[place.saturating_sub(BACKLOG_RUNS_MAX)..scopes.len().min(place + 2)];
    scopes[place].1.earliest < times.end && around.iter().any(|(_, s)| s.latest >= times.start)
}

/// A batch of one stays on this thread, so that a node's search leaves the other cores alone.
pub(super) fn map<T: Send>(batch: &[u64], job: impl Fn(u64) -> T + Sync) -> Vec<T> {
    match *batch {
        [only] => vec![job(only)],
        _ => batch.par_iter().map(|&item| job(item)).collect(),
    }
}
