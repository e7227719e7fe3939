//! What the nodes say that they run. A node that can't be asked may run anything.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::ErrorKind;
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{bail, ensure};
use qgate_admin::{CellSnapshot, Client, ClientError, Reports, Snapshot};
use qgate_config::keys::{Device, Roster};
use qgate_config::{Address, Plant};

/// How often a node is asked that is busy or paused, when its answer is needed.
const TRIES: usize = 5;
const CONNECT_TIME_MAX: Duration = Duration::from_millis(1500);
const UNLISTED: &str = "the file no longer lists it, but it still runs";

/// Makes the client that asks.
pub(super) type Connect = fn(&Plant) -> Result<Client, ClientError>;

/// One answer for each node that has a key. No other can have run.
pub(super) struct Survey {
    answers: BTreeMap<String, Answer>,
    /// Each with the nodes that have it.
    rosters: Vec<(Vec<String>, Roster)>,
}

enum Answer {
    Running(Box<Snapshot>),
    /// Its machine refuses connections, and no peer hears it.
    Stopped,
    Unknown(String),
}

impl Survey {
    /// Asks each node once.
    pub(super) fn quick(plant: &Plant, connect: Connect) -> Self {
        Self::with_tries(plant, connect, 1)
    }

    /// Gives a slow node more time.
    pub(super) fn patient(plant: &Plant, connect: Connect) -> Self {
        Self::with_tries(plant, connect, TRIES)
    }

    fn with_tries(plant: &Plant, connect: Connect, tries: usize) -> Self {
        let plant = super::with_keyed_nodes(plant);
        let client = match connect(&plant) {
            Ok(client) => client,
            Err(error) => {
                let unknown = |name: &String| (name.clone(), Answer::Unknown(error.to_string()));
                let answers = plant.nodes.iter().map(|node| unknown(&node.name)).collect();
                return Self { answers, rosters: Vec::new() };
            }
        };
        let mut reports = client.reports();
        for _ in 1..tries {
            if reports.values().any(|it| matches!(it, Err(ClientError::Silent))) {
                reports.extend(client.reports().into_iter().filter(|(_, it)| it.is_ok()));
            }
        }
        let links = reports.values().flatten().flat_map(|report| &report.snapshot.peers);
        let heard = Vec::from_iter(links.filter(|it| it.connected).map(|it| it.name.clone()));
        let rosters = rosters(&client, &reports);
        let answers = reports.into_iter().map(|(node, report)| {
            let answer = match report {
                Ok(report) => Answer::Running(Box::new(report.snapshot)),
                Err(ClientError::Unreachable(cause))
                    if cause.kind() == ErrorKind::ConnectionRefused && !heard.contains(&node) =>
                {
                    Answer::Stopped
                }
                Err(error) => Answer::Unknown(error.to_string()),
            };
            (node, answer)
        });
        Self { answers: answers.collect(), rosters }
    }

    /// The nodes that answered.
    pub(super) fn running(&self) -> impl Iterator<Item = &Snapshot> {
        self.answers.values().filter_map(|answer| match answer {
            Answer::Running(snapshot) => Some(&**snapshot),
            _ => None,
        })
    }

    /// Has `roster` take in where the nodes know the cells to be, and which have run.
    pub(super) fn teach(&self, roster: &mut Roster) {
        for (nodes, theirs) in &self.rosters {
            roster.learn_from(theirs.clone());
            nodes.iter().for_each(|node| roster.hear(node, theirs));
        }
        let cells = self.running().flat_map(|node| node.cells.iter().chain(&node.removed_cells));
        // A term is no evidence, since a damaged log raises that of every cell.
        let started = cells.filter(|it| it.status.len > 0);
        started.for_each(|cell| roster.note_run(&cell.name));
    }

    /// Whether some node with records and a revision has never heard of `cell`, and none has.
    pub(super) fn shows_new(&self, cell: &str) -> bool {
        let has_records = |node: &Snapshot| {
            node.cells.iter().chain(&node.removed_cells).any(|it| it.status.len > 0)
        };
        let is_asked = |node: &Snapshot| self.rosters.iter().any(|it| it.0.contains(&node.name));
        self.rosters.iter().all(|(_, roster)| roster.members(cell).is_none())
            && self.running().any(|it| it.revision.is_some() && has_records(it) && is_asked(it))
    }

