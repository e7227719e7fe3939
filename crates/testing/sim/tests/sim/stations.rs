//! What stations of each kind really see, and the two checkers that go by that alone.

use std::collections::HashSet;

use qgate_chain::Record;
use qgate_sim::check::Promise;
use qgate_sim::history::Request;
use qgate_sim::{Fault, History, Ids, Load, Moment, Parting, Settings, ms, run_seed};

use crate::repeats::two_equal_commands;
use crate::resends::{plant_with, write_in_flight};
use crate::{A, B, C, FOR_GOOD, counting, deliveries, passes, plant, records};

const OTHER_WRITE: [u8; 5] = [6, 0, 30, 0, 1];

#[test]
fn the_seeds_have_each_kind_of_station_retry_and_retries_of_each_kind() {
    let kinds = [Ids::Continuing, Ids::Constant, Ids::ByMessage, Ids::Rtu, Ids::ByOrder];
    let (mut missing, mut ways) = (kinds.to_vec(), HashSet::new());
    for history in (0..2_000).filter_map(|seed| run_seed(seed, false).ok()) {
        for (number, retry) in history.requests.iter().enumerate() {
            let first = &history.requests[retry.command];
            if retry.command != number && retry.heard {
                missing.retain(|&ids| ids != history.connections[retry.connection()].ids);
                let keeps_id = retry.ticket.transaction == first.ticket.transaction;
                ways.insert((retry.connection() == first.connection(), keeps_id));
            }
        }
        if missing.is_empty() && ways.len() == 4 {
            return;
        }
    }
    panic!("no retry of {missing:?} was confirmed, and the others had the ways {ways:?}");
}

#[test]
fn write_that_passes_a_poll_under_one_id_is_answered_after_it() {
    let mut world = plant_with(&[Ids::ByOrder]);
    world.inject(Fault::StallController(0), ms(30));
    let first = world.poll(B, 0).unwrap();
    let poll = world.follow(first, &[3, 0, 40, 0, 1]).unwrap();
    let write = world.follow(first, &[6, 0, 90, 0, 1]).unwrap();
    world.run_for(ms(100));
    let history = passes(world);
    assert!(history.requests[write].replies[0].0 < history.requests[poll].replies[0].0);
    assert!([first, poll, write].iter().all(|&it| history.requests[it].heard));
}

/// This is how the two polls of bug 96 can have changed places.
#[test]
fn poll_that_is_asked_again_is_answered_after_the_next_only_under_an_id_of_its_own() {
    for (ids, order) in [(&[Ids::Continuing], [1, 0]), (&[Ids::ByOrder], [0, 1])] {
        let usual = Settings { window: 4, ..Settings::default() };
        let mut world = plant(Settings { load: Load { ids, ..usual.load }, ..usual }, 0);
        world.inject(Fault::MuteController(0), ms(5));
        let first = world.poll(B, 0).unwrap();
        world.run_for(ms(10));
        world.follow(first, &[3, 0, 40, 0, 1]);
        world.run_for(ms(30));
        world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
        world.run_for(ms(100));
        let replies = &passes(world).connections[0].replies;
        assert_eq!([0, 1].map(|it| replies[it].request), order.map(Some), "{ids:?}");
    }
}

#[test]
fn pipeline_under_one_id_is_closed_where_a_reply_is_missing() {
    let mut world = plant_with(&[Ids::ByOrder]);
    let writes = [(); 3].map(|()| world.write(B, 0).unwrap());
    world.refuse(writes[1]);
    world.run_for(ms(400));
    assert!(world.history().connections[0].dropped_at.is_some());
    let history = passes(world);
    assert_eq!(writes.map(|it| history.requests[it].heard), [true, false, false]);
}

#[test]
fn rtu_station_gets_no_answer_that_it_has_given_up() {
    let mut world = plant_with(&[Ids::Rtu]);
    let first = write_in_flight(&mut world);
    world.inject(Fault::Pause(B, Moment::Now), ms(200));
    world.run_for(ms(190));
    world.stop_waiting(first);
    let second = world.follow(first, &OTHER_WRITE).unwrap();
    let history = passes(world);
    assert_eq!(history.requests[second].connection(), history.requests[first].connection());
    assert!(history.requests[first].answer().is_some());
    assert_eq!(history.delivered_at(&history.requests[first]), None);
}

