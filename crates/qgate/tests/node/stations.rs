//! What stations send, however oddly, and what they get back.

use std::io::{ErrorKind, Write};
use std::net::Shutdown;
use std::thread::{self, sleep};
use std::time::Duration;

use qgate_config::OnDrop;
use qgate_modbus::{Span, Table};

use crate::rig::{DEADLINE, Rig, Station, eventually, frame, read, write};

#[test]
fn frames_pass_through_every_node_however_they_are_split() {
    let rig = Rig::start();
    let mut sent = Vec::new();
    for node in 0..3 {
        let mut station = rig.station(node, 0);
        for piece_len in [1, 5, 7, 11, 13, 36] {
            let values = [0, 1, 2].map(|n| sent.len() as u16 + n);
            for piece in values.map(|value| frame(value, &write(value))).concat().chunks(piece_len)
            {
                station.socket.write_all(piece).unwrap();
                sleep(Duration::from_millis(1));
            }
            assert_eq!(values.map(|_| station.receive()), values.map(|v| (v, write(v))));
            sent.extend(values);
        }
    }
    assert_eq!(rig.devices[0].values(), sent);
}

#[test]
fn a_long_pipeline_takes_effect_in_order_even_after_a_half_close() {
    // Polls give way to writes that are short of time, and to a change of leader. A write passes
    // polls of other registers much sooner, so these read the one that is written.
    let mut rig = Rig::start_with(|plant| {
        plant.deadline = Duration::from_secs(10);
        plant.cells[0].controllers[0].timeout = plant.deadline;
    });
    let (_, follower) = rig.keep_two_nodes();
    let mut station = rig.station(follower, 0);
    let requests = Vec::from_iter((0..600).map(|n| if n % 4 == 0 { read(0) } else { write(n) }));
    let frames = (0..).zip(&requests).flat_map(|(id, pdu)| frame(id, pdu));
    station.socket.write_all(&Vec::from_iter(frames)).unwrap();
    station.socket.shutdown(Shutdown::Write).unwrap();

    (0..600).for_each(|id| assert_eq!(station.receive().0, id));
    station.assert_closed();
    assert_eq!(rig.devices[0].received(), requests);
}

#[test]
fn a_lone_station_gets_an_answer_to_each_of_thousands_of_pipelined_polls() {
    // A poll waits its turn only for a timeout, which a busy test machine would use up.
    let rig = Rig::start_with(|plant| plant.cells[0].controllers[0].timeout = 5 * DEADLINE);
    let mut station = rig.station(rig.follower(), 0);
    let frames = Vec::from_iter((0..5_000).flat_map(|id| frame(id, &read(id as u8 % 100))));
    let mut socket = station.socket.try_clone().unwrap();
    let sender = std::thread::spawn(move || socket.write_all(&frames).unwrap());
    let answered =
        std::collections::HashSet::<u16>::from_iter((0..5_000).map(|_| station.receive().0));
    assert_eq!(answered.len(), 5_000);
    sender.join().unwrap();
}

#[test]
fn an_rtu_request_never_becomes_a_command() {
    let rig = Rig::start();
    let mut station = rig.station(0, 0);
    // As Modbus TCP, this read would be function 56 to unit 196.
    station.socket.write_all(&[0x02, 0x03, 0, 0, 0, 2, 0xc4, 0x38]).unwrap();
    station.assert_closed();
    rig.station(0, 0).set(1);
    assert_eq!(rig.devices[0].received(), [write(1)]);
}

#[test]
fn malformed_frames_are_counted_and_never_forwarded() {
    let rig = Rig::start();
    let mut station = rig.station(0, 0);
    let hidden_write = [read(0), frame(9, &write(666))].concat();
    for pdu in [&hidden_write[..], &[6, 0, 0, 2], &[0x86, 0, 0, 0, 1], &[3, 0, 0, 0, 126]] {
        station.send(pdu);
    }
    station.set(1);

    let (mut wrong_protocol, mut no_length) = (frame(1, &write(666)), frame(1, &write(666)));
    (wrong_protocol[3], no_length[5]) = (1, 0);
    for bytes in
        [&wrong_protocol[..], &no_length, b"GET / HTTP/1.1\r\n\r\n", &frame(1, &write(6))[..9]]
    {
        let mut vandal = rig.station(0, 0);
        vandal.socket.write_all(bytes).unwrap();
        vandal.assert_closed();
    }
    station.set(2);
    assert_eq!(rig.devices[0].received(), [write(1), write(2)]);
    rig.await_snapshot(0, |node| node.cells[0].controllers[0].malformed == 8);
}

