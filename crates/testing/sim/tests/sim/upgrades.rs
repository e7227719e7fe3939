//! Cells in which the earlier program runs beside this one.

use qgate_chain::{FORMAT_VERSION as LEVEL, Record, Topic};
use qgate_sim::{Fault, History, Moment, NODES, NodeIndex, Settings, World, mixed_seed, ms};
use rayon::prelude::*;

use crate::excuses::over_their_ceilings;

fn running() -> World {
    let mut world = World::new(Settings { upgrades: true, ..Settings::default() }, 1);
    assert!(world.run_until(ms(500), World::is_writable));
    world.set_loaded(true);
    world
}

fn restart(world: &mut World, node: NodeIndex, is_new: bool) {
    world.install_program(node, is_new);
    let started = world.history().processes.len();
    world.inject(Fault::Shutdown(node), ms(50));
    assert!(
        world.run_until(ms(5_000), |it| {
            it.history().processes.len() > started && it.is_writable()
        })
    );
    world.run_for(ms(100));
}

fn levels(world: &World) -> [u16; 3] {
    NODES.map(|node| world.status(node, 0).unwrap().level)
}

/// The topics of the first cell's records that the earlier program can't read.
fn newer(history: &History) -> Vec<Option<Topic>> {
    let records = history.cells[0].chain().iter().map(|it| Record::decode(&it.body).unwrap());
    let topic = |record| match record {
        Record::Note { topic, .. } => Some(topic),
        _ => None,
    };
    records.filter(|it| it.version() >= LEVEL).map(topic).collect()
}

#[test]
fn a_cell_goes_there_and_back_and_logs_nothing_newer() {
    let mut world = running();
    for is_new in [true, false] {
        NODES.into_iter().for_each(|node| restart(&mut world, node, is_new));
    }
    let history = world.verdict().unwrap();
    assert_eq!(newer(&history), []);
    let writes = history.requests.iter().filter(|it| it.taken);
    assert_eq!(writes.filter(|it| it.answer().is_none()).count(), 0);
}

#[test]
fn a_cell_is_raised_only_once_all_three_nodes_are_confirmed() {
    for last in NODES {
        let mut world = running();
        NODES.into_iter().for_each(|node| restart(&mut world, node, true));
        qgate_sim::others(last).into_iter().for_each(|node| assert!(world.confirm(node)));
        world.run_for(ms(200));
        assert_eq!(levels(&world), [LEVEL - 1; 3]);

        assert!(world.confirm(last));
        world.run_for(ms(200));
        assert_eq!(levels(&world), [LEVEL; 3]);
        world.inject(Fault::Kill(world.leader(0).unwrap(), Moment::Now), ms(200));
        world.run_for(ms(300));
        let history = world.verdict().unwrap();
        assert_eq!(newer(&history)[..1], [Some(Topic::Upgraded)]);
    }
}

#[test]
fn a_new_cell_begins_at_the_newest_level() {
    let mut world = World::new(Settings::default(), 1);
    assert!(world.run_until(ms(500), World::is_writable));
    world.run_for(ms(100));
    assert_eq!(levels(&world), [LEVEL; 3]);
}

#[test]
fn mixed_cells_break_no_promise() {
    let run = |seed| {
        let run = mixed_seed(seed, false);
        let history = run.unwrap_or_else(|it| panic!("`qgate-sim replay --mixed {seed}`: {it}"));
        (!newer(&history).is_empty(), history.census)
    };
    let runs: Vec<_> = (0..300).into_par_iter().map(run).collect();
    assert_eq!(over_their_ceilings("mixed", runs.iter().map(|it| &it.1)), [""; 0]);
    let raised = runs.iter().filter(|it| it.0).count();
    assert!((30..270).contains(&raised), "{raised} cells were raised");
}
