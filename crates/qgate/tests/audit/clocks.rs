//! The chain's order is the truth, and a time is a claim.

use qgate_chain::Purpose::{Begin, End};
use qgate_chain::{Record, Topic};

use crate::breaks::term;
use crate::guard::at;
use crate::modelled::{closed, opened};
use crate::records::{ORIGIN, SECOND, after};
use crate::report::{GUARDED, assert_says, between, event, remark, site_with, words};
use crate::revised::begun;
use crate::site::Site;
use crate::state::set;

fn step_back(second: i64) -> Vec<u8> {
    event(second, Topic::ClockStep, "the wall clock stepped by -600.000 s")
}

#[test]
fn a_write_under_a_fast_or_a_slow_clock_leaves_the_time_around_it_in_doubt() {
    for (second, is_noted) in [(615, true), (-575, false)] {
        let mut bodies = begun();
        set(&mut bodies, 10, 40, 1);
        set(&mut bodies, second, 40, 2);
        bodies.extend(is_noted.then(|| step_back(18)));
        set(&mut bodies, 30, 41, 3);
        let state = Site::honest(&["a"], &bodies)
            .qgate(&format!("state plant a --cell paint --at {}", at(20)));
        state.expect(0, "holding 40  uncertain");
    }
}

#[test]
fn a_lapse_that_began_under_a_fast_clock_covers_the_time_after_the_step() {
    let text = &format!("released since {}", at(615));
    let lapses = [
        ([event(615, Topic::Released, text), event(30, Topic::Resumed, text)], "was released"),
        ([opened(615 * SECOND).to_body(), closed(4, 30 * SECOND).to_body()], "passed"),
    ];
    for ([start, end], note) in lapses {
        let mut bodies = begun();
        set(&mut bodies, 10, 40, 1);
        bodies.extend([start, step_back(18), end]);
        set(&mut bodies, 40, 41, 3);
        let site = site_with(&bodies);
        assert_says(&between(&site, [20, 22]), &["Not guarded throughout.", note]);
        site.qgate(&format!("log a --from {} --to {}", at(20), at(22))).expect(0, note);
    }
}

#[test]
fn notes_keep_their_order_across_a_step_of_the_clocks() {
    for (next, has_it) in [("B", false), ("A", true)] {
        let mut bodies = begun();
        bodies.push(remark(610, "A", Begin, ""));
        set(&mut bodies, 611, 41, 1111);
        bodies.extend(has_it.then(|| remark(612, "A", End, "")));
        bodies.extend([step_back(15), remark(20, next, Begin, "")]);
        set(&mut bodies, 21, 41, 2222);
        bodies.push(remark(30, next, End, ""));
        assert_eq!(words(&site_with(&bodies), "--lot A").contains("2222"), has_it);
    }
}

#[test]
fn a_local_time_is_refused_in_a_zone_that_cant_be_read() {
    let mut site = Site::honest(&["a"], &begun());
    site.environment.push(("TZ", "AST4ADT".into()));
    site.qgate("log a --from 2027-01-01T00:00").expect(2, "TZ=AST4ADT is unknown");
    site.qgate("log a --from 2027-01-01T00:00Z").expect(0, "");
}

#[test]
fn a_search_turns_to_the_archive_for_a_time_that_its_clocks_had_shown_too() {
    let mut bodies = begun();
    bodies[0] = Record::Genesis { version: 6, cell: "paint" }.to_body();
    set(&mut bodies, 600, 40, 1800);
    bodies.push(step_back(10));
    bodies.resize(qgate_history::SEGMENT_RECORDS as usize + 5000, event(25, Topic::Archived, ""));
    set(&mut bodies, 700, 41, 1);
    let mut site = Site::honest(&["a"], &bodies);
    site.outline("a");
    site.offload("a");
    let query = format!("cell=paint&from={}&to={}", at(595), at(605));
    assert_says(&site.serve("log", &query).unwrap_err(), &["are archived"]);
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    assert_says(&site.serve("log", &query).unwrap(), &["[1800]"]);
}

