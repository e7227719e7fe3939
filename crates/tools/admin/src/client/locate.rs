//! Where the cells are, which the nodes may know better than this computer's key folder.

use std::collections::BTreeSet;

use qgate_config::keys::Roster;
use qgate_config::{Cell, Plant};

use super::Client;
use crate::{Overview, Reports, overview};

/// A cell's chain, on the nodes that hold it.
#[derive(Clone, Debug)]
pub struct Chain {
    /// The cell. The plant file may lack it, or some of its nodes.
    pub cell: Cell,
    /// The nodes whose empty or damaged disks keep it waiting for an operator.
    pub incomplete_disks: Vec<String>,
    /// Whether each of its nodes says the same of that.
    pub is_agreed: bool,
    /// Why that list may be wrong.
    pub doubt: Option<String>,
}

impl Chain {
    /// Whether it waits for an operator, or nobody can tell that it doesn't.
    pub fn may_wait(&self) -> bool {
        !self.incomplete_disks.is_empty() || self.doubt.is_some()
    }
}

impl Client {
    /// Asks all nodes at once how they are. Those that don't answer cost 1.5 s together.
    pub fn overview(&self) -> Overview {
        self.overview_of(None)
    }

    /// The same, for only the cells of one `hall` and their nodes, if one is given.
    pub fn overview_of(&self, hall: Option<&str>) -> Overview {
        let mut reports = self.reports();
        let (mut placed, mut removed) = self.place(&reports);
        if hall.is_some() {
            let is_in_hall = |cell: &Cell| cell.hall.as_deref() == hall;
            [&mut placed.cells, &mut removed].into_iter().for_each(|it| it.retain(is_in_hall));
            let cells =
                placed.cells.iter().chain(self.plant.cells.iter().filter(|it| is_in_hall(it)));
            let nodes = BTreeSet::from_iter(cells.chain(&removed).flat_map(|it| it.nodes.clone()));
            placed.nodes.retain(|node| nodes.contains(&node.name));
            reports.retain(|node, _| nodes.contains(node));
        }
        let mut overview = Overview::during_moves(&self.plant, &placed, &reports);
        overview.add_removed(&self.plant, &removed, &reports);
        self.compare_files(&mut overview, &placed, &reports);
        overview
    }

    /// The plant with its cells where they are, and its removed cells.
    fn place(&self, reports: &Reports) -> (Plant, Vec<Cell>) {
        let (mut roster, mut placed) = (self.own_roster(), Plant::clone(&self.plant));
        let is_as_planned = |cell: &Cell| roster.is_as_planned(cell);
        if !placed.cells.iter().all(is_as_planned) || overview::recovers_removed_cell(reports) {
            roster = self.roster(reports);
        }
        // If the roster can't place the cells, the nodes' reports say what is amiss.
        if roster.place_cells(&mut placed, None).is_err() {
            placed = Plant::clone(&self.plant);
        }
        (placed, self.removed_cells(&roster, reports))
    }

    /// The chains of the plant file's cells, and then those of removed cells that can still go on.
    pub fn chains(&self) -> Vec<Chain> {
        let (reports, mut plant) = (self.reports(), Plant::clone(&self.plant));
        let roster = self.roster(&reports);
        roster.locate(&mut plant);
        let cells = plant.cells.into_iter().chain(self.removed_cells(&roster, &reports));
        let chain = |cell| Chain {
            incomplete_disks: overview::incomplete_disks(&cell, &reports),
            is_agreed: overview::agree_on_disks(&cell, &reports),
            doubt: overview::doubt_about_loss(&cell, &reports),
            cell,
        };
        cells.map(chain).collect()
    }

    /// Those of which a node has records. Any other could only begin a second chain.
    fn removed_cells(&self, roster: &Roster, reports: &Reports) -> Vec<Cell> {
        let mut cells = roster.removed_cells(&self.plant);
        cells.retain(|cell| overview::has_records(cell, reports));
        cells
    }

    fn own_roster(&self) -> Roster {
        Roster::load(&self.plant.keys).ok().flatten().unwrap_or_default()
    }

    /// What the key folder and the nodes that gave `reports` know together.
    pub(super) fn roster(&self, reports: &Reports) -> Roster {
        let running = reports.iter().filter(|(_, report)| report.is_ok()).map(|(node, _)| &**node);
        let mut roster = self.own_roster();
        self.rosters(running).into_values().flatten().for_each(|theirs| roster.learn_from(theirs));
        roster
    }
}
