//! A device that misbehaves at random. No request may get another's answer or a false fate.

use std::cell::Cell;
use std::rc::Rc;
use std::thread;

use fastrand::Rng;
use qgate_config::{MatchReplies, Protocol};

use super::Rig;
use super::clock::sleep;
use super::device::{Device, Peer};
use crate::requests::{Received, answer_to};
use crate::rig::{AMPLE, Fate, MS, Order};

/// Set `CHAOS_SEEDS` for a longer run.
#[test]
fn whatever_a_device_does_answers_are_right_fates_are_true_and_the_line_heals() {
    let seeds = std::env::var("CHAOS_SEEDS").map_or(256, |seeds| seeds.parse().unwrap());
    for seeds in Vec::from_iter(0..seeds).chunks(16) {
        thread::scope(|scope| seeds.iter().for_each(|&seed| _ = scope.spawn(move || run(seed))));
    }
}

fn run(seed: u64) {
    let (protocol, matching, max_in_flight) = match seed % 4 {
        0 => (Protocol::Tcp, MatchReplies::Id, 1),
        1 => (Protocol::Tcp, MatchReplies::Id, 8),
        2 => (Protocol::Tcp, MatchReplies::Order, 1),
        _ => (Protocol::RtuOverTcp, MatchReplies::Order, 1),
    };
    let cured = Rc::new(Cell::new(false));
    let is_cured = cured.clone();
    let device = Device::speaking(protocol, async move |peer, request| {
        let key = [request.pdu[1], request.pdu[2], peer.number as u8, 0];
        let mut rng = Rng::with_seed(seed << 32 | u64::from(u32::from_be_bytes(key)));
        match is_cured.get() || rng.u8(..4) > 0 {
            true => peer.answer(&request),
            false => misbehave(peer, &request, matching == MatchReplies::Id, &mut rng).await,
        }
    });
    let mut rig = Rig::new(device.address, |it| {
        (it.protocol, it.match_replies) = (protocol, matching);
        (it.max_in_flight, it.timeout) = (max_in_flight, TIMEOUT_MS * MS);
    });

    let mut rng = Rng::with_seed(seed);
    let mut queue = |_| match rng.bool() {
        true => rig.queue_write(1, AMPLE),
        false => rig.queue_poll(1, rng.u8(1..4)),
    };
    let orders: Vec<Order> = (0..200).map(&mut queue).collect();
    let fates: Vec<Fate> = orders.iter().map(|order| rig.fate(order)).collect();
    cured.set(true);
    assert!((0..50).any(|_| rig.read(1) == Fate::Answered), "seed {seed}: the line never healed");
    rig.run_for(4 * TIMEOUT_MS * MS);

    for (order, fate) in orders.iter().zip(&fates) {
        let allowed_receipts = match fate {
            Fate::AnsweredWith(pdu) => panic!("seed {seed}: {order:?} got {pdu:?}"),
            Fate::Answered => 1..=1,
            Fate::NotSent(_) => 0..=0,
            // A device that hangs up has acknowledged bytes that it will never read.
            Fate::Delivered | Fate::Unknown | Fate::Silence => 0..=1,
        };
        let receipts = device.log.receipts(order).len();
        assert!(allowed_receipts.contains(&receipts), "seed {seed}: {order:?} is not {fate:?}");
    }
    let answered = fates.iter().filter(|&fate| *fate == Fate::Answered).count();
    assert!((20..200).contains(&answered), "seed {seed}: {answered} answers prove nothing");
}

pub(super) const TIMEOUT_MS: u32 = 60;

pub(super) async fn misbehave(peer: &mut Peer, request: &Received, has_ids: bool, rng: &mut Rng) {
    let answer = answer_to(&request.pdu);
    let frame = peer.frame(request, &answer);
    let cut = rng.usize(1..frame.len());
    let noise: Vec<u8> = (0..rng.usize(1..300)).map(|_| rng.u8(..)).collect();
    match rng.u8(..11) {
        0 => {}
        1 => {
            sleep(rng.u32(..2 * TIMEOUT_MS) * MS).await;
            peer.send(&frame);
        }
        2 => {
            peer.send(&frame[..cut]);
            sleep(rng.u32(..2 * TIMEOUT_MS) * MS).await;
            peer.send(&frame[cut..]);
        }
        3 => {
            peer.send(&frame[..cut]);
            peer.stream.half_close();
            while peer.request().await.is_some() {}
        }
        4 => peer.stream.hang_up(),
        5 => peer.send(&[frame, noise].concat()),
        6 => peer.send(&[noise, frame].concat()),
        7 => peer.send(&frame.repeat(2)),
        // With ids, a reply with another function code is the device's own answer.
        8 if !has_ids => peer.answer_with(request, &[answer[0] ^ 8, 2, 0xde, 0xad]),
        // Without ids, nothing can tell a well-shaped extra answer from the true one.
        9 if has_ids => {
            let transaction = request.transaction.wrapping_add(rng.u16(1..100));
            peer.answer_with(&Received { transaction, ..request.clone() }, &[3, 2, 0xde, 0xad]);
            peer.send(&frame);
        }
        _ => peer.send(&noise),
    }
}
