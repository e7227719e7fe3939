//! `qgate log`

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use qgate_admin::Client;
use qgate_audit::feed::check_halls;
use qgate_audit::log::{self, FetchRevision, Labels, Note, Query};
use qgate_audit::search::{Gap, Local, Remote, Searcher};
use qgate_audit::{Error, Location, Source, TagCache};
use qgate_config::keys::Roster;
use qgate_config::revision::Revision;
use qgate_config::{Cell, Plant};
use qgate_tags::Tags;

/// Show who wrote what to the controllers, and whether it got there
///
/// Exits with 2 if a name is unknown or a cell could not be searched. Whatever else the answer may
/// lack is noted on standard error.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// A node's data folder, an archive (a folder or s3://BUCKET/PREFIX), or an export
    #[arg(value_name = "DIR", required_unless_present = "plant")]
    place: Option<Location>,
    /// Where the folder's offloaded segments are
    #[arg(long, value_name = "PLACE", requires = "place")]
    archive: Option<Location>,
    /// The plant file, which names stations and tags. Without DIR, its nodes are asked, with
    /// read.token
    #[arg(long, value_name = "FILE")]
    plant: Option<PathBuf>,
    /// The one node to ask; by default, each cell is searched on any node with a current copy
    #[arg(long, value_name = "NAME", conflicts_with = "place")]
    node: Option<String>,
    /// Ask only for the cells of this hall
    #[arg(long, value_name = "NAME", conflicts_with_all = ["place", "cell"])]
    hall: Option<String>,
    /// A list of tags in CSV for all records, in place of the list of each one's day
    #[arg(long, value_name = "FILE")]
    tags: Option<PathBuf>,
    #[command(flatten)]
    query: Query,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plant = args.plant.as_ref().map(Plant::load).transpose()?;
    let tags = args.tags.as_ref().or(plant.as_ref().and_then(|plant| plant.tags.as_ref()));
    let source = args.place.as_ref().map(|place| Source::open(place, args.archive.as_ref()));
    let source = source.transpose()?;
    if let Some((source, plant)) = source.as_ref().zip(plant.as_ref()) {
        source.check_signers(plant)?;
    }
    let tags = tags.map(|file| Tags::load(file)).transpose()?.unwrap_or_default();
    let (revisions, cache) = (revisions(source.as_ref(), plant.clone()), TagCache::default());
    let past = args.tags.is_none().then_some((&revisions, &cache));
    let labels = Labels { plant: plant.as_ref(), tags: tags.into(), past };
    let current = |plant| {
        let own = Revision::of_key_folder(plant).ok().flatten().map(|it| it.id());
        let remote = remote(plant, args.node.as_deref())?.as_of(own);
        let Some(hall) = &args.hall else { return anyhow::Ok(remote) };
        check_halls(plant, args.hall.as_slice())?;
        if let Some(own) = qgate_config::keys::own_token(plant).and_then(|token| token.hall) {
            ensure!(own == *hall, "your token can't read hall {hall}");
            return Ok(remote);
        }
        keep_to_hall(remote, plant, hall)
    };
    let mut searcher: Box<dyn Searcher> = match (source, &plant) {
        (Some(source), _) => Box::new(Local::new(source).knowing(plant.as_ref())),
        (None, Some(plant)) => Box::new(current(plant)?),
        (None, None) => unreachable!("clap demands one of them"),
    };
    if let (Some(file), Some(plant), None) = (args.plant, &plant, &args.place)
        && args.query.follow
        && args.query.cell.is_none()
    {
        let followed = plant.cells.iter().map(|cell| cell.name.clone()).chain(searcher.cells());
        let (followed, hall) = (followed.collect(), args.hall.clone());
        thread::spawn(move || tell_of_new_cells(&file, hall, followed));
    }
    let mut reaches_archive = false;
    let mut on_note = |note: &Note| {
        let is_archived = matches!(note.gap, Gap::Archived { .. });
        let has_cure = is_archived && args.place.is_some();
        eprintln!("note: {note}{}", if has_cure { "; add --archive to search them" } else { "" });
        reaches_archive |= is_archived && !has_cure;
    };
    let out = &mut io::stdout().lock();
    let printed = log::print(&mut *searcher, &args.query, &labels, out, &mut on_note);
    match (printed, plant.as_ref().filter(|_| args.place.is_none())) {
        (Err(error @ qgate_audit::Error::Refused(_)), Some(plant)) => {
            Err(current(plant)?.explain(error))?
        }
        (printed, _) => printed.map_err(unwrap_output)?,
    }
    ensure!(!reaches_archive, "search the archive for the rest, or start at a later time");
    Ok(ExitCode::SUCCESS)
}

