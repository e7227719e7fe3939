//! `qgate draft-rules`

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use qgate_audit::log::{Note, Time};
use qgate_audit::search::{Bounds, Entry, Filter, Item, Kinds, Request, Searcher};
use qgate_chain::{Record, Topic, WallTime};
use qgate_config::{Attempt, Draft, Plant, READER_NOTE_INTERVAL, RuleMode, Rules};

const HEADING: &str = "\
# Drafted from the log. These rules allow whatever happened, rightly or not, so read them first.
";
const READERS_UNKNOWN: &str = "\
# Some cells lack rules = \"report\", and will enforce these rules at once. Hosts that only read there
# are not learned, and will get nothing through.
";

/// Print the narrowest station rules to add, so that the writes and readers in the log are allowed
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// Only this cell's requests. Repeat it for several
    #[arg(long, value_name = "NAME")]
    cell: Vec<String>,
    /// Only requests from this time on: 2027-01-05T02:00:00Z, or in local time "2027-01-05 02:00"
    #[arg(long, value_name = "TIME")]
    from: Option<Time>,
    /// Allow only the values and the reads that were seen, which are otherwise shown as comments
    #[arg(long)]
    tight: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let rules = Rules::load_file(&args.plant)?;
    let plant = rules.plant();
    let (mut searcher, mut draft) = (super::log::remote(plant, None)?, Draft::new(&rules));
    let named = args.cell.iter().map(|name| searcher.named_cell(name));
    let named = named.collect::<Result<Vec<_>, _>>()?;
    let listed = || plant.cells.iter().map(|cell| cell.name.clone()).collect();
    let cells: Vec<_> = if named.is_empty() { listed() } else { named };
    let is_past = args.from.is_none_or(|from| from.in_future().is_none());
    ensure!(is_past, "that time is still to come; for an earlier day, give its date");
    let from = args.from.map(|from| from.0.as_microsecond());
    // A host that has read since then may last have been noted this much earlier.
    let noted_from = from.map(|from| from - READER_NOTE_INTERVAL.as_micros() as i64);
    let (mut former, mut is_whole) = (BTreeSet::new(), true);
    for (kinds, from) in [(Kinds::Writes, from), (Kinds::Events, noted_from)] {
        let request = Request {
            cells: cells.iter().map(|cell| (cell.clone(), Bounds::default())).collect(),
            times: from.map(|from| WallTime(from)..WallTime(i64::MAX)),
            kinds,
            filter: Filter { samples: true, ..Filter::default() },
            ..Request::default()
        };
        for item in searcher.search(&request)? {
            match item? {
                Item::Entry(entry) => {
                    former.extend(former_controller(plant, &entry));
                    learn(&mut draft, &entry);
                }
                // Refused writes need no rule, but any other gap may hide one that does.
                Item::Gap(_, gap) if gap.is_of_drops() => {}
                Item::Gap(cell, gap) if kinds == Kinds::Writes => {
                    is_whole = false;
                    eprintln!("note: {}", Note { gap, cells: [cell.to_string()].into() });
                }
                _ => {}
            }
        }
    }
    for place in &former {
        eprintln!(
            "note: the writes to {place} were left out, since the plant file no longer has that name. \
             If it was renamed, draft again once its stations have written to the new name"
        );
    }
    let (stations, objections) = (draft.to_toml(args.tight), draft.objections());
    objections.iter().for_each(|it| eprintln!("note: {it}. No draft allows that"));
    if stations.is_empty() {
        if !is_whole || !former.is_empty() || !objections.is_empty() {
            eprintln!("The rest of the log needs no new rule.");
            return Ok(ExitCode::SUCCESS);
        }
        ensure!(!plant.stations.is_empty(), "the log has no write or reader to draft rules from");
        eprintln!("The rules already allow all that was let through.");
        return Ok(ExitCode::SUCCESS);
    }
    // The first station shuts every other host out of each cell that enforces.
    let is_open_unseen =
        plant.stations.is_empty() && plant.cells.iter().any(|it| it.rules == RuleMode::Enforce);
    let warning = if is_open_unseen { READERS_UNKNOWN } else { "" };
    write!(io::stdout(), "\n{HEADING}{warning}\n{stations}")?;
    Ok(ExitCode::SUCCESS)
}

/// The controller of a write, as `CELL/NAME`, if the plant file no longer has it.
fn former_controller(plant: &Plant, entry: &Entry) -> Option<String> {
    let name = entry.write()?.controller;
    let present = plant.cell(&entry.cell).and_then(|cell| cell.controller(name));
    present.is_none().then(|| format!("{}/{}", entry.cell, name.escape_debug()))
}

/// What the rules go by.
pub(super) fn attempt<'a>(write: &qgate_chain::Write<'a>) -> Attempt<'a> {
    Attempt { unit: write.unit, pdu: write.pdu, time_us: write.time.0 }
}

fn learn(draft: &mut Draft<'_>, entry: &Entry) {
    match entry.record() {
        Record::Write(write) => {
            let place = [&*entry.cell, write.controller];
            draft.add_write(&write, place, attempt(&write), entry.stands_for);
        }
        Record::Note { topic: Topic::Reader, text, .. } => draft.add_reader(&entry.cell, text),
        _ => {}
    }
}
