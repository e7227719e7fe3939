//! One slow disk, controller or station must not stop another.

use std::ops::Range;
use std::time::Duration;

use qgate_cell::Reply;
use qgate_chain::Record;
use qgate_sim::{Fault, Ids, LinkQuality, Load, Moment, Settings, World, ms, us};

use crate::{A, B, C, lost_writes, passes, plant, write};

/// Each flush of `A` takes too long for a vote, and too little for a stall.
fn drag_the_disk(world: &mut World, rounds: usize) {
    for _ in 0..rounds {
        world.inject(Fault::StallDisk(A), ms(70));
        world.run_for(ms(71));
    }
}

#[test]
fn the_lead_stays_away_from_a_disk_that_is_too_slow_for_an_election_until_it_recovers() {
    for seed in 0..4 {
        let mut world = plant(Settings::default(), seed);
        world.inject(Fault::Shutdown(A), ms(200));
        world.run_for(ms(190));
        let term = world.status(B, 0).unwrap().term;
        world.set_loaded(true);
        drag_the_disk(&mut world, 70);
        assert_eq!(world.status(B, 0).unwrap().term, term, "seed {seed}");
        world.send_stations_home();
        assert!(world.run_until(ms(5_000), |world| world.leader(0) == Some(A)));
        assert_eq!(lost_writes(&passes(world), A), [0; 0]);
    }
}

#[test]
fn no_poll_is_lost_to_a_write_that_two_slow_disks_keep_from_committing() {
    for (seed, node) in (0..).zip([A, B, C]) {
        let mut world = plant(Settings::default(), seed);
        [B, C].into_iter().for_each(|node| world.inject(Fault::StallDisk(node), ms(1_000)));
        let mut polls = Vec::new();
        for _ in 0..40 {
            let write = world.write(node, 0).unwrap();
            polls.extend(world.follow(write, &[3, 0, 0, 0, 20]));
            world.write(node, 0);
            world.run_for(ms(20));
        }
        let history = passes(world);
        polls.retain(|&poll| history.requests[poll].answer().is_none());
        assert_eq!(polls, [0; 0], "on node {node}");
    }
}

/// Sends a write, a poll and a write, `gap` apart. Returns the node and the stall of each lost poll.
fn polls_lost_as_two_slow_disks_come_back(
    seeds: Range<u64>,
    gap: Duration,
    stalls: &[u64],
) -> Vec<(usize, u64)> {
    let mut losses = Vec::new();
    let pause = |world: &mut World| {
        if !gap.is_zero() {
            world.run_for(gap);
        }
    };
    for seed in seeds {
        let node = [A, B, C][seed as usize % 3];
        let mut world = plant(Settings::default(), seed);
        let mut polls = Vec::new();
        for &stall in stalls {
            [B, C].into_iter().for_each(|node| world.inject(Fault::StallDisk(node), ms(stall)));
            for _ in 0..stall / 20 + 10 {
                let write = world.write(node, 0).unwrap();
                pause(&mut world);
                polls.extend(world.follow(write, &[3, 0, 0, 0, 20]).map(|poll| (stall, poll)));
                pause(&mut world);
                world.follow(write, &[6, 0, 0, 0, 1]);
                world.run_for(ms(20) - 2 * gap);
            }
        }
        let history = passes(world);
        polls.retain(|&(_, poll)| history.requests[poll].answer().is_none());
        losses.extend(polls.iter().map(|&(stall, _)| (node, stall)));
    }
    losses
}

#[test]
fn no_poll_is_lost_to_a_write_that_commits_as_two_slow_disks_come_back() {
    let stalls = Vec::from_iter((20..130).step_by(3).chain([450]));
    for gap in [Duration::ZERO, us(100)] {
        // The tests below have the shortest four stalls.
        let lost = polls_lost_as_two_slow_disks_come_back(0..24, gap, &stalls);
        assert!(lost.iter().all(|&(_, stall)| stall <= 29), "{lost:?}");
    }
}

