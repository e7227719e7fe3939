//! Searches a plant through its nodes' admin ports, and says so wherever a cell's answer may lack
//! some of what the reader [is owed](super::standing).

use std::collections::BTreeMap;
use std::iter;
use std::sync::{Arc, Mutex, MutexGuard};

use qgate_chain::WallTime;
use qgate_config::keys::Roster;
use qgate_config::revision::{Revision, RevisionId};
use qgate_config::{Cell, Plant};

use super::item::{Gap, Item, Position};
use super::parts::{Choices, gather};
use super::request::{Kinds, Request};
use super::standing::{Account, Candidate, Homes, Nodes, Standing};
use super::{Items, Searcher};
use crate::error::{Error, unknown_name};
use crate::log::FetchRevision;

/// How many nodes beyond a cell's own are asked for a revision.
const STRANGERS_MAX: usize = 12;

/// Searches the chains of a plant, those of removed cells included.
pub struct Remote {
    nodes: Arc<dyn Nodes>,
    homes: Homes,
    only: Option<String>,
    /// Its reader may see only the cells of these halls, if there are any.
    halls: Vec<String>,
    /// The hall of each cell in its plant file.
    listed: BTreeMap<String, Option<String>>,
    /// The revision that its plant is, if that is known.
    own: Option<RevisionId>,
    /// The last revision that it knows of, and that one's cells if it is later than its own.
    latest: Mutex<(Option<RevisionId>, Vec<Cell>)>,
}

impl Remote {
    /// Asks whichever nodes are best.
    pub fn new(plant: &Plant, nodes: Arc<dyn Nodes>) -> Result<Self, Error> {
        let (only, halls, own, latest) = Default::default();
        let listed = plant.cells.iter().map(|it| (it.name.clone(), it.hall.clone())).collect();
        Ok(Self { nodes, homes: Homes::of(plant)?, only, halls, listed, own, latest })
    }

    /// Reads only the copies on `node`, which may also hold cells that the roster lacks.
    pub fn only_on(self, node: &str) -> Self {
        Self { only: Some(node.to_owned()), ..self }
    }

    /// Knows only the cells that are `kept`.
    pub fn only_cells(mut self, kept: impl Fn(&str) -> bool) -> Self {
        self.homes.cells.retain(|cell, _| kept(cell));
        self
    }

    /// Takes no cell of another hall for one that it lacks.
    pub fn only_halls(mut self, halls: impl IntoIterator<Item = String>) -> Self {
        self.halls.extend(halls);
        self
    }

    /// Says which revision its plant is, so that this needn't be fetched to compare their cells.
    pub fn as_of(self, revision: Option<RevisionId>) -> Self {
        Self { own: revision, latest: Mutex::new((revision, Vec::new())), ..self }
    }

    /// Takes in a revision that may be later than its plant, although no node runs it.
    pub fn knowing(self, revision: Option<&Revision>) -> Self {
        revision.into_iter().for_each(|it| self.take_in(it));
        self
    }

    /// Adds to a refusal that the plant has a later revision, if it has. That may have the name
    /// which was asked for.
    pub fn explain(&self, error: Error) -> Error {
        let (Error::Refused(problem) | Error::UnknownCell(problem)) = &error else { return error };
        self.standings(&Vec::from_iter(self.homes.cells.keys().map(String::as_str)));
        let running = self.homes.newest.lock().expect("no holder panics").as_ref().map(|it| it.0);
        let later = running.max(self.latest().0).map(|it| it.number);
        let own = self.own.map(|it| it.number);
        let Some(later) = later.filter(|_| later > own) else { return error };
        let own = own.map_or("a plant file".into(), |it| format!("revision {it}"));
        Error::Refused(format!(
            "{problem}. That goes by {own}, and the plant has revision {later}. Ask again with a \
             current plant file, or on a node that runs that revision"
        ))
    }

