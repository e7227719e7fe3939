//! What the auditor's commands make of the records of polls.

use std::fs;

use qgate_audit::log::Utc;
use qgate_chain::{Observed, Opened, Outcome, Record, Write};

use crate::modelled::{closed, opened};
use crate::records::{CONFIRMED, ORIGIN, SECOND, after, command, pad, settle};
use crate::site::{Bodies, Site, traffic};
use crate::state::set;

/// Appends a poll of the oven from `address` on, with each register's expected and seen value. It is
/// a restarted leader's first unless it has the second of an `earlier` one.
fn poll(
    bodies: &mut Bodies,
    (earlier, second): (Option<i64>, i64),
    address: u16,
    values: &[[u16; 2]],
) {
    let [expected, seen] =
        &[0, 1].map(|at| Vec::from_iter(values.iter().map(|it| it[at].to_be_bytes())));
    let (time, since) =
        (after(second * SECOND), earlier.map_or(Observed::NEVER, |it| after(it * SECOND)));
    let (origin, controller, unit, are_coils) = (ORIGIN, "oven", 1, false);
    let poll =
        Observed { origin, time, since, controller, unit, are_coils, address, expected, seen };
    bodies.push(Record::Observed(poll).to_body());
}

/// Each line's doubt, or else its value and author.
fn state(site: &Site, second: i64) -> String {
    let lines = crate::state::state_at(site, second * SECOND);
    let words =
        lines.iter().map(|it| match ["uncertain", "text", "by"].map(|key| it[key].as_str()) {
            [Some(doubt), ..] => doubt.to_owned(),
            [_, text, by] => format!("{} {}", text.unwrap(), by.unwrap()),
        });
    Vec::from_iter(words).join(", ")
}

fn report(site: &Site) -> String {
    let (from, to) = (Utc(after(15 * SECOND)), Utc(after(99 * SECOND)));
    site.qgate(&format!("report plant a --cell paint --from {from} --to {to}")).expect(0, "").out
}

