//! Finds the devices without ids that have given exception 5, and lack the setting for that.

use qgate_audit::search::{Bounds, Filter, Item, Request, Searcher};
use qgate_config::{Cell, Controller, Plant};
use qgate_modbus::Exception;

/// How many of a controller's newest writes are read.
const WRITES_READ: u64 = 100_000;

/// Names each such controller. The log has no polls, so one that only puts reads off isn't found.
pub(super) fn warn(plant: &Plant) {
    for cell in &plant.cells {
        let undeclared = |it: &&Controller| !it.has_ids() && it.after_exception_5.is_none();
        for controller in cell.controllers.iter().filter(undeclared) {
            let name = format!("{}/{}", cell.name, controller.name);
            match unit_that_put_off(plant, cell, controller) {
                Ok(None) => {}
                Ok(Some(unit)) => eprintln!(
                    "warning: {name}: unit {unit} has given exception 5, after which this version \
                     refuses that function until the answer comes; once the nodes run it, set \
                     after_exception_5 = \"answer\" if one follows, and otherwise \"nothing\""
                ),
                Err(error) => eprintln!("note: {name} wasn't searched for exception 5: {error}"),
            }
        }
    }
}

fn unit_that_put_off(
    plant: &Plant,
    cell: &Cell,
    controller: &Controller,
) -> anyhow::Result<Option<u8>> {
    let request = Request {
        cells: [(cell.name.clone(), Bounds::default())].into(),
        filter: Filter { controller: Some(controller.name.clone()), ..Filter::default() },
        last: Some(WRITES_READ),
        ..Request::default()
    };
    for item in crate::commands::log::remote(plant, None)?.search(&request)? {
        if let Item::Entry(entry) = item?
            && let Some(write) = entry.write()
            && entry.resolution.exception(write.pdu) == Some(Exception::ACKNOWLEDGE)
        {
            return Ok(Some(write.unit));
        }
    }
    Ok(None)
}
