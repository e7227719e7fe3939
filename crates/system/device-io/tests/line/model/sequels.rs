//! Devices that acknowledge a slow command with exception 5.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use qgate_config::{Controller, MatchReplies, Protocol};

use super::clock::{now, sleep, spawn, until};
use super::device::Device;
use super::network::Stream;
use super::{Rig, TIMEOUT};
use crate::requests::answer_to;
use crate::rig::{AMPLE, Dispatch, Fate, MS, Order};

const ACKNOWLEDGE: [u8; 2] = [0x86, 5];
const SLOW_VALUE: [u8; 4] = [3, 2, 0, 9];
const LINES: [(Protocol, MatchReplies); 3] = [
    (Protocol::Tcp, MatchReplies::Id),
    (Protocol::Tcp, MatchReplies::Order),
    (Protocol::RtuOverTcp, MatchReplies::Id),
];

fn rig_on(device: &Device, line: (Protocol, MatchReplies)) -> Rig {
    Rig::new(device.address, |it: &mut Controller| (it.protocol, it.match_replies) = line).in_step()
}

/// It acknowledges each write twice, and then confirms it byte by byte.
fn slow(protocol: Protocol, takes: Duration) -> Device {
    Device::speaking(protocol, async move |peer, request| {
        if request.pdu[0] != 6 {
            return peer.answer(&request);
        }
        for _ in 0..2 {
            peer.answer_with(&request, &ACKNOWLEDGE);
            sleep(takes / 2).await;
        }
        for byte in peer.frame(&request, &answer_to(&request.pdu)) {
            peer.send(&[byte]);
            sleep(MS).await;
        }
        peer.answer(&request);
    })
}

#[test]
fn what_follows_exception_5_is_passed_on_however_late_up_to_the_first_real_answer() {
    for (line, takes) in LINES.into_iter().flat_map(|it| [(it, 10 * MS), (it, 20 * TIMEOUT)]) {
        let device = slow(line.0, takes);
        let mut rig = rig_on(&device, line);
        let write = rig.queue_write(1, AMPLE);
        assert_eq!(rig.fate(&write), Fate::AnsweredWith(ACKNOWLEDGE.into()));
        rig.run_for(takes + TIMEOUT);
        let expected = [(write.id(), ACKNOWLEDGE.into()), (write.id(), write.pdu.clone())];
        assert_eq!(rig.queue.sequels, expected, "{line:?}");
        assert_eq!(rig.read(1), Fate::Answered);
    }
}

#[test]
fn polls_go_on_while_a_command_runs_and_its_answer_may_come_amid_theirs() {
    for line in LINES {
        let device = Device::speaking(line.0, async |peer, request| {
            if request.pdu[0] == 6 {
                peer.answer_with(&request, &ACKNOWLEDGE);
                let first = peer.request().await.unwrap();
                peer.answer(&first);
                let second = peer.request().await.unwrap();
                peer.answer(&request);
                return peer.answer(&second);
            }
            peer.answer(&request);
        });
        let mut rig = rig_on(&device, line);
        let (write, start) = (rig.queue_write(1, AMPLE), now());
        assert_eq!([rig.read(1), rig.read(1)], [Fate::Answered, Fate::Answered], "{line:?}");
        assert!(now() < start + TIMEOUT / 4);
        assert_eq!(rig.queue.sequels, [(write.id(), write.pdu)], "{line:?}");
    }
}

#[test]
fn a_command_that_gets_no_sequel_is_not_given_a_copy_of_a_later_one_s_answer() {
    for line in LINES {
        let device = Device::speaking(line.0, async |peer, request| match request.pdu[..] {
            [6, .., 1] => peer.answer_with(&request, &ACKNOWLEDGE),
            [6, ..] => (0..2).for_each(|_| peer.answer(&request)),
            _ => peer.answer(&request),
        });
        let mut rig = rig_on(&device, line);
        assert_eq!(rig.write_pdu(&[6, 0, 9, 0, 1]), Fate::AnsweredWith(ACKNOWLEDGE.into()));
        assert_eq!(rig.write_pdu(&[6, 0, 9, 0, 2]), Fate::Answered);
        rig.run_for(TIMEOUT);
        assert_eq!(rig.queue.sequels, [], "{line:?}");
    }
}

