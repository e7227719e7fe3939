//! What a run showed. Reports of different cells and machines merge into one.

mod costs;
mod distribution;
mod faults;
mod late;
mod text;
mod verdict;

use std::collections::BTreeMap;
use std::path::Path;

use derive_more::AddAssign;
use serde::{Deserialize, Serialize};
use serde_json::json;

pub use self::costs::{FaultCost, MedianAndWorst};
pub use self::distribution::Distribution;
pub use self::faults::{Fault, FaultScore, Harm, Loss};
pub use self::late::LateWrites;
use crate::check::{Finding, Rule};
use crate::error::{Error, Result};
use crate::scenario::{read_json, write_json};
use crate::spec::Spec;

const VERSION: u32 = 3;

/// The verdict and the figures for some or all of a plant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    version: u32,
    /// The plant and its load.
    pub spec: Spec,
    /// How long the load ran.
    pub seconds: f64,
    /// The rules that were broken.
    pub findings: BTreeMap<Rule, Finding>,
    /// Where the time went for the writes that broke P2.
    pub late: LateWrites,
    /// What happened, counted.
    pub counts: Counts,
    /// How long it took.
    pub times: Times,
    /// What the nodes used during the load.
    pub nodes: Usage,
    /// What the stations and controllers used.
    pub simulators: Usage,
    /// Each cell that was checked.
    pub cells: Vec<CellFigures>,
    /// Each second of the load.
    pub timeline: Vec<Second>,
    /// Each fault, scored on the cells that it touched.
    pub faults: Vec<FaultScore>,
}

/// Counts of writes, unless named otherwise.
#[derive(Clone, Copy, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct Counts {
    /// In the schedule.
    pub scheduled: u64,
    /// Received by their controller.
    pub received: u64,
    /// Not received, for any reason.
    pub lost: u64,
    /// Of those, the ones whose station had no connection.
    pub unsent: u64,
    /// Of those, the ones that no fault accounts for.
    pub lost_outside_faults: u64,
    /// Their station got the controller's answer.
    pub answered: u64,
    /// Received past the deadline only because the network kept them from the node.
    pub held_before_gate: u64,
    /// Received past the deadline only because a stall held them after they had left the node.
    pub held_after_gate: u64,
    /// Commands of the clients, which come on top of the schedule.
    pub commands: u64,
    /// Frames in which a client sent a command again.
    pub resends: u64,
    /// Of those, the ones that had to get the first one's answer. Only these test that rule.
    pub resends_due_an_answer: u64,
    /// Writes and polls that the controllers served.
    pub requests_served: u64,
    /// Sent while a fault was known to leave their cell no quorum. Only these put P5 to the test.
    pub sent_without_quorum: u64,
    /// Logged as `forwarded`.
    pub forwarded: u64,
    /// Logged as `dropped`.
    pub dropped: u64,
    /// Logged as `in_doubt`.
    pub in_doubt: u64,
    /// Sent, but not in the log.
    pub unlogged: u64,
    /// Elections between the first write and the last, summed over the cells.
    pub leader_changes: u64,
    /// Connections that stations lost.
    pub disconnections: u64,
    /// Cells whose logs were checked.
    pub cells_with_logs: u64,
    /// Copies of a cell's log on hosts that a fault had left out of reach.
    pub logs_out_of_reach: u64,
    /// Segments that a fault campaign had archived by its end.
    pub segments_archived: u64,
    /// Packets that the nodes' hosts sent during the load, if they ran `qgate plant host`.
    pub packets_sent: u64,
    /// Packets that they received.
    pub packets_received: u64,
}

/// Times of writes, unless named otherwise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Times {
    /// From the scheduled send to the controller's receipt: the figure that matters most.
    pub from_schedule: Distribution,
    /// The same, for the writes that no fault on their cell's nodes overlapped.
    pub outside_faults: Distribution,
    /// From the actual send to the controller's receipt.
    pub from_send: Distribution,
    /// From the arrival at a node to leaving for the controller, as the log has it.
    pub in_gate: Distribution,
    /// From the scheduled send to the answer.
    pub round_trip: Distribution,
    /// The same for polls.
    pub poll_round_trip: Distribution,
    /// From a screen's poll to its answer.
    pub screen_round_trip: Distribution,
    /// From the scheduled send to the actual one: the load generator's own lateness.
    pub generator_lateness: Distribution,
    /// A flush of the nodes' disk, measured before they started.
    pub flush: Distribution,
}

