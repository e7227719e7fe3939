//! Changes that are meant for some of a plant's nodes reach just those.

use crate::office::Office;
use crate::rig::eventually;

const TWO_HALLS: &str = "--cells 2 --halls 2 --controllers 1";

fn try_in_first_hall(office: &Office) {
    office.set_scale("2");
    office.apply("trial --hall h1").ends(0, "3 of 3");
}

#[test]
fn status_log_and_release_keep_to_one_hall() {
    let mut office = Office::start_for("--cells 12 --halls 2 --controllers 1", |_| {});
    let cells = Vec::from_iter(office.rig.plant.cells.iter().map(|it| it.name.clone()));
    [(0, 0), (3, 6)].into_iter().for_each(|(node, cell)| office.rig.station(node, cell).set(1));
    eventually(|| {
        let log = office.qgate("log --plant plant.toml --hall h2").out;
        assert!(!log.contains(&cells[0]), "{log}");
        log.contains(&cells[6]).then_some(()).ok_or(log)
    });

    let released = office.qgate_patiently("release plant.toml --hall h2").ends(0, "Now move").out;
    assert_eq!(released.matches("has released h2-").count(), 18, "{released}");
    assert!(!released.contains("h1-"), "{released}");
    office.qgate_patiently("status plant.toml --hall h2").ends(1, "0 of 6 cells writable");
    office.qgate_patiently("release plant.toml --hall h2 --undo").ends(0, "guards");
    office.await_status(0, |_| true);

    office.run_only(0..3);
    eventually(|| {
        let ran = office.qgate("status plant.toml --hall h1 --all");
        assert!(!ran.out.contains("h2"), "{ran:?}");
        (ran.code == 0 && ran.out.contains("3 of 3 nodes up")).then_some(()).ok_or(ran.out)
    });
    office.qgate("release plant.toml --hall h2").ends(1, "missed");
    for command in ["status", "release", "log --plant"] {
        office.qgate(&format!("{command} plant.toml --hall h3")).ends(2, "h3");
    }
}

#[test]
fn a_trial_does_not_spread_through_a_removed_cell() {
    let mut office = Office::start_for("--cells 3 --halls 2 --controllers 1", |plant| {
        std::fs::remove_file(plant.keys.join("roster")).unwrap();
        plant.cells.sort_by_key(|cell| cell.name.ends_with('2'));
        plant.cells[2].nodes = [2, 3, 4].map(|node| plant.nodes[node].name.clone());
    });
    office.rig.plant.cells.pop();
    office.apply("removed").succeeds();
    try_in_first_hall(&office);
    office.rig.await_snapshot(3, |it| it.peers.iter().any(|peer| peer.plant_differs));
    std::thread::sleep(std::time::Duration::from_secs(2));
    office.await_revisions(&[2, 2, 2, 1, 1, 1]);
}

#[test]
fn a_bundle_for_another_hall_has_the_revision_from_before_the_trial() {
    let mut office = Office::start_for(TWO_HALLS, |_| {});
    office.apply("first").succeeds();
    try_in_first_hall(&office);
    office.run_only(0..5);
    office.qgate("bundle plant.toml --to etc").succeeds();
    office.shell(&format!("rm -r data/{}", office.name(5)));
    office.run_only(0..6);
    office.await_revisions(&[2, 2, 2, 1, 1, 1]);
}

#[test]
fn a_trial_that_goes_on_to_a_second_hall_gets_into_its_bundles() {
    let office = Office::start_for(TWO_HALLS, |_| {});
    try_in_first_hall(&office);
    office.qgate("bundle plant.toml --to new").ends(2, "a trial in another hall");
    office.apply("trial --hall h2").succeeds();
    office.qgate("bundle plant.toml --to new").succeeds();
}

#[test]
fn a_running_cell_cannot_be_removed_together_with_its_nodes() {
    let mut office = Office::start_for(TWO_HALLS, |_| {});
    let whole = office.rig.plant.clone();
    for _before_and_after_the_first_revision in 0..2 {
        office.rig.plant.cells.pop();
        office.rig.plant.nodes.truncate(3);
        office.apply("both").ends(2, "would never hear of its removal");
        office.rig.plant = whole.clone();
        office.apply("whole").succeeds();
    }
    office.rig.plant.cells.pop();
    office.apply("cell").succeeds();
    office.rig.plant.nodes.truncate(3);
    office.apply("nodes").succeeds();
}

#[test]
fn a_node_that_is_dropped_unheard_is_named() {
    let mut office = Office::start_for(TWO_HALLS, |_| {});
    office.apply("first").succeeds();
    office.rig.cluster.nodes[3..].iter().for_each(|node| node.pause());
    office.rig.plant.cells.pop();
    office.rig.plant.nodes.truncate(3);
    office.apply("both").ends(1, "have left the plant").ends(1, &office.name(5));
    office.apply("again").succeeds();
}

#[test]
fn one_device_in_two_cells_is_refused_even_in_a_first_plant_file() {
    let mut office = Office::plan(TWO_HALLS, |_| {});
    office.shell("rm -r keys");
    let device = office.rig.plant.cells[0].controllers[0].address.clone();
    office.rig.plant.cells[1].controllers[0].address = device;
    office.save();
    office.qgate("init plant.toml").ends(2, "both list the device");
}

#[test]
fn a_reload_on_an_overtaken_bundle_is_no_refusal() {
    let office = Office::start(|_| {});
    office.apply("first").succeeds();
    office.shell(&format!("echo '[[mistake' >> etc/{}/plant.toml", office.name(0)));
    office.rig.signal_reload();
    office.rig.await_snapshot(0, |it| it.reload_error.is_some());
    for scale in ["2", "3"] {
        office.qgate("bundle plant.toml --to stale").succeeds();
        office.set_scale(scale);
        office.apply("scale").succeeds();
    }
    office.rig.signal_reload();
    office.rig.await_snapshot(0, |it| it.reload_error.is_some());
    office.shell("cp -r stale/* etc");
    office.rig.signal_reload();
    office.rig.await_snapshot(0, |it| it.reload_error.is_none());
}
