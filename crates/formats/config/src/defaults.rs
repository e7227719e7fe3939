//! Hands a controller's settings that stand in a cell, or at the top of the file, to the controllers.

use std::collections::HashMap;

use serde::Deserialize;
use toml::de::{DeTable, DeValue, Deserializer, Error};
use toml::{Spanned, Table};

use crate::Controller;
use crate::limits::ITEMS_MAX;

/// No two controllers can share these.
const OWN: [&str; 5] = ["name", "address", "port", "tls_port", "floating_address"];
/// The plant has a deadline of its own, which controllers fall back on.
const PLANTS_OWN: &str = "deadline_ms";

/// The settings that a new controller would inherit.
#[derive(Clone, Debug, Default)]
pub struct Defaults {
    of_plant: Controller,
    by_cell: HashMap<String, Controller>,
}

impl Defaults {
    /// From the keys at the top of a sound plant file, and those of each of its cells.
    pub(crate) fn new(top: &Table, cells: impl Iterator<Item = Table>) -> Self {
        let handed_down = |mut settings: Table| -> Controller {
            settings.retain(|name, _| is_controllers(name) && !OWN.contains(&name));
            settings.try_into().expect("the plant's defaults are sound")
        };
        let mut top = top.clone();
        top.remove(PLANTS_OWN);
        let of_cell = |cell: Table| {
            let name = cell.get("name")?.as_str()?.to_owned();
            Some((name, handed_down(top.clone().into_iter().chain(cell).collect())))
        };
        Self { by_cell: cells.filter_map(of_cell).collect(), of_plant: handed_down(top) }
    }

    pub(crate) fn of(&self, cell: &str) -> &Controller {
        self.by_cell.get(cell).unwrap_or(&self.of_plant)
    }
}

/// Each value keeps its place in the text, so that a mistake is reported where it was made.
pub(crate) fn hand_down(plant: &mut DeTable<'_>) -> Result<(), Error> {
    let of_plant = take_defaults(plant, &[PLANTS_OWN])?;
    let mut copied = 0;
    for cell in sections(plant, "cell") {
        let of_cell = take_defaults(cell, &[])?;
        for controller in sections(cell, "controller") {
            for (key, value) in of_cell.iter().chain(&of_plant) {
                copied += 1 + value.get_ref().as_array().map_or(0, |list| list.len());
                if copied > ITEMS_MAX {
                    let problem = format!("the limit is {ITEMS_MAX} defaults for all controllers");
                    return Err(serde::de::Error::custom(format!("{problem}; set fewer")));
                }
                controller.entry(key.clone()).or_insert_with(|| value.clone());
            }
        }
    }
    Ok(())
}

fn take_defaults<'a>(table: &mut DeTable<'a>, kept: &[&str]) -> Result<DeTable<'a>, Error> {
    let mut defaults = DeTable::new();
    for (key, value) in std::mem::take(table) {
        let name = &**key.get_ref();
        if OWN.contains(&name) || kept.contains(&name) || !is_controllers(name) {
            table.insert(key, value);
        } else {
            defaults.insert(key, value);
        }
    }
    // Every controller may override a default, which must be sound all the same.
    Controller::deserialize(Deserializer::from(Spanned::new(0..0, defaults.clone())))?;
    Ok(defaults)
}

/// Whether a controller has a setting of this name. Serde lists them only in this complaint.
fn is_controllers(name: &str) -> bool {
    static NAMES: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| {
        toml::from_str::<Controller>("'' = 0").expect_err("no setting is nameless").message().into()
    });
    NAMES.split('`').skip(3).step_by(2).any(|known| known == name)
}

fn sections<'t, 'a>(table: &'t mut DeTable<'a>, heading: &str) -> Vec<&'t mut DeTable<'a>> {
    let Some(DeValue::Array(items)) = table.get_mut(heading).map(Spanned::get_mut) else {
        return Vec::new();
    };
    let section = |item: &'t mut Spanned<DeValue<'a>>| match item.get_mut() {
        DeValue::Table(section) => Some(section),
        _ => None,
    };
    items.iter_mut().filter_map(section).collect()
}
