//! Revisions exchange two devices' ports, addresses and names under load, while nodes miss them.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io, thread};

use qgate_config::revision::Revision;
use qgate_config::{Controller, Plant};
use rustls::ClientConfig;
use serde_json::Value;

use super::authority::{Authority, Client, certificate};
use super::{CA_FILE, TLS_PORT};
use crate::addresses::addressed;
use crate::recorder::{Message, Recorder, receive, send};
use crate::rig::{CELL, Lan, NODES, PLANT_FILE, PORT, Rig, controller, eventually};
use crate::station::write_pdu;

const TIMEOUT: Duration = Duration::from_secs(1);

/// One way into the cell. Its station writes to the register that has its number.
struct Way {
    gate: SocketAddr,
    tls: Option<Arc<ClientConfig>>,
    answers: AtomicU16,
}

#[test]
#[ignore = "needs root"]
fn each_write_reaches_the_device_that_the_chains_revision_names_or_none() {
    let (mut rig, devices, ways) = start();
    let is_over = Arc::new(AtomicBool::new(false));
    let stations = Vec::from_iter(ways.iter().zip(0..).map(|(way, register)| {
        let (way, is_over) = (way.clone(), is_over.clone());
        rig.lan().floor.run(|| thread::spawn(move || way.keep_writing(register, &is_over)))
    }));
    let swaps: [fn(&mut Controller, &mut Controller); 5] = [
        |one, other| std::mem::swap(&mut one.port, &mut other.port),
        |one, other| std::mem::swap(&mut one.tls_port, &mut other.tls_port),
        |one, other| std::mem::swap(&mut one.floating_address, &mut other.floating_address),
        |one, other| std::mem::swap(&mut one.address, &mut other.address),
        |one, other| std::mem::swap(&mut one.name, &mut other.name),
    ];
    for (step, swap) in swaps.into_iter().enumerate() {
        await_answers(&ways);
        let absent = 1 + step % 2;
        let [one, other] = &mut rig.plant.cells[0].controllers[..] else { unreachable!() };
        swap(one, other);
        fs::write(rig.folder().join(PLANT_FILE), rig.plant.to_toml()).unwrap();
        // It hears its peers, but can neither be given the revision nor fetch it.
        let rule = |verb| {
            format!(
                "for end in sport dport; do ip rule {verb} ipproto tcp $end 7401 prohibit; done"
            )
        };
        rig.kill(absent);
        rig.qgate(&["apply", PLANT_FILE, "--reason", "swap"]);
        rig.lan().nodes[absent].sh(&rule("add"));
        rig.start(absent);
        thread::sleep(Duration::from_secs(1));
        rig.lan().nodes[absent].sh(&rule("del"));
        rig.qgate(&["apply", PLANT_FILE, "--reason", "swap"]);
    }
    await_answers(&ways);
    is_over.store(true, Relaxed);
    stations.into_iter().for_each(|it| it.join().unwrap());
    eventually("the chain has each write that a device got", || {
        let meant = meant_devices(&rig, &ways);
        for device in &devices {
            for (_, _, pdu) in device.received().into_iter().filter(|it| it.2[0] == 6) {
                let write = hex::encode(pdu);
                assert_eq!(*meant.get(&write)?, device.address.port(), "{write} went astray");
            }
        }
        Some(())
    });
}

