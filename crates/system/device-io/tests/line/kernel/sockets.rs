//! Names, ports, and the ways in which a connection ends.

use std::io::Write;
use std::net::TcpListener;

use qgate_cell::WriteSource;
use qgate_device::{Demand, LineState, Supersedes};

use super::Rig;
use super::device::{Device, Peer};
use crate::requests::answer_to;
use crate::rig::{AMPLE, Dispatch, Fate, MS};

#[test]
fn a_host_name_is_resolved_and_a_bad_one_is_diagnosed() {
    let device = Device::at("127.0.0.1:0", Peer::behave);
    let mut rig = Rig::new(device.address, |it| it.address.host = "localhost".into());
    assert_eq!(rig.write(1), Fate::Answered);
    // The resolver refuses this name without asking anyone.
    let mut rig = Rig::new(device.address, |it| it.address.host = "a\0b".into());
    rig.run_until(|rig| rig.queue.reached == Some(false));
    rig.assert_advice("doesn't resolve");
}

#[test]
fn a_closed_port_is_reported_and_tried_until_it_opens() {
    let address = TcpListener::bind("127.77.0.1:0").unwrap().local_addr().unwrap();
    let mut rig = Rig::new(address, |_| {});
    rig.run_until(|rig| rig.queue.reached == Some(false));
    assert_eq!(rig.report().state, LineState::Down);
    rig.assert_advice("refused");
    Device::at(&address.to_string(), Peer::behave);
    assert_eq!(rig.write(1), Fate::Answered);
    assert_eq!((rig.queue.reached, rig.report().diagnosis), (Some(true), None));
}

#[test]
fn writes_come_from_the_shared_port_and_each_handshake_from_there_is_reported() {
    let device = Device::at("127.0.0.1:0", |mut peer| {
        while let Some(request) = peer.request() {
            let Ok(source) = peer.stream.peer_addr() else { return };
            let [high, low] = source.port().to_be_bytes();
            peer.answer_with(&request, &[65, high, low]);
        }
    });
    let shared = TcpListener::bind("127.77.0.2:0").unwrap().local_addr().unwrap();
    let from_shared = Fate::AnsweredWith([&[65], &shared.port().to_be_bytes()[..]].concat());
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.source = Some(WriteSource::Pending);
    let write = rig.queue_write(1, AMPLE);
    assert_ne!(rig.read(1), from_shared);
    assert!(device.log.receipts(&write).is_empty() && rig.queue.handshakes.is_empty());

    rig.queue.source = Some(WriteSource::Shared(shared));
    assert_eq!(rig.fate(&write), from_shared);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Reconnect));
    assert_eq!(rig.write(1), from_shared);
    assert_eq!(rig.queue.handshakes, [Supersedes::AllConnections; 2]);

    rig.queue.source = Some(WriteSource::Own);
    assert_ne!(rig.write(1), from_shared);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Reconnect));
    assert_ne!(rig.write(1), from_shared);
    assert_eq!((rig.queue.handshakes.len(), rig.report().connects), (2, 4));
}

#[test]
fn a_write_under_a_connection_that_the_device_resets_is_in_doubt() {
    let device = Device::at("127.0.0.1:0", |peer| {
        peer.stream.peek(&mut [0]).unwrap();
        peer.reset();
    });
    assert_eq!(Rig::new(device.address, |_| {}).write(1), Fate::Unknown);
}

#[test]
fn a_close_that_comes_with_the_answer_is_noticed() {
    let device = Device::at("127.0.0.1:0", |mut peer| {
        // A corked answer leaves in one segment with the end of the stream.
        socket2::SockRef::from(&peer.stream).set_tcp_cork(true).unwrap();
        if let Some(request) = peer.request() {
            peer.answer_with(&request, &answer_to(&request.pdu));
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!((rig.write(1), rig.report().connects), (Fate::Answered, 2));
}

#[test]
fn more_bytes_than_one_read_takes_are_read_to_the_line_s_limit() {
    let device = Device::at("127.0.0.1:0", |mut peer| {
        _ = peer.stream.write_all(&b"220 this is not Modbus\r\n".repeat(100_000));
        peer.behave();
    });
    Rig::new(device.address, |_| {}).run_until(|rig| rig.report().connects >= 2);
}

#[test]
fn a_device_that_ignores_the_probe_shows_by_closing_that_it_reads() {
    let device = Device::at("127.0.0.1:0", |mut peer| {
        while let Some(request) = peer.request() {
            if request.pdu[0] == 6 {
                peer.answer_with(&request, &answer_to(&request.pdu));
            }
        }
    });
    let shared = TcpListener::bind("127.77.0.3:0").unwrap().local_addr().unwrap();
    let mut rig = Rig::new(device.address, |it| it.timeout = 250 * MS);
    rig.queue.source = Some(WriteSource::Shared(shared));
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::ProbeAny));
    assert!(matches!(rig.write(1), Fate::Answered | Fate::Delivered));
}
