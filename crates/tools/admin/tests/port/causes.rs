//! Lost requests are put down to what the nodes measured at the time.

use qgate_admin::{Client, Leg, Moments, Overview, Problem, Report, Snapshot};
use qgate_chain::DropReason::{self, ControllerBusy, NoQuorum};

use crate::rig::{NODES, Rig, healthy};

fn summary(problems: &[Problem]) -> Vec<String> {
    problems.iter().map(|it| format!("{} {:?} {}", it.title, it.nodes, it.advice)).collect()
}

/// The problems once node a has dropped writes in these `moments`, and `edit` has had its peer b's report.
fn problems(reason: DropReason, moments: u32, edit: impl Fn(&mut Report)) -> Vec<String> {
    problems_of_all(reason, moments, |reports| edit(&mut reports[1]))
}

fn problems_of_all(
    reason: DropReason,
    moments: u32,
    edit: impl Fn(&mut [Report; 3]),
) -> Vec<String> {
    let plant = Rig::start().plant;
    let mut reports =
        NODES.map(|it| Report { snapshot: healthy(&plant, it), ..Default::default() });
    let recent = reports[0].recent.entry("c1".into()).or_default();
    let leg = if reason == ControllerBusy { Leg::Line } else { Leg::Nodes };
    (recent.minute.dropped[reason as usize], recent.lost_at[leg as usize]) = (9, Moments(moments));
    edit(&mut reports);
    let reports = reports.map(|report| (report.snapshot.name.clone(), Ok(report)));
    summary(&Overview::new(&plant, &reports.into()).problems)
}

