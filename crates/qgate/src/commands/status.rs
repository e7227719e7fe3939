//! `qgate status`

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use qgate_admin::Client;
use qgate_audit::feed::check_halls;
use qgate_config::Plant;

use super::apply::by_cause;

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
    /// Show and judge only the cells of this hall, and their nodes
    #[arg(long, value_name = "NAME")]
    hall: Option<String>,
    /// Exit with 0 only if every cell of this node would go on taking writes without it, at its
    /// present load. Otherwise say why not, and exit with 1. A yes holds for a minute, in which its
    /// peers get a no
    #[arg(long, value_name = "NODE", conflicts_with_all = ["json", "all", "hall"])]
    can_stop: Option<String>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&args.plant)?;
    let client = Client::new(&plant)?;
    if let Some(node) = &args.can_stop {
        return can_stop(&client, &plant.named_node(node)?.name);
    }
    check_halls(&plant, args.hall.as_slice())?;
    super::consent::give(&plant);
    let mut overview = client.overview_of(args.hall.as_deref());
    if overview.may_show_a_handover() {
        thread::sleep(HANDOVER_TIME);
        overview = client.overview_of(args.hall.as_deref());
    }
    if args.json {
        writeln!(io::stdout(), "{}", serde_json::to_string(&overview)?)?;
    } else {
        overview.write_text(&mut anstream::stdout().lock(), args.all)?;
    }
    let is_well = overview.delivers_all() && !overview.honours_revoked();
    Ok(if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn can_stop(client: &Client, node: &str) -> anyhow::Result<ExitCode> {
    let objections = client.objections_to_stop(node);
    if objections.is_empty() {
        writeln!(io::stdout(), "{node} can stop")?;
        return Ok(ExitCode::SUCCESS);
    }
    let causes = objections.iter().map(|(cell, why)| (&**cell, why.clone())).collect();
    writeln!(
        io::stdout(),
        "{node} must not stop, for the sake of these cells{}",
        by_cause(causes)
    )?;
    Ok(ExitCode::FAILURE)
}
