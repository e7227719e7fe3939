//! Finds the controllers whose logs show recipes, and that have no interlock.
//!
//! Only a person knows which write is a start, so this advises a line and never writes it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use qgate_admin::Client;
use qgate_audit::search::{Bounds, Item, Remote, Request, Searcher};
use qgate_config::Plant;
use qgate_modbus::{Span, Table};

use crate::finding::{Finding, Verdict};

/// How many of each cell's newest records are read.
const RECORDS: u64 = 1000;
/// A download ends at a pause that is so many times its station's usual one.
const PAUSE_FACTOR: i64 = 4;
/// More ranges than this are no advice that a person would follow.
const RANGES_MAX: usize = 8;

/// One of a station's writes.
#[derive(Clone, Copy)]
struct Step {
    time_us: i64,
    span: Span,
    value: Option<u32>,
}

/// If the log can't be read, the other checks say why.
pub(crate) fn examine(plant: &Plant, client: Arc<Client>) -> Vec<Finding> {
    let mut findings = BTreeMap::new();
    for ((subject, ..), steps) in newest_writes(plant, client).unwrap_or_default() {
        let Some((start, after)) = recipe_in(&steps) else { continue };
        let detail = format!(
            "a station writes setpoints and then {start}. If that starts a lot, a fault can start \
             it on a mixed recipe, so add interlocks = [{{ start = \"{start}\", after = {after:?} }}]. \
             See that those values include no Stop"
        );
        findings.insert(subject.clone(), Finding::new(Verdict::Warn, &subject, detail));
    }
    findings.into_values().collect()
}

/// By `CELL/CONTROLLER`, host and unit.
type Writes = BTreeMap<(String, IpAddr, u8), Vec<Step>>;

fn newest_writes(plant: &Plant, client: Arc<Client>) -> Option<Writes> {
    let all = plant.cells.iter().flat_map(|cell| cell.controllers.iter().map(move |it| (cell, it)));
    let open = all.filter(|(_, it)| it.interlocks.is_empty());
    let open = BTreeSet::from_iter(open.map(|(cell, it)| (&*cell.name, &*it.name)));
    let request = Request {
        cells: open.iter().map(|it| (it.0.to_owned(), Bounds::default())).collect(),
        last: Some(RECORDS),
        stops_at_archive: true,
        ..Request::default()
    };
    open.first()?;
    let (mut log, mut writes) = (Remote::new(plant, client).ok()?, Writes::new());
    for item in log.search(&request).ok()?.map_while(Result::ok) {
        if let Item::Entry(entry) = &item
            && let Some(write) = entry.write()
            && open.contains(&(&*entry.cell, write.controller))
            && let Some(decoded) = qgate_modbus::Write::decode(write.pdu)
        {
            let (span, value) = (decoded.span, decoded.values().next());
            let key =
                (format!("{}/{}", entry.cell, write.controller), write.station.ip(), write.unit);
            writes.entry(key).or_default().push(Step { time_us: write.time.0, span, value });
        }
    }
    Some(writes)
}

