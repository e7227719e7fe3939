//! Each kind of controller meets losses, cuts, stalls, nonsense and changes of leader, on three TCP
//! stacks and a path that may stay slower than it was.

use std::cell::Cell;
use std::rc::Rc;
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use qgate_config::{Controller, MatchReplies, Protocol};

use super::Rig;
use super::link::Kind;
use super::tcp::{LINUX, LWIP, NAGLE};
use crate::model::TIMEOUT;
use crate::model::chaos::misbehave;
use crate::model::clock::{now, sleep, until};
use crate::model::device::Device;
use crate::rig::MS;

/// The manual states this bound.
const OUTAGE_MAX: Duration = TIMEOUT.saturating_mul(20);

/// Kinds of controller, and their settings.
type Controllers = [(&'static str, fn(&mut Controller)); 11];

const CONTROLLERS: Controllers = [
    ("plain", |_| {}),
    ("pipelining", |it| it.max_in_flight = 8),
    ("with one connection", |it| it.max_connections = Some(1)),
    ("with several", |it| it.max_connections = Some(4)),
    ("with one request on each", |it| it.reuse_connections = false),
    ("settling", |it| it.settle = 100 * MS),
    ("pausing", |it| it.gap = 20 * MS),
    ("without ids", |it| it.match_replies = MatchReplies::Order),
    ("serial", |it| it.protocol = Protocol::RtuOverTcp),
    ("echoing", |it| it.protocol = Protocol::RtuOverTcp),
    ("write-only", |it| {
        (it.protocol, it.answers_reads, it.echoes) = (Protocol::RtuOverTcp, false, Some(false))
    }),
];

#[derive(Clone, Copy, PartialEq)]
enum Mood {
    Sound,
    Erratic,
    Stalled,
    Mute,
}

/// Set `CHAOS_SEEDS` for a longer run.
#[test]
fn every_kind_of_controller_is_soon_served_again_after_random_faults() {
    let seeds = std::env::var("CHAOS_SEEDS").map_or(1188, |seeds| seeds.parse().unwrap());
    for seeds in Vec::from_iter(0..seeds).chunks(8) {
        thread::scope(|scope| seeds.iter().for_each(|&seed| _ = scope.spawn(move || run(seed))));
    }
}

fn run(seed: usize) {
    let (name, adjust) = CONTROLLERS[seed % CONTROLLERS.len()];
    let (stack, distance) = ([LINUX, LWIP, NAGLE][seed % 3], [0, 10, 80][seed / 3 % 3] * MS);
    let mut settings = Controller::default();
    adjust(&mut settings);
    let (reads, mood) = (settings.answers_reads, Rc::new(Cell::new(Mood::Sound)));
    let mut rng = Rng::with_seed(seed as u64);
    let device = moody(settings, name == "echoing", mood.clone(), rng.u64(..));
    let mut rig = Rig::warm(&device, stack, |it| {
        adjust(it);
        it.timeout = TIMEOUT;
    });
    for _ in 0..rng.u8(1..6) {
        let (share, is_one_way, mut dice) =
            (rng.choice([0, 0, 5, 30, 100]).unwrap(), rng.bool(), rng.fork());
        rig.network.loses = Box::new(move |kind| {
            let is_spared =
                is_one_way && matches!(kind, Kind::Request | Kind::Copy | Kind::NodesAck);
            !is_spared && dice.u8(..100) < share
        });
        rig.network.delay = rng.choice([distance, distance, 2 * TIMEOUT]).unwrap();
        mood.set(rng.choice([Mood::Sound, Mood::Erratic, Mood::Stalled, Mood::Mute]).unwrap());
        (rig.queue.wanted, rig.queue.has_predecessor) = (rng.u8(..5) > 0, true);
        let end = now() + rng.u32(..3000) * MS;
        while now() < end {
            rig.exchange(reads, TIMEOUT);
        }
    }
    (rig.network.loses, rig.network.delay) = (Box::new(|_| false), distance);
    rig.queue.wanted = true;
    mood.set(Mood::Sound);
    let outage = rig.outage(reads, TIMEOUT, OUTAGE_MAX);
    assert!(outage <= OUTAGE_MAX, "seed {seed}, {name}: {:?}", rig.report());
}

fn moody(settings: Controller, echoes: bool, mood: Rc<Cell<Mood>>, seed: u64) -> Device {
    Device::speaking(settings.protocol, async move |peer, request| {
        if echoes {
            peer.answer_with(&request, &request.pdu);
        }
        sleep(3 * MS).await;
        until(|| mood.get() != Mood::Stalled).await;
        let mut rng = Rng::with_seed(seed ^ now().0);
        match mood.get() {
            Mood::Mute => {}
            _ if !settings.answers_reads && request.pdu[0] != 6 => {}
            Mood::Erratic if rng.bool() => {
                misbehave(peer, &request, settings.has_ids(), &mut rng).await
            }
            _ => peer.answer(&request),
        }
    })
}
