//! A pruned archive verifies and answers, and one that has merely lost its beginning does not.
//!
//! `tests/node/backup.rs` has running nodes note the starting point. Here the chain has it already.

use std::fs;

use qgate_audit::log::Utc;
use qgate_audit::prune::{self, NewStart};
use qgate_chain::{Hash, Record, Topic};
use qgate_config::keys;
use qgate_history::{FileName, Folder, SEGMENT_RECORDS};
use serde_json::json;

use crate::archive::Seaweed;
use crate::bucket::Bucket;
use crate::proofs::prove;
use crate::records::{ORIGIN, SECOND, after, pad};
use crate::site::{Bodies, Output, Site, traffic};
use crate::state::set;

const SEGMENT: usize = SEGMENT_RECORDS as usize;
const START: &str = "archive/paint/0000000001048576.start";
const OLDEST: &str = "archive/paint/0000000000000000.seg";
const PRUNE: &str = "prune plant archive --keep-days 0 --delete --reason old";

fn order(first: u64, prev: Hash) -> NewStart {
    let order = json!({"cell": "paint", "first": first, "prev": prev.to_string(), "until": after(0),
        "keep_days": 2, "reason": "<retention>"});
    serde_json::from_value(order).unwrap()
}

/// Two full segments and a little more. The last record notes the true start of the second, and
/// the one before it another.
fn chain() -> Bodies {
    let mut bodies = traffic(0);
    set(&mut bodies, 10, 40, 1800);
    pad(&mut bodies, SEGMENT);
    let prev = bodies.iter().fold(Hash::ZERO, |hash, body| hash.link(body));
    (100..4200).for_each(|second| _ = set(&mut bodies, second, 41, second as u16));
    let (origin, time, topic) = (ORIGIN, after(4500 * SECOND), Topic::Operator);
    let filler = Record::Note { origin, time, topic, node: "a", text: "" };
    bodies.resize(2 * SEGMENT + 5000, filler.to_body());
    for prev in [Hash::ZERO, prev] {
        let text = order(SEGMENT_RECORDS, prev).text("ann");
        bodies.push(NewStart::record(ORIGIN, after(5000 * SECOND), "a", &text).to_body());
    }
    bodies
}

/// An archive as a run leaves it that is cut short once it has stored the starting point. The
/// folder `a` has offloaded both segments, and `b` has them still.
fn cut_short() -> (Site, u64) {
    let bodies = chain();
    let (site, note) = (Site::honest(&["a", "b"], &bodies), bodies.len() as u64 - 1);
    ["a", "b"].iter().for_each(|node| site.outline(node));
    site.offload("a");
    fs::write(site.path(START), prove(&site, ["a", "b"], note)).unwrap();
    (site, note)
}

fn pruned() -> (Site, u64) {
    let (site, note) = cut_short();
    site.qgate(PRUNE).expect(0, "segments deleted: 1");
    (site, note)
}

fn has_first_segments_files(site: &Site, folder: &str) -> bool {
    let mut files = fs::read_dir(site.path(folder)).unwrap().map(|it| it.unwrap().file_name());
    files.any(|name| name.to_str().unwrap().starts_with("0000000000000000"))
}

