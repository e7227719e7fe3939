//! `qgate doctor`

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use qgate_config::revision::Shelf;
use qgate_config::{Change, Plant, PlantFiles};
use qgate_doctor::{Finding, Verdict};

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
    /// Put the advised settings into the plant's files, which keep their comments and layout
    #[arg(long)]
    write: bool,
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
    let (findings, changes) =
        if args.write { write(&args.plant, findings)? } else { (findings, Vec::new()) };
    let (shows_all, mut out) = (args.all || args.node.is_some(), io::stdout().lock());
    for finding in findings.iter().filter(|it| shows_all || it.verdict != Verdict::Pass) {
        writeln!(out, "{finding}")?;
    }
    changes.iter().try_for_each(|change| writeln!(out, "set   {change}"))?;
    let count = |verdict| findings.iter().filter(|finding| finding.verdict == verdict).count();
    let (failed, warned) = (count(Verdict::Fail), count(Verdict::Warn));
    writeln!(out, "\nChecks: {}, failed: {failed}, warnings: {warned}.", findings.len())?;
    let plant = args.plant.display();
    if !changes.is_empty() {
        let next = match args.node {
            Some(_) => "Give every node the changed files".into(),
            None => format!("Run `qgate apply {plant} --reason TEXT`"),
        };
        writeln!(out, "Settings written: {}. {next} to put them in force.", changes.len())?;
    } else if args.write {
        writeln!(out, "No file was changed.")?;
    } else if findings.iter().any(|it| !it.settings.is_empty()) {
        writeln!(out, "Add --write to put the advised settings into {plant}.")?;
    }
    Ok(ExitCode::from(u8::from(failed > 0)))
}

/// Returns the findings that no setting has cured, and the changes.
fn write(path: &Path, findings: Vec<Finding>) -> anyhow::Result<(Vec<Finding>, Vec<Change>)> {
    // The checks have taken seconds, so the files are read again.
    let mut files = PlantFiles::load(path)?;
    let mut wanted = files.plant().clone();
    let open = qgate_doctor::tune(&mut wanted, findings);
    let changes = files.update(&wanted)?;
    files.save()?;
    Ok((open, changes))
}
