//! Taking a device over from another node, and from an earlier connection.

use std::cell::Cell;
use std::rc::Rc;

use qgate_config::{Controller, MatchReplies};
use qgate_device::{Demand, LineState};

use super::clock::{sleep, until};
use super::device::Device;
use super::{Rig, TIMEOUT};
use crate::requests::PROBE;
use crate::rig::{AMPLE, Dispatch, Fate, MS};

fn with_one_connection(device: &Device) -> Rig {
    Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(1), AMPLE))
}

#[test]
fn no_write_is_risked_on_a_connection_that_the_device_turns_away() {
    let device = Device::refusing_a_second_client();
    let (mut old, mut new) = (with_one_connection(&device), with_one_connection(&device));
    assert_eq!(old.write(1), Fate::Answered);
    let write = new.queue_write(2, AMPLE);
    new.run_until(|rig| rig.queue.reached == Some(false));
    new.assert_advice("max_connections");

    old.queue.wanted = false;
    old.drive();
    assert_eq!(old.report().state, LineState::Idle);
    assert_eq!(new.fate(&write), Fate::Answered);
    assert_eq!(new.queue.reached, Some(true));
}

#[test]
fn no_write_is_risked_while_the_device_still_holds_a_connection_that_we_reset() {
    const SILENT_UNIT: u8 = 9;
    let is_taken = Cell::new(false);
    let device = Device::on_connection(async move |mut peer| {
        if is_taken.replace(true) {
            peer.request().await;
            return peer.stream.reset();
        }
        while let Some(request) = peer.request().await {
            if request.unit != SILENT_UNIT {
                peer.answer(&request);
            }
        }
        sleep(50 * MS).await;
        is_taken.set(false);
    });
    let mut settings = Controller::default();
    let mut rig = Rig::new(device.address, |it| {
        (it.max_connections, it.match_replies) = (Some(1), MatchReplies::Order);
        settings = it.clone();
    });
    assert_eq!([rig.read(1), rig.read(SILENT_UNIT)], [Fate::Answered, Fate::Silence]);
    assert_eq!(rig.write(1), Fate::Answered);

    rig.device.reconfigure_line(Controller { timeout: 2 * TIMEOUT, ..settings });
    assert_eq!(rig.write(1), Fate::Answered);
}

#[test]
fn no_write_waits_in_a_connection_that_the_device_has_yet_to_read() {
    let turn = Cell::new(0);
    let device = Device::on_connection(async move |peer| {
        until(|| turn.get() == peer.number).await;
        peer.behave().await;
        turn.update(|number| number + 1);
    });
    let (mut old, mut new) = (with_one_connection(&device), with_one_connection(&device));
    assert_eq!(old.write(1), Fate::Answered);
    let stale = new.queue_write(2, 45 * MS);
    new.run_for(100 * MS);
    drop(old);
    assert!(matches!(new.fate(&stale), Fate::NotSent(_)));
    assert_eq!(new.write(2), Fate::Answered);
}

#[test]
fn an_evicted_line_that_is_no_longer_wanted_stays_away() {
    let current = Cell::new(None);
    let device = Device::on_connection(async move |peer| {
        if let Some(evicted) = current.replace(Some(peer.stream.clone())) {
            evicted.hang_up();
        }
        peer.behave().await;
    });
    let (mut old, mut new) = (with_one_connection(&device), with_one_connection(&device));
    assert_eq!((old.write(1), new.write(2)), (Fate::Answered, Fate::Answered));
    old.queue.wanted = false;
    old.run_for(50 * MS);
    assert_eq!(new.write(2), Fate::Answered);
    assert_eq!((old.report().connects, new.report().connects), (1, 1));
}

/// A stalled device reads its connections in whatever order it likes when it wakes.
#[test]
fn after_an_unanswered_write_a_new_connection_carries_none_until_a_read_is_answered() {
    let device =
        Device::on_request(async |peer, request| match (peer.number, request.pdu == PROBE) {
            (0, _) => peer.stream.half_close(),
            (_, is_probe) => {
                sleep(if is_probe { 100 * MS } else { MS }).await;
                assert!(
                    peer.unread.is_empty() && !peer.stream.is_readable(),
                    "the write came with the probe"
                );
                peer.answer(&request);
            }
        });
    let mut rig = Rig::new(device.address, |it| it.max_in_flight = 8);
    assert_eq!((rig.write(5), rig.write(5)), (Fate::Delivered, Fate::Answered));
    let probe = &device.log.all()[1];
    assert_eq!((probe.connection, probe.unit, &probe.pdu[..]), (1, 5, &PROBE[..]));
}

#[test]
fn the_queue_can_ask_for_a_probe_and_an_exception_is_answer_enough() {
    let device = Device::on_request(async |peer, request| match request.pdu == PROBE {
        true => peer.answer_with(&request, &[0x83, 2]),
        false => peer.answer(&request),
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 9 }));
    assert_eq!(rig.write(1), Fate::Answered);
    assert_eq!(device.log.all().iter().map(|it| it.unit).collect::<Vec<_>>(), [9, 9, 9, 1]);
    assert_eq!(rig.report().timeouts, 0);
}

