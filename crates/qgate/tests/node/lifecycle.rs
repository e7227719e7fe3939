//! Starting, reloading and stopping.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use qgate_admin::{Client, Snapshot};
use qgate_config::{Address, Cell, Controller, Plant};
use qgate_plant::{Cluster, Signal, now_ns};

use crate::rig::{Device, QGATE, Rig, Station, await_snapshot, eventually, frame, read, write};

/// A controller like `model` on other ports.
fn another(model: &Controller, name: &str, offset: u16) -> Controller {
    let address = Address { port: model.address.port + offset, ..model.address.clone() };
    Controller { name: name.into(), address, port: model.port + offset, ..model.clone() }
}

/// Has every node take up `plant`, and waits until all its cells take writes.
fn reload(cluster: &Cluster, plant: &Plant) {
    fs::write(cluster.scenario.plant_file(), plant.to_toml()).unwrap();
    cluster.nodes.iter().for_each(|node| node.signal(Signal::HUP));
    let digest = plant.fingerprint().to_string();
    let is_ready = |node: &Snapshot| {
        node.plant_digest == digest
            && node.cells.len() == plant.cells.len()
            && node.cells.iter().all(|cell| cell.status.writable)
    };
    (0..3).for_each(|node| await_snapshot(plant, node, is_ready));
}

#[test]
fn a_starting_node_reports_all_its_cells_or_nothing() {
    let mut cluster =
        Cluster::launch(QGATE, "--cells 200 --controllers 1 --deadline-ms 1000").unwrap();
    let plant = Plant::load(cluster.scenario.plant_file()).unwrap();
    let client = Client::new(&plant).unwrap();
    cluster.nodes[0].kill();
    // Making each cell's folder takes a while.
    fs::remove_dir_all(&cluster.nodes[0].data).unwrap();
    cluster.nodes[0].start().unwrap();
    let first = (0..1_000_000)
        .find_map(|_| client.report(&plant.nodes[0].name).ok())
        .expect("the node starts");
    assert_eq!(first.snapshot.cells.len(), 200);
}

#[test]
fn cells_come_and_go_while_the_others_lose_no_write() {
    let options =
        "--cells 4 --seconds 4 --writes 200 --polls 200 --deadline-ms 3000 --timeout-ms 4000";
    let mut cluster = Cluster::launch(QGATE, options).unwrap();
    let before = Plant::load(cluster.scenario.plant_file()).unwrap();
    let controller = another(&before.cells[0].controllers[0], "press", 500);
    let (device, port) = (Device::start(&controller), controller.port);
    let mut after = before.clone();
    after.cells.push(Cell {
        name: "new".into(),
        controllers: vec![controller],
        ..before.cells[0].clone()
    });
    let address = before.nodes[1].address(port).resolve().unwrap();

    // The stations must have connected before their first writes are due.
    let load = cluster.start_load_at(now_ns() + 3_000_000_000).unwrap();
    for value in 0..3 {
        reload(&cluster, &after);
        let mut station = Station::connect(address);
        station.set(value);
        reload(&cluster, &before);
        station.assert_closed();
    }
    reload(&cluster, &after);
    let report = cluster.finish(load).unwrap();
    assert!(
        report.is_clean() && report.counts.lost + report.counts.disconnections == 0,
        "{report}"
    );
    assert_eq!(device.values(), [0, 1, 2]);
}

#[test]
fn a_port_that_moves_to_another_controller_takes_no_old_station_with_it() {
    let mut rig = Rig::start();
    let (mut kept, mut moved) = (rig.station(0, 0), rig.station(0, 1));
    kept.set(1);
    moved.set(1);
    let old = rig.plant.cells[0].controllers.pop().unwrap();
    let new = Controller { port: old.port, ..another(&old, "press", 500) };
    let device = Device::start(&new);
    rig.plant.cells[0].controllers.push(new);
    reload(&rig.cluster, &rig.plant);

    moved.assert_closed();
    kept.set(2);
    rig.station(0, 1).set(3);
    let values = [&rig.devices[0], &rig.devices[1], &device].map(Device::values);
    assert_eq!(values, [vec![1, 2], vec![1], vec![3]]);
}

#[test]
fn starts_and_changes_to_the_plant_file_are_noted_in_the_chain() {
    let mut rig = Rig::start();
    let old = rig.plant.fingerprint();
    rig.plant.cells[0].hall = Some("annexe".into());
    reload(&rig.cluster, &rig.plant);
    let notes =
        [format!(", plant file {old}"), format!("{} replaces {old}", rig.plant.fingerprint())];
    eventually(|| {
        let mut log = Command::new(QGATE);
        log.arg("log").arg(&rig.cluster.nodes[0].data);
        log.args(["--cell", &rig.plant.cells[0].name, "--format", "raw"]);
        let records = String::from_utf8(log.output().unwrap().stdout).unwrap();
        let each_node_noted = |note| records.matches(&hex::encode(note)).count() == 3;
        notes.iter().all(each_node_noted).then_some(()).ok_or(records)
    });
}

