//! `qgate report` finds a lot, and says all that happened in it.

use std::fs;

use qgate_audit::log::Utc;
use qgate_chain::Purpose::{self, Begin, Comment, End};
use qgate_chain::{Hash, Observed, Opened, Outcome, Record, Remark, Topic, Transport, Write};
use qgate_config::PlantId;
use qgate_config::revision::{Files, Revision, Shelf};

use crate::modelled::{Modelled, closed, opened};
use crate::records::{CONFIRMED, DROPPED, ORIGIN, SECOND, after, command, outcome, pad, settle};
use crate::revised::{Revised, begun};
use crate::site::{Bodies, Site};
use crate::state::set;

pub(crate) const TAGS: &str = "Name,Controller,Address,Type,Scale,Units,Lot\n\
                    lot,oven,0,string(6),,,yes\nsetpoint,oven,40,int16,0.1,°C\nspeed,oven,41\n";

pub(crate) const GUARDED: &str = "The gate ran throughout, and saw no bypass.";

pub(crate) fn site_with(bodies: &Bodies) -> Site {
    let mut site = Site::honest(&["a"], bodies);
    fs::write(site.path("tags.csv"), TAGS).unwrap();
    site.add_setting("tags='tags.csv'\ntime_zone='Asia/Tokyo'");
    site
}

pub(crate) fn set_lot(bodies: &mut Bodies, second: i64, id: &[u8; 6], end: Outcome<&[u8]>) {
    settle(bodies, command("oven", second * SECOND, &[&[16, 0, 0, 0, 3, 6][..], id].concat()), end);
}

pub(crate) fn remark(second: i64, lot: &str, purpose: Purpose, text: &str) -> Vec<u8> {
    let (origin, time) = (ORIGIN, after(second * SECOND));
    Record::Remark(Remark { origin, time, purpose, person: "mes", user: "ann", lot, text })
        .to_body()
}

pub(crate) fn event(second: i64, topic: Topic, text: &str) -> Vec<u8> {
    Record::Note { origin: ORIGIN, time: after(second * SECOND), topic, node: "a", text }.to_body()
}

/// The page's words, with one space in place of its markup.
pub(crate) fn words(site: &Site, options: &str) -> String {
    let page = site.qgate(&format!("report plant a --cell paint {options}")).expect(0, "").out;
    let texts = page.split_once("<body>").unwrap().1.split('<').filter_map(|it| it.split_once('>'));
    Vec::from_iter(texts.flat_map(|(_, text)| text.split_whitespace())).join(" ")
}

pub(crate) fn between(site: &Site, [from, to]: [i64; 2]) -> String {
    words(site, &format!("--from {} --to {}", Utc(after(from * SECOND)), Utc(after(to * SECOND))))
}

#[track_caller]
pub(crate) fn assert_says(words: &str, all: &[&str]) {
    all.iter().for_each(|it| assert!(words.contains(it), "{it:?} is not in {words:?}"));
}

#[test]
fn a_lots_tag_gives_its_period_with_each_change_and_each_failed_write() {
    let mut bodies = begun();
    set(&mut bodies, 10, 40, 1800);
    set(&mut bodies, 10, 41, 7);
    set_lot(&mut bodies, 20, b"B-4711", DROPPED);
    pad(&mut bodies, 40_000);
    set_lot(&mut bodies, 60, b"B-4711", CONFIRMED);
    set(&mut bodies, 70, 40, 1800);
    set(&mut bodies, 80, 40, 1825);
    let mut write = |second, end| {
        let write = command("oven", second * SECOND, &[6, 0, 40, 9, 196]);
        settle(&mut bodies, Write { station_name: "<b>", ..write }, end)
    };
    let [_, amended, _] =
        [write(90, DROPPED), write(91, Outcome::InDoubt), write(92, Outcome::InDoubt)];
    set(&mut bodies, 100, 40, 1750);
    set_lot(&mut bodies, 110, b"B-4711", CONFIRMED);
    set_lot(&mut bodies, 120, b"B-4712", CONFIRMED);
    set(&mut bodies, 130, 40, 999);
    pad(&mut bodies, 80_000);
    bodies.extend([outcome(amended, DROPPED), remark(140, "B-4711", Comment, "<i>passed</i>")]);
    let site = site_with(&bodies);
    for _ in 0..2 {
        let page = words(&site, "--lot b-4711");
        assert_says(
            &page,
            &[
                "From 2027-01-01 09:01:00 JST to 2027-01-01 09:02:00 JST",
                GUARDED,
                "2 changes to 1 value.",
                "8 in all. Not carried out: 2. Doubtful: 1.",
                "Intact.",
                "180.0 °C since 09:00:10, batch 10.0.0.7 uncertain an earlier write had not been answered, and may have run after this one (record 40010); last confirmed 175.0 °C 175.0 to 182.5 °C 2 or more",
                "7 since 09:00:10, batch 10.0.0.7 0 Plots",
                "09:01:20 setpoint oven 180.0 °C → 182.5 °C batch 10.0.0.7",
                "09:01:31 setpoint = 250.0 °C oven dropped: no quorum &lt;b&gt; 10.0.0.7",
                "09:01:32 setpoint = 250.0 °C oven in doubt",
                "mes for ann on lot B-4711: &lt;i&gt;passed",
            ],
        );
        assert!(!page.contains("99.9") && !page.contains("B-4712"), "it shows the next lot");
        assert_says(&words(&site, "--lot B-4712"), &["The lot had not ended", "99.9 °C"]);
        site.qgate("report plant a --cell paint --lot B-4771").expect(2, "it has: B-4711, B-4712");
        site.outline("a");
    }
}

