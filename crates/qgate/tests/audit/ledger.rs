//! Reports and searches for changes are certain of no more than a state is.

use std::fs;

use qgate_audit::feed::{Destination, Format};
use qgate_chain::{Answer, DropReason, Observed, Outcome, Record, Write};

use crate::bucket::Bucket;
use crate::feed::{folders, open, round};
use crate::records::{CONFIRMED, ORIGIN, SECOND, after, command, outcome, pad, settle};
use crate::report::{TAGS, assert_says, between, site_with};
use crate::revised::{Revised, begun};
use crate::site::{Bodies, Site};
use crate::state::set;

const BITS: &str =
    "name,controller,address,type\nbypass,oven,10 bit 0,bool\nlamp,oven,10 bit 1,bool\n";
const READ_41: &[u8] = &[3, 0, 41, 0, 1];
const READ: Outcome<&[u8]> =
    Outcome::Forwarded { waited_us: 5, answer: Answer::Pdu(&[3, 2, 0, 5]) };
const UNANSWERED: Outcome<&[u8]> = Outcome::Forwarded { waited_us: 5, answer: Answer::Unknown };

/// A poll whose value the leader could explain.
fn polled(bodies: &mut Bodies, second: i64, address: u16, value: u16) {
    let (origin, time, seen) = (ORIGIN, after(second * SECOND), &[value.to_be_bytes()]);
    let (since, controller, unit, are_coils, expected) = (time, "oven", 1, false, seen);
    let poll =
        Observed { origin, time, since, controller, unit, are_coils, address, expected, seen };
    bodies.push(Record::Observed(poll).to_body());
}

#[test]
fn a_report_gives_no_old_value_that_a_record_has_put_in_doubt() {
    for (pdu, end) in [(&[6, 0, 41, 0, 9][..], UNANSWERED), (READ_41, READ)] {
        for (value, count) in [(5, "0 or 1 or more"), (7, "1 or more")] {
            let mut bodies = begun();
            set(&mut bodies, 5, 41, 5);
            settle(&mut bodies, command("oven", 20 * SECOND, pdu), end);
            set(&mut bodies, 30, 41, value);
            let page = between(&site_with(&bodies), [10, 40]);
            assert_says(&page, &[&format!("speed oven ? → {value}"), count]);
            assert!(!page.contains("No confirmed write changed"), "{page}");
        }
    }
}

#[test]
fn a_report_lists_a_toggle_and_a_write_to_a_tag_that_a_poll_has_shown_in_part() {
    let mut bodies = begun();
    set(&mut bodies, 1, 0, 0x4141);
    polled(&mut bodies, 5, 2, 0);
    set(&mut bodies, 20, 0, 0x4242);
    settle(&mut bodies, command("oven", 30 * SECOND, &[5, 0, 7, 0x55, 0]), CONFIRMED);
    assert_says(&between(&site_with(&bodies), [10, 40]), &["? → partly written", "Doubtful: 1."]);
}

#[test]
fn a_report_follows_a_value_whatever_the_lists_call_it() {
    let mut chain = Revised::new();
    let lists = [TAGS, &TAGS.replace("setpoint", "zone"), TAGS];
    for ((second, value), list) in [(10, 1800), (20, 2600), (30, 1800)].into_iter().zip(lists) {
        chain.apply_tags(second, list);
        set(&mut chain.bodies, second + 1, 40, value);
    }
    let site = chain.site();
    assert_says(&between(&site, [15, 40]), &["setpoint oven 260.0 °C → 180.0 °C"]);
    assert!(!between(&site, [15, 25]).contains("none in the log"));
}

#[test]
fn a_report_is_unsure_of_a_value_that_may_have_come_after_its_end() {
    let mut bodies = begun();
    // A paused node held the third write.
    for (second, register, value) in [(5, 40, 1800), (23, 40, 2600), (19, 60, 1)] {
        set(&mut bodies, second, register, value);
    }
    set(&mut bodies, 30, 60, 1);
    assert_says(
        &between(&site_with(&bodies), [10, 20]),
        &["under way (record 4); last confirmed 260.0"],
    );
}

