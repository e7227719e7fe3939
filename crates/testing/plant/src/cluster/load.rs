//! Running the stations against a cluster, and checking what came of it.

use std::io::BufRead;
use std::process::Command;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use super::{Cluster, Gate};
use crate::check::{Checker, LogSource, Rule};
use crate::clock::{self, MILLISECOND, now_ns};
use crate::error::Result;
use crate::logs::archive_option;
use crate::process::{self, Process};
use crate::report::{Fault, Report, Usage};
use crate::stations::Progress;

/// How long outcomes may take to reach every log after the last write.
const SETTLING: Duration = Duration::from_millis(1500);

/// A load that is under way.
pub struct RunningLoad {
    /// When it started, in nanoseconds since 1970.
    pub start_ns: u64,
    /// When it ends.
    pub end_ns: u64,
    /// The faults made during it, for the checker to score.
    pub faults: Vec<Fault>,
    /// See [`Checker::stations_cut`].
    pub stations_cut: bool,
    /// Whether to check the nodes' logs.
    pub check_logs: bool,
    #[cfg(feature = "lab")]
    pub(crate) capture: Option<crate::faults::Capture>,
    stations: Option<Process>,
    progress: Receiver<Progress>,
    nodes_before: Usage,
}

impl Cluster {
    /// Starts the stations, and returns as the load begins.
    pub fn start_load(&mut self) -> Result<RunningLoad> {
        let connections = self.scenario.layout.cells.len() as u64 * 12;
        self.start_load_at(now_ns() + 500 * MILLISECOND + connections * MILLISECOND / 4)
    }

    /// Starts the stations, and returns at `start_ns`, when the load begins.
    pub fn start_load_at(&mut self, start_ns: u64) -> Result<RunningLoad> {
        let mut arguments = vec![format!("--start-at={:.6}", clock::to_seconds(start_ns))];
        arguments.extend((self.setup.gate == Gate::None).then(|| "--direct".to_owned()));
        let mut stations = self.spawn_simulator("stations", &self.station_launcher, &arguments)?;
        let (sender, progress) = mpsc::channel();
        if let Some(output) = stations.as_mut().and_then(Process::take_output) {
            let reports = output.lines().map_while(|line| serde_json::from_str(&line.ok()?).ok());
            thread::spawn(move || reports.for_each(|report| sender.send(report).unwrap_or(())));
        }
        clock::sleep_until(start_ns)?;
        Ok(RunningLoad {
            start_ns,
            end_ns: start_ns + clock::from_seconds(self.scenario.spec.load.seconds),
            faults: Vec::new(),
            stations_cut: false,
            check_logs: self.setup.gate == Gate::Qgate,
            #[cfg(feature = "lab")]
            capture: None,
            stations,
            progress,
            nodes_before: self.node_usage(),
        })
    }

    /// Waits for the load's end, stops the controllers and checks the run. The nodes run on.
    pub fn finish(&mut self, mut load: RunningLoad) -> Result<Report> {
        // Just before the end, since the stations' process is gone soon after it.
        clock::sleep_until(load.end_ns - 20 * MILLISECOND)?;
        let simulators = [&load.stations, &self.controllers].map(|p| p.as_ref().map(Process::id));
        let simulators = process::usage(&simulators.into_iter().flatten().collect::<Vec<_>>());
        clock::sleep_until(load.end_ns)?;
        let nodes = self.node_usage().since(load.nodes_before);

        self.wait_for_simulator("stations", load.stations.take())?;
        clock::sleep(if self.setup.gate == Gate::None { Duration::ZERO } else { SETTLING })?;
        let controllers = self.controllers.take();
        controllers.iter().for_each(|process| process.signal(Signal::TERM));
        self.wait_for_simulator("controllers", controllers)?;
        #[cfg(feature = "lab")]
        load.capture.take().map(crate::faults::Capture::finish).transpose()?;

        let mut report = self.check(&load)?;
        report.seconds = report.seconds.max(clock::to_seconds(load.end_ns - load.start_ns));
        (report.nodes, report.simulators) = (nodes, simulators);
        report.times.flush = self.flush.clone();
        Ok(report)
    }

    fn check(&mut self, load: &RunningLoad) -> Result<Report> {
        let mut folders = vec![None; self.scenario.layout.nodes.len()];
        self.nodes.iter().for_each(|node| folders[node.index] = Some(node.data.clone()));
        let archive = self.setup.archive.as_deref();
        let checker = Checker {
            scenario: &self.scenario,
            host: self.setup.host.as_deref(),
            records: &self.records(),
            logs: load.check_logs.then_some(LogSource {
                qgate: &self.setup.qgate,
                folders,
                archive,
            }),
            faults: &load.faults,
            stations_cut: load.stations_cut,
        };
        let mut report =
            if self.nodes_only { Report::new(&self.scenario.spec) } else { checker.run()? };
        let mut problems: Vec<_> =
            self.nodes.iter_mut().map(|node| (Rule::NodeFailed, node.ensure_alive())).collect();
        if load.check_logs && !self.nodes.is_empty() {
            let mut verify = Command::new(&self.setup.qgate);
            verify.arg("verify").arg(self.scenario.plant_file());
            verify.args(self.nodes.iter().map(|node| &node.data)).args(archive_option(archive));
            problems.push((Rule::Unreadable, process::output(&mut verify).map(drop)));
        }
        for (rule, error) in problems.into_iter().filter_map(|(rule, r)| Some((rule, r.err()?))) {
            report.findings.entry(rule).or_default().add(|| error.to_string());
        }
        Ok(report)
    }

    fn node_usage(&self) -> Usage {
        let mut usage = Usage::default();
        self.nodes.iter().for_each(|node| usage += node.usage());
        usage
    }

    fn wait_for_simulator(&self, role: &str, process: Option<Process>) -> Result<()> {
        let Some(mut process) = process else { return Ok(()) };
        let exit = process.wait(&format!("the {role} to end"), Duration::from_secs(600))?;
        if exit.success() { Ok(()) } else { Err(process::failure(role, exit, &self.log_of(role))) }
    }
}

impl RunningLoad {
    /// The id of the stations' process, if they run on this machine.
    pub fn id(&self) -> Option<u32> {
        self.stations.as_ref().map(Process::id)
    }

    /// Passes on the stations' progress until `until_ns`.
    pub fn watch(&self, until_ns: u64, mut each: impl FnMut(Progress)) -> Result<()> {
        while now_ns() < until_ns && !clock::interrupted() {
            let wait =
                Duration::from_nanos(until_ns.saturating_sub(now_ns()).min(50 * MILLISECOND));
            match self.progress.recv_timeout(wait) {
                Ok(progress) => each(progress),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        // A caller that comes late would otherwise miss what has waited for it.
        self.progress.try_iter().for_each(each);
        clock::sleep_until(until_ns)
    }

    /// Ends the load now.
    pub fn cut_short(&mut self) {
        self.stations.iter().for_each(|process| process.signal(Signal::TERM));
        self.end_ns = self.end_ns.min(now_ns());
    }
}
