//! Which replies a station gets.

use qgate_chain::DropReason;
use qgate_modbus::Exception;
use qgate_station::{Settings, Taken};
use qgate_types::Reply;

use crate::rig::{DROPPED, Rig, SETTINGS, Seen, command, mbap, poll, rtu};

/// A connection that has had a write under `opening_id`, and then one under id 7, whose second try
/// lies unread.
fn retried(opening_id: Option<u16>) -> (Rig, Seen) {
    let mut rig = Rig::new(Settings { tells_of_drops: true, ..SETTINGS });
    opening_id.into_iter().for_each(|id| _ = rig.exchange(&command(id, 0)));
    let first = rig.ask(&command(7, 1));
    rig.wait(150);
    rig.send(&command(7, 1));
    (rig, first)
}

#[test]
fn the_first_answer_does_for_a_retry_that_has_an_id_of_its_own() {
    for is_read in [true, false] {
        let (mut rig, first) = retried(Some(6));
        let retry = is_read.then(|| rig.ask(&[]));
        assert_eq!(rig.answer(&first), command(7, 1));
        let retry = retry.unwrap_or_else(|| rig.ask(&[]));
        assert!(rig.answer(&retry).is_empty());
    }
}

/// Bug 1313. It may be a new command, which that answer would confirm.
#[test]
fn without_one_an_equal_frame_neither_runs_nor_gets_the_answer_to_an_open_write() {
    for opening_id in [None, Some(7)] {
        for is_read in [true, false] {
            let (mut rig, first) = retried(opening_id);
            let again = is_read.then(|| rig.ask(&[]));
            assert!(rig.answer(&first).is_empty());
            let again = again.unwrap_or_else(|| rig.ask(&[]));
            assert_eq!(again.arrived.barred, Some(DropReason::IdInUse));
            assert!(rig.end(&again, DROPPED).is_empty() && rig.session.is_broken());
        }
    }
}

#[test]
fn a_retry_is_refused_only_once_every_try_is() {
    let (mut rig, _) = retried(Some(6));
    let retry = rig.ask(&[]);
    assert!(rig.end(&retry, DROPPED).is_empty());
    for is_read in [true, false] {
        let (mut rig, first) = retried(Some(6));
        let retry = is_read.then(|| rig.ask(&[]));
        assert!(rig.end(&first, DROPPED).is_empty());
        let retry = retry.unwrap_or_else(|| rig.ask(&[]));
        assert_eq!(rig.end(&retry, DROPPED), mbap(7, 1, &[0x86, 10]));
    }
}

/// It may be a pipeline's second frame that the network held up, and so be due a reply of its own.
#[test]
fn a_retry_of_an_open_poll_gets_one_reply_and_its_id_is_not_used_again() {
    for (next_id, barred) in [(7, Some(DropReason::IdInUse)), (8, None)] {
        for is_lost in [true, false] {
            let mut rig = Rig::new(SETTINGS);
            let [first, retry] = [0, 150].map(|ms| (rig.wait(ms), rig.ask(&poll(7, 1))).1);
            assert!(!is_lost || rig.end(&retry, Reply::Silence).is_empty());
            assert_eq!(rig.answer(&first), poll(7, 1));
            let next = rig.ask(&command(next_id, 2));
            assert!(is_lost || rig.answer(&retry).is_empty());
            assert_eq!(next.arrived.barred, barred);
            assert_eq!(rig.answer(&next).is_empty(), barred.is_some());
        }
    }
}

/// Bugs 1313 and 403. Its station may send on a timer, and take the next reply for the missing one.
#[test]
fn a_request_that_the_gate_loses_sees_a_timeout_and_spends_an_id_that_is_not_its_own() {
    for (lost, ending) in [(command(7, 1), DROPPED), (poll(7, 1), Reply::Silence)] {
        for (opening_id, is_spent) in [(7, true), (6, false)] {
            for next in [command(7, 1), command(7, 2), poll(7, 1), poll(7, 2)] {
                let mut rig = Rig::new(SETTINGS);
                rig.exchange(&poll(opening_id, 0));
                let lost = rig.ask(&lost);
                assert!(rig.end(&lost, ending.clone()).is_empty() && !rig.session.is_broken());
                rig.wait(5_000);
                assert_eq!(rig.ask(&next).arrived.barred, is_spent.then_some(DropReason::IdInUse));
            }
        }
    }
}

