//! Each test spoils one thing in the evidence of a flawless run, and names what must be found.

mod commands;
mod late;
mod network;
mod reports;

use super::*;
use crate::clock::{MILLISECOND, SECOND};
use crate::kind::Kind;
use crate::logs::Outcome;
use crate::report::FaultScore;
use crate::traffic::WriteId;
use crate::{Hosts, Spec};

const TAG: u32 = 7;

/// Nine writes to one controller, 100 ms apart from second 1, by three stations in turn. Each
/// takes 2 ms. Node `g1-a` leads, and record `n + 1` is write `n`.
fn flawless() -> Evidence {
    let hash = |index: u64| index.to_be_bytes();
    let (mut evidence, mut writes) = (Evidence::default(), Vec::new());
    for sequence in 0..9 {
        let (id, index) = (WriteId { tag: TAG, sequence }, u64::from(sequence) + 1);
        let scheduled_ns = SECOND + u64::from(sequence) * 100 * MILLISECOND;
        let (station, fate) = (sequence as u8 % 3, Sent::ANSWERED);
        evidence.sent.push(Sent { scheduled_ns, sequence, station, fate, ..Sent::default() });
        evidence.arrivals.push(Arrival {
            at_ns: scheduled_ns + 2 * MILLISECOND,
            id,
            controller: 0,
        });
        let outcome = Outcome::Forwarded;
        writes.push(Logged {
            index,
            hash: hash(index),
            id,
            controller: Some(0),
            port: 0,
            outcome,
            time_us: 0,
            waited_us: Some(1000),
            is_late: false,
            is_confirmed: true,
        });
    }
    let terms = vec![(0, b"..g1-a".to_vec())];
    let chain = Chain { hashes: (0..11).map(hash).collect(), damage: None, terms };
    let stations =
        StationTotals { tag: TAG, start_ns: SECOND, end_ns: 2 * SECOND, ..Default::default() };
    let chains = [(); 3].map(|()| Ok(chain.clone()));
    Evidence { stations, logs: Some(CellLogs { chains, writes }), ..evidence }
}

fn check(faults: &[Fault], stations_cut: bool, spoil: impl FnOnce(&mut Evidence)) -> Report {
    check_plant("", faults, stations_cut, spoil)
}

fn check_plant(
    options: &str,
    faults: &[Fault],
    stations_cut: bool,
    spoil: impl FnOnce(&mut Evidence),
) -> Report {
    let spec = Spec::from_options(&format!("--cells 1 {options}")).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let scenario = &Scenario::generate(dir.path(), spec, Hosts::default()).unwrap();
    let records = dir.path();
    let checker = Checker { scenario, host: None, records, logs: None, faults, stations_cut };
    let mut evidence = flawless();
    spoil(&mut evidence);
    checker.check(&scenario.layout.cells[0], &evidence).unwrap()
}

#[track_caller]
fn assert_finds(rules: &[Rule], spoil: impl FnOnce(&mut Evidence)) {
    assert_eq!(check(&[], false, spoil).findings.into_keys().collect::<Vec<_>>(), rules);
}

/// Merges the reports through their files, as if each were of another host's cell.
fn merged(reports: impl IntoIterator<Item = Report>) -> Result<Report> {
    let (dir, mut paths) = (tempfile::tempdir().unwrap(), Vec::new());
    for (host, mut report) in reports.into_iter().enumerate() {
        report.cells[0].name = format!("c{host}");
        paths.push(dir.path().join(host.to_string()));
        report.save(&paths[host])?;
    }
    Report::merge_files(&paths)
}

fn fault(nodes: &[&str], disabled: Option<[f64; 2]>) -> Fault {
    let nodes = nodes.iter().map(|&node| node.to_owned()).collect();
    Fault { start: 1.25, end: 1.75, disabled, ..Fault::begin(Kind::Pause, nodes) }
}

impl Evidence {
    fn writes(&mut self) -> &mut Vec<Logged> {
        &mut self.logs.as_mut().unwrap().writes
    }

    fn chain(&mut self, member: usize) -> &mut Chain {
        self.logs.as_mut().unwrap().chains[member].as_mut().unwrap()
    }

