//! Lasting loss, at random and in bursts, on busy lines to each kind of device.

use std::cell::Cell;
use std::collections::HashMap;
use std::rc::Rc;
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use qgate_cell::Instant;
use qgate_config::{MatchReplies, Protocol};

use super::link::Kind;
use super::tcp::{LINUX, LWIP, NAGLE, Stack};
use super::{CUTOFF, Rig, WIRE};
use crate::model::clock::{now, sleep};
use crate::model::device::Device;
use crate::requests::answer_to;
use crate::rig::{Fate, MS, Order};

const REQUESTS: usize = 3000;
const PIPELINE: usize = 4;
const SCAN: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Quirk {
    None,
    /// It sends as many bytes as an exception has, and the rest 3 ms later.
    Splits,
    Scans,
    /// One answer in 50 takes up to 20 ms.
    IsErratic,
    Pipelines,
    HasNoIds,
    IsSerial,
    Echoes,
}

const QUIRKS: [Quirk; 8] = {
    use Quirk::*;
    [None, Splits, Scans, IsErratic, Pipelines, HasNoIds, IsSerial, Echoes]
};

#[derive(Clone, Copy, Debug)]
enum Loss {
    PerMille(u32),
    /// Everything, for this long, about four times a second.
    Bursts(Duration),
}

/// Shares in percent.
#[derive(Debug)]
struct Score {
    missed_writes: f64,
    unconfirmed_writes: f64,
    lost_polls: f64,
    /// Those that no write followed closely enough to be in the same pipeline.
    polls_lost_needlessly: f64,
    extra_segments: f64,
}

#[test]
fn a_sound_link_loses_nothing_and_carries_almost_no_extra_packets() {
    for_each_device(Loss::PerMille(0), |_, quirk, score| {
        let extra_max = if quirk == Quirk::IsErratic { 2.0 } else { 0.3 };
        score.unconfirmed_writes + score.lost_polls == 0.0 && score.extra_segments <= extra_max
    });
}

#[test]
fn one_lost_packet_in_100_costs_next_to_no_write() {
    for_each_device(Loss::PerMille(10), |stack, quirk, score| {
        is_beyond_repair(stack, quirk) || score.missed_writes <= 0.2 && score.lost_polls <= 1.0
    });
}

#[test]
fn one_lost_packet_in_20_costs_few_writes() {
    for_each_device(Loss::PerMille(50), |stack, quirk, score| {
        // No answer can be coaxed out from under Nagle's rule, and a poll's may have to make way.
        let writes_max = if stack.has_nagle { 1.0 } else { 0.5 };
        let keeps_polls = match stack.has_nagle && quirk == Quirk::Pipelines {
            true => score.polls_lost_needlessly == 0.0 && score.lost_polls <= 3.0,
            false => score.lost_polls <= 1.0,
        };
        is_beyond_repair(stack, quirk) || score.missed_writes <= writes_max && keeps_polls
    });
}

#[test]
// Open bug 540.
#[should_panic(expected = "too many polls made way")]
fn a_pipeline_under_nagles_rule_loses_few_polls() {
    let score = run(NAGLE, Quirk::Pipelines, Loss::PerMille(50), 0);
    assert!(score.lost_polls <= 2.0, "too many polls made way: {score:?}");
}

#[test]
// Open bug 540.
#[should_panic(expected = "the line stayed shut")]
fn split_answers_under_nagles_rule_cost_few_writes() {
    let score = run(NAGLE, Quirk::Splits, Loss::PerMille(10), 0);
    assert!(score.missed_writes <= 1.0, "the line stayed shut: {score:?}");
}

#[test]
fn a_short_burst_of_losses_costs_few_writes() {
    for_each_device(Loss::Bursts(10 * MS), |stack, quirk, score| {
        is_beyond_repair(stack, quirk) || score.missed_writes <= 0.5 && score.lost_polls <= 1.0
    });
}

