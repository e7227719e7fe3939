//! A hall whose stations know only floating addresses, on nodes that stall, start together or lack cores.

use std::collections::HashSet;
use std::ops::Range;

use qgate_chain::Record;
use qgate_sim::{Fault, History, LinkQuality, Load, Moment, NODES, Settings, Time, World, ms, us};
use rayon::prelude::*;

use crate::{A, B, C, FOR_GOOD, passes, plant};

const CONTROLLERS_PER_CELL: usize = 4;

/// So many cells, in which each controller gets 50 writes and 50 polls a second.
fn settings(cells: usize) -> Settings {
    let usual = Settings::default();
    Settings {
        cells,
        controllers_per_cell: CONTROLLERS_PER_CELL,
        source_addresses: true,
        floating_addresses: true,
        load: Load { gap: ms(10), repeats: 0, patience: FOR_GOOD, ..usual.load },
        cpu_cost: 1,
        flush_time: us(400),
        links: LinkQuality::clear(us(100)),
        wire_time: us(100),
        service_time: us(130),
        controller_timeout: ms(1_000),
        ..usual
    }
}

/// A hall whose nodes have served their first probation.
fn hall(settings: Settings, seed: u64) -> World {
    let mut world = plant(settings, seed);
    world.run_for(ms(5_500));
    world.load_floating_addresses();
    world.run_for(ms(500));
    world
}

/// How many leads and floating addresses each node has.
fn work(world: &World) -> [usize; 3] {
    let cells = world.history().cells.len();
    let holders = (0..cells * CONTROLLERS_PER_CELL).map(|it| world.floating_holder(it));
    let all = Vec::from_iter(holders.chain((0..cells).map(|it| world.leader(it))));
    NODES.map(|node| all.iter().filter(|&&it| it == Some(node)).count())
}

fn is_even(world: &World) -> bool {
    work(world) == [world.history().cells.len() / 3 * (CONTROLLERS_PER_CELL + 1); 3]
}

/// Has each of these nodes stand still for so long, so far into each of the next 100 ms.
fn stall(world: &mut World, span: Time, nodes: &[(usize, Time)]) {
    let began = world.now();
    for &(node, offset) in nodes {
        world.run_for((began + offset).saturating_sub(world.now()));
        world.inject(Fault::Pause(node, Moment::Now), span);
    }
    world.run_for(began + ms(100) - world.now());
}

/// How many of a span's writes never reached their controller.
fn lost_writes(history: &History, span: &Range<Time>) -> usize {
    let arrived: HashSet<_> =
        history.deliveries.iter().map(|it| (it.controller, &it.pdu)).collect();
    let writes = history.requests.iter().filter(|it| it.is_write && span.contains(&it.sent));
    writes.filter(|it| !arrived.contains(&(it.controller, &it.pdu))).count()
}

/// How often a floating address has moved since this time.
fn address_moves(history: &History, since: Time) -> usize {
    let moves = |cell: &qgate_sim::history::Cell| {
        let is_move = |(index, entry): &(u64, &qgate_sim::history::Entry)| {
            matches!(Record::decode(&entry.body), Ok(Record::Address { address, .. })
                if address.to_string().starts_with("192.168.1."))
                && cell.committed_at(*index) >= Some(since)
        };
        (0..).zip(cell.chain()).filter(is_move).count()
    };
    history.cells.iter().map(moves).sum()
}

fn keeps_stalling(world: &World) -> [bool; 3] {
    NODES.map(|node| world.status(node, 0).unwrap().keeps_stalling)
}

