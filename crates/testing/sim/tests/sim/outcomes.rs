//! What the chain says of writes that met a fault.

use qgate_cell::Reply;
use qgate_chain::{DropReason, Outcome, Record};
use qgate_sim::check::Promise;
use qgate_sim::{Fault, Load, Moment, Settings, ms, us};

use crate::{
    A, B, C, FOR_GOOD, counting, deliveries, on_loopback, on_one_cell, on_one_counting_cell,
    outcomes, passes, plant, records, write,
};

fn ends_as(fault: Fault, delivered: usize, expected: &[&str]) {
    on_one_cell(|mut world| {
        world.inject(fault, ms(1_400));
        let request = write(&mut world, B);
        world.run_for(ms(2_100));
        let history = passes(world);
        assert_eq!(deliveries(&history, request), delivered);
        assert_eq!(outcomes(&history, request), expected);
    });
}

#[test]
fn leader_loses_power_before_sending() {
    ends_as(Fault::PowerCut(A, Moment::BeforeWrite), 0, &["in_doubt"]);
}

#[test]
fn leader_loses_power_after_sending() {
    ends_as(Fault::PowerCut(A, Moment::AfterWrite), 1, &["in_doubt"]);
}

#[test]
fn leader_paused_after_sending_amends_the_doubt() {
    ends_as(Fault::Pause(A, Moment::AfterWrite), 1, &["in_doubt", "forwarded"]);
}

/// The third node is down, and the machine restarts afterwards, so nothing else can know.
#[test]
fn leader_that_shuts_down_for_good_tells_its_last_outcome_to_the_next() {
    for delay_us in (50..4_000).step_by(100) {
        on_one_cell(|mut world| {
            world.inject(Fault::Kill(C, Moment::Now), ms(200));
            world.run_for(ms(50));
            let request = world.write(A, 0).unwrap();
            world.run_for(us(delay_us));
            world.inject(Fault::Shutdown(A), ms(100));
            world.run_for(ms(90));
            world.inject(Fault::PowerCut(A, Moment::Now), ms(100));
            world.run_for(ms(1_000));
            assert_ne!(outcomes(&passes(world), request).last(), Some(&"in_doubt"), "{delay_us}");
        });
    }
}

#[test]
fn controller_that_only_acknowledges() {
    ends_as(Fault::MuteController(0), 1, &["forwarded"]);
}

#[test]
fn killed_leader_amends_a_queued_write_from_its_boot_memo() {
    on_one_cell(|mut world| {
        world.inject(Fault::StallController(0), ms(30));
        world.write(B, 0);
        let queued = world.write(B, 0).unwrap();
        world.run_for(ms(10));
        world.inject(Fault::Kill(A, Moment::Now), ms(1_400));
        world.run_for(ms(2_100));
        assert_eq!(outcomes(&passes(world), queued), ["in_doubt", "dropped"]);
    });
}

/// For all that A knows, its record was replaced, and a lost one has had the write forwarded.
#[test]
fn leader_that_never_saw_its_dropped_write_commit_does_not_amend_it_after_an_accepted_loss() {
    on_one_cell(|mut world| {
        [B, C].into_iter().for_each(|node| world.inject(Fault::CutOneWay(node, A), ms(10)));
        let request = world.write(A, 0).unwrap();
        world.run_for(ms(5));
        world.inject(Fault::Isolate(A), ms(1_600));
        world.run_for(ms(1_500));
        world.inject(Fault::PowerCut(C, Moment::Now), ms(1_000));
        world.inject(Fault::PowerCut(B, Moment::Now), ms(10));
        world.inject(Fault::DeclareLost(C), ms(500));
        world.run_for(ms(1_500));
        let mut history = passes(world);
        assert_eq!(outcomes(&history, request), ["in_doubt"]);

        // Had it seen the commit, it would owe the amendment.
        history.cells[0].commits.iter_mut().for_each(|commit| commit.node = A);
        assert!(Promise::KnownOutcomes.check(&history).is_err());
    });
}

