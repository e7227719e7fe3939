//! The source address's takeover, and the move of a floating address.

use qgate_cell::{Readiness, Side};
use qgate_chain::{DropReason, Outcome, Record};
use qgate_sim::check::Promise;
use qgate_sim::{Fault, History, Ids, Load, Moment, Settings, World, ms, us};

use crate::stalls::write_into;
use crate::{A, B, C, FOR_GOOD, deliveries, forwards, logged, passes, plant, records, write};

fn on_addressed_cell(settings: &Settings, script: impl Fn(World)) {
    let settings =
        Settings { source_addresses: true, floating_addresses: true, ..settings.clone() };
    (0..8).for_each(|seed| script(plant(settings.clone(), seed)));
}

/// Whether a write to the floating address is answered now.
fn is_served(world: &mut World) -> bool {
    let request = world.write_floating(0);
    world.run_for(ms(10));
    request.is_some_and(|request| world.history().requests[request].heard)
}

fn moves(history: &History) -> usize {
    let is_move = |record| matches!(record, Record::Address { address, .. } if address.to_string() == "192.168.1.0");
    records(history).filter(|&(_, record)| is_move(record)).count() - 1
}

fn source_records(history: &History) -> usize {
    let is_its = |record| matches!(record, Record::Address { address, .. } if address.to_string() == "192.168.0.0");
    records(history).filter(|&(_, record)| is_its(record)).count()
}

#[test]
fn a_successor_ends_a_stalled_connection_and_waits_for_no_transit() {
    for one_connection in [false, true] {
        on_addressed_cell(&Settings { one_connection, ..Settings::default() }, |mut world| {
            let stalled = write_into(&mut world, Fault::StallCable(A), 5_000);
            world.run_for(ms(60));
            assert!(forwards(&mut world, C));
            world.run_for(ms(5_000));
            assert_eq!(deliveries(&passes(world), stalled), 0);
        });
    }
}

/// Its next announcement would draw the answers to its successor's requests.
#[test]
fn leader_that_is_cut_off_gives_up_the_source_address_though_a_write_is_unanswered() {
    on_addressed_cell(&Settings::default(), |mut world| {
        write_into(&mut world, Fault::Isolate(A), 300);
        assert!(world.claims_source(A));
        world.run_for(ms(150));
        assert!(!world.claims_source(A));
        passes(world);
    });
}

#[test]
fn order_holds_through_a_long_stall_of_the_path_while_the_leader_stops() {
    for stop in [Fault::Pause(A, Moment::Now), Fault::Kill(A, Moment::Now)] {
        on_addressed_cell(&Settings::default(), |mut world| {
            let stalled = write_into(&mut world, Fault::StallPath(A), 3_000);
            world.run_for(ms(2));
            world.inject(stop, ms(300));
            assert!((0..60).filter(|_| forwards(&mut world, C)).count() > 50);
            assert_eq!(deliveries(&passes(world), stalled), 0);
        });
    }
}

/// The old leader's word of its stalled write makes the hold expire later than the successor had
/// reckoned. Some of these delays bring that word while the handshake is under way.
#[test]
fn word_of_a_stall_that_comes_during_the_handshake_leads_to_another() {
    for delay_us in (40_000..55_000).step_by(100) {
        let mut world = plant(Settings { source_addresses: true, ..Settings::default() }, 51);
        write_into(&mut world, Fault::StallPath(A), 3_000);
        [B, C].into_iter().for_each(|to| world.inject(Fault::HoldLink(A, to), us(delay_us)));
        for _ in 0..20 {
            world.write(C, 0);
            world.run_for(ms(10));
        }
        assert!(forwards(&mut world, C), "{delay_us} µs");
        passes(world);
    }
}

#[test]
fn a_handshake_proves_nothing_about_a_write_from_a_nodes_own_address() {
    let settings = Settings { source_addresses: true, ..Settings::default() };
    for seed in 0..8 {
        let mut world = World::new(settings.clone(), seed);
        [A, B, C].into_iter().for_each(|node| world.withhold_source(node, Readiness::Unable));
        assert!(world.run_until(ms(30_000), |it| it.is_writable() && it.leader(0) == Some(A)));
        world.run_for(ms(100));
        let stalled = write_into(&mut world, Fault::StallCable(A), 600);
        [B, C].into_iter().for_each(|node| world.withhold_source(node, Readiness::Ready));
        (0..20).for_each(|_| _ = write(&mut world, C));
        assert_eq!(deliveries(&passes(world), stalled), 1);
    }
}

