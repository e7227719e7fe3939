//! Writes that left in time, and then lay in a link or a device.

use qgate_cell::{Reply, Timing};
use qgate_chain::{DropReason, Record};
use qgate_sim::check::Promise;
use qgate_sim::{Fault, Load, Moment, Settings, World, ms};

use crate::{
    A, B, C, FOR_GOOD, deliveries, forwards, logged, on_loopback, on_one_cell, outcomes, passes,
    plant, records, write,
};

/// Has `A` send a write into a link that stalls at that very moment.
pub(crate) fn write_into(world: &mut World, stall: Fault, span_ms: u64) -> usize {
    assert!(forwards(world, A));
    world.inject(Fault::Pause(A, Moment::BeforeWrite), ms(1));
    let request = world.write(A, 0).unwrap();
    let faults = world.history().faults.len();
    while world.history().faults.len() == faults {
        world.run_for(ms(1) / 10);
    }
    world.inject(stall, ms(span_ms));
    request
}

#[test]
fn no_write_overtakes_one_in_a_stalled_link() {
    for stall in [Fault::StallCable(A), Fault::StallPath(A), Fault::StallSide(0)] {
        for span_ms in [80, 300, 950] {
            on_one_cell(|mut world| {
                let stalled = write_into(&mut world, stall, span_ms);
                (0..20).for_each(|_| _ = write(&mut world, C));
                assert!(deliveries(&passes(world), stalled) <= 1);
            });
        }
    }
}

/// The leader's machine and its links to its peers are sound throughout.
#[test]
fn no_write_overtakes_one_whose_path_stalls_just_as_its_leader_stops() {
    let after = Moment::AfterWrite;
    for stop in [Fault::Pause(A, after), Fault::Kill(A, after)] {
        for away_ms in [5, 300, 2_000] {
            on_one_cell(|mut world| {
                write_into(&mut world, Fault::StallPath(A), 900);
                world.inject(stop, ms(away_ms));
                (0..20).for_each(|_| _ = write(&mut world, C));
                assert!(forwards(&mut world, C));
                let history = passes(world);
                let received = history.deliveries.iter().filter(|got| got.controller == 0);
                assert!(received.filter_map(|got| got.write).is_sorted(), "{stop:?}");
            });
        }
    }
}

#[test]
fn write_that_comes_out_of_a_stall_late_is_marked() {
    for span_ms in [80, 300] {
        on_one_cell(|mut world| {
            write_into(&mut world, Fault::StallSide(0), span_ms);
            let is_mark = |(_, record): &_| matches!(record, Record::Late { .. });
            assert_eq!(records(&passes(world)).filter(is_mark).count(), 1);
        });
    }
}

/// It leaves after 38 ms. A busy device has it in time, and only delays its acknowledgement.
#[test]
fn write_that_a_short_stall_makes_late_at_a_quick_device_is_marked() {
    let (stall, busy) = (Fault::StallSide(0), Fault::StallController(0));
    for (fault, span_ms, marks) in [(stall, 47, 0), (stall, 56, 1), (busy, 65, 0)] {
        (0..8).for_each(|seed| {
            let mut world = plant(Settings { retransmit_after: None, ..Settings::default() }, seed);
            (0..4).for_each(|_| assert!(forwards(&mut world, A)));
            [B, C].into_iter().for_each(|node| world.inject(Fault::StallDisk(node), ms(38)));
            world.write(A, 0);
            world.inject(fault, ms(span_ms));
            world.run_for(ms(100));
            let is_mark = |(_, record): &_| matches!(record, Record::Late { .. });
            assert_eq!(records(&passes(world)).filter(is_mark).count(), marks);
        });
    }
}

/// The slow answer makes the line wait longer before it pings, so the first stall ends unnoticed.
#[test]
fn stall_that_went_unnoticed_does_not_hide_the_next() {
    for first_ms in 50..60 {
        let mut world = plant(Settings::default(), first_ms);
        world.inject(Fault::StallController(0), ms(30));
        write(&mut world, A);
        write_into(&mut world, Fault::StallSide(0), first_ms);
        world.run_for(ms(100));
        let second = write_into(&mut world, Fault::StallSide(0), 80);
        let history = passes(world);
        let (index, _) = logged(&history, second).unwrap();
        let marks = |(_, record)| matches!(record, Record::Late { of, .. } if of == index);
        assert!(records(&history).any(marks), "after a stall of {first_ms} ms");
    }
}

