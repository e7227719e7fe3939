//! `qgate release`, on nodes that are well and on nodes that aren't.

use std::io::Read;
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use qgate_admin::{Client, ReleaseOrder};
use qgate_chain::DropReason;
use qgate_config::OnDrop;
use serde_json::Value;

use crate::rig::{DEADLINE, Device, QGATE, Rig, eventually, read, write};

/// The exit code, and all that was printed.
fn release(rig: &Rig, options: &[&str]) -> (Option<i32>, String) {
    let mut command = Command::new(QGATE);
    command.arg("release").arg(rig.plant_file()).args(["--cell", &rig.plant.cells[0].name]);
    let output = command.args(options).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn is_refused(rig: &Rig, node: usize) -> bool {
    TcpStream::connect(rig.address(node, rig.plant.cells[0].controllers[0].port)).is_err()
}

fn await_problem(rig: &Rig, title: &str) {
    eventually(|| {
        let problems = Client::new(&rig.plant).unwrap().overview().problems;
        let is_there = problems.iter().any(|problem| problem.title.starts_with(title));
        is_there.then_some(()).ok_or(format!("{problems:?}"))
    });
}

/// What a node has told the chain about releases.
fn notes(rig: &Rig, node: usize) -> Vec<String> {
    let mut command = Command::new(QGATE);
    command.args(["log", "--events", "--format", "jsonl", "--plant"]).arg(rig.plant_file());
    let text = String::from_utf8(command.output().unwrap().stdout).unwrap();
    let events = text.lines().map(|line| line.parse::<Value>().unwrap());
    let own = events.filter(|event| event["node"] == *rig.plant.nodes[node].name);
    let names = own.map(|event| event["event"].as_str().unwrap().to_owned());
    names.filter(|name| matches!(&**name, "released" | "resumed")).collect()
}

#[test]
fn a_release_closes_the_cell_and_outlasts_reloads_and_restarts() {
    let mut rig = Rig::start();
    let mut station = rig.station(0, 0);
    station.set(1);
    assert_eq!(release(&rig, &[]).0, Some(0));
    station.assert_closed();
    rig.signal_reload();
    rig.cluster.nodes[1].kill();
    rig.cluster.nodes[1].start().unwrap();
    (0..3).for_each(|node| rig.await_snapshot(node, |it| it.cells[0].status.writable));
    assert!((0..3).all(|node| is_refused(&rig, node)));
    await_problem(&rig, "Released: ");
    assert!(!Client::new(&rig.plant).unwrap().overview().delivers_all());

    let (code, said) = release(&rig, &["--undo"]);
    assert_eq!(code, Some(0), "{said}");
    (0..3).for_each(|node| rig.station(node, 0).set(2 + node as u16));
    assert_eq!(rig.devices[0].values(), [1, 2, 3, 4]);
    assert_eq!(notes(&rig, 0), ["released", "resumed"]);
    rig.cluster.nodes[1].kill();
    rig.cluster.nodes[1].start().unwrap();
    rig.await_snapshot(1, |it| !it.cells[0].released);
}

#[test]
fn a_release_waits_for_the_answers_to_the_writes_in_flight() {
    let rig = Rig::start();
    rig.devices.iter().for_each(|device| device.set_write_time(Duration::from_millis(700)));
    let mut stations = [rig.station(rig.leader(), 0), rig.station(rig.follower(), 1)];
    let client = Client::admin(&rig.plant).unwrap();
    let sent = stations.each_mut().map(|station| station.send(&write(1)));
    eventually(|| {
        rig.devices.iter().all(|it| it.values() == [1]).then_some(()).ok_or("not sent".into())
    });
    let cell = &rig.plant.cells[0];
    client.release(&cell.nodes, &ReleaseOrder { cell: cell.name.clone(), undo: false });
    for (mut station, sent) in stations.into_iter().zip(sent) {
        assert_eq!(station.receive(), (sent, write(1)));
        station.assert_closed();
    }
}

/// A cell whose controllers may take longer over a write than a release waits.
fn patient_rig() -> Rig {
    Rig::start_with(|plant| {
        for controller in &mut plant.cells[0].controllers {
            (controller.timeout, controller.on_drop) = (Duration::from_secs(10), OnDrop::Exception);
        }
    })
}

#[test]
fn a_release_waits_for_a_write_at_its_device_even_without_a_quorum() {
    let mut rig = patient_rig();
    let (leader, follower) = rig.keep_two_nodes();
    rig.devices[0].set_write_time(Duration::from_secs(2));
    let mut station = rig.station(leader, 0);
    let sent = station.send(&write(1));
    eventually(|| (rig.devices[0].values() == [1]).then_some(()).ok_or("not sent".into()));
    rig.cluster.nodes[follower].kill();
    rig.await_snapshot(leader, |it| !it.cells[0].status.writable);
    release(&rig, &[]);
    assert_eq!(station.receive(), (sent, write(1)));
}

#[test]
fn a_write_that_arrives_while_a_release_waits_is_refused_and_logged() {
    let mut rig = patient_rig();
    let (leader, _) = rig.keep_two_nodes();
    let (mut slow, mut other) = (rig.station(leader, 0), rig.station(leader, 1));
    other.set(0);
    rig.devices[0].set_mute(true);
    slow.send(&write(1));
    eventually(|| (rig.devices[0].values() == [1]).then_some(()).ok_or("not sent".into()));
    std::thread::scope(|scope| {
        scope.spawn(|| release(&rig, &[]));
        let mut refused = (1..).filter(|&value| {
            other.send(&write(value));
            let node = Client::admin(&rig.plant).unwrap().report(&rig.plant.nodes[leader].name);
            node.unwrap().snapshot.cells[0].status.counters.dropped[DropReason::LeaderLost as usize]
                > 0
        });
        // These are more than a flood of denied writes would have logged.
        let first = refused.nth(1).unwrap();
        let value = first + 150;
        (first + 1..=value).for_each(|value| _ = other.send(&write(value)));
        eventually(|| {
            let mut log = Command::new(QGATE);
            log.args(["log", "--format", "jsonl"]).arg(&rig.cluster.nodes[leader].data);
            let text = String::from_utf8(log.output().unwrap().stdout).unwrap();
            let mut lines = text.lines().map(|line| line.parse::<Value>().unwrap());
            let is_logged = lines.any(|it| it["values"][0] == value && it["outcome"] == "dropped");
            is_logged.then_some(()).ok_or(text)
        });
        assert!(!rig.devices[1].values().contains(&value));
        let mut replies = Vec::new();
        // The release ends the connection, perhaps with a reset.
        _ = other.socket.read_to_end(&mut replies);
        let ran = rig.devices[1].values();
        assert!(replies.chunks(12).all(|it| ran.iter().any(|&ran| it.ends_with(&write(ran)))));
    });
}

#[test]
fn a_release_starts_no_write_that_was_waiting() {
    let rig = Rig::start_with(|plant| {
        let controller = &mut plant.cells[0].controllers[0];
        (controller.max_in_flight, controller.timeout) = (1, Duration::from_secs(3));
        controller.deadline = Some(Duration::from_secs(10));
    });
    let (client, cell) = (Client::admin(&rig.plant).unwrap(), &rig.plant.cells[0]);
    let mut station = rig.station(0, 0);
    station.set(1);
    rig.devices[0].set_write_time(Duration::from_secs(2));
    (2..4).for_each(|value| _ = station.send(&write(value)));
    eventually(|| (rig.devices[0].values().len() > 1).then_some(()).ok_or("not sent".into()));
    client.release(&cell.nodes, &ReleaseOrder { cell: cell.name.clone(), undo: false });
    assert_eq!(station.receive().1, write(2));
    assert_eq!(rig.devices[0].values(), [1, 2]);
}

#[test]
fn releases_without_a_quorum_do_not_wait_for_notes_that_nobody_takes() {
    let mut rig = Rig::start();
    rig.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let mut station = rig.station(0, 0);
    station.send(&write(1));
    rig.await_snapshot(0, |it| {
        !it.cells[0].status.writable && it.cells[0].status.counters.writes == 1
    });
    assert!(!release(&rig, &[]).1.contains(&format!("missed {}", rig.plant.nodes[0].name)));
    // Another thread writes the node's diagnostics.
    let log = || std::fs::read_to_string(&rig.cluster.nodes[0].log).unwrap();
    eventually(|| log().contains("released the cell").then_some(()).ok_or_else(log));
    assert!(!log().contains("still in hand"), "{}", log());
}

#[test]
fn a_release_does_not_forget_an_unanswered_write() {
    let mut rig = Rig::start();
    let (leader, _) = rig.keep_two_nodes();
    let mut station = rig.station(leader, 0);
    rig.devices[0].set_mute(true);
    station.send(&write(100));
    let await_requests = |count| {
        eventually(|| (rig.devices[0].received().len() >= count).then_some(()).ok_or(String::new()))
    };
    await_requests(2);
    release(&rig, &[]);
    station.assert_closed();
    let before = rig.devices[0].received().len();
    release(&rig, &["--undo"]);
    eventually(|| (!is_refused(&rig, leader)).then_some(()).ok_or(String::new()));
    let mut station = rig.station(leader, 0);
    station.send(&write(200));
    await_requests(before + 1);
    assert_eq!(rig.devices[0].received()[before][0], 3, "a read comes first");
}

#[test]
fn a_release_needs_no_quorum_and_its_end_needs_one() {
    let mut rig = Rig::start();
    let leader = rig.leader();
    let others = [(leader + 1) % 3, (leader + 2) % 3];
    others.iter().for_each(|&node| rig.cluster.nodes[node].kill());
    let (code, said) = release(&rig, &[]);
    assert_eq!(code, Some(1));
    for node in others {
        assert!(said.contains(&format!("missed {}", rig.plant.nodes[node].name)), "{said}");
    }
    let (code, said) = release(&rig, &["--undo"]);
    assert!(code == Some(1) && said.contains("no quorum"), "{said}");
    assert!(is_refused(&rig, leader));

    others.iter().for_each(|&node| rig.cluster.nodes[node].start().unwrap());
    await_problem(&rig, "Released on only some");
    eventually(|| {
        let notes = notes(&rig, leader);
        notes.last().is_some_and(|it| it == "released").then_some(()).ok_or(format!("{notes:?}"))
    });
    // The released node would lead by preference, and would forward nothing.
    let name = rig.plant.nodes[leader].name.clone();
    rig.await_snapshot(others[0], |it| {
        let status = &it.cells[0].status;
        status.writable && status.leader.as_ref() != Some(&name)
    });
    assert_eq!(rig.station(others[0], 0).ask(&write(7)), write(7));
    rig.await_snapshot(leader, |it| it.cells[0].status.writable);
    let status = || Command::new(QGATE).arg("status").arg(rig.plant_file()).output().unwrap();
    assert_eq!(status().status.code(), Some(1), "a node still refuses its stations");
    assert_eq!(release(&rig, &["--undo"]).0, Some(0));
    rig.station(leader, 0).set(8);
    eventually(|| {
        Some(status()).filter(|it| !it.status.success()).map_or(Ok(()), |it| Err(format!("{it:?}")))
    });
}

#[test]
fn the_port_of_a_released_cell_opens_for_the_next_cell_that_gets_it() {
    let mut rig = Rig::start();
    assert_eq!(release(&rig, &[]).0, Some(0));
    let cell = &mut rig.plant.cells[0];
    cell.name = "successor".into();
    cell.controllers.truncate(1);
    cell.controllers[0].address.port += 7;
    let device = Device::start(&cell.controllers[0]);
    crate::one_chain::change(&rig, &[]);
    rig.await_snapshot(0, |it| it.cell("successor").is_some_and(|it| it.status.writable));
    rig.station(0, 0).set(1);
    assert_eq!(device.values(), [1]);
}

/// Has node 2 come back with a new disk, and waits until it has recovered.
fn replace_disk(rig: &mut Rig) {
    rig.cluster.nodes[2].kill();
    std::fs::remove_dir_all(&rig.cluster.nodes[2].data).unwrap();
    rig.cluster.nodes[2].start().unwrap();
    rig.await_snapshot(2, |it| it.cells[0].status.writable);
}

/// Gives an order while node 1 is down.
fn miss_a_node(rig: &mut Rig, options: &[&str]) {
    rig.cluster.nodes[1].kill();
    eventually(|| {
        let (_, said) = release(rig, options);
        (said.matches("missed ").count() == 2).then_some(()).ok_or(said)
    });
    rig.cluster.nodes[1].start().unwrap();
    (0..3).for_each(|node| rig.await_snapshot(node, |it| it.cells[0].status.writable));
}

#[test]
fn one_peers_word_on_a_release_is_enough_even_for_a_node_that_is_killed_at_once() {
    let mut rig = Rig::start();
    miss_a_node(&mut rig, &[]);
    replace_disk(&mut rig);
    rig.cluster.nodes[2].kill();
    rig.cluster.nodes[2].start().unwrap();
    rig.await_snapshot(2, |it| it.cells[0].released);
    assert!(is_refused(&rig, 2));
}

#[test]
fn a_release_that_a_node_has_only_just_heard_of_can_be_ended() {
    let mut rig = Rig::start();
    assert_eq!(release(&rig, &[]).0, Some(0));
    rig.cluster.nodes[2].kill();
    std::fs::remove_dir_all(&rig.cluster.nodes[2].data).unwrap();
    rig.cluster.nodes[2].start().unwrap();
    rig.await_snapshot(2, |it| it.cells[0].status.committed > 0);
    // With this plant's long deadline, the node may refuse at first. It must not claim success.
    eventually(|| match release(&rig, &["--undo"]) {
        (Some(0), _) => Ok(()),
        (_, said) => Err(said),
    });
    eventually(|| {
        let notes = notes(&rig, 2);
        notes.last().is_some_and(|it| it == "resumed").then_some(()).ok_or(format!("{notes:?}"))
    });
    rig.station(2, 0).set(1);
}

#[test]
fn a_peer_that_missed_the_end_of_a_release_does_not_pass_it_on() {
    let mut rig = Rig::start();
    assert_eq!(release(&rig, &[]).0, Some(0));
    miss_a_node(&mut rig, &["--undo"]);
    replace_disk(&mut rig);
    // A node acts on what it has heard within a second.
    std::thread::sleep(std::time::Duration::from_millis(2500));
    rig.station(2, 0).set(1);
    assert!(is_refused(&rig, 1));
}

#[test]
fn a_node_with_a_new_disk_learns_of_a_release_from_its_peers() {
    let mut rig = Rig::start();
    assert_eq!(release(&rig, &[]).0, Some(0));
    rig.cluster.nodes[2].kill();
    std::fs::remove_dir_all(&rig.cluster.nodes[2].data).unwrap();
    rig.cluster.nodes[2].start().unwrap();
    rig.await_snapshot(2, |it| it.cells[0].released);
    assert!(is_refused(&rig, 2));

    (0..3).for_each(|node| rig.await_snapshot(node, |it| it.cells[0].status.writable));
    let (code, said) = release(&rig, &["--undo"]);
    assert_eq!(code, Some(0), "{said}");
    rig.station(2, 0).set(1);
    assert_eq!(rig.devices[0].values(), [1]);
}

#[test]
fn a_release_outlasts_two_new_disks() {
    let mut rig = Rig::start();
    assert_eq!(release(&rig, &[]).0, Some(0));
    rig.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    for node in &mut rig.cluster.nodes[1..] {
        std::fs::remove_dir_all(&node.data).unwrap();
        node.start().unwrap();
    }
    (0..3).for_each(|node| rig.await_snapshot(node, |it| it.cells[0].released));
}

#[test]
fn a_node_with_a_new_disk_heeds_a_release_while_its_other_peer_is_down() {
    let mut rig = Rig::start();
    assert_eq!(release(&rig, &[]).0, Some(0));
    rig.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    std::fs::remove_dir_all(&rig.cluster.nodes[2].data).unwrap();
    rig.cluster.nodes[2].start().unwrap();
    rig.await_snapshot(2, |it| it.peers.iter().any(|peer| peer.connected));
    std::thread::sleep(DEADLINE);
    rig.station(2, 0).send(&read(7));
    std::thread::sleep(DEADLINE);
    assert!(!rig.devices[0].received().contains(&read(7)));
}

#[test]
fn a_release_that_only_the_chain_still_has_outlasts_two_new_disks() {
    let mut rig = Rig::start();
    miss_a_node(&mut rig, &[]);
    eventually(|| (!notes(&rig, 0).is_empty()).then_some(()).ok_or("no note".into()));
    [0, 2].into_iter().for_each(|node| rig.cluster.nodes[node].kill());
    for node in [0, 2] {
        std::fs::remove_dir_all(&rig.cluster.nodes[node].data).unwrap();
        rig.cluster.nodes[node].start().unwrap();
    }
    let mut accept = crate::one_chain::qgate("accept-loss", &rig.plant_file());
    accept.arg("--all");
    eventually(|| accept.output().unwrap().status.success().then_some(()).ok_or(String::new()));
    rig.await_snapshot(2, |it| it.cells[0].released);
}
