//! Finds where a lot lies in a chain, by the notes on it and by the tags that hold its id.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qgate_chain::{Purpose, Record, Remark, WallTime, Write};
use qgate_history::BLOCK_RECORDS;
use qgate_modbus::may_be_one_unit;
use qgate_tags::{Reading, Tag, Tags};

use super::Period;
use super::line::EventRow;
use crate::error::{Error, unknown_name};
use crate::inquiry::Inquiry;
use crate::outline::Contents;
use crate::state::{Calendar, Deed};

/// A record's index and time.
type Mark = (u64, WallTime);

/// A lot's first record, and the one after its last unless it hasn't ended.
#[derive(Clone, Copy)]
struct Extent(Mark, Option<Mark>);

/// What notes say of a lot.
#[derive(Clone, Copy)]
struct Noted {
    /// The note that begins it, or else the first that names it.
    start: Mark,
    is_begun: bool,
    /// The record after the last note that ends it.
    end: Option<Mark>,
    /// The note that begins the next lot.
    successor: Option<Mark>,
    /// When it last began or ended.
    since: WallTime,
}

struct Search<'a> {
    calendar: &'a Calendar,
    lot: &'a str,
    /// The ids that it has met.
    known: BTreeSet<String>,
    notes: Vec<EventRow>,
}

/// The period of `lot` within `window`, and the notes on it that lie after that period.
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
    let by_notes = search.by_notes(window)?;
    let lists = inquiry.lists_in(records.clone());
    let ends = lists.iter().skip(1).map(|(from, _)| *from).chain([records.end]);
    let mut by_tags = BTreeMap::new();
    for ((from, tags), end) in lists.iter().zip(ends) {
        for (tags, tag) in tags.iter().flat_map(|tags| tags.iter().map(move |tag| (tags, tag))) {
            if tag.is_lot && tag.is_in(chain.cell()) {
                let place = (&tag.controller, tag.unit, tag.span.table, tag.span.start);
                by_tags.entry(place).or_insert(((tags, tag), None)).0 = (tags, tag);
            }
        }
        // A tag that a revision renames or removes still ends the lot that it began.
        for ((tags, tag), extent) in by_tags.values_mut() {
            search.by_tag((tags, tag), records.start.max(*from)..end, extent)?;
        }
    }
    let by_tags = Vec::from_iter(by_tags.into_values().filter_map(|it| it.1));
    let by_tags_start = by_tags.iter().map(|it| it.0.0).min();
    // Where a tag holds the lot, its notes count only if one ends it.
    let by_notes = by_notes.filter(|it| it.end.is_some() || by_tags.is_empty());
    // Only the whole chain shows that a note is a lot's first.
    if first > 0 && by_tags.is_empty() && by_notes.is_some_and(|it| !it.is_begun) {
        return Err(chain.archived());
    }
    let by_notes = by_notes.map(|it| Extent(it.start, it.end.or(it.successor)));
    let extents = Vec::from_iter(by_notes.into_iter().chain(by_tags));

    let start = extents.iter().map(|it| it.0).min();
    let may_be_older = start.is_none() || by_tags_start == Some(first);
    if first > 0 && records.start == first && may_be_older {
        return Err(chain.archived());
    }
    let owner =
        format!("{}{}", chain.cell(), if *records == chain.range() { "" } else { " in that time" });
    let start =
        start.ok_or_else(|| Error::Refused(unknown_name(owner, "lot", lot, &search.known)))?;
    let end = extents
        .iter()
        .map(|it| it.1)
        .collect::<Option<Vec<_>>>()
        .and_then(|it| it.into_iter().max());
    let (end, until) = end.unwrap_or((records.end, window.times.end));
    let from = start.1.max(window.times.start);
    let mut notes = search.notes;
    notes.retain(|note| !(start.0..end).contains(&note.index));
    let is_open = extents.iter().any(|it| it.1.is_none());
    Ok((Period { records: start.0..end, times: from..until.max(from), is_open }, notes))
}

impl Noted {
    fn first(start: Mark) -> Self {
        Self { start, is_begun: false, end: None, successor: None, since: start.1 }
    }

    fn has_ended(&self) -> bool {
        self.end.or(self.successor).is_some()
    }

