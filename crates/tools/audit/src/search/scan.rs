//! The search of one copy of one chain, a batch of pages at a time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use qgate_chain::{Hash, WallTime};
use qgate_history::{BLOCK_RECORDS, Flaw, block_of};

use super::holes::REMINDER_GAP_MAX;
use super::item::{Gap, Item, Position, period};
use super::pages::{Page, Pages};
use super::pass::Pass;
use super::request::{Kinds, Request};
use super::retries::RUNS_BEFORE_MAX;
use crate::chain::Chain;
use crate::error::Error;
use crate::guard::{Passages, is_break};
use crate::signers::Hex;

/// The most runs that a search for the newest matches reads in one pass.
const SEEK_RUNS_MAX: usize = 256;

/// Yields one cell's items.
pub(super) struct Scan {
    pages: Pages,
    pages_read: usize,
    records: Range<u64>,
    /// The runs that may hold a match and haven't been yielded.
    pass: Pass,
    /// Set until the first of the newest matches has been found.
    seek: Option<Seek>,
    /// The length and hash of the chain after the last page.
    reached: Option<(u64, Hash)>,
    /// The damaged runs of an archive that a feed has been taken past, and has yet to hear of.
    unreadable: Option<Range<u64>>,
    ready: VecDeque<Result<Item, Error>>,
    /// It has said that it passed over damage, or has no need to.
    has_told_damage: bool,
    /// The last item, until it is ready.
    end: Option<Result<Item, Error>>,
}

/// Goes back from the end in ever larger steps, each of which is read forwards.
struct Seek {
    /// How many more matches are wanted.
    wanted: usize,
    /// The index of the oldest match so far.
    start: u64,
    /// How many of the runs are older than those read.
    unread: usize,
    step: usize,
    /// The runs of this step, and the indexes of their matches so far.
    pass: Pass,
    indexes: Vec<u64>,
    /// To be reported if the chain runs out first, each with the index where its run ends.
    gaps: Vec<(u64, Gap)>,
}

impl Scan {
    /// `damage` is why the copy ends before the records that were asked for do, if it does.
    pub(super) fn new(
        mut pages: Pages,
        records: Range<u64>,
        last: Option<u64>,
        archived: Option<Gap>,
        damage: Option<Error>,
    ) -> Result<Self, Error> {
        let runs = pages.plan(&records)?;
        let mut holes = pages.holes_around(&records);
        holes.extend(pages.begins_in_passage(&runs, &records).then_some(Gap::Passed));
        holes.extend(pages.begins_unguarded(&(0..0)).then_some(Gap::Unguarded));
        if last.is_none() {
            holes.extend(lapses_around(&pages, &records)?);
        }
        holes.extend(pages.meets_dispute().then_some(Gap::Misdated));
        let head =
            pages.resolver.chain.hash_at(records.end).unwrap_or(None).map(|hash| Hex(hash.0));
        let position = Position { cell: pages.cell.clone(), len: records.end, head, is_last: true };
        if pages.request.kinds == Kinds::Revisions {
            let ready = [Ok(Item::Timeline(pages.cell.clone(), pages.timeline.clone()))].into();
            return Ok(Self { ready, ..Self::empty(pages, Ok(Item::Position(position))) });
        }
        let seek = last.map(|last| Seek {
            wanted: usize::try_from(last).unwrap_or(usize::MAX),
            start: records.end,
            unread: runs.len(),
            step: 1,
            pass: Pass::default(),
            indexes: Vec::new(),
            gaps: archived.map(|gap| (0, gap)).into_iter().collect(),
        });
        let archived = archived.filter(|_| seek.is_none());
        let end = damage.map_or(Ok(Item::Position(position)), Err);
        let (pass, has_told_damage) =
            (Pass::of(runs), !matches!(pages.request.kinds, Kinds::Writes | Kinds::Events));
        let mut scan = Self { records, pass, seek, has_told_damage, ..Self::empty(pages, end) };
        archived.into_iter().chain(holes).for_each(|gap| scan.begin_with(gap));
        Ok(scan)
    }

    /// Says only that the chain isn't the one that an earlier search read.
    pub(super) fn diverged(pages: Pages) -> Self {
        let len = pages.resolver.chain.range().end;
        Self::stopped(pages, Gap::Diverged, len)
    }

