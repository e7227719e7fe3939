//! The plant's revisions that lie beside the chains, in a node's folder or in an archive.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use qgate_config::keys::Tokens;
use qgate_config::revision::{BYTES_MAX, Backing, Revision, RevisionId, Shelf};
use qgate_config::{Plant, PublicKeys};
use qgate_history::{FileName, Storage};

use crate::archive::turn_among;
use crate::error::Error;
use crate::location::Location;
use crate::source::is_node_folder;

/// No cell can have this name.
const ARCHIVE_FOLDER: &str = ".revisions";

/// The revisions in some places.
#[derive(Clone)]
pub struct StoredRevisions(Vec<Arc<dyn Storage>>);

impl StoredRevisions {
    /// Those in `places`. An export has none.
    pub fn of<'a>(places: impl IntoIterator<Item = &'a Location>) -> Self {
        let storage = |place: &Location| match place.path() {
            Some(path) if !path.is_dir() => None,
            Some(path) if is_node_folder(path) => Some(place.storage(Shelf::FOLDER)),
            _ => Some(place.storage(ARCHIVE_FOLDER)),
        };
        Self(places.into_iter().filter_map(storage).collect())
    }

    /// Reads one, if any place has a sound copy.
    pub fn get(&self, id: RevisionId) -> Option<Revision> {
        self.read(id).ok()?
    }

    /// The same, but it is an error if a place that may have it can't be read.
    pub fn read(&self, id: RevisionId) -> Result<Option<Revision>, Error> {
        let mut failure = None;
        for storage in &self.0 {
            let file = storage.open(file_of(id));
            match file.and_then(|it| it.map(|it| it.read(0, BYTES_MAX)).transpose()) {
                Ok(packed) => {
                    let found = packed.and_then(|it| Revision::unpack(it).ok());
                    if let Some(found) = found.filter(|it| it.id() == id) {
                        return Ok(Some(found));
                    }
                }
                Err(error) => failure = Some(error),
            }
        }
        failure.map_or(Ok(None), |error| Err(error.into()))
    }

    /// The keys of `plant` and those of later revisions, with the last revision that added to them.
    pub fn keys_since(&self, plant: &Plant) -> Result<(PublicKeys, Option<Revision>), Error> {
        let failure = OnceCell::new();
        // One in cold storage teaches no key, and a verdict then says that the key is missing.
        let note = |error: Error| (!error.is_cold()).then(|| failure.set(error));
        let found = keys_since(plant, self.ids()?, |id| self.read(id).map_err(note).ok()?);
        failure.into_inner().map_or(found, Err)
    }

    /// Gives `archive` those that it lacks.
    pub(crate) fn copy_to(&self, archive: &Location) -> Result<(), Error> {
        let (own, storage) = (self.ids()?, archive.storage(ARCHIVE_FOLDER));
        let present = if own.is_empty() { Vec::new() } else { storage.list()? };
        let absent = own.into_iter().filter(|&id| !present.contains(&file_of(id)));
        for revision in absent.filter_map(|id| self.read(id).transpose()) {
            let revision = revision?;
            storage.add(file_of(revision.id()), revision.packed())?;
        }
        Ok(())
    }

    /// The files that aren't the revisions that their names say, among so many of each place's, which
    /// hourly runs take in turn. One in cold storage can't be checked.
    pub(crate) fn damaged(&self, count_max: usize) -> Result<Vec<String>, Error> {
        let mut damaged = Vec::new();
        for storage in &self.0 {
            let one = Self(vec![storage.clone()]);
            for id in turn_among(&Vec::from_iter(one.ids()?), count_max) {
                match one.read(id) {
                    Ok(None) => damaged.push(format!("{} in {storage}", file_of(id))),
                    Err(error) if !error.is_cold() => return Err(error),
                    _ => {}
                }
            }
        }
        Ok(damaged)
    }

    /// The names of them all.
    pub fn ids(&self) -> Result<BTreeSet<RevisionId>, Error> {
        let mut ids = BTreeSet::new();
        for storage in &self.0 {
            ids.extend(storage.list()?.into_iter().filter_map(|name| match name {
                FileName::Revision(number, hash) => Some(RevisionId { number, hash }),
                _ => None,
            }));
        }
        Ok(ids)
    }
}

/// The keys of `plant` and those of later revisions, with the last revision that added to them.
///
/// Whoever can forge a chain can put a revision beside it. So one counts only if a line of
/// administrators leads to it from the plant's own key folder.
pub(crate) fn keys_since(
    plant: &Plant,
    ids: BTreeSet<RevisionId>,
    get: impl Fn(RevisionId) -> Option<Revision>,
) -> Result<(PublicKeys, Option<Revision>), Error> {
    let (mut keys, mut teacher) = (PublicKeys::load(plant)?, None);
    let mut tokens = Tokens::load(plant)?;
    let known = Revision::of_key_folder(plant).map_err(|it| Error::Refused(it.to_string()))?;
    let mut last = known.map(|it| it.id());
    for id in ids {
        if last.is_none_or(|last| last.number < id.number)
            && let Some(next) = get(id)
            && next.check(keys.plant_id(), last, &tokens, Backing::Witnessed).is_ok()
        {
            (last, tokens) = (Some(id), next.tokens());
            teacher = keys.learn(&next)?.then_some(next).or(teacher);
        }
    }
    Ok((keys, teacher))
}

fn file_of(RevisionId { number, hash }: RevisionId) -> FileName {
    FileName::Revision(number, hash)
}
