//! Puts on record what the [`BirthWatch`](crate::births::BirthWatch) has found.

use std::sync::Arc;

use qgate_admin::BackendError;
use qgate_cell::{CellId, Past};
use qgate_chain::Topic;
use qgate_config::keys::Roster;

use super::Supervisor;

const AFTER_FORGETTING: &str = "began this chain after `qgate init --forget`";

/// Keeps an administrator's consent, and tells the engine of the `cells` that are new by it.
pub(super) fn consent(node: &Supervisor, mut cells: Vec<String>) -> Result<(), BackendError> {
    let mut setup = (*node.setup()).clone();
    cells.retain(|cell| setup.awaits_consent(cell));
    let kept = setup.consents.add(&setup.roster, &cells);
    kept.map_err(|error| BackendError::Failed(error.to_string()))?;
    super::upgrades::confirm_if_new(node, &setup);
    for cell in cells {
        let (id, past) = (CellId::of(&cell), setup.past_of(&cell));
        node.loops().of(&cell).with_engine(move |engine, now| engine.set_past(now, id, past));
    }
    node.surroundings.setup.replace(Arc::new(setup));
    Ok(())
}

/// Notes on disk that `cells` have run, and then lets them begin.
pub(super) fn mark(node: &Supervisor, cells: &[String]) {
    let old = node.setup();
    let mut setup = (*old).clone();
    // A reload may have come between the look and this.
    let note_if_begun = |cell: &&String| {
        let id = CellId::of(cell);
        let asked = node
            .loops()
            .of(cell)
            .with_engine(move |engine, _| engine.has_begun(id).then(|| engine.follows_loss(id)));
        let Ok(Some(follows_loss)) = asked.recv() else { return false };
        match follows_loss {
            true => setup.roster.note_run_after_loss(cell),
            false => setup.roster.note_run(cell),
        }
        true
    };
    let cells = Vec::from_iter(cells.iter().filter(note_if_begun));
    if let Err(error) = setup.save_in(&node.options.data) {
        tracing::warn!("can't note in the data folder which cells have run: {error}");
    }
    node.surroundings.setup.replace(Arc::new(setup));
    for cell in cells {
        let id = CellId::of(cell);
        // Nobody may have been left who could show that the operator was right.
        let is_afresh = old.roster.is_new(cell) && old.roster.forgotten_at(cell).is_some();
        node.loops().of(cell).with_engine(move |engine, now| {
            engine.set_past(now, id, Past::HasRun);
            if is_afresh {
                engine.handle_note(now, id, Topic::Operator, AFTER_FORGETTING);
            }
        });
    }
}

/// Takes in the roster of a `peer` that some cell awaits, or is to move to.
pub(super) fn hear(node: &mut Supervisor, peer: &str, theirs: &Roster) {
    // Answers can come so often that the supervisor is never idle.
    super::moves::follow_engine(node);
    let old = node.setup();
    let mut setup = (*old).clone();
    setup.hear(peer, theirs);
    if setup.roster != old.roster || setup.given_away().count() < old.given_away().count() {
        match setup.placed() {
            Ok(setup) => node.take_up_move(setup),
            Err(error) => node.set_move_error(Some(error.to_string())),
        }
    }
}