#[test]
fn a_lot_of_notes_ends_with_its_end_or_with_the_next_new_lot() {
    let mut bodies = begun();
    let notes = [
        (10, "A", Comment),
        (20, "B", Begin),
        (30, "A", Comment),
        (40, "C", Begin),
        (50, "B", End),
    ];
    for (second, lot, purpose) in notes.into_iter().chain([(55, "A", Comment), (60, "D", Begin)]) {
        bodies.push(remark(second, lot, purpose, "text"));
        let len = bodies.len() + 20_000;
        pad(&mut bodies, len);
    }
    let site = site_with(&bodies);
    for _ in 0..2 {
        for (lot, from, to) in
            [("A", "00:10", "00:20"), ("B", "00:20", "00:50"), ("C", "00:40", "01:00")]
        {
            let period = format!("09:{from} JST to 2027-01-01 09:{to} JST");
            assert_says(
                &words(&site, &format!("--lot {lot}")),
                &[&period, "No confirmed write changed"],
            );
        }
        site.outline("a");
    }
}

#[test]
fn a_comment_on_an_older_lot_ends_no_lot() {
    let mut bodies = begun();
    let notes = [(10, "A", Begin), (17, "B", Comment), (20, "B", Begin), (30, "A", Comment)];
    // The first try of a note is logged late.
    let later = [(9, "A", Begin), (35, "a", Comment), (40, "C", Begin)];
    for (second, lot, purpose) in notes.into_iter().chain(later) {
        bodies.push(remark(second, lot, purpose, "text"));
        let len = bodies.len() + 20_000;
        bodies.resize(len, event(second, Topic::Operator, "filler"));
    }
    let site = site_with(&bodies);
    for _ in 0..2 {
        for options in ["--lot B".into(), format!("--lot B --from {}", Utc(after(15 * SECOND)))] {
            assert_says(&words(&site, &options), &["09:00:20 JST to 2027-01-01 09:00:40 JST"]);
        }
        site.outline("a");
    }
}

#[test]
fn a_comment_on_a_lot_from_before_an_export_ends_no_lot_and_begins_none() {
    let mut bodies = begun();
    let notes = [(10, "OLD", Begin), (30, "B", Begin), (40, "OLD", Comment), (50, "C", Begin)];
    for (second, lot, purpose) in notes {
        set(&mut bodies, second - 1, 41, second as u16);
        bodies.push(remark(second, lot, purpose, "text"));
    }
    let site = site_with(&bodies);
    let export = format!("export plant a --cell paint --from {}", Utc(after(20 * SECOND)));
    fs::write(site.path("part.jsonl"), site.qgate(&export).expect(0, "").out).unwrap();
    let report = |lot| site.qgate(&format!("report plant part.jsonl --cell paint --lot {lot}"));
    report("B").expect(0, "09:00:30 JST</b> to <b>2027-01-01 09:00:50").expect(0, "2 changes");
    report("OLD").expect(2, "");
}

