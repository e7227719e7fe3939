//! A cell that has lost all three disks comes back from its archive or from copies of its folders.

use std::fs;
use std::path::Path;
use std::process::Command;

use qgate_cell::Phase;
use qgate_chain::{Record, Write};
use qgate_config::keys::Marks;
use qgate_config::{NodeSecret, PlantId};
use qgate_history::synthetic::Traffic;
use qgate_history::{FileName, History, SEGMENT_RECORDS, SignedHead};
use qgate_plant::NodeProcess;

use crate::rig::{QGATE, Rig, eventually};

#[test]
fn a_cell_goes_on_from_its_archive_after_all_three_disks_are_lost() {
    restore(false, 3);
}

#[test]
fn an_archive_is_pruned_beside_running_nodes_and_can_still_be_restored() {
    let (mut rig, shelf) = (Rig::start(), tempfile::tempdir().unwrap());
    let (plant, cell) = (rig.plant_file(), rig.plant.cells[0].name.clone());
    let (archive, seed) = (shelf.path().join("archive"), shelf.path().join("seed"));
    let restore = |rig: &mut Rig, from: &Path| {
        lose_disks(rig);
        rig.cluster.nodes.iter().for_each(|node| copy_in(from, &cell, &node.data));
        rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
        eventually(|| run(qgate("accept-loss", &plant).args(["--cell", &cell])).map(drop));
        rig.cluster.wait_until_ready().unwrap();
    };
    let await_oldest_value = || {
        eventually(|| {
            let state = run(qgate("state", &plant).args(["--cell", &cell]))?;
            state.contains("holding 60000").then_some(()).ok_or(state)
        });
    };
    write_long_history(&rig, &seed.join(&cell));
    rig.plant.archive = Some(archive.display().to_string());
    rig.save();
    fs::create_dir(&archive).unwrap();
    fs::write(archive.join("qgate-archive"), "").unwrap();
    restore(&mut rig, &seed);
    let offload = |rig: &Rig| {
        for node in &rig.cluster.nodes {
            let options = ["--keep-days", "0", "--to"];
            run(qgate("archive", &plant).arg(&node.data).args(options).arg(&archive)).unwrap();
        }
    };
    offload(&rig);
    // An earlier version archived no outlines, and a new disk has none, so a node must work them out.
    let name = FileName::Values(SEGMENT_RECORDS).to_string();
    let histories = rig.cluster.nodes.iter().map(|node| node.data.join("history"));
    histories
        .chain([archive.clone()])
        .for_each(|it| _ = fs::remove_file(it.join(&cell).join(&name)));

    let options = ["--keep-days", "0", "--delete", "--reason", "retention"];
    let mut said = String::new();
    eventually(|| run(qgate("prune", &plant).arg(&archive).args(options)).map(|it| said = it));
    assert!(said.contains("before 1048576") && said.contains("segments deleted: 1"), "{said}");
    let events = run(qgate("log", Path::new("--plant")).arg(&plant).arg("--events")).unwrap();
    assert!(events.contains("pruned the archive up to"), "{events}");
    rig.station(0, 0).set(1);
    offload(&rig);
    let data = &rig.cluster.nodes[0].data;
    let report = run(qgate("verify", &plant).arg(data).arg("--archive").arg(&archive)).unwrap();
    assert!(report.contains("PRUNED before record 1048576") && report.contains("retention"));

    restore(&mut rig, &archive);
    rig.station(0, 0).set(2);
    await_oldest_value();
}

