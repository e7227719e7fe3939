//! Which writes get a receipt in the chain, and which must not.

use qgate_cell::Timing;
use qgate_chain::{Receipt, Record};
use qgate_sim::check::Promise;
use qgate_sim::{Fault, History, Load, Moment, Settings, World, ms, us};

use crate::resends::write_in_flight;
use crate::{A, B, C, FOR_GOOD, logged, on_one_cell, outcomes, passes, plant, records, write};

fn ending(mut world: World) -> History {
    world.run_for(ms(2_000));
    passes(world)
}

fn receipts(history: &History, request: usize) -> Vec<Receipt> {
    let (write, _) = logged(history, request).expect("the write is logged");
    let all = records(history).filter_map(|(_, record)| match record {
        Record::Outcomes(list) => Some(list.receipts()),
        _ => None,
    });
    all.flatten().filter(|it| it.0 == write).map(|it| it.1).collect()
}

#[test]
fn an_answer_that_reaches_its_station_gets_one_receipt_through_any_node() {
    on_one_cell(|mut world| {
        let requests = [A, B, C, B].map(|node| write(&mut world, node));
        let history = ending(world);
        assert_eq!(requests.map(|it| receipts(&history, it)), [[Receipt::Delivered]; 4]);
    });
}

#[test]
fn a_receipt_outlives_a_leader_that_is_lost_at_any_moment() {
    for wait in (0..400).step_by(20) {
        on_one_cell(|mut world| {
            let request = write(&mut world, B);
            world.run_for(ms(wait));
            world.inject(Fault::Pause(A, Moment::Now), FOR_GOOD);
            assert!(receipts(&ending(world), request).contains(&Receipt::Delivered), "{wait} ms");
        });
    }
}

#[test]
fn an_answer_that_is_lost_or_held_up_with_its_node_gets_none() {
    for fault in [Fault::Kill, Fault::Pause] {
        on_one_cell(|mut world| {
            let request = write_in_flight(&mut world);
            world.inject(fault(B, Moment::Now), ms(500));
            let history = ending(world);
            assert_eq!(outcomes(&history, request), ["forwarded"]);
            assert_eq!(receipts(&history, request), []);
        });
    }
}

#[test]
fn a_pause_just_before_a_write_leaves_takes_nothing_from_its_timeout() {
    on_one_cell(|mut world| {
        write(&mut world, A);
        world.inject(Fault::MuteController(0), ms(100));
        world.inject(Fault::Pause(A, Moment::BeforeWrite), ms(10));
        let request = write(&mut world, A);
        let history = ending(world);
        let sent = history.deliveries.iter().rfind(|it| it.pdu == history.requests[request].pdu);
        let waited = history.requests[request].replies[0].0 - sent.unwrap().sent;
        assert!(waited > history.timeout.mul_f64(0.99), "it waited for {waited:?}");
    });
}

/// Bug 1312.
#[test]
fn no_wait_for_a_device_excuses_an_answer_that_misses_its_station_s_timeout() {
    for (patience, earned) in [(500, &[][..]), (1_000, &[Receipt::Delivered])] {
        let usual = Settings { timing: Timing::new(ms(1_000)), ..Settings::default() };
        let load = Load { patience: ms(patience), ..usual.load };
        let mut world = plant(Settings { load, controller_timeout: ms(900), ..usual }, 0);
        write(&mut world, B);
        world.inject(Fault::StallController(0), ms(600));
        let [_, request] = [(); 2].map(|()| write(&mut world, B));
        let mut history = ending(world);
        assert_eq!(receipts(&history, request), earned);
        history.station_timeout = ms(500);
        assert_eq!(Promise::TrueReceipts.check(&history).is_ok(), earned.is_empty());
    }
}

/// Bug 1312. Every answer misses its station's timeout, so no write is settled.
#[test]
fn a_host_that_fills_the_room_for_unsettled_writes_loses_its_own_and_no_other_host_s() {
    let usual = Settings {
        timing: Timing::new(ms(2_000)),
        flush_time: ms(150),
        service_time: us(100),
        wire_time: us(50),
        ..Settings::default()
    };
    let load = Load { patience: ms(100), ..usual.load };
    let mut world = plant(Settings { load, controller_timeout: ms(1_000), ..usual }, 0);
    // A connection's first request has no id, and would not be sent so late.
    [B, C].into_iter().for_each(|node| _ = world.poll(node, 0));
    world.run_for(ms(2_000));
    for _ in 0..7_000 {
        (0..5).for_each(|_| _ = world.write(B, 0));
        world.run_for(ms(7));
    }
    world.run_for(ms(1_000));
    let writes = [B, C].map(|node| world.write(node, 0).unwrap());
    world.run_for(ms(2_000));
    assert_eq!(writes.map(|it| crate::deliveries(world.history(), it)), [0, 1]);
}
