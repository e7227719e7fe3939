//! A station's connection outlives the holder of its floating address.

use qgate_chain::{Record, Topic};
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
fn the_writes_that_an_heir_has_had_are_logged_or_counted_though_it_resets_their_station() {
    // No heir goes on with a pipeline that lacks timestamps.
    let worlds = (0..100).map(noted).filter(|it| !it.history().connections[0].has_timestamps);
    for mut world in worlds.take(8) {
        world.inject(Fault::Pause(A, Moment::Now), ms(200));
        (0..20).for_each(|_| _ = world.write_floating(0).unwrap());
        world.run_for(ms(2_000));
        let history = passes(world);
        let came = history.requests.iter().filter(|it| it.is_write && it.arrived < FOR_GOOD);
        let accounted = records(&history).map(|it| match it {
            Record::Write(_) => 1,
            Record::Refused { count, .. } => count as usize,
            _ => 0,
        });
        assert_eq!(came.count(), accounted.sum::<usize>());
    }
}

/// Bug 3123. A further request gives the proof before the heir's copy of that reply has arrived.
#[test]
fn a_noted_reply_that_its_station_lacks_comes_with_the_takeover() {
    for (seed, mut world) in cells(4) {
        let poll = world.poll_floating(0).unwrap();
        world.inject(Fault::LoseStationPackets(100), ms(45));
        world.run_for(ms(5));
        world.inject(Fault::PowerCut(A, Moment::Now), FOR_GOOD);
        world.run_for(ms(41));
        world.poll_floating(0).unwrap();
        assert!(world.run_until(ms(50), |it| it.history().requests[poll].heard), "{seed}");
        outlives(world);
    }
}

/// Bug 3124.
#[test]
fn a_holder_that_is_cut_from_its_peers_gives_a_station_without_timestamps_no_new_reply() {
    let worlds = (0..100).map(noted).filter(|it| !it.history().connections[0].has_timestamps);
    for mut world in worlds.take(4) {
        // The holder finds the poll's answer as it wakes, and the heir gets none.
        world.inject(Fault::StallController(0), ms(6));
        let poll = world.poll_floating(0).unwrap();
        world.run_for(ms(4));
        world.inject(Fault::Pause(A, Moment::Now), ms(45));
        [B, C].into_iter().for_each(|peer| world.inject(Fault::CutLink(A, peer), ms(300)));
        world.run_for(ms(10));
        world.inject(Fault::MuteController(0), ms(200));
        world.run_for(ms(400));
        let history = passes(world);
        assert!(history.connections[0].inheritances.len() == 1 && !history.requests[poll].heard);
    }
}

#[test]
fn a_full_holder_keeps_no_connection_until_it_has_long_had_time_to_spare() {
    let usual = Settings { source_addresses: true, cpu_cost: 20, ..Settings::default() };
    let settings = Settings { floating_addresses: true, keeps_connections: true, ..usual };
    for (rest, is_kept) in [(ms(1_000), false), (ms(11_000), true)] {
        let mut world = plant(settings.clone(), cells(1).next().unwrap().0);
        world.poll_floating(0).unwrap();
        world.run_for(ms(500));
        for _ in 0..100 {
            (0..100).for_each(|_| _ = world.poll(A, 0));
            world.run_for(ms(1));
        }
        world.run_for(rest);
        assert_eq!(world.floating_holder(0), Some(A));
        world.inject(Fault::Kill(A, Moment::Now), ms(500));
        world.run_for(ms(100));
        assert_eq!(!world.history().connections[0].inheritances.is_empty(), is_kept);
    }
}

fn records(history: &History) -> impl Iterator<Item = Record<'_>> {
    history.cells[0].chain().iter().map(|it| Record::decode(&it.body).unwrap())
}

fn notes(history: &History, topic: Topic) -> usize {
    let is_its = |it: &Record<'_>| matches!(*it, Record::Note { topic: its, text, .. } if its == topic && text.starts_with("left"));
    records(history).filter(is_its).count()
}

#[test]
fn a_former_holders_write_is_noted_for_searches_unless_its_heir_has_logged_it() {
    for (_, mut world) in cells(4) {
        world.inject(Fault::Pause(A, Moment::Now), ms(200));
        world.write_floating(0).unwrap();
        let history = outlives(world);
        assert_eq!([Topic::Recovered, Topic::TakenOver].map(|it| notes(&history, it)), [1, 0]);
    }
    for (_, mut world) in cells(4) {
        // The station then has a reply that the notes lack.
        [B, C].into_iter().for_each(|peer| world.inject(Fault::CutLink(A, peer), ms(200)));
        world.poll_floating(0).unwrap();
        world.write_floating(0).unwrap();
        world.run_for(ms(1_000));
        let history = passes(world);
        assert_eq!([Topic::Recovered, Topic::TakenOver].map(|it| notes(&history, it)), [0, 1]);
    }
}

/// Bug 3121. The notes arrive with the peers' return, and the holder is lost right after.
#[test]
fn a_write_that_a_holder_has_refused_after_long_being_alone_goes_to_no_heir() {
    for (_, mut world) in cells(4) {
        for (from, to) in [(A, B), (B, A), (A, C), (C, A), (B, C), (C, B)] {
            world.inject(Fault::HoldLink(from, to), ms(450));
        }
        world.run_for(ms(440));
        world.write_floating(0).unwrap();
        world.run_for(ms(14));
        world.inject(Fault::Pause(A, Moment::Now), ms(400));
        world.run_for(ms(1_000));
        assert!(passes(world).connections[0].inheritances.is_empty());
    }
}

#[test]
// Open bug 3125.
#[should_panic(expected = "which had been dropped")]
fn the_retry_of_a_write_that_was_dropped_before_a_takeover_runs_after_it() {
    for (_, mut world) in cells(32) {
        // Only a long count of ids shows that an equal frame is a retry.
        for _ in 0..260 {
            world.poll_floating(0).unwrap();
            world.run_for(ms(2));
        }
        world.inject(Fault::StallController(0), ms(55));
        world.poll_floating(0).unwrap();
        let write = world.write_floating(0).unwrap();
        world.run_for(ms(100));
        // Only some of the writes that the seeds draw are dropped.
        if deliveries(world.history(), write) > 0 {
            continue;
        }
        world.poll_floating(0).unwrap();
        world.run_for(ms(20));
        world.inject(Fault::Kill(A, Moment::Now), ms(500));
        world.run_for(ms(200));
        world.resend(write);
        outlives(world);
    }
}
