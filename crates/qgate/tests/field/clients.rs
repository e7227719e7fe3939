//! Other people's Modbus clients, through the gate, to pymodbus's server.

use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;

use qgate_config::Protocol;
use qgate_modbus::Write;
use serde_json::Value;

use crate::rig::{PORT, Process, Rig, eventually, spare_address, succeeded};
use crate::station::{Station, Verdict};

#[test]
#[ignore = "needs pymodbus and mbpoll"]
fn pymodbus_and_mbpoll_write_and_read_through_each_node() {
    for protocol in [Protocol::Tcp, Protocol::RtuOverTcp] {
        let device = SocketAddr::new(spare_address(), 5020);
        let _server = pymodbus_server(device, protocol);
        let mut rig = Rig::on_loopback(device);
        rig.plant.cells[0].controllers[0].protocol = protocol;
        if protocol == Protocol::RtuOverTcp {
            // Without ids, a move of the lead keeps requests waiting for a timeout.
            rig.plant.cells[0].controllers[0].deadline = Some(Duration::from_secs(2));
        }
        rig.start_all();

        for node in 0..3 {
            let (gate, register) = (rig.gate(node, PORT), node as u16);
            let station = Station::program(python("pymodbus_station.py"), gate, register);
            station.wait_until_working();
            assert_eq!(station.count(Verdict::Failed), 0);
            assert_logged(&rig, register, &station.finish());

            let values = [700 + register, 800];
            mbpoll(gate, &values.map(|value| value.to_string()));
            let read = mbpoll(rig.gate((node + 1) % 3, PORT), &["-c".into(), "2".into()]);
            let read = read.lines().filter_map(|line| line.split_once("]:")?.1.trim().parse().ok());
            assert_eq!(read.collect::<Vec<u16>>(), values);
        }
        assert_logged(&rig, 40, &[700, 701, 702]);
        rig.verify();
    }
}

#[test]
#[ignore = "needs pymodbus, libmodbus, a C compiler and Node.js"]
fn three_clients_work_through_a_leaders_loss_and_a_rolling_restart() {
    let device = SocketAddr::new(spare_address(), 5020);
    let _server = pymodbus_server(device, Protocol::Tcp);
    let mut rig = Rig::on_loopback(device);
    let programs = [python("pymodbus_station.py"), libmodbus_station(&rig), node_station()];
    rig.start_all();

    let leader = rig.wait_until_healthy();
    let (home, other) = ((leader + 1) % 3, (leader + 2) % 3);
    let start = |(program, register)| Station::program(program, rig.gate(home, PORT), register);
    let stations: Vec<_> = programs.into_iter().zip(0..).map(start).collect();
    let failures = || {
        stations.iter().for_each(Station::wait_until_working);
        stations.iter().map(|station| station.count(Verdict::Failed)).collect::<Vec<_>>()
    };
    assert_eq!(failures(), [0; 3]);

    rig.kill(leader);
    let after_loss = failures();
    assert!(after_loss.iter().all(|&count| count <= 1), "more than one lost: {after_loss:?}");
    rig.start(leader);

    // Only the restart of the stations' own node may disturb them, so that comes last.
    for node in [other, leader, home] {
        rig.wait_until_healthy();
        assert_eq!(failures(), after_loss);
        rig.stop(node);
        rig.start(node);
    }
    rig.wait_until_healthy();
    failures();

    let confirmed: Vec<_> = stations.into_iter().map(|s| (s.register, s.finish())).collect();
    for (register, values) in confirmed {
        assert_logged(&rig, register, &values);
    }
    rig.verify();
}

/// Every node's log shows each confirmed value as forwarded, and no value twice or out of order.
pub(crate) fn assert_logged(rig: &Rig, register: u16, confirmed: &[u16]) {
    let forwarded_value = |write: &Value| {
        let pdu = hex::decode(write["pdu"].as_str()?).unwrap();
        let value = Write::decode(&pdu)?.value_at(register)?;
        (write["outcome"] == "forwarded").then_some(value as u16)
    };
    for node in 0..3 {
        eventually("the log shows every confirmed write as forwarded", || {
            let logged: Vec<_> = rig.writes(node).iter().filter_map(forwarded_value).collect();
            assert!(logged.is_sorted_by(|a, b| a < b), "{logged:?}");
            confirmed.iter().all(|value| logged.binary_search(value).is_ok()).then_some(())
        });
    }
}

pub(crate) fn pymodbus_server(address: SocketAddr, protocol: Protocol) -> Process {
    let mut command = python("pymodbus_server.py");
    command.args([address.ip().to_string(), address.port().to_string()]);
    let server = Process::spawn(command.args((protocol == Protocol::RtuOverTcp).then_some("rtu")));
    eventually("the server listens", || TcpStream::connect(address).ok());
    server
}

pub(crate) fn python(script: &str) -> Command {
    let mut command = Command::new("python3");
    command.arg(source(script));
    command
}

pub(crate) fn node_station() -> Command {
    let mut command = Command::new("node");
    command.arg(source("node_station.js"));
    command
}

pub(crate) fn libmodbus_station(rig: &Rig) -> Command {
    compile(rig, "libmodbus_station", &["-lmodbus"])
}

pub(crate) fn compile(rig: &Rig, name: &str, flags: &[&str]) -> Command {
    let (program, mut cc) = (rig.folder().join(name), Command::new("cc"));
    cc.args(["-Wall", "-Werror", &source(&format!("{name}.c"))])
        .args(flags)
        .arg("-o")
        .arg(&program);
    succeeded(cc.output().unwrap());
    Command::new(program)
}

/// Writes the values in `args` from register 40, or reads from there.
fn mbpoll(gate: SocketAddr, args: &[String]) -> String {
    let mut mbpoll = Command::new("mbpoll");
    mbpoll.args(["-1", "-0", "-q", "-o", "3", "-r", "40", "-p", &gate.port().to_string()]);
    succeeded(mbpoll.arg(gate.ip().to_string()).args(args).output().unwrap())
}

fn source(file: &str) -> String {
    format!("{}/tests/field/clients/{file}", env!("CARGO_MANIFEST_DIR"))
}
