//! What a session says of each write's answer.

use qgate_session::Settings;
use qgate_session::Taken;
use qgate_types::Delivery::{self, Closed, Delivered, Undelivered};
use qgate_types::{Due, Instant, Reply};

use crate::moves::handed_over;
use crate::rig::{DROPPED, MS, Rig, SETTINGS, Seen, both_clocks, command, mbap, poll};

fn verdicts(rig: &mut Rig) -> Vec<Delivery> {
    rig.session.deliveries().map(|it| it.1).collect()
}

fn sweep(rig: &mut Rig) -> Vec<Delivery> {
    rig.session.sweep(rig.wire.now, &mut rig.wire).unwrap();
    verdicts(rig)
}

fn hang_up(rig: &mut Rig) {
    rig.wire.state.is_established = false;
    rig.session.handle_readable(both_clocks(rig.wire.now), true);
    rig.read();
}

fn reset(rig: &mut Rig) {
    rig.session.handle_reset(false);
    hang_up(rig);
}

fn cut_off() -> Rig {
    let mut rig = Rig::new(SETTINGS);
    rig.wire.is_cut = true;
    rig
}

#[test]
fn one_look_at_the_socket_judges_many_writes_and_polls_need_none() {
    let mut rig = Rig::new(SETTINGS);
    (0..20).for_each(|id| _ = rig.exchange(&poll(id, 1)));
    assert_eq!((sweep(&mut rig), rig.wire.looks), (vec![], 0));
    (20..40).for_each(|id| _ = rig.exchange(&command(id.into(), id)));
    assert_eq!((sweep(&mut rig), rig.wire.looks), (vec![Delivered; 20], 1));
}

#[test]
fn a_write_s_verdict_goes_ahead_of_its_repeat_under_any_id() {
    for id in [1, 2] {
        let mut rig = Rig::new(SETTINGS);
        let first = rig.exchange(&command(1, 1));
        assert_eq!(rig.ask(&command(id, 1)).deliveries, [(first.arrived.ticket, Delivered)]);
    }
}

#[test]
fn further_requests_prove_nothing_while_the_answers_are_lost() {
    let mut rig = cut_off();
    assert!((1..4).all(|id| rig.exchange(&command(id, 1)).deliveries.is_empty()));
    assert_eq!(sweep(&mut rig), []);
    rig.wait(300);
    assert_eq!(sweep(&mut rig), [Undelivered; 3]);
}

#[test]
fn a_late_look_goes_by_when_the_answer_was_taken() {
    for (repeats, taken_after_ms, delivery) in
        [(0, 900, Delivered), (1, 220, Delivered), (2, 650, Undelivered)]
    {
        let mut rig = Rig::new(SETTINGS);
        rig.exchange(&command(1, 1));
        rig.pause(1000);
        (rig.wire.state.repeats, rig.wire.state.since_acknowledged) =
            (repeats, (1000 - taken_after_ms) * MS);
        assert_eq!(sweep(&mut rig), [delivery]);
    }
}

#[test]
fn a_write_that_gets_no_answer_is_not_delivered() {
    let mut rig = Rig::new(SETTINGS);
    let [dropped, behind] = rig.ask_all([&command(0, 1), &command(0, 2)]);
    rig.end(&dropped, DROPPED);
    rig.answer(&behind);
    assert_eq!(verdicts(&mut rig), [Undelivered; 2]);
}

#[test]
fn only_a_reset_settles_a_write_and_only_if_it_promptly_follows_the_opening_or_the_answer() {
    for (ms, delivery) in [(99, Closed), (100, Undelivered)] {
        for (is_answered, is_reset) in [(true, true), (true, false), (false, true), (false, false)]
        {
            let mut rig = cut_off();
            let write = rig.ask(&command(1, 1));
            if is_answered {
                rig.wait(700);
                rig.answer(&write);
            }
            rig.wait(ms);
            if is_reset {
                rig.session.handle_reset(false);
            }
            hang_up(&mut rig);
            rig.session.close(&mut rig.wire);
            assert_eq!(verdicts(&mut rig), [if is_reset { delivery } else { Undelivered }]);
        }
    }
}

