//! A node comes back with a chain that its cell gave up when an operator accepted a loss.

use qgate_cell::Phase;
use qgate_sim::{Fault, Moment, NODES, World, ms, us};

use crate::{A, B, C, FOR_GOOD, deliveries, forwards, on_one_cell, outcomes, write};

fn phases(world: &World) -> [Phase; 3] {
    NODES.map(|node| world.status(node, 0).unwrap().phase)
}

/// A and B commit in several terms without C. Then A dies, B loses its disk, and the operator has B
/// and C go on from what C holds.
fn abandon_a(world: &mut World) {
    world.inject(Fault::Kill(C, Moment::Now), ms(2_000));
    for _ in 0..4 {
        world.inject(Fault::Kill(world.leader(0).unwrap(), Moment::Now), ms(10));
        world.run_for(ms(300));
        assert!(forwards(world, A));
    }
    world.inject(Fault::PowerCut(A, Moment::Now), FOR_GOOD);
    world.inject(Fault::Wipe(B), ms(10));
    world.run_for(ms(1_000));
    world.declare_lost_with_loss(A);
    world.run_for(ms(300));
    assert!(forwards(world, B));
}

#[test]
fn node_that_returns_with_an_abandoned_chain_halts_alone() {
    on_one_cell(|mut world| {
        abandon_a(&mut world);
        world.heal();
        world.run_for(ms(1_000));
        assert_eq!(phases(&world), [Phase::Halted, Phase::Active, Phase::Active]);
        assert!(forwards(&mut world, B));
    });
}

#[test]
fn abandoned_chain_is_not_the_best_log_when_all_three_recover_together() {
    on_one_cell(|mut world| {
        abandon_a(&mut world);
        [B, C].into_iter().for_each(|node| world.inject(Fault::PowerCut(node, Moment::Now), ms(1)));
        world.heal();
        world.run_for(ms(1_000));
        assert_eq!(phases(&world), [Phase::Halted, Phase::Active, Phase::Active]);
        assert!(forwards(&mut world, B));
    });
}

#[test]
fn node_that_was_cut_off_during_a_loss_doubts_what_it_had_proposed() {
    on_one_cell(|mut world| {
        // C's write is forwarded by A, with a record that only A and C ever hold.
        world.inject(Fault::Kill(B, Moment::Now), ms(300));
        world.run_for(ms(100));
        let request = world.write(C, 0).unwrap();
        while deliveries(world.history(), request) == 0 {
            world.run_for(us(10));
        }
        world.inject(Fault::Isolate(C), FOR_GOOD);
        world.run_for(ms(60));
        world.inject(Fault::Wipe(A), ms(10));
        world.run_for(ms(1_000));
        world.declare_lost_with_loss(C);
        world.run_for(ms(300));
        write(&mut world, B);
        assert_eq!(outcomes(&world.finish(), request), ["in_doubt"]);
    });
}

#[test]
fn abandoned_chain_is_known_by_its_hashes_though_its_term_is_higher() {
    on_one_cell(|mut world| {
        // An earlier loss, which C forgets, gives A's chain a term that the clocks won't reach again.
        world.back_up(C);
        [A, B].into_iter().for_each(|node| world.inject(Fault::Wipe(node), ms(10)));
        world.run_for(ms(500));
        world.accept_loss();
        world.run_for(ms(300));
        assert!(forwards(&mut world, A));
        world.inject(Fault::PowerCut(A, Moment::Now), FOR_GOOD);
        world.inject(Fault::Wipe(B), ms(10));
        world.inject(Fault::RollBack(C), ms(10));
        world.run_for(ms(500));
        [B, C].into_iter().for_each(|node| world.inject(Fault::StepWall(node, -86_400), ms(0)));
        world.declare_lost_with_loss(A);
        world.run_for(ms(300));
        assert!(forwards(&mut world, B));

        world.heal();
        world.run_for(ms(1_000));
        assert_eq!(phases(&world), [Phase::Halted, Phase::Active, Phase::Active]);
        assert!(forwards(&mut world, B));
    });
}

#[test]
fn loss_long_ago_does_not_make_a_wiped_node_doubt_its_boot_memo() {
    on_one_cell(|mut world| {
        [B, C].into_iter().for_each(|node| world.inject(Fault::Wipe(node), ms(10)));
        world.run_for(ms(500));
        world.accept_loss();
        assert!(world.run_until(ms(10_000), |it| it.is_writable() && it.leader(0) == Some(A)));
        world.run_for(ms(100));
        // A's write reaches both peers, but A never hears so, and never sends it.
        [B, C].into_iter().for_each(|node| world.inject(Fault::CutOneWay(node, A), ms(10)));
        let request = world.write(A, 0).unwrap();
        world.run_for(ms(5));
        world.inject(Fault::Kill(A, Moment::Now), ms(300));
        world.run_for(ms(200));
        world.wipe_without_reboot(A);
        assert_eq!(outcomes(&world.finish(), request).last(), Some(&"dropped"));
    });
}
