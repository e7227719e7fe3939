//! A search knows a cell's devices by today's plant file, but one may have had a second name earlier.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;

use qgate_config::revision::RevisionId;
use qgate_modbus::Span;

use super::outcomes::Resolved;
use super::timeline::Timeline;
use super::values::span_of;
use crate::chain::Chain;
use crate::error::Error;
use crate::revisions::StoredRevisions;
use crate::state::Wiring;

/// The few cells of each revision with a device that is listed twice. A feed asks in each round.
static KNOWN: Mutex<BTreeMap<RevisionId, HashMap<String, Wiring>>> = Mutex::new(BTreeMap::new());

/// Gives the writes in a run whose devices another cell then listed, each with its addresses.
pub(super) fn shared_in(
    stored: &StoredRevisions,
    chain: &Chain,
    resolved: &Resolved,
) -> Result<BTreeMap<u64, Vec<Span>>, Error> {
    let (timeline, mut all) = (Timeline::of(chain, resolved.run.range()), BTreeMap::new());
    for in_force in timeline.iter().map(|it| it.1) {
        let past = in_force.revision().map(|id| wiring_in(stored, id, chain.cell())).transpose()?;
        let Some(past) = past.flatten().filter(|it| it.shared().next().is_some()) else { continue };
        let own = resolved.writes().filter(|it| timeline.at(it.0) == in_force);
        let shared =
            own.filter(|it| past.is_shared(it.1.controller) && !it.2.had_no_effect(it.1.pdu));
        all.extend(shared.map(|(index, write, _)| (index, Vec::from_iter(span_of(&write)))));
    }
    Ok(all)
}

/// The wiring of a chain's newest revision, for a search that has no plant file.
pub(super) fn newest(stored: &StoredRevisions, chain: &Chain) -> Result<Wiring, Error> {
    let last = chain.range().end.saturating_sub(1);
    let id = Timeline::of(chain, last..last + 1).at(last).revision();
    Ok(id.map(|id| wiring_in(stored, id, chain.cell())).transpose()?.flatten().unwrap_or_default())
}

/// A cell's wiring in a revision, if that is at hand. It is empty unless a device is listed twice.
pub(super) fn wiring_in(
    stored: &StoredRevisions,
    id: RevisionId,
    cell: &str,
) -> Result<Option<Wiring>, Error> {
    let known = || KNOWN.lock().expect("no holder panics");
    if let Some(cells) = known().get(&id) {
        return Ok(Some(cells.get(cell).cloned().unwrap_or_default()));
    }
    let Some(plant) = stored.read(id)?.and_then(|it| it.plant().ok()) else { return Ok(None) };
    let cells = Wiring::all(&plant).filter(|it| it.1.has_twins() || it.1.shared().next().is_some());
    let cells = cells.collect();
    Ok(Some(known().entry(id).or_insert(cells).get(cell).cloned().unwrap_or_default()))
}
