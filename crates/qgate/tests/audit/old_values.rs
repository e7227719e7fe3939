//! Old values from long before the records that a search or an export covers.

use std::fs;

use qgate_chain::{Answer, Opened, Outcome, Passage, Record, Transport, Write};
use qgate_history::{Folder, SEGMENT_RECORDS};
use serde_json::{Value, json};

use crate::modelled::opened;
use crate::records::{CONFIRMED, DROPPED, ORIGIN, SECOND, command, outcome, pad, settle};
use crate::site::{Bodies, Site, traffic};

const RECENT: &str = "--cell paint --from 2027-01-01T00:00:09Z";

/// Registers 62 to 66 are set, and set again after `gap` other records. Gives the changes.
fn chain(gap: usize) -> (Bodies, Value) {
    let mut bodies = traffic(0);
    let set = |bodies: &mut Bodies, second: i64, register, value, end| {
        settle(bodies, command("oven", second * SECOND, &[6, 0, register, 0, value]), end)
    };
    (62..=65).for_each(|register| _ = set(&mut bodies, 0, register, 1, CONFIRMED));
    let amended = set(&mut bodies, 0, 64, 2, Outcome::InDoubt);
    set(&mut bodies, 0, 65, 2, Outcome::InDoubt);
    pad(&mut bodies, 2 * 4096);
    set(&mut bodies, 1, 63, 9, DROPPED);
    pad(&mut bodies, 4 * 4096);
    bodies.push(outcome(amended, CONFIRMED));
    pad(&mut bodies, gap);
    set(&mut bodies, 2, 62, 3, CONFIRMED);

    set(&mut bodies, 9, 63, 1, CONFIRMED);
    let dropped = set(&mut bodies, 9, 62, 4, DROPPED);
    let all = [16, 0, 62, 0, 5, 10, 0, 7, 0, 7, 0, 7, 0, 7, 0, 7];
    let whole = settle(&mut bodies, command("oven", 9 * SECOND, &all), CONFIRMED);
    (bodies, json!([[dropped, [3]], [whole, [3, 1, 2, null, null]]]))
}

fn changes(site: &Site, words: &str) -> Value {
    let lines = site.qgate(&format!("log {words} --changes --format jsonl")).json();
    lines.iter().map(|line| json!([line["index"], line["old_values"]])).collect()
}

#[test]
fn an_old_value_is_found_however_old_it_is() {
    let (bodies, expected) = chain(SEGMENT_RECORDS as usize + 5 * 4096 + 7);
    let site = Site::honest(&["a"], &bodies);
    assert_eq!(changes(&site, &format!("a {RECENT}")), expected);
    assert_eq!(changes(&site, "a --last 2"), expected);
    let served = site.serve("log", "cell=paint&changes=true&last=1").unwrap();
    assert_eq!(serde_json::from_str::<Value>(&served).unwrap()["old_values"], expected[1][1]);

    fs::create_dir(site.path("archive")).unwrap();
    site.qgate("archive plant a --to archive").expect(0, "");
    Folder(site.path("a/history/paint")).release(SEGMENT_RECORDS).unwrap();
    assert_eq!(changes(&site, &format!("a {RECENT} --archive archive")), expected);
    site.qgate(&format!("log a {RECENT} --changes")).expect(0, "some old values are unknown");
}

#[test]
fn a_passed_connection_ends_the_old_values_unless_it_only_asks_the_time() {
    let Record::Opened(tool) = opened(SECOND) else { unreachable!() };
    let remote = "10.0.0.9:123".parse().unwrap();
    let clock = Opened { transport: Transport::Udp, is_outbound: true, remote, ..tool };
    for (opened, shown) in [(tool, 2), (clock, 0)] {
        let set = |bodies: &mut Bodies, second: i64| {
            settle(bodies, command("oven", second * SECOND, &[6, 0, 40, 0, 180]), CONFIRMED)
        };
        let mut bodies = traffic(0);
        set(&mut bodies, 0);
        let passage = Passage::new(&opened, bodies.len() as u64);
        bodies.push(Record::Opened(opened).to_body());
        let during = set(&mut bodies, 2);
        bodies.push(Record::Closed(passage.lost(ORIGIN)).to_body());
        pad(&mut bodies, 70_000);
        let later = set(&mut bodies, 90);
        let (site, lines) =
            (Site::honest(&["a"], &bodies), [during, later].map(|it| json!([it, [null]])));
        for _ in 0..2 {
            let from = |time| changes(&site, &format!("a --from 2027-01-01T00:{time}Z"));
            assert_eq!(from("00:02"), json!(lines[..shown]));
            assert_eq!(from("01:20"), json!(lines[shown / 2..shown]));
            site.outline("a");
        }
    }
}

