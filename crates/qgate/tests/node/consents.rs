//! Nodes that run from bundles begin a chain once, on an administrator's word.

use std::ops::Range;

use crate::office::Office;
use crate::rig::eventually;

fn reinstall(office: &mut Office, nodes: Range<usize>) {
    office.run_only(0..0);
    office.rig.cluster.nodes.iter().for_each(|node| _ = node.lose_memo());
    office.shell("rm -rf data etc/*/keys/*.ran");
    office.run_only(nodes);
}

#[test]
fn no_backup_of_the_key_folder_from_before_the_first_start_begins_a_second_chain() {
    let mut office = Office::plan("--cells 1 --controllers 2", |_| {});
    office.copy_to("backup");
    office.run_only(0..3);
    office.qgate("status plant.toml");
    office.rig.cluster.wait_until_ready().unwrap();
    reinstall(&mut office, 0..3);
    for restore in ["cp -a backup/keys/. keys", "rm -r keys && cp -a backup/keys keys"] {
        office.shell(restore);
        let ran = office.qgate("status plant.toml");
        assert_eq!((ran.code, ran.err.contains("may now begin")), (1, false), "{ran:?}");
    }
}

#[test]
fn a_copied_key_folder_begins_a_cell_that_never_ran_by_the_advice_of_status() {
    let mut office = Office::plan("--cells 1 --controllers 2", |_| {});
    office.copy_to("laptop");
    office.run_only(0..3);
    eventually(|| {
        let out = office.qgate("status laptop/plant.toml").out;
        out.contains("--forget").then_some(()).ok_or(out)
    });
    office.qgate("init laptop/plant.toml --forget h1-c01").succeeds();
    office.qgate("apply laptop/plant.toml --reason new").succeeds();
    office.rig.cluster.wait_until_ready().unwrap();
    assert!(!office.await_events("--forget", 3).contains("loss"));
}

#[test]
fn a_look_at_the_first_node_of_a_cell_spends_no_consent() {
    let mut office = Office::plan("--cells 1 --controllers 2", |_| {});
    for nodes in [0..1, 0..3] {
        reinstall(&mut office, nodes);
        office.qgate("status plant.toml");
    }
    office.rig.cluster.wait_until_ready().unwrap();
}

#[test]
fn the_files_of_a_revision_consent_for_none_of_its_cells() {
    let mut office = Office::start(|_| {});
    office.run_only(0..0);
    office.apply("unaware --force").ends(1, "0 of 3");
    office.qgate("bundle plant.toml --to etc").succeeds();
    office.rig.cluster.nodes.iter().for_each(|node| node.lose_memo().unwrap());
    office.shell("rm -r data etc/*/keys/*.ran");
    office.run_only(0..3);
    office.qgate("revisions plant.toml 1 --to bob").succeeds();
    office.shell("cp keys/admin.signer keys/read.token bob/keys");
    let ran = office.qgate("status bob/plant.toml");
    assert_eq!((ran.code, ran.err.contains("may now begin")), (1, false), "{ran:?}");
}

#[test]
fn machines_that_are_installed_afresh_from_their_first_bundles_wait_for_a_loss_to_be_accepted() {
    let mut office = Office::start(|_| {});
    office.rig.station(0, 0).set(1);
    office.run_only(0..0);
    office.rig.cluster.nodes.iter().for_each(|node| node.lose_memo().unwrap());
    office.shell("rm -r data etc/*/keys/*.ran");
    office.run_only(0..3);
    office.apply("again");
    eventually(|| {
        let ran = office.qgate("status plant.toml");
        assert_eq!((ran.code, ran.err.contains("may now begin")), (1, false), "{ran:?}");
        ran.out.contains("awaits an administrator").then_some(()).ok_or(ran.out)
    });
    office.qgate("accept-loss plant.toml --all").succeeds();
    office.rig.cluster.wait_until_ready().unwrap();
}

#[test]
fn a_move_of_a_cell_that_has_not_begun_ends_and_leaves_its_consent() {
    let mut office = Office::plan("--cells 1 --controllers 2", |_| {});
    office.run_only(0..3);
    office.qgate("move plant.toml --cell h1-c01").ends(1, "no whole chain to move");
    office.qgate("status plant.toml");
    office.rig.cluster.wait_until_ready().unwrap();
}

/// Loses a cell's machines, and installs them from the bundles of the key folder in `source`. An
/// older one, in `backup`, has meanwhile planned the cell again.
fn planned_again(source: &str) -> Office {
    let mut later = None;
    let mut office = Office::start_for("--cells 2 --controllers 1", |plant| {
        std::fs::remove_file(plant.keys.join("roster")).unwrap();
        later = plant.cells.pop();
    });
    office.copy_to("backup");
    office.rig.plant.cells.extend(later);
    office.apply("added").ends(0, "may now begin");
    office.run_only(0..0);
    office.shell("cp plant.toml backup");
    office.qgate("init backup/plant.toml").succeeds();
    office.qgate(&format!("bundle {source}/plant.toml --to etc")).succeeds();
    reinstall(&mut office, 0..3);
    office
}

fn assert_no_consent(office: &Office, commands: &[&str]) {
    for command in commands {
        let ran = office.qgate(&format!("{command} backup/plant.toml"));
        assert!(!ran.err.contains("may now begin"), "it consents again");
    }
}

#[test]
fn a_key_folder_that_is_older_than_a_lost_cell_does_not_begin_it_again() {
    for commands in [&["status"][..], &["init", "status"], &["apply --reason again", "status"]] {
        assert_no_consent(&planned_again("."), commands);
    }
}

#[test]
fn nor_does_it_if_the_machines_have_its_own_bundles() {
    let office = planned_again("backup");
    for _ in 0..5 {
        assert_no_consent(&office, &["status", "apply --reason again"]);
    }
}

#[test]
fn a_cell_that_was_planned_while_no_node_answered_begins() {
    let mut later = None;
    let mut office = Office::start_for("--cells 2 --controllers 1", |plant| {
        std::fs::remove_file(plant.keys.join("roster")).unwrap();
        later = plant.cells.pop();
    });
    office.apply("first").succeeds();
    office.run_only(0..0);
    office.rig.plant.cells.extend(later);
    office.save();
    office.qgate("init plant.toml").succeeds();
    office.run_only(0..3);
    office.apply("added").ends(0, "may now begin");
}

#[test]
fn a_copied_key_folder_begins_a_cell_that_the_nodes_show_to_be_new() {
    for is_planned_in_the_dark in [false, true] {
        let mut later = None;
        let mut office = Office::start_for("--cells 2 --controllers 1", |plant| {
            std::fs::remove_file(plant.keys.join("roster")).unwrap();
            later = plant.cells.pop();
        });
        office.apply("first").succeeds();
        office.shell("cp -r keys copy && rm -r keys && mv copy keys");
        office.rig.plant.cells.extend(later);
        office.save();
        if is_planned_in_the_dark {
            office.run_only(0..0);
            office.qgate("init plant.toml").ends(0, "this key folder is a copy");
            office.run_only(0..3);
        }
        office.apply("added").ends(0, "may now begin");
    }
}

#[test]
fn a_key_folder_of_hard_links_has_no_consent() {
    let mut office = Office::plan("--cells 1 --controllers 2", |_| {});
    office.shell("mkdir links && cp -al plant.toml tags.csv keys links");
    office.run_only(0..3);
    office.qgate("status plant.toml");
    office.rig.cluster.wait_until_ready().unwrap();
    reinstall(&mut office, 0..3);
    let ran = office.qgate("status links/plant.toml");
    assert!(!ran.err.contains("may now begin"), "it consents again");
}
