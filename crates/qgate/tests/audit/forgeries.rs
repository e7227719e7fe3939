//! Files and folders that somebody has made to pass the checks, with no key or with the wrong ones.

use std::fs;

use qgate_chain::{Hash, Origin, Record, Summary, Write};
use qgate_config::keys;
use qgate_history::{Block, Folder, Part, SignedHead, Snapshot};
use serde_json::{Value, json};

use crate::records::{CONFIRMED, DROPPED, SECOND, after, command, outcome, settle, write};
use crate::site::{Bodies, NODES, Output, Site, traffic};

const SET_40: &[u8] = &[6, 0, 40, 0, 3];

/// An export's first line and its records.
struct Export(Value, Vec<Value>);

impl Export {
    fn of(site: &Site, words: &str) -> Self {
        let mut lines = site.qgate(&format!("export plant a --cell paint{words}")).json();
        Self(lines.remove(0), lines)
    }

    fn append(&mut self, body: &[u8]) {
        let last = self.1.last().unwrap();
        let prev = hex::decode(last["hash"].as_str().unwrap()).unwrap();
        self.1.push(json!({
            "index": last["index"].as_u64().unwrap() + 1,
            "kind": Record::decode(body).unwrap().kind(),
            "prev": last["hash"],
            "body": hex::encode(body),
            "hash": Hash(prev.try_into().unwrap()).link(body).to_string(),
        }));
    }

    fn save(&self, site: &Site) {
        let lines = [&self.0].into_iter().chain(&self.1).map(|line| format!("{line}\n"));
        fs::write(site.path("export"), String::from_iter(lines)).unwrap();
    }
}

fn head_line(head: &SignedHead) -> Value {
    let (SignedHead { node, len, hash, .. }, signature) = (head, head.signature.concat());
    json!({"node": node, "len": len, "hash": hash.to_string(), "signature": hex::encode(signature)})
}

/// Saves each way to pass an invented write off as signed, and has `check` reject it.
fn rejects_added_heads(check: impl Fn(&Site) -> Vec<Output>) {
    let mut bodies = traffic(10);
    let site = Site::honest(&["a"], &bodies);
    let invented = [write("oven", 0, SET_40), outcome(bodies.len() as u64, CONFIRMED)];
    bodies.extend(invented.clone());
    let by_a = head_line(&site.sign(&["a"], &bodies)[0]);
    let mut by_nobody = by_a.clone();
    by_nobody["node"] = "nobody".into();
    for (added, former) in
        [(&by_nobody, json!({})), (&by_nobody, json!({"nobody": 0})), (&by_a, json!({}))]
    {
        let mut export = Export::of(&site, "");
        invented.iter().for_each(|body| export.append(body));
        export.0["heads"].as_array_mut().unwrap().extend([added.clone(), added.clone()]);
        export.0["former"] = former;
        export.save(&site);
        check(&site).into_iter().for_each(|output| drop(output.expect(1, "NOT INTACT")));
        assert!(!site.qgate("log export --format jsonl").expect(2, "").out.contains("0600280003"));
    }
}

