//! What the chain says of a write that its station sends again.

use std::num::NonZeroU64;

use qgate_sim::{Fault, History, Moment, Settings, World, ms};

use crate::{
    A, B, C, FOR_GOOD, deliveries, forwards, logged, on_one_cell, outcomes, passes, plant, write,
};

/// A write that was carried out, whose answer the station didn't get.
fn unheard_write(world: &mut World) -> usize {
    assert!(forwards(world, B));
    let first = world.write(B, 0).unwrap();
    world.abandon(first);
    world.run_for(ms(60));
    first
}

/// A write whose node falls silent so soon that the others can't know whether the answer got out.
fn write_doubted_while_a_is_away(world: &mut World) -> usize {
    world.inject(Fault::Kill(A, Moment::Now), ms(600));
    world.run_for(ms(100));
    assert!(forwards(world, C));
    let first = world.write(C, 0).unwrap();
    world.run_for(ms(30));
    world.inject(Fault::Pause(C, Moment::Now), ms(100));
    first
}

/// Three seconds of writes to another controller, which are more than a node remembers.
fn flood(world: &mut World, node: usize) {
    for _ in 0..3_000 {
        world.write(node, 1);
        world.run_for(ms(1));
    }
}

fn await_the_lead_at_a(world: &mut World) {
    assert!(world.run_until(ms(9_000), |world| world.leader(0) == Some(A)));
    world.run_for(ms(300));
}

/// Sends a write again, and demands that the chain links it to the first attempt.
#[track_caller]
fn resend_is_linked(mut world: World, first: usize) {
    let again = world.resend(first).unwrap();
    world.run_for(ms(60));
    assert_is_linked(&passes(world), again, first);
}

#[track_caller]
fn assert_is_linked(history: &History, resend: usize, first: usize) {
    let first_index = NonZeroU64::new(logged(history, first).unwrap().0);
    assert_eq!(logged(history, resend).unwrap().1.version.retry_of(), first_index);
}

fn is_confirmed(world: &World, request: usize) -> bool {
    world.history().requests[request].answer().is_some_and(|answer| answer[0] < 0x80)
}

#[test]
fn resend_of_a_confirmed_write_is_answered_from_the_chain() {
    on_one_cell(|mut world| {
        let first = unheard_write(&mut world);
        let confirmed = is_confirmed(&world, first);
        world.inject(Fault::PowerCut(B, Moment::Now), FOR_GOOD);
        let again = world.resend(first).unwrap();
        world.run_for(ms(60));
        let history = passes(world);
        assert!(history.requests[again].heard);
        assert_eq!(deliveries(&history, first), if confirmed { 1 } else { 2 });
    });
}

/// Resends a write, and demands that it's either answered from the chain or linked to the first.
fn resend_is_recognised(mut world: World, first: usize) {
    let again = world.resend(first).unwrap();
    world.run_for(ms(60));
    let history = passes(world);
    assert!(history.requests[again].heard);
    assert!(logged(&history, again).is_none_or(|(_, write)| write.version.retry_of().is_some()));
}

#[test]
fn resend_is_recognised_after_every_node_has_restarted() {
    on_one_cell(|mut world| {
        let first = unheard_write(&mut world);
        for node in [A, B, C] {
            world.inject(Fault::Kill(node, Moment::Now), ms(50));
        }
        world.run_for(ms(1_500));
        resend_is_recognised(world, first);
    });
}

#[test]
fn resend_that_lay_in_a_cut_off_node_is_linked_though_a_later_one_overtook_it() {
    for seed in 0..8 {
        let mut world = plant(Settings { wall_error: ms(10), ..Settings::default() }, seed);
        let first = unheard_write(&mut world);
        world.inject(Fault::Isolate(C), ms(300));
        world.run_for(ms(30));
        let stranded = world.resend_through(C, first).unwrap();
        world.run_for(ms(100));
        world.resend_through(A, first);
        world.run_for(ms(600));
        let history = passes(world);
        assert_eq!(outcomes(&history, stranded), ["dropped"]);
        assert_is_linked(&history, stranded, first);
    }
}