#[test]
fn times_choose_among_the_runs_of_a_lot_that_begins_twice() {
    let mut bodies = begun();
    let notes = [(10, "A", Begin), (20, "B", Begin), (30, "A", Comment), (40, "A", Begin)];
    for (second, lot, purpose) in notes.into_iter().chain([(50, "A", End), (60, "A", Comment)]) {
        bodies.push(remark(second, lot, purpose, "text"));
        set(&mut bodies, second + 2, 41, 1);
    }
    let site = site_with(&bodies);
    let since = |second| format!("--lot A --from {}", Utc(after(second * SECOND)));
    for (second, start) in [(5, 10), (11, 11), (15, 15), (25, 40), (41, 41), (45, 45)] {
        let period = format!("09:00:{start} JST to 2027-01-01 09:00:50");
        assert_says(&words(&site, &since(second)), &[&period]);
    }
    site.qgate(&format!("report plant a --cell paint {}", since(55))).expect(2, "no lot");
}

#[test]
fn a_note_that_is_logged_late_leaves_a_lot_the_writes_of_its_period() {
    let mut bodies = begun();
    set(&mut bodies, 5, 40, 1800);
    set(&mut bodies, 12, 40, 2600);
    set(&mut bodies, 14, 40, 1800);
    bodies.extend([(10, Begin), (15, Begin), (21, End)].map(|(at, it)| remark(at, "A", it, "")));
    bodies.push(remark(25, "B", Begin, ""));
    set(&mut bodies, 30, 40, 999);
    set(&mut bodies, 40, 40, 888);
    // A node returns with a note that was retried elsewhere, and one that wasn't.
    bodies.extend([remark(20, "A", End, ""), remark(35, "B", End, "")]);
    let site = site_with(&bodies);
    let page = words(&site, "--lot A");
    assert_says(&page, &["09:00:10 JST to 2027-01-01 09:00:21", "2 in all", "180.0 to 260.0 °C"]);
    assert_says(&words(&site, "--lot B"), &["09:00:25 JST to 2027-01-01 09:00:40", "2 in all"]);
}

#[test]
fn each_unit_of_a_gateway_has_a_lot_of_its_own() {
    let mut bodies = begun();
    for (second, unit, id) in [(10, 1, b"B-4711"), (20, 2, b"B-4712"), (30, 1, b"B-4713")] {
        let pdu = [&[16, 0, 0, 0, 3, 6][..], id].concat();
        settle(&mut bodies, Write { unit, ..command("oven", second * SECOND, &pdu) }, CONFIRMED);
    }
    let site = site_with(&bodies);
    assert_says(&words(&site, "--lot B-4711"), &["09:00:10 JST to 2027-01-01 09:00:30 JST"]);
    assert_says(&words(&site, "--lot B-4712"), &["09:00:20 JST", "had not ended"]);
}

#[test]
fn a_lot_is_followed_through_its_controllers_new_name_but_not_past_a_missing_list() {
    let (mut bodies, mut revisions) = (begun(), Vec::new());
    let plant = fs::read_to_string(site_with(&bodies).path("plant")).unwrap();
    let whole = [&[16, 0, 0, 0, 3, 6][..], b"B-4711"].concat();
    let parts: [&[u8]; 2] = [&[6, 0, 2, b'1', b'1'], &[6, 0, 2, b'1', b'2']];
    for (second, name, pdus) in [(10, "oven", &[&whole[..]][..]), (20, "kiln", &parts)] {
        let (mut files, key, person) = (Files::default(), [7; 32].into(), "a");
        files.insert("plant.toml", plant.replace("oven", name));
        files.insert("tags.csv", TAGS.replace("oven", name));
        let signed =
            Revision::sign(PlantId([0; 16]), (&revisions, &[]), files, (person, &key), "why");
        revisions.push(signed.unwrap());
        let (id, time) = (revisions.last().unwrap().id(), after(second * SECOND));
        let (number, hash, parent) = (id.number, Hash(id.hash), Hash::ZERO);
        let record = qgate_chain::Revision { time, number, hash, parent, person, reason: "" };
        bodies.push(Record::Revision(record).to_body());
        for (second, pdu) in (second + 1..).zip(pdus) {
            settle(&mut bodies, command(name, second * SECOND, pdu), CONFIRMED);
        }
    }
    let site = site_with(&bodies);
    Shelf::of(&site.path("a")).keep(&revisions[1]).unwrap();
    site.qgate("report plant a --cell paint --lot B-4711").expect(2, "can't be had");
    Shelf::of(&site.path("a")).keep(&revisions[0]).unwrap();
    assert_says(&words(&site, "--lot B-4711"), &["09:00:11 JST to 2027-01-01 09:00:22 JST"]);
}

