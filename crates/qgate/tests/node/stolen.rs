//! What a node's files and a revoked token still give whoever has them.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::thread;
use std::time::Duration;

use qgate_admin::Client;
use qgate_config::keys::TokenSecret;
use qgate_config::{Plant, PublicKeys, Role, Tls};
use rustls::{ClientConfig, ClientConnection, StreamOwned};

use crate::office::Office;
use crate::rig::eventually;

fn connect(office: &Office, node: usize, mut tls: ClientConfig, speaks: &str) -> impl Read + Write {
    tls.alpn_protocols = vec![speaks.into()];
    let tls = ClientConnection::new(tls.into(), Ipv4Addr::LOCALHOST.into()).unwrap();
    let address = office.rig.address(node, office.rig.plant.nodes[node].admin_port);
    StreamOwned::new(tls, TcpStream::connect(address).unwrap())
}

pub(crate) fn as_command(office: &Office, node: usize) -> impl Read + Write {
    let keys = PublicKeys::load(&office.rig.plant).unwrap();
    connect(
        office,
        node,
        Tls::anonymous_client_config(&keys, &office.name(node)),
        "qgate-command/1",
    )
}

pub(crate) fn ask(mut stream: impl Read + Write, request: &str) -> String {
    _ = stream.write_all(request.as_bytes());
    io::read_to_string(stream).unwrap_or_default()
}

#[test]
fn a_bundle_reads_nothing_once_its_key_is_retired() {
    let office = Office::start(|_| {});
    let node = office.name(0);
    office.shell(&format!("cp -r etc/{node} stolen"));
    office.qgate("status stolen/plant.toml").ends(0, "3 of 3");
    for step in ["replace", "retire"] {
        office.qgate(&format!("key {step} plant.toml --node {node}")).succeeds();
    }
    office.apply("stolen --force").ends(1, "2 of 3");
    let old = Client::new(&Plant::load(office.folder.join("stolen/plant.toml")).unwrap()).unwrap();
    assert!((1..3).all(|node| old.report(&office.name(node)).is_err()));
}

#[test]
fn a_nodes_key_reads_only_its_own_cells_and_passes_a_token_on_for_the_others() {
    let office = Office::start_for("--cells 2 --halls 2 --controllers 1", |_| {});
    (0..2).for_each(|cell| office.rig.station(3 * cell, cell).set(0xaaa0 + cell as u16));
    let request = |cell: usize, more: &str| {
        let cell = &office.rig.plant.cells[cell].name;
        format!("GET /api/log?cell={cell}&format=jsonl HTTP/1.0\r\n{more}\r\n")
    };
    let token = Role::Read.load_token(&office.rig.plant).unwrap();
    for cell in 0..2 {
        let request = request(cell, &format!("Authorization: Bearer {token}\r\n"));
        eventually(|| {
            let answer = ask(as_command(&office, 0), &request);
            answer.contains(&format!("0000aaa{cell}")).then_some(()).ok_or(answer)
        });
    }
    let tls = Tls::load(&office.rig.plant, &office.name(0)).unwrap();
    for (node, cell, status) in [(1, 0, "200"), (1, 1, "403"), (3, 1, "403")] {
        let tls = ClientConfig::clone(&tls.client_config(&office.name(node)));
        let answer = ask(connect(&office, node, tls, "qgate-console/1"), &request(cell, ""));
        assert_eq!(&answer[9..12], status, "{answer}");
    }
}

#[test]
fn a_removed_nodes_key_does_not_come_back_with_its_name() {
    let mut office = Office::start(|_| {});
    let mut spare = office.rig.plant.nodes[2].clone();
    (spare.name, spare.peer_port, spare.admin_port) = ("spare".into(), 7500, 7501);
    let add = |office: &mut Office| {
        office.rig.plant.nodes.push(spare.clone());
        office.save();
        office.qgate("init plant.toml").succeeds();
        office.apply("added").ends(1, "3 of 4");
    };
    add(&mut office);
    office.rig.plant.nodes.pop();
    office.apply("scrapped").ends(1, "have left the plant");
    assert!(!PublicKeys::load(&office.rig.plant).unwrap().of("spare")[0].retired, "proofs need it");
    office.shell("rm keys/spare.*");
    add(&mut office);
    let keys = PublicKeys::load(&office.rig.plant).unwrap();
    assert_eq!(Vec::from_iter(keys.of("spare").iter().map(|it| it.retired)), [true, false]);
}