/// Two full segments and a little more, of which only the first write is to register 60000.
fn write_long_history(rig: &Rig, folder: &Path) {
    let (plant, cell) = (&rig.plant, &rig.plant.cells[0]);
    let mut bodies = Traffic::new(&cell.name, 1_150_000, 1).peekable();
    let mut start = Vec::from_iter(bodies.by_ref().take(3));
    let Ok(Record::Write(first)) = Record::decode(&start[2]) else { panic!("it has a write") };
    start[2] = Record::Write(Write { pdu: &[6, 0xea, 0x60, 0, 7], ..first }).to_body();
    let (id, (mut history, _)) = (PlantId::load(plant).unwrap(), History::open(folder).unwrap());
    let secrets = cell.nodes.each_ref().map(|node| (node, NodeSecret::load(plant, node).unwrap()));
    history.append(start).unwrap();
    while bodies.peek().is_some() {
        history.append(bodies.by_ref().take(4096)).unwrap();
        let (len, hash) = (history.summary().len(), history.summary().head());
        let heads = secrets.each_ref().map(|(node, secret)| {
            SignedHead::sign(secret.signing_key(), &id.0, &cell.name, node, len, hash)
        });
        history.add_heads(&heads).unwrap();
    }
    history.sync().unwrap();
}

#[test]
fn no_loss_is_accepted_while_an_archive_lies_unread_beside_a_running_node() {
    restore(true, 3);
}

#[test]
fn no_loss_is_accepted_while_an_archive_lies_unread_beside_only_one_node() {
    restore(true, 1);
}

#[test]
fn no_node_is_declared_lost_while_an_archive_lies_unread_beside_a_survivor() {
    let mut rig = Rig::start();
    let (plant, cell) = (rig.plant_file(), rig.plant.cells[0].name.clone());
    let archive = tempfile::tempdir().unwrap();
    rig.station(0, 0).set(1);
    await_archived(&rig, 0, archive.path(), 1);
    lose_disks(&mut rig);
    rig.cluster.nodes[..2].iter_mut().for_each(|node| node.start().unwrap());
    (0..2).for_each(|node| {
        rig.await_snapshot(node, |it| it.cells[0].status.incomplete_disks.len() == 2);
    });
    copy_in(archive.path(), &cell, &rig.cluster.nodes[1].data);

    let lost = rig.plant.nodes[2].name.clone();
    let declare = || run(qgate("declare-lost", &plant).args(["--node", &lost, "--accept-loss"]));
    eventually(|| match declare().expect_err("the cell went on without its archive") {
        refusal if refusal.contains("restart the node") => Ok(()),
        refusal => Err(refusal),
    });
    rig.await_snapshot(0, |it| {
        assert_eq!(it.cells[0].status.lost, None, "the other survivor was told");
        true
    });

    rig.cluster.nodes[1].kill();
    rig.cluster.nodes[1].start().unwrap();
    eventually(|| declare().map(drop));
    rig.await_snapshot(0, |it| it.cells[0].status.writable);
    rig.station(0, 0).set(2);
    await_archived(&rig, 0, archive.path(), 2);
}

#[test]
fn a_release_outlasts_a_restore_on_two_nodes() {
    let mut rig = Rig::start();
    let (plant, cell) = (rig.plant_file(), rig.plant.cells[0].name.clone());
    let (archive, data) = (tempfile::tempdir().unwrap(), rig.cluster.nodes[0].data.clone());
    run(qgate("release", &plant).args(["--cell", &cell])).unwrap();
    eventually(|| {
        run(qgate("archive", &plant).arg(&data).arg("--to").arg(archive.path()))?;
        let events = run(qgate("log", archive.path()).args(["--cell", &cell, "--events"]))?;
        events.contains("released since").then_some(()).ok_or(events)
    });
    lose_disks(&mut rig);
    copy_in(archive.path(), &cell, &data);
    copy_in(archive.path(), &cell, &rig.cluster.nodes[1].data);
    rig.cluster.nodes[..2].iter_mut().for_each(|node| node.start().unwrap());
    let lost = &rig.plant.nodes[2].name;
    eventually(|| {
        run(qgate("declare-lost", &plant).args(["--node", lost, "--accept-loss"])).map(drop)
    });
    (0..2).for_each(|node| rig.await_snapshot(node, |it| it.cells[0].released));
}

