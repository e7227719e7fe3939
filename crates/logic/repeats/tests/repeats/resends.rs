//! A frame that equals an earlier one on a connection.

use std::time::Duration;

use qgate_chain::IdStyle::{Changing, Counting, Opening};
use qgate_chain::{
    Answer, Attempt, DropReason, IdStyle, Outcome, Receipt, Session, Unsettled, Write,
};
use qgate_repeats::Verdict::{Ambiguous, New, WaitFor};
use qgate_repeats::{Ages, Policy, Verdict};

use crate::{ANSWERED, DEADLINE, Leader, ONCE, USUAL, at, write};

const UNANSWERED: Outcome<&[u8]> = Outcome::Forwarded { waited_us: 1, answer: Answer::Unknown };

impl Leader {
    /// Its log has one write, at index 1 and under id 700.
    fn after(ids: IdStyle, outcome: Option<Outcome<&[u8]>>) -> Self {
        let mut leader = Self::new();
        assert_eq!(leader.log(write(0, 700, Session::new(1, 699, ids)), USUAL), New);
        outcome.into_iter().for_each(|it| leader.end(1, it));
        leader
    }
}

/// A frame that opens another connection.
fn again(ms: i64, transaction: u16) -> Write<'static> {
    write(ms, transaction, Session::new(2, 0, Opening))
}

#[test]
fn an_equal_frame_is_judged_by_what_became_of_its_original() {
    for (outcome, verdict) in [
        (None, WaitFor(1)),
        (Some(ANSWERED), Ambiguous(1)),
        (Some(UNANSWERED), WaitFor(1)),
        (Some(Outcome::InDoubt), Ambiguous(1)),
        (Some(Outcome::Dropped(DropReason::Late)), New),
    ] {
        assert_eq!(Leader::after(Counting, outcome).log(again(3000, 700), USUAL), verdict);
    }
}

/// Bug 1301: a second client's command has the first one's id, and a receipt is on its way.
#[test]
fn a_frame_that_looks_like_a_resend_waits_for_the_receipt_like_any_other() {
    let mut leader = Leader::after(Counting, Some(ANSWERED));
    leader.node.is_alive = true;
    assert_eq!(leader.log(write(5, 700, Session::new(2, 2, Changing)), USUAL), WaitFor(1));
    leader.settle(1, Receipt::Delivered);
    assert_eq!(leader.judge_again(), New);
}

#[test]
fn only_the_same_command_is_held_back() {
    let retry = again(3000, 700);
    for (other, policy) in [
        (Write { transaction: 1, ..retry }, USUAL),
        (Write { station: ([10, 0, 0, 2], 1).into(), ..retry }, ONCE),
        (Write { unit: 2, ..retry }, ONCE),
        (Write { pdu: &[6], ..retry }, ONCE),
        (Write { controller: "oven", ..retry }, ONCE),
    ] {
        assert_eq!(Leader::after(Counting, Some(ANSWERED)).log(other, policy), New);
    }
}

#[test]
fn a_receipt_settles_a_write_and_a_timeout_only_lets_its_retry_run() {
    for kind in Receipt::ALL {
        let at_run_once = if kind == Receipt::TimedOut { Ambiguous(1) } else { New };
        for (policy, verdict) in [(USUAL, New), (ONCE, at_run_once)] {
            let mut leader = Leader::after(Counting, Some(UNANSWERED));
            leader.settle(1, kind);
            assert_eq!(leader.log(again(3000, 700), policy), verdict);
        }
    }
}

#[test]
fn a_repeat_has_a_live_node_asked_once_and_waits_for_its_word() {
    for (receipt, verdict) in [(Some(Receipt::Delivered), New), (None, Ambiguous(1))] {
        let mut leader = Leader::after(Opening, Some(ANSWERED));
        leader.node.is_alive = true;
        assert_eq!([leader.log(again(5, 700), USUAL), leader.judge_again()], [WaitFor(1); 2]);
        assert_eq!(leader.node.asked, [1]);
        match receipt {
            Some(receipt) => leader.settle(1, receipt),
            None => leader.commands.handle_no_receipt(1),
        }
        assert_eq!(leader.judge_again(), verdict);
    }
}

#[test]
fn equal_frames_on_two_connections_take_turns_however_soon_they_come() {
    for ms in [0, 99, 100] {
        assert_eq!(Leader::after(Opening, None).log(again(ms, 700), USUAL), WaitFor(1));
    }
}

