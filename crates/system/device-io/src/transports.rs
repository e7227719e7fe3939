//! The sockets to one controller, by the transport that its settings name.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::Interest;
use mio::unix::SourceFd;
use qgate_cell::{Instant, SocketState};
use qgate_config::{Controller, Protocol};
use qgate_device::{
    Dial, DialError, Lookup, Overheard, Parting, Segment, SocketId, SocketPath, Sockets,
};

use crate::TcpSockets;
use crate::sockets::{Aim, mark_until};
use crate::udp::UdpLink;

/// TCP sockets, or UDP ones that take the same way. UDP has no handshake and acknowledges nothing.
pub struct DeviceSockets {
    tcp: TcpSockets,
    /// By their ids. It is empty unless the controller speaks UDP.
    udp: Vec<Option<Box<UdpLink>>>,
}

impl DeviceSockets {
    fn udp(&self, id: SocketId) -> Option<&UdpLink> {
        self.udp.get(id.0)?.as_deref()
    }

    fn udp_mut(&mut self, id: SocketId) -> Option<&mut UdpLink> {
        self.udp.get_mut(id.0)?.as_deref_mut()
    }

    fn dial_udp(&mut self, id: SocketId, dial: Dial) -> Result<SocketPath, DialError> {
        // The cell's chain has yet to say that this controller does without the source address.
        if let Some(source) = dial.source.filter(|_| dial.is_shared) {
            return Err(DialError::SourceUnavailable(source, io::ErrorKind::Unsupported.into()));
        }
        let Aim { address, route, guard, interface } = self.tcp.aim()?;
        let link = UdpLink::open(address, route, interface)?;
        self.tcp.register(id, &mut SourceFd(&link.socket.as_raw_fd()), Interest::READABLE)?;
        let source = link.socket.local_addr()?.as_socket().expect("it is of IPv4 or IPv6");
        self.udp[id.0] = Some(link.into());
        Ok(SocketPath { source, guard, retransmit_after: None })
    }
}

impl From<TcpSockets> for DeviceSockets {
    fn from(tcp: TcpSockets) -> Self {
        Self { tcp, udp: Vec::new() }
    }
}

impl Sockets for DeviceSockets {
    fn now(&self) -> Instant {
        self.tcp.now()
    }

    fn configure(&mut self, settings: &Controller) {
        self.tcp.configure(settings);
        let count = if settings.protocol == Protocol::Udp { SocketId::COUNT_MAX } else { 0 };
        self.udp.resize_with(count, || None);
    }

    fn set_timeout(&mut self, timeout: Duration) {
        self.tcp.set_timeout(timeout);
    }

    fn look_up(&self) -> Lookup {
        self.tcp.look_up()
    }

    fn set_destination(&mut self, ip: IpAddr) {
        self.tcp.set_destination(ip);
    }

    fn dial(&mut self, id: SocketId, dial: Dial) -> Result<SocketPath, DialError> {
        match self.udp.is_empty() {
            true => self.tcp.dial(id, dial),
            false => self.dial_udp(id, dial).inspect_err(|_| self.tcp.resolver.note_failure()),
        }
    }

    fn is_established(&mut self, id: SocketId) -> io::Result<bool> {
        if self.udp.is_empty() { self.tcp.is_established(id) } else { Ok(true) }
    }

    fn is_current(&self, id: SocketId) -> bool {
        self.udp(id)
            .map_or_else(|| self.tcp.is_current(id), |it| self.tcp.resolver.leads_by(&it.route))
    }

    fn least_round_trip(&self, id: SocketId) -> Duration {
        if self.udp.is_empty() { self.tcp.least_round_trip(id) } else { Duration::ZERO }
    }

    fn fence(&mut self, id: SocketId, limit: Instant) -> io::Result<Instant> {
        let Some(link) = self.udp(id) else { return self.tcp.fence(id, limit) };
        let (passes_until, mark) = mark_until(limit);
        link.socket.set_mark(mark.bits()).map(|()| passes_until)
    }

    fn send(&mut self, now: Instant, id: SocketId, bytes: &[u8]) -> io::Result<usize> {
        let Some(link) = self.udp_mut(id) else { return self.tcp.send(now, id, bytes) };
        link.send(now, bytes)
    }

