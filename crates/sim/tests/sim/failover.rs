//! What a fault costs the stations on the other two nodes, in a hall's flood.

use std::collections::HashSet;

use qgate_sim::{Fault, History, Load, Moment, NODES, Settings, World, ms, us};

use crate::{A, B, C, FOR_GOOD, deliveries, forwards, on_one_cell, passes, plant, write};

/// Ten milliseconds' worth of the writes that two nodes' stations send to a third of a hall.
const LOSS_MAX: usize = 36;

/// 42 cells with 16,600 writes and 66,400 polls a second.
fn hall_in_flood(seed: u64) -> World {
    let usual = Settings::default();
    let load = Load { gap: us(6_072), polls: 0.8, ..usual.load };
    let mut world = plant(Settings { cells: 42, controllers_per_cell: 4, load, ..usual }, seed);
    world.set_loaded(true);
    world.run_for(ms(30));
    world
}

/// The writes that never reached their controller, by cell, of stations that weren't on `node`.
fn losses(history: &History, node: usize) -> Vec<usize> {
    let arrived: HashSet<_> =
        history.deliveries.iter().map(|got| (got.controller, &got.pdu)).collect();
    let writes = history.requests.iter().filter(|request| request.is_write);
    writes
        .filter(|write| history.processes[write.process].node != node)
        .filter(|write| !arrived.contains(&(write.controller, &write.pdu)))
        .map(|write| write.controller * history.cells.len() / controllers(history))
        .collect()
}

fn controllers(history: &History) -> usize {
    history.requests.iter().map(|request| request.controller + 1).max().unwrap()
}

/// Node A leads a third of the cells, and follows in the rest.
fn suffer(fault: Fault) -> (usize, usize) {
    let mut world = hall_in_flood(1);
    world.inject(fault, ms(300));
    world.run_for(ms(400));
    let lost = losses(&passes(world), A);
    let where_it_led = lost.iter().filter(|&cell| cell % 3 == A).count();
    println!("{fault:?} lost {where_it_led} writes");
    (where_it_led, lost.len() - where_it_led)
}

fn costs_under_ten_milliseconds(fault: Fault) {
    let (as_leader, as_follower) = suffer(fault);
    assert!(as_leader <= LOSS_MAX, "{as_leader} writes were lost");
    assert_eq!(as_follower, 0, "a follower's fault lost writes");
}

#[test]
fn paused_leader() {
    costs_under_ten_milliseconds(Fault::Pause(A, Moment::Now));
}

#[test]
fn killed_leader() {
    costs_under_ten_milliseconds(Fault::Kill(A, Moment::Now));
}

#[test]
fn leader_without_power() {
    costs_under_ten_milliseconds(Fault::PowerCut(A, Moment::Now));
}

#[test]
fn isolated_leader() {
    costs_under_ten_milliseconds(Fault::Isolate(A));
}

#[test]
fn stalled_disk_loses_no_write() {
    assert_eq!(suffer(Fault::StallDisk(A)), (0, 0));
}

#[test]
fn rolling_restart_loses_no_write_of_another_nodes_station() {
    for node in NODES {
        let mut world = plant(Settings { cells: 3, ..Settings::default() }, node as u64);
        world.set_loaded(true);
        world.run_for(ms(50));
        world.inject(Fault::Shutdown(node), ms(200));
        assert!(world.run_until(ms(100), |world| world.status(node, 0).is_none()), "it drains");
        world.run_for(ms(3_000));
        assert_eq!(losses(&passes(world), node), [0; 0]);
    }
}

#[test]
fn leaders_spread_back_without_losing_a_write() {
    let mut world = plant(Settings { cells: 3, ..Settings::default() }, 0);
    world.inject(Fault::Kill(A, Moment::Now), ms(200));
    world.run_for(ms(100));
    assert_eq!(world.leader(0), Some(B));
    world.set_loaded(true);
    let spread = |world: &World| (0..3).all(|cell| world.leader(cell) == Some(cell));
    assert!(world.run_until(ms(30_000), spread));
    world.run_for(ms(100));
    assert_eq!(losses(&passes(world), usize::MAX), [0; 0]);
}

