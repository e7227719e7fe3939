//! `qgate note`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail};
use qgate_admin::{Client, ClientError};
use qgate_audit::NewRemark;
use qgate_config::Plant;

/// Put a note into a cell's chain, under the name of your token
///
/// It needs a recorder's token in QGATE_TOKEN, or admin.token. Exits with 0 once two nodes' disks
/// have the note.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    #[command(flatten)]
    remark: NewRemark,
}

pub(crate) fn run(Args { plant, remark }: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&plant)?.placed()?;
    let cell = plant.cells.iter().find(|cell| cell.name.eq_ignore_ascii_case(&remark.cell));
    let cell = cell.with_context(|| format!("the plant has no cell named {:?}", remark.cell))?;
    remark.check()?;
    let client = Client::admin(&plant)?;
    on_any(&cell.nodes, |node| client.remark(node, &remark))?;
    Ok(ExitCode::SUCCESS)
}

/// Tries each of `nodes` in turn. A note that is logged twice does no harm, and one that is lost does.
pub(super) fn on_any(
    nodes: &[String],
    note: impl Fn(&str) -> Result<(), ClientError>,
) -> anyhow::Result<()> {
    let mut failures = String::new();
    for node in nodes {
        match note(node) {
            Ok(()) => return Ok(()),
            Err(error) => failures += &format!("\n  {node}: {error}"),
        }
    }
    bail!("no node has confirmed the note{failures}")
}
