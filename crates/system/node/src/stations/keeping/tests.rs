//! A kept connection in real kernels. The node is 10.0.0.1, and its station 10.0.0.2.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::sleep;

use qgate_device_io::unacknowledged_bytes;
use qgate_netlab::Host;
use qgate_station::Socket;

use super::*;
use crate::clock;
use crate::stations::{set_connection_options, wrap};

const PATIENCE: Duration = Duration::from_secs(20);
const REQUEST: [u8; 12] = [7; 12];

struct Rig {
    node: Host,
    filter: Filter,
    pulse: Pulse,
    station: TcpStream,
    far: Host,
}

/// The calling thread moves to the node. `options` are the station's values of `tcp_timestamps` and `tcp_sack`.
fn guarded([timestamps, sack]: [u8; 2]) -> (Rig, TcpSocket, SocketState) {
    let (node, far) = Host::pair();
    far.sh(&format!("sysctl net.ipv4.tcp_timestamps={timestamps} net.ipv4.tcp_sack={sack}"));
    node.enter().unwrap();
    let listener = TcpListener::bind("10.0.0.1:502").unwrap();
    let station = far.run(|| TcpStream::connect("10.0.0.1:502")).unwrap();
    station.set_nodelay(true).unwrap();
    station.set_read_timeout(Some(PATIENCE)).unwrap();
    let filter = Filter::start(Path::new("/data"));
    let mut socket = wrap(listener.accept().unwrap().0).unwrap();
    let pulse = filter.guards().unwrap().pulse();
    let state = socket.guard(&filter, Some(&pulse)).unwrap();
    until("the filter is on", || has_filter(&node));
    (Rig { node, filter, pulse, station, far }, socket, state)
}

fn has_filter(node: &Host) -> bool {
    node.sh("tc filter show dev wire egress").contains("qgate-guard")
}

#[track_caller]
fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = std::time::Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "it never happened that {what}");
        sleep(Duration::from_millis(1));
    }
}

impl Rig {
    fn ask(&mut self, socket: &mut TcpSocket) {
        self.station.write_all(&REQUEST).unwrap();
        take(socket, REQUEST.len());
    }

    fn hear(&mut self, reply: &[u8]) {
        let mut got = vec![0; reply.len()];
        self.station.read_exact(&mut got).unwrap();
        assert_eq!(got, reply);
    }

    fn is_connected(&self) -> bool {
        const TCP_ESTABLISHED: u8 = 1;
        tcp_info(&self.station).tcpi_state == TCP_ESTABLISHED
    }

    /// Makes a socket as an heir would, whose notes have this `tail` of replies.
    fn inherit(&self, noted: &SocketState, tail: &[u8]) -> (TcpSocket, SocketState) {
        let state = SocketState { unacknowledged: tail.into(), ..noted.after(PATIENCE) };
        let own = self.station.peer_addr().unwrap();
        self.filter.forget(own, state.station);
        let socket = qgate_address::adopt(own, &state).unwrap();
        set_connection_options(&socket).unwrap();
        let mut heir = wrap(socket.into()).unwrap();
        heir.inherit(&state).unwrap();
        (heir, state)
    }
}

fn take(socket: &mut TcpSocket, len: usize) {
    until("the request has come", || socket.peek(&mut vec![0; len]) == len);
    socket.stream.read_exact(&mut vec![0; len]).unwrap();
}

