//! Edits every part of an export, a proof and an archive. What passes a verifier must read as before.

use std::fs;
use std::ops::Range;
use std::sync::Arc;

use qgate_audit::export;
use qgate_audit::log::Window;
use qgate_chain::{Hash, Names, Record, Renewed, Revision, Topic};
use qgate_history::{Folder, Parts, SEGMENT_RECORDS, Storage};
use serde_json::{Value, json};

use crate::forgeries::{own_check, pythons_check, shelved};
use crate::guard::{guard_note, layout};
use crate::modelled::{closed, opened};
use crate::nodes::FolderNodes;
use crate::records::{CONFIRMED, ORIGIN, SECOND, after, command, note, pad, settle};
use crate::revised::Revised;
use crate::site::{Bodies, NODES, Output, Site, traffic};

type Check = fn(&Site, &str) -> Output;

fn set(bodies: &mut Bodies, second: u8) {
    settle(bodies, command("oven", i64::from(second) * SECOND, &[6, 0, 40, 0, second]), CONFIRMED);
}

/// Three writes and a revision, and behind them the note of a release in their time.
fn released() -> Site {
    let (mut bodies, site) = (traffic(0), Site::new());
    set(&mut bodies, 1);
    let (time, hash, parent) = (after(SECOND), Hash([7; 32]), Hash::ZERO);
    let revision = Revision { time, number: 2, hash, parent, person: "ann", reason: "" };
    bodies.push(Record::Revision(revision).to_body());
    (2..=3).for_each(|second| set(&mut bodies, second));
    let mut heads = site.sign(&NODES, &bodies);
    let (time, text) = (after(9 * SECOND), "since 2027-01-01T00:00:02Z");
    bodies.push(
        Record::Note { origin: ORIGIN, time, topic: Topic::Resumed, node: "a", text }.to_body(),
    );
    heads.extend(site.sign(&NODES, &bodies));
    NODES.iter().for_each(|node| site.fill(node, &bodies, &heads));
    site
}