#[test]
fn at_a_run_once_address_a_receipt_frees_no_frame_that_came_before_its_write_was_logged() {
    for (ms, verdict) in [(1990, Ambiguous(2)), (2002, Ambiguous(2)), (2003, New)] {
        let mut leader = Leader::after(Opening, Some(Outcome::Dropped(DropReason::Late)));
        leader.log_at([at(2000), at(2002)], again(2000, 1), USUAL);
        leader.settle(2, Receipt::Delivered);
        assert_eq!(leader.log(write(ms, 701, Session::new(1, 700, Counting)), ONCE), verdict);
    }
}

#[test]
fn nor_one_that_its_connection_sent_while_that_write_was_open() {
    let mut leader = Leader::after(Counting, None);
    assert_eq!(leader.log(write(20, 701, Session::new(1, 700, Counting)), ONCE), WaitFor(1));
    leader.settle(1, Receipt::Delivered);
    assert_eq!(leader.judge_again(), Ambiguous(1));
}

#[test]
fn a_retry_at_a_run_once_address_costs_its_open_original_the_receipt() {
    for (policy, ms, given_up) in [(ONCE, 100, &[1][..]), (ONCE, 99, &[]), (USUAL, 300, &[])] {
        let mut leader = Leader::after(Changing, None);
        assert_eq!([leader.log(again(ms, 700), policy), leader.judge_again()], [WaitFor(1); 2]);
        assert_eq!(leader.node.given_up, given_up);
    }
}

#[test]
fn the_window_is_a_minute_for_ids_and_run_once_and_ten_seconds_for_the_rest() {
    let short = Policy { window_max: Some(Duration::from_secs(2)), ..USUAL };
    for (ids, policy, ms) in [
        (Changing, USUAL, 60_000),
        (Opening, ONCE, 60_000),
        (Opening, USUAL, 10_000),
        (Changing, short, 2000),
        (Opening, Policy { runs_once: true, ..short }, 60_000),
    ] {
        let judge = |ms| Leader::after(ids, Some(ANSWERED)).log(again(ms, 700), policy);
        assert_eq!([ms - 1, ms].map(judge), [Ambiguous(1), New]);
    }
    let heartbeat = Policy { window_max: Some(Duration::ZERO), ..USUAL };
    assert_eq!(Leader::after(Opening, None).log(again(0, 700), heartbeat), New);
}

#[test]
fn a_step_of_a_wall_clock_ends_no_window() {
    for wall_ms in [86_400_000, 0, -11_000] {
        let retry = write(wall_ms, 700, Session::new(1, 700, Opening));
        let mut leader = Leader::after(Opening, Some(Outcome::InDoubt));
        assert_eq!(leader.log_at([at(500); 2], retry, USUAL), Ambiguous(1));
    }
}

#[test]
fn a_frame_that_follows_at_once_on_its_connection_is_a_retry_only_under_an_id_of_its_own() {
    for (ids, ms, verdict) in
        [(Opening, 99, New), (Opening, 100, WaitFor(1)), (Changing, 0, Ambiguous(1))]
    {
        let mut leader = Leader::after(ids, Some(ANSWERED));
        leader.node.is_alive = true;
        assert_eq!(leader.log(write(ms, 700, Session::new(1, 700, ids)), USUAL), verdict);
    }
}

#[test]
fn a_write_that_its_settled_retry_has_outrun_does_not_run() {
    for (ms, verdict) in [(1500, Ambiguous(2)), (1950, New)] {
        let mut leader = Leader::after(Opening, Some(Outcome::Dropped(DropReason::Late)));
        leader.log(again(2000, 700), USUAL);
        leader.settle(2, Receipt::Delivered);
        leader.commands.tidy(at(2300), Duration::from_secs(1));
        assert_eq!(leader.log(write(ms, 700, Session::new(1, 700, Opening)), USUAL), verdict);
    }
}

#[test]
fn nor_does_one_of_a_pipeline_unless_the_other_connection_has_counted_up_to_that_id() {
    for (ordinal, verdict) in [(3, Ambiguous(2)), (699, New)] {
        let mut leader = Leader::after(Opening, Some(Outcome::Dropped(DropReason::Late)));
        leader.log(write(2000, 700, Session::new(2, ordinal, Changing)), USUAL);
        leader.settle(2, Receipt::Delivered);
        leader.commands.tidy(at(2020), DEADLINE);
        assert_eq!(leader.log(write(1982, 700, Session::new(1, 699, Counting)), USUAL), verdict);
    }
}