#[test]
fn a_poll_that_its_controller_ignores_spends_none() {
    let mut rig = Rig::new(SETTINGS);
    for next in [poll(7, 1), poll(7, 2), command(7, 1)] {
        let ignored = rig.ask(&poll(7, 1));
        rig.end(&ignored, Reply::Ignored);
        rig.wait(500);
        rig.exchange(&next);
    }
}

#[test]
fn an_rtu_station_keeps_its_connection_when_it_resends_a_write() {
    for is_open in [true, false] {
        let (mut rig, write) = (Rig::rtu(), rtu(1, &[6, 0, 0, 0, 1]));
        let first = rig.ask(&write);
        assert!(is_open || rig.end(&first, Reply::Silence).is_empty());
        rig.wait(500);
        let resend = rig.ask(&write);
        assert!(!is_open || rig.answer(&first).is_empty());
        assert_eq!(rig.answer(&resend), write);
    }
}

#[test]
fn a_pipeline_that_shows_itself_after_a_missing_reply_gets_no_reply_to_take_for_that() {
    for is_retried in [true, false] {
        let mut rig = Rig::new(SETTINGS);
        let ignored = rig.ask(&poll(7, 1));
        rig.end(&ignored, Reply::Ignored);
        rig.wait(500);
        if is_retried {
            rig.exchange(&poll(7, 1));
        }
        let [first, second] = rig.ask_all([&command(7, 2), &command(7, 3)]);
        assert_eq!(second.arrived.barred, Some(DropReason::IdInUse));
        assert!(rig.end(&second, DROPPED).is_empty());
        assert!(rig.answer(&first).is_empty() && rig.session.is_broken());
    }
}

/// Bug 3001. The retry was a pipeline's next poll, whose station awaits a reply to each.
#[test]
fn nor_does_one_that_shows_itself_while_a_retry_is_open() {
    let mut rig = Rig::new(SETTINGS);
    let ignored = rig.ask(&poll(7, 1));
    rig.end(&ignored, Reply::Ignored);
    rig.wait(200);
    let [retry, next] = rig.ask_all([&poll(7, 1), &poll(7, 2)]);
    assert_eq!(rig.answer(&retry), poll(7, 1));
    assert!(rig.answer(&next).is_empty() && rig.session.is_finished());
}

#[test]
fn a_reply_is_not_sent_once_a_late_repeat_of_its_id_lies_unread() {
    for (next_ids, is_sent) in [(&[7][..], false), (&[8], true), (&[8, 7], false)] {
        let mut rig = Rig::new(SETTINGS);
        let first = rig.ask(&poll(7, 117));
        rig.wait(150);
        next_ids.iter().for_each(|&id| rig.send(&poll(id, 118)));
        assert_eq!(rig.answer(&first).is_empty(), !is_sent);
    }
}

#[test]
fn nor_is_it_once_any_piece_of_such_a_request_has_come() {
    for (next_id, len, is_sent) in [(7, 1, false), (7, 2, false), (8, 2, true), (263, 1, true)] {
        let mut rig = Rig::new(SETTINGS);
        let first = rig.ask(&poll(7, 117));
        rig.wait(150);
        rig.send(&poll(next_id, 118)[..len]);
        assert_eq!(rig.answer(&first).is_empty(), !is_sent, "{len} bytes under id {next_id}");
    }
}

#[test]
fn an_rtu_reply_is_not_sent_once_a_newer_request_lies_unread() {
    let (mut rig, next) = (Rig::rtu(), rtu(1, &[3, 0, 118, 0, 1]));
    let first = rig.ask(&rtu(1, &[3, 0, 117, 0, 1]));
    rig.send(&next);
    assert!(rig.answer(&first).is_empty());
    let second = rig.ask(&[]);
    assert_eq!(rig.answer(&second), next);
}

