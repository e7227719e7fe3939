//! Looks up the names in a question. A wrong one is an error, since an empty answer would read as
//! "nobody wrote".

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use qgate_config::Plant;
use qgate_history::SEGMENT_RECORDS;

use super::labels::Labels;
use super::query::{Format, Query};
use crate::error::{Error, unknown_name};
use crate::search::{Filter, Item, Kinds, Request, Searcher};

/// How far back a controller's name is looked for, so that a typo doesn't read years of history.
const RECENT_RECORDS: u64 = 4 * SEGMENT_RECORDS;
/// How many of a chain's newest writes are read for the names to suggest.
const SUGGESTION_WRITES: u64 = 200;

/// The search that answers `query`, apart from its tag.
pub(super) fn resolve(
    searcher: &dyn Searcher,
    query: &Query,
    labels: &Labels<'_>,
) -> Result<Request, Error> {
    query.check()?;
    let Query { window, writes, .. } = query;
    let cells = match &query.cell {
        Some(name) => vec![searcher.named_cell(name)?],
        None if window.start.or(window.before).is_some() => {
            return Err(Error::Refused("each cell has its own indexes; name the cell".into()));
        }
        None => searcher.cells(),
    };
    let station = writes.station.as_deref().map(|text| station(text, labels.plant)).transpose()?;
    let mut request = Request {
        cells: cells.into_iter().map(|cell| (cell, window.indexes().into())).collect(),
        times: window.times(),
        kinds: query.kinds(),
        filter: Filter {
            controller: writes.controller.as_ref().map(|name| name.trim().to_owned()),
            unit: writes.unit,
            registers: writes.register,
            coils: writes.coil,
            outcome: writes.outcome,
            reason: writes.reason,
            reported: writes.reported,
            changes: writes.changes,
            ..station.unwrap_or_default()
        },
        last: query.last,
        settled: query.follow && query.kinds() == Kinds::Writes,
        signed: query.format == Format::Jsonl,
        gaps_only: query.notes_only,
        stops_at_archive: false,
    };
    // Nothing but a search of every record could show that it is a former name.
    if window.from.is_none() && window.start.is_none() {
        let missing = missing_from_plant(&request, labels);
        missing.or_else(|| missing_station(&request, labels)).map_or(Ok(()), Err)?;
    }
    query.cursor.iter().for_each(|cursor| cursor.narrow(&mut request));
    Ok(request)
}

/// Checks the station's name in a search that found nothing. It must be in the plant file or in the
/// searched range.
pub(super) fn check_station(
    searcher: &mut dyn Searcher,
    query: &Query,
    request: &Request,
    labels: &Labels<'_>,
) -> Result<(), Error> {
    let Some(name) = &request.filter.station else { return Ok(()) };
    let error = match labels.plant {
        Some(_) => missing_station(request, labels),
        None => Some(Error::Refused(format!(
            "this part of the log has no station named {name:?}. Add --plant to check the name \
             against the plant file"
        ))),
    };
    let Some(error) = error else { return Ok(()) };
    let cells = request.cells.keys().map(|cell| (cell.clone(), query.window.indexes().into()));
    let probe = Request {
        cells: cells.collect(),
        times: request.times.clone(),
        filter: Filter { station: Some(name.clone()), ..Filter::default() },
        last: Some(1),
        ..Request::default()
    };
    if Sighting::of(searcher, &probe)?.controllers.is_empty() { Err(error) } else { Ok(()) }
}

