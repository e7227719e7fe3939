//! Nodes that come back with less than they had.

use qgate_cell::Phase;
use qgate_chain::{Record, Topic};
use qgate_sim::check::Promise;
use qgate_sim::{Fault, Moment, NODES, Settings, World, ms, us};

use crate::{
    A, B, C, FOR_GOOD, deliveries, forwards, on_one_cell, on_one_loopback_cell, outcomes, passes,
    plant, records, write,
};

fn phase(world: &World, node: usize) -> Phase {
    world.status(node, 0).unwrap().phase
}

/// Forwards a write whose record only A and B hold, and leaves C cut off from both.
fn forward_without_c(world: &mut World) {
    [A, B].into_iter().for_each(|node| world.inject(Fault::CutLink(node, C), FOR_GOOD));
    assert!(forwards(world, A));
}

/// B loses a record that only it and A held. With A away, B must not make up a quorum with C.
fn forgetful_node_waits_for_both_peers(loss: Fault) {
    on_one_cell(|mut world| {
        world.back_up(B);
        forward_without_c(&mut world);
        world.inject(Fault::Pause(A, Moment::Now), FOR_GOOD);
        world.inject(loss, ms(10));
        world.inject(Fault::CutLink(B, C), ms(0));
        world.run_for(ms(500));
        assert_eq!(phase(&world, B), Phase::Recovering);
        assert!(!forwards(&mut world, C));
        passes(world);
    });
}

#[test]
fn wiped_disk() {
    forgetful_node_waits_for_both_peers(Fault::Wipe(B));
}

#[test]
fn rolled_back_disk() {
    forgetful_node_waits_for_both_peers(Fault::RollBack(B));
}

#[test]
fn corrupt_disk() {
    forgetful_node_waits_for_both_peers(Fault::Corrupt(B));
}

#[test]
fn boot_memo_does_not_vouch_for_an_unfinished_recovery() {
    on_one_cell(|mut world| {
        forward_without_c(&mut world);
        world.inject(Fault::Pause(A, Moment::Now), FOR_GOOD);
        world.inject(Fault::Wipe(B), ms(10));
        world.inject(Fault::CutLink(B, C), ms(0));
        world.run_for(ms(100));
        world.inject(Fault::Kill(B, Moment::Now), ms(10));
        world.run_for(ms(500));
        assert_eq!(phase(&world, B), Phase::Recovering);
        assert!(!forwards(&mut world, C));
        passes(world);
    });
}

#[test]
fn commit_between_two_peers_answers_is_not_missed() {
    on_one_cell(|mut world| {
        // B acknowledges a write that A can't flush and C has yet to get, and then forgets it.
        world.back_up(B);
        world.inject(Fault::StallDisk(A), ms(15));
        world.inject(Fault::HoldLink(A, C), ms(10));
        let request = world.write(A, 0).unwrap();
        world.run_for(ms(3));
        world.inject(Fault::CutLink(A, B), ms(15));
        world.inject(Fault::RollBack(B), ms(0));
        // C takes on B's new epoch. Only then does it get the write, which A commits and forwards.
        world.run_for(ms(11));
        assert_eq!(deliveries(world.history(), request), 1);
        // Now C alone has the record, so whatever it told B before is out of date.
        world.inject(Fault::Isolate(C), FOR_GOOD);
        world.inject(Fault::Kill(A, Moment::Now), ms(5));
        world.run_for(ms(300));
        assert_eq!(phase(&world, B), Phase::Recovering);
        passes(world);
    });
}

#[test]
fn killed_node_rejoins_with_one_peer_thanks_to_its_boot_memo() {
    on_one_cell(|mut world| {
        world.inject(Fault::PowerCut(A, Moment::Now), FOR_GOOD);
        world.inject(Fault::Kill(B, Moment::Now), ms(50));
        world.run_for(ms(300));
        assert!(forwards(&mut world, B));
        passes(world);
    });
}

#[test]
fn power_cut_of_all_three_under_load() {
    on_one_cell(|mut world| {
        world.set_loaded(true);
        world.run_for(ms(100));
        NODES.into_iter().for_each(|node| world.inject(Fault::PowerCut(node, Moment::Now), ms(50)));
        world.run_for(ms(300));
        assert!(world.is_writable());
        passes(world);
    });
}

