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
    eventually(|| scales(office, &format!("data/{}", office.name(node))));
}

/// Fails unless a search of that `place` gives each write its own scale.
fn scales(office: &Office, place: &str) -> Result<(), String> {
    let cell = &office.rig.plant.cells[0].name;
    let log = office.qgate(&format!("log {place} --cell {cell} --format jsonl")).out;
    let lines = log.lines().map(|it| serde_json::from_str::<serde_json::Value>(it).unwrap());
    let mut values = Vec::from_iter(lines.filter_map(|line| line["tags"][0]["value"].as_f64()));
    values.dedup();
    (values == [7000.0, 70.0]).then_some(()).ok_or(log)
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

/// Archives two revisions, loses all three disks, and restores them with the files in `folder`.
fn restored_with(folder: &str) -> Office {
    let mut office = Office::start_for("--cells 1 --controllers 1", |plant| {
        plant.archive = Some(plant.keys.with_file_name("archive").display().to_string());
    });
    office.set_scale("1");
    office.apply("first").succeeds();
    office.copy_to("backup");
    for scale in ["1000", "10"] {
        office.set_scale(scale);
        office.apply("scale").succeeds();
        office.rig.station_at("127.0.9.1", 0, 0).set(7);
    }
    office.shell("mkdir archive");
    eventually(|| {
        office.qgate(&format!("archive plant.toml data/{} --to archive", office.name(0)));
        scales(&office, "archive")
    });
    office.run_only(0..0);
    office.rig.cluster.nodes.iter().for_each(|node| node.lose_memo().unwrap());
    office.shell("rm -r data/* etc/*");
    office.qgate(&format!("bundle {folder}/plant.toml --to etc")).succeeds();
    for data in (0..3).map(|node| format!("data/{}/history", office.name(node))) {
        office.shell(&format!("mkdir -p {data} && cp -r archive/h1-c01 {data}"));
    }
    office.run_only(0..3);
    eventually(|| {
        let ran = office.qgate("accept-loss plant.toml --all");
        ran.out.contains("h1-c01").then_some(()).filter(|()| ran.code == 0).ok_or(ran.err)
    });
    office
}

#[test]
fn nodes_that_are_all_restored_copy_the_earlier_revisions_from_the_archive() {
    let office = restored_with(".");
    (0..3).for_each(|node| await_both_scales(&office, node));
    eventually(|| scales(&office, "--plant plant.toml"));
    office.qgate("revisions plant.toml 1 --to old").succeeds();
}

#[test]
fn so_they_do_behind_a_revision_that_the_key_folder_had_lost() {
    let office = restored_with("backup");
    let lost = Shelf::of(&office.rig.plant.keys).ids().unwrap()[2];
    office.rig.await_snapshot(0, |it| it.cells[0].status.revision.is_some_and(|it| it.number == 3));
    office.qgate("apply backup/plant.toml --reason found").ends(2, "--after");
    office.qgate(&format!("apply backup/plant.toml --reason found --after {lost}")).succeeds();
    (0..3).for_each(|node| await_both_scales(&office, node));
}
