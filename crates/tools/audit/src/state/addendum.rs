//! What a ledger keeps beyond what the outlines of 0.5.0 store: who set each bit, the logged reads,
//! the stragglers, from 0.7.0 on the writes that didn't run, and from 0.8.0 on when each ended.
//!
//! An outline has this behind its ledger. The first values of a pruned archive can't be worked out
//! again, so a ledger without it stays in use, and knows that it lacks these facts.

use std::collections::BTreeMap;
use std::rc::Rc;

use qgate_chain::{Hash, WallTime};
use qgate_history::OutlineEntry;
use qgate_modbus::{Span, Table};
use serde::{Deserialize, Serialize};

use super::device::{Address, Device};
use super::ledger::Ledger;
use super::misses::Misses;
use super::slot::Cause;
use super::stragglers::Stragglers;
use super::unended::{Overlap, Unended};

/// Beyond this many different reads of one controller, the oldest is forgotten.
const READS_MAX: usize = 256;

/// The bits of a register that have had their values for longer than the whole has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OlderBits {
    /// Each write that first left some of them, with those.
    causes: Vec<(u16, Rc<Cause>)>,
    /// Those that may be older, and whose write isn't known.
    unknown: u16,
}

/// The last record of each logged read of one controller, since it counts for the device's other
/// names and unit ids too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reads {
    /// It may lack those before this index.
    pub(super) known_from: u64,
    /// By unit, whether they are of coils, and their first and last address.
    last: BTreeMap<(u8, bool, u16, u16), (u64, WallTime)>,
}

/// For each device, its reads and the older bits and the stragglers of each value.
type Addendum = Vec<(Reads, Vec<(OlderBits, Stragglers)>)>;

/// Each device's unended commands, and the ledger's overlaps.
type Endings = (Vec<Unended>, Vec<Overlap>);

impl OlderBits {
    /// Notes a change of the register that leaves only the bits in `kept`, and whose last change
    /// was `since`.
    pub(super) fn outlast(&mut self, kept: u16, since: &Rc<Cause>) {
        let newest = self.causes.iter().fold(kept & !self.unknown, |left, it| left & !it.0);
        self.unknown &= kept;
        self.causes.retain_mut(|it| {
            it.0 &= kept;
            it.0 != 0
        });
        self.causes.extend((newest != 0).then(|| (newest, Rc::clone(since))));
    }

    /// The write that first left `bit`, if it is known. It is `None` within if the bit isn't older.
    pub(super) fn cause_of(&self, bit: u16) -> Option<Option<&Cause>> {
        let cause = self.causes.iter().find(|it| it.0 & bit != 0);
        (self.unknown & bit == 0).then_some(cause.map(|it| &*it.1))
    }
}

/// Two that were begun at different records are equal if they agree on all that both know.
impl PartialEq for OlderBits {
    fn eq(&self, other: &Self) -> bool {
        let both = |bit: u32| self.cause_of(1 << bit).zip(other.cause_of(1 << bit));
        (0..u16::BITS).filter_map(both).all(|(one, other)| one == other)
    }
}

impl Reads {
    pub(super) fn add(&mut self, unit: u8, Span { table, start, last }: Span, cause: &Cause) {
        let known = self.last.entry((unit, table == Table::Coils, start, last)).or_default();
        *known = (cause.index, cause.time).max(*known);
        if self.last.len() > READS_MAX {
            let oldest = self.last.values().map(|it| it.0).min().expect("there are many");
            self.known_from = self.known_from.max(oldest + 1);
            self.last.retain(|_, it| it.0 > oldest);
        }
    }

    /// The record of the last read of an address, under any unit id that `counts`.
    pub(super) fn last_of(
        &self,
        at: Address,
        counts: impl Fn(u8) -> bool,
    ) -> Option<(u64, WallTime)> {
        let covering = self.last.iter().filter(|&(&(unit, are_coils, start, last), _)| {
            are_coils == (at.table == Table::Coils)
                && (start..=last).contains(&at.number)
                && counts(unit)
        });
        covering.map(|it| *it.1).max()
    }
}

/// As for [`OlderBits`].
impl PartialEq for Reads {
    fn eq(&self, other: &Self) -> bool {
        let from = self.known_from.max(other.known_from);
        let [one, other] = [self, other].map(|it| it.last.iter().filter(move |it| it.1.0 >= from));
        one.eq(other)
    }
}

