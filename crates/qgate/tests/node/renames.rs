//! A controller under a new name is still the same device.

use qgate_chain::DropReason;

use crate::rig::{Rig, eventually, write};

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
