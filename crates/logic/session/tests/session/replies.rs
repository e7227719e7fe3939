//! Which replies a station gets.

use qgate_session::Settings;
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
fn the_first_answer_does_for_a_retry_unless_its_station_has_one_id_for_everything() {
    for (opening_id, will_do) in [(None, true), (Some(6), true), (Some(7), false)] {
        for is_read in [true, false] {
            let (mut rig, first) = retried(opening_id);
            let retry = is_read.then(|| rig.ask(&[]));
            assert_eq!(rig.answer(&first).is_empty(), !will_do);
            let retry = retry.unwrap_or_else(|| rig.ask(&[]));
            assert_eq!(rig.answer(&retry).is_empty(), will_do);
        }
    }
}

#[test]
fn a_retry_is_refused_only_once_every_try_is() {
    for opening_id in [6, 7] {
        let (mut rig, _) = retried(Some(opening_id));
        let retry = rig.ask(&[]);
        assert!(rig.end(&retry, DROPPED).is_empty());
        for is_read in [true, false] {
            let (mut rig, first) = retried(Some(opening_id));
            let retry = is_read.then(|| rig.ask(&[]));
            assert!(rig.end(&first, DROPPED).is_empty());
            let retry = retry.unwrap_or_else(|| rig.ask(&[]));
            assert_eq!(rig.end(&retry, DROPPED), mbap(7, 1, &[0x86, 10]));
        }
    }
}

#[test]
fn a_retry_s_own_answer_is_not_taken_for_the_next_request_s() {
    let (mut rig, first) = retried(None);
    let retry = rig.ask(&[]);
    assert_eq!(rig.answer(&first), command(7, 1));
    let next = rig.ask(&command(7, 2));
    assert!(rig.answer(&retry).is_empty());
    assert_eq!(rig.answer(&next), command(7, 2));
}

#[test]
fn a_dropped_retry_leaves_no_gap_that_the_next_write_would_fill() {
    let (mut rig, first) = retried(None);
    let retry = rig.ask(&[]);
    rig.end(&retry, Reply::Silence);
    assert_eq!(rig.answer(&first), command(7, 1));
    rig.exchange(&command(7, 2));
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
fn an_rtu_reply_is_not_sent_once_a_newer_request_lies_unread() {
    let (mut rig, next) = (Rig::rtu(), rtu(1, &[3, 0, 118, 0, 1]));
    let first = rig.ask(&rtu(1, &[3, 0, 117, 0, 1]));
    rig.send(&next);
    assert!(rig.answer(&first).is_empty());
    let second = rig.ask(&[]);
    assert_eq!(rig.answer(&second), next);
}

#[test]
fn the_last_answer_of_a_pipeline_that_a_pause_has_held_up_is_not_sent_in_the_first_s_place() {
    let mut rig = Rig::new(SETTINGS);
    rig.pause(150);
    let both = rig.ask_all([&command(7, 1), &command(7, 2)]);
    assert!(both.iter().all(|it| rig.answer(it).is_empty()));
    rig.wait(150);
    rig.exchange(&command(7, 3));
}

#[test]
fn a_request_that_gets_silence_takes_the_rest_of_its_pipeline_with_it() {
    for (id, unit, is_answered) in [(7, 1, false), (6, 1, true), (7, 2, true)] {
        let mut rig = Rig::new(SETTINGS);
        let [first, second] = rig.ask_all([&mbap(id, unit, &[6, 0, 0, 0, 1]), &command(7, 2)]);
        rig.end(&first, Reply::Silence);
        assert_eq!(rig.answer(&second).is_empty(), !is_answered);
    }
}

/// This is a known issue, bug 460.
#[test]
#[should_panic(expected = "the live unit's answer was kept back")]
fn a_dead_unit_s_silence_spares_the_other_units_of_its_batch() {
    let (mut rig, dead) = (Rig::new(SETTINGS), mbap(7, 9, &[6, 0, 0, 0, 1]));
    let [first, live, _] = rig.ask_all([&dead, &command(7, 2), &dead]);
    rig.end(&first, Reply::Silence);
    assert!(!rig.answer(&live).is_empty(), "the live unit's answer was kept back");
}
