//! The state of a whole plant, pieced together from what its nodes report. Both `qgate status` and
//! the console show this.

mod addresses;
mod blocked;
mod problems;
mod stops;
mod text;
mod views;

use std::collections::{BTreeMap, HashMap, HashSet};

use qgate_cell::Phase;
use qgate_config::{Cell, Plant};
use serde::Serialize;

use crate::{CellSnapshot, ClientError, Disk, FenceMode, Report, Snapshot};
pub use addresses::AddressOverview;
pub use blocked::BlockedOverview;
pub use problems::Problem;
use views::Views;

/// Each node's answer, by its name.
pub type Reports = BTreeMap<String, Result<Report, ClientError>>;

/// A plant at one moment. Its JSON is what `qgate status --json` prints.
#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    /// In the order of the plant file.
    pub cells: Vec<CellOverview>,
    /// In the order of the plant file.
    pub nodes: Vec<NodeOverview>,
    /// Worst first.
    pub problems: Vec<Problem>,
    /// The connections in other protocols that didn't get through, the latest first.
    pub blocked: Vec<BlockedOverview>,
    /// That of the plant file which the nodes' own were compared with.
    pub fingerprint: String,
}

/// One cell, as its three nodes see it together.
#[derive(Clone, Debug, Serialize)]
pub struct CellOverview {
    /// The cell's name.
    pub name: String,
    /// The node that leads it.
    pub leader: Option<String>,
    /// Whether some node can commit a write, and the leader has a path to some controller.
    pub writable: bool,
    /// The nodes on which an operator has released it.
    pub released_on: Vec<String>,
    /// The controllers at which a committed write could not arrive.
    pub controllers_down: Vec<String>,
    /// Those for which no leader vouches, as when there is none or it doesn't answer.
    pub controllers_unknown: Vec<String>,
    /// Those that work, and that a follower lacks, so that its own stations don't reach them.
    pub controllers_lacking: Vec<String>,
    /// The nodes that told of it. All else here is as they see it.
    pub answered_by: Vec<String>,
    /// Those of a retrofit whose cables have yet to be moved.
    pub controllers_unmoved: Vec<String>,
    /// The index of the last committed record, or 0 if no node tells of one.
    pub commit_index: u64,
    /// Its source address and floating addresses, with their holders.
    pub addresses: Vec<AddressOverview>,
    /// Its hall.
    pub hall: Option<String>,
    /// That of its worst problem.
    pub health: Health,
    /// The node that an operator declared lost.
    pub lost: Option<String>,
    /// The nodes whose empty or damaged disks keep it waiting for an operator.
    pub incomplete_disks: Vec<String>,
    /// Writes forwarded, over the last two seconds.
    pub writes_per_second: f64,
    /// Over the last two seconds.
    pub polls_per_second: f64,
    /// The 99th percentile of the last minute's waits.
    pub wait_p99_us: Option<u64>,
    /// Writes that were dropped or refused in the last minute.
    pub dropped_last_minute: u64,
    /// Writes that were marked as in doubt in the last minute.
    pub in_doubt_last_minute: u64,
}

/// One node. What only the node can tell is absent if it's unreachable.
#[derive(Clone, Debug, Serialize)]
pub struct NodeOverview {
    /// The node's name.
    pub name: String,
    /// Whether it answers, and takes part in all its cells.
    pub state: NodeState,
    /// Why it is unreachable.
    pub error: Option<String>,
    /// How many cells it guards.
    pub cells: usize,
    /// How many of them it leads.
    pub leads: usize,
    /// Its program's version.
    pub version: Option<String>,
    /// What stops its late writes.
    pub fence: Option<FenceMode>,
    /// Its disk.
    pub disk: Option<Disk>,
    /// The 99th percentile of the last minute's flushes.
    pub flush_p99_us: Option<u64>,
    /// The share of its capacity that is free, at the least.
    pub headroom: Option<f64>,
    /// The same if one of its peers were lost, by that peer. Below 0, it may not carry the load.
    pub headroom_without: BTreeMap<String, f64>,
    /// That of its plant file.
    pub fingerprint: Option<String>,
    /// The number of the revision that it runs.
    pub revision: Option<u64>,
    /// Which of `plant`, `keys`, `tokens` and `tags` it has otherwise than this machine.
    pub differs_in: Vec<&'static str>,
    /// Whether it honours a right, a key or a token that this machine's files have revoked.
    pub honours_revoked: bool,
}

/// Whether a node answers, and takes part in all its cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It does.
    Up,
    /// It is catching up in at least one cell, even a removed one. Or it must, once its stalled disk
    /// works again or it has joined a cell that runs without it.
    Recovering,
    /// It gave no answer.
    Unreachable,
}