#[test]
fn a_revoked_administrator_cannot_finish_an_order() {
    let office = Office::start(|_| {});
    let token = office.qgate("token new plant.toml bob --role admin").succeeds().out;
    let token = TokenSecret::from(token.trim().to_owned()).bearer();
    office.apply("joins").succeeds();
    let mut bob = as_command(&office, 0);
    let head = format!("Authorization: Bearer {token}\r\nContent-Type: application/json");
    write!(bob, "POST /api/prune HTTP/1.0\r\n{head}\r\nContent-Length: 2\r\n\r\n").unwrap();
    // A node that is slower than this refuses the head itself, which is as right.
    thread::sleep(Duration::from_millis(300));
    office.qgate("token revoke plant.toml bob").succeeds();
    office.apply("leaves").succeeds();
    let answer = ask(bob, "{}");
    assert!(answer.is_empty() || answer.contains("revoked"), "the body was read: {answer}");
}

#[test]
fn status_names_a_node_on_which_an_old_bundle_has_left_the_shared_token() {
    let office = Office::start(|_| {});
    let token = format!("etc/{}/keys/read.token", office.name(0));
    for (step, warns) in [("cp keys/read.token", true), ("rm", false)] {
        office.shell(&format!("{step} {token}"));
        office.qgate("key replace-read plant.toml").succeeds();
        office.apply("replaced").succeeds();
        office.await_status(0, |it| it.to_string().contains("The node has read.token") == warns);
    }
}

/// A plant whose first node's bundle is one of 0.5.0, and a client with a copy of that.
fn upgraded() -> (Office, Client) {
    let office = Office::start_for("--cells 2 --halls 2 --controllers 1", |plant| {
        let tokens = std::fs::read_to_string(plant.keys.join("tokens")).unwrap();
        let old = tokens.lines().filter(|line| !line.starts_with("# No bundle"));
        std::fs::write(plant.keys.join("tokens"), Vec::from_iter(old).join("\n")).unwrap();
    });
    office
        .shell(&format!("cp keys/read.token etc/{0}/keys && cp -r etc/{0} stolen", office.name(0)));
    office.apply("upgraded").succeeds();
    let thief = Client::new(&Plant::load(office.folder.join("stolen/plant.toml")).unwrap());
    (office, thief.unwrap())
}

#[test]
fn retiring_a_key_ends_the_shared_token_that_lay_beside_it_and_no_later_one() {
    let (office, thief) = upgraded();
    for (node, replaces) in [(0, true), (1, false)] {
        let key =
            |step| office.qgate(&format!("key {step} plant.toml --node {}", office.name(node)));
        key("replace").succeeds();
        assert_eq!(key("retire").succeeds().out.contains("Wrote keys/read.token"), replaces);
        office.apply("stolen --force").ends(1, " of 6");
        assert!(thief.revisions(&office.name(3)).unwrap_err().is_token_refused());
    }
}

#[test]
fn an_upgraded_nodes_disk_reads_only_its_own_cells() {
    let (office, thief) = upgraded();
    let cell = &office.rig.plant.cells[1].name;
    assert!(thief.report(&office.name(1)).is_ok());
    let ran = office.qgate(&format!("log --plant stolen/plant.toml --cell {cell} --events"));
    assert!(!ran.out.contains("genesis"), "it reads another hall");
    ran.ends(2, "key replace-read");
    office.qgate("status plant.toml").ends(0, "read.token reads only the plant's state");
    office.qgate("init --check plant.toml").ends(0, "it reads no log");
    office.qgate("key replace-read plant.toml").succeeds();
    office.apply("replaced").succeeds();
    office.qgate(&format!("log --plant plant.toml --cell {cell} --events")).ends(0, "genesis");
}
