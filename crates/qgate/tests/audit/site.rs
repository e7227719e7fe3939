//! A plant of one cell in a temporary folder, in which commands run.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use qgate_audit::log::{FetchRevision, Labels, Query};
use qgate_audit::search::{Local, Replica};
use qgate_audit::{Outliner, Signers, Source, TagCache};
use qgate_chain::Hash;
use qgate_config::{NodeSecret, Plant, PlantId, PublicKeys, keys};
use qgate_history::synthetic::Traffic;
use qgate_history::{History, SignedHead};
use qgate_store::{Error, Options, Store};
use serde_json::Value;
use tempfile::TempDir;

use crate::nodes::{FolderNodes, in_quorum};

pub(crate) const NODES: [&str; 3] = ["a", "b", "c"];
/// How many records a flooded cell logs between two signatures.
pub(crate) const SIGNING_GAP: usize = 800;

pub(crate) type Bodies = Vec<Vec<u8>>;

pub(crate) struct Site {
    root: TempDir,
    plant: Plant,
    pub(crate) environment: Vec<(&'static str, String)>,
}

#[derive(Debug)]
pub(crate) struct Output {
    pub(crate) code: i32,
    pub(crate) out: String,
    pub(crate) err: String,
}

pub(crate) fn traffic(writes: u64) -> Bodies {
    Traffic::new("paint", writes, 1).collect()
}

pub(crate) fn sign_as(plant: &Plant, node: &str, cell: &str, len: u64, hash: Hash) -> SignedHead {
    let (secret, id) = (NodeSecret::load(plant, node), PlantId::load(plant));
    SignedHead::sign(secret.unwrap().signing_key(), &id.unwrap().0, cell, node, len, hash)
}

fn node_section(name: &str, host: u8) -> String {
    format!("[[node]]\nname='{name}'\nhost='127.0.0.{host}'\npeer_port=7400\nadmin_port=7401\n")
}

impl Site {
    pub(crate) fn new() -> Self {
        let root = TempDir::new().unwrap();
        let nodes = NODES.iter().zip(1..).map(|(name, host)| node_section(name, host));
        let cell = "[[cell]]\nname='paint'\nnodes=['a','b','c']\n\
                    [[cell.controller]]\nname='oven'\naddress='127.0.0.9:5020'\nport=6001\n";
        fs::write(root.path().join("plant"), nodes.collect::<String>() + cell).unwrap();
        let plant = Plant::load(root.path().join("plant")).unwrap();
        keys::init(&plant).unwrap();
        Self { root, plant, environment: Vec::new() }
    }

