//! Without ids: replies that are damaged or doubled, or that don't look as their request says.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use qgate_config::Protocol::RtuOverTcp;

use super::clock::{now, sleep, spawn};
use super::device::Device;
use super::network::Stream;
use super::{Rig, TIMEOUT};
use crate::requests::{Received, answer_to};
use crate::rig::{Dispatch, Fate, MS, Order};

fn rig_for(gateway: &Device) -> Rig {
    Rig::new(gateway.address, |it| it.protocol = RtuOverTcp)
}

#[test]
fn one_damaged_echo_does_not_let_the_next_confirm_a_write() {
    for damaged in 0..4 {
        let count = Cell::new(0);
        let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
            let mut echo = peer.frame(&request, &request.pdu);
            echo[0] ^= if count.replace(count.get() + 1) == damaged { 0xf0 } else { 0 };
            peer.send(&echo);
            sleep(5 * MS).await;
            match request.pdu[0] {
                6 => peer.answer_with(&request, &[0x86, 3]),
                _ => peer.answer(&request),
            }
        });
        let mut rig = rig_for(&gateway);
        for _ in 0..3 {
            assert_ne!(rig.write(1), Fate::Answered, "echo {damaged} is damaged");
            assert_eq!(rig.read(1), Fate::Answered);
        }
    }
}

#[test]
fn a_line_without_reads_is_told_whether_its_adapter_echoes() {
    for echoes in [true, false] {
        let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
            if echoes {
                peer.answer_with(&request, &request.pdu);
            }
            sleep(5 * MS).await;
            if (request.unit, request.pdu[0]) == (1, 6) {
                peer.answer(&request);
            }
        });
        let mut rig = Rig::new(gateway.address, |it| {
            (it.protocol, it.answers_reads, it.echoes) = (RtuOverTcp, false, Some(echoes))
        });
        assert_eq!([rig.write(77), rig.write(1)], [Fate::Delivered, Fate::Answered]);
        assert_eq!((gateway.log.all().len(), rig.report().timeouts), (2, 1));
    }
}

#[test]
fn an_adapter_that_stops_echoing_gets_its_writes_confirmed_again() {
    let is_echoing = Rc::new(Cell::new(true));
    let echoes = is_echoing.clone();
    let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
        if echoes.get() {
            peer.answer_with(&request, &request.pdu);
        }
        peer.answer(&request);
    });
    let mut rig = rig_for(&gateway);
    assert_eq!(rig.write(1), Fate::Answered);
    is_echoing.set(false);
    assert!((0..5).any(|_| rig.write(1) == Fate::Answered));
}

#[test]
fn a_second_copy_of_one_write_s_reply_does_not_confirm_the_next() {
    let writes: [[&[u8]; 2]; 2] = [
        [&[6, 0, 40, 0, 100], &[6, 0, 40, 0, 255]],
        [&[16, 0, 40, 0, 1, 2, 0, 100], &[16, 0, 40, 0, 2, 4, 0, 1, 0, 255]],
    ];
    let last = RefCell::new(Vec::new());
    let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
        if request.pdu.ends_with(&[255]) {
            peer.send(&last.borrow());
            sleep(5 * MS).await;
            return peer.answer_with(&request, &[request.pdu[0] | 0x80, 3]);
        }
        last.replace(peer.frame(&request, &answer_to(&request.pdu)));
        peer.answer(&request);
    });
    let mut rig = rig_for(&gateway);
    for [good, bad] in writes {
        assert_eq!(rig.write_pdu(good), Fate::Answered);
        assert_eq!(rig.write_pdu(bad), Fate::AnsweredWith(vec![bad[0] | 0x80, 3]));
    }
}

#[test]
fn nor_does_it_however_long_the_true_reply_takes() {
    for (answers_reads, tenths) in [(true, 7), (true, 13), (true, 30), (false, 7)] {
        let last = RefCell::new(Vec::new());
        let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
            if request.pdu.ends_with(&[255]) {
                peer.send(&last.borrow());
                sleep(TIMEOUT * tenths / 10).await;
                return peer.answer_with(&request, &[0x86, 3]);
            }
            last.replace(peer.frame(&request, &answer_to(&request.pdu)));
            peer.answer(&request);
        });
        let mut rig = Rig::new(gateway.address, |it| {
            (it.protocol, it.answers_reads, it.echoes) = (RtuOverTcp, answers_reads, Some(false))
        });
        assert_eq!(rig.write_pdu(&[6, 0, 40, 0, 100]), Fate::Answered);
        let expected =
            if tenths < 15 { Fate::AnsweredWith(vec![0x86, 3]) } else { Fate::Delivered };
        assert_eq!(rig.write_pdu(&[6, 0, 40, 0, 255]), expected, "after {tenths} tenths");
    }
}