#[test]
fn three_restored_folders_wait_for_an_operator_and_go_on_from_the_newest() {
    let mut rig = Rig::start();
    let (plant, cell) = (rig.plant_file(), rig.plant.cells[0].name.clone());
    for (value, node) in [(1, 0), (2, 2), (3, 1)] {
        set_everywhere(&rig, value);
        rig.cluster.nodes[node].stop().unwrap();
        back_up(&rig.cluster.nodes[node]);
        rig.cluster.nodes[node].start().unwrap();
        rig.cluster.wait_until_ready().unwrap();
    }
    rig.station(0, 0).set(99);
    rig.cluster.nodes.iter_mut().for_each(NodeProcess::kill);
    rig.cluster.nodes.iter().for_each(put_back);

    // A further power cut doesn't make originals of them.
    for _ in 0..2 {
        rig.cluster.nodes.iter_mut().for_each(NodeProcess::kill);
        rig.cluster.nodes.iter_mut().for_each(boot);
        (0..3).for_each(|node| rig.await_snapshot(node, |it| it.cells[0].status.waits_on_copies));
    }
    let status = run(&mut qgate("status", &plant)).unwrap_err();
    assert!(status.contains("restored or copied") && status.contains("accept-loss"), "{status}");

    eventually(|| run(qgate("accept-loss", &plant).args(["--cell", &cell])).map(drop));
    rig.cluster.wait_until_ready().unwrap();
    set_everywhere(&rig, 4);
    let folders = rig.cluster.nodes.iter().map(|node| &node.data);
    let report = run(qgate("verify", &plant).args(folders)).unwrap();
    assert!(report.contains("LOSS ACCEPTED") && report.contains("copied data"), "{report}");
}

#[test]
fn two_restored_folders_beside_an_empty_one_wait_too() {
    let mut rig = Rig::start();
    set_everywhere(&rig, 1);
    rig.cluster.nodes.iter_mut().for_each(NodeProcess::kill);
    rig.cluster.nodes[..2].iter().for_each(back_up);
    rig.cluster.nodes[..2].iter().for_each(put_back);
    fs::remove_dir_all(&rig.cluster.nodes[2].data).unwrap();
    rig.cluster.nodes.iter_mut().for_each(boot);
    (0..3).for_each(|node| rig.await_snapshot(node, |it| it.cells[0].status.waits_on_copies));
}

#[test]
fn folders_that_move_to_new_machines_one_at_a_time_need_no_operator() {
    let mut rig = Rig::start();
    for (value, moved) in [(1, 0), (2, 1), (3, 2)] {
        set_everywhere(&rig, value);
        rig.cluster.nodes.iter_mut().for_each(NodeProcess::kill);
        back_up(&rig.cluster.nodes[moved]);
        put_back(&rig.cluster.nodes[moved]);
        rig.cluster.nodes.iter_mut().for_each(boot);
        rig.cluster.wait_until_ready().unwrap();
    }
    set_everywhere(&rig, 4);
    let report = run(qgate("verify", &rig.plant_file()).arg(&rig.cluster.nodes[0].data)).unwrap();
    assert!(!report.contains("LOSS"), "{report}");
}

/// Writes `value`, and waits until each node is a full member whose log has the writes from 1 to it.
pub(crate) fn set_everywhere(rig: &Rig, value: u16) {
    rig.station(0, 0).set(value);
    for (number, node) in rig.cluster.nodes.iter().enumerate() {
        rig.await_snapshot(number, |it| it.cells[0].status.phase == Phase::Active);
        eventually(|| {
            let lines = writes(&node.data, &rig.plant.cells[0].name)?;
            let has = |(line, value): (&String, u16)| line.contains(&format!("[{value}]"));
            let is_whole = lines.len() == usize::from(value) && lines.iter().zip(1..).all(has);
            is_whole.then_some(()).ok_or(lines.concat())
        });
    }
}

