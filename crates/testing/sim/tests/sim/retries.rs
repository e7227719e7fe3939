//! Repeats that can't be told from new commands, and resends around pauses and long absences.

use qgate_cell::Reply;
use qgate_sim::{Fault, Ids, Load, Moment, Parting, Settings, World, ms, us};

use crate::resends::{plant_with, write_in_flight};
use crate::{A, B, C, FOR_GOOD, deliveries, on_one_cell, outcomes, passes, plant};

/// A write that opens its connection to `node`, and that the controller has just received.
fn opening_write(world: &mut World, node: usize) -> usize {
    let request = world.write(node, 0).unwrap();
    while deliveries(world.history(), request) == 0 {
        world.run_for(us(10));
    }
    request
}

/// Demands that the write has run once, and that none of its `retries` was answered or refused.
pub(crate) fn ends_in_silence(mut world: World, first: usize, retries: &[usize]) {
    world.run_for(ms(1_000));
    let history = passes(world);
    assert_eq!(deliveries(&history, first), 1);
    for &retry in retries {
        assert_eq!(history.requests[retry].replies[0].1, Reply::Silence);
        assert_eq!(outcomes(&history, retry), ["dropped"]);
    }
}

#[test]
fn retry_of_a_write_that_opened_its_connection_is_neither_run_nor_confirmed() {
    for (node, ids) in [(A, &[Ids::Continuing]), (B, &[Ids::Afresh]), (B, &[Ids::Constant])] {
        for loss in [Fault::Kill, Fault::PowerCut, Fault::Pause] {
            for wait in [ms(5), ms(2_000)] {
                let mut world = plant_with(ids);
                let first = opening_write(&mut world, node);
                world.inject(loss(node, Moment::Now), FOR_GOOD);
                world.run_for(wait);
                let retries = [(); 3].map(|()| {
                    let retry = world.resend_through(C, first).unwrap();
                    world.run_for(ms(1_500));
                    retry
                });
                ends_in_silence(world, first, &retries);
            }
        }
    }
}

#[test]
fn retry_behind_a_poll_or_another_write_is_neither_run_nor_confirmed() {
    for between in [&[3, 0, 0, 0, 20], &[6, 0, 1, 0, 1]] {
        on_one_cell(|mut world| {
            let first = write_in_flight(&mut world);
            world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
            world.run_for(ms(60));
            world.follow(first, between);
            world.run_for(ms(60));
            let retry = world.resend(first).unwrap();
            ends_in_silence(world, first, &[retry]);
        });
    }
}

#[test]
fn retry_under_a_constant_id_is_not_run_after_its_leader_left_it_in_doubt() {
    let mut world = plant_with(&[Ids::Constant]);
    world.inject(Fault::Pause(A, Moment::AfterWrite), FOR_GOOD);
    let first = world.write(B, 0).unwrap();
    world.run_for(ms(1_500));
    let retry = world.resend(first).unwrap();
    ends_in_silence(world, first, &[retry]);
}

#[test]
fn repeat_under_a_constant_id_runs_after_ten_seconds_whatever_came_between() {
    for (wait, runs) in [(60, 1), (9_800, 1), (10_500, 2)] {
        let mut world = plant_with(&[Ids::Constant]);
        let first = opening_write(&mut world, B);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(wait));
        world.follow(first, &[6, 0, 1, 0, 1]);
        world.run_for(ms(60));
        let again = world.repeat(first).unwrap();
        world.run_for(ms(60));
        let history = passes(world);
        assert_eq!((history.requests[again].heard, deliveries(&history, first)), (runs == 2, runs));
    }
}

#[test]
fn repeat_under_a_constant_id_runs_once_a_paused_node_has_answered_an_open_connection() {
    for node in [A, B] {
        // After the longer pause, the answer is kept back.
        for (parting, pause, runs) in [
            (Parting::Stays, 370, 2),
            (Parting::Closes, 370, 1),
            (Parting::Stays, 420, 1),
            (Parting::Closes, 420, 1),
        ] {
            let mut world = plant_with(&[Ids::Constant]);
            let first = opening_write(&mut world, node);
            world.inject(Fault::Pause(node, Moment::Now), ms(pause));
            world.run_for(ms(200));
            world.part(first, parting);
            world.run_for(ms(2_000));
            // A repeat may be held back only from a station that never got its answer.
            let is_heard = world.history().requests[first].heard;
            assert_eq!(is_heard, runs == 2, "{node} {parting:?} {pause}");
            world.connect_anew(first);
            world.repeat(first);
            world.run_for(ms(100));
            assert_eq!(deliveries(&passes(world), first), runs, "{node} {parting:?} {pause}");
        }
    }
}

