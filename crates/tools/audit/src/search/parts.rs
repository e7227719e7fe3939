//! Shares a search out among nodes. Each cell is searched on one of its nodes, and if that fails or
//! lacks records, on the next from where the first left off.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use super::Items;
use super::item::{Gap, Item, Position};
use super::merge::merge;
use super::request::{Bounds, Kinds, Request};
use super::standing::{Candidate, Nodes};
use crate::error::Error;
use crate::jsonl;

/// A node answers each request on one thread, so its cells are split among up to this many.
const REQUESTS_PER_NODE_MAX: usize = 4;
/// Each request reads the node's whole write-ahead log, which fewer cells than this don't repay.
const CELLS_PER_REQUEST_MIN: usize = 8;
const ITEMS_BUFFERED: usize = 256;

/// What is left to try for one cell.
#[derive(Default)]
pub(super) struct Choices {
    untried: Vec<Candidate>,
    /// The nodes whose copies lack records. The best of them is read if no other has those.
    declined: Vec<(Gap, String)>,
    /// In a search for the newest matches, how many have come.
    found: u64,
    /// The gaps of a block whose end hasn't come. They cover the part that the next node sends too.
    told: Vec<Gap>,
    /// The node that is asked now goes on within that block.
    is_resuming: bool,
}

impl Choices {
    pub(super) fn among(untried: Vec<Candidate>) -> Self {
        Self { untried, ..Self::default() }
    }

    /// The next node, and whether it may decline. Among fit ones, it is that with the least `load`.
    fn next(&mut self, load: impl Fn(&str) -> usize) -> Option<(String, bool)> {
        // A node that gave no account may keep its caller waiting for a minute.
        if !self.declined.is_empty() && !self.untried.iter().any(|it| it.keeps) {
            let lack = |(gap, _): &(Gap, String)| match *gap {
                Gap::Behind { held, owed } => (owed - held, 0),
                Gap::Archived { archived_before: first } | Gap::Pruned { pruned_before: first } => {
                    (0, first)
                }
                _ => (u64::MAX, 0),
            };
            let best = (0..self.declined.len()).min_by_key(|&place| lack(&self.declined[place]))?;
            return Some((self.declined.remove(best).1, false));
        }
        let fit = (0..self.untried.len()).filter(|&place| self.untried[place].is_fit);
        let best = fit.min_by_key(|&place| load(&self.untried[place].node)).unwrap_or(0);
        let node = (best < self.untried.len()).then(|| self.untried.remove(best).node)?;
        Some((node, self.untried.iter().any(|other| other.keeps) || !self.declined.is_empty()))
    }
}

/// Starts a thread for each part of `request`. `failures` says why other nodes were given up.
pub(super) fn gather(
    nodes: &Arc<dyn Nodes>,
    request: &Request,
    mut choices: BTreeMap<String, Choices>,
    failures: &[String],
) -> Items {
    let (mut streams, mut by_node) = (Vec::<Items>::new(), BTreeMap::<_, Vec<_>>::new());
    let mut unanswered = Vec::new();
    for (cell, bounds) in &request.cells {
        let choices = choices.entry(cell.clone()).or_default();
        choices.is_resuming = !choices.told.is_empty();
        // The chain has grown meanwhile, so its newest matches are no longer those that have begun.
        let last = request.last.filter(|_| choices.found == 0);
        let load = |node: &str| by_node.get(&(node.to_owned(), last)).map_or(0, Vec::len);
        match choices.next(load) {
            Some((node, may_decline)) => {
                let bounds = Bounds { may_decline, ..bounds.clone() };
                by_node.entry((node, last)).or_default().push((cell.clone(), bounds));
            }
            None => unanswered.push(cell.clone()),
        }
    }
    if !unanswered.is_empty() {
        let error = Error::Unanswered { cells: unanswered, failures: failures.to_vec() };
        streams.push(Box::new([Err(error)].into_iter()));
    }
    // These are asked again and again, and find little each time.
    let is_routine = request.settled || matches!(request.kinds, Kinds::Tallies { .. });
    let requests_max = if is_routine { 1 } else { REQUESTS_PER_NODE_MAX };
    for ((node, last), cells) in &by_node {
        let per_request = cells.len().div_ceil(requests_max).max(CELLS_PER_REQUEST_MIN);
        for cells in cells.chunks(per_request) {
            let part = Part {
                nodes: Arc::clone(nodes),
                node: node.clone(),
                request: Request { cells: cells.iter().cloned().collect(), ..request.clone() },
                last: *last,
                choices: cells.iter().filter_map(|(cell, _)| choices.remove_entry(cell)).collect(),
                failures: failures.to_vec(),
            };
            let (sender, items) = sync_channel(ITEMS_BUFFERED);
            thread::spawn(move || part.run(&sender));
            streams.push(Box::new(items.into_iter()));
        }
    }
    merge(streams)
}