#[test]
fn a_poll_of_another_value_ends_an_old_value_even_if_the_log_explains_it() {
    let mut bodies = begun();
    set(&mut bodies, 5, 40, 1800);
    polled(&mut bodies, 10, 40, 2000);
    pad(&mut bodies, 100_000);
    let last = set(&mut bodies, 20, 40, 1800);
    let site = Site::honest(&["a"], &bodies);
    site.outline("a");
    for start in [3, last] {
        assert_eq!(
            site.qgate(&format!("log a --cell paint --changes --format jsonl --start {start}"))
                .json()
                .len(),
            1
        );
    }
}

#[test]
fn all_unit_ids_and_names_are_one_device_unless_it_is_a_gateway() {
    let cases = [
        ("oven", 2, false, true),
        ("oven", 2, true, false),
        ("oven", 255, true, true),
        ("twin", 1, true, true),
    ];
    for (controller, unit, is_gateway, is_one) in cases {
        for (pdu, end) in [(&[6, 0, 41, 0, 9][..], CONFIRMED), (READ_41, READ)] {
            let mut bodies = begun();
            set(&mut bodies, 10, 41, 5);
            settle(&mut bodies, Write { unit, ..command(controller, 20 * SECOND, pdu) }, end);
            let last = set(&mut bodies, 30, 41, 5);
            let mut site = Site::honest(&["a"], &bodies);
            if is_gateway {
                site = site.with_gateway();
            }
            if controller == "twin" {
                site = site.with_controller("twin", "127.0.0.9:5020").with_gateway();
            }
            let state =
                site.qgate(&format!("state plant a --cell paint --format jsonl --before {last}"));
            let log = site
                .qgate("log a --plant plant --controller oven --unit 1 --changes --format jsonl");
            let is_noted = log.err.contains("1 write went to another unit id or controller name");
            let found = [state.json()[0]["value"].is_null(), is_noted, log.json().len() == 2];
            assert_eq!(found, [is_one; 3], "{pdu:?} to unit {unit} of {controller}");
        }
    }
}

#[test]
fn a_bit_is_given_to_the_write_that_changed_it() {
    let mut bodies = begun();
    set(&mut bodies, 1, 10, 0);
    let bypass =
        settle(&mut bodies, command("oven", 2 * SECOND, &[22, 0, 10, 255, 254, 0, 1]), CONFIRMED);
    let lamp = set(&mut bodies, 3, 10, 3);
    pad(&mut bodies, 140_000);
    set(&mut bodies, 4, 10, 7);
    let site = site_with(&bodies);
    fs::write(site.path("tags.csv"), BITS).unwrap();
    for _ in 0..2 {
        let lines = site.qgate("state plant a --cell paint --tagged --format jsonl").json();
        assert_eq!([&lines[0]["index"], &lines[1]["index"]], [bypass, lamp]);
        site.outline("a");
    }
    site.qgate("verify plant a").expect(0, "intact");
}

#[test]
fn a_tiny_scale_keeps_its_digits() {
    let mut bodies = begun();
    set(&mut bodies, 1, 40, 4);
    let site = site_with(&bodies);
    fs::write(site.path("tags.csv"), "name,controller,address,scale\nvacuum,oven,40,1e-10\n")
        .unwrap();
    site.qgate("state plant a --cell paint").expect(0, "0.0000000004");
}

#[test]
fn a_search_by_tag_is_whole_or_fails_whichever_request_its_bucket_refuses() {
    let mut chain = Revised::new();
    chain.apply_tags(1, TAGS);
    set(&mut chain.bodies, 5, 40, 1800);
    let mut site = chain.site();
    let bucket = Bucket::start(&mut site);
    site.qgate("archive plant a --to s3://audit").expect(0, "");
    let search = || site.qgate("log s3://audit --plant plant --tag setpoint");
    bucket.fail_only(0);
    search().expect(0, "180.0");
    for number in 1..=bucket.fail_only(0) {
        bucket.fail_only(number);
        let said = search();
        assert!(said.code == 2 || said.out.contains("180.0"), "request {number}: {said:?}");
    }
}

#[test]
fn a_gateway_was_one_before_the_file_said_so_and_a_former_twin_still_counts() {
    let mut chain = Revised::new();
    let twin = "[[cell.controller]]\nname='twin'\naddress='127.0.0.9:5020'\nport=6002\n";
    chain.apply(1, &(chain.plant.clone() + twin), TAGS);
    for (second, controller, unit, value) in
        [(2, "oven", 1, 5), (4, "twin", 1, 6), (6, "oven", 1, 5), (8, "oven", 2, 7)]
    {
        let pdu = [6, 0, 41, 0, value];
        settle(
            &mut chain.bodies,
            Write { unit, ..command(controller, second * SECOND, &pdu) },
            CONFIRMED,
        );
    }
    let site = chain.site().with_gateway();
    assert_eq!(crate::state::values(&site, 20), "5 7 other_unit");
    assert_eq!(site.qgate("log a --plant plant --changes --format jsonl").json().len(), 4);
}

