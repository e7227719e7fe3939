//! The socket that hears from UDP stations which have no session yet.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use nix::sys::socket::{setsockopt, sockopt};
use qgate_cell::Now;
use qgate_chain::WallTime;
use qgate_priority::Mutex;
use socket2::Socket;

use super::UdpStation;
use super::datagram::{self, BUFFER_LEN, Ends, Envelope};
use crate::clock;
use crate::stations::keep_nothing;
use crate::throttle::Throttle;

/// What one host may have waiting, which is as much as a socket's usual buffer holds. The rest of its
/// flood is read and discarded, or the kernel would discard other hosts' datagrams with it.
const HOST_WAITING_MAX: usize = 256;
const WAITING_MAX: usize = 4 * HOST_WAITING_MAX;

#[derive(Debug)]
pub(crate) struct UdpPort {
    socket: Socket,
    address: SocketAddr,
    /// Only its event loop takes this lock.
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The port's own number.
    port: u16,
    /// What has been read, and awaits its station's socket.
    waiting: VecDeque<(Envelope, Vec<u8>)>,
    /// How many of those each host has.
    hosts: HashMap<IpAddr, usize>,
    /// The stations that have a socket.
    stations: HashSet<Ends>,
    malformed: u64,
    malformed_log: Throttle,
}

/// What a station has sent before it had a socket.
#[derive(Default)]
pub(super) struct Unread {
    pub(super) bytes: Vec<u8>,
    /// When the last of that came.
    pub(super) stamp: Option<WallTime>,
    /// See [`Envelope::strayed_since`].
    pub(super) strayed_since: Option<Now>,
}

impl UdpPort {
    /// It hears nothing before [`Self::listen`].
    pub(crate) fn open(address: SocketAddr) -> io::Result<Self> {
        let state = Mutex::new(State { port: address.port(), ..State::default() });
        let port = Self { socket: datagram::bind(address)?, address, state };
        // With the privilege for this, a flood overflows nothing while the loop is busy.
        _ = setsockopt(&port.socket, sockopt::RcvBufForce, &(1 << 20));
        port.stop_listening();
        Ok(port)
    }

    pub(crate) fn listen(&self) {
        // This fails only if it listens already.
        _ = self.socket.detach_filter();
    }

    /// Has the kernel discard all further datagrams.
    pub(crate) fn bar(&self) {
        keep_nothing(&self.socket);
    }

    /// Discards what has come too.
    pub(crate) fn stop_listening(&self) {
        self.bar();
        let mut state = self.state.lock();
        state.waiting.clear();
        state.hosts.clear();
        for _ in 0..64 * WAITING_MAX {
            let Ok(Some(_)) = datagram::read(&self.socket, &mut [0; _]) else { break };
        }
    }

    /// Gives the next new station its socket, with all that it has sent so far.
    pub(crate) fn accept(self: &Arc<Self>) -> io::Result<(UdpStation, SocketAddr)> {
        let mut state = self.state.lock();
        let is_empty = state.gather(&self.socket);
        let modest = state.hosts.iter().min_by_key(|&(_, count)| count).map(|(&host, _)| host);
        let next = state.waiting.iter().find(|(it, _)| Some(it.from.ip()) == modest);
        let Some(ends) = next.and_then(|(it, _)| it.ends()) else {
            return Err(if is_empty { io::ErrorKind::WouldBlock.into() } else { nobody() });
        };
        let opened_at = clock::now();
        let socket = self.connect(ends);
        if let Ok(socket) = &socket {
            // The station may have sent more here meanwhile. And until the new socket was connected,
            // the kernel took it for a second one of this port's.
            state.gather(&self.socket);
            let gathered = state.waiting.len();
            state.gather(socket);
            if state.waiting.len() > gathered {
                state.waiting.make_contiguous().sort_by_key(|(it, _)| it.stamp);
            }
        }
        let first = state.take(ends);
        // Any sender's address may be made up, and have no route.
        let socket = socket.map_err(|_| nobody())?;
        state.stations.insert(ends);
        Ok((UdpStation::new(self, socket, (ends, opened_at), first), ends.station))
    }

