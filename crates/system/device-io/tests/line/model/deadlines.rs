//! No write leaves late, and a slow answer makes none look late.

use std::time::Duration;

use qgate_chain::DropReason;

use super::Rig;
use super::clock::{now, sleep, stall};
use super::device::Device;
use crate::rig::{AMPLE, Fate, MS};

const DEADLINE: Duration = Duration::from_millis(45);
const SLOW_UNIT: u8 = 2;

#[test]
fn a_write_that_expires_on_its_way_from_the_queue_is_not_sent() {
    let device = Device::on_request(async |peer, request| peer.answer(&request));
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!(rig.read(1), Fate::Answered);
    rig.queue.pause_on_write = Some(|| stall(DEADLINE));
    let write = rig.queue_write(1, DEADLINE);
    assert_eq!(rig.fate(&write), Fate::NotSent(DropReason::Late));
    assert_eq!((rig.read(1), device.log.all().len()), (Fate::Answered, 2));
}

#[test]
fn a_write_with_too_little_time_left_is_not_sent() {
    let device = Device::on_request(async |peer, request| peer.answer(&request));
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!(rig.read(1), Fate::Answered);
    let write = rig.queue_write(1, MS / 2);
    assert_eq!(rig.fate(&write), Fate::NotSent(DropReason::Late));
}

#[test]
fn a_write_that_left_late_for_lack_of_a_fence_is_dated_truly_and_marked() {
    let device = Device::on_request(async |peer, request| peer.answer(&request));
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!(rig.read(1), Fate::Answered);
    rig.network.pause_on_send = 168 * MS;
    let (write, arrival) = (rig.queue_write(1, DEADLINE), now());
    assert_eq!(rig.fate(&write), Fate::Answered);
    assert_eq!(
        (rig.queue.sent_at.since(arrival), rig.queue.late[&write]),
        (168 * MS, 118 * MS + MS / 10)
    );
}

#[test]
fn a_slow_answer_comes_back_without_the_fence() {
    let device = Device::on_request(async |peer, request| {
        sleep(300 * MS).await;
        peer.answer(&request);
    });
    let mut rig = Rig::new(device.address, |it| it.timeout = AMPLE);
    assert_eq!(rig.read(1), Fate::Answered);
    let write = rig.queue_write(1, DEADLINE);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn without_the_fence_a_lost_write_s_connection_is_reset_before_tcp_would_repeat_it() {
    let device = Device::on_request(async |peer, request| {
        peer.answer(&request);
        peer.stream.cut();
    });
    let mut rig = Rig::new(device.address, |it| it.timeout = AMPLE);
    assert_eq!(rig.read(1), Fate::Answered);
    let (write, repeat_at) = (rig.queue_write(1, DEADLINE), now() + 200 * MS);
    assert_eq!((rig.fate(&write), rig.report().connects), (Fate::Unknown, 2));
    assert!(now() < repeat_at);
}

#[test]
fn a_lost_request_does_not_make_an_idle_device_look_hung() {
    let device = Device::on_request(async |peer, request| {
        peer.answer(&request);
        peer.stream.cut();
    });
    let mut rig = Rig::new(device.address, |it| it.answers_reads = false);
    assert_eq!(rig.read(1), Fate::Answered);
    let write = rig.queue_write(1, DEADLINE);
    assert_eq!(rig.fate(&write), Fate::Unknown);
    rig.run_for(AMPLE);
    assert_eq!(rig.report().silent_for, None);
}

#[test]
fn a_device_that_is_slow_for_once_is_neither_late_nor_out_of_reach() {
    let device = Device::on_request(async |peer, request| {
        sleep(if request.unit == SLOW_UNIT { 300 * MS } else { MS }).await;
        peer.answer(&request);
    });
    let mut rig = Rig::new(device.address, |it| it.timeout = AMPLE);
    assert!((0..20).all(|_| rig.read(1) == Fate::Answered));
    assert_eq!((rig.write(SLOW_UNIT), rig.queue.reached), (Fate::Answered, Some(true)));
    assert!(rig.queue.late.is_empty());
}
