//! A fixed set of random runs.

use qgate_chain::Record;
use qgate_sim::check::{Promise, Remark};
use qgate_sim::{
    Failure, History, fuzz_seed, gateway_seed, healthy_seed, keep_seed, lossy_seed, odd_seed,
    repeat_seed, run_seed, scan_seed, slow_seed,
};
use rayon::prelude::*;

use crate::excuses::over_their_ceilings;

/// The excuses for a wrong reply or a double run, each of which at most one seed in 50 may need.
const RARE_EXCUSES: [&str; 2] = ["reply:", "run_once: the station's TCP"];

pub(crate) fn failures(
    kind: &str,
    seeds: u64,
    run: fn(u64, bool) -> Result<History, Failure>,
) -> Vec<String> {
    let census =
        |seed| run(seed, false).map(|it| it.census).map_err(|it| format!("seed {seed}: {it}"));
    let runs: Vec<_> = (0..seeds).into_par_iter().map(census).collect();
    let mut failures = Vec::from_iter(runs.iter().filter_map(|it| it.clone().err()));
    for rare in RARE_EXCUSES {
        let is_it = |it: &Remark| matches!(it, Remark::Excuse(why) if why.starts_with(rare));
        let count = runs.iter().flatten().filter(|it| it.keys().any(is_it)).count() as u64;
        failures.extend((count * 50 > seeds).then(|| format!("{count} seeds needed `{rare}`")));
    }
    failures.extend(over_their_ceilings(kind, runs.iter().flatten()));
    failures
}

#[test]
fn random_faults_break_no_promise() {
    assert_eq!(failures("plain", 2_000, run_seed), [""; 0], "`qgate-sim replay SEED` shows a run");
}

#[test]
fn node_that_is_catching_up_refuses_no_resend() {
    run_seed(700_298_086, false).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn resend_that_has_timed_out_does_not_use_up_the_answer() {
    scan_seed(700_407_201, false).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn controllers_that_queue_requests_break_no_promise() {
    assert_eq!(
        failures("scans", 300, scan_seed),
        [""; 0],
        "`qgate-sim replay --scans SEED` shows a run"
    );
}

#[test]
fn slow_controllers_with_a_second_connection_break_no_promise() {
    assert_eq!(
        failures("slow", 100, slow_seed),
        [""; 0],
        "`qgate-sim replay --slow SEED` shows a run"
    );
}

#[test]
fn controllers_without_ids_break_no_promise() {
    assert_eq!(
        failures("no-ids", 300, gateway_seed),
        [""; 0],
        "`qgate-sim replay --no-ids SEED` shows a run"
    );
}

#[test]
fn repairs_of_lost_packets_break_no_promise() {
    assert_eq!(
        failures("lossy", 600, lossy_seed),
        [""; 0],
        "`qgate-sim replay --lossy SEED` shows a run"
    );
}

#[test]
fn stations_that_repeat_and_retry_break_no_promise() {
    assert_eq!(
        failures("repeats", 600, repeat_seed),
        [""; 0],
        "`qgate-sim replay --repeats SEED` shows a run"
    );
}

#[test]
fn connections_that_outlive_their_nodes_break_no_promise() {
    assert_eq!(
        failures("keep", 150, keep_seed),
        [""; 0],
        "`qgate-sim replay --keep SEED` shows a run"
    );
}

#[test]
fn the_checkers_of_kept_connections_can_fail() {
    let mut unseen = vec![Promise::KeptInTime, Promise::Survival];
    for mut history in (0..150).map(|seed| keep_seed(seed, false).unwrap()) {
        for it in history.connections.iter_mut().filter(|it| !it.inheritances.is_empty()) {
            (it.broken_at, it.closed_at) = (Some(it.inheritances[0]), None);
            it.departures.iter_mut().for_each(|at| *at = at.saturating_sub(history.deadline));
        }
        unseen.retain(|it| it.check(&history).is_ok());
        if unseen.is_empty() {
            return;
        }
    }
    panic!("{unseen:?} saw nothing wrong");
}

#[test]
fn a_healthy_cell_under_an_even_load_changes_its_leader_at_most_once() {
    let run = |seed| {
        let history = healthy_seed(seed, false).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
        for cell in &history.cells {
            let records = cell.chain().iter().map(|entry| Record::decode(&entry.body).unwrap());
            // The first election may go to whichever node was up first.
            let terms = records.filter(|it| matches!(it, Record::Term { .. })).count();
            assert!(terms <= 2, "seed {seed} had {terms} terms");
        }
        history.census
    };
    let runs: Vec<_> = (0..24).into_par_iter().map(run).collect();
    assert_eq!(over_their_ceilings("healthy", &runs), [""; 0]);
}

#[test]
fn odd_requests_answers_and_settings_cause_no_panic() {
    assert_eq!(
        failures("odd", 500, odd_seed),
        [""; 0],
        "`qgate-sim replay --odd SEED` shows a run"
    );
}

#[test]
fn altered_packets_cause_no_panic() {
    assert_eq!(
        failures("fuzz", 500, fuzz_seed),
        [""; 0],
        "`qgate-sim replay --fuzz SEED` shows a run"
    );
}

#[test]
fn a_seed_replays_exactly() {
    let essence = |history: History| {
        let chains: Vec<_> = history.cells.iter().map(|cell| cell.chain().to_vec()).collect();
        format!("{:?} {:?} {chains:?}", history.requests, history.deliveries)
    };
    for seed in 0..10 {
        let [first, second] = [seed; 2].map(|seed| essence(run_seed(seed, false).unwrap()));
        assert!(first == second, "seed {seed} took two courses");
    }
}