#[test]
fn leader_that_stops_after_its_path_has_stalled_is_not_overtaken() {
    for after_ms in [50, 100, 300] {
        on_one_cell(|mut world| {
            write_into(&mut world, Fault::StallPath(A), 900);
            world.run_for(ms(after_ms));
            world.inject(Fault::Pause(A, Moment::Now), ms(300));
            (0..20).for_each(|_| _ = write(&mut world, C));
            let history = passes(world);
            let received = history.deliveries.iter().filter(|got| got.controller == 0);
            assert!(received.filter_map(|got| got.write).is_sorted(), "{after_ms}");
        });
    }
}

#[test]
fn leader_that_restarts_before_its_peers_have_heard_of_its_stall_is_not_overtaken() {
    for stop in [Fault::Shutdown(A), Fault::Kill(A, Moment::Now)] {
        on_one_cell(|mut world| {
            write_into(&mut world, Fault::StallPath(A), 950);
            world.run_for(ms(10));
            world.inject(Fault::Unplug(A), ms(800));
            world.run_for(ms(100));
            world.inject(stop, ms(5));
            (0..20).for_each(|_| _ = write(&mut world, C));
            passes(world);
        });
    }
}

#[test]
fn node_that_stops_by_plan_waits_until_its_stalled_write_is_out_of_transit() {
    on_one_cell(|mut world| {
        write_into(&mut world, Fault::StallPath(A), 3_000);
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(ms(1_000));
        assert!(world.status(A, 0).is_some());
        world.run_for(ms(200));
        assert!(world.status(A, 0).is_none());
        passes(world);
    });
}

#[test]
fn no_controller_stays_held_once_a_stall_is_over_and_its_writes_are_answered() {
    for seed in 0..200 {
        let usual = crate::telling();
        let load = Load { gap: ms(10), ..usual.load };
        let mut world = plant(Settings { load, service_time: ms(1), ..usual }, seed);
        world.set_loaded(true);
        world.run_for(ms(100));
        world.inject(Fault::StallCable(A), ms(120));
        world.run_for(ms(30));
        world.inject(Fault::HoldLink(B, C), ms(seed % 4 * 40));
        world.run_for(ms(270));
        let first = world.history().requests.len();
        world.run_for(ms(200));
        let history = passes(world);
        let mut replies = history.requests[first..].iter().flat_map(|request| &request.replies);
        assert!(!replies.any(|(_, it)| *it == Reply::Dropped(DropReason::Held)), "seed {seed}");
    }
}

/// Behind a backlog each write leaves at its last moment, and so is unacknowledged at its deadline.
#[test]
fn drops_behind_a_backlog_are_put_down_to_the_busy_controller() {
    let usual = crate::telling();
    let load = Load { gap: ms(2), polls: 0.0, ..usual.load };
    let mut world = plant(Settings { load, wire_time: ms(4), ..usual }, 0);
    world.set_loaded(true);
    world.run_for(ms(300));
    let history = passes(world);
    let replies = || history.requests.iter().flat_map(|request| &request.replies);
    let count = |reason| replies().filter(|(_, it)| *it == Reply::Dropped(reason)).count();
    assert_eq!(count(DropReason::Held), 0);
    assert!(count(DropReason::ControllerBusy) > 100);
}

#[test]
fn writes_behind_one_in_a_stalled_link_are_dropped_as_held() {
    crate::on_one_telling_cell(|mut world| {
        write_into(&mut world, Fault::StallSide(0), 900);
        world.run_for(ms(300));
        let request = write(&mut world, A);
        let replies = &passes(world).requests[request].replies;
        assert!(matches!(replies[..], [(_, Reply::Dropped(DropReason::Held))]), "{replies:?}");
    });
}

#[test]
fn stalled_cable_shuts_only_the_controller_with_a_write_in_flight() {
    on_one_cell(|mut world| {
        write_into(&mut world, Fault::StallCable(A), 900);
        world.run_for(ms(200));
        let (poll, elsewhere) = (world.poll(C, 0).unwrap(), world.write(C, 1).unwrap());
        assert!(!forwards(&mut world, C));
        assert!([poll, elsewhere].iter().all(|&request| world.history().requests[request].heard));
        passes(world);
    });
}

