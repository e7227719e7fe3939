//! A floating address's connections go along when it moves by plan.

mod controllers;

use std::ops::RangeInclusive;

use qgate_sim::{Fault, Moment, Parting, Settings, World, ms, us};

use crate::{A, B, C, FOR_GOOD, deliveries, passes, plant};

/// A cell whose first controller's station has a connection to A.
fn cell(seed: u64) -> World {
    let settings =
        Settings { source_addresses: true, floating_addresses: true, ..Settings::default() };
    let mut world = plant(settings, seed);
    world.write_floating(0).unwrap();
    world.run_for(ms(20));
    assert_eq!(world.floating_holder(0), Some(A));
    world
}

#[test]
fn a_station_that_never_pauses_has_every_request_answered_on_its_one_connection() {
    for seed in 0..16 {
        let (mut world, mut sent) = (cell(seed), Vec::new());
        for step in 0..400 {
            if step == 20 + seed {
                world.inject(Fault::Shutdown(A), FOR_GOOD);
            }
            let send = if step % 3 == 0 { World::poll_floating } else { World::write_floating };
            sent.push(send(&mut world, 0).unwrap());
            world.run_for(ms(1));
        }
        assert_ne!(world.floating_holder(0), Some(A));
        world.run_for(ms(20));
        let requests = passes(world).requests;
        let first = requests[sent[0]].connection();
        assert!(sent.iter().all(|&it| requests[it].heard && requests[it].connection() == first));
    }
}

/// The checker times each write from its arrival at the first node.
#[test]
fn a_write_that_waits_in_a_paused_node_during_the_move_is_not_run_late() {
    let mut dropped = 0;
    for (paused, delay) in [A, B, C].into_iter().flat_map(|it| (0..30).map(move |at| (it, at))) {
        let mut world = cell(delay);
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(us(100 * delay));
        let write = world.write_floating(0).unwrap();
        world.inject(Fault::Pause(paused, Moment::Now), ms(70));
        world.run_for(ms(500));
        let history = passes(world);
        let is_carried = history.processes[history.requests[write].process].node != A;
        dropped += usize::from(is_carried && deliveries(&history, write) == 0);
    }
    assert!(dropped > 0, "no pause held a write up");
}

#[test]
fn a_station_that_connects_during_the_move_is_served_even_if_it_closes_its_half_at_once() {
    for (delay, closes) in (0..40).flat_map(|it| [(it, false), (it, true)]) {
        let mut world = cell(delay);
        let earlier = world.poll_floating(0).unwrap();
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(us(200 * delay));
        world.connect_anew(earlier);
        let write = world.write_floating(0).unwrap();
        if closes {
            world.part(write, Parting::HalfCloses);
        }
        world.run_for(ms(50));
        assert!(passes(world).requests[write].heard, "{delay}");
    }
}

#[test]
fn a_slow_request_is_answered_before_the_move_and_shuts_no_other_station_out() {
    for send in [World::write_floating, World::poll_floating] {
        let mut world = cell(0);
        world.inject(Fault::StallController(0), ms(200));
        let slow = send(&mut world, 0).unwrap();
        world.run_for(ms(50));
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(ms(100));
        world.connect_anew(slow);
        let other = world.poll_floating(0).unwrap();
        world.run_for(ms(100));
        assert_ne!(world.floating_holder(0), Some(A));
        let requests = passes(world).requests;
        assert!(requests[slow].heard && requests[other].heard);
    }
}

#[test]
fn polls_that_leave_no_lull_do_not_keep_the_address_on_a_node_that_stops() {
    let mut world = cell(0);
    world.inject(Fault::MuteController(0), ms(3_000));
    world.poll_floating(0).unwrap();
    world.run_for(ms(5));
    world.inject(Fault::Shutdown(A), FOR_GOOD);
    for _ in 0..60 {
        world.poll_floating(0).unwrap();
        world.run_for(ms(20));
    }
    assert_ne!(world.floating_holder(0), Some(A));
    passes(world);
}

/// The controller has no time to spare, so a queue that it has once stays.
#[test]
fn a_standing_queue_of_polls_costs_a_stop_no_write_and_no_connection() {
    for seed in 0..8 {
        let usual = Settings { floating_addresses: true, ..Settings::default() };
        let mut world = plant(Settings { service_time: us(2_550), ..usual }, seed);
        let mut polls = Vec::from_iter((0..30).map(|_| world.poll_floating(0).unwrap()));
        let mut writes = Vec::new();
        for step in 0..650 {
            if step == 50 {
                world.inject(Fault::Shutdown(A), FOR_GOOD);
            }
            match step % 5 {
                0 if step >= 50 => writes.push(world.write_floating(0).unwrap()),
                _ => polls.push(world.poll_floating(0).unwrap()),
            }
            world.run_for(ms(2));
        }
        assert_ne!(world.floating_holder(0), Some(A));
        world.run_for(ms(900));
        let requests = passes(world).requests;
        let first = requests[polls[0]].connection();
        let lost = writes.iter().filter(|&&it| !requests[it].heard).count();
        assert_eq!(lost, 0, "{seed}");
        assert!(writes.iter().all(|&it| requests[it].connection() == first), "{seed}");
        assert!(requests[*polls.last().unwrap()].heard, "the next holder takes its polls again");
    }
}