    /// Fails if enough of a cell's `nodes` to run it couldn't be asked.
    pub(super) fn require_quorum(
        &self,
        plant: &Plant,
        roster: &Roster,
        cell: &str,
        nodes: &[String; 3],
    ) -> anyhow::Result<()> {
        let mut unknown = nodes.iter().filter_map(|node| match self.answers.get(node) {
            Some(Answer::Unknown(why)) => Some((node, &**why)),
            Some(_) => None,
            None => still_listens(plant, roster, node).then_some((node, UNLISTED)),
        });
        let Some((node, why)) = unknown.nth(1) else { return Ok(()) };
        bail!(
            "{node} may be running cell {cell}, but can't be asked ({why}); resume it or stop it, \
             and see that this computer reaches it. If no node of the plant has ever been started, \
             delete the key folder instead"
        )
    }

    /// Fails if a node has a device in a cell from which `plant` takes it for another, which
    /// doesn't have it yet.
    pub(super) fn require_unguarded(&self, plant: &Plant) -> anyhow::Result<()> {
        let mut owners = HashMap::<_, Vec<_>>::new();
        for cell in &plant.cells {
            for controller in &cell.controllers {
                owners.entry(controller.address.canonical()).or_default().push(&cell.name);
            }
        }
        let cells = self.running().flat_map(|node| &node.cells);
        let guarded: HashSet<_> = cells
            .flat_map(|cell| cell.controllers.iter().map(|it| (&cell.name, it.address.as_ref())))
            .collect();
        for node in self.running() {
            for CellSnapshot { name: cell, controllers, .. } in &node.cells {
                for address in controllers.iter().filter_map(|it| it.address.as_ref()) {
                    let owners = owners.get(address).map_or(&[][..], Vec::as_slice);
                    let has_it = |owner: &&String| guarded.contains(&(*owner, Some(address)));
                    ensure!(
                        owners.contains(&cell) || owners.iter().all(has_it),
                        "{} still guards the device at {address} in cell {cell}; apply a \
                         plant file that lacks the device before giving that to another cell",
                        node.name
                    );
                }
            }
        }
        Ok(())
    }

    /// Fails unless all nodes of the old cell of `device` have answered. One that is stopped would
    /// guard it again if it started on an old file.
    pub(super) fn require_answers(
        &self,
        plant: &Plant,
        roster: &Roster,
        Device { address, cell, .. }: &Device,
    ) -> anyhow::Result<()> {
        for node in roster.members(cell).into_iter().flatten() {
            let why = match self.answers.get(node) {
                Some(Answer::Running(_)) => continue,
                Some(Answer::Stopped) => "it is stopped",
                Some(Answer::Unknown(why)) => why,
                None if still_listens(plant, roster, node) => UNLISTED,
                None => continue,
            };
            bail!(
                "{node} may still guard the device at {address} in cell {cell}, and can't be asked \
                 ({why}); have it run on a plant file that lacks the device. If it's gone for good, \
                 stop it and take it out of the file, and if {cell} has never run, use --forget {cell}"
            );
        }
        Ok(())
    }
}

/// Fetches each different roster once. Those of 1,140 nodes would take some 200 MB.
fn rosters(client: &Client, reports: &Reports) -> Vec<(Vec<String>, Roster)> {
    let (mut alike, mut rosters) = (BTreeMap::<&str, Vec<String>>::new(), Vec::new());
    for (node, report) in reports {
        let Ok(report) = report else { continue };
        let digest = report.snapshot.roster_digest.as_ref().unwrap_or(node);
        alike.entry(digest).or_default().push(node.clone());
    }
    let mut groups = Vec::from_iter(alike.into_values());
    for _ in 0..TRIES {
        let mut answers = client.rosters(groups.iter().map(|nodes| &*nodes[0]));
        for nodes in &mut groups {
            match answers.remove(&nodes[0]) {
                Some(Ok(roster)) => rosters.push((std::mem::take(nodes), roster)),
                _ => _ = nodes.swap_remove(0),
            }
        }
        groups.retain(|nodes| !nodes.is_empty());
    }
    rosters
}

/// Whether something takes connections at the last address of a node that has left the file.
fn still_listens(plant: &Plant, roster: &Roster, node: &str) -> bool {
    let is_free = |address: &&Address| {
        plant.nodes.iter().all(|other| other.address(other.peer_port).canonical() != **address)
    };
    let connect = |address| TcpStream::connect_timeout(&address, CONNECT_TIME_MAX);
    let last = roster.addresses_of(node).last().filter(is_free);
    let last = last.filter(|_| plant.node(node).is_none());
    last.is_some_and(|address| address.resolve().and_then(connect).is_ok())
}
