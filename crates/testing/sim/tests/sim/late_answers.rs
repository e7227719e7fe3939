//! Answers to stations that use one id, and would take a late answer for their next request's.

use qgate_cell::{Reply, Timing};
use qgate_sim::history::Request;
use qgate_sim::{Fault, Ids, Load, Moment, Parting, Settings, World, ms};

use crate::{A, B, C, deliveries, plant};

const POLL: [u8; 5] = [3, 0, 40, 0, 20];

/// A plant whose controller takes `service_ms`, and a first request of the station on `node`.
fn station_with_one_id(usual: Settings, service_ms: u64, node: usize) -> (World, usize) {
    let load = Load { ids: &[Ids::Constant], ..usual.load };
    let (service_time, controller_timeout) = (ms(service_ms), ms(3_000));
    let mut world = plant(Settings { load, service_time, controller_timeout, ..usual }, 0);
    let first = world.poll(node, 0).unwrap();
    world.run_for(ms(2_000));
    assert!(is_answered(&world, first), "its id is spent already");
    (world, first)
}

/// A plant that states this `station_timeout_ms`.
fn stating(timeout_ms: u64) -> Settings {
    let usual = Settings::default();
    Settings { load: Load { patience: ms(timeout_ms), ..usual.load }, ..usual }
}

fn is_answered(world: &World, request: usize) -> bool {
    world.history().requests[request].answer().is_some()
}

#[test]
fn short_stall_of_any_node_costs_a_slow_device_no_answer() {
    for (node, stalled) in [(A, A), (B, B), (B, A)] {
        let (mut world, first) = station_with_one_id(stating(2_800), 800, node);
        for round in 0..8 {
            let pdu = if round % 4 == 3 { [6, 0, 1, 0, round] } else { POLL };
            let request = world.follow(first, &pdu).unwrap();
            world.run_for(ms(350));
            world.inject(Fault::Pause(stalled, Moment::Now), ms(30));
            world.run_for(ms(2_000));
            assert!(is_answered(&world, request), "round {round} on {node}, stalling {stalled}");
        }
    }
}

#[test]
fn pause_that_holds_an_answer_up_has_it_kept_back() {
    for (node, paused) in [(A, A), (B, B), (B, A)] {
        for pdu in [POLL, [6, 0, 1, 0, 1]] {
            let (mut world, first) = station_with_one_id(stating(2_000), 800, node);
            let request = world.follow(first, &pdu).unwrap();
            world.run_for(ms(380));
            world.inject(Fault::Pause(paused, Moment::Now), ms(1_500));
            world.run_for(ms(4_000));
            // A new leader may read again in time.
            let Request { sent, ref replies, .. } = world.history().requests[request];
            let is_late = is_answered(&world, request) && replies[0].0 >= sent + ms(1_600);
            assert!(!is_late, "{pdu:?} on {node}, pausing {paused}");
        }
    }
}

#[test]
fn requests_that_wait_for_a_slow_device_are_all_answered() {
    let usual = Settings { window: 1, controller_deadline: Some(ms(5_000)), ..stating(5_000) };
    let (mut world, first) = station_with_one_id(usual, 600, B);
    world.poll(A, 0);
    let requests = [POLL, [6, 0, 40, 0, 1], POLL].map(|pdu| world.follow(first, &pdu).unwrap());
    world.run_for(ms(6_000));
    assert_eq!(requests.map(|it| is_answered(&world, it)), [true; 3]);
}

#[test]
fn write_that_waited_long_for_its_commit_is_not_confirmed() {
    for stall in [380, 420, 700] {
        let usual = Settings { controller_deadline: Some(ms(2_000)), ..Settings::default() };
        let (mut world, first) = station_with_one_id(usual, 1, A);
        (0..3).for_each(|node| world.inject(Fault::StallDisk(node), ms(stall)));
        let write = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
        world.run_for(ms(3_000));
        assert_eq!(crate::deliveries(world.history(), write), usize::from(stall < 400));
        assert_eq!(is_answered(&world, write), stall < 400, "{stall} ms");
    }
}

