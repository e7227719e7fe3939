//! Replies that are still owed when another request, connection or leader comes.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use qgate_cell::Instant;
use qgate_config::MatchReplies;
use qgate_config::Protocol::{self, RtuOverTcp, Tcp};
use qgate_device::Demand;
use qgate_modbus::{Span, Table};

use super::bus::{Bus, UNITS};
use super::clock::{now, stall};
use super::device::Device;
use super::{Rig, TIMEOUT};
use crate::requests::{PROBE, Received, answer_to};
use crate::rig::{Dispatch, Fate, MS, Order};

const FRAMINGS: [Protocol; 2] = [RtuOverTcp, Tcp];
/// The only read that a board of four coils answers.
const BOARD: [u8; 5] = [1, 0, 0, 0, 4];
/// A read whose reply looks the same.
const SECOND_BOARD: [u8; 5] = [1, 0, 4, 0, 4];

/// A bus whose units answer in 5 ms, except for one request after each `set` of the cell.
fn stalling(protocol: Protocol, buffers: bool) -> (Bus, Rc<Cell<Duration>>) {
    let pause = Rc::new(Cell::new(5 * MS));
    let next = pause.clone();
    let serve = move |it: &Received| (next.replace(5 * MS), Some(answer_to(&it.pdu)));
    (Bus::new(protocol, buffers, serve), pause)
}

/// No poll gets another's value, and service comes back.
#[track_caller]
fn assert_own_answers(rig: &mut Rig, unit: u8) {
    let fates = Vec::from_iter((0..20).map(|_| rig.read(unit)));
    assert!(fates.iter().all(|it| matches!(it, Fate::Answered | Fate::Silence)), "{fates:?}");
    assert_eq!(fates.last(), Some(&Fate::Answered));
}

#[test]
fn a_new_leader_gives_nobody_the_reply_that_its_predecessor_was_owed() {
    for protocol in FRAMINGS {
        for (unit, takes) in [(1, 30 * MS), (1, 5 * TIMEOUT), (2, 2 * TIMEOUT)] {
            let (bus, pause) = stalling(protocol, true);
            let mut old = bus.leader(|_| {}).in_step();
            pause.set(takes);
            old.queue_poll(unit, 1);
            old.run_for(MS);
            drop(old);
            let mut new = bus.leader(|_| {});
            assert_own_answers(&mut new, 1);
            assert_own_answers(&mut new, unit);
        }
    }
}

#[test]
fn nor_does_it_if_that_reply_comes_long_after_the_takeover() {
    for protocol in FRAMINGS {
        for asks_at in (0..8).map(|eighths| 4 * TIMEOUT + TIMEOUT / 8 * eighths) {
            let (bus, pause) = stalling(protocol, true);
            let mut old = bus.leader(|_| {}).in_step();
            pause.set(5 * TIMEOUT);
            old.queue_poll(2, 1);
            old.run_for(MS);
            drop(old);
            let mut new = bus.leader(|_| {});
            new.run_for(asks_at);
            assert_own_answers(&mut new, 2);
        }
    }
}

#[test]
fn a_stall_of_a_new_leader_s_first_probe_shifts_no_answer() {
    for protocol in FRAMINGS {
        let (bus, pause) = stalling(protocol, true);
        let mut old = bus.leader(|_| {}).in_step();
        old.queue_poll(1, 1);
        old.run_for(MS);
        drop(old);
        pause.set(TIMEOUT * 3 / 2);
        assert_own_answers(&mut bus.leader(|_| {}), 1);
    }
}

#[test]
fn one_stall_shifts_no_answer_however_long_it_lasts() {
    for protocol in FRAMINGS {
        for (halves, reuses) in (3..20).step_by(2).flat_map(|it| [(it, true), (it, false)]) {
            let (bus, pause) = stalling(protocol, true);
            let mut rig = bus.leader(|it| it.reuse_connections = reuses).in_step();
            pause.set(TIMEOUT / 2 * halves);
            assert_own_answers(&mut rig, 1);
        }
    }
}

/// How a unit treats the line's own reads of register 0.
#[derive(Clone, Copy, Debug)]
enum Probes {
    Answered,
    Refused,
    Ignored,
}

/// A bus on which the next requests of stations take as long as the list says, last first.
fn stalling_often(protocol: Protocol, probes: Probes) -> (Bus, Rc<RefCell<Vec<Duration>>>) {
    let pauses = Rc::new(RefCell::new(Vec::new()));
    let next = pauses.clone();
    let serve = move |it: &Received| match probes {
        _ if it.pdu[1..3] != PROBE[1..3] => {
            (next.borrow_mut().pop().unwrap_or(5 * MS), Some(answer_to(&it.pdu)))
        }
        Probes::Answered => (5 * MS, Some(answer_to(&it.pdu))),
        Probes::Refused => (5 * MS, Some(vec![it.pdu[0] | 0x80, 2])),
        Probes::Ignored => (5 * MS, None),
    };
    (Bus::new(protocol, true, serve), pauses)
}

