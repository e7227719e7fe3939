//! The end of the way back to the program before.

use std::collections::BTreeSet;

use qgate_admin::{Author, BackendError};
use qgate_cell::Past;
use qgate_chain::Topic;
use qgate_chain::level::{self, Levels};
use qgate_config::keys::Placement;

use super::Supervisor;
use crate::Error;
use crate::setup::Setup;

/// Obeys `qgate upgrade --confirm`.
pub(super) fn confirm(node: &Supervisor, level: u16, by: Author) -> Result<(), BackendError> {
    let Levels { confirmed, newest } = node.setup().confirmed_level.levels();
    if level > newest {
        return Err(BackendError::Refused(format!("its program is only of level {newest}")));
    } else if level > confirmed {
        if !peers_speak(node, level) {
            return Err(BackendError::Refused(
                "one of its peers still runs the old program".into(),
            ));
        }
        raise(node, level).map_err(|error| BackendError::Failed(error.to_string()))?;
        let Author { person, reason } = by;
        node.note(Topic::Operator, &format!("{person} confirmed level {level}: {reason}"));
    }
    Ok(())
}

/// Confirms a node of a new hall, which has no earlier program to go back to.
pub(super) fn confirm_if_new(node: &Supervisor, setup: &Setup) {
    let mut own = setup.served().cells_of(&setup.name);
    if !is_of_new_hall(setup) {
        return;
    }
    node.is_of_new_hall.set(true);
    if own.all(|cell| setup.past_of(&cell.name) == Past::New) && peers_speak(node, level::newest())
    {
        raise_unbidden(node, level::newest());
    }
}

/// Whether no cell that has ever been on this node or its peers is known to have run.
fn is_of_new_hall(setup: &Setup) -> bool {
    let own = setup.served().cells_of(&setup.name);
    let hall = BTreeSet::from_iter(own.flat_map(|cell| &cell.nodes));
    let was_here =
        |it: &Placement| it.nodes.iter().chain(it.former.keys()).any(|it| hall.contains(it));
    let mut cells = setup.roster.cells().filter(|(_, placement)| was_here(placement));
    !hall.is_empty() && cells.all(|(cell, _)| setup.roster.is_new(cell))
}

/// Confirms a node that has got a raised chain without an order, as one on a new disk does. One of a
/// new hall also follows its peers, since a chain can begin before it has had its own consent.
pub(super) fn follow_chains(node: &Supervisor) {
    let Levels { confirmed, newest } = node.setup().confirmed_level.levels();
    if confirmed == newest {
        return;
    }
    let asked = node.loops.iter().map(|it| it.with_engine(|engine, _| engine.level_of_cells()));
    let mut highest = Vec::from_iter(asked).iter().filter_map(|it| it.recv().ok()).max();
    if node.is_of_new_hall.get() && peers_speak(node, newest) {
        highest = highest.max(levels_of_peers(node).iter().map(|it| it.confirmed).max());
    }
    raise_unbidden(node, highest.unwrap_or(0).min(newest));
}

/// A link that is up would hide that an older peer is shut out, until that one restarts. A peer that
/// has yet to be heard is refused at its greeting, and `status` says so.
fn peers_speak(node: &Supervisor, level: u16) -> bool {
    levels_of_peers(node).iter().all(|it| it.newest >= level)
}

fn levels_of_peers(node: &Supervisor) -> Vec<Levels> {
    let asked = node.loops.iter().map(|it| it.with_engine(|engine, _| engine.levels_of_peers()));
    Vec::from_iter(asked).iter().filter_map(|it| it.recv().ok()).flatten().collect()
}

fn raise_unbidden(node: &Supervisor, level: u16) {
    if level > node.setup().confirmed_level.levels().confirmed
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
    tracing::info!(
        level,
        "the level is confirmed, so no earlier program can run on this data folder"
    );
    tell_cells(node);
    Ok(())
}
