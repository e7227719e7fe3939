//! Which frames are new commands, and which are resends.

use std::time::Duration;

use qgate_cell::Reply;
use qgate_sim::{Fault, Ids, Load, Moment, NODES, Parting, Settings, World, ms, us};

use crate::retries::ends_in_silence;
use crate::{
    A, B, C, FOR_GOOD, counting, deliveries, forwards, is_held_back, logged, on_one_cell,
    on_one_counting_cell, outcomes, passes, plant, write,
};

/// By the manual, an answer's receipt is in the chain this long after it.
pub(crate) const RECEIPT_WITHIN: Duration = ms(300);

pub(crate) fn plant_with(ids: &'static [Ids]) -> World {
    let usual = Settings::default();
    plant(Settings { load: Load { ids, ..usual.load }, ..usual }, 0)
}

/// A write through `B` that the controller has received, and that `B` has yet to answer.
pub(crate) fn write_in_flight(world: &mut World) -> usize {
    world.poll(B, 0);
    world.run_for(ms(20));
    let request = world.write(B, 0).unwrap();
    until_received(world, request)
}

pub(crate) fn until_received(world: &mut World, request: usize) -> usize {
    while deliveries(world.history(), request) == 0 {
        world.run_for(us(10));
    }
    assert!(world.history().requests[request].replies.is_empty());
    request
}

/// A write through `B` that lies in a stalled controller, a moment after `B` was killed.
fn open_write_of_a_killed_node(world: &mut World) -> usize {
    world.poll(B, 0);
    world.run_for(ms(20));
    world.inject(Fault::StallController(0), ms(25));
    let request = world.write(B, 0).unwrap();
    world.run_for(ms(5));
    world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
    world.run_for(ms(1));
    request
}

/// Resends a write through `C`, and returns how often its bytes have reached the controller.
/// It demands an answer if the resend ran, and otherwise silence and a `duplicate`.
fn runs_after_resend(world: World, first: usize) -> usize {
    runs_after_resend_through(C, world, first)
}

fn runs_after_resend_through(node: usize, mut world: World, first: usize) -> usize {
    let again = world.resend_through(node, first).unwrap();
    world.run_for(ms(100));
    let history = passes(world);
    let runs = deliveries(&history, first);
    assert!(if runs == 1 { is_held_back(&history, again) } else { history.requests[again].heard });
    runs
}

#[test]
fn station_that_connects_for_each_command_has_each_carried_out() {
    for parting in [Parting::Closes, Parting::HalfCloses] {
        for node in NODES {
            let mut world = plant_with(&[Ids::Afresh]);
            let poll = world.poll(node, 0).unwrap();
            let first = world.write(node, 0).unwrap();
            world.part(first, parting);
            for _ in 1..6 {
                world.run_for(ms(100));
                world.repeat(poll);
                let again = world.repeat(first).unwrap();
                world.part(again, parting);
            }
            assert_eq!(deliveries(&passes(world), first), 6, "{parting:?}");
        }
    }
}

#[test]
fn repeat_on_a_healthy_cell_is_a_new_command() {
    on_one_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.part(first, Parting::Closes);
        world.run_for(ms(20));
        assert_eq!(runs_after_resend(world, first), 2);
    });
}

#[test]
fn resend_is_carried_out_once_whatever_was_written_since() {
    let now = Moment::Now;
    for loss in
        [Fault::Kill(B, now), Fault::PowerCut(B, now), Fault::Pause(B, now), Fault::Unplug(B)]
    {
        on_one_counting_cell(|mut world| {
            let first = write_in_flight(&mut world);
            world.inject(loss, FOR_GOOD);
            assert!(forwards(&mut world, A));
            assert_eq!(runs_after_resend(world, first), 1, "{loss:?}");
        });
    }
}