#[test]
fn lead_returns_soon_to_a_node_that_failed_once_but_not_to_one_that_keeps_failing() {
    on_one_cell(|mut world| {
        world.run_for(ms(1_000));
        for expected in [true, false, false] {
            world.inject(Fault::Pause(A, Moment::Now), ms(100));
            world.run_for(ms(700));
            assert_eq!(world.leader(0) == Some(A), expected);
        }
        assert!(world.run_until(ms(2_000), |world| world.leader(0) == Some(A)));
        passes(world);
    });
}

#[test]
fn one_cut_link_strands_nobody() {
    for fault in [Fault::CutLink(A, B), Fault::CutOneWay(A, B), Fault::CutOneWay(B, A)] {
        on_one_cell(|mut world| {
            world.inject(fault, FOR_GOOD);
            world.run_for(ms(500));
            assert!(NODES.into_iter().all(|node| forwards(&mut world, node)), "{fault:?}");
            passes(world);
        });
    }
}

#[test]
fn one_slow_flush_does_not_put_off_the_bridging_of_a_cut_link() {
    on_one_cell(|mut world| {
        let handovers = |world: &World| world.status(A, 0).unwrap().counters.handovers;
        let before = handovers(&world);
        world.inject(Fault::CutLink(A, B), FOR_GOOD);
        while handovers(&world) == before {
            world.run_for(us(50));
        }
        world.inject(Fault::StallDisk(C), ms(40));
        world.run_for(ms(50));
        assert!(forwards(&mut world, B));
        passes(world);
    });
}

#[test]
fn node_that_once_lost_a_controller_still_bridges_a_cut_link() {
    on_one_cell(|mut world| {
        world.inject(Fault::CutController(A, 0), ms(1_500));
        write(&mut world, A);
        world.run_for(ms(5_000));
        world.inject(Fault::CutLink(B, C), FOR_GOOD);
        world.run_for(ms(100));
        assert!(NODES.into_iter().all(|node| forwards(&mut world, node)));
        passes(world);
    });
}

#[test]
fn lead_leaves_a_node_that_cannot_reach_a_controller() {
    on_one_cell(|mut world| {
        world.inject(Fault::CutController(A, 0), FOR_GOOD);
        write(&mut world, A);
        world.run_for(ms(1_500));
        assert_ne!(world.leader(0), Some(A));
        assert!(forwards(&mut world, A));
        passes(world);
    });
}

#[test]
fn leader_paused_with_a_permit_in_hand_is_not_overtaken() {
    on_one_cell(|mut world| {
        // It wakes after the election, and before its write's deadline.
        world.inject(Fault::Pause(A, Moment::BeforeWrite), ms(40));
        let first = world.write(B, 0).unwrap();
        world.run_for(ms(30));
        assert_eq!(world.leader(0), Some(B));
        let (second, elsewhere) = (world.write(C, 0).unwrap(), world.write(C, 1).unwrap());
        world.run_for(ms(8));
        assert_eq!([second, elsewhere].map(|write| deliveries(world.history(), write)), [0, 1]);
        world.run_for(ms(50));
        assert_eq!([first, second].map(|write| deliveries(world.history(), write)), [1, 1]);
        passes(world);
    });
}

#[test]
fn device_with_one_connection_fails_over_from_a_killed_leader() {
    let mut world = plant(Settings { one_connection: true, ..Settings::default() }, 0);
    world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
    assert!(forwards(&mut world, C));
    passes(world);
}

