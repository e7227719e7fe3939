//! Non-blocking TCP sockets to one controller.

mod carrying;

use std::io::{self, Write};
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::num::NonZeroU32;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use qgate_address::{Position, Way, Ways};
use qgate_cell::{Instant, SocketState};
use qgate_config::Controller;
use qgate_device::{
    Dial, DialError, Guard, Lookup, Overheard, Parting, Segment, SocketId, SocketPath, Sockets,
};
use qgate_fence::{Fence, Mark, Route, now_ns, slew_max};
use rustix::buffer::spare_capacity;
use rustix::net::RecvFlags;
use socket2::{Domain, SockRef, Socket, Type};

use crate::departure::Departure;
use crate::keepalive::{IDLE_CHECK, KEEPALIVE, Keepalives};
use crate::repair::{Repairer, Traffic};
use crate::resolver::Resolver;
use crate::sys;

/// `TC_PRIO_INTERACTIVE`: the first band of `pfifo_fast`, `prio` and `fq`.
pub(crate) const PRIORITY_INTERACTIVE: u32 = 6;
/// Gives a lost request two more chances inside the default deadline.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(8);
/// A device on Linux delays its acknowledgement of a FIN by 40 ms and a tick.
const CLOSE_TIME: Duration = Duration::from_millis(50);
/// To end a guard and begin the next takes three calls, which a busy line must not pay for each write.
const UNGUARDING_GAP: Duration = Duration::from_millis(250);
/// How long a device's program gets to close its half of a connection.
const PARTING_TIME: Duration = Duration::from_secs(1);
const DIALLED: &str = "a line uses only the sockets that it has dialled";
const HAS_OPTION: &str = "every TCP socket has this option";

/// When their process dies, the kernel closes them in the ordinary way. It resets those with a write
/// that it could still repeat, since the fence may not last as long. It also resets those from the
/// shared port if a FIN could keep that from the next connection.
pub struct TcpSockets {
    registry: Arc<Registry>,
    token_of: Box<dyn Fn(SocketId) -> Token + Send>,
    pub(crate) resolver: Resolver,
    timeout: Duration,
    has_ids: bool,
    /// By their ids.
    open: Vec<Option<Open>>,
    /// Those whose own half is closed, each with when to drop it. That resets it if the other is still open.
    parting: Vec<(Instant, TcpStream)>,
    /// The interface to leave by, whatever the routes say.
    interface: Option<NonZeroU32>,
    ways: Ways,
    /// The last handshake from the cell's source address has had no answer.
    is_shared_unanswered: bool,
    /// What would reset the first handshake of that run.
    first_abandoned: Option<u32>,
    /// Until then, what keeps the shared port is our own close, which is left to finish.
    closing_until: Instant,
    /// The device has closed a connection. If its FIN crossed ours, it would keep the port in `TIME_WAIT`.
    may_close_first: bool,
}

struct Open {
    stream: TcpStream,
    departure: Departure,
    keepalives: Keepalives,
    traffic: Traffic,
    /// There is none until a request has been overdue.
    repairer: Option<Box<Repairer>>,
    /// Whether it is at work. A healthy write would wait for memory to find that out.
    is_repairing: bool,
    /// [`sys::busy_time`] before the last send that was timed.
    busy_before: Duration,
    /// The shortest that another node has measured on it.
    round_trip: Duration,
    route: Route,
    to: SocketAddr,
    is_shared: bool,
    is_established: bool,
    is_silenced: bool,
    at_death: AtDeath,
    /// No guard ends sooner.
    guarded_until: Instant,
}

/// What the kernel does with a socket if its process dies.
#[derive(Clone, Copy, PartialEq)]
enum AtDeath {
    Close,
    ResetUntilAcknowledged,
    Reset,
}

impl Open {
    fn guard_by_reset(&mut self) {
        if self.at_death == AtDeath::Close {
            reset_on_close(&self.stream).expect(HAS_OPTION);
            self.at_death = AtDeath::ResetUntilAcknowledged;
        }
    }

