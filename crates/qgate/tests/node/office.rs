//! A plant whose nodes each have files of their own, and the computer on which those are made.

use std::fs;
use std::io::{self, Write};
use std::net::{TcpStream, UdpSocket};
use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;

use qgate_admin::{Client, Intent, Offer};
use qgate_config::keys::{Bundle, TokenSecret};
use qgate_config::revision::Revision;
use qgate_config::{Plant, PlantId, Station as Listed};
use qgate_plant::Signal;
use serde_json::Value;

use crate::rig::{QGATE, Rig, eventually};

pub(crate) struct Office {
    pub(crate) rig: Rig,
    /// It holds `plant.toml` and the key folder.
    pub(crate) folder: PathBuf,
}

/// What came of a command.
#[derive(Debug)]
pub(crate) struct Ran {
    pub(crate) code: i32,
    pub(crate) out: String,
    pub(crate) err: String,
}

impl Office {
    pub(crate) fn start(edit: impl FnOnce(&mut Plant)) -> Self {
        Self::start_for("--cells 1 --controllers 2", edit)
    }

    pub(crate) fn start_for(size: &str, edit: impl FnOnce(&mut Plant)) -> Self {
        let mut office = Self::plan(size, edit);
        office.run_only(0..office.rig.cluster.nodes.len());
        office.qgate("status plant.toml");
        office.rig.cluster.wait_until_ready().unwrap();
        office
    }

    /// Makes the bundles, and starts no node.
    pub(crate) fn plan(size: &str, edit: impl FnOnce(&mut Plant)) -> Self {
        let mut rig = Rig::prepare_for(size);
        let (file, folder) = (rig.plant_file(), rig.plant_file().with_file_name(""));
        rig.plant.tags = Some(folder.join("tags.csv"));
        edit(&mut rig.plant);
        let mut office = Self { rig, folder };
        office.set_scale("0.1");
        office.save();
        office.qgate("init plant.toml").succeeds();
        office.qgate("bundle plant.toml --to etc").succeeds();
        for node in &mut office.rig.cluster.nodes {
            let own = office.folder.join("etc").join(&node.name).join("plant.toml");
            *node.command.iter_mut().find(|word| **word == file).unwrap() = own.into();
        }
        office
    }

    /// Writes the plant file as a person would, with paths that are relative to it.
    pub(crate) fn save(&self) {
        let plant =
            Plant { keys: "keys".into(), tags: Some("tags.csv".into()), ..self.rig.plant.clone() };
        fs::write(self.rig.plant_file(), plant.to_toml()).unwrap();
    }

    pub(crate) fn set_scale(&self, scale: &str) {
        let controller = &self.rig.plant.cells[0].controllers[0].name;
        let list = format!("Name,Controller,Address,Scale\nsetpoint,{controller},0,{scale}\n");
        fs::write(self.folder.join("tags.csv"), list).unwrap();
    }

    /// Has one controller take UDP in the place of the other, which only these `nodes` can't do while
    /// the result lives. No port gets a new meaning by that.
    pub(crate) fn block(&mut self, nodes: &[usize]) -> Vec<UdpSocket> {
        let controllers = &mut self.rig.plant.cells[0].controllers;
        let next = usize::from(!controllers[1].takes_udp());
        controllers.iter_mut().zip(0..).for_each(|(it, n)| it.udp_stations = Some(n == next));
        let port = controllers[next].port;
        nodes.iter().map(|&node| UdpSocket::bind(self.rig.address(node, port)).unwrap()).collect()
    }

    /// Brings the next revision only to these `nodes`, as `apply` does if the others fail just after
    /// they have rehearsed it.
    pub(crate) fn apply_only_to(&self, nodes: &[usize]) {
        self.save();
        self.qgate("init plant.toml").succeeds();
        let plant = &self.rig.plant;
        let earlier = Vec::from_iter(Revision::of_key_folder(plant).unwrap());
        let key = TokenSecret::signers(plant).unwrap()[0].signing_key().unwrap();
        let (id, files) = (PlantId::load(plant).unwrap(), Bundle::gather(&self.rig.plant_file()));
        let signed =
            Revision::sign(id, (&earlier, &[]), files.unwrap().files(), ("admin", &key), "test");
        let revision = signed.unwrap();
        fs::write(plant.keys.join("revision"), revision.packed()).unwrap();
        let offer = Offer {
            revision: revision.into(),
            steps: Vec::new(),
            intent: Intent::Run,
            is_witnessed: false,
        };
        let names = Vec::from_iter(nodes.iter().map(|&node| &*plant.nodes[node].name));
        Client::signer(plant).unwrap().offer(&names, &offer, |_, answer| _ = answer.unwrap());
    }

    pub(crate) fn name(&self, node: usize) -> String {
        self.rig.cluster.nodes[node].name.clone()
    }