/// Some cells, and the node that is asked about them.
struct Part {
    nodes: Arc<dyn Nodes>,
    node: String,
    /// What is still to be found.
    request: Request,
    /// How many of the newest matches the node is asked for, unless it goes on from another's.
    last: Option<u64>,
    choices: BTreeMap<String, Choices>,
    failures: Vec<String>,
}

type Sender = SyncSender<Result<Item, Error>>;

impl Part {
    fn run(mut self, sender: &Sender) {
        let asked = self.request.cells.clone();
        if let Err(why) = self.relay(sender) {
            // A node hangs up on a reader that pauses, so one that got anywhere is worth a new try.
            if self.request.cells != asked {
                let again = Candidate { node: self.node.clone(), is_fit: true, keeps: true };
                self.choices.values_mut().for_each(|it| it.untried.push(again.clone()));
            }
            self.failures.push(format!("{}: {why}", self.node));
        }
        // If nobody wants the rest, the first send fails and no other node is asked.
        if sender.send(Ok(Item::Progress)).is_ok() {
            let mut rest = gather(&self.nodes, &self.request, self.choices, &self.failures);
            rest.all(|item| sender.send(item).is_ok());
        }
    }

    fn relay(&mut self, sender: &Sender) -> Result<(), String> {
        let route = if self.request.kinds == Kinds::WritesAndEvents { "feed" } else { "search" };
        let query = Request { last: self.last, ..self.request.clone() }.to_url_query();
        let send = |item| sender.send(Ok(item)).map_err(|error| error.to_string());
        for line in jsonl::read(self.nodes.ask(&self.node, route, &query)?) {
            let line = line.map_err(|error| error.to_string())?;
            match serde_json::from_slice(&line).map_err(|error| error.to_string())? {
                Ok(item) => self.take(item).into_iter().flatten().try_for_each(send)?,
                Err::<_, String>(why) => self.failures.push(format!("{}: {why}", self.node)),
            }
            // The node would go on to the end of its chain.
            if self.request.cells.is_empty() && self.last != self.request.last {
                break;
            }
        }
        Ok(())
    }

    /// Notes how far an item takes the search, and returns what the reader gets for it.
    fn take(&mut self, item: Item) -> [Option<Item>; 2] {
        let Some(cell) = item.cell() else { return [Some(item), None] };
        let is_wanted = self.request.cells.contains_key(&**cell);
        let Some(choices) = self.choices.get_mut(&**cell).filter(|_| is_wanted) else {
            return [None, None];
        };
        let mut end = None;
        match &item {
            Item::Entry(entry) => {
                self.request.resume_at(&entry.position());
                choices.found += 1;
                if self.last.is_none() && self.request.last == Some(choices.found) {
                    self.request.cells.remove(&**cell);
                    end = Some(Item::Position(Position { is_last: true, ..entry.position() }));
                }
            }
            Item::Position(position) if position.is_last => _ = self.request.cells.remove(&**cell),
            Item::Position(position) | Item::Tallies(position, _) => {
                (choices.told, choices.is_resuming) = Default::default();
                self.request.resume_at(position)
            }
            Item::Declined(_, gap) => {
                choices.declined.push((*gap, self.node.clone()));
                return [None, None];
            }
            Item::Gap(_, gap) => {
                let is_alike = |it: &Gap| discriminant(it) == discriminant(gap);
                if choices.is_resuming && gap.is_count() && choices.told.iter().any(is_alike) {
                    return [None, None];
                }
                choices.told.extend(gap.is_count().then_some(*gap));
            }
            Item::Timeline(..) | Item::Progress => {}
        }
        [Some(item), end]
    }
}
