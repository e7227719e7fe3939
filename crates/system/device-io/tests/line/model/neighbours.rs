//! One station's bad poll, or one dead unit, costs the others no more than it does by cable.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use qgate_cell::Timing;
use qgate_chain::DropReason;
use qgate_device::{Clock, Quorum};

use super::clock::{now, sleep};
use super::device::Device;
use super::{Rig, TIMEOUT};
use crate::rig::{AMPLE, Dispatch, Fate, MS, Order};

#[derive(Clone, Copy, Debug)]
enum Reaction {
    Closes,
    Resets,
    Garbles,
}

fn bad_poll() -> Order {
    Order { unit: 1, pdu: vec![3, 0xff, 0, 0, 1] }
}

fn choking(reaction: Reaction, is_mended: Rc<Cell<bool>>) -> Device {
    Device::on_request(async move |peer, request| match reaction {
        _ if request.pdu != bad_poll().pdu || is_mended.get() => peer.answer(&request),
        Reaction::Closes => peer.stream.close(),
        Reaction::Resets => peer.stream.reset(),
        Reaction::Garbles => peer.send(b"no such register\r\n"),
    })
}

fn ask_bad_poll(rig: &mut Rig) -> Fate {
    rig.queue.forget();
    rig.queue.waiting.push_back(Dispatch::Poll(bad_poll()));
    rig.fate(&bad_poll())
}

#[test]
fn a_poll_that_ends_the_connection_is_held_back_until_the_device_takes_it() {
    for reaction in [Reaction::Closes, Reaction::Resets, Reaction::Garbles] {
        for (settle, max_in_flight) in [(0, 1), (0, 8), (300, 1)] {
            let is_mended = Rc::new(Cell::new(false));
            let device = choking(reaction, is_mended.clone());
            let mut rig = Rig::new(device.address, |it| {
                (it.settle, it.max_in_flight) = (settle * MS, max_in_flight);
            });
            for _ in 0..40 {
                assert_eq!(rig.write(1), Fate::Answered);
                assert_eq!(ask_bad_poll(&mut rig), Fate::Silence);
                assert_eq!(rig.read(1), Fate::Answered);
                rig.run_for(400 * MS);
            }
            assert_eq!(device.log.receipts(&bad_poll()).len(), 2, "{reaction:?}, {settle}");
            rig.assert_advice("holding 65280");
            is_mended.set(true);
            rig.run_for(Duration::from_secs(32));
            assert_eq!(ask_bad_poll(&mut rig), Fate::Answered);
        }
    }
}

#[test]
fn so_it_is_if_it_leaves_no_other_request_the_time_to_be_answered() {
    let device = choking(Reaction::Closes, Rc::default());
    let mut rig = Rig::new(device.address, |it| it.settle = 300 * MS);
    assert_eq!(rig.write(1), Fate::Answered);
    (0..10).for_each(|_| assert_eq!(ask_bad_poll(&mut rig), Fate::Silence));
    assert_eq!(device.log.receipts(&bad_poll()).len(), 3);
}

#[test]
fn no_write_follows_such_a_poll_into_the_device() {
    let device = choking(Reaction::Closes, Rc::default());
    let mut rig = Rig::new(device.address, |it| it.max_in_flight = 8);
    (0..3).for_each(|_| assert_eq!(rig.write(1), Fate::Answered));
    rig.run_for(TIMEOUT);
    assert_eq!(ask_bad_poll(&mut rig), Fate::Silence);
    (0..3).for_each(|_| assert_eq!(rig.write(1), Fate::Answered));
    rig.queue.forget();
    rig.queue.waiting.push_back(Dispatch::Poll(bad_poll()));
    rig.drive();
    assert_eq!(rig.write(1), Fate::Answered);
}

#[test]
fn a_device_that_fails_every_request_for_a_while_gets_no_poll_blamed() {
    let is_mended = Rc::new(Cell::new(false));
    let mended = is_mended.clone();
    let device = Device::on_request(async move |peer, request| match mended.get() {
        true => peer.answer(&request),
        false => peer.stream.close(),
    });
    let mut rig = Rig::new(device.address, |_| {});
    (0..5).for_each(|_| assert_eq!(ask_bad_poll(&mut rig), Fate::Silence));
    is_mended.set(true);
    assert_eq!(rig.write(1), Fate::Answered);
    assert_eq!(ask_bad_poll(&mut rig), Fate::Answered);
}

