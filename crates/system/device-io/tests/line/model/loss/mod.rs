//! Lost packets. The tests here lose chosen ones, and those in `floods` and `chaos` lose many.

mod chaos;
mod floods;
mod link;
mod recovery;
mod tcp;

use std::time::Duration;

use qgate_config::{Controller, MatchReplies};
use qgate_device::{Losses, Supersedes};

use self::link::{Kind, Link};
use self::tcp::{LINUX, LWIP, NAGLE, Stack};
use super::TIMEOUT;
use super::clock::{now, sleep};
use super::device::{Device, Peer};
use crate::rig::{Dispatch, FIXED_ID_UNIT, Fate, MS, Order};

type Rig = crate::rig::Rig<Link>;

const CUTOFF: Duration = Duration::from_millis(45);
const WIRE: Duration = Duration::from_micros(200);

impl Rig {
    /// A line that has learnt its device's habits.
    fn warm(device: &Device, stack: Stack, adjust: impl FnOnce(&mut Controller)) -> Self {
        let mut settings = Controller { address: device.address.into(), ..Controller::default() };
        adjust(&mut settings);
        let mut rig = Self::on(Link::new(stack), settings);
        rig.queue.keeps_order = true;
        (0..8).for_each(|_| _ = (rig.read(1), rig.write(1)));
        rig
    }

    /// Loses the next packet of each of these kinds, in turn.
    fn lose(&mut self, mut kinds: &'static [Kind]) {
        self.network.loses =
            Box::new(move |kind| kinds.first() == Some(&kind) && kinds.split_off_first().is_some());
    }

    #[track_caller]
    fn assert_fates<const N: usize>(&mut self, fates: [(&Order, Fate); N], within: Duration) {
        let end = now() + within;
        fates.into_iter().for_each(|(order, fate)| assert_eq!(self.fate(order), fate));
        assert!(now() <= end, "that took {:?} too long", now().since(end));
    }
}

fn healthy() -> Device {
    Device::on_connection(Peer::behave)
}

#[test]
fn a_lost_write_is_copied_in_time_even_if_the_repair_is_lost_too() {
    use Kind::*;
    for lost in [&[Request][..], &[Request, Question], &[Request, DevicesAck, Copy, Copy]] {
        let device = healthy();
        let mut rig = Rig::warm(&device, LINUX, |_| {});
        rig.lose(lost);
        let write = rig.queue_write(1, CUTOFF);
        rig.assert_fates([(&write, Fate::Answered)], 20 * MS);
        let Losses { requests, answers, .. } = rig.report().losses;
        assert_eq!((device.log.receipts(&write).len(), requests, answers), (1, 1, 0));
    }
}

#[test]
fn a_poll_whose_answer_is_lost_is_asked_again_before_the_next_write() {
    let device = healthy();
    let mut rig = Rig::warm(&device, NAGLE, |_| {});
    rig.lose(&[Kind::Answer]);
    let (poll, write) = (rig.queue_poll(1, 3), rig.queue_write(1, CUTOFF));
    rig.assert_fates([(&poll, Fate::Answered), (&write, Fate::Answered)], 12 * MS);
    let log = device.log.all();
    assert!(log.iter().rev().take(3).map(|it| &it.pdu).eq([&write.pdu, &poll.pdu, &poll.pdu]));
    assert_eq!((rig.report().losses.answers, rig.report().connects), (1, 1));
}

#[test]
fn a_poll_is_not_asked_again_behind_a_write() {
    let device = healthy();
    let mut rig = Rig::warm(&device, NAGLE, |it| it.max_in_flight = 2);
    rig.lose(&[Kind::Answer]);
    let poll = rig.queue_poll(1, 3);
    rig.run_for(MS);
    let [first, _, last] = [(); 3].map(|()| rig.queue_write(1, CUTOFF));
    let fates = [(&poll, Fate::Silence), (&first, Fate::Answered), (&last, Fate::Answered)];
    rig.assert_fates(fates, 25 * MS);
}

