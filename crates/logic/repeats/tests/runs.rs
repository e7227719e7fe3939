//! A datagram that the network has kept while its retry ran (bugs 1511 and 1600).

use std::time::Duration;

use qgate_chain::IdStyle::{Counting, Opening};
use qgate_chain::{
    Answer, DropReason, IdStyle, Origin, Outcome, Session, Transport, WallTime, Write, WriteVersion,
};
use qgate_repeats::Verdict::{Ambiguous, New, WaitFor};
use qgate_repeats::{Kept, Policy, Run, Runs};
use qgate_types::Instant;

const ANSWERED: Outcome<&[u8]> = Outcome::Forwarded { waited_us: 1, answer: Answer::Echo };
const USUAL: Policy = Policy { window_max: None, runs_once: false, is_broadcast: false };
const ONCE: Policy = Policy { runs_once: true, ..USUAL };

fn at(ms: u64) -> Instant {
    Instant(0) + Duration::from_millis(10_000 + ms)
}

fn datagram(session: u32, port: u16, ids: IdStyle) -> Write<'static> {
    Write {
        origin: Origin { incarnation: 1, sequence: 0 },
        time: WallTime(0),
        version: WriteVersion::V2 { resendable: false, early_ms: 0, denied: false },
        session: Some(Session { transport: Transport::Udp, ..Session::new(session, 0, ids) }),
        station: ([10, 0, 0, 1], port).into(),
        station_name: "",
        controller: "doser",
        unit: 1,
        transaction: 700,
        pdu: &[6, 0, 1, 0, 1],
    }
}

fn kept(ms: u64, write: Write<'_>, policy: Policy) -> Kept {
    Kept::new(&write, (0, policy), at(ms)).unwrap()
}

/// The retry is at index 1, and came on session 1 from port 1.
fn after_retry(device: Option<usize>, outcome: Option<Outcome<&[u8]>>) -> Runs {
    let mut runs = Runs::default();
    runs.push(1, Run::new(&datagram(1, 1, Opening), device, at(0)));
    outcome.iter().for_each(|it| runs.end(1, it));
    runs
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
        let write = kept(ms, datagram(2, port, Counting), policy);
        assert_eq!(after_retry(Some(0), Some(ANSWERED)).judge(2, write), verdict);
    }
}

#[test]
fn only_a_try_that_may_have_run_on_another_session_at_that_device_holds_it_back() {
    for (outcome, session, device, verdict) in [
        (None, 2, Some(0), WaitFor(1)),
        (Some(Outcome::InDoubt), 2, Some(0), Ambiguous(1)),
        (Some(Outcome::Dropped(DropReason::Late)), 2, Some(0), New),
        (Some(ANSWERED), 1, Some(0), New),
        (Some(ANSWERED), 2, Some(1), New),
        (Some(ANSWERED), 2, None, Ambiguous(1)),
    ] {
        let write = kept(100, datagram(session, 1, Opening), ONCE);
        assert_eq!(after_retry(device, outcome).judge(2, write), verdict);
    }
}

#[test]
fn a_busy_cell_holds_back_a_kept_datagram_too() {
    let mut runs = after_retry(Some(0), Some(ANSWERED));
    for index in 2..50_000_u64 {
        let other = Write { pdu: &index.to_be_bytes(), ..datagram(3, 3, Opening) };
        runs.push(index, Run::new(&other, Some(0), at(1)));
        runs.end(index, &ANSWERED);
    }
    runs.tidy(at(0));
    assert_eq!(runs.judge(50_000, kept(1_500, datagram(2, 1, Opening), ONCE)), Ambiguous(1));
    runs.tidy(at(2));
    assert!(runs.is_empty());
}

#[test]
fn unknown_history_stops_only_a_write_that_runs_once_and_may_be_older() {
    let stopped = [(2_999, ONCE), (3_000, ONCE), (0, USUAL)]
        .map(|(ms, policy)| kept(ms, datagram(1, 1, Counting), policy).may_precede(at(0)));
    assert_eq!(stopped, [true, false, false]);
}
