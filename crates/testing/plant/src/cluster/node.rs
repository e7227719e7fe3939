//! One node's process, through all its restarts.

use std::ffi::OsString;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;

use crate::error::{Context, Result};
use crate::process::{self, Process};
use crate::report::Usage;

/// A node on this machine. Dropping it kills it.
pub struct NodeProcess {
    /// Its name in the plant file.
    pub name: String,
    /// Its position in the layout.
    pub index: usize,
    /// Its data folder.
    pub data: PathBuf,
    /// The file that gets what it prints. Its process id is beside it, in `NAME.pid`.
    pub log: PathBuf,
    /// The program and its arguments.
    pub command: Vec<OsString>,
    /// Variables added to its environment.
    pub environment: Vec<(&'static str, OsString)>,
    /// The folder for its boot memo, if that is not the default.
    pub(super) memo: Option<PathBuf>,
    process: Option<Process>,
    /// What its earlier processes used.
    used: Usage,
}

impl NodeProcess {
    pub(super) fn new(name: &str, index: usize, data: PathBuf, log: PathBuf) -> Self {
        let (name, command, environment) = (name.to_owned(), Vec::new(), Vec::new());
        Self {
            name,
            index,
            data,
            log,
            command,
            environment,
            memo: None,
            process: None,
            used: Usage::default(),
        }
    }

    /// Starts it, unless it is running.
    pub fn start(&mut self) -> Result<()> {
        if self.is_running() {
            return Ok(());
        }
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).envs(self.environment.iter().cloned());
        command.envs(self.memo.iter().map(|dir| ("QGATE_MEMO_DIR", dir)));
        command.stdout(process::append_to(&self.log)?).stderr(process::append_to(&self.log)?);
        let id = self.process.insert(Process::spawn(&mut command)?).id();
        let path = self.log.with_extension("pid");
        fs::write(&path, format!("{id}\n")).or_cannot_at("write", &path)
    }

    /// Whether it has a live process, paused or not.
    pub fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| process.exit().is_none())
    }

    /// Whether someone else has killed it, or asked it to stop.
    pub(crate) fn was_ended(&mut self) -> bool {
        let exit = self.process.as_mut().and_then(Process::exit);
        exit.is_some_and(|exit| exit.success() || exit.signal() == Some(libc::SIGKILL))
    }

    /// Fails, with the end of its log, if it has ended by itself.
    pub fn ensure_alive(&mut self) -> Result<()> {
        let exit = self.process.as_mut().and_then(Process::exit);
        exit.map_or(Ok(()), |exit| Err(process::failure(&self.name, exit, &self.log)))
    }

    /// The id of its process.
    pub fn id(&self) -> Option<u32> {
        self.process.as_ref().map(Process::id)
    }

    /// Sends it a signal.
    pub fn signal(&self, signal: Signal) {
        self.process.iter().for_each(|process| process.signal(signal));
    }

    /// Freezes it with SIGSTOP, and waits until all its threads have stopped.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
        self.process.iter().for_each(Process::wait_until_stopped);
    }

    /// Lets it go on after a pause.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Kills it with SIGKILL, and waits until it is gone.
    pub fn kill(&mut self) {
        self.crash();
        self.used = self.usage();
        self.process = None;
    }

    /// Sends it SIGKILL, and doesn't wait: a process in a hanging flush can't end yet.
    pub fn crash(&self) {
        self.signal(Signal::KILL);
    }

    /// Removes its boot memo, as a restart of its machine would. It must not be running.
    pub fn lose_memo(&self) -> Result<()> {
        let mut dirs = self.memo.iter().filter(|dir| dir.exists());
        dirs.try_for_each(|dir| fs::remove_dir_all(dir).or_cannot_at("remove", dir))
    }

    /// Gives it another data folder from its next start.
    pub fn move_data(&mut self, data: PathBuf) {
        let values = self.command.iter_mut().chain(self.environment.iter_mut().map(|(_, v)| v));
        values.filter(|value| **value == self.data).for_each(|value| *value = data.clone().into());
        self.data = data;
    }

    /// Asks it to shut down with SIGTERM. Fails unless it does so cleanly.
    pub fn stop(&mut self) -> Result<()> {
        self.used = self.usage();
        let Some(mut process) = self.process.take() else { return Ok(()) };
        process.signal(Signal::TERM);
        let exit = process.wait(&format!("{} to stop", self.name), Duration::from_secs(20))?;
        if exit.success() { Ok(()) } else { Err(process::failure(&self.name, exit, &self.log)) }
    }

    /// What all its processes have used.
    pub fn usage(&self) -> Usage {
        let mut usage = process::usage(self.id().as_slice());
        let peak_memory_mib = usage.peak_memory_mib.max(self.used.peak_memory_mib);
        usage += self.used;
        Usage { peak_memory_mib, ..usage }
    }
}