#[test]
fn the_rest_verifies_and_answers_and_says_what_is_gone() {
    let (mut site, _) = cut_short();
    site.qgate("verify plant archive").expect(0, "intact, records 0 to");
    site.qgate("prune plant archive --keep-days 0").expect(0, "would delete the records before");
    assert!(site.path(OLDEST).exists());
    site.qgate(PRUNE).expect(0, "segments deleted: 1");
    assert!(!has_first_segments_files(&site, "archive/paint"));

    let [early, late] = [50, 4000].map(|second| Utc(after(second * SECOND + 500_000)));
    for place in ["archive", "a --archive archive"] {
        let said = site.qgate(&format!("verify plant {place}")).expect(0, "records 1048576 to");
        said.expect(0, "PRUNED before record 1048576").expect(0, "ann pruned the archive");
        let state = |time| site.qgate(&format!("state plant {place} --cell paint --at {time}"));
        state(late).expect(0, "1800").expect(0, "4000");
        state(early).expect(2, "were pruned");
        let found = site.qgate(&format!("log {place} --register 41 --from {late} --format jsonl"));
        assert!(!found.err.contains("pruned"));
        assert_eq!(found.json().len(), 199);
    }
    site.qgate("log a --archive archive --register 40").expect(0, "before 1048576 were pruned");

    site.add_setting(&format!("archive={:?}", site.path("archive")));
    assert!(site.serve("log", "cell=paint&register=40").unwrap_err().contains("were pruned"));
    let report = |from| site.serve("report", &format!("cell=paint&from={from}"));
    assert!(report(late).unwrap().contains("1800"));
    assert!(report(early).unwrap_err().contains("were pruned"));

    // A new disk still gets the values whose writes are gone.
    for first in [0, SEGMENT_RECORDS, 2 * SEGMENT_RECORDS] {
        fs::remove_file(site.path(&format!("a/history/paint/{}", FileName::Values(first))))
            .unwrap();
    }
    site.outline("a");
    assert!(site.serve("state", "cell=paint").unwrap().contains("1800"));
}

#[test]
fn a_node_that_still_has_pruned_records_does_not_archive_them_again() {
    let (site, _) = pruned();
    site.qgate("archive plant b --to archive").expect(0, "segments copied: 0, released: 0");
    assert!(has_first_segments_files(&site, "b/history/paint"));
    site.qgate("verify plant b archive").expect(0, "paint in b: intact, records 0 to");

    // One that has fallen far behind can't tell that its records are of the same chain.
    let early = &chain()[..SEGMENT - 5000];
    site.fill("c", early, &site.sign(&["a", "b"], early));
    site.qgate("archive plant c --to archive --keep-days 0").expect(2, "has begun afresh");

    // One whose only full segment has been pruned has nothing more to read of it.
    let later = &chain()[..SEGMENT + 5000];
    site.fill("c", later, &site.sign(&["a", "b"], later));
    site.qgate("archive plant c --to archive --keep-days 0").expect(0, "released: 1");

    site.qgate("archive plant b --to archive --keep-days 0").expect(0, "released: 2");
    for folder in ["archive/paint", "b/history/paint"] {
        assert!(!has_first_segments_files(&site, folder), "{folder}");
    }
    site.qgate("verify plant b --archive archive").expect(0, "PRUNED");
}

/// Bug 1389.
#[test]
fn a_node_that_was_down_while_a_segment_filled_and_was_pruned_gives_up_its_part() {
    let (site, _) = pruned();
    let early = &chain()[..SEGMENT - 5000];
    site.fill("c", early, &site.sign(&["a", "b"], early));
    // Until it has caught up, this may be a chain that has begun afresh.
    site.qgate("archive plant c --to archive --keep-days 0").expect(2, "doesn't reach");
    assert!(has_first_segments_files(&site, "c/history/paint"));

    // Its peers have offloaded the first two segments, so a catch-up copies only the rest.
    for file in fs::read_dir(site.path("a/history/paint")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), site.path("c/history/paint").join(file.file_name())).unwrap();
    }
    let first_run = site.qgate("archive plant c --to archive --keep-days 0");
    site.qgate("archive plant c --to archive --keep-days 0").expect(0, "");
    assert!(!has_first_segments_files(&site, "c/history/paint"), "it keeps pruned records");
    first_run.expect(1, "which the archive has pruned");
    assert!(site.path("c/history/paint/damaged/0000000000000000.seg.1").exists());
}

