//! Nodes that have missed a change to the files.

use std::fs;

use serde_json::{Value, json};

use crate::office::{Office, listed};

/// Hands a change to all but the last node, which `status` must then name, and then to that too.
fn miss_one(office: &Office, part: &str, is_revocation: bool) {
    let shown = |status: &Value| {
        let nodes = status["nodes"].as_array().unwrap().iter();
        Value::from_iter(nodes.map(|it| json!([it["differs_in"], it["honours_revoked"]])))
    };
    (0..2).for_each(|node| office.hand_out(node));
    let parts = Vec::from_iter(part.split_whitespace());
    let expected = json!([[[], false], [[], false], [parts, is_revocation]]);
    office.await_status(is_revocation.into(), |status| {
        let mut problems = status["problems"].as_array().unwrap().iter();
        shown(status) == expected && problems.any(|it| it["nodes"] == json!([office.name(2)]))
    });
    office.hand_out(2);
    office.await_status(0, |status| shown(status) == json!(vec![json!([[], false]); 3]));
}

#[test]
fn status_names_a_node_with_old_files_and_fails_if_it_honours_something_revoked() {
    let mut office = Office::start(|plant| {
        plant.stations = vec![listed("laptop", "127.0.9.1", &["*/* holding 0-9"])];
    });
    office.qgate("key replace-admin plant.toml").succeeds();
    miss_one(&office, "tokens", true);
    // This node refuses to say how it is.
    office.qgate("key replace-read plant.toml").succeeds();
    miss_one(&office, "", true);

    office.qgate(&format!("key replace plant.toml --node {}", office.name(2))).succeeds();
    miss_one(&office, "keys", false);
    office.qgate(&format!("key retire plant.toml --node {}", office.name(2))).succeeds();
    miss_one(&office, "keys", true);

    office.set_scale("0.02");
    miss_one(&office, "tags", false);

    for (rule, is_narrower) in [("*/* holding 0-19", false), ("*/* holding 1-29", true)] {
        office.rig.plant.stations = vec![listed("renamed", "127.0.9.0/24", &[rule])];
        office.save();
        miss_one(&office, "plant", is_narrower);
    }
    office.await_events("the tokens changed", 6);
}

#[test]
fn a_computer_with_old_keys_does_not_blame_the_nodes() {
    let office = Office::start(|_| {});
    office.qgate("bundle plant.toml --to old").succeeds();
    office.qgate("key replace-admin plant.toml").succeeds();
    miss_one(&office, "tokens", true);
    let status = office.qgate(&format!("status old/{}/plant.toml --json", office.name(0))).out;
    assert!(status.contains("tokens differ") && !status.contains("revoked\":true"), "{status}");
}

#[test]
fn tags_that_are_edited_on_a_node_reach_status_and_the_chain() {
    let office = Office::start(|_| {});
    office.set_scale("0.02");
    let theirs = office.folder.join("etc").join(office.name(1)).join("tags.csv");
    fs::rename(office.folder.join("tags.csv"), theirs).unwrap();
    office.set_scale("0.1");
    office.await_status(0, |status| status["nodes"][1]["differs_in"] == json!(["tags"]));
    office.await_events("the tags changed", 1);
}

#[test]
fn a_new_machine_states_its_rules_and_notes_no_change() {
    let mut office = Office::start(|plant| plant.stations = vec![listed("hmi", "127.0.9.1", &[])]);
    office.await_events("hmi has host 127.0.9.1", 3);
    let node = &mut office.rig.cluster.nodes[2];
    node.kill();
    node.lose_memo().unwrap();
    fs::remove_dir_all(&node.data).unwrap();
    node.start().unwrap();
    let log = office.await_events("hmi has host 127.0.9.1", 4);
    assert!(!log.contains("rules_changed"), "{log}");
}
