//! Nodes that lag, are far away or have just come back.

use qgate_cell::Phase;
use qgate_sim::{Fault, LinkQuality, Load, Moment, NODES, Settings, World, ms, us};
use rayon::prelude::*;

use crate::{A, B, C, FOR_GOOD, forwards, passes, plant};

fn addressed() -> Settings {
    Settings { source_addresses: true, floating_addresses: true, ..Settings::default() }
}

/// Whether a write to the floating address is answered now.
fn is_served(world: &mut World) -> bool {
    let request = world.write_floating(0);
    world.run_for(ms(40));
    request.is_some_and(|request| world.history().requests[request].answer().is_some())
}

fn term(world: &World) -> u64 {
    world.status(B, 0).unwrap().term
}

fn distant(world: &World) -> [bool; 3] {
    NODES.map(|node| world.status(node, 0).unwrap().is_distant)
}

/// Has so much sealed that a node on an empty disk must copy history.
fn fill_history(world: &mut World) {
    world.set_loaded(true);
    world.run_for(ms(3_000));
    world.set_loaded(false);
    world.run_for(ms(1_500));
}

/// A cell in which `C` relays writes, and copies history for good.
fn with_lagging_node() -> World {
    let mut world = plant(Settings::default(), 0);
    fill_history(&mut world);
    world.inject(Fault::StallHistory(C), FOR_GOOD);
    world.inject(Fault::Wipe(C), ms(100));
    world.run_for(ms(1_000));
    assert!(forwards(&mut world, C));
    assert_eq!(world.status(C, 0).unwrap().phase, Phase::Recovering);
    world
}

/// Bug 4051.
#[test]
fn a_node_that_is_catching_up_takes_writes_however_many_it_has_dropped() {
    let mut world = with_lagging_node();
    for _ in 0..25 {
        let follower = if world.leader(0) == Some(B) { A } else { B };
        world.inject(Fault::Pause(follower, Moment::Now), ms(200));
        (0..100).for_each(|_| _ = world.write(C, 0));
        world.run_for(ms(600));
    }
    let dropped: u64 = world.status(C, 0).unwrap().counters.dropped.iter().sum();
    assert!(dropped > 2_048, "only {dropped} were dropped");
    assert!(forwards(&mut world, C));
    passes(world);
}

/// Bug 4360. The leader's reply is lost, and its word of the commit comes before the record.
#[test]
fn a_node_that_has_caught_up_counts_a_drop_that_only_the_chain_shows() {
    // No seal may put the record in the history, which the node would skip over.
    let mut world = plant(Settings { seal_every: ms(60_000), ..Settings::default() }, 0);
    fill_history(&mut world);
    world.run_for(ms(130_000));
    world.inject(Fault::StallHistory(C), ms(3_000));
    world.inject(Fault::Wipe(C), ms(100));
    world.run_for(ms(1_000));
    world.inject(Fault::Pause(B, Moment::Now), ms(100));
    world.write(C, 0).unwrap();
    world.run_for(ms(1));
    world.inject(Fault::CutOneWay(A, C), ms(300));
    world.run_for(ms(1_800));
    let status = world.status(C, 0).unwrap();
    assert_eq!((status.phase, status.counters.dropped.iter().sum()), (Phase::Recovering, 0u64));
    world.run_for(ms(2_000));
    assert_eq!(world.status(C, 0).unwrap().counters.dropped.iter().sum::<u64>(), 1);
    passes(world);
}

/// Bug 4050. It would otherwise have a minute's receipts for the next leader.
#[test]
fn a_node_that_is_catching_up_forgets_the_receipts_that_are_committed() {
    let mut world = with_lagging_node();
    assert!((0..20).all(|_| forwards(&mut world, C)));
    world.run_for(ms(1_000));
    world.inject(Fault::Pause(A, Moment::Now), ms(100));
    world.run_for(ms(1_000));
    let history = passes(world);
    let lists = crate::records(&history).filter_map(|(_, record)| match record {
        qgate_chain::Record::Outcomes(list) => Some(list),
        _ => None,
    });
    let mut receipts = Vec::from_iter(lists.flat_map(|list| list.receipts().map(|it| it.0)));
    receipts.sort_unstable();
    assert!(receipts.len() > 20 && receipts.windows(2).all(|it| it[0] != it[1]), "{receipts:?}");
}

/// Bug 4051.
#[test]
fn an_address_leaves_a_holder_that_lost_its_disk_in_a_power_cut() {
    for seed in 0..4 {
        let mut world = plant(addressed(), seed);
        fill_history(&mut world);
        assert_eq!(world.floating_holder(0), Some(A));
        world.inject(Fault::StallHistory(A), FOR_GOOD);
        world.inject(Fault::Wipe(A), ms(100));
        [B, C].into_iter().for_each(|it| world.inject(Fault::PowerCut(it, Moment::Now), ms(100)));
        world.run_for(ms(3_000));
        assert!(is_served(&mut world), "seed {seed}");
        passes(world);
    }
}

/// Bug 4051.
#[test]
fn two_nodes_answer_polls_at_the_address_after_a_power_cut() {
    for lost in NODES {
        let mut world = plant(addressed(), 0);
        fill_history(&mut world);
        for node in NODES {
            let span = if node == lost { FOR_GOOD } else { ms(100) };
            world.inject(Fault::PowerCut(node, Moment::Now), span);
        }
        world.run_for(ms(6_000));
        let poll = world.poll_floating(0).expect("a node has the address");
        world.run_for(ms(100));
        assert!(world.history().requests[poll].answer().is_some(), "node {lost} is lost");
        passes(world);
    }
}