#[test]
fn a_write_s_lost_answer_is_coaxed_out() {
    for (stack, polls) in [(LINUX, 1), (LWIP, 0)] {
        let mut rig = Rig::warm(&healthy(), stack, |_| {});
        rig.lose(&[Kind::Answer]);
        let write = rig.queue_write(1, CUTOFF);
        (0..polls).for_each(|_| _ = rig.queue_poll(1, 1));
        rig.assert_fates([(&write, Fate::Answered)], 12 * MS);
    }
}

#[test]
fn a_write_s_answer_is_given_up_only_for_another_write() {
    let mut rig = Rig::warm(&healthy(), NAGLE, |_| {});
    rig.lose(&[Kind::Answer]);
    let (write, poll) = (rig.queue_write(1, CUTOFF), rig.queue_poll(1, 1));
    rig.assert_fates([(&write, Fate::Answered), (&poll, Fate::Answered)], 250 * MS);

    rig.lose(&[Kind::Answer]);
    let [first, second, third] = [(); 3].map(|()| rig.queue_write(1, CUTOFF));
    let fates = [(&first, Fate::Delivered), (&second, Fate::Answered), (&third, Fate::Answered)];
    rig.assert_fates(fates, 25 * MS);
    assert_eq!((rig.report().connects, rig.report().diagnosis), (1, None));
}

#[test]
// Open bug 1231.
#[should_panic(expected = "its answer was given up")]
fn a_write_s_answer_is_coaxed_out_by_a_slow_one_if_the_next_write_has_time() {
    let device = Device::on_request(async |peer, request| {
        sleep(if request.unit == 2 { 20 * MS } else { Duration::ZERO }).await;
        peer.answer(&request);
    });
    let mut rig = Rig::warm(&device, LINUX, |it| it.deadline = Some(1000 * MS));
    rig.lose(&[Kind::Answer]);
    let [first, ..] = [1, 2, 1].map(|unit| rig.queue_write(unit, 900 * MS));
    assert_eq!(rig.fate(&first), Fate::Answered, "its answer was given up");
}

#[test]
fn a_write_keeps_its_answer_if_its_retry_would_look_like_a_new_command() {
    let mut rig = Rig::warm(&healthy(), NAGLE, |_| {});
    rig.lose(&[Kind::Answer]);
    let [first, ..] = [FIXED_ID_UNIT, 1, 1].map(|unit| rig.queue_write(unit, CUTOFF));
    rig.assert_fates([(&first, Fate::Answered)], 250 * MS);
}

#[test]
fn an_answer_that_is_always_lost_does_not_keep_the_line() {
    let mut rig = Rig::warm(&healthy(), LWIP, |it| it.match_replies = MatchReplies::Order);
    rig.network.loses = Box::new(|kind| kind == Kind::Answer);
    let (poll, write) = (rig.queue_poll(1, 1), rig.queue_write(1, CUTOFF));
    rig.assert_fates([(&poll, Fate::Silence)], CUTOFF);
    assert_eq!(rig.fate(&write), Fate::Delivered);
}

#[test]
fn no_answer_is_wrong_if_a_firewall_stops_the_filler() {
    let mut rig = Rig::warm(&healthy(), NAGLE, |it| it.match_replies = MatchReplies::Order);
    rig.network.firewall_stops_filler = true;
    rig.lose(&[Kind::Answer]);
    assert_eq!([rig.read(1), rig.read(1), rig.write(1)], [(); 3].map(|()| Fate::Answered));
}

#[test]
fn without_ids_a_lost_second_reply_is_not_taken_for_the_next_answer() {
    let device = Device::on_request(async |peer, request| {
        sleep(20 * MS).await;
        peer.answer(&request);
        if request.unit == 2 {
            sleep(MS).await;
            peer.answer(&request);
        }
    });
    let mut rig = Rig::warm(&device, LINUX, |it| it.match_replies = MatchReplies::Order);
    rig.lose(&[Kind::Request]);
    assert_eq!(rig.read(2), Fate::Answered);
    rig.run_for(5 * MS);
    let polls = [2, 1, 1].map(|unit| rig.queue_poll(unit, 1));
    assert_eq!(rig.fate(&polls[0]), Fate::Answered);
    rig.lose(&[Kind::Answer]);
    rig.run_for(15 * MS);
    assert_eq!((rig.report().losses.answers, device.log.receipts(&polls[1]).len()), (1, 1));
    rig.fate(&polls[2]);
    assert_eq!(device.log.receipts(&polls[1]).len(), 1);
}

