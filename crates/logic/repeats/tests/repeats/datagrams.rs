//! A datagram that the network has kept while its retry ran (bugs 1511 and 1600).

use std::time::Duration;

use qgate_chain::IdStyle::{Counting, Opening};
use qgate_chain::{
    DropReason, IdStyle, Outcome, Outcomes, Receipt, Record, Session, Transport, Write,
};
use qgate_repeats::Policy;
use qgate_repeats::Verdict::{Ambiguous, New, WaitFor};
use qgate_types::DATAGRAM_AGE_MAX;

use crate::{ANSWERED, CUTOFF, DEADLINE, Leader, ONCE, USUAL, at, write};

/// When the retry came.
const RETRIED: i64 = 10_000;
const DROPPED: Outcome<&[u8]> = Outcome::Dropped(DropReason::Late);

/// One that comes so long after the retry.
fn datagram(ms: i64, session: u32, port: u16, ids: IdStyle) -> Write<'static> {
    let session = Session { transport: Transport::Udp, ..Session::new(session, 0, ids) };
    Write { station: ([10, 0, 0, 1], port).into(), ..write(RETRIED + ms, 700, session) }
}

/// The retry is at index 1, and came on session 1 from port 1. An answer has settled it.
fn after_retry(outcome: Option<Outcome<&[u8]>>) -> Leader {
    let mut leader = Leader::new();
    leader.log(datagram(0, 1, 1, Opening), USUAL);
    outcome.into_iter().for_each(|it| leader.end(1, it));
    if outcome == Some(ANSWERED) {
        leader.settle(1, Receipt::Delivered);
    }
    leader
}

/// The same, but an earlier leader has logged and settled it.
fn after_inherited_retry(outcome: Outcome<&[u8]>) -> Leader {
    let (retry, mut list) = (Record::Write(datagram(0, 1, 1, Opening)), Vec::new());
    outcome.encode(1, &mut list);
    let outcomes = Record::Outcomes(Outcomes::parse(&list).unwrap());
    let records = vec![(at(RETRIED) + CUTOFF, retry.to_body()), (at(0), outcomes.to_body())];
    Leader::inheriting(at(RETRIED + 50), records)
}

#[test]
fn a_datagram_may_have_been_kept_for_three_seconds_while_its_retry_ran() {
    let brief = Policy { window_max: Some(Duration::from_secs(1)), ..USUAL };
    for (ms, port, policy, verdict) in [
        (2900, 1, USUAL, Ambiguous(1)),
        (2900, 2, ONCE, Ambiguous(1)),
        (2900, 2, USUAL, New),
        (3000, 1, ONCE, New),
        (1000, 1, brief, New),
        (2900, 1, Policy { runs_once: true, ..brief }, Ambiguous(1)),
    ] {
        for mut leader in [after_retry(Some(ANSWERED)), after_inherited_retry(ANSWERED)] {
            leader.commands.tidy(at(RETRIED + ms), DATAGRAM_AGE_MAX + DEADLINE);
            assert_eq!(leader.log(datagram(ms, 2, port, Counting), policy), verdict);
        }
    }
}

#[test]
fn only_a_try_that_may_have_run_on_another_session_at_that_device_holds_it_back() {
    for (outcome, session, controller, forgot_names, verdict) in [
        (None, 2, "doser", false, WaitFor(1)),
        (Some(Outcome::InDoubt), 2, "doser", false, Ambiguous(1)),
        (Some(DROPPED), 2, "doser", false, New),
        (Some(ANSWERED), 1, "doser", false, New),
        (Some(ANSWERED), 2, "mixer", false, New),
        (Some(ANSWERED), 2, "mixer", true, Ambiguous(1)),
    ] {
        let mut leader = after_retry(outcome);
        leader.node.forgot_names = forgot_names;
        let kept = Write { controller, ..datagram(100, session, 1, Opening) };
        assert_eq!(leader.log(kept, ONCE), verdict);
    }
}

#[test]
fn a_retry_that_an_earlier_leader_dropped_holds_nothing_back() {
    assert_eq!(after_inherited_retry(DROPPED).log(datagram(100, 2, 1, Opening), ONCE), New);
}

#[test]
fn an_earlier_leader_s_retry_is_read_back_behind_the_new_leader_s_own_writes() {
    let mut leader = after_inherited_retry(ANSWERED);
    let other = write(RETRIED + 60, 9, Session::new(7, 9, Counting));
    assert_eq!(leader.log(Write { unit: 2, ..other }, USUAL), New);
    assert_eq!(leader.log(datagram(100, 2, 1, Opening), ONCE), Ambiguous(1));
    assert_eq!(leader.log(Write { unit: 2, ..other }, USUAL), WaitFor(3));
}

#[test]
fn a_busy_cell_holds_back_a_kept_datagram_too() {
    let (mut leader, age_max) = (after_retry(Some(ANSWERED)), DATAGRAM_AGE_MAX + DEADLINE);
    for index in 2..50_000_u64 {
        leader.log(Write { pdu: &index.to_be_bytes(), ..datagram(1, 3, 3, Opening) }, USUAL);
        leader.settle(index, Receipt::Delivered);
    }
    leader.commands.tidy(at(RETRIED + 1_500), age_max);
    assert_eq!(leader.log(datagram(1_500, 2, 1, Opening), ONCE), Ambiguous(1));
    leader.end(50_000, Outcome::Dropped(DropReason::Duplicate));
    leader.commands.tidy(at(RETRIED + 1_600) + age_max, age_max);
    assert_eq!(leader.commands.remembered(), 0);
}

#[test]
fn unknown_history_stops_only_a_write_that_runs_once_and_may_be_older() {
    let mut leader = Leader::new();
    leader.node.history_expires = Some(at(RETRIED));
    let admitted = [(2_999, ONCE), (3_000, ONCE), (0, USUAL)]
        .map(|(ms, policy)| leader.admit(datagram(ms, 1, 1, Counting), policy));
    assert_eq!(admitted, [Err(DropReason::Held), Ok(()), Ok(())]);
}

/// Bug 4030. Its connection is past the budget for probes, and the retry came on a new one.
#[test]
fn an_undated_dose_may_have_been_kept_since_its_connection_opened() {
    for (ms, undated, verdict) in [(900, true, Ambiguous(1)), (900, false, New), (1100, true, New)]
    {
        let session = Session { undated, ..Session::new(2, 0, Counting) };
        let kept = write(RETRIED + ms, 701, session);
        assert_eq!(after_retry(Some(ANSWERED)).log(kept, ONCE), verdict);
    }
}