#[test]
fn resend_of_a_station_that_has_counted_few_ids_is_neither_run_nor_answered() {
    let now = Moment::Now;
    for loss in
        [Fault::Kill(B, now), Fault::PowerCut(B, now), Fault::Pause(B, now), Fault::Unplug(B)]
    {
        for wait in [5, 500, 50_000] {
            let mut world = plant(Settings::default(), 0);
            let first = write_in_flight(&mut world);
            world.inject(loss, FOR_GOOD);
            world.run_for(ms(wait));
            let again = world.resend_through(C, first).unwrap();
            ends_in_silence(world, first, &[again]);
        }
    }
}

#[test]
fn resend_that_comes_before_the_loss_is_noticed_is_carried_out_once() {
    on_one_counting_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::PowerCut(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(5));
        assert_eq!(runs_after_resend(world, first), 1);
    });
}

#[test]
fn resend_waits_for_an_original_that_is_still_open() {
    on_one_counting_cell(|mut world| {
        let first = open_write_of_a_killed_node(&mut world);
        assert_eq!(runs_after_resend(world, first), 1);
    });
}

#[test]
fn resend_is_carried_out_once_across_a_change_of_leader() {
    on_one_counting_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), ms(100));
        world.run_for(ms(1_000));
        world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
        world.run_for(ms(100));
        assert_eq!(runs_after_resend(world, first), 1);
    });
}

#[test]
fn resend_that_was_held_back_frees_no_further_one() {
    on_one_counting_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(60));
        let again = world.resend_through(C, first).unwrap();
        world.run_for(ms(100));
        assert_eq!(runs_after_resend(world, again), 1);
    });
}

#[test]
fn resends_that_close_at_once_free_no_further_one() {
    for [closed_on, next_on] in [[A, A], [A, C], [C, A], [C, C]] {
        on_one_counting_cell(|mut world| {
            let first = open_write_of_a_killed_node(&mut world);
            for _ in 0..2 {
                let closed = world.resend_through(closed_on, first).unwrap();
                world.part(closed, Parting::Closes);
                world.run_for(ms(60));
            }
            assert_eq!(runs_after_resend_through(next_on, world, first), 1);
        });
    }
}

#[test]
fn retry_that_arrives_with_the_commit_of_an_abandoned_resend_is_not_run() {
    on_one_counting_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(60));
        world.inject(Fault::StallDisk(C), ms(10));
        let closed = world.resend_through(A, first).unwrap();
        world.part(closed, Parting::Closes);
        world.run_for(ms(4));
        world.write(A, 1);
        world.run_for(ms(4));
        // The leader then reads of the commit and reads the retry in one turn.
        world.inject(Fault::Pause(A, Moment::Now), ms(6));
        world.run_for(ms(4));
        assert_eq!(runs_after_resend_through(A, world, first), 1);
    });
}

#[test]
fn retry_after_an_abandoned_resend_is_not_run_though_all_nodes_have_restarted() {
    on_one_cell(|mut world| {
        let first = open_write_of_a_killed_node(&mut world);
        let closed = world.resend_through(C, first).unwrap();
        world.part(closed, Parting::Closes);
        world.run_for(ms(500));
        for node in [A, C] {
            world.inject(Fault::Kill(node, Moment::Now), ms(100));
        }
        world.run_for(ms(2_000));
        world.resend_through(C, first).unwrap();
        world.run_for(ms(1_000));
        assert_eq!(deliveries(world.history(), first), 1);
        passes(world);
    });
}

#[test]
fn resend_that_has_timed_out_frees_no_further_one() {
    on_one_counting_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(60));
        world.inject(Fault::Isolate(C), ms(2_000));
        let timed_out = world.resend_through(A, first).unwrap();
        world.run_for(ms(3_000));
        assert!(!world.history().requests[timed_out].heard);
        assert_eq!(runs_after_resend(world, first), 1);
    });
}

#[test]
fn repeat_of_a_write_with_a_receipt_is_a_new_command() {
    on_one_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.run_for(RECEIPT_WITHIN);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(60));
        assert_eq!(runs_after_resend(world, first), 2);
    });
}

#[test]
fn repeat_is_a_new_command_if_it_comes_too_late() {
    for ids in [&[Ids::Constant], &[Ids::Continuing]] {
        let mut world = plant_with(ids);
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(61_000));
        assert_eq!(runs_after_resend(world, first), 2);
    }
}

