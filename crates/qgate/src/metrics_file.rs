//! Lets Prometheus see whether a feed or a witness is doing its work.
//!
//! The nodes can't tell: a feed whose receiver is down asks them as often as a healthy one. A file
//! also outlasts the process, so its time grows old when that dies.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use jiff::Timestamp;
use qgate_durable as durable;

const METRIC: &str = "qgate_task_last_success_timestamp_seconds";

#[derive(clap::Args)]
pub(crate) struct MetricsFile {
    /// Keep the time of the last good round in this file, for node_exporter's textfile collector
    #[arg(long = "metrics-file", id = "metrics_file", value_name = "FILE.prom")]
    path: Option<PathBuf>,
}

impl MetricsFile {
    /// Makes a missing file with the time 0, so that a task that never succeeds is noticed too.
    pub(crate) fn create(&self, task: &str) -> anyhow::Result<()> {
        let Some(path) = self.path.as_ref().filter(|path| !path.exists()) else { return Ok(()) };
        write(path, task, Timestamp::UNIX_EPOCH).with_context(|| path.display().to_string())
    }

    /// A failure here doesn't stop the task, and the time that it leaves raises the alert.
    pub(crate) fn note_success(&self, task: &str) {
        if let Some(path) = &self.path
            && let Err(error) = write(path, task, Timestamp::now())
        {
            tracing::warn!("{}: {error}", path.display());
        }
    }
}

fn write(path: &Path, task: &str, time: Timestamp) -> io::Result<()> {
    durable::replace(&std::path::absolute(path)?, durable::ORDINARY, |file| {
        writeln!(file, "# HELP {METRIC} When a round last went well for every cell.")?;
        writeln!(file, "# TYPE {METRIC} gauge")?;
        writeln!(file, "{METRIC}{{task=\"{task}\"}} {}", time.as_second())
    })
    .map(drop)
}
