//! Random runs: a seed draws a plant, and the faults that befall it.

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use fastrand::Rng;
use qgate_config::Interlock;

use crate::check::Violation;
use crate::clock::{between, ms, us};
use crate::fault::{Fault, Moment};
use crate::history::History;
use crate::network::LinkQuality;
use crate::settings::{Load, Settings, pick};
use crate::world::World;
use crate::{NODES, NodeIndex, others};

/// Why a run failed.
#[derive(Debug)]
pub enum Failure {
    /// A checker found a broken promise.
    Violation(Violation),
    /// An assertion failed, in an engine or about one.
    Panic(String),
}

/// Runs the plant and faults that `seed` stands for, and checks every promise.
pub fn run_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    run_drawn(seed, trace, |plant| plant)
}

/// Like [`run_seed`], but with controllers that queue the requests of each connection.
pub fn scan_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    run_drawn(seed, trace, |plant| Settings { scans: true, ..plant })
}

/// Like [`scan_seed`], but with scans so slow that polls get a second connection by default.
pub fn slow_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    run_drawn(seed, trace, |plant| Settings {
        scans: true,
        side_by_side: true,
        service_time: ms(45 + seed % 3 * 15),
        is_service_steady: true,
        controller_timeout: ms(400),
        // Bug 2300 needs less.
        transit_max: plant.transit_max.max(ms(100)),
        further_connections: false,
        load: Load { gap: plant.load.gap * 12, polls: 0.9, patience: ms(500), ..plant.load },
        ..plant
    })
}

/// Like [`run_seed`], but each node runs either the earlier program or this one.
pub fn mixed_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    run_drawn(seed, trace, |plant| Settings { upgrades: true, ..plant })
}

/// Like [`run_seed`], but with controllers whose replies carry no ids.
pub fn gateway_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    run_drawn(seed, trace, behind_gateways)
}

fn behind_gateways(plant: Settings) -> Settings {
    // A change of leader costs such a line several timeouts, which must fit into a run.
    let controller_timeout = plant.controller_timeout.min(ms(250));
    // A serial line is slow enough for a reply to outlast an election.
    let (service_time, wire_time) = (ms(7), us(100));
    Settings { lacks_ids: true, window: 1, controller_timeout, service_time, wire_time, ..plant }
}

/// Like one of those three, but with nodes that repair lost packets, and a network that loses some
/// for as long as faults come.
pub fn lossy_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    run_drawn(seed, trace, |plant| match seed % 3 {
        0 => Settings { repairs: true, ..behind_gateways(plant) },
        kind => Settings { repairs: true, scans: kind == 1, ..plant },
    })
}

/// Like [`run_seed`], and in a third of the seeds with lost packets, but with all that bears on
/// repeats. Its stations are slower and more patient, and stay for their retries after the faults.
pub fn repeat_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    run_drawn(seed, trace, |plant| with_repeats(seed, plant))
}

fn with_repeats(seed: u64, plant: Settings) -> Settings {
    let rng = &mut Rng::with_seed(!seed);
    let load = Load {
        gap: plant.load.gap.max(ms(8)) * pick(rng, &[2, 5]),
        repeats: pick(rng, &[2, 6]),
        resends: 0.9,
        new_ids: pick(rng, &[0.0, 0.5]),
        patience: between(rng, ms(110), ms(900)),
        is_counting: rng.u8(..5) == 0,
        outlasts_faults: true,
        ..plant.load
    };
    Settings {
        load,
        repairs: rng.u8(..3) == 0,
        tells_of_drops: rng.bool(),
        repeat_window: pick(rng, &[None, None, None, Some(0), Some(300), Some(1_000)]).map(ms),
        run_once: rng.bool(),
        broadcasts: rng.u8(..4) == 0,
        ..plant
    }
}

/// Like [`run_seed`], [`lossy_seed`] or [`repeat_seed`], but with floating addresses whose
/// connections outlive their nodes.
pub fn keep_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    run_drawn(seed, trace, |plant| with_kept_connections(seed, plant))
}

