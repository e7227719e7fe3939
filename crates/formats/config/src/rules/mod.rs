//! The station rules, and the limits of the list of tags. `docs/station-rules.md` is the manual.
//!
//! [`Rules`] sorts them once, away from the event loops. A [`Grant`] picks out the few groups that
//! concern one host at one controller, and judges its requests.

mod advice;
mod breaches;
mod cell_rules;
mod changes;
mod check;
mod draft;
mod effect;
mod grant;
mod layouts;
mod lifted;
mod narrowing;
mod rights;
mod rule;
mod seen;
mod span_index;
mod trial;
mod twins;
mod value_limits;

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;

pub use cell_rules::{CellRules, Ruling};
pub use draft::{Draft, READER_NOTE_INTERVAL};
pub use grant::{Attempt, Grant, Refusal};
use qgate_tags::{Hints, TagError, Tags};
pub use rule::Rule;
pub(crate) use rule::parse_addresses;
pub use trial::Trial;

use self::grant::StationGrant;
use self::layouts::Layouts;
use self::rights::{Rights, RuleList};
use self::rule::{Subject, Target};
use self::value_limits::ValueLimits;
use crate::check::Mistake;
use crate::{Caller, Cell, Plant, PlantError, Station};

/// A plant's rules with its list of tags, ready to judge requests.
#[derive(Debug)]
pub struct Rules {
    plant: Arc<Plant>,
    tags: Arc<Tags>,
    tags_text: String,
    /// In the plant's order.
    stations: Vec<StationRules>,
    /// By each cell's name, its position and the layout of each of its controllers.
    cells: HashMap<String, (usize, Vec<usize>)>,
    /// Those of the list of tags, by layout.
    limits: Vec<Arc<ValueLimits>>,
    unlimited: Rights,
}

/// Why a plant's rules and its list of tags can't be enforced.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct RulesError {
    message: String,
    /// The same with its place, if that is in the plant file.
    mistake: Option<Mistake>,
}

#[derive(Debug)]
struct StationRules {
    write: RuleList,
    read: Option<RuleList>,
}

/// A controller, as the rules know it.
struct Place {
    targets: Vec<Target>,
    layout: Option<usize>,
}

impl Rules {
    /// Reads the list of tags that `plant` names.
    pub fn load(plant: impl Into<Arc<Plant>>) -> Result<Self, RulesError> {
        let plant = plant.into();
        let tags = plant.tags.as_deref().map(Tags::read_file).transpose()?;
        Self::new(plant, tags.as_deref())
    }

    /// Reads the plant file at `path` too, and so can give the line of a wrong rule.
    pub fn load_file(path: &Path) -> Result<Self, RulesError> {
        let rules = Self::load(Plant::load(path)?).map_err(|error| error.in_file(path))?;
        rules.check_understood().map(|()| rules)
    }

    /// Takes the file of the list of tags, if the plant has one. A list with mistakes counts as
    /// empty if nothing rests on it, since names for the log are no reason to stop a cell.
    pub fn new(plant: impl Into<Arc<Plant>>, tags: Option<&[u8]>) -> Result<Self, RulesError> {
        let plant = plant.into();
        let path = plant.tags.as_deref().unwrap_or(Path::new("tags"));
        let tags_text = tags.map(qgate_text::decode).unwrap_or_default();
        let tags = match tags.map(|bytes| Tags::parse(bytes, path, &Hints::default())) {
            Some(Err(error)) if error.may_have_limits || names_tags(&plant) => Err(error)?,
            Some(Err(_)) | None => Tags::default(),
            Some(Ok(tags)) => tags,
        };
        let mut layouts = Layouts::new(&plant, &tags);
        let used = HashSet::<u64>::from_iter(layouts.lines());
        if let Some(tag) = tags.iter().find(|it| it.limit.is_some() && !used.contains(&it.line)) {
            let message = format!(
                "{}, line {}: the plant has no such controller, so this limit would not hold: \
                 {tag}; correct its cell and controller, or remove the row",
                path.display(),
                tag.line
            );
            return Err(RulesError { message, mistake: None });
        }
        let mut stations = Vec::new();
        for (number, Station { write, read, .. }) in plant.stations.iter().enumerate() {
            let mut list = |key, rules: &[Rule]| {
                RuleList::new(rules, &mut layouts).map_err(|(position, why)| {
                    let mistake = check::mistake((number, key, position), &rules[position], &why);
                    let message =
                        format!("station {}: {}", plant.stations[number].name, mistake.message);
                    RulesError { message, mistake: Some(mistake) }
                })
            };
            let write = list("write", write)?;
            let read = read.as_deref().map(|rules| list("read", rules)).transpose()?;
            stations.push(StationRules { write, read });
        }
        let limits = layouts.limits().map(Arc::new).collect();
        let names = plant.cells.iter().map(|cell| cell.name.clone());
        let cells = names.zip(layouts.places.into_iter().enumerate()).collect();
        let (tags, unlimited) = (Arc::new(tags), Rights::unlimited());
        Ok(Self { plant, tags, tags_text, stations, cells, limits, unlimited })
    }