/// A successor can't tell a stalled device from one that ignores the probe.
#[test]
fn no_length_of_silence_lets_a_write_past_an_unanswered_one() {
    let is_stalled = Rc::new(Cell::new(true));
    let stalled = is_stalled.clone();
    let device = Device::on_request(async move |peer, request| {
        if !stalled.get() {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |it| it.timeout = 100 * MS);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
    let write = rig.queue_write(1, AMPLE);
    rig.run_until(|rig| rig.report().timeouts == 7);
    assert!(device.log.receipts(&write).is_empty());
    is_stalled.set(false);
    assert_ne!(rig.fate(&write), Fate::Unknown);
    assert_eq!(device.log.receipts(&write).len(), 1);
}

#[test]
fn a_device_that_ignores_the_probe_or_hangs_up_on_it_gets_writes_after_polls_or_with_the_advice() {
    for (hangs_up, is_polled) in [(false, false), (false, true), (true, false), (true, true)] {
        let device = Device::on_request(async move |peer, request| match request.pdu == PROBE {
            true if hangs_up => peer.stream.hang_up(),
            true => {}
            false => peer.answer(&request),
        });
        let mut rig = Rig::new(device.address, |_| {});
        rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
        let write = rig.queue_write(1, AMPLE);
        rig.run_until(|rig| rig.report().diagnosis.is_some());
        assert!(device.log.receipts(&write).is_empty());
        match is_polled {
            true => assert!((0..3).all(|_| rig.read(1) == Fate::Answered)),
            false => rig.follow_advice("answers_reads"),
        }
        assert_eq!(rig.fate(&write), Fate::Answered);
    }
}

#[test]
fn a_probe_of_a_dead_unit_moves_on_to_one_that_stations_use() {
    let device = Device::on_request(async |peer, request| {
        if request.unit == 7 {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 2 }));
    assert_eq!(rig.write(7), Fate::Answered);
    assert_eq!(device.log.all().iter().map(|it| it.unit).collect::<Vec<_>>(), [2, 7, 7, 7, 7]);
}

#[test]
fn a_line_finishes_its_work_before_it_leaves_or_moves() {
    let slow = Device::on_request(async |peer, request| {
        sleep(50 * MS).await;
        peer.answer(&request);
    });
    let other = Device::on_request(async |peer, request| peer.answer(&request));
    let mut rig = Rig::new(slow.address, |_| {});
    let (first, second) = (rig.queue_write(1, AMPLE), rig.queue_write(1, AMPLE));
    rig.run_until(|rig| rig.device.is_sending());
    rig.device
        .reconfigure_line(Controller { address: other.address.into(), ..Controller::default() });
    assert_eq!((rig.fate(&first), rig.fate(&second)), (Fate::Answered, Fate::Answered));
    assert_eq!((slow.log.all().len(), other.log.all().len()), (1, 1));
}

/// A gateway with ids, behind which only unit 1 lives.
fn gateway_with_one_live_unit() -> Device {
    Device::on_request(async |peer, request| {
        if request.unit == 1 {
            peer.answer(&request);
        }
    })
}

#[test]
fn a_unit_that_nobody_uses_is_not_asked_to_vouch_for_a_stalled_one() {
    let gateway = gateway_with_one_live_unit();
    let mut rig = Rig::new(gateway.address, |_| {});
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 5 }));
    let write = rig.queue_write(5, AMPLE);
    rig.run_for(10 * TIMEOUT);
    assert!(gateway.log.receipts(&write).is_empty());
}

#[test]
// Open bug 437.
#[should_panic(expected = "the gateway passed for hung")]
fn a_new_leader_that_knows_only_of_a_dead_unit_finds_a_live_one() {
    let mut rig = Rig::new(gateway_with_one_live_unit().address, |_| {});
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 2 }));
    rig.run_for(TIMEOUT * 21 / 2);
    assert!(rig.report().answered_ago.is_some(), "the gateway passed for hung");
    let write = rig.queue_write(1, TIMEOUT / 4);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn polls_of_a_dead_unit_leave_room_for_writes_though_no_live_one_is_polled() {
    let mut rig = Rig::new(gateway_with_one_live_unit().address, |it| it.max_in_flight = 1);
    assert_eq!(rig.write(1), Fate::Answered);
    let fates = Vec::from_iter((0..8).map(|_| {
        let poll = rig.queue_poll(2, 1);
        rig.run_for(TIMEOUT / 4);
        let write = rig.queue_write(1, TIMEOUT / 4);
        rig.fate(&poll);
        rig.fate(&write)
    }));
    assert!(fates.contains(&Fate::Answered), "the dead unit kept the line: {fates:?}");
}
