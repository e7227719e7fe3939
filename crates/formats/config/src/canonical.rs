//! A plant written out without its defaults: as a file, and as a fingerprint of its meaning.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use toml::{Table, Value};

use crate::{Cell, Controller, Node, Plant, Station};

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
        plant_table(self).to_string()
    }

    /// Covers everything but the paths of other files and the order of nodes, cells and stations.
    pub fn fingerprint(&self) -> Fingerprint {
        let mut plant = Self { keys: Self::default().keys, tags: None, ..self.clone() };
        plant.transit_max.take_if(|time| *time == Self::default().transit_max());
        // Nodes that still use these settings leave out their defaults, like any others.
        plant.loops.take_if(|loops| *loops == 2);
        plant.flush_gap_us.take_if(|gap| *gap == 1000);
        plant.packet_gap_us.take_if(|gap| *gap == 250);
        plant.nodes.sort_by(|a, b| a.name.cmp(&b.name));
        plant.cells.sort_by(|a, b| a.name.cmp(&b.name));
        plant.stations.sort_by(|a, b| a.name.cmp(&b.name));
        fingerprint(plant_table(&plant))
    }
}

impl Cell {
    /// Covers this cell and its controllers alone.
    pub fn fingerprint(&self) -> Fingerprint {
        fingerprint(cell_table(self))
    }
}

fn plant_table(plant: &Plant) -> Table {
    let mut table = without_defaults(plant);
    table.insert("node".into(), tables(&plant.nodes, without_defaults::<Node>));
    table.insert("cell".into(), tables(&plant.cells, cell_table));
    if let Some(stations) = table.get_mut("station") {
        *stations = tables(&plant.stations, without_defaults::<Station>);
    }
    table
}

fn cell_table(cell: &Cell) -> Table {
    let mut table = without_defaults(cell);
    if let Some(controllers) = table.get_mut("controller") {
        *controllers = tables(&cell.controllers, without_defaults::<Controller>);
    }
    table
}

fn tables<T>(items: &[T], table: fn(&T) -> Table) -> Value {
    Value::Array(items.iter().map(|item| table(item).into()).collect())
}

pub(crate) fn without_defaults<T: Serialize + Default>(settings: &T) -> Table {
    let table = |settings| Table::try_from(settings).expect("settings are TOML values");
    let default = T::default();
    let (mut set, defaults) = (table(settings), table(&default));
    set.retain(|key, value| defaults.get(key) != Some(value));
    set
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