#[test]
fn repeat_behind_a_new_request_gets_no_old_answer() {
    on_one_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        write(&mut world, B);
        let again = world.resend(first).unwrap();
        assert!(logged(&passes(world), again).is_some());
    });
}

#[test]
fn restart_of_a_node_that_was_lost_long_ago_makes_no_repeat_a_resend() {
    on_one_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), ms(61_000));
        world.run_for(ms(62_000));
        assert_eq!(runs_after_resend(world, first), 2);
    });
}

#[test]
fn node_that_is_back_from_a_long_pause_has_its_next_loss_noticed() {
    on_one_counting_cell(|mut world| {
        write_in_flight(&mut world);
        world.inject(Fault::Pause(B, Moment::Now), ms(61_000));
        world.run_for(ms(62_000));
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        assert_eq!(runs_after_resend(world, first), 1);
    });
}

#[test]
fn two_retries_that_wait_on_two_nodes_are_both_held_back() {
    on_one_counting_cell(|mut world| {
        let first = open_write_of_a_killed_node(&mut world);
        let retries = [A, C].map(|node| world.resend_through(node, first).unwrap());
        world.run_for(ms(100));
        let history = passes(world);
        assert!(retries.iter().all(|&it| is_held_back(&history, it)));
        assert_eq!(deliveries(&history, first), 1);
    });
}

#[test]
fn retry_on_a_node_that_was_cut_off_is_not_run_by_a_restarted_leader() {
    on_one_counting_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), ms(100));
        world.run_for(ms(1_000));
        world.inject(Fault::Isolate(C), FOR_GOOD);
        let [stranded, served] = [C, A].map(|node| world.resend_through(node, first).unwrap());
        world.run_for(ms(2_000));
        // The next leader is a new process, which has the other resend only in its history.
        for node in [A, B] {
            world.inject(Fault::Kill(node, Moment::Now), ms(10));
        }
        world.run_for(ms(1_000));
        let history = passes(world);
        assert!(is_held_back(&history, served));
        assert_eq!(outcomes(&history, stranded), ["dropped"]);
        assert_eq!(deliveries(&history, first), 1);
    });
}

#[test]
fn amended_answer_goes_only_to_the_old_connection() {
    for parting in [Parting::Closes, Parting::Stays] {
        on_one_cell(|mut world| {
            if parting == Parting::Closes {
                world.count_ids();
            }
            world.poll(A, 0);
            world.run_for(ms(20));
            world.inject(Fault::Pause(A, Moment::AfterWrite), ms(1_400));
            let first = world.write(A, 0).unwrap();
            world.run_for(ms(500));
            world.part(first, parting);
            world.run_for(ms(1_500));
            let again = world.resend_through(C, first).unwrap();
            world.run_for(ms(100));
            let history = passes(world);
            assert_eq!(outcomes(&history, first), ["in_doubt", "forwarded"]);
            let heard = [first, again].map(|it| history.requests[it].heard);
            assert_eq!(heard, [parting == Parting::Stays, false]);
            assert!(is_held_back(&history, again));
            assert_eq!(deliveries(&history, first), 1);
        });
    }
}

#[test]
fn repeat_of_a_write_in_doubt_gets_silence() {
    on_one_cell(|mut world| {
        world.poll(A, 0);
        world.run_for(ms(20));
        world.inject(Fault::Pause(A, Moment::AfterWrite), FOR_GOOD);
        let first = world.write(A, 0).unwrap();
        world.run_for(ms(1_500));
        let again = world.resend_through(C, first).unwrap();
        world.run_for(ms(1_000));
        let history = passes(world);
        assert_eq!(history.requests[again].replies[0].1, Reply::Silence);
        assert_eq!(outcomes(&history, again), ["dropped"]);
        assert_eq!(deliveries(&history, first), 1);
    });
}