#[test]
fn only_a_repeat_that_got_the_answer_settles_its_original() {
    for (reason, receipt, verdict) in [
        (DropReason::Replayed, Receipt::Delivered, New),
        (DropReason::Replayed, Receipt::Closed, Ambiguous(1)),
        (DropReason::Duplicate, Receipt::Closed, Ambiguous(1)),
    ] {
        let mut leader = Leader::after(Counting, Some(ANSWERED));
        leader.log(again(3000, 700), USUAL);
        leader.end(2, Outcome::Dropped(reason));
        leader.settle(2, receipt);
        assert_eq!(leader.log(again(6000, 700), USUAL), verdict);
    }
}

#[test]
fn a_write_lapses_only_after_every_window() {
    let commands = Leader::after(Opening, Some(ANSWERED)).commands;
    assert_eq!(
        [60_049, 60_050].map(|ms| commands.lapsed(at(ms), DEADLINE).next()),
        [None, Some(1)]
    );
}

#[test]
fn settled_writes_take_no_room_and_no_unsettled_one_is_forgotten() {
    for (are_settled, remembered) in [(true, 1), (false, 32_769)] {
        let mut leader = Leader::after(Counting, Some(ANSWERED));
        for index in 2..=32_769_u64 {
            leader.log(Write { pdu: &index.to_be_bytes(), ..again(1, 1) }, USUAL);
            if are_settled {
                leader.settle(index, Receipt::Delivered);
            }
        }
        leader.commands.tidy(at(51), DEADLINE);
        assert_eq!(leader.commands.remembered(), remembered);
        assert_eq!(leader.log(again(3, 700), USUAL), Ambiguous(1));
    }
}

#[test]
fn no_flood_of_settled_writes_makes_it_forget_one_that_is_needed() {
    for is_settled in [false, true] {
        let mut leader = Leader::after(Counting, Some(UNANSWERED));
        leader.log(Write { unit: 2, ..again(3000, 700) }, ONCE);
        leader.end(2, ANSWERED);
        if is_settled {
            leader.settle(2, Receipt::Delivered);
        }
        for index in 3..=40_000_u64 {
            leader.log(Write { pdu: &index.to_be_bytes(), ..again(3001, 1) }, USUAL);
            leader.settle(index, Receipt::Delivered);
        }
        leader.commands.tidy(at(4000), Duration::from_secs(10));
        // This is the retry of the unsettled write, or the original that the settled one outran.
        let write = Write { unit: 2, ..again(if is_settled { 1000 } else { 4000 }, 9) };
        assert_eq!(leader.log(write, ONCE), Ambiguous(2));
    }
}

#[test]
fn a_frame_for_what_may_be_the_same_device_does_not_run() {
    for (forgot_names, controller, verdict) in [
        (false, "doser", Ambiguous(1)),
        (false, "mixer", New),
        (true, "doser", Ambiguous(1)),
        (true, "mixer", Ambiguous(1)),
    ] {
        let mut leader = Leader::after(Counting, Some(ANSWERED));
        leader.node.forgot_names = forgot_names;
        assert_eq!(leader.log(Write { controller, ..again(3000, 700) }, USUAL), verdict);
    }
}

#[test]
fn a_write_is_dated_by_the_earliest_word_that_covers_it() {
    let mut ages = Ages::default();
    for (len, ms) in [(30, 9000), (10, 1000), (20, 9500), (40, 9900), (10, 2000)] {
        ages.mark(len, at(ms));
    }
    let dates = [9, 10, 30, 40].map(|index| ages.came_by(index));
    assert_eq!(dates, [Some(1000), Some(9000), Some(9900), None].map(|it| it.map(at)));
    let mut unsettled = Unsettled::default();
    unsettled.push(Attempt::of(12, &again(0, 1)).unwrap(), ());
    ages.tidy(&unsettled, 35);
    assert_eq!(ages.marks(), [(30, at(9000)), (40, at(9900))]);
}

#[test]
fn an_answer_that_is_no_echo_counts_as_an_answer() {
    let rejected = Outcome::Forwarded { waited_us: 1, answer: Answer::Pdu(&[0x86, 4][..]) };
    for (outcome, verdict) in [(rejected, Ambiguous(1)), (UNANSWERED, WaitFor(1))] {
        let mut leader = Leader::after(Counting, Some(outcome));
        leader.node.is_alive = true;
        leader.commands.tidy(at(100), DEADLINE);
        assert_eq!(leader.log(write(500, 700, Session::new(1, 700, Counting)), USUAL), verdict);
    }
}