fn with_kept_connections(seed: u64, plant: Settings) -> Settings {
    let plant = match seed % 4 {
        0 => with_repeats(seed, plant),
        kind => Settings { repairs: kind == 1, ..plant },
    };
    // A station that gives up before an heir could answer shows little.
    let patience = plant.load.patience.max(ms(seed / 4 % 2 * 500));
    let load = Load { patience, outlasts_faults: true, ..plant.load };
    Settings {
        floating_addresses: true,
        keeps_connections: true,
        probes_stations: true,
        load,
        ..plant
    }
}

/// Like one of seven of those kinds, but with an interlock on each controller, and a station that
/// sends it recipes.
pub fn interlock_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    run_drawn(seed, trace, |plant| {
        let plant = match seed % 7 {
            0 => plant,
            1 => Settings { scans: true, ..plant },
            2 => behind_gateways(plant),
            3 => Settings { repairs: true, ..plant },
            4 => with_repeats(seed, plant),
            5 => Settings { upgrades: true, ..plant },
            _ => with_kept_connections(seed, plant),
        };
        let [first, .., last, start] = Settings::RECIPE;
        let (start, after) = (format!("holding {start}"), format!("holding {first}-{}", last + 1));
        let interlock = Interlock::parse(&start, &[&after]).expect("both are ranges");
        Settings { interlocks: vec![interlock], ..plant }
    })
}

/// Like [`run_seed`], [`scan_seed`] or [`lossy_seed`], but with watched registers. This checks no
/// promise, since the checkers know a poll's answer by its being unlike all others.
pub fn watched_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    let mut rng = Rng::with_seed(seed);
    let plant = Settings { trace, watch: true, ..Settings::draw(&mut rng) };
    let settings = Settings {
        load: Load { polls: 0.6, gap: plant.load.gap.max(ms(8)), ..plant.load },
        controller_timeout: plant.controller_timeout.min(ms(250)),
        scans: rng.bool(),
        repairs: rng.bool(),
        broadcasts: rng.bool(),
        ..plant
    };
    guard(|| {
        let mut world = Nemesis::run(settings, rng);
        // A value that a fault has put wrong shows only once the cell is calm again.
        world.heal();
        world.run_for(ms(1_500));
        world.finish()
    })
}

/// Runs the plant that `seed` stands for under its load for ten seconds, with no fault at all.
pub fn healthy_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    let mut rng = Rng::with_seed(seed);
    let mut settings = Settings { trace, ..Settings::draw(&mut rng) };
    settings.load.gap = settings.load.gap.max(ms(8));
    let run = || {
        let mut world = World::new(settings, rng.u64(..));
        world.set_loaded(true);
        world.run_for(ms(10_000));
        world.verdict()
    };
    guard(run)?.map_err(Failure::Violation)
}

fn run_drawn(
    seed: u64,
    trace: bool,
    adapt: impl Fn(Settings) -> Settings,
) -> Result<History, Failure> {
    let mut rng = Rng::with_seed(seed);
    let cells_added_after = if seed % 8 == 7 { ms(seed % 11) } else { Duration::ZERO };
    let settings = adapt(Settings { trace, cells_added_after, ..Settings::draw(&mut rng) });
    guard(|| Nemesis::run(settings, rng).verdict())?.map_err(Failure::Violation)
}

/// Like [`run_seed`], but with peers whose packets are sometimes altered. No promise holds against
/// those, so only a panic fails the run.
pub fn fuzz_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    let mut rng = Rng::with_seed(seed);
    let mut settings = Settings { trace, ..Settings::draw(&mut rng) };
    settings.links.garbled = pick(&mut rng, &[0.003, 0.03, 0.3]);
    guard(|| Nemesis::run(settings, rng).env.history)
}

