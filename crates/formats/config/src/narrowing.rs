//! Finds the cells in which one set of station rules forbids what another allows.

use std::collections::BTreeSet;

use crate::grant::lies_within;
use crate::{Cell, Plant, RuleMode, Station, WriteRule};

impl Plant {
    /// The cells in which `other` lets some host read or write what this plant doesn't.
    pub fn cells_narrower_than(&self, other: &Self) -> BTreeSet<String> {
        // Each block of hosts whose station has changed, with the stations that have it now.
        let changed = other.stations.iter().filter(|it| self.station(&it.name) != Some(it));
        let heirs = Vec::from_iter(changed.flat_map(|station| {
            station.hosts.iter().map(move |hosts| {
                let has_all = |it: &&Station| it.hosts.iter().any(|own| own.includes(hosts));
                (station, Vec::from_iter(self.stations.iter().filter(has_all)))
            })
        }));
        let is_narrower = |cell: &&Cell| {
            let Some(before) = other.cell(&cell.name).filter(|_| self.restricts(cell)) else {
                return false;
            };
            let has_lost = |(station, heirs): &(&Station, Vec<&Station>)| {
                heirs.is_empty() || !station.write.iter().all(|rule| is_kept(rule, heirs, cell))
            };
            !other.restricts(before) || heirs.iter().any(has_lost)
        };
        self.cells.iter().filter(is_narrower).map(|cell| cell.name.clone()).collect()
    }

    fn restricts(&self, cell: &Cell) -> bool {
        !self.stations.is_empty() && cell.rules == RuleMode::Enforce
    }
}

/// Whether `stations` may write all that `rule` allows in `cell`.
fn is_kept(rule: &WriteRule, stations: &[&Station], cell: &Cell) -> bool {
    let includes = |wide: &&WriteRule| {
        wide.unit.is_none_or(|unit| rule.unit == Some(unit))
            && wide.span.is_none_or(|outer| rule.span.is_some_and(|it| lies_within(it, outer)))
    };
    let wider = stations.iter().flat_map(|station| &station.write).filter(includes);
    let mut covered = cell.controllers.iter().filter(|it| rule.covers(&cell.name, &it.name));
    covered.all(|it| wider.clone().any(|wide| wide.covers(&cell.name, &it.name)))
}