#[test]
fn a_device_gets_its_pause_after_a_lost_answer() {
    let device = healthy();
    let mut rig = Rig::warm(&device, LINUX, |it| it.gap = 30 * MS);
    rig.lose(&[Kind::Answer]);
    assert_eq!(rig.read(1), Fate::Answered);
    assert!(device.log.all().is_sorted_by(|earlier, later| earlier.at + 30 * MS <= later.at));
}

#[test]
fn a_write_that_the_kernel_has_not_sent_is_not_copied() {
    let device = healthy();
    let mut rig = Rig::warm(&device, LINUX, |it| it.max_in_flight = 2);
    rig.lose(&[Kind::Request]);
    let poll = rig.queue_poll(1, 1);
    rig.run_for(MS);
    rig.network.is_blocked = true;
    let write = rig.queue_write(1, CUTOFF);
    assert_eq!(rig.fate(&poll), Fate::Answered);
    assert!(matches!(rig.fate(&write), Fate::NotSent(_)));
    assert!(device.log.receipts(&write).is_empty());
}

#[test]
fn the_fence_stops_the_copy_of_a_paused_node() {
    let device = healthy();
    let mut rig = Rig::warm(&device, LINUX, |_| {});
    rig.lose(&[Kind::Request]);
    rig.network.pause_on_copy = CUTOFF;
    let write = rig.queue_write(1, CUTOFF);
    assert_eq!((rig.fate(&write), rig.write(1)), (Fate::Unknown, Fate::Answered));
    assert!(device.log.receipts(&write).is_empty());
}

#[test]
fn a_late_copy_of_a_poll_does_not_release_the_write_behind_it() {
    let device = healthy();
    let mut rig = Rig::warm(&device, LINUX, |it| it.max_in_flight = 2);
    rig.lose(&[Kind::Request]);
    rig.queue_poll(1, 1);
    rig.run_for(MS);
    let (write, cutoff) = (rig.queue_write(1, CUTOFF), now() + CUTOFF);
    rig.drive();
    rig.network.loses = Box::new(move |_| now() < cutoff);
    assert_eq!((rig.fate(&write), rig.write(1)), (Fate::Unknown, Fate::Answered));
    assert!(device.log.receipts(&write).is_empty());
}

#[test]
fn a_write_that_is_lost_for_good_frees_the_line_at_its_cutoff() {
    let mut rig = Rig::warm(&healthy(), LINUX, |_| {});
    let mut has_dialled = false;
    rig.network.loses = Box::new(move |kind| match kind {
        Kind::Handshake => !std::mem::replace(&mut has_dialled, true),
        _ => matches!(kind, Kind::Request | Kind::Copy),
    });
    let (write, start) = (rig.queue_write(1, 10 * MS), now());
    assert_eq!(rig.fate(&write), Fate::Unknown);
    rig.run_until(|rig| rig.queue.handshakes == [Supersedes::OwnConnections]);
    assert!(now() < start + 25 * MS, "{:?}", now().since(start));
}

/// The answers to the questions about the poll come when the write's time is up, and say nothing of it.
#[test]
fn a_write_that_is_only_delayed_keeps_its_connection() {
    let mut rig = Rig::warm(&healthy(), LINUX, |it| it.max_in_flight = 2);
    rig.network.delay = 30 * MS;
    let poll = rig.queue_poll(1, 1);
    rig.run_for(15 * MS);
    let write = rig.queue_write(1, 10 * MS);
    rig.assert_fates([(&poll, Fate::Answered), (&write, Fate::Answered)], 35 * MS);
    assert_eq!(rig.report().connects, 1);
}