#[test]
fn follower_gives_back_a_devices_only_connection() {
    let mut world = plant(Settings { one_connection: true, ..Settings::default() }, 0);
    // Each node fails to reach the second controller, so none is a better leader than another.
    for node in NODES {
        world.inject(Fault::CutController(node, 1), FOR_GOOD);
    }
    world.inject(Fault::HangUp(1), ms(0));
    world.run_for(ms(300));
    world.inject(Fault::Kill(A, Moment::Now), ms(300));
    world.inject(Fault::CutController(C, 0), FOR_GOOD);
    world.run_for(ms(600));
    world.inject(Fault::HangUp(0), ms(0));
    world.inject(Fault::CutController(B, 0), ms(300));
    world.run_for(ms(400));
    assert!(forwards(&mut world, B));
    passes(world);
}

#[test]
fn all_three_shut_down_at_once() {
    let mut world = plant(Settings { cells: 3, ..Settings::default() }, 0);
    NODES.into_iter().for_each(|node| world.inject(Fault::Shutdown(node), FOR_GOOD));
    world.run_for(ms(100));
    assert!(NODES.into_iter().all(|node| world.status(node, 0).is_none()));
    passes(world);
}

#[test]
fn old_leader_that_is_still_connected_gives_back_a_devices_only_connection() {
    let mut world = plant(Settings { one_connection: true, ..Settings::default() }, 0);
    // A waits for an answer until after its successor has given up on connecting.
    world.inject(Fault::StallController(0), ms(300));
    world.write(A, 0);
    world.run_for(ms(5));
    world.inject(Fault::Pause(A, Moment::Now), ms(40));
    world.run_for(ms(1_000));
    assert!(forwards(&mut world, C));
    passes(world);
}

#[test]
fn read_comes_between_an_unanswered_write_and_the_next_leaders_first() {
    on_one_cell(|mut world| {
        world.inject(Fault::PowerCut(A, Moment::AfterWrite), FOR_GOOD);
        write(&mut world, B);
        assert!(forwards(&mut world, B));
        let writes = world.history().deliveries.iter().map(|got| got.write.is_some());
        assert_eq!(writes.collect::<Vec<_>>(), [true, false, true]);
    });
}

#[test]
fn lead_returns_to_a_node_whose_way_to_a_controller_has_healed() {
    on_one_cell(|mut world| {
        for _ in 0..6 {
            world.inject(Fault::CutController(world.leader(0).unwrap(), 0), ms(1_500));
            world.inject(Fault::HangUp(0), ms(0));
            write(&mut world, A);
            world.run_for(ms(700));
            assert!(forwards(&mut world, A));
            world.run_for(ms(1_000));
        }
        passes(world);
    });
}

#[test]
fn leader_that_never_commits_does_not_serve_a_poll_after_the_write_that_followed_it() {
    on_one_cell(|mut world| {
        // The unsettled first write will hold B back, and the other two wait in A's socket.
        world.inject(Fault::Pause(A, Moment::AfterWrite), ms(25));
        world.write(A, 0);
        world.run_for(ms(5));
        world.poll(B, 0);
        world.write(B, 0);
        while world.leader(0) != Some(B) {
            world.run_until_change(ms(50)).expect("the election goes on");
        }
        // A logs the second write as it wakes, wins the lead back, and forwards it.
        [A, C].into_iter().for_each(|node| world.inject(Fault::ResetLink(B, node), ms(100)));
        [A, C].into_iter().for_each(|node| world.inject(Fault::CutLink(B, node), ms(100)));
        world.run_for(ms(200));
        passes(world);
    });
}

#[test]
fn write_that_may_be_stuck_on_a_network_that_stalls_is_not_overtaken() {
    for has_stalled in [false, true] {
        on_one_cell(|mut world| {
            if has_stalled {
                [B, C].into_iter().for_each(|to| world.inject(Fault::HoldLink(A, to), ms(35)));
                world.run_for(ms(3_000));
            }
            assert_eq!(world.leader(0), Some(A));
            world.inject(Fault::Pause(A, Moment::AfterWrite), FOR_GOOD);
            write(&mut world, A);
            world.run_for(ms(100));
            assert_eq!(forwards(&mut world, B), !has_stalled);
            world.run_for(ms(50));
            assert!(forwards(&mut world, B));
            passes(world);
        });
    }
}