fn plant_with_slow_controllers() -> World {
    plant(Settings { controller_deadline: Some(ms(1_000)), ..Settings::default() }, 0)
}

#[test]
fn original_in_a_paused_node_does_not_follow_its_resend_within_its_controllers_deadline() {
    for (node, opens_connection) in [(B, false), (B, true), (A, false), (A, true)] {
        let mut world = plant_with_slow_controllers();
        if !opens_connection {
            world.poll(node, 0);
        }
        world.run_for(ms(20));
        world.inject(Fault::Pause(node, Moment::Now), ms(600));
        let first = world.write(node, 0).unwrap();
        world.run_for(ms(300));
        world.resend_through(C, first);
        world.run_for(ms(2_000));
        assert_eq!(deliveries(&passes(world), first), 1, "{node} {opens_connection}");
    }
}

#[test]
fn original_in_a_paused_node_does_not_follow_its_resend_under_another_leader() {
    for (away, sealing) in [(FOR_GOOD, ms(0)), (ms(50), ms(0)), (ms(50), ms(5_000))] {
        let long = Settings { controller_deadline: Some(ms(10_000)), ..Settings::default() };
        let mut world = plant(long, 0);
        world.poll(B, 0);
        world.run_for(ms(20));
        world.inject(Fault::Pause(B, Moment::Now), ms(600) + sealing);
        let first = world.write(B, 0).unwrap();
        world.run_for(ms(300));
        world.resend_through(C, first);
        world.run_for(ms(100) + sealing);
        world.inject(Fault::Kill(A, Moment::Now), away);
        world.run_for(ms(12_000));
        assert_eq!(deliveries(&passes(world), first), 1, "{away:?} {sealing:?}");
    }
}

#[test]
fn resend_that_waited_at_a_paused_leader_gives_it_time_to_notice_the_loss() {
    let mut world = plant_with_slow_controllers();
    world.poll(B, 0);
    world.run_for(ms(20));
    world.inject(Fault::StallController(0), ms(900));
    world.inject(Fault::Pause(A, Moment::Now), ms(800));
    let first = world.write(B, 0).unwrap();
    world.run_for(ms(4));
    world.inject(Fault::Pause(B, Moment::Now), FOR_GOOD);
    world.run_for(ms(500));
    world.resend_through(A, first);
    world.run_for(ms(3_000));
    assert_eq!(deliveries(&passes(world), first), 1);
}

#[test]
fn resend_is_known_to_a_node_that_has_caught_up_from_history() {
    // The first original stays in doubt. The second is forwarded, and its answer is lost.
    for node in [A, B] {
        on_one_cell(|mut world| {
            world.poll(node, 0);
            world.run_for(ms(20));
            let first = opening_write(&mut world, node);
            world.inject(Fault::Kill(node, Moment::Now), ms(5_000));
            for _ in 0..70 {
                world.write(C, 1);
                world.run_for(ms(100));
            }
            if node == B {
                world.inject(Fault::Shutdown(A), FOR_GOOD);
                world.run_for(ms(500));
            }
            let retry = world.resend_through(node, first).unwrap();
            ends_in_silence(world, first, &[retry]);
        });
    }
}

#[test]
fn record_that_only_a_cut_off_leader_had_keeps_no_repeat_from_running() {
    on_one_cell(|mut world| {
        world.poll(B, 0);
        world.run_for(ms(20));
        world.inject(Fault::StallController(0), ms(150));
        world.write(C, 0);
        world.run_for(ms(5));
        for peer in [B, C] {
            world.inject(Fault::CutOneWay(A, peer), ms(100));
        }
        let first = world.write(B, 0).unwrap();
        world.run_for(ms(2_000));
        assert_eq!(deliveries(world.history(), first), 0);
        world.resend_through(C, first);
        world.run_for(ms(1_000));
        assert_eq!(deliveries(&passes(world), first), 1);
    });
}

#[test]
fn retry_at_the_last_node_is_not_refused_though_that_never_heard_of_the_commit() {
    on_one_cell(|mut world| {
        world.inject(Fault::Kill(C, Moment::Now), FOR_GOOD);
        world.poll(B, 0);
        world.run_for(ms(200));
        world.inject(Fault::Kill(A, Moment::AfterWrite), ms(2_000));
        let first = world.write(B, 0).unwrap();
        world.run_for(ms(500));
        let retries = [(); 60].map(|()| {
            let retry = world.resend_through(B, first).unwrap();
            world.run_for(ms(30));
            retry
        });
        ends_in_silence(world, first, &retries);
    });
}

