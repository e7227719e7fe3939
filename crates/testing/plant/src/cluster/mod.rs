//! The processes of a plant on this machine: its nodes, controllers and stations.

mod load;
mod node;
mod status;

use std::ffi::OsString;
use std::fs;
use std::io::BufRead;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use tempfile::TempDir;

pub use self::load::RunningLoad;
pub use self::node::NodeProcess;
pub use self::status::{CellStatus, NodeStatus, Status};
use crate::clock;
use crate::error::{Context, Error, Result};
use crate::layout::Hosts;
use crate::layout::Layout;
use crate::process::{self, Process};
use crate::report::Distribution;
use crate::scenario::Scenario;
use crate::spec::Spec;

const PATIENCE: Duration = Duration::from_secs(60);
const LOOPS_VARIABLE: &str = "QGATE_LOOPS";

/// A plant's processes on this machine. Dropping it kills them, as does the end of the thread that
/// started them.
///
/// ```no_run
/// # use qgate_plant::Cluster;
/// # let qgate = "target/debug/qgate";
/// let mut cluster = Cluster::launch(qgate, "--cells 2 --seconds 3")?;
/// let load = cluster.start_load()?;
/// let leader = cluster.leader(0)?;
/// cluster.nodes[leader].kill();
/// cluster.nodes[leader].start()?;
/// let report = cluster.finish(load)?;
/// assert!(report.is_clean(), "{report}");
/// # Ok::<(), qgate_plant::Error>(())
/// ```
pub struct Cluster {
    /// The plant: its files, names and addresses.
    pub scenario: Scenario,
    /// The nodes on this machine, in the order of the layout.
    pub nodes: Vec<NodeProcess>,
    /// The programs and folders in use.
    pub setup: Setup,
    /// Runs and checks no stations or controllers.
    pub(crate) nodes_only: bool,
    /// The words before the stations' and the controllers' commands, which start them elsewhere.
    pub(crate) station_launcher: Vec<OsString>,
    pub(crate) controller_launcher: Vec<OsString>,
    controllers: Option<Process>,
    flush: Distribution,
    /// These come last, so that they go after the processes.
    #[cfg(feature = "lab")]
    pub(crate) disks: Vec<crate::faults::Disk>,
    memos: Option<TempDir>,
    temporary: Option<TempDir>,
    #[cfg(feature = "lab")]
    pub(crate) network: Option<crate::faults::Network>,
}

/// How to run a plant.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The `qgate` program that runs the stations and controllers.
    pub simulator: PathBuf,
    /// The `qgate` program under test.
    pub qgate: PathBuf,
    /// What stands between the stations and the controllers.
    pub gate: Gate,
    /// Run only what belongs on this host.
    pub host: Option<String>,
    /// The folder for the processes' output and the stations' and controllers' records.
    pub work: PathBuf,
    /// The folder for the nodes' data folders.
    pub data: PathBuf,
    /// Where the nodes' released segments are, if any are archived.
    pub archive: Option<PathBuf>,
}

/// What stands between the stations and the controllers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Gate {
    /// `qgate run`.
    Qgate,
    /// A shell command for each node, which finds `PLANT_FILE`, `PLANT_NODE`, `PLANT_HOST` and
    /// `PLANT_DATA` in its environment.
    Command(String),
    /// Nothing.
    None,
}

impl Setup {
    /// Runs everything with one `qgate` program, in one folder.
    pub fn new(qgate: &Path, dir: &Path) -> Self {
        let (simulator, qgate) = (qgate.to_owned(), qgate.to_owned());
        let (work, data) = (dir.to_owned(), dir.join("data"));
        Self { simulator, qgate, gate: Gate::Qgate, host: None, work, data, archive: None }
    }
}

