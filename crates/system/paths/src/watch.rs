//! Pings a node's controllers in rounds, on a thread of its own.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use qgate_config::{Controller, Plant};
use qgate_priority::channel::{RecvTimeoutError, Sender, channel};

use crate::ping::PINGS_AT_ONCE;
use crate::{Path, PingResult, ping};

/// So many pings in a row must go unanswered, since any packet can be lost.
const MISSES_MAX: u8 = 3;
const PING_TIMEOUT: Duration = Duration::from_millis(500);
/// How soon a reload that turns the checks on is noticed.
const IDLE_GAP: Duration = Duration::from_secs(1);

/// The state of a node's paths at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Paths {
    paths: HashMap<String, Path>,
    missed: HashSet<String>,
}

impl Paths {
    /// The path to one of the node's controllers.
    pub fn to(&self, controller: &Controller) -> Path {
        self.paths.get(&controller.address.host).copied().unwrap_or_default()
    }

    /// Whether it has answered some check, but not the last.
    pub fn has_missed(&self, controller: &Controller) -> bool {
        self.missed.contains(&controller.address.host)
    }
}

/// Keeps checking a node's paths until it is dropped.
pub struct PathWatch {
    _alive: Sender<()>,
}

impl PathWatch {
    /// `plant` gives the plant file in force. `report` gets the paths after each change to either.
    pub fn start(
        node: String,
        plant: impl Fn() -> Arc<Plant> + Send + 'static,
        report: impl Fn(Arc<Paths>) + Send + 'static,
    ) -> io::Result<Self> {
        let (_alive, dropped) = channel();
        thread::Builder::new().name("qgate-paths".into()).spawn(move || {
            let (mut pinger, mut reported) = (Pinger::new(node, plant()), Arc::default());
            loop {
                let (began, was_reloaded) = (Instant::now(), pinger.follow(plant()));
                let paths = Arc::new(pinger.round());
                if was_reloaded || paths != reported {
                    reported = paths.clone();
                    report(paths);
                }
                let gap = Some(pinger.plant.path_check).filter(|gap| !gap.is_zero());
                let rest = gap.unwrap_or(IDLE_GAP).saturating_sub(began.elapsed());
                if dropped.recv_timeout(rest) == Err(RecvTimeoutError::Disconnected) {
                    return;
                }
            }
        })?;
        Ok(Self { _alive })
    }
}

struct Pinger {
    node: String,
    plant: Arc<Plant>,
    /// By each controller's host, as the plant file spells it.
    addresses: HashMap<String, IpAddr>,
    evidence: HashMap<IpAddr, Evidence>,
}

impl Pinger {
    fn new(node: String, plant: Arc<Plant>) -> Self {
        let (addresses, evidence) = Default::default();
        Self { node, plant, addresses, evidence }
    }

    /// Takes up `plant`, and says whether it is a new one.
    fn follow(&mut self, plant: Arc<Plant>) -> bool {
        let is_new = !Arc::ptr_eq(&plant, &self.plant);
        self.plant = plant;
        self.look_up();
        is_new
    }

    fn look_up(&mut self) {
        let cells = self.plant.cells_of(&self.node).filter(|_| !self.plant.path_check.is_zero());
        let addresses = cells.flat_map(|cell| &cell.controllers).map(|it| &it.address);
        let found =
            addresses.filter_map(|it| Some((it.host.clone(), qgate_names::known(it).ok()?.ip())));
        self.addresses = found.collect();
        let remote = self.addresses.values().filter(|&&ip| !qgate_netlink::stays_on_loopback(ip));
        let kept = remote.map(|&ip| (ip, self.evidence.get(&ip).copied().unwrap_or_default()));
        self.evidence = kept.collect();
    }

    fn round(&mut self) -> Paths {
        let hosts: Vec<_> = self.evidence.keys().copied().collect();
        let (began, batches, mut replies) = (Instant::now(), hosts.chunks(PINGS_AT_ONCE), vec![]);
        // In one go, a hall's pings would keep a core from the event loops for most of a deadline.
        let gap = self.plant.path_check.min(PING_TIMEOUT) / batches.len().max(1) as u32;
        for (number, batch) in (0..).zip(batches) {
            thread::sleep((gap * number).saturating_sub(began.elapsed()));
            match ping(batch, PING_TIMEOUT) {
                Ok(more) => replies.extend(more),
                Err(error) => {
                    tracing::debug!(%error, "can't check the paths to the controllers");
                    break;
                }
            }
        }
        for ((host, evidence), reply) in self.evidence.iter_mut().zip(replies) {
            let before = evidence.path;
            evidence.add(reply);
            match (before == Path::Cut, evidence.path == Path::Cut) {
                (false, true) => tracing::warn!(%host, "the path to a controller is cut"),
                (true, false) => tracing::info!(%host, "the path to a controller is back"),
                _ => {}
            }
        }
        let path = |ip| self.evidence.get(ip).map_or(Path::Open, |evidence| evidence.path);
        let has_missed =
            |ip| self.evidence.get(ip).is_some_and(|it| it.has_answered && it.misses > 0);
        let hosts = self.addresses.iter();
        Paths {
            paths: hosts.clone().map(|(host, ip)| (host.clone(), path(ip))).collect(),
            missed: hosts.filter(|it| has_missed(it.1)).map(|it| it.0.clone()).collect(),
        }
    }
}

/// What one host's replies add up to.
#[derive(Clone, Copy, Debug, Default)]
struct Evidence {
    path: Path,
    has_answered: bool,
    misses: u8,
}

impl Evidence {
    fn add(&mut self, reply: PingResult) {
        self.has_answered |= reply == PingResult::Answered;
        self.misses = if reply == PingResult::Answered { 0 } else { self.misses.saturating_add(1) };
        self.path = match reply {
            PingResult::Answered => Path::Open,
            PingResult::NoRoute => Path::Cut,
            PingResult::Nothing if self.misses < MISSES_MAX => self.path,
            PingResult::Nothing if self.has_answered => Path::Cut,
            PingResult::Nothing => Path::Silent,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::PingResult::{Answered, NoRoute, Nothing};
    use super::*;

    #[test]
    fn silence_proves_a_cut_only_where_there_was_an_answer() {
        let cases: [(&[PingResult], Path); 7] = [
            (&[Nothing, Nothing], Path::Unknown),
            (&[Nothing, Nothing, Nothing], Path::Silent),
            (&[Answered, Nothing, Nothing, Answered, Nothing, Nothing], Path::Open),
            (&[Answered, Nothing, Nothing, Nothing], Path::Cut),
            (&[NoRoute], Path::Cut),
            (&[NoRoute, Answered], Path::Open),
            (&[NoRoute, Nothing, Nothing], Path::Silent),
        ];
        for (replies, path) in cases {
            let mut evidence = Evidence::default();
            replies.iter().for_each(|&reply| evidence.add(reply));
            assert_eq!(evidence.path, path, "{replies:?}");
        }
    }
}
