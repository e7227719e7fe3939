//! Reads a controller over the same lines that a node uses, so that it has the same quirks allowed.

use std::io;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Token};
use qgate_cell::{Instant, Timing};
use qgate_config::Controller;
use qgate_device::{
    Accepts, Authority, Backlog, Dispatch, Line, Permit, Poll, RequestSource, SocketId, WriteResult,
};
use qgate_device_io::{DeviceSockets, TcpSockets};
use qgate_fence::{Fence, Policy, now_ns};
use qgate_modbus::Exception;

/// Most devices answer to unit 1, and a gateway usually has one.
const UNIT_DEFAULT: u8 = 1;

/// Clients of one controller, each with one connection.
pub(super) struct Clients {
    settings: Controller,
    interface: Option<NonZeroU32>,
    poll: mio::Poll,
    clients: Vec<Client>,
}

struct Client {
    line: Line,
    sockets: DeviceSockets,
    reader: Reader,
}

/// A queue that holds one read at a time.
#[derive(Default)]
struct Reader {
    waiting: Option<Poll>,
    sent_at: Instant,
    /// How long the answer took and its exception, if an answer came.
    result: Option<Option<(Duration, Option<Exception>)>>,
    is_out_of_reach: bool,
}

impl Clients {
    pub(super) fn new(settings: Controller, interface: Option<NonZeroU32>) -> io::Result<Self> {
        let (keep_alive, idle_close) = Default::default();
        let settings = Controller { max_connections: None, keep_alive, idle_close, ..settings };
        Ok(Self { settings, interface, poll: mio::Poll::new()?, clients: Vec::new() })
    }

    pub(super) fn add(&mut self) -> io::Result<()> {
        let fence = Fence::raise(Policy::Off, []).map_err(io::Error::other)?;
        let registry = Arc::new(self.poll.registry().try_clone()?);
        let first = self.clients.len() * SocketId::COUNT_MAX;
        let sockets = TcpSockets::new(fence, registry, move |id| Token(first + id.0));
        let mut sockets = DeviceSockets::from(sockets.with_interface(self.interface));
        let line = Line::new(self.settings.clone(), &mut sockets);
        self.clients.push(Client { line, sockets, reader: Reader::default() });
        Ok(())
    }

    /// Whether each client still has the first connection that it made.
    pub(super) fn are_undisturbed(&self) -> bool {
        self.clients.iter().all(|it| it.line.report(now()).connects == 1)
    }

    /// Has these clients read the probe at the same moment, and gives the slowest answer's time.
    pub(super) fn read(&mut self, which: Range<usize>) -> io::Result<Duration> {
        let Controller { probe_unit, settle, gap, timeout, .. } = self.settings;
        let (unit, pdu) = (probe_unit.unwrap_or(UNIT_DEFAULT), self.settings.probe_pdu());
        for Client { reader, .. } in &mut self.clients[which.clone()] {
            (reader.waiting, reader.result) =
                (Some(Poll { turn: 0, unit, pdu: pdu[..].into() }), None);
        }
        let is_done = |it: &Client| it.reader.result.is_some() || it.reader.is_out_of_reach;
        let give_up_at = now() + settle + gap + 2 * timeout;
        self.run_until(give_up_at, |clients| clients[which.clone()].iter().all(is_done))?;
        let mut times = self.clients[which].iter().map(|client| client.result(unit));
        times.try_fold(Duration::ZERO, |slowest, time| Ok(slowest.max(time?)))
    }

    fn run_until(&mut self, end: Instant, is_done: impl Fn(&[Client]) -> bool) -> io::Result<()> {
        let mut events = Events::with_capacity(SocketId::COUNT_MAX);
        loop {
            for Client { line, sockets, reader } in &mut self.clients {
                line.drive(now(), sockets, reader);
            }
            if is_done(&self.clients) || now() >= end {
                return Ok(());
            }
            let wake_at = self.clients.iter().map(|it| it.line.wake_at()).fold(end, Instant::min);
            match self.poll.poll(&mut events, Some(wake_at.since(now()))) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                let Token(number) = event.token();
                let socket = SocketId(number % SocketId::COUNT_MAX);
                let is_ending = event.is_read_closed() || event.is_error();
                self.clients[number / SocketId::COUNT_MAX].line.handle_ready(socket, is_ending);
            }
        }
    }
}

impl Client {
    fn result(&self, unit: u8) -> io::Result<Duration> {
        let why = match self.reader.result.flatten() {
            Some((_, Some(it @ (Exception::GATEWAY_NO_PATH | Exception::GATEWAY_NO_ANSWER)))) => {
                format!("unit {unit} got {it}; check probe_unit")
            }
            // Any other exception comes from the device itself, and so is an answer.
            Some((time, _)) => return Ok(time),
            None => self.line.report(now()).diagnosis.unwrap_or("no answer came".into()),
        };
        Err(io::Error::other(why))
    }
}

impl RequestSource for Reader {
    /// No write is ever sent, so none is short of time.
    fn authority(&self) -> Authority {
        Authority { is_wanted: true, leads: false, timing: Timing::new(Duration::MAX) }
    }

    fn backlog(&self) -> Backlog {
        let last_unit = self.waiting.as_ref().map(|it| it.unit);
        Backlog { polls: self.waiting.iter().count(), last_unit, ..Backlog::default() }
    }

    fn next_request(&mut self, _: Accepts) -> Option<Dispatch> {
        self.waiting.take().inspect(|_| self.sent_at = now()).map(Dispatch::Poll)
    }

    fn handle_poll_result(&mut self, _: Poll, answer: Option<&[u8]>) {
        let took = now().since(self.sent_at);
        self.result = Some(answer.map(|pdu| (took, Exception::of_reply(pdu))));
    }

    fn handle_reach(&mut self, reached: bool) {
        self.is_out_of_reach = !reached;
    }

    fn handle_write_result(&mut self, _: Permit, _: WriteResult<'_>) {}
}

fn now() -> Instant {
    Instant(now_ns())
}
