//! What Modbus TCP devices in the field are reported to do.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use qgate_chain::DropReason;
use qgate_config::MatchReplies;
use qgate_device::LineState;

use super::clock::{now, sleep};
use super::device::{Device, Peer};
use super::{Rig, TIMEOUT};
use crate::requests::{PROBE, Received, answer_to};
use crate::rig::{AMPLE, Fate, MS};

#[test]
fn a_healthy_device_gets_one_connection_and_only_what_was_queued() {
    let device = Device::on_request(async |peer, request| peer.answer(&request));
    let mut rig = Rig::new(device.address, |_| {});
    rig.run_until(|rig| rig.queue.reached == Some(true));
    for unit in [0, 1, 255] {
        assert_eq!((rig.write(unit), rig.read(unit)), (Fate::Answered, Fate::Answered));
    }
    let seen: Vec<_> = device.log.all().iter().map(|it| (it.connection, it.unit)).collect();
    assert_eq!(seen, [(0, 0), (0, 0), (0, 1), (0, 1), (0, 255), (0, 255)]);
    assert_eq!(rig.report().diagnosis, None);
}

#[test]
fn a_device_that_is_deaf_at_first_needs_settle_ms() {
    let device = Device::on_connection(async |mut peer| {
        let opened = now();
        while let Some(request) = peer.request().await {
            if request.at > opened + 200 * MS {
                peer.answer(&request);
            }
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!(rig.read(1), Fate::Silence);
    rig.follow_advice("settle_ms");
    let early = rig.queue_write(1, 45 * MS);
    assert_eq!(rig.read(1), Fate::Answered);
    assert_eq!(rig.fate(&early), Fate::NotSent(DropReason::Late), "dropped, not held");
}

#[test]
fn the_time_to_settle_is_the_device_s_even_if_a_probe_is_due() {
    let device = Device::on_request(async |peer, request| {
        if request.unit != 0 {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |it| {
        (it.settle, it.idle_close, it.broadcast_unit_0) = (400 * MS, 100 * MS, true);
    });
    assert_eq!([rig.write(1), rig.write(0)], [Fate::Answered, Fate::Delivered]);
    rig.run_for(2_000 * MS);
    rig.queue_poll(1, 1);
    rig.run_for(300 * MS);
    assert!(rig.queue.is_working);
}

#[test]
fn a_new_leader_keeps_the_pause_after_its_predecessor_s_last_answer() {
    let device = Device::on_request(async |peer, request| peer.answer(&request));
    let mut rig = Rig::new(device.address, |it| it.gap = 100 * MS);
    rig.queue.is_follower = true;
    rig.run_for(TIMEOUT);
    (rig.queue.is_follower, rig.queue.has_predecessor) = (false, true);
    let (start, write) = (now(), rig.queue_write(1, TIMEOUT));
    assert_eq!(rig.fate(&write), Fate::Answered);
    assert!(device.log.receipts(&write)[0].at >= start + 100 * MS);
}

#[test]
// Open bug 355.
#[should_panic(expected = "the pause was cut short")]
fn so_it_does_if_that_answer_comes_after_the_takeover() {
    let device = Device::on_request(async |peer, request| {
        sleep(80 * MS).await;
        peer.answer(&request);
    });
    let mut old = Rig::new(device.address, |it| it.gap = 100 * MS);
    let mut new = Rig::new(device.address, |it| it.gap = 100 * MS);
    assert_eq!(old.read(1), Fate::Answered);
    old.run_for(100 * MS);
    old.queue_poll(1, 1);
    old.run_for(5 * MS);
    drop(old);
    let before = device.log.all().len();
    new.queue.has_predecessor = true;
    assert_eq!(new.write(1), Fate::Answered);
    let all = device.log.all();
    let pause = all[before].at.since(all[before - 1].at + 80 * MS);
    assert!(pause >= 100 * MS, "the pause was cut short to {pause:?}");
}

#[test]
fn a_device_that_needs_a_pause_needs_gap_ms() {
    let device = Device::on_connection(async |mut peer| {
        let mut ready_at = Default::default();
        while let Some(request) = peer.request().await {
            if request.at >= ready_at {
                ready_at = now() + 200 * MS;
                peer.answer(&request);
            }
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!((rig.read(1), rig.read(1)), (Fate::Answered, Fate::Silence));
    rig.follow_advice("gap_ms");
    assert_eq!((rig.read(1), rig.read(1)), (Fate::Answered, Fate::Silence));
    rig.follow_advice("gap_ms");
    assert_eq!((rig.read(1), rig.read(1)), (Fate::Answered, Fate::Answered));

    let mut rig = Rig::new(device.address, |it| (it.gap, it.max_in_flight) = (200 * MS, 4));
    for poll in [rig.queue_poll(1, 1), rig.queue_poll(1, 1), rig.queue_poll(1, 1)] {
        assert_eq!(rig.fate(&poll), Fate::Answered);
    }
}

#[test]
fn an_idle_close_is_mended_ahead_of_demand_and_keep_alive_prevents_it() {
    let device = Device::on_connection(async |mut peer| {
        peer.patience = 400 * MS;
        peer.behave().await;
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.run_until(|rig| rig.report().connects == 2);
    assert_eq!(rig.write(1), Fate::Answered);
    rig.follow_advice("idle_close_ms");
    rig.run_for(1000 * MS);
    assert_eq!((rig.report().connects, rig.report().diagnosis), (2, None));
    assert_eq!(device.log.all().len(), 1, "the advice feeds no watchdog");

    let mut rig = Rig::new(device.address, |it| it.settle = 100 * MS);
    rig.run_until(|rig| rig.report().connects == 2);
    rig.assert_advice("unless it has a watchdog");
    rig.follow_advice("keep_alive_ms");
    rig.run_for(1000 * MS);
    assert_eq!((rig.report().connects, rig.report().diagnosis), (3, None));

    let mut rig =
        Rig::new(device.address, |it| (it.keep_alive, it.probe_unit) = (50 * MS, Some(9)));
    rig.run_for(1000 * MS);
    assert_eq!(rig.report().connects, 1);
    assert!(device.log.all().iter().filter(|it| it.unit == 9 && it.pdu == PROBE).count() > 2);
}

#[test]
fn a_late_answer_is_discarded_and_the_write_is_not_sent_again() {
    let device = Device::on_connection(async |mut peer| {
        let (first, second) = (peer.request().await.unwrap(), peer.request().await.unwrap());
        peer.answer(&first);
        peer.answer(&second);
        peer.behave().await;
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.forgets_holds = true;
    assert_eq!((rig.write(1), rig.write(1)), (Fate::Delivered, Fate::Answered));
    rig.assert_advice("timeout_ms = ");
    let report = rig.report();
    assert_eq!((report.connects, report.timeouts, report.bad_answers), (1, 1, 1));
    assert_eq!(device.log.all().len(), 2);
}

#[test]
fn a_device_that_answers_with_the_next_id_needs_match_replies() {
    let device = Device::on_request(async |peer, request| {
        peer.answer(&Received { transaction: request.transaction.wrapping_add(1), ..request });
    });
    let mut rig = Rig::new(device.address, |it| it.max_in_flight = 2);
    let (first, second) = (rig.queue_poll(1, 1), rig.queue_poll(1, 1));
    assert_eq!((rig.fate(&first), rig.fate(&second)), (Fate::Silence, Fate::Silence));
    rig.follow_advice("match_replies");
    assert_eq!((rig.write(1), rig.read(1)), (Fate::Answered, Fate::Answered));
}

#[test]
fn a_device_that_takes_only_id_0_needs_fixed_transaction_and_reconnects_after_a_timeout() {
    let device = Device::on_request(async |peer, request| {
        if request.unit == 2 {
            sleep(TIMEOUT + 100 * MS).await;
        }
        if request.transaction == 0 {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!(rig.read(1), Fate::Silence);
    rig.follow_advice("fixed_transaction");
    let fates = [rig.write(1), rig.read(2), rig.read(1)];
    assert_eq!(fates, [Fate::Answered, Fate::Silence, Fate::Answered]);
    assert_eq!(rig.report().connects, 4, "the probe of unit 2 times out too");
}

#[test]
fn a_device_that_takes_one_frame_a_segment_gets_them_singly_by_default() {
    let device = Device::on_request(async |peer, request| {
        peer.unread.clear();
        peer.answer(&request);
    });
    for (max_in_flight, second_fate) in [(1, Fate::Answered), (2, Fate::Delivered)] {
        let mut rig = Rig::new(device.address, |it| it.max_in_flight = max_in_flight);
        let (first, second) = (rig.queue_write(1, AMPLE), rig.queue_write(1, AMPLE));
        assert_eq!((rig.fate(&first), rig.fate(&second)), (Fate::Answered, second_fate));
        if max_in_flight > 1 {
            rig.follow_advice("max_in_flight");
            let (first, second) = (rig.queue_write(1, AMPLE), rig.queue_write(1, AMPLE));
            assert_eq!((rig.fate(&first), rig.fate(&second)), (Fate::Answered, Fate::Answered));
        }
    }
}

#[test]
fn pipelined_answers_may_come_in_any_order() {
    let device = Device::on_connection(async |mut peer| {
        let mut requests = Vec::new();
        for _ in 0..16 {
            requests.push(peer.request().await.unwrap());
        }
        requests.iter().rev().for_each(|request| peer.answer(request));
        peer.behave().await;
    });
    let mut rig = Rig::new(device.address, |it| it.max_in_flight = 16);
    let polls: Vec<_> = (0..40).map(|_| rig.queue_poll(1, 125)).collect();
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
    assert!(device.log.all().iter().map(|it| &it.pdu).eq(polls.iter().map(|poll| &poll.pdu)));
}

#[test]
fn an_answer_may_come_in_pieces_or_with_padding_or_under_another_unit() {
    let device = Device::on_request(async |peer, request| {
        let frame =
            peer.frame(&Received { unit: 255, ..request.clone() }, &answer_to(&request.pdu));
        if request.unit == 2 {
            return peer.send(&[&frame[..], &[0xff; 3]].concat());
        }
        for byte in frame {
            peer.send(&[byte]);
            sleep(MS).await;
        }
    });
    let mut rig = Rig::new(device.address, |it| it.timeout = AMPLE);
    assert!([1, 2, 2, 1].into_iter().all(|unit| rig.read(unit) == Fate::Answered));
    assert_eq!(rig.report().connects, 1);
}

#[test]
fn an_answer_that_stops_halfway_costs_its_connection_and_nothing_more() {
    let device = Device::on_request(async |peer, request| match peer.number {
        0 => peer.send(&peer.frame(&request, &answer_to(&request.pdu))[..9]),
        _ => peer.answer(&request),
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!((rig.read(1), rig.read(1)), (Fate::Silence, Fate::Answered));
    rig.assert_advice("middle of an answer");
}

#[test]
fn a_cut_answer_is_not_completed_with_the_bytes_of_the_next() {
    let device = Device::on_connection(async |mut peer| {
        let requests = [peer.request().await.unwrap(), peer.request().await.unwrap()];
        let frames = requests.map(|request| peer.frame(&request, &answer_to(&request.pdu)));
        peer.send(&[&frames[0][..12], &frames[1]].concat());
        peer.behave().await;
    });
    let mut rig = Rig::new(device.address, |it| it.max_in_flight = 2);
    let (first, second) = (rig.queue_poll(1, 8), rig.queue_poll(1, 8));
    assert_eq!((rig.fate(&first), rig.fate(&second)), (Fate::Silence, Fate::Silence));
}

#[test]
fn a_broadcast_is_sent_once_and_its_silence_is_no_fault() {
    let device = Device::on_request(async |peer, request| {
        if request.unit != 0 {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.forgets_holds = true;
    assert_eq!(rig.write(0), Fate::Delivered);
    rig.assert_advice("broadcast_unit_0");

    let mut rig = Rig::new(device.address, |it| (it.broadcast_unit_0, it.timeout) = (true, AMPLE));
    rig.queue.forgets_holds = true;
    let fates = [rig.write(0), rig.write(1), rig.write(0), rig.read(0), rig.read(1)];
    use Fate::{Answered, Delivered, Silence};
    assert_eq!(fates, [Delivered, Answered, Delivered, Silence, Answered]);
    let report = rig.report();
    assert_eq!((report.connects, report.timeouts, report.diagnosis), (1, 0, None));
    assert_eq!(device.log.all().len(), 1 + 4);
}

#[test]
fn a_late_answer_that_comes_on_the_next_connection_is_known_by_its_id() {
    let owed = RefCell::new(Vec::new());
    let gateway = Device::on_request(async move |peer, request| {
        let mut owed = owed.borrow_mut();
        owed.push(request);
        if peer.number > 0 {
            owed.drain(..).for_each(|request| peer.answer(&request));
        }
    });
    let mut rig = Rig::new(gateway.address, |_| {});
    assert_eq!([1, 1, 1].map(|unit| rig.read(unit)), [const { Fate::Silence }; 3]);
    assert_eq!([rig.read(1), rig.write(1)], [Fate::Answered, Fate::Answered]);
}

#[test]
fn a_device_that_closes_after_each_answer_loses_no_write_that_comes_after_the_close() {
    let device = Device::on_request(async |peer, request| {
        peer.answer(&request);
        peer.stream.hang_up();
    });
    let mut rig = Rig::new(device.address, |_| {});
    for round in 1..=5 {
        rig.run_until(|rig| rig.report().connects >= round);
        assert_eq!(rig.write(1), Fate::Answered);
    }
}

#[test]
fn a_dead_unit_is_backed_off_from_while_its_neighbours_work_and_is_tried_again() {
    for (gateway_replies, follows_advice) in [(false, false), (false, true), (true, false)] {
        let is_revived = Rc::new(Cell::new(false));
        let revived = is_revived.clone();
        let device = Device::on_request(async move |peer, request| {
            if request.unit == 1 || revived.get() {
                peer.answer(&request);
            } else if gateway_replies {
                sleep(TIMEOUT / 2).await;
                peer.answer_with(&request, &[request.pdu[0] | 0x80, 0x0b]);
            }
        });
        let mut rig = Rig::new(device.address, |_| {});
        for _ in 0..20 {
            assert_ne!(rig.read(2), Fate::Answered);
            assert_eq!(rig.write(1), Fate::Answered);
        }
        assert_eq!(device.log.all().iter().filter(|it| it.unit == 2).count(), 2);
        let write = rig.queue_write(2, AMPLE);
        assert_ne!(rig.fate(&write), Fate::Answered);
        assert_eq!(device.log.receipts(&write).len(), 1, "missed polls cost no write");
        assert_eq!(rig.write(2), Fate::NotSent(DropReason::ControllerDown));
        rig.assert_advice("unit 2");
        is_revived.set(true);
        if follows_advice {
            rig.follow_advice("back_off_dead_units");
        } else {
            rig.run_for(8 * TIMEOUT);
        }
        assert_eq!((rig.write(2), rig.read(2)), (Fate::Answered, Fate::Answered));
    }
}

#[test]
fn wide_registers_vendor_codes_and_exceptions_pass_unchanged() {
    let exchanges: [(&[u8], &[u8]); 4] = [
        (&[3, 27, 89, 0, 1], &[3, 4, 1, 2, 3, 4]),
        (&[16, 27, 89, 0, 1, 4, 1, 2, 3, 4], &[16, 27, 89, 0, 1, 0]),
        (&[90, 0, 2], &[90, 0, 254, 9, 9]),
        (&[65], &[193, 6]),
    ];
    let device = Device::on_request(async move |peer, request| {
        peer.answer_with(&request, exchanges.iter().find(|it| it.0 == request.pdu).unwrap().1);
    });
    for matching in [MatchReplies::Id, MatchReplies::Order] {
        let mut rig = Rig::new(device.address, |it| it.match_replies = matching);
        for (request, answer) in exchanges {
            assert_eq!(rig.write_pdu(request), Fate::AnsweredWith(answer.to_vec()));
        }
    }
}

#[test]
fn a_hung_connection_is_replaced_after_three_silent_requests() {
    let device = Device::on_request(async |peer, request| {
        if peer.number > 0 {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    let fates = [(); 4].map(|()| rig.read(1));
    assert_eq!(fates, [Fate::Silence, Fate::Silence, Fate::Silence, Fate::Answered]);
}

#[test]
fn a_device_that_serves_one_request_a_connection_costs_one_write_and_with_the_advice_none() {
    for closes_after in [Duration::ZERO, 2 * MS, 20 * MS, AMPLE] {
        let device = Device::on_connection(async move |mut peer| {
            peer.request().await.inspect(|request| peer.answer(request));
            sleep(closes_after).await;
        });
        let mut rig = Rig::new(device.address, |_| {});
        let lost = (0..30).filter(|_| rig.write(1) != Fate::Answered).count();
        assert!(lost <= if closes_after == AMPLE { 3 } else { 1 }, "{closes_after:?}: {lost} lost");
        while rig.report().diagnosis.is_none_or(|it| !it.contains("reuse_connections")) {
            assert_eq!(rig.write(1), Fate::Answered);
            rig.run_for(50 * MS);
        }
        rig.follow_advice("reuse_connections");
        assert!((0..30).all(|_| rig.write(1) == Fate::Answered && rig.read(1) == Fate::Answered));
        assert_eq!(rig.report().diagnosis, None);
    }
}

#[test]
fn one_early_close_does_not_cost_a_connection_a_request_for_long() {
    let device = Device::on_request(async |peer, request| {
        peer.answer(&request);
        if peer.number == 0 {
            peer.stream.hang_up();
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!(rig.read(1), Fate::Answered);
    rig.run_for(1500 * MS);
    assert!((0..50).all(|_| rig.write(1) == Fate::Answered));
    assert!(rig.report().connects < 10, "{:?}", rig.report());
}

#[test]
fn an_idle_connection_is_released_and_the_next_request_opens_another() {
    let device = Device::refusing_a_second_client();
    let mut rig = Rig::new(device.address, |it| it.idle_close = 100 * MS);
    for round in 1..=2 {
        assert_eq!((rig.write(1), rig.report().connects), (Fate::Answered, round));
        rig.run_for(300 * MS);
        assert_eq!(Rig::new(device.address, |_| {}).read(1), Fate::Answered);
        assert_eq!(rig.report().state, LineState::Up);
        rig.run_for(100 * MS);
    }
}

#[test]
fn a_hung_device_is_reported_as_silent() {
    let device = Device::on_request(async |peer, request| {
        if request.unit == 1 {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!((rig.read(2), rig.read(2)), (Fate::Silence, Fate::Silence));
    assert!(rig.report().silent_for >= Some(2 * TIMEOUT));
    assert_eq!((rig.read(1), rig.report().silent_for), (Fate::Answered, None));
}

#[test]
fn a_device_that_babbles_is_cut_off_and_diagnosed() {
    let device = Device::on_connection(async |peer| {
        if peer.number == 0 {
            peer.send(&b"220 this is not Modbus\r\n".repeat(100_000));
        }
        peer.behave().await;
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.run_until(|rig| rig.report().connects == 2);
    rig.assert_advice("protocol");
    assert_eq!(rig.write(1), Fate::Answered);
    assert_eq!(rig.report().state, LineState::Up);
}

#[test]
fn a_proven_device_that_hangs_and_comes_back_is_given_no_settings() {
    for answers_late in [false, true] {
        let wakes_at = std::rc::Rc::new(std::cell::Cell::new(now()));
        let shared = wakes_at.clone();
        let device = Device::on_request(async move |peer, request| {
            if answers_late || now() >= shared.get() {
                sleep(shared.get().since(now())).await;
                peer.answer(&request);
            }
        });
        let mut rig = Rig::new(device.address, |_| {});
        assert!((0..30).all(|_| rig.read(1) == Fate::Answered));
        wakes_at.set(now() + 8000 * MS);
        assert_eq!(rig.write(1), Fate::Delivered);
        while rig.read(1) != Fate::Answered {
            rig.assert_advice("it stopped answering");
        }
        let diagnosis = rig.report().diagnosis.unwrap();
        assert!(now() >= wakes_at.get() && !diagnosis.contains(" = "), "{diagnosis}");
    }
}

#[test]
fn a_device_that_hangs_up_on_every_request_counts_as_silent() {
    let device = Device::on_connection(async |mut peer| drop(peer.request().await));
    let mut rig = Rig::new(device.address, |_| {});
    for _ in 0..10 {
        rig.run_for(TIMEOUT);
        assert_eq!(rig.read(1), Fate::Silence);
    }
    assert!(rig.report().silent_for > Some(TIMEOUT), "{:?}", rig.report());
}

#[test]
fn nor_does_it_count_as_up_on_a_follower_that_has_only_connected() {
    let device = Device::on_connection(async |mut peer| drop(peer.request().await));
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.is_follower = true;
    rig.run_until(|rig| rig.queue.reached == Some(true));
    assert_eq!(rig.report().state, qgate_device::LineState::Idle);
}

/// Bug 1381.
#[test]
fn a_new_leader_does_not_count_a_device_that_will_hang_up_as_up() {
    let device = Device::on_connection(async |mut peer| {
        drop(peer.request().await);
        sleep(TIMEOUT / 2).await;
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue_poll(1, 1);
    rig.run_for(TIMEOUT / 4);
    assert!(rig.report().is_untried, "it counts as up without an answer");

    let device = Device::on_connection(Peer::behave);
    let mut rig = Rig::new(device.address, |_| {});
    for _ in 0..2 {
        assert_eq!((rig.read(1), rig.report().is_untried), (Fate::Answered, false));
        for is_wanted in [false, true] {
            rig.run_for(MS);
            rig.queue.wanted = is_wanted;
            rig.drive();
        }
        rig.run_for(MS);
        assert!(rig.report().is_untried, "an answer under an earlier lead counts");
    }
}