#[test]
fn empty_node_catches_up_from_sealed_history() {
    on_one_loopback_cell(|mut world| {
        world.set_loaded(true);
        world.run_for(ms(3_000));
        world.inject(Fault::Wipe(C), ms(10));
        assert!(world.run_until(ms(2_000), World::is_writable));
        world.inject(Fault::PowerCut(A, Moment::Now), FOR_GOOD);
        world.run_for(ms(100));
        assert!(forwards(&mut world, C));
        passes(world);
    });
}

#[test]
fn rebooted_survivor_waits_until_the_dead_node_is_declared_lost() {
    on_one_cell(|mut world| {
        forward_without_c(&mut world);
        world.inject(Fault::PowerCut(A, Moment::Now), FOR_GOOD);
        world.inject(Fault::PowerCut(B, Moment::Now), ms(10));
        world.inject(Fault::CutLink(B, C), ms(0));
        world.run_for(ms(500));
        assert!(!forwards(&mut world, C));
        world.inject(Fault::DeclareLost(A), ms(1));
        world.run_for(ms(200));
        assert!(forwards(&mut world, C));
        assert_eq!(world.status(C, 0).unwrap().lost.as_deref(), Some("a"));
        passes(world);
    });
}

#[test]
fn declaring_a_node_lost_is_refused_while_a_survivor_is_empty() {
    on_one_cell(|mut world| {
        forward_without_c(&mut world);
        world.inject(Fault::Pause(A, Moment::Now), FOR_GOOD);
        world.inject(Fault::Wipe(B), ms(10));
        world.inject(Fault::CutLink(B, C), ms(0));
        world.inject(Fault::DeclareLost(A), ms(500));
        world.run_for(ms(600));
        assert!(!forwards(&mut world, C));
        passes(world);
    });
}

#[test]
fn write_whose_record_may_be_lost_is_in_doubt() {
    on_one_cell(|mut world| {
        // C's write is forwarded, but C hears nothing of it.
        [A, B].into_iter().for_each(|node| world.inject(Fault::CutOneWay(node, C), ms(200)));
        let request = write(&mut world, C);
        assert_eq!(deliveries(world.history(), request), 1);
        [A, B].into_iter().for_each(|node| world.inject(Fault::Wipe(node), ms(10)));
        world.run_for(ms(1_000));
        world.accept_loss();
        assert_eq!(outcomes(&world.finish(), request), ["in_doubt"]);
    });
}

#[test]
fn disks_that_come_back_put_no_write_in_doubt() {
    on_one_cell(|mut world| {
        [B, C].into_iter().for_each(|node| world.inject(Fault::CutLink(A, node), ms(100)));
        let request = write(&mut world, A);
        [B, C].into_iter().for_each(|node| world.back_up(node));
        [B, C].into_iter().for_each(|node| world.inject(Fault::Wipe(node), ms(10)));
        world.run_for(ms(1_000));
        assert_eq!(world.status(A, 0).unwrap().incomplete_disks, ["b", "c"]);
        [B, C].into_iter().for_each(|node| world.inject(Fault::RollBack(node), ms(10)));
        assert_eq!(outcomes(&world.finish(), request), ["dropped"]);
    });
}

fn is_loss_note(record: Record<'_>) -> bool {
    matches!(record, Record::Note { topic: Topic::LossAccepted, .. })
}

