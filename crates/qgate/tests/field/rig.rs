//! Three real nodes, driven through the command line alone.

use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::thread;
use std::time::{Duration, Instant};

use qgate_config::{Cell, Controller, Node, Plant};
use qgate_netlab::Host;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde_json::Value;
use tempfile::TempDir;

pub(crate) const NODES: [&str; 3] = ["a", "b", "c"];
/// The first cell, and its first controller's port.
pub(crate) const CELL: &str = "paint";
pub(crate) const PORT: u16 = 6001;
pub(crate) const PLANT_FILE: &str = "plant.toml";

/// These tests are about right answers, so a busy machine must not cost them a write.
const DEADLINE: Duration = Duration::from_secs(1);

pub(crate) struct Rig {
    /// Declared first, so that the nodes are gone before their folder is.
    nodes: [Option<Process>; 3],
    pub(crate) plant: Plant,
    /// The program, after whatever it is to run under.
    pub(crate) program: Vec<String>,
    lan: Option<Lan>,
    folder: TempDir,
}

impl Rig {
    /// One cell with one controller, on loopback addresses that no other test has.
    pub(crate) fn on_loopback(device: SocketAddr) -> Self {
        Self::new([(); 3].map(|()| spare_address()), device, None)
    }

    /// The same, with each node on a host of its own.
    pub(crate) fn on_lan(lan: Lan, device: SocketAddr) -> Self {
        Self::new([0, 1, 2].map(Lan::address), device, Some(lan))
    }

    fn new(addresses: [IpAddr; 3], device: SocketAddr, lan: Option<Lan>) -> Self {
        let node = |(name, address): (&str, IpAddr)| Node {
            name: name.to_owned(),
            host: address.to_string(),
            bind: if lan.is_some() { Node::default().bind } else { address },
            peer_port: 7400,
            admin_port: 7401,
        };
        let plant = Plant {
            deadline: DEADLINE,
            nodes: NODES.into_iter().zip(addresses).map(node).collect(),
            cells: vec![cell(CELL, controller("oven", device, PORT))],
            ..Plant::default()
        };
        let program = vec![env!("CARGO_BIN_EXE_qgate").to_owned()];
        Self { nodes: Default::default(), plant, program, lan, folder: TempDir::new().unwrap() }
    }

    pub(crate) fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub(crate) fn lan(&self) -> &Lan {
        self.lan.as_ref().expect("the rig is on a LAN")
    }

    /// Where a station reaches `port` through `node`.
    pub(crate) fn gate(&self, node: usize, port: u16) -> SocketAddr {
        self.plant.nodes[node].address(port).resolve().unwrap()
    }

    /// Writes the plant file and makes its keys.
    pub(crate) fn init(&self) {
        fs::write(self.folder().join(PLANT_FILE), self.plant.to_toml()).unwrap();
        self.succeed(&["init", PLANT_FILE]);
    }

    pub(crate) fn start_all(&mut self) {
        self.init();
        (0..3).for_each(|node| self.start(node));
        self.wait_until_healthy();
    }

    pub(crate) fn start(&mut self, node: usize) {
        let name = NODES[node];
        let log = File::options().create(true).append(true).open(self.log_file(name)).unwrap();
        let mut command = self.command(&["run", PLANT_FILE, "--node", name, "--data", name]);
        self.nodes[node] = Some(self.on_host(node, || Process::spawn(command.stderr(log))));
    }

    pub(crate) fn kill(&mut self, node: usize) {
        self.nodes[node] = None;
    }

    /// Stops a node as its service manager does.
    pub(crate) fn stop(&mut self, node: usize) {
        let mut process = self.nodes[node].take().expect("the node is running");
        process.signal(Signal::TERM);
        assert!(eventually("the node exits", || process.0.try_wait().unwrap()).success());
    }

    pub(crate) fn reload(&self, node: usize) {
        self.signal(node, Signal::HUP);
    }

    /// Returns once all of a node's threads stand still.
    pub(crate) fn pause(&self, node: usize) {
        self.signal(node, Signal::STOP);
        let process = self.nodes[node].as_ref().map(|it| Pid::from_child(&it.0));
        waitpid(process, WaitOptions::UNTRACED).unwrap();
    }

    pub(crate) fn signal(&self, node: usize, signal: Signal) {
        self.nodes[node].as_ref().expect("the node is running").signal(signal);
    }

    /// Waits until every node is up and every cell writable, and returns the first cell's leader.
    pub(crate) fn wait_until_healthy(&self) -> usize {
        eventually("the plant is healthy", || {
            let output = self.qgate(&["status", PLANT_FILE, "--json"]);
            let status: Value = serde_json::from_slice(&output.stdout).ok()?;
            let all_up = status["nodes"].as_array()?.iter().all(|node| node["state"] == "up");
            let cell = status["cells"].as_array()?.iter().find(|cell| cell["name"] == CELL)?;
            let leader = NODES.iter().position(|&name| cell["leader"] == name);
            leader.filter(|_| all_up && output.status.success())
        })
    }

