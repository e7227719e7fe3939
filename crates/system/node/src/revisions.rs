//! Which revision a node starts on, and what its cells make of one.

use std::path::Path;
use std::sync::Arc;

use qgate_cell::{CellId, CellRevision, Now, RevisionRef, Verdict};
use qgate_chain::{Hash, WallTime, Write};
use qgate_config::revision::{Heading, Revision, RevisionError, RevisionId, Shelf};
use qgate_config::{CellRules, Plant, PlantId};

use crate::loops::Loops;
use crate::setup::Setup;
use crate::{Engine, Error};

/// A revision as one cell's engine sees it.
struct ForCell {
    revision: Arc<Revision>,
    heading: Heading,
    rules: CellRules,
}

/// The newest revision that the node has run, or a later one from the `given` plant's key folder.
pub(crate) fn at_start(given: &Plant, data: &Path) -> Result<Option<Revision>, Error> {
    let shelf = Shelf::of(data);
    let read = |id| {
        let read =
            shelf.get(id).inspect_err(|error| tracing::warn!("skipping a revision: {error}"));
        read.ok().flatten()
    };
    // The store says best what is wrong with another plant's folder.
    let is_ours = |it: &Revision| PlantId::load(given).is_ok_and(|id| id == it.plant_id());
    let Some(kept) = shelf.ids()?.into_iter().rev().find_map(read).filter(is_ours) else {
        return in_key_folder(given, None);
    };
    let later = in_key_folder(given, Some(&kept));
    let later = later.inspect_err(|error| tracing::warn!("ignoring the bundle: {error}"));
    Ok(later.unwrap_or_default().or(Some(kept)))
}

/// The revision that a bundle has brought, unless the one that the node `runs` is as new.
pub(crate) fn in_key_folder(
    given: &Plant,
    runs: Option<&Revision>,
) -> Result<Option<Revision>, Error> {
    let is_news = |it: &Revision| runs.is_none_or(|runs| !runs.covers(&it.id()));
    let Some(brought) = Revision::of_key_folder(given)?.filter(is_news) else { return Ok(None) };
    match runs {
        Some(runs) => brought.check(runs.plant_id(), Some(runs.id()), &runs.tokens())?,
        None if brought.plant_id() != PlantId::load(given)? => Err(RevisionError::Foreign)?,
        // Until it has a revision, a node trusts its key folder in everything.
        None => {}
    }
    Ok(Some(brought))
}

/// Gives a `revision`, whose file is `plant`, to each cell of `setup` by one of the engine's methods.
pub(crate) fn give(
    loops: &Loops,
    setup: &Setup,
    (revision, plant): (&Arc<Revision>, &Arc<Plant>),
    method: fn(&mut Engine, Now, CellId, Box<dyn CellRevision>),
) {
    for cell in setup.plant.cells_of(&setup.name).map(|cell| &cell.name) {
        let (id, rules) = (CellId::of(cell), CellRules::new(plant.clone(), cell));
        let given =
            Box::new(ForCell { revision: revision.clone(), heading: revision.heading(), rules });
        loops.of(cell).with_engine(move |engine, now| method(engine, now, id, given));
    }
}

impl CellRevision for ForCell {
    fn record(&self, time: WallTime) -> qgate_chain::Revision<'_> {
        let Heading { id, by: person, reason, .. } = &self.heading;
        let (hash, parent) = (Hash(id.hash), Hash(self.revision.parent()));
        qgate_chain::Revision { time, number: id.number, hash, parent, person, reason }
    }

    fn follows(&self, RevisionRef { number, hash }: RevisionRef) -> bool {
        self.revision.follows(&RevisionId { number, hash: hash.0 })
    }

    fn judge(&mut self, write: &Write<'_>) -> (&str, Verdict) {
        let ruling = self.rules.judge(write.station.ip(), write.controller, write.unit, write.pdu);
        let verdict = match (ruling.is_allowed, ruling.is_denied()) {
            (true, _) => Verdict::Allowed,
            (false, false) => Verdict::Reported,
            (false, true) => Verdict::Denied,
        };
        (ruling.station, verdict)
    }
}
