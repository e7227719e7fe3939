//! What a node that has been away must hear from its peers before it takes writes.

use std::ops::Range;

use qgate_cell::Reply;
use qgate_chain::DropReason;
use qgate_sim::check::Promise;
use qgate_sim::{Fault, LinkQuality, Moment, Settings, Time, World, ms, us};

use crate::{A, B, C, deliveries, is_held_back, on_one_cell, passes, plant};

/// Leaves `count` writes of `B` in each cell that ran after `B` was killed, and returns the last.
/// `B` starts again in 100 ms.
fn kill_with_unreported_writes(world: &mut World, cells: usize, count: usize) -> usize {
    let (controllers, sending) = ((0..cells).map(|cell| 2 * cell), ms(1) * count as u32 + ms(20));
    let polls = Vec::from_iter(controllers.clone().map(|it| world.poll(B, it).unwrap()));
    world.run_for(ms(20));
    controllers.clone().for_each(|it| world.inject(Fault::StallController(it), sending + ms(5)));
    let mut last = None;
    for number in 0..count {
        world.run_for(ms(1));
        // These keep the lead, and so the queue, away from `B`.
        (0..cells).for_each(|cell| _ = world.poll(if cell % 3 == C { C } else { A }, 2 * cell + 1));
        for (cell, &poll) in polls.iter().enumerate() {
            // A lone cell's list is padded, so that it too takes longer than a round trip.
            let padding = vec![0; if cells == 1 { 230 } else { 0 }];
            let serial = ((number * cells + cell) as u32).to_be_bytes();
            // A node reads no more from a connection that has 768 requests open.
            if number % 700 == 699 {
                world.connect_anew(poll);
            }
            last = world.follow(poll, &[&[0x41], &serial[..], &padding].concat());
        }
    }
    world.run_for(ms(20));
    world.inject(Fault::Kill(B, Moment::Now), ms(4_100));
    world.run_for(ms(4_000));
    assert_eq!(deliveries(world.history(), last.unwrap()), 1);
    last.unwrap()
}

/// A plant whose controllers can have a thousand writes waiting.
fn patient(settings: Settings) -> Settings {
    let (controller_timeout, controller_deadline) = (ms(1_500), Some(ms(5_000)));
    Settings { controllers_per_cell: 2, controller_timeout, controller_deadline, ..settings }
}

fn resend_at_the_restart_is_carried_out_once(settings: Settings, count: usize, seed: u64) {
    let cells = settings.cells;
    let mut world = plant(patient(settings), seed);
    let first = kill_with_unreported_writes(&mut world, cells, count);
    world.run_for(ms(100) + us(1));
    let again = world.resend_through(B, first).unwrap();
    assert!(world.run_until(ms(500), World::is_writable));
    // The lead returns to `B` only once the long deadline has passed.
    world.run_for(ms(5_000));
    let history = passes(world);
    let again = &history.requests[again];
    let counters = history.processes[again.process].counters[history.cell_of(first)];
    let duplicates = counters.dropped[DropReason::Duplicate as usize];
    assert_eq!((&again.replies[0].1, duplicates), (&Reply::Silence, 1), "seed {seed}");
    assert_eq!(deliveries(&history, first), 1, "seed {seed}");
}

#[test]
fn no_status_overtakes_a_list_that_fills_several_packets() {
    let usual = Settings::default();
    for seed in 0..4 {
        resend_at_the_restart_is_carried_out_once(
            Settings { crowding: 0.35, ..usual.clone() },
            1_000,
            seed,
        );
    }
}

#[test]
fn lists_of_several_megabytes_keep_no_node_out() {
    resend_at_the_restart_is_carried_out_once(
        Settings { cells: 36, ..Settings::default() },
        1_000,
        0,
    );
}

#[test]
fn cell_that_is_added_to_a_running_node_hears_of_unreported_writes() {
    for seed in 0..8 {
        let settings = Settings { cells_added_after: ms(10), ..Settings::default() };
        resend_at_the_restart_is_carried_out_once(settings, 1, seed);
    }
}

/// Such a cell has missed the list that began its session. The packets of the next one arrive
/// apart, and its node's disk can't stand in for them.
#[test]
fn cell_that_is_added_to_an_empty_node_takes_no_write_amid_a_long_list() {
    let (cells_added_after, links) = (ms(10), LinkQuality::clear(ms(1)));
    for seed in 0..16 {
        let settings = Settings { cells_added_after, links, ..Settings::default() };
        let mut world = plant(patient(settings), seed);
        let first = kill_with_unreported_writes(&mut world, 1, 1_000);
        world.run_for(ms(200));
        world.inject(Fault::Wipe(B), ms(100));
        world.run_for(ms(100) + us(1));
        let again = world.resend_through(B, first).unwrap();
        world.run_for(ms(5_500));
        let history = passes(world);
        assert!(is_held_back(&history, again), "seed {seed}");
        assert_eq!(deliveries(&history, first), 1, "seed {seed}");
    }
}

