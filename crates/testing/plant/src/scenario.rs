//! A generated plant: the folder that every process of a run reads.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, thread};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{Context, Error, Result};
use crate::layout::{Cell, Hosts, Layout};
use crate::process;
use crate::spec::Spec;

/// Version 2 added options, whose defaults give the plant of version 1.
const VERSION: u32 = 2;
const FILE_NAME: &str = "scenario.json";
/// What one thread of stations or controllers handles with time to spare.
const REQUESTS_A_THREAD: f64 = 45_000.0;

/// A generated plant and its load.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The folder with `scenario.json`, `plant.toml` and the keys.
    pub dir: PathBuf,
    /// The options that it was generated from.
    pub spec: Spec,
    /// Where everything lives.
    pub layout: Layout,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    version: u32,
    spec: Spec,
    hosts: Hosts,
}

impl Scenario {
    /// Writes the scenario and its plant file to `dir`. With no hosts, it runs on loopback.
    pub fn generate(dir: &Path, spec: Spec, mut hosts: Hosts) -> Result<Self> {
        spec.validate()?;
        if hosts.nodes.is_empty() {
            hosts = Hosts::on_loopback(&spec);
        }
        let layout = Layout::new(&spec, &hosts)?;
        let scenario = Self { dir: dir.to_owned(), spec: spec.clone(), layout };
        let plant_file = scenario.plant_file();
        if plant_file.exists() && !dir.join(FILE_NAME).exists() {
            let path = plant_file.display();
            return Err(Error::Invalid(format!("{path} was not generated; choose another folder")));
        }
        fs::create_dir_all(dir).or_cannot_at("create", dir)?;
        write_json(&dir.join(FILE_NAME), &Stored { version: VERSION, spec, hosts })?;
        let text = scenario.layout.plant_file(&scenario.spec).expect("a String takes any text");
        fs::write(&plant_file, text).or_cannot_at("write", &plant_file)?;
        Ok(scenario)
    }

    /// Reads what [`Scenario::generate`] wrote.
    pub fn open(dir: &Path) -> Result<Self> {
        let Stored { version, spec, hosts } = read_json(&dir.join(FILE_NAME))?;
        if !(1..=VERSION).contains(&version) {
            return Err(Error::Invalid(format!("{FILE_NAME} is version {version}, not {VERSION}")));
        }
        spec.validate()?;
        Ok(Self { dir: dir.to_owned(), layout: Layout::new(&spec, &hosts)?, spec })
    }

    /// Has `qgate init` check the plant file and make its keys.
    pub fn init(&self, qgate: &Path) -> Result<()> {
        process::output(Command::new(qgate).arg("init").arg(self.plant_file())).map(drop)
    }

    /// The plant file that the nodes read.
    pub fn plant_file(&self) -> PathBuf {
        self.dir.join("plant.toml")
    }

    /// Deals the cells of `host` out to threads.
    pub(crate) fn cells_by_thread(&self, host: Option<&str>) -> Vec<Vec<&Cell>> {
        let (cells, load) = (self.layout.cells_on(host), &self.spec.load);
        let surge = load.flood.map_or(1.0, |flood| flood.factor.max(1.0));
        let requests = (f64::from(load.writes) * surge + f64::from(load.polls))
            * (cells.len() as f64 / self.layout.cells.len() as f64);
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let needed = ((requests / REQUESTS_A_THREAD).ceil() as usize).clamp(1, cores);
        let threads = load.threads.unwrap_or(needed).min(cells.len());
        let hand = |first| cells.iter().skip(first).step_by(threads).copied().collect();
        (0..threads).map(hand).collect()
    }
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_vec(value).or_cannot_at("encode", path)?;
    fs::write(path, text).or_cannot_at("write", path)
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = fs::read(path).or_cannot_at("read", path)?;
    serde_json::from_slice(&text).or_cannot_at("parse", path)
}