pub(crate) fn back_up(node: &NodeProcess) {
    run(Command::new("cp").arg("-a").args([&node.data, &node.data.with_extension("old")])).unwrap();
}

pub(crate) fn put_back(node: &NodeProcess) {
    fs::remove_dir_all(&node.data).unwrap();
    fs::rename(node.data.with_extension("old"), &node.data).unwrap();
}

pub(crate) fn boot(node: &mut NodeProcess) {
    node.lose_memo().and_then(|()| node.start()).unwrap();
}

/// Restores the cell from an archive of one write, and then gives node 0, which stays down, its lost
/// disk with two. Returns that archive, and one that goes past the loss.
fn bring_back_lost_disk(rig: &mut Rig) -> [tempfile::TempDir; 2] {
    let (plant, cell) = (rig.plant_file(), rig.plant.cells[0].name.clone());
    let [early, late] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let data = rig.cluster.nodes[0].data.clone();
    rig.station(0, 0).set(1);
    await_archived(rig, 0, early.path(), 1);
    rig.station(0, 0).set(2);
    await_archived(rig, 0, tempfile::tempdir().unwrap().path(), 2);
    rig.cluster.nodes[0].kill();
    let away = data.with_extension("away");
    run(Command::new("cp").arg("-a").args([&data, &away])).unwrap();

    lose_disks(rig);
    rig.cluster.nodes.iter().for_each(|node| copy_in(early.path(), &cell, &node.data));
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    eventually(|| run(qgate("accept-loss", &plant).args(["--cell", &cell])).map(drop));
    rig.cluster.wait_until_ready().unwrap();
    rig.station(1, 0).set(3);
    await_archived(rig, 1, late.path(), 2);
    await_noted_run(rig, 0);
    rig.cluster.nodes[0].kill();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&away, &data).unwrap();
    [early, late]
}

#[test]
fn a_lost_disk_adds_nothing_to_an_archive_before_its_node_has_run() {
    archives_nothing_of_a_lost_disk(|_| ());
}

#[test]
fn a_whole_lost_machine_adds_nothing_to_an_archive_before_its_node_has_run() {
    archives_nothing_of_a_lost_disk(|rig| {
        forget_later_runs(rig, 0);
        let lost = &rig.plant.nodes[0].name;
        for node in 1..3 {
            rig.await_snapshot(node, |it| {
                let status = &it.cells[0].status;
                status.writable && status.leader.as_ref() != Some(lost)
            });
        }
    });
}

#[test]
fn a_whole_lost_machine_that_reaches_no_peer_adds_nothing_to_an_archive() {
    archives_nothing_of_a_lost_disk(|rig| {
        forget_later_runs(rig, 0);
        rig.cluster.nodes.iter_mut().for_each(NodeProcess::kill);
    });
}

fn archives_nothing_of_a_lost_disk(prepare: impl FnOnce(&mut Rig)) {
    let mut rig = Rig::start();
    let [early, _] = bring_back_lost_disk(&mut rig);
    prepare(&mut rig);
    let mut archive = qgate("archive", &rig.plant_file());
    _ = run(archive.arg(&rig.cluster.nodes[0].data).arg("--to").arg(early.path()));
    let count = writes(early.path(), &rig.plant.cells[0].name).unwrap().len();
    assert_eq!(count, 1, "the archive has an abandoned write");
}

