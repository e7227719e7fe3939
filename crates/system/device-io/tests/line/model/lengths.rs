//! Replies whose header, byte count or function code is wrong reach the station whole.

use qgate_config::MatchReplies;

use super::Rig;
use super::clock::sleep;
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

#[test]
fn nothing_follows_a_request_whose_body_the_device_may_have_left_unread() {
    for (pdu, is_refused) in [(&[8, 0, 0, 1, 2][..], true), (&[24, 0, 1], false), (&[65, 1], true)]
    {
        let device = Device::on_request(async move |peer, request| {
            if request.pdu != pdu {
                return peer.answer(&request);
            }
            if is_refused {
                peer.answer_with(&request, &[pdu[0] | 0x80, 1]);
            }
            if let Some(shifted) = peer.request().await {
                assert_eq!((pdu[0], shifted.pdu[0]), (8, 3), "only that probe is harmless");
                assert!(peer.request().await.is_none(), "a request followed the probe");
            }
        });
        let mut rig = Rig::new(device.address, |it| it.max_in_flight = 4);
        let (_, write) = (rig.queue_pdu(1, pdu), rig.queue_write(1, AMPLE));
        assert_eq!((rig.fate(&write), rig.report().connects), (Fate::Answered, 2));
    }
}

#[test]
// Open bug 1349.
#[should_panic(expected = "the write followed it")]
fn nor_does_a_write_follow_a_broadcast_whose_body_the_device_may_have_left_unread() {
    let device = Device::on_request(async |peer, request| {
        if request.unit != 0 {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |it| it.broadcast_unit_0 = true);
    let (broadcast, write) = (rig.queue_pdu(0, &[65, 1]), rig.queue_write(1, AMPLE));
    assert_eq!((rig.fate(&broadcast), rig.fate(&write)), (Fate::Delivered, Fate::Answered));
    let [first, second] = [broadcast, write].map(|it| device.log.receipts(&it)[0].connection);
    assert_ne!(first, second, "the write followed it");
}
