//! A cell that moves to other nodes.

use std::time::Duration;

use qgate_cell::Phase;
use qgate_chain::Record;
use qgate_sim::{Fault, History, Moment, NODES, Settings, World, ms, us};

use crate::{A, B, C, FOR_GOOD, deliveries, forwards, on_one_cell, passes, plant, records, write};

fn moves(history: &History) -> usize {
    records(history).filter(|(_, record)| matches!(record, Record::Members { .. })).count()
}

fn move_away_from(world: &mut World, node: usize) {
    world.begin_move(node);
    assert!(world.run_until(ms(3_000), World::has_moved));
}

/// Whether the node that replaces C has started, and has yet to catch up.
fn is_joining(world: &World) -> bool {
    world.status(C, 0).is_some_and(|it| it.phase == Phase::Recovering)
}

/// Moves a loaded cell to three new nodes, and counts the writes that a node took and didn't answer.
fn writes_lost_in_three_moves(seed: u64) -> usize {
    let mut world = plant(Settings::default(), seed);
    world.set_loaded(true);
    world.run_for(ms(1_000));
    NODES.into_iter().for_each(|node| move_away_from(&mut world, node));
    let history = passes(world);
    assert_eq!(moves(&history), 3);
    let requests = history.requests.iter().enumerate();
    let lost =
        Vec::from_iter(requests.filter(|(_, it)| it.is_write && it.taken && it.answer().is_none()));
    for &(number, write) in &lost {
        assert!(history.met_a_leaving_node(write), "{write:?}");
        assert_eq!(crate::outcomes(&history, number), ["dropped"]);
    }
    lost.len()
}

#[test]
fn cell_moves_to_three_new_nodes_and_drops_only_the_writes_that_meet_a_leaving_node() {
    // About one seed in 30 loses one.
    let lost: usize = (0..8).map(writes_lost_in_three_moves).sum();
    assert!(lost <= 2, "{lost} writes were lost");
}

#[test]
// Open bug 4341.
#[should_panic(expected = "a write was lost")]
fn cell_moves_to_three_new_nodes_and_loses_no_write_that_a_node_took() {
    assert!((0..400).all(|seed| writes_lost_in_three_moves(seed) == 0), "a write was lost");
}

#[test]
fn cell_moves_away_from_a_dead_node() {
    on_one_cell(|mut world| {
        world.inject(Fault::PowerCut(A, Moment::Now), FOR_GOOD);
        move_away_from(&mut world, A);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(100));
        assert!(forwards(&mut world, A));
        passes(world);
    });
}

#[test]
fn crash_of_any_nodes_at_any_step_leaves_one_chain() {
    for (seed, delay_us) in (0..).zip((0..40_000).step_by(500)) {
        for victims in [&[A][..], &[B], &[C], &[B, C], &NODES] {
            let mut world = plant(Settings::default(), seed);
            world.set_loaded(true);
            world.begin_move(A);
            world.run_for(us(delay_us));
            let crash = if seed % 2 == 0 { Fault::Kill } else { Fault::PowerCut };
            victims.iter().for_each(|&node| world.inject(crash(node, Moment::Now), ms(20)));
            world.run_for(ms(60));
            assert_eq!(moves(&passes(world)), 1);
        }
    }
}

#[test]
fn old_nodes_copy_does_not_count_once_it_is_being_replaced() {
    on_one_cell(|mut world| {
        // B can't flush the record, so the move is given up and C takes its place again.
        world.inject(Fault::StallDisk(B), FOR_GOOD);
        world.begin_move(C);
        world.interrupt_move(ms(460));
        world.run_for(ms(400));
        assert_eq!(world.status(C, 0).unwrap().phase, Phase::Active);
        let write = world.write(A, 0).unwrap();
        world.run_for(ms(60));
        assert_eq!(deliveries(world.history(), write), 0);
        assert_eq!(moves(&passes(world)), 1);
    });
}

#[test]
fn node_with_an_old_roster_learns_of_the_move_from_its_peer() {
    on_one_cell(|mut world| {
        move_away_from(&mut world, C);
        // Only A and the new node hold this write, and the old node may still be running.
        world.inject(Fault::CutLink(A, B), ms(70));
        world.inject(Fault::CutLink(C, B), ms(70));
        assert!(forwards(&mut world, A));
        world.inject(Fault::Wipe(A), ms(5));
        assert!(world.run_until(ms(100), World::is_writable));
        passes(world);
    });
}

