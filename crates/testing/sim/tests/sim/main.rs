//! Scripted faults, a fixed set of random ones, and proof that each checker can fail.

mod abandoned;
mod addresses;
mod backlogs;
mod breaks;
mod checkers;
mod clocks;
mod costs;
mod crowding;
mod excuses;
mod failover;
mod full_nodes;
mod halls;
mod handover;
mod health;
mod kept;
mod lagging;
mod lapses;
mod late_answers;
mod model;
mod moves;
mod outcomes;
mod overload;
mod power_cuts;
mod receipts;
mod recipes;
mod recovery;
mod refusals;
mod rejoining;
mod repeats;
mod resends;
mod retries;
mod seeds;
mod service;
mod shortfalls;
mod spreading;
mod stalls;
mod stations;
mod takeovers;
mod unread;
mod upgrades;
mod watchdogs;

use std::collections::HashSet;
use std::time::Duration;

use qgate_cell::Reply;
use qgate_chain::{DropReason, Outcome, Record};
use qgate_sim::{History, LinkQuality, Load, Settings, World, ms, us};

/// Longer than any test: the fault lasts until the world is healed.
const FOR_GOOD: Duration = Duration::from_secs(1_000);

/// Nodes in a one-cell plant, in their order of succession.
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// A plant that has come up, with each cell led by its first choice and its stations silent.
fn plant(settings: Settings, seed: u64) -> World {
    let cells = settings.cells;
    let mut world = World::new(settings, seed);
    let settled = |world: &World| (0..cells).all(|cell| world.leader(cell) == Some(cell % 3));
    assert!(world.run_until(ms(30_000), |world| world.is_writable() && settled(world)));
    world.run_for(ms(100));
    world
}

/// Half a hall, which is what one of a node's two loops guards.
const HALL_CELLS: usize = 21;

/// Those cells on a quick network, with these writes a second and this share of polls beside them.
fn hall(seed: u64, writes_per_second: f64, polls: f64, cpu_cost: u32) -> World {
    hall_with(Settings::default(), seed, writes_per_second, polls, cpu_cost)
}

fn hall_with(
    usual: Settings,
    seed: u64,
    writes_per_second: f64,
    polls: f64,
    cpu_cost: u32,
) -> World {
    let stations = (HALL_CELLS * 4 * 3) as f64;
    let gap = Duration::from_secs_f64(stations * (1.0 - polls) / writes_per_second);
    let settings = Settings {
        cells: HALL_CELLS,
        controllers_per_cell: 4,
        load: Load { gap, polls, patience: FOR_GOOD, ..usual.load },
        cpu_cost,
        flush_time: us(400),
        flush_wait: us(500),
        links: LinkQuality::clear(us(100)),
        wire_time: us(100),
        service_time: us(130),
        controller_timeout: ms(1_000),
        ..usual
    };
    let mut world = plant(settings, seed);
    world.set_loaded(true);
    world.run_for(ms(50));
    world
}

/// The writes that never reached their controller, of stations that weren't on `node`.
fn lost_writes(history: &History, node: usize) -> Vec<usize> {
    let arrived: HashSet<_> =
        history.deliveries.iter().map(|got| (got.controller, &got.pdu)).collect();
    let writes = history.requests.iter().enumerate().filter(|(_, request)| request.is_write);
    writes
        .filter(|(_, write)| history.processes[write.process].node != node)
        .filter(|(_, write)| !arrived.contains(&(write.controller, &write.pdu)))
        .map(|(number, _)| number)
        .collect()
}

/// Runs a script on one cell under several seeds, which vary the clocks and all delays.
fn on_one_cell(script: impl Fn(World)) {
    (0..8).for_each(|seed| script(plant(Settings::default(), seed)));
}

/// Has a plant's stations count so many ids that an equal frame on the same connection is a resend.
fn counting(mut world: World) -> World {
    world.count_ids();
    world
}

/// Like [`on_one_cell`], with such stations.
fn on_one_counting_cell(script: impl Fn(World)) {
    on_one_cell(|world| script(counting(world)));
}

/// A plant whose dropped writes get exception 10, so that their replies have the reasons.
fn telling() -> Settings {
    Settings { tells_of_drops: true, ..Settings::default() }
}

/// Like [`on_one_cell`], in such a plant.
fn on_one_telling_cell(script: impl Fn(World)) {
    (0..8).for_each(|seed| script(plant(telling(), seed)));
}

/// A plant whose controllers are on loopback behind the fence, where no packet lies in transit.
fn on_loopback() -> Settings {
    Settings { transit_max: Duration::ZERO, ..Settings::default() }
}

/// Like [`on_one_cell`], in such a plant.
fn on_one_loopback_cell(script: impl Fn(World)) {
    (0..8).for_each(|seed| script(plant(on_loopback(), seed)));
}

/// Ends the run, and demands every promise.
#[track_caller]
fn passes(world: World) -> History {
    world.verdict().unwrap_or_else(|violation| panic!("{violation}"))
}

/// Sends one write to the first controller, and gives it more than its deadline.
fn write(world: &mut World, node: usize) -> usize {
    let request = world.write(node, 0).expect("a node is running");
    world.run_for(ms(60));
    request
}

/// How often a request's bytes reached a controller.
fn deliveries(history: &History, request: usize) -> usize {
    history.deliveries.iter().filter(|got| got.pdu == history.requests[request].pdu).count()
}

/// Whether a write sent now gets through.
fn forwards(world: &mut World, node: usize) -> bool {
    let request = write(world, node);
    deliveries(world.history(), request) == 1
}

/// The first cell's chain, with the index of each record.
fn records(history: &History) -> impl Iterator<Item = (u64, Record<'_>)> {
    (0..).zip(history.cells[0].chain().iter().map(|entry| Record::decode(&entry.body).unwrap()))
}

/// The write record of a request.
fn logged(history: &History, request: usize) -> Option<(u64, qgate_chain::Write<'_>)> {
    records(history).find_map(|(index, record)| match record {
        Record::Write(write) if history.requests[request].is_named_by(&write) => {
            Some((index, write))
        }
        _ => None,
    })
}

/// The outcomes that the chain gives a request, in order.
fn outcomes(history: &History, request: usize) -> Vec<&'static str> {
    let (write, _) = logged(history, request).expect("the write is logged");
    let lists = records(history).filter_map(|(_, record)| match record {
        Record::Outcomes(list) => Some(list),
        _ => None,
    });
    let own = lists.flatten().filter(|&(index, _)| index == write);
    own.map(|(_, outcome)| Outcome::name(&outcome)).collect()
}

/// Whether a request got silence, and is in the chain as a `duplicate`.
fn is_held_back(history: &History, request: usize) -> bool {
    let (write, _) = logged(history, request).expect("the write is logged");
    let duplicate = (write, Outcome::Dropped(DropReason::Duplicate));
    history.requests[request].replies[0].1 == Reply::Silence
        && records(history).any(|(_, record)| match record {
            Record::Outcomes(mut list) => list.any(|it| it == duplicate),
            _ => false,
        })
}