#[test]
fn a_lost_leaders_controller_opens_at_once_with_a_source_address_and_else_after_the_transit_time() {
    let after = Moment::AfterWrite;
    for fault in [Fault::Pause(A, after), Fault::Kill(A, after), Fault::PowerCut(A, after)] {
        for seed in 0..16 {
            let source_addresses = seed % 2 == 0;
            let mut world = plant(Settings { source_addresses, ..Settings::default() }, seed);
            world.inject(fault, FOR_GOOD);
            write(&mut world, A);
            assert_eq!(forwards(&mut world, B), source_addresses, "{fault:?}");
            world.run_for(ms(1_000));
            assert!(forwards(&mut world, B));
            passes(world);
        }
    }
}

#[test]
fn no_write_follows_an_unanswered_one_until_the_device_has_answered_a_read() {
    // The write times out before its leader stops, or the stall outlasts the successor's timeout.
    for (fault, after) in [(Fault::Shutdown(A), ms(600)), (Fault::Kill(A, Moment::Now), ms(10))] {
        on_one_cell(|mut world| {
            assert!(forwards(&mut world, A));
            let wakes = world.now() + ms(3_000);
            world.inject(Fault::StallController(0), ms(3_000));
            world.write(A, 0);
            world.run_for(after);
            world.inject(fault, FOR_GOOD);
            (0..60).for_each(|_| _ = write(&mut world, B));
            let history = passes(world);
            let early =
                history.deliveries.iter().filter(|got| got.write.is_some() && got.sent < wakes);
            assert_eq!(early.count(), 2, "{fault:?}");
        });
    }
}

#[test]
fn with_a_source_address_no_poll_without_a_leader_passes_its_write_however_long_the_stall() {
    for seed in 0..8 {
        let settings =
            Settings { source_addresses: true, transit_max: ms(50), ..Settings::default() };
        let mut world = plant(settings, seed);
        assert!(forwards(&mut world, C));
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.inject(Fault::Pause(A, Moment::BeforeWrite), ms(1));
        let (faults, stalled) = (world.history().faults.len(), world.write(C, 0).unwrap());
        while world.history().faults.len() == faults {
            world.run_for(ms(1) / 10);
        }
        world.inject(Fault::StallCable(A), ms(300));
        (0..2).for_each(|_| _ = world.poll(C, 0));
        world.run_for(ms(1_000));
        assert!(passes(world).requests[stalled].heard);
    }
}

/// A machine that stalls loses packets too, and only its own handshake can show what became of them.
#[test]
fn a_successor_stops_holding_a_controller_once_the_former_leader_has_proved_its_write_lost() {
    for span_ms in [60, 200] {
        on_one_cell(|mut world| {
            let lost = write_into(&mut world, Fault::Isolate(A), span_ms);
            world.run_for(ms(span_ms + 150));
            assert!(forwards(&mut world, C), "after a cut of {span_ms} ms");
            assert_eq!(deliveries(&passes(world), lost), 0);
        });
    }
}

#[test]
fn write_that_a_sound_connection_still_carries_is_not_called_in_doubt() {
    for service_ms in [80, 700] {
        let usual = Settings { controller_timeout: ms(2_000), ack_delay: ms(200), ..on_loopback() };
        let settings = Settings { service_time: ms(service_ms), retransmit_after: None, ..usual };
        let mut world = plant(settings, 0);
        world.run_for(ms(1_000));
        let request = world.write(B, 0).unwrap();
        world.run_for(ms(1_000));
        let history = &world.finish();
        assert!(history.requests[request].heard);
        let has_doubt = |(_, record)| match record {
            Record::Outcomes(mut list) => list.any(|(_, it)| !it.is_final()),
            _ => false,
        };
        assert!(!records(history).any(has_doubt), "after {service_ms} ms");
    }
}

#[test]
fn timely_write_to_a_distant_controller_that_is_busy_is_not_marked() {
    let settings = Settings { wire_time: ms(14), ack_delay: ms(200), ..Settings::default() };
    let mut world = plant(settings, 0);
    for is_busy in [false, false, false, true] {
        world.run_for(ms(300));
        if is_busy {
            world.inject(Fault::StallController(0), ms(120));
        }
        world.write(A, 0);
    }
    world.run_for(ms(400));
    assert!(world.history().requests.iter().all(|request| request.heard));
    let history = &world.finish();
    assert!(!records(history).any(|(_, record)| matches!(record, Record::Late { .. })));
}

