//! Cells with addresses of their own: stations that know one address, and controllers that see one.
//!
//! With `--ignored --nocapture`, the first two tests print each station's outages. `FAULTS=50`
//! repeats each fault, and `LIBRARIES=1` leaves out the two clients that are slow to recover.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::process::{Command, Output, Stdio};
use std::thread::{self, sleep};
use std::time::Duration;

use qgate_config::{FLOATING_PORT, Plant, Protocol};
use qgate_netlab::Host;
use rustix::process::Signal;
use serde_json::Value;

use crate::clients::{
    assert_logged, compile, libmodbus_station, node_station, pymodbus_server, python,
};
use crate::recorder::{Recorder, receive, send};
use crate::rig::{CELL, Lan, NODES, PLANT_FILE, Process, Rig, eventually};
use crate::station::{Station, connect};

pub(crate) const FLOATING: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 50));
pub(crate) const SOURCE: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 60));
pub(crate) const GATE: SocketAddr = SocketAddr::new(FLOATING, FLOATING_PORT);

type Action = fn(&mut Rig, usize);

/// Each way to lose a node, with its cure.
const FAULTS: [(&str, Action, Action); 4] = [
    ("paused", pause, |_, _| ()),
    ("killed", Rig::kill, Rig::start),
    ("unplugged", |rig, node| plug(rig, node, "down"), |rig, node| plug(rig, node, "up")),
    ("stopped", Rig::stop, Rig::start),
];

#[test]
#[ignore = "needs root, pymodbus, libmodbus, a C compiler and Node.js"]
fn four_clients_that_know_one_address_outlast_each_loss_of_its_holder() {
    let (lan, device) = (Lan::new(), SocketAddr::new(Lan::FLOOR, 5020));
    let _server = lan.floor.run(|| pymodbus_server(device, Protocol::Tcp));
    let mut rig = addressed(lan, device);
    rig.plant.deadline = Plant::default().deadline;
    let programs = [libmodbus_station(&rig), node_station(), python("pymodbus_station.py")];
    rig.start_all();

    let stations = rig.lan().floor.run(|| {
        let start = |(mut program, register): (Command, _)| {
            program.env("LIBRARY_DEFAULTS", "1");
            Station::program(program, GATE, register)
        };
        let libraries = programs.into_iter().take(setting("LIBRARIES", 3)).zip(1..).map(start);
        Vec::from_iter([Station::reconnecting(GATE, 0)].into_iter().chain(libraries))
    });
    let names = ["plain", "libmodbus", "modbus-serial", "pymodbus"];
    suffer_each_fault(&mut rig, FLOATING, &Vec::from_iter(names.into_iter().zip(&stations)));

    let confirmed = Vec::from_iter(stations.into_iter().map(|it| (it.register, it.finish())));
    // pymodbus repeats an unanswered write, which then rightly stands twice in the log.
    let single = confirmed.iter().filter(|(register, _)| names[*register as usize] != "pymodbus");
    single.for_each(|(register, values)| assert_logged(&rig, *register, values));
    rig.verify();
}

#[test]
#[ignore = "needs root, lwIP and a C compiler"]
fn a_successor_takes_over_an_embedded_controller_that_has_many_connections_or_one() {
    for connections in [4, 1] {
        let (lan, device) = (Lan::new(), SocketAddr::from(([10, 0, 0, 10], 502)));
        lan.floor.sh("ip tuntap add plc mode tap; ip link set plc up master switch");
        let mut rig = addressed(lan, device);
        rig.plant.deadline = Plant::default().deadline;
        rig.plant.cells[0].controllers[0].max_connections = Some(connections);
        let mut lwip = compile(&rig, "lwip_controller", &["-I/usr/include/lwip", "-llwip"]);
        lwip.args(["plc", &device.ip().to_string(), &connections.to_string()]);
        let mut lwip = rig.lan().floor.run(|| Process::spawn(lwip.stdout(Stdio::piped())));
        let lines = BufReader::new(lwip.0.stdout.take().unwrap()).lines();
        let received = thread::spawn(|| Vec::from_iter(lines.map_while(Result::ok)));
        rig.start_all();

        holder(&rig, SOURCE);
        let station = rig.lan().floor.run(|| Station::reconnecting(GATE, 0));
        suffer_each_fault(&mut rig, SOURCE, &[(&format!("lwIP with {connections}"), &station)]);
        let confirmed = station.finish();
        drop(lwip);
        let value =
            |line: String| line.strip_suffix(&format!(" {SOURCE}")).unwrap().parse().unwrap();
        let values: Vec<u16> = received.join().unwrap().into_iter().map(value).collect();
        assert!(values.is_sorted_by(|a, b| a < b));
        assert!(confirmed.iter().all(|value| values.binary_search(value).is_ok()));
    }
}