#[test]
fn after_a_pause_old_writes_are_dropped_and_new_ones_forwarded() {
    let rig = Rig::start();
    let node = rig.follower();
    let [mut stale, mut leaver, mut fresh] = [(); 3].map(|()| rig.station(node, 0));
    [&mut stale, &mut leaver, &mut fresh].into_iter().for_each(|station| station.set(1));

    rig.cluster.nodes[node].pause();
    sleep(DEADLINE / 10);
    let mut stale_newcomer = rig.station(node, 0);
    for station in [&mut stale, &mut leaver, &mut stale_newcomer] {
        station.send(&write(666));
    }
    sleep(DEADLINE * 12 / 10);
    // The FIN and the newer write each give the kernel's merged segment a fresh timestamp.
    drop(leaver);
    let mut fresh_newcomer = rig.station(node, 0);
    let sent = [&mut stale, &mut fresh, &mut fresh_newcomer].map(|station| station.send(&write(2)));
    rig.cluster.nodes[node].resume();

    assert_eq!([stale, fresh, fresh_newcomer].map(|mut station| station.receive().0), sent);
    stale_newcomer.set(3);
    assert_eq!(rig.devices[0].values(), [1, 1, 1, 2, 2, 2, 3]);
}

#[test]
fn without_a_quorum_polls_go_on_and_connections_outlast_the_refusals() {
    let mut rig = Rig::start_with(|plant| {
        plant.cells[0].controllers[1].on_drop = OnDrop::Exception;
        plant.cells[0].controllers[1].logged_reads = vec![Span::new(Table::HoldingRegisters, 7, 1)];
    });
    // A leader would log the writes, and could vouch for their drop only once that is committed.
    let (leader, survivor) = rig.keep_two_nodes();
    let (mut silent, mut told) = (rig.station(survivor, 0), rig.station(survivor, 1));
    assert_eq!(told.ask(&read(7)), [3, 2, 0, 0]);
    told.count_ids();
    rig.cluster.nodes[leader].kill();
    rig.await_snapshot(survivor, |node| !node.cells[0].status.writable);

    silent.send(&write(666));
    let mut may_resend = rig.station(survivor, 1);
    may_resend.send(&write(666));
    // The next reply shows that neither the write nor the logged read got one.
    told.send(&write(666));
    told.send(&read(7));
    rig.await_snapshot(survivor, |node| {
        node.cells[0].status.counters.dropped.iter().sum::<u64>() >= 4
    });
    assert_eq!(told.ask(&[3, 0, 0, 0, 0]), [0x83, 0x03], "a malformed request is refused");
    assert_eq!(told.ask(&read(8)), [3, 2, 0, 0]);
    assert_eq!(silent.ask(&read(8)), [3, 2, 0, 0]);
    assert_eq!(may_resend.ask(&read(8)), [3, 2, 0, 0]);

    rig.cluster.nodes[leader].start().unwrap();
    rig.await_snapshot(survivor, |node| node.cells[0].status.writable);
    silent.set(1);
    told.set(1);
    assert!(rig.devices.iter().all(|device| device.values() == [1]));
}

#[test]
fn a_station_that_floods_and_never_reads_does_not_starve_another() {
    let rig = Rig::start();
    let node = rig.leader();
    let flooded = rig.address(node, rig.plant.cells[0].controllers[1].port);
    let flood =
        [frame(1, &[3, 0, 0, 0, 125]), frame(2, &write(7)), frame(3, &[0])].concat().repeat(999);
    let (mut modest, flooded_device) = (rig.station(node, 0), &rig.devices[1]);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            eventually(|| flooded_device.values().first().map(drop).ok_or("no flood yet".into()));
            (0..200).for_each(|value| modest.set(value));
        });
        // A node resets a connection that has been stuck for some seconds, and the flood goes on.
        while !writer.is_finished() {
            let mut flooder = Station::connect(flooded).socket;
            flooder.set_write_timeout(Some(DEADLINE / 10)).unwrap();
            let mut sent = 0;
            while !writer.is_finished() {
                match flooder.write(&flood[sent % flood.len()..]) {
                    Ok(length) => sent += length,
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    Err(_) => break,
                }
            }
        }
    });
    assert_eq!(rig.devices[0].values(), Vec::from_iter(0..200));
}

#[test]
fn one_connection_too_many_displaces_the_idlest() {
    const PORT_CONNECTIONS_MAX: usize = 1024;
    let rig = Rig::start();
    let (mut busy, idlest) = (rig.station(0, 0), rig.station(0, 0));
    rig.await_snapshot(0, |node| node.cells[0].controllers[0].stations == 2);
    busy.set(1);
    let mut others = Vec::from_iter((1..PORT_CONNECTIONS_MAX).map(|_| rig.station(0, 0)));

    idlest.assert_closed();
    busy.set(2);
    others.last_mut().unwrap().set(3);
}