    /// Carries on a station that another node has served at this floating address.
    pub(crate) fn adopt(self: &Arc<Self>, station: SocketAddr) -> io::Result<UdpStation> {
        let mut state = self.state.lock();
        let ends = Ends { station, own: self.address.ip().to_canonical() };
        if state.stations.contains(&ends) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let opened_at = clock::now();
        let socket = self.connect(ends)?;
        state.stations.insert(ends);
        if !state.take(ends).bytes.is_empty() {
            state.count_malformed(station, OUT_OF_TURN);
        }
        Ok(UdpStation::new(self, socket, (ends, opened_at), Unread::default()))
    }

    /// Takes a datagram that a station's socket caught from another before it was connected.
    pub(super) fn take_stray(&self, envelope: Envelope, bytes: &[u8]) {
        self.state.lock().admit(envelope, bytes);
        // Only a datagram wakes the loop for this port.
        if let Some(Ends { station, own }) = envelope.ends() {
            _ = self.socket.send_to(&[], &self.own_address(station, own).into());
        }
    }

    pub(crate) fn malformed(&self) -> u64 {
        self.state.lock().malformed
    }

    pub(super) fn count_malformed(&self, station: SocketAddr) {
        self.state.lock().count_malformed(station, NOT_WHOLE);
    }

    pub(super) fn forget(&self, ends: Ends) {
        self.state.lock().stations.remove(&ends);
    }

    /// Answers must come from the very address that the station sent to.
    fn connect(&self, Ends { station, own }: Ends) -> io::Result<Socket> {
        let socket = datagram::bind(self.own_address(station, own))?;
        socket.connect(&station.into())?;
        Ok(socket)
    }

    /// This keeps the station's family of addresses, and its link.
    fn own_address(&self, station: SocketAddr, to: IpAddr) -> SocketAddr {
        let mut own = station;
        own.set_port(self.address.port());
        own.set_ip(match to {
            IpAddr::V4(to) if station.is_ipv6() => to.to_ipv6_mapped().into(),
            _ => to,
        });
        own
    }
}

const NOT_WHOLE: &str = "it is no whole Modbus TCP frame, and the gate takes no other by UDP";
const OUT_OF_TURN: &str = "it came as its session began, and later ones may have passed it";

impl State {
    /// Reads from `socket` as far as there is room, and says whether it is then empty.
    fn gather(&mut self, socket: &Socket) -> bool {
        let mut buffer = [0; BUFFER_LEN];
        for _ in self.waiting.len()..WAITING_MAX {
            let Ok(Some(envelope)) = datagram::read(socket, &mut buffer) else { return true };
            self.admit(envelope, &buffer[..envelope.len]);
        }
        false
    }

    fn admit(&mut self, envelope: Envelope, bytes: &[u8]) {
        let from = envelope.from;
        match envelope.ends() {
            None => self.count_malformed(from, "it went to many hosts, and must go to one"),
            // The port has woken itself.
            Some(ends)
                if bytes.is_empty()
                    && ends.own == from.ip().to_canonical()
                    && from.port() == self.port => {}
            _ if !datagram::is_whole(bytes) => self.count_malformed(from, NOT_WHOLE),
            Some(ends) if self.stations.contains(&ends) => self.count_malformed(from, OUT_OF_TURN),
            Some(_) => {
                let count = self.hosts.entry(from.ip()).or_default();
                if *count < HOST_WAITING_MAX {
                    *count += 1;
                    self.waiting.push_back((envelope, bytes.to_vec()));
                }
            }
        }
    }

    /// Takes all that waits for one session.
    fn take(&mut self, ends: Ends) -> Unread {
        let mut unread = Unread::default();
        self.waiting.retain(|(it, bytes)| {
            let is_taken = it.ends() == Some(ends);
            if is_taken {
                unread.bytes.extend_from_slice(bytes);
                unread.stamp = it.stamp;
                unread.strayed_since = unread.strayed_since.or(it.strayed_since);
                self.hosts.entry(it.from.ip()).and_modify(|count| *count -= 1);
            }
            !is_taken
        });
        self.hosts.retain(|_, count| *count > 0);
        unread
    }