#[test]
fn a_lost_disk_that_comes_back_adds_nothing_to_an_archive() {
    let mut rig = Rig::start();
    let (plant, cell) = (rig.plant_file(), rig.plant.cells[0].name.clone());
    let ([early, late], empty) = (bring_back_lost_disk(&mut rig), tempfile::tempdir().unwrap());
    let data = rig.cluster.nodes[0].data.clone();
    let archive_to = |place: &Path| run(qgate("archive", &plant).arg(&data).arg("--to").arg(place));

    // Its peers then have the place where the chains part only on their disks, as they soon would.
    for node in &mut rig.cluster.nodes[1..] {
        node.stop().and_then(|()| node.start()).unwrap();
    }

    // Until the node has run, only an archive that goes past the loss can tell.
    let refusal = archive_to(late.path()).unwrap_err();
    assert!(refusal.contains("keep the archive"), "{refusal}");
    rig.cluster.nodes[0].start().unwrap();
    eventually(|| match archive_to(tempfile::tempdir().unwrap().path()) {
        Err(refusal) if refusal.contains("has halted") => Ok(()),
        other => Err(format!("it archives its chain: {other:?}")),
    });
    rig.cluster.nodes[0].stop().unwrap();
    [&early, &empty].iter().for_each(|place| _ = archive_to(place.path()).unwrap_err());
    assert_eq!(writes(early.path(), &cell).unwrap().len(), 1);
    assert_eq!(fs::read_dir(empty.path()).unwrap().count(), 0);

    // A mark that is left over lasts only until the node takes part again.
    let (history, kept) = (data.join("history").join(&cell), data.with_extension("kept"));
    fs::rename(&history, &kept).unwrap();
    fs::create_dir(&history).unwrap();
    fs::rename(kept.join("halted"), history.join("halted")).unwrap();
    rig.cluster.nodes[0].start().unwrap();
    await_archived(&rig, 0, early.path(), 2);
}

#[test]
fn two_lost_machines_that_come_back_together_both_halt() {
    both_halt(true);
}

#[test]
fn two_lost_disks_that_come_back_together_wait_for_an_operator_and_then_halt() {
    both_halt(false);
}

fn both_halt(have_old_key_folders: bool) {
    let mut rig = Rig::start();
    let (plant, cell) = (rig.plant_file(), rig.plant.cells[0].name.clone());
    rig.keep_two_nodes();
    rig.station(0, 0).set(1);
    (0..2).for_each(|node| _ = await_archived(&rig, node, tempfile::tempdir().unwrap().path(), 1));
    rig.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    for node in &rig.cluster.nodes[..2] {
        fs::rename(&node.data, node.data.with_extension("away")).unwrap();
    }
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    eventually(|| run(qgate("accept-loss", &plant).args(["--cell", &cell])).map(drop));
    rig.cluster.wait_until_ready().unwrap();
    let mut station = rig.station(2, 0);
    (2..30).for_each(|value| station.set(value));
    await_archived(&rig, 2, tempfile::tempdir().unwrap().path(), 28);
    (0..2).for_each(|node| await_noted_run(&rig, node));
    // The third node then has the place where the chains part only on its disk.
    rig.cluster.nodes[2].stop().unwrap();
    for node in &mut rig.cluster.nodes[..2] {
        node.kill();
        fs::remove_dir_all(&node.data).unwrap();
        fs::rename(node.data.with_extension("away"), &node.data).unwrap();
        node.lose_memo().unwrap();
    }
    (0..2).filter(|_| have_old_key_folders).for_each(|node| forget_later_runs(&rig, node));
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    if !have_old_key_folders {
        eventually(|| run(qgate("accept-loss", &plant).args(["--cell", &cell])).map(drop));
    }
    (0..2)
        .for_each(|node| rig.await_snapshot(node, |it| it.cells[0].status.phase == Phase::Halted));
}

/// Has `node` archive the cell until `archive` shows `count` writes, and returns those.
fn await_archived(rig: &Rig, node: usize, archive: &Path, count: usize) -> Vec<String> {
    let (data, cell) = (&rig.cluster.nodes[node].data, &rig.plant.cells[0].name);
    eventually(|| {
        run(qgate("archive", &rig.plant_file()).arg(data).arg("--to").arg(archive))?;
        match writes(archive, cell)? {
            lines if lines.len() == count && lines[count - 1].contains("forwarded") => Ok(()),
            lines => Err(lines.concat()),
        }
    });
    writes(archive, cell).unwrap()
}

