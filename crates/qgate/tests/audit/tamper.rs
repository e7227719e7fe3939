//! Each kind of tampering is caught and located, on one copy and on all three, and nothing innocent
//! is taken for it.

use std::time::Duration;
use std::{fs, thread};

use qgate_chain::{Outcome, Outcomes, Record};
use qgate_history::synthetic::Traffic;
use qgate_history::{BLOCK_RECORDS, History, SEGMENT_RECORDS, SignedHead};

use crate::site::{Bodies, NODES, SIGNING_GAP, Site, traffic};

const ALL: &str = "verify plant a b c";
const HEADS: &str = "a/history/paint/0000000000000000.heads";
const BLOCK: usize = BLOCK_RECORDS as usize;
/// Enough for a minute and a half of flood.
const WRITES: u64 = 36_000;

/// The chain with its first write from 10,000 on changed, removed or moved, and that write's index.
fn rewrites(bodies: &Bodies) -> [(Bodies, usize); 3] {
    let is_write = |at: &usize| matches!(Record::decode(&bodies[*at]), Ok(Record::Write(_)));
    let at = (10_000..).find(is_write).unwrap();
    let edits: [fn(&mut Bodies, usize); 3] = [
        |bodies, at| *bodies[at].last_mut().unwrap() ^= 1,
        |bodies, at| drop(bodies.remove(at)),
        |bodies, at| bodies.swap(at, at + 1),
    ];
    edits.map(|edit| {
        let mut bodies = bodies.clone();
        edit(&mut bodies, at);
        (bodies, at)
    })
}

#[test]
fn lagging_unsigned_and_torn_copies_are_intact() {
    let bodies = traffic(WRITES);
    let site = Site::honest(&["a"], &bodies);
    site.fill("b", &bodies[..30_000], &site.sign(&NODES, &bodies[..28_000]));
    site.fill("c", &[], &[]);
    let tail = site.path("a/history/paint/tail");
    fs::write(&tail, [fs::read(&tail).unwrap(), vec![0, 0, 9, 9, 1, 2, 3]].concat()).unwrap();
    site.qgate(ALL).expect(0, "(36000 writes), all signed by two nodes");
    site.qgate("verify plant b").expect(0, "signed by two nodes up to record 27999");
}

#[test]
fn a_rehashed_chain_is_caught_on_one_copy() {
    let bodies = traffic(WRITES);
    let site = Site::honest(&NODES, &bodies);
    for (forged, at) in rewrites(&bodies) {
        // The owner of b has its key, and throws away the signatures that it can't make.
        site.fill("b", &forged, &site.sign(&["b"], &forged));
        for command in [ALL, "verify plant b a"] {
            let output = site.qgate(command).expect(1, "paint in a: intact");
            assert_eq!(output.located("b"), (at, at));
        }
        site.qgate("verify plant b").expect(2, "lack the signatures of two nodes");

        // Or it keeps those that still fit.
        let mut heads = site.sign(&NODES, &bodies[..at]);
        heads.extend(site.sign(&["b"], &forged));
        site.fill("b", &forged, &heads);
        assert_eq!(site.qgate("verify plant b").unproved("b"), at);
    }
}

/// `log` shows such a chain just as it shows the true one.
#[test]
fn unsigned_writes_cannot_hide_behind_amended_doubts() {
    let doubt_first = |body: Vec<u8>| {
        let Ok(Record::Outcomes(outcomes)) = Record::decode(&body) else { return body };
        let mut list = Vec::new();
        for (index, outcome) in outcomes {
            [Outcome::InDoubt, outcome].iter().for_each(|it| it.encode(index, &mut list));
        }
        Record::Outcomes(Outcomes::parse(&list).unwrap()).to_body()
    };
    let forged: Bodies = traffic(WRITES).into_iter().map(doubt_first).collect();
    let site = Site::new();
    site.fill("b", &forged, &site.sign(&["b"], &forged));
    site.qgate("verify plant b").expect(2, "lack the signatures of two nodes");
}

