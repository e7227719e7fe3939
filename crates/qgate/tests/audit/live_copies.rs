//! Copies of a running node's folder, whose files are of different moments.

use std::fs;

use qgate_cell::{CellId, Journal};
use qgate_history::History;
use qgate_store::Demand;

use crate::site::{NODES, Site, traffic};

const PARTED: &str = "NOT PROVED from record";
const SEGMENT: &str = "history/paint/0000000000000000.seg";

/// Has a killed node `a` with `len` records in its history, and a log that goes on from there.
fn killed(len: usize) -> Site {
    let site = Site::honest(&["a"], &traffic(9_000)[..len]);
    let store = site.open("a");
    store.restore("paint").unwrap();
    let mut log = store.log(|| ());
    log.restart_at(CellId::of("paint"), len as u64);
    log.flush(Demand::AT_ONCE);
    site
}

/// Cuts `bytes` off the end of a file in `a`.
fn shorten(site: &Site, file: &str, bytes: u64) {
    let file = fs::File::options().write(true).open(site.path("a").join(file)).unwrap();
    file.set_len(file.metadata().unwrap().len() - bytes).unwrap();
}

#[test]
fn a_log_that_is_older_than_the_heads_is_unproved_unless_it_was_cut() {
    let site = killed(100);
    let (mut history, _) = History::open(&site.path("a/history/paint")).unwrap();
    history.add_heads(&site.sign(&NODES, &traffic(9_000)[..200])).unwrap();
    site.qgate("verify plant a").expect(2, PARTED);

    let files = fs::read_dir(site.path("a/log")).unwrap().map(|file| file.unwrap().path());
    shorten(&site, files.min().unwrap().to_str().unwrap(), 4096);
    site.qgate("verify plant a").expect(1, "cut off");
}

#[test]
fn a_history_that_is_older_than_the_log_is_unproved_unless_it_was_cut() {
    let (site, older) = (killed(200), &traffic(9_000)[..100]);
    site.qgate("verify plant a").expect(0, "Intact");
    site.fill("a", older, &site.sign(&NODES, older));
    site.qgate("verify plant a").expect(2, PARTED);
    shorten(&site, "history/paint/tail", 3);
    site.qgate("verify plant a").expect(1, "missing");
}

#[test]
fn a_segment_that_is_older_than_the_tail_is_unproved_unless_it_was_cut() {
    let (site, older) = (killed(9_000), Site::honest(&["a"], &traffic(9_000)[..5_000]));
    fs::copy(older.path("a").join(SEGMENT), site.path("a").join(SEGMENT)).unwrap();
    site.qgate("verify plant a").expect(2, "NOT PROVED from record 4096");
    shorten(&site, SEGMENT, 5_000);
    site.qgate("verify plant a").expect(1, "missing");
}

/// This is a known issue. The node made the segment after the copy had listed the folder.
#[test]
#[should_panic(expected = "missing")]
fn a_copy_that_missed_a_new_segment_is_unproved() {
    let site = killed(5_000);
    fs::remove_file(site.path("a").join(SEGMENT)).unwrap();
    site.qgate("verify plant a").expect(2, PARTED);
}

#[test]
fn a_rewrite_in_such_a_copy_is_still_found() {
    let (site, mut forged) = (killed(200), traffic(9_000)[..100].to_vec());
    let heads = site.sign(&NODES, &forged);
    forged.swap(50, 51);
    site.fill("a", &forged, &heads);
    site.qgate("verify plant a").expect(1, "rewritten");
}
