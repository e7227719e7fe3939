//! Modbus over UDP, from stations and to controllers.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use qgate_config::{OnDrop, Protocol};
use qgate_netlab::Host;
use rustix::process::Signal;
use serde_json::Value;

use crate::addresses::{FLOATING, GATE, addressed, attach, holder};
use crate::clients::{assert_logged, python};
use crate::recorder::{Message, Recorder, receive, send};
use crate::rig::{Lan, NODES, PLANT_FILE, PORT, Process, Rig, eventually, spare_address};
use crate::station::{Station, Verdict, write_pdu};

const READ: [u8; 5] = [3, 0, 9, 0, 1];

#[test]
#[ignore = "needs root and pymodbus"]
fn pymodbus_keeps_udp_at_both_ends_of_a_retrofit_through_a_stop_and_a_kill() {
    let (mut rig, plc, _switch) = udp_retrofit();
    let mut server = python("pymodbus_server.py");
    let _server = plc.run(|| Process::spawn(server.args([&FLOATING.to_string(), "502", "udp"])));
    rig.start_all();
    let stations = [("udp", 1), ("tcp", 2)].map(|(transport, register)| {
        let mut program = python("pymodbus_station.py");
        program.env("TRANSPORT", transport);
        rig.lan().floor.run(|| Station::program(program, GATE, register))
    });
    let failures = || {
        stations.iter().for_each(Station::wait_until_working);
        stations.each_ref().map(|it| it.count(Verdict::Failed))
    };

    let (before, first) = (failures(), holder(&rig, FLOATING));
    rig.stop(first);
    assert_eq!(failures(), before, "a planned stop costs nothing");
    rig.start(first);
    rig.wait_until_healthy();
    let second = holder(&rig, FLOATING);
    rig.kill(second);
    failures();
    rig.start(second);

    for (register, values) in stations.map(|it| (it.register, it.finish())) {
        assert_logged(&rig, register, &values);
    }
    assert!(rig.writes(0).iter().all(|it| (it["transport"] == "udp") == (it["address"] == 1)));
    rig.verify();
}

#[test]
#[ignore = "needs root"]
fn the_fence_stops_a_datagram_that_waits_for_arp() {
    assert_fenced_despite("counter");
}

/// The fence's test packet goes to another port, and shows nothing of such a rule.
#[test]
#[ignore = "needs root"]
fn the_fence_stops_a_datagram_whose_mark_a_firewall_has_cleared() {
    assert_fenced_despite("udp dport 502 meta mark set 0");
}

fn assert_fenced_despite(rule: &str) {
    let (mut rig, plc, _switch) = udp_retrofit();
    let chain = format!("chain c {{ type filter hook postrouting priority 0; {rule}; }};");
    rig.lan().nodes.iter().for_each(|it| _ = it.sh(&format!("nft 'table ip t {{ {chain} }}'")));
    // No other packet may ask for the controller's hardware address.
    rig.plant.path_check = Duration::ZERO;
    let device = plc.run(|| Device::at(GATE));
    rig.start_all();
    let station = rig.lan().floor.run(|| Client::to(GATE));
    station.await_service();

    plc.sh("sysctl -qw net.ipv4.conf.wire.arp_ignore=8");
    let slow_arp = "ip ntable change name arp_cache dev isolated mcast_probes 100";
    rig.lan()
        .nodes
        .iter()
        .for_each(|it| _ = it.sh(&format!("{slow_arp}; ip neigh flush dev isolated")));
    station.send(&write(2));
    assert_eq!(outcome_of(&rig, 2)["outcome"], "in_doubt");
    plc.sh("sysctl -qw net.ipv4.conf.wire.arp_ignore=0");
    station.await_service();
    assert!(device.times(&write(2).2).is_empty());
}

