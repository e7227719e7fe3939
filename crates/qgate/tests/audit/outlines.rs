//! Outlines make answers quick, and never change one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use qgate_chain::{Hash, Outcome};
use qgate_history::{
    BLOCK_RECORDS, FileName, Folder, Outline, SEGMENT_RECORDS, SignedHead, Snapshot, Storage,
};
use serde_json::{Value, json};

use crate::modelled::Modelled;
use crate::records::{DROPPED, SECOND, command, outcome, pad, settle};
use crate::site::{Bodies, Site, traffic};
use crate::state::{check, set, state_at};

const NAMES: [FileName; 2] = [FileName::Contents(0), FileName::Values(0)];
const SEARCHES: [&str; 14] = [
    "--register 200",
    "--register 300",
    "--register 249 --changes",
    "--station laptop --changes",
    "--outcome in_doubt --changes",
    "--coil 3",
    "--controller gateway --unit 2 --register 30-60",
    "--station laptop",
    "--station 10.0.0.9:4000 --last 1",
    "--outcome in_doubt",
    "--outcome pending",
    "--reason leader_lost",
    "--reason leader_lost --before 60000",
    "--events",
];

fn folder(site: &Site) -> Folder {
    Folder(site.path("a/history/paint"))
}

fn answers(site: &Site, searches: &[&str]) -> Vec<(i32, String, BTreeSet<String>)> {
    let outputs = searches.iter().map(|words| site.qgate(&format!("log a --cell paint {words}")));
    outputs.map(|it| (it.code, it.out, it.err.lines().map(String::from).collect())).collect()
}

/// Damages the block of record `index`, which shows whether it is read.
fn damage(site: &Site, index: u64) {
    let file = fs::read(folder(site).path(FileName::Segment(0))).unwrap();
    let segment = Snapshot::open(&folder(site).0).unwrap().segment(0).unwrap();
    let block = segment.block(index).unwrap();
    let start = file.windows(block.as_bytes().len()).position(|it| it == block.as_bytes()).unwrap();
    site.flip("a/history/paint/0000000000000000.seg", start + block.as_bytes().len() - 20);
}

fn fill(bodies: &mut Bodies, blocks: u64) {
    while (bodies.len() as u64) < blocks * BLOCK_RECORDS {
        set(bodies, 20, 41, 7);
    }
}

fn doubt(bodies: &mut Bodies, register: u8) -> u64 {
    settle(bodies, command("oven", 20 * SECOND, &[6, 0, register, 0, 9]), Outcome::InDoubt)
}

#[test]
fn a_search_finds_the_same_with_outlines_and_reads_less() {
    let site = Site::honest(&["a"], &Modelled::new(1, 270_000).bodies);
    let without = answers(&site, &SEARCHES);
    assert!(without.iter().filter(|it| it.1.lines().count() > 1).count() >= 9);
    site.outline("a");
    for (words, (found, expected)) in
        SEARCHES.iter().zip(answers(&site, &SEARCHES).iter().zip(&without))
    {
        assert_eq!(found, expected, "{words}");
    }

    // Damage shows which blocks are read.
    let site = Site::honest(&["a"], &traffic(40_000));
    site.outline("a");
    site.flip("a/history/paint/0000000000000000.seg", 200_000);
    for words in ["--register 5000", "--station 10.9.9.9", "--reason denied", "--reported"] {
        site.qgate(&format!("log a {words}")).expect(0, "");
    }
    site.qgate("log a --register 5").expect(2, "not intact");
}

#[test]
fn a_search_for_changes_or_doubts_reads_only_near_its_matches() {
    let mut bodies = traffic(0);
    set(&mut bodies, 10, 40, 1);
    fill(&mut bodies, 1);
    let lasting = doubt(&mut bodies, 42);
    fill(&mut bodies, 5);
    let amended = doubt(&mut bodies, 41);
    fill(&mut bodies, 20);
    bodies.push(outcome(amended, DROPPED));
    fill(&mut bodies, 60);
    [1, 2].into_iter().for_each(|value| _ = set(&mut bodies, 300, 40, value));
    fill(&mut bodies, 72);
    let site = Site::honest(&["a"], &bodies);
    site.outline("a");

    damage(&site, amended);
    site.qgate("log a --register 41").expect(2, "not intact");

    let field = |words, name| {
        let lines = site.qgate(&format!("log a {words} --format jsonl")).json();
        Value::from_iter(lines.iter().map(|line| line[name].clone()))
    };
    assert_eq!(field("--register 40 --changes", "old_values"), json!([[null], [1]]));
    assert_eq!(field("--outcome in_doubt", "index"), json!([lasting]));
}

