//! Two nodes that may go on by themselves when the third fails to boot.

use std::time::Duration;

use fastrand::Rng;
use qgate_cell::{Doubt, Phase, RestartWait};
use qgate_chain::{Record, Topic};
use qgate_sim::{Fault, History, Load, Moment, NODES, Settings, World, ms};
use rayon::prelude::*;

use crate::{A, B, C, FOR_GOOD, forwards, passes, plant, records};

const WAIT: Duration = Duration::from_secs(1);
/// Longer than a node may outlast its peer's memory of it.
const LONG: Duration = Duration::from_secs(12);

fn unattended(seed: u64) -> World {
    let usual = Settings::default();
    let load = Load { gap: ms(100), ..usual.load };
    let mut world = plant(Settings { restart_with_two_after: Some(WAIT), load, ..usual }, seed);
    world.run_for(WAIT);
    assert!(forwards(&mut world, A));
    world
}

fn cut_power(world: &mut World, booting: &[usize], dead: usize) {
    world.inject(Fault::PowerCut(dead, Moment::Now), FOR_GOOD);
    booting.iter().for_each(|&node| world.inject(Fault::PowerCut(node, Moment::Now), ms(10)));
}

fn notes_loss(history: &History) -> bool {
    records(history).any(|(_, it)| matches!(it, Record::Note { topic: Topic::LossAccepted, .. }))
}

/// A and B must go on waiting for this reason, and lose nothing once C is back.
#[track_caller]
fn waits(mut world: World, node: &str, doubt: Doubt) {
    world.run_for(3 * WAIT);
    let wait = Some(RestartWait::Evidence { node: node.into(), doubt });
    for node in [A, B] {
        assert_eq!(world.status(node, 0).unwrap().restart_wait, wait);
    }
    assert!(!forwards(&mut world, A));
    assert!(!notes_loss(&passes(world)));
}

#[test]
fn any_two_go_on_once_their_time_is_up() {
    for (booting, dead) in [([A, B], C), ([A, C], B), ([B, C], A)] {
        let mut world = unattended(dead as u64);
        world.set_loaded(true);
        world.run_for(LONG);
        cut_power(&mut world, &booting, dead);
        world.run_for(WAIT * 3 / 4);
        let wait = world.status(booting[0], 0).unwrap().restart_wait;
        assert_eq!(wait, Some(RestartWait::Time { seconds_left: 1 }));
        assert!(!forwards(&mut world, booting[0]));
        world.run_for(2 * WAIT);
        assert!(forwards(&mut world, booting[0]));
        assert!(notes_loss(&passes(world)));
    }
}

#[test]
fn by_default_they_wait() {
    let mut world = plant(Settings::default(), 0);
    world.run_for(WAIT);
    cut_power(&mut world, &[A, B], C);
    world.run_for(LONG);
    assert!(!forwards(&mut world, A));
    assert!(!notes_loss(&passes(world)));
}

#[test]
fn a_node_that_kept_its_power_goes_on_with_one_that_comes_back_much_later() {
    let mut world = unattended(0);
    cut_power(&mut world, &[], C);
    world.inject(Fault::PowerCut(B, Moment::Now), LONG);
    world.run_for(LONG + 2 * WAIT);
    assert!(forwards(&mut world, A));
    passes(world);
}

#[test]
fn neither_gives_up_a_third_that_one_of_them_hears() {
    let mut world = unattended(0);
    NODES.into_iter().for_each(|node| world.inject(Fault::PowerCut(node, Moment::Now), ms(10)));
    world.inject(Fault::CutLink(A, C), FOR_GOOD);
    world.run_for(3 * WAIT);
    assert!(!notes_loss(&passes(world)));
}

/// A stops, and B commits a write with C. Then B comes back on a snapshot, which `stop_a` takes.
fn restore_b(stop_a: impl Fn(&mut World)) -> World {
    let mut world = unattended(0);
    stop_a(&mut world);
    world.run_for(2 * WAIT);
    assert!(forwards(&mut world, B));
    world.run_for(WAIT);
    cut_power(&mut world, &[], C);
    world.inject(Fault::RollBack(B), ms(10));
    assert!(world.run_until(2 * LONG, |world| world.status(A, 0).is_some()));
    world
}

#[test]
fn a_disk_that_is_older_than_its_peer_remembers_waits() {
    let world = restore_b(|world| {
        world.back_up(B);
        world.run_for(3 * WAIT);
        world.inject(Fault::PowerCut(A, Moment::Now), LONG);
    });
    waits(world, "b", Doubt::SetBack);
}

