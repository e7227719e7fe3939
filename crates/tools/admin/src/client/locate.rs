//! Where the cells are, which the nodes may know better than this computer's key folder.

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
        let (reports, mut placed) = (self.reports(), Plant::clone(&self.plant));
        let mut roster = self.own_roster();
        let is_as_planned = |cell: &Cell| roster.is_as_planned(cell);
        if !placed.cells.iter().all(is_as_planned) || overview::recovers_removed_cell(&reports) {
            roster = self.roster(&reports);
        }
        // If the roster can't place the cells, the nodes' reports say what is amiss.
        let is_placed = roster.place_cells(&mut placed, None).is_ok();
        let placed = if is_placed { &placed } else { &self.plant };
        let mut overview = Overview::during_moves(&self.plant, placed, &reports);
        overview.add_removed(&self.plant, &self.removed_cells(&roster, &reports), &reports);
        self.compare_files(&mut overview, placed, &reports);
        overview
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
    fn roster(&self, reports: &Reports) -> Roster {
        let running = reports.iter().filter(|(_, report)| report.is_ok()).map(|(node, _)| &**node);
        let mut roster = self.own_roster();
        self.rosters(running).into_values().flatten().for_each(|theirs| roster.learn_from(theirs));
        roster
    }
}
