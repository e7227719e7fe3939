//! The line closes and connects as a station would.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use qgate_cell::Instant;
use qgate_device::Demand;

use super::clock::{now, sleep};
use super::device::{Device, Peer};
use super::{Rig, TIMEOUT};
use crate::rig::{AMPLE, Dispatch, Fate, MS};

/// Ignores unit 9, and counts the connections that end with a reset.
fn counting_resets() -> (Device, Rc<Cell<u32>>) {
    let resets = Rc::new(Cell::new(0));
    let count = resets.clone();
    let device = Device::on_connection(async move |mut peer| {
        while let Some(request) = peer.request().await {
            if request.unit != 9 {
                peer.answer(&request);
            }
        }
        count.set(count.get() + u32::from(peer.stream.was_reset_by_node()));
    });
    (device, resets)
}

/// Closes each connection at once until `ready_at`, and notes when they come.
fn failing_until(ready_at: Instant) -> (Device, Rc<RefCell<Vec<Instant>>>) {
    let times = Rc::new(RefCell::new(Vec::new()));
    let noted = times.clone();
    let device = Device::on_connection(async move |peer: Peer| {
        noted.borrow_mut().push(now());
        if now() < ready_at { sleep(MS).await } else { peer.behave().await }
    });
    (device, times)
}

#[test]
fn routine_endings_are_no_resets() {
    let (device, resets) = counting_resets();
    let mut rig = Rig::new(device.address, |it| it.idle_close = 4 * TIMEOUT);
    assert_eq!(rig.write(1), Fate::Answered);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::HangUp { stayed: TIMEOUT }));
    assert_eq!(rig.write(1), Fate::Answered);
    rig.run_for(5 * TIMEOUT);
    (0..3).for_each(|_| assert_eq!(rig.read(9), Fate::Silence));
    assert_eq!(rig.write(1), Fate::Answered);
    rig.queue.wanted = false;
    rig.run_for(TIMEOUT);
    assert_eq!((rig.report().connects, resets.get()), (4, 0));
}

#[test]
fn a_connection_with_an_open_write_is_reset() {
    for has_timed_out in [false, true] {
        let (device, resets) = counting_resets();
        let mut rig = Rig::new(device.address, |it| it.answers_reads = false);
        rig.queue_write(9, AMPLE);
        rig.run_for(if has_timed_out { 3 * TIMEOUT / 2 } else { TIMEOUT / 2 });
        rig.close();
        rig.run_for(10 * MS);
        assert_eq!(resets.get(), 1);
    }
}

#[test]
fn a_failing_device_is_dialled_no_faster_than_by_a_station() {
    for (is_polled, limit) in [(false, 11), (true, 45)] {
        let (device, times) = failing_until(Instant::NEVER);
        let mut rig = Rig::new(device.address, |_| {});
        for _ in 0..1000 {
            rig.drop_waiting();
            is_polled.then(|| rig.queue_poll(1, 1));
            rig.run_for(20 * MS);
        }
        let times = times.borrow();
        assert!(times.len() <= limit, "{} connections in 20 s", times.len());
        assert!(times.windows(7).all(|it| it[6] >= it[0] + 1000 * MS), "{times:?}");
    }
}

#[test]
fn a_follower_s_trial_makes_one_connection() {
    let (device, times) = failing_until(Instant::NEVER);
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.is_follower = true;
    rig.run_for(500 * MS);
    assert_eq!(times.borrow().len(), 1);
}

#[test]
fn a_slot_that_is_soon_free_is_taken_within_a_deadline() {
    let (device, _) = failing_until(now() + 20 * MS);
    let mut rig = Rig::new(device.address, |it| it.max_connections = Some(1));
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn a_write_does_not_wait_out_the_pause_of_an_idle_line() {
    let (device, times) = failing_until(now() + 20_000 * MS);
    let mut rig = Rig::new(device.address, |_| {});
    rig.run_for(20_000 * MS);
    let last = *times.borrow().last().unwrap();
    rig.run_for((last + 500 * MS).since(now()));
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn a_read_and_not_the_first_write_shows_that_a_connection_serves_one_request() {
    for closes_on_the_next in [false, true] {
        let device = Device::on_connection(async move |mut peer| {
            peer.request().await.inspect(|request| peer.answer(request));
            while peer.request().await.is_some() && !closes_on_the_next {}
        });
        let mut rig = Rig::new(device.address, |_| {});
        assert_eq!(rig.read(1), Fate::Answered);
        rig.run_for(2000 * MS);
        let write = rig.queue_write(1, 45 * MS);
        assert_eq!(rig.fate(&write), Fate::Answered, "{closes_on_the_next}");
        assert!((0..30).all(|_| rig.write(1) == Fate::Answered));
    }
}

#[test]
fn a_sound_device_gets_that_read_only_once() {
    let (device, _) = counting_resets();
    let mut rig = Rig::new(device.address, |it| it.idle_close = 2000 * MS);
    for _ in 0..3 {
        assert_eq!(rig.read(1), Fate::Answered);
        rig.run_for(5000 * MS);
    }
    assert_eq!(device.log.all().len(), 4);
}