    fn latest(&self) -> MutexGuard<'_, (Option<RevisionId>, Vec<Cell>)> {
        self.latest.lock().expect("no holder panics")
    }

    /// Notes the cells of `revision`, if that is the latest so far.
    fn take_in(&self, revision: &Revision) {
        let mut latest = self.latest();
        if Some(revision.id()) > latest.0
            && let Ok(plant) = revision.plant()
        {
            let removed = Roster::of_revision(revision).unwrap_or_default().removed_cells(&plant);
            *latest = (Some(revision.id()), plant.cells.into_iter().chain(removed).collect());
        }
    }

    /// The names of the `picked` cells of any later revision, among those that its reader may see.
    pub(crate) fn later_cells(&self, picked: impl Fn(&Cell) -> bool) -> Vec<String> {
        let newest = self.homes.newest.lock().expect("no holder panics").take();
        // If it can't be had now, the next round tries again.
        if let Some((id, node)) = newest.filter(|it| Some(it.0) > self.latest().0)
            && let Some(revision) = self.nodes.revision(&node, id)
        {
            self.take_in(&revision);
        }
        let latest = self.latest();
        let cells = latest.1.iter().filter(|it| self.wants(it.hall.as_ref()) && picked(it));
        cells.map(|it| it.name.clone()).collect()
    }

    /// Gets revisions from a cell's nodes, or from others, since a new machine has no old ones.
    pub fn revisions(&self) -> FetchRevision {
        let (nodes, homes, all) = (self.nodes.clone(), self.homes.cells.clone(), &self.homes.nodes);
        let step = all.len().div_ceil(STRANGERS_MAX).max(1);
        let (strangers, last) =
            (Vec::from_iter(all.iter().step_by(step).cloned()), Mutex::new(None));
        Box::new(move |cell, id| {
            let mut last = last.lock().expect("no holder panics");
            let awake = homes.get(cell).into_iter().chain([&strangers]).flat_map(|group| {
                let accounts = nodes.accounts(&Vec::from_iter(group.iter().map(String::as_str)));
                accounts.into_iter().filter(|(_, it)| matches!(it, Account::Keeps(_)))
            });
            let mut asked = last.clone().into_iter().chain(awake.map(|(node, _)| node));
            Ok(asked.find_map(|node| nodes.revision(&node, id).inspect(|_| *last = Some(node))))
        })
    }

    fn wants(&self, hall: Option<&String>) -> bool {
        self.halls.is_empty() || hall.is_some_and(|it| self.halls.contains(it))
    }

    /// Where to read each of `cells`, and how much there is.
    pub(crate) fn standings(&self, cells: &[&str]) -> BTreeMap<String, Standing> {
        let mut standings = self.homes.standings(&*self.nodes, cells);
        if let Some(node) = &self.only {
            let only = Candidate { node: node.clone(), is_fit: true, keeps: true };
            standings.values_mut().for_each(|standing| standing.candidates = vec![only.clone()]);
        }
        standings
    }

    pub(crate) fn nodes(&self) -> &dyn Nodes {
        &*self.nodes
    }
}

impl Searcher for Remote {
    fn cells(&self) -> Vec<String> {
        let is_read = |home: &[String]| self.only.as_ref().is_none_or(|node| home.contains(node));
        let cells = self.homes.cells.iter().filter(|(_, home)| is_read(home));
        cells.map(|(cell, _)| cell.clone()).collect()
    }

    fn named_cell(&self, name: &str) -> Result<String, Error> {
        let cells = || self.homes.cells.keys();
        let alike = || cells().find(|cell| cell.eq_ignore_ascii_case(name));
        let known = cells().find(|cell| *cell == name).or_else(alike).cloned();
        known.or_else(|| self.only.as_ref().map(|_| name.to_owned())).ok_or_else(|| {
            let problem = unknown_name("the plant", "cell", name, cells());
            Error::UnknownCell(format!(
                "{problem}. A later revision may have added it. For one that the roster lacks, run `qgate log` \
                 and use --node with a node that held it"
            ))
        })
    }