#[test]
fn one_long_stall_across_a_takeover_shifts_no_poll_s_answer() {
    let olds = [[3, 0, 40, 0, 1], [3, 0, 40, 0, 10], [6, 0, 40, 0, 1]];
    for protocol in FRAMINGS {
        for probes in [Probes::Answered, Probes::Refused, Probes::Ignored] {
            thread::scope(|scope| {
                for (old, stays) in olds.into_iter().flat_map(|it| [(it, 0), (it, 5), (it, 9)]) {
                    for registers in 1..=3 {
                        scope.spawn(move || {
                            poll_after_a_long_stall(protocol, probes, (old, stays), registers)
                        });
                    }
                }
            });
        }
    }
}

#[test]
fn nor_does_it_confirm_a_write_like_the_stalled_one() {
    const WRITE: [u8; 5] = [6, 0, 40, 0, 1];
    let (bus, pause) = stalling(Tcp, false);
    let mut old = bus.leader(|_| {}).in_step();
    pause.set(5 * TIMEOUT + 20 * MS);
    old.queue_pdu(2, &WRITE);
    old.run_for(MS);
    drop(old);
    let mut new = bus.leader(|_| {});
    new.run_for(5 * TIMEOUT);
    let start = now();
    let write = new.queue_pdu(2, &WRITE);
    let fate = new.fate(&write);
    let was_heard = bus.device.log.all().last().is_some_and(|it| it.at > start + 20 * MS);
    assert!(was_heard || fate != Fate::Answered, "an unheard write was confirmed");
}

#[test]
fn a_unit_that_only_takes_writes_loses_none_long_after_a_takeover() {
    let bus = Bus::new(Tcp, true, |it| {
        (5 * MS, (it.unit == 1 || it.pdu[0] == 6).then(|| answer_to(&it.pdu)))
    });
    assert_eq!(bus.leader(|_| {}).in_step().write(2), Fate::Answered);
}

/// A device that ignores every read, although its settings don't say so, and misses the value 0.
fn display() -> Rig {
    Bus::new(Tcp, true, |it| {
        (5 * MS, (it.pdu[0] == 6 && it.pdu[4] > 0).then(|| answer_to(&it.pdu)))
    })
    .leader(|_| {})
}

#[test]
fn a_device_that_ignores_every_read_is_served_after_a_takeover() {
    assert!(display().outage(false, TIMEOUT, 5 * TIMEOUT) <= 5 * TIMEOUT);
}

#[test]
// Open bug 388.
#[should_panic(expected = "it stays shut")]
fn so_it_is_after_a_lost_answer() {
    let mut rig = display().in_step();
    assert_eq!([rig.write(1), rig.write_pdu(&[6, 0, 1, 0, 0])], [Fate::Answered, Fate::Delivered]);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
    assert!(rig.outage(false, TIMEOUT, 50 * TIMEOUT) <= 50 * TIMEOUT, "it stays shut");
}

#[test]
// Open bug 388.
#[should_panic(expected = "it stays shut")]
fn so_it_is_on_a_serial_line() {
    let serve = |it: &Received| (5 * MS, (it.pdu[0] == 6).then(|| answer_to(&it.pdu)));
    let mut rig = Bus::new(RtuOverTcp, true, serve).leader(|_| {});
    assert!(rig.outage(false, TIMEOUT, 50 * TIMEOUT) <= 50 * TIMEOUT, "it stays shut");
}

/// Unit 2 stalls on an `old` request, and its leader `stays` for so many quarters of a timeout.
/// The successor first asks that unit long after its takeover, and just before the stall ends.
fn poll_after_a_long_stall(
    protocol: Protocol,
    probes: Probes,
    (old, stays): ([u8; 5], u32),
    registers: u8,
) {
    let (bus, pauses) = stalling_often(protocol, probes);
    let mut first = bus.leader(|_| {});
    first.queue.has_predecessor = false;
    (0..2).for_each(|_| _ = first.read(2));
    pauses.replace(vec![TIMEOUT / 4 * (20 + stays) + 20 * MS]);
    first.queue_pdu(2, &old);
    first.run_for(TIMEOUT / 4 * stays + MS);
    drop(first);
    let mut rig = bus.leader(|it| it.probe_unit = Some(1));
    rig.run_for(5 * TIMEOUT);
    // On a serial line, no write leaves until some read has been answered.
    if old[0] == 6 && !matches!(probes, Probes::Ignored) {
        let write = rig.queue_pdu(2, &old);
        rig.fate(&write);
    }
    let polls = Vec::from_iter((0..12).map(|_| rig.queue_poll(2, registers)));
    let fates = Vec::from_iter(polls.iter().map(|it| rig.fate(it)));
    let is_right = fates.iter().all(|it| matches!(it, Fate::Answered | Fate::Silence));
    let case = format!("{protocol:?}, {probes:?}, {old:?}, {stays}, {registers}");
    assert!(is_right && fates[11] == Fate::Answered, "{case}: {fates:?}");
}

