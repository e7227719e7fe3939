//! The second connection that a slow controller gets with default settings, and the trial before it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use qgate_cell::{Instant, WriteSource};
use qgate_device::Demand;

use super::Rig;
use super::clock::{now, sleep, spawn, until};
use super::device::{Device, Peer};
use super::network::Stream;
use crate::requests::answer_to;
use crate::rig::{AMPLE, Dispatch, Fate, MS, SCREENS, WATCHED};

const SCAN: Duration = Duration::from_millis(60);

/// What a device does with a connection beyond its slots.
#[derive(Clone, Copy, Debug, PartialEq)]
enum WhenFull {
    Refuses,
    Ignores,
    Evicts,
}

struct Plc {
    device: Device,
    served: Rc<RefCell<VecDeque<Stream>>>,
    /// It never gets to see the connections that are made meanwhile.
    is_stalled: Rc<Cell<bool>>,
}

async fn next_scan() {
    sleep(SCAN - Duration::from_nanos(now().0 % SCAN.as_nanos() as u64)).await;
}

impl Plc {
    /// It takes a connection after half a scan. Each scan answers one request on each, or one `in_turn`.
    fn new(slots: usize, when_full: WhenFull, in_turn: bool) -> Self {
        let served = Rc::new(RefCell::new(VecDeque::new()));
        let (all, is_busy) = (Rc::clone(&served), Cell::new(false));
        let is_stalled = Rc::new(Cell::new(false));
        let misses = Rc::clone(&is_stalled);
        let device = Device::on_connection(async move |mut peer| {
            if misses.get() {
                return until(|| !peer.stream.is_open()).await;
            }
            let is_full = || {
                all.borrow_mut().retain(Stream::is_open);
                all.borrow().len() == slots
            };
            sleep(SCAN / 2).await;
            match when_full {
                _ if !is_full() => {}
                WhenFull::Refuses => return peer.stream.reset(),
                WhenFull::Ignores => until(|| !is_full()).await,
                WhenFull::Evicts => all.borrow_mut().pop_front().unwrap().hang_up(),
            }
            all.borrow_mut().push_back(peer.stream.clone());
            while let Some(request) = peer.request().await {
                until(|| !is_busy.get()).await;
                is_busy.set(in_turn);
                next_scan().await;
                is_busy.set(false);
                peer.answer(&request);
            }
        });
        Self { device, served, is_stalled }
    }

    /// A line with default settings.
    fn line(&self, has_source_address: bool) -> Rig {
        let mut rig = Rig::new(self.device.address, |it| it.timeout = 1000 * MS);
        if has_source_address {
            let source = SocketAddr::from(([10, 0, 2, 100], 40_000));
            rig.queue.source = Some(WriteSource::Shared(source));
        }
        rig
    }

    fn connections(&self) -> usize {
        self.served.borrow().iter().filter(|it| it.is_open()).count()
    }

    fn has_kept_first_connection(&self, rig: &mut Rig) -> bool {
        let write = rig.queue_write(1, AMPLE);
        rig.fate(&write) == Fate::Answered && self.device.log.receipts(&write)[0].connection == 0
    }
}

/// A screen polls without a pause until `end`, and gets every answer.
fn poll_until(rig: &mut Rig, end: Instant) {
    while now() < end {
        assert_eq!(rig.read(WATCHED), Fate::Answered);
    }
}

/// What becomes of a write that comes just after a screen's poll.
fn write_behind_a_poll(rig: &mut Rig) -> Fate {
    assert_eq!(rig.read(WATCHED), Fate::Answered);
    // Just after an answer, the poll would wait for the end of the scan.
    rig.run_for(SCAN);
    let poll = rig.queue_poll(WATCHED, 1);
    rig.run_for(MS);
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!(rig.fate(&poll), Fate::Answered);
    rig.fate(&write)
}

#[test]
fn a_write_waits_for_no_screen_s_poll_and_a_successor_keeps_its_way_in() {
    for when_full in [WhenFull::Refuses, WhenFull::Ignores, WhenFull::Evicts] {
        for (slots, has_source_address) in [(2, true), (3, true), (3, false)] {
            // A third connection that evicts, or gets no answer, ends the trials.
            if slots == 2 && when_full != WhenFull::Refuses {
                continue;
            }
            let plc = Plc::new(slots, when_full, false);
            let mut rig = plc.line(has_source_address);
            rig.queue.has_writers = true;
            poll_until(&mut rig, now() + 15 * SCAN);
            assert_eq!(write_behind_a_poll(&mut rig), Fate::Answered, "{when_full:?}, {slots}");
            assert_eq!((plc.connections(), rig.report().diagnosis), (2, None));
            assert!(plc.has_kept_first_connection(&mut rig));
        }
    }
}

