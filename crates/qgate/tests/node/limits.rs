//! Limits and ends on a running cell, and what the log says of them.

use std::fs;
use std::thread;
use std::time::Duration;

use jiff::Timestamp;
use qgate_config::OnDrop;
use serde_json::Value;

use crate::office::{Office, listed};
use crate::rig::{eventually, write};

const HOST: &str = "127.0.9.1";
const OUT_OF_RANGE: [u8; 2] = [0x86, 3];

fn start() -> Office {
    Office::start(|plant| plant.cells[0].controllers[0].on_drop = OnDrop::Exception)
}

fn set_max(office: &Office, file: &str, max: &str) {
    let controller = &office.rig.plant.cells[0].controllers[0].name;
    let list =
        format!("Name,Controller,Address,Scale,Units,Max\nsetpoint,{controller},0,0.1,°C,{max}\n");
    fs::write(office.folder.join(file), list).unwrap();
}

/// Waits until the lines that `command` prints have these values in `limit`.
#[track_caller]
fn await_limits(office: &Office, command: &str, expected: &[&str]) {
    eventually(|| {
        let ran = office.qgate(command);
        let lines = Vec::from_iter(ran.out.lines().map(|line| line.parse::<Value>().unwrap()));
        let limits = Vec::from_iter(lines.iter().filter_map(|line| line["limit"].as_str()));
        (limits == expected).then_some(()).ok_or(format!("{ran:?}"))
    });
}

#[test]
fn a_limit_holds_at_a_node_that_cannot_run_its_revision_and_the_log_quotes_that_days() {
    let mut office = start();
    office.apply("first").succeeds();
    for (node, max) in [(0, "220"), (1, "210"), (2, "200")] {
        let _taken = office.block(&[node]);
        let (mut station, highest) = (office.rig.station(node, 0), 2200 - 100 * node as u16);
        set_max(&office, "tags.csv", max);
        office.apply("lower --force").ends(1, "2 of 3");
        assert_eq!(station.ask(&write(highest + 1)), OUT_OF_RANGE);
        station.set(highest);
    }
    assert_eq!(office.rig.devices[0].values(), [2200, 2100, 2000]);
    set_max(&office, "tags.csv", "");
    let told = [
        "setpoint 220.1 °C, limit 220",
        "setpoint 210.1 °C, limit 210",
        "setpoint 200.1 °C, limit 200",
    ];
    await_limits(&office, "log --plant plant.toml --format jsonl", &told);
    await_limits(&office, &format!("log data/{} --format jsonl", office.name(0)), &told);
    await_limits(&office, "feed plant.toml --state feed.json --once", &told);
}

#[test]
fn without_revisions_a_limit_changes_at_a_reload_and_status_knows_whether_it_has() {
    let office = start();
    let own_list = format!("etc/{}/tags.csv", office.name(0));
    ["tags.csv", &own_list].iter().for_each(|file| set_max(&office, file, "220"));
    (1..3).for_each(|node| office.hand_out(node));
    office.await_events("the tags changed", 2);
    let differs = |status: &Value| status["nodes"][0]["differs_in"][0] == "tags";
    office
        .await_status(1, |status| differs(status) && status["nodes"][0]["honours_revoked"] == true);
    office.hand_out(0);
    office.await_status(0, |status| !differs(status));
    let mut station = office.rig.station(0, 0);
    assert_eq!(station.ask(&write(9999)), OUT_OF_RANGE);

    set_max(&office, &own_list, "hot");
    office.rig.cluster.nodes[0].signal(rustix::process::Signal::HUP);
    eventually(|| {
        let ran = office.qgate("status plant.toml");
        ran.out.contains("\"hot\" is not a number").then_some(()).ok_or(ran.out)
    });
    assert_eq!(station.ask(&write(9999)), OUT_OF_RANGE);
    station.set(2200);
    let told = ["setpoint 999.9 °C, limit 220, by today's files"; 2];
    await_limits(&office, "log --plant plant.toml --format jsonl", &told);
}

#[test]
fn a_wrong_rule_is_refused_with_its_line_and_costs_no_write() {
    let mut office = start();
    let mut station = office.rig.station(0, 0);
    office.rig.plant.stations = vec![listed("hmi", HOST, &["*/* tag 'set point' 0..220"])];
    office.save();
    let lines = fs::read_to_string(office.rig.plant_file()).unwrap().lines().count();
    let told =
        format!("plant.toml, line {lines}: in the rule \"*/* tag 'set point' 0..220\", no tag");
    for (command, value) in
        ["init", "diff", "apply --reason x", "bundle --to etc"].into_iter().zip(1..)
    {
        office.qgate(&format!("{command} plant.toml")).ends(2, &told);
        station.set(value);
    }
}

#[test]
fn a_stations_rights_end_on_its_open_connection_with_no_second_change() {
    let mut office = start();
    let (mut station, mut other) =
        (office.rig.station_at(HOST, 0, 0), office.rig.station_at("127.0.9.2", 0, 0));
    station.set(0);
    let end = Timestamp::from_second(Timestamp::now().as_second() + 4).unwrap();
    office.rig.plant.stations =
        vec![listed("laptop", HOST, &["*/*"]), listed("hmi", "127.0.9.2", &["*/*"])];
    office.rig.plant.stations[0].until = Some(end);
    office.apply("afternoon").succeeds();
    let refused = (1..600).find(|&value| {
        thread::sleep(Duration::from_millis(50));
        station.ask(&write(value)) == [0x86, 1]
    });
    assert_eq!(station.ask(&[3, 0, 0, 0, 1]), [0x83, 1]);
    other.set(1);
    eventually(|| {
        let log =
            office.qgate(&format!("log --plant plant.toml --station {HOST} --format jsonl")).out;
        let is_right =
            |line: &Value| match line["time"].as_str().unwrap().parse::<Timestamp>().unwrap() < end
            {
                true => line["outcome"] == "forwarded",
                false => line["reason"] == "denied",
            };
        let right = log.lines().map(|line| line.parse().unwrap()).filter(is_right).count();
        (right == usize::from(refused.unwrap()) + 1).then_some(()).ok_or(log)
    });
}
