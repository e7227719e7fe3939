//! A cell that has left the plant file keeps its one chain.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use qgate_admin::{CellSnapshot, Client};
use qgate_cell::Phase;
use qgate_config::Cell;
use qgate_config::keys::Roster;

use crate::births::marks;
use crate::one_chain::{add_node, assert_refused, assert_succeeds, change, qgate};
use crate::rig::{QGATE, Rig, Running, Station, eventually, write};

/// Two cells of one controller, on the same three nodes.
fn two_cells() -> Rig {
    let mut rig = Rig::prepare_for("--cells 2 --controllers 1");
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    rig.cluster.wait_until_ready().unwrap();
    rig
}

fn remove_second_cell(rig: &mut Rig) -> Cell {
    let cell = rig.plant.cells.pop().unwrap();
    change(rig, &[]);
    cell
}

/// Waits until a node's folder has all of the second device's writes, with outcomes and signatures.
fn await_whole_chain(rig: &Rig, node: usize, cell: &str) {
    let data = &rig.cluster.nodes[node].data;
    eventually(|| {
        let mut log = Command::new(QGATE);
        let output = log.arg("log").arg(data).args(["--cell", cell, "--format", "jsonl"]).output();
        let lines = String::from_utf8(output.unwrap().stdout).unwrap();
        let is_whole = lines.matches("\"forwarded\"").count() == rig.devices[1].values().len()
            && !lines.contains("\"pending\"");
        is_whole.then_some(()).ok_or(lines)?;
        let verdict =
            assert_succeeds(qgate("verify", &rig.plant_file()).arg(data).args(["--cell", cell]));
        verdict.contains("all signed by two nodes").then_some(()).ok_or(verdict)
    });
}

#[test]
fn the_last_writes_of_a_removed_cell_get_their_outcomes_and_signatures() {
    let mut rig = two_cells();
    let mut station = rig.station(0, 1);
    station.set(1);
    // The device takes the next write and never answers, so it's open as the cell goes.
    rig.devices[1].set_mute(true);
    (2..5).for_each(|value| _ = station.send(&write(value)));
    eventually(|| (rig.devices[1].values().len() > 1).then_some(()).ok_or("not yet".into()));
    let cell = remove_second_cell(&mut rig);
    (0..3).for_each(|node| await_whole_chain(&rig, node, &cell.name));
}

#[test]
fn new_disks_get_the_chain_of_a_removed_cell() {
    let mut rig = two_cells();
    rig.station(0, 1).set(1);
    let cell = remove_second_cell(&mut rig);
    for node in 0..3 {
        rig.cluster.nodes[node].stop().unwrap();
        fs::remove_dir_all(&rig.cluster.nodes[node].data).unwrap();
        rig.cluster.nodes[node].start().unwrap();
        rig.await_snapshot(node, |it| {
            let mut cells = it.cells.iter().chain(&it.removed_cells);
            it.cells.len() == 1 && cells.all(|it| it.status.phase == Phase::Active)
        });
    }
    let name = cell.name.clone();
    rig.plant.cells.push(cell);
    change(&rig, &[]);
    rig.station(0, 1).set(2);
    await_whole_chain(&rig, 0, &name);
}

/// Loses all three disks along with the nodes' marks, and returns the nodes' folders.
fn lose_all_disks(rig: &mut Rig) -> [PathBuf; 3] {
    rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
    let folders = [0, 1, 2].map(|node| rig.cluster.nodes[node].data.clone());
    folders.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    (0..3).for_each(|node| fs::write(marks(rig, node), "").unwrap());
    folders
}

fn assert_second_cell_waits(rig: &mut Rig) {
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    let name = &rig.plant.cells[1].name;
    rig.await_snapshot(0, |it| {
        let status = &it.cell(name).unwrap().status;
        assert!(!status.writable, "it has begun a second chain");
        status.incomplete_disks.len() == 3
    });
    assert_succeeds(qgate("accept-loss", &rig.plant_file()).args(["--cell", name]));
    rig.await_snapshot(0, |it| it.cell(name).unwrap().status.writable);
    rig.station(0, 1).set(2);
}

#[test]
fn empty_disks_are_a_loss_for_a_cell_that_init_has_seen_running() {
    let mut rig = two_cells();
    assert_succeeds(qgate("init", &rig.plant_file()));
    assert_succeeds(qgate("init", &rig.plant_file()));
    lose_all_disks(&mut rig);
    assert_second_cell_waits(&mut rig);
}

