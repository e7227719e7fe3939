//! Controllers that take a whole scan for each request on a connection.

use std::cell::{Cell, RefCell};
use std::collections::{HashSet, VecDeque};
use std::rc::Rc;

use qgate_cell::WriteSource;
use qgate_device::Demand;

use super::clock::{now, sleep, stall, until};
use super::device::{Device, Peer};
use super::network::Stream;
use super::{Rig, TIMEOUT};
use crate::rig::{AMPLE, Dispatch, Fate, MS, SCREENS, WATCHED};

async fn serve_slowly(mut peer: Peer) {
    while let Some(request) = peer.request().await {
        sleep(60 * MS).await;
        peer.answer(&request);
    }
}

#[test]
fn polls_get_connections_of_their_own_and_a_write_waits_for_none_of_them() {
    const BLOCKED: u8 = SCREENS[1];
    // Three polls and a write are answered only once the device has all four at once.
    let blocked = Cell::new(0);
    let device = Device::on_request(async move |peer, request| {
        match request.unit {
            BLOCKED => {
                blocked.update(|count| count + 1);
                until(|| blocked.get() == 4).await;
            }
            _ => sleep(20 * MS).await,
        }
        peer.answer(&request);
    });
    let mut rig =
        Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(4), AMPLE));
    assert!((0..3).all(|_| rig.read(WATCHED) == Fate::Answered));
    let polls = [(); 3].map(|()| rig.queue_poll(BLOCKED, 1));
    assert_eq!(rig.write(BLOCKED), Fate::Answered);
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));

    let polls = [(); 12].map(|()| rig.queue_poll(WATCHED, 1));
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
    let connections = |order| device.log.receipts(order)[0].connection;
    assert_eq!(polls.iter().map(connections).collect::<HashSet<_>>(), [1, 2, 3].into());
    assert_eq!(rig.report().connects, 4);
}

/// Bug 4041. A device may keep a selection for each connection, or for each address.
#[test]
fn a_station_s_reads_go_the_way_of_its_write_though_it_commands_nothing() {
    for max_connections in [None, Some(4)] {
        let device = Device::on_connection(serve_slowly);
        let mut rig = Rig::new(device.address, |it| {
            (it.max_connections, it.timeout) = (max_connections, 1000 * MS);
        });
        rig.queue.source = Some(WriteSource::Shared(([10, 0, 2, 100], 40_000).into()));
        assert!((0..20).all(|_| rig.read(WATCHED) == Fate::Answered));
        assert_eq!(rig.write(1), Fate::Answered);
        for _ in 0..20 {
            let polls = [1, WATCHED].map(|unit| rig.queue_poll(unit, 1));
            assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
            let is_aside = polls.map(|it| device.log.receipts(&it)[0].connection > 0);
            assert_eq!(is_aside, [false, true], "{max_connections:?}");
        }
    }
}

/// Bug 4045.
#[test]
fn a_device_that_is_slow_at_times_never_has_more_than_max_connections() {
    let served = RefCell::new(Vec::new());
    let device = Device::on_connection(async move |mut peer| {
        served.borrow_mut().retain(Stream::is_open);
        served.borrow_mut().push(peer.stream.clone());
        assert!(served.borrow().len() <= 2, "it has a third connection");
        while let Some(request) = peer.request().await {
            sleep(if now().0 % 1_400_000_000 < 700_000_000 { 4 * MS } else { MS / 10 }).await;
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |it| it.max_connections = Some(2));
    for _ in 0..500 {
        let polls = [(); 8].map(|()| rig.queue_poll(WATCHED, 1));
        assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
        rig.run_for(10 * MS);
    }
    assert!(rig.report().connects > 10, "it never changed");
}

#[test]
fn one_reset_of_several_new_connections_is_doubted_no_longer_than_that_of_one() {
    let is_down = Rc::new(Cell::new(false));
    let seen = is_down.clone();
    let device = Device::on_request(async move |peer, request| {
        sleep(20 * MS).await;
        if seen.get() { peer.stream.hang_up() } else { peer.answer(&request) }
    });
    let mut rig =
        Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(4), AMPLE));
    let poll_on_each =
        |rig: &mut Rig| [(); 3].map(|()| rig.queue_poll(WATCHED, 1)).map(|it| rig.fate(&it));
    (0..3).for_each(|_| assert_eq!(poll_on_each(&mut rig), [const { Fate::Answered }; 3]));
    is_down.set(true);
    assert_eq!(poll_on_each(&mut rig), [const { Fate::Silence }; 3]);
    is_down.set(false);
    rig.run_for(1500 * MS);
    let connects = rig.report().connects;
    assert!((0..20).all(|_| rig.write(1) == Fate::Answered));
    let report = rig.report();
    assert!(report.connects < connects + 5, "{report:?}");
    assert!(report.diagnosis.is_none_or(|it| !it.contains("reuse_connections")));
}

