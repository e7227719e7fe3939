//! What a change of leader may cost a line whose replies carry no ids.

use qgate_sim::check::Promise;
use qgate_sim::{Fault, Moment, Settings, ms};

use crate::{A, B, C, FOR_GOOD, passes, plant};

#[test]
fn a_takeover_shuts_a_line_without_ids_for_no_longer_than_the_manual_says() {
    for (controller_timeout, transit_max) in [(ms(100), ms(1_000)), (ms(400), ms(100))] {
        let usual = Settings { lacks_ids: true, ..Settings::default() };
        let mut world = plant(Settings { controller_timeout, transit_max, ..usual }, 0);
        world.run_for(ms(2_000));
        world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
        world.run_for(ms(10));
        world.poll(B, 0);
        // That is the election, and 70% of the deadline.
        world.run_for(ms(20 + 35) + controller_timeout.max(transit_max));
        let requests = [world.poll(B, 0), world.write(C, 0)].map(Option::unwrap);
        world.run_for(ms(20));
        assert!(requests.iter().all(|&it| world.history().requests[it].answer().is_some()));
    }
}

#[test]
fn only_a_further_change_of_leader_excuses_a_slow_recovery_of_a_line_without_ids() {
    let mut history = passes(plant(Settings { lacks_ids: true, ..Settings::default() }, 0));
    history.served_at = Some(history.healed_at + ms(2_501));
    assert!(Promise::Progress.check(&history).is_err());
}

fn is_first_poll_answered_long_after_a_takeover(service_ms: u64, seed: u64) -> bool {
    let usual = Settings { lacks_ids: true, service_time: ms(service_ms), ..Settings::default() };
    let mut world = plant(Settings { controller_timeout: ms(1_000), ..usual }, seed);
    // A connection's first request gets no answer that the gate has delayed.
    let first = world.poll(B, 0).unwrap();
    world.run_for(ms(5_000));
    world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
    world.run_for(ms(10_000));
    let poll = world.follow(first, &[3, 0, 40, 0, 20]).unwrap();
    world.run_for(ms(3_000));
    world.history().requests[poll].answer().is_some()
}

#[test]
// Open bug 454.
#[should_panic(expected = "the poll expired behind its probes")]
fn a_slow_unit_s_first_poll_is_answered_long_after_a_takeover() {
    assert!(is_first_poll_answered_long_after_a_takeover(20, 0));
    // The time of an answer varies, so that some seeds are too quick to show anything.
    let is_answered = (0..8).all(|seed| is_first_poll_answered_long_after_a_takeover(250, seed));
    assert!(is_answered, "the poll expired behind its probes");
}
