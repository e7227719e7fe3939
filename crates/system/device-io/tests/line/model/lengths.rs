//! Replies whose header, byte count or function code is wrong reach the station whole.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use qgate_config::MatchReplies;

use super::Rig;
use super::clock::{sleep, until};
use super::device::Device;
use crate::requests::answer_to;
use crate::rig::{AMPLE, Fate, MS};

/// A request, the length that the reply's header states, and the reply's PDU.
const CASES: [(&[u8], u16, &[u8]); 11] = [
    (&[6, 0, 1, 0, 1], 2, &[0x86, 2]),
    (&[6, 0, 2, 0, 1], 4, &[0x86, 2]),
    (&[6, 0, 3, 0, 1], 6, &[0x86, 2]),
    (&[6, 0, 4, 0, 1], 2, &[0x86]),
    (&[3, 0, 5, 0, 3], 6, &[3, 6, 0, 1, 0, 1, 0, 1]),
    (&[3, 0, 6, 0, 1], 0, &[3, 2, 0, 9]),
    (&[3, 0, 7, 0, 1], 0x0500, &[3, 2, 0, 9]),
    (&[3, 0, 8, 0, 2], 7, &[3, 2, 0, 1, 0, 2]),
    (&[3, 0, 9, 0, 1], 5, &[3, 8, 0, 1]),
    (&[16, 0, 10, 0, 1, 2, 0, 1], 9, &[16, 0, 10, 0, 1]),
    (&[16, 0, 11, 0, 1, 2, 0, 1], 4, &[16, 0, 11]),
];

fn device(piece_len: usize) -> Device {
    Device::on_request(async move |peer, request| {
        let Some(&(_, stated, pdu)) = CASES.iter().find(|case| case.0 == request.pdu) else {
            return peer.answer(&request);
        };
        let mut frame = peer.frame(&request, pdu);
        frame[4..6].copy_from_slice(&stated.to_be_bytes());
        // Eight bytes are what an exception under a length of 2 claims to have.
        for piece in frame.chunks(piece_len) {
            peer.send(piece);
            sleep(MS).await;
        }
    })
}

#[test]
fn a_reply_is_sized_by_what_fits_its_request() {
    for (piece_len, matching) in
        [(99, MatchReplies::Id), (8, MatchReplies::Id), (99, MatchReplies::Order)]
    {
        let device = device(piece_len);
        let mut rig =
            Rig::new(device.address, |it| (it.match_replies, it.timeout) = (matching, AMPLE));
        for (request, _, reply) in CASES {
            let fate = rig.write_pdu(request);
            let is_usual = fate == Fate::Answered && reply == answer_to(request);
            assert!(
                is_usual || fate == Fate::AnsweredWith(reply.to_vec()),
                "{request:?}: {fate:?}"
            );
            assert_eq!(rig.read(1), Fate::Answered);
        }
        assert_eq!((rig.report().connects, rig.report().diagnosis), (1, None));
    }
}