#[test]
fn stalls_in_a_row_shift_no_answer() {
    for protocol in FRAMINGS {
        for probes in [Probes::Answered, Probes::Refused, Probes::Ignored] {
            for (first, later, count) in (3..9).flat_map(|it| [(it, 3, 1), (it, 5, 2), (it, 3, 6)])
            {
                let (bus, pauses) = stalling_often(protocol, probes);
                let mut rig = bus.leader(|_| {}).in_step();
                let halves = [vec![later; count], vec![first]].concat();
                pauses.replace(halves.iter().map(|&it| TIMEOUT / 2 * it + 20 * MS).collect());
                let fates = Vec::from_iter((0..30).map(|_| rig.read(1)));
                let is_right = |it: &Fate| matches!(it, Fate::Answered | Fate::Silence);
                assert!(fates.iter().all(is_right), "{probes:?}, {halves:?}: {fates:?}");
                assert_eq!(fates.last(), Some(&Fate::Answered), "{probes:?}, {halves:?}");
            }
        }
    }
}

#[test]
fn two_stalls_in_a_row_confirm_no_rejected_write_on_a_line_without_reads() {
    let bus = Bus::new(RtuOverTcp, true, |request| match request.pdu.get(7) {
        None => (MS, None),
        Some(1 | 2) => (TIMEOUT * 3 / 2, Some(answer_to(&request.pdu))),
        Some(_) => (5 * MS, Some(vec![0x90, 3])),
    });
    let mut rig = bus.leader(|it| (it.answers_reads, it.echoes) = (false, Some(false))).in_step();
    let fates = Vec::from_iter((1..9).map(|it| rig.write_pdu(&[16, 0, 40, 0, 1, 2, 0, it])));
    assert!(!fates[2..].contains(&Fate::Answered), "{fates:?}");
    assert_eq!(fates[7], Fate::AnsweredWith(vec![0x90, 3]));
}

#[test]
fn a_line_without_reads_gets_over_a_write_that_went_unheard() {
    let bus = Bus::new(RtuOverTcp, true, |request| {
        (5 * MS, request.pdu.get(7).filter(|&&it| it > 0).map(|_| answer_to(&request.pdu)))
    });
    let mut rig = bus.leader(|it| (it.answers_reads, it.echoes) = (false, Some(false))).in_step();
    let fates = Vec::from_iter((0..6).map(|it| rig.write_pdu(&[16, 0, 40, 0, 1, 2, 0, it])));
    assert_eq!(fates[4..], [Fate::Answered, Fate::Answered]);
}

#[test]
fn a_stalled_probe_of_an_earlier_leader_does_not_pass_for_its_successor_s() {
    for protocol in FRAMINGS {
        let pauses = RefCell::new(vec![TIMEOUT * 3 / 2; 2]);
        let bus = Bus::new(protocol, true, move |it| {
            (pauses.borrow_mut().pop().unwrap_or(5 * MS), Some(answer_to(&it.pdu)))
        });
        let mut old = bus.leader(|_| {}).in_step();
        old.queue_poll(1, 1);
        old.run_for(TIMEOUT + 50 * MS);
        drop(old);
        assert_own_answers(&mut bus.leader(|_| {}), 1);
    }
}

