//! The console, in a real browser.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use qgate_config::{OnDrop, Plant, Role, Station};
use qgate_plant::{Cluster, RunningLoad, Spec};

use crate::{QGATE, qgate};

#[test]
#[ignore = "needs Chromium, certutil and `npm ci`"]
fn the_console_works_in_a_browser() {
    let mut cluster = Cluster::launch(QGATE, "--cells 4 --halls 2 --seconds 600").unwrap();
    let load = cluster.start_load().unwrap();
    // The console of the first hall's first node looks at a cell of the second hall.
    run_script(&cluster, Some(&load), "browser.mjs", 3);
}

#[test]
#[ignore = "needs Chromium, certutil and `npm ci`"]
fn totals_and_plots_agree_with_the_log_after_a_pause_a_restart_and_a_lost_quorum() {
    const PHASE: Duration = Duration::from_secs(4);
    let mut cluster = Cluster::launch(QGATE, "--cells 2 --seconds 600").unwrap();
    let load = cluster.start_load().unwrap();
    thread::sleep(PHASE);
    let paused = cluster.leader(0).unwrap();
    cluster.nodes[paused].pause();
    thread::sleep(PHASE);
    cluster.nodes[paused].resume();
    thread::sleep(PHASE);
    let restarted = cluster.leader(0).unwrap();
    cluster.nodes[restarted].kill();
    cluster.nodes[restarted].start().unwrap();
    cluster.wait_until_ready().unwrap();
    run_script(&cluster, Some(&load), "totals.mjs", 0);
}

