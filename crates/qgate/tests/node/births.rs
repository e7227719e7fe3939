//! A cell begins a chain by itself only on evidence that it has had none.

use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use qgate_admin::CellSnapshot;
use qgate_cell::Phase;
use qgate_config::Cell;

use crate::one_chain::{add_node, assert_succeeds, qgate};
use crate::rig::{DEADLINE, Rig, Running, eventually};

/// The nodes that [`add_spares`] lists.
const SPARES: [usize; 3] = [3, 4, 5];

fn data(rig: &Rig, node: usize) -> PathBuf {
    let spare = || rig.plant_file().with_file_name(&rig.plant.nodes[node].name);
    rig.cluster.nodes.get(node).map_or_else(spare, |first| first.data.clone())
}

pub(crate) fn marks(rig: &Rig, node: usize) -> PathBuf {
    rig.plant.keys.join(format!("{}.ran", rig.plant.nodes[node].name))
}

fn start(rig: &Rig, node: usize) -> Running {
    let mut run = qgate("run", &rig.plant_file());
    run.args(["--node", &rig.plant.nodes[node].name, "--data"]).arg(data(rig, node));
    Running(run.stderr(Stdio::null()).spawn().unwrap())
}

fn init(rig: &Rig, options: &[&str]) {
    rig.save();
    assert_succeeds(qgate("init", &rig.plant_file()).args(options));
}

fn add_spares(rig: &mut Rig) -> [String; 3] {
    [0, 1, 2].map(|place| add_node(&mut rig.plant, place))
}

/// The plant's last cell, which is the one under test.
fn cell(rig: &Rig) -> &str {
    &rig.plant.cells.last().unwrap().name
}

fn await_cell(rig: &Rig, node: usize, wanted: impl Fn(&CellSnapshot) -> bool) {
    rig.await_snapshot(node, |it| it.cell(cell(rig)).is_some_and(&wanted));
}

#[track_caller]
fn assert_waits(rig: &Rig, nodes: [usize; 3]) {
    for node in nodes {
        await_cell(rig, node, |it| {
            assert_eq!(it.status.len, 0, "it has begun a second chain");
            it.status.incomplete_disks.len() == 3
        });
    }
}

/// Runs the cell on the first three nodes, and kills them as soon as it has taken a write.
fn run_once(rig: &Rig) {
    let _running = [0, 1, 2].map(|node| start(rig, node));
    await_cell(rig, 0, |it| it.status.writable);
    rig.station(0, 1).set(1);
}

fn lose_disks(rig: &Rig) {
    (0..3).for_each(|node| fs::remove_dir_all(data(rig, node)).unwrap());
}

fn await_event(rig: &Rig, node: usize, words: &str) {
    eventually(|| {
        let mut log = qgate("log", &data(rig, node));
        let lines = assert_succeeds(log.args(["--cell", cell(rig), "--events"]));
        lines.contains(words).then_some(()).ok_or(lines)
    });
}

fn accept_loss(rig: &Rig, node: usize) {
    assert_succeeds(qgate("accept-loss", &rig.plant_file()).args(["--cell", cell(rig)]));
    await_cell(rig, node, |it| it.status.writable);
    await_event(rig, node, "accepted");
}

#[test]
fn one_mark_keeps_three_empty_disks_from_beginning_again() {
    let rig = Rig::prepare();
    run_once(&rig);
    lose_disks(&rig);
    let marked = Vec::from_iter((0..3).map(|node| marks(&rig, node)).filter(|it| it.exists()));
    marked.iter().skip(1).for_each(|file| fs::remove_file(file).unwrap());
    let _running = [0, 1, 2].map(|node| start(&rig, node));
    assert_waits(&rig, [0, 1, 2]);
    accept_loss(&rig, 0);
}

#[test]
fn accepting_a_loss_waits_for_a_node_that_is_just_starting() {
    let rig = Rig::prepare();
    run_once(&rig);
    lose_disks(&rig);
    let _running = [0, 1].map(|node| start(&rig, node));
    await_cell(&rig, 0, |it| it.status.incomplete_disks.len() == 2);
    let mut accept = qgate("accept-loss", &rig.plant_file());
    let accept = accept.arg("--all").stdout(Stdio::piped()).spawn().unwrap();
    thread::sleep(Duration::from_millis(200));
    let _third = start(&rig, 2);
    assert!(accept.wait_with_output().unwrap().status.success());
    await_cell(&rig, 0, |it| it.status.writable);
}

