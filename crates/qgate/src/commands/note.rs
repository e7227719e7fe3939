//! `qgate note`

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, anyhow, bail};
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

pub(crate) fn run(Args { plant, mut remark }: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&plant)?.placed()?;
    let cell = plant.cells.iter().find(|cell| cell.name.eq_ignore_ascii_case(&remark.cell));
    let cell = cell.with_context(|| format!("the plant has no cell named {:?}", remark.cell))?;
    remark.check()?;
    let client = Client::admin(&plant)?;
    let draw = || format!("{:016x}", RandomState::new().hash_one(SystemTime::now()));
    let id = remark.id.get_or_insert_with(draw).clone();
    on_any(&cell.nodes, |node| client.remark(node, &remark)).map_err(|error| {
        anyhow!(
            "{error}
It may yet be logged. Send it again with `--id {id}` to have it only once."
        )
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Tries each of `nodes` in turn.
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