#[test]
fn a_search_for_events_reads_only_the_blocks_that_settle_a_doubt() {
    let (mut bodies, mut amendments) = (traffic(0), Vec::new());
    // An outline's chapters begin at every eighth block.
    for (from, to) in [(1, 1), (2, 3), (7, 8), (10, 13), (14, 26), (31, 32), (33, 34)] {
        fill(&mut bodies, from);
        let write = doubt(&mut bodies, 42);
        fill(&mut bodies, to);
        amendments.push(json!(bodies.len()));
        bodies.push(outcome(write, DROPPED));
    }
    let site = Site::honest(&["a"], &bodies);
    site.outline("a");
    let found = |start| {
        let lines = site
            .qgate(&format!("log a --cell paint --events --start {start} --format jsonl"))
            .json();
        Vec::from_iter(lines.iter().map(|line| line["index"].clone()))
    };
    assert_eq!(found(17 * BLOCK_RECORDS), amendments[4..]);
    [10, 15].into_iter().for_each(|block| damage(&site, block * BLOCK_RECORDS));
    assert_eq!(found(2), amendments);
}

#[test]
fn a_damaged_torn_missing_or_foreign_outline_changes_no_answer_and_is_made_again() {
    let [run, other] = [1, 2].map(|seed| Modelled::new(seed, 140_000));
    let [site, other] = [&run, &other].map(|it| Site::honest(&["a"], &it.bodies));
    let ask = || (answers(&site, &["--outcome in_doubt"]), state_at(&site, run.now));
    let expected = ask();
    [&site, &other].into_iter().for_each(|site| site.outline("a"));
    for name in NAMES {
        let sound = folder(&site).read(name).unwrap().unwrap();
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        let foreign = folder(&other).read(name).unwrap();
        for file in [Some(flipped), Some(sound[..sound.len() - 9].to_vec()), foreign, None] {
            let path = folder(&site).path(name);
            file.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
            assert!(ask() == expected);
            site.qgate("verify plant a").expect(0, "Intact");
            site.outline("a");
            assert!(fs::read(path).unwrap() == sound);
        }
    }
}

#[test]
fn a_forged_outline_is_ignored_without_a_nodes_key_and_verify_finds_it_either_way() {
    let run = Modelled::new(1, 140_000);
    let [site, other] =
        [&run.bodies[..], &traffic(80_000)[..140_000]].map(|it| Site::honest(&["a"], it));
    [&site, &other].into_iter().for_each(|site| site.outline("a"));
    let read = |site, name| Outline::parse(name, &folder(site).read(name).unwrap().unwrap());
    let search = || site.qgate("log a --plant plant --station 10.0.0.9").out;
    let found = search();
    let is_right =
        || search() == found && check(&site, &run, run.now, &mut BTreeMap::new()).is_ok();
    for name in NAMES {
        let (own, sound) = (read(&site, name), folder(&site).read(name).unwrap().unwrap());
        for has_key in [false, true] {
            // The other chain's entries, under this one's hashes.
            let mut forged = Outline::new(name);
            for mut entry in read(&other, name).entries().iter().cloned() {
                entry.head = run.bodies[..entry.len as usize]
                    .iter()
                    .fold(Hash::ZERO, |it, body| it.link(body));
                let sign = |len, hash| match has_key {
                    true => site.sign_one("a", &Outline::subject("paint"), len, hash),
                    false => SignedHead { len, hash, ..own.signature().unwrap().clone() },
                };
                forged.append(&folder(&site), entry, sign).unwrap();
            }
            assert_eq!(is_right(), !has_key, "{name}");
            site.qgate("verify plant a").expect(1, &format!("the outline {name} misstates"));
        }
        fs::write(folder(&site).path(name), sound).unwrap();
    }
}