#[test]
fn a_run_that_was_cut_short_is_finished_only_as_far_as_the_next_one_may_delete() {
    let (site, _) = cut_short();
    for options in ["", " --delete --reason old"] {
        site.qgate(&format!("prune plant archive --keep-days 60000{options}"))
            .expect(0, "kept the records before 1048576");
        assert!(site.path(OLDEST).exists());
    }
    // The records weren't a day old at the note, and no node is there to say that they are now.
    site.qgate("prune plant archive --keep-days 1 --delete --reason old");
    assert!(site.path(OLDEST).exists());

    // They are still looked after, since the prune may be called off.
    site.flip(OLDEST, 5_000);
    site.qgate("archive plant b --to archive --keep-days 0").expect(1, "is not intact");
    assert!(site.path("b/history/paint/0000000000000000.seg").exists());
    site.flip(OLDEST, 5_000);
    fs::remove_file(site.path(START)).unwrap();
    site.qgate("verify plant archive").expect(0, "intact, records 0 to");
}

#[test]
fn a_run_can_be_called_off_only_until_it_has_deleted_a_segment() {
    let (mut bodies, first) = (traffic(0), 2 * SEGMENT_RECORDS);
    pad(&mut bodies, 3 * SEGMENT + 10);
    let prev = bodies[..2 * SEGMENT].iter().fold(Hash::ZERO, |hash, body| hash.link(body));
    bodies.push(NewStart::record(ORIGIN, after(0), "a", &order(first, prev).text("ann")).to_body());
    let site = Site::honest(&["a"], &bodies);
    site.offload("a");
    let start = prove(&site, ["a", "b"], bodies.len() as u64 - 1);
    fs::write(site.path(&format!("archive/paint/{}", FileName::Start(first))), start).unwrap();
    site.qgate("prune plant archive --keep-days 60000").expect(0, "to call that run off");
    fs::remove_file(site.path(OLDEST)).unwrap();
    site.qgate("prune plant archive --keep-days 60000").expect(0, "has deleted some already");
}

#[test]
fn records_that_were_logged_under_a_slow_clock_are_as_young_as_its_step_makes_them() {
    let (mut bodies, step) = (chain(), 200 * 365 * 86_400);
    let (time, text) =
        (after((6000 + step) * SECOND), &format!("the wall clock stepped by +{step}.000 s"));
    bodies.push(
        Record::Note { origin: ORIGIN, time, topic: Topic::ClockStep, node: "a", text }.to_body(),
    );
    // The note lies far from any jump, among the records of a node whose clock was right already.
    let right = Record::Note { origin: ORIGIN, time, topic: Topic::Operator, node: "b", text: "" };
    bodies.splice(bodies.len() - 1..bodies.len() - 1, vec![right.to_body(); 20_000]);
    let site = Site::honest(&["a"], &bodies);
    site.offload("a");
    site.qgate("prune plant archive --keep-days 0").expect(0, "nothing to prune");
}

#[test]
fn time_in_a_break_adds_no_age() {
    // The clocks may have been far behind, and been set right while the nodes were off.
    for (after_break, plan) in [(true, "nothing to prune"), (false, "would")] {
        let mut bodies = chain();
        bodies.push(crate::breaks::term(200 * 365 * 86_400, after_break));
        let site = Site::honest(&["a"], &bodies);
        site.offload("a");
        site.qgate("prune plant archive --keep-days 0").expect(0, plan);
    }
}

