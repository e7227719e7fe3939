//! Deadlines while a time daemon is at work.

use qgate_sim::{Fault, History, Moment, Settings, ms};

use crate::{A, B, C, plant};

/// Slews a follower's clock by 2 s, and then pauses both its peers with a write under way.
fn pause_after_slew(raw_clock: bool, ppm: i64) -> History {
    let mut world = plant(Settings { raw_clock, ..Settings::default() }, 0);
    world.inject(Fault::Slew(B, ppm), ms(24_000));
    world.run_for(ms(25_000));
    [A, C].into_iter().for_each(|node| world.inject(Fault::Pause(node, Moment::Now), ms(500)));
    world.write(B, 0);
    world.run_for(ms(600));
    world.finish()
}

/// The node reads a clock that nothing slews, but a hypervisor can bend even that one.
#[test]
fn slewed_clock_makes_no_write_late() {
    for raw_clock in [true, false] {
        for ppm in [-83_333, 83_333] {
            qgate_sim::check::all(&pause_after_slew(raw_clock, ppm)).unwrap();
        }
    }
}
