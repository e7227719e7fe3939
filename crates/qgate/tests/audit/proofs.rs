//! Proofs of one record, and both of their verifiers.

use std::fs;
use std::process::Command;

use qgate_audit::proof;
use qgate_chain::{Outcome, Outcomes, Record};
use qgate_config::Plant;
use qgate_history::SEGMENT_RECORDS;
use qgate_history::synthetic::START;
use serde_json::Value;

use crate::records::{CONFIRMED, DROPPED, ORIGIN, outcome, pad, write};
use crate::site::{Bodies, NODES, Site};

/// Writes 2 to 4 share a record of outcomes, write 3 is settled much later, and the last is pending.
fn chain(seed: Option<[u8; 32]>) -> Bodies {
    let genesis = Record::Genesis { version: 1, cell: "paint" };
    let term = Record::Term { term: 1, time: START, leader: "a", seed, after_break: false };
    let mut bodies = vec![genesis.to_body(), term.to_body()];
    let mut list = Vec::new();
    for (index, end) in (2..).zip([CONFIRMED, Outcome::InDoubt, DROPPED]) {
        bodies.push(write("oven", 0, &[6, 0, 40, 7, index]));
        end.encode(index.into(), &mut list);
    }
    bodies.push(Record::Outcomes(Outcomes::parse(&list).unwrap()).to_body());
    pad(&mut bodies, 13_000);
    let late = Record::Late { origin: ORIGIN, time: START, of: 3, late_us: 9, overtaken: false };
    bodies.extend([outcome(3, CONFIRMED), late.to_body(), write("oven", 0, &[6; 5])]);
    bodies
}

fn half(site: &Site, node: &str, index: u64) -> Result<String, String> {
    half_in(site, site.plant(), node, index)
}

fn half_in(site: &Site, plant: &Plant, node: &str, index: u64) -> Result<String, String> {
    let sign = |subject: &str, len, hash| site.sign_one(node, subject, len, hash);
    let (query, mut out) = (format!("cell=paint&index={index}"), Vec::new());
    let answered = proof::answer(&site.source("a"), plant, &query, &sign, &mut out);
    answered.map(|()| String::from_utf8(out).unwrap()).map_err(|error| error.to_string())
}