#[test]
fn a_leader_that_cannot_hold_the_source_address_hands_over_and_the_last_sends_no_write() {
    for readiness in [Readiness::Waiting, Readiness::Unable] {
        on_addressed_cell(&Settings::default(), |mut world| {
            for (node, successor) in [(A, B), (B, C)] {
                world.withhold_source(node, readiness);
                world.run_for(ms(20));
                assert_eq!(world.leader(0), Some(successor));
                assert!(forwards(&mut world, A));
            }
            world.withhold_source(C, readiness);
            world.run_for(ms(10_000));
            assert!(!forwards(&mut world, A));
            world.withhold_source(B, Readiness::Ready);
            world.run_for(ms(100));
            assert!(forwards(&mut world, A));
            assert_eq!(source_records(&passes(world)), 1);
        });
    }
}

#[test]
fn an_exemption_takes_effect_once_no_write_from_the_source_address_can_be_in_transit() {
    on_addressed_cell(&Settings::default(), |mut world| {
        [A, B, C].into_iter().for_each(|node| world.withhold_source(node, Readiness::Unable));
        world.set_exempt(0, true);
        world.run_for(Settings::default().transit_max - ms(60));
        assert!(!forwards(&mut world, A));
        world.run_for(ms(100));
        assert!(forwards(&mut world, A));

        world.set_exempt(0, false);
        world.run_for(ms(20));
        assert!(!forwards(&mut world, A));
        world.withhold_source(A, Readiness::Ready);
        let history = passes(world);
        let said = records(&history).filter_map(|(_, record)| match record {
            Record::Exemption { is_exempt, .. } => Some(is_exempt),
            _ => None,
        });
        assert_eq!(Vec::from_iter(said), [true, false]);
    });
}

#[test]
fn a_handshake_proves_nothing_about_a_write_from_the_time_of_an_exemption() {
    on_addressed_cell(&Settings::default(), |mut world| {
        world.set_exempt(0, true);
        world.run_for(ms(2_000));
        let stalled = write_into(&mut world, Fault::StallCable(A), 600);
        world.set_exempt(0, false);
        (0..40).for_each(|_| _ = write(&mut world, C));
        assert!(forwards(&mut world, C));
        assert_eq!(deliveries(&passes(world), stalled), 1);
    });
}

#[test]
fn a_station_with_one_address_is_served_again_within_two_deadlines() {
    let now = Moment::Now;
    for fault in [Fault::Pause(A, now), Fault::Kill(A, now), Fault::Unplug(A), Fault::Shutdown(A)] {
        on_addressed_cell(&Settings::default(), |mut world| {
            assert!(is_served(&mut world));
            world.inject(fault, ms(300));
            world.run_for(ms(90));
            assert!(is_served(&mut world), "{fault:?}");
            world.run_for(ms(2_000));
            assert_eq!(world.leader(0), world.floating_holder(0), "{fault:?}");
            assert_eq!(moves(&passes(world)), 1, "{fault:?}");
        });
    }
}

#[test]
fn an_address_stays_through_a_short_stall_and_without_a_quorum() {
    on_addressed_cell(&Settings::default(), |mut world| {
        world.inject(Fault::Pause(A, Moment::Now), ms(43));
        world.run_for(ms(500));
        [B, C].into_iter().for_each(|node| world.inject(Fault::Kill(node, Moment::Now), FOR_GOOD));
        world.run_for(ms(1_000));
        let poll = world.poll_floating(0).unwrap();
        world.run_for(ms(20));
        assert!(world.history().requests[poll].heard);
        assert_eq!(moves(&passes(world)), 0);
    });
}

#[test]
fn a_node_stands_in_for_polls_only_once_a_peer_shows_that_nobody_serves() {
    on_addressed_cell(&Settings::default(), |mut world| {
        assert!(is_served(&mut world));
        world.inject(Fault::PowerCut(A, Moment::Now), FOR_GOOD);
        world.inject(Fault::PowerCut(B, Moment::Now), ms(5_000));
        world.run_for(ms(4_900));
        assert_eq!(world.floating_holder(0), Some(A));
        // After a power cut it waits for both its peers.
        world.run_for(ms(1_100));
        assert_ne!(world.floating_holder(0), Some(A));
        let poll = world.poll_floating(0).unwrap();
        world.run_for(ms(20));
        assert!(world.history().requests[poll].heard);
        passes(world);
    });
}

