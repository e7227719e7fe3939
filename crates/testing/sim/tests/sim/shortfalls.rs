//! Plants that ought to lose no write, and do.

use qgate_sim::{Fault, Settings, ms};

use crate::{A, FOR_GOOD, forwards, hall, passes, plant};

#[test]
// Open bug 1388.
#[should_panic(expected = "the address stayed")]
fn an_address_leaves_a_holder_that_its_stations_cannot_reach() {
    let mut world = plant(Settings { floating_addresses: true, ..Settings::default() }, 0);
    world.write_floating(0).unwrap();
    world.run_for(ms(1_000));
    let holder = world.floating_holder(0).unwrap();
    world.inject(Fault::CutStations(holder), FOR_GOOD);
    world.run_for(ms(30_000));
    assert_ne!(world.floating_holder(0), Some(holder), "the address stayed");
}

#[test]
// Open bug 1548.
#[should_panic(expected = "a write was lost")]
fn a_controller_with_a_slow_scan_gets_its_writes_under_the_default_settings() {
    let settings = Settings {
        service_time: ms(100),
        window: 1,
        controller_timeout: ms(1_000),
        ..Settings::default()
    };
    let mut world = plant(settings, 0);
    for _ in 0..20 {
        world.run_for(ms(500));
        world.poll(A, 0);
        world.run_for(ms(5));
        assert!(forwards(&mut world, A), "a write was lost");
    }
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
