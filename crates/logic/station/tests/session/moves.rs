//! A session that moves to another node, whose clock is far from the first's.

use std::time::Duration;

use qgate_chain::IdStyle::{Counting, Opening, Reused};

use qgate_station::{Dating, Freshness, Position, Settings, TcpState};
use qgate_types::{Reply, Snapshot};

use crate::rig::{MS, Rig, SETTINGS, TRANSIT, both_clocks, command, poll, rtu};

/// Reads all that there is, and gives each request's id and age.
fn ages(rig: &mut Rig) -> Vec<(u16, Duration)> {
    let seen = Vec::from_iter((0..8).flat_map(|_| rig.read()).map(|it| it.arrived));
    seen.iter().map(|it| (it.header.transaction, rig.wire.now.since(it.at.instant))).collect()
}

pub(crate) fn handed_over(mut old: Rig) -> Rig {
    let mut new = Rig::new(Settings { takes_rtu: true, ..SETTINGS });
    new.wait(1_000_000);
    assert!(old.session.can_move(&mut old.wire));
    new.session.freshness.begin_at(new.wire.now - TRANSIT);
    new.resume(&old.snapshot()).unwrap();
    new
}

#[test]
fn a_connection_that_is_handed_over_keeps_what_its_ids_have_shown_and_its_framing() {
    let mut old = Rig::new(SETTINGS);
    (0x0b00..0x0c03).for_each(|id| _ = old.exchange(&command(id, 1)));
    let mut new = handed_over(old);
    // Its first eight bytes are also an RTU read of unit 12.
    let it = new.ask(&[12, 3, 0, 0, 0, 6, 0xc4, 0xd5, 0, 0, 0, 1]).arrived;
    assert_eq!((it.header.transaction, it.header.number, it.style), (0x0c03, 0x103, Counting));
    assert_eq!(
        [0x0c00, 0x0b00].map(|id| new.ask(&command(id, 2)).arrived.style),
        [Reused, Opening]
    );
}

#[test]
fn it_also_keeps_that_it_goes_by_order() {
    let mut old = Rig::new(SETTINGS);
    old.ask_all([&command(0, 1), &command(0, 2)]).iter().for_each(|it| _ = old.answer(it));
    let mut new = handed_over(old);
    let next = new.ask(&command(0, 3));
    new.end(&next, Reply::Silence);
    assert!(new.session.is_finished());
}

#[test]
fn a_damaged_snapshot_is_refused() {
    let mut rig = Rig::new(SETTINGS);
    assert!(rig.resume(&Snapshot([9].into())).is_err());
}

#[test]
fn requests_that_were_held_go_along_in_order_and_with_their_ages() {
    let (mut old, third) = (Rig::new(SETTINGS), command(3, 3));
    for bytes in [&command(1, 1)[..], &poll(2, 0), &third[..5]] {
        old.hold(bytes);
        old.pause(4);
    }
    let mut new = handed_over(old);
    new.send(&third[5..]);
    let expected = [(1, 12 * MS + TRANSIT), (2, 8 * MS + TRANSIT), (3, Duration::ZERO)];
    assert_eq!(ages(&mut new), expected);
}

#[test]
fn so_does_the_start_of_a_frame_that_was_read_before() {
    let (mut old, frame) = (Rig::rtu(), rtu(1, &[6, 0, 7, 0, 1]));
    assert!(old.feed(&frame[..3]).is_empty());
    old.hold(&frame[3..5]);
    let mut new = handed_over(old);
    new.send(&frame[5..]);
    assert_eq!(ages(&mut new).len(), 1);
}

#[test]
fn a_request_that_reached_the_old_node_afterwards_is_as_old_as_it_was_there() {
    let mut new = handed_over(Rig::new(SETTINGS));
    assert!(new.session.expect_stragglers(0..12, both_clocks(new.wire.now - 70 * MS)).unwrap());
    // The kernel may take a moment to deliver it.
    assert_eq!(ages(&mut new), []);
    new.send(&command(1, 1));
    assert_eq!(ages(&mut new), [(1, 70 * MS)]);
    new.send(&command(2, 2));
    assert_eq!(ages(&mut new), [(2, Duration::ZERO)]);

    assert!(new.session.expect_stragglers(24..36, both_clocks(new.wire.now)).is_err());
    new.wait(2_000);
    new.session.sweep(new.wire.now, &mut new.wire).unwrap();
    assert!(!new.session.expect_stragglers(12..24, both_clocks(new.wire.now)).unwrap());
}

/// One that has just come here, and whose station is probed.
fn probed() -> Rig {
    let mut new = handed_over(Rig::new(SETTINGS));
    (new.session.freshness.dating, new.wire.position) = (Dating::Own, Some(Position::default()));
    new
}

