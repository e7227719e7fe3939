//! An answer that lacks something says so, and a wrong name is never answered with silence.

use std::fs;

use qgate_audit::log::{Time, Utc};
use qgate_chain::{Outcome, Record, Topic, WallTime, Write, WriteVersion};

use crate::records::{
    CONFIRMED, DROPPED, ORIGIN, SECOND, after, command, outcome, pad, settle, write,
};
use crate::site::{Site, traffic};

const SET_40: &[u8] = &[6, 0, 40, 0, 3];

#[test]
fn a_name_is_found_in_any_case_and_a_wrong_one_is_an_error() {
    let mut bodies = traffic(0);
    settle(&mut bodies, Write { station_name: "batch", ..command("Oven", 0, SET_40) }, CONFIRMED);
    settle(&mut bodies, command("retired", 0, SET_40), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    site.extend_plant("[[station]]\nname='batch'\nhosts=['10.0.0.0/29']\n");
    let log = |words: &str| site.qgate(&format!("log a --format jsonl {words}"));
    let later = "--from 2027-01-02T00:00:00Z";

    for plant in ["", " --plant plant"] {
        assert_eq!(log(&format!("--cell PAINT --controller oven{plant}")).json().len(), 1);
        assert!(log(&format!("--controller oven {later}{plant}")).json().is_empty());
        for wrong in
            [format!("Ovn{plant}"), format!("Ovn {later}{plant}"), format!("Ovn -f{plant}")]
        {
            log(&format!("--controller {wrong}")).expect(2, "named \"Ovn\"; it has: ");
        }
        log(&format!("--cell pain{plant}")).expect(2, "it has: paint");
    }
    log("--controller retired --plant plant").expect(2, "For a former one");
    assert_eq!(log("--controller retired --plant plant --start 0 --cell paint").json().len(), 1);
    assert_eq!(log("--station Batch --plant plant").json()[0]["station_name"], "batch");
    log("--station bach --plant plant").expect(2, "no station named \"bach\"; it has: batch");
    log("--station bach").expect(2, "no station named \"bach\". Add --plant");
    log(&format!("--station bach {later} --plant plant")).expect(2, "it has: batch");
    log("--station 10.0.0.300").expect(2, "not an IP address");
    log("--tag speed").expect(2, "no tag named");
    log("--register 40041").expect(0, "search for 40");
}

#[test]
fn a_search_for_writes_says_if_only_a_note_has_one_of_its_time() {
    let mut bodies = traffic(0);
    pad(&mut bodies, 3 * 4096 - 1);
    let (time, topic, text) = (after(30 * SECOND), Topic::TakenOver, "left a write");
    bodies.push(Record::Note { origin: ORIGIN, time, topic, node: "a", text }.to_body());
    pad(&mut bodies, 5 * 4096);
    settle(&mut bodies, command("oven", 60 * SECOND, &[6, 0, 1, 0, 1]), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    let log = |from: u8, to: u8, more: &str| {
        let window = format!("--from 2027-01-01T00:00:{from:02}Z --to 2027-01-01T00:00:{to:02}Z");
        site.qgate(&format!("log a --cell paint --format jsonl {window}{more}"))
    };
    for more in ["", " --last 5", " --station 10.9.9.9 --register 3", " --outcome dropped"] {
        assert!(log(30, 31, more).expect(0, "`taken_over` quote them").out.is_empty());
    }
    assert_eq!(log(30, 31, " --events").json()[0]["event"], "taken_over");
    for silent in [log(5, 10, ""), log(30, 31, " --outcome forwarded")] {
        assert_eq!(silent.expect(0, "").err, "");
    }
}

#[test]
fn writes_that_were_only_counted_are_noted_in_any_part_of_their_time() {
    let mut bodies = traffic(0);
    bodies.push(
        Record::Term {
            term: 2,
            time: after(60 * SECOND),
            seed: None,
            leader: "b",
            after_break: false,
        }
        .to_body(),
    );
    // The count ends a backlog of older records, which fills its block.
    pad(&mut bodies, 3 * 4096 - 1);
    let (time, until) = (after(10 * SECOND), after(50 * SECOND));
    bodies.push(Record::Refused { origin: ORIGIN, time, until, count: 1988 }.to_body());
    pad(&mut bodies, 5 * 4096);
    settle(&mut bodies, command("oven", 60 * SECOND, &[6, 0, 1, 0, 1]), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    let log = |from: u8, to: u8, more: &str| {
        let window = format!("--from 2027-01-01T00:00:{from:02}Z --to 2027-01-01T00:00:{to:02}Z");
        site.qgate(&format!("log a --cell paint --format jsonl {window}{more}"))
    };
    for more in ["", " --last 5", " --station 10.9.9.9 --register 3", " --outcome dropped"] {
        assert!(log(30, 31, more).expect(0, "refused 1988 writes").out.is_empty());
    }
    assert_eq!(log(30, 31, " --events").json()[0]["event"], "refused");
    for silent in [log(5, 10, ""), log(51, 59, ""), log(30, 31, " --outcome forwarded")] {
        assert_eq!(silent.expect(0, "").err, "");
    }

    let query = "cell=paint&from=2027-01-01T00:00:30Z";
    assert!(site.serve("log", query).unwrap_err().contains("refused 1988 writes"));
    assert!(
        site.serve("log", &format!("{query}&partial=true")).unwrap().contains("\"count\":1988")
    );
}

#[test]
fn a_search_by_address_notes_writes_of_unknown_effect() {
    let mut bodies = traffic(0);
    settle(&mut bodies, command("oven", 0, &[65, 1, 2]), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    site.qgate("log a --register 40").expect(0, "1 write used a function that doesn't say");
    assert!(site.serve("log", "cell=paint&register=40").unwrap_err().contains("1 write used a"));
    assert_eq!(site.with_gateway().qgate("log a --plant plant --register 40 --unit 2").err, "");
}

#[test]
fn a_write_whose_time_is_a_span_is_found_in_any_part_of_it() {
    let mut bodies = traffic(0);
    let version = WriteVersion::V2 { resendable: true, early_ms: 4000, denied: false };
    settle(&mut bodies, Write { version, ..command("oven", 9 * SECOND, SET_40) }, DROPPED);
    let site = Site::honest(&["a"], &bodies);
    let log = |to| site.qgate(&format!("log a --format jsonl --to 2027-01-01T00:00:0{to}Z")).json();
    assert_eq!((log(5).len(), &log(6)[0]["early_ms"]), (0, &4000.into()));
}

#[test]
fn an_export_states_the_time_that_it_covers_even_with_its_front_cut_off() {
    let site = Site::honest(&["a"], &traffic(3_000));
    site.export_without_front("whole", 0);
    let cut_from = site.export_without_front("cut", 2_000);
    for check in ["verify plant", "export --check"] {
        site.qgate(&format!("{check} whole --records-only"))
            .expect(0, "the time from 2027-01-01T00:00:00.000000Z");
        site.qgate(&format!("{check} cut --records-only"))
            .expect(0, &format!("the time from {cut_from}"));
    }
    let before_the_cut = site.qgate("log cut --to 2027-01-01T00:00:01Z --format jsonl");
    assert!(before_the_cut.expect(0, &format!("only the time from {cut_from}")).out.is_empty());
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_states_the_time_that_an_export_covers() {
    let site = Site::honest(&["a"], &traffic(3_000));
    site.export_without_front("cut", 2_000);
    let verdict = site.qgate("verify plant cut --records-only").expect(0, "").out;
    let period = verdict.lines().next().unwrap().split_once("proves ").unwrap().1;
    site.python("cut --records-only").expect(0, period);
}

#[test]
fn verify_reports_a_loss_that_was_accepted() {
    let (mut bodies, topic) = (traffic(10), Topic::LossAccepted);
    let index = bodies.len();
    bodies.push(
        Record::Note { origin: ORIGIN, time: after(0), topic, node: "a", text: "b, c" }.to_body(),
    );
    let output = Site::honest(&["a"], &bodies).qgate("verify plant a");
    let output = output.expect(0, &format!("paint in a: LOSS ACCEPTED at record {index}"));
    assert!(output.out.ends_with("A loss of records was accepted in paint.\n"));
}

#[test]
fn a_time_is_read_as_it_was_meant_or_refused() {
    let site = Site::honest(&["a"], &traffic(10));
    let log = |from: &str| site.qgate(&format!("log a --format jsonl --from {from}"));
    for unclear in ["15:00+01:00", "15:00-01", "15:00[Etc/GMT-1]", "2027"] {
        log(unclear).expect(2, "write a time as");
    }
    assert_eq!(log("2027-01-01T05:00[Etc/GMT-5]").json().len(), 10);
    assert!(log("2027-01-01T05:01[Etc/GMT-5]").json().is_empty());
    log("2999-01-01").expect(0, "is still to come");
    assert!(site.serve("log", "cell=paint&from=2999-01-01").unwrap_err().contains("still to come"));
}

#[test]
fn only_a_doubt_is_amended_and_a_search_by_time_finds_that() {
    let mut bodies = traffic(0);
    let doubted = settle(&mut bodies, command("oven", SECOND, SET_40), Outcome::InDoubt);
    let [slow, doubted_later] = [0, 1].map(|_| {
        bodies.push(write("oven", SECOND, SET_40));
        bodies.len() as u64 - 1
    });
    pad(&mut bodies, 3 * 4096);
    bodies.push(outcome(doubted_later, Outcome::InDoubt));
    pad(&mut bodies, 6 * 4096);
    settle(&mut bodies, command("oven", 20 * SECOND, SET_40), CONFIRMED);
    bodies.extend([doubted, slow, doubted_later].map(|index| outcome(index, CONFIRMED)));
    settle(&mut bodies, command("oven", 30 * SECOND, SET_40), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    let amended = |words: &str| {
        let lines =
            site.qgate(&format!("log a --cell paint --events --format jsonl {words}")).json();
        Vec::from_iter(lines.iter().filter_map(|line| line["writes"][0].as_u64()))
    };
    let at = |second| Utc(after(second * SECOND));
    for words in ["--start 0".into(), "--start 24576".into(), format!("--from {}", at(25))] {
        assert_eq!(amended(&words), [doubted, doubted_later], "{words}");
    }
    assert!(amended(&format!("--to {}", at(15))).is_empty());
    assert!(amended(&format!("--from {}", at(31))).is_empty());
}

impl Site {
    /// Exports folder `a` from record `first` on by editing a whole export, and gives the time at
    /// which the first write that is left was sent.
    fn export_without_front(&self, file: &str, first: usize) -> String {
        let export = self.qgate("export plant a --cell paint").expect(0, "Exported").out;
        let lines = Vec::from_iter(export.lines());
        let manifest = lines[0].replace("\"first\":0", &format!("\"first\":{first}"));
        fs::write(self.path(file), [&[&*manifest], &lines[1 + first..]].concat().join("\n"))
            .unwrap();
        let left = self.qgate(&format!("log a --cell paint --format jsonl --start {first}")).json();
        let sent = left.iter().find(|line| line["outcome"] == "forwarded").unwrap();
        let arrived = sent["time"].as_str().unwrap().parse::<Time>().unwrap().0.as_microsecond();
        Utc(WallTime(arrived + sent["waited_us"].as_i64().unwrap())).to_string()
    }
}
