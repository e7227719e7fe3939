//! What readers work out about a write from the rest of its chain.

use std::collections::HashMap;
use std::fs;

use qgate_chain::{
    Answer, DropReason, IdStyle, Outcome, Outcomes, Receipt, Receipts, Record, Session, Statement,
    Topic, Write, WriteVersion,
};
use serde_json::{Value, json};

use crate::records::{
    CONFIRMED, DROPPED, ORIGIN, SECOND, after, command, outcome, pad, release_note, settle,
};
use crate::site::{Site, traffic};

const SET_40: &[u8] = &[6, 0, 40, 0, 3];

fn receipt(index: u64, receipt: Receipt) -> Vec<u8> {
    let mut list = Vec::new();
    Statement::Receipts(Receipts::of(index, receipt)).encode(&mut list);
    Record::Outcomes(Outcomes::parse(&list).unwrap()).to_body()
}

#[test]
fn a_write_without_a_receipt_has_its_retries_marked_under_any_id() {
    let (mut bodies, mut expected) = (traffic(0), Vec::new());
    let at = |second: i64| Write {
        session: Some(Session::new(second as u32, 0, IdStyle::Opening)),
        transaction: second as u16,
        ..command("oven", second * SECOND, SET_40)
    };
    // It is from before the upgrade, and so needs no receipt.
    settle(&mut bodies, command("oven", 0, SET_40), CONFIRMED);
    let slow = settle(&mut bodies, at(1), CONFIRMED);
    let lost = settle(&mut bodies, at(2), CONFIRMED);
    expected.extend([slow, lost].map(|index| json!([index, null])));
    pad(&mut bodies, 4100);
    bodies.push(receipt(slow, Receipt::Delivered));
    pad(&mut bodies, 6 * 4096);
    let mut log = |write, end, kind: Option<Receipt>, retry_of: Option<u64>| {
        let index = settle(&mut bodies, write, end);
        bodies.extend(kind.map(|kind| receipt(index, kind)));
        expected.push(json!([index, retry_of]));
        Some(index)
    };
    let [delivered, broadcast, closed, timed_out, _] = Receipt::ALL.map(Some);
    let unanswered = Outcome::Forwarded { waited_us: 1, answer: Answer::Unknown };
    log(Write { unit: 2, ..at(61) }, CONFIRMED, delivered, None);
    log(at(61), DROPPED, None, Some(lost));
    log(at(62), CONFIRMED, delivered, Some(lost));
    log(at(63), unanswered, broadcast, None);
    log(at(64), CONFIRMED, closed, None);
    let ignored = log(at(65), unanswered, timed_out, None);
    log(at(66), CONFIRMED, None, ignored);
    log(at(127), CONFIRMED, delivered, None);

    let site = Site::honest(&["a"], &bodies);
    let labels = |words: &str| {
        let lines = site.qgate(&format!("log a --cell paint --format jsonl {words}")).json();
        Vec::from_iter(lines.iter().map(|line| json!([line["index"], line["retry_of"]])))
    };
    assert_eq!(labels("--from 2027-01-01T00:00:01Z"), expected);
    assert_eq!(labels("--outcome dropped"), expected[3..4]);
}

#[test]
fn a_retry_names_its_first_attempt_whatever_the_search() {
    let (mut bodies, mut expected) = (traffic(0), Vec::new());
    pad(&mut bodies, 4090);
    let at = |second| command("oven", second * SECOND, SET_40);
    let from = |station: &str| Write { station: station.parse().unwrap(), ..at(2) };
    let first = settle(&mut bodies, at(1), DROPPED);
    pad(&mut bodies, 3 * 4096);
    let mut log = |write, end, retry_of: Option<u64>| {
        let index = settle(&mut bodies, write, end);
        expected.push(json!([index, retry_of]));
        Some(index)
    };
    log(from("10.0.0.8:50122"), CONFIRMED, None);
    log(Write { transaction: 8, ..at(2) }, CONFIRMED, None);
    log(Write { unit: 2, ..at(2) }, CONFIRMED, None);
    log(Write { pdu: &[6, 0, 40, 0, 4], ..at(2) }, CONFIRMED, None);
    log(from("10.0.0.7:60000"), Outcome::InDoubt, Some(first));
    log(at(3), CONFIRMED, Some(first));
    let unanswered = log(at(4), Outcome::Forwarded { waited_us: 1, answer: Answer::Unknown }, None);
    log(at(5), DROPPED, unanswered);
    log(at(16), DROPPED, None);
    let version = WriteVersion::V1 { retry_of: 2.try_into().ok(), ids_advance: true };
    log(Write { version, ..at(17) }, CONFIRMED, Some(2));

    let site = Site::honest(&["a"], &bodies);
    let labels = |words: &str| {
        let lines = site.qgate(&format!("log a --cell paint --format jsonl {words}")).json();
        Vec::from_iter(lines.iter().map(|line| json!([line["index"], line["retry_of"]])))
    };
    assert_eq!(labels("--start 4096"), expected);
    assert_eq!(labels("--from 2027-01-01T00:00:02Z"), expected);
    assert_eq!(labels("--station 10.0.0.7:60000"), expected[4..5]);
    assert_eq!(labels("--outcome forwarded --last 3")[0], expected[5]);
}