#[test]
fn a_burst_that_outlasts_the_deadline_costs_no_more_writes_than_it_covers() {
    for_each_device(Loss::Bursts(60 * MS), |stack, quirk, score| {
        let has_ids = !matches!(quirk, Quirk::HasNoIds | Quirk::IsSerial | Quirk::Echoes);
        is_beyond_repair(stack, quirk) || !has_ids || score.missed_writes <= 24.0
    });
}

#[test]
fn the_promises_hold_when_one_packet_in_four_is_lost() {
    for_each_device(Loss::PerMille(250), |_, _, _| true);
}

/// It keeps the second piece back until the first is acknowledged, and can't be made to repeat that.
fn is_beyond_repair(stack: Stack, quirk: Quirk) -> bool {
    stack.has_nagle && matches!(quirk, Quirk::Splits | Quirk::Echoes)
}

/// Each run checks the promises too. Set `LOSS_SEEDS` for a longer search.
fn for_each_device(loss: Loss, is_good: impl Fn(Stack, Quirk, &Score) -> bool + Sync) {
    let seeds = std::env::var("LOSS_SEEDS").map_or(1, |seeds| seeds.parse().unwrap());
    let try_out = |stack, quirk| {
        let score = run(stack, quirk, loss, 0);
        println!("{loss:?} {stack:?} {quirk:?} {score:.2?}");
        for seed in 1..seeds {
            thread::spawn(move || run(stack, quirk, loss, seed)).join().unwrap();
        }
        assert!(is_good(stack, quirk, &score), "{stack:?} {quirk:?} {score:?}");
    };
    thread::scope(|scope| {
        for stack in [LINUX, LWIP, NAGLE] {
            QUIRKS.into_iter().for_each(|quirk| _ = scope.spawn(move || try_out(stack, quirk)));
        }
    });
}

fn run(stack: Stack, quirk: Quirk, loss: Loss, seed: u64) -> Score {
    let is_serial = matches!(quirk, Quirk::IsSerial | Quirk::Echoes);
    let protocol = if is_serial { Protocol::RtuOverTcp } else { Protocol::Tcp };
    let max_in_flight = if quirk == Quirk::Pipelines { PIPELINE } else { 1 };
    let most_in_hand = Rc::new(Cell::new(0));
    let device = device(protocol, quirk, most_in_hand.clone());
    let mut rig = Rig::warm(&device, stack, |it| {
        (it.protocol, it.max_in_flight) = (protocol, max_in_flight);
        if quirk == Quirk::HasNoIds {
            it.match_replies = MatchReplies::Order;
        }
    });
    rig.queue.forgets_holds = true;
    let mut rng = Rng::with_seed(seed);
    rig.network.loses = loser(loss, rng.fork());

    let is_slow = matches!(quirk, Quirk::Splits | Quirk::Scans) || is_serial;
    let mut requests = Vec::new();
    for _ in 0..REQUESTS {
        let is_write = rng.u8(..4) == 0;
        let order =
            if is_write { rig.queue_write(1, CUTOFF) } else { rig.queue_poll(1, rng.u8(1..4)) };
        requests.push((order, is_write.then(|| now() + CUTOFF)));
        rig.run_for(rng.u32(if is_slow { 100..600 } else { 0..50 }) * MS / 10);
    }
    rig.network.loses = Box::new(|_| false);
    rig.run_until(|rig| !rig.has_waiting());
    let score = judge(&mut rig, &device, &requests);
    // After a timeout, the line no longer counts a request.
    assert!(
        most_in_hand.get() <= max_in_flight || rig.report().timeouts > 0,
        "{stack:?} {quirk:?} had too many requests in hand"
    );
    score
}

