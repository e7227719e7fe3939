//! `qgate prune`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use qgate_admin::{Client, ClientError};
use qgate_audit::log::Utc;
use qgate_audit::prune::{CellNodes, NewStart, Plan, Pruner};
use qgate_audit::search::Remote;
use qgate_audit::{Error, Location, Source};
use qgate_chain::WallTime;
use qgate_config::{Plant, revision};

use super::log::remote;

/// Delete an archive's oldest records for good, so that the rest still verifies
///
/// Without --delete it only says what would go. With it, each cell's chain first notes where its
/// archive will begin, which takes two running nodes and an administrator's token. Only full
/// segments go, and never a cell's last. Exits with 2 if any cell could not be pruned.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// The archive: a folder, or s3://BUCKET/PREFIX
    #[arg(value_name = "PLACE")]
    archive: Location,
    /// Keep every record of this many days
    #[arg(long, value_name = "DAYS")]
    keep_days: u16,
    /// Only this cell. Give it again for more
    #[arg(long, value_name = "NAME")]
    cell: Vec<String>,
    /// Delete them
    #[arg(long, requires = "reason")]
    delete: bool,
    /// Why, for the chain
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&args.plant)?.placed()?;
    args.reason.as_deref().map_or(Ok(()), revision::check_reason)?;
    let source = Source::open(&args.archive, None)?;
    ensure!(source.is_archive(), "{source} is not an archive");
    let named = args.cell.iter().map(|cell| source.named_cell(cell));
    let named = named.collect::<Result<Vec<_>, _>>()?;
    let mut code = ExitCode::SUCCESS;
    for cell in if named.is_empty() { source.cells() } else { &named } {
        match prune(&args, &plant, cell) {
            Ok(words) => println!("{cell}: {words}"),
            Err(error) => {
                eprintln!("error: {cell}: {error:#}");
                code = ExitCode::from(2);
            }
        }
    }
    Ok(code)
}

fn prune(args: &Args, plant: &Plant, cell: &str) -> anyhow::Result<String> {
    let pruner = Pruner::open(plant, &args.archive, cell, args.keep_days)?;
    let plan = pruner.plan(args.reason.as_deref().unwrap_or_default())?;
    let what = match plan {
        Plan::Nothing => return Ok("nothing to prune".into()),
        Plan::Spare { first, is_reversible } => {
            let advice = match is_reversible {
                true => format!("to call that run off, move {first:016}.start away"),
                false => format!("it has deleted some already, so keep {first:016}.start"),
            };
            return Ok(format!(
                "kept the records before {first}, which an earlier run was to delete, since some \
                 are too recent for this one; {advice}"
            ));
        }
        Plan::Begin(NewStart { first, until, .. }) | Plan::Finish { first, until: Some(until) } => {
            format!("the records before {first}, up to {}", Utc(until))
        }
        Plan::Finish { first, until: None } => {
            format!("what an earlier run has left of the records before {first}")
        }
    };
    let listed = plant.cell(cell);
    if listed.is_none() && matches!(plan, Plan::Begin(_)) {
        return Ok(format!("kept {what}, since a cell that has left the plant can note nothing"));
    } else if !args.delete {
        return Ok(format!("--delete would delete {what}"));
    }
    let nodes = Running { plant, names: listed.map_or(&[], |cell| &cell.nodes) };
    Ok(format!("pruned {what}; segments deleted: {}", pruner.follow(&plan, &nodes)?))
}

/// A cell's nodes, behind their admin ports.
struct Running<'a> {
    plant: &'a Plant,
    names: &'a [String],
}

impl CellNodes for Running<'_> {
    fn clocks(&self) -> Result<Vec<(String, WallTime)>, Error> {
        let client = Client::admin(self.plant).map_err(refused)?;
        let mut clocks = Vec::new();
        for node in self.names {
            match client.report(node) {
                Ok(report) => clocks
                    .extend(report.time_ms.map(|ms| (node.clone(), WallTime(1_000 * ms as i64)))),
                Err(error) => eprintln!("warning: {node}: {error}"),
            }
        }
        Ok(clocks)
    }

    fn note(&self, start: &NewStart) -> Result<(), Error> {
        let client = Client::admin(self.plant).map_err(refused)?;
        let mut failures = String::from("no node has confirmed the note");
        for node in self.names {
            let Err(error) = client.note_pruning(node, start) else { return Ok(()) };
            failures += &format!("\n  {node}: {error}");
            // A refusal is an answer. To ask on would let the laxest node decide.
            if matches!(error, ClientError::Refused(_) | ClientError::TokenRefused(_)) {
                break;
            }
        }
        Err(Error::Refused(failures))
    }

    fn remote(&self) -> Result<Remote, Error> {
        remote(self.plant, None).map_err(refused)
    }
}

fn refused(error: impl std::fmt::Display) -> Error {
    Error::Refused(format!("{error:#}"))
}
