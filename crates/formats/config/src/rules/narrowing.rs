//! Finds the cells in which one set of rules forbids what another allows.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use qgate_modbus::Span;
use qgate_tags::Units;

use super::grant::StationGrant;
use super::rights::Rights;
use super::rule::Subject;
use super::{Place, Rules};
use crate::{Cell, Controller, RuleMode, Station};

/// A station, with those of other rules that have its role, or all of one block of its hosts.
type Succession = (usize, Vec<usize>);

impl Rules {
    /// The cells in which `other` may let some host read or write what these don't.
    pub fn cells_narrower_than(&self, other: &Self) -> BTreeSet<String> {
        let has_same_tags = self.tags_text == other.tags_text || !self.rest_on_tags();
        let is_same = |it: &Station| has_same_tags && self.plant.station(&it.name) == Some(it);
        let of_changed = self.successions(other, is_same);
        let of_all = LazyCell::new(|| self.successions(other, |_| false));
        let is_narrower = |cell: &&Cell| {
            let Some(before) = other.cell(&cell.name) else { return false };
            let has_lost = |old_name, controller: &Controller| {
                let old = other.place(&cell.name, old_name);
                let new = self.place(&cell.name, &controller.name);
                let is_moved = old.targets != new.targets;
                let successions = if is_moved { &*of_all } else { &of_changed };
                let is_bounded = new.layout.is_some_and(|it| !self.limits[it].is_empty());
                let was_open = before.rules == RuleMode::Report;
                is_bounded && (was_open || self.has_stricter_tags(other, [&old, &new]))
                    || !self.stations.is_empty()
                        && (was_open
                            || other.stations.is_empty()
                            || !successions.iter().all(|it| self.keep(other, it, [&old, &new])))
            };
            cell.rules == RuleMode::Enforce
                && cell.controllers.iter().any(|it| {
                    other.names_for(&cell.name, it).into_iter().any(|old| has_lost(old, it))
                })
        };
        self.plant.cells.iter().filter(is_narrower).map(|cell| cell.name.clone()).collect()
    }

    /// What these rules call the controllers that have the floating address or the port of a
    /// `controller` of others. Stations know it by those, and not by its name.
    pub(super) fn names_for<'a>(&'a self, cell: &str, controller: &'a Controller) -> Vec<&'a str> {
        let floating = |it: &Controller| it.floating_address.map(|ip| (ip, it.floating_port));
        let is_alike = |it: &&Controller| {
            it.port == controller.port
                || floating(it).is_some() && floating(it) == floating(controller)
        };
        let own = self.cell(cell).into_iter().flat_map(|it| &it.controllers);
        let names = Vec::from_iter(own.filter(is_alike).map(|it| &*it.name));
        if names.is_empty() { vec![&controller.name] } else { names }
    }

    /// Those of the stations of `other` that may have changed.
    fn successions(
        &self,
        other: &Self,
        is_same: impl Fn(&Station) -> bool,
    ) -> BTreeSet<Succession> {
        let changed = other.plant.stations.iter().enumerate().filter(|(_, it)| !is_same(it));
        let by_role = changed.clone().filter(|(_, it)| it.role.is_some()).map(|(number, old)| {
            let heirs =
                self.plant.stations.iter().enumerate().filter(|(_, it)| it.role == old.role);
            (number, heirs.map(|(heir, _)| heir).collect())
        });
        let blocks =
            changed.flat_map(|(number, it)| it.hosts.iter().map(move |hosts| (number, hosts)));
        let with_heirs = blocks.map(|(number, hosts)| {
            let has_all = |it: &Station| it.hosts.iter().any(|own| own.includes(hosts));
            let heirs = self.plant.stations.iter().enumerate().filter(|(_, it)| has_all(it));
            (number, heirs.map(|(heir, _)| heir).collect())
        });
        with_heirs.chain(by_role).collect()
    }

    fn has_stricter_tags(&self, other: &Self, [old, new]: [&Place; 2]) -> bool {
        old.layout.zip(new.layout).is_some_and(|(old, new)| {
            let (old, new) = (&other.limits[old], &self.limits[new]);
            !new.separate.includes(old.separate) || !new.iter().all(|limit| old.imply(limit))
        })
    }

    /// The units that are free of a station's limits for other units.
    pub(super) fn separate_units(&self, station: &StationGrant, place: &Place) -> Units {
        let of_tags = place.layout.map(|layout| &*self.limits[layout]);
        station.write.limits().chain(of_tags).map(|it| it.separate).collect()
    }

    /// Whether the heirs of a station of `other` may do all that it may at one controller.
    fn keep(&self, other: &Self, (station, heirs): &Succession, [old, new]: [&Place; 2]) -> bool {
        let before = other.station_grant(*station, old);
        let heirs = heirs.iter().map(|&heir| self.station_grant(heir, new));
        let separate = other.separate_units(&before, old);
        let is_fit = |heir: &StationGrant| {
            heir.until_us >= before.until_us
                && (heir.write.limits().all(|it| it.is_empty())
                    || self.separate_units(heir, new).includes(separate))
        };
        let heirs = Vec::from_iter(heirs.filter(is_fit));
        let lists: [fn(&StationGrant) -> &Rights; 2] = [|it| &it.write, |it| &it.read];
        lists.into_iter().all(|list| {
            let old = list(&before);
            old.subjects().all(|right| heirs.iter().any(|heir| is_kept(&right, old, list(heir))))
        })
    }
}

/// Whether `new` has one of the rights of `old`, under no stricter limits.
fn is_kept(&(units, ref subject): &(Units, Subject), old: &Rights, new: &Rights) -> bool {
    let was_kept = |limit| old.limits().any(|it| it.imply(limit));
    match *subject {
        Subject::Addresses(span) => {
            // A request may also run on into a neighbouring tag.
            let earlier = Span { start: span.start.saturating_sub(1), ..span };
            let later = Span { last: span.last.saturating_add(1), ..span };
            let has = |it| new.has_addresses(units, it) || !old.has_addresses(units, it);
            (new.has_everything(units) || [span, earlier, later].into_iter().all(has))
                && new.limits().flat_map(|it| it.on(span)).all(was_kept)
        }
        Subject::Function(it) if new.has_function(units, it) => {
            new.limits().flat_map(|it| it.iter()).all(was_kept)
        }
        _ => new.has_everything(units) && new.limits().flat_map(|it| it.iter()).all(was_kept),
    }
}