/// Bug 1366.
#[test]
fn an_unanswered_write_may_run_after_any_that_is_confirmed_within_a_minute() {
    let mut bodies = begun();
    for register in 41..=43 {
        settle(&mut bodies, command("oven", SECOND, &[6, 0, register, 0, 9]), UNANSWERED);
    }
    let dropped = settle(&mut bodies, command("oven", SECOND, &[6, 0, 44, 0, 9]), Outcome::InDoubt);
    for (register, value) in [(41, 5), (42, 5), (43, 9), (44, 5)] {
        set(&mut bodies, 2, register, value);
    }
    bodies.push(outcome(dropped, Outcome::Dropped(DropReason::Late)));
    set(&mut bodies, 62, 42, 5);
    pad(&mut bodies, 40 * 4096);
    let site = Site::honest(&["a"], &bodies);
    for _ in ["from the records", "from an outline"] {
        assert_eq!(crate::state::values(&site, 10), "straggler straggler 9 5");
        assert_eq!(crate::state::values(&site, 70), "straggler 5 9 5");
        site.outline("a");
    }
}

#[test]
fn a_repeat_may_undo_an_unanswered_write_that_ran_after_a_later_one() {
    let mut bodies = begun();
    settle(&mut bodies, command("oven", SECOND, &[6, 0, 41, 0, 9]), UNANSWERED);
    set(&mut bodies, 2, 41, 5);
    let first = set(&mut bodies, 3, 41, 5);
    for second in [30, 70, 80] {
        pad(&mut bodies, 4096 * (second / 10) as usize);
        set(&mut bodies, second, 41, 5);
    }
    let site = Site::honest(&["a"], &bodies);
    // Only the write of second 70 surely ran after it, so only the last repeats a known value.
    for (start, count) in [(0, 5), (first, 3), (3 * 4096, 2), (7 * 4096, 1), (8 * 4096, 0)] {
        let lines = site
            .qgate(&format!("log a --cell paint --changes --format jsonl --start {start}"))
            .json();
        assert_eq!(lines.len(), count, "from record {start}");
    }
    let folders = folders(&bodies);
    let out = folders.site.path("out");
    let mut feed = open(&folders, Destination::File(out.clone()), Format::Jsonl);
    feed.keep_to_changes();
    round(&mut feed, &folders).unwrap();
    assert_eq!(fs::read_to_string(out).unwrap().matches("\"controller\":\"oven\"").count(), 5);
}

#[test]
fn a_panels_change_of_one_bit_is_no_change_of_its_neighbour() {
    let mut bodies = begun();
    set(&mut bodies, 1, 10, 2);
    let (origin, time, since) = (ORIGIN, after(20 * SECOND), after(19 * SECOND));
    let (controller, unit, are_coils, expected, seen) = ("oven", 1, false, &[[0, 2]], &[[0, 3]]);
    let poll =
        Observed { origin, time, since, controller, unit, are_coils, address: 10, expected, seen };
    bodies.push(Record::Observed(poll).to_body());
    let site = site_with(&bodies);
    fs::write(site.path("tags.csv"), BITS).unwrap();
    let page = between(&site, [10, 30]);
    assert!(page.contains("bypass oven 0 → 1") && !page.contains("1 → 1"), "{page}");
}

/// Bug 2540.
#[test]
fn a_separate_device_is_apart_from_its_host_s_other_ports_and_one_under_all_its_unit_ids() {
    let mut bodies = begun();
    set(&mut bodies, 1, 41, 5);
    settle(&mut bodies, command("port2", 5 * SECOND, &[6, 0, 41, 0, 9]), CONFIRMED);
    let other_unit = Write { unit: 2, ..command("port2", 20 * SECOND, &[6, 0, 41, 0, 7]) };
    settle(&mut bodies, other_unit, CONFIRMED);
    let mut site = Site::honest(&["a"], &bodies).with_controller("port2", "127.0.0.9:5021");
    site.add_setting("separate_device=true");
    assert_eq!([10, 30].map(|it| crate::state::values(&site, it)), ["5 9", "5 other_unit 7"]);
}

