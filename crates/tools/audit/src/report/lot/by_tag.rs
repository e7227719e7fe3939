//! Finds a lot by the tags that hold its id.

use std::collections::BTreeSet;
use std::ops::Range;

use qgate_chain::{Record, Write};
use qgate_history::BLOCK_RECORDS;
use qgate_modbus::Span;
use qgate_tags::{Reading, Tag};

use super::holder::{Holder, Reach, Stretch};
use super::{Extent, Mark, Search};
use crate::error::Error;
use crate::outline::Contents;
use crate::state::{Address, Deed, Device, Doubt, Held, Verdict};

/// What each of a tag's addresses holds, where that is known.
type Words = Vec<Option<u32>>;

/// What a ledger has of a lot's tag.
pub(super) struct Past {
    pub(super) words: Words,
    /// The record that gave it those,
    pub(super) since: Option<Mark>,
    /// and the last that repeated them.
    pub(super) last: Option<Mark>,
    /// The controller and unit id of that last one.
    last_way: Option<(String, u8)>,
    /// Something that the guard doesn't date may have changed it since.
    pub(super) is_obscured: bool,
    /// The ledger knows the chain from its beginning.
    pub(super) is_whole: bool,
}

/// How far one unit's tag has been followed.
#[derive(Default)]
struct Trail {
    extent: Option<Extent>,
    /// Those of a lot that runs on, for a controller that gets a new name.
    kept: Words,
    /// The other names and unit ids under which the id stands, unless it surely reached the tag.
    givers: Option<BTreeSet<(String, u8)>>,
}