/// With a long deadline, a write that lay in the paused holder is still in time when that wakes.
#[test]
fn a_write_through_the_former_holder_is_dropped() {
    let settings = Settings { controller_deadline: Some(ms(500)), ..Settings::default() };
    on_addressed_cell(&settings, |mut world| {
        assert!(is_served(&mut world));
        world.inject(Fault::Pause(A, Moment::Now), ms(150));
        world.run_for(ms(6));
        let old = world.write_floating(0).unwrap();
        world.run_for(ms(90));
        assert!(is_served(&mut world));
        world.run_for(ms(200));
        let mut history = passes(world);
        let (index, _) = logged(&history, old).expect("the former holder read it");
        let dropped = (index, Outcome::Dropped(DropReason::AddressMoved));
        let has_it =
            |record| matches!(record, Record::Outcomes(list) if { list }.any(|it| it == dropped));
        assert!(records(&history).any(|(_, record)| has_it(record)));

        // The checker objects to a write of a later epoch before one of an earlier.
        history.requests[0].epoch = Some(u64::MAX);
        assert!(Promise::OneHolder.check(&history).is_err());
    });
}

#[test]
fn a_station_is_served_again_within_two_deadlines_when_its_holder_is_cut_from_the_controllers() {
    let usual = Settings::default();
    on_addressed_cell(
        &Settings { load: Load { gap: ms(5), ..usual.load }, ..usual },
        |mut world| {
            world.set_loaded(true);
            world.run_for(ms(300));
            world.inject(Fault::StallPath(A), ms(1_000));
            // A station needs the rest of that time to connect again.
            world.run_for(ms(70));
            assert_ne!(world.floating_holder(0), Some(A));
            let request = world.write_floating(0).unwrap();
            world.run_for(ms(30));
            assert_eq!(deliveries(&passes(world), request), 1);
        },
    );
}

/// The holder finds one controller gone, and that one's address may move well before the other.
#[test]
fn every_address_leaves_a_holder_that_is_cut_from_the_controllers() {
    let usual = Settings::default();
    let load = Load { gap: ms(5), ..usual.load };
    let settings = Settings { source_addresses: true, floating_addresses: true, load, ..usual };
    for seed in 0..300 {
        let mut world = plant(settings.clone(), seed);
        world.set_loaded(true);
        world.run_for(ms(100));
        world.inject(Fault::StallPath(A), ms(1_000));
        world.run_for(ms(70));
        assert!((0..2).all(|plc| world.floating_holder(plc) != Some(A)), "seed {seed}");
    }
}

#[test]
fn failures_never_gather_much_over_half_of_the_addresses_on_one_node() {
    let settings = Settings { cells: 12, floating_addresses: true, ..Settings::default() };
    let controllers = settings.controllers();
    let mut world = plant(settings, 0);
    for node in [A, B, C, A, C, B, A] {
        world.inject(Fault::Pause(node, Moment::Now), ms(200));
        world.run_for(ms(150));
        let was_first = Vec::from_iter((0..12).map(|cell| world.leader(cell) == Some(cell % 3)));
        world.run_for(ms(3_000));
        let holders = Vec::from_iter((0..controllers).map(|it| world.floating_holder(it)));
        let held = [A, B, C].map(|node| holders.iter().filter(|&&it| it == Some(node)).count());
        assert!(held.iter().all(|&count| count <= controllers * 7 / 12), "{held:?}");
        // The lead doesn't return to a node that its stations have left.
        for (cell, holders) in holders.chunks(controllers / 12).enumerate() {
            assert!(
                holders[0] == Some(cell % 3)
                    || world.leader(cell) != Some(cell % 3)
                    || was_first[cell]
            );
        }
        assert!(holders.chunks(controllers / 12).all(|cell| cell.iter().all(|it| *it == cell[0])));
    }
    passes(world);
}