/// A slow node that sent the list would seem silent, and so cause the next election.
#[test]
fn an_election_has_no_list_sent_again() {
    let usual = Settings::default();
    let mut world = plant(patient(Settings { cpu_cost: 12, ..usual.clone() }), 0);
    kill_with_unreported_writes(&mut world, 1, 1_000);
    world.run_for(ms(2_000));
    let mut after_each = [0; 3];
    for count in &mut after_each {
        let (leader, before) = (world.leader(0).unwrap(), world.history().faults.len());
        let paused_at = world.now();
        world.inject(Fault::Pause(leader, Moment::Now), ms(60));
        world.run_for(ms(500));
        // The pause may fall inside a turn, which is then long only if the rest of it is.
        let is_long_turn = |(fault, turn): &&(Fault, Range<Time>)| match *fault {
            Fault::Isolate(node) if node == leader && turn.contains(&paused_at) => {
                turn.end - turn.start > ms(60) + usual.timing.suspicion() / 2
            }
            Fault::Isolate(_) => true,
            _ => false,
        };
        *count = world.history().faults[before..].iter().filter(is_long_turn).count();
    }
    // Each node passes on once what it has been told.
    assert_eq!(after_each[1..], [0, 0]);
    passes(world);
}

#[test]
fn node_that_has_yet_to_catch_up_refuses_no_resend() {
    on_one_cell(|mut world| {
        world.inject(Fault::Wipe(B), ms(5));
        world.inject(Fault::StallDisk(B), ms(600));
        world.poll(C, 0);
        world.run_for(ms(100));
        let first = world.write(C, 0).unwrap();
        while deliveries(world.history(), first) == 0 {
            world.run_for(us(10));
        }
        world.inject(Fault::Kill(A, Moment::Now), ms(200));
        world.inject(Fault::Kill(C, Moment::Now), ms(200));
        world.run_for(ms(10));
        let again = world.resend_through(B, first).unwrap();
        world.run_for(ms(100));
        assert_eq!(world.history().requests[again].replies[0].1, Reply::Silence);
    });
}

/// Bug 1280.
#[test]
fn a_restarted_leader_answers_polls_though_its_old_write_is_still_open() {
    for seed in 0..8 {
        let mut world = with_a_restarted_leader(seed);
        let poll = world.poll(C, 0).unwrap();
        world.run_for(ms(100));
        assert!(world.history().requests[poll].heard, "seed {seed}");
        assert_eq!(deliveries(world.history(), poll), 1);
        // Writes are held until a deadline after the restart.
        world.run_for(ms(7_000));
        assert!(crate::forwards(&mut world, C));
        passes(world);
    }
}

fn with_a_restarted_leader(seed: u64) -> World {
    let mut world = plant(patient(Settings::default()), seed);
    world.inject(Fault::MuteController(0), ms(30));
    let write = world.write(B, 0).unwrap();
    world.run_for(ms(20));
    assert_eq!(deliveries(world.history(), write), 1);
    world.inject(Fault::Kill(A, Moment::Now), ms(200));
    assert!(world.run_until(ms(200), |it| it.leader(0).is_some_and(|node| node != A)));
    assert!(world.run_until(ms(3_000), |it| it.leader(0) == Some(A)));
    world
}

#[test]
fn a_restarted_leader_holds_writes_no_longer_than_its_old_one_could_arrive() {
    let mut world = with_a_restarted_leader(0);
    let history = world.history();
    let old = history.requests.iter().rfind(|it| it.is_write).unwrap();
    let over_at = old.arrived + history.deadline + history.transit_max;
    world.run_for(ms(3_000));
    let write = world.write(B, 0).unwrap();
    world.run_for(over_at + ms(100) - world.now());
    assert_eq!(deliveries(world.history(), write), 1, "it was held");
}

/// Bug 1312.
#[test]
fn a_write_behind_a_hold_and_a_long_queue_gets_no_late_receipt() {
    (0..40).for_each(|seed| {
        Promise::TrueReceipts.check(&with_a_restarted_leader(seed).finish()).unwrap()
    });
}

/// Bug 1339.
#[test]
fn node_that_starts_on_a_revision_polls_only_once_it_has_heard_a_peer() {
    let mut world = plant(Settings::default(), 0);
    world.inject(Fault::Kill(C, Moment::Now), ms(100));
    world.inject(Fault::Isolate(C), ms(9_000));
    world.run_for(ms(150));
    world.run_revision(C, qgate_sim::Revision::LAST);
    let are_refused = [1_000, 5_000, 6_000].map(|wait| {
        world.run_for(ms(wait));
        let poll = world.poll(C, 0).unwrap();
        world.run_for(ms(200));
        matches!(world.history().requests[poll].replies[..], [(_, Reply::Silence)])
    });
    assert_eq!(are_refused, [true, true, false]);
}