/// How bad something is, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Writes can't get through, or history is at risk.
    Critical,
    /// Writes get through, but some were lost or the next fault could stop them.
    Warning,
    /// Nothing is wrong.
    Ok,
}

impl Overview {
    /// Pieces together the nodes' reports. A node without one counts as unreachable.
    pub fn new(plant: &Plant, reports: &Reports) -> Self {
        Self::with_fingerprint(plant, plant.fingerprint().to_string(), reports)
    }

    /// The same for a `file` whose cells are where `placed` has them. That may have only some.
    pub(crate) fn during_moves(file: &Plant, placed: &Plant, reports: &Reports) -> Self {
        let mut overview = Self::with_fingerprint(placed, file.fingerprint().to_string(), reports);
        let planned = HashMap::<_, _>::from_iter(file.cells.iter().map(|it| (&it.name, it)));
        for (cell, state) in placed.cells.iter().zip(&mut overview.cells) {
            let wanted = planned[&cell.name];
            let leaving = Vec::from_iter(cell.nodes.iter().filter(|node| !wanted.has_node(node)));
            if !leaving.is_empty() {
                state.health = Health::Critical;
                problems::add_pending_move(&mut overview.problems, &cell.name, &leaving);
            }
        }
        overview
    }

    /// Adds the problems of `removed` cells, which the `file` no longer lists.
    pub(crate) fn add_removed(&mut self, file: &Plant, removed: &[Cell], reports: &Reports) {
        let views = removed.iter().map(|cell| Views::of_chain(cell, reports));
        self.problems.extend(views.filter_map(|views| problems::of_removed_cell(file, &views)));
    }

    /// For a large plant, taking its fingerprint costs more than all the rest.
    pub(crate) fn with_fingerprint(plant: &Plant, fingerprint: String, reports: &Reports) -> Self {
        let views: Vec<_> = plant.cells.iter().map(|cell| Views::of(cell, reports)).collect();
        let problems = problems::find(plant, &fingerprint, reports, &views);
        let mut health = HashMap::new();
        for problem in &problems {
            for cell in &problem.cells {
                health.entry(cell).or_insert(problem.severity);
            }
        }
        let health_of = |cell: &Cell| health.get(&cell.name).copied().unwrap_or(Health::Ok);
        let cells: Vec<_> = views.iter().map(|v| v.overview(health_of(v.cell))).collect();
        let absent = HashSet::from_iter(views.iter().flat_map(|views| views.absentees(reports)));
        let nodes = plant.nodes.iter();
        let nodes = nodes.map(|node| node_overview(plant, &node.name, reports, &cells, &absent));
        let blocked = blocked::gather(plant, reports);
        Self { nodes: nodes.collect(), cells, problems, blocked, fingerprint }
    }

    /// Whether every cell takes writes.
    pub fn is_writable(&self) -> bool {
        self.cells.iter().all(|cell| cell.writable)
    }

    /// Whether a write to any controller of the plant would arrive, by any of its addresses.
    pub fn delivers_all(&self) -> bool {
        let is_served = |it: &AddressOverview| it.controller.is_none() || it.holder.is_some();
        let delivers = |cell: &CellOverview| {
            cell.released_on.is_empty()
                && cell.controllers_down.is_empty()
                && cell.controllers_unknown.is_empty()
                && cell.controllers_lacking.is_empty()
                && cell.addresses.iter().all(is_served)
        };
        self.is_writable() && self.cells.iter().all(delivers)
    }

    /// Whether this may have caught a cell as its lead changed hands, which looks like an outage.
    pub fn may_show_a_handover(&self) -> bool {
        let led = self.cells.iter().filter(|it| it.leader.is_some() && it.released_on.is_empty());
        led.flat_map(|cell| cell.controllers_down.iter().chain(&cell.controllers_unknown))
            .next()
            .is_some()
    }

    /// The problems of one cell and its nodes, with counts for that cell alone.
    pub(crate) fn problems_of(
        &self,
        plant: &Plant,
        cell: &Cell,
        reports: &Reports,
    ) -> Vec<Problem> {
        let views = [Views::of(cell, reports)];
        let mut problems = problems::find(plant, &self.fingerprint, reports, &views);
        problems.retain_mut(|problem| {
            problem.nodes.retain(|node| cell.nodes.contains(node));
            std::mem::take(&mut problem.cells).contains(&cell.name) || !problem.nodes.is_empty()
        });
        problems
    }
}