#[test]
fn poll_that_waited_out_a_takeover_or_an_outage_is_not_answered() {
    let faults = [Fault::Kill(A, Moment::Now), Fault::StallSide(0)];
    for (lacks_ids, fault) in [true, false].into_iter().zip(faults) {
        let usual = Settings { lacks_ids, window: 1, ..Settings::default() };
        let (mut world, first) = station_with_one_id(usual, 1, B);
        world.run_for(ms(15_000));
        world.inject(fault, if lacks_ids { crate::FOR_GOOD } else { ms(2_000) });
        world.run_for(ms(900));
        let late = world.follow(first, &POLL).unwrap();
        world.run_for(ms(10_000));
        world.connect_anew(first);
        let next = world.follow(first, &POLL).unwrap();
        world.run_for(ms(100));
        assert_eq!([late, next].map(|it| is_answered(&world, it)), [false, true], "{fault:?}");
    }
}

#[test]
fn several_short_pauses_add_up() {
    for node in [A, B] {
        let (mut world, first) = station_with_one_id(Settings::default(), 20, node);
        let poll = world.follow(first, &POLL).unwrap();
        for _ in 0..3 {
            world.inject(Fault::Pause(node, Moment::Now), ms(250));
            world.run_for(ms(251));
        }
        world.run_for(ms(1_000));
        assert!(!is_answered(&world, poll), "on {node}");
    }
}

#[test]
fn first_request_of_a_connection_is_not_answered_late_whatever_its_id() {
    for ids in [&[Ids::Constant], &[Ids::Afresh]] {
        for (node, is_write) in [(A, true), (A, false), (B, true), (B, false)] {
            let usual = Settings::default();
            let load = Load { ids, ..usual.load };
            let mut world = plant(Settings { load, service_time: ms(20), ..usual }, 0);
            let first = if is_write { world.write(node, 0) } else { world.poll(node, 0) }.unwrap();
            world.run_for(ms(8));
            world.inject(Fault::Pause(node, Moment::Now), ms(400));
            world.run_for(ms(2_000));
            assert!(!is_answered(&world, first), "{ids:?} on {node}, write: {is_write}");
        }
    }
}

#[test]
fn first_write_of_a_connection_may_take_its_whole_deadline() {
    let usual = Settings { controller_deadline: Some(ms(2_000)), ..Settings::default() };
    let mut world =
        plant(Settings { load: Load { patience: ms(5_000), ..usual.load }, ..usual }, 0);
    (0..3).for_each(|node| world.inject(Fault::StallDisk(node), ms(700)));
    let write = world.write(A, 0).unwrap();
    world.run_for(ms(3_000));
    assert!(is_answered(&world, write));
}

#[test]
fn refusal_is_kept_back_like_an_answer() {
    for pause in [100, 900] {
        let (mut world, first) = station_with_one_id(crate::telling(), 1, B);
        world.inject(Fault::StallController(0), ms(80));
        world.write(C, 0);
        world.run_for(ms(5));
        let write = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
        world.run_for(ms(40));
        world.inject(Fault::Pause(B, Moment::Now), ms(pause));
        world.run_for(ms(2_000));
        let [(_, reply)] = &world.history().requests[write].replies[..] else { panic!() };
        assert_eq!(matches!(reply, Reply::Dropped(_)), pause < 300, "{reply:?}");
    }
}

#[test]
fn write_that_a_slow_device_kept_waiting_is_refused_aloud() {
    let usual = Settings { window: 1, controller_deadline: Some(ms(500)), ..stating(5_000) };
    let (mut world, first) =
        station_with_one_id(Settings { tells_of_drops: true, ..usual }, 1_300, B);
    world.poll(A, 0);
    world.run_for(ms(10));
    let write = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
    world.run_for(ms(3_000));
    assert!(matches!(world.history().requests[write].replies[..], [(_, Reply::Dropped(_))]));
}

#[test]
fn wait_behind_an_unanswered_request_is_the_gate_s() {
    for (is_write, wait) in [(false, 800), (true, 800), (false, 100)] {
        let (mut world, first) =
            station_with_one_id(Settings { window: 1, ..Settings::default() }, 1, B);
        world.inject(Fault::MuteController(0), ms(100));
        _ = if is_write { world.write(A, 0) } else { world.poll(A, 0) };
        world.run_for(ms(3_000 - wait));
        let poll = world.follow(first, &POLL).unwrap();
        world.run_for(ms(4_000));
        assert_eq!(is_answered(&world, poll), wait < 300, "{wait} ms, write: {is_write}");
    }
}