/// Lets time pass, in which the session looks when it wants to, and its station answers at once.
fn wait_and_answer(rig: &mut Rig, ms: u32) {
    let mut look_at = rig.session.freshness.proof().due_at();
    for _ in 0..ms {
        if rig.wire.now >= look_at {
            look_at = rig.session.prove(rig.wire.now, &mut rig.wire).unwrap();
            rig.wire.state.bare_segments = rig.wire.probes;
        }
        rig.wait(1);
    }
}

/// Bug 2900. The first two went to a former node that had stalled, and the third came here.
#[test]
fn requests_that_fill_a_gap_after_a_move_are_as_old_as_the_move() {
    let mut new = handed_over(Rig::new(SETTINGS));
    new.wait(70);
    new.wire.state.reordered = 1;
    new.wire.position = Some(Position { expected: 12, announced: 24 });
    new.send(&command(1, 1));
    assert_eq!(ages(&mut new), [(1, 70 * MS + TRANSIT)]);
    new.wait(5);
    new.wire.position = Some(Position { expected: 36, announced: 24 });
    new.send(&[command(2, 2), command(3, 3)].concat());
    assert_eq!(ages(&mut new), [(2, 75 * MS + TRANSIT), (3, 75 * MS + TRANSIT)]);
    new.send(&command(4, 4));
    assert_eq!(ages(&mut new), [(4, Duration::ZERO)]);
}

/// Bug 2900
#[test]
fn a_request_that_a_timer_may_have_repeated_is_as_old_as_the_last_that_was_passed_on() {
    let mut new = probed();
    new.wait(20);
    assert!(new.session.expect_stragglers(0..12, both_clocks(new.wire.now)).unwrap());
    new.exchange(&command(1, 1));
    new.wait(200);
    new.send(&command(2, 2));
    assert_eq!(ages(&mut new), [(2, 200 * MS)]);
    wait_and_answer(&mut new, 50);
    new.send(&command(3, 3));
    assert_eq!(ages(&mut new), [(3, Duration::ZERO)]);
}

/// Bug 4011. A station's timer can be much quicker than Linux's, but it waits for a round trip.
#[test]
fn so_is_any_that_comes_a_round_trip_after_the_move_and_before_the_proof() {
    for (round_trip, ms, is_new) in [(0, 1, false), (0, 70, false), (80, 70, true), (80, 80, false)]
    {
        let mut old = Rig::new(SETTINGS);
        let state = TcpState { round_trip_min: round_trip * MS, ..old.wire.state };
        old.session.freshness = Freshness::new(old.wire.now, &state);
        let mut new = handed_over(old);
        new.session.freshness.dating = Dating::Own;
        new.wait(ms);
        new.send(&command(1, 1));
        let age = if is_new { Duration::ZERO } else { ms * MS + TRANSIT };
        assert_eq!(ages(&mut new), [(1, age)], "{round_trip} {ms}");
    }
}

/// Its answers go to the former holder until then.
#[test]
fn a_station_that_hears_of_the_move_late_is_soon_proved() {
    for deaf_ms in (0..300).step_by(7) {
        let mut new = probed();
        let mut look_at = new.session.freshness.proof().due_at();
        for ms in 0..deaf_ms + deaf_ms / 4 + 8 {
            if new.wire.now >= look_at && new.session.freshness.may_send_elsewhere() {
                let probes = new.wire.probes;
                look_at = new.session.prove(new.wire.now, &mut new.wire).unwrap();
                new.wire.state.bare_segments +=
                    (new.wire.probes - probes) * u32::from(ms >= deaf_ms);
            }
            new.wait(1);
        }
        assert!(!new.session.freshness.may_send_elsewhere(), "{deaf_ms}");
        assert!(new.wire.probes < 40, "{deaf_ms}");
    }
}

#[test]
fn it_stays_that_old_if_a_probe_is_answered_while_it_lies_unread() {
    let mut new = probed();
    new.wait(200);
    new.send(&command(1, 1));
    for _ in 0..2 {
        new.session.prove(new.wire.now, &mut new.wire).unwrap();
        new.wire.state.bare_segments = new.wire.probes;
        new.pause(1);
    }
    assert!(!new.session.freshness.may_send_elsewhere());
    assert_eq!(ages(&mut new), [(1, 202 * MS + TRANSIT)]);
}