#[test]
fn resend_of_a_vendors_function_is_carried_out_once() {
    on_one_counting_cell(|mut world| {
        let poll = world.poll(B, 0).unwrap();
        world.run_for(ms(20));
        let first = world.follow(poll, &[0x41, 1, 2, 3]).unwrap();
        until_received(&mut world, first);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        assert_eq!(runs_after_resend(world, first), 1);
    });
}

/// A station that knows one address reaches its restarted node before that node's peers do.
#[test]
fn resend_that_is_dropped_for_want_of_a_leader_is_known_when_it_comes_again() {
    on_one_counting_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), ms(50));
        world.inject(Fault::Isolate(B), ms(500));
        world.run_for(ms(200));
        let dropped = world.resend_through(B, first).unwrap();
        world.run_for(ms(2_000));
        let again = world.resend_through(B, first).unwrap();
        world.run_for(ms(100));
        let history = passes(world);
        assert!(is_held_back(&history, again));
        assert!(!history.requests[dropped].heard);
        assert_eq!(deliveries(&history, first), 1);
    });
}

#[test]
fn other_command_under_its_id_that_found_no_leader_frees_no_resend() {
    on_one_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), ms(50));
        world.inject(Fault::Isolate(B), ms(500));
        world.run_for(ms(200));
        world.reuse_id(B, first, &[6, 0, 1, 0, 1]);
        world.run_for(ms(2_000));
        world.resend(first);
        world.run_for(ms(100));
        assert_eq!(deliveries(&passes(world), first), 1);
    });
}

#[test]
fn resend_is_known_however_many_writes_its_node_answered_meanwhile() {
    let settings =
        Settings { controllers_per_cell: 2, controller_timeout: ms(1_000), ..Settings::default() };
    let mut world = counting(plant(Settings { service_time: us(100), ..settings }, 0));
    world.poll(B, 0);
    world.run_for(ms(20));
    world.inject(Fault::StallController(0), ms(900));
    let first = world.write(B, 0).unwrap();
    for _ in 0..1_200 {
        world.write(B, 1);
        world.run_for(us(700));
    }
    world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
    world.run_for(ms(100));
    assert_eq!(runs_after_resend(world, first), 1);
}

#[test]
fn resend_is_known_however_many_requests_wait_behind_another() {
    let settings =
        Settings { controllers_per_cell: 2, controller_timeout: ms(1_000), ..Settings::default() };
    let mut world = plant(settings, 0);
    let firsts = [(0, ms(150)), (1, ms(50))].map(|(controller, stall)| {
        world.poll(B, controller);
        world.run_for(ms(20));
        world.inject(Fault::StallController(controller), stall);
        world.write(B, controller).unwrap()
    });
    world.run_for(ms(5));
    world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
    world.run_for(ms(30));
    world.resend_through(C, firsts[0]);
    for _ in 0..1_100 {
        world.follow(firsts[0], &[3, 0, 0, 0, 20]);
    }
    world.run_for(ms(20));
    world.resend_through(C, firsts[1]);
    world.run_for(ms(300));
    assert_eq!(deliveries(&passes(world), firsts[1]), 1);
}

#[test]
fn resend_that_an_overloaded_node_has_no_time_for_is_carried_out_once() {
    on_one_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        let refused = world.resend_through(C, first).unwrap();
        world.refuse(refused);
        world.run_for(ms(100));
        if !world.history().requests[refused].heard {
            world.resend(first);
            world.run_for(ms(100));
        }
        assert_eq!(deliveries(&passes(world), first), 1);
    });
}

#[test]
fn new_command_that_an_overloaded_node_has_no_time_for_is_only_counted() {
    on_one_counting_cell(|mut world| {
        let refused = world.write(C, 0).unwrap();
        world.refuse(refused);
        world.run_for(ms(100));
        let history = passes(world);
        assert_eq!(history.requests[refused].replies[0].1, Reply::Silence);
        assert!(logged(&history, refused).is_none());
    });
}

/// Has the station of `write`, which has had its answer, give that command again on a new connection.
fn command_again(world: &mut World, node: usize, write: usize) -> usize {
    assert!(world.history().requests[write].heard);
    let pdu = world.history().requests[write].pdu.clone();
    let again = world.reuse_id(node, write, &pdu).unwrap();
    world.run_for(ms(600));
    again
}

