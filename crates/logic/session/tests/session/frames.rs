//! From bytes to requests.

use qgate_session::{OUTSTANDING_MAX, Settings};
use qgate_types::Reply;

use crate::rig::{Rig, SETTINGS, Seen, command, mbap, rtu};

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

#[test]
fn an_rtu_station_s_vendor_command_waits_for_a_last_byte_of_zero() {
    let (mut rig, pdu) = (Rig::rtu(), [65, 1, 0, 0x50]);
    let bytes = rtu(1, &pdu);
    assert!(rig.feed(&bytes[..bytes.len() - 1]).is_empty() && rig.feed(&[0]).is_empty());
    rig.wire.now = rig.session.pauses_until();
    assert_eq!(rig.feed(&[]), [pdu]);
}

#[test]
fn an_rtu_station_s_vendor_command_ends_where_its_next_request_begins() {
    for (command, unit) in [([65, 1, 2, 3], 1), ([65, 1, 2, 3], 0), ([65, 1, 0, 0x50], 1)] {
        let (mut rig, next) = (Rig::rtu(), [6, 0, 5, 0, 1]);
        assert!(rig.feed(&rtu(1, &command)).is_empty());
        assert!(rig.feed(&rtu(unit, &next)[..3]).is_empty());
        assert_eq!(rig.feed(&rtu(unit, &next)[3..]), [&command[..], &next]);
    }
}

#[test]
fn a_vendor_command_in_slow_pieces_does_not_spend_its_deadline_on_the_pause() {
    let (mut rig, bytes) = (Rig::rtu(), rtu(1, &[65, 1, 2, 3]));
    rig.feed(&bytes[..3]);
    rig.wait(100);
    assert!(rig.feed(&bytes[3..]).is_empty());
    assert_eq!(rig.session.pauses_until(), rig.wire.now + rig.session.timing().cutoff() / 2);
}

/// What is taken of a vendor's command whose last byte, a zero, follows the rest after 40 ms.
fn with_a_late_zero(rig: &mut Rig, piece_len: usize) -> Vec<Vec<u8>> {
    let mut taken = Vec::new();
    for piece in rtu(1, &[65, 1, 0, 0x50]).chunks(piece_len).chain([&[][..]; 3]) {
        taken.extend(rig.feed(piece));
        rig.pause(40);
        taken.extend(rig.feed(&[]));
    }
    taken
}

#[test]
fn a_vendor_command_in_slow_pieces_of_one_size_keeps_its_last_byte() {
    for piece_len in 1..=3 {
        assert_eq!(with_a_late_zero(&mut Rig::rtu(), piece_len), [[65, 1, 0, 0x50]]);
    }
    let (mut rig, earlier) = (Rig::rtu(), rtu(1, &WRITE));
    rig.feed(&earlier[..6]);
    rig.wait(40);
    rig.feed(&earlier[6..]);
    assert_eq!(with_a_late_zero(&mut rig, 6), [[65, 1, 0, 0x50]]);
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
            let late = rig.wire.now - rig.session.timing().deadline;
            rig.send(if is_finished { &next[7..] } else { &[] });
            let [Seen { arrived, .. }] = &rig.read()[..] else { panic!("one request has come") };
            let expected = if is_finished { (6, false) } else { (0, true) };
            assert_eq!((arrived.ticket.unit, arrived.at.instant < late), expected);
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
fn a_broadcast_whose_rest_could_begin_a_request_is_in_time_if_it_comes_byte_by_byte() {
    assert_eq!(byte_by_byte(&rtu(0, &[6, 22, 3, 0, 1])), [[6, 22, 3, 0, 1]]);
}

#[test]
// Open bug 1308.
#[should_panic(expected = "it made a broadcast")]
fn a_request_that_comes_so_behind_a_rare_zero_may_stall_anywhere() {
    let next = rtu(6, &[&[16, 6, 0x80, 0, 13, 26][..], &[7; 26]].concat());
    assert!(byte_by_byte(&[&[0], &next[..7]].concat()).is_empty(), "it made a broadcast");
}

#[test]
// Open bug 1320.
#[should_panic(expected = "it is a byte short")]
fn so_it_does_if_nothing_has_shown_that_its_station_sends_pieces() {
    assert_ne!(with_a_late_zero(&mut Rig::rtu(), 6), [[65, 1, 0]], "it is a byte short");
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