#[test]
fn refused_writes_are_logged_when_the_quorum_returns() {
    on_one_cell(|mut world| {
        world.inject(Fault::Isolate(C), ms(300));
        world.run_for(ms(100));
        let refused = write(&mut world, C);
        assert_eq!(outcomes(&passes(world), refused), ["dropped"]);
    });
}

#[test]
fn leader_that_has_just_lost_its_quorum_ends_a_write_in_silence() {
    on_one_counting_cell(|mut world| {
        world.inject(Fault::Isolate(A), ms(300));
        let request = world.write(A, 0).unwrap();
        world.run_for(ms(100));
        let replies = &world.history().requests[request].replies;
        assert_eq!(replies[0].1, Reply::Silence);
        assert_eq!(outcomes(&passes(world), request), ["dropped"]);
    });
}

#[test]
fn node_without_a_quorum_tells_of_no_drop() {
    for has_counted in [true, false] {
        on_one_cell(|world| {
            let mut world = if has_counted { counting(world) } else { world };
            for node in [A, B] {
                world.inject(Fault::Kill(node, Moment::Now), ms(500));
            }
            world.run_for(ms(100));
            for _ in 0..2 {
                let request = world.write(C, 0).unwrap();
                world.run_for(ms(100));
                assert_eq!(world.history().requests[request].replies[0].1, Reply::Silence);
            }
            passes(world);
        });
    }
}

#[test]
fn long_outage_is_counted_in_bounded_memory() {
    let usual = Settings::default();
    let load = Load { gap: us(600), polls: 0.0, ..usual.load };
    let mut world = plant(Settings { load, ..usual }, 0);
    [A, B].into_iter().for_each(|node| world.inject(Fault::Kill(node, Moment::Now), FOR_GOOD));
    world.set_loaded(true);
    world.run_for(ms(3_000));
    assert!(records(&passes(world)).any(|(_, record)| matches!(record, Record::Refused { .. })));
}

#[test]
fn each_drop_is_counted_once() {
    let now = Moment::Now;
    let lost_quorum = [Fault::Pause(A, now), Fault::Pause(B, now)];
    for faults in [&lost_quorum[..], &[Fault::Pause(C, now)], &[Fault::Isolate(A)]] {
        on_one_cell(|mut world| {
            world.set_loaded(true);
            faults.iter().for_each(|&fault| world.inject(fault, ms(1_000)));
            world.run_for(ms(1_500));
            Promise::CountedOnce.check(&passes(world)).unwrap();
        });
    }
}

#[test]
fn log_of_a_leader_whose_disk_stalls_is_bounded() {
    let usual = Settings::default();
    let load = Load { gap: us(600), polls: 0.0, padding: 248, ..usual.load };
    let mut world = plant(Settings { load, service_time: us(20), ..usual }, 0);
    // Neither follower can take the lead over, and the two can commit without the leader's disk.
    world.inject(Fault::CutLink(B, C), FOR_GOOD);
    world.inject(Fault::StallDisk(A), FOR_GOOD);
    world.set_loaded(true);
    world.run_for(ms(9_000));
    Promise::BoundedLog.check(&passes(world)).unwrap();
}

/// Bug 4060. The disk is full after 6 s, and the log once passed its bound after 10.
#[test]
fn log_of_a_node_whose_disk_hangs_stays_bounded_while_its_stations_write() {
    let usual = Settings::default();
    let load = Load { gap: us(600), polls: 0.0, padding: 248, ..usual.load };
    let mut world = plant(Settings { load, service_time: us(20), ..usual }, 0);
    world.inject(Fault::StallDisk(B), FOR_GOOD);
    world.set_loaded(true);
    for _ in 0..13 {
        world.run_for(ms(1_000));
        let waiting = world.history().processes[B].unflushed_bytes_max;
        assert!(waiting <= 9 << 20, "{waiting} bytes of log waited for a disk");
    }
}

#[test]
fn log_of_a_follower_that_catches_up_in_one_turn_is_bounded() {
    let usual = Settings::default();
    let load = Load { gap: us(600), polls: 0.0, padding: 248, ..usual.load };
    // Nothing is sealed before it returns, so all that it missed comes from the leader's memory.
    let settings = Settings { load, service_time: us(20), seal_every: ms(20_000), ..usual };
    let mut world = plant(settings, 0);
    world.inject(Fault::Kill(C, Moment::Now), ms(9_000));
    world.set_loaded(true);
    world.run_for(ms(9_500));
    world.set_loaded(false);
    // Each node's sealer runs at least once.
    world.run_for(ms(20_000));
    Promise::BoundedLog.check(&passes(world)).unwrap();
}

