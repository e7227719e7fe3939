//! The names that a plant gives to things which its chains know only by number.

use std::collections::HashMap;
use std::collections::hash_map::Entry as Slot;
use std::sync::{Arc, OnceLock};

use qgate_chain::Write;
use qgate_config::Plant;
use qgate_config::revision::{Revision, RevisionId};
use qgate_tags::Tags;

use super::limits::DayRules;
use crate::TagCache;
use crate::error::Error;
use crate::search::{Entry, InForce, Room};
use crate::state::Wiring;
use crate::tag_cache::bytes_of;

/// A search keeps no more days than this.
const DAYS_MAX: usize = 8;

/// Finds a revision that the chain of this cell names. It fails if a place that may have it
/// can't be read.
pub type FetchRevision =
    Box<dyn Fn(&str, RevisionId) -> Result<Option<Revision>, Error> + Send + Sync>;

/// What a reader knows of the plant.
#[derive(Default)]
pub struct Labels<'a> {
    /// Knows which stations and controllers there are.
    pub plant: Option<&'a Plant>,
    /// Names the registers and coils of a chain without revisions.
    pub tags: Arc<Tags>,
    /// Gives the lists of the others. Without it, those have [`Self::tags`] too.
    pub past: Option<(&'a FetchRevision, &'a TagCache)>,
}

/// The plant as it was when a record was logged.
#[derive(Default)]
pub struct Day {
    /// Its list of tags.
    pub tags: Arc<Tags>,
    /// Its files, unless the reader's own stand in for them.
    pub revision: Option<Revision>,
    rules: DayRules,
    wirings: OnceLock<HashMap<String, Wiring>>,
}

/// The days that one round of a search has met, or has looked for in vain.
#[derive(Default)]
pub(crate) struct Days {
    known: HashMap<InForce, Option<Arc<Day>>>,
    blank: Day,
}

impl<'a> Labels<'a> {
    /// A plant's stations, and the tags that its file points to.
    pub fn of(plant: &'a Plant) -> Result<Self, Error> {
        let tags = plant.tags.as_deref().map(Tags::load).transpose()?.unwrap_or_default();
        Ok(Self { plant: Some(plant), tags: Arc::new(tags), past: None })
    }

    pub(crate) fn tags_under(
        &self,
        cell: &str,
        in_force: InForce,
    ) -> Result<Option<Arc<Tags>>, Error> {
        match self.past.zip(in_force.revision()).and_then(|((_, it), id)| it.kept_tags(id)) {
            Some(kept) => Ok(Some(kept)),
            None => Ok(self.day(cell, in_force)?.map(|it| it.tags.clone())),
        }
    }

    /// Today's files stand in for a revision that can't be had.
    pub(crate) fn wiring_under(&self, cell: &str, in_force: InForce) -> Result<Wiring, Error> {
        let today = Wiring::of(self.plant, cell);
        let Some(day) = self.day(cell, in_force)? else { return Ok(today.guessed()) };
        Ok(day.wirings().get(cell).map(|it| it.clone().with_gateways_of(&today)).unwrap_or(today))
    }

    /// Whether a revision is known not to list the cell.
    pub(crate) fn lacks_cell(&self, cell: &str, in_force: InForce) -> Result<bool, Error> {
        let (Some((fetch, cache)), InForce::Revision(id)) = (self.past, in_force) else {
            return Ok(false);
        };
        Ok(cache.cells(id, |id| fetch(cell, id))?.is_some_and(|it| !it.contains(cell)))
    }

    fn day(&self, cell: &str, in_force: InForce) -> Result<Option<Arc<Day>>, Error> {
        match (self.past.filter(|_| in_force != InForce::Files), in_force.revision()) {
            (Some((fetch, cache)), Some(id)) => cache.day(id, |id| fetch(cell, id)),
            (Some(_), None) => Ok(None),
            (None, _) => Ok(Some(Arc::new(Day::new(self.tags.clone(), None)))),
        }
    }
}

impl Day {
    pub(crate) fn new(tags: Arc<Tags>, revision: Option<Revision>) -> Self {
        Self { tags, revision, ..Self::default() }
    }

    /// Those of its revision, by cell.
    fn wirings(&self) -> &HashMap<String, Wiring> {
        self.wirings.get_or_init(|| {
            let plant = self.revision.as_ref().and_then(|it| it.plant().ok());
            plant.iter().flat_map(Wiring::all).collect()
        })
    }

    /// The limit that a refused or reported write broke, in words.
    pub(super) fn breach(&self, entry: &Entry, write: &Write<'_>) -> Option<String> {
        self.rules.breach(entry, write, self.revision.is_some())
    }
}

impl Days {
    /// Whether the day of `entry` can be loaded beside the others. If not, those must be cleared.
    pub(crate) fn make_room(&mut self, entry: &Entry, room: &mut Room) -> bool {
        let largest = || self.known.values().flatten().map(|it| bytes_of(&it.tags)).max();
        self.known.contains_key(&entry.in_force)
            || self.known.values().flatten().count() < DAYS_MAX && room.grow(largest().unwrap_or(0))
    }

    /// Gets the day of a write, which may take a request to a node, and says whether it could.
    pub(crate) fn load(&mut self, entry: &Entry, labels: &Labels<'_>) -> Result<bool, Error> {
        let day = match self.known.entry(entry.in_force) {
            Slot::Occupied(known) => known.into_mut(),
            Slot::Vacant(free) => free.insert(labels.day(&entry.cell, entry.in_force)?),
        };
        let day = day.as_ref();
        Ok(day.inspect(|day| day.rules.load(entry, day.revision.as_ref(), labels.plant)).is_some())
    }

    /// One that couldn't be had has no tags.
    pub(crate) fn of(&self, entry: &Entry) -> &Day {
        self.known.get(&entry.in_force).and_then(Option::as_deref).unwrap_or(&self.blank)
    }

    /// Makes room, once no line needs them.
    pub(crate) fn trim(&mut self) {
        if self.known.len() > DAYS_MAX {
            self.clear();
        }
    }

    pub(crate) fn clear(&mut self) {
        self.known.retain(|_, day| day.is_none());
    }
}
