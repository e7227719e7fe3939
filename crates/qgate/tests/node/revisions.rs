//! `qgate apply` and `qgate revisions` on real nodes.

use std::fs;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use qgate_admin::{Client, Offer};
use qgate_config::keys::{Bundle, TokenSecret};
use qgate_config::revision::{Files, Revision, Shelf};
use qgate_config::{OnDrop, Plant, PlantId};
use qgate_plant::Signal;

use crate::office::{Office, Ran, listed};
use crate::rig::{Running, eventually, write};

const LAPTOP: &str = "127.0.9.1";
const TWO_HALLS: &str = "--cells 2 --halls 2 --controllers 1";

fn with_laptop(plant: &mut Plant) {
    plant.stations = vec![listed("laptop", LAPTOP, &["*/*"])];
    plant.cells[0].controllers[0].on_drop = OnDrop::Exception;
}

fn is_denied(office: &Office, node: usize) -> bool {
    office.rig.station_at(LAPTOP, node, 0).ask(&write(9)) == [0x86, 1]
}

fn await_refusal(office: &Office, node: usize, words: &str) {
    office.rig.await_snapshot(node, |it| it.reload_error.iter().any(|it| it.contains(words)));
}

#[test]
fn a_revision_reaches_every_node_and_outlasts_a_crash() {
    let mut office = Office::start(with_laptop);
    office.qgate("revisions plant.toml").ends(0, "no revision");
    office.apply("first").ends(0, "3 of 3 nodes run revision 1.");
    office.apply("again").ends(0, "3 of 3 nodes run revision 1.");
    assert!(!is_denied(&office, 0));

    office.rig.cluster.nodes[2].kill();
    office.rig.plant.stations[0].write.clear();
    office.apply("MOC-7").ends(1, "2 of 3 nodes run revision 2.").ends(1, &office.name(2));
    office.rig.cluster.nodes[2].start().unwrap();
    office.await_revisions(&[2; 3]);

    // No peer can remind this one.
    office.rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
    office.rig.cluster.nodes[2].start().unwrap();
    office.rig.await_snapshot(2, |it| it.revision.is_some_and(|id| id.number == 2));
    office.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    office.rig.cluster.wait_until_ready().unwrap();
    assert!((0..3).all(|node| is_denied(&office, node)));

    office.qgate("revisions plant.toml").ends(0, "admin  first\n2-").ends(0, "admin  MOC-7");
    office.qgate("revisions plant.toml 1").ends(0, "write = [\"*/*\"]");
    office.qgate("revisions plant.toml 3").ends(2, "no node that answers has run");
    office.qgate("revisions plant.toml 1 --to old").succeeds();
    office.shell("cp old/plant.toml .");
    office.qgate("apply plant.toml --reason back").ends(0, "revision 3.");
    assert!(!is_denied(&office, 1));
}

#[test]
fn after_the_first_revision_a_reload_takes_only_another() {
    let mut office = Office::start(with_laptop);
    office.apply("first").succeeds();
    let theirs = office.folder.join("etc").join(office.name(1)).join("plant.toml");
    office.rig.plant.stations[0].write.clear();
    office.save();
    fs::copy(office.rig.plant_file(), theirs).unwrap();
    office.rig.cluster.nodes[1].signal(Signal::HUP);
    await_refusal(&office, 1, "changes only by signed revisions");
    assert!(!is_denied(&office, 1));
    office.qgate("bundle plant.toml --to etc").ends(2, "run `qgate apply` first");

    // One node gets a revision that was signed while none could be reached.
    office.rig.cluster.nodes.iter().for_each(|node| node.pause());
    office.apply("offline").ends(2, "nothing changed: no node answers");
    office.apply("offline --force").ends(1, "0 of 3");
    office.rig.cluster.nodes.iter().for_each(|node| node.resume());
    office.hand_out(1);
    office.await_revisions(&[2; 3]);
    office.rig.await_snapshot(1, |it| it.reload_error.is_none());
}

