//! No edit of the plant file starts a second chain, or mixes two sets of nodes.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use qgate_config::keys::{self, Roster};
use qgate_config::{Cell, Node, Plant};

use crate::births::marks;
use crate::rig::{QGATE, Rig, Running, await_snapshot, eventually};

#[test]
fn new_node_names_get_no_keys() {
    let rig = Rig::start();
    for renamed in [1, 3] {
        let mut plant = rig.plant.clone();
        for (node, member) in plant.nodes.iter_mut().zip(&mut plant.cells[0].nodes).take(renamed) {
            node.name.push_str("-new");
            member.push_str("-new");
        }
        let file = write(&rig, &plant);
        assert_refused(qgate("init", &file), "has its chain on");
        assert_refused(qgate("verify", &file).arg(&rig.cluster.nodes[0].data), "has its chain on");
        without_roster(&plant, || assert_refused(qgate("init", &file), "adds nodes"));
    }
}

#[test]
fn new_nodes_beside_the_old_leave_the_cell_where_it_is() {
    let mut rig = Rig::start();
    let (old, mut plant) = (rig.plant.clone(), rig.plant.clone());
    for (place, node) in old.nodes.iter().enumerate() {
        let name = format!("{}-new", node.name);
        plant.cells[0].nodes[place].clone_from(&name);
        plant.nodes.push(Node { name, ..moved(node) });
    }
    let file = write(&rig, &plant);
    without_roster(&plant, || assert_refused(qgate("init", &file), "adds nodes"));
    let output = qgate("init", &file).output().unwrap();
    assert!(output.status.success() && says(&output, "qgate move"));

    let start = |node: &Node| run(&file, &node.name, &file.with_file_name(&node.name));
    without_roster(&plant, || assert_refused(start(&plant.nodes[3]), "roster is missing"));
    let spawn = |node| Running(start(node).stderr(Stdio::null()).spawn().unwrap());
    let _running: Vec<_> = plant.nodes[3..].iter().map(spawn).collect();
    for node in 3..6 {
        await_snapshot(&plant, node, |it| it.cells.is_empty() && !it.plant_digest.is_empty());
    }
    let status = assert_succeeds(qgate("status", &file));
    assert!(status.contains("runs on other nodes") && !status.contains("refused"), "{status}");

    // An old node keeps the cell too, through a restart on the new file.
    rig.plant = plant;
    rig.save();
    rig.cluster.nodes[0].kill();
    rig.cluster.nodes[0].start().unwrap();
    rig.await_snapshot(0, |it| it.cells.first().is_some_and(|cell| cell.status.writable));
    rig.station(0, 0).set(7);
    assert_eq!(rig.devices[0].values(), [7]);
}

#[test]
fn a_restart_refuses_one_changed_name_whatever_the_folders_remember() {
    let mut rig = Rig::start();
    rig.station(0, 0).set(1);
    let (data, cell) = (rig.cluster.nodes[0].data.clone(), rig.plant.cells[0].name.clone());
    eventually(|| {
        let history = qgate_history::Snapshot::open(&qgate_store::history_of(&data, &cell));
        let signers = history.unwrap().newest_heads().len();
        if signers == 3 { Ok(()) } else { Err(format!("{signers} nodes have signed")) }
    });
    rig.cluster.nodes[0].stop().unwrap();

    let mut plant = rig.plant.clone();
    (plant.nodes[2].name, plant.cells[0].nodes[2]) = ("other".into(), "other".into());
    qgate_config::keys::init(&plant).unwrap();
    let file = write(&rig, &plant);
    let restart = || run(&file, &plant.nodes[0].name, &data);
    fs::remove_file(plant.keys.join("roster")).unwrap();
    assert_refused(restart(), "has its chain on");
    fs::remove_file(data.join("roster")).unwrap();
    assert_refused(restart(), "has its chain on");
    fs::remove_file(marks(&rig, 0)).unwrap();
    assert_refused(restart(), "has signed the chain");
}

#[test]
fn a_device_changes_cells_only_after_its_old_cell_has_let_go() {
    let mut rig = Rig::start();
    let mut renamed = rig.plant.clone();
    renamed.cells[0].name = "renamed".into();
    let file = write(&rig, &renamed);
    assert_refused(qgate("init", &file), "two chains");
    let forget = ["--forget", &rig.plant.cells[0].name];
    assert_refused(qgate("init", &file).args(forget), "can't be forgotten");
    without_roster(&renamed, || assert_refused(qgate("init", &file), "takes from it"));

    let mut removed = rig.plant.clone();
    let controller = removed.cells[0].controllers.pop().unwrap();
    let mut passed_on = removed.clone();
    passed_on.cells.extend(renamed.cells);
    passed_on.cells[1].controllers = vec![controller];
    let mut reload = |plant: &Plant, wanted: &dyn Fn(&qgate_admin::Snapshot) -> bool| {
        rig.plant = plant.clone();
        rig.save();
        rig.signal_reload();
        (0..3).for_each(|node| rig.await_snapshot(node, wanted));
    };
    let init = |plant: &Plant| {
        fs::write(&file, plant.to_toml()).unwrap();
        qgate("init", &file)
    };
    reload(&passed_on, &|it| {
        it.reload_error.as_ref().is_some_and(|why| why.contains("two chains"))
    });
    assert!(init(&removed).output().unwrap().status.success());
    assert_refused(init(&passed_on), "still guards");
    reload(&removed, &|it| it.cells[0].controllers.len() == 1);
    assert!(init(&passed_on).output().unwrap().status.success());
    reload(&passed_on, &|it| it.cells.len() == 2);
}

