//! The one rule for whether a ledger's value is certain. States, reports and lots all go by it.

use std::collections::BTreeMap;

use qgate_chain::WallTime;
use qgate_tags::Reading;

use super::device::{Address, Break, Device};
use super::doubt::Doubt;
use super::ledger::Ledger;
use super::misses::Miss;
use super::point::Point;
use super::polls::Place;
use super::slot::{Bits, Cause, Held, Slot};
use super::stragglers::DELAY_MAX;
use super::wiring::Wiring;
use crate::guard::Guard;

/// A ledger, with all that the rest of the chain says of the moment at its end.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub(crate) ledger: &'a Ledger,
    pub(super) wiring: &'a Wiring,
    pub(super) guard: &'a Guard,
    pub(super) time: WallTime,
    /// It is given by its time, and not by its place, so writes may have been on their way.
    pub(super) is_timed: bool,
    /// The ledger's records from this index on may have come after the moment.
    pub(super) sure_len: u64,
    /// The addresses that a later poll found changed, perhaps by then.
    pub(super) changing: Option<&'a BTreeMap<Place, Reason>>,
}

/// A view of one controller's unit.
pub(crate) struct Sight<'a> {
    view: View<'a>,
    pub(crate) device: &'a Device,
    /// The other places in the ledger, each with a unit id, under which writes may have reached it.
    pub(crate) aliases: Vec<(usize, u8)>,
    /// The other controllers that have its address.
    twins: Vec<&'a Device>,
    last_break: Option<Break>,
    /// The record of the oldest open connection that may reach it.
    passage: Option<(u64, WallTime)>,
}

/// What is known of one address.
#[derive(Clone, Copy)]
pub(crate) struct Finding<'a> {
    pub(crate) held: Option<Confirmed<'a>>,
    /// Why the bits that were asked about may have been others.
    pub(crate) reason: Option<Reason>,
}

/// What confirmed writes last left at an address.
#[derive(Clone, Copy)]
pub(crate) struct Confirmed<'a> {
    pub(crate) bits: Bits,
    /// The first write that left the bits that were asked about, unless an older outline doesn't say.
    pub(crate) since: Option<&'a Cause>,
    pub(crate) last: &'a Cause,
}

/// What is known of a point.
pub(crate) struct Value<'a> {
    /// The last confirmed one, even if it is uncertain.
    pub(crate) reading: Option<Reading>,
    pub(crate) since: Option<&'a Cause>,
    pub(crate) last: Option<&'a Cause>,
    pub(crate) reason: Option<Reason>,
    /// Its latest write, if that didn't run and may have made a difference, and what that asked for.
    pub(crate) miss: Option<(&'a Miss, Option<Reading>)>,
}

/// A doubt, and the record behind it if there is a single one.
#[derive(Clone, Copy)]
pub(crate) struct Reason(pub(crate) Doubt, pub(crate) Option<(u64, WallTime)>);

impl<'a> View<'a> {
    /// That of a reader who has come to a record of this `time`, within the guard's period.
    pub(crate) fn of(
        ledger: &'a Ledger,
        wiring: &'a Wiring,
        guard: &'a Guard,
        time: WallTime,
    ) -> Self {
        Self { ledger, wiring, guard, time, is_timed: false, sure_len: ledger.len, changing: None }
    }

    /// The controller is given by its place in the ledger.
    pub(crate) fn sight(self, place: usize, unit: u8) -> Sight<'a> {
        let (Ledger { devices, breaks, .. }, wiring) = (self.ledger, self.wiring);
        let device = &devices[place];
        let is_one = |other| wiring.may_be_one_unit(&device.name, [unit, other]);
        let named = wiring.twins(&device.name);
        let is_twin =
            |it: &Device| named.contains(&it.name) || wiring.cant_tell(&device.name, &it.name);
        let twins = Vec::from_iter((0..devices.len()).filter(|&it| is_twin(&devices[it])));
        let same = || twins.iter().copied().chain([place]);
        let ways = same().flat_map(|it| devices[it].units().map(move |unit| (it, unit)));
        let aliases = ways.filter(|&way| way != (place, unit) && is_one(way.1)).collect();

