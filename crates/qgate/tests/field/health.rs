//! What `qgate status` says when writes can't arrive, or soon might not.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::Command;
use std::{fs, thread};

use qgate_netlab::Host;
use serde_json::{Value, json};

use crate::recorder::{Recorder, receive, send};
use crate::rig::{CELL, Lan, NODES, PLANT_FILE, PORT, Rig, controller, eventually, spare_address};
use crate::station::{connect, write_pdu};

/// Waits until `status` has a problem whose title has `words`, and gives it and the exit code.
pub(crate) fn await_problem(rig: &Rig, words: &str) -> (Value, Option<i32>) {
    eventually(words, || {
        let output = rig.qgate(&["status", PLANT_FILE, "--json"]);
        let status: Value = serde_json::from_slice(&output.stdout).ok()?;
        let mut problems = status["problems"].as_array()?.iter();
        let problem = problems.find(|it| it["title"].as_str().unwrap().contains(words))?;
        Some((problem.clone(), output.status.code()))
    })
}

/// Gives each node a second cable, to a host for controllers at 10.0.2.100.
fn controllers_network(lan: &Lan) -> Host {
    let field = Host::new();
    field.sh("ip link add switch up type bridge; ip addr add 10.0.2.100/24 dev switch");
    for (number, node) in (1..).zip(&lan.nodes) {
        node.plug("field", &field, &format!("port{number}"));
        node.sh(&format!("ip addr add 10.0.2.{number}/24 dev field"));
        field.sh(&format!("ip link set port{number} master switch"));
    }
    field
}

#[test]
#[ignore = "needs root"]
fn followers_without_a_cable_are_found_before_they_must_lead() {
    let lan = Lan::new();
    let field = controllers_network(&lan);
    let device = field.run(|| Recorder::at([10, 0, 2, 100].into()));
    let mut rig = Rig::on_lan(lan, device.address);
    rig.start_all();
    let set_cable = |node: usize, state| field.sh(&format!("ip link set port{} {state}", node + 1));

    // Whichever node led, the lead must end up on the one that has its cable.
    set_cable(0, "down");
    set_cable(1, "down");
    eventually("both nodes are named, and writes still arrive", || {
        let (problem, code) = await_problem(&rig, "Node has no path");
        (problem["nodes"] == json!(["a", "b"]) && code == Some(0)).then_some(())
    });
    assert_eq!(rig.wait_until_healthy(), 2);
    let doctor = rig.qgate(&["doctor", PLANT_FILE, "--node", "a", "--data", "a"]);
    let report = String::from_utf8(doctor.stdout).unwrap();
    assert!(report.lines().any(|it| it.starts_with("FAIL") && it.contains("no path")), "{report}");

    rig.stop(2);
    assert_eq!(await_problem(&rig, "no running node has a path").1, Some(1));

    set_cable(1, "up");
    rig.start(2);
    assert_ne!(rig.wait_until_healthy(), 0);
}

#[test]
fn a_controller_that_refuses_or_hangs_is_not_up() {
    let address = SocketAddr::new(spare_address(), 5020);
    let mut rig = Rig::on_loopback(address);
    rig.init();
    (0..3).for_each(|node| rig.start(node));
    assert_eq!(await_problem(&rig, "though its machine answers").1, Some(1));

    let _hung = TcpListener::bind(address).unwrap();
    let mut station = connect(rig.gate(0, PORT));
    let (problem, code) = eventually("the hang is noticed", || {
        send(&mut station, &(1, 1, vec![3, 0, 0, 0, 1])).unwrap();
        let found = await_problem(&rig, "Controller");
        found.0["title"].as_str()?.contains("hung").then_some(found)
    });
    assert_eq!((&problem["controllers"], code), (&json!(["paint/oven"]), Some(1)));
}

#[test]
fn a_gateway_that_fails_every_write_is_not_up() {
    const DEAD_UNIT: u8 = 2;
    let gateway = TcpListener::bind((spare_address(), 0)).unwrap();
    let mut rig = Rig::on_loopback(gateway.local_addr().unwrap());
    thread::spawn(move || {
        for mut socket in gateway.incoming().flatten() {
            thread::spawn(move || {
                while let Ok((id, unit, pdu)) = receive(&mut socket) {
                    let answer = match pdu[0] {
                        function if unit == DEAD_UNIT => vec![function | 0x80, 0x0B],
                        3 => vec![3, 2, 0, 0],
                        _ => pdu,
                    };
                    let _ = send(&mut socket, &(id, unit, answer));
                }
            });
        }
    });
    rig.start_all();
    let (mut station, mut id) = (connect(rig.gate(0, PORT)), 0);
    let mut status_after_write = |unit| {
        id += 1;
        send(&mut station, &(id, unit, write_pdu(0, id))).unwrap();
        receive(&mut station).unwrap();
        rig.qgate(&["status", PLANT_FILE]).status.code()
    };
    eventually("status fails", || (status_after_write(DEAD_UNIT) == Some(1)).then_some(()));
    assert_eq!(await_problem(&rig, "a gateway answers").0["controllers"], json!(["paint/oven"]));
    assert_eq!(status_after_write(1), Some(0));
}