    /// A reset ends some devices' servers, so it's called off once nothing can be repeated.
    fn end_guard(&mut self, now: Instant) {
        if self.at_death == AtDeath::ResetUntilAcknowledged
            && now >= self.guarded_until
            && sys::unacknowledged_bytes(&self.stream) == 0
        {
            SockRef::from(&self.stream).set_linger(None).expect(HAS_OPTION);
            (self.at_death, self.guarded_until) = (AtDeath::Close, now + UNGUARDING_GAP);
        }
    }
}

/// The way to a controller.
pub(crate) struct Aim {
    pub(crate) address: SocketAddr,
    pub(crate) route: Route,
    pub(crate) guard: Guard,
    /// The one to leave by, unless the routes may choose.
    pub(crate) interface: Option<NonZeroU32>,
}

impl TcpSockets {
    /// Sockets that will each be registered under the token that `token_of` gives it.
    pub fn new(
        fence: Fence,
        registry: Arc<Registry>,
        token_of: impl Fn(SocketId) -> Token + Send + 'static,
    ) -> Self {
        let (token_of, resolver) = (Box::new(token_of), Resolver::new(fence));
        let (timeout, has_ids, open) = Default::default();
        Self {
            registry,
            token_of,
            resolver,
            timeout,
            has_ids,
            open,
            parting: Vec::new(),
            interface: None,
            ways: Ways::default(),
            is_shared_unanswered: false,
            first_abandoned: None,
            closing_until: Instant::default(),
            may_close_first: false,
        }
    }

    /// Has sockets that no fence guards leave by `interface`, if one is given.
    pub fn with_interface(self, interface: Option<NonZeroU32>) -> Self {
        Self { interface, ..self }
    }

    /// Keeps the sockets from reaching the gate at an address that it shares with the controller.
    pub fn with_ways(self, ways: Ways) -> Self {
        Self { ways, ..self }
    }

    pub(crate) fn register(
        &self,
        id: SocketId,
        socket: &mut impl mio::event::Source,
        interest: Interest,
    ) -> io::Result<()> {
        self.registry.register(socket, (self.token_of)(id), interest)
    }

    pub(crate) fn aim(&mut self) -> Result<Aim, DialError> {
        let (address, route) = self.resolver.target()?;
        let guard = match &route {
            Route::Fenced(_) | Route::FencedLoopback => Guard::Fence,
            Route::Loopback => Guard::Loopback,
            Route::Unfenced => Guard::None,
            Route::Unknown => return Err(DialError::NoRoute),
            Route::Broken(why) => return Err(DialError::FenceDown(why.clone())),
        };
        let interface = match (self.ways.to(address.ip()), &route) {
            (Way::Any, &Route::Fenced(fenced)) => Some(fenced),
            (Way::Any, _) => self.interface,
            (Way::Only(isolated), Route::Unfenced) => Some(isolated),
            (Way::Only(isolated), &Route::Fenced(fenced)) if fenced == isolated => Some(isolated),
            _ => return Err(DialError::NoRoute),
        };
        Ok(Aim { address, route, guard, interface })
    }

