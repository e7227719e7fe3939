//! Where the lead goes after a fault, and what a lost machine costs.

use std::collections::{HashMap, HashSet};

use qgate_chain::Record;
use qgate_sim::{Fault, History, LinkQuality, Load, Moment, NODES, Settings, Time, World, ms, us};

use crate::{
    A, B, C, FOR_GOOD, deliveries, forwards, logged, lost_writes, on_loopback, on_one_cell,
    on_one_loopback_cell, passes, plant, records, write,
};

/// Ten milliseconds' worth of the writes that two nodes' stations send to a third of a hall.
const LOSS_MAX: usize = 36;

/// 42 cells with 16,600 writes and 66,400 polls a second.
fn hall_in_flood(usual: Settings) -> World {
    let load = Load { gap: us(6_072), polls: 0.8, ..usual.load };
    let mut world = plant(Settings { cells: 42, controllers_per_cell: 4, load, ..usual }, 1);
    world.set_loaded(true);
    world.run_for(ms(30));
    world
}

/// The controllers with a write whose outcome a new leader didn't know. It logs those that it knows
/// straight after its term's first record.
fn held_controllers(history: &History, since: Time) -> HashSet<usize> {
    let requests: HashMap<_, _> = history.requests.iter().map(|it| (Some(it.name()), it)).collect();
    let mut held = HashSet::new();
    for cell in &history.cells {
        let mut open = HashMap::new();
        let records = cell.chain().iter().map(|entry| Record::decode(&entry.body).unwrap());
        let mut records = (0..).zip(records).peekable();
        while let Some((index, record)) = records.next() {
            match record {
                Record::Write(write) => {
                    _ = open.insert(index, requests[&qgate_sim::history::Request::name_in(&write)])
                }
                Record::Outcomes(list) => list.for_each(|(of, _)| _ = open.remove(&of)),
                Record::Term { .. } => {
                    if let Some(&(_, Record::Outcomes(list))) = records.peek() {
                        list.for_each(|(of, _)| _ = open.remove(&of));
                    }
                    held.extend(open.values().filter(|it| it.sent < since).map(|it| it.controller));
                }
                _ => {}
            }
        }
    }
    held
}

/// Node A leads a third of the cells, and follows in the rest. Returns the history, with the writes
/// that were lost where it led. None may be lost elsewhere.
fn suffer(settings: Settings, fault: Fault) -> (History, Vec<usize>) {
    let mut world = hall_in_flood(settings);
    world.inject(fault, ms(300));
    world.run_for(ms(400));
    let history = passes(world);
    let lost = lost_writes(&history, A);
    println!("{fault:?} lost {} writes", lost.len());
    assert!(lost.iter().all(|&write| history.cell_of(write) % 3 == A), "a follower lost writes");
    (history, lost)
}

fn costs_under_ten_milliseconds(settings: Settings, fault: Fault) {
    let (_, lost) = suffer(settings, fault);
    assert!(lost.len() <= LOSS_MAX, "{} writes were lost", lost.len());
}

/// Nothing shows that the machine hasn't merely stalled, so a write in flight may yet arrive.
fn shuts_only_controllers_with_a_write_in_flight(fault: Fault) {
    costs_under_ten_milliseconds(on_loopback(), fault);
    let (history, mut lost) = suffer(Settings::default(), fault);
    let held = held_controllers(&history, history.faults[0].1.start);
    assert!(held.len() <= 42 * 4 / 3 / 2, "{} controllers were held", held.len());
    lost.retain(|&write| !held.contains(&history.requests[write].controller));
    assert!(lost.len() <= LOSS_MAX, "{} writes to other controllers were lost", lost.len());
}

#[test]
fn leader_without_power() {
    shuts_only_controllers_with_a_write_in_flight(Fault::PowerCut(A, Moment::Now));
}

#[test]
fn paused_leader() {
    shuts_only_controllers_with_a_write_in_flight(Fault::Pause(A, Moment::Now));
}

#[test]
fn killed_leader() {
    shuts_only_controllers_with_a_write_in_flight(Fault::Kill(A, Moment::Now));
}

#[test]
fn isolated_leader() {
    shuts_only_controllers_with_a_write_in_flight(Fault::Isolate(A));
}

