//! What a node does when it may have missed a revision, or can't run one.

use std::io::Read;
use std::net::TcpListener;
use std::time::Duration;

use qgate_admin::Client;
use qgate_config::Plant;
use qgate_plant::Signal;

use crate::office::{Office, Ran};
use crate::rig::{QGATE, eventually, read};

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

fn swap_ports(office: &mut Office) {
    let [one, other] = &mut office.rig.plant.cells[0].controllers[..] else { unreachable!() };
    std::mem::swap(&mut one.port, &mut other.port);
}

/// Pauses the last node, applies a swap with these `options`, and then lets that node run alone.
fn swap_behind_its_back(options: &str) -> Ran {
    let mut office = start();
    office.rig.cluster.nodes[2].signal(Signal::STOP);
    // Their old connections would keep the news for it.
    office.rig.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    office.rig.cluster.nodes[..2].iter_mut().for_each(|node| node.start().unwrap());
    (0..2).for_each(|node| office.await_health(node));
    swap_ports(&mut office);
    let ran = office.apply(&format!("swap {options}"));
    if ran.code == 2 {
        office.await_revisions(&[1, 1]);
        return ran;
    }
    office.rig.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    office.rig.cluster.nodes[2].signal(Signal::CONT);
    (0..20).for_each(|_| assert_ne!(polled_device(&office), Some(1), "the wrong device answers"));
    ran
}

#[test]
fn a_running_node_that_a_revision_never_reached_polls_no_wrong_device() {
    swap_behind_its_back("").ends(2, "could go on polling");
}

#[test]
// Open bug 1339.
#[should_panic(expected = "the wrong device answers")]
fn nor_does_it_if_the_revision_was_forced() {
    swap_behind_its_back("--force");
}

#[test]
fn a_silent_node_holds_up_no_other_change_and_a_stopped_one_no_swap() {
    let mut office = start();
    office.rig.cluster.nodes[2].signal(Signal::STOP);
    let [one, other] = &mut office.rig.plant.cells[0].controllers[..] else { unreachable!() };
    (one.name, other.port) = ("renamed".into(), other.port + 100);
    office.apply("tidied").ends(1, "2 of 3");
    office.run_only(0..2);
    swap_ports(&mut office);
    office.apply("swap").ends(1, "2 of 3");
}

#[test]
fn a_first_revision_swaps_no_ports_while_a_node_is_stopped() {
    let mut office = Office::start(|_| {});
    office.run_only(0..2);
    swap_ports(&mut office);
    office.apply("swap").ends(2, "could go on polling");
}

#[test]
// Open bug 1339.
#[should_panic(expected = "the wrong device answers")]
fn a_node_that_has_missed_every_revision_and_starts_alone_polls_no_wrong_device() {
    let mut office = Office::start(|_| {});
    office.rig.devices[1].set_register(7, 1);
    office.run_only(0..2);
    office.apply("first").ends(1, "2 of 3");
    swap_ports(&mut office);
    office.apply("swap").ends(1, "2 of 3");
    office.run_only(2..3);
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

/// Applies the end of `read.token` in a revision that no node can run, while the ports live.
fn revoke_in_vain(office: &mut Office) -> (Client, Vec<TcpListener>) {
    let old = Client::new(&office.rig.plant).unwrap();
    office.qgate("key replace-read plant.toml").succeeds();
    let occupants = office.block(&[0, 1, 2]);
    office.apply("leaked --force").ends(1, "0 of 3");
    (old, occupants)
}

/// Fails if the first answer of the last node takes the `old` token.
fn assert_refused(office: &Office, old: &Client) {
    eventually(|| match old.revisions(&office.name(2)).expect_err("the token reads again") {
        error if error.is_token_refused() => Ok(()),
        error => Err(error.to_string()),
    });
}

fn await_refusal(office: &Office, old: &Client) {
    eventually(|| match old.revisions(&office.name(2)) {
        Err(error) if error.is_token_refused() => Ok(()),
        other => Err(format!("the token gives {other:?}")),
    });
}

#[test]
fn a_restart_does_not_undo_a_revocation_that_no_node_could_run() {
    let mut office = start();
    let (old, _occupants) = revoke_in_vain(&mut office);
    office.run_only(0..0);
    office.run_only(2..3);
    assert_refused(&office, &old);
}

#[test]
fn a_node_that_was_down_takes_the_revocation_that_its_peers_could_not_run() {
    let mut office = start();
    office.run_only(0..2);
    let (old, mut occupants) = revoke_in_vain(&mut office);
    occupants.pop();
    office.run_only(0..3);
    await_refusal(&office, &old);
    office.await_revisions(&[1, 1, 1]);
}

#[test]
fn so_does_one_that_was_paused() {
    let mut office = start();
    office.rig.cluster.nodes[2].signal(Signal::STOP);
    let (old, _occupants) = revoke_in_vain(&mut office);
    office.rig.cluster.nodes[2].signal(Signal::CONT);
    await_refusal(&office, &old);
}

#[test]
fn a_bundle_that_a_node_cannot_run_still_ends_its_tokens() {
    let mut office = start();
    office.run_only(0..0);
    let (old, _occupants) = revoke_in_vain(&mut office);
    office.run_only(2..3);
    office.hand_out(2);
    await_refusal(&office, &old);
}

#[test]
fn a_node_that_has_lost_both_copies_of_a_revocation_does_not_start_without_it() {
    let mut office = start();
    let (_, occupants) = revoke_in_vain(&mut office);
    let [node, other] = [2, 1].map(|it| office.name(it));
    office.run_only(0..2);
    office.shell(&format!("truncate -s 100 data/{node}/revisions/heeded*"));
    let run =
        format!("timeout 20 {QGATE} run etc/{node}/plant.toml --node {node} --data data/{node}");
    office.shell(&format!("{run} 2>&1 | grep 'held the revocations'"));

    office.shell(&format!("rm data/{node}/revisions/heeded"));
    drop(occupants);
    office.run_only(0..3);
    office.apply("again").succeeds();
    office.shell(&format!("! ls data/{other}/revisions/heeded*"));
}

#[test]
#[ignore = "needs root"]
// Open bug 1347.
#[should_panic(expected = "the token reads again")]
fn a_lone_node_that_could_not_store_a_revocation_has_it_after_a_restart() {
    let mut office = start();
    office.run_only(0..2);
    // No file can take the place of a mount point.
    let node = &mut office.rig.cluster.nodes[2];
    let spare = node.data.join("revisions/heeded.spare").display().to_string();
    let mount = r#"touch "$0"; mount --bind "$0" "$0"; exec "$@""#;
    node.command.splice(..0, ["unshare", "--mount", "sh", "-ec", mount, &spare].map(Into::into));
    office.run_only(0..3);
    let (old, _occupants) = revoke_in_vain(&mut office);
    office.run_only(0..0);
    office.run_only(2..3);
    assert_refused(&office, &old);
}

#[test]
// Open bug 1347.
#[should_panic(expected = "the token reads again")]
fn a_node_that_runs_a_rival_refuses_a_token_that_its_peers_have_revoked() {
    let mut office = start();
    let old = Client::new(&office.rig.plant).unwrap();
    office.copy_to("colleague");
    office.shell("echo >> colleague/plant.toml");
    office.run_only(2..3);
    office.qgate("apply colleague/plant.toml --reason other").ends(1, "1 of 3");
    office.run_only(0..2);
    office.qgate("key replace-read plant.toml").succeeds();
    office.apply("leaked").ends(1, "2 of 3");
    office.run_only(0..3);
    assert_refused(&office, &old);
}