    fn try_dial(&mut self, id: SocketId, dial: Dial) -> Result<SocketPath, DialError> {
        let aim @ Aim { address, guard, .. } = self.aim()?;
        let (socket, retransmit_after) = self.socket_for(&aim)?;
        if dial.is_ping {
            socket.set_tcp_quickack(false)?; // This holds back the handshake's last segment.
            reset_on_close(&socket)?;
        }
        if let Some(source) = dial.source {
            // Loopback has all its addresses. On Linux the option serves IPv6 too.
            let bound = if dial.is_shared && !qgate_netlink::stays_on_loopback(source.ip()) {
                let is_foreign = socket.set_ip_transparent_v4(true);
                is_foreign.and_then(|()| qgate_address::bind_beside_listeners(&socket, source))
            } else {
                socket.bind(&source.into())
            };
            bound.map_err(|it| DialError::SourceUnavailable(source, it))?;
        }
        // A firewall may remember this node's last connection, and then stop the reset of its successor's.
        if let (true, Some(SocketAddr::V4(from)), SocketAddr::V4(to)) =
            (dial.is_shared, dial.source, address)
        {
            _ = qgate_netlink::forget_connection(from, to);
        }
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => {
                return Err(error.into());
            }
            _ => {}
        }
        let stream = TcpStream::from_std(socket.into());
        let source = stream.local_addr()?;
        // Retries at a closed port of this machine can draw that very port, and connect to themselves.
        if source == address {
            return Err(DialError::Failed(io::ErrorKind::ConnectionRefused.into()));
        }
        // The controller may hold an earlier leader's connection, and have no answer left for a SYN.
        if dial.is_shared
            && std::mem::replace(&mut self.is_shared_unanswered, true)
            && let (SocketAddr::V4(from), SocketAddr::V4(to)) = (source, address)
        {
            // Without this the handshake only takes longer.
            _ = qgate_address::tickle(from, to);
        }
        self.keep(id, stream, aim, dial.is_shared)?;
        Ok(SocketPath { source, guard, retransmit_after })
    }

    /// Runs `connect`, and once more if a killed process's connection was keeping the shared port.
    fn with_port<T>(
        &mut self,
        source: SocketAddr,
        connect: impl Fn(&mut Self) -> Result<T, DialError>,
    ) -> Result<T, DialError> {
        let result = connect(self);
        if let Err(DialError::Failed(error) | DialError::SourceUnavailable(_, error)) = &result
            && matches!(error.kind(), io::ErrorKind::AddrNotAvailable | io::ErrorKind::AddrInUse)
            && self.now() >= self.closing_until
            && qgate_address::can_free_ports()
            && let Ok(Aim { address: SocketAddr::V4(to), interface, .. }) = self.aim()
            && let SocketAddr::V4(from) = source
            && qgate_netlink::end_orphan(from, to, interface.map_or(0, u32::from)).unwrap_or(false)
        {
            return connect(self);
        }
        result
    }

    /// A new socket, and how soon it repeats a lost segment if that is within milliseconds.
    fn socket_for(&self, aim: &Aim) -> io::Result<(Socket, Option<Duration>)> {
        let socket =
            Socket::new(Domain::for_address(aim.address), Type::STREAM.nonblocking(), None)?;
        self.set_options(&socket)?;
        let mut retransmit_after = None;
        if let Route::Fenced(_) = aim.route {
            retransmit_after =
                Some(RETRANSMIT_AFTER).filter(|&it| sys::retransmit_after(&socket, it));
        }
        if aim.interface.is_some() {
            socket.bind_device_by_index_v4(aim.interface)?; // On Linux this serves IPv6 too.
        }
        Ok((socket, retransmit_after))
    }

    fn keep(
        &mut self,
        id: SocketId,
        mut stream: TcpStream,
        Aim { address, route, interface, .. }: Aim,
        is_shared: bool,
    ) -> io::Result<()> {
        self.register(id, &mut stream, Interest::READABLE | Interest::WRITABLE)?;
        self.open.resize_with(self.open.len().max(id.0 + 1), || None);
        self.open[id.0] = Some(Open {
            stream,
            departure: Departure::default(),
            keepalives: Keepalives::default(),
            traffic: Traffic { sent: 0, received: 0, mark: Mark::NONE, interface },
            repairer: None,
            is_repairing: false,
            busy_before: Duration::ZERO,
            round_trip: Duration::MAX,
            route,
            to: address,
            is_shared,
            is_established: false,
            is_silenced: false,
            at_death: AtDeath::Close,
            guarded_until: Instant::default(),
        });
        Ok(())
    }

    /// Resets a handshake from the shared port, as Linux doesn't. lwIP would keep its half, and
    /// ignore every later SYN. The reset of the first in an outage may be all that was lost.
    fn abandon(&mut self, open: &Open) -> io::Result<()> {
        if let (SocketAddr::V4(from), SocketAddr::V4(to)) = (open.stream.local_addr()?, open.to) {
            let sequence = qgate_address::sequence_after_syn(&open.stream)?;
            let first = self.first_abandoned.replace(self.first_abandoned.unwrap_or(sequence));
            first
                .into_iter()
                .chain([sequence])
                .try_for_each(|it| qgate_address::reset(from, to, it))?;
        }
        Ok(())
    }

    fn set_options(&self, socket: &Socket) -> io::Result<()> {
        socket.set_reuse_address(true)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_priority(PRIORITY_INTERACTIVE)?;
        // These notice a pulled cable on an idle line, and end the socket of a paused process
        // before its mark can wrap around.
        socket.set_tcp_keepalive(&KEEPALIVE)?;
        socket.set_tcp_user_timeout(self.user_timeout())
    }

    fn user_timeout(&self) -> Option<Duration> {
        Some(self.timeout + 2 * IDLE_CHECK)
    }

    fn get_mut(&mut self, id: SocketId) -> &mut Open {
        self.open[id.0].as_mut().expect(DIALLED)
    }

    fn get(&self, id: SocketId) -> &Open {
        self.open[id.0].as_ref().expect(DIALLED)
    }
}