#[test]
fn dropped_resend_is_linked_though_no_node_knew_that_the_answer_was_lost() {
    on_one_cell(|mut world| {
        assert!(forwards(&mut world, B));
        let first = write(&mut world, B);
        world.inject(Fault::Isolate(C), ms(300));
        world.run_for(ms(30));
        let again = world.resend_through(C, first).unwrap();
        world.run_for(ms(600));
        let history = passes(world);
        assert_is_linked(&history, again, first);
    });
}

#[test]
fn resend_that_catches_up_with_its_write_is_linked_to_it() {
    on_one_cell(|mut world| {
        assert!(forwards(&mut world, B));
        let first = world.write(B, 0).unwrap();
        resend_is_linked(world, first);
    });
}

#[test]
fn resend_is_recognised_after_its_node_stopped_hearing_the_leader() {
    on_one_cell(|mut world| {
        assert!(forwards(&mut world, B));
        world.inject(Fault::CutOneWay(A, B), ms(100));
        let first = world.write(B, 0).unwrap();
        world.run_for(ms(300));
        resend_is_recognised(world, first);
    });
}

#[test]
fn resend_after_an_overlapping_write_is_a_new_attempt() {
    on_one_cell(|mut world| {
        let first = unheard_write(&mut world);
        assert!(forwards(&mut world, C));
        let again = world.resend(first).unwrap();
        world.run_for(ms(60));
        let history = passes(world);
        assert_eq!(deliveries(&history, first), 2);
        assert_is_linked(&history, again, first);
    });
}

#[test]
fn repeat_of_an_answered_write_is_a_new_command() {
    on_one_cell(|mut world| {
        write(&mut world, B);
        let first = write(&mut world, B);
        let again = world.resend(first).unwrap();
        world.run_for(ms(60));
        let history = passes(world);
        assert_eq!(deliveries(&history, first), 2);
        assert_eq!(logged(&history, again).unwrap().1.version.retry_of(), None);
    });
}

#[test]
fn poll_waits_for_a_resend_that_a_cut_off_leader_cannot_commit() {
    on_one_cell(|mut world| {
        assert!(forwards(&mut world, A));
        let first = world.write(A, 0).unwrap();
        world.abandon(first);
        world.run_for(ms(60));
        // A would answer the resend from its log. B has a later write, so it forwards the resend.
        [B, C].into_iter().for_each(|node| world.inject(Fault::CutLink(A, node), ms(30)));
        world.write(B, 0);
        world.run_for(ms(10));
        world.resend(first);
        world.poll(A, 0);
        world.run_for(ms(100));
        assert_eq!(deliveries(&passes(world), first), 2);
    });
}

#[test]
fn restarted_node_sees_an_overlapping_write_whose_wall_clock_was_wrong() {
    for seed in 0..8 {
        let mut world = plant(Settings { seal_every: FOR_GOOD, ..Settings::default() }, seed);
        let first = unheard_write(&mut world);
        world.inject(Fault::StepWall(C, -86_400), ms(0));
        assert!(forwards(&mut world, C));
        [A, B, C].into_iter().for_each(|node| world.inject(Fault::Kill(node, Moment::Now), ms(5)));
        world.run_for(ms(1_500));
        world.resend(first);
        world.run_for(ms(60));
        assert_eq!(deliveries(&passes(world), first), 2);
    }
}

#[test]
fn resend_behind_other_requests_is_linked_to_a_write_under_way() {
    on_one_cell(|mut world| {
        assert!(forwards(&mut world, B));
        world.inject(Fault::StallController(0), ms(30));
        let first = world.write(B, 0).unwrap();
        world.abandon(first);
        world.poll(B, 0);
        let again = world.resend(first).unwrap();
        world.run_for(ms(200));
        let history = passes(world);
        assert!(history.requests[again].ids_advance);
        assert_is_linked(&history, again, first);
    });
}