/// It acknowledges any request for address 9, answers it a while later, and rejects the value 99.
/// If it `is_deaf` meanwhile, it misses the next request.
fn slow_at_address_9(protocol: Protocol, is_deaf: bool) -> Device {
    Device::speaking(protocol, async move |peer, request| match request.pdu[..] {
        [function, .., 99] => peer.answer_with(&request, &[function | 0x80, 3]),
        [function, 0, 9, ..] => {
            peer.answer_with(&request, &[function | 0x80, 5]);
            if is_deaf {
                peer.request().await;
            }
            sleep(TIMEOUT / 4).await;
            peer.answer(&request);
            sleep(10 * MS).await;
        }
        _ => peer.answer(&request),
    })
}

#[test]
fn a_slow_command_s_confirmation_never_confirms_the_next_write() {
    let writes: [&[u8]; 2] = [&[6, 0, 9, 0], &[16, 0, 9, 0, 1, 2, 0]];
    for (line, start) in LINES.into_iter().flat_map(|line| writes.map(|it| (line, it))) {
        for is_deaf in [false, true] {
            let device = slow_at_address_9(line.0, is_deaf);
            let mut rig = rig_on(&device, line);
            let [slow, rejected] = [1, 99].map(|value| [start, &[value]].concat());
            let [later, refusal] =
                [5, 3].map(|code| Fate::AnsweredWith(vec![start[0] | 0x80, code]));
            assert_eq!(rig.write_pdu(&slow), later);
            let fate = rig.write_pdu(&rejected);
            assert!(fate == refusal || fate == Fate::Delivered, "{line:?}: {fate:?}");
            assert_eq!(rig.read(1), Fate::Answered);
            assert!(rig.queue.sequels.iter().all(|it| it.1 == answer_to(&slow)), "{line:?}");
        }
    }
}

fn poll_of_address_9(rig: &mut Rig) -> Fate {
    let poll = Order { unit: 1, pdu: vec![3, 0, 9, 0, 1] };
    rig.queue.forget();
    rig.queue.waiting.push_back(Dispatch::Poll(poll.clone()));
    rig.fate(&poll)
}

#[test]
fn a_slow_read_s_values_go_to_no_other_read() {
    for line in LINES {
        let device = slow_at_address_9(line.0, false);
        let mut rig = rig_on(&device, line);
        assert_eq!(poll_of_address_9(&mut rig), Fate::AnsweredWith(vec![0x83, 5]));
        assert!(matches!(rig.read(1), Fate::Answered | Fate::Silence), "{line:?}");
        rig.run_for(TIMEOUT / 2);
        assert_eq!((rig.read(1), rig.queue.sequels.len()), (Fate::Answered, 1), "{line:?}");
    }
}

#[test]
fn a_value_that_is_ready_for_the_next_read_does_not_shut_other_reads_out_for_good() {
    for line in LINES {
        let is_ready = Cell::new(false);
        let device = Device::speaking(line.0, async move |peer, request| {
            match request.pdu[1..3] == [0, 9] && !is_ready.replace(!is_ready.get()) {
                true => peer.answer_with(&request, &[0x83, 5]),
                false => peer.answer(&request),
            }
        });
        let mut rig = rig_on(&device, line);
        for _ in 0..3 {
            assert_eq!(poll_of_address_9(&mut rig), Fate::AnsweredWith(vec![0x83, 5]));
            assert_eq!(
                [poll_of_address_9(&mut rig), rig.read(1)],
                [Fate::Answered, Fate::Answered]
            );
        }
    }
}

