//! The values that writes have left at a cell's addresses.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use qgate_chain::{Names, Record, Write, may_set_values};
use qgate_modbus::{Span, Table, is_usual_answer, is_wildcard_unit};

use super::holes::hole_in;
use super::item::Resolution;
use super::room::{Budget, Room};
use crate::guard::GuardNote;
use crate::state::Wiring;

/// What the last write left at an address. It is `None` if the log doesn't say for certain.
pub(crate) type Value = Option<u32>;

/// Stations write neighbouring addresses together, so one look-up serves this many.
const GROUP_LEN: u16 = 64;
/// What a unit's part of a group takes, with its share of tables that may be half empty.
const UNIT_BYTES: usize = size_of::<Unit>() + 160;

/// The value of each address that some writes have set. A [`Write`] names the device.
#[derive(Default)]
pub(crate) struct Values {
    wiring: Wiring,
    /// By the first of each device's names.
    controllers: HashMap<String, HashMap<(Table, u16), Group>>,
    /// By controller, the unit ids that have had a command of unknown effect. It counts as having
    /// set every address to an unknown value.
    unsettled: HashMap<String, Vec<Way>>,
    room: Room,
    /// Set once it has had no room for some address, after which nothing that it says can be used.
    has_overflowed: bool,
}

/// One of a device's names, by its place among them, and a unit id.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Way {
    name: u16,
    unit: u8,
    /// It may reach the registers of every other.
    is_wildcard: bool,
}

/// Some neighbouring addresses, in all units of a controller. Each mask has a bit for each address.
#[derive(Default)]
struct Group {
    units: Vec<(Way, Box<Unit>)>,
    /// The addresses that were set under any unit id,
    set_by_any: u64,
    /// and under one that may stand for every unit.
    set_by_wildcard: u64,
}

struct Unit {
    is_set: u64,
    is_certain: u64,
    values: [u32; GROUP_LEN as usize],
}

impl Values {
    pub(crate) fn within(budget: Budget, wiring: &Wiring) -> Self {
        Self { room: Room::new(budget), wiring: wiring.clone(), ..Self::default() }
    }

    fn way_of(&self, write: &Write<'_>) -> Way {
        let (twins, unit) = (self.wiring.twins(write.controller), write.unit);
        let is_wildcard = is_wildcard_unit(unit)
            || !twins.is_empty()
            || !self.wiring.is_gateway(write.controller);
        let name = twins.iter().filter(|it| ***it < *write.controller).count() as u16;
        Way { name, unit, is_wildcard }
    }

    pub(crate) fn wiring(&self) -> &Wiring {
        &self.wiring
    }

    pub(crate) fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// The value of an address, unless none was set.
    pub(crate) fn get(&self, write: &Write<'_>, table: Table, address: u16) -> Option<Value> {
        self.get_named(write, table, address).or_else(|| self.is_unsettled(write).then_some(None))
    }

    fn is_unsettled(&self, write: &Write<'_>) -> bool {
        self.unsettled_beside(write).iter().any(|it| it.may_be(self.way_of(write)))
    }

    fn unsettled_beside(&self, write: &Write<'_>) -> &[Way] {
        self.unsettled.get(self.wiring.first_name(write.controller)).map_or(&[], Vec::as_slice)
    }

    fn get_named(&self, write: &Write<'_>, table: Table, address: u16) -> Option<Value> {
        let group = self
            .controllers
            .get(self.wiring.first_name(write.controller))?
            .get(&(table, address / GROUP_LEN))?;
        let place = usize::from(address % GROUP_LEN);
        let unit = group.unit(self.way_of(write)).filter(|unit| unit.is_certain >> place & 1 == 1);
        (group.set_for(self.way_of(write)) >> place & 1 == 1)
            .then(|| unit.map(|unit| unit.values[place]))
    }

    /// Whether every address in `span` was set.
    pub(crate) fn covers(&self, write: &Write<'_>, span: Span) -> bool {
        self.is_unsettled(write)
            || self.has_all(write, span, |group| group.set_for(self.way_of(write)))
    }

    /// Whether an earlier `write` would tell nothing more, of any unit that it may reach.
    pub(super) fn outdates(&self, write: &Write<'_>) -> bool {
        self.outdates_at(write, Span::changed_by(write.pdu))
            && Span::read_after_write(write.pdu).is_none_or(|it| self.outdates_at(write, Some(it)))
    }