    fn sent_at(&self, id: SocketId) -> Option<Instant> {
        self.udp(id).map_or_else(|| self.tcp.sent_at(id), |it| it.sent_at)
    }

    fn time_next_send(&mut self, id: SocketId) {
        if self.udp.is_empty() {
            self.tcp.time_next_send(id);
        }
    }

    fn time_to_acknowledge(&self, id: SocketId) -> Option<Range<Duration>> {
        self.udp.is_empty().then(|| self.tcp.time_to_acknowledge(id))?
    }

    fn receive(&mut self, now: Instant, id: SocketId, input: &mut Vec<u8>) -> io::Result<usize> {
        let Some(link) = self.udp_mut(id) else { return self.tcp.receive(now, id, input) };
        let len = link.receive(input)?;
        if !std::mem::replace(&mut link.has_been_answered, true) {
            self.tcp.resolver.note_success();
        }
        Ok(len)
    }

    fn acknowledge(&mut self, id: SocketId) -> io::Result<()> {
        if self.udp.is_empty() { self.tcp.acknowledge(id) } else { Ok(()) }
    }

    fn ask_for_acknowledgement(&mut self, id: SocketId) -> bool {
        self.udp.is_empty() && self.tcp.ask_for_acknowledgement(id)
    }

    fn tend(&mut self, id: SocketId) -> Option<Duration> {
        self.udp.is_empty().then(|| self.tcp.tend(id))?
    }

    fn can_interject(&self, id: SocketId) -> bool {
        self.udp.is_empty() && self.tcp.can_interject(id)
    }

    fn interject(&mut self, id: SocketId, segment: Segment<'_>) -> io::Result<()> {
        match (self.udp(id), segment) {
            (None, segment) => self.tcp.interject(id, segment),
            (Some(link), Segment::Copy { bytes, .. }) => link.socket.send(bytes).map(drop),
            (Some(_), _) => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    fn overhear(&mut self, id: SocketId) -> Option<Overheard> {
        self.udp.is_empty().then(|| self.tcp.overhear(id))?
    }

    fn stop_overhearing(&mut self, id: SocketId) {
        if self.udp.is_empty() {
            self.tcp.stop_overhearing(id);
        }
    }

    fn unacknowledged_bytes(&self, id: SocketId) -> u64 {
        if self.udp.is_empty() { self.tcp.unacknowledged_bytes(id) } else { u64::MAX }
    }

    fn unsent_bytes(&self, id: SocketId) -> u64 {
        if self.udp.is_empty() { self.tcp.unsent_bytes(id) } else { 0 }
    }

    fn half_close(&mut self, id: SocketId) -> io::Result<()> {
        if self.udp.is_empty() { self.tcp.half_close(id) } else { Ok(()) }
    }

    fn sweep(&mut self) -> Instant {
        self.tcp.sweep()
    }

    fn finish(&mut self, id: SocketId, parting: Parting) {
        if self.udp.is_empty() { self.tcp.finish(id, parting) } else { self.close(id) }
    }

    fn close(&mut self, id: SocketId) {
        let Some(link) = self.udp.get_mut(id.0) else { return self.tcp.close(id) };
        if link.take().is_some_and(|it| !it.has_been_answered) {
            self.tcp.resolver.note_failure();
        }
    }

    fn silence(&mut self, id: SocketId) {
        if self.udp.is_empty() {
            self.tcp.silence(id);
        }
    }

    // Only TCP comes from a shared address.
    fn park(&mut self, id: SocketId) -> io::Result<SocketState> {
        self.tcp.park(id)
    }

    fn adopt(
        &mut self,
        id: SocketId,
        source: SocketAddr,
        state: &SocketState,
        round_trip: Duration,
    ) -> Result<SocketPath, DialError> {
        match self.udp.is_empty() {
            true => self.tcp.adopt(id, source, state, round_trip),
            false => Err(DialError::Failed(io::ErrorKind::Unsupported.into())),
        }
    }

    fn reset_parked(&mut self, source: SocketAddr, state: &SocketState) {
        self.tcp.reset_parked(source, state);
    }
}
