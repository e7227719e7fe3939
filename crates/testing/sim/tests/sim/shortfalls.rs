//! Plants that ought to lose no write, and do.

use std::time::Duration;

use qgate_sim::{Settings, World, ms};

use crate::{A, B, hall, passes, plant};

/// Has each of 20 writes come just after another station's poll, once that has polled for a while.
fn write_behind_polls(one_connection: bool) {
    let settings = Settings {
        service_time: ms(100),
        window: 1,
        controller_timeout: ms(1_000),
        one_connection,
        scans: true,
        side_by_side: true,
        ..Settings::default()
    };
    let mut world = plant(settings, 0);
    for round in 0..30 {
        world.poll(B, 0);
        world.run_for(ms(5));
        let write = (round >= 10).then(|| world.write(A, 0).unwrap());
        world.run_for(ms(400));
        let is_answered = |it: usize| world.history().requests[it].answer().is_some();
        assert!(write.is_none_or(is_answered), "a write was lost");
    }
}

#[test]
fn a_controller_with_a_slow_scan_gets_its_writes_under_the_default_settings() {
    write_behind_polls(false);
}

#[test]
// Open bug 1548.
#[should_panic(expected = "a write was lost")]
fn so_does_one_that_takes_a_single_connection() {
    write_behind_polls(true);
}

/// Sends a recipe to a device that acknowledges each write only after its deadline.
fn write_in_turn(transit_max: Duration) {
    let settings = Settings {
        service_time: ms(60),
        is_service_steady: true,
        wire_time: ms(4),
        retransmit_after: None,
        flush_time: ms(12),
        window: 4,
        transit_max,
        ..Settings::default()
    };
    let mut world = plant(settings, 0);
    world.run_for(ms(1_000));
    for _ in 0..20 {
        let write = world.write(A, 0).unwrap();
        let is_answered = |world: &World| world.history().requests[write].answer().is_some();
        assert!(world.run_until(ms(400), is_answered), "a write was lost");
    }
}

#[test]
fn a_slow_device_that_saves_its_acknowledgements_gets_a_whole_recipe() {
    write_in_turn(ms(1_000));
}

#[test]
// Open bug 2300.
#[should_panic(expected = "a write was lost")]
fn so_it_does_if_the_network_is_said_to_keep_no_packet() {
    write_in_turn(ms(1));
}

#[test]
// Open bug 1549.
#[should_panic(expected = "a write was lost")]
fn more_polls_than_the_nodes_can_serve_cost_no_write() {
    let mut world = hall(0, 3_200.0, 0.96, 8);
    world.run_for(ms(500));
    let mut writes = passes(world).requests.into_iter().filter(|it| it.is_write);
    assert!(writes.all(|it| it.answer().is_some()), "a write was lost");
}
