//! What the chain says of writes that met a fault, and of stations' resends.

use std::num::NonZeroU64;

use qgate_cell::Reply;
use qgate_chain::{DropReason, Record};
use qgate_sim::{Fault, Load, Moment, Settings, World, ms, us};

use crate::{
    A, B, C, FOR_GOOD, deliveries, forwards, logged, on_one_cell, outcomes, passes, plant, records,
    write,
};

fn ends_as(fault: Fault, delivered: usize, expected: &[&str]) {
    on_one_cell(|mut world| {
        world.inject(fault, ms(800));
        let request = write(&mut world, B);
        world.run_for(ms(1_500));
        let history = passes(world);
        assert_eq!(deliveries(&history, request), delivered);
        assert_eq!(outcomes(&history, request), expected);
    });
}

#[test]
fn leader_loses_power_before_sending() {
    ends_as(Fault::PowerCut(A, Moment::BeforeWrite), 0, &["in_doubt"]);
}

#[test]
fn leader_loses_power_after_sending() {
    ends_as(Fault::PowerCut(A, Moment::AfterWrite), 1, &["in_doubt"]);
}

#[test]
fn leader_paused_after_sending_amends_the_doubt() {
    ends_as(Fault::Pause(A, Moment::AfterWrite), 1, &["in_doubt", "forwarded"]);
}

/// The third node is down, and the machine restarts afterwards, so nothing else can know.
#[test]
fn leader_that_shuts_down_for_good_tells_its_last_outcome_to_the_next() {
    for delay_us in (0..4_000).step_by(100) {
        on_one_cell(|mut world| {
            world.inject(Fault::Kill(C, Moment::Now), ms(200));
            world.run_for(ms(50));
            let request = world.write(A, 0).unwrap();
            world.run_for(us(delay_us));
            world.inject(Fault::Shutdown(A), ms(100));
            world.run_for(ms(90));
            world.inject(Fault::PowerCut(A, Moment::Now), ms(100));
            world.run_for(ms(1_000));
            assert_ne!(outcomes(&passes(world), request).last(), Some(&"in_doubt"), "{delay_us}");
        });
    }
}

#[test]
fn controller_that_only_acknowledges() {
    ends_as(Fault::MuteController(0), 1, &["forwarded"]);
}

#[test]
fn killed_leader_amends_a_queued_write_from_its_boot_memo() {
    on_one_cell(|mut world| {
        world.inject(Fault::StallController(0), ms(30));
        world.write(B, 0);
        let queued = world.write(B, 0).unwrap();
        world.run_for(ms(10));
        world.inject(Fault::Kill(A, Moment::Now), ms(800));
        world.run_for(ms(1_500));
        assert_eq!(outcomes(&passes(world), queued), ["in_doubt", "dropped"]);
    });
}

#[test]
fn refused_writes_are_logged_when_the_quorum_returns() {
    on_one_cell(|mut world| {
        world.inject(Fault::Isolate(C), ms(300));
        world.run_for(ms(100));
        let refused = write(&mut world, C);
        assert_eq!(outcomes(&passes(world), refused), ["dropped"]);
    });
}

#[test]
fn leader_that_has_just_lost_its_quorum_tells_its_station_of_a_drop() {
    on_one_cell(|mut world| {
        world.inject(Fault::Isolate(A), ms(300));
        let request = world.write(A, 0).unwrap();
        world.run_for(ms(100));
        let replies = &world.history().requests[request].replies;
        assert_eq!(replies[0].1, Reply::Dropped(DropReason::NoQuorum));
        assert_eq!(outcomes(&passes(world), request), ["dropped"]);
    });
}

#[test]
fn long_outage_is_counted_in_bounded_memory() {
    let usual = Settings::default();
    let load = Load { gap: us(600), polls: 0.0, ..usual.load };
    let mut world = plant(Settings { load, ..usual }, 0);
    [A, B].into_iter().for_each(|seat| world.inject(Fault::Kill(seat, Moment::Now), FOR_GOOD));
    world.set_loaded(true);
    world.run_for(ms(3_000));
    assert!(records(&passes(world)).any(|(_, record)| matches!(record, Record::Refused { .. })));
}

/// A write that was carried out, whose answer the station didn't get.
fn unheard_write(world: &mut World) -> usize {
    assert!(forwards(world, B));
    let first = world.write(B, 0).unwrap();
    world.abandon(first);
    world.run_for(ms(60));
    first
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
    assert!(logged(&history, again).is_none_or(|(_, write)| write.retry_of.is_some()));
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
        let first_index = NonZeroU64::new(logged(&history, first).unwrap().0);
        assert_eq!(outcomes(&history, stranded), ["dropped"]);
        assert_eq!(logged(&history, stranded).unwrap().1.retry_of, first_index);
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
        let first_index = NonZeroU64::new(logged(&history, first).unwrap().0);
        assert_eq!(logged(&history, again).unwrap().1.retry_of, first_index);
    });
}

#[test]
fn resend_that_catches_up_with_its_write_is_linked_to_it() {
    on_one_cell(|mut world| {
        assert!(forwards(&mut world, B));
        let first = world.write(B, 0).unwrap();
        let again = world.resend(first).unwrap();
        world.run_for(ms(60));
        let history = passes(world);
        let first_index = NonZeroU64::new(logged(&history, first).unwrap().0);
        assert_eq!(logged(&history, again).unwrap().1.retry_of, first_index);
    });
}

#[test]
fn write_that_waited_out_a_pause_in_its_socket_is_dropped_as_late() {
    on_one_cell(|mut world| {
        world.inject(Fault::Pause(B, Moment::Now), ms(300));
        world.run_for(ms(10));
        let request = world.write(B, 0).unwrap();
        world.run_for(ms(500));
        assert_eq!(
            world.history().requests[request].replies[0].1,
            Reply::Dropped(DropReason::Late)
        );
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
fn answer_that_was_lost_with_a_link_comes_from_the_chain() {
    on_one_cell(|mut world| {
        world.run_for(ms(600));
        world.inject(Fault::CutOneWay(A, B), FOR_GOOD);
        let request = world.write(B, 0).unwrap();
        world.run_for(ms(100));
        assert!(world.history().requests[request].answer().is_some());
        assert_eq!(deliveries(&passes(world), request), 1);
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
        let first_index = NonZeroU64::new(logged(&history, first).unwrap().0);
        assert_eq!(logged(&history, again).unwrap().1.retry_of, first_index);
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
        assert_eq!(logged(&history, again).unwrap().1.retry_of, None);
    });
}

#[test]
fn node_without_a_quorum_is_not_drained_while_it_holds_a_write() {
    on_one_cell(|mut world| {
        world.inject(Fault::Isolate(C), ms(300));
        world.run_for(ms(100));
        let refused = world.write(C, 0).unwrap();
        world.inject(Fault::Shutdown(C), ms(0));
        world.run_for(ms(400));
        assert_eq!(outcomes(&passes(world), refused), ["dropped"]);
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
        [B, C].into_iter().for_each(|seat| world.inject(Fault::CutLink(A, seat), ms(30)));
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
        [A, B, C].into_iter().for_each(|seat| world.inject(Fault::Kill(seat, Moment::Now), ms(5)));
        world.run_for(ms(1_500));
        world.resend(first);
        world.run_for(ms(60));
        assert_eq!(deliveries(&passes(world), first), 2);
    }
}