#[test]
fn a_deposed_leader_sends_nothing_beside_its_kernel_and_nor_does_an_unprivileged_node() {
    for is_deposed in [true, false] {
        let mut rig = Rig::warm(&healthy(), LINUX, |_| {});
        (rig.queue.is_deposed, rig.network.is_privileged) = (is_deposed, is_deposed);
        rig.lose(&[Kind::Request, Kind::Answer]);
        assert_eq!((rig.read(1), rig.report().losses), (Fate::Answered, Losses::default()));
    }
}

#[test]
fn a_lost_answer_that_follows_exception_5_is_not_taken_for_the_next_request_s() {
    let device = Device::on_request(async |peer, request| {
        if request.unit == 2 {
            peer.answer_with(&request, &[0x83, 5]);
            let next = peer.request().await.unwrap();
            peer.answer(&request);
            sleep(30 * MS).await;
            return peer.answer(&next);
        }
        peer.answer(&request);
    });
    let mut rig = Rig::warm(&device, LINUX, |_| {});
    assert_eq!(rig.read(2), Fate::AnsweredWith(vec![0x83, 5]));
    rig.lose(&[Kind::Answer]);
    let poll = rig.queue_poll(1, 1);
    assert_eq!((rig.fate(&poll), device.log.receipts(&poll).len()), (Fate::Answered, 1));
}

#[test]
fn without_ids_lost_noise_as_long_as_an_answer_shifts_no_answer() {
    let device = Device::on_request(async |peer, request| {
        if request.pdu == [3, 0, 9, 0, 1] && std::mem::replace(&mut peer.number, 1) == 0 {
            peer.send(b"HEARTBEAT");
        }
        sleep(20 * MS).await;
        peer.answer(&request);
    });
    let mut rig = Rig::warm(&device, NAGLE, |it| it.match_replies = MatchReplies::Order);
    rig.lose(&[Kind::Answer]);
    let first = Order { unit: 1, pdu: vec![3, 0, 9, 0, 1] };
    rig.queue.waiting.push_back(Dispatch::Poll(first.clone()));
    assert_eq!([rig.fate(&first), rig.read(1), rig.read(1)], [(); 3].map(|()| Fate::Answered));
    assert_eq!(rig.report().losses.answers, 1);
}

/// Bug 1303.
#[test]
fn a_stall_that_uses_up_a_write_s_time_does_not_pass_for_the_device_s_silence() {
    for (stall, answers_reads) in [10, 30, 100].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        for is_missed in [false, true] {
            let device = Device::on_request(async move |peer, request| {
                if (request.unit, request.pdu[0]) == (2, 6) {
                    if is_missed {
                        return;
                    }
                    sleep(TIMEOUT - 5 * MS).await;
                }
                peer.answer(&request);
            });
            let mut rig = Rig::warm(&device, LINUX, |it| {
                (it.timeout, it.answers_reads) = (TIMEOUT, answers_reads)
            });
            rig.network.delay = stall * MS;
            let write = rig.queue_write(2, CUTOFF);
            rig.run_for(stall * MS / 8);
            rig.network.delay = Duration::ZERO;
            rig.network.loses = Box::new(|kind| kind == Kind::Ping);
            rig.fate(&write);
            assert_eq!(rig.read(2), Fate::Answered);
            let case = format!("{stall} ms, {answers_reads}");
            assert_eq!(rig.queue.ignored.contains(&write.id()), is_missed, "{case}");
        }
    }
}

#[test]
// Open bug 1394.
#[should_panic(expected = "it was marked late")]
fn a_timely_write_is_not_marked_late_for_a_cut_on_the_way_back() {
    let device = healthy();
    let mut rig = Rig::warm(&device, LINUX, |_| {});
    let (start, write) = (now(), rig.queue_write(1, CUTOFF));
    rig.network.loses = Box::new(move |kind| kind != Kind::Request && now() < start + 150 * MS);
    assert_eq!(rig.fate(&write), Fate::Answered);
    assert!(device.log.receipts(&write)[0].at < start + CUTOFF);
    assert!(rig.queue.late.is_empty(), "it was marked late");
}
