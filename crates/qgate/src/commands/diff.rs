//! `qgate diff`

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use jiff::{SignedDuration, Timestamp};
use qgate_admin::{Client, Snapshot};
use qgate_audit::log::{Note, Time};
use qgate_audit::search::{Bounds, Gap, Item, Remote, Request, Searcher};
use qgate_chain::WallTime;
use qgate_config::{CellRules, Edition, Plant, keys};

use super::apply::{abridged, by_cause};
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
    let plant = Plant::load(&args.plant)?;
    let keyed = keys::with_keyed_nodes(&plant);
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
        for change in changes(&plant, &keyed, &client, nodes, args.from)? {
            println!("  {}", printable(&change));
        }
    }
    if groups.is_empty() {
        println!("The nodes run these files.");
    }
    if !silent.is_empty() {
        eprintln!("warning: these nodes may run other files{}", by_cause(silent));
    }
    Ok(if groups.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// What `plant` would change on `nodes`, which all run the same files.
fn changes(
    plant: &Plant,
    keyed: &Plant,
    client: &Arc<Client>,
    nodes: &[&Snapshot],
    from: Option<Time>,
) -> anyhow::Result<Vec<String>> {
    let asked = &nodes[0].name;
    let theirs = client.honoured(asked).with_context(|| format!("can't ask {asked}"))?;
    let before = theirs.plant().with_context(|| format!("can't read the files of {asked}"))?;
    let mut changes = [plant.changes_from(&before), theirs.changes_to(keyed)?].concat();
    if changes.is_empty() {
        changes.push("the nodes have other public keys or tokens than this key folder".into());
    }
    let mut cells = plant.cells_narrower_than(&before);
    cells.retain(|cell| nodes.iter().any(|node| node.cell(cell).is_some()));
    if !cells.is_empty() {
        let hour_ago = || Timestamp::now() - SignedDuration::from_hours(1);
        let period = from.map_or("in the last hour".into(), |from| format!("since {}", from.0));
        let from = from.map_or_else(hour_ago, |from| from.0);
        let log = Remote::new(keyed, client.clone())?;
        for (what, count) in newly_denied([&before, plant], log, cells, from)? {
            let times = if count == 1 { "once".into() } else { format!("{count} times") };
            changes.push(format!("{what}, which it wrote {times} {period}"));
        }
    }
    Ok(changes)
}

/// Counts the logged writes that the first of `plants` allows and the second denies.
fn newly_denied(
    plants: [&Plant; 2],
    mut log: Remote,
    cells: BTreeSet<String>,
    from: Timestamp,
) -> anyhow::Result<BTreeMap<String, u64>> {
    let request = Request {
        cells: cells.into_iter().map(|cell| (cell, Bounds::default())).collect(),
        times: Some(WallTime(from.as_microsecond())..WallTime(i64::MAX)),
        ..Request::default()
    };
    let plants = plants.map(|plant| Arc::new(plant.clone()));
    let (mut counts, mut judges) = (BTreeMap::new(), HashMap::new());
    for item in log.search(&request)? {
        let entry = match item? {
            Item::Entry(entry) => entry,
            Item::Gap(cell, gap) if !matches!(gap, Gap::Counted { .. }) => {
                eprintln!("note: {}", Note { gap, cells: [cell.to_string()].into() });
                continue;
            }
            _ => continue,
        };
        let Some(write) = entry.write() else { continue };
        let [old, new] = judges
            .entry(entry.cell.clone())
            .or_insert_with(|| plants.clone().map(|it| CellRules::new(it, &entry.cell)));
        let (host, controller, unit, pdu) =
            (write.station.ip(), write.controller, write.unit, write.pdu);
        let before = old.judge(host, controller, unit, pdu);
        if !before.is_denied() && new.judge(host, controller, unit, pdu).is_denied() {
            let station = match before.station {
                "" => host.to_canonical().to_string(),
                name => name.to_owned(),
            };
            let settings = plants[1].cell(&entry.cell).and_then(|cell| cell.controller(controller));
            let span = settings.and_then(|it| it.reach(pdu));
            let target = span.map_or_else(|| format!("function {}", pdu[0]), |it| it.to_string());
            *counts
                .entry(format!("{}: {station} loses {controller} {target}", entry.cell))
                .or_default() += 1;
        }
    }
    Ok(counts)
}