/// A hypervisor stops a machine and its packets for a little longer than its peers will wait.
#[test]
fn elections_during_a_short_freeze_lose_no_write() {
    let usual = Settings::default();
    let load = Load { gap: us(6_072), polls: 0.8, ..usual.load };
    let usual = Settings { flush_wait: ms(1), crowding: 0.365, ..usual };
    let mut world = plant(Settings { cells: 6, controllers_per_cell: 4, load, ..usual }, 1);
    world.set_loaded(true);
    world.run_for(ms(50));
    world.inject(Fault::Pause(A, Moment::Now), ms(26));
    world.inject(Fault::StallCable(A), ms(26));
    world.run_for(ms(100));
    assert_ne!(world.leader(0), Some(A));
    assert!(world.run_until(ms(3_000), |world| world.leader(0) == Some(A)));
    world.run_for(ms(100));
    assert_eq!(lost_writes(&passes(world), usize::MAX), [0; 0]);
}

#[test]
fn rolling_restart_loses_no_write_of_another_nodes_station() {
    for node in NODES {
        let mut world = plant(Settings { cells: 3, ..Settings::default() }, node as u64);
        world.set_loaded(true);
        world.run_for(ms(50));
        world.inject(Fault::Shutdown(node), ms(200));
        assert!(world.run_until(ms(100), |world| world.status(node, 0).is_none()), "it drains");
        world.run_for(ms(3_000));
        assert_eq!(lost_writes(&passes(world), node), [0; 0]);
    }
}

#[test]
fn leaders_spread_back_without_losing_a_write() {
    let mut world = plant(Settings { cells: 3, ..Settings::default() }, 0);
    world.inject(Fault::Kill(A, Moment::Now), ms(200));
    world.run_for(ms(100));
    // The stations connect once all their nodes are up, or the lead would stay where they are.
    world.run_for(ms(110));
    assert_eq!(world.leader(0), Some(B));
    world.set_loaded(true);
    let spread = |world: &World| (0..3).all(|cell| world.leader(cell) == Some(cell));
    assert!(world.run_until(ms(30_000), spread));
    world.run_for(ms(100));
    assert_eq!(lost_writes(&passes(world), usize::MAX), [0; 0]);
}

#[test]
fn lead_follows_the_stations_without_losing_a_write() {
    on_one_cell(|mut world| {
        for _ in 0..2_500 {
            world.write(C, 0);
            world.run_for(ms(2));
        }
        assert_eq!(world.leader(0), Some(C));
        assert_eq!(lost_writes(&passes(world), usize::MAX), [0; 0]);
    });
}

#[test]
fn lead_follows_the_stations_only_once_a_slow_controller_has_no_write() {
    let settings = Settings {
        service_time: ms(400),
        controller_deadline: Some(ms(3_000)),
        controller_timeout: ms(2_000),
        ..Settings::default()
    };
    let mut world = plant(settings, 0);
    world.write(B, 0);
    for step in 0..1_000 {
        if step < 500 && step % 30 == 0 {
            world.write(B, 0);
        }
        world.poll(C, 1);
        world.run_for(ms(10));
        if world.leader(0) != Some(A) {
            break;
        }
    }
    let mut writes = world.history().deliveries.iter().filter(|it| it.write.is_some());
    assert!(writes.clone().count() > 5 && writes.all(|it| it.returned_at.is_some()));
    assert!(world.run_until(ms(50), |it| it.leader(0) == Some(C)));
}

#[test]
fn lead_returns_soon_to_a_node_that_failed_once_but_not_to_one_that_keeps_failing() {
    on_one_cell(|mut world| {
        world.run_for(ms(1_000));
        for expected in [true, false, false] {
            world.inject(Fault::Pause(A, Moment::Now), ms(100));
            world.run_for(ms(700));
            assert_eq!(world.leader(0) == Some(A), expected);
        }
        assert!(world.run_until(ms(2_000), |world| world.leader(0) == Some(A)));
        passes(world);
    });
}

#[test]
fn one_cut_link_strands_nobody() {
    for fault in [Fault::CutLink(A, B), Fault::CutOneWay(A, B), Fault::CutOneWay(B, A)] {
        on_one_cell(|mut world| {
            world.inject(fault, FOR_GOOD);
            // The lead goes to the third node after up to about 600 ms.
            world.run_for(ms(700));
            assert!(NODES.into_iter().all(|node| forwards(&mut world, node)), "{fault:?}");
            passes(world);
        });
    }
}

