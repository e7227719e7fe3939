//! Full nodes, whose stations never wait.

use qgate_sim::{Fault, History, Load, Moment, Settings, World, ms, us};
use rayon::prelude::*;

use crate::{A, B, C, FOR_GOOD, passes, plant};

/// Cells of four controllers, each of which takes `window` requests at once.
fn slow_plant(cells: usize, window: usize, seed: u64) -> World {
    let usual = Settings::default();
    let settings = Settings {
        cells,
        controllers_per_cell: 4,
        load: Load { gap: ms(4), polls: 0.8, patience: FOR_GOOD, ..usual.load },
        cpu_cost: 6,
        window,
        service_time: us(20),
        controller_timeout: ms(1_000),
        ..usual
    };
    plant(settings, seed)
}

/// The stations offer a little more than the nodes can take, a fifth of it in writes.
fn full_plant(seed: u64) -> World {
    let mut world = slow_plant(9, 8, seed);
    world.set_loaded(true);
    world
}

/// The percent of the writes and of the polls that got no answer.
fn losses(history: &History) -> [f64; 2] {
    [true, false].map(|is_write| {
        let sent = history.requests.iter().filter(|it| it.is_write == is_write);
        100.0 * sent.clone().filter(|it| it.answer().is_none()).count() as f64 / sent.count() as f64
    })
}

/// A poll of registers that no write changes, and that few others share.
fn poll_apart(world: &mut World, beside: usize) {
    let block = 100 + (world.history().requests.len() % 100) as u8;
    world.follow(beside, &[3, 0, block, 0, 1]);
}

/// Without the polls' gap, 19% of them are lost. Each was passed by a write of its registers.
#[test]
fn polls_that_gather_let_full_nodes_carry_more() {
    let mut world = full_plant(0);
    world.run_for(ms(1_000));
    world.set_loaded(false);
    world.run_for(ms(1_000));
    let [writes, polls] = losses(&passes(world));
    assert!(writes == 0.0 && polls < 14.0, "{writes}% and {polls}%");
}

/// Each of a node's connections gets a poll every 2 ms, and one of them also a write every 20.
#[test]
fn deferred_polls_never_keep_a_connection_from_being_read() {
    let mut world = slow_plant(15, 8, 0);
    let stations = Vec::from_iter((0..60).filter_map(|controller| world.poll(A, controller)));
    for tick in 0..1_500 {
        stations.iter().skip(tick % 2).step_by(2).for_each(|&it| poll_apart(&mut world, it));
        (0..3).for_each(|_| poll_apart(&mut world, stations[0]));
        if tick % 20 == 19 {
            world.write(A, 0);
        }
        world.run_for(ms(1));
    }
    let [writes, polls] = losses(&passes(world));
    assert!(writes == 0.0 && polls > 10.0, "{writes}% and {polls}%");
}

/// The other nodes have time to relay more polls than the leader can send. If it tried, a write would take 38 ms.
#[test]
fn relayed_polls_leave_the_leader_time_for_writes() {
    let mut world = slow_plant(36, 1, 0);
    let led = Vec::from_iter((0..144).filter(|controller| controller / 4 % 3 == A));
    let ways = led.iter().flat_map(|&controller| [(B, controller), (C, controller)]);
    let stations = Vec::from_iter(ways.filter_map(|(node, it)| world.poll(node, it)));
    world.run_for(ms(200));
    for tick in 0..600 {
        stations.iter().skip(tick % 5).step_by(5).for_each(|&it| poll_apart(&mut world, it));
        if tick % 2 == 0 {
            world.write(A, led[tick / 2 % led.len()]);
        }
        world.run_for(ms(1));
    }
    world.run_for(ms(1_000));
    let requests = &world.history().requests;
    let [write, poll] = [true, false].map(|is_write| {
        let sent = requests.iter().filter(|it| it.is_write == is_write);
        sent.map(|it| it.answer().map_or(FOR_GOOD, |_| it.replies[0].0 - it.sent)).max().unwrap()
    });
    assert!(write < ms(20) && (ms(100)..FOR_GOOD).contains(&poll), "{write:?} and {poll:?}");
}

#[test]
fn faults_of_full_nodes_break_no_promise() {
    let now = Moment::Now;
    let faults =
        [Fault::PowerCut(A, now), Fault::Kill(A, now), Fault::Pause(A, now), Fault::Isolate(A)];
    faults.into_par_iter().enumerate().for_each(|(seed, fault)| {
        let mut world = full_plant(seed as u64);
        world.run_for(ms(200));
        world.inject(fault, ms(100));
        world.run_for(ms(300));
        passes(world);
    });
}

#[test]
fn a_full_node_that_stops_sends_the_answers_that_have_gathered() {
    let mut world = full_plant(0);
    world.run_for(ms(200));
    world.set_loaded(false);
    world.inject(Fault::Shutdown(A), ms(100));
    world.run_for(ms(300));
    let history = passes(world);
    let answered = history.requests.iter().filter(|it| it.is_write && it.answer().is_some());
    assert_eq!(answered.filter(|it| !it.heard).count(), 0);
}