#[test]
fn a_late_mark_and_a_reason_are_on_their_writes_line() {
    let mut bodies = traffic(0);
    let of = settle(&mut bodies, command("oven", 0, SET_40), CONFIRMED);
    for reason in [DropReason::Denied, DropReason::AddressMoved] {
        settle(
            &mut bodies,
            command("oven", 0, &[6, 0, 1, 0, reason as u8]),
            Outcome::Dropped(reason),
        );
    }
    pad(&mut bodies, 3 * 4096);
    let late = Record::Late { origin: ORIGIN, time: after(0), of, late_us: 1500, overtaken: true };
    bodies.push(late.to_body());
    pad(&mut bodies, 4 * 4096);
    let site = Site::honest(&["a"], &bodies);
    let lines = site.qgate("log a --format jsonl").json();
    let lines =
        lines.iter().map(|line| json!([line["late_us"], line["overtaken"], line["reason"]]));
    let expected =
        json!([[1500, true, null], [null, null, "denied"], [null, null, "address_moved"]]);
    assert_eq!(Value::from_iter(lines), expected);
    site.qgate("log a").expect(0, "forwarded, LATE").expect(0, "1.5 ms past its deadline, perhaps");
}

#[test]
fn a_write_that_may_have_been_late_says_so() {
    let mut bodies = traffic(0);
    let of = settle(&mut bodies, command("oven", 0, SET_40), CONFIRMED);
    pad(&mut bodies, 3 * 4096);
    bodies
        .push(Record::MaybeLate { origin: ORIGIN, time: after(0), of, within_us: 2500 }.to_body());
    pad(&mut bodies, 4 * 4096);
    let site = Site::honest(&["a"], &bodies);
    assert_eq!(site.qgate("log a --format jsonl").json()[0]["maybe_late_us"], 2500);
    site.qgate("log a").expect(0, "forwarded, late?").expect(0, "up to 2.5 ms past its deadline");
    site.qgate("log a --format csv").expect(0, ",denied,maybe_late_us").expect(0, ",,2500");
}

#[test]
fn dropped_writes_are_found_by_their_reason() {
    let mut bodies = traffic(0);
    let denied = Outcome::Dropped(DropReason::Denied);
    let indexes = [CONFIRMED, denied, DROPPED, Outcome::InDoubt, denied]
        .map(|end| settle(&mut bodies, command("oven", 0, SET_40), end));
    let site = Site::honest(&["a"], &bodies);
    let lines = site.qgate("log a --reason denied --format jsonl").json();
    assert!(lines.iter().map(|line| &line["index"]).eq(&[indexes[1], indexes[4]]));
    let served = site.serve("log", "cell=paint&reason=no_quorum").unwrap();
    assert_eq!(serde_json::from_str::<Value>(&served).unwrap()["index"], indexes[2]);

    site.qgate("log a --reason forbidden").expect(2, "controller_busy");
    site.qgate("log a --reason denied --outcome forwarded").expect(2, "only a dropped write");
    assert!(site.serve("log", "cell=paint&reason=x").unwrap_err().contains("not one of late, "));
}

