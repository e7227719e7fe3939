//! A station's connection outlives the holder of its floating address.

use qgate_sim::{Fault, History, Moment, Settings, World, ms, us};

use crate::{A, B, C, FOR_GOOD, deliveries, passes, plant};

/// The first cells of those in which a station with TCP timestamps has a noted connection to A, each
/// with its seed.
fn cells(count: usize) -> impl Iterator<Item = (u64, World)> {
    let cells = (0..100).map(|seed| (seed, noted(seed)));
    cells.filter(|it| it.1.history().connections[0].has_timestamps).take(count)
}

/// A cell in which a station has a noted connection to A.
fn noted(seed: u64) -> World {
    let usual = Settings { source_addresses: true, ..Settings::default() };
    let settings = Settings { floating_addresses: true, keeps_connections: true, ..usual };
    let mut world = plant(settings, seed);
    for _ in 0..30 {
        world.poll_floating(0).unwrap();
        world.run_for(ms(10));
    }
    assert_eq!(world.floating_holder(0), Some(A));
    world
}

/// Ends the run, in which the one connection must have gone to an heir and lived on.
#[track_caller]
fn outlives(mut world: World) -> History {
    world.run_for(ms(1_500));
    let last = world.poll_floating(0).unwrap();
    world.run_for(ms(20));
    let history = passes(world);
    assert!(history.requests[last].heard && history.requests[last].connection() == 0);
    assert!(!history.connections[0].inheritances.is_empty());
    history
}

#[test]
fn every_poll_is_answered_within_300_ms_whenever_the_holder_is_lost() {
    let faults: [fn(Moment) -> Fault; 4] = [
        |at| Fault::Pause(A, at),
        |at| Fault::Kill(A, at),
        |at| Fault::PowerCut(A, at),
        |_| Fault::Unplug(A),
    ];
    for fault in faults {
        for (seed, mut world) in cells(12) {
            world.inject(fault(Moment::AfterSteps(7 * seed as u32)), FOR_GOOD);
            for _ in 0..60 {
                let poll = world.poll_floating(0).unwrap();
                assert!(world.run_until(ms(300), |it| it.history().requests[poll].heard), "{seed}");
                world.run_for(ms(5));
            }
            outlives(world);
        }
    }
}

#[test]
fn a_write_that_has_run_gets_its_answer_from_the_heir() {
    for (_, mut world) in cells(4) {
        world.inject(Fault::Pause(A, Moment::AfterWrite), ms(100));
        let write = world.write_floating(0).unwrap();
        let history = outlives(world);
        assert!(history.requests[write].heard && deliveries(&history, write) == 1);
    }
}

#[test]
fn a_write_into_a_stalled_holder_runs_by_its_copy_and_one_into_a_dead_machine_never_does() {
    let faults = [(Fault::Pause(A, Moment::Now), 1), (Fault::Kill(A, Moment::Now), 1)];
    for (fault, runs) in faults.into_iter().chain([(Fault::PowerCut(A, Moment::Now), 0)]) {
        for (seed, mut world) in cells(4) {
            world.inject(fault, ms(300));
            world.run_for(ms(10));
            let write = world.write_floating(0).unwrap();
            assert_eq!(deliveries(&outlives(world), write), runs, "{fault:?}, seed {seed}");
        }
    }
}

/// The checker times each write from when it left its station.
#[test]
fn no_write_runs_late_if_the_former_holder_draws_it_as_it_returns() {
    for (seed, mut world) in cells(36) {
        let faults = [Fault::Pause(A, Moment::Now), Fault::Unplug(A), Fault::StallCable(A)];
        world.inject(faults[seed as usize % 3], ms(150) + us(700 * seed));
        // The first write after the fault would be repeated only after the holder's return.
        world.run_for(ms(100));
        for _ in 0..25 {
            world.write_floating(0).unwrap();
            world.run_for(ms(20));
        }
        passes(world);
    }
}

#[test]
fn a_station_that_has_had_a_reply_which_the_notes_lack_is_reset() {
    for (_, mut world) in cells(4) {
        [B, C].into_iter().for_each(|peer| world.inject(Fault::CutLink(A, peer), ms(300)));
        let poll = world.poll_floating(0).unwrap();
        world.run_for(ms(100));
        let history = passes(world);
        let connection = &history.connections[0];
        assert!(history.requests[poll].heard && connection.inheritances.len() == 1);
        assert!(connection.broken_at.is_some_and(|at| at < connection.inheritances[0] + ms(20)));
    }
}

#[test]
fn a_segment_waits_in_a_stalled_cable_until_the_last_stall_has_ended() {
    for (_, mut world) in cells(2) {
        world.inject(Fault::StallCable(A), ms(5));
        let write = world.write_floating(0).unwrap();
        world.run_for(ms(1));
        world.inject(Fault::StallCable(A), ms(11));
        world.run_for(ms(100));
        let history = passes(world);
        assert_eq!(history.requests[write].arrived - history.requests[write].sent, ms(12));
    }
}

#[test]
// Open bug 2943.
#[should_panic(expected = "some are not counted")]
fn the_writes_that_an_heir_has_had_are_logged_or_counted_though_it_resets_their_station() {
    // No heir goes on with a pipeline that lacks timestamps.
    let worlds = (0..100).map(noted).filter(|it| !it.history().connections[0].has_timestamps);
    for mut world in worlds.take(8) {
        world.inject(Fault::Pause(A, Moment::Now), ms(200));
        let writes = [(); 20].map(|()| world.write_floating(0).unwrap());
        world.run_for(ms(2_000));
        let history = passes(world);
        let writes = writes.iter().map(|&it| &history.requests[it]);
        let unread = writes.filter(|it| it.arrived < ms(2_000) && !it.taken).count() as u64;
        let counters = history.processes.iter().flat_map(|it| &it.counters);
        let counted: u64 = counters.map(|it| it.refused).sum();
        assert!(unread <= counted, "{unread} came unread, and some are not counted");
    }
}
