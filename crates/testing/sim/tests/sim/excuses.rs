//! A ceiling on how often the checkers may make each excuse, so that none can hide a new fault.
//!
//! `excuses.txt` has how often each kind of seed needed each one when that was last measured.

use std::collections::BTreeMap;
use std::fs;

use qgate_sim::check::{Census, Remark};
use qgate_sim::run_seed;
use rayon::prelude::*;

const MEASURED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sim/excuses.txt");
/// A seed counts only so often for one excuse, or a single flood would decide.
const PER_SEED_MAX: u64 = 3;

/// Any change to the engine gives every seed another course. This leaves a tenth for drift, and five
/// standard deviations of the difference between two runs. An excuse that was never made gets 12.
fn ceiling(measured: u64) -> u64 {
    measured + measured / 10 + 5 * (2 * PER_SEED_MAX * measured).isqrt() + 4 * PER_SEED_MAX
}

fn tally<'a>(runs: impl IntoIterator<Item = &'a Census>) -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::new();
    for (remark, &count) in runs.into_iter().flatten() {
        if let Remark::Excuse(why) = *remark {
            *counts.entry(why).or_default() += count.min(PER_SEED_MAX);
        }
    }
    counts
}

/// Names each excuse that these runs of one `kind` needed too often, and prints their lines for the file.
pub(crate) fn over_their_ceilings<'a>(
    kind: &str,
    runs: impl IntoIterator<Item = &'a Census>,
) -> Vec<String> {
    let file = fs::read_to_string(MEASURED).unwrap();
    let mut complaints = Vec::new();
    for (why, count) in tally(runs) {
        let key = format!("{kind} | {why} | ");
        println!("{key}{count}");
        let measured = file.lines().find_map(|it| it.strip_prefix(&key));
        let most = ceiling(measured.map_or(0, |it| it.parse().unwrap()));
        complaints.extend((count > most).then(|| format!("`{why}` {count} times, of {most}")));
    }
    complaints
}

#[test]
fn an_excuse_may_reach_its_ceiling_and_not_pass_it() {
    let once = Census::from([(Remark::Excuse("a new one"), 1)]);
    let complaints = |seeds| over_their_ceilings("plain", vec![&once; seeds]);
    assert_eq!(complaints(12), [""; 0]);
    assert_eq!(complaints(13), ["`a new one` 13 times, of 12"]);
}

#[test]
fn a_ceiling_fails_runs_that_lose_more_polls_behind_an_excuse() {
    let runs: Vec<_> =
        (0..150).into_par_iter().map(|it| run_seed(it, false).unwrap().census).collect();
    assert_eq!(over_their_ceilings("plain", &runs), [""; 0]);
    // Healthy plants have no such room.
    let complaints = over_their_ceilings("healthy", &runs);
    assert!(complaints.iter().any(|it| it.contains("lost poll: a fault")), "{complaints:?}");
}