/// A controller on the stations' network, and an isolated switch that every node is plugged into.
pub(crate) fn retrofit() -> (Rig, Recorder, Host, Host) {
    let (lan, plc) = (Lan::new(), Host::new());
    let isolated = lan.isolated_switch();
    attach(&plc, &lan.floor);
    let device = plc.run(|| Recorder::on(SocketAddr::from(([0, 0, 0, 0], FLOATING_PORT))));
    (addressed(lan, GATE), device, plc, isolated)
}

pub(crate) fn attach(plc: &Host, switch: &Host) {
    plc.plug("wire", switch, "plc");
    switch.sh("ip link set plc master switch");
    plc.sh(&format!(
        "ip addr add {FLOATING}/24 dev wire; sysctl -qw net.ipv4.conf.wire.arp_notify=1"
    ));
}

#[test]
#[ignore = "needs root"]
fn a_slow_controller_is_measured_before_its_cable_is_moved() {
    let (mut rig, device, plc, isolated) = retrofit();
    device.slow_down(Duration::from_millis(80));
    rig.plant.deadline = Plant::default().deadline;
    rig.init();
    let finding = |output: Output| {
        let printed = String::from_utf8(output.stdout).unwrap();
        let line = printed.lines().find(|line| line.contains("on the stations' network keeps"));
        line.unwrap_or_else(|| panic!("{printed}")).to_owned()
    };
    let advised = |line: String| -> u64 {
        let (_, rest) = line.split_once("set deadline_ms = ").unwrap_or_else(|| panic!("{line}"));
        rest.split(',').next().unwrap().parse().unwrap()
    };
    let on_node = |rig: &Rig| rig.qgate(&["doctor", PLANT_FILE, "--node", "a", "--data", "a"]);
    let on_floor = |rig: &Rig| {
        rig.lan().floor.run(|| rig.command(&["doctor", PLANT_FILE, "--all"]).output().unwrap())
    };
    assert!(advised(finding(on_node(&rig))) >= 400);

    (0..3).for_each(|node| rig.start(node));
    eventually("status names the retrofit, and blames nothing else for it", || {
        let problems = status(&rig)["problems"].as_array()?.clone();
        let titles = problems.iter().map(|it| it["title"].as_str().unwrap());
        let about = |it: &&str| it.contains("ontroller") || it.contains("_address");
        let titles: Vec<_> = titles.filter(about).collect();
        matches!(titles[..], [only] if only.starts_with("Retrofit in progress")).then_some(())
    });
    assert!(advised(finding(on_node(&rig))) >= 400);
    let deadline = Duration::from_millis(advised(finding(on_floor(&rig))));

    rig.plant.cells[0].controllers[0].deadline = Some(deadline);
    rig.init();
    (0..3).for_each(|node| rig.reload(node));
    eventually("doctor has no more to ask", || {
        (!finding(on_floor(&rig)).contains("deadline_ms")).then_some(())
    });
    plc.sh("ip link del wire");
    attach(&plc, &isolated);
    holder(&rig, FLOATING);
    // Each of two stations waits for the other's write, for longer than the default deadline.
    let stations = rig.lan().floor.run(|| [0, 1].map(|it| Station::reconnecting(GATE, it)));
    stations.iter().for_each(Station::wait_until_working);
    assert!(!status(&rig)["problems"].to_string().contains("Retrofit"));
}

#[test]
#[ignore = "needs root"]
fn a_retrofit_needs_no_new_address_and_can_be_undone() {
    let (mut rig, device, plc, isolated) = retrofit();
    rig.init();
    (0..3).for_each(|node| rig.start(node));
    await_problem(&rig, "Retrofit in progress");
    let station = rig.lan().floor.run(|| Station::reconnecting(GATE, 0));
    station.wait_until_working();
    // One node is enough for that report, and the first may still be opening its folder.
    eventually("the first node is up", || {
        (status(&rig)["nodes"][0]["state"] == "up").then_some(())
    });
    assert!(rig.writes(0).is_empty());

    plc.sh("ip link del wire");
    attach(&plc, &isolated);
    let first = holder(&rig, FLOATING);
    station.wait_until_working();
    rig.kill(first);
    station.wait_until_working();
    let logged = rig.writes((first + 1) % 3).len();
    assert!(0 < logged && logged < device.received().len());

    (0..3).filter(|&node| node != first).for_each(|node| rig.stop(node));
    plc.sh("ip link del wire");
    attach(&plc, &rig.lan().floor);
    rig.lan().floor.sh("ip neigh flush all");
    station.wait_until_working();
}

