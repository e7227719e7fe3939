//! The fault campaign: real nodes under load, hit by one fault after another.

mod aim;
mod archiver;
mod capture;
mod disk;
mod drive;
mod lab;
mod network;
mod node_clock;

use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use clap::{Args, ValueEnum};
use fastrand::Rng;

pub use self::aim::Aim;
use self::archiver::Archiver;
pub(crate) use self::capture::Capture;
pub(crate) use self::disk::Disk;
pub use self::drive::serve_drive;
use self::lab::{Lab, Strike};
pub(crate) use self::network::Network;
use crate::check::Rule;
use crate::clock::{self, now_ns, to_seconds};
use crate::cluster::{RunningLoad, Setup};
use crate::error::{Context, Error, Result};
use crate::kind::Kind;
use crate::process;
use crate::report::{Fault, Report};
use crate::spec::Spec;

/// A round's load is cut short after its last fault, long before this.
const ROUND_SECONDS_MAX: f64 = 3600.0;
/// Unless told otherwise, each cell has one client with each habit.
const CLIENTS: u8 = 5;

/// Which faults to make.
#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Faults")]
pub struct Campaign {
    /// How many faults to make in all
    #[arg(long)]
    pub count: Option<usize>,
    /// How many faults to make of each kind with each aim
    #[arg(long, default_value_t = 1, conflicts_with = "count")]
    pub each: usize,
    /// The kinds to make [default: all that the plant's promises cover]
    #[arg(long, value_enum, value_delimiter = ',')]
    pub kinds: Vec<Kind>,
    /// Whom to aim at [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    pub aims: Vec<Aim>,
    /// How long each fault lasts [default: drawn at random, mostly up to 350]
    #[arg(long)]
    pub fault_ms: Option<u32>,
    /// The percentage of faults during which another node is hit too, where the kind allows that
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    pub overlap: u8,
    /// The calm between the plant being whole again and the next fault
    #[arg(long, default_value_t = 250)]
    pub calm_ms: u32,
    /// Faults in a round. Each round has a new plant, and is checked as it ends
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    pub round: u16,
    /// Run `qgate archive --keep-days 0` beside each node throughout. A segment takes a million
    /// records of one cell
    #[arg(long)]
    pub archive: bool,
    /// Keep the files of clean rounds too
    #[arg(long, requires = "dir")]
    pub keep: bool,
}

/// How a campaign is going.
pub enum Event<'a> {
    /// A fault is over.
    Struck(&'a Fault),
    /// A round has been checked. Its files stay in the folder if it wasn't clean, or with `keep`.
    Checked(&'a Report, &'a Path),
}

