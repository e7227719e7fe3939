//! A station's socket, whatever carries it.

use std::io;

use qgate_cell::{Instant, Now};
use qgate_station::{Position, Received, Socket, TcpState};
use qgate_types::Carrier;

use super::tcp::TcpSocket;
use super::tls::TlsStation;
use super::udp::UdpStation;

/// The rarer kinds are boxed, so that they make no TCP connection larger.
pub(crate) enum StationSocket {
    Tcp(TcpSocket),
    Udp(Box<UdpStation>),
    Tls(Box<TlsStation>),
}

impl StationSocket {
    /// The connection, if it's plain TCP. No other kind can outlive its node.
    pub(super) fn plain(&mut self) -> Option<&mut TcpSocket> {
        if let Self::Tcp(it) = self { Some(it) } else { None }
    }
}

macro_rules! with_each {
    ($socket:expr, $it:ident => $call:expr) => {
        match $socket {
            StationSocket::Tcp($it) => $call,
            StationSocket::Udp($it) => $call,
            StationSocket::Tls($it) => $call,
        }
    };
}

impl Socket for StationSocket {
    type Probe = qgate_address::Position;

    fn carrier(&self) -> &Carrier {
        with_each!(self, it => it.carrier())
    }

    fn instant(&mut self) -> Instant {
        with_each!(self, it => it.instant())
    }

    fn receive(&mut self, buffer: &mut [u8], empty_at: Now, now: Now) -> io::Result<Received> {
        with_each!(self, it => it.receive(buffer, empty_at, now))
    }

    fn peek(&mut self, buffer: &mut [u8]) -> usize {
        with_each!(self, it => it.peek(buffer))
    }

    fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        with_each!(self, it => it.send(bytes))
    }

    fn acknowledge(&mut self) {
        with_each!(self, it => it.acknowledge())
    }

    fn state(&mut self) -> TcpState {
        with_each!(self, it => it.state())
    }

    fn unacknowledged(&mut self) -> u64 {
        with_each!(self, it => it.unacknowledged())
    }

    fn locate(&mut self) -> io::Result<(Position, Self::Probe)> {
        with_each!(self, it => it.locate())
    }

    fn probe(&mut self, probe: Self::Probe, acknowledges: bool) -> io::Result<()> {
        with_each!(self, it => it.probe(probe, acknowledges))
    }
}