/// An accepted connection would confirm the station's ARP entry for ever.
#[test]
#[ignore = "needs root"]
fn a_station_that_remembers_a_node_is_refused_while_its_controller_is_in_direct_reach() {
    let (mut rig, _device, plc, isolated) = retrofit();
    let assert_refused_by_all = |rig: &Rig, problem: &str| {
        eventually("every node is up, and the controller is in direct reach", || {
            let status = status(rig);
            let are_up = status["nodes"].as_array()?.iter().all(|node| node["state"] == "up");
            (are_up && status["problems"].to_string().contains(problem)).then_some(())
        });
        for node in &rig.lan().nodes {
            let mac = node.sh(&format!("ip -br link show {} | awk '{{print $3}}'", Lan::INTERFACE));
            let floor = &rig.lan().floor;
            floor.sh(&format!("ip neigh replace {FLOATING} dev switch lladdr {}", mac.trim()));
            eventually("it is refused", || floor.run(|| std::net::TcpStream::connect(GATE)).err());
        }
        rig.lan().floor.sh(&format!("ip neigh del {FLOATING} dev switch"));
    };
    rig.init();
    (0..3).for_each(|node| rig.start(node));
    assert_refused_by_all(&rig, "Retrofit");

    plc.sh("ip link del wire");
    attach(&plc, &isolated);
    holder(&rig, FLOATING);
    (0..3).for_each(|node| rig.kill(node));
    plc.sh("ip link del wire");
    attach(&plc, &rig.lan().floor);
    (0..3).for_each(|node| rig.start(node));
    assert_refused_by_all(&rig, "past the gate");
}

#[test]
#[ignore = "needs root"]
fn a_release_and_one_cable_give_a_station_its_controller_back() {
    let (mut rig, device, plc, isolated) = retrofit();
    // Like most controllers it announces nothing, and the station never doubts its ARP entry.
    let move_cable = |switch: &Host| {
        plc.sh("ip link del wire");
        plc.plug("wire", switch, "plc");
        switch.sh("ip link set plc master switch");
        plc.sh(&format!(
            "ip link set wire address 02:00:00:00:00:50; ip addr add {FLOATING}/24 dev wire"
        ));
    };
    rig.lan().floor.sh("ip ntable change name arp_cache dev switch base_reachable 3600000");
    move_cable(&isolated);
    rig.start_all();
    let station = rig.lan().floor.run(|| Station::reconnecting(GATE, 0));
    station.wait_until_working();

    rig.succeed(&["release", PLANT_FILE, "--cell", CELL]);
    let mark = station.steps().len() - 1;
    move_cable(&rig.lan().floor);
    station.wait_until_working();
    println!("out for {:?} around the release", station.longest_outage(mark.saturating_sub(50)));
    let logged = rig.writes(0).len();
    let undo = ["release", PLANT_FILE, "--cell", CELL, "--undo"];
    let refusal = String::from_utf8(rig.qgate(&undo).stderr).unwrap();
    assert!(refusal.contains("oven still answers on the stations' network"), "{refusal}");
    station.wait_until_working();
    assert_eq!(rig.writes(0).len(), logged);

    let mark = station.steps().len() - 1;
    move_cable(&isolated);
    rig.succeed(&undo);
    rig.wait_until_healthy();
    device.take_writer();
    station.wait_until_working();
    println!("out for {:?} around its end", station.longest_outage(mark));
    assert_eq!(device.take_writer().unwrap().ip(), SOURCE);
    eventually("writes are logged again", || (rig.writes(0).len() > logged).then_some(()));
    rig.verify();
}