fn sealed_export(site: &Site) -> String {
    let [from, to] = ["02", "04"].map(|it| format!("2027-01-01T00:00:{it}Z").parse().ok());
    let (window, mut text) = (Window { from, to, ..Window::default() }, Vec::new());
    let remote = FolderNodes::of(site).remote();
    export::fetch(&remote, site.plant(), "paint", &window, &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

/// Each value that differs from this one in one place.
fn neighbours(value: &Value) -> Vec<Value> {
    let with = |edit: &dyn Fn(&mut Value)| {
        let mut edited = value.clone();
        edit(&mut edited);
        edited
    };
    let mut all = Vec::new();
    match value {
        Value::Null => all.push(json!(5)),
        Value::Bool(it) => all.push(json!(!it)),
        Value::Number(it) => all.push(json!(it.as_u64().unwrap() + 1)),
        Value::String(text) => {
            let (mut bytes, last) = (text.clone().into_bytes(), text.trim_end_matches('Z').len());
            bytes[last - 1] = if bytes[last - 1] == b'3' { b'4' } else { b'3' };
            all.push(json!(String::from_utf8(bytes).unwrap()));
        }
        Value::Array(items) => {
            for (place, item) in items.iter().enumerate() {
                all.push(with(&|it| drop(it.as_array_mut().unwrap().remove(place))));
                all.push(with(&|it| it.as_array_mut().unwrap().push(item.clone())));
                all.push(with(&|it| it[(place + 1) % items.len()] = item.clone()));
                all.extend(neighbours(item).iter().map(|new| with(&|it| it[place] = new.clone())));
            }
        }
        Value::Object(fields) => {
            for (name, field) in fields {
                all.push(with(&|it| it.as_object_mut().unwrap().retain(|own, _| own != name)));
                all.extend(neighbours(field).iter().map(|new| with(&|it| it[name] = new.clone())));
            }
            all.push(with(&|it| it["passed"] = json!(true)));
        }
    }
    all
}

/// Has `check` judge each of the `edits` of a `file` in a `place`. If it passes, its verdict and what
/// the readers say must be those of the sound file. Returns how many failed.
fn judge(site: &Site, check: Check, (place, file): (&str, &str), edits: &[Vec<u8>]) -> usize {
    let told = |number: usize, bytes: &[u8]| {
        let copy = format!("{number:04}/{place}");
        let path = site.path(&format!("{copy}{file}"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
        let verdict = Some(check(site, &copy)).filter(|it| it.code == 0)?;
        let readers = ["log COPY --format raw", "log COPY --changes", "state plant COPY"];
        let read = |words: &str| site.qgate(&(words.replace("COPY", &copy) + " --cell paint"));
        let outputs = if place == "proof" { vec![verdict] } else { readers.map(read).into() };
        // The Python verifier doesn't know which format each kind of block stands for.
        let is_refused =
            outputs.iter().all(|it| it.code == 2 && it.err.contains("block is corrupt"));
        (!is_refused).then(|| format!("{outputs:#?}").replace(&copy, place))
    };
    let sound = told(9999, &fs::read(site.path(&format!("{place}{file}"))).unwrap()).unwrap();
    let fails = |&(number, edit): &(usize, &Vec<u8>)| {
        let now = told(number, edit);
        now.inspect(|it| assert_eq!(*it, sound, "edit {number}")).is_none()
    };
    std::thread::scope(|scope| {
        let share = |first| edits.iter().enumerate().skip(first).step_by(4).filter(fails).count();
        let counts = [0, 1, 2, 3].map(|first| scope.spawn(move || share(first)));
        counts.into_iter().map(|it| it.join().unwrap()).sum()
    })
}

fn edit_an_export(check: Check) {
    let site = released();
    let text = sealed_export(&site);
    fs::write(site.path("export"), &text).unwrap();
    assert!(!check(&site, "export").expect(0, "Intact").out.contains("NO SEAL"));
    site.qgate("log export").expect(0, "was released");

    let lines = Value::from_iter(text.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    let mut edits = neighbours(&lines);
    let revision = json!({"number": 1, "hash": "00".repeat(32)});
    for (name, value) in [("lost", json!(true)), ("left_out", json!(1)), ("revision", revision)] {
        edits.push(lines.clone());
        edits.last_mut().unwrap()[0][name] = value;
    }
    let spell = |lines: &Value| {
        String::from_iter(lines.as_array().unwrap().iter().map(|it| format!("{it}\n"))).into_bytes()
    };
    assert!(judge(&site, check, ("export", ""), &Vec::from_iter(edits.iter().map(spell))) > 100);
}

fn edit_a_proof(check: Check) {
    let site = released();
    let text = crate::proofs::prove(&site, ["a", "b"], 2);
    // A proof has one spelling, so these edits keep its fields in their order.
    let mut edits = Vec::new();
    for (end, _) in text.match_indices([',', '}']) {
        let mut bytes = text.clone().into_bytes();
        let last = text[..end].rfind(char::is_alphanumeric).unwrap();
        bytes[last] = if bytes[last] == b'3' { b'4' } else { b'3' };
        edits.push(bytes);
    }
    for (start, _) in text.match_indices('{').skip(1) {
        let item = &text[start..=start + text[start..].find('}').unwrap()];
        let without = text.replace(item, "").replace("[,", "[").replace(",]", "]");
        edits.extend([without, text.replace(item, &format!("{item},{item}"))].map(Vec::from));
    }
    assert_eq!(judge(&site, check, ("proof", ""), &edits), edits.len());
}

/// An archive of three writes, and of so many more that only `a` has signed, with its part's name.
fn archive(invented: u8) -> (Site, String) {
    let (mut bodies, site) = (traffic(0), Site::new());
    (1..=3).for_each(|second| set(&mut bodies, second));
    let mut heads = site.sign(&["a", "b"], &bodies);
    (4..4 + invented).for_each(|second| set(&mut bodies, second));
    heads.extend(site.sign(&["a"], &bodies));
    site.fill("a", &bodies, &heads);
    (shelved(site), format!("/paint/{:016}-{:016}.part", 0, bodies.len()))
}

/// Where the content of each of a part's frames lies. Its length and its checksum come before it.
fn frames(part: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let at = |start: usize| {
        let len = u32::from_be_bytes(*part.get(start..)?.first_chunk()?);
        Some(start + 8..start + 8 + len as usize)
    };
    std::iter::successors(at(8), move |last| at(last.end))
}

fn edit_an_archive(check: Check) {
    let (site, file) = archive(0);
    let (part, mut edits) = (fs::read(site.path(&format!("shelf{file}"))).unwrap(), Vec::new());
    for Range { start, end } in frames(&part) {
        edits.push([&part[..start - 8], &part[end..]].concat());
        edits.push([&part[..end], &part[start - 8..]].concat());
        for at in (start..end).step_by(3) {
            let mut edited = part.clone();
            edited[at] ^= 1;
            let checksum = crc32fast::hash(&edited[start..end]);
            edited[start - 4..start].copy_from_slice(&checksum.to_be_bytes());
            edits.push(edited);
        }
    }
    assert!(judge(&site, check, ("shelf", &file), &edits) > 100);

    let (forged, _) = archive(2);
    check(&forged, "shelf").expect(0, "rest on the word of one node");
    for words in ["log shelf", "log shelf --format raw", "state plant shelf"] {
        let [sound, forged] = [&site, &forged].map(|it| it.qgate(&format!("{words} --cell paint")));
        assert_eq!(format!("{forged:?}"), format!("{:?}", sound.expect(0, "")));
    }
    let page = forged.qgate("report plant shelf --cell paint --from 2027-01-01T00:00:00Z");
    assert!(!page.expect(0, "Intact").out.contains("→ 4"));
    fs::write(forged.path("export"), forged.qgate("export plant shelf --cell paint").out).unwrap();
    check(&forged, "export").expect(0, "Intact");
}

#[test]
fn no_edit_that_changes_what_a_reader_is_told_passes() {
    [edit_an_export, edit_a_proof, edit_an_archive].into_iter().for_each(|edit| edit(own_check));
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_passes_no_such_edit_of_an_export() {
    edit_an_export(pythons_check);
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_passes_no_such_edit_of_a_proof() {
    edit_a_proof(pythons_check);
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_passes_no_such_edit_of_an_archive() {
    edit_an_archive(pythons_check);
}

#[test]
fn an_export_that_has_lost_its_seal_is_not_proved() {
    let site = released();
    let text = sealed_export(&site);
    let (first, rest) = text.split_once('\n').unwrap();
    let mut first: Value = first.parse().unwrap();
    first.as_object_mut().unwrap().retain(|name, _| name != "seal" && name != "released");
    fs::write(site.path("export"), format!("{first}\n{rest}")).unwrap();
    site.qgate("verify plant export").expect(2, "NOT PROVED");
}

#[test]
fn one_node_alone_seals_no_export() {
    let site = released();
    ["b", "c"].iter().for_each(|node| fs::remove_dir_all(site.path(node)).unwrap());
    fs::write(site.path("export"), sealed_export(&site)).unwrap();
    for check in ["verify plant export", "export --check export"] {
        site.qgate(check).expect(2, "NO SEAL").expect(2, "--records-only");
        site.qgate(&format!("{check} --records-only")).expect(0, "NO SEAL");
    }
}

/// Each kind of record that readers know of through summaries, and some that change what those say.
fn a_past() -> Revised {
    let renewed = Renewed { origin: ORIGIN, time: after(9 * SECOND), lease_ms: 70_000 };
    let mut chain = Revised::new();
    chain.bodies.extend([
        opened(SECOND).to_body(),
        opened(2 * SECOND).to_body(),
        closed(2, 3 * SECOND).to_body(),
        Record::Renewed(renewed).to_body(),
    ]);
    chain.apply_tags(9, crate::report::TAGS);
    let bodies = &mut chain.bodies;
    bodies.extend([
        layout(10, 50_000, Names::Kept),
        guard_note(Topic::Upgraded, 11, ""),
        guard_note(Topic::ClockStep, 12, "the wall clock stepped by -2.000 s"),
        guard_note(Topic::Released, 30, "since 2027-01-01T00:00:20.000001Z, by ann"),
        guard_note(Topic::Resumed, 40, ""),
    ]);
    bodies.extend((0..70).map(|it| guard_note(Topic::Released, 100 + it * (4000 - it % 7), "")));
    bodies.extend(crate::records::oddities(bodies.len() as u64));
    chain
}

/// Has `check` judge archives whose second segment's summary has lost one of those records.
fn edit_a_summary(check: Check, lost: &[usize]) {
    let mut chain = a_past();
    let past = chain.bodies.clone();
    pad(&mut chain.bodies, SEGMENT_RECORDS as usize + 10);
    let (site, mut bodies) = (chain.site(), chain.bodies);
    fs::create_dir(site.path("shelf")).unwrap();
    site.qgate("archive plant a --to shelf").expect(0, "");
    check(&site, "shelf").expect(0, "Intact");

    let folder = Arc::new(Folder(site.path("shelf/paint")));
    let parts = Parts::among(&folder.list().unwrap(), folder.clone(), SEGMENT_RECORDS);
    let mut part = parts.last().unwrap().unwrap();
    for &index in lost {
        let head = std::mem::take(&mut part.start).head();
        bodies[index] = note("all is well");
        bodies[..SEGMENT_RECORDS as usize].iter().for_each(|it| part.start.apply_valid(it, head));
        bodies[index] = past[index].clone();
        folder.remove(qgate_history::FileName::Part(SEGMENT_RECORDS, parts.end())).unwrap();
        part.put(&*folder).unwrap();
        check(&site, "shelf").expect(1, "NOT INTACT");
    }
}

#[test]
fn a_summary_that_hides_a_release_is_not_intact() {
    edit_a_summary(own_check, &[3, 6, 7, 9, 10]);
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_finds_a_summary_that_hides_a_release() {
    edit_a_summary(pythons_check, &[3, 10]);
}