pub(crate) fn writes(place: &Path, cell: &str) -> Result<Vec<String>, String> {
    run(qgate("log", place).args(["--cell", cell, "--format", "jsonl"]))
        .map(|log| Vec::from_iter(log.lines().map(str::to_owned)))
}

fn lose_disks(rig: &mut Rig) {
    for node in &mut rig.cluster.nodes {
        node.kill();
        fs::remove_dir_all(&node.data).unwrap();
    }
}

fn copy_in(archive: &Path, cell: &str, data: &Path) {
    let histories = data.join("history");
    fs::create_dir_all(&histories).unwrap();
    run(Command::new("cp").arg("-r").arg(archive.join(cell)).arg(histories)).unwrap();
}

/// If it `starts_early`, the nodes already run when so many `copies` of the archive are made.
fn restore(starts_early: bool, copies: usize) {
    let mut rig = Rig::start();
    let mut station = rig.station(0, 0);
    (1..=5).for_each(|value| station.set(value));
    let archive = tempfile::tempdir().unwrap();
    let (plant, cell) = (rig.plant_file(), rig.plant.cells[0].name.clone());
    let folders = Vec::from_iter(rig.cluster.nodes.iter().map(|node| node.data.clone()));
    let archived = await_archived(&rig, 0, archive.path(), 5);

    lose_disks(&mut rig);
    if starts_early {
        rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
        for node in 0..3 {
            rig.await_snapshot(node, |it| it.cells[0].status.incomplete_disks.len() == 3);
        }
    }
    folders[..copies].iter().for_each(|data| copy_in(archive.path(), &cell, data));
    if starts_early {
        let refusal = run(qgate("accept-loss", &plant).args(["--cell", &cell])).unwrap_err();
        assert!(refusal.contains("restart the node"), "{refusal}");
        rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
    }
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    eventually(|| run(qgate("accept-loss", &plant).args(["--cell", &cell])).map(drop));
    rig.cluster.wait_until_ready().unwrap();
    rig.station(1, 0).set(6);

    assert_eq!(rig.devices[0].values(), [1, 2, 3, 4, 5, 6]);
    for folder in &folders {
        eventually(|| match writes(folder, &cell)? {
            lines if lines.len() == 6 && lines.starts_with(&archived) => Ok(()),
            lines => Err(lines.concat()),
        });
    }
    let report = run(qgate("verify", &plant).args(&folders).arg(archive.path())).unwrap();
    assert!(report.to_lowercase().contains("loss"), "{report}");
}

pub(crate) fn qgate(command: &str, first: &Path) -> Command {
    let mut qgate = Command::new(QGATE);
    qgate.arg(command).arg(first);
    qgate
}

pub(crate) fn run(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout).into_owned();
    if output.status.success() { Ok(text) } else { Err(format!("{output:?}")) }
}

fn marks(rig: &Rig, node: usize) -> Marks {
    Marks::of(&rig.plant, PlantId::load(&rig.plant).unwrap(), &rig.plant.nodes[node].name)
}

/// Waits until a node's key folder names its present run.
pub(crate) fn await_noted_run(rig: &Rig, node: usize) {
    let runs = qgate_store::read_tail(&rig.cluster.nodes[node].data).unwrap().runs;
    let is_noted = || marks(rig, node).last_run().as_ref() == runs.last();
    eventually(|| is_noted().then_some(()).ok_or("the run isn't noted".into()));
}

/// Gives a node the key folder of a machine that was lost along with its disk.
fn forget_later_runs(rig: &Rig, node: usize) {
    let path = marks(rig, node).path;
    let text = fs::read_to_string(&path).unwrap();
    let kept = text.split_inclusive('\n').filter(|line| !line.contains(" run "));
    fs::write(path, String::from_iter(kept)).unwrap();
}
