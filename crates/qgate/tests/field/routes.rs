//! Routes, interfaces and addresses that change under a running cell.

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use qgate_netlab::Host;

use crate::addresses::{
    FLOATING, GATE, SOURCE, addressed, attach, await_problem, holder, retrofit,
};
use crate::recorder::{Recorder, receive, send};
use crate::rig::{CELL, Lan, NODES, PLANT_FILE, PORT, Rig, controller, eventually};
use crate::station::{Station, connect, write_pdu};

/// Longer than a node takes to look at its routes again.
const SURVEYS: Duration = Duration::from_secs(3);

/// A finished retrofit whose controller is served from the nodes' own addresses. It isn't running.
fn retrofitted() -> (Rig, Recorder, [Host; 2]) {
    let (mut rig, device, plc, isolated) = retrofit();
    plc.sh("ip link del wire");
    attach(&plc, &isolated);
    rig.plant.transit_max = qgate_config::Plant::default().transit_max;
    rig.plant.cells[0].controllers[0].use_source_address = false;
    (rig, device, [plc, isolated])
}

fn working_station(rig: &Rig) -> Station {
    let station = rig.lan().floor.run(|| Station::reconnecting(GATE, 0));
    station.wait_until_working();
    station
}

#[test]
#[ignore = "needs root"]
fn a_leader_whose_route_leads_to_the_gate_does_not_write_to_it() {
    let (mut rig, _device, _hosts) = retrofitted();
    rig.start_all();
    // The holder would not reach itself, so a busy station draws the lead to another node.
    let leader = (holder(&rig, FLOATING) + 1) % 3;
    let busy = rig.lan().floor.run(|| Station::reconnecting(rig.gate(leader, PORT), 1));
    eventually("the lead has moved", || (holder(&rig, SOURCE) == leader).then_some(()));
    busy.wait_until_working();
    let detour = format!("{FLOATING} dev {} table 187", Lan::INTERFACE);
    rig.lan().nodes[leader].sh(&format!("ip route replace {detour}"));
    sleep(SURVEYS);
    rig.lan().nodes[leader].sh(&format!("ip route del {detour}"));
    busy.finish();
    working_station(&rig).finish();
    let from_the_floor = format!("{}:", Lan::FLOOR);
    for write in rig.writes(0) {
        assert!(write["station"].as_str().unwrap().starts_with(&from_the_floor), "{write}");
    }
}

#[test]
#[ignore = "needs root"]
fn a_node_that_starts_with_its_isolated_interface_down_has_no_route_to_the_gate() {
    let (mut rig, _device, _hosts) = retrofitted();
    rig.lan().nodes[0].sh("ip link set isolated down");
    rig.init();
    (0..3).for_each(|node| rig.start(node));
    await_problem(&rig, "needs a second interface");
    working_station(&rig);
    assert!(rig.lan().nodes[0].try_sh(&format!("ip route get {FLOATING}")).is_err());
}

#[test]
#[ignore = "needs root"]
fn writes_wait_for_a_new_source_address_that_no_node_can_hold() {
    let (mut rig, device) = running();
    let taken = [10, 0, 0, 61].into();
    rig.lan().floor.sh(&format!("ip addr add {taken}/24 dev switch"));
    rig.plant.cells[0].source_address = Some(taken);
    reload(&rig);
    await_problem(&rig, "is in use by the host");

    let mut station = rig.lan().floor.run(|| connect(rig.gate(0, PORT)));
    station.set_read_timeout(Some(SURVEYS)).unwrap();
    send(&mut station, &(1, 1, write_pdu(0, 1))).unwrap();
    assert!(receive(&mut station).is_err());
    assert_eq!(device.take_writer(), None);

    rig.lan().floor.sh(&format!("ip addr del {taken}/24 dev switch"));
    let _station = working_station(&rig);
    assert_eq!(eventually("a write comes", || device.take_writer()).ip(), taken);
}

/// A running cell with both kinds of address, whose controller is on the floor.
fn running() -> (Rig, Recorder) {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    let mut rig = addressed(lan, device.address);
    rig.plant.transit_max = qgate_config::Plant::default().transit_max;
    rig.start_all();
    holder(&rig, SOURCE);
    (rig, device)
}