#[test]
fn resend_of_a_sealed_write_is_linked_by_a_leader_that_has_restarted_or_been_replaced() {
    for fault in [Fault::Kill(A, Moment::Now), Fault::Wipe(A)] {
        for seed in 0..8 {
            let mut world = plant(Settings { wall_error: ms(10), ..Settings::default() }, seed);
            world.inject(Fault::MuteController(0), ms(100));
            let first = write(&mut world, B);
            world.run_for(ms(2_000));
            world.inject(fault, ms(50));
            world.run_for(ms(100));
            assert!(world.run_until(ms(3_000), |world| world.leader(0) == Some(A)));
            resend_is_linked(world, first);
        }
    }
}

#[test]
fn node_that_gets_the_lead_back_learns_which_answers_were_missed_while_it_was_away() {
    on_one_cell(|mut world| {
        world.inject(Fault::Kill(A, Moment::Now), ms(300));
        world.run_for(ms(100));
        let first = unheard_write(&mut world);
        assert!(world.run_until(ms(3_000), |world| world.leader(0) == Some(A)));
        resend_is_recognised(world, first);
    });
}

#[test]
fn node_that_gets_the_lead_back_links_a_resend_of_a_write_that_it_no_longer_remembers() {
    on_one_cell(|mut world| {
        let answered = write(&mut world, B);
        world.run_for(ms(200));
        world.inject(Fault::Kill(A, Moment::Now), ms(4_000));
        world.run_for(ms(100));
        let first = unheard_write(&mut world);
        flood(&mut world, C);
        await_the_lead_at_a(&mut world);
        let [again, repeat] = [first, answered].map(|write| world.resend(write).unwrap());
        world.run_for(ms(60));
        let history = passes(world);
        assert_is_linked(&history, again, first);
        assert_eq!(logged(&history, repeat).unwrap().1.version.retry_of(), None);
    });
}

#[test]
fn node_that_gets_the_lead_back_keeps_a_doubt_for_longer_than_the_write() {
    on_one_cell(|mut world| {
        let first = write_doubted_while_a_is_away(&mut world);
        assert!(world.run_until(ms(3_000), |world| world.leader(0) == Some(A)));
        flood(&mut world, B);
        resend_is_linked(world, first);
    });
}

#[test]
fn loose_end_links_no_deliberate_repeat_once_its_resend_is_answered() {
    for seed in 0..8 {
        let mut settings = Settings::default();
        settings.load.fixed_ids = 1.0;
        let mut world = plant(settings, seed);
        world.inject(Fault::Kill(A, Moment::Now), ms(300));
        world.run_for(ms(100));
        let first = unheard_write(&mut world);
        await_the_lead_at_a(&mut world);
        for _ in 0..2 {
            world.resend(first);
            world.run_for(ms(200));
        }
        flood(&mut world, C);
        let repeat = world.resend(first).unwrap();
        world.run_for(ms(60));
        assert_eq!(logged(&passes(world), repeat).unwrap().1.version.retry_of(), None);
    }
}

#[test]
fn second_resend_is_linked_by_a_leader_that_read_of_the_first_only_in_the_log() {
    for seed in 0..8 {
        let mut world = plant(Settings { seal_every: FOR_GOOD, ..Settings::default() }, seed);
        world.inject(Fault::Kill(A, Moment::Now), ms(4_000));
        world.run_for(ms(100));
        let first = unheard_write(&mut world);
        let again = world.resend(first).unwrap();
        world.abandon(again);
        flood(&mut world, C);
        await_the_lead_at_a(&mut world);
        resend_is_linked(world, first);
    }
}

#[test]
fn first_write_of_a_connection_is_linked_to_by_the_leader_that_died_answering_it() {
    on_one_cell(|mut world| {
        let first = world.write(A, 0).unwrap();
        world.run_for(ms(20));
        world.inject(Fault::Kill(A, Moment::Now), ms(4_000));
        flood(&mut world, C);
        await_the_lead_at_a(&mut world);
        resend_is_linked(world, first);
    });
}

#[test]
fn resend_behind_a_poll_is_linked_by_a_leader_that_was_away_for_the_doubt() {
    on_one_cell(|mut world| {
        let first = write_doubted_while_a_is_away(&mut world);
        await_the_lead_at_a(&mut world);
        world.abandon(first);
        world.poll(C, 0);
        world.run_for(ms(20));
        resend_is_recognised(world, first);
    });
}