#[test]
fn a_store_that_fails_after_each_step_of_either_command_loses_nothing() {
    let bodies = chain();
    let mut site = Site::honest(&["a", "b"], &bodies);
    let bucket = Bucket::start(&mut site);
    site.outline("a");
    let step_by_step = |words: &str, check: &dyn Fn()| {
        let succeeds = |_: &usize| {
            bucket.fail_after(Some(1));
            let code = site.qgate(words).code;
            bucket.fail_after(None);
            check();
            code == 0
        };
        (0..20).find(succeeds).expect("it never finishes")
    };
    let verify = || site.qgate("verify plant a --archive s3://audit");
    let is_whole = || _ = verify().expect(0, "intact, records 0 to");
    assert!(step_by_step("archive plant a --to s3://audit --keep-days 0", &is_whole) > 8);

    bucket.put("paint/0000000001048576.start", prove(&site, ["a", "b"], bodies.len() as u64 - 1));
    let mut kept = bucket.keys();
    kept.retain(|key| !key.contains("0000000000000000"));
    let is_sound = || {
        verify().expect(0, "Intact");
        site.qgate("state plant s3://audit --cell paint").expect(0, "1800");
    };
    assert!(step_by_step(&PRUNE.replace("archive", "s3://audit"), &is_sound) > 2);
    assert_eq!(bucket.keys(), kept);

    // A starting point in cold storage stops only the deletion that would rest on it.
    bucket.freeze(|key| key.ends_with(".start"));
    site.qgate("archive plant a --to s3://audit --keep-days 0").expect(0, "copied: 0");
    site.qgate("archive plant b --to s3://audit").expect(0, "segments copied: 0");
    site.qgate("archive plant b --to s3://audit --keep-days 0").expect(2, "cold storage");
    assert!(has_first_segments_files(&site, "b/history/paint"));
}

