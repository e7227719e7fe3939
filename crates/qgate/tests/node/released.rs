//! The folders, export and plant file of a released version open whole, and its cell goes on.

use std::fs;
use std::path::Path;
use std::process::Command;

use qgate_config::Plant;
use serde_json::Value;

use crate::rig::{Device, QGATE, Running, Station, eventually};

const WRITES: usize = 2112;
const FINGERPRINT: &str = "bdabb949cee9";
const LAST_RECORD: (usize, &str) =
    (4237, "d2c320e7d3737f16570ac5bca98488e63d2ad1aef26fc86cf92ac78ad2195e4e");
const NODES: [&str; 3] = ["a", "b", "c"];

#[test]
fn commit_36dc325_opens_whole_and_takes_more_writes() {
    let copy = tempfile::tempdir().unwrap();
    let dir = copy.path();
    let original = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released/36dc325/.");
    assert!(Command::new("cp").arg("-R").args([&original, dir]).status().unwrap().success());

    assert!(output(dir, "init plant.toml --check").contains(FINGERPRINT));
    output(dir, "export --check export.jsonl");
    output(dir, "verify plant.toml a b c export.jsonl");
    assert_holds_the_released_chain(dir);

    let plant = Plant::load(dir.join("plant.toml")).unwrap();
    let controller = &plant.cells[0].controllers[0];
    let device = Device::start(controller);
    let start = |node| {
        let mut run = qgate(dir, &format!("run plant.toml --node {node} --data {node}"));
        Running(run.spawn().unwrap())
    };
    let running = NODES.map(start);
    eventually(|| {
        let status = qgate(dir, "status plant.toml").output().unwrap();
        if status.status.success() { Ok(()) } else { Err(format!("{status:?}")) }
    });
    Station::connect(plant.nodes[0].address(controller.port).resolve().unwrap()).set(7);
    assert_eq!(device.values(), [7]);
    for node in NODES {
        eventually(|| match &lines(dir, node, "jsonl")[WRITES..] {
            [write] if write["outcome"] == "forwarded" => Ok(()),
            other => Err(format!("{other:?}")),
        });
    }
    drop(running);

    output(dir, "verify plant.toml a b c export.jsonl");
    assert_holds_the_released_chain(dir);
    assert!(NODES.iter().all(|node| !dir.join(node).join("evidence").exists()));
}

/// Each field that the release printed still has its value.
fn assert_holds_the_released_chain(dir: &Path) {
    let expected = parse(&fs::read_to_string(dir.join("last-writes.jsonl")).unwrap());
    for node in NODES {
        assert_eq!(lines(dir, node, "raw")[LAST_RECORD.0]["hash"], LAST_RECORD.1);
        let writes = lines(dir, node, "jsonl");
        for (found, expected) in writes[WRITES - expected.len()..WRITES].iter().zip(&expected) {
            for (field, value) in expected.as_object().unwrap() {
                assert_eq!(found[field], *value, "{field} of {expected}");
            }
        }
    }
}

fn lines(dir: &Path, node: &str, format: &str) -> Vec<Value> {
    parse(&output(dir, &format!("log {node} --cell paint --format {format}")))
}

fn parse(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[track_caller]
fn output(dir: &Path, line: &str) -> String {
    let output = qgate(dir, line).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn qgate(dir: &Path, line: &str) -> Command {
    let mut qgate = Command::new(QGATE);
    qgate.args(line.split(' ')).current_dir(dir).env("QGATE_MEMO_DIR", "memos");
    qgate
}