impl Search<'_> {
    /// Where each device that has a lot's tag held the lot within `records`.
    pub(super) fn by_tags(&mut self, records: &Range<u64>) -> Result<Vec<Extent>, Error> {
        let (holders, mut extents) = (Holder::all(self.inquiry, records)?, Vec::new());
        if holders.is_empty() {
            return Ok(extents);
        }
        let ledger = self.calendar.concluded(self.calendar.ledger_before(records.end)?)?;
        let units = Vec::from_iter(holders.iter().map(|it| it.units(&ledger)));
        drop(ledger);
        for (Holder(stretches), units) in holders.iter().zip(units) {
            for unit in units {
                let (mut trail, mut span) = (Trail::default(), None);
                for stretch in stretches {
                    if span.replace(stretch.tag.span) != Some(stretch.tag.span) {
                        trail.kept.clear();
                    }
                    self.by_tag(Reach::of(stretch, unit), records.start, &mut trail)?;
                }
                if let (Some(Extent { end: None, .. }), Some(last)) =
                    (trail.extent, stretches.last())
                {
                    let wiring = self.inquiry.wiring_before(records.end)?;
                    self.has_lost_holder |= wiring.find(&last.tag.controller).is_none();
                }
                extents.extend(trail.extent);
            }
        }
        Ok(extents)
    }

    /// A lot runs from the write or poll that gives a tag its id to the last that gives it another.
    fn by_tag(&mut self, reach: Reach<'_>, floor: u64, trail: &mut Trail) -> Result<(), Error> {
        let (chain, Trail { extent, kept, givers }) = (self.calendar.chain(), trail);
        let Stretch { ref records, ref tag, is_former, .. } = *reach.stretch;
        let is_outside = |extent: &Option<Extent>| extent.is_none_or(|it| it.end.is_some());
        let reaches = |name: &str, unit| reach.is_possible(name, unit);
        let mut words = self.past(records.start, reach)?.words;
        words.iter_mut().zip(&*kept).for_each(|(word, kept)| *word = kept.or(*word));
        if !is_former && self.holds_lot(tag, &words) && is_outside(extent) {
            let mark = (records.start, self.calendar.time_before(records.start)?);
            let begun = self.begin(reach, mark, None, floor)?;
            let way = self.past(records.start, reach)?.last_way;
            *givers = way.filter(|(name, unit)| !reach.is_sure(name, *unit)).map(|it| [it].into());
            *extent = Some(Extent { end: None, ..extent.unwrap_or(begun) });
        }
        // The `words` are stale once it has passed over a write.
        let (mut is_stale, mut has_parts) = (false, false);
        for (run, contents) in chain.runs_with_contents(records.clone()) {
            if is_former && is_outside(extent) {
                break;
            }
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
            // A tag that has moved ends its lot even with the id that its new place had.
            let is_settled = !is_stale && self.holds_lot(tag, &words) != is_outside(extent);
            if news.iter().all(|it| is_settled && givers.is_none() && over(it, &words) == words) {
                continue;
            }
            // Outside the lot, it doesn't matter what became of a write of some other whole id.
            if is_outside(extent) && !has_parts && !news.iter().any(|it| self.holds_lot(tag, it)) {
                is_stale = true;
                continue;
            } else if std::mem::take(&mut is_stale) {
                words = self.past(run.max(records.start), reach)?.words;
            }
            let (run, resolved) = self.calendar.resolved(run)?;
            for linked in run.iter().filter(|linked| records.contains(&linked.index)) {
                let (record, resolution) = (linked.record(), resolved.of(linked.index));
                let Some(((name, unit), put)) = put_by(&record, tag, reaches) else { continue };
                let (verdict, seen_until) = match record {
                    Record::Write(write) => (Verdict::of(write.pdu, resolution), None),
                    Record::Observed(seen) => (Verdict::Done, Some(seen.since)),
                    _ => continue,
                };
                if verdict == Verdict::Nothing {
                    continue;
                }
                let (new, mark) =
                    (over(&put, &words), (linked.index, record.time().unwrap_or_default()));
                let (way, is_sure) = ((name.to_owned(), unit), reach.is_sure(name, unit));
                if self.holds_lot(tag, &new) {
                    if is_outside(extent) && is_former {
                        break;
                    } else if is_outside(extent) {
                        let begun = extent
                            .map_or_else(|| self.begin(reach, mark, seen_until, floor), Ok)?;
                        (*extent, *givers) =
                            (Some(Extent { end: None, ..begun }), Some(BTreeSet::new()));
                    }
                    givers.take_if(|_| is_sure);
                    givers.iter_mut().for_each(|it| _ = it.insert(way.clone()));
                    words = new;
                // A doubtful write may begin a lot, but only one that surely replaced its id ends it.
                } else if verdict == Verdict::Done
                    && resolution.late.is_none()
                    && (is_sure
                        || givers.as_mut().is_some_and(|it| it.remove(&way) && it.is_empty()))
                {
                    extent.iter_mut().for_each(|it| _ = it.end.get_or_insert(mark));
                    (words, *givers) = (new, None);
                }
            }
        }
        if let Some(extent) =
            extent.as_mut().filter(|it| it.end.is_none_or(|end| records.contains(&end.0)))
        {
            let last = self.past(extent.end.map_or(records.end, |it| it.0), reach)?.last;
            extent.repeated = last.into_iter().fold(extent.repeated, Ord::max);
        }
        *kept = if is_outside(extent) { Words::new() } else { words };
        Ok(())
    }

    /// What the ledger before the record at `index` has of a tag.
    pub(super) fn past(&self, index: u64, reach: Reach<'_>) -> Result<Past, Error> {
        let ledger = self.calendar.concluded(self.calendar.ledger_before(index)?)?;
        self.calendar.forget_runs();
        let Stretch { tag: tag @ Tag { span, .. }, wiring, .. } = reach.stretch;
        let ways_where = |counts: &dyn Fn(&str, u8) -> bool| {
            let all = ledger.devices.iter().flat_map(|it| it.units().map(move |unit| (it, unit)));
            Vec::from_iter(all.filter(|(it, unit)| counts(&it.name, *unit)))
        };
        // What may only have reached the tag ends no lot that it surely had.
        let mut ways = ways_where(&|name, unit| reach.is_sure(name, unit));
        if !id_in(tag, &words_of(&newest(&ways, *span))).is_some_and(|it| self.is_lot(&it)) {
            ways = ways_where(&|name, unit| reach.is_possible(name, unit));
        }
        // Its controller may have had another name when the tag was last written.
        if newest(&ways, *span).iter().all(Option::is_none) {
            let former = ways_where(&|name, unit| {
                wiring.lacks(name) && reach.is_possible(reach.controller, unit)
            });
            ways.clear();
            for way in former {
                ways.extend((!self.was_another_device(way, reach)?).then_some(way));
            }
        }
        let held = newest(&ways, *span);
        let since = held.iter().flatten().map(|it| (it.since.index, it.since.time)).max();
        let last = held.iter().flatten().map(|it| (it.last.index, it.last.time)).max();
        // The guard can date only the lapses whose records the copy still has.
        let first = self.calendar.chain().range().start;
        let mut breaks =
            ways.iter().flat_map(|(it, unit)| it.breaks_of(*unit)).chain(&ledger.breaks);
        let is_obscured = last.is_some_and(|(last, _)| {
            breaks
                .any(|it| it.index > last && (it.doubt == Doubt::UnknownEffect || it.index < first))
        });
        let words = words_of(&held);
        let is_last = |&&(device, unit): &&(&Device, u8)| {
            let mut own = (span.start..=span.last)
                .filter_map(|number| device.held(Address { unit, table: span.table, number }));
            own.any(|it| Some(it.last.index) == last.map(|it| it.0))
        };
        let last_way = ways.iter().find(is_last).map(|(it, unit)| (it.name.clone(), *unit));
        Ok(Past { words, since, last, last_way, is_obscured, is_whole: ledger.known_from == 0 })
    }

    /// Whether a former controller had another address than the tag's, when it last wrote there.
    fn was_another_device(&self, way: (&Device, u8), reach: Reach<'_>) -> Result<bool, Error> {
        let held = newest(&[way], reach.stretch.tag.span);
        let Some(last) = held.iter().flatten().map(|it| it.last.index).max() else {
            return Ok(false);
        };
        let then = self.inquiry.wiring_before(last + 1)?;
        let own = then.find(reach.controller).or(reach.stretch.wiring.find(reach.controller));
        Ok(then.find(&way.0.name).zip(own).is_some_and(|(former, own)| former.1 != own.1))
    }

    pub(super) fn holds_lot(&mut self, tag: &Tag, words: &[Option<u32>]) -> bool {
        id_in(tag, words).inspect(|id| self.meet(id)).is_some_and(|id| self.is_lot(&id))
    }
}