    /// A site whose folders `nodes` hold `bodies`, signed by all three nodes.
    pub(crate) fn honest(nodes: &[&str], bodies: &[Vec<u8>]) -> Self {
        let site = Self::new();
        let heads = site.sign(&NODES, bodies);
        nodes.iter().for_each(|node| site.fill(node, bodies, &heads));
        site
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub(crate) fn extend_plant(&self, text: &str) {
        fs::write(self.path("plant"), fs::read_to_string(self.path("plant")).unwrap() + text)
            .unwrap();
    }

    /// Says that the unit ids of the plant file's last controller are separate devices.
    pub(crate) fn with_gateway(mut self) -> Self {
        self.extend_plant("gateway=true\n");
        self.add_setting("");
        self
    }

    /// Adds a controller to the cell.
    pub(crate) fn with_controller(mut self, name: &str, address: &str) -> Self {
        let port = 6001 + self.plant.cells[0].controllers.len();
        self.extend_plant(&format!(
            "[[cell.controller]]\nname='{name}'\naddress='{address}'\nport={port}\n"
        ));
        self.add_setting("");
        self
    }

    pub(crate) fn plant(&self) -> &Plant {
        &self.plant
    }

    /// Puts a line at the top of the plant file.
    pub(crate) fn add_setting(&mut self, line: &str) {
        let rest = fs::read_to_string(self.path("plant")).unwrap();
        fs::write(self.path("plant"), format!("{line}\n{rest}")).unwrap();
        self.plant = Plant::load(self.path("plant")).unwrap();
    }

    /// Makes the outlines in a node's folder, as the node would.
    pub(crate) fn outline(&self, node: &str) {
        let signers = Signers::of(&self.plant, &PublicKeys::load(&self.plant).unwrap(), "paint");
        let mut outliner = Outliner::new(&self.path(node));
        let sign = |subject: &str, len, hash| self.sign_one(node, subject, len, hash);
        while outliner.step(&signers, &sign).unwrap() {}
        if let Some(archive) = &self.plant.archive {
            while outliner.recall(&signers, archive, &sign).unwrap_or(false) {}
            while outliner.step(&signers, &sign).unwrap() {}
        }
    }

    /// Moves a node's full segments to the folder `archive`.
    pub(crate) fn offload(&self, node: &str) {
        fs::create_dir(self.path("archive")).unwrap();
        fs::write(self.path("archive/qgate-archive"), "").unwrap();
        self.qgate(&format!("archive plant {node} --to archive --keep-days 0")).expect(0, "");
    }

    pub(crate) fn sign_one(&self, node: &str, cell: &str, len: u64, hash: Hash) -> SignedHead {
        sign_as(&self.plant, node, cell, len, hash)
    }

    /// Adds nodes that guard nothing, with their keys and a roster.
    pub(crate) fn add_nodes(&mut self, names: &[&str]) {
        for (name, host) in names.iter().zip(4..) {
            self.extend_plant(&node_section(name, host));
        }
        self.plant = Plant::load(self.path("plant")).unwrap();
        keys::init(&self.plant).unwrap();
        let admit =
            |roster: &mut keys::Roster| roster.admit(&mut self.plant.clone(), None).map(drop);
        keys::Roster::update(&self.plant, admit).unwrap();
    }

    pub(crate) fn source(&self, node: &str) -> Source {
        Source::open(&self.path(node).as_path().into(), None).unwrap()
    }

    /// What the admin port of node `a` would answer.
    pub(crate) fn serve(&self, route: &str, query: &str) -> Result<String, String> {
        let mut out = Vec::new();
        let served = if route == "log" {
            let nodes = FolderNodes::of(self);
            nodes.say_of_paint("a", Replica { leads: true, ..in_quorum(0) });
            let labels = Labels { plant: Some(&self.plant), ..Labels::default() };
            Query::from_url_query(query).and_then(|query| {
                qgate_audit::answer(&mut nodes.remote().only_on("a"), &query, &labels, &mut out)
            })
        } else {
            qgate_audit::serve(self.source("a"), &self.plant, route, query, &mut out)
        };
        let text = String::from_utf8(out).unwrap();
        assert!(served.is_ok() || text.trim().is_empty(), "a refusal must come before any line");
        // A slow search keeps its connection alive with empty lines.
        let lines = text.split_inclusive('\n').filter(|&it| route != "log" || it != "\n").collect();
        served.map(|()| lines).map_err(|error| error.to_string())
    }

    /// What its `/api/log` would answer, with the tags of each line's revision.
    pub(crate) fn serve_log_by_day(&self, query: &str) -> String {
        let (source, cache, mut out) = (self.source("a"), TagCache::default(), Vec::new());
        let stored = source.revisions();
        let fetch: FetchRevision = Box::new(move |_, id| stored.read(id));
        let labels =
            Labels { plant: Some(&self.plant), past: Some((&fetch, &cache)), ..Labels::default() };
        let query = Query::from_url_query(query).unwrap();
        qgate_audit::answer(&mut Local::new(source), &query, &labels, &mut out).unwrap();
        String::from_utf8(out).unwrap()
    }

    /// The heads that `nodes` would sign as `bodies` are committed.
    pub(crate) fn sign(&self, nodes: &[&str], bodies: &[Vec<u8>]) -> Vec<SignedHead> {
        self.sign_as("paint", nodes, bodies)
    }

    /// The same, for a cell of any name.
    pub(crate) fn sign_as(
        &self,
        cell: &str,
        nodes: &[&str],
        bodies: &[Vec<u8>],
    ) -> Vec<SignedHead> {
        self.sign_with_others(cell, 0, nodes, bodies)
    }

    /// The same, on nodes that sign the heads of so many other cells along with it.
    pub(crate) fn sign_with_others(
        &self,
        cell: &str,
        others: u64,
        nodes: &[&str],
        bodies: &[Vec<u8>],
    ) -> Vec<SignedHead> {
        let id = PlantId::load(&self.plant).unwrap();
        let secrets: Vec<_> =
            nodes.iter().map(|n| NodeSecret::load(&self.plant, n).unwrap()).collect();
        let (mut heads, mut len, mut hash) = (Vec::new(), 0, Hash::ZERO);
        for run in bodies.chunks(SIGNING_GAP) {
            len += run.len() as u64;
            hash = run.iter().fold(hash, |hash, body| hash.link(body));
            heads.extend(nodes.iter().zip(&secrets).map(|(node, secret)| {
                let all =
                    [(cell, len, hash)].into_iter().chain((0..others).map(|n| ("other", n, hash)));
                let sign = |cell: &str, len, hash| {
                    SignedHead::sign(secret.signing_key(), &id.0, cell, node, len, hash)
                };
                qgate_history::sign_jointly(&Vec::from_iter(all), sign).remove(0)
            }));
        }
        heads
    }

    /// Makes the node's folder anew, with exactly these records and heads.
    pub(crate) fn fill(&self, node: &str, bodies: &[Vec<u8>], heads: &[SignedHead]) {
        let dir = self.path(node);
        if dir.exists() {
            fs::remove_dir_all(dir.join("history")).unwrap();
        } else {
            self.open(node).close().unwrap();
        }
        let (mut history, _) = History::open(&dir.join("history/paint")).unwrap();
        history.append(bodies).unwrap();
        history.add_heads(heads).unwrap();
        history.sync().unwrap();
    }

    /// Holds the node's folder as a running node does.
    pub(crate) fn open(&self, node: &str) -> Store {
        let (dir, memo_dir) = (self.path(node), Some(self.path("memos")));
        let plant = PlantId::load(&self.plant).unwrap().to_string();
        let options = || Options {
            dir: dir.clone(),
            plant: plant.clone(),
            node: node.into(),
            memo_dir: memo_dir.clone(),
            writers: 1,
        };
        let began = Instant::now();
        loop {
            match Store::open(options()) {
                // Another test's child process shares the last locks until it has started its program.
                Err(Error::InUse(_) | Error::AlreadyRunning(_))
                    if began.elapsed().as_secs() < 30 =>
                {
                    thread::sleep(Duration::from_millis(10));
                }
                opened => return opened.unwrap(),
            }
        }
    }

    /// Runs `qgate` with these words as its arguments. No node runs here, so `archive` needs its flag.
    pub(crate) fn qgate(&self, words: &str) -> Output {
        let flag = words.starts_with("archive ").then_some("--without-quorum");
        self.run(Command::new(env!("CARGO_BIN_EXE_qgate")).args(words.split(' ').chain(flag)))
    }

    /// Runs the verifier that was written from `docs/reference/formats.md`.
    pub(crate) fn python(&self, words: &str) -> Output {
        let verifier = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/verify.py");
        self.run(Command::new("python3").arg(verifier).args(words.split(' ')))
    }

    pub(crate) fn flip(&self, file: &str, at: usize) {
        let mut bytes = fs::read(self.path(file)).unwrap();
        bytes[at] ^= 4;
        fs::write(self.path(file), bytes).unwrap();
    }

    fn run(&self, command: &mut Command) -> Output {
        command.env_clear().env("PATH", std::env::var_os("PATH").unwrap()).env("TZ", "CET-1");
        let output =
            command.envs(self.environment.clone()).current_dir(&self.root).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        let code = output.status.code().unwrap();
        Output { code, out: text(output.stdout), err: text(output.stderr) }
    }
}

impl Output {
    /// Checks the exit code, and that the output contains `text`.
    #[track_caller]
    pub(crate) fn expect(self, code: i32, text: &str) -> Self {
        let said = self.out.contains(text) || self.err.contains(text);
        assert!(self.code == code && said, "wanted {code} and {text:?}, got {self:#?}");
        self
    }

    #[track_caller]
    pub(crate) fn json(self) -> Vec<Value> {
        self.expect(0, "").out.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// The index from which the copy in `place` is said to lack records or signatures.
    #[track_caller]
    pub(crate) fn unproved(&self, place: &str) -> usize {
        assert!(self.code == 2 && !self.out.contains("NOT INTACT"), "{self:#?}");
        let start = format!("paint in {place}: NOT PROVED from record ");
        let line = self.out.lines().find_map(|line| line.strip_prefix(&start));
        line.unwrap_or_else(|| panic!("{self:#?}")).split(' ').next().unwrap().parse().unwrap()
    }

    /// The first and last index between which the copy in `place` is said to go bad.
    #[track_caller]
    pub(crate) fn located(&self, place: &str) -> (usize, usize) {
        assert_eq!(self.code, 1, "{self:#?}");
        let start = format!("paint in {place}: NOT INTACT at record ");
        let line = self.out.lines().find_map(|line| line.strip_prefix(&start));
        let place = line.unwrap_or_else(|| panic!("{self:#?}")).split(':').next().unwrap();
        let numbers: Vec<usize> = place.split([' ', ')']).flat_map(str::parse).collect();
        (numbers[0], numbers[numbers.len() - 1])
    }
}
