//! A search knows a cell's devices by today's plant file, but one may have had a second name earlier.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;

use qgate_config::revision::RevisionId;

use crate::error::Error;
use crate::revisions::StoredRevisions;
use crate::state::Wiring;

/// The few cells of each revision with a device that is listed twice. A feed asks in each round.
static KNOWN: Mutex<BTreeMap<RevisionId, HashMap<String, Wiring>>> = Mutex::new(BTreeMap::new());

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