#[test]
fn a_bad_revision_is_refused_with_its_cause() {
    let mut office = Office::start(with_laptop);
    let plant = office.rig.plant.clone();
    let newest = || Revision::of_key_folder(&plant).unwrap().unwrap();
    let key = || TokenSecret::signers(&plant).unwrap()[0].signing_key().unwrap();
    office.apply("first").succeeds();
    let (first, replaced) = (newest(), key());
    office.qgate("key replace-admin plant.toml").succeeds();
    office.apply("second").succeeds();
    let (second, valid, id) = (newest(), key(), PlantId::load(&plant).unwrap());
    let files = Bundle::gather(&office.rig.plant_file()).unwrap().files();
    let with = |path: &str, text: &str| {
        let mut files = files.clone();
        files.insert(path, text);
        files
    };
    let sign = |id, parent: &Revision, files: Files, signer| {
        Revision::sign(id, (std::slice::from_ref(parent), &[]), files, signer, "test").unwrap()
    };
    let (admin, stranger) = (("admin", &valid), [7; 32].into());
    let outside =
        format!("tags = '/etc/hostname'\n{}", Plant { tags: None, ..plant.clone() }.to_toml());
    let lost = [qgate_config::revision::RevisionId { number: u64::MAX - 1, hash: [1; 32] }];
    let last =
        Revision::sign(id, (std::slice::from_ref(&second), &lost), files.clone(), admin, "x");
    let cases = [
        (first.clone(), "is older than 2-"),
        (sign(id, &first, files.clone(), admin), "without regard to 2-"),
        (sign(PlantId([1; 16]), &second, files.clone(), admin), "another plant"),
        (sign(id, &second, files.clone(), ("admin", &stranger)), "is no administrator's"),
        (sign(id, &second, files.clone(), ("somebody", &valid)), "is no administrator's"),
        (sign(id, &second, files.clone(), ("admin", &replaced)), "has been revoked"),
        (sign(id, &second, with("plant.toml", "\ndedline_ms = 5"), admin), "line 2: unknown key"),
        (sign(id, &second, with("plant.toml", &outside), admin), "damaged"),
        (sign(id, &second, with("keys/tokens", ""), admin), "without a lasting administrator"),
        (sign(id, &second, first.files().clone(), admin), "would bring back a token"),
        (last.unwrap(), "its number or its parent doesn't fit"),
    ];
    let client = Client::signer(&plant).unwrap();
    for (revision, cause) in cases {
        let offer = Offer {
            revision: Arc::new(revision),
            steps: Vec::new(),
            intent: qgate_admin::Intent::Run,
            is_witnessed: false,
        };
        let mut answers = String::new();
        client.offer(&[&office.name(0)], &offer, |_, it| answers += &it.unwrap_err().to_string());
        assert!(answers.contains(cause), "{answers}, and not {cause}");
    }

    let taken = office.block(&[1]);
    office.apply("port").ends(2, "nothing changed").ends(2, "can't listen");
    office.await_revisions(&[2; 3]);
    assert!(!is_denied(&office, 0));
    office.apply("port --force").ends(1, "2 of 3");
    await_refusal(&office, 1, "can't listen");
    drop(taken);
    office.apply("port").ends(0, "3 of 3 nodes run revision 3.");
}

#[test]
fn keys_and_tokens_travel_and_an_old_key_folder_revives_none() {
    let office = Office::start(with_laptop);
    office.apply("first").succeeds();
    office.copy_to("backup");
    let (node, cell) = (office.name(0), &office.rig.plant.cells[0].name);
    for command in ["replace-admin", "replace-read", &format!("replace --node {node}")] {
        office.qgate(&format!("key {command} plant.toml")).succeeds();
    }
    office.apply("new-keys").ends(0, "revision 2.");
    office.qgate(&format!("key retire plant.toml --node {node}")).succeeds();
    office.apply("too-soon").ends(2, "give it its new secret");
    office.shell(&format!("cp keys/{node}.key etc/{node}/keys"));
    office.rig.cluster.nodes[0].signal(Signal::HUP);
    office.rig.await_snapshot(0, |it| it.reload_error.is_none());
    office.apply("retired").ends(0, "revision 3.");
    office.qgate("apply backup/plant.toml --reason old").ends(1, "0 of 3");

    office.shell("cd backup/keys && cp *.pub *.sha256 tokens roster revision ../../keys");
    office.apply("restored").succeeds();
    office
        .qgate(&format!("release backup/plant.toml --cell {cell}"))
        .ends(2, "doesn't accept our token");
    let newest = Revision::of_key_folder(&office.rig.plant).unwrap().unwrap();
    assert!(newest.files().text("keys/public-keys").unwrap().contains("retired"));
    office.await_status(0, |status| status["nodes"][0]["differs_in"] == serde_json::json!([]));
}

