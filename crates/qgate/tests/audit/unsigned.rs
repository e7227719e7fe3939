//! Whatever passes the checks without two nodes' signatures is marked wherever `log` shows it.

use std::fs;

use qgate_chain::{FORMAT_VERSION, Outcome, Record, WallTime};
use qgate_history::History;
use serde_json::json;

use crate::records::{CONFIRMED, ORIGIN, SECOND, command, outcome, pad, settle};
use crate::site::{Bodies, NODES, Output, Site, traffic};

const SET_40: &[u8] = &[6, 0, 40, 0, 3];
const UNSIGNED: &str = "haven't signed";

#[test]
fn an_end_that_not_even_its_own_node_has_signed_is_not_proved() {
    let mut bodies = traffic(10);
    bodies[0] = Record::Genesis { version: FORMAT_VERSION, cell: "paint" }.to_body();
    let (site, signed) = (Site::honest(&["a"], &bodies), bodies.len());
    settle(&mut bodies, command("oven", SECOND, SET_40), CONFIRMED);
    let voucher = site.sign(&["a"], &bodies).remove(0);
    let (mut history, _) = History::open(&site.path("a/history/paint")).unwrap();
    history.append(&bodies[signed..]).unwrap();
    history.sync().unwrap();
    let output = site.qgate("verify plant a").expect(2, "no node has signed");
    assert_eq!(output.unproved("a"), signed);

    let mut false_one = voucher.clone();
    false_one.signature[1][0] ^= 1;
    for (voucher, code, verdict) in [(false_one, 2, "of a fits no key"), (voucher, 0, "Intact")] {
        history.vouch_with(move |_, _| voucher.clone(), |_| false);
        history.vouch().unwrap();
        history.sync().unwrap();
        site.qgate("verify plant a").expect(code, verdict);
    }
    site.qgate("log a").expect(0, UNSIGNED);
}

#[test]
fn a_signed_write_is_marked_if_its_outcome_is_not() {
    for gap in [10, 3 * 4096] {
        let (mut bodies, site) = (traffic(0), Site::new());
        let write = settle(&mut bodies, command("oven", SECOND, SET_40), Outcome::InDoubt);
        pad(&mut bodies, gap);
        let heads = site.sign(&NODES, &bodies);
        site.fill("a", &bodies, &heads);
        assert!(!site.qgate("log a").expect(0, "in_doubt").err.contains(UNSIGNED));

        bodies.push(outcome(write, CONFIRMED));
        site.fill("a", &bodies, &heads);
        site.qgate("verify plant a").expect(0, "Intact");
        site.qgate("log a").expect(0, "forwarded").expect(0, UNSIGNED);
        site.qgate("log a --outcome in_doubt").expect(0, UNSIGNED);
    }
}

/// The cell has moved from `d` to `c`. Only `a` and `d` have signed its last write.
fn signed_by_a_former_node() -> Site {
    let (mut bodies, mut site): (Bodies, _) = (traffic(10), Site::new());
    site.add_nodes(&["d"]);
    let roster = fs::read_to_string(site.path("keys/roster")).unwrap();
    let former = format!("\n[cells.paint.former]\nd = {}\n", bodies.len());
    fs::write(site.path("keys/roster"), roster + &former).unwrap();
    bodies.push(Record::Members { origin: ORIGIN, time: WallTime(0), nodes: NODES }.to_body());
    let mut heads = site.sign(&NODES, &bodies);
    settle(&mut bodies, command("oven", SECOND, SET_40), CONFIRMED);
    heads.extend(site.sign(&["a", "d"], &bodies));
    site.fill("a", &bodies, &heads);
    crate::forgeries::shelved(site)
}

#[test]
fn a_node_that_has_left_the_cell_does_not_make_a_write_look_signed() {
    let site = signed_by_a_former_node();
    for place in ["a", "shelf"] {
        site.qgate(&format!("verify plant {place} --records-only"))
            .expect(2, "d has left the cell");
    }
}

