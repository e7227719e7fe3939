//! Polls that leave late in a scan, so that a write on the same connection need not wait one out.

use std::cell::Cell;
use std::time::Duration;

use super::Rig;
use super::clock::{now, sleep};
use super::device::{Device, Peer};
use crate::rig::{Fate, MS, SCREENS};

/// Times that lie within `percent` of `mean`, in no order.
fn uneven(mean: Duration, percent: u32) -> impl Fn() -> Duration {
    let count = Cell::new(0_u32);
    move || {
        let fraction = (f64::from(count.replace(count.get() + 1)) * 0.618_034).fract();
        mean.mul_f64(1.0 + (2.0 * fraction - 1.0) * f64::from(percent) / 100.0)
    }
}

/// It answers at the end of the scan in which a request comes.
fn scanning(length: impl Fn() -> Duration + 'static) -> Device {
    let ends_at = Cell::new(now());
    Device::on_request(async move |peer: &mut Peer, request| {
        while ends_at.get() <= now() {
            ends_at.set(ends_at.get() + length());
        }
        sleep(ends_at.get().since(now())).await;
        peer.answer(&request);
    })
}

/// A writer comes first and stays, and three screens poll without a pause. Returns how many of 200
/// writes were lost, and the time for each request that was answered.
fn write_beside_screens(device: &Device) -> (usize, Duration) {
    let mut rig = Rig::new(device.address, |it| it.timeout = 1000 * MS);
    rig.queue.has_writers = true;
    assert_eq!(rig.write(1), Fate::Answered);
    let (start, pause) = (now(), uneven(700 * MS, 30));
    let (mut polls, mut writes) = (SCREENS.map(|unit| rig.queue_poll(unit, 1)), Vec::new());
    for _ in 0..200 {
        let due_at = now() + pause();
        while rig.run(due_at.since(now()), |rig| polls.iter().any(|it| rig.has_ended(it))) {
            let place = polls.iter().position(|it| rig.has_ended(it)).unwrap();
            assert_eq!(rig.fate(&polls[place]), Fate::Answered);
            polls[place] = rig.queue_poll(SCREENS[place], 1);
        }
        writes.push(rig.queue_write(1, 45 * MS));
    }
    let lost = writes.iter().filter(|it| rig.fate(it) != Fate::Answered).count();
    assert_eq!(rig.report().connects, 1);
    (lost, now().since(start) / device.log.all().len() as u32)
}

/// Bug 1548.
#[test]
fn a_writer_that_comes_first_loses_no_write_on_one_connection_and_the_screens_no_scan() {
    for (scan, percent) in [(40, 20), (50, 0), (50, 20), (70, 20), (100, 0), (100, 15)] {
        let (lost, each) = write_beside_screens(&scanning(uneven(scan * MS, percent)));
        assert!(lost == 0 && each < scan * MS * 101 / 100, "{scan}, {percent}: {lost}, {each:?}");
    }
}

#[test]
fn a_device_that_takes_its_time_from_the_request_is_kept_as_busy() {
    for (mean, percent) in [(40, 20), (50, 0), (50, 20), (100, 20), (100, 50)] {
        let time = uneven(mean * MS, percent);
        let device = Device::on_request(async move |peer: &mut Peer, request| {
            sleep(time()).await;
            peer.answer(&request);
        });
        let (_, each) = write_beside_screens(&device);
        assert!(each < mean * MS * 101 / 100, "{mean}, {percent}: {each:?}");
    }
}

#[test]
fn a_scan_that_gets_shorter_or_longer_is_followed() {
    for (before, after) in [(100, 50), (50, 100), (100, 10)] {
        let changes_at = now() + 5000 * MS;
        let device = scanning(move || if now() < changes_at { before * MS } else { after * MS });
        let (lost, each) = write_beside_screens(&device);
        assert!(lost <= 4 && each < after * MS * 105 / 100, "{before}, {after}: {lost}, {each:?}");
    }
}

#[test]
fn so_is_one_that_halves_while_nobody_writes() {
    let changes_at = now() + 1000 * MS;
    let device = scanning(move || if now() < changes_at { 100 * MS } else { 50 * MS });
    let mut rig = Rig::new(device.address, |it| it.max_connections = Some(1));
    assert!((0..300).all(|_| rig.read(1) == Fate::Answered));
    let start = now();
    assert!((0..10).all(|_| rig.read(1) == Fate::Answered) && now() < start + 550 * MS);
}

#[test]
fn no_poll_waits_at_a_device_that_is_slow_only_over_writes() {
    let device = Device::on_request(async |peer: &mut Peer, request| {
        sleep(if request.pdu[0] == 3 { 3 * MS } else { 80 * MS }).await;
        peer.answer(&request);
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert!((0..5).all(|_| rig.write(1) == Fate::Answered));
    let start = now();
    assert!(rig.read(1) == Fate::Answered && now() < start + 5 * MS);
}

/// Bug 4260.
#[test]
fn a_few_slow_answers_do_not_keep_later_polls_waiting() {
    for (slow, usual) in [(100, 55), (50, 25), (120, 0), (50, 0)] {
        let takes = |registers: u8| 23 * MS * u32::from(registers) / 10;
        let device = Device::on_request(async move |peer: &mut Peer, request| {
            sleep(takes(request.pdu[4] - 1)).await;
            peer.answer_with(&request, &[3, 2, 0, 0]);
        });
        let mut rig = Rig::new(device.address, |it| {
            (it.max_connections, it.timeout) = (Some(1), 1000 * MS);
        });
        let mut wait = |registers| {
            let (poll, asked_at) = (rig.queue_poll(1, registers + 1), now());
            assert_ne!(rig.fate(&poll), Fate::Silence);
            now().since(asked_at).saturating_sub(takes(registers))
        };
        (0..4).for_each(|_| _ = wait(slow));
        let waits = Vec::from_iter((0..200).map(|_| wait(usual)));
        assert!(waits.iter().all(|&it| it < 130 * MS), "{slow}: {waits:?}");
        assert!(waits.iter().filter(|&&it| it > 3 * MS).count() < 10, "{slow}: {waits:?}");
    }
}

/// Bug 4263.
#[test]
fn a_short_scan_lets_no_poll_into_a_download() {
    let mut rig = Rig::new(scanning(uneven(48 * MS, 25)).address, |it| it.timeout = 1000 * MS);
    (rig.queue.has_writers, rig.device.config.max_in_flight) = (true, 1);
    assert_eq!(rig.write(1), Fate::Answered);
    for _ in 0..40 {
        assert!((0..5).all(|_| rig.read(SCREENS[0]) == Fate::Answered));
        let poll = rig.queue_poll(SCREENS[0], 1);
        for _ in 0..11 {
            let write = rig.queue_write(1, 45 * MS);
            assert_eq!(rig.fate(&write), Fate::Answered);
            rig.run_for(MS);
        }
        assert_eq!(rig.fate(&poll), Fate::Answered);
    }
}
