//! Which nodes may be guarding a cell. During a move, they aren't those that the plant file names.

use qgate_config::keys::Roster;
use qgate_config::{Cell, Node, Plant};
use rayon::prelude::*;

use crate::network::{connect, is_running};

/// The nodes that run, and where the roster has each cell.
pub(crate) struct Guards<'a> {
    roster: Roster,
    running: Vec<&'a Node>,
}

impl<'a> Guards<'a> {
    /// For a plant whose `running` nodes are known.
    pub(crate) fn among(plant: &Plant, running: Vec<&'a Node>) -> Self {
        Self { roster: Roster::load(&plant.keys).ok().flatten().unwrap_or_default(), running }
    }

    /// Finds out which nodes of `node`'s cells run.
    pub(crate) fn around(plant: &'a Plant, node: &'a Node) -> Self {
        let guards = Self::among(plant, Vec::new());
        let shares_cell =
            |other: &&Node| plant.cells_of(&node.name).any(|cell| guards.may_guard(cell, other));
        let others = plant.nodes.iter().filter(|it| it.name != node.name).filter(shares_cell);
        let nodes = Vec::from_iter([node].into_iter().chain(others));
        Self { running: nodes.into_par_iter().filter(|it| is_running(it)).collect(), ..guards }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    /// Whether one of the nodes that have or are to have `cell` runs.
    pub(crate) fn may_run(&self, cell: &Cell) -> bool {
        self.of(cell).next().is_some()
    }

    /// A running node through which to read the controller that has this port.
    pub(crate) fn gate(&self, cell: &Cell, port: u16) -> Option<&'a Node> {
        let members = self.roster.members(&cell.name);
        let is_moving = members.is_some_and(|nodes| !nodes.iter().all(|it| cell.has_node(it)));
        let listens = |node: &&Node| is_moving && connect(&node.address(port)).is_ok();
        self.of(cell).find(listens).or_else(|| self.of(cell).next())
    }

    fn of(&self, cell: &Cell) -> impl Iterator<Item = &'a Node> {
        self.running.iter().copied().filter(|node| self.may_guard(cell, node))
    }

    fn may_guard(&self, cell: &Cell, node: &Node) -> bool {
        let placement = self.roster.placement(&cell.name);
        cell.has_node(&node.name) || placement.is_some_and(|it| it.has(&node.name))
    }
}
