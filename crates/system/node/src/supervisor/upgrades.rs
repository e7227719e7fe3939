//! The end of the way back to the program before.

use qgate_admin::{Author, BackendError};
use qgate_chain::Topic;
use qgate_chain::level::Levels;

use super::Supervisor;
use crate::Error;

/// Obeys `qgate upgrade --confirm`.
pub(super) fn confirm(node: &Supervisor, level: u16, by: Author) -> Result<(), BackendError> {
    let Levels { confirmed, newest } = node.setup().confirmed_level.levels();
    if level > newest {
        return Err(BackendError::Refused(format!("its program is only of level {newest}")));
    } else if level > confirmed {
        raise(node, level).map_err(|error| BackendError::Failed(error.to_string()))?;
        let Author { person, reason } = by;
        node.note(Topic::Operator, &format!("{person} confirmed level {level}: {reason}"));
    }
    Ok(())
}

/// Confirms a node that has got a raised chain without an order, as one on a new disk does.
pub(super) fn follow_chains(node: &Supervisor) {
    let Levels { confirmed, newest } = node.setup().confirmed_level.levels();
    if confirmed == newest {
        return;
    }
    let asked = node.loops.iter().map(|it| it.with_engine(|engine, _| engine.level_of_cells()));
    let highest = Vec::from_iter(asked).iter().filter_map(|it| it.recv().ok()).max();
    if let Some(level) = highest.filter(|&it| it > confirmed)
        && let Err(error) = raise(node, level)
    {
        tracing::error!("{error}");
    }
}

/// Has the cells tell their peers which level the folder is marked with.
pub(super) fn tell_cells(node: &Supervisor) {
    let level = node.setup().confirmed_level.levels().confirmed;
    for event_loop in node.loops.iter() {
        event_loop.with_engine(move |engine, now| engine.set_confirmed_level(now, level));
    }
}

fn raise(node: &Supervisor, level: u16) -> Result<(), Error> {
    node.setup().confirmed_level.raise(level)?;
    tracing::info!(level, "the upgrade is confirmed, so the earlier program can't be put back");
    tell_cells(node);
    Ok(())
}
