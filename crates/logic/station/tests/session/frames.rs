//! From bytes to requests.

use qgate_modbus::RequestLength;
use qgate_modbus::rtu::Error::UnknownLength;
use qgate_station::{BadFraming, OUTSTANDING_MAX, ReadError, Scratch, Settings, Taken};
use qgate_types::Reply;

use crate::rig::{MS, Rig, SETTINGS, Seen, both_clocks, command, mbap, rtu};

const WRITE: [u8; 5] = [6, 0, 117, 0, 1];

#[test]
fn a_first_write_that_might_have_begun_an_rtu_frame_keeps_its_own_time() {
    let mut rig = Rig::new(Settings { takes_rtu: true, ..SETTINGS });
    assert!(rig.feed(&mbap(16, 12, &[6, 0, 40, 7, 8])).is_empty());
    let came_by = rig.wire.now;
    rig.wait(20);
    rig.send(&mbap(17, 12, &[3, 0, 40, 0, 1]));
    let seen = rig.read();
    assert!(seen[0].arrived.at.instant <= came_by && came_by < seen[1].arrived.at.instant);
}

/// A session whose device has a vendor's function 65 of four bytes, and a 66 with a count.
fn with_vendor_functions() -> Rig {
    let lengths = [
        RequestLength { begins: vec![65], bytes: 4, counted: false },
        RequestLength { begins: vec![66, 1], bytes: 3, counted: true },
    ];
    Rig::new(Settings { takes_rtu: true, request_lengths: Some(lengths.into()), ..SETTINGS })
}

/// Bug 1320. The first one's checksum ends in a zero, so it also passes without that byte.
#[test]
fn a_request_of_known_length_is_taken_at_its_last_byte_however_it_is_cut_up() {
    assert_eq!(rtu(1, &[65, 1, 0, 0x50]).last(), Some(&0));
    for pdu in [&[65, 1, 0, 0x50][..], &[66, 1, 3, 7, 8, 9], &[8, 0, 10, 0, 0], &[43, 14, 1, 0]] {
        for (piece_len, is_first) in (1..=9).flat_map(|it| [(it, true), (it, false)]) {
            let (mut rig, mut taken) = (with_vendor_functions(), Vec::new());
            if !is_first {
                rig.exchange(&rtu(1, &WRITE));
            }
            for piece in rtu(1, pdu).chunks(piece_len) {
                rig.pause(40);
                assert!(taken.is_empty() && rig.feed(&[]).is_empty(), "it is a byte short");
                taken = rig.feed(piece);
            }
            assert_eq!(taken, [pdu], "in pieces of {piece_len}");
        }
    }
}

#[test]
fn an_rtu_station_s_vendor_command_ends_where_its_next_request_begins() {
    for (command, unit) in [([65, 1, 2, 3], 1), ([65, 1, 2, 3], 0), ([65, 1, 0, 0x50], 1)] {
        let (mut rig, next) = (with_vendor_functions(), [6, 0, 5, 0, 1]);
        rig.exchange(&rtu(1, &WRITE));
        assert_eq!(rig.feed(&[&rtu(1, &command), &rtu(unit, &next)[..3]].concat()), [command]);
        assert_eq!(rig.feed(&rtu(unit, &next)[3..]), [next]);
    }
}

fn refusal(mut rig: Rig, bytes: &[u8]) -> BadFraming {
    rig.send(bytes);
    let (now, scratch) = (both_clocks(rig.wire.now), &mut Scratch::default());
    match rig.session.read(now, (&mut rig.wire, scratch), &Default::default(), |it| -> Taken {
        panic!("{it:?}")
    }) {
        Err(ReadError::Framing(why)) => why,
        other => panic!("{other:?}"),
    }
}

/// Bug 2200.
#[test]
fn a_request_of_unknown_length_is_refused_with_the_entry_that_it_needs() {
    let echo = &[8, 0, 0, 1, 2, 3, 4][..];
    for (pdu, len) in [
        (echo, 3),
        (&[67, 1, 0, 0x50], 1),
        (&[66, 2, 0], 2),
        (&[8, 1, 0, 0, 0], 3),
        (&[43, 13, 1], 2),
    ] {
        for is_first in [true, false] {
            let mut rig = with_vendor_functions();
            if !is_first {
                rig.exchange(&rtu(1, &WRITE));
            }
            assert_eq!(refusal(rig, &rtu(1, pdu)), BadFraming::Unlisted(pdu[..len].into()));
        }
    }
}

#[test]
fn no_entry_is_named_for_what_is_no_function() {
    let mut rig = with_vendor_functions();
    rig.exchange(&rtu(1, &WRITE));
    assert_eq!(refusal(rig, &[0; 8]), BadFraming::Rtu(UnknownLength(0)));
}

