//! A plant whose network, disks and clocks can be made to fail.

use std::fs;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use fastrand::Rng;

use super::archiver::Archiver;
use super::drive::{Flushes, Order};
use super::network::Network;
use super::node_clock::{self, NodeClock, SLEW_PPM_MAX};
use crate::clock::{self, MILLISECOND, now_ns, to_seconds};
use crate::cluster::{Cluster, Setup};
use crate::error::{Context, Result};
use crate::kind::Kind;
use crate::report::Fault;
use crate::spec::Spec;

/// Long enough for a slewed clock to be off by five deadlines.
const SLEW_BEFORE_PAUSE: Duration = Duration::from_secs(3);
/// TCP doubles its wait each time, from less than this.
const FIRST_RETRANSMIT: Duration = Duration::from_millis(300);
/// How long a link that flaps stays off, or on.
const FLAP_MS: RangeInclusive<u64> = 100..=400;

/// A plant in namespaces. They belong to the thread that built it, and end with that thread and
/// its processes, however the campaign ends.
pub(super) struct Lab {
    /// One for each node, or none. First, so that they are gone before the disks.
    pub(super) archivers: Vec<Archiver>,
    pub(super) cluster: Cluster,
    clocks: Vec<NodeClock>,
}

/// One fault to make.
pub(super) struct Strike {
    pub(super) kind: Kind,
    /// Positions in the cluster's nodes.
    pub(super) victims: Vec<usize>,
    /// The rest of their group.
    pub(super) others: Vec<usize>,
    pub(super) duration: Duration,
    /// Decides between the variants of a kind.
    pub(super) variant: u8,
    /// A fault of another node, which is made and undone halfway through this one.
    pub(super) companion: Option<Box<Strike>>,
}

impl Lab {
    /// Moves this thread into new namespaces, and prepares a plant there.
    pub(super) fn build(spec: Spec, setup: Setup, changes_clocks: bool) -> Result<Self> {
        let mut cluster = Cluster::in_namespaces(spec, setup)?;
        cluster.use_simulated_disks()?;
        let (mut archivers, mut clocks) = (Vec::new(), Vec::new());
        if changes_clocks {
            let library = node_clock::build_library(&cluster.setup.work)?;
            let install = |node| NodeClock::install(&library, node);
            clocks = cluster.nodes.iter_mut().map(install).collect::<Result<_>>()?;
        }
        if let Some(archive) = &cluster.setup.archive {
            let archiver = |node| Archiver::new(&cluster, node, archive);
            archivers = cluster.nodes.iter().map(archiver).collect::<Result<_>>()?;
        }
        Ok(Self { cluster, archivers, clocks })
    }

    /// Makes a fault, undoes it, and starts the nodes that it ended. `fault` gets its times,
    /// and `overlap` the time in which its companion was in force too.
    pub(super) fn strike(
        &mut self,
        strike: &Strike,
        fault: &mut Fault,
        overlap: &mut Option<Fault>,
    ) -> Result<()> {
        if strike.kind == Kind::Rollback {
            self.cluster.disks[strike.victims[0]].order(Order::Mark)?;
            clock::sleep(Duration::from_millis(10 + u64::from(strike.variant)))?;
        }
        if strike.kind == Kind::SlewAndPause {
            let clock = &mut self.clocks[strike.others[0]];
            clock.slew(strike.slew_ppm())?;
            clock::sleep(SLEW_BEFORE_PAUSE)?;
            clock.slew(0)?;
        }
        fault.start = to_seconds(now_ns());
        if strike.kind == Kind::Restart {
            return self.restart_in_turn(strike);
        }
        self.inflict(strike)?;
        let from = to_seconds(now_ns());
        if strike.kind.flaps() {
            self.flap(strike)?;
        } else if let Some(companion) = &strike.companion {
            clock::sleep(strike.duration / 2)?;
            let mut nodes = fault.nodes.clone();
            nodes.extend(companion.victims.iter().map(|&it| self.cluster.nodes[it].name.clone()));
            let kind = format!("{}+{}", strike.kind, companion.kind);
            let both = overlap.insert(Fault { kind, ..Fault::begin(companion.kind, nodes) });
            self.strike(companion, both, &mut None)?;
            both.end = to_seconds(now_ns());
            both.disabled.take_if(|_| !strike.kind.disables());
            clock::sleep(strike.duration / 2)?;
        } else {
            clock::sleep(strike.duration)?;
        }
        let until = to_seconds(now_ns());
        fault.disabled = strike.kind.disables().then_some([from, until]);
        self.mend(strike)?;
        fault.lasted = Some([from, until]);
        for &victim in &strike.victims {
            let node = &mut self.cluster.nodes[victim];
            if !strike.kind.may_end_node() {
                node.ensure_alive()?;
            }
            node.start()?;
        }
        fault.mended = Some(to_seconds(now_ns()));
        if strike.kind.noticeable_cut().is_some() {
            // The stations' backlog comes when their TCP next tries, and belongs to this fault.
            clock::sleep(Duration::from_secs_f64(until - from) + FIRST_RETRANSMIT)?;
        }
        Ok(())
    }

    /// Waits until the plant is whole, and then for `calm`.
    ///
    /// A node that ran out of space can take a while to exit, so each victim of a full disk is
    /// started once more if it turns out to be gone.
    pub(super) fn settle(&mut self, strike: &Strike, calm: Duration) -> Result<()> {
        let mut may_end = strike.victims.clone();
        may_end.retain(|_| strike.kind == Kind::FullDisk);
        loop {
            let settled = self.cluster.wait_until_ready().and_then(|()| clock::sleep(calm));
            let nodes = &mut self.cluster.nodes;
            let Some(ended) = may_end.iter().position(|&node| !nodes[node].is_running()) else {
                return settled;
            };
            nodes[may_end.swap_remove(ended)].start()?;
        }
    }