/// Looks beside the chains first. The nodes are asked only for a revision that isn't there.
pub(super) fn revisions(source: Option<&Source>, plant: Option<Plant>) -> FetchRevision {
    let (stored, nodes) = (source.map(Source::revisions), OnceLock::new());
    Box::new(move |cell, id| {
        let stored = stored.as_ref().map_or(Ok(None), |it| it.read(id));
        let Some(plant) = plant.as_ref().filter(|_| !matches!(stored, Ok(Some(_)))) else {
            return stored;
        };
        let own = Revision::of_key_folder(plant).ok().flatten().filter(|it| it.id() == id);
        let ask = || Some(Remote::new(plant, Arc::new(Client::new(plant).ok()?)).ok()?.revisions());
        let found = own.or_else(|| nodes.get_or_init(ask).as_ref()?(cell, id).ok()?);
        found.map_or(stored, |it| Ok(Some(it)))
    })
}

/// A search follows the cells that there were when it began.
fn tell_of_new_cells(file: &Path, hall: Option<String>, mut known: BTreeSet<String>) {
    loop {
        thread::sleep(Duration::from_secs(1));
        for cell in Plant::load(file).into_iter().flat_map(|plant| plant.cells) {
            if (hall.is_none() || cell.hall == hall) && known.insert(cell.name.clone()) {
                let cure = "start the search again to include it";
                eprintln!("note: {} has been added to the plant file; {cure}", cell.name);
            }
        }
    }
}

/// What a reader says of each of its searcher's unknown cells.
pub(super) const ADDED: &str =
    "a revision has added this cell; copy the plant's current files here";

/// The plant's cells, removed ones too. It only names those whose hall is unknown.
pub(super) fn cells_with_halls(plant: &Plant) -> anyhow::Result<Vec<Cell>> {
    let roster = Roster::load(&plant.keys)?.unwrap_or_default();
    let mut cells = [plant.cells.clone(), roster.removed_cells(plant)].concat();
    for cell in roster.cells_of_unknown_hall(plant) {
        cells.retain(|it| it.name != cell);
        eprintln!(
            "note: {cell} was removed before version 0.6.0, so its hall is unknown and it may be left out"
        );
    }
    Ok(cells)
}

/// A searcher that asks the plant's nodes, or just `node`.
pub(super) fn remote(plant: &Plant, node: Option<&str>) -> anyhow::Result<Remote> {
    let mut remote = Remote::new(plant, Arc::new(Client::new(plant)?))?;
    if let Some(hall) = qgate_config::keys::own_token(plant).and_then(|token| token.hall) {
        remote = keep_to_hall(remote, plant, &hall)?;
        eprintln!("note: your token is only for the cells of hall {hall}");
    }
    Ok(match node {
        Some(node) => remote.only_on(&plant.named_node(node)?.name),
        None => remote,
    })
}

fn keep_to_hall(remote: Remote, plant: &Plant, hall: &str) -> anyhow::Result<Remote> {
    let cells = cells_with_halls(plant)?;
    let is_in_hall =
        |cell: &str| cells.iter().any(|it| it.name == cell && it.hall.as_deref() == Some(hall));
    Ok(remote.only_cells(is_in_hall).only_halls([hall.to_owned()]))
}

/// Lets `main` see a failed write for what it is, since a closed pipe needs no message.
pub(super) fn unwrap_output(error: Error) -> anyhow::Error {
    match error {
        Error::Output(cause) => anyhow::Error::new(cause).context("can't write the output"),
        other => other.into(),
    }
}
