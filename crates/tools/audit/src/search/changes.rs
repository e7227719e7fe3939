//! Follows each address's last forwarded value, to tell the writes that change something.

use foldhash::HashMap;
use qgate_chain::{Outcome, Record, Write};
use qgate_history::SEGMENT_RECORDS;
use qgate_modbus::{Span, Table};

use super::item::{Entry, Resolution};
use super::outcomes::{Resolved, Resolver};
use super::request::Filter;

/// How far before a search's first record it looks for old values.
pub(super) const LOOKBACK_RECORDS: u64 = SEGMENT_RECORDS;

/// The values of one unit's addresses. `None` means that the last write left it unknown.
type Unit = HashMap<(Table, u16), Option<u32>>;

/// The values of a cell's addresses after some record.
#[derive(Default)]
pub(super) struct Values {
    controllers: HashMap<String, HashMap<u8, Unit>>,
    /// The index of the next record.
    len: Option<u64>,
    /// The runs before the first that haven't been needed yet, oldest first.
    unread: Vec<u64>,
}

/// What [`Values`] reads its past from.
#[derive(Clone, Copy)]
pub(super) struct Past<'a> {
    pub(super) resolver: &'a Resolver,
    pub(super) filter: &'a Filter,
}

impl Values {
    /// Takes in the next run. Gives its `entries` their old values, and removes mere repeats.
    pub(super) fn apply(&mut self, past: Past<'_>, resolved: &Resolved, entries: &mut Vec<Entry>) {
        let records = resolved.run.range();
        if self.len != Some(records.start) {
            *self = Self::default();
            self.unread
                .extend(past.resolver.chain.runs_before(records.start, LOOKBACK_RECORDS).rev());
        }
        self.len = Some(records.end);
        let mut waiting = std::mem::take(entries).into_iter().peekable();
        for linked in resolved.run.iter() {
            let Record::Write(write) = linked.record() else { continue };
            let entry = waiting.next_if(|entry| entry.index == linked.index);
            entries.extend(entry.and_then(|entry| self.compare(past, &write, entry)));
            if past.filter.admits_device(&write) {
                self.unit(&write).extend(effects(&write, resolved.of(linked.index)));
            }
        }
    }

    /// The entry with its old values, unless the addresses asked about stay as they were.
    fn compare(&mut self, past: Past<'_>, write: &Write<'_>, mut entry: Entry) -> Option<Entry> {
        let Some(effect) = qgate_modbus::Write::decode(write.pdu) else { return Some(entry) };
        let Span { table, start, last } = effect.span;
        while !self.unread.is_empty() {
            let unit = self.unit(write);
            if (start..=last).all(|address| unit.contains_key(&(table, address))) {
                break;
            }
            self.look_back(past);
        }
        let unit = self.unit(write);
        let old = |address| unit.get(&(table, address)).copied().flatten();
        let mut asked =
            (start..=last).filter(|&a| past.filter.span().is_none_or(|s| s.contains(a)));
        if asked.all(|address| old(address).is_some() && old(address) == effect.value_at(address)) {
            return None;
        }
        entry.old_values = Some((start..=last).map(old).collect());
        Some(entry)
    }

    /// Reads one more of the earlier runs. Values that lie behind damage stay unknown.
    fn look_back(&mut self, Past { resolver, filter }: Past<'_>) {
        let run = self.unread.pop().and_then(|index| resolver.chain.run(index).ok());
        let Some(resolved) = run.and_then(|run| resolver.resolve(run).ok()) else {
            return self.unread.clear();
        };
        for linked in resolved.run.range().rev().filter_map(|index| resolved.run.get(index)) {
            if let Record::Write(write) = linked.record()
                && filter.admits_device(&write)
            {
                let unit = self.unit(&write);
                for (address, value) in effects(&write, resolved.of(linked.index)) {
                    unit.entry(address).or_insert(value);
                }
            }
        }
    }

    fn unit(&mut self, write: &Write<'_>) -> &mut Unit {
        if !self.controllers.contains_key(write.controller) {
            self.controllers.insert(write.controller.to_owned(), HashMap::default());
        }
        let units = self.controllers.get_mut(write.controller).expect("it is there by now");
        units.entry(write.unit).or_default()
    }
}

/// The addresses that a write may have changed, and their values if those are certain.
fn effects<'a>(
    write: &Write<'a>,
    resolution: &Resolution,
) -> impl Iterator<Item = ((Table, u16), Option<u32>)> + use<'a> {
    let had_no_effect = matches!(resolution.outcome, Some(Outcome::Dropped(_)))
        || resolution.exception(write.pdu).is_some();
    let is_certain = matches!(resolution.outcome, Some(Outcome::Forwarded { .. }));
    let effect = qgate_modbus::Write::decode(write.pdu).filter(|_| !had_no_effect);
    effect.into_iter().flat_map(move |effect| {
        let Span { table, start, last } = effect.span;
        (start..=last).map(move |at| ((table, at), effect.value_at(at).filter(|_| is_certain)))
    })
}
