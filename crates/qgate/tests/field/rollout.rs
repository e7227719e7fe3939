//! One cell's way through the manual, with other people's clients and a slow controller.

use std::fs;
use std::time::{Duration, Instant};

use qgate_config::{Plant, RuleMode};
use qgate_netlab::Host;
use serde_json::Value;

use crate::addresses::{FLOATING, GATE, addressed, holder};
use crate::clients::{compile, libmodbus_station, python};
use crate::rig::{CELL, Lan, PLANT_FILE, Process, Rig, eventually, take_priority};
use crate::station::{Station, Verdict};

const SCAN_MS: &str = "120";
/// What the manual gives the stations to reach a released cell's controller.
const WAY_BACK_MAX: Duration = Duration::from_secs(5);

#[test]
#[ignore = "needs root, pymodbus, libmodbus and a C compiler"]
fn a_slow_controller_is_retrofitted_ruled_released_and_guarded_again() {
    take_priority();
    let (mut rig, isolated) = reporting_cell();
    let (plc, mut program) = (Host::new(), compile(&rig, "libmodbus_controller", &["-lmodbus"]));
    plug(&plc, &rig.lan().floor);
    let _controller = plc.run(|| Process::spawn(program.arg(SCAN_MS)));
    let programs = [libmodbus_station(&rig), python("pymodbus_station.py")];
    let start = |(program, register)| Station::program(program, GATE, register);
    let stations: Vec<_> =
        rig.lan().floor.run(|| programs.into_iter().zip(0..).map(start).collect());
    resume(&stations);

    (0..3).for_each(|node| rig.start(node));
    eventually("status names the retrofit", || {
        on_floor(&rig, &["status", PLANT_FILE])
            .contains("1 controller not cabled yet")
            .then_some(())
    });
    let advice = on_floor(&rig, &["doctor", PLANT_FILE]);
    let (_, rest) = advice.split_once("set deadline_ms = ").unwrap_or_else(|| panic!("{advice}"));
    let deadline = Duration::from_millis(rest.split(',').next().unwrap().parse().unwrap());
    rig.plant.cells[0].controllers[0].deadline = Some(deadline);
    reload(&rig);

    plug(&plc, &isolated);
    holder(&rig, FLOATING);
    resume(&stations);
    let failures = || Vec::from_iter(stations.iter().map(|it| it.count(Verdict::Failed)));
    let at_cut_over = failures();
    resume(&stations);
    let report = on_floor(&rig, &["doctor", PLANT_FILE]);
    assert!(!report.contains("deadline_ms"), "{report}");

    let path = rig.folder().join(PLANT_FILE);
    let text = fs::read_to_string(&path).unwrap() + &on_floor(&rig, &["draft-rules", PLANT_FILE]);
    rig.plant.stations = Plant::parse(&text, &path).unwrap().stations;
    rig.plant.cells[0].rules = RuleMode::Enforce;
    reload(&rig);
    resume(&stations);
    let unforwarded =
        || Vec::from_iter(rig.writes(0).into_iter().filter(|it| it["outcome"] != "forwarded"));
    assert_eq!(failures(), at_cut_over, "{:?}", unforwarded());
    let intruder = rig.lan().floor.run(|| Station::plain(GATE, 9));
    eventually("a write outside the rules is denied", || {
        rig.writes(0).into_iter().find(|it| it["address"] == 9 && it["reason"] == "denied")
    });
    assert_eq!(intruder.finish(), [0; 0]);

    rig.succeed(&["release", PLANT_FILE, "--cell", CELL]);
    plug(&plc, &rig.lan().floor);
    let cabled_at = Instant::now();
    resume(&stations);
    for steps in stations.iter().map(Station::steps) {
        let first = steps.iter().find(|step| step.verdict == Verdict::Ok && step.at > cabled_at);
        assert!(first.unwrap().at - cabled_at < WAY_BACK_MAX);
    }

    let logged = rig.writes(0).len();
    plug(&plc, &isolated);
    rig.succeed(&["release", PLANT_FILE, "--cell", CELL, "--undo"]);
    resume(&stations);
    eventually("writes are logged again", || (rig.writes(0).len() > logged).then_some(()));
    stations.into_iter().for_each(|station| _ = station.finish());
    rig.verify();
}

/// A cell that has yet to start, and the isolated switch that its nodes are plugged into.
pub(crate) fn reporting_cell() -> (Rig, Host) {
    let lan = Lan::new();
    let isolated = lan.isolated_switch();
    let mut rig = addressed(lan, GATE);
    rig.plant.deadline = Plant::default().deadline;
    rig.plant.cells[0].rules = RuleMode::Report;
    rig.init();
    (rig, isolated)
}

/// Moves the controller's cable. Like most controllers, it announces nothing.
pub(crate) fn plug(plc: &Host, switch: &Host) {
    plc.sh("ip link del wire || true");
    plc.plug("wire", switch, "plc");
    switch.sh("ip link set plc master switch");
    plc.sh(&format!(
        "ip link set wire address 02:00:00:00:00:50; ip addr add {FLOATING}/24 dev wire"
    ));
}

/// Waits until each station has made a few more good steps in a row.
#[track_caller]
fn resume(stations: &[Station]) {
    let marks = Vec::from_iter(stations.iter().map(|station| station.steps().len()));
    for (station, mark) in stations.iter().zip(marks) {
        eventually("the station works", || {
            let steps = station.steps();
            steps[mark..]
                .last_chunk::<5>()?
                .iter()
                .all(|it| it.verdict == Verdict::Ok)
                .then_some(())
        });
    }
}

fn reload(rig: &Rig) {
    rig.init();
    (0..3).for_each(|node| rig.reload(node));
    eventually("every node has the file", || {
        let status: Value = on_floor(rig, &["status", PLANT_FILE, "--json"]).parse().unwrap();
        (!status["problems"].to_string().contains("plant file")).then_some(())
    });
}

pub(crate) fn on_floor(rig: &Rig, args: &[&str]) -> String {
    String::from_utf8(rig.lan().floor.run(|| rig.command(args).output().unwrap()).stdout).unwrap()
}