/// What some processes used, added up.
#[derive(Clone, Copy, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct Usage {
    /// CPU time outside the kernel.
    pub user_seconds: f64,
    /// CPU time in the kernel.
    pub kernel_seconds: f64,
    /// The sum of each one's peak resident memory.
    pub peak_memory_mib: f64,
}

/// One cell's figures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CellFigures {
    /// Its name.
    pub name: String,
    /// Writes in the schedule.
    pub scheduled: u64,
    /// Writes that no controller received.
    pub lost: u64,
    /// The 99.9th percentile from the scheduled send; `None` is infinite.
    pub p999_ms: Option<f64>,
    /// The share of the time that its busiest controller was serving.
    pub busiest_controller: f64,
    /// The most writes and polls that one of its controllers served, averaged over the run.
    pub busiest_requests_per_second: f64,
    /// The most connections that one of its controllers had at once.
    pub connections_peak: usize,
}

/// The writes that were scheduled in one second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// How many.
    pub scheduled: u64,
    /// How many no controller received.
    pub lost: u64,
    /// The slowest of the others, from its scheduled send.
    pub slowest_us: u32,
}

impl Report {
    pub(crate) fn new(spec: &Spec) -> Self {
        Self {
            version: VERSION,
            spec: spec.clone(),
            seconds: 0.0,
            findings: BTreeMap::new(),
            late: LateWrites::default(),
            counts: Counts::default(),
            times: Times::default(),
            nodes: Usage::default(),
            simulators: Usage::default(),
            cells: Vec::new(),
            timeline: Vec::new(),
            faults: Vec::new(),
        }
    }

    /// Combines the report files of one run. No cell may be in two of them.
    pub fn merge_files(paths: &[impl AsRef<Path>]) -> Result<Self> {
        let mut all: Option<Self> = None;
        for path in paths.iter().map(AsRef::as_ref) {
            let part = Self::open(path)?;
            let all = all.get_or_insert_with(|| Self::new(&part.spec));
            let problem = |what| Err(Error::Invalid(format!("{} {what}", path.display())));
            if part.spec != all.spec {
                return problem("is from another scenario");
            }
            if part.cells.iter().any(|new| all.cells.iter().any(|old| old.name == new.name)) {
                return problem("repeats a cell of an earlier file");
            }
            all.merge(part);
        }
        all.ok_or(Error::Invalid("there is no report to merge".to_owned()))
    }

    /// Whether no rule was broken in the cells that were checked.
    pub fn is_clean(&self) -> bool {
        self.findings.is_empty()
    }

    /// Whether every cell of the plant was checked.
    pub fn is_complete(&self) -> bool {
        self.cells.len() == self.spec.shape.cells
    }

    /// Writes received per second of the nodes' CPU time.
    pub fn writes_per_cpu_second(&self) -> f64 {
        self.counts.received as f64 / self.nodes.cpu_seconds()
    }

    /// The share of the time that the busiest controller was serving.
    pub fn busiest_controller(&self) -> f64 {
        self.cells.iter().map(|cell| cell.busiest_controller).fold(0.0, f64::max)
    }

    /// The most writes and polls that one controller served, averaged over the run.
    pub fn busiest_requests_per_second(&self) -> f64 {
        self.cells.iter().map(|cell| cell.busiest_requests_per_second).fold(0.0, f64::max)
    }

    /// The answers that all screens together got in a second.
    pub fn screen_polls_per_second(&self) -> f64 {
        let polls = &self.times.screen_round_trip;
        (polls.count() - polls.never()) as f64 / self.seconds
    }

