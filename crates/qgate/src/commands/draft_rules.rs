//! `qgate draft-rules`

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use qgate_audit::log::{Note, Time};
use qgate_audit::search::{Bounds, Gap, Item, Request, Searcher};
use qgate_chain::{DropReason, Outcome, WallTime};
use qgate_config::{Draft, Plant};

const HEADING: &str = "\
# Drafted from the log. These rules allow whatever was written, rightly or not, so read them first.
# Hosts that only read are not in the log. Add them, or they will get nothing through.

";

/// Print the narrowest station rules that allow every write in the log
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// Only writes from this time on: 2027-01-05T02:00:00Z, or in local time "2027-01-05 02:00"
    #[arg(long, value_name = "TIME")]
    from: Option<Time>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = Plant::load(&args.plant)?;
    let request = Request {
        cells: plant.cells.iter().map(|cell| (cell.name.clone(), Bounds::default())).collect(),
        times: args.from.map(|from| WallTime(from.0.as_microsecond())..WallTime(i64::MAX)),
        settled: true,
        ..Request::default()
    };
    let mut draft = Draft::default();
    for item in super::log::remote(&plant, None)?.search(&request)? {
        match item? {
            Item::Entry(entry) => {
                let was_denied =
                    matches!(entry.resolution.outcome, Some(Outcome::Dropped(DropReason::Denied)));
                if let Some(write) = entry.write().filter(|_| !was_denied) {
                    let place = [&*entry.cell, write.controller];
                    draft.add(&plant, write.station.ip(), place, write.unit, write.pdu);
                }
            }
            Item::Gap(cell, gap @ (Gap::Archived { .. } | Gap::NoQuorum)) => {
                eprintln!("note: {}", Note { gap, cells: [cell.to_string()].into() });
            }
            _ => {}
        }
    }
    ensure!(!draft.stations().is_empty(), "the log has no write to draft rules from");
    write!(io::stdout(), "\n{HEADING}{}", draft.to_toml())?;
    Ok(ExitCode::SUCCESS)
}
