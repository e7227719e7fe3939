//! Checks that a machine, its peers and its controllers can meet the plant's deadline.

#![forbid(unsafe_code)]

mod controllers;
mod disk;
mod machine;
mod peers;

use std::net::TcpStream;
use std::path::Path;
use std::time::Duration;
use std::{fmt, io};

use qgate_config::{AccessKeys, Address, Node, Plant, Tls};

pub use self::disk::flush_times;

/// Runs every check for `node`, which keeps its data in `data`. This takes a few seconds.
pub fn examine(plant: &Plant, node: &Node, data: &Path) -> Vec<Finding> {
    let warning = |detail| Finding::new(Verdict::Warn, "plant file", detail);
    let mut findings: Vec<_> = plant.warnings().into_iter().map(warning).collect();

    let tls = AccessKeys::load(plant).and_then(|_| Tls::load(plant, &node.name));
    findings.push(match &tls {
        Ok(_) => Finding::new(Verdict::Pass, "keys", "all that this node needs are here"),
        Err(error) => Finding::new(Verdict::Fail, "keys", error),
    });
    findings.extend(disk::examine(data, plant.deadline));
    findings.extend(machine::examine(plant, node));

    // Most of the time goes in waiting for hosts that don't answer, so wait for many at once.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(32).build().expect("threads start");
    pool.install(|| {
        findings.extend(tls.iter().flat_map(|tls| peers::examine(plant, node, tls)));
        findings.extend(controllers::examine(plant, node));
    });
    findings
}

/// The result of one check.
#[derive(Clone, Debug)]
pub struct Finding {
    /// How it went.
    pub verdict: Verdict,
    /// What was checked.
    pub subject: String,
    /// What was found and, unless it passed, what to do.
    pub detail: String,
}

/// How a check went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing to do.
    Pass,
    /// The node will work, with little to spare.
    Warn,
    /// The node won't start, or will drop writes.
    Fail,
}

impl Finding {
    fn new(verdict: Verdict, subject: &str, detail: impl ToString) -> Self {
        Self { verdict, subject: subject.to_owned(), detail: detail.to_string() }
    }

    /// Judges one step of a write's way by its share of the deadline, which covers several steps.
    fn timed(subject: &str, step: &str, time: Duration, deadline: Duration, cure: &str) -> Self {
        let share = time.div_duration_f64(deadline);
        let (ms, percent) = (time.as_secs_f64() * 1e3, share * 100.0);
        let found = format!("{step} {ms:.2} ms, {percent:.0}% of the deadline");
        match share {
            ..0.25 => Self::new(Verdict::Pass, subject, found),
            ..0.9 => Self::new(Verdict::Warn, subject, format!("{found}; {cure}")),
            _ => Self::new(Verdict::Fail, subject, format!("{found}; {cure}")),
        }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match self.verdict {
            Verdict::Pass => "ok  ",
            Verdict::Warn => "WARN",
            Verdict::Fail => "FAIL",
        };
        write!(f, "{verdict}  {:<16} {}", self.subject, self.detail)
    }
}

const NETWORK_PATIENCE: Duration = Duration::from_secs(2);

fn connect(address: &Address) -> io::Result<TcpStream> {
    let stream = TcpStream::connect_timeout(&address.resolve()?, NETWORK_PATIENCE)?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(NETWORK_PATIENCE))?;
    Ok(stream)
}

/// Whether `node` listens for its peers.
fn is_running(node: &Node) -> bool {
    connect(&node.address(node.peer_port)).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_is_judged_by_its_share_of_the_deadline() {
        let verdicts = [12, 13, 44, 45].map(|ms| {
            let [time, deadline] = [ms, 50].map(Duration::from_millis);
            Finding::timed("disk", "a flush takes", time, deadline, "").verdict
        });
        assert_eq!(verdicts, [Verdict::Pass, Verdict::Warn, Verdict::Warn, Verdict::Fail]);
    }
}
