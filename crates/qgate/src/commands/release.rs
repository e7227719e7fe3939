//! `qgate release`

use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use qgate_admin::{Client, ReleaseOrder};
use qgate_config::{Cell, Plant};

/// How long the nodes get to notice a cable that has just been moved.
const CABLE_TIME_MAX: Duration = Duration::from_secs(5);
const CABLE_CHECK_GAP: Duration = Duration::from_millis(250);

/// Take a cell out of its stations' way, so that its controllers can be cabled straight to them
///
/// The cell's nodes stop serving it and answering for its addresses, even after a restart. This
/// needs no quorum. Exits with 1 if it missed a node. It is safe to run again.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// The cell
    #[arg(long, value_name = "NAME")]
    cell: String,
    /// Guard the cell again, once its cables are back. This needs a quorum
    #[arg(long)]
    undo: bool,
}

pub(crate) fn run(Args { plant, cell: name, undo }: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&plant)?.placed()?;
    let cell =
        plant.cell(&name).with_context(|| format!("the plant has no cell named {name:?}"))?;
    let client = Client::admin(&plant)?;
    if undo {
        await_cables(&client, cell)?;
    }
    let answers = client.release(&cell.nodes, &ReleaseOrder { cell: name.clone(), undo });
    for (node, answer) in cell.nodes.iter().zip(&answers) {
        match answer {
            Ok(()) if undo => println!("{node} guards {name} again"),
            Ok(()) => println!("{node} has released {name}"),
            Err(error) => eprintln!("missed {node}: {error}"),
        }
    }
    let is_complete = answers.iter().all(Result::is_ok);
    match (is_complete, undo) {
        (true, true) => {}
        (true, false) => println!("Now move the controllers' cables to the stations' switch."),
        (false, true) => eprintln!("A missed node stays released. Run this again once it is well."),
        (false, false) => eprintln!(
            "A missed node may still answer for the cell's addresses. Switch it off or unplug it \
             before you move a cable, and run this again once it is back."
        ),
    }
    Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The chain mustn't say that a release has ended while stations still reach a controller directly.
fn await_cables(client: &Client, cell: &Cell) -> anyhow::Result<()> {
    let started = Instant::now();
    while let Some(controller) = cell.nodes.iter().find_map(|node| bypassed(client, node, cell)) {
        if started.elapsed() >= CABLE_TIME_MAX {
            bail!(
                "nothing changed: {controller} still answers on the stations' network; move its \
                 cable to the isolated switch first"
            );
        }
        thread::sleep(CABLE_CHECK_GAP);
    }
    Ok(())
}

/// A controller of the released cell that `node` hears on the stations' network.
fn bypassed(client: &Client, node: &str, cell: &Cell) -> Option<String> {
    let report = client.report(node).ok()?;
    let view = report.snapshot.cell(&cell.name).filter(|view| view.released)?;
    view.addresses.iter().filter(|it| it.awaits_cable).find_map(|it| it.controller.clone())
}