/// Bug 1211.
#[test]
fn a_lot_whose_controller_gets_a_new_name_and_address_has_no_end_that_can_be_shown() {
    let mut chain = Revised::new();
    chain.apply_tags(1, TAGS);
    set_lot(&mut chain.bodies, 10, b"B-4711", CONFIRMED);
    assert_says(&words(&chain.site(), "--lot B-4711"), &["The lot had not ended"]);
    let moved = chain.plant.replace("oven", "kiln").replace("9:5020", "8:5020");
    // Two tags may each be the former one.
    chain.apply(20, &moved, "name,controller,address,lot\none,kiln,10,yes\ntwo,kiln,20,yes\n");
    settle(&mut chain.bodies, command("kiln", 30 * SECOND, &[6, 0, 10, 0, 5]), CONFIRMED);
    assert_says(&words(&chain.site(), "--lot B-4711"), &["end can't be shown"]);
}

#[test]
fn a_doubtful_write_of_the_lots_tag_belongs_to_both_lots() {
    let mut bodies = begun();
    set_lot(&mut bodies, 10, b"B-4711", CONFIRMED);
    set_lot(&mut bodies, 20, b"B-4712", Outcome::InDoubt);
    set_lot(&mut bodies, 30, b"B-4712", CONFIRMED);
    set_lot(&mut bodies, 40, b"B-4713", CONFIRMED);
    let site = site_with(&bodies);
    assert_says(&words(&site, "--lot B-4711"), &["09:00:10 JST to 2027-01-01 09:00:30 JST"]);
    assert_says(&words(&site, "--lot B-4712"), &["09:00:20 JST to 2027-01-01 09:00:40 JST"]);
}

#[test]
fn a_lot_is_found_among_others_even_if_only_a_part_of_its_id_was_written() {
    let mut bodies = begun();
    let ids = [(b"A-4711", CONFIRMED), (b"B-4711", CONFIRMED), (b"C-4711", DROPPED)];
    for (number, (id, end)) in (1..).zip(ids) {
        set_lot(&mut bodies, 10 * number, id, end);
        pad(&mut bodies, 5000 * number as usize);
    }
    set(&mut bodies, 40, 2, u16::from_be_bytes(*b"12"));
    pad(&mut bodies, 20_000);
    set_lot(&mut bodies, 50, b"D-4711", CONFIRMED);
    let site = site_with(&bodies);
    assert_says(&words(&site, "--lot B-4711"), &["09:00:20 JST to 2027-01-01 09:00:40 JST"]);
    assert_says(&words(&site, "--lot B-4712"), &["09:00:40 JST to 2027-01-01 09:00:50 JST"]);
    site.qgate("report plant a --cell paint --lot C-4712").expect(2, "no lot named");
}

#[test]
fn a_lot_keeps_its_period_once_older_notes_are_offloaded() {
    let mut bodies = begun();
    bodies.extend([remark(10, "OLD", Begin, ""), remark(20, "A", Begin, "")]);
    bodies.resize(qgate_history::SEGMENT_RECORDS as usize + 5000, event(25, Topic::Archived, ""));
    set(&mut bodies, 26, 40, 1);
    let notes = [(30, "A", End), (40, "B", Begin), (50, "OLD", Comment), (60, "C", Begin)];
    bodies.extend(notes.map(|(second, lot, purpose)| remark(second, lot, purpose, "text")));
    let mut site = site_with(&bodies);
    site.outline("a");
    site.offload("a");
    let with_time = format!("B&from={}", Utc(after(35 * SECOND)));
    let cases = [
        ("A", "00:20", "00:30"),
        ("OLD", "00:10", "00:20"),
        ("B", "00:40", "01:00"),
        (&with_time, "00:40", "01:00"),
    ];
    let report = |site: &Site, lot| site.serve("report", &format!("cell=paint&lot={lot}"));
    for (lot, ..) in &cases[..3] {
        assert!(report(&site, *lot).unwrap_err().contains("are archived"));
    }
    assert_says(&report(&site, &with_time).unwrap(), &["00:40 UTC</b> to <b>2027-01-01 00:01:00"]);
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    for (lot, from, to) in cases {
        assert_says(
            &report(&site, lot).unwrap(),
            &[&format!("{from} UTC</b> to <b>2027-01-01 00:{to}")],
        );
    }
}