        let passed = |it: &'a Device| it.breaks.iter().find(|it| it.doubt == Doubt::Passed);
        let reached = devices.iter().filter(|&it| !it.passages.is_empty() || passed(it).is_some());
        let on_host = reached.filter(|it| wiring.may_share_host(&device.name, &it.name));
        let own = same().flat_map(|it| &devices[it].breaks).filter(|it| it.unit.is_none_or(is_one));
        let all = own.chain(breaks).chain(on_host.clone().filter_map(passed));
        let last_break = all.max_by_key(|it| it.index).copied();
        let passage = on_host.filter_map(|it| it.passages.first_key_value()).min();
        let passage = passage.map(|(&index, &time)| (index, time));
        let twins = twins.iter().map(|&it| &devices[it]).collect();
        Sight { view: self, device, aliases, twins, last_break, passage }
    }

    /// Whether the moment may lie before a write reached its controller.
    fn may_precede(&self, cause: &Cause) -> bool {
        cause.index >= self.sure_len
            || cause.overlap.reaches(self.ledger.len, false)
            || self.is_timed && self.time < cause.arrived_by()
    }
}

impl<'a> Sight<'a> {
    pub(crate) fn value(&self, point: &Point<'_>) -> Value<'a> {
        let found = Vec::from_iter(point.addresses().map(|at| self.find(at, point.mask())));
        let held = || found.iter().filter_map(|it| it.as_ref()?.held);
        let reading = point.read(|at| Some(found[usize::from(at - point.span.start)]?.held?.bits));
        let reading = reading.filter(|_| !point.is_torn(self.device));
        let since = held().filter_map(|it| it.since).max_by_key(|it| it.rank());
        let last = held().map(|it| it.last).max_by_key(|it| it.index);
        let reason = found.iter().find_map(|it| it.as_ref()?.reason);
        let lack =
            if found.iter().any(Option::is_some) { Doubt::Partial } else { Doubt::Unwritten };
        let reason = reason.or(reading.is_none().then_some(Reason(lack, None)));
        let miss = self.miss(point).filter(|it| reason.is_some() || it.1 != reading);
        Value { reading, since, last, reason, miss }
    }

    fn miss(&self, point: &Point<'_>) -> Option<(&'a Miss, Option<Reading>)> {
        let miss_at = |at| self.device.misses.at(at).filter(|it| it.bits.mask & point.mask() != 0);
        let latest = point.addresses().filter_map(miss_at).max_by_key(|it| it.cause.time)?;
        let asked = point.read(|number| {
            let at = Address { unit: point.unit, table: point.span.table, number };
            let held = self.device.held(at).map(|it| it.bits);
            miss_at(at).map(|it| it.bits.over(held.unwrap_or_default())).or(held)
        });
        Some((latest, asked))
    }

    /// What is known of the bits in `mask` at an address, unless no command may have set it.
    pub(crate) fn find(&self, at: Address, mask: u32) -> Option<Finding<'a>> {
        let Self { view, device, .. } = *self;
        let (slot, devices) = (device.slot(at)?, &view.ledger.devices);
        let of = |doubt, cause: &Cause| Reason(doubt, Some((cause.index, cause.time)));
        let Some(held) = &slot.held else {
            let reason = slot.rivals.last().map(|it| of(it.doubt, &it.cause));
            return Some(Finding { held: None, reason });
        };
        let (basis, mut since) = (held.basis(), held.since_for(mask));
        let changes = |bits| held.bits.are_changed_by(bits, mask);

        let mut alias = None;
        for &(place, unit) in &self.aliases {
            let other = &devices[place];
            for (cause, bits) in other.slot(Address { unit, ..at }).into_iter().flat_map(deeds) {
                // Only the writes to one controller arrive in chain order.
                let may_follow = cause.index > basis.index
                    || other.name != device.name
                        && (cause.arrived_by() > basis.time
                            || cause.overlap.reaches(basis.index, true)
                                && basis.time.since(cause.time) < DELAY_MAX);
                if may_follow && (changes(bits) || view.may_precede(cause)) {
                    alias = Some(of(Doubt::OtherUnit, cause));
                } else if since.is_some_and(|it| cause.index > it.index) && changes(bits) {
                    since = Some(&held.last);
                }
            }
        }

        let is_one = |unit| view.wiring.may_be_one_unit(&device.name, [at.unit, unit]);
        let changing = view.changing.into_iter().flatten().find(|((place, other), _)| {
            Address { unit: at.unit, ..*other } == at
                && is_one(other.unit)
                && self.twins.iter().chain([&device]).any(|it| it.name == devices[*place].name)
        });
        let reads =
            self.twins.iter().chain([&device]).filter_map(|it| it.reads.last_of(at, is_one));
        let read = reads.max().filter(|it| it.0 > basis.index);
        let is_unlisted = self.twins.iter().any(|it| basis.index < it.reads.known_from);
        let has_name =
            |name: &str| name == device.name || self.twins.iter().any(|it| it.name == name);
        let reasons = [
            view.guard
                .doubt(basis, (view.ledger.len, view.time), has_name)
                .map(|it| Reason(it, None)),
            self.last_break
                .filter(|it| it.index > basis.index)
                .map(|it| Reason(it.doubt, Some((it.index, it.time)))),
            self.passage.map(|_| Reason(Doubt::Passed, self.passage)),
            slot.rival_for(mask).map(|it| of(it.doubt, &it.cause)),
            Some(since.unwrap_or(&held.since))
                .filter(|it| view.may_precede(it))
                .map(|it| of(Doubt::UnderWay, it)),
            alias,
            (read.is_some() || is_unlisted).then_some(Reason(Doubt::Read, read)),
            changing.map(|it| *it.1),
            (held.bits.mask & mask != mask).then(|| of(Doubt::Masked, &held.last)),
            (self.stragglers(at, slot, held).filter(|it| changes(it.1)))
                .max_by_key(|it| it.0.index)
                .map(|it| of(Doubt::Straggler, it.0)),
        ];
        let reason = reasons.into_iter().flatten().next();
        Some(Finding { held: Some(Confirmed { bits: held.bits, since, last: &held.last }), reason })
    }

