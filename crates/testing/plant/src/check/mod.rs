//! The checker: compares what stations sent, what controllers received and what the nodes logged.
//!
//! Cells share nothing, so each is checked alone: in parallel, and on whichever machine has its
//! records.

mod commands;
mod deadline;
mod figures;
mod late;
mod promises;
mod rule;
mod score;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::{Path, PathBuf};

use rayon::prelude::*;

pub use self::rule::{Finding, Rule};
use crate::clock::{self, MICROSECOND};
use crate::error::{Context, Error, Result};
use crate::layout::Cell;
use crate::logs::{Chain, Client, Folder, Logged, Unread};
use crate::records::{
    self, Arrival, Attempt, ClientTotals, ControllerTotals, LostPoll, Sent, Sighting, StationTotals,
};
use crate::report::{Fault, Report};
use crate::scenario::Scenario;
use crate::traffic::WriteId;

/// What to check, and where the evidence is.
pub struct Checker<'a> {
    /// The plant and its load.
    pub scenario: &'a Scenario,
    /// Checks only the cells whose stations ran on this host.
    pub host: Option<&'a str>,
    /// The folder with the stations' and controllers' records.
    pub records: &'a Path,
    /// Where the logs are; `None` skips the checks that need them.
    pub logs: Option<LogSource<'a>>,
    /// The faults to score.
    pub faults: &'a [Fault],
    /// Whether stations were cut off from nodes. A write's deadline then counts from the last time
    /// that its node was seen not to have it, if that was a whole deadline after it was sent.
    pub stations_cut: bool,
}

/// Where the nodes' logs are.
pub struct LogSource<'a> {
    /// The program that prints them.
    pub qgate: &'a Path,
    /// Each node's folder, or `None` if its host serves the logs.
    pub folders: Vec<Option<PathBuf>>,
    /// Where the folders' released segments are.
    pub archive: Option<&'a Path>,
}

/// Everything that is known about one cell.
#[derive(Clone, Default)]
struct Evidence {
    sent: Vec<Sent>,
    stations: StationTotals,
    /// By scheduled time.
    lost_polls: Vec<LostPoll>,
    /// In the order sent, for each command.
    attempts: Vec<Attempt>,
    clients: ClientTotals,
    arrivals: Vec<Arrival>,
    controllers: ControllerTotals,
    sightings: HashMap<WriteId, Vec<Sighting>>,
    logs: Option<CellLogs>,
}

#[derive(Clone)]
struct CellLogs {
    /// Each of the cell's nodes' chains, or why it could not be read.
    chains: [Result<Chain, Unread>; 3],
    /// The writes in the longest.
    writes: Vec<Logged>,
}

/// One write's story, from all three sides.
#[derive(Clone, Copy)]
struct Trace {
    sent: Sent,
    arrived_ns: Option<u64>,
    logged: Option<Logged>,
}

/// The check of one cell.
struct Inquiry<'a> {
    checker: &'a Checker<'a>,
    cell: &'a Cell,
    evidence: &'a Evidence,
    /// By sequence, which is also by scheduled time.
    traces: Vec<Trace>,
    /// The writes and commands that controllers received, each with its arrival's position.
    received: Vec<(usize, Trace)>,
    /// For each of those whose record is unclear, by position, the indexes that it may have.
    unclear: BTreeMap<usize, Vec<u64>>,
    report: Report,
}

