//! Each test makes one write late in a known way, and names the class that it must be in.

use super::*;

/// The late write. Writes 1 and 7 go through the same node, `g1-b`.
const LATE: usize = 4;
/// How far each station's node's clock is ahead.
const LEADS_US: [i64; 3] = [-3_000_000, 7_000_000, 0];

/// What happens to the late write, in milliseconds from its send.
#[derive(Clone, Copy)]
struct Journey {
    /// The record's time.
    dated: u32,
    /// The log's wait.
    waited: u32,
    received: u32,
}

const STALL_BEFORE: Journey = Journey { dated: 60, waited: 5, received: 66 };
const STALL_AFTER: Journey = Journey { dated: 0, waited: 5, received: 66 };

/// The other writes reach their node at once.
fn run(journey: Journey, faults: &[Fault], spoil: impl FnOnce(&mut Evidence)) -> Report {
    let report = check(faults, false, |e| {
        for sent in e.sent.clone() {
            e.writes()[sent.sequence as usize].time_us =
                (sent.scheduled_ns / MICROSECOND) as i64 + LEADS_US[usize::from(sent.station)];
        }
        e.writes()[LATE].time_us += i64::from(journey.dated) * 1000;
        e.writes()[LATE].waited_us = Some(journey.waited * 1000);
        e.arrivals[LATE].at_ns =
            e.sent[LATE].scheduled_ns + u64::from(journey.received) * MILLISECOND;
        spoil(e);
    });
    assert_eq!(report.findings[&Rule::Late].count, 1, "no class excuses a write");
    report
}

fn class(journey: Journey, faults: &[Fault], spoil: impl FnOnce(&mut Evidence)) -> &'static str {
    let late = run(journey, faults, spoil).late;
    match (late.way_in, late.way_out, late.way_out_doubted, late.left_late) {
        (1, 0, 0, 0) => "way in",
        (0, 1, 0, 0) => "way out",
        (0, 1, 1, 0) => "way out, doubted",
        (0, 0, 0, 1) => "left late",
        _ => panic!("not in one class: {late:?}"),
    }
}

#[test]
fn each_delay_is_placed_whatever_the_nodes_clocks_say() {
    assert_eq!(class(STALL_BEFORE, &[], |_| ()), "way in");
    assert_eq!(class(STALL_AFTER, &[], |_| ()), "way out");
    assert_eq!(class(Journey { waited: 50, ..STALL_AFTER }, &[], |_| ()), "way out");
    assert_eq!(class(Journey { waited: 51, ..STALL_AFTER }, &[], |_| ()), "left late");
    assert_eq!(class(Journey { received: 130, ..STALL_BEFORE }, &[], |_| ()), "way out");
}

#[test]
fn a_write_that_left_at_an_unknown_time_counts_as_having_left_late() {
    assert_eq!(class(STALL_BEFORE, &[], |e| e.writes()[LATE].waited_us = None), "left late");
    assert_eq!(class(STALL_BEFORE, &[], |e| e.logs = None), "left late");
}

#[test]
fn the_way_in_is_proven_only_net_of_both_records_waits() {
    // It arrived at 60 - 5 at the earliest, on a clock that is known to within 1.
    assert_eq!(class(Journey { received: 104, ..STALL_BEFORE }, &[], |_| ()), "way in");
    assert_eq!(class(Journey { received: 105, ..STALL_BEFORE }, &[], |_| ()), "way out, doubted");
}

#[test]
fn a_write_that_lay_in_a_paused_nodes_socket_is_not_blamed_on_the_way_in() {
    // It arrived at once, and has the timestamp of a request that came 38 ms later.
    let journey = Journey { dated: 38, waited: 44, received: 55 };
    assert_eq!(class(journey, &[], |_| ()), "way out, doubted");
}

#[test]
fn records_that_are_dated_early_do_not_make_the_way_in_look_long() {
    let lose_core_before_reading = |e: &mut Evidence| {
        for write in [1, 7] {
            e.writes()[write].time_us -= 40_000;
            e.writes()[write].waited_us = Some(41_000);
        }
    };
    assert_eq!(class(STALL_AFTER, &[], lose_core_before_reading), "way out, doubted");
}

#[test]
fn a_step_of_the_nodes_clock_is_not_taken_for_the_way_in() {
    let ahead = |writes: &'static [usize]| {
        move |e: &mut Evidence| writes.iter().for_each(|&w| e.writes()[w].time_us += 30_000)
    };
    assert_eq!(class(STALL_AFTER, &[], ahead(&[LATE, 7])), "way out");
    assert_eq!(class(STALL_AFTER, &[], ahead(&[1, LATE])), "way out");
    let step = Fault { kind: "clock-step".to_owned(), ..fault(&["g1-b"], None) };
    assert_eq!(class(STALL_AFTER, &[step], ahead(&[LATE])), "way out");
    assert_eq!(class(Journey { dated: 1000, ..STALL_AFTER }, &[], |_| ()), "way out");
}

#[test]
fn nothing_is_proven_without_a_write_through_the_same_node_on_each_side() {
    for neighbour in [1, 7] {
        assert_eq!(class(STALL_BEFORE, &[], |e| e.writes()[neighbour].waited_us = None), "way out");
    }
}

#[test]
fn the_classes_and_their_times_merge_across_hosts() {
    let journeys = [
        STALL_BEFORE,
        STALL_AFTER,
        Journey { dated: 38, waited: 44, received: 55 },
        Journey { dated: 20, waited: 10, received: 90 },
        Journey { waited: 60, ..STALL_AFTER },
    ];
    let printed = merged(journeys.map(|journey| run(journey, &[], |_| ()))).unwrap().to_string();
    for expected in [
        "1 on the way in",
        "3 on the way out",
        "least 5.0, p10 5.0, p50 10.0, p90 44.0, most 44.0",
        "at most 81.4 ms",
        "1 would count as the way in",
        "1 left the node late",
        "NOT CLEAN",
    ] {
        assert!(printed.contains(expected), "no {expected:?} in\n{printed}");
    }
}
