//! A search finds each record's revision, however many segments lie between the two.

use qgate_chain::{Hash, Record};
use qgate_config::PlantId;
use qgate_config::revision::{Files, Revision, Shelf};
use qgate_history::SEGMENT_RECORDS;

use crate::records::{CONFIRMED, after, command, pad, settle};
use crate::site::{Site, traffic};

const SEGMENT: usize = SEGMENT_RECORDS as usize;

/// Each has its number as the scale of its one tag.
fn revisions(count: u64) -> Vec<Revision> {
    let mut all = Vec::new();
    for scale in 1..=count {
        let (mut files, key) = (Files::default(), [7; 32].into());
        files.insert("plant.toml", "tags = 'list'");
        files.insert("list", format!("name,controller,address,scale\nsetpoint,oven,0,{scale}\n"));
        all.push(Revision::sign(PlantId([0; 16]), (&all, &[]), files, ("a", &key), "why").unwrap());
    }
    all
}

#[test]
fn a_write_has_the_last_revision_before_it_wherever_the_search_begins_and_ends() {
    // Where each step is, the revision that it logs if any, and the one that its write comes under.
    const STEPS: [(usize, bool, usize); 9] = [
        (100, false, 2),
        (SEGMENT + 5, true, 2),
        (SEGMENT + 5000, true, 3),
        (SEGMENT + 5010, true, 5),
        (2 * SEGMENT - 1, true, 6),
        (3 * SEGMENT - 9, false, 6),
        (3 * SEGMENT, true, 7),
        (3 * SEGMENT + 2000, true, 9),
        (3 * SEGMENT + 9000, true, 10),
    ];
    let (revisions, mut bodies, mut writes) = (revisions(10), traffic(0), Vec::new());
    for (at, is_logged, number) in STEPS {
        pad(&mut bodies, at);
        let (id, time, parent) = (revisions[number - 1].id(), after(0), Hash::ZERO);
        let record = qgate_chain::Revision {
            time,
            number: id.number,
            hash: Hash(id.hash),
            parent,
            person: "a",
            reason: "",
        };
        bodies.extend(is_logged.then(|| Record::Revision(record).to_body()));
        writes.push(settle(&mut bodies, command("oven", 0, &[6, 0, 0, 0, 1]), CONFIRMED));
    }
    let site = Site::honest(&["a"], &bodies);
    revisions.iter().for_each(|it| Shelf::of(&site.path("a")).keep(it).unwrap());
    std::fs::create_dir(site.path("archive")).unwrap();
    site.qgate("archive plant a --to archive").expect(0, "segments copied: 3");
    let parts = (0..STEPS.len()).map(|step| step..=step).chain([0..=8, 1..=3, 3..=7]);
    for (steps, place) in parts.flat_map(|it| [(it.clone(), "a"), (it, "archive --tag setpoint")]) {
        let range =
            format!("--start {} --before {}", writes[*steps.start()], writes[*steps.end()] + 1);
        let lines = site.qgate(&format!("log {place} --cell paint --format jsonl {range}")).json();
        let found = lines.iter().map(|line| line["tags"][0]["value"].as_f64());
        let expected = STEPS[steps].iter().map(|&(.., number)| Some(number as f64));
        assert_eq!(Vec::from_iter(found), Vec::from_iter(expected), "{place} {range}");
    }
}

#[test]
fn a_restored_node_takes_older_tags_from_the_archive() {
    // No other test has this one, which the nodes of this process would then share.
    let (revision, mut bodies) = (revisions(11).remove(10), traffic(0));
    let (id, time, parent) = (revision.id(), after(0), Hash::ZERO);
    let (number, hash, person, reason) = (id.number, Hash(id.hash), "a", "");
    let record = qgate_chain::Revision { time, number, hash, parent, person, reason };
    bodies.push(Record::Revision(record).to_body());
    settle(&mut bodies, command("oven", 0, &[6, 0, 0, 0, 1]), CONFIRMED);
    let mut site = Site::honest(&["a"], &bodies);
    Shelf::of(&site.path("a")).keep(&revision).unwrap();
    site.offload("a");
    std::fs::remove_dir_all(site.path("a").join(Shelf::FOLDER)).unwrap();
    let report = |site: &Site| site.serve("report", "cell=paint&from=2026-01-01").unwrap();
    assert!(!report(&site).contains("setpoint"));
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    assert!(report(&site).contains("setpoint"));
}

#[test]
fn a_revision_that_is_damaged_or_missing_in_the_archive_is_reported_and_copied_again() {
    let (revision, mut bodies) = (revisions(1).remove(0), traffic(0));
    let (hash, time, parent) = (Hash(revision.id().hash), after(0), Hash::ZERO);
    let record = qgate_chain::Revision { time, number: 1, hash, parent, person: "a", reason: "" };
    bodies.push(Record::Revision(record).to_body());
    let site = Site::honest(&["a"], &bodies);
    Shelf::of(&site.path("a")).keep(&revision).unwrap();
    site.offload("a");
    let file = format!("archive/.revisions/000001-{hash}.zst");
    site.flip(&file, 100);
    site.qgate("verify plant archive").expect(1, "isn't the revision");
    site.qgate("archive plant a --to archive").expect(1, "is damaged; move it away");
    std::fs::remove_file(site.path(&file)).unwrap();
    site.qgate("verify plant archive").expect(2, "lacks revision 1");
    site.qgate("archive plant a --to archive").expect(0, "");
    site.qgate("verify plant archive").expect(0, "Intact");
}
