//! Devices that acknowledge a slow command with exception 5.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use qgate_chain::DropReason;
use qgate_config::{AfterException5, Controller, MatchReplies, Protocol};

use super::clock::{now, sleep, spawn, until};
use super::device::Device;
use super::network::Stream;
use super::{Rig, TIMEOUT};
use crate::requests::answer_to;
use crate::rig::{AMPLE, Dispatch, Fate, MS, Order};

const ACKNOWLEDGE: [u8; 2] = [0x86, 5];
const SLOW_VALUE: [u8; 4] = [3, 2, 0, 9];
const REFUSED: Fate = Fate::NotSent(DropReason::Undeclared);
const LINES: [(Protocol, MatchReplies); 3] = [
    (Protocol::Tcp, MatchReplies::Id),
    (Protocol::Tcp, MatchReplies::Order),
    (Protocol::RtuOverTcp, MatchReplies::Id),
];

fn rig_on(device: &Device, line: (Protocol, MatchReplies)) -> Rig {
    Rig::new(device.address, |it: &mut Controller| (it.protocol, it.match_replies) = line).in_step()
}

fn declaring(
    device: &Device,
    line: (Protocol, MatchReplies),
    next: Option<AfterException5>,
) -> Rig {
    Rig::new(device.address, |it| {
        ((it.protocol, it.match_replies), it.after_exception_5) = (line, next)
    })
    .in_step()
}