#[test]
fn a_node_that_soon_leads_again_does_not_wait_on_the_connection_that_its_successor_ended() {
    on_addressed_cell(&Settings::default(), |mut world| {
        // Otherwise the lead may pass through that node.
        world.withhold_source(C, Readiness::Unable);
        assert!(forwards(&mut world, A));
        world.inject(Fault::CutController(A, 0), ms(120));
        world.poll(A, 0);
        world.run_for(ms(130));
        assert_eq!(world.leader(0), Some(B));
        world.withhold_source(B, Readiness::Unable);
        assert!(world.run_until(ms(45), |world| world.leader(0) == Some(A)));
        world.run_for(ms(10));
        assert!(forwards(&mut world, A));
        passes(world);
    });
}

#[test]
fn node_that_returns_with_an_abandoned_chain_neither_takes_nor_gets_the_address() {
    on_addressed_cell(&Settings::default(), |mut world| {
        // While C is down, the address comes to A with a record that C's chain will never reach.
        world.inject(Fault::Kill(C, Moment::Now), ms(2_000));
        world.run_for(ms(100));
        (0..40).for_each(|_| assert!(is_served(&mut world)));
        for node in [A, B] {
            world.inject(Fault::Shutdown(node), ms(10));
            world.run_for(ms(500));
        }
        assert_eq!(world.floating_holder(0), Some(A));
        world.inject(Fault::PowerCut(A, Moment::Now), FOR_GOOD);
        world.inject(Fault::Wipe(B), ms(10));
        world.run_for(ms(2_000));
        world.declare_lost_with_loss(A);
        world.run_for(ms(300));
        world.heal();
        world.run_for(ms(2_000));
        assert_eq!(world.status(A, 0).unwrap().phase, qgate_cell::Phase::Halted);
        assert!(is_served(&mut world));

        world.inject(Fault::Shutdown(world.floating_holder(0).unwrap()), ms(10));
        world.run_for(ms(2_000));
        assert!(is_served(&mut world));
    });
}

/// A cell with a source address, whose controller is at a slow write through `B`, after quick ones.
fn slow_write_after(quick_writes: usize, slow_ms: u64, seed: u64) -> (World, usize) {
    let (source_addresses, controller_timeout) = (true, ms(5_000));
    let mut world =
        plant(Settings { source_addresses, controller_timeout, ..Settings::default() }, seed);
    world.poll(B, 0);
    world.run_for(ms(20));
    (0..quick_writes).for_each(|_| assert!(forwards(&mut world, B)));
    world.inject(Fault::StallController(0), ms(slow_ms));
    let request = world.write(B, 0).unwrap();
    world.run_for(ms(10));
    (world, request)
}

#[test]
fn a_planned_stop_waits_for_the_answer_to_a_slow_write() {
    for seed in 0..8 {
        let (mut world, request) = slow_write_after(if seed < 4 { 0 } else { 20 }, 300, seed);
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(ms(400));
        assert!(world.history().requests[request].heard);
        assert!(world.leader(0).is_some_and(|leader| leader != A));
        passes(world);
    }
}

#[test]
fn a_slow_write_whose_connection_a_successor_took_is_not_run_again() {
    for seed in 0..8 {
        // A successor would wait for a quicker answer, in order to carry the connection on.
        let (mut world, first) = slow_write_after(20, 600, seed);
        world.inject(Fault::StallController(0), ms(4_000));
        world.inject(Fault::CutLink(A, C), ms(4_000));
        assert!(world.run_until(ms(3_000), |world| world.leader(0) == Some(B)));
        world.run_for(ms(4_000));
        assert!(!world.history().requests[first].heard);
        world.resend(first).unwrap();
        world.run_for(ms(1_500));
        assert_eq!(deliveries(&passes(world), first), 1);
    }
}

#[test]
fn a_planned_stop_cuts_off_no_write_of_controllers_that_are_never_idle() {
    let settings = Settings {
        source_addresses: true,
        controllers_per_cell: 6,
        service_time: ms(200),
        controller_timeout: ms(1_000),
        ..Settings::default()
    };
    let mut world = plant(settings, 0);
    let mut requests = Vec::new();
    for turn in 0..200 {
        requests.extend((0..6).map(|controller| world.write(B, controller).unwrap()));
        world.run_for(ms(20));
        if turn == 25 {
            world.inject(Fault::Shutdown(A), FOR_GOOD);
        }
    }
    world.run_for(ms(1_000));
    let history = world.history();
    let run = Vec::from_iter(requests.into_iter().filter(|&it| deliveries(history, it) > 0));
    assert!(run.len() > 50 && run.iter().all(|&it| history.requests[it].heard));
}

