//! One controller's part of a ledger.

use std::collections::BTreeMap;
use std::rc::Rc;

use qgate_chain::WallTime;
use qgate_modbus::{Span, Table, may_be_one_unit};
use serde::{Deserialize, Serialize};

use super::addendum::Reads;
use super::doubt::Doubt;
use super::misses::Misses;
use super::slot::{Cause, Held, Rival, Slot};
use super::unended::Unended;

/// Stations write neighbouring addresses together, so one look-up serves this many.
const PAGE_LEN: u16 = 16;
/// Room for all the holding registers and coils of one unit. Further addresses are left out.
const PAGES_MAX: usize = 8192;

/// One address of a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address {
    pub(crate) unit: u8,
    pub(crate) table: Table,
    pub(crate) number: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Device {
    pub(crate) name: String,
    /// By unit, whether they are coils, and their first address over [`PAGE_LEN`].
    pages: BTreeMap<(u8, bool, u16), Box<[Slot; PAGE_LEN as usize]>>,
    /// It has had no room for some address.
    pub(crate) has_overflowed: bool,
    /// The newest break of each kind and unit.
    pub(super) breaks: Vec<Break>,
    /// When each of its passed connections that is still open began, by the index of its record.
    pub(crate) passages: BTreeMap<u64, WallTime>,
    #[serde(skip)]
    pub(super) reads: Reads,
    #[serde(skip)]
    pub(crate) misses: Misses,
    #[serde(skip)]
    pub(super) unended: Unended,
}

/// A record after which the earlier writes no longer say what an address holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Break {
    pub(crate) index: u64,
    pub(crate) time: WallTime,
    pub(crate) doubt: Doubt,
    /// It has none if it concerns them all.
    pub(crate) unit: Option<u8>,
}

impl Break {
    /// Takes the place of an older one of its kind.
    pub(super) fn join(self, breaks: &mut Vec<Self>) {
        match breaks.iter_mut().find(|it| (it.doubt, it.unit) == (self.doubt, self.unit)) {
            Some(known) if known.index < self.index => *known = self,
            Some(_) => {}
            None => breaks.push(self),
        }
    }
}

impl Device {
    pub(super) fn named(name: &str) -> Self {
        Self { name: name.to_owned(), ..Self::default() }
    }

    /// The newest break for a unit, among its own and those `of_cell`.
    pub(crate) fn last_break(&self, of_cell: &[Break], unit: u8) -> Option<Break> {
        self.breaks_of(unit).chain(of_cell).max_by_key(|it| it.index).copied()
    }

    /// The time of its newest break of a kind.
    pub(crate) fn time_of(&self, doubt: Doubt) -> Option<WallTime> {
        self.breaks.iter().find(|it| it.doubt == doubt).map(|it| it.time)
    }

    /// Its own breaks that concern a unit.
    pub(crate) fn breaks_of(&self, unit: u8) -> impl Iterator<Item = &Break> {
        self.breaks.iter().filter(move |it| it.unit.is_none_or(|own| may_be_one_unit(own, unit)))
    }

    pub(crate) fn slot(&self, Address { unit, table, number }: Address) -> Option<&Slot> {
        let page = self.pages.get(&(unit, table == Table::Coils, number / PAGE_LEN))?;
        Some(&page[usize::from(number % PAGE_LEN)]).filter(|slot| !slot.is_empty())
    }

    /// What confirmed writes have left at an address.
    pub(crate) fn held(&self, at: Address) -> Option<&Held> {
        self.slot(at)?.held.as_ref()
    }

    /// Each address that a command may have set, in order.
    pub(crate) fn slots(&self) -> impl Iterator<Item = (Address, &Slot)> {
        let all = self.pages.iter().flat_map(|(&(unit, are_coils, page), slots)| {
            let table = if are_coils { Table::Coils } else { Table::HoldingRegisters };
            let numbers = (0..PAGE_LEN).map(move |place| page.wrapping_mul(PAGE_LEN) | place);
            numbers.map(move |number| Address { unit, table, number }).zip(&**slots)
        });
        all.filter(|(_, slot)| !slot.is_empty())
    }

    /// How many addresses it has made room for.
    pub(super) fn addresses(&self) -> usize {
        self.pages.len() * usize::from(PAGE_LEN) + self.misses.len()
    }

    /// The unit ids that have been written to, in order.
    pub(crate) fn units(&self) -> impl Iterator<Item = u8> {
        let from = |unit| self.pages.range((unit, false, 0)..).next().map(|(key, _)| key.0);
        std::iter::successors(from(0), move |unit| from(unit.checked_add(1)?))
    }

    pub(super) fn slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.pages.values_mut().flat_map(|page| &mut **page)
    }

    pub(super) fn update(&mut self, unit: u8, span: Span, mut change: impl FnMut(u16, &mut Slot)) {
        for page in span.start / PAGE_LEN..=span.last / PAGE_LEN {
            let key = (unit, span.table == Table::Coils, page);
            if self.pages.len() >= PAGES_MAX && !self.pages.contains_key(&key) {
                self.has_overflowed = true;
                continue;
            }
            let (slots, first) = (self.pages.entry(key).or_default(), page * PAGE_LEN);
            for number in span.start.max(first)..=span.last.min(first + (PAGE_LEN - 1)) {
                change(number, &mut slots[usize::from(number % PAGE_LEN)]);
            }
        }
    }

    /// A read is logged because it may clear what it reads.
    pub(super) fn note_read(&mut self, unit: u8, span: Span, cause: &Rc<Cause>) {
        if !matches!(span.table, Table::Coils | Table::HoldingRegisters) {
            return;
        }
        self.reads.add(unit, span, cause);
        for unit in Vec::from_iter(self.units().filter(|&it| may_be_one_unit(it, unit))) {
            let key = |number| (unit, span.table == Table::Coils, number / PAGE_LEN);
            for (&(.., page), slots) in self.pages.range_mut(key(span.start)..=key(span.last)) {
                for (place, slot) in (0..).zip(&mut **slots) {
                    let is_later =
                        slot.held.as_ref().is_some_and(|it| it.basis().index > cause.index);
                    if span.contains(page * PAGE_LEN + place) && !slot.is_empty() && !is_later {
                        slot.add_rival(Rival {
                            cause: Rc::clone(cause),
                            doubt: Doubt::Read,
                            bits: None,
                        });
                    }
                }
            }
        }
    }
}
