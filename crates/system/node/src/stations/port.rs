//! The sockets on which stations reach one controller at one address. A shard sees them as one.

use std::collections::HashMap;
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use qgate_config::Entrance;
use socket2::SockRef;

use super::socket::StationSocket;
use super::tls::{Doorbell, Greeter, TlsPort};
use super::udp::UdpPort;
use super::{BACKLOG, Listener, keep_nothing, listen, wrap};
use crate::clock;

#[derive(Debug)]
pub(crate) struct StationPort {
    entrance: Entrance,
    pub(super) tcp: Arc<TcpListener>,
    pub(super) udp: Option<Arc<UdpPort>>,
    pub(super) tls: Option<(Arc<TlsPort>, Doorbell)>,
}

impl StationPort {
    /// Opens those sockets of `entrance` that none of the present `listeners` has. An error comes
    /// with its address.
    pub(crate) fn open(
        entrance: Entrance,
        listeners: &HashMap<SocketAddr, Arc<Listener>>,
        greeter: &Greeter,
    ) -> Result<Arc<Listener>, (SocketAddr, io::Error)> {
        let former = listeners.get(&entrance.address);
        if let Some(same) = former.filter(|it| it.socket.entrance == entrance) {
            return Ok(same.clone());
        }
        let Entrance { address, is_floating, takes_udp, tls_port } = entrance;
        let opened_at = former.map_or_else(clock::now, |it| it.opened_at);
        let tcp = match former {
            Some(former) => former.socket.tcp.clone(),
            None => listen(address, is_floating).map_err(|it| (address, it))?.into(),
        };
        let udp = match former.and_then(|it| it.socket.udp.clone()) {
            _ if !takes_udp => None,
            None => Some(UdpPort::open(address).map_err(|it| (address, it))?.into()),
            kept => kept,
        };
        let open_tls = |number| {
            let address = SocketAddr::new(address.ip(), number);
            let mut all = listeners.values().map(|it| &it.socket);
            let holder = all.find(|it| {
                (it.entrance.address.ip(), it.entrance.tls_port) == (address.ip(), tls_port)
            });
            let kept = holder.and_then(|it| Some(it.tls.as_ref()?.0.clone()));
            let port = kept.map_or_else(|| greeter.open(address, is_floating), Ok);
            port.and_then(|port| Ok((port, Doorbell::new()?))).map_err(|it| (address, it))
        };
        let tls = tls_port.map(open_tls).transpose()?;
        Ok(Arc::new(Listener { socket: Self { entrance, tcp, udp, tls }, is_floating, opened_at }))
    }

    /// What becomes readable when there is a station to accept.
    pub(super) fn descriptors(&self) -> impl Iterator<Item = RawFd> {
        let udp = self.udp.as_ref().map(|it| it.as_raw_fd());
        [self.tcp.as_raw_fd()]
            .into_iter()
            .chain(udp)
            .chain(self.tls.as_ref().map(|(_, bell)| bell.as_raw_fd()))
    }

    pub(super) fn is_listening(&self) -> io::Result<bool> {
        SockRef::from(&*self.tcp).is_listener()
    }

    pub(super) fn listen(&self) -> io::Result<()> {
        // This fails only if it isn't barred.
        _ = SockRef::from(&*self.tcp).detach_filter();
        SockRef::from(&*self.tcp).listen(BACKLOG)?;
        self.udp.iter().for_each(|it| it.listen());
        self.tls.iter().try_for_each(|(port, bell)| port.listen(bell))
    }

    /// TLS needs no bar, since no request can come before the greeter has accepted its connection.
    pub(super) fn bar(&self) {
        keep_nothing(&*self.tcp);
        self.udp.iter().for_each(|it| it.bar());
    }

    /// Bars the sockets that none of the `next` listeners has, and that are about to be closed.
    pub(crate) fn bar_unless_among(&self, next: &HashMap<SocketAddr, Arc<Listener>>) {
        match next.get(&self.entrance.address) {
            None => self.bar(),
            Some(it) if it.socket.udp.is_none() => self.udp.iter().for_each(|it| it.bar()),
            Some(_) => {}
        }
    }

    pub(super) fn stop_listening(&self) {
        stop_listening(&self.tcp);
        self.udp.iter().for_each(|it| it.stop_listening());
        self.tls.iter().for_each(|(port, _)| port.stop_listening());
    }

    /// Each `turn` asks another transport first, so that a flood on one can't shut the others out.
    pub(super) fn accept(&self, turn: usize) -> io::Result<(StationSocket, SocketAddr)> {
        let none = || Err(io::ErrorKind::WouldBlock.into());
        let accept = |transport| match (transport % 3, &self.udp, &self.tls) {
            (0, ..) => {
                let (stream, station) = self.tcp.accept()?;
                Ok((StationSocket::Tcp(wrap(stream)?), station))
            }
            (1, Some(udp), _) => {
                udp.accept().map(|(it, from)| (StationSocket::Udp(it.into()), from))
            }
            (2, _, Some((tls, _))) => tls.accept().map(|(it, from)| (StationSocket::Tls(it), from)),
            _ => none(),
        };
        // The second says that TCP has stopped listening.
        let is_empty = |error: &io::Error| {
            matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::InvalidInput)
        };
        (turn..turn + 3)
            .map(accept)
            .find(|it| !it.as_ref().is_err_and(is_empty))
            .unwrap_or_else(none)
    }
}

pub(super) fn stop_listening(listener: &TcpListener) {
    let socket = SockRef::from(listener);
    // On a socket that isn't listening, this would leave a flag that all later connections inherit.
    if socket.is_listener().unwrap_or(false) {
        _ = socket.shutdown(Shutdown::Read);
    }
}
