//! A port for TLS, where the greeter leaves connections for an event loop.

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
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

/// Connections that wait for a loop. More are closed.
const READY_MAX: usize = 256;

pub(crate) struct TlsPort {
    pub(super) listener: TcpListener,
    /// The plain port of the controller that it leads to.
    owner: AtomicU16,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Set while it listens.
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
        Self { listener, owner: AtomicU16::new(0), state: Mutex::default() }
    }

    pub(crate) fn listen(&self, owner: u16, bell: &Doorbell) -> io::Result<()> {
        self.owner.store(owner, Ordering::Relaxed);
        self.state.lock().bell = Some(bell.clone());
        // Some may wait from before a reload.
        bell.ring();
        SockRef::from(&self.listener).listen(BACKLOG)
    }

    pub(crate) fn stop_listening(&self) {
        port::stop_listening(&self.listener);
        let mut state = self.state.lock();
        (state.bell, state.stops) = (None, state.stops + 1);
        state.ready.drain(..).for_each(|(mut it, _)| it.reset_on_close());
    }

    pub(crate) fn accept(&self) -> io::Result<(Box<TlsStation>, SocketAddr)> {
        let (mut socket, station) =
            self.state.lock().ready.pop_front().ok_or(io::ErrorKind::WouldBlock)?;
        socket.owner = self.owner();
        Ok((socket, station))
    }

    pub(super) fn owner(&self) -> u16 {
        self.owner.load(Ordering::Relaxed)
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
        if state.stops != stops || state.ready.len() == READY_MAX {
            return socket.reset_on_close();
        }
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