fn reset_on_close(socket: &impl AsFd) -> io::Result<()> {
    SockRef::from(socket).set_linger(Some(Duration::ZERO))
}

fn ask_for_acknowledgement(stream: &TcpStream, info: &libc::tcp_info) -> bool {
    let position = Position::of(stream, info, sys::unacknowledged_bytes(stream));
    position.and_then(|it| it.probe()).is_ok()
}

/// Until when payload is sure to pass under a mark that stops it by `limit`, and that mark.
pub(crate) fn mark_until(limit: Instant) -> (Instant, Mark) {
    match limit {
        Instant::NEVER => (limit, Mark::NONE),
        _ => (limit - slew_max(limit.since(Instant(now_ns()))), Mark::until(limit.0)),
    }
}

impl Sockets for TcpSockets {
    fn now(&self) -> Instant {
        Instant(now_ns())
    }

    fn configure(&mut self, settings: &Controller) {
        self.resolver.set_address(&settings.address);
        (self.timeout, self.has_ids) = (settings.timeout, settings.has_ids());
    }

    fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
        for open in self.open.iter().flatten() {
            SockRef::from(&open.stream)
                .set_tcp_user_timeout(self.user_timeout())
                .expect(HAS_OPTION);
        }
    }

    fn look_up(&self) -> Lookup {
        self.resolver.look_up()
    }

    fn set_destination(&mut self, ip: IpAddr) {
        self.resolver.set_destination(ip);
    }

    fn dial(&mut self, id: SocketId, dial: Dial) -> Result<SocketPath, DialError> {
        let dialled = match dial.source.filter(|_| dial.is_shared) {
            Some(source) => self.with_port(source, |it| it.try_dial(id, dial)),
            None => self.try_dial(id, dial),
        };
        dialled.inspect_err(|_| self.resolver.note_failure())
    }

    fn is_established(&mut self, id: SocketId) -> io::Result<bool> {
        let may_close_first = self.may_close_first;
        let open = self.get_mut(id);
        open.is_established = open.stream.peer_addr().is_ok();
        let (is_established, error) = (open.is_established, open.stream.take_error()?);
        if open.is_shared
            && is_established
            && (may_close_first || open.to.is_ipv6() || !qgate_address::can_free_ports())
        {
            reset_on_close(&open.stream)?;
            open.at_death = AtDeath::Reset;
        }
        if open.is_shared && (is_established || error.is_some()) {
            (self.is_shared_unanswered, self.first_abandoned) = (false, None);
        }
        if is_established {
            self.resolver.note_success();
        }
        error.map_or(Ok(is_established), Err)
    }

    fn is_current(&self, id: SocketId) -> bool {
        self.resolver.leads_by(&self.get(id).route)
    }

    fn least_round_trip(&self, id: SocketId) -> Duration {
        let open = self.get(id);
        sys::least_round_trip(&open.stream).min(open.round_trip)
    }

    fn fence(&mut self, id: SocketId, limit: Instant) -> io::Result<Instant> {
        let (passes_until, mark) = mark_until(limit);
        let Open { stream, traffic, repairer, is_repairing, .. } = self.get_mut(id);
        repairer.iter_mut().filter(|_| *is_repairing).for_each(|it| it.recall_copies());
        SockRef::from(&*stream).set_mark(mark.bits())?;
        traffic.mark = mark;
        Ok(passes_until)
    }

    fn send(&mut self, now: Instant, id: SocketId, bytes: &[u8]) -> io::Result<usize> {
        // Without ids, the reply to a read that left late could pass for a successor's.
        if !self.has_ids {
            self.get_mut(id).guard_by_reset();
        }
        let Open { stream, departure, traffic, .. } = self.get_mut(id);
        let len = stream.write(bytes)?;
        traffic.sent += len as u64;
        departure.note_sent(now, Instant(now_ns()));
        Ok(len)
    }

    fn sent_at(&self, id: SocketId) -> Option<Instant> {
        let Open { stream, departure, .. } = self.get(id);
        departure.time(stream, || self.now())
    }

    fn time_next_send(&mut self, id: SocketId) {
        let open = self.get_mut(id);
        let info = sys::tcp_info(&open.stream);
        open.busy_before = sys::busy_time(&info);
        open.departure.prepare(&info);
        open.guard_by_reset();
    }

    fn time_to_acknowledge(&self, id: SocketId) -> Option<Range<Duration>> {
        let open = self.get(id);
        let (busy, tick) = (
            sys::busy_time(&sys::tcp_info(&open.stream)).checked_sub(open.busy_before)?,
            sys::tick(),
        );
        Some(busy.saturating_sub(tick)..busy + tick)
    }

    fn receive(&mut self, now: Instant, id: SocketId, input: &mut Vec<u8>) -> io::Result<usize> {
        let Open { stream, traffic, .. } = self.get_mut(id);
        let len = rustix::net::recv(&*stream, spare_capacity(input), RecvFlags::empty())?.0;
        traffic.received += len as u64;
        self.may_close_first |= len == 0;
        self.get_mut(id).end_guard(now);
        Ok(len)
    }

    fn acknowledge(&mut self, id: SocketId) -> io::Result<()> {
        SockRef::from(&self.get(id).stream).set_tcp_quickack(true)
    }

    fn ask_for_acknowledgement(&mut self, id: SocketId) -> bool {
        let stream = &self.get(id).stream;
        ask_for_acknowledgement(stream, &sys::tcp_info(stream))
    }

    fn tend(&mut self, id: SocketId) -> Option<Duration> {
        let now = self.now();
        self.get_mut(id).end_guard(now);
        let Open { stream, keepalives, .. } = self.get_mut(id);
        let info = sys::tcp_info(&*stream);
        keepalives.tend(&info, || ask_for_acknowledgement(stream, &info))
    }

    fn can_interject(&self, id: SocketId) -> bool {
        !matches!(self.get(id).route, Route::Loopback | Route::FencedLoopback)
    }

    fn interject(&mut self, id: SocketId, segment: Segment<'_>) -> io::Result<()> {
        let Open { stream, traffic, repairer, is_repairing, .. } =
            self.open[id.0].as_mut().expect(DIALLED);
        *is_repairing = true;
        let unprivileged = |error: io::Error| match error.kind() {
            io::ErrorKind::PermissionDenied => io::ErrorKind::Unsupported.into(),
            _ => error,
        };
        let repairer = match repairer {
            Some(repairer) => repairer,
            None => repairer.insert(Repairer::new(stream, *traffic).map_err(unprivileged)?.into()),
        };
        repairer.listen(*traffic, &self.registry, (self.token_of)(id)).map_err(unprivileged)?;
        repairer.interject(*traffic, segment)
    }

    fn overhear(&mut self, id: SocketId) -> Option<Overheard> {
        let Open { traffic, repairer, .. } = self.get_mut(id);
        repairer.as_mut()?.overhear(*traffic)
    }

    fn stop_overhearing(&mut self, id: SocketId) {
        let open = self.get_mut(id);
        open.repairer.iter_mut().for_each(|it| it.rest());
        open.is_repairing = false;
    }

    fn unacknowledged_bytes(&self, id: SocketId) -> u64 {
        sys::unacknowledged_bytes(&self.get(id).stream)
    }

    fn unsent_bytes(&self, id: SocketId) -> u64 {
        sys::unsent_bytes(&self.get(id).stream)
    }

    fn half_close(&mut self, id: SocketId) -> io::Result<()> {
        self.get(id).stream.shutdown(std::net::Shutdown::Write)
    }

    fn finish(&mut self, id: SocketId, parting: Parting) {
        let Some(open) = &self.open[id.0] else { return };
        let prepare = |stream: &TcpStream| match parting {
            Parting::Patient if !open.is_shared => {
                qgate_address::close_briskly(stream).and_then(|()| stream.shutdown(Shutdown::Write))
            }
            Parting::Patient => qgate_address::close_leaving_port(stream),
            Parting::Brisk if !open.is_shared => qgate_address::close_briskly(stream),
            Parting::Brisk => qgate_address::close_leaving_port(stream)
                .and_then(|()| qgate_address::close_briskly(stream)),
        };
        if open.is_silenced || open.stream.peer_addr().is_err() || prepare(&open.stream).is_err() {
            return self.close(id);
        }
        if open.is_shared {
            (self.is_shared_unanswered, self.first_abandoned) = (false, None);
            self.closing_until = self.now() + CLOSE_TIME;
        }
        let Open { mut stream, is_shared, .. } = self.open[id.0].take().expect(DIALLED);
        // The next handshake from the shared port frees the device's socket.
        if parting == Parting::Patient
            && !is_shared
            && self.registry.deregister(&mut stream).is_ok()
        {
            self.parting.push((self.now() + PARTING_TIME, stream));
        }
    }

    fn sweep(&mut self) -> Instant {
        if !self.parting.is_empty() {
            let now = self.now();
            self.parting.retain(|it| now < it.0);
        }
        self.parting.first().map_or(Instant::NEVER, |it| it.0)
    }

    fn close(&mut self, id: SocketId) {
        let Some(open) = self.open[id.0].take() else { return };
        reset_on_close(&open.stream).expect(HAS_OPTION);
        if open.is_silenced {
            // This fails only without the privilege that a source address needs anyway.
            _ = qgate_address::silence(&open.stream);
        }
        if open.is_shared && !open.is_established && self.is_shared_unanswered {
            // Without this the next handshake only takes longer.
            _ = self.abandon(&open);
        }
        if !open.is_established {
            self.resolver.note_failure();
        }
    }

    fn silence(&mut self, id: SocketId) {
        self.get_mut(id).is_silenced = true;
    }

    fn park(&mut self, id: SocketId) -> io::Result<SocketState> {
        self.try_park(id)
    }

    fn adopt(
        &mut self,
        id: SocketId,
        source: SocketAddr,
        state: &SocketState,
        round_trip: Duration,
    ) -> Result<SocketPath, DialError> {
        self.with_port(source, |it| it.try_adopt(id, source, state, round_trip))
    }

    fn reset_parked(&mut self, source: SocketAddr, state: &SocketState) {
        // Without this, the device finds out by its keepalives or the next handshake.
        if let Ok(aim) = self.aim() {
            _ = self.restore(&aim, source, state).and_then(|(stream, _)| reset_on_close(&stream));
        }
    }
}