#[test]
fn cut_link_between_the_followers_makes_no_new_command_a_resend() {
    for (node, is_healed) in [(A, true), (B, true), (C, true), (A, false), (B, false), (C, false)] {
        let mut world = plant_with(&[Ids::ByMessage]);
        world.poll(B, 0);
        world.inject(Fault::CutLink(B, C), if is_healed { ms(500) } else { FOR_GOOD });
        world.run_for(ms(200));
        let first = write(&mut world, B);
        world.run_for(ms(1_000));
        command_again(&mut world, node, first);
        assert_eq!(deliveries(&passes(world), first), 2, "{node} {is_healed}");
    }
}

#[test]
fn slow_write_leaves_no_answered_write_looking_unanswered() {
    let mut world = plant_with(&[Ids::ByMessage]);
    world.poll(B, 0);
    world.inject(Fault::StallController(1), ms(390));
    world.write(B, 1);
    let first = write(&mut world, B);
    world.run_for(RECEIPT_WITHIN - ms(60));
    world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
    world.run_for(ms(100));
    command_again(&mut world, C, first);
    assert_eq!(deliveries(&passes(world), first), 2);
}

#[test]
fn answer_that_left_just_before_a_loss_confirms_no_second_command() {
    let now = Moment::Now;
    for node in [A, B] {
        for loss in [Fault::Kill(node, now), Fault::PowerCut(node, now), Fault::Isolate(node)] {
            let mut world = plant_with(&[Ids::ByMessage]);
            world.poll(node, 0);
            world.run_for(ms(20));
            let first = world.write(node, 0).unwrap();
            while !world.history().requests[first].heard {
                world.run_for(us(1));
            }
            world.inject(loss, FOR_GOOD);
            let again = command_again(&mut world, C, first);
            let history = passes(world);
            let confirmed = 1 + usize::from(history.requests[again].heard);
            assert_eq!(deliveries(&history, first), confirmed, "{loss:?}");
        }
    }
}

#[test]
fn resend_of_a_client_that_has_long_counted_gets_no_answer_on_a_new_connection() {
    let mut world = plant(Settings::default(), 0);
    for node in NODES.into_iter().cycle().take(900) {
        world.poll(node, 0);
        world.run_for(ms(1));
    }
    let first = write_in_flight(&mut world);
    assert!(world.history().requests[first].counted > 256);
    world.inject(Fault::PowerCut(B, Moment::Now), FOR_GOOD);
    assert_eq!(runs_after_resend(world, first), 1);
}

#[test]
fn each_try_on_a_new_connection_is_held_back() {
    on_one_counting_cell(|mut world| {
        let poll = world.poll(A, 0).unwrap();
        world.run_for(ms(20));
        world.inject(Fault::Pause(A, Moment::AfterWrite), ms(1_400));
        let first = world.write(A, 0).unwrap();
        world.run_for(ms(200));
        world.part(poll, Parting::Closes);
        let mut tries = vec![world.resend_through(C, first).unwrap()];
        while tries.len() < 5 {
            world.run_for(ms(500));
            tries.push(world.resend_through(C, first).unwrap());
        }
        let history = passes(world);
        assert!(tries.iter().all(|&it| is_held_back(&history, it)));
        assert_eq!(deliveries(&history, first), 1);
    });
}

#[test]
fn resend_that_races_its_original_to_the_leader_is_carried_out_once() {
    for (own, other) in [(B, C), (C, B), (B, A)] {
        on_one_cell(|mut world| {
            world.poll(own, 0);
            world.run_for(ms(20));
            world.inject(Fault::Pause(A, Moment::Now), ms(10));
            let first = world.write(own, 0).unwrap();
            world.run_for(ms(2));
            world.inject(Fault::Kill(own, Moment::Now), FOR_GOOD);
            world.run_for(ms(1));
            world.resend_through(other, first);
            world.run_for(ms(500));
            assert_eq!(deliveries(&passes(world), first), 1, "{own} {other}");
        });
    }
}