#[test]
fn planned_stop_of_the_leader_costs_no_slow_answer() {
    for (pdu, source_addresses) in
        [POLL, [6, 0, 1, 0, 1]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, first) =
            station_with_one_id(Settings { source_addresses, ..stating(2_500) }, 1_000, B);
        let request = world.follow(first, &pdu).unwrap();
        world.run_for(ms(400));
        world.inject(Fault::Shutdown(A), crate::FOR_GOOD);
        world.run_for(ms(3_000));
        assert!(is_answered(&world, request), "{pdu:?}, source address: {source_addresses}");
    }
}

/// Whether a slow write to the floating address is confirmed under these faults, and where that then
/// is. If it isn't, its resend must not run.
fn write_under(faults: &[Fault], span: u64, seed: u64) -> (bool, Option<usize>) {
    let usual = Settings { floating_addresses: true, ..Settings::default() };
    let mut world = plant(Settings { service_time: ms(100), ..usual }, seed);
    world.run_for(ms(2_000));
    // Half of the writes have the id that opened their connection.
    if seed % 2 == 1 {
        world.poll_floating(0);
        world.run_for(ms(500));
    }
    let write = world.write_floating(0).unwrap();
    world.run_for(ms(30));
    faults.iter().for_each(|&fault| world.inject(fault, ms(span)));
    world.run_for(ms(400));
    let (is_heard, holder) = (world.history().requests[write].heard, world.floating_holder(0));
    if !is_heard {
        world.run_for(ms(2_000));
        world.resend(write).unwrap();
        world.run_for(ms(400));
    }
    assert_eq!(deliveries(world.history(), write), 1);
    (is_heard, holder)
}

#[test]
fn answer_by_a_floating_address_is_lost_only_if_that_has_moved() {
    let pauses = [A, B, C].map(|node| Fault::Pause(node, Moment::Now));
    for seed in 0..6 {
        for pause in [25, 30] {
            assert_eq!(write_under(&pauses[..1], pause, seed), (true, Some(A)), "seed {seed}");
        }
        assert_eq!(write_under(&pauses, 150, seed), (true, Some(A)), "seed {seed}");
        let (is_answered, holder) = write_under(&pauses[..1], 150, seed);
        assert!(!is_answered && holder != Some(A), "seed {seed}");
    }
}

#[test]
fn cut_that_moves_a_floating_address_has_its_write_run_once() {
    let [both_ways, outwards] =
        [Fault::CutLink, Fault::CutOneWay].map(|cut| [cut(A, B), cut(A, C)]);
    for seed in 0..6 {
        for cuts in [both_ways, outwards] {
            assert_eq!(write_under(&cuts, 30, seed), (true, Some(A)), "{cuts:?}, seed {seed}");
            assert_ne!(write_under(&cuts, 150, seed).1, Some(A), "{cuts:?}, seed {seed}");
        }
        let follower_lost = [Fault::Kill(C, Moment::Now)];
        assert_eq!(write_under(&follower_lost, 1_000, seed), (true, Some(A)), "seed {seed}");
    }
}

#[test]
fn station_with_an_id_for_each_message_gets_no_late_answer() {
    let usual = Settings::default();
    let load = Load { ids: &[Ids::ByMessage], ..usual.load };
    let mut world = plant(Settings { load, service_time: ms(20), ..usual }, 0);
    let first = world.poll(A, 0).unwrap();
    for pdu in [[6, 0, 1, 0, 1], POLL] {
        world.run_for(ms(100));
        world.follow(first, &pdu);
    }
    world.run_for(ms(100));
    let write = world.follow(first, &[6, 0, 1, 0, 2]).unwrap();
    world.run_for(ms(8));
    world.inject(Fault::Pause(A, Moment::Now), ms(840));
    world.run_for(ms(2_000));
    assert_eq!(crate::deliveries(world.history(), write), 1);
    assert!(!is_answered(&world, write));
}