fn alarms(site: &Site) -> Vec<String> {
    let events = site.qgate("log a --cell paint --events --format jsonl").json();
    let found = events.iter().filter(|it| it["event"] == "observed");
    found.map(|it| it["details"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_restarted_leaders_first_poll_is_held_against_the_last_write() {
    let mut bodies = traffic(0);
    (40..43).for_each(|register| _ = set(&mut bodies, 10, register, 1));
    pad(&mut bodies, 40_000);
    set(&mut bodies, 30, 42, 2);
    pad(&mut bodies, 70_000);
    poll(&mut bodies, (None, 50), 40, &[[9; 2], [1; 2], [2; 2], [5; 2]]);
    poll(&mut bodies, (None, 70), 40, &[[9; 2], [1; 2], [2; 2], [5; 2]]);
    pad(&mut bodies, 100_000);
    let site = Site::honest(&["a"], &bodies);
    for _ in 0..2 {
        assert_eq!(alarms(&site), ["oven unit 1 holding 40 held [9] in place of [1]"]);
        assert_eq!(state(&site, 20), "changing, 1 batch 10.0.0.7, 1 batch 10.0.0.7");
        let later = "9 not through the gate, 1 batch 10.0.0.7, 2 batch 10.0.0.7, 5 seen in a poll";
        assert_eq!([60, 80].map(|it| state(&site, it)), [later; 2]);
        let page = report(&site);
        assert!(
            page.contains("Polls showed 1 change that") && page.contains("2 changes"),
            "{page}"
        );
        site.outline("a");
    }
}

#[test]
fn a_first_poll_accuses_nobody_of_what_a_record_explains() {
    fn write(bodies: &mut Bodies, unit: u8, pdu: &[u8], end: Outcome<&[u8]>) {
        settle(bodies, Write { unit, ..command("oven", 30 * SECOND, pdu) }, end);
    }
    type Cause = fn(&mut Bodies);
    let causes: [(Cause, bool); 6] = [
        (|it| write(it, 1, &[6, 0, 40, 0, 9], Outcome::InDoubt), true),
        (|it| write(it, 1, &[6, 0, 40, 0, 8], Outcome::InDoubt), false),
        (|it| write(it, 2, &[6, 0, 40, 0, 9], CONFIRMED), true),
        (|it| write(it, 2, &[6, 0, 40, 0, 8], CONFIRMED), false),
        (|it| write(it, 2, &[100, 1], CONFIRMED), true),
        (
            |it| {
                let passage = [opened(30 * SECOND), closed(it.len() as u64, 31 * SECOND)];
                it.extend(passage.map(|it| it.to_body()));
            },
            true,
        ),
    ];
    for (number, (cause, explains)) in causes.into_iter().enumerate() {
        let mut bodies = traffic(0);
        set(&mut bodies, 10, 40, 1);
        cause(&mut bodies);
        poll(&mut bodies, (None, 50), 40, &[[9; 2]]);
        let site = Site::honest(&["a"], &bodies);
        let line = if explains { "9 seen in a poll" } else { "9 not through the gate" };
        assert!(state(&site, 60).starts_with(line), "{number}");
        assert_eq!(alarms(&site).is_empty(), explains, "{number}");
        assert_ne!(report(&site).contains("Polls showed"), explains, "{number}");
    }
}

#[test]
fn a_changed_register_is_joined_only_to_those_that_its_poll_or_a_later_record_gave() {
    let mut bodies = traffic(0);
    (40..42).for_each(|register| _ = set(&mut bodies, 10, register, 1));
    poll(&mut bodies, (Some(19), 20), 40, &[[1, 2]]);
    poll(&mut bodies, (Some(39), 40), 40, &[[2, 2], [1, 7]]);
    poll(&mut bodies, (Some(59), 60), 41, &[[7, 8]]);
    poll(&mut bodies, (Some(80), 80), 40, &[[2, 2], [8, 8]]);
    let mut site = Site::honest(&["a"], &bodies);
    let tags = "Name,Controller,Address,Type,Word order\ncount,oven,40,uint32,high first\n";
    fs::write(site.path("tags.csv"), tags).unwrap();
    site.add_setting("tags='tags.csv'");
    assert_eq!(
        [30, 50, 70, 90].map(|it| state(&site, it)),
        ["partial", "131079 not through the gate", "partial", "131080 not through the gate"]
    );
    let page = report(&site);
    assert!(page.contains("131079") && !page.contains("131073"), "{page}");
}

/// Bug 1371.
#[test]
fn a_value_that_the_device_may_have_rounded_accuses_nobody() {
    for (known_until, by, finding) in [
        (20, "holds another value than was written", "a controller held another value"),
        (25, "not through the gate", "did not come through the gate"),
    ] {
        let mut bodies = traffic(0);
        set(&mut bodies, 20, 40, 23);
        poll(&mut bodies, (Some(known_until), 30), 40, &[[23, 20]]);
        let site = Site::honest(&["a"], &bodies);
        assert_eq!(state(&site, 40), format!("20 {by}"));
        let page = report(&site);
        assert!(page.contains(finding) && page.contains("through the gate") == (known_until == 25));
    }
}

/// Bug 1371.
#[test]
fn a_connection_that_was_passed_to_another_controller_silences_no_alarm() {
    let mut bodies = traffic(0);
    set(&mut bodies, 10, 40, 1);
    let Record::Opened(to_oven) = opened(30 * SECOND) else { unreachable!() };
    let to_belt = Record::Opened(Opened { controller: "belt", ..to_oven });
    bodies.extend([to_belt, closed(bodies.len() as u64, 31 * SECOND)].map(|it| it.to_body()));
    poll(&mut bodies, (None, 50), 40, &[[9; 2]]);
    poll(&mut bodies, (Some(69), 70), 40, &[[9, 4]]);
    let site = Site::honest(&["a"], &bodies).with_controller("belt", "127.0.0.8:5020");
    for _ in 0..2 {
        assert_eq!(alarms(&site)[0], "oven unit 1 holding 40 held [9] in place of [1]");
        let lines = ["9 holds another value than was written", "4 not through the gate"];
        assert_eq!([60, 80].map(|it| state(&site, it)), lines);
        site.outline("a");
    }
}

#[test]
fn a_change_across_a_break_is_an_alarm_that_accuses_nobody() {
    let mut bodies = crate::revised::begun();
    set(&mut bodies, 20, 40, 23);
    bodies.push(crate::breaks::term(25, true));
    poll(&mut bodies, (None, 30), 40, &[[20, 20]]);
    let site = Site::honest(&["a"], &bodies);
    assert_eq!(state(&site, 40), "20 holds another value than was written");
    assert_eq!(alarms(&site), ["oven unit 1 holding 40 held [20] in place of [23]"]);
}