#[test]
fn false_confirmations_are_found() {
    let flaws: [fn(&mut History); 4] = [
        // The first command's run can't confirm the second too.
        |history| {
            history.connections[0].replies[1].pdu = history.connections[0].replies[0].pdu.clone();
            history.deliveries.remove(1);
        },
        |history| history.connections[0].replies[1].pdu = OTHER_WRITE.into(),
        |history| history.connections[0].replies[1].pdu = [0x90, 10].into(),
        |history| history.deliveries[1].ran += ms(100),
    ];
    for (number, flaw) in flaws.into_iter().enumerate() {
        let mut history = two_equal_commands();
        flaw(&mut history);
        assert!(Promise::TrueConfirmations.check(&history).is_err(), "flaw {number}");
    }
}

#[test]
fn only_a_receipt_lets_an_equal_frame_run() {
    let mut history = two_equal_commands();
    let answered = history.connections[0].replies[0].at;
    history.connections[0].replies.clear();
    for (closed_after, is_settled) in [(None, false), (Some(90), true), (Some(110), false)] {
        history.connections[0].closed_at = closed_after.map(|it| answered + ms(it));
        assert_eq!(
            Promise::RepeatsHeldBack.check(&history).is_ok(),
            is_settled,
            "{closed_after:?}"
        );
    }
}

#[test]
fn retry_is_held_back_after_its_node_was_killed() {
    for ids in
        [&[Ids::Continuing], &[Ids::Constant], &[Ids::ByMessage], &[Ids::Rtu], &[Ids::ByOrder]]
    {
        let mut world = plant_with(ids);
        let first = write_in_flight(&mut world);
        world.inject(Fault::Kill(B, Moment::Now), FOR_GOOD);
        world.run_for(ms(200));
        world.resend_through(C, first).unwrap();
        world.run_for(ms(1_000));
        assert_eq!(deliveries(&passes(world), first), 1, "{ids:?}");
    }
}

#[test]
fn retry_is_held_back_while_a_cut_from_its_station_keeps_the_answer() {
    let mut world = plant_with(&[Ids::Continuing]);
    let first = write_in_flight(&mut world);
    world.inject(Fault::CutStations(B), ms(1_000));
    world.run_for(ms(500));
    world.part(first, Parting::Closes);
    world.resend_through(C, first).unwrap();
    world.run_for(ms(1_000));
    assert_eq!(deliveries(&passes(world), first), 1);
}

/// Bug 503.
#[test]
fn retry_does_not_run_after_it_has_got_the_refusal_that_a_cut_kept() {
    let mut world =
        counting(plant(Settings { tells_of_drops: true, window: 1, ..Settings::default() }, 0));
    world.inject(Fault::StallController(0), ms(80));
    world.write(C, 0);
    world.run_for(ms(10));
    let first = world.write(B, 0).unwrap();
    world.inject(Fault::CutStations(B), ms(180));
    world.run_for(ms(150));
    let retry = world.resend(first).unwrap();
    world.run_for(ms(1_000));
    let history = passes(world);
    let replies = &history.connections[history.requests[retry].connection()].replies;
    assert!(replies.iter().any(|it| it.is_refusal() && it.request == Some(retry)));
    assert_eq!(deliveries(&history, first), 0);
}

#[test]
fn timer_shifts_no_pipeline_whose_first_frames_were_equal_and_read_after_a_pause() {
    let mut world = plant_with(&[Ids::ByOrder]);
    world.poll(B, 0);
    world.run_for(ms(20));
    world.inject(Fault::Pause(B, Moment::Now), ms(250));
    world.run_for(ms(200));
    let first = world.write(B, 0).unwrap();
    world.repeat(first);
    world.run_for(ms(600));
    world.follow(first, &OTHER_WRITE);
    world.run_for(ms(100));
    passes(world);
}

