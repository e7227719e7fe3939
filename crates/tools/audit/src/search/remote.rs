//! Searches a plant through its nodes' admin ports. Each cell is searched on one of its nodes, and
//! if that fails, on the next from where the first left off.

use std::collections::BTreeMap;
use std::io::Read;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use qgate_config::Plant;

use super::item::{Gap, Item};
use super::merge::merge;
use super::request::{Kinds, Request};
use super::{Items, Searcher};
use crate::error::{Error, unknown_name};
use crate::jsonl;

/// A node answers each request on one thread, so its cells are split among up to this many.
const REQUESTS_PER_NODE_MAX: usize = 4;
/// Each request reads the node's whole write-ahead log, which fewer cells than this don't repay.
const CELLS_PER_REQUEST_MIN: usize = 8;
const ITEMS_BUFFERED: usize = 256;

/// How a plant's nodes are reached.
pub trait Nodes: Send + Sync {
    /// The replicas of each of `cells`, best first.
    fn replicas(&self, cells: &[&str]) -> BTreeMap<String, Vec<Replica>>;

    /// Reads `node`'s answer to a query of one of its audit routes, or says why there is none.
    fn ask(&self, node: &str, route: &str, query: &str) -> Result<Box<dyn Read + Send>, String>;
}

/// One node's copy of a cell's chain.
#[derive(Clone, Debug)]
pub struct Replica {
    /// The node's name.
    pub node: String,
    /// Whether the node is part of a quorum, and so has all but the last moment's records.
    pub is_current: bool,
}

/// Searches the chains of a plant.
pub struct Remote {
    nodes: Arc<dyn Nodes>,
    cells: Vec<String>,
    only: Option<String>,
}

/// The replicas of each cell that haven't been tried.
type Untried = BTreeMap<String, Vec<Replica>>;

impl Remote {
    /// Asks whichever nodes are best.
    pub fn new(plant: &Plant, nodes: Arc<dyn Nodes>) -> Self {
        let cells = plant.cells.iter().map(|cell| cell.name.clone()).collect();
        Self { nodes, cells, only: None }
    }

    /// Asks `node` alone, which may also hold cells that the plant file no longer has.
    pub fn of_node(plant: &Plant, nodes: Arc<dyn Nodes>, node: &str) -> Self {
        let cells = plant.cells_of(node).map(|cell| cell.name.clone()).collect();
        Self { nodes, cells, only: Some(node.to_owned()) }
    }

    /// The replicas to try for each of `cells`, best first.
    pub(crate) fn replicas(&self, cells: &[&str]) -> Untried {
        let mut replicas = self.nodes.replicas(cells);
        if let Some(node) = &self.only {
            for &cell in cells {
                let replicas = replicas.entry(cell.to_owned()).or_default();
                let is_current = replicas.iter().all(|r| r.node != *node || r.is_current);
                *replicas = vec![Replica { node: node.clone(), is_current }];
            }
        }
        replicas
    }

    pub(crate) fn nodes(&self) -> &dyn Nodes {
        &*self.nodes
    }
}

impl Searcher for Remote {
    fn cells(&self) -> Vec<String> {
        self.cells.clone()
    }

    fn named_cell(&self, name: &str) -> Result<String, Error> {
        let known = self.cells.iter().find(|cell| cell.eq_ignore_ascii_case(name)).cloned();
        known.or_else(|| self.only.as_ref().map(|_| name.to_owned())).ok_or_else(|| {
            let problem = unknown_name("the plant file", "cell", name, &self.cells);
            Error::UnknownCell(format!(
                "{problem}. For a former one, use --node with a node that held it"
            ))
        })
    }

    fn search(&mut self, request: &Request) -> Result<Items, Error> {
        let cells = Vec::from_iter(request.cells.keys().map(String::as_str));
        Ok(gather(&self.nodes, request, self.replicas(&cells), &[]))
    }
}