#[test]
#[ignore = "needs root"]
fn a_broadcast_runs_on_no_node() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Device::at((Lan::FLOOR, 0).into()));
    let mut rig = Rig::on_lan(lan, device.address);
    rig.plant.cells[0].controllers[0].protocol = Protocol::Udp;
    rig.start_all();
    let station = rig.lan().floor.run(|| Client::to(rig.gate(0, PORT)));
    station.0.set_broadcast(true).unwrap();
    for all in [[10, 0, 0, 255], [255; 4]] {
        station.0.send_to(&bytes(&write(2)), SocketAddr::from((all, PORT))).unwrap();
    }
    for node in NODES {
        let log = || std::fs::read_to_string(rig.log_file(node)).unwrap();
        eventually("each node refuses it", || log().contains("went to many hosts").then_some(()));
    }
    station.await_service();
    assert!(device.times(&write(2).2).is_empty());
}

#[test]
#[ignore = "needs root"]
fn one_socket_is_answered_from_each_of_a_node_s_addresses() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Device::at((Lan::FLOOR, 0).into()));
    let mut rig = Rig::on_lan(lan, device.address);
    rig.plant.cells[0].controllers[0].protocol = Protocol::Udp;
    let gates = [rig.gate(0, PORT), ([10, 0, 0, 77], PORT).into()];
    rig.lan().nodes[0].sh("ip address add 10.0.0.77/32 dev lo");
    rig.start_all();
    let station = rig.lan().floor.run(|| Client::to(gates[0]));
    for gate in gates.repeat(2) {
        // The socket keeps its port, and hears only from this address.
        station.0.connect(gate).unwrap();
        let answer = (0..3).find_map(|id| station.exchange(&(id, 1, READ.into())).ok());
        assert!(answer.is_some(), "{gate} doesn't answer");
    }
}

#[test]
fn a_flood_of_new_ports_spares_its_host_s_tcp_connection() {
    const PORT_CONNECTIONS_MAX: usize = 1024;
    let (rig, _device) = udp_cell();
    let gate = rig.gate(0, PORT);
    let mut idle = crate::station::connect(gate);
    let mut poll = |id| send(&mut idle, &(id, 1, READ.into())).and_then(|()| receive(&mut idle));
    poll(1).unwrap();
    let log = || std::fs::read_to_string(rig.log_file(NODES[0])).unwrap();
    eventually("the port is full", || {
        for _ in 0..PORT_CONNECTIONS_MAX {
            _ = Client::to(gate).exchange(&(1, 1, READ.into()));
        }
        log().contains("too many station connections").then_some(())
    });
    poll(2).unwrap();
}

#[test]
fn parts_of_frames_never_join_up_and_a_burst_keeps_its_order() {
    let (rig, device) = udp_cell();
    let station = Client::to(rig.gate(1, PORT));
    // The first of each kind meets the port, and the second the station's own socket.
    for first in [100, 200] {
        let whole = bytes(&write(2));
        for junk in [&whole[..9], &whole[9..], &[], &[&whole[..], &[0]].concat(), &[7; 3000]] {
            station.0.send(junk).unwrap();
        }
        let burst = Vec::from_iter((first..first + 20).map(write));
        station.0.send(&Vec::from_iter(burst.iter().flat_map(bytes))).unwrap();
        burst.iter().for_each(|write| assert_eq!(station.receive().unwrap(), *write));
        assert!(burst.iter().map(|it| device.times(&it.2)).is_sorted());
    }
    assert!(device.times(&write(2).2).is_empty());
    assert_eq!(outcome_of(&rig, 219)["transport"], "udp");
}

#[test]
fn an_unanswered_write_is_sent_once_and_holds_the_next_for_the_longest_transit() {
    let (rig, device) = udp_cell();
    let station = Client::to(rig.gate(0, PORT));
    for (lost, fault) in [(2, Fault::Silence), (4, Fault::CutShort)] {
        device.fail(&write(lost).2, fault);
        let sent_at = Instant::now();
        station.send(&write(lost));
        eventually("it arrives", || device.times(&write(lost).2).pop());
        let mut ids = 1000 * lost..;
        eventually("a later write runs", || {
            let next = (ids.next()?, 1, write(lost + 1).2);
            let answer = station.exchange(&next).ok()?;
            assert_ne!(answer.0, lost);
            (answer == next).then_some(())
        });
        let hold = rig.plant.deadline * 9 / 10 + rig.plant.transit_max();
        assert!(device.times(&write(lost + 1).2)[0] >= sent_at + hold);
        assert_eq!(device.times(&write(lost).2).len(), 1);
        assert_eq!(outcome_of(&rig, lost)["outcome"], "in_doubt");
    }
    let status = String::from_utf8(rig.qgate(&["status", PLANT_FILE]).stdout).unwrap();
    assert!(status.contains("datagram"), "{status}");
}

