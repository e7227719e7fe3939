//! What a node does when it may have missed a revision, or can't run one.

use std::io::Read;
use std::time::Duration;

use qgate_admin::Client;
use qgate_config::Plant;
use qgate_plant::Signal;

use crate::office::Office;
use crate::rig::{eventually, read};

/// A plant with one revision, whose devices each give their own number from register 7.
fn start() -> Office {
    let office = Office::start(|_| {});
    office.apply("first").succeeds();
    office.rig.devices.iter().zip(0..).for_each(|(device, number)| device.set_register(7, number));
    office
}

/// The device that answers within a second at the first controller's port on the last node.
fn polled_device(office: &Office) -> Option<u8> {
    let (mut station, mut answer) = (office.rig.station(2, 0), [0; 11]);
    station.socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    station.send(&read(7));
    station.socket.read_exact(&mut answer).ok().map(|()| answer[10])
}

#[test]
fn a_node_that_starts_alone_polls_nothing_until_an_administrator_has_applied() {
    let mut office = start();
    office.run_only(0..0);
    office.run_only(2..3);
    (0..8).for_each(|_| assert_eq!(polled_device(&office), None));
    office.qgate("status plant.toml").ends(1, "may have missed a revision");
    office.apply("alone").ends(1, "1 of 3");
    eventually(|| polled_device(&office).map(|it| assert_eq!(it, 0)).ok_or("silence".into()));
}

#[test]
// Open bug 1339.
#[should_panic(expected = "the wrong device answers")]
fn a_running_node_that_a_revision_never_reached_polls_no_wrong_device() {
    let mut office = start();
    office.rig.cluster.nodes[2].signal(Signal::STOP);
    // Their old connections would keep the news for it.
    office.rig.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    office.rig.cluster.nodes[..2].iter_mut().for_each(|node| node.start().unwrap());
    (0..2).for_each(|node| office.await_health(node));
    let [one, other] = &mut office.rig.plant.cells[0].controllers[..] else { unreachable!() };
    std::mem::swap(&mut one.port, &mut other.port);
    office.apply("swap").ends(1, "2 of 3");
    office.rig.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    office.rig.cluster.nodes[2].signal(Signal::CONT);
    (0..20).for_each(|_| assert_ne!(polled_device(&office), Some(1), "the wrong device answers"));
}

#[test]
fn a_node_that_cannot_run_a_revision_ends_the_tokens_and_keys_that_it_ends() {
    let mut office = start();
    let [stolen, blocked] = [1, 2].map(|node| office.name(node));
    office.shell(&format!("cp -r etc/{stolen} stolen"));
    let bundle = Plant::load(office.folder.join("stolen/plant.toml")).unwrap();
    let holders = [&office.rig.plant, &bundle].map(|it| Client::new(it).unwrap());
    holders.iter().for_each(|it| _ = it.revisions(&blocked).unwrap());
    office.qgate("key replace-read plant.toml").succeeds();
    for step in ["replace", "retire"] {
        office.qgate(&format!("key {step} plant.toml --node {stolen}")).succeeds();
    }
    let occupant = office.block(&[2]);
    office.apply("theft --force").ends(1, "1 of 3");
    assert!(holders.iter().all(|it| it.revisions(&blocked).is_err()));
    let status: serde_json::Value = office.qgate("status plant.toml --json").out.parse().unwrap();
    assert_eq!(status["nodes"][2]["honours_revoked"], false);

    drop(occupant);
    office.apply("again --force").ends(1, "2 of 3");
}

#[test]
fn a_revision_that_is_refused_for_reviving_a_token_does_not_revive_it() {
    let office = Office::start(|_| {});
    office.copy_to("older");
    let (old, node) = (Client::new(&office.rig.plant).unwrap(), office.name(0));
    office.qgate("key replace-read plant.toml").succeeds();
    office.hand_out(0);
    eventually(|| old.revisions(&node).err().map(drop).ok_or("it has yet to reload".into()));
    office.qgate("apply older/plant.toml --reason first --force").ends(1, "would bring back");
    assert!(old.revisions(&node).is_err());
}

#[test]
fn a_rival_does_not_undo_a_revocation_that_no_node_could_run() {
    let mut office = start();
    office.copy_to("colleague");
    office.shell("echo >> colleague/plant.toml");
    office.qgate("key replace-read plant.toml").succeeds();
    let _occupants = office.block(&[0, 1, 2]);
    office.apply("leaked --force").ends(1, "0 of 3");
    office.qgate("apply colleague/plant.toml --reason other").ends(2, "would bring back");
}

#[test]
fn a_reload_does_not_undo_the_revocation_in_a_first_revision_that_no_node_could_run() {
    let mut office = Office::start(|_| {});
    let old = Client::new(&office.rig.plant).unwrap();
    office.qgate("key replace-read plant.toml").succeeds();
    let _occupants = office.block(&[0, 1, 2]);
    office.apply("leaked --force").ends(1, "0 of 3");
    office.rig.signal_reload();
    office.rig.await_snapshot(0, |it| it.reload_error.is_none());
    assert!(old.revisions(&office.name(0)).is_err());
}

#[test]
// Open bug 1347.
#[should_panic(expected = "the token still reads")]
fn a_node_that_starts_alone_refuses_a_token_that_was_revoked_meanwhile() {
    let mut office = start();
    let old = Client::new(&office.rig.plant).unwrap();
    office.run_only(0..2);
    office.qgate("key replace-read plant.toml").succeeds();
    office.apply("leaked").ends(1, "2 of 3");
    office.run_only(2..3);
    eventually(|| match old.revisions(&office.name(2)).expect_err("the token still reads") {
        error if error.is_token_refused() => Ok(()),
        error => Err(error.to_string()),
    });
}

#[test]
fn a_restart_does_not_undo_a_revocation_that_no_node_could_run() {
    let mut office = start();
    let old = Client::new(&office.rig.plant).unwrap();
    office.qgate("key replace-read plant.toml").succeeds();
    let _occupants = office.block(&[0, 1, 2]);
    office.apply("leaked --force").ends(1, "0 of 3");
    office.run_only(0..2);
    office.run_only(0..3);
    eventually(|| match old.revisions(&office.name(2)).expect_err("the token reads again") {
        error if error.is_token_refused() => Ok(()),
        error => Err(error.to_string()),
    });
}