#[test]
fn pipeline_of_resends_is_known_though_its_first_found_no_leader() {
    on_one_counting_cell(|mut world| {
        world.poll(B, 0);
        world.run_for(ms(20));
        world.inject(Fault::StallController(0), ms(15));
        let firsts = [(); 2].map(|()| world.write(B, 0).unwrap());
        world.run_for(ms(5));
        world.inject(Fault::Kill(B, Moment::Now), ms(50));
        world.inject(Fault::Isolate(B), ms(500));
        world.run_for(ms(200));
        world.resend_through(B, firsts[0]);
        world.run_for(ms(2_000));
        let second = world.resend(firsts[1]).unwrap();
        world.run_for(ms(100));
        let history = passes(world);
        assert!(is_held_back(&history, second));
        assert_eq!(firsts.map(|it| deliveries(&history, it)), [1, 1]);
    });
}

#[test]
fn resend_after_a_long_timeout_is_carried_out_once() {
    let mut world = counting(plant(Settings::default(), 0));
    let first = write_in_flight(&mut world);
    world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
    world.run_for(ms(50_000));
    assert_eq!(runs_after_resend(world, first), 1);
}

#[test]
fn resend_is_carried_out_once_though_all_three_nodes_have_restarted() {
    for stop in [Fault::Kill, Fault::PowerCut] {
        on_one_counting_cell(|mut world| {
            let first = write_in_flight(&mut world);
            world.inject(Fault::Kill(B, Moment::Now), ms(1_000));
            world.run_for(ms(500));
            for node in [A, C] {
                world.inject(stop(node, Moment::Now), ms(500));
            }
            world.run_for(ms(3_000));
            assert_eq!(runs_after_resend(world, first), 1);
        });
    }
}

#[test]
fn retry_of_a_write_that_its_leader_left_in_doubt_is_not_carried_out() {
    for node in [None, Some(B), Some(C)] {
        on_one_counting_cell(|mut world| {
            world.poll(B, 0);
            world.run_for(ms(20));
            world.inject(Fault::Pause(A, Moment::AfterWrite), ms(2_500));
            let first = world.write(B, 0).unwrap();
            world.run_for(ms(1_500));
            let resend = |world: &mut World| match node {
                Some(node) => world.resend_through(node, first),
                None => world.resend(first),
            };
            resend(&mut world);
            world.run_for(ms(1_500));
            let last = resend(&mut world).unwrap();
            world.run_for(ms(100));
            let history = passes(world);
            assert_eq!(deliveries(&history, first), 1, "{node:?}");
            assert!(is_held_back(&history, last), "{node:?}");
        });
    }
}

#[test]
fn disk_does_not_vouch_for_an_answer_that_left_after_a_link_was_reset() {
    for reset in [25, 260].map(ms) {
        on_one_cell(|mut world| {
            let first = write_in_flight(&mut world);
            world.inject(Fault::ResetLink(A, B), reset);
            world.inject(Fault::HoldLink(C, B), reset);
            while world.history().requests[first].replies.is_empty() {
                world.run_for(us(100));
            }
            (0..3).for_each(|node| world.inject(Fault::PowerCut(node, Moment::Now), ms(50)));
            world.run_for(ms(2_000));
            if world.history().requests[first].heard {
                command_again(&mut world, C, first);
                passes(world);
            } else {
                world.resend_through(C, first);
                world.run_for(ms(1_000));
                assert_eq!(deliveries(&passes(world), first), 1);
            }
        });
    }
}

#[test]
fn disk_does_not_vouch_for_an_answer_that_a_returning_node_then_handed_over() {
    let mut world = plant_with(&[Ids::ByMessage]);
    let first = write_in_flight(&mut world);
    world.inject(Fault::Pause(B, Moment::Now), ms(220));
    while !world.history().requests[first].heard {
        world.run_for(us(100));
    }
    NODES.into_iter().for_each(|node| world.inject(Fault::Kill(node, Moment::Now), ms(10)));
    world.run_for(ms(1_000));
    let again = command_again(&mut world, C, first);
    let history = passes(world);
    assert_eq!(deliveries(&history, first), 1 + usize::from(history.requests[again].heard));
}

