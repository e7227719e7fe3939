//! What a cut or a stall excuses, and what it doesn't.

use super::*;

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
}

#[test]
fn a_stall_excuses_a_write_that_left_in_time_and_is_not_logged_as_on_time() {
    assert_eq!(rules("stall-path", "g1-a", 0.2, |write| write.is_late = true), []);
    assert_eq!(rules("stall-path", "g1-a", 0.2, |write| write.outcome = Outcome::InDoubt), []);
    assert_eq!(rules("stall-path", "g1-a", 0.2, |_| ()), [Rule::LateUnmarked]);
    assert_eq!(rules("stall-and-pause", "g1-a", 0.2, |_| ()), []);
}

#[test]
fn nothing_else_is_excused() {
    for kind in ["cut-stations", "stall-path"] {
        assert_eq!(rules(kind, "g1-c", 0.2, |write| write.waited_us = Some(51_000)), [Rule::Late]);
    }
    assert_eq!(rules("cut-stations", "g1-a", 0.2, |_| ()), [Rule::Late]);
    assert_eq!(rules("stall-path", "g1-a", 0.04, |write| write.is_late = true), [Rule::Late]);
    assert_eq!(rules("pause", "g1-c", 0.2, |_| ()), [Rule::Late]);
}