#[test]
fn a_disk_that_outlasted_its_peer_waits() {
    let world = restore_b(|world| {
        world.inject(Fault::PowerCut(A, Moment::Now), 2 * LONG);
        world.run_for(LONG);
        world.back_up(B);
    });
    waits(world, "b", Doubt::RanOn);
}

#[test]
fn a_disk_from_an_abandoned_life_waits_though_its_count_fits() {
    let mut world = unattended(0);
    world.run_for(4 * WAIT);
    world.back_up(B);
    world.inject(Fault::Wipe(B), ms(10));
    world.run_for(2 * WAIT);
    cut_power(&mut world, &[A], C);
    world.inject(Fault::RollBack(B), ms(10));
    waits(world, "b", Doubt::Unmet);
}

#[test]
fn an_empty_disk_waits() {
    let mut world = unattended(0);
    cut_power(&mut world, &[A], C);
    world.inject(Fault::Wipe(B), ms(10));
    waits(world, "b", Doubt::Incomplete);
}

/// This is the limit of the evidence, and why the manual rules out snapshots.
#[test]
fn a_snapshot_of_the_moment_of_parting_passes_and_the_third_keeps_what_was_lost() {
    let mut world = restore_b(|world| {
        world.inject(Fault::PowerCut(A, Moment::Now), LONG);
        world.back_up(B);
    });
    world.run_for(2 * WAIT);
    assert!(forwards(&mut world, A));
    world.heal();
    world.run_for(2 * WAIT);
    let phases = NODES.map(|node| world.status(node, 0).unwrap().phase);
    assert_eq!(phases, [Phase::Active, Phase::Active, Phase::Halted]);
    assert!(forwards(&mut world, A));
}

/// Cuts the power again and again. The third node may be off, paused, cut off or without its disk,
/// and comes back at any moment, while the other two suffer faults of their own.
fn stormy_night(seed: u64) -> World {
    let (mut world, mut rng) = (unattended(seed), Rng::with_seed(seed));
    let (now, mut nodes) = (Moment::Now, NODES);
    world.set_loaded(true);
    for _ in 0..3 {
        rng.shuffle(&mut nodes);
        let [one, other, third] = nodes;
        let is_whole = world.is_writable();
        world.back_up(third);
        world.run_for(ms(rng.u64(..500)));
        let away = [
            Fault::PowerCut(third, now),
            Fault::Pause(third, now),
            Fault::Isolate(third),
            Fault::Wipe(third),
            Fault::RollBack(third),
            Fault::Corrupt(third),
        ];
        let span = ms(if rng.bool() { rng.u64(1_000..1_100) } else { rng.u64(..4_000) });
        world.inject(away[rng.usize(..if is_whole { 6 } else { 3 })], span);
        world.inject(Fault::PowerCut(one, now), ms(rng.u64(1..30)));
        if rng.u8(..4) > 0 {
            world.inject(Fault::PowerCut(other, now), ms(rng.u64(1..30)));
        }
        world.run_for(ms(rng.u64(1_000..1_060)));
        for _ in 0..rng.u8(..3) {
            let node = nodes[rng.usize(..2)];
            let faults = [
                Fault::Kill(node, now),
                Fault::PowerCut(node, now),
                Fault::StallDisk(node),
                Fault::CutLink(one, other),
                Fault::CutLink(node, third),
            ];
            let longest = if rng.bool() { 30 } else { 2_500 };
            world.inject(faults[rng.usize(..faults.len())], ms(rng.u64(1..longest)));
            world.run_for(ms(rng.u64(..10)));
        }
        world.run_for(ms(rng.u64(..3_000)));
    }
    world
}

#[test]
fn random_power_cuts_break_no_promise() {
    let seeds = 200;
    let went_on = (0..seeds).into_par_iter().filter(|&seed| {
        notes_loss(&stormy_night(seed).verdict().unwrap_or_else(|it| panic!("seed {seed}: {it}")))
    });
    assert!(went_on.count() as u64 > seeds / 2);
}

#[test]
fn two_go_on_beside_a_third_whose_disk_hangs_whenever_that_wakes() {
    (0..40).into_par_iter().for_each(|seed| {
        let mut world = unattended(seed);
        // Every other disk wakes around the moment of the decision.
        let hang = if seed % 2 == 0 { FOR_GOOD } else { WAIT + ms(180 + 2 * seed) };
        world.inject(Fault::StallDisk(C), hang);
        assert!(forwards(&mut world, A));
        world.run_for(ms(100));
        world.inject(Fault::PowerCut(B, Moment::Now), ms(10));
        world.run_for(4 * WAIT);
        assert!(forwards(&mut world, B), "seed {seed}");
        passes(world);
    });
}
