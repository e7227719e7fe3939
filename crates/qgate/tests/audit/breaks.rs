//! The chain vouches for no time through which no two nodes ran.

use std::fs;

use qgate_chain::Purpose::Comment;
use qgate_chain::{Record, Topic};

use crate::guard::{at, guard_note};
use crate::records::{CONFIRMED, ORIGIN, SECOND, after, pad};
use crate::report::{GUARDED, TAGS, assert_says, between, remark, set_lot, site_with, words};
use crate::revised::{Revised, begun, begun_in};
use crate::site::Site;
use crate::state::{set, values};

const UNSHOWN: &str = "Can't be shown.";
const NOTE: &str = "no two nodes ran through some of this time";

pub(crate) fn term(second: i64, after_break: bool) -> Vec<u8> {
    let (time, seed) = (after(second * SECOND), Some([7; 32]));
    Record::Term { term: second as u64, time, leader: "b", seed, after_break }.to_body()
}

/// The cell is last known to run at second 600, and goes on at 1000.
fn outage(after_break: bool, blocks: usize) -> Site {
    let mut bodies = begun();
    set(&mut bodies, 5, 41, 1);
    set(&mut bodies, 5, 42, 2);
    // A node that returns logs what it has kept, with its old time.
    bodies.extend([guard_note(Topic::Idle, 600, ""), guard_note(Topic::Operator, 20, "")]);
    pad(&mut bodies, 8 + blocks * 4096);
    bodies.push(term(1000, after_break));
    set(&mut bodies, 1010, 41, 1);
    set(&mut bodies, 1100, 41, 1);
    let site = site_with(&bodies);
    site.outline("a");
    site
}

#[test]
fn a_break_doubts_each_value_from_the_last_record_before_it_until_it_is_written_again() {
    for blocks in [0, 20] {
        let states = |site| [590, 700, 1005, 1020].map(|second| values(site, second));
        let (broken, sound) = (outage(true, blocks), outage(false, blocks));
        assert_eq!(states(&sound), ["1 2"; 4]);
        let doubted = "unvouched unvouched";
        assert_eq!(states(&broken), ["1 2", doubted, doubted, "1 unvouched"]);
        let changes = |site: &Site| site.qgate("log a --changes --format jsonl").json().len();
        assert_eq!([&sound, &broken].map(changes), [2, 3]);
    }
}

#[test]
fn each_answer_on_a_time_that_meets_a_break_says_so_and_no_other_does() {
    let site = outage(true, 20);
    for ([from, to], listed) in [
        ([1, 590], None),
        ([1, 700], Some("09:10:00 09:11:40")),
        ([700, 800], Some("09:11:40 09:13:20")),
        ([700, 1050], Some("09:11:40 09:16:40")),
        ([1, 1050], Some("09:10:00 09:16:40")),
        ([1001, 1050], None),
    ] {
        let page = between(&site, [from, to]);
        match listed {
            Some(times) => assert_says(&page, &[UNSHOWN, &format!("{times} no two nodes ran")]),
            None => assert_says(&page, &[GUARDED]),
        }
        let times = format!("--from {} --to {}", at(from), at(to));
        for filter in ["", " --register 41", " --changes"] {
            let log = site.qgate(&format!("log a {times}{filter}")).expect(0, "");
            assert_eq!(log.err.contains(NOTE), listed.is_some(), "{times}{filter}");
        }
        let export = site.qgate(&format!("export plant a --cell paint {times}"));
        assert_eq!(export.err.contains(NOTE), listed.is_some(), "{export:?}");
        let is_flagged = export.out.lines().next().map(|it| it.contains("\"break\":true"));
        assert!(is_flagged.is_none_or(|it| it == listed.is_some()), "{times}");
    }
    assert!(!site.qgate("log a --events").expect(0, "after a break").out.contains("idle"));
}

#[test]
fn an_export_of_a_part_says_whether_its_breaks_have_records() {
    for (version, verdict) in [(6, UNSHOWN), (7, "Guarded as far as this export shows.")] {
        let mut bodies = begun_in(version);
        let firsts = [10, 20, 30, 40].map(|second| set(&mut bodies, second, 41, 1));
        let site = site_with(&bodies);
        let export = site.qgate(&format!("export plant a --cell paint --start {}", firsts[1]));
        fs::write(site.path("part"), export.out).unwrap();
        let page = site.qgate(&format!("report plant part --cell paint --from {}", at(25)));
        assert_says(&page.expect(0, "").out.replace("&#39;", "'"), &[verdict]);
    }
}

#[test]
fn a_lot_may_have_begun_in_a_break() {
    let mut bodies = begun();
    set_lot(&mut bodies, 10, b"B-4711", CONFIRMED);
    bodies.push(term(100, true));
    set_lot(&mut bodies, 110, b"B-4712", CONFIRMED);
    bodies.push(remark(120, "C-1", Comment, "checked"));
    let site = site_with(&bodies);
    assert_says(
        &words(&site, "--lot B-4712"),
        &["From 2027-01-01 09:00:10", "that early", UNSHOWN],
    );
    assert_says(&words(&site, "--lot C-1"), &["From 2027-01-01 09:00:10", "that early", UNSHOWN]);
}

