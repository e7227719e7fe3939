//! The console's counts, each of which continues the one before.

use std::ops::Range;

use qgate_audit::search::{Items, Local, Request, RunningTallies, Searcher, Tallies, Tally};
use qgate_audit::{Error, Source};
use qgate_chain::{Outcome, Record};
use qgate_history::synthetic::START;

use crate::records::{CONFIRMED, DROPPED, ORIGIN, SECOND, after, command, outcome, settle, write};
use crate::site::{Bodies, Site, traffic};

const PDU: &[u8] = &[6, 0, 1, 0, 1];

/// Searches a folder, and remembers where it was asked to begin.
struct Watched {
    source: Option<Source>,
    began_at: u64,
}

impl Searcher for Watched {
    fn cells(&self) -> Vec<String> {
        vec!["paint".into()]
    }

    fn named_cell(&self, name: &str) -> Result<String, Error> {
        Ok(name.into())
    }

    fn search(&mut self, request: &Request) -> Result<Items, Error> {
        self.began_at = request.cells["paint"].records.start;
        Local::new(self.source.take().unwrap()).search(request)
    }
}

/// The total of a chain in some samples after its start, and the first record that was read for it.
fn count(
    running: &mut RunningTallies,
    bodies: &Bodies,
    window: Range<i64>,
) -> (Option<Tally>, u64) {
    let (site, zero) = (Site::new(), Tallies::sample_of(START));
    site.fill("a", bodies, &[]);
    let mut folder = Watched { source: Some(site.source("a")), began_at: 0 };
    let (cells, samples) = (folder.cells(), zero + window.start..zero + window.end);
    let counted = running.count(&mut folder, cells, samples);
    (counted.get("paint").map(|tallies| tallies.total(0..i64::MAX)), folder.began_at)
}

fn fates(tally: Option<Tally>) -> [u64; 3] {
    let tally = tally.unwrap();
    [tally.forwarded, tally.dropped, tally.in_doubt]
}

#[test]
fn a_continued_count_equals_a_fresh_one_and_reads_only_what_is_new() {
    let (all, mut running) = (traffic(12_000), RunningTallies::new(true));
    let mut last_len = 0;
    for len in (1_777..all.len()).step_by(1_777) {
        // The newest records lie beyond the window, as they do in the console.
        let (bodies, end) = (all[..len].to_vec(), len as i64 / 1_600);
        let (continued, began_at) = count(&mut running, &bodies, end - 4..end);
        assert_eq!(continued, count(&mut RunningTallies::new(true), &bodies, end - 4..end).0);
        assert!(continued.unwrap().forwarded > 500);
        assert!(began_at + 20 >= last_len, "{began_at} of {last_len}");
        last_len = len as u64;
    }
}

#[test]
fn a_write_is_counted_once_however_often_its_outcome_changes() {
    let (mut bodies, mut running) = (traffic(0), RunningTallies::new(false));
    settle(&mut bodies, command("oven", SECOND, PDU), CONFIRMED);
    let open = bodies.len() as u64;
    bodies.push(write("oven", SECOND, PDU));
    settle(&mut bodies, command("mixer", SECOND, PDU), CONFIRMED);
    assert_eq!(fates(count(&mut running, &bodies, 0..1).0), [2, 0, 0]);

    for (end, expected) in [(Outcome::InDoubt, [2, 0, 1]), (DROPPED, [2, 1, 0])] {
        bodies.push(outcome(open, end));
        let (tally, began_at) = count(&mut running, &bodies, 0..1);
        assert_eq!((fates(tally), began_at), (expected, open));
    }
    let (tally, began_at) = count(&mut running, &bodies, 0..1);
    assert_eq!((fates(tally), began_at), ([2, 1, 0], bodies.len() as u64));
}

#[test]
fn writes_that_were_only_counted_are_shared_out_among_their_samples_as_dropped() {
    let (mut bodies, time, until) = (traffic(0), after(3 * SECOND), after(7 * SECOND));
    bodies.push(
        Record::Term { term: 2, time: until, seed: None, leader: "b", after_break: false }
            .to_body(),
    );
    bodies.push(Record::Refused { origin: ORIGIN, time, until, count: 100 }.to_body());
    let dropped = |window| fates(count(&mut RunningTallies::new(false), &bodies, window).0)[1];
    assert_eq!([0..1, 1..2, 2..3, 3..4, 4..5, 0..5].map(dropped), [0, 33, 33, 34, 0, 100]);
}

#[test]
fn counting_starts_afresh_on_another_chain_or_after_the_clock_has_stepped() {
    let chain = |end| {
        let mut bodies = traffic(0);
        for second in [1, 61, 121] {
            settle(&mut bodies, command("oven", second * SECOND, PDU), Outcome::clone(&end));
        }
        bodies
    };
    let mut running = RunningTallies::new(false);
    for window in [30..31, 0..1, 60..61] {
        assert_eq!(fates(count(&mut running, &chain(CONFIRMED), window).0), [1, 0, 0]);
    }
    assert_eq!(count(&mut running, &chain(DROPPED), 60..61).0, None);
    assert_eq!(fates(count(&mut running, &chain(DROPPED), 60..61).0), [0, 1, 0]);
}
