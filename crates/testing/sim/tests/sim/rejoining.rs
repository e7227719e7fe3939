//! What a node that has been away must hear from its peers before it takes writes.

use qgate_sim::{Fault, Moment, Settings, World, ms, us};

use crate::{B, FOR_GOOD, deliveries, passes, plant};

/// Kills `B` with `count` answered but unreported writes in each cell, and returns the last.
fn kill_with_unreported_writes(world: &mut World, cells: usize, count: usize) -> usize {
    // One write that is never answered leaves all later ones unreported.
    for cell in 0..cells {
        world.inject(Fault::MuteController(2 * cell + 1), FOR_GOOD);
        world.write(B, 2 * cell + 1);
        world.poll(B, 2 * cell);
    }
    let mut last = None;
    for _ in 0..count {
        world.run_for(ms(1));
        (0..cells).for_each(|cell| last = world.write(B, 2 * cell));
    }
    world.run_for(ms(20));
    world.inject(Fault::Kill(B, Moment::Now), ms(100));
    last.unwrap()
}

fn resend_at_the_restart_is_carried_out_once(settings: Settings, count: usize, seed: u64) {
    let cells = settings.cells;
    let settings = Settings { controllers_per_cell: 2, controller_timeout: ms(1_500), ..settings };
    let mut world = plant(settings, seed);
    let first = kill_with_unreported_writes(&mut world, cells, count);
    world.run_for(ms(100) + us(1));
    let again = world.resend_through(B, first).unwrap();
    assert!(world.run_until(ms(500), World::is_writable));
    let history = passes(world);
    assert!(history.requests[again].heard, "seed {seed}");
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

/// A slow node that sent the list would seem silent, and so cause the next election.
#[test]
fn an_election_has_no_list_sent_again() {
    let usual = Settings::default();
    let mut world = plant(Settings { cpu_cost: 12, controller_timeout: ms(1_500), ..usual }, 0);
    kill_with_unreported_writes(&mut world, 1, 1_000);
    world.run_for(ms(2_000));
    let long_turns = |world: &World| {
        world.history().faults.iter().filter(|(it, _)| matches!(it, Fault::Isolate(_))).count()
    };
    let mut after_each = [0; 3];
    for count in &mut after_each {
        let before = long_turns(&world);
        world.inject(Fault::Pause(world.leader(0).unwrap(), Moment::Now), ms(60));
        world.run_for(ms(500));
        *count = long_turns(&world) - before;
    }
    // Each node passes on once what it has been told.
    assert_eq!(after_each[1..], [0, 0]);
    passes(world);
}