    /// The same, of any write to that unit which touches only `span`, or else any address.
    pub(super) fn outdates_at(&self, write: &Write<'_>, span: Option<Span>) -> bool {
        let mask = |group: &Group| match self.way_of(write).is_wildcard {
            true => group.set_by_wildcard,
            false => group.set_for(self.way_of(write)),
        };
        self.unsettled_beside(write).iter().any(|&it| it == self.way_of(write) || it.is_wildcard)
            || span.is_some_and(|span| self.has_all(write, span, mask))
    }

    fn has_all(&self, write: &Write<'_>, span: Span, mask: impl Fn(&Group) -> u64) -> bool {
        let Some(groups) = self.controllers.get(self.wiring.first_name(write.controller)) else {
            return false;
        };
        parts(span).all(|(number, part)| {
            let group = groups.get(&(span.table, number));
            group.is_some_and(|group| mask_of(part) & !mask(group) == 0)
        })
    }

    /// Takes in a write that came after all so far.
    pub(crate) fn add_later(&mut self, write: &Write<'_>, resolution: &Resolution) {
        // Whatever becomes of a pending repeat, the values stay as they are.
        let read = Span::read_after_write(write.pdu);
        if resolution.outcome.is_none() && read.is_none() && self.holds_already(write) {
            return;
        }
        if resolution.had_no_effect(write.pdu) {
            return;
        }
        if let Some(span) = Span::changed_by(write.pdu) {
            self.update(write, span, true, left_by(write, resolution));
            return read.into_iter().for_each(|read| self.update(write, read, true, |_| None));
        }
        self.unsettle(write);
        let way = self.way_of(write);
        let groups = self
            .controllers
            .get_mut(self.wiring.first_name(write.controller))
            .into_iter()
            .flatten();
        let units = groups.flat_map(|(_, group)| &mut group.units);
        let reached = units.filter(|(id, _)| id.may_be(way));
        reached.for_each(|(_, unit)| unit.is_certain = 0);
    }

    fn unsettle(&mut self, write: &Write<'_>) {
        let way = self.way_of(write);
        if !self.unsettled_beside(write).contains(&way) {
            self.unsettled
                .entry(self.wiring.first_name(write.controller).to_owned())
                .or_default()
                .push(way);
        }
    }

    /// Whether `write` sets only values that are known to be there. Other units that it may reach
    /// have been uncertain since those were set.
    fn holds_already(&self, write: &Write<'_>) -> bool {
        qgate_modbus::Write::decode(write.pdu).is_some_and(|effect| {
            let Span { table, start, last } = effect.span;
            (start..=last).all(|address| {
                let held = self.get(write, table, address).flatten();
                held.is_some() && held == effect.left_at(address)
            })
        })
    }

    /// Takes in a write that came before all so far.
    pub(super) fn add_earlier(&mut self, write: &Write<'_>, resolution: &Resolution) {
        if resolution.had_no_effect(write.pdu) {
            return;
        }
        if let Some(read) = Span::read_after_write(write.pdu) {
            self.fill(write, read, |_| None);
        }
        match Span::changed_by(write.pdu) {
            Some(span) if self.is_unsettled(write) => self.fill(write, span, |_| None),
            Some(span) => self.fill(write, span, left_by(write, resolution)),
            None => self.unsettle(write),
        }
    }

    /// Makes the addresses in `spans` uncertain, just after `write` has been taken in.
    pub(crate) fn blur(&mut self, write: &Write<'_>, spans: &[Span]) {
        spans.iter().for_each(|&span| self.update(write, span, true, |_| None));
    }

    /// Sets those addresses in `span` that aren't set yet.
    pub(crate) fn fill(&mut self, write: &Write<'_>, span: Span, value_at: impl Fn(u16) -> Value) {
        self.update(write, span, false, value_at);
    }

