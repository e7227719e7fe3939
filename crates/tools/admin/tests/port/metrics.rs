//! Metrics and alert rules.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::time::Duration;

use crate::load::busy;
use crate::prometheus::{TASK_METRIC, address};
use crate::rig::Rig;

pub(crate) const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let names = words.filter(|word| word.starts_with("qgate_"));
    names
        .map(|n| ["_bucket", "_sum", "_count"].iter().fold(n, |n, s| n.trim_end_matches(s)))
        .collect()
}

#[test]
fn a_removed_cell_has_metrics_of_its_history_and_none_of_its_service() {
    let rig = Rig::start();
    rig.edit(0, |node| {
        let mut view = node.cells[0].clone();
        (view.name, view.damage) = ("gone".into(), vec!["a block has changed".into()]);
        node.removed_cells.push(view);
    });
    let (_, text) = rig.page("/metrics");
    let lines = Vec::from_iter(text.lines().filter(|line| line.contains("\"gone\"")));
    let damaged = r#"qgate_cell_damaged{node="a",cell="gone"} 1"#;
    assert_eq!(lines, [damaged, r#"qgate_cell_halted{node="a",cell="gone"} 0"#]);
}

/// Bug 1381.
#[test]
fn a_controller_is_up_only_after_an_answer() {
    let rig = Rig::start();
    for (is_untried, hung, value) in [(false, false, "1"), (true, false, ""), (true, true, "0")] {
        rig.edit(0, |node| {
            let oven = &mut node.cells[0].controllers[0];
            (oven.is_untried, oven.hung) = (is_untried, hung);
        });
        let series = r#"qgate_controller_up{node="a",cell="c1",controller="oven"} "#;
        let (_, text) = rig.page("/metrics");
        assert_eq!(text.lines().find_map(|it| it.strip_prefix(series)).unwrap_or(""), value);
    }
}

#[test]
fn a_gateway_with_two_ports_repeats_no_series() {
    let rig = Rig::start();
    rig.edit(0, |node| {
        node.cells[0].addresses = vec![address(1, true); 2];
        node.cells[0].addresses[1].controller = Some("belt".into());
    });
    let (_, text) = rig.page("/metrics");
    assert_eq!(BTreeSet::from_iter(text.lines()).len(), text.lines().count());
}

#[test]
fn metrics_carry_the_nodes_counts() {
    let rig = Rig::start();
    rig.edit(0, |node| {
        node.cells[0].status.counters.dropped[3] = 7;
        node.cells[0].waits.record(Duration::from_micros(400));
        node.cells[0].waits.record(Duration::from_micros(900));
    });
    let (_, text) = rig.page("/metrics");
    for line in [
        r#"qgate_writes_dropped_total{node="a",cell="c1",reason="controller_busy"} 7"#,
        r#"qgate_write_wait_seconds_bucket{node="a",cell="c1",le="0.0005"} 1"#,
        r#"qgate_write_wait_seconds_bucket{node="a",cell="c1",le="0.001"} 2"#,
        r#"qgate_write_wait_seconds_sum{node="a",cell="c1"} 0.0013"#,
        r#"qgate_fence_info{node="a",mode="on"} 1"#,
    ] {
        assert!(text.lines().any(|found| found == line), "{line} is not in\n{text}");
    }
}

/// The metrics of a node that has one of each kind.
pub(crate) fn every_metric() -> String {
    let rig = Rig::start();
    rig.edit(0, |node| node.cells[0].controllers[0].path = qgate_admin::Path::Open);
    rig.edit(0, |node| node.cells[0].addresses.push(address(1, true)));
    let lacking = vec![("unit 1 holding 4".to_owned(), 1)];
    rig.edit(0, |node| node.cells[0].controllers[0].lacking_setpoints = lacking.clone());
    (0..3).for_each(|node| rig.edit(node, |node| busy(node, &[25])));
    // On a busy machine, a scrape may go without the peers' answers.
    let mut scrapes = (0..200).map(|_| rig.page("/metrics").1);
    scrapes.find(|text| text.contains("headroom_peer_lost")).expect("the peers answer")
}

#[test]
fn the_dashboard_and_the_alerts_name_the_real_metrics() {
    let served = every_metric() + TASK_METRIC;
    let read = |path| fs::read_to_string(format!("{ROOT}/{path}")).unwrap();
    assert!(metric_names(&read("packaging/dashboard.json")).is_subset(&metric_names(&served)));
    assert!(metric_names(&read("packaging/alerts.yml")).is_subset(&metric_names(&served)));
}

#[test]
#[ignore = "needs promtool"]
fn promtool_accepts_the_metrics_and_the_alerts_fire() {
    let rig = Rig::start();
    let path = rig.folder.path().join("metrics");
    fs::write(&path, rig.page("/metrics").1).unwrap();
    for arguments in ["check metrics", "test rules crates/tools/admin/tests/alerts.yml"] {
        let mut promtool = Command::new("promtool");
        promtool.args(arguments.split(' ')).current_dir(ROOT).stdin(fs::File::open(&path).unwrap());
        assert!(promtool.status().unwrap().success(), "{arguments}");
    }
}
