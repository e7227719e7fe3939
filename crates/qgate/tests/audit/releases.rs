//! Releases whose notes lie far from the time that they speak of.

use qgate_audit::log::Utc;
use qgate_chain::{FORMAT_VERSION, Record, Topic};
use qgate_history::{Folder, SEGMENT_RECORDS};

use crate::records::{CONFIRMED, ORIGIN, SECOND, after, command, settle};
use crate::site::{Bodies, Site, traffic};

fn begun() -> Bodies {
    let mut bodies = traffic(0);
    bodies[0] = Record::Genesis { version: FORMAT_VERSION, cell: "paint" }.to_body();
    bodies
}

fn note(topic: Topic, second: i64, since: i64) -> Vec<u8> {
    let text = &format!("released since {}, so", Utc(after(since * SECOND)));
    Record::Note { origin: ORIGIN, time: after(second * SECOND), topic, node: "a", text }.to_body()
}

/// Has the nodes that missed the release forward writes in `second`, until there are `len` records.
fn forward(bodies: &mut Bodies, second: i64, len: usize) {
    while bodies.len() < len {
        settle(bodies, command("oven", second * SECOND, &[6, 0, 1, 0, 1]), CONFIRMED);
    }
}

fn is_noted(site: &Site, place: &str, second: i64) -> bool {
    let [from, to] = [second, second + 1].map(|second| Utc(after(second * SECOND)));
    let output = site.qgate(&format!("log {place} --from {from} --to {to}")).expect(0, "");
    output.err.contains("was released")
}

#[test]
fn a_release_is_noted_however_much_was_forwarded_before_or_after_its_note() {
    let mut bodies = begun();
    forward(&mut bodies, 0, 10);
    forward(&mut bodies, 20, 5 * 4096);
    bodies.push(note(Topic::Released, 30, 10));
    forward(&mut bodies, 40, SEGMENT_RECORDS as usize + 4096);
    bodies.push(note(Topic::Resumed, 60, 10));
    forward(&mut bodies, 70, SEGMENT_RECORDS as usize + 5 * 4096);
    let site = Site::honest(&["a"], &bodies);
    std::fs::create_dir(site.path("shelf")).unwrap();
    site.qgate("archive plant a --to shelf").expect(0, "");
    for place in ["a", "shelf"] {
        let noted = [5, 15, 50, 65].map(|second| is_noted(&site, place, second));
        assert_eq!(noted, [false, true, true, false], "{place}");
    }
    Folder(site.path("a/history/paint")).release(SEGMENT_RECORDS).unwrap();
    let [from, to] = [15, 16].map(|second| Utc(after(second * SECOND)));
    let export = site.qgate(&format!("export plant a --cell paint --from {from} --to {to}"));
    export.expect(2, "are archived").expect(2, "was released");
}

#[test]
fn a_release_without_an_end_is_noted_until_its_reminder_is_due() {
    let mut bodies = begun();
    bodies.push(note(Topic::Released, 10, 10));
    forward(&mut bodies, 20, 5 * 4096);
    let site = Site::honest(&["a"], &bodies);
    assert_eq!([3000, 4000].map(|second| is_noted(&site, "a", second)), [true, false]);
}

#[test]
fn an_export_of_a_time_without_records_tells_of_a_release_or_a_loss() {
    let mut bodies = begun();
    forward(&mut bodies, 0, 10);
    bodies.extend([note(Topic::Released, 10, 10), note(Topic::Resumed, 20, 10)]);
    forward(&mut bodies, 30, 20);
    bodies.push(note(Topic::LossAccepted, 40, 0));
    let site = Site::honest(&["a"], &bodies);
    let told = [5, 15, 25, 35].map(|second| {
        let [from, to] = [second, second + 1].map(|second| Utc(after(second * SECOND)));
        let export = site.qgate(&format!("export plant a --cell paint --from {from} --to {to}"));
        let said = export.expect(2, "holds no records").err;
        ["was released", "a loss"].map(|note| said.contains(note))
    });
    assert_eq!(told, [[false, false], [true, false], [false, false], [false, true]]);
}

#[test]
fn an_export_tells_of_a_release_whose_notes_lie_outside_it() {
    let mut bodies = begun();
    forward(&mut bodies, 5, 100);
    bodies.push(note(Topic::Released, 10, 10));
    forward(&mut bodies, 20, 5 * 4096);
    bodies.push(note(Topic::Resumed, 60, 10));
    forward(&mut bodies, 70, 7 * 4096);
    let site = Site::honest(&["a"], &bodies);
    let is_told = |window: String| {
        let export = site.qgate(&format!("export plant a --cell paint {window}")).expect(0, "");
        std::fs::write(site.path("export"), &export.out).unwrap();
        let log = site.qgate("log export --cell paint --controller oven").expect(0, "");
        [export.err, log.err].map(|said| said.contains("was released"))
    };
    let from = |second: i64| format!("--from {}", Utc(after(second * SECOND)));
    assert_eq!(is_told(format!("{} --before 5000", from(20))), [true; 2]);
    assert_eq!(is_told("--start 4000 --before 5000".into()), [true; 2]);
    assert_eq!(is_told(from(70)), [false; 2]);

    assert_eq!(is_told("--start 0".into()), [false, true]);
    assert_eq!([5, 20, 70].map(|second| is_noted(&site, "export", second)), [false, true, false]);
}

#[test]
fn a_release_is_noted_before_a_quorum_has_logged_it_unless_the_chain_shows_its_end() {
    let mut bodies = begun();
    forward(&mut bodies, 0, 10);
    let site = Site::honest(&["a"], &bodies);
    std::fs::write(site.path("a/released"), format!("{} paint\n", after(10 * SECOND).0)).unwrap();
    assert_eq!([5, 15].map(|second| is_noted(&site, "a", second)), [false, true]);
    site.qgate("log a --last 1").expect(0, "was released");
    assert!(site.serve("log", "cell=paint&partial=true").unwrap().contains("was released"));

    bodies.extend([note(Topic::Released, 10, 10), note(Topic::Resumed, 20, 10)]);
    site.fill("a", &bodies, &[]);
    assert!(!is_noted(&site, "a", 25));
}