    /// Says only `gap`, and ends at `len`.
    pub(super) fn stopped(pages: Pages, gap: Gap, len: u64) -> Self {
        let end = Position { cell: pages.cell.clone(), len, head: None, is_last: true };
        let mut scan = Self::empty(pages, Ok(Item::Position(end)));
        scan.begin_with(gap);
        scan
    }

    /// Says only that the copy has `gap`, so that another can be tried.
    pub(super) fn declined(pages: Pages, gap: Gap) -> Self {
        let cell = pages.cell.clone();
        Self::empty(pages, Ok(Item::Declined(cell, gap)))
    }

    /// The same in place of all that it would find, if it has passed over damage.
    pub(super) fn declined_if_damaged(self) -> Self {
        match self.untold_damage() {
            Some(gap) => Self::declined(self.pages, gap),
            None => self,
        }
    }

    fn untold_damage(&self) -> Option<Gap> {
        self.pages.resolver.chain.passed_damage().filter(|_| !self.has_told_damage)
    }

    fn empty(pages: Pages, end: Result<Item, Error>) -> Self {
        let (pages_read, records, pass, seek, reached, ready) = Default::default();
        Self {
            pages,
            pages_read,
            records,
            pass,
            seek,
            reached,
            unreadable: None,
            has_told_damage: true,
            ready,
            end: Some(end),
        }
    }

    /// Has `gap` be the first item.
    pub(super) fn begin_with(&mut self, gap: Gap) {
        self.ready.push_front(Ok(Item::Gap(self.pages.cell.clone(), gap)));
    }

    pub(super) fn pages_read(&self) -> usize {
        self.pages_read
    }

    /// Frees the decoded runs, if it has yielded all that it has read and has more to read. Says
    /// whether that was so.
    pub(super) fn pause(&mut self) -> bool {
        let is_between_pages = self.ready.is_empty() && !self.pass.is_over();
        if is_between_pages {
            self.pages.resolver.forget_runs();
            self.ready = VecDeque::new();
        }
        is_between_pages
    }

    fn step_back(&mut self, mut seek: Seek) -> Result<(), Error> {
        if seek.pass.is_over() {
            let from = seek.unread.saturating_sub(seek.step);
            seek.pass = Pass::of(self.pass.runs.range(from..seek.unread).copied());
            (seek.unread, seek.step) = (from, SEEK_RUNS_MAX.min(2 * seek.step));
            self.pages.resolver.forget_runs();
        }
        let pages = seek.pass.step(&mut self.pages, &self.records);
        self.pages_read += pages.len().max(1);
        for page in pages {
            let Page { run, entries, gaps, .. } = page?;
            seek.indexes.extend(entries.iter().map(|entry| entry.index));
            seek.gaps.extend(gaps.into_iter().map(|gap| (run.range().end, gap)));
        }
        self.ready.push_back(Ok(Item::Progress));
        if !seek.pass.is_over() {
            self.seek = Some(seek);
            return Ok(());
        }
        for index in std::mem::take(&mut seek.indexes).into_iter().rev().take(seek.wanted) {
            (seek.start, seek.wanted) = (index, seek.wanted - 1);
        }
        if seek.wanted == 0 {
            self.records.start = seek.start;
        } else if seek.unread == 0 {
            // The answer covers all that was asked for, though its older runs have only gaps.
            let gaps = seek.gaps.iter().filter(|&&(end, _)| end <= block_of(seek.start));
            self.ready.extend(gaps.map(|&(_, gap)| Ok(Item::Gap(self.pages.cell.clone(), gap))));
        } else {
            self.seek = Some(seek);
            return Ok(());
        }
        let lapses = lapses_around(&self.pages, &self.records)?;
        self.ready
            .extend(lapses.into_iter().map(|gap| Ok(Item::Gap(self.pages.cell.clone(), gap))));
        self.pass.runs.retain(|run| run + BLOCK_RECORDS > seek.start);
        self.pages.resolver.forget_runs();
        Ok(())
    }