#[test]
fn two_empty_disks_wait_until_an_operator_accepts_the_loss() {
    let mut rig = Rig::on_loopback(Recorder::new().address);
    rig.start_all();
    let write = |rig: &Rig, value| {
        let (mut station, request) = (connect(rig.gate(0, PORT)), (value, 1, write_pdu(0, value)));
        send(&mut station, &request).unwrap();
        assert_eq!(receive(&mut station).unwrap(), request);
    };
    write(&rig, 1);
    let accept = ["accept-loss", PLANT_FILE, "--cell", CELL];
    assert_eq!(rig.qgate(&accept).status.code(), Some(1));

    [1, 2].into_iter().for_each(|node| rig.kill(node));
    for node in [1, 2] {
        fs::remove_dir_all(rig.folder().join(NODES[node])).unwrap();
        rig.start(node);
    }
    let (problem, code) = await_problem(&rig, "two disks are empty");
    assert_eq!((&problem["nodes"], code), (&json!(["b", "c"]), Some(1)));
    assert!(problem["advice"].as_str().unwrap().contains("start it on the old folder"));

    rig.succeed(&accept);
    rig.wait_until_healthy();
    write(&rig, 2);
    eventually("verify reports the decision", || {
        let output = rig.qgate(&["verify", PLANT_FILE, "a"]);
        String::from_utf8(output.stdout).unwrap().contains("accepted").then_some(())
    });
}

#[test]
fn a_controller_that_the_leader_refused_to_load_is_down_until_the_cure_is_followed() {
    let (oven, mixer) = (Recorder::new(), Recorder::new());
    let mut rig = Rig::on_loopback(oven.address);
    rig.start_all();
    let leader = rig.wait_until_healthy();
    let squatter = TcpListener::bind(rig.gate(leader, PORT + 1)).unwrap();
    rig.plant.cells[0].controllers.push(controller("mixer", mixer.address, PORT + 1));
    rig.init();
    (0..3).for_each(|node| rig.reload(node));
    await_problem(&rig, "plant file was refused");
    eventually("the leader alone is named", || {
        let (problem, code) = await_problem(&rig, "lack the controller");
        assert_eq!((&problem["controllers"], code), (&json!(["paint/mixer"]), Some(1)));
        (problem["nodes"] == json!([NODES[leader]])).then_some(())
    });
    drop(squatter);
    rig.reload(leader);
    rig.wait_until_healthy();
}

#[test]
#[ignore = "needs root"]
fn a_source_address_that_another_host_has_taken_fails_the_status() {
    let lan = Lan::new();
    let field = controllers_network(&lan);
    let device = field.run(|| Recorder::at([10, 0, 2, 100].into()));
    let mut rig = Rig::on_lan(lan, device.address);
    rig.plant.cells[0].source_address = Some([10, 0, 2, 50].into());
    rig.start_all();
    crate::addresses::holder(&rig, [10, 0, 2, 50].into());
    (0..3).for_each(|node| rig.kill(node));
    field.sh("ip addr add 10.0.2.50/24 dev switch");
    (0..3).for_each(|node| rig.start(node));
    await_problem(&rig, "in use by");
    assert_eq!(await_problem(&rig, "wait for the cell's source_address").1, Some(1));

    field.sh("ip addr del 10.0.2.50/24 dev switch");
    rig.wait_until_healthy();
}

/// A file system of its own, which is thawed and unmounted when this is dropped.
struct Disk(PathBuf);

impl Disk {
    fn mount(at: PathBuf) -> Self {
        let disk = Self(at);
        assert!(disk.sh("truncate -s 1G $0.img && mkfs.ext4 -q $0.img && mkdir $0"));
        assert!(disk.sh("mount -o loop $0.img $0 && rmdir $0/lost+found"));
        disk
    }

    fn sh(&self, script: &str) -> bool {
        Command::new("sh").args(["-c", script]).arg(&self.0).status().unwrap().success()
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.sh("fsfreeze --unfreeze $0; umount --lazy $0");
    }
}

#[test]
#[ignore = "needs root"]
fn a_disk_that_never_ends_a_flush_is_named() {
    let device = Recorder::new();
    let mut rig = Rig::on_loopback(device.address);
    let disk = Disk::mount(rig.folder().join("c"));
    rig.start_all();
    assert!(disk.sh("fsfreeze --freeze $0"));
    let mut station = connect(rig.gate(0, PORT));
    send(&mut station, &(1, 1, write_pdu(0, 1))).unwrap();
    eventually("c is named", || {
        (await_problem(&rig, "stopped flushing").0["nodes"] == json!(["c"])).then_some(())
    });
}