    fn update(
        &mut self,
        write: &Write<'_>,
        span: Span,
        replaces: bool,
        value_at: impl Fn(u16) -> Value,
    ) {
        let way = self.way_of(write);
        if !self.controllers.contains_key(self.wiring.first_name(write.controller)) {
            self.controllers
                .insert(self.wiring.first_name(write.controller).to_owned(), HashMap::default());
        }
        let groups = self
            .controllers
            .get_mut(self.wiring.first_name(write.controller))
            .expect("it is there by now");
        for (number, part) in parts(span) {
            let place = groups.entry((span.table, number));
            let has_unit = matches!(&place, Entry::Occupied(it) if it.get().unit(way).is_some());
            if !has_unit && !self.room.grow(UNIT_BYTES) {
                return self.has_overflowed = true;
            }
            let group = place.or_default();
            if !has_unit {
                let unit = Unit { is_set: 0, is_certain: 0, values: [0; _] };
                group.units.push((way, Box::new(unit)));
            }
            group.update(way, part, replaces, &value_at);
        }
    }
}

impl Way {
    fn may_be(self, other: Self) -> bool {
        self == other || self.is_wildcard || other.is_wildcard
    }
}

impl Group {
    fn unit(&self, id: Way) -> Option<&Unit> {
        self.units.iter().find(|(other, _)| *other == id).map(|(_, unit)| &**unit)
    }

    /// The addresses that were set in this unit, or may have been.
    fn set_for(&self, id: Way) -> u64 {
        let by_others = if id.is_wildcard { self.set_by_any } else { self.set_by_wildcard };
        by_others | self.unit(id).map_or(0, |unit| unit.is_set)
    }

    fn update(&mut self, id: Way, part: Span, replaces: bool, value_at: impl Fn(u16) -> Value) {
        let mask = mask_of(part);
        let news = if replaces { mask } else { mask & !self.set_for(id) };
        for (other, unit) in &mut self.units {
            if *other == id {
                (unit.is_set, unit.is_certain) = (unit.is_set | news, unit.is_certain & !news);
                for address in part.start..=part.last {
                    let place = usize::from(address % GROUP_LEN);
                    if let Some(value) = value_at(address).filter(|_| news >> place & 1 == 1) {
                        (unit.is_certain, unit.values[place]) =
                            (unit.is_certain | 1 << place, value);
                    }
                }
            } else if replaces && other.may_be(id) {
                unit.is_certain &= !mask;
            }
        }
        self.set_by_any |= mask;
        self.set_by_wildcard |= if id.is_wildcard { mask } else { 0 };
    }
}

/// The bits of the addresses in `part`, which lies in one group.
fn mask_of(part: Span) -> u64 {
    u64::MAX >> (u32::from(GROUP_LEN) - part.count()) << (part.start % GROUP_LEN)
}

/// Whether the writes before a record say nothing of what any address holds after it.
pub(crate) fn ends_old_values(record: &Record<'_>) -> bool {
    match record {
        Record::Late { overtaken, .. } => *overtaken,
        Record::Layout { names, .. } => *names != Names::Kept,
        Record::Observed(it) => it.may_have_changes(),
        Record::Opened(it) => may_set_values(it),
        Record::Closed(it) => it.may_set_values,
        _ => hole_in(record).is_some() || GuardNote::of(record).is_some(),
    }
}

/// The same, or it is a poll, which may show another value than the last write's even where the log
/// explains that. Outlines mark only the former.
pub(crate) fn outdates_writes(record: &Record<'_>) -> bool {
    matches!(record, Record::Observed(_)) || ends_old_values(record)
}

/// The addresses that a write names, if its function says.
pub(crate) fn span_of(write: &Write<'_>) -> Option<Span> {
    qgate_modbus::Write::decode(write.pdu).map(|effect| effect.span)
}

/// Each group that `span` touches, and the part that lies in it.
fn parts(span: Span) -> impl Iterator<Item = (u16, Span)> {
    (span.start / GROUP_LEN..=span.last / GROUP_LEN).map(move |number| {
        let group = Span::new(span.table, number * GROUP_LEN, GROUP_LEN);
        let (start, last) = (span.start.max(group.start), span.last.min(group.last));
        (number, Span { start, last, ..span })
    })
}

/// What a write is known to have left at each address.
fn left_by<'a>(write: &Write<'a>, resolution: &Resolution) -> impl Fn(u16) -> Value + use<'a> {
    let is_certain = resolution.answer(write.pdu).is_some_and(|it| is_usual_answer(write.pdu, it));
    let effect = qgate_modbus::Write::decode(write.pdu).filter(|_| is_certain);
    move |address| effect?.left_at(address)
}
