//! A short run that shows the gate at work.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use crate::clock::{self, now_ns};
use crate::cluster::Cluster;
use crate::error::{Context, Result};
use crate::kind::Kind;
use crate::logs::Folder;
use crate::process;
use crate::report::{Fault, Report};
use crate::spec::Spec;
use crate::stations::Progress;

const PAUSE_MS: u64 = 300;
const AUDIT_LINES: usize = 6;

/// Loads a small plant, pauses a leader halfway, and tells `out` what happens.
pub fn demo(qgate: &Path, seconds: u32, out: &mut impl Write) -> Result<Report> {
    // If nobody is reading any more, the run still ends in order.
    let mut say = |text: &str| writeln!(out, "{text}").unwrap_or(());
    let spec = Spec::from_options(&format!("--seconds {seconds} --registers 4-6"))?;
    say(&format!(
        "Starting {} cells: 3 nodes, each a process with its own log, and simulated stations \
         and controllers.",
        spec.shape.cells
    ));
    let mut cluster = Cluster::temporary(qgate, spec)?;
    cluster.start()?;
    cluster.wait_until_ready()?;
    let mut load = cluster.start_load()?;
    say("Each write is flushed on 2 of the 3 nodes before its controller sees it.\n");
    load.watch(load.start_ns.midpoint(load.end_ns), |progress| say(&describe(progress)))?;

    let leader = &cluster.nodes[cluster.leader(0)?];
    let (name, cell) = (leader.name.clone(), &cluster.scenario.layout.cells[0].name);
    say(&format!("        Pausing {name}, the leader of {cell}, for {PAUSE_MS} ms."));
    let fault = Fault::begin(Kind::Pause, vec![name]);
    leader.pause();
    clock::sleep(Duration::from_millis(PAUSE_MS))?;
    leader.resume();
    load.faults.push(Fault { end: clock::to_seconds(now_ns()) + 0.5, ..fault });
    say("        Resumed. Writes that waited in its sockets are too old, and must be dropped.");
    load.watch(load.end_ns, |progress| say(&describe(progress)))?;

    say("\nComparing what stations sent, what controllers received, and the three logs.");
    let report = cluster.finish(load)?;
    let counts = &report.counts;
    say(&format!("In all, {} writes answered of {}.\n", counts.answered, counts.scheduled));
    say(&report.to_string());
    let (cell, data) = (&cluster.scenario.layout.cells[0], &cluster.nodes[0].data);
    say(&format!("\nFrom the audit log (qgate log DIR --cell {}):", cell.name));
    let table = process::output(&mut Folder { qgate, data, archive: None, cell }.command("table"))?;
    excerpt(&table).for_each(&mut say);
    out.flush().or_cannot("print the report")?;
    Ok(report)
}

fn describe(Progress { second, answered, unanswered }: Progress) -> String {
    format!("{second:4} s  {answered:6} writes answered, {unanswered} timed out")
}

/// The heading, and a few lines around the first drop.
fn excerpt(table: &str) -> impl Iterator<Item = &str> {
    let first_drop = table.lines().position(|line| line.contains("dropped")).unwrap_or(0);
    let lines = table.lines().skip(first_drop.saturating_sub(AUDIT_LINES / 2).max(1));
    table.lines().take(1).chain(lines.take(AUDIT_LINES))
}
