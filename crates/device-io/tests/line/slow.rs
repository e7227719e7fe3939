//! Controllers that take a whole scan for each request on a connection.

use std::collections::{HashSet, VecDeque};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier, Mutex};
use std::thread::sleep;

use crate::device::{Device, Peer};
use crate::rig::{AMPLE, Fate, MS, Rig, now};

fn serve_slowly(mut peer: Peer) {
    while let Some(request) = peer.request() {
        sleep(60 * MS);
        peer.answer(&request);
    }
}

#[test]
fn polls_get_connections_of_their_own_and_a_write_waits_for_none_of_them() {
    const BLOCKED: u8 = 2;
    // Three polls and a write are answered only once the device has all four at once.
    let all_four = Barrier::new(4);
    let device = Device::on_request(move |peer, request| {
        match request.unit {
            BLOCKED => _ = all_four.wait(),
            _ => sleep(20 * MS),
        }
        peer.answer(&request);
    });
    let mut rig =
        Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(4), AMPLE));
    assert!((0..3).all(|_| rig.read(1) == Fate::Answered));
    let polls = [(); 3].map(|()| rig.queue_poll(BLOCKED, 1));
    assert_eq!(rig.write(BLOCKED), Fate::Answered);
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));

    let polls = [(); 12].map(|()| rig.queue_poll(1, 1));
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
    let connections = |order| device.receipts(order)[0].connection;
    assert_eq!(polls.iter().map(connections).collect::<HashSet<_>>(), [1, 2, 3].into());
    assert_eq!(rig.report().connects, 4);
}

#[test]
fn without_max_connections_there_is_one_connection_and_advice() {
    let device = Device::on_connection("127.0.0.1:0", serve_slowly);
    let mut rig = Rig::new(device.address, |it| it.timeout = AMPLE);
    let polls = [(); 4].map(|()| rig.queue_poll(1, 1));
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
    assert_eq!(rig.report().connects, 1);
    rig.assert_advice("deadline_ms = ");

    rig.follow_advice("max_connections");
    assert!((0..4).all(|_| rig.read(1) == Fate::Answered));
    assert_eq!((rig.report().connects, rig.report().diagnosis), (3, None));
}

#[test]
fn a_device_that_serves_fewer_connections_than_it_was_said_to_is_diagnosed() {
    let open = Arc::new(AtomicUsize::new(0));
    let device = Device::on_connection("127.0.0.1:0", move |peer| {
        if open.fetch_add(1, SeqCst) < 2 {
            serve_slowly(peer)
        } else {
            peer.reset()
        }
        open.fetch_sub(1, SeqCst);
    });
    let mut rig =
        Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(8), AMPLE));
    while rig.report().diagnosis.is_none_or(|it| !it.contains("no more than")) {
        let polls = [(); 4].map(|()| rig.queue_poll(1, 1));
        assert_eq!(rig.write(1), Fate::Answered);
        assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
    }
    rig.assert_advice("max_connections = 2");
}

#[test]
fn a_device_that_evicts_for_a_further_connection_is_diagnosed_and_left_in_peace() {
    let served = Mutex::new(VecDeque::<TcpStream>::new());
    let device = Device::on_connection("127.0.0.1:0", move |peer| {
        let mut streams = served.lock().unwrap();
        streams.retain(|stream| stream.peer_addr().is_ok());
        if streams.len() == 2 {
            _ = streams.pop_front().unwrap().shutdown(Shutdown::Both);
        }
        streams.push_back(peer.stream.try_clone().unwrap());
        drop(streams);
        serve_slowly(peer);
    });
    let mut rig =
        Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(8), AMPLE));
    let end = now().instant + AMPLE;
    while rig.report().diagnosis.is_none_or(|it| !it.contains("no more than")) {
        let polls = [(); 4].map(|()| rig.queue_poll(1, 1));
        polls.iter().for_each(|poll| _ = rig.fate(poll));
        assert!(now().instant < end && rig.report().connects < 30, "{:?}", rig.report());
    }
    rig.follow_advice("max_connections");
    let polls = [(); 12].map(|()| rig.queue_poll(1, 1));
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
}

#[test]
fn a_gateway_whose_connections_take_turns_gets_only_one() {
    let line_free_at = Mutex::new(now().instant);
    let device = Device::on_request(move |peer, request| {
        let mut free_at = line_free_at.lock().unwrap();
        *free_at = request.at.max(*free_at) + 60 * MS;
        let wait = free_at.since(now().instant);
        drop(free_at);
        sleep(wait);
        peer.answer(&request);
    });
    let mut rig =
        Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(5), AMPLE));
    let polls = [(); 50].map(|()| rig.queue_poll(1, 1));
    assert!(polls.iter().all(|poll| rig.fate(poll) == Fate::Answered));
    assert!(rig.report().connects > 1);
    assert!(polls[45..].iter().all(|poll| device.receipts(poll)[0].connection == 0));
    rig.assert_advice("deadline_ms = ");
}