#[test]
fn a_prune_deletes_what_its_dry_run_lists_whenever_its_share_has_left() {
    let (site, _) = cut_short();
    let [share, away, cell] = ["archive", "away", "archive/paint"].map(|it| site.path(it));
    let files = || Vec::from_iter(fs::read_dir(&cell).unwrap().map(|it| it.unwrap().path()));
    let is_old = |it: &std::path::PathBuf| it.to_str().unwrap().contains("0000000000000000");
    let (old, kept): (Vec<_>, Vec<_>) = files().into_iter().partition(is_old);
    let old = Vec::from_iter(old.into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    // The share may have left after any of the deletions, in whichever order they reached it.
    for left in 0..1 << old.len() {
        for (_, (bytes, path)) in old.iter().enumerate().filter(|it| left >> it.0 & 1 == 1) {
            fs::write(path, bytes).unwrap();
        }
        let count = files().len();
        fs::rename(&share, &away).and_then(|()| fs::create_dir(&share)).unwrap();
        site.qgate(PRUNE).expect(2, "error");
        fs::remove_dir(&share).and_then(|()| fs::rename(&away, &share)).unwrap();

        let dry_run = site.qgate("prune plant archive --keep-days 0").expect(0, "");
        assert_eq!(files().len(), count);
        site.qgate(PRUNE).expect(0, "");
        let is_listed =
            ["would delete", "records before 1048576"].iter().all(|it| dry_run.out.contains(it));
        assert!(is_listed || files().len() == count, "{left:b}: {dry_run:?}");
        assert!(kept.iter().all(|it| it.exists()) && !site.path(OLDEST).exists());
    }
    site.qgate("verify plant archive").expect(0, "PRUNED");
}

/// Has `verify` judge each way to pass a loss off as pruning.
fn excuses_only_what_was_noted(verify: impl Fn(&Site) -> Output) -> Site {
    let (site, note) = pruned();
    verify(&site).expect(0, "PRUNED before record 1048576");
    let sound = fs::read_to_string(site.path(START)).unwrap();
    fs::remove_file(site.path(START)).unwrap();
    verify(&site).expect(2, "NOT PROVED");

    let changed = sound.replace(&hex::encode("ann"), &hex::encode("bob"));
    let of = |nodes, index| prove(&site, nodes, index);
    let others = [of(["a", "a"], note), of(["a", "b"], note - 2), of(["a", "b"], note - 1)];
    for forged in others.into_iter().chain([changed, String::new()]) {
        fs::write(site.path(START), forged).unwrap();
        verify(&site).expect(1, "NOT INTACT");
    }
    site
}

#[test]
fn only_a_signed_note_excuses_a_missing_beginning() {
    excuses_only_what_was_noted(|site| site.qgate("verify plant archive"));
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_takes_only_a_signed_note_for_a_missing_beginning() {
    excuses_only_what_was_noted(|site| site.python("archive/paint --keys keys"));
}

#[test]
fn an_archive_without_its_oldest_values_is_not_called_false() {
    let (site, _) = pruned();
    fs::remove_file(site.path(&START.replace(".start", ".values"))).unwrap();
    site.qgate("verify plant archive").expect(2, "is missing or damaged");
    site.qgate("verify plant a --archive archive").expect(2, "is missing or damaged");
    let (folder, next) =
        (Folder(site.path("b/history/paint")), FileName::Values(2 * SEGMENT_RECORDS));
    folder.release(SEGMENT_RECORDS).unwrap();
    fs::remove_file(folder.path(FileName::Values(SEGMENT_RECORDS))).unwrap();
    site.qgate("verify plant b --skip-archived").expect(2, &format!("{next} can't be checked"));
}

#[test]
fn damage_to_the_oldest_values_is_reported_and_a_node_puts_them_back() {
    let ((site, _), values) = (pruned(), START.replace(".start", ".values"));
    site.flip(&values, 100);
    site.qgate("verify plant archive").expect(2, "is missing or damaged");
    site.qgate("archive plant a --to archive").expect(1, ".values at the starting point");
    fs::remove_file(site.path(&values)).unwrap();
    site.qgate("archive plant a --to archive").expect(0, "");
    site.qgate("verify plant archive").expect(0, "PRUNED");
}

#[test]
fn a_new_disk_works_out_the_values_that_an_earlier_version_did_not_archive() {
    let mut site = Site::honest(&["a"], &chain());
    site.offload("a");
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    let (sign, mut file) = (|it: &str, len, hash| site.sign_one("a", it, len, hash), Vec::new());
    let query = "cell=paint&first=1048576";
    prune::answer_values(&site.source("a"), site.plant(), query, &sign, &mut file).unwrap();
    fs::write(site.path(&START.replace(".start", ".values")), file).unwrap();
    fs::write(site.path(START), prove(&site, ["a", "b"], 2 * SEGMENT_RECORDS + 5001)).unwrap();
    site.qgate(PRUNE).expect(0, "segments deleted: 1");
    site.qgate("state plant archive --cell paint").expect(0, "1800");
}

#[test]
fn a_prune_raises_no_alarm_in_a_command_that_is_reading_its_segment() {
    let bodies = chain();
    let mut site = Site::honest(&["a"], &bodies);
    site.outline("a");
    for words in ["archive plant a --to s3://audit", "verify plant s3://audit"] {
        let bucket = Bucket::start(&mut site);
        site.qgate("archive plant a --to s3://audit").expect(0, "copied: 2");
        let start = prove(&site, ["a", "b"], bodies.len() as u64 - 1);
        bucket.put("paint/0000000001048576.start", start);
        bucket.delete_once_read("paint/0000000000000000");
        site.qgate(words).expect(0, "");
        assert!(bucket.keys().iter().all(|key| !key.contains("0000000000000000")));
    }
}

/// A restore has lost the note, and the cell has left its signers before it got as far again.
#[test]
fn a_starting_point_counts_even_if_its_signers_left_before_its_note() {
    let (mut site, note) = pruned();
    site.add_nodes(&[]);
    let roster = fs::read_to_string(site.path("keys/roster")).unwrap();
    let former = format!("\n[cells.paint.former]\na = {}\n", note - 100);
    fs::write(site.path("keys/roster"), roster + &former).unwrap();
    site.qgate("verify plant archive").expect(0, "PRUNED");
}

/// Has `check` judge a pruned archive whose starting point was signed with keys that are now retired.
fn doubts_a_start_by_retired_keys(check: impl Fn(&Site) -> Output) {
    let (site, note) = pruned();
    let mut bodies = chain();
    let prev = bodies[..SEGMENT].iter().fold(Hash::ZERO, |hash, body| hash.link(body));
    let text = order(SEGMENT_RECORDS, prev).text("thief");
    bodies[note as usize] = NewStart::record(ORIGIN, after(0), "a", &text).to_body();
    let kept = site.path("kept");
    fs::rename(site.path("b"), &kept).unwrap();
    ["a", "b"].iter().for_each(|it| site.fill(it, &bodies, &site.sign(&["a", "b"], &bodies)));
    let (forged, true_one) = (prove(&site, ["a", "b"], note), fs::read(site.path(START)).unwrap());
    let retire = |node| {
        keys::replace_node_key(site.plant(), node).unwrap();
        keys::retire_node_keys(site.plant(), node).unwrap();
    };
    ["a", "b"].into_iter().for_each(retire);
    check(&site).expect(0, "PRUNED");

    fs::write(site.path(START), forged).unwrap();
    check(&site).expect(2, "only retired keys vouch");
    site.qgate("archive plant kept --to archive --keep-days 0").expect(0, "lacks its note");
    assert!(has_first_segments_files(&site, "kept/history/paint"));

    fs::write(site.path(START), true_one).unwrap();
    retire("c");
    check(&site).expect(2, "only retired keys vouch");
}

#[test]
fn two_retired_keys_vouch_for_no_prune() {
    doubts_a_start_by_retired_keys(|site| site.qgate("verify plant archive"));
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_takes_no_prune_by_two_retired_keys() {
    doubts_a_start_by_retired_keys(|site| site.python("archive/paint --keys keys"));
}

#[test]
fn a_false_starting_point_hides_and_deletes_nothing() {
    let (site, _) = cut_short();
    fs::write(site.path(START), "").unwrap();
    site.qgate("log archive --register 40").expect(0, "1800");
    site.qgate(PRUNE).expect(2, "starting point");
    site.qgate("archive plant b --to archive --keep-days 0").expect(1, "starting point");
    assert!(site.path(OLDEST).exists() && has_first_segments_files(&site, "b/history/paint"));
}

#[test]
fn nothing_goes_without_a_note_or_by_one_wrong_clock() {
    let site = Site::honest(&["a"], &chain());
    site.outline("a");
    site.offload("a");
    let prune = |words| site.qgate(&format!("prune plant archive --keep-days 0{words}"));
    prune("").expect(0, "would delete the records before 1048576, up to 2027-01-01T00:00:10");
    prune(" --delete").expect(2, "--reason");
    prune(" --cell pant").expect(2, "no cell named");
    site.qgate("prune plant a --keep-days 0").expect(2, "is not an archive");
    // No node runs.
    prune(" --delete --reason old").expect(2, "error: paint");
    assert!(site.path(OLDEST).exists() && !site.path(START).exists());

    let (order, day) = (order(SEGMENT_RECORDS, Hash::ZERO), 86_400 * SECOND);
    assert!(order.check(after(3 * day)).is_ok());
    assert!(order.check(after(day)).unwrap_err().to_string().contains("check the clocks"));
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_bucket_is_pruned_too() {
    let bodies = chain();
    let mut site = Site::honest(&["a"], &bodies);
    let server = Seaweed::start(&mut site);
    site.outline("a");
    site.qgate("archive plant a --to s3://audit/x --keep-days 0").expect(0, "released: 2");
    prove(&site, ["a", "b"], bodies.len() as u64 - 1);
    let upload = format!("-T {}", site.path("proof").display());
    server.curl(&upload, &START.replace("archive", "audit/x")).unwrap();
    site.qgate(&PRUNE.replace("archive", "s3://audit/x")).expect(0, "segments deleted: 1");
    site.qgate("verify plant a --archive s3://audit/x").expect(0, "records 1048576 to");
    site.qgate("state plant s3://audit/x --cell paint").expect(0, "1800");
}