#[test]
fn resend_through_a_leader_that_never_heard_the_lost_node_is_carried_out_once() {
    for wait in [3, 5, 8].map(ms) {
        on_one_cell(|mut world| {
            let first = write_in_flight(&mut world);
            world.inject(Fault::PowerCut(B, Moment::Now), FOR_GOOD);
            world.inject(Fault::Kill(A, Moment::Now), ms(2));
            world.run_for(wait);
            world.resend_through(A, first);
            world.run_for(ms(1_500));
            assert_eq!(deliveries(&passes(world), first), 1);
        });
    }
}

#[test]
fn resend_through_a_node_that_never_heard_the_lost_one_is_carried_out_once() {
    on_one_cell(|mut world| {
        let first = write_in_flight(&mut world);
        world.inject(Fault::PowerCut(B, Moment::Now), FOR_GOOD);
        world.inject(Fault::Kill(C, Moment::Now), ms(2));
        world.run_for(ms(8));
        world.resend_through(C, first);
        world.run_for(ms(600));
        assert_eq!(deliveries(&passes(world), first), 1);
    });
}

/// Bug 1301: the second client's connection hasn't counted up to the id that both have.
#[test]
fn second_client_in_step_with_the_first_has_its_own_command_run() {
    on_one_counting_cell(|mut world| {
        let first = write_in_flight(&mut world);
        assert!(world.run_until(ms(50), |it| it.history().requests[first].heard));
        command_again(&mut world, B, first);
        assert_eq!(deliveries(&passes(world), first), 2);
    });
}

#[test]
fn new_command_gets_no_answer_of_one_whose_receipt_was_lost() {
    on_one_counting_cell(|mut world| {
        let first = write_in_flight(&mut world);
        assert!(world.run_until(ms(50), |it| it.history().requests[first].heard));
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        let again = command_again(&mut world, C, first);
        assert!(is_held_back(&passes(world), again));
    });
}

/// Bug 1529. It would run unanswered, and its own resend would break the next connection.
#[test]
fn write_that_is_pipelined_behind_a_duplicate_under_one_id_does_not_run() {
    let mut world = plant_with(&[Ids::ByOrder]);
    let first = write_in_flight(&mut world);
    world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
    world.run_for(ms(200));
    world.resend_through(C, first);
    let behind = world.follow(first, &[6, 0, 30, 0, 1]).unwrap();
    world.run_for(ms(200));
    assert_eq!(deliveries(world.history(), behind), 0);
    let again = world.resend_through(C, behind).unwrap();
    world.run_for(ms(100));
    assert!(passes(world).requests[again].heard);
}

#[test]
fn station_on_a_timer_under_one_id_takes_no_confirmation_for_a_dropped_write() {
    assert!(!is_dropped_write_confirmed_after(200));
}

#[test]
fn nor_does_it_if_its_period_could_be_a_timeout() {
    assert!(!is_dropped_write_confirmed_after(400), "it was confirmed, and never ran");
}

fn is_dropped_write_confirmed_after(period_ms: u64) -> bool {
    let mut world = plant_with(&[Ids::ByOrder]);
    let dropped = world.write(B, 0).unwrap();
    world.refuse(dropped);
    world.run_for(ms(period_ms));
    write(&mut world, B);
    world.history().requests[dropped].heard
}

/// Such a frame is just what a retry would be.
#[test]
fn new_command_with_the_id_and_bytes_of_an_open_one_does_not_get_its_answer() {
    let mut world = plant_with(&[Ids::Constant]);
    world.inject(Fault::StallController(0), ms(200));
    let given_up = world.write(B, 0).unwrap();
    world.run_for(ms(180));
    world.stop_waiting(given_up);
    let new = world.repeat(given_up).unwrap();
    world.run_for(ms(200));
    let is_false = world.history().requests[new].heard && deliveries(world.history(), new) == 1;
    assert!(!is_false, "it was confirmed, and never ran");
}
