//! Taking a device over from another node, and from an earlier connection.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::sleep;

use qgate_cell::WriteSource;
use qgate_cell::{Dispatch, Supersedes};
use qgate_config::{Controller, MatchReplies};
use qgate_device::LineState;
use qgate_netlab::Host;

use crate::device::{Device, PROBE};
use crate::rig::{AMPLE, Fate, MS, Rig};

fn with_one_connection(device: &Device) -> Rig {
    Rig::new(device.address, |it| (it.max_connections, it.timeout) = (Some(1), AMPLE))
}

#[test]
fn no_write_is_risked_on_a_connection_that_the_device_turns_away() {
    let device = Device::refusing_a_second_client("127.0.0.1:0");
    let (mut old, mut new) = (with_one_connection(&device), with_one_connection(&device));
    assert_eq!(old.write(1), Fate::Answered);
    let write = new.queue_write(2, AMPLE);
    new.run_until(|rig| rig.queue.reached == Some(false));
    new.assert_advice("max_connections");

    old.queue.wanted = false;
    old.drive();
    assert_eq!(old.report().state, LineState::Idle);
    assert_eq!(new.fate(&write), Fate::Answered);
    assert_eq!(new.queue.reached, Some(true));
}

#[test]
fn no_write_is_risked_while_the_device_still_holds_a_connection_that_we_reset() {
    const SILENT_UNIT: u8 = 9;
    let slot = Mutex::new(());
    let device = Device::on_connection("127.0.0.1:0", move |mut peer| {
        let Ok(_taken) = slot.try_lock() else {
            peer.request();
            return peer.reset();
        };
        while let Some(request) = peer.request() {
            if request.unit != SILENT_UNIT {
                peer.answer(&request);
            }
        }
        sleep(50 * MS);
    });
    let mut settings = Controller::default();
    let mut rig = Rig::new(device.address, |it| {
        (it.max_connections, it.match_replies) = (Some(1), MatchReplies::Order);
        settings = it.clone();
    });
    assert_eq!([rig.read(1), rig.read(SILENT_UNIT)], [Fate::Answered, Fate::Silence]);
    assert_eq!(rig.write(1), Fate::Answered);

    rig.line.reconfigure(Controller { timeout: AMPLE, ..settings });
    assert_eq!(rig.write(1), Fate::Answered);
}

#[test]
fn no_write_waits_in_a_connection_that_the_device_has_yet_to_read() {
    let turn = Mutex::new(());
    let device = Device::on_connection("127.0.0.1:0", move |peer| {
        let _turn = turn.lock().unwrap();
        peer.behave();
    });
    let (mut old, mut new) = (with_one_connection(&device), with_one_connection(&device));
    assert_eq!(old.write(1), Fate::Answered);
    let stale = new.queue_write(2, 45 * MS);
    new.run_for(100 * MS);
    drop(old);
    assert!(matches!(new.fate(&stale), Fate::NotSent(_)));
    assert_eq!(new.write(2), Fate::Answered);
}

