//! Every mix of three disks that a cell may find after a power cut. It must have each confirmed
//! write, or wait for an operator and then note the loss.

use std::fs;

use qgate_cell::Phase;
use qgate_plant::NodeProcess;

use self::Disk::{Behind, Copied, Current, Damaged, Empty};
use crate::backup::{await_noted_run, back_up, boot, put_back, qgate, run, set_everywhere, writes};
use crate::rig::{Rig, eventually};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Disk {
    Current,
    /// An original whose node was down for the last write.
    Behind,
    /// A backup from before the last write.
    Copied,
    Empty,
    /// It has lost its checkpoint, and so its log.
    Damaged,
}

/// One test for each pair, which tries every third disk that no other test does: 35 mixes in all.
macro_rules! mixes {
    ($($name:ident: $one:ident $other:ident,)*) => {$(
        #[test]
        fn $name() {
            let thirds = [Current, Behind, Copied, Empty, Damaged].into_iter();
            thirds.filter(|&it| it >= $other).for_each(|third| check([$one, $other, third]));
        }
    )*};
}

mixes! {
    two_current: Current Current,
    current_and_behind: Current Behind,
    current_and_copied: Current Copied,
    current_and_empty: Current Empty,
    current_and_damaged: Current Damaged,
    two_behind: Behind Behind,
    behind_and_copied: Behind Copied,
    behind_and_empty: Behind Empty,
    behind_and_damaged: Behind Damaged,
    two_copied: Copied Copied,
    copied_and_empty: Copied Empty,
    copied_and_damaged: Copied Damaged,
    two_empty: Empty Empty,
    empty_and_damaged: Empty Damaged,
    two_damaged: Damaged Damaged,
}

#[test]
fn an_older_disk_is_no_original_however_often_its_machine_has_booted_since() {
    let mut rig = Rig::start();
    set_everywhere(&rig, 1);
    let data = rig.cluster.nodes[0].data.clone();
    rig.cluster.nodes[0].kill();
    fs::rename(&data, data.with_extension("old")).unwrap();
    boot(&mut rig.cluster.nodes[0]);
    rig.await_snapshot(0, |it| it.cells[0].status.phase == Phase::Active);
    await_noted_run(&rig, 0);

    rig.cluster.nodes.iter_mut().for_each(NodeProcess::kill);
    put_back(&rig.cluster.nodes[0]);
    fs::remove_dir_all(&rig.cluster.nodes[1].data).unwrap();
    rig.cluster.nodes.iter_mut().for_each(boot);
    rig.await_snapshot(2, |it| it.cells[0].status.incomplete_disks.len() == 2);
}

fn check(mut disks: [Disk; 3]) {
    // The first node is the preferred leader, and each kind of disk gets its turn there.
    let turn = disks.iter().map(|&disk| disk as usize).sum::<usize>() % 3;
    disks.rotate_left(turn);
    eprintln!("the disks are {disks:?}");
    let (mut rig, confirmed) = after_power_cut(disks);
    let (plant, cell) = (rig.plant_file(), rig.plant.cells[0].name.clone());
    let flawed = disks.iter().filter(|&&disk| disk >= Copied).count();
    if flawed >= 2 {
        for node in 0..3 {
            rig.await_snapshot(node, |it| {
                let status = &it.cells[0].status;
                assert_eq!(status.phase, Phase::Recovering, "it went on without an operator");
                status.incomplete_disks.len() == flawed
            });
        }
        eventually(|| run(qgate("accept-loss", &plant).args(["--cell", &cell])).map(drop));
    }
    rig.cluster.wait_until_ready().unwrap();
    // The first controller may be held for a write whose outcome the power cut took.
    rig.station(0, 1).set(9);
    for node in &rig.cluster.nodes {
        eventually(|| {
            let log = writes(&node.data, &cell)?.concat();
            let mut owed = (1..=confirmed).filter(|_| flawed < 2).chain([9]);
            owed.all(|value| log.contains(&format!("[{value}]"))).then_some(()).ok_or(log)
        });
    }
    let mut report = String::new();
    let folders = || rig.cluster.nodes.iter().map(|node| &node.data);
    eventually(|| run(qgate("verify", &plant).args(folders())).map(|it| report = it));
    assert_eq!(report.contains("LOSS ACCEPTED"), flawed >= 2, "{report}");
}

/// A cell that has just booted on these disks, and how many writes it had confirmed before.
fn after_power_cut(disks: [Disk; 3]) -> (Rig, u16) {
    let mut rig = Rig::start();
    set_everywhere(&rig, 1);
    rig.cluster.nodes.iter_mut().for_each(NodeProcess::kill);
    rig.cluster.nodes.iter().for_each(back_up);
    let running = Vec::from_iter((0..3).filter(|&node| disks[node] != Behind));
    running.iter().for_each(|&node| rig.cluster.nodes[node].start().unwrap());
    let has_quorum = running.len() >= 2;
    if has_quorum {
        rig.await_snapshot(running[0], |it| it.cells[0].status.writable);
        rig.station(running[0], 0).set(2);
    }
    rig.cluster.nodes.iter_mut().for_each(NodeProcess::kill);
    for (node, disk) in rig.cluster.nodes.iter_mut().zip(disks) {
        match disk {
            Current | Behind => {}
            Copied => put_back(node),
            Empty => fs::remove_dir_all(&node.data).unwrap(),
            Damaged => fs::write(node.data.join("log/checkpoint"), [0; 512]).unwrap(),
        }
        boot(node);
    }
    (rig, 1 + u16::from(has_quorum))
}