/// The layout in `docs/addresses.md`.
#[test]
#[ignore = "needs root"]
fn controllers_on_isolated_ports_are_guarded_and_cannot_reach_each_other() {
    let (mut rig, _device, plc, isolated) = retrofit();
    plc.sh("ip link del wire");
    attach(&plc, &isolated);
    let neighbour = Host::new();
    neighbour.plug("wire", &isolated, "neighbour");
    neighbour.sh("ip addr add 10.0.0.51/24 dev wire");
    isolated.sh("ip link set neighbour master switch");
    let reaches = || {
        neighbour
            .run(|| std::net::TcpStream::connect_timeout(&GATE, Duration::from_secs(2)).is_ok())
    };
    assert!(reaches());

    isolated.sh("for port in plc neighbour; do bridge link set dev $port isolated on; done");
    rig.lan().nodes.iter().for_each(|node| _ = node.sh("sysctl -qw net.ipv4.ip_forward=1"));
    rig.start_all();
    rig.lan().floor.run(|| Station::reconnecting(GATE, 0)).wait_until_working();
    assert!(!reaches());
}

#[test]
#[ignore = "needs root and nft"]
fn a_controller_that_refuses_the_source_address_gets_no_write_until_it_accepts_it() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    lan.floor.lose(&format!("ip saddr {SOURCE}"));
    let mut rig = addressed(lan, device.address);
    rig.init();
    (0..3).for_each(|node| rig.start(node));
    await_problem(&rig, "source_address gets no connection to oven");
    let station = rig.lan().floor.run(|| Station::reconnecting(GATE, 0));
    eventually("a write is dropped", || {
        rig.writes(0).iter().find(|it| it["outcome"] == "dropped").cloned()
    });
    assert!(device.received().is_empty());

    rig.lan().floor.heal();
    holder(&rig, SOURCE);
    station.wait_until_working();
    assert_logged(&rig, 0, &station.finish());
}

#[test]
#[ignore = "needs root"]
fn a_renamed_controller_is_written_to_from_the_same_port() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    let mut rig = addressed(lan, device.address);
    let writers = ["oven", "kiln"].map(|name| {
        rig.plant.cells[0].controllers[0].name = name.into();
        rig.start_all();
        holder(&rig, SOURCE);
        let station = rig.lan().floor.run(|| Station::reconnecting(GATE, 0));
        let writer = eventually("a write from the source address", || {
            device.take_writer().filter(|writer| writer.ip() == SOURCE)
        });
        station.finish();
        (0..3).for_each(|node| rig.stop(node));
        device.take_writer();
        writer
    });
    assert_eq!(writers[0], writers[1]);
}

#[test]
#[ignore = "needs root"]
fn a_node_serves_no_connection_from_a_source_address() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    let mut rig = addressed(lan, device.address);
    rig.lan().floor.sh(&format!("ip addr add {SOURCE}/32 dev switch"));
    rig.start_all();
    holder(&rig, FLOATING);
    let poll = || {
        let mut stream = std::net::TcpStream::connect(GATE)?;
        send(&mut stream, &(7, 1, vec![3, 0, 0, 0, 1]))?;
        receive(&mut stream)
    };
    rig.lan().floor.run(poll).unwrap();
    rig.lan().floor.sh(&format!("ip route add {FLOATING} dev switch src {SOURCE}"));
    assert!(rig.lan().floor.run(poll).is_err());
}

/// That is how things stand in an upgrade, until keepalived has been stopped.
#[test]
#[ignore = "needs root"]
fn the_cell_follows_an_address_that_other_software_assigns() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    let mut rig = addressed(lan, device.address);
    let assign = |rig: &Rig, node: usize, verb| {
        rig.lan().nodes[node].sh(&format!("ip addr {verb} {FLOATING}/32 dev {}", Lan::INTERFACE));
    };
    assign(&rig, 0, "add");
    rig.start_all();
    let station = rig.lan().floor.run(|| Station::reconnecting(GATE, 0));
    for node in 0..3 {
        eventually("the cell follows", || (holder(&rig, FLOATING) == node).then_some(()));
        station.wait_until_working();
        assign(&rig, node, "del");
        (node + 1..3).take(1).for_each(|next| assign(&rig, next, "add"));
    }
    rig.lan().floor.sh("ip neigh flush all");
    station.wait_until_working();
    // The last of them carries on by itself, until the address goes home.
    assert!([2, 0].contains(&holder(&rig, FLOATING)));
    eventually("the address is at home", || (holder(&rig, FLOATING) == 0).then_some(()));
    station.wait_until_working();
    assert_logged(&rig, 0, &station.finish());
}

