//! Starting, signalling and measuring processes.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Seek};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};

use crate::error::{Context, Error, Result};
use crate::report::Usage;
use crate::{clock, sys};

/// A process in a group of its own. The group is killed when this is dropped, and the process
/// also if the thread that started it dies.
pub(crate) struct Process {
    child: Child,
    exit: Option<ExitStatus>,
}

impl Process {
    pub(crate) fn spawn(command: &mut Command) -> Result<Self> {
        sys::die_with_parent(command);
        let child = command.process_group(0).stdin(Stdio::null()).spawn();
        Ok(Self { child: child.or_cannot(&format!("start {}", describe(command)))?, exit: None })
    }

    pub(crate) fn id(&self) -> u32 {
        self.child.id()
    }

    /// The lines that it prints, if its output was piped.
    pub(crate) fn take_output(&mut self) -> Option<BufReader<ChildStdout>> {
        self.child.stdout.take().map(BufReader::new)
    }

    pub(crate) fn signal(&self, signal: Signal) {
        // Once the process has been waited for, its id may be another's.
        if self.exit.is_none() {
            kill_process_group(Pid::from_child(&self.child), signal).ok();
        }
    }

    /// Waits until every thread has obeyed a SIGSTOP, which on a busy machine takes milliseconds.
    pub(crate) fn wait_until_stopped(&self) {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        if self.exit.is_none() {
            waitid(WaitId::Pid(Pid::from_child(&self.child)), options).ok();
        }
    }

    pub(crate) fn exit(&mut self) -> Option<ExitStatus> {
        self.exit = self.exit.or_else(|| self.child.try_wait().ok().flatten());
        self.exit
    }

    pub(crate) fn wait(&mut self, what: &str, limit: Duration) -> Result<ExitStatus> {
        clock::wait_for(what, limit, || Ok(self.exit()))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        self.child.wait().ok();
    }
}

/// What the live processes in these groups have used so far.
pub(crate) fn usage(groups: &[u32]) -> Usage {
    let (mut usage, tick) = (Usage::default(), 1.0 / procfs::ticks_per_second() as f64);
    for process in procfs::process::all_processes().into_iter().flatten().flatten() {
        if let Ok(stat) = process.stat()
            && groups.contains(&(stat.pgrp as u32))
        {
            usage.user_seconds += stat.utime as f64 * tick;
            usage.kernel_seconds += stat.stime as f64 * tick;
            let peak_kib = process.status().ok().and_then(|status| status.vmhwm);
            usage.peak_memory_mib += peak_kib.unwrap_or(0) as f64 / 1024.0;
        }
    }
    usage
}

/// Runs a command to its end, and returns what it printed.
pub(crate) fn output(command: &mut Command) -> Result<String> {
    let output = command.output().or_cannot(&format!("run {}", describe(command)))?;
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|o| String::from_utf8_lossy(&o).into_owned());
    if output.status.success() {
        return Ok(stdout);
    }
    Err(Error::Failed { program: describe(command), output: tail(&(stdout + &stderr)) })
}

/// Runs a command that may print more than fits in memory.
pub(crate) fn for_each_line(
    command: &mut Command,
    mut each: impl FnMut(&str) -> Result<()>,
) -> Result<()> {
    let mut errors = tempfile::tempfile().or_cannot("create a temporary file")?;
    command.stdout(Stdio::piped()).stderr(errors.try_clone().or_cannot("share a file")?);
    let mut process = Process::spawn(command)?;
    let stdout = process.child.stdout.take().expect("it was piped");
    let (mut lines, mut line) = (BufReader::with_capacity(64 << 10, stdout), String::new());
    while lines.read_line(&mut line).or_cannot("read a program's output")? > 0 {
        if clock::interrupted() {
            return Err(Error::Interrupted);
        }
        each(&line)?;
        line.clear();
    }
    if process.exit.insert(process.child.wait().or_cannot("wait for a program")?).success() {
        return Ok(());
    }
    errors.rewind().and_then(|()| errors.read_to_string(&mut line)).or_cannot("read its errors")?;
    Err(Error::Failed { program: describe(command), output: tail(&line) })
}

pub(crate) fn append_to(path: &Path) -> Result<File> {
    File::options().create(true).append(true).open(path).or_cannot_at("open", path)
}

/// The error for a process that ended when it should not have, with the end of its log.
pub(crate) fn failure(what: &str, exit: ExitStatus, log: &Path) -> Error {
    let output = tail(&String::from_utf8_lossy(&fs::read(log).unwrap_or_default()));
    Error::Failed { program: what.to_owned(), output: format!("{exit}\n{output}") }
}

fn describe(command: &Command) -> String {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    format!("`{}`", words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" "))
}

fn tail(text: &str) -> String {
    let lines: Vec<&str> = text.lines().collect();
    lines[lines.len().saturating_sub(12)..].join("\n")
}
