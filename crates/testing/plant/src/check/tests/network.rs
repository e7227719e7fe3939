//! What a cut or a stall excuses, and what it doesn't.

use super::*;
use crate::records::Blockage;

/// The last write goes through `g1-c` at 1.8 s, and arrives 200 ms late.
fn rules(kind: &str, node: &str, seconds: f64, spoil: impl FnOnce(&mut Logged)) -> Vec<Rule> {
    let lasted = Some([1.75, 1.75 + seconds]);
    let fault = Fault { kind: kind.to_owned(), start: 1.75, lasted, ..fault(&[node], None) };
    let report = check(&[Fault { end: 9.0, ..fault }], false, |e| {
        e.arrivals[8].at_ns += 200 * MILLISECOND;
        spoil(&mut e.writes()[8]);
    });
    report.findings.into_keys().collect()
}

#[test]
fn a_backlog_may_run_only_after_a_cut_that_is_too_short_to_notice() {
    assert_eq!(rules("cut-stations", "g1-c", 2.9, |_| ()), []);
    assert_eq!(rules("cut-stations", "g1-c", 3.0, |_| ()), [Rule::Backlog]);
    assert_eq!(rules("unplug", "g1-c", 0.25, |_| ()), []);
    assert_eq!(rules("unplug", "g1-c", 0.31, |_| ()), [Rule::Backlog]);
    assert_eq!(rules("deaf", "g1-c", 6.0, |_| ()), [Rule::Backlog]);
    assert_eq!(rules("flap", "g1-c", 6.0, |_| ()), []);
    assert_eq!(rules("flap-controllers", "g1-c", 6.0, |_| ()), [Rule::Late]);
}

/// The last write is sent at 1.8 s, and a capture sees it so much later at its node and controller.
fn captured(options: &str, faults: &[Fault], [node_ms, controller_ms]: [u64; 2]) -> Vec<Rule> {
    let report = check_plant(options, faults, false, |e| {
        let (id, at) = (e.arrivals[8].id, |ms| (1800 + ms) * MILLISECOND);
        // The controller read it together with a later request.
        e.arrivals[8].at_ns = at(controller_ms + 60);
        let seen = [(node_ms, Sighting::AT_NODE), (controller_ms, Sighting::AT_CONTROLLER)];
        e.sightings
            .insert(id, seen.map(|(ms, place)| Sighting { at_ns: at(ms), id, place }).into());
    });
    report.findings.into_keys().collect()
}

/// Bug 761.
#[test]
fn a_captured_write_is_judged_by_its_age_at_the_node_and_by_its_time_from_there() {
    let lasted = Some([1.75, 7.75]);
    let fault =
        |kind: &str| Fault { kind: kind.into(), start: 1.75, lasted, ..fault(&["g1-c"], None) };
    for faults in [&[][..], &[fault("deaf")], &[fault("flap")]] {
        let found = |times| captured("--addresses floating", faults, times);
        assert_eq!([[1, 3], [34, 64], [400, 449]].map(found), [[]; 3]);
        assert_eq!([[13, 64], [440, 442]].map(found), [[Rule::Late], [Rule::Backlog]]);
    }
    assert_eq!(captured("", &[fault("unplug")], [200, 202]), [Rule::Backlog]);
}

#[test]
fn a_write_sent_after_a_cut_is_excused_only_if_its_station_saw_it_wait_behind_the_cut() {
    let lasted = Some([1.5, 1.7]);
    let cut = [Fault { kind: "cut-stations".into(), start: 1.5, lasted, ..fault(&["g1-c"], None) }];
    let is_clean = |station, from_ms: u64, until_ms: u64| {
        let [from_ns, until_ns] = [from_ms, until_ms].map(|ms| ms * MILLISECOND);
        let report = check(&cut, false, |e| {
            e.arrivals[8].at_ns += 200 * MILLISECOND;
            e.stations.blockages.push(Blockage { station, controller: 0, from_ns, until_ns });
        });
        report.is_clean()
    };
    assert!(is_clean(2, 1690, 2000));
    assert!(!is_clean(2, 1690, 1790) && !is_clean(2, 1710, 2000) && !is_clean(1, 1690, 2000));
}

#[test]
fn a_stall_excuses_a_write_that_left_in_time_and_is_not_logged_as_on_time() {
    assert_eq!(rules("stall-path", "g1-a", 0.2, |write| write.is_late = true), []);
    // Its station got the answer, so the doubt is a finding of its own.
    let doubt = |write: &mut Logged| write.outcome = Outcome::InDoubt;
    assert_eq!(rules("stall-path", "g1-a", 0.2, doubt), [Rule::NeedlessDoubt]);
    assert_eq!(rules("stall-path", "g1-a", 0.2, |_| ()), [Rule::LateUnmarked]);
    assert_eq!(rules("stall-and-pause", "g1-a", 0.2, |_| ()), []);
}