/// The longer stalls break its links each time, and the shorter only at first.
#[test]
fn a_node_that_keeps_stalling_gives_its_work_away_and_gets_it_back_once_that_has_ended() {
    [ms(22), ms(30), ms(38)].into_par_iter().for_each(|span| {
        let mut world = hall(settings(6), span.as_millis() as u64);
        let (began, connections) = (world.now(), world.history().connections.len());
        (0..13).for_each(|_| stall(&mut world, span, &[(A, ms(0))]));
        assert_eq!(
            (work(&world)[A], keeps_stalling(&world)),
            (0, [true, false, false]),
            "{span:?}"
        );
        let rid_at = world.now();
        (0..10).for_each(|_| stall(&mut world, span, &[(A, ms(0))]));
        assert_eq!(lost_writes(world.history(), &(rid_at..world.now() - ms(50))), 0, "{span:?}");
        assert_eq!(world.history().connections.len(), connections, "{span:?}");
        world.set_loaded(false);
        assert!(world.run_until(ms(25_000), is_even), "{span:?}");
        assert_eq!(address_moves(&passes(world), began), 2 * 2 * CONTROLLERS_PER_CELL);
    });
}

#[test]
fn nodes_that_stall_alike_keep_their_addresses() {
    let together = [(A, ms(0)), (B, ms(0)), (C, ms(0))];
    let in_turn = [(A, ms(0)), (B, ms(33)), (C, ms(66))];
    [&together[..], &in_turn, &together[..2], &in_turn[..2]].into_par_iter().for_each(|nodes| {
        let mut world = hall(settings(3), 0);
        let began = world.now();
        world.set_load_gap(ms(100));
        for _ in 0..150 {
            stall(&mut world, ms(30), nodes);
            assert_eq!(keeps_stalling(&world), [false; 3]);
        }
        assert_eq!(address_moves(&passes(world), began), 0, "{nodes:?}");
    });
}

/// A ring that heals cuts all three nodes from everything, and not every path is back at once.
#[test]
fn a_cut_of_all_three_nodes_moves_no_address() {
    [35, 50, 120, 200].into_par_iter().for_each(|span| {
        let mut world = hall(settings(6), span);
        let began = world.now();
        NODES.into_iter().for_each(|it| world.inject(Fault::Unplug(it), ms(span)));
        for controller in 0..6 * CONTROLLERS_PER_CELL {
            world.inject(Fault::CutController(A, controller), ms(span + 20));
        }
        world.run_for(ms(1_000));
        assert_eq!(address_moves(&passes(world), began), 0, "{span} ms");
    });
}

#[test]
fn after_a_cold_start_each_cell_waits_for_its_home_node() {
    [[0, 100, 200], [400, 0, 0], [0, 0, 600]].into_par_iter().for_each(|delays| {
        let mut world = hall(settings(6), 0);
        let began = world.now();
        for node in NODES {
            world.inject(Fault::Kill(node, Moment::Now), ms(1_500 + delays[node]));
        }
        world.run_for(ms(3_000));
        assert!(is_even(&world), "{delays:?}: {:?}", work(&world));
        assert_eq!(address_moves(&passes(world), began), 0, "{delays:?}");
    });
}

/// The first to stop has given its addresses away.
#[test]
fn nodes_that_start_together_share_the_work_without_a_probation() {
    let mut world = hall(settings(6), 0);
    world.inject(Fault::Shutdown(A), ms(2_000));
    world.run_for(ms(1_000));
    assert_eq!(work(&world)[A], 0);
    [B, C].into_iter().for_each(|it| world.inject(Fault::Kill(it, Moment::Now), ms(1_000)));
    world.run_for(ms(1_000));
    assert!(world.run_until(ms(3_000), is_even), "{:?}", work(&world));
    passes(world);
}

#[test]
fn a_cell_whose_home_node_does_not_start_is_served_within_a_second() {
    let mut world = hall(settings(3), 0);
    for (node, span) in [(A, FOR_GOOD), (B, ms(1_500)), (C, ms(1_500))] {
        world.inject(Fault::Kill(node, Moment::Now), span);
    }
    world.run_for(ms(2_600));
    assert_eq!(work(&world)[A], 0);
    passes(world);
}

/// How many cells have their lead and their addresses apart.
fn split_cells(world: &World) -> usize {
    let is_split = |&cell: &usize| {
        let mut controllers = cell * CONTROLLERS_PER_CELL..(cell + 1) * CONTROLLERS_PER_CELL;
        controllers.any(|it| world.floating_holder(it) != world.leader(cell))
    };
    (0..world.history().cells.len()).filter(is_split).count()
}

