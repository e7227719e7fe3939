//! A node that gets a chain also gets the revisions that the chain names.

use std::fs;

use qgate_config::revision::Shelf;

use crate::office::Office;
use crate::rig::eventually;

/// The first cell has a write of 7 under each of two revisions, which give it different scales.
fn with_two_revisions(size: &str, options: &str) -> Office {
    let office = Office::start_for(size, |_| {});
    for scale in ["1000", "10"] {
        office.set_scale(scale);
        office.apply(&format!("scale {options}")).succeeds();
        office.rig.station_at("127.0.9.1", 0, 0).set(7);
    }
    office
}

fn await_both_scales(office: &Office, node: usize) {
    let (cell, node) = (&office.rig.plant.cells[0].name, office.name(node));
    eventually(|| {
        let log = office.qgate(&format!("log data/{node} --cell {cell} --format jsonl")).out;
        let lines = log.lines().map(|it| serde_json::from_str::<serde_json::Value>(it).unwrap());
        let mut values = Vec::from_iter(lines.filter_map(|line| line["tags"][0]["value"].as_f64()));
        values.dedup();
        (values == [7000.0, 70.0]).then_some(()).ok_or(log)
    });
}

#[test]
fn a_node_with_a_new_disk_reads_old_writes_with_the_tags_of_their_day() {
    let mut office = with_two_revisions("--cells 1 --controllers 1", "");
    let node = &mut office.rig.cluster.nodes[2];
    node.kill();
    fs::remove_dir_all(&node.data).unwrap();
    node.start().unwrap();
    await_both_scales(&office, 2);
}

#[test]
fn a_cell_that_moves_to_other_nodes_takes_its_revisions_along() {
    let mut office = with_two_revisions("--cells 2 --halls 2 --controllers 1", "--hall h1");
    assert_eq!(Shelf::of(&office.rig.cluster.nodes[3].data).ids().unwrap(), []);
    office.rig.plant.cells[0].nodes = office.rig.plant.cells[1].nodes.clone();
    // Both halls use the same ports.
    office.rig.plant.cells[0].controllers[0].port += 1;
    office.apply("move").succeeds();
    office.qgate(&format!("move plant.toml --cell {}", office.rig.plant.cells[0].name)).succeeds();
    office.rig.cluster.nodes[..3].iter_mut().for_each(|node| node.kill());
    (3..6).for_each(|node| await_both_scales(&office, node));
}

#[test]
fn a_move_takes_no_node_out_that_alone_has_a_revision() {
    let mut office = with_two_revisions("--cells 2 --halls 2 --controllers 1", "--hall h1");
    for node in [1, 2].map(|node| office.name(node)) {
        office.shell(&format!("truncate -s 0 data/{node}/revisions/000001-*"));
    }
    office.rig.plant.cells[0].nodes = [3, 1, 2].map(|node| office.name(node));
    office.rig.plant.cells[0].controllers[0].port += 1;
    office.apply("move").succeeds();
    let command = format!("move plant.toml --cell {}", office.rig.plant.cells[0].name);
    office.qgate(&command).ends(1, "no other node has copied revision 1-");
}
