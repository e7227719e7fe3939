//! Tokens and keys that are replaced while their holders are connected.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::thread;

use qgate_cell::PROTOCOL_VERSION;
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

#[test]
fn a_replaced_token_ends_the_answers_that_it_began() {
    let (rig, _device) = running();
    let _station = Station::plain(rig.gate(0, PORT), 0);
    let plant = Plant::load(rig.folder().join(PLANT_FILE)).unwrap();
    let mut config = Tls::anonymous_client_config(&PublicKeys::load(&plant).unwrap(), "a");
    config.alpn_protocols = vec![b"qgate-command/1".to_vec()];
    let mut stream = open(config.into(), rig.gate(0, plant.nodes[0].admin_port));
    let token = Role::Read.load_token(&plant).unwrap();
    let head = format!("Host: gate\r\nAuthorization: Bearer {token}\r\n\r\n");
    write!(stream, "GET /audit/log?cell={CELL}&follow=true HTTP/1.1\r\n{head}").unwrap();
    let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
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
    let greeting = [PROTOCOL_VERSION.to_be_bytes(), [0, 0], [u8::MAX, u8::MAX]];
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
