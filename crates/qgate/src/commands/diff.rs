//! `qgate diff`

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use jiff::{SignedDuration, Timestamp};
use qgate_admin::{Client, Snapshot};
use qgate_audit::log::{Note, Time};
use qgate_audit::search::{Bounds, Item, Remote, Request, Searcher};
use qgate_chain::WallTime;
use qgate_config::{Edition, Plant, Rules, StationTrust, Trial, keys};

use super::apply::{abridged, by_cause};
use super::draft_rules::attempt;
use super::revisions::printable;

/// Show how the files differ from what the nodes run, and which recent writes they would deny
///
/// Exits with 0 if they don't differ from those of any node that answers, and with 1 if they do.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// Try the writes from this time on, instead of the last hour's
    #[arg(long, value_name = "TIME")]
    from: Option<Time>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let rules = Arc::new(Rules::load_file(&args.plant)?);
    let plant = rules.plant();
    StationTrust::load(plant)?;
    let keyed = keys::with_keyed_nodes(plant);
    let client = Arc::new(Client::signer(&keyed).or_else(|_| Client::new(&keyed))?);
    let (reports, mut own) = (client.reports(), Edition::load(&keyed)?);
    own.plant.digest = plant.fingerprint().to_string();

    let (mut groups, mut silent) = (BTreeMap::<_, Vec<&Snapshot>>::new(), Vec::new());
    for (node, report) in &reports {
        match report.as_ref().map(|it| &it.snapshot) {
            Ok(theirs) if own.differences(&theirs.edition).is_empty() => {}
            Ok(theirs) => {
                let files = theirs.edition.parts().map(|(_, part)| &part.digest);
                groups.entry((theirs.revision, files)).or_default().push(theirs);
            }
            Err(error) => silent.push((&**node, error.to_string())),
        }
    }
    ensure!(silent.len() < reports.len(), "no node answers{}", by_cause(silent));
    for ((revision, _), nodes) in &groups {
        let names = match nodes.len() == reports.len() {
            true => "all nodes".into(),
            false => abridged(&nodes.iter().map(|node| &*node.name).collect()),
        };
        let files = revision.map_or("the files".into(), |id| format!("revision {id}"));
        println!("Compared with {files} on {names}:");
        for change in changes(&rules, &keyed, &client, nodes, args.from)? {
            println!("  {}", printable(&change));
        }
    }
    let snapshots = reports.values().flatten().map(|it| &it.snapshot);
    let current = snapshots.filter(|it| own.differences(&it.edition).is_empty());
    let waiting =
        Vec::from_iter(current.filter_map(|it| Some((&*it.name, it.awaits_restart.clone()?))));
    let is_alike = groups.is_empty() && waiting.is_empty();
    if !waiting.is_empty() {
        println!(
            "These nodes have the files, and need a restart for a setting{}",
            by_cause(waiting)
        );
    } else if is_alike {
        println!("The nodes run these files.");
    }
    if !silent.is_empty() {
        eprintln!("warning: these nodes may run other files{}", by_cause(silent));
    }
    Ok(if is_alike { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// What `rules` would change on `nodes`, which all run the same files.
fn changes(
    rules: &Arc<Rules>,
    keyed: &Plant,
    client: &Arc<Client>,
    nodes: &[&Snapshot],
    from: Option<Time>,
) -> anyhow::Result<Vec<String>> {
    let asked = &nodes[0].name;
    let theirs = client.honoured(asked).with_context(|| format!("can't ask {asked}"))?;
    let before = theirs.rules().with_context(|| format!("can't read the files of {asked}"))?;
    let mut changes =
        [rules.plant().changes_from(before.plant()), theirs.changes_to(keyed)?].concat();
    if changes.is_empty() {
        changes.push("the nodes have other public keys or tokens than this key folder".into());
    }
    let mut cells = rules.cells_narrower_than(&before);
    cells.retain(|cell| nodes.iter().any(|node| node.cell(cell).is_some()));
    if !cells.is_empty() {
        let hour_ago = || Timestamp::now() - SignedDuration::from_hours(1);
        let period = from.map_or("in the last hour".into(), |from| format!("since {}", from.0));
        let from = from.map_or_else(hour_ago, |from| from.0);
        let log = Remote::new(keyed, client.clone())?;
        let mut trial = Trial::new(Arc::new(before), rules.clone());
        try_writes(&mut trial, log, cells, from)?;
        changes.extend(trial.findings().map(|finding| format!("{finding} {period}")));
    }
    Ok(changes)
}

fn try_writes(
    trial: &mut Trial,
    mut log: Remote,
    cells: BTreeSet<String>,
    from: Timestamp,
) -> anyhow::Result<()> {
    let request = Request {
        cells: cells.into_iter().map(|cell| (cell, Bounds::default())).collect(),
        times: Some(WallTime(from.as_microsecond())..WallTime(i64::MAX)),
        ..Request::default()
    };
    for item in log.search(&request)? {
        let entry = match item? {
            Item::Entry(entry) => entry,
            Item::Gap(cell, gap) if !gap.is_of_drops() => {
                eprintln!("note: {}", Note { gap, cells: [cell.to_string()].into() });
                continue;
            }
            _ => continue,
        };
        let Some(write) = entry.write() else { continue };
        trial.add_write(&write, &entry.cell, write.controller, attempt(&write));
    }
    Ok(())
}
