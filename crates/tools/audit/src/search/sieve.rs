//! Takes out of a search's plan the runs that would add nothing to its answer, by the outlines.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qgate_history::{BLOCK_RECORDS, Scope, block_of, segment_of};

use super::pages::{Pages, map};
use super::request::{Fate, Filter, Kinds, Reason};
use crate::outline::{CHAPTER_RECORDS, Contents, Fates, Writer};

/// Fewer runs are read sooner than their outlines.
const RUNS_MIN: usize = 4;
/// A node's outlines end up to a chapter before its history does, and may lag by another.
const OUTLINED_HERE_MAX: usize = 18;
/// A search for changes looks back for old values wherever it has left runs out, which is worth it
/// only for this many in a row.
const CHANGES_GAP_MIN: u64 = 32;

/// What a run can add to an answer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    Nothing,
    /// Something, if its writes had the right outcomes.
    ByOutcome,
    Something,
}

/// What the outlines say of the runs of a plan.
#[derive(Default)]
struct Survey {
    /// Those that have records of passed connections.
    passages: BTreeSet<u64>,
    /// By the first index of each outlined run.
    runs: BTreeMap<u64, Worth>,
    /// By the first index of a run, every outcome that one of its writes was ever given.
    fates: BTreeMap<u64, Fates>,
    /// The writes that were put in doubt.
    doubts: BTreeSet<u64>,
    /// The run that settles each of those, unless it is the very next and begins another outline.
    amended: BTreeMap<u64, u64>,
}

impl Pages {
    /// Those of `runs` that may give an entry or a gap. `scopes` has all the runs from them on.
    pub(super) fn sift(&mut self, runs: Vec<u64>, scopes: &[(u64, Scope)]) -> Vec<u64> {
        let is_narrow = match self.request.kinds {
            Kinds::Events => true,
            Kinds::Writes => {
                self.filters().any(|it| *it != Filter { changes: it.changes, ..Filter::default() })
            }
            _ => false,
        };
        let survey = (is_narrow && runs.len() >= RUNS_MIN).then(|| self.survey(&runs, scopes));
        let Some(survey) = survey.flatten() else { return runs };
        if self.request.kinds == Kinds::Events {
            self.amendable = survey.amendable(scopes);
        }
        let (chain, wanted) = (&self.resolver.chain, self.wanted_fates());
        let pending_from = match self.request.filter.outcome {
            Some(Fate::Pending) if chain.snapshot().has_tail() => chain.settled_len().unwrap_or(0),
            Some(Fate::Pending) => 0,
            _ => u64::MAX,
        };
        let open_from = pending_from.min(self.first_unsigned.unwrap_or(u64::MAX));
        let is_needed = |run: &u64| match survey.runs.get(run) {
            None | Some(Worth::Something) => true,
            Some(Worth::Nothing) => false,
            Some(Worth::ByOutcome) if self.request.kinds == Kinds::Events => {
                let known = self.amendable.get(run);
                known.map_or_else(|| survey.may_amend(*run, scopes), |it| !it.is_empty())
            }
            Some(Worth::ByOutcome) if run + BLOCK_RECORDS > open_from => true,
            Some(Worth::ByOutcome) if wanted == Some(Fates::IN_DOUBT) => {
                let mut doubts = survey.doubts.range(*run..run + BLOCK_RECORDS);
                doubts.any(|write| !survey.amended.contains_key(write))
            }
            Some(Worth::ByOutcome) => wanted.is_none_or(|it| survey.has(*run, it)),
        };
        let needed = Vec::from_iter(runs.iter().copied().filter(is_needed));
        let is_in_short_gap = |run: &u64| match needed.binary_search(run) {
            Ok(_) => true,
            Err(next) => next
                .checked_sub(1)
                .zip(needed.get(next))
                .is_some_and(|(last, next)| next - needed[last] <= CHANGES_GAP_MIN * BLOCK_RECORDS),
        };
        match self.request.filter.changes {
            true => runs.into_iter().filter(is_in_short_gap).collect(),
            false => needed,
        }
    }

    fn filters(&self) -> impl Iterator<Item = &Filter> {
        let places = self.request.places_in(&self.cell);
        let own = places.first().is_none_or(|it| it.from > 0).then_some(&self.request.filter);
        own.into_iter().chain(places.iter().map(|place| &place.filter))
    }

    /// The outcomes that the search goes by, if it goes by any.
    fn wanted_fates(&self) -> Option<Fates> {
        Some(match (self.request.filter.reason, self.request.filter.outcome) {
            _ if self.request.kinds == Kinds::Events => Fates::IN_DOUBT,
            (Some(Reason(reason)), _) => Fates::dropped_as(reason),
            (None, Some(Fate::Forwarded)) => Fates::FORWARDED,
            (None, Some(Fate::Dropped)) => Fates::DROPPED,
            (None, Some(Fate::InDoubt)) => Fates::IN_DOUBT,
            (None, Some(Fate::Pending)) => Fates::default(),
            (None, None) => return None,
        })
    }