/// Bug 4014. What the peers sent during the cut is lost, or arrives when it ends.
#[test]
fn a_returning_holder_announces_nothing_by_its_old_chain() {
    for fault in [Fault::Unplug(A), Fault::StallCable(A), Fault::Kill(A, Moment::Now)] {
        for seed in 0..8 {
            let mut world = plant(addressed(), seed);
            world.set_loaded(true);
            world.inject(fault, ms(2_000));
            world.run_for(ms(1_999));
            assert_ne!(world.floating_holder(0), Some(A));
            for _ in 0..10_000 {
                world.run_for(us(20));
                assert!(!world.announces_floating(A), "{fault:?}, seed {seed}");
            }
            passes(world);
        }
    }
}

/// Bug 4052.
#[test]
fn the_other_two_carry_the_cell_while_a_node_is_far_away() {
    let delays = [5, 8, 12, 16, 22, 35, 60];
    delays.into_par_iter().flat_map_iter(|it| [(it, 1), (it, 25)]).for_each(|(delay, steps)| {
        let mut world = plant(addressed(), delay);
        // Even an address whose connections can't go along must move.
        if steps == 1 {
            world.forbid_repair(A);
        }
        for step in 1..=steps {
            world.inject(Fault::Delay(A, ms(delay) * step / steps), FOR_GOOD);
            world.run_for(ms(40));
        }
        world.run_for(ms(3_500));
        let (before, case) = (term(&world), format!("{delay} ms in {steps} steps"));
        for _ in 0..100 {
            assert!(forwards(&mut world, B) && forwards(&mut world, C), "{case}");
            assert!(is_served(&mut world) && world.floating_holder(0) != Some(A), "{case}");
            assert_eq!((distant(&world), term(&world)), ([true, false, false], before), "{case}");
        }
        world.inject(Fault::Delay(A, ms(0)), ms(0));
        // The lead stays with an address that can't go home unnoticed.
        let is_back = |it: &World| !distant(it)[A] && (steps == 1 || it.leader(0) == Some(A));
        assert!(world.run_until(ms(30_000), is_back), "{case}");
        passes(world);
    });
}

#[test]
fn a_distant_node_that_keeps_losing_its_leader_moves_no_lead() {
    let mut world = plant(Settings::default(), 0);
    world.inject(Fault::Delay(A, ms(35)), FOR_GOOD);
    world.run_for(ms(3_000));
    let before = term(&world);
    for _ in 0..5 {
        world.inject(Fault::HoldLink(world.leader(0).unwrap(), A), ms(100));
        world.run_for(ms(1_000));
    }
    assert_eq!(term(&world), before);
    passes(world);
}

#[test]
fn a_distant_node_that_is_cut_from_the_leader_gets_a_bridge() {
    let mut world = plant(Settings::default(), 0);
    world.inject(Fault::Delay(A, ms(8)), FOR_GOOD);
    world.run_for(ms(3_000));
    let leader = world.leader(0).filter(|&it| it != A).unwrap();
    for (from, to) in [(leader, A), (A, leader)] {
        world.inject(Fault::HoldLink(from, to), FOR_GOOD);
    }
    world.run_for(ms(5_000));
    assert_eq!(world.leader(0), Some(3 - A - leader));
    passes(world);
}

#[test]
fn a_distant_node_that_restarts_gets_no_lead() {
    let mut world = plant(Settings::default(), 0);
    world.inject(Fault::Kill(A, Moment::Now), ms(500));
    world.inject(Fault::Delay(A, ms(12)), FOR_GOOD);
    world.run_for(ms(400));
    let before = term(&world);
    world.run_for(ms(10_000));
    assert_eq!(term(&world), before);
    passes(world);
}

#[test]
fn nodes_that_are_all_far_apart_keep_their_work() {
    let mut world = plant(addressed(), 0);
    let before = term(&world);
    world.inject(Fault::Degrade(LinkQuality::clear(ms(8))), FOR_GOOD);
    for _ in 0..100 {
        world.run_for(ms(100));
        assert_eq!((distant(&world), term(&world)), ([false; 3], before));
    }
    assert_eq!(world.floating_holder(0), Some(A));
    passes(world);
}

#[test]
fn a_holder_whose_disk_hangs_gives_its_address_away() {
    let mut world = plant(addressed(), 0);
    world.set_loaded(true);
    world.inject(Fault::StallDisk(A), FOR_GOOD);
    world.run_for(ms(2_500));
    assert!(is_served(&mut world) && world.floating_holder(0) != Some(A));
    passes(world);
}

/// Bug 4060. It went by its own copy, in which nothing commits, and so kept each write for its disk.
#[test]
fn a_node_whose_disk_is_far_behind_knows_whether_its_writes_commit() {
    let usual = Settings::default();
    let load = Load { gap: us(600), polls: 0.0, padding: 248, ..usual.load };
    let mut world = plant(Settings { load, service_time: us(20), ..usual }, 0);
    world.inject(Fault::StallDisk(C), FOR_GOOD);
    world.set_loaded(true);
    let len = |world: &World, node| world.status(node, 0).unwrap().len;
    assert!(world.run_until(ms(20_000), |it| len(it, A) > len(it, C) + 3_000));
    assert!(world.status(C, 0).unwrap().writable);
    world.inject(Fault::StallDisk(B), FOR_GOOD);
    assert!(world.run_until(ms(1_000), |it| !it.status(C, 0).unwrap().writable));
}