    /// Takes in a note on this lot, or on another.
    fn add(&mut self, mark @ (index, time): Mark, purpose: Purpose, is_own: bool) {
        match (purpose, is_own) {
            (Purpose::Begin, true) if !self.is_begun && self.end.is_none() => {
                *self = Self { is_begun: true, ..Self::first(mark) };
            }
            // A node that was cut off may log a note long after its retry.
            (Purpose::Begin, _) if time < self.since => {}
            (Purpose::Begin, true) => (self.end, self.successor, self.since) = (None, None, time),
            (Purpose::Begin, false) => _ = self.successor.get_or_insert(mark),
            (Purpose::End, true) => (self.end, self.since) = (Some((index + 1, time)), time),
            _ => {}
        }
    }
}

impl Search<'_> {
    /// A lot runs from the note that begins it to the last that ends it, or else until another begins.
    fn by_notes(&mut self, window: &Period) -> Result<Option<Noted>, Error> {
        let (chain, records) = (self.calendar.chain(), &window.records);
        let (first, mut noted) = (chain.range().start, None::<Noted>);
        // It ended before the window, unless a later note says otherwise.
        let mut is_past = false;
        for (run, contents) in chain.runs_with_contents(first..records.end) {
            if let Some(Contents { lots, events, .. }) = contents.as_deref() {
                let is_running = noted.is_some_and(|it| !it.has_ended());
                let matters = |id: &String| is_running || id.eq_ignore_ascii_case(self.lot);
                if !events.has(run) || !lots.iter().any(matters) {
                    if run + BLOCK_RECORDS > records.start {
                        self.known.extend(lots.iter().cloned());
                    }
                    continue;
                }
            }
            chain.skim(run.max(first)..records.end.min(run + BLOCK_RECORDS), |index, record| {
                let Record::Remark(Remark { lot, time, purpose, .. }) = *record else { return };
                let is_own = lot.eq_ignore_ascii_case(self.lot);
                if is_own {
                    noted.take_if(|it| is_past && purpose == Purpose::Begin && time >= it.since);
                    noted.get_or_insert(Noted::first((index, time)));
                }
                noted.iter_mut().for_each(|it| it.add((index, time), purpose, is_own));
                // A window's records begin at its first write, which a note may precede.
                if index < records.start && !window.times.contains(&time) {
                    is_past = noted.is_some_and(|it| it.has_ended());
                    noted.iter_mut().for_each(|it| it.start.0 = records.start);
                } else if !lot.is_empty() {
                    is_past &= !(is_own && purpose == Purpose::End);
                    noted.iter_mut().for_each(|it| it.start.0 = it.start.0.min(index));
                    self.known.insert(lot.to_owned());
                    self.notes.extend(is_own.then(|| EventRow::of(index, record)));
                }
            })?;
        }
        self.known.retain(|it| !it.eq_ignore_ascii_case(self.lot));
        Ok(noted.filter(|_| !is_past))
    }

    /// A lot runs from the write or poll that gives a tag its id to the last that gives it another.
    fn by_tag(
        &mut self,
        (tags, tag): (&Tags, &Tag),
        records: Range<u64>,
        extent: &mut Option<Extent>,
    ) -> Result<(), Error> {
        let chain = self.calendar.chain();
        let units = tags.of(chain.cell(), &tag.controller).units_with(tag);
        let is_own = |unit| units.includes(qgate_tags::Units::one(unit));
        let is_alias = |unit| tag.unit.is_some_and(|own| may_be_one_unit(own, unit));
        let may_reach = |unit| is_own(unit) || is_alias(unit);
        let reaches =
            |name: &str, unit| name.eq_ignore_ascii_case(&tag.controller) && may_reach(unit);
        let mut words = self.words_before(records.start, tag, may_reach)?;
        if self.holds_lot(tag, &words) {
            extent.get_or_insert(Extent(
                (records.start, self.calendar.time_before(records.start)?),
                None,
            ));
        }
        // The `words` are stale once it has passed over a write.
        let (mut is_stale, mut has_parts) = (false, false);
        for (run, contents) in chain.runs_with_contents(records.clone()) {
            let mut writers = contents.iter().flat_map(|it| it.writers_in(run));
            let has_poll = |it: &Contents| it.observed_since.is_some() && it.events.has(run);
            let may_have = contents.as_deref().is_none_or(has_poll)
                || writers.any(|it| {
                    let Write { controller, unit, .. } = it.sample(0);
                    reaches(controller, unit) && it.spans_in(run).any(|it| it.overlaps(&tag.span))
                });
            if !may_have {
                continue;
            }
            let (within, mut news) =
                (run.max(records.start)..records.end.min(run + BLOCK_RECORDS), Vec::new());
            chain.skim(within, |_, record| {
                news.extend(put_by(record, tag, reaches).map(|it| it.1))
            })?;
            news.dedup();
            has_parts |= news.iter().any(|it| it.contains(&None));
            let is_outside = extent.is_none_or(|it| it.1.is_some());
            if news.iter().all(|it| !is_stale && over(it, &words) == words) {
                continue;
            }
            // Outside the lot, it doesn't matter what became of a write of some other whole id.
            if is_outside && !has_parts && !news.iter().any(|it| self.holds_lot(tag, it)) {
                is_stale = true;
                continue;
            } else if std::mem::take(&mut is_stale) {
                words = self.words_before(run, tag, may_reach)?;
            }
            let (run, resolved) = self.calendar.resolved(run)?;
            for linked in run.iter().filter(|linked| records.contains(&linked.index)) {
                let (record, resolution) = (linked.record(), resolved.of(linked.index));
                let Some((unit, put)) = put_by(&record, tag, reaches) else { continue };
                let (new, is_confirmed) = match record {
                    Record::Write(write) if resolution.had_no_effect(write.pdu) => continue,
                    Record::Write(write) => {
                        (over(&put, &words), resolution.is_confirmed(write.pdu))
                    }
                    _ => (over(&put, &words), true),
                };
                // A doubtful write may begin a lot, but only one that surely reached the tag ends it.
                let is_on = self.holds_lot(tag, &new);
                if new == words || !(is_on || is_confirmed && is_own(unit)) {
                    continue;
                }
                let mark = (linked.index, record.time().unwrap_or_default());
                words = new;
                *extent = match *extent {
                    Some(Extent(start, end)) => {
                        Some(Extent(start, end.or(Some(mark)).filter(|_| !is_on)))
                    }
                    None => is_on.then_some(Extent(mark, None)),
                };
            }
        }
        Ok(())
    }

    /// What the tag's addresses last held before the record at `index`.
    fn words_before(
        &self,
        index: u64,
        tag: &Tag,
        may_reach: impl Fn(u8) -> bool,
    ) -> Result<Vec<Option<u32>>, Error> {
        let ledger = self.calendar.concluded(self.calendar.ledger_before(index)?)?;
        self.calendar.forget_runs();
        let devices =
            ledger.devices.iter().filter(|it| it.name.eq_ignore_ascii_case(&tag.controller));
        let mut words = vec![None; tag.span.count() as usize];
        for (at, slot) in devices.flat_map(|device| device.slots()) {
            if at.table == tag.span.table && tag.span.contains(at.number) && may_reach(at.unit) {
                let word = &mut words[usize::from(at.number - tag.span.start)];
                *word = slot.held.as_ref().map(|it| (it.last.index, it.bits.value)).max(*word);
            }
        }
        Ok(words.into_iter().map(|word| Some(word?.1)).collect())
    }

    fn holds_lot(&mut self, tag: &Tag, words: &[Option<u32>]) -> bool {
        // A station may write only as much of a string as it needs.
        let word_at = |at: u16| words[usize::from(at - tag.span.start)].or(words[0].map(|_| 0));
        let Some(Reading::Text(id) | Reading::Number(id) | Reading::State(_, id)) =
            tag.read(word_at)
        else {
            return false;
        };
        let is_it = id.eq_ignore_ascii_case(self.lot);
        self.known.extend(Some(id).filter(|id| !id.is_empty()));
        is_it
    }
}

/// The unit of a write or a poll that `reaches` the tag, and what it gives each of its addresses.
fn put_by(
    record: &Record<'_>,
    tag: &Tag,
    reaches: impl Fn(&str, u8) -> bool,
) -> Option<(u8, Vec<Option<u32>>)> {
    let addresses = tag.span.start..=tag.span.last;
    let (unit, words) = match record {
        Record::Write(write) if reaches(write.controller, write.unit) => {
            let effect =
                qgate_modbus::Write::decode(write.pdu).filter(|it| it.span.overlaps(&tag.span))?;
            (write.unit, Vec::from_iter(addresses.map(|at| effect.left_at(at))))
        }
        Record::Observed(seen) if reaches(seen.controller, seen.unit) => {
            let deed = Deed::seen(seen);
            let (span, bits_at) = deed.effect().filter(|it| it.0.overlaps(&tag.span))?;
            let word_at = |at| Some(span.contains(at).then(|| bits_at(at))??.value);
            (seen.unit, addresses.map(word_at).collect())
        }
        _ => return None,
    };
    Some((unit, words))
}

fn over(new: &[Option<u32>], old: &[Option<u32>]) -> Vec<Option<u32>> {
    new.iter().zip(old).map(|(new, old)| new.or(*old)).collect()
}