fn id_in(tag: &Tag, words: &[Option<u32>]) -> Option<String> {
    // A station may write only as much of a string as it needs.
    let word_at = |at: u16| words[usize::from(at - tag.span.start)].or(words[0].map(|_| 0));
    let (Reading::Text(id) | Reading::Number(id) | Reading::State(_, id)) = tag.read(word_at)?;
    Some(id)
}

/// What each address of `span` last got under any of some controllers and unit ids.
fn newest<'a>(
    ways: &[(&'a Device, u8)],
    Span { table, start, last }: Span,
) -> Vec<Option<&'a Held>> {
    let all = |number| {
        ways.iter().filter_map(move |&(it, unit)| it.held(Address { unit, table, number }))
    };
    (start..=last).map(|number| all(number).max_by_key(|it| it.last.index)).collect()
}

fn words_of(held: &[Option<&Held>]) -> Words {
    held.iter().map(|it| Some(it.as_ref()?.bits.value)).collect()
}

/// The controller and unit of a write or a poll that `reaches` the tag, and what it gives each of
/// its addresses.
fn put_by<'a>(
    record: &Record<'a>,
    tag: &Tag,
    reaches: impl Fn(&str, u8) -> bool,
) -> Option<((&'a str, u8), Words)> {
    let addresses = tag.span.start..=tag.span.last;
    let (way, words) = match record {
        Record::Write(write) if reaches(write.controller, write.unit) => {
            let effect =
                qgate_modbus::Write::decode(write.pdu).filter(|it| it.span.overlaps(&tag.span))?;
            ((write.controller, write.unit), Vec::from_iter(addresses.map(|at| effect.left_at(at))))
        }
        Record::Observed(seen) if reaches(seen.controller, seen.unit) => {
            let deed = Deed::seen(seen);
            let (span, bits_at) = deed.effect().filter(|it| it.0.overlaps(&tag.span))?;
            let word_at = |at| Some(span.contains(at).then(|| bits_at(at))??.value);
            ((seen.controller, seen.unit), addresses.map(word_at).collect())
        }
        _ => return None,
    };
    Some((way, words))
}

fn over(new: &[Option<u32>], old: &[Option<u32>]) -> Words {
    new.iter().zip(old).map(|(new, old)| new.or(*old)).collect()
}