#[test]
fn padding_that_the_header_counts_may_come_late() {
    let device = Device::on_request(async |peer, request| {
        // Each reply's two bytes of padding come only with the next.
        let padding: &[u8] = if request.unit == 1 { &[] } else { &[0, 0] };
        let mut frame = peer.frame(&request, &answer_to(&request.pdu));
        frame[5] += 2;
        peer.send(&[padding, &frame].concat());
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert!([1, 2, 2].into_iter().all(|unit| rig.read(unit) == Fate::Answered));
    assert_eq!(rig.report().connects, 1);
}

#[test]
fn a_reply_with_another_function_code_is_passed_on_by_its_id() {
    for reply in [&[4, 2, 0, 9][..], &[0x80, 1], &[0x90, 2]] {
        let device =
            Device::on_request(async move |peer, request| peer.answer_with(&request, reply));
        assert_eq!(Rig::new(device.address, |_| {}).read(1), Fate::AnsweredWith(reply.to_vec()));
    }
}

#[test]
fn part_of_the_data_that_was_asked_for_is_no_answer() {
    let device =
        Device::on_request(async |peer, request| peer.answer_with(&request, &[3, 4, 0, 1]));
    let mut rig = Rig::new(device.address, |_| {});
    let poll = rig.queue_poll(1, 2);
    assert_eq!(rig.fate(&poll), Fate::Silence);
}

#[test]
fn long_frames_pass_in_both_directions() {
    let device = Device::on_request(async |peer, request| match request.pdu[0] {
        90 => peer.answer_with(&request, &[&request.pdu[..], &[7; 500]].concat()),
        _ => peer.answer(&request),
    });
    let mut rig = Rig::new(device.address, |_| {});
    let request = vec![90; 1000];
    assert_eq!(rig.write_pdu(&request), Fate::AnsweredWith([request, vec![7; 500]].concat()));
    let too_many = rig.queue_poll(1, 127);
    assert_eq!(rig.fate(&too_many), Fate::Answered);
}

#[test]
fn the_padding_that_one_reply_promises_does_not_swallow_the_next() {
    for matching in [MatchReplies::Id, MatchReplies::Order] {
        for is_swapped in [true, false] {
            let device = Device::on_request(async move |peer, request| {
                let mut frame = peer.frame(&request, &answer_to(&request.pdu));
                let stated = if is_swapped { u16::from(frame[5]) << 8 } else { frame.len() as u16 };
                frame[4..6].copy_from_slice(&stated.to_be_bytes());
                peer.send(&frame);
            });
            let mut rig = Rig::new(device.address, |it| it.match_replies = matching);
            for _ in 0..4 {
                let poll = rig.queue_poll(1, if is_swapped { 2 } else { 125 });
                assert_eq!(rig.fate(&poll), Fate::Answered);
            }
        }
    }
}

#[test]
fn padding_that_no_header_promises_costs_a_pipeline_no_answer() {
    for padding in [&[0][..], &[0, 0], b"\r\n", &[0; 4]] {
        for pause in [0, 1] {
            let device = Device::on_request(async move |peer, request| {
                sleep(pause * MS).await;
                peer.send(&[&peer.frame(&request, &answer_to(&request.pdu)), padding].concat());
            });
            let mut rig = Rig::new(device.address, |it| it.max_in_flight = 3);
            let writes = [(); 300].map(|()| rig.queue_write(1, AMPLE));
            assert!(writes.iter().all(|it| rig.fate(it) == Fate::Answered), "{padding:?}");
            assert_eq!(rig.report().connects, 1);
        }
    }
}

/// It sizes requests by their function, knows only 3, 6 and the usual size of 8, and notes each write that it runs.
fn sizing_by_function(ran: Rc<RefCell<Vec<Vec<u8>>>>) -> Device {
    Device::on_connection(async move |peer| {
        let mut input = Vec::new();
        while peer.stream.is_open() {
            until(|| peer.stream.is_readable()).await;
            input.extend(peer.stream.read());
            while let Some(&function) = input.get(7)
                && let len = if matches!(function, 3 | 6 | 8) { 12 } else { 8 }
                && len <= input.len()
            {
                let frame = Vec::from_iter(input.drain(..len));
                let pdu = match function {
                    3 => vec![3, 2, 0, 0],
                    6 => frame[7..].to_vec(),
                    _ => vec![function | 0x80, 1],
                };
                ran.borrow_mut().extend((function == 6).then(|| pdu.clone()));
                if frame[6] != 0 {
                    peer.send(&[&frame[..4], &[0, pdu.len() as u8 + 1, frame[6]], &pdu].concat());
                }
            }
        }
    })
}

#[test]
fn no_body_that_a_device_leaves_unread_turns_what_follows_into_another_write() {
    let mut rng = fastrand::Rng::with_seed(1349);
    for len in (0..20).cycle().take(200) {
        let ran = Rc::default();
        let device = sizing_by_function(Rc::clone(&ran));
        let mut rig =
            Rig::new(device.address, |it| (it.max_in_flight, it.broadcast_unit_0) = (4, true));
        let sent = [len, 2].map(|len| {
            let body = (0..len).map(|_| rng.choice([0, 1, 3, 30, 200]).unwrap());
            let pdu = Vec::from_iter([65].into_iter().chain(body));
            rig.queue.forget();
            rig.queue_pdu(rng.choice([0, 1, 6]).unwrap(), &pdu);
            let write = rig.queue_write(1, AMPLE);
            assert_eq!(rig.fate(&write), Fate::Answered, "after {pdu:?}");
            write.pdu
        });
        assert_eq!(*ran.borrow(), sent);
    }
}

#[test]
fn nor_does_a_longer_body_than_one_that_it_has_read_whole() {
    let ran = Rc::default();
    let mut rig = Rig::new(sizing_by_function(Rc::clone(&ran)).address, |_| {});
    for len in [4, 6] {
        rig.write_pdu(&[vec![8], vec![0; len]].concat());
        rig.read(1);
    }
    assert!(ran.borrow().is_empty());
}

#[test]
fn nothing_follows_an_unusual_request_that_the_device_has_ignored() {
    let device = Device::on_request(async |peer, request| match request.pdu[0] {
        24 => assert!(peer.request().await.is_none(), "a request followed it"),
        _ => peer.answer(&request),
    });
    let mut rig = Rig::new(device.address, |it| it.max_in_flight = 4);
    let (_, write) = (rig.queue_pdu(1, &[24, 0, 1]), rig.queue_write(1, AMPLE));
    assert_eq!((rig.fate(&write), rig.report().connects), (Fate::Answered, 2));
}

/// How many connections a sound device gets for a vendor's function that it doesn't know.
fn connections_after(unit: u8, body_len: usize) -> u64 {
    let device = Device::on_request(async |peer, request| match request.pdu[0] {
        _ if request.unit == 0 => {}
        65 => peer.answer_with(&request, &[65 | 0x80, 1]),
        _ => peer.answer(&request),
    });
    let mut rig = Rig::new(device.address, |it| it.broadcast_unit_0 = true);
    rig.queue_pdu(unit, &[vec![65], vec![0; body_len]].concat());
    assert_eq!(rig.write(1), Fate::Answered);
    rig.report().connects
}

#[test]
fn a_device_that_reads_such_a_body_whole_keeps_its_connection() {
    for len in (0..40).filter(|it| it % 8 != 2) {
        assert_eq!([0, 1].map(|unit| connections_after(unit, len)), [1, 1], "{len} bytes");
    }
}

#[test]
// Open bug 1349.
#[should_panic(expected = "a watchdog would trip")]
fn so_it_does_if_the_probe_s_length_would_pass_for_function_6() {
    assert_eq!(connections_after(1, 2), 1, "a watchdog would trip");
}

/// Bug 4041.
#[test]
fn a_reply_that_is_broken_off_is_never_filled_with_the_next() {
    for (missing, next_registers) in (1..=20).flat_map(|it| [(it, 1), (it, 10)]) {
        let device = Device::on_request(async move |peer, request| {
            let reply = peer.frame(&request, &answer_to(&request.pdu));
            sleep(MS).await;
            peer.send(&reply[..reply.len() - if request.unit == 2 { missing } else { 0 }]);
        });
        let mut rig = Rig::new(device.address, |it| it.max_in_flight = 4);
        assert!((0..3).all(|_| rig.read(1) == Fate::Answered));
        let polls = [(2, 10), (1, next_registers), (1, 10)].map(|it| rig.queue_poll(it.0, it.1));
        for fate in polls.map(|it| rig.fate(&it)) {
            assert!(matches!(fate, Fate::Answered | Fate::Silence), "{missing}: {fate:?}");
        }
    }
}

/// Bug 4380. The register before each 32-bit number holds the id of the poll itself, or of a lost one.
#[test]
fn ordinary_values_never_pass_for_a_hidden_reply() {
    for (max_in_flight, bears_own_id) in [(1, false), (1, true), (4, false), (4, true)] {
        let lost = Cell::new(0);
        let device = Device::on_request(async move |peer, request| {
            if request.unit == 2 {
                return lost.set(request.transaction);
            }
            let id = if bears_own_id { request.transaction } else { lost.get() };
            let mut pdu = answer_to(&request.pdu);
            for place in pdu[2..].chunks_exact_mut(6) {
                place[..2].copy_from_slice(&id.to_be_bytes());
                place[2..].copy_from_slice(&u32::from(request.pdu[4] / 3).to_be_bytes());
            }
            peer.answer_with(&request, &pdu);
        });
        let mut rig = Rig::new(device.address, |it| it.max_in_flight = max_in_flight);
        assert_eq!([rig.write(1), rig.read(2)], [Fate::Answered, Fate::Silence]);
        for number in 3..=40 {
            for poll in [(); 3].map(|()| rig.queue_poll(1, 3 * number)) {
                assert!(
                    matches!(rig.fate(&poll), Fate::AnsweredWith(it) if it[0] == 3),
                    "{number}"
                );
            }
        }
        assert!(device.log.all().iter().all(|it| it.connection == 0), "a drive would stop");
    }
}
