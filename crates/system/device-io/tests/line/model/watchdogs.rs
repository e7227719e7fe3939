//! What a device sees of a station that has fallen silent or left.

use std::cell::Cell;
use std::time::Duration;

use qgate_cell::Dispatch;

use super::clock::{now, sleep, until};
use super::device::{Device, Peer};
use super::slow::evicting;
use super::{Rig, TIMEOUT};
use crate::rig::{AMPLE, Fate, MS, Order, WATCHED};

fn connection_of(device: &Device, order: &Order) -> usize {
    device.log.receipts(order)[0].connection
}

fn hang_up(rig: &mut Rig, stayed: Duration) {
    rig.queue.waiting.push_back(Dispatch::HangUp { stayed });
    rig.run_for(1000 * MS);
}

#[test]
fn an_onlooker_gets_a_second_connection_which_takes_turns_with_the_first() {
    let is_busy = Cell::new(false);
    let device = Device::on_request(async move |peer, request| {
        assert!(!is_busy.replace(true), "it has two requests at once");
        sleep(5 * MS).await;
        is_busy.set(false);
        peer.answer(&request);
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!(rig.write(1), Fate::Answered);
    for _ in 0..3 {
        let onlookers = rig.queue_poll(WATCHED, 1);
        rig.run_until(|_| !device.log.receipts(&onlookers).is_empty());
        let orders = [
            onlookers,
            rig.queue_poll(WATCHED, 1),
            rig.queue_write(1, AMPLE),
            rig.queue_poll(1, 1),
        ];
        assert!(orders.iter().all(|it| rig.fate(it) == Fate::Answered));
        assert_eq!(orders.map(|it| connection_of(&device, &it)), [1, 1, 0, 0]);
    }
}

#[test]
fn a_device_that_takes_one_client_loses_no_request_to_the_trials_of_a_second() {
    let is_taken = Cell::new(false);
    let queueing = Device::on_connection(async move |peer| {
        until(|| !is_taken.get()).await;
        is_taken.set(true);
        peer.behave().await;
        is_taken.set(false);
    });
    for device in [Device::refusing_a_second_client(), evicting(1), queueing] {
        let (mut rig, end) = (Rig::new(device.address, |_| {}), now() + 4 * AMPLE);
        while now() < end {
            assert_eq!([rig.write(1), rig.read(WATCHED)], [Fate::Answered, Fate::Answered]);
            assert_eq!(rig.queue.reached, Some(true));
            rig.run_for(300 * MS);
        }
        let report = rig.report();
        assert!(report.connects <= 9 && report.timeouts == 0, "{report:?}");
        assert!(report.diagnosis.is_none_or(|it| it.starts_with("it takes")));
    }
}

#[test]
fn a_device_that_is_known_to_take_one_client_or_must_settle_gets_no_trial() {
    for (max_connections, settle) in [(Some(1), Duration::ZERO), (None, 100 * MS)] {
        let device = Device::on_connection(Peer::behave);
        let mut rig = Rig::new(device.address, |it| {
            (it.max_connections, it.settle) = (max_connections, settle)
        });
        assert_eq!([rig.write(1), rig.read(WATCHED)], [Fate::Answered, Fate::Answered]);
        assert_eq!(rig.report().connects, 1);
    }
}

#[test]
fn the_connection_for_writes_ends_with_its_station_and_the_next_waits_for_a_request() {
    let clients = std::rc::Rc::new(Cell::new(0));
    let count = clients.clone();
    let device = Device::on_connection(async move |peer| {
        count.update(|it| it + 1);
        peer.behave().await;
        count.update(|it| it - 1);
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!(rig.write(1), Fate::Answered);
    hang_up(&mut rig, AMPLE);
    assert_eq!(clients.get(), 0);
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!((rig.fate(&write), connection_of(&device, &write)), (Fate::Answered, 1));

    // A screen keeps its connection, and a station that connects for each write finds one ready.
    assert_eq!(rig.read(WATCHED), Fate::Answered);
    hang_up(&mut rig, MS);
    assert_eq!((clients.get(), rig.report().connects, rig.report().diagnosis), (2, 4, None));
}

#[test]
fn a_station_that_stayed_for_less_than_settle_ms_costs_no_connection() {
    let device = Device::on_connection(Peer::behave);
    let mut rig = Rig::new(device.address, |it| it.settle = 500 * MS);
    let connects = [499 * MS, 500 * MS].map(|stayed| {
        assert_eq!(rig.write(1), Fate::Answered);
        hang_up(&mut rig, stayed);
        rig.report().connects
    });
    assert_eq!(connects, [1, 2]);
}

#[test]
fn keep_alive_reads_stop_from_a_station_s_leaving_until_the_next_write() {
    let device = Device::on_connection(Peer::behave);
    let mut rig = Rig::new(device.address, |it| it.keep_alive = 50 * MS);
    assert_eq!(rig.write(1), Fate::Answered);
    hang_up(&mut rig, MS);
    assert_eq!(device.log.all().len(), 1);
    assert_eq!(rig.write(1), Fate::Answered);
    rig.run_for(TIMEOUT);
    assert!(device.log.all().len() > 5);
}

#[test]
fn a_busy_device_is_not_probed_for_ever_while_no_station_asks() {
    let is_busy = std::rc::Rc::new(Cell::new(true));
    let busy = is_busy.clone();
    let device = Device::on_request(async move |peer, request| match request.pdu[0] {
        _ if !busy.get() => peer.answer(&request),
        3 => peer.answer_with(&request, &[0x83, 6]),
        _ => {}
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!(rig.write(1), Fate::Delivered);
    rig.queue.waiting.push_back(Dispatch::Probe { unit: 1 });
    rig.run_for(AMPLE);
    assert!(device.log.all().iter().all(|it| it.at < now() - AMPLE + TIMEOUT));
    is_busy.set(false);
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn a_device_that_fails_a_successor_s_writes_is_told_to_get_a_source_address() {
    let device = Device::on_request(async |peer, request| peer.answer_with(&request, &[0x86, 4]));
    let advice = [false, true].map(|has_predecessor| {
        let mut rig = Rig::new(device.address, |_| {});
        rig.queue.has_predecessor = has_predecessor;
        for _ in 0..60 {
            rig.write(1);
            rig.run_for(1000 * MS);
        }
        rig.report().diagnosis.is_some_and(|it| it.contains("source_address"))
    });
    assert_eq!(advice, [false, true]);
}
