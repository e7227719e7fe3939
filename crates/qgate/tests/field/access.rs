//! Tokens and keys that are replaced while their holders are connected.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::thread;

use qgate_chain::level;
use qgate_config::{Plant, PublicKeys, Role, Tls};
use rustls::{ClientConfig, ClientConnection, StreamOwned};

use crate::recorder::Recorder;
use crate::rig::{CELL, PLANT_FILE, PORT, Rig, eventually};
use crate::station::Station;

fn running() -> (Rig, Recorder) {
    let device = Recorder::new();
    let mut rig = Rig::on_loopback(device.address);
    rig.start_all();
    (rig, device)
}

fn open(config: Arc<ClientConfig>, to: SocketAddr) -> StreamOwned<ClientConnection, TcpStream> {
    let session = ClientConnection::new(config, to.ip().into()).unwrap();
    StreamOwned::new(session, TcpStream::connect(to).unwrap())
}

/// The lines of the first node's answer to a search of its own copy, from the status line on.
fn search_own_copy(rig: &Rig, fields: &str) -> impl Iterator<Item = String> + use<> {
    let plant = Plant::load(rig.folder().join(PLANT_FILE)).unwrap();
    let mut config = Tls::anonymous_client_config(&PublicKeys::load(&plant).unwrap(), "a");
    config.alpn_protocols = vec![b"qgate-command/1".to_vec()];
    let mut stream = open(config.into(), rig.gate(0, plant.nodes[0].admin_port));
    let token = Role::Read.load_token(&plant).unwrap();
    let head = format!("Host: gate\r\nAuthorization: Bearer {token}\r\n\r\n");
    write!(stream, "GET /audit/log?cell={CELL}&{fields} HTTP/1.1\r\n{head}").unwrap();
    BufReader::new(stream).lines().map_while(Result::ok)
}

#[test]
fn the_read_token_searches_a_nodes_own_copy_by_tag() {
    let device = Recorder::new();
    let mut rig = Rig::on_loopback(device.address);
    let list =
        format!("name,controller,address\nspeed,{},0\n", rig.plant.cells[0].controllers[0].name);
    let path = rig.folder().join("tags.csv");
    fs::write(rig.plant.tags.insert(path), list).unwrap();
    rig.start_all();
    let _station = Station::plain(rig.gate(0, PORT), 0);
    let mut lines = search_own_copy(&rig, "tag=speed&follow=true");
    assert_eq!(lines.next().unwrap(), "HTTP/1.1 200 OK");
    assert!(lines.find(|line| line.contains("forwarded")).unwrap().contains("speed"));
}

#[test]
fn a_replaced_token_ends_the_answers_that_it_began() {
    let (rig, _device) = running();
    let _station = Station::plain(rig.gate(0, PORT), 0);
    let mut lines = search_own_copy(&rig, "follow=true");
    assert!(lines.any(|line| line.contains("forwarded")));
    let reader = thread::spawn(|| lines.for_each(drop));

    rig.succeed(&["key", "replace-read", PLANT_FILE]);
    rig.reload(0);
    eventually("the reader is shut out", || reader.is_finished().then_some(()));
}

#[test]
fn a_reload_that_cannot_read_the_tokens_is_reported_as_refused() {
    let (rig, _device) = running();
    fs::write(rig.folder().join("keys/admin.sha256"), "").unwrap();
    rig.reload(0);
    eventually("status names the file", || {
        let status = rig.qgate(&["status", PLANT_FILE, "--json"]).stdout;
        String::from_utf8(status).unwrap().contains("admin.sha256").then_some(())
    });
}

#[test]
fn a_retired_key_loses_its_connection_for_history() {
    let (rig, _device) = running();
    let tls = Tls::load(&Plant::load(rig.folder().join(PLANT_FILE)).unwrap(), "b").unwrap();
    let mut stream = open(tls.client_config("a"), rig.gate(0, rig.plant.nodes[0].peer_port));
    let greeting = [level::newest().to_be_bytes(), [0, 0], [u8::MAX, u8::MAX]];
    stream.write_all(greeting.as_flattened()).unwrap();
    stream.read_exact(&mut [0; 6]).unwrap();
    let mut ask_for_no_signatures = || -> io::Result<()> {
        stream.write_all(&[1, 0, 0, 0, 2, 0, 0])?;
        stream.read_exact(&mut [0; 6])
    };
    ask_for_no_signatures().unwrap();

    for step in ["replace", "retire"] {
        rig.succeed(&["key", step, PLANT_FILE, "--node", "b"]);
    }
    (0..3).for_each(|node| rig.reload(node));
    eventually("the old key is shut out", || ask_for_no_signatures().err());
}

#[test]
fn an_older_key_folder_brings_back_no_key_or_token() {
    let (mut rig, _device) = running();
    let (keys, log) = (rig.folder().join("keys"), rig.log_file("a"));
    let logged = |words: &str| fs::read_to_string(&log).unwrap().matches(words).count();
    let files = ["b.pub", "admin.sha256"];
    let older = files.map(|file| fs::read(keys.join(file)).unwrap());
    for step in ["replace", "retire"] {
        rig.succeed(&["key", step, PLANT_FILE, "--node", "b"]);
    }
    rig.succeed(&["key", "replace-admin", PLANT_FILE]);
    rig.reload(0);
    eventually("the node has the new keys", || (logged("reloaded") == 1).then_some(()));

    let newer = files.map(|file| fs::read_to_string(keys.join(file)).unwrap());
    let lines = Vec::from_iter(newer[0].lines().map(|line| format!("{line:?}"))).join(", ");
    for (index, cure) in [&lines, "key replace-admin"].into_iter().enumerate() {
        fs::write(keys.join(files[index]), &older[index]).unwrap();
        rig.reload(0);
        eventually("the reload is refused", || (logged(cure) > 0).then_some(()));
        fs::write(keys.join(files[index]), &newer[index]).unwrap();
    }

    rig.stop(0);
    let before = logged(&lines);
    fs::write(keys.join(files[0]), &older[0]).unwrap();
    rig.start(0);
    eventually("the start is refused", || (logged(&lines) > before).then_some(()));
}
