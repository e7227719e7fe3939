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

#[test]
fn the_echo_of_a_line_that_was_dead_when_it_was_tested_confirms_no_write() {
    let protocol = qgate_config::Protocol::RtuOverTcp;
    for reuse_connections in [true, false] {
        let alive_from = now() + 5 * super::TIMEOUT;
        let device = Device::speaking(protocol, async move |peer, request| {
            if now() >= alive_from {
                peer.answer_with(&request, &request.pdu);
                sleep(10 * MS).await;
            }
            if request.pdu[0] == 6 {
                peer.answer_with(&request, &[0x86, 3]);
            }
        });
        let mut rig = Rig::new(device.address, |it| {
            (it.protocol, it.answers_reads, it.reuse_connections) =
                (protocol, false, reuse_connections)
        });
        rig.run_for(6 * super::TIMEOUT);
        let fates = [(); 8].map(|()| rig.write(1));
        assert!(!fates.contains(&Fate::Answered), "{fates:?}");
        assert_eq!(fates[7], Fate::AnsweredWith(vec![0x86, 3]));
    }
}

/// Whether any of so many writes is confirmed, if the gateway keeps each request until its slow unit
/// has rejected the last.
fn is_confirmed_by_a_patient_gateway(writes: usize, takes: std::time::Duration) -> bool {
    let alive_from = now() + 5 * super::TIMEOUT;
    let device = Device::speaking(RtuOverTcp, async move |peer, request| {
        if now() >= alive_from {
            peer.answer_with(&request, &request.pdu);
        }
        if request.pdu[0] == 6 {
            sleep(takes).await;
            peer.answer_with(&request, &[0x86, 3]);
        }
    });
    let mut rig =
        Rig::new(device.address, |it| (it.protocol, it.answers_reads) = (RtuOverTcp, false));
    rig.run_for(6 * super::TIMEOUT);
    let writes = Vec::from_iter((0..writes).map(|_| rig.queue_write(1, AMPLE)));
    writes.iter().any(|it| rig.fate(it) == Fate::Answered)
}

#[test]
fn nor_does_that_echo_confirm_a_write_that_others_follow() {
    assert!(!is_confirmed_by_a_patient_gateway(4, 200 * MS));
}

#[test]
// Open bug 1500.
#[should_panic(expected = "its echo has confirmed it")]
fn nor_does_that_echo_confirm_a_write_whose_unit_takes_most_of_the_timeout() {
    assert!(
        !is_confirmed_by_a_patient_gateway(1, super::TIMEOUT * 9 / 10),
        "its echo has confirmed it"
    );
}

#[test]
fn a_device_that_only_takes_writes_loses_no_confirmation_to_the_check_for_an_echo() {
    let habits = ["ignores reads", "hangs up on reads", "closes after one", "stops after one"];
    for (habit, pause) in habits.into_iter().flat_map(|it| [(it, 0), (it, 100), (it, 1000)]) {
        let device = Device::speaking(RtuOverTcp, async move |peer, request| {
            if request.pdu[0] == 6 {
                peer.answer(&request);
            }
            match habit {
                "hangs up on reads" if request.pdu[0] != 6 => peer.stream.hang_up(),
                "closes after one" => peer.stream.hang_up(),
                "stops after one" => while peer.request().await.is_some() {},
                _ => {}
            }
        });
        let mut rig = Rig::new(device.address, |it| {
            (it.protocol, it.answers_reads) = (RtuOverTcp, false);
            it.reuse_connections = !habit.ends_with("after one");
        });
        rig.run_for(6 * super::TIMEOUT);
        let writes = [(); 6].map(|()| {
            rig.run_for(pause * MS);
            rig.queue_write(1, AMPLE)
        });
        let fates = writes.map(|it| rig.fate(&it));
        assert!(fates.iter().all(|it| *it == Fate::Answered), "{habit}, {pause} ms: {fates:?}");
    }
}

#[test]
fn its_first_confirmation_comes_within_300_ms_and_costs_the_next_write_nothing() {
    let device = Device::speaking(RtuOverTcp, async |peer, request| {
        if request.pdu[0] == 6 {
            peer.answer(&request);
        }
    });
    for count in [1, 2] {
        let mut rig = Rig::new(device.address, |it| {
            (it.protocol, it.answers_reads, it.timeout) = (RtuOverTcp, false, 1000 * MS)
        })
        .in_step();
        let start = now();
        let writes = Vec::from_iter((0..count).map(|_| rig.queue_write(1, 35 * MS)));
        assert!(writes.iter().all(|it| rig.fate(it) == Fate::Answered));
        assert!(now() < start + 300 * MS);
        let next = rig.queue_write(1, 35 * MS);
        assert_eq!(rig.fate(&next), Fate::Answered);
    }
}