#[test]
fn leads_follow_their_addresses_while_a_node_is_down() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = hall(settings(21), seed);
        world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
        world.run_for(ms(100));
        let moved_at = world.now();
        assert!(world.run_until(ms(2_000), |it| split_cells(it) == 0));
        world.run_for(ms(100));
        assert_eq!(lost_writes(world.history(), &(moved_at..world.now() - ms(50))), 0);
        passes(world);
    });
}

#[test]
fn a_cell_that_goes_home_is_apart_only_for_a_moment() {
    let mut world = hall(settings(9), 0);
    world.inject(Fault::Shutdown(A), ms(500));
    world.run_for(ms(5_000));
    let mut split_time = ms(0);
    for _ in 0..200 {
        world.run_for(ms(20));
        split_time += ms(20) * split_cells(&world) as u32;
    }
    // The first of the three waits for the node's trial.
    assert!(is_even(&world) && split_time < ms(700 + 3 * 400), "{split_time:?}");
}

/// Other work takes half of each node's time in spells of up to 8 ms, and the rest is too little for
/// the polls. Returns the share of the writes that a rolling restart loses.
fn loss_on_starved_nodes(seed: u64) -> f64 {
    let usual = settings(6);
    let load = Load { gap: us(2_500), polls: 0.95, ..usual.load };
    let mut world = hall(Settings { cpu_cost: 10, load, ..usual }, seed);
    let (began, mut rng) = (world.now(), fastrand::Rng::with_seed(seed));
    let mut next_spells = [began; 3];
    for stopped in NODES {
        world.inject(Fault::Shutdown(stopped), ms(1_000));
        for _ in 0..2_000 {
            for node in NODES {
                if world.now() >= next_spells[node] {
                    let spell = us(rng.u64(..8_000));
                    world.inject(Fault::Pause(node, Moment::Now), spell);
                    next_spells[node] = world.now() + spell + us(rng.u64(..8_000));
                }
            }
            world.run_for(ms(1));
        }
    }
    let (history, span) = (world.history(), began..world.now() - ms(100));
    let writes = history.requests.iter().filter(|it| it.is_write && span.contains(&it.sent));
    lost_writes(history, &span) as f64 / writes.count() as f64
}

#[test]
fn polls_give_way_to_writes_on_starved_nodes() {
    let loss = (0..3).into_par_iter().map(loss_on_starved_nodes).sum::<f64>() / 3.0;
    assert!(loss < 0.25, "{loss}");
}

/// Two nodes can't carry its polls, so they defer them, and no connection is ever quiet by itself.
#[test]
fn full_nodes_soon_give_its_cells_back_to_one_that_was_stopped_by_plan() {
    let usual = settings(12);
    let load = Load { gap: ms(2), polls: 0.95, ..usual.load };
    let mut world = hall(Settings { cpu_cost: 10, load, ..usual }, 0);
    world.inject(Fault::Shutdown(A), ms(1_500));
    world.run_for(ms(1_500));
    assert_eq!(work(&world)[A], 0);
    let has_most = |it: &World| work(it)[A] >= 3 * (CONTROLLERS_PER_CELL + 1);
    assert!(world.run_until(ms(2_500), has_most), "{:?}", work(&world));
}

/// It hears that neither peer hears it, as after a long turn, and so seems to have no taker.
#[test]
fn a_short_silence_of_a_node_that_stops_breaks_no_connection() {
    (0..6).into_par_iter().for_each(|seed| {
        let mut world = hall(settings(12), seed);
        let connections = world.history().connections.len();
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(ms(20 + 25 * seed));
        [B, C].into_iter().for_each(|it| world.inject(Fault::HoldLink(A, it), ms(25)));
        world.run_for(ms(1_000));
        assert_eq!(work(&world)[A], 0, "seed {seed}");
        assert_eq!(world.history().connections.len(), connections, "seed {seed}");
        passes(world);
    });
}
