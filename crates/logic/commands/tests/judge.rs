//! Each rule for repeats, on a short log.

use std::time::Duration;

use qgate_chain::IdStyle::{Changing, Counting, Opening};
use qgate_chain::{
    Answer, DropReason, IdStyle, Origin, Outcome, Receipt, Receipts, Record, Session, Statement,
    WallTime, Write, WriteVersion,
};
use qgate_commands::Verdict::{Ambiguous, New, Replay, WaitFor};
use qgate_commands::{Commands, Policy};

const ANSWERED: Outcome<&[u8]> = Outcome::Forwarded { waited_us: 1, answer: Answer::Echo };
const UNANSWERED: Outcome<&[u8]> = Outcome::Forwarded { waited_us: 1, answer: Answer::Unknown };
const USUAL: Policy = Policy { window_max: None, runs_once: false };
const ONCE: Policy = Policy { runs_once: true, ..USUAL };

fn write(ms: i64, transaction: u16, session: Session<'static>) -> Write<'static> {
    Write {
        origin: Origin { incarnation: 1, sequence: 0 },
        time: WallTime(ms * 1000),
        version: WriteVersion::V2 { resendable: false, early_ms: 0, denied: false },
        session: Some(session),
        station: ([10, 0, 0, 1], session.number as u16).into(),
        station_name: "",
        controller: "doser",
        unit: 1,
        transaction,
        pdu: &[6, 0, 1, 0, 1],
    }
}

/// A frame that opens another connection.
fn again(ms: i64, transaction: u16) -> Write<'static> {
    write(ms, transaction, Session::new(2, 0, Opening))
}

/// A log with one write, at index 1 and under id 700.
fn after(ids: IdStyle, outcome: Option<Outcome<&[u8]>>) -> Commands {
    let mut commands = Commands::default();
    commands.apply(1, &Record::Write(write(0, 700, Session::new(1, 699, ids))));
    outcome.into_iter().for_each(|it| commands.learn(Statement::Outcome(1, it)));
    commands
}

fn receipt(index: u64, receipt: Receipt) -> Statement<'static> {
    Statement::Receipts(Receipts::of(index, receipt))
}

#[test]
fn an_equal_frame_is_judged_by_what_became_of_its_original() {
    for (outcome, verdict) in [
        (None, WaitFor(1)),
        (Some(ANSWERED), Replay(1)),
        (Some(UNANSWERED), Ambiguous(1)),
        (Some(Outcome::InDoubt), Ambiguous(1)),
        (Some(Outcome::Dropped(DropReason::Late)), New),
    ] {
        assert_eq!(after(Counting, outcome).judge(2, &again(3000, 700), USUAL), verdict);
    }
}

#[test]
fn a_frame_that_could_be_a_new_command_never_gets_the_first_answer() {
    assert_eq!(after(Changing, Some(ANSWERED)).judge(2, &again(3000, 700), USUAL), Ambiguous(1));
    let commands = after(Counting, Some(ANSWERED));
    let counted_afresh = write(3000, 700, Session::new(2, 699, Counting));
    assert_eq!(commands.judge(2, &counted_afresh, USUAL), Ambiguous(1));
    assert_eq!(commands.judge(2, &again(3000, 1), ONCE), Ambiguous(1));
}

#[test]
fn a_retry_under_a_new_id_runs_and_is_marked() {
    let (commands, retry) = (after(Counting, Some(ANSWERED)), again(3000, 1));
    assert_eq!((commands.judge(2, &retry, USUAL), commands.retry_of(&retry)), (New, Some(1)));
    let stranger = Write { station: ([10, 0, 0, 2], 1).into(), ..retry };
    for other in [
        stranger,
        Write { unit: 2, ..retry },
        Write { pdu: &[6], ..retry },
        Write { controller: "oven", ..retry },
    ] {
        assert_eq!((commands.judge(2, &other, ONCE), commands.retry_of(&other)), (New, None));
    }
}

#[test]
fn a_receipt_settles_a_write_and_a_timeout_only_lets_its_retry_run() {
    for kind in Receipt::ALL {
        let (mut commands, retry) = (after(Counting, Some(UNANSWERED)), again(3000, 700));
        commands.learn(receipt(1, kind));
        assert_eq!(commands.judge(2, &retry, USUAL), New);
        let expected =
            if kind == Receipt::TimedOut { (Ambiguous(1), Some(1), 1) } else { (New, None, 0) };
        assert_eq!(
            (commands.judge(2, &retry, ONCE), commands.retry_of(&retry), commands.remembered()),
            expected
        );
    }
}

#[test]
fn the_window_is_a_minute_for_ids_and_run_once_and_ten_seconds_for_the_rest() {
    let short = Policy { window_max: Some(Duration::from_secs(2)), ..ONCE };
    for (ids, policy, ms) in [
        (Changing, USUAL, 60_000),
        (Opening, ONCE, 60_000),
        (Opening, USUAL, 10_000),
        (Changing, short, 2000),
    ] {
        let verdicts =
            [ms - 1, ms].map(|ms| after(ids, Some(ANSWERED)).judge(2, &again(ms, 700), policy));
        assert_eq!(verdicts, [Ambiguous(1), New]);
    }
    let heartbeat = Policy { window_max: Some(Duration::ZERO), ..USUAL };
    assert_eq!(after(Opening, None).judge(2, &again(0, 700), heartbeat), New);
}

#[test]
fn a_frame_that_follows_at_once_on_its_connection_is_a_retry_only_under_an_id_of_its_own() {
    for (ids, ms, verdict) in
        [(Opening, 99, New), (Opening, 100, WaitFor(1)), (Changing, 0, WaitFor(1))]
    {
        let next = write(ms, 700, Session::new(1, 700, ids));
        assert_eq!(after(ids, None).judge(2, &next, USUAL), verdict);
    }
}

#[test]
fn only_a_repeat_that_got_the_answer_settles_its_original() {
    for (reason, verdict) in [(DropReason::Replayed, New), (DropReason::Duplicate, Replay(1))] {
        let mut commands = after(Counting, Some(ANSWERED));
        commands.apply(2, &Record::Write(again(3000, 700)));
        commands.learn(Statement::Repeat { write: 2, of: 1 });
        commands.learn(Statement::Outcome(2, Outcome::Dropped(reason)));
        commands.learn(receipt(2, Receipt::Closed));
        assert_eq!(commands.judge(3, &again(6000, 700), USUAL), verdict);
    }
}

#[test]
fn past_its_bound_it_forgets_the_oldest_write() {
    let mut commands = after(Counting, Some(ANSWERED));
    for index in 2..70_000_u64 {
        let verdict = commands.judge(index, &again(1, 700), USUAL);
        assert_eq!(verdict, if index <= 65_537 { Replay(1) } else { New });
        commands.apply(index, &Record::Write(Write { pdu: &index.to_be_bytes(), ..again(1, 1) }));
    }
    assert_eq!(commands.remembered(), 65_536);
}
