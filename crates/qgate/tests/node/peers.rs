//! Who can open a link, and what unauthenticated connections can't do to one.

use std::io::Write;
use std::net::TcpStream;

use qgate_admin::Snapshot;
use qgate_config::keys;

use crate::rig::Rig;

fn is_linked(node: &Snapshot) -> bool {
    node.peers.iter().all(|peer| peer.connected)
}

#[test]
fn unauthenticated_connections_on_the_peer_port_keep_no_node_out() {
    let mut rig = Rig::start();
    let port = rig.address(2, rig.plant.nodes[2].peer_port);
    let mut sockets = Vec::from_iter((0..200).map(|_| TcpStream::connect(port).unwrap()));
    for (socket, byte) in sockets.iter_mut().step_by(2).zip(0u8..) {
        // The node may have hung up already.
        let _ = socket.write_all(&[byte; 300]);
    }
    rig.cluster.nodes[0].kill();
    rig.cluster.nodes[0].start().unwrap();

    rig.await_snapshot(2, is_linked);
    rig.station(2, 0).set(1);
}

#[test]
fn a_node_with_an_unknown_key_gets_no_link_until_its_peers_reload() {
    let mut rig = Rig::start();
    rig.cluster.nodes[2].stop().unwrap();
    keys::replace_node_key(&rig.plant, &rig.plant.nodes[2].name).unwrap();
    rig.cluster.nodes[2].start().unwrap();
    let blames_the_key =
        |node: &Snapshot| node.peers[1].error.as_ref().is_some_and(|e| e.contains("key"));
    rig.await_snapshot(0, blames_the_key);
    rig.await_snapshot(2, |node| node.peers.iter().all(|peer| !peer.connected));
    rig.station(0, 0).set(1);

    rig.signal_reload();
    rig.await_snapshot(2, |node| is_linked(node) && node.cells[0].status.writable);
    rig.station(2, 0).set(2);
}

#[test]
fn a_retired_key_loses_the_link_that_it_holds() {
    let rig = Rig::start();
    let name = &rig.plant.nodes[0].name;
    keys::replace_node_key(&rig.plant, name).unwrap();
    keys::retire_node_keys(&rig.plant, name).unwrap();
    rig.cluster.nodes[1].signal(qgate_plant::Signal::HUP);
    rig.await_snapshot(1, |node| !node.peers[0].connected && node.peers[1].connected);

    rig.signal_reload();
    (0..3).for_each(|node| rig.await_snapshot(node, is_linked));
}

#[test]
fn nodes_that_disagree_about_the_plant_file_say_so_and_carry_on() {
    let mut rig = Rig::start();
    rig.plant.cells[0].hall = Some("annexe".into());
    rig.save();
    rig.cluster.nodes[0].signal(qgate_plant::Signal::HUP);
    rig.await_snapshot(0, |node| node.peers.iter().all(|peer| peer.plant_differs));
    rig.await_snapshot(1, |node| node.peers[0].plant_differs && !node.peers[1].plant_differs);
    rig.station(0, 0).set(1);

    rig.signal_reload();
    rig.await_snapshot(0, |node| is_linked(node) && node.peers.iter().all(|p| !p.plant_differs));
}
