//! Deadlines while a time daemon is at work.

use qgate_sim::{Fault, History, Moment, Settings, World, ms};

use crate::{A, B, C, FOR_GOOD, deliveries, outcomes, plant};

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

/// Bug 1900. Only its station's node knows of the write once the other two disks are lost.
#[test]
fn a_clock_that_is_set_forward_in_a_restart_frees_no_resend_of_a_write_in_doubt() {
    let settings = Settings { controller_deadline: Some(ms(2_000)), ..Settings::default() };
    let mut world = plant(settings, 0);
    world.inject(Fault::CutOneWay(A, C), ms(1_000));
    world.inject(Fault::CutOneWay(B, C), ms(1_000));
    let first = world.write(C, 0).unwrap();
    world.run_for(ms(700));
    assert_eq!(deliveries(world.history(), first), 1);
    world.inject(Fault::Wipe(A), ms(400));
    world.inject(Fault::Wipe(B), ms(400));
    world.inject(Fault::PowerCut(C, Moment::Now), ms(400));
    world.inject(Fault::StepWall(C, 86_400), FOR_GOOD);
    world.run_for(ms(800));
    world.accept_loss();
    assert!(world.run_until(ms(5_000), World::is_writable));
    world.run_for(ms(3_000));
    let again = world.resend_through(C, first).unwrap();
    world.run_for(ms(3_000));
    let history = world.finish();
    assert_eq!(outcomes(&history, first), ["in_doubt"]);
    assert_eq!(deliveries(&history, again), 1, "the command ran twice");
}
