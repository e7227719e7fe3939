//! The simulated plant's commands, run as users run them.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};

use qgate_plant::{Cluster, Fault, Kind, Spec, now_ns, temporary_dir};
use serde_json::Value;

const QGATE: &str = env!("CARGO_BIN_EXE_qgate");

fn qgate(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(QGATE);
    command.args(arguments.split_whitespace()).current_dir(dir).env("TMPDIR", dir);
    command
}

/// Runs a command that must succeed, and returns what it printed.
#[track_caller]
fn succeed(command: &mut Command) -> String {
    let output = command.stderr(Stdio::inherit()).output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{}\n{printed}", output.status);
    printed
}

#[track_caller]
fn report(command: &mut Command) -> Value {
    serde_json::from_str(&succeed(command.arg("--json"))).unwrap()
}

#[test]
fn the_demo_is_clean_and_leaves_nothing_behind() {
    let dir = temporary_dir().unwrap();
    let printed = succeed(&mut qgate(dir.path(), "demo --seconds 2"));
    for expected in ["writes answered", "Pausing", "P1 to P4 held", "From the audit log"] {
        assert!(printed.contains(expected), "no {expected:?} in\n{printed}");
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn with_no_gate_every_write_arrives_and_every_answer_is_right() {
    let dir = temporary_dir().unwrap();
    let options = "plant run --no-gate --seconds 1 --pipeline 4 --recipe-every-ms 300";
    let report = report(&mut qgate(dir.path(), options));
    let counts = &report["counts"];
    assert!(counts["scheduled"].as_u64() > Some(400));
    assert_eq!(counts["received"], counts["scheduled"]);
    assert_eq!(counts["answered"], counts["scheduled"]);
    // Twelve controllers share the writes and the polls, nearly evenly.
    let polls = &report["times"]["poll_round_trip"]["count"];
    let mean = (counts["scheduled"].as_f64().unwrap() + polls.as_f64().unwrap()) / 12.0;
    let busiest = report["summary"]["busiest_requests_per_second"].as_f64().unwrap();
    assert!((mean..3.0 * mean).contains(&busiest), "{busiest} against a mean of {mean}");
}

#[test]
fn a_station_that_waits_counts_its_own_queue_and_loses_nothing_in_it() {
    let dir = temporary_dir().unwrap();
    let plant = "plant run --no-gate --seconds 1 --cells 1 --controllers 1 --stations 1";
    let device = "--pipeline 100 --service-us 20000";
    let load = "--writes 5 --polls 50 --tick-ms 1000 --window 1 --timeout-ms 60000";
    let report = report(&mut qgate(dir.path(), &format!("{plant} {device} {load}")));
    assert_eq!(report["summary"]["polls_unanswered"], 0);
    assert_eq!(report["summary"]["lost"], 0);
    // All at once they would take 20 ms, and one by one the middle poll takes half a second.
    assert!(report["times"]["poll_round_trip"]["p50_ms"].as_f64().unwrap() > 300.0);
}

#[test]
fn screens_and_clients_are_served_by_a_scan_bound_controller_once_a_scan() {
    let dir = temporary_dir().unwrap();
    let options = "plant run --no-gate --seconds 1 --cells 1 --controllers 1 --writes 0 --polls 0";
    let options = format!("{options} --scan-ms 50 --screens 3 --clients 5");
    let report = report(&mut qgate(dir.path(), &options));
    let polls = report["summary"]["screen_polls_per_second"].as_f64().unwrap();
    assert!(polls > 0.0 && polls <= 3.0 * 21.0, "{polls}");
    assert!(report["counts"]["commands"].as_u64() >= Some(5));
}

#[test]
fn a_full_controller_refuses_the_new_connection_or_evicts_the_old() {
    let is_served = |mut stream: &TcpStream| {
        let poll = [0, 1, 0, 0, 0, 6, 1, 3, 0, 0, 0, 1];
        stream.write_all(&poll).and_then(|()| stream.read_exact(&mut [0; 11])).is_ok()
    };
    for (when_full, evicts) in [("refuse", false), ("evict", true)] {
        let options = format!("--max-connections 1 --when-full {when_full}");
        let mut cluster = Cluster::temporary(QGATE, Spec::from_options(&options).unwrap()).unwrap();
        cluster.start_controllers().unwrap();
        let cell = &cluster.scenario.layout.cells[0];
        let connect = || TcpStream::connect((&*cell.load_host, cell.controllers[0].port));
        let old = connect().unwrap();
        assert!(is_served(&old));
        assert_eq!(connect().is_ok_and(|new| is_served(&new)), evicts);
        assert_eq!(is_served(&old), !evicts);
    }
}

#[test]
fn each_host_checks_its_own_cells_and_the_reports_merge() {
    let dir = temporary_dir().unwrap();
    let (dir, id) = (dir.path(), std::process::id().to_be_bytes());
    let hosts = [1, 2, 3].map(|host| format!("127.{}.{}.{}", 250 + host, id[2], id[3]));
    succeed(&mut qgate(
        dir,
        &format!("plant generate plant --seconds 3 --deadline-ms 500 --hosts {}", hosts.join(",")),
    ));

    let start = now_ns() / 1_000_000_000 + 5;
    let running = hosts.each_ref().map(|host| {
        let line =
            format!("plant host plant --host {host} --work {host} --start-at {start} --linger 5");
        qgate(dir, &line).env("QGATE_MEMO_DIR", dir).spawn().unwrap()
    });
    assert_eq!(running.map(|mut host| host.wait().unwrap().code()), [Some(0); 3]);

    let reports = hosts.map(|host| format!("{host}/report.json"));
    let merged = report(qgate(dir, "plant merge").args(&reports));
    assert_eq!(merged["counts"]["cells_with_logs"], 3);
    assert!(merged["counts"]["forwarded"].as_u64() > Some(0));
    for wrong in [&reports[..2], &[reports[0].clone(), reports[0].clone()]] {
        assert_eq!(qgate(dir, "plant merge").args(wrong).output().unwrap().status.code(), Some(2));
    }
}

#[test]
fn cells_go_on_after_a_leader_is_paused_and_after_one_is_killed() {
    // At the default deadline, a busy machine would lose as many writes as a cell that is stuck.
    let mut cluster = Cluster::launch(QGATE, "--seconds 7 --deadline-ms 500").unwrap();
    let mut load = cluster.start_load().unwrap();
    let until = |ms: u64| load.watch(load.start_ns + ms * 1_000_000, drop).unwrap();
    let ended = |fault| Fault { end: now_ns() as f64 / 1e9 + 0.5, ..fault };
    let leader = cluster.leader(0).unwrap();
    until(500);
    let pause = Fault::begin(Kind::Pause, vec![cluster.nodes[leader].name.clone()]);
    cluster.nodes[leader].pause();
    until(1500);
    cluster.nodes[leader].resume();
    let pause = ended(pause);
    until(2500);
    let leader = cluster.leader(0).unwrap();
    let kill = Fault::begin(Kind::Kill, vec![cluster.nodes[leader].name.clone()]);
    cluster.nodes[leader].kill();
    load.faults.extend([pause, ended(kill)]);

    let report = cluster.finish(load).unwrap();
    assert!(report.is_clean() && report.counts.leader_changes >= 2, "{report}");
    // Only the third of the stations that use the dead node has no service.
    let last = report.timeline[6];
    assert!(last.lost < last.scheduled / 2, "{report}");
}

#[test]
#[ignore = "needs root, FUSE, loop devices, nft and cc"]
fn no_kind_of_fault_breaks_a_promise() {
    let dir = temporary_dir().unwrap();
    for (aims, faults) in [("leader", 26), ("two,all", 32)] {
        let report =
            report(&mut qgate(dir.path(), &format!("plant faults --aims {aims} --calm-ms 100")));
        assert_eq!(report["faults"].as_array().unwrap().len(), faults);
        assert!(report["counts"]["forwarded"].as_u64() > Some(100));
        assert_eq!(report["counts"]["sent_without_quorum"] == 0, aims == "leader");
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
#[ignore = "needs root, FUSE, loop devices and nft"]
fn a_resend_after_a_followers_crash_gets_the_first_answer() {
    let dir = temporary_dir().unwrap();
    let faults = "plant faults --kinds kill --aims follower --count 20 --calm-ms 100";
    let report = report(&mut qgate(dir.path(), &format!("{faults} --clients 10 --pause-ms 0-2")));
    assert!(report["counts"]["resends_due_an_answer"].as_u64() > Some(0));
}

#[test]
#[ignore = "needs root, FUSE, loop devices and nft"]
fn no_takeover_or_move_of_an_address_breaks_a_promise() {
    let dir = temporary_dir().unwrap();
    let kinds = "pause,kill,restart,unplug,partition,stall-path,stall-and-pause,stall-and-kill";
    let faults = format!("plant faults --addresses both --aims leader --kinds {kinds}");
    let report = report(&mut qgate(dir.path(), &faults));
    assert_eq!(report["faults"].as_array().unwrap().len(), 8);
    assert!(report["counts"]["forwarded"].as_u64() > Some(100));
}

#[test]
#[ignore = "needs root, FUSE, loop devices and nft"]
fn faults_that_overlap_break_no_promise() {
    let dir = temporary_dir().unwrap();
    let kinds = "pause,kill,wipe,stalled-disk,partition,stall-path";
    let faults = format!("plant faults --addresses both --aims leader --kinds {kinds}");
    let report = report(&mut qgate(dir.path(), &format!("{faults} --overlap 100")));
    assert_eq!(report["faults"].as_array().unwrap().len(), 12);
    assert!(report["counts"]["sent_without_quorum"].as_u64() > Some(0));
}

#[test]
#[ignore = "needs root, FUSE, loop devices and nft"]
fn a_deaf_node_or_a_flapping_link_costs_a_cell_none_of_its_addresses() {
    let dir = temporary_dir().unwrap();
    let faults = "plant faults --addresses both --kinds deaf,flap,flap-controllers";
    let report = report(&mut qgate(dir.path(), &format!("{faults} --aims leader,follower,all")));
    assert_eq!(report["faults"].as_array().unwrap().len(), 5);
    assert!(report["counts"]["forwarded"].as_u64() > Some(100));
}

#[test]
#[ignore = "needs root, FUSE, loop devices and nft"]
fn sectors_torn_on_all_three_nodes_take_no_forwarded_write() {
    let dir = temporary_dir().unwrap();
    let faults = "plant faults --kinds power-loss --aims all --count 12 --cells 1 --writes 1000";
    let report = report(&mut qgate(dir.path(), faults));
    assert!(report["counts"]["forwarded"].as_u64() > Some(100));
}

/// The engine's budgets have a test of their own. These two can be counted only in real nodes, whose
/// batches vary with the machine, so each turn has an allowance too.
#[test]
#[cfg(debug_assertions)]
fn a_request_keeps_to_its_budget_of_clock_reads_and_locks() {
    use std::os::unix::fs::PermissionsExt;

    let dir = temporary_dir().unwrap();
    let node = dir.path().join("node");
    let script =
        format!("#!/bin/sh\nexec {QGATE} \"$@\" --log-level debug --log-format json 2>>log\n");
    fs::write(&node, script).unwrap();
    fs::set_permissions(&node, fs::Permissions::from_mode(0o755)).unwrap();
    let options = "plant run --qgate ./node --no-logs --seconds 2 --writes 2000 --polls 8000 --deadline-ms 500";
    let report = report(&mut qgate(dir.path(), options));
    let requests: u64 = ["/counts/scheduled", "/times/poll_round_trip/count"]
        .map(|it| report.pointer(it).unwrap().as_u64().unwrap())
        .iter()
        .sum();

    let log = fs::read_to_string(dir.path().join("log")).unwrap();
    let lines = Vec::from_iter(log.lines().filter(|line| line.contains("\"tally\"")));
    let [turns, clock_reads, late_reads, locks] = ["turns", "clock_reads", "late_reads", "locks"]
        .map(|name| {
            let count =
                |line: &&str| serde_json::from_str::<Value>(line).unwrap()[name].as_u64().unwrap();
            lines.iter().map(count).sum::<u64>()
        });
    let counts = format!("{requests} requests, {turns} turns, {late_reads} late reads");
    println!("{counts}, {clock_reads} clock reads, {locks} locks");
    assert!(clock_reads > requests && locks > 0, "a step isn't counted");
    assert!(clock_reads <= 5 * requests + 6 * late_reads + 30 * turns);
    assert!(locks <= requests / 5 + turns);
}
