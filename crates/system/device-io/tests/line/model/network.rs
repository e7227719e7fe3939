//! TCP in memory. It ends connections and delays acknowledgements as Linux does.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use qgate_cell::Instant;
use qgate_config::Controller;
use qgate_device::{Dial, DialError, Guard, Parting, SocketId, SocketPath, Sockets};

use super::clock::{self, now};
use crate::rig::Network;

const ACK_DELAY: Duration = Duration::from_millis(40);

type Listener = Box<dyn FnMut(Stream)>;

thread_local! {
    static LISTENERS: RefCell<BTreeMap<SocketAddr, Listener>> = RefCell::default();
    static LAST_PORT: Cell<u16> = const { Cell::new(1024) };
}

/// The node's sockets.
#[derive(Default)]
pub(super) struct Memory {
    target: Option<SocketAddr>,
    /// A pause of the process between the line's look at the clock and its send.
    pub(super) pause_on_send: Duration,
    sent_at: Instant,
    /// By their ids. One whose handshake was refused has no connection.
    open: BTreeMap<usize, Option<Stream>>,
}

/// A connection. Its public methods are the device's end.
#[derive(Clone, Default)]
pub(super) struct Stream(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    to_device: Vec<u8>,
    to_node: VecDeque<u8>,
    /// How many bytes the device's TCP has yet to acknowledge, and when it will unless it sends first.
    unacknowledged: (u64, Instant),
    /// How the device has ended its half, if it has.
    end: Option<End>,
    /// Whether the device answers further bytes with a reset.
    refuses_bytes: bool,
    is_cut: bool,
    is_reset: bool,
    is_ended_by_node: bool,
    is_reset_by_node: bool,
    has_news: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum End {
    Fin,
    Reset,
}

pub(super) fn unused_address() -> SocketAddr {
    LAST_PORT.set(LAST_PORT.get() + 1);
    (Ipv4Addr::LOCALHOST, LAST_PORT.get()).into()
}

pub(super) fn listen(address: SocketAddr, accept: impl FnMut(Stream) + 'static) {
    LISTENERS.with_borrow_mut(|listeners| listeners.insert(address, Box::new(accept)));
}

pub(super) fn stop_listening(address: SocketAddr) {
    LISTENERS.with_borrow_mut(|listeners| listeners.remove(&address));
}

impl Stream {
    pub(super) fn is_readable(&self) -> bool {
        !self.0.borrow().to_device.is_empty() || !self.is_open()
    }

    pub(super) fn is_open(&self) -> bool {
        let state = self.0.borrow();
        !state.refuses_bytes && !state.is_ended_by_node
    }

    pub(super) fn was_reset_by_node(&self) -> bool {
        self.0.borrow().is_reset_by_node
    }

    /// Takes all that has arrived.
    pub(super) fn read(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.borrow_mut().to_device)
    }

    pub(super) fn write(&self, bytes: &[u8]) {
        let state = &mut *self.0.borrow_mut();
        if state.end.is_none() {
            state.to_node.extend(bytes);
            (state.unacknowledged.0, state.has_news) = (0, true);
        }
    }

    /// Sends no more, but goes on reading.
    pub(super) fn half_close(&self) {
        self.write(&[]);
        self.0.borrow_mut().end.get_or_insert(End::Fin);
    }

    /// From now on, what the node sends is lost.
    pub(super) fn cut(&self) {
        self.0.borrow_mut().is_cut = true;
    }

    pub(super) fn hang_up(&self) {
        self.half_close();
        self.0.borrow_mut().refuses_bytes = true;
    }

    pub(super) fn reset(&self) {
        let state = &mut *self.0.borrow_mut();
        state.end.get_or_insert(End::Reset);
        (state.refuses_bytes, state.is_reset, state.has_news) = (true, true, true);
    }

    /// Closes the device's socket, which is a reset if bytes are left unread.
    pub(super) fn close(&self) {
        let is_all_read = self.0.borrow().to_device.is_empty();
        if is_all_read { self.hang_up() } else { self.reset() }
    }
}

impl Memory {
    fn stream(&self, socket: SocketId) -> &Stream {
        self.open[&socket.0].as_ref().expect("the socket is connected")
    }
}

impl Network for Memory {
    type Sockets = Self;

    fn now() -> Instant {
        now()
    }

    fn sockets(&mut self) -> &mut Self {
        self
    }

