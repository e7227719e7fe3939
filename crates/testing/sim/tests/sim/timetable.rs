//! Full nodes, which read each cell's stations once in a period.

use qgate_sim::{Fault, History, Load, Moment, Settings, World, ms, us};
use rayon::prelude::*;

use crate::{A, FOR_GOOD, passes, plant};

/// Stations that never wait offer a little more than the nodes can take, a fifth of it in writes.
fn full_plant(seed: u64) -> World {
    let usual = Settings::default();
    let settings = Settings {
        cells: 9,
        controllers_per_cell: 4,
        load: Load { gap: ms(4), polls: 0.8, patience: FOR_GOOD, ..usual.load },
        cpu_cost: 6,
        window: 8,
        service_time: us(20),
        controller_timeout: ms(1_000),
        ..usual
    };
    let mut world = plant(settings, seed);
    world.set_loaded(true);
    world
}

/// The percent of the writes and of the polls that got no answer.
fn losses(history: &History) -> [f64; 2] {
    [true, false].map(|is_write| {
        let sent = history.requests.iter().filter(|it| it.is_write == is_write);
        100.0 * sent.clone().filter(|it| it.answer().is_none()).count() as f64 / sent.count() as f64
    })
}

/// Without a timetable, 16% of the polls are lost. Each was passed by a write of its registers.
#[test]
fn a_timetable_carries_more() {
    let mut world = full_plant(0);
    world.run_for(ms(1_000));
    world.set_loaded(false);
    world.run_for(ms(1_000));
    let [writes, polls] = losses(&passes(world));
    assert!(writes == 0.0 && polls < 9.0, "{writes}% and {polls}%");
}

#[test]
fn faults_of_full_nodes_break_no_promise() {
    let now = Moment::Now;
    let faults =
        [Fault::PowerCut(A, now), Fault::Kill(A, now), Fault::Pause(A, now), Fault::Isolate(A)];
    faults.into_par_iter().enumerate().for_each(|(seed, fault)| {
        let mut world = full_plant(seed as u64);
        world.run_for(ms(200));
        world.inject(fault, ms(100));
        world.run_for(ms(300));
        passes(world);
    });
}

#[test]
fn a_full_node_that_stops_sends_the_answers_that_wait_for_the_timetable() {
    let mut world = full_plant(0);
    world.run_for(ms(200));
    world.set_loaded(false);
    world.inject(Fault::Shutdown(A), ms(100));
    world.run_for(ms(300));
    let history = passes(world);
    let answered = history.requests.iter().filter(|it| it.is_write && it.answer().is_some());
    assert_eq!(answered.filter(|it| !it.heard).count(), 0);
}
