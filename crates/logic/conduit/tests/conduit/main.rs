//! What a conduit makes of each kind of network.

mod pair;

use std::time::Duration;

use fastrand::Rng;
use qgate_conduit::{BACKLOG_BYTES_MAX, Conduit, Violation};
use qgate_types::Instant;

use self::pair::{BEAT, Load, MS, Pair, Path, SECOND};

const LAN: Duration = Duration::from_micros(150);
const IDLE: Load = Load { bytes: 60, gap: BEAT };
const NORMAL: Load = Load { bytes: 300, gap: Duration::from_micros(700) };
const FLOOD: Load = Load { bytes: 800, gap: Duration::from_micros(400) };
const BULK: Load = Load { bytes: 256 << 10, gap: MS };
/// A peer is suspected after four beats of silence, so a packet may be late by three.
const HARMLESS: Duration = BEAT.saturating_mul(3);

#[test]
fn a_sound_network_carries_one_frame_for_each_write_and_only_probes_beside() {
    for (delay, load) in [(LAN, IDLE), (LAN, FLOOD), (MS * 10, IDLE), (MS * 10, NORMAL)] {
        let mut pair = Pair::new(1, delay, load);
        for figures in pair.run(SECOND * 10) {
            assert_eq!(figures.frames, figures.writes);
            assert!((15..=22).contains(&figures.datagrams), "{figures:?}");
        }
        assert_eq!(pair.ends[0].conduit.counts().repairs, 0);
        assert!(!pair.ends[0].conduit.is_blocked(pair.now));
    }
}

#[test]
fn random_loss_delays_no_write_for_long_enough_to_raise_suspicion() {
    for (seed, load) in (0..).zip([IDLE, NORMAL, FLOOD]) {
        for loss in [0.001, 0.01, 0.05] {
            let mut pair = Pair::new(seed, LAN, load);
            pair.change(|path| path.loss = loss);
            for figures in pair.run(SECOND * 15) {
                println!("{loss} {figures:?}");
                assert!(figures.longest_wait < HARMLESS, "{loss}: {figures:?}");
                assert!(figures.datagrams < figures.writes * 5 / 2, "{loss}: {figures:?}");
            }
        }
    }
}

#[test]
fn without_datagrams_the_same_loss_costs_what_it_costs_tcp() {
    for blocked in [0..1, 1..2, 0..2] {
        let mut pair = Pair::new(1, LAN, NORMAL);
        pair.ends[blocked].iter_mut().for_each(|end| end.path.datagram_bytes_max = Some(0));
        pair.change(|path| path.loss = 0.01);
        pair.run(SECOND * 6);
        for figures in pair.run(SECOND * 10) {
            assert!((MS * 200..MS * 500).contains(&figures.longest_wait), "{figures:?}");
            assert!(figures.datagrams <= 22, "{figures:?}");
        }
        assert!(pair.ends.iter().all(|end| end.conduit.is_blocked(pair.now)));

        pair.change(|path| path.datagram_bytes_max = None);
        pair.run(SECOND * 2);
        assert!(pair.run(SECOND * 3).iter().all(|it| it.longest_wait < HARMLESS));
    }
}

#[test]
fn a_detour_ends_at_once_where_datagrams_or_only_long_ones_stop_passing() {
    for bytes_max in [0, 500] {
        let mut pair = Pair::new(1, LAN, FLOOD);
        pair.change(|path| path.loss = 0.01);
        pair.run(SECOND);
        assert!(pair.ends.iter().all(|end| end.conduit.is_on_detour()));
        pair.change(|path| (path.loss, path.datagram_bytes_max) = (0.0, Some(bytes_max)));
        for figures in pair.run(SECOND) {
            assert!(figures.longest_wait < HARMLESS, "{figures:?}");
        }
    }
}

#[test]
fn a_detour_ends_after_the_losses_and_only_the_lossy_direction_makes_one() {
    let mut pair = Pair::new(1, LAN, NORMAL);
    pair.ends[0].path.loss = 0.01;
    pair.run(SECOND * 12);
    assert_eq!(pair.ends.each_ref().map(|end| end.conduit.is_on_detour()), [true, false]);
    pair.ends[0].path.loss = 0.0;
    assert!(pair.run(SECOND * 11).iter().all(|it| it.longest_wait < BEAT));
    assert!(!pair.ends[0].conduit.is_on_detour());
    let [ours, theirs] = pair.ends.each_ref().map(|end| end.conduit.counts());
    assert_eq!(theirs.repairs, 0);
    assert!((120..230).contains(&ours.repairs), "one in 100 of 17,000 is not {}", ours.repairs);
}

