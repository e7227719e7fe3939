//! The model check at bounds that take seconds, and the holes that it must find there.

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
