//! `qgate prune`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use qgate_admin::Client;
use qgate_audit::log::Utc;
use qgate_audit::prune::{NewStart, Pruner};
use qgate_audit::{Error, Location, Source};
use qgate_config::{Plant, revision};

use super::log::remote;
use super::note::on_any;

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
    let mut pruner = Pruner::open(plant, &args.archive, cell)?;
    let planned = pruner.plan(args.keep_days, args.reason.as_deref().unwrap_or_default())?;
    let Some(start @ NewStart { first, until, .. }) = &planned else {
        // An earlier run may have been cut short.
        let deleted = if args.delete { pruner.delete()? } else { 0 };
        return Ok(match deleted {
            0 => "nothing to prune".into(),
            _ => format!("finished an earlier run; segments deleted: {deleted}"),
        });
    };
    let records = format!("the records before {first}, up to {}", Utc(*until));
    let Some(listed) = plant.cell(cell) else {
        return Ok(format!(
            "kept {records}, since a cell that has left the plant can note nothing"
        ));
    };
    if !args.delete {
        return Ok(format!("--delete would delete {records}"));
    }
    let client = Client::admin(plant)?;
    let note = || {
        let noted = on_any(&listed.nodes, |node| client.note_pruning(node, start));
        noted.map_err(|error| Error::Refused(error.to_string()))
    };
    pruner.begin_at(start, &mut remote(plant, None)?, note)?;
    Ok(format!("pruned {records}; segments deleted: {}", pruner.delete()?))
}