#[test]
fn nor_does_a_read_that_never_gets_more_than_exception_5() {
    for line in LINES {
        let device = Device::speaking(line.0, async |peer, request| match request.pdu[1..3] {
            [0, 9] => peer.answer_with(&request, &[0x83, 5]),
            _ => peer.answer(&request),
        });
        let mut rig = rig_on(&device, line);
        for second in 0..90 {
            assert_eq!(poll_of_address_9(&mut rig), Fate::AnsweredWith(vec![0x83, 5]));
            assert!(rig.read(1) == Fate::Answered || second == 0, "{line:?}");
            rig.run_for(1000 * MS);
        }
    }
}

#[test]
fn a_sequel_outlasts_a_whole_round_of_the_line_s_ids() {
    let device = Device::on_request(async |peer, request| {
        peer.answer_with(&request, &ACKNOWLEDGE);
        for _ in 0..=u16::MAX {
            let poll = peer.request().await.unwrap();
            peer.answer(&poll);
        }
        peer.answer(&request);
    });
    let mut rig = rig_on(&device, LINES[0]);
    let write = rig.queue_write(1, AMPLE);
    assert!((0..=u16::MAX).all(|_| poll_of_address_9(&mut rig) == Fate::Answered));
    rig.run_for(TIMEOUT);
    assert_eq!(rig.queue.sequels, [(write.id(), write.pdu)]);
}

#[test]
fn a_confirmation_that_takes_over_30_s_confirms_no_other_write() {
    let device = slow_at_address_9(Protocol::RtuOverTcp, true);
    let mut rig = rig_on(&device, LINES[2]);
    rig.write_pdu(&[16, 0, 9, 0, 1, 2, 0, 1]);
    rig.run_for(31_000 * MS);
    let fate = rig.write_pdu(&[16, 0, 9, 0, 1, 2, 0, 99]);
    assert_ne!(fate, Fate::Answered, "the rejected write was confirmed");
}

/// It acknowledges the first request for address 9, and rejects the value 99. Once `is_done` is set,
/// the later answer comes just before the next reply, or `in_its_place`.
fn finishing_on_cue(protocol: Protocol, is_done: Rc<Cell<bool>>, in_its_place: bool) -> Device {
    let (slow, has_begun) = (Cell::new(None), Cell::new(false));
    Device::speaking(protocol, async move |peer, request| {
        if is_done.take() {
            peer.answer(&slow.take().unwrap());
            sleep(10 * MS).await;
            if in_its_place {
                return;
            }
        }
        match request.pdu[..] {
            [function, .., 99] => peer.answer_with(&request, &[function | 0x80, 3]),
            [function, 0, 9, ..] if !has_begun.replace(true) => {
                peer.answer_with(&request, &[function | 0x80, 5]);
                slow.set(Some(request));
            }
            _ => peer.answer(&request),
        }
    })
}

#[test]
fn like_reads_are_served_while_a_slow_one_is_owed_and_never_get_its_values() {
    for (line, in_its_place) in LINES[1..].iter().flat_map(|&it| [(it, false), (it, true)]) {
        for seconds in [5, 100] {
            let is_done = Rc::new(Cell::new(false));
            let device = finishing_on_cue(line.0, is_done.clone(), in_its_place);
            let mut rig = rig_on(&device, line);
            assert_eq!(poll_of_address_9(&mut rig), Fate::AnsweredWith(vec![0x83, 5]));
            for second in 0..seconds + 5 {
                rig.run_for(1000 * MS);
                is_done.set(second == seconds);
                for poll in [(); 3].map(|()| rig.queue_poll(1, 1)) {
                    assert_eq!(rig.fate(&poll), Fate::Answered, "{line:?} at {second} s");
                }
            }
        }
    }
}