#[test]
fn a_close_that_came_before_a_slow_answer_does_not_settle_it() {
    let mut rig = cut_off();
    let write = rig.ask(&command(1, 1));
    rig.wait(500);
    hang_up(&mut rig);
    rig.answer(&write);
    rig.session.close(&mut rig.wire);
    assert_eq!(verdicts(&mut rig), [Undelivered]);
}

#[test]
fn a_close_that_the_node_has_yet_to_read_does_not_settle_a_slow_answer_either() {
    let mut rig = cut_off();
    let write = rig.ask(&command(1, 1));
    rig.pause(500);
    rig.wire.state.is_established = false;
    rig.answer(&write);
    hang_up(&mut rig);
    rig.session.close(&mut rig.wire);
    assert_eq!(verdicts(&mut rig), [Undelivered]);
}

#[test]
fn a_hurried_answer_awaits_its_acknowledgement_unless_the_station_is_on_this_machine() {
    for is_local in [true, false] {
        let mut rig = cut_off();
        rig.exchange(&command(1, 1));
        rig.session.hurry();
        assert_eq!(rig.session.chase(&mut rig.wire, is_local), !is_local);
        rig.wire.state.bytes_acknowledged = 12;
        assert!(!rig.session.chase(&mut rig.wire, is_local));
        assert_eq!(verdicts(&mut rig), [Delivered]);
    }
}

#[test]
fn a_pipeline_s_close_settles_no_young_write_if_an_older_request_may_have_timed_out() {
    for (ms, is_dropped, delivery) in
        [(50, true, Closed), (130, true, Undelivered), (130, false, Undelivered)]
    {
        let mut rig = Rig::new(SETTINGS);
        let oldest = rig.ask(&poll(1, 1));
        if is_dropped {
            rig.end(&oldest, DROPPED);
        }
        rig.wait(ms);
        rig.ask(&command(2, 1));
        reset(&mut rig);
        rig.session.close(&mut rig.wire);
        assert_eq!(verdicts(&mut rig), [delivery]);
    }
}

#[test]
fn nor_does_it_after_a_handover_or_if_that_write_s_answer_draws_a_reset() {
    for is_handed_over in [true, false] {
        let mut rig = Rig::new(SETTINGS);
        let oldest = rig.ask(&poll(1, 1));
        rig.end(&oldest, Reply::Silence);
        (2..40).for_each(|id| _ = rig.exchange(&poll(id, 1)));
        rig.wait(130);
        let mut rig = if is_handed_over { handed_over(rig) } else { rig };
        let write = rig.ask(&command(40, 1));
        if !is_handed_over {
            rig.wire.is_cut = true;
            rig.answer(&write);
            rig.session.handle_reset(false);
        }
        hang_up(&mut rig);
        rig.session.close(&mut rig.wire);
        assert_eq!(verdicts(&mut rig), [Undelivered]);
    }
}

/// The engine can't tell, since the pause may come after it has given the answer.
#[test]
fn nor_does_a_reset_if_a_pause_held_the_answer_up_past_a_timeout() {
    for (pause, delivery) in [(90, Closed), (110, Undelivered)] {
        let mut rig = Rig::new(SETTINGS);
        let write = rig.ask(&command(1, 1));
        let answer = Reply::Answer(write.pdu[..].into());
        rig.session.handle_reply(rig.due(), write.arrived.ticket, answer);
        rig.pause(pause);
        rig.wire.is_cut = true;
        rig.flush();
        rig.session.handle_reset(false);
        hang_up(&mut rig);
        rig.session.close(&mut rig.wire);
        assert_eq!(verdicts(&mut rig), [delivery]);
    }
}