/// Whether some node is recovering in a cell that has left its plant file.
pub(crate) fn recovers_removed_cell(reports: &Reports) -> bool {
    let mut removed = reports.values().flatten().flat_map(|report| &report.snapshot.removed_cells);
    removed.any(|view| view.status.phase == Phase::Recovering)
}

/// A node's views of the removed cells that have a chain to keep. The others wait for good.
fn removed_chains<'a>(
    node: &'a Snapshot,
    reports: &'a Reports,
) -> impl Iterator<Item = &'a CellSnapshot> {
    node.removed_cells.iter().filter(|view| {
        let mut all = reports.values().flatten().filter_map(|it| it.snapshot.chain(&view.name));
        all.any(|view| view.status.len > 0)
    })
}

/// Whether any of a cell's nodes has a record of its chain.
pub(crate) fn has_records(cell: &Cell, reports: &Reports) -> bool {
    Views::of_chain(cell, reports).by_node.iter().any(|(_, view)| view.status.len > 0)
}

/// The nodes whose empty or damaged disks keep a cell's chain waiting for an operator.
pub(crate) fn incomplete_disks(cell: &Cell, reports: &Reports) -> Vec<String> {
    Views::of_chain(cell, reports).incomplete_disks().to_vec()
}

/// Why the loss that a cell waits on may be smaller than it seems, or why it may wait on one unseen.
pub(crate) fn doubt_about_loss(cell: &Cell, reports: &Reports) -> Option<String> {
    let views = Views::of_chain(cell, reports);
    if views.incomplete_disks().is_empty() && !views.has_quorum() {
        let silent = cell.nodes.iter().find(|node| views.of_node(node).is_none())?;
        return Some(format!("{silent} doesn't answer, so nobody can tell whether it is waiting"));
    }
    views.incomplete_disks().iter().find_map(|node| match views.of_node(node) {
        None => Some(format!("{node} doesn't answer, so nobody can tell what its folder holds")),
        Some(view) if view.has_unread_archive => {
            Some(format!("{node} has not read the archive in its folder; restart the node"))
        }
        Some(_) => None,
    })
}

/// Whether all three nodes of a cell's chain answer, and name the same incomplete disks.
pub(crate) fn agree_on_disks(cell: &Cell, reports: &Reports) -> bool {
    let views = Views::of_chain(cell, reports);
    let agrees = |view: &&CellSnapshot| view.status.incomplete_disks == views.incomplete_disks();
    views.iter().filter(agrees).count() == cell.nodes.len()
}

fn node_overview(
    plant: &Plant,
    name: &str,
    reports: &Reports,
    cells: &[CellOverview],
    absent: &HashSet<&str>,
) -> NodeOverview {
    let answer = reports.get(name);
    let report = answer.and_then(|answer| answer.as_ref().ok());
    let snapshot = report.map(|report| &report.snapshot);
    // A cell that has yet to begin says nothing of a node that takes part in others.
    let has_chain = |cell: &CellSnapshot| {
        snapshot.is_none_or(|it| it.cells.iter().all(|it| it.status.len == 0))
            || plant.cell(&cell.name).is_none_or(|it| !Views::of(it, reports).is_unborn())
    };
    let recovering = |cell: &CellSnapshot| {
        cell.status.phase == Phase::Recovering && has_chain(cell) || cell.is_stalled()
    };
    let load_of = |node: &str| Some(&reports.get(node)?.as_ref().ok()?.load);
    NodeOverview {
        name: name.to_owned(),
        state: match snapshot {
            None => NodeState::Unreachable,
            Some(_) if absent.contains(name) => NodeState::Recovering,
            Some(it) if it.cells.iter().chain(removed_chains(it, reports)).any(recovering) => {
                NodeState::Recovering
            }
            Some(_) => NodeState::Up,
        },
        error: answer.and_then(|answer| answer.as_ref().err()).map(ToString::to_string),
        cells: plant.cells_of(name).count(),
        leads: cells.iter().filter(|cell| cell.leader.as_deref() == Some(name)).count(),
        version: snapshot.map(|snapshot| snapshot.version.clone()),
        fence: snapshot.map(|snapshot| snapshot.fence),
        disk: snapshot.map(|snapshot| snapshot.disk.clone()),
        flush_p99_us: report.and_then(|report| report.recent_flushes.quantile_us(0.99)),
        headroom: report.and_then(|report| report.load.headroom()),
        headroom_without: report
            .map(|report| report.load.headroom_without_peers(plant, name, load_of))
            .unwrap_or_default(),
        fingerprint: snapshot.map(|snapshot| snapshot.plant_digest.clone()),
        revision: snapshot.and_then(|snapshot| Some(snapshot.revision?.number)),
        differs_in: Vec::new(),
        honours_revoked: false,
    }
}