impl Checker<'_> {
    /// Checks the cells, on all cores.
    pub fn run(&self) -> Result<Report> {
        let (cells, client) = (self.scenario.layout.cells_on(self.host), Client::default());
        let seen = Sighting::read_all(self.records)?;
        let reports =
            cells.par_iter().map(|cell| self.check(cell, &self.gather(&client, cell, &seen)?));
        let mut all = Report::new(&self.scenario.spec);
        // New threads, which share this one's namespaces.
        let pool = rayon::ThreadPoolBuilder::new().build().map_err(io::Error::other);
        let reports: Result<Vec<_>> =
            pool.or_cannot("start threads")?.install(|| reports.collect());
        reports?.into_iter().for_each(|report| all.merge(report));
        if clock::interrupted() { Err(Error::Interrupted) } else { Ok(all) }
    }

    fn gather(&self, client: &Client, cell: &Cell, seen: &[Sighting]) -> Result<Evidence> {
        let (mut sent, stations) = records::read::<Sent>(self.records, &cell.name)?;
        let (mut arrivals, controllers) = records::read::<Arrival>(self.records, &cell.name)?;
        let (attempts, clients): (_, ClientTotals) = match self.scenario.spec.clients.any() {
            true => records::read::<Attempt>(self.records, &cell.name)?,
            false => Default::default(),
        };
        let (mut lost_polls, ()) = records::read::<LostPoll>(self.records, &cell.name)?;
        lost_polls.sort_unstable_by_key(|poll| poll.0.scheduled_ns);
        sent.sort_unstable_by_key(|sent| sent.sequence);
        // Stable, because the frames of one `read` share a time.
        arrivals.sort_by_key(|arrival| arrival.at_ns);
        let logs =
            self.logs.as_ref().map(|source| self.read_logs(source, client, cell)).transpose()?;
        let mut sightings = HashMap::<_, Vec<_>>::new();
        for it in seen.iter().filter(|it| [stations.tag, clients.tag].contains(&it.id.tag)) {
            sightings.entry(it.id).or_default().push(*it);
        }
        Ok(Evidence {
            sent,
            stations,
            lost_polls,
            attempts,
            clients,
            arrivals,
            controllers,
            sightings,
            logs,
        })
    }

    fn read_logs(&self, source: &LogSource<'_>, client: &Client, cell: &Cell) -> Result<CellLogs> {
        let host = |node: usize| &self.scenario.layout.nodes[node].host;
        let folder = |node: usize| {
            source.folders[node].as_deref().map(|data| Folder {
                qgate: source.qgate,
                data,
                archive: source.archive,
                cell,
            })
        };
        let chains = cell.nodes.map(|node| match folder(node) {
            Some(folder) => Ok(folder.chain()?),
            None => client.fetch(host(node), "chain", cell),
        });
        let mut logs = CellLogs { chains, writes: Vec::new() };
        while let Some((member, _)) = logs.longest() {
            let writes = match folder(cell.nodes[member]) {
                Some(folder) => folder.writes().map_err(Unread::from),
                None => client.fetch(host(cell.nodes[member]), "writes", cell),
            };
            match writes {
                Ok(writes) => return Ok(CellLogs { writes, ..logs }),
                Err(reason) => logs.chains[member] = Err(reason),
            }
        }
        let reasons = logs.chains.map(|chain| chain.err().map(|reason| reason.to_string()));
        let reasons = reasons.map(Option::unwrap_or_default).join("; ");
        Err(Error::Invalid(format!("no node's log of {} can be read: {reasons}", cell.name)))
    }

    fn check(&self, cell: &Cell, evidence: &Evidence) -> Result<Report> {
        if evidence.sent.iter().zip(0..).any(|(sent, sequence)| sent.sequence != sequence) {
            return Err(Error::Invalid(format!(
                "the stations' records of {} have gaps",
                cell.name
            )));
        }
        let traces = evidence.sent.iter().copied().map(Trace::new).collect();
        let (received, report) = (Vec::new(), Report::new(&self.scenario.spec));
        let unclear = BTreeMap::new();
        let mut inquiry =
            Inquiry { checker: self, cell, evidence, traces, received, unclear, report };
        inquiry.check_promises();
        inquiry.measure();
        inquiry.score_faults();
        Ok(inquiry.report)
    }
}

impl CellLogs {
    fn readable(&self) -> impl Iterator<Item = (usize, &Chain)> {
        self.chains.iter().enumerate().filter_map(|(member, c)| Some((member, c.as_ref().ok()?)))
    }

    fn longest(&self) -> Option<(usize, &Chain)> {
        self.readable().max_by_key(|(_, chain)| chain.hashes.len())
    }

    /// How many records two nodes hold.
    fn copied_len(&self) -> u64 {
        let mut lens = self.chains.each_ref().map(|c| c.as_ref().map_or(0, |c| c.hashes.len()));
        lens.sort_unstable();
        lens[1] as u64
    }
}

impl Inquiry<'_> {
    /// The node that a write was sent to, unless it went to an address that moves.
    fn node_of(&self, trace: &Trace) -> Option<usize> {
        let has_floating = self.checker.scenario.spec.shape.addresses.has_floating();
        (!has_floating).then(|| self.cell.node_of_station(trace.sent.station))
    }
}

impl Trace {
    fn new(sent: Sent) -> Self {
        Self { sent, arrived_ns: None, logged: None }
    }

    /// A time in its station's record, as nanoseconds since 1970.
    fn at(&self, offset_us: u32) -> u64 {
        self.sent.scheduled_ns + u64::from(offset_us) * MICROSECOND
    }

    /// From the scheduled send to the arrival.
    fn arrived_us(&self) -> Option<u32> {
        self.arrived_ns.map(|at_ns| self.sent.offset_us(at_ns))
    }
}
