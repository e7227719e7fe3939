//! Exception 10 says that no try of a command has run, or will (bug 1306).

use qgate_sim::{Fault, Ids, Load, Moment, NODES, Settings, World, ms};

use crate::{A, B, C, FOR_GOOD, deliveries, is_held_back, passes, plant, telling, write};

/// Has the next write miss its deadline behind another, and says whether it then gets exception 10.
fn is_refused(world: &mut World, send: impl FnOnce(&mut World) -> Option<usize>) -> (usize, bool) {
    world.inject(Fault::StallController(0), ms(70));
    world.write(C, 0);
    world.run_for(ms(5));
    let request = send(world).unwrap();
    world.run_for(ms(80));
    let history = world.history();
    assert!(history.requests[request].answer().is_none());
    let replies = &history.connections[history.requests[request].connection()].replies;
    (request, replies.iter().any(|it| it.request == Some(request) && it.is_refusal()))
}

#[test]
fn command_that_has_run_within_a_minute_gets_no_exception_whatever_its_receipt() {
    for (wait, loses_leader, expected) in
        [(500, false, false), (3_000, true, false), (62_000, false, true), (62_000, true, true)]
    {
        let mut world = plant(telling(), 0);
        let first = write(&mut world, B);
        world.run_for(ms(500));
        if loses_leader {
            world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
        }
        world.run_for(ms(wait));
        assert_eq!(is_refused(&mut world, |it| it.repeat(first)).1, expected, "after {wait} ms");
        assert!(is_refused(&mut world, |it| it.write(B, 0)).1, "another command gets it");
        passes(world);
    }
}

#[test]
fn nodes_that_have_restarted_give_no_exception_for_a_minute() {
    let mut world = plant(telling(), 0);
    let first = write(&mut world, B);
    world.run_for(ms(2_000));
    NODES.into_iter().for_each(|node| world.inject(Fault::Kill(node, Moment::Now), ms(100)));
    for (wait, expected) in [(5_000, false), (60_000, true)] {
        world.connect_anew(first);
        world.run_for(ms(wait));
        assert_eq!(is_refused(&mut world, |it| it.repeat(first)).1, expected, "after {wait} ms");
    }
}

#[test]
fn try_that_a_cut_has_kept_does_not_run_after_its_retry_was_refused() {
    for loses_leader in [false, true] {
        // Probes would show its age.
        let mut world = plant(Settings { probes_stations: false, ..telling() }, 0);
        let poll = world.poll(B, 0).unwrap();
        world.run_for(ms(20));
        world.lose_next_segment(poll, ms(2_000));
        let first = world.write(B, 0).unwrap();
        world.run_for(ms(150));
        world.stop_waiting(first);
        world.connect_anew(first);
        assert!(is_refused(&mut world, |it| it.retry(first)).1);
        if loses_leader {
            world.inject(Fault::Kill(A, Moment::Now), FOR_GOOD);
        }
        world.run_for(ms(3_000));
        assert!(is_held_back(&passes(world), first));
    }
}

/// Restarts the leader once its history has all records, and waits until it leads again.
fn restart_leader_after_sealing(world: &mut World) {
    world.run_for(ms(300));
    world.inject(Fault::Kill(A, Moment::Now), ms(50));
    world.run_for(ms(300));
    world.inject(Fault::Shutdown(B), ms(50));
    assert!(world.run_until(ms(1_000), |it| it.leader(0) == Some(A)));
}

/// Bug 2700.
#[test]
fn nor_does_it_run_under_a_leader_that_has_never_read_the_refusal() {
    let mut world = plant(Settings { probes_stations: false, seal_every: ms(20), ..telling() }, 0);
    let poll = world.poll(C, 0).unwrap();
    world.run_for(ms(20));
    world.lose_next_segment(poll, ms(2_000));
    let first = world.write(C, 0).unwrap();
    let other = world.write(C, 0).unwrap();
    world.run_for(ms(150));
    world.stop_waiting(first);
    world.connect_anew(first);
    assert!(is_refused(&mut world, |it| it.retry(first)).1);
    world.inject(Fault::StallController(0), ms(100));
    (0..300).for_each(|_| _ = world.write(B, 0));
    restart_leader_after_sealing(&mut world);
    world.run_for(ms(3_000));
    let history = passes(world);
    assert_eq!(deliveries(&history, first), 0);
    assert_eq!(deliveries(&history, other), 1, "another command runs as over a cable");
}