#[test]
fn a_restored_chain_that_still_names_former_nodes_is_not_marked() {
    let (mut bodies, nodes) = (traffic(10), ["a", "x", "y"]);
    bodies.push(Record::Members { origin: ORIGIN, time: WallTime(0), nodes }.to_body());
    let site = Site::honest(&["a"], &bodies);
    assert!(!site.qgate("log a").expect(0, "forwarded").err.contains(UNSIGNED));
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_lets_no_former_node_make_a_write_look_signed() {
    signed_by_a_former_node().python("shelf/paint --keys keys").expect(2, "former node's head");
}

#[test]
fn an_older_exports_old_values_and_tags_are_ignored() {
    let mut bodies = traffic(0);
    let mut set = |value| settle(&mut bodies, command("oven", 0, &[6, 0, 40, 0, value]), CONFIRMED);
    let [_, first, _] = [100, 200, 250].map(&mut set);
    let site = Site::honest(&["a"], &bodies);
    let mut lines = site.qgate(&format!("export plant a --cell paint --start {first}")).json();
    lines[0]["format"] = "qgate export 4".into();
    lines[0]["tags"] = json!([{
        "name": "heat", "cell": null, "controller": "oven", "unit": null, "table": "holding",
        "address": 40, "type": "uint16", "low_word_first": false, "scale": 1, "offset": 0, "units": ""
    }]);
    lines[1]["earlier_values"] = json!([200]);
    fs::write(site.path("export"), String::from_iter(lines.iter().map(|it| format!("{it}\n"))))
        .unwrap();

    site.qgate("verify plant export --records-only").expect(0, "so qgate ignores them");
    let found = site.qgate("log export --changes --format jsonl").expect(0, "are ignored").json();
    let shown = Vec::from_iter(found.iter().map(|line| [&line["old_values"], &line["tags"]]));
    assert_eq!(json!(shown), json!([[[null], null], [[200], null]]));
}

/// Has `check` judge an archive whose last write got its second signature only after it was copied.
fn gets_a_late_signature(check: fn(&Site, &str) -> Output) {
    let (mut bodies, site) = (traffic(10), Site::new());
    let mut heads = site.sign(&NODES, &bodies);
    settle(&mut bodies, command("oven", SECOND, SET_40), CONFIRMED);
    fs::create_dir(site.path("shelf")).unwrap();
    for (node, is_signed) in [("a", false), ("b", true), ("c", true)] {
        heads.extend(site.sign(&[node], &bodies));
        site.fill("a", &bodies, &heads);
        site.qgate("archive plant a --to shelf").expect(0, "");
        assert_eq!(site.qgate("log shelf --format jsonl").out.contains("0600280003"), is_signed);
        assert_eq!(!check(&site, "shelf").expect(0, "Intact").out.contains("one node"), is_signed);
    }
}

#[test]
fn an_idle_cells_archive_gets_the_second_signature_of_its_end() {
    gets_a_late_signature(crate::forgeries::own_check);
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_counts_that_signature() {
    gets_a_late_signature(crate::forgeries::pythons_check);
}

/// Has `check` judge the archive while its file of late heads is damaged, and once that is mended.
fn damage_and_mend(site: &Site, place: &str, check: fn(&Site, &str) -> Output) -> Output {
    let late = site.path(&format!("{place}/paint/{:016}.late", traffic(10).len() + 2));
    if late.exists() {
        fs::write(&late, [9; 200]).unwrap();
        check(site, place).expect(1, ".late");
        site.qgate("archive plant a --to shelf").expect(1, ".late");
        fs::remove_file(&late).unwrap();
        site.qgate("archive plant a --to shelf").expect(0, "");
    }
    check(site, place)
}

#[test]
fn damage_to_that_signature_is_reported() {
    gets_a_late_signature(|site, place| damage_and_mend(site, place, crate::forgeries::own_check));
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_reports_that_damage() {
    gets_a_late_signature(|site, place| {
        damage_and_mend(site, place, crate::forgeries::pythons_check)
    });
}
