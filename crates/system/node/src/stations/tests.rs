use std::io::{Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use qgate_cell::{
    CellConfig, ControllerConfig, ControllerId, Engine, Identity, NoDisk, Restored, Timing,
};
use qgate_session::{Arrived, Taken};

use super::admission::ACCEPTS_MAX;
use super::*;

const DEADLINE: Duration = Duration::from_millis(50);

/// Only an engine can number a controller.
fn some_controller() -> ControllerId {
    let identity = Identity { name: "a".to_owned(), incarnation: 1, boot: 1 };
    let mut engine = Engine::new(clock::now(), identity, Timing::new(DEADLINE), NoDisk);
    let controllers = vec![ControllerConfig {
        name: "oven".into(),
        id: qgate_cell::DeviceId::new("oven", 0),
        device: "oven".to_owned(),
        deadline: DEADLINE,
        transit_max: DEADLINE,
        timeout: DEADLINE,
        max_in_flight: 1,
        polls_without_leader: true,
        broadcast_unit_0: false,
    }];
    let members = ["a", "b", "c"].map(str::to_owned);
    let config = CellConfig { name: "cell".to_owned(), members, controllers };
    let cell = engine.add_cell(clock::now(), config, Restored::default());
    engine.controller(cell, "oven").unwrap()
}

fn listening_node() -> (mio::Poll, Stations, SocketAddr) {
    let (poll, opened_at) = (mio::Poll::new().unwrap(), clock::now());
    let socket = listen("127.0.0.1:0".parse().unwrap(), false).unwrap();
    let address = socket.local_addr().unwrap();
    let registry = poll.registry().try_clone().unwrap();
    let mut node = Stations::new(registry, DEADLINE, Room::new(1, 100));
    let plan = PortPlan {
        is_released: false,
        listener: Arc::new(Listener { socket, is_floating: false, opened_at }),
        cell: "cell".to_owned(),
        controller: some_controller(),
        settings: qgate_config::Controller::default(),
        plant: Arc::default(),
    };
    node.set_ports(vec![plan]).unwrap();
    node.accept(0, opened_at);
    (poll, node, address)
}

/// The backlog takes several turns to accept, and `epoll` reports the port again in each.
#[test]
fn writes_that_wait_to_be_accepted_are_dated_no_later_than_they_came() {
    let (_poll, mut node, address) = listening_node();
    let quiet_at = clock::now();
    let stations = [(); 3 * ACCEPTS_MAX].map(|()| {
        let mut station = std::net::TcpStream::connect(address).unwrap();
        station.write_all(&[0, 1, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1].repeat(2)).unwrap();
        station
    });
    let sent_by = clock::instant();
    node.handle_port_event(0, quiet_at);
    while node.connections.len() < stations.len() {
        node.handle_port_event(0, clock::now());
        node.accept(0, clock::now());
    }
    for (_, connection) in &mut node.connections {
        assert!(connection.queued_to_read, "the first read waits for no event");
        connection.handle_readable(clock::now(), false);
        while connection.session.outstanding() < 2 {
            let is_early = |Arrived { at, .. }: Arrived<'_>| {
                assert!(at.instant <= sent_by);
                Taken::Write
            };
            connection
                .session
                .read(clock::now(), &mut connection.socket, &mut node.scratch, is_early)
                .unwrap();
        }
    }
}

#[test]
fn answers_to_polls_gather_only_while_more_are_due_and_no_write_is_among_them() {
    let (_poll, mut node, address) = listening_node();
    let mut station = std::net::TcpStream::connect(address).unwrap();
    (0..5).for_each(|id| station.write_all(&[0, id, 0, 0, 0, 6, 1, 3, 0, 0, 0, 1]).unwrap());
    node.handle_port_event(0, clock::now());
    node.accept(0, clock::now());
    let connection = &mut node.connections[0];
    while connection.session.outstanding() < 5 {
        connection.handle_readable(clock::now(), false);
        connection
            .session
            .read(clock::now(), &mut connection.socket, &mut node.scratch, |_| Taken::Poll)
            .unwrap();
    }
    node.busy = 1;
    let (id, timing) = (connection.id, Timing { poll_gap: DEADLINE, ..Timing::new(DEADLINE) });
    let ticket = |transaction: u16| Ticket {
        connection: id,
        number: transaction.into(),
        transaction,
        unit: 1,
        function: 3,
    };
    let reading = node.intake.next(Instant(0));
    let admission = &mut node.connections[0].admission;
    assert!(admission.admit_write(Instant(0), reading.unwrap(), &timing, ticket(2), Instant(0)));

    // Each step answers a request at some time, and may leave that answer waiting.
    let (start, end) = (Instant(1), Instant(0) + DEADLINE);
    for (transaction, now, waits) in [
        (0, start, 1),
        (1, end, 0),
        (3, end + DEADLINE / 2, 1),
        (2, end + DEADLINE / 2, 0),
        (4, end + DEADLINE / 2, 0),
    ] {
        node.handle_time(now, timing);
        node.reply(ticket(transaction), &Reply::Answer([3, 2, 0, 0][..].into()), None);
        node.write();
        assert_eq!(node.unsent_bytes, waits * 11, "after answer {transaction}");
        assert!(waits == 0 || node.wake_at() <= now + DEADLINE);
    }
    station.read_exact(&mut [0; 5 * 11]).unwrap();
}

#[test]
fn writes_that_lie_unread_in_a_connection_that_is_closed_are_counted() {
    let (_poll, mut node, address) = listening_node();
    let mut station = std::net::TcpStream::connect(address).unwrap();
    node.handle_port_event(0, clock::now());
    node.accept(0, clock::now());
    station.write_all(&[0, 1, 0, 0, 0, 6, 1, 3, 0, 0, 0, 1]).unwrap();
    station.write_all(&[0, 2, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1].repeat(500)).unwrap();
    while qgate_device_io::unacknowledged_bytes(&station) > 0 {
        std::thread::yield_now();
    }
    socket2::SockRef::from(&station).set_linger(Some(Duration::ZERO)).unwrap();
    drop(station);
    node.close(0);
    assert_eq!(node.unread_writes, [(some_controller(), 500)]);
}

/// The kernel merges the three segments, and keeps only the last one's timestamp.
#[test]
fn the_recorded_span_of_each_request_in_a_backlog_holds_its_arrival() {
    arrival::STAMPS.with_borrow_mut(arrival::Stamps::watch);
    let ((_poll, mut node, address), quiet_at) = (listening_node(), clock::now());
    let mut station = std::net::TcpStream::connect(address).unwrap();
    let sent = [1, 2, 3].map(|id| {
        std::thread::sleep(Duration::from_millis(150));
        let before = clock::now().wall;
        station.write_all(&[0, id, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1]).unwrap();
        (before, clock::now().wall)
    });
    node.handle_port_event(0, quiet_at);
    node.accept(0, clock::now());

    let (mut sent, Connection { session, socket, .. }) =
        (sent.into_iter(), &mut node.connections[0]);
    let check = |Arrived { at, early_ms, .. }: Arrived<'_>| {
        let (before, after) = sent.next().unwrap();
        assert!(before <= at.wall && at.wall.since(after).as_millis() <= early_ms.into());
        Taken::Write
    };
    session.read(clock::now(), socket, &mut node.scratch, check).unwrap();
    assert_eq!(session.outstanding(), 3);
}