#[test]
fn a_slow_read_s_failure_shifts_no_answers_of_another_size() {
    for &line in &LINES[1..] {
        let device = Device::speaking(line.0, async |peer, mut request| {
            if request.pdu[1..3] == [0, 9] {
                peer.answer_with(&request, &[0x83, 5]);
                request = peer.request().await.unwrap();
                peer.answer_with(&request, &[0x83, 4]);
            }
            sleep(10 * MS).await;
            peer.answer(&request);
        });
        let mut rig = rig_on(&device, line);
        poll_of_address_9(&mut rig);
        rig.run_for(100_000 * MS);
        let fates = [(); 3].map(|()| rig.queue_poll(1, 4)).map(|it| rig.fate(&it));
        assert_eq!(fates, [Fate::Silence, Fate::Answered, Fate::Answered]);
    }
}

/// What becomes of a write of `value` to the address of a command that was put off long ago.
fn write_long_after(
    line: (Protocol, MatchReplies),
    value: u8,
    ends: bool,
    is_missed: bool,
) -> Fate {
    let is_done = Rc::new(Cell::new(false));
    let device = finishing_on_cue(line.0, is_done.clone(), is_missed);
    let mut rig = rig_on(&device, line);
    rig.write_pdu(&[16, 0, 9, 0, 1, 2, 0, 1]);
    rig.run_for(100_000 * MS);
    assert_eq!(rig.read(1), Fate::Answered);
    is_done.set(ends);
    let (start, fate) = (now(), rig.write_pdu(&[16, 0, 9, 0, 1, 2, 0, value]));
    assert!(now() < start + TIMEOUT / 4);
    fate
}

#[test]
fn a_command_that_was_put_off_long_ago_neither_confirms_a_like_write_nor_costs_it_its_answer() {
    for line in LINES {
        assert_eq!(write_long_after(line, 2, false, false), Fate::Answered);
        for ends in [false, true] {
            assert_eq!(write_long_after(line, 99, ends, false), Fate::AnsweredWith(vec![0x90, 3]));
        }
    }
}

#[test]
// Open bug 1309.
#[should_panic(expected = "the unheard write was confirmed")]
fn nor_does_it_confirm_a_write_that_its_unit_misses_just_then() {
    let fate = write_long_after(LINES[2], 99, true, true);
    assert_ne!(fate, Fate::Answered, "the unheard write was confirmed");
}

#[test]
fn the_reply_that_a_sequel_has_displaced_goes_neither_to_the_slow_read_nor_to_its_next_try() {
    for (line, gap) in LINES[1..].iter().flat_map(|&it| [(it, 0), (it, 30)]) {
        let is_done = Rc::new(Cell::new(false));
        let (cue, slow) = (is_done.clone(), Cell::new(None));
        let device = Device::speaking(line.0, async move |peer, request| {
            if cue.take() {
                peer.answer(&slow.take().unwrap());
            }
            sleep(10 * MS).await;
            if request.pdu[1..3] != [0, 9] {
                return peer.answer(&request);
            }
            peer.answer_with(&request, &[0x83, 5]);
            slow.set(Some(request));
        });
        let mut rig = Rig::new(device.address, |it| {
            ((it.protocol, it.match_replies), it.gap) = (line, gap * MS)
        });
        poll_of_address_9(&mut rig);
        rig.run_for(2000 * MS);
        is_done.set(true);
        assert_eq!(rig.read(1), Fate::Answered);
        assert_eq!(poll_of_address_9(&mut rig), Fate::AnsweredWith(vec![0x83, 5]));
        assert_eq!(rig.queue.sequels, []);
    }
}

#[test]
fn no_write_waits_for_a_poll_s_repeats() {
    for seconds in [2, 40] {
        let device = Device::speaking(LINES[2].0, async |peer, request| {
            sleep(25 * MS).await;
            match request.pdu[1..3] {
                [0, 9] => peer.answer_with(&request, &[0x83, 5]),
                _ => peer.answer(&request),
            }
        });
        let mut rig = rig_on(&device, LINES[2]);
        poll_of_address_9(&mut rig);
        rig.run_for(seconds * 1000 * MS);
        let (_, write) = (rig.queue_poll(1, 1), rig.queue_write(1, 45 * MS));
        assert_eq!(rig.fate(&write), Fate::Answered);
    }
}

