//! Keeps `qgate archive` at work beside a node, releasing each segment as soon as it is copied.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::cluster::{Cluster, NodeProcess};
use crate::error::{Context, Result};
use crate::process::{self, Process};

/// The exit code for a segment that is not intact. A fault may well cause any other failure.
const NOT_INTACT: i32 = 1;

pub(super) struct Archiver {
    command: Command,
    log: PathBuf,
    running: Option<Process>,
}

impl Archiver {
    pub(super) fn new(cluster: &Cluster, node: &NodeProcess, archive: &Path) -> Result<Self> {
        fs::create_dir_all(archive).or_cannot_at("create", archive)?;
        fs::write(archive.join("qgate-archive"), "").or_cannot_at("mark", archive)?;
        let mut command = Command::new(&cluster.setup.qgate);
        command.arg("archive").args([&cluster.scenario.plant_file(), &node.data]);
        command.args(["--keep-days", "0", "--to"]).arg(archive);
        let log = node.log.with_extension("archive.log");
        command.stdout(process::append_to(&log)?).stderr(process::append_to(&log)?);
        Ok(Self { command, log, running: None })
    }

    /// Starts another run if the last has ended, and fails if that one found damage.
    pub(super) fn tend(&mut self) -> Result<()> {
        match self.running.as_mut().map(Process::exit) {
            Some(None) => return Ok(()),
            Some(Some(exit)) if exit.code() == Some(NOT_INTACT) => {
                return Err(process::failure("`qgate archive`", exit, &self.log));
            }
            _ => {}
        }
        self.running = Some(Process::spawn(&mut self.command)?);
        Ok(())
    }

    /// Kills a run that is under way, as the loss of its machine would.
    pub(super) fn kill(&mut self) {
        self.running = None;
    }

    /// Makes one last run, which must succeed.
    pub(super) fn finish(&mut self) -> Result<()> {
        self.kill();
        let exit = self.command.status().or_cannot("run `qgate archive`")?;
        if exit.success() {
            Ok(())
        } else {
            Err(process::failure("`qgate archive`", exit, &self.log))
        }
    }
}

/// Counts the segments under a folder.
pub(super) fn count_segments(dir: &Path) -> u64 {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_segment = |path: &Path| path.extension().is_some_and(|extension| extension == "seg");
    entries.map(|path| count_segments(&path) + u64::from(is_segment(&path))).sum()
}