#[test]
fn a_device_that_confirms_a_clamped_value_is_heard_at_once() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, mut request| {
        request.pdu[4] = request.pdu[4].min(100);
        peer.answer(&request);
    });
    let (mut rig, start) = (rig_for(&gateway), now());
    for value in [200, 201] {
        let clamped = Fate::AnsweredWith(vec![6, 0, 40, 0, 100]);
        assert_eq!(rig.write_pdu(&[6, 0, 40, 0, value]), clamped);
    }
    assert!(now() < start + TIMEOUT);
}

#[test]
fn a_reply_of_the_wrong_size_or_address_counts_once_no_better_one_has_come() {
    let exchanges: [(&[u8], &[u8]); 2] = [
        (&[3, 0, 100, 0, 1], &[3, 8, 1, 2, 3, 4, 5, 6, 7, 8]),
        (&[16, 0, 40, 0, 1, 2, 0, 7], &[16, 0, 0, 0, 1]),
    ];
    let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
        match exchanges.iter().find(|it| it.0 == request.pdu) {
            Some((_, reply)) => peer.answer_with(&request, reply),
            None => peer.answer(&request),
        }
    });
    let mut rig = rig_for(&gateway);
    for (request, reply) in exchanges {
        for is_first in [true, false, false] {
            let start = now();
            assert_eq!(rig.write_pdu(request), Fate::AnsweredWith(reply.to_vec()));
            assert_eq!(now() >= start + TIMEOUT, is_first);
            rig.queue.forget();
        }
    }
    rig.assert_advice("enron = true");
}

#[test]
fn a_reply_of_the_wrong_size_gives_way_to_one_of_the_right_size() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, request| {
        peer.answer_with(&request, &[request.pdu[0], 6, 1, 2, 3, 4, 5, 6]);
        sleep(TIMEOUT / 2).await;
        peer.answer(&request);
    });
    assert_eq!(rig_for(&gateway).read(1), Fate::Answered);
}

#[test]
fn a_unit_may_confirm_its_new_id_under_that_id_and_no_other() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, request| {
        let unit = if request.pdu[0] == 6 { 2 } else { request.unit };
        peer.answer(&Received { unit, ..request });
    });
    let mut rig = rig_for(&gateway);
    assert_eq!(rig.write_pdu(&[6, 7, 208, 0, 2]), Fate::Answered);
    assert_eq!(rig.write_pdu(&[6, 7, 208, 0, 3]), Fate::Delivered);
}

#[test]
fn a_vendor_s_reply_passes_whole_and_without_padding_whatever_its_crc() {
    for (padding, in_pieces) in [(0, true), (1, false), (1, true), (2, false)] {
        let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
            let frame = [peer.frame(&request, &answer_to(&request.pdu)), vec![0; padding]].concat();
            for piece in frame.chunks(if in_pieces { 1 } else { frame.len() }) {
                peer.send(piece);
                sleep(MS).await;
            }
        });
        let mut rig = rig_for(&gateway);
        for last in 0..=255 {
            let fate = rig.write_pdu(&[65, 0x12, 0x34, 0, last, 9]);
            assert_eq!(fate, Fate::Answered, "{last} with {padding} bytes of padding");
        }
    }
}

#[test]
fn a_clamped_write_is_confirmed_though_the_last_one_wrote_the_limit() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, mut request| {
        request.pdu[4] = request.pdu[4].min(100);
        peer.answer(&request);
    });
    let (mut rig, start) = (rig_for(&gateway), now());
    assert_eq!(rig.write_pdu(&[6, 0, 40, 0, 100]), Fate::Answered);
    for value in [110, 120] {
        let clamped = Fate::AnsweredWith(vec![6, 0, 40, 0, 100]);
        assert_eq!(rig.write_pdu(&[6, 0, 40, 0, value]), clamped);
    }
    assert!(now() < start + TIMEOUT);
}