#[test]
fn a_retry_in_a_pipeline_is_answered() {
    for is_dropped_first in [true, false] {
        let mut rig = Rig::new(SETTINGS);
        rig.exchange(&poll(1, 0));
        let mut firsts = Vec::from_iter((2..100).map(|id| rig.ask(&command(id, 1))));
        if is_dropped_first {
            firsts.drain(..).for_each(|it| _ = rig.end(&it, DROPPED));
        }
        rig.wait(250);
        let retries = Vec::from_iter((2..100).map(|id| (id, rig.ask(&command(id, 1)))));
        firsts.iter().for_each(|it| _ = rig.end(it, DROPPED));
        retries.iter().for_each(|(id, it)| assert_eq!(rig.answer(it), command(*id, 1)));
    }
}

#[test]
fn a_retry_that_lay_unread_as_its_answer_left_is_not_run() {
    let (mut rig, first) = retried(Some(6));
    assert_eq!(rig.answer(&first), command(7, 1));
    assert_eq!(rig.ask(&[]).arrived.barred, Some(DropReason::Duplicate));
    rig.exchange(&command(8, 1));
}

#[test]
fn under_one_id_a_reply_waits_for_those_ahead_of_it() {
    for (ending, pdu) in [(DROPPED, &[0x86, 10][..]), (Reply::Answer([6][..].into()), &[6])] {
        let mut rig = Rig::new(Settings { tells_of_drops: true, ..SETTINGS });
        let [first, second, write, other] =
            rig.ask_all([&poll(0, 1), &poll(0, 2), &command(0, 3), &poll(1, 4)]);
        assert!(rig.end(&write, ending).is_empty());
        assert_eq!(rig.answer(&other), poll(1, 4));
        assert_eq!(rig.answer(&first), poll(0, 1));
        assert_eq!(rig.answer(&second), [poll(0, 2), mbap(0, 1, pdu)].concat());
    }
}

#[test]
fn a_refusal_at_the_door_keeps_its_place_and_the_connection() {
    let mut rig = Rig::new(Settings { tells_of_drops: true, ..SETTINGS });
    let first = rig.ask(&poll(0, 1));
    rig.send(&command(0, 2));
    rig.read_with(|_| Taken::Refused(Some(Exception::GATEWAY_NO_PATH)));
    assert!(rig.flush().is_empty());
    assert_eq!(rig.answer(&first), [poll(0, 1), mbap(0, 1, &[0x86, 10])].concat());
    rig.exchange(&command(0, 3));
}

#[test]
fn a_missing_reply_ends_its_pipeline_once_those_ahead_have_left() {
    for unit in [1, 9] {
        let mut rig = Rig::new(SETTINGS);
        let [ahead, dead, behind] =
            rig.ask_all([&poll(7, 1), &mbap(7, unit, &[3, 0, 2, 0, 1]), &command(7, 3)]);
        assert!(rig.answer(&behind).is_empty() && rig.end(&dead, Reply::Silence).is_empty());
        let verdicts = rig.deliveries();
        assert_eq!(verdicts, [(behind.arrived.header.number, qgate_types::Delivery::Undelivered)]);
        let barred = rig.ask(&command(7, 4));
        assert_eq!(barred.arrived.barred, Some(DropReason::IdInUse));
        assert!(rig.end(&barred, DROPPED).is_empty());
        assert!(!rig.session.is_finished());
        assert_eq!(rig.answer(&ahead), poll(7, 1));
        assert!(rig.session.is_finished());
    }
}

#[test]
fn a_broken_pipeline_is_closed_only_once_no_retry_can_pass_its_writes() {
    let mut rig = Rig::new(SETTINGS);
    let [lost, write] = rig.ask_all([&poll(7, 1), &command(7, 2)]);
    assert!(rig.end(&lost, Reply::Silence).is_empty() && !rig.session.is_finished());
    assert!(rig.answer(&write).is_empty() && rig.session.is_finished());
}

#[test]
fn a_retry_under_a_new_id_is_not_refused_while_its_first_try_is_open() {
    let mut rig = Rig::new(Settings { tells_of_drops: true, ..SETTINGS });
    let [first, retry, other] = rig.ask_all([&command(1, 1), &command(2, 1), &command(3, 2)]);
    assert!(rig.end(&retry, DROPPED).is_empty());
    assert_eq!(rig.end(&other, DROPPED), mbap(3, 1, &[0x86, 10]));
    assert_eq!(rig.answer(&first), command(1, 1));
}