#[test]
fn the_deadline_counts_from_a_datagram_s_arrival_at_a_paused_node() {
    let (rig, device) = udp_cell();
    let node = (rig.wait_until_healthy() + 1) % 3;
    let [known, new] = [(); 2].map(|()| Client::to(rig.gate(node, PORT)));
    known.await_service();
    rig.pause(node);
    known.send(&write(2));
    new.send(&write(3));
    thread::sleep(rig.plant.deadline);
    rig.signal(node, Signal::CONT);
    [known, new].iter().for_each(Client::await_service);
    assert_eq!([2, 3].map(|value| device.times(&write(value).2).len()), [0, 0]);
}

#[test]
fn a_repeat_runs_after_an_answer_but_not_if_its_node_died_before_answering() {
    let device = Device::at((spare_address(), 0).into());
    let mut rig = udp_rig(&device);
    rig.plant.cells[0].controllers[0].timeout = Duration::from_secs(20);
    rig.start_all();
    let leader = rig.wait_until_healthy();
    let station = Client::to(rig.gate((leader + 1) % 3, PORT));
    station.await_service();
    // A stall of this machine can delay an answer for too long to earn a receipt.
    let mut values = 100..;
    eventually("a frame runs twice", || {
        let frame = write(values.next()?);
        (0..2).try_for_each(|_| station.exchange(&frame).map(drop)).ok()?;
        (device.times(&frame.2).len() == 2).then_some(())
    });

    device.fail(&write(2).2, Fault::Stall);
    station.send(&write(2));
    eventually("it arrives", || device.times(&write(2).2).pop());
    rig.kill((leader + 1) % 3);
    device.state.lock().unwrap().fault = None;
    Client::to(rig.gate(leader, PORT)).send(&write(2));
    let is_its_drop = |it: &Value| it["values"][0] == 2 && it["outcome"] == "dropped";
    eventually("the retry is dropped", || rig.writes(leader).into_iter().find(is_its_drop));
    assert_eq!(device.times(&write(2).2).len(), 1);
}

#[test]
fn a_reload_opens_and_shuts_udp_and_leaves_tcp_connections_alone() {
    let device = Recorder::new();
    let mut rig = Rig::on_loopback(device.address);
    rig.start_all();
    let (tcp, udp) = (Station::plain(rig.gate(0, PORT), 0), Client::to(rig.gate(0, PORT)));
    for takes_udp in [false, true, false] {
        rig.plant.cells[0].controllers[0].udp_stations = Some(takes_udp);
        rig.init();
        (0..3).for_each(|node| rig.reload(node));
        let is_refusal = |error: &io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
        match takes_udp {
            true => udp.await_service(),
            false => {
                _ = eventually("it is shut", || {
                    udp.exchange(&(9, 1, READ.into())).err().filter(is_refusal)
                })
            }
        }
        tcp.wait_until_working();
    }
}

/// The controller is on the isolated switch already.
fn udp_retrofit() -> (Rig, Host, Host) {
    let (lan, plc) = (Lan::new(), Host::new());
    let isolated = lan.isolated_switch();
    attach(&plc, &isolated);
    let mut rig = addressed(lan, GATE);
    rig.plant.transit_max = Some(Duration::from_millis(200));
    rig.plant.cells[0].controllers[0].protocol = Protocol::Udp;
    (rig, plc, isolated)
}

fn udp_rig(device: &Device) -> Rig {
    let mut rig = Rig::on_loopback(device.address);
    let controller = &mut rig.plant.cells[0].controllers[0];
    (controller.protocol, controller.on_drop) = (Protocol::Udp, OnDrop::Exception);
    rig
}

