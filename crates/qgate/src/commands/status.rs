//! `qgate status`

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use qgate_admin::Client;
use qgate_config::Plant;

/// A new leader has its address and its connections within this time.
const HANDOVER_TIME: Duration = Duration::from_millis(300);

/// Show how the plant is, trouble first
///
/// Exits with 0 only if writes can reach every controller, and no node that answers still honours a
/// station's right, a certificate, a key or a token that these files have revoked. For an
/// administrator, it first lets any new cell begin its chain.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// Print every cell, node and problem as JSON
    #[arg(long)]
    json: bool,
    /// List every cell and node, and cut no list short
    #[arg(long, conflicts_with = "json")]
    all: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&args.plant)?;
    let client = Client::new(&plant)?;
    super::consent::give(&plant);
    let mut overview = client.overview();
    if overview.may_show_a_handover() {
        thread::sleep(HANDOVER_TIME);
        overview = client.overview();
    }
    if args.json {
        writeln!(io::stdout(), "{}", serde_json::to_string(&overview)?)?;
    } else {
        overview.write_text(&mut anstream::stdout().lock(), args.all)?;
    }
    let is_well = overview.delivers_all() && !overview.honours_revoked();
    Ok(if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