/// The start and the setpoints, if most of a station's runs of writes end at one address.
fn recipe_in(steps: &[Step]) -> Option<(String, Vec<String>)> {
    let mut pauses = Vec::from_iter(steps.windows(2).map(|it| it[1].time_us - it[0].time_us));
    pauses.sort_unstable();
    let usual = *pauses.get(pauses.len().checked_sub(1)? / 3)?;
    let runs = steps.chunk_by(|one, next| next.time_us - one.time_us <= PAUSE_FACTOR * usual);
    // A start may be a pulse, whose release is then the last write.
    let runs = runs.filter_map(|run| {
        let last = run.last()?.span;
        let (setpoints, ending) = run.split_at(run.iter().rposition(|it| it.span != last)? + 1);
        Some((ending, setpoints))
    });
    let runs = Vec::from_iter(runs);
    let ends_at = |span: Span| runs.iter().filter(move |(ending, _)| ending[0].span == span);
    let start = runs.iter().map(|it| it.0[0].span).max_by_key(|&it| ends_at(it).count())?;
    let count = ends_at(start).count();

    let written = ends_at(start).flat_map(|it| it.1).map(|it| it.span);
    let addresses = written.flat_map(|it| (it.start..=it.last).map(move |at| (it.table, at)));
    let mut addresses = BTreeSet::<(Table, u16)>::from_iter(addresses);
    addresses.remove(&(start.table, start.start));
    let addresses = Vec::from_iter(addresses);
    let ranges = addresses.chunk_by(|one, next| one.0 == next.0 && one.1 + 1 == next.1);
    let ranges = Vec::from_iter(ranges.map(|it| Span::new(it[0].0, it[0].1, it.len() as u16)));
    let is_recipe = count >= 2
        && 2 * count > runs.len()
        && start.count() == 1
        && ends_at(start).all(|it| it.0[0].value.is_some_and(|it| it != 0))
        && addresses.len() >= 2
        && ranges.len() <= RANGES_MAX;

    // A zero releases or stops, and must always pass.
    let values = ends_at(start).flat_map(|it| it.0).filter_map(|it| it.value);
    let start = match Vec::from_iter(BTreeSet::from_iter(values.filter(|&it| it != 0)))[..] {
        [value] => format!("{start} value {value}"),
        _ => format!("{start} value 1..65535"),
    };
    is_recipe.then(|| (start, ranges.iter().map(Span::to_string).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each write is a time in milliseconds, an address and a value.
    fn advice(writes: impl Iterator<Item = (i64, u16, u32)>) -> Option<String> {
        let step = |(ms, address, value)| Step {
            time_us: 1000 * ms,
            span: Span::new(Table::HoldingRegisters, address, 1),
            value: Some(value),
        };
        let (start, after) = recipe_in(&Vec::from_iter(writes.map(step)))?;
        assert!(qgate_config::Interlock::parse(&start, &[&after[0]]).is_ok());
        Some(format!("{start} after {}", after.join(", ")))
    }

    fn downloads(start: fn(u32) -> u32) -> impl Iterator<Item = (i64, u16, u32)> {
        (1..4).flat_map(move |lot| {
            let steps = [0, 1, 2, 7].map(|it| (it, lot)).into_iter().chain([(100, start(lot))]);
            (0..).zip(steps).map(move |(step, it)| (900 * i64::from(lot) + 50 * step, it.0, it.1))
        })
    }

    #[test]
    fn downloads_show_their_start_and_its_value_even_if_the_log_begins_amid_one() {
        let after = "after holding 0-2, holding 7";
        assert_eq!(advice(downloads(|_| 1).skip(3)), Some(format!("holding 100 value 1 {after}")));
        assert_eq!(
            advice(downloads(|lot| lot)),
            Some(format!("holding 100 value 1..65535 {after}"))
        );
    }

    #[test]
    fn the_release_of_a_pulse_is_never_taken_for_the_start() {
        let pulses = |start, end| {
            let release = move |it: (i64, u16, u32)| (it.1 == 100).then_some((it.0 + 50, 100, end));
            advice(downloads(start).flat_map(move |it| [it].into_iter().chain(release(it))))
        };
        let after = "after holding 0-2, holding 7";
        assert_eq!(pulses(|_| 1, 0), Some(format!("holding 100 value 1 {after}")));
        assert_eq!(pulses(|lot| lot, 0), Some(format!("holding 100 value 1..65535 {after}")));
        // Either of these two may be what starts.
        assert_eq!(pulses(|_| 0, 1), None);
        assert_eq!(advice(downloads(|_| 0)), None);
    }

    #[test]
    fn a_heartbeat_a_steady_cycle_and_scattered_writes_are_no_recipe() {
        assert_eq!(advice((0..50).map(|it| (100 * it, 5, 1))), None);
        assert_eq!(advice((0..50).map(|it| (100 * it, it as u16 % 4, 1))), None);
        assert_eq!(advice((0..50).map(|it| (it / 3 * 900 + it, it as u16 * 7 % 40, 1))), None);
        assert_eq!(advice([].into_iter()), None);
    }
}