#[test]
fn a_skipped_unit_s_polls_get_exception_11_only_from_a_gateway_that_has_given_it() {
    let exception = Fate::AnsweredWith(vec![0x83, 11]);
    for (wait, expected) in [
        (Some(TIMEOUT / 2), &exception),
        (Some(TIMEOUT + 50 * MS), &exception),
        (None, &Fate::Silence),
    ] {
        let device = Device::on_request(async move |peer, request| match wait {
            _ if request.unit == 1 => peer.answer(&request),
            Some(wait) => {
                sleep(wait).await;
                peer.answer_with(&request, &[request.pdu[0] | 0x80, 11]);
            }
            None => {}
        });
        let mut rig = Rig::new(device.address, |_| {});
        for _ in 0..2 {
            rig.read(2);
            assert_eq!(rig.read(1), Fate::Answered);
        }
        let asked = device.log.all().len();
        assert_eq!((&rig.read(2), device.log.all().len()), (expected, asked));
        rig.write(2);
        assert_eq!(rig.write(2), Fate::NotSent(DropReason::ControllerDown));
    }
}

#[test]
fn a_dead_unit_is_tried_between_the_writes_and_is_found_when_it_is_back() {
    let is_back = Rc::new(Cell::new(false));
    let back = is_back.clone();
    let device = Device::on_request(async move |peer, request| {
        if request.unit == 1 || back.get() {
            return peer.answer(&request);
        }
        sleep(300 * MS).await;
        peer.answer_with(&request, &[request.pdu[0] | 0x80, 11]);
    });
    let mut rig = Rig::new(device.address, |_| {});
    let round = |rig: &mut Rig| {
        // The screen asks at the worst moment.
        let poll = rig.queue_poll(2, 1);
        rig.run_for(10 * MS);
        let writes = [(); 3].map(|()| {
            let write = rig.queue_write(1, 45 * MS);
            let fate = rig.fate(&write);
            rig.run_for(20 * MS);
            fate
        });
        rig.run_for(500 * MS);
        (rig.fate(&poll), writes)
    };
    for _ in 0..2 {
        round(&mut rig);
        assert_eq!(rig.write(1), Fate::Answered);
    }
    let spared = (Fate::AnsweredWith(vec![0x83, 11]), [const { Fate::Answered }; 3]);
    (0..60).for_each(|_| assert_eq!(round(&mut rig), spared));
    assert!(device.log.all().iter().filter(|it| it.unit == 2).count() > 4);
    is_back.set(true);
    assert!((0..20).any(|_| round(&mut rig).0 == Fate::Answered));
}

/// A gateway that gives exception 11 for what `is_ignored`, after 300 ms.
fn gateway(is_ignored: impl Fn(u8, &[u8]) -> bool + 'static) -> Device {
    Device::on_request(async move |peer, request| {
        if !is_ignored(request.unit, &request.pdu) {
            return peer.answer(&request);
        }
        sleep(300 * MS).await;
        peer.answer_with(&request, &[request.pdu[0] | 0x80, 11]);
    })
}

/// Reads the register that begins this block.
fn ask(rig: &mut Rig, unit: u8, block: u8) -> Fate {
    let poll = Order { unit, pdu: vec![3, block, 0, 0, 1] };
    rig.queue.forget();
    rig.queue.waiting.push_back(Dispatch::Poll(poll.clone()));
    rig.fate(&poll)
}

/// Bug 4043. The unit lacks all blocks from 100 on.
#[test]
fn polls_that_a_live_unit_ignores_cost_its_other_polls_nothing() {
    for (lacking, sound_from) in [(1, 0), (1, 10), (3, 0), (3, 10)] {
        let device = gateway(|_, pdu| pdu[1] >= 100);
        let mut rig = Rig::new(device.address, |it| it.gateway = true);
        assert_eq!(ask(&mut rig, 2, 1), Fate::Answered);
        let mut is_served = lacking == 1 || sound_from == 0;
        for round in 0..200 {
            // A unit that has failed several polls and answered none may be dead, until its next try.
            if round >= sound_from && round % 5 == 0 {
                let is_answered = ask(&mut rig, 1, 1) == Fate::Answered;
                assert!(is_answered || !is_served && round < 60, "{lacking}, round {round}");
                is_served |= is_answered;
            }
            for block in 100..100 + lacking {
                assert_eq!(ask(&mut rig, 1, block), Fate::AnsweredWith(vec![0x83, 11]));
                assert_eq!(ask(&mut rig, 2, 1), Fate::Answered);
            }
            rig.run_for(300 * MS);
        }
        let tries = device.log.all().iter().filter(|it| it.pdu[1] == 100).count();
        assert!(tries < 25, "{lacking}: the line was held {tries} times");
    }
}

