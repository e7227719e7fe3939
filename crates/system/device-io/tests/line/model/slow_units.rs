//! Units without ids that are slow, and so look like ones that owe nothing.

use std::cell::Cell;
use std::rc::Rc;
use std::thread;
use std::time::Duration;

use qgate_config::Protocol::{RtuOverTcp, Tcp};

use super::TIMEOUT;
use super::bus::Bus;
use crate::requests::{PROBE, answer_to};
use crate::rig::{Fate, MS};

#[track_caller]
fn assert_own_answers(fates: &[Fate], case: &str) {
    let is_right = fates.iter().all(|it| matches!(it, Fate::Answered | Fate::Silence));
    assert!(is_right && fates.last() == Some(&Fate::Answered), "{case}: {fates:?}");
}

#[test]
fn a_unit_that_is_slow_for_many_requests_is_not_taken_for_deaf() {
    for protocol in [RtuOverTcp, Tcp] {
        for (buffers, count) in [4, 8, 12].into_iter().flat_map(|it| [(true, it), (false, it)]) {
            let run = move |tenths: u32| {
                let left = Rc::new(Cell::new(0_u32));
                let slow = left.clone();
                let bus = Bus::new(protocol, buffers, move |it| {
                    let is_slow = slow.replace(slow.get().saturating_sub(1)) > 0;
                    let takes = if is_slow { TIMEOUT / 10 * tenths } else { Duration::ZERO };
                    (takes + 5 * MS, Some(answer_to(&it.pdu)))
                });
                let mut rig = bus.leader(|_| {});
                rig.queue.has_predecessor = false;
                assert_eq!(rig.read(1), Fate::Answered);
                left.set(count);
                let fates = Vec::from_iter((0..80).map(|_| rig.read(1)));
                assert_own_answers(&fates, &format!("{protocol:?}, {buffers}, {count}, {tenths}"));
            };
            thread::scope(|scope| (11..40).for_each(|it| _ = scope.spawn(move || run(it))));
        }
    }
}

#[test]
fn a_slow_unit_s_backlog_does_not_pass_for_the_answers_to_a_new_leader_s_probes() {
    for protocol in [RtuOverTcp, Tcp] {
        for (pace, stays) in [1, 3, 6, 9].into_iter().flat_map(|it| [(it, 5), (it, 9), (it, 13)]) {
            let run = move |tenths: u32| {
                let usual = TIMEOUT / 10 * pace;
                let pause = Rc::new(Cell::new(usual));
                let next = pause.clone();
                let bus = Bus::new(protocol, true, move |it| {
                    (next.replace(usual), Some(answer_to(&it.pdu)))
                });
                let mut old = bus.leader(|_| {});
                old.queue.has_predecessor = false;
                assert_eq!(old.read(2), Fate::Answered);
                pause.set(TIMEOUT / 4 * (20 + stays) + TIMEOUT / 10 * tenths + 2 * MS);
                old.queue_poll(2, 1);
                old.run_for(TIMEOUT / 4 * stays);
                drop(old);
                let mut new = bus.leader(|_| {});
                new.run_for(5 * TIMEOUT);
                let fates = Vec::from_iter((0..20).map(|_| new.read(2)));
                assert_own_answers(&fates, &format!("{protocol:?}, {pace}, {stays}, {tenths}"));
            };
            thread::scope(|scope| (0..10).for_each(|it| _ = scope.spawn(move || run(it))));
        }
    }
}

#[test]
fn a_slow_sensor_does_not_pass_for_prompt_at_any_steady_pace() {
    for protocol in [RtuOverTcp, Tcp] {
        let run = move |pace: Duration| {
            let left = Rc::new(Cell::new(0_u32));
            let slow = left.clone();
            let bus = Bus::new(protocol, true, move |it| {
                let is_heard = it.pdu[4] == 1 && it.pdu != PROBE;
                let takes = match is_heard.then(|| slow.replace(slow.get().saturating_sub(1))) {
                    None | Some(0) => MS,
                    Some(1) => TIMEOUT * 3 / 2,
                    Some(_) => pace,
                };
                (takes, is_heard.then(|| answer_to(&it.pdu)))
            });
            let mut rig = bus.leader(|_| {});
            rig.queue.has_predecessor = false;
            assert!((0..20).any(|_| rig.read(1) == Fate::Answered));
            left.set(4);
            let fates = Vec::from_iter((0..30).map(|_| rig.read(1)));
            let is_right = fates.iter().all(|it| matches!(it, Fate::Answered | Fate::Silence));
            assert!(is_right, "{protocol:?}, {pace:?}: {fates:?}");
            if fates[29] != Fate::Answered {
                rig.assert_advice("answers_reads = false");
            }
        };
        let paces = (0..80).map(|it| TIMEOUT * 3 / 2 + TIMEOUT / 40 * it + MS);
        thread::scope(|scope| paces.for_each(|it| _ = scope.spawn(move || run(it))));
    }
}
