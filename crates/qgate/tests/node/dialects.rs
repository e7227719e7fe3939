//! Stations that don't speak plain Modbus TCP, and the advice that `status` gives about them.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Instant;
use std::{iter, thread};

use qgate_config::Protocol;
use qgate_modbus::{Layouts, RequestLength, rtu};

use crate::rig::{DEADLINE, QGATE, Rig, eventually, frame, read, write};

#[test]
fn enron_requests_pass_once_the_advice_is_followed() {
    let (wide_write, archive_read) = ([6, 0x1b, 0x59, 0x43, 0xc8, 0, 0], [3, 0x02, 0xbd, 0, 126]);
    let mut rig = Rig::start();
    let mut station = rig.station(rig.follower(), 0);
    station.send(&wide_write);
    station.send(&archive_read);
    await_advice(&rig, "enron = true", true);
    assert!(rig.devices[0].values().is_empty());

    rig.plant.cells[0].controllers[0].enron = true;
    rig.save();
    rig.signal_reload();
    await_advice(&rig, "enron = true", false);
    assert_eq!(station.ask(&wide_write), wide_write);
    assert_eq!(station.ask(&archive_read).len(), 2 + 252);
}

#[test]
fn a_long_vendor_frame_is_logged_and_passes_whole() {
    let rig = Rig::start();
    let request: Vec<u8> = [90].into_iter().chain((0..=255).cycle().take(999)).collect();
    for node in [rig.leader(), rig.follower()] {
        assert_eq!(rig.station(node, 0).ask(&request), request);
    }
    eventually(|| {
        let mut log = Command::new(QGATE);
        log.arg("log").arg("--plant").arg(rig.plant_file()).args(["--format", "jsonl"]);
        let log = String::from_utf8(log.output().unwrap().stdout).unwrap();
        let whole = log
            .lines()
            .filter(|it| it.contains(&hex::encode(&request)) && it.contains("forwarded"));
        if whole.count() == 2 { Ok(()) } else { Err(log) }
    });
}

#[test]
fn an_rtu_station_is_served_once_the_advice_is_followed() {
    let mut rig = Rig::start();
    let mut station = rig.station(rig.follower(), 0);
    station.socket.write_all(&rtu_frame(&read(0))).unwrap();
    station.assert_closed();
    await_advice(&rig, "protocol = \"rtu-over-tcp\"", true);

    let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    let controller = &mut rig.plant.cells[0].controllers[0];
    (controller.protocol, controller.address) =
        (Protocol::RtuOverTcp, gateway.local_addr().unwrap().into());
    thread::spawn(move || {
        gateway.incoming().flatten().for_each(|it| _ = thread::spawn(|| serve_rtu(it)))
    });
    rig.save();
    rig.signal_reload();
    for node in 0..3 {
        rig.await_snapshot(node, |it| it.cells[0].controllers[0].diagnosis.is_none());
    }
    await_advice(&rig, "rtu-over-tcp", false);

    // Stations of both kinds share the gateway.
    await_service(&rig, rig.follower());
    let (mut serial, mut modern) = (rig.station(rig.follower(), 0), rig.station(rig.follower(), 0));
    for (request, answer) in [(read(0), vec![3, 2, 0, 7]), (write(2), write(2))] {
        serial.socket.write_all(&rtu_frame(&request)).unwrap();
        let mut got = vec![0; rtu::OVERHEAD + answer.len()];
        serial.socket.read_exact(&mut got).unwrap();
        assert_eq!(got, rtu_frame(&answer));
        assert_eq!(modern.ask(&request), answer);
    }
}