#[test]
fn a_device_that_is_short_of_slots_keeps_one_connection_and_loses_no_request() {
    for when_full in [WhenFull::Refuses, WhenFull::Ignores] {
        for (slots, has_source_address) in [(1, true), (1, false), (2, false), (2, true)] {
            if (slots, when_full, has_source_address) == (2, WhenFull::Refuses, true) {
                continue;
            }
            let plc = Plc::new(slots, when_full, false);
            let mut rig = plc.line(has_source_address);
            poll_until(&mut rig, now() + 4 * AMPLE);
            let report = rig.report();
            assert!(report.connects <= 9 && report.timeouts == 0, "{report:?}");
            assert!(plc.connections() == 1 && plc.has_kept_first_connection(&mut rig));
            rig.assert_advice("deadline_ms");
        }
    }
}

#[test]
fn so_does_one_that_serves_its_connections_in_turn() {
    let plc = Plc::new(8, WhenFull::Refuses, true);
    let mut rig = plc.line(true);
    poll_until(&mut rig, now() + AMPLE);
    assert!(plc.connections() == 1 && plc.has_kept_first_connection(&mut rig));
    assert!(matches!(write_behind_a_poll(&mut rig), Fate::NotSent(_)), "it ran late");
}

#[test]
fn a_device_that_evicts_loses_no_request_to_the_trial_and_gets_no_other() {
    for (slots, has_source_address) in [(1, true), (1, false), (2, true), (2, false)] {
        // The write comes at each moment of the trial in turn.
        for delay in (0..8).map(|it| it * SCAN / 2) {
            let plc = Plc::new(slots, WhenFull::Evicts, false);
            let mut rig = plc.line(has_source_address);
            assert_eq!([rig.read(WATCHED), rig.read(WATCHED)], [Fate::Answered, Fate::Answered]);
            let polls = [(); 3].map(|()| rig.queue_poll(WATCHED, 1));
            rig.run_for(delay);
            assert_eq!(rig.write(1), Fate::Answered, "{slots}, {delay:?}");
            assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
            poll_until(&mut rig, now() + 5 * SCAN);
            rig.assert_advice("max_connections = 1");
            let connects = rig.report().connects;
            poll_until(&mut rig, now() + AMPLE);
            assert_eq!(rig.report().connects, connects);
        }
    }
}

/// A screen polls at each of several paces, and gets each answer within its usual timeout. The device
/// is then left in peace, even by a successor.
fn assert_trial_is_harmless(make: impl Fn() -> Device) {
    for pause in [0, 20, 100, 300] {
        let device = make();
        let mut rig = Rig::new(device.address, |it| it.timeout = 1000 * MS);
        let poll = |rig: &mut Rig| {
            for _ in 0..30 {
                let asked_at = now();
                assert_eq!(rig.read(WATCHED), Fate::Answered, "{pause} ms");
                assert!(now() < asked_at + 750 * MS, "it took {:?}", now().since(asked_at));
                rig.run_for(pause * MS);
            }
        };
        poll(&mut rig);
        rig.assert_advice("max_connections = 1");
        assert!((3..=4).contains(&rig.report().connects), "{:?}", rig.report());
        let vetting = rig.device.final_vetting().expect("it has failed");
        drop(rig);
        let mut successor = Rig::new(device.address, |it| it.timeout = 1000 * MS);
        successor.device.take_vetting(vetting);
        poll(&mut successor);
        assert_eq!(successor.report().connects, 1);
    }
}

/// Bug 4040. It has one serial line, and sends each reply under the id of the newest request.
#[test]
fn a_converter_that_mixes_its_connections_up_gives_no_poll_another_s_answer() {
    for (tells_all, accept_time) in [(true, 0), (true, 10), (true, 70), (false, 0), (false, 10)] {
        assert_trial_is_harmless(|| {
            let clients = Rc::new(RefCell::new(Vec::<Stream>::new()));
            let line = Rc::new(RefCell::new(VecDeque::<(Vec<u8>, Stream)>::new()));
            let (hearers, replies) = (Rc::clone(&clients), Rc::clone(&line));
            spawn(async move {
                loop {
                    until(|| !replies.borrow().is_empty()).await;
                    sleep(45 * MS).await;
                    let (newest, asker) = replies.borrow().back().cloned().unwrap();
                    let (mut reply, _) = replies.borrow_mut().pop_front().unwrap();
                    reply[..2].copy_from_slice(&newest[..2]);
                    let hearers = if tells_all { hearers.borrow().clone() } else { vec![asker] };
                    hearers.iter().filter(|it| it.is_open()).for_each(|it| it.write(&reply));
                }
            });
            Device::on_connection(async move |mut peer| {
                sleep(accept_time * MS).await;
                clients.borrow_mut().push(peer.stream.clone());
                while let Some(request) = peer.request().await {
                    let reply = peer.frame(&request, &answer_to(&request.pdu));
                    line.borrow_mut().push_back((reply, peer.stream.clone()));
                }
            })
        });
    }
}