    /// The earlier commands to its device, under any name and unit id, that aren't known to have
    /// ended before the writes behind `held`, and what each may have left at that address.
    fn stragglers(
        &self,
        at: Address,
        slot: &'a Slot,
        held: &'a Held,
    ) -> impl Iterator<Item = (&'a Cause, Option<Bits>)> {
        let Self { view, device, .. } = *self;
        let aliased = self.aliases.iter().filter_map(move |&(place, unit)| {
            let Slot { rivals, stragglers, .. } =
                view.ledger.devices[place].slot(Address { unit, ..at })?;
            Some(rivals.iter().filter(|it| it.doubt.is_unanswered()).chain(stragglers.writes()))
        });
        let recent =
            aliased.flatten().filter(|it| held.basis().time.since(it.cause.time) < DELAY_MAX);
        let is_one = move |unit| view.wiring.may_be_one_unit(&device.name, [at.unit, unit]);
        let names = self.twins.iter().map(|&it| (it, true)).chain([(device, false)]);
        let unended =
            names.flat_map(move |(it, is_twin)| it.unended.after((held, at), is_twin, is_one));
        // A watched address would get another record if one of them ran after a poll.
        let others = recent.map(|it| (&*it.cause, it.bits)).chain(unended);
        let others = others.filter(|_| held.last.station().is_some());
        slot.stragglers.writes().iter().map(|it| (&*it.cause, it.bits)).chain(others)
    }
}

/// The commands that a slot still knows of, and what each may have left. One that has set only some
/// bits stands for the earlier ones too.
fn deeds(slot: &Slot) -> impl Iterator<Item = (&Cause, Option<Bits>)> {
    let held =
        slot.held.iter().map(|it| (&*it.last, Some(it.bits).filter(|it| it.mask == u32::MAX)));
    held.chain(slot.rivals.iter().map(|it| (&*it.cause, it.bits)))
}