#[test]
fn a_flow_computer_behind_a_serial_gateway_gives_its_history_and_takes_wide_writes() {
    let (wide_write, archive_read) = ([6, 0x1b, 0x59, 0x43, 0xc8, 0, 0], [3, 0x02, 0xbd, 0, 5]);
    let record = [&[3, 48][..], &[7; 48]].concat();
    let (mut rig, gateway) = (Rig::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let controller = &mut rig.plant.cells[0].controllers[0];
    (controller.protocol, controller.enron) = (Protocol::RtuOverTcp, true);
    controller.address = gateway.local_addr().unwrap().into();
    let (sent_record, (connected, has_connected)) = (record.clone(), mpsc::channel());
    let serve = move |mut socket: TcpStream| {
        let mut bytes = [0; 10];
        while let Ok(len @ 1..) = socket.read(&mut bytes) {
            let reply = match &bytes[1..len - 2] {
                pdu if pdu == archive_read => &sent_record,
                pdu @ [3, ..] => &sevens(pdu),
                pdu => pdu,
            };
            _ = socket.write_all(&rtu_frame(reply));
        }
    };
    thread::spawn(move || {
        for (socket, serve) in gateway.incoming().flatten().zip(iter::repeat(serve)) {
            _ = (connected.send(()), thread::spawn(move || serve(socket)));
        }
    });
    rig.save();
    rig.signal_reload();
    has_connected.recv().unwrap();
    for node in 0..3 {
        rig.await_snapshot(node, |it| it.plant_digest == rig.plant.fingerprint().to_string());
    }

    await_service(&rig, rig.follower());
    let (mut serial, mut modern) = (rig.station(rig.follower(), 0), rig.station(rig.follower(), 0));
    for (request, answer) in [(&wide_write[..], &wide_write[..]), (&archive_read, &record)] {
        serial.socket.write_all(&rtu_frame(request)).unwrap();
        let mut got = vec![0; rtu::OVERHEAD + answer.len()];
        serial.socket.read_exact(&mut got).unwrap();
        assert_eq!(got, rtu_frame(answer));
        assert_eq!(modern.ask(request), answer);
    }
}

#[test]
fn a_read_back_does_not_wait_for_a_broadcast_s_answer() {
    let mut rig = behind_gateway(|request| (request.unit != 0).then(|| sevens(request.pdu)));
    let (_, follower) = rig.keep_two_nodes();
    await_service(&rig, follower);
    let mut station = rig.station(follower, 0);
    let (mut broadcast, start) = (frame(9, &[6, 0, 0, 0, 7]), Instant::now());
    broadcast[6] = 0;
    station.socket.write_all(&broadcast).unwrap();
    assert_eq!(station.ask(&read(0)), [3, 2, 0, 7]);
    assert!(start.elapsed() < DEADLINE);
}

#[test]
fn a_node_without_a_leader_polls_only_the_controllers_whose_replies_have_ids() {
    let (heard, has_heard) = mpsc::channel();
    let mut rig = behind_gateway(move |request| {
        _ = heard.send(request.pdu.to_vec());
        Some(sevens(request.pdu))
    });
    let alone = rig.follower();
    (0..3).filter(|&node| node != alone).for_each(|node| rig.cluster.nodes[node].kill());
    let (mut serial, mut modern) = (rig.station(alone, 0), rig.station(alone, 1));
    modern.ask(&read(1));
    serial.send(&read(9));
    (0..200).for_each(|_| _ = modern.ask(&read(1)));
    assert!(has_heard.try_iter().all(|pdu| pdu != read(9)));
}

#[test]
fn an_rtu_station_is_answered_only_for_its_newest_request() {
    let (release, is_released) = mpsc::channel();
    let (heard, has_heard) = mpsc::channel();
    let mut rig = behind_gateway(move |request| match request.pdu[2] {
        0 => Some(sevens(request.pdu)),
        address => {
            heard.send(()).unwrap();
            is_released.recv().unwrap();
            Some(vec![3, 2, 0, address])
        }
    });
    let (leader, _) = rig.keep_two_nodes();
    await_service(&rig, leader);
    let mut station = rig.station(leader, 0);
    station.socket.write_all(&rtu_frame(&read(1))).unwrap();
    has_heard.recv_timeout(10 * DEADLINE).unwrap();
    station.socket.write_all(&rtu_frame(&read(2))).unwrap();
    // An answer on another connection shows that the node has read that request.
    rig.station(leader, 1).ask(&read(1));
    (0..2).for_each(|_| release.send(()).unwrap());
    let mut got = [0; 7];
    station.socket.read_exact(&mut got).unwrap();
    assert_eq!(got[..], rtu_frame(&[3, 2, 0, 2]));
}

#[test]
fn an_rtu_station_s_vendor_command_passes_though_nothing_follows_it() {
    let mut rig = behind_gateway(|request| {
        Some(if request.pdu[0] == 3 { sevens(request.pdu) } else { vec![65, 9] })
    });
    let (_, follower) = rig.keep_two_nodes();
    await_service(&rig, follower);
    let mut station = rig.station(follower, 0);
    station.socket.write_all(&rtu_frame(&[65, 1, 2, 3, 4])).unwrap();
    let mut got = [0; 5];
    station.socket.read_exact(&mut got).unwrap();
    assert_eq!(got[..], rtu_frame(&[65, 9]));
}

#[test]
fn a_vendor_command_of_unknown_length_is_refused_and_status_names_the_setting() {
    let (heard, has_heard) = std::sync::mpsc::channel();
    let mut rig = behind_gateway(move |request| {
        _ = heard.send(request.pdu[0]);
        Some(sevens(request.pdu))
    });
    let (_, follower) = rig.keep_two_nodes();
    await_service(&rig, follower);
    let mut station = rig.station(follower, 0);
    station.socket.write_all(&rtu_frame(&[66, 1, 2, 3, 4])).unwrap();
    assert_eq!(station.socket.read(&mut [0]).unwrap(), 0);
    await_advice(&rig, "begins = [66]", true);
    let mut station = rig.station(follower, 0);
    station.socket.write_all(&rtu_frame(&[8, 0, 0, 1, 2, 3, 4])).unwrap();
    await_advice(&rig, "begins = [8, 0, 0]", true);
    assert!(has_heard.try_iter().all(|function| function == 3));
}

/// A plant whose first controller is a serial gateway that takes broadcasts, and answers so.
fn behind_gateway(answer: impl Fn(rtu::Frame<'_>) -> Option<Vec<u8>> + Send + 'static) -> Rig {
    let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = gateway.local_addr().unwrap();
    let answer = Arc::new(Mutex::new(answer));
    let serve = move |mut socket: TcpStream| {
        let mut request = [0; 8];
        while socket.read_exact(&mut request).is_ok() {
            let request =
                rtu::Frame::recognise_request(Layouts::STANDARD, &request).unwrap().unwrap();
            _ = answer.lock().unwrap()(request).map(|pdu| socket.write_all(&rtu_frame(&pdu)));
        }
    };
    thread::spawn(move || {
        for (socket, serve) in gateway.incoming().flatten().zip(iter::repeat(serve)) {
            thread::spawn(move || serve(socket));
        }
    });
    Rig::start_with(|plant| {
        let controller = &mut plant.cells[0].controllers[0];
        (controller.protocol, controller.address) = (Protocol::RtuOverTcp, address.into());
        (controller.broadcast_unit_0, controller.timeout) = (true, DEADLINE);
        controller.request_lengths =
            vec![RequestLength { begins: vec![65], bytes: 5, counted: false }];
    })
}

/// A leader that had a predecessor serves nobody on a line without ids at first.
fn await_service(rig: &Rig, node: usize) {
    eventually(|| {
        let mut station = rig.station(node, 0);
        station.socket.set_read_timeout(Some(DEADLINE / 4)).unwrap();
        station.send(&read(0));
        station.socket.read(&mut [0]).map(drop).map_err(|error| error.to_string())
    });
}

fn serve_rtu(mut socket: TcpStream) -> std::io::Result<()> {
    let mut request = [0; 8];
    loop {
        socket.read_exact(&mut request)?;
        let pdu = rtu::Frame::recognise_request(Layouts::STANDARD, &request).unwrap().unwrap().pdu;
        socket.write_all(&rtu_frame(&if pdu[0] == 3 { sevens(pdu) } else { pdu.to_vec() }))?;
    }
}

/// The answer to a read of registers that all hold 7.
fn sevens(read: &[u8]) -> Vec<u8> {
    [vec![3, 2 * read[4]], [0, 7].repeat(read[4].into())].concat()
}

fn rtu_frame(pdu: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    rtu::Frame { unit: 1, pdu }.encode(&mut bytes);
    bytes
}

fn await_advice(rig: &Rig, setting: &str, is_expected: bool) {
    eventually(|| {
        let output = Command::new(QGATE).arg("status").arg(rig.plant_file()).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        if text.contains(setting) == is_expected { Ok(()) } else { Err(text) }
    });
}