#[test]
fn a_cell_that_a_restore_left_out_waits_for_an_operator() {
    let mut rig = two_cells();
    let (first, kept) = (rig.plant.cells[0].name.clone(), rig.plant_file().with_file_name("kept"));
    rig.cluster.nodes[0].stop().unwrap();
    fs::rename(qgate_store::history_of(&rig.cluster.nodes[0].data, &first), &kept).unwrap();
    for folder in lose_all_disks(&mut rig) {
        fs::create_dir_all(folder.join("history")).unwrap();
        let history = qgate_store::history_of(&folder, &first);
        assert_succeeds(Command::new("cp").arg("-r").args([&kept, &history]));
    }
    assert_second_cell_waits(&mut rig);
}

/// Waits until `status` prints `words`.
fn await_advice(rig: &Rig, words: &str) {
    eventually(|| {
        let output = qgate("status", &rig.plant_file()).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        text.contains(words).then_some(()).ok_or(text)
    });
}

fn await_quorum_of_removed_cell(rig: &Rig, node: usize) {
    rig.await_snapshot(node, |it| it.removed_cells.first().is_some_and(|it| it.status.writable));
}

#[test]
fn a_loss_in_a_removed_cell_can_be_accepted_if_a_copy_is_left() {
    for lost in [2, 3] {
        let mut rig = two_cells();
        rig.station(0, 1).set(1);
        let cell = remove_second_cell(&mut rig);
        rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
        rig.cluster.nodes[..lost].iter().for_each(|node| fs::remove_dir_all(&node.data).unwrap());
        rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
        for node in 0..3 {
            rig.await_snapshot(node, |it| {
                it.chain(&cell.name).is_some_and(|it| it.status.incomplete_disks.len() == lost)
            });
        }
        let accept = || {
            let mut accept = qgate("accept-loss", &rig.plant_file());
            accept.args(["--cell", &cell.name]).output().unwrap()
        };
        if lost == 3 {
            assert!(!accept().status.success(), "it would begin a second chain");
            continue;
        }
        await_advice(&rig, &format!("removed cell {}", cell.name));
        assert!(accept().status.success());
        await_quorum_of_removed_cell(&rig, 0);
    }
}

#[test]
fn a_retired_node_of_a_removed_cell_can_be_declared_lost() {
    let mut rig = Rig::prepare_for("--cells 2 --controllers 1");
    let retired = add_node(&mut rig.plant, 0);
    rig.plant.cells[1].nodes[2].clone_from(&retired);
    rig.save();
    fs::remove_dir_all(&rig.plant.keys).unwrap();
    assert_succeeds(qgate("init", &rig.plant_file()));
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    let mut run = qgate("run", &rig.plant_file());
    run.args(["--node", &retired, "--data"]).arg(rig.plant_file().with_file_name("retired"));
    let running = Running(run.stderr(Stdio::null()).spawn().unwrap());
    let name = rig.plant.cells[1].name.clone();
    let member = rig.plant.nodes.iter().position(|it| it.name == rig.plant.cells[1].nodes[0]);
    let member = member.unwrap();
    rig.await_snapshot(member, |it| it.cell(&name).is_some_and(|it| it.status.writable));
    rig.station(member, 1).set(1);
    drop(running);
    rig.plant.nodes.pop();
    remove_second_cell(&mut rig);

    // The second new disk comes after a declaration, which it doesn't know of.
    for _ in 0..2 {
        rig.cluster.nodes[member].kill();
        fs::remove_dir_all(&rig.cluster.nodes[member].data).unwrap();
        rig.cluster.nodes[member].start().unwrap();
        await_advice(&rig, &format!("{name} waits for {retired}"));
        eventually(|| {
            let mut declare = qgate("declare-lost", &rig.plant_file());
            let output = declare.args(["--node", &retired, "--accept-loss"]).output().unwrap();
            output.status.success().then_some(()).ok_or(format!("{output:?}"))
        });
        await_quorum_of_removed_cell(&rig, member);
    }
}

/// Waits until the first node's copy ends with three `event`s, as far as releases go.
fn await_last_word(rig: &Rig, cell: &str, event: &str) {
    eventually(|| {
        let mut log = qgate("log", &rig.cluster.nodes[0].data);
        let lines = assert_succeeds(log.args(["--cell", cell, "--events", "--format", "jsonl"]));
        let words = lines.split('"').filter(|word| ["released", "resumed"].contains(word));
        let is_last = words.rev().take_while(|word| *word == event).count() == 3;
        is_last.then_some(()).ok_or(lines)
    });
}

