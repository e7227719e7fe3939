//! What the records of polls say of the times before them.
//!
//! A leader that has restarted doesn't know what the chain gives, and logs its first polls as they
//! are. Only the ledger before such a record shows what had changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use qgate_chain::{Observed, Record, WallTime};
use qgate_history::BLOCK_RECORDS;

use super::command::Poll;
use super::device::{Address, Break};
use super::doubt::Doubt;
use super::ledger::Ledger;
use super::sight::Reason;
use super::slot::{Bits, Held, Slot};
use crate::chain::Chain;
use crate::error::Error;
use crate::search::Entry;

/// The place of a controller in a ledger, and one of its addresses.
pub(super) type Place = (usize, Address);

/// The ledger before some record. It folds least if it is moved only forwards.
#[derive(Default)]
struct Cursor {
    /// As folded, and with the commands that still wait there taken in.
    at: Option<(Ledger, Ledger)>,
}

impl Cursor {
    fn before(&mut self, chain: &Chain, index: u64) -> Result<&Ledger, Error> {
        let at = match self.at.take() {
            Some(at) if at.0.len == index => at,
            earlier => {
                let folded = Ledger::before(chain, index, earlier.map(|it| it.0))?;
                let mut finished = folded.clone();
                finished.finish();
                finished.charge(chain.budget)?;
                (folded, finished)
            }
        };
        Ok(&self.at.insert(at).1)
    }
}

/// Finds the changes in the polls among `entries` that their leaders couldn't judge.
pub(crate) fn judge_polls(chain: &Chain, entries: &mut [Entry]) -> Result<(), Error> {
    let mut cursor = Cursor::default();
    for entry in entries {
        if let Record::Observed(seen @ Observed { since: Observed::NEVER, .. }) = entry.record() {
            let expected = cursor.before(chain, entry.index)?.expected_by(&seen);
            entry.expected = Some(expected).filter(|it| it != seen.expected).map(Arc::new);
        }
    }
    Ok(())
}

impl Ledger {
    /// The `expected` of a record that comes next, with what its leader couldn't know.
    pub(crate) fn expected_by(&self, seen: &Observed<'_>) -> Vec<[u8; 2]> {
        match self.devices.iter().position(|it| it.name == seen.controller) {
            Some(place) => {
                let expected = self.expected(place, seen.unit, &Poll::of(seen));
                expected.into_iter().map(u16::to_be_bytes).collect()
            }
            None => seen.expected.to_vec(),
        }
    }

    /// Whether a change at an address may be nobody's doing: no earlier poll has shown the value that
    /// was written, or a break since then may hide another write. So may a connection that was passed
    /// to another controller, since only a leader that saw it knew which controllers share a host.
    pub(super) fn is_unclear(&self, place: Place, poll: &Poll) -> bool {
        let Some(held) = self.held(place) else { return false };
        let hides = |it: &Break| it.doubt == Doubt::Unvouched && it.index > held.basis().index;
        held.since.station().and(poll.since.0).is_some_and(|since| since <= held.since.time)
            || self.breaks.iter().any(hides)
            || poll.is_first && self.has_passage_after(held.basis().index)
    }

    /// How many of the changes in a record that comes next are of such values, and how many aren't.
    pub(crate) fn changes_in(&self, seen: &Observed<'_>) -> [u64; 2] {
        let place = self.devices.iter().position(|it| it.name == seen.controller);
        let (expected, poll, mut counts) = (&self.expected_by(seen), Poll::of(seen), [0; 2]);
        for places in (Observed { expected, ..*seen }).changes() {
            let mut all = poll.values(seen.unit).skip(places.start).take(places.len());
            let is_unclear =
                all.all(|(at, _)| place.is_some_and(|it| self.is_unclear((it, at), &poll)));
            counts[usize::from(!is_unclear)] += 1;
        }
        counts
    }

    /// What each address of a poll should have held, or else what it did hold.
    pub(super) fn expected(&self, controller: usize, unit: u8, poll: &Poll) -> Vec<u16> {
        let judge = |((at, seen), &expected): ((Address, u16), &u16)| {
            let is_open = poll.is_first && expected == seen;
            is_open.then(|| self.contradicted((controller, at), seen)).flatten().unwrap_or(expected)
        };
        poll.values(unit).zip(&poll.expected).map(judge).collect()
    }