#[test]
// Open bug 2361.
#[should_panic(expected = "a node was stranded")]
fn one_cut_link_strands_nobody_for_over_500_ms() {
    for seed in 0..100 {
        for fault in [Fault::CutLink(A, B), Fault::CutOneWay(A, B), Fault::CutOneWay(B, A)] {
            let mut world = plant(Settings::default(), seed);
            world.inject(fault, FOR_GOOD);
            world.run_for(ms(500));
            let is_served = NODES.into_iter().all(|node| forwards(&mut world, node));
            assert!(is_served, "seed {seed}: a node was stranded by {fault:?}");
            passes(world);
        }
    }
}

#[test]
fn one_slow_flush_does_not_put_off_the_bridging_of_a_cut_link() {
    on_one_cell(|mut world| {
        let handovers = |world: &World| world.status(A, 0).unwrap().counters.handovers;
        let before = handovers(&world);
        world.inject(Fault::CutLink(A, B), FOR_GOOD);
        while handovers(&world) == before {
            world.run_for(us(50));
        }
        world.inject(Fault::StallDisk(C), ms(40));
        world.run_for(ms(50));
        assert!(forwards(&mut world, B));
        passes(world);
    });
}

#[test]
fn node_that_once_lost_a_controller_still_bridges_a_cut_link() {
    on_one_cell(|mut world| {
        world.inject(Fault::CutController(A, 0), ms(1_500));
        write(&mut world, A);
        world.run_for(ms(5_000));
        world.inject(Fault::CutLink(B, C), FOR_GOOD);
        world.run_for(ms(100));
        assert!(NODES.into_iter().all(|node| forwards(&mut world, node)));
        passes(world);
    });
}

#[test]
fn lead_leaves_a_node_that_cannot_reach_a_controller() {
    on_one_cell(|mut world| {
        world.inject(Fault::CutController(A, 0), FOR_GOOD);
        write(&mut world, A);
        world.run_for(ms(1_500));
        assert_ne!(world.leader(0), Some(A));
        assert!(forwards(&mut world, A));
        passes(world);
    });
}

#[test]
fn leader_paused_with_a_permit_in_hand_is_not_overtaken() {
    on_one_cell(|mut world| {
        // It wakes after the election, and before the fence closes on its write.
        world.inject(Fault::Pause(A, Moment::BeforeWrite), ms(31));
        let first = world.write(B, 0).unwrap();
        world.run_for(ms(25));
        assert_eq!(world.leader(0), Some(B));
        let (second, elsewhere) = (world.write(C, 0).unwrap(), world.write(C, 1).unwrap());
        world.run_for(ms(6));
        assert_eq!([second, elsewhere].map(|write| deliveries(world.history(), write)), [0, 1]);
        world.run_for(ms(50));
        assert_eq!([first, second].map(|write| deliveries(world.history(), write)), [1, 1]);
        passes(world);
    });
}

/// A goes on sending what it has committed until the last moment, while B has a write waiting.
#[test]
fn deposed_leader_that_sends_until_the_last_moment_is_not_overtaken() {
    on_one_loopback_cell(|mut world| {
        let began = world.now();
        // A burst is dated from when its node last looked, which is long ago for an idle one.
        world.poll(A, 1);
        world.run_for(us(300));
        (0..150).for_each(|_| _ = world.write(A, 0));
        world.run_for(ms(3));
        [B, C].into_iter().for_each(|node| world.inject(Fault::CutLink(A, node), FOR_GOOD));
        world.run_for(ms(30));
        assert_eq!(world.leader(0), Some(B));
        let waiting = world.write(B, 0).unwrap();
        world.run_for(ms(50));
        let history = passes(world);
        assert_eq!(deliveries(&history, waiting), 1);
        let sent = history.deliveries.iter().map(|got| got.sent - began);
        assert!(sent.into_iter().any(|after| (ms(42)..ms(45)).contains(&after)), "A ended early");
    });
}

/// Pauses the leader once it has streamed a leased write, and sends another write to that controller.
fn pause_between_two_writes(usual: Settings, seed: u64, pause: Time) -> (History, [usize; 2]) {
    let usual = if seed.is_multiple_of(2) { usual } else { on_loopback() };
    let links = LinkQuality::clear(us(100));
    let settings = Settings { links, flush_time: ms(1), wire_time: us(100), ..usual };
    let mut world = plant(Settings { service_time: us(100), ..settings }, seed);
    world.write(B, 0);
    world.run_for(ms(5));
    let first = world.write(B, 0).unwrap();
    world.run_for(us(700));
    world.inject(Fault::Pause(A, Moment::Now), pause);
    world.run_for(ms(1));
    let second = world.write(C, 0).unwrap();
    world.run_for(pause + ms(50));
    (passes(world), [first, second])
}