#[test]
fn a_probe_that_is_lost_at_a_takeover_does_not_keep_a_refusing_unit_s_writes_waiting() {
    let heard = Cell::new(0);
    let bus = Bus::new(RtuOverTcp, true, move |it| match it.pdu[0] {
        6 => (5 * MS, Some(answer_to(&it.pdu))),
        read => (5 * MS, (heard.replace(heard.get() + 1) != 1).then(|| vec![read | 0x80, 2])),
    });
    let mut rig = bus.leader(|_| {});
    let write = rig.queue_write(1, 7 * TIMEOUT);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn a_meter_that_refuses_odd_sizes_is_soon_back_after_two_lost_requests() {
    let lost = Cell::new(0);
    let bus = Bus::new(RtuOverTcp, true, move |it| {
        let is_refused = it.pdu[0] != 3 || it.pdu[4] % 2 == 1;
        let reply = if is_refused { vec![it.pdu[0] | 0x80, 2] } else { answer_to(&it.pdu) };
        (5 * MS, (!(2..4).contains(&lost.replace(lost.get() + 1))).then_some(reply))
    });
    let mut rig = bus.leader(|_| {}).in_step();
    let fates = Vec::from_iter((0..8).map(|_| {
        let poll = rig.queue_poll(1, 2);
        rig.fate(&poll)
    }));
    assert!(fates[3..].iter().all(|it| *it == Fate::Answered), "{fates:?}");
}

#[test]
fn a_late_exception_does_not_pass_for_the_answer_to_the_probe() {
    for protocol in FRAMINGS {
        let bus = Bus::new(protocol, true, |request| match request.pdu[4] {
            10 => (TIMEOUT + 100 * MS, Some(vec![0x83, 4])),
            _ => (5 * MS, Some(answer_to(&request.pdu))),
        });
        let mut rig = bus.leader(|_| {}).in_step();
        rig.queue_poll(1, 10);
        assert_own_answers(&mut rig, 1);
    }
}

#[test]
fn a_late_reply_of_eight_coils_does_not_pass_for_a_probe_of_one() {
    let bus = Bus::new(RtuOverTcp, true, |request| {
        let takes = if request.pdu[1..3] == [0, 16] { TIMEOUT + 100 * MS } else { 5 * MS };
        (takes, Some(answer_to(&request.pdu)))
    });
    let mut rig = bus.leader(|it| it.probe = Span::new(Table::Coils, 0, 1)).in_step();
    assert_eq!(rig.read(1), Fate::Answered);
    let fates = [8, 16, 24, 32].map(|address| rig.write_pdu(&[1, 0, address, 0, 8]));
    assert_eq!(fates, [Fate::Answered, Fate::Delivered, Fate::Answered, Fate::Answered]);
}

#[test]
fn a_poll_of_an_absent_unit_costs_two_timeouts_even_if_only_the_usual_probe_is_answered() {
    let bus = Bus::new(RtuOverTcp, true, |request| {
        (5 * MS, (request.pdu[0] == 6 || request.pdu == PROBE).then(|| answer_to(&request.pdu)))
    });
    let mut rig = bus.leader(|_| {}).in_step();
    assert_eq!(rig.write(1), Fate::Answered);
    let (_, write) = (rig.queue_poll(9, 1), rig.queue_write(1, 2 * TIMEOUT + 30 * MS));
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn a_unit_that_answers_only_the_usual_probe_must_be_declared_after_an_unheard_poll_and_write() {
    for protocol in FRAMINGS {
        let bus = Bus::new(protocol, true, |it| {
            (5 * MS, (it.pdu.ends_with(&[0, 7]) || it.pdu == PROBE).then(|| answer_to(&it.pdu)))
        });
        let mut rig = bus.leader(|_| {}).in_step();
        assert_eq!(
            (rig.read(1), rig.write_pdu(&[6, 0, 1, 0, 1])),
            (Fate::Silence, Fate::Delivered)
        );
        rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
        rig.run_for(10 * TIMEOUT);
        rig.follow_advice("answers_reads");
        rig.run_for(2 * TIMEOUT);
        rig.follow_advice("echoes");
        rig.run_for(2 * TIMEOUT);
        assert_eq!(rig.write(1), Fate::Answered);
    }
}

#[test]
fn one_unit_s_answer_says_nothing_of_what_another_owes() {
    for protocol in FRAMINGS {
        for takes in [TIMEOUT + 100 * MS, 2 * TIMEOUT + 100 * MS] {
            let (bus, pause) = stalling(protocol, false);
            let mut rig = bus.leader(|_| {}).in_step();
            assert_eq!([rig.read(2), rig.read(1)], [Fate::Answered, Fate::Answered]);
            pause.set(takes);
            assert_eq!(rig.read(2), Fate::Silence);
            assert_own_answers(&mut rig, 2);
        }
    }
}

#[test]
fn a_line_without_reads_comes_back_into_step() {
    let write = |value: u8| [16, 0, 40, 0, 1, 2, 0, value];
    let reply = |pdu: &[u8]| if pdu[7].is_multiple_of(2) { vec![0x90, 3] } else { answer_to(pdu) };
    let bus = Bus::new(RtuOverTcp, true, move |request| {
        let takes = if request.pdu.get(7) == Some(&5) { TIMEOUT + 100 * MS } else { 5 * MS };
        (takes, (request.pdu[0] == 16).then(|| reply(&request.pdu)))
    });
    let mut rig = bus.leader(|it| (it.answers_reads, it.echoes) = (false, Some(false))).in_step();
    for value in 0..20 {
        let expected = match value {
            5 | 6 => Fate::Delivered,
            _ if value % 2 == 0 => Fate::AnsweredWith(vec![0x90, 3]),
            _ => Fate::Answered,
        };
        assert_eq!(rig.write_pdu(&write(value)), expected, "write {value}");
    }
}

#[test]
fn a_dead_unit_or_an_ignored_probe_does_not_shut_the_line() {
    for protocol in FRAMINGS {
        let bus = Bus::new(protocol, true, |request| {
            (5 * MS, (request.pdu[..3] != PROBE[..3]).then(|| answer_to(&request.pdu)))
        });
        let mut rig = bus.leader(|_| {});
        for _ in 0..3 {
            assert_own_answers(&mut rig, 1);
            assert_eq!((rig.write(1), rig.read(9)), (Fate::Answered, Fate::Silence));
        }
    }
}

#[test]
fn a_unit_that_ignores_the_probe_serves_a_station_that_polls_it_only_now_and_then() {
    for protocol in FRAMINGS {
        let bus = Bus::new(protocol, true, |request| {
            (5 * MS, (request.pdu[..3] != PROBE[..3]).then(|| answer_to(&request.pdu)))
        });
        let mut rig = bus.leader(|_| {});
        let fates = Vec::from_iter((0..10).map(|_| {
            rig.run_for(3 * TIMEOUT);
            rig.read(1)
        }));
        assert!(fates[3..].iter().all(|it| *it == Fate::Answered), "{fates:?}");
        assert_eq!(rig.write(1), Fate::Answered);
    }
}

#[test]
fn a_unit_that_only_takes_writes_is_soon_served_again_after_a_takeover() {
    let bus = Bus::new(RtuOverTcp, true, |it| {
        (5 * MS, (it.unit == 1 || it.pdu[0] == 6).then(|| answer_to(&it.pdu)))
    });
    let (mut rig, start) = (bus.leader(|_| {}), now());
    rig.queue_poll(1, 1);
    let fates = Vec::from_iter((0..30).map(|value| {
        let write = rig.queue_pdu(2, &[6, 0, 30, 0, value]);
        let fate = rig.fate(&write);
        if fate != Fate::Answered {
            rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 2 }));
        }
        rig.read(1);
        fate
    }));
    assert!(fates[4..].iter().all(|it| *it == Fate::Answered), "{fates:?}");
    assert!(now() < start + 10 * TIMEOUT);
}

