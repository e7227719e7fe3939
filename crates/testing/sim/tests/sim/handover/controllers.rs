//! A controller's connection goes along when the lead moves by plan, and only then.

use qgate_sim::{Fault, Moment, NODES, Parting, Settings, World, ms, us};
use rayon::prelude::*;

use crate::{A, B, C, FOR_GOOD, forwards, lost_writes, passes, plant};

/// A cell whose first controller has been written to through C, with that controller's connection.
fn cell(settings: Settings, seed: u64) -> (World, Option<usize>) {
    let mut world = plant(Settings { source_addresses: true, ..settings }, seed);
    assert!(forwards(&mut world, C));
    let connection = world.shared_connection(0);
    assert!(connection.is_some());
    (world, connection)
}

#[test]
fn it_lasts_through_a_rolling_restart_under_load() {
    for (seed, lacks_ids) in (0..8).zip([false, true].into_iter().cycle()) {
        let usual = Settings { lacks_ids, floating_addresses: true, ..Settings::default() };
        let mut world = plant(Settings { source_addresses: true, ..usual }, seed);
        world.write_floating(0).unwrap();
        world.run_for(ms(200));
        let (connection, mut leaders) = (world.shared_connection(0), [false; 3]);
        for node in [A, B, C, A] {
            world.inject(Fault::Shutdown(node), ms(1_500));
            for step in 0..1_000 {
                [World::write_floating, World::poll_floating][step % 2](&mut world, 0).unwrap();
                world.run_for(ms(7));
                world.leader(0).inspect(|&it| leaders[it] = true);
            }
            assert_eq!(world.shared_connection(0), connection, "seed {seed}, node {node}");
        }
        assert!(leaders.iter().filter(|&&it| it).count() > 1);
        let history = passes(world);
        assert!(lacks_ids || lost_writes(&history, usize::MAX).is_empty(), "seed {seed}");
    }
}

/// Bug 2882. The nodes that have led without the controller hold that against themselves for a minute.
/// Any node may lead after it. If the writer's own does, the device must see the writer go with it.
#[test]
fn it_lasts_through_a_stop_soon_after_an_outage_of_the_controller() {
    let moments = [1, 2].into_iter().flat_map(|it| (0..12).map(move |at| (it, at)));
    let plants = (0..4).flat_map(|seed| NODES.map(|writer| (seed, writer)));
    let cases = Vec::from_iter(plants.flat_map(|it| moments.clone().map(move |at| (it, at))));
    let is_carried = |&((seed, writer), (follower, delay)): &((u64, usize), (usize, u64))| {
        let mut world = plant(Settings { source_addresses: true, ..Settings::default() }, seed);
        assert!(forwards(&mut world, writer));
        NODES.into_iter().for_each(|it| world.inject(Fault::CutController(it, 0), ms(3_000)));
        for _ in 0..3 {
            world.run_for(ms(800));
            world.inject(Fault::Pause(world.leader(0).unwrap(), Moment::Now), ms(100));
        }
        world.run_for(ms(11_000));
        assert!(forwards(&mut world, writer));
        world.run_for(ms(100));
        let (leader, connection) = (world.leader(0).unwrap(), world.shared_connection(0));
        assert!(connection.is_some());
        assert!(NODES.into_iter().any(|it| !world.status(it, 0).unwrap().unreached.is_empty()));
        world.inject(Fault::Shutdown(leader), FOR_GOOD);
        // The third node's trial can then pass before the successor has adopted the connection.
        world.run_for(us(250 * delay));
        world.inject(Fault::Pause((leader + follower) % 3, Moment::Now), ms(4));
        world.run_for(ms(1_000));
        let is_carried = world.shared_connection(0) == connection;
        assert_eq!(is_carried, leader != writer, "{seed} by {writer}: {follower} after {delay}");
        passes(world);
        is_carried
    };
    let carried = cases.par_iter().filter(|&it| is_carried(it)).count();
    assert!(carried >= moments.count(), "only {carried} stops had a connection to carry");
}

/// The checkers find a write that runs late or out of order, should it go along.
#[test]
fn one_with_a_write_on_its_way_is_ended_by_a_handshake() {
    for (fault, seed) in [Fault::StallPath(A), Fault::CutController(A, 0)].into_iter().zip(0..) {
        for delay in 0..43 {
            let (mut world, connection) = cell(Settings::default(), seed);
            (0..20).for_each(|_| assert!(forwards(&mut world, C)));
            world.inject(fault, ms(400));
            world.write(C, 0).unwrap();
            world.run_for(us(200 + 100 * delay));
            world.inject(Fault::Shutdown(A), FOR_GOOD);
            world.run_for(ms(300));
            assert!(forwards(&mut world, C));
            assert_ne!(world.shared_connection(0), connection, "{fault:?} after {delay}");
            passes(world);
        }
    }
}

#[test]
fn a_fault_at_any_moment_of_the_move_breaks_no_promise() {
    let faults = |node| [Fault::Pause(node, Moment::Now), Fault::Kill(node, Moment::Now)];
    for (fault, delay) in
        [A, B].into_iter().flat_map(faults).flat_map(|it| [it; 25].into_iter().zip(0..))
    {
        let (mut world, _) = cell(Settings::default(), delay);
        world.set_loaded(true);
        world.inject(Fault::Shutdown(A), ms(500));
        world.run_for(us(200 * delay));
        world.inject(fault, ms(70));
        world.run_for(ms(200));
        passes(world);
    }
}

#[test]
fn a_failover_makes_a_new_one() {
    let (mut world, connection) = cell(Settings::default(), 0);
    world.inject(Fault::Pause(A, Moment::Now), ms(300));
    world.run_for(ms(200));
    assert!(forwards(&mut world, C));
    assert_ne!(world.shared_connection(0), connection);
}

#[test]
fn so_does_a_node_that_may_not_repair_sockets() {
    for node in [A, B] {
        let (mut world, connection) = cell(Settings::default(), 0);
        world.forbid_repair(node);
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(ms(30));
        assert!(forwards(&mut world, C));
        assert_ne!(world.shared_connection(0), connection);
    }
}

/// A drive must stop with the plant, and not only once its keepalives have found out.
#[test]
fn one_that_nobody_adopts_is_reset() {
    let stops: [fn(usize) -> Fault; 2] = [Fault::Shutdown, |it| Fault::Kill(it, Moment::Now)];
    for (stop, delay) in stops.into_iter().flat_map(|it| [it; 30].into_iter().zip(0..)) {
        let (mut world, _) = cell(Settings::default(), delay);
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(us(100 * delay));
        [B, C].into_iter().for_each(|node| world.inject(stop(node), FOR_GOOD));
        world.run_for(ms(700));
        assert_eq!(world.shared_connection(0), None, "after {delay}");
    }
}

#[test]
fn the_device_sees_the_loss_of_a_station_that_leaves_around_the_move() {
    for (node, delay) in [A, C].into_iter().flat_map(|it| (0..20).map(move |at| (it, at))) {
        let mut world = plant(Settings { source_addresses: true, ..Settings::default() }, delay);
        let write = world.write(node, 0).unwrap();
        world.run_for(ms(500));
        let connection = world.shared_connection(0);
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(us(200 * delay));
        world.part(write, Parting::Closes);
        world.run_for(ms(5_000));
        assert_ne!(world.shared_connection(0), connection, "through {node} after {delay}");
    }
}
