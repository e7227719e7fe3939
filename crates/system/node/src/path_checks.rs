//! Starts the checks of the node's paths to its controllers.

use std::io;

use qgate_paths::Watch;

use crate::command::{Command, LoopHandle};
use crate::setup::SharedSetup;

/// Tells the event loop what the checks find, for as long as the result is kept.
pub(crate) fn start(setup: SharedSetup, event_loop: LoopHandle) -> io::Result<Watch> {
    Watch::start(
        setup.current().name.clone(),
        move || setup.current().plant.clone(),
        move |paths| event_loop.send(Command::Paths(paths.clone())),
    )
}