#[test]
#[ignore = "needs root"]
fn the_last_node_takes_no_address_and_answers_polls_at_its_own() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    let mut rig = addressed(lan, device.address);
    rig.start_all();
    let first = holder(&rig, FLOATING);
    [(first + 1) % 3, first].into_iter().for_each(|node| rig.kill(node));
    // A stand-in would have spoken after three probes, a second apart.
    std::thread::sleep(Duration::from_secs(6));
    let dial = || std::net::TcpStream::connect_timeout(&GATE, Duration::from_secs(2));
    assert!(rig.lan().floor.run(dial).is_err());
    let mac = rig.lan().nodes[(first + 2) % 3]
        .sh(&format!("ip -br link show {} | awk '{{print $3}}'", Lan::INTERFACE));
    assert!(!rig.lan().floor.sh(&format!("ip neigh show {FLOATING}")).contains(mac.trim()));
    let mut stream = rig.lan().floor.run(|| connect(rig.gate((first + 2) % 3, crate::rig::PORT)));
    send(&mut stream, &(7, 1, vec![3, 0, 0, 0, 1])).unwrap();
    assert_eq!(receive(&mut stream).unwrap().0, 7);
}

/// A cell with both kinds of address. A failover that waited for `transit_max` would fail its test.
pub(crate) fn addressed(lan: Lan, device: SocketAddr) -> Rig {
    let mut rig = Rig::on_lan(lan, device);
    rig.plant.transit_max = Some(Duration::from_secs(60));
    rig.plant.cells[0].source_address = Some(SOURCE);
    rig.plant.cells[0].controllers[0].floating_address = Some(FLOATING);
    rig
}

/// Inflicts each fault on the holder of `address`, and prints each station's outages.
fn suffer_each_fault(rig: &mut Rig, address: IpAddr, stations: &[(&str, &Station)]) {
    let rounds = setting("FAULTS", 1);
    let all_work = || stations.iter().for_each(|(_, station)| station.wait_until_working());
    for (fault, inflict, mend) in FAULTS {
        let mut outages = vec![Vec::new(); stations.len()];
        for _ in 0..rounds {
            all_work();
            let node = holder(rig, address);
            let marks = Vec::from_iter(stations.iter().map(|(_, it)| it.steps().len() - 1));
            inflict(rig, node);
            eventually("the address moves", || (holder(rig, FLOATING) != node).then_some(()));
            all_work();
            mend(rig, node);
            rig.wait_until_healthy();
            all_work();
            for ((outages, (_, station)), mark) in outages.iter_mut().zip(stations).zip(marks) {
                outages.push(station.longest_outage(mark));
            }
        }
        for (mut outages, (name, _)) in outages.into_iter().zip(stations) {
            outages.sort();
            let (median, worst) = (outages[rounds / 2], &outages[rounds.saturating_sub(3)..]);
            println!(
                "holder {fault}, {name}: out for {median:.0?} at the median, {worst:.0?} at worst"
            );
        }
        let mut reasons = BTreeMap::<String, usize>::new();
        for write in rig.writes(0) {
            write["reason"].as_str().inspect(|&why| *reasons.entry(why.into()).or_default() += 1);
        }
        println!("dropped so far: {reasons:?}");
    }
}

pub(crate) fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |number| number.parse().unwrap())
}

fn pause(rig: &mut Rig, node: usize) {
    rig.signal(node, Signal::STOP);
    sleep(Duration::from_millis(300));
    rig.signal(node, Signal::CONT);
}

fn plug(rig: &Rig, node: usize, state: &str) {
    rig.lan().floor.sh(&format!("ip link set port{node} {state}"));
}

pub(crate) fn status(rig: &Rig) -> Value {
    let output = rig.lan().floor.run(|| rig.command(&["status", PLANT_FILE, "--json"]).output());
    serde_json::from_slice(&output.unwrap().stdout).unwrap()
}

pub(crate) fn holder(rig: &Rig, address: IpAddr) -> usize {
    eventually("a node holds the address", || {
        let status = status(rig);
        let mut addresses = status["cells"][0]["addresses"].as_array()?.iter();
        let found = addresses.find(|it| it["address"] == address.to_string())?;
        NODES.iter().position(|&name| found["holder"] == name)
    })
}

pub(crate) fn await_problem(rig: &Rig, words: &str) {
    eventually(words, || status(rig)["problems"].to_string().contains(words).then_some(()));
}
