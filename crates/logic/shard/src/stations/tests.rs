//! The table of connections, on plain loopback sockets.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use qgate_cell::{
    CellConfig, ControllerConfig, ControllerId, Engine, Identity, NoDisk, Restored, Timing,
};
use qgate_station::{Arrived, Socket, Taken};

use super::admission::ACCEPTS_MAX;
use super::loopback::{self, Loopback};
use super::*;

const DEADLINE: Duration = Duration::from_millis(50);

/// Only an engine can number a controller.
fn some_controller() -> ControllerId {
    let identity = Identity { name: "a".to_owned(), incarnation: 1, boot: 1, secret: [0; 32] };
    let mut engine = Engine::new(loopback::now(), identity, Timing::new(DEADLINE), NoDisk);
    let controllers = vec![ControllerConfig {
        name: "oven".into(),
        id: qgate_cell::DeviceId::new("oven", 0),
        device: "oven".to_owned(),
        deadline: DEADLINE,
        transit_max: DEADLINE,
        timeout: DEADLINE,
        max_in_flight: 1,
        meanings: Default::default(),
        polls_without_leader: true,
        is_serial: false,
        broadcast_unit_0: false,
        repeats: Default::default(),
        watch: Vec::new(),
        commanders: None,
    }];
    let members = ["a", "b", "c"].map(str::to_owned);
    let config = CellConfig { name: "cell".to_owned(), members, controllers };
    let cell = engine.add_cell(loopback::now(), config, Restored::default());
    engine.controller(cell, "oven").unwrap()
}

fn listening_node() -> (Stations<Loopback>, SocketAddr) {
    let opened_at = loopback::now();
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    let mut node = Stations::new(Loopback, DEADLINE, Room::new(1, 100));
    let plan = PortPlan {
        is_released: false,
        listener: Arc::new(Listener { socket, is_floating: false, opened_at }),
        cell: "cell".to_owned(),
        controller: some_controller(),
        settings: qgate_config::Controller::default(),
        plant: Arc::default(),
        rules: Arc::default(),
    };
    node.set_ports(vec![plan]).unwrap();
    node.accept(0, opened_at);
    (node, address)
}

/// The backlog takes several turns to accept, and `epoll` reports the port again in each.
#[test]
fn writes_that_wait_to_be_accepted_are_dated_no_later_than_they_came() {
    let (mut node, address) = listening_node();
    let quiet_at = loopback::now();
    let stations = [(); 3 * ACCEPTS_MAX].map(|()| {
        let mut station = std::net::TcpStream::connect(address).unwrap();
        station.write_all(&[0, 1, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1].repeat(2)).unwrap();
        station
    });
    let sent_by = loopback::now().instant;
    node.handle_port_event(0, quiet_at);
    while node.connections.len() < stations.len() {
        node.handle_port_event(0, loopback::now());
        node.accept(0, loopback::now());
    }
    for (_, connection) in &mut node.connections {
        assert!(connection.queued_to_read, "the first read waits for no event");
        connection.session.handle_readable(loopback::now(), false);
        while connection.session.outstanding() < 2 {
            let is_early = |Arrived { at, .. }: Arrived<'_>| {
                assert!(at.instant <= sent_by);
                Taken::Write
            };
            connection
                .session
                .read(loopback::now(), &mut connection.socket, &mut node.scratch, is_early)
                .unwrap();
        }
    }
}

#[test]
fn answers_to_polls_gather_only_while_more_are_due_and_no_write_is_among_them() {
    let (mut node, address) = listening_node();
    let mut station = std::net::TcpStream::connect(address).unwrap();
    (0..5).for_each(|id| station.write_all(&[0, id, 0, 0, 0, 6, 1, 3, 0, 0, 0, 1]).unwrap());
    node.handle_port_event(0, loopback::now());
    node.accept(0, loopback::now());
    let connection = &mut node.connections[0];
    let take = |it: Arrived<'_>| if it.ticket.number == 2 { Taken::Write } else { Taken::Poll };
    while connection.session.outstanding() < 5 {
        connection.session.handle_readable(loopback::now(), false);
        connection
            .session
            .read(loopback::now(), &mut connection.socket, &mut node.scratch, take)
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
        node.reply(
            ticket(transaction),
            Reply::Answer([3, 2, 0, 0][..].into()),
            None,
            Instant::NEVER,
        );
        while node.write() == Progress::More {}
        assert_eq!(node.unsent_bytes, waits * 11, "after answer {transaction}");
        assert!(waits == 0 || node.answers_due_at() <= now + DEADLINE);
    }
    station.read_exact(&mut [0; 5 * 11]).unwrap();
}

#[test]
fn writes_that_lie_unread_in_a_connection_that_is_closed_are_counted() {
    let (mut node, address) = listening_node();
    let mut station = std::net::TcpStream::connect(address).unwrap();
    node.handle_port_event(0, loopback::now());
    node.accept(0, loopback::now());
    station.write_all(&[0, 1, 0, 0, 0, 6, 1, 3, 0, 0, 0, 1]).unwrap();
    station.write_all(&[0, 2, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1].repeat(500)).unwrap();
    while node.connections[0].socket.peek(&mut [0; 8192]) < 501 * 12 {
        std::thread::yield_now();
    }
    // A close with unread bytes is a reset.
    node.connections[0].socket.send(&[0]).unwrap();
    station.peek(&mut [0]).unwrap();
    drop(station);
    node.close(0);
    assert_eq!(node.unread_writes, [(some_controller(), 500)]);
}

/// Bug 2242. The node stalls just after it has found the socket empty.
#[test]
fn writes_that_come_while_a_connection_is_being_closed_are_counted() {
    let (mut node, address) = listening_node();
    let station = std::net::TcpStream::connect(address).unwrap();
    node.handle_port_event(0, loopback::now());
    node.accept(0, loopback::now());
    let writes = [0, 2, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1].repeat(54);
    node.connections[0].socket.1 = Some((station.try_clone().unwrap(), writes));
    node.set_ports(Vec::new()).unwrap();
    assert_eq!(node.unread_writes, [(some_controller(), 54)]);
}