#[test]
fn several_sequels_in_a_row_shift_no_poll_s_answer() {
    for (line, count) in LINES[1..].iter().flat_map(|&it| [(it, 2), (it, 3), (it, 5)]) {
        let device = Device::speaking(line.0, {
            let slow = RefCell::new(Vec::new());
            async move |peer, request| {
                if request.pdu[1..3] == [0, 9] {
                    peer.answer_with(&request, &[0x83, 5]);
                    return slow.borrow_mut().push(request);
                }
                for request in slow.take().into_iter().chain([request]) {
                    sleep(10 * MS).await;
                    peer.answer(&request);
                }
            }
        });
        let mut rig = rig_on(&device, line);
        (0..count).for_each(|_| _ = poll_of_address_9(&mut rig));
        rig.run_for(2000 * MS);
        let fates = [(); 20].map(|()| rig.queue_poll(1, 1)).map(|it| rig.fate(&it));
        assert!(fates.iter().all(|it| matches!(it, Fate::Answered | Fate::Silence)), "{fates:?}");
        rig.run_for(30_000 * MS);
        assert_eq!(rig.read(1), Fate::Answered);
    }
}

/// A poll's fate so many `seconds` after a like read was put off, if its value changes with each read.
/// That read's sequel comes before the reply to the poll's try of this number.
fn poll_of_a_live_value(seconds: u32, sequel_at: u8, has_new_leader: bool) -> Fate {
    let tries = Cell::new(0);
    let device = Device::speaking(LINES[2].0, async move |peer, request| match request.pdu[1..3] {
        [0, 0] => peer.answer(&request),
        [0, 9] => peer.answer_with(&request, &[0x83, 5]),
        _ => {
            tries.update(|it| it + 1);
            if tries.get() == sequel_at {
                peer.answer_with(&request, &SLOW_VALUE);
                sleep(10 * MS).await;
            }
            peer.answer_with(&request, &[3, 2, 1, tries.get()]);
        }
    });
    let mut rig = rig_on(&device, LINES[2]);
    poll_of_address_9(&mut rig);
    if has_new_leader {
        rig = Rig::new(device.address, |it| it.protocol = LINES[2].0);
        rig.queue.has_predecessor = true;
    }
    rig.run_for(seconds * 1000 * MS);
    rig.read(1)
}

#[test]
// Open bug 1309.
#[should_panic(expected = "it got no answer")]
fn a_like_poll_of_a_live_value_is_served_while_a_sequel_is_due() {
    assert_ne!(poll_of_a_live_value(5, 0, false), Fate::Silence, "it got no answer");
}

#[test]
// Open bug 1309.
#[should_panic(expected = "it got the sequel")]
fn it_does_not_get_a_sequel_that_takes_over_30_s() {
    let fate = poll_of_a_live_value(40, 3, false);
    assert_ne!(fate, Fate::AnsweredWith(SLOW_VALUE.into()), "it got the sequel");
}

#[test]
// Open bug 1309.
#[should_panic(expected = "it got the sequel")]
fn nor_one_that_an_earlier_leader_was_owed() {
    let fate = poll_of_a_live_value(5, 1, true);
    assert_ne!(fate, Fate::AnsweredWith(SLOW_VALUE.into()), "it got the sequel");
}

#[test]
// Open bug 1309.
#[should_panic(expected = "it got the sequel")]
fn nor_one_of_a_read_that_was_once_waited_for_in_vain() {
    let device = Device::speaking(LINES[2].0, async |peer, request| match request.pdu[..3] {
        [3, 0, 9] => peer.answer_with(&request, &[0x83, 5]),
        [3, 0, 0] | [6, ..] => peer.answer(&request),
        _ => peer.answer_with(&request, &SLOW_VALUE),
    });
    let mut rig = rig_on(&device, LINES[2]);
    for seconds in [31, 2] {
        poll_of_address_9(&mut rig);
        rig.run_for(seconds * 1000 * MS);
    }
    let (poll, _) = (rig.queue_poll(1, 1), rig.queue_write(1, AMPLE));
    assert_ne!(rig.fate(&poll), Fate::AnsweredWith(SLOW_VALUE.into()), "it got the sequel");
}