/// Checks each request's fate against what the device got.
fn judge(rig: &mut Rig, device: &Device, requests: &[(Order, Option<Instant>)]) -> Score {
    let fates = Vec::from_iter(requests.iter().map(|(order, _)| rig.fate(order)));
    let (log, mut receipts) = (device.log.all(), HashMap::<_, Vec<_>>::new());
    log.iter().enumerate().for_each(|(place, it)| receipts.entry(&it.pdu).or_default().push(place));
    let (mut missed, mut unconfirmed, mut lost_polls, mut last_seen) = (0, 0, 0, None);
    let mut needless = 0;
    for ((order, cutoff), fate) in requests.iter().zip(fates) {
        let places = receipts.get(&order.pdu).map_or(&[][..], Vec::as_slice);
        let is_answered = fate == Fate::Answered || fate == Fate::AnsweredWith(answer(&order.pdu));
        assert!(is_answered || !matches!(fate, Fate::AnsweredWith(_)), "{order:?} got {fate:?}");
        if cutoff.is_none() {
            let next = places.last().map_or(&[][..], |&place| &log[place..]);
            let made_way = next.iter().take(2 * PIPELINE).any(|it| it.pdu[0] == 6);
            needless += usize::from(!is_answered && !made_way);
            lost_polls += usize::from(!is_answered);
            if let Some(place) = places.last().filter(|_| is_answered) {
                assert!(last_seen.replace(place) < Some(place), "{order:?} passed another request");
            }
            continue;
        }
        match (places, &fate) {
            ([], Fate::NotSent(_) | Fate::Unknown) => missed += 1,
            ([place], Fate::Answered | Fate::AnsweredWith(_) | Fate::Delivered | Fate::Unknown) => {
                assert!(last_seen.replace(place) < Some(place), "{order:?} passed another request");
            }
            _ => panic!("{order:?} is {fate:?}, and came {} times", places.len()),
        }
        unconfirmed += usize::from(!is_answered);
    }
    let writes = requests.iter().filter(|(_, cutoff)| cutoff.is_some()).count();
    for (order, cutoff) in requests {
        let came_at = rig.network.arrivals.get(&order.pdu);
        assert!(came_at.zip(*cutoff).is_none_or(|(&at, by)| at <= by + WIRE), "{order:?} was late");
    }
    let share = |part, whole| 100.0 * part as f64 / whole as f64;
    Score {
        missed_writes: share(missed, writes),
        unconfirmed_writes: share(unconfirmed, writes),
        lost_polls: share(lost_polls, REQUESTS - writes),
        polls_lost_needlessly: share(needless, REQUESTS - writes),
        extra_segments: share(rig.report().losses.extra_segments as usize, REQUESTS),
    }
}

fn device(protocol: Protocol, quirk: Quirk, most_in_hand: Rc<Cell<usize>>) -> Device {
    Device::speaking(protocol, async move |peer, request| {
        let (asked, frame) =
            (peer.frame(&request, &request.pdu), peer.frame(&request, &answer(&request.pdu)));
        let (mut rng, mut rest) = (Rng::with_seed(now().0), &frame[..]);
        match quirk {
            Quirk::Splits if frame.len() > 9 => {
                peer.send(rest.split_off(..9).unwrap());
                sleep(3 * MS).await;
            }
            Quirk::Scans => {
                sleep(SCAN - Duration::from_nanos(now().0 % SCAN.as_nanos() as u64)).await
            }
            Quirk::IsErratic if rng.u8(..50) == 0 => sleep(rng.u32(..20) * MS).await,
            Quirk::Echoes | Quirk::IsSerial => {
                peer.send(if quirk == Quirk::Echoes { &asked } else { &[] });
                sleep(5 * MS).await;
            }
            _ => sleep(MS / 4).await,
        }
        peer.unread.extend(peer.stream.read());
        most_in_hand.update(|most| most.max(1 + peer.unread.len() / asked.len()));
        peer.send(rest);
    })
}

/// One address in 50 doesn't exist.
fn answer(request: &[u8]) -> Vec<u8> {
    if request[2] % 50 == 49 { vec![request[0] | 0x80, 2] } else { answer_to(request) }
}

fn loser(loss: Loss, mut rng: Rng) -> Box<dyn FnMut(Kind) -> bool> {
    let mut burst_at = now();
    Box::new(move |_| match loss {
        Loss::PerMille(share) => rng.u32(..1000) < share,
        Loss::Bursts(length) => {
            while now() >= burst_at + length {
                burst_at = burst_at + rng.u32(150..350) * MS;
            }
            now() >= burst_at
        }
    })
}