    /// There is none without outlines, or if a run can't be read, which the search will report.
    fn survey(&self, runs: &[u64], scopes: &[(u64, Scope)]) -> Option<Survey> {
        let (chain, mut survey) = (&self.resolver.chain, Survey::default());
        let (first, end) = (*runs.first()?, runs.last()? + BLOCK_RECORDS);
        let speaks = |(run, scope): &&(u64, Scope)| {
            self.wanted_fates().is_some() && *run >= first && scope.settles_from < end
        };
        let all = runs.iter().chain(scopes.iter().filter(speaks).map(|(run, _)| run));
        let segments = Vec::from_iter(BTreeSet::from_iter(all.map(|&run| segment_of(run))));
        for batch in segments.chunks(self.batch_len) {
            for (start, contents) in map(batch, |first| chain.contents(first)).iter().flatten() {
                self.add_to(&mut survey, *start..start + CHAPTER_RECORDS, contents);
            }
        }
        if survey.runs.is_empty() {
            return None;
        }
        // A few runs are outlined here sooner than they are read. So are those that speak of others.
        let speakers =
            scopes.iter().filter(speaks).map(|&(run, it)| (run, it.settles_from.min(run)));
        let mut missing = BTreeMap::from_iter(runs.iter().map(|&run| (run, run)).chain(speakers));
        missing.retain(|run, _| !survey.runs.contains_key(run));
        if missing.len() > OUTLINED_HERE_MAX {
            missing
                .retain(|&run, &mut from| survey.runs.range(block_of(from)..run).next().is_some());
        }
        for records in missing.into_keys().map(|run| run..run + BLOCK_RECORDS) {
            self.add_to(&mut survey, records.clone(), &Contents::of(chain, records).ok()?);
        }
        // Any of them gives the note, but one at either end may have it outside the search's times.
        survey
            .passages
            .retain(|run| runs.binary_search(run).is_ok() && self.is_in_time(*run, scopes));
        let ends = survey.passages.iter().take(1).chain(survey.passages.iter().rev().take(2));
        survey.runs.extend(ends.map(|&run| (run, Worth::Something)));
        Some(survey)
    }

    fn is_in_time(&self, run: u64, scopes: &[(u64, Scope)]) -> bool {
        let Scope { earliest, latest, .. } = scope_of(run, scopes);
        self.request.times.as_ref().is_none_or(|it| earliest < it.end && it.start <= latest)
    }

    fn add_to(&self, survey: &mut Survey, records: Range<u64>, contents: &Contents) {
        contents.fates.iter().for_each(|(&run, &it)| *survey.fates.entry(run).or_default() |= it);
        survey.doubts.extend(&contents.doubts);
        survey.amended.extend(&contents.amended);
        for run in records.step_by(BLOCK_RECORDS as usize) {
            survey.runs.insert(run, self.worth(run, contents));
            survey.passages.extend(contents.passages.has(run).then_some(run));
        }
    }

    fn worth(&self, run: u64, contents: &Contents) -> Worth {
        match self.request.kinds {
            Kinds::Events if contents.events.has(run) => return Worth::Something,
            Kinds::Events => return Worth::ByOutcome,
            _ if contents.breaks.has(run) => return Worth::Something,
            _ => {}
        }
        let places = self.request.places_in(&self.cell);
        let changes = places.iter().map(|place| place.from).filter(|&from| block_of(from) == run);
        let filters = changes.chain([run]).map(|index| self.request.filter_among(places, index));
        let each = filters
            .flat_map(|it| contents.writers_in(run).map(move |by| self.worth_of(it, by, run)));
        each.max().unwrap_or(Worth::Nothing)
    }

    /// A write that only might match is counted whatever became of it.
    fn worth_of(&self, (filter, is_sure): (&Filter, bool), writer: &Writer, run: u64) -> Worth {
        let ends = self.admits_ends(filter, &writer.sample(filter.port.unwrap_or(0)));
        let touches =
            filter.span().is_none_or(|span| writer.spans_in(run).any(|it| it.overlaps(&span)));
        let may_touch = filter.span().is_some() && writer.has_unknown_effect;
        if ends.contains(&Some(false)) || !touches && !may_touch {
            Worth::Nothing
        } else if ends.contains(&None) || may_touch || !is_sure {
            Worth::Something
        } else {
            Worth::ByOutcome
        }
    }
}

impl Survey {
    fn has(&self, run: u64, wanted: Fates) -> bool {
        self.fates.get(&run).is_some_and(|fates| fates.meets(wanted))
    }

    /// The doubts that each run may settle, if all runs are outlined from its oldest write on.
    fn amendable(&self, scopes: &[(u64, Scope)]) -> BTreeMap<u64, BTreeSet<u64>> {
        let (mut all, mut outlined) = (BTreeMap::new(), 0..0);
        for (run, scope) in scopes.iter().filter(|(run, _)| self.runs.contains_key(run)) {
            let start = if outlined.end == *run { outlined.start } else { *run };
            outlined = start..run + BLOCK_RECORDS;
            all.extend((scope.settles_from >= start).then_some((*run, BTreeSet::new())));
        }
        for &write in &self.doubts {
            let run = self.amended.get(&write).copied().unwrap_or(block_of(write) + BLOCK_RECORDS);
            all.entry(run).and_modify(|it| _ = it.insert(write));
        }
        all
    }

    /// Whether a run may settle a write that was in doubt.
    fn may_amend(&self, run: u64, scopes: &[(u64, Scope)]) -> bool {
        let before = run.saturating_sub(BLOCK_RECORDS);
        scope_of(run, scopes).settles_from < before
            || !self.runs.contains_key(&before)
            || [before, run].into_iter().any(|it| self.has(it, Fates::IN_DOUBT))
    }
}

fn scope_of(run: u64, scopes: &[(u64, Scope)]) -> Scope {
    scopes[scopes.partition_point(|(other, _)| *other < run)].1
}
