//! The thread that outlines the node's histories, so that questions about them are quick.

use std::time::{Duration, Instant};
use std::{io, thread};

use qgate_audit::{Outliner, Signers};
use qgate_priority::channel::{Receiver, RecvTimeoutError, Sender, channel};
use qgate_store::{Network, Store};

use crate::clock;
use crate::setup::SharedSetup;

/// Behind all else that a node does, since a late outline only makes a search slower.
const NICENESS: i32 = 10;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// The outlines of one segment of one cell are looked at again this often.
const RECHECK_INTERVAL: Duration = Duration::from_secs(3);
/// Each step is followed by a pause of this many times its work, which keeps to a quarter of a core.
/// Time spent waiting for a core doesn't count, or it would fall far behind on a busy node.
const PAUSE_FACTOR: u32 = 3;

/// Works for as long as the result is kept.
pub(crate) fn start(store: Store, setup: SharedSetup) -> io::Result<Sender<()>> {
    let (alive, stop) = channel();
    thread::Builder::new().name("outline".into()).spawn(move || run(&store, &setup, &stop))?;
    Ok(alive)
}

fn run(store: &Store, setup: &SharedSetup, stop: &Receiver<()>) {
    qgate_priority::lower(NICENESS);
    let rest = |span| stop.recv_timeout(span) == Err(RecvTimeoutError::Timeout);
    let sign = |subject: &str, len, hash| setup.sign(subject, len, hash);
    let signers = |cell: &str| {
        let setup = setup.current();
        Signers::of(&setup.plant, &setup.keys, cell)
    };
    // The scrubber reports and repairs a damaged history, and a recheck then tries again.
    let log = |error| tracing::debug!("can't outline a history: {error}");
    let (mut outliner, mut has_more) = (Outliner::new(store.dir()), false);
    let (mut rechecks, mut rechecked_at) = (0, Instant::now());
    while has_more || rest(LOOK_INTERVAL) {
        let cells = store.stats().cells;
        has_more = false;
        for (cell, history) in &cells {
            if outliner.is_due(cell, history.signed) {
                let began = clock::cpu_time();
                has_more |= outliner.step(&signers(cell), &sign).map_err(log) == Ok(true);
                if !rest((clock::cpu_time() - began) * PAUSE_FACTOR) {
                    return;
                }
            }
        }
        if rechecked_at.elapsed() >= RECHECK_INTERVAL
            && let Some(cell) = cells.keys().nth(rechecks % cells.len().max(1))
        {
            let recalled = setup.current().plant.archive.clone().map(|archive| {
                let warn =
                    |error| tracing::warn!(cell, "can't read old values from {archive}: {error}");
                outliner.recall(&signers(cell), &archive, &sign).map_err(warn)
            });
            // It stays with this cell, and reads a segment each time that it looks.
            if recalled == Some(Ok(true)) {
                continue;
            }
            outliner.recheck(&signers(cell), &sign).unwrap_or_else(log);
            (rechecks, rechecked_at) = (rechecks + 1, Instant::now());
        }
    }
}
