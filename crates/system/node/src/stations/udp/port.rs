//! The socket that hears from UDP stations which have no session yet.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use nix::sys::socket::{setsockopt, sockopt};
use qgate_chain::WallTime;
use qgate_priority::Mutex;
use socket2::{SockFilter, Socket};

use super::UdpStation;
use super::datagram::{self, BUFFER_LEN, Ends, Envelope};
use crate::clock;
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
    /// What has been read, and awaits its station's socket.
    waiting: VecDeque<(Envelope, Vec<u8>)>,
    /// How many of those each host has.
    hosts: HashMap<IpAddr, usize>,
    /// The stations that have a socket.
    stations: HashSet<Ends>,
    malformed: u64,
    malformed_log: Throttle,
}

impl UdpPort {
    /// It hears nothing before [`Self::listen`].
    pub(crate) fn open(address: SocketAddr) -> io::Result<Self> {
        let port = Self { socket: datagram::bind(address)?, address, state: Mutex::default() };
        // With the privilege for this, a flood overflows nothing while the loop is busy.
        _ = setsockopt(&port.socket, sockopt::RcvBufForce, &(1 << 20));
        port.stop_listening();
        Ok(port)
    }

    pub(crate) fn listen(&self) {
        // This fails only if it listens already.
        _ = self.socket.detach_filter();
    }

    /// Discards what has come, and has the kernel discard the rest.
    pub(crate) fn stop_listening(&self) {
        let keep_nothing = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
        if let Err(error) = self.socket.attach_filter(&[keep_nothing]) {
            tracing::error!(address = %self.address, "can't shut a UDP port: {error}");
        }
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
        let (unread, stamp) = state.take(ends);
        // Any sender's address may be made up, and have no route.
        let socket = socket.map_err(|_| nobody())?;
        state.stations.insert(ends);
        Ok((UdpStation::new(self, socket, ends, unread, stamp), ends.station))
    }

    /// Carries on a station that another node has served at this floating address.
    pub(crate) fn adopt(self: &Arc<Self>, station: SocketAddr) -> io::Result<UdpStation> {
        let mut state = self.state.lock();
        let ends = Ends { station, own: self.address.ip().to_canonical() };
        if state.stations.contains(&ends) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let socket = self.connect(ends)?;
        state.gather(&socket);
        state.stations.insert(ends);
        state.take(ends);
        Ok(UdpStation::new(self, socket, ends, Vec::new(), None))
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
    fn connect(&self, Ends { station, own: to }: Ends) -> io::Result<Socket> {
        // This keeps the station's family of addresses, and its link.
        let mut own = station;
        own.set_port(self.address.port());
        own.set_ip(match to {
            IpAddr::V4(to) if station.is_ipv6() => to.to_ipv6_mapped().into(),
            _ => to,
        });
        let socket = datagram::bind(own)?;
        socket.connect(&station.into())?;
        Ok(socket)
    }
}

const NOT_WHOLE: &str = "it is no whole Modbus TCP frame, and the gate takes no other by UDP";

impl State {
    /// Reads from `socket` as far as there is room, and says whether it is then empty.
    fn gather(&mut self, socket: &Socket) -> bool {
        let mut buffer = [0; BUFFER_LEN];
        for _ in self.waiting.len()..WAITING_MAX {
            let Ok(Some(envelope)) = datagram::read(socket, &mut buffer) else { return true };
            let Envelope { len, from, .. } = envelope;
            let Some(ends) = envelope.ends() else {
                self.count_malformed(from, "it went to many hosts, and must go to one");
                continue;
            };
            if !datagram::is_whole(&buffer[..len]) {
                self.count_malformed(from, NOT_WHOLE);
            } else if !self.stations.contains(&ends) {
                // Otherwise it has missed its station's socket, and later ones may have passed it.
                let count = self.hosts.entry(from.ip()).or_default();
                if *count < HOST_WAITING_MAX {
                    *count += 1;
                    self.waiting.push_back((envelope, buffer[..len].to_vec()));
                }
            }
        }
        false
    }

    /// Takes all that waits for one session, with the time of the last.
    fn take(&mut self, ends: Ends) -> (Vec<u8>, Option<WallTime>) {
        let (mut unread, mut stamp) = (Vec::new(), None);
        self.waiting.retain(|(it, bytes)| {
            let is_taken = it.ends() == Some(ends);
            if is_taken {
                unread.extend_from_slice(bytes);
                stamp = it.stamp;
                self.hosts.entry(it.from.ip()).and_modify(|count| *count -= 1);
            }
            !is_taken
        });
        self.hosts.retain(|_, count| *count > 0);
        (unread, stamp)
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