#[test]
fn write_that_waited_out_a_pause_in_its_socket_is_dropped_as_late() {
    on_one_counting_cell(|mut world| {
        world.poll(B, 0);
        world.run_for(ms(10));
        world.inject(Fault::Pause(B, Moment::Now), ms(300));
        world.run_for(ms(10));
        let request = world.write(B, 0).unwrap();
        world.run_for(ms(500));
        let history = passes(world);
        assert_eq!(history.requests[request].replies[0].1, Reply::Silence);
        assert_eq!(outcomes(&history, request), ["dropped"]);
        assert_eq!(history.processes[B].counters[0].dropped[DropReason::Late as usize], 1);
    });
}

#[test]
fn answer_that_was_lost_with_a_link_comes_from_the_chain() {
    on_one_cell(|mut world| {
        world.run_for(ms(600));
        world.inject(Fault::CutOneWay(A, B), FOR_GOOD);
        let request = world.write(B, 0).unwrap();
        world.run_for(ms(100));
        assert!(world.history().requests[request].answer().is_some());
        assert_eq!(deliveries(&passes(world), request), 1);
    });
}

#[test]
fn node_without_a_quorum_is_not_drained_while_it_holds_a_write() {
    on_one_cell(|mut world| {
        world.inject(Fault::Isolate(C), ms(300));
        world.run_for(ms(100));
        let refused = world.write(C, 0).unwrap();
        world.run_for(us(50));
        world.inject(Fault::Shutdown(C), ms(0));
        world.run_for(ms(400));
        assert_eq!(outcomes(&passes(world), refused), ["dropped"]);
    });
}

/// The controller has time to spare, so an operator must not be sent to look at it.
#[test]
fn paused_leader_is_not_blamed_on_the_controller() {
    let usual = Settings::default();
    let load = Load { gap: us(1_500), polls: 0.0, ..usual.load };
    let settings =
        Settings { load, controllers_per_cell: 1, service_time: us(100), ..on_loopback() };
    let (mut dropped, mut blamed) = (0, 0);
    for seed in 0..8 {
        let mut world = plant(settings.clone(), seed);
        world.set_loaded(true);
        world.run_for(ms(50));
        world.inject(Fault::Pause(A, Moment::Now), ms(300));
        world.run_for(ms(600));
        for (_, record) in records(&passes(world)) {
            let Record::Outcomes(list) = record else { continue };
            for (_, outcome) in list {
                dropped += usize::from(matches!(outcome, Outcome::Dropped(_)));
                blamed += usize::from(outcome == Outcome::Dropped(DropReason::ControllerBusy));
            }
        }
    }
    assert!(dropped > 0 && blamed == 0, "{blamed} of {dropped}");
}

#[test]
fn write_of_a_node_that_is_cut_off_is_logged_once_however_often_a_peer_restarts() {
    let mut world = plant(Settings::default(), 0);
    let request = world.write(B, 0).unwrap();
    while deliveries(world.history(), request) == 0 {
        world.run_for(us(10));
    }
    world.inject(Fault::Isolate(B), FOR_GOOD);
    for _ in 0..70 {
        world.inject(Fault::Kill(C, Moment::Now), ms(10));
        world.run_for(ms(300));
        write(&mut world, C);
    }
    assert_eq!(outcomes(&passes(world), request), ["forwarded"]);
}

#[test]
fn refusals_of_a_node_that_keeps_crashing_without_a_quorum_are_logged_once_each() {
    let mut world = plant(Settings::default(), 0);
    write(&mut world, C);
    for node in [A, B] {
        world.inject(Fault::Kill(node, Moment::Now), ms(36_000));
    }
    let refused = [(); 70].map(|()| {
        world.inject(Fault::Kill(C, Moment::Now), ms(10));
        world.run_for(ms(50));
        let request = world.write(C, 0).unwrap();
        world.run_for(ms(450));
        request
    });
    world.run_for(ms(3_000));
    for node in [A, B, C] {
        world.inject(Fault::Kill(node, Moment::Now), ms(10));
        world.run_for(ms(1_000));
    }
    let history = passes(world);
    assert!(refused.iter().all(|&it| outcomes(&history, it) == ["dropped"]));
}

