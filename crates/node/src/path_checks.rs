//! Starts the checks of the node's paths to its controllers.

use std::io;

use qgate_paths::Watch;

use crate::command::{Command, LoopHandle};
use crate::setup::SharedSetup;

/// Tells every loop what the checks find, for as long as the result is kept.
pub(crate) fn start(setup: SharedSetup, loops: Vec<LoopHandle>) -> io::Result<Watch> {
    Watch::start(
        setup.current().name.clone(),
        move || setup.current().plant.clone(),
        move |paths| loops.iter().for_each(|each| each.send(Command::Paths(paths.clone()))),
    )
}
