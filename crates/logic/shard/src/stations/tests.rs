//! The table of connections, on plain loopback sockets.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use qgate_cell::{
    CellConfig, ControllerConfig, ControllerId, Engine, Identity, NoDisk, Restored, Timing,
};
use qgate_station::{Arrived, Socket, Taken, Way};

use super::admission::ACCEPTS_MAX;
use super::loopback::{self, Loopback};
use super::*;

const DEADLINE: Duration = Duration::from_millis(50);

fn engine_with_a_controller() -> (Engine<NoDisk>, ControllerId) {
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
        interlocks: None,
    }];
    let members = ["a", "b", "c"].map(str::to_owned);
    let config = CellConfig { name: "cell".to_owned(), members, controllers };
    let cell = engine.add_cell(loopback::now(), config, Restored::default());
    let controller = engine.controller(cell, "oven").unwrap();
    (engine, controller)
}

fn plan(listener: Arc<Listener<TcpListener>>, controller: ControllerId) -> PortPlan<TcpListener> {
    PortPlan {
        is_released: false,
        listener,
        cell: "cell".to_owned(),
        controller,
        settings: qgate_config::Controller::default(),
        plant: Arc::default(),
        rules: Arc::default(),
    }
}

fn listening_node() -> (Stations<Loopback>, Engine<NoDisk>, SocketAddr) {
    let (mut engine, controller) = engine_with_a_controller();
    let opened_at = loopback::now();
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    let mut node = Stations::new(Loopback, DEADLINE, Room::new(1, 100));
    let listener = Arc::new(Listener { socket, is_floating: false, opened_at });
    node.set_ports(&mut engine, vec![plan(listener, controller)]).unwrap();
    node.accept(&mut engine, 0, opened_at);
    (node, engine, address)
}

/// How many writes the only cell has counted, and not logged.
fn refused(engine: &Engine<NoDisk>) -> u64 {
    engine.cell_status(qgate_cell::CellId::of("cell")).unwrap().counters.refused
}

/// The backlog takes several turns to accept, and `epoll` reports the port again in each.
#[test]
fn writes_that_wait_to_be_accepted_are_dated_no_later_than_they_came() {
    let (mut node, mut engine, address) = listening_node();
    let quiet_at = loopback::now();
    let stations = [(); 3 * ACCEPTS_MAX].map(|()| {
        let mut station = std::net::TcpStream::connect(address).unwrap();
        station.write_all(&[0, 1, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1].repeat(2)).unwrap();
        station
    });
    let sent_by = loopback::now().instant;
    node.handle_port_event(0, quiet_at);
    while node.endpoints.len() < stations.len() {
        node.handle_port_event(0, loopback::now());
        node.accept(&mut engine, 0, loopback::now());
    }
    for (_, endpoint) in &mut node.endpoints {
        assert!(endpoint.queued_to_read, "the first read waits for no event");
        let session = &mut engine.sessions()[endpoint.id];
        session.handle_readable(loopback::now(), false);
        while session.outstanding() < 2 {
            let is_early = |Arrived { at, .. }: &Arrived<'_>| {
                assert!(at.instant <= sent_by);
                Taken::Write(Default::default())
            };
            let io = (&mut endpoint.socket, &mut node.scratch);
            session.read(loopback::now(), io, &Way::default(), is_early).unwrap();
        }
    }
}

#[test]
fn writes_that_lie_unread_in_a_connection_that_is_closed_are_counted() {
    let (mut node, mut engine, address) = listening_node();
    let mut station = std::net::TcpStream::connect(address).unwrap();
    node.handle_port_event(0, loopback::now());
    node.accept(&mut engine, 0, loopback::now());
    station.write_all(&[0, 1, 0, 0, 0, 6, 1, 3, 0, 0, 0, 1]).unwrap();
    station.write_all(&[0, 2, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1].repeat(500)).unwrap();
    while node.endpoints[0].socket.peek(&mut [0; 8192]) < 501 * 12 {
        std::thread::yield_now();
    }
    // A close with unread bytes is a reset.
    node.endpoints[0].socket.send(&[0]).unwrap();
    station.peek(&mut [0]).unwrap();
    drop(station);
    node.close(&mut engine, 0);
    assert_eq!(refused(&engine), 500);
}

/// Bug 2242. The node stalls just after it has found the socket empty.
#[test]
fn writes_that_come_while_a_connection_is_being_closed_are_counted() {
    let (mut node, mut engine, address) = listening_node();
    let station = std::net::TcpStream::connect(address).unwrap();
    node.handle_port_event(0, loopback::now());
    node.accept(&mut engine, 0, loopback::now());
    let writes = [0, 2, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1].repeat(54);
    node.endpoints[0].socket.1 = Some((station.try_clone().unwrap(), writes));
    node.set_ports(&mut engine, Vec::new()).unwrap();
    assert_eq!(refused(&engine), 54);
}

const WRITE: [u8; 12] = [0, 2, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1];