fn udp_cell() -> (Rig, Device) {
    let device = Device::at((spare_address(), 0).into());
    let mut rig = udp_rig(&device);
    // Behind a fence, loopback would need no hold.
    rig.plant.fence = qgate_config::FencePolicy::Off;
    rig.start_all();
    Client::to(rig.gate(0, PORT)).await_service();
    (rig, device)
}

/// Its id is its value.
fn write(value: u16) -> Message {
    (value, 1, write_pdu(1, value))
}

fn bytes(message: &Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    send(&mut bytes, message).map(|()| bytes).unwrap()
}

fn outcome_of(rig: &Rig, value: u16) -> Value {
    let is_it =
        |it: &Value| it["address"] == 1 && it["values"][0] == value && it["outcome"] != "pending";
    eventually("the write has an outcome", || rig.writes(0).into_iter().find(is_it))
}

struct Client(UdpSocket);

impl Client {
    fn to(gate: SocketAddr) -> Self {
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        socket.connect(gate).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
        Self(socket)
    }

    fn send(&self, request: &Message) {
        self.0.send(&bytes(request)).unwrap();
    }

    fn receive(&self) -> io::Result<Message> {
        let mut buffer = [0; 300];
        let len = self.0.recv(&mut buffer)?;
        receive(&mut &buffer[..len]).inspect(|it| assert_eq!(bytes(it), buffer[..len]))
    }

    fn exchange(&self, request: &Message) -> io::Result<Message> {
        self.0.send(&bytes(request)).and_then(|_| self.receive())
    }

    /// Writes to a register that the tests don't look at.
    fn await_service(&self) {
        eventually("a write is confirmed", || {
            let id = fastrand::u16(10_000..);
            let request = (id, 1, write_pdu(50, id));
            self.0.send(&bytes(&request)).ok()?;
            let answer = std::iter::from_fn(|| self.receive().ok()).find(|it| it.0 == id)?;
            (answer == request).then_some(())
        });
    }
}

/// A controller that keeps every request it gets.
struct Device {
    address: SocketAddr,
    state: Arc<Mutex<DeviceState>>,
}

#[derive(Default)]
struct DeviceState {
    received: Vec<(Instant, Vec<u8>)>,
    /// What becomes of the answer to this PDU.
    fault: Option<(Vec<u8>, Fault)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Silence,
    /// Its last bytes come in another datagram.
    CutShort,
    /// It waits until the fault is taken away.
    Stall,
}

impl Device {
    fn at(address: SocketAddr) -> Self {
        let socket = UdpSocket::bind(address).unwrap();
        let device = Self { address: socket.local_addr().unwrap(), state: Arc::default() };
        let (state, mut buffer) = (device.state.clone(), [0; 300]);
        thread::spawn(move || {
            while let Ok((len, node)) = socket.recv_from(&mut buffer) {
                let (id, unit, pdu) = receive(&mut &buffer[..len]).unwrap();
                state.lock().unwrap().received.push((Instant::now(), pdu.clone()));
                let fault =
                    || Some(state.lock().unwrap().fault.as_ref().filter(|it| it.0 == pdu)?.1);
                while fault() == Some(Fault::Stall) {
                    thread::sleep(Duration::from_millis(1));
                }
                let answer =
                    bytes(&(id, unit, if pdu[0] == 3 { vec![3, 2, 0, 0] } else { pdu.clone() }));
                let datagrams = match fault() {
                    Some(Fault::Silence) => vec![],
                    Some(Fault::CutShort) => vec![&answer[..9], &answer[9..]],
                    _ => vec![&answer[..]],
                };
                datagrams.into_iter().for_each(|it| _ = socket.send_to(it, node));
            }
        });
        device
    }

    fn fail(&self, pdu: &[u8], fault: Fault) {
        self.state.lock().unwrap().fault = Some((pdu.to_vec(), fault));
    }

    /// When it has had this request.
    fn times(&self, pdu: &[u8]) -> Vec<Instant> {
        let received = &self.state.lock().unwrap().received;
        received.iter().filter(|it| it.1 == pdu).map(|it| it.0).collect()
    }
}