#[test]
fn replaced_machine_that_joins_afresh_halts_no_recovering_node() {
    qgate_sim::scan_seed(907_054_197, false).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn two_empty_disks_wait_for_an_operator() {
    on_one_cell(|mut world| {
        assert!(forwards(&mut world, A));
        world.inject(Fault::Kill(A, Moment::Now), ms(300));
        world.run_for(ms(100));
        assert!(forwards(&mut world, B));
        [B, C].into_iter().for_each(|node| world.inject(Fault::Wipe(node), ms(10)));
        world.run_for(ms(3_000));
        assert!(NODES.into_iter().all(|node| !forwards(&mut world, node)));
        assert_eq!(world.status(A, 0).unwrap().incomplete_disks, ["b", "c"]);

        world.accept_loss();
        let history = world.finish();
        Promise::Progress.check(&history).unwrap();
        assert!(Promise::OneChain.check(&history).is_err(), "the second write is gone");
        assert!(records(&history).any(|(_, record)| is_loss_note(record)));
    });
}

#[test]
fn consent_to_the_loss_of_two_disks_does_not_cover_the_third() {
    on_one_cell(|mut world| {
        world.set_loaded(true);
        world.run_for(ms(3_000));
        world.set_loaded(false);
        world.run_for(ms(100));
        world.back_up(A);
        world.inject(Fault::Wipe(A), ms(500));
        [B, C].into_iter().for_each(|node| world.restore_from_archive(node, ms(10)));
        world.run_for(ms(200));
        assert_eq!(world.status(B, 0).unwrap().incomplete_disks, ["b", "c"]);
        world.accept_loss();
        world.run_for(ms(1_000));
        assert_eq!(world.status(B, 0).unwrap().incomplete_disks, ["a", "b", "c"]);

        world.inject(Fault::RollBack(A), ms(10));
        assert!(world.run_until(ms(1_000), |world| world.is_writable()));
        Promise::OneChain.check(&world.finish()).unwrap();
    });
}

#[test]
fn chain_shows_a_loss_though_the_node_that_accepted_it_died_first() {
    on_one_cell(|mut world| {
        world.inject(Fault::Kill(A, Moment::Now), ms(300));
        world.run_for(ms(100));
        assert!(forwards(&mut world, B));
        [B, C].into_iter().for_each(|node| world.inject(Fault::Wipe(node), ms(10)));
        world.run_for(ms(1_000));
        world.accept_loss();
        while !(world.is_active(B) && world.is_active(C)) {
            world.run_for(us(10));
        }
        NODES.into_iter().for_each(|node| world.inject(Fault::PowerCut(node, Moment::Now), ms(10)));
        let history = world.finish();
        Promise::Progress.check(&history).unwrap();
        assert!(records(&history).any(|(_, record)| is_loss_note(record)));
    });
}

#[test]
fn running_node_cannot_be_declared_lost() {
    on_one_cell(|mut world| {
        world.inject(Fault::DeclareLost(A), ms(100));
        world.run_for(ms(200));
        assert!(NODES.into_iter().all(|node| world.is_active(node)));
        assert_eq!(world.leader(0), Some(A));
    });
}

#[test]
fn replaced_leader_wakes_beside_its_successor() {
    on_one_cell(|mut world| {
        write(&mut world, A);
        world.set_loaded(true);
        world.inject(Fault::Replace(A, None), ms(200));
        world.run_for(ms(190));
        assert!(world.is_active(A));
        world.run_for(ms(300));
        passes(world);
    });
}

#[test]
fn rebooted_node_does_not_pair_up_with_a_replaced_machine() {
    on_one_cell(|mut world| {
        // B comes back just as the old C wakes, and hears it rather than the new C.
        world.inject(Fault::Replace(C, Some(B)), ms(100));
        world.run_for(ms(90));
        world.inject(Fault::PowerCut(B, Moment::Now), ms(15));
        world.run_for(ms(60));
        world.inject(Fault::CutLink(A, B), ms(140));
        world.set_loaded(true);
        world.run_for(ms(300));
        passes(world);
    });
}

#[test]
fn machine_that_is_replaced_in_the_middle_of_its_recovery_makes_no_second_quorum() {
    for (seed, delay_us) in (0..).zip((500..2_500).step_by(5)) {
        // B recovers too, and hears only the old A once that wakes. C hears only the new one.
        let mut world = plant(Settings::default(), seed);
        [A, B].into_iter().for_each(|node| world.inject(Fault::PowerCut(node, Moment::Now), ms(1)));
        world.run_for(ms(1) + us(delay_us));
        world.inject(Fault::Replace(A, Some(B)), us(1_000 + seed % 8 * 300));
        world.run_for(ms(10));
        world.inject(Fault::CutLink(B, C), ms(100));
        world.set_loaded(true);
        world.run_for(ms(100));
        passes(world);
    }
}

#[test]
fn node_does_not_recover_from_a_replaced_machine_that_waits_for_its_last_flush() {
    for (seed, delay_us) in (0..).zip((0..6_000).step_by(50)) {
        // Without C's answer, B stays open to whichever A it hears: the old, the new, the old.
        let mut world = plant(Settings::default(), seed);
        world.inject(Fault::CutOneWay(C, B), ms(60));
        [A, B].into_iter().for_each(|node| world.inject(Fault::PowerCut(node, Moment::Now), ms(1)));
        world.run_for(ms(1) + us(delay_us));
        world.inject(Fault::StallDisk(A), ms(120));
        world.inject(Fault::Replace(A, Some(B)), ms(30));
        world.run_for(ms(110));
        world.inject(Fault::CutLink(B, C), ms(150));
        world.set_loaded(true);
        world.run_for(ms(150));
        passes(world);
    }
}

#[test]
fn node_that_missed_both_peers_recoveries_rejoins() {
    on_one_cell(|mut world| {
        // A and B reboot together, and recover with the old C while the new one is down.
        world.inject(Fault::Replace(C, None), ms(100));
        world.run_for(ms(90));
        world.inject(Fault::Kill(C, Moment::Now), ms(300));
        [A, B]
            .into_iter()
            .for_each(|node| world.inject(Fault::PowerCut(node, Moment::Now), ms(15)));
        world.run_for(ms(400));
        passes(world);
    });
}

#[test]
fn two_copies_of_an_earlier_terms_record_do_not_commit_it() {
    let elect = |world: &mut World, node| {
        while world.leader(0) != Some(node) {
            world.run_until_change(ms(500)).expect("the election goes on");
        }
    };
    on_one_cell(|mut world| {
        // Only A gets the write, and only B the record that opens its own term in the same place.
        [B, C].into_iter().for_each(|node| world.inject(Fault::CutLink(A, node), FOR_GOOD));
        world.write(A, 0);
        elect(&mut world, B);
        world.inject(Fault::CutLink(B, C), FOR_GOOD);
        // A leads again and gives C the write, but its own new term never reaches its disk.
        world.inject(Fault::CutLink(A, C), ms(0));
        elect(&mut world, A);
        world.inject(Fault::StallDisk(A), ms(20));
        world.run_for(ms(10));
        world.inject(Fault::Kill(A, Moment::Now), ms(20));
        // So A can elect B, which replaces the write.
        world.inject(Fault::Isolate(C), FOR_GOOD);
        world.inject(Fault::CutLink(A, B), ms(0));
        world.run_for(ms(200));
        passes(world);
    });
}

#[test]
fn replaced_leader_does_not_serve_a_poll_after_the_write_that_followed_it() {
    on_one_cell(|mut world| {
        // B reboots meanwhile, so the old A won't know it, and will send it into recovery.
        world.inject(Fault::Replace(A, Some(B)), ms(3_000));
        world.inject(Fault::PowerCut(B, Moment::Now), ms(10));
        world.run_for(ms(2_990));
        // The true leader carries out both, but B hears of neither before the old A wakes.
        world.inject(Fault::CutOneWay(world.leader(0).unwrap(), B), ms(10));
        world.poll(B, 0);
        world.write(B, 0);
        world.run_for(ms(300));
        passes(world);
    });
}

#[test]
fn history_without_a_log_beside_two_empty_disks_waits_for_an_operator() {
    on_one_loopback_cell(|mut world| {
        world.set_loaded(true);
        world.run_for(ms(3_000));
        world.set_loaded(false);
        world.restore_from_archive(A, ms(10));
        [B, C].into_iter().for_each(|node| world.inject(Fault::Wipe(node), ms(10)));
        world.run_for(ms(1_000));
        assert!(NODES.into_iter().all(|node| !forwards(&mut world, node)));
        assert_eq!(world.status(B, 0).unwrap().incomplete_disks, ["a", "b", "c"]);
    });
}