/// A cell whose controllers answer at once, unless they are stalled, for which they have 5 s.
fn patient_cell(settings: Settings) -> World {
    let mut world = plant(Settings { controller_timeout: ms(5_000), ..settings }, 0);
    world.run_for(ms(2_000));
    world
}

#[test]
fn a_planned_stop_starts_no_queued_write_that_it_would_cut_off() {
    for (seed, source_addresses) in (0..16).zip([true, false].into_iter().cycle()) {
        let settings = Settings {
            source_addresses,
            controller_deadline: Some(ms(5_000)),
            controller_timeout: ms(5_000),
            // The mean of a controller that takes 175 to 350 ms.
            service_time: us(262_500),
            is_service_steady: true,
            ..Settings::default()
        };
        let mut world = plant(settings, seed);
        world.run_for(ms(2_000));
        let requests = Vec::from_iter((0..12).map(|_| world.write(B, 0).unwrap()));
        world.run_for(ms(100));
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        // A real node exits by then.
        world.run_for(ms(3_000));
        let heard = Vec::from_iter(requests.iter().map(|&it| world.history().requests[it].heard));
        world.run_for(ms(3_000));
        let run = Vec::from_iter(requests.iter().map(|&it| deliveries(world.history(), it) > 0));
        assert!(run[5] && run == heard, "seed {seed}: {run:?} ran, and {heard:?} were heard");
    }
}

#[test]
fn a_planned_stop_starts_no_late_write_on_a_controller_that_may_be_slow() {
    for quick_writes in [0, 1] {
        let mut world = patient_cell(Settings { source_addresses: true, ..Settings::default() });
        (0..quick_writes).for_each(|_| assert!(forwards(&mut world, B)));
        world.inject(Fault::StallController(1), ms(2_400));
        world.write(B, 1);
        world.run_for(ms(100));
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(ms(1_900));
        world.inject(Fault::StallController(0), ms(900));
        let late = world.write(B, 0).unwrap();
        world.run_for(ms(3_000));
        let history = world.history();
        assert!(deliveries(history, late) == 0 || history.requests[late].heard);
    }
}

#[test]
fn a_planned_stop_drops_no_write_for_slow_polls_that_leave_no_lull() {
    let load = Load { ids: &[Ids::Constant], ..Settings::default().load };
    let mut world = patient_cell(Settings {
        source_addresses: true,
        controllers_per_cell: 3,
        load,
        ..Settings::default()
    });
    for turn in 0..10 {
        world.inject(Fault::StallController(1 + turn % 2), ms(550));
        world.poll(B, 1 + turn % 2);
        world.run_for(ms(200));
        match turn {
            0 => world.inject(Fault::Shutdown(A), FOR_GOOD),
            5.. => assert!(forwards(&mut world, B), "turn {turn}"),
            _ => {}
        }
        world.run_for(ms(if turn < 5 { 100 } else { 40 }));
    }
}

#[test]
// Open bug 410.
#[should_panic(expected = "it was dropped")]
fn a_planned_stop_drops_no_write_of_a_prompt_controller_while_it_waits_for_a_slow_one() {
    let mut world = patient_cell(Settings { source_addresses: true, ..Settings::default() });
    world.inject(Fault::StallController(1), ms(2_200));
    let slow = world.write(B, 1).unwrap();
    world.run_for(ms(100));
    world.inject(Fault::Shutdown(A), FOR_GOOD);
    for turn in 0..12 {
        world.run_for(ms(150));
        assert!(forwards(&mut world, B), "it was dropped in turn {turn}");
    }
    assert!(passes(world).requests[slow].heard);
}

#[test]
fn a_planned_stop_keeps_the_source_address_for_a_slow_poll_of_the_leaders_own_station() {
    let mut world = patient_cell(Settings { source_addresses: true, ..Settings::default() });
    world.inject(Fault::StallController(0), ms(700));
    let poll = world.poll(A, 0).unwrap();
    world.run_for(ms(50));
    world.inject(Fault::Shutdown(A), FOR_GOOD);
    world.run_for(ms(600));
    assert_eq!(world.leader(0), Some(A));
    world.run_for(ms(100));
    assert!(world.history().requests[poll].heard && world.leader(0) != Some(A));
    passes(world);
}

