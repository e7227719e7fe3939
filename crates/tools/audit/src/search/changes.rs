//! Gives writes their old values, and so tells those that change something.

use std::collections::BTreeMap;

use qgate_chain::{Category, Record, Releases, WallTime, Write};
use qgate_history::block_of;
use qgate_modbus::Span;

use super::earlier::Earlier;
use super::holes::releases_from;
use super::item::{Entry, Gap};
use super::outcomes::Resolved;
use super::pages::{Page, Pages};
use super::request::{Filter, Kinds};
use super::room::{Room, no_room};
use super::twins;
use super::unanswered::Unanswered;
use super::values::{Value, Values, outdates_writes, span_of};
use crate::error::Error;
use crate::guard::{Exposure, Passages, ends_older_break};

/// A note on a release that seems to be later than this is from a clock that was far behind.
const NOTE_DELAY_MAX_US: i64 = 90 * 86_400 * 1_000_000;

/// Follows a cell's values through consecutive pages.
#[derive(Default)]
pub(super) struct Changes {
    /// The values from before those pages,
    earlier: Earlier,
    /// and the values that they have set.
    since: Values,
    /// Those that may undo the next write. They are looked for once a write needs them.
    unanswered: Option<Unanswered>,
    /// A record in those pages ends all old values, so only those after it count.
    has_met_end: bool,
    /// The index of the record after them.
    len: Option<u64>,
    /// The old values that the last page still lacks, by the entry's place and the address.
    lacking: Vec<(u16, u16)>,
    /// For those, and for the last page's old values.
    room: Room,
    /// The connections that are open before the record at this index.
    passages: Option<(u64, Passages)>,
    releases: Option<Releases>,
    /// By a chain of this length.
    exposure: Option<(u64, Exposure)>,
}

impl Changes {
    /// Gives the entries of the next page their old values, and removes mere repeats. If it takes a
    /// step back in the chain instead, it returns false, and must get the same page again.
    pub(super) fn complete(&mut self, pages: &mut Pages, page: &mut Page) -> Result<bool, Error> {
        if pages.request.kinds == Kinds::WritesAndEvents || page.resolved.is_some() {
            match self.mark_exposed(pages, page) {
                // Damage that a feed has got past may hide a connection.
                Err(Error::Damaged { .. }) if pages.request.kinds == Kinds::WritesAndEvents => {
                    page.entries.iter_mut().for_each(|entry| entry.is_exposed = true);
                }
                marked => marked?,
            }
            mark_former_twins(pages, &mut page.entries)?;
        }
        if !pages.request.filter.changes {
            return Ok(true);
        }
        if let Some(resolved) = page.resolved.take() {
            self.take_in(pages, &resolved, &mut page.entries)?;
        }
        if self.earlier.has_overflowed() || self.since.has_overflowed() {
            return Err(no_room());
        }
        let Pages { resolver, request, batch_len, revisions, .. } = pages;
        self.lacking.retain(|&(place, address)| {
            !fill(&self.earlier, &mut page.entries[usize::from(place)], address)
        });
        if !self.lacking.is_empty() {
            if !self.earlier.is_exhausted() {
                self.earlier.step(resolver, (&request.filter, revisions), *batch_len);
                return Ok(false);
            }
            let stopped_at = self.earlier.stopped_at();
            if stopped_at == Some(resolver.chain.range().start) && pages.reach_into_archive() {
                self.earlier.resume(&pages.resolver.chain);
                return Ok(false);
            }
            page.gaps.extend(stopped_at.map(|unread_before| Gap::OldValues { unread_before }));
        }
        self.lacking = Vec::new();
        page.entries
            .retain(|entry| !is_repeat(pages.request.filter_at(&entry.cell, entry.index).0, entry));
        Ok(true)
    }

    /// Marks the writes that came while a passed connection could reach their controller, or between
    /// a release or another lapse and its late note.
    fn mark_exposed(&mut self, pages: &Pages, page: &mut Page) -> Result<(), Error> {
        let records = page.run.range();
        let mut open = match self.passages.take() {
            Some((len, open)) if len == records.start => open,
            _ => Passages::before(&pages.resolver.chain, records.start)?,
        };
        let chain = &pages.resolver.chain;
        self.exposure.take_if(|it| it.0 != chain.range().end);
        let (_, exposure) = self.exposure.get_or_insert_with(|| {
            let end = pages.request.times.as_ref().map_or(WallTime(i64::MAX), |it| it.end);
            self.releases.get_or_insert_with(|| releases_from(chain, 0));
            (chain.range().end, Exposure::of(chain, block_of(records.start), end))
        });
        let (mut entries, mut apart) = (page.entries.iter_mut().peekable(), BTreeMap::new());
        for linked in page.run.iter() {
            let entry = entries.next_if(|it| it.index == linked.index);
            if entry.is_none() && Category::of(linked.body) != Category::Event {
                continue;
            }
            let record = linked.record();
            if let (Some(entry), Record::Write(Write { controller, time, .. })) = (entry, record) {
                let apart =
                    apart.entry(controller).or_insert_with(|| pages.wiring.apart_from(controller));
                let releases =
                    self.releases.get_or_insert_with(|| releases_from(&pages.resolver.chain, 0));
                let mut names =
                    pages.wiring.twins(controller).iter().map(|it| &**it).chain([controller]);
                entry.is_exposed = open.reach_beyond(apart)
                    || names.any(|it| exposure.covers(it, time, linked.index))
                    || releases.overlap(
                        WallTime(time.0.saturating_sub(NOTE_DELAY_MAX_US)),
                        time,
                        linked.index,
                    );
            }
            open.apply(linked.index, &record);
        }
        self.passages = Some((records.end, open));
        Ok(())
    }