#[test]
fn added_heads_do_not_make_an_invented_write_signed() {
    rejects_added_heads(|site| {
        vec![
            site.qgate("verify plant export --records-only"),
            site.qgate("export --check export --records-only"),
        ]
    });
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_rejects_added_heads() {
    rejects_added_heads(|site| {
        vec![site.python("export --records-only"), site.python("export --records-only --keys keys")]
    });
}

/// Has `check` judge each edit of an export or an archive that needs no key.
fn rejects_edits(check: impl Fn(&Site, &str) -> Output) {
    let mut bodies = traffic(10);
    let (site, signed) = (Site::honest(&["a"], &bodies), bodies.len());
    settle(&mut bodies, command("oven", 0, SET_40), CONFIRMED);
    let mut export = Export::of(&site, "");
    export.save(&site);
    check(&site, "export").expect(0, "can't show that no release, loss or passed connection");

    let sound = fs::read_to_string(site.path("export")).unwrap();
    for (old, new) in [
        (r#""kind":"write""#, r#""kind":"outcomes""#),
        (r#""body":"#, r#""body":"00","body":"#),
        (r#""node":"#, r#""approved":true,"node":"#),
        (r#""before":null"#, r#""before":"all is well""#),
        (r#""first":"#, r#""released":true,"released":false,"first":"#),
    ] {
        assert!(sound.contains(old), "{old}");
        fs::write(site.path("export"), sound.replacen(old, new, 1)).unwrap();
        assert_ne!(check(&site, "export").code, 0, "{new}");
    }
    fs::write(site.path("export"), format!("\n{sound}")).unwrap();
    check(&site, "export").expect(0, "Intact");

    bodies[signed..].iter().for_each(|body| export.append(body));
    export.save(&site);
    check(&site, "export").expect(1, "added after the last signature");
    site.fill("a", &bodies, &site.sign(&NODES, &bodies[..signed]));
    check(&shelved(site), "shelf").expect(2, "no signature");
}

#[test]
fn no_edit_without_a_key_adds_or_hides_a_record() {
    rejects_edits(own_check);
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_rejects_edits_without_a_key() {
    rejects_edits(pythons_check);
}

pub(crate) fn own_check(site: &Site, place: &str) -> Output {
    site.qgate(&format!("verify plant {place} --records-only"))
}

pub(crate) fn pythons_check(site: &Site, place: &str) -> Output {
    site.python(&format!("{} --keys keys --records-only", place.replace("shelf", "shelf/paint")))
}

fn after_a_break() -> Bodies {
    let (time, seed) = (after(SECOND), Some([1; 32]));
    let term = Record::Term { term: 9, time, leader: "a", seed, after_break: true };
    [traffic(10), vec![term.to_body()]].concat()
}

fn lists_a_break(check: impl Fn(&Site, &str) -> Output) {
    let site = Site::honest(&["a"], &after_a_break());
    Export::of(&site, "").save(&site);
    check(&site, "export").expect(0, "BREAK before record 22");
}

#[test]
fn a_break_is_listed_and_is_no_finding() {
    lists_a_break(own_check);
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_lists_a_break() {
    lists_a_break(pythons_check);
}

#[test]
fn an_end_that_was_invented_with_one_nodes_key_is_not_proved() {
    let mut bodies = after_a_break();
    let site = Site::honest(&["b", "c"], &bodies);
    let signed = site.sign(&NODES, &bodies);
    settle(&mut bodies, command("oven", 0, SET_40), CONFIRMED);
    let by = |node| [signed.clone(), site.sign(&[node], &bodies)].concat();
    site.fill("a", &bodies, &by("a"));
    // A node that was killed before its peers had signed leaves the same folder.
    site.qgate("verify plant a").expect(0, "rest on the word of one node");
    site.qgate("verify plant a b c").expect(2, "only one of the cell's nodes has");
    site.fill("b", &bodies, &by("a"));
    site.qgate("verify plant a b c").expect(2, "only one of the cell's nodes has");
    site.fill("b", &bodies, &by("b"));
    site.qgate("verify plant a b c").expect(0, "all signed by two nodes");
}

fn doubts_retired_keys(check: impl Fn(&Site, &str) -> Output) {
    let site = Site::honest(&["a"], &traffic(10));
    crate::proofs::prove(&site, ["a", "b"], 2);
    for (node, code, words) in [("a", 0, "signed by a and b"), ("b", 2, "have been retired")] {
        keys::replace_node_key(site.plant(), node).unwrap();
        keys::retire_node_keys(site.plant(), node).unwrap();
        check(&site, "proof").expect(code, words);
    }
}

#[test]
fn two_retired_keys_prove_no_record() {
    doubts_retired_keys(own_check);
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_takes_no_proof_by_two_retired_keys() {
    doubts_retired_keys(pythons_check);
}

/// An export of `paint` under the name `cell`, which two nodes of another cell have signed.
fn signed_by_strangers(cell: &str) -> Site {
    let bodies = traffic(10);
    let mut site = Site::honest(&["a"], &bodies);
    let mut export = Export::of(&site, " --start 2");
    site.add_nodes(&["d", "e"]);
    let heads = site.sign_as(cell, &["d", "e"], &bodies);
    let key = |node| fs::read_to_string(site.path(&format!("keys/{node}.pub"))).unwrap();
    let key = |node| key(node).split_whitespace().find(|it| it.len() == 64).unwrap().to_owned();
    export.0["heads"] = heads.iter().map(head_line).collect();
    export.0["keys"] = json!({"d": [key("d")], "e": [key("e")]});
    export.0["cell"] = cell.into();
    export.save(&site);
    site
}

#[test]
fn only_a_cells_own_nodes_sign_for_it_in_any_spelling() {
    for cell in ["paint", "Paint"] {
        let site = signed_by_strangers(cell);
        site.qgate("verify plant export --records-only").expect(2, "NOT PROVED");
        assert_eq!(site.qgate("log export --plant plant --format jsonl").expect(2, "").out, "");
    }
    signed_by_strangers("other")
        .qgate("verify plant export --records-only")
        .expect(0, "any two of the plant's");
}

#[test]
fn a_name_in_an_export_cannot_write_on_the_terminal() {
    let output = signed_by_strangers("\x1b[2Jpaint").qgate("export --check export --records-only");
    assert!(!output.expect(1, "NOT INTACT").out.contains('\x1b'));
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_takes_no_stranger_and_no_odd_name() {
    signed_by_strangers("Paint")
        .python("export --records-only --keys keys")
        .expect(2, "NOT PROVED");
    signed_by_strangers("\x1b[2Jpaint").python("export --records-only").expect(1, "NOT INTACT");
}

/// Has `check` judge an export, an archive and a proof with a key folder that lacks the key of `a`.
fn judges_by_old_keys(check: impl Fn(&Site, &str) -> Output) {
    let site = archive_with(|site, bodies| site.sign(&NODES, bodies));
    let mut export = Export::of(&site, "");
    export.save(&site);
    crate::proofs::prove(&site, ["a", "b"], 2);
    fs::copy(Site::new().path("keys/a.pub"), site.path("keys/a.pub")).unwrap();
    for place in ["export", "shelf", "proof"] {
        assert!(!check(&site, place).expect(2, "NOT PROVED").out.contains("NOT INTACT"));
    }

    // Old keys hide no contradiction.
    let last = export.1.pop().unwrap();
    export.append(&write("oven", 0, SET_40));
    export.save(&site);
    check(&site, "export").expect(1, "NOT INTACT");
    *export.1.last_mut().unwrap() = last;
    export.0["heads"][0]["signature"] = "00".repeat(64).into();
    export.save(&site);
    check(&site, "export").expect(1, "NOT INTACT");
}

#[test]
fn a_key_that_the_key_folder_lacks_is_no_contradiction() {
    judges_by_old_keys(own_check);
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_takes_a_missing_key_for_no_contradiction() {
    judges_by_old_keys(pythons_check);
}

/// Exports from a write that was refused in second 1, and logged after one of second 5.
fn cut_at_a_refusal(ends_with_a_write: bool) -> Site {
    let mut bodies = traffic(0);
    settle(&mut bodies, command("oven", 5 * SECOND, SET_40), CONFIRMED);
    let refused = settle(&mut bodies, command("oven", SECOND, SET_40), DROPPED);
    let end = if ends_with_a_write { CONFIRMED } else { DROPPED };
    settle(&mut bodies, Write { unit: 2, ..command("oven", 7 * SECOND, SET_40) }, end);
    settle(&mut bodies, command("oven", 9 * SECOND, SET_40), DROPPED);
    let site = Site::honest(&["a"], &bodies);
    Export::of(&site, &format!(" --start {refused}")).save(&site);
    site
}

const PROVED: &str = "time from 2027-01-01T00:00:07.000005Z to 2027-01-01T00:00:09.000000Z";

#[test]
fn the_old_time_of_a_refused_write_proves_nothing() {
    let site = cut_at_a_refusal(true);
    site.qgate("verify plant export --records-only").expect(0, PROVED);
    site.qgate("log export").expect(0, PROVED);

    let site = cut_at_a_refusal(false);
    assert!(
        !site
            .qgate("verify plant export --records-only")
            .expect(0, "Intact")
            .out
            .contains("the time")
    );
    site.qgate("log export").expect(0, "covers no time for certain");
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_takes_no_time_from_a_refused_write() {
    cut_at_a_refusal(true).python("export --records-only").expect(0, PROVED);
    assert!(
        !cut_at_a_refusal(false)
            .python("export --records-only")
            .expect(0, "Intact")
            .out
            .contains("the time")
    );
}

/// Exports from a write of second 2, while one of second 1 still waits, for 3 s in all.
fn cut_behind_a_waiting_write() -> Site {
    let mut bodies = traffic(0);
    let waiting = bodies.len() as u64;
    bodies.push(crate::records::write("belt", SECOND, SET_40));
    let first = settle(&mut bodies, command("oven", 2 * SECOND, SET_40), CONFIRMED);
    let answer = qgate_chain::Answer::Echo;
    let sent = qgate_chain::Outcome::Forwarded { waited_us: 3_000_000, answer };
    bodies.push(crate::records::outcome(waiting, sent));
    settle(&mut bodies, command("oven", 9 * SECOND, SET_40), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    Export::of(&site, &format!(" --start {first}")).save(&site);
    site
}

const AFTER_THE_WAIT: &str = "time from 2027-01-01T00:00:05.000005Z to";

#[test]
fn the_proved_time_starts_after_the_earlier_writes_were_sent() {
    cut_behind_a_waiting_write()
        .qgate("verify plant export --records-only")
        .expect(0, AFTER_THE_WAIT);
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_starts_the_proved_time_after_the_earlier_writes_were_sent() {
    cut_behind_a_waiting_write().python("export --records-only").expect(0, AFTER_THE_WAIT);
}

/// A site whose witness has seen `signers` sign a chain, and the first half of that chain.
fn witnessed(signers: &[&str]) -> (Site, Bodies) {
    let (mut bodies, site) = (traffic(100), Site::new());
    let lines = site.sign(signers, &bodies).into_iter().map(|head| {
        let mut line = head_line(&head);
        (line["seen"], line["cell"]) = ("2027-01-01T00:02:00Z".into(), "paint".into());
        format!("{line}\n")
    });
    fs::write(site.path("witness"), String::from_iter(lines)).unwrap();
    bodies.truncate(100);
    (site, bodies)
}

#[test]
fn a_rollback_does_not_pass_the_witness_under_another_owner() {
    let (site, kept) = witnessed(&["a", "b"]);
    ["x", "c"].iter().for_each(|node| site.fill(node, &kept, &site.sign(&NODES, &kept)));
    site.qgate("verify plant x --witness witness").expect(1, "tail was cut off");
    // The witness never saw c ahead, so it may only lag. That proves nothing either way.
    site.qgate("verify plant c --witness witness").expect(2, "NOT PROVED");
    site.qgate("verify plant c").expect(0, "Intact");
}

#[test]
fn a_removed_cell_cannot_be_erased_behind_the_witness() {
    let (site, _) = witnessed(&NODES);
    NODES.iter().for_each(|node| site.open(node).close().unwrap());
    let plant = fs::read_to_string(site.path("plant")).unwrap();
    fs::write(site.path("plant"), plant.replace("'paint'", "'wash'")).unwrap();
    let output = site.qgate("verify plant a b c --witness witness");
    assert_eq!(output.located("b"), (0, 0));
}

/// A folder with unsigned writes, ten a second for `seconds`, each with its node's incarnation and the offset of its clock.
fn unsigned_for(seconds: i64, clock_of: impl Fn(i64) -> (u64, i64)) -> Site {
    let mut bodies = traffic(0);
    let (site, signed) = (Site::new(), bodies.clone());
    for tenth in 0..10 * seconds {
        let (incarnation, offset) = clock_of(tenth);
        let write = command("oven", offset + tenth * SECOND / 10, SET_40);
        settle(
            &mut bodies,
            Write { origin: Origin { incarnation, sequence: 1 }, ..write },
            CONFIRMED,
        );
    }
    site.fill("a", &bodies, &site.sign(&NODES, &signed));
    site
}

#[test]
fn clocks_that_differ_do_not_multiply_the_unsigned_seconds() {
    let skewed = |tenth| ((tenth % 3) as u64, tenth % 3 * 60_400_000);
    unsigned_for(25, skewed).qgate("verify plant a").expect(0, "Intact");
    unsigned_for(45, skewed).qgate("verify plant a").expect(2, "lack the signatures");
    // A forger gains nothing from a new clock for each write.
    unsigned_for(45, |tenth| (tenth as u64, 0)).qgate("verify plant a").expect(2, "lack the");
}

/// An archive of one part, whose last write only `heads` cover.
fn archive_with(heads: impl Fn(&Site, &Bodies) -> Vec<SignedHead>) -> Site {
    let (mut bodies, site) = (traffic(3_000), Site::new());
    let mut all = site.sign(&NODES, &bodies);
    settle(&mut bodies, command("oven", 0, SET_40), CONFIRMED);
    all.extend(heads(&site, &bodies));
    site.fill("a", &bodies, &all);
    shelved(site)
}

/// Copies all of folder `a` to one part of an archive, whether it is signed or not.
pub(crate) fn shelved(site: Site) -> Site {
    let snapshot = Snapshot::open(&site.path("a/history/paint")).unwrap();
    let whole = (snapshot.blocks_end() > 0).then(|| snapshot.segment(0).unwrap().block(0).unwrap());
    let blocks = whole.into_iter().chain(snapshot.recent().map(Block::encode)).collect();
    let part = Part { start: Summary::default(), blocks, heads: snapshot.heads(0).unwrap() };
    fs::create_dir_all(site.path("shelf/paint")).unwrap();
    part.put(&Folder(site.path("shelf/paint"))).unwrap();
    site
}

fn by_strangers(site: &Site, bodies: &Bodies) -> Vec<SignedHead> {
    let head = site.sign(&["a"], bodies).pop().unwrap();
    ["x", "y"].map(|node| SignedHead { node: node.into(), ..head.clone() }).into()
}

#[test]
fn log_marks_what_verify_passes_without_two_signatures() {
    let signed = archive_with(|site, bodies| site.sign(&["a", "b"], bodies));
    let (unsigned, forged) = (archive_with(|_, _| Vec::new()), archive_with(by_strangers));
    for place in ["a", "shelf"] {
        let is_marked =
            |site: &Site| site.qgate(&format!("log {place}")).err.contains("haven't signed");
        assert_eq!([&signed, &unsigned].map(is_marked), [false, true]);
        let (code, verdict) = if place == "a" { (0, "Intact") } else { (2, "NOT PROVED") };
        unsigned.qgate(&format!("verify plant {place} --records-only")).expect(code, verdict);
        forged
            .qgate(&format!("verify plant {place} --records-only"))
            .expect(1, "the signature of x is false");
    }
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_judges_an_archives_parts_as_verify_does() {
    let check = |site: Site| site.python("shelf/paint --keys keys");
    check(archive_with(|site, bodies| site.sign(&["a", "b"], bodies))).expect(0, "Intact");
    check(archive_with(|site, bodies| site.sign(&["a"], bodies))).expect(0, "word of one node");
    check(archive_with(|_, _| Vec::new())).expect(2, "NOT PROVED");
    check(archive_with(by_strangers)).expect(1, "NOT INTACT");

    let skewed = |tenth| ((tenth % 3) as u64, tenth % 3 * 60_400_000);
    for (seconds, code) in [(25, 0), (45, 2)] {
        let site = unsigned_for(seconds, skewed);
        let (mut history, _) = qgate_history::History::open(&site.path("a/history/paint")).unwrap();
        let own = site.sign_one("a", "paint", history.summary().len(), history.summary().head());
        history.add_heads(&[own]).and_then(|()| history.sync()).unwrap();
        check(shelved(site)).expect(code, "");
    }
}

/// Bug 1863.
#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_takes_keys_from_the_list_of_a_bundle() {
    let site = Site::honest(&["a"], &traffic(10));
    fs::write(site.path("export"), site.qgate("export plant a --cell paint").out).unwrap();
    let lines = NODES.map(|node| {
        let file = site.path(&format!("keys/{node}.pub"));
        let key = fs::read_to_string(&file).unwrap();
        fs::remove_file(file).unwrap();
        format!("{} of {node}\n", key.trim())
    });
    fs::write(site.path("keys/public-keys"), lines.concat()).unwrap();
    own_check(&site, "export").expect(0, "Intact");
    pythons_check(&site, "export").expect(0, "Intact");
}
