//! Each record is read with the tags of its day.

use std::fs;

use qgate_admin::Client;
use serde_json::Value;

use crate::office::Office;
use crate::rig::{Running, eventually};

/// Each line's address, with the values of its tags.
fn readings(text: &str) -> String {
    let lines = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let reading = |line: Value| match line["tags"][0]["text"].as_str() {
        Some(text) => format!("{}: {text}", line["address"]),
        None => line["address"].to_string(),
    };
    Vec::from_iter(lines.filter(|line| line["pdu"].is_string()).map(reading)).join(", ")
}

fn set_tag(office: &Office, name: &str, address: u16, scale: u16) {
    let controller = &office.rig.plant.cells[0].controllers[0].name;
    let list = format!("Name,Controller,Address,Scale\n{name},{controller},{address},{scale}\n");
    fs::write(office.folder.join("tags.csv"), list).unwrap();
    office.apply("tags").succeeds();
}

fn write_both(office: &Office, value: u8) {
    let mut station = office.rig.station_at("127.0.9.1", 0, 0);
    (0..2).for_each(|address| assert_eq!(station.ask(&[6, 0, address, 0, value])[0], 6));
}

#[test]
fn every_reader_has_the_tags_of_each_records_day() {
    const ALL: &str = "0: setpoint 0.1, 1, 0: setpoint 0.2, 1, 0: setpoint 30, 1, 0, 1: setpoint 8, \
                       0, 1: speed 5, 0, 1: setpoint 18";
    const BY_TAG: &str =
        "0: setpoint 0.1, 0: setpoint 0.2, 0: setpoint 30, 1: setpoint 8, 1: setpoint 18";
    // The two controllers are on one host, and an export can't show that they were never one device.
    let mut office = Office::start(|plant| plant.cells[0].controllers[1].gateway = true);
    let followed = office.folder.join("followed");
    let mut follow = office.command("log --plant plant.toml --format jsonl --tag setpoint -f");
    let _follower = Running(follow.stdout(fs::File::create(&followed).unwrap()).spawn().unwrap());
    write_both(&office, 1);
    // The follower must have read the plant file before that is written again.
    eventually(|| (followed.metadata().unwrap().len() > 0).then_some(()).ok_or("no line".into()));
    office.apply("first").succeeds();
    write_both(&office, 2);
    let lists = [("setpoint", 0, 10), ("setpoint", 1, 2), ("speed", 1, 1), ("setpoint", 1, 3)];
    for (value, (name, address, scale)) in (3..).zip(lists) {
        set_tag(&office, name, address, scale);
        write_both(&office, value);
    }
    let (node, cell) = (office.name(0), office.rig.plant.cells[0].name.clone());
    let awaits = |expected: &str, read: &dyn Fn() -> String| {
        eventually(|| Some(readings(&read())).filter(|it| it != expected).map_or(Ok(()), Err));
    };
    let log = |office: &Office, words: &str| office.qgate(&format!("log --format jsonl {words}"));
    awaits(BY_TAG, &|| fs::read_to_string(&followed).unwrap());

    // This bundle still has the first list.
    let old = format!("etc/{node}/plant.toml");
    office.shell("mkdir archive");
    let export = office.qgate(&format!("export plant.toml --cell {cell}")).succeeds().out;
    fs::write(office.folder.join("export"), export).unwrap();
    awaits(ALL, &|| {
        office.qgate(&format!("archive {old} data/{node} --to archive")).succeeds();
        log(&office, "archive").out
    });
    for place in
        [&format!("--plant {old}"), &format!("data/{node}"), "archive", "export --plant plant.toml"]
    {
        assert_eq!(readings(&log(&office, place).out), ALL, "{place}");
        let found = log(&office, &format!("{place} --tag setpoint"));
        assert_eq!(readings(&found.ends(0, "2 writes came at a time").out), BY_TAG);
        let changes = log(&office, &format!("{place} --tag setpoint --changes --last 3")).out;
        assert_eq!(
            readings(&changes),
            "0: setpoint 20 → 30, 1: setpoint 6 → 8, 1: setpoint 15 → 18"
        );
        assert_eq!(readings(&log(&office, &format!("{place} --tag speed")).out), "1: speed 5");
        log(&office, &format!("{place} --tag sped")).ends(2, "no tag named");
    }
    assert_eq!(readings(&office.qgate(&format!("feed {old} --state state --once")).out), ALL);
    let console = Client::new(&office.rig.plant).unwrap();
    let answer = console.audit(&node, "log", &format!("cell={cell}")).unwrap();
    assert_eq!(readings(&std::io::read_to_string(answer).unwrap()), ALL);
    let corrected = log(&office, "--plant plant.toml --tags tags.csv --tag setpoint --last 3").out;
    assert_eq!(readings(&corrected), "1: setpoint 12, 1: setpoint 15, 1: setpoint 18");

    // This one begins after its revision's record.
    let third = log(&office, "archive").out.lines().nth(4).map(serde_json::from_str::<Value>);
    let start = third.unwrap().unwrap()["index"].as_u64().unwrap();
    let part = format!("export plant.toml --cell {cell} --start {start} --before {}", start + 1);
    fs::write(office.folder.join("part"), office.qgate(&part).succeeds().out).unwrap();
    assert!(!log(&office, "part --plant plant.toml").succeeds().err.contains("own word"));
    let unsealed = part.replace("plant.toml", "plant.toml archive");
    fs::write(office.folder.join("part"), office.qgate(&unsealed).succeeds().out).unwrap();
    let found =
        log(&office, "part --plant plant.toml").ends(0, "revision 2, on the export's own word");
    assert_eq!(readings(&found.out), "0: setpoint 30");
    office.rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
    let found = log(&office, "part --plant plant.toml").ends(0, "whose tags can't be had");
    assert_eq!(readings(&found.out), "0");
}