impl Cluster {
    /// Starts a plant in a temporary folder, and waits until it takes writes. The `options` are
    /// those of `qgate plant run`.
    pub fn launch(qgate: impl AsRef<Path>, options: &str) -> Result<Self> {
        let mut cluster = Self::temporary(qgate, Spec::from_options(options)?)?;
        cluster.start()?;
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    /// Makes a plant and its keys in a temporary folder, and starts nothing.
    pub fn temporary(qgate: impl AsRef<Path>, spec: Spec) -> Result<Self> {
        let dir = temporary_dir()?;
        let mut cluster =
            Self::generate(spec, Hosts::default(), Setup::new(qgate.as_ref(), dir.path()))?;
        cluster.temporary = Some(dir);
        Ok(cluster)
    }

    /// Makes a plant and its keys in the setup's work folder, and starts nothing.
    pub fn generate(spec: Spec, hosts: Hosts, setup: Setup) -> Result<Self> {
        let scenario = Scenario::generate(&setup.work, spec, hosts)?;
        if setup.gate == Gate::Qgate {
            scenario.init(&setup.qgate)?;
        }
        Self::new(scenario, setup)
    }

    /// Prepares to run a generated plant, and starts nothing.
    pub fn new(scenario: Scenario, setup: Setup) -> Result<Self> {
        for dir in [&setup.work, &setup.data] {
            fs::create_dir_all(dir).or_cannot_at("create", dir)?;
        }
        let (nodes, flush) = (Vec::new(), Distribution::default());
        // One host's part of a plant may be started again, so its nodes keep their usual memos.
        let memos =
            setup.host.is_none().then(|| TempDir::with_prefix_in("qgate-plant-", "/dev/shm"));
        let memos = memos.transpose().or_cannot("create a folder in /dev/shm")?;
        let mut cluster = Self {
            scenario,
            nodes,
            setup,
            nodes_only: false,
            station_launcher: Vec::new(),
            controller_launcher: Vec::new(),
            controllers: None,
            flush,
            #[cfg(feature = "lab")]
            disks: Vec::new(),
            memos,
            temporary: None,
            #[cfg(feature = "lab")]
            network: None,
        };
        cluster.nodes = (0..cluster.scenario.layout.nodes.len())
            .filter_map(|index| cluster.prepare_node(index))
            .collect();
        Ok(cluster)
    }

    /// Measures the disk, then starts the controllers and the nodes.
    pub fn start(&mut self) -> Result<()> {
        if let Some(dir) = self.nodes.first().and_then(|node| node.data.parent()) {
            for time in qgate_doctor::flush_times(dir).or_cannot_at("time a flush in", dir)? {
                self.flush.record(time.as_micros().try_into().ok());
            }
        }
        self.start_controllers()?;
        self.nodes.iter_mut().try_for_each(NodeProcess::start)
    }

    /// Starts the controllers afresh, with empty records, and returns once they listen.
    pub fn start_controllers(&mut self) -> Result<()> {
        self.controllers = None;
        self.controllers = self.spawn_simulator("controllers", &self.controller_launcher, &[])?;
        let log = self.log_of("controllers");
        let Some(process) = &mut self.controllers else { return Ok(()) };
        if process.take_output().and_then(|output| output.lines().next()).is_some() {
            return Ok(());
        }
        Err(process::failure("controllers", process.wait("the controllers", PATIENCE)?, &log))
    }

    /// Waits until every cell takes writes and every running node is up.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let mut problem = String::new();
        let waited = clock::wait_for("the plant", PATIENCE, || {
            self.nodes.iter_mut().try_for_each(NodeProcess::ensure_alive)?;
            Ok(self.unready()?.map(|found| problem = found).is_none().then_some(()))
        });
        waited.map_err(|error| match error {
            Error::TimedOut(what) => Error::TimedOut(format!("{what}: {problem}")),
            error => error,
        })
    }

    /// Runs `qgate status`.
    pub fn status(&self) -> Result<Status> {
        Status::ask(&self.setup.qgate, &self.scenario.plant_file())
    }

    /// Waits until a cell has a leader on this machine, and returns its position in `nodes`.
    pub fn leader(&self, cell: usize) -> Result<usize> {
        let cell = &self.scenario.layout.cells[cell].name;
        clock::wait_for(&format!("a leader of {cell}"), PATIENCE, || {
            let status = self.status()?;
            Ok(self.nodes.iter().position(|node| Some(&*node.name) == status.leader_of(cell)))
        })
    }

