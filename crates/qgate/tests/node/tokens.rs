//! Named tokens, and the people that the chain names.

use std::fs;
use std::io::Read;

use qgate_admin::Client;
use qgate_config::{Node, Plant};

use crate::office::{Office, Ran};
use crate::rig::{Running, eventually};

fn make(office: &Office, options: &str) -> String {
    office.qgate(&format!("token new plant.toml {options}")).succeeds().out
}

fn with(office: &Office, token: &str, words: &str) -> Ran {
    Ran::of(office.command(words).env("QGATE_TOKEN", token))
}

/// A client whose `read.token` is this one.
fn client(office: &Office, token: &str) -> Client {
    let secrets = tempfile::tempdir().unwrap();
    fs::write(secrets.path().join("read.token"), token).unwrap();
    Client::new(&Plant { secrets: Some(secrets.path().into()), ..office.rig.plant.clone() })
        .unwrap()
}

#[test]
fn each_role_may_do_only_its_own_and_the_chain_names_its_holder() {
    let office = Office::start(|_| {});
    let tokens = ["viewer", "auditor", "operator", "admin"]
        .map(|role| make(&office, &format!("an-{role} --role {role}")));
    with(&office, &tokens[3], "apply plant.toml --reason myself").ends(2, "no node");
    office.apply("tokens").succeeds();
    office.set_scale("10");
    let commands = [
        "status plant.toml --json",
        "log --plant plant.toml --cell h1-c01",
        "release plant.toml --cell h1-c01 --reason WO-12&3",
        "apply plant.toml --reason MOC-4",
    ];
    for (needed, command) in commands.into_iter().enumerate() {
        for token in &tokens[..needed] {
            assert_ne!(with(&office, token, command).code, 0, "{command}");
        }
        with(&office, &tokens[needed], command).succeeds();
    }
    let stranger = make(&office, "stranger --role operator");
    with(&office, &stranger, commands[0]).ends(1, "Check the token in QGATE_TOKEN");
    for token in [&tokens[0], &stranger] {
        let ran = with(&office, token, commands[2]).ends(2, "no node took the order");
        assert!(!ran.err.contains("Switch it off"), "{ran:?}");
    }
    with(&office, &tokens[2], "release plant.toml --cell h1-c01 --undo").ends(2, "--reason");
    office.qgate("release plant.toml --cell h1-c01 --undo").succeeds();
    office.await_events("by an-admin: MOC-4", 1);
    office.await_events("admin ordered resume: no reason given", 3);
    let log = office.await_events("an-operator ordered release: WO-12&3", 3);
    assert_eq!(log.matches("ordered").count(), 6, "{log}");
}

#[test]
fn a_token_that_ends_loses_its_open_connections_and_no_other_does() {
    let mut office = Office::start(|_| {});
    let [leaver, stayer] =
        ["leaver", "stayer"].map(|it| make(&office, &format!("{it} --role auditor")));
    office.apply("tokens").succeeds();
    let follow = |token: &str| {
        client(&office, token)
            .audit(&office.name(0), "log", "cell=h1-c01&follow=true&format=jsonl")
            .unwrap()
    };
    office.rig.station(0, 0).set(1);
    let [mut lost, kept] = [&leaver, &stayer].map(|token| follow(token));

    office.rig.cluster.nodes[2].kill();
    office.qgate("token revoke plant.toml leaver").succeeds();
    office.qgate("status plant.toml").ends(1, "accepts a token");
    office.apply("left").ends(1, "2 of 3");
    assert!(client(&office, &leaver).report(&office.name(1)).unwrap_err().is_token_refused());
    office.rig.cluster.nodes[2].start().unwrap();
    office.await_revisions(&[2; 3]);
    office.rig.cluster.wait_until_ready().unwrap();
    assert!(client(&office, &leaver).report(&office.name(2)).unwrap_err().is_token_refused());

    office.rig.station(0, 0).set(0xbeef);
    let mut seen = Vec::new();
    assert!(
        lost.read_to_end(&mut seen).is_err()
            && !String::from_utf8_lossy(&seen).contains("0000beef")
    );
    let mut lines = std::io::BufRead::lines(std::io::BufReader::new(kept));
    assert!(lines.any(|line| line.unwrap().contains("0000beef")));
    office.await_events("refused the revoked token of leaver from 127.", 2);
    office.qgate("token list plant.toml").ends(0, "leaver  auditor   *     revoked");
}

#[test]
fn a_token_expires() {
    let office = Office::start(|_| {});
    office
        .qgate("token new plant.toml late --role viewer --expires 2020-01-01")
        .ends(2, "has passed");
    let [brief, long] = ["brief --expires 2s", "long --expires 90d"]
        .map(|it| make(&office, &format!("{it} --role viewer")));
    office.apply("tokens").succeeds();
    eventually(|| match client(&office, &brief).report(&office.name(0)) {
        Err(error) if error.is_token_refused() => Ok(()),
        _ => Err("it still works".into()),
    });
    client(&office, &long).report(&office.name(0)).unwrap();
    office.await_events("the expired token of brief", 1);
}