#[test]
fn one_lost_poll_of_a_board_that_ignores_other_reads_does_not_shut_the_line_for_long() {
    let polls = Cell::new(0);
    let bus = Bus::new(RtuOverTcp, true, move |it| {
        let is_heard = it.pdu[0] == 1 && it.pdu[4] <= 4 && polls.replace(polls.get() + 1) != 1;
        (5 * MS, is_heard.then(|| vec![1, 1, 0]))
    });
    let (mut rig, start) = (bus.leader(|_| {}), now());
    rig.queue.has_predecessor = false;
    let fates = Vec::from_iter((0..8).map(|_| {
        let poll = Order { unit: 2, pdu: vec![1, 0, 0, 0, 4] };
        rig.queue.forget();
        rig.queue.waiting.push_back(Dispatch::Poll(poll.clone()));
        rig.fate(&poll)
    }));
    let is_back = !fates[5..].contains(&Fate::Silence) && now() < start + 7 * TIMEOUT;
    assert!(is_back, "the line was shut: {fates:?}");
}

/// Unit 2 answers only the read of register 0, unless it `is_ordinary`. No reply has an id.
fn beside_a_sensor(is_ordinary: bool) -> Rig {
    let bus = Bus::new(Tcp, true, move |it| {
        (5 * MS, (is_ordinary || it.unit == 1 || it.pdu == PROBE).then(|| answer_to(&it.pdu)))
    });
    bus.leader(|_| {})
}

/// How long it takes until unit 2 has answered a station's read of register 0.
fn wait_for_the_sensor(rig: &mut Rig) -> Duration {
    let (start, poll) = (now(), Order { unit: 2, pdu: PROBE.to_vec() });
    let is_answered = (0..30).any(|_| {
        rig.queue.forget();
        rig.queue.waiting.push_back(Dispatch::Poll(poll.clone()));
        rig.fate(&poll) == Fate::Answered
    });
    assert!(is_answered);
    now().since(start)
}

#[test]
// Open bug 354.
#[should_panic(expected = "the sensor shut the line")]
fn a_takeover_costs_a_sensor_of_one_register_no_more_than_another_unit() {
    let [ordinary, sensor] =
        [true, false].map(|it| wait_for_the_sensor(&mut beside_a_sensor(it).in_step()));
    assert!(sensor < ordinary + 2 * TIMEOUT, "the sensor shut the line for {sensor:?}");
}

#[test]
// Open bug 399.
#[should_panic(expected = "the sensor shut the line")]
fn nor_does_a_poll_of_a_dead_unit_beside_it() {
    let [ordinary, sensor] = [true, false].map(|is_ordinary| {
        let mut rig = beside_a_sensor(is_ordinary);
        rig.queue.has_predecessor = false;
        assert!(wait_for_the_sensor(&mut rig) < TIMEOUT);
        assert_eq!(rig.read(9), Fate::Silence);
        wait_for_the_sensor(&mut rig)
    });
    assert!(sensor < ordinary + 2 * TIMEOUT, "the sensor shut the line for {sensor:?}");
}

#[test]
fn it_costs_the_sensor_nothing_if_another_unit_is_known_to_answer_the_probes() {
    let mut rig = beside_a_sensor(false);
    rig.queue.has_predecessor = false;
    assert_eq!(rig.read(1), Fate::Answered);
    for _ in 0..4 {
        assert_eq!(rig.read(9), Fate::Silence);
        rig.run_for(10 * TIMEOUT);
        assert!(wait_for_the_sensor(&mut rig) < TIMEOUT / 2);
    }
}