#[test]
fn nor_does_it_if_the_older_request_s_answer_was_still_on_its_way() {
    for (is_cut, delivery) in [(false, Closed), (true, Undelivered)] {
        let mut rig = Rig::new(SETTINGS);
        let oldest = rig.ask(&poll(1, 1));
        rig.wait(130);
        rig.wire.is_cut = is_cut;
        rig.answer(&oldest);
        rig.wire.is_cut = true;
        rig.exchange(&command(2, 1));
        reset(&mut rig);
        rig.session.close(&mut rig.wire);
        assert_eq!(verdicts(&mut rig), [delivery]);
    }
}

#[test]
fn a_broadcast_that_is_still_open_counts_as_a_wait() {
    let mut rig = Rig::new(Settings { broadcasts: true, ..SETTINGS });
    rig.ask(&mbap(1, 0, &[6, 0, 0, 0, 1]));
    rig.wait(130);
    rig.ask(&poll(2, 1));
    hang_up(&mut rig);
    assert_eq!(verdicts(&mut rig), []);
}

#[test]
fn a_reset_right_behind_a_burst_settles_all_of_it() {
    let mut rig = Rig::new(SETTINGS);
    rig.ask_all([&command(1, 1), &poll(2, 1), &command(3, 2)]);
    hang_up(&mut rig);
    assert_eq!(verdicts(&mut rig), [], "it may have half closed");
    reset(&mut rig);
    rig.session.close(&mut rig.wire);
    assert_eq!(verdicts(&mut rig), [Closed; 2]);
}

#[test]
fn a_pause_before_the_session_gets_an_answer_counts_against_it() {
    for has_ids in [true, false] {
        let mut rig = Rig::new(SETTINGS);
        let (ticket, due) = (rig.ask(&command(1, 1)).arrived.ticket, rig.due());
        rig.pause(300);
        let late_at = if has_ids { Instant::NEVER } else { due.overdue_at };
        rig.session.handle_reply(Due { late_at, ..due }, ticket, Reply::Answer([6][..].into()));
        assert_eq!((!rig.flush().is_empty(), sweep(&mut rig)), (has_ids, vec![Undelivered]));
    }
}

#[test]
fn a_half_closed_connection_stays_for_the_verdict_on_its_last_answer() {
    let mut rig = Rig::new(SETTINGS);
    let write = rig.ask(&command(1, 1));
    rig.wait(150);
    hang_up(&mut rig);
    rig.session.end_input();
    rig.answer(&write);
    assert!(!rig.session.is_finished());
    assert_eq!((sweep(&mut rig), rig.session.is_finished()), (vec![Delivered], true));
}

/// Bug 1316.
#[test]
fn a_timeout_that_the_station_has_sat_out_spoils_a_later_reset_only_at_a_run_once_address() {
    for (runs_once, delivery) in [(false, Closed), (true, Undelivered)] {
        let mut rig = Rig::new(SETTINGS);
        let missed = rig.ask(&poll(1, 1));
        rig.end(&missed, Reply::Silence);
        rig.wait(500);
        let write = rig.ask(&command(2, 1));
        rig.wire.is_cut = true;
        answer(&mut rig, &write, runs_once);
        reset(&mut rig);
        rig.session.close(&mut rig.wire);
        assert_eq!(verdicts(&mut rig), [delivery]);
    }
}

#[test]
fn a_verdict_outlives_the_requests_that_a_close_leaves_unread() {
    let mut rig = Rig::new(SETTINGS);
    rig.exchange(&command(1, 1));
    rig.session.sweep(rig.wire.now, &mut rig.wire).unwrap();
    rig.send(&poll(2, 1));
    rig.session.drain(both_clocks(rig.wire.now), &mut rig.wire, &mut Default::default(), |_| {});
    assert_eq!(verdicts(&mut rig), [Delivered]);
}