/// How often each of those two arrived.
fn pause_with_a_leased_write(usual: Settings, seed: u64, pause: Time) -> [usize; 2] {
    let (history, writes) = pause_between_two_writes(usual, seed, pause);
    writes.map(|write| deliveries(&history, write))
}

#[test]
fn write_that_comes_just_after_a_silent_leaders_last_is_not_lost() {
    for seed in 0..8 {
        let addressed = Settings { source_addresses: true, ..Settings::default() };
        assert_eq!(pause_with_a_leased_write(addressed, seed, ms(100)), [0, 1]);
    }
}

#[test]
fn leader_that_wakes_before_any_hold_could_end_gets_its_lease_back() {
    (0..8).for_each(|seed| {
        assert_eq!(pause_with_a_leased_write(Settings::default(), seed, ms(38)), [1, 1])
    });
}

#[test]
fn leader_that_wakes_as_its_lease_lapses_overtakes_no_write() {
    let mut lost = Vec::new();
    for step in 0..80 {
        let pause = ms(38) + us(100 * step);
        assert_eq!(pause_with_a_leased_write(on_loopback(), step, pause)[1], 1);
        let addressed = Settings { source_addresses: true, ..Settings::default() };
        assert_eq!(pause_with_a_leased_write(addressed, step, pause)[1], 1, "after {pause:?}");
        // Without the address, only the old leader's word can end the hold. The second write must leave
        // 44 ms after the pause began, and that word and three probes take up to 1.5 ms.
        let [_, second] = pause_with_a_leased_write(Settings::default(), step, pause);
        assert!(second == 1 || pause > us(42_500), "after {pause:?}");
        lost.extend((second != 1 && pause <= ms(43)).then_some(pause));
    }
    assert!(lost.len() <= 1, "after {lost:?}");
}

#[test]
// Open bug 4342.
#[should_panic(expected = "the later write was lost")]
fn leader_that_wakes_within_43_ms_costs_no_later_write() {
    for step in 0..1_000 {
        let pause = ms(43) - us(step % 50);
        let [_, second] = pause_with_a_leased_write(Settings::default(), 2 * step, pause);
        assert!(second == 1, "the later write was lost after {pause:?}");
    }
}

#[test]
fn leader_that_wakes_without_its_source_address_costs_no_later_write() {
    let addressed = Settings { source_addresses: true, ..Settings::default() };
    let mut lost = Vec::new();
    for step in 0..40 {
        let pause = ms(19) + us(500 * step);
        let (history, [_, second]) = pause_between_two_writes(addressed.clone(), 2 * step, pause);
        // One that wakes amid the election may log the write itself, and must then drop it (bug 250).
        let (index, _) = logged(&history, second).expect("it is logged");
        let mut before = records(&history).take_while(|it| it.0 < index);
        let has_successor = before.any(|it| matches!(it.1, Record::Term { term: 2.., .. }));
        let is_amid_election = !has_successor && (us(19_500)..ms(22)).contains(&pause);
        assert!(deliveries(&history, second) == 1 || is_amid_election, "after {pause:?}");
        lost.extend((deliveries(&history, second) != 1).then_some(pause));
    }
    assert!(lost.len() <= 1, "after {lost:?}");
}

#[test]
// Open bug 4342.
#[should_panic(expected = "the later write was lost")]
fn leader_that_wakes_amid_the_election_costs_no_later_write() {
    let addressed = Settings { source_addresses: true, ..Settings::default() };
    for step in 0..1_000 {
        let pause = ms(19) + us(25 * (step % 120));
        let [_, second] = pause_with_a_leased_write(addressed.clone(), 2 * step, pause);
        assert!(second == 1, "the later write was lost after {pause:?}");
    }
}

#[test]
fn device_with_one_connection_fails_over_from_a_killed_leader() {
    let mut world = plant(Settings { one_connection: true, ..Settings::default() }, 0);
    world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
    assert!(forwards(&mut world, C));
    passes(world);
}