#[test]
fn answer_that_a_paused_leader_held_up_is_not_given_to_a_closed_connection() {
    for (pause, timeout) in [(700, 500), (150, 100)] {
        let mut world = plant(Settings { service_time: ms(5), ..Settings::default() }, 0);
        let first = world.poll(B, 0).unwrap();
        world.run_for(ms(100));
        let write = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
        world.inject(Fault::Pause(A, Moment::AfterWrite), ms(pause));
        world.run_for(ms(timeout));
        world.part(write, Parting::Closes);
        world.run_for(ms(1_000));
        world.follow(first, &POLL);
        world.run_for(ms(100));
        world.resend(write);
        world.run_for(ms(1_000));
        assert_eq!(crate::deliveries(world.history(), write), 1, "{pause} ms");
    }
}

#[test]
fn pause_counts_though_a_long_deadline_hides_it_from_the_peers() {
    for node in [A, B] {
        let usual = Settings { timing: Timing::new(ms(2_000)), ..Settings::default() };
        let (mut world, first) = station_with_one_id(usual, 20, node);
        let poll = world.follow(first, &POLL).unwrap();
        world.run_for(ms(8));
        world.inject(Fault::Pause(A, Moment::Now), ms(700));
        world.run_for(ms(3_000));
        assert!(!is_answered(&world, poll), "on {node}");
    }
}

#[test]
fn write_whose_answer_was_kept_back_is_not_run_again_though_no_node_was_missed() {
    for node in [A, B] {
        let usual = Settings { timing: Timing::new(ms(2_000)), ..Settings::default() };
        let (mut world, first) = station_with_one_id(usual, 20, node);
        let write = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
        world.inject(Fault::Pause(A, Moment::AfterWrite), ms(420));
        world.run_for(ms(1_000));
        assert!(!is_answered(&world, write), "on {node}");
        world.resend_through(node, write);
        world.run_for(ms(3_000));
        assert_eq!(crate::deliveries(world.history(), write), 1, "on {node}");
    }
}

#[test]
fn leader_s_cut_that_holds_an_answer_up_has_it_kept_back() {
    for (service_ms, timeout_ms, cut, is_in_time) in
        [(100, 500, 450, false), (800, 2_000, 60, true)]
    {
        let (mut world, first) = station_with_one_id(stating(timeout_ms), service_ms, B);
        let write = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
        world.run_for(ms(30));
        world.inject(Fault::StallCable(A), ms(cut));
        world.run_for(ms(3_000));
        assert_eq!(crate::deliveries(world.history(), write), 1);
        assert_eq!(is_answered(&world, write), is_in_time, "{cut} ms");
    }
}

/// Bug 403. Nothing tells a slow controller from a cut of its cable.
#[test]
fn answer_is_kept_back_from_four_fifths_of_the_timeout_whoever_took_the_time() {
    for (timeout_ms, stall, is_in_time) in
        [(500, 380, true), (500, 420, false), (1_000, 780, true), (1_000, 820, false)]
    {
        for pdu in [POLL, [6, 0, 1, 0, 1]] {
            let (mut world, first) = station_with_one_id(stating(timeout_ms), 1, B);
            let slow = world.follow(first, &pdu).unwrap();
            world.inject(Fault::StallController(0), ms(stall));
            world.run_for(ms(2_000));
            let withheld = world.status(B, 0).unwrap().counters.withheld;
            let next = world.follow(first, &[6, 0, 1, 0, 2]).unwrap();
            world.run_for(ms(100));
            let seen = [is_answered(&world, slow), withheld == 0, is_answered(&world, next)];
            assert_eq!(seen, [is_in_time; 3], "{pdu:?} after {stall} of {timeout_ms} ms");
        }
    }
}

#[test]
fn first_request_with_an_id_other_than_0_is_spared_that_only_while_no_timeout_is_stated() {
    for (timeout_ms, is_spared) in [(500, true), (600, false)] {
        let usual = Settings { controller_timeout: ms(3_000), ..stating(timeout_ms) };
        let mut world =
            plant(Settings { load: Load { ids: &[Ids::Afresh], ..usual.load }, ..usual }, 0);
        let first = world.poll(B, 0).unwrap();
        world.inject(Fault::StallController(0), ms(900));
        world.run_for(ms(2_000));
        assert_eq!(is_answered(&world, first), is_spared, "{timeout_ms} ms");
    }
}

