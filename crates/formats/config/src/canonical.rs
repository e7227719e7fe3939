//! A plant written out without its defaults: as a file, and as a fingerprint of its meaning.

use std::fmt;
use std::mem::take;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use toml::{Table, Value};

use crate::{Cell, Controller, Plant};

/// Equal for two plant files, or two cells, that mean the same.
///
/// Comments, layout and spelled-out defaults don't count, so a release that adds a setting leaves
/// every fingerprint as it was. The order of a cell's nodes and controllers does count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize, Serialize)]
pub struct Fingerprint(pub [u8; 32]);

impl fmt::Display for Fingerprint {
    /// Writes the first 12 hex digits, which are enough for people to compare.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}

impl Plant {
    /// The text of a plant file with these settings.
    pub fn to_toml(&self) -> String {
        plant_table(self.clone()).to_string()
    }

    /// Covers everything but the paths of other files and the order of nodes, cells and stations.
    pub fn fingerprint(&self) -> Fingerprint {
        let mut plant =
            Self { keys: Self::default().keys, tags: None, station_ca: None, ..self.clone() };
        plant.transit_max.take_if(|time| *time == Self::default().transit_max());
        // Nodes that still use these settings leave out their defaults, like any others.
        plant.loops.take_if(|loops| *loops == 2);
        plant.flush_gap_us.take_if(|gap| *gap == 1000);
        plant.packet_gap_us.take_if(|gap| *gap == 250);
        plant.nodes.sort_by(|a, b| a.name.cmp(&b.name));
        plant.cells.sort_by(|a, b| a.name.cmp(&b.name));
        plant.stations.sort_by(|a, b| a.name.cmp(&b.name));
        fingerprint(plant_table(plant))
    }
}

impl Cell {
    /// Covers this cell and its controllers alone.
    pub fn fingerprint(&self) -> Fingerprint {
        fingerprint(cell_table(self.clone()))
    }
}

fn plant_table(mut plant: Plant) -> Table {
    let nodes = sections(take(&mut plant.nodes));
    let cells = Vec::from_iter(take(&mut plant.cells).into_iter().map(cell_table));
    let stations = Some(sections(take(&mut plant.stations))).filter(|it| !it.is_empty());
    let mut table = without_defaults(&plant);
    table.extend([("node".into(), nodes.into()), ("cell".into(), cells.into())]);
    table.extend(stations.map(|it| ("station".into(), it.into())));
    table
}

fn cell_table(mut cell: Cell) -> Table {
    static DEFAULTS: LazyLock<Table> = LazyLock::new(|| table(&Controller::default()));
    let controllers =
        Vec::from_iter(take(&mut cell.controllers).iter().map(|it| beyond(&DEFAULTS, it)));
    let controllers = Some(controllers).filter(|it| !it.is_empty());
    let mut table = without_defaults(&cell);
    table.extend(controllers.map(|it| ("controller".into(), it.into())));
    table
}

fn sections<T: Serialize + Default>(items: Vec<T>) -> Vec<Table> {
    let defaults = table(&T::default());
    items.iter().map(|item| beyond(&defaults, item)).collect()
}

pub(crate) fn without_defaults<T: Serialize + Default>(settings: &T) -> Table {
    beyond(&table(&T::default()), settings)
}

pub(crate) fn beyond(defaults: &Table, settings: &impl Serialize) -> Table {
    let mut set = table(settings);
    set.retain(|key, value| defaults.get(key) != Some(value));
    set
}

pub(crate) fn table(settings: &impl Serialize) -> Table {
    Table::try_from(settings).expect("settings are TOML values")
}

fn fingerprint(table: Table) -> Fingerprint {
    let mut hash = Sha256::new_with_prefix("qgate plant 1");
    absorb(&mut hash, &table.into());
    Fingerprint(hash.finalize().into())
}

/// Hashes a value in a form of our own, which no change to the TOML writer can alter.
fn absorb(hash: &mut Sha256, value: &Value) {
    match value {
        Value::Table(table) => {
            let mut entries: Vec<_> = table.iter().collect();
            entries.sort_by_key(|&(key, _)| key);
            hash.update(format!("{{{}:", entries.len()));
            for (key, value) in entries {
                hash.update(format!("{key}="));
                absorb(hash, value);
            }
        }
        Value::Array(items) => {
            hash.update(format!("[{}:", items.len()));
            items.iter().for_each(|item| absorb(hash, item));
        }
        Value::String(text) => hash.update(format!("'{}:{text}", text.len())),
        number_or_flag => hash.update(format!("{number_or_flag};")),
    }
}