/// Set `CHAOS_SEEDS` for a longer run.
#[test]
fn sequels_at_random_times_give_nobody_another_s_values() {
    let seeds = std::env::var("CHAOS_SEEDS").map_or(256, |seeds| seeds.parse().unwrap());
    for seeds in Vec::from_iter(0..seeds).chunks(16) {
        std::thread::scope(|it| {
            seeds.iter().for_each(|&seed| _ = it.spawn(move || poll_amid_sequels(seed)))
        });
    }
}

#[test]
// Open bug 1625.
#[should_panic(expected = "AnsweredWith([3, 2, 0, 9])")]
fn nor_do_they_if_one_crosses_a_repeat_of_its_own_read() {
    let tries = Cell::new(0);
    let device = Device::speaking(LINES[2].0, async move |peer, request| {
        tries.update(|it| it + u8::from(request.pdu[1..3] != [0, 0]));
        if request.pdu[1..3] != [0, 0] && matches!(tries.get(), 2 | 3) {
            peer.answer_with(&request, &SLOW_VALUE);
            sleep(10 * MS).await;
        }
        match request.pdu[1..3] {
            [0, 9] => peer.answer_with(&request, &[0x83, 5]),
            _ => peer.answer(&request),
        }
    });
    let mut rig = rig_on(&device, LINES[2]);
    (0..2).for_each(|_| _ = poll_of_address_9(&mut rig));
    rig.run_for(3000 * MS);
    assert_eq!(rig.read(1), Fate::Answered);
}

/// The device works on one read of address 9 at a time, and serves other requests meanwhile.
fn poll_amid_sequels(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (line, gap, takes) = (LINES[rng.usize(1..3)], rng.u32(..2) * 15 * MS, rng.u32(..12) * MS);
    let owed = Rc::new(RefCell::new(None::<(Stream, Vec<u8>)>));
    let (job, job_in_hand, mut dice) = (owed.clone(), owed.clone(), rng.fork());
    spawn(async move {
        loop {
            until(|| job.borrow().is_some()).await;
            sleep(dice.u32(1..1500) * MS).await;
            job.take().inspect(|(stream, sequel)| stream.write(sequel));
        }
    });
    let device = Device::speaking(line.0, async move |peer, request| {
        sleep(takes).await;
        if request.pdu[1..3] != [0, 9] {
            return peer.answer(&request);
        }
        peer.answer_with(&request, &[0x83, 5]);
        owed.replace(Some((peer.stream.clone(), peer.frame(&request, &SLOW_VALUE))));
    });
    let mut rig =
        Rig::new(device.address, |it| ((it.protocol, it.match_replies), it.gap) = (line, gap));
    let mut answered = 0;
    for _ in 0..300 {
        let fate = match rng.u8(..20) {
            0 if job_in_hand.borrow().is_none() => poll_of_address_9(&mut rig),
            0 | 1 => {
                rig.run_for(rng.u32(..500) * MS);
                continue;
            }
            kind => {
                let poll = rig.queue_poll(1, if kind == 2 { 3 } else { 1 });
                let write = (kind == 3).then(|| rig.queue_write(1, AMPLE));
                write.inspect(|it| _ = rig.fate(it));
                rig.fate(&poll)
            }
        };
        answered += usize::from(fate == Fate::Answered);
        let is_wrong = matches!(&fate, Fate::AnsweredWith(pdu) if pdu[0] != 0x83);
        assert!(!is_wrong, "seed {seed}: {fate:?}");
    }
    assert!(rig.queue.sequels.iter().all(|it| it.1 == SLOW_VALUE), "seed {seed}: a wrong sequel");
    assert!(answered > 0, "seed {seed}: nothing was answered");
}