#[test]
fn a_device_that_serves_only_its_newest_connection_leaves_no_poll_unanswered() {
    assert_trial_is_harmless(|| {
        let newest = Cell::new(0);
        Device::on_connection(async move |mut peer| {
            newest.set(peer.number);
            while let Some(request) = peer.request().await {
                sleep(SCAN).await;
                if newest.get() == peer.number {
                    peer.answer(&request);
                }
            }
        })
    });
}

#[test]
fn a_drive_that_evicts_gets_no_trial_on_the_connection_that_commands_it() {
    for (slots, has_source_address) in [(1, true), (1, false), (2, true), (2, false)] {
        let plc = Plc::new(slots, WhenFull::Evicts, false);
        let mut rig = plc.line(has_source_address);
        rig.queue.has_writers = true;
        assert_eq!(rig.write(1), Fate::Answered);
        poll_until(&mut rig, now() + AMPLE);
        assert!(plc.has_kept_first_connection(&mut rig), "the drive stops: {slots} slots");
    }
}

/// Bug 2060.
#[test]
fn nor_does_it_after_a_trial_that_it_has_left_unanswered() {
    let plc = Plc::new(1, WhenFull::Evicts, false);
    let mut rig = plc.line(true);
    rig.queue.has_writers = true;
    assert_eq!(rig.read(WATCHED), Fate::Answered);
    plc.is_stalled.set(true);
    poll_until(&mut rig, now() + 25 * SCAN);
    assert!(rig.report().connects > 1, "there was no trial");
    plc.is_stalled.set(false);
    assert_eq!(rig.write(1), Fate::Answered);
    poll_until(&mut rig, now() + AMPLE);
    assert!(plc.has_kept_first_connection(&mut rig), "the drive stops");
}

#[test]
fn the_trial_that_a_writer_has_put_off_comes_when_it_has_left() {
    let plc = Plc::new(3, WhenFull::Evicts, false);
    let mut rig = plc.line(true);
    rig.queue.has_writers = true;
    assert_eq!(rig.write(1), Fate::Answered);
    poll_until(&mut rig, now() + 15 * SCAN);
    assert_eq!(plc.connections(), 1);
    rig.queue.has_writers = false;
    poll_until(&mut rig, now() + 15 * SCAN);
    assert_eq!(write_behind_a_poll(&mut rig), Fate::Answered);
}

#[test]
fn a_cut_off_node_s_polls_evict_nothing_from_a_device_with_two_slots() {
    let plc = Plc::new(2, WhenFull::Evicts, false);
    let mut rig = plc.line(true);
    poll_until(&mut rig, now() + AMPLE);
    assert_eq!(rig.write(1), Fate::Answered);
    let mut cut_off = plc.line(false);
    cut_off.queue.is_follower = true;
    assert_eq!(cut_off.read(WATCHED), Fate::Answered);
    let connects = rig.report().connects;
    poll_until(&mut rig, now() + 4 * SCAN);
    assert_eq!(rig.write(2), Fate::Answered);
    assert_eq!(rig.report().connects, connects, "the leader was evicted");
}

#[test]
fn an_idle_close_of_the_connection_for_writes_draws_no_advice_that_could_not_help() {
    let plc = Plc::new(4, WhenFull::Refuses, false);
    let mut rig = plc.line(true);
    poll_until(&mut rig, now() + AMPLE);
    plc.served.borrow_mut().pop_front().unwrap().hang_up();
    poll_until(&mut rig, now() + 4 * SCAN);
    assert_eq!(write_behind_a_poll(&mut rig), Fate::Answered);
    assert_eq!(rig.report().diagnosis, None);
}

