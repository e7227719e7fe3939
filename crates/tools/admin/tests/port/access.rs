//! Who gets what, and the bounds on callers.

use std::io::Read;
use std::sync::atomic::Ordering;
use std::time::Instant;

use qgate_admin::{Client, ClientError, NodeKeys};
use qgate_config::{Plant, Role, keys};

use crate::rig::{Rig, request};

const KEYED: [&str; 12] = [
    "GET /metrics",
    "GET /api/node",
    "GET /api/node/authority",
    "GET /api/node/trend/c1",
    "GET /api/plant",
    "GET /api/cell/c1",
    "GET /api/log",
    "GET /api/names",
    "POST /audit/log",
    "GET /audit/log",
    "GET /audit/export",
    "POST /api/declare-lost",
];

#[test]
fn readiness_follows_the_cell_and_needs_no_key() {
    let rig = Rig::start();
    let status = |path| request(rig.connect(0), &format!("GET {path}"), "").unwrap().0;
    assert_eq!(["/health", "/ready", "/ready?cell=c1"].map(status), [200; 3]);
    assert_eq!(["/ready?cell=c9", "/ready?cel=c1"].map(status), [404, 400]);

    rig.edit(0, |node| node.cells[0].status.writable = false);
    assert_eq!(["/health", "/ready?cell=c2"].map(status), [200; 2]);
    assert_eq!(["/ready", "/ready?cell=c1"].map(status), [503; 2]);
    rig.edit(0, |node| (node.cells[0].status.writable, node.cells[0].released) = (true, true));
    assert_eq!(["/ready", "/ready?cell=c1", "/ready?cell=c2"].map(status), [503, 503, 200]);
    rig.edit(0, |node| node.leaving = true);
    assert_eq!(status("/ready?cell=c2"), 503);
}

#[test]
fn nothing_else_is_served_in_the_clear_or_without_a_key() {
    let rig = Rig::start();
    let authority = rig.authority(0);
    let (read, admin) = (rig.key(Role::Read), rig.key(Role::Admin));
    for line in KEYED {
        let web = |key| request(rig.browser(0, &authority), line, key).unwrap().0;
        let plain = |key| request(rig.connect(0), line, key).unwrap().0;
        assert_eq!([plain(""), plain(&read), plain(&admin)], [401; 3], "{line}");
        assert_eq!([web(""), web("guess"), web(&admin)], [401; 3], "{line}");
        let status = match line {
            "POST /api/declare-lost" => 403,
            // The rig's nodes have no chains to search.
            "GET /api/log" => 500,
            // It names no cell.
            "GET /audit/log" | "POST /audit/log" => 400,
            _ => 200,
        };
        assert_eq!(web(&read), status, "{line}");
    }
    assert_eq!(request(rig.connect(0), "GET /", "").unwrap().0, 307);
}

#[test]
fn a_command_refuses_a_node_with_another_key() {
    let rig = Rig::start();
    let mut swapped = Plant::clone(&rig.plant);
    swapped.nodes[0].host = rig.plant.nodes[1].host.clone();
    swapped.nodes[0].admin_port = rig.plant.nodes[1].admin_port;
    let client = Client::admin(&swapped).unwrap();
    assert!(matches!(client.report("a"), Err(ClientError::Distrust(_))));
    assert!(client.report("b").is_ok());
}

#[test]
fn replaced_keys_stop_working_after_a_reload() {
    let rig = Rig::start();
    let old = Client::new(&rig.plant).unwrap();
    assert!(old.report("a").is_ok());
    keys::replace_access_key(&rig.plant, Role::Read).unwrap();
    keys::replace_node_key(&rig.plant, "a").unwrap();
    keys::retire_node_keys(&rig.plant, "a").unwrap();
    let new = Client::new(&rig.plant).unwrap();
    assert!(matches!(new.report("a"), Err(ClientError::Distrust(_))));

    let server = rig.servers[0].as_ref().unwrap();
    let keys = NodeKeys::load(&rig.plant, "a").unwrap();
    server.reload(server.prepare(rig.plant.clone(), keys).unwrap());
    assert!(matches!(old.report("a"), Err(ClientError::Distrust(_))));
    assert!(new.report("a").is_ok());
}

#[test]
fn a_web_authority_outlasts_a_restart_and_vouches_for_one_node() {
    let mut rig = Rig::start();
    let authority = rig.authority(0);
    rig.restart(0);
    assert_eq!(request(rig.browser(0, &authority), "GET /", "").unwrap().0, 200);
    assert!(request(rig.browser(1, &authority), "GET /", "").is_err());
}

#[test]
fn idle_connections_are_bounded_and_lock_nobody_out() {
    let rig = Rig::start();
    let mut idle = Vec::new();
    for _ in 0..3 {
        idle.extend((0..100).map(|_| rig.connect(0)));
        assert_eq!(request(rig.connect(0), "GET /ready", "").unwrap().0, 200);
    }
    assert_eq!(idle[0].read(&mut [0]).unwrap(), 0, "the oldest was closed");
}

#[test]
fn many_callers_share_few_snapshots() {
    let started = Instant::now();
    let rig = Rig::start();
    std::thread::scope(|scope| {
        for _ in 0..50 {
            scope.spawn(|| (0..4).for_each(|_| drop(request(rig.connect(0), "GET /health", ""))));
        }
    });
    let taken = rig.backends[0].snapshots_taken.load(Ordering::Relaxed) as u128;
    assert!((4..=started.elapsed().as_millis() / 100 + 1).contains(&taken), "{taken}");
}