#[test]
fn the_node_that_lost_time_is_named_with_its_cure_and_no_disk_is() {
    type Fault = fn(&mut Snapshot);
    let faults: [([&str; 3], Fault); 3] = [
        (["was paused (a)", "freezes", "paused"], |it| it.lost_time.paused_ms = 250),
        (["off its cores (a)", "quota", "starved"], |it| it.lost_time.starved_ms = 250),
        (["was full (a)", "--loops", "full"], |it| it.lost_time.full_ms = 250),
    ];
    for ([words, cure, cause], fault) in faults {
        let rig = Rig::start();
        let look = || summary(&Client::new(&rig.plant).unwrap().overview().problems);
        rig.edit(0, |node| {
            fault(node);
            node.cells[0].status.counters.dropped[NoQuorum as usize] = 9;
        });
        rig.edit(1, |node| node.lost_time.paused_ms = 12);
        let [loss, node] = &look()[..] else { panic!("{:#?}", look()) };
        assert!(loss.contains(words) && !loss.contains("flush"), "{loss}");
        assert!(node.contains(cure) && node.contains(r#"{"a"}"#), "{node}");
        let metric = format!(r#"qgate_lost_seconds_total{{node="a",cause="{cause}"}} 0.25"#);
        assert!(rig.page("/metrics").1.contains(&metric));
    }
}

#[test]
fn a_pause_explains_only_the_losses_of_its_own_time() {
    let pause =
        |it: &mut Report| (it.recent_lost_time.paused_ms, it.strained_at) = (40, Moments(8));
    for (moments, is_cause) in [(0b1000, true), (0b100, true), (0b1, false), (0xffff, false)] {
        let found = problems(NoQuorum, moments, pause);
        assert_eq!((found[0].contains("paused (b)"), found.len() == 2), (is_cause, is_cause));
    }
}

#[test]
fn two_faults_at_different_times_are_both_named() {
    let found = problems(NoQuorum, 0x101, |it| {
        it.recent_lost_time.paused_ms = 40;
        (it.strained_at, it.flushed_slowly_at) = (Moments(1), Moments(0x100));
    });
    assert!(found[0].contains("paused (b), and a disk flushed slowly (b)"), "{found:?}");
}

#[test]
fn a_bad_cable_is_put_down_to_its_own_node() {
    let found = problems_of_all(NoQuorum, 1, |reports| {
        for (node, peer) in [(0, "b"), (1, "a"), (1, "c"), (2, "b")] {
            reports[node].link_troubled_at.insert(peer.into(), Moments(1));
        }
    });
    assert!(found[0].contains("lost packets (b)"), "{found:?}");
}

#[test]
fn a_restart_explains_nothing_from_before_the_node_went_down() {
    for (moments, is_cause) in [(0x10, true), (0x1000, false)] {
        let found = problems_of_all(NoQuorum, moments, |reports| {
            reports[1].started_at = Moments(!3);
            reports[0].link_down_at.insert("b".into(), Moments(0x3c));
        });
        assert_eq!(found[0].contains("out of reach (b)"), is_cause, "{found:?}");
    }
}

#[test]
fn a_node_that_loses_much_time_is_named_before_it_costs_anything() {
    let rig = Rig::start();
    rig.edit(1, |node| node.lost_time.starved_ms = 4000);
    rig.edit(2, |node| node.lost_time.starved_ms = 400);
    let found = summary(&Client::new(&rig.plant).unwrap().overview().problems);
    assert!(matches!(&found[..], [it] if it.contains(r#"{"b"}"#)), "{found:?}");
}

#[test]
fn a_disks_rare_spikes_are_named_if_they_cost_writes() {
    let spikes = |it: &mut Report| it.flushed_slowly_at = Moments(1);
    assert!(problems(NoQuorum, 1, spikes)[1].starts_with("Flushes take much"));
    assert_eq!(problems(NoQuorum, 0b1_0000, spikes).len(), 1);
}

#[test]
fn a_controller_is_called_slow_only_by_a_node_that_kept_up() {
    for (full_ms, is_believed) in [(30, true), (2000, false)] {
        let found = problems(ControllerBusy, 1, |report| {
            (report.recent_lost_time.full_ms, report.strained_at) = (full_ms, Moments(1));
            let oven = &mut report.snapshot.cells[0].controllers[0];
            (oven.diagnosis, oven.is_only_slow) = (Some("set deadline_ms = 150".into()), true);
        });
        let says = |words| found.iter().any(|it| it.contains(words));
        assert_eq!((says("deadline_ms"), says("Node full")), (is_believed, !is_believed));
    }
}

#[test]
fn only_a_slow_controller_is_given_a_longer_timeout_for_its_polls() {
    for is_slow in [false, true] {
        let found = problems(NoQuorum, 0, |report| {
            report.recent.entry("c1".into()).or_default().minute.polls_unanswered = 5;
            report.snapshot.cells[0].controllers[0].is_slow = is_slow;
        });
        assert_eq!(found[1].contains("timeout_ms = "), is_slow, "{found:?}");
    }
}

#[test]
fn no_advice_starts_a_node_that_may_have_missed_a_release_before_the_cables_are_back() {
    let mut rig = Rig::start();
    rig.edit(0, |node| {
        node.cells[0].released = true;
        node.cells.iter_mut().for_each(|cell| cell.status.writable = false);
    });
    (rig.servers[1], rig.servers[2]) = (None, None);
    for page in ["/api/plant", "/api/cell/c1", "/api/cell/c2"] {
        let json: serde_json::Value = serde_json::from_str(&rig.page(page).1).unwrap();
        let all = json["problems"].as_array().unwrap().iter().map(|it| it["advice"].to_string());
        let starts = Vec::from_iter(all.filter(|it| it.to_lowercase().contains("start")));
        let is_safe = starts.iter().all(|it| it.contains("before you start it"));
        assert!(is_safe && !starts.is_empty(), "{page} {starts:?}");
    }
}

#[test]
fn a_node_that_keeps_stalling_is_named_at_once() {
    let rig = Rig::start();
    rig.edit(1, |node| node.cells[0].status.keeps_stalling = true);
    let found = summary(&Client::new(&rig.plant).unwrap().overview().problems);
    assert!(matches!(&found[..], [it] if it.contains(r#"keeps stalling {"b"}"#)), "{found:?}");
}
