//! `qgate witness`

use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use anyhow::bail;
use qgate_audit::search::Searcher;
use qgate_audit::witness::{Round, Witness};
use qgate_config::Plant;

use super::log::{ADDED, remote};
use crate::metrics_file::MetricsFile;

const TASK: &str = "witness";

/// Keep the cells' signed heads on another machine, and raise an alarm if a chain shrinks or forks
///
/// With --once it exits with 0 if all is well, 1 on an alarm, and 2 if it could not see some cell.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file. Its public keys and read.token are needed
    plant: PathBuf,
    /// Where the heads are kept, for `qgate verify --witness`
    file: PathBuf,
    /// Seconds between rounds
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = 1..=86_400)]
    every: i64,
    /// Make one round and stop
    #[arg(long, conflicts_with = "every")]
    once: bool,
    #[command(flatten)]
    metrics: MetricsFile,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut plant = Plant::load(&args.plant)?;
    let mut witness = Witness::open(&args.file)?;
    args.metrics.create(TASK)?;
    let mut is_current = true;
    loop {
        let mut nodes = remote(&plant, None)?;
        let mut round = witness.round(&plant, &nodes)?;
        round.unseen.extend(nodes.unknown_cells().into_iter().map(|cell| (cell, ADDED)));
        report(&round);
        if round.alarms.is_empty() && round.unseen.is_empty() && is_current {
            args.metrics.note_success(TASK);
        }
        if args.once {
            return match (&round.alarms[..], &round.unseen[..]) {
                ([], []) => Ok(ExitCode::SUCCESS),
                ([], unseen) => bail!("{} of the cells could not be seen", unseen.len()),
                _ => Ok(ExitCode::FAILURE),
            };
        }
        thread::sleep(Duration::from_secs(args.every.unsigned_abs()));
        // New cells are watched, and new keys trusted, without a restart.
        let loaded = Plant::load(&args.plant).map(|changed| plant = changed);
        is_current = loaded.is_ok();
        loaded.unwrap_or_else(|error| tracing::warn!("going on with the plant as it was: {error}"));
    }
}

fn report(round: &Round) {
    for (node, why) in &round.silent {
        tracing::warn!(node, "no answer: {why}");
    }
    for (cell, why) in &round.unseen {
        tracing::warn!(cell, "not seen: {why}");
    }
    for cell in &round.gone {
        tracing::info!(cell, "removed, and on no node any more: only an archive can be verified");
    }
    for alarm in &round.alarms {
        tracing::error!("ALARM: {alarm}");
    }
    tracing::info!(new_heads = round.kept, alarms = round.alarms.len(), "round finished");
}