#[test]
fn units_that_die_together_are_not_all_probed_before_a_live_one_is_served() {
    let are_dead = Rc::new(Cell::new(false));
    let dead = are_dead.clone();
    let gateway = Device::on_request(async move |peer, request| {
        if request.unit == 20 || !dead.get() {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(gateway.address, |it| it.match_replies = MatchReplies::Order);
    rig.queue.has_predecessor = true;
    let mut rig = rig.in_step();
    (1..=20).for_each(|unit| assert_own_answers(&mut rig, unit));
    assert_own_answers(&mut rig, 5);
    are_dead.set(true);
    let start = now();
    assert_eq!(rig.read(1), Fate::Silence);
    assert_own_answers(&mut rig, 20);
    assert!(now() < start + 9 * TIMEOUT, "{:?}", now().since(start));
}

/// The longest time between two confirmations of unit 1, after a board of four coils has missed a poll.
fn outage_beside_a_board(ignores_other_reads: bool) -> Duration {
    let misses = Rc::new(Cell::new(false));
    let is_missed = misses.clone();
    let bus = Bus::new(RtuOverTcp, true, move |it| {
        let answer = match (it.unit, it.pdu[0], it.pdu[4]) {
            (1, ..) => Some(answer_to(&it.pdu)),
            _ if is_missed.take() => None,
            (_, 1, ..=4) => Some(vec![1, 1, 0]),
            (_, function, _) => (!ignores_other_reads).then(|| vec![function | 0x80, 2]),
        };
        (5 * MS, answer)
    });
    let mut rig = bus.leader(|_| {});
    rig.queue.has_predecessor = false;
    let mut confirmed_at = Vec::<Instant>::new();
    for round in 0..12 {
        misses.set(round == 2);
        let poll = Order { unit: 2, pdu: vec![1, 0, 0, 0, 4] };
        rig.queue.forget();
        rig.queue.waiting.push_back(Dispatch::Poll(poll.clone()));
        rig.fate(&poll);
        // Like a station's, this write can't wait out a silence.
        let write = rig.queue_write(1, TIMEOUT / 2);
        confirmed_at.extend((rig.fate(&write) == Fate::Answered).then(now));
    }
    confirmed_at.push(now());
    confirmed_at.windows(2).map(|pair| pair[1].since(pair[0])).max().unwrap()
}

/// The poll's own timeout, the two more that the manual allows, and some round trips.
const OUTAGE_MAX: Duration = TIMEOUT.saturating_mul(4);

#[test]
fn a_board_that_refuses_other_reads_shuts_the_line_for_no_longer_than_the_manual_says() {
    assert!(outage_beside_a_board(false) < OUTAGE_MAX);
}

/// Bug 19. It can't be told from a board that sends each reply only when the next request comes.
#[test]
fn no_silence_ends_the_debt_of_a_board_that_ignores_them_but_the_other_units_are_served() {
    let heard = Cell::new(0);
    let bus = Bus::new(RtuOverTcp, true, move |it| {
        let is_poll = [BOARD, SECOND_BOARD].iter().any(|poll| it.pdu == poll);
        let is_heard = it.unit == 1 || is_poll && heard.replace(heard.get() + 1) != 1;
        (5 * MS, is_heard.then(|| answer_to(&it.pdu)))
    });
    let mut rig = bus.leader(|_| {});
    rig.queue.has_predecessor = false;
    let (mut answers, mut confirmations) = (0, 0);
    for _ in 0..400 {
        // Each that reaches it differs from the last.
        let last = bus.device.log.all().into_iter().rfind(|it| it.unit == 2 && it.pdu[4] == 4);
        let pdu = if last.is_some_and(|it| it.pdu == BOARD) { SECOND_BOARD } else { BOARD };
        let poll = Order { unit: 2, pdu: pdu.to_vec() };
        rig.queue.forget();
        rig.queue.waiting.push_back(Dispatch::Poll(poll.clone()));
        answers += usize::from(rig.fate(&poll) == Fate::Answered);
        let write = rig.queue_write(1, 45 * MS);
        confirmations += usize::from(rig.fate(&write) == Fate::Answered);
        rig.run_for(TIMEOUT);
    }
    assert!(answers == 1 && confirmations > 370, "{answers}, {confirmations}");
    rig.assert_advice("unit 2 may still owe a reply");
}

/// Bug 2322.
#[test]
fn such_a_board_is_served_again_if_it_is_only_ever_asked_one_read() {
    for protocol in FRAMINGS {
        let heard = Cell::new(0);
        let bus = Bus::new(protocol, true, move |it| {
            let is_heard = it.pdu == BOARD && heard.replace(heard.get() + 1) % 20 != 1;
            (5 * MS, is_heard.then(|| answer_to(&it.pdu)))
        });
        let mut rig = bus.leader(|_| {});
        rig.queue.has_predecessor = false;
        // It misses more polls than a list of debts can hold.
        let fates = Vec::from_iter((0..2000).map(|_| ask_board(&mut rig, BOARD)));
        let answers = fates.iter().filter(|it| **it == Fate::Answered).count();
        // Each of the 100 frames that it misses costs that poll and the next.
        assert!(answers > 1750 && fates[1999] == Fate::Answered, "{protocol:?}: {answers}");
        assert!(!rig.report().diagnosis.unwrap_or_default().contains("go to nobody"));
    }
}

/// Bug 4041.
#[test]
fn such_a_board_s_stall_gives_no_poll_an_older_reading() {
    for protocol in FRAMINGS {
        let heard = Rc::new(Cell::new(0_u8));
        let count = heard.clone();
        let bus = Bus::new(protocol, true, move |it| {
            count.update(|count| count + u8::from(it.pdu == BOARD));
            let time =
                if count.get() == 40 && it.pdu == BOARD { TIMEOUT * 13 / 10 } else { 5 * MS };
            (time, (it.pdu == BOARD && count.get() != 10).then(|| vec![1, 1, count.get()]))
        });
        let mut rig = bus.leader(|_| {});
        rig.queue.has_predecessor = false;
        let mut readings = Vec::new();
        while heard.get() < 60 {
            let before = heard.get();
            match ask_board(&mut rig, BOARD) {
                Fate::AnsweredWith(pdu) => readings.push((before, pdu[2])),
                _ => rig.run_for(MS),
            }
        }
        assert!(readings.iter().all(|(before, got)| got > before), "{readings:?}");
        assert_eq!(readings.last(), Some(&(59, 60)));
    }
}

fn ask_board(rig: &mut Rig, pdu: [u8; 5]) -> Fate {
    let poll = Order { unit: 2, pdu: pdu.to_vec() };
    rig.queue.forget();
    rig.queue.waiting.push_back(Dispatch::Poll(poll.clone()));
    rig.fate(&poll)
}

#[test]
fn but_no_such_reply_goes_to_another_read_or_to_the_read_back_of_a_write() {
    for (protocol, writes) in FRAMINGS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let owed = RefCell::new(None);
        let device = Device::speaking(protocol, async move |peer, request| {
            if request.pdu[0] == 1 && request.pdu[4] == 4 {
                owed.replace(Some(request)).inspect(|it| peer.answer(it));
            }
        });
        let mut rig = Rig::new(device.address, |it| {
            (it.protocol, it.match_replies) = (protocol, MatchReplies::Order);
        });
        assert!((0..10).any(|_| ask_board(&mut rig, BOARD) == Fate::Answered));
        if writes {
            let write = rig.queue_pdu(2, &[5, 0, 1, 0xff, 0]);
            assert_eq!(rig.fate(&write), Fate::Delivered);
        }
        let next = if writes { BOARD } else { SECOND_BOARD };
        assert_eq!(ask_board(&mut rig, next), Fate::Silence, "{protocol:?}, {writes}");
    }
}

/// Bug 19.
#[test]
fn stalls_in_a_row_never_shift_the_answers_of_a_unit_whose_replies_all_look_alike() {
    for (protocol, stalls) in FRAMINGS.into_iter().flat_map(|it| [(it, 5), (it, 20), (it, 200)]) {
        let (left, owed) = (Cell::new(stalls), RefCell::new(None));
        let device = Device::speaking(protocol, async move |peer, request| {
            if request.pdu[..2] != [3, 0] || request.pdu[2] < 100 || request.pdu[4] != 1 {
                return;
            }
            owed.take().inspect(|it| peer.answer(it));
            match left.replace(0.max(left.get() - 1)) {
                0 => peer.answer(&request),
                _ => _ = owed.replace(Some(request)),
            }
        });
        let mut rig = Rig::new(device.address, |it| {
            (it.protocol, it.match_replies, it.probe_unit) =
                (protocol, MatchReplies::Order, Some(1));
        });
        for address in (100..=255).cycle().take(300) {
            let poll = Order { unit: 1, pdu: vec![3, 0, address, 0, 1] };
            rig.queue.forget();
            rig.queue.waiting.push_back(Dispatch::Poll(poll.clone()));
            assert!(matches!(rig.fate(&poll), Fate::Answered | Fate::Silence), "{protocol:?}");
        }
    }
}

#[test]
// Open bug 354.
#[should_panic(expected = "the line was shut")]
fn nor_does_a_board_that_ignores_them() {
    let outage = outage_beside_a_board(true);
    assert!(outage < OUTAGE_MAX, "the line was shut for {outage:?}");
}

#[test]
fn no_write_loses_its_answer_to_a_takeover_for_being_its_unit_s_first() {
    for protocol in FRAMINGS {
        let (bus, _) = stalling(protocol, true);
        let mut rig = bus.leader(|_| {});
        for write in [1, 2].map(|unit| rig.queue_write(unit, 10 * TIMEOUT)) {
            assert_eq!(rig.fate(&write), Fate::Answered);
        }
    }
}

#[test]
fn a_missed_request_costs_no_further_wait_if_the_probe_s_answer_is_unmistakable() {
    let bus = Bus::new(RtuOverTcp, true, |request| {
        (5 * MS, (request.pdu[4] != 10).then(|| answer_to(&request.pdu)))
    });
    let mut rig = bus.leader(|_| {}).in_step();
    assert_eq!(rig.read(1), Fate::Answered);
    let (_, write) = (rig.queue_poll(1, 10), rig.queue_write(1, TIMEOUT + 30 * MS));
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn a_node_that_does_not_lead_sends_no_read_of_its_own_without_ids() {
    let (bus, _) = stalling(RtuOverTcp, true);
    let mut rig = bus.leader(|it| (it.probe_unit, it.keep_alive) = (Some(1), 50 * MS));
    rig.queue.is_follower = true;
    rig.run_for(TIMEOUT);
    assert!(bus.device.log.all().is_empty());
}

#[test]
fn a_former_leader_sends_no_write_on_a_line_that_its_successor_may_be_probing() {
    let (bus, _) = stalling(RtuOverTcp, true);
    let mut rig = bus.leader(|_| {}).in_step();
    assert_eq!(rig.read(1), Fate::Answered);
    rig.queue.is_follower = true;
    let write = rig.queue_write(1, TIMEOUT);
    rig.run_for(TIMEOUT);
    assert!(bus.device.log.receipts(&write).is_empty());
}

#[test]
fn a_leader_that_wakes_from_a_pause_sends_nothing_until_it_has_heard_from_a_peer() {
    let (bus, _) = stalling(RtuOverTcp, true);
    let mut rig = bus.leader(|_| {}).in_step();
    assert_eq!(rig.read(1), Fate::Answered);
    let (poll, before) = (rig.queue_poll(1, 1), bus.device.log.all().len());
    rig.queue.lease_ends_at = Some(now());
    stall(TIMEOUT);
    rig.run_for(50 * MS);
    assert_eq!(bus.device.log.all().len(), before);
    rig.queue.lease_ends_at = Some(now() + TIMEOUT);
    assert_eq!(rig.fate(&poll), Fate::Answered);
}

#[test]
fn a_new_leader_does_not_repeat_its_predecessor_s_ids() {
    let owed = RefCell::new(Vec::new());
    let gateway = Device::on_request(async move |peer, request| {
        owed.borrow_mut().push(request);
        if peer.number > 0 {
            owed.take().iter().for_each(|request| peer.answer(request));
        }
    });
    let mut old = Rig::new(gateway.address, |_| {});
    old.queue_poll(1, 1);
    old.run_for(MS);
    drop(old);
    assert_eq!(Rig::new(gateway.address, |_| {}).write(1), Fate::Answered);
}

/// Set `CHAOS_SEEDS` for a longer run.
#[test]
fn stalls_refusals_and_takeovers_give_nobody_another_s_answer() {
    run_seeds(8);
}

#[test]
fn nor_do_they_if_the_stalls_come_in_a_row() {
    run_seeds(0);
}

#[test]
fn a_unit_that_refuses_probes_gets_over_a_reply_that_passed_for_a_probe_s() {
    run(12_164, 0);
}

fn run_seeds(calm: u32) {
    let seeds = std::env::var("CHAOS_SEEDS").map_or(128, |seeds| seeds.parse().unwrap());
    for seeds in Vec::from_iter(0..seeds).chunks(16) {
        thread::scope(|it| seeds.iter().for_each(|&seed| _ = it.spawn(move || run(seed, calm))));
    }
}

/// After each stall, a unit serves `calm` requests without one.
fn run(seed: u64, calm: u32) {
    const TIMEOUT_MS: u32 = 20;
    let mut rng = Rng::with_seed(seed);
    let (protocol, buffers, reuses) = (FRAMINGS[rng.usize(..2)], rng.bool(), rng.u8(..4) > 0);
    let refuses_probes = rng.bool();
    let reply = move |pdu: &[u8]| match pdu[1..3] {
        [0, 0] if !refuses_probes => answer_to(pdu),
        [_, low] if low.is_multiple_of(5) => vec![pdu[0] | 0x80, low],
        _ => answer_to(pdu),
    };
    let (calm_for, chance) = (UNITS.map(|_| Cell::new(0_u32)), RefCell::new(rng.fork()));
    let bus = Bus::new(protocol, buffers, move |request| {
        let (calm_for, mut rng) = (&calm_for[usize::from(request.unit - 1)], chance.borrow_mut());
        let stalls = calm_for.replace(calm_for.get().saturating_sub(1)) == 0 && rng.u8(..6) == 0;
        if stalls {
            calm_for.set(calm);
        }
        let takes = rng.u32(1..if stalls { 3 * TIMEOUT_MS } else { 4 }) * MS;
        (takes, (!stalls || rng.u8(..4) > 0).then(|| reply(&request.pdu)))
    });
    let mut answered = 0;
    for _ in 0..6 {
        let mut rig = bus.leader(|it| {
            (it.timeout, it.reuse_connections) = (TIMEOUT_MS * MS, reuses);
            it.after_exception_5 = Some(qgate_config::AfterException5::Nothing);
        });
        let mut queue = |rig: &mut Rig| match (UNITS[rng.usize(..2)], rng.u8(..4)) {
            (unit, 0) => rig.queue_write(unit, crate::rig::AMPLE),
            (unit, registers) => rig.queue_poll(unit, registers),
        };
        for _ in 0..40 {
            let order: Order = queue(&mut rig);
            match rig.fate(&order) {
                Fate::AnsweredWith(pdu) => assert_eq!(pdu, reply(&order.pdu), "seed {seed}"),
                fate => answered += usize::from(fate == Fate::Answered),
            }
        }
        queue(&mut rig);
        rig.run_for(rng.u32(1..2 * TIMEOUT_MS) * MS / 8);
        drop(rig);
        stall(rng.u32(..5) * MS);
    }
    assert!(answered > 60, "seed {seed}: {answered} answers prove nothing");
}