#[test]
fn a_device_that_costs_no_writes_keeps_one_connection_even_through_a_hiccup() {
    let answer_time = Rc::new(Cell::new(Duration::ZERO));
    let time = answer_time.clone();
    let device = Device::on_request(async move |peer: &mut Peer, request| {
        sleep(time.get()).await;
        peer.answer(&request);
    });
    let mut rig = Rig::new(device.address, |_| {});
    for (ms, count) in [(0, 20), (100, 5), (0, 20), (35, 50)] {
        answer_time.set(ms * MS);
        assert!((0..count).all(|_| rig.read(WATCHED) == Fate::Answered));
    }
    assert_eq!(rig.report().connects, 1);
}

#[test]
fn a_hang_up_leaves_an_unwatched_device_without_a_client_and_needs_no_new_trial() {
    let plc = Plc::new(2, WhenFull::Refuses, false);
    let mut rig = plc.line(true);
    poll_until(&mut rig, now() + 45 * SCAN);
    assert_eq!(plc.connections(), 2);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::HangUp { stayed: AMPLE }));
    rig.run_for(2 * SCAN);
    assert!(plc.connections() <= 1);
    poll_until(&mut rig, now() + 4 * SCAN);
    assert_eq!(write_behind_a_poll(&mut rig), Fate::Answered);
}

/// Three screens poll without a pause for so many scans. Says how many answers they got in each.
fn crowd_for(rig: &mut Rig, scans: u32) -> f64 {
    let (end, mut answers) = (now() + scans * SCAN, 0);
    let mut open = SCREENS.map(|unit| rig.queue_poll(unit, 1));
    while now() < end {
        rig.run_for(MS);
        for (poll, unit) in open.iter_mut().zip(SCREENS) {
            if rig.has_ended(poll) {
                assert_eq!(rig.fate(poll), Fate::Answered);
                (*poll, answers) = (rig.queue_poll(unit, 1), answers + 1);
            }
        }
    }
    assert!(open.iter().all(|poll| rig.fate(poll) == Fate::Answered));
    f64::from(answers) / f64::from(scans)
}

#[test]
fn screens_that_wait_for_each_other_get_as_many_connections_as_leave_a_way_in() {
    use WhenFull::{Evicts, Ignores, Refuses};
    for (slots, when_full, has_source_address, used) in [
        (8, Evicts, false, 4),
        (4, Refuses, true, 4),
        (4, Refuses, false, 3),
        (4, Ignores, true, 3),
        (3, Refuses, true, 3),
        (4, Evicts, true, 2),
        (3, Evicts, true, 2),
    ] {
        let plc = Plc::new(slots, when_full, false);
        let mut rig = plc.line(has_source_address);
        crowd_for(&mut rig, 100);
        let (connects, case) = (rig.report().connects, (slots, when_full, has_source_address));
        let rate = crowd_for(&mut rig, 100);
        assert!(rate > 0.95 * (used - 1) as f64, "{case:?}: {rate}");
        assert_eq!((plc.connections(), rig.report().connects), (used, connects), "{case:?}");
        assert_eq!(write_behind_a_poll(&mut rig), Fate::Answered);
        assert_eq!(rig.report().diagnosis, None, "{case:?}");
        poll_until(&mut rig, now() + 60 * SCAN);
        assert_eq!(plc.connections(), 2, "a lone screen needs no more");
    }
}

#[test]
fn but_a_drive_s_connection_is_not_risked_for_them() {
    let plc = Plc::new(3, WhenFull::Evicts, false);
    let mut rig = plc.line(true);
    rig.queue.has_writers = true;
    poll_until(&mut rig, now() + 15 * SCAN);
    assert_eq!(rig.write(1), Fate::Answered);
    crowd_for(&mut rig, 100);
    assert!(plc.connections() == 2 && plc.has_kept_first_connection(&mut rig));
}

#[test]
fn a_write_that_its_station_has_sent_behind_a_poll_follows_that_at_once_if_the_device_has_passed() {
    for (slots, has_passed) in [(4, true), (1, false)] {
        let plc = Plc::new(slots, WhenFull::Refuses, false);
        let mut rig = plc.line(true);
        rig.queue.has_writers = true;
        poll_until(&mut rig, now() + 45 * SCAN);
        assert_eq!(rig.write(1), Fate::Answered);
        rig.run_for(SCAN);
        let poll = rig.queue_poll(1, 1);
        rig.run_for(MS);
        let write = rig.queue_write(1, 45 * MS);
        assert_eq!(rig.fate(&poll), Fate::Answered);
        assert_eq!(rig.fate(&write) == Fate::Answered, has_passed);
    }
}