    fn lose(&mut self, sequence: usize, outcome: Outcome) {
        self.arrivals.retain(|arrival| arrival.id.sequence != sequence as u32);
        self.sent[sequence].fate = Sent::UNANSWERED;
        self.writes()[sequence].outcome = outcome;
    }
}

#[test]
fn honest_runs_are_clean() {
    assert_finds(&[], |_| ());
    assert_finds(&[], |e| e.lose(4, Outcome::Dropped));
    assert_finds(&[], |e| e.lose(4, Outcome::InDoubt));
    assert_finds(&[], |e| {
        (e.writes()[4].outcome, e.sent[4].fate) = (Outcome::InDoubt, Sent::UNANSWERED);
    });
    assert_finds(&[], |e| e.chain(1).hashes.truncate(3));
}

#[test]
fn p1_needs_each_received_write_in_two_logs() {
    assert_finds(&[Rule::Unlogged], |e| e.writes().truncate(8));
    assert_finds(&[Rule::OneCopy], |e| (0..2).for_each(|node| e.chain(node).hashes.truncate(9)));
}

#[test]
fn p2_counts_from_the_actual_send() {
    assert_finds(&[], |e| e.arrivals[4].at_ns += 48 * MILLISECOND);
    assert_finds(&[Rule::Late], |e| e.arrivals[4].at_ns += 48 * MILLISECOND + 1000);
    let report = check(&[], false, |e| {
        (e.sent[4].send_us, e.sent[4].sent_us) = (70_000, 70_000);
        e.arrivals[4].at_ns += 70 * MILLISECOND;
    });
    assert!(report.is_clean());
    assert!(report.times.from_schedule.slowest_ms() >= 72.0);
}

#[test]
fn p2_excuses_a_cut_before_the_gate_only_when_told_and_shown() {
    let held = |stations_cut, unacknowledged_us| {
        check(&[], stations_cut, |e| {
            e.sent[8].unacknowledged_us = unacknowledged_us;
            e.arrivals[8].at_ns += 200 * MILLISECOND;
        })
    };
    assert!(held(true, 190_000).is_clean());
    assert!(!held(false, 190_000).is_clean());
    assert!(!held(true, 100_000).is_clean());
}

#[test]
fn p3_needs_one_sound_chain_with_each_write_once() {
    assert_finds(&[Rule::Fork], |e| e.chain(0).hashes[5] = [9; 8]);
    assert_finds(&[Rule::BrokenChain], |e| e.chain(0).damage = Some("is bad".to_owned()));
    assert_finds(&[Rule::Unreadable], |e| {
        e.logs.as_mut().unwrap().chains[0] = Err(Unread::OutOfReach)
    });
    assert_finds(&[Rule::Unlogged, Rule::Mislogged], |e| e.writes()[4].controller = Some(1));
    assert_finds(&[Rule::Unlogged, Rule::Mislogged], |e| e.writes()[4].hash = [9; 8]);
    assert_finds(&[Rule::LoggedTwice], |e| {
        let again = Logged { index: 10, hash: 10_u64.to_be_bytes(), ..e.writes()[4] };
        e.writes().push(again);
    });
}

#[test]
fn a_log_may_be_out_of_reach_only_while_a_fault_on_its_node_lasts() {
    let without_first = |node, end, reason| {
        let faults = [Fault { end, ..fault(&[node], None) }];
        check(&faults, false, |e| e.logs.as_mut().unwrap().chains[0] = Err(reason))
    };
    assert!(without_first("g1-a", 2.5, Unread::OutOfReach).is_clean());
    assert!(!without_first("g1-a", 1.75, Unread::OutOfReach).is_clean());
    assert!(!without_first("g1-b", 2.5, Unread::OutOfReach).is_clean());
    assert!(!without_first("g1-a", 2.5, Unread::Failed("it is damaged".to_owned())).is_clean());
}

#[test]
fn p4_needs_each_write_once_and_in_order() {
    assert_finds(&[Rule::ForwardedTwice], |e| e.arrivals.insert(5, e.arrivals[4]));
    assert_finds(&[Rule::OutOfChainOrder], |e| e.arrivals.swap(4, 5));
    assert_finds(&[Rule::OutOfStationOrder], |e| {
        e.logs = None;
        e.arrivals.swap(2, 5);
    });
}