#[test]
fn poll_that_its_controller_ignores_costs_a_station_with_one_id_no_connection() {
    let (mut world, first) = station_with_one_id(Settings::default(), 1, B);
    world.inject(Fault::MuteController(0), ms(100));
    let ignored = world.follow(first, &POLL).unwrap();
    world.run_for(ms(4_000));
    let write = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
    world.run_for(ms(100));
    assert_eq!([ignored, write].map(|it| is_answered(&world, it)), [false, true]);
    assert_eq!(world.history().requests[write].connection(), 0);
}

#[test]
fn cut_counts_though_a_long_deadline_hides_it_from_the_peers() {
    for pdu in [POLL, [6, 0, 1, 0, 1]] {
        let usual = Settings { timing: Timing::new(ms(2_000)), ..Settings::default() };
        let (mut world, first) = station_with_one_id(usual, 100, B);
        let request = world.follow(first, &pdu).unwrap();
        world.run_for(ms(30));
        world.inject(Fault::StallCable(A), ms(450));
        world.run_for(ms(3_000));
        assert!(!is_answered(&world, request), "{pdu:?}");
    }
}

#[test]
fn node_that_has_long_heard_no_peer_answers_slow_polls() {
    let (mut world, first) = station_with_one_id(stating(2_000), 600, A);
    [B, C].into_iter().for_each(|peer| world.inject(Fault::CutLink(A, peer), ms(9_000)));
    world.run_for(ms(3_000));
    let poll = world.follow(first, &POLL).unwrap();
    world.run_for(ms(2_000));
    assert!(is_answered(&world, poll));
}

#[test]
fn write_that_waited_behind_an_unanswered_poll_is_not_run_again() {
    let usual = Settings { window: 1, controller_deadline: Some(ms(2_000)), ..Settings::default() };
    let (mut world, first) = station_with_one_id(usual, 1, A);
    world.inject(Fault::MuteController(0), ms(100));
    world.poll(B, 0);
    world.run_for(ms(2_500));
    let write = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
    world.run_for(ms(3_000));
    assert!(!is_answered(&world, write));
    world.resend_through(A, write);
    world.run_for(ms(3_000));
    assert_eq!(crate::deliveries(world.history(), write), 1);
}

#[test]
fn write_whose_answer_is_sure_to_be_kept_back_is_not_sent() {
    for (node, waits, is_sent) in [(A, 200, true), (A, 500, false), (B, 200, true), (B, 500, false)]
    {
        let controller_deadline = Some(ms(2_000));
        let usual = Settings { window: 1, controller_deadline, ..Settings::default() };
        let (mut world, first) = station_with_one_id(usual, 1, node);
        world.inject(Fault::MuteController(0), ms(100));
        world.poll(C, 0);
        world.run_for(ms(3_000 - waits));
        let write = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
        world.run_for(ms(3_000));
        let ran = crate::deliveries(world.history(), write) == 1;
        assert_eq!([ran, is_answered(&world, write)], [is_sent; 2], "{waits} ms on {node}");
    }
}

#[test]
fn write_that_waits_for_its_station_s_slow_poll_is_run_and_confirmed() {
    for (register, deadline) in [(40, 1_000), (1, 4_000)] {
        let usual = Settings { controller_deadline: Some(ms(deadline)), ..stating(3_000) };
        let (mut world, first) = station_with_one_id(usual, 1, B);
        let poll = world.follow(first, &POLL).unwrap();
        world.inject(Fault::StallController(0), ms(700));
        world.run_for(ms(20));
        let write = world.follow(first, &[6, 0, register, 0, 1]).unwrap();
        world.run_for(ms(6_000));
        assert_eq!([poll, write].map(|it| is_answered(&world, it)), [true; 2], "{deadline} ms");
    }
}

#[test]
fn write_passes_its_station_s_slow_poll_while_that_leaves_time_for_its_answer() {
    let usual = Settings { window: 4, controller_deadline: Some(ms(500)), ..stating(3_000) };
    let (mut world, first) = station_with_one_id(usual, 700, B);
    world.follow(first, &POLL);
    world.run_for(ms(20));
    let write = world.follow(first, &[6, 0, 40, 0, 1]).unwrap();
    world.run_for(ms(4_000));
    assert!(is_answered(&world, write));
}
