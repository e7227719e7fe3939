//! Starts the checks of the node's paths to its controllers.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use qgate_address::Addresses;
use qgate_chain::WallTime;
use qgate_config::Controller;
use qgate_paths::{Path, PathWatch};
use qgate_priority::Mutex;

use crate::clock;
use crate::command::Command;
use crate::loops::Loops;
use crate::setup::SharedSetup;

/// Until when the controller of each floating address last missed its checks.
pub(crate) type Misses = Arc<Mutex<BTreeMap<IpAddr, WallTime>>>;

/// Tells the event loops and the addresses what the checks find, for as long as the result is kept.
pub(crate) fn start(
    setup: SharedSetup,
    addresses: Addresses,
    loops: Loops,
    misses: Misses,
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
            let missed = Vec::from_iter(missed.filter_map(floating));
            let (mut misses, now) = (misses.lock(), clock::now().wall);
            misses.values_mut().for_each(|until| *until = now.min(*until));
            misses.extend(missed.iter().map(|&it| (it, WallTime(i64::MAX))));
            addresses.set_missed(missed.into_iter().collect());
            let silent =
                controllers().filter(|it| matches!(paths.to(it), Path::Silent | Path::Cut));
            addresses.set_silent(silent.filter_map(floating).collect());
        },
    )
}
