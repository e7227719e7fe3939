//! Answers to stations that use one id, and would take a late answer for their next request's.

use qgate_sim::{Fault, Ids, Load, Moment, Settings, World, ms};

use crate::{A, B, plant};

const POLL: [u8; 5] = [3, 0, 40, 0, 20];

/// A plant whose controller takes `service_ms`, and a first request of the station on `node`.
fn station_with_one_id(usual: Settings, service_ms: u64, node: usize) -> (World, usize) {
    let load = Load { ids: &[Ids::Constant], ..usual.load };
    let (service_time, controller_timeout) = (ms(service_ms), ms(3_000));
    let mut world = plant(Settings { load, service_time, controller_timeout, ..usual }, 0);
    let first = world.poll(node, 0).unwrap();
    world.run_for(ms(2_000));
    (world, first)
}

fn is_answered(world: &World, request: usize) -> bool {
    world.history().requests[request].answer().is_some()
}

#[test]
fn short_stall_of_any_node_costs_a_slow_device_no_answer() {
    for (node, stalled) in [(A, A), (B, B), (B, A)] {
        let (mut world, first) = station_with_one_id(Settings::default(), 800, node);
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
            let (mut world, first) = station_with_one_id(Settings::default(), 800, node);
            let request = world.follow(first, &pdu).unwrap();
            world.run_for(ms(380));
            world.inject(Fault::Pause(paused, Moment::Now), ms(1_500));
            world.run_for(ms(4_000));
            assert!(!is_answered(&world, request), "{pdu:?} on {node}, pausing {paused}");
        }
    }
}

#[test]
fn requests_that_wait_for_a_slow_device_are_all_answered() {
    let usual = Settings { window: 1, controller_deadline: Some(ms(5_000)), ..Settings::default() };
    let (mut world, first) = station_with_one_id(usual, 600, B);
    world.poll(A, 0);
    let requests = [POLL, [6, 0, 40, 0, 1], POLL].map(|pdu| world.follow(first, &pdu).unwrap());
    world.run_for(ms(6_000));
    assert_eq!(requests.map(|it| is_answered(&world, it)), [true; 3]);
}

#[test]
fn write_that_waited_long_for_its_commit_is_not_confirmed() {
    let usual = Settings { controller_deadline: Some(ms(2_000)), ..Settings::default() };
    let (mut world, first) = station_with_one_id(usual, 1, A);
    (0..3).for_each(|node| world.inject(Fault::StallDisk(node), ms(700)));
    let write = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
    world.run_for(ms(3_000));
    assert_eq!(crate::deliveries(world.history(), write), 1);
    assert!(!is_answered(&world, write));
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
        let next = world.follow(first, &POLL).unwrap();
        world.run_for(ms(100));
        assert_eq!([late, next].map(|it| is_answered(&world, it)), [false, true], "{fault:?}");
    }
}