#[test]
fn the_first_request_after_a_calm_move_is_new_once_the_first_probe_is_answered() {
    for (ms, dating) in (0..400).flat_map(|it| [(it, Dating::Own), (it, Dating::Never)]) {
        let mut new = probed();
        new.session.freshness.dating = dating;
        new.session.freshness.set_patience(Some(5000 * MS), SETTINGS.deadline);
        if dating == Dating::Own {
            wait_and_answer(&mut new, ms)
        } else {
            new.wait(ms)
        }
        new.send(&command(1, 1));
        let age = ages(&mut new)[0].1;
        let is_unproved = dating == Dating::Own && ms <= 3;
        assert!(age <= (ms * MS + TRANSIT) * is_unproved.into(), "{age:?} after {ms} ms");
    }
}

#[test]
fn a_request_that_is_passed_on_after_its_repeat_costs_the_next_one_nothing() {
    let mut new = handed_over(Rig::new(SETTINGS));
    new.exchange(&command(1, 1));
    assert!(new.session.expect_stragglers(0..12, both_clocks(new.wire.now)).unwrap());
    new.pause(70);
    new.send(&command(2, 2));
    assert_eq!(ages(&mut new), [(2, Duration::ZERO)]);
}

#[test]
fn it_moves_on_only_once_its_station_is_known_to_send_here() {
    let mut new = probed();
    assert!(!new.session.can_move(&mut new.wire));
    wait_and_answer(&mut new, 60);
    assert!(new.session.can_move(&mut new.wire));
}

#[test]
fn a_held_request_takes_back_the_answer_that_it_could_be_given() {
    let mut rig = Rig::rtu();
    let first = rig.ask(&rtu(1, &[6, 0, 7, 0, 1]));
    rig.wait(200);
    rig.hold(&rtu(1, &[6, 0, 7, 0, 2]));
    assert_eq!(rig.answer(&first), []);
}

#[test]
fn a_write_is_found_behind_polls_with_its_own_time() {
    let mut rig = Rig::new(SETTINGS);
    let since = |rig: &Rig| rig.session.holds_write_since(|pdu| pdu[0] == 3);
    rig.hold(&poll(1, 0));
    assert_eq!(since(&rig), None);
    rig.pause(30);
    rig.hold(&command(2, 1));
    assert_eq!(since(&rig), Some(rig.wire.now));
    rig.session.unhold();
    assert!(rig.session.wants_read());
    assert_eq!(ages(&mut rig), [(1, 30 * MS), (2, Duration::ZERO)]);
}

/// A reset counts as the station's own only if its write came after the move.
#[test]
fn a_request_that_was_passed_on_is_not_taken_to_have_come_after_the_move() {
    let mut new = handed_over(Rig::new(SETTINGS));
    let came_at = new.wire.now - 8 * MS;
    assert!(new.session.expect_stragglers(0..12, both_clocks(came_at)).unwrap());
    assert_eq!(new.ask(&command(1, 1)).arrived.came_at, came_at);
}

#[test]
fn one_that_came_straight_here_behind_it_has_its_deadline_but_reports_its_own_wait() {
    let mut new = handed_over(Rig::new(SETTINGS));
    let (now, passed_at) = (new.wire.now, new.wire.now - 8 * MS);
    assert!(new.session.expect_stragglers(0..12, both_clocks(passed_at)).unwrap());
    new.send(&[command(1, 1), command(2, 2)].concat());
    let times =
        (0..2).flat_map(|_| new.read()).map(|it| [it.arrived.at.instant, it.arrived.came_at]);
    assert_eq!(Vec::from_iter(times), [[passed_at; 2], [passed_at, now]]);
}

#[test]
fn it_keeps_its_round_trip_although_its_new_socket_has_measured_none() {
    let mut old = Rig::new(SETTINGS);
    let (now, state) = (old.wire.now, TcpState { round_trip_min: 250 * MS, ..old.wire.state });
    old.session.freshness = Freshness::new(now, &state);
    let new = handed_over(handed_over(old));
    assert_eq!(new.session.freshness.round_trip(), 250 * MS);
}

/// Bug 1372. The new node knows only that the snapshot was made in the last `TRANSIT`.
#[test]
fn a_request_is_dated_by_its_latest_bound_and_its_deadline_goes_by_the_earliest() {
    let mut old = Rig::new(SETTINGS);
    old.hold(&command(1, 1));
    old.pause(10);
    let mut new = handed_over(old);
    let latest = both_clocks(new.wire.now - 10 * MS);
    let arrived = new.read()[0].arrived;
    assert_eq!((arrived.at.wall, arrived.came_at), (latest.wall, latest.instant));
    assert_eq!(arrived.at.instant, latest.instant - TRANSIT);
    assert_eq!(arrived.early_ms * MS, TRANSIT + MS);
}
