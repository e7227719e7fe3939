//! Commands that lay in a station's TCP during a cut.

use qgate_sim::{Fault, Moment, NODES, Parting, Settings, ms};

use crate::{A, B, C, deliveries, forwards, on_one_cell, passes, plant};

/// Checks whether a command that was sent into a cut of `node` runs after it.
fn runs_after(probes_stations: bool, cut: Fault, node: usize, span_ms: u64, runs: bool) {
    for (seed, parting) in (0..8).flat_map(|it| [(it, Parting::Stays), (it, Parting::Closes)]) {
        let mut world = plant(Settings { probes_stations, ..Settings::default() }, seed);
        assert!(forwards(&mut world, node));
        world.inject(cut, ms(span_ms));
        let stale = world.write(node, 0).unwrap();
        world.part(stale, parting);
        world.run_for(ms(2 * span_ms + 500));
        assert_eq!(deliveries(&passes(world), stale), usize::from(runs), "{cut:?}");
    }
}

/// Bug 90.
#[test]
fn backlog_never_runs_past_four_fifths_of_its_stations_timeout() {
    for span_ms in [400, 1_000, 3_000] {
        runs_after(true, Fault::CutStations(B), B, span_ms, false);
    }
}

#[test]
fn backlog_never_runs_after_a_cut_of_the_nodes_cable() {
    for (node, probes) in NODES.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        runs_after(probes, Fault::Unplug(node), node, 300, false);
    }
}

#[test]
fn backlog_of_an_unprobed_host_never_runs_after_a_long_cut_anywhere() {
    runs_after(false, Fault::CutStations(B), B, 3_000, false);
}

#[test]
fn short_cut_costs_no_command() {
    runs_after(false, Fault::CutStations(B), B, 1_000, true);
    for probes in [true, false] {
        runs_after(probes, Fault::Unplug(B), B, 100, true);
    }
}

#[test]
fn long_backlog_arrives_within_a_few_round_trips() {
    on_one_cell(|mut world| {
        assert!(forwards(&mut world, B));
        world.inject(Fault::CutStations(B), ms(100));
        let polls = [(); 1_000].map(|()| world.poll(B, 0).unwrap());
        world.run_for(ms(300));
        let requests = passes(world).requests;
        let arrivals = polls.map(|poll| requests[poll].arrived);
        assert!(arrivals.is_sorted() && arrivals[0] < arrivals[1]);
        assert!(arrivals[999] - arrivals[0] < ms(5));
    });
}

#[test]
fn connections_outlast_a_lost_quorum() {
    on_one_cell(|mut world| {
        let before = world.poll(C, 0).unwrap();
        [A, B]
            .into_iter()
            .for_each(|node| world.inject(Fault::PowerCut(node, Moment::Now), ms(4_000)));
        world.run_for(ms(5_000));
        let after = world.write(C, 0).unwrap();
        let requests = passes(world).requests;
        assert!(requests[after].heard);
        assert_eq!(requests[before].connection(), requests[after].connection());
    });
}

/// Has TCP repeat a write after `delay_ms`, at each moment between two probes. Returns the seed and
/// the moment of each that did not run once.
fn repeated_writes_lost(delay_ms: u64) -> Vec<(u64, u64)> {
    let mut lost = Vec::new();
    for seed in 0..8 {
        let mut world = plant(Settings { probes_stations: true, ..Settings::default() }, seed);
        let mut last = world.write(B, 0).unwrap();
        for moment in 0..40 {
            world.run_for(ms(1_000 + 5 * moment));
            world.lose_next_segment(last, ms(delay_ms));
            last = world.write(B, 0).unwrap();
            world.run_for(ms(300));
            if deliveries(world.history(), last) != 1 {
                lost.push((seed, moment));
            }
        }
    }
    lost
}

/// A proof lasts for at least 230 ms, whenever the write comes between two probes.
#[test]
fn write_that_linux_repeats_once_runs() {
    assert_eq!(repeated_writes_lost(225), []);
}

#[test]
// Open bug 940.
#[should_panic(expected = "a write was dropped")]
fn write_that_tcp_repeats_in_under_300_ms_runs() {
    assert_eq!(repeated_writes_lost(270), [], "a write was dropped");
}