#[test]
fn the_stream_goes_on_soon_after_a_burst() {
    for load in [IDLE, FLOOD] {
        for burst in [MS * 2, MS * 10, MS * 50, MS * 150] {
            let mut pair = Pair::new(1, LAN, load);
            for _ in 0..5 {
                pair.change(|path| path.loss = 1.0);
                pair.run(burst);
                pair.change(|path| path.loss = 0.0);
                for figures in pair.run(SECOND / 2) {
                    assert!(
                        figures.longest_wait < burst * 11 / 10 + HARMLESS,
                        "{burst:?}: {figures:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn a_far_peer_gets_its_repairs_within_a_few_round_trips() {
    let mut pair = Pair::new(1, MS * 10, NORMAL);
    pair.change(|path| path.loss = 0.01);
    for figures in pair.run(SECOND * 10) {
        assert!(figures.longest_wait < MS * 100, "{figures:?}");
        assert!(figures.datagram_bytes < figures.delivered * 3 / 2, "{figures:?}");
    }
}

#[test]
fn loss_does_not_throttle_a_crowded_node_whose_turns_are_long() {
    let load = Load { bytes: 4000, gap: MS * 5 / 2 };
    let mut pair = Pair::new(1, MS * 4, load);
    // A turn's datagrams are lost together.
    pair.change(|path| (path.loss, path.burst) = (0.025, MS / 100));
    for figures in pair.run(SECOND * 10) {
        assert!(figures.writes > 4000 * 99 / 100, "{figures:?}");
    }
}

#[test]
fn bulk_fills_a_slow_and_lossy_link_without_drowning_it() {
    // 10 Mbit/s and 1 Mbit/s, with short and long queues.
    for (byte_ns, queue) in [(800, MS * 5), (800, MS * 200), (8000, MS * 50), (8000, SECOND)] {
        let (mut pair, byte_time) = (Pair::new(1, LAN, IDLE), Duration::from_nanos(byte_ns));
        pair.change(|path| (path.loss, path.bottleneck) = (0.01, Some((byte_time, queue))));
        pair.ends[0].load = BULK;
        let [figures, _] = pair.run(SECOND * 10);
        let capacity = (SECOND * 10).div_duration_f64(byte_time) as usize;
        println!("{capacity} {figures:?}");
        assert!(figures.delivered > capacity * 2 / 3, "{capacity}: {figures:?}");
        assert!(figures.datagram_bytes < capacity * 3 / 2, "{capacity}: {figures:?}");
    }
}

#[test]
fn a_dead_peer_costs_bounded_memory_and_few_datagrams() {
    let mut pair = Pair::new(1, LAN, FLOOD);
    pair.ends[1].path.delay = SECOND * 1000;
    assert!(pair.run(SECOND * 6)[0].datagrams < 400);
    assert!(pair.run(SECOND * 10)[0].datagrams <= 11);
    let mut sound = Pair::new(1, LAN, FLOOD);
    sound.run(BEAT);
    assert!(pair.ends[0].written < sound.ends[0].written + BACKLOG_BYTES_MAX as usize);
}

#[test]
fn every_byte_arrives_once_and_in_order_whatever_the_network_does() {
    for seed in 0..150 {
        let (mut pair, mut rng) = (Pair::new(seed, LAN, IDLE), Rng::with_seed(seed));
        for _ in 0..12 {
            for end in &mut pair.ends {
                end.load =
                    rng.choice([IDLE, NORMAL, FLOOD, Load { gap: MS * 100, ..BULK }]).unwrap();
                end.path = Path {
                    delay: rng.choice([LAN, LAN, MS * 3, MS * 300]).unwrap(),
                    jitter: MS * rng.choice([0, 0, 1, 20, 2000]).unwrap(),
                    loss: rng.choice([0.0, 0.01, 0.05, 0.3, 1.0]).unwrap(),
                    burst: MS * rng.choice([0, 0, 3, 30]).unwrap(),
                    duplication: rng.choice([0.0, 0.5]).unwrap(),
                    datagram_bytes_max: rng.choice([None, None, None, Some(0), Some(500)]).unwrap(),
                    bottleneck: rng.choice([None, Some((Duration::from_nanos(200), MS))]).unwrap(),
                };
            }
            pair.run(MS * rng.u32(1..300));
        }
        pair.change(|path| *path = Path { delay: LAN, ..Path::default() });
        pair.ends.iter_mut().for_each(|end| end.load = Load { bytes: 0, gap: SECOND * 100 });
        pair.run(SECOND * 10);
        assert!(
            pair.ends.iter().all(|end| end.read == end.written && end.conduit.has_room()),
            "{seed}"
        );
    }
}

#[test]
fn a_peer_that_breaks_the_rules_gets_an_error() {
    let bytes = |words: &[u64]| Vec::from_iter(words.iter().flat_map(|it| it.to_be_bytes()));
    let (now, new) = (Instant(0), || Conduit::new(Instant(0), BEAT));
    let frame = |words: &[u64]| new().handle_frames(now, &bytes(words), &mut Vec::new());
    let datagram = |words: &[u64]| new().handle_datagram(now, &bytes(words), &mut Vec::new());
    assert_eq!(frame(&[1, 0, 0]), Err(Violation::Unsent));
    assert_eq!(frame(&[0, 1, 2]), Err(Violation::Misplaced));
    assert_eq!(datagram(&[4, 0]), Err(Violation::Short));
    assert_eq!(datagram(&[6, 0, u64::MAX, 0, 0, 0, 0]), Err(Violation::Misplaced));

    let mut rng = Rng::with_seed(1);
    for _ in 0..2_000 {
        let (mut conduit, mut out) = (new(), Vec::new());
        for step in 0..20 {
            let word = |_| rng.choice([0, 0, 1, 6, 7, 8, 99, 300, u64::MAX - 9, u64::MAX]).unwrap();
            let (input, now) = (bytes(&[(); 7].map(word)), now + MS * step);
            conduit.write(&input);
            _ = conduit.handle_datagram(now, &input, &mut out);
            while conduit.poll_datagram(now, &mut out) {}
            conduit.poll_frame(now, &mut out);
        }
    }
}
