//! `qgate accept-loss`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use qgate_admin::Client;
use qgate_config::Plant;

/// Let a cell go on after two of its three disks were destroyed
///
/// Records that only those two disks held are then lost for good. If either old data folder still
/// exists, start its node on that instead, and nothing is lost. The decision is recorded in the
/// chain, and `qgate verify` reports it.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// A cell that `qgate status` shows as waiting
    #[arg(long, required_unless_present = "all")]
    cell: Vec<String>,
    /// Every cell that is waiting
    #[arg(long, conflicts_with = "cell")]
    all: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&args.plant)?.placed()?;
    for name in &args.cell {
        plant.cell(name).with_context(|| format!("the plant file has no cell named {name:?}"))?;
    }
    let client = Client::admin(&plant)?;
    let overview = client.overview();
    let mut chosen: Vec<_> = plant.cells.iter().zip(&overview.cells).collect();
    chosen.retain(|(cell, state)| match args.all {
        true => !state.incomplete_disks.is_empty(),
        false => args.cell.contains(&cell.name),
    });
    ensure!(!chosen.is_empty(), "no cell is waiting for a loss to be accepted");

    let mut code = ExitCode::SUCCESS;
    for (cell, state) in chosen {
        let verdict = match &state.incomplete_disks[..] {
            [] => Err("nothing changed: it isn't waiting for a loss to be accepted".to_owned()),
            nodes => client.accept_loss(cell, nodes).map(|()| nodes).map_err(|it| it.to_string()),
        };
        match verdict {
            Ok(nodes) => {
                println!("{}: goes on without the disks of {}", cell.name, nodes.join(", "))
            }
            Err(objection) => {
                eprintln!("{}: {objection}", cell.name);
                code = ExitCode::FAILURE;
            }
        }
    }
    Ok(code)
}