/// Bug 1361. The plant was changed and changed back while no node ran.
#[test]
fn a_removal_that_no_node_has_run_lies_in_a_break() {
    let mut chain = Revised::new();
    chain.apply_tags(1, TAGS);
    set(&mut chain.bodies, 2, 41, 1);
    chain.apply(10, &chain.plant.replace("paint", "wash"), TAGS);
    *chain.bodies.last_mut().unwrap() = term(19, true);
    chain.apply_tags(20, TAGS);
    let site = chain.site();
    assert_says(&between(&site, [5, 15]), &[UNSHOWN]);
    assert_eq!(values(&site, 15), "unvouched");
}

#[test]
fn the_records_of_an_earlier_format_vouch_for_no_time_until_the_upgrade() {
    let mut bodies = begun_in(6);
    set(&mut bodies, 5, 41, 1);
    bodies.push(guard_note(Topic::Unguarded, 20, "oven: bypassed"));
    bodies.push(guard_note(Topic::Guarded, 30, "oven: back"));
    set(&mut bodies, 40, 41, 2);
    bodies.push(term(100, true));
    [110, 130].into_iter().for_each(|second| _ = set(&mut bodies, second, 41, 3));
    let site = site_with(&bodies);
    assert_says(&between(&site, [1, 10]), &[UNSHOWN, "before 0.7.0"]);
    assert_says(&between(&site, [1, 35]), &["Not guarded throughout."]);
    assert_says(&between(&site, [105, 120]), &[GUARDED]);
    assert_eq!([10, 50, 120].map(|it| values(&site, it)), ["1", "unvouched", "3"]);
}

#[test]
fn in_an_earlier_format_two_starts_in_one_gap_or_a_reload_end_a_values_certainty() {
    let note = |topic, node, second: i64| {
        let time = after(second * SECOND);
        Record::Note { origin: ORIGIN, time, topic, node, text: "" }.to_body()
    };
    let started = |node, second| note(Topic::Started, node, second);
    for (events, is_doubted) in [
        (vec![term(50, false), started("a", 40), started("b", 49)], true),
        (vec![note(Topic::PlantChanged, "a", 20)], true),
        (vec![term(50, false), started("a", 40), started("a", 49)], false),
        // The nodes restart one at a time.
        (vec![term(40, false), started("a", 40), term(50, false), started("b", 50)], false),
        (vec![term(40, false), started("a", 45), started("b", 50)], false),
    ] {
        let mut bodies = begun_in(6);
        set(&mut bodies, 5, 41, 1);
        set(&mut bodies, 10, 42, 2);
        let is_outage = is_doubted && events.len() > 1;
        bodies.extend(events);
        // The second search begins in another run.
        pad(&mut bodies, 2 * 4096);
        [60, 90].into_iter().for_each(|second| _ = set(&mut bodies, second, 42, 3));
        let expected = if is_doubted {
            ["1", "unvouched unvouched", "unvouched 3"]
        } else {
            ["1", "1 2", "1 3"]
        };
        let site = site_with(&bodies);
        assert_eq!([8, 30, 70].map(|it| values(&site, it)), expected);

        // Bug 2261: a search says the same.
        for from in [1, 55] {
            let log = site.qgate(&format!("log a --from {} --changes --format jsonl", at(from)));
            let old = log.json().pop().unwrap()["old_values"][0].as_u64();
            assert_eq!(old, (!is_doubted).then_some(2));
        }
        let notes = [[1, 8], [20, 30], [1, 70], [55, 70]].map(|it| has_note(&site, it));
        assert_eq!(notes, [false, is_outage, is_outage, false]);
    }
}

/// Bug 2260. A node that starts alone dates its notes by its own clock.
#[test]
fn a_search_inside_a_break_has_its_note_although_an_earlier_record_is_dated_later() {
    for blocks in [0, 70] {
        let mut bodies = begun();
        bodies.push(guard_note(Topic::Started, 90_000, ""));
        set(&mut bodies, 5, 41, 1);
        pad(&mut bodies, 8 + blocks * 4096);
        set(&mut bodies, 600, 41, 2);
        bodies.push(term(1000, true));
        set(&mut bodies, 1010, 41, 3);
        let site = site_with(&bodies);
        let times = [[1, 590], [700, 800], [1001, 1005]];
        assert_eq!(times.map(|it| has_note(&site, it)), [false, true, false]);
    }
}

fn has_note(site: &Site, [from, to]: [i64; 2]) -> bool {
    let log = site.qgate(&format!("log a --from {} --to {}", at(from), at(to)));
    log.expect(0, "").err.contains(NOTE)
}

/// Bug 2100.
#[test]
fn a_time_that_a_fast_clock_once_showed_still_lies_in_a_break_or_beyond_a_folder() {
    let mut bodies = begun();
    [10, 100, 20].into_iter().for_each(|second| _ = set(&mut bodies, second, 41, 1));
    let state = format!("state plant a --cell paint --at {}", at(50));
    site_with(&bodies).qgate(&state).expect(2, "covers only the time up to");
    bodies.push(term(200, true));
    assert_eq!(values(&site_with(&bodies), 50), "unvouched");
}
