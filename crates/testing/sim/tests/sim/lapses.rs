//! What a node must still know of a lost write after it has missed something itself.

use qgate_cell::Reply;
use qgate_chain::DropReason;
use qgate_sim::{Fault, Moment, Settings, ms, us};

use crate::resends::{RECEIPT_WITHIN, write_in_flight};
use crate::{
    A, B, C, FOR_GOOD, counting, deliveries, forwards, on_one_cell, outcomes, passes, plant,
};

#[test]
fn node_that_lost_its_leader_before_a_peer_ended_refuses_no_resend() {
    on_one_cell(|mut world| {
        world.inject(Fault::CutLink(A, C), FOR_GOOD);
        world.inject(Fault::CutOneWay(C, B), FOR_GOOD);
        world.run_for(ms(200));
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(5));
        let again = world.resend_through(C, first).unwrap();
        world.run_for(ms(100));
        let history = passes(world);
        assert_eq!(deliveries(&history, first), 1);
        assert!(matches!(history.requests[again].replies[..], [(_, Reply::Silence)]));
    });
}

#[test]
fn node_that_has_copied_history_still_knows_a_write_in_doubt() {
    (0..2).map(|seed| plant(Settings::default(), seed)).for_each(|mut world| {
        world.poll(A, 0);
        world.run_for(ms(20));
        world.inject(Fault::PowerCut(A, Moment::AfterWrite), ms(100));
        let first = world.write(A, 0).unwrap();
        world.set_loaded(true);
        world.run_for(ms(3_000));
        world.set_loaded(false);
        // A comes back on an empty disk, is told of the write, copies history, and leads again.
        world.inject(Fault::Wipe(A), ms(10));
        world.run_for(ms(5_000));
        assert!(world.run_until(ms(4_000), |world| world.leader(0) == Some(A)));
        world.resend_through(A, first);
        world.run_for(ms(1_000));
        let history = passes(world);
        assert!(history.processes.last().unwrap().has_installed);
        assert_eq!((outcomes(&history, first), deliveries(&history, first)), (vec!["in_doubt"], 1));
    });
}

#[test]
fn new_command_that_the_leader_dropped_beside_a_race_gets_no_answer_when_it_is_repeated() {
    let mut world = plant(Settings::default(), 0);
    world.poll(B, 0);
    world.run_for(ms(20));
    world.inject(Fault::Pause(A, Moment::Now), ms(10));
    let firsts = [(); 2].map(|()| world.write(B, 0).unwrap());
    world.run_for(ms(2));
    world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
    world.run_for(ms(1));
    // The first resend races its original. The second frame follows a poll, so it may be a new command.
    world.resend_through(C, firsts[0]);
    world.follow(firsts[0], &[3, 0, 20, 0, 20]);
    world.resend(firsts[1]);
    world.run_for(ms(200));
    assert!(forwards(&mut world, A));
    let again = world.resend(firsts[1]).unwrap();
    world.run_for(ms(100));
    let history = passes(world);
    assert_eq!(history.requests[again].replies[0].1, Reply::Silence);
    assert_eq!((outcomes(&history, again), deliveries(&history, again)), (vec!["dropped"], 1));
}

#[test]
fn node_that_has_just_woken_refuses_no_resend() {
    on_one_cell(|mut world| {
        world.inject(Fault::Pause(A, Moment::Now), ms(2_400));
        world.inject(Fault::CutOneWay(B, A), ms(2_500));
        world.inject(Fault::CutOneWay(C, A), ms(2_500));
        world.run_for(ms(2_000));
        let first = write_in_flight(&mut world);
        world.inject(Fault::PowerCut(B, Moment::Now), FOR_GOOD);
        let again = world.resend_through(A, first).unwrap();
        world.run_for(ms(600));
        let history = passes(world);
        assert!(matches!(history.requests[again].replies[..], [(_, Reply::Silence)]));
    });
}

#[test]
fn third_try_does_not_run_before_the_loss_of_the_second_ones_node_is_noticed() {
    on_one_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), ms(50));
        world.run_for(ms(500));
        // The chain gives this try the answer, which its node never passes on.
        world.resend_through(C, first);
        world.run_for(us(300));
        world.inject(Fault::PowerCut(C, Moment::Now), FOR_GOOD);
        world.run_for(ms(5));
        world.resend_through(A, first);
        world.run_for(ms(600));
        assert_eq!(deliveries(&passes(world), first), 1);
    });
}