#[test]
fn at_a_planned_stop_an_address_waits_for_the_requests_of_its_own_controller_alone() {
    for send in [World::write_floating, World::poll_floating] {
        let mut world = patient_cell(Settings { floating_addresses: true, ..Settings::default() });
        assert!(is_served(&mut world));
        world.inject(Fault::StallController(1), ms(800));
        send(&mut world, 1).unwrap();
        world.run_for(ms(50));
        world.inject(Fault::Shutdown(A), FOR_GOOD);
        world.run_for(ms(30));
        assert!(is_served(&mut world));
        world.run_for(ms(600));
        assert_eq!(world.floating_holder(1), Some(A));
        world.run_for(ms(200));
        assert!(world.floating_holder(1).is_some_and(|it| it != A));
        passes(world);
    }
}

/// Controller 1 has been away for a while, and the followers are the first to reach it again.
fn cell_as_a_controller_returns(settings: Settings) -> World {
    let mut world = patient_cell(settings);
    for (node, span) in [(A, 3_000), (B, 1_000), (C, 1_000)] {
        world.inject(Fault::CutController(node, 1), ms(span));
    }
    world.poll(A, 1);
    world.run_for(ms(900));
    assert_eq!(world.leader(0), Some(A));
    world
}

#[test]
fn a_controllers_return_moves_no_address_of_another() {
    let mut world =
        cell_as_a_controller_returns(Settings { floating_addresses: true, ..Settings::default() });
    world.run_for(ms(2_000));
    assert_eq!(world.floating_holder(0), Some(A));
    assert!(is_served(&mut world));
    passes(world);
}

#[test]
// Open bug 438.
#[should_panic(expected = "its answer was lost")]
fn a_controllers_return_cuts_off_no_slow_write_of_another() {
    let mut world =
        cell_as_a_controller_returns(Settings { source_addresses: true, ..Settings::default() });
    world.inject(Fault::StallController(0), ms(2_000));
    let write = world.write(B, 0).unwrap();
    world.run_for(ms(3_000));
    assert!(world.history().requests[write].heard, "its answer was lost");
}

#[test]
fn a_planned_stop_waits_for_long_writes_though_each_is_well_within_the_deadline() {
    let mut world = patient_cell(Settings {
        source_addresses: true,
        controller_deadline: Some(ms(3_000)),
        service_time: ms(300),
        ..Settings::default()
    });
    for _ in 0..20 {
        world.write(B, 0);
        world.run_for(ms(600));
    }
    let requests = Vec::from_iter((0..5).map(|_| world.write(B, 0).unwrap()));
    world.run_for(ms(100));
    world.inject(Fault::Shutdown(A), FOR_GOOD);
    assert!(world.run_until(ms(3_000), |world| world.leader(0).is_some_and(|it| it != A)));
    assert!(requests.iter().all(|&it| world.history().requests[it].heard));
}

#[test]
// Open bug 476.
#[should_panic(expected = "the controller is held")]
fn a_source_address_ends_a_hold_after_all_three_nodes_have_restarted() {
    on_addressed_cell(&Settings::default(), |mut world| {
        write_into(&mut world, Fault::StallCable(A), 20);
        for node in [A, B, C] {
            world.inject(Fault::PowerCut(node, Moment::Now), ms(100));
        }
        world.run_for(ms(110));
        assert!(world.run_until(ms(5_000), World::is_writable));
        world.run_for(ms(200));
        assert!(forwards(&mut world, C), "the controller is held");
    });
}

/// Bug 762.
#[test]
fn a_move_of_the_lead_drops_no_write_though_the_third_node_ends_in_that_instant() {
    // Returns the step in which the lead has followed the stations.
    let run = |ends_at: usize| {
        let (source_addresses, service_time) = (true, us(500));
        let mut world =
            plant(Settings { source_addresses, service_time, ..Settings::default() }, 0);
        let (mut requests, mut moved_at) = (Vec::new(), None);
        for step in 0..50_000 {
            if step % 100 == 0 {
                requests.extend((0..12).map(|_| world.write(B, 0).unwrap()));
            }
            if step == ends_at {
                world.inject(Fault::Kill(C, Moment::Now), FOR_GOOD);
            }
            world.run_for(us(100));
            moved_at = moved_at.or((world.leader(0) == Some(B)).then_some(step));
        }
        world.run_for(ms(100));
        let history = passes(world);
        assert!(requests.iter().all(|&it| history.requests[it].heard), "{ends_at}");
        moved_at
    };
    let moved_at = run(usize::MAX).unwrap();
    assert!((1..=12).filter_map(|early| run(moved_at - early)).count() > 0);
}