/// Bug 1308. Each request's first seven bytes make a broadcast with the zero.
#[test]
fn a_rare_zero_makes_no_broadcast_that_could_run() {
    let makes_one = |it: &Vec<u8>| rtu(0, &it[..5]) == [&[0], &it[..7]].concat();
    let long = rtu(6, &[&[16, 6, 0x80, 0, 13, 26][..], &[7; 26]].concat());
    let shorts = (0..1_u32 << 24).map(|it| rtu(6, &[&[6][..], &it.to_be_bytes()].concat()));
    for next in [long].into_iter().chain(shorts).filter(makes_one).take(2) {
        for is_finished in [true, false] {
            let mut rig = Rig::rtu();
            [6, 1].into_iter().for_each(|unit| _ = rig.exchange(&rtu(unit, &WRITE)));
            rig.wait(5);
            assert!(rig.feed(&[0]).is_empty() && rig.feed(&next[..7]).is_empty());
            rig.pause(if is_finished { 100 } else { 500 });
            rig.send(if is_finished { &next[7..] } else { &[] });
            let units = rig.read().into_iter().map(|Seen { arrived, .. }| arrived.header.unit);
            assert!(units.eq(is_finished.then_some(6)));
        }
    }
}

/// What is taken of these bytes if they come one by one just after a reply, and then 30 ms pass.
fn byte_by_byte(bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut rig = Rig::rtu();
    (0..2).for_each(|_| _ = rig.exchange(&rtu(1, &WRITE)));
    let mut taken = Vec::new();
    for &byte in bytes {
        rig.wait(1);
        taken.extend(rig.feed(&[byte]));
    }
    rig.pause(30);
    [taken, rig.feed(&[])].concat()
}

#[test]
fn a_broadcast_may_come_byte_by_byte_unless_its_rest_could_begin_a_request() {
    assert_eq!(byte_by_byte(&rtu(0, &[6, 21, 255, 0, 1])), [[6, 21, 255, 0, 1]]);
    assert!(byte_by_byte(&rtu(0, &[6, 22, 3, 0, 1])).is_empty());
}

/// Bug 1308.
#[test]
fn a_request_that_comes_so_behind_a_rare_zero_may_stall_anywhere() {
    let next = rtu(6, &[&[16, 6, 0x80, 0, 13, 26][..], &[7; 26]].concat());
    assert!(byte_by_byte(&[&[0], &next[..7]].concat()).is_empty(), "it made a broadcast");
}

#[test]
fn a_stray_byte_behind_an_rtu_request_is_no_newer_request_unlike_one_that_comes_later() {
    for (ms, is_stray, is_read) in
        [(0, true, false), (0, true, true), (150, false, false), (150, false, true)]
    {
        let mut rig = Rig::rtu();
        let request = rig.ask(&rtu(1, &WRITE));
        rig.wait(ms);
        rig.send(&[0]);
        if is_read {
            rig.read();
        }
        assert_eq!(!rig.answer(&request).is_empty(), is_stray);
    }
}

#[test]
fn stray_bytes_in_segments_of_their_own_cost_neither_the_reply_nor_the_next_request() {
    for strays in [&[0][..], &[0xff], b"\r\n"] {
        for is_read in [true, false] {
            let mut rig = Rig::rtu();
            let request = rig.ask(&rtu(1, &WRITE));
            for &byte in strays {
                rig.send(&[byte]);
                assert!(!is_read || rig.read().is_empty());
            }
            assert_eq!(rig.answer(&request), rtu(1, &WRITE), "{strays:?}");
            assert!(!is_read || rig.feed(&rtu(1, &WRITE)) == [WRITE]);
        }
    }
}

#[test]
fn the_checksum_tells_stray_bytes_from_the_start_of_the_next_rtu_request() {
    let request = rtu(1, &WRITE);
    let strays = [&[0][..], &[0xff], &[0, 0]].map(|it| (it, &request[..]));
    for (behind, next) in strays.into_iter().chain([1, 2].map(|at| request.split_at(at))) {
        for split in 1..=next.len() {
            let mut rig = Rig::rtu();
            assert_eq!(rig.feed(&[&request, behind].concat()), [WRITE]);
            let pieces = next.chunks(split).flat_map(|piece| rig.feed(piece));
            assert_eq!(Vec::from_iter(pieces), [WRITE], "{behind:?} in pieces of {split}");
        }
    }
}