#[test]
fn third_try_does_not_run_on_the_node_that_was_lost_with_the_second_ones_answer() {
    for wait in (3..30).map(|step| us(100 * step)) {
        let mut world = plant(Settings::default(), 0);
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), ms(50));
        world.run_for(ms(500));
        world.run_until(ms(10_000), |world| world.leader(0) == Some(A));
        let second = world.resend_through(A, first).unwrap();
        world.run_for(wait);
        if world.history().requests[second].heard {
            break;
        }
        world.inject(Fault::PowerCut(A, Moment::Now), ms(50));
        world.run_for(ms(5_000));
        assert_eq!(world.leader(0), Some(A));
        world.resend_through(A, first);
        world.run_for(ms(600));
        assert_eq!(deliveries(&passes(world), first), 1);
    }
}

#[test]
fn resend_does_not_run_through_a_node_that_returns_just_as_the_original_s_is_lost() {
    for wait in 4..18 {
        let mut world = plant(Settings::default(), 0);
        world.inject(Fault::Isolate(C), ms(200));
        world.run_for(ms(176));
        let first = write_in_flight(&mut world);
        world.inject(Fault::Pause(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(wait));
        world.resend_through(C, first);
        world.run_for(ms(600));
        assert_eq!(deliveries(&passes(world), first), 1);
    }
}

#[test]
fn repeat_behind_a_new_command_that_could_not_be_screened_gets_no_answer_on_any_try() {
    on_one_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), ms(50));
        world.run_for(ms(500));
        world.inject(Fault::Isolate(B), ms(200));
        world.run_for(ms(50));
        let new = world.follow(first, &[6, 0, 1, 0, 1]).unwrap();
        let tries = [first, new, first].map(|request| {
            world.run_for(ms(400));
            world.resend(request).unwrap()
        });
        world.run_for(ms(400));
        assert_eq!(passes(world).requests[tries[2]].replies[0].1, Reply::Silence);
    });
}

#[test]
fn resend_runs_once_though_the_only_witness_of_the_loss_is_cut_off() {
    let mut world = plant(Settings::default(), 0);
    let first = write_in_flight(&mut world);
    [A, B].into_iter().for_each(|node| world.inject(Fault::Kill(node, Moment::Now), ms(50)));
    world.inject(Fault::Isolate(C), ms(5_000));
    world.run_for(ms(3_000));
    world.resend_through(A, first);
    world.run_for(ms(100));
    assert_eq!(deliveries(&passes(world), first), 1, "it ran twice");
}

/// `C` sees these peers end and is then cut off, and they go on without it. Demands that it
/// refuses no resend of a write that they have carried out.
fn refuses_no_resend_after_missing_the_restart_of(ended: &[usize]) {
    let mut world = plant(Settings::default(), 0);
    ended.iter().for_each(|&node| world.inject(Fault::Kill(node, Moment::Now), ms(200)));
    world.run_for(ms(100));
    world.inject(Fault::Isolate(C), FOR_GOOD);
    world.run_for(ms(3_000));
    let first = write_in_flight(&mut world);
    world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
    world.run_for(ms(100));
    let again = world.resend_through(C, first).unwrap();
    world.run_for(ms(200));
    assert_eq!(world.history().requests[again].replies[0].1, Reply::Silence, "it was refused");
}

#[test]
fn node_that_was_cut_off_after_a_peer_ended_refuses_no_resend() {
    refuses_no_resend_after_missing_the_restart_of(&[B]);
}

#[test]
fn node_that_was_cut_off_after_both_peers_ended_refuses_no_resend() {
    refuses_no_resend_after_missing_the_restart_of(&[A, B]);
}

#[test]
fn resend_runs_once_though_all_nodes_crash_and_its_own_stays_down() {
    let mut world = plant(Settings::default(), 0);
    let first = write_in_flight(&mut world);
    for (node, down) in [(A, ms(50)), (B, FOR_GOOD), (C, ms(50))] {
        world.inject(Fault::Kill(node, Moment::Now), down);
    }
    world.run_for(ms(3_000));
    world.resend_through(A, first);
    world.run_for(ms(100));
    assert_eq!(deliveries(world.history(), first), 1, "it ran twice");
}