#[test]
fn no_sound_node_is_replaced_while_a_disk_that_stays_has_hung() {
    on_one_cell(|mut world| {
        world.inject(Fault::StallDisk(B), FOR_GOOD);
        assert!(forwards(&mut world, A));
        world.begin_move(C);
        world.run_for(ms(400));
        // The operator tries again and again, and C takes its place in between.
        let committed = world.status(A, 0).unwrap();
        assert_eq!((committed.len, moves(world.history())), (committed.committed, 0));
        assert_eq!(moves(&passes(world)), 1);
    });
}

/// Has `victim` fail for good, that long after the node that replaces C has started, unless that one
/// has caught up by then. Says whether the cell then takes writes again.
fn outlasts_a_failure_in_a_move(seed: u64, delay: Duration, victim: usize) -> Option<bool> {
    let mut world = plant(Settings::default(), seed);
    world.set_loaded(true);
    world.run_for(ms(3_000));
    world.set_loaded(false);
    world.begin_move(C);
    assert!(world.run_until(ms(3_000), is_joining));
    world.run_for(delay);
    if !is_joining(&world) {
        return None;
    }
    let fail = if seed.is_multiple_of(2) { Fault::Kill } else { Fault::PowerCut };
    world.inject(fail(victim, Moment::Now), FOR_GOOD);
    world.run_for(ms(3_000));
    let goes_on = forwards(&mut world, C);
    passes(world);
    Some(goes_on)
}

#[test]
fn new_node_finishes_its_copy_from_whichever_node_is_left() {
    for victim in [A, B] {
        let runs = (0..6).filter_map(|seed| outlasts_a_failure_in_a_move(seed, ms(15), victim));
        let runs = Vec::from_iter(runs);
        assert!(runs.len() > 1 && !runs.contains(&false), "{runs:?}");
    }
}

#[test]
fn node_that_waits_for_records_of_its_lost_source_heeds_a_declaration() {
    on_one_cell(|mut world| {
        world.set_loaded(true);
        world.run_for(ms(3_000));
        world.set_loaded(false);
        world.run_for(ms(100));
        // A alone has its last write, and fails while C copies its history.
        world.inject(Fault::Wipe(C), ms(20));
        world.run_for(ms(18));
        world.inject(Fault::CutLink(A, B), FOR_GOOD);
        world.write(A, 0).unwrap();
        world.run_for(ms(12));
        world.inject(Fault::PowerCut(A, Moment::Now), FOR_GOOD);
        world.run_for(ms(1_000));
        assert!(!forwards(&mut world, B));
        world.declare_lost_with_loss(A);
        world.run_for(ms(3_000));
        assert!(forwards(&mut world, B));
    });
}

#[test]
fn cell_outlasts_the_loss_of_either_node_that_stays_at_any_step() {
    let mut stopped = Vec::new();
    for (seed, delay_us) in (0..).zip((0..50_000).step_by(500)) {
        for (victim, survivor) in [(A, B), (B, A)] {
            let mut world = plant(Settings::default(), seed);
            world.set_loaded(true);
            world.begin_move(C);
            world.run_for(us(delay_us));
            let fail = if seed % 2 == 0 { Fault::Kill } else { Fault::PowerCut };
            world.inject(fail(victim, Moment::Now), FOR_GOOD);
            world.set_loaded(false);
            world.run_for(ms(3_000));
            stopped.extend((!forwards(&mut world, survivor)).then_some((seed, victim)));
            assert_eq!(moves(&passes(world)), 1);
        }
    }
    assert_eq!(stopped, []);
}

/// Bug 2860. A link that is reset during the copy rules its peer out as a spare.
#[test]
fn cell_outlasts_the_loss_of_the_only_source_of_a_copy() {
    let mut stopped = Vec::new();
    for (seed, delay_us) in (0..).zip((0..12_000).step_by(1_000)) {
        for (victim, survivor) in [(A, B), (B, A)] {
            let mut world = plant(Settings::default(), seed);
            world.set_loaded(true);
            world.run_for(ms(3_000));
            world.begin_move(C);
            assert!(world.run_until(ms(3_000), is_joining));
            world.run_for(us(delay_us));
            world.inject(Fault::Isolate(C), ms(200));
            world.inject(Fault::ResetLink(C, survivor), ms(100));
            world.inject(Fault::PowerCut(victim, Moment::Now), FOR_GOOD);
            world.set_loaded(false);
            world.run_for(ms(3_000));
            stopped.extend((!forwards(&mut world, survivor)).then_some((seed, victim)));
            assert_eq!(moves(&passes(world)), 1);
        }
    }
    assert_eq!(stopped, []);
}