#[test]
fn a_node_that_has_just_caught_up_is_given_time_to_collect_signatures() {
    let (bodies, site) = (traffic(WRITES), Site::new());
    let heads = site.sign(&NODES, &bodies);
    site.fill("a", &bodies, &heads[..3]);
    let _running = site.open("a");
    let (mut history, _) = History::open(&site.path("a/history/paint")).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(1));
            history.add_heads(&heads[heads.len() - 3..]).unwrap();
        });
        site.qgate("verify plant a").expect(0, "all signed by two nodes");
    });
}

#[test]
fn a_rehashed_chain_is_caught_on_all_three_copies() {
    let (bodies, site) = (traffic(WRITES), Site::new());
    let heads = site.sign(&NODES, &bodies);
    for (forged, at) in rewrites(&bodies) {
        NODES.iter().for_each(|node| site.fill(node, &forged, &heads));
        let output = site.qgate(ALL).expect(1, "the chain was rewritten");
        for (first, last) in NODES.map(|node| output.located(node)) {
            assert!(first <= at && at <= last && last - first < BLOCK + SIGNING_GAP, "{output:?}");
        }
    }
}

#[test]
fn one_key_cannot_sign_for_two_nodes() {
    let (bodies, site) = (traffic(100), Site::new());
    let own = site.sign(&["b"], &bodies).remove(0);
    site.fill("b", &bodies, &[SignedHead { node: "a".into(), ..own.clone() }, own]);
    site.qgate("verify plant b").expect(1, "the signature of a is false");
}

#[test]
fn a_flipped_bit_is_located_to_its_block_or_better() {
    let site = Site::honest(&NODES, &traffic(9_000));
    let segment = |node| format!("{node}/history/paint/0000000000000000.seg");
    let size = fs::metadata(site.path(&segment("a"))).unwrap().len() as usize;
    let mut exact = 0;
    for at in (0..size).step_by(size / 40) {
        NODES.iter().for_each(|node| site.flip(&segment(node), at));
        let (first, last) = site.qgate(ALL).located("c");
        // The four blocks are nearly the same size.
        assert!(last - first < BLOCK && (first / BLOCK).abs_diff(at * 4 / size) <= 1);
        exact += usize::from(first == last);
        NODES[1..].iter().for_each(|node| site.flip(&segment(node), at));
        assert_eq!(site.qgate(ALL).expect(1, "paint in b: intact").located("a"), (first, last));
        site.flip(&segment("a"), at);
    }
    assert!(exact > 30, "only {exact} flips were located to their record");
    site.qgate(ALL).expect(0, "Intact");
}

#[test]
fn damaged_or_missing_heads_are_reported_though_later_ones_cover_their_records() {
    let site = Site::honest(&["a"], &traffic(WRITES));
    site.qgate("verify plant a").expect(0, "all signed by two nodes").expect(0, "Z\nIntact");
    site.flip(HEADS, 500);
    site.qgate("verify plant a").expect(1, "the heads file is corrupt");
    let (mut history, _) = History::open(&site.path("a/history/paint")).unwrap();
    assert!(history.mend_heads(0).unwrap().is_some());
    assert!(site.path("a/history/paint/damaged/0000000000000000.heads.1").exists());
    site.qgate("verify plant a").expect(0, "all signed by two nodes").expect(0, "Z\nIntact");

    let file = fs::read(site.path(HEADS)).unwrap();
    fs::write(site.path(HEADS), &file[..file.len() / 2]).unwrap();
    site.qgate("verify plant a").expect(0, "the heads for records 32768 to 65535 are missing");
    fs::remove_file(site.path(HEADS)).unwrap();
    site.qgate("verify plant a").expect(0, "the heads for records 0 to 65535 are missing");
}