/// Starts a thread for each part of `request`. `failures` says why other replicas were given up.
fn gather(
    nodes: &Arc<dyn Nodes>,
    request: &Request,
    mut untried: Untried,
    failures: &[String],
) -> Items {
    let (mut streams, mut by_node) = (Vec::<Items>::new(), BTreeMap::<String, Vec<_>>::new());
    let mut unanswered = Vec::new();
    for cell in request.cells.keys() {
        let replicas = untried.entry(cell.clone()).or_default();
        let load = |replica: &Replica| by_node.get(&replica.node).map_or(0, Vec::len);
        let current = (0..replicas.len()).filter(|&place| replicas[place].is_current);
        let best = current.min_by_key(|&place| load(&replicas[place]));
        match best.or((!replicas.is_empty()).then_some(0)).map(|place| replicas.remove(place)) {
            Some(Replica { node, is_current }) => {
                by_node.entry(node).or_default().push((cell, is_current));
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
    for (node, cells) in &by_node {
        let per_request = cells.len().div_ceil(requests_max).max(CELLS_PER_REQUEST_MIN);
        for cells in cells.chunks(per_request) {
            let names = || cells.iter().map(|&(cell, _)| cell);
            let bounds = names().map(|cell| (cell.clone(), request.cells[cell].clone()));
            let part = Part {
                nodes: Arc::clone(nodes),
                node: node.clone(),
                request: Request { cells: bounds.collect(), ..request.clone() },
                stale: cells.iter().filter(|(_, current)| !current).map(|c| c.0.clone()).collect(),
                untried: names().filter_map(|cell| untried.remove_entry(cell)).collect(),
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
    /// The cells in which the node isn't part of a quorum.
    stale: Vec<String>,
    untried: Untried,
    failures: Vec<String>,
}

type Sender = SyncSender<Result<Item, Error>>;

impl Part {
    fn run(mut self, sender: &Sender) {
        let asked = self.request.cells.clone();
        if let Err(why) = self.relay(sender) {
            // A node hangs up on a reader that pauses, so one that got anywhere is worth a new try.
            if self.request.cells != asked {
                for (cell, untried) in &mut self.untried {
                    let is_current = !self.stale.contains(cell);
                    untried.push(Replica { node: self.node.clone(), is_current });
                }
            }
            self.failures.push(format!("{}: {why}", self.node));
        }
        // If nobody wants the rest, the first send fails and no other node is asked.
        if sender.send(Ok(Item::Progress)).is_ok() {
            let mut rest = gather(&self.nodes, &self.request, self.untried, &self.failures);
            rest.all(|item| sender.send(item).is_ok());
        }
    }

    fn relay(&mut self, sender: &Sender) -> Result<(), String> {
        let route = if self.request.kinds == Kinds::WritesAndEvents { "feed" } else { "search" };
        let answer = self.nodes.ask(&self.node, route, &self.request.to_url_query())?;
        let send = |item| sender.send(Ok(item)).map_err(|error| error.to_string());
        for line in jsonl::read(answer) {
            let line = line.map_err(|error| error.to_string())?;
            let item = match serde_json::from_slice(&line).map_err(|error| error.to_string())? {
                Ok(item) => item,
                Err::<_, String>(why) => {
                    self.failures.push(format!("{}: {why}", self.node));
                    continue;
                }
            };
            match &item {
                Item::Entry(entry) => self.request.resume_at(&entry.position()),
                Item::Position(position) if position.is_last => {
                    self.request.cells.remove(&*position.cell);
                    if self.stale.iter().any(|cell| **cell == *position.cell) {
                        send(Item::Gap(position.cell.clone(), Gap::NoQuorum))?;
                    }
                }
                Item::Position(position) | Item::Tallies(position, _) => {
                    self.request.resume_at(position)
                }
                Item::Gap(..) | Item::Progress => {}
            }
            send(item)?;
        }
        Ok(())
    }
}