fn after(state: &SocketState, requests: u32) -> u32 {
    state.sequences[0].wrapping_add(requests * REQUEST.len() as u32)
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_station_keeps_its_bytes_until_they_are_allowed() {
    let (mut rig, mut socket, state) = guarded([1, 1]);
    let before = clock::instant();
    rig.ask(&mut socket);
    socket.acknowledge();
    rig.ask(&mut socket);
    socket.send(b"reply").unwrap();
    rig.hear(b"reply");
    assert_eq!(unacknowledged_bytes(&rig.station), 24);

    let asked_at = clock::instant();
    let withheld_at = socket.allow(after(&state, 1), false).unwrap();
    // It may be early by a third of its age.
    assert!(before - clock::instant().since(before) <= withheld_at && withheld_at <= asked_at);
    socket.send(b"again").unwrap();
    rig.hear(b"again");
    assert_eq!(unacknowledged_bytes(&rig.station), 12);

    // The station's repeats can't draw that acknowledgement now.
    rig.node.lose("meta l4proto tcp");
    assert!(socket.allow(after(&state, 2), true).is_some());
    until("all is acknowledged", || unacknowledged_bytes(&rig.station) == 0);
    socket.allow(after(&state, 2), false);
    assert_eq!(socket.allow(after(&state, 2), false), None);
}

/// Nagle's rule keeps the station's next request until then, and nothing else would date that.
#[test]
#[ignore = "needs root, ip and nft"]
fn a_withheld_acknowledgement_stays_owed_until_the_limit_covers_it() {
    let (mut rig, mut socket, state) = guarded([1, 1]);
    rig.ask(&mut socket);
    socket.send(b"reply").unwrap();
    rig.hear(b"reply");
    // No repeat can draw another.
    rig.node.lose("meta l4proto tcp");
    let withheld_by = clock::instant();
    for _ in 0..2 {
        assert!(socket.allow(after(&state, 0), true).is_some_and(|it| it <= withheld_by));
    }
    assert_eq!(unacknowledged_bytes(&rig.station), 12);
    assert!(socket.allow(after(&state, 1), true).is_some_and(|it| it <= withheld_by));
    until("all is acknowledged", || unacknowledged_bytes(&rig.station) == 0);
    assert_eq!(socket.allow(after(&state, 1), true), None);
}

/// A flood's pipelines would otherwise all be in doubt whenever a turn is slow.
#[test]
#[ignore = "needs root, ip and nft"]
fn a_station_is_not_held_up_with_fewer_segments_under_way_than_it_has_had() {
    let (mut rig, mut socket, state) = guarded([1, 1]);
    // A probe for a lost tail is a repeat, after which nothing is known of the window.
    rig.far.sh("sysctl net.ipv4.tcp_early_retrans=0");
    let mut asked = 0;
    let mut burst = |count| {
        (0..count).for_each(|_| rig.ask(&mut socket));
        socket.send(b"reply").unwrap();
        rig.hear(b"reply");
        asked += count;
        let is_held = socket.allow(after(&state, asked), false).is_some();
        socket.send(b"again").unwrap();
        rig.hear(b"again");
        is_held
    };
    assert!(burst(1) && burst(1), "this is all that a station with Nagle's rule shows");
    until("a short burst follows a long one", || burst(3) && !burst(2));
    assert!(burst(4));
}

/// The station checks this segment's sum, which it doesn't for one from a kernel on its own machine.
#[test]
#[ignore = "needs root, ip and nft"]
fn a_raw_segment_stays_whole_when_its_acknowledgement_is_lowered() {
    let (mut rig, mut socket, state) = guarded([1, 1]);
    rig.ask(&mut socket);
    let sequences = [after(&state, 1), state.sequences[1]];
    socket.remind(&SocketState { sequences, unacknowledged: b"raw".into(), ..state }, None);
    rig.hear(b"raw");
    assert_eq!(unacknowledged_bytes(&rig.station), 12);
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_station_without_an_heir_is_reset_only_after_the_afterlife() {
    for is_killed in [true, false] {
        let (mut rig, mut socket, _) = guarded([1, 1]);
        let start = std::time::Instant::now();
        // A killed process tidies nothing up.
        if is_killed {
            std::mem::forget(socket.kept.take())
        } else {
            socket.abandon()
        }
        drop(socket);
        rig.station.write_all(&REQUEST).unwrap();
        assert_eq!(rig.station.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
        assert!(start.elapsed() >= qgate_fence::AFTERLIFE);
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn an_unguarded_connection_closes_in_good_order() {
    let (mut rig, mut socket, _) = guarded([1, 1]);
    rig.ask(&mut socket);
    socket.unguard();
    drop(socket);
    assert_eq!(rig.station.read(&mut [0]).unwrap(), 0);
}

#[test]
#[ignore = "needs root, ip and nft"]
fn an_heir_gets_its_proof_and_the_bytes_that_its_notes_lack() {
    for options in [[1, 1], [0, 0]] {
        let (mut rig, mut socket, state) = guarded(options);
        socket.send(b"first").unwrap();
        rig.hear(b"first");
        (0..2).for_each(|_| rig.ask(&mut socket));
        socket.abandon();
        drop(socket);

        let (mut heir, state) = rig.inherit(&state, b"first, second");
        heir.remind(&state, None);
        rig.hear(b", second");
        until("the station has answered", || heir.unacknowledged() == 0);
        // That answer may have been a repeat of the last request, which tells only of its start.
        until("it has said how far it has sent", || {
            heir.remind(&state, None);
            heir.locate().unwrap().0.announced == after(&state, 2)
        });
        heir.remind(&state, Some([after(&state, 0), after(&state, 2)]));
        take(&mut heir, 24);
        heir.send(b"third").unwrap();
        rig.hear(b"third");
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn an_heir_whose_notes_lack_a_reply_gets_no_proof_and_resets_its_station() {
    let (mut rig, mut socket, state) = guarded([1, 1]);
    socket.send(b"first, second").unwrap();
    rig.hear(b"first, second");
    socket.abandon();
    drop(socket);

    let (mut heir, state) = rig.inherit(&state, b"first");
    heir.remind(&state, None);
    until("the station has answered", || heir.state().bare_segments > 0);
    assert_eq!(heir.unacknowledged(), 5);
    assert!(rig.is_connected());
    heir.disown(state.station);
    until("the station is reset", || !rig.is_connected());
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_station_discards_a_former_holders_segments_once_it_has_heard_the_heir() {
    let (mut rig, mut former, state) = guarded([1, 1]);
    former.send(b"first").unwrap();
    rig.hear(b"first");
    let stale = SocketState {
        sequences: [state.sequences[0], state.sequences[1].wrapping_add(5)],
        unacknowledged: b"stale".into(),
        ..state.clone()
    };
    // The socket stays for its clock, and makes way for the heir's.
    qgate_address::silence(&former.stream).unwrap();
    SockRef::from(&former.stream).connect(&unspecified()).unwrap();

    let (mut heir, state) = rig.inherit(&state, b"first");
    heir.remind(&state, None);
    until("the station has answered", || heir.unacknowledged() == 0);
    former.remind(&stale, None);
    heir.send(b"fresh").unwrap();
    rig.hear(b"fresh");
}

/// To connect to this disconnects.
#[expect(unsafe_code, reason = "socket2 has no safe way to make it")]
fn unspecified() -> socket2::SockAddr {
    // SAFETY: all zeros is an address of the family `AF_UNSPEC`.
    unsafe { socket2::SockAddr::new(socket2::SockAddrStorage::zeroed(), 16) }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn the_filter_outlives_its_process_until_the_next_one_or_an_operator_removes_it() {
    for is_restarted in [true, false] {
        let (Rig { node, filter, far: _far, .. }, socket, _) = guarded([1, 1]);
        drop((filter, socket));
        assert!(has_filter(&node));
        let _next = is_restarted.then(|| Filter::start(Path::new("/data")));
        if !is_restarted {
            qgate_fence::remove().unwrap();
        }
        until("it is gone", || !node.sh("tc qdisc show dev wire").contains("clsact"));
    }
}

/// The station's machine stands in for a peer.
#[test]
#[ignore = "needs root, ip and nft"]
fn a_peer_gets_dated_copies_while_the_loop_is_not_turning_and_after_its_death() {
    let (mut rig, mut socket, state) = guarded([1, 1]);
    let [own, station] = ends(rig.station.peer_addr().unwrap(), state.station).unwrap();
    let peers = Peers::from([(*own.ip(), vec![state.station.ip()])]);
    let peer = rig.far.run(|| {
        let guards = Guards::start(b"peer").unwrap();
        guards.set_peers(peers.clone());
        guards
    });
    rig.filter.guards().unwrap().set_peers(peers);
    let mut asked = 0;
    until("copies come", || {
        rig.ask(&mut socket);
        asked += 1;
        socket.allow(after(&state, asked), true);
        !peer.copies(own, station, after(&state, asked - 1)).is_empty()
    });

    for is_dead in [false, true] {
        let before = clock::instant();
        rig.pulse.beat(77);
        sleep(Duration::from_millis(2));
        if is_dead {
            socket.abandon();
        }
        rig.station.write_all(&REQUEST).unwrap();
        let copies = || peer.copies(own, station, after(&state, asked).wrapping_add(2));
        until("the copy has come", || !copies().is_empty());
        let [qgate_fence::Copied { date: Some((77, at)), bytes }] = &copies()[..] else {
            panic!("{:?}", copies());
        };
        assert!(before.0 <= *at && *at <= clock::instant().0 && *bytes == REQUEST[2..]);
        take(&mut socket, if is_dead { 0 } else { REQUEST.len() });
        asked += 1;
    }
}

#[test]
#[ignore = "needs root, ip and nft"]
fn a_copy_has_no_date_if_the_filter_may_have_missed_its_first_coming() {
    let (mut rig, mut socket, state) = guarded([1, 1]);
    let [own, station] = ends(rig.station.peer_addr().unwrap(), state.station).unwrap();
    let peers = Peers::from([(*own.ip(), vec![state.station.ip()])]);
    rig.ask(&mut socket);
    socket.allow(after(&state, 1), true);
    // The node has this request, and nobody gets a copy. Its station repeats it.
    rig.ask(&mut socket);
    let peer = rig.far.run(|| {
        let guards = Guards::start(b"peer").unwrap();
        guards.set_peers(peers.clone());
        guards
    });
    rig.filter.guards().unwrap().set_peers(peers);
    let copies = || peer.copies(own, station, after(&state, 1));
    until("the repeat has been copied", || !copies().is_empty());
    assert_eq!(copies(), [qgate_fence::Copied { date: None, bytes: REQUEST.into() }]);
}