#[test]
fn no_pipeline_is_shifted_by_an_equal_second_frame_that_the_network_held_up() {
    let usual = Settings { controller_timeout: ms(1_000), ..Settings::default() };
    let mut world =
        plant(Settings { load: Load { ids: &[Ids::ByOrder], ..usual.load }, ..usual }, 0);
    world.inject(Fault::StallController(0), ms(250));
    let first = world.write(B, 0).unwrap();
    world.lose_next_segment(first, ms(200));
    world.repeat(first);
    world.run_for(ms(500));
    let history = passes(world);
    assert!(
        history.connections[0].replies.is_empty() && history.connections[0].broken_at.is_some()
    );
}

#[test]
fn pipeline_whose_first_write_was_dropped_alone_takes_no_later_confirmation_for_it() {
    let mut world = plant_with(&[Ids::ByOrder]);
    let dropped = world.write(B, 0).unwrap();
    world.refuse(dropped);
    world.run_for(ms(300));
    world.follow(dropped, &OTHER_WRITE);
    world.poll(B, 0);
    world.run_for(ms(100));
    assert!(!passes(world).requests[dropped].heard);
}

/// This describes a limit that the manual assumes away: the station's timeout is under TCP's first wait.
#[test]
fn station_with_one_id_falls_a_reply_behind_if_its_retry_crosses_a_lost_answer() {
    let mut world = plant_with(&[Ids::Constant]);
    let first = write_in_flight(&mut world);
    world.inject(Fault::CutStations(B), ms(100));
    world.run_for(ms(170));
    let retry = world.resend(first).unwrap();
    world.inject(Fault::StallController(0), ms(45));
    assert!(world.run_until(ms(100), |it| it.history().requests[retry].heard));
    let next = world.follow(first, &OTHER_WRITE).unwrap();
    world.run_for(ms(100));
    let mut history = passes(world);
    let taken = history.connections[0].replies.iter().find(|it| it.request == Some(next));
    assert_eq!(taken.map(|it| &*it.pdu), history.requests[retry].answer());
    // A reply that nothing kept has no excuse.
    history.connections[0].replies.iter_mut().for_each(|it| it.written_at = it.at);
    assert!(Promise::TrueConfirmations.check(&history).is_err());
}

/// Bug 1305.
#[test]
fn write_under_a_fixed_id_that_is_held_up_until_its_retry_runs_once_at_most() {
    for elsewhere in [true, false] {
        // On the same connection, the dropped first try has spent the id.
        assert_eq!(runs_if_held_up_until_its_retry(true, elsewhere), usize::from(elsewhere));
    }
}

/// This is the assumption of `unprobed_hosts`. The gate sees just what two programs on one host would send.
#[test]
// Open bug 1305.
#[should_panic(expected = "the command ran twice")]
fn so_it_does_if_its_station_is_not_probed() {
    assert_eq!(runs_if_held_up_until_its_retry(false, true), 1, "the command ran twice");
}

fn runs_if_held_up_until_its_retry(probes_stations: bool, elsewhere: bool) -> usize {
    let usual = qgate_sim::Settings { probes_stations, ..Default::default() };
    let load = qgate_sim::Load { ids: &[Ids::Constant], patience: ms(199), ..usual.load };
    let mut world = crate::plant(qgate_sim::Settings { load, ..usual }, 0);
    let poll = world.poll(B, 0).unwrap();
    world.run_for(ms(20));
    world.lose_next_segment(poll, ms(200));
    let first = world.write(B, 0).unwrap();
    world.run_for(ms(199));
    world.stop_waiting(first);
    _ = if elsewhere { world.resend_through(C, first) } else { world.resend(first) };
    world.run_for(ms(200));
    deliveries(&passes(world), first)
}

#[test]
fn writes_behind_a_break_are_counted_though_their_node_is_soon_killed() {
    let mut world = plant_with(&[Ids::ByOrder]);
    for _ in 0..2 {
        let writes = [(); 200].map(|()| world.write(B, 0).unwrap());
        world.refuse(writes[0]);
        world.run_for(ms(50));
        world.connect_anew(writes[0]);
    }
    world.inject(Fault::Kill(B, Moment::Now), ms(10));
    let history = passes(world);
    let of_the_flood = |(_, record)| match record {
        Record::Write(write) => u64::from(Request::name_in(&write).is_some_and(|it| it.1 > 0)),
        Record::Refused { count, .. } => count,
        _ => 0,
    };
    assert!(records(&history).map(of_the_flood).sum::<u64>() >= 400);
}