    /// The first cell's writes, as far as `node` knows them.
    pub(crate) fn writes(&self, node: usize) -> Vec<Value> {
        let lines = self.succeed(&["log", NODES[node], "--cell", CELL, "--format", "jsonl"]);
        lines.lines().map(|line| line.parse().unwrap()).collect()
    }

    pub(crate) fn verify(&self) {
        self.succeed(&[&["verify", PLANT_FILE][..], &NODES].concat());
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub(crate) fn succeed(&self, args: &[&str]) -> String {
        succeeded(self.qgate(args))
    }

    pub(crate) fn qgate(&self, args: &[&str]) -> Output {
        self.on_host(0, || self.command(args).output().unwrap())
    }

    pub(crate) fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.program[0]);
        command.args(&self.program[1..]).args(args);
        command.current_dir(self.folder()).env("QGATE_MEMO_DIR", "memos");
        command
    }

    fn on_host<T: Send>(&self, node: usize, work: impl FnOnce() -> T + Send) -> T {
        match &self.lan {
            Some(lan) => lan.nodes[node].run(work),
            None => work(),
        }
    }

    pub(crate) fn log_file(&self, name: &str) -> PathBuf {
        self.folder().join(format!("{name}.log"))
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for name in NODES.iter().filter(|_| thread::panicking()) {
            let log = fs::read_to_string(self.log_file(name)).unwrap_or_default();
            eprintln!("--- node {name}\n{log}");
        }
        for cell in self.plant.cells.iter().filter(|_| thread::panicking()) {
            for wanted in ["--events", "--outcome=dropped"] {
                let log = self.qgate(&["log", NODES[1], "--cell", &cell.name, "--last=20", wanted]);
                eprintln!("--- {} {wanted}\n{}", cell.name, String::from_utf8_lossy(&log.stdout));
            }
        }
    }
}

/// Three hosts for nodes, plugged into a fourth that also runs the stations and controllers.
pub(crate) struct Lan {
    pub(crate) nodes: [Host; 3],
    pub(crate) floor: Host,
}

impl Lan {
    pub(crate) const INTERFACE: &str = "plant";
    pub(crate) const FLOOR: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 100));

    pub(crate) fn new() -> Self {
        let floor = Host::new();
        floor.sh("ip link add switch up type bridge");
        floor.sh(&format!("ip addr add {}/24 dev switch", Self::FLOOR));
        let nodes = [0, 1, 2].map(|node| {
            let host = Host::new();
            host.plug(Self::INTERFACE, &floor, &format!("port{node}"));
            host.sh(&format!("ip addr add {}/24 dev {}", Self::address(node), Self::INTERFACE));
            floor.sh(&format!("ip link set port{node} master switch"));
            host
        });
        Self { nodes, floor }
    }

    /// A second switch for a retrofit, which every node is plugged into.
    pub(crate) fn isolated_switch(&self) -> Host {
        let isolated = Host::new();
        isolated.sh("ip link add switch up type bridge");
        for (number, node) in self.nodes.iter().enumerate() {
            node.plug("isolated", &isolated, &format!("port{number}"));
            node.sh(&format!("ip addr add 10.0.0.20{number}/32 dev isolated"));
            isolated.sh(&format!("ip link set port{number} master switch"));
        }
        isolated
    }

    fn address(node: u8) -> IpAddr {
        Ipv4Addr::new(10, 0, 0, node + 1).into()
    }
}

/// A child that is killed when the test ends, however it ends.
pub(crate) struct Process(pub(crate) Child);

impl Process {
    pub(crate) fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap_or_else(|error| panic!("{command:?}: {error}")))
    }

    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub(crate) fn cell(name: &str, controller: Controller) -> Cell {
    let nodes = NODES.map(str::to_owned);
    Cell { name: name.to_owned(), nodes, controllers: vec![controller], ..Cell::default() }
}

pub(crate) fn controller(name: &str, device: SocketAddr, port: u16) -> Controller {
    Controller { name: name.to_owned(), address: device.into(), port, ..Controller::default() }
}

/// For a test in which no request may fail, since a node that other work stalls for 225 ms drops
/// writes. All that this thread starts inherits its priority.
pub(crate) fn take_priority() {
    _ = rustix::process::setpriority_process(None, -20);
}

pub(crate) fn spare_address() -> IpAddr {
    Ipv4Addr::new(127, fastrand::u8(16..250), fastrand::u8(..), fastrand::u8(1..255)).into()
}

pub(crate) fn succeeded(output: Output) -> String {
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{}\n{out}\n{err}", output.status);
    out.into_owned()
}

#[track_caller]
pub(crate) fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = check() {
            return value;
        }
        assert!(start.elapsed() < Duration::from_secs(30), "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