#[test]
fn cell_outlasts_a_failure_before_its_new_node_has_heard_both_others() {
    assert!(outlasts_a_failure_in_a_move(0, ms(0), A).unwrap(), "writes have stopped");
}

#[test]
fn new_node_asks_again_when_its_source_comes_back_from_before_they_met() {
    for delay in (0..40).step_by(4) {
        let mut world = plant(Settings::default(), delay);
        world.set_loaded(true);
        world.run_for(ms(3_000));
        world.set_loaded(false);
        world.begin_move(C);
        assert!(world.run_until(ms(3_000), is_joining));
        world.inject(Fault::Isolate(C), ms(20));
        world.run_for(ms(19));
        world.back_up(A);
        // A alone has its last write, and fails while C copies its history.
        world.inject(Fault::CutLink(A, B), ms(100));
        world.write(A, 0).unwrap();
        world.run_for(ms(delay));
        world.inject(Fault::RollBack(A), ms(100));
        world.run_for(ms(500));
        passes(world);
    }
}

#[test]
fn node_that_missed_the_new_one_joining_makes_a_quorum_with_it() {
    on_one_cell(|mut world| {
        world.begin_move(C);
        assert!(world.run_until(ms(3_000), is_joining));
        world.inject(Fault::Isolate(C), ms(100));
        world.run_for(ms(50));
        world.inject(Fault::Isolate(A), ms(2_050));
        world.run_for(ms(1_900));
        assert!(forwards(&mut world, B));
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(2_500));
        assert!(forwards(&mut world, A));
        passes(world);
    });
}

#[test]
fn new_node_follows_a_leader_that_missed_its_joining() {
    on_one_cell(|mut world| {
        world.begin_move(C);
        assert!(world.run_until(ms(3_000), is_joining));
        // It joins at once when it meets one peer, before the lead can move to that one.
        world.inject(Fault::Isolate(C), ms(1_100));
        world.run_for(ms(1_095));
        world.inject(Fault::CutLink(world.leader(0).unwrap(), C), ms(45));
        world.run_for(ms(100));
        let len = world.status(A, 0).unwrap().len;
        assert!(forwards(&mut world, A));
        assert!(world.run_until(ms(100), |it| it.status(C, 0).unwrap().len > len));
        passes(world);
    });
}

#[test]
fn cell_outlasts_a_cut_between_the_nodes_that_stay_at_any_step() {
    // The moment is so short that one sweep can miss it.
    for (seed, delay_us) in (0..2_000).zip((0..50_000).step_by(500).cycle()) {
        let mut world = plant(Settings::default(), seed);
        world.begin_move(C);
        world.run_for(us(delay_us));
        world.inject(Fault::CutLink(A, B), FOR_GOOD);
        world.run_for(ms(3_000));
        assert!(
            [A, B, C].into_iter().any(|node| forwards(&mut world, node)),
            "writes have stopped"
        );
    }
}

#[test]
fn node_that_missed_the_record_makes_a_quorum_with_the_new_one() {
    miss_the_record(Fault::Kill(B, Moment::Now));
}

#[test]
// Open bug 416.
#[should_panic(expected = "two sound nodes take no write")]
fn so_it_does_if_its_machine_has_rebooted() {
    miss_the_record(Fault::PowerCut(B, Moment::Now));
}

#[test]
// Open bug 416.
#[should_panic(expected = "two sound nodes take no write")]
fn so_it_does_if_only_the_operator_has_told_it_of_the_commit() {
    on_one_cell(|mut world| {
        world.begin_move(C);
        while !world.knows_of_move(A) {
            world.run_for(us(10));
        }
        world.inject(Fault::Isolate(B), ms(300));
        assert!(world.run_until(ms(250), has_only_heard_of_the_commit));
        world.run_for(ms(5));
        lose_both_in_turn(world, Fault::Kill(B, Moment::Now));
    });
}

fn has_only_heard_of_the_commit(world: &World) -> bool {
    world.knows_of_move(B) && world.status(B, 0).is_some_and(|it| it.committed < it.len)
}

fn miss_the_record(end: Fault) {
    let mut staged = 0;
    for (seed, delay_us) in (0..).zip((0..50_000).step_by(500)) {
        let mut world = plant(Settings::default(), seed);
        world.begin_move(C);
        world.run_for(us(delay_us));
        world.inject(Fault::Isolate(B), ms(30));
        world.run_for(ms(20));
        if !has_only_heard_of_the_commit(&world) {
            staged += u32::from(lose_both_in_turn(world, end));
        }
    }
    assert!(staged >= 60, "only {staged} of 100 runs came to the loss of both");
}