#[test]
fn accepting_a_loss_does_not_take_silence_for_a_cell_that_is_not_waiting() {
    let mut rig = Rig::prepare();
    run_once(&rig);
    lose_disks(&rig);
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    assert_waits(&rig, [0, 1, 2]);
    rig.cluster.nodes.iter().for_each(|node| node.pause());
    let accept = || qgate("accept-loss", &rig.plant_file());
    let (mut one, mut all) = (accept(), accept());
    let commands = [one.args(["--cell", cell(&rig)]), all.arg("--all")];
    for command in commands.map(|it| it.stderr(Stdio::piped()).spawn().unwrap()) {
        let output = command.wait_with_output().unwrap();
        let names_silence = String::from_utf8_lossy(&output.stderr).contains("doesn't answer");
        assert!(names_silence && !output.status.success(), "{output:?}");
    }
}

#[test]
fn a_cell_whose_marks_cannot_be_written_begins_once_on_an_administrators_word() {
    let rig = Rig::prepare();
    (0..3).for_each(|node| fs::create_dir(marks(&rig, node)).unwrap());
    let start_and_consent = || {
        let running = [0, 1, 2].map(|node| start(&rig, node));
        assert_waits(&rig, [0, 1, 2]);
        qgate("status", &rig.plant_file()).output().unwrap();
        running
    };
    let running = start_and_consent();
    await_cell(&rig, 0, |it| it.status.writable);
    rig.station(0, 1).set(1);
    drop(running);
    lose_disks(&rig);
    let _running = start_and_consent();
    assert_waits(&rig, [0, 1, 2]);
}

#[test]
fn no_chain_begins_before_its_mark_is_on_disk() {
    let mut rig = Rig::prepare();
    for node in 0..3 {
        rig.cluster.nodes[node].start().unwrap();
        await_cell(&rig, node, |_| true);
        // Opening a pipe hangs, as a disk might.
        assert_succeeds(Command::new("mkfifo").arg(marks(&rig, node)));
        rig.cluster.nodes[node].pause();
    }
    rig.cluster.nodes.iter().for_each(|node| node.resume());
    (0..3).for_each(|node| await_cell(&rig, node, |it| it.status.phase == Phase::Active));
    thread::sleep(DEADLINE);
    (0..3).for_each(|node| await_cell(&rig, node, |it| it.status.term == 0));

    // Each node is waiting at its pipe, and nothing else holds the chain back.
    for node in 0..3 {
        let pipe = marks(&rig, node).with_extension("pipe");
        fs::rename(marks(&rig, node), &pipe).unwrap();
        let mut open = Command::new("timeout");
        assert_succeeds(open.args(["30", "tee"]).arg(pipe).stdin(Stdio::null()));
    }
    await_cell(&rig, 0, |it| it.status.writable);
}

#[test]
fn a_roster_of_an_older_release_is_no_evidence_that_a_cell_is_new() {
    let mut rig = Rig::prepare();
    let roster = rig.plant.keys.join("roster");
    let text = fs::read_to_string(&roster).unwrap();
    let released = text.replace(&format!("[new]\n{} = []\n", cell(&rig)), "");
    fs::write(roster, released).unwrap();
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    assert_waits(&rig, [0, 1, 2]);
    let status = qgate("status", &rig.plant_file()).output().unwrap();
    let status = String::from_utf8(status.stdout).unwrap();
    assert!(status.contains("--forget"), "{status}");

    init(&rig, &["--forget", cell(&rig)]);
    rig.signal_reload();
    await_cell(&rig, 0, |it| it.status.writable);
}

/// Gives the cell to the spares, while no node is running.
fn forget(has_run: bool) -> Rig {
    let mut rig = Rig::prepare();
    let spares = add_spares(&mut rig);
    init(&rig, &[]);
    if has_run {
        run_once(&rig);
    }
    rig.plant.cells[0].nodes = spares;
    init(&rig, &["--forget", cell(&rig)]);
    rig
}

