//! `--changes` hides a write only if nothing can have changed its addresses since the last.

use std::fs;

use qgate_audit::feed::{Destination, Format};
use qgate_chain::{Answer, Outcome, Record, Write};
use serde_json::{Value, json};

use crate::feed::{folders, open, round};
use crate::records::{CONFIRMED, ORIGIN, after, command, pad, settle};
use crate::site::{Bodies, Site, traffic};

fn set(bodies: &mut Bodies, unit: u8, value: u8, end: Outcome<&[u8]>) -> u64 {
    settle(bodies, Write { unit, ..command("oven", 0, &[6, 0, 40, 0, value]) }, end)
}

/// The old value of the last write if it is shown, by a search of all, of only that, and by a feed.
fn last_change(bodies: &Bodies) -> Option<Value> {
    let (folders, index) = (folders(bodies), bodies.len() - 2);
    let old_value = |lines: Vec<Value>| {
        lines.into_iter().find(|line| line["index"] == index).map(|it| it["old_values"][0].clone())
    };
    let log = |more: &str| {
        old_value(
            folders
                .site
                .qgate(&format!("log a --cell paint --changes --format jsonl{more}"))
                .json(),
        )
    };
    let out = folders.site.path("out");
    let mut feed = open(&folders, Destination::File(out.clone()), Format::Jsonl);
    feed.keep_to_changes();
    round(&mut feed, &folders).unwrap();
    let fed = fs::read_to_string(out).unwrap().lines().map(|it| it.parse().unwrap()).collect();
    assert_eq!(log(""), old_value(fed));
    assert_eq!(log(""), log(&format!(" --start {index}")));
    log("")
}

/// A write of 100 to unit `own`, what `between` adds, and the same write again.
fn twice(own: u8, between: impl Fn(&mut Bodies)) -> Vec<Option<Value>> {
    let in_chain = |padding: usize| {
        let mut bodies = traffic(0);
        set(&mut bodies, own, 100, CONFIRMED);
        between(&mut bodies);
        let len = bodies.len() + padding;
        pad(&mut bodies, len);
        set(&mut bodies, own, 100, CONFIRMED);
        last_change(&bodies)
    };
    let mut results = vec![in_chain(0), in_chain(5_000)];
    results.dedup();
    results
}

const HIDDEN: [Option<Value>; 1] = [None];
const UNKNOWN: [Option<Value>; 1] = [Some(Value::Null)];

#[test]
fn any_unit_id_of_a_plain_device_may_stand_for_any_other() {
    for (own, other) in [(1, 0), (1, 255), (0, 1), (255, 1), (255, 0), (1, 2)] {
        assert_eq!(twice(own, |it| _ = set(it, other, 200, CONFIRMED)), UNKNOWN, "{own} {other}");
    }

    assert_eq!(twice(255, |it| _ = set(it, 255, 200, CONFIRMED)), [Some(json!(200))]);
}

#[test]
fn a_search_of_one_unit_knows_of_broadcasts() {
    let mut bodies = traffic(0);
    for (unit, value) in [(1, 100), (0, 200), (1, 100)] {
        set(&mut bodies, unit, value, CONFIRMED);
    }
    let output = Site::honest(&["a"], &bodies).qgate("log a --unit 1 --changes --format jsonl");
    assert_eq!(output.expect(0, "1 write went to another unit id").json().len(), 2);
}

#[test]
fn only_an_exception_that_rejects_a_write_leaves_the_old_value() {
    for (code, expected) in [(2, HIDDEN), (6, HIDDEN), (4, UNKNOWN), (5, UNKNOWN), (11, UNKNOWN)] {
        let end = Outcome::Forwarded { waited_us: 5, answer: Answer::Pdu(&[0x86, code][..]) };
        assert_eq!(twice(1, |it| _ = set(it, 1, 200, end)), expected, "{code}");
    }
}