/// Ends `B` for a while, and then `A` for good, if the new node has joined meanwhile. Says whether it has.
fn lose_both_in_turn(mut world: World, end: Fault) -> bool {
    world.inject(end, ms(4_000));
    world.run_for(ms(3_000));
    let has_joined = forwards(&mut world, C);
    if has_joined {
        world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
        world.run_for(ms(4_000));
        assert!(forwards(&mut world, B), "two sound nodes take no write");
        passes(world);
    }
    has_joined
}

#[test]
fn machine_that_was_replaced_before_a_move_makes_no_quorum_with_the_new_node() {
    on_one_cell(|mut world| {
        let wakes_at = world.now() + ms(5_000);
        world.inject(Fault::Replace(B, Some(C)), ms(5_000));
        world.run_for(ms(1_000));
        world.begin_move(C);
        assert!(world.run_until(ms(1_000), |it| it.status(C, 0).is_none()));
        let len = world.status(A, 0).unwrap().len;
        while world.status(A, 0).unwrap().len == len {
            world.run_for(us(10));
        }
        world.inject(Fault::Kill(B, Moment::Now), wakes_at - world.now() + ms(1));
        world.run_for(ms(3_000));
        assert!(forwards(&mut world, C));
        // The new node then hears only the old machine, and A only the true one.
        world.run_for(wakes_at - world.now());
        world.inject(Fault::CutLink(A, C), ms(300));
        world.run_for(ms(5));
        world.tell_replaced_of_move();
        world.run_for(ms(120));
        [A, C].into_iter().for_each(|node| _ = world.write(node, 0));
        world.run_for(ms(100));
        passes(world);
    });
}

#[test]
fn no_lost_disk_undoes_what_a_new_node_committed_with_its_one_peer() {
    for (lost, cut_off) in [(Fault::RollBack(B), C), (Fault::Wipe(C), B)] {
        on_one_cell(|mut world| {
            world.begin_move(C);
            assert!(world.run_until(ms(3_000), is_joining));
            // Both have let the old node go, and neither has met the new one.
            world.inject(Fault::Isolate(C), ms(100));
            world.run_for(ms(50));
            world.back_up(B);
            world.inject(Fault::Isolate(A), ms(2_050));
            world.run_for(ms(1_900));
            assert!(forwards(&mut world, B));

            world.inject(Fault::Isolate(cut_off), ms(3_000));
            world.inject(lost, ms(5));
            world.run_for(ms(2_500));
            assert!(!forwards(&mut world, A));
            passes(world);
        });
    }
}

/// Moves the cell off A and C, which then come back from copies that are older than that, just as
/// B comes back from a fault. Each has the plant's first roster, unless its disk has a newer one.
fn bring_back_old_nodes(mut world: World, fault: Fault) -> World {
    let images = [A, C].map(|node| world.take_image(node));
    [A, C].into_iter().for_each(|node| move_away_from(&mut world, node));
    assert!(forwards(&mut world, B));
    world.inject(fault, ms(5));
    images.into_iter().for_each(|image| world.start_image(image));
    world.run_for(ms(300));
    write(&mut world, B);
    world
}

#[test]
fn two_old_nodes_that_know_of_no_move_start_no_second_chain() {
    on_one_cell(|world| drop(passes(bring_back_old_nodes(world, Fault::PowerCut(B, Moment::Now)))));
}

#[test]
// Open bug 1330.
#[should_panic(expected = "OneChain")]
fn three_old_nodes_that_know_of_no_move_start_no_second_chain() {
    on_one_cell(|world| drop(passes(bring_back_old_nodes(world, Fault::Wipe(B)))));
}

#[test]
fn move_loses_no_refusal_that_the_old_node_has_kept() {
    on_one_cell(|mut world| {
        world.inject(Fault::Isolate(C), ms(700));
        world.run_for(ms(100));
        let refused = write(&mut world, C);
        world.run_for(ms(400));
        world.inject(Fault::Kill(C, Moment::Now), FOR_GOOD);
        world.run_for(ms(400));
        move_away_from(&mut world, C);
        // The old node may have started again, and hands nothing over until it knows of the move.
        world.tell_replaced_of_move();
        world.run_for(ms(3_000));
        assert!(crate::logged(&world.finish(), refused).is_some(), "the chain lacks it");
    });
}