#[test]
fn without_max_connections_a_commanded_device_has_one_connection_and_advice() {
    let device = Device::on_connection(serve_slowly);
    let mut rig = Rig::new(device.address, |it| it.timeout = AMPLE);
    rig.queue.has_writers = true;
    assert_eq!(rig.write(1), Fate::Answered);
    let polls = [(); 4].map(|()| rig.queue_poll(WATCHED, 1));
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
    assert_eq!(rig.report().connects, 1);
    rig.assert_advice("deadline_ms = ");

    rig.follow_advice("max_connections");
    assert!((0..4).all(|_| rig.read(WATCHED) == Fate::Answered));
    assert_eq!((rig.report().connects, rig.report().diagnosis), (2, None));
}

#[test]
fn a_device_that_serves_fewer_connections_than_it_was_said_to_is_diagnosed() {
    let open = Cell::new(0);
    let device = Device::on_connection(async move |peer| {
        if open.get() == 2 {
            return peer.stream.reset();
        }
        open.update(|count| count + 1);
        serve_slowly(peer).await;
        open.update(|count| count - 1);
    });
    let mut rig =
        Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(8), AMPLE));
    while rig.report().diagnosis.is_none_or(|it| !it.contains("no more than")) {
        let polls = [(); 4].map(|()| rig.queue_poll(WATCHED, 1));
        assert_eq!(rig.write(1), Fate::Answered);
        assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
    }
    rig.assert_advice("max_connections = 2");
}

/// Closes its oldest connection for one beyond its `slots`.
pub(super) fn evicting(slots: usize) -> Device {
    let served = RefCell::new(VecDeque::new());
    Device::on_connection(async move |peer| {
        served.borrow_mut().retain(Stream::is_open);
        if served.borrow().len() == slots {
            served.borrow_mut().pop_front().unwrap().hang_up();
        }
        served.borrow_mut().push_back(peer.stream.clone());
        serve_slowly(peer).await;
    })
}

/// What becomes of a busy leader's write, if a cut-off follower polls a device of four slots.
fn write_beside_a_lone_follower(max_connections: usize) -> Fate {
    let device = evicting(4);
    let node = || Rig::new(device.address, |it| it.max_connections = Some(max_connections));
    let (mut leader, mut follower) = (node(), node());
    follower.queue.is_follower = true;
    let polls = [(); 20].map(|()| leader.queue_poll(WATCHED, 1));
    assert!(polls.iter().all(|poll| leader.fate(poll) == Fate::Answered));
    let write = leader.queue_write(1, AMPLE);
    leader.run_for(10 * MS);
    assert_eq!(follower.read(1), Fate::Answered);
    leader.fate(&write)
}

#[test]
fn a_spare_slot_keeps_a_lone_follower_from_evicting_its_leader() {
    assert_eq!(write_beside_a_lone_follower(3), Fate::Answered);
}

#[test]
// Open bug 443.
#[should_panic(expected = "the leader was evicted")]
fn a_lone_follower_does_not_evict_a_leader_that_may_use_every_slot() {
    assert_eq!(write_beside_a_lone_follower(4), Fate::Answered, "the leader was evicted");
}

#[test]
fn a_device_that_evicts_for_a_further_connection_is_diagnosed_and_left_in_peace() {
    let device = evicting(2);
    let mut rig =
        Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(8), AMPLE));
    let end = now() + AMPLE;
    while rig.report().diagnosis.is_none_or(|it| !it.contains("no more than")) {
        let polls = [(); 4].map(|()| rig.queue_poll(WATCHED, 1));
        polls.iter().for_each(|poll| _ = rig.fate(poll));
        assert!(now() < end && rig.report().connects < 30, "{:?}", rig.report());
    }
    rig.follow_advice("max_connections");
    let polls = [(); 12].map(|()| rig.queue_poll(WATCHED, 1));
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
}