    /// What keeps the plant from being ready. Another gate is ready when its ports are open.
    fn unready(&self) -> Result<Option<String>> {
        let layout = &self.scenario.layout;
        if self.setup.gate == Gate::Qgate {
            let status = self.status()?;
            let cell = status.cells.iter().find(|cell| !cell.writable);
            let node = self.nodes.iter().find(|n| n.id().is_some() && !status.is_up(&n.name));
            let cell = cell.map(|cell| format!("{} takes no writes", cell.name));
            return Ok(cell.or(node.map(|node| format!("{} is not up", node.name))));
        }
        for node in &self.nodes {
            let cell = layout.cells.iter().rfind(|cell| cell.nodes.contains(&node.index));
            let controller = cell.and_then(|c| c.controllers.last()).expect("each node has a cell");
            let address = layout.gate_address(node.index, controller)?;
            if TcpStream::connect_timeout(&address, Duration::from_secs(1)).is_err() {
                return Ok(Some(format!("nothing listens on {address}")));
            }
        }
        Ok(None)
    }

    /// A node would take all of this machine's cores for its own.
    fn share_of_loops(&self, node: usize) -> u8 {
        let Layout { nodes, cells, .. } = &self.scenario.layout;
        let is_here = |host: &String| self.setup.host.as_ref().is_none_or(|own| own == host);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let share = cores / nodes.iter().filter(|it| is_here(&it.host)).count();
        let cells = cells.iter().filter(|it| it.nodes.contains(&node)).count();
        let floating = if self.scenario.spec.shape.addresses.has_floating() { cells } else { 0 };
        qgate_config::default_loops(cells, floating, share)
    }

    fn prepare_node(&self, index: usize) -> Option<NodeProcess> {
        let (place, plant_file) = (&self.scenario.layout.nodes[index], self.scenario.plant_file());
        if self.setup.host.as_ref().is_some_and(|host| *host != place.host) {
            return None;
        }
        let (name, data) = (&place.name, self.setup.data.join(&place.name));
        let mut node = NodeProcess::new(name, index, data.clone(), self.log_of(name));
        node.memo = self.memos.as_ref().map(|dir| dir.path().join(name));
        match &self.setup.gate {
            Gate::Qgate => {
                node.command =
                    vec![self.setup.qgate.clone().into(), "run".into(), plant_file.into()];
                node.command.extend(["--node".into(), name.into(), "--data".into(), data.into()]);
                let loops = std::env::var_os(LOOPS_VARIABLE);
                let loops = loops.unwrap_or_else(|| self.share_of_loops(index).to_string().into());
                node.environment.push((LOOPS_VARIABLE, loops));
            }
            Gate::Command(line) => {
                node.command = vec!["sh".into(), "-c".into(), line.into()];
                node.environment = vec![
                    ("PLANT_FILE", plant_file.into()),
                    ("PLANT_NODE", name.into()),
                    ("PLANT_HOST", place.host.clone().into()),
                    ("PLANT_DATA", data.into()),
                ];
            }
            Gate::None => return None,
        }
        Some(node)
    }

    /// Starts `qgate plant stations` or `qgate plant controllers`, if any belong here.
    fn spawn_simulator(
        &self,
        role: &str,
        launcher: &[OsString],
        arguments: &[String],
    ) -> Result<Option<Process>> {
        if self.nodes_only || self.scenario.layout.cells_on(self.setup.host.as_deref()).is_empty() {
            return Ok(None);
        }
        let words = [launcher, &[self.setup.simulator.clone().into()]].concat();
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).args(["plant", role]).arg(&self.scenario.dir).args(arguments);
        command.arg("--records").arg(self.records());
        command.args(self.setup.host.iter().map(|host| format!("--host={host}")));
        command.stdout(Stdio::piped()).stderr(process::append_to(&self.log_of(role))?);
        Process::spawn(&mut command).map(Some)
    }

    pub(crate) fn records(&self) -> PathBuf {
        self.setup.work.join("records")
    }

    fn log_of(&self, name: &str) -> PathBuf {
        self.setup.work.join(format!("{name}.log"))
    }
}

/// A new folder in the system's temporary folder, which is removed when dropped.
pub fn temporary_dir() -> Result<TempDir> {
    TempDir::with_prefix("qgate-plant-").or_cannot("create a temporary folder")
}