#[test]
#[ignore = "needs Chromium, certutil, LibreOffice and `npm ci`"]
fn the_console_shows_denied_writes_a_hung_controller_and_a_dead_cell() {
    let spec = Spec::from_options("--cells 2 --halls 2 --controllers 2 --deadline-ms 1000");
    let mut cluster = Cluster::temporary(QGATE, spec.unwrap()).unwrap();
    let (file, hung) = (cluster.scenario.plant_file(), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut plant = Plant::load(&file).unwrap();
    let [oven, second] = &mut plant.cells[0].controllers[..] else { panic!("it has two") };
    (oven.on_drop, second.port) = (OnDrop::Exception, oven.port + 1);
    second.address = hung.local_addr().unwrap().to_string().parse().unwrap();
    let tags = format!(
        "name,controller,address,scale,units,max\nsetpoint,{0},0,0.1,°C,\nbake,{0},90,0.1,°C,220\n",
        oven.name
    );
    fs::write(plant.tags.insert(file.with_file_name("tags.csv")), tags).unwrap();
    let (hosts, rule) = (vec!["127.0.0.0/8".parse().unwrap()], "*/* holding 0-99".parse().unwrap());
    plant.stations =
        vec![Station { name: "panel".into(), hosts, write: vec![rule], ..Station::default() }];
    fs::write(&file, plant.to_toml()).unwrap();
    cluster.start().unwrap();
    cluster.wait_until_ready().unwrap();
    run_script(&cluster, None, "trouble.mjs", 0);
}

#[test]
#[ignore = "needs Chromium, certutil and `npm ci`"]
fn the_console_says_no_more_than_is_known() {
    let spec = Spec::from_options("--cells 2 --halls 2 --controllers 2 --deadline-ms 1000");
    let mut cluster = Cluster::temporary(QGATE, spec.unwrap()).unwrap();
    let file = cluster.scenario.plant_file();
    let mut plant = Plant::load(&file).unwrap();
    plant.cells[0].controllers[1].deadline = Some(Duration::from_secs(4));
    let oven = &plant.cells[0].controllers[0].name;
    let tags = format!("name,controller,address,type\ntotal,{oven},0,u32\n");
    fs::write(plant.tags.insert(file.with_file_name("tags.csv")), tags).unwrap();
    fs::write(&file, plant.to_toml()).unwrap();
    cluster.start().unwrap();
    cluster.wait_until_ready().unwrap();
    run_script(&cluster, None, "truth.mjs", 0);
}

#[test]
#[ignore = "needs Chromium, certutil and `npm ci`"]
fn the_console_keeps_to_a_tokens_role_hall_and_life() {
    let cluster = Cluster::launch(QGATE, "--cells 2 --halls 2 --deadline-ms 1000").unwrap();
    run_script(&cluster, None, "tokens.mjs", 1);
}

#[test]
#[ignore = "needs Chromium, certutil and `npm ci`"]
fn the_console_shows_a_state_and_a_lots_report() {
    let spec = Spec::from_options("--cells 1 --controllers 1 --deadline-ms 3000");
    let mut cluster = Cluster::temporary(QGATE, spec.unwrap()).unwrap();
    let file = cluster.scenario.plant_file();
    let mut plant = Plant { time_zone: Some("Asia/Tokyo".into()), ..Plant::load(&file).unwrap() };
    let tags = "name,controller,address,type,scale,units,states\nrecipe,@,0,string(8)\n\
                setpoint,@,40,,0.1,°C\nmode,@,41,,,,0=off; 1=auto\ntotal,@,200,u32\n";
    let tags = tags.replace('@', &plant.cells[0].controllers[0].name);
    fs::write(plant.tags.insert(file.with_file_name("tags.csv")), tags).unwrap();
    fs::write(&file, plant.to_toml()).unwrap();
    cluster.start().unwrap();
    cluster.wait_until_ready().unwrap();
    run_script(&cluster, None, "lots.mjs", 0);
}

#[test]
#[ignore = "needs Chromium, certutil and `npm ci`"]
fn the_console_shows_headroom_a_slow_controller_local_times_and_a_missing_revision() {
    let spec = Spec::from_options("--cells 2 --halls 2 --controllers 2 --deadline-ms 1000");
    let mut cluster = Cluster::temporary(QGATE, spec.unwrap()).unwrap();
    let file = cluster.scenario.plant_file();
    let mut plant =
        Plant { time_zone: Some("Europe/Berlin".into()), ..Plant::load(&file).unwrap() };
    let oven = &mut plant.cells[0].controllers[0];
    (oven.gap, oven.deadline) = (Duration::from_secs(2), Some(Duration::from_secs(3)));
    oven.station_timeout = Some(Duration::from_secs(5));
    fs::write(&file, plant.to_toml()).unwrap();
    cluster.start().unwrap();
    cluster.wait_until_ready().unwrap();
    run_script(&cluster, None, "load.mjs", 0);
}

#[test]
#[ignore = "needs Chromium, certutil and `npm ci`"]
fn the_console_names_the_setpoints_that_a_start_behind_a_gateway_lacks() {
    let spec = Spec::from_options("--cells 1 --controllers 1 --deadline-ms 4000");
    let mut cluster = Cluster::temporary(QGATE, spec.unwrap()).unwrap();
    let (file, gateway) =
        (cluster.scenario.plant_file(), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut plant = Plant::load(&file).unwrap();
    let oven = &mut plant.cells[0].controllers[0];
    let settings = format!(
        "address = '{}'\ngateway = true\ntimeout_ms = 10000\nstation_timeout_ms = 30000\ninterlocks = [{{ \
         start = 'unit 1 holding 100 value 1', after = ['unit 1 holding 0-1', 'unit 2 holding 0'] }}]",
        gateway.local_addr().unwrap()
    );
    *oven = oven.with(&settings).unwrap();
    fs::write(&file, plant.to_toml()).unwrap();
    thread::spawn(move || {
        gateway.incoming().flatten().for_each(|it| _ = thread::spawn(|| serve_units(it)))
    });
    cluster.start().unwrap();
    cluster.wait_until_ready().unwrap();
    run_script(&cluster, None, "interlock.mjs", 0);
}

/// Confirms each write of one register. That of 0xdead gets exception 11, and a read exception 2.
fn serve_units(mut stream: TcpStream) -> io::Result<()> {
    let mut frame = [0; 12];
    loop {
        stream.read_exact(&mut frame)?;
        let exception = |code| [&frame[..5], &[3, frame[6], frame[7] | 0x80, code]].concat();
        stream.write_all(&match frame[7..] {
            [6, _, _, 0xde, 0xad] => exception(11),
            [6, ..] => frame.to_vec(),
            _ => exception(2),
        })?;
    }
}

/// Points a script at the first node's console, and at one cell.
fn run_script(cluster: &Cluster, load: Option<&RunningLoad>, script: &str, cell: usize) {
    let (layout, home) = (&cluster.scenario.layout, &cluster.scenario.dir);
    let authority = qgate(cluster, "trust", &["--node", &cluster.nodes[0].name]).stdout;
    fs::write(home.join("authority.pem"), authority).unwrap();
    let (plant, cell) = (Plant::load(cluster.scenario.plant_file()).unwrap(), &layout.cells[cell]);
    let others = cell.nodes.iter().filter(|&&node| node != 0);
    let setting = serde_json::json!({
        "url": format!("https://{}/", plant.nodes[0].address(plant.nodes[0].admin_port)),
        "key": Role::Read.load_token(&plant).unwrap(),
        "home": home,
        "qgate": QGATE,
        "plant": cluster.scenario.plant_file(),
        "data": cluster.nodes[0].data,
        "cells": Vec::from_iter(layout.cells.iter().map(|cell| &cell.name)),
        "cell": cell.name,
        "controller": cell.controllers[0].name,
        "gateHost": layout.nodes[cell.nodes[0]].host,
        "gatePort": cell.controllers[0].gate_port,
        "stationsPid": load.map(RunningLoad::id),
        "servingPid": cluster.nodes[0].id(),
        "pids": Vec::from_iter(cluster.nodes.iter().map(|node| node.id())),
        "otherPids": Vec::from_iter(others.map(|&node| cluster.nodes[node].id())),
    });
    let script = format!("{}/tests/admin/{script}", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("node").arg(script).arg(setting.to_string()).status().unwrap().success());
}