#[test]
fn retry_is_not_run_at_whichever_step_its_follower_died_before_answering() {
    for ids in [&[Ids::Constant], &[Ids::ByMessage]] {
        for steps in 0.. {
            let mut world = plant_with(ids);
            let poll = world.poll(B, 0).unwrap();
            world.run_for(ms(20));
            let first = opening_write(&mut world, B);
            world.inject(Fault::Kill(B, Moment::AfterSteps(steps)), FOR_GOOD);
            world.run_for(ms(100));
            if world.history().requests[first].heard {
                break;
            }
            if ids == &[Ids::ByMessage] {
                world.repeat(poll);
            }
            world.resend(first);
            world.run_for(ms(100));
            assert_eq!(deliveries(&passes(world), first), 1, "{ids:?} {steps}");
        }
    }
}

#[test]
fn retry_is_not_run_after_a_stall_of_all_nodes_had_its_answer_kept_back() {
    for node in [A, B] {
        let mut world = plant_with(&[Ids::Constant]);
        world.poll(node, 0);
        world.run_for(ms(20));
        let first = opening_write(&mut world, node);
        [A, B, C].into_iter().for_each(|it| world.inject(Fault::Pause(it, Moment::Now), ms(500)));
        world.run_for(ms(2_000));
        assert!(!world.history().requests[first].heard);
        let retry = world.resend(first).unwrap();
        ends_in_silence(world, first, &[retry]);
    }
}

#[test]
fn repeat_whose_follower_died_with_the_receipt_waits_out_its_controllers_window() {
    for (window, runs) in [(None, 1), (Some(1_600), 1), (Some(1_400), 2), (Some(0), 2)] {
        let usual = Settings { repeat_window: window.map(ms), ..Settings::default() };
        let mut world =
            plant(Settings { load: Load { ids: &[Ids::Constant], ..usual.load }, ..usual }, 0);
        let first = opening_write(&mut world, B);
        while !world.history().requests[first].heard {
            world.run_for(us(1));
        }
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(1_500));
        world.repeat(first);
        world.run_for(ms(100));
        assert_eq!(deliveries(&passes(world), first), runs, "{window:?}");
    }
}

/// The chain is the same as if the answer had been lost with that node.
#[test]
// Open bug 477.
#[should_panic(expected = "the new command was held back")]
fn confirmed_command_runs_again_though_its_node_died_with_the_receipt() {
    let mut world = plant_with(&[Ids::Constant]);
    let first = opening_write(&mut world, B);
    assert!(world.run_until(ms(50), |it| it.history().requests[first].heard));
    world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
    world.run_for(ms(1_500));
    world.repeat(first);
    world.run_for(ms(100));
    assert_eq!(deliveries(&passes(world), first), 2, "the new command was held back");
}

/// A plant whose controller takes 300 ms.
fn slow_plant(usual: Settings) -> World {
    let (service_time, controller_timeout) = (ms(300), ms(2_000));
    let slow = Settings { service_time, controller_timeout, window: 4, ..usual };
    let mut world = plant(Settings { controller_deadline: Some(ms(1_000)), ..slow }, 0);
    world.run_for(ms(2_000));
    world
}

/// A write that it has just received, behind so many polls.
fn slow_write(world: &mut World, polls: usize, poll: fn(&mut World) -> Option<usize>) -> usize {
    let mut last = 0;
    for _ in 0..polls {
        last = poll(world).unwrap();
        world.run_for(ms(350));
    }
    let write = world.follow(last, &[6, 0, 1, 0, 1]).unwrap();
    assert!(world.run_until(ms(500), |it| deliveries(it.history(), write) == 1));
    write
}

#[test]
fn resend_is_not_run_after_a_leader_that_lost_its_controller_left_the_write_in_doubt() {
    let mut world = slow_plant(Settings::default());
    let write = slow_write(&mut world, 3, |it| it.poll(B, 0));
    world.inject(Fault::StallPath(A), ms(9_000));
    world.run_for(ms(5_000));
    assert_ne!(world.leader(0), Some(A));
    let resend = world.resend_through(B, write).unwrap();
    world.run_for(ms(3_500));
    assert_eq!(deliveries(world.history(), write), 1);
    assert!(!world.history().requests[resend].heard);
}

#[test]
fn resend_is_not_run_after_a_fault_kept_the_answer_until_its_connection_had_closed() {
    for polls in [3, 300] {
        let mut world = slow_plant(Settings::default());
        let write = slow_write(&mut world, polls, |it| it.poll(B, 0));
        world.run_for(ms(60));
        world.inject(Fault::StallPath(A), ms(900));
        // Its missing acknowledgement moves the lead.
        world.poll(C, 0);
        world.run_for(ms(700));
        assert_ne!(world.leader(0), Some(A));
        world.part(write, Parting::Closes);
        world.run_for(ms(3_000));
        let resend = world.resend_through(B, write).unwrap();
        world.run_for(ms(2_000));
        assert_eq!(deliveries(world.history(), write), 1, "after {polls} polls");
        assert!(crate::is_held_back(&world.finish(), resend));
    }
}

