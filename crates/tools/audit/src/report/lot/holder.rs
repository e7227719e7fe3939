//! Follows each tag that holds a lot's id through the revisions, which may rename or move it.

use std::collections::BTreeSet;
use std::ops::Range;

use qgate_modbus::is_wildcard_unit;
use qgate_tags::{Tag, Units};

use crate::error::Error;
use crate::inquiry::Inquiry;
use crate::state::{Ledger, Wiring};

/// One lot tag, whatever each revision calls it and wherever it puts it.
pub(super) struct Holder(pub(super) Vec<Stretch>);

/// Some records, and the tag that they are read with.
#[derive(Clone)]
pub(super) struct Stretch {
    pub(super) records: Range<u64>,
    pub(super) tag: Tag,
    /// The record since which the tag has held lots at this place, whatever else was revised.
    pub(super) listed_since: u64,
    /// Those in which no other tag takes its place.
    pub(super) units: Units,
    pub(super) wiring: Wiring,
    /// The list no longer has the tag, so its addresses can only end the lot that they began.
    pub(super) is_former: bool,
}

impl Holder {
    pub(super) fn all(inquiry: &Inquiry<'_>, records: &Range<u64>) -> Result<Vec<Self>, Error> {
        let (cell, mut all) = (inquiry.chain.cell(), Vec::<Self>::new());
        for list in inquiry.lists_in(records.clone()) {
            let (from, tags) = list?;
            let tags = tags.ok_or_else(|| {
                Error::Refused(format!(
                    "the tags of the records of {cell} from {from} on can't be had, and one may hold \
                     the lot; give times that leave those out, or times alone"
                ))
            })?;
            let (records, mut listed) = (records.start.max(from)..records.end, Vec::new());
            for tag in tags.iter().filter(|it| it.is_lot && it.is_in(cell)) {
                let (units, tag) = (tags.of(cell, &tag.controller).units_with(tag), tag.clone());
                let wiring = inquiry.wiring_before(records.start + 1)?;
                listed.push(Stretch {
                    records: records.clone(),
                    tag,
                    listed_since: records.start,
                    units,
                    wiring,
                    is_former: false,
                });
            }
            for Self(stretches) in &mut all {
                let last = stretches.last_mut().expect("it is made with a stretch");
                last.records.end = records.start;
                let former = Stretch { records: records.clone(), is_former: true, ..last.clone() };
                stretches.push(former);
            }
            Self::pair(&mut all, &mut listed);
            all.extend(listed.into_iter().map(|it| Self(vec![it])));
            all.iter_mut().for_each(Self::inherit_listing);
            all.iter_mut().for_each(Self::join_alike);
        }
        Ok(all)
    }

    /// Gives each holder the one of the `listed` tags that goes on from it, the surest pairs first.
    fn pair(all: &mut [Self], listed: &mut Vec<Stretch>) {
        let place = |it: &Stretch| (it.tag.unit, it.tag.span.table, it.tag.span.start);
        let address = |it: &Stretch| it.wiring.find(&it.tag.controller).map(|it| it.1.clone());
        for rule in 0..4 {
            let is_sole =
                listed.len() == 1 && all.iter().filter(|it| it.last().is_former).count() == 1;
            for old in all.iter_mut().filter_map(|it| it.0.last_mut()).filter(|it| it.is_former) {
                let is_gone = |new: &Stretch| new.wiring.find(&old.tag.controller).is_none();
                let has_device = |new: &Stretch| {
                    old.tag.controller.eq_ignore_ascii_case(&new.tag.controller)
                        || is_gone(new) && address(new).is_some() && address(new) == address(old)
                };
                let follows = |new: &Stretch| match rule {
                    0 => has_device(new) && place(new) == place(old),
                    1 => {
                        has_device(new)
                            && (new.tag.unit, &new.tag.name) == (old.tag.unit, &old.tag.name)
                    }
                    2 => {
                        has_device(new)
                            || is_gone(new)
                                && (new.tag.name == old.tag.name || place(new) == place(old))
                    }
                    _ => is_sole,
                };
                if let Some(found) = listed.iter().position(follows) {
                    *old = listed.swap_remove(found);
                }
            }
        }
    }

    fn inherit_listing(&mut self) {
        if let [.., old, new] = &mut self.0[..]
            && !old.is_former
            && old.tag.span.overlaps(&new.tag.span)
        {
            new.listed_since = old.listed_since;
        }
    }

    /// Most revisions leave the tag as it was.
    fn join_alike(&mut self) {
        if let [.., old, new] = &mut self.0[..]
            && old.tag == new.tag
            && (old.units, &old.wiring, old.is_former) == (new.units, &new.wiring, new.is_former)
        {
            old.records.end = new.records.end;
            self.0.pop();
        }
    }

    fn last(&self) -> &Stretch {
        self.0.last().expect("it is made with a stretch")
    }

    /// The units that may each have a lot of their own, or only `None` if no write names one.
    pub(super) fn units(&self, ledger: &Ledger) -> Vec<Option<u8>> {
        let mut units = BTreeSet::new();
        for Stretch { tag, .. } in self.0.iter().filter(|it| it.tag.unit.is_none()) {
            let devices =
                ledger.devices.iter().filter(|it| it.name.eq_ignore_ascii_case(&tag.controller));
            let addresses = devices.flat_map(|it| it.slots()).map(|(at, _)| at);
            let own =
                addresses.filter(|at| at.table == tag.span.table && tag.span.contains(at.number));
            units.extend(own.map(|at| at.unit).filter(|&it| !is_wildcard_unit(it)));
        }
        if units.is_empty() { vec![None] } else { units.into_iter().map(Some).collect() }
    }
}

/// The controllers and unit ids under which a record reaches one unit's lot tag.
#[derive(Clone, Copy)]
pub(super) struct Reach<'a> {
    pub(super) stretch: &'a Stretch,
    unit: Option<u8>,
    /// The controller's name as the plant file spells it.
    pub(super) controller: &'a str,
}

impl<'a> Reach<'a> {
    pub(super) fn of(stretch: &'a Stretch, unit: Option<u8>) -> Self {
        let Stretch { tag, wiring, .. } = stretch;
        let controller = wiring.find(&tag.controller).map_or(&*tag.controller, |it| it.0);
        Self { stretch, unit: tag.unit.or(unit), controller }
    }

    pub(super) fn is_sure(self, controller: &str, unit: u8) -> bool {
        controller.eq_ignore_ascii_case(self.controller) && self.has_unit(unit)
    }

    pub(super) fn is_possible(self, controller: &str, unit: u8) -> bool {
        let wiring = &self.stretch.wiring;
        let is_alias =
            |own| self.has_unit(own) && wiring.may_be_one_unit(self.controller, [own, unit]);
        (controller.eq_ignore_ascii_case(self.controller)
            || wiring.twins(self.controller).iter().any(|it| it == controller))
            && (self.has_unit(unit) || self.unit.is_some_and(is_alias))
    }

    fn has_unit(self, unit: u8) -> bool {
        self.stretch.units.includes(Units::one(unit)) && self.unit.is_none_or(|it| it == unit)
    }
}
