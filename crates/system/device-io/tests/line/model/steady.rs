//! A steady line skips all the code for faults and quirks, so whatever needs that must end its steadiness.

use qgate_cell::WriteSource;
use qgate_config::Controller;
use qgate_device::Demand;

use super::Rig;
use super::clock::sleep;
use super::device::Device;
use super::network::stop_listening;
use crate::requests::answer_to;
use crate::rig::{AMPLE, Dispatch, Fate, MS};

/// One that has had so many ordinary answers that nothing about its device is in doubt.
fn steady(device: &Device, adjust: impl FnOnce(&mut Controller)) -> Rig {
    let mut rig = Rig::new(device.address, adjust);
    for _ in 0..8 {
        assert_eq!([rig.read(1), rig.write(1)], [Fate::Answered, Fate::Answered]);
    }
    rig
}

#[test]
fn the_answer_that_follows_exception_5_reaches_its_station() {
    let device = Device::on_request(async |peer, request| {
        if request.unit == 2 {
            peer.answer_with(&request, &[0x86, 5]);
            sleep(100 * MS).await;
        }
        peer.answer(&request);
    });
    let mut rig = steady(&device, |_| {});
    let slow = rig.queue_write(2, AMPLE);
    assert_eq!(rig.fate(&slow), Fate::AnsweredWith(vec![0x86, 5]));
    rig.run_for(200 * MS);
    assert_eq!(rig.queue.sequels, [(slow.id(), answer_to(&slow.pdu))]);
}

#[test]
fn a_broadcast_waits_for_no_answer_and_an_ignored_request_times_out() {
    let device = Device::on_request(async |peer, request| {
        if request.unit == 1 {
            peer.answer(&request);
        }
    });
    let mut rig = steady(&device, |it| it.broadcast_unit_0 = true);
    assert_eq!((rig.read(0), rig.report().timeouts), (Fate::Silence, 0));
    assert!(device.log.all().iter().all(|it| it.unit == 1), "nobody answers a read of all units");
    for (unit, timeouts) in [(0, 0), (2, 1)] {
        let mut rig = steady(&device, |it| it.broadcast_unit_0 = true);
        assert_eq!((rig.write(unit), rig.report().timeouts), (Fate::Delivered, timeouts));
    }
}

#[test]
fn a_node_that_no_longer_wants_the_line_closes_it() {
    let device = Device::on_request(async |peer, request| peer.answer(&request));
    let mut rig = steady(&device, |_| {});
    rig.queue.wanted = false;
    rig.run_for(MS);
    rig.queue.wanted = true;
    assert_eq!((rig.write(1), rig.report().connects), (Fate::Answered, 2));
}

/// Bug 3120.
#[test]
fn a_line_that_is_between_two_handshakes_when_its_source_changes_is_not_steady() {
    let device = Device::on_request(async |peer, request| peer.answer(&request));
    let mut rig = steady(&device, |_| {});
    stop_listening(device.address);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Reconnect));
    rig.queue.source = Some(WriteSource::Shared(([10, 0, 2, 100], 40_000).into()));
    rig.run_until(|rig| rig.report().failing_for.is_some());
    rig.queue.source = Some(WriteSource::Pending);
    rig.run_until(|rig| rig.queue.reached == Some(false));
}