fn reload(rig: &Rig) {
    rig.init();
    (0..3).for_each(|node| rig.reload(node));
}

#[test]
#[ignore = "needs root"]
fn a_controller_behind_another_interface_stops_no_other() {
    let (mut rig, _device) = running();
    let office = Host::new();
    for (number, node) in rig.lan().nodes.iter().enumerate() {
        node.plug("office", &office, &format!("port{number}"));
        node.sh(&format!("ip addr add 10.0.7.{}/24 dev office", number + 1));
    }
    let stray = controller("mixer", SocketAddr::from(([10, 0, 7, 11], 502)), PORT + 1);
    rig.plant.cells[0].controllers.insert(0, stray);
    reload(&rig);
    await_problem(&rig, &format!("behind both {}", Lan::INTERFACE));
    sleep(SURVEYS);
    working_station(&rig);
}

#[test]
#[ignore = "needs root"]
fn a_release_is_not_undone_while_its_controller_has_the_floating_address() {
    let (rig, _device) = running();
    let release = ["release", PLANT_FILE, "--cell", CELL];
    let undo = || rig.qgate(&[&release[..], &["--undo"]].concat());
    rig.succeed(&release);
    sleep(SURVEYS);
    rig.lan().floor.sh(&format!("ip addr add {FLOATING}/24 dev switch"));
    eventually("a node has heard the controller", || {
        let files = NODES.iter().map(|node| rig.log_file(node));
        let mut logs = files.map(|file| std::fs::read_to_string(file).unwrap());
        logs.any(|log| log.contains("in use by")).then_some(())
    });
    let refusal = String::from_utf8(undo().stderr).unwrap();
    assert!(refusal.contains("still answers on the stations' network"), "{refusal}");

    rig.lan().floor.sh(&format!("ip addr del {FLOATING}/24 dev switch"));
    eventually("the release has ended", || undo().status.success().then_some(()));
    working_station(&rig);
}

#[test]
#[ignore = "needs root"]
fn an_edit_that_is_taken_back_on_the_holder_leaves_it_able_to_hand_over() {
    let (mut rig, _device) = running();
    let node = holder(&rig, FLOATING);
    for address in [[10, 0, 0, 59].into(), FLOATING] {
        rig.plant.cells[0].controllers[0].floating_address = Some(address);
        rig.init();
        rig.reload(node);
        let listens =
            || rig.lan().nodes[node].sh("ip -4 addr show lo").contains(&address.to_string());
        eventually("it has reloaded", || listens().then_some(()));
    }
    working_station(&rig).finish();
    let node = holder(&rig, FLOATING);
    let mut idle = rig.lan().floor.run(|| connect(GATE));
    let mut write = || send(&mut idle, &(9, 1, write_pdu(0, 1))).and_then(|()| receive(&mut idle));
    write().unwrap();
    eventually("the answer is acknowledged", || {
        let sockets = rig.lan().nodes[node].sh("ss -Htn state established sport 502");
        (sockets.split_whitespace().nth(1) == Some("0")).then_some(())
    });
    rig.stop(node);
    holder(&rig, FLOATING);
    write().unwrap();
}

#[test]
#[ignore = "needs root"]
fn a_release_is_not_undone_while_its_controller_is_heard_nowhere() {
    for path_check in [Duration::from_secs(1), Duration::ZERO] {
        let (mut rig, _device, [plc, _isolated]) = retrofitted();
        rig.plant.path_check = path_check;
        rig.start_all();
        let release = ["release", PLANT_FILE, "--cell", CELL];
        let undo = || rig.qgate(&[&release[..], &["--undo"]].concat());
        rig.succeed(&release);
        plc.sh("ip link set wire down");
        eventually("the paths are cut", || {
            let log = |node| std::fs::read_to_string(rig.log_file(node)).unwrap();
            let is_cut = |node| log(node).contains("path to a controller is cut");
            (path_check.is_zero() || NODES.into_iter().all(is_cut)).then_some(())
        });
        let refusal = String::from_utf8(undo().stderr).unwrap();
        assert!(refusal.contains("no node hears oven"), "{refusal}");
        await_problem(&rig, "Released: the gate");

        plc.sh("ip link set wire up");
        eventually("the release has ended", || undo().status.success().then_some(()));
        working_station(&rig);
    }
}
