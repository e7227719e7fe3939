//! What a node does when it may have missed a revision, or can't run one.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::Duration;

use qgate_admin::Client;
use qgate_config::{Node, Plant};
use qgate_plant::Signal;

use crate::office::Office;
use crate::rig::{QGATE, Running, Station, eventually, frame, read, write};

/// A plant with one revision, whose devices each give their own number from register 7.
fn start() -> Office {
    let office = Office::start(|_| {});
    office.apply("first").succeeds();
    office.rig.devices.iter().zip(0..).for_each(|(device, number)| device.set_register(7, number));
    office
}

/// The device that answers within a second at the first controller's port on the last node.
fn polled_device(office: &Office) -> Option<u8> {
    polled_at(office, 2, office.rig.plant.cells[0].controllers[0].port)
}

fn polled_at(office: &Office, node: usize, port: u16) -> Option<u8> {
    let (mut station, mut answer) = (Station::connect(office.rig.address(node, port)), [0; 11]);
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

/// Applies until all nodes and chains have it.
fn await_apply(office: &Office, reason: &str) {
    eventually(|| match office.apply(reason) {
        ran if ran.code == 0 => Ok(()),
        ran => Err(format!("{ran:?}")),
    });
}

const REFUSED: &str = "only once all three nodes of its cell have that";

#[test]
fn no_port_gets_a_new_meaning_behind_a_paused_or_stopped_node_or_a_silent_cell() {
    let mut office = start();
    swap_ports(&mut office);
    office.rig.cluster.nodes[2].pause();
    for running in [None, Some(0..2), Some(0..0)] {
        running.into_iter().for_each(|nodes| office.run_only(nodes));
        for options in ["swap", "swap --force"] {
            office.apply(options).ends(2, REFUSED).ends(2, &office.name(2));
        }
    }
    office.run_only(0..3);
    office.await_revisions(&[1; 3]);
    office.apply("swap").ends(0, "3 of 3 nodes run revision 2");
}

#[test]
fn nor_does_it_if_a_node_cannot_open_it() {
    let mut office = start();
    let port = office.rig.plant.cells[0].controllers[1].port + 100;
    office.rig.plant.cells[0].controllers[1].port = port;
    let _occupant = TcpListener::bind(office.rig.address(2, port)).unwrap();
    office.apply("moved --force").ends(2, REFUSED).ends(2, "can't listen");
    office.await_revisions(&[1; 3]);
}

#[test]
fn a_silent_node_holds_up_no_other_change_and_no_port_changes_hands_in_two_steps() {
    let mut office = start();
    office.rig.cluster.nodes[2].signal(Signal::STOP);
    let controllers = &mut office.rig.plant.cells[0].controllers;
    let (mut removed, port) = (controllers.pop().unwrap(), controllers[0].port);
    controllers[0].name = "renamed".into();
    office.apply("tidied").ends(1, "2 of 3");
    office.await_events("tidied", 1);
    removed.port = port;
    office.rig.plant.cells[0].controllers = vec![removed];
    office.apply("given --force").ends(2, REFUSED);
}

#[test]
fn a_first_revision_swaps_no_ports_while_a_node_is_stopped_and_nor_does_a_second() {
    let mut office = Office::start(|_| {});
    office.run_only(0..2);
    swap_ports(&mut office);
    office.apply("swap --force").ends(2, REFUSED);
    swap_ports(&mut office);
    office.apply("first").ends(1, "2 of 3");
    office.await_events("first", 1);
    swap_ports(&mut office);
    office.apply("swap --force").ends(2, REFUSED);
}

#[test]
fn the_ports_of_a_cell_can_change_before_its_nodes_have_ever_run() {
    let mut office = Office::plan("--cells 1 --controllers 2", |_| {});
    office.apply("first --force").ends(1, "0 of 3");
    swap_ports(&mut office);
    office.apply("swap --force").ends(1, "0 of 3");
}

#[test]
fn a_swap_that_misses_a_node_after_its_rehearsal_holds_only_once_that_node_has_it() {
    let mut office = start();
    let port = office.rig.plant.cells[0].controllers[0].port;
    office.run_only(0..2);
    swap_ports(&mut office);
    office.apply_only_to(&[0, 1]);
    office.await_status(0, |it| it["problems"].to_string().contains("waits for its third node"));
    assert_eq!([0, 1].map(|node| polled_at(&office, node, port)), [None; 2]);

    swap_ports(&mut office);
    office.apply("back").ends(1, "2 of 3");
    office.await_events("back", 1);
    assert_eq!(polled_at(&office, 0, port), Some(0));
    swap_ports(&mut office);
    office.apply_only_to(&[0, 1]);
    office.run_only(0..3);
    for node in 0..3 {
        let polled = || polled_at(&office, node, port).ok_or("silence".into());
        eventually(|| polled().and_then(|it| (it == 1).then_some(()).ok_or("not yet".into())));
    }
}

#[test]
fn nodes_on_empty_disks_and_their_first_bundles_poll_nothing_without_the_third() {
    let mut office = start();
    swap_ports(&mut office);
    office.apply("swap").succeeds();
    office.run_only(0..0);
    office.shell(&format!("rm -r data/{} data/{}", office.name(1), office.name(2)));
    for nodes in [2..3, 1..3] {
        office.run_only(nodes);
        (0..4).for_each(|_| assert_eq!(polled_device(&office), None));
    }
    office.run_only(0..3);
    office.await_status(1, |it| it["cells"][0]["incomplete_disks"][1].is_string());
    office.qgate("accept-loss plant.toml --all").succeeds();
    eventually(|| polled_device(&office).map(|it| assert_eq!(it, 0)).ok_or("silence".into()));
}

#[test]
fn a_node_that_returns_on_an_image_from_before_a_swap_serves_no_wrong_device() {
    let (mut office, mut values) = (start(), 1..);
    let (node, port) = (office.name(2), office.rig.plant.cells[0].controllers[0].port);
    for round in 1..=4 {
        office.run_only(0..2);
        office.shell(&format!("cp -a data/{node} image"));
        office.run_only(0..3);
        let [one, other] = &mut office.rig.plant.cells[0].controllers[..] else { unreachable!() };
        match round % 2 {
            0 => std::mem::swap(&mut one.port, &mut other.port),
            _ => std::mem::swap(&mut one.address, &mut other.address),
        }
        await_apply(&office, "swap");
        office.run_only(0..2);
        office.rig.cluster.nodes[2].lose_memo().unwrap();
        office.shell(&format!("rm -r data/{node} && mv image data/{node}"));

        let (right, wrong) = (round % 2, &office.rig.devices[1 - round % 2]);
        let before = wrong.values();
        office.rig.cluster.nodes[2].start().unwrap();
        eventually(|| {
            let address = office.rig.address(2, port);
            let mut socket = TcpStream::connect(address).map_err(|it| it.to_string())?;
            _ = socket.write_all(&frame(1, &write(values.next().unwrap())));
            let polled = polled_at(&office, 2, port);
            assert_ne!(polled, Some(1 - right as u8), "the wrong device answers");
            polled.map(drop).ok_or("silence".into())
        });
        office.rig.cluster.wait_until_ready().unwrap();
        Station::connect(office.rig.address(2, port)).set(values.next().unwrap());
        assert_eq!(wrong.values(), before, "the wrong device got a write");
    }
}

#[test]
fn a_dark_hall_catches_up_with_a_new_signer_although_a_newer_node_lacks_the_steps() {
    let mut office = Office::plan("--cells 2 --halls 2 --controllers 1", |plant| {
        let (like, first) = (plant.nodes[0].clone(), "a-spare".to_owned());
        let [peer_port, admin_port] = [like.peer_port + 50, like.admin_port + 50];
        plant.nodes.push(Node { name: first, peer_port, admin_port, ..like });
    });
    office.run_only(0..6);
    office.apply("commissioned").ends(1, "6 of 7");
    office.run_only(0..3);
    office.qgate("key replace-admin plant.toml").succeeds();
    office.apply("signer").ends(1, "3 of 7");
    office.set_scale("2");
    office.apply("tags").ends(1, "3 of 7");
    office.qgate("bundle plant.toml --to etc --node a-spare").succeeds();
    let mut spare = office.command("run etc/a-spare/plant.toml --node a-spare --data data/a-spare");
    let _spare = Running(spare.spawn().unwrap());
    office.rig.await_snapshot(6, |it| it.revision.is_some());
    office.run_only(0..6);
    await_apply(&office, "again");
    office.qgate("diff plant.toml").ends(0, "The nodes run these files");
}

#[test]
fn a_plant_without_revisions_polls_before_it_has_begun_and_from_a_node_that_starts_alone() {
    let mut office = Office::plan("--cells 1 --controllers 2", |_| {});
    let await_poll =
        |office: &Office| eventually(|| polled_device(office).map(drop).ok_or("silence".into()));
    office.run_only(0..3);
    await_poll(&office);
    office.qgate("status plant.toml");
    office.rig.cluster.wait_until_ready().unwrap();
    office.rig.station(2, 0).set(1);
    office.run_only(0..0);
    office.run_only(2..3);
    await_poll(&office);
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
fn a_node_that_starts_alone_takes_a_token_only_for_its_state_and_a_release() {
    let mut office = start();
    let (old, node) = (Client::new(&office.rig.plant).unwrap(), office.name(2));
    office.copy_to("night");
    office.run_only(0..2);
    office.qgate("key replace-read plant.toml").succeeds();
    office.apply("leaked").ends(1, "2 of 3");
    office.run_only(2..3);
    assert_unread(&office, &old);
    old.report(&node).unwrap();
    let search = |folder| office.qgate(&format!("log --plant {folder}/plant.toml --events"));
    search("night").ends(2, NOT_CURRENT);
    search(&format!("etc/{node}")).ends(0, "genesis");
    office.qgate("note night/plant.toml --cell h1-c01 text").ends(2, NOT_CURRENT);
    office.qgate("release night/plant.toml --cell h1-c01");
    assert!(old.report(&node).unwrap().snapshot.cells[0].released);
    office.qgate("apply night/plant.toml --reason again").ends(1, "1 of 3");
    assert_unread(&office, &old);

    office.run_only(1..3);
    await_refusal(&office, &old);
    Client::new(&office.rig.plant).unwrap().revisions(&node).unwrap();
}

#[test]
fn a_running_node_that_loses_its_peers_stops_taking_tokens_until_one_is_back() {
    let mut office = start();
    let (client, node) = (Client::new(&office.rig.plant).unwrap(), office.name(2));
    client.revisions(&node).unwrap();
    office.run_only(2..3);
    thread::sleep(Duration::from_secs(30));
    assert_unread(&office, &client);
    office.run_only(1..3);
    eventually(|| client.revisions(&node).map(drop).map_err(|it| it.to_string()));
}

const NOT_CURRENT: &str = "may have missed a revocation";

/// Fails if the first answer of the last node takes the `old` token, which it has no word of.
fn assert_unread(office: &Office, old: &Client) {
    eventually(|| match old.revisions(&office.name(2)).expect_err("the token still reads") {
        error if error.to_string().contains(NOT_CURRENT) => Ok(()),
        error => Err(error.to_string()),
    });
}

/// Applies the end of `read.token` in a revision that no node can run, while the ports live.
fn revoke_in_vain(office: &mut Office) -> (Client, Vec<UdpSocket>) {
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
fn a_lone_node_that_could_not_store_a_revocation_does_not_undo_it_by_a_restart() {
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
    assert_unread(&office, &old);
}

#[test]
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
    assert_unread(&office, &old);
}