impl Ledger {
    /// Its entry in an outline. `head` is the hash of its last record.
    pub(crate) fn to_entry(&self, head: Hash) -> OutlineEntry {
        fn part(device: &Device) -> (&Reads, Vec<(&OlderBits, &Stragglers)>) {
            let held = device
                .slots()
                .filter_map(|(_, it)| Some((&it.held.as_ref()?.older, &it.stragglers)));
            (&device.reads, held.collect())
        }
        let parts = Vec::from_iter(self.devices.iter().map(part));
        let misses = Vec::from_iter(self.devices.iter().map(|it| &it.misses));
        let unended = Vec::from_iter(self.devices.iter().map(|it| &it.unended));
        let overlaps = Vec::from_iter(self.overlapping().map(|it| it.overlap));
        OutlineEntry::new(self.len, head, &(self, parts, misses, (unended, overlaps)))
    }

    /// Whether it goes on from an outline that had no stragglers.
    pub(super) fn presumes_stragglers(&self) -> bool {
        self.devices.iter().flat_map(Device::slots).any(|it| it.1.stragglers.is_partial())
    }

    pub(crate) fn from_entry(entry: &OutlineEntry) -> Option<Self> {
        let older = || {
            let (ledger, addendum, misses) = entry
                .value()
                .or_else(|| entry.value().map(|(ledger, addendum)| (ledger, addendum, Vec::new())))
                .or_else(|| Some((entry.value()?, Vec::new(), Vec::new())))?;
            Some((ledger, addendum, misses, Endings::default()))
        };
        let (mut ledger, addendum, misses, endings): (Self, Addendum, Vec<Misses>, Endings) =
            entry.value().or_else(older)?;
        ledger.restore(endings.1);
        let mut unended = endings.0.into_iter();
        let (len, mut parts, mut misses) = (ledger.len, addendum.into_iter(), misses.into_iter());
        for device in &mut ledger.devices {
            let lacking = || (Reads { known_from: len, ..Reads::default() }, Vec::new());
            let (reads, older) = parts.next().unwrap_or_else(lacking);
            let mut older = older.into_iter();
            let known_from = reads.known_from;
            device.reads = reads;
            device.misses = misses.next().unwrap_or(Misses::unknown_before(len));
            device.unended = unended.next().unwrap_or(Unended::unknown_before(len));
            for slot in device.slots_mut() {
                let Some(held) = &mut slot.held else { continue };
                (held.older, slot.stragglers) = older.next().unwrap_or_else(|| {
                    (OlderBits { causes: Vec::new(), unknown: u16::MAX }, Stragglers::unknown())
                });
                if held.last.index < known_from {
                    slot.stragglers.presume_before(&held.last);
                }
            }
        }
        (len == entry.len).then_some(ledger)
    }
}

#[cfg(test)]
mod tests {
    use qgate_chain::{Answer, Origin, Outcome, Write, WriteVersion};

    use super::*;
    use crate::search::Resolution;

    #[test]
    fn an_outline_without_an_addendum_still_gives_its_stragglers() {
        let mut ledger = Ledger::default();
        for (value, answer) in [(9, Answer::Unknown), (5, Answer::Echo)] {
            let write = Write {
                origin: Origin { incarnation: 1, sequence: value.into() },
                time: WallTime(0),
                version: WriteVersion::V2 { resendable: false, early_ms: 0, denied: false },
                session: None,
                station: ([10, 0, 0, 7], 1).into(),
                station_name: "",
                controller: "oven",
                unit: 1,
                transaction: 0,
                pdu: &[6, 0, 40, 0, value],
            };
            let outcome = Some(Outcome::Forwarded { waited_us: 0, answer });
            ledger.apply_settled(&write, &Resolution { outcome, ..Resolution::default() });
        }
        let has_one = |entry| {
            let read = Ledger::from_entry(&entry).unwrap();
            read.devices[0].slots().any(|(_, slot)| !slot.stragglers.writes().is_empty())
        };
        assert!(has_one(ledger.to_entry(Hash::ZERO)));
        let older = OutlineEntry::new(ledger.len, Hash::ZERO, &ledger);
        assert!(has_one(older), "the straggler is forgotten");
    }
}
