//! Finds a lot by the tags that hold its id.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use qgate_chain::{Record, WallTime, Write};
use qgate_config::Address;
use qgate_history::BLOCK_RECORDS;
use qgate_modbus::{is_wildcard_unit, may_be_one_unit};
use qgate_tags::{Reading, Tag, Tags, Units};

use super::{Extent, Search};
use crate::error::Error;
use crate::inquiry::Inquiry;
use crate::outline::Contents;
use crate::state::{Deed, Ledger};

/// What each of a tag's addresses holds, where that is known.
type Words = Vec<Option<u32>>;

/// Addresses of one controller that hold a lot's id, whatever each revision calls the two.
#[derive(Default)]
struct Holder<'a> {
    address: Option<Address>,
    stretches: Vec<Stretch<'a>>,
}

/// Some records, and the tag that they are read with.
#[derive(Clone)]
struct Stretch<'a>(Range<u64>, &'a Tags, &'a Tag);

impl<'a> Holder<'a> {
    /// `lists` has the tags of `records` from each index on.
    fn all(
        inquiry: &Inquiry<'_>,
        lists: &'a [(u64, Option<Arc<Tags>>)],
        records: &Range<u64>,
    ) -> Result<Vec<Self>, Error> {
        let mut all = Vec::<Self>::new();
        let ends = lists.iter().skip(1).map(|(from, _)| *from).chain([records.end]);
        for ((from, tags), end) in lists.iter().zip(ends) {
            let records = records.start.max(*from)..end;
            let tags = tags.as_deref().ok_or_else(|| {
                Error::Refused(format!(
                    "the tags of records {from} to {end} of {} can't be had, and one may hold the \
                     lot; give times that leave those out, or times alone",
                    inquiry.chain.cell()
                ))
            })?;
            // A tag that a revision renames or removes still ends the lot that it began.
            for Self { stretches, .. } in &mut all {
                stretches.extend(stretches.last().map(|it| Stretch(records.clone(), it.1, it.2)));
            }
            for tag in tags.iter().filter(|it| it.is_lot && it.is_in(inquiry.chain.cell())) {
                let wiring = inquiry.wiring_before(records.start + 1);
                let address = wiring.address_of(&tag.controller);
                let is_same = |it: &Self| {
                    let old = it.tag();
                    let is_renamed = wiring.address_of(&old.controller).is_none()
                        && address.is_some_and(|new| it.address.as_ref() == Some(new));
                    (old.unit, old.span.table, old.span.start)
                        == (tag.unit, tag.span.table, tag.span.start)
                        && (is_renamed || old.controller.eq_ignore_ascii_case(&tag.controller))
                };
                let place = all.iter().position(is_same);
                let mut holder = place.map(|it| all.swap_remove(it)).unwrap_or_default();
                holder.stretches.pop();
                holder.stretches.push(Stretch(records.clone(), tags, tag));
                all.push(Self { address: address.cloned(), ..holder });
            }
        }
        Ok(all)
    }

    fn tag(&self) -> &'a Tag {
        self.stretches.last().expect("it is made with a stretch").2
    }

    /// The units that each have a lot of their own, or only `None` if all may be one device.
    fn units(&self, ledger: &Ledger) -> Vec<Option<u8>> {
        let mut units = BTreeSet::new();
        for device in &ledger.devices {
            let is_named = |it: &&Stretch<'_>| device.name.eq_ignore_ascii_case(&it.2.controller);
            let Some(Stretch(.., tag)) = self.stretches.iter().rfind(is_named) else { continue };
            let addresses = device.slots().map(|(at, _)| at);
            let own =
                addresses.filter(|at| at.table == tag.span.table && tag.span.contains(at.number));
            units.extend(own.map(|at| at.unit).filter(|&it| !is_wildcard_unit(it)));
        }
        match self.tag().unit {
            None if units.len() > 1 => units.into_iter().map(Some).collect(),
            unit => vec![unit],
        }
    }
}

