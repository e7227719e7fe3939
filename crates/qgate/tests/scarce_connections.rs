//! A new leader takes over controllers that accept only one or two connections.

use std::thread::sleep;
use std::time::Duration;

use qgate_plant::{Cluster, Fault, now_ns};

#[test]
fn one_connection_and_a_new_one_is_refused() {
    fail_over("--max-connections 1 --when-full refuse");
}

#[test]
fn one_connection_and_the_old_one_is_evicted() {
    fail_over("--max-connections 1 --when-full evict");
}

#[test]
fn two_connections_and_a_new_one_is_refused() {
    fail_over("--max-connections 2 --when-full refuse");
}

#[test]
fn two_connections_and_the_oldest_is_evicted() {
    fail_over("--max-connections 2 --when-full evict");
}

/// Pauses a leader, then kills one. The promises must hold, and writes must flow to the end.
fn fail_over(devices: &str) {
    // At the default deadline, a busy machine would lose as many writes as a failed takeover.
    let load = "--writes 200 --polls 200 --seconds 8 --deadline-ms 500";
    let options = format!("--cells 1 {load} {devices}");
    let mut cluster = Cluster::launch(env!("CARGO_BIN_EXE_qgate"), &options).unwrap();
    let mut load = cluster.start_load().unwrap();
    for kind in ["pause", "kill"] {
        sleep(Duration::from_secs(1));
        let leader = cluster.leader(0).unwrap();
        let (node, start) = (&mut cluster.nodes[leader], now_ns() as f64 / 1e9);
        if kind == "pause" {
            node.pause();
            sleep(Duration::from_secs(1));
            node.resume();
        } else {
            node.kill();
        }
        let (nodes, end) = (vec![node.name.clone()], start + 1.0);
        load.faults.push(Fault {
            kind: kind.into(),
            nodes,
            start,
            end,
            disabled: None,
            lasted: None,
            mended: None,
        });
    }
    let report = cluster.finish(load).unwrap();
    println!("{report}");
    assert!(report.is_clean() && report.counts.leader_changes >= 2);
    // The killed node's station accounts for a third.
    let last_second = &report.timeline[7];
    assert!(last_second.lost < last_second.scheduled * 2 / 3);
}
