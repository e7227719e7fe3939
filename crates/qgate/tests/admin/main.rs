//! The admin commands and the console, against real nodes.

mod console;
mod dashboard;

use std::process::{Command, Output};

use qgate_plant::Cluster;

const QGATE: &str = env!("CARGO_BIN_EXE_qgate");

fn qgate(cluster: &Cluster, command: &str, options: &[&str]) -> Output {
    let plant = cluster.scenario.plant_file();
    Command::new(QGATE).arg(command).arg(plant).args(options).output().unwrap()
}

/// Runs `qgate status` until it says `words`, and gives its exit code.
fn status_says(cluster: &Cluster, words: &str) -> Option<i32> {
    let mut text = String::new();
    // Each answer takes a tenth of a second.
    for _ in 0..200 {
        let status = qgate(cluster, "status", &[]);
        text = String::from_utf8(status.stdout).unwrap();
        if text.contains(words) {
            return status.status.code();
        }
    }
    panic!("{words:?} is not in\n{text}");
}

#[test]
fn status_gives_the_rate_of_forwarded_writes() {
    let mut cluster = Cluster::launch(QGATE, "--cells 1 --writes 50 --seconds 600").unwrap();
    let _load = cluster.start_load().unwrap();
    let has_rate = |_| {
        let json = qgate(&cluster, "status", &["--json"]).stdout;
        let status: serde_json::Value = serde_json::from_slice(&json).unwrap();
        status["cells"][0]["writes_per_second"].as_f64() > Some(0.0)
    };
    assert!((0..200).any(has_rate));
}

#[test]
fn declaring_a_dead_node_lost_lets_a_rebooted_one_recover() {
    let mut cluster = Cluster::launch(QGATE, "--cells 2").unwrap();
    let dead = cluster.nodes[2].name.clone();
    let declare = |cluster: &Cluster| qgate(cluster, "declare-lost", &["--node", &dead]);
    assert_eq!(declare(&cluster).status.code(), Some(1), "it is still running");

    cluster.nodes[2].kill();
    cluster.nodes[1].kill();
    assert_eq!(declare(&cluster).status.code(), Some(1), "there is only one survivor");
    cluster.nodes[1].lose_memo().unwrap();
    cluster.nodes[1].start().unwrap();
    assert_eq!(status_says(&cluster, "can't recover while another is down"), Some(1));

    assert_eq!(declare(&cluster).status.code(), Some(1), "its folder could be an old copy");
    let declared = qgate(&cluster, "declare-lost", &["--node", &dead, "--accept-loss"]);
    assert!(declared.status.success(), "{declared:?}");
    cluster.wait_until_ready().unwrap();
    assert_eq!(status_says(&cluster, "Node declared lost"), Some(0));
}