#[test]
fn a_connection_that_the_node_ends_stays_for_the_verdict_on_its_last_answer() {
    let mut rig = Rig::new(SETTINGS);
    rig.exchange(&command(1, 1));
    rig.session.end_input();
    assert!(!rig.session.is_finished());
    assert_eq!((sweep(&mut rig), rig.session.is_finished()), (vec![Delivered], true));
}

/// Bug 1302.
#[test]
fn over_udp_only_a_prompt_next_request_settles_a_write_that_runs_once() {
    for (runs_once, ms, delivery) in
        [(true, 299, Delivered), (true, 300, Undelivered), (false, 300, Delivered)]
    {
        let mut rig = Rig::new(SETTINGS);
        rig.wire.is_udp = true;
        rig.exchange(&poll(0, 1));
        let write = rig.ask(&command(1, 1));
        answer(&mut rig, &write, runs_once);
        rig.wait(ms);
        rig.exchange(&poll(2, 1));
        assert_eq!(rig.ask(&command(3, 1)).deliveries, [(write.arrived.ticket, delivery)]);
    }
}

/// Bug 1801.
#[test]
fn and_only_if_the_request_before_it_shows_that_no_cut_has_kept_it() {
    for (before, delivery) in
        [(Some(399), Delivered), (Some(400), Undelivered), (None, Undelivered)]
    {
        let mut rig = Rig::new(SETTINGS);
        rig.wire.is_udp = true;
        if let Some(ms) = before {
            rig.exchange(&poll(0, 1));
            rig.wait(ms);
        }
        let write = rig.ask(&command(1, 1));
        answer(&mut rig, &write, true);
        rig.wait(100);
        rig.exchange(&poll(2, 1));
        assert_eq!(rig.ask(&command(3, 1)).deliveries, [(write.arrived.ticket, delivery)]);
    }
}

/// Bug 1803.
#[test]
fn the_resend_of_a_logged_read_is_held_back_like_that_of_a_write() {
    for (taken, is_barred) in [(Taken::Write, true), (Taken::Poll, false)] {
        let mut rig = Rig::new(SETTINGS);
        rig.wire.is_udp = true;
        (1..20).for_each(|id| _ = rig.exchange(&poll(id, 2)));
        rig.send(&poll(20, 1));
        let read = rig.read_with(|_| taken).remove(0);
        answer(&mut rig, &read, false);
        rig.wait(1_000);
        assert_eq!(rig.ask(&poll(20, 1)).arrived.barred.is_some(), is_barred);
    }
}

/// Bug 1600.
#[test]
fn and_not_if_that_may_be_its_retry() {
    let mut rig = Rig::new(SETTINGS);
    rig.wire.is_udp = true;
    rig.exchange(&poll(0, 1));
    let write = rig.ask(&command(1, 1));
    answer(&mut rig, &write, true);
    rig.wait(50);
    assert_eq!(rig.ask(&command(2, 1)).deliveries, [(write.arrived.ticket, Undelivered)]);
}

/// Bug 1511.
#[test]
fn a_datagram_that_repeats_the_last_id_of_a_count_does_not_run() {
    for (last, next, is_barred) in [(20, 20, true), (20, 21, false), (2, 2, false)] {
        let mut rig = Rig::new(SETTINGS);
        rig.wire.is_udp = true;
        (1..=last).for_each(|id| _ = rig.exchange(&command(id, 1)));
        rig.wait(1_000);
        assert_eq!(rig.ask(&command(next, 1)).arrived.barred.is_some(), is_barred);
    }
}

/// Bug 1323.
#[test]
fn a_distant_station_has_its_round_trip_to_acknowledge_an_answer() {
    for (runs_once, ms, delivery) in
        [(false, 600, Delivered), (true, 400, Delivered), (true, 600, Undelivered)]
    {
        let mut rig = cut_off();
        rig.wire.state.round_trip_min = ms * MS;
        let write = rig.ask(&command(1, 1));
        answer(&mut rig, &write, runs_once);
        rig.wait(ms);
        assert_eq!(sweep(&mut rig), []);
        rig.wire.state.bytes_acknowledged = 12;
        assert_eq!(sweep(&mut rig), [delivery]);
    }
}