#[test]
fn a_reload_that_cannot_work_changes_nothing_and_says_why() {
    let rig = Rig::start();
    let mut station = rig.station(0, 0);
    let model = &rig.plant.cells[0].controllers[0];
    let (free, taken) = (another(model, "free", 500), another(model, "taken", 501));
    let _squatter = TcpListener::bind(rig.address(0, taken.port)).unwrap();
    let mut crowded = rig.plant.clone();
    for (name, controller) in [("new-1", free.clone()), ("new-2", taken)] {
        let (name, controllers) = (name.into(), vec![controller]);
        crowded.cells.push(Cell { name, controllers, ..rig.plant.cells[0].clone() });
    }
    let slower = Plant { deadline: 2 * rig.plant.deadline, ..rig.plant.clone() };

    let digest = rig.plant.fingerprint().to_string();
    let bad_files = [
        ("dedline_ms = 5".into(), "dedline_ms"),
        (crowded.to_toml(), "can't listen"),
        (slower.to_toml(), "restart"),
        ("# padding\n".repeat(2_600_000) + &rig.plant.to_toml(), "the limit of 4 MiB"),
    ];
    for (text, complaint) in bad_files {
        fs::write(rig.plant_file(), text).unwrap();
        rig.cluster.nodes[0].signal(Signal::HUP);
        rig.await_snapshot(0, |node| {
            node.plant_digest == digest
                && node.reload_error.as_ref().is_some_and(|e| e.contains(complaint))
        });
        station.set(1);
    }
    assert!(TcpStream::connect(rig.address(0, free.port)).is_err());
    assert_eq!(fs::read_dir(rig.cluster.nodes[0].data.join("history")).unwrap().count(), 1);

    rig.save();
    rig.cluster.nodes[0].signal(Signal::HUP);
    rig.await_snapshot(0, |node| node.reload_error.is_none());
}

#[test]
fn restarting_the_other_nodes_in_turn_costs_a_station_nothing() {
    let mut rig = Rig::start();
    let leader = rig.leader();
    let home = (leader + 1) % 3;
    let mut station = rig.station(home, 0);
    let restarts_done = std::sync::atomic::AtomicBool::new(false);
    let sent = std::thread::scope(|scope| {
        let is_restarting = |_: &u16| !restarts_done.load(std::sync::atomic::Ordering::Relaxed);
        let writer = scope.spawn(move || {
            Vec::from_iter(
                (0..u16::MAX).take_while(is_restarting).inspect(|&value| station.set(value)),
            )
        });
        for node in [leader, 3 - leader - home, leader] {
            rig.cluster.nodes[node].stop().unwrap();
            rig.cluster.nodes[node].start().unwrap();
            rig.cluster.wait_until_ready().unwrap();
        }
        restarts_done.store(true, std::sync::atomic::Ordering::Relaxed);
        writer.join().unwrap()
    });
    assert_eq!(rig.devices[0].values(), sent);
    let log = fs::read_to_string(&rig.cluster.nodes[leader].log).unwrap();
    assert!(!log.contains("without a full handover"), "{log}");
}

#[test]
fn a_node_that_cannot_start_says_why() {
    let mut rig = Rig::prepare();
    rig.cluster.nodes[0].start().unwrap();
    rig.await_snapshot(0, |_| true);
    let (name, data) = (&rig.plant.nodes[0].name, &rig.cluster.nodes[0].data);
    let cases = [
        ("nobody", data.clone(), "no node named `nobody`"),
        (name, data.clone(), "in use"),
        (name, data.with_extension("other"), "is the node running already?"),
    ];
    for (name, data, complaint) in cases {
        let mut run = Command::new(QGATE);
        run.arg("run").arg(rig.plant_file()).args(["--node", name, "--data"]).arg(data);
        run.env("QGATE_MEMO_DIR", rig.plant_file().with_file_name("memos"));
        let output = run.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(complaint), "{said}");
    }
}

#[test]
fn a_stop_by_plan_leaves_no_confirmed_command_to_pass_for_the_original_of_a_resend() {
    let mut rig = Rig::start();
    let (command, node) = (frame(2, &write(7)), rig.follower());
    let mut station = rig.station(node, 0);
    station.ask(&read(0));
    let mut repeat = || {
        station.socket.write_all(&command).and_then(|()| station.socket.read_exact(&mut [0; 12]))
    };
    repeat().unwrap();
    let confirmed = std::thread::scope(|scope| {
        let repeats = scope.spawn(|| (1..).find(|_| repeat().is_err()).unwrap());
        rig.cluster.nodes[node].stop().unwrap();
        repeats.join().unwrap()
    });
    let other = (node + 1) % 3;
    rig.station(other, 1).set(1);
    let ran = rig.devices[0].values().len();
    let mut station = rig.station(other, 0);
    station.socket.write_all(&command).unwrap();
    // If the stop did cut a command off, this is its resend.
    if ran == confirmed {
        assert_eq!(station.receive(), (2, write(7)));
        assert_eq!(rig.devices[0].values().len(), ran + 1);
    }
}