#[test]
fn one_hang_up_of_an_echoing_gateway_confirms_no_write() {
    let (alive_from, has_hung_up) = (now() + 5 * super::TIMEOUT, Cell::new(false));
    let device = Device::speaking(RtuOverTcp, async move |peer, request| {
        if now() >= alive_from {
            peer.answer_with(&request, &request.pdu);
            sleep(10 * MS).await;
            match has_hung_up.replace(true) {
                false => peer.stream.hang_up(),
                true if request.pdu[0] == 6 => peer.answer_with(&request, &[0x86, 3]),
                true => {}
            }
        }
    });
    let mut rig =
        Rig::new(device.address, |it| (it.protocol, it.answers_reads) = (RtuOverTcp, false));
    rig.run_for(6 * super::TIMEOUT);
    assert!((0..6).all(|_| rig.write(1) != Fate::Answered));
}

#[test]
fn a_check_that_a_busy_gateway_discards_is_made_again_once_the_line_is_quiet() {
    let (alive_from, is_awake) = (now() + 5 * super::TIMEOUT, Cell::new(false));
    let device = Device::speaking(RtuOverTcp, async move |peer, request| {
        if now() >= alive_from {
            peer.answer_with(&request, &request.pdu);
        }
        if request.pdu[0] == 6 {
            sleep(200 * MS).await;
            peer.stream.read();
            if is_awake.replace(true) {
                peer.answer_with(&request, &[0x86, 3]);
            }
        }
    });
    let mut rig =
        Rig::new(device.address, |it| (it.protocol, it.answers_reads) = (RtuOverTcp, false));
    rig.run_for(6 * super::TIMEOUT);
    rig.write(1);
    rig.run_for(super::TIMEOUT * 3 / 2);
    assert!((0..5).all(|_| rig.write(1) != Fate::Answered));
}

/// A line whose gateway echoes only from now on, and discards requests while it awaits a dead unit.
fn behind_a_dead_unit(idle_close: std::time::Duration) -> (Device, Rig) {
    let alive_from = now() + 5 * super::TIMEOUT;
    let device = Device::speaking(RtuOverTcp, async move |peer, request| {
        if now() >= alive_from {
            peer.answer_with(&request, &request.pdu);
        }
        if request.pdu[0] == 6 {
            sleep(350 * MS).await;
            peer.stream.read();
        }
    });
    let mut rig = Rig::new(device.address, |it| {
        (it.protocol, it.answers_reads, it.idle_close) = (RtuOverTcp, false, idle_close)
    });
    rig.run_for(6 * super::TIMEOUT);
    (device, rig)
}

/// What becomes of a write that follows another by one and a half timeouts.
fn second_write_behind_a_dead_unit(idle_close: std::time::Duration) -> Fate {
    let (_device, mut rig) = behind_a_dead_unit(idle_close);
    rig.write(1);
    rig.run_for(super::TIMEOUT * 3 / 2);
    rig.write(1)
}

#[test]
fn so_it_is_if_the_unit_is_dead() {
    assert_eq!(second_write_behind_a_dead_unit(std::time::Duration::ZERO), Fate::Delivered);
}

#[test]
// Open bug 1500.
#[should_panic(expected = "its echo has confirmed it")]
fn so_it_is_if_the_idle_connection_has_been_closed() {
    let fate = second_write_behind_a_dead_unit(super::TIMEOUT * 4 / 5);
    assert_ne!(fate, Fate::Answered, "its echo has confirmed it");
}

/// The gateway has no echo, and is deaf while it awaits a read.
#[test]
// Open bug 1500.
#[should_panic(expected = "the last check has cost a write")]
fn the_last_check_for_an_echo_costs_a_sound_gateway_no_write() {
    let device = Device::speaking(RtuOverTcp, async move |peer, request| {
        if request.pdu[0] != 3 {
            return peer.answer(&request);
        }
        sleep(super::TIMEOUT * 7 / 10).await;
        peer.stream.read();
    });
    let mut rig =
        Rig::new(device.address, |it| (it.protocol, it.answers_reads) = (RtuOverTcp, false));
    rig.run_for(6 * super::TIMEOUT);
    for tenths in [9, 13, 13, 13, 13] {
        let start = now();
        assert_eq!(rig.write(1), Fate::Answered, "the last check has cost a write");
        rig.run_for((start + super::TIMEOUT * tenths / 10).since(now()));
    }
}

#[test]
// Open bug 1500.
#[should_panic(expected = "that is too late for run_once")]
fn the_check_does_not_delay_a_slow_unit_s_first_confirmation_past_300_ms() {
    let device = Device::speaking(RtuOverTcp, async |peer, request| {
        if request.pdu[0] == 6 {
            sleep(210 * MS).await;
            peer.answer(&request);
        }
    });
    let mut rig =
        Rig::new(device.address, |it| (it.protocol, it.answers_reads) = (RtuOverTcp, false))
            .in_step();
    let start = now();
    assert_eq!(rig.write(1), Fate::Answered);
    assert!(now() < start + 300 * MS, "that is too late for run_once");
}
