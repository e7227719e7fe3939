//! Which revision a node starts on, and which one its key folder offers it.

use std::path::Path;

use qgate_config::revision::{Revision, RevisionError, Shelf};
use qgate_config::{Plant, PlantId};

use crate::Error;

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