/// This bounds what a crash costs a station that repeats itself.
#[test]
fn repeat_of_an_answered_write_runs_after_any_crash_that_follows_its_receipt() {
    for crashed in [&[B][..], &[A, B], &[A, B, C]] {
        let mut world = plant(Settings::default(), 0);
        let first = write_in_flight(&mut world);
        assert!(world.run_until(ms(1_000), |world| world.history().requests[first].heard));
        world.run_for(RECEIPT_WITHIN);
        crashed.iter().for_each(|&node| world.inject(Fault::PowerCut(node, Moment::Now), ms(50)));
        world.run_for(ms(3_000));
        world.resend_through(B, first);
        world.run_for(ms(600));
        assert_eq!(deliveries(&passes(world), first), 2, "{crashed:?}");
    }
}

#[test]
fn repeat_behind_new_requests_gets_no_old_answer_though_a_resend_follows_it() {
    on_one_cell(|mut world| {
        world.poll(B, 0);
        world.run_for(ms(20));
        world.inject(Fault::StallController(0), ms(15));
        let [one, other] = [(); 2].map(|()| world.write(B, 0).unwrap());
        world.run_for(ms(5));
        world.inject(Fault::Kill(B, Moment::Now), ms(100));
        world.run_for(ms(90));
        // The connection opens with a resend that its node can't judge, and so expects again.
        world.inject(Fault::Isolate(B), ms(200));
        world.run_for(ms(50));
        world.resend_through(B, one).unwrap();
        world.run_for(ms(1_000));
        for register in [1, 2] {
            world.follow(one, &[6, 0, register, 0, 0]).unwrap();
            world.run_for(ms(60));
        }
        let [_, resent] = [other, one].map(|it| world.resend(it).unwrap());
        world.run_for(ms(100));
        world.follow(one, &[6, 0, 3, 0, 0]).unwrap();
        world.run_for(ms(60));
        let again = world.resend(other).unwrap();
        world.run_for(ms(100));
        let history = world.history();
        assert_eq!([resent, again].map(|it| history.requests[it].heard), [false; 2]);
        assert_eq!(deliveries(&passes(world), other), 1);
    });
}

#[test]
fn retry_of_a_write_that_its_node_has_refused_is_no_duplicate() {
    let mut world = counting(plant(Settings::default(), 0));
    world.poll(C, 0);
    world.run_for(ms(20));
    for node in [B, C] {
        world.inject(Fault::StallDisk(node), ms(3_000));
    }
    let first = world.write(C, 0).unwrap();
    world.run_for(ms(5));
    // The leader's word that it has dropped the write comes after the deadline.
    world.inject(Fault::StallCable(A), ms(70));
    world.run_for(ms(150));
    let replies = &world.history().requests[first].replies;
    assert!(matches!(replies[..], [(_, Reply::Silence)]), "{replies:?}");
    world.resend_through(C, first).unwrap();
    world.run_for(ms(4_000));
    let duplicates =
        world.finish().processes[C].counters[0].dropped[DropReason::Duplicate as usize];
    assert_eq!(duplicates, 0, "it was taken for a duplicate");
}

#[test]
fn retry_of_a_refused_write_runs_though_the_frame_before_it_was_in_a_race() {
    let mut world = plant(Settings { window: 1, ..crate::telling() }, 0);
    world.poll(B, 0);
    world.run_for(ms(20));
    world.inject(Fault::StallController(0), ms(44));
    let [raced, refused] = [(); 2].map(|()| world.write(B, 0).unwrap());
    world.resend_through(C, raced).unwrap();
    world.run_for(ms(46));
    let replies = &world.history().requests[refused].replies;
    assert!(matches!(replies[..], [(_, Reply::Dropped(_))]), "{replies:?}");
    world.resend(refused).unwrap();
    world.run_for(ms(100));
    assert_eq!(deliveries(&passes(world), refused), 1, "it was taken for a duplicate");
}

#[test]
fn resend_that_timed_out_is_not_taken_for_heard_though_its_node_dies_before_the_commit() {
    on_one_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), ms(3_000));
        world.run_for(ms(60));
        world.inject(Fault::StallDisk(C), FOR_GOOD);
        let timed_out = world.resend_through(C, first).unwrap();
        world.run_for(ms(2_000));
        assert!(matches!(world.history().requests[timed_out].replies[..], [(_, Reply::Silence)]));
        world.inject(Fault::Kill(C, Moment::Now), FOR_GOOD);
        world.run_for(ms(2_000));
        world.resend_through(A, first).unwrap();
        world.run_for(ms(1_000));
        assert_eq!(deliveries(world.history(), first), 1);
        passes(world);
    });
}
