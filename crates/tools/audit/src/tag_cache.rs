//! Keeps lists of tags from one search to the next.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::SystemTime;

use qgate_chain::Hash;
use qgate_config::revision::{Revision, RevisionId};
use qgate_tags::{Hints, Tag, Tags};

use crate::error::{Error, at};
use crate::log::Day;

/// Each has a plant's files, and may have a list of its own.
const DAYS_MAX: usize = 4;

/// The tags that were last read from a file, and those of the last few revisions.
#[derive(Default)]
pub struct TagCache {
    file: Mutex<Option<(Edition, Arc<Tags>)>>,
    past: Mutex<Past>,
}

#[derive(Default)]
struct Past {
    days: VecDeque<(RevisionId, Arc<Day>)>,
    /// Most revisions leave the list as it was, and so share one.
    digests: HashMap<RevisionId, Hash>,
    lists: HashMap<Hash, Weak<Tags>>,
    /// Most share their cells too.
    cells: HashMap<RevisionId, Arc<BTreeSet<String>>>,
}

/// A file's path, length and time of change.
type Edition = (PathBuf, u64, SystemTime);

impl TagCache {
    /// The tags in the file at `path`. Callers wait for each other, so that one reads for all.
    pub fn load(&self, path: &Path) -> Result<Arc<Tags>, Error> {
        let mut kept = self.file.lock().expect("no holder panics");
        let found = path.metadata().and_then(|it| Ok((path.to_owned(), it.len(), it.modified()?)));
        let edition = found.map_err(at(path.display()))?;
        if let Some((_, tags)) = kept.as_ref().filter(|(known, _)| *known == edition) {
            return Ok(Arc::clone(tags));
        }
        let tags = Arc::new(Tags::load(path)?);
        *kept = Some((edition, Arc::clone(&tags)));
        Ok(tags)
    }

    /// The list of a revision, if that needs no fetching.
    pub(crate) fn kept_tags(&self, id: RevisionId) -> Option<Arc<Tags>> {
        let past = self.past();
        past.lists.get(past.digests.get(&id)?)?.upgrade()
    }

    /// The cells that a revision lists.
    pub(crate) fn cells(
        &self,
        id: RevisionId,
        fetch: impl FnOnce(RevisionId) -> Result<Option<Revision>, Error>,
    ) -> Result<Option<Arc<BTreeSet<String>>>, Error> {
        if let Some(cells) = self.past().cells.get(&id) {
            return Ok(Some(cells.clone()));
        }
        let Some(plant) = fetch(id)?.and_then(|it| it.plant().ok()) else { return Ok(None) };
        let (cells, mut past) =
            (BTreeSet::from_iter(plant.cells.into_iter().map(|it| it.name)), self.past());
        let cells = past.cells.values().find(|it| ***it == cells).cloned().unwrap_or(cells.into());
        past.cells.insert(id, cells.clone());
        Ok(Some(cells))
    }

    pub(crate) fn day(
        &self,
        id: RevisionId,
        fetch: impl FnOnce(RevisionId) -> Result<Option<Revision>, Error>,
    ) -> Result<Option<Arc<Day>>, Error> {
        if let Some((_, day)) = self.past().days.iter().find(|(known, _)| *known == id) {
            return Ok(Some(day.clone()));
        }
        Ok(fetch(id)?.and_then(|revision| self.keep(id, revision)))
    }

    fn keep(&self, id: RevisionId, revision: Revision) -> Option<Arc<Day>> {
        let list = revision.files().tag_list().ok()?;
        let (digest, mut past) = (Hash::ZERO.link(list.unwrap_or_default()), self.past());
        let tags = match (past.lists.get(&digest).and_then(Weak::upgrade), list) {
            (Some(tags), _) => tags,
            (None, Some(list)) => Tags::parse(list, Path::new(""), &Hints::default()).ok()?.into(),
            (None, None) => Arc::default(),
        };
        past.digests.insert(id, digest);
        past.lists.insert(digest, Arc::downgrade(&tags));
        let day = Arc::new(Day::new(tags, Some(revision)));
        past.days.truncate(DAYS_MAX - 1);
        past.days.push_front((id, day.clone()));
        Some(day)
    }

    fn past(&self) -> MutexGuard<'_, Past> {
        self.past.lock().expect("no holder panics")
    }
}

/// About how much memory a list takes.
pub(crate) fn bytes_of(tags: &Tags) -> usize {
    tags.iter().count() * 2 * size_of::<Tag>()
}