/// Like [`run_seed`], [`gateway_seed`] or [`lossy_seed`], but with odd requests, answers and settings.
/// The checkers know only the usual ones, so only a panic fails the run.
pub fn odd_seed(seed: u64, trace: bool) -> Result<History, Failure> {
    let mut rng = Rng::with_seed(seed);
    let plant = Settings { trace, oddities: Some(rng.u64(..)), ..Settings::draw(&mut rng) };
    let plant = Settings { repairs: rng.u8(..3) == 0, tells_of_drops: rng.bool(), ..plant };
    let settings = if rng.bool() { behind_gateways(plant) } else { plant };
    guard(|| Nemesis::run(settings, rng).env.history)
}

fn guard<T>(run: impl FnOnce() -> T) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(run)).map_err(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        Failure::Panic(text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("?").to_owned())
    })
}

/// Chooses faults, and keeps them within what the promises allow: one node's data lost at a time.
struct Nemesis {
    world: World,
    rng: Rng,
    lost: Option<Loss>,
    /// Whether every node has been a full member. Until then, its disk counts as incomplete.
    has_formed: bool,
}

#[derive(Clone, Copy)]
enum Loss {
    /// It counts until the node has recovered.
    Disk(NodeIndex),
    /// It counts until the operator has stopped and all three are members again.
    Declared { until: Duration },
    /// Two machines have had one name, and nobody can say which holds the promises.
    Replaced,
}

/// The fastest that chrony slews a clock, by default.
const SLEW_PPM_MAX: i64 = 83_333;

/// A family of faults. Each run draws from only a few, which reaches deeper than an even mix.
type Family = fn(&mut Nemesis, NodeIndex, Duration);

const FAMILIES: [Family; 17] = [
    Nemesis::pause,
    Nemesis::crash,
    Nemesis::blackout,
    Nemesis::shut_down,
    Nemesis::stall_disk,
    Nemesis::lose_disk,
    Nemesis::lose_machine,
    Nemesis::cut,
    Nemesis::cut_before_deadline,
    Nemesis::delay,
    Nemesis::degrade,
    Nemesis::disturb_controller,
    Nemesis::adjust_clock,
    Nemesis::stall_link,
    Nemesis::cut_stations,
    Nemesis::move_cell,
    Nemesis::move_cell,
];

impl Nemesis {
    fn run(settings: Settings, mut rng: Rng) -> World {
        let mut families = Vec::from_iter((0..rng.usize(2..=6)).map(|_| pick(&mut rng, &FAMILIES)));
        if settings.keeps_connections {
            families.truncate(rng.usize(..4));
            families.extend([Self::lose_holder as Family; 2]);
        }
        let mut nemesis =
            Self { world: World::new(settings, rng.u64(..)), rng, lost: None, has_formed: false };
        let Load { is_counting, outlasts_faults, patience, .. } = nemesis.world.env.settings.load;
        if is_counting {
            nemesis.world.run_until(ms(200), World::is_writable);
            nemesis.world.count_ids();
        }
        if nemesis.world.env.settings.upgrades {
            for node in NODES {
                nemesis.world.install_program(node, nemesis.rng.u8(..4) > 0);
                nemesis.world.inject(Fault::Kill(node, Moment::Now), us(1));
            }
        }
        nemesis.world.set_loaded(true);
        if nemesis.rng.u8(..8) != 0 {
            nemesis.world.run_until(ms(200), World::is_writable);
        }
        let mut pace = pick(&mut nemesis.rng, &[ms(25), ms(80), ms(200)]);
        let mut length = between(&mut nemesis.rng, ms(100), ms(500));
        if nemesis.rng.u8(..30) == 0 && nemesis.world.env.settings.load.gap > ms(2) {
            // Long enough for sealed records to leave memory, and for leaders to move back.
            (pace, length) = (pace * 3, length * 10);
        }
        if nemesis.world.env.settings.keeps_connections {
            // The notes begin at a connection's first sweep, and again at an heir.
            nemesis.world.run_for(ms(400));
            (pace, length) = (pace.min(ms(200)) * 3, length.min(ms(500)) * 3);
        }
        if nemesis.world.env.settings.side_by_side {
            // Each leader's trial of a second connection takes several scans.
            (pace, length) = (pace.min(ms(200)) * 3, length.min(ms(500)) * 12);
        }
        if nemesis.world.env.settings.repairs {
            nemesis.one_of(&[0, 2, 10, 30].map(Fault::LosePackets), length);
            nemesis.one_of(&[0, 0, 2, 10].map(Fault::LoseStationPackets), length);
            if nemesis.rng.u8(..3) == 0 {
                let loss = pick(&mut nemesis.rng, &[0.001, 0.01, 0.05]);
                let links = LinkQuality { loss, ..nemesis.world.env.settings.links };
                nemesis.world.inject(Fault::Degrade(links), length);
            }
        }
        let end = nemesis.world.now() + length;
        while nemesis.world.now() < end {
            let node = nemesis.await_victim(pace);
            nemesis.has_formed |= NODES.into_iter().all(|node| nemesis.world.is_active(node));
            let span = pick(&mut nemesis.rng, &[ms(10), ms(60), pace * 2]);
            let span = between(&mut nemesis.rng, us(500), span);
            if nemesis.world.env.settings.upgrades {
                nemesis.upgrade(node, span);
            }
            pick(&mut nemesis.rng, &families)(&mut nemesis, node, span);
            nemesis.world.accepts_loss |=
                nemesis.lost.is_some() && (!nemesis.has_formed || !nemesis.world.has_moved());
        }
        nemesis.world.run_for(between(&mut nemesis.rng, us(1), ms(100)));
        if outlasts_faults {
            nemesis.world.run_for(patience);
        }
        nemesis.world
    }

