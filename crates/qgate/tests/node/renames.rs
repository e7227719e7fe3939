//! A controller under a new name is still the same device.

use std::process::Command;

use qgate_chain::DropReason;

use crate::rig::{QGATE, Rig, eventually, write};

/// Gives the cell's two controllers these names, on the nodes that `keep_two_nodes` has left.
fn rename(rig: &mut Rig, names: [String; 2]) {
    for (controller, name) in rig.plant.cells[0].controllers.iter_mut().zip(names) {
        controller.name = name;
    }
    rig.save();
    rig.signal_reload();
    let digest = rig.plant.fingerprint().to_string();
    (0..2).for_each(|node| rig.await_snapshot(node, |it| it.plant_digest == digest));
}

fn names(rig: &Rig) -> [String; 2] {
    [0, 1].map(|place| rig.plant.cells[0].controllers[place].name.clone())
}

#[test]
fn a_renamed_device_gets_no_write_until_it_has_answered_a_read() {
    let mut rig = Rig::start();
    let (leader, _) = rig.keep_two_nodes();
    rig.station(leader, 0).set(1);
    rig.devices[0].set_mute(true);
    let mut station = rig.station(leader, 0);
    station.send(&write(2));
    rig.await_snapshot(leader, |it| it.cells[0].controllers[0].timeouts > 0);

    let [_, second] = names(&rig);
    rename(&mut rig, ["renamed".into(), second]);
    let mut station = rig.station(leader, 0);
    station.send(&write(3));
    rig.await_snapshot(leader, |it| {
        let dropped = it.cells[0].status.counters.dropped;
        let reasons = [DropReason::Held, DropReason::ControllerBusy, DropReason::ControllerDown];
        reasons.iter().any(|&reason| dropped[reason as usize] > 0)
            || rig.devices[0].values().contains(&3)
    });
    assert_eq!(rig.devices[0].values(), [1, 2]);

    rig.devices[0].set_mute(false);
    eventually(|| {
        station.send(&write(4));
        rig.devices[0].values().contains(&4).then_some(()).ok_or("no write gets through".into())
    });
}

#[test]
fn a_restart_under_a_new_name_does_not_forget_an_unanswered_write() {
    let mut rig = Rig::start();
    let leader = rig.leader();
    rig.station(leader, 0).set(1);
    rig.devices[0].set_mute(true);
    let mut station = rig.station(leader, 0);
    station.send(&write(2));
    eventually(|| {
        let search = ["log", "--outcome", "forwarded", "--format", "jsonl", "--plant"];
        let lines = Command::new(QGATE).args(search).arg(rig.plant_file()).output().unwrap().stdout;
        let is_logged = String::from_utf8_lossy(&lines).contains("\"values\":[2]");
        is_logged.then_some(()).ok_or("the write has no outcome".into())
    });
    rig.cluster.nodes.iter_mut().for_each(|node| node.stop().unwrap());
    rig.plant.cells[0].controllers[0].name = "renamed".into();
    rig.save();
    rig.devices[0].set_mute(false);
    let before = rig.devices[0].received().len();
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    rig.cluster.wait_until_ready().unwrap();
    rig.station(rig.leader(), 0).set(3);
    let since = rig.devices[0].received().split_off(before);
    assert!(since.iter().take_while(|pdu| pdu[0] == 3).count() >= 3, "{since:?}");
}

#[test]
fn stations_stay_connected_to_their_devices_when_two_swap_names() {
    let mut rig = Rig::start();
    let (_, follower) = rig.keep_two_nodes();
    let mut stations = [0, 1].map(|controller| rig.station(follower, controller));
    stations.iter_mut().for_each(|station| station.set(1));

    let [first, second] = names(&rig);
    rename(&mut rig, [second, first]);
    stations[0].set(2);
    stations[1].set(3);
    assert_eq!([0, 1].map(|device| rig.devices[device].values()), [[1, 2], [1, 3]]);
}

#[test]
fn searches_and_drafts_tell_of_a_change_of_names_and_of_no_other_change() {
    // The two are on one host, and might otherwise be one device.
    let mut rig = Rig::start_with(|plant| plant.cells[0].controllers[1].gateway = true);
    let (leader, _) = rig.keep_two_nodes();
    let run = |rig: &Rig, [command, options]: [&str; 2]| {
        let mut qgate = Command::new(QGATE);
        qgate.args(command.split(' ')).arg(rig.plant_file()).args(options.split_whitespace());
        let output = qgate.output().unwrap();
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap())
    };
    let changes = |rig: &Rig| {
        // The write to the other controller shows when the first has its outcome in the log.
        let mark = rig.devices[1].values().len() as u16 + 100;
        rig.station(leader, 0).set(1);
        rig.station(leader, 1).set(mark);
        let search = ["log --plant", "--changes --outcome forwarded --format jsonl"];
        let is_logged = || run(rig, search)[0].contains(&format!("\"values\":[{mark}]"));
        eventually(|| is_logged().then_some(()).ok_or("the write isn't logged".into()));
        let [lines, notes] = run(rig, search);
        (
            lines.matches("\"values\":[1]").count(),
            notes.contains("a name may stand for two devices"),
        )
    };
    assert_eq!(changes(&rig), (1, false));
    let [first, second] = names(&rig);
    rig.plant.cells[0].controllers[1].deadline = Some(rig.plant.deadline * 2);
    rename(&mut rig, [first.clone(), second.clone()]);
    assert_eq!(changes(&rig), (1, false));

    rename(&mut rig, ["renamed".into(), second.clone()]);
    let [_, notes] = run(&rig, ["draft-rules", ""]);
    assert!(notes.contains(&format!("{first} were left out")), "{notes}");
    rig.station(leader, 0).set(2);
    rename(&mut rig, [first, second]);
    assert_eq!(changes(&rig), (2, true));
}
