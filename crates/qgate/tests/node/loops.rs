//! Nodes that run several event loops.

use std::fs;

use crate::rig::Rig;

const CELLS: usize = 12;

fn start(rig: &mut Rig, node: usize, loops: u8) {
    let node = &mut rig.cluster.nodes[node];
    node.environment = vec![("QGATE_LOOPS", loops.to_string().into())];
    node.start().unwrap();
}

fn loop_threads(rig: &Rig, node: usize) -> usize {
    let threads = fs::read_dir(format!("/proc/{}/task", rig.cluster.nodes[node].id().unwrap()));
    let names =
        threads.unwrap().filter_map(|it| fs::read_to_string(it.ok()?.path().join("comm")).ok());
    names.filter(|name| name == "qgate-loop\n").count()
}

#[test]
fn nodes_work_together_whatever_their_numbers_of_loops_and_restart_with_another() {
    let mut rig = Rig::prepare_for(&format!("--cells {CELLS} --controllers 1"));
    (0..3).zip([1, 2, 3]).for_each(|(node, loops)| start(&mut rig, node, loops));
    let mut sent = Vec::new();
    // The first node dials both others, and the last is dialled by both.
    for (restarted, loops) in [(0, 4), (2, 1), (1, 3), (0, 2)] {
        rig.cluster.nodes[restarted].kill();
        start(&mut rig, restarted, loops);
        rig.cluster.wait_until_ready().unwrap();
        assert_eq!(loop_threads(&rig, restarted), usize::from(loops));
        for node in 0..3 {
            let value = sent.len() as u16 + 1;
            (0..CELLS).for_each(|cell| rig.station(node, cell).set(value));
            sent.push(value);
        }
        rig.await_snapshot(restarted, |it| {
            it.cells.len() == CELLS && it.peers.iter().filter(|peer| peer.connected).count() == 2
        });
    }
    rig.devices.iter().for_each(|device| assert_eq!(device.values(), sent));
}
