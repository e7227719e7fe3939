//! The one list of what a machine needs in order to run a setup.
//!
//! A start goes through it before it opens the data folder, which may convert that for good. So does
//! the rehearsal of a revision, for the settings that await a restart too.

use std::path::Path;

use qgate_chain::level;
use qgate_config::Plant;

use super::{Listeners, Supervisor, listen, own_ports};
use crate::open_files::room_for_stations;
use crate::setup::Setup;
use crate::stations::Greeter;
use crate::{Error, roster};

/// Gives the number of stations for which there is room. A `running` node has some ports already.
pub(super) fn run(new: &Setup, data: &Path, running: Option<&Supervisor>) -> Result<usize, Error> {
    let connections_max = without_ports(new)?;
    roster::check_former_addresses(new, data)?;
    qgate_admin::Reload::new(new.served().clone(), &new.name, new.node_keys())?;
    own_ports::check(running, new)?;
    match running {
        Some(node) => {
            node.passing.check(new)?;
            station_ports(new, (&node.listeners, &node.greeter))?;
            fence_after_restart(new)?;
        }
        // A port that is opened on trial can take a write and lose it. Any other start leaves the
        // folder fit for the program before, and so loses nothing by failing later.
        None if qgate_store::format_of(data)?.is_some_and(|it| it < level::OLDEST) => {
            qgate_pass::Passer::check_all(&new.plant, &new.name)?;
            station_ports(new, (&Listeners::new(), &Greeter::default()))?;
        }
        None => {}
    }
    Ok(connections_max)
}

/// The part that holds even for a change that nobody has rehearsed.
pub(super) fn without_ports(new: &Setup) -> Result<usize, Error> {
    crate::stations::check_privileges(new.rules.plant(), &new.name)?;
    room_for_stations(new, crate::make_room_for_files()?)
}

fn station_ports(new: &Setup, present: (&Listeners, &Greeter)) -> Result<(), Error> {
    let mut open = Listeners::new();
    for cell in new.plant.cells_of(&new.name) {
        for controller in &cell.controllers {
            listen(present, new, cell, controller, &mut open)?;
        }
    }
    Ok(())
}

/// A start raises the fence itself, before it opens the folder.
fn fence_after_restart(new: &Setup) -> Result<(), Error> {
    let plant = Plant { fence: new.rules.plant().fence, ..Plant::clone(&new.plant) };
    Ok(qgate_device_io::raise_fence(&plant, &new.name).map(drop)?)
}