#[test]
fn values_outlive_the_segment_of_their_writes() {
    let mut bodies = traffic(0);
    set(&mut bodies, 10, 40, 1800);
    pad(&mut bodies, SEGMENT_RECORDS as usize + 5000);
    set(&mut bodies, 100, 41, 5);
    let mut site = Site::honest(&["a"], &bodies);
    site.outline("a");
    site.offload("a");
    NAMES.into_iter().for_each(|name| _ = fs::remove_file(folder(&site).path(name)));
    assert_eq!(site.source("a").chain("paint").unwrap().range().start, SEGMENT_RECORDS);

    let lines = state_at(&site, 200 * SECOND);
    assert_eq!(Vec::from_iter(lines.iter().map(|it| &it["text"])), ["1800", "5"]);
    site.qgate("verify plant a --skip-archived").expect(0, "Intact");
    site.qgate("verify plant a --archive archive").expect(0, "Intact");
    site.qgate("state plant a --cell paint --before 100").expect(2, "add --archive");
    site.qgate("state plant a --cell paint --before 100 --archive archive").expect(0, "1800");

    // A node reads the archive that the plant file names.
    assert!(site.serve("state", "cell=paint&before=100").unwrap_err().contains("are archived"));
    assert!(site.serve("log", "cell=paint&register=40").unwrap_err().contains("are archived"));
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    assert!(site.serve("state", "cell=paint&before=100").unwrap().contains("1800"));
    for query in ["cell=paint&register=40", "cell=paint&register=40&last=1"] {
        assert!(site.serve("log", query).unwrap().contains("[1800]"));
    }

    fs::remove_file(folder(&site).path(FileName::Values(SEGMENT_RECORDS))).unwrap();
    let partial =
        site.qgate("state plant a --cell paint").expect(0, "last written before this copy");
    assert!(!partial.out.contains("1800"));
    site.qgate("state plant a --cell paint --archive archive").expect(0, "1800");
}

/// Register 40 is written in the first of two offloaded segments, and 41 long after them.
fn offloaded(has_outlines: bool) -> Site {
    let mut bodies = crate::revised::begun();
    set(&mut bodies, 10, 40, 1800);
    // A reader looks for lapses among the notes of the last two hours.
    let old_note = crate::report::event(-3 * 3600, qgate_chain::Topic::Operator, "filler");
    bodies.resize(SEGMENT_RECORDS as usize, old_note);
    pad(&mut bodies, 2 * SEGMENT_RECORDS as usize + 100_000);
    set(&mut bodies, 100, 41, 5);
    let site = Site::honest(&["a"], &bodies);
    has_outlines.then(|| site.outline("a"));
    site.offload("a");
    site
}

/// Leaves the folder `a` as a node makes it on a new disk, and then names the archive.
fn replace_disk(site: &mut Site) {
    for first in [0, SEGMENT_RECORDS, 2 * SEGMENT_RECORDS] {
        for name in [FileName::Contents(first), FileName::Values(first)] {
            _ = fs::remove_file(folder(site).path(name));
        }
    }
    site.outline("a");
    assert!(!site.serve("state", "cell=paint").unwrap().contains("1800"));
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    site.outline("a");
}

#[test]
fn a_new_disk_gets_the_archived_values_and_reads_no_more_than_it_must() {
    for has_outlines in [false, true] {
        let mut site = offloaded(has_outlines);
        if has_outlines {
            site.qgate("verify plant archive").expect(0, "Intact");
            // Damage shows which blocks are read.
            site.flip("archive/paint/0000000000000000.seg", 20_000);
            let words =
                format!("state plant archive --cell paint --before {}", SEGMENT_RECORDS + 9);
            site.qgate(&words).expect(0, "1800");
        }
        replace_disk(&mut site);
        assert_eq!(
            Vec::from_iter(state_at(&site, 200 * SECOND).iter().map(|it| &it["text"])),
            ["1800", "5"]
        );
        let rest = if has_outlines { "--skip-archived" } else { "--archive archive" };
        site.qgate(&format!("verify plant a {rest}")).expect(0, "Intact");
    }
}

#[test]
fn a_node_takes_no_values_from_an_archive_of_another_chain() {
    let (mut site, mut bodies) = (offloaded(false), traffic(0));
    set(&mut bodies, 10, 40, 999);
    pad(&mut bodies, 2 * SEGMENT_RECORDS as usize + 5000);
    site.fill("b", &bodies, &[]);
    for name in [0, SEGMENT_RECORDS].map(FileName::Segment) {
        let [from, to] =
            ["b/history", "archive"].map(|it| site.path(&format!("{it}/paint/{name}")));
        fs::rename(from, to).unwrap();
    }
    replace_disk(&mut site);
    let answer = site.serve("state", "cell=paint").unwrap();
    assert!(!answer.contains("999") && answer.contains("unread_before"), "{answer}");
}
