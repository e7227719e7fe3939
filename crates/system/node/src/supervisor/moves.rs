//! A node's part in moving a cell to other nodes.
//!
//! The engine decides who the members are. The node follows it: it notes each move in its roster,
//! connects to a new member, and opens or closes the cell's ports and folder.

use std::time::{Duration, Instant};

use qgate_admin::{Author, BackendError, MoveAnswer};
use qgate_cell::{CellId, Parting};
use qgate_chain::{Action, Members};
use qgate_config::keys::{MoveOrder, MoveStep, Placement};

use super::Supervisor;
use super::drain::drain;
use crate::command::LoopHandle;
use crate::{Engine, Error};

/// How long a node that leaves a cell waits for the handover and its last answers.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);
/// For how much of that it still sends the writes that it has queued.
const QUEUE_TIME: Duration = Duration::from_secs(3);
/// A node that has left and hears no more takes its place again, since the cell may need it.
const ABSENCE_MAX: Duration = Duration::from_secs(5);

/// Carries out one order of `qgate move`, and says where the cell is. The order's placement counts
/// only as far as a node has `confirmed` it.
pub(crate) fn obey(
    node: &mut Supervisor,
    (order, confirmed): (MoveOrder, Option<Placement>),
    by: Author,
) -> Result<MoveAnswer, BackendError> {
    let MoveOrder { cell, placement, step } = order;
    let (id, failed) = (CellId::of(&cell), |error: Error| BackendError::Failed(error.to_string()));
    follow_engine(node);
    let mut setup = (*node.setup()).clone();
    let Some(planned) = setup.file.cell(&cell).map(|it| it.nodes.clone()) else {
        return Err(BackendError::Refused(format!("its plant file has no cell {cell}")));
    };
    let stays = matches!(step, MoveStep::Stay | MoveStep::Prove { .. } | MoveStep::Compare { .. });
    // A new node would serve the cell's stations until it had heard of the release.
    if node.releases.contains(&cell) && !stays {
        return Err(BackendError::Refused(format!("{cell} is released; undo that first")));
    }
    confirmed.into_iter().for_each(|it| setup.roster.note_placement(&cell, it));
    let known = setup.roster.placement(&cell).expect("the roster has each cell of the file");
    // The record that replaces this node may be unable to commit until it has retired.
    let is_news = placement.since > known.since;
    let heir = heir(&setup.name, [known, &placement], &planned)
        .filter(|_| is_news && matches!(step, MoveStep::Retire { .. }));
    if heir.is_some() {
        setup.roster.note_placement(&cell, Placement::new(placement.nodes, placement.since));
    } else if is_news {
        let why =
            format!("it finds no node that knows of a move to {}", placement.nodes.join(", "));
        return Err(BackendError::Refused(why));
    }
    let event_loop = node.loops().of(&cell).clone();
    let is_leaving = matches!(step, MoveStep::Leave);
    let must_finish = stays || matches!(step, MoveStep::Prepare | MoveStep::Retire { .. });
    let (mut parting, mut inherited) = (None, None);
    match step {
        MoveStep::Stay | MoveStep::Prove { .. } | MoveStep::Compare { .. } => {
            _ = setup.left.remove(&cell)
        }
        MoveStep::Prepare => {
            node.check_ports(&setup, &cell).map_err(failed)?;
            if !node.cells.contains(&id) {
                node.store().gather(&cell).map_err(|error| failed(error.into()))?;
            }
        }
        MoveStep::Leave => _ = setup.left.insert(cell.clone(), Instant::now()),
        MoveStep::Replace { old, new } => {
            if planned.contains(&old) || !planned.contains(&new) {
                let why = format!("its plant file doesn't move {cell} from {old} to {new}");
                return Err(BackendError::Refused(why));
            }
            let subject = format!("{old},{new}");
            let asked = event_loop
                .with_engine(move |engine, now| engine.replace_member(now, id, &old, &new));
            let answer = asked.recv().or(Err(BackendError::Unavailable))?;
            answer.map_err(|error| BackendError::Refused(error.to_string()))?;
            node.attribute([&cell, &subject], Action::Move, by);
        }
        MoveStep::Retire { logged_term } => {
            if setup.roster.placement(&cell).is_some_and(|it| !it.has(&setup.name)) {
                let asked = event_loop.with_engine(move |it, _| it.take_parting(id, logged_term));
                parting = asked.recv().or(Err(BackendError::Unavailable))?;
            }
            if parting.is_none() {
                return Err(BackendError::Refused("it has no last word to give".into()));
            } else if let Some(heir) = heir {
                node.attribute([&cell, &format!("{},{heir}", setup.name)], Action::Move, by);
            }
        }
        MoveStep::Inherit { term, recovery_id } => inherited = Some(Parting { term, recovery_id }),
    }
    let current = node.setup();
    if setup.left != current.left || setup.roster != current.roster {
        let mut setup = setup.placed().map_err(failed)?;
        // A drained cell takes no more requests, so nothing may stop it from being closed.
        if is_leaving {
            if !drain(node, &cell, QUEUE_TIME, DRAIN_TIME_MAX, Engine::leave_cell) {
                tracing::warn!(%cell, "leaving the cell without a full handover");
            }
            setup.left.entry(cell.clone()).and_modify(|left_at| *left_at = Instant::now());
        }
        node.take_up_move(setup);
    }
    // Leaving and replacing need no disk, so a cell can be moved off a node whose disk is bad.
    if let Some(error) = node.move_error().filter(|_| must_finish) {
        return Err(BackendError::Failed(error.to_owned()));
    }
    let asked = event_loop.with_engine(move |engine, now| {
        inherited.into_iter().for_each(|parting| engine.inherit(now, id, parting));
        engine.logged_members(id)
    });
    let logged = asked.recv().or(Err(BackendError::Unavailable))?;
    let logged = logged.map(|(it, term)| (Placement::new(it.nodes, it.since), term));
    let placement = node.setup().roster.placement(&cell).expect("it was there just now").clone();
    Ok(MoveAnswer { placement, logged, parting, old_copy: None })
}