#[test]
fn no_value_is_certain_around_a_write_that_was_overtaken() {
    let late = |of| {
        Record::Late { origin: ORIGIN, time: after(0), of, late_us: 9, overtaken: true }.to_body()
    };
    let overtake = |bodies: &mut Bodies| {
        let overtaken = set(bodies, 1, 50, CONFIRMED);
        set(bodies, 1, 100, CONFIRMED);
        overtaken
    };
    let with_mark = |bodies: &mut Bodies| {
        let overtaken = overtake(bodies);
        bodies.push(late(overtaken));
    };
    assert_eq!(twice(1, with_mark), UNKNOWN);

    // The mark may be logged long after the write has arrived.
    let mut bodies = traffic(0);
    let overtaken = overtake(&mut bodies);
    pad(&mut bodies, 9_000);
    let again = set(&mut bodies, 1, 100, CONFIRMED);
    pad(&mut bodies, 18_000);
    bodies.push(late(overtaken));
    let words = format!("log a --cell paint --changes --start {again} --format jsonl");
    assert_eq!(Site::honest(&["a"], &bodies).qgate(&words).json()[0]["old_values"], json!([null]));
}

#[test]
fn a_write_that_got_no_answer_leaves_no_certain_value() {
    let unanswered = Outcome::Forwarded { waited_us: 5, answer: Answer::Unknown };
    assert_eq!(twice(1, |it| _ = set(it, 1, 100, unanswered)), UNKNOWN);
}

#[test]
fn a_repeat_is_shown_if_its_answer_has_another_value() {
    let last = |answer: &[u8]| {
        let mut bodies = traffic(0);
        set(&mut bodies, 1, 100, CONFIRMED);
        set(&mut bodies, 1, 100, Outcome::Forwarded { waited_us: 5, answer: Answer::Pdu(answer) });
        last_change(&bodies)
    };
    assert_eq!(last(&[6, 0, 40, 0, 80]), Some(json!(100)));
    assert_eq!(last(&[6, 0, 40, 0, 100]), None);
}

#[test]
fn the_table_says_what_such_a_repeat_asked_and_was_told() {
    let (mut bodies, answer) = (traffic(0), Answer::Pdu(&[6, 0, 40, 0, 80][..]));
    set(&mut bodies, 1, 100, CONFIRMED);
    set(&mut bodies, 1, 100, Outcome::Forwarded { waited_us: 5, answer });
    let table = folders(&bodies).site.qgate("log a --cell paint --changes").out;
    assert!(
        table.contains("holding 40 = 100 → 100 (the controller confirmed holding 40 = 80)"),
        "{table}"
    );
}

/// The log doesn't say which ranges a read clears, and function 23 is logged wherever it reads.
#[test]
fn what_function_23_reads_has_no_certain_value() {
    let exchange = |read: u8, written: [u8; 2]| {
        move |bodies: &mut Bodies| {
            let pdu = [23, 0, read, 0, 1, written[0], written[1], 0, 1, 2, 0, 100];
            let answer = Answer::Pdu(&[23, 2, 0, 100][..]);
            let write = Write { unit: 1, ..command("oven", 0, &pdu) };
            settle(bodies, write, Outcome::Forwarded { waited_us: 5, answer });
        }
    };
    for written in [[0, 40], [0, 41], [100, 0]] {
        assert_eq!(twice(1, exchange(40, written)), UNKNOWN, "{written:?}");
        assert_eq!(twice(1, exchange(42, written)), HIDDEN, "{written:?}");
    }
    let mut bodies = traffic(0);
    set(&mut bodies, 1, 100, CONFIRMED);
    exchange(40, [100, 0])(&mut bodies);
    set(&mut bodies, 1, 100, CONFIRMED);
    let words = "log a --cell paint --register 40 --changes --format jsonl";
    assert_eq!(Site::honest(&["a"], &bodies).qgate(words).json().len(), 3);
}

/// The read may be in `logged_reads`, and have cleared its register.
#[test]
fn a_read_by_function_23_is_among_the_changes_though_its_write_repeats() {
    let mut bodies = traffic(0);
    for count in [9, 4] {
        let write = command("oven", 0, &[23, 0, 200, 0, 1, 0, 60, 0, 1, 2, 0, 5]);
        let answer = Answer::Pdu(&[23, 2, 0, count][..]);
        settle(&mut bodies, write, Outcome::Forwarded { waited_us: 5, answer });
    }
    assert!(last_change(&bodies).is_some(), "a read is left out");
}

