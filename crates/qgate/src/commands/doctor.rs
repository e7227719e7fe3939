//! `qgate doctor`

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use qgate_config::Plant;
use qgate_config::revision::Shelf;
use qgate_doctor::Verdict;

/// Check a running plant, or one node's machine, against the deadline
///
/// With --node, run it on that node's machine and with the node's privileges. It checks the disk,
/// the limits, the peers and the controllers, and raises the fence, which then stays. Before a cell
/// runs, it also tries a takeover from its source address. Without, it
/// checks the whole plant through its nodes, with read.token. It sends controllers only reads, and
/// exits with 1 if a check fails.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// The node that runs, or will run, on this machine
    #[arg(long, requires = "data")]
    node: Option<String>,
    /// The node's data folder, which need not exist yet
    #[arg(long, requires = "node")]
    data: Option<PathBuf>,
    /// For a whole plant, also list the checks that passed
    #[arg(long, conflicts_with = "node")]
    all: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&args.plant)?;
    let findings = match args.node.as_ref().zip(args.data.as_ref()) {
        Some((node, data)) => {
            let plant = Shelf::of(data).plant_in_force(plant);
            let node = plant.named_node(node)?;
            let files_needed = qgate_node::files_needed(&plant, &node.name);
            qgate_doctor::examine_node(&plant, node, data, files_needed)
        }
        None => qgate_doctor::examine_plant(&plant)?,
    };
    let (shows_all, mut out) = (args.all || args.node.is_some(), io::stdout().lock());
    for finding in findings.iter().filter(|it| shows_all || it.verdict != Verdict::Pass) {
        writeln!(out, "{finding}")?;
    }
    let count = |verdict| findings.iter().filter(|finding| finding.verdict == verdict).count();
    let (failed, warned) = (count(Verdict::Fail), count(Verdict::Warn));
    writeln!(out, "\nChecks: {}, failed: {failed}, warnings: {warned}.", findings.len())?;
    Ok(ExitCode::from(u8::from(failed > 0)))
}