    /// Waits for the time of the next fault, and chooses its victim. Many come on the heels of
    /// the last, or in the middle of the election or recovery that it caused.
    fn await_victim(&mut self, pace: Duration) -> NodeIndex {
        if self.rng.u8(..3) == 0 {
            let changes = (0..self.rng.u8(1..4)).map(|_| self.world.run_until_change(ms(25)));
            if let Some(node) = changes.last().flatten().filter(|_| self.rng.bool()) {
                return node;
            }
        } else {
            let gap = pick(&mut self.rng, &[ms(3), pace, pace]);
            self.world.run_for(between(&mut self.rng, us(1), gap));
        }
        let leader = self.world.leader(self.rng.usize(..self.world.env.settings.cells));
        leader.filter(|_| self.rng.u8(..3) == 0).unwrap_or_else(|| self.rng.usize(..3))
    }

    fn moment(&mut self) -> Moment {
        let steps = Moment::AfterSteps(self.rng.u32(..200));
        pick(&mut self.rng, &[Moment::Now, steps, steps, Moment::BeforeWrite, Moment::AfterWrite])
    }

    fn one_of(&mut self, faults: &[Fault], span: Duration) {
        self.world.inject(pick(&mut self.rng, faults), span);
    }

    fn may_lose(&self, node: NodeIndex) -> bool {
        // With a third that knows of no move, they would begin a second chain (bug 1330).
        let former = self.world.machines[NODES.len()..].iter();
        if former.filter(|it| it.process.is_some() && it.roster.since == 0).count() >= 2 {
            return false;
        }
        let all_active = || NODES.into_iter().all(|node| self.world.is_active(node));
        match self.lost {
            None => true,
            Some(Loss::Disk(lost)) => lost == node || self.world.is_active(lost),
            Some(Loss::Declared { until }) => self.world.now() > until + ms(300) && all_active(),
            Some(Loss::Replaced) => false,
        }
    }

    fn pause(&mut self, node: NodeIndex, span: Duration) {
        let moment = self.moment();
        self.world.inject(Fault::Pause(node, moment), span);
    }

    fn crash(&mut self, node: NodeIndex, span: Duration) {
        let moment = self.moment();
        self.one_of(&[Fault::Kill(node, moment), Fault::PowerCut(node, moment)], span);
    }