/// The one of the `planned` nodes that takes the place of `node`, if nothing else changes.
fn heir(node: &str, [before, after]: [&Placement; 2], planned: &[String; 3]) -> Option<String> {
    let leaves_alone = before.nodes.iter().all(|it| after.has(it) == (it != node));
    let new = planned.iter().find(|it| after.has(it) && !before.has(it));
    new.filter(|_| leaves_alone && planned.iter().all(|it| it != node)).cloned()
}

/// Catches up with the moves that the engine knows of, even if `qgate move` has been interrupted,
/// and tries again what has failed.
pub(crate) fn follow_engine(node: &mut Supervisor) {
    let current = node.setup();
    let ask = |event_loop: &LoopHandle| {
        let setup = current.clone();
        event_loop.with_engine(move |engine, _| {
            let news = setup.plant.cells_of(&setup.name).filter_map(|cell| {
                let members = engine.members(CellId::of(&cell.name)).filter(|it| it.since > 0)?;
                let is_new = members.since > setup.roster.placement(&cell.name)?.since;
                is_new.then(|| (cell.name.clone(), members.clone()))
            });
            news.collect::<Vec<_>>()
        })
    };
    let news =
        Vec::from_iter(node.loops().iter().flat_map(|it| ask(it).recv().unwrap_or_default()));
    let is_brief = |left_at: &Instant| left_at.elapsed() < ABSENCE_MAX;
    if news.is_empty() && current.left.values().all(is_brief) && node.move_error().is_none() {
        return;
    }
    let mut setup = (*current).clone();
    setup.left.retain(|_, left_at| is_brief(left_at));
    for (cell, Members { nodes, since }) in news {
        tracing::info!(%cell, nodes = nodes.join(", "), since, "the cell has moved");
        setup.roster.note_placement(&cell, Placement::new(nodes, since));
    }
    match setup.placed() {
        Ok(setup) => node.take_up_move(setup),
        Err(error) => node.set_move_error(Some(error.to_string())),
    }
}