#[test]
fn one_stall_of_the_node_is_not_blamed_on_a_quick_device() {
    let device = Device::on_connection(Peer::behave);
    let mut rig = Rig::new(device.address, |it| it.max_in_flight = 4);
    for _ in 0..3 {
        let polls = [(); 4].map(|()| rig.queue_poll(WATCHED, 1));
        rig.drive();
        stall(200 * MS);
        assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
        assert_eq!((rig.read(WATCHED), rig.report().diagnosis), (Fate::Answered, None));
    }
}

#[test]
fn no_poll_on_another_connection_passes_a_write_that_its_station_has_given_up() {
    let device = Device::on_request(async move |peer, request| {
        sleep(if request.pdu[0] == 6 { TIMEOUT * 3 / 2 } else { 20 * MS }).await;
        peer.answer(&request);
    });
    let mut rig = Rig::new(device.address, |it| it.max_connections = Some(4));
    assert!((0..3).all(|_| rig.read(WATCHED) == Fate::Answered));
    let runs_at = now() + TIMEOUT * 3 / 2;
    assert_eq!(rig.write(1), Fate::Delivered);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
    assert_eq!(rig.read(WATCHED), Fate::Answered);
    assert!(now() > runs_at);
}

#[test]
fn polls_use_the_connection_for_writes_until_a_further_one_has_settled() {
    let device = Device::on_connection(serve_slowly);
    let mut rig = Rig::new(device.address, |it| {
        (it.max_connections, it.settle, it.timeout) = (Some(4), 1000 * MS, AMPLE);
    });
    assert!((0..3).all(|_| rig.read(WATCHED) == Fate::Answered));
    rig.run_for(35_000 * MS);
    for is_settled in [false, true] {
        let (poll, began) = (rig.queue_poll(WATCHED, 1), now());
        assert_eq!(rig.fate(&poll), Fate::Answered);
        assert!(now() < began + 100 * MS);
        assert_eq!(device.log.receipts(&poll)[0].connection > 0, is_settled);
        rig.run_for(2_000 * MS);
    }
}

#[test]
fn keep_alive_reads_keep_no_further_connection_open() {
    let open = Rc::new(Cell::new(0));
    let seen = open.clone();
    let device = Device::on_connection(async move |peer| {
        seen.update(|count| count + 1);
        serve_slowly(peer).await;
        seen.update(|count| count - 1);
    });
    let mut rig = Rig::new(device.address, |it| {
        (it.max_connections, it.keep_alive, it.timeout) = (Some(4), 2000 * MS, AMPLE);
    });
    let polls = [(); 12].map(|()| rig.queue_poll(WATCHED, 1));
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
    for (span, connections) in [(29_000 * MS, 4), (2_000 * MS, 1)] {
        rig.run_for(span);
        assert_eq!(open.get(), connections);
    }
}

/// Sends three polls and a write at once, 20 times. Returns how many were answered of the last 40.
fn answers_of_a_pipeline(device: &Device) -> usize {
    let mut rig = Rig::new(device.address, |it| (it.max_in_flight, it.timeout) = (4, 200 * MS));
    let mut fates = Vec::new();
    for _ in 0..20 {
        let polls = [(); 3].map(|()| rig.queue_poll(WATCHED, 1));
        fates.push(rig.write(1));
        fates.extend(polls.map(|it| rig.fate(&it)));
    }
    fates[40..].iter().filter(|&it| *it == Fate::Answered).count()
}

/// Bug 2061.
#[test]
fn a_device_gets_no_more_requests_at_once_than_it_answers_within_its_timeout() {
    for each in [60, 110, 190] {
        let device = Device::on_request(async move |peer, request| {
            sleep(each * MS).await;
            peer.answer(&request);
        });
        assert_eq!(answers_of_a_pipeline(&device), 40, "{each} ms");
    }
}

#[test]
fn one_that_answers_them_all_together_keeps_its_pipeline_through_a_stall() {
    let stalls_at = now() + 500 * MS;
    let device = Device::on_request(async move |peer, request| {
        if peer.unread.len() == 3 * 12 {
            let has_stalled = (stalls_at..stalls_at + 110 * MS).contains(&now());
            sleep(if has_stalled { 300 * MS } else { 110 * MS }).await;
        }
        peer.answer(&request);
    });
    assert_eq!(answers_of_a_pipeline(&device), 40);
    let log = device.log.all();
    assert!(log[log.len() - 1].at.since(log[log.len() - 4].at) >= 110 * MS, "they came one by one");
}
