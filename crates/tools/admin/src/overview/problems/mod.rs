//! What counts as trouble, and what to do about each kind.

mod addresses;
mod causes;
mod cells;
mod controllers;
mod editions;
mod links;
mod nodes;
mod restarts;
mod writes;

use std::collections::{BTreeMap, BTreeSet};

use qgate_cell::Phase;
use qgate_config::{Cell, Plant};
use serde::Serialize;

use super::{Health, Reports, Views, removed_chains};
use crate::ClientError;

/// Follows every advice to start a node. A disk may hold the only other copy of a record.
const REPLACE_LAST: &str = "If the machine is broken, move its disk to another. Start a node on an \
    empty folder only if its disk is destroyed, and never on a backup, which would hide what is lost.";

/// Comes before every advice to start a node that [`may_miss_release`].
const CABLES_FIRST: &str = "A node that missed a release serves that cell when it is back. Move the \
    released cell's cables back to the isolated switch before you start it or mend its network.";

const ELSEWHERE: &str = "A cell runs on other nodes than the plant file names";
const MOVE_IT: &str = "Run `qgate move PLANT --cell NAME`, or put the old names back.";

/// One kind of trouble, with everything that has it.
#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    /// Critical, or a warning.
    pub severity: Health,
    /// What is wrong.
    pub title: String,
    /// What to do.
    pub advice: String,
    /// The nodes at fault.
    pub nodes: BTreeSet<String>,
    /// The cells that suffer.
    pub cells: BTreeSet<String>,
    /// The controllers at fault, each as `CELL/NAME`.
    pub controllers: BTreeSet<String>,
}

/// The plant's problems, worst first.
pub(super) fn find(
    plant: &Plant,
    fingerprint: &str,
    reports: &Reports,
    cells: &[Views<'_>],
) -> Vec<Problem> {
    let mut found = Found::default();
    // A released cell needs no quorum, and starting its nodes takes care.
    for views in cells.iter().filter(|views| !views.has_quorum() && !views.is_released()) {
        found.unwritable(plant, views, reports);
    }
    for node in plant.nodes.iter().map(|node| &*node.name) {
        match reports.get(node) {
            Some(Ok(report)) => {
                found.node(plant, fingerprint, node, report);
                for mut view in removed_chains(&report.snapshot, reports).cloned() {
                    // A removed cell may go on for good without a node that has been retired.
                    view.status.lost = None;
                    found.replica(node, &view);
                }
            }
            Some(Err(error)) => found.unreachable(plant, node, error, reports),
            None => found.unreachable(plant, node, &ClientError::Silent, reports),
        }
    }
    for views in cells {
        // Its controllers are out of reach, and its addresses unheld, by design.
        if views.released_on().next().is_some() {
            found.release(views);
        } else {
            found.controllers(views, reports);
            found.addresses(views);
            for controller in views.lacked_by_followers() {
                let title = "Some nodes lack the controller, so only the others' stations reach it";
                let advice = "If this file is the newest, run `qgate apply PLANT --reason TEXT`. It \
                              names any node that refuses the file, and says why.";
                let problem = found.add(Health::Critical, title, advice).cell(&views.cell.name);
                problem.controllers.insert(format!("{}/{}", views.cell.name, controller.name));
                problem.nodes.extend(views.lacking(controller).map(str::to_owned));
            }
        }
        for &(node, view) in &views.by_node {
            found.replica(node, view);
            found.links(views, node, reports);
        }
        for node in views.absentees(reports) {
            let advice = "The cell has no spare, so stop none of its other nodes. Give the node \
                          the newest files, by a revision or by its bundle and a reload.";
            let problem =
                found.add(Health::Warning, "A running node lacks one of its cells", advice);
            problem.node(node).cell(&views.cell.name);
        }
    }
    let blamed = found.losses(cells, reports);
    found.causes(plant, reports, &blamed);
    found.sorted()
}

/// Whether one of the cells of a `node` that doesn't answer is released on another.
fn may_miss_release(plant: &Plant, node: &str, reports: &Reports) -> bool {
    let is_released = |cell: &Cell| {
        let peers = cell.nodes.iter().filter_map(|peer| reports.get(peer)?.as_ref().ok());
        peers.filter_map(|peer| peer.snapshot.cell(&cell.name)).any(|view| view.released)
    };
    !matches!(reports.get(node), Some(Ok(_))) && plant.cells_of(node).any(is_released)
}

/// Adds a cell that has yet to be moved off the `leaving` nodes.
pub(super) fn add_pending_move(problems: &mut Vec<Problem>, cell: &str, leaving: &[&String]) {
    let mut found = Found::resume(problems);
    let problem = found.add(Health::Critical, ELSEWHERE, MOVE_IT).cell(cell);
    problem.nodes.extend(leaving.iter().copied().cloned());
    *problems = found.sorted();
}

/// What keeps a cell that has left the `file` from signing and repairing its chain for good.
pub(super) fn of_removed_cell(file: &Plant, views: &Views<'_>) -> Option<Problem> {
    let (cell, mut found) = (&views.cell.name, Found::default());
    // A node with a new disk has forgotten any declaration.
    let waits =
        views.iter().any(|it| it.status.phase == Phase::Recovering && it.status.lost.is_none());
    let retired = views.cell.nodes.iter().find(|node| file.node(node).is_none());
    if let Some(node) = retired.filter(|_| waits) {
        let title = format!("The removed cell {cell} waits for {node}, which has left the plant");
        let advice = format!("Run `qgate declare-lost PLANT --node {node} --accept-loss`.");
        found.add(Health::Warning, &title, &advice);
    } else if !views.incomplete_disks().is_empty() {
        let title = format!("Two disks lack the whole chain of the removed cell {cell}");
        let advice =
            format!("To go on with the rest, run `qgate accept-loss PLANT --cell {cell}`.");
        found.add(Health::Warning, &title, &advice);
    }
    found.problems.pop()
}

#[derive(Default)]
struct Found {
    problems: Vec<Problem>,
    by_title: BTreeMap<String, usize>,
}

impl Found {
    /// Takes `problems` away, in order to add to them.
    fn resume(problems: &mut Vec<Problem>) -> Self {
        let by_title = problems.iter().map(|it| it.title.clone()).zip(0..).collect();
        Self { problems: std::mem::take(problems), by_title }
    }

    fn sorted(mut self) -> Vec<Problem> {
        self.problems.sort_by_key(|problem| problem.severity);
        self.problems
    }

    fn add(&mut self, severity: Health, title: &str, advice: &str) -> &mut Problem {
        let index = *self.by_title.entry(title.to_owned()).or_insert(self.problems.len());
        if index == self.problems.len() {
            let (title, advice) = (title.to_owned(), advice.to_owned());
            let (nodes, cells, controllers) = Default::default();
            self.problems.push(Problem { severity, title, advice, nodes, cells, controllers });
        }
        &mut self.problems[index]
    }
}

impl Problem {
    fn node(&mut self, name: &str) -> &mut Self {
        self.nodes.insert(name.to_owned());
        self
    }

    fn cell(&mut self, name: &str) -> &mut Self {
        self.cells.insert(name.to_owned());
        self
    }
}
