//! Changes that would leave a cell on a network where it can't work.

use std::net::{IpAddr, SocketAddr};

use qgate_config::Node;
use qgate_netlab::Host;

use crate::addresses::{FLOATING, GATE, SOURCE, addressed};
use crate::recorder::Recorder;
use crate::rig::{CELL, Lan, PLANT_FILE, Process, Rig, eventually};
use crate::station::Station;

const APPLY: &[&str] = &["apply", PLANT_FILE, "--reason", "a change"];

fn start() -> (Rig, Recorder) {
    let (lan, address) = (Lan::new(), SocketAddr::new(Lan::FLOOR, 5020));
    // Otherwise it may take that of a port which is added later, and lose the nodes for a while.
    lan.floor.sh("ip link set switch address 02:00:00:00:00:01");
    let device = lan.floor.run(|| Recorder::on(address));
    let mut rig = addressed(lan, address);
    rig.start_all();
    (rig, device)
}

fn assert_ends(rig: &Rig, command: &[&str], code: i32, words: &str) {
    let done = rig.qgate(command);
    let said = String::from_utf8_lossy(&done.stderr);
    assert!(done.status.code() == Some(code) && said.contains(words), "{done:?}");
}

#[test]
#[ignore = "needs root"]
fn an_address_that_no_node_could_hold_is_refused() {
    let (mut rig, _device) = start();
    let [slip, free] = [[10, 0, 11, 61], [10, 0, 0, 61]].map(IpAddr::from);
    for (source, floating, code, words) in [
        (slip, FLOATING, 2, "none of this node's networks"),
        (SOURCE, slip, 2, "none of this node's networks"),
        (IpAddr::from([10, 0, 0, 62]), FLOATING, 2, "is in use by the host"),
        (free, FLOATING, 0, ""),
    ] {
        rig.lan().floor.sh("ip addr replace 10.0.0.62/24 dev switch");
        let cell = &mut rig.plant.cells[0];
        (cell.source_address, cell.controllers[0].floating_address) =
            (Some(source), Some(floating));
        rig.init();
        assert_ends(&rig, APPLY, code, words);
    }
}

#[test]
#[ignore = "needs root"]
fn a_move_to_nodes_that_reach_no_controller_stops_while_the_cell_works() {
    let (mut rig, _device) = start();
    let names = ["d", "e", "f"];
    let hosts = Vec::from_iter(names.into_iter().zip(4..).map(|(name, number)| {
        let (host, floor) = (Host::new(), &rig.lan().floor);
        host.plug(Lan::INTERFACE, floor, &format!("port{number}"));
        floor.sh(&format!("ip link set port{number} master switch"));
        host.sh(&format!("ip addr add 10.0.0.{number}/24 dev {}", Lan::INTERFACE));
        host.sh(&format!("ip route add unreachable {}", Lan::FLOOR));
        let like = rig.plant.nodes[0].clone();
        rig.plant.nodes.push(Node { name: name.into(), host: format!("10.0.0.{number}"), ..like });
        host
    }));
    rig.plant.cells[0].nodes = names.map(String::from);
    rig.init();
    let _nodes = Vec::from_iter(hosts.iter().zip(names).map(|(host, name)| {
        let mut command = rig.command(&["run", PLANT_FILE, "--node", name, "--data", name]);
        host.run(|| Process::spawn(&mut command))
    }));
    eventually("all nodes run it", || rig.qgate(APPLY).status.success().then_some(()));
    assert_ends(&rig, &["move", PLANT_FILE, "--cell", CELL], 1, "d can't serve the cell");
    rig.lan().floor.run(|| Station::reconnecting(GATE, 0)).wait_until_working();

    rig.plant.cells[0].nodes = ["a", "b", "c"].map(String::from);
    rig.init();
    rig.succeed(APPLY);
    rig.succeed(&["move", PLANT_FILE, "--cell", CELL]);
}

#[test]
#[ignore = "needs root"]
fn a_floating_address_that_another_host_has_is_refused() {
    let (mut rig, _device) = start();
    rig.lan().floor.sh("ip addr add 10.0.0.62/24 dev switch");
    rig.plant.cells[0].controllers[0].floating_address = Some([10, 0, 0, 62].into());
    rig.init();
    assert_ends(&rig, APPLY, 2, "is in use by the host");
    // That host may be about to give it up.
    rig.succeed(&[APPLY, &["--force"]].concat());
}

#[test]
#[ignore = "needs root"]
fn a_source_address_on_a_network_without_the_controllers_is_refused() {
    let (mut rig, _device) = start();
    let _office = rig.lan().isolated_switch();
    for (node, number) in rig.lan().nodes.iter().zip(1..) {
        node.sh(&format!("ip addr add 10.0.11.{number}/24 dev isolated"));
    }
    rig.plant.cells[0].source_address = Some([10, 0, 11, 61].into());
    rig.init();
    assert_ends(&rig, APPLY, 2, "10.0.11.61");
}

#[test]
#[ignore = "needs root"]
fn a_broadcast_address_is_refused_as_a_source_or_a_floating_address() {
    let (mut rig, _device) = start();
    rig.plant.cells[0].source_address = Some([10, 0, 0, 255].into());
    rig.init();
    assert_ends(&rig, APPLY, 2, "10.0.0.255");
    let cell = &mut rig.plant.cells[0];
    (cell.source_address, cell.controllers[0].floating_address) =
        (Some(SOURCE), Some([10, 0, 0, 255].into()));
    rig.init();
    assert_ends(&rig, APPLY, 2, "is the broadcast address");
}
