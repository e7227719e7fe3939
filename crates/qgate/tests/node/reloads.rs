//! While the nodes have different plant files, each write reaches its own device, in order.

use std::time::Duration;

use qgate_admin::Snapshot;
use qgate_config::Controller;
use qgate_plant::Signal;

use crate::rig::{Rig, Station, eventually, read, write};

const NEWEST: u16 = 99;

fn reload(rig: &Rig, node: usize) {
    rig.save();
    rig.cluster.nodes[node].signal(Signal::HUP);
    let digest = rig.plant.fingerprint().to_string();
    rig.await_snapshot(node, |it| it.plant_digest == digest);
}

fn restart(rig: &mut Rig, node: usize) {
    rig.save();
    rig.cluster.nodes[node].kill();
    rig.cluster.nodes[node].start().unwrap();
    rig.await_snapshot(node, |it| it.cells[0].status.writable);
}

fn dropped(node: &Snapshot) -> u64 {
    node.cells[0].status.counters.dropped.iter().sum()
}

fn swap_names(rig: &mut Rig) {
    let [first, second] = &mut rig.plant.cells[0].controllers[..] else { panic!("it has two") };
    std::mem::swap(&mut first.name, &mut second.name);
}

/// A cell whose failover is far shorter than the deadline of its first controller.
fn slow_cell(edit: impl FnOnce(&mut Vec<Controller>)) -> Rig {
    let rig = Rig::start_with(|plant| {
        plant.deadline = Duration::from_millis(500);
        plant.cells[0].controllers[0].deadline = Some(Duration::from_secs(8));
        edit(&mut plant.cells[0].controllers);
    });
    rig.devices[0].set_write_time(Duration::from_millis(300));
    rig
}

/// Sends seconds' worth of rising values, and returns once the device has begun on them.
fn queue_recipe(rig: &Rig, mut station: Station) -> Station {
    (1..=16).for_each(|value| _ = station.send(&write(value)));
    eventually(|| (rig.devices[0].values().len() > 1).then_some(()).ok_or("not begun".into()));
    station
}

fn pause_leader(rig: &Rig, leader: usize) {
    rig.cluster.nodes[leader].pause();
    let name = &rig.plant.nodes[leader].name;
    let has_successor = |it: &Snapshot| {
        it.cells[0].status.writable && it.cells[0].status.leader.as_ref() != Some(name)
    };
    rig.await_snapshot((leader + 1) % 3, has_successor);
}

/// Keeps sending a newer value, and wakes the old leader once its successor has had time to pass it.
fn assert_not_overtaken(rig: &Rig, paused: usize) {
    let (mut station, device, mut rounds) = (rig.station((paused + 1) % 3, 0), &rig.devices[0], 0);
    eventually(|| {
        rounds += 1;
        if rounds % 8 == 1 {
            station.send(&write(NEWEST));
        }
        if rounds == 20 {
            rig.cluster.nodes[paused].signal(Signal::CONT);
        }
        let is_over = rounds > 40 && device.values().contains(&NEWEST);
        is_over.then_some(()).ok_or("the newer write never arrives".into())
    });
    assert!(device.values().is_sorted(), "{:?}", device.values());
}

#[test]
fn a_name_that_means_two_devices_takes_no_request_to_the_wrong_one() {
    let mut rig = Rig::start();
    let (leader, follower) = rig.keep_two_nodes();
    swap_names(&mut rig);
    reload(&rig, follower);
    let mut station = rig.station(follower, 0);
    station.ask(&read(7));
    station.send(&write(1));
    rig.await_snapshot(follower, |it| dropped(it) > 0 || !rig.devices[1].values().is_empty());
    reload(&rig, leader);
    rig.station(follower, 0).set(2);
    assert_eq!(rig.devices[0].values(), [2]);
    assert!(rig.devices[0].received().contains(&read(7)));
    assert!(rig.devices[1].received().iter().all(|pdu| *pdu != read(7) && *pdu != write(1)));
}

#[test]
fn writes_that_wait_for_one_address_do_not_go_to_its_successor() {
    let mut rig = slow_cell(|controllers| controllers.truncate(1));
    let (leader, _) = rig.keep_two_nodes();
    let _recipe = queue_recipe(&rig, rig.station(leader, 0));
    rig.plant.cells[0].controllers[0].address.port += 7;
    let successor = crate::rig::Device::start(&rig.plant.cells[0].controllers[0]);
    reload(&rig, leader);
    rig.station(leader, 0).set(NEWEST);
    assert_eq!(successor.values(), [NEWEST]);
}

#[test]
fn an_entry_keeps_its_queue_and_stations_when_its_device_gains_or_loses_another() {
    let mut rig = slow_cell(|controllers| controllers.truncate(1));
    let (leader, _) = rig.keep_two_nodes();
    let mut station = queue_recipe(&rig, rig.station(leader, 0));
    let first = rig.plant.cells[0].controllers[0].clone();
    let sibling = Controller { name: "sibling".into(), port: first.port - 1, ..first };
    rig.plant.cells[0].controllers.push(sibling);
    reload(&rig, leader);
    rig.station(leader, 0).send(&write(NEWEST));
    rig.plant.cells[0].controllers.pop();
    rig.devices[0].set_write_time(Duration::ZERO);
    (1..=16).for_each(|value| assert_eq!(station.receive().1, write(value)));
    reload(&rig, leader);
    station.set(NEWEST);
    assert!(rig.devices[0].values().is_sorted(), "{:?}", rig.devices[0].values());
}

#[test]
fn a_shorter_deadline_does_not_end_the_hold_for_an_older_write() {
    let mut rig = slow_cell(|_| {});
    let leader = rig.leader();
    let _recipe = queue_recipe(&rig, rig.station(leader, 0));
    rig.plant.cells[0].controllers[0].deadline = None;
    (1..3).for_each(|step| restart(&mut rig, (leader + step) % 3));
    pause_leader(&rig, leader);
    assert_not_overtaken(&rig, leader);
}

#[test]
fn a_successor_holds_the_device_that_the_old_leader_meant_by_a_name() {
    let mut rig = slow_cell(|_| {});
    let leader = rig.leader();
    let _recipe = queue_recipe(&rig, rig.station(leader, 0));
    swap_names(&mut rig);
    (1..3).for_each(|step| restart(&mut rig, (leader + step) % 3));
    pause_leader(&rig, leader);
    assert_not_overtaken(&rig, leader);
}

#[test]
fn a_controller_that_the_successor_learns_of_later_is_held() {
    let mut added = None;
    let mut rig = slow_cell(|controllers| added = Some(controllers.remove(0)));
    rig.plant.cells[0].controllers.insert(0, added.unwrap());
    // If the lead has just moved to a node that lacks the controller, that drops the recipe.
    let (leader, _recipe) = loop {
        let leader = rig.leader();
        reload(&rig, leader);
        let mut station = rig.station(leader, 0);
        (1..=16).for_each(|value| _ = station.send(&write(value)));
        let has_begun = || !rig.devices[0].values().is_empty();
        rig.await_snapshot(leader, |it| has_begun() || dropped(it) > 0);
        if has_begun() {
            break (leader, station);
        }
    };
    pause_leader(&rig, leader);
    (1..3).for_each(|step| reload(&rig, (leader + step) % 3));
    assert_not_overtaken(&rig, leader);
}
