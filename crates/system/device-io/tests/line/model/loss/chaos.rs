//! A device that first earns the line's trust and then misbehaves, on a link that loses packets.

use std::thread;

use fastrand::Rng;
use qgate_config::{MatchReplies, Protocol};

use super::Rig;
use super::tcp::{LINUX, LWIP, NAGLE};
use crate::model::chaos::{TIMEOUT_MS, misbehave};
use crate::model::clock::{now, sleep};
use crate::model::device::Device;
use crate::rig::{AMPLE, Fate, MS};

/// Set `CHAOS_SEEDS` for a longer run.
#[test]
fn no_request_gets_a_wrong_answer_or_a_false_fate() {
    let seeds = std::env::var("CHAOS_SEEDS").map_or(2000, |seeds| seeds.parse().unwrap());
    for seeds in Vec::from_iter(0..seeds).chunks(8) {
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
    let sound_until = now() + 200 * MS;
    let device = Device::speaking(protocol, async move |peer, request| {
        let mut rng = Rng::with_seed(seed << 40 ^ now().0);
        sleep(rng.u32(..8) * MS).await;
        match now() < sound_until || rng.u8(..12) > 0 {
            true => peer.answer(&request),
            false => misbehave(peer, &request, matching == MatchReplies::Id, &mut rng).await,
        }
    });
    let mut rig = Rig::warm(&device, [LINUX, LWIP, NAGLE][seed as usize % 3], |it| {
        (it.protocol, it.match_replies) = (protocol, matching);
        (it.max_in_flight, it.timeout) = (max_in_flight, TIMEOUT_MS * MS);
    });
    let mut rng = Rng::with_seed(seed);
    let mut dice = rng.fork();
    rig.network.loses = Box::new(move |_| dice.u8(..8) == 0);

    let orders = Vec::from_iter((0..60).map(|_| match rng.bool() {
        true => rig.queue_write(1, AMPLE),
        false => rig.queue_poll(1, rng.u8(1..3)),
    }));
    let fates = Vec::from_iter(orders.iter().map(|order| rig.fate(order)));
    rig.run_for(4 * TIMEOUT_MS * MS);
    for (order, fate) in orders.iter().zip(&fates) {
        let most = if order.pdu[0] == 6 { 1 } else { usize::MAX };
        let allowed_receipts = match fate {
            Fate::AnsweredWith(pdu) => panic!("seed {seed}: {order:?} got {pdu:?}"),
            Fate::Answered => 1..=most,
            Fate::NotSent(_) => 0..=0,
            Fate::Delivered | Fate::Unknown | Fate::Silence => 0..=most,
        };
        let receipts = device.log.receipts(order).len();
        assert!(allowed_receipts.contains(&receipts), "seed {seed}: {order:?} is not {fate:?}");
    }
}
