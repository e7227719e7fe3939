//! Tells systemd when the node has caught up, so that `systemctl restart` returns only then.

use std::time::Duration;
use std::{io, thread};

use qgate_cell::CellId;
use sd_notify::NotifyState;

use crate::loops::Loops;
use crate::setup::Setup;

const CHECK_GAP: Duration = Duration::from_millis(50);

/// Starts a thread that says so once. Call it when the cells have been offered the note of the start.
pub(crate) fn announce_when_caught_up(setup: &Setup, loops: Loops) -> io::Result<()> {
    let cells = setup.served().cells_of(&setup.name);
    let cells = Vec::from_iter(cells.map(|it| (it.name.clone(), setup.roster.has_run(&it.name))));
    let announce = move || {
        for (cell, has_run) in cells {
            if !await_cell(&loops, &cell, has_run) {
                return;
            }
        }
        tracing::info!("caught up");
        notify(&[NotifyState::Ready, NotifyState::Status("")]);
    };
    thread::Builder::new().name("qgate-ready".into()).spawn(announce).map(drop)
}

/// Has `systemctl status` show why the node isn't ready.
pub(crate) fn explain(why: &str) {
    notify(&[NotifyState::Status(why)]);
}

/// Returns false if the node stops first.
fn await_cell(loops: &Loops, cell: &str, has_run: bool) -> bool {
    let id = CellId::of(cell);
    let is_done = || {
        let asked = loops.of(cell).with_engine(move |engine, _| {
            // A new cell has nothing to catch up with, and waits for its other nodes' first start.
            let is_new = !has_run && engine.applied(id).is_some_and(|chain| chain.is_empty());
            is_new || engine.has_caught_up(id).unwrap_or(true)
        });
        asked.recv()
    };
    if is_done() == Ok(false) {
        explain(&format!("catching up in cell {cell}, for which it needs the cell's other nodes"));
    }
    loop {
        match is_done() {
            Ok(false) => thread::sleep(CHECK_GAP),
            answer => return answer.is_ok(),
        }
    }
}

fn notify(state: &[NotifyState<'_>]) {
    if let Err(error) = sd_notify::notify(state) {
        tracing::warn!("can't reach the service manager: {error}");
    }
}