    /// Takes away the holder of a floating address for long enough that it has an heir.
    fn lose_holder(&mut self, node: NodeIndex, _: Duration) {
        let plc = self.rng.usize(..self.world.env.settings.controllers());
        let (node, moment) = (self.world.floating_holder(plc).unwrap_or(node), self.moment());
        let span = between(&mut self.rng, ms(30), ms(350));
        let losses = [
            Fault::Pause(node, moment),
            Fault::Kill(node, moment),
            Fault::PowerCut(node, moment),
            Fault::Unplug(node),
            Fault::StallCable(node),
        ];
        match self.rng.u8(..6) {
            // Its stations still reach it.
            0 => others(node)
                .into_iter()
                .for_each(|it| self.world.inject(Fault::CutLink(node, it), span)),
            _ => self.one_of(&losses, span),
        }
        if self.rng.bool() {
            self.world.run_for(span + ms(300));
        }
    }

    fn blackout(&mut self, node: NodeIndex, span: Duration) {
        let spared = self.rng.bool().then_some(node);
        for node in NODES.into_iter().filter(|&node| Some(node) != spared) {
            let span = between(&mut self.rng, us(1), span);
            self.one_of(
                &[Fault::Kill(node, Moment::Now), Fault::PowerCut(node, Moment::Now)],
                span,
            );
        }
    }

    fn shut_down(&mut self, node: NodeIndex, span: Duration) {
        self.world.inject(Fault::Shutdown(node), span);
    }

    /// This operator confirms whichever nodes will take the order, whatever the others run.
    fn upgrade(&mut self, node: NodeIndex, span: Duration) {
        if self.rng.bool() {
            self.world.install_program(node, self.rng.u8(..3) > 0);
            if self.rng.bool() {
                self.shut_down(node, span);
            }
        } else {
            NODES.into_iter().filter(|_| self.rng.u8(..4) > 0).for_each(|node| {
                self.world.confirm(node);
            });
        }
    }

    fn stall_disk(&mut self, node: NodeIndex, span: Duration) {
        self.world.inject(Fault::StallDisk(node), span);
    }

    fn lose_disk(&mut self, node: NodeIndex, span: Duration) {
        if self.rng.u8(..3) == 0 || !self.may_lose(node) {
            return NODES.into_iter().for_each(|node| self.world.back_up(node));
        }
        self.lost = Some(Loss::Disk(node));
        self.one_of(&[Fault::Wipe(node), Fault::RollBack(node), Fault::Corrupt(node)], span);
    }

    fn lose_machine(&mut self, node: NodeIndex, span: Duration) {
        if !self.may_lose(node) {
            return;
        }
        if self.rng.u8(..3) == 0 && self.world.operator.is_none() {
            self.lost = Some(Loss::Replaced);
            let peer = self.rng.bool().then(|| pick(&mut self.rng, &others(node)));
            return self.world.inject(Fault::Replace(node, peer), span);
        }
        // The operator may be wrong: the node may be only paused or cut off.
        let (span, now) = (span + ms(100), Moment::Now);
        let away = [
            Fault::PowerCut(node, now),
            Fault::Wipe(node),
            Fault::Pause(node, now),
            Fault::Isolate(node),
        ];
        self.one_of(&away, span);
        let rebooted = pick(&mut self.rng, &others(node));
        self.world.inject(Fault::PowerCut(rebooted, now), span / 8);
        self.world.inject(Fault::DeclareLost(node), span);
        self.lost = Some(Loss::Declared { until: self.world.now() + span });
    }

    fn move_cell(&mut self, node: NodeIndex, _: Duration) {
        if self.world.env.settings.cells == 1 && !matches!(self.lost, Some(Loss::Replaced)) {
            self.world.begin_move(node);
        }
    }

    fn cut(&mut self, node: NodeIndex, span: Duration) {
        let peer = pick(&mut self.rng, &others(node));
        let (out, back) = (Fault::CutOneWay(node, peer), Fault::CutOneWay(peer, node));
        match self.rng.u8(..4) {
            0 => others(node)
                .into_iter()
                .for_each(|peer| self.world.inject(Fault::CutLink(node, peer), span)),
            _ => self.one_of(&[out, back, Fault::CutLink(node, peer), Fault::Isolate(node)], span),
        }
    }