#[test]
fn write_whose_end_lies_in_copied_history_bars_no_command() {
    let mut world = plant(Settings { seal_every: ms(5), ..telling() }, 0);
    world.inject(Fault::StallController(0), ms(200));
    let first = world.write(C, 0).unwrap();
    world.run_for(ms(195));
    world.inject(Fault::Kill(B, Moment::Now), ms(4_000));
    world.run_for(ms(20));
    world.connect_anew(first);
    world.poll(C, 0);
    (0..72).for_each(|_| _ = write(&mut world, A));
    world.inject(Fault::Shutdown(A), FOR_GOOD);
    world.run_for(ms(500));
    assert_eq!((world.leader(0), world.history().processes[3].has_installed), (Some(B), true));
    let again = world.repeat(first).unwrap();
    world.run_for(ms(100));
    assert!(world.history().requests[again].answer().is_some());
}

#[test]
fn refused_command_runs_at_once_on_its_own_connection_or_a_new_one() {
    for connects_anew in [false, true] {
        let mut world = plant(telling(), 0);
        let (refused, was_told) = is_refused(&mut world, |it| it.write(B, 0));
        if connects_anew {
            world.connect_anew(refused);
        }
        world.repeat(refused);
        world.run_for(ms(100));
        assert_eq!((was_told, deliveries(&passes(world), refused)), (true, 1));
    }
}

#[test]
fn retry_under_one_id_that_a_loss_has_kept_does_not_run_after_it_has_got_the_exception() {
    assert_eq!(runs_of_a_kept_retry(true), 0);
}

#[test]
fn nor_does_it_if_its_station_is_not_probed() {
    assert_eq!(runs_of_a_kept_retry(false), 0, "it ran");
}

fn runs_of_a_kept_retry(probes_stations: bool) -> usize {
    let load = Load { ids: &[Ids::Constant], ..telling().load };
    let slow = Settings { controller_deadline: Some(ms(200)), ..telling() };
    let mut world = plant(Settings { load, probes_stations, ..slow }, 0);
    world.inject(Fault::StallController(0), ms(250));
    world.write(C, 0);
    world.run_for(ms(5));
    let first = world.write(B, 0).unwrap();
    world.run_for(ms(150));
    world.lose_next_segment(first, ms(200));
    world.stop_waiting(first);
    let retry = world.resend(first).unwrap();
    world.run_for(ms(500));
    let history = world.history();
    let reply = &history.connections[history.requests[retry].connection()].replies[0];
    assert!(reply.is_refusal() && reply.request == Some(retry));
    deliveries(history, first)
}

#[test]
fn node_that_reads_its_log_again_revives_no_old_refusal() {
    let mut world = plant(Settings { seal_every: FOR_GOOD, ..telling() }, 0);
    let (refused, _) = is_refused(&mut world, |it| it.write(B, 0));
    world.connect_anew(refused);
    world.poll(B, 0);
    world.run_for(ms(15_000));
    world.inject(Fault::Kill(A, Moment::Now), ms(200));
    world.run_for(ms(5_000));
    assert_eq!(world.leader(0), Some(A));
    world.repeat(refused);
    world.run_for(ms(100));
    assert_eq!(deliveries(world.history(), refused), 1);
    assert!(!is_refused(&mut world, |it| it.write(B, 0)).1, "a name may have changed its meaning");
}

#[test]
fn kept_retry_does_not_run_after_the_exception_however_many_requests_lie_between() {
    let slow = Settings { controller_deadline: Some(ms(200)), ..telling() };
    let mut world = plant(Settings { probes_stations: true, ..slow }, 0);
    world.inject(Fault::StallController(0), ms(250));
    world.write(C, 0);
    world.run_for(ms(5));
    let first = world.write(B, 0).unwrap();
    world.run_for(ms(150));
    world.lose_next_segment(first, ms(200));
    (0..20).for_each(|_| _ = world.poll(B, 0));
    world.stop_waiting(first);
    world.resend(first);
    world.run_for(ms(500));
    assert_eq!(deliveries(&passes(world), first), 0);
}