#[test]
fn a_new_leader_learns_that_a_unit_answers_each_read_with_its_whole_block() {
    let block = [vec![3, 20], vec![7; 20]].concat();
    let reply = block.clone();
    let gateway = Device::speaking(RtuOverTcp, async move |peer, it| peer.answer_with(&it, &reply));
    let mut rig = rig_for(&gateway);
    rig.queue.has_predecessor = true;
    let mut poll = || {
        rig.queue.forget();
        let order = Order { unit: 1, pdu: vec![3, 0, 0, 0, 2] };
        rig.queue.waiting.push_back(Dispatch::Poll(order.clone()));
        rig.fate(&order) == Fate::AnsweredWith(block.clone())
    };
    (0..6).for_each(|_| _ = poll());
    let start = now();
    assert!((0..10).all(|_| poll()) && now() < start + TIMEOUT);
}

#[test]
fn a_stray_byte_behind_a_reply_without_a_layout_is_left_off() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, request| {
        peer.send(&[peer.frame(&request, &answer_to(&request.pdu)), vec![0xff]].concat());
    });
    let mut rig = rig_for(&gateway);
    for last in 0..=255 {
        assert_eq!(rig.write_pdu(&[65, 0x12, 0x34, 0, last, 9]), Fate::Answered, "{last}");
    }
}

#[test]
fn padding_does_not_prolong_a_takeover() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, request| {
        peer.send(&[peer.frame(&request, &answer_to(&request.pdu)), vec![0]].concat());
    });
    let mut rig = rig_for(&gateway);
    rig.queue.has_predecessor = true;
    for _ in 0..16 {
        assert_eq!(rig.read(1), Fate::Answered);
        rig.run_for(TIMEOUT / 4);
    }
    let write = rig.queue_write(2, 50 * MS);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn a_reply_that_begins_with_its_request_s_bytes_is_no_echo() {
    // The status is the first byte of the request's CRC.
    const STATUS: [u8; 2] = [7, 0x41];
    for (echoes, piece) in [(false, 1), (false, 99), (true, 1), (true, 99)] {
        let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
            let echo = if echoes { peer.frame(&request, &request.pdu) } else { Vec::new() };
            let reply = if request.pdu == [7] { STATUS.to_vec() } else { answer_to(&request.pdu) };
            for bytes in [echo, peer.frame(&request, &reply)].concat().chunks(piece) {
                peer.send(bytes);
                sleep(MS).await;
            }
        });
        let mut rig = rig_for(&gateway);
        assert_eq!(rig.write_pdu(&[7]), Fate::AnsweredWith(STATUS.to_vec()));
        assert_eq!(rig.write(1), Fate::Answered);
    }
}

#[test]
fn a_device_without_ids_that_reads_one_request_on_each_connection_is_served() {
    let gateway = Device::on_connection(async |mut peer| {
        peer.protocol = RtuOverTcp;
        if let Some(request) = peer.request().await {
            peer.answer(&request);
        }
        while peer.request().await.is_some() {}
    });
    let mut rig = rig_for(&gateway);
    let fates = Vec::from_iter((0..40).map(|it| {
        rig.run_for(TIMEOUT / 4);
        if it % 2 == 0 { rig.read(1) } else { rig.write(1) }
    }));
    assert!(fates[3..].iter().all(|it| *it == Fate::Answered), "{fates:?}");
    rig.assert_advice("reuse_connections = false");
}

#[test]
fn a_heartbeat_that_has_the_unit_s_id_does_not_keep_a_new_leader_silent() {
    let newest = Rc::new(RefCell::new(Stream::default()));
    let stream = newest.clone();
    let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
        newest.replace(peer.stream.clone());
        peer.answer(&request);
    });
    spawn(async move {
        loop {
            sleep(TIMEOUT / 3).await;
            stream.borrow().write(&[0xfe, 1, 0xfe, 0xfe]);
        }
    });
    let (mut rig, start) = (rig_for(&gateway), now());
    rig.queue.has_predecessor = true;
    assert_eq!(rig.read(1), Fate::Answered);
    assert!(now() < start + 3 * TIMEOUT);
}

#[test]
fn padding_is_left_off_though_each_connection_carries_one_request() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, request| {
        peer.answer(&request);
        sleep(MS).await;
        peer.send(&[0]);
    });
    let mut rig =
        Rig::new(gateway.address, |it| (it.protocol, it.reuse_connections) = (RtuOverTcp, false));
    for last in 0..8 {
        assert_eq!(rig.read(1), Fate::Answered);
        rig.run_for(20 * MS);
        assert_eq!(rig.write_pdu(&[65, 0x12, 0x34, 0, last, 9]), Fate::Answered, "{last}");
    }
}
