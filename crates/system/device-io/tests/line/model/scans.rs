//! A controller that serves one request on each connection in each scan, and so keeps queues.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use qgate_device::Demand;

use super::clock::{now, sleep, until};
use super::device::Device;
use super::{Rig, TIMEOUT};
use crate::rig::{AMPLE, Dispatch, Fate, MS, Order};

const SCAN: Duration = Duration::from_millis(20);

/// A reset takes nothing back, and the newest connection comes first in each scan.
fn scanning(is_stalled: Rc<Cell<bool>>) -> Device {
    Device::on_connection(async move |mut peer| {
        let place = (20 - peer.number as u64) * 100_000;
        loop {
            until(|| now().0 % SCAN.as_nanos() as u64 == place && !is_stalled.get()).await;
            if peer.unread.is_empty() && !peer.stream.is_readable() {
                sleep(MS).await;
                continue;
            }
            let Some(request) = peer.request().await else { break };
            peer.answer(&request);
            sleep(MS).await;
        }
    })
}

#[track_caller]
fn assert_ran_in_order(device: &Device, writes: &[Order]) {
    let ran = device.log.all().into_iter().map(|it| it.pdu).filter(|pdu| pdu[0] == 6);
    assert_eq!(Vec::from_iter(ran), Vec::from_iter(writes.iter().map(|it| it.pdu.clone())));
}

#[test]
fn a_new_leader_s_write_waits_for_all_that_its_predecessor_left_in_the_device() {
    let device = scanning(Rc::default());
    let mut old = Rig::new(device.address, |it| it.max_in_flight = 8);
    let mut writes = Vec::from_iter((0..8).map(|_| old.queue_write(1, AMPLE)));
    old.run_for(MS);
    drop(old);
    let mut new = Rig::new(device.address, |it| it.max_in_flight = 8);
    new.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
    writes.push(new.queue_write(1, AMPLE));
    (0..20).for_each(|_| _ = new.queue_poll(1, 1));
    assert_eq!(new.fate(&writes[8]), Fate::Answered);
    new.run_for(10 * SCAN);
    assert_ran_in_order(&device, &writes);
}

#[test]
fn a_write_waits_for_one_that_lies_behind_abandoned_polls() {
    let is_stalled = Rc::new(Cell::new(true));
    let device = scanning(is_stalled.clone());
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!([rig.read(1), rig.read(1)], [Fate::Silence, Fate::Silence]);
    let writes = [rig.queue_write(1, AMPLE), rig.queue_write(1, AMPLE)];
    assert_eq!(rig.fate(&writes[0]), Fate::Delivered);
    is_stalled.set(false);
    assert_eq!(rig.fate(&writes[1]), Fate::Answered);
    rig.run_for(10 * SCAN);
    assert_ran_in_order(&device, &writes);
}

/// A successor counts on this bound.
#[test]
fn late_answers_do_not_let_a_connection_s_backlog_grow() {
    let most = Rc::new(Cell::new(0));
    let backlog = most.clone();
    let device = Device::on_request(async move |peer, request| {
        sleep(TIMEOUT * 3 / 2).await;
        peer.unread.extend(peer.stream.read());
        backlog.set(backlog.get().max(1 + peer.unread.len() / 12));
        peer.answer(&request);
    });
    let mut rig = Rig::new(device.address, |_| {});
    (0..20).for_each(|_| _ = rig.read(1));
    assert_eq!(most.get(), 3);
}

#[test]
fn a_busy_exception_does_not_show_that_old_writes_have_run() {
    let (is_busy, start) = (Rc::new(Cell::new(true)), now());
    let busy = is_busy.clone();
    let device = Device::on_request(async move |peer, request| match busy.get() {
        true => peer.answer_with(&request, &[request.pdu[0] | 0x80, 6]),
        false => peer.answer(&request),
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
    let write = rig.queue_write(1, AMPLE);
    rig.run_for(TIMEOUT);
    assert!(device.log.receipts(&write).is_empty());
    assert!(device.log.all().len() < 20, "probes come {:?} apart", now().since(start) / 20);
    rig.assert_advice("answers_reads = false");
    is_busy.set(false);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn a_new_leader_s_poll_waits_for_the_writes_that_its_predecessor_left_in_the_device() {
    let device = scanning(Rc::default());
    let mut old = Rig::new(device.address, |it| it.max_in_flight = 4);
    let writes = Vec::from_iter((0..4).map(|_| old.queue_write(1, AMPLE)));
    old.run_for(MS);
    drop(old);
    let mut new = Rig::new(device.address, |it| it.max_in_flight = 4);
    new.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
    assert_eq!(new.read(1), Fate::Answered);
    assert_ran_in_order(&device, &writes);
}

#[test]
fn a_new_leader_s_write_waits_for_a_burst_of_broadcasts_that_its_predecessor_left() {
    let is_stalled = Rc::new(Cell::new(true));
    let device = scanning(is_stalled.clone());
    let leader = || Rig::new(device.address, |it| it.broadcast_unit_0 = true);
    let mut old = leader();
    let mut writes = Vec::from_iter((0..8).map(|_| old.queue_write(0, AMPLE)));
    old.run_for(100 * MS);
    drop(old);
    let mut new = leader();
    new.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
    writes.push(new.queue_write(1, AMPLE));
    is_stalled.set(false);
    assert_eq!(new.fate(&writes[8]), Fate::Answered);
    new.run_for(10 * SCAN);
    assert_ran_in_order(&device, &writes);
}
