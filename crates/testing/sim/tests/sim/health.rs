//! A plant that is left alone.

use qgate_cell::Phase;
use qgate_sim::history::Request;
use qgate_sim::{Fault, LinkQuality, Moment, NODES, Settings, World, ms};
use rayon::prelude::*;

use crate::{A, B, C, FOR_GOOD, forwards, on_one_cell, passes, plant};

fn terms(world: &World) -> [u64; 3] {
    NODES.map(|node| world.status(node, 0).unwrap().term)
}

/// Runs a healthy plant under load, in which no election may happen. Returns the requests that got no answer.
fn losses_when_healthy(settings: Settings, seed: u64) -> Vec<Request> {
    let mut world = plant(settings, seed);
    let before = terms(&world);
    world.set_loaded(true);
    world.run_for(ms(20_000));
    assert_eq!(terms(&world), before);
    let requests = passes(world).requests;
    for poll in requests.iter().filter(|it| it.answer().is_none()) {
        let ended_at = poll.replies.first().map_or(poll.sent, |it| it.0);
        let mut own = requests.iter().filter(|it| it.connection() == poll.connection());
        let is_passed = own.any(|it| it.is_write && (poll.sent..ended_at).contains(&it.sent));
        assert!(!poll.is_write && is_passed, "no write of its own passed {poll:?}");
    }
    requests.into_iter().filter(|request| request.answer().is_none()).collect()
}

fn slow_plant() -> Settings {
    Settings { flush_time: ms(5), links: LinkQuality::clear(ms(1)), ..Settings::default() }
}

#[test]
fn no_election_and_no_loss_when_healthy() {
    let lost = losses_when_healthy(Settings::default(), 0);
    assert!(lost.is_empty(), "{lost:?}");
    let lost = losses_when_healthy(slow_plant(), 0);
    assert!(lost.len() < 5 && lost.iter().all(|request| !request.is_write), "{lost:?}");
}

#[test]
// Open bug 501.
#[should_panic(expected = "a poll was lost")]
fn slow_disks_cost_a_healthy_cell_no_poll() {
    // Few seeds lose one, and a change of the engine once left none among the first 64.
    for first in (0..512).step_by(16) {
        let seeds = (first..first + 16).into_par_iter();
        let lost: usize = seeds.map(|seed| losses_when_healthy(slow_plant(), seed).len()).sum();
        assert!(lost == 0, "a poll was lost: {lost} in the 16 seeds from {first}");
    }
}

/// Nodes measure their load at different moments, so for a while they disagree on where it is.
#[test]
fn the_lead_does_not_swing_when_the_load_shifts() {
    for seed in 0..20 {
        let mut world = plant(Settings::default(), seed);
        // A restart shifts the moment at which a node measures.
        for (node, down_ms) in [(B, 300), (C, 130 * seed)] {
            world.inject(Fault::Kill(node, Moment::Now), ms(down_ms));
            world.run_for(ms(4_000));
        }
        let [writer, screen] = if seed % 2 == 0 { [B, C] } else { [C, B] };
        let before = terms(&world)[A];
        // So light a load takes up to six seconds to draw the lead.
        let shift = 250 + seed;
        for step in 0..400 {
            assert!(step != shift || world.leader(0) == Some(writer), "seed {seed}");
            world.write(writer, 0);
            for _ in 0..if step < shift { 0 } else { 2 } {
                world.poll(screen, 0);
            }
            world.run_for(ms(40));
        }
        world.run_for(ms(5_000));
        let handovers = terms(&world)[A] - before;
        assert!((2..=4).contains(&handovers), "{handovers} handovers with seed {seed}");
        passes(world);
    }
}

#[test]
fn follower_that_comes_back_starts_no_election() {
    for fault in [
        Fault::Pause(B, Moment::Now),
        Fault::Isolate(B),
        Fault::Kill(B, Moment::Now),
        Fault::Wipe(B),
    ] {
        on_one_cell(|mut world| {
            let before = terms(&world);
            world.inject(fault, ms(300));
            world.run_for(ms(600));
            assert_eq!(terms(&world), before, "{fault:?}");
            passes(world);
        });
    }
}

#[test]
fn idle_chain_does_not_grow() {
    let mut world = plant(Settings::default(), 0);
    assert!(forwards(&mut world, B));
    // The write's receipt follows within a quarter of a second.
    world.run_for(ms(300));
    let lengths = |world: &World| NODES.map(|node| world.status(node, 0).unwrap().len);
    let before = lengths(&world);
    world.run_for(ms(30_000));
    assert_eq!(lengths(&world), before);
}

#[test]
fn memory_does_not_grow_with_history() {
    let heap_after = |seconds: u64| {
        let mut world = plant(Settings::default(), 0);
        world.set_loaded(true);
        world.run_for(ms(seconds * 1_000));
        passes(world).processes.iter().filter_map(|process| process.heap_bytes).max().unwrap()
    };
    // Both are longer than the ten seconds for which writes are remembered.
    let (short, long) = (heap_after(15), heap_after(60));
    assert!(long < short * 3 / 2, "{short} bytes grew to {long}");
}