#[test]
fn a_release_ends_in_the_chain_while_its_cell_is_removed() {
    let mut rig = two_cells();
    let name = rig.plant.cells[1].name.clone();
    assert_succeeds(qgate("release", &rig.plant_file()).args(["--cell", &name]));
    await_last_word(&rig, &name, "released");
    let cell = remove_second_cell(&mut rig);
    await_last_word(&rig, &name, "resumed");
    rig.cluster.nodes[0].stop().unwrap();
    rig.cluster.nodes[0].start().unwrap();
    await_quorum_of_removed_cell(&rig, 0);
    await_last_word(&rig, &name, "resumed");

    // Its controllers may still be cabled to the stations' switch.
    rig.plant.cells.push(cell);
    change(&rig, &[]);
    await_last_word(&rig, &name, "released");
    rig.await_snapshot(0, |it| it.cell(&name).is_some_and(|it| it.released));

    // No node may take that for a release whose end it has missed.
    rig.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    for node in &mut rig.cluster.nodes[1..] {
        std::fs::remove_dir_all(&node.data).unwrap();
        node.start().unwrap();
    }
    rig.await_snapshot(1, |it| it.cell(&name).is_some_and(|it| it.released));
}

#[test]
fn a_node_that_missed_a_return_and_the_end_of_its_release_passes_no_release_on() {
    let mut rig = two_cells();
    let name = rig.plant.cells[1].name.clone();
    let release = |rig: &Rig, options: &[&str]| {
        qgate("release", &rig.plant_file()).args(["--cell", &name]).args(options).output().unwrap()
    };
    let await_guarded = |rig: &Rig, node| {
        rig.await_snapshot(node, |it| {
            it.cell(&name).is_some_and(|it| it.status.phase == Phase::Active && it.status.writable)
        })
    };
    assert!(release(&rig, &[]).status.success());
    let cell = remove_second_cell(&mut rig);
    let file = rig.cluster.nodes[2].data.join("released");
    let await_dormant = |wanted| {
        eventually(|| {
            let text = std::fs::read_to_string(&file).unwrap();
            (text.contains("removed") == wanted).then_some(()).ok_or(text)
        })
    };
    await_dormant(true);
    rig.cluster.nodes[2].kill();
    rig.plant.cells.push(cell);
    rig.save();
    assert_succeeds(&mut qgate("init", &rig.plant_file()));
    rig.signal_reload();
    (0..2).for_each(|node| await_guarded(&rig, node));
    eventually(|| {
        let said = String::from_utf8(release(&rig, &["--undo"]).stdout).unwrap();
        (said.matches("guards").count() == 2).then_some(()).ok_or(said)
    });
    rig.cluster.nodes[2].start().unwrap();
    await_dormant(false);

    rig.cluster.nodes[0].kill();
    rig.cluster.nodes[0].lose_memo().unwrap();
    rig.cluster.nodes[0].start().unwrap();
    await_guarded(&rig, 0);
    rig.station(0, 1).set(1);
}

#[test]
fn a_node_with_an_old_bundle_writes_to_no_device_that_both_its_peers_have_given_up() {
    for removes_cell in [true, false] {
        let mut rig = match removes_cell {
            true => two_cells(),
            false => Rig::start(),
        };
        let (first, old) = (rig.plant.clone(), rig.plant_file().with_file_name("old bundles"));
        assert_succeeds(qgate("bundle", &rig.plant_file()).arg("--to").arg(&old));
        let (cell, node) = (first.cells.last().unwrap(), &first.nodes[0].name);
        if removes_cell {
            rig.plant.cells.pop();
        } else {
            rig.plant.cells[0].controllers.pop();
        }
        change(&rig, &[]);
        rig.cluster.nodes[0].kill();
        let mut run = qgate("run", &old.join(node).join("plant.toml"));
        run.args(["--node", node, "--data"]).arg(old.join("new disk"));
        let _running = Running(run.stderr(Stdio::null()).spawn().unwrap());

        // Its peers take turns to stop, until one of them hands it the lead.
        let mut peers = [1, 2].into_iter().cycle();
        let status = |rig: &Rig| {
            let is_up = |it: &CellSnapshot| it.status.phase == Phase::Active && it.status.writable;
            (0..3)
                .for_each(|n| rig.await_snapshot(n, |it| it.chain(&cell.name).is_some_and(is_up)));
            let report = Client::new(&first).unwrap().report(node).unwrap();
            report.snapshot.cell(&cell.name).unwrap().status.clone()
        };
        eventually(|| {
            if status(&rig).leader.as_ref() == Some(node) {
                return Ok(());
            }
            let peer = &mut rig.cluster.nodes[peers.next().unwrap()];
            peer.stop().and_then(|()| peer.start()).unwrap();
            Err("it doesn't lead".into())
        });
        let mut station = Station::connect(rig.address(0, cell.controllers.last().unwrap().port));
        station.send(&write(9));
        rig.await_snapshot(0, |it| {
            let counters = it.cell(&cell.name).unwrap().status.counters;
            counters.forwarded + counters.dropped.iter().sum::<u64>() > 0
        });
        assert_eq!(rig.devices[1].values(), [0; 0]);
        rig.station(0, 0).set(1);
    }
}

