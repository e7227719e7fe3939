//! Somebody changes a watched register at its controller's own panel.

use std::thread;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use qgate_modbus::{Span, Table};
use serde_json::Value;

use crate::office::Office;
use crate::rig::{DEADLINE, Device, Station, eventually, write};

const POLL: [u8; 5] = [3, 0, 0, 0, 125];

/// A cell whose second controller has its first 125 registers watched.
fn start() -> (Office, Device) {
    let watched = Span::new(Table::HoldingRegisters, 0, 125);
    let office = Office::start(|plant| plant.cells[0].controllers[1].watch = vec![watched]);
    let device = office.rig.devices[1].clone();
    device.set_register(0, 0);
    (office, device)
}

fn lines(office: &Office, command: &str, options: &str) -> Vec<Value> {
    let cell = &office.rig.plant.cells[0].name;
    let ran = office.qgate(&format!("{command} --cell {cell} --format jsonl {options}"));
    ran.succeeds().out.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn observed(office: &Office) -> Vec<String> {
    let events = lines(office, "log --plant plant.toml", "--events");
    let found = events.iter().filter(|it| it["event"] == "observed");
    found
        .map(|it| it["details"].as_str().unwrap().split_once(" unit 1 ").unwrap().1.into())
        .collect()
}

/// Polls until the log has these changes, and no other.
#[track_caller]
fn await_observed(office: &Office, station: &mut Station, wanted: &[&str]) {
    eventually(|| {
        station.ask(&POLL);
        let found = observed(office);
        (found == wanted).then_some(()).ok_or(format!("{found:?}"))
    });
}

fn poll_for(station: &mut Station, time: Duration) {
    let start = Instant::now();
    while start.elapsed() < time {
        station.ask(&POLL);
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_change_is_logged_once_and_the_auditor_s_commands_follow_it() {
    let (mut office, device) = start();
    let (_, follower) = office.rig.keep_two_nodes();
    let mut station = office.rig.station(follower, 1);
    station.set(1800);
    // Until its deadline, `state` takes a write to be under way.
    poll_for(&mut station, DEADLINE);
    device.set_register(0, 1950);
    let unseen = Timestamp::now();
    await_observed(&office, &mut station, &["holding 0 held [1950] in place of [1800]"]);
    poll_for(&mut station, Duration::from_secs(1));

    let then = &lines(&office, "state plant.toml", &format!("--at {unseen}"))[0];
    assert_eq!((&then["value"], &then["uncertain"]), (&Value::Null, &"changing".into()));
    let now = &lines(&office, "state plant.toml", "")[0];
    assert_eq!((now["value"].as_f64(), &now["observed"]), (Some(1950.0), &true.into()));
    let cell = &office.rig.plant.cells[0].name;
    let report = office.qgate(&format!("report plant.toml --cell {cell} --from {unseen}"));
    report.ends(0, "Polls showed 1 change that did not come through the gate");

    // This write is no mere repeat.
    station.set(1800);
    eventually(|| {
        let changes = lines(&office, "log --plant plant.toml", "--changes");
        (changes.len() == 2).then_some(()).ok_or(format!("{changes:?}"))
    });
    assert_eq!(observed(&office).len(), 1);
}

#[test]
fn a_new_leader_finds_a_change_of_the_takeover_and_none_in_a_write_without_an_answer() {
    let (mut office, device) = start();
    (1..3).for_each(|register| device.set_register(register, 0));
    let mut station = office.rig.station(office.rig.follower(), 1);
    station.set(1);
    (1..3).for_each(|register| _ = station.ask(&[6, 0, register, 0, 7]));
    device.set_register(1, 8);
    await_observed(&office, &mut station, &["holding 1 held [8] in place of [7]"]);

    device.set_mute(true);
    station.send(&write(2));
    eventually(|| device.values().contains(&2).then_some(()).ok_or("it hasn't arrived".into()));
    let leader = office.rig.leader();
    office.rig.cluster.nodes[leader].kill();
    device.set_register(2, 9);
    device.set_mute(false);

    let wanted = ["holding 1 held [8] in place of [7]", "holding 2 held [9] in place of [7]"];
    let mut station = office.rig.station((leader + 1) % 3, 1);
    await_observed(&office, &mut station, &wanted);
    office.rig.cluster.nodes[leader].start().unwrap();
    office.rig.cluster.wait_until_ready().unwrap();
    // That outlasts the rest of a logged address.
    poll_for(&mut station, Duration::from_secs(11));
    assert_eq!(observed(&office), wanted);
}

#[test]
fn values_that_change_at_every_poll_get_few_records() {
    let (mut office, device) = start();
    let (leader, _) = office.rig.keep_two_nodes();
    let (mut station, start) = (office.rig.station(leader, 1), Instant::now());
    for value in 1..=1000 {
        (0..3).for_each(|register| device.set_register(2 * register, value));
        station.ask(&POLL);
    }
    // One record has all three.
    let is_whole = |it: &String| it.matches("in place of").count() == 3;
    eventually(|| {
        observed(&office).iter().any(is_whole).then_some(()).ok_or("none is logged".into())
    });
    assert!(observed(&office).len() as u64 <= 1 + start.elapsed().as_secs() / 10);

    // Each of these has a rest of its own, so only the cell's limit holds them back.
    for register in 5..125 {
        device.set_register(register, 1);
        station.ask(&POLL);
    }
    eventually(|| (observed(&office).len() >= 64).then_some(()).ok_or("few are logged".into()));
    assert!(observed(&office).len() as u128 <= 65 + start.elapsed().as_millis() / 200);
}