#[test]
fn old_files_verify_by_the_keys_of_later_revisions_that_their_administrator_signed() {
    let mut office = Office::start(with_laptop);
    office.copy_to("old");
    let [node, other] = [0, 1].map(|node| office.name(node));
    for name in [&node, &other] {
        office.qgate(&format!("key replace plant.toml --node {name}")).succeeds();
        office.shell(&format!("cp keys/{name}.key etc/{name}/keys"));
    }
    office.apply("new-keys").succeeds();
    for node in &mut office.rig.cluster.nodes {
        node.kill();
        node.start().unwrap();
    }
    office.rig.cluster.wait_until_ready().unwrap();
    office.rig.station_at(LAPTOP, 0, 0).set(1);
    let cell = office.rig.plant.cells[0].name.clone();
    eventually(|| {
        let log = office.qgate(&format!("log --plant plant.toml --node {node} --format jsonl")).out;
        log.contains("\"signed\":true").then_some(()).ok_or(log)
    });
    office.qgate(&format!("export old/plant.toml --cell {cell}")).ends(0, "keys of revision 1-");
    office.rig.cluster.nodes[0].stop().unwrap();
    let verify = || office.qgate(&format!("verify old/plant.toml data/{node}"));
    let said = verify().ends(2, "also goes by the keys of revision 1-").out;
    let hash = &said.split_once("--accept-revision ").unwrap().1[..64];
    office.qgate(&format!("verify old/plant.toml data/{node} --accept-revision {hash}")).succeeds();
    office.qgate(&format!("export old/plant.toml data/{node} --cell {cell}")).succeeds();

    let real = Revision::of_key_folder(&office.rig.plant).unwrap().unwrap();
    let (files, stranger) = (real.files().clone(), [7; 32].into());
    let forged = Revision::sign(real.plant_id(), (&[], &[]), files, ("admin", &stranger), "test");
    office.shell(&format!("rm -r data/{node}/revisions"));
    Shelf::of(&office.rig.cluster.nodes[0].data).keep(&forged.unwrap()).unwrap();
    assert!(!verify().ends(2, "fits no key in the key folder").out.contains("goes by the keys"));
}

#[test]
fn of_two_administrators_who_apply_at_once_one_must_look_again() {
    let office = Office::start(with_laptop);
    office.apply("first").succeeds();
    for name in ["one", "two"] {
        office.copy_to(name);
        office.shell(&format!("sed -i s/laptop/{name}/ {name}/plant.toml"));
    }
    let apply = |name| office.command(&format!("apply {name}/plant.toml --reason {name}"));
    let started = ["one", "two"].map(apply).map(|mut it| thread::spawn(move || Ran::of(&mut it)));
    let [one, two] = started.map(|it| it.join().unwrap());
    assert_eq!([one.code.min(two.code), one.code.max(two.code)], [0, 2], "{one:?} {two:?}");

    let loser = if one.code == 0 { "two" } else { "one" };
    let told = Ran::of(&mut apply(loser)).ends(2, "Look again").err;
    Ran::of(apply(loser).args(["--after", told.split_whitespace().last().unwrap()]))
        .ends(0, "revision 3.");
}

#[test]
fn two_children_of_one_parent_are_reported_and_can_be_joined() {
    let mut office = Office::start_for(TWO_HALLS, with_laptop);
    office.apply("first").ends(0, "6 of 6");
    office.copy_to("other");
    office.shell("sed -i s/laptop/other/ other/plant.toml");
    office.rig.plant.stations[0].write.clear();
    office.apply("ours --hall h1").ends(0, "3 of 3 nodes run revision 2.");
    office.await_revisions(&[2, 2, 2, 1, 1, 1]);
    office.qgate("status plant.toml").ends(1, "lacks revision 2").ends(1, "lets a station do");

    office.rig.cluster.nodes[..3].iter_mut().for_each(|node| node.kill());
    office.qgate("apply other/plant.toml --reason theirs").ends(1, "3 of 6 nodes run revision 2.");
    office.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    office.await_revisions(&[2; 6]);
    office.qgate("status plant.toml").ends(1, "rival revisions");
    office.qgate("revisions plant.toml 2").ends(2, "two revisions have that number");
    let told = office.apply("joined").ends(2, "are rivals").ends(2, "theirs").err;
    let after = told.split_whitespace().last().unwrap();
    office.apply(&format!("joined --after {after}")).ends(0, "6 of 6 nodes run revision 3.");
}

#[test]
fn nodes_that_slept_through_a_change_of_administrator_catch_up() {
    let mut office = Office::start_for(TWO_HALLS, with_laptop);
    office.rig.cluster.nodes[2..].iter_mut().for_each(|node| node.kill());
    office.qgate("key replace-admin plant.toml").succeeds();
    office.apply("new-admin").ends(1, "2 of 6 nodes run revision 1.");
    office.set_scale("10");
    office.apply("by-the-new-admin").ends(1, "2 of 6 nodes run revision 2.");
    office.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    office.await_revisions(&[2; 6]);
    office.apply("the-rest").ends(0, "6 of 6");
}