#[test]
fn a_cell_is_not_forgotten_while_its_nodes_are_paused() {
    let rig = Rig::start();
    let mut renamed = rig.plant.clone();
    renamed.cells[0].name = "renamed".into();
    rig.cluster.nodes.iter().for_each(|node| node.pause());
    let mut init = qgate("init", &write(&rig, &renamed));
    assert_refused(init.args(["--forget", &rig.plant.cells[0].name]), "resume it or stop it");
}

#[test]
fn a_cell_is_not_forgotten_while_nodes_that_have_left_the_file_run() {
    let rig = Rig::start();
    let mut plant = rig.plant.clone();
    plant.cells[0].nodes = [0, 1, 2].map(|place| add_node(&mut plant, place));
    plant.nodes.drain(..3);
    let mut init = qgate("init", &write(&rig, &plant));
    assert_refused(init.args(["--forget", &plant.cells[0].name]), "but it still runs");
}

#[test]
fn an_address_that_two_cells_list_can_be_taken_out_of_one() {
    let mut rig = Rig::prepare_for("--cells 2 --controllers 2");
    rig.plant.cells[1].controllers[1].address = rig.plant.cells[0].controllers[0].address.clone();
    rig.save();
    fs::remove_dir_all(&rig.plant.keys).unwrap();
    // This is the key folder that versions before 0.7.0 made for such a file.
    keys::init(&rig.plant).unwrap();
    Roster::update(&rig.plant, |it| it.admit(&mut rig.plant.clone(), None).map(drop)).unwrap();
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    (0..3).for_each(|node| rig.await_snapshot(node, |it| it.cells.len() == 2));
    assert_refused(qgate("apply", &rig.plant_file()).args(["--reason", "both"]), "both list");
    assert_refused(qgate("init", &rig.plant_file()).arg("--check"), "both list");
    rig.plant.cells[1].controllers.pop();
    change(&rig, &[]);
}

#[test]
fn a_name_starts_on_a_new_machine_only_once_the_old_one_has_stopped() {
    let mut rig = Rig::start();
    let mut plant = rig.plant.clone();
    plant.nodes = plant.nodes.iter().map(moved).collect();
    let file = write(&rig, &plant);
    assert!(qgate("init", &file).output().unwrap().status.success());
    let start = || run(&file, &plant.nodes[0].name, &file.with_file_name("new machine"));
    assert_refused(start(), "still runs at");
    rig.cluster.nodes[0].pause();
    assert_refused(start(), "still runs at");

    rig.cluster.nodes[0].kill();
    let _running = Running(start().stderr(Stdio::null()).spawn().unwrap());
    await_snapshot(&plant, 0, |it| it.cells.len() == 1);
}

#[test]
fn a_device_stays_with_a_cell_whose_nodes_cannot_be_asked() {
    let mut rig = Rig::start();
    let (removed, passed_on) = pass_on_a_device(&rig.plant);
    assert_succeeds(qgate("init", &write(&rig, &removed)));
    let file = write(&rig, &passed_on);
    assert_succeeds(Command::new(QGATE).args(["key", "replace-read"]).arg(&file));
    assert_refused(qgate("init", &file), "can't be asked (it doesn't accept our token");
    rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
    assert_refused(qgate("init", &file), "can't be asked (it is stopped");
}

#[test]
fn the_former_address_of_a_controller_can_go_to_another_cell() {
    let mut rig = Rig::start();
    let (_, mut passed_on) = pass_on_a_device(&rig.plant);
    let controller = &mut rig.plant.cells[0].controllers[1];
    (controller.address.port, controller.port) = (controller.address.port + 7, controller.port + 7);
    passed_on.cells[0] = rig.plant.cells[0].clone();
    change(&rig, &[]);
    assert_succeeds(qgate("init", &write(&rig, &passed_on)));
}

#[test]
fn a_cell_that_awaits_its_move_keeps_its_ports() {
    let mut rig = Rig::start();
    let mut newcomer = rig.plant.cells[0].clone();
    newcomer.name = "newcomer".into();
    newcomer.controllers.iter_mut().for_each(|controller| controller.address.port += 7);
    let elsewhere = [0, 1, 2].map(|place| add_node(&mut rig.plant, place));
    rig.plant.cells[0].nodes = elsewhere;
    assert_succeeds(qgate("init", &write(&rig, &rig.plant)));
    rig.plant.cells.push(newcomer);
    rig.save();
    assert_refused(qgate("init", &rig.plant_file()), "keeps its ports");

    rig.signal_reload();
    for node in 0..3 {
        rig.await_snapshot(node, |it| it.reload_error.is_some());
        rig.station(node, 0).set(node as u16);
    }
    assert_eq!(rig.devices[0].values(), [0, 1, 2]);
}