#[test]
fn changes_are_those_that_a_scan_from_the_start_finds() {
    let (mut bodies, mut rng) = (traffic(0), fastrand::Rng::with_seed(1));
    let (mut values, mut expected) = (HashMap::new(), Vec::new());
    let mut doubted_at = HashMap::new();
    for time in 0..9_000 {
        // The higher registers are written so rarely that their old values lie blocks back.
        let register = if rng.u8(..) == 0 { rng.u8(4..20) } else { rng.u8(..4) };
        let (unit, value, host) = (rng.u8(1..3), rng.u8(..2), rng.u8(7..9));
        let rejected = Outcome::Forwarded { waited_us: 1, answer: Answer::Pdu(&[0x86, 2][..]) };
        let end = [DROPPED, rejected, Outcome::InDoubt].get(rng.usize(..20)).copied();
        let (pdu, station) = ([6, 0, register, 0, value], ([10, 0, 0, host], 1).into());
        let write = Write { unit, station, ..command("oven", time * 1_000_000, &pdu) };
        let index = settle(&mut bodies, write, end.unwrap_or(CONFIRMED));
        let old = values.entry((unit, register)).or_insert(None);
        if *old != Some(value) {
            expected.push((host, index, json!([index, [*old]])));
        }
        match end {
            None => {
                let other = doubted_at.get(&(unit, register, 1 - value));
                *old = other.is_none_or(|at| time - at >= 60).then_some(value);
            }
            Some(Outcome::InDoubt) => {
                doubted_at.insert((unit, register, value), time);
                *old = None;
            }
            Some(_) => {}
        }
    }
    let site = Site::honest(&["a"], &bodies).with_gateway();
    let check = |words: &str, wanted: &dyn Fn(u8, u64) -> bool| {
        let lines =
            site.qgate(&format!("log a --plant plant --format jsonl --changes{words}")).json();
        let lines = lines.iter().map(|line| json!([line["index"], line["old_values"]]));
        let expected = expected.iter().filter(|(host, index, _)| wanted(*host, *index));
        assert!(lines.eq(expected.map(|(.., line)| line.clone())), "{words}");
    };
    check("", &|_, _| true);
    check(" --station 10.0.0.8", &|host, _| host == 8);
    check(" --from 2027-01-01T01:56:40Z", &|_, index| index >= 14_002);
    check(" --last 2000", &|_, index| index >= expected[expected.len() - 2000].1);
}

const TAGS: &str = "Oven tags, revision 3\r\n\r\n\
    Tag name;PLC;Reference;Data type;Scale;Word order;Unit;Comment\r\n\
    oven\u{a0}setpoint;Oven;40041;INT;0,1;;°C;\"zone 1; upper\"\r\n\
    =flow;oven;40042;REAL;;low first;l/min;\r\n\
    door;oven;00008;BOOL;;;;\r\n\
    sensor;oven;30001;INT;;;;read only\r\n";

