//! `qgate upgrade`

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use qgate_admin::{Client, Reports, Snapshot};
use qgate_chain::level::Levels;
use qgate_config::{Cell, Plant};

use super::apply::{abridged, by_cause};

/// How long the cells get to log their new level.
const RAISE_TIME_MAX: Duration = Duration::from_secs(10);
const CHECK_GAP: Duration = Duration::from_millis(100);

/// Show each node's program and each cell's level, and whether the old program can be put back
///
/// A level is the version of all that nodes store and say to each other. A cell stays at the old
/// program's level, whatever its nodes run, until you confirm the upgrade.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// End the way back, wherever all nodes that share cells run the new program. Exits with 1
    /// unless every cell is then at its level. It is safe to run again
    #[arg(long)]
    confirm: bool,
    #[command(flatten)]
    operator: super::operator::Operator,
}

/// What the nodes say at one moment.
struct Survey<'a> {
    plant: &'a Plant,
    /// On the nodes that hold them, with the removed ones.
    cells: &'a [Cell],
    reports: Reports,
}

/// Where the nodes stand that share cells, directly or through others. A confirmed node refuses the
/// old program, so they must all go together.
#[derive(Debug, PartialEq, Eq)]
enum Stage<'a> {
    /// These nodes don't say which levels they speak.
    Unknown(BTreeSet<&'a str>),
    /// These nodes still run the old program.
    Mixed { old: BTreeSet<&'a str>, can_go_back: bool },
    /// All run the program of this level.
    Even { level: u16, can_go_back: bool },
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&args.plant)?;
    let client = if args.confirm { args.operator.client(&plant)? } else { Client::new(&plant)? };
    let cells = Vec::from_iter(client.chains().into_iter().map(|chain| chain.cell));
    let mut survey = Survey { plant: &plant, cells: &cells, reports: client.reports() };
    if args.confirm {
        confirm(&client, &mut survey);
    }
    survey.write(&mut io::stdout().lock())?;
    Ok(if !args.confirm || survey.is_finished() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn confirm(client: &Client, survey: &mut Survey<'_>) {
    let mut orders = Vec::new();
    for group in groups(survey.plant, survey.cells) {
        if let Stage::Even { level, .. } = survey.stage(&group) {
            orders.extend(group.into_iter().map(|node| (node, level)));
        }
    }
    let mut confirmed = BTreeMap::new();
    for ((node, level), answer) in orders.iter().zip(client.confirm_levels(&orders)) {
        match answer {
            Ok(()) => _ = confirmed.insert(*node, *level),
            Err(error) => eprintln!("missed {node}: {error}"),
        }
    }
    let due = |cell: &Cell| cell.nodes.iter().map(|it| confirmed.get(&**it).copied()).min()?;
    let started = Instant::now();
    loop {
        survey.reports = client.reports();
        let is_raised = |cell| survey.level_of(cell).is_none_or(|it| Some(it) >= due(cell));
        if survey.cells.iter().all(is_raised) || started.elapsed() > RAISE_TIME_MAX {
            return;
        }
        thread::sleep(CHECK_GAP);
    }
}

/// The plant's nodes, joined wherever two share a cell.
fn groups<'a>(plant: &'a Plant, cells: &'a [Cell]) -> Vec<BTreeSet<&'a str>> {
    let mut groups = Vec::from_iter(plant.nodes.iter().map(|it| BTreeSet::from([&*it.name])));
    for cell in cells {
        let joined =
            groups.extract_if(.., |group| cell.nodes.iter().any(|it| group.contains(&**it)));
        // Older files may lack a node that the cell has moved to.
        let members = cell.nodes.iter().filter(|_| plant.cell(&cell.name).is_some());
        let joined = joined.flatten().chain(members.map(String::as_str)).collect();
        groups.push(joined);
    }
    groups.sort();
    groups
}

impl Survey<'_> {
    fn snapshot(&self, node: &str) -> Option<&Snapshot> {
        Some(&self.reports.get(node)?.as_ref().ok()?.snapshot)
    }

    /// A node that has got a raised chain is about to count itself as confirmed.
    fn levels(&self, node: &str) -> Option<Levels> {
        let Snapshot { levels, cells, removed_cells, .. } = self.snapshot(node)?;
        let (levels, chains) = ((*levels)?, cells.iter().chain(removed_cells));
        let confirmed = chains.map(|it| it.status.level).fold(levels.confirmed, u16::max);
        Some(Levels { confirmed, ..levels })
    }

    /// The highest that any of its nodes tells of. A chain without records has none.
    fn level_of(&self, cell: &Cell) -> Option<u16> {
        let views = cell.nodes.iter().filter_map(|node| self.snapshot(node)?.chain(&cell.name));
        let begun = views.map(|view| &view.status).filter(|it| it.committed > 0);
        begun.map(|it| it.level).max().filter(|&level| level > 0)
    }

    fn stage<'a>(&self, group: &BTreeSet<&'a str>) -> Stage<'a> {
        let unknown =
            BTreeSet::from_iter(group.iter().copied().filter(|it| self.levels(it).is_none()));
        if !unknown.is_empty() {
            return Stage::Unknown(unknown);
        }
        let all = || group.iter().filter_map(|&node| Some((node, self.levels(node)?)));
        let level = all().map(|(_, it)| it.newest).max().unwrap_or(0);
        let can_go_back = all().all(|(_, it)| it.confirmed < level);
        let old = BTreeSet::from_iter(all().filter(|(_, it)| it.newest < level).map(|it| it.0));
        if old.is_empty() {
            Stage::Even { level, can_go_back }
        } else {
            Stage::Mixed { old, can_go_back }
        }
    }

    /// Whether every node is confirmed at the plant's highest level, and every cell is at it.
    fn is_finished(&self) -> bool {
        let levels = || self.plant.nodes.iter().map(|node| self.levels(&node.name));
        let newest = levels().flatten().map(|it| it.newest).max();
        let mut running = self.cells.iter().filter(|it| self.plant.cell(&it.name).is_some());
        levels().all(|it| it.is_some_and(|it| Some(it.confirmed) == newest))
            && running.all(|cell| self.level_of(cell).is_none_or(|it| Some(it) == newest))
    }

    fn write(&self, out: &mut dyn Write) -> io::Result<()> {
        for group in groups(self.plant, self.cells).iter().filter(|it| !it.is_empty()) {
            for node in group {
                writeln!(out, "{node}: {}", self.describe_node(node))?;
            }
            let cells =
                self.cells.iter().filter(|it| it.nodes.iter().any(|it| group.contains(&**it)));
            let level = |cell| {
                self.level_of(cell).map_or("no level known".into(), |it| format!("level {it}"))
            };
            let levels = Vec::from_iter(cells.clone().map(|cell| (&*cell.name, level(cell))));
            if !levels.is_empty() {
                writeln!(out, "Their cells{}", by_cause(levels))?;
            }
            let lowest = cells.filter(|it| self.plant.cell(&it.name).is_some());
            let lowest = lowest.filter_map(|cell| self.level_of(cell)).min();
            writeln!(out, "{}\n", advice(&self.stage(group), lowest))?;
        }
        Ok(())
    }

    fn describe_node(&self, node: &str) -> String {
        match (self.reports.get(node), self.levels(node)) {
            (Some(Ok(it)), Some(Levels { newest, .. })) => {
                format!("qgate {}, of level {newest}", it.snapshot.version)
            }
            (Some(Ok(it)), None) => {
                format!("qgate {}, which can be upgraded only with a stop", it.snapshot.version)
            }
            (Some(Err(error)), _) => error.to_string(),
            (None, _) => "no answer".into(),
        }
    }
}

fn advice(stage: &Stage<'_>, lowest_cell: Option<u16>) -> String {
    match stage {
        Stage::Unknown(nodes) => {
            format!("Nothing can be confirmed without the level of {}.", abridged(nodes))
        }
        Stage::Mixed { old, can_go_back: true } => format!(
            "The old program can still be put back. Upgrade {} before you confirm.",
            abridged(old)
        ),
        Stage::Mixed { old, can_go_back: false } => format!(
            "The upgrade has been confirmed, so the old program is refused. Upgrade {}.",
            abridged(old)
        ),
        Stage::Even { can_go_back: true, .. } => {
            "The old program can still be put back, until `qgate upgrade PLANT --confirm`.".into()
        }
        Stage::Even { level, .. } if lowest_cell.is_some_and(|it| it < *level) => {
            "No older program can be put back. A cell is raised once its three nodes are up and \
             confirmed, so run `qgate upgrade PLANT --confirm` then."
                .into()
        }
        Stage::Even { .. } => {
            "No older program can be put back, and nothing is left to confirm.".into()
        }
    }
}
