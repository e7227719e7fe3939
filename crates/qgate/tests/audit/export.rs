//! Exports, checked by `qgate` and by the verifier in Python.

use std::fs;

use qgate_chain::{Outcome, Record};

use crate::records::{CONFIRMED, ORIGIN, SECOND, after, command, outcome, pad, settle};
use crate::site::{NODES, Output, Site, traffic};

const WINDOW: &str = "--cell paint --from 2027-01-01T00:00:07Z --to 2027-01-01T00:00:09Z";

#[test]
fn an_export_is_checked_offline() {
    let site = exported();
    let log = |place| site.qgate(&format!("log {place} {WINDOW} --format jsonl")).json();
    assert!(!log("a").is_empty() && log("export") == log("a"));
    site.qgate("verify plant export --records-only").expect(0, "all signed by two nodes");
    Site::new()
        .qgate(&format!("verify plant {} --records-only", site.path("export").display()))
        .expect(2, "belongs to");
    catches_every_edit(&site, || site.qgate("export --check export --records-only"));
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_checks_an_export() {
    let site = exported();
    site.python("export --records-only --keys keys").expect(0, "Intact");
    let other = Site::new();
    site.python(&format!("export --records-only --keys {}", other.path("keys").display()))
        .expect(2, "belongs to");
    catches_every_edit(&site, || site.python("export --records-only"));
}

#[test]
fn an_export_reaches_the_records_that_correct_its_writes() {
    let late =
        |of| Record::Late { origin: ORIGIN, time: after(0), of, late_us: 9, overtaken: true };
    for is_late in [false, true] {
        let (mut bodies, site) = (traffic(10), Site::new());
        let end = if is_late { CONFIRMED } else { Outcome::InDoubt };
        let write = settle(&mut bodies, command("oven", 8 * SECOND, &[6, 0, 1, 0, 1]), end);
        pad(&mut bodies, 10_000);
        let mut heads = site.sign(&NODES, &bodies[..100]);
        bodies.push(if is_late { late(write).to_body() } else { outcome(write, CONFIRMED) });
        heads.extend(site.sign(&NODES, &bodies));
        site.fill("a", &bodies, &heads);
        let export = site.qgate(&format!("export plant a {WINDOW}")).expect(0, "");
        fs::write(site.path("export"), export.out).unwrap();
        let log = |place| site.qgate(&format!("log {place} {WINDOW} --format jsonl")).json();
        assert_eq!(log("export"), log("a"));
        assert_eq!(log("a").len(), 1);
    }
}

#[test]
fn records_that_two_nodes_have_not_signed_are_left_out() {
    let (bodies, site) = (traffic(1_000), Site::new());
    let mut heads = site.sign(&NODES, &bodies[..1_500]);
    heads.extend(site.sign(&["a"], &bodies));
    site.fill("a", &bodies, &heads);
    let output = site.qgate("export plant a --cell paint").expect(0, "records 0 to 1499.");
    fs::write(site.path("export"), output.expect(0, "Left out the last").out).unwrap();
    site.qgate("export --check export --records-only")
        .expect(0, "signed by two nodes up to record 1499");
    assert_eq!(site.qgate("log export --cell paint --format raw").json().len(), 1_500);
    site.qgate("export plant a --cell paint --start 1600").expect(2, "haven't signed any");
    site.qgate("export plant a --cell paint --start 9999").expect(2, "holds no records");
}

#[test]
fn an_export_that_is_compressed_as_it_is_read_loses_nothing() {
    let site = Site::honest(&["a"], &traffic(70_000));
    let export = site.qgate("export plant a --cell paint --start 100").expect(0, "Exported").out;
    assert!(export.len() > 32 << 20);
    fs::write(site.path("export"), export).unwrap();
    site.qgate("export --check export --records-only").expect(0, "all signed by two nodes");
    for filter in ["--changes --register 7", "--from 2027-01-01T00:02:30Z --outcome dropped"] {
        let words = format!("--cell paint --start 100 --format jsonl {filter}");
        let log = |place| site.qgate(&format!("log {place} {words}")).json();
        assert!(!log("a").is_empty() && log("export") == log("a"), "{filter}");
    }
}

#[test]
fn a_search_of_an_export_keeps_to_its_range_and_counts_the_rest() {
    let mut bodies = traffic(0);
    let mut set =
        |second| settle(&mut bodies, command("oven", second * SECOND, &[6, 0, 1, 0, 1]), CONFIRMED);
    let [first, early, last, next] = [7, 6, 8, 9].map(&mut set);
    let site = Site::honest(&["a"], &bodies);
    let found = |words: &str, note| {
        let lines = site.qgate(&format!("log export --format jsonl{words}")).expect(0, note).json();
        Vec::from_iter(lines.iter().map(|line| line["index"].as_u64().unwrap()))
    };
    let export = |window: &str| site.qgate(&format!("export plant a {window}")).out;
    fs::write(site.path("export"), export(&format!("--cell paint --before {next}"))).unwrap();
    assert_eq!(found("", "has 1 more outside"), [first, early, last]);
    fs::write(site.path("export"), export(WINDOW)).unwrap();
    assert_eq!(found("", "has 2 more outside"), [first, last]);
    assert_eq!(found(" --to 2027-01-02", "has 1 more outside"), [first, last, next]);

    // Nobody has signed the range, so an edit of it must hide nothing in silence.
    fs::write(site.path("export"), export(WINDOW).replace(":09Z", ":08Z")).unwrap();
    assert_eq!(found("", "has 3 more outside"), [first]);
}

fn exported() -> Site {
    let site = Site::honest(&["a"], &traffic(9_000));
    let export = site.qgate(&format!("export plant a {WINDOW}")).expect(0, "Exported").out;
    fs::write(site.path("export"), export).unwrap();
    site
}

fn catches_every_edit(site: &Site, check: impl Fn() -> Output) {
    let text = fs::read_to_string(site.path("export")).unwrap();
    let lines: Vec<String> = text.lines().map(str::to_owned).collect();
    fs::write(site.path("export"), &text[..text.len() - 9]).unwrap();
    check().expect(2, "NOT PROVED");
    let check = |edit: &dyn Fn(&mut Vec<String>)| {
        let mut lines = lines.clone();
        edit(&mut lines);
        // As an editor on Windows would save it.
        fs::write(site.path("export"), format!("\u{feff}{}\r\n\r\n", lines.join("\r\n"))).unwrap();
        check()
    };
    check(&|_| ()).expect(0, "Intact");
    let line: serde_json::Value = serde_json::from_str(&lines[100]).unwrap();
    let record = format!("record {}", line["index"]);
    check(&|lines| lines[100] = lines[100].replace("\"body\":\"0", "\"body\":\"1"))
        .expect(1, &record);
    check(&|lines| drop(lines.remove(100))).expect(1, &record);
    check(&|lines| lines.swap(100, 101)).expect(1, &record);
    check(&|lines| drop(lines.remove(1))).expect(1, "NOT INTACT");
    check(&|lines| lines.truncate(100)).expect(2, "NOT PROVED");
    check(&|lines| lines.truncate(1)).expect(2, "NOT PROVED");
    for (line, field) in [(0, "tags"), (100, "earlier_values"), (100, "values")] {
        check(&|lines| lines[line].insert_str(1, &format!("\"{field}\":[9],")))
            .expect(1, "NOT INTACT");
    }
    check(&|lines| lines[0] = lines[0].replace("\"node\":\"b\"", "\"node\":\"c\""))
        .expect(1, "NOT INTACT");
    check(&|lines| lines[0] = lines[0].replace("\"node\":\"b\"", "\"node\":\"z\""))
        .expect(2, "NOT PROVED");
}

#[test]
fn an_export_names_a_format_that_readers_of_older_records_refuse() {
    for version in [7, 8] {
        let mut bodies = traffic(1);
        bodies[0] = qgate_chain::Record::Genesis { version, cell: "paint" }.to_body();
        let export = Site::honest(&["a"], &bodies).qgate("export plant a --cell paint");
        export.expect(0, &format!("{{\"format\":\"qgate export {version}\""));
    }
}

#[test]
fn a_report_on_a_sound_export_is_intact() {
    let page = exported()
        .qgate(&format!("report plant export {}", WINDOW.replace(":07Z", ":08Z")))
        .expect(0, "Intact");
    assert!(!page.out.contains("NOT PROVED"));
}