#[test]
fn a_unit_that_stops_answering_its_usual_polls_is_skipped_until_it_is_back() {
    let is_dead = Rc::new(Cell::new(false));
    let dead = is_dead.clone();
    let device = gateway(move |unit, pdu| unit == 1 && (dead.get() || pdu[1] == 100));
    let mut rig = Rig::new(device.address, |it| it.gateway = true);
    let mut round = || {
        rig.run_for(300 * MS);
        [100, 1, 2, 3].map(|it| (ask(&mut rig, 2, 1), ask(&mut rig, 1, it)).1 == Fate::Answered)
    };
    assert_eq!(round(), [false, true, true, true]);
    is_dead.set(true);
    let before = device.log.all().len();
    assert!((0..100).all(|_| round() == [false; 4]));
    assert!(device.log.all()[before..].iter().filter(|it| it.unit == 1).count() < 12);
    is_dead.set(false);
    assert!((0..40).any(|_| round() == [false, true, true, true]));
}

/// Bug 4381. The unit had blocks 1 and 2, is away for some rounds, and then has only one block.
#[test]
fn a_unit_that_is_back_with_other_registers_is_served_though_its_old_polls_go_on() {
    for (away, sound, asked_from) in [(0, 3, 20), (100, 3, 20), (100, 3, 0), (100, 2, 0)] {
        let blocks = Rc::new(Cell::new([1, 2]));
        let has = blocks.clone();
        let device = gateway(move |unit, pdu| unit == 1 && !has.get().contains(&pdu[1]));
        let mut rig = Rig::new(device.address, |it| it.gateway = true);
        for round in 0..300 {
            if round >= 5 {
                blocks.set([if round < 5 + away { 99 } else { sound }; 2]);
            }
            rig.run_for(300 * MS);
            for block in (1..=sound).filter(|&it| it < sound || round >= asked_from) {
                assert_eq!(ask(&mut rig, 2, 1), Fate::Answered);
                let is_answered = ask(&mut rig, 1, block) == Fate::Answered;
                assert!(is_answered || block != sound || round < 250, "{away}, {sound}, {round}");
            }
        }
    }
}

/// Bug 4381.
#[test]
fn reads_of_ever_new_registers_take_only_every_second_try_of_a_unit() {
    let is_dead = Rc::new(Cell::new(false));
    let dead = is_dead.clone();
    let device = gateway(move |unit, pdu| unit == 1 && (dead.get() || pdu[1] > 1));
    let mut rig = Rig::new(device.address, |it| it.gateway = true);
    for round in 0..250 {
        is_dead.set((5..100).contains(&round));
        rig.run_for(300 * MS);
        assert_eq!(ask(&mut rig, 2, 1), Fate::Answered);
        ask(&mut rig, 1, 2 + round);
        assert!(ask(&mut rig, 1, 1) == Fate::Answered || round < 170, "round {round}");
    }
}

/// Bug 4385.
#[test]
fn reads_of_ever_new_registers_that_fail_are_skipped_and_shut_out_no_usual_poll() {
    let device = gateway(|unit, pdu| unit == 1 && pdu[1] > 1);
    let mut rig = Rig::new(device.address, |it| it.gateway = true);
    assert_eq!([ask(&mut rig, 2, 1), ask(&mut rig, 1, 1)], [Fate::Answered, Fate::Answered]);
    for block in 2..100 {
        ask(&mut rig, 1, block);
        assert_eq!(rig.write(2), Fate::Answered);
        rig.run_for(100 * MS);
    }
    let tries = device.log.all().iter().filter(|it| it.unit == 1 && it.pdu[1] > 1).count();
    assert!(tries < 10, "the line was held {tries} times");
    assert_eq!(ask(&mut rig, 1, 1), Fate::Answered);
}