#[test]
fn a_search_for_what_function_23_read_gives_no_false_old_value_far_from_that() {
    let exchange = |bodies: &mut Bodies, value| {
        let pdu = [23, 0, 100, 0, 1, 16, 104, 0, 1, 2, 0, value];
        let answer = Answer::Pdu(&[23, 2, 0, 0][..]);
        settle(bodies, command("oven", 0, &pdu), Outcome::Forwarded { waited_us: 5, answer });
    };
    let mut bodies = traffic(0);
    exchange(&mut bodies, 10);
    settle(&mut bodies, command("oven", 0, &[6, 16, 104, 0, 99]), CONFIRMED);
    exchange(&mut bodies, 20);
    let site = Site::honest(&["a"], &bodies);
    let old_value = |more: &str| {
        let lines =
            site.qgate(&format!("log a --cell paint --changes --format jsonl{more}")).json();
        lines.last().unwrap()["old_values"][0].clone()
    };
    assert_eq!([old_value(""), old_value(" --register 100")], [json!(99), Value::Null]);
}

#[test]
fn a_search_by_register_finds_what_function_23_read() {
    let mut bodies = traffic(0);
    for _ in 0..2 {
        let write = command("oven", 0, &[23, 0, 100, 0, 2, 0, 10, 0, 1, 2, 0, 7]);
        let answer = Answer::Pdu(&[23, 4, 0, 0, 0, 0][..]);
        settle(&mut bodies, write, Outcome::Forwarded { waited_us: 5, answer });
    }
    let site = Site::honest(&["a"], &bodies);
    let log = |more: &str| site.qgate(&format!("log a --cell paint {more}"));
    assert_eq!(log("--register 101 --format jsonl").json().len(), 2);
    assert_eq!(log("--register 101 --changes --format jsonl").json().len(), 2);
    assert_eq!(log("--register 102 --format jsonl").json().len(), 0);
    assert_eq!(log("--register 10 --changes --format jsonl").json().len(), 1);
    let table = log("--register 101").out;
    assert!(table.contains("holding 10 = 7, then reads holding 100-101"), "{table}");
}

/// Relay boards take 0x5500 for a toggle, and other devices take 1 for on or for off.
#[test]
fn a_vendor_s_own_value_leaves_a_coil_unknown() {
    let last = |values: [u16; 2]| {
        let mut bodies = traffic(0);
        for [high, low] in values.map(u16::to_be_bytes) {
            settle(&mut bodies, command("oven", 0, &[5, 0, 40, high, low]), CONFIRMED);
        }
        last_change(&bodies)
    };
    assert_eq!(last([0x5500, 0x5500]), Some(Value::Null));
    assert_eq!(last([1, 0xFF00]), Some(Value::Null));
    assert_eq!(last([0xFF00, 1]), Some(json!(1)));
    assert_eq!(last([0xFF00, 0xFF00]), None);
    assert_eq!(last([0, 0]), None);
}

#[test]
fn a_line_says_whether_an_answer_rejects_a_write_or_confirms_another() {
    let (one, two): (&[u8], &[u8]) = (&[6, 0, 40, 19, 136], &[16, 0, 40, 0, 2, 4, 0, 1, 0, 2]);
    let cases: [(_, &[u8], _, _); 6] = [
        (one, &[0x86, 2], true, None),
        (one, &[0x86, 4], false, None),
        (one, &[0x86, 11], false, None),
        (one, &[6, 0, 40, 7, 208], false, Some("the controller confirmed holding 40 = 2000")),
        (two, &[16, 0, 40, 0, 1], false, Some("the controller confirmed 1 from holding 40 on")),
        (two, &[16, 0, 40, 0, 2], false, None),
    ];
    let mut bodies = traffic(0);
    for (pdu, answer, ..) in cases {
        let end = Outcome::Forwarded { waited_us: 5, answer: Answer::Pdu(answer) };
        settle(&mut bodies, command("oven", 0, pdu), end);
    }
    let site = Site::honest(&["a"], &bodies);
    let (lines, table) = (site.qgate("log a --format jsonl").json(), site.qgate("log a").out);
    assert_eq!(lines.len(), cases.len());
    for ((line, row), (.., is_rejected, odd)) in lines.iter().zip(table.lines().skip(1)).zip(cases)
    {
        assert_eq!((line["rejected"] == true, line["odd_answer"].as_str()), (is_rejected, odd));
        assert_eq!(row.contains("odd answer"), odd.is_some_and(|it| row.contains(it)), "{row}");
    }
}