impl Search<'_> {
    /// Where each device that has a lot's tag held the lot within `records`.
    pub(super) fn by_tags(
        &mut self,
        inquiry: &Inquiry<'_>,
        records: &Range<u64>,
    ) -> Result<Vec<Extent>, Error> {
        let lists = inquiry.lists_in(records.clone());
        let (holders, mut extents) = (Holder::all(inquiry, &lists, records)?, Vec::new());
        if holders.is_empty() {
            return Ok(extents);
        }
        let ledger = self.calendar.concluded(self.calendar.ledger_before(records.end)?)?;
        for holder in holders {
            for unit in holder.units(&ledger) {
                let (mut words, mut extent) = (Words::new(), None);
                for stretch in &holder.stretches {
                    words = self.by_tag(stretch.clone(), unit, &words, &mut extent)?;
                }
                extents.extend(extent);
            }
        }
        Ok(extents)
    }

    /// A lot runs from the write or poll that gives a tag its id to the last that gives it another.
    /// If it runs on, this returns its words, to be `kept` by a controller that gets a new name.
    fn by_tag(
        &mut self,
        Stretch(records, tags, tag): Stretch<'_>,
        own: Option<u8>,
        kept: &Words,
        extent: &mut Option<Extent>,
    ) -> Result<Words, Error> {
        let chain = self.calendar.chain();
        let units = tags.of(chain.cell(), &tag.controller).units_with(tag);
        let is_own = |unit| units.includes(Units::one(unit)) && own.is_none_or(|it| it == unit);
        let is_alias = |unit| own.is_some_and(|own| is_own(own) && may_be_one_unit(own, unit));
        let may_reach = |unit| is_own(unit) || is_alias(unit);
        let reaches =
            |name: &str, unit| name.eq_ignore_ascii_case(&tag.controller) && may_reach(unit);
        let mut words = self.words_before(records.start, tag, may_reach)?.0;
        words.iter_mut().zip(kept).for_each(|(word, kept)| *word = kept.or(*word));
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
                words = self.words_before(run, tag, may_reach)?.0;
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
                let mut mark = (linked.index, record.time().unwrap_or_default());
                if let (Record::Observed(seen), None, true) = (record, *extent, is_on) {
                    mark.1 = self.words_before(linked.index, tag, may_reach)?.1.max(seen.since);
                }
                words = new;
                *extent = match *extent {
                    Some(Extent(start, end)) => {
                        Some(Extent(start, end.or(Some(mark)).filter(|_| !is_on)))
                    }
                    None => is_on.then_some(Extent(mark, None)),
                };
            }
        }
        Ok(if extent.is_some_and(|it| it.1.is_none()) { words } else { Words::new() })
    }

    /// What the tag's addresses last held before the record at `index`, and when they last got it.
    fn words_before(
        &self,
        index: u64,
        tag: &Tag,
        may_reach: impl Fn(u8) -> bool,
    ) -> Result<(Words, WallTime), Error> {
        let ledger = self.calendar.concluded(self.calendar.ledger_before(index)?)?;
        self.calendar.forget_runs();
        let devices =
            ledger.devices.iter().filter(|it| it.name.eq_ignore_ascii_case(&tag.controller));
        let mut words = vec![None; tag.span.count() as usize];
        let mut time = self.calendar.time_before(0)?;
        for (at, slot) in devices.flat_map(|device| device.slots()) {
            if at.table == tag.span.table && tag.span.contains(at.number) && may_reach(at.unit) {
                let word = &mut words[usize::from(at.number - tag.span.start)];
                *word = slot.held.as_ref().map(|it| (it.last.index, it.bits.value)).max(*word);
                time = slot.held.iter().map(|it| it.last.time).fold(time, WallTime::max);
            }
        }
        Ok((words.into_iter().map(|word| Some(word?.1)).collect(), time))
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
) -> Option<(u8, Words)> {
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

fn over(new: &[Option<u32>], old: &[Option<u32>]) -> Words {
    new.iter().zip(old).map(|(new, old)| new.or(*old)).collect()
}