    fn unknown_cells(&mut self) -> Vec<String> {
        self.later_cells(|cell| {
            !self.homes.cells.contains_key(&cell.name)
                || self.listed.get(&cell.name).is_some_and(|hall| !self.wants(hall.as_ref()))
        })
    }

    fn search(&mut self, request: &Request) -> Result<Items, Error> {
        let standings = self.standings(&Vec::from_iter(request.cells.keys().map(String::as_str)));
        let is_wide = standings.len() > 1;
        let (mut request, mut settled) = (request.clone(), Vec::new());
        let (mut choices, mut doubts) = (BTreeMap::new(), BTreeMap::new());
        let mut retired = Vec::new();
        // Counts go by accounts that may be older than their place.
        let can_diverge = !matches!(request.kinds, Kinds::Tallies { .. });
        for (name, Standing { candidates, owed, owed_tag, ceiling, doubt, is_gone, .. }) in
            standings
        {
            let bounds = request.cells.get_mut(&name).expect("each standing is of such a cell");
            let is_lost = |&len: &u64| can_diverge && len < bounds.read_before();
            let ending = match ceiling.filter(is_lost) {
                Some(len) => Some((Some(Gap::Diverged), len)),
                None if is_gone && (is_wide || candidates.is_empty()) => {
                    let gap = doubt.or((bounds.read_before() > 0).then_some(Gap::Removed));
                    let start = request.times.as_ref().map(|times| times.start);
                    match (gap, self.homes.retired_at(&name), request.last) {
                        (_, Some(at), _) if Some(at) <= start => Some((None, 0)),
                        (Some(gap), Some(at), Some(wanted)) => {
                            retired.push(Retired { cell: name.as_str().into(), gap, at, wanted });
                            Some((None, 0))
                        }
                        _ => Some((gap, 0)),
                    }
                }
                None => None,
            };
            if let Some((gap, len)) = ending {
                let cell = Arc::<str>::from(&*name);
                let end = Position { cell: cell.clone(), len, head: None, is_last: true };
                settled.extend(gap.map(|gap| Ok(Item::Gap(cell, gap))));
                settled.push(Ok(Item::Position(end)));
                request.cells.remove(&name);
            } else {
                (bounds.owed, bounds.owed_tag) = (owed, owed_tag);
                doubts.extend(doubt.map(|gap| (name.clone(), gap)));
                choices.insert(name, Choices::among(candidates));
            }
        }
        // A doubt comes before anything else that is said of its cell.
        let found = gather(&self.nodes, &request, choices, &[]).flat_map(move |item| {
            let cell = item.as_ref().ok().and_then(Item::cell);
            let doubt =
                cell.and_then(|cell| Some(Item::Gap(cell.clone(), doubts.remove(&**cell)?)));
            doubt.map(Ok).into_iter().chain([item])
        });
        Ok(Box::new(settled.into_iter().chain(with_gaps_of(retired, found.fuse()))))
    }
}

/// A cell that can't be read, in a search for the newest matches.
struct Retired {
    cell: Arc<str>,
    gap: Gap,
    /// It has no record from this time on.
    at: WallTime,
    /// With so many more matches of a later time, none of its own would be among the newest.
    wanted: u64,
}

/// Ends `found` with the gaps of those `retired` cells that might have had one of the newest matches.
fn with_gaps_of(
    mut retired: Vec<Retired>,
    mut found: impl Iterator<Item = Result<Item, Error>>,
) -> impl Iterator<Item = Result<Item, Error>> {
    iter::from_fn(move || {
        let item = found.next();
        if let (Some(Ok(Item::Entry(entry))), false) = (&item, retired.is_empty()) {
            let time = entry.record().time();
            retired.retain_mut(|cell| {
                cell.wanted = cell.wanted.saturating_sub(u64::from(Some(cell.at) <= time));
                cell.wanted > 0
            });
        }
        item.or_else(|| retired.pop().map(|Retired { cell, gap, .. }| Ok(Item::Gap(cell, gap))))
    })
}