#[test]
fn an_address_leaves_a_holder_that_its_stations_cannot_reach() {
    let mut world = plant(Settings { floating_addresses: true, ..Settings::default() }, 0);
    world.write_floating(0).unwrap();
    world.run_for(ms(1_000));
    let holder = world.floating_holder(0).unwrap();
    world.inject(Fault::CutStations(holder), FOR_GOOD);
    world.run_for(ms(30_000));
    assert_ne!(world.floating_holder(0), Some(holder), "the address stayed");
}

/// A cell whose floating address has a station, with that address's holder.
fn with_a_station(seed: u64) -> (World, usize) {
    let mut world = plant(Settings { floating_addresses: true, ..Settings::default() }, seed);
    world.run_for(ms(7_000));
    assert!(is_served(&mut world));
    world.run_for(ms(1_000 + 31 * seed));
    let holder = world.floating_holder(0).unwrap();
    (world, holder)
}

/// Bug 2542.
#[test]
fn it_leaves_within_a_second_if_they_are_connected() {
    for seed in 0..8 {
        let (mut world, holder) = with_a_station(seed);
        world.inject(Fault::CutStations(holder), ms(5_000));
        world.run_for(ms(1_000));
        assert_ne!(world.floating_holder(0), Some(holder), "seed {seed}: the address stayed");
        assert!(is_served(&mut world));
        passes(world);
    }
}

#[test]
fn it_stays_if_no_node_reaches_them_whenever_that_ends() {
    for (seed, length) in (0..8).cycle().zip((400..1_600).step_by(37)) {
        let (mut world, holder) = with_a_station(seed);
        for node in [A, B, C] {
            // Switches don't heal all their ports in one instant.
            let lag = if node == holder { 1 } else { 0 };
            world.inject(Fault::CutStations(node), ms(length + lag));
        }
        world.run_for(ms(3_000));
        assert_eq!(world.floating_holder(0), Some(holder), "it moved after a cut of {length} ms");
    }
}

/// Bug 2543.
#[test]
fn nor_does_it_leave_a_holder_that_is_the_last_to_come_back_from_a_cut_of_all_three() {
    for seed in 0..8 {
        let (mut world, holder) = with_a_station(seed);
        for node in [A, B, C] {
            world.inject(Fault::Unplug(node), ms(if node == holder { 125 } else { 100 }));
        }
        world.run_for(ms(2_000));
        assert_eq!(world.floating_holder(0), Some(holder), "seed {seed}");
    }
}

/// Bug 1867.
#[test]
fn a_bypass_ends_only_if_two_nodes_hear_the_controller_isolated_and_none_hears_it_elsewhere() {
    use Side::{Isolated, Stations, Unknown};
    on_addressed_cell(&Settings::default(), |mut world| {
        for (sides, ends) in [
            ([Isolated, Unknown, Unknown], false),
            ([Isolated, Unknown, Isolated], true),
            ([Isolated, Isolated, Stations], false),
        ] {
            world.hear_controller(sides);
            world.run_for(ms(50));
            assert_eq!(
                [A, B, C].map(|it| world.would_end_bypass(it)),
                [Some(ends); 3],
                "{sides:?}"
            );
        }
        world.inject(Fault::Kill(C, Moment::Now), FOR_GOOD);
        world.run_for(ms(1_000));
        assert_eq!(world.would_end_bypass(A), Some(true));
    });
}

/// Bugs 1868 and 2221.
#[test]
fn a_node_that_is_cut_off_notes_nothing_of_a_bypass() {
    on_addressed_cell(&Settings::default(), |mut world| {
        world.hear_controller([Side::Isolated; 3]);
        world.inject(Fault::Isolate(C), ms(2_000));
        world.run_for(ms(1_500));
        assert_eq!([A, C].map(|it| world.would_end_bypass(it)), [Some(true), None]);
        assert!(world.run_until(ms(5_000), |it| it.would_end_bypass(C) == Some(true)));
    });
}