#[test]
fn writes_that_were_refused_without_a_quorum_outlast_their_node() {
    let now = Moment::Now;
    for end in [Fault::Kill(C, now), Fault::PowerCut(C, now), Fault::Shutdown(C)] {
        let mut world = plant(Settings::default(), 0);
        for node in [A, B] {
            world.inject(Fault::Kill(node, now), ms(9_000));
        }
        world.run_for(ms(100));
        // That is more than a node keeps whole.
        for _ in 0..1_200 {
            world.write(C, 0);
            world.run_for(ms(1));
        }
        world.run_for(ms(200));
        for _ in 0..2 {
            world.inject(end, ms(10));
            world.run_for(ms(3_500));
        }
        let history = passes(world);
        let stands_for = |(_, record)| match record {
            Record::Write(write) => {
                u64::from(write.station.ip() == history.requests[0].source.ip())
            }
            Record::Refused { count, .. } => count,
            _ => 0,
        };
        let own =
            history.requests.iter().filter(|it| it.source.ip() == history.requests[0].source.ip());
        assert_eq!(records(&history).map(stands_for).sum::<u64>(), own.count() as u64, "{end:?}");
    }
}

#[test]
fn outcome_that_only_a_dead_leaders_own_log_holds_is_told_when_it_returns() {
    on_one_cell(|mut world| {
        // The answer comes after the cut, and before the leader has noticed that.
        world.inject(Fault::StallController(0), ms(15));
        let request = world.write(A, 0).unwrap();
        world.run_for(ms(12));
        for node in [B, C] {
            world.inject(Fault::CutLink(A, node), ms(200));
        }
        world.run_for(ms(100));
        // A power cut takes the boot memo.
        world.inject(Fault::PowerCut(A, Moment::Now), ms(2_000));
        world.run_for(ms(3_000));
        assert_eq!(outcomes(&passes(world), request), ["in_doubt", "forwarded"]);
    });
}

/// Bug 1331. The first write goes to a leader that is cut off, and the second is still in time.
#[test]
fn writes_whose_end_a_node_without_a_quorum_never_learnt_outlive_its_process() {
    for stop in [Fault::Shutdown(C), Fault::Kill(C, Moment::Now)] {
        let mut world =
            plant(Settings { controller_deadline: Some(ms(8_000)), ..Settings::default() }, 0);
        world.inject(Fault::Isolate(C), ms(10_000));
        let writes = [(); 2].map(|()| {
            let write = world.write(C, 0).unwrap();
            world.run_for(ms(500));
            write
        });
        world.inject(stop, ms(100));
        world.run_for(ms(12_000));
        let history = passes(world);
        assert_eq!(writes.map(|it| outcomes(&history, it)), [["dropped"]; 2], "{stop:?}");
    }
}

#[test]
fn write_that_expired_with_no_leader_is_dropped_after_a_restart_though_a_loss_was_once_accepted() {
    let mut world = plant(Settings::default(), 0);
    world.inject(Fault::Wipe(A), ms(100));
    world.inject(Fault::Wipe(B), ms(100));
    world.run_for(ms(500));
    world.accept_loss();
    assert!(world.run_until(ms(10_000), qgate_sim::World::is_writable));
    world.inject(Fault::Isolate(C), ms(2_000));
    world.run_for(ms(200));
    let refused = world.write(C, 0).unwrap();
    world.run_for(ms(500));
    world.inject(Fault::Kill(C, Moment::Now), ms(100));
    world.run_for(ms(3_000));
    let history = world.finish();
    let is_loss = |(_, it)| {
        matches!(it, qgate_chain::Record::Note { topic: qgate_chain::Topic::LossAccepted, .. })
    };
    assert!(crate::records(&history).any(is_loss));
    assert_eq!(outcomes(&history, refused), ["dropped"]);
}
