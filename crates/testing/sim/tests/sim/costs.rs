//! What a fault of node A costs the other nodes' stations in a hall's flood, at the usual deadline,
//! with the nodes' own pace and CPU that runs out.

use qgate_sim::{Fault, History, Moment, Settings, Time, ms};
use rayon::prelude::*;

use crate::{A, B, C, FOR_GOOD, HALL_CELLS, hall, hall_with, lost_writes, passes};

/// One loop's half of a hall's flood.
const WRITES_PER_SECOND: f64 = 8_300.0;
/// How many of them come in a millisecond from two nodes' stations for the cells that A leads.
const WRITES_PER_MS: f64 = WRITES_PER_SECOND / 1000.0 * 2.0 / 9.0;
const FAULT_TIME: Time = ms(300);

/// Has A suffer a fault, come back and lead again. Returns the writes that the others' stations
/// lost, which must all have been in flight to A's cells as the fault began.
fn suffer(fault: Fault, seed: u64) -> usize {
    // Only a source address lets a successor prove that a lost leader's writes are over.
    let source_addresses = matches!(fault, Fault::Pause(..) | Fault::Kill(..));
    let usual = Settings { source_addresses, ..Settings::default() };
    let mut world = hall_with(usual, seed, WRITES_PER_SECOND, 0.8, 1);
    let began = world.now();
    world.inject(fault, FAULT_TIME);
    world.run_for(FAULT_TIME + ms(20));
    world.send_stations_home();
    let is_spread = |world: &_| (0..HALL_CELLS).all(|cell| leads(world, cell));
    assert!(world.run_until(ms(3_000), is_spread), "the lead never returned");
    world.run_for(ms(20));
    world.set_loaded(false);
    world.run_for(ms(60));
    // The checkers take longer than the run.
    let history = if seed == 0 { passes(world) } else { world.history().clone() };
    let lost = lost_writes(&history, A);
    for &write in &lost {
        assert_eq!(history.cell_of(write) % 3, A, "a cell that A only followed lost a write");
        let sent = history.requests[write].sent;
        assert!(sent < began + ms(10), "a write was lost {:?} into the fault", sent - began);
    }
    assert_eq!(polls_lost_where_it_followed(&history), 0);
    lost.len()
}

fn leads(world: &qgate_sim::World, cell: usize) -> bool {
    world.leader(cell) == Some(cell % 3)
}

fn polls_lost_where_it_followed(history: &History) -> usize {
    let is_lost = |&number: &usize| {
        let it = &history.requests[number];
        !it.is_write && it.answer().is_none() && history.processes[it.process].node != A
    };
    (0..history.requests.len()).filter(is_lost).filter(|&it| history.cell_of(it) % 3 != A).count()
}

/// The median and the worst of some faults, in milliseconds of the others' writes.
fn cost_ms(fault: Fault, faults: u64) -> (f64, f64) {
    let mut lost: Vec<_> = (0..faults).into_par_iter().map(|seed| suffer(fault, seed)).collect();
    lost.sort_unstable();
    println!("{fault:?} lost {lost:?}");
    (lost[lost.len() / 2] as f64 / WRITES_PER_MS, lost[lost.len() - 1] as f64 / WRITES_PER_MS)
}

#[test]
fn paused_leader_costs_only_the_writes_in_flight() {
    let (median, worst) = cost_ms(Fault::Pause(A, Moment::Now), 9);
    assert!(median <= 2.0 && worst <= 5.0, "{median:.1} ms at the median, and {worst:.1} at worst");
}

#[test]
fn killed_leader_costs_only_the_writes_in_flight() {
    let (median, worst) = cost_ms(Fault::Kill(A, Moment::Now), 9);
    assert!(median <= 2.0 && worst <= 5.0, "{median:.1} ms at the median, and {worst:.1} at worst");
}

#[test]
fn stalled_disk_costs_nothing() {
    assert_eq!(cost_ms(Fault::StallDisk(A), 2), (0.0, 0.0));
}

#[test]
fn planned_stop_costs_nothing() {
    assert_eq!(cost_ms(Fault::Shutdown(A), 2), (0.0, 0.0));
}

