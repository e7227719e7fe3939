//! The addresses whose latest write didn't run, since it was dropped or rejected.
//!
//! Their values are certain, but they aren't what a station last asked for.

use std::collections::BTreeMap;
use std::rc::Rc;

use qgate_chain::{Outcome, Record, WallTime};
use qgate_history::BLOCK_RECORDS;
use qgate_modbus::{Span, Table};
use serde::{Deserialize, Serialize};

use super::calendar::Calendar;
use super::command::{Deed, Verdict};
use super::device::{Address, Device};
use super::ledger::Ledger;
use super::slot::{Bits, Cause};
use crate::error::Error;

/// Beyond this many of one controller, only the addresses that have values get one.
const MISSES_MAX: usize = 1 << 16;

/// Those of one controller, by unit, whether they are coils, and address.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Misses {
    /// It lacks those before this index.
    known_from: u64,
    pub(crate) has_overflowed: bool,
    last: BTreeMap<(u8, bool, u16), Miss>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Miss {
    pub(crate) cause: Rc<Cause>,
    /// What it would have left.
    pub(crate) bits: Bits,
    /// The controller refused it. Otherwise the gate dropped it.
    pub(crate) is_rejected: bool,
}

fn key(Address { unit, table, number }: Address) -> (u8, bool, u16) {
    (unit, table == Table::Coils, number)
}

impl Misses {
    pub(super) fn unknown_before(len: u64) -> Self {
        Self { known_from: len, ..Self::default() }
    }

    pub(crate) fn at(&self, at: Address) -> Option<&Miss> {
        self.last.get(&key(at))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Address, &Miss)> {
        self.last.iter().map(|(&(unit, are_coils, number), miss)| {
            let table = if are_coils { Table::Coils } else { Table::HoldingRegisters };
            (Address { unit, table, number }, miss)
        })
    }

    pub(super) fn len(&self) -> usize {
        self.last.len()
    }

    /// Takes in a write that has run.
    pub(super) fn overwrite(
        &mut self,
        (unit, Span { table, start, last }): (u8, Span),
        index: u64,
        bits_at: impl Fn(u16) -> Option<Bits>,
    ) {
        let [start, last] = [start, last].map(|number| key(Address { unit, table, number }));
        let is_outdated = |&(_, _, number): &(u8, bool, u16), miss: &mut Miss| {
            if miss.cause.index < index {
                let mask = miss.bits.mask & !bits_at(number).map_or(u32::MAX, |it| it.mask);
                miss.bits = Bits { value: miss.bits.value & mask, mask };
            }
            miss.bits.mask == 0
        };
        self.last.extract_if(start..=last, is_outdated).for_each(drop);
    }
}

/// Two that were begun at different records contradict each other only if one knows all.
impl PartialEq for Misses {
    fn eq(&self, other: &Self) -> bool {
        self.known_from != other.known_from || self.last == other.last
    }
}

impl Device {
    /// Takes in a write that didn't run.
    pub(super) fn miss(&mut self, unit: u8, deed: &Deed, cause: &Rc<Cause>) {
        let Some((Span { table, start, last }, bits_at)) = deed.effect() else { return };
        let is_rejected = !matches!(deed, Deed::Write(_, Some(Outcome::Dropped(_))));
        for (number, bits) in (start..=last).filter_map(|at| Some((at, bits_at(at)?))) {
            let miss = Miss { cause: Rc::clone(cause), bits, is_rejected };
            self.miss_at(Address { unit, table, number }, miss);
        }
    }

    /// A node without a quorum logs its drops after the later writes of the others.
    fn miss_at(&mut self, at: Address, mut miss: Miss) {
        let is_later = |it: &Cause| it.index > miss.cause.index || it.time > miss.cause.time;
        let written = self.held(at).into_iter().flat_map(|it| [&it.since, &it.last]);
        let known = self.misses.at(at);
        let is_overwritten = written.filter(|it| it.station().is_some()).any(|it| is_later(it));
        if is_overwritten || known.is_some_and(|it| it.cause.time > miss.cause.time) {
            return;
        }
        if let Some(known) = known {
            miss.bits = miss.bits.over(known.bits);
        } else if self.misses.len() >= MISSES_MAX && self.slot(at).is_none() {
            return self.misses.has_overflowed = true;
        }
        self.misses.last.insert(key(at), miss);
    }
}

impl Calendar {
    /// Gives a ledger the misses up to `time`, wherever they were logged, and no later ones.
    pub(super) fn date_misses(&self, ledger: &mut Ledger, time: WallTime) -> Result<(), Error> {
        let mut from = ledger.len;
        if ledger.devices.iter().flat_map(|it| it.misses.iter()).any(|it| it.1.cause.time > time) {
            from = self.len_by(time)?.min(from);
            let earlier = self.concluded(self.ledger_before(from)?)?;
            ledger.devices.iter_mut().for_each(|it| it.misses.last.clear());
            for device in &earlier.devices {
                let place = ledger.place_of(&device.name);
                let own = &mut ledger.devices[place];
                device.misses.iter().for_each(|(at, miss)| own.miss_at(at, miss.clone()));
            }
        }
        for (run, _) in
            self.scopes.iter().filter(|it| it.0 + BLOCK_RECORDS > from && it.1.earliest <= time)
        {
            let (run, resolved) = self.resolved(*run)?;
            for linked in run.iter().filter(|it| it.index >= from) {
                let resolution = resolved.of(linked.index);
                if let Record::Write(write) = linked.record()
                    && write.time <= time
                    && Verdict::of(write.pdu, resolution) == Verdict::Nothing
                {
                    let cause = ledger.cause_of(linked.index, &write);
                    let deed = Deed::Write(write.pdu.into(), resolution.outcome.clone());
                    let place = ledger.place_of(write.controller);
                    ledger.devices[place].miss(write.unit, &deed, &cause);
                }
            }
        }
        ledger.charge(self.chain().budget)
    }
}