    fn network(&self) -> &Network {
        self.cluster.network.as_ref().expect("a lab is in namespaces")
    }

    /// Switches a link that is off on and off again, for as long as the fault lasts.
    fn flap(&self, strike: &Strike) -> Result<()> {
        let (began, mut random) = (Instant::now(), Rng::with_seed(strike.variant.into()));
        let mut wait = || clock::sleep(Duration::from_millis(random.u64(FLAP_MS)));
        wait()?;
        while began.elapsed() < strike.duration {
            self.network().mend(strike)?;
            wait()?;
            self.network().inflict(strike)?;
            wait()?;
        }
        Ok(())
    }

    fn restart_in_turn(&mut self, strike: &Strike) -> Result<()> {
        for &victim in &strike.victims {
            self.cluster.nodes[victim].stop()?;
            clock::sleep(strike.duration)?;
            self.cluster.nodes[victim].start()?;
            self.cluster.wait_until_ready()?;
        }
        Ok(())
    }

    fn inflict(&mut self, strike: &Strike) -> Result<()> {
        // A disk that hangs before the power goes gives a node time to acknowledge too early.
        let flushes = match strike.kind {
            Kind::StalledDisk | Kind::PowerLoss => Flushes::Hang,
            Kind::SlowDisk => Flushes::Take(Duration::from_millis(5)),
            Kind::FailingDisk => Flushes::Fail,
            _ => Flushes::Succeed,
        };
        for &victim in strike.victims.iter().filter(|_| flushes != Flushes::Succeed) {
            self.cluster.disks[victim].order(Order::Flush(flushes))?;
        }
        self.network().inflict(strike)?;
        for &victim in &strike.victims {
            let node = &self.cluster.nodes[victim];
            match strike.kind {
                Kind::Pause | Kind::CutAndPause | Kind::StallAndPause | Kind::SlewAndPause => {
                    node.pause()
                }
                Kind::Kill | Kind::Wipe | Kind::Rollback | Kind::PowerLoss | Kind::StallAndKill => {
                    node.crash()
                }
                Kind::FullDisk => self.cluster.disks[victim].fill()?,
                Kind::ClockStep => self.clocks[victim].step(strike.step_ns())?,
                Kind::ClockSlew => self.clocks[victim].slew(strike.slew_ppm())?,
                _ => {}
            }
        }
        Ok(())
    }

    fn mend(&mut self, strike: &Strike) -> Result<()> {
        for (position, &victim) in strike.victims.iter().enumerate() {
            let (node, disk) = (&mut self.cluster.nodes[victim], &mut self.cluster.disks[victim]);
            let archiver = self.archivers.get_mut(victim).into_iter();
            match strike.kind {
                Kind::Kill | Kind::StallAndKill => node.kill(),
                Kind::Wipe | Kind::Rollback => {
                    node.kill();
                    archiver.for_each(Archiver::kill);
                    // Two lost disks are more than the promises cover.
                    if position == 0 && strike.kind == Kind::Wipe {
                        fs::remove_dir_all(&node.data).or_cannot_at("remove", &node.data)?;
                    } else if position == 0 {
                        disk.revert(Order::Revert)?;
                    }
                    if strike.variant.is_multiple_of(2) {
                        node.lose_memo()?;
                    }
                }
                Kind::PowerLoss | Kind::FailingDisk => {
                    node.crash();
                    disk.order(Order::Mark)?;
                    disk.order(Order::Flush(Flushes::Succeed))?;
                    node.kill();
                    archiver.for_each(Archiver::kill);
                    let tears = strike.kind == Kind::PowerLoss && strike.variant.is_multiple_of(2);
                    disk.revert(if tears { Order::Tear } else { Order::Revert })?;
                    if strike.kind == Kind::PowerLoss {
                        node.lose_memo()?;
                    }
                }
                Kind::StalledDisk | Kind::SlowDisk => disk.order(Order::Flush(Flushes::Succeed))?,
                Kind::FullDisk => disk.free()?,
                Kind::ClockStep => self.clocks[victim].step(0)?,
                Kind::ClockSlew => self.clocks[victim].slew(0)?,
                _ => {}
            }
        }
        self.network().mend(strike)?;
        if strike.kind == Kind::CutAndPause {
            // Long enough for the kernel to retransmit what the paused process left behind.
            clock::sleep(Duration::from_millis(250))?;
        }
        strike.victims.iter().for_each(|&victim| self.cluster.nodes[victim].resume());
        Ok(())
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        // A node can't die while its flush hangs.
        for disk in &mut self.cluster.disks {
            disk.order(Order::Flush(Flushes::Succeed)).ok();
        }
    }
}

impl Strike {
    pub(super) fn loss_percent(&self) -> u8 {
        if self.kind == Kind::PacketLoss { 1 } else { 100 }
    }

    /// Whether a link loses its carrier, as against going silent.
    pub(super) fn pulls_cable(&self) -> bool {
        (self.kind == Kind::Unplug || self.kind.flaps()) && self.variant.is_multiple_of(2)
    }

    fn slew_ppm(&self) -> i64 {
        if self.variant.is_multiple_of(2) { SLEW_PPM_MAX } else { -SLEW_PPM_MAX }
    }

    fn step_ns(&self) -> i64 {
        let steps_ms = [30, -30, 1000, -1000, 3_600_000, -3_600_000];
        steps_ms[usize::from(self.variant) % steps_ms.len()] * MILLISECOND as i64
    }
}