/// After a slow commit the poll has only 4.5 ms before the next write passes it (bug 3280).
#[test]
fn a_relayed_poll_between_two_writes_waits_for_no_other_packet() {
    let usual = Settings::default();
    let load = Load { gap: ms(30), polls: 1.0, ..usual.load };
    let mut world = plant(Settings { load, window: 32, ..usual }, 0);
    world.set_loaded(true);
    let pairs = Vec::from_iter((0..200_u8).map(|number| {
        let write = world.write(B, 0).unwrap();
        world.follow(write, &[3, 0, 0, 0, 20]);
        let next = world.follow(write, &[6, 0, 0, 0, number]).unwrap();
        world.run_for(us(17_130));
        [write, next]
    }));
    let history = passes(world);
    let answered = |request: usize| history.requests[request].replies[0].0;
    let mut waits = Vec::from_iter(pairs.iter().map(|it| answered(it[1]) - answered(it[0])));
    waits.sort();
    // The poll and the commit take under 3.2 ms together.
    assert!(waits[waits.len() * 9 / 10] < us(3_500), "{waits:?}");
}

/// The poll then leaves just as the next write's patience ends, and can lose that race (bug 501).
/// With bug 500, a third of the leaders lost it.
#[test]
fn hardly_a_poll_is_lost_to_a_write_that_commits_just_before_the_next_would_pass() {
    let mut lost =
        polls_lost_as_two_slow_disks_come_back(0..300, Duration::ZERO, &[20, 23, 26, 29]);
    // The test below has the rest.
    lost.retain(|&(_, stall)| stall > 23);
    assert!(lost.len() <= 9, "{lost:?}");
}

/// Requests that are read together are dated early, and have less patience.
#[test]
// Open bug 501.
#[should_panic(expected = "a poll was lost")]
fn no_poll_that_is_read_together_with_its_writes_is_lost_as_two_slow_disks_come_back() {
    let lost = polls_lost_as_two_slow_disks_come_back(0..100, Duration::ZERO, &[20, 23]);
    assert_eq!(lost, [], "a poll was lost");
}

#[test]
fn no_poll_between_two_writes_is_lost_to_a_short_stall_of_two_disks() {
    assert_eq!(polls_lost_as_two_slow_disks_come_back(0..300, us(100), &[20, 23, 26, 29]), []);
}

#[test]
// Open bug 501.
#[should_panic(expected = "a poll was lost")]
fn no_poll_that_is_read_together_with_its_writes_is_lost_to_a_stall_of_26_or_29_ms() {
    for seed in 0..1_000 {
        let lost =
            polls_lost_as_two_slow_disks_come_back(seed..seed + 1, Duration::ZERO, &[26, 29]);
        assert_eq!(lost, [], "seed {seed}: a poll was lost");
    }
}

#[test]
fn a_node_that_stops_ends_the_polls_of_a_cell_that_was_removed_before_it_began() {
    let mut world =
        World::new(Settings { controllers_per_cell: 1, lacks_ids: true, ..Settings::default() }, 0);
    [B, C].into_iter().for_each(|node| world.inject(Fault::Isolate(node), ms(2_000)));
    world.run_for(ms(10));
    let poll = world.poll(A, 0).unwrap();
    world.run_for(ms(10));
    world.inject(Fault::Unlist(A, 0), ms(2_000));
    world.inject(Fault::Shutdown(A), ms(2_000));
    world.run_for(ms(1_500));
    assert!(world.status(A, 0).is_none(), "it has not stopped");
    assert_eq!(world.history().requests[poll].replies.len(), 1);
}

/// A line without ids, whose nodes are 60 ms apart.
fn distant_nodes() -> Settings {
    Settings {
        lacks_ids: true,
        links: LinkQuality::clear(ms(60)),
        controller_deadline: Some(ms(400)),
        ..Settings::default()
    }
}

#[test]
// Open bug 2362.
#[should_panic(expected = "the cell never took writes")]
fn distant_nodes_elect_a_leader() {
    for seed in 0..32 {
        let is_writable =
            World::new(distant_nodes(), seed).run_until(ms(30_000), World::is_writable);
        assert!(is_writable, "seed {seed}: the cell never took writes");
    }
}