#[test]
fn a_flood_is_read_in_small_turns_and_not_while_its_replies_are_owed_or_untaken() {
    let (mut rig, mut open) = (Rig::new(SETTINGS), Vec::new());
    (1..=2 * OUTSTANDING_MAX as u16).for_each(|id| rig.send(&command(id, 1)));
    while open.len() < OUTSTANDING_MAX {
        let seen = rig.read();
        assert!(seen.len() < 200);
        open.extend(seen);
    }
    assert!(!rig.session.wants_read());

    open[1..].iter().for_each(|it| _ = rig.end(it, Reply::Silence));
    assert!(rig.session.wants_read());
    rig.wire.is_full = true;
    rig.answer(&open[0]);
    assert!(!rig.session.wants_read());
}

#[test]
fn a_write_is_dated_closely_although_its_socket_is_never_empty() {
    assert_is_dated_closely(Rig::new(SETTINGS));
}

#[test]
// Open bug 2202.
#[should_panic(expected = "it seems too old to run")]
fn a_datagram_is_dated_closely_although_its_socket_is_never_empty() {
    let mut rig = Rig::new(SETTINGS);
    rig.wire.is_udp = true;
    assert_is_dated_closely(rig);
}

fn assert_is_dated_closely(mut rig: Rig) {
    let mut ids = 1..;
    for _ in 0..10 {
        // Each round sends a little more than one read takes, so no byte waits for two.
        rig.send(&Vec::from_iter(ids.by_ref().take(171).flat_map(|id| command(id, 1))));
        for write in rig.read() {
            let age = rig.wire.now.since(write.arrived.at.instant);
            assert!(age < SETTINGS.deadline, "it seems too old to run");
            rig.answer(&write);
        }
        rig.pause(10);
    }
}

#[test]
fn no_write_in_a_socket_that_is_never_empty_seems_younger_than_it_is() {
    for rounds in [[171, 171, 171], [256, 170, 171], [700, 0, 1], [342, 1, 200], [2000, 9, 0]] {
        let (mut rig, mut came) = (Rig::new(SETTINGS), Vec::new());
        for count in rounds.repeat(5) {
            for _ in 0..count {
                rig.send(&command(came.len() as u16, 1));
                came.push(rig.wire.now);
            }
            rig.pause(1);
            for write in rig.read() {
                assert!(
                    write.arrived.at.instant <= came[usize::from(write.arrived.header.transaction)]
                );
                rig.answer(&write);
            }
            rig.pause(10);
        }
    }
}

#[test]
fn writes_behind_a_window_that_may_be_closed_keep_the_age_of_the_first() {
    let (mut rig, mut ids) = (Rig::new(SETTINGS), 1..);
    let began = rig.wire.now;
    for count in [2000].into_iter().chain([171; 30]) {
        rig.send(&Vec::from_iter(ids.by_ref().take(count).flat_map(|id| command(id, 1))));
        for write in rig.read() {
            assert_eq!(write.arrived.at.instant, began);
            rig.answer(&write);
        }
        rig.pause(10);
    }
}

/// Bug 3000. The read's acknowledgement sets free what a full congestion window has held back.
#[test]
fn a_write_right_behind_a_late_read_of_many_requests_is_as_old_as_the_last_of_those() {
    for (requests, lay_ms, gap_ms, age_ms) in
        [(4, 20, 0, 20), (3, 20, 0, 0), (4, 4, 0, 0), (4, 20, 1, 0)]
    {
        let mut rig = Rig::new(SETTINGS);
        for id in 1..=requests {
            rig.pause(1);
            rig.send(&command(id, 0));
        }
        rig.pause(lay_ms);
        assert_eq!(rig.read().len(), requests.into());
        rig.wait(gap_ms);
        let write = rig.ask(&command(requests + 1, 1)).arrived;
        assert_eq!(rig.wire.now.since(write.at.instant), age_ms * MS);
        assert_eq!(write.came_at, rig.wire.now);
    }
}

/// Bug 4220. The station is 150 ms away, and the node is late once in each round trip.
#[test]
fn late_reads_do_not_add_up() {
    let mut rig = Rig::new(SETTINGS);
    let state = qgate_station::TcpState { round_trip_min: 150 * MS, ..rig.wire.state };
    rig.session.freshness = qgate_station::Freshness::new(rig.wire.now, &state);
    for first in (0..50).step_by(5) {
        (1..5).for_each(|it| rig.send(&command(first + it, 0)));
        rig.pause(12);
        assert_eq!(rig.read().len(), 4);
        rig.wait(100);
        let write = rig.ask(&command(first + 5, 1)).arrived;
        assert_eq!(rig.wire.now.since(write.at.instant), 13 * MS);
        rig.wait(8);
    }
}