#[test]
fn a_device_that_is_listed_under_two_addresses_is_one_device() {
    let mut bodies = begun();
    set(&mut bodies, 1, 41, 5);
    settle(&mut bodies, command("port2", 5 * SECOND, &[6, 0, 41, 0, 9]), CONFIRMED);
    let site = Site::honest(&["a"], &bodies).with_controller("port2", "127.0.0.9:5021");
    assert_eq!(crate::state::values(&site, 10), "other_unit 9");
    assert_eq!(crate::state::values(&site.with_gateway(), 10), "5 9");
}

#[test]
// Open bug 1367.
#[should_panic(expected = "the overwritten value is certain")]
fn a_device_that_is_listed_under_two_network_cards_is_one_device() {
    let mut bodies = begun();
    set(&mut bodies, 1, 41, 5);
    settle(&mut bodies, command("card2", 5 * SECOND, &[6, 0, 41, 0, 9]), CONFIRMED);
    let site = Site::honest(&["a"], &bodies).with_controller("card2", "127.0.0.8:5020");
    assert!(crate::state::values(&site, 10) != "9 5", "the overwritten value is certain");
}

#[test]
fn a_search_without_a_plant_file_knows_a_devices_ports_from_the_revisions() {
    let mut chain = Revised::new();
    let second = "[[cell.controller]]\nname='port2'\naddress='127.0.0.9:5021'\nport=6002\n";
    chain.apply(1, &(chain.plant.clone() + second), TAGS);
    for (second, name) in (5..).zip(["oven", "oven", "port2", "oven"]) {
        let pdu = [6, 0, 41, 0, name.len() as u8];
        settle(&mut chain.bodies, command(name, second * SECOND, &pdu), CONFIRMED);
    }
    let lines = chain.site().qgate("log a --changes --format jsonl").json();
    assert_eq!(lines.len(), 3, "only the first repeat is known to change nothing");
}

#[test]
fn a_device_that_another_cell_lists_has_no_certain_value() {
    let mut chain = Revised::new();
    let wash = "[[cell]]\nname='wash'\nnodes=['a','b','c']\n\
                [[cell.controller]]\nname='dryer'\naddress='127.0.0.9:5020'\nport=6002\n";
    let plants = [chain.plant.clone(), chain.plant.clone() + wash, chain.plant.clone()];
    for (second, plant) in [0, 20, 40].into_iter().zip(&plants) {
        chain.apply(second, plant, TAGS);
        [5, 10].into_iter().for_each(|later| _ = set(&mut chain.bodies, second + later, 41, 5));
    }
    let site = chain.site();
    let values = [15, 35, 42, 47].map(|second| crate::state::values(&site, second));
    assert_eq!(values, ["5", "other_cell", "other_cell", "5"]);
    assert_says(&between(&site, [1, 48]), &["Can't be shown.", "09:00:20 09:00:40 another cell"]);
    let lines = site.qgate("log a --plant plant --changes --format jsonl").json();
    assert_eq!(lines.len(), 4, "a repeat may undo the other cell's write");
    pad(&mut chain.bodies, 2 * 4096);
    chain.apply(60, &plants[1], TAGS);
    set(&mut chain.bodies, 65, 41, 5);
    chain.apply(70, &plants[0], TAGS);
    pad(&mut chain.bodies, 4 * 4096);
    let last = set(&mut chain.bodies, 75, 41, 5);
    let words = format!("log a --plant plant --cell paint --changes --format jsonl --start {last}");
    assert_eq!(chain.site().qgate(&words).json().len(), 1, "so it may in a later block");
}

#[test]
fn a_report_lists_a_repeated_broadcast_however_many_units_it_undoes() {
    for (last, is_gateway) in [(4, true), (5, true), (9, true), (9, false)] {
        let mut bodies = begun();
        let own = (1..=last).map(|unit| (10, unit, 7));
        for (second, unit, value) in [(5, 0, 3)].into_iter().chain(own).chain([(30, 0, 3)]) {
            let pdu = [6, 0, 41, 0, value];
            settle(
                &mut bodies,
                Write { unit, ..command("oven", second * SECOND, &pdu) },
                CONFIRMED,
            );
        }
        let site = site_with(&bodies);
        let page = between(&if is_gateway { site.with_gateway() } else { site }, [20, 40]);
        assert_says(&page, &[&format!("controller name may have changed {last} values")]);
    }
}