#[test]
fn leader_whose_followers_cannot_flush_says_so_and_goes_on_polling() {
    on_one_cell(|mut world| {
        [B, C].into_iter().for_each(|node| world.inject(Fault::StallDisk(node), ms(1_000)));
        world.write(A, 0);
        let poll = world.poll(A, 0).unwrap();
        world.run_for(ms(100));
        assert!(world.history().requests[poll].answer().is_some());
        world.run_for(ms(200));
        assert!(NODES.into_iter().all(|node| !world.status(node, 0).unwrap().writable));
        passes(world);
    });
}

#[test]
fn node_that_must_fetch_history_says_that_it_is_recovering() {
    on_one_cell(|mut world| {
        world.set_loaded(true);
        world.inject(Fault::Kill(B, Moment::Now), ms(2_000));
        world.run_for(ms(1_999));
        let is_in =
            |phase| move |world: &World| world.status(B, 0).is_some_and(|it| it.phase == phase);
        assert!(world.run_until(ms(100), is_in(Phase::Recovering)));
        assert!(world.run_until(ms(3_000), is_in(Phase::Active)));
        passes(world);
    });
}

#[test]
fn with_two_disks_stalled_a_write_costs_its_connection_no_poll() {
    for sound in [A, B, C] {
        let mut world = plant(Settings::default(), 0);
        let stalled = [A, B, C].into_iter().filter(|&node| node != sound);
        stalled.for_each(|node| world.inject(Fault::StallDisk(node), FOR_GOOD));
        world.write(A, 0);
        world.run_for(ms(400));
        let first = world.history().requests.len();
        for node in [A, B, C].repeat(3) {
            for _ in 0..2 {
                world.write(node, 0);
                world.poll(node, 0);
                world.poll(node, 0);
            }
            world.run_for(ms(100));
        }
        let requests = &world.history().requests[first..];
        assert!(requests.iter().all(|request| request.answer().is_none() == request.is_write));
        passes(world);
    }
}

/// The leader hands over to the one sound node, whose voters can't flush their votes.
#[test]
fn candidate_that_cannot_win_serves_polls_without_the_source_address() {
    for (stalled, sound) in [(B, C), (C, B)] {
        let mut world = plant(Settings { source_addresses: true, ..Settings::default() }, 0);
        [A, stalled].into_iter().for_each(|node| world.inject(Fault::StallDisk(node), FOR_GOOD));
        world.set_loaded(true);
        world.run_for(ms(600));
        world.set_loaded(false);
        world.run_for(ms(100));
        assert_eq!(world.leader(0), None);
        for _ in 0..30 {
            let poll = world.poll(sound, 0).unwrap();
            world.run_for(ms(50));
            assert!(world.history().requests[poll].answer().is_some());
        }
        passes(world);
    }
}

#[test]
fn polls_go_on_without_a_quorum() {
    let mut world = plant(Settings::default(), 0);
    [A, B].into_iter().for_each(|node| world.inject(Fault::PowerCut(node, Moment::Now), FOR_GOOD));
    world.run_for(ms(200));
    let first = world.history().requests.len();
    world.set_loaded(true);
    world.run_for(ms(300));
    world.set_loaded(false);
    world.run_for(ms(100));
    let requests = &world.history().requests[first..];
    assert!(requests.iter().any(|request| !request.is_write));
    assert!(requests.iter().all(|request| request.answer().is_none() == request.is_write));
    assert!(!world.status(C, 0).unwrap().writable);
    passes(world);
}

#[test]
fn lead_does_not_swing_around_a_bridge_that_misses_a_controller() {
    let mut world = plant(Settings { controllers_per_cell: 2, ..Settings::default() }, 0);
    world.set_loaded(true);
    world.inject(Fault::CutController(C, 1), FOR_GOOD);
    world.run_for(ms(500));
    let before = terms(&world)[C];
    world.inject(Fault::CutLink(A, B), FOR_GOOD);
    world.run_for(ms(12_000));
    let changes = terms(&world)[C] - before;
    assert!(changes <= 24, "{changes} changes of leader");
}

#[test]
// Open bug 478.
#[should_panic(expected = "is shut out")]
fn every_node_takes_writes_around_a_bridge_that_misses_another_controller() {
    let mut world = plant(Settings { controllers_per_cell: 2, ..Settings::default() }, 0);
    world.set_loaded(true);
    world.inject(Fault::CutController(C, 1), FOR_GOOD);
    world.inject(Fault::CutLink(A, B), FOR_GOOD);
    world.run_for(ms(5_000));
    for node in NODES {
        let taken = (0..100).filter(|_| forwards(&mut world, node)).count();
        assert!(taken >= 90, "node {node} is shut out, and took {taken} of 100 writes");
    }
}