    /// Checks that each limit is sure to hold as it was meant. Files must pass this before they are
    /// signed or run unsigned.
    pub fn check_understood(&self) -> Result<(), RulesError> {
        match self.tags.doubts() {
            Some(it) if it.may_have_limits || names_tags(&self.plant) => Err(it.clone().into()),
            _ => self
                .check_twins()
                .and(self.check_no_limit_is_lifted())
                .map_err(|message| RulesError { message, mistake: None }),
        }
    }

    /// The plant that they are of.
    pub fn plant(&self) -> &Arc<Plant> {
        &self.plant
    }

    /// Its tags.
    pub fn tags(&self) -> &Arc<Tags> {
        &self.tags
    }

    /// The list of tags as it was read.
    pub fn tags_text(&self) -> &str {
        &self.tags_text
    }

    /// Whether any verdict may depend on the list of tags.
    pub fn rest_on_tags(&self) -> bool {
        let has_bounds =
            self.plant.stations.iter().flat_map(|it| &it.write).any(|it| it.bounds.is_some());
        names_tags(&self.plant)
            || self.limits.iter().any(|it| !it.is_empty() || has_bounds && !it.separate.is_empty())
    }

    /// What `caller` may do at a controller: all that any of its stations may. A controller that the
    /// plant file lacks comes under the rules for all controllers.
    pub fn grant<'a>(
        &self,
        caller: impl Into<Caller<&'a str>>,
        cell: &str,
        controller: &str,
    ) -> Grant {
        let (caller, place) = (caller.into(), self.place(cell, controller));
        let own = self.plant.stations.iter().enumerate().filter(|(_, it)| it.has(caller));
        let own = own.map(|(number, _)| self.station_grant(number, &place));
        let anyone = self.stations.is_empty().then(|| self.open_grant());
        Grant::new(own.chain(anyone).collect(), place.layout.map(|it| self.limits[it].clone()))
    }

    fn cell(&self, name: &str) -> Option<&Cell> {
        self.cells.get(name).map(|&(position, _)| &self.plant.cells[position])
    }

    fn place(&self, cell: &str, controller: &str) -> Place {
        let hall = self.cell(cell).and_then(|it| it.hall.as_deref());
        let layout = self.cells.get(cell).and_then(|(position, layouts)| {
            let controllers = &self.plant.cells[*position].controllers;
            Some(layouts[controllers.iter().position(|it| it.name == controller)?])
        });
        let targets = (!self.stations.is_empty()).then(|| Target::all_of(cell, hall, controller));
        Place { targets: targets.unwrap_or_default(), layout }
    }

    fn station_grant(&self, number: usize, Place { targets, layout }: &Place) -> StationGrant {
        let StationRules { write, read } = &self.stations[number];
        StationGrant {
            write: write.at(targets, *layout),
            read: read
                .as_ref()
                .map_or_else(|| self.unlimited.clone(), |it| it.at(targets, *layout)),
            until_us: self.plant.stations[number].until_us(),
        }
    }

    /// What every host has in a plant without stations.
    fn open_grant(&self) -> StationGrant {
        StationGrant {
            write: self.unlimited.clone(),
            read: self.unlimited.clone(),
            until_us: i64::MAX,
        }
    }
}

impl Default for Rules {
    /// Rules that allow everything.
    fn default() -> Self {
        Self::new(Plant::default(), None).expect("there is nothing to be wrong")
    }
}

impl RulesError {
    /// Adds the line of a wrong rule, given the plant file that it was read from.
    pub fn in_file(self, path: &Path) -> Self {
        let located = self.mistake.as_ref().and_then(|it| PlantError::locate(path, it));
        located.map_or(self, |error| Self { message: error.to_string(), mistake: None })
    }
}

impl From<TagError> for RulesError {
    fn from(error: TagError) -> Self {
        Self { message: error.to_string(), mistake: None }
    }
}

impl From<PlantError> for RulesError {
    fn from(error: PlantError) -> Self {
        Self { message: error.to_string(), mistake: None }
    }
}

fn names_tags(plant: &Plant) -> bool {
    let mut rules = plant.stations.iter().flat_map(Station::lists).flat_map(|(_, rules)| rules);
    rules.any(|rule| matches!(rule.subject, Subject::Tag(_)))
}
