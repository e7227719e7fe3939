//! A port for TLS, where the greeter leaves connections for an event loop.

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::{fmt, io};

use qgate_cell::Instant;
use qgate_priority::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use socket2::SockRef;

use super::TlsStation;
use super::peer::Refusal;
use crate::clock;
use crate::stations::{BACKLOG, port};
use crate::throttle::HostThrottle;

/// While so many connections wait for a loop, no further handshake begins.
const READY_MAX: usize = 256;

pub(crate) struct TlsPort {
    pub(super) listener: TcpListener,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Set once it has listened.
    bell: Option<Doorbell>,
    /// Counts the times that it has stopped. A handshake that spans one is void, since the station
    /// may have been with another holder of the address meanwhile.
    stops: u64,
    ready: VecDeque<(Box<TlsStation>, SocketAddr)>,
    refusal_log: HostThrottle,
    last_refusal: Option<(String, Instant)>,
}

/// Has a loop look at one of its ports.
#[derive(Clone, Debug)]
pub(crate) struct Doorbell(Arc<OwnedFd>);

impl TlsPort {
    pub(super) fn new(listener: TcpListener) -> Self {
        port::stop_listening(&listener);
        Self { listener, state: Mutex::default() }
    }

    pub(crate) fn listen(&self, bell: &Doorbell) -> io::Result<()> {
        self.state.lock().bell = Some(bell.clone());
        // Some may wait from before a reload.
        bell.ring();
        SockRef::from(&self.listener).listen(BACKLOG)
    }

    pub(crate) fn stop_listening(&self) {
        port::stop_listening(&self.listener);
        let mut state = self.state.lock();
        state.stops += 1;
        state.ready.iter_mut().for_each(|(it, _)| it.is_void = true);
    }

    pub(crate) fn accept(&self) -> io::Result<(Box<TlsStation>, SocketAddr)> {
        Ok(self.state.lock().ready.pop_front().ok_or(io::ErrorKind::WouldBlock)?)
    }

    pub(super) fn is_full(&self) -> bool {
        self.state.lock().ready.len() >= READY_MAX
    }

    /// Which station it last refused and why, and when.
    pub(crate) fn last_refusal(&self) -> Option<(String, Instant)> {
        self.state.lock().last_refusal.clone()
    }

    pub(super) fn stops(&self) -> u64 {
        self.state.lock().stops
    }

    /// Takes a connection that was accepted after so many `stops`.
    pub(super) fn hand_in(&self, mut socket: Box<TlsStation>, station: SocketAddr, stops: u64) {
        let mut state = self.state.lock();
        // Its loop must count the writes that it has brought.
        socket.is_void = state.stops != stops;
        state.ready.push_back((socket, station));
        let bell = state.bell.clone();
        drop(state);
        bell.inspect(Doorbell::ring);
    }

    pub(super) fn note_refusal(&self, station: SocketAddr, why: &Refusal) {
        let (now, host) = (clock::instant(), station.ip().to_canonical());
        let words = why.is_of_a_station().then(|| format!("{host} was refused TLS: {why}"));
        let mut state = self.state.lock();
        if let Some(words) = words {
            state.last_refusal = Some((words, now));
        }
        let count = state.refusal_log.admit(now, host);
        drop(state);
        if let Some(count) = count {
            let port = self.listener.local_addr().ok().map(tracing::field::display);
            tracing::warn!(%station, port, count, "refused a TLS station: {why}");
        }
    }
}

impl fmt::Debug for TlsPort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.listener.fmt(f)
    }
}

impl Doorbell {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?.into()))
    }

    /// Each write is an edge for `epoll`, so the count is never read.
    fn ring(&self) {
        rustix::io::write(&self.0, &1u64.to_ne_bytes()).expect("the count has 64 bits");
    }
}

impl AsRawFd for Doorbell {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}
