//! The system calls of the stations' side. Its logic is in [`qgate_shard`] and [`qgate_station`].

mod arrival;
mod keeping;
mod port;
mod segments;
mod socket;
mod stamped;
mod tcp;
mod tls;
mod udp;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry};
use qgate_cell::{Instant, Now, SocketState, Stragglers};
use qgate_config::Plant;
use qgate_shard::Network;
pub(crate) use qgate_shard::Room;
use qgate_station::backlog::{KEEPALIVE_INTERVAL, STATION_SILENCE_MAX};
use socket2::{Domain, SockFilter, SockRef, Socket, TcpKeepalive, Type};

pub(crate) use self::keeping::{follow_peers, start_filter};
pub(crate) use self::port::StationPort;
use self::socket::StationSocket;
use self::tcp::TcpSocket;
pub(crate) use self::tls::{Greeter, HANDSHAKES_MAX};
use crate::source::EventSource;
use crate::{Error, clock};

const BACKLOG: i32 = 1024;

pub(crate) type Listener = qgate_shard::Listener<StationPort>;
pub(crate) type Stations = qgate_shard::Stations<StationSockets>;

/// The node's side of [`Network`], on an event loop's `epoll`.
pub(crate) struct StationSockets {
    registry: Registry,
    pulse: Option<qgate_fence::Pulse>,
    accepts: usize,
}

impl StationSockets {
    pub(crate) fn new(registry: Registry) -> Self {
        Self { registry, pulse: keeping::filter().and_then(keeping::Filter::pulse), accepts: 0 }
    }
}

impl Network for StationSockets {
    type Listener = StationPort;
    type Socket = StationSocket;

    fn now(&self) -> Now {
        clock::now()
    }

    fn instant(&self) -> Instant {
        clock::instant()
    }

    fn add_port(&mut self, port: &StationPort, slot: usize) -> io::Result<bool> {
        let token = EventSource::Port(slot).into();
        for descriptor in port.descriptors() {
            self.registry.register(&mut SourceFd(&descriptor), token, Interest::READABLE)?;
        }
        // The other transports follow TCP.
        let is_listening = port.is_listening()?;
        if is_listening {
            port.listen()?;
        }
        Ok(is_listening)
    }

    fn remove_port(&mut self, port: &StationPort) -> io::Result<()> {
        port.descriptors().try_for_each(|it| self.registry.deregister(&mut SourceFd(&it)))
    }

    fn continues(new: &StationPort, old: &StationPort) -> bool {
        Arc::ptr_eq(&new.tcp, &old.tcp)
    }

    fn serves(port: &StationPort, socket: &StationSocket) -> bool {
        match socket {
            StationSocket::Tcp(_) => true,
            StationSocket::Udp(it) => port.udp.as_ref().is_some_and(|port| it.is_at(port)),
            StationSocket::Tls(it) => port.tls.as_ref().is_some_and(|(port, _)| it.is_at(port)),
        }
    }

    fn malformed_datagrams(port: &StationPort) -> u64 {
        port.udp.as_ref().map_or(0, |it| it.malformed())
    }

    fn last_refusal(port: &StationPort) -> Option<(String, Instant)> {
        port.tls.as_ref()?.0.last_refusal()
    }

    fn listen(&mut self, port: &StationPort) -> io::Result<()> {
        port.listen()
    }

    fn bar(&mut self, port: &StationPort) {
        port.bar();
    }

    fn stop_listening(&mut self, port: &StationPort) {
        port.stop_listening();
    }

    fn accept(&mut self, port: &StationPort) -> io::Result<(StationSocket, SocketAddr)> {
        self.accepts += 1;
        port.accept(self.accepts)
    }

    fn greeted_at(socket: &StationSocket) -> Option<Now> {
        match socket {
            StationSocket::Tcp(_) => None,
            StationSocket::Tls(it) => Some(it.greeted_at),
            StationSocket::Udp(it) => it.strayed_since,
        }
    }

    fn seen_until(socket: &StationSocket) -> Instant {
        if let StationSocket::Tls(it) = socket { it.seen_until } else { Instant::default() }
    }

    fn detach(socket: &mut StationSocket) -> bool {
        if let StationSocket::Udp(it) = socket { it.detach() } else { false }
    }

    fn add_socket(&mut self, socket: &mut StationSocket, slot: usize, _: u64) -> io::Result<()> {
        let stream = match socket {
            StationSocket::Tcp(it) => it.stream.as_raw_fd(),
            StationSocket::Tls(it) => it.tcp().stream.as_raw_fd(),
            StationSocket::Udp(it) => {
                let (socket, token) = (it.socket.as_raw_fd(), EventSource::Datagrams(slot).into());
                return self.registry.register(&mut SourceFd(&socket), token, Interest::READABLE);
            }
        };
        let interest = Interest::READABLE | Interest::WRITABLE | Interest::PRIORITY;
        self.registry.register(&mut SourceFd(&stream), EventSource::Station(slot).into(), interest)
    }

    fn is_local(socket: &StationSocket, station: SocketAddr) -> io::Result<bool> {
        let own = match socket {
            StationSocket::Tcp(it) => Some(it.stream.local_addr()?),
            StationSocket::Tls(it) => Some(it.tcp().stream.local_addr()?),
            StationSocket::Udp(it) => it.socket.local_addr()?.as_socket(),
        };
        Ok(own.is_some_and(|own| own.ip() == station.ip()))
    }

    fn reset_on_close(socket: &mut StationSocket) {
        match socket {
            StationSocket::Tcp(it) => it.reset_on_close(),
            StationSocket::Tls(it) => it.reset_on_close(),
            StationSocket::Udp(_) => {}
        }
    }