/// The same by way of a key folder that has never heard of the cell.
fn restore_keys(has_run: bool) -> Rig {
    let mut rig = Rig::prepare();
    let spares = add_spares(&mut rig);
    let controllers = Vec::from_iter(rig.plant.cells[0].controllers.pop());
    fs::remove_dir_all(&rig.plant.keys).unwrap();
    init(&rig, &[]);
    let roster = rig.plant.keys.join("roster");
    let backup = fs::read(&roster).unwrap();
    rig.plant.cells.push(Cell { name: "other".into(), controllers, ..rig.plant.cells[0].clone() });
    if has_run {
        init(&rig, &[]);
        run_once(&rig);
    }
    fs::write(roster, backup).unwrap();
    rig.plant.cells[1].nodes = spares;
    init(&rig, &[]);
    rig
}

fn start_waiting_spares(rig: &Rig) -> [Running; 3] {
    let spares = SPARES.map(|node| start(rig, node));
    assert_waits(rig, SPARES);
    spares
}

fn assert_goes_back_to_its_chain(rig: &Rig) {
    let _spares = start_waiting_spares(rig);
    let status = qgate("status", &rig.plant_file()).output().unwrap();
    let status = String::from_utf8(status.stdout).unwrap();
    assert!(status.contains("may have run on other nodes"), "{status}");

    let _first = [0, 1, 2].map(|node| start(rig, node));
    SPARES.into_iter().for_each(|node| rig.await_snapshot(node, |it| it.cells.is_empty()));
    await_cell(rig, 0, |it| it.status.writable);
    init(rig, &[]);
    assert_succeeds(qgate("move", &rig.plant_file()).args(["--cell", cell(rig)]));
    rig.station(3, 1).set(2);
    eventually(|| {
        let mut log = qgate("log", &data(rig, 3));
        let lines = assert_succeeds(log.args(["--cell", cell(rig), "--format", "jsonl"]));
        (lines.lines().count() == 2).then_some(()).ok_or(lines)
    });
}

#[test]
fn a_cell_that_was_wrongly_forgotten_goes_back_to_its_chain() {
    assert_goes_back_to_its_chain(&forget(true));
}

#[test]
fn a_cell_that_an_old_key_folder_lacks_goes_back_to_its_chain() {
    assert_goes_back_to_its_chain(&restore_keys(true));
}

#[test]
fn a_cell_in_doubt_begins_once_an_awaited_node_knows_no_chain() {
    for (rig, is_forgotten) in [(forget(false), true), (restore_keys(false), false)] {
        let _running = (start_waiting_spares(&rig), start(&rig, 1));
        await_cell(&rig, 3, |it| it.status.writable);
        if is_forgotten {
            await_event(&rig, 3, "--forget");
        }
    }
}

#[test]
fn forgetting_a_cell_again_settles_no_doubt_but_accepting_a_loss_does() {
    let rig = forget(true);
    init(&rig, &["--forget", cell(&rig)]);
    let _spares = start_waiting_spares(&rig);
    accept_loss(&rig, 3);
}

/// The spares have begun the cell again, on an operator's word that its first nodes are gone.
fn give_up_first_nodes(rig: &Rig) -> [Running; 3] {
    let spares = start_waiting_spares(rig);
    accept_loss(rig, 3);
    spares
}

#[test]
fn nodes_whose_chain_was_given_up_do_not_take_it_up_again() {
    let rig = forget(true);
    let _spares = give_up_first_nodes(&rig);
    let _first = [0, 1, 2].map(|node| start(&rig, node));
    for node in 0..3 {
        rig.await_snapshot(node, |it| {
            assert!(it.cells.is_empty(), "it guards the cell beside the new nodes");
            true
        });
    }
}

#[test]
fn nodes_whose_chain_was_given_up_stop_waiting_once_they_reach_the_new_ones() {
    let rig = forget(true);
    drop(give_up_first_nodes(&rig));
    let _first = [0, 1, 2].map(|node| start(&rig, node));
    rig.await_snapshot(0, |it| it.move_error.is_some());
    let _spares = SPARES.map(|node| start(&rig, node));
    for node in 0..3 {
        rig.await_snapshot(node, |it| {
            assert!(it.cells.is_empty(), "it guards the cell beside the new nodes");
            it.move_error.is_none()
        });
    }
}

