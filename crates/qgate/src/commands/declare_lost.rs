//! `qgate declare-lost`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{bail, ensure};
use qgate_config::{Cell, Plant};

/// Declare a dead node lost, so that its cells' other two nodes can recover without it
///
/// A node that has rebooted normally waits for both its peers before it votes. Use this when one of
/// them is gone for good and can't be replaced yet. Make sure that it stays off. The declaration is recorded in each cell's chain.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// The node that is gone
    #[arg(long)]
    node: String,
    /// Only for this cell, instead of all of the node's cells
    #[arg(long)]
    cell: Vec<String>,
    /// Go on even where a survivor has rebooted or lost its disk, which may lose committed records
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    operator: super::operator::Operator,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (plant, lost) = (Plant::load(&args.plant)?, &*args.node);
    let client = args.operator.client(&plant)?;
    let chains = client.chains();
    // A removed cell can go on only if the file still lists both of its other nodes.
    let has_survivors = |cell: &Cell| {
        plant.cell(&cell.name).is_some()
            || cell.nodes.iter().all(|node| node == lost || plant.node(node).is_some())
    };
    let mut cells = Vec::from_iter(chains.iter().map(|chain| &chain.cell));
    cells.retain(|cell| cell.has_node(lost) && has_survivors(cell));
    if cells.is_empty() {
        plant.named_node(lost)?;
    }
    if let Some(name) = args.cell.iter().find(|name| !cells.iter().any(|c| c.name == **name)) {
        bail!("{lost} guards no cell named {name:?}");
    }
    ensure!(!cells.is_empty(), "{lost} guards no cell");
    cells.retain(|cell| args.cell.is_empty() || args.cell.contains(&cell.name));

    let mut code = ExitCode::SUCCESS;
    for (cell, verdict) in client.declare_lost(lost, &cells, args.accept_loss) {
        match verdict {
            Ok(()) => println!("{}: {lost} is declared lost", cell.name),
            Err(objection) => {
                eprintln!("{}: {objection}", cell.name);
                code = ExitCode::FAILURE;
            }
        }
    }
    Ok(code)
}
