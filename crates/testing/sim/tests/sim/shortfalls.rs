//! Plants that ought to lose no write, and do.

use qgate_sim::{Settings, ms};

use crate::{A, forwards, hall, passes, plant};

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