    fn shut_down(socket: &mut StationSocket) {
        match socket {
            StationSocket::Tcp(it) => it.shut_down(),
            StationSocket::Tls(it) => it.shut_down(),
            StationSocket::Udp(it) => keep_nothing(&it.socket),
        }
    }

    fn park(socket: &mut StationSocket) -> io::Result<SocketState> {
        match socket {
            StationSocket::Tcp(it) => it.park(),
            StationSocket::Udp(it) => it.park(),
            StationSocket::Tls(_) => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    fn inject(socket: &mut StationSocket, stragglers: &Stragglers) -> io::Result<()> {
        match socket {
            StationSocket::Tcp(TcpSocket { stream, .. }) => {
                qgate_address::inject(&*stream, &qgate_device_io::tcp_info(&*stream), stragglers)
            }
            StationSocket::Udp(it) => it.inject(stragglers),
            StationSocket::Tls(_) => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    fn adopt(&mut self, at: &StationPort, state: &SocketState) -> io::Result<StationSocket> {
        if state.is_udp {
            let port = at.udp.as_ref().ok_or(io::ErrorKind::Unsupported)?;
            return Ok(StationSocket::Udp(port.adopt(state.station)?.into()));
        }
        let own = at.tcp.local_addr()?;
        keeping::filter().inspect(|it| it.forget(own, state.station));
        let socket = qgate_address::adopt(own, state)?;
        set_connection_options(&socket)?;
        wrap(socket.into()).map(StationSocket::Tcp)
    }

    fn guard(&mut self, socket: &mut StationSocket) -> io::Result<SocketState> {
        let (socket, filter) =
            socket.plain().zip(keeping::filter()).ok_or(io::ErrorKind::Unsupported)?;
        socket.guard(filter, self.pulse.as_ref())
    }

    fn allow(
        &mut self,
        socket: &mut StationSocket,
        end: u32,
        acknowledges: bool,
    ) -> Option<Instant> {
        socket.plain()?.allow(end, acknowledges)
    }

    fn unguard(&mut self, socket: &mut StationSocket) {
        socket.plain().into_iter().for_each(TcpSocket::unguard);
    }

    fn abandon(&mut self, socket: &mut StationSocket) {
        socket.plain().into_iter().for_each(TcpSocket::abandon);
    }

    fn inherit(&mut self, at: &StationPort, state: &SocketState) -> io::Result<StationSocket> {
        let mut socket = self.adopt(at, state)?;
        socket.plain().ok_or(io::ErrorKind::Unsupported)?.inherit(state)?;
        Ok(socket)
    }

    fn remind(
        &mut self,
        socket: &mut StationSocket,
        state: &SocketState,
        missing: Option<[u32; 2]>,
    ) {
        socket.plain().into_iter().for_each(|it| it.remind(state, missing));
    }

    fn beat(&mut self, incarnation: u64) {
        self.pulse.iter().for_each(|it| it.beat(incarnation as u32));
    }

    fn overheard(&mut self, socket: &StationSocket, from: u32) -> Vec<keeping::Copied> {
        match (socket, keeping::filter()) {
            (StationSocket::Tcp(it), Some(filter)) => it.overheard(filter, from),
            _ => Vec::new(),
        }
    }

    fn disown(&mut self, socket: StationSocket, station: SocketAddr) {
        if let StationSocket::Tcp(it) = socket {
            it.disown(station);
        }
    }
}

/// Fails if the node would have to drop its stations' writes for want of probes.
pub(crate) fn check_privileges(plant: &Plant, node: &str) -> Result<(), Error> {
    let needs_probes = plant.node(node).is_some_and(|it| plant.needs_probes(it));
    if needs_probes && !qgate_address::can_probe() { Err(Error::CannotProbe) } else { Ok(()) }
}

/// Looks for a step of the wall clock, so that an old one doesn't discredit later requests' stamps.
pub(crate) fn watch_wall_clock() {
    arrival::STAMPS.with_borrow_mut(arrival::Stamps::watch);
}

/// Opens a socket for stations. Their connections inherit its options.
///
/// A `floating` address may be on another machine at present.
pub(crate) fn listen(address: SocketAddr, floating: bool) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    set_connection_options(&socket)?;
    socket.set_freebind_v4(floating)?; // This also covers IPv6 sockets.
    if address.is_ipv6() {
        // IPv4 stations get in too, whatever `net.ipv6.bindv6only` says.
        socket.set_only_v6(false)?;
    }
    // The kernel then repeats a SYN-ACK once, and gives the handshake up after the 3 s that a shard counts on.
    qgate_device_io::set_handshake_retries(&socket, 1)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Has the kernel discard all further packets for a socket, until that filter is detached.
fn keep_nothing(socket: &impl AsFd) {
    let filter = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
    if let Err(error) = SockRef::from(socket).attach_filter(&[filter]) {
        tracing::error!("can't shut a socket to its stations: {error}");
    }
}

fn set_connection_options(socket: &Socket) -> io::Result<()> {
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    let probes =
        TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    socket.set_tcp_keepalive(&probes)?;
    // With this the kernel resets a silent connection even while the node is paused.
    socket.set_tcp_user_timeout(Some(STATION_SILENCE_MAX))?;
    stamped::enable(socket)
}

fn wrap(stream: std::net::TcpStream) -> io::Result<TcpSocket> {
    stream.set_nonblocking(true)?;
    Ok(TcpSocket::new(TcpStream::from_std(stream)))
}