/// A first try that TCP has kept comes just before its retry.
#[test]
fn a_refusal_is_kept_back_while_an_equal_frame_is_open_behind_it_under_its_id() {
    let mut rig = Rig::new(Settings { tells_of_drops: true, ..SETTINGS });
    let [first, _] = rig.ask_all([&command(1, 1), &command(1, 1)]);
    assert!(rig.end(&first, DROPPED).is_empty());
}

#[test]
fn equal_writes_that_cannot_be_dated_end_the_connection() {
    let mut rig = Rig::new(SETTINGS);
    rig.pause(150);
    let [first, second] = rig.ask_all([&command(7, 1), &command(7, 1)]);
    assert_eq!(second.arrived.barred, Some(DropReason::IdInUse));
    assert!(rig.answer(&first).is_empty() && rig.session.is_broken());
}

/// Bug 1305.
#[test]
fn so_do_those_that_a_loss_may_have_brought_together() {
    for has_reordered in [true, false] {
        let mut rig = Rig::new(SETTINGS);
        rig.wire.state.reordered = has_reordered.into();
        let [_, second] = rig.ask_all([&command(7, 1), &command(7, 1)]);
        assert_eq!(second.arrived.barred.is_some(), has_reordered);
    }
}

#[test]
fn a_write_right_behind_a_request_that_got_silence_is_not_run() {
    let mut rig = Rig::new(SETTINGS);
    rig.send(&[poll(0, 1), command(0, 2)].concat());
    let seen = rig.read_with(|_| Taken::Refused(None));
    assert_eq!(seen[1].arrived.barred, Some(DropReason::IdInUse));
    assert!(rig.session.is_finished());
}

#[test]
fn another_request_under_an_id_that_may_have_been_given_up_ends_the_connection() {
    for is_hidden_by_a_pause in [true, false] {
        let mut rig = Rig::new(SETTINGS);
        let [first, second] = if is_hidden_by_a_pause {
            rig.pause(150);
            rig.ask_all([&command(7, 1), &command(7, 2)])
        } else {
            [1, 2].map(|value| (rig.wait(150), rig.ask(&command(7, value))).1)
        };
        assert_eq!(second.arrived.barred, Some(DropReason::IdInUse));
        assert!(rig.end(&second, DROPPED).is_empty());
        assert!(rig.answer(&first).is_empty() && rig.session.is_finished());
    }
}

#[test]
fn a_slow_pipeline_goes_on_for_as_long_as_each_request_takes_an_answered_one_s_place() {
    let mut rig = Rig::new(SETTINGS);
    let mut open = Vec::from(rig.ask_all([&poll(0, 0), &poll(0, 1)]));
    for register in 0..12 {
        rig.wait(250);
        assert_eq!(rig.answer(&open.remove(0)), poll(0, register));
        rig.wait(150);
        open.push(rig.ask(&poll(0, register + 2)));
    }
    rig.wait(150);
    assert!(rig.ask(&poll(0, 99)).arrived.barred.is_some());
}

#[test]
fn a_broadcast_leaves_no_gap() {
    let mut rig = Rig::new(Settings { broadcasts: true, ..SETTINGS });
    for _ in 0..2 {
        let [broadcast, next] = rig.ask_all([&mbap(0, 0, &[6, 0, 0, 0, 1]), &poll(0, 1)]);
        rig.end(&broadcast, Reply::Silence);
        assert_eq!(rig.answer(&next), poll(0, 1));
    }
}

#[test]
fn a_broadcast_s_id_is_a_reused_one_when_it_comes_again() {
    let mut rig = Rig::new(Settings { broadcasts: true, ..SETTINGS });
    rig.exchange(&poll(1, 1));
    let styles = [(); 2].map(|()| rig.ask(&mbap(2, 0, &[6, 0, 0, 0, 1])).arrived.style);
    assert_eq!(styles.map(|it| it.has_ids()), [true, false]);
}

#[test]
fn no_read_of_unit_0_is_a_broadcast() {
    let mut rig = Rig::new(Settings { broadcasts: true, ..SETTINGS });
    for pdu in [&[3, 0, 0, 0, 1][..], &[43, 14, 1, 0], &[17]] {
        let read = rig.ask(&mbap(0, 0, pdu));
        assert_eq!(rig.answer(&read), mbap(0, 0, pdu));
    }
}