#[test]
fn an_evicted_line_that_is_no_longer_wanted_stays_away() {
    let current: Mutex<Option<TcpStream>> = Mutex::default();
    let device = Device::on_connection("127.0.0.1:0", move |peer| {
        let evicted = current.lock().unwrap().replace(peer.stream.try_clone().unwrap());
        _ = evicted.map(|stream| stream.shutdown(Shutdown::Both));
        peer.behave();
    });
    let (mut old, mut new) = (with_one_connection(&device), with_one_connection(&device));
    assert_eq!((old.write(1), new.write(2)), (Fate::Answered, Fate::Answered));
    old.queue.wanted = false;
    old.run_for(50 * MS);
    assert_eq!(new.write(2), Fate::Answered);
    assert_eq!((old.report().connects, new.report().connects), (1, 1));
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_node_whose_reset_was_lost_frees_the_slot_for_the_new_leader() {
    let (node, controller) = Host::pair();
    let device = controller.run(|| Device::refusing_a_second_client("10.0.0.2:502"));
    node.run(|| {
        let mut old = Rig::new(device.address, |_| {});
        assert_eq!(old.write(1), Fate::Answered);
        controller.lose("iif wire");
        let poll = old.queue_poll(1, 1);
        old.drive();
        old.queue.wanted = false;
        assert_eq!(old.fate(&poll), Fate::Silence);
        controller.heal();
        old.run_until(|rig| rig.line.wake_at() == qgate_cell::Instant::NEVER);

        let write = with_one_connection(&device).write(2);
        assert_eq!(write, Fate::Answered);
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_node_that_is_turned_away_by_its_own_old_connection_frees_the_slot() {
    let (node, controller) = Host::pair();
    let device = controller.run(|| Device::refusing_a_second_client("10.0.0.2:502"));
    node.run(|| {
        let mut rig = with_one_connection(&device);
        assert_eq!(rig.write(1), Fate::Answered);
        controller.lose("iif wire");
        rig.queue.wanted = false;
        rig.drive();
        controller.heal();
        rig.queue.wanted = true;
        assert_eq!(rig.write(1), Fate::Answered);
    });
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_leader_whose_reset_was_lost_frees_the_slot_for_itself() {
    let (node, controller) = Host::pair();
    let device = controller.run(|| Device::refusing_a_second_client("10.0.0.2:502"));
    node.run(|| {
        let mut rig = Rig::new(device.address, |it| it.max_connections = Some(1));
        assert_eq!(rig.write(1), Fate::Answered);
        controller.lose("iif wire");
        assert_eq!(rig.read(1), Fate::Silence);
        rig.run_for(100 * MS);
        controller.heal();
        assert_eq!(rig.write(1), Fate::Answered);
    });
}

#[test]
fn a_closed_port_is_reported_and_tried_until_it_opens() {
    let address = TcpListener::bind("127.77.0.1:0").unwrap().local_addr().unwrap();
    let mut rig = Rig::new(address, |_| {});
    rig.run_until(|rig| rig.queue.reached == Some(false));
    assert_eq!(rig.report().state, LineState::Down);
    rig.assert_advice("refused");
    Device::on_connection(&address.to_string(), |peer| peer.behave());
    assert_eq!(rig.write(1), Fate::Answered);
    assert_eq!((rig.queue.reached, rig.report().diagnosis), (Some(true), None));
}

/// A stalled device reads its connections in whatever order it likes when it wakes.
#[test]
fn after_an_unanswered_write_a_new_connection_carries_none_until_a_read_is_answered() {
    let device = Device::on_request(|peer, request| match (peer.number, request.pdu == PROBE) {
        (0, _) => _ = peer.stream.shutdown(Shutdown::Write),
        (_, is_probe) => {
            sleep(if is_probe { 100 * MS } else { MS });
            assert_eq!(peer.unread, [], "the write came with the probe");
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |it| it.max_in_flight = 8);
    assert_eq!((rig.write(5), rig.write(5)), (Fate::Delivered, Fate::Answered));
    let probe = &device.log()[1];
    assert_eq!((probe.connection, probe.unit, &probe.pdu[..]), (1, 5, &PROBE[..]));
}

#[test]
fn the_queue_can_ask_for_a_probe_and_an_exception_is_answer_enough() {
    let device = Device::on_request(|peer, request| match request.pdu == PROBE {
        true => peer.answer_with(&request, &[0x83, 2]),
        false => peer.answer(&request),
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.waiting.push_back(Dispatch::Probe { unit: 9 });
    assert_eq!(rig.write(1), Fate::Answered);
    assert_eq!(device.log().iter().map(|it| it.unit).collect::<Vec<_>>(), [9, 1]);
    assert_eq!(rig.report().timeouts, 0);
}

/// A successor can't tell a stalled device from one that ignores the probe.
#[test]
fn no_length_of_silence_lets_a_write_past_an_unanswered_one() {
    let is_stalled = Arc::new(AtomicBool::new(true));
    let stalled = is_stalled.clone();
    let device = Device::on_request(move |peer, request| {
        if !stalled.load(SeqCst) {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |it| it.timeout = 100 * MS);
    rig.queue.waiting.push_back(Dispatch::Probe { unit: 1 });
    let write = rig.queue_write(1, AMPLE);
    rig.run_until(|rig| rig.report().timeouts == 7);
    assert!(device.receipts(&write).is_empty());
    is_stalled.store(false, SeqCst);
    assert_ne!(rig.fate(&write), Fate::Unknown);
    assert_eq!(device.receipts(&write).len(), 1);
}

#[test]
fn a_device_that_ignores_the_probe_or_hangs_up_on_it_gets_writes_after_a_poll_or_with_the_advice() {
    for (hangs_up, is_polled) in [(false, false), (false, true), (true, false), (true, true)] {
        let device = Device::on_request(move |peer, request| match request.pdu == PROBE {
            true if hangs_up => _ = peer.stream.shutdown(Shutdown::Both),
            true => {}
            false => peer.answer(&request),
        });
        let mut rig = Rig::new(device.address, |_| {});
        rig.queue.waiting.push_back(Dispatch::Probe { unit: 1 });
        let write = rig.queue_write(1, AMPLE);
        rig.run_until(|rig| rig.report().diagnosis.is_some());
        assert!(device.receipts(&write).is_empty());
        match is_polled {
            true => assert_eq!(rig.read(1), Fate::Answered),
            false => rig.follow_advice("answers_reads"),
        }
        assert_eq!(rig.fate(&write), Fate::Answered);
    }
}

#[test]
fn a_probe_of_a_dead_unit_moves_on_to_one_that_stations_use() {
    let device = Device::on_request(|peer, request| {
        if request.unit == 7 {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |_| {});
    rig.queue.waiting.push_back(Dispatch::Probe { unit: 2 });
    assert_eq!(rig.write(7), Fate::Answered);
    assert_eq!(device.log().iter().map(|it| it.unit).collect::<Vec<_>>(), [2, 7, 7]);
}

#[test]
fn writes_come_from_the_shared_port_and_each_handshake_from_there_is_reported() {
    let device = Device::on_request(|peer, request| {
        let [high, low] = peer.stream.peer_addr().unwrap().port().to_be_bytes();
        peer.answer_with(&request, &[65, high, low]);
    });
    let shared = TcpListener::bind("127.77.0.2:0").unwrap().local_addr().unwrap();
    let from_shared = Fate::AnsweredWith([&[65], &shared.port().to_be_bytes()[..]].concat());
    let mut rig = Rig::new(device.address, |_| {});
    rig.line.set_write_source(WriteSource::Pending);
    let write = rig.queue_write(1, AMPLE);
    assert_ne!(rig.read(1), from_shared);
    assert!(device.receipts(&write).is_empty() && rig.queue.handshakes.is_empty());

    rig.line.set_write_source(WriteSource::Shared(shared));
    assert_eq!(rig.fate(&write), from_shared);
    rig.queue.waiting.push_back(Dispatch::Reconnect);
    assert_eq!(rig.write(1), from_shared);
    assert_eq!(rig.queue.handshakes, [Supersedes::AllConnections; 2]);

    rig.line.set_write_source(WriteSource::Own);
    assert_ne!(rig.write(1), from_shared);
    rig.queue.waiting.push_back(Dispatch::Reconnect);
    assert_ne!(rig.write(1), from_shared);
    assert_eq!((rig.queue.handshakes.len(), rig.report().connects), (2, 4));
}

#[test]
fn a_write_under_a_connection_that_the_device_resets_is_in_doubt() {
    let device = Device::on_connection("127.0.0.1:0", |peer| {
        peer.stream.peek(&mut [0]).unwrap();
        peer.reset();
    });
    assert_eq!(Rig::new(device.address, |_| {}).write(1), Fate::Unknown);
}

#[test]
fn a_line_finishes_its_work_before_it_leaves_or_moves() {
    let slow = Device::on_request(|peer, request| {
        sleep(50 * MS);
        peer.answer(&request);
    });
    let other = Device::on_request(|peer, request| peer.answer(&request));
    let mut rig = Rig::new(slow.address, |_| {});
    let (first, second) = (rig.queue_write(1, AMPLE), rig.queue_write(1, AMPLE));
    rig.run_until(|rig| rig.queue.waiting.len() == 1);
    rig.line.reconfigure(Controller { address: other.address.into(), ..Controller::default() });
    assert_eq!((rig.fate(&first), rig.fate(&second)), (Fate::Answered, Fate::Answered));
    assert_eq!((slow.log().len(), other.log().len()), (1, 1));
}