    fn take_in(
        &mut self,
        Pages { request, resolver, budget, wiring, revisions, .. }: &Pages,
        resolved: &Resolved,
        entries: &mut [Entry],
    ) -> Result<(), Error> {
        let records = resolved.run.range();
        if self.len.replace(records.end) != Some(records.start) {
            self.earlier = Earlier::after(0..records.start, &resolver.chain, (*budget, wiring));
            self.has_met_end = false;
            self.since = Values::within(*budget, wiring);
            self.unanswered = None;
        }
        if self.unanswered.is_none() && resolved.writes().any(|it| !it.2.had_no_effect(it.1.pdu)) {
            self.unanswered = Some(Unanswered::before(resolver, resolved, wiring));
        }
        let spans = entries.iter().filter_map(|entry| span_of(&entry.write()?));
        let addresses: usize = spans.map(|span| span.count() as usize).sum();
        self.room = Room::new(*budget);
        if !self.room.grow(addresses * (size_of::<Value>() + size_of::<(u16, u16)>())) {
            return Err(no_room());
        }
        self.lacking = Vec::with_capacity(addresses);
        let shared = twins::shared_in(revisions, &resolver.chain, resolved)?;
        let (mut entries, followed) = ((0..).zip(entries).peekable(), request.filter.followed());
        for linked in resolved.run.iter() {
            let entry = entries.next_if(|(_, entry)| entry.index == linked.index);
            let record = linked.record();
            if outdates_writes(&record) || ends_older_break(&resolver.chain, linked.index, &record)?
            {
                (self.since, self.has_met_end) = (Values::within(*budget, wiring), true);
            }
            let Record::Write(write) = record else { continue };
            if let Some(((place, entry), span)) = entry.and_then(|it| Some((it, span_of(&write)?)))
            {
                let is_unsure = entry.is_exposed
                    || resolved.is_out_of_order(linked.index)
                    || self
                        .unanswered
                        .as_ref()
                        .is_some_and(|it| it.may_overtake(linked.index, &write));
                let old_value = |address| {
                    let found = self.since.get(&write, span.table, address);
                    // Function 23 can match by its read, and write anywhere.
                    let is_far = followed.is_some_and(|it| !it.contains(address));
                    let found = if is_unsure || is_far { Some(None) } else { found };
                    let is_earlier = found.is_none() && !self.has_met_end;
                    self.lacking.extend(is_earlier.then_some((place, address)));
                    found.flatten()
                };
                entry.old_values = Some((span.start..=span.last).map(old_value).collect());
            }
            if request.filter.needs_values_of(&write, wiring) {
                let resolution = resolved.of(linked.index);
                self.since.add_later(&write, resolution);
                self.since.blur(&write, shared.get(&linked.index).map_or(&[], Vec::as_slice));
                if let Some(unanswered) = &mut self.unanswered {
                    self.since.blur(
                        &write,
                        &unanswered.follow((linked.index, &write, resolution), wiring),
                    );
                }
            }
        }
        Ok(())
    }
}

/// Marks the writes to a device that then had a name which the search doesn't know as its own,
/// or that another cell listed.
fn mark_former_twins(pages: &Pages, entries: &mut [Entry]) -> Result<(), Error> {
    for entries in entries.chunk_by_mut(|one, other| one.in_force == other.in_force) {
        let today = &pages.wiring;
        let past = match entries[0].in_force.revision() {
            Some(id) => twins::wiring_in(&pages.revisions, id, &pages.cell)?,
            None => Some(today.clone()),
        };
        let (past, has_twins) = (past.map(|it| it.with_gateways_of(today)), today.has_twins());
        let differs = |Write { controller, .. }: Write<'_>| match past
            .as_ref()
            .map(|it| it.twins(controller))
        {
            Some(twins) => !twins.is_empty() && twins != today.twins(controller),
            None => has_twins && today.lacks(controller) || !today.twins(controller).is_empty(),
        };
        let is_exposed =
            |it: Write<'_>| differs(it) || past.as_ref().unwrap_or(today).is_shared(it.controller);
        entries.iter_mut().for_each(|it| it.is_exposed |= it.write().is_some_and(is_exposed));
    }
    Ok(())
}

/// Gives an entry the old value of `address`, and says whether `earlier` had found it.
fn fill(earlier: &Earlier, entry: &mut Entry, address: u16) -> bool {
    let found = entry.write().and_then(|write| {
        let span = span_of(&write)?;
        Some((usize::from(address - span.start), earlier.get(&write, span.table, address)?))
    });
    let Some(((place, value), old_values)) = found.zip(entry.old_values.as_mut()) else {
        return false;
    };
    old_values[place] = value;
    true
}

/// Whether the addresses that were asked about are known to stay as they were.
pub(crate) fn is_repeat(filter: &Filter, entry: &Entry) -> bool {
    let Some(pdu) = entry.write().map(|write| write.pdu) else { return false };
    // No record says whether that read lay in `logged_reads`, so it may have cleared a register.
    if Span::read_after_write(pdu)
        .is_some_and(|read| filter.span().is_none_or(|it| it.overlaps(&read)))
    {
        return false;
    }
    let is_usual = entry.resolution.odd_answer(pdu).is_none();
    let effect = qgate_modbus::Write::decode(pdu).filter(|_| is_usual);
    let Some((effect, old_values)) = effect.zip(entry.old_values.as_ref()) else { return false };
    let is_asked = |address| filter.span().is_none_or(|span| span.contains(address));
    let mut pairs = (effect.span.start..=effect.span.last).zip(old_values);
    pairs.all(|(at, &old)| !is_asked(at) || old.is_some() && old == effect.left_at(at))
}
