//! Serial gateways that carry RTU frames over TCP.

use std::cell::Cell;

use qgate_config::Protocol::RtuOverTcp;

use super::Rig;
use super::clock::{now, sleep};
use super::device::Device;
use crate::requests::{PROBE, answer_to};
use crate::rig::{AMPLE, Fate, MS};

fn rig_for(gateway: &Device) -> Rig {
    Rig::new(gateway.address, |it| (it.protocol, it.broadcast_unit_0) = (RtuOverTcp, true))
}

#[test]
fn answers_are_found_among_noise_and_in_pieces() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, request| {
        let frame = peer.frame(&request, &answer_to(&request.pdu));
        peer.send(&[&[0, request.unit, 0xff], &frame[..3]].concat());
        sleep(5 * MS).await;
        peer.send(&frame[3..]);
    });
    let mut rig = rig_for(&gateway);
    let fates = [rig.write(7), rig.read(7), rig.write_pdu(&[65, 1, 2])];
    assert_eq!(fates, [Fate::Answered, Fate::Answered, Fate::Answered]);
    assert_eq!(rig.report().connects, 1);
}

#[test]
fn only_a_request_to_a_reserved_id_takes_another_unit_s_answer() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, mut request| {
        request.unit = 5;
        peer.answer(&request);
    });
    let mut rig = rig_for(&gateway);
    assert_eq!([rig.read(248), rig.write(248)], [Fate::Answered, Fate::Answered]);
    assert_eq!(rig.read(6), Fate::Silence);
}

#[test]
fn a_damaged_answer_is_never_relayed() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, request| {
        let mut frame = peer.frame(&request, &answer_to(&request.pdu));
        frame[3] ^= u8::from(peer.number == 0 && request.pdu != PROBE);
        peer.send(&frame);
    });
    let mut rig = rig_for(&gateway);
    assert_eq!((rig.read(1), rig.read(1)), (Fate::Silence, Fate::Answered));
    rig.assert_advice("CRC");
}

#[test]
fn a_late_answer_that_comes_on_the_next_connection_reaches_nobody() {
    let owed = Cell::new(None);
    let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
        if let Some(late) = owed.take() {
            peer.answer(&late);
            sleep(20 * MS).await;
        }
        match peer.number {
            0 if request.pdu != PROBE => owed.set(Some(request)),
            _ => peer.answer(&request),
        }
    });
    let mut rig = rig_for(&gateway);
    assert_eq!([(); 3].map(|()| rig.read(1)), [Fate::Silence, Fate::Answered, Fate::Answered]);
}

#[test]
fn the_turnaround_starts_when_the_serial_line_has_carried_the_broadcast() {
    let gateway = Device::speaking(RtuOverTcp, async |peer, request| {
        if request.unit != 0 {
            peer.answer(&request);
        }
    });
    // With its unit and CRC it has 209 bytes, of 11 bits each.
    let long_write = [vec![16, 0, 0, 0, 100, 200], vec![0; 200]].concat();
    for (baud, on_the_line) in [(None, 239 * MS), (Some(4_800), 478 * MS)] {
        let mut rig = Rig::new(gateway.address, |it| {
            (it.protocol, it.broadcast_unit_0, it.baud) = (RtuOverTcp, true, baud);
        });
        assert_eq!(rig.read(1), Fate::Answered);
        let start = now();
        let (broadcast, next) = (rig.queue_pdu(0, &long_write), rig.queue_write(1, AMPLE));
        assert_eq!((rig.fate(&broadcast), rig.fate(&next)), (Fate::Delivered, Fate::Answered));
        assert!(gateway.log.receipts(&next).last().unwrap().at >= start + on_the_line + 100 * MS);
    }
}

#[test]
fn an_adapter_s_echo_is_never_taken_for_a_confirmation() {
    const REFUSES: u8 = 7;
    const DEAD: u8 = 8;
    for in_pieces in [false, true] {
        let gateway = Device::speaking(RtuOverTcp, async move |peer, request| {
            let echo = peer.frame(&request, &request.pdu);
            for piece in echo.chunks(if in_pieces { 1 } else { echo.len() }) {
                peer.send(piece);
                sleep(MS).await;
            }
            match request.unit {
                REFUSES => peer.answer_with(&request, &[request.pdu[0] | 0x80, 2]),
                DEAD => {}
                _ => peer.answer(&request),
            }
        });
        let mut rig = rig_for(&gateway);
        assert_eq!(rig.write(REFUSES), Fate::AnsweredWith(vec![0x86, 2]), "even the very first");
        assert_eq!([rig.write(1), rig.read(1)], [Fate::Answered, Fate::Answered]);
        assert_eq!(rig.write_pdu(&[16, 0, 1, 0, 1, 2, 0, 9]), Fate::Answered);
        assert_eq!(rig.write(DEAD), Fate::Delivered);
    }
}