/// Checks the controller's name in a search that found nothing. It must be in the plant file or in
/// the searched range, or without a plant file among the newest records.
pub(super) fn check_controller(
    searcher: &mut dyn Searcher,
    query: &Query,
    request: &Request,
    labels: &Labels<'_>,
) -> Result<(), Error> {
    let Some(name) = &request.filter.controller else { return Ok(()) };
    let missing = missing_from_plant(request, labels);
    if labels.plant.is_some() && missing.is_none() {
        return Ok(());
    }
    let mut probe = |records: &dyn Fn(&str) -> Range<u64>, times, controller, last| {
        let cells = request.cells.keys().map(|cell| (cell.clone(), records(cell).into())).collect();
        let filter = Filter { controller, ..Filter::default() };
        Sighting::of(
            searcher,
            &Request { cells, times, filter, last: Some(last), ..Request::default() },
        )
    };
    let in_range =
        probe(&|_| query.window.indexes(), request.times.clone(), Some(name.clone()), 1)?;
    if !in_range.controllers.is_empty() {
        return Ok(());
    }
    missing.map_or(Ok(()), Err)?;
    let newest = probe(&|_| 0..u64::MAX, None, None, SUGGESTION_WRITES)?;
    let recent = |cell: &str| newest.lens[cell].saturating_sub(RECENT_RECORDS)..u64::MAX;
    if !probe(&recent, None, Some(name.clone()), 1)?.controllers.is_empty() {
        return Ok(());
    }
    let problem = unknown_name("this part of the log", "controller", name, newest.controllers);
    Err(Error::Refused(format!("{problem}. Add --plant to check the name against the plant file")))
}

/// What a search for controllers' names came across.
#[derive(Default)]
struct Sighting {
    controllers: BTreeSet<String>,
    /// Where each cell's search ended.
    lens: BTreeMap<Arc<str>, u64>,
}

impl Sighting {
    fn of(searcher: &mut dyn Searcher, request: &Request) -> Result<Self, Error> {
        let mut seen = Self::default();
        for item in searcher.search(request)? {
            match item? {
                Item::Entry(entry) => {
                    seen.controllers.extend(entry.write().map(|write| write.controller.to_owned()));
                }
                Item::Position(position) => _ = seen.lens.insert(position.cell, position.len),
                _ => {}
            }
        }
        Ok(seen)
    }
}

/// The error to give if the plant file has no such controller in the cells that are searched.
pub(super) fn missing_from_plant(request: &Request, labels: &Labels<'_>) -> Option<Error> {
    let (name, plant) = (request.filter.controller.as_ref()?, labels.plant?);
    let cells = plant.cells.iter().filter(|cell| request.cells.contains_key(&cell.name));
    let known: BTreeSet<_> = cells.flat_map(|cell| &cell.controllers).map(|c| &c.name).collect();
    let only_cell = request.cells.keys().next().filter(|_| request.cells.len() == 1);
    (!known.iter().any(|known| known.eq_ignore_ascii_case(name))).then(|| {
        let owner = only_cell.map_or("the plant", String::as_str);
        let problem = unknown_name(owner, "controller", name, known);
        Error::Refused(format!("{problem}. For a former one, search a time when it was there"))
    })
}

/// The error to give if the plant file has no such station.
fn missing_station(request: &Request, labels: &Labels<'_>) -> Option<Error> {
    let (name, plant) = (request.filter.station.as_ref()?, labels.plant?);
    let known = plant.stations.iter().map(|station| &station.name);
    (!known.clone().any(|known| known.eq_ignore_ascii_case(name))).then(|| {
        let problem = unknown_name("the plant file", "station", name, known);
        Error::Refused(format!("{problem}. For a former one, search a time when it was there"))
    })
}

/// The filter for the hosts that a user means by `text`.
fn station(text: &str, plant: Option<&Plant>) -> Result<Filter, Error> {
    let (text, stations) = (text.trim(), plant.map_or(&[][..], |plant| &plant.stations));
    let hosts = |hosts| Filter { hosts: Some(hosts), ..Filter::default() };
    let is_name = text.starts_with(char::is_alphabetic) && !text.contains([':', '/']);
    let known = stations.iter().find(|station| station.name.eq_ignore_ascii_case(text));
    if is_name || known.is_some() {
        let hosts = known.map(|station| station.hosts.clone());
        return Ok(Filter { station: Some(text.to_owned()), hosts, ..Filter::default() });
    }
    if let Ok(address) = text.parse::<SocketAddr>() {
        return Ok(Filter { port: Some(address.port()), ..hosts(vec![address.ip().into()]) });
    }
    text.parse().map(|subnet| hosts(vec![subnet])).map_err(Error::Refused)
}