    fn step_forward(&mut self) -> Result<(), Error> {
        let next = self.pass.runs.front().copied();
        let mut pages = self.pass.step(&mut self.pages, &self.records);
        // Every node reads the same archive, so a feed would never get past its damage.
        let is_shared = |run: &u64| {
            self.pages.request.kinds == Kinds::WritesAndEvents
                && *run < self.pages.resolver.chain.snapshot().archived_len()
        };
        if let (Some(run), [Err(Error::Damaged { .. })]) = (next.filter(is_shared), &pages[..]) {
            let start = run.max(self.records.start);
            self.unreadable.get_or_insert(start..start).end = run + BLOCK_RECORDS;
            pages.clear();
        } else if let Some(Range { start: from, end: before }) = self.unreadable.take() {
            let cell = self.pages.cell.clone();
            self.ready.push_back(Ok(Item::Gap(cell.clone(), Gap::Unreadable { from, before })));
            let past = Position { cell, len: before, head: None, is_last: false };
            self.ready.push_back(Ok(Item::Position(past)));
        }
        self.pages_read += pages.len().max(1);
        self.ready.extend(pages.is_empty().then_some(Ok(Item::Progress)));
        for page in pages {
            let Page { run, entries, gaps, tallies, .. } = page?;
            let Range { start, end } = run.range();
            let previous = self.reached.replace((end, run.head()));
            if previous.is_some_and(|(len, head)| len == start && head != run.prev()) {
                return Err(self.pages.resolver.chain.damaged(Flaw::Unlinked.at(start)));
            }
            let cell = &self.pages.cell;
            let position = |len| {
                let head = run.head_at(len).map(|hash| Hex(hash.0));
                Position { cell: cell.clone(), len, head, is_last: false }
            };
            // A search that is cut off goes on after its last entry, so the gaps must have come by then.
            self.ready.extend(gaps.into_iter().map(|gap| Ok(Item::Gap(cell.clone(), gap))));
            self.ready.extend(entries.into_iter().map(Item::Entry).map(Ok));
            let tallies = tallies.into_iter().map(|(len, part)| Item::Tallies(position(len), part));
            self.ready.extend(tallies.map(Ok));
            self.ready.push_back(Ok(Item::Position(position(end.min(self.records.end)))));
        }
        Ok(())
    }
}

impl Iterator for Scan {
    type Item = Result<Item, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Some(gap) = self.untold_damage() {
            self.has_told_damage = true;
            self.begin_with(gap);
        }
        if self.ready.is_empty() {
            let step = match self.seek.take() {
                Some(seek) => self.step_back(seek),
                None if self.pass.is_over() => {
                    let chain = &self.pages.resolver.chain;
                    return Some(
                        self.end.take()?.and_then(|end| chain.check_reads().map(|()| end)),
                    );
                }
                None => self.step_forward(),
            };
            if let Err(error) = step {
                self.pass = Pass::default();
                (self.end, self.has_told_damage) = (None, true);
                self.ready.push_back(Err(error));
            }
        }
        self.ready.pop_front()
    }
}

/// The lapses that meet the `records` of a search, and of which those may have no note.
fn lapses_around(pages: &Pages, records: &Range<u64>) -> Result<Vec<Gap>, Error> {
    let (Request { kinds, cells, times, .. }, chain) = (&*pages.request, &pages.resolver.chain);
    // An export's readers look only for records.
    let Some(bounds) = cells.get(&*pages.cell) else { return Ok(Vec::new()) };
    let mut gaps = Vec::from_iter(pages.meets_absence(records)?.then_some(Gap::Unguarded));
    // One that goes on from an earlier search has been told.
    if matches!(kinds, Kinds::Writes | Kinds::Events)
        && bounds.prev.is_none()
        && records.start > chain.range().start
        && !records.is_empty()
    {
        let mut first = None;
        let near = records.start..records.end.min(block_of(records.start) + 2 * BLOCK_RECORDS);
        chain.skim(near, |_, record| first = first.or(record.time()))?;
        if let Some(time) = first.filter(|it| times.as_ref().is_none_or(|times| times.contains(it)))
        {
            gaps.extend(open_at(chain, time, &(0..0)));
            let is_passed =
                || Passages::before(chain, records.start).is_ok_and(|it| !it.is_empty());
            gaps.extend((*kinds == Kinds::Writes && is_passed()).then_some(Gap::Passed));
        }
    }
    Ok(gaps)
}