#[test]
fn resend_is_not_run_after_a_floating_address_has_left_a_running_node() {
    for polls in [3, 300] {
        let mut world = slow_plant(Settings { floating_addresses: true, ..Settings::default() });
        let write = slow_write(&mut world, polls, |it| it.poll_floating(0));
        world.run_for(ms(60));
        world.inject(Fault::StallPath(A), ms(700));
        world.poll(C, 0);
        assert!(world.run_until(ms(1_000), |it| it.floating_holder(0) != Some(A)));
        world.run_for(ms(2));
        world.resend(write).unwrap();
        world.run_for(ms(4_000));
        assert_eq!(deliveries(world.history(), write), 1, "after {polls} polls");
    }
}

#[test]
fn write_to_unit_0_is_no_broadcast_unless_the_plant_file_says_so() {
    let usual = Settings::default();
    let load = Load { ids: &[Ids::Constant], unit: 0, ..usual.load };
    let mut world = slow_plant(Settings { load, source_addresses: true, ..usual });
    let write = slow_write(&mut world, 1, |it| it.poll(B, 0));
    world.run_for(ms(60));
    world.inject(Fault::Pause(A, Moment::Now), ms(600));
    world.run_for(ms(4_000));
    assert!(!world.history().requests[write].heard);
    world.resend(write);
    world.run_for(ms(2_000));
    assert_eq!(deliveries(world.history(), write), 1);
}

#[test]
fn resend_that_waits_out_a_new_leader_s_hold_is_not_run() {
    for wait in (300..1_000).step_by(100) {
        let (service_time, controller_timeout) = (ms(100), ms(1_000));
        let usual = Settings { service_time, controller_timeout, window: 4, ..Settings::default() };
        let steady = Settings { is_service_steady: true, ..usual };
        let mut world = plant(Settings { controller_deadline: Some(ms(2_000)), ..steady }, 0);
        world.run_for(ms(2_000));
        let write = slow_write(&mut world, 3, |it| it.poll(B, 0));
        // The controller has acknowledged it by then, and has yet to answer.
        world.run_for(ms(60));
        world.inject(Fault::CutController(A, 0), FOR_GOOD);
        world.poll(C, 0);
        world.run_for(ms(wait));
        assert_ne!(world.leader(0), Some(A));
        world.resend_through(B, write).unwrap();
        world.run_for(ms(4_000));
        assert_eq!(deliveries(world.history(), write), 1, "it ran again after {wait} ms");
    }
}

#[test]
fn overtaken_try_does_not_run_once_its_leader_has_been_elected_again() {
    for cut in (50..200).step_by(10) {
        let (service_time, controller_timeout) = (ms(250), ms(2_000));
        let slow =
            Settings { service_time, controller_timeout, run_once: true, ..Settings::default() };
        let mut world = plant(Settings { controller_deadline: Some(ms(2_000)), ..slow }, 0);
        world.run_for(ms(2_000));
        let poll = world.poll(B, 0).unwrap();
        world.run_for(ms(600));
        world.inject(Fault::HoldLink(B, A), ms(15));
        let first = world.follow(poll, &[6, 0, 1, 0, 1]).unwrap();
        world.run_for(ms(5));
        world.resend_through(C, first);
        world.run_for(ms(20));
        for (one, other) in [(A, B), (A, C), (B, C)] {
            world.inject(Fault::CutLink(one, other), ms(cut));
        }
        world.run_for(ms(3_000));
        assert_eq!(deliveries(world.history(), first), 1, "after a cut of {cut} ms");
    }
}

/// This is an assumption. The gate sees just what two programs on one host would send.
#[test]
// Open bug 1601.
#[should_panic(expected = "the command ran twice")]
fn frame_under_a_fixed_id_that_its_hasty_resend_has_overtaken_does_not_run() {
    let mut world = crate::resends::plant_with(&[qgate_sim::Ids::ByOrder]);
    world.poll(B, 0);
    world.run_for(ms(20));
    world.inject(Fault::HoldLink(B, A), ms(15));
    let first = world.write(B, 0).unwrap();
    world.run_for(ms(5));
    world.resend_through(C, first);
    world.run_for(ms(200));
    assert_eq!(deliveries(world.history(), first), 1, "the command ran twice");
}