fn start() -> (Rig, [Recorder; 2], Vec<Arc<Way>>) {
    let (lan, authority) = (Lan::new(), Authority::new("plant"));
    let devices =
        [5020, 5021].map(|port| lan.floor.run(|| Recorder::on((Lan::FLOOR, port).into())));
    let mut rig = addressed(lan, devices[0].address);
    let mut belt = controller("belt", devices[1].address, PORT + 1);
    (belt.floating_address, belt.tls_port) =
        (Some(IpAddr::from([10, 0, 0, 51])), Some(TLS_PORT + 1));
    rig.plant.cells[0].controllers[0].tls_port = Some(TLS_PORT);
    rig.plant.cells[0].controllers.push(belt);
    rig.plant.station_ca = Some(CA_FILE.into());
    fs::write(rig.folder().join(CA_FILE), authority.pem()).unwrap();
    rig.init();
    let gates = gates(&rig.plant);
    let hosts = Vec::from_iter(gates.keys().map(|gate| gate.ip().to_string()));
    for node in NODES {
        let file = rig.folder().join(format!("keys/{node}.tls.pem"));
        fs::write(file, authority.pem_for_hosts(&hosts)).unwrap();
    }
    rig.start_all();
    rig.succeed(&["apply", PLANT_FILE, "--reason", "first"]);
    let ways = gates.into_iter().map(|(gate, (is_tls, _))| {
        let tls = is_tls.then(|| authority.station(certificate("hmi", None)));
        Arc::new(Way { gate, tls, answers: AtomicU16::new(0) })
    });
    (rig, devices, ways.collect())
}

/// For each address that stations can dial, whether it takes TLS, and its device's port.
fn gates(plant: &Plant) -> BTreeMap<SocketAddr, (bool, u16)> {
    let mut gates = BTreeMap::new();
    for it in &plant.cells[0].controllers {
        let own = plant
            .nodes
            .iter()
            .map(|node| (node.host.parse().unwrap(), it.port, it.tls_port.unwrap()));
        for (host, plain, tls) in own.chain([(it.floating_address.unwrap(), 502, 802)]) {
            gates.insert(SocketAddr::new(host, plain), (false, it.address.port));
            gates.insert(SocketAddr::new(host, tls), (true, it.address.port));
        }
    }
    gates
}

/// By each write's PDU, the device that the signed revision before its record names.
fn meant_devices(rig: &Rig, ways: &[Arc<Way>]) -> BTreeMap<String, u16> {
    let events = rig.succeed(&["log", NODES[0], "--cell", CELL, "--events", "--format", "jsonl"]);
    let switches =
        BTreeMap::from_iter(Revision::all_in(&rig.folder().join(NODES[0])).map(|revision| {
            let event =
                events.lines().find(|line| line.contains(&hex::encode(&revision.id().hash[..8])));
            let event: Value = event.expect("the chain has each revision").parse().unwrap();
            (event["index"].as_u64(), gates(&revision.plant().unwrap()))
        }));
    assert_eq!(switches.len(), 6);
    let meant = |write: Value| {
        let (_, gates) = switches.range(..write["index"].as_u64()).next_back().unwrap();
        let pdu = write["pdu"].as_str().unwrap().to_owned();
        let way = &ways[usize::from_str_radix(&pdu[2..6], 16).unwrap()];
        (pdu, gates[&way.gate].1)
    };
    rig.writes(0).into_iter().map(meant).collect()
}

fn await_answers(ways: &[Arc<Way>]) {
    ways.iter().for_each(|way| way.answers.store(0, Relaxed));
    for way in ways {
        eventually(&format!("{} works", way.gate), || {
            (way.answers.load(Relaxed) > 2).then_some(())
        });
    }
}

impl Way {
    fn keep_writing(&self, register: u16, is_over: &AtomicBool) {
        let values = (1..10_000).take_while(|_| !is_over.load(Relaxed));
        let mut writes = values.map(|value| {
            thread::sleep(Duration::from_millis(10));
            (value, 1, write_pdu(register, value))
        });
        while writes.next().is_some() {
            _ = self.send_until_failure(&mut writes);
        }
    }

    fn send_until_failure(&self, writes: &mut impl Iterator<Item = Message>) -> io::Result<()> {
        let count = |_| _ = self.answers.fetch_add(1, Relaxed);
        if let Some(config) = &self.tls {
            let mut client = Client::new(config, Lan::FLOOR, self.gate)?;
            client.0.sock.set_read_timeout(Some(TIMEOUT))?;
            return writes.try_for_each(|write| client.exchange(&write).map(count));
        }
        let mut stream = TcpStream::connect_timeout(&self.gate, TIMEOUT)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        writes.try_for_each(|write| {
            send(&mut stream, &write).and_then(|()| receive(&mut stream)).map(count)
        })
    }
}