    fn count_malformed(&mut self, station: SocketAddr, why: &str) {
        self.malformed += 1;
        if let Some(count) = self.malformed_log.admit(clock::instant()) {
            tracing::warn!(%station, count, "refused a datagram: {why}");
        }
    }
}

impl AsRawFd for UdpPort {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

/// No station was accepted, but there may be another.
fn nobody() -> io::Error {
    io::ErrorKind::ConnectionAborted.into()
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::{Duration, Instant};

    use qgate_station::Socket as _;

    use super::*;

    const WRITE: [u8; 12] = [0, 1, 0, 0, 0, 6, 1, 6, 0, 5, 0, 77];

    fn listening() -> Arc<UdpPort> {
        let free = datagram::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let port = UdpPort::open(free.local_addr().unwrap().as_socket().unwrap()).unwrap();
        port.listen();
        port.into()
    }

    fn write_from_a_new_port(port: &UdpPort) -> UdpSocket {
        let station = UdpSocket::bind("127.0.0.1:0").unwrap();
        station.send_to(&WRITE, port.address).unwrap();
        station
    }

    fn has_datagram(socket: &Socket) -> bool {
        socket.peek_sender().is_ok()
    }

    fn wait_until(mut is_done: impl FnMut() -> bool, otherwise: &str) {
        let start = Instant::now();
        while !is_done() {
            assert!(start.elapsed() < Duration::from_secs(20), "{otherwise}");
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn read(session: &mut UdpStation) -> Vec<u8> {
        let (mut buffer, now) = ([0; 64], clock::now());
        let len = session.receive(&mut buffer, now, now).map_or(0, |it| it.len);
        buffer[..len].to_vec()
    }

    /// Bug 1800.
    #[test]
    fn a_datagram_that_another_stations_socket_has_caught_gets_its_own_session() {
        let (port, opened_at) = (listening(), clock::now());
        let socket = datagram::bind(port.address).unwrap();
        // The kernel picks one of the two sockets by the sender's port.
        let mut others = Vec::new();
        let is_caught = || {
            others.push(write_from_a_new_port(&port));
            has_datagram(&socket)
        };
        wait_until(is_caught, "the port got all");
        let other = socket.peek_sender().unwrap().as_socket().unwrap();
        let ends = Ends { station: ([127, 0, 0, 1], 7).into(), own: port.address.ip() };
        socket.connect(&ends.station.into()).unwrap();
        let mut session = UdpStation::new(&port, socket, (ends, opened_at), Unread::default());
        while port.accept().is_ok() {}

        assert!(read(&mut session).is_empty());
        wait_until(|| has_datagram(&port.socket), "nothing wakes the loop");
        let mut sessions = std::iter::from_fn(|| port.accept().ok());
        let (mut session, _) = sessions.find(|it| it.1 == other).expect("it has vanished");
        assert_eq!(session.strayed_since.map(|it| it.instant), Some(opened_at.instant));
        assert_eq!((read(&mut session), port.malformed()), (WRITE.to_vec(), 0));
    }

    /// Bug 1318.
    #[test]
    fn an_idle_session_outlives_its_detaching_and_leaves_its_successor_alone() {
        let port = listening();
        let station = write_from_a_new_port(&port);
        let accept = || {
            wait_until(|| has_datagram(&port.socket), "the port got nothing");
            port.accept().expect("its former session is in the way").0
        };
        let mut old = accept();
        assert_eq!(read(&mut old), WRITE);
        assert!(!old.detach(), "the kernel may still be handing it a datagram");

        station.send_to(&WRITE, port.address).unwrap();
        let mut new = accept();
        assert_eq!(read(&mut new), WRITE);
        old.send(&WRITE).unwrap();
        station.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        assert_eq!(station.recv_from(&mut [0; 64]).unwrap(), (WRITE.len(), port.address));
        assert!(old.detach());
        drop(old);
        assert_eq!(port.state.lock().stations.len(), 1);
    }
}
