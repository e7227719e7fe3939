//! `qgate apply` changes all that it says, and nothing if it refuses.

use crate::office::Office;

const TWO_HALLS: &str = "--cells 2 --halls 2 --controllers 2";

#[test]
fn a_trial_stays_in_its_hall_and_the_rest_of_the_plant_is_asked_before_it_follows() {
    let mut office = Office::start_for(TWO_HALLS, |_| {});
    let _taken = office.block(&[1]);
    office.apply("trial --hall h2").succeeds();
    office.run_only(3..6);
    office.run_only(0..6);
    for options in ["rest --hall h1", "rest"] {
        office.apply(options).ends(2, "nothing changed").ends(2, "can't listen");
    }
    office.await_revisions(&[0, 0, 0, 1, 1, 1]);
}

#[test]
fn a_change_for_one_hall_reaches_the_nodes_of_the_cell_that_it_removes() {
    let mut office = Office::start_for(TWO_HALLS, |plant| plant.cells[1].hall = Some("h1".into()));
    office.apply("first").succeeds();
    office.rig.plant.cells.pop();
    office.apply("removed --hall h1").ends(0, "6 of 6");
}

#[test]
fn a_refused_change_leaves_the_key_folder_as_it_was() {
    let mut office = Office::start(|_| {});
    office.apply("first").succeeds();
    office.copy_to("before");
    let _taken = office.block(&[1]);
    office.rig.plant.cells[0].controllers[1].address.port += 1;
    office.apply("refused").ends(2, "nothing changed");
    office.shell("diff -r keys before/keys");
}

#[test]
fn a_key_folder_that_cannot_be_written_gives_no_false_exit_status() {
    let office = Office::start(|_| {});
    office.shell("ln -s nowhere keys/revisions");
    office.apply("first").ends(2, "keys/revisions");
    office.await_revisions(&[0; 3]);
}

#[test]
fn two_administrators_with_the_same_files_make_no_more_revisions() {
    let mut office = Office::start(|_| {});
    office.apply("first").succeeds();
    office.copy_to("other");
    office.rig.plant.cells[0].controllers.pop();
    office.apply("second").succeeds();
    office.shell("cp plant.toml other");
    for folder in ["other", ".", "other"] {
        office.qgate(&format!("apply {folder}/plant.toml --reason same")).ends(0, "revision 2.");
    }
    office.qgate("bundle other/plant.toml --to bundles").succeeds();
}

#[test]
fn a_bind_that_a_node_could_not_restart_on_is_refused() {
    let mut office = Office::start(|_| {});
    office.rig.plant.nodes[2].bind = [192, 0, 2, 3].into();
    office.apply("slip").ends(2, "must be an address of this machine");
    office.rig.plant.nodes[2].bind = [127, 0, 9, 3].into();
    office.apply("slip").ends(2, "nobody would reach the node");
}