#[test]
fn new_connection_to_a_distant_controller_is_no_outage() {
    let usual = Settings::default();
    let timing = Timing::new(ms(2_000));
    let mut world = World::new(Settings { wire_time: ms(60), timing, ..usual }, 0);
    world.run_for(ms(10_000));
    let term = |world: &World| world.status(A, 0).unwrap().term;
    let before = term(&world);
    world.inject(Fault::HangUp(0), ms(0));
    world.run_for(ms(100));
    let request = world.write(A, 0).unwrap();
    world.run_for(ms(2_000));
    assert!(world.history().requests[request].heard);
    assert_eq!(term(&world), before);
}

/// Such a stall looks like a delayed acknowledgement, or isn't seen at all.
#[test]
fn write_that_nothing_shows_to_be_in_time_does_not_look_prompt() {
    let slow = Settings { service_time: ms(20), ack_delay: ms(200), ..Settings::default() };
    for (settings, pause_ms) in [(slow, 0), (Settings::default(), 200)] {
        let mut world = plant(settings, 0);
        world.run_for(ms(100));
        world.inject(Fault::StallSide(0), ms(55));
        let late = world.write(A, 0).unwrap();
        world.run_for(ms(10));
        world.inject(Fault::Pause(A, Moment::Now), ms(pause_ms));
        world.run_for(ms(2_000));
        let timely = write(&mut world, B);
        let history = world.finish();
        let marks = [late, timely].map(|request| {
            let (index, _) = logged(&history, request).unwrap();
            let is_mark = |(_, it): &_| matches!(*it, Record::MaybeLate { of, .. } if of == index);
            records(&history).filter(is_mark).count()
        });
        assert_eq!(marks, [1, 0], "with a pause of {pause_ms} ms");
    }
}

#[test]
fn no_drop_in_a_stalled_link_is_put_down_to_a_busy_controller() {
    for polls_first in [false, true] {
        crate::on_one_telling_cell(|mut world| {
            (0..4).for_each(|_| assert!(forwards(&mut world, A)));
            world.inject(Fault::StallSide(0), ms(300));
            _ = if polls_first { world.poll(B, 0) } else { world.write(B, 0) };
            for _ in 0..20 {
                world.run_for(ms(3));
                world.write(A, 0);
            }
            world.run_for(ms(100));
            let history = passes(world);
            let replies = || history.requests.iter().flat_map(|request| &request.replies);
            let has = |reason| replies().any(|(_, it)| *it == Reply::Dropped(reason));
            assert!(!has(DropReason::ControllerBusy));
            assert!(has(DropReason::ControllerSilent) || !polls_first);
        });
    }
}

/// Bug 1394. The leader is held up until about the deadline, before the commit or just after it.
#[test]
fn no_drop_in_a_leader_s_pause_is_put_down_to_a_busy_controller() {
    let mut dropped = 0;
    for (pause_ms, delay_us) in
        [44, 50, 60].into_iter().flat_map(|it| (0..12).map(move |n| (it, n * 750)))
    {
        let mut world = plant(
            Settings {
                window: 1,
                service_time: ms(5),
                is_service_steady: true,
                ..crate::telling()
            },
            0,
        );
        (0..4).for_each(|_| assert!(forwards(&mut world, A)));
        (0..3).for_each(|_| _ = world.write(A, 0));
        world.run_for(ms(delay_us) / 1000);
        world.inject(Fault::Pause(A, Moment::Now), ms(pause_ms));
        world.run_for(ms(300));
        for (_, reply) in passes(world).requests.iter().flat_map(|it| &it.replies) {
            assert_ne!(
                *reply,
                Reply::Dropped(DropReason::ControllerBusy),
                "{pause_ms}, {delay_us}"
            );
            dropped += usize::from(matches!(reply, Reply::Dropped(_)));
        }
    }
    assert!(dropped > 0);
}

/// Bug 1394.
#[test]
fn nor_is_one_that_had_spent_most_of_its_time_on_the_disks() {
    let mut world = plant(
        Settings { window: 1, service_time: ms(15), is_service_steady: true, ..crate::telling() },
        0,
    );
    assert!(forwards(&mut world, A));
    [A, B, C].into_iter().for_each(|it| world.inject(Fault::StallDisk(it), ms(35)));
    let writes = [(); 2].map(|()| world.write(A, 0).unwrap());
    world.run_for(ms(300));
    let reply = &passes(world).requests[writes[1]].replies[0].1;
    assert_eq!(*reply, Reply::Dropped(DropReason::Late));
}