#[test]
fn p5_allows_no_write_while_two_nodes_are_out() {
    let found = |nodes| check(&[fault(nodes, Some([1.25, 1.35]))], false, |_| ()).findings;
    assert_eq!(found(&["g1-a", "g1-b"])[&Rule::NoQuorum].count, 1);
    assert!(found(&["g1-a", "g2-b"]).is_empty());
}

#[test]
fn p5_holds_where_the_faults_of_two_nodes_overlap() {
    let found = |node, from| {
        let faults = [fault(&["g1-a"], Some([1.15, 1.35])), fault(&[node], Some([from, 1.55]))];
        check(&faults, false, |_| ()).findings
    };
    assert_eq!(found("g1-b", 1.25)[&Rule::NoQuorum].count, 1);
    assert!(found("g1-b", 1.36).is_empty() && found("g1-a", 1.25).is_empty());
}

#[test]
fn an_answered_write_stays_in_doubt_only_if_its_own_node_failed() {
    let found = |node| {
        check(&[fault(&[node], None)], false, |e| e.writes()[4].outcome = Outcome::InDoubt).findings
    };
    assert!(found("g1-b").is_empty());
    assert_eq!(found("g1-a")[&Rule::NeedlessDoubt].count, 1);
    assert_finds(&[Rule::NeedlessDoubt], |e| e.writes()[4].outcome = Outcome::InDoubt);
    // Only a listed fault excuses it.
    assert_finds(&[Rule::NeedlessDoubt], |e| {
        (e.writes()[4].outcome, e.stations.disconnections) = (Outcome::InDoubt, 1)
    });
}

#[test]
fn outcomes_and_answers_must_be_true() {
    assert_finds(&[Rule::Mislogged], |e| e.writes()[4].is_confirmed = false);
    assert_finds(&[Rule::FalseForwarded], |e| e.lose(4, Outcome::Forwarded));
    assert_finds(&[Rule::FalseDropped], |e| e.writes()[4].outcome = Outcome::Dropped);
    assert_finds(&[Rule::NoOutcome], |e| e.writes()[4].outcome = Outcome::Pending);
    assert_finds(&[Rule::WrongAnswer], |e| e.stations.wrong_answers = 1);
    assert_finds(&[Rule::StaleAnswer], |e| e.clients.stale_answers = 1);
    assert_finds(&[Rule::FakeAnswer], |e| {
        e.lose(4, Outcome::Dropped);
        e.sent[4].fate = Sent::ANSWERED;
    });
}

#[test]
fn controllers_get_only_what_was_sent_to_them() {
    assert_finds(&[Rule::Stray], |e| e.controllers.malformed = 1);
    assert_finds(&[Rule::Stray], |e| e.arrivals.push(Arrival::default()));
    assert_finds(&[Rule::Stray], |e| e.arrivals.push(Arrival { controller: 1, ..e.arrivals[0] }));
}

#[test]
fn a_fault_is_scored_by_role_and_by_the_stations_node() {
    let report = check(&[fault(&["g1-a"], None), fault(&["g1-b"], None)], false, |e| {
        [0, 3, 4].into_iter().for_each(|sequence| e.lose(sequence, Outcome::Dropped));
        e.lose(5, Outcome::InDoubt);
        e.lost_polls = [0, 3, 4, 5].map(|like| LostPoll(e.sent[like])).to_vec();
    });
    let [on_leader, on_follower] = &report.faults[..] else { panic!("two faults") };
    assert_eq!((on_leader.led.cells, on_leader.followed.cells), (1, 0));
    assert_eq!((on_follower.led.cells, on_follower.followed.cells), (0, 1));
    let harm = on_leader.led;
    assert_eq!((harm.own.lost, harm.survivors.lost, harm.survivors.in_doubt), (1, 2, 1));
    assert_eq!((harm.longest_gap_ms, harm.all().lost, harm.outage_ms), (202.0, 3, 100.0));
    assert_eq!((harm.own.polls_lost, harm.survivors.polls_lost), (1, 2));
    assert_eq!(report.counts.lost_outside_faults, 1);
}