#[test]
fn a_second_answer_leaves_unless_a_later_request_has_its_id() {
    for (next_id, is_read) in [(7, true), (7, false), (8, true), (8, false)] {
        let mut rig = Rig::new(SETTINGS);
        let first = rig.exchange(&command(7, 1));
        rig.send(&poll(next_id, 1));
        assert!(!is_read || rig.read().len() == 1);
        rig.session.handle_late_reply(first.arrived.header, &first.pdu);
        assert_eq!(rig.flush() == command(7, 1), next_id != 7);
    }
}

#[test]
fn an_id_that_is_used_again_after_its_reply_loses_nothing_to_a_pause() {
    let mut rig = Rig::new(SETTINGS);
    let [first, other] = rig.ask_all([&command(1, 1), &command(2, 2)]);
    assert_eq!(rig.answer(&first), command(1, 1));
    rig.pause(200);
    let [again, _] = rig.ask_all([&command(1, 3), &command(3, 4)]);
    assert_eq!((again.arrived.barred, rig.answer(&again)), (None, command(1, 3)));
    assert_eq!(rig.answer(&other), command(2, 2));
}

#[test]
fn a_pipeline_that_has_had_all_its_replies_has_no_places_left() {
    let mut rig = Rig::new(SETTINGS);
    rig.ask_all([&poll(0, 1), &poll(0, 2), &poll(0, 3)]).iter().for_each(|it| _ = rig.answer(it));
    let given_up = rig.ask(&poll(0, 4));
    rig.wait(200);
    assert_eq!(rig.ask(&command(0, 5)).arrived.barred, Some(DropReason::IdInUse));
    assert!(rig.answer(&given_up).is_empty());
}

/// Bug 4032. The station has 500 ms, and answers the question after its reply at once.
#[test]
fn a_connection_without_ids_is_reset_before_tcp_can_deliver_a_reply_too_late() {
    for (has_ids, arrives_ms, reset_ms) in
        [(false, 600, Some(450)), (false, 401, None), (true, 600, None)]
    {
        let mut rig = Rig::new(SETTINGS);
        (rig.session.station.timeout, rig.wire.position) = (None, Some(Default::default()));
        (0..3).for_each(|id| _ = rig.exchange(&poll(id * u16::from(has_ids), 1)));
        let write = rig.ask(&command(3 * u16::from(has_ids), 1));
        rig.wait(330);
        rig.wire.is_cut = true;
        rig.end_by(&write, Reply::Answer(write.pdu[..].into()), write.arrived.late_at.at);
        let len = rig.flush().len() as u64;
        let found = (331..1000).find(|&ms| {
            rig.wait(1);
            rig.wire.state.bytes_acknowledged += len * u64::from(ms == arrives_ms);
            rig.session.has_lost_reply(rig.wire.now, &mut rig.wire)
        });
        assert_eq!(found, reset_ms, "{has_ids} {arrives_ms}");
    }
}

/// Bug 4397.
#[test]
fn a_station_that_owes_many_answers_gets_no_extra_probes() {
    let mut rig = Rig::new(SETTINGS);
    (rig.wire.position, rig.wire.is_cut) = (Some(Default::default()), true);
    for id in 1..100 {
        rig.exchange(&command(id, 1));
        rig.session.hurry();
        rig.session.chase(&mut rig.wire, false);
    }
    assert_eq!(rig.wire.probes, 20);
}

/// Bug 4037.
#[test]
fn a_close_is_suspect_only_after_a_loss_since_the_last_proof() {
    let mut rig = Rig::new(SETTINGS);
    (rig.wire.position, rig.wire.state.reordered) = (Some(Default::default()), 1);
    rig.wait(200);
    for _ in 0..2 {
        rig.session.prove(rig.wire.now, &mut rig.wire).unwrap();
        rig.wire.state.bare_segments = rig.wire.probes;
        rig.wait(1);
    }
    rig.session.handle_readable(crate::rig::both_clocks(rig.wire.now), true);
    assert!(!rig.session.was_left_behind(&mut rig.wire));
    rig.wire.state.reordered = 2;
    assert!(rig.session.was_left_behind(&mut rig.wire));
}