#[test]
fn follower_gives_back_a_devices_only_connection() {
    let mut world = plant(Settings { one_connection: true, ..Settings::default() }, 0);
    // Each node fails to reach the second controller, so none is a better leader than another.
    for node in NODES {
        world.inject(Fault::CutController(node, 1), FOR_GOOD);
    }
    world.inject(Fault::HangUp(1), ms(0));
    world.run_for(ms(300));
    world.inject(Fault::Kill(A, Moment::Now), ms(300));
    world.inject(Fault::CutController(C, 0), FOR_GOOD);
    world.run_for(ms(600));
    world.inject(Fault::HangUp(0), ms(0));
    world.inject(Fault::CutController(B, 0), ms(300));
    world.run_for(ms(400));
    assert!(forwards(&mut world, B));
    passes(world);
}

#[test]
fn all_three_shut_down_at_once() {
    let mut world = plant(Settings { cells: 3, ..Settings::default() }, 0);
    NODES.into_iter().for_each(|node| world.inject(Fault::Shutdown(node), FOR_GOOD));
    world.run_for(ms(100));
    assert!(NODES.into_iter().all(|node| world.status(node, 0).is_none()));
    passes(world);
}

#[test]
fn old_leader_that_is_still_connected_gives_back_a_devices_only_connection() {
    let mut world = plant(Settings { one_connection: true, ..Settings::default() }, 0);
    // A waits for an answer until after its successor has given up on connecting.
    world.inject(Fault::StallController(0), ms(300));
    world.write(A, 0);
    world.run_for(ms(5));
    world.inject(Fault::Pause(A, Moment::Now), ms(40));
    world.run_for(ms(1_000));
    assert!(forwards(&mut world, C));
    passes(world);
}

#[test]
fn reads_come_between_an_unanswered_write_and_the_next_leaders_first() {
    on_one_loopback_cell(|mut world| {
        world.inject(Fault::PowerCut(A, Moment::AfterWrite), FOR_GOOD);
        write(&mut world, B);
        assert!(forwards(&mut world, B));
        let writes = world.history().deliveries.iter().map(|got| got.write.is_some());
        assert_eq!(writes.collect::<Vec<_>>(), [true, false, false, false, true]);
    });
}

#[test]
fn lead_returns_to_a_node_whose_way_to_a_controller_has_healed() {
    on_one_loopback_cell(|mut world| {
        for _ in 0..6 {
            world.inject(Fault::CutController(world.leader(0).unwrap(), 0), ms(1_500));
            world.inject(Fault::HangUp(0), ms(0));
            write(&mut world, A);
            world.run_for(ms(700));
            assert!(forwards(&mut world, A));
            world.run_for(ms(1_000));
        }
        passes(world);
    });
}

#[test]
fn leader_that_never_commits_does_not_serve_a_poll_after_the_write_that_followed_it() {
    on_one_cell(|mut world| {
        // The unsettled first write will hold B back, and the other two wait in A's socket.
        world.inject(Fault::Pause(A, Moment::AfterWrite), ms(25));
        world.write(A, 0);
        world.run_for(ms(5));
        world.poll(B, 0);
        world.write(B, 0);
        while world.leader(0) != Some(B) {
            world.run_until_change(ms(50)).expect("the election goes on");
        }
        // A logs the second write as it wakes, wins the lead back, and forwards it.
        [A, C].into_iter().for_each(|node| world.inject(Fault::ResetLink(B, node), ms(100)));
        [A, C].into_iter().for_each(|node| world.inject(Fault::CutLink(B, node), ms(100)));
        world.run_for(ms(200));
        passes(world);
    });
}

#[test]
fn reply_that_a_gateway_owed_the_old_leader_goes_to_no_poll_of_the_new_one() {
    for seed in 0..4 {
        let (controller_timeout, transit_max) = (ms(100), ms(100));
        let settings =
            Settings { lacks_ids: true, controller_timeout, transit_max, ..Settings::default() };
        let mut world = plant(settings, seed);
        world.run_for(ms(500));
        let first = world.poll(B, 0).unwrap();
        world.run_for(ms(500));
        world.inject(Fault::StallController(0), ms(40));
        world.poll(A, 0);
        world.run_for(ms(2));
        world.inject(Fault::Kill(A, Moment::Now), ms(2_000));
        let poll = world.follow(first, &[3, 0, 40, 0, 20]).unwrap();
        world.run_for(ms(500));
        let later = world.repeat(poll).unwrap();
        world.run_for(ms(500));
        assert!(passes(world).requests[later].answer().is_some());
    }
}

