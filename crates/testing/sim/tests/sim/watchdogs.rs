//! A drive stops once its commander is lost, and not before, whatever the gate sends of its own accord.

use std::time::Duration;

use fastrand::Rng;
use qgate_sim::{Fault, History, Moment, Parting, Settings, Time, World, ms, others};
use rayon::prelude::*;

use crate::{A, B, C, FOR_GOOD, plant};

/// The gate's silence begins a watchdog's time after the loss, and a drive looks once in a scan.
const ALLOWANCE: Duration = ms(500);
/// A new leader's roll calls, and a probe's timeouts.
const AFTER_A_FAULT: Duration = ms(5_000);

/// What keeps the first controller's drive running, once it has had a write.
#[derive(Clone, Copy, Debug)]
enum Fed {
    /// Any request from the cell's source address.
    ByAddress,
    /// Any request on the connection that wrote.
    ByConnection,
}

/// When a drive with this watchdog stops, if it has by `now`.
fn stop(history: &History, (fed, limit): (Fed, Duration), now: Time) -> Option<Time> {
    let mut heard = history.deliveries.iter().filter(|it| it.controller == 0);
    let start = heard.find(|it| it.write.is_some()).expect("the drive was started");
    let feeds = |socket, is_shared| match fed {
        Fed::ByAddress => is_shared,
        Fed::ByConnection => socket == start.socket,
    };
    let mut fed_at = start.ran;
    for at in heard.filter(|it| feeds(it.socket, it.is_shared)).map(|it| it.ran).chain([now]) {
        if at > fed_at + limit {
            return Some(fed_at + limit);
        }
        fed_at = at;
    }
    None
}

/// Has the stations on these nodes poll for `span`. Returns the last poll.
fn poll_for(world: &mut World, nodes: &[usize], span: Duration) -> Option<usize> {
    let (end, mut last) = (world.now() + span, None);
    while world.now() < end {
        for &node in nodes {
            last = world.poll(node, 0);
            world.run_for(ms(47));
        }
    }
    last
}

/// The station on C starts the drive and polls. So does a screen on `node`. Returns that write.
fn start(world: &mut World, screen: usize) -> usize {
    let write = world.write(C, 0).unwrap();
    world.run_for(ms(100));
    poll_for(world, &[C, screen], ms(4_000));
    write
}

/// Bug 4042. Each fault and each hang-up is followed by probes.
#[test]
fn a_declared_watchdog_trips_in_time_whatever_else_befalls_the_plant() {
    (0..240).into_par_iter().for_each(|seed| {
        let mut rng = Rng::with_seed(seed);
        let limit = ms(rng.u64(1_000..4_000));
        let (one_connection, further_connections, lacks_ids) = rng
            .choice([
                (true, false, false),
                (true, false, true),
                (false, true, false),
                (false, false, false),
            ])
            .unwrap();
        let settings = Settings {
            watchdog: Some(limit),
            source_addresses: true,
            one_connection,
            further_connections,
            lacks_ids,
            ..Settings::default()
        };
        let mut world = plant(settings, seed);
        world.run_for(ms(1_000));
        let write = start(&mut world, B);
        let drive = (Fed::ByAddress, limit);
        assert_eq!(stop(world.history(), drive, world.now()), None, "seed {seed}: too soon");

        let lost_at = world.now();
        world.part(write, rng.choice([Parting::Stays, Parting::Closes]).unwrap());
        poll_for(&mut world, &[B], limit.mul_f64(2.0 * rng.f64()));
        let faults = [Fault::HangUp(0), Fault::MuteController(0), Fault::Kill(A, Moment::Now)];
        let fault = faults.get(rng.usize(..6)).inspect(|&&it| world.inject(it, ms(300)));
        let due_at = match fault {
            Some(Fault::Kill(..)) => world.now() + AFTER_A_FAULT,
            _ => lost_at,
        } + 2 * limit
            + ALLOWANCE;
        poll_for(&mut world, &[B], 3 * limit + AFTER_A_FAULT);
        let stopped_at = stop(world.history(), drive, world.now());
        assert!(
            stopped_at.is_some_and(|it| it <= due_at),
            "seed {seed}: {fault:?}, {stopped_at:?}"
        );

        let poll = poll_for(&mut world, &[B], limit + AFTER_A_FAULT).unwrap();
        let served = world.history().deliveries.last().unwrap();
        assert_eq!(served.pdu, world.history().requests[poll].pdu, "seed {seed}: it stays silent");
    });
}

#[test]
fn the_model_shows_a_drive_that_a_screen_keeps_running_without_that_setting() {
    let mut world = plant(Settings { source_addresses: true, ..Settings::default() }, 0);
    start(&mut world, B);
    poll_for(&mut world, &[B], ms(20_000));
    let stops = [Fed::ByAddress, Fed::ByConnection]
        .map(|fed| stop(world.history(), (fed, ms(1_000)), world.now()).is_some());
    assert_eq!(stops, [false, true]);
}

/// Bug 4042. The commander leaves while its node has no quorum, and a screen polls on there.
#[test]
fn a_leader_that_loses_its_peers_still_shows_the_loss_of_a_commander() {
    for (seed, span) in (0..8).zip([FOR_GOOD, ms(700)].into_iter().cycle()) {
        let mut world = plant(Settings::default(), seed);
        let screen = world.poll(B, 0).unwrap();
        world.connect_anew(screen);
        let screen = world.resend_through(A, screen).unwrap();
        let write = world.write(A, 0).unwrap();
        let poll_for = |world: &mut World, stations: &[usize], rounds| {
            for &station in stations.iter().cycle().take(rounds) {
                world.follow(station, &[3, 0, 0, 0, 1]);
                world.run_for(ms(50));
            }
        };
        world.run_for(ms(100));
        poll_for(&mut world, &[write, screen], 40);
        others(A).into_iter().for_each(|it| world.inject(Fault::Pause(it, Moment::Now), span));
        poll_for(&mut world, &[write, screen], 10);
        world.part(write, Parting::Closes);
        let lost_at = world.now();
        poll_for(&mut world, &[screen], 200);
        let stopped_at = stop(world.history(), (Fed::ByConnection, ms(1_000)), world.now());
        assert!(stopped_at.is_some_and(|it| it < lost_at + ms(2_000)), "seed {seed}");
        assert!(stopped_at > Some(lost_at + ms(900)), "seed {seed}: too soon");
    }
}
