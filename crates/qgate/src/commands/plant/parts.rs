//! The steps of a run, each as a command, for plants that span machines.

use std::env;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use qgate_plant::{
    Addresses, Checker, Cluster, Controllers, Fault, Gate, HostRun, Hosts, LogSource, Report,
    Scenario, Spec,
};

use super::{GateArgs, Output};

#[derive(clap::Args)]
pub(super) struct Generate {
    /// The folder to write to, which every host then needs a copy of
    dir: PathBuf,
    #[command(flatten)]
    hosts: Hosts,
    #[command(flatten)]
    spec: Spec,
}

#[derive(clap::Args)]
pub(super) struct Host {
    /// The folder that `generate` wrote
    dir: PathBuf,
    /// This host, as it was named to `generate`
    #[arg(long)]
    host: String,
    /// When the load starts, in seconds since 1970. Give every host the same
    #[arg(long, value_name = "TIME")]
    start_at: f64,
    /// The folder for the report, the records, and the processes' output and ids
    #[arg(long)]
    work: PathBuf,
    /// The folder for the nodes' data folders [default: WORK/data]
    #[arg(long)]
    data: Option<PathBuf>,
    /// Seconds that the nodes stay after the last request for their logs
    #[arg(long, default_value_t = 120)]
    linger: u64,
    #[command(flatten)]
    gate: GateArgs,
    #[command(flatten)]
    faults: Faults,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub(super) struct Merge {
    /// The hosts' JSON reports
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub(super) struct Place {
    /// The folder that `generate` wrote
    dir: PathBuf,
    /// Only the cells whose stations and controllers belong on this host
    #[arg(long)]
    host: Option<String>,
    /// The folder for the records [default: DIR/records]
    #[arg(long)]
    records: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(super) struct Stations {
    #[command(flatten)]
    place: Place,
    /// When the load starts, in seconds since 1970 [default: in a second]
    #[arg(long, value_name = "TIME")]
    start_at: Option<f64>,
    /// Connect straight to the controllers
    #[arg(long)]
    direct: bool,
}

#[derive(clap::Args)]
pub(super) struct Check {
    #[command(flatten)]
    place: Place,
    /// The folder with the nodes' data folders. Logs that aren't there are asked of the node's
    /// host, where `qgate plant host` serves them [default: DIR/data]
    #[arg(long)]
    data: Option<PathBuf>,
    /// Where the nodes' offloaded segments are
    #[arg(long, value_name = "PLACE")]
    archive: Option<PathBuf>,
    /// Skip the checks that need the nodes' logs
    #[arg(long)]
    no_logs: bool,
    #[command(flatten)]
    faults: Faults,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
struct Faults {
    /// Score these faults: one JSON object a line, with kind, nodes, start and end
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Stations were cut off from nodes, so don't blame the gate for writes that reached it late
    #[arg(long)]
    stations_cut: bool,
}

impl Generate {
    pub(super) fn run(self) -> anyhow::Result<ExitCode> {
        anyhow::ensure!(
            self.spec.shape.addresses == Addresses::None,
            "--addresses needs the namespaces of `qgate plant run` or `qgate plant faults`"
        );
        let scenario = Scenario::generate(&self.dir, self.spec, self.hosts)?;
        scenario.init(&env::current_exe()?)?;
        let (layout, dir) = (&scenario.layout, self.dir.display());
        println!("Wrote {} cells on {} nodes to {dir}.", layout.cells.len(), layout.nodes.len());
        Ok(ExitCode::SUCCESS)
    }
}

impl Host {
    pub(super) fn run(self) -> anyhow::Result<ExitCode> {
        let mut setup = self.gate.setup(&self.work, self.data)?;
        setup.host = Some(self.host);
        let run = HostRun {
            start_ns: to_ns(self.start_at),
            faults: self.faults.faults.as_deref(),
            stations_cut: self.faults.stations_cut,
            check_logs: setup.gate == Gate::Qgate && !self.gate.no_logs,
            linger: Duration::from_secs(self.linger),
        };
        let report = self.output.report.or(Some(self.work.join("report.json")));
        let output = Output { report, ..self.output };
        let mut cluster = Cluster::new(Scenario::open(&self.dir)?, setup)?;
        run.run(&mut cluster, |report| output.show(report))?
    }
}

impl Merge {
    pub(super) fn run(self) -> anyhow::Result<ExitCode> {
        let report = Report::merge_files(&self.reports)?;
        let verdict = self.output.show(&report)?;
        anyhow::ensure!(report.is_complete(), "some cells are in none of the reports");
        Ok(verdict)
    }
}

impl Place {
    fn open(&self) -> anyhow::Result<(Scenario, PathBuf)> {
        let scenario = Scenario::open(&self.dir)?;
        let cells = scenario.layout.cells_on(self.host.as_deref());
        anyhow::ensure!(!cells.is_empty(), "the scenario has no stations on this host");
        Ok((scenario, self.records.clone().unwrap_or_else(|| self.dir.join("records"))))
    }
}

pub(super) fn controllers(place: &Place) -> anyhow::Result<ExitCode> {
    let (scenario, records) = place.open()?;
    let controllers = Controllers::listen(&scenario, place.host.as_deref(), &records)?;
    println!("The controllers are listening.");
    controllers.run()?;
    Ok(ExitCode::SUCCESS)
}

impl Stations {
    pub(super) fn run(self) -> anyhow::Result<ExitCode> {
        let (scenario, records) = self.place.open()?;
        let stations = qgate_plant::Stations {
            scenario: &scenario,
            host: self.place.host.as_deref(),
            records: &records,
            start_ns: self.start_at.map_or(qgate_plant::now_ns() + to_ns(1.0), to_ns),
            direct: self.direct,
        };
        // The load goes on if nobody reads its progress.
        stations.run(|progress| writeln!(io::stdout(), "{}", progress.to_json()).unwrap_or(()))?;
        Ok(ExitCode::SUCCESS)
    }
}

impl Check {
    pub(super) fn run(self) -> anyhow::Result<ExitCode> {
        let (scenario, records) = self.place.open()?;
        let (qgate, data) = (env::current_exe()?, self.data.unwrap_or(scenario.dir.join("data")));
        let folders = scenario.layout.nodes.iter().map(|node| data.join(&node.name));
        let folders = folders.map(|folder| folder.exists().then_some(folder)).collect();
        let faults = self.faults.faults.as_deref().map(Fault::read_all).transpose()?;
        let archive = self.archive.as_deref();
        let checker = Checker {
            scenario: &scenario,
            host: self.place.host.as_deref(),
            records: &records,
            logs: (!self.no_logs).then_some(LogSource { qgate: &qgate, folders, archive }),
            faults: &faults.unwrap_or_default(),
            stations_cut: self.faults.stations_cut,
        };
        self.output.show(&checker.run()?)
    }
}

fn to_ns(seconds: f64) -> u64 {
    (seconds * 1e9) as u64
}