fn joined(halves: [Result<String, String>; 2]) -> String {
    let [first, second] = halves.map(Result::unwrap);
    let last = second.split_once(r#""signatures":["#).unwrap().1;
    format!("{},{last}", first.strip_suffix("]}\n").unwrap())
}

/// Saves a proof with the signatures of two nodes as the file `proof`.
pub(crate) fn prove(site: &Site, nodes: [&str; 2], index: u64) -> String {
    let text = joined(nodes.map(|node| half(site, node, index)));
    fs::write(site.path("proof"), &text).unwrap();
    text
}

/// Saves a sound proof, and fills the folder `forged` with others.
fn forge(site: &Site) {
    // Node d signs, though it is no node of the cell.
    let mut plant = site.plant().clone();
    plant.cells[0].nodes[2] = "d".into();
    let by_stranger = joined([half(site, "a", 3), half_in(site, &plant, "d", 3)]);
    let mut forged = vec![prove(site, ["a", "a"], 3), by_stranger];
    let text = prove(site, ["a", "b"], 3);
    let last_leaf = text.rfind(r#",{"index""#).unwrap()..text.find(r#"],"signatures""#).unwrap();
    forged.push(text.replace(&text[last_leaf], ""));
    forged.push(text.replace(r#""size""#, r#""value":7,"size""#));
    forged.push(half(site, "a", 3).unwrap());
    let changed = (0..text.len()).flat_map(|at| {
        [1, 0x20].map(|bit| {
            let mut bytes = text.clone().into_bytes();
            bytes[at] ^= bit;
            bytes
        })
    });
    fs::create_dir(site.path("forged")).unwrap();
    for (number, bytes) in forged.into_iter().map(String::into_bytes).chain(changed).enumerate() {
        fs::write(site.path(&format!("forged/{number}")), bytes).unwrap();
    }
}

fn site_with_forgeries() -> Site {
    let mut site = Site::honest(&["a"], &chain(Some([7; 32])));
    site.add_nodes(&["d"]);
    forge(&site);
    site
}

#[test]
fn a_proof_shows_its_write_and_outcome_alone_with_or_without_a_seed() {
    for seed in [None, Some([7; 32])] {
        let bodies = chain(seed);
        let site = Site::honest(&["a"], &bodies);
        let proof: Value = serde_json::from_str(&prove(&site, ["a", "c"], 4)).unwrap();
        let shown = proof["leaves"].as_array().unwrap().iter().map(|leaf| leaf["body"].clone());
        assert_eq!(Vec::from_iter(shown), [&bodies[4], &outcome(4, DROPPED)].map(hex::encode));
        site.qgate("verify plant proof").expect(0, r#""outcome":"dropped""#);

        let text = prove(&site, ["a", "b"], 3);
        fs::write(site.path("proof"), format!("\u{feff}{}\r\n", text.trim_end())).unwrap();
        let said = site.qgate("verify plant proof a").expect(0, r#""outcome":"forwarded""#);
        said.expect(0, r#""late_us":9"#).expect(0, "paint in a: intact");
        for index in [0, 6] {
            prove(&site, ["a", "b"], index);
            site.qgate("verify plant proof").expect(0, "signed by a and b");
        }
    }
}

#[test]
fn a_hidden_leaf_has_another_hash_after_another_past() {
    for seed in [None, Some([7; 32])] {
        let sibling = |value| {
            let mut bodies = chain(seed);
            bodies[2] = write("oven", 0, &[6, 0, 40, 7, value]);
            let text = half(&Site::honest(&["a"], &bodies), "a", 4).unwrap();
            serde_json::from_str::<Value>(&text).unwrap()["leaves"][0]["path"][0].clone()
        };
        assert_ne!(sibling(1), sibling(2));
    }
}

#[test]
fn a_node_says_why_it_proves_nothing() {
    let mut bodies = chain(None);
    let site = Site::honest(&["a"], &bodies);
    for (index, why) in [(5, "own index"), (13_002, "lacks its outcome"), (u64::MAX, "no record")] {
        let refusal = half(&site, "a", index).unwrap_err();
        assert!(refusal.contains(why), "{refusal}");
    }
    let heads = site.sign(&NODES, &bodies);
    bodies[2] = write("oven", 0, &[6; 5]);
    site.fill("a", &bodies, &heads);
    assert!(half(&site, "a", 2).is_err(), "it signed a record that was rewritten on its disk");
}

#[test]
fn an_archived_write_has_the_same_proof_unless_the_archive_was_changed() {
    let mut bodies = chain(Some([7; 32]));
    bodies.push(outcome(13_002, Outcome::InDoubt));
    pad(&mut bodies, SEGMENT_RECORDS as usize + 5000);
    bodies.push(outcome(13_002, DROPPED));
    let mut site = Site::honest(&["a"], &bodies);
    let proofs = |site: &Site| [3, 13_002].map(|index| prove(site, ["a", "b"], index));
    let before = proofs(&site);
    site.offload("a");
    assert!(half(&site, "a", 3).unwrap_err().contains("the setting `archive`"));
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    assert_eq!(proofs(&site), before);
    site.qgate("verify plant proof").expect(0, r#""outcome":"dropped""#);

    bodies[3] = write("oven", 0, &[6; 5]);
    site.fill("b", &bodies, &[]);
    let segment = "paint/0000000000000000.seg";
    fs::remove_file(site.path(&format!("archive/{segment}"))).unwrap();
    fs::copy(site.path(&format!("b/history/{segment}")), site.path(&format!("archive/{segment}")))
        .unwrap();
    assert!(half(&site, "a", 3).is_err(), "it signed a record that was rewritten in the archive");
}

#[test]
fn any_changed_byte_or_missing_part_fails() {
    let site = site_with_forgeries();
    site.qgate("verify plant proof").expect(0, "intact");
    site.qgate("verify plant forged/2 proof a").expect(1, "NOT INTACT");
    site.qgate("verify plant forged/1").expect(2, "NOT PROVED");
    for file in fs::read_dir(site.path("forged")).unwrap().map(|it| it.unwrap().path()) {
        assert!(!matches!(proof::verify(site.plant(), &file), Ok(Ok(_))), "{file:?}");
    }
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn any_changed_byte_or_missing_part_fails_the_independent_verifier() {
    let site = site_with_forgeries();
    site.python("proof --keys keys").expect(0, "0600280703").expect(0, "forwarded");
    site.python("forged/1 --keys keys").expect(2, "NOT PROVED");
    let script = "import glob, sys, verify\n\
                  for file in glob.glob('forged/*'):\n \
                  sys.argv[1:] = [file, '--keys', 'keys']\n \
                  assert verify.main(), file";
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools"));
    let ran = python.args(["-Bc", script]).current_dir(site.path("")).output().unwrap();
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
    assert!(String::from_utf8_lossy(&ran.stdout).matches("NOT ").count() > 2000);
}

#[test]
fn a_false_index_in_the_archive_hides_no_outcome_from_a_proof() {
    let mut bodies = chain(None);
    pad(&mut bodies, SEGMENT_RECORDS as usize + 10);
    let mut site = Site::honest(&["a"], &bodies);
    site.offload("a");
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    half(&site, "a", 3).unwrap();

    // The file ends with its index, whose entries of 36 bytes end with the first write that a block settles.
    let path = site.path("archive/paint/0000000000000000.seg");
    let mut file = fs::read(&path).unwrap();
    let index = file.len() - 256 * 36;
    file[index + 4 * 36 - 8..][..8].fill(0xff);
    let checksum = crc32fast::hash(&file[index - 1..]).to_be_bytes();
    file[index - 5..][..4].copy_from_slice(&checksum);
    fs::write(path, file).unwrap();
    assert!(half(&site, "a", 3).unwrap_err().contains("doesn't describe the records"));
}