#[test]
fn a_cell_that_leaves_with_its_nodes_is_never_taken_for_retired() {
    let mut rig = Rig::prepare_for("--cells 2 --controllers 1");
    rig.plant.cells[1].nodes = [0, 1, 2].map(|place| add_node(&mut rig.plant, place));
    fs::remove_dir_all(&rig.plant.keys).unwrap();
    let (nodes, name) = (rig.plant.nodes.clone(), rig.plant.cells[1].name.clone());
    let is_retired_by = |rig: &Rig| {
        rig.save();
        assert_succeeds(qgate("init", &rig.plant_file()));
        let bundles = rig.plant_file().with_file_name("bundles");
        assert_succeeds(qgate("bundle", &rig.plant_file()).arg("--to").arg(bundles));
        Roster::load(&rig.plant.keys).unwrap().unwrap().retired_at(&name).is_some()
    };
    assert!(!is_retired_by(&rig));
    let whole = rig.plant.clone();
    rig.plant.cells.pop();
    rig.plant.nodes.truncate(3);
    assert!(!is_retired_by(&rig) && !is_retired_by(&rig));

    // Only an operator can say that it was a mere draft.
    let search = |rig: &Rig| {
        let output = qgate("log", Path::new("--plant")).arg(rig.plant_file()).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(search(&rig).contains("--forget"));
    assert_succeeds(qgate("init", &rig.plant_file()).args(["--forget", &name]));
    assert!(!search(&rig).contains(&name));

    let without = std::mem::replace(&mut rig.plant, whole);
    assert!(!is_retired_by(&rig));
    let note_run = |roster: &mut Roster| {
        roster.note_run(&name);
        Ok(())
    };
    Roster::update(&rig.plant, note_run).unwrap();
    rig.plant = without;
    assert!(!is_retired_by(&rig) && !is_retired_by(&rig));

    // Now its nodes get a file without it.
    rig.plant.nodes = nodes;
    assert!(!is_retired_by(&rig));
    rig.plant.nodes.truncate(3);
    assert!(is_retired_by(&rig) && is_retired_by(&rig));
}

#[test]
fn a_removed_cell_does_not_come_back_in_other_letters() {
    let mut rig = two_cells();
    let cell = remove_second_cell(&mut rig);
    rig.plant.cells.push(Cell { name: cell.name.to_uppercase(), ..cell });
    rig.save();
    assert_refused(qgate("init", &rig.plant_file()), "only in case");
    rig.signal_reload();
    (0..3).for_each(|node| rig.await_snapshot(node, |it| it.reload_error.is_some()));
}

/// The second cell left the file after `init` had seen it, and before any node had.
fn with_a_draft() -> (Rig, String) {
    let mut rig = Rig::prepare_for("--cells 2 --controllers 1");
    let draft = rig.plant.cells.pop().unwrap().name;
    rig.save();
    assert_succeeds(qgate("init", &rig.plant_file()));
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    (0..3).for_each(|node| await_first_cell(&rig, node));
    (rig, draft)
}

fn await_first_cell(rig: &Rig, node: usize) {
    let is_up = |it: &CellSnapshot| it.status.phase == Phase::Active && it.status.writable;
    rig.await_snapshot(node, |it| it.cells.first().is_some_and(is_up));
}

#[test]
fn a_stop_does_not_wait_for_a_cell_that_was_only_in_a_draft() {
    let (mut rig, _) = with_a_draft();
    rig.cluster.nodes[0].stop().unwrap();
    let said = fs::read_to_string(&rig.cluster.nodes[0].log).unwrap();
    assert!(said.contains("stopped") && !said.contains("without a full handover"), "{said}");
}

#[test]
fn a_damaged_log_is_no_sign_that_a_draft_has_run() {
    let (mut rig, draft) = with_a_draft();
    rig.cluster.nodes[0].stop().unwrap();
    let checkpoint = rig.cluster.nodes[0].data.join("log/checkpoint");
    fs::write(&checkpoint, vec![1; fs::read(&checkpoint).unwrap().len()]).unwrap();
    rig.cluster.nodes[0].start().unwrap();
    rig.await_snapshot(0, |it| it.chain(&draft).is_some_and(|it| it.status.term > 0));
    assert_succeeds(qgate("init", &rig.plant_file()));
    assert!(!Roster::load(&rig.plant.keys).unwrap().unwrap().has_run(&draft));
}