#[test]
fn a_setting_that_needs_a_restart_holds_up_nothing_else() {
    let mut office = Office::start(with_laptop);
    office.rig.plant.deadline *= 2;
    office.rig.plant.stations[0].write.clear();
    office.apply("slower").ends(1, "3 of 3").ends(1, "deadline_ms");
    assert!(is_denied(&office, 0));
    office.qgate("status plant.toml").ends(0, "awaits a restart");
    office.qgate("diff plant.toml").ends(1, "need a restart");
    let slower = office.rig.plant.deadline;
    office.rig.plant.deadline /= 2;
    office.save();
    let [from, to] = [slower, slower / 2].map(|it| it.as_millis());
    office.qgate("diff plant.toml").ends(1, &format!("deadline_ms goes from {from} to {to}"));
    office.rig.plant.deadline = slower;
    for node in 0..3 {
        office.rig.cluster.nodes[node].stop().unwrap();
        office.rig.cluster.nodes[node].start().unwrap();
        office.rig.cluster.wait_until_ready().unwrap();
    }
    office.apply("slower").ends(0, "revision 1.");
}

#[test]
fn a_damaged_revision_is_fetched_again() {
    let mut office = Office::start(with_laptop);
    office.apply("first").succeeds();
    office.set_scale("10");
    office.apply("second").succeeds();
    office.rig.cluster.nodes[1].kill();
    office.shell(&format!("truncate -s 100 data/{}/revisions/000002-*", office.name(1)));
    office.rig.cluster.nodes[1].start().unwrap();
    office.await_revisions(&[2; 3]);
    let client = Client::new(&office.rig.plant).unwrap();
    eventually(|| {
        let headings = client.revisions(&office.name(1)).map_err(|error| error.to_string())?;
        (headings.len() == 2).then_some(()).ok_or(format!("{headings:?}"))
    });
}

#[test]
fn diff_says_what_a_change_does_and_which_writes_it_would_deny() {
    let mut office = Office::start(with_laptop);
    office.qgate("diff plant.toml").ends(0, "The nodes run these files.");
    let mut laptop = office.rig.station_at(LAPTOP, 0, 0);
    (1..=3).for_each(|value| laptop.set(value));
    laptop.ask(&[6, 0, 7, 0, 1]);

    office.rig.plant.stations = vec![listed("laptop", LAPTOP, &["*/* holding 5-9"])];
    office.rig.plant.cells[0].controllers[0].max_connections = Some(2);
    let gone = office.rig.plant.cells[0].controllers.remove(1).name;
    office.save();
    office.set_scale("10");
    office.qgate("key replace-read plant.toml").succeeds();
    let (cell, name) =
        (&office.rig.plant.cells[0].name, &office.rig.plant.cells[0].controllers[0].name);
    let expected = format!(
        "Compared with the files on all nodes:
  {cell}/{gone} is removed
  {cell}/{name}: max_connections goes from unset to 2
  laptop may no longer write */*
  laptop may write */* holding 5-9
  read.token is replaced
  the tags lose the row setpoint,{name},0,0.1
  the tags gain the row setpoint,{name},0,10
  {cell}: laptop loses {name} holding 0, which it wrote 3 times in the last hour\n"
    );
    office.qgate("diff plant.toml").ends(1, &expected);
    office.apply("narrower").succeeds();
    office.qgate("diff plant.toml").succeeds();
}

#[test]
fn included_files_and_defaults_travel_in_bundles_and_revisions() {
    let office = Office::start(|_| {});
    let hall =
        |rules| format!("[[station]]\nname = 'laptop'\nhosts = ['{LAPTOP}']\nwrite = [{rules}]\n");
    let top = "on_drop = 'exception'\ninclude = ['halls/h1.toml']\n";
    let file = office.rig.plant_file();
    fs::write(&file, top.to_owned() + &fs::read_to_string(&file).unwrap()).unwrap();
    fs::create_dir(office.folder.join("halls")).unwrap();
    fs::write(office.folder.join("halls/h1.toml"), hall("'*/*'")).unwrap();
    (0..3).for_each(|node| office.hand_out(node));
    office.await_events("laptop may write */*", 3);

    fs::write(office.folder.join("halls/h1.toml"), hall("")).unwrap();
    office.qgate("apply plant.toml --reason hall").succeeds();
    assert!(is_denied(&office, 2));
    office.qgate("revisions plant.toml 1").ends(0, "==> halls/h1.toml <==");
}

#[test]
fn an_apply_that_is_killed_at_any_moment_can_be_run_again() {
    let office = Office::start_for(TWO_HALLS, |_| {});
    let started = Instant::now();
    office.apply("first").succeeds();
    let whole = started.elapsed();
    for number in 2..10 {
        office.set_scale(&number.to_string());
        let apply = Running(office.command("apply plant.toml --reason next").spawn().unwrap());
        thread::sleep(whole.mul_f64(fastrand::f64()));
        drop(apply);
        office.apply("next").ends(0, &format!("6 of 6 nodes run revision {number}."));
    }
}