#[test]
fn swapped_and_missing_segments_are_located() {
    const SEGMENT: usize = SEGMENT_RECORDS as usize;
    let bodies = traffic(1_200_000);
    assert!(bodies.len() > 2 * SEGMENT);
    let site = Site::honest(&["a"], &bodies);
    let other: Bodies = Traffic::new("paint", 600_000, 2).collect();
    site.fill("b", &other, &[]);
    let file =
        |node, number| site.path(&format!("{node}/history/paint/{:016}.seg", number * SEGMENT));
    let swap = |one, other| {
        for (from, to) in
            [(&one, &site.path("spare")), (&other, &one), (&site.path("spare"), &other)]
        {
            fs::rename(from, to).unwrap();
        }
    };
    let first_bad = || site.qgate("verify plant a").located("a").0;

    swap(file("a", 0), file("a", 1));
    assert_eq!(first_bad(), 0);
    swap(file("a", 0), file("a", 1));
    swap(file("a", 0), file("b", 0));
    assert_eq!(first_bad(), 0);
    swap(file("a", 0), file("b", 0));
    site.qgate("verify plant a").expect(0, "Intact");
    fs::remove_file(file("a", 1)).unwrap();
    assert_eq!(site.qgate("verify plant a").unproved("a"), SEGMENT);
    // What is missing must not hide what is damaged.
    site.flip(HEADS, 500);
    site.qgate("verify plant a").expect(1, "the heads file is corrupt");
    site.flip(HEADS, 500);
    fs::remove_file(file("a", 0)).unwrap();
    assert_eq!(site.qgate("verify plant a").unproved("a"), 0);
}

#[test]
fn a_cut_tail_is_exposed_by_the_heads_left_behind_or_by_a_witness() {
    let (bodies, site) = (traffic(WRITES), Site::new());
    let (heads, kept) = (site.sign(&NODES, &bodies), &bodies[..20_000]);
    site.fill("a", kept, &heads);
    assert_eq!(site.qgate("verify plant a").located("a"), (20_000, 20_000));

    let witnessed = heads[heads.len() - 3..].iter().map(|head| {
        let (SignedHead { node, len, hash, .. }, signature) = (head, head.signature.concat());
        let line = serde_json::json!({
            "seen": "2027-01-01T00:02:00Z", "cell": "paint", "node": node, "len": len,
            "hash": hash.to_string(), "signature": hex::encode(signature),
        });
        format!("{line}\n")
    });
    fs::write(site.path("witness"), witnessed.collect::<String>()).unwrap();
    NODES.iter().for_each(|node| site.fill(node, kept, &site.sign(&NODES, kept)));
    site.qgate(ALL).expect(0, "Intact");
    let output = site.qgate("verify plant a b c --witness witness").expect(1, "tail was cut off");
    assert_eq!(NODES.map(|node| output.located(node)), [(20_000, 20_000); 3]);

    // With one whole copy, the others merely lag.
    site.fill("c", &bodies, &heads);
    site.qgate("verify plant a b c --witness witness").expect(0, "Intact");
    // Bug 1866.
    let heads = fs::read_to_string(site.path("witness")).unwrap();
    for (text, code, words) in
        [("", 2, "no heads"), (&heads.replace("paint", "weld"), 0, "paint: NOT WITNESSED")]
    {
        fs::write(site.path("other"), text).unwrap();
        site.qgate("verify plant a b c --witness other").expect(code, words);
    }

    // Not even all three keys can rewrite what the witness saw.
    let [(forged, _), ..] = rewrites(&bodies);
    NODES.iter().for_each(|node| site.fill(node, &forged, &site.sign(&NODES, &forged)));
    site.qgate(ALL).expect(0, "Intact");
    site.qgate("verify plant a b c --witness witness").expect(1, "the chain was rewritten");
}

#[test]
fn another_cells_chain_is_not_intact() {
    let site = Site::new();
    site.fill("a", &Traffic::new("other", 10, 1).collect::<Bodies>(), &[]);
    site.qgate("verify plant a").expect(1, "doesn't begin as this cell's");
}

#[test]
fn what_cannot_be_checked_exits_with_2() {
    let (site, other) = (Site::honest(&["a"], &traffic(10)), Site::new());
    site.qgate("verify plant a nowhere").expect(2, "nowhere: No such file");
    site.qgate("verify plant keys").expect(2, "keys is not a node's data folder");
    site.qgate("verify plant plant").expect(2, "plant is not a node's data folder");
    site.qgate("verify plant a --cell oven").expect(2, "a cell named \"oven\"");
    site.qgate("verify plant a --witness plant").expect(2, "line 1: not a witnessed head");
    other
        .qgate(&format!("verify plant {}", site.path("a").display()))
        .expect(2, "belongs to plant");
}