/// Bug 4261.
#[test]
fn one_lost_frame_shuts_no_live_unit_out_though_it_has_cost_a_write() {
    for loses_write in [true, false] {
        let loses = Rc::new(Cell::new(false));
        let noise = loses.clone();
        let mut rig = Rig::new(gateway(move |_, _| noise.take()).address, |it| it.gateway = true);
        assert_eq!([rig.write(1), rig.write(2)], [Fate::Answered, Fate::Answered]);
        loses.set(true);
        let lost = if loses_write { rig.queue_write(1, AMPLE) } else { rig.queue_poll(1, 1) };
        rig.run_for(10 * MS);
        rig.queue_write(2, 45 * MS);
        rig.run_for(50 * MS);
        let quorum = Quorum { committed: u64::MAX, links: &[], timing: Timing::new(AMPLE) };
        assert!(rig.device.pop_expired_write(Clock::at(now()), quorum).is_some());
        assert_ne!(rig.fate(&lost), Fate::Answered);
        assert_eq!([rig.read(1), rig.write(1)], [Fate::Answered, Fate::Answered]);
    }
}

const UNROUTED: u8 = 9;

/// It gives exception 11 for any unit but the first after twice the line's timeout, or nothing.
fn patient_gateway(gives_exception: bool) -> Device {
    Device::on_request(async move |peer, request| {
        if request.unit == 1 {
            peer.answer(&request);
        } else if gives_exception {
            sleep(if request.unit == UNROUTED { MS } else { 2 * TIMEOUT + 20 * MS }).await;
            peer.answer_with(&request, &[request.pdu[0] | 0x80, 11]);
        }
    })
}

/// Bugs 3160 and 4262.
#[test]
fn no_write_lies_in_a_gateway_that_waits_longer_for_a_dead_unit_than_the_line_would() {
    for (is_declared, delay) in [true, false].into_iter().flat_map(|it| [(it, 380), (it, 500)]) {
        let device = patient_gateway(true);
        let mut rig = Rig::new(device.address, |it| it.gateway = is_declared);
        if !is_declared {
            assert_eq!([rig.read(3), rig.read(3)], [Fate::Silence, Fate::Silence]);
            rig.run_for(4 * TIMEOUT);
        }
        assert_eq!(rig.write(1), Fate::Answered);
        assert_eq!(rig.read(UNROUTED), Fate::AnsweredWith(vec![0x83, 11]));
        let poll = rig.queue_poll(2, 1);
        rig.run_for(delay * MS);
        let write = rig.queue_write(1, 45 * MS);
        assert!(matches!(rig.fate(&write), Fate::NotSent(_)), "it ran late");
        assert_eq!(rig.fate(&poll), Fate::AnsweredWith(vec![0x83, 11]));
    }
}

#[test]
fn a_gateway_that_gives_no_exception_is_waited_for_only_once() {
    let device = patient_gateway(false);
    let mut rig = Rig::new(device.address, |it| it.gateway = true);
    for (unit, timeouts) in [(2, 3), (3, 1), (4, 1)] {
        let start = now();
        assert_eq!([rig.read(unit), rig.read(1)], [Fate::Silence, Fate::Answered]);
        assert!(now() < start + timeouts * TIMEOUT + 10 * MS);
    }
}

#[test]
fn a_dead_unit_that_has_cost_a_write_gets_no_second_try_at_once() {
    for (is_written, tries) in [(true, 1), (false, 2)] {
        let device = patient_gateway(true);
        let mut rig = Rig::new(device.address, |it| it.gateway = true);
        assert_eq!(rig.write(1), Fate::Answered);
        let poll = rig.queue_poll(2, 1);
        rig.run_for(10 * MS);
        if is_written {
            rig.queue_write(1, 45 * MS);
            rig.run_for(50 * MS);
            // A cell sweeps it up so.
            let quorum = Quorum { committed: u64::MAX, links: &[], timing: Timing::new(AMPLE) };
            assert!(rig.device.pop_expired_write(Clock::at(now()), quorum).is_some());
        }
        assert_eq!(
            [rig.fate(&poll), rig.read(2)],
            [(); 2].map(|()| Fate::AnsweredWith(vec![0x83, 11]))
        );
        assert_eq!(device.log.all().iter().filter(|it| it.unit == 2).count(), tries);
    }
}

#[test]
// Open bug 3161.
#[should_panic(expected = "a write was lost")]
fn a_write_outlasts_the_try_of_a_dead_unit() {
    let device = patient_gateway(true);
    let mut rig = Rig::new(device.address, |it| it.gateway = true);
    rig.queue_poll(2, 1);
    rig.run_for(10 * MS);
    let write = rig.queue_write(1, 225 * MS);
    assert!(rig.fate(&write) == Fate::Answered, "a write was lost");
}
