//! Starts the checks of the node's paths to its controllers.

use std::io;

use qgate_address::Addresses;
use qgate_config::Controller;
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
            let controllers = || setup.plant.cells_of(&setup.name).flat_map(|it| &it.controllers);
            let floating = |it: &Controller| Some(it.floating_address?.to_canonical());
            let missed = controllers().filter(|it| paths.has_missed(it));
            addresses.set_missed(missed.filter_map(floating).collect());
            let silent =
                controllers().filter(|it| matches!(paths.to(it), Path::Silent | Path::Cut));
            addresses.set_silent(silent.filter_map(floating).collect());
        },
    )
}