    /// The report as JSON, with the main figures repeated under `summary`.
    pub fn to_json(&self) -> serde_json::Value {
        let mut all = json!(self);
        all["summary"] = json!({
            "clean": self.is_clean(),
            "complete": self.is_complete(),
            "p50_ms": self.times.from_schedule.quantile_ms(0.5),
            "p999_ms": self.times.from_schedule.quantile_ms(0.999),
            "scheduled": self.counts.scheduled,
            "lost": self.counts.lost,
            "late": self.findings.get(&Rule::Late).map_or(0, |finding| finding.count),
            "polls": self.times.poll_round_trip.count(),
            "polls_unanswered": self.times.poll_round_trip.never(),
            "polls_lost_without_quorum": self.polls_lost_without_quorum(),
            "fault_costs": self.fault_costs(),
            "writes_per_second": self.counts.received as f64 / self.seconds,
            "writes_per_cpu_second": self.writes_per_cpu_second(),
            "packets_per_write": self.counts.packets_sent as f64 / self.counts.scheduled as f64,
            "node_cores": self.nodes.cpu_seconds() / self.seconds,
            "node_memory_mib": self.nodes.peak_memory_mib,
            "busiest_controller": self.busiest_controller(),
            "busiest_requests_per_second": self.busiest_requests_per_second(),
            "screen_polls_per_second": self.screen_polls_per_second(),
            "requests_served_per_second": self.counts.requests_served as f64 / self.seconds,
            "flush_p50_ms": self.times.flush.quantile_ms(0.5),
            "generator_lateness_p999_ms": self.times.generator_lateness.quantile_ms(0.999),
        });
        all
    }

    /// Writes [`Report::to_json`] to a file.
    pub fn save(&self, path: &Path) -> Result<()> {
        write_json(path, &self.to_json())
    }

    fn open(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        match read_json(path)? {
            Versioned { version: VERSION } => read_json(path),
            Versioned { version } => Err(Error::Invalid(format!(
                "{} is a report of version {version}, and this program merges version {VERSION}",
                path.display()
            ))),
        }
    }

    /// Adds a later run of the same plant.
    #[cfg(feature = "lab")]
    pub(crate) fn append(&mut self, mut later: Self) {
        let seconds = self.seconds + later.seconds;
        let peak_memory_mib = self.nodes.peak_memory_mib.max(later.nodes.peak_memory_mib);
        self.timeline.append(&mut later.timeline);
        self.faults.append(&mut later.faults);
        for (cell, more) in self.cells.iter_mut().zip(&later.cells) {
            cell.scheduled += more.scheduled;
            cell.lost += more.lost;
            cell.p999_ms = cell.p999_ms.zip(more.p999_ms).map(|(a, b)| a.max(b));
            cell.busiest_controller = cell.busiest_controller.max(more.busiest_controller);
            cell.busiest_requests_per_second =
                cell.busiest_requests_per_second.max(more.busiest_requests_per_second);
            cell.connections_peak = cell.connections_peak.max(more.connections_peak);
        }
        later.cells.drain(..self.cells.len());
        self.merge(later);
        (self.seconds, self.nodes.peak_memory_mib) = (seconds, peak_memory_mib);
    }

    /// Adds what other cells or machines saw at the same time.
    pub(crate) fn merge(&mut self, other: Self) {
        self.seconds = self.seconds.max(other.seconds);
        for (rule, finding) in other.findings {
            self.findings.entry(rule).or_default().merge(finding);
        }
        self.late.merge(&other.late);
        self.counts += other.counts;
        self.times.merge(&other.times);
        self.nodes += other.nodes;
        self.simulators += other.simulators;
        self.cells.extend(other.cells);
        self.timeline.resize(self.timeline.len().max(other.timeline.len()), Second::default());
        for (second, more) in self.timeline.iter_mut().zip(other.timeline) {
            second.scheduled += more.scheduled;
            second.lost += more.lost;
            second.slowest_us = second.slowest_us.max(more.slowest_us);
        }
        FaultScore::merge_all(&mut self.faults, other.faults);
    }
}

impl Times {
    fn merge(&mut self, other: &Self) {
        self.from_schedule.merge(&other.from_schedule);
        self.outside_faults.merge(&other.outside_faults);
        self.from_send.merge(&other.from_send);
        self.in_gate.merge(&other.in_gate);
        self.round_trip.merge(&other.round_trip);
        self.poll_round_trip.merge(&other.poll_round_trip);
        self.screen_round_trip.merge(&other.screen_round_trip);
        self.generator_lateness.merge(&other.generator_lateness);
        self.flush.merge(&other.flush);
    }
}

impl Usage {
    /// CPU time, in and outside the kernel.
    pub fn cpu_seconds(&self) -> f64 {
        self.user_seconds + self.kernel_seconds
    }

    /// The CPU time used since `earlier`, and the peak memory up to now.
    pub(crate) fn since(self, earlier: Self) -> Self {
        Self {
            user_seconds: self.user_seconds - earlier.user_seconds,
            kernel_seconds: self.kernel_seconds - earlier.kernel_seconds,
            ..self
        }
    }
}