    fn wait(&mut self, until: Instant) -> Vec<(SocketId, bool)> {
        loop {
            clock::tick();
            let news = self.open.iter().filter_map(|(&socket, stream)| {
                let state = &mut *stream.as_ref()?.0.borrow_mut();
                std::mem::take(&mut state.has_news)
                    .then_some((SocketId(socket), state.end.is_some()))
            });
            let news = Vec::from_iter(news);
            if !news.is_empty() || now() >= until {
                return news;
            }
        }
    }
}

impl Sockets for Memory {
    fn now(&self) -> Instant {
        now()
    }

    fn configure(&mut self, settings: &Controller) {
        self.target = settings.address.resolve().ok();
    }

    fn dial(&mut self, socket: SocketId, dial: Dial) -> Result<SocketPath, DialError> {
        let stream = LISTENERS.with_borrow_mut(|listeners| {
            let (accept, stream) = (listeners.get_mut(&self.target?)?, Stream::default());
            if !dial.is_ping {
                accept(stream.clone());
            }
            Some(stream)
        });
        assert!(self.open.insert(socket.0, stream).is_none(), "the socket was open");
        let source = dial.source.unwrap_or_else(unused_address);
        Ok(SocketPath { source, guard: Guard::Loopback, retransmit_after: None })
    }

    fn is_established(&mut self, socket: SocketId) -> io::Result<bool> {
        self.open[&socket.0].as_ref().map(|_| true).ok_or(ErrorKind::ConnectionRefused.into())
    }

    fn is_current(&self, socket: SocketId) -> bool {
        assert!(
            self.open.contains_key(&socket.0),
            "a line uses only the sockets that it has dialled"
        );
        true
    }

    fn least_round_trip(&self, _: SocketId) -> Duration {
        Duration::ZERO
    }

    fn fence(&mut self, _: SocketId, _: Instant) -> io::Result<Instant> {
        unreachable!("loopback has no fence")
    }

    fn send(&mut self, _: Instant, socket: SocketId, bytes: &[u8]) -> io::Result<usize> {
        clock::stall(self.pause_on_send);
        self.sent_at = now();
        let (missing, state) =
            (self.unacknowledged_bytes(socket), &mut *self.stream(socket).0.borrow_mut());
        if state.is_reset {
            return Err(ErrorKind::BrokenPipe.into());
        }
        let mut due_at = if missing == 0 { now() + ACK_DELAY } else { state.unacknowledged.1 };
        if state.is_cut {
            due_at = Instant::NEVER;
        } else if state.refuses_bytes {
            (state.is_reset, state.has_news, due_at) = (true, true, Instant::NEVER);
        } else {
            state.to_device.extend(bytes);
        }
        state.unacknowledged = (missing + bytes.len() as u64, due_at);
        Ok(bytes.len())
    }

    fn sent_at(&self, _: SocketId) -> Option<Instant> {
        Some(self.sent_at)
    }

    fn receive(&mut self, _: Instant, socket: SocketId, input: &mut Vec<u8>) -> io::Result<usize> {
        let state = &mut *self.stream(socket).0.borrow_mut();
        let length = state.to_node.len().min(input.capacity() - input.len());
        input.extend(state.to_node.drain(..length));
        match (length, state.end) {
            (0, None) => Err(ErrorKind::WouldBlock.into()),
            (0, Some(End::Reset)) => Err(ErrorKind::ConnectionReset.into()),
            _ => Ok(length),
        }
    }

    fn acknowledge(&mut self, _: SocketId) -> io::Result<()> {
        Ok(())
    }

    fn unacknowledged_bytes(&self, socket: SocketId) -> u64 {
        let (bytes, due_at) = self.stream(socket).0.borrow().unacknowledged;
        if now() < due_at { bytes } else { 0 }
    }

    fn unsent_bytes(&self, _: SocketId) -> u64 {
        0
    }

    fn half_close(&mut self, socket: SocketId) -> io::Result<()> {
        self.stream(socket).0.borrow_mut().is_ended_by_node = true;
        Ok(())
    }

    fn close(&mut self, socket: SocketId) {
        if let Some(Some(stream)) = self.open.get(&socket.0) {
            stream.0.borrow_mut().is_reset_by_node = true;
        }
        self.finish(socket, Parting::Brisk);
    }

    fn finish(&mut self, socket: SocketId, _: Parting) {
        if let Some(Some(stream)) = self.open.remove(&socket.0) {
            stream.0.borrow_mut().is_ended_by_node = true;
        }
    }

    fn silence(&mut self, socket: SocketId) {
        self.open.remove(&socket.0);
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        (0..SocketId::COUNT_MAX).for_each(|socket| self.close(SocketId(socket)));
    }
}