/// Waits until these `bytes` lie unread in the node's only connection.
fn send(node: &mut Stations<Loopback>, station: &mut std::net::TcpStream, bytes: &[u8]) {
    station.write_all(bytes).unwrap();
    while node.endpoints[0].socket.peek(&mut vec![0; bytes.len()]) < bytes.len() {
        std::thread::yield_now();
    }
}

/// Bug 4010.
#[test]
fn writes_that_come_after_the_end_of_the_input_are_counted_even_if_that_cuts_one() {
    let (mut node, mut engine, address) = listening_node();
    let mut station = std::net::TcpStream::connect(address).unwrap();
    while node.endpoints.is_empty() {
        node.handle_port_event(0, loopback::now());
        node.accept(&mut engine, 0, loopback::now());
    }
    let writes = WRITE.repeat(10);
    send(&mut node, &mut station, &writes[..41]);
    node.end_input(&mut engine, 0);
    assert_eq!(refused(&engine), 3);
    send(&mut node, &mut station, &writes[41..]);
    node.close(&mut engine, 0);
    assert_eq!(refused(&engine), 10);
}

/// Bug 4010.
#[test]
fn the_nodes_own_shutdown_does_not_pass_for_the_stations_close() {
    let (mut node, mut engine, address) = listening_node();
    let _station = std::net::TcpStream::connect(address).unwrap();
    while node.endpoints.is_empty() {
        node.handle_port_event(0, loopback::now());
        node.accept(&mut engine, 0, loopback::now());
    }
    let Endpoint { id, socket, .. } = &mut node.endpoints[0];
    Loopback::shut_down(socket);
    let session = &mut engine.sessions()[*id];
    session.drain_rest(loopback::now(), (socket, &mut node.scratch), |_| {});
    assert!(!session.has_hung_up());
}

/// Bug 4010.
#[test]
fn writes_that_wait_to_be_accepted_are_counted_however_their_port_ends() {
    type End = fn(&mut Stations<Loopback>, &mut Engine<NoDisk>);
    let removal: End = |node, engine| node.set_ports(engine, Vec::new()).unwrap();
    let release: End = |node, engine| {
        let released = plan(node.ports[0].plan.listener.clone(), node.ports[0].plan.controller);
        node.set_ports(engine, vec![PortPlan { is_released: true, ..released }]).unwrap();
    };
    for end in [removal, release, Stations::begin_leaving, Stations::finish] {
        let (mut node, mut engine, address) = listening_node();
        let _stations = [(); 3 * ACCEPTS_MAX].map(|()| {
            let mut station = std::net::TcpStream::connect(address).unwrap();
            station.write_all(&WRITE).unwrap();
            station
        });
        // Loopback delivers in the sender's call, unless the kernel has put that off.
        std::thread::sleep(DEADLINE);
        end(&mut node, &mut engine);
        assert_eq!(refused(&engine), 3 * ACCEPTS_MAX as u64);
    }
}

/// Bug 2020.
#[test]
fn a_write_that_meets_a_leaving_cell_is_kept_for_the_chain_as_dropped() {
    let (mut node, mut engine, address) = listening_node();
    let cell = qgate_cell::CellId::of("cell");
    engine.leave_cell(loopback::now(), cell);
    let mut station = std::net::TcpStream::connect(address).unwrap();
    station.write_all(&[0, 1, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1]).unwrap();
    node.handle_port_event(0, loopback::now());
    node.accept(&mut engine, 0, loopback::now());
    while node.endpoints[0].socket.peek(&mut [0; 12]) < 12 {
        std::thread::yield_now();
    }
    while node.endpoints[0].socket.peek(&mut [0]) > 0 {
        node.read(&mut engine);
    }
    engine.handle_time(loopback::now());
    let dropped = engine.cell_status(cell).unwrap().counters.dropped;
    assert_eq!(dropped[qgate_chain::DropReason::LeaderLost as usize], 1);
}

/// Bug 2862.
#[test]
fn a_draining_connection_gets_its_looks_although_others_are_always_due() {
    let (mut node, mut engine, address) = listening_node();
    let stations = Vec::from_iter((0..80).map(|_| std::net::TcpStream::connect(address).unwrap()));
    while node.endpoints.len() < stations.len() {
        node.handle_port_event(0, loopback::now());
        node.accept(&mut engine, 0, loopback::now());
    }
    node.endpoints.iter_mut().for_each(|(_, it)| it.is_probed = true);
    let mut now = loopback::now().instant;
    engine.sessions()[node.endpoints[0].id].freshness.doubt_since(now, now);
    let mut looks = 0;
    for turn in 0..20 {
        now = now + Duration::from_millis(2);
        // Its first comes once the loop is behind.
        (usize::from(turn == 0)..stations.len()).for_each(|slot| node.look_by(now, slot));
        node.probe_paths(&mut engine, now);
        looks += u32::from(turn > 0 && node.endpoints[0].look_at > now);
    }
    assert!(looks >= 4, "{looks}");
}
