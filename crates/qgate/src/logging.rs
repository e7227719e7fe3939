//! The program's own diagnostics, which go to standard error.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use clap::ValueEnum;
use qgate_priority::channel::{Sender, channel};
use tracing::level_filters::LevelFilter;

#[derive(clap::Args)]
#[group(id = "logging")]
#[command(next_help_heading = "Diagnostics")]
pub(crate) struct Args {
    /// How diagnostics are written to standard error
    #[arg(long, global = true, env = "QGATE_LOG_FORMAT", default_value = "text")]
    log_format: Format,
    /// The least severe diagnostics to write: error, warn, info, debug or trace
    #[arg(long, global = true, env = "QGATE_LOG_LEVEL", default_value = "info")]
    log_level: LevelFilter,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
}

/// Lines that may wait for a slow reader. Past that they are lost, since a node must never wait.
const BACKLOG_LINES_MAX: usize = 4096;
/// How long the program's end waits for that reader.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(1);

/// The lines on their way to the thread that writes them. tracing-appender's queue can spin.
struct Backlog {
    entries: Sender<Entry>,
    lines: AtomicUsize,
}

enum Entry {
    Line(Vec<u8>),
    /// It is dropped once all lines before it are written.
    Mark(Sender<()>),
}

/// Dropping it waits for the diagnostics so far to be written.
pub(crate) struct Guard(Sender<Entry>);

/// Starts a thread that writes the diagnostics.
pub(crate) fn start(args: &Args) -> Guard {
    let (entries, queue) = channel();
    let guard = Guard(entries.clone());
    let writer = Arc::new(Backlog { entries, lines: AtomicUsize::new(0) });
    let backlog = writer.clone();
    let write = move |entry| match entry {
        Entry::Line(line) => {
            _ = io::stderr().write_all(&line);
            backlog.lines.fetch_sub(1, Relaxed);
        }
        Entry::Mark(mark) => drop(mark),
    };
    let thread = thread::Builder::new().name("qgate-log".into());
    thread.spawn(move || queue.iter().for_each(write)).expect("the system can start a thread");
    let logger = tracing_subscriber::fmt()
        .with_max_level(args.log_level)
        .with_target(false)
        .with_writer(writer);
    match args.log_format {
        Format::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
        Format::Json => logger.json().flatten_event(true).init(),
    }
    guard
}

impl Write for &Backlog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let admit = |lines| (lines < BACKLOG_LINES_MAX).then_some(lines + 1);
        if self.lines.fetch_update(Relaxed, Relaxed, admit).is_ok() {
            _ = self.entries.send(Entry::Line(line.to_vec()));
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        let (mark, reached) = channel();
        _ = self.0.send(Entry::Mark(mark));
        _ = reached.recv_timeout(CATCH_UP_TIME_MAX);
    }
}
