//! A cell that has lost all three disks comes back from its archive, by the steps in the manual.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::rig::{QGATE, Rig, eventually};

#[test]
fn a_cell_goes_on_from_its_archive_after_all_three_disks_are_lost() {
    restore(false, 3);
}

#[test]
fn no_loss_is_accepted_while_an_archive_lies_unread_beside_a_running_node() {
    restore(true, 3);
}

#[test]
fn no_loss_is_accepted_while_an_archive_lies_unread_beside_only_one_node() {
    restore(true, 1);
}

/// If it `starts_early`, the nodes already run when so many `copies` of the archive are made.
fn restore(starts_early: bool, copies: usize) {
    let mut rig = Rig::start();
    let mut station = rig.station(0, 0);
    (1..=5).for_each(|value| station.set(value));
    let archive = tempfile::tempdir().unwrap();
    let (plant, cell) = (rig.plant_file(), rig.plant.cells[0].name.clone());
    let folders = Vec::from_iter(rig.cluster.nodes.iter().map(|node| node.data.clone()));
    let writes = |place: &Path| {
        run(qgate("log", place).args(["--cell", &cell, "--format", "jsonl"]))
            .map(|log| Vec::from_iter(log.lines().map(str::to_owned)))
    };
    eventually(|| {
        run(qgate("archive", &plant).arg(&folders[0]).arg("--to").arg(archive.path()))?;
        match writes(archive.path())? {
            lines if lines.len() == 5 && lines[4].contains("forwarded") => Ok(()),
            lines => Err(lines.concat()),
        }
    });
    let archived = writes(archive.path()).unwrap();

    for node in &mut rig.cluster.nodes {
        node.kill();
        fs::remove_dir_all(&node.data).unwrap();
    }
    if starts_early {
        rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
        for node in 0..3 {
            rig.await_snapshot(node, |it| it.cells[0].status.incomplete_disks.len() == 3);
        }
    }
    for node in &rig.cluster.nodes[..copies] {
        let histories = node.data.join("history");
        fs::create_dir_all(&histories).unwrap();
        run(Command::new("cp").arg("-r").arg(archive.path().join(&cell)).arg(histories)).unwrap();
    }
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
        eventually(|| match writes(folder)? {
            lines if lines.len() == 6 && lines.starts_with(&archived) => Ok(()),
            lines => Err(lines.concat()),
        });
    }
    let report = run(qgate("verify", &plant).args(&folders).arg(archive.path())).unwrap();
    assert!(report.to_lowercase().contains("loss"), "{report}");
}

fn qgate(command: &str, first: &Path) -> Command {
    let mut qgate = Command::new(QGATE);
    qgate.arg(command).arg(first);
    qgate
}

fn run(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout).into_owned();
    if output.status.success() { Ok(text) } else { Err(format!("{output:?}")) }
}