/// Has another node take the device over, with the same chain.
fn succeed(
    old: Rig,
    device: &Device,
    line: (Protocol, MatchReplies),
    next: Option<AfterException5>,
) -> Rig {
    let mut new = Rig::new(device.address, |it| {
        ((it.protocol, it.match_replies), it.after_exception_5) = (line, next)
    });
    (new.queue.chain, new.queue.has_predecessor) = (old.queue.chain, true);
    new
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
        let mut rig = declaring(&device, line, Some(AfterException5::Nothing));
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
            let with_ids = if is_deaf { Fate::Delivered } else { refusal };
            assert_eq!(fate, if line == LINES[0] { with_ids } else { REFUSED }, "{line:?}");
            assert!((0..2).any(|_| rig.read(1) == Fate::Answered));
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
        let mut rig = declaring(&device, line, Some(AfterException5::Nothing));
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
        let mut rig = declaring(&device, line, Some(AfterException5::Nothing));
        for _ in 0..90 {
            assert_eq!(poll_of_address_9(&mut rig), Fate::AnsweredWith(vec![0x83, 5]));
            assert_eq!(rig.read(1), Fate::Answered, "{line:?}");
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

/// It puts off each request for address 9, and answers the last when `finish` is called.
fn finishing_on_cue(protocol: Protocol) -> (Device, impl Fn()) {
    let (newest, slow) =
        (Rc::new(RefCell::new(Stream::default())), Rc::new(RefCell::new(Vec::new())));
    let (stream, sequel) = (newest.clone(), slow.clone());
    let device = Device::speaking(protocol, async move |peer, request| {
        newest.replace(peer.stream.clone());
        if request.pdu[1..3] != [0, 9] {
            return peer.answer(&request);
        }
        peer.answer_with(&request, &[request.pdu[0] | 0x80, 5]);
        slow.replace(peer.frame(&request, &answer_to(&request.pdu)));
    });
    (device, move || stream.borrow().write(&sequel.borrow()))
}

/// Bugs 1309 and 1625.
#[test]
fn an_undeclared_function_is_refused_until_its_answer_comes_however_long_and_whoever_leads() {
    for (&line, has_new_leader) in LINES[1..].iter().flat_map(|it| [(it, false), (it, true)]) {
        let (device, finish) = finishing_on_cue(line.0);
        let mut rig = rig_on(&device, line);
        assert_eq!(poll_of_address_9(&mut rig), Fate::AnsweredWith(vec![0x83, 5]));
        let heard = device.log.all().len();
        if has_new_leader {
            rig = succeed(rig, &device, line, None);
        }
        for _ in 0..100 {
            assert_eq!([rig.read(1), poll_of_address_9(&mut rig)], [Fate::Silence, Fate::Silence]);
            rig.run_for(1000 * MS);
        }
        assert_eq!(rig.write(1), Fate::Answered, "{line:?}");
        assert!(device.log.all()[heard..].iter().all(|it| it.pdu[0] != 3), "not even as a probe");
        rig.assert_advice("after_exception_5 = ");
        finish();
        rig.run_for(10 * MS);
        assert_eq!((rig.read(1), rig.queue.chain.put_off()), (Fate::Answered, &[][..]), "{line:?}");
        assert_eq!(
            (rig.queue.sequels.len(), rig.report().diagnosis),
            (usize::from(!has_new_leader), None)
        );
    }
}

#[test]
fn other_units_keep_that_function_only_if_their_replies_are_signed() {
    for (line, fate) in [(LINES[1], REFUSED), (LINES[2], Fate::Answered)] {
        let (device, _) = finishing_on_cue(line.0);
        let mut rig = rig_on(&device, line);
        rig.write_pdu(&[6, 0, 9, 0, 1]);
        assert_eq!([rig.write(1), rig.write(2), rig.read(1)], [REFUSED, fate, Fate::Answered]);
    }
}

#[test]
fn another_unit_s_late_reply_does_not_pass_for_the_answer() {
    let lost = Cell::new(None);
    let device =
        Device::on_request(async move |peer, request| match (request.unit, request.pdu[0]) {
            (2, 6) => lost.set(Some(request)),
            (2, _) => {}
            (_, 6) => {
                peer.answer_with(&request, &ACKNOWLEDGE);
                sleep(TIMEOUT).await;
                peer.answer(&lost.take().unwrap());
            }
            _ => peer.answer(&request),
        });
    let mut rig = rig_on(&device, LINES[1]);
    assert_eq!(rig.write(2), Fate::Delivered);
    assert!((0..5).any(|_| rig.read(1) == Fate::Answered));
    assert_eq!(rig.write(1), Fate::AnsweredWith(ACKNOWLEDGE.into()));
    rig.run_for(2 * TIMEOUT);
    assert_eq!(rig.write(1), REFUSED);
}

#[test]
fn the_advised_setting_ends_the_refusal_for_every_leader() {
    let (device, _) = finishing_on_cue(LINES[2].0);
    let mut rig = rig_on(&device, LINES[2]);
    rig.write_pdu(&[6, 0, 9, 0, 1]);
    rig.follow_advice("after_exception_5");
    rig.run_for(10 * MS);
    assert_eq!((rig.write(1), rig.queue.chain.put_off()), (Fate::Answered, &[][..]));
}

#[test]
fn no_answer_ends_it_if_the_exception_may_have_been_another_request_s() {
    let device = Device::speaking(LINES[2].0, async |peer, request| {
        if request.pdu[..3] == [6, 0, 9] {
            sleep(TIMEOUT + 50 * MS).await;
            peer.answer_with(&request, &ACKNOWLEDGE);
            sleep(50 * MS).await;
        }
        peer.answer(&request);
    });
    let mut rig = rig_on(&device, LINES[2]);
    assert_eq!(rig.write_pdu(&[6, 0, 9, 0, 1]), Fate::Delivered);
    rig.run_for(5 * TIMEOUT);
    assert_eq!((rig.write(1), rig.queue.sequels.len()), (REFUSED, 0));
}

#[test]
fn a_declared_answer_holds_the_line_and_costs_no_request() {
    for &line in &LINES[1..] {
        let device = slow_at_address_9(line.0, false);
        let mut rig = declaring(&device, line, Some(AfterException5::Answer));
        let [slow, rejected] = [1, 99].map(|it| rig.queue_pdu(1, &[16, 0, 9, 0, 1, 2, 0, it]));
        assert_eq!(rig.fate(&slow), Fate::AnsweredWith(vec![0x90, 5]));
        assert_eq!(rig.fate(&rejected), Fate::AnsweredWith(vec![0x90, 3]));
        assert_eq!(rig.queue.sequels, [(slow.id(), answer_to(&slow.pdu))]);
        assert_eq!(rig.queue.chain.len(), 1, "it has only its genesis");
    }
}

#[test]
fn one_that_fails_to_come_holds_it_for_a_timeout() {
    let (device, _) = finishing_on_cue(LINES[2].0);
    let mut rig = declaring(&device, LINES[2], Some(AfterException5::Answer));
    rig.write_pdu(&[6, 0, 9, 0, 1]);
    let start = now();
    assert_eq!(rig.write(1), Fate::Answered);
    assert!((TIMEOUT..TIMEOUT + 30 * MS).contains(&now().since(start)));
    rig.assert_advice("after_exception_5 = \"nothing\"");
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

/// The device serves other requests while it works on a read of address 9. That may be repeated
/// meanwhile, and the lead may move.
fn poll_amid_sequels(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (line, gap, takes) = (LINES[rng.usize(1..3)], rng.u32(..2) * 15 * MS, rng.u32(..12) * MS);
    let owed = Rc::new(RefCell::new(None::<Vec<u8>>));
    let (job, mut dice) = (owed.clone(), rng.fork());
    let next = rng.bool().then_some(AfterException5::Answer);
    let newest = Rc::new(RefCell::new(Stream::default()));
    let stream = newest.clone();
    spawn(async move {
        loop {
            until(|| job.borrow().is_some()).await;
            sleep(dice.u32(1..if next.is_some() { 380 } else { 1500 }) * MS).await;
            job.take().inspect(|sequel| stream.borrow().write(sequel));
        }
    });
    let device = Device::speaking(line.0, async move |peer, request| {
        newest.replace(peer.stream.clone());
        sleep(takes).await;
        if request.pdu[1..3] != [0, 9] {
            return peer.answer(&request);
        }
        peer.answer_with(&request, &[0x83, 5]);
        owed.replace(Some(peer.frame(&request, &SLOW_VALUE)));
    });
    let mut rig = Rig::new(device.address, |it| {
        ((it.protocol, it.match_replies), it.gap, it.after_exception_5) = (line, gap, next)
    });
    let mut answered = 0;
    for _ in 0..300 {
        let fate = match rng.u8(..20) {
            0 => poll_of_address_9(&mut rig),
            4 if rng.u8(..4) == 0 => {
                rig = succeed(rig, &device, line, next);
                continue;
            }
            1 => {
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
    let is_refused = !rig.queue.chain.put_off().is_empty();
    assert!(answered > 0 || is_refused, "seed {seed}: nothing was answered");
}

/// Bug 2323.
#[test]
fn a_write_only_unit_that_puts_off_every_write_gets_over_a_missed_one_or_a_takeover() {
    for takes_over in [false, true] {
        let device = Device::speaking(Protocol::RtuOverTcp, async |peer, request| {
            if request.pdu[4] > 0 {
                peer.answer_with(&request, &ACKNOWLEDGE);
                sleep(TIMEOUT / 2).await;
                peer.answer(&request);
            }
        });
        let mut rig = Rig::new(device.address, |it| {
            (it.protocol, it.answers_reads, it.echoes) = (Protocol::RtuOverTcp, false, Some(false));
            it.after_exception_5 = Some(AfterException5::Answer);
        });
        rig.queue.has_predecessor = takes_over;
        let values = u8::from(takes_over)..9;
        let fates = Vec::from_iter(values.map(|value| rig.write_pdu(&[6, 0, 1, 0, value])));
        let acknowledged = Fate::AnsweredWith(ACKNOWLEDGE.into());
        assert!(fates[4..].iter().all(|it| *it == acknowledged), "{takes_over}: {fates:?}");
        assert!(!rig.report().diagnosis.unwrap_or_default().contains("exception 5"));
    }
}

/// Bug 2321.
#[test]
fn an_exception_5_that_may_be_a_predecessor_s_lets_no_reply_confirm_the_next_write() {
    for (line, is_overtaken) in LINES[1..].iter().flat_map(|&it| [(it, true), (it, false)]) {
        let device = Device::speaking(line.0, async move |peer, request| match request.pdu[..] {
            [16, .., 1] => {
                peer.answer_with(&request, &[0x90, 5]);
                if is_overtaken {
                    sleep(20 * MS).await;
                    peer.answer(&request);
                }
            }
            [16, ..] => {
                sleep(20 * MS).await;
                peer.answer_with(&request, &[0x90, 3]);
            }
            _ => peer.answer(&request),
        });
        let mut rig = declaring(&device, line, Some(AfterException5::Nothing));
        rig.queue.inherits_write = true;
        let first = rig.write_pdu(&[16, 0, 9, 0, 1, 2, 0, 1]);
        rig.queue.inherits_write = false;
        let second = rig.write_pdu(&[16, 0, 9, 0, 1, 2, 0, 99]);
        assert_eq!(second, Fate::AnsweredWith([0x90, 3].into()), "{line:?}");
        assert!(is_overtaken || first == Fate::AnsweredWith([0x90, 5].into()), "{first:?}");
    }
}