#[test]
fn tags_give_values_their_names_and_scales() {
    let mut bodies = traffic(0);
    let block = [16, 0, 39, 0, 4, 8, 0, 9, 0x07, 0x08, 0, 0, 0x3f, 0xc0];
    settle(&mut bodies, command("oven", 0, &block), CONFIRMED);
    settle(&mut bodies, command("oven", 1, &block), CONFIRMED);
    settle(&mut bodies, command("oven", 2, &[6, 0, 40, 0x07, 0x21]), CONFIRMED);
    settle(&mut bodies, command("oven", 3, &[6, 0, 40, 0xff, 0xfb]), DROPPED);
    settle(&mut bodies, command("oven", 4, &[5, 0, 7, 0xff, 0]), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    fs::write(site.path("tags.csv"), TAGS).unwrap();
    let commands = |words: &str| {
        let table = site.qgate(&format!("log a --tags tags.csv {words}")).expect(0, "").out;
        let column = table.find("COMMAND").unwrap();
        Vec::from_iter(table.lines().skip(1).map(|row| row[column..].to_owned()))
    };
    assert_eq!(commands("--unit 1")[0], "holding 39 = 9, oven setpoint 180.0 °C, =flow 1.5 l/min");
    let changes = [
        "holding 39 = ? → 9, oven setpoint ? → 180.0 °C, =flow ? → 1.5 l/min",
        "oven setpoint 180.0 → 182.5 °C",
        "oven setpoint 182.5 → -0.5 °C",
        "door ? → 1",
    ];
    assert_eq!(commands("--changes"), changes);
    assert_eq!(commands("--tag DOOR"), ["door 1"]);
    site.qgate("log a --tags tags.csv --tag dor").expect(2, "it has: door, ");
    site.qgate("log a --tags tags.csv --tag door --controller mixer").expect(2, "has it for oven");
    let tag = &site.qgate("log a --tags tags.csv --changes --format jsonl").json()[1]["tags"][0];
    assert_eq!((&tag["old"], &tag["value"]), (&180.0.into(), &182.5.into()));
}

#[test]
fn no_spreadsheet_can_take_several_values_for_one_number() {
    let mut bodies = traffic(0);
    for value in [100, 200] {
        settle(&mut bodies, command("oven", 0, &[16, 0, 0, 0, 2, 4, 0, 5, 0, value]), CONFIRMED);
    }
    let csv = Site::honest(&["a"], &bodies).qgate("log a --format csv --changes");
    csv.expect(0, ",[5 200],forwarded,").expect(0, ",[5 100],,");
}

#[test]
fn an_amended_outcome_is_an_event() {
    let mut bodies = traffic(0);
    let [soon, late] =
        [0, 1].map(|t| settle(&mut bodies, command("oven", t, SET_40), Outcome::InDoubt));
    bodies.push(outcome(soon, DROPPED));
    pad(&mut bodies, 3 * 4096);
    bodies.push(outcome(late, CONFIRMED));
    let events = Site::honest(&["a"], &bodies).qgate("log a --events --format jsonl").json();
    let amended = events.iter().filter(|event| event["event"] == "amended");
    assert_eq!(
        Value::from_iter(amended.map(|event| event["writes"].clone())),
        json!([[soon], [late]])
    );
}

#[test]
fn a_release_is_noted_and_leaves_the_old_values_unknown() {
    let mut bodies = traffic(0);
    settle(&mut bodies, command("oven", 0, SET_40), CONFIRMED);
    bodies.push(release_note());
    pad(&mut bodies, 2 * 4096);
    let index = settle(&mut bodies, command("oven", SECOND, SET_40), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    site.qgate("log a").expect(0, "note: paint: the cell was released for some of this time");
    for start in [0, index] {
        let words = format!("log a --cell paint --changes --format jsonl --start {start}");
        let last = site.qgate(&words).json().pop().unwrap();
        assert_eq!(json!([last["index"], last["old_values"]]), json!([index, [null]]));
    }
}

#[test]
fn a_search_that_lies_wholly_inside_a_release_says_so() {
    let note = |topic, minutes: i64| {
        let time = after(minutes * 60 * SECOND);
        Record::Note { origin: ORIGIN, time, topic, node: "a", text: "" }.to_body()
    };
    let mut bodies = traffic(0);
    pad(&mut bodies, 4094);
    bodies.extend([(Topic::Released, 10), (Topic::Operator, 11)].map(|(it, at)| note(it, at)));
    bodies.extend([(Topic::Operator, 12), (Topic::Resumed, 30)].map(|(it, at)| note(it, at)));
    bodies.push(note(Topic::Released, 50));
    let site = Site::honest(&["a"], &bodies);
    let noted = ["05", "20", "40", "55"].map(|minute| {
        let [from, to] = ["00", "30"].map(|second| format!("2027-01-01T00:{minute}:{second}Z"));
        site.qgate(&format!("log a --from {from} --to {to}")).err.contains("was released")
    });
    assert_eq!(noted, [false, true, false, true]);
}

#[test]
fn a_repeat_behind_a_pending_repeat_is_no_change() {
    let mut bodies = traffic(0);
    settle(&mut bodies, command("oven", 0, &[6, 0, 40, 0, 5]), CONFIRMED);
    bodies
        .extend([5, 5, 6, 5].map(|value| crate::records::write("oven", 1, &[6, 0, 40, 0, value])));
    let site = Site::honest(&["a"], &bodies);
    let lines = site.qgate("log a --changes --format jsonl").json();
    let old = Vec::from_iter(lines.iter().map(|line| line["old_values"][0].as_u64()));
    assert_eq!(old, [None, Some(5), None]);
}

#[test]
fn a_write_without_an_answer_may_be_overtaken() {
    let unanswered = Outcome::Forwarded { waited_us: 5, answer: qgate_chain::Answer::Unknown };
    let mut bodies = traffic(0);
    for end in [Outcome::InDoubt, unanswered, Outcome::Dropped(DropReason::Held), CONFIRMED] {
        settle(&mut bodies, command("oven", 0, &[6, 0, 40, 0, 1]), end);
    }
    let site = Site::honest(&["a"], &bodies);
    let lines = site.qgate("log a --cell paint --format jsonl").json();
    let marks = Vec::from_iter(lines.iter().map(|line| line["overtaken"].as_bool()));
    assert_eq!(marks, [Some(true), Some(true), None, None]);
    site.qgate("log a --cell paint").expect(0, "(may run after a later write)");
}

#[test]
fn a_retry_is_marked_in_an_export_that_begins_after_its_first_try() {
    let mut bodies = traffic(0);
    let [first, retry] = [1, 2].map(|second| {
        let session = Some(Session::new(second as u32, 0, IdStyle::Opening));
        settle(
            &mut bodies,
            Write { session, ..command("oven", second * SECOND, SET_40) },
            CONFIRMED,
        )
    });
    let site = Site::honest(&["a"], &bodies);
    let range = format!("--cell paint --start {retry}");
    fs::write(site.path("export"), site.qgate(&format!("export plant a {range}")).out).unwrap();
    let lines = |place| site.qgate(&format!("log {place} {range} --format jsonl")).json();
    assert_eq!(lines("a")[0]["retry_of"], first);
    assert_eq!(lines("export")[0]["retry_of"], first, "the export hides that it is a retry");
}