#[test]
fn no_flood_of_unsettled_writes_frees_another_connection_s_resend() {
    assert_eq!(resend_after_a_flood(|_| 2), Ambiguous(1));
}

/// Bug 1312.
#[test]
fn nor_does_one_that_has_a_connection_for_each_write() {
    assert_eq!(resend_after_a_flood(|it| it), Ambiguous(1));
}

#[test]
fn a_host_that_floods_the_unsettled_writes_gets_no_more_room_until_some_are_settled() {
    let mut leader = Leader::after(Counting, Some(ANSWERED));
    let hosts = [[10, 0, 0, 1], [10, 0, 0, 2]].map(std::net::IpAddr::from);
    let over_their_shares = |leader: &mut Leader| {
        leader.commands.count_shares();
        hosts.map(|it| {
            leader.admit(Write { station: (it, 1).into(), ..again(1, 1) }, USUAL).is_err()
        })
    };
    for index in 2..=32_768_u32 {
        if index == 32_768 {
            assert_eq!(over_their_shares(&mut leader), [false; 2]);
        }
        let flood = Write { station: (hosts[1], 1).into(), ..again(1, 1) };
        leader.log(Write { pdu: &index.to_be_bytes(), ..flood }, USUAL);
    }
    assert_eq!(over_their_shares(&mut leader), [false, true]);
    leader.settle(2, Receipt::Lapsed);
    assert_eq!(over_their_shares(&mut leader), [false; 2]);
}

fn resend_after_a_flood(connection: fn(u32) -> u32) -> Verdict {
    let mut leader = Leader::after(Counting, Some(ANSWERED));
    for index in 2..=32_769_u32 {
        let other = write(1, 1, Session::new(connection(index), 0, Opening));
        leader.log(Write { pdu: &index.to_be_bytes(), ..other }, USUAL);
    }
    leader.commands.tidy(at(51), DEADLINE);
    leader.log(again(3000, 700), USUAL)
}

#[test]
fn a_repeat_holds_up_the_write_behind_it_under_its_id_unless_it_is_a_broadcast() {
    for (is_broadcast, verdict) in [(false, Verdict::WaitBehind), (true, New)] {
        let mut leader = Leader::after(Opening, Some(Outcome::InDoubt));
        assert_eq!(leader.log(again(500, 700), Policy { is_broadcast, ..USUAL }), Ambiguous(1));
        assert_eq!(leader.log(Write { unit: 2, ..again(520, 700) }, USUAL), verdict);
    }
}

/// Bug 2460.
#[test]
fn a_dropped_repeat_is_remembered_while_a_write_can_be_pipelined_behind_it() {
    let mut leader = Leader::after(Opening, Some(Outcome::InDoubt));
    assert_eq!(leader.log(again(500, 700), USUAL), Ambiguous(1));
    leader.end(2, Outcome::Dropped(DropReason::Duplicate));
    leader.commands.tidy(at(640), DEADLINE);
    assert_eq!(leader.log(Write { unit: 2, ..again(599, 700) }, USUAL), Verdict::Unanswerable);
}

/// Bug 2460.
#[test]
fn a_settled_write_is_remembered_while_one_that_came_before_it_was_logged_can_run() {
    let mut leader = Leader::new();
    leader.log_at([at(2000), at(2040)], write(2000, 700, Session::new(2, 3, Changing)), USUAL);
    leader.settle(1, Receipt::Delivered);
    leader.commands.tidy(at(2070), DEADLINE);
    assert_eq!(leader.log(write(2030, 700, Session::new(1, 699, Counting)), USUAL), Ambiguous(1));
}

/// Bug 4031.
#[test]
fn a_timeout_frees_a_resend_only_if_no_answer_has_come_by_then() {
    for (is_answered, policy, verdict) in
        [(false, USUAL, New), (true, USUAL, WaitFor(1)), (false, ONCE, Ambiguous(1))]
    {
        let mut leader = Leader::new();
        leader.log(write(0, 7, Session::new(1, 6, Counting)), policy);
        leader.end(1, Outcome::Forwarded { waited_us: 0, answer: Answer::Unknown });
        leader.commands.handle_ignored(1, true);
        leader.commands.handle_ignored(1, !is_answered);
        assert_eq!(leader.commands.take_timed_out().count(), 0);
        assert_eq!(leader.log(write(3000, 7, Session::new(1, 7, Counting)), policy), verdict);
        assert_eq!(leader.commands.take_timed_out().count(), usize::from(verdict == New));
    }
}