#[test]
fn a_line_without_ids_is_served_by_distant_nodes_if_its_own_deadline_allows() {
    // Such nodes often elect nobody (bug 2362), so they drift apart only once they have a leader.
    let mut world = plant(Settings { links: Settings::default().links, ..distant_nodes() }, 0);
    for latency in 1..=60 {
        world.inject(Fault::Degrade(LinkQuality::clear(ms(latency))), crate::FOR_GOOD);
        world.run_for(ms(100));
    }
    world.run_for(ms(5_000));
    for _ in 0..5 {
        let requests = [world.poll(A, 0).unwrap(), world.write(A, 1).unwrap()];
        world.run_for(ms(400));
        assert!(requests.iter().all(|&it| world.history().requests[it].answer().is_some()));
    }
}

#[test]
fn a_station_with_one_id_gets_no_answer_that_an_unanswered_probe_has_held_up() {
    const POLL: [u8; 5] = [3, 0, 40, 0, 20];
    let usual =
        Settings { one_connection: true, controller_timeout: ms(3_000), ..Settings::default() };
    let mut world =
        plant(Settings { load: Load { ids: &[Ids::Constant], ..usual.load }, ..usual }, 0);
    let first = world.poll(C, 0).unwrap();
    world.run_for(ms(2_000));
    world.inject(Fault::MuteController(0), ms(300));
    world.inject(Fault::Shutdown(A), crate::FOR_GOOD);
    let polls = [1_000, 5_000].map(|wait| {
        world.run_for(ms(wait));
        if wait > 1_000 {
            world.connect_anew(first);
        }
        world.follow(first, &POLL).unwrap()
    });
    world.run_for(ms(100));
    assert_eq!(polls.map(|it| world.history().requests[it].answer().is_some()), [false, true]);
}

#[test]
fn a_stop_loses_no_refusal_of_a_cell_that_has_not_begun_and_has_lost_its_controllers() {
    for seed in 0..8 {
        let mut world =
            World::new(Settings { controllers_per_cell: 1, ..Settings::default() }, seed);
        world.inject(Fault::Isolate(C), ms(200));
        world.run_for(ms(2));
        let refused = world.write(C, 0).unwrap();
        world.run_for(ms(5));
        world.inject(Fault::Unlist(C, 0), ms(100));
        world.inject(Fault::Shutdown(C), ms(300));
        world.run_for(ms(100));
        assert!(crate::logged(&passes(world), refused).is_some());
    }
}

#[test]
fn refusal_on_a_disk_that_is_restored_after_many_restarts_is_logged_once() {
    let mut world = plant(Settings::default(), 0);
    world.inject(Fault::Isolate(C), ms(600));
    world.run_for(ms(100));
    world.write(C, 0).unwrap();
    world.run_for(ms(400));
    world.back_up(C);
    restore_after_many_restarts(world);
}

#[test]
fn write_that_ran_as_its_node_was_cut_off_is_not_called_dropped_after_a_restore() {
    let mut world = plant(Settings::default(), 0);
    let ran = world.write(C, 0).unwrap();
    let len = world.status(A, 0).unwrap().len;
    while world.status(A, 0).unwrap().len == len {
        world.run_for(us(10));
    }
    world.inject(Fault::Isolate(C), ms(600));
    world.run_for(ms(500));
    assert_eq!(crate::deliveries(world.history(), ran), 1);
    world.back_up(C);
    restore_after_many_restarts(world);
}

/// The chain must then note that C's disk had a write, and not log that again.
fn restore_after_many_restarts(mut world: World) {
    world.run_for(ms(500));
    for _ in 0..70 {
        world.inject(Fault::Kill(C, Moment::Now), ms(10));
        world.run_for(ms(100));
    }
    world.inject(Fault::RollBack(C), ms(10));
    world.run_for(ms(500));
    let is_note = |it| matches!(it, Record::Note { text, .. } if text.contains("had a write of"));
    assert_eq!(crate::records(&passes(world)).filter(|it| is_note(it.1)).count(), 1);
}