#[test]
fn a_station_with_a_few_slow_polls_has_none_refused_by_a_node_that_stops() {
    let mut world = cell(0);
    world.inject(Fault::StallController(0), ms(380));
    let mut polls = vec![world.poll_floating(0).unwrap()];
    world.run_for(ms(5));
    world.inject(Fault::Shutdown(A), FOR_GOOD);
    for _ in 0..3 {
        world.run_for(ms(80));
        polls.push(world.poll_floating(0).unwrap());
    }
    world.run_for(ms(300));
    assert_ne!(world.floating_holder(0), Some(A));
    let requests = passes(world).requests;
    assert!(polls.iter().all(|&it| requests[it].answer().is_some()));
}

#[test]
fn a_connection_whose_last_bytes_stay_in_the_old_node_is_closed() {
    let mut gaps = 0;
    for delay in 0..30 {
        let mut world = cell(delay);
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(us(100 * delay));
        world.inject(Fault::Pause(A, Moment::Now), ms(3_000));
        let write = world.write_floating(0).unwrap();
        world.run_for(ms(100));
        world.poll_floating(0).unwrap();
        world.run_for(ms(2_400));
        let history = world.history();
        let closed_at = history.connections[history.requests[write].connection()].dropped_at;
        gaps += usize::from(closed_at.is_some());
        let next = world.poll_floating(0).unwrap();
        world.run_for(ms(20));
        assert!(passes(world).requests[next].heard, "{delay}");
    }
    assert!(gaps > 0, "no pause kept a write from the next holder");
}

/// The moves take CPU from nodes that are also taking over the stopped one's load.
#[test]
fn a_node_that_stops_has_one_cell_on_the_move_at_a_time() {
    for cells in [6, 63] {
        let usual = Settings { floating_addresses: true, ..Settings::default() };
        let mut world = plant(Settings { cells, controllers_per_cell: 4, ..usual }, 0);
        world.run_for(ms(100));
        let work = |it: &World, cell: usize| {
            let holders = (4 * cell..4 * cell + 4).map(|plc| it.floating_holder(plc));
            holders.chain([it.leader(cell)]).filter(|&it| it == Some(A)).count()
        };
        let count = |it: &World, amounts: RangeInclusive<usize>| {
            (0..cells).filter(|&cell| amounts.contains(&work(it, cell))).count()
        };
        assert_eq!(count(&world, 5..=5), cells / 3);
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        let has_ended = world.run_until(ms(110) * cells as u32 / 3, |it| {
            assert!(count(it, 1..=4) <= 1, "of {cells} cells");
            count(it, 1..=5) == 0
        });
        assert!(has_ended, "with {cells} cells");
    }
}

#[test]
fn a_cell_with_a_slow_request_holds_up_a_stop_of_the_others_only_briefly() {
    let usual = Settings { floating_addresses: true, ..Settings::default() };
    let mut world = plant(Settings { cells: 6, controllers_per_cell: 1, ..usual }, 0);
    world.run_for(ms(100));
    world.inject(Fault::StallController(0), ms(380));
    let slow = world.poll_floating(0).unwrap();
    world.run_for(ms(5));
    world.inject(Fault::Shutdown(A), FOR_GOOD);
    world.run_for(ms(340));
    assert_eq!([0, 3].map(|it| world.floating_holder(it) == Some(A)), [true, false]);
    world.run_for(ms(300));
    assert!(passes(world).requests[slow].heard);
}

#[test]
fn a_node_that_stops_gives_each_lead_straight_to_the_node_that_took_the_addresses() {
    const CELLS: usize = 12;
    let usual = Settings { floating_addresses: true, ..Settings::default() };
    let mut world = plant(Settings { cells: CELLS, ..usual }, 0);
    let term = |world: &World, cell| world.status(B, cell).unwrap().term;
    let its_cells = Vec::from_iter((A..CELLS).step_by(3).map(|it| (it, term(&world, it))));
    world.inject(Fault::Shutdown(A), FOR_GOOD);
    world.run_for(ms(4_000));
    for &(cell, former) in &its_cells {
        assert_eq!(world.leader(cell), world.floating_holder(2 * cell));
        assert_eq!(term(&world, cell), former + 1, "cell {cell}");
    }
    assert!(its_cells.iter().any(|it| world.leader(it.0) == Some(C)), "all went by succession");
}