#[test]
fn nodes_follow_a_cell_that_is_forgotten_and_planned_anew() {
    let mut rig = Rig::start();
    let (removed, mut planned) = pass_on_a_device(&rig.plant);
    let absent = add_node(&mut planned, 0);
    let third = std::mem::replace(&mut planned.cells[1].nodes[2], absent);
    let without = Plant { cells: removed.cells.clone(), ..planned.clone() };
    for plant in [removed, planned.clone(), without] {
        rig.plant = plant;
        change(&rig, &[]);
    }
    planned.cells[1].nodes[2] = third;
    rig.plant = planned;
    change(&rig, &["--forget", "other"]);
    (0..3).for_each(|node| {
        rig.await_snapshot(node, |it| it.cell("other").is_some_and(|it| it.status.writable))
    });
    rig.station(0, 1).set(1);

    // Now it has run, which the roster remembers when no node can say so.
    rig.plant.cells.pop();
    change(&rig, &[]);
    rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
    assert_refused(qgate("init", &rig.plant_file()).args(["--forget", "other"]), "has run");
}

#[test]
fn a_roster_from_before_a_cell_existed_does_not_let_it_start_elsewhere() {
    let mut rig = Rig::start();
    let (removed, with_other) = pass_on_a_device(&rig.plant);
    rig.plant = removed;
    change(&rig, &[]);
    let roster = rig.plant.keys.join("roster");
    let backup = fs::read(&roster).unwrap();
    rig.plant = with_other;
    change(&rig, &[]);

    fs::write(&roster, backup).unwrap();
    let (old, mut plant) = (rig.plant.cells[1].nodes.clone(), rig.plant.clone());
    plant.cells[1].nodes = [0, 1, 2].map(|place| add_node(&mut plant, place));
    assert_succeeds(qgate("init", &write(&rig, &plant)));
    assert_eq!(plant.placed().unwrap().cells[1].nodes, old);
}

/// The plant without its second controller, and then with that in a cell named `other`.
fn pass_on_a_device(plant: &Plant) -> (Plant, Plant) {
    let mut removed = plant.clone();
    let controllers = Vec::from_iter(removed.cells[0].controllers.pop());
    let mut passed_on = removed.clone();
    passed_on.cells.push(Cell { name: "other".into(), controllers, ..plant.cells[0].clone() });
    (removed, passed_on)
}

/// Lists a node that never starts, and returns its name.
pub(crate) fn add_node(plant: &mut Plant, place: usize) -> String {
    let (name, like) = (format!("added{place}"), plant.nodes[place].clone());
    let host = format!("{}.{}", like.host.rsplit_once('.').unwrap().0, 200 + place);
    plant.nodes.push(Node { name: name.clone(), bind: host.parse().unwrap(), host, ..like });
    name
}

/// Saves the rig's plant, runs `init` with `options`, and has the first three nodes reload.
pub(crate) fn change(rig: &Rig, options: &[&str]) {
    rig.save();
    assert_succeeds(qgate("init", &rig.plant_file()).args(options));
    rig.signal_reload();
    let digest = rig.plant.fingerprint().to_string();
    (0..3).for_each(|node| rig.await_snapshot(node, |it| it.plant_digest == digest));
}

#[track_caller]
pub(crate) fn assert_succeeds(mut command: impl std::borrow::BorrowMut<Command>) -> String {
    let output = command.borrow_mut().output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// The same node, on other ports.
fn moved(node: &Node) -> Node {
    Node { peer_port: node.peer_port + 10, admin_port: node.admin_port + 10, ..node.clone() }
}

/// Saves `plant` beside the file that the nodes run.
fn write(rig: &Rig, plant: &Plant) -> std::path::PathBuf {
    let file = rig.plant_file().with_file_name("edited.toml");
    fs::write(&file, plant.to_toml()).unwrap();
    file
}

/// Runs `check` on the key folder as an older release would have left it.
fn without_roster(plant: &Plant, check: impl FnOnce()) {
    let (roster, aside) = (plant.keys.join("roster"), plant.keys.join("aside"));
    fs::rename(&roster, &aside).unwrap();
    check();
    fs::rename(&aside, &roster).unwrap();
}

pub(crate) fn qgate(command: &str, file: &Path) -> Command {
    let mut qgate = Command::new(QGATE);
    qgate.arg(command).arg(file).env("QGATE_MEMO_DIR", file.with_file_name("memos of edits"));
    qgate
}

fn run(file: &Path, node: &str, data: &Path) -> Command {
    let mut run = qgate("run", file);
    run.args(["--node", node, "--data"]).arg(data);
    run
}

fn says(output: &std::process::Output, words: &str) -> bool {
    String::from_utf8_lossy(&output.stderr).contains(words)
}

#[track_caller]
pub(crate) fn assert_refused(mut command: impl std::borrow::BorrowMut<Command>, cause: &str) {
    let output = command.borrow_mut().output().unwrap();
    assert!(!output.status.success() && says(&output, cause), "{output:?}");
}