    /// The value of an address, unless something in the log can have left `seen` there since. This
    /// allows all that a leader does, which knows neither the wiring nor whether unit ids count.
    fn contradicted(&self, (controller, at): Place, seen: u16) -> Option<u16> {
        let (device, held) = (self.devices.get(controller)?, self.held((controller, at))?);
        let is_later = |index: u64| index > held.basis().index;
        let fits = |bits: Option<Bits>| {
            bits.is_none_or(|it| u32::from(seen) & it.mask & 0xFFFF == it.value)
        };
        let explains = |Slot { held, rivals, .. }: &Slot| {
            held.iter().any(|it| is_later(it.last.index) && fits(Some(it.bits)))
                || rivals.iter().any(|it| is_later(it.cause.index) && fits(it.bits))
        };
        let is_explained = held.last.is_wide
            || self.known_breaks().chain(&device.breaks).any(|it| is_later(it.index))
            || device.units().filter_map(|unit| device.slot(Address { unit, ..at })).any(explains);
        held.bits.word(0xFFFF).filter(|_| !is_explained)?.try_into().ok()
    }

    /// Whether a record has put the value of an address in doubt.
    fn is_in_doubt(&self, place @ (controller, at): Place) -> bool {
        let (Some(device), Some(held)) = (self.devices.get(controller), self.held(place)) else {
            return true;
        };
        device.slot(at).is_some_and(|it| it.rival_for(u32::MAX).is_some())
            || self
                .known_breaks()
                .chain(device.breaks_of(at.unit))
                .any(|it| it.index > held.basis().index)
    }

    /// A time without two nodes excuses no change, since it seldom hides a write.
    fn known_breaks(&self) -> impl Iterator<Item = &Break> {
        self.breaks.iter().filter(|it| it.doubt != Doubt::Unvouched)
    }

    fn held(&self, (controller, at): Place) -> Option<&Held> {
        self.devices.get(controller)?.slot(at)?.held.as_ref()
    }
}

/// The values of a ledger that a later poll found changed, perhaps by `time`.
pub(super) fn changing(
    chain: &Chain,
    ledger: &Ledger,
    time: WallTime,
) -> Result<BTreeMap<Place, Reason>, Error> {
    let (mut found, mut cursor) = (BTreeMap::new(), Cursor::default());
    // A later poll says nothing of `time` once a record in between has given the value.
    let is_current =
        |later: &Ledger, place| later.held(place).is_some_and(|it| it.basis().index < ledger.len);
    for (run, contents) in chain.runs_with_contents(ledger.len..u64::MAX) {
        if contents.is_some_and(|it| {
            !it.events.has(run) || it.observed_since.is_none_or(|since| since > time)
        }) {
            continue;
        }
        let mut polls = Vec::new();
        chain.skim(run.max(ledger.len)..run + BLOCK_RECORDS, |index, record| {
            if let Record::Observed(it) = record
                && it.since <= time
                && let Some(place) = ledger.devices.iter().position(|to| to.name == it.controller)
            {
                polls.push((index, it.time, place, it.unit, Poll::of(it)));
            }
        })?;
        for (index, polled_at, controller, unit, poll) in polls {
            for ((at, seen), &expected) in poll.values(unit).zip(&poll.expected) {
                let place = (controller, at);
                let differs =
                    |it: &Held| it.bits.are_changed_by(Some(Bits::whole(seen.into())), u32::MAX);
                if !ledger.held(place).is_some_and(differs)
                    || found.contains_key(&place)
                    || cursor.at.as_ref().is_some_and(|it| !is_current(&it.1, place))
                {
                    continue;
                }
                let before = cursor.before(chain, index)?;
                // A first poll would cast its doubt back to the last write, however old that is.
                let is_explained = poll.is_first && expected == seen && before.is_in_doubt(place);
                if is_current(before, place) && !is_explained {
                    found.insert(place, Reason(Doubt::Changing, Some((index, polled_at))));
                }
            }
        }
    }
    Ok(found)
}
