//! Headroom, and controllers whose writes are slow.

use std::time::{Duration, Instant};

use qgate_admin::{Client, Load, LoopTime, Moments, Overview, Report, Snapshot};
use qgate_config::Plant;

use crate::rig::{NODES, Rig, healthy};

/// Gives a node of two cores a loop for each of these percentages.
pub(crate) fn busy(node: &mut Snapshot, percents: &[u64]) {
    let time = |percent| LoopTime { busy_us: percent * 10_000, available_us: 1_000_000 };
    (node.loops, node.cores) = (percents.iter().map(time).collect(), 2);
}

fn overview(plant: &Plant, edit: impl Fn(&mut Vec<Report>)) -> Overview {
    let healthy = |node| Report { snapshot: healthy(plant, node), ..Report::default() };
    let mut reports = NODES.map(healthy).into();
    edit(&mut reports);
    Overview::new(
        plant,
        &reports.into_iter().map(|it| (it.snapshot.name.clone(), Ok(it))).collect(),
    )
}

/// The first node's headroom in percent, and then that without each peer.
fn headroom(loads: &[&[f64]]) -> String {
    let overview = overview(&Rig::start().plant, |reports| {
        reports.truncate(loads.len());
        for (report, loops) in reports.iter_mut().zip(loads) {
            report.load = Load { loops: loops.to_vec(), threads: 0.0, cores: 2 };
        }
    });
    let node = &overview.nodes[0];
    let without =
        node.headroom_without.iter().map(|(peer, it)| format!(", {peer} {:.0}", it * 100.0));
    node.headroom
        .map(|it| format!("{:.0}{}", it * 100.0, String::from_iter(without)))
        .unwrap_or_default()
}

#[test]
fn a_node_inherits_half_of_a_lost_peers_work_and_its_busiest_loop_counts() {
    assert_eq!(headroom(&[&[0.4], &[0.2], &[0.8]]), "60, b 50, c 20");
    assert_eq!(headroom(&[&[0.7, 0.1], &[0.8, 0.8], &[0.2, 0.2]]), "30, b -10, c 20");
}

#[test]
fn loops_that_share_cores_have_only_those() {
    assert_eq!(headroom(&[&[0.3; 4], &[0.3; 4], &[0.1; 4]]), "40, b 10, c 30");
}

#[test]
fn the_flushes_count_too() {
    let free = |threads| Load { loops: vec![0.5], threads, cores: 1 }.headroom();
    assert_eq!([0.25, 0.75, 1.01].map(free), [0.5, 0.25, 0.0].map(Some));
}

#[test]
fn nothing_is_said_of_a_second_lost_peer_or_of_a_version_that_does_not_measure() {
    assert_eq!(headroom(&[&[0.4], &[0.4]]), "60, c 60");
    assert_eq!(headroom(&[&[], &[0.4], &[0.4]]), "");
}

#[test]
fn slow_writes_are_put_down_to_a_controller_only_if_they_recur_while_the_nodes_are_well() {
    let mut plant = Plant::clone(&Rig::start().plant);
    let is_named = |plant: &Plant, slow_at, strained_at| {
        let problems = overview(plant, |reports| {
            let recent = reports[0].recent.entry("c1".into()).or_default();
            recent.slow_at.insert("oven".into(), Moments(slow_at));
            reports[1].strained_at = Moments(strained_at);
        });
        problems
            .problems
            .iter()
            .any(|it| it.title.contains("half") && it.controllers.contains("c1/oven"))
    };
    assert!(is_named(&plant, 0b1_0110, 0) && is_named(&plant, 0b1_0110, 0b1000_0000));
    assert!(!is_named(&plant, 0b110, 0) && !is_named(&plant, 0b1_0110, 0b10));
    plant.cells[0].controllers[0].deadline = Some(Duration::from_secs(1));
    assert!(is_named(&plant, 0b1_0110, 0b10));
}

#[test]
fn a_controllers_counts_reach_the_metrics_and_its_slow_writes_the_status() {
    let (rig, began) = (Rig::start(), Instant::now());
    let client = Client::new(&rig.plant).unwrap();
    let mut rounds = 0;
    while !client.overview().problems.iter().any(|it| it.title.contains("over half of their")) {
        assert!(began.elapsed() < Duration::from_secs(120), "it is never named");
        rounds += 1;
        rig.edit(0, |node| {
            let traffic = &mut node.cells[0].controllers[0].traffic;
            (traffic.forwarded, traffic.slow, traffic.waited_us) = (5 * rounds, rounds, 1_500_000);
        });
    }
    let (_, text) = rig.page("/metrics");
    for (name, value) in [("writes_slow", rounds.to_string()), ("write_wait_seconds", "1.5".into())]
    {
        let line = format!(
            r#"qgate_controller_{name}_total{{node="a",cell="c1",controller="oven"}} {value}"#
        );
        assert!(text.lines().any(|it| it == line), "{line} is not in\n{text}");
    }
}

#[test]
fn only_a_setting_without_a_condition_is_advised_for_writing() {
    let plant = Rig::start().plant;
    let diagnosis = "it answered after 1200 ms; set timeout_ms = 2400; if it is a serial gateway, set \
        protocol = \"rtu-over-tcp\"; set max_connections = 1, or to one less; set probe to a range; \
        set deadline_ms = 400, and if it serves connections side by side, max_connections = 2";
    let problems = overview(&plant, |reports| {
        reports[0].snapshot.cells[0].controllers[0].diagnosis = Some(diagnosis.into());
    });
    let settings = Vec::from_iter(problems.problems.iter().flat_map(|it| it.settings()));
    assert_eq!(settings, ["timeout_ms = 2400", "deadline_ms = 400"]);
}