#[test]
fn old_leaders_poll_that_comes_out_of_a_stall_answers_no_poll_of_the_new_one() {
    let (controller_timeout, service_time) = (ms(100), ms(7));
    let settings =
        Settings { lacks_ids: true, controller_timeout, service_time, ..Settings::default() };
    let mut world = plant(settings, 0);
    world.run_for(ms(500));
    let first = world.poll(B, 0).unwrap();
    world.run_for(ms(500));
    world.inject(Fault::StallPath(A), ms(600));
    world.poll(A, 0);
    world.run_for(ms(2));
    world.inject(Fault::Kill(A, Moment::Now), ms(2_000));
    world.run_for(ms(200));
    let poll = world.follow(first, &[3, 0, 40, 0, 20]).unwrap();
    world.run_for(ms(399));
    let last = world.repeat(poll).unwrap();
    world.run_for(ms(500));
    let later = world.repeat(poll).unwrap();
    world.run_for(ms(100));
    let history = passes(world);
    assert!(history.requests[later].answer().is_some());
    let (asked, answer) = (&history.requests[last].pdu, history.requests[last].answer());
    let source =
        history.deliveries.iter().find(|it| answer.is_some() && it.answer.as_deref() == answer);
    assert!(source.is_none_or(|it| it.pdu == *asked), "a poll got another's answer");
}

#[test]
fn gateway_that_hangs_up_during_a_takeover_gives_neither_leader_the_others_reply() {
    let (controller_timeout, service_time) = (ms(250), ms(7));
    for (first_ms, gap_ms) in (18..40).flat_map(|it| [(it, 3), (it, 8), (it, 13), (it, 18)]) {
        let settings =
            Settings { lacks_ids: true, controller_timeout, service_time, ..Settings::default() };
        let mut world = plant(settings, first_ms);
        world.run_for(ms(1_500));
        let (own, other) = (world.poll(A, 0).unwrap(), world.poll(B, 0).unwrap());
        world.run_for(ms(100));
        (0..12).for_each(|register| _ = world.follow(own, &[3, 0, register, 0, 20]));
        (40..43).for_each(|register| _ = world.follow(other, &[3, 0, register, 0, 20]));
        [B, C].into_iter().for_each(|peer| world.inject(Fault::CutLink(A, peer), ms(300)));
        for wait_ms in [first_ms, gap_ms] {
            world.run_for(ms(wait_ms));
            world.inject(Fault::HangUp(0), ms(0));
        }
        world.run_for(ms(300));
        let history = passes(world);
        let polls = history.deliveries.iter().filter(|it| it.pdu[0] == 3 && it.pdu[4] == 20);
        assert!(polls.map(|it| it.pdu[2] >= 40).is_sorted(), "both leaders were asking");
    }
}

#[test]
fn paused_leaders_poll_without_ids_is_not_repeated_once_its_successor_serves() {
    let (controller_timeout, transit_max) = (ms(100), ms(100));
    let usual = Settings { lacks_ids: true, retransmit_after: None, ..Settings::default() };
    let mut world = plant(Settings { controller_timeout, transit_max, ..usual }, 0);
    world.run_for(ms(500));
    let first = world.poll(A, 0).unwrap();
    world.run_for(ms(500));
    world.inject(Fault::CutController(A, 0), ms(400));
    let lost = world.follow(first, &[3, 0, 40, 0, 20]).unwrap();
    world.run_for(ms(2));
    world.inject(Fault::Pause(A, Moment::Now), ms(3_000));
    world.run_for(ms(2_900));
    assert_eq!(crate::deliveries(world.history(), lost), 0);
    passes(world);
}

/// A long backlog silences each candidate as it counts its votes.
#[test]
fn a_cell_gets_a_leader_although_taking_over_outlasts_the_peers_patience() {
    on_one_cell(|mut world| {
        world.run_for(ms(500));
        let committed = world.status(A, 0).unwrap().committed;
        world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
        let (end, mut candidate, mut takeovers) = (world.now() + ms(5_000), None, 0);
        while world.status(B, 0).unwrap().committed <= committed {
            assert!(world.now() < end && takeovers < 8, "{takeovers} terms committed nothing");
            world.run_for(us(5));
            let [b, c] = [B, C].map(|node| world.status(node, 0).unwrap().term);
            if b != c {
                candidate = Some(if b > c { B } else { C });
            } else if let Some(node) = candidate.take() {
                takeovers += 1;
                world.inject(Fault::Pause(node, Moment::Now), ms(150));
            }
        }
        assert!(takeovers > 1);
        world.run_for(ms(100));
        assert!(forwards(&mut world, C));
    });
}