#[test]
fn a_release_that_one_clock_dates_years_back_leaves_the_time_before_it_guarded() {
    let mut bodies = begun();
    for second in [10, 20, 30] {
        set(&mut bodies, second, 40, 1);
    }
    let note = |topic, second, since| event(second, topic, &format!("since {}", at(since)));
    bodies.push(note(Topic::Released, -60_000_000, -60_000_000));
    bodies.extend([note(Topic::Released, 41, 40), note(Topic::Resumed, 50, 40)]);
    let site = site_with(&bodies);
    assert_says(&between(&site, [5, 25]), &[GUARDED]);
    assert_eq!(site.qgate("log a --cell paint --changes --format jsonl").json().len(), 1);
}

/// Bug 2264. The write came at second 101, through the node whose clock is wrong.
#[test]
fn a_search_has_a_note_if_two_clocks_that_differ_may_have_dated_its_writes_outside_it() {
    for ahead in [7, -7, 90_000, -90_000_i64] {
        let text = qgate_chain::dispute_in_words(ahead.abs() * SECOND);
        let mut bodies = begun();
        bodies.extend([100, 100 + ahead].map(|second| event(second, Topic::ClockStep, &text)));
        set(&mut bodies, 101 + ahead, 40, 1800);
        set(&mut bodies, 400, 41, 1);
        let site = site_with(&bodies);
        let search = |[from, to]: [i64; 2]| {
            let log = site.qgate(&format!("log a --from {} --to {}", at(from), at(to)));
            let log = log.expect(0, "");
            (log.out.contains("1800"), log.err.contains("two nodes' clocks differed"))
        };
        assert_eq!(search([101, 103]), (false, true), "{ahead}");
        assert_eq!(search([140, 150]), (false, true), "{ahead}");
        assert_eq!(search([10, 80]), (false, false), "{ahead}");
        assert_eq!(search([200, 500]), (false, false), "{ahead}");
        assert_eq!(search([-200_000, 200_000]), (true, false), "{ahead}");
    }
}

/// Bug 4053. These records are from the future for the machine that reads them.
#[test]
fn a_reader_with_a_slow_clock_cuts_no_period_short() {
    let (mut bodies, ahead) = (begun(), 3_000_000_000);
    for (second, value) in [(0, 1), (10, 2222), (30, 3)] {
        set(&mut bodies, ahead + second, 41, value);
    }
    let site = site_with(&bodies);
    let report = |from| site.serve("report", &format!("cell=paint&from={}", at(ahead + from)));
    assert_says(&report(5).unwrap(), &["2222", "2 in all"]);
    assert_says(&report(60).unwrap_err(), &["is still to come"]);
}

/// Bug 4053. The outage is from second 10 to 100, and the write comes at 101.
#[test]
fn a_leader_with_a_slow_clock_hides_neither_the_break_before_its_term_nor_its_writes() {
    for slow in [50, 3600, 300_000_000] {
        let mut bodies = begun();
        set(&mut bodies, 10, 40, 1);
        bodies.push(term(100 - slow, true));
        set(&mut bodies, 101 - slow, 40, 2);
        let (time, text) = (after(103 * SECOND), &qgate_chain::step_in_words(slow * SECOND));
        let (origin, topic) = (ORIGIN, Topic::ClockStep);
        bodies.push(Record::Note { origin, time, topic, node: "b", text }.to_body());
        set(&mut bodies, 5000, 40, 3);
        set(&mut bodies, 5100, 40, 4);
        let site = site_with(&bodies);
        let notes = |[from, to]: [i64; 2]| {
            site.qgate(&format!("log a --from {} --to {}", at(from), at(to))).expect(0, "").err
        };
        assert_says(&between(&site, [70, 72]), &["no two nodes ran"]);
        assert_says(&notes([70, 72]), &["no two nodes ran"]);
        assert_says(&notes([101, 102]), &["clocks differed"]);
        assert_says(&between(&site, [4990, 5010]), &[GUARDED]);
        assert_eq!(notes([4990, 5010]), "");
    }
}