/// A station with one id has only their order to go by.
#[test]
fn a_blip_of_a_follower_leaves_a_connections_polls_in_order() {
    for (seed, blip) in (0..).zip((20..80).step_by(5)) {
        let settings =
            Settings { service_time: ms(15), controller_timeout: ms(1_000), ..Settings::default() };
        let mut world = plant(settings, seed);
        let first = world.poll(B, 0).unwrap();
        let polls =
            Vec::from_iter((1..20).map(|at| world.follow(first, &[3, 0, at, 0, 1]).unwrap()));
        world.run_for(ms(10));
        world.inject(Fault::ResetLink(A, B), ms(blip));
        world.run_for(ms(2_000));
        let history = passes(world);
        let replies = polls.iter().map(|&poll| &history.requests[poll].replies[0]);
        assert!(replies.clone().all(|(_, it)| matches!(it, Reply::Answer(_))), "{blip} ms");
        assert!(replies.is_sorted_by_key(|(at, _)| *at), "{blip} ms");
    }
}

#[test]
fn a_blip_of_a_follower_has_no_slow_poll_wait_for_its_second_copy() {
    let (service_time, controller_timeout) = (ms(300), ms(2_000));
    let mut world = plant(Settings { service_time, controller_timeout, ..Settings::default() }, 0);
    let first = world.poll(B, 0).unwrap();
    let second = world.follow(first, &[3, 0, 1, 0, 1]).unwrap();
    world.run_for(ms(10));
    world.inject(Fault::ResetLink(A, B), ms(30));
    world.run_for(ms(700));
    for poll in [first, second] {
        assert!(matches!(world.history().requests[poll].replies[..], [(_, Reply::Answer(_))]));
    }
}

#[test]
// Open bug 473.
#[should_panic(expected = "the write was dropped")]
fn the_second_copy_of_a_poll_that_has_been_answered_costs_no_write() {
    let (service_time, controller_timeout) = (ms(300), ms(2_000));
    let settings = Settings { service_time, controller_timeout, window: 1, ..Settings::default() };
    let mut world = plant(settings, 0);
    let poll = world.poll(B, 0).unwrap();
    world.run_for(ms(10));
    world.inject(Fault::ResetLink(A, B), ms(30));
    assert!(world.run_until(ms(700), |it| !it.history().requests[poll].replies.is_empty()));
    assert!(crate::forwards(&mut world, B), "the write was dropped");
}

#[test]
// Open bug 1082.
#[should_panic(expected = "the write was dropped")]
fn write_behind_a_broadcast_to_a_device_that_delays_its_acknowledgements_runs() {
    let mut world = plant(
        Settings {
            broadcasts: true,
            ack_delay: ms(200),
            retransmit_after: None,
            ..Settings::default()
        },
        0,
    );
    let first = write(&mut world, B);
    world.follow(first, &[6, 0, Settings::BROADCAST, 0, 1]);
    world.run_for(ms(60));
    let next = write(&mut world, B);
    assert!(passes(world).requests[next].heard, "the write was dropped");
}

#[test]
fn a_new_leader_does_not_wait_for_writes_that_a_line_without_ids_keeps_from_the_old_one() {
    let settings = Settings {
        lacks_ids: true,
        source_addresses: true,
        service_time: ms(8),
        controller_deadline: Some(ms(1_000)),
        ..Settings::default()
    };
    let mut world = plant(settings, 0);
    world.run_for(ms(3_000));
    for _ in 0..20 {
        write(&mut world, B);
    }
    let queued = [(); 8].map(|()| world.write(B, 0).unwrap());
    world.run_for(ms(5));
    world.inject(Fault::Shutdown(A), ms(2_000));
    assert!(world.run_until(ms(50), |it| it.leader(0).is_some_and(|node| node != A)));
    let have_ended =
        |world: &World| queued.iter().all(|&it| !world.history().requests[it].replies.is_empty());
    assert!(world.run_until(ms(100), have_ended), "they stay open");
    passes(world);
}