#[test]
fn last_node_answers_its_polls_from_the_moment_that_the_quorum_goes() {
    for (seed, fault) in (0..).zip([Fault::Kill, Fault::Pause]) {
        let mut world = hall(seed, WRITES_PER_SECOND, 0.8, 1);
        [A, B].into_iter().for_each(|node| world.inject(fault(node, Moment::Now), FOR_GOOD));
        world.run_for(FAULT_TIME);
        world.set_loaded(false);
        // A poll waits for its connection's write, which may be in transit for a second.
        world.run_for(ms(1_100));
        let history = world.history();
        let at_c = history.requests.iter().filter(|it| history.processes[it.process].node == C);
        let polls = at_c.filter(|it| !it.is_write);
        let (sent, lost) =
            (polls.clone().count(), polls.filter(|it| it.answer().is_none()).count());
        assert!(sent > 3_000 && lost * 1_000 < sent, "{lost} of {sent}");
    }
}

/// Checks the polls that the last node loses while its peers suffer a fault and come back.
/// One loop carries the whole hall, as on a node of two cores.
fn polls_around_an_outage(fault: fn(usize) -> Fault, seed: u64) {
    let mut world = hall(seed, 2.0 * WRITES_PER_SECOND, 0.5, 1);
    let absence = ms(1_500);
    let back_at = world.now() + absence;
    [A, B].into_iter().for_each(|node| world.inject(fault(node), absence));
    world.run_for(absence + ms(1_000));
    world.set_loaded(false);
    world.run_for(ms(1_100));

    let (history, run) = (world.history(), format!("{:?}, seed {seed}", fault(A)));
    let at_c = history.requests.iter().filter(|it| history.processes[it.process].node == C);
    let (writes, polls): (Vec<_>, Vec<_>) = at_c.partition(|it| it.is_write);
    assert!(polls.len() > 10_000);
    let lost = Vec::from_iter(polls.iter().filter(|it| it.answer().is_none()));
    for poll in &lost {
        assert!(poll.dated.is_some(), "{run}: a poll was refused");
        let &(ended_at, _) = poll.replies.first().expect("each poll ends");
        assert!(ended_at > back_at, "{run}: a poll was lost in the absence");
        // Only a later write of its own connection may cost it its answer, as in bug 501.
        let mut own = writes.iter().filter(|it| it.connection() == poll.connection());
        let is_passed = own.any(|it| (poll.sent..ended_at).contains(&it.sent));
        assert!(is_passed && ended_at < poll.sent + ms(500), "{run}: no write passed {poll:?}");
    }
    assert!(lost.len() * 200 < polls.len(), "{run}: {} polls were lost", lost.len());
}

#[test]
fn last_node_answers_its_polls_while_the_writes_of_an_outage_are_logged() {
    let faults: [fn(usize) -> Fault; 3] =
        [|it| Fault::Kill(it, Moment::Now), |it| Fault::Pause(it, Moment::Now), Fault::Isolate];
    faults.into_par_iter().for_each(|fault| {
        (0..8).into_par_iter().for_each(|seed| polls_around_an_outage(fault, seed));
    });
}

#[test]
// Open bug 449.
#[should_panic(expected = "its return cost")]
fn return_of_a_node_that_has_refused_many_writes_costs_nothing() {
    let mut world = hall(0, 2_000.0, 0.0, 1);
    world.set_loaded(false);
    // The cut would lose a write that is still on its way to A.
    world.run_for(ms(60));
    for peer in [B, C] {
        world.inject(Fault::CutLink(A, peer), FOR_GOOD);
    }
    world.run_for(ms(1_200));
    for _ in 0..1_000 {
        (0..HALL_CELLS).for_each(|cell| _ = world.write(A, 4 * cell));
        world.run_for(ms(1));
    }
    world.run_for(ms(200));
    world.set_loaded(true);
    world.run_for(ms(100));
    world.heal();
    let healed_at = world.now();
    world.run_for(ms(500));
    world.set_loaded(false);
    world.run_for(ms(500));
    let lost = lost_writes(world.history(), A);
    assert!(lost.iter().all(|&it| world.history().requests[it].sent + ms(50) > healed_at));
    assert!(lost.is_empty(), "its return cost {} writes", lost.len());
}