#[test]
fn a_sender_need_not_notice_the_part_of_a_stall_in_which_its_machine_stood_still() {
    let lasted = Some([1.65, 1.95]);
    let stall =
        [Fault { kind: "stall-path".into(), start: 1.65, lasted, ..fault(&["g1-a"], None) }];
    // One write is held for 200 ms, and 50 ms into that the next is due.
    let is_clean = |frozen_us: u32| {
        let report = check(&stall, false, |e| {
            e.arrivals[7].at_ns += 200 * MILLISECOND;
            e.lose(8, Outcome::Dropped);
            e.sent[8].scheduled_ns -= 50 * MILLISECOND;
            (e.sent[8].send_us, e.sent[8].sent_us) = (frozen_us, frozen_us);
        });
        report.is_clean()
    };
    assert_eq!([0, 120_000, 140_000].map(is_clean), [false, false, true]);
}

#[test]
fn nothing_else_is_excused() {
    assert_eq!(rules("stall-path", "g1-b", 0.2, |write| write.is_late = true), [Rule::Late]);
    assert_eq!(rules("stall-controllers", "g1-b", 0.2, |write| write.is_late = true), []);
    for kind in ["cut-stations", "stall-path"] {
        assert_eq!(rules(kind, "g1-c", 0.2, |write| write.waited_us = Some(51_000)), [Rule::Late]);
    }
    assert_eq!(rules("cut-stations", "g1-a", 0.2, |_| ()), [Rule::Late]);
    assert_eq!(rules("stall-path", "g1-a", 0.04, |write| write.is_late = true), [Rule::Late]);
    assert_eq!(rules("pause", "g1-c", 0.2, |_| ()), [Rule::Late]);
}

#[test]
fn every_write_comes_from_the_source_address_if_the_cell_has_one() {
    let found = |options, sender: &str| {
        let report = check_plant(options, &[], false, |e| {
            e.controllers.writes_from.insert(sender.parse().unwrap(), 9);
        });
        report.findings.into_keys().collect::<Vec<_>>()
    };
    assert_eq!(found("--addresses source", "10.0.0.1"), [Rule::WrongSource]);
    assert_eq!(found("--addresses source", "10.0.1.1"), []);
    assert_eq!(found("", "10.0.0.1"), []);
}

/// The writes are a second apart, and each third one goes through `g1-a`.
fn found_in_outage(faults: &[Fault], lost: &[usize]) -> Vec<Rule> {
    let report = check(faults, false, |e| {
        for (n, (sent, arrival)) in (1..).zip(e.sent.iter_mut().zip(&mut e.arrivals)) {
            (sent.scheduled_ns, arrival.at_ns) = (n * SECOND, n * SECOND + MILLISECOND);
        }
        lost.iter().for_each(|&sequence| e.lose(sequence, Outcome::Dropped));
    });
    report.findings.into_keys().collect()
}

#[test]
fn only_a_second_failed_node_of_the_same_cell_excuses_an_outage() {
    let pause =
        |node, start, end| Fault { start, end, lasted: Some([start, end]), ..fault(&[node], None) };
    let found =
        |other| found_in_outage(&[pause(other, 2.5, 2.6), pause("g1-a", 0.5, 10.0)], &[1, 2, 4]);
    assert_eq!(found("g1-b"), []);
    assert_eq!(found("g1-a"), [Rule::Outage]);
    assert_eq!(found("g2-b"), [Rule::Outage]);
}

#[test]
fn one_failed_node_may_not_keep_the_other_nodes_stations_out() {
    let found = |kind: &str, nodes: &[&str], lost: &[usize]| {
        let fault = Fault { kind: kind.to_owned(), start: 0.5, end: 10.0, ..fault(nodes, None) };
        found_in_outage(&[fault], lost)
    };
    assert_eq!(found("deaf", &["g1-a"], &[1, 2, 4]), [Rule::Outage]);
    assert_eq!(found("deaf", &["g1-a"], &[0, 2, 3, 4, 6]), []);
    assert_eq!(found("deaf", &["g1-a", "g1-b"], &[2, 5, 8]), []);
    assert_eq!(found("long-cut-stations", &["g1-a"], &[1, 2, 4]), []);
}
