//! What a connection's transaction ids show.

use qgate_chain::IdStyle::{self, Changing, Counting, Opening, Reused, Rtu};
use qgate_types::Reply;

use crate::rig::{Rig, SETTINGS, command, poll, rtu};

fn styles<const N: usize>(ids: [u16; N]) -> [IdStyle; N] {
    let mut rig = Rig::new(SETTINGS);
    ids.map(|id| {
        let style = rig.exchange(&command(id, 0)).arrived.style;
        assert_eq!(rig.session.lacks_ids(), !style.has_ids());
        style
    })
}

#[test]
fn a_connection_lacks_ids_until_it_has_changed_its_id() {
    assert_eq!(styles([1, 1, 1]), [Opening; 3]);
    assert_eq!(styles([0, 1, 2]), [Opening, Changing, Changing]);
    assert_eq!(styles([900, 17, 5]), [Opening, Changing, Changing]);
    let mut rig = Rig::rtu();
    assert!(rig.ask(&rtu(1, &[6, 0, 1, 0, 1])).arrived.style == Rtu && rig.session.lacks_ids());
}

#[test]
fn a_station_with_an_id_for_each_message_is_told_from_one_that_counts() {
    assert_eq!(styles([1, 2, 3, 1, 2, 3]), [Opening, Changing, Changing, Opening, Reused, Reused]);
    assert_eq!(styles([1, 1, 2, 3]), [Opening, Opening, Reused, Changing]);
}

#[test]
fn only_256_steps_of_one_make_a_count() {
    for (period, step, last) in [
        (16, 1, Reused),
        (17, 1, Changing),
        (256, 1, Changing),
        (9999, 2, Changing),
        (9999, 1, Counting),
    ] {
        let styles = styles::<1000>(std::array::from_fn(|it| it as u16 % period * step));
        assert_eq!((styles[999], styles.contains(&Counting)), (last, last == Counting));
    }
}

#[test]
fn a_retry_shows_nothing_new_of_a_station_s_ids() {
    for (opening_id, lacks_ids) in [(6, false), (7, true)] {
        let mut rig = Rig::new(SETTINGS);
        rig.exchange(&command(opening_id, 0));
        for frame in [command(7, 1), command(7, 1), command(8, 2)] {
            rig.wait(150);
            rig.ask(&frame);
            assert_eq!(rig.session.lacks_ids(), lacks_ids);
        }
    }
}

#[test]
fn no_retry_in_a_pipeline_ends_a_count() {
    for ending in [None, Some(Reply::Silence), Some(Reply::Answer([6][..].into()))] {
        let mut rig = Rig::new(SETTINGS);
        (1..300).for_each(|id| _ = rig.exchange(&command(id, 0)));
        let window = Vec::from_iter((300..310).map(|id| rig.ask(&command(id, 1))));
        ending.into_iter().for_each(|it| _ = rig.end(&window[2], it));
        rig.wait(250);
        let styles = [302, 310].map(|id| rig.ask(&command(id, 1)).arrived.style);
        assert_eq!(styles, [Counting; 2]);
    }
}

#[test]
fn after_a_long_count_a_resend_gets_its_answer_again_unless_that_was_a_rejection() {
    for (last, answer, is_resend) in
        [(300, &[6, 0, 0, 0, 1][..], true), (300, &[0x86, 6], false), (20, &[6, 0, 0, 0, 1], false)]
    {
        let mut rig = Rig::new(SETTINGS);
        (1..last).for_each(|id| _ = rig.exchange(&command(id, 0)));
        let first = rig.ask(&command(last, 1));
        let given = rig.end(&first, Reply::Answer(answer.into()));
        rig.wait(500);
        let barred = rig.ask(&command(last, 1)).arrived.barred;
        assert_eq!(barred, is_resend.then_some(qgate_chain::DropReason::Replayed));
        assert_eq!(rig.flush(), if is_resend { given } else { Vec::new() });
    }
}

/// Bugs 503, 1306 and 1807. Nothing shows whether its station has read that refusal.
#[test]
fn a_write_under_the_id_of_a_refusal_does_not_run() {
    for (last, next, is_barred) in [(1, 1, true), (300, 300, true), (300, 301, false)] {
        let mut rig = Rig::new(qgate_station::Settings { tells_of_drops: true, ..SETTINGS });
        (1..last).for_each(|id| _ = rig.exchange(&command(id, 0)));
        let first = rig.ask(&command(last, 1));
        assert!(!rig.end(&first, crate::rig::DROPPED).is_empty());
        rig.wait(500);
        assert_eq!(rig.ask(&command(next, 1)).arrived.barred.is_some(), is_barred);
    }
}

/// Bug 1315.
#[test]
fn a_broadcast_between_two_tries_costs_the_second_nothing() {
    let mut rig = Rig::new(qgate_station::Settings { broadcasts: true, ..SETTINGS });
    let missed = rig.ask(&poll(0, 1));
    rig.end(&missed, Reply::Ignored);
    rig.wait(500);
    let broadcast = rig.ask(&crate::rig::mbap(0, 0, &[6, 0, 0, 0, 2]));
    let retry = rig.ask(&poll(0, 1));
    rig.end(&broadcast, Reply::Silence);
    assert_eq!(rig.answer(&retry), poll(0, 1));
}

#[test]
fn a_resend_that_ran_after_a_rejection_is_not_run_again() {
    let mut rig = Rig::new(SETTINGS);
    (1..300).for_each(|id| _ = rig.exchange(&command(id, 0)));
    let first = rig.ask(&command(300, 1));
    rig.end(&first, Reply::Answer([0x86, 6][..].into()));
    assert_eq!(rig.exchange(&command(300, 1)).arrived.barred, None);
    assert!(rig.ask(&command(300, 1)).arrived.barred.is_some());
    assert_eq!(rig.flush(), command(300, 1));
}

/// Bug 4037. modbus-serial counts from 1 to 255, and on from 0.
#[test]
fn a_counter_of_one_byte_keeps_its_ids_as_it_comes_round_and_never_passes_for_a_long_one() {
    let mut rig = Rig::new(SETTINGS);
    for count in 1..800 {
        let request = rig.ask(&command(count % 256, (count / 256) as u8));
        let style = if count == 1 { IdStyle::Opening } else { IdStyle::Changing };
        assert_eq!((request.arrived.style, request.arrived.barred), (style, None), "{count}");
        match count {
            256 => _ = rig.end(&request, Reply::Silence),
            _ => _ = rig.answer(&request),
        }
    }
}

/// Bug 4031.
#[test]
fn a_udp_station_s_new_session_goes_on_with_its_count_if_its_first_id_is_the_next() {
    let mut old = Rig::new(SETTINGS);
    (1..40).for_each(|id| _ = old.exchange(&poll(id, 1)));
    for (id, style) in [(40, IdStyle::Changing), (7, IdStyle::Opening)] {
        let mut new = Rig::new(SETTINGS);
        new.wire.is_udp = true;
        new.session.resume_count(old.session.id_count().unwrap());
        assert_eq!(new.ask(&command(id, 1)).arrived.style, style);
        assert_eq!(new.session.id_count().is_some(), id == 40);
    }
}