#[test]
fn an_id_that_a_poll_shows_begins_a_lot_and_ends_the_last() {
    let mut bodies = begun();
    set_lot(&mut bodies, 10, b"B-4711", CONFIRMED);
    pad(&mut bodies, 40_000);
    // A station saw the new id before the poll that was logged.
    settle(&mut bodies, command("oven", 19 * SECOND + 1, &[6, 0, 40, 1, 4]), CONFIRMED);
    let (origin, time, since) = (ORIGIN, after(20 * SECOND), after(19 * SECOND));
    let (controller, expected, seen) = ("oven", &[*b"11"], &[*b"12"]);
    let poll = Observed {
        origin,
        time,
        since,
        controller,
        unit: 1,
        are_coils: false,
        address: 2,
        expected,
        seen,
    };
    bodies.push(Record::Observed(poll).to_body());
    pad(&mut bodies, 80_000);
    set_lot(&mut bodies, 30, b"B-4713", CONFIRMED);
    let site = site_with(&bodies);
    for _ in 0..2 {
        assert_says(&words(&site, "--lot B-4711"), &["09:00:10 JST to 2027-01-01 09:00:20 JST"]);
        assert_says(
            &words(&site, "--lot B-4712"),
            &["09:00:19 JST to 2027-01-01 09:00:30 JST", "26.0 °C", "1 in all"],
        );
        site.outline("a");
    }
}

#[test]
fn a_lot_has_the_drops_that_were_logged_after_its_end() {
    let mut bodies = begun();
    set_lot(&mut bodies, 10, b"B-4711", CONFIRMED);
    set_lot(&mut bodies, 30, b"B-4712", CONFIRMED);
    for second in [20, 35] {
        settle(&mut bodies, command("oven", second * SECOND, &[6, 0, 40, 9, 196]), DROPPED);
    }
    let (time, until) = (after(21 * SECOND), after(22 * SECOND));
    bodies.push(Record::Refused { origin: ORIGIN, time, until, count: 5 }.to_body());
    let site = site_with(&bodies);
    for page in [words(&site, "--lot B-4711"), between(&site, [5, 25])] {
        assert_says(&page, &["7 in all. Not carried out: 6.", "09:00:20 setpoint = 250.0 °C"]);
    }
}

#[test]
fn drops_and_notes_belong_to_the_period_of_their_time() {
    let mut bodies = begun();
    let drop = |bodies: &mut Bodies, second| {
        settle(bodies, command("oven", second * SECOND, &[6, 0, 40, 9, 196]), DROPPED);
    };
    set(&mut bodies, 5, 40, 1);
    // These lie before the first write of their shift.
    drop(&mut bodies, 11);
    bodies.push(remark(12, "", Comment, "door jammed"));
    set(&mut bodies, 15, 40, 1);
    set(&mut bodies, 25, 40, 1);
    // A node returns.
    drop(&mut bodies, 16);
    let (time, until) = (after(17 * SECOND), after(18 * SECOND));
    bodies.push(Record::Refused { origin: ORIGIN, time, until, count: 5 }.to_body());
    set(&mut bodies, 28, 40, 1);
    let site = site_with(&bodies);
    assert_says(&between(&site, [10, 20]), &["8 in all. Not carried out: 7.", "door jammed"]);
    assert_says(&between(&site, [0, 10]), &["1 in all. None was dropped"]);
    assert_says(&between(&site, [20, 30]), &["2 in all. None was dropped", "leaves out 6 drops"]);
}

#[test]
fn a_tags_row_has_the_writes_under_another_unit_id() {
    let mut bodies = begun();
    let as_255 = |bodies: &mut Bodies, second, pdu: &[u8]| {
        settle(bodies, Write { unit: 255, ..command("oven", second * SECOND, pdu) }, CONFIRMED);
    };
    let hot = [6, 0, 40, 9, 196];
    set(&mut bodies, 5, 40, 1800);
    for second in [20, 120] {
        as_255(&mut bodies, second, &hot);
        set(&mut bodies, second + 5, 40, 1800);
    }
    as_255(&mut bodies, 200, &[&[16, 0, 0, 0, 3, 6][..], b"B-4711"].concat());
    set_lot(&mut bodies, 210, b"B-4712", CONFIRMED);
    let site = site_with(&bodies);
    let list = "Name,Controller,Unit id,Address,Type,Scale,Units,Lot\n\
                lot,oven,1,0,string(6),,,yes\nsetpoint,oven,1,40,int16,0.1,°C\n";
    fs::write(site.path("tags.csv"), list).unwrap();
    // The second time, neither unit id gets a value that it hadn't had.
    for times in [[10, 100], [110, 150]] {
        assert_says(
            &between(&site, times),
            &[
                "Writes under another unit id or controller name may have changed",
                "180.0 to 250.0 °C 0 or 2 or more",
                "setpoint oven 180.0 °C → 250.0 °C 10.0.0.7, if unit 255 of oven is this device",
                "setpoint oven ? → 180.0 °C batch",
            ],
        );
    }
    assert_says(&words(&site, "--lot B-4711"), &["09:03:20 JST to 2027-01-01 09:03:30 JST"]);
}