#[test]
fn drop_behind_a_slow_write_is_put_down_to_a_busy_controller_though_its_polls_are_quick() {
    let usual = Settings { ack_delay: ms(60), retransmit_after: None, ..crate::telling() };
    let mut world = plant(Settings { window: 1, ..usual }, 0);
    for round in 0..6 {
        for _ in 0..3 {
            world.poll(A, 0);
            world.run_for(ms(20));
        }
        world.inject(Fault::StallController(0), ms(100));
        world.write(A, 0);
        let behind = world.write(B, 0).unwrap();
        world.run_for(ms(200));
        let reply = &world.history().requests[behind].replies[0].1;
        assert_eq!(*reply, Reply::Dropped(DropReason::ControllerBusy), "in round {round}");
    }
}

#[test]
fn write_in_a_cut_cable_is_in_doubt_long_before_its_timeout() {
    for usual in [Settings::default(), on_loopback()] {
        let mut world = plant(Settings { controller_timeout: ms(60_000), ..usual }, 0);
        (0..4).for_each(|_| assert!(forwards(&mut world, A)));
        world.inject(Fault::StallSide(0), ms(4_000));
        let request = world.write(A, 0).unwrap();
        world.run_for(ms(2_000));
        assert_eq!(world.status(A, 0).unwrap().counters.in_doubt, 1);
        world.run_for(ms(2_500));
        assert_eq!(outcomes(&world.finish(), request), ["in_doubt", "forwarded"]);
    }
}

#[test]
fn late_write_does_not_look_prompt_if_its_sender_is_lost_before_the_mark_is_committed() {
    for (node, has_memo) in [(A, true), (B, true), (B, false)] {
        let mut world = plant(Settings::default(), 0);
        (0..4).for_each(|_| assert!(forwards(&mut world, A)));
        world.inject(Fault::StallSide(0), ms(100));
        let request = world.write(node, 0).unwrap();
        world.run_for(ms(80));
        // The sender is deposed, and hears the answer while its disk is stalled.
        world.inject(Fault::StallDisk(A), ms(50));
        [B, C].into_iter().for_each(|peer| world.inject(Fault::StallDisk(peer), ms(50)));
        if node == A {
            [B, C].into_iter().for_each(|peer| world.inject(Fault::CutLink(A, peer), ms(100)));
        } else {
            world.inject(Fault::CutLink(A, C), ms(100));
        }
        world.run_for(ms(25));
        let lose = if has_memo { Fault::Kill } else { Fault::PowerCut };
        world.inject(lose(A, Moment::Now), ms(300));
        if node == B {
            world.inject(Fault::StallDisk(B), ms(100));
        }
        world.run_for(ms(2_000));
        let history = passes(world);
        let (index, _) = logged(&history, request).unwrap();
        let is_mark = |(_, it): &_| matches!(*it, Record::Late { of, .. } if of == index);
        assert_eq!(outcomes(&history, request).last(), Some(&"forwarded"));
        assert_eq!(records(&history).filter(is_mark).count(), 1, "through {node}");
    }
}

#[test]
fn no_write_takes_the_answer_to_one_that_outlasted_transit_max_if_replies_have_no_ids() {
    let usual = Settings { controller_timeout: ms(100), service_time: ms(7), ..on_loopback() };
    let mut world = plant(Settings { lacks_ids: true, ..usual }, 0);
    world.run_for(ms(1_000));
    let stray = write_into(&mut world, Fault::StallPath(A), 2_000);
    world.run_for(ms(2_000));
    let write = world.write(C, 0).unwrap();
    world.run_for(ms(500));
    let mut history = passes(world);
    let place =
        |it: usize| history.deliveries.iter().position(|got| got.pdu == history.requests[it].pdu);
    let [stray, write] = [stray, write].map(|it| place(it).unwrap());
    history.deliveries[write].answer = Some([0x90, 4].into());
    let promises = [Promise::TrueOutcomes, Promise::RightReplies, Promise::TrueConfirmations];
    // A stall would excuse a wrong answer.
    history.deliveries[stray].stalled = false;
    assert!(promises.iter().all(|it| it.check(&history).is_ok()));
}