#[test]
fn an_export_has_only_the_old_values_of_its_own_records_and_the_readers_tags() {
    let site = Site::honest(&["a"], &chain(5 * 4096 + 7).0);
    let tags = "name,controller,address,scale,units\nsetpoint,oven,63,0.1,°C\n";
    fs::write(site.path("tags.csv"), tags).unwrap();
    let export = site.qgate(&format!("export plant a {RECENT}")).expect(0, "").out;
    fs::write(site.path("export"), &export).unwrap();
    let found = changes(&site, "export");
    assert_eq!(json!([found[0][1], found[2][1]]), json!([[null], [null, 1, null, null, null]]));
    let search = site.qgate("log export --changes --tags tags.csv --tag setpoint");
    search.expect(0, "setpoint 0.1 → 0.7 °C").expect(0, "some old values are unknown");
}

#[test]
fn a_node_refuses_to_keep_more_old_values_than_it_has_room_for() {
    if !crate::room::is_alone() {
        return;
    }
    let mut bodies = traffic(0);
    for gateway in ["g0", "g1", "g2", "g3"] {
        for (unit, start) in (1..248).flat_map(|unit| (0..33).map(move |n| (unit, n * 1968u16))) {
            let pdu = [&[15][..], &start.to_be_bytes(), &[7, 176, 246], &[0; 246]].concat();
            settle(&mut bodies, Write { unit, ..command(gateway, 0, &pdu) }, CONFIRMED);
        }
    }
    // The last write is alone in its block.
    let first = bodies.len().next_multiple_of(4096);
    pad(&mut bodies, first);
    settle(&mut bodies, command("oven", 0, &[6, 0, 1, 0, 1]), CONFIRMED);
    let add = |site: Site, n| {
        site.with_controller(&format!("g{n}"), &format!("127.0.1.{n}:502")).with_gateway()
    };
    let site = (0..4).fold(Site::honest(&["a"], &bodies), add);
    let changes = |more| site.serve("log", &format!("cell=paint&changes=true&last=1{more}"));
    assert!(changes("").unwrap_err().contains("no room"));
    assert!(changes("&register=1").unwrap().contains("\"old_values\":[null]"));
    assert!(site.serve("export", &format!("cell=paint&start={first}")).is_ok());
}

#[test]
fn a_broadcast_ends_an_old_value_though_another_unit_was_set_since() {
    let mut bodies = traffic(0);
    for (run, (unit, value, second)) in
        (1..).zip([(1, 100, 0), (0, 200, 1), (2, 7, 2), (1, 100, 9)])
    {
        let pdu = [6, 0, 40, 0, value];
        settle(&mut bodies, Write { unit, ..command("oven", second * SECOND, &pdu) }, CONFIRMED);
        pad(&mut bodies, run * 4 * 4096);
    }
    let site = Site::honest(&["a"], &bodies);
    assert_eq!(changes(&site, &format!("a {RECENT}")), json!([[12 * 4096, [null]]]));
}

#[test]
fn an_old_value_ends_with_an_odd_answer_a_logged_read_or_a_command_of_unknown_effect() {
    let answered =
        |pdu: &'static [u8]| Outcome::Forwarded { waited_us: 5, answer: Answer::Pdu(pdu) };
    let (set, vendors): (&[u8], &[u8]) = (&[6, 0, 40, 0, 200], &[65, 1]);
    let cases: [(&str, u8, &[u8], _, _); 7] = [
        ("oven", 1, set, answered(&[6, 0, 40, 0, 100]), true),
        ("oven", 1, &[16, 0, 39, 0, 2, 4, 0, 1, 0, 200], answered(&[16, 0, 39, 0, 1]), true),
        ("oven", 1, &[3, 0, 40, 0, 1], answered(&[3, 2, 0, 200]), true),
        ("oven", 1, vendors, answered(vendors), true),
        ("oven", 1, vendors, DROPPED, false),
        ("oven", 2, vendors, answered(vendors), false),
        ("belt", 1, vendors, answered(vendors), false),
    ];
    for (controller, unit, pdu, end, is_shown) in cases {
        // With a gap, the search reads the earlier writes backwards.
        for gap in [0, 4 * 4096] {
            let mut bodies = traffic(0);
            settle(&mut bodies, command("oven", 0, set), CONFIRMED);
            settle(&mut bodies, Write { unit, ..command(controller, SECOND, pdu) }, end);
            let len = bodies.len() + gap;
            pad(&mut bodies, len);
            let last = settle(&mut bodies, command("oven", 9 * SECOND, set), CONFIRMED);
            let site = Site::honest(&["a"], &bodies).with_gateway();
            let shown = if is_shown { json!([[last, [null]]]) } else { json!([]) };
            for filter in ["", " --register 40"] {
                let found = changes(&site, &format!("a --plant plant {RECENT}{filter}"));
                assert_eq!(found, shown, "{pdu:?} and a gap of {gap}{filter}");
            }
        }
    }
}

/// Bug 1740.
#[test]
fn a_node_looks_for_old_values_in_the_archive() {
    let (bodies, _) = chain(SEGMENT_RECORDS as usize + 3 * 4096);
    let mut site = Site::honest(&["a"], &bodies);
    let ask = |site: &Site| site.serve("log", "cell=paint&from=2027-01-01T00:00:09Z&changes=true");
    site.outline("a");
    let whole = ask(&site).unwrap();
    site.offload("a");
    assert!(ask(&site).unwrap_err().contains("some old values are unknown"));
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    assert_eq!(ask(&site), Ok(whole));
}
