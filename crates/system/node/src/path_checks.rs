//! Starts the checks of the node's paths to its controllers.

use std::io;

use qgate_paths::Watch;

use crate::command::Command;
use crate::loops::Loops;
use crate::setup::SharedSetup;

/// Tells the event loops what the checks find, for as long as the result is kept.
pub(crate) fn start(setup: SharedSetup, loops: Loops) -> io::Result<Watch> {
    Watch::start(
        setup.current().name.clone(),
        move || setup.current().plant.clone(),
        move |paths| loops.send_all(|| Command::Paths(paths.clone())),
    )
}
