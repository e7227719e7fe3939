//! Starts the checks of the node's paths to its controllers.

use std::io;

use qgate_address::Addresses;
use qgate_paths::{Path, PathWatch};

use crate::command::Command;
use crate::loops::Loops;
use crate::setup::SharedSetup;

/// Tells the event loops and the addresses what the checks find, for as long as the result is kept.
pub(crate) fn start(
    setup: SharedSetup,
    addresses: Addresses,
    loops: Loops,
) -> io::Result<PathWatch> {
    let shared = setup.clone();
    PathWatch::start(
        setup.current().name.clone(),
        move || shared.current().plant.clone(),
        move |paths| {
            loops.send_all(|| Command::Paths(paths.clone()));
            let setup = setup.current();
            let controllers = setup.plant.cells_of(&setup.name).flat_map(|cell| &cell.controllers);
            let silent = controllers.filter(|it| matches!(paths.to(it), Path::Silent | Path::Cut));
            addresses.set_silent(
                silent.filter_map(|it| Some(it.floating_address?.to_canonical())).collect(),
            );
        },
    )
}
