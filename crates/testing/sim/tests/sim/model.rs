//! The model check at bounds that take seconds, and the holes that it must find there.

use qgate_sim::model::stream::{self, Stream, TWO_COPIES};
use qgate_sim::model::{CHAIN_ORDER, Flaw, ONE_CHAIN, Protocol};

const LEAST: Protocol = Protocol {
    elections: 1,
    records: 2,
    crashes: 0,
    disk_loss: false,
    declaration: false,
    sending: false,
    flaw: None,
};
const ELECTIONS: Protocol = Protocol { elections: 2, crashes: 1, ..LEAST };
const RECOVERY: Protocol = Protocol { crashes: 1, disk_loss: true, ..LEAST };
const DECLARATION: Protocol = Protocol { disk_loss: true, declaration: true, ..LEAST };
const HOLD: Protocol = Protocol { elections: 2, records: 3, sending: true, ..LEAST };

fn is_safe(protocol: Protocol) {
    let verdict = protocol.search(2);
    assert!(verdict.breach.is_none() && verdict.failed_over, "{verdict:#?}");
}

fn breach(protocol: Protocol, flaw: Flaw) -> &'static str {
    let verdict = Protocol { flaw: Some(flaw), ..protocol }.search(1);
    verdict.breach.expect("the flaw breaks a promise").0
}

#[test]
fn elections_are_safe() {
    is_safe(ELECTIONS);
}

#[test]
fn recovery_is_safe() {
    is_safe(RECOVERY);
}

#[test]
fn declaring_a_node_lost_is_safe() {
    is_safe(DECLARATION);
}

#[test]
fn hold_is_safe() {
    is_safe(HOLD);
}

#[test]
fn vote_that_outlives_its_candidates_log_loses_a_record() {
    assert_eq!(breach(ELECTIONS, Flaw::UncheckedVote), ONE_CHAIN);
}

#[test]
fn recovery_in_one_round_loses_a_record() {
    assert_eq!(breach(RECOVERY, Flaw::OneRoundRecovery), ONE_CHAIN);
}

#[test]
fn memo_that_vouches_early_loses_a_record() {
    assert_eq!(breach(RECOVERY, Flaw::EarlyMemo), ONE_CHAIN);
}

#[test]
fn declaration_with_a_rolled_back_survivor_loses_a_record() {
    assert_eq!(breach(DECLARATION, Flaw::RolledBackSurvivor), ONE_CHAIN);
}

#[test]
fn skipping_the_hold_reorders_writes() {
    assert_eq!(breach(HOLD, Flaw::NoHold), CHAIN_ORDER);
}

const STREAM: Stream = Stream { elections: 1, records: 2, neighbours: 0, faults: 0, flaw: None };
const STREAM_FAULT: Stream = Stream { faults: 1, ..STREAM };
const STALE_SUFFIX: Stream = Stream { records: 3, ..STREAM };
const NEIGHBOUR: Stream = Stream { records: 1, neighbours: 1, ..STREAM_FAULT };

#[test]
fn the_stream_is_safe() {
    for stream in [STREAM_FAULT, STALE_SUFFIX, NEIGHBOUR] {
        let verdict = stream.search(2);
        assert!(verdict.breach.is_none() && verdict.failed_over, "{stream:?}: {verdict:#?}");
    }
}

#[test]
fn each_flaw_of_the_stream_breaks_a_promise() {
    use stream::Flaw::*;
    for (flaw, stream, promise) in [
        (AttachedAcrossVote, STREAM_FAULT, ONE_CHAIN),
        (TakesOldTerm, STREAM_FAULT, ONE_CHAIN),
        (NextByLength, STALE_SUFFIX, TWO_COPIES),
        (AcknowledgesRefused, STREAM_FAULT, ONE_CHAIN),
        (AcknowledgesUnflushed, STREAM_FAULT, TWO_COPIES),
        (CommitsRefused, STALE_SUFFIX, ONE_CHAIN),
        (SharedCommit, NEIGHBOUR, TWO_COPIES),
        (CountsGaps, NEIGHBOUR, ONE_CHAIN),
        (CountsUnflushed, STREAM_FAULT, TWO_COPIES),
        (QueueOutlivesSession, NEIGHBOUR, TWO_COPIES),
    ] {
        let verdict = Stream { flaw: Some(flaw), ..stream }.search(1);
        assert_eq!(verdict.breach.map(|breach| breach.0), Some(promise), "{flaw:?}");
    }
}