/// The indexes from the first of `records` that lies in `times` to the last, if any does.
pub(crate) fn extent(
    chain: &Chain,
    records: Range<u64>,
    times: Option<Range<WallTime>>,
) -> Result<Option<Range<u64>>, Error> {
    let request = Arc::new(Request { times, kinds: Kinds::Raw, ..Request::default() });
    let records = records.start..records.end.min(chain.range().end);
    let first_of = |last| {
        let pages = Pages::new(chain.clone(), request.clone(), None, 1);
        let mut scan = Scan::new(pages, records.clone(), last, None, None)?;
        let index = |item| if let Item::Entry(entry) = item { Some(entry.index) } else { None };
        scan.find_map(|item| item.map(index).transpose()).transpose()
    };
    Ok(first_of(None)?.zip(first_of(Some(1))?).map(|(first, last)| first..last + 1))
}

/// The first record that the writes among `records` need, which is the earliest that one retries.
pub(crate) fn first_try(chain: &Chain, records: Range<u64>) -> Result<u64, Error> {
    let end = records.end.min(records.start + (RUNS_BEFORE_MAX as u64 + 1) * BLOCK_RECORDS);
    let pages = Pages::new(chain.clone(), Arc::default(), None, 1);
    let mut scan = Scan::new(pages, records.start..end, None, None, None)?;
    scan.try_fold(records.start, |first, item| match item? {
        Item::Entry(entry) => Ok(first.min(entry.retry_of.unwrap_or(first))),
        _ => Ok(first),
    })
}

/// The holes in `times`, or else in the time of `records`, of which those records may have no note,
/// and any break.
pub(crate) fn holes_in(
    chain: &Chain,
    records: &Range<u64>,
    times: Option<Range<WallTime>>,
) -> Result<Vec<Gap>, Error> {
    let mut periods = Vec::new();
    for index in [records.start, records.end - 1] {
        let run = chain.run(index)?;
        let within = run.iter().filter(|linked| records.contains(&linked.index));
        periods.extend(within.filter_map(|linked| period(&linked.record())));
    }
    let own = periods.into_iter().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    let times = times.or(own.map(|(from, until)| from..WallTime(until.0.saturating_add(1))));
    let Some(times) = times else { return Ok(Vec::new()) };
    let mut at_start = open_at(chain, times.start, records);
    at_start.extend((!Passages::before(chain, records.start)?.is_empty()).then_some(Gap::Passed));
    at_start.extend(chain.has_absence(records, &times)?.then_some(Gap::Unguarded));
    chain.skim_events(records.clone(), |_, record| {
        at_start.extend(is_break(record).then_some(Gap::Break));
    })?;
    Ok([at_start, holes_noted(chain, times, &(records.end..chain.range().end))].concat())
}

/// The holes in `times` that the records in `notes` tell of from outside those times.
pub(crate) fn holes_noted(chain: &Chain, times: Range<WallTime>, notes: &Range<u64>) -> Vec<Gap> {
    planned(chain, times, &chain.range()).holes_around(notes)
}

/// The release, break or bypass that was open at `time`, but for a bypass that the records in `told` show.
pub(crate) fn open_at(chain: &Chain, time: WallTime, told: &Range<u64>) -> Vec<Gap> {
    // Each of them is noted again while it lasts, so older segments say no more.
    let is_old = |&first: &u64| {
        let scopes = chain.scopes(first).unwrap_or_default();
        scopes.iter().all(|it| time.since(it.1.latest) > REMINDER_GAP_MAX)
    };
    let oldest = Vec::from_iter(chain.segments(0..u64::MAX)).into_iter().rfind(is_old);
    let records = oldest.unwrap_or(0).max(chain.range().start)..chain.range().end;
    let pages = planned(chain, time..WallTime(time.0.saturating_add(1)), &records);
    let mut gaps = pages.holes_around(&chain.range());
    gaps.retain(|it| matches!(it, Gap::Released | Gap::Break | Gap::Unguarded));
    gaps.extend(pages.begins_unguarded(told).then_some(Gap::Unguarded));
    gaps
}

fn planned(chain: &Chain, times: Range<WallTime>, records: &Range<u64>) -> Pages {
    let request = Arc::new(Request { times: Some(times), ..Request::default() });
    let mut pages = Pages::new(chain.clone(), request, None, 1);
    // The chain remembers any damage.
    _ = pages.plan(records);
    pages
}