#[test]
fn a_reset_after_a_half_close_and_a_wait_settles_nothing() {
    let mut rig = Rig::new(SETTINGS);
    let write = rig.ask(&command(1, 1));
    hang_up(&mut rig);
    rig.pause(600);
    reset(&mut rig);
    rig.wire.is_cut = true;
    rig.answer(&write);
    rig.session.close(&mut rig.wire);
    assert_eq!(verdicts(&mut rig), [Undelivered]);
}

#[test]
fn an_answer_counts_from_when_the_socket_took_it() {
    let mut rig = Rig::new(SETTINGS);
    let write = rig.ask(&command(1, 1));
    rig.wire.is_full = true;
    rig.answer(&write);
    rig.pause(300);
    rig.wire.is_full = false;
    assert_eq!((rig.flush(), sweep(&mut rig)), (command(1, 1), vec![Undelivered]));
}

#[test]
fn a_prompt_reset_settles_a_write_that_runs_once_if_its_answer_was_just_in_time() {
    let mut rig = cut_off();
    let write = rig.ask(&command(1, 1));
    let due = Due { proof_by: Some(rig.wire.now + 500 * MS), ..rig.due() };
    rig.wait(290);
    rig.session.handle_reply(due, write.arrived.ticket, Reply::Answer(write.pdu[..].into()));
    rig.flush();
    assert!(rig.session.must_hurry());
    reset(&mut rig);
    assert_eq!(verdicts(&mut rig), [Closed]);
}

/// Bug 1302. The engine may have the answer before it hears of that reset.
#[test]
fn a_brief_connection_settles_no_write_that_runs_once() {
    let mut rig = Rig::new(SETTINGS);
    rig.send(&command(1, 1));
    rig.read_with(|_| Taken::RunOnce);
    reset(&mut rig);
    assert_eq!(verdicts(&mut rig), [Undelivered]);
}

/// Bug 477. The station's next request has hidden the time of its acknowledgement.
#[test]
fn a_pause_after_a_prompt_answer_costs_a_write_that_runs_once_no_receipt() {
    let mut rig = Rig::new(SETTINGS);
    let write = rig.ask(&command(1, 1));
    answer(&mut rig, &write, true);
    rig.pause(900);
    assert_eq!(rig.ask(&command(2, 1)).deliveries, [(write.arrived.ticket, Delivered)]);
}

#[test]
// Open bug 1511.
#[should_panic(expected = "it counts as taken")]
fn a_datagram_that_a_cut_has_lost_settles_nothing() {
    let mut rig = Rig::new(SETTINGS);
    // A UDP socket counts all that it has sent as acknowledged, whatever became of it.
    rig.wire.is_udp = true;
    rig.exchange(&command(1, 1));
    rig.wait(500);
    assert_eq!(sweep(&mut rig), [Undelivered], "it counts as taken");
}

fn answer(rig: &mut Rig, write: &Seen, runs_once: bool) {
    let (due, echo) = (
        Due { proof_by: runs_once.then_some(rig.wire.now + 500 * MS), ..rig.due() },
        Reply::Answer(write.pdu[..].into()),
    );
    rig.session.handle_reply(due, write.arrived.ticket, echo);
    rig.flush();
}

#[test]
// Open bug 1511.
#[should_panic(expected = "it passed for a resend")]
fn a_heartbeat_that_ends_a_long_table_loses_no_datagram() {
    let mut rig = Rig::new(SETTINGS);
    rig.wire.is_udp = true;
    (1..=20).for_each(|id| _ = rig.exchange(&poll(id, 1)));
    rig.exchange(&command(21, 1));
    rig.wait(500);
    assert!(rig.ask(&command(21, 1)).arrived.barred.is_none(), "it passed for a resend");
}
