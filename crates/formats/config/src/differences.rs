//! Says in a plant's words how two plant files differ.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use toml::Table;

use crate::canonical::without_defaults;
use crate::{Cell, Controller, Plant};

impl Plant {
    /// One sentence for each difference from `before`.
    pub fn changes_from(&self, before: &Self) -> Vec<String> {
        let bare = |plant: &Self| {
            let Self { keys, tags, station_ca, nodes, cells, stations, .. } = Self::default();
            Self { keys, tags, station_ca, nodes, cells, stations, ..plant.clone() }
        };
        let of_plant = |plant: &Self| [("the plant".to_owned(), bare(plant))].into();
        let nodes = |plant: &Self| {
            plant.nodes.iter().map(|it| (format!("node {}", it.name), it.clone())).collect()
        };
        let cells = |plant: &Self| {
            let bare = |cell: &Cell| Cell { controllers: Vec::new(), ..cell.clone() };
            plant.cells.iter().map(|cell| (cell.name.clone(), bare(cell))).collect()
        };
        let controllers = |plant: &Self| {
            let all = plant.controllers();
            all.map(|(_, cell, it)| (format!("{}/{}", cell.name, it.name), it.clone())).collect()
        };
        let mut changes = [
            compare([before, self].map(of_plant)),
            compare([before, self].map(nodes)),
            compare([before, self].map(cells)),
            compare([before, self].map(controllers)),
            self.station_changes(before, None),
        ]
        .concat();
        changes.extend(self.reconnections_after(before));
        if changes.is_empty() && self.fingerprint() != before.fingerprint() {
            changes.push("the plant file lists the same things in another order".into());
        }
        changes
    }

    /// Names each controller whose connection for writes would end, since a drive may stop at that.
    fn reconnections_after(&self, before: &Self) -> Vec<String> {
        let source =
            |cell: &Cell, it: &Controller| cell.source_address.filter(|_| it.uses_source_address());
        let name_if_reconnected = |(_, cell, new): (_, &Cell, &Controller)| {
            let old_cell = before.cell(&cell.name)?;
            let likeness = |it: &&Controller| (it.address == new.address, it.name == new.name);
            let old = old_cell.controllers.iter().max_by_key(likeness);
            let old = old.filter(|it| likeness(it) != (false, false))?;
            (new.reconnects_after(old) || source(cell, new) != source(old_cell, old))
                .then(|| format!("{}/{} reconnects, which can stop a drive", cell.name, new.name))
        };
        self.controllers().filter_map(name_if_reconnected).collect()
    }
}

impl Controller {
    /// Whether a connection that was made under the settings `before` can't go on under these.
    pub fn reconnects_after(&self, before: &Self) -> bool {
        let way = |it: &Self| (it.address.clone(), it.protocol, it.has_ids(), it.fixed_transaction);
        way(self) != way(before)
    }
}

/// Compares the sections of one kind, by their titles.
fn compare<T: Serialize + Default + PartialEq>(
    [old, new]: [BTreeMap<String, T>; 2],
) -> Vec<String> {
    let gone = old.keys().filter(|title| !new.contains_key(*title));
    let mut changes = Vec::from_iter(gone.map(|title| format!("{title} is removed")));
    for (title, section) in &new {
        let Some(before) = old.get(title) else {
            let set = without_defaults(section).into_iter().filter(|(key, _)| key != "name");
            let set = Vec::from_iter(set.map(|(key, value)| format!("{key} = {value}")));
            changes.push(format!("{title} is added, with {}", set.join(", ")));
            continue;
        };
        if before == section {
            continue;
        }
        let tables =
            [before, section].map(|it| Table::try_from(it).expect("settings are TOML values"));
        for key in BTreeSet::from_iter(tables.iter().flat_map(Table::keys)) {
            let shown = |table: &Table| table.get(key).map_or("unset".into(), ToString::to_string);
            let [old, new] = tables.each_ref().map(shown);
            changes
                .extend((old != new).then(|| format!("{title}: {key} goes from {old} to {new}")));
        }
    }
    changes
}
