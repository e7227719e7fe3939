//! What becomes of a station's connection, and of what it sent, when cables are cut.

use std::thread::sleep;
use std::time::Duration;

use qgate_netlab::Host;

use crate::rig::{Rig, Station, read, write};

/// Runs `test` where it may cut cables, with a station on node 0 that has written 1.
fn in_a_lab(test: impl FnOnce(&Host, &Rig, Station) + Send) {
    let host = Host::new();
    host.run(|| {
        let rig = Rig::start();
        let mut station = rig.station(0, 0);
        station.set(1);
        test(&host, &rig, station);
    });
}

/// Loses what passes between node 0 and the addresses that `others` matches.
fn cut(host: &Host, rig: &Rig, others: &str) {
    let node = &rig.plant.nodes[0].host;
    host.lose(&format!("ip saddr {node} ip daddr {others}"));
    host.lose(&format!("ip daddr {node} ip saddr {others}"));
}

fn assert_backlog_never_runs(others: &str, length: Duration) {
    in_a_lab(|host, rig, mut station| {
        cut(host, rig, others);
        station.send(&write(666));
        sleep(length);
        host.heal();
        station.assert_closed();
        rig.await_snapshot(0, |node| node.cells[0].status.writable);
        rig.station(0, 0).set(2);
        assert_eq!(rig.devices[0].values(), [1, 2]);
    });
}

#[test]
#[ignore = "needs root, for a network namespace"]
fn a_backlog_never_runs_after_a_short_cut_of_the_nodes_own_cable() {
    assert_backlog_never_runs("0.0.0.0/0", Duration::from_millis(300));
}

#[test]
#[ignore = "needs root, for a network namespace"]
fn a_backlog_never_runs_after_a_long_cut_of_the_stations_cable() {
    assert_backlog_never_runs("127.0.0.1", Duration::from_secs(3));
}

#[test]
#[ignore = "needs root, for a network namespace"]
fn an_idle_connection_outlasts_a_cut_from_both_peers() {
    in_a_lab(|host, rig, mut station| {
        cut(host, rig, &format!("{{ {}, {} }}", rig.plant.nodes[1].host, rig.plant.nodes[2].host));
        sleep(Duration::from_secs(4));
        host.heal();
        rig.await_snapshot(0, |node| node.cells[0].status.writable);
        station.set(2);
    });
}

#[test]
#[ignore = "needs root, for a network namespace"]
fn an_idle_connection_outlasts_a_lost_keepalive_probe() {
    in_a_lab(|host, rig, mut station| {
        cut(host, rig, "127.0.0.1");
        sleep(Duration::from_millis(1400));
        host.heal();
        sleep(Duration::from_secs(2));
        station.set(2);
    });
}

#[test]
#[ignore = "needs root, for a network namespace"]
fn a_station_that_sends_and_gets_no_answers_outlasts_a_lost_keepalive_probe() {
    in_a_lab(|host, rig, mut station| {
        rig.devices[0].set_mute(true);
        cut(host, rig, "127.0.0.1");
        sleep(Duration::from_millis(1400));
        host.heal();
        for _ in 0..12 {
            station.send(&read(1));
            sleep(Duration::from_millis(200));
        }
        assert!(station.socket.take_error().unwrap().is_none());
    });
}
