//! `qgate plant`

#[cfg(feature = "lab")]
mod faults;
mod parts;

use std::env;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use qgate_plant::{Addresses, Cluster, Gate, Hosts, Report, Setup, Spec};

/// Load a simulated plant, on this machine or many, and check the promises
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Generate a plant, run all of it on this machine, load it, check it and report
    Run(Box<Run>),
    /// Hit real nodes under load with one fault after another, and score each. Needs root
    #[cfg(feature = "lab")]
    Faults(Box<faults::Args>),
    /// Write a plant's files and keys to a folder, laid out over any hosts
    Generate(Box<parts::Generate>),
    /// Run whatever belongs on one host of a generated plant, and check its cells
    Host(parts::Host),
    /// Combine the hosts' reports
    Merge(parts::Merge),
    /// Run only the controllers, until interrupted
    Controllers(parts::Place),
    /// Run only the stations
    Stations(parts::Stations),
    /// Check the records that stations and controllers left
    Check(parts::Check),
    /// Serve one of the simulated drives of `faults`
    #[cfg(feature = "lab")]
    #[command(hide = true)]
    Drive { file: PathBuf },
}

#[derive(clap::Args)]
struct Run {
    /// Keep the plant's files, records and logs in this folder [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Put the nodes' data folders in this folder [default: DIR/data]
    #[arg(long)]
    data: Option<PathBuf>,
    #[command(flatten)]
    gate: GateArgs,
    /// Wait this many seconds between the gate being ready and the load
    #[arg(long, default_value_t = 0)]
    wait: u32,
    /// Run the nodes, stations and controllers in network namespaces, as --addresses does. Needs root
    #[arg(long)]
    namespaces: bool,
    /// Date each write's arrivals by a packet capture, as `faults` does. That takes some CPU
    #[cfg(feature = "lab")]
    #[arg(long, requires = "namespaces")]
    capture: bool,
    /// Put each node's data on a simulated drive whose flushes take this long. Needs root
    #[cfg(feature = "lab")]
    #[arg(long, value_name = "MS")]
    flush_ms: Option<u64>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    spec: Spec,
}

#[derive(clap::Args)]
struct GateArgs {
    /// The qgate program that runs the nodes [default: this one]
    #[arg(long, value_name = "PROGRAM")]
    qgate: Option<PathBuf>,
    /// Start each node with this shell command instead, which gets PLANT_FILE, PLANT_NODE,
    /// PLANT_HOST and PLANT_DATA in its environment. No logs are checked
    #[arg(long, value_name = "COMMAND", conflicts_with = "no_gate")]
    gate_command: Option<String>,
    /// Connect the stations straight to the controllers
    #[arg(long)]
    no_gate: bool,
    /// Skip the checks that need the nodes' logs
    #[arg(long)]
    no_logs: bool,
}

#[derive(clap::Args)]
struct Output {
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Also write the report to this file, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    qgate_node::make_room_for_files()?;
    qgate_plant::catch_interrupts()?;
    match args.command {
        Command::Run(args) => args.run(),
        #[cfg(feature = "lab")]
        Command::Faults(args) => args.run(),
        #[cfg(feature = "lab")]
        Command::Drive { file } => Ok(qgate_plant::serve_drive(&file).map(|()| ExitCode::SUCCESS)?),
        Command::Generate(args) => args.run(),
        Command::Host(args) => args.run(),
        Command::Merge(args) => args.run(),
        Command::Controllers(place) => parts::controllers(&place),
        Command::Stations(args) => args.run(),
        Command::Check(args) => args.run(),
    }
}

/// Exit 0 if the promises held, and 1 if not.
pub(super) fn verdict(report: &Report) -> ExitCode {
    if report.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

impl Run {
    fn run(self) -> anyhow::Result<ExitCode> {
        let temporary = qgate_plant::temporary_dir()?;
        let dir = self.dir.as_deref().unwrap_or(temporary.path());
        let setup = self.gate.setup(dir, self.data)?;
        let in_namespaces = self.namespaces || self.spec.shape.addresses != Addresses::None;
        let mut cluster = match in_namespaces {
            false => Cluster::generate(self.spec, Hosts::default(), setup)?,
            #[cfg(feature = "lab")]
            true => Cluster::in_namespaces(self.spec, setup)?,
            #[cfg(not(feature = "lab"))]
            true => anyhow::bail!("the packaged program makes no namespaces; install from source"),
        };
        #[cfg(feature = "lab")]
        if let Some(ms) = self.flush_ms {
            cluster.use_slow_disks(Duration::from_millis(ms))?;
        }
        cluster.start()?;
        cluster.wait_until_ready()?;
        std::thread::sleep(Duration::from_secs(self.wait.into()));
        let mut load = match () {
            #[cfg(feature = "lab")]
            () if self.capture => cluster.start_captured_load()?,
            () => cluster.start_load()?,
        };
        load.check_logs &= !self.gate.no_logs;
        load.watch(load.end_ns - 100_000_000, |progress| {
            if io::stderr().is_terminal() {
                let (second, answered) = (progress.second, progress.answered);
                eprintln!("{second:4} s  {answered} writes answered, {} not", progress.unanswered);
            }
        })?;
        self.output.show(&cluster.finish(load)?)
    }
}

impl GateArgs {
    fn setup(&self, dir: &Path, data: Option<PathBuf>) -> io::Result<Setup> {
        let mut setup = Setup::new(&env::current_exe()?, dir);
        setup.qgate = self.qgate.clone().unwrap_or(setup.qgate);
        setup.data = data.unwrap_or(setup.data);
        setup.gate = match &self.gate_command {
            Some(command) => Gate::Command(command.clone()),
            None if self.no_gate => Gate::None,
            None => Gate::Qgate,
        };
        Ok(setup)
    }
}

impl Output {
    fn show(&self, report: &Report) -> anyhow::Result<ExitCode> {
        if let Some(path) = &self.report {
            report.save(path)?;
        }
        if self.json {
            writeln!(io::stdout(), "{}", report.to_json())?;
        } else {
            writeln!(io::stdout(), "{report}")?;
        }
        Ok(verdict(report))
    }
}