impl Campaign {
    /// Runs the rounds in folders under `setup.work`. It needs root, and changes nothing outside
    /// the namespaces and loop devices that it makes.
    pub fn run(
        &self,
        spec: &Spec,
        setup: &Setup,
        tell: &(impl Fn(Event<'_>) + Sync),
    ) -> Result<Report> {
        if !rustix::process::geteuid().is_root() {
            return Err(Error::Invalid("faults need root, to make namespaces and mounts".into()));
        }
        let spec = &mut spec.clone();
        spec.clients.clients.get_or_insert(CLIENTS);
        let mut random = Rng::with_seed(spec.load.seed);
        let mut all = Report::new(spec);
        for (round, plan) in self.plan(spec, &mut random)?.chunks(self.round.into()).enumerate() {
            let work = setup.work.join(format!("round-{}", round + 1));
            fs::create_dir_all(&setup.work)
                .and_then(|()| fs::create_dir(&work))
                .or_cannot_at("create", &work)?;
            let (data, archive) = (work.join("disks"), self.archive.then(|| work.join("archive")));
            let setup = Setup { data, archive, work: work.clone(), ..setup.clone() };
            let mut spec = spec.clone();
            spec.load.seconds = ROUND_SECONDS_MAX;
            spec.load.seed = spec.load.seed.wrapping_add(round as u64);
            let report = thread::scope(|scope| {
                let round = scope.spawn(|| self.run_round(spec, setup, plan, &mut random, tell));
                round.join().expect("a round does not panic")
            })?;
            tell(Event::Checked(&report, &work));
            if report.is_clean() && !self.keep {
                fs::remove_dir_all(&work).or_cannot_at("remove", &work)?;
            }
            all.append(report);
        }
        Ok(all)
    }

    /// Deals every pair of kind and aim, shuffled, again and again.
    fn plan(&self, spec: &Spec, random: &mut Rng) -> Result<Vec<(Kind, Aim)>> {
        let mut all = Kind::value_variants().to_vec();
        all.retain(|kind| spec.shape.addresses.has_source() || !kind.needs_source_address());
        let kinds = if self.kinds.is_empty() { &all } else { &self.kinds };
        let aims = if self.aims.is_empty() { Aim::value_variants() } else { &self.aims };
        let pairs = kinds.iter().flat_map(|&kind| aims.iter().map(move |&aim| (kind, aim)));
        let mut deck: Vec<_> = pairs.filter(|&(kind, aim)| kind.suits(aim)).collect();
        if deck.is_empty() {
            return Err(Error::Invalid("none of those kinds can take any of those aims".into()));
        }
        let count = self.count.unwrap_or(self.each.saturating_mul(deck.len()));
        let decks = std::iter::repeat_with(|| {
            random.shuffle(&mut deck);
            deck.clone()
        });
        Ok(decks.flatten().take(count).collect())
    }

    fn run_round(
        &self,
        spec: Spec,
        setup: Setup,
        plan: &[(Kind, Aim)],
        random: &mut Rng,
        tell: &impl Fn(Event<'_>),
    ) -> Result<Report> {
        let changes_clocks = plan.iter().any(|(kind, _)| kind.changes_clocks());
        let mut lab = Lab::build(spec, setup, changes_clocks)?;
        lab.cluster.start()?;
        lab.cluster.wait_until_ready()?;
        let mut load = lab.cluster.start_captured_load()?;
        clock::sleep(Duration::from_millis(500))?;
        let struck = plan.iter().try_for_each(|&(kind, aim)| {
            lab.archivers.iter_mut().try_for_each(Archiver::tend)?;
            let strike = self.aim(&lab, kind, aim, random)?;
            self.strike(&mut lab, &strike, &mut load)?;
            load.faults.last().into_iter().for_each(|fault| tell(Event::Struck(fault)));
            Ok(())
        });
        load.cut_short();
        let struck = struck.and_then(|()| lab.archivers.iter_mut().try_for_each(Archiver::finish));
        // A node that ends, or a plant that stays down, is a finding. Anything else is our error.
        let failure = match struck {
            Err(error @ (Error::Failed { .. } | Error::TimedOut(_))) => Some(error),
            other => other.map(|()| None)?,
        };
        lab.archivers.clear();
        let faults = load.faults.clone();
        let mut report = lab.cluster.finish(load)?;
        report.counts.segments_archived =
            lab.cluster.setup.archive.as_deref().map_or(0, archiver::count_segments);
        if let Some(error) = failure {
            let example = || format!("after {:?}: {error}", faults.last());
            report.findings.entry(Rule::NodeFailed).or_default().add(example);
        }
        if !report.is_clean() || self.keep {
            keep_evidence(&mut lab, &faults)?;
        }
        Ok(report)
    }

    fn aim(&self, lab: &Lab, kind: Kind, aim: Aim, random: &mut Rng) -> Result<Strike> {
        let cells = &lab.cluster.scenario.layout.cells;
        let cell = &cells[random.usize(..cells.len())];
        let mut victims = cell.nodes.to_vec();
        random.shuffle(&mut victims);
        if matches!(aim, Aim::Leader | Aim::Follower) {
            let leader = lab.cluster.leader(cell.index)?;
            victims.sort_by_key(|&node| (node == leader) != (aim == Aim::Leader));
        }
        let others = victims.split_off(match aim {
            Aim::Leader | Aim::Follower => 1,
            Aim::Two => 2,
            Aim::All => 3,
        });
        let has_source = lab.cluster.scenario.spec.shape.addresses.has_source();
        let draw = |kind: Kind, victims, others, random: &mut Rng| {
            let ms = self.fault_ms.unwrap_or_else(|| random.u32(kind.duration_ms(has_source)));
            let duration = Duration::from_millis(ms.into());
            Strike { kind, victims, others, duration, variant: random.u8(..), companion: None }
        };
        let mut strike = draw(kind, victims, others, random);
        if self.overlap > 0
            && random.u8(..100) < self.overlap
            && let Some((&victim, rest)) = strike.others.split_first()
            && let Some(&kind) = random.choice(kind.companions(has_source))
        {
            let others = [rest, &strike.victims].concat();
            strike.companion = Some(Box::new(draw(kind, vec![victim], others, random)));
        }
        Ok(strike)
    }

    /// Makes one fault and waits until the plant is whole. The load gets the fault in any case.
    fn strike(&self, lab: &mut Lab, strike: &Strike, load: &mut RunningLoad) -> Result<()> {
        let nodes = strike.victims.iter().map(|&node| lab.cluster.nodes[node].name.clone());
        let mut fault = Fault::begin(strike.kind, nodes.collect());
        let calm = Duration::from_millis(self.calm_ms.into());
        let mut overlap = None;
        let result =
            lab.strike(strike, &mut fault, &mut overlap).and_then(|()| lab.settle(strike, calm));
        fault.end = to_seconds(now_ns());
        // Each write counts against one fault. Those still under way count against the new one.
        if let Some(previous) = load.faults.last_mut() {
            let deadline = f64::from(lab.cluster.scenario.spec.shape.write_deadline_ms()) / 1000.0;
            previous.end = (fault.start - deadline).max(previous.start);
        }
        load.faults.extend(overlap);
        load.faults.push(fault);
        result
    }
}

/// Leaves the round's folder as `qgate plant check` reads it, since the disks end with the round.
fn keep_evidence(lab: &mut Lab, faults: &[Fault]) -> Result<()> {
    let work = &lab.cluster.setup.work;
    let lines: String =
        faults.iter().map(|fault| format!("{}\n", serde_json::json!(fault))).collect();
    fs::write(work.join("faults.jsonl"), lines)
        .and_then(|()| fs::create_dir(work.join("data")))
        .or_cannot_at("keep evidence in", work)?;
    lab.cluster.nodes.iter().for_each(|node| node.crash());
    for node in &mut lab.cluster.nodes {
        node.kill();
        process::output(
            Command::new("cp").arg("-a").arg(&node.data).arg(work.join("data").join(&node.name)),
        )?;
    }
    Ok(())
}