#[test]
fn nodes_that_an_old_key_folder_did_not_know_of_do_not_take_up_a_chain_that_was_given_up() {
    let rig = restore_keys(true);
    let _spares = give_up_first_nodes(&rig);
    let _first = [0, 1, 2].map(|node| start(&rig, node));
    rig.await_snapshot(0, |it| {
        assert!(it.cell(cell(&rig)).is_none(), "it guards the cell beside the new nodes");
        true
    });
}

#[test]
fn nodes_whose_chain_was_given_up_do_not_take_it_up_out_of_reach_of_the_new_ones() {
    let rig = forget(true);
    drop(give_up_first_nodes(&rig));
    let _first = [0, 1, 2].map(|node| start(&rig, node));
    rig.await_snapshot(0, |it| {
        assert!(it.cells.iter().all(|it| !it.status.writable), "it has taken up its chain again");
        it.cells.is_empty()
    });
}

#[test]
fn a_wrongly_forgotten_cell_goes_on_once_a_new_node_has_spoken_or_the_file_names_its_old_ones() {
    for starts_a_spare in [true, false] {
        let mut rig = forget(true);
        let first = [0, 1, 2].map(|node| start(&rig, node));
        rig.await_snapshot(0, |it| it.move_error.iter().any(|it| it.contains("anew on other")));
        let _running = if starts_a_spare {
            (first, Some(start(&rig, 3)))
        } else {
            rig.plant.cells[0].nodes = [0, 1, 2].map(|node| rig.plant.nodes[node].name.clone());
            init(&rig, &[]);
            drop(first);
            ([0, 1, 2].map(|node| start(&rig, node)), None)
        };
        await_cell(&rig, 0, |it| it.status.writable);
    }
}

/// Moves the cell off its first two nodes. Those then come back from older copies of their whole
/// machines, and the third with an empty disk, all with the roster from before the move.
fn assert_old_nodes_learn_of_a_move(keeps_marks: bool) {
    let mut rig = Rig::prepare();
    run_once(&rig);
    let copy = |node| data(&rig, node).with_extension("copy");
    let copies = [0, 1].map(copy);
    for (node, copy) in copies.iter().enumerate() {
        assert_succeeds(Command::new("cp").arg("-a").args([&data(&rig, node), copy]));
    }
    let [first, second, _] = add_spares(&mut rig);
    rig.plant.cells[0].nodes[..2].clone_from_slice(&[first, second]);
    init(&rig, &[]);
    let roster = rig.plant.keys.join("roster");
    let backup = fs::read(&roster).unwrap();
    let (old, new) =
        ([0, 1, 2].map(|node| start(&rig, node)), [3, 4].map(|node| start(&rig, node)));
    (0..5).for_each(|node| rig.await_snapshot(node, |it| !it.plant_digest.is_empty()));
    assert_succeeds(qgate("move", &rig.plant_file()).args(["--cell", cell(&rig)]));

    drop(old);
    // The new nodes can say where the cell is only while they run.
    let _new = Some(new).filter(|_| !keeps_marks);
    lose_disks(&rig);
    fs::write(roster, backup).unwrap();
    (0..3 - usize::from(keeps_marks)).for_each(|node| fs::remove_file(marks(&rig, node)).unwrap());
    (0..2).for_each(|node| fs::rename(&copies[node], data(&rig, node)).unwrap());
    // The new nodes may be adding files there, which would fail a removal.
    let memos = rig.plant_file().with_file_name("memos of edits");
    fs::rename(&memos, memos.with_extension("lost")).unwrap();
    let _old = [0, 1, 2].map(|node| start(&rig, node));
    let is_new_peer = |name: &String| *name == rig.plant.nodes[3].name;
    rig.await_snapshot(2, |it| {
        assert!(it.peers.iter().any(|peer| is_new_peer(&peer.name)), "it began as an old member");
        true
    });
    for node in 0..2 {
        rig.await_snapshot(node, |it| it.cell(cell(&rig)).is_none_or(|it| !it.status.writable));
    }
}

#[test]
fn a_node_remembers_a_move_without_its_data_folder() {
    assert_old_nodes_learn_of_a_move(true);
}

#[test]
fn a_node_that_is_installed_afresh_asks_the_new_nodes_of_its_cell() {
    assert_old_nodes_learn_of_a_move(false);
}