#[test]
fn a_halls_token_reads_and_commands_no_other_hall() {
    let office = Office::start_for("--cells 2 --halls 2 --groups 1 --controllers 1", |_| {});
    let token = make(&office, "ann --role operator --hall h1");
    office.apply("ann").succeeds();
    (0..2).for_each(|cell| office.rig.station(0, cell).set(0xaaa0 + cell as u16));
    let all = with(&office, &token, "log --plant plant.toml --format jsonl").ends(0, "0000aaa0");
    assert!(!all.out.contains("0000aaa1"), "{all:?}");
    let mut by_http = String::new();
    client(&office, &token)
        .audit(&office.name(0), "search", "request={}")
        .unwrap()
        .read_to_string(&mut by_http)
        .unwrap();
    assert_eq!(by_http.trim(), "", "a search that names no cell reads none");

    // From here on, only the nodes know of the limit.
    office.shell("rm keys/tokens");
    for (cell, is_own) in office.rig.plant.cells.iter().map(|it| &it.name).zip([true, false]) {
        let by_http =
            client(&office, &token).audit(&office.name(0), "log", &format!("cell={cell}"));
        assert_eq!(by_http.is_ok(), is_own);
        for command in
            ["log --plant plant.toml", "export plant.toml", "release plant.toml --reason why"]
        {
            let ran = with(&office, &token, &format!("{command} --cell {cell}"));
            assert_eq!(
                (ran.code == 0, ran.err.contains("only for the cells of hall h1")),
                (is_own, !is_own),
                "{ran:?}"
            );
        }
    }
}

#[test]
fn administrators_share_their_tokens_and_can_replace_their_own() {
    let office = Office::start(|_| {});
    let old = make(&office, "ann --role admin");
    office.apply("ann").succeeds();
    office.qgate("revisions plant.toml 1 --to ann").succeeds();
    with(&office, &old, "token revoke ann/plant.toml ann").succeeds();
    let new = with(&office, &old, "token new ann/plant.toml ann --role admin").succeeds().out;
    with(&office, &old, "apply ann/plant.toml --reason renewed").ends(0, "revision 2.");
    with(&office, &old, "revisions ann/plant.toml").ends(2, "doesn't accept");
    with(&office, &new, "revisions ann/plant.toml").ends(0, "ann    renewed");

    office.qgate("token revoke plant.toml ann").succeeds();
    office.apply("ann-left").ends(0, "revision 3.");
    with(&office, &new, "revisions ann/plant.toml").ends(2, "doesn't accept");
    office.qgate("token revoke plant.toml admin").ends(2, "shared token");
}

#[test]
fn a_release_without_a_quorum_names_its_person_after_a_crash() {
    let mut office = Office::start(|_| {});
    office.rig.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    office.qgate("release plant.toml --cell h1-c01 --reason fire").ends(1, "has released");
    office.rig.cluster.nodes[0].kill();
    office.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    office.await_events("admin ordered release: fire", 1);
}

#[test]
fn an_accepted_loss_and_a_move_name_their_person() {
    let mut office = Office::start(|_| {});
    let token = make(&office, "ann --role operator");
    office.apply("ann").succeeds();
    for node in &mut office.rig.cluster.nodes[1..] {
        node.kill();
        node.lose_memo().unwrap();
        fs::remove_dir_all(&node.data).unwrap();
    }
    office.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    office.await_revisions(&[1; 3]);
    office.await_status(1, |status| status["cells"][0]["incomplete_disks"][1].is_string());
    with(&office, &token, "accept-loss plant.toml --all --reason flood").succeeds();
    office.rig.cluster.wait_until_ready().unwrap();

    // Only the new machine is given any file.
    let last = office.rig.plant.nodes[2].clone();
    let host = format!("{}.200", last.host.rsplit_once('.').unwrap().0);
    office.rig.plant.nodes.push(Node {
        name: "spare".into(),
        bind: host.parse().unwrap(),
        host,
        ..last
    });
    office.rig.plant.cells[0].nodes = [office.name(0), office.name(1), "spare".into()];
    office.save();
    office.qgate("init plant.toml").succeeds();
    office.apply("spare").ends(1, "3 of 4");
    office.qgate("bundle plant.toml --to etc --node spare").succeeds();
    let mut spare = office.command("run etc/spare/plant.toml --node spare --data data/spare");
    let _spare = Running(spare.env("QGATE_MEMO_DIR", office.folder.join("memo")).spawn().unwrap());
    office.await_revisions(&[2; 4]);
    with(&office, &token, "move plant.toml --cell h1-c01 --reason worn").succeeds();
    let log = office.await_events(&format!("ann ordered move {},spare: worn", office.name(2)), 1);
    // One node's consent can take the others along before they hear the order.
    assert!(log.contains("ann ordered accept_loss: flood"), "{log}");
    office.apply("moved").ends(0, "4 of 4 nodes run revision 3.");
}