#[test]
fn each_time_without_the_guard_is_named_wherever_its_records_lie() {
    let mut bodies = begun();
    let of = set(&mut bodies, 5, 40, 1) + 2;
    bodies.push(opened(10 * SECOND).to_body());
    set(&mut bodies, 20, 40, 1);
    bodies.push(closed(of, 30 * SECOND).to_body());
    for second in [40, 100, 110, 200, 210] {
        set(&mut bodies, second, 40, 1);
    }
    let text = &format!("released at {}", Utc(after(50 * SECOND)));
    bodies.extend([event(50, Topic::Released, text), event(90, Topic::Resumed, text)]);
    set(&mut bodies, 300, 40, 1);
    bodies.push(event(400, Topic::LossAccepted, ""));
    let site = site_with(&bodies);
    for (times, opening) in [
        ([0, 45], "09:00:10 09:00:30 a connection was passed: tcp from laptop"),
        ([15, 25], "09:00:15 09:00:25 a connection to oven was passed"),
        ([35, 105], "09:00:50 09:01:30 the cell was released"),
        ([60, 70], "09:01:00 09:01:10 the cell was released"),
        ([310, 320], "09:05:10 09:05:20 the cell went on although"),
        ([290, 500], "09:05:00 09:06:40 the cell went on although"),
    ] {
        assert_says(
            &between(&site, times),
            &["Not guarded throughout.", "at 1 time.", opening, "or more"],
        );
    }
    assert_says(&between(&site, [105, 150]), &[GUARDED, "10.0.0.7 0 Plots"]);
}

#[test]
fn a_controller_that_only_asks_for_the_time_stays_guarded() {
    let cases = [
        (true, Transport::Udp, 123, true),
        (true, Transport::Udp, 69, false),
        (true, Transport::Tcp, 514, false),
        (false, Transport::Udp, 123, false),
    ];
    for (is_outbound, transport, port, is_guarded) in cases {
        let Record::Opened(usual) = opened(10 * SECOND) else { unreachable!() };
        let own = Opened { is_outbound, transport, remote: ([10, 0, 0, 9], port).into(), ..usual };
        let mut bodies = begun();
        let of = set(&mut bodies, 5, 40, 1) + 2;
        bodies.extend([Record::Opened(own), closed(of, 12 * SECOND)].map(|it| it.to_body()));
        let page = between(&site_with(&bodies), [8, 20]);
        assert_eq!(
            [page.contains(GUARDED), !page.contains("uncertain")],
            [is_guarded; 2],
            "{page}"
        );
    }
}

#[test]
fn a_report_says_if_its_records_are_unsigned_and_refuses_rewritten_ones() {
    let chain = |value| {
        let mut bodies = begun();
        set(&mut bodies, 10, 40, value);
        set(&mut bodies, 100, 40, 5);
        bodies
    };
    let site = site_with(&chain(1));
    site.fill("a", &chain(1), &site.sign(&["a"], &chain(1)));
    assert_says(&between(&site, [0, 50]), &["NOT PROVED."]);
    site.fill("a", &chain(2), &site.sign(&["a", "b"], &chain(1)));
    site.qgate("report plant a --cell paint --from 2027-01-01T00:00:00Z").expect(2, "not intact");
}

#[test]
fn a_reports_counts_are_those_of_the_log() {
    let site = site_with(&Modelled::new(5, 60_000).bodies);
    let lines = site.qgate("log a --format jsonl").json();
    let undone = lines.iter().filter(|it| it["outcome"] == "dropped" || it["rejected"] == true);
    let counts = format!("{} in all. Not carried out: {}.", lines.len(), undone.count());
    assert_says(
        &between(&site, [-1000, 100_000]).replace(',', ""),
        &[&counts, "more are left out"],
    );
}
