//! `qgate revisions`

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use qgate_admin::Client;
use qgate_config::revision::{Heading, Revision, RevisionId};
use qgate_config::{Plant, keys};

use super::apply::by_cause;

/// List who changed the plant, when and why, or print one revision's files
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// The revision to print. Where two have one number, give its whole name from the list
    number: Option<String>,
    /// Write its files into this new folder instead
    #[arg(long, value_name = "DIR", requires = "number")]
    to: Option<PathBuf>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let client = Client::new(&keys::with_keyed_nodes(&Plant::load(&args.plant)?))?;
    let known = gather(&client)?;
    let Some(name) = args.number else {
        list(known.values().map(|(heading, _)| heading));
        return Ok(ExitCode::SUCCESS);
    };
    let is_meant = |id: &&RevisionId| [id.number.to_string(), id.to_string()].contains(&name);
    let revision = match Vec::from_iter(known.keys().filter(is_meant))[..] {
        [] => bail!("no node that answers has run a revision {name:?}"),
        [&id] => client.revision(&known[&id].1, id)?,
        [one, other, ..] => bail!("two revisions have that number; name {one} or {other}"),
    };
    match args.to {
        Some(to) => write(&revision, &to).with_context(|| format!("can't use {}", to.display()))?,
        None => print(&revision),
    }
    Ok(ExitCode::SUCCESS)
}

/// Each revision, with a node that has it. A node lacks those from before its time, and those that
/// it slept through, so more are asked for as long as a number is missing.
fn gather(client: &Client) -> anyhow::Result<BTreeMap<RevisionId, (Heading, String)>> {
    let (standings, mut known, mut failures) = (client.standings(), BTreeMap::new(), Vec::new());
    for (node, standing) in &standings {
        let numbers = BTreeSet::from_iter(known.keys().map(|id: &RevisionId| id.number));
        let has_gap = numbers.last().is_some_and(|&last| last > numbers.len() as u64);
        let is_wanted = |id: RevisionId| has_gap || !known.contains_key(&id);
        let headings = match standing {
            Ok(it) if !it.revision.is_some_and(is_wanted) => continue,
            Ok(_) => client.revisions(node).map_err(|error| error.to_string()),
            Err(error) => Err(error.to_string()),
        };
        match headings {
            Ok(all) => known.extend(all.into_iter().map(|it| (it.id, (it, node.clone())))),
            Err(cause) => failures.push((&**node, cause)),
        }
    }
    ensure!(failures.len() < standings.len(), "no node answers{}", by_cause(failures));
    if !failures.is_empty() {
        eprintln!("warning: these nodes may have other revisions{}", by_cause(failures));
    }
    let numbers = BTreeSet::from_iter(known.keys().map(|id| id.number));
    if let Some(&last) = numbers.last().filter(|&&last| last > numbers.len() as u64) {
        eprintln!(
            "note: the nodes lack {} of the {last} revisions; those with the setting `archive` copy \
             them from there",
            last - numbers.len() as u64
        );
    }
    Ok(known)
}

fn list<'a>(headings: impl Iterator<Item = &'a Heading> + Clone) {
    let Some(width) = headings.clone().map(|heading| heading.by.len()).max() else {
        return println!("The plant has had no revision. `qgate apply` makes the first.");
    };
    for Heading { id, time, by, reason, .. } in headings {
        println!("{}", printable(&format!("{id:17}  {time}  {by:width$}  {reason}")));
    }
}

fn print(revision: &Revision) {
    println!("# {}", revision.heading());
    for (path, _) in revision.files().iter() {
        println!("\n# ==> {} <==", printable(&path.to_string_lossy()));
        let text = revision.files().text(path).unwrap_or_default();
        text.lines().for_each(|line| println!("{}", printable(line)));
    }
}

fn write(revision: &Revision, folder: &Path) -> anyhow::Result<()> {
    ensure!(folder.read_dir().map_or(0, Iterator::count) == 0, "it isn't empty");
    revision.write_out(folder)?;
    println!("Wrote the files of revision {} in {}.", revision.id(), folder.display());
    Ok(())
}

pub(super) fn printable(line: &str) -> String {
    line.replace(|c: char| c.is_control() && c != '\t', "\u{fffd}")
}