#[test]
fn a_gateway_taken_for_modbus_tcp_is_diagnosed() {
    let gateway = Device::on_request(async |peer, _| peer.send(&[1, 0x83, 1, 0x80, 0xf0]));
    let mut rig = Rig::new(gateway.address, |_| {});
    assert_eq!(rig.read(1), Fate::Silence);
    rig.assert_advice("rtu-over-tcp");
}

#[test]
fn a_listener_gets_its_restart_although_a_timeout_ends_each_new_connection() {
    let listens = std::cell::Cell::new(false);
    let protocol = qgate_config::Protocol::RtuOverTcp;
    let device = Device::speaking(protocol, async move |peer, request| match request.pdu[..3] {
        [8, 0, code] => listens.set(code == 4),
        _ if listens.get() => {}
        _ => peer.answer(&request),
    });
    let mut rig = Rig::new(device.address, |it| (it.protocol, it.timeout) = (protocol, 100 * MS));
    assert_eq!(rig.write_pdu(&[8, 0, 4, 0, 0]), Fate::Delivered);
    rig.run_for(2000 * MS);
    assert_eq!(rig.write_pdu(&[8, 0, 1, 0, 0]), Fate::Delivered);
    assert_eq!(rig.write(1), Fate::Answered);
}

fn write_only(device: &Device, echoes: Option<bool>, reuses: bool) -> Rig {
    Rig::new(device.address, |it| {
        (it.protocol, it.answers_reads, it.echoes, it.reuse_connections) =
            (RtuOverTcp, false, echoes, reuses)
    })
}

/// Bug 1500.
#[test]
fn a_device_that_answers_no_reads_gets_nothing_until_its_echo_is_declared() {
    let device = Device::speaking(RtuOverTcp, async |peer, request| peer.answer(&request));
    let mut rig = write_only(&device, None, true);
    assert_eq!(rig.write(1), Fate::NotSent(qgate_chain::DropReason::Undeclared));
    assert!(device.log.all().is_empty());
    rig.follow_advice("echoes");
    rig.run_for(MS);
    assert_eq!(rig.write(1), Fate::Answered);
}

#[test]
fn a_declared_echo_confirms_no_write_even_if_the_line_was_dead_or_the_unit_is() {
    let rejection = Fate::AnsweredWith(vec![0x86, 3]);
    for (tenths, fate) in [(Some(0), &rejection), (Some(9), &rejection), (None, &Fate::Delivered)] {
        for reuses in [true, false] {
            let alive_from = now() + 5 * super::TIMEOUT;
            let device = Device::speaking(RtuOverTcp, async move |peer, request| {
                if now() >= alive_from {
                    peer.answer_with(&request, &request.pdu);
                }
                if let Some(tenths) = tenths {
                    sleep(super::TIMEOUT * tenths / 10).await;
                    peer.answer_with(&request, &[0x86, 3]);
                }
            });
            let mut rig = write_only(&device, Some(true), reuses);
            rig.run_for(6 * super::TIMEOUT);
            (0..8).for_each(|_| assert_eq!(rig.write(1), *fate));
        }
    }
}

#[test]
fn a_device_that_only_takes_writes_gets_no_read_and_no_confirmation_is_kept_back() {
    let habits = ["stays", "closes after one", "stops after one"];
    for (habit, pause) in habits.into_iter().flat_map(|it| [(it, 0), (it, 100), (it, 1000)]) {
        let device = Device::speaking(RtuOverTcp, async move |peer, request| {
            sleep(210 * MS).await;
            peer.answer(&request);
            match habit {
                "closes after one" => peer.stream.hang_up(),
                "stops after one" => while peer.request().await.is_some() {},
                _ => {}
            }
        });
        let mut rig = write_only(&device, Some(false), habit == "stays");
        for _ in 0..6 {
            rig.run_for(pause * MS);
            let (start, write) = (now(), rig.queue_write(1, 35 * MS));
            assert_eq!(rig.fate(&write), Fate::Answered, "{habit}, {pause} ms");
            assert!(now() < start + 230 * MS);
        }
        assert!(device.log.all().iter().all(|it| it.pdu[0] == 6));
    }
}