    pub(crate) fn command(&self, words: &str) -> Command {
        let mut command = Command::new(QGATE);
        command.args(words.split_whitespace()).current_dir(&self.folder);
        command
    }

    pub(crate) fn qgate(&self, words: &str) -> Ran {
        Ran::of(&mut self.command(words))
    }

    /// Saves the plant file, and applies it with these `options`.
    pub(crate) fn apply(&self, options: &str) -> Ran {
        self.save();
        self.qgate(&format!("apply plant.toml --reason {options}"))
    }

    /// Copies the plant's files, with all their secrets, into a folder of this `name`.
    pub(crate) fn copy_to(&self, name: &str) {
        self.shell(&format!("mkdir {name} && cp -r plant.toml tags.csv keys {name}"));
    }

    pub(crate) fn shell(&self, line: &str) {
        Ran::of(Command::new("sh").args(["-c", line]).current_dir(&self.folder)).succeeds();
    }

    /// Waits until each node runs the revision of its number, or with 0 none.
    pub(crate) fn await_revisions(&self, numbers: &[u64]) {
        for (node, &number) in numbers.iter().enumerate() {
            self.rig.await_snapshot(node, |it| it.revision.map_or(0, |id| id.number) == number);
        }
    }

    /// Kills all other nodes, and then has these answer.
    pub(crate) fn run_only(&mut self, nodes: Range<usize>) {
        let all = self.rig.cluster.nodes.iter_mut().enumerate();
        all.filter(|(node, _)| !nodes.contains(node)).for_each(|(_, node)| node.kill());
        nodes.clone().for_each(|node| self.rig.cluster.nodes[node].start().unwrap());
        nodes.for_each(|node| self.await_health(node));
    }

    /// Waits until a node answers, whichever keys and tokens it has.
    pub(crate) fn await_health(&self, node: usize) {
        let ask = || {
            let port = self.rig.plant.nodes[node].admin_port;
            let mut socket = TcpStream::connect(self.rig.address(node, port))?;
            socket.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
            io::read_to_string(socket)
        };
        eventually(|| match ask() {
            Ok(answer) if answer.ends_with("ok\n") => Ok(()),
            other => Err(format!("{} gives {other:?}", self.name(node))),
        });
    }

    /// Gives a node its bundle, and has it reload.
    pub(crate) fn hand_out(&self, node: usize) {
        self.qgate(&format!("bundle plant.toml --to etc --node {}", self.name(node))).succeeds();
        self.rig.cluster.nodes[node].signal(Signal::HUP);
    }

    /// Runs a command, and again only for as long as it says that a node was too slow for it.
    pub(crate) fn qgate_patiently(&self, command: &str) -> Ran {
        const STARVED: [&str; 3] = ["no answer in time", "isn't answering", "no quorum to log"];
        let mut last = None;
        eventually(|| {
            let ran = last.insert(self.qgate(command));
            let is_missed = STARVED.iter().any(|it| ran.out.contains(it) || ran.err.contains(it));
            if is_missed { Err(format!("{ran:?}")) } else { Ok(()) }
        });
        last.unwrap()
    }

    /// Waits until `qgate status` exits with `code`, and its JSON is `wanted`.
    pub(crate) fn await_status(&self, code: i32, wanted: impl Fn(&Value) -> bool) {
        eventually(|| {
            let ran = self.qgate("status plant.toml --json");
            let is_so = ran.code == code && wanted(&serde_json::from_str(&ran.out).unwrap());
            is_so.then_some(()).ok_or(format!("{ran:?}"))
        });
    }

    /// Waits until the first cell's log has `words` that many `times`, and returns it.
    pub(crate) fn await_events(&self, words: &str, times: usize) -> String {
        let (cell, mut log) = (&self.rig.plant.cells[0].name, String::new());
        eventually(|| {
            log = self.qgate(&format!("log data/{} --cell {cell} --events", self.name(0))).out;
            (log.matches(words).count() == times).then_some(()).ok_or(log.clone())
        });
        log
    }
}

impl Ran {
    pub(crate) fn of(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        let [out, err] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        Self { code: output.status.code().unwrap(), out, err }
    }

    #[track_caller]
    pub(crate) fn succeeds(self) -> Self {
        self.ends(0, "")
    }

    /// Checks the exit code, and that the command printed `words`.
    #[track_caller]
    pub(crate) fn ends(self, code: i32, words: &str) -> Self {
        let has_words = self.out.contains(words) || self.err.contains(words);
        assert!(self.code == code && has_words, "expected {code} and {words:?}: {self:?}");
        self
    }
}

pub(crate) fn listed(name: &str, host: &str, rules: &[&str]) -> Listed {
    let write = rules.iter().map(|rule| rule.parse().unwrap()).collect();
    Listed { name: name.into(), hosts: vec![host.parse().unwrap()], write, ..Listed::default() }
}
