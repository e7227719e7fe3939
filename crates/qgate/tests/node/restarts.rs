//! What a node makes of its files and its data folder when it starts again.

use std::fs;

use qgate_admin::Client;

use crate::office::Office;
use crate::rig::{Running, eventually};

#[test]
fn new_peer_ports_are_open_before_the_restarts() {
    let mut office = Office::start(|_| {});
    office.rig.plant.nodes.iter_mut().for_each(|node| node.peer_port += 50);
    office.apply("ports").ends(1, "3 of 3");
    for node in 0..3 {
        office.rig.cluster.nodes[node].stop().unwrap();
        office.rig.cluster.nodes[node].start().unwrap();
        office
            .rig
            .await_snapshot(node, |it| it.peers.iter().filter(|it| it.connected).count() == 2);
    }
}

#[test]
fn a_damaged_revocation_is_fetched_again_or_its_cure_is_named() {
    let mut office = Office::start(|_| {});
    for command in ["new plant.toml ann --role viewer", "revoke plant.toml ann"] {
        office.qgate(&format!("token {command}")).succeeds();
        office.apply("ann").succeeds();
    }
    let node = office.name(2);
    office.run_only(0..0);
    office.shell(&format!("truncate -s 100 data/{node}/revisions/000002-*"));
    let run = format!("run etc/{node}/plant.toml --node {node} --data data/{node}");
    office.qgate(&run).ends(2, "give the node a new bundle");
    office.run_only(0..2);
    office.run_only(0..3);
    office.await_revisions(&[2; 3]);
}

#[test]
fn a_mistake_in_a_file_that_the_node_ignores_does_not_keep_it_down() {
    let mut office = Office::start(|_| {});
    office.apply("first").succeeds();
    office.run_only(0..2);
    office.shell(&format!("echo '[[mistake' >> etc/{}/plant.toml", office.name(2)));
    office.run_only(0..3);
    office.await_revisions(&[1; 3]);
}

#[test]
fn an_order_that_a_nodes_disk_still_owes_is_not_logged_again() {
    let mut office = Office::start(|_| {});
    office.run_only(0..1);
    office.qgate("release plant.toml --cell h1-c01 --reason fire").ends(1, "has released");
    office.run_only(0..0);
    let data = office.rig.cluster.nodes[0].data.clone();
    office.shell(&format!("cp -r {} copy", data.display()));
    office.run_only(0..3);
    office.await_events("ordered release: fire", 1);

    office.run_only(1..3);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(office.folder.join("copy"), &data).unwrap();
    office.run_only(0..3);
    eventually(|| {
        let ran = office.qgate("release plant.toml --cell h1-c01 --undo --reason out");
        let owed = fs::read_to_string(data.join("rules.owed")).unwrap();
        (ran.code == 0 && owed.is_empty()).then_some(()).ok_or(format!("{ran:?} {owed}"))
    });
    office.await_events("ordered release: fire", 1);
}

#[test]
fn a_node_that_missed_a_revocation_asks_its_peers_before_it_takes_any_token() {
    let mut office = Office::start(|_| {});
    let (old, node) = (Client::new(&office.rig.plant).unwrap(), office.name(2));
    office.run_only(0..2);
    office.qgate("key replace-read plant.toml").succeeds();
    office.apply("leaked").ends(1, "2 of 3");
    office.rig.cluster.nodes[2].start().unwrap();
    eventually(|| {
        let mut errors = (0..200).map(|_| old.revisions(&node).expect_err("it took the token"));
        errors.any(|it| it.is_token_refused()).then_some(()).ok_or("it doesn't answer".into())
    });
}

#[test]
fn a_node_whose_roster_is_damaged_comes_back_by_itself() {
    let mut office = Office::start(|_| {});
    office.run_only(0..2);
    let node = office.name(2);
    office.shell(&format!("echo damage > data/{node}/roster"));
    let run = format!("run etc/{node}/plant.toml --node {node} --data data/{node}");
    let mut running = Running(office.command(&run).spawn().unwrap());
    let client = Client::new(&office.rig.plant).unwrap();
    eventually(|| {
        assert!(running.0.try_wait().unwrap().is_none(), "it stays down");
        client.report(&node).map(drop).map_err(|error| error.to_string())
    });
}

#[test]
fn a_note_that_is_sent_again_after_a_timeout_is_logged_once() {
    let mut office = Office::start(|_| {});
    let note = |office: &Office, text: &str| {
        office.qgate(&format!("note plant.toml --cell h1-c01 {text}"))
    };
    office.run_only(0..1);
    let failed = note(&office, "cleaned");
    let (_, advice) = failed.err.split_once('`').expect("it names the id for a retry");
    let again = format!("{} cleaned", advice.split('`').next().unwrap());
    office.run_only(0..3);
    office.rig.cluster.wait_until_ready().unwrap();
    // Equal words without that id are a note of their own.
    for text in [&again, "finished", "finished"] {
        note(&office, text);
    }
    eventually(|| {
        let log = office.qgate("log --plant plant.toml --events").out;
        assert!(log.matches("cleaned").count() < 2, "the note is logged twice");
        (log.contains("cleaned") && log.matches("finished").count() == 2).then_some(()).ok_or(log)
    });
}