    /// Has a leader that is cut from its peers send writes at their last moment, while its
    /// successor has one waiting.
    fn cut_before_deadline(&mut self, node: NodeIndex, span: Duration) {
        let settings = &self.world.env.settings;
        let (plc, cutoff) = (self.rng.usize(..settings.controllers()), settings.timing.cutoff());
        let commit_time =
            2 * settings.links.latency + settings.flush_wait + 2 * settings.flush_time;
        let leader = self.world.leader(settings.cell_of(plc)).unwrap_or(node);
        let stall = between(&mut self.rng, cutoff - ms(8), cutoff);
        self.world.inject(Fault::StallController(plc), stall);
        (0..8).for_each(|_| _ = self.world.write_aside(Some(leader), plc));
        self.world.run_for(commit_time);
        for peer in others(leader) {
            self.world.inject(Fault::CutLink(leader, peer), cutoff + span);
        }
        self.world.run_for(cutoff / 2);
        self.world.write_aside(Some(pick(&mut self.rng, &others(leader))), plc);
    }

    fn delay(&mut self, node: NodeIndex, span: Duration) {
        let peer = pick(&mut self.rng, &others(node));
        let (out, back) = (Fault::HoldLink(node, peer), Fault::HoldLink(peer, node));
        self.one_of(&[out, back, Fault::ResetLink(node, peer)], span);
    }

    fn degrade(&mut self, _: NodeIndex, span: Duration) {
        let shares = [0.0, 0.02, 0.3];
        let links = LinkQuality {
            latency: pick(&mut self.rng, &[us(200), ms(3), ms(15)]),
            loss: pick(&mut self.rng, &shares),
            repeats: pick(&mut self.rng, &shares),
            reordered: pick(&mut self.rng, &shares),
            ..self.world.env.settings.links
        };
        self.world.inject(Fault::Degrade(links), span * 2);
    }

    fn disturb_controller(&mut self, node: NodeIndex, span: Duration) {
        let plc = self.rng.usize(..self.world.env.settings.controllers());
        let cut = Fault::CutController(node, plc);
        let faults = [
            cut,
            cut,
            Fault::StallController(plc),
            Fault::MuteController(plc),
            Fault::HangUp(plc),
            Fault::Unlist(node, plc),
        ];
        self.one_of(&faults, span);
    }

    fn adjust_clock(&mut self, node: NodeIndex, span: Duration) {
        let seconds = pick(&mut self.rng, &[-86_400, -11, -1, 1, 11, 86_400]);
        let ppm = pick(&mut self.rng, &[-SLEW_PPM_MAX, -500, 500, SLEW_PPM_MAX]);
        self.one_of(&[Fault::StepWall(node, seconds), Fault::Slew(node, ppm)], span * 10);
    }

    fn stall_link(&mut self, node: NodeIndex, span: Duration) {
        let settings = &self.world.env.settings;
        let plc = self.rng.usize(..settings.controllers());
        let long = between(&mut self.rng, ms(50), ms(50) + settings.transit_max * 6 / 5);
        let span = pick(&mut self.rng, &[span, long]);
        let cable = Fault::StallCable(node);
        self.one_of(&[cable, cable, Fault::StallPath(node), Fault::StallSide(plc)], span);
    }

    fn cut_stations(&mut self, node: NodeIndex, span: Duration) {
        let span = pick(&mut self.rng, &[span, span, span + ms(300), span + ms(300), ms(3_000)]);
        self.one_of(&[Fault::Unplug(node), Fault::CutStations(node)], span);
        // The end of a run would heal a long cut early.
        if self.rng.u8(..4) == 0 && self.world.env.settings.load.gap > ms(2) {
            self.world.run_for(span);
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Violation(violation) => violation.fmt(f),
            Self::Panic(message) => write!(f, "panic: {message}"),
        }
    }
}
