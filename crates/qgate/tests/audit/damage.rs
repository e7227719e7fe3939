//! Damage outside the time that is asked about may hide a note on that time.

use std::fs;

use qgate_audit::log::{Labels, Query};
use qgate_audit::search::Replica;
use qgate_chain::Topic;
use qgate_history::{BLOCK_RECORDS, FileName, Folder, Snapshot, segment_of};

use crate::guard::{at, guard_note};
use crate::nodes::{FolderNodes, in_quorum};
use crate::revised::begun;
use crate::site::{Bodies, Site};
use crate::state::set;

const NOTE: &str = "damage in this copy may hide";

impl Site {
    /// Changes a bit of the block that holds record `index` in a node's folder.
    pub(crate) fn damage_block(&self, node: &str, index: u64) {
        let (folder, first) = (format!("{node}/history/paint"), segment_of(index));
        let file = fs::read(Folder(self.path(&folder)).path(FileName::Segment(first))).unwrap();
        let segment = Snapshot::open(&self.path(&folder)).unwrap().segment(first).unwrap();
        let block = segment.block(index).unwrap();
        let bytes = block.as_bytes();
        let start = file.windows(bytes.len()).position(|it| it == bytes).unwrap();
        self.flip(&format!("{folder}/{}", FileName::Segment(first)), start + bytes.len() - 20);
    }
}

/// A block of repeats every 5 s, and the index of the `note` that follows block `number`.
fn repeats(number: u64, note: &[Vec<u8>]) -> (Bodies, u64) {
    let (mut bodies, mut noted_at) = (begun(), 0);
    for block in 0..24 {
        while (bodies.len() as u64) < (block + 1) * BLOCK_RECORDS {
            set(&mut bodies, 5 + 5 * block as i64, 41, 7);
        }
        if block == number {
            noted_at = bodies.len() as u64;
            bodies.extend_from_slice(note);
        }
    }
    (bodies, noted_at)
}

#[test]
fn damage_hides_no_bypass_in_silence() {
    let (bodies, noted_at) = repeats(1, &[guard_note(Topic::Unguarded, 11, "oven: bypassed")]);
    for is_outlined in [false, true] {
        let site = Site::honest(&["a", "b"], &bodies);
        if is_outlined {
            site.outline("a");
        }
        site.damage_block("a", noted_at);
        let times = format!("--from {} --to {}", at(100), at(110));
        site.qgate(&format!("log a {times} --last 1")).expect(0, NOTE);
        site.qgate(&format!("export plant a --cell paint {times}")).expect(2, "is not intact");
        site.qgate(&format!("report plant a --cell paint {times}")).expect(2, "is not intact");

        // Of two running nodes, the one with a sound copy answers.
        let nodes = FolderNodes::of(&site);
        nodes.say_of_paint("a", in_quorum(0));
        nodes.say_of_paint("b", Replica { leads: true, ..in_quorum(0) });
        let query = format!("from={}&to={}&last=1&partial=true", at(100), at(110));
        let (query, mut out) = (Query::from_url_query(&query).unwrap(), Vec::new());
        qgate_audit::answer(&mut nodes.remote(), &query, &Labels::default(), &mut out).unwrap();
        let out = String::from_utf8(out).unwrap();
        assert!(out.contains("was not guarded for") && !out.contains(NOTE), "{out}");
    }
}

#[test]
fn no_old_value_rests_on_a_damaged_note() {
    let lapse = [(Topic::Unguarded, 16), (Topic::Guarded, 18)];
    let (bodies, noted_at) = repeats(20, &lapse.map(|it| guard_note(it.0, it.1, "oven: lent")));
    let site = Site::honest(&["a"], &bodies);
    site.damage_block("a", noted_at);
    let (start, before) = (3 * BLOCK_RECORDS, 3 * BLOCK_RECORDS + 2);
    let log = site.qgate(&format!(
        "log a --cell paint --changes --format jsonl --start {start} --before {before}"
    ));
    assert_eq!(log.expect(0, NOTE).json().len(), 1, "the write after the lapse is hidden");
}

#[test]
fn a_damaged_list_of_releases_withholds_no_record_and_vouches_for_no_value() {
    let mut bodies = begun();
    set(&mut bodies, 5, 41, 7);
    let site = Site::honest(&["a"], &bodies);
    fs::write(site.path("a/released"), "?").unwrap();
    assert_eq!(site.qgate("log a --format jsonl").expect(0, NOTE).json().len(), 1);
    site.qgate("state plant a --cell paint").expect(2, "list of releases");
}
