//! Lets a cell finish the requests that it has in hand, before the node closes its ports.

use std::thread;
use std::time::{Duration, Instant};

use qgate_cell::{CellId, Now};

use super::Supervisor;
use crate::Engine;

const CHECK_GAP: Duration = Duration::from_millis(1);

/// Repeats `close` until it says that the cell is drained, and says if that came within `time_max`.
/// Queued writes are still sent for `queue_time`.
pub(super) fn drain(
    node: &Supervisor,
    cell: &str,
    queue_time: Duration,
    time_max: Duration,
    close: fn(&mut Engine, Now, CellId) -> bool,
) -> bool {
    let (id, event_loop, started) = (CellId::of(cell), node.loops().of(cell), Instant::now());
    while event_loop.with_engine(move |engine, now| close(engine, now, id)).recv() == Ok(false) {
        if started.elapsed() > time_max {
            return false;
        }
        // The rest of the time is for the answer to a write in flight, and to tell what was
        // dropped. Nobody else could tell that those were never sent.
        if started.elapsed() >= queue_time {
            event_loop.with_engine(move |engine, now| engine.give_up_queue(now, id));
        }
        thread::sleep(CHECK_GAP);
    }
    true
}
